//! The stored entries of a member's timeline.

use std::io;

use roomstate_certificate::JudgedEvent;
use roomstate_certificate::UncheckedSignatures;
use roomstate_event::EventId;
use roomstate_store::Database;

use super::progress::{POSITIONS, SPARE_COPIES, TIMELINE};
use super::{Inner, own_copies};
use crate::policy_server::Approval;

/// An event in the timeline.
pub(super) struct Entry {
    pub event: JudgedEvent,
    /// The position of the last event that came with it, where their certificate is kept.
    pub anchor: u64,
    /// Whether a redaction in the timeline has erased its content.
    pub is_redacted: bool,
    /// Whether it came loose, and the heads have not led to it since.
    pub is_unmerged: bool,
    /// Whether an earlier entry has it hidden, or without its content.
    pub is_repeat: bool,
    /// Whether it has filled a gap, so that newer events lie before it.
    pub is_backfilled: bool,
    /// Whether a reader may have got it before it was hidden, or before it came again.
    pub was_shown: bool,
}

/// An event's row, whose header tells enough for most purposes. Decoding the event means hashing it.
///
/// ```text
/// row = anchor[8] flags id[8] event          the first bytes of the ID
/// ```
pub(super) struct Row {
    pub position: u64,
    bytes: Vec<u8>,
}

const FLAGS_AT: usize = 8;
const ID_BYTES: usize = 8;
const HEADER_BYTES: usize = FLAGS_AT + 1 + ID_BYTES;
const REDACTED: u8 = 1;
const UNMERGED: u8 = 2;
const BLANK: u8 = 4;
const REPEAT: u8 = 8;
const BACKFILLED: u8 = 16;
const APPROVALS: [(u8, Approval); 2] = [(32, Approval::Given), (64, Approval::Refused)];
const WAS_SHOWN: u8 = 128;

impl Entry {
    /// See [`Row::is_blank`].
    pub fn is_blank(&self) -> bool {
        self.event.is_shown && !self.event.pdu.is_whole() && !self.is_redacted
    }
}

impl Row {
    /// The row of an event. After a loss, its position may have gone to another.
    pub fn of(member: &Inner, database: &mut Database, id: &EventId) -> io::Result<Option<Self>> {
        let Some(position) = position_of(member, database, id)? else { return Ok(None) };
        let row = Self::at(member, database, position)?;
        Ok(row.filter(|row| row.bytes[FLAGS_AT + 1..HEADER_BYTES] == id.as_bytes()[..ID_BYTES]))
    }

    pub fn at(member: &Inner, database: &mut Database, position: u64) -> io::Result<Option<Self>> {
        let stored = database.get(TIMELINE, &member.tables.key(position.to_be_bytes()))?;
        Ok(stored.filter(|bytes| bytes.len() > HEADER_BYTES).map(|bytes| Self { position, bytes }))
    }

    /// See [`Entry::is_unmerged`].
    pub fn is_unmerged(&self) -> bool {
        self.bytes[FLAGS_AT] & UNMERGED != 0
    }

    /// See [`Entry::is_repeat`].
    pub fn is_repeat(&self) -> bool {
        self.bytes[FLAGS_AT] & REPEAT != 0
    }

    /// Whether the event came without its content, although no redaction that we know explains that.
    pub fn is_blank(&self) -> bool {
        self.bytes[FLAGS_AT] & BLANK != 0
    }

    /// Stores that the heads lead to the event now, under the certificate at `anchor`.
    pub fn mark_merged(
        mut self,
        member: &Inner,
        database: &mut Database,
        anchor: u64,
    ) -> io::Result<()> {
        self.bytes[..FLAGS_AT].copy_from_slice(&anchor.to_be_bytes());
        self.bytes[FLAGS_AT] &= !UNMERGED;
        database.put(TIMELINE, &member.tables.key(self.position.to_be_bytes()), &self.bytes)
    }

    /// Stores the event's signatures, and leaves the header as it is.
    fn add_signatures(
        mut self,
        member: &Inner,
        database: &mut Database,
        signatures: UncheckedSignatures,
    ) -> io::Result<()> {
        let Some(Entry { event, .. }) = self.decode(member) else { return Ok(()) };
        self.bytes.splice(HEADER_BYTES.., JudgedEvent { signatures, ..event }.to_bytes());
        database.put(TIMELINE, &member.tables.key(self.position.to_be_bytes()), &self.bytes)
    }

