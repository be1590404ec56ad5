//! Every decision that roomstate servers make about each other, without I/O, a clock or tokio.
//!
//! A part that has timers is a state machine, which its driver calls in three ways:
//!
//! - `handle(now, input)` tells it what has happened, a timeout included.
//! - `poll_action()` takes the next thing that it wants done, such as a request to send.
//! - `poll_timeout()` says when it next wants to be called if nothing happens.
//!
//! The other parts are plain functions and tables. All of them take their durations from
//! [`Timers`], and their random numbers from a [`Random`] that the driver has seeded.

pub mod admission;
pub mod allowance;
mod backoff;
pub mod budget;
pub mod delivery;
pub mod feed;
pub mod hearing;
pub mod history_streams;
pub mod join;
pub mod keys;
pub mod lost_names;
pub mod merges;
pub mod parents;
pub mod queue;
pub mod readiness;
pub mod replicas;
pub mod residents;
pub mod sources;
pub mod sync;
mod time;
pub mod timers;
pub mod witness;

pub use backoff::Backoff;
pub use time::{Now, Time};
pub use timers::Timers;

/// The source of a state machine's random choices. The same seed gives the same choices.
pub type Random = rand_chacha::ChaCha8Rng;

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
