//! Persistent arrays of numbers.
//!
//! Keys and events are numbered densely, so a state and its closure are just two arrays. Reading,
//! changing and comparing them needs no hashing, and touches far less memory than a Merkle trie.

use std::hash::BuildHasher;
use std::hint::black_box;
use std::ops::ControlFlow;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

const BITS: u32 = 4;
const WIDTH: usize = 1 << BITS;
const TOP_SHIFT: u32 = 6 * BITS;
/// A write of this many changes looks for equal nodes before it makes any.
const LARGE_WRITE: usize = 64;

/// How long every array is.
pub const LENGTH: usize = 1 << (TOP_SHIFT + BITS);

/// The nodes of any number of arrays, which share whatever they have in common.
#[derive(Clone, Debug)]
pub struct Arrays {
    /// Node 0 is all zeros. As a leaf it holds zeros, and above that it points to itself.
    nodes: Vec<Node>,
    free: Vec<u32>,
    /// The nodes made since the last collection.
    young: Vec<u32>,
    /// By node, whether it has survived a collection.
    is_old: Vec<bool>,
    /// How many nodes were in use after the last full collection.
    survivors: usize,
    /// The nodes of large writes and their levels, by their contents.
    /// The merges of one heal come to nearly the same
    /// state by different ways. Without sharing, each would take megabytes, and be slow to compare.
    shared: HashTable<(u32, u32)>,
    /// Those among them that were made since the last collection.
    young_shared: Vec<u32>,
    hasher: RandomState,
}

/// One array. The default is all zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Array(u32);

/// Some values in a row.
pub type Leaf = [u32; WIDTH];

/// One cache line.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
struct Node([u32; WIDTH]);

impl Default for Arrays {
    fn default() -> Self {
        Self {
            nodes: vec![Node([0; WIDTH])],
            free: Vec::new(),
            young: Vec::new(),
            is_old: Vec::new(),
            survivors: 0,
            shared: HashTable::new(),
            young_shared: Vec::new(),
            hasher: RandomState::default(),
        }
    }
}

impl Arrays {
    pub fn get(&self, array: Array, index: usize) -> u32 {
        let levels = (0..=TOP_SHIFT / BITS).rev();
        levels.fold(array.0, |node, level| self.nodes[node as usize].0[slot(index, level * BITS)])
    }

    /// `array` with `changes`, which must be in the order of their indexes.
    pub fn set<T>(
        &mut self,
        array: Array,
        changes: &[T],
        read: impl Fn(&T) -> (usize, u32) + Copy,
    ) -> Array {
        let add = |arrays: &mut Self, node, _| arrays.add(node);
        match changes.len() {
            0 => array,
            1..LARGE_WRITE => Array(self.set_below(array.0, TOP_SHIFT, changes, read, add)),
            _ => Array(self.set_below(array.0, TOP_SHIFT, changes, read, Self::share)),
        }
    }

    /// The array that starts with `values`. It shares what it can with `like`, and with other
    /// arrays that were assigned or had a large write.
    pub fn assign(&mut self, like: Array, values: &[u32]) -> Array {
        let mut leaves = values.chunks(WIDTH).map(|part| {
            let mut leaf = [0; WIDTH];
            leaf[..part.len()].copy_from_slice(part);
            leaf
        });
        Array(self.assign_below(like.0, TOP_SHIFT, &mut leaves, Self::share).unwrap_or(0))
    }

    /// Makes an array of values that come a leaf at a time. It shares with `like` alone, which is
    /// quicker.
    pub fn assign_leaves(&mut self, like: Array, mut leaves: impl Iterator<Item = Leaf>) -> Array {
        let add = |arrays: &mut Self, node, _| arrays.add(node);
        Array(self.assign_below(like.0, TOP_SHIFT, &mut leaves, add).unwrap_or(0))
    }

    /// Visits, in order, every index at which two arrays differ, with the value on each side.
    pub fn diff(
        &self,
        [a, b]: [Array; 2],
        visit: &mut impl FnMut(usize, [u32; 2]) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        self.diff_below([a.0, b.0], TOP_SHIFT, 0, visit)
    }

