//! The usual merge: a few concurrent events, none of them a power event.
//!
//! Such a merge has no power phase and no conflicted subgraph, and is not worth keeping. What is
//! left of the algorithm is one sort and one replay, which need none of a [`Merge`]'s indexes.
//! [`Algorithm::Generic`](super::Algorithm::Generic) never comes here, and tests compare the two.
//!
//! [`Merge`]: crate::merge::Merge

use std::ops::ControlFlow;

use roomstate_rules::Key;
use smallvec::SmallVec;

use super::{History, Snapshot};
use crate::merge::{closest_parent, mainline_order, replay};
use crate::{Event, apply};

/// Parents that differ in more entries and counts than this are left to the general algorithm.
const MOST_DIFFERENCES: usize = 256;

/// Where the parents differ. Each list is in order.
#[derive(Default)]
struct Differences {
    /// The conflicted keys, and the conflicted state set.
    keys: SmallVec<[Key; 16]>,
    conflicted: SmallVec<[Event; 32]>,
    /// The auth difference, and for each event whether the first parent has it.
    auth: SmallVec<[(Event, bool); 32]>,
}

impl History {
    /// The resolution of two or more states, unless it takes the general algorithm.
    pub(super) fn small_merge(&mut self, parents: &[Snapshot]) -> Option<Snapshot> {
        let (first, found) = (parents[0], self.differences(parents)?);
        let mut events = found.conflicted.clone();
        events.extend(found.auth.iter().map(|&(event, _)| event));
        sort(&mut events);
        let is_v2_1 = self.version.state_resolution_v2_1();
        if events.iter().any(|&event| self.auth_fields_at(event).is_power_event())
            || (is_v2_1 && self.may_have_subgraph(first, &found))
        {
            return None;
        }

        let unconflicted = |history: &Self, key| match found.keys.binary_search(&key) {
            Ok(_) => None,
            Err(_) => history.get(first, key),
        };
        // The replay starts from the unconflicted state, but in v2.1 from nothing.
        let start = |history: &Self, key| if is_v2_1 { None } else { unconflicted(history, key) };
        let (power_levels, positions) = (start(self, Key::POWER_LEVELS), &mut Default::default());
        let Ok(order) =
            mainline_order(self, events.iter().copied(), power_levels, positions, &mut ());
        let Ok(written) = replay(self, &order, &mut (), |history, key| Ok(start(history, key)));

        let mut keys: SmallVec<[_; 32]> = events.iter().filter_map(|&it| self.key_at(it)).collect();
        sort(&mut keys);
        let resolved = |&key: &Key| (key, unconflicted(self, key).or(written.get(&key).copied()));
        let entries: SmallVec<[_; 16]> = keys.iter().map(resolved).collect();
        self.conflicts_met += events.len() as u64;
        let Ok(base) = closest_parent(self, parents, &entries);
        let Ok(state) = apply(self, base, entries);
        Some(state)
    }

    fn differences(&self, parents: &[Snapshot]) -> Option<Differences> {
        let (mut found, mut count) = (Differences::default(), 0);
        let mut spend = || {
            count += 1;
            if count > MOST_DIFFERENCES {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        };
        for &other in &parents[1..] {
            let pair = [parents[0], other];
            let flow = self.arrays.diff(pair.map(|state| state.entries), &mut |key, sides| {
                found.keys.push(Key::from_index(key));
                found.conflicted.extend(sides.into_iter().filter_map(Event::decode));
                spend()
            });
            flow.continue_value()?;
            let flow = self.arrays.diff(pair.map(|state| state.counts), &mut |event, counts| {
                if counts.contains(&0) {
                    found.auth.push((Event::from_index(event), counts[0] > 0));
                }
                spend()
            });
            flow.continue_value()?;
        }
        sort(&mut found.keys);
        sort(&mut found.conflicted);
        sort(&mut found.auth);
        Some(found)
    }

    /// Whether a conflicted event that all parents have has a citer that they all have too. Only
    /// in such an event can a path end that leaves the auth difference.
    fn may_have_subgraph(&self, first: Snapshot, found: &Differences) -> bool {
        let in_first = found.auth.iter().filter(|(_, is_in_first)| *is_in_first);
        let mut cited: SmallVec<[_; 64]> =
            in_first.flat_map(|&(it, _)| self.auth_of(it)).copied().collect();
        cited.sort_unstable();
        let is_common =
            |event: &&Event| found.auth.binary_search_by_key(*event, |it| it.0).is_err();
        found.conflicted.iter().filter(is_common).any(|&event| {
            let citers = cited[cited.partition_point(|&it| it < event)..]
                .iter()
                .take_while(|&&it| it == event);
            let in_state =
                self.key_at(event).is_some_and(|key| self.get(first, key) == Some(event));
            self.count_in(first, event) as usize > citers.count() + usize::from(in_state)
        })
    }
}

fn sort<A: smallvec::Array<Item: Ord>>(items: &mut SmallVec<A>) {
    items.sort_unstable();
    items.dedup();
}
