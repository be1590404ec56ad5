//! Checking a certificate on the `history` basis.

use hashbrown::HashMap;
use rayon::prelude::*;
use roomstate_event::codec::{DecodeError, Reader};
use roomstate_event::{
    EventId, Keys, MAX_AUTH_EVENTS, MAX_PREV_EVENTS, Pdu, SignatureBatch, SignatureError,
    VerifyingKey,
};
use roomstate_resolve::{Edges, Event, Events, History, World};
use roomstate_trie::Hash;
use sha2::{Digest, Sha256};
use smallvec::SmallVec;

use super::{MAX_FRAME_BYTES, NOTED_PER_FRAME, Noted};
use crate::invalid::require;
use crate::statement::Purpose;
use crate::wire::Decoder;
use crate::{
    At, Basis, Finding, Invalid, Kind, OriginNote, Signature, Trust, Verified, authorship,
};

/// Signatures are checked together once the messages under them take this many bytes.
const BATCH_BYTES: usize = 8 << 20;

/// An event ID that is spelt out, with the marker before it.
const BYTES_PER_HEAD: usize = 33;

/// For how many events at a time what they will read is fetched.
const LOOK_AHEAD: u64 = 64;
/// What was read or made so few events ago is still in the cache.
const CACHED_EVENTS: usize = 256;

/// Takes the bytes after the prefix.
pub struct HistoryCheck<'a> {
    trust: Trust<'a>,
    /// The start of a frame whose end has not come.
    partial: Vec<u8>,
    digest: Sha256,
    progress: Option<Begun>,
}

/// All that is known once the first frame has come.
struct Begun {
    finding: Finding,
    events_left: u64,
    notes_left: u64,
    awaits_signature: bool,
    sender: Option<String>,
    history: Option<History>,
    /// By event, whether a later one cites it.
    cited: Vec<bool>,
    /// By event, the number of the origin whose note must still cover it, or 0.
    owed: Vec<u32>,
    origins: HashMap<String, u32>,
    note: Option<Note>,
    unchecked: Vec<(VerifyingKey, Vec<u8>, [u8; 64])>,
    unchecked_bytes: usize,
}

/// An origin note whose events are being read.
struct Note {
    signature: Signature,
    events_left: u64,
    running_hash: Hash,
    last: usize,
}

impl<'a> HistoryCheck<'a> {
    pub fn new(trust: Trust<'a>) -> Self {
        let digest = Sha256::new_with_prefix(Kind::History.prefix());
        Self { trust, partial: Vec::new(), digest, progress: None }
    }

    pub fn feed(&mut self, bytes: &[u8]) -> Result<(), Invalid> {
        for piece in bytes.chunks(MAX_FRAME_BYTES) {
            let mut buffer = std::mem::take(&mut self.partial);
            buffer.extend_from_slice(piece);
            let mut rest = &buffer[..];
            while let Some([frame, after]) = next_frame(rest, self.largest_frame())? {
                if let Some(progress) = &self.progress
                    && progress.events_left % LOOK_AHEAD == 1
                {
                    progress.look_ahead(after);
                }
                self.frame(frame)?;
                self.digest.update(&rest[..rest.len() - after.len()]);
                rest = after;
            }
            buffer.drain(..buffer.len() - rest.len());
            self.partial = buffer;
        }
        Ok(())
    }

    pub fn finish(self) -> Result<Verified, Invalid> {
        let progress =
            self.progress.filter(|progress| progress.is_complete() && self.partial.is_empty());
        let mut progress = progress.ok_or(DecodeError("the certificate is cut short"))?;
        progress.check_batch()?;
        let history = progress.history.as_mut().ok_or(DecodeError("there are no events"))?;
        if let Some(event) = progress.owed.iter().position(|&origin| origin > 0) {
            let origin =
                progress.origins.into_iter().find(|(_, number)| *number == progress.owed[event]);
            let server = origin.map(|(server, _)| server).unwrap_or_default();
            return Err(Invalid::Authorship(
                history.id(Event::from_index(event)),
                SignatureError::Missing { server },
            ));
        }
        drop(progress.owed);
        check_finding(history, &progress.finding, progress.cited, self.trust)?;
        Ok(Verified {
            finding: progress.finding,
            basis: Basis::History,
            sender: progress.sender,
            seals: Vec::new(),
        })
    }

    /// The first frame names the heads, of which there are as many as the verifier asked about.
    fn largest_frame(&self) -> usize {
        let heads = if self.progress.is_none() { self.trust.at.events().len() } else { 0 };
        MAX_FRAME_BYTES + heads * BYTES_PER_HEAD
    }

