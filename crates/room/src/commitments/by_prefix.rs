//! Which leaves a folded subtree may have, whatever state it belongs to.

use roomstate_resolve::{Event, History, World, closure_path, state_path};
use roomstate_rules::Key;
use roomstate_trie::Prefix;

use super::Trie;

/// A top is deep enough to have a subtree for this many leaves. Nearly all leaves are in the
/// members' half, so each subtree there has two to four times as many.
const LEAVES_FOR_EACH_SUBTREE: usize = 16;
/// How much room a list gets for what comes later.
const SPARE: usize = 4;

/// All keys by their paths in the state trie, or all state events by theirs in the closure trie.
///
/// It has to cover only the states that a top was read for. A subtree that is still folded in a
/// later state has not changed since.
#[derive(Debug, Default)]
pub struct ByPrefix {
    lists: Vec<Vec<u32>>,
    /// How many keys or events have been looked at.
    seen: usize,
}

/// The depth of the top of a trie with at most this many leaves.
pub fn top_depth(leaves: usize) -> u32 {
    (leaves / LEAVES_FOR_EACH_SUBTREE).max(1).ilog2().min(Prefix::MAX_DEPTH)
}

impl ByPrefix {
    pub fn update(&mut self, history: &History, trie: Trie) {
        let count = if trie == Trie::State { history.names().len() } else { history.len() };
        let depth = top_depth(count);
        let list_of = |number| {
            let path = if trie == Trie::State {
                let (event_type, state_key) = history.names().name(Key::from_index(number));
                state_path(event_type, state_key)
            } else {
                let event = Event::from_index(number);
                closure_path(Some(history.key_at(event)?), &history.id(event))
            };
            Some(Prefix::of(&path, depth).bits() as u16)
        };
        if self.lists.len() != 1 << depth {
            *self = Self::of(Vec::from_iter((0..count).map(list_of)), depth);
        }
        for number in self.seen..count {
            let Some(list) = list_of(number).map(|it| &mut self.lists[usize::from(it)]) else {
                continue;
            };
            if list.len() == list.capacity() {
                list.reserve_exact(SPARE + list.len() / 8);
            }
            list.push(number as u32);
        }
        self.seen = count;
    }

    /// `prefix` must be no deeper than the top of a trie that has every key or event.
    pub fn within(&self, prefix: Prefix) -> impl Iterator<Item = u32> {
        let width = self.lists.len() >> prefix.depth();
        self.lists[prefix.bits() as usize * width..][..width].iter().flatten().copied()
    }

    /// `places` has the list of each key or event.
    fn of(places: Vec<Option<u16>>, depth: u32) -> Self {
        let mut lengths = vec![0; 1 << depth];
        places.iter().flatten().for_each(|&list| lengths[usize::from(list)] += 1);
        let mut lists = Vec::from_iter(lengths.into_iter().map(Vec::with_capacity));
        for (number, list) in (0..).zip(&places) {
            list.inspect(|&list| lists[usize::from(list)].push(number));
        }
        Self { lists, seen: places.len() }
    }
}
