//! The bounded queue in front of a room.

use std::collections::VecDeque;

/// Every so often the oldest job goes first whatever its priority, so that none starves.
const TURNS_BETWEEN_OLDEST: u64 = 16;

/// Who goes first when a room is busy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Someone is waiting to be let into the room.
    Join,
    /// New events, and questions with short answers.
    Live,
    /// The events that a heal or a restart has left a resident to catch up on.
    Backlog,
    /// Transfers of a whole state or history.
    Bulk,
}

/// One lane for each priority, each with its own bound, so that bulk work cannot crowd out joins.
pub(super) struct Queue<T> {
    lanes: [Lane<T>; 4],
    pushed: u64,
    popped: u64,
}

struct Lane<T> {
    entries: VecDeque<Entry<T>>,
    weight: usize,
}

struct Entry<T> {
    job: T,
    weight: usize,
    ticket: u64,
}

impl<T> Queue<T> {
    pub fn new() -> Self {
        let lanes = std::array::from_fn(|_| Lane { entries: VecDeque::new(), weight: 0 });
        Self { lanes, pushed: 0, popped: 0 }
    }

    /// The weight of all that waits at one priority.
    pub fn weight(&self, priority: Priority) -> usize {
        self.lanes[priority as usize].weight
    }

    pub fn is_empty(&self) -> bool {
        self.next().is_none()
    }

    pub fn push(&mut self, priority: Priority, weight: usize, job: T) {
        let lane = &mut self.lanes[priority as usize];
        lane.entries.push_back(Entry { job, weight, ticket: self.pushed });
        lane.weight += weight;
        self.pushed += 1;
    }

    pub fn pop(&mut self) -> Option<T> {
        self.take(self.next()?)
    }

    /// Like [`pop`](Self::pop), but nothing if it is the turn of this priority or a lower one.
    pub fn pop_above(&mut self, priority: Priority) -> Option<T> {
        self.take(self.next().filter(|next| *next < priority)?)
    }

    fn next(&self) -> Option<Priority> {
        let mut fronts = [Priority::Join, Priority::Live, Priority::Backlog, Priority::Bulk]
            .into_iter()
            .filter_map(|it| Some((self.lanes[it as usize].entries.front()?.ticket, it)));
        let oldest_first = (self.popped + 1).is_multiple_of(TURNS_BETWEEN_OLDEST);
        if oldest_first { fronts.min() } else { fronts.next() }.map(|(_, priority)| priority)
    }

    fn take(&mut self, priority: Priority) -> Option<T> {
        let lane = &mut self.lanes[priority as usize];
        let entry = lane.entries.pop_front()?;
        lane.weight -= entry.weight;
        self.popped += 1;
        Some(entry.job)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joins_go_first_but_bulk_is_not_starved() {
        let mut queue = Queue::new();
        queue.push(Priority::Bulk, 500, "bulk");
        queue.push(Priority::Live, 1, "live");
        (0..100).for_each(|_| queue.push(Priority::Join, 1, "join"));
        assert_eq!(queue.weight(Priority::Bulk), 500);
        let order: Vec<_> = std::iter::from_fn(|| queue.pop()).collect();
        let place = |name| order.iter().position(|job| *job == name);
        assert_eq!((place("join"), place("bulk"), place("live")), (Some(0), Some(15), Some(31)));
        assert_eq!((order.len(), queue.weight(Priority::Bulk)), (102, 0));
    }
}
