//! A member's own events that its feed has not brought back. No answer may lack one that would change it.

use std::collections::BTreeSet;

use futures::future::join_all;
use roomstate_event::Pdu;
use roomstate_node::JobError;
use roomstate_node::member::{Member, MemberError};

/// Those that a reader's extent may lack.
#[derive(Clone, Default)]
pub(crate) struct Unfed {
    /// Those that the request has waited for in vain: its user's own, redactions, and changes of the state.
    overdue: Vec<Pdu>,
    /// The others too. A busy server always has some, so they only keep an event from being denied.
    all: Vec<Pdu>,
}

impl Unfed {
    /// Waits a little for the events that a user's read must not lack.
    pub async fn after_waiting(member: &Member, user: &str) -> Result<Self, JobError> {
        let mut due = member.unconfirmed_events();
        due.retain(|it| it.sender() == user || it.state_key().is_some() || it.redacts().is_some());
        // The first join counts as an entry before the feed has brought it.
        due.retain(|it| it.id() != member.join());
        let senders = BTreeSet::from_iter(due.iter().map(Pdu::sender));
        join_all(senders.into_iter().map(|it| member.until_events_are_fed(it))).await;
        if member.ending().is_some() {
            return Ok(Self::default());
        }
        let (all, mut overdue) = (member.unconfirmed_events(), Vec::new());
        for event in due.into_iter().filter(|event| all.iter().any(|it| it.id() == event.id())) {
            // A message can be in the timeline before the heads lead to it.
            if event.state_key().is_some() || member.stored_event(event.id()).await?.is_none() {
                overdue.push(event);
            }
        }
        Ok(Self { overdue, all })
    }

    /// Refuses an answer that an overdue event would change.
    pub fn require_none(&self, matters: impl Fn(&Pdu) -> bool) -> Result<(), JobError> {
        if self.overdue.iter().any(matters) {
            Err(MemberError::LacksOwnEvent.into())
        } else {
            Ok(())
        }
    }

    /// A refusal, or a 503 if any such event may be about to end its cause.
    pub fn or_refusal(&self, refusal: JobError, matters: impl Fn(&Pdu) -> bool) -> JobError {
        if self.all.iter().any(matters) { MemberError::LacksOwnEvent.into() } else { refusal }
    }
}
