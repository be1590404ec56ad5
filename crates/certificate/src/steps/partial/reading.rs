//! How the step function reads a partial world.

use hashbrown::HashMap;
use roomstate_event::{EventId, RoomVersion};
use roomstate_resolve::{
    Change, ClosureLeaf, Event, Events, Facts, Link, Roots, World, closure_path, state_path,
};
use roomstate_rules::{AuthFields, Key};
use roomstate_trie::{Hash, Node, Nodes, Path, diff, get, update};

use super::Partial;
use crate::Invalid;
use crate::invalid::require;
use crate::steps::transcript::{Source, TrieLeaf, TrieNode, hash_of};
use crate::steps::{MAX_NODES, MAX_READS, USUAL_NODES};

/// The trie nodes that have been opened or made, by their hashes.
pub(crate) struct Tries<'a> {
    pub source: &'a mut dyn Source,
    nodes: HashMap<Hash, TrieNode>,
    /// How many branches the current operation has opened.
    branches_opened: usize,
    /// How often nodes and records have been read.
    reads: usize,
}

impl<'a> Tries<'a> {
    pub fn new(source: &'a mut dyn Source) -> Self {
        Self { source, nodes: HashMap::with_capacity(USUAL_NODES), branches_opened: 0, reads: 0 }
    }

    /// Counts one read of a node or a record. Making a node takes one too.
    pub fn count_read(&mut self) -> Result<(), Invalid> {
        self.reads += 1;
        let is_affordable = self.reads <= MAX_READS && self.nodes.len() < MAX_NODES;
        if is_affordable { Ok(()) } else { Err(Invalid::TooCostly) }
    }

    /// Begins one lookup, diff or update.
    pub fn begin(&mut self) -> &mut Self {
        self.branches_opened = 0;
        self
    }
}

impl Nodes for Tries<'_> {
    type Ref = Hash;
    type Leaf = TrieLeaf;
    type Error = Invalid;

    const EMPTY: Hash = Hash::EMPTY;

    fn open(&mut self, hash: Hash, depth: usize) -> Result<TrieNode, Invalid> {
        self.count_read()?;
        // A lying anchor can name a "trie" that is too deep.
        require(depth <= Path::BITS, "a trie is too deep")?;
        if hash == Hash::EMPTY {
            return Ok(Node::Empty);
        }
        let node = match self.nodes.get(&hash) {
            Some(&node) => node,
            None => {
                let node = self
                    .source
                    .node(&hash)
                    .ok_or_else(|| Invalid::Incomplete(format!("the trie node {hash}")))?;
                *self.nodes.entry(hash).or_insert(node)
            }
        };
        // Or one whose branches share a child, and so unfold into any number of leaves. In real
        // ones, no operation meets a branch thrice.
        self.branches_opened += usize::from(matches!(node, Node::Branch(_)));
        require(self.branches_opened <= 2 * self.nodes.len(), "a trie's branches share a child")?;
        Ok(node)
    }

    fn make(&mut self, node: TrieNode) -> Hash {
        let hash = hash_of(&node);
        self.nodes.insert(hash, node);
        hash
    }

    fn path(&self, leaf: TrieLeaf) -> Path {
        let (TrieLeaf::State(path, _) | TrieLeaf::Closure(path, _)) = leaf;
        path
    }

    fn hash(&self, node: Hash) -> Hash {
        node
    }
}

impl Partial<'_> {
    fn path_of(&self, key: Key) -> Path {
        let (event_type, state_key) = self.names.name(key);
        state_path(event_type, state_key)
    }

    fn state_leaf(&mut self, state: Roots, leaf: Option<TrieLeaf>) -> Option<Event> {
        let Some(TrieLeaf::State(_, id)) = leaf else { return None };
        let event = self.number(&id);
        self.expect_in(state, event);
        Some(event)
    }
}

