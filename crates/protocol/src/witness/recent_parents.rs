//! What a witness remembers of its own recent past, to tell how fresh somebody's heads are.
//!
//! A walk back from both sets of heads would do, but one event that cites an ancient parent makes
//! that walk as long as the room. So the witness takes a snapshot of its parents about once a
//! second. It looks for the newest snapshot that the asked heads descend from, and nothing before
//! that snapshot can be lacking. The walk is then only as long as the heads are behind.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use roomstate_certificate::Freshness;
use roomstate_room::Position;

use crate::{Now, Time, Timers};

/// This many of the newest snapshots are all kept. Half as many are kept for each doubling of age.
const DENSE_SNAPSHOTS: u64 = 32;
/// When events came is remembered for this many `freshness_step`s in which any came.
const MAX_ARRIVALS: usize = 1024;

/// A room's resolved events, named by their positions. An ancestor always has a lower position.
pub trait Dag {
    /// The positions of an event's `prev_events`.
    fn prev_events(&self, position: Position) -> impl Iterator<Item = Position>;
}

/// When a room's events came, and which parents it would have given a new event meanwhile.
#[derive(Clone, Debug, Default)]
pub struct RecentParents {
    /// The events before this position have been noted.
    end: Position,
    /// The first position of each group of events that came together, and its time.
    arrivals: VecDeque<(Position, u64)>,
    /// The oldest first.
    snapshots: Vec<Snapshot>,
    /// The restrictions that have been in force, each with the number of the last snapshot at which
    /// it was new or not yet merged. The parents of later snapshots descend from it.
    restrictions: BTreeMap<Position, u64>,
}

#[derive(Clone, Debug)]
struct Snapshot {
    number: u64,
    taken_at: Time,
    end: Position,
    parents: Vec<Position>,
}

impl RecentParents {
    /// Notes that the room now ends at `end`. When the events of the first call came is
    /// not known, since they were read from disk.
    pub fn note_end(&mut self, end: Position, now: Now, timers: &Timers) {
        let (first, unix_ms) = (std::mem::replace(&mut self.end, end), present(now, timers));
        if first > Position::FIRST
            && end > first
            && self.arrivals.back().is_none_or(|it| it.1 != unix_ms)
        {
            self.arrivals.push_back((first, unix_ms));
        }
        if self.arrivals.len() > MAX_ARRIVALS {
            self.arrivals.pop_front();
        }
    }

    /// Whether events have come since the last snapshot, and that is old enough for another.
    pub fn is_snapshot_due(&self, now: Now, timers: &Timers) -> bool {
        self.snapshots.last().is_none_or(|last| {
            last.end < self.end && now.since(last.taken_at) >= timers.witness.parents_snapshot
        })
    }

    /// The position of the first event that came after the last snapshot.
    pub fn first_new(&self) -> Position {
        self.snapshots.last().map_or(self.end, |last| last.end)
    }

    /// Records the present `parents`. `restrictions` are those in force that are no ancestors of
    /// the parents, or whose positions are [`first_new`](Self::first_new) or later.
    pub fn take_snapshot(&mut self, parents: Vec<Position>, restrictions: &[Position], now: Now) {
        let number = self.snapshots.last().map_or(0, |last| last.number + 1);
        self.snapshots.push(Snapshot { number, taken_at: now.time, end: self.end, parents });
        self.snapshots.retain(|it| {
            it.number == 0 || (number - it.number) >> it.number.trailing_zeros() < DENSE_SNAPSHOTS
        });
        self.restrictions.extend(restrictions.iter().map(|&position| (position, number)));
    }

