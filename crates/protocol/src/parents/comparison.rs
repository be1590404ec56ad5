//! Comparing the ancestors of up to 64 events in one walk.

use std::collections::BTreeMap;

use super::graph::{Ancestors, Effect, Graph, Position};

/// Events that differ in fewer ancestors than this are cheap to merge.
pub const NEAR: usize = 1024;
/// The walk goes no further than this beyond the oldest of the parents.
const WINDOW: usize = 1 << 18;
/// A walk looks for far tips after this many events, and again whenever their number has doubled.
const FIRST_LOOK: usize = 2 * NEAR;

/// A set of the compared events, with one bit for each.
pub(super) type Tips = u64;

/// How an event stands to the branch that we are on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Branch {
    /// It is on it, and cheap to merge.
    Near,
    /// It has much that our branch lacks: it is the other side of a partition.
    OtherSide,
    /// It lacks much, and adds little.
    Lagging,
}

impl Branch {
    fn of(adds: usize, lacks: usize) -> Self {
        match () {
            () if adds + lacks < NEAR => Self::Near,
            () if 4 * adds < lacks => Self::Lagging,
            () => Self::OtherSide,
        }
    }
}

/// How far a comparison follows a tip that has turned out to be far from the parents.
///
/// Following one to its fork takes as long as the partition was, and every event of a heal brings one.
#[derive(Clone, Copy)]
pub(super) enum Reach<'a> {
    /// Until it is known to lag, which needs all that it adds to these ancestors of the parents.
    OtherSide(&'a Ancestors),
    /// The same, but the other side of a partition is left too. Its weight and its oldest event
    /// are then unknown, and it does not count as having what is binding.
    Near(&'a Ancestors),
}

/// Which ancestors each of some events, the tips, has that others lack.
pub(super) struct Comparison {
    tips: Vec<Position>,
    /// For each tip, itself and the tips that descend from it.
    descendants: Vec<Tips>,
    /// The events that some tips have and others lack, by the tips that have them.
    groups: Vec<(Tips, Group)>,
    /// The tips that are the present parents.
    pub parents: Tips,
}

#[derive(Clone, Copy)]
struct Group {
    events: usize,
    oldest: Position,
    /// Whether the parents have an event here that a new choice may not drop.
    is_binding: bool,
}

impl Comparison {
    /// Compares the parents with as many of the candidates as fit. The parents' ancestors are
    /// binding if they are restrictions, or come before `settled`.
    pub fn new(
        room: &impl Graph,
        parents: &[Position],
        candidates: &[Position],
        settled: Position,
        reach: Reach,
    ) -> Self {
        let mut tips = Vec::new();
        for &event in parents.iter().chain(candidates) {
            if tips.len() < Tips::BITS as usize && !tips.contains(&event) {
                tips.push(event);
            }
        }
        let newest = tips.iter().copied().max().unwrap_or_default();
        let floor = parents.iter().copied().min().unwrap_or(newest).back(WINDOW);
        let mut this = Self { tips, descendants: Vec::new(), groups: Vec::new(), parents: 0 };
        this.parents = this.set_of(parents);
        let all = this.set_of(&this.tips);
        let mut walk = Walk { newest, floor, all, below: Vec::new(), beyond: Vec::new(), open: 0 };
        for (index, &tip) in this.tips.iter().enumerate().filter(|(_, tip)| **tip >= floor) {
            walk.mark(tip, 1 << index);
        }
        this.count_groups(room, &mut walk, settled, reach);
        let descendants = |(index, &tip): (usize, _)| walk.tips_above(tip) | 1 << index;
        this.descendants = this.tips.iter().enumerate().map(descendants).collect();
        // A tip that was left early has not reached the ancestors of those below it. Without them,
        // `fill` would add and remove the same tip for ever.
        for index in 0..this.tips.len() {
            let above = this.descendants[index];
            let below = this.descendants.iter_mut().filter(|it| **it & 1 << index != 0);
            below.for_each(|it| *it |= above);
        }
        this
    }

    /// Those of the events that were compared.
    pub fn set_of(&self, events: &[Position]) -> Tips {
        events.iter().filter_map(|&event| self.tip(event)).fold(0, |set, tip| set | tip)
    }

    /// The event as a set of one, if it was compared.
    pub fn tip(&self, event: Position) -> Option<Tips> {
        self.tips.iter().position(|&tip| tip == event).map(|index| 1 << index)
    }

    /// The events of a set, oldest first.
    pub fn events(&self, set: Tips) -> Vec<Position> {
        let mut events: Vec<_> = self.indices(set).map(|index| self.tips[index]).collect();
        events.sort_unstable();
        events
    }

    /// The tip with the most ancestors.
    pub fn heaviest(&self) -> Tips {
        let weight = |&index: &usize| (self.adds(1 << index, 0), self.tips[index]);
        (0..self.tips.len()).max_by_key(weight).map_or(0, |index| 1 << index)
    }

    /// A tip that brings much, and has all that is binding of the parents' ancestors.
    pub fn far_merge(&self) -> Option<Tips> {
        let mut tips = (0..self.tips.len()).map(|index| 1 << index);
        tips.find(|&tip| self.branch(tip, self.parents) != Branch::Near && self.is_allowed(tip))
    }

    /// How `tip` stands to the branch of `ours`.
    pub fn branch(&self, tip: Tips, ours: Tips) -> Branch {
        Branch::of(self.adds(tip, ours), self.adds(ours, tip))
    }

    /// Whether the event was compared, and is on the branch of `ours`.
    pub fn is_near(&self, event: Position, ours: Tips) -> bool {
        self.tip(event).is_some_and(|tip| self.branch(tip, ours) == Branch::Near)
    }

    /// The oldest event that `these` have and `others` lack.
    pub fn oldest_added(&self, these: Tips, others: Tips) -> Option<Position> {
        self.added(these, others).map(|group| group.oldest).min()
    }

    /// Whether `choice` has all that is binding of the parents' ancestors.
    pub fn is_allowed(&self, choice: Tips) -> bool {
        !self.added(self.parents, choice).any(|group| group.is_binding)
    }

    /// The newest of the parents, and as few of the others as are needed for all that is binding.
    pub fn fewest_parents(&self) -> Tips {
        let mut oldest_first = self.events(self.parents);
        oldest_first.pop();
        oldest_first.into_iter().filter_map(|event| self.tip(event)).fold(
            self.parents,
            |kept, tip| if self.is_allowed(kept & !tip) { kept & !tip } else { kept },
        )
    }

    /// Adds candidates to `chosen` in their order, while there are fewer than `slots`. One that
    /// descends from chosen events takes their place, and so needs no free slot.
    pub fn fill(&self, mut chosen: Tips, candidates: &[Position], slots: usize) -> Tips {
        let candidates: Vec<_> = candidates.iter().filter_map(|&event| self.tip(event)).collect();
        // After each change the order starts again, since the change may have freed slots.
        while let Some(next) = candidates.iter().find_map(|&tip| {
            let next = self.without_ancestors(chosen | tip);
            (next != chosen && next.count_ones() as usize <= slots).then_some(next)
        }) {
            chosen = next;
        }
        chosen
    }

    /// Whether `chosen` has the event, as a tip or as an ancestor of one.
    pub fn covers(&self, chosen: Tips, event: Position) -> bool {
        let index = self.tips.iter().position(|&tip| tip == event);
        index.is_some_and(|index| self.descendants[index] & chosen != 0)
    }

    fn without_ancestors(&self, set: Tips) -> Tips {
        let outermost = self.indices(set).filter(|&it| self.descendants[it] & set == 1 << it);
        outermost.fold(0, |kept, index| kept | 1 << index)
    }

    fn indices(&self, set: Tips) -> impl Iterator<Item = usize> + use<> {
        let rests = std::iter::successors(Some(set), |rest| Some(rest & rest.wrapping_sub(1)));
        rests.take_while(|&rest| rest != 0).map(|rest| rest.trailing_zeros() as usize)
    }

    fn adds(&self, these: Tips, others: Tips) -> usize {
        self.added(these, others).map(|group| group.events).sum()
    }

    fn added(&self, these: Tips, others: Tips) -> impl Iterator<Item = &Group> {
        let is_added = move |tips: Tips| tips & these != 0 && tips & others == 0;
        self.groups.iter().filter(move |(tips, _)| is_added(*tips)).map(|(_, group)| group)
    }

    /// Walks back from the newest tip, until all that is left is below every tip.
    fn count_groups(
        &mut self,
        room: &impl Graph,
        walk: &mut Walk,
        settled: Position,
        reach: Reach,
    ) {
        const EMPTY: Group = Group { events: 0, oldest: Position::FIRST, is_binding: false };
        // Neighbours are mostly below the same tips, so a group is looked up once for all of them.
        let (mut groups, mut last) = (BTreeMap::new(), (0, EMPTY));
        let (mut counted, mut next_look) = (0, FIRST_LOOK);
        for event in walk.floor.until(walk.newest + 1).rev() {
            if counted == next_look {
                next_look *= 2;
                groups.insert(last.0, last.1);
                self.groups = groups.into_iter().collect();
                self.leave_far_tips(walk, event, reach);
                (groups, last) = (BTreeMap::new(), (0, EMPTY));
                for (tips, group) in self.groups.drain(..) {
                    groups.entry(tips).and_modify(|it: &mut Group| it.add(group)).or_insert(group);
                }
            }
            if walk.open == 0 {
                break;
            }
            let (tips, mut leaves_window) = (walk.tips_above(event), false);
            if tips == 0 {
                continue;
            }
            for parent in room.prev_events(event) {
                match parent < walk.floor {
                    true => leaves_window = true,
                    false => walk.mark(parent, tips),
                }
            }
            if tips == walk.all {
                continue;
            }
            // What lies beyond the window is unknown, so the walk has to go all the way there.
            match leaves_window {
                true => walk.beyond.push(tips),
                false => walk.open -= 1,
            }
            counted += 1;
            if tips != last.0 {
                groups.insert(last.0, last.1);
                last = (tips, groups.get(&tips).copied().unwrap_or(EMPTY));
            }
            let group = &mut last.1;
            (group.events, group.oldest) = (group.events + 1, event);
            if tips & self.parents != 0 && !group.is_binding {
                group.is_binding =
                    event < settled || leaves_window || room.effect(event) == Effect::Restricts;
            }
        }
        groups.insert(last.0, last.1);
        self.groups = groups.into_iter().collect();
    }

    /// Takes the far tips out of a walk that has got down to `next`. A group that is too large to
    /// be near stands for the ancestors that are then never counted.
    fn leave_far_tips(&mut self, walk: &mut Walk, next: Position, reach: Reach) {
        let (Reach::OtherSide(merged) | Reach::Near(merged)) = reach;
        let adding = walk.unvisited(next).filter(|(event, _)| !merged.contains(*event));
        let adding = adding.fold(0, |all, (_, tips)| all | tips);
        let (mut lagging, mut other_side) = (0, 0);
        for tip in self.indices(walk.all & !self.parents).map(|index| 1 << index) {
            match (self.branch(tip, self.parents), reach) {
                (Branch::Lagging, _) if adding & tip == 0 => lagging |= tip,
                (Branch::OtherSide, Reach::Near(_)) => other_side |= tip,
                _ => {}
            }
        }
        if lagging | other_side == 0 || self.parents == 0 {
            return;
        }
        walk.leave(lagging | other_side, next);
        let ours = Group { events: WINDOW, oldest: next, is_binding: true };
        let theirs = Group { events: WINDOW, oldest: walk.newest, is_binding: false };
        self.groups.extend([(walk.all, ours), (other_side, theirs)]);
    }
}

impl Group {
    fn add(&mut self, other: Self) {
        self.events += other.events;
        self.oldest = self.oldest.min(other.oldest);
        self.is_binding |= other.is_binding;
    }
}

/// Which tips descend from each event that the walk has reached.
struct Walk {
    newest: Position,
    floor: Position,
    /// The tips that are still followed.
    all: Tips,
    /// By distance from the newest tip.
    below: Vec<Tips>,
    /// The tips above each event that has a parent below the floor.
    beyond: Vec<Tips>,
    /// How many events are yet to be visited that are below some tips, but not below all.
    open: usize,
}

impl Walk {
    fn tips_above(&self, event: Position) -> Tips {
        self.below.get(self.newest - event).copied().unwrap_or(0)
    }

    /// The events from `next` down that have been reached, with the tips above them.
    fn unvisited(&self, next: Position) -> impl Iterator<Item = (Position, Tips)> {
        let below = self.below.iter().enumerate().skip(self.newest - next);
        below.filter(|(_, tips)| **tips != 0).map(|(back, tips)| (self.newest.back(back), *tips))
    }

    /// Stops following some tips, from `next` down.
    fn leave(&mut self, tips: Tips, next: Position) {
        self.all &= !tips;
        self.open = 0;
        for above in self.below.iter_mut().skip(self.newest - next).chain(&mut self.beyond) {
            *above &= self.all;
            self.open += usize::from(*above != 0 && *above != self.all);
        }
    }

    fn mark(&mut self, event: Position, tips: Tips) {
        let distance = self.newest - event;
        self.below.resize(self.below.len().max(distance + 1), 0);
        let (old, new) = (self.below[distance], self.below[distance] | tips);
        let is_open = |tips: Tips| usize::from(tips != 0 && tips != self.all);
        self.open = self.open + is_open(new) - is_open(old);
        self.below[distance] = new;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parents::model::Model;

    fn ancestors(room: &Model, events: &[Position]) -> Ancestors {
        let mut ancestors = Ancestors::default();
        ancestors.add(events, |event| room.prev_events(event));
        ancestors
    }

    fn compare(room: &Model, parents: &[Position], candidates: &[Position]) -> Comparison {
        let merged = ancestors(room, parents);
        Comparison::new(room, parents, candidates, Position::FIRST, Reach::OtherSide(&merged))
    }

    #[test]
    fn leaving_far_tips_early_agrees_with_counting_all_ancestors() {
        use rand::{Rng, SeedableRng};
        let mut seen = Vec::new();
        for seed in 0..150 {
            let (mut random, mut room) = (crate::Random::seed_from_u64(seed), Model::default());
            let mut tips = vec![Position::FIRST; 5];
            for _ in 0..random.random_range(5..30) {
                let [at, other] = [(); 2].map(|()| random.random_range(0..tips.len()));
                let parents = if random.random_bool(0.3) { &[at, other][..] } else { &[at] };
                let parents = Vec::from_iter(parents.iter().map(|&it| tips[it]));
                tips[at] = room.chain(&parents, 1 << random.random_range(0..13));
            }
            let (ours, settled) = (ancestors(&room, &tips[..1]), room.end());
            let only_in = |these: &Ancestors, others: &Ancestors| {
                Vec::from_iter(others.others(room.end()).filter(|it| these.contains(*it)))
            };
            let [deep, near] = [Reach::OtherSide(&ours), Reach::Near(&ours)]
                .map(|reach| Comparison::new(&room, &tips[..1], &tips, settled, reach));
            for &event in &tips[1..] {
                let (theirs, tip) = (ancestors(&room, &[event]), deep.set_of(&[event]));
                let (adds, lacks) = (only_in(&theirs, &ours), only_in(&ours, &theirs).len());
                let branch = Branch::of(adds.len(), lacks);
                assert_eq!(deep.branch(tip, deep.parents), branch, "{seed}");
                assert_eq!(deep.oldest_added(tip, deep.parents), adds.first().copied(), "{seed}");
                assert_eq!(deep.is_allowed(tip), lacks == 0, "{seed}");
                assert_eq!(near.is_near(event, near.parents), branch == Branch::Near, "{seed}");
                assert!(!near.is_allowed(tip) || lacks == 0, "{seed}");
                seen.push(branch);
            }
        }
        assert!(
            [Branch::Near, Branch::Lagging, Branch::OtherSide].iter().all(|it| seen.contains(it))
        );
    }

    #[test]
    fn a_tip_that_is_left_early_covers_the_ancestors_of_the_tips_that_it_covers() {
        let mut room = Model::default();
        let [ours, low] = [100, 1].map(|length| room.chain(&[Position::FIRST], length));
        let middle = room.chain(&[low], 500);
        let high = room.chain(&[middle], 2000);
        let (tips, merged) = ([low, middle, high], ancestors(&room, &[ours]));
        let near = Comparison::new(&room, &[ours], &tips, Position::FIRST, Reach::Near(&merged));
        assert!(near.covers(near.set_of(&[high]), low));
        assert_eq!(near.events(near.fill(near.parents, &tips, 4)), [ours, high]);
    }

    #[test]
    fn an_event_beyond_the_window_is_lagging() {
        let mut room = Model::default();
        let newest = room.chain(&[Position::FIRST], WINDOW + 5000);
        let early = Position::new(7);
        let [old, new] = [room.chain(&[early], 1), room.chain(&[newest], 1)];
        let comparison = compare(&room, &[newest], &[early, old, new]);
        let branch = |event| comparison.branch(comparison.set_of(&[event]), comparison.parents);
        assert_eq!([early, old, new].map(branch), [Branch::Lagging, Branch::Lagging, Branch::Near]);
    }

    #[test]
    fn a_descendant_takes_the_slots_of_its_ancestors_and_frees_one_for_an_earlier_candidate() {
        let mut room = Model::default();
        let [a, b, c, d] = [(); 4].map(|()| room.chain(&[Position::FIRST], 1));
        let merge = room.chain(&[a, b], 1);
        let comparison = compare(&room, &[a, b], &[c, d, merge]);
        let fill = |order: &[_]| comparison.events(comparison.fill(comparison.parents, order, 2));
        assert_eq!(fill(&[c, d]), [a, b]);
        assert_eq!(fill(&[c, merge, d]), [c, merge]);
        assert_eq!(fill(&[d, c, merge, a]), [d, merge]);
    }
}
