//! The packed form of an event. Every copy has exactly one, given its [`KeyHint`]s.
//!
//! ```text
//! byte     bits 0-3 the type's index in TYPES, or 15; bits 4-5 the state key's form;
//!          bit 6 redacted; bit 7 odd (see below)
//! byte     bits 0-2 and 4-7: how the content starts and ends, as indices in STARTS and ENDS;
//!          bit 3 hinted (see below)
//! str      sender
//! str      type, unless it is in TYPES
//! str      state key, unless it is absent, empty or the sender
//! str      the rest of the content
//! varint   origin_server_ts, zigzag
//! varint   depth
//! str str  if odd: the extra top-level fields and the unusual `hashes`; one of them may be empty
//! 32 bytes the content hash, if the copy is redacted and its `hashes` are usual
//! varint   the number of signatures, and for each in order:
//!            varint   twice the length of the key ID after `ed25519:`, plus 1 if not the origin's
//!            bytes    that part of the key ID
//!            str      the server, unless it is the origin
//!            64 bytes the signature
//! 4 bytes  for each signature, if hinted: the start of the key that verified it, or zeros
//! ```

use smallvec::SmallVec;

use super::limits::{MAX_INPUT_BYTES, MAX_SIGNER_BYTES};
use super::parse::is_extra;
use super::{
    CREATE, Fields, HISTORY_VISIBILITY, Hashes, JOIN_RULES, MAX_AUTH_EVENTS, MAX_EVENT_BYTES,
    MAX_PREV_EVENTS, MEMBER, POWER_LEVELS, Pdu, REDACTION, THIRD_PARTY_INVITE,
};
use crate::codec::{DecodeError, Reader, Write};
use crate::keys::KEY_ID_PREFIX;
use crate::{EventId, KeyHint, RoomVersion, json, server_of};

const TYPES: [&str; 15] = [
    MEMBER,
    "m.room.message",
    "m.room.encrypted",
    "m.reaction",
    CREATE,
    POWER_LEVELS,
    JOIN_RULES,
    HISTORY_VISIBILITY,
    REDACTION,
    THIRD_PARTY_INVITE,
    "m.room.name",
    "m.room.topic",
    "m.room.avatar",
    "m.room.canonical_alias",
    "m.room.server_acl",
];

/// How contents start. The first that fits is used, and the last fits all.
const STARTS: [&str; 6] = [
    r#"{"displayname":""#,
    r#"{"avatar_url":"mxc://"#,
    r#"{"join_authorised_via_users_server":"@"#,
    r#"{"body":""#,
    r#"{"algorithm":"m.megolm.v1.aes-sha2","ciphertext":""#,
    "{",
];

/// How contents end, likewise.
const ENDS: [&str; 9] = [
    r#"","membership":"join"}"#,
    r#""membership":"join"}"#,
    r#"","membership":"leave"}"#,
    r#""membership":"leave"}"#,
    r#""membership":"invite"}"#,
    r#""membership":"ban"}"#,
    r#""membership":"knock"}"#,
    r#"","msgtype":"m.text"}"#,
    "}",
];

const TYPE_BITS: u8 = 0x0f;
const STATE_KEY_BITS: u8 = 0x30;
const NO_STATE_KEY: u8 = 0x00;
const EMPTY_STATE_KEY: u8 = 0x10;
const SENDER_STATE_KEY: u8 = 0x20;
const OTHER_STATE_KEY: u8 = 0x30;
const REDACTED: u8 = 0x40;
const ODD: u8 = 0x80;
const START_BITS: u8 = 0x07;
const HINTED: u8 = 0x08;

const NOT_CANONICAL: DecodeError = DecodeError("an event is not packed in its one proper way");

/// What the reader of a stream of events knows before the next one, which can then be shorter.
#[derive(Clone, Copy, Debug)]
pub struct PackingContext<'a> {
    /// The event's sender, if the stream has named it in some other way. It is then left out.
    pub sender: Option<&'a str>,
    /// The event's `origin_server_ts` is packed as its difference from this.
    pub origin_server_ts: i64,
    /// The event's `depth` is packed as its difference from this, in zigzag.
    pub depth: u64,
}

impl Pdu {
    /// Packs the edges and the body: all but the room's ID and version.
    pub fn pack(&self, out: &mut Vec<u8>) {
        for ids in [self.prev_events(), self.auth_events()] {
            out.put_varint(ids.len() as u64);
            ids.iter().for_each(|id| out.extend_from_slice(id.as_bytes()));
        }
        self.pack_body(out);
    }

