//! The hashes of a fork's states. It keeps one state trie, and moves it to whichever is asked for.

use roomstate_event::EventId;
use roomstate_resolve::{Event, Fork, History, StateId, World, state_leaf, state_path};
use roomstate_trie::{Forest, Hash, Leaves, Nodes, Path, Root};

use crate::commitments::Trie;

#[derive(Debug, Default)]
pub struct Hasher {
    forest: Forest,
    root: Root,
    state: StateId,
}

struct Entries<'a>(&'a History);

impl Hasher {
    pub fn state_hash(&mut self, fork: &mut Fork, state: StateId) -> Hash {
        let states = fork.snapshots([self.state, state]);
        let mut view = self.forest.view(Entries(fork));
        let root = view.update(self.root, Trie::State.changes(fork, states));
        let hash = view.hash(root);
        self.forest.release([self.root]);
        (self.root, self.state) = (root, state);
        hash
    }
}

impl Leaves for Entries<'_> {
    type Contents = (Path, EventId);

    fn path(&self, leaf: u32) -> Path {
        let key = self.0.key_at(Event::from_index(leaf as usize));
        let name = key.map(|key| self.0.names().name(key));
        name.map(|(event_type, state_key)| state_path(event_type, state_key)).unwrap_or_default()
    }

    fn contents(&self, leaf: u32) -> Self::Contents {
        (self.path(leaf), self.0.id(Event::from_index(leaf as usize)))
    }

    fn hash(&self, (path, id): &Self::Contents) -> Hash {
        state_leaf(path, id)
    }
}
