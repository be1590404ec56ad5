//! The hash of one state, without building its trie or holding all its leaves.

use roomstate_rules::{Key, Names};
use roomstate_trie::{Hash, Path, subtree_hash};

use super::{History, Snapshot};
use crate::{Event, World, state_leaf, state_path};

/// How many leaves are held at a time, unless their paths start alike.
const LEAVES_AT_ONCE: usize = 4096;

/// An entry, after the first bits of its path.
type Placed = (u32, Key, Event);

impl History {
    /// The [state hash](crate::state_hash), from scratch.
    pub fn state_hash(&self, state: Snapshot) -> Hash {
        self.state_hash_with(&self.names, state)
    }

    /// The hash of a state, in a history whose `names` are held elsewhere.
    pub(super) fn state_hash_with(&self, names: &Names, state: Snapshot) -> Hash {
        let mut entries = Vec::with_capacity(state.len as usize);
        self.visit_differing_entries([Snapshot::default(), state], |key, [_, event]| {
            let (event_type, state_key) = names.name(key);
            let Path([a, b, c, d, ..]) = state_path(event_type, state_key);
            entries.extend(event.map(|event| (u32::from_be_bytes([a, b, c, d]), key, event)));
        });
        entries.sort_unstable_by_key(|&(prefix, ..)| prefix);
        self.hash_below(names, &entries, 0)
    }

    fn hash_below(&self, names: &Names, entries: &[Placed], depth: u32) -> Hash {
        if entries.len() > LEAVES_AT_ONCE && depth < u32::BITS {
            let lefts = entries.partition_point(|(prefix, ..)| prefix << depth >> 31 == 0);
            let halves: [_; 2] = entries.split_at(lefts).into();
            return Hash::branch(&halves.map(|half| self.hash_below(names, half, depth + 1)));
        }
        // Fetched before any is hashed, the reads overlap.
        let fetch = |&(_, key, event): &Placed| (names.name(key), self.id(event));
        let fetched: Vec<_> = entries.iter().map(fetch).collect();
        let leaves = fetched.into_iter().map(|((event_type, state_key), id)| {
            let path = state_path(event_type, state_key);
            (path, state_leaf(&path, &id))
        });
        let mut leaves: Vec<_> = leaves.collect();
        leaves.sort_unstable_by_key(|leaf| leaf.0);
        subtree_hash(&leaves, depth as usize)
    }
}