    /// Reads what [`pack`](Self::pack) writes, with the checks of [`unpack_body`](Self::unpack_body).
    pub fn unpack(
        input: &mut Reader,
        version: RoomVersion,
        room_id: &str,
    ) -> Result<Pdu, DecodeError> {
        let prev_events = read_ids(input, MAX_PREV_EVENTS)?;
        let auth_events = read_ids(input, MAX_AUTH_EVENTS)?;
        Self::unpack_body(input, version, room_id, &prev_events, &auth_events)
    }

    /// Like [`unpack`](Self::unpack), for what we packed ourselves and have kept under a checksum.
    /// As with [`parse_stored`](Self::parse_stored), it may be of any size.
    pub fn unpack_own(
        input: &mut Reader,
        version: RoomVersion,
        room_id: &str,
    ) -> Result<Pdu, DecodeError> {
        let parents = [read_ids(input, MAX_PREV_EVENTS)?, read_ids(input, MAX_AUTH_EVENTS)?];
        let (mut event, header) =
            Self::read_body(input, None, version, room_id, [&parents[0], &parents[1]])?;
        event.check_unpacked(header, Self::identify)?;
        Ok(event.fit_to_hand_out())
    }

    /// Packs all but the room's ID and version, `prev_events` and `auth_events`. Whoever holds
    /// many events can say those more briefly.
    pub fn pack_body(&self, out: &mut Vec<u8>) {
        self.write_body(out, None);
    }

    /// Like [`pack_body`](Self::pack_body), for an event of a stream.
    pub fn pack_body_in(&self, out: &mut Vec<u8>, context: PackingContext) {
        self.write_body(out, Some(context));
    }

    fn write_body(&self, out: &mut Vec<u8>, context: Option<PackingContext>) {
        let [form, affixes] = self.header();
        out.extend_from_slice(&[form, affixes]);
        if context.and_then(|context| context.sender).is_none() {
            out.put_str(self.sender());
        }
        if form & TYPE_BITS == TYPE_BITS {
            out.put_str(self.event_type());
        }
        if form & STATE_KEY_BITS == OTHER_STATE_KEY {
            out.put_str(self.state_key().unwrap_or_default());
        }
        out.put_str(split_content(self.content()).1);
        let earlier_ts = context.map_or(0, |context| context.origin_server_ts);
        out.put_varint(zigzag(self.origin_server_ts.wrapping_sub(earlier_ts)));
        out.put_varint(
            context.map_or(self.depth, |it| zigzag(self.depth.wrapping_sub(it.depth) as i64)),
        );
        if form & ODD != 0 {
            out.put_str(self.str(self.extra));
            out.put_str(self.odd_hashes());
        }
        if let (false, Hashes::Usual(hash)) = (self.whole, &self.hashes) {
            out.extend_from_slice(hash);
        }
        self.pack_signatures(out);
        if affixes & HINTED != 0 {
            self.signatures().for_each(|signature| out.extend_from_slice(&signature.hint.0));
        }
    }

    /// Reads what [`pack_body`](Self::pack_body) writes, and computes the ID. The bytes may be
    /// hostile: this accepts only copies that [`parse`](Self::parse) could give.
    ///
    /// A version 12 create event ignores `room_id`.
    pub fn unpack_body(
        input: &mut Reader,
        version: RoomVersion,
        room_id: &str,
        prev_events: &[EventId],
        auth_events: &[EventId],
    ) -> Result<Pdu, DecodeError> {
        let parents = [prev_events, auth_events];
        let (mut event, header) = Self::read_body(input, None, version, room_id, parents)?;
        event.check_unpacked(header, Self::identify)?;
        event.check_size()?;
        Ok(event)
    }

    /// Like [`unpack_body`](Self::unpack_body), for what [`pack_body_in`](Self::pack_body_in) writes.
    /// `parents` are the `prev_events` and the `auth_events`.
    ///
    /// A copy that spells out its content hash is taken to be redacted. Its ID is right in any case, and all that such
    /// a lie achieves is that a whole copy does not count as one.
    pub fn unpack_body_in(
        input: &mut Reader,
        context: PackingContext,
        version: RoomVersion,
        room_id: &str,
        parents: [&[EventId]; 2],
    ) -> Result<Pdu, DecodeError> {
        let (mut event, header) = Self::read_body(input, Some(context), version, room_id, parents)?;
        let has_hash = matches!(event.hashes, Hashes::Usual(_));
        event.check_unpacked(
            header,
            if has_hash { Self::identify_redacted } else { Self::identify },
        )?;
        event.check_size()?;
        Ok(event)
    }

