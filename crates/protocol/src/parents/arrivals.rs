//! When the room's recent events arrived.

use std::collections::VecDeque;
use std::time::Duration;

use super::graph::Position;
use crate::Time;

/// Events that arrive this close together share one entry.
const GRAIN: Duration = Duration::from_millis(100);

/// The arrival times of the events that are not yet settled.
#[derive(Debug)]
pub(super) struct Arrivals {
    /// The events before this position arrived long ago, or before the server started.
    pub settled: Position,
    /// When the newest of the settled events arrived, or else when the server started.
    settled_at: Time,
    /// The position after each batch of events, and when its first arrived.
    batches: VecDeque<(Position, Time)>,
}

impl Arrivals {
    pub fn new(now: Time, end: Position) -> Self {
        Self { settled: end, settled_at: now, batches: VecDeque::new() }
    }

    /// Says that the room has grown up to `end`.
    pub fn note(&mut self, now: Time, end: Position) {
        match self.batches.back_mut() {
            Some((last, at)) if now.since(*at) < GRAIN => *last = end,
            _ => self.batches.push_back((end, now)),
        }
    }

    /// Settles the events that arrived at least `age` ago.
    pub fn settle(&mut self, now: Time, age: Duration) {
        while let Some(&(end, at)) = self.batches.front().filter(|(_, at)| now.since(*at) >= age) {
            (self.settled, self.settled_at) = (end, at);
            self.batches.pop_front();
        }
    }

    /// Counts all that is not settled as having arrived just now.
    pub fn renew(&mut self, now: Time) {
        let all = self.batches.back().map(|&(end, _)| (end, now));
        self.batches = all.into_iter().collect();
    }

    /// When an event arrived. For a settled event, it may have been earlier.
    pub fn of(&self, event: Position) -> Time {
        let batch = self.batches.get(self.batches.partition_point(|(end, _)| *end <= event));
        batch.filter(|_| event >= self.settled).map_or(self.settled_at, |(_, at)| *at)
    }
}
