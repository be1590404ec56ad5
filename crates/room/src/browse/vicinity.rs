//! The events around an event.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};

use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{Event, World};

use super::Scan;
use crate::{Footing, RoomError, RoomView};

/// So many waiting events are read, to see whether they hang on to the others.
const WAITING_SAMPLE: usize = 128;
/// Nothing is folded within so many edges of the chosen event.
const UNFOLDED_RADIUS: usize = 5;
/// The fewest events that are worth a fold, and the most that one step of the scan walks over.
const FOLD_SIZES: std::ops::RangeInclusive<usize> = 8..=65_536;
/// A run still counts as straight if its forks are merged again within so many events.
const LARGEST_DETOUR: usize = 16;

/// The events that are fewest `prev_events` edges away from one, in either direction.
///
/// Parents are at hand. Children are found by one sweep over the room, since one side of a
/// partition arrives long after the other.
#[derive(Debug)]
pub struct Vicinity {
    limit: usize,
    is_folding: bool,
    children: Children,
    shown: BTreeSet<Event>,
    /// The shown events whose neighbours are still to be looked at, each with its distance.
    pending: VecDeque<(Event, usize)>,
    folds: Vec<Fold>,
    /// The folded events that are next to a shown one.
    fold_ends: HashSet<Event>,
    waiting: Vec<Pdu>,
}

/// An event of a [`Vicinity`].
#[derive(Debug)]
pub struct Spot {
    /// The event.
    pub pdu: Pdu,
    /// Its number, unless it has no verdict.
    pub event: Option<Event>,
    /// How many events with a verdict have it among their `prev_events`, near or not.
    pub children: usize,
}

/// A straight run of accepted events between two that are shown. It counts as one edge.
#[derive(Clone, Debug)]
pub struct Fold {
    /// The event that descends from the run.
    pub newer: EventId,
    /// The event that the run descends from.
    pub older: EventId,
    /// The `prev_events` of `newer` that lie in the run.
    pub tips: Vec<EventId>,
    /// One from the middle of the run.
    pub middle: EventId,
    /// How many events it has.
    pub events: usize,
    /// How many of those set power levels or join rules, or kick or ban.
    pub power_events: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Direction {
    Older,
    Newer,
}

/// For each event that has been swept over, a linked list of its children. Links count from 1.
#[derive(Debug, Default)]
struct Children {
    first: Vec<u32>,
    links: Vec<(Event, u32)>,
}

impl Vicinity {
    /// Begins to find `limit` events with a verdict, and half as many waiting ones. `None` if the
    /// event has not come.
    pub fn of(
        room: &mut impl RoomView,
        id: EventId,
        limit: usize,
    ) -> Result<Option<Self>, RoomError> {
        let (children, shown, pending, folds, fold_ends, waiting) = Default::default();
        let is_folding = false;
        let mut this =
            Self { limit, is_folding, children, shown, pending, folds, fold_ends, waiting };
        let (mut pending, mut met) = (VecDeque::from([(id, 0)]), HashSet::from([id]));
        while let Some((id, distance)) = pending.pop_front() {
            if let Some(event) = room.events().find(&id) {
                this.show(event, distance);
            } else if this.waiting.len() < limit.div_ceil(2)
                && let Some(pdu) = room.copy_of(&id)?
            {
                let parents = pdu.prev_events().iter().filter(|&&parent| met.insert(parent));
                pending.extend(parents.map(|&parent| (parent, distance + 1)));
                this.waiting.push(pdu);
            }
        }
        Ok(Some(this).filter(|it| !it.shown.is_empty() || !it.waiting.is_empty()))
    }

    /// Chooses whether long straight runs are passed over.
    pub fn folding(self, is_folding: bool) -> Self {
        Self { is_folding, ..self }
    }

    /// The runs that were passed over, once the scan is finished.
    pub fn folds(&self) -> &[Fold] {
        &self.folds
    }

