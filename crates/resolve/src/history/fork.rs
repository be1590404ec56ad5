//! A copy of a history, to which events may be added whose past is only assumed.

use std::ops::Deref;

use hashbrown::HashMap;
use roomstate_event::Pdu;
use roomstate_rules::Key;

use super::{History, HistoryError, Snapshot, StateId};
use crate::step::{derive_facts, verdict};
use crate::{Edges, Event, Events, Outcome, World, apply};

/// A copy of a history that can take further events. It can be read as a [`History`], but no room
/// is ever made of it, so it has no seals or proofs.
#[derive(Debug)]
pub struct Fork(History);

/// Where the state before an event comes from.
#[derive(Debug)]
pub enum Past {
    /// From these `prev_events`, as always. The past of none of them may be `Unknown`.
    Parents(Events),
    /// It is this. Each event must be accepted, and have its key.
    Given(HashMap<Key, Event>),
    /// It is this state of the fork.
    State(StateId),
    /// There is none. The event is judged by its `auth_events` alone, so that others can cite it.
    Unknown,
}

impl Fork {
    /// Copies all of `history`. The two share their events' auth fields, so whatever those remember
    /// must hold in both.
    pub fn of(history: &History) -> Self {
        Self(History {
            room_id: history.room_id.clone(),
            names: history.names.clone(),
            events: history.events.clone(),
            states: history.states.clone(),
            arrays: history.arrays.clone(),
            reuse: Default::default(),
            dense: Default::default(),
            ..*history
        })
    }

    /// Adds an event of this room. Any copy will do.
    pub fn add(&mut self, pdu: &Pdu, auth: Events, past: Past) -> Result<Event, HistoryError> {
        self.add_with(pdu, auth, past, false)
    }

    /// Adds a redacted copy of an event that a homeserver accepted while it was whole. It is
    /// rejected only if it cites a rejected event.
    pub fn add_accepted(
        &mut self,
        pdu: &Pdu,
        auth: Events,
        past: Past,
    ) -> Result<Event, HistoryError> {
        let cites_accepted = auth.iter().all(|&cited| self.verdict(cited).is_ok());
        self.add_with(pdu, auth, past, cites_accepted)
    }

    fn add_with(
        &mut self,
        pdu: &Pdu,
        auth: Events,
        past: Past,
        is_accepted: bool,
    ) -> Result<Event, HistoryError> {
        let history = &mut self.0;
        history.check_size()?;
        let (auth_fields, mut edges) =
            (history.auth_fields_of(pdu), Edges { prev: Events::new(), auth });
        history.tidy();
        let Ok(before) = match past {
            Past::Parents(prev) => {
                edges.prev = prev;
                history.state_after(&edges.prev).map(Some)
            }
            Past::Given(entries) => Ok(Some(history.state_of(&entries))),
            Past::State(state) => Ok(Some(history.snapshot(state))),
            Past::Unknown => Ok(None),
        };
        let Ok(verdict) = verdict(history, &auth_fields, &edges.auth, before, &mut ());
        let verdict = if is_accepted { Ok(()) } else { verdict };
        if let Some(before) = before {
            let Ok(facts) = derive_facts(history, &auth_fields, verdict, &edges.auth);
            return Ok(history.push(pdu, auth_fields, &edges, Outcome { before, verdict, facts }));
        }
        let event = history.push_without_state(pdu, auth_fields, &edges, verdict);
        history.events.index();
        Ok(event)
    }

    /// The resolution of the states after some events.
    pub fn state_after(&mut self, events: &[Event]) -> StateId {
        self.0.tidy();
        let Ok(state) = self.0.state_after(events);
        state.id()
    }

    /// `base` with these entries set or removed. Each event must be accepted, and have its key.
    pub fn derive(&mut self, base: StateId, entries: HashMap<Key, Option<Event>>) -> StateId {
        let [base] = self.snapshots([base]);
        let Ok(state) = apply(&mut self.0, base, entries);
        state.id()
    }

    /// The fork as a history, for looking into the resolver's work. Reading an old state takes
    /// `&mut`; events must come in through [`Self::add`] alone.
    pub fn history(&mut self) -> &mut History {
        &mut self.0
    }

    /// Makes states ready to read, until the next call that changes the fork.
    pub fn snapshots<const N: usize>(&mut self, states: [StateId; N]) -> [Snapshot; N] {
        self.0.tidy();
        states.map(|state| self.0.snapshot(state))
    }
}

impl Deref for Fork {
    type Target = History;

    fn deref(&self) -> &History {
        &self.0
    }
}
