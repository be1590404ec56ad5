//! The hashes of a fork's states. It keeps one state trie, and moves it to whichever is asked for.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use roomstate_event::EventId;
use roomstate_resolve::{Change, Event, Fork, History, StateId, World, state_leaf, state_path};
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

/// The hashes and sizes of many states, each at the cost of its changes to the state that it was made from.
pub fn state_hashes(history: &History, wanted: &[StateId]) -> HashMap<StateId, (Hash, u64)> {
    // For each state on the way to a wanted one: how many of those are made from it.
    let mut users = BTreeMap::<StateId, u32>::new();
    for &state in wanted {
        let mut is_base = false;
        for state in history.lineage(state) {
            let is_known = users.contains_key(&state);
            *users.entry(state).or_default() += u32::from(std::mem::replace(&mut is_base, true));
            if is_known {
                break;
            }
        }
    }
    let (mut forest, mut open) = (Forest::default(), HashMap::<StateId, (Root, u32)>::new());
    let mut hashes = HashMap::<StateId, (Hash, u64)>::with_capacity(users.len());
    for (state, users) in users {
        let (base, changes) = history.derivation(state);
        let leaf = |&[old, new]: &Change| Some((new.or(old)?.index() as u32, new.is_some()));
        let (from, left) = open.remove(&base).unwrap_or((Root::EMPTY, 1));
        let mut view = forest.view(Entries(history));
        let root = view.update(from, changes.iter().filter_map(leaf).collect());
        let [gone, come] =
            [0, 1].map(|side| changes.iter().filter_map(|it| it[side]).count() as u64);
        hashes
            .insert(state, (view.hash(root), hashes.get(&base).map_or(0, |it| it.1) + come - gone));
        for (state, root, users) in [(base, from, left - 1), (state, root, users)] {
            match users {
                0 => forest.release([root]),
                _ => drop(open.insert(state, (root, users))),
            }
        }
    }
    hashes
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
