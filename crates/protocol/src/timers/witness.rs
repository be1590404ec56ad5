//! Witnessing.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::{millis, secs};

timers! {
    WitnessTimers

    /// A witness that gets a few dozen questions within this time is a popular one, in a storm.
    witness_demand: Duration = secs(120),
    /// A witness rounds the times that it signs down to this, so that one signature serves all the
    /// newcomers that ask about the same parents together.
    freshness_step: Duration = millis(100),
    /// A witness remembers its parents this often. That bounds the walk which finds those times.
    parents_snapshot: Duration = secs(1),
    /// A question waits this long for events that are still on their way to the witness.
    witness_patience: Duration = secs(3),
    /// A waiting question is tried again no more often than these pauses allow. In a heal the room
    /// changes all the time.
    witness_looks: RangeInclusive<Duration> = millis(10)..=millis(160),
    /// Events that gossip has not brought within this time are pulled from the server that the
    /// asker names.
    witness_pull: Duration = millis(300),
    /// An answer of the local API waits this long for witnesses' signatures.
    vouching: Duration = secs(1),
    /// A newcomer waits this long before it has disagreements disputed. By then the slower witnesses
    /// have answered, and the residents that it asks have got its join and let it in.
    dispute_delay: Duration = secs(3),
    /// In a large room, a server that has not answered in a dispute is left alone for this long.
    rest_after_silence: Duration = secs(120),
    /// How long a dispute waits for another one with the same server to end.
    dispute_turn: Duration = secs(20),
    /// A server that takes longer for one round of a dispute counts as silent, which convicts nobody.
    dispute_round: Duration = secs(3),
    /// A dispute ends after this long, so that a slow liar cannot keep its turn.
    dispute: Duration = secs(60),
}
