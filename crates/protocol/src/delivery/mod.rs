//! Delivering events to a *follower*, which is a server that speaks only Matrix.
//!
//! Synapse answers a transaction once its events are in an inbox, and may still drop them from there.
//! So an event stays [`Owed`] until an [`Inquiry`] has found it on the follower. One that the follower
//! keeps dropping may go by a [`carrier`].

pub mod carrier;
mod inquiry;
mod owed;
mod pace;
mod patience;

pub use self::inquiry::{Answer, Finding, Inquiry, Mention, Question, Sent};
pub use self::owed::{Change, Hold, Owed};
pub use self::pace::Pace;
pub use self::patience::Patience;
