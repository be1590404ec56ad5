//! The records of a room's log. Each starts with a byte that tells its kind.
//!
//! | Kind | Then |
//! |---|---|
//! | header | the rule set, the room version, the room ID, the packed create event |
//! | waiting | the packed event |
//! | resolved | an [`Entry`], the event's packed body |
//! | assumed | an [`OnTrust`], and then the same |
//! | judgement | a redaction's number, its target's ID, and its reach |
//! | summary, summary link | what a restart needs of many records |
//! | saved state, top | what makes an old state quick to read |
//!
//! A second resolved record for one event holds a whole copy in place of a redacted one.

use roomstate_event::codec::{DecodeError, Reader, Write};
use roomstate_event::{EventId, Pdu, RoomVersion};
use roomstate_resolve::{Edges, Event, History, Link, Moment, RULE_SET, Roots, Saved, World};
use roomstate_rules::Rule;
use roomstate_trie::Hash;
use smallvec::SmallVec;

use crate::RoomError;
use crate::assumed::on_trust::OnTrust;

/// Whose events a redaction may erase, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// Nobody's: the redaction is not obeyed.
    Nobody,
    /// Those from its sender's server.
    OwnServer,
    /// Anybody's, because its sender has the `redact` power level.
    Anybody,
}

pub const HEADER: u8 = 0;
pub const WAITING: u8 = 1;
pub const RESOLVED: u8 = 2;
pub const JUDGEMENT: u8 = 3;
pub const SUMMARY: u8 = 4;
pub const SUMMARY_LINK: u8 = 5;
pub const SAVED_STATE: u8 = 6;
pub const TOP: u8 = 7;
pub const ASSUMED: u8 = 16;

/// Whether a record only saves time, so that a log without it gives the same room.
pub fn is_derived(record: &[u8]) -> bool {
    matches!(record.first(), Some(&(SUMMARY | SUMMARY_LINK | SAVED_STATE | TOP)))
}

// The flags of a resolved record.
const AFTER_BASE: u8 = 1;
const HAS_INVITE_SIGNER: u8 = 2;

/// All that was worked out for one event. Other events appear as their numbers.
#[derive(Debug)]
pub struct Entry {
    pub link: Link,
    pub roots: Roots,
    pub edges: Edges,
    pub saved: Saved,
    pub on_trust: Option<Box<OnTrust>>,
}

/// What the room's owner has decided about a redaction.
#[derive(Debug)]
pub struct Judgement {
    pub redaction: Event,
    pub target: EventId,
    pub reach: Reach,
    /// Whether it was made in a room with assumptions, by a present that may be somebody's word.
    pub is_provisional: bool,
}

/// The bit beside a judgement's reach which says that.
const PROVISIONAL: u8 = 0x80;

pub fn write_header(out: &mut Vec<u8>, create: &Pdu) {
    out.clear();
    out.extend([HEADER, RULE_SET, create.version().number()]);
    out.put_str(create.room_id());
    create.pack(out);
}

/// The create event.
pub fn read_header(record: &[u8]) -> Result<Pdu, RoomError> {
    let mut input = open(record, HEADER)?;
    if input.byte()? != RULE_SET {
        return Err(DecodeError("the log was written under another rule set").into());
    }
    let version =
        RoomVersion::from_number(input.byte()?).ok_or(DecodeError("unknown room version"))?;
    let room_id = input.str()?;
    Ok(Pdu::unpack_own(&mut input, version, room_id)?)
}

pub fn write_waiting(out: &mut Vec<u8>, pdu: &Pdu) {
    out.clear();
    out.push(WAITING);
    pdu.pack(out);
}

pub fn read_waiting(record: &[u8], history: &History) -> Result<Pdu, RoomError> {
    Ok(Pdu::unpack_own(&mut open(record, WAITING)?, history.version(), history.room_id())?)
}

pub fn write_resolved(out: &mut Vec<u8>, entry: &Entry, pdu: &Pdu) {
    let Entry { link, roots, edges, saved, on_trust } = entry;
    out.clear();
    out.push(if on_trust.is_some() { ASSUMED } else { RESOLVED });
    on_trust.iter().for_each(|it| it.write(out));
    out.extend([*link.id.as_bytes(), link.seal.0, roots.state.0, roots.closure.0].as_flattened());
    out.put_varint(roots.entries);
    write_step(out, edges, saved);
    pdu.pack_body(out);
}

/// An event's parents, and the outcome of the step to it.
pub fn write_step(out: &mut Vec<u8>, edges: &Edges, saved: &Saved) {
    let put = |out: &mut Vec<u8>, event| out.put_varint(Event::encode(event).into());
    out.push(saved.verdict.err().map_or(0, Rule::code));
    for events in [&edges.prev, &edges.auth] {
        out.put_varint(events.len() as u64);
        events.iter().for_each(|&event| put(out, Some(event)));
    }
    put(out, saved.base.map(|base| base.event));
    let flag = |is_set, flag| if is_set { flag } else { 0 };
    let after = flag(saved.base.is_some_and(|base| base.after), AFTER_BASE);
    out.push(after | flag(saved.invite_signer.is_some(), HAS_INVITE_SIGNER));
    out.extend(saved.invite_signer.iter().flatten());
    out.put_varint(saved.changes.len() as u64);
    saved.changes.as_flattened().iter().for_each(|&event| put(out, event));
    put(out, saved.replaced);
}

/// The entry, and the packed body that follows it.
pub fn read_resolved<'a>(
    record: &'a [u8],
    history: &History,
) -> Result<(Entry, Reader<'a>), DecodeError> {
    read_resolved_after(record, history.len())
}

