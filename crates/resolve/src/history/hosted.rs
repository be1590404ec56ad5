//! A room whose verdicts and states are a homeserver's. It follows `auth_events` only, so gaps in
//! the `prev_events` do not matter.

use std::ops::Deref;

use roomstate_event::Pdu;
use roomstate_rules::Key;

use super::{Change, History, HistoryError, Snapshot, StateId};
use crate::{Edges, Event, Events, apply};

/// The events that another homeserver has supplied. They can be read as a [`History`], but no event
/// has a state of its own, and none has a seal.
#[derive(Debug)]
pub struct Hosted(History);

impl Hosted {
    /// An empty room. `create` must be added too.
    pub fn new(create: &Pdu) -> Self {
        Self(History::new(create))
    }

    /// Adds an event that the host has accepted, without judging it.
    pub fn add(&mut self, pdu: &Pdu, auth: Events) -> Result<Event, HistoryError> {
        let history = &mut self.0;
        history.check_size()?;
        let (auth_fields, edges) =
            (history.auth_fields_of(pdu), Edges { prev: Events::new(), auth });
        let event = history.push_without_state(pdu, auth_fields, &edges, Ok(()));
        history.events.index();
        Ok(event)
    }

    /// Judges an event by its `auth_events` alone, if they are all here.
    pub fn check_against_auth_events(&mut self, pdu: &Pdu) -> Option<crate::Verdict> {
        self.0.check_against_auth_events(pdu)
    }

    /// `base` with these entries set or removed. No key may be named twice.
    pub fn derive(&mut self, base: StateId, entries: Vec<(Key, Option<Event>)>) -> StateId {
        let base = self.snapshot(base);
        let Ok(state) = apply(&mut self.0, base, entries);
        state.id()
    }

    /// The resolution of any number of states.
    pub fn resolve(&mut self, mut states: Vec<StateId>) -> StateId {
        states.sort_unstable();
        states.dedup();
        self.0.tidy();
        match states[..] {
            [only] => only,
            _ => self.0.resolution_of(&states).id(),
        }
    }

    /// Makes a state ready to read, until the next call that takes `&mut self`.
    pub fn snapshot(&mut self, state: StateId) -> Snapshot {
        self.0.tidy();
        self.0.snapshot(state)
    }

    /// Where two states differ.
    pub fn diff(&mut self, states: [StateId; 2]) -> Vec<(Key, Change)> {
        self.0.tidy();
        let (states, mut found) = (states.map(|state| self.0.snapshot(state)), Vec::new());
        self.0.visit_differing_entries(states, |key, change| found.push((key, change)));
        found
    }

    /// Roughly how much memory the states take, with what merges keep. The events are not counted.
    pub fn state_bytes(&self) -> usize {
        let History { arrays, states, reuse, dense, .. } = &self.0;
        arrays.bytes() + states.bytes() + reuse.bytes() + dense.bytes()
    }
}

impl Deref for Hosted {
    type Target = History;

    fn deref(&self) -> &History {
        &self.0
    }
}
