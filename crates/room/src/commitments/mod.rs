//! The Merkle tries of recent states. Those of any other are made on demand, from the nearest.
//!
//! Most tries in memory are *present* ones: they descend from one trie, share nearly all its
//! branches, and are unfolded. A trie that is planted from a saved top shares none, and each change
//! to it first unfolds a subtree. So it is a start only for states that are far from the present.

mod by_prefix;
mod sketch;

use hashbrown::HashMap;
use roomstate_event::EventId;
use roomstate_resolve::{
    ClosureLeaf, Event, History, Roots, Snapshot, StateId, World, closure_path, state_leaf,
    state_path,
};
use roomstate_rules::Key;
use roomstate_trie::{
    Change, Forest, Hash, Leaves, Nodes, Path, Prefix, Root, ThreadPool, TopEntry, Update, View,
};

use self::by_prefix::ByPrefix;
pub use self::by_prefix::top_depth;
use self::sketch::Sketch;

/// How many states are committed to between two looks at which are still wanted.
const BATCH: usize = 256;
/// How far back among the states that a state was made from to look for one to start from.
const LINEAGE: usize = 64;
/// So few changes are made faster than a better start is found.
const FEW_CHANGES: usize = 16;
/// A change to a folded trie costs about this many changes to a present one.
pub const COST_OF_UNFOLDING: usize = 8;
/// Planting a top costs about as much as one change to present tries for every so many events.
const EVENTS_FOR_EACH_PLANTED_CHANGE: usize = 1024;
const LEAST_COST_OF_PLANTING: usize = 128;
/// A state is far from the present if they differ in an entry for every so many events.
const EVENTS_FOR_EACH_FAR_CHANGE: usize = 32;
/// By how many entries a donor is judged.
const SAMPLE: usize = 32;
/// One step of making tries covers so many changes, which takes a few milliseconds.
const CHANGES_FOR_A_STEP: usize = 256;
/// How many states' tries may be half made.
const MOST_UNFINISHED: usize = 3;

#[derive(Debug, Default)]
pub struct Commitments {
    forest: Forest,
    /// By trie. It is brought up to date only in a room that saves or reads tops.
    by_prefix: [ByPrefix; 2],
    committed: HashMap<StateId, Committed>,
    /// The oldest first.
    unfinished: Vec<Unfinished>,
    clock: u64,
    /// How many states may be committed to before some are let go.
    limit: usize,
}

#[derive(Clone, Copy, Debug, Default)]
struct Committed {
    tries: Tries,
    roots: Roots,
    last_used: u64,
    /// Only present tries have one.
    sketch: Option<Sketch>,
}

/// The tries of a state, while they are being made from those of `start`.
#[derive(Debug)]
struct Unfinished {
    start: StateId,
    wanted: StateId,
    updates: [Update; 2],
    sketch: Option<Sketch>,
}

/// What a state's tries are wanted for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// One answer, for which the cheapest start is the best.
    Question,
    /// A new event. Thousands may build on it, as in the backlog of a partition, so its tries are
    /// made from present ones unless those are far.
    NewEvent,
}

/// A state's two tries.
pub type Tries = [Root; 2];

/// The hashes of one trie's subtrees at one depth, by their prefixes and in order.
pub struct Top {
    pub depth: u32,
    pub hashes: Vec<(u32, Hash)>,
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
    by_prefix: &'a [ByPrefix; 2],
}

/// What a leaf of either trie holds. An entry has its type and state key, and not yet its path:
/// hashing between two reads would keep them from overlapping.
pub enum Value<'a> {
    Entry((&'a str, &'a str), EventId),
    Member(Path, ClosureLeaf),
}

impl Commitments {
    /// The commitment to `state`. `seals` must cover every event in its closure.
    pub fn roots(
        &mut self,
        history: &mut History,
        seals: &[Hash],
        state: StateId,
        purpose: Purpose,
    ) -> Roots {
        self.commit(history, seals, state, purpose).roots
    }