    /// A home of their own for some arrays, which get their new names. The nodes of all other arrays
    /// stay behind, and in a heal those are most.
    pub fn copy_of<'a>(&self, arrays: impl Iterator<Item = &'a mut Array>) -> Self {
        let (mut copy, mut places) = (Self::default(), vec![0; self.nodes.len()]);
        for array in arrays {
            array.0 = self.copy_below(array.0, TOP_SHIFT, &mut copy.nodes, &mut places);
        }
        copy.is_old = vec![true; copy.nodes.len()];
        copy.survivors = copy.nodes.len();
        copy
    }

    /// Roughly how much memory the nodes take, the free ones included.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.nodes[..]) + self.shared.allocation_size()
    }

    /// Whether enough has been made since the last collection to pay for another.
    pub fn wants_collecting(&self) -> bool {
        self.young.len() > 4096 + self.survivors / 2
    }

    /// Frees nodes that none of `live` uses. All other arrays become invalid.
    ///
    /// Most nodes are soon replaced, and an old one never points to a young one. So this usually
    /// looks at the young alone, and what it frees is used again while it is still in the cache.
    pub fn collect(&mut self, live: impl IntoIterator<Item = Array>) {
        let is_full = self.used() - self.young.len() > 4096 + self.survivors * 3 / 2;
        if is_full {
            self.is_old.clear();
            self.free.clear();
            self.young = (1..self.nodes.len() as u32).rev().collect();
        }
        self.is_old.resize(self.nodes.len(), false);
        self.mark(live);
        self.young.retain(|&node| !self.is_old[node as usize]);
        if is_full {
            self.shared.retain(|(node, _)| self.is_old[*node as usize]);
            self.young_shared.clear();
        }
        for dead in std::mem::take(&mut self.young_shared)
            .into_iter()
            .filter(|&it| !self.is_old[it as usize])
        {
            let hash = self.hasher.hash_one(self.nodes[dead as usize].0);
            _ = self.shared.find_entry(hash, |&(node, _)| node == dead).map(|entry| entry.remove());
        }
        self.free.append(&mut self.young);
        if is_full {
            self.survivors = self.used();
        }
    }

    fn used(&self) -> usize {
        self.nodes.len() - self.free.len()
    }

    /// Level by level and without branches, so that the processor overlaps the reads.
    fn mark(&mut self, live: impl IntoIterator<Item = Array>) {
        let is_old = &mut self.is_old;
        is_old[0] = true;
        let mut level = Vec::from_iter(live.into_iter().map(|array| array.0));
        level.retain(|&root| !std::mem::replace(&mut is_old[root as usize], true));
        for _ in 0..TOP_SHIFT / BITS {
            let (mut below, mut found) = (vec![0; level.len() * WIDTH + 1], 0);
            for &child in level.iter().flat_map(|&node| &self.nodes[node as usize].0) {
                below[found] = child;
                found += usize::from(!std::mem::replace(&mut is_old[child as usize], true));
            }
            below.truncate(found);
            level = below;
        }
    }

    fn set_below<T>(
        &mut self,
        node: u32,
        shift: u32,
        changes: &[T],
        read: impl Fn(&T) -> (usize, u32) + Copy,
        add: impl Fn(&mut Self, Node, u32) -> u32 + Copy,
    ) -> u32 {
        let mut copy = self.nodes[node as usize];
        for run in changes.chunk_by(|a, b| read(a).0 >> shift == read(b).0 >> shift) {
            let (index, value) = read(&run[0]);
            let child = &mut copy.0[slot(index, shift)];
            *child = if shift == 0 {
                value
            } else {
                self.set_below(*child, shift - BITS, run, read, add)
            };
        }
        add(self, copy, shift)
    }

    /// `places` has the place in `copy` of each node that is there already.
    fn copy_below(&self, node: u32, shift: u32, copy: &mut Vec<Node>, places: &mut [u32]) -> u32 {
        if node != 0 && places[node as usize] == 0 {
            let mut children = self.nodes[node as usize].0;
            if shift > 0 {
                // Asked for together, the children arrive together.
                let new = children.iter().filter(|&&child| places[child as usize] == 0);
                black_box(new.fold(0, |any, &child| any | self.nodes[child as usize].0[0]));
                children = children.map(|child| self.copy_below(child, shift - BITS, copy, places));
            }
            places[node as usize] = copy.len() as u32;
            copy.push(Node(children));
        }
        places[node as usize]
    }

    /// `None` if no leaves are left.
    fn assign_below(
        &mut self,
        node: u32,
        shift: u32,
        leaves: &mut impl Iterator<Item = Leaf>,
        add: impl Fn(&mut Self, Node, u32) -> u32 + Copy,
    ) -> Option<u32> {
        let old = self.nodes[node as usize].0;
        let mut new = [0; WIDTH];
        if shift == 0 {
            new = leaves.next()?;
        } else {
            // Asked for together, the children arrive together.
            black_box(old.iter().fold(0, |any, &child| any | self.nodes[child as usize].0[0]));
            for slot in 0..WIDTH {
                match self.assign_below(old[slot], shift - BITS, leaves, add) {
                    Some(child) => new[slot] = child,
                    None if slot == 0 => return None,
                    None => break,
                }
            }
        }
        let differs = (0..WIDTH).fold(0, |bits, at| bits | new[at] ^ old[at]) != 0;
        Some(if differs { add(self, Node(new), shift) } else { node })
    }

    /// Only nodes of one level are shared: a leaf's values must never pass for children.
    fn share(&mut self, node: Node, shift: u32) -> u32 {
        let hash = self.hasher.hash_one(node.0);
        let is_equal = |&(at, level): &_| level == shift && self.nodes[at as usize].0 == node.0;
        if let Some(&(equal, _)) = self.shared.find(hash, is_equal) {
            return equal;
        }
        let place = self.add(node);
        let rehash = |&(at, _): &_| self.hasher.hash_one(self.nodes[at as usize].0);
        self.shared.insert_unique(hash, (place, shift), rehash);
        self.young_shared.push(place);
        place
    }

    fn add(&mut self, node: Node) -> u32 {
        let place = self.free.pop().unwrap_or_else(|| {
            self.nodes.push(node);
            self.nodes.len() as u32 - 1
        });
        self.nodes[place as usize] = node;
        self.young.push(place);
        place
    }

    fn diff_below(
        &self,
        nodes: [u32; 2],
        shift: u32,
        start: usize,
        visit: &mut impl FnMut(usize, [u32; 2]) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let [a, b] = nodes.map(|node| &self.nodes[node as usize].0);
        let differing = (0..WIDTH).fold(0, |bits, at| bits | u32::from(a[at] != b[at]) << at);
        if shift > 0 {
            // Asked for together, the children arrive together.
            let first = |node: u32| self.nodes[node as usize].0[0];
            black_box(slots(differing).fold(0, |any, at| any | first(a[at]) | first(b[at])));
        }
        for slot in slots(differing) {
            let (index, sides) = (start | slot << shift, [a[slot], b[slot]]);
            if shift == 0 {
                visit(index, sides)?
            } else {
                self.diff_below(sides, shift - BITS, index, visit)?
            }
        }
        ControlFlow::Continue(())
    }
}