    /// The times to sign for `heads`. `parents` and `restrictions` are the present ones, as for
    /// [`take_snapshot`](Self::take_snapshot).
    pub fn freshness(
        &self,
        dag: &impl Dag,
        heads: &[Position],
        (parents, restrictions): (&[Position], &[Position]),
        present_ms: u64,
    ) -> Freshness {
        let mut asked = Ancestry::of(dag, heads);
        let mut snapshots = self.snapshots.iter().rev();
        let mut next = (self.end, parents);
        let base = loop {
            let Some(snapshot) = snapshots.next() else { break None };
            if asked.has_all(&snapshot.parents) {
                break Some(snapshot);
            }
            next = (snapshot.end, &snapshot.parents);
        };
        let is_complete = asked.has_all(parents);
        if base.is_none() && !is_complete {
            return Freshness::UNKNOWN;
        }

        let complete_until_ms = match base.filter(|_| !is_complete) {
            None => present_ms,
            Some(base) => {
                let mut own = Ancestry::of(dag, next.1);
                let has_time = self.received_ms(next.0.back(1)) > 0;
                let mut new = base.end.until(next.0).take_while(|_| has_time);
                // If nothing new is lacking, an older branch was merged after the snapshot.
                let lacking = new.find(|&it| !asked.has(it) && own.has(it));
                self.received_ms(lacking.unwrap_or(base.end))
            }
        };
        let since_base = |(position, number): (&Position, &u64)| {
            base.is_some_and(|base| *number >= base.number).then_some(*position)
        };
        let recent = self.restrictions.iter().filter_map(since_base);
        let lacking = recent.chain(restrictions.iter().copied()).filter(|&it| !asked.has(it)).min();
        let restrictions_until_ms = lacking.map_or(present_ms, |it| self.received_ms(it));
        Freshness { complete_until_ms, restrictions_until_ms }
    }

    /// When the event at a position came, or zero if that is no longer known.
    pub fn received_ms(&self, position: Position) -> u64 {
        let later = self.arrivals.partition_point(|&(first, _)| first <= position);
        later.checked_sub(1).map_or(0, |index| self.arrivals[index].1)
    }
}

/// The present, rounded down so that questions which come together share one signature.
pub fn present(now: Now, timers: &Timers) -> u64 {
    let step_ms = timers.witness.freshness_step.max(Duration::from_millis(1)).as_millis() as u64;
    u64::try_from(now.unix_ms).unwrap_or(0) / step_ms * step_ms
}

/// Some events and their ancestors, which are walked only as far back as somebody asks.
struct Ancestry<'a, D> {
    dag: &'a D,
    newest: Position,
    /// Whether an event is known to be among them, by its distance from the newest.
    marks: Vec<bool>,
    /// The parents of so many of the newest events have been marked.
    visited: usize,
}

impl<'a, D: Dag> Ancestry<'a, D> {
    fn of(dag: &'a D, heads: &[Position]) -> Self {
        let newest = heads.iter().copied().max().unwrap_or_default();
        let mut ancestry = Self { dag, newest, marks: Vec::new(), visited: 0 };
        heads.iter().for_each(|&head| ancestry.mark(head));
        ancestry
    }

    fn has(&mut self, position: Position) -> bool {
        let (Some(distance), dag) = (self.newest.since(position), self.dag) else { return false };
        while self.visited < distance.min(self.marks.len()) && !self.is_marked(distance) {
            if self.marks[self.visited] {
                dag.prev_events(self.newest.back(self.visited)).for_each(|it| self.mark(it));
            }
            self.visited += 1;
        }
        self.is_marked(distance)
    }

    fn mark(&mut self, position: Position) {
        let distance = self.newest - position;
        self.marks.resize(self.marks.len().max(distance + 1), false);
        self.marks[distance] = true;
    }

    fn is_marked(&self, distance: usize) -> bool {
        self.marks.get(distance) == Some(&true)
    }