    pub fn hash_on(&mut self, threads: &'static ThreadPool) {
        self.forest.hash_on(threads);
    }

    /// One of the tries of `state`, to read.
    pub fn open<'a>(
        &'a mut self,
        history: &'a mut History,
        seals: &'a [Hash],
        state: StateId,
        trie: Trie,
    ) -> (View<'a, Meaning<'a>>, Root) {
        let root = self.commit(history, seals, state, Purpose::Question).tries[trie as usize];
        let state = history.snapshot(state);
        (self.view(history, seals, state, trie), root)
    }

    /// Takes one step towards the tries of `state`, for a new event. Says whether they are made.
    pub fn approach(&mut self, history: &mut History, seals: &[Hash], state: StateId) -> bool {
        if self.has(state) {
            return true;
        }
        let mut unfinished = self.begin_or_resume(history, state, Purpose::NewEvent);
        let is_small = unfinished.updates.iter().all(|it| it.changes() <= CHANGES_FOR_A_STEP);
        let mut step = || self.step(history, seals, &mut unfinished, CHANGES_FOR_A_STEP);
        while is_small && !step() {}
        if step() {
            self.finish(history, seals, unfinished);
            return true;
        }
        self.unfinished.push(unfinished);
        if self.unfinished.len() > MOST_UNFINISHED {
            let tries = self.unfinished.remove(0).updates.map(|it| it.end(&mut self.forest));
            self.forest.release(tries);
        }
        false
    }

    /// Whether `state` has been [approached](Self::approach), and its tries are not made yet.
    pub fn is_begun(&self, state: StateId) -> bool {
        self.unfinished.iter().any(|it| it.wanted == state)
    }

    /// In how many leaves the tries of `state` differ from those that a new event would make them
    /// from. A leaf of a folded trie counts several times.
    pub fn work(&self, history: &mut History, state: StateId) -> usize {
        if self.has(state) {
            return 0;
        }
        let start = self.start(history, state, Purpose::NewEvent);
        let is_folded = self.has(start) && !self.is_present(start);
        let states = [start, state].map(|it| history.snapshot(it));
        history.distance(states, usize::MAX) * if is_folded { COST_OF_UNFOLDING } else { 1 }
    }

    /// Whether the tries of `state` are in memory.
    pub fn has(&self, state: StateId) -> bool {
        self.committed.contains_key(&state)
    }

    #[cfg(test)]
    pub fn branches(&self) -> usize {
        self.forest.branches()
    }

    /// Whether no state's are.
    pub fn is_empty(&self) -> bool {
        self.committed.is_empty()
    }

    /// Whether the tries of `state` can be made for less than planting a top, which lies so many
    /// `changes` away.
    pub fn is_cheaper_than_top(
        &self,
        history: &mut History,
        state: StateId,
        changes: usize,
    ) -> bool {
        let planting = (history.len() / EVENTS_FOR_EACH_PLANTED_CHANGE).max(LEAST_COST_OF_PLANTING);
        let (start, limit) = (self.start(history, state, Purpose::Question), planting + changes);
        let limit =
            if self.is_present(start) { limit } else { changes + planting / COST_OF_UNFOLDING };
        !self.is_empty() && history.is_live(start) && {
            let pair = [start, state].map(|it| history.snapshot(it));
            history.are_within(pair, limit)
        }
    }

    /// Whether some present tries are not far from `state`.
    pub fn is_near_present(&self, history: &mut History, state: StateId) -> bool {
        self.nearest_present(history, state).is_some()
    }

    /// Of the states with present tries, the one that was used last.
    pub fn last_used_present(&self) -> Option<StateId> {
        self.present().max_by_key(|(state, it, _)| (it.last_used, *state)).map(|it| it.0)
    }

    /// The tries of `state`, which stay in memory until they are [released](Self::release_tries).
    pub fn keep_tries(&mut self, history: &mut History, seals: &[Hash], state: StateId) -> Tries {
        let tries = self.commit(history, seals, state, Purpose::Question).tries;
        tries.into_iter().for_each(|root| self.forest.keep(root));
        tries
    }

    pub fn release_tries(&mut self, tries: Tries) {
        self.forest.release(tries);
    }

    /// What turns the tops of `old` into those of `state`.
    pub fn top_changes(
        &mut self,
        history: &mut History,
        seals: &[Hash],
        (old, state): (Tries, StateId),
        depths: [u32; 2],
    ) -> [Vec<TopEntry>; 2] {
        // Kept up to date here, the index does not delay the first question about an old state.
        self.index(history);
        Trie::BOTH.map(|trie| {
            let (mut view, new) = self.open(history, seals, state, trie);
            view.top_changes([old[trie as usize], new], depths[trie as usize])
        })
    }

    /// Makes the tries of `state` from their tops, unless those do not lead to `roots`.
    pub fn plant_tops(
        &mut self,
        history: &mut History,
        seals: &[Hash],
        (state, roots): (StateId, Roots),
        tops: &[Top; 2],
    ) {
        self.index(history);
        self.release_old(history);
        self.release(|other, _| other == state);
        let snapshot = history.snapshot(state);
        let planted = Trie::BOTH.map(|trie| {
            let Top { depth, hashes } = &tops[trie as usize];
            let mut view = self.view(history, seals, snapshot, trie);
            let root = view.plant_top(hashes, *depth);
            (root, view.hash(root))
        });
        let tries = planted.map(|(root, _)| root);
        if planted.map(|(_, hash)| hash) == [roots.state, roots.closure] {
            self.insert(history, snapshot, (tries, roots), None);
        } else {
            self.forest.release(tries);
        }
    }

    /// Lets go of all but a few old states. Each has megabytes of tops and arrays of its own.
    pub fn release_old(&mut self, history: &mut History) {
        history.forget_old_states();
        self.release(|state, _| !history.is_live(state));
    }

    fn index(&mut self, history: &History) {
        Trie::BOTH.into_iter().for_each(|trie| self.by_prefix[trie as usize].update(history, trie));
    }

    fn view<'a>(
        &'a mut self,
        history: &'a History,
        seals: &'a [Hash],
        state: Snapshot,
        trie: Trie,
    ) -> View<'a, Meaning<'a>> {
        self.forest.view(Meaning { trie, state, history, seals, by_prefix: &self.by_prefix })
    }

    fn commit(
        &mut self,
        history: &mut History,
        seals: &[Hash],
        state: StateId,
        purpose: Purpose,
    ) -> Committed {
        self.clock += 1;
        if let Some(committed) = self.committed.get_mut(&state) {
            committed.last_used = self.clock;
            return *committed;
        }
        let mut unfinished = self.begin_or_resume(history, state, purpose);
        while !self.step(history, seals, &mut unfinished, usize::MAX) {}
        self.finish(history, seals, unfinished)
    }

    fn begin_or_resume(
        &mut self,
        history: &mut History,
        state: StateId,
        purpose: Purpose,
    ) -> Unfinished {
        if let Some(index) = self.unfinished.iter().position(|it| it.wanted == state) {
            return self.unfinished.remove(index);
        }
        let start = self.start(history, state, purpose);
        self.make_room(history, start);
        let (start, wanted) = (history.snapshot(start), history.snapshot(state));
        let donor = self.donor(history, start, wanted);
        let updates = Trie::BOTH.map(|trie| {
            let way_from = |from: Snapshot| {
                let root = self.committed.get(&from.id()).map(|from| from.tries[trie as usize]);
                (root.unwrap_or(Root::EMPTY), trie.changes(history, [from, wanted]))
            };
            let (own, donor) = (way_from(start), donor.map(way_from));
            Update::new(&mut self.forest, own, donor)
        });
        let sketch = self.committed.get(&start.id()).and_then(|start| start.sketch);
        let sketch = sketch.map(|it| it.moved(history, [start, wanted]));
        Unfinished { start: start.id(), wanted: state, updates, sketch }
    }

    /// Goes on for at most `most` changes, and says whether both tries are complete.
    fn step(
        &mut self,
        history: &mut History,
        seals: &[Hash],
        Unfinished { start, wanted, updates, .. }: &mut Unfinished,
        most: usize,
    ) -> bool {
        let states = [*start, *wanted].map(|state| history.snapshot(state));
        let mut pending = Trie::BOTH.into_iter().zip(&mut *updates);
        if let Some((trie, update)) = pending.find(|(_, update)| !update.is_complete()) {
            let meaning =
                |state| Meaning { trie, state, history, seals, by_prefix: &self.by_prefix };
            update.step(&mut self.forest, states.map(meaning), most);
        }
        updates.iter().all(Update::is_complete)
    }

    fn finish(&mut self, history: &mut History, seals: &[Hash], made: Unfinished) -> Committed {
        let wanted = history.snapshot(made.wanted);
        let tries = made.updates.map(|update| update.end(&mut self.forest));
        let [state, closure] = Trie::BOTH
            .map(|trie| self.view(history, seals, wanted, trie).hash(tries[trie as usize]));
        let roots = Roots { state, closure, entries: wanted.entries() };
        self.insert(history, wanted, (tries, roots), made.sketch)
    }

    /// Tries that were not made from present ones become the present if the state is far larger than
    /// those, or if there are none. So a restart on an ancient branch is soon made good.
    fn insert(
        &mut self,
        history: &History,
        state: Snapshot,
        (tries, roots): (Tries, Roots),
        mut sketch: Option<Sketch>,
    ) -> Committed {
        let is_outgrown = |it: &Committed| it.roots.entries + (far(history) as u64) < roots.entries;
        if sketch.is_none() && self.present().all(|(_, it, _)| is_outgrown(it)) {
            self.committed.values_mut().for_each(|committed| committed.sketch = None);
            sketch = Some(Sketch::default());
        }
        let committed = Committed { tries, roots, last_used: self.clock, sketch };
        self.committed.insert(state.id(), committed);
        committed
    }

    fn present(&self) -> impl Iterator<Item = (StateId, &Committed, &Sketch)> {
        self.committed.iter().filter_map(|(state, it)| Some((*state, it, it.sketch.as_ref()?)))
    }

    /// Whether the tries of `state` are in memory, and are present ones.
    pub fn is_present(&self, state: StateId) -> bool {
        self.committed.get(&state).is_some_and(|committed| committed.sketch.is_some())
    }

    /// The state to make the tries of `state` from. It is committed to, or the empty one.
    fn start(&self, history: &mut History, state: StateId, purpose: Purpose) -> StateId {
        let (wanted, related) = (history.snapshot(state), self.related(history, state));
        let is_within = |history: &mut History, start, limit| {
            let start = history.snapshot(start);
            history.are_within([start, wanted], limit)
        };
        if let Some(related) = related.filter(|&it| self.is_present(it))
            && is_within(history, related, FEW_CHANGES)
        {
            return related;
        }
        let all = self.committed.keys().copied().chain([StateId::EMPTY]);
        let other = related.or_else(|| all.min_by_key(|it| (it.distance(state), *it)));
        let other = other.unwrap_or_default();
        let Some((present, distance)) = self.nearest_present(history, state) else { return other };
        let is_other_cheaper = purpose == Purpose::Question
            && !self.is_present(other)
            && history.is_live(other)
            && is_within(history, other, distance / COST_OF_UNFOLDING);
        if is_other_cheaper { other } else { present }
    }

    /// The state with present tries that differs least from `state`, and about how much. `None` if
    /// the present is far.
    ///
    /// While several branches grow at once, neither a state's lineage nor the time when it was made
    /// is a guide, and starting from the wrong branch rehashes all that the two differ in.
    fn nearest_present(&self, history: &mut History, state: StateId) -> Option<(StateId, usize)> {
        let (wanted, far) = (history.snapshot(state), far(history));
        let is_in_reach = |(state, it, _): &(StateId, &Committed, _)| {
            it.roots.entries.abs_diff(wanted.entries()) <= far as u64 && history.is_live(*state)
        };
        let candidates = Vec::from_iter(self.present().filter(is_in_reach));
        // Any of them gives the wanted sketch, and a near one gives it sooner.
        let near = self.related(history, state).unwrap_or(state);
        let &(reference, _, sketch) =
            candidates.iter().min_by_key(|it| (it.0.distance(near), it.0))?;
        let reference = history.snapshot(reference);
        let sketch = sketch.moved(history, [reference, wanted]);
        let distances =
            candidates.iter().map(|(state, _, other)| (other.distance(&sketch), *state));
        distances.min().filter(|it| it.0 <= 2 * far).map(|(distance, state)| (state, distance))
    }

    /// The last state that is committed to among those that `state` was lately made from.
    fn related(&self, history: &History, state: StateId) -> Option<StateId> {
        history.lineage(state).take(LINEAGE).find(|base| self.committed.contains_key(base))
    }

    /// After a large merge, a state that is committed to and has most of what `start` lacks.
    fn donor(&self, history: &mut History, start: Snapshot, wanted: Snapshot) -> Option<Snapshot> {
        let (parents, conflict_size) = history.merged_from(wanted.id())?;
        let mut lacking = Vec::new();
        history.visit_differing_entries([start, wanted], |key, [_, new]| lacking.push((key, new)));
        let sample: Vec<_> = lacking.iter().step_by(lacking.len() / SAMPLE + 1).collect();
        let candidates: Vec<_> = parents
            .iter()
            .filter_map(|&parent| self.related(history, parent))
            .filter(|&it| self.is_present(it) == self.is_present(start.id()))
            .collect();
        let scored = candidates.into_iter().map(|candidate| {
            let candidate = history.snapshot(candidate);
            (
                sample.iter().filter(|(key, new)| history.get(candidate, *key) == *new).count(),
                candidate,
            )
        });
        let (has, donor) = scored.max_by_key(|&(has, _)| has)?;
        // A donor that needs many changes of its own costs more to compare than it saves.
        (lacking.len() > SAMPLE && 2 * has > sample.len() && conflict_size < 16 * lacking.len())
            .then_some(donor)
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
        let worth = |it: &Committed| (it.sketch.is_some(), it.last_used);
        while self.forest.branches() > budget {
            let newest = self.committed.iter().max_by_key(|(state, it)| (worth(it), **state));
            let newest = newest.map(|(state, _)| *state);
            let spare = |state| state != needed && Some(state) != newest;
            let spares = self.committed.iter().filter(|(state, _)| spare(**state));
            let mut worths: Vec<_> = spares.map(|(_, committed)| worth(committed)).collect();
            worths.sort_unstable();
            let Some(&cutoff) = worths.get(worths.len() / 4) else { break };
            self.release(|state, committed| spare(state) && worth(committed) <= cutoff);
        }
    }

    fn release(&mut self, unwanted: impl Fn(StateId, &Committed) -> bool) {
        let gone = self.committed.extract_if(|state, committed| unwanted(*state, committed));
        self.forest.release(gone.flat_map(|(_, committed)| committed.tries));
    }
}