    fn frame(&mut self, frame: &[u8]) -> Result<(), Invalid> {
        let Some(progress) = &mut self.progress else {
            let progress = self.progress.insert(Begun::new(frame)?);
            return self.trust.check_subject(&progress.finding);
        };
        let (input, keys) =
            (&mut Reader::new(frame), self.trust.event_keys.unwrap_or(self.trust.keys));
        if progress.events_left > 0 {
            progress.event(input, keys)?;
        } else if progress.note.is_some() {
            progress.noted_events(input, keys)?;
        } else if progress.notes_left > 0 {
            progress.start_note(input)?;
        } else {
            require(std::mem::take(&mut progress.awaits_signature), "bytes follow the end")?;
            let signature = Signature::read(input)?;
            signature.check(
                self.trust.keys,
                Purpose::Certificate,
                Hash(self.digest.clone().finalize().into()),
            )?;
            progress.sender = Some(signature.server);
        }
        Ok(input.finish()?)
    }
}

impl Begun {
    fn new(frame: &[u8]) -> Result<Self, DecodeError> {
        let input = &mut Decoder::new(frame);
        let progress = Self {
            finding: Finding::read(input, frame.len() / BYTES_PER_HEAD)?,
            events_left: input.input.varint()?,
            notes_left: input.input.varint()?,
            awaits_signature: input.flag()?,
            sender: None,
            history: None,
            cited: Vec::new(),
            owed: Vec::new(),
            origins: HashMap::new(),
            note: None,
            unchecked: Vec::new(),
            unchecked_bytes: 0,
        };
        input.input.finish().map(|()| progress)
    }

    fn is_complete(&self) -> bool {
        self.events_left == 0
            && self.notes_left == 0
            && self.note.is_none()
            && !self.awaits_signature
    }

    fn event(&mut self, input: &mut Reader, keys: &Keys) -> Result<(), Invalid> {
        self.events_left -= 1;
        let mut edges = Edges {
            prev: self.parents(input, MAX_PREV_EVENTS)?,
            auth: self.parents(input, MAX_AUTH_EVENTS)?,
        };
        let ids = |events: &[Event]| -> SmallVec<[EventId; 4]> {
            self.history
                .iter()
                .flat_map(|history| events.iter().map(|&event| history.id(event)))
                .collect()
        };
        let room = &self.finding.room;
        let pdu = Pdu::unpack_body(
            input,
            room.version,
            &room.room_id,
            &ids(&edges.prev),
            &ids(&edges.auth),
        )?;
        let history = match &mut self.history {
            Some(history) => {
                edges
                    .auth
                    .extend(room.version.room_id_is_create_id().then(|| Event::from_index(0)));
                history
            }
            first => room.check(&pdu).map(|()| first.insert(History::streamed(&pdu)))?,
        };
        require(history.find(&pdu.id()).is_none(), "an event is repeated")?;
        history.add(&pdu, &edges).map_err(|error| Invalid::Event(pdu.id(), error))?;
        self.cited.push(false);
        self.note_authorship(&pdu, keys)
    }

    /// Fetches the parents of the events that follow the next one. Whatever is wrong with those
    /// events is refused when their turn comes.
    fn look_ahead(&self, mut rest: &[u8]) {
        let Some(history) = &self.history else { return };
        let mut parents = Vec::with_capacity(256);
        for position in (history.len() + 1..).take(LOOK_AHEAD as usize) {
            let Ok(Some([frame, after])) = next_frame(rest, MAX_FRAME_BYTES) else { break };
            let input = &mut Reader::new(frame);
            for _ in 0..2 {
                for _ in 0..input.count(MAX_PREV_EVENTS).unwrap_or(0) {
                    let back = input.varint().map_or(0, |back| back as usize);
                    if (CACHED_EVENTS..=position).contains(&back) {
                        parents.push(Event::from_index(position - back));
                    }
                }
            }
            rest = after;
        }
        parents.sort_unstable();
        parents.dedup();
        history.prefetch(&parents);
    }

    fn parents(&mut self, input: &mut Reader, max: usize) -> Result<Events, DecodeError> {
        let count = input.count(max)?;
        let parent = |_| {
            let back = usize::try_from(input.varint()?).ok().filter(|&back| back > 0);
            let index = back.and_then(|back| self.cited.len().checked_sub(back));
            let index = index.ok_or(DecodeError("a parent does not come before its child"))?;
            self.cited[index] = true;
            Ok(Event::from_index(index))
        };
        (0..count).map(parent).collect()
    }

    fn note_authorship(&mut self, pdu: &Pdu, keys: &Keys) -> Result<(), Invalid> {
        let signed_by_origin = authorship::signatures(pdu, keys, |key, signature| {
            let message = pdu.signed_bytes();
            self.unchecked_bytes += message.len();
            self.unchecked.push((*key, message, *signature));
            true
        })?;
        let next = self.origins.len() as u32 + 1;
        self.owed.push(if signed_by_origin {
            0
        } else {
            *self.origins.entry_ref(pdu.origin()).or_insert(next)
        });
        if self.unchecked_bytes > BATCH_BYTES { self.check_batch() } else { Ok(()) }
    }

