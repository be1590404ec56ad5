//! How [checked moves](roomstate_certificate::marks) travel: from a lead to its feeders, and from those to members.
//!
//! | Endpoint | Body | Response |
//! |---|---|---|
//! | `POST …/updates` | [`Subscription`] | a stream of [`Message`]s |
//! | `POST …/marked` | [`MarkedRequest`] | an [`Update`] |
//! | `POST …/events` | [`EventsRequest`] | [`Events`] |

mod messages;
mod seam;

use roomstate_certificate::marks::{Listed, MAX_LISTED, pack_copies, unpack_copies};
use roomstate_certificate::{Hash, Invalid, RoomRef};
use roomstate_event::codec::{DecodeError, Reader, Write};
use roomstate_event::{EventId, Pdu, ServerName};
use serde::{Deserialize, Serialize};

pub use self::messages::{Message, Messages, Shared, Update};
pub use self::seam::{Check, Emitted, MAX_ASKED, Round, RoundId, Wishes};

/// The size of the largest [`Update`], and of the largest [`Events`].
pub const MAX_BYTES: usize = 256 << 10;

/// The body of `POST …/updates`.
///
/// The feeder takes the member to have made each move that it sends, and starts the next one from there. A member
/// that has not made one, or has moved by another feed, subscribes anew. That replaces its earlier feed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscription {
    /// The member's latest join. A resident that lacks it cannot tell whether the member may read.
    pub join: EventId,
    /// The member's [bases](super::view::View::bases), its present heads first. There are at most
    /// [`MAX_BASES`](roomstate_certificate::marks::MAX_BASES).
    pub bases: Vec<Base>,
    /// The member's witnesses.
    pub witnesses: Vec<ServerName>,
    /// How many of them must sign.
    pub threshold: usize,
}

/// Heads that a move may start from.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Base {
    /// The heads, in the order of their IDs.
    pub heads: Vec<EventId>,
    /// The events that the list must have, beside those that make the move safe.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub events: Vec<EventId>,
}

/// The body of `POST …/marked`, by which a member has a resident ask its witnesses. The response is one [`Update`].
/// It has whatever answers have come, which may be too few. A removed server may ask about the heads that it may read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkedRequest {
    /// The question's heads: those after a gap's move, or for pending events the present ones.
    pub heads: Vec<EventId>,
    /// What to list.
    pub subject: Subject,
    /// The member's witnesses.
    pub witnesses: Vec<ServerName>,
    /// How many of them must sign.
    pub threshold: usize,
}

/// What a [`MarkedRequest`] is about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// The next page of a [gap](super::view::Gap). The resident chooses where it begins.
    Page {
        /// The heads before the gap.
        base: Vec<EventId>,
        /// The timestamp and the ID of [`Gap::until`](super::view::Gap::until).
        until: Option<(i64, EventId)>,
    },
    /// [Pending](super::view::Pending) events, under their bases. The resident lists those that it holds, as far
    /// as their copies fit, and the first [`MAX_LISTED`] at most.
    Pending(Vec<Base>),
}

/// The body of `POST …/events`. The response is [`Events`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventsRequest {
    /// Up to [`MAX_LISTED`] events, in this order. Those that the resident lacks, or that the asker may not read,
    /// are left out.
    Ids(Vec<EventId>),
    /// Some events and their ancestors by `prev_events`, each before its parents.
    Ancestors {
        /// Up to [`MAX_PAGE_STARTS`](super::wire::MAX_PAGE_STARTS) events to start from.
        from: Vec<EventId>,
        /// Heads that are not wanted, nor are their ancestors.
        held: Vec<EventId>,
        /// The most events that are wanted.
        limit: usize,
    },
}

/// As many of the wanted events as fit, and [`MAX_LISTED`] at most, each with the hash of the state before it.
/// Nothing proves those hashes, or the signatures.
///
/// ```text
/// events = bytes(copies)  state_hash…
/// ```
#[derive(Clone, Debug, Default)]
pub struct Events(pub Vec<(Pdu, Hash)>);

impl Events {
    /// Its encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_bytes(&pack_copies(&Vec::from_iter(self.0.iter().map(|it| it.0.clone()))));
        self.0.iter().for_each(|(_, state_hash)| out.extend(state_hash.0));
        out
    }

    /// Decodes them, and checks that each is an event of the room.
    pub fn from_bytes(bytes: &[u8], room: &RoomRef) -> Result<Self, Invalid> {
        let mut input = Reader::new(bytes);
        let copies = unpack_copies(input.bytes()?, room)?.into_iter();
        let events: Result<_, DecodeError> =
            copies.map(|it| Ok((it, Hash(input.array()?)))).collect();
        input.finish()?;
        Ok(Self(events?))
    }

    /// The list of a question about them.
    pub fn listed(&self) -> Vec<Listed> {
        let events = self.0.iter().take(MAX_LISTED);
        events
            .map(|(event, state_hash)| Listed { id: event.id(), state_hash: *state_hash })
            .collect()
    }
}
