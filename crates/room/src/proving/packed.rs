//! The packed events of the subtrees that were asked for last.
//!
//! Newcomers ask at different events, but states that are close share nearly all their subtrees.

use std::collections::VecDeque;
use std::sync::Arc;

use hashbrown::HashMap;
use roomstate_trie::Hash;

/// An eighth of the state of a room of 600,000 members, and room to spare.
const MAX_BYTES: usize = 16 << 20;
/// What an entry costs beside its bytes.
const OVERHEAD_BYTES: usize = 128;

#[derive(Debug, Default)]
pub struct PackedSubtrees {
    by_hash: HashMap<Hash, Arc<[u8]>>,
    oldest_first: VecDeque<Hash>,
    bytes: usize,
}

impl PackedSubtrees {
    pub fn get(&self, subtree: &Hash) -> Option<Arc<[u8]>> {
        self.by_hash.get(subtree).cloned()
    }

    /// Adds a subtree that is not here.
    pub fn insert(&mut self, subtree: Hash, packed: Arc<[u8]>) {
        self.bytes += packed.len() + OVERHEAD_BYTES;
        self.by_hash.insert(subtree, packed);
        self.oldest_first.push_back(subtree);
        while self.bytes > MAX_BYTES
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.bytes -= self.by_hash.remove(&oldest).map_or(0, |it| it.len() + OVERHEAD_BYTES);
        }
    }
}
