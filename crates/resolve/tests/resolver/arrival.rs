//! The same events give the same seals, however they arrive and whatever happens in between.

use std::collections::{BTreeSet, HashMap, HashSet};

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use roomstate_event::{EventId, Pdu};
use roomstate_room::{Algorithm, Answer, HistoryError, Inserted, Room, RoomError};

use roomstate_testkit::compare::{TestRoom, resolved, room_of};

#[derive(Clone, Copy, Debug)]
enum Order {
    /// As they were written, with no reuse of work between merges.
    WithoutReuse,
    /// Shuffled, and every merge is a dense one.
    Dense,
    Reversed,
    Shuffled,
    /// Ancestors first, but now one fork runs ahead and now another.
    ForksInTurn,
    /// A few of the events that others cite as `auth_events` come after all the rest.
    LateAuthEvents,
}

/// `expected` has taken `events` as they are ordered, ancestors first.
pub fn assert_order_is_irrelevant(seed: u64, events: &[Pdu], expected: &mut TestRoom) {
    use Order::*;
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    for order in [WithoutReuse, Dense, Reversed, Shuffled, ForksInTurn, LateAuthEvents] {
        let mut delivery = Delivery {
            name: format!("seed {seed}, {order:?}"),
            room: room_of(&events[..1]),
            algorithm: match order {
                WithoutReuse => Algorithm::Generic,
                Dense => Algorithm::Dense,
                _ => Algorithm::Cheapest,
            },
            arrived: HashMap::from([(events[0].id(), &events[0])]),
            expected,
        };
        delivery.room.set_algorithm(delivery.algorithm);
        let arranged = order.arrange(&events[1..], &mut rng);
        for (count, event) in arranged.iter().enumerate() {
            delivery.deliver(event, &mut rng);
            if rng.random_ratio(3, events.len() as u32) {
                delivery = delivery.restarted();
            }
            if rng.random_ratio(20.min(events.len() as u32), events.len() as u32) {
                delivery.ask_about(arranged[..=count].choose(&mut rng).unwrap());
            }
        }
        delivery.assert_complete(events);
        delivery.restarted().assert_complete(events);
    }
}

impl Order {
    fn arrange<'a>(self, events: &'a [Pdu], rng: &mut impl Rng) -> Vec<&'a Pdu> {
        let mut events = Vec::from_iter(events);
        match self {
            Order::WithoutReuse => {}
            Order::Reversed => events.reverse(),
            Order::Shuffled | Order::Dense => events.shuffle(rng),
            Order::ForksInTurn => {
                let mut times = HashMap::<EventId, u64>::new();
                for event in &events {
                    let ready = parents(event).filter_map(|parent| times.get(&parent)).max();
                    let delay = *[1, 1, 1, 10, 1000].choose(rng).unwrap();
                    times.insert(event.id(), ready.unwrap_or(&0) + delay);
                }
                events.sort_by_key(|event| times[&event.id()]);
            }
            Order::LateAuthEvents => {
                let cited: BTreeSet<_> = events.iter().flat_map(|e| e.auth_events()).collect();
                let cited = Vec::from_iter(cited);
                let late: Vec<_> = cited.choose_multiple(rng, 3).map(|id| **id).collect();
                events.sort_by_key(|event| late.contains(&event.id()));
            }
        }
        events
    }
}

fn parents(event: &Pdu) -> impl Iterator<Item = EventId> {
    event.prev_events().iter().chain(event.auth_events()).copied()
}

struct Delivery<'a> {
    name: String,
    room: TestRoom,
    algorithm: Algorithm,
    arrived: HashMap<EventId, &'a Pdu>,
    expected: &'a mut TestRoom,
}

impl<'a> Delivery<'a> {
    /// Sometimes twice, and sometimes with a redacted copy before or after.
    fn deliver(&mut self, event: &'a Pdu, rng: &mut impl Rng) {
        let copies = match rng.random_range(0..10) {
            0 => vec![event.clone(), event.clone()],
            1 => vec![event.redacted(), event.clone()],
            2 => vec![event.clone(), event.redacted()],
            _ => vec![event.clone()],
        };
        for copy in copies {
            let outcome = self.room.insert(&copy);
            if copy.needs_whole() && !copy.is_whole() {
                assert!(matches!(outcome, Err(RoomError::Refused(HistoryError::NeedsWhole))));
            } else {
                let repeated = self.arrived.insert(event.id(), event).is_some();
                assert_eq!(outcome.unwrap() == Inserted::Duplicate, repeated, "{}", self.name);
            }
        }
    }

    fn restarted(mut self) -> Self {
        self.room = Room::restore(self.room.into_log()).unwrap();
        self.room.set_algorithm(self.algorithm);
        self
    }

    /// An answer along the way is the final one, or names exactly what is missing.
    fn ask_about(&mut self, event: &Pdu) {
        let missing = self.missing_ancestors(event);
        let expected = match missing.is_empty() {
            true => self.expected.answer(&event.id()).unwrap(),
            false => Answer::Waiting { missing: missing.into_iter().take(64).collect() },
        };
        assert_eq!(self.room.answer(&event.id()).unwrap(), expected, "{}", self.name);

        // A query makes states and fills caches, which later events must not trip over.
        let heads = self.room.heads();
        let [ours, theirs] = [&mut self.room, self.expected].map(|room| {
            let current = room.state_after(&heads).unwrap();
            room.state_hash(current)
        });
        assert_eq!(ours, theirs, "{}", self.name);
    }

    fn missing_ancestors(&self, event: &Pdu) -> BTreeSet<EventId> {
        let (mut seen, mut stack) = (HashSet::new(), vec![event.id()]);
        while let Some(id) = stack.pop() {
            let parents = self.arrived.get(&id).into_iter().flat_map(|event| parents(event));
            stack.extend(parents.filter(|parent| seen.insert(*parent)));
        }
        seen.into_iter().filter(|id| !self.arrived.contains_key(id)).collect()
    }

    fn assert_complete(&mut self, events: &[Pdu]) {
        let Self { name, room, expected, .. } = self;
        assert_eq!((room.len(), room.waiting_len()), (events.len(), 0), "{name}");
        assert_eq!(room.missing(1), [], "{name}");
        assert_eq!(room.heads(), expected.heads(), "{name}");
        for (number, event) in events.iter().enumerate().rev() {
            let answer = resolved(expected, &event.id());
            assert_eq!(resolved(room, &event.id()), answer, "{name}, event {number}");
            // The answer was written down long ago. The state behind it must still be the same.
            let state = room.state_before(&event.id()).unwrap();
            assert_eq!(room.state_hash(state), answer.state_hash, "{name}, event {number}");
            let copy = room.event(&event.id()).unwrap().unwrap();
            assert_eq!(copy.to_json(), event.to_json(), "{name}, event {number}");
        }
    }
}