    fn check_unpacked(
        &mut self,
        header: [u8; 2],
        identify: fn(&mut Self) -> bool,
    ) -> Result<(), DecodeError> {
        self.check_fields()?;
        // The header says whether the copy is whole, so it is compared once that is known.
        if !(self.has_canonical_json() && identify(self) && self.header() == header) {
            return Err(NOT_CANONICAL);
        }
        Ok(())
    }

    /// Like [`unpack_body`](Self::unpack_body), but takes the ID and the bytes on trust. It is only
    /// for what we packed ourselves and have kept under a checksum.
    pub fn unpack_stored(
        input: &mut Reader,
        version: RoomVersion,
        room_id: &str,
        prev_events: &[EventId],
        auth_events: &[EventId],
        id: EventId,
    ) -> Result<Pdu, DecodeError> {
        let (mut event, _) =
            Self::read_body(input, None, version, room_id, [prev_events, auth_events])?;
        event.set_id(id);
        Ok(event.fit_to_hand_out())
    }

    /// Earlier releases stored copies with any number of needless signatures, and events of their
    /// own that a signature had made too large. Others can take only the redacted copy of those.
    fn fit_to_hand_out(mut self) -> Pdu {
        self.drop_surplus_signatures(usize::MAX);
        if self.check_size().is_ok() || self.needs_whole() {
            return self;
        }
        Some(self.redacted()).filter(|redacted| redacted.check_size().is_ok()).unwrap_or(self)
    }

    fn header(&self) -> [u8; 2] {
        let known_type = TYPES.iter().position(|known| *known == self.event_type());
        let state_key = match self.state_key() {
            None => NO_STATE_KEY,
            Some("") => EMPTY_STATE_KEY,
            Some(state_key) if state_key == self.sender() => SENDER_STATE_KEY,
            Some(_) => OTHER_STATE_KEY,
        };
        let is_odd = !(self.str(self.extra).is_empty() && self.odd_hashes().is_empty());
        let form = known_type.map_or(TYPE_BITS, |index| index as u8)
            | state_key
            | if self.whole { 0 } else { REDACTED }
            | if is_odd { ODD } else { 0 };
        let is_hinted = self.signatures.iter().any(|stored| stored.hint != KeyHint::NONE);
        [form, split_content(self.content()).0 | if is_hinted { HINTED } else { 0 }]
    }

    fn odd_hashes(&self) -> &str {
        if let Hashes::Odd(hashes) = self.hashes { self.str(hashes) } else { "" }
    }

    fn read_body(
        input: &mut Reader,
        context: Option<PackingContext>,
        version: RoomVersion,
        room_id: &str,
        [prev_events, auth_events]: [&[EventId]; 2],
    ) -> Result<(Pdu, [u8; 2]), DecodeError> {
        // No event reaches beyond this, and the bound keeps hostile lengths from costing memory.
        // The largest has 655 signatures, each of which repeats a name of `MAX_SIGNER_BYTES`.
        let window = &input.rest()[..input.rest().len().min(MAX_INPUT_BYTES)];
        let body = &mut Reader::new(window);
        if room_id.len() > MAX_INPUT_BYTES {
            return Err(DecodeError("the room ID is too long"));
        }

        let [form, affixes] = body.array()?;
        let sender = context.and_then(|context| context.sender).map_or_else(|| body.str(), Ok)?;
        let known_type = TYPES.get(usize::from(form & TYPE_BITS)).copied();
        let event_type = known_type.map_or_else(|| body.str(), Ok)?;
        let state_key = match form & STATE_KEY_BITS {
            NO_STATE_KEY => None,
            EMPTY_STATE_KEY => Some(""),
            SENDER_STATE_KEY => Some(sender),
            _ => Some(body.str()?),
        };
        let start = STARTS.get(usize::from(affixes & START_BITS)).ok_or(NOT_CANONICAL)?;
        let end = ENDS.get(usize::from(affixes >> 4)).ok_or(NOT_CANONICAL)?;
        let content = &[start, body.str()?, end];
        let earlier_ts = context.map_or(0, |context| context.origin_server_ts);
        let origin_server_ts = earlier_ts.wrapping_add(from_zigzag(body.varint()?));
        let depth = body.varint()?;
        let depth = context.map_or(depth, |it| it.depth.wrapping_add_signed(from_zigzag(depth)));
        let (extra, odd_hashes) =
            if form & ODD != 0 { (body.str()?, body.str()?) } else { ("", "") };

        let mut event = Self::assemble(&Fields {
            version,
            room_id,
            sender,
            event_type,
            state_key,
            content,
            extra,
            prev_events,
            auth_events,
            origin_server_ts,
            depth,
        });
        event.whole = form & REDACTED == 0;
        if !odd_hashes.is_empty() {
            event.set_hashes(odd_hashes)?;
            if event.odd_hashes().is_empty() {
                return Err(NOT_CANONICAL);
            }
        } else if !event.whole {
            event.hashes = Hashes::Usual(body.array()?);
        }
        event.read_signatures(body, server_of(sender).unwrap_or_default())?;
        if affixes & HINTED != 0 {
            for stored in &mut event.signatures {
                stored.hint = KeyHint(body.array()?);
            }
        }
        input.take(window.len() - body.rest().len())?;
        Ok((event, [form, affixes]))
    }

