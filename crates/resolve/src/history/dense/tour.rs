//! The spread of the entries and closures of very many states, such as all forward extremities.
//!
//! A *tour* walks the tree of states from each to the next with one closure, and notes whatever
//! enters or leaves it. No edge of the tree is walked more than twice.

use std::collections::BTreeMap;

use super::bits::Bits;
use super::chains::LANES;
use super::columns::Columns;
use super::conflict::Spread;
use super::keyframes::{Keyframes, step_back};
use crate::history::{History, StateId};

/// A pass takes as long for each state as a tour takes for one step for every so many events.
const EVENTS_FOR_EACH_STEP: usize = 16;

/// The spread of the states' entries, and that of their closures.
pub fn spreads(
    history: &History,
    columns: &Columns,
    keyframes: &mut Keyframes,
    states: &[StateId],
) -> [Spread; 2] {
    let states = in_tree_order(history, states);
    let first = keyframes.entries(history, states[0]);
    // A long auth chain that every other state has makes a tour quadratic. Passes are then faster.
    let most_steps = states.len() * (history.len() / EVENTS_FOR_EACH_STEP + 1);
    Tour::new(columns, first).visit(history, &states, most_steps).unwrap_or_else(|| {
        let spreads = states.chunks(LANES).map(|states| {
            let entries = Vec::from_iter(states.iter().map(|&it| keyframes.entries(history, it)));
            let closures = columns.closures(&Vec::from_iter(&entries));
            [entries, closures].map(Spread::of)
        });
        spreads.reduce(|[a, b], [c, d]| [a.join(c), b.join(d)]).unwrap_or_default()
    })
}

struct Tour<'a> {
    columns: &'a Columns,
    entries: Bits,
    /// As in any closure, but a context that is in use counts as one citer.
    counts: Vec<u32>,
    /// By context, how many events of the closure have it.
    users: Vec<u32>,
    /// What has entered or left the state so far, and the closure.
    varying: [Bits; 2],
    steps: usize,
}

impl<'a> Tour<'a> {
    fn new(columns: &'a Columns, entries: Bits) -> Self {
        let (counts, users) = columns.counts_with(&entries, |users| users.min(1));
        let varying = [(); 2].map(|()| Bits::new(columns.len()));
        Self { columns, entries, counts, users, varying, steps: 0 }
    }

    /// Starts at the first state. It gives up after `most_steps` steps along auth chains.
    fn visit(
        mut self,
        history: &History,
        states: &[StateId],
        most_steps: usize,
    ) -> Option<[Spread; 2]> {
        let (mut differs, mut flipped) = (Bits::new(history.len()), Vec::new());
        let (mut entering, mut leaving) = (Vec::new(), Vec::new());
        for pair in states.windows(2) {
            let [mut a, mut b] = [pair[0], pair[1]];
            while a != b {
                step_back(history, if a > b { &mut a } else { &mut b }, |event| {
                    differs.flip(event);
                    flipped.push(event);
                });
            }
            for event in flipped.drain(..) {
                if differs.has(event) {
                    differs.flip(event);
                    if self.entries.has(event) { &mut leaving } else { &mut entering }.push(event);
                    self.entries.flip(event);
                    self.varying[0].insert(event);
                }
            }
            // Counting up comes first, so nothing leaves the closure only to return.
            self.count(&mut entering, 1);
            self.count(&mut leaving, -1);
            if self.steps > most_steps {
                return None;
            }
        }
        let mut closure = Bits::new(history.len());
        for (word, counts) in closure.words_mut().iter_mut().zip(self.counts.chunks(64)) {
            *word = counts.iter().rev().fold(0, |word, &count| word << 1 | u64::from(count > 0));
        }
        let spread =
            |last: Bits, varying| Spread { any: last.clone() | varying, all: last - varying };
        Some([spread(self.entries, &self.varying[0]), spread(closure, &self.varying[1])])
    }

    /// Counts each of `pending` up or down by one, and so on for what enters or leaves the closure.
    fn count(&mut self, pending: &mut Vec<u32>, change: i32) {
        let crosses_zero = |count: &mut u32| {
            *count = count.wrapping_add_signed(change);
            *count == u32::from(change > 0)
        };
        while let Some(event) = pending.pop() {
            self.steps += 1;
            if crosses_zero(&mut self.counts[event as usize]) {
                self.varying[1].insert(event);
                let citations = self.columns.citations[event as usize];
                pending.extend(Some(citations.own).filter(|&own| own != event));
                if crosses_zero(&mut self.users[citations.context()]) {
                    pending.extend(&self.columns.contexts[citations.context()].cited);
                }
            }
        }
    }
}

/// The states in an order in which those of each subtree are together.
fn in_tree_order(history: &History, states: &[StateId]) -> Vec<StateId> {
    let mut groups = BTreeMap::from_iter(states.iter().map(|&it| (it, vec![it])));
    while let Some((mut at, mut group)) = groups.pop_last() {
        let Some((&next, _)) = groups.last_key_value() else { return group };
        while at > next {
            at = history.states.base(at);
        }
        let other = groups.entry(at).or_default();
        if other.len() < group.len() {
            std::mem::swap(other, &mut group);
        }
        other.extend(group);
    }
    Vec::new()
}
