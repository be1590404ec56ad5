//! Adding events whose past is not all here, on somebody's word.

use hashbrown::HashMap;
use roomstate_event::Pdu;
use roomstate_rules::{AuthFields, Key};

use super::events::Arrival;
use super::labels::{Label, Trusted};
use super::{History, HistoryError, Saved, Snapshot, StateId};
use crate::step::{derive_facts, verdict};
use crate::{Edges, Event, Outcome, apply};

/// How an event is added on trust.
#[derive(Clone, Copy, Debug)]
pub struct Trust {
    /// What is trusted.
    pub trusted: Trusted,
    /// The number of the source, below [`MAX_SOURCES`](Self::MAX_SOURCES).
    pub source: u32,
}

impl Trust {
    /// How many sources one history can tell apart.
    pub const MAX_SOURCES: u32 = u32::BITS;
}

impl History {
    /// What an event rests on, if it is assumed.
    #[inline]
    pub fn label(&self, event: Event) -> Option<Label> {
        self.events.labels.get(event)
    }

    /// Whether an event has no state.
    #[inline]
    pub fn is_outlier(&self, event: Event) -> bool {
        self.label(event).is_some_and(|it| it.own == Some(Trusted::Outlier))
    }

    /// The first event that is assumed.
    pub fn first_assumed(&self) -> Option<Event> {
        self.events.labels.first()
    }

    /// The state with these entries, which must be accepted events under their own keys. It is made
    /// from the newest head's state, so that the two share what they have in common.
    pub fn state_of(&mut self, entries: &HashMap<Key, Event>) -> Snapshot {
        let newest = self.heads().map(|head| self.after(head)).max().unwrap_or_default();
        let base = self.snapshot(newest);
        let dropped = self.entries(base).filter(|(key, _)| !entries.contains_key(key));
        let wanted = entries.iter().map(|(&key, &event)| (key, Some(event)));
        let Ok(state) = apply(self, base, dropped.map(|(key, _)| (key, None)).chain(wanted));
        state
    }

    /// Adds any copy of an event after the state `before`, which an outlier lacks. `edges.prev` only
    /// count as its ancestors. One that `is_vouched_for` is accepted without being judged, and must
    /// cite fewer than 16 events, all accepted and with distinct keys.
    pub fn add_assumed(
        &mut self,
        pdu: &Pdu,
        edges: &Edges,
        (before, is_vouched_for): (Option<StateId>, bool),
        trust: Trust,
    ) -> Result<Event, HistoryError> {
        self.check_size()?;
        let auth_fields = self.auth_fields_of(pdu);
        self.tidy();
        let before = before.map(|state| self.snapshot(state));
        let Ok(verdict) = match is_vouched_for {
            true => Ok(Ok(())),
            false => verdict(self, &auth_fields, &edges.auth, before, &mut ()),
        };
        let event = match before {
            Some(before) => {
                let Ok(facts) = derive_facts(self, &auth_fields, verdict, &edges.auth);
                self.push(pdu, auth_fields, edges, Outcome { before, verdict, facts })
            }
            None => self.push_without_state(pdu, auth_fields, edges, verdict),
        };
        self.events.index();
        self.events.trust(event, trust.trusted, trust.source);
        Ok(event)
    }

    /// Adds an event as [`Self::add_assumed`] once did.
    pub fn restore_assumed(
        &mut self,
        pdu: &Pdu,
        edges: &Edges,
        saved: &Saved,
        trust: Trust,
    ) -> Result<Event, HistoryError> {
        self.check_size()?;
        let (auth_fields, timestamp) = (self.auth_fields_of(pdu), pdu.origin_server_ts());
        let event = match trust.trusted {
            Trusted::Outlier => self.push_without_state(pdu, auth_fields, edges, saved.verdict),
            _ => self.restore_fields(pdu.id(), timestamp, auth_fields, edges, saved)?,
        };
        self.events.trust(event, trust.trusted, trust.source);
        Ok(event)
    }

    pub(super) fn push_without_state(
        &mut self,
        pdu: &Pdu,
        auth_fields: AuthFields,
        edges: &Edges,
        verdict: crate::Verdict,
    ) -> Event {
        let Ok(facts) = derive_facts(self, &auth_fields, verdict, &edges.auth);
        let (id, timestamp, before) = (pdu.id(), pdu.origin_server_ts(), StateId::EMPTY);
        self.events.push(Arrival { id, auth_fields, timestamp, verdict, facts, before }, edges)
    }
}