    fn pack_signatures(&self, out: &mut Vec<u8>) {
        out.put_varint(self.signatures.len() as u64);
        for signature in self.signatures() {
            let key_name = &signature.key_id[KEY_ID_PREFIX.len()..];
            let is_foreign = signature.server != self.origin();
            out.put_varint(2 * key_name.len() as u64 + u64::from(is_foreign));
            out.extend_from_slice(key_name.as_bytes());
            if is_foreign {
                out.put_str(signature.server);
            }
            out.extend_from_slice(signature.bytes);
        }
    }

    fn read_signatures(&mut self, input: &mut Reader, origin: &str) -> Result<(), DecodeError> {
        let mut previous = None;
        for _ in 0..input.count(MAX_EVENT_BYTES / 64)? {
            let tag = input.varint()?;
            let key_name = input.take(usize::try_from(tag / 2).map_err(|_| NOT_CANONICAL)?)?;
            let key_name = str::from_utf8(key_name).map_err(|_| NOT_CANONICAL)?;
            let is_foreign = tag % 2 == 1;
            let server = if is_foreign { input.str()? } else { origin };
            let names = Some((server, key_name));
            if server.len() > MAX_SIGNER_BYTES
                || names <= previous
                || (is_foreign && server == origin)
            {
                return Err(NOT_CANONICAL);
            }
            previous = names;
            self.set_signature(server, &[KEY_ID_PREFIX, key_name], input.array()?);
        }
        Ok(())
    }

    /// Whether the parts that were packed as JSON are what parsing would have left there.
    fn has_canonical_json(&self) -> bool {
        let is_canonical = |text: &str, max_nesting| {
            json::canonical_within(text.as_bytes(), max_nesting).is_ok_and(|json| json == text)
        };
        let (extra, hashes) = (self.str(self.extra), self.odd_hashes());
        let is_extra_object = || {
            is_canonical(extra, json::MAX_NESTING)
                && extra.starts_with("{\"")
                && json::members(extra).all(|(key, _)| is_extra(&key))
        };
        (self.usual_membership().is_some() || is_canonical(self.content(), json::MAX_NESTING - 1))
            && (extra.is_empty() || is_extra_object())
            && (hashes.is_empty() || is_canonical(hashes, 1))
    }
}

fn zigzag(number: i64) -> u64 {
    ((number << 1) ^ (number >> 63)) as u64
}

fn from_zigzag(zigzag: u64) -> i64 {
    (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)
}

/// The byte that says how an object starts and ends, and what lies between.
fn split_content(content: &str) -> (u8, &str) {
    let after = |(start, index): (&str, u8)| Some((index, content.strip_prefix(start)?));
    let (start, rest) = STARTS.into_iter().zip(0..).find_map(after).unwrap_or_default();
    let before = |(end, index): (&str, u8)| Some((index, rest.strip_suffix(end)?));
    let (end, middle) = ENDS.into_iter().zip(0..).find_map(before).unwrap_or_default();
    (start | end << 4, middle)
}

fn read_ids(input: &mut Reader, max: usize) -> Result<SmallVec<[EventId; 6]>, DecodeError> {
    (0..input.count(max)?).map(|_| input.array().map(EventId::from_bytes)).collect()
}
