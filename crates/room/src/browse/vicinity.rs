//! The events around an event.

use std::collections::{BTreeMap, HashSet, VecDeque};

use roomstate_event::{EventId, Pdu};
use roomstate_resolve::History;

use super::Scan;
use crate::{Log, Position, Room, RoomError};

/// The first finds the forks of the ancestors, and the second the other sides of later merges.
const SWEEPS: u8 = 2;
/// So many waiting events are read, to see whether they hang on to the others.
const WAITING_SAMPLE: usize = 128;

/// The events that are fewest `prev_events` edges away from one, in either direction.
///
/// Parents are at hand. Children are found by sweeping over all later events, since one side of a
/// partition arrives long after the other.
#[derive(Debug)]
pub struct Vicinity {
    limit: usize,
    /// By position.
    near: BTreeMap<Position, Near>,
    /// Nothing so far away is taken any more.
    radius: usize,
    sweeps_left: u8,
    /// The next position of the sweep, if one is under way.
    cursor: Option<Position>,
    waiting: Vec<Pdu>,
}

#[derive(Clone, Copy, Debug)]
struct Near {
    distance: usize,
    children: usize,
}

/// An event of a [`Vicinity`].
#[derive(Debug)]
pub struct Spot {
    /// The event.
    pub pdu: Pdu,
    /// Where it is, unless it waits.
    pub position: Option<Position>,
    /// How many resolved events have it among their `prev_events`, near or not.
    pub children: usize,
}

impl Vicinity {
    /// Begins to find `limit` resolved events, and half as many waiting ones. `None` if the event
    /// has not come.
    pub fn of<L: Log>(
        room: &mut Room<L>,
        id: EventId,
        limit: usize,
    ) -> Result<Option<Self>, RoomError> {
        let (near, waiting) = (BTreeMap::new(), Vec::new());
        let mut this =
            Self { limit, near, radius: limit, sweeps_left: SWEEPS, cursor: None, waiting };
        let (mut pending, mut met) = (VecDeque::from([(id, 0)]), HashSet::from([id]));
        while let Some((id, distance)) = pending.pop_front() {
            if let Some(position) = room.position(&id) {
                this.offer(position, distance);
            } else if this.waiting.len() < limit.div_ceil(2)
                && let Some(pdu) = room.event(&id)?
            {
                let parents = pdu.prev_events().iter().filter(|&&parent| met.insert(parent));
                pending.extend(parents.map(|&parent| (parent, distance + 1)));
                this.waiting.push(pdu);
            }
        }
        Ok(Some(this).filter(|it| !it.near.is_empty() || !it.waiting.is_empty()))
    }

    /// The events, once the scan is finished: the resolved ones, ancestors first, and then those
    /// that wait.
    pub fn spots<L: Log>(mut self, room: &mut Room<L>) -> Result<Vec<Spot>, RoomError> {
        self.prune();
        self.add_waiting_descendants(room)?;
        let mut spots = Vec::new();
        for (position, Near { children, .. }) in self.near {
            spots.push(Spot { pdu: room.event_at(position)?, position: Some(position), children });
        }
        for pdu in self.waiting {
            // It may have been resolved between two slices.
            let position = room.position(&pdu.id());
            if spots.iter().all(|spot| spot.pdu.id() != pdu.id()) {
                spots.push(Spot { pdu, position, children: 0 });
            }
        }
        Ok(spots)
    }

    fn add_waiting_descendants<L: Log>(&mut self, room: &mut Room<L>) -> Result<(), RoomError> {
        let mut shown: HashSet<_> = self.near.keys().map(|&it| room.id_at(it)).collect();
        shown.extend(self.waiting.iter().map(Pdu::id));
        let mut sample = Vec::new();
        for id in Vec::from_iter(room.waiting().take(WAITING_SAMPLE)) {
            sample.extend(room.event(&id)?.filter(|_| !shown.contains(&id)));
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

    fn offer(&mut self, position: Position, distance: usize) {
        if distance < self.radius {
            let near = self.near.entry(position).or_insert(Near { distance, children: 0 });
            near.distance = near.distance.min(distance);
        }
        if self.near.len() >= 2 * self.limit {
            self.prune();
        }
    }

    /// Keeps the nearest. Each time the radius shrinks, so a wide DAG cannot keep this busy.
    fn prune(&mut self) {
        let mut order = Vec::from_iter(self.near.iter().map(|(&at, near)| (near.distance, at)));
        order.sort_unstable();
        for &(distance, position) in order.iter().skip(self.limit) {
            self.near.remove(&position);
            self.radius = self.radius.min(distance);
        }
    }

    fn add_ancestors(&mut self, history: &History) {
        let mut below = Position::new(usize::MAX);
        while let Some((&position, &near)) = self.near.range(..below).next_back() {
            for &parent in history.prev_of(position.event()) {
                self.offer(Position::of(parent), near.distance + 1);
            }
            below = position;
        }
    }
}

impl Scan for Vicinity {
    fn advance<L: Log>(&mut self, room: &Room<L>, budget: usize) -> bool {
        let history = &room.dag.history;
        let start = self.cursor.take().unwrap_or_else(|| {
            self.add_ancestors(history);
            self.near.values_mut().for_each(|near| near.children = 0);
            self.near.keys().next().copied().unwrap_or(room.end())
        });
        let end = room.end().min(start + budget);
        let mut newest = self.near.keys().next_back().copied().unwrap_or_default();
        for position in start.until(end) {
            for &parent in history.prev_of(position.event()) {
                if Position::of(parent) <= newest
                    && let Some(near) = self.near.get_mut(&Position::of(parent))
                {
                    near.children += 1;
                    let distance = near.distance + 1;
                    self.offer(position, distance);
                    newest = newest.max(position);
                }
            }
        }
        match end < room.end() {
            true => self.cursor = Some(end),
            false => self.sweeps_left -= 1,
        }
        self.sweeps_left == 0
    }
}
