//! The feed, by which a member takes part in a room without holding its history.
//!
//! `docs/protocol/members.md` has the whole picture. A [`lead`] proposes moves, a [`feeder`] passes them on, and the
//! [`follower`] is the member's side. A [`quiet`] room needs none of them.

mod ancestry;
mod course;
pub mod feeder;
pub mod follower;
pub mod lead;
pub mod list;
mod pursuit;
pub mod quiet;
mod recency;
mod roster;
pub mod tree;
pub mod updates;
pub mod view;
pub mod wire;

pub use ancestry::AncestorCache;
pub use course::Course;
pub use pursuit::{Attempt, Fruit, Pursuit};
pub use recency::{Hold, Recency};
