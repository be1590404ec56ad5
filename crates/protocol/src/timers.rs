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

    // Choosing parents.

    // Syncing with other residents.

    // Replicas and readiness.

    // The verified join.

    // Witnessing.
    /// A witness rounds the times that it signs down to this, so that one signature serves all the
    /// newcomers that ask about the same parents together.
    freshness_step: Duration = millis(100),
    /// A witness remembers its parents this often. That bounds the walk which finds those times.
    parents_snapshot: Duration = secs(1),

    // The feed to members.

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