/// States that differ in more entries than this are far apart.
fn far(history: &History) -> usize {
    history.len() / EVENTS_FOR_EACH_FAR_CHANGE
}

impl Trie {
    pub const BOTH: [Self; 2] = [Self::State, Self::Closure];

    /// What turns this trie of one state into that of another.
    pub fn changes(self, history: &History, states: [Snapshot; 2]) -> Vec<Change> {
        let mut changes = Vec::new();
        let mut note = |event: Event, set| changes.push((event.index() as u32, set));
        match self {
            Self::State => history.visit_differing_entries(states, |_, [old, new]| {
                new.or(old).into_iter().for_each(|event| note(event, new.is_some()));
            }),
            Self::Closure => {
                history.visit_differing_counts(states, |event, [_, new]| note(event, new > 0))
            }
        }
        changes
    }
}

impl<'a> Meaning<'a> {
    /// The value of the closure trie's leaf for `event`.
    pub fn closure_leaf(&self, event: Event) -> ClosureLeaf {
        let count = self.history.count_in(self.state, event);
        ClosureLeaf { id: self.history.id(event), seal: self.seals[event.index()], count }
    }

    fn name(&self, event: Event) -> (&'a str, &'a str) {
        self.history.key_at(event).map(|key| self.history.names().name(key)).unwrap_or_default()
    }
}

