//! What members and residents say to each other, beside the [updates](super::updates).

use roomstate_event::json::Raw;
use roomstate_event::{EventId, MAX_PREV_EVENTS, ServerName};
use serde::{Deserialize, Serialize};

/// The most heads that a member's event cites beside its own last event. A feed has no more, unless
/// its feeder cannot merge them.
pub const MAX_CITED_HEADS: usize = MAX_PREV_EVENTS - 1;
/// The most heads that a feed has even then.
pub const MAX_HEADS: usize = crate::witness::MAX_QUESTION_HEADS;
/// The most witnesses that a member may name to its feeder.
pub const MAX_WITNESSES: usize = 16;
/// The most events that a page may start from.
pub const MAX_PAGE_STARTS: usize = 1024;
/// The most entries that one request asks for.
pub const MAX_CHUNKS: usize = 16;
/// The most entries that [`Changes`] names, and the size of that response.
pub const MAX_CHANGES: usize = 1 << 16;
/// See [`MAX_CHANGES`].
pub const MAX_CHANGES_BYTES: usize = 8 << 20;
/// The most events that a member delivers in one request.
pub const MAX_DELIVERED: usize = 64;

/// The most events in one [`UnapprovedRequest`], and that a witness judges in one job.
pub const MAX_JUDGED: usize = 128;

/// The body of `POST …/unapproved`. The response lists the redacted PDUs of those events that need the
/// policy server's signature, and are not known to have it. Nothing proves it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnapprovedRequest {
    /// Events that the member is about to show.
    pub events: Vec<EventId>,
    /// Whether to list those that the present policy server has signed too, so that the member can check that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub with_signed: bool,
}

/// The body of `POST …/joined_user`. The response is a user ID, or null. Nothing proves it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinedUserRequest {
    /// The user is joined in the state after these events.
    pub heads: Vec<EventId>,
    /// The user's server.
    pub server: ServerName,
}

/// The most events that the response to a [`RedactedRequest`] names.
pub const MAX_REDACTED: usize = 1 << 16;

/// The body of `POST …/redacted`. The response lists the redacted state events that the room keeps
/// whole, and may list other redacted ones. Nothing proves it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RedactedRequest {
    /// The resident answers once it has these events, and so all redactions before them.
    pub heads: Vec<EventId>,
}

/// The most events that one [`Sent`] covers.
pub const MAX_SENT: usize = 512;

/// The body of `POST …/sent`, by which a member learns from its witnesses which transaction IDs it has
/// used. The response is [`Sent`].
///
/// It names a place among the asker's own accepted events, which are ordered by their timestamps and
/// then by their IDs. If a witness counts otherwise, as when it has got an older one since, it begins anew.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SentPlace {
    /// How many events lie before the place.
    pub count: usize,
    /// The last of them.
    pub last: Option<EventId>,
}

/// The transactions of the next [`MAX_SENT`] events.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sent {
    /// The hash of each transaction ID, as its event carries it, and that event.
    pub transactions: Vec<(String, EventId)>,
    /// The same for events that carry it where earlier versions put it. A redaction strips that, so
    /// honest witnesses may differ in these. The text is empty for a message that may have had one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub old_transactions: Vec<(String, EventId)>,
    /// The place after those events.
    pub next: SentPlace,
    /// Whether further events follow.
    pub has_more: bool,
}

/// The body of `POST …/records`. The response is a [way](roomstate_certificate::check_way).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordsRequest {
    /// The events whose seals the member trusts.
    pub from: Vec<EventId>,
    /// One of them, or an ancestor.
    pub to: EventId,
}

/// The body of `POST …/chunks`. The response is a list of chunks, each with its length before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChunksRequest {
    /// The state.
    pub at: crate::witness::Question,
    /// The ranges of its trie, each as its bits.
    pub ranges: Vec<String>,
}

/// The body of `POST …/changes`. The response is [`Changes`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangesRequest {
    /// The heads whose state the member holds.
    pub from: Vec<EventId>,
    /// The heads whose state it wants.
    pub to: Vec<EventId>,
}

/// Where two states differ. Nothing proves it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Changes {
    /// The type and the state key of each such entry, unless they are too many.
    pub entries: Option<Vec<(String, String)>>,
}

/// The body of `POST …/banned`. The response is a list of the users who are banned in a state.
/// Nothing proves it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BannedRequest {
    /// Which state.
    pub at: crate::witness::Question,
    /// Only the bans that this user has sent.
    pub sender: Option<String>,
}

/// The body of `POST …/place`, by which a member asks a witness how it stands in the room. It is also
/// that of `POST …/joined`, whose response is a boolean: whether the join's user is in the room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlaceRequest {
    /// The member's latest join. A witness that lacks it does not answer.
    pub join: EventId,
}

/// The response to a [`PlaceRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Place {
    /// The member is in the room, and these residents could feed it.
    Residents(Vec<ServerName>),
    /// It is not, and may read only these events and their ancestors.
    Removed(Vec<EventId>),
}

/// The body of `POST …/deliver`: a member's own events. The response is a [`Receipt`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    /// The PDUs, ancestors first.
    pub events: Vec<Raw>,
    /// How many of them, from the first on, the member cannot take back, because it has acknowledged
    /// or built on them. While it is in the room, those are stored even if they soft-fail.
    #[serde(default)]
    pub committed: usize,
    /// How many of those it may have acknowledged, by default all. The others can still be put off
    /// or refused at a gap.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub acknowledged: Option<usize>,
}

/// What a resident has done with a [`Delivery`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// How many of the events, from the first on, it has resolved and saved.
    pub saved: usize,
    /// Why the rules forbid the next one, if there is one.
    pub refusal: Option<String>,
    /// Whether that event is refused for what it is, and not for the room's current state.
    #[serde(default)]
    pub is_invalid: bool,
}
