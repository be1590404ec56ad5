//! State resolution for a homeserver that keeps its own events, verdicts and states: the *host*.
//!
//! A [`Room`] is a cache in memory. The host gives it state events that it has accepted, names
//! states as changes to other states, and asks for their resolution. A resolution then costs its
//! conflict and not the room, because no auth chain is walked and no whole state is compared.
//!
//! ```
//! use roomstate_hosted::{Room, State};
//! # use roomstate_testkit::script::{ALICE, Script};
//! # let version = roomstate_hosted::RoomVersion::V12;
//! # let mut script = Script::new(version);
//! # let before_the_fork: Vec<_> = script.fixture.pdus.iter().map(|pdu| pdu.id()).collect();
//! # let [earlier, later] = [1, 2].map(|_| {
//! #     script.add(script.state(ALICE, "m.room.topic", "", serde_json::json!({})))
//! # });
//! # let (pdus, room_id) = (&script.fixture.pdus, script.fixture.room.room_id());
//! # let json_of = |id| pdus.iter().find(|pdu| pdu.id() == id).unwrap().to_json();
//! let mut room = Room::new(room_id, version);
//!
//! // The room says which auth events it still wants.
//! let mut wanted = [&before_the_fork[..], &[earlier, later]].concat();
//! while let Some(id) = wanted.pop() {
//!     wanted.extend(room.add(id, json_of(id).as_bytes())?);
//! }
//!
//! let base = room.derive(State::EMPTY, &before_the_fork, &[])?;
//! let forks = [room.derive(base, &[earlier], &[])?, room.derive(base, &[later], &[])?];
//! let resolved = room.resolve(&forks)?;
//! assert_eq!(room.get(resolved, "m.room.topic", "")?, Some(later));
//! # Ok::<(), roomstate_hosted::Error>(())
//! ```
//!
//! `examples/ruma.rs` does the same on ruma's types, with the host's state groups.
//!
//! # What the host must do
//!
//! - **Check signatures and judge events itself.** The room takes accepted events only. If a state
//!   or its auth chain holds a rejected one, the host resolves that state by other means.
//! - **Keep another resolver.** The answers are Synapse's, also where Synapse leaves the
//!   specification. Where this crate cannot be sure of that, it returns an [`Error`].
//! - **Drop the room** when it changes a verdict, or when it replaces its copy of an event for which
//!   [`Room::reads_unprotected_content`] holds by the redacted one.
//! - **Drop the room** when [`Room::bytes`] is too much. A room forgets nothing by itself.
//!
//! `prev_events` are never followed, so gaps in the history and partial states are no obstacle.

mod doubts;
mod room;

pub use room::{Difference, Room, State};
pub use roomstate_event::{EventId, RoomVersion};

/// Why a room cannot take an event or make a state. It can still be used for others.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The event has not been added, or it waits for one of its auth events.
    #[error("{0} or part of its auth chain has not been added")]
    Missing(EventId),
    /// The JSON is no valid PDU of the room's version.
    #[error("{0} cannot be read: {1}")]
    Invalid(EventId, roomstate_event::EventError),
    /// The host has accepted an event on which its resolver and this one could differ.
    #[error("{0} is not supported: {1}")]
    Unsupported(EventId, &'static str),
    /// The host has accepted an event that its own `auth_events` do not allow.
    #[error("{0} fails against its auth events, by {1}")]
    NotAuthorised(EventId, roomstate_rules::Rule),
    /// Two events were given for one entry of a state.
    #[error("{0} has the type and state key of another event in the same state")]
    SameKey(EventId),
    /// The state was made by another [`Room`].
    #[error("the state belongs to another room, or to one that was dropped")]
    ForeignState,
    /// The room has as many events or states as can be numbered.
    #[error("the room is full")]
    Full,
}

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