    /// The events, once the scan is finished: those with a verdict, ancestors first, and then
    /// those that wait.
    pub fn spots(mut self, room: &mut impl RoomView) -> Result<Vec<Spot>, RoomError> {
        self.add_waiting_descendants(room)?;
        let mut spots = Vec::new();
        for event in self.shown {
            let children = self.children.of(event).count();
            spots.push(Spot { pdu: room.pdu(event)?, event: Some(event), children });
        }
        for pdu in self.waiting {
            // It may have been resolved between two slices.
            let event = room.events().find(&pdu.id());
            if spots.iter().all(|spot| spot.pdu.id() != pdu.id()) {
                spots.push(Spot { pdu, event, children: 0 });
            }
        }
        Ok(spots)
    }

    fn add_waiting_descendants(&mut self, room: &mut impl RoomView) -> Result<(), RoomError> {
        let mut shown: HashSet<_> = self.shown.iter().map(|&it| room.events().id(it)).collect();
        shown.extend(self.waiting.iter().map(Pdu::id));
        let mut sample = Vec::new();
        for id in Vec::from_iter(room.unjudged().take(WAITING_SAMPLE)) {
            sample.extend(room.copy_of(&id)?.filter(|_| !shown.contains(&id)));
        }
        while self.waiting.len() < self.limit.div_ceil(2)
            && let Some(index) =
                sample.iter().position(|it| it.prev_events().iter().any(|id| shown.contains(id)))
        {
            shown.insert(sample[index].id());
            self.waiting.push(sample.swap_remove(index));
        }
        Ok(())
    }

    fn show(&mut self, event: Event, distance: usize) {
        if self.shown.len() < self.limit && self.shown.insert(event) {
            self.pending.push_back((event, distance));
        }
    }

    /// Where no edge leads any further, as at a gap, goes on with the next events in the room's order.
    fn leap(&mut self, end: usize) {
        let older = self.shown.first().and_then(|first| first.index().checked_sub(1));
        let newer = self.shown.last().map(|last| last.index() + 1).filter(|&next| next < end);
        for next in older.into_iter().chain(newer) {
            self.show(Event::from_index(next), UNFOLDED_RADIUS);
        }
    }

    /// An event's parents or children. Of very many, more than can be shown.
    fn neighbours(&self, room: &impl RoomView, event: Event, direction: Direction) -> Vec<Event> {
        let mut neighbours: Vec<_> = match direction {
            Direction::Older => room.known_prev(event).into(),
            Direction::Newer => self.children.of(event).take(self.limit + LARGEST_DETOUR).collect(),
        };
        neighbours.sort_unstable();
        neighbours.dedup();
        neighbours
    }

    /// Shows the neighbours of a shown event. Returns how many events it has walked over.
    fn expand(&mut self, room: &impl RoomView, event: Event, distance: usize) -> usize {
        let mut walked = 1;
        for direction in [Direction::Older, Direction::Newer] {
            for next in self.neighbours(room, event, direction) {
                if self.fold_ends.contains(&next) || self.shown.len() == self.limit {
                    continue;
                }
                let may_fold = self.is_folding && distance >= UNFOLDED_RADIUS;
                let (run, end) = match may_fold {
                    true => self.straight_run(room, next, direction),
                    false => (Vec::new(), next),
                };
                walked += run.len();
                if run.len() < *FOLD_SIZES.start() {
                    self.show(next, distance + 1);
                    continue;
                }
                let ends = if direction == Direction::Older { [event, end] } else { [end, event] };
                self.fold(room, ends, &run);
                self.show(end, distance + 1);
            }
        }
        walked
    }

