//! What must be stored so that an event can be added again without resolving anything.

use hashbrown::HashMap;
use roomstate_event::codec::{DecodeError, Reader};
use roomstate_event::{EventId, Pdu};
use roomstate_rules::AuthFields;

use super::events::Arrival;
use super::{Change, History, HistoryError, Moment, StateId};
use crate::step::derive_facts;
use crate::{Edges, Event, Verdict};

/// The outcome of a step, in terms of earlier events alone.
#[derive(Clone, Debug)]
pub struct Saved {
    /// The event's verdict.
    pub verdict: Verdict,
    /// The earlier state from which the state before the event is made. By default, the empty one.
    pub base: Option<Moment>,
    /// What makes it.
    pub changes: Vec<Change>,
    /// The entry that the event replaces.
    pub replaced: Option<Event>,
    /// For a third-party invite, the key that signed its token.
    pub invite_signer: Option<[u8; 32]>,
}

impl History {
    /// What [`Self::restore`] needs to add `event` again.
    pub fn saved(&self, event: Event) -> Saved {
        // On the way may lie states that only a query has made. They will not exist next time.
        let (mut at, mut unsaved) = (self.before(event), Vec::new());
        let earlier_owner = |state| self.states.owner(state).filter(|&owner| owner < event);
        while at != StateId::EMPTY && earlier_owner(at).is_none() {
            unsaved.push(at);
            at = self.states.base(at);
        }
        let mut changes = HashMap::<_, Change>::new();
        for &change in unsaved.iter().rev().flat_map(|&state| self.states.changes(state)) {
            changes.entry(self.key_of(change)).or_insert(change)[1] = change[1];
        }
        let mut changes: Vec<_> = changes.into_values().filter(|[old, new]| old != new).collect();
        changes.sort_unstable();
        Saved {
            verdict: self.verdict(event),
            base: earlier_owner(at).map(|event| Moment { event, after: self.before(event) != at }),
            changes,
            replaced: self.replaced(event),
            invite_signer: self.auth_fields_at(event).invite_signer(),
        }
    }

    /// The entry whose place an accepted state event took, in the state before it.
    pub fn replaced(&self, event: Event) -> Option<Event> {
        let row = self.events.row(event);
        self.states.changes(row.after).first().filter(|_| row.changes_state())?[0]
    }

    /// Adds an event as [`Self::add`] once did. `saved` may name only events that are here.
    /// [Finding](Self::find) events is slow until [`Self::finish_restoring`].
    pub fn restore(
        &mut self,
        pdu: &Pdu,
        edges: &Edges,
        saved: &Saved,
    ) -> Result<Event, HistoryError> {
        self.admit(pdu)?;
        let is_about_sender =
            pdu.event_type() == "m.room.member" && pdu.state_key() == Some(pdu.sender());
        let auth_fields = match self.key_of([saved.replaced, None]).filter(|_| is_about_sender) {
            Some(sender) => AuthFields::with_sender(pdu, sender, self.create, &mut self.names),
            None => self.auth_fields_of(pdu),
        };
        saved.invite_signer.inspect(|&signer| auth_fields.restore_invite_signer(signer));
        let (id, timestamp) = (pdu.id(), pdu.origin_server_ts());
        self.restore_fields(id, timestamp, auth_fields, edges, saved)
    }

    /// Like [`Self::restore`], from all that it reads of the event. The auth fields must use this
    /// history's [names](Self::restore_names).
    pub fn restore_fields(
        &mut self,
        id: EventId,
        timestamp: i64,
        auth_fields: AuthFields,
        edges: &Edges,
        saved: &Saved,
    ) -> Result<Event, HistoryError> {
        self.check_size()?;
        let mut before = match saved.base {
            Some(Moment { event, after: true }) => self.after(event),
            Some(Moment { event, after: false }) => self.before(event),
            None => StateId::EMPTY,
        };
        if !saved.changes.is_empty() {
            before = self.states.add(before, saved.changes.iter().copied());
        }
        let verdict = saved.verdict;
        let changes_state = auth_fields.key().is_some() && verdict.is_ok();
        let Ok(facts) = derive_facts(self, &auth_fields, verdict, &edges.auth);
        let event =
            self.events.push(Arrival { id, auth_fields, timestamp, verdict, facts, before }, edges);
        self.states.claim(before, event);
        if changes_state {
            self.events.set_after(self.states.add_after(before, saved.replaced, event));
        }
        Ok(event)
    }

    /// Adds names as [`Names::read_more`](roomstate_rules::Names::read_more) does.
    pub fn restore_names(&mut self, input: &mut Reader) -> Result<(), DecodeError> {
        self.names.read_more(input)
    }

    /// Indexes the restored events.
    pub fn finish_restoring(&mut self) {
        self.events.index();
    }
}
