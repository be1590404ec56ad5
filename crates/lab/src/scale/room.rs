//! The model of the room: a graph of events without states, rules or signatures.

use std::collections::{BTreeSet, HashMap};
use std::net::Ipv4Addr;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use roomstate_event::{EventId, server_of};
use roomstate_protocol::admission::Sender;
use roomstate_protocol::parents::{Ancestors, Effect, Graph, Position};
use roomstate_protocol::witness::Dag;

use super::costs;

/// How many events both sides of the partition share.
const SHARED_EVENTS: usize = 5000;
/// Those of them that are ancient, and those whose merges have far results too.
pub const ANCIENT: Range<EventIndex> = 0..2000;
pub const FAR_RESULTS: Range<EventIndex> = 2000..3000;
/// One event in so many of a side's is a ban or the like, as in the generated partition.
const EVENTS_PER_RESTRICTION: usize = 40;
const ABSENT: u32 = u32::MAX;
/// The [`Event::sides`] of an event that descends from both.
pub const BOTH_SIDES: u8 = 0b11;

/// An event's place among all that any server has made.
pub type EventIndex = usize;

/// All events that any server has made. Servers share them, or they would not fit in memory.
#[derive(Default)]
pub struct Events {
    all: Vec<Event>,
    by_id: HashMap<EventId, EventIndex>,
    /// How many there were before the run.
    pub initial: usize,
    /// What a merge of the two sides costs.
    heal_cost: Duration,
}

pub struct Event {
    pub id: EventId,
    pub parents: Vec<EventIndex>,
    pub effect: Effect,
    pub sender: Rc<str>,
    pub timestamp: i64,
    /// One bit for each side of the partition that it descends from.
    pub sides: u8,
    /// What its merge with the present costs, if it has only ancient ancestors. Otherwise zero.
    ancient_cost: Duration,
}

/// The events that one resident holds, in the order of their arrival.
#[derive(Clone, Default)]
pub struct Log {
    events: Vec<u32>,
    positions: Vec<u32>,
    pub extremities: BTreeSet<Position>,
}

/// A resident's room, as the protocol reads it.
pub struct Room<'a>(pub &'a Events, pub &'a Log);

/// A user at one of the two names of a hostile address.
pub fn hostile_user(address: usize, is_second_name: bool) -> Rc<str> {
    format!("@eve{address}:hostile{address}-{is_second_name}").into()
}

impl Event {
    pub fn is_hostile(&self) -> bool {
        self.sender.starts_with("@eve")
    }

    /// Its sender's server. Only the addresses of hostile ones are shared, and so matter.
    pub fn origin(&self) -> Sender {
        let number = self.sender.strip_prefix("@eve").and_then(|it| it.split(':').next());
        let address = number.and_then(|it| it.parse::<u32>().ok()).map(Ipv4Addr::from);
        let name = server_of(&self.sender).unwrap_or_default().into();
        Sender { name, address: address.map(Into::into) }
    }
}

impl Events {
    /// A room that has split, with the log of each side.
    pub fn partitioned(events_per_side: usize) -> (Self, [Log; 2]) {
        let (mut events, mut shared) = (Self::default(), Log::default());
        let sender = Rc::<str>::from("@earlier:elsewhere");
        let mut append = |log: &mut Log, effect, sides| {
            let parents = Vec::from_iter(log.newest());
            let index = events.add(None, parents, effect, sender.clone(), 0);
            events.all[index].sides = sides;
            log.push(&events, index);
        };
        (0..SHARED_EVENTS).for_each(|_| append(&mut shared, Effect::Message, 0));
        let logs = [0b01, 0b10].map(|side| {
            let mut log = shared.clone();
            for number in 0..events_per_side {
                let restricts = number % EVENTS_PER_RESTRICTION == 0;
                append(&mut log, if restricts { Effect::Restricts } else { Effect::Joins }, side);
            }
            log
        });
        events.initial = events.all.len();
        events.heal_cost = costs::LARGE_MERGE_PER_EVENT * 2 * events_per_side as u32;
        for (range, cost) in [(ANCIENT, costs::ANCIENT_MERGE), (FAR_RESULTS, costs::FAR_RESULT)] {
            events.all[range].iter_mut().for_each(|it| it.ancient_cost = cost);
        }
        (events, logs)
    }

