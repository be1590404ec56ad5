//! What the log holds so that an old state is quick to read and to prove.
//!
//! Now and then it gets a *saved state*, from which the states near it are worked out. Far more
//! often it gets the *tops* of a state's two tries, mostly as the changes to an earlier top. The
//! tries of a state near that one are then made by hashing only the subtrees in which the two differ.
//!
//! ```text
//! saved state = kind event state
//! top         = kind event previous changes changes       the state trie's, then the closure's
//! changes     = depth count (prefix [hash])*              the prefix's lowest bit tells if a hash follows
//! ```
//!
//! Each is about the state before its `event`. `previous` is the place of the top that the changes
//! apply to, or 0. A top counts only if it leads to the roots in its event's own record. Whatever
//! cannot be read here is worked out the slow way, with the same result.

mod preparing;

use std::io;
use std::ops::RangeInclusive;

use roomstate_certificate::At;
use roomstate_event::codec::{DecodeError, Write};
use roomstate_resolve::{Event, History, Roots, StateId};
use roomstate_trie::{FalseTop, Hash, Path, Root, TopEntry, leaves, subtree};

use crate::commitments::{Purpose, Top, Trie, Tries, top_depth};
use crate::{Log, Room, RoomError, entry};

/// Every so many events a state is saved: an eighth of the room, within these bounds.
const STATE_INTERVAL: RangeInclusive<usize> = 32..=16_384;
/// The bounds on the number of events between two saved tops of the tries.
const TOP_INTERVAL: RangeInclusive<usize> = 16..=128;
/// A top is of no use for a state that is more changes away than this.
const MOST_CHANGES: usize = 2048;
/// How many tops on each side of a state are considered. Some may be on other branches of the room.
const TOPS_CONSIDERED: usize = 4;
/// A short branch has no tops of its own, so they are also sought this many states further back.
const SHORT_BRANCH: usize = 512;
/// While no tries are in memory, a top is of use up to one change for every so many events.
const EVENTS_FOR_EACH_FIRST_CHANGE: usize = 8;
/// After a restart, the present state is sought among this many of the newest heads.
const HEADS_CONSIDERED: usize = 8192;
/// The state at one of this many newest events is not made from a top, unless a restart came since.
const RECENT_EVENTS: usize = 128;
/// After a restart, the present tries are unfolded in parts: the subtrees at this depth.
const PART_DEPTH: usize = 10;
/// In a smaller room, all of that work is too little to matter.
const EVENTS_WORTH_UNFOLDING: usize = 20_000;
/// A chain ends once its changes take this many times the bytes of its first top.
const CHAIN_GROWTH: usize = 2;
/// A chain ends once this many tops in a row have passed it by.
const CHAIN_PATIENCE: usize = 32;
/// While other chains go on, so many tops must pass between two new ones.
const TOPS_BETWEEN_CHAINS: usize = 4;

#[derive(Debug, Default)]
pub(crate) struct Checkpoints {
    /// The event and the place of each saved state, in order.
    states: Vec<(Event, u64)>,
    /// The event and the place of each saved top, in order.
    tops: Vec<(Event, u64)>,
    /// One for each branch of the room that has grown lately.
    chains: Vec<Chain>,
    tops_since_new_chain: usize,
    folded_parts: u16,
    /// How many events the room was restored with.
    restored: usize,
}

/// A whole top, and the changes that have followed it.
#[derive(Debug)]
struct Chain {
    /// Of its last top.
    state: StateId,
    tries: Tries,
    place: u64,
    depths: [u32; 2],
    bytes_left: usize,
    passed_by: usize,
}

impl Checkpoints {
    /// Notes that the room has been restored with so many events.
    pub fn note_restored(&mut self, events: usize) {
        self.folded_parts = u16::from(events >= EVENTS_WORTH_UNFOLDING) << PART_DEPTH;
        self.restored = events;
    }

    /// Notes a saved state or a top that is in the log.
    pub fn note(&mut self, kind: u8, event: Event, place: u64) {
        if kind == entry::TOP { &mut self.tops } else { &mut self.states }.push((event, place));
    }

    /// The event of a saved state or a top.
    pub fn event_of(record: &[u8], history: &History) -> Result<Event, DecodeError> {
        let kind = record.first().copied().unwrap_or_default();
        entry::read_event(&mut entry::open(record, kind)?, history)
    }
}

