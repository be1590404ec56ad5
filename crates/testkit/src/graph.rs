//! Plain walks over `auth_events`, for resolvers that keep no index.

use std::collections::{HashMap, HashSet};

use roomstate_event::EventId;

/// Some events.
pub type EventSet = HashSet<EventId>;

/// `start`, and all that `edges` lead to from there.
pub fn reach<'a, Edges: Iterator<Item = &'a EventId>>(
    start: impl IntoIterator<Item = &'a EventId>,
    edges: impl Fn(&EventId) -> Edges,
) -> EventSet {
    let mut seen = EventSet::new();
    let mut stack = Vec::from_iter(start);
    while let Some(id) = stack.pop() {
        if seen.insert(*id) {
            stack.extend(edges(id));
        }
    }
    seen
}

/// The events on a path of `auth_events` from one conflicted event to another, ends included.
pub fn conflicted_subgraph<'a>(
    conflicted: &EventSet,
    auth_events: impl Fn(&EventId) -> &'a [EventId],
) -> EventSet {
    let mut citers: HashMap<EventId, Vec<EventId>> = HashMap::new();
    for id in reach(conflicted, |id| auth_events(id).iter()) {
        for cited in auth_events(&id) {
            citers.entry(*cited).or_default().push(id);
        }
    }
    reach(conflicted, |id| citers.get(id).into_iter().flatten())
}

/// The events that are in some of the sets, but not in all.
pub fn not_in_all(sets: &[EventSet]) -> EventSet {
    let in_all = |id: &EventId| sets.iter().all(|set| set.contains(id));
    sets.iter().flatten().copied().filter(|id| !in_all(id)).collect()
}