    fn has_all(&mut self, positions: &[Position]) -> bool {
        positions.iter().all(|&position| self.has(position))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// A witness that gets one event a second, the first of them at the time 1,000.
    #[derive(Default)]
    struct Witness {
        events: Vec<Vec<usize>>,
        reads: Cell<usize>,
        recent: RecentParents,
        parents: Vec<usize>,
        unmerged: Vec<usize>,
        now: Now,
    }

    impl Dag for Witness {
        fn prev_events(&self, position: Position) -> impl Iterator<Item = Position> {
            self.reads.set(self.reads.get() + 1);
            self.events[position.index()].iter().copied().map(Position::new)
        }
    }

    fn positions(indices: &[usize]) -> Vec<Position> {
        indices.iter().copied().map(Position::new).collect()
    }

    impl Witness {
        fn with_chain(length: usize) -> Self {
            let mut witness = Self::default();
            (0..length).for_each(|_| witness.extend(false));
            witness
        }

        fn extend(&mut self, is_restriction: bool) {
            let prev_events = std::mem::replace(&mut self.parents, vec![self.events.len()]);
            self.receive(prev_events, is_restriction);
        }

        fn receive(&mut self, prev_events: Vec<usize>, is_restriction: bool) {
            let mut restrictions = self.unmerged.clone();
            restrictions.extend(is_restriction.then_some(self.events.len()));
            self.events.push(prev_events);
            self.now += Duration::from_secs(1);
            self.recent.note_end(Position::new(self.events.len()), self.now, &Timers::DEFAULT);
            assert!(self.recent.is_snapshot_due(self.now, &Timers::DEFAULT));
            self.recent.take_snapshot(
                positions(&self.parents),
                &positions(&restrictions),
                self.now,
            );
        }

        /// The two times in seconds, with 999,999 for the present.
        fn times(&self, heads: &[usize]) -> (u64, u64) {
            let own = (&positions(&self.parents)[..], &positions(&self.unmerged)[..]);
            let times = self.recent.freshness(self, &positions(heads), own, 999_999_000);
            (times.complete_until_ms / 1000, times.restrictions_until_ms / 1000)
        }
    }

    #[test]
    fn each_time_is_when_the_oldest_lacking_event_of_its_kind_came() {
        let mut witness = Witness::with_chain(5);
        [true, false, true, false].into_iter().for_each(|it| witness.extend(it));
        assert_eq!(witness.times(&[8]), (999_999, 999_999));
        assert_eq!(witness.times(&[7]), (9, 999_999));
        assert_eq!(witness.times(&[5]), (7, 8));
        assert_eq!(witness.times(&[2]), (4, 6));
    }

    #[test]
    fn a_new_event_on_an_old_branch_is_no_fresher_than_that_branch() {
        let mut witness = Witness::with_chain(5);
        witness.extend(true);
        witness.receive(vec![4], false);
        assert_eq!(witness.times(&[6]), (6, 6));
    }

    #[test]
    fn a_restriction_counts_although_the_witness_has_not_merged_it() {
        let mut witness = Witness::with_chain(5);
        witness.unmerged = vec![5];
        witness.receive(vec![1], true);
        (0..3).for_each(|_| witness.extend(false));
        assert_eq!(witness.times(&[8]), (999_999, 6));
        assert_eq!(witness.times(&[8, 5]), (999_999, 999_999));
    }

    #[test]
    fn an_event_that_cites_an_ancient_parent_costs_no_walk_and_forces_no_zero() {
        let mut witness = Witness::with_chain(5000);
        witness.parents.push(3);
        witness.extend(false);
        assert_eq!(witness.times(&[4999]), (5001, 999_999));
        assert!(witness.reads.get() < 10, "{} reads", witness.reads.get());
        assert!(witness.recent.snapshots.len() < 200);
    }

    #[test]
    fn without_a_snapshot_that_the_heads_have_only_the_present_parents_are_fresh() {
        let mut witness = Witness::with_chain(5);
        witness.recent.snapshots.clear();
        assert_eq!([witness.times(&[4]), witness.times(&[3])], [(999_999, 999_999), (0, 0)]);
    }

    #[test]
    fn a_time_that_is_no_longer_known_is_zero() {
        let mut witness = Witness::with_chain(10);
        witness.extend(true);
        (0..2 * MAX_ARRIVALS).for_each(|_| witness.extend(false));
        assert_eq!(witness.times(&[5]), (0, 0));
        assert_eq!(witness.times(&[500]), (0, 999_999));
    }
}
