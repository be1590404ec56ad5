//! Every duration that the protocol uses, in one file for each part of it.

use std::ops::RangeInclusive;
use std::time::Duration;

/// Declares a type of timers: each once, with its reason and its default.
macro_rules! timers {
    ($type:ident $($(#[$reason:meta])+ $name:ident: $kind:ty = $default:expr,)*) => {
        /// Timers, each with its reason. A range is the shortest and the longest pause of a
        /// [`Backoff`](crate::Backoff), unless its reason says otherwise.
        #[derive(Clone, Debug)]
        pub struct $type {
            $($(#[$reason])+ pub $name: $kind,)*
        }

        impl $type {
            /// The timers that servers use.
            pub const DEFAULT: Self = Self { $($name: $default,)* };
        }
    };
}

pub mod admission;
pub mod answers;
pub mod author;
pub mod disk;
pub mod feed;
pub mod join;
pub mod keys;
pub mod matrix;
pub mod parents;
pub mod replicas;
pub mod rounds;
pub mod sync;
pub mod witness;

timers! {
    Timers

    /// A server that is too busy for a request tells its sender to come back after this long.
    retry_hint: Duration = secs(1),
    /// A failed request is repeated after these pauses, where no other timer applies.
    retry: RangeInclusive<Duration> = millis(250)..=secs(30),

    /// Keys.
    keys: keys::KeyTimers = keys::KeyTimers::DEFAULT,
    /// Admission and budgets.
    admission: admission::AdmissionTimers = admission::AdmissionTimers::DEFAULT,
    /// Choosing parents.
    parents: parents::ParentTimers = parents::ParentTimers::DEFAULT,
    /// Syncing with other residents.
    sync: sync::SyncTimers = sync::SyncTimers::DEFAULT,
    /// Replicas and readiness.
    replicas: replicas::ReplicaTimers = replicas::ReplicaTimers::DEFAULT,
    /// The verified join.
    join: join::JoinTimers = join::JoinTimers::DEFAULT,
    /// Answers and their certificates.
    answers: answers::AnswerTimers = answers::AnswerTimers::DEFAULT,
    /// Witnessing.
    witness: witness::WitnessTimers = witness::WitnessTimers::DEFAULT,
    /// The feed to members.
    feed: feed::FeedTimers = feed::FeedTimers::DEFAULT,
    /// Shared rounds.
    rounds: rounds::RoundTimers = rounds::RoundTimers::DEFAULT,
    /// Our own users' requests.
    author: author::AuthorTimers = author::AuthorTimers::DEFAULT,
    /// The disk.
    disk: disk::DiskTimers = disk::DiskTimers::DEFAULT,
    /// Servers that speak only Matrix.
    matrix: matrix::MatrixTimers = matrix::MatrixTimers::DEFAULT,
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
