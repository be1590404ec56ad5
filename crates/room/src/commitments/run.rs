//! The states of a *run*: events that were announced together, as those of a backlog are.
//!
//! Each event needs the hashes of its state, but hardly any of those states is asked about again.
//! So they are made in an [`Overlay`], and only the last of them get tries in the forest.

use hashbrown::{HashMap, HashSet};
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{History, Roots, StateId, closure_path, state_path};
use roomstate_trie::{Hash, Overlay, OverlayRoot, Path};

use super::{CHANGES_FOR_A_STEP, Commitments, FEW_CHANGES, Meaning, Purpose, Trie, Tries};

/// At a run's end, the states at so many of the newest events, and of the newest heads, keep their tries.
const KEPT_STATES: usize = 8;
const FEWEST_EVENTS: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Run {
    overlay: Overlay,
    /// The events that have yet to come.
    awaited: HashSet<EventId>,
    tries: HashMap<StateId, [OverlayRoot; 2]>,
    /// Those states, the newest last.
    states: Vec<StateId>,
}

impl Commitments {
    /// Ends the last run, and begins one of these events. Without threads, a run would cost more than it saves.
    pub fn begin_run(&mut self, history: &mut History, seals: &[Hash], events: &[&Pdu]) {
        self.end_run(history);
        if events.len() < FEWEST_EVENTS || !self.forest.has_threads() {
            return;
        }
        let mut run = Run { awaited: events.iter().map(|it| it.id()).collect(), ..Run::default() };
        let parents = events.iter().take(1).flat_map(|first| first.prev_events());
        let parent = parents.filter_map(|id| history.find(id)).max();
        let start = parent.and_then(|parent| self.related(history, history.after(parent)));
        if let Some(start) = start.filter(|&it| history.is_live(it)) {
            let (tries, state) = (self.cover(&mut run, start), history.snapshot(start));
            for trie in Trie::BOTH {
                let view = self.view(history, seals, state, trie);
                run.overlay.read_ahead(view, tries[trie as usize], likely_paths(trie, events));
            }
        }
        self.run = Some(Box::new(run));
    }

    /// The commitment to `state`, which is the one before the new event `id`.
    pub fn roots_before(
        &mut self,
        history: &mut History,
        seals: &[Hash],
        (id, state): (EventId, StateId),
    ) -> Roots {
        if let Some(mut run) = self.run.take_if(|run| run.awaited.remove(&id)) {
            if !self.has(state) {
                self.commit_in_run(&mut run, history, seals, state);
            }
            self.run = Some(run);
        }
        let roots = self.roots(history, seals, state, Purpose::NewEvent);
        if self.run.as_ref().is_some_and(|run| run.awaited.is_empty()) {
            self.end_run(history);
        }
        roots
    }

    /// The tries of a state that is committed to, in the forest. Any other gets the empty ones.
    pub(super) fn tries_of(&mut self, state: StateId) -> Tries {
        let Some(committed) = self.committed.get_mut(&state) else { return Tries::default() };
        *committed.tries.get_or_insert_with(|| {
            let run = self.run.as_mut().expect("a state without tries ends with its run");
            run.tries[&state].map(|root| run.overlay.adopt(&mut self.forest, root))
        })
    }

    /// The tries of a state that is committed to, in the run.
    fn cover(&mut self, run: &mut Run, state: StateId) -> [OverlayRoot; 2] {
        *run.tries.entry(state).or_insert_with(|| {
            let (tries, roots) = (self.tries_of(state), self.committed[&state].roots);
            run.states.push(state);
            [(tries[0], roots.state), (tries[1], roots.closure)]
                .map(|(root, hash)| run.overlay.cover(&mut self.forest, root, hash))
        })
    }

    /// It leaves a state that takes many changes to the forest.
    fn commit_in_run(
        &mut self,
        run: &mut Run,
        history: &mut History,
        seals: &[Hash],
        state: StateId,
    ) {
        let (best, wanted) =
            (self.start(history, state, Purpose::NewEvent), history.snapshot(state));
        // Only what is made from a state of the run finds its paths read ahead.
        let newest = run.states.last().copied().filter(|_| !run.tries.contains_key(&best));
        let mut starts =
            newest.map(|it| (it, 4 * FEW_CHANGES)).into_iter().chain([(best, CHANGES_FOR_A_STEP)]);
        let start = starts.find_map(|(start, limit)| {
            let start = self.has(start).then(|| history.snapshot(start))?;
            history.are_within([start, wanted], limit).then_some(start)
        });
        let Some(start) = start else { return };
        self.make_room(history, start.id());
        let (from, states) = (self.cover(run, start.id()), [start, wanted]);
        let made = Trie::BOTH.map(|trie| {
            let meaning =
                |state| Meaning { trie, state, history, seals, by_prefix: &self.by_prefix };
            let changes = trie.changes(history, states);
            run.overlay.update(&mut self.forest, from[trie as usize], states.map(meaning), &changes)
        });
        run.tries.insert(state, made.map(|(root, _)| root));
        run.states.push(state);
        let sketch = self.committed[&start.id()].sketch.map(|it| it.moved(history, states));
        let roots = Roots { state: made[0].1, closure: made[1].1, entries: wanted.entries() };
        self.insert(history, wanted, (None, roots), sketch);
    }

    fn end_run(&mut self, history: &History) {
        let Some(run) = &mut self.run else { return };
        let states = std::mem::take(&mut run.states);
        let heads = history.heads().rev().take(KEPT_STATES).map(|head| history.before(head));
        for state in heads.chain(states.iter().rev().take(KEPT_STATES).copied()) {
            self.tries_of(state);
        }
        for state in states {
            if self.committed.get(&state).is_some_and(|it| it.tries.is_none()) {
                self.committed.remove(&state);
            }
        }
        self.run.take().into_iter().for_each(|run| run.overlay.end(&mut self.forest));
    }
}

/// Where these events will change a trie if they are accepted, apart from the few leaves that all do.
fn likely_paths(trie: Trie, events: &[&Pdu]) -> Vec<Path> {
    let mut paths = Vec::new();
    for (event, state_key) in events.iter().filter_map(|it| Some((it, it.state_key()?))) {
        match trie {
            Trie::State => paths.push(state_path(event.event_type(), state_key)),
            Trie::Closure => {
                let ids = event.auth_events().iter().copied().chain([event.id()]);
                paths.extend(ids.map(|id| closure_path(None, &id)));
            }
        }
    }
    paths
}
