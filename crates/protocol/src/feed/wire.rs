//! What members and residents say to each other. `docs/protocol/members.md` lists the endpoints.

use roomstate_certificate::{Seals, SealsSignature, StatementSignature, frame};
use roomstate_event::codec::{DecodeError, Reader, Write};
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

/// The size of the largest [`Message`].
const MAX_MESSAGE_BYTES: usize = frame::MAX_BYTES + (64 << 10);
const LENGTH_BYTES: usize = 4;
const UPDATE: u8 = 0;
const UNMERGED: u8 = 1;
const TOO_FEW_WITNESSES: u8 = 2;
const REST_WHEN_QUIET: u8 = 3;
const HAS_POLICY: u8 = 4;

/// The body of `POST …/feed`. The response is a stream of [`Message`]s.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscription {
    /// The member's latest join. A resident that lacks it cannot tell whether the member may read.
    pub join: EventId,
    /// The heads that the member has. The first frame brings what they do not lead to.
    pub held: Vec<EventId>,
    /// The member's witnesses.
    pub witnesses: Vec<ServerName>,
    /// How many of them must sign.
    pub threshold: usize,
    /// Up to when, in milliseconds since 1970, an earlier feed has brought the unmerged events. Without
    /// it, that is the time of the join.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since_ms: Option<i64>,
    /// Whether the member understands [`Message::RestWhenQuiet`].
    #[serde(default)]
    pub can_rest: bool,
    /// Whether it understands [`Message::HasPolicy`].
    #[serde(default)]
    pub follows_policy: bool,
}

/// One piece of a feed. Its length is little-endian, and a heartbeat is empty.
///
/// ```text
/// message  = length[4]  (0 list(signature) update | 1 list(signature) unmerged | 2 | 3 | 4)?
/// update   = bytes(certificate)  bytes(frame)  varint(unmerged)?     absent if 0
/// unmerged = seals  bytes(frame)
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// The resident is still there.
    Heartbeat,
    /// New heads, with the signatures of this member's witnesses.
    Update(Vec<StatementSignature>, Update),
    /// Events that the heads of the update before do not lead to, with the same witnesses' signatures.
    Unmerged(Vec<SealsSignature>, Unmerged),
    /// No update will come, because too few of the member's witnesses have a user in the room.
    TooFewWitnesses,
    /// The resident unloads idle rooms, so the member should close this feed when the room is [quiet](super::quiet).
    RestWhenQuiet,
    /// The room has an entry that names a policy server, or once did. Nothing proves it.
    HasPolicy,
}

/// The part of a message that is the same for all members that had the same heads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    /// A certificate whose one anchor is the new heads. It lacks the witnesses' signatures.
    pub certificate: Vec<u8>,
    /// The events that the new heads lead to and the old ones did not, or the newest of them.
    pub frame: Vec<u8>,
    /// How many of the feeder's forward extremities the heads leave out. Nothing proves it.
    pub unmerged: usize,
}

/// New events that nobody has merged yet. They come again when the heads lead to them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unmerged {
    /// The unmerged events that the witnesses were asked about.
    pub seals: Seals,
    /// Those that they have signed and their ancestors, as far as the member lacks them.
    pub frame: Vec<u8>,
}

/// Cuts a feed's bytes into messages.
#[derive(Default)]
pub struct Messages {
    buffer: Vec<u8>,
}

/// The body of `POST …/page`. The response is a frame of old events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PageRequest {
    /// The newest events that are wanted. Their ancestors follow.
    pub from: Vec<EventId>,
    /// Events that are not wanted, nor are their ancestors.
    pub held: Vec<EventId>,
    /// The member's heads, under whose state the page proves who is banned.
    pub heads: Vec<EventId>,
    /// The most events that are wanted.
    pub limit: usize,
}

