//! What the tests of every crate draw on. It knows no server and no sockets.
//!
//! - Rooms: [`generate`] makes large ones, [`hostile`] and [`partition`] make small ones that try
//!   every rule and merge, and [`script`] writes one by hand. A [`line`](mod@line) has gaps.
//!   [`moderation`] adds bans, and messages that evade them, to any room.
//! - Right answers: [`reference`](mod@reference) is a plain resolver, and [`compare`] holds a room against it.
//! - Certificates: [`fixture`] makes honest ones, and [`liar`] and [`tamper`] make false ones.

pub mod compare;
pub mod fixture;
mod forgery;
pub mod generate;
pub mod graph;
pub mod hostile;
pub mod liar;
pub mod line;
pub mod moderation;
pub mod partition;
pub mod reference;
pub mod script;
pub mod tamper;

use rayon::prelude::*;

/// The seeds of a random test. `ROOMSTATE_SOAK=100` gives a hundred times as many.
pub fn seeds(count: u64) -> impl ParallelIterator<Item = u64> {
    let soak = std::env::var("ROOMSTATE_SOAK").map_or(1, |factor| factor.parse().unwrap());
    (0..count * soak).into_par_iter()
}

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
