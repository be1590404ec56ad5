//! The few servers that alone bring far events into a room's present, for as long as one of them is heard.

use crate::{Time, Timers};

/// A room's mergers, as one resident sees them.
#[derive(Debug, Default)]
pub(super) struct Mergers {
    pub names: Vec<String>,
    /// Our own place among them.
    pub rank: Option<usize>,
    /// When an event of one last resolved here.
    pub heard_at: Time,
    /// Since when we have left something to them.
    pub needed_since: Option<Time>,
    pub are_silent: bool,
    /// When the room last worked on a far event.
    pub worked_at: Time,
}

impl Mergers {
    /// Whether other servers' far events wait for a merger to build on them.
    pub fn are_in_charge(&self) -> bool {
        !self.names.is_empty() && !self.are_silent
    }

    pub fn are_followed(&self) -> bool {
        self.are_in_charge() && self.rank.is_none()
    }

    pub fn note_event(&mut self, now: Time) {
        (self.heard_at, self.needed_since, self.are_silent) = (now, None, false);
    }

    /// Says that something waits for them. They are given up if that has lasted too long.
    pub fn note_need(&mut self, now: Time, timers: &Timers) {
        let since = *self.needed_since.get_or_insert(now);
        self.are_silent |= self.rank.is_none() && now.since(since) >= timers.parents.merger_silence;
    }

    /// Whether it is our turn to show that a merger is alive.
    pub fn is_our_turn(&self, now: Time, timers: &Timers) -> bool {
        let pause = |rank| timers.parents.merger_turn * (1 + rank as u32);
        self.rank.is_some_and(|rank| now.since(self.heard_at) >= pause(rank))
    }
}