/// The places of the bits that are set.
fn slots(mut bits: u32) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = bits.trailing_zeros() as usize;
        bits &= bits.checked_sub(1)?;
        Some(lowest)
    })
}

fn slot(index: usize, shift: u32) -> usize {
    index >> shift & (WIDTH - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(arrays: &mut Arrays, changes: &[(usize, u32)]) -> Array {
        arrays.set(Array::default(), changes, |change| *change)
    }

    #[test]
    fn equal_large_writes_share_their_nodes_but_never_a_freed_one() {
        let mut arrays = Arrays::default();
        let changes: Vec<_> = (0..LARGE_WRITE).map(|at| (100 * at, at as u32 + 1)).collect();
        assert_eq!(write(&mut arrays, &changes), write(&mut arrays, &changes));

        arrays.collect([]);
        let again = write(&mut arrays, &changes);
        (0..100).for_each(|at| _ = write(&mut arrays, &[(at, 7)]));
        assert!(changes.iter().all(|&(at, value)| arrays.get(again, at) == value));
    }

    #[test]
    fn a_leaf_is_not_shared_with_a_branch_of_the_same_numbers() {
        let (mut arrays, node) = (Arrays::default(), Node([1; WIDTH]));
        assert_ne!(arrays.share(node, 0), arrays.share(node, BITS));
    }
}
