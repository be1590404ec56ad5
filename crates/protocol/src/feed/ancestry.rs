//! The ancestors of members' heads, without a walk through the whole room for each question.
//!
//! One event with an ancient parent has every member ask whether its heads lead to that parent.

use std::cell::RefCell;
use std::cmp::Reverse;

use roomstate_room::Position;

use crate::parents::Ancestors;

/// The outcome of a walk through more events than this is kept.
const LONG_WALK: usize = 4096;
/// Members have heads of several ages, and in a heal from both sides.
const MOST_KEPT: usize = 8;

/// Sets of ancestors from which later walks can start.
#[derive(Default)]
pub struct AncestorCache {
    /// The largest first.
    kept: Vec<Kept>,
    walks: u64,
}

#[derive(Clone, Default)]
struct Kept {
    /// The events of the set that have no child in it.
    tips: Vec<Position>,
    set: Ancestors,
    size: usize,
    last_walk: u64,
}

impl AncestorCache {
    /// A set that has just those of the `events` which are `tips` or their ancestors. Most questions are about
    /// recent events, and the walk then ends at the oldest of them.
    pub fn ancestors_among<I: Iterator<Item = Position>>(
        &mut self,
        events: impl Iterator<Item = Position>,
        tips: &[Position],
        parents_of: impl Fn(Position) -> I,
    ) -> Ancestors {
        let mut set = Ancestors::default();
        let Some(oldest) = events.min() else { return set };
        if tips.iter().any(|&tip| oldest + LONG_WALK < tip) {
            return self.ancestors(tips, parents_of);
        }
        let tips = Vec::from_iter(tips.iter().copied().filter(|&tip| tip >= oldest));
        set.add(&tips, |event| parents_of(event).filter(|&parent| parent >= oldest));
        set
    }

    /// The events `tips` and all their ancestors. An event's parents must be the same in every call.
    pub fn ancestors<I: Iterator<Item = Position>>(
        &mut self,
        tips: &[Position],
        parents_of: impl Fn(Position) -> I,
    ) -> Ancestors {
        self.walks += 1;
        let mut nothing = Kept::default();
        let extended = self.kept.iter_mut().chain([&mut nothing]).find_map(|base| {
            let whole = base.extended(tips, &parents_of)?;
            base.last_walk = self.walks;
            Some((whole.size - base.size, whole))
        });
        let (walked, whole) = extended.expect("any tips lead to all of the empty set");
        if walked > LONG_WALK {
            self.kept.sort_by_key(|it| Reverse(it.last_walk));
            self.kept.truncate(MOST_KEPT - 1);
            self.kept.push(Kept { last_walk: self.walks, ..whole.clone() });
            self.kept.sort_by_key(|it| Reverse(it.size));
        }
        whole.set
    }
}

impl Kept {
    /// The ancestors of `tips`, if this set is a part of them.
    fn extended<I: Iterator<Item = Position>>(
        &self,
        tips: &[Position],
        parents_of: impl Fn(Position) -> I,
    ) -> Option<Self> {
        // This spares the walk through one side of a partition, if the set is of the other.
        if let Some(&newest) = self.tips.iter().max() {
            let mut reached = Ancestors::default();
            reached.add(tips, |event| parents_of(event).filter(|&parent| parent >= newest));
            reached.contains(newest).then_some(())?;
        }
        let new = tips.iter().filter(|&&tip| !self.set.contains(tip));
        let childless = RefCell::new(Vec::from_iter(self.tips.iter().chain(new).copied()));
        let oldest = childless.borrow().iter().copied().min();
        let note_child = |&parent: &Position| {
            if Some(parent) >= oldest {
                childless.borrow_mut().retain(|&it| it != parent);
            }
        };
        let mut set = self.set.clone();
        let size = self.size + set.add(tips, |event| parents_of(event).inspect(note_child));
        let whole = Self { tips: childless.take(), set, size, last_walk: 0 };
        whole.tips.iter().all(|tip| tips.contains(tip)).then_some(whole)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::Random;

    const EVENTS: usize = 60_000;

    /// Two sides that meet at 40,000, with dead ends and some ancient parents.
    fn room(random: &mut Random) -> Vec<Vec<Position>> {
        let parents = |event: usize| {
            let step = if event < 40_000 { 2 } else { 1 };
            let ancient = random.random_ratio(1, 500).then(|| random.random_range(1..20_000));
            let backs = [random.random_range(1..4), random.random_range(1..9)];
            let backs = backs.into_iter().chain(ancient);
            backs.filter_map(|back| event.checked_sub(back * step)).map(Position::new).collect()
        };
        (0..EVENTS).map(parents).collect()
    }

    #[test]
    fn the_answer_is_that_of_a_whole_walk_whatever_was_asked_before() {
        let mut random = Random::seed_from_u64(1);
        let (room, mut cache) = (room(&mut random), AncestorCache::default());
        let parents_of = |event: Position| room[event.index()].iter().copied();
        let mut newest = 100;
        for _ in 0..300 {
            let jump = if random.random_ratio(1, 4) { EVENTS } else { 10 };
            newest = ((newest + random.random_range(0..jump)) % EVENTS).max(100);
            let count = random.random_range(0..5);
            let tips = (0..count).map(|_| Position::new(newest - random.random_range(0..12)));
            let (tips, mut whole) = (Vec::from_iter(tips), Ancestors::default());
            whole.add(&tips, parents_of);
            let end = Position::new(EVENTS);
            assert!(cache.ancestors(&tips, parents_of).others(end).eq(whole.others(end)));
        }
        assert_eq!(cache.kept.len(), MOST_KEPT);
    }

    #[test]
    fn a_question_about_recent_events_costs_a_short_walk_and_has_the_answer_of_a_whole_one() {
        let mut random = Random::seed_from_u64(3);
        let (room, visits) = (room(&mut random), Cell::new(0));
        let parents_of = |event: Position| {
            visits.set(visits.get() + 1);
            room[event.index()].iter().copied()
        };
        for span in [20, 200, 20_000].repeat(20) {
            let oldest = random.random_range(0..EVENTS - span);
            let mut draw = |_| Position::new(oldest + random.random_range(0..span));
            let (tips, events) = ([(); 3].map(&mut draw), [(); 20].map(&mut draw));
            let found =
                AncestorCache::default().ancestors_among(events.into_iter(), &tips, parents_of);
            assert!(span > LONG_WALK || visits.get() <= span);
            let mut whole = Ancestors::default();
            whole.add(&tips, parents_of);
            assert_eq!(events.map(|it| found.contains(it)), events.map(|it| whole.contains(it)));
            visits.set(0);
        }
    }

    #[test]
    fn members_with_heads_from_both_sides_and_from_after_the_heal_cost_short_walks() {
        let (room, mut cache) = (room(&mut Random::seed_from_u64(2)), AncestorCache::default());
        let visits = Cell::new(0);
        let parents_of = |event: Position| {
            visits.set(visits.get() + 1);
            // A member's heads get children, so none of them is a dead end.
            let last = event.index().checked_sub(2).map(Position::new);
            room[event.index()].iter().copied().chain(last)
        };
        for later in (0..1000).step_by(100) {
            for head in [30_000, 30_001, 55_000] {
                cache.ancestors(&[Position::new(head + later)], parents_of);
                let visits = visits.take();
                assert!(later == 0 || visits < 2 * LONG_WALK, "{head} + {later}: {visits}");
            }
        }
    }
}
