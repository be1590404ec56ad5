//! The stored entries of a member's timeline.

use std::io;

use roomstate_certificate::frame::SealedEvent;
use roomstate_event::EventId;
use roomstate_store::Database;

use super::Inner;
use super::progress::{POSITIONS, TIMELINE};

/// An event in the timeline.
pub(super) struct Entry {
    pub event: SealedEvent,
    /// The position of the last event that came with it, where their certificate is kept.
    pub anchor: u64,
    /// Whether a redaction in the timeline has erased its content.
    pub is_redacted: bool,
    /// Whether it came before the heads led to it. The timeline may then lack its ancestors.
    pub is_unmerged: bool,
}

/// The entry of an event, with its position.
pub(super) fn entry_of(
    member: &Inner,
    database: &mut Database,
    id: &EventId,
) -> io::Result<Option<(u64, Entry)>> {
    let Some(position) = position_of(member, database, id)? else { return Ok(None) };
    let entry = entry_at(member, database, position)?;
    Ok(entry.filter(|entry| entry.event.pdu.id() == *id).map(|entry| (position, entry)))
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
    let stored = database.get(TIMELINE, &member.tables.key(position.to_be_bytes()))?;
    Ok(stored.and_then(|bytes| {
        let (anchor, rest) = bytes.split_first_chunk()?;
        let (flags, event) = rest.split_first()?;
        let event = SealedEvent::from_bytes(event, &member.room).ok()?;
        let (is_redacted, is_unmerged) = (flags & 1 != 0, flags & 2 != 0);
        Some(Entry { event, anchor: u64::from_be_bytes(*anchor), is_redacted, is_unmerged })
    }))
}

pub(super) fn store(
    member: &Inner,
    database: &mut Database,
    position: u64,
    entry: &Entry,
) -> io::Result<()> {
    let flags = u8::from(entry.is_redacted) | u8::from(entry.is_unmerged) << 1;
    let header = [&entry.anchor.to_be_bytes()[..], &[flags]].concat();
    let key = member.tables.key(position.to_be_bytes());
    database.put(TIMELINE, &key, &[header, entry.event.to_bytes()].concat())
}

impl Entry {
    /// Whether it came without its content, although no redaction that we know explains that.
    pub fn is_blank(&self) -> bool {
        self.event.is_shown && !self.event.pdu.is_whole() && !self.is_redacted
    }
}
