//! The [plans](crate::author::Planner) of a member's events. An event that fewer than `threshold`
//! witnesses have is on no list that a member believes, and can still come back after a lost disk.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use roomstate_certificate::At;
use roomstate_event::{EventId, Pdu};
use roomstate_protocol::feed::wire::MAX_HEADS;

use super::authoring::Turn;
use super::sending::Made;
use super::{Member, MemberError, Proven, View};
use crate::JobError;
use crate::author::{Elsewhere, Plan, Planner, SUPERSEDED, can_be_superseded, supersedes};
use crate::rooms::restricts;
use crate::rooms::{Levels, membership_of};

impl Member {
    /// Saves the plan of a new event that was made on the view `before`. Returns the event to enqueue,
    /// which is another if that one has been overtaken meanwhile, and the turn for it.
    pub(super) async fn plan(
        &self,
        planner: &Planner,
        event: Pdu,
        before: &View,
    ) -> Result<(Pdu, Turn<'_>), MemberError> {
        planner.save_for_outbox(&event, before.progress.join).await.map_err(refusal)?;
        let turn = self.authoring.lock().await;
        if !self.is_overtaken(&event, before) {
            return Ok((event, turn));
        }
        drop(turn);
        let unsent = planner.void(&event, Some(Elsewhere::Witnesses)).await.map_err(refusal)?;
        let turn = self.authoring.lock().await;
        let made = self.replace(planner, &event, before).await;
        unsent.keep();
        match made {
            Ok(Some(Made::New(event) | Made::InForce(event))) => Ok((event, turn)),
            Ok(None) => Err(MemberError::Forbidden(SUPERSEDED.into())),
            Err(error) => planner.abandon().await.map_err(refusal).and(Err(error)),
        }
    }

    /// Makes another event in place of one that was made on the view `before`, and whose plan is void,
    /// unless that is superseded.
    async fn replace(
        &self,
        planner: &Planner,
        void: &Pdu,
        before: &View,
    ) -> Result<Option<Made>, MemberError> {
        let mark = Some(planner.transaction());
        let made = self.make(planner.draft_of(void), mark, true).await?;
        // Only now does the view have all that the new event descends from.
        if can_be_superseded(void) && self.is_superseded(void, before).await? {
            return Ok(None);
        }
        self.require_room_in_outbox().map(|()| Some(made))
    }

    /// Whether the entry under an event's key has come since the view `before`, and [supersedes] it.
    pub(super) async fn is_superseded(
        &self,
        event: &Pdu,
        before: &View,
    ) -> Result<bool, MemberError> {
        let Some(later) = self.superseding_entry(event, |_| false).await? else { return Ok(false) };
        Ok(self.entries_for(event, before).await?.iter().all(|it| it.id() != later.id()))
    }

    /// Refuses the retry of a restriction that has never left, and has been superseded since.
    pub(super) async fn require_not_superseded(
        &self,
        planner: &Planner,
    ) -> Result<(), MemberError> {
        let Some(plan) = planner.unsent().await.map_err(refusal)? else { return Ok(()) };
        let (unsent, is_earlier) = (&plan.event, |entry: &Pdu| plan.comes_after(entry));
        let Some(later) = self.superseding_entry(unsent, is_earlier).await? else { return Ok(()) };
        // Only these cite the entry that they replace, and the view of that time is gone.
        let has_come_since = matches!(unsent.event_type(), "m.room.member" | "m.room.power_levels")
            || later.depth() >= unsent.depth()
            || later.origin_server_ts() >= unsent.origin_server_ts();
        if !has_come_since {
            return Ok(());
        }
        planner.refuse_for_good().await.map_err(refusal)?;
        Err(MemberError::Forbidden(SUPERSEDED.into()))
    }

    /// The entry under an event's key, if the event does not cite it and must give way to it.
    /// One whose request `is_earlier` does not count, but what it has replaced does.
    async fn superseding_entry(
        &self,
        event: &Pdu,
        is_earlier: impl Fn(&Pdu) -> bool,
    ) -> Result<Option<Pdu>, MemberError> {
        let view = self.view.borrow().clone();
        let entries = self.entries_for(event, &view).await?;
        let find = |key| entries.iter().find(|it| (it.event_type(), it.state_key()) == key);
        let levels =
            Levels { levels: find(("m.room.power_levels", Some(""))), create: &self.create };
        let (key, cited) = ((event.event_type(), event.state_key()), event.auth_events());
        let mut later = find(key).filter(|it| !cited.contains(&it.id())).cloned();
        while let Some(retried) = later.take_if(|it| is_earlier(it)) {
            for id in retried.auth_events().iter().filter(|id| !cited.contains(id)) {
                let entry = self.own_event(*id).await?;
                later = later.or(((entry.event_type(), entry.state_key()) == key).then_some(entry));
            }
        }
        Ok(later.filter(|it| supersedes(it, event, &levels)))
    }