impl<L: Log> Room<L> {
    /// The commitment to a state.
    pub(crate) fn roots(&mut self, state: StateId) -> Roots {
        self.recall_tries(state);
        self.dag.commitments.roots(&mut self.dag.history, &self.dag.seals, state, Purpose::Question)
    }

    /// Makes the tries that nearly every request starts from after a restore: those of the largest
    /// state at a head. The newest head will not do, since anybody can put one on an ancient parent.
    pub fn make_present_tries(&mut self) -> Result<(), RoomError> {
        let mut largest = None;
        for head in Vec::from_iter(self.dag.history.heads().rev().take(HEADS_CONSIDERED)) {
            largest = largest.max(Some((self.read_entry(head)?.roots.entries, head)));
        }
        if let Some((_, head)) = largest {
            self.roots(self.dag.history.before(head));
        }
        Ok(())
    }

    /// Whether the room has been restored, and the tries of its present state are still folded.
    /// Each change to a folded subtree first has to hash all its leaves.
    pub fn is_folded(&self) -> bool {
        self.dag.checkpoints.folded_parts > 0
    }

    /// Unfolds a little of [those tries](Self::make_present_tries). It changes no answer.
    pub fn unfold_some(&mut self) {
        let Some(part) = self.dag.checkpoints.folded_parts.checked_sub(1) else { return };
        self.dag.checkpoints.folded_parts = part;
        self.dag.history.tidy();
        // Any of them will do: a subtree in which two differ was unfolded when one was made.
        let Some(state) = self.dag.commitments.last_used_present() else { return };
        let mut path = Path::default();
        path.0[..2].copy_from_slice(&(part << (16 - PART_DEPTH)).to_be_bytes());
        for trie in Trie::BOTH {
            let dag = &mut self.dag;
            let (mut view, root) = dag.commitments.open(&mut dag.history, &dag.seals, state, trie);
            let Ok((node, proof)) = subtree(&mut view, root, &path, PART_DEPTH);
            let Ok(_) = leaves(&mut view, node, proof.0.len(), usize::MAX);
        }
    }

    /// Whether the state at `at` is so old that getting ready to prove it takes some milliseconds.
    pub fn is_old(&self, at: &At) -> bool {
        self.state_near(at).is_some_and(|state| self.lacks_tries_of_old(state))
    }

    /// Does the next part of that work, and says whether it was the last. Done in parts, the work
    /// keeps nothing else waiting for long. No answer depends on it.
    pub fn recall_in_part(&mut self, at: &At) -> bool {
        let Some(state) = self.state_near(at) else { return true };
        self.dag.history.tidy();
        if !self.dag.history.is_live(state) {
            if !self.recall(state) {
                self.dag.history.snapshot(state);
                self.dag.commitments.release_old(&mut self.dag.history);
            }
            return false;
        }
        if self.lacks_tries_of_old(state) && self.read_tops_near(state) {
            return false;
        }
        self.dag.commitments.roots(
            &mut self.dag.history,
            &self.dag.seals,
            state,
            Purpose::Question,
        );
        true
    }

    /// Reads a saved state if that makes `state` cheaper to get ready, and says whether it did.
    pub(crate) fn recall(&mut self, state: StateId) -> bool {
        let history = &self.dag.history;
        let Some(event) = history.origin(state).filter(|_| !history.is_live(state)) else {
            return false;
        };
        let (saved, wanted) = (&self.dag.checkpoints.states, history.before(event));
        let distance = |event| history.before(event).distance(wanted) as usize;
        let Some(&(event, place)) = around(saved, event, 1).iter().min_by_key(|it| distance(it.0))
        else {
            return false;
        };
        // Reading it costs about as much as following a change for every 128 events.
        let at_hand = [state, wanted].map(|it| history.nearest_live(it).distance(it) as usize);
        distance(event) + event.index() / 128 < at_hand[0].min(at_hand[1])
            && self.read_saved_state(event, place).is_ok()
    }

    /// Gets the newest of the states after some events ready to read.
    pub(crate) fn recall_states_after(&mut self, events: &[Event]) {
        // The others are near it, or else the merge is a dense one, which needs none of them.
        if let Some(newest) = events.iter().map(|&event| self.dag.history.after(event)).max() {
            self.recall(newest);
        }
    }

    /// Reads what makes the tries of `state` cheaper to get ready.
    pub(crate) fn recall_tries(&mut self, state: StateId) {
        self.recall(state);
        if self.dag.commitments.is_empty() || self.lacks_tries_of_old(state) {
            self.read_tops_near(state);
        }
    }