    /// Adds an event unless it is known. One without an ID is given one.
    pub fn add(
        &mut self,
        id: Option<EventId>,
        parents: Vec<EventIndex>,
        effect: Effect,
        sender: Rc<str>,
        timestamp: i64,
    ) -> EventIndex {
        let mut bytes = [0; 32];
        bytes[..8].copy_from_slice(&(self.all.len() as u64).to_be_bytes());
        let id = id.unwrap_or(EventId::from_bytes(bytes));
        *self.by_id.entry(id).or_insert_with(|| {
            let sides = parents.iter().fold(0, |sides, &parent| sides | self.all[parent].sides);
            let costs = parents.iter().map(|&parent| self.all[parent].ancient_cost);
            let ancient_cost = costs.min().unwrap_or_default();
            self.all.push(Event { id, parents, effect, sender, timestamp, sides, ancient_cost });
            self.all.len() - 1
        })
    }

    pub fn get(&self, index: EventIndex) -> &Event {
        &self.all[index]
    }

    /// The events that were made during the run.
    pub fn made(&self) -> std::ops::Range<EventIndex> {
        self.initial..self.all.len()
    }

    pub fn indices(&self, ids: &[EventId]) -> Vec<EventIndex> {
        ids.iter().map(|id| self.by_id[id]).collect()
    }

    pub fn ids(&self, indices: impl IntoIterator<Item = EventIndex>) -> Vec<EventId> {
        indices.into_iter().map(|index| self.all[index].id).collect()
    }

    /// What the state after these events costs, if their child is a far event.
    pub fn far_cost(&self, parents: &[EventIndex]) -> Option<Duration> {
        let ancient = parents.iter().map(|&it| self.all[it].ancient_cost).max()?;
        match parents {
            _ if ancient.is_zero() => self.is_large_merge(parents).then_some(self.heal_cost),
            [only] => (*only < self.initial).then_some(costs::ANCIENT_STATE),
            _ => Some(ancient),
        }
    }

    /// Whether these events do not all descend from the same sides of the partition.
    pub fn is_large_merge(&self, parents: &[EventIndex]) -> bool {
        parents.windows(2).any(|pair| self.all[pair[0]].sides != self.all[pair[1]].sides)
    }
}

impl Log {
    pub fn len(&self) -> usize {
        self.events.len()
    }

    pub fn end(&self) -> Position {
        Position::new(self.len())
    }

    pub fn at(&self, position: Position) -> EventIndex {
        self.events[position.index()] as usize
    }

    pub fn newest(&self) -> Option<EventIndex> {
        self.events.last().map(|&index| index as usize)
    }

    pub fn position(&self, index: EventIndex) -> Option<Position> {
        self.positions.get(index).filter(|it| **it != ABSENT).map(|&it| Position::new(it as usize))
    }

    pub fn has(&self, index: EventIndex) -> bool {
        self.position(index).is_some()
    }

    pub fn has_all(&self, indices: &[EventIndex]) -> bool {
        indices.iter().all(|&index| self.has(index))
    }

    /// Adds an event whose parents are here.
    pub fn push(&mut self, events: &Events, index: EventIndex) {
        for &parent in &events.get(index).parents {
            self.extremities.remove(&Position::new(self.positions[parent] as usize));
        }
        self.positions.resize(self.positions.len().max(index + 1), ABSENT);
        self.positions[index] = self.len() as u32;
        self.extremities.insert(self.end());
        self.events.push(index as u32);
    }
}

impl Room<'_> {
    fn event(&self, position: Position) -> &Event {
        self.0.get(self.1.at(position))
    }
}

impl Graph for Room<'_> {
    fn end(&self) -> Position {
        self.1.end()
    }

    fn forward_extremities(&self) -> Vec<Position> {
        self.1.extremities.iter().copied().collect()
    }

    fn prev_events(&self, event: Position) -> impl Iterator<Item = Position> {
        self.event(event)
            .parents
            .iter()
            .map(|&parent| Position::new(self.1.positions[parent] as usize))
    }

    fn effect(&self, event: Position) -> Effect {
        self.event(event).effect
    }

    fn sender(&self, event: Position) -> &str {
        &self.event(event).sender
    }

    fn timestamp(&self, event: Position) -> i64 {
        self.event(event).timestamp
    }

    fn replay(&mut self, _: &[Position], _: &Ancestors, candidates: &[Position]) -> Vec<Position> {
        candidates.to_vec()
    }
}

impl Dag for Room<'_> {
    fn prev_events(&self, position: Position) -> impl Iterator<Item = Position> {
        Graph::prev_events(self, position)
    }
}