    /// Whether an event no longer fits the end of the outbox, or could undo what has come since the view `before`.
    pub(super) fn is_overtaken(&self, event: &Pdu, before: &View) -> bool {
        let (View { progress, outbox, .. }, parents) =
            (self.view.borrow().clone(), event.prev_events());
        progress.ending.is_some()
            || outbox.last().is_some_and(|last| !parents.contains(&last.pdu.id()))
            || parents.iter().any(|id| self.failure_of(id).is_some())
            || progress.ban_heads != before.progress.ban_heads
            || can_undo(event) && progress.state_hash != before.progress.state_hash
    }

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
        let join = self.view.borrow().progress.join;
        if !can_undo(&plan.event) && planner.would_be_listed(&plan, join).await.map_err(refusal)? {
            return planner.abandon().await.map_err(refusal).map(|()| None);
        }
        let event = planner.follow(&plan).map_err(refusal)?;
        // The witnesses check that only while no later event cites it.
        self.build(planner.draft_of(&event), None, true).await?;
        self.require_parents(&event).await?;
        save(Some(planner), &event, false).await?;
        drop(self.turn_with_empty_outbox().await?);
        self.require_no_reset(&event).await.map(|()| Some(event))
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
        if !can_undo(event) {
            return Ok(());
        }
        let before = self.state_at(&At::heads(event.prev_events().iter().copied())).await?;
        require_alike(&before, &self.current().await?)
    }

    /// Refuses an event whose fork would undo a restriction that has come since the view `before`.
    /// The outbox must be empty.
    pub(super) async fn require_no_reset_since(
        &self,
        before: &View,
        event: &Pdu,
        planner: Option<&Planner>,
    ) -> Result<(), MemberError> {
        if self.view.borrow().progress.ban_heads == before.progress.ban_heads {
            return Ok(());
        }
        match self.require_no_reset(event).await {
            // Without a plan, a retry makes another.
            Err(MemberError::Forbidden(_)) if planner.is_none() => {
                Err(MemberError::unanswered("the invite would undo later changes"))
            }
            outcome => outcome,
        }
    }

    /// The fork of any other event undoes a ban, if its moderator has been demoted since.
    async fn require_no_reset(&self, event: &Pdu) -> Result<(), MemberError> {
        let (heads, parents) = (self.current().await?.finding.at, event.prev_events());
        let merged = BTreeSet::from_iter(heads.events().iter().chain(parents).copied());
        if merged.len() > MAX_HEADS {
            // Witnesses merge only so many, but nothing is undone if the state has not changed at all.
            let before = self.state_at(&At::heads(parents.iter().copied())).await?;
            return require_alike(&before, &self.state_at(&heads).await?).map_err(|_| {
                MemberError::unanswered(
                    "that txn_id's event waits until the room has fewer forward extremities",
                )
            });
        }
        // A parent that is still to be merged changes the state with or without the event.
        let old = self.ancestors_among(parents, heads.events()).await?;
        let is_tip = |id: &&EventId| !old.contains(id) || heads.events().contains(id);
        let without = self.state_at(&At::heads(merged.iter().filter(is_tip).copied())).await?;
        require_alike(&self.state_at(&At::heads(merged)).await?, &without)
    }
}

fn require_alike(one: &Proven, other: &Proven) -> Result<(), MemberError> {
    match one.finding.state_hash == other.finding.state_hash {
        true => Ok(()),
        false => Err(MemberError::Forbidden(Plan::dead_end("it could undo later changes"))),
    }
}

fn can_undo(event: &Pdu) -> bool {
    restricts(event) || membership_of(event).as_deref() == Some("leave")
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
        None if error.is_forbidden() => MemberError::Forbidden(error.to_string()),
        Some(_) => MemberError::unanswered(error),
        None => MemberError::Invalid(error.to_string()),
    }
}