    /// What the policy server has said about the event, if that is settled.
    pub fn approval(&self) -> Option<Approval> {
        APPROVALS.into_iter().find(|it| self.bytes[FLAGS_AT] & it.0 != 0).map(|it| it.1)
    }

    /// Stores an approval that is given or refused.
    pub fn note_approval(
        mut self,
        member: &Inner,
        database: &mut Database,
        approval: Approval,
    ) -> io::Result<()> {
        let Some((flag, _)) = APPROVALS.iter().find(|it| it.1 == approval) else { return Ok(()) };
        self.bytes[FLAGS_AT] |= flag;
        database.put(TIMELINE, &member.tables.key(self.position.to_be_bytes()), &self.bytes)
    }

    pub fn decode(&self, member: &Inner) -> Option<Entry> {
        Some(Entry {
            event: JudgedEvent::from_bytes(&self.bytes[HEADER_BYTES..], &member.room).ok()?,
            anchor: u64::from_be_bytes(*self.bytes.first_chunk()?),
            is_redacted: self.bytes[FLAGS_AT] & REDACTED != 0,
            is_unmerged: self.is_unmerged(),
            is_repeat: self.is_repeat(),
            is_backfilled: self.bytes[FLAGS_AT] & BACKFILLED != 0,
            was_shown: self.bytes[FLAGS_AT] & WAS_SHOWN != 0,
        })
    }
}

/// The entry of an event, with its position.
pub(super) fn entry_of(
    member: &Inner,
    database: &mut Database,
    id: &EventId,
) -> io::Result<Option<(u64, Entry)>> {
    let entry =
        Row::of(member, database, id)?.and_then(|row| Some((row.position, row.decode(member)?)));
    Ok(entry.filter(|(_, entry)| entry.event.pdu.id() == *id))
}

pub(super) fn position_of(
    member: &Inner,
    database: &mut Database,
    id: &EventId,
) -> io::Result<Option<u64>> {
    let stored = database.get(POSITIONS, &member.tables.key(id.as_bytes()))?;
    Ok(stored.and_then(|bytes| bytes.try_into().ok()).map(u64::from_be_bytes))
}

pub(super) fn entry_at(
    member: &Inner,
    database: &mut Database,
    position: u64,
) -> io::Result<Option<Entry>> {
    Ok(Row::at(member, database, position)?.and_then(|row| row.decode(member)))
}

/// The event at a position, if it [lacks its content](Row::is_blank).
pub(super) fn blank_at(
    member: &Inner,
    database: &mut Database,
    position: u64,
) -> io::Result<Option<EventId>> {
    let row = Row::at(member, database, position)?.filter(Row::is_blank);
    Ok(row.and_then(|row| row.decode(member)).map(|entry| entry.event.pdu.id()))
}

pub(super) fn store(
    member: &Inner,
    database: &mut Database,
    position: u64,
    entry: &Entry,
) -> io::Result<()> {
    let Entry { event, anchor, is_redacted, is_unmerged, is_repeat, is_backfilled, was_shown } =
        entry;
    let flags = [
        (*is_redacted, REDACTED),
        (*is_unmerged, UNMERGED),
        (entry.is_blank(), BLANK),
        (*is_repeat, REPEAT),
        (*is_backfilled, BACKFILLED),
        (*was_shown, WAS_SHOWN),
    ];
    let flags = flags.into_iter().filter(|(is_set, _)| *is_set).map(|(_, flag)| flag).sum();
    let id = event.pdu.id();
    let row = [&anchor.to_be_bytes()[..], &[flags], &id.as_bytes()[..ID_BYTES], &event.to_bytes()];
    database.put(TIMELINE, &member.tables.key(position.to_be_bytes()), &row.concat())
}

/// Moves the signatures into the timeline that format 6 has kept in a table of their own.
pub(super) fn take_in_spare_copies(member: &Inner, database: &mut Database) -> io::Result<()> {
    for copy in own_copies::read_all(&member.create, database, SPARE_COPIES)? {
        if let Some(row) = Row::of(member, database, &copy.id())? {
            row.add_signatures(member, database, UncheckedSignatures::of(&copy))?;
        }
    }
    member.tables.clear(database, SPARE_COPIES)
}
