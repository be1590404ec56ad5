//! Looking around a room, for a person.
//!
//! Nothing here has an index, since a room that nobody looks at should not pay for one. Each
//! question is a [`Scan`] instead, which gives the room back after every short slice. None of them
//! resolves or hashes anything, or makes a state ready to read.

mod search;
mod seek;
mod vicinity;

pub use self::search::{Filter, Search};
pub use self::seek::{Landmark, Seek};
pub use self::vicinity::{Fold, Spot, Vicinity};
use crate::RoomView;

/// Work on a room that is done in slices. Events may be added between them.
pub trait Scan {
    /// Looks at about `budget` events, and returns whether the scan is finished.
    fn advance(&mut self, room: &impl RoomView, budget: usize) -> bool;
}
