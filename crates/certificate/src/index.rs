//! The trie of one state, for a holder that has the entries but not the room's history.

use std::collections::{BTreeMap, HashMap};

use roomstate_event::{EventId, Pdu};
use roomstate_resolve::state_leaf;
use roomstate_trie::{Hash, Path, Proof};

use crate::chunk::{self, Contents, Range};

/// Hashes are kept for ranges down to this depth. In a state of a million entries, each of the
/// narrowest then has about 30.
const CACHED_DEPTH: usize = 16;

/// The event ID of every entry of a state, by its path.
#[derive(Default)]
pub struct StateIndex {
    entries: BTreeMap<Path, EventId>,
    hashes: HashMap<Range, Hash>,
}

impl StateIndex {
    /// Sets or removes an entry, and returns the event that it had.
    pub fn set(&mut self, path: Path, event: Option<EventId>) -> Option<EventId> {
        let mut range = Range::ALL;
        while !self.hashes.is_empty()
            && range.depth() <= CACHED_DEPTH
            && let Some(halves) = range.halves()
        {
            self.hashes.remove(&range);
            range = halves[path.side(range.depth())];
        }
        match event {
            Some(id) => self.entries.insert(path, id),
            None => self.entries.remove(&path),
        }
    }

    /// The entries in a range, in the order of their paths.
    pub fn entries(&self, range: Range) -> impl Iterator<Item = (Path, EventId)> {
        let from = self.entries.range(range.path()..).map(|(path, id)| (*path, *id));
        from.take_while(move |(path, _)| range.contains(path))
    }

    /// The state's hash.
    pub fn state_hash(&mut self) -> Hash {
        self.hash(Range::ALL)
    }

    /// The chunk of a range, given the events of its [entries](Self::entries).
    pub fn chunk(&mut self, range: Range, events: Vec<Pdu>) -> Vec<u8> {
        let (mut reached, mut siblings) = (Range::ALL, Vec::new());
        while reached.depth() < range.depth()
            && self.entries(reached).nth(1).is_some()
            && let Some(halves) = reached.halves()
        {
            let side = range.path().side(reached.depth());
            siblings.push(self.hash(halves[1 - side]));
            reached = halves[side];
        }
        let contents = match self.entries(reached).next() {
            Some((path, id)) if !range.contains(&path) => Contents::Outsider(path, id),
            _ => Contents::Events(chunk::pack(events)),
        };
        chunk::write(&Proof(siblings), contents)
    }

    fn hash(&mut self, range: Range) -> Hash {
        if let Some(hash) = self.hashes.get(&range) {
            return *hash;
        }
        let leaves = self.entries(range).map(|(path, id)| (path, state_leaf(&path, &id)));
        let is_wide = range.depth() < CACHED_DEPTH && self.entries(range).nth(1).is_some();
        let hash = match range.halves().filter(|_| is_wide) {
            Some(halves) => {
                drop(leaves);
                Hash::branch(&halves.map(|half| self.hash(half)))
            }
            None => roomstate_trie::subtree_hash(&Vec::from_iter(leaves), range.depth()),
        };
        if range.depth() <= CACHED_DEPTH {
            self.hashes.insert(range, hash);
        }
        hash
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hash_follows_every_change() {
        let (mut index, mut truth) = (StateIndex::default(), BTreeMap::new());
        for step in 0..3000_u32 {
            let draw = Hash::of(&[&step.to_be_bytes()]).0;
            let mut path = Hash::of(&[&draw[..1]]).0;
            // Half of the paths differ only below the cached depth.
            path[..2].iter_mut().filter(|_| draw[0] < 128).for_each(|byte| *byte = 7);
            let (path, id) = (Path(path), (draw[1] > 85).then(|| EventId::from_bytes(draw)));
            index.set(path, id);
            truth.insert(path, id);
            let leaf =
                |(path, id): (&Path, &Option<_>)| Some((*path, state_leaf(path, id.as_ref()?)));
            let leaves = Vec::from_iter(truth.iter().filter_map(leaf));
            assert_eq!(index.state_hash(), roomstate_trie::subtree_hash(&leaves, 0));
        }
    }
}