impl<'a> Leaves for Meaning<'a> {
    type Contents = Value<'a>;

    fn path(&self, leaf: u32) -> Path {
        let event = Event::from_index(leaf as usize);
        match self.trie {
            Trie::State => {
                let (event_type, state_key) = self.name(event);
                state_path(event_type, state_key)
            }
            Trie::Closure => closure_path(self.history.key_at(event), &self.history.id(event)),
        }
    }

    fn contents(&self, leaf: u32) -> Value<'a> {
        let event = Event::from_index(leaf as usize);
        match self.trie {
            Trie::State => Value::Entry(self.name(event), self.history.id(event)),
            Trie::Closure => Value::Member(self.path(leaf), self.closure_leaf(event)),
        }
    }

    fn within(&self, prefix: Prefix) -> Vec<u32> {
        let (history, state) = (self.history, self.state);
        let candidates = self.by_prefix[self.trie as usize].within(prefix);
        match self.trie {
            Trie::State => {
                let entry = |key| history.get(state, Key::from_index(key as usize));
                candidates.filter_map(entry).map(|event| event.index() as u32).collect()
            }
            Trie::Closure => {
                let count = |event| history.count_in(state, Event::from_index(event as usize));
                candidates.filter(|&event| count(event) > 0).collect()
            }
        }
    }

    fn hash(&self, value: &Value) -> Hash {
        match value {
            Value::Entry((event_type, state_key), id) => {
                state_leaf(&state_path(event_type, state_key), id)
            }
            Value::Member(path, leaf) => leaf.hash(path),
        }
    }
}