    fn lacks_tries_of_old(&self, state: StateId) -> bool {
        let history = &self.dag.history;
        let first_recent = history.len().saturating_sub(RECENT_EVENTS);
        let is_old = |event: Event| event.index() < first_recent.max(self.dag.checkpoints.restored);
        !self.dag.commitments.has(state) && history.origin(state).is_some_and(is_old)
    }

    /// A state that is close to the one at `at`, and that takes no merge to find.
    fn state_near(&self, at: &At) -> Option<StateId> {
        let history = &self.dag.history;
        let newest = at.events().iter().filter_map(|id| history.find(id)).max();
        newest.map(|event| history.before(event))
    }

    /// Makes the tries of the nearest top, and says whether it did. It does not if others that are
    /// in memory are as good a start.
    fn read_tops_near(&mut self, state: StateId) -> bool {
        let (history, commitments) = (&mut self.dag.history, &self.dag.commitments);
        let (count, mut limit) = match commitments.is_empty() {
            true => (CHAIN_PATIENCE, history.len() / EVENTS_FOR_EACH_FIRST_CHANGE),
            false => (TOPS_CONSIDERED, 0),
        };
        limit = limit.max(MOST_CHANGES);
        let ends = [Some(state), history.lineage(state).nth(SHORT_BRANCH)];
        let origins = ends.into_iter().filter_map(|end| history.origin(end?));
        let tops = origins.flat_map(|event| around(&self.dag.checkpoints.tops, event, count));
        let tops = tops.filter_map(|&(event, place)| {
            limit = history.changes_between([history.before(event), state], limit)?;
            Some((limit, event, place))
        });
        let Some((changes, event, place)) = tops.min() else { return false };
        !commitments.is_cheaper_than_top(history, state, changes)
            && self.read_tops(event, place).is_ok()
    }

    /// Saves what is due for the newest event.
    pub(super) fn save_checkpoints(&mut self) -> io::Result<()> {
        let len = self.dag.history.len();
        let Some(event) = len.checked_sub(1).map(Event::from_index) else { return Ok(()) };
        let phase = |bounds: RangeInclusive<usize>| {
            len % (len / 8).next_power_of_two().clamp(*bounds.start(), *bounds.end())
        };
        // Never both for one event, since either can take some milliseconds.
        if phase(STATE_INTERVAL) == STATE_INTERVAL.start() - 1 {
            let state = self.snapshot(self.dag.history.before(event));
            self.begin_checkpoint(entry::SAVED_STATE, event);
            self.dag.history.write_state(state, &mut self.buffer);
            self.end_checkpoint(event)?;
        } else if phase(TOP_INTERVAL) == 0 {
            self.save_tops(event)?;
        }
        Ok(())
    }

    fn save_tops(&mut self, event: Event) -> io::Result<()> {
        let state = self.dag.history.before(event);
        let chain = self.take_chain_near(state);
        let Checkpoints { chains, tops_since_new_chain, .. } = &mut self.dag.checkpoints;
        *tops_since_new_chain += 1;
        if chain.is_none() && !chains.is_empty() && *tops_since_new_chain < TOPS_BETWEEN_CHAINS {
            return Ok(());
        }
        let entries = self.roots(state).entries as usize;
        let (previous, dag) = (chain.as_ref().filter(|it| it.bytes_left > 0), &mut self.dag);
        let (old, depths) = previous.map_or_else(
            || ([Root::EMPTY; 2], [entries, dag.history.len()].map(top_depth)),
            |chain| (chain.tries, chain.depths),
        );
        let changes =
            dag.commitments.top_changes(&mut dag.history, &dag.seals, (old, state), depths);
        self.begin_checkpoint(entry::TOP, event);
        self.buffer.put_varint(previous.map_or(0, |chain| chain.place));
        (0..2).for_each(|trie| write_changes(&mut self.buffer, depths[trie], &changes[trie]));
        let place = self.end_checkpoint(event)?;

        let (bytes, dag) = (self.buffer.len(), &mut self.dag);
        let bytes_left =
            previous.map_or(CHAIN_GROWTH * bytes, |chain| chain.bytes_left.saturating_sub(bytes));
        if previous.is_none() {
            dag.checkpoints.tops_since_new_chain = 0;
        }
        let tries = dag.commitments.keep_tries(&mut dag.history, &dag.seals, state);
        chain.inspect(|chain| dag.commitments.release_tries(chain.tries));
        dag.checkpoints.chains.push(Chain {
            state,
            tries,
            place,
            depths,
            bytes_left,
            passed_by: 0,
        });
        Ok(())
    }