    /// The events from `start` on that nothing else leads to or from, and the one after them.
    fn straight_run(
        &self,
        room: &impl RoomView,
        start: Event,
        direction: Direction,
    ) -> (Vec<Event>, Event) {
        let back = if direction == Direction::Older { Direction::Newer } else { Direction::Older };
        // The events that the run leads to, each with the number of its edges that do.
        let mut front = BTreeMap::from([(start, 1)]);
        let (mut run, mut length, mut end) = (Vec::new(), 0, start);
        while let Some((event, edges)) =
            if direction == Direction::Older { front.pop_last() } else { front.pop_first() }
        {
            if front.is_empty() {
                (length, end) = (run.len(), event);
            }
            let onward = self.neighbours(room, event, direction);
            let is_plain = matches!(room.footing(event), Footing::Resolved | Footing::Assumed)
                && room.events().verdict(event).is_ok()
                && !self.shown.contains(&event);
            let is_enclosed =
                !onward.is_empty() && self.neighbours(room, event, back).len() == edges;
            let is_too_long = run.len() > length + LARGEST_DETOUR || run.len() == *FOLD_SIZES.end();
            if !is_plain || !is_enclosed || is_too_long {
                break;
            }
            run.push(event);
            onward.into_iter().for_each(|next| *front.entry(next).or_default() += 1);
        }
        run.truncate(length);
        (run, end)
    }

    fn fold(&mut self, room: &impl RoomView, [newer, older]: [Event; 2], run: &[Event]) {
        let history = room.events();
        let ends = run.iter().take(1).chain(run.iter().rev().take(LARGEST_DETOUR + 1));
        self.fold_ends.extend(ends);
        let tips = room.known_prev(newer).iter().filter(|tip| run.contains(tip));
        let is_power_event = |event: &&Event| history.auth_fields_at(**event).is_power_event();
        self.folds.push(Fold {
            newer: history.id(newer),
            older: history.id(older),
            tips: tips.map(|&tip| history.id(tip)).collect(),
            middle: history.id(run[run.len() / 2]),
            events: run.len(),
            power_events: run.iter().filter(is_power_event).count(),
        });
    }
}

impl Scan for Vicinity {
    fn advance(&mut self, room: &impl RoomView, budget: usize) -> bool {
        let swept = self.children.first.len();
        let end = room.events().len().min(swept.saturating_add(budget));
        (swept..end).for_each(|it| self.children.push(room.known_prev(Event::from_index(it))));
        let mut walked = 0;
        while end == room.events().len()
            && walked < budget
            && let Some((event, distance)) = self.pending.pop_front()
        {
            walked += self.expand(room, event, distance);
            if self.pending.is_empty() {
                self.leap(room.events().len());
            }
        }
        self.pending.is_empty() && end == room.events().len()
    }
}

impl Spot {
    /// An event and the nearest of its auth chain, `limit` in all, ancestors first.
    pub fn auth_chain(
        room: &mut impl RoomView,
        event: Event,
        limit: usize,
    ) -> Result<Vec<Self>, RoomError> {
        let (mut chain, mut pending) = (BTreeSet::new(), VecDeque::from([event]));
        while let Some(event) = pending.pop_front().filter(|_| chain.len() < limit) {
            if chain.insert(event) {
                pending.extend(room.events().auth_of(event));
            }
        }
        let spot = |event| Ok(Self { pdu: room.pdu(event)?, event: Some(event), children: 0 });
        chain.into_iter().map(spot).collect()
    }
}

impl Children {
    /// Adds the next event, which has these parents.
    fn push(&mut self, parents: &[Event]) {
        let child = Event::from_index(self.first.len());
        self.first.push(0);
        for &parent in parents {
            if self.of(parent).next() != Some(child) {
                self.links.push((child, self.first[parent.index()]));
                self.first[parent.index()] = self.links.len() as u32;
            }
        }
    }

    /// The newest comes first.
    fn of(&self, event: Event) -> impl Iterator<Item = Event> {
        let link = |number: u32| self.links.get((number as usize).checked_sub(1)?);
        let first = self.first.get(event.index()).and_then(|&number| link(number));
        std::iter::successors(first, move |(_, next)| link(*next)).map(|(child, _)| *child)
    }
}
