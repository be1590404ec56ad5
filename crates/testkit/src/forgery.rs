//! A room's records and tries, built afresh from plain maps, so that any of them can be false.

use std::collections::BTreeMap;

use anyhow::Result;
use roomstate_certificate::steps::{Transcript, TrieLeaf, TrieNode};
use roomstate_certificate::{Hash, Roots};
use roomstate_event::EventId;
use roomstate_resolve::{ClosureLeaf, closure_path, state_leaf, state_path};
use roomstate_room::{Log, Room};
use roomstate_rules::Names;
use roomstate_trie::Path;

use crate::reference::StateMap;

/// A closure: its events with their counts.
pub type Counts = BTreeMap<EventId, u32>;

/// All that a prover could be asked for.
#[derive(Clone, Debug, Default)]
pub struct Forgery {
    /// Every event and record, and the nodes of every state that was committed to.
    pub store: Transcript,
    names: Names,
}

impl Forgery {
    /// The truth about a small room, to start from.
    pub fn of(room: &mut Room<impl Log>) -> Result<Self> {
        Self::with_states(room, |_| true)
    }

    /// A forgery for a larger room, with the states before only some of its events.
    pub fn with_states(
        room: &mut Room<impl Log>,
        wanted: impl Fn(&EventId) -> bool,
    ) -> Result<Self> {
        let mut forgery = Self::default();
        for position in room.all_positions() {
            let pdu = room.event_at(position)?.unsigned_copy();
            let id = pdu.id();
            if wanted(&id) {
                let state = Self::state_before(room, &id)?;
                forgery.commit(&state, &forgery.counts(&state));
            }
            forgery.store.records.insert(id, room.record(&id)?);
            forgery.store.events.insert(id, if pdu.needs_whole() { pdu } else { pdu.redacted() });
        }
        Ok(forgery)
    }

    /// The true state before an event.
    pub fn state_before(room: &mut Room<impl Log>, id: &EventId) -> Result<StateMap> {
        let state = room.state_before(id)?;
        Ok(room.state(state).into_iter().map(|(kind, key, id)| ((kind, key), id)).collect())
    }

    /// The closure that goes with a state.
    pub fn counts(&self, state: &StateMap) -> Counts {
        let (mut counts, mut pending) = (Counts::new(), Vec::from_iter(state.values().copied()));
        while let Some(id) = pending.pop() {
            let count = counts.entry(id).or_default();
            *count += 1;
            if *count == 1 {
                pending.extend(self.store.records[&id].auth.iter().map(|link| link.id));
            }
        }
        counts
    }

    /// Builds the tries of a state and a closure, whether or not they belong together.
    pub fn commit(&mut self, state: &StateMap, counts: &Counts) -> Roots {
        let entries =
            state.iter().map(|((kind, key), id)| TrieLeaf::State(state_path(kind, key), *id));
        let closure: Vec<_> =
            counts.iter().map(|(id, count)| self.closure_leaf(id, *count)).collect();
        Roots {
            state: self.trie(entries),
            closure: self.trie(closure),
            entries: state.len() as u64,
        }
    }

    /// Builds the trie of these leaves, whose paths are distinct.
    pub fn trie(&mut self, leaves: impl IntoIterator<Item = TrieLeaf>) -> Hash {
        let with_path = |leaf| {
            let (TrieLeaf::State(path, _) | TrieLeaf::Closure(path, _)) = leaf;
            (path, leaf)
        };
        let mut leaves: Vec<_> = leaves.into_iter().map(with_path).collect();
        leaves.sort_unstable_by_key(|(path, _)| *path);
        self.subtree(&leaves, 0)
    }

    /// Adds any node.
    pub fn node(&mut self, node: TrieNode) -> Hash {
        let hash = match &node {
            TrieNode::Empty => return Hash::EMPTY,
            TrieNode::Leaf(TrieLeaf::State(path, id)) => state_leaf(path, id),
            TrieNode::Leaf(TrieLeaf::Closure(path, leaf)) => leaf.hash(path),
            TrieNode::Branch(children) => Hash::branch(children),
        };
        self.store.nodes.insert(hash, node);
        hash
    }

    fn closure_leaf(&mut self, id: &EventId, count: u32) -> TrieLeaf {
        let record = &self.store.records[id];
        let key = record.key.as_ref().map(|(kind, key)| self.names.key(kind, key));
        TrieLeaf::Closure(
            closure_path(key, id),
            ClosureLeaf { id: *id, seal: record.seal(), count },
        )
    }

    fn subtree(&mut self, leaves: &[(Path, TrieLeaf)], depth: usize) -> Hash {
        let node = match leaves {
            [] => TrieNode::Empty,
            [(_, leaf)] => TrieNode::Leaf(*leaf),
            _ => {
                let halves = leaves.split_at(leaves.partition_point(|it| it.0.side(depth) == 0));
                TrieNode::Branch([halves.0, halves.1].map(|half| self.subtree(half, depth + 1)))
            }
        };
        self.node(node)
    }
}
