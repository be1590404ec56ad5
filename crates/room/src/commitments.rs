//! The Merkle tries of recent states. Those of any other are made on demand, from the nearest.

use hashbrown::HashMap;
use roomstate_event::EventId;
use roomstate_resolve::{
    ClosureLeaf, Event, History, Roots, Snapshot, StateId, World, closure_path, state_leaf,
    state_path,
};
use roomstate_rules::Key;
use roomstate_trie::{Forest, Hash, Leaves, Nodes, Path, Root, View};

/// How many states are committed to between two looks at which are still wanted.
const BATCH: usize = 256;
/// How far back among the states that a state was made from to look for one to start from.
const LINEAGE: usize = 64;

#[derive(Debug, Default)]
pub struct Commitments {
    forest: Forest,
    committed: HashMap<StateId, Committed>,
    /// By key, where it is in the state trie.
    paths: Vec<Path>,
    clock: u64,
    /// How many states may be committed to before some are let go.
    limit: usize,
}

#[derive(Clone, Copy, Debug, Default)]
struct Committed {
    tries: [Root; 2],
    roots: Roots,
    last_used: u64,
}

/// One of a state's two tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trie {
    State,
    Closure,
}

/// What the leaves of one trie mean. A leaf is the number of an event.
#[derive(Clone, Copy)]
pub struct Meaning<'a> {
    trie: Trie,
    state: Snapshot,
    history: &'a History,
    seals: &'a [Hash],
    paths: &'a [Path],
}

/// What a leaf of either trie holds.
pub enum Value {
    Entry(EventId),
    Member(ClosureLeaf),
}

impl Commitments {
    /// The commitment to `state`. `seals` must cover every event in its closure.
    pub fn roots(&mut self, history: &mut History, seals: &[Hash], state: StateId) -> Roots {
        self.commit(history, seals, state).roots
    }

    /// One of the tries of `state`, to read.
    pub fn open<'a>(
        &'a mut self,
        history: &'a mut History,
        seals: &'a [Hash],
        state: StateId,
        trie: Trie,
    ) -> (View<'a, Meaning<'a>>, Root) {
        let root = self.commit(history, seals, state).tries[trie as usize];
        let state = history.snapshot(state);
        (self.forest.view(Meaning { trie, state, history, seals, paths: &self.paths }), root)
    }

    fn commit(&mut self, history: &mut History, seals: &[Hash], state: StateId) -> Committed {
        self.clock += 1;
        if let Some(committed) = self.committed.get_mut(&state) {
            committed.last_used = self.clock;
            return *committed;
        }
        let names = history.names();
        let new_keys = (self.paths.len()..names.len()).map(|key| names.name(Key::from_index(key)));
        self.paths
            .extend(new_keys.map(|(event_type, state_key)| state_path(event_type, state_key)));

        let start = self.nearest(history, state);
        let tries = self.committed.get(&start).map_or([Root::EMPTY; 2], |start| start.tries);
        self.make_room(history, start);
        let states = [start, state].map(|state| history.snapshot(state));

        let mut update = |trie: Trie, changes: Vec<(u32, bool)>| {
            let meaning = Meaning { trie, state: states[1], history, seals, paths: &self.paths };
            let mut view = self.forest.view(meaning);
            let root = view.update(tries[trie as usize], changes);
            (root, view.hash(root))
        };
        let leaf = |event: Event, present| (event.index() as u32, present);
        let mut changes = Vec::new();
        history.visit_differing_entries(states, |_, [old, new]| {
            changes.extend(new.or(old).map(|event| leaf(event, new.is_some())));
        });
        let (state_trie, state_root) = update(Trie::State, changes);
        let mut changes = Vec::new();
        history
            .visit_differing_counts(states, |event, [_, new]| changes.push(leaf(event, new > 0)));
        let (closure_trie, closure) = update(Trie::Closure, changes);

        let tries = [state_trie, closure_trie];
        let roots = Roots { state: state_root, closure, entries: states[1].entries() };
        let committed = Committed { tries, roots, last_used: self.clock };
        self.committed.insert(state, committed);
        committed
    }

    /// A state that is committed to, or the empty one, from which `state` differs little.
    fn nearest(&self, history: &History, state: StateId) -> StateId {
        let related =
            history.lineage(state).take(LINEAGE).find(|base| self.committed.contains_key(base));
        let all = self.committed.keys().copied().chain([StateId::EMPTY]);
        related
            .or_else(|| all.min_by_key(|other| (other.distance(state), *other)))
            .unwrap_or_default()
    }

    /// Lets go of the states that the history has forgotten, and of more if memory is short.
    fn make_room(&mut self, history: &History, needed: StateId) {
        if self.committed.len() > self.limit {
            self.release(|state, _| state != needed && !history.is_live(state));
            self.limit = self.committed.len() + BATCH;
        }
        // The newest state has up to 1.44 branches for each key and event. States from far back
        // share few of them, so a handful of those can cost more than everything else.
        let budget = 2 * (history.len() + history.names().len()) + 1_000_000;
        let newest = history.heads().next_back().map(|head| history.before(head));
        while self.forest.branches() > budget {
            let spare = |state| state != needed && Some(state) != newest;
            let uses = self.committed.iter().filter(|(state, _)| spare(**state));
            let mut uses: Vec<_> = uses.map(|(_, committed)| committed.last_used).collect();
            uses.sort_unstable();
            let Some(&cutoff) = uses.get(uses.len() / 4) else { break };
            self.release(|state, committed| spare(state) && committed.last_used <= cutoff);
        }
    }

    fn release(&mut self, unwanted: impl Fn(StateId, &Committed) -> bool) {
        let gone = self.committed.extract_if(|state, committed| unwanted(*state, committed));
        self.forest.release(gone.flat_map(|(_, committed)| committed.tries));
    }
}

impl Meaning<'_> {
    /// The value of the closure trie's leaf for `event`.
    pub fn closure_leaf(&self, event: Event) -> ClosureLeaf {
        let count = self.history.count_in(self.state, event);
        ClosureLeaf { id: self.history.id(event), seal: self.seals[event.index()], count }
    }
}

impl Leaves for Meaning<'_> {
    type Contents = (Path, Value);

    fn path(&self, leaf: u32) -> Path {
        let event = Event::from_index(leaf as usize);
        let key = self.history.gist_at(event).key();
        match self.trie {
            Trie::State => key.map(|key| self.paths[key.index()]).unwrap_or_default(),
            Trie::Closure => closure_path(key, &self.history.id(event)),
        }
    }

    fn contents(&self, leaf: u32) -> Self::Contents {
        let event = Event::from_index(leaf as usize);
        let value = match self.trie {
            Trie::State => Value::Entry(self.history.id(event)),
            Trie::Closure => Value::Member(self.closure_leaf(event)),
        };
        (self.path(leaf), value)
    }

    fn hash(&self, (path, value): &Self::Contents) -> Hash {
        match value {
            Value::Entry(id) => state_leaf(path, id),
            Value::Member(leaf) => leaf.hash(path),
        }
    }
}
