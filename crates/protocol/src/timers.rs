//! Every duration that the protocol uses.

use std::ops::RangeInclusive;
use std::time::Duration;

/// Declares each timer once, with its reason and its default.
macro_rules! timers {
    ($($(#[$reason:meta])+ $name:ident: $kind:ty = $default:expr,)*) => {
        /// The protocol's timers, each with its reason. A range is the shortest and the longest
        /// pause of a [`Backoff`](crate::Backoff), unless its reason says otherwise.
        #[derive(Clone, Debug)]
        pub struct Timers {
            $($(#[$reason])+ pub $name: $kind,)*
        }

        impl Timers {
            /// The timers that servers use.
            pub const DEFAULT: Self = Self { $($name: $default,)* };
        }
    };
}

timers! {
    /// A server that is too busy for a request tells its sender to come back after this long.
    retry_hint: Duration = secs(1),
    /// A failed request is repeated after these pauses, where no other timer applies.
    retry: RangeInclusive<Duration> = millis(250)..=secs(30),

    // Keys.

    // Admission and budgets.
    /// A sender may use this much of its future budget at once, which is enough for a heal's backlog.
    budget_burst: Duration = secs(60),
    /// The origin of a merge with ancient parents waits at least this long for its next one.
    shortest_merge_rest: Duration = secs(1),
    /// A job stops taking in events after this long, so that joins get their turn.
    delivery_slice: Duration = millis(10),
    /// A server that was found to be in a room may deliver for this long without another look,
    /// because each look at the present state may cost a merge.
    delivery_permit: Duration = secs(1),
    /// A waiting event that was never acknowledged is forgotten after this long. Its ancestors have
    /// been asked for dozens of times by then.
    unacknowledged_waiting: Duration = secs(600),

    // Choosing parents.

    // Syncing with other residents.

    // Replicas and readiness.

    // The verified join.

    // Answers and their certificates.

    /// A request for the current state waits this long for a resolution of all forward extremities
    /// that is being worked out beside the room. Then it gets the state of the chosen parents.
    whole_state_patience: Duration = secs(2),
    /// A reader that has taken nothing of a `history` certificate for this long gives up its place
    /// to one that has none. TCP's buffers make an honest reader pause for a few seconds.
    history_reader_stall: Duration = secs(10),
    /// Sending a history makes a server ask a room's busiest origins for fresh notes, at most this often.
    note_gathering: Duration = secs(60),

    // Witnessing.
    /// A witness rounds the times that it signs down to this, so that one signature serves all the
    /// newcomers that ask about the same parents together.
    freshness_step: Duration = millis(100),
    /// A witness remembers its parents this often. That bounds the walk which finds those times.
    parents_snapshot: Duration = secs(1),

    // The feed to members.
    /// A resident asks its members' witnesses about new heads no more often than this.
    feed_round: Duration = secs(1),
    /// It asks this often when nothing happens, so that its members never become stale.
    feed_idle_round: Duration = millis(2500),
    /// It asks other witnesses in place of those that have not signed this long into a round.
    feed_hedge: Duration = millis(450),
    /// It sends steps to the members that still lack signatures this long into a round.
    feed_steps: Duration = millis(950),
    /// It leaves a witness that has failed to sign alone for these pauses.
    feed_witness_retry: RangeInclusive<Duration> = secs(1)..=secs(4),
    /// It sends something this often, so that its members can tell silence from a quiet room.
    feed_heartbeat: Duration = millis(300),
    /// A member looks for another feeder when it has heard nothing for this long.
    feed_silence: Duration = secs(1),
    /// A new feed gets this long for its first word, which takes a new connection.
    feed_opening: Duration = millis(1500),
    /// A new feed gets this long for its first proof, which waits for the next round.
    feed_trial: Duration = secs(3),
    /// A member that finds no good feed tries each resident, and asks its witnesses, after these
    /// pauses.
    feed_search: RangeInclusive<Duration> = millis(500)..=secs(10),
    /// A member is stale when its witnesses last called its heads complete this long ago. It then
    /// also holds back state events, since a stale kick can undo a ban.
    member_stale: Duration = secs(5),
    /// A member sends nothing when no heads have been proven to it for this long, since a late
    /// event is an expensive merge for everybody.
    member_read_only: Duration = secs(30),
    /// A member's request goes to the next resident as well when one has not answered in this time.
    member_hedge: Duration = millis(600),
    /// A member gives up on a user's request after this long.
    member_patience: Duration = secs(10),
    /// A member offers its event to another resident after these pauses, until the feed brings it.
    member_offer: RangeInclusive<Duration> = secs(5)..=secs(60),
    /// A member begins to fill gaps in its timeline no more often than this, because anybody can
    /// make one appear by citing an old event.
    member_gap: Duration = secs(2),

    // Servers that speak only Matrix.
}

impl Default for Timers {
    fn default() -> Self {
        Self::DEFAULT
    }
}

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}