/// The body of `POST …/ancestry`, which a member asks its witnesses. The response is a list with one
/// boolean for each of `events`: whether it is one of `of`, or an ancestor of one by `prev_events`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AncestryRequest {
    /// Up to [`MAX_PAGE_STARTS`] events.
    pub events: Vec<EventId>,
    /// The events that may descend from them.
    pub of: Vec<EventId>,
    /// Then `of` is one membership or power-levels event that takes a right from each of the `events`.
    /// The question is about the first event that took it, of the unbroken line which ends in that one.
    #[serde(default)]
    pub of_first_loss: bool,
}

/// The most events in one [`ShownRequest`] or [`UnapprovedRequest`].
pub const MAX_JUDGED: usize = 128;

/// The body of `POST …/shown`, which a member asks its witnesses. The response is a list with
/// one [`Shown`] for each of `events`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShownRequest {
    /// Accepted messages and redactions.
    pub events: Vec<EventId>,
    /// The member's heads, and after a removal the last events that it may read. The state after all of them decides.
    pub heads: Vec<EventId>,
}

/// Whether a state lets a message be shown, and what that may erase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shown {
    /// It evades its sender's removal or a mute.
    No,
    /// It is shown, and erases nothing.
    Yes,
    /// It is shown, and erases its target if that is from the same server.
    RedactsOwn,
    /// It is shown, and erases its target.
    RedactsAny,
}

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

impl Message {
    /// The bytes of a heartbeat.
    pub const HEARTBEAT: [u8; LENGTH_BYTES] = [0; LENGTH_BYTES];

    /// What precedes an encoded update of this length in one member's feed.
    pub fn header<'a>(
        signatures: impl ExactSizeIterator<Item = &'a StatementSignature>,
        update_bytes: usize,
    ) -> Vec<u8> {
        header(UPDATE, signatures, StatementSignature::write, update_bytes)
    }

    /// The same for [`Unmerged`] events.
    pub fn unmerged_header<'a>(
        signatures: impl ExactSizeIterator<Item = &'a SealsSignature>,
        unmerged_bytes: usize,
    ) -> Vec<u8> {
        header(UNMERGED, signatures, SealsSignature::write, unmerged_bytes)
    }

    /// Its encoding. A feeder sends the header and the rest apart, as members share the rest.
    pub fn to_bytes(&self) -> Vec<u8> {
        match self {
            Self::Heartbeat => Self::HEARTBEAT.into(),
            Self::TooFewWitnesses => [&1_u32.to_le_bytes()[..], &[TOO_FEW_WITNESSES]].concat(),
            Self::RestWhenQuiet => [&1_u32.to_le_bytes()[..], &[REST_WHEN_QUIET]].concat(),
            Self::HasPolicy => [&1_u32.to_le_bytes()[..], &[HAS_POLICY]].concat(),
            Self::Update(signatures, update) => {
                let rest = update.to_bytes();
                [Self::header(signatures.iter(), rest.len()), rest].concat()
            }
            Self::Unmerged(signatures, unmerged) => {
                let rest = unmerged.to_bytes();
                [Self::unmerged_header(signatures.iter(), rest.len()), rest].concat()
            }
        }
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let Some((kind, bytes)) = bytes.split_first() else { return Ok(Self::Heartbeat) };
        let input = &mut Reader::new(bytes);
        let message = match *kind {
            UPDATE => Self::Update(
                read_signatures(input, StatementSignature::read)?,
                Update {
                    certificate: input.bytes()?.into(),
                    frame: input.bytes()?.into(),
                    unmerged: if input.is_empty() { 0 } else { input.varint()? as usize },
                },
            ),
            UNMERGED => Self::Unmerged(
                read_signatures(input, SealsSignature::read)?,
                Unmerged { seals: Seals::read(input)?, frame: input.bytes()?.into() },
            ),
            TOO_FEW_WITNESSES => Self::TooFewWitnesses,
            REST_WHEN_QUIET => Self::RestWhenQuiet,
            HAS_POLICY => Self::HasPolicy,
            _ => return Err(DecodeError("a message of the feed is of no known kind")),
        };
        input.finish().map(|()| message)
    }
}