    fn check_batch(&mut self) -> Result<(), Invalid> {
        let share = self.unchecked.len().div_ceil(rayon::current_num_threads()).max(256);
        let holds = self.unchecked.par_chunks(share).all(|signatures| {
            let mut batch = SignatureBatch::new();
            signatures
                .iter()
                .all(|(key, message, signature)| batch.add_signature(key, message, signature))
                && batch.verify()
        });
        self.unchecked.clear();
        self.unchecked_bytes = 0;
        if holds { Ok(()) } else { Err(Invalid::BadBatch) }
    }

    fn start_note(&mut self, input: &mut Reader) -> Result<(), DecodeError> {
        self.notes_left -= 1;
        let (signature, events_left) = (Signature::read(input)?, input.varint()?);
        let running_hash = OriginNote::running_hash(self.finding.room.create, &[]);
        self.note = Some(Note { signature, events_left, running_hash, last: 0 });
        require(events_left > 0, "an origin note is empty")
    }

    fn noted_events(&mut self, input: &mut Reader, keys: &Keys) -> Result<(), Invalid> {
        let (Some(note), Some(history)) = (&mut self.note, &self.history) else {
            return Err(DecodeError("there are no events").into());
        };
        let origin = self.origins.get(&note.signature.server).copied();
        let mut events = Vec::new();
        for _ in 0..note.events_left.min(NOTED_PER_FRAME as u64) {
            let noted = match usize::try_from(input.varint()?).unwrap_or(usize::MAX) {
                0 => Some(EventId::from_bytes(input.array()?))
                    .filter(|id| history.find(id).is_none())
                    .map(Noted::Other),
                leap => {
                    let position = if leap % 2 == 1 {
                        note.last.checked_add(leap / 2)
                    } else {
                        note.last.checked_sub(leap / 2)
                    };
                    position.filter(|&position| position < history.len()).map(|position| {
                        note.last = position;
                        Noted::At(position)
                    })
                }
            };
            events.push(noted.ok_or(DecodeError("an origin note names an event wrongly"))?);
        }
        // An origin's events lie far apart. Fetched before any is hashed, their reads overlap.
        let cover = |noted| match noted {
            Noted::Other(id) => id,
            Noted::At(position) => {
                if Some(self.owed[position]) == origin {
                    self.owed[position] = 0;
                }
                history.id(Event::from_index(position))
            }
        };
        let ids: Vec<_> = events.into_iter().map(cover).collect();
        note.running_hash = ids.iter().fold(note.running_hash, OriginNote::extend);
        note.events_left -= ids.len() as u64;
        if let Some(note) = self.note.take_if(|note| note.events_left == 0) {
            note.signature.check(keys, Purpose::OriginNote, note.running_hash)?;
        }
        Ok(())
    }
}

/// The next frame and what follows it, if all of it has come.
fn next_frame(bytes: &[u8], largest: usize) -> Result<Option<[&[u8]; 2]>, DecodeError> {
    // Five bytes of a varint hold any length that is allowed.
    if bytes.len() < 5 && bytes.iter().all(|byte| byte & 0x80 != 0) {
        return Ok(None);
    }
    let mut input = Reader::new(bytes);
    let length = input.varint()?;
    require(length <= largest as u64, "a frame is too large")?;
    Ok(input.rest().split_at_checked(length as usize).map(Into::into))
}

fn check_finding(
    history: &mut History,
    claimed: &Finding,
    mut cited: Vec<bool>,
    trust: Trust,
) -> Result<(), Invalid> {
    let found = |id: &EventId| {
        history.find(id).ok_or_else(|| Invalid::Incomplete(format!("the event {id}")))
    };
    let events = claimed.at.events().iter().map(found).collect::<Result<Vec<_>, _>>()?;
    events.iter().for_each(|event| cited[event.index()] = true);
    if cited[1..].contains(&false) {
        return Err(Invalid::Surplus);
    }
    // An event ID pins the create event only if it is an ancestor, or is named by the room ID.
    if !cited[0] && trust.create.is_none() && !claimed.room.version.room_id_is_create_id() {
        return Err(Invalid::RoomNotPinned);
    }
    let (accepted, state) = match claimed.at {
        At::Event(_) => {
            (history.verdict(events[0]).is_ok(), history.snapshot(history.before(events[0])))
        }
        At::Heads(_) => {
            let Ok(state) = history.state_after(&events);
            (true, state)
        }
    };
    let hash = history.state_hash(state);
    let holds = (accepted, hash, state.entries())
        == (claimed.accepted, claimed.state_hash, claimed.entries);
    if holds { Ok(()) } else { Err(Invalid::WrongAnswer) }
}