/// The same, for an event that has at most `earlier` events before it.
pub fn read_resolved_after(
    record: &[u8],
    earlier: usize,
) -> Result<(Entry, Reader<'_>), DecodeError> {
    let is_assumed = record.first() == Some(&ASSUMED);
    let mut reader = open(record, if is_assumed { ASSUMED } else { RESOLVED })?;
    let input = &mut reader;
    let on_trust = is_assumed.then(|| OnTrust::read(input).map(Box::new)).transpose()?;
    let link = Link { id: EventId::from_bytes(input.array()?), seal: Hash(input.array()?) };
    let roots = Roots {
        state: Hash(input.array()?),
        closure: Hash(input.array()?),
        entries: input.varint()?,
    };
    let (edges, saved) = read_step(input, earlier)?;
    Ok((Entry { link, roots, edges, saved, on_trust }, reader))
}

/// Reads what [`write_step`] wrote for an event that has `earlier` events before it.
#[inline]
pub fn read_step(input: &mut Reader, earlier: usize) -> Result<(Edges, Saved), DecodeError> {
    let event = |input: &mut Reader| match input.varint()? {
        number if number <= earlier as u64 => Ok(Event::decode(number as u32)),
        _ => Err(DecodeError("a record names an event that does not come before it")),
    };
    let verdict = match input.byte()? {
        0 => Ok(()),
        code => Err(Rule::from_code(code).ok_or(DecodeError("unknown rule"))?),
    };
    let mut edges = Edges::default();
    for events in [&mut edges.prev, &mut edges.auth] {
        for _ in 0..input.count(u8::MAX.into())? {
            events.push(event(input)?.ok_or(DecodeError("an edge leads nowhere"))?);
        }
    }
    let (base, flags) = (event(input)?, input.byte()?);
    let base = base.map(|event| Moment { event, after: flags & AFTER_BASE != 0 });
    let invite_signer = (flags & HAS_INVITE_SIGNER != 0).then(|| input.array()).transpose()?;
    let mut changes = Vec::new();
    for _ in 0..input.count(usize::MAX)? {
        changes.push([event(input)?, event(input)?]);
    }
    Ok((edges, Saved { verdict, base, changes, replaced: event(input)?, invite_signer }))
}

pub fn write_judgement(out: &mut Vec<u8>, judgement: &Judgement) {
    let Judgement { redaction, target, reach, is_provisional } = judgement;
    out.clear();
    out.push(JUDGEMENT);
    out.put_varint(redaction.index() as u64);
    out.extend(target.as_bytes());
    out.push(*reach as u8 | if *is_provisional { PROVISIONAL } else { 0 });
}

pub fn read_judgement(record: &[u8], history: &History) -> Result<Judgement, DecodeError> {
    let mut input = open(record, JUDGEMENT)?;
    let redaction = read_event(&mut input, history)?;
    let target = EventId::from_bytes(input.array()?);
    let (reach, is_provisional) = reach_of(input.byte()?)?;
    Ok(Judgement { redaction, target, reach, is_provisional })
}

/// The position that a judgement's redaction had in its log, its target, its reach, and whether
/// that is provisional.
pub fn read_reach(record: &[u8]) -> Result<(usize, EventId, (Reach, bool)), DecodeError> {
    let mut input = open(record, JUDGEMENT)?;
    let (position, target) = (input.varint()?, EventId::from_bytes(input.array()?));
    Ok((position as usize, target, reach_of(input.byte()?)?))
}

fn reach_of(byte: u8) -> Result<(Reach, bool), DecodeError> {
    let reach = match byte & !PROVISIONAL {
        0 => Reach::Nobody,
        1 => Reach::OwnServer,
        2 => Reach::Anybody,
        _ => return Err(DecodeError("unknown reach")),
    };
    Ok((reach, byte & PROVISIONAL != 0))
}

/// An event by its position.
pub fn read_event(input: &mut Reader, history: &History) -> Result<Event, DecodeError> {
    event_at(input.varint()?, history)
}

pub fn event_at(position: u64, history: &History) -> Result<Event, DecodeError> {
    let position = usize::try_from(position).ok().filter(|&it| it < history.len());
    position.map(Event::from_index).ok_or(DecodeError("a record names an unknown event"))
}

impl Entry {
    /// The event, from the body that followed this entry.
    pub fn unpack(&self, body: Reader, history: &History) -> Result<Pdu, RoomError> {
        self.unpack_citing(self.edges.written_auth(history.version()), body, history)
    }

    /// Unpacks an event for the rules, which take `auth_events` from the edges. Their IDs lie all
    /// over memory, so they are left out, unless the event might then pass for the room's
    /// beginning.
    pub fn unpack_for_rules(&self, body: Reader, history: &History) -> Result<Pdu, RoomError> {
        match self.edges.prev.is_empty() {
            true => self.unpack(body, history),
            false => self.unpack_citing(&[], body, history),
        }
    }

    fn unpack_citing(
        &self,
        auth: &[Event],
        mut body: Reader,
        history: &History,
    ) -> Result<Pdu, RoomError> {
        let ids = |events: &[Event]| {
            events.iter().map(|&event| history.id(event)).collect::<SmallVec<[_; 6]>>()
        };
        let [prev, auth] = match &self.on_trust {
            Some(on_trust) => on_trust.cited.each_ref().map(|ids| ids[..].into()),
            None => [&self.edges.prev, auth].map(ids),
        };
        Ok(Pdu::unpack_stored(
            &mut body,
            history.version(),
            history.room_id(),
            &prev,
            &auth,
            self.link.id,
        )?)
    }
}

pub fn open(record: &[u8], kind: u8) -> Result<Reader<'_>, DecodeError> {
    let mut input = Reader::new(record);
    if input.byte()? == kind {
        Ok(input)
    } else {
        Err(DecodeError("a record is of the wrong kind"))
    }
}
