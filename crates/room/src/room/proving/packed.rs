//! The packed events of the ranges that were asked for last.
//!
//! Newcomers ask at different events, but states that are close share nearly all their entries. So
//! a range is either the same as last time, or most of its events need not be read from the log.

use std::collections::VecDeque;
use std::sync::Arc;

use hashbrown::HashMap;
use roomstate_certificate::chunk::Range;
use roomstate_trie::Hash;

/// An eighth of the state of a room of 600,000 members, and room to spare.
const MAX_BYTES: usize = 18 << 20;
/// What a range costs beside its bytes and its leaves.
const OVERHEAD_BYTES: usize = 256;

/// One range of one state.
#[derive(Clone, Debug)]
pub struct Packed {
    /// The hash of its subtree.
    pub hash: Hash,
    /// The positions of its events, in the order in which they are packed.
    pub leaves: Arc<[u32]>,
    pub bytes: Arc<[u8]>,
}

#[derive(Debug, Default)]
pub struct PackedRanges {
    /// Each with whether it has been asked for since it came to the end of the queue.
    by_range: HashMap<Range, (Packed, bool)>,
    queue: VecDeque<Range>,
    bytes: usize,
    generation: u64,
}

impl PackedRanges {
    /// Forgets all ranges, because the log has another copy of some event now.
    pub fn clear(&mut self) {
        *self = Self { generation: self.generation + 1, ..Self::default() };
    }

    /// How often it has been cleared.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    pub fn get(&mut self, range: &Range) -> Option<Packed> {
        let (packed, is_wanted) = self.by_range.get_mut(range)?;
        *is_wanted = true;
        Some(packed.clone())
    }

    /// Keeps `packed`, in place of what the range held in another state.
    pub fn insert(&mut self, range: Range, packed: Packed) {
        self.bytes += packed.size();
        match self.by_range.get_mut(&range) {
            Some((earlier, _)) => self.bytes -= std::mem::replace(earlier, packed).size(),
            None => {
                self.by_range.insert(range, (packed, false));
                self.queue.push_back(range);
            }
        }
        while self.bytes > MAX_BYTES
            && let Some(oldest) = self.queue.pop_front()
        {
            if self.by_range.get_mut(&oldest).is_some_and(|it| std::mem::take(&mut it.1)) {
                self.queue.push_back(oldest);
            } else {
                self.bytes -= self.by_range.remove(&oldest).map_or(0, |it| it.0.size());
            }
        }
    }
}

impl Packed {
    fn size(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.leaves) + OVERHEAD_BYTES
    }
}