impl World for Partial<'_> {
    type State = Roots;
    type Error = Invalid;

    fn version(&self) -> RoomVersion {
        self.room.version
    }

    fn id(&self, event: Event) -> EventId {
        self.events[event.index()].id
    }

    fn auth_fields(&mut self, event: Event) -> Result<AuthFields, Invalid> {
        let auth_fields = self.body(event)?.0;
        self.count_invite_keys(event, &auth_fields).map(|()| auth_fields)
    }

    fn timestamp(&mut self, event: Event) -> Result<i64, Invalid> {
        Ok(self.body(event)?.1)
    }

    fn key(&mut self, event: Event) -> Result<Option<Key>, Invalid> {
        Ok(self.sealed(event)?.key)
    }

    fn auth_events(&mut self, event: Event) -> Result<Events, Invalid> {
        Ok(self.sealed(event)?.edges.auth.clone())
    }

    fn is_accepted(&mut self, event: Event) -> Result<bool, Invalid> {
        Ok(self.sealed(event)?.accepted)
    }

    fn facts(&mut self, event: Event) -> Result<Facts, Invalid> {
        Ok(self.sealed(event)?.facts)
    }

    fn state_after(&mut self, events: &[Event]) -> Result<Roots, Invalid> {
        self.resolution(events)
    }

    fn expect_in(&mut self, state: Roots, event: Event) {
        self.events[event.index()].closure = Some(state.closure);
    }

    fn may_involve_others(&self, event: Event) -> bool {
        self.listed.contains(&event)
    }

    fn may_underlie_settings(&mut self, state: Roots, event: Event) -> Result<bool, Invalid> {
        Ok(!self.is_clear_of_settings(state, event)?)
    }

    fn entry(&mut self, state: Roots, key: Key) -> Result<Option<Event>, Invalid> {
        let path = self.path_of(key);
        let leaf = get(self.tries.begin(), state.state, &path)?;
        Ok(self.state_leaf(state, leaf))
    }

    fn count(&mut self, state: Roots, event: Event) -> Result<u32, Invalid> {
        let key = self.key(event)?;
        self.count_under(state.closure, key, &self.id(event))
    }

    fn differing_entries(&mut self, states: [Roots; 2]) -> Result<Vec<(Key, Change)>, Invalid> {
        let mut entries = Vec::new();
        for [a, b] in diff(self.tries.begin(), states.map(|roots| roots.state))? {
            let sides = [self.state_leaf(states[0], a), self.state_leaf(states[1], b)];
            if let Some(event) = sides[0].or(sides[1]) {
                entries.extend(self.key(event)?.map(|key| (key, sides)));
            }
        }
        Ok(entries)
    }

    fn differing_counts(&mut self, states: [Roots; 2]) -> Result<Vec<(Event, [u32; 2])>, Invalid> {
        let mut counts = Vec::new();
        for [a, b] in diff(self.tries.begin(), states.map(|roots| roots.closure))? {
            let sides = [self.closure_leaf(a)?, self.closure_leaf(b)?];
            let both = sides.map(|side| side.map_or(0, |(_, count)| count));
            counts.extend(sides[0].or(sides[1]).map(|(event, _)| (event, both)));
        }
        Ok(counts)
    }

    fn derive(
        &mut self,
        mut roots: Roots,
        entries: &[(Key, Change)],
        counts: &[(Event, u32)],
    ) -> Result<Roots, Invalid> {
        let mut changes = Vec::new();
        for &(key, [old, new]) in entries {
            let path = self.path_of(key);
            changes.push((path, new.map(|event| TrieLeaf::State(path, self.id(event)))));
            roots.entries =
                roots.entries.wrapping_add(new.is_some().into()).wrapping_sub(old.is_some().into());
        }
        roots.state = update(self.tries.begin(), roots.state, &mut changes)?;

        changes.clear();
        for &(event, count) in counts {
            let Link { id, seal } = self.link(event)?;
            let path = closure_path(self.key(event)?, &id);
            changes.push((
                path,
                (count > 0).then_some(TrieLeaf::Closure(path, ClosureLeaf { id, seal, count })),
            ));
        }
        roots.closure = update(self.tries.begin(), roots.closure, &mut changes)?;
        Ok(roots)
    }
}
