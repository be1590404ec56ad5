//! The [plans](crate::author::Planner) of a member's events. An event that fewer than `threshold`
//! witnesses have is on no list that a member believes, and can still come back after a lost disk.

use futures::future::try_join_all;
use roomstate_certificate::At;
use roomstate_event::Pdu;

use super::bans::restricts;
use super::{Member, MemberError, View};
use crate::JobError;
use crate::author::{Elsewhere, Plan, Planner, draft_of};
use crate::rooms::membership_of;

impl Member {
    /// The event of an earlier request, if its plan is all that is left.
    pub(super) async fn planned_event(
        &self,
        planner: Option<&Planner>,
    ) -> Result<Option<Pdu>, MemberError> {
        let Some(planner) = planner.filter(|_| self.ending().is_none()) else { return Ok(None) };
        if self.has_used(Some(planner.transaction())).await? {
            return Ok(None);
        }
        let Some(plan) = planner.earlier().await.map_err(refusal)? else { return Ok(None) };
        let event = planner.follow(&plan).map_err(refusal)?;
        // The witnesses check that only while no later event cites it.
        self.make(draft_of(&event), None, true).await?;
        self.require_parents(&event).await?;
        save(Some(planner), &event, false).await.map(|()| Some(event))
    }

    /// Without its parents an event would hold up the outbox for good. They may have gone with the disk.
    async fn require_parents(&self, event: &Pdu) -> Result<(), MemberError> {
        let View { progress, outbox, .. } = self.view.borrow().clone();
        let is_on_its_way = outbox.iter().any(|it| event.prev_events().contains(&it.pdu.id()));
        let parents = Vec::from_iter(event.prev_events().iter().map(|id| At::Event(*id)));
        // Witnesses deny no event. They lack one if they sign for our heads before and after.
        self.ask_witnesses(&progress.at()).await?;
        if try_join_all(parents.iter().map(|at| self.ask_witnesses(at))).await.is_ok() {
            return Ok(());
        }
        self.ask_witnesses(&progress.at()).await?;
        Err(match is_on_its_way {
            true => MemberError::unanswered("that txn_id's event waits for one of its parents"),
            false => MemberError::Forbidden(Plan::dead_end("the witnesses lack a parent of it")),
        })
    }

    /// A restriction or a leave on old parents could undo what has happened since, and we cannot tell
    /// what that is. Our own events show in the state only while the outbox is empty.
    pub(super) async fn require_nothing_undone(&self, event: &Pdu) -> Result<(), MemberError> {
        if !restricts(event) && membership_of(event).as_deref() != Some("leave") {
            return Ok(());
        }
        let before = self.state_at(&At::heads(event.prev_events().iter().copied())).await?;
        match before.finding.state_hash == self.current().await?.finding.state_hash {
            true => Ok(()),
            false => Err(MemberError::Forbidden(Plan::dead_end("it could undo later changes"))),
        }
    }
}

/// Saves an event's plan. Only one that `is_new` cannot have left yet.
pub(super) async fn save(
    planner: Option<&Planner>,
    event: &Pdu,
    is_new: bool,
) -> Result<(), MemberError> {
    let Some(planner) = planner else { return Ok(()) };
    planner.save_for(Elsewhere::Witnesses, event, is_new).await.map_err(refusal)
}

fn refusal(error: JobError) -> MemberError {
    match error.retry_after() {
        Some(_) => MemberError::unanswered(error),
        None => MemberError::Invalid(error.to_string()),
    }
}
