//! A room as the source from which a prover reads.

use hashbrown::HashMap;
use roomstate_certificate::steps::{Cited, Source, TrieLeaf, TrieNode};
use roomstate_certificate::{Claim, Invalid};
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{Event, Record, Roots, StateId, World};
use roomstate_trie::{Hash, Node, Nodes, Path, descend};

use super::citers::Search;
use super::plan::{Allowance, Budget};
use crate::commitments::Trie;
use crate::{Log, Room, RoomError};

pub struct Oracle<'a, L> {
    room: &'a mut Room<L>,
    /// A record to give instead of the room's own: the one that an accused server signed.
    pub disputed: Option<Record>,
    /// The nodes that may be asked for next. A room does not index its nodes by hash.
    places: HashMap<Hash, NodeAddress>,
    /// What the prover may still open.
    pub(super) allowance: Allowance,
    search: Search,
    failure: Option<RoomError>,
}

#[derive(Clone, Copy)]
struct NodeAddress {
    state: StateId,
    trie: Trie,
    path: Path,
    depth: usize,
}

impl<'a, L: Log> Oracle<'a, L> {
    pub fn new(room: &'a mut Room<L>) -> Self {
        Self {
            room,
            disputed: None,
            places: HashMap::new(),
            allowance: Budget::UNLIMITED.allowance(),
            search: Search::default(),
            failure: None,
        }
    }

    /// Gets ready to be asked for the roots that a claim names, if they are the true ones.
    pub fn expect(&mut self, claim: &Claim) -> Result<(), RoomError> {
        if let Claim::Resolution { parents, roots } = claim {
            let ids: Vec<_> = parents.iter().map(|parent| parent.id).collect();
            if self.room.roots_after(&ids)? != *roots {
                return Err(Invalid::WrongAnswer.into());
            }
            let state = self.room.state_after(&ids)?;
            self.note_roots(state, roots);
        }
        Ok(())
    }

    /// What the prover made, unless the room failed it.
    pub fn finish<T>(self, proof: Result<T, Invalid>) -> Result<T, RoomError> {
        match (self.failure, proof) {
            (Some(failure), _) => Err(failure),
            (None, Err(Invalid::TooCostly)) => Err(RoomError::TooFar),
            (None, proof) => Ok(proof?),
        }
    }

    fn note_roots(&mut self, state: StateId, roots: &Roots) {
        for (hash, trie) in [(roots.state, Trie::State), (roots.closure, Trie::Closure)] {
            self.places.insert(hash, NodeAddress { state, trie, path: Path::default(), depth: 0 });
        }
    }

    fn noting_failure<T>(&mut self, read: Result<T, RoomError>) -> Option<T> {
        read.map_err(|error| self.failure = Some(error)).ok()
    }
}

impl<L: Log> Source for Oracle<'_, L> {
    fn event(&mut self, id: &EventId) -> Option<Pdu> {
        let read = self.room.event(id);
        let event = self.noting_failure(read)??;
        let spent = self.allowance.spend(0, event.content().len());
        self.noting_failure(spent).map(|()| event)
    }

    fn invite_signer(&mut self, invite: &EventId) -> Option<[u8; 32]> {
        let history = &self.room.dag.history;
        history.auth_fields_at(history.find(invite)?).invite_signer()
    }

    fn record(&mut self, id: &EventId) -> Option<Record> {
        if let Some(disputed) = self.disputed.take_if(|record| record.id == *id) {
            return Some(disputed);
        }
        let spent = self.allowance.spend(1, 0);
        self.noting_failure(spent)?;
        let read = self.room.record(id);
        let record = self.noting_failure(read)?;
        self.note_roots(self.room.state_before(id).ok()?, &record.before);
        Some(record)
    }

    fn citers(&mut self, cited: Cited) -> Option<Vec<EventId>> {
        self.search.citers(&mut self.room.dag.history, cited)
    }

    fn node(&mut self, hash: &Hash) -> Option<TrieNode> {
        let place = self.places.remove(hash)?;
        self.room.dag.history.tidy();
        self.room.recall_tries(place.state);
        let dag = &mut self.room.dag;
        let (mut trie, root) =
            dag.commitments.open(&mut dag.history, &dag.seals, place.state, place.trie);
        let Ok(node) = descend(&mut trie, root, &place.path, place.depth);
        Some(match node {
            Node::Empty => Node::Empty,
            Node::Leaf(leaf) => {
                let (path, event) = (trie.path(leaf), Event::from_index(leaf as usize));
                Node::Leaf(match place.trie {
                    Trie::Closure => TrieLeaf::Closure(path, trie.leaves().closure_leaf(event)),
                    Trie::State => TrieLeaf::State(path, dag.history.id(event)),
                })
            }
            Node::Branch(children) => {
                let hashes = children.map(|child| trie.hash(child));
                for (hash, path) in
                    hashes.into_iter().zip([place.path, place.path.turned_right(place.depth)])
                {
                    self.places.insert(hash, NodeAddress { path, depth: place.depth + 1, ..place });
                }
                Node::Branch(hashes)
            }
        })
    }
}
