//! The [plans](crate::author::Planner) of a member's events. An event that fewer than `threshold`
//! witnesses have is on no list that a member believes, and can still come back after a lost disk.

use futures::future::try_join_all;
use roomstate_certificate::At;
use roomstate_event::Pdu;

use super::{Member, MemberError};
use crate::JobError;
use crate::author::{Elsewhere, Planner};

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
        // Without its parents it would hold up the outbox for good.
        let parents = Vec::from_iter(event.prev_events().iter().map(|id| At::Event(*id)));
        let lacking = |_| {
            MemberError::unanswered("the witnesses lack a parent of that txn_id's event so far")
        };
        try_join_all(parents.iter().map(|at| self.ask_witnesses(at))).await.map_err(lacking)?;
        save(Some(planner), &event, false).await.map(|()| Some(event))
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
