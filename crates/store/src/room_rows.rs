//! Deleting a room's rows from `server.db`, by the scopes that the tables declare.

use std::io;

use crate::tables::{Fate, RoomKey, Scope, Table, all, room_tag};
use crate::{Database, copied};

/// Deletes the rows that belong to [our copy](Scope::Holding) of a room.
pub fn forget_holding(records: &mut Database, room_id: &str) -> io::Result<()> {
    all().try_for_each(|table| match table.scope() {
        Scope::Holding(key) => delete_rows(records, table, key, room_id),
        _ => Ok(()),
    })
}

/// Deletes the rows that belong to a [deleted room](Scope::Room).
pub fn forget_room(records: &mut Database, room_id: &str) -> io::Result<()> {
    all().try_for_each(|table| match table.scope() {
        Scope::Room(key) => delete_rows(records, table, key, room_id),
        _ => Ok(()),
    })
}

fn delete_rows(
    records: &mut Database,
    table: Table,
    key: RoomKey,
    room_id: &str,
) -> io::Result<()> {
    let keys = match key {
        RoomKey::Id => {
            Vec::from_iter(records.get(table, room_id.as_bytes())?.map(|_| room_id.into()))
        }
        RoomKey::IdAnd(byte) => {
            records.keys_under(table, &[room_id.as_bytes(), &[byte]].concat())?
        }
        RoomKey::Tag => records.keys_under(table, &room_tag(room_id))?,
    };
    keys.iter().try_for_each(|key| match table.fate() {
        Fate::Copied => copied::delete(records, table, key),
        _ => records.delete(table, key),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key_in(table: Table, room_id: &str) -> Option<Vec<u8>> {
        let (Scope::Holding(key) | Scope::Room(key)) = table.scope() else { return None };
        Some(match key {
            RoomKey::Id => room_id.into(),
            RoomKey::IdAnd(byte) => [room_id.as_bytes(), &[byte, u8::MAX, u8::MAX]].concat(),
            RoomKey::Tag => [&room_tag(room_id)[..], &[u8::MAX; 40]].concat(),
        })
    }

    #[test]
    fn a_deletion_takes_the_rows_of_its_room_and_of_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let records = &mut Database::open(&folder.path().join("server.db")).unwrap();
        let (deleted, other) = ("!a:example.org", "!a:example.org.uk");
        let rows = |room_id| all().filter_map(move |it| Some((it, key_in(it, room_id)?)));
        for (table, key) in rows(deleted).chain(rows(other)) {
            records.put(table, &key, b"row").unwrap();
        }
        forget_holding(records, deleted).unwrap();
        for (table, key) in rows(deleted) {
            let is_kept = records.get(table, &key).unwrap().is_some();
            assert_eq!(is_kept, matches!(table.scope(), Scope::Room(_)), "{table}");
        }
        forget_room(records, deleted).unwrap();
        for (table, key) in rows(deleted) {
            assert_eq!(records.get(table, &key).unwrap(), None, "{table}");
            let is_told = copied::is_deleted(records, table, &key).unwrap();
            assert_eq!(is_told, table.fate() == Fate::Copied, "{table}");
        }
        for (table, key) in rows(other) {
            assert!(records.get(table, &key).unwrap().is_some(), "{table}");
        }
    }
}
