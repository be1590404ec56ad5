//! State resolution v2 and v2.1, step by step as the specification has them.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};

use roomstate_event::EventId;
use roomstate_rules::{Key, Power, check, sender_power};

use super::{Reference, State, Variant};
use crate::graph::{EventSet, conflicted_subgraph, not_in_all, reach};

impl Reference {
    pub(super) fn resolve_states(&self, states: &[&State]) -> State {
        self.resolve_tampering(states, |_| ())
    }

    pub(super) fn resolve_tampering(
        &self,
        states: &[&State],
        tamper: impl FnOnce(&mut EventSet),
    ) -> State {
        let (unconflicted, conflicted) = separate(states);
        if conflicted.is_empty() {
            return unconflicted;
        }
        let v2_1 = self.version.state_resolution_v2_1() && self.variant != Variant::V2ForV21;

        let mut full = conflicted.clone();
        if self.variant != Variant::NoAuthDifference {
            full.extend(self.auth_difference(states));
        }
        if v2_1 && self.variant != Variant::NoSubgraph {
            full.extend(conflicted_subgraph(&conflicted, |id| self.auth_events(id)));
        }
        tamper(&mut full);

        let mut state = if v2_1 { State::new() } else { unconflicted.clone() };
        let power_events = self.power_events_and_ancestors(&full);
        self.iterative_auth_checks(&self.power_order(&power_events), &mut state);

        let power_levels = state.get(&Key::POWER_LEVELS).copied();
        let others = self.mainline_order(&(&full - &power_events), power_levels);
        self.iterative_auth_checks(&others, &mut state);

        for (key, id) in unconflicted {
            if self.variant != Variant::UnconflictedNotRestored || !state.contains_key(&key) {
                state.insert(key, id);
            }
        }
        state
    }

    /// The events in some of the states' auth chains, but not in all. To Synapse, a state's own
    /// events are part of its chain.
    fn auth_difference(&self, states: &[&State]) -> EventSet {
        let chain_of = |state: &&State| match self.variant {
            Variant::ExclusiveAuthChain => {
                self.with_ancestors(state.values().flat_map(|id| self.auth_events(id)), |_| true)
            }
            _ => self.with_ancestors(state.values(), |_| true),
        };
        not_in_all(&states.iter().map(chain_of).collect::<Vec<_>>())
    }

    /// The power events in `full`, and those of their ancestors that Synapse reaches without
    /// leaving `full`.
    fn power_events_and_ancestors(&self, full: &EventSet) -> EventSet {
        let power_events = full.iter().filter(|id| self.events[id].auth_fields.is_power_event());
        match self.variant {
            Variant::AllPowerAncestors => &self.with_ancestors(power_events, |_| true) & full,
            _ => self.with_ancestors(power_events, |id| full.contains(id)),
        }
    }

    /// The reverse topological power ordering: again and again, the best event that cites none of
    /// those still left.
    fn power_order(&self, events: &EventSet) -> Vec<EventId> {
        let mut left = Vec::from_iter(events.iter().copied());
        left.sort_by_cached_key(|id| (Reverse(self.sender_power(id)), self.tie_break(id)));

        let (mut order, mut placed) = (Vec::new(), EventSet::new());
        while !left.is_empty() {
            let settled = |cited: &EventId| placed.contains(cited) || !events.contains(cited);
            let best = left.iter().position(|id| self.auth_events(id).iter().all(settled));
            let best = left.remove(best.expect("hashes cannot form a cycle"));
            placed.insert(best);
            order.push(best);
        }
        order
    }

    fn sender_power(&self, id: &EventId) -> Power {
        if self.variant == Variant::NoSenderPower {
            return 0.into();
        }
        let cited = self.state_of(self.auth_events(id));
        sender_power(self.version, &self.events[id].auth_fields, &mut self.reader(&cited))
    }

    /// By the newest mainline event that each descends from. Those with none come first.
    fn mainline_order(&self, events: &EventSet, power_levels: Option<EventId>) -> Vec<EventId> {
        let power_levels = power_levels.filter(|_| self.variant != Variant::NoMainline);
        let mainline: Vec<EventId> = self.power_level_chain(power_levels).collect();
        let positions: HashMap<EventId, usize> = mainline.into_iter().rev().zip(1..).collect();
        let position = |id| self.power_level_chain(Some(id)).find_map(|id| positions.get(&id));

        let mut order = Vec::from_iter(events.iter().copied());
        order.sort_by_cached_key(|id| (position(*id), self.tie_break(id)));
        order
    }

    /// `start`, the power levels that it cites, those that they cite, and so on.
    fn power_level_chain(&self, start: Option<EventId>) -> impl Iterator<Item = EventId> {
        let is_power_levels =
            |id: &EventId| self.events[id].auth_fields.key() == Some(Key::POWER_LEVELS);
        std::iter::successors(start, move |id| {
            self.auth_events(id).iter().copied().find(is_power_levels)
        })
    }

    /// The timestamp, then the text of the event ID.
    fn tie_break(&self, id: &EventId) -> (i64, Vec<u8>) {
        let mut text = id.to_string().into_bytes();
        if self.variant == Variant::SwappedTieBreak {
            text.iter_mut().for_each(|byte| *byte = !*byte);
        }
        match self.variant {
            Variant::NoTimestamp => (0, text),
            _ => (self.events[id].origin_server_ts, text),
        }
    }

    /// Only accepted events get here: states hold no others, and accepted events cite no others.
    fn iterative_auth_checks(&self, order: &[EventId], state: &mut State) {
        for id in order {
            let auth_fields = &self.events[id].auth_fields;
            let mut auth = self.state_of(self.auth_events(id));
            auth.extend(auth_fields.auth_keys().iter().filter_map(|key| state.get_key_value(key)));
            if check(self.version, auth_fields, &mut self.reader(&auth)).is_ok() {
                state.extend(auth_fields.key().map(|key| (key, *id)));
            }
        }
    }

    /// `start`, and all that its `auth_events` lead to through events that are `passable`.
    fn with_ancestors<'a>(
        &'a self,
        start: impl IntoIterator<Item = &'a EventId>,
        passable: impl Fn(&EventId) -> bool,
    ) -> EventSet {
        reach(start, |id| self.auth_events(id).iter().filter(|cited| passable(cited)))
    }

    fn auth_events(&self, id: &EventId) -> &[EventId] {
        &self.events[id].auth_events
    }
}

/// The unconflicted state map and the conflicted state set.
fn separate(states: &[&State]) -> (State, EventSet) {
    let (mut unconflicted, mut conflicted) = (State::new(), EventSet::new());
    let keys: BTreeSet<Key> = states.iter().flat_map(|state| state.keys().copied()).collect();
    for key in keys {
        if states.iter().all(|state| state.get(&key) == states[0].get(&key)) {
            unconflicted.insert(key, states[0][&key]);
        } else {
            conflicted.extend(states.iter().filter_map(|state| state.get(&key)));
        }
    }
    (unconflicted, conflicted)
}
