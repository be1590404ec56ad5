//! The feed, by which a member takes part in a room without holding its history.
//!
//! `docs/protocol/members.md` has the whole picture. The [`publisher`] is the resident's side, and the
//! [`follower`] is the member's. A [`quiet`] room needs neither.

mod ancestry;
pub mod feeder;
pub mod follower;
mod holders;
pub mod lead;
pub mod list;
pub mod publisher;
pub mod quiet;
mod recency;
mod roster;
pub mod updates;
pub mod view;
pub mod wire;

pub use ancestry::AncestorCache;
pub use holders::BanHolders;
pub use recency::{Hold, Move, Recency};
