//! One copy of an event.
//!
//! There are three ways in: JSON ([`parse`]), a template, and the packed form ([`pack`]). All end
//! in the same checks ([`limits`]) and the same hashing ([`hashing`]), so they admit the same events.

mod hashing;
mod limits;
mod pack;
mod parse;
mod redaction;
mod signatures;
mod storable;
mod template;

use std::fmt;

use smallvec::SmallVec;

pub use limits::{MAX_AUTH_EVENTS, MAX_EVENT_BYTES, MAX_INPUT_BYTES, MAX_PREV_EVENTS};
pub use pack::PackingContext;
pub use signatures::POLICY_KEY_ID;
pub use template::Template;

use crate::{EventId, RoomVersion, json, server_of};
use signatures::StoredSignature;

const CREATE: &str = "m.room.create";
const HISTORY_VISIBILITY: &str = "m.room.history_visibility";
const JOIN_RULES: &str = "m.room.join_rules";
const MEMBER: &str = "m.room.member";
const POWER_LEVELS: &str = "m.room.power_levels";
const REDACTION: &str = "m.room.redaction";
const THIRD_PARTY_INVITE: &str = "m.room.third_party_invite";

const BARE_MEMBERSHIPS: [&str; 4] = [
    r#"{"membership":"join"}"#,
    r#"{"membership":"leave"}"#,
    r#"{"membership":"ban"}"#,
    r#"{"membership":"invite"}"#,
];

/// One immutable copy of an event, well-formed and within the limits, with its ID computed.
///
/// Copies of one event share the ID. They differ in their signatures, and in being whole or
/// redacted. Having a `Pdu` says nothing about those signatures: call [`verify`](Self::verify).
#[derive(Clone)]
pub struct Pdu {
    id: EventId,
    version: RoomVersion,
    whole: bool,
    hashes: Hashes,
    origin_server_ts: i64,
    depth: u64,
    /// `prev_events`, then `auth_events`.
    edges: Vec<EventId>,
    prev_count: usize,
    /// All the strings below, in one allocation.
    text: String,
    room_id: Span,
    sender: Span,
    event_type: Span,
    state_key: Option<Span>,
    content: Span,
    /// A canonical object of the top-level fields that mean nothing here but are hashed, or empty.
    extra: Span,
    /// In order of server and key ID.
    signatures: SmallVec<[StoredSignature; 1]>,
}

/// An event's `hashes`.
#[derive(Clone, Copy)]
enum Hashes {
    /// The usual form, with this content hash.
    Usual([u8; 32]),
    /// The usual form, with whatever this copy hashes to.
    Implied,
    /// More algorithms, or base64 that is written in another way. The ID covers the spelling.
    Odd(Span),
}

/// A part of [`Pdu::text`].
#[derive(Clone, Copy, Default)]
struct Span {
    start: u32,
    end: u32,
}

/// An event's fields, not yet checked.
struct Fields<'a> {
    version: RoomVersion,
    room_id: &'a str,
    sender: &'a str,
    event_type: &'a str,
    state_key: Option<&'a str>,
    /// Pieces that make the content when they are joined.
    content: &'a [&'a str],
    extra: &'a str,
    prev_events: &'a [EventId],
    auth_events: &'a [EventId],
    origin_server_ts: i64,
    depth: u64,
}

impl Pdu {
    /// The event ID.
    #[inline]
    pub fn id(&self) -> EventId {
        self.id
    }

    /// About how many bytes this copy holds. Its content may be the least of that.
    pub fn size_bytes(&self) -> usize {
        self.text.len() + size_of_val(&self.signatures[..])
    }

    /// The room version that the event was read under.
    #[inline]
    pub fn version(&self) -> RoomVersion {
        self.version
    }

    /// The room ID. That of a version 12 create event is derived from the event ID.
    #[inline]
    pub fn room_id(&self) -> &str {
        self.str(self.room_id)
    }

    /// The sender's user ID.
    #[inline]
    pub fn sender(&self) -> &str {
        self.str(self.sender)
    }

    /// The sender's server.
    #[inline]
    pub fn origin(&self) -> &str {
        server_of(self.sender()).unwrap_or_default()
    }

    /// The `type`.
    #[inline]
    pub fn event_type(&self) -> &str {
        self.str(self.event_type)
    }

    /// The `state_key`, which only state events have.
    #[inline]
    pub fn state_key(&self) -> Option<&str> {
        self.state_key.map(|span| self.str(span))
    }

    /// The `prev_events`, in the order written, each once.
    #[inline]
    pub fn prev_events(&self) -> &[EventId] {
        &self.edges[..self.prev_count]
    }

    /// The `auth_events`, as written: in version 12, without the create event.
    #[inline]
    pub fn auth_events(&self) -> &[EventId] {
        &self.edges[self.prev_count..]
    }

    /// The time that the sender claims, in milliseconds since 1970.
    #[inline]
    pub fn origin_server_ts(&self) -> i64 {
        self.origin_server_ts
    }

    /// The depth that the sender claims.
    #[inline]
    pub fn depth(&self) -> u64 {
        self.depth
    }

    /// The content, an object in canonical JSON. The [`json`] module reads it in place.
    #[inline]
    pub fn content(&self) -> &str {
        self.str(self.content)
    }

    /// A top-level field that the spec does not name, as JSON. Redaction removes it.
    pub fn extra_field(&self, name: &str) -> Option<&str> {
        json::get(self.str(self.extra), name)
    }