    /// Takes out the chain whose last top is nearest, and ends those that have long been passed by.
    fn take_chain_near(&mut self, state: StateId) -> Option<Chain> {
        let (history, chains) = (&self.dag.history, &mut self.dag.checkpoints.chains);
        chains.iter_mut().for_each(|chain| chain.passed_by += 1);
        for ended in chains.extract_if(.., |chain| chain.passed_by > CHAIN_PATIENCE) {
            self.dag.commitments.release_tries(ended.tries);
        }
        let distances = chains.iter().enumerate().filter_map(|(index, chain)| {
            Some((history.changes_between([chain.state, state], 2 * MOST_CHANGES)?, index))
        });
        distances.min().map(|(_, index)| chains.remove(index))
    }

    fn begin_checkpoint(&mut self, kind: u8, event: Event) {
        self.buffer.clear();
        self.buffer.push(kind);
        self.buffer.put_varint(event.index() as u64);
    }

    fn end_checkpoint(&mut self, event: Event) -> io::Result<u64> {
        let place = self.log.append(&self.buffer)?;
        self.dag.checkpoints.note(self.buffer[0], event, place);
        Ok(place)
    }

    fn read_saved_state(&mut self, event: Event, place: u64) -> Result<(), RoomError> {
        self.log.read(place, &mut self.buffer)?;
        let (mut input, history) =
            (entry::open(&self.buffer, entry::SAVED_STATE)?, &mut self.dag.history);
        entry::read_event(&mut input, history)?;
        let state = history.before(event);
        history.read_state(state, &mut input)?;
        // The state is in use from now on, so it is too late to work it out the slow way.
        if self.entries(state) != self.read_entry(event)?.roots.entries {
            std::panic::resume_unwind(Box::new(FalseTop));
        }
        Ok(())
    }

    /// Follows a chain back from `place`. The newest record of each subtree counts.
    fn read_tops(&mut self, event: Event, mut place: u64) -> Result<(), RoomError> {
        const MALFORMED: DecodeError = DecodeError("a top is malformed");
        let deepest = [self.dag.history.names().len(), self.dag.history.len()].map(top_depth);
        let mut subtrees: [Vec<Option<Option<Hash>>>; 2] = Default::default();
        while place > 0 {
            self.log.read(place, &mut self.buffer)?;
            let mut input = entry::open(&self.buffer, entry::TOP)?;
            entry::read_event(&mut input, &self.dag.history)?;
            place = Some(input.varint()?).filter(|&previous| previous < place).ok_or(MALFORMED)?;
            for (subtrees, deepest) in subtrees.iter_mut().zip(deepest) {
                let depth = Some(u32::from(input.byte()?)).filter(|&it| it <= deepest);
                subtrees.resize(1 << depth.ok_or(MALFORMED)?, None);
                for _ in 0..input.count(usize::MAX)? {
                    let number = input.varint()? as usize;
                    let hash = (number % 2 == 1).then(|| input.array().map(Hash)).transpose()?;
                    subtrees.get_mut(number / 2).ok_or(MALFORMED)?.get_or_insert(hash);
                }
            }
        }
        let tops = subtrees.map(|subtrees| Top {
            depth: subtrees.len().max(1).ilog2(),
            hashes: (0..).zip(subtrees).filter_map(|(bits, it)| Some((bits, it??))).collect(),
        });
        let (roots, dag) = (self.read_entry(event)?.roots, &mut self.dag);
        let state = dag.history.before(event);
        dag.commitments.plant_tops(&mut dag.history, &dag.seals, (state, roots), &tops);
        Ok(dag.commitments.has(state).then_some(()).ok_or(MALFORMED)?)
    }
}

fn write_changes(out: &mut Vec<u8>, depth: u32, changes: &[TopEntry]) {
    out.push(depth as u8);
    out.put_varint(changes.len() as u64);
    for (bits, hash) in changes {
        out.put_varint(2 * u64::from(*bits) + u64::from(hash.is_some()));
        hash.inspect(|hash| out.extend(hash.0));
    }
}

/// Up to `count` checkpoints on each side of `event`.
fn around(checkpoints: &[(Event, u64)], event: Event, count: usize) -> &[(Event, u64)] {
    let index = checkpoints.partition_point(|(other, _)| *other < event);
    &checkpoints[index.saturating_sub(count)..checkpoints.len().min(index + count)]
}

#[cfg(test)]
mod tests;
