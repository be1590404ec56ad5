//! Other people's resolvers, timed on the same merge as ours.
//!
//! Both peers get the best case: every event is parsed and in memory, and the auth chains and the
//! conflicted subgraph are handed to them ready-made. Neither hashes its result.

mod ruma;
mod synapse;

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use roomstate_event::{EventId, Pdu};

use roomstate_testkit::graph::{EventSet, conflicted_subgraph, not_in_all, reach};

/// Some states to resolve, with all that a peer needs to do so.
pub struct Merge<'a> {
    create: &'a Pdu,
    /// The events of the states and of their auth chains. None of them is rejected.
    events: Vec<&'a Pdu>,
    states: Vec<Vec<&'a Pdu>>,
    /// For each state. They include its own events, which is Synapse's reading.
    auth_chains: Vec<EventSet>,
    /// Only v2.1 has one.
    subgraph: Option<EventSet>,
}

/// A peer's answer.
pub struct Timed {
    /// How long the resolution alone took.
    pub elapsed: Duration,
    /// The events of the resolved state.
    pub state: HashSet<EventId>,
}

impl<'a> Merge<'a> {
    /// The merge of `states`, each given by its events.
    ///
    /// # Panics
    /// Unless `events` starts with the create event and covers the states and their auth chains.
    pub fn new(events: impl IntoIterator<Item = &'a Pdu>, states: &[Vec<EventId>]) -> Merge<'a> {
        let mut events = Vec::from_iter(events);
        let create = events[0];
        let by_id: HashMap<EventId, &Pdu> = events.iter().map(|&pdu| (pdu.id(), pdu)).collect();
        // Every state holds the create event, so it is no loss that version 12 never cites it.
        let auth_events = |id: &EventId| by_id[id].auth_events();

        let chain_of = |state: &Vec<EventId>| reach(state, |id| auth_events(id).iter());
        let auth_chains: Vec<EventSet> = states.iter().map(chain_of).collect();
        events.retain(|pdu| auth_chains.iter().any(|chain| chain.contains(&pdu.id())));
        let subgraph = create.version().state_resolution_v2_1().then(|| {
            let sets: Vec<EventSet> = states.iter().map(|s| s.iter().copied().collect()).collect();
            conflicted_subgraph(&not_in_all(&sets), auth_events)
        });

        let states =
            states.iter().map(|state| state.iter().map(|id| by_id[id]).collect()).collect();
        Merge { create, events, states, auth_chains, subgraph }
    }

    /// Resolves with `ruma-state-res`.
    pub fn ruma(&self) -> Result<Timed> {
        ruma::resolve(self)
    }

    /// Resolves with Synapse, which the interpreter `python` must be able to import.
    pub fn synapse(&self, python: &Path) -> Result<Timed> {
        synapse::resolve(self, python)
    }
}
