//! Which leaves a folded subtree may have, whatever state it belongs to.

use roomstate_resolve::{Event, History, World, closure_path, state_path};
use roomstate_rules::Key;
use roomstate_trie::Prefix;

use super::Trie;

/// A top is deep enough to have a subtree for this many leaves. Nearly all leaves are in the
/// members' half, so each subtree there has two to four times as many.
const LEAVES_FOR_EACH_SUBTREE: usize = 16;
const MAX_TOP_DEPTH: u32 = 16;
/// The same for the depth at which subtrees are folded.
const LEAVES_FOR_EACH_FOLDED: usize = 4;
/// The number of a key or an event leaves so many bits of 32.
const FURTHER_BITS: u32 = 4;
/// How much room a list gets for what comes later.
const SPARE: usize = 4;
/// In place of the bits of an event that is no state event.
const NOWHERE: u32 = u32::MAX;

/// All keys by their paths in the state trie, or all state events by theirs in the closure trie.
#[derive(Debug, Default)]
pub struct ByPrefix {
    /// There is a list for each subtree of a top. An item is a number, and then further bits of
    /// its path.
    lists: Vec<Vec<u32>>,
    /// How many keys or events have been looked at.
    seen: usize,
}

/// The depth of the top of a trie with at most this many leaves.
pub fn top_depth(leaves: usize) -> u32 {
    (leaves / LEAVES_FOR_EACH_SUBTREE).max(1).ilog2().min(MAX_TOP_DEPTH)
}

impl ByPrefix {
    pub fn update(&mut self, history: &History, trie: Trie) {
        let count = if trie == Trie::State { history.names().len() } else { history.len() };
        let depth = top_depth(count);
        let bits_of = |number| {
            let path = if trie == Trie::State {
                let (event_type, state_key) = history.names().name(Key::from_index(number));
                state_path(event_type, state_key)
            } else {
                let event = Event::from_index(number);
                closure_path(Some(history.key_at(event)?), &history.id(event))
            };
            Some(Prefix::of(&path, depth + FURTHER_BITS).bits())
        };
        if self.lists.len() != 1 << depth {
            *self = Self::of(
                Vec::from_iter((0..count).map(|it| bits_of(it).unwrap_or(NOWHERE))),
                depth,
            );
        }
        for number in self.seen..count {
            bits_of(number).inspect(|&bits| self.add(number, bits));
        }
        self.seen = count;
    }

    pub fn fold_depth(&self) -> u32 {
        (self.seen / LEAVES_FOR_EACH_FOLDED).max(1).ilog2().min(MAX_TOP_DEPTH + FURTHER_BITS)
    }

    /// `prefix` must be no deeper than the [fold depth](Self::fold_depth).
    pub fn within(&self, prefix: Prefix) -> impl Iterator<Item = u32> {
        let unknown_bits = self.lists.len().ilog2() + FURTHER_BITS - prefix.depth();
        let [first, last] =
            [prefix.bits() << unknown_bits, ((prefix.bits() + 1) << unknown_bits) - 1];
        let [first_list, last_list] = [first, last].map(|bits| (bits >> FURTHER_BITS) as usize);
        let further = first % (1 << FURTHER_BITS)..=last % (1 << FURTHER_BITS);
        let items = self.lists[first_list..=last_list].iter().flatten();
        items
            .filter(move |&item| further.contains(&(item % (1 << FURTHER_BITS))))
            .map(|item| item >> FURTHER_BITS)
    }

    /// `paths` has the first bits of the path of each key or event.
    fn of(paths: Vec<u32>, depth: u32) -> Self {
        let listed = || paths.iter().copied().enumerate().filter(|&(_, bits)| bits != NOWHERE);
        let mut lengths = vec![0; 1 << depth];
        listed().for_each(|(_, bits)| lengths[(bits >> FURTHER_BITS) as usize] += 1);
        let lists = Vec::from_iter(lengths.into_iter().map(Vec::with_capacity));
        let mut index = Self { lists, seen: paths.len() };
        listed().for_each(|(number, bits)| index.add(number, bits));
        index
    }

    fn add(&mut self, number: usize, bits: u32) {
        let list = &mut self.lists[(bits >> FURTHER_BITS) as usize];
        if list.len() == list.capacity() {
            list.reserve_exact(SPARE + list.len() / 8);
        }
        list.push(((number as u32) << FURTHER_BITS) | (bits % (1 << FURTHER_BITS)));
    }
}
