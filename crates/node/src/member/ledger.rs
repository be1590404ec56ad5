//! The [`Ledger`] on a member's tables.
//!
//! ```text
//! member marks        id                → flags judgement move[8]
//! member mark index   kind move[8] id   →
//! ```
//!
//! An event that format 7 or an earlier one has stored has no such rows until it is marked again. Its row in the
//! timeline stands for them.

use std::collections::BTreeMap;
use std::io;

use roomstate_certificate::marks::Judgement;
use roomstate_event::{EventId, Pdu};
use roomstate_protocol::feed::view::{Decided, Entry, Ledger, MoveNumber, Selection};
use roomstate_store::Database;

use super::entries::entry_of;
use super::extent::Extent;
use super::progress::{MARK_INDEX, MARKS, Progress};
use super::updates::Copies;
use super::{Inner, forgotten};
use crate::rooms::restricts;

const STORED: u8 = 1;
const WITHHELD: u8 = 2;
const MARKED: u8 = 4;
const IN: u8 = 8;

/// The first byte of a key in the index.
#[derive(Clone, Copy)]
enum Kind {
    Merged,
    Loose,
    Unstored,
}

/// The ledger while a rule is at work. It writes nothing, since a rule may change one entry several times.
pub(super) struct Marks<'a> {
    member: &'a Inner,
    database: &'a mut Database,
    copies: &'a Copies,
    extent: Extent,
    joined_ms: i64,
    changes: Changes,
    failure: Option<io::Error>,
}

/// What a rule has done to the ledger.
#[derive(Default)]
pub(super) struct Changes {
    /// The timeline is to be emptied first.
    pub is_cleared: bool,
    /// Each entry that it has looked at.
    pub entries: BTreeMap<EventId, Change>,
}

#[derive(Clone, Copy)]
pub(super) struct Change {
    pub before: Entry,
    pub after: Entry,
}

impl<'a> Marks<'a> {
    pub fn new(
        member: &'a Inner,
        database: &'a mut Database,
        progress: &Progress,
        copies: &'a Copies,
    ) -> Self {
        let (extent, joined_ms) = (progress.timeline, progress.joined_ms);
        Self {
            member,
            database,
            copies,
            extent,
            joined_ms,
            changes: Changes::default(),
            failure: None,
        }
    }

    /// The changes, unless the disk has failed meanwhile.
    pub fn finish(self) -> io::Result<Changes> {
        self.failure.map_or(Ok(self.changes), Err)
    }

    fn change(&mut self, id: &EventId) -> &mut Change {
        let mut before = Entry::default();
        if !self.changes.entries.contains_key(id) {
            before = self.read(|member, database| load(member, database, id));
        }
        if self.changes.is_cleared {
            before = Entry { is_stored: before.is_stored, ..Entry::default() };
        }
        self.changes.entries.entry(*id).or_insert(Change { before, after: before })
    }

    fn copy(&mut self, id: &EventId) -> Option<Pdu> {
        let stored = |member: &Inner, database: &mut Database| {
            Ok(entry_of(member, database, id)?.map(|(_, it)| it.event.pdu))
        };
        self.copies.get(id).cloned().or_else(|| self.read(stored))
    }

    fn read<T: Default>(&mut self, read: impl FnOnce(&Inner, &mut Database) -> io::Result<T>) -> T {
        read(self.member, self.database).map_err(|it| self.failure = Some(it)).unwrap_or_default()
    }
}

impl Ledger for Marks<'_> {
    fn entry(&mut self, id: &EventId) -> Entry {
        self.change(id).after
    }

    fn set_entry(&mut self, id: &EventId, entry: Entry) {
        self.change(id).after = entry;
    }

    fn select(&mut self, selection: Selection) -> Vec<EventId> {
        let (kinds, from) = match selection {
            Selection::Loose => (&[Kind::Loose, Kind::Unstored][..], 0),
            Selection::Unstored => (&[Kind::Unstored][..], 0),
            Selection::MarkedAfter(it) => {
                (&[Kind::Merged, Kind::Loose, Kind::Unstored][..], it + 1)
            }
        };
        for &kind in kinds {
            for id in self.read(|member, database| indexed(member, database, kind, from)) {
                self.change(&id);
            }
        }
        let entries = self.changes.entries.iter();
        entries.filter(|(_, it)| selection.matches(&it.after)).map(|(id, _)| *id).collect()
    }

    fn clear(&mut self) {
        self.changes = Changes { is_cleared: true, entries: BTreeMap::new() };
    }

    fn may_come_loose(&mut self, id: &EventId) -> bool {
        self.copy(id).is_none_or(|it| {
            it.is_whole()
                && it.redacts().is_none()
                && it.origin_server_ts() >= self.joined_ms
                && !self.extent.may_have_forgotten(&it)
        })
    }

    fn is_restriction(&mut self, id: &EventId) -> Option<bool> {
        self.copy(id).map(|it| restricts(&it))
    }
}

