//! What is needed to look into a room: to explain it, to audit it, or to draw it.

use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{Event, History, StateId, Trusted, World};
use roomstate_trie::Hash;

use crate::{Log, Room, RoomError};

/// What the state before an event rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Footing {
    /// All its ancestors are here, so nothing is assumed.
    Resolved,
    /// It lies right after a gap, and its state is another server's word.
    AfterGap,
    /// It is resolved from its `prev_events`, but rests on some assumption.
    Assumed,
    /// It has no state. It is judged by its `auth_events` alone, so that others can cite it.
    Outlier,
}

/// A [`Room`], or a [`Reconstruction`](crate::reconstruction::Reconstruction) of one with gaps.
pub trait RoomView {
    /// The events that have a verdict, ancestors first.
    fn events(&self) -> &History;

    /// The room's history, mutably, for reading old states.
    fn states(&mut self) -> &mut History;

    /// The best copy of any event that is here, with or without a verdict.
    fn copy_of(&mut self, id: &EventId) -> Result<Option<Pdu>, RoomError>;

    /// The events that are here and have no verdict.
    fn unjudged(&self) -> impl Iterator<Item = EventId>;

    /// Whether an event is here, with or without a verdict.
    fn has(&self, id: &EventId) -> bool;

    /// The hash of the state before an event that is no outlier, and its number of entries.
    fn hash_before(&mut self, event: Event) -> Result<(Hash, u64), RoomError>;

    /// What the state before an event rests on.
    fn footing(&self, _event: Event) -> Footing {
        Footing::Resolved
    }

    /// Those of an event's `prev_events` that have a verdict. After a gap they are not the source
    /// of its state, so [`History::prev_of`] leaves them out.
    fn known_prev(&self, event: Event) -> &[Event] {
        self.events().prev_of(event)
    }

    /// The ID of an event that has a verdict.
    fn id_of(&self, event: Event) -> EventId {
        self.events().id(event)
    }

    /// The copy of an event that has a verdict.
    fn pdu(&mut self, event: Event) -> Result<Pdu, RoomError> {
        let id = self.events().id(event);
        self.copy_of(&id)?.ok_or(RoomError::Unresolved(id))
    }

    /// Whether a redaction reaches an event that has a verdict, whichever copy of it is here.
    fn is_redacted(&mut self, event: &Pdu) -> Result<bool, RoomError>;

    /// The copy to quote. The rules read more of some events than redaction leaves, so those are
    /// kept whole, and nobody has erased the content in a dump or a database.
    fn quotable(&mut self, event: Event) -> Result<Pdu, RoomError> {
        let pdu = self.pdu(event)?;
        Ok(if self.is_redacted(&pdu)? { pdu.redacted() } else { pdu })
    }

    /// An event that has a state.
    fn with_state(&self, id: &EventId) -> Result<Event, RoomError> {
        let event = self.events().find(id).filter(|&it| self.footing(it) != Footing::Outlier);
        event.ok_or(RoomError::Unresolved(*id))
    }

    /// The event that a state has for a type and a state key.
    fn entry(&mut self, state: StateId, event_type: &str, state_key: &str) -> Option<Event> {
        let history = self.states();
        history.tidy();
        let state = history.snapshot(state);
        history.get(state, history.names().find(event_type, state_key)?)
    }
}

impl<L: Log> RoomView for Room<L> {
    fn events(&self) -> &History {
        &self.dag.history
    }

    fn states(&mut self) -> &mut History {
        self.history()
    }

    fn copy_of(&mut self, id: &EventId) -> Result<Option<Pdu>, RoomError> {
        let may_be_forged = self.is_unverified_message(id)?;
        Ok(self.event(id)?.map(|it| if may_be_forged { it.redacted() } else { it }))
    }

    fn is_redacted(&mut self, event: &Pdu) -> Result<bool, RoomError> {
        Ok(self.is_within_reach(&event.id(), event.origin()))
    }

    fn unjudged(&self) -> impl Iterator<Item = EventId> {
        self.waiting()
    }

    fn has(&self, id: &EventId) -> bool {
        self.holds(id)
    }

    fn hash_before(&mut self, event: Event) -> Result<(Hash, u64), RoomError> {
        self.with_state(&self.id_of(event))?;
        self.read_entry(event).map(|entry| (entry.roots.state, entry.roots.entries))
    }

    fn footing(&self, event: Event) -> Footing {
        match self.events().label(event).map(|label| label.own) {
            None => Footing::Resolved,
            Some(Some(Trusted::Outlier)) => Footing::Outlier,
            Some(Some(Trusted::State)) => Footing::AfterGap,
            Some(_) => Footing::Assumed,
        }
    }
}