    /// Whether it is a sticky event that has not expired at this time. The spec counts from its
    /// arrival if that is earlier than its timestamp. That is not known here, so it then is not sticky.
    pub fn is_sticky_at(&self, now_ms: i64) -> bool {
        const LONGEST_MS: i64 = 3_600_000;
        let duration = self.extra_field("sticky").and_then(|it| json::get(it, "duration_ms"));
        let duration = duration.and_then(json::integer).unwrap_or(0).min(LONGEST_MS);
        (0..duration).contains(&now_ms.saturating_sub(self.origin_server_ts()))
    }

    /// Whether this is an `m.room.create` event with the empty state key.
    #[inline]
    pub fn is_create(&self) -> bool {
        self.event_type() == CREATE && self.state_key() == Some("")
    }

    /// Whether the content hash matches. If it does not, this is the redacted copy.
    #[inline]
    pub fn is_whole(&self) -> bool {
        self.whole
    }

    /// Whether this copy does not count, because it is redacted and the event [needs to be whole](Self::needs_whole).
    pub fn is_too_redacted(&self) -> bool {
        self.needs_whole() && !self.is_whole()
    }

    /// Whether redaction could change a verdict, so that only a whole copy of this event counts.
    pub fn needs_whole(&self) -> bool {
        match self.event_type() {
            POWER_LEVELS | THIRD_PARTY_INVITE => true,
            CREATE => !self.version.updated_redaction(),
            _ => match self.membership() {
                Some(r#""invite""#) => true,
                // A redacted copy does not show whether the join had an authoriser.
                Some(r#""join""#) => {
                    self.version.restricted_joins() && !self.version.redaction_keeps_authoriser()
                }
                _ => false,
            },
        }
    }

    /// The `membership` of a member event, as JSON.
    fn membership(&self) -> Option<&str> {
        if self.event_type() != MEMBER {
            return None;
        }
        match self.usual_membership() {
            Some(redacted) => Some(&redacted[r#"{"membership":"#.len()..redacted.len() - 1]),
            None => json::get(self.content(), "membership"),
        }
    }

    /// What redaction leaves of a member event's content, if that is canonical and holds only a
    /// usual `membership` and a profile. Most of a history is so, and needs no further look.
    fn usual_membership(&self) -> Option<&'static str> {
        let mut rest = self.content().strip_prefix('{')?;
        if let Some(url) = rest.strip_prefix(r#""avatar_url":""#) {
            rest = json::after_plain_string(url)?.strip_prefix(',')?;
        }
        if let Some(name) = rest.strip_prefix(r#""displayname":""#) {
            rest = json::after_plain_string(name)?.strip_prefix(',')?;
        }
        BARE_MEMBERSHIPS.into_iter().find(|bare| bare[1..] == *rest)
    }

    /// Whether this is a create event that takes its room ID from its own ID.
    fn has_derived_room_id(&self) -> bool {
        self.version.room_id_is_create_id() && self.event_type() == CREATE
    }

    /// A copy without an ID yet, with implied hashes and no signatures.
    ///
    /// Callers bound their input by [`MAX_INPUT_BYTES`](limits::MAX_INPUT_BYTES), so spans fit.
    fn assemble(fields: &Fields) -> Self {
        const SPARE_BYTES: usize = 64; // for a signature's names
        let named = [fields.room_id, fields.sender, fields.event_type, fields.extra];
        let pieces = named.iter().chain(&fields.state_key).chain(fields.content);
        let len: usize = pieces.map(|piece| piece.len()).sum();
        let mut text = String::with_capacity(len + SPARE_BYTES);
        Self {
            id: EventId::from_bytes([0; 32]),
            version: fields.version,
            whole: true,
            hashes: Hashes::Implied,
            origin_server_ts: fields.origin_server_ts,
            depth: fields.depth,
            edges: [fields.prev_events, fields.auth_events].concat(),
            prev_count: fields.prev_events.len(),
            room_id: append(&mut text, &[fields.room_id]),
            sender: append(&mut text, &[fields.sender]),
            event_type: append(&mut text, &[fields.event_type]),
            state_key: fields.state_key.map(|state_key| append(&mut text, &[state_key])),
            content: append(&mut text, fields.content),
            extra: append(&mut text, &[fields.extra]),
            text,
            signatures: SmallVec::new(),
        }
    }

    fn set_id(&mut self, id: EventId) {
        self.id = id;
        if self.has_derived_room_id() {
            self.room_id = append(&mut self.text, &[&id.to_room_id()]);
        }
    }

    #[inline]
    fn str(&self, span: Span) -> &str {
        &self.text[span.start as usize..span.end as usize]
    }
}

#[inline]
fn append(text: &mut String, pieces: &[&str]) -> Span {
    let start = text.len() as u32;
    pieces.iter().for_each(|piece| text.push_str(piece));
    Span { start, end: text.len() as u32 }
}

impl From<&Pdu> for json::Raw {
    fn from(event: &Pdu) -> Self {
        Self::trusted(event.to_json())
    }
}

/// Equal copies have the same JSON.
impl PartialEq for Pdu {
    fn eq(&self, other: &Self) -> bool {
        (self.id, self.version, self.whole) == (other.id, other.version, other.whole)
            && self.signatures().eq(other.signatures())
    }
}

impl Eq for Pdu {}

impl fmt::Debug for Pdu {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.id, self.to_json())
    }
}
