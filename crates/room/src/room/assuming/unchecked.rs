//! Copies whose signatures nobody here has checked.
//!
//! A source's word gives states, and never events. So such a copy counts as an entry or an auth event,
//! and for nothing else: it redacts nothing, and the room's owner neither shows it nor passes it on.

use roomstate_event::{EventId, Pdu};
use roomstate_resolve::Event;

use crate::entry::{self, Entry};
use crate::room::Dag;
use crate::{Log, Position, Room, RoomError};

impl<L: Log> Room<L> {
    /// Whether the event at a position was taken on trust, and its signatures are still unchecked.
    pub fn is_unverified_at(&mut self, position: Position) -> Result<bool, RoomError> {
        let event = position.event();
        Ok(self.dag.history.label(event).is_some_and(|it| it.own.is_some())
            && self.read_entry(event)?.on_trust.is_some_and(|it| !it.is_verified))
    }

    /// Whether an event is such a copy and no state event, so that it counts for nothing.
    pub fn is_unverified_message(&mut self, id: &EventId) -> Result<bool, RoomError> {
        let position = self.has_assumed_events().then(|| self.position(id)).flatten();
        let message = position.filter(|&it| self.key_at(it).is_none());
        message.map_or(Ok(false), |it| self.is_unverified_at(it))
    }

    /// Gives an unchecked copy the signatures of one that has been `checked`, in place of its own.
    pub(crate) fn keep_verified_copy(
        &mut self,
        event: Event,
        checked: &Pdu,
    ) -> Result<(), RoomError> {
        if !self.is_unverified_at(Position::of(event))? {
            return Ok(());
        }
        let (mut entry, held) = self.read_stored(event)?;
        entry.on_trust.iter_mut().for_each(|it| it.is_verified = true);
        // The signatures cover the content's hash, so they hold for any copy.
        let copy = held.with_signatures_of(checked);
        // Timelines have passed over a message. They go back to it as to any whose content comes late.
        let is_late = copy.state_key().is_none() && copy.is_whole() && !self.is_erased(&copy);
        let first = if is_late { copy.redacted() } else { copy.clone() };
        entry::write_resolved(&mut self.buffer, &entry, &first);
        self.log.replace(self.dag.places.get(event), &self.buffer)?;
        self.dag.forget_copies();
        self.dag.redacted.extend((is_late && !first.is_whole()).then_some(event));
        if copy.redacts().is_some() && self.dag.history.verdict(event).is_ok() {
            self.dag.redactions.unjudged.insert(event);
        }
        self.keep_better_copy(event, &copy)
    }
}

impl Dag {
    /// Keeps an unchecked redaction from being judged.
    pub fn disregard_if_unchecked(&mut self, event: Event, entry: &Entry) {
        if entry.on_trust.as_ref().is_some_and(|it| !it.is_verified) {
            self.redactions.unjudged.remove(&event);
            self.redactions.limited.pop_if(|it| it.0 == event);
        }
    }
}
