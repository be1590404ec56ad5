//! Finding out what a room would make of some events, without taking them in.

use hashbrown::HashSet;
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{Event, Fork, Past, World};

use crate::{Log, Room, RoomError};

/// A copy of a room's history, in which events can be tried on any thread. It has no log and no seals.
#[derive(Debug)]
pub struct Trial {
    fork: Fork,
    /// How many events the room had.
    copied: usize,
}

impl Trial {
    /// Copies the history, which takes about as much memory as the room has without its tries.
    pub fn of<L: Log>(room: &Room<L>) -> Self {
        Self { fork: Fork::of(&room.dag.history), copied: room.len() }
    }

    /// Adds an event unless it is here already. If it lacks an ancestor, that is returned instead.
    pub fn add(&mut self, event: &Pdu) -> Result<Option<EventId>, RoomError> {
        self.fork.check_copy(event)?;
        match self.fork.find_edges(event) {
            Err(missing) => return Ok(Some(missing)),
            Ok(_) if self.fork.find(&event.id()).is_some() => {}
            Ok(edges) => _ = self.fork.add(event, edges.auth, Past::Parents(edges.prev))?,
        }
        Ok(None)
    }

    /// Whether an event is here, and accepted.
    pub fn is_accepted(&self, id: &EventId) -> bool {
        self.fork.find(id).is_some_and(|event| self.fork.verdict(event).is_ok())
    }

    /// Those of the events and their ancestors that the room did not have, ancestors first.
    pub fn added_for(&self, ids: &[EventId]) -> Vec<EventId> {
        let mut unvisited = Vec::from_iter(ids.iter().filter_map(|id| self.fork.find(id)));
        let mut found = HashSet::new();
        while let Some(event) = unvisited.pop() {
            if event.index() >= self.copied && found.insert(event) {
                unvisited.extend(self.fork.edges(event).iter());
            }
        }
        let added = (self.copied..self.fork.len()).map(Event::from_index);
        added.filter(|event| found.contains(event)).map(|event| self.fork.id(event)).collect()
    }
}
