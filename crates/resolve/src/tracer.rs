//! The verdict and the merge tell a [`Tracer`] of every read and decision. Ordinarily that is `()`,
//! and the calls compile to nothing.

use roomstate_rules::{Key, Power, Rule};

use crate::Event;

/// Listens to the resolver.
pub(crate) trait Tracer {
    /// `event` is the next in the order of replay.
    fn ordered(&mut self, _event: Event, _rank: Rank) {}
    /// The rules have looked something up.
    fn read(&mut self, _read: Read) {}
    /// The rules have decided, on what they read since they last did.
    fn decided(&mut self, _verdict: Result<(), Rule>) {}
}

impl Tracer for () {}

/// One look-up by the rules.
#[derive(Clone, Copy, Debug)]
pub struct Read {
    /// The key.
    pub key: Key,
    /// What was found.
    pub entry: Option<Event>,
    /// Whether it was sought among the event's own `auth_events`, and not in a state.
    pub in_auth_events: bool,
}

/// What placed an event in the order of replay. Ties go by timestamp, and then by ID.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Rank {
    /// In the first phase.
    Power {
        /// Its sender's power, according to its `auth_events`. The greater goes first.
        sender: Power,
        /// How many events were in order by the time that all its `auth_events` were.
        ready_after: usize,
    },
    /// In the second phase: its position on the mainline. The lesser goes first.
    Mainline(u32),
}