#[cfg(test)]
mod tests {
    use rayon::ThreadPoolBuilder;
    use roomstate_event::{Pdu, RoomVersion, Template};

    use crate::{MemoryLog, Room};

    fn event(sender: &str, (event_type, state_key): (&str, &str), content: &str) -> Template {
        Template {
            room_id: "!room:a".into(),
            sender: sender.into(),
            event_type: event_type.into(),
            state_key: Some(state_key.into()),
            content: content.into(),
            depth: 1,
            ..Template::default()
        }
    }

    fn add(room: &mut Room<MemoryLog>, mut event: Template, parents: &[&Pdu]) -> Pdu {
        event.prev_events = parents.iter().map(|it| it.id()).collect();
        let state = room.state_after(&event.prev_events).unwrap();
        event.auth_events = room.auth_events_for(state, &event.build(RoomVersion::V11).unwrap());
        let event = event.build(RoomVersion::V11).unwrap();
        room.insert(&event).unwrap();
        assert_eq!(room.verdict_at(room.end().back(1)), Ok(()));
        event
    }

    fn join(room: &mut Room<MemoryLog>, name: &str, parents: &[&Pdu]) -> Pdu {
        let user = format!("@{name}:a");
        add(room, event(&user, ("m.room.member", &user), r#"{"membership":"join"}"#), parents)
    }

    fn public_room() -> (Room<MemoryLog>, Pdu) {
        let create = event("@ada:a", ("m.room.create", ""), r#"{"room_version":"11"}"#);
        let create = create.build(RoomVersion::V11).unwrap();
        let mut room = Room::create(create.clone(), MemoryLog::default()).unwrap();
        let ada = join(&mut room, "ada", &[&create]);
        let public = event("@ada:a", ("m.room.join_rules", ""), r#"{"join_rule":"public"}"#);
        let last = add(&mut room, public, &[&ada]);
        (room, last)
    }

    #[test]
    fn a_merge_on_one_side_does_not_start_from_the_other_side_s_tries() {
        let (room, fork) = &mut public_room();
        let mut extend = |name: &str, from: &[&Pdu], length: usize| {
            let first = join(room, name, from);
            (1..length).fold(first, |last, at| join(room, &format!("{name}{at}"), &[&last]))
        };
        let ours = extend("ours", &[fork], 3000);
        let siblings = ["x", "y", "z"].map(|name| extend(name, &[&ours], 1));
        extend("later", &siblings.each_ref(), 20);
        extend("theirs", &[fork], 3000);

        // This state is new, and the backlog has pushed its ancestors' tries out.
        let parents = [siblings[0].id(), siblings[1].id()];
        let state = room.state_after(&parents).unwrap();
        let before = room.dag.commitments.branches();
        room.state_hash(state);
        let added = room.dag.commitments.branches() - before;
        assert!(added < 1000, "{added} branches for a difference of 20 entries");
    }

    #[test]
    fn a_room_that_has_prepared_for_merges_and_hashes_on_threads_has_the_same_seals() {
        let threads = Box::leak(Box::new(ThreadPoolBuilder::new().num_threads(3).build().unwrap()));
        let (mut room, first) = public_room();
        let mut last = first.clone();
        while !room.is_unready_for_merges() {
            let name = format!("user{}", room.len());
            last = join(&mut room, &name, &[&last]);
        }
        let closed = event("@ada:a", ("m.room.join_rules", ""), r#"{"join_rule":"invite"}"#);
        let closed = add(&mut room, Template { origin_server_ts: 1, ..closed }, &[&last]);
        let mut prepared = Room::restore(room.log().clone()).unwrap();
        prepared.make_present_tries().unwrap();
        prepared.hash_on(threads);
        prepared.prepare_for_merges();
        assert!(!prepared.is_unready_for_merges());

        // Under the new join rule, the merge undoes every join.
        let [plain, prepared] = [room, prepared].map(|mut room| {
            let topic = event("@ada:a", ("m.room.topic", ""), "{}");
            let merge = add(&mut room, topic, &[&closed, &first]);
            assert_eq!(room.history().dense_merges(), 1);
            room.record(&merge.id()).unwrap()
        });
        assert_eq!(plain.before.entries, 3);
        assert_eq!(plain, prepared);
    }

    #[test]
    fn tries_that_are_made_in_steps_between_other_events_have_the_same_roots() {
        let seals = [0, 3, usize::MAX].map(|most_steps| {
            let (mut room, mut ours) = public_room();
            let (room, mut old) = (&mut room, Vec::new());
            for at in 0..20_000 {
                ours = join(room, &format!("ours{at}"), &[&ours]);
                old.push(ours.clone());
            }
            let (mut theirs, mut steps) = (old[19_450].clone(), 0);
            let newest = room.state_before(&ours.id()).unwrap();
            room.dag.commitments.release(|state, _| state != newest);
            while steps < most_steps && !room.prepare_for_child(&[theirs.id()]) {
                assert!(!room.dag.commitments.unfinished.is_empty());
                // Events on the start's branch change the forest, but not the wanted state.
                ours = join(room, &format!("later{steps}"), &[&ours]);
                steps += 1;
            }
            assert!(steps >= most_steps.min(4), "it took only {steps} steps");
            theirs = join(room, "theirs", &[&theirs]);
            assert!(room.dag.commitments.unfinished.is_empty());
            room.dag.seals[room.position(&theirs.id()).unwrap().event().index()]
        });
        assert_eq!(seals, [seals[0]; 3]);
    }
}
