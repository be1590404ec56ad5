//! The authorisation rules of Matrix room versions 6 to 12.
//!
//! An event is read once, into [`AuthFields`]: a few words that hold all that the rules need, with
//! every name replaced by a number from [`Names`]. State resolution checks the same event again and
//! again, and never touches a string or JSON to do so.
//!
//! An event is accepted if it passes [`check_auth_events`], then [`check`] against its own
//! `auth_events`, then [`check`] against the state before it. A rejection names its [`Rule`].
//!
//! Rule numbers are those of [room version 12]. Where the specification and Synapse differ, this
//! crate follows Synapse and says so beside the rule. Where Synapse fails with some other error
//! instead of deciding, the event is rejected.
//!
//! The numbers in [`Names`] depend on arrival order. Nothing else here does: not the verdict, not
//! the rule that it names, and not the order in which the state is read.
//!
//! [room version 12]: https://spec.matrix.org/v1.16/rooms/v12/#authorization-rules

mod auth_fields;
mod check;
mod create;
mod json;
mod member;
mod names;
mod patterns;
mod power;
mod power_levels;
mod rule;
mod third_party;
mod view;

pub use auth_fields::{AuthFields, Membership};
pub use check::{AuthEvent, check, check_auth_events, sender_power};
pub use names::{Key, Mark, Names};
pub use patterns::{PackedAuthFields, Patterns};
pub use power::Power;
pub use rule::Rule;
pub use view::AuthState;

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
