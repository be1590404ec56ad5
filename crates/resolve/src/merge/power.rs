//! The first phase: power events and their conflicted ancestors, in reverse topological power
//! order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use hashbrown::hash_map::Entry;
use hashbrown::{HashMap, HashSet};
use roomstate_event::EventId;
use roomstate_rules::{Key, Power, sender_power};
use smallvec::SmallVec;

use super::replay::{Base, Written, replay};
use crate::tracer::{Rank, Tracer};
use crate::world::{consult, find};
use crate::{Event, World};

/// The outcome of the power phase, and all that it read.
#[derive(Debug, Default)]
pub struct PowerPhase {
    events: HashMap<Event, Key>,
    written: Written,
    /// The events of which it asked whether they are in the full conflicted set.
    events_read: HashSet<Event>,
    keys_read: HashSet<Key>,
}

/// What the events of earlier runs were sorted by. It never changes, and is slow to look up.
pub type SortKeys = HashMap<Event, (Reverse<Power>, i64, EventId)>;

/// An event in the graph that is sorted.
struct Vertex {
    event: Event,
    unsorted_auth_events: u32,
    /// How many events were sorted by the time that all its `auth_events` were.
    ready_after: u32,
    citers: SmallVec<[usize; 2]>,
}

impl PowerPhase {
    pub fn run<W: World>(
        world: &mut W,
        base: &Base<W::State>,
        sort_keys: &mut SortKeys,
        tracer: &mut impl Tracer,
    ) -> Result<Self, W::Error> {
        let mut phase = Self::default();
        let graph = graph(world, base.conflict.power_events(), |cited| {
            phase.events_read.insert(cited);
            base.conflict.contains(cited)
        })?;
        let order = sort(world, graph, sort_keys, tracer)?;
        phase.written = replay(world, &order, tracer, |world, key| {
            phase.keys_read.extend(base.unconflicted.map(|_| key));
            base.entry(world, key)
        })?;
        for event in order {
            phase.events.extend(world.key(event)?.map(|key| (event, key)));
        }
        Ok(phase)
    }

    /// Whether it could go otherwise, now that `moved` entered or left the full conflicted set and
    /// the parents changed at `keys`.
    pub fn is_stale<W: World>(
        &self,
        world: &mut W,
        moved: &[(Key, Event)],
        keys: &[Key],
    ) -> Result<bool, W::Error> {
        for (_, event) in moved {
            if self.events_read.contains(event) || world.auth_fields(*event)?.is_power_event() {
                return Ok(true);
            }
        }
        Ok(keys.iter().any(|key| self.keys_read.contains(key)))
    }

    pub fn contains(&self, event: Event) -> bool {
        self.events.contains_key(&event)
    }

    pub fn written(&self) -> &Written {
        &self.written
    }

    /// The state after this phase.
    pub fn entry<W: World>(
        &self,
        world: &mut W,
        base: &Base<W::State>,
        key: Key,
    ) -> Result<Option<Event>, W::Error> {
        match self.written.get(&key) {
            Some(&event) => Ok(Some(event)),
            None => base.entry(world, key),
        }
    }

    /// The keys at which two runs left different entries or took different events.
    pub fn differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Key> + 'a {
        [(self, other), (other, self)].into_iter().flat_map(|(a, b)| {
            let differs =
                |event, key| !b.contains(event) || a.written.get(&key) != b.written.get(&key);
            a.events.iter().filter(move |(event, key)| differs(**event, **key)).map(|(_, key)| *key)
        })
    }
}

/// `events` in reverse topological power order, with those of their auth ancestors that can be
/// reached through events for which `is_conflicted` holds.
pub fn power_order<W: World>(
    world: &mut W,
    events: impl Iterator<Item = Event>,
    is_conflicted: impl FnMut(Event) -> bool,
) -> Result<Vec<Event>, W::Error> {
    let graph = graph(world, events, is_conflicted)?;
    sort(world, graph, &mut SortKeys::new(), &mut ())
}

/// Like Synapse, this follows `auth_events` only through the full conflicted set.
fn graph<W: World>(
    world: &mut W,
    power_events: impl Iterator<Item = Event>,
    mut is_conflicted: impl FnMut(Event) -> bool,
) -> Result<Vec<Vertex>, W::Error> {
    let vertex =
        |event| Vertex { event, unsorted_auth_events: 0, ready_after: 0, citers: SmallVec::new() };
    let mut graph: Vec<_> = power_events.map(vertex).collect();
    let mut places: HashMap<_, _> = graph.iter().map(|vertex| vertex.event).zip(0..).collect();
    let mut next = 0;
    while let Some(&Vertex { event, .. }) = graph.get(next) {
        for cited in world.auth_events(event)? {
            if is_conflicted(cited) {
                let place = *places.entry(cited).or_insert_with(|| {
                    graph.push(vertex(cited));
                    graph.len() - 1
                });
                graph[place].citers.push(next);
                graph[next].unsorted_auth_events += 1;
            }
        }
        next += 1;
    }
    Ok(graph)
}

/// Kahn's algorithm, taking the most powerful sender, then the earliest event, then the least ID.
fn sort<W: World>(
    world: &mut W,
    mut graph: Vec<Vertex>,
    sort_keys: &mut SortKeys,
    tracer: &mut impl Tracer,
) -> Result<Vec<Event>, W::Error> {
    let mut rank = |world: &mut W, event, place| {
        let (power, timestamp, id) = match sort_keys.entry(event) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => {
                let power = Reverse(power_of_sender(world, event)?);
                new.insert((power, world.timestamp(event)?, world.id(event))).clone()
            }
        };
        Ok(Reverse((power, timestamp, id, place)))
    };
    let mut ready = BinaryHeap::new();
    for (place, vertex) in graph.iter().enumerate().filter(|(_, v)| v.unsorted_auth_events == 0) {
        ready.push(rank(world, vertex.event, place)?);
    }
    let mut order = Vec::with_capacity(graph.len());
    while let Some(Reverse((Reverse(sender), .., place))) = ready.pop() {
        let Vertex { event, ready_after, .. } = graph[place];
        order.push(event);
        tracer.ordered(event, Rank::Power { sender, ready_after: ready_after as usize });
        for citer in std::mem::take(&mut graph[place].citers) {
            graph[citer].unsorted_auth_events -= 1;
            if graph[citer].unsorted_auth_events == 0 {
                graph[citer].ready_after = order.len() as u32;
                ready.push(rank(world, graph[citer].event, citer)?);
            }
        }
    }
    Ok(order)
}

fn power_of_sender<W: World>(world: &mut W, event: Event) -> Result<Power, W::Error> {
    let (version, auth_fields, auth) =
        (world.version(), world.auth_fields(event)?, world.auth_events(event)?);
    let lookup = |world: &mut W, key| find(world, &auth, key);
    consult(world, lookup, |mut auth| sender_power(version, &auth_fields, &mut auth))
}