fn header<'a, S: 'a>(
    kind: u8,
    signatures: impl ExactSizeIterator<Item = &'a S>,
    write: fn(&S, &mut Vec<u8>),
    shared_bytes: usize,
) -> Vec<u8> {
    let mut out = [&Message::HEARTBEAT[..], &[kind]].concat();
    out.put_varint(signatures.len() as u64);
    signatures.for_each(|signature| write(signature, &mut out));
    let length = (out.len() - LENGTH_BYTES + shared_bytes) as u32;
    out[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    out
}

fn read_signatures<S>(
    input: &mut Reader,
    read: fn(&mut Reader) -> Result<S, DecodeError>,
) -> Result<Vec<S>, DecodeError> {
    (0..input.count(MAX_WITNESSES)?).map(|_| read(input)).collect()
}

impl Unmerged {
    /// Its encoding, which follows a [header](Message::unmerged_header).
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.seals.write(&mut out);
        out.put_bytes(&self.frame);
        out
    }
}

impl Update {
    /// Its encoding, which follows a [header](Message::header).
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_bytes(&self.certificate);
        out.put_bytes(&self.frame);
        if self.unmerged > 0 {
            out.put_varint(self.unmerged as u64);
        }
        out
    }
}

impl Messages {
    /// Takes the next bytes of the feed.
    pub fn push(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// The next message, or `None` if not all of it has come.
    pub fn pop(&mut self) -> Result<Option<Message>, DecodeError> {
        let Some((length, rest)) = self.buffer.split_first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_MESSAGE_BYTES {
            return Err(DecodeError("a message of the feed is too large"));
        }
        let Some(bytes) = rest.get(..length) else { return Ok(None) };
        let message = Message::from_bytes(bytes)?;
        self.buffer.drain(..LENGTH_BYTES + length);
        Ok(Some(message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_come_out_whole_however_the_stream_is_cut() {
        let update = Update { certificate: vec![1; 300], frame: vec![2; 9], unmerged: 0 };
        let body = update.to_bytes();
        let stream = [Message::header([].iter(), body.len()), body, Message::HEARTBEAT.into()];
        for size in [1, 3, 100, 1000] {
            let (mut messages, mut read) = (Messages::default(), Vec::new());
            for piece in stream.concat().chunks(size) {
                messages.push(piece);
                read.extend(std::iter::from_fn(|| messages.pop().unwrap()));
            }
            assert_eq!(read, [Message::Update(Vec::new(), update.clone()), Message::Heartbeat]);
        }
    }

    #[test]
    fn a_message_that_is_too_large_is_refused_before_it_has_come() {
        let mut messages = Messages::default();
        messages.push(&Message::header([].iter(), MAX_MESSAGE_BYTES));
        assert!(messages.pop().is_err());
    }

    #[test]
    fn every_kind_of_message_is_read_as_it_was_written() {
        let link = roomstate_certificate::Link {
            id: EventId::from_bytes([1; 32]),
            seal: roomstate_certificate::Hash([2; 32]),
        };
        let unmerged = Unmerged {
            seals: Seals { create: EventId::from_bytes([3; 32]), links: vec![link] },
            frame: vec![4; 9],
        };
        let update = Update { certificate: vec![5; 300], frame: vec![6; 9], unmerged: 700 };
        for message in [
            Message::Heartbeat,
            Message::TooFewWitnesses,
            Message::RestWhenQuiet,
            Message::HasPolicy,
            Message::Update(Vec::new(), update),
            Message::Unmerged(Vec::new(), unmerged),
        ] {
            let mut messages = Messages::default();
            messages.push(&message.to_bytes());
            assert_eq!(messages.pop(), Ok(Some(message)));
        }
    }
}