/// An event's entry. One that has left the timeline counts as stored, so that it does not come again.
pub(super) fn load(member: &Inner, database: &mut Database, id: &EventId) -> io::Result<Entry> {
    if let Some(entry) = get(member, database, id)? {
        return Ok(entry);
    }
    let Some((_, stored)) = entry_of(member, database, id)? else {
        return Ok(Entry {
            is_stored: forgotten::has_had(member, database, id)?,
            ..Entry::default()
        });
    };
    let judgement = match (stored.event.is_shown, stored.event.is_accepted) {
        (true, _) => Judgement::Shown,
        (false, true) => Judgement::Hidden,
        (false, false) => Judgement::Rejected,
    };
    let mark = Some(Decided { judgement, is_in: !stored.is_unmerged, at: 0 });
    Ok(Entry { mark, is_stored: true, is_withheld: false })
}

/// Stores an entry. The default takes no rows.
pub(super) fn save(
    member: &Inner,
    database: &mut Database,
    id: &EventId,
    entry: Entry,
) -> io::Result<()> {
    let key = member.tables.key(id.as_bytes());
    if let Some(old) = get(member, database, id)? {
        database.delete(MARK_INDEX, &index_key(member, id, old))?;
    }
    if entry == Entry::default() {
        return database.delete(MARKS, &key);
    }
    database.put(MARKS, &key, &encode(entry))?;
    database.put(MARK_INDEX, &index_key(member, id, entry), &[])
}

/// Whether the timeline has an accepted event that readers do not get.
pub(super) fn hides_any(member: &Inner, database: &mut Database) -> io::Result<bool> {
    let is_rejected = |it: Decided| it.judgement == Judgement::Rejected;
    let hides = |it: Entry| it.is_stored && !it.is_shown() && !it.mark.is_some_and(is_rejected);
    let mut found = false;
    member.tables.each(database, MARKS, |_, row| found |= decode(row).is_some_and(hides))?;
    Ok(found)
}

fn get(member: &Inner, database: &mut Database, id: &EventId) -> io::Result<Option<Entry>> {
    Ok(database.get(MARKS, &member.tables.key(id.as_bytes()))?.and_then(|it| decode(&it)))
}

/// The events of one kind whose marks are of this move or a later one.
fn indexed(
    member: &Inner,
    database: &mut Database,
    kind: Kind,
    from: MoveNumber,
) -> io::Result<Vec<EventId>> {
    let start = member.tables.key([&[kind as u8][..], &from.to_be_bytes()].concat());
    let (end, mut ids) = (member.tables.key([kind as u8 + 1]), Vec::new());
    database.each_in(MARK_INDEX, &start[..]..&end, |key, _| {
        ids.extend(key.last_chunk().copied().map(EventId::from_bytes));
    })?;
    Ok(ids)
}

fn index_key(member: &Inner, id: &EventId, entry: Entry) -> Vec<u8> {
    let kind = match entry.mark {
        _ if !entry.is_stored => Kind::Unstored,
        Some(Decided { is_in: false, .. }) => Kind::Loose,
        _ => Kind::Merged,
    };
    let at = entry.mark.map_or(0, |it| it.at).to_be_bytes();
    member.tables.key([&[kind as u8][..], &at, id.as_bytes()].concat())
}

fn encode(Entry { mark, is_stored, is_withheld }: Entry) -> Vec<u8> {
    let is_in = mark.is_some_and(|it| it.is_in);
    let flags =
        [(is_stored, STORED), (is_withheld, WITHHELD), (mark.is_some(), MARKED), (is_in, IN)];
    let flags = flags.into_iter().filter(|it| it.0).map(|it| it.1).sum();
    let (judgement, at) = mark.map_or((0, 0), |it| (it.judgement as u8, it.at));
    [&[flags, judgement][..], &at.to_be_bytes()].concat()
}

fn decode(row: &[u8]) -> Option<Entry> {
    let (&[flags, judgement], at) = row.split_first_chunk()?;
    let mark = Decided {
        judgement: *Judgement::ALL.get(usize::from(judgement))?,
        is_in: flags & IN != 0,
        at: MoveNumber::from_be_bytes(at.try_into().ok()?),
    };
    let mark = (flags & MARKED != 0).then_some(mark);
    Some(Entry { mark, is_stored: flags & STORED != 0, is_withheld: flags & WITHHELD != 0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_entry_is_read_as_it_was_written() {
        let decided =
            |judgement| [true, false].map(|is_in| Decided { judgement, is_in, at: 1 << 40 });
        for mark in Judgement::ALL.into_iter().flat_map(decided).map(Some).chain([None]) {
            for flags in 0..4 {
                let entry = Entry { mark, is_stored: flags & 1 != 0, is_withheld: flags & 2 != 0 };
                assert_eq!(decode(&encode(entry)), Some(entry));
            }
        }
    }
}
