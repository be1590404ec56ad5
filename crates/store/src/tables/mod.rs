//! Every table, with what ends its rows and what becomes of them when the disk is lost.
//!
//! A [`Database`] takes no table that is not declared here. Deletions, handovers and the replicas walk
//! this list, so a new table needs no code of theirs.

use std::{fmt, io};

use roomstate_room::Hash;

use crate::{Database, copied};

pub mod member;
mod room_file;
mod server;

pub use room_file::*;
pub use server::*;

/// The length of a [room's tag](room_tag).
pub const TAG_BYTES: usize = 16;

/// A table of keys and values in a [`Database`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Table {
    name: &'static str,
    scope: Scope,
    fate: Fate,
    holds: Holds,
}

/// What a table's rows belong to, and so what ends them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// The server as a whole. No room's deletion touches them.
    Server,
    /// One of a room's own files, with which they go.
    File,
    /// Our copy of a room's history. They [go](forget_holding) when that is deleted or discarded.
    Holding(RoomKey),
    /// A room, whatever our part in it. They [go](forget_room) when it is deleted.
    Room(RoomKey),
    /// A member's timeline. They go at a handover, and with the membership.
    Timeline,
    /// One membership of a room.
    Membership,
    /// A room, but their owner also keeps them in memory or has work to finish. So it ends them itself,
    /// at a deletion or when that work is done.
    Pending,
    /// A room, but they outlast its deletion on purpose.
    Lasting,
}

/// How a row's key names its room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RoomKey {
    /// It is the room's ID.
    Id,
    /// It begins with the room's ID and this byte.
    IdAnd(u8),
    /// It begins with the [room's tag](room_tag).
    Tag,
}

/// What becomes of a table's rows when the disk is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    /// The replicas keep [versioned copies](copied).
    Copied,
    /// The replicas hand them back in another way.
    Refilled,
    /// They are worked out again, or learnt from other servers.
    Derived,
    /// They are about this disk alone, and rightly go with it.
    ThisDisk,
}

/// Whether a table's rows may have words that a redaction or a deletion has to erase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holds {
    /// Events, or parts of their content.
    Content,
    /// Only names, IDs, hashes and numbers.
    Plain,
}

/// Every declared table.
pub fn all() -> impl Iterator<Item = Table> {
    [server::declared(), member::declared(), room_file::declared()].into_iter().flatten().copied()
}

/// The tables of one scope.
pub fn of_scope(scope: Scope) -> impl Iterator<Item = Table> {
    all().filter(move |it| it.scope == scope)
}

/// Deletes the rows that belong to [our copy](Scope::Holding) of a room.
pub fn forget_holding(records: &mut Database, room_id: &str) -> io::Result<()> {
    all().try_for_each(|table| match table.scope {
        Scope::Holding(key) => table.delete_rows_of(records, key, room_id),
        _ => Ok(()),
    })
}

/// Deletes the rows that belong to a [deleted room](Scope::Room).
pub fn forget_room(records: &mut Database, room_id: &str) -> io::Result<()> {
    all().try_for_each(|table| match table.scope {
        Scope::Room(key) => table.delete_rows_of(records, key, room_id),
        _ => Ok(()),
    })
}

/// Stands for a room in keys, at a fixed length.
pub fn room_tag(room_id: &str) -> [u8; TAG_BYTES] {
    let hash = Hash::of(&[room_id.as_bytes()]);
    std::array::from_fn(|index| hash.0[index])
}

impl Table {
    const fn new(name: &'static str, scope: Scope, fate: Fate, holds: Holds) -> Self {
        let outlasts_deletion = matches!(scope, Scope::Lasting);
        assert!(
            !outlasts_deletion || matches!(holds, Holds::Plain),
            "content must go with its room"
        );
        Self { name, scope, fate, holds }
    }

    /// A table for tests and benchmarks, which no deletion or replica knows of.
    pub const fn undeclared(name: &'static str) -> Self {
        Self::new(name, Scope::File, Fate::ThisDisk, Holds::Content)
    }

    /// Its name in the file.
    pub const fn name(self) -> &'static str {
        self.name
    }

    /// What ends its rows.
    pub fn scope(self) -> Scope {
        self.scope
    }

    /// What becomes of its rows when the disk is lost.
    pub fn fate(self) -> Fate {
        self.fate
    }

    /// Whether its rows may have content.
    pub fn holds(self) -> Holds {
        self.holds
    }

    fn delete_rows_of(self, records: &mut Database, key: RoomKey, room_id: &str) -> io::Result<()> {
        let keys = match key {
            RoomKey::Id => {
                Vec::from_iter(records.get(self, room_id.as_bytes())?.map(|_| room_id.into()))
            }
            RoomKey::IdAnd(byte) => {
                records.keys_under(self, &[room_id.as_bytes(), &[byte]].concat())?
            }
            RoomKey::Tag => records.keys_under(self, &room_tag(room_id))?,
        };
        keys.iter().try_for_each(|key| match self.fate {
            Fate::Copied => copied::delete(records, self, key),
            _ => records.delete(self, key),
        })
    }
}

impl fmt::Display for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name)
    }
}

/// Makes a constant of each `NAME = "name", scope, fate, holds;`, and lists them all.
macro_rules! declare {
    ($($(#[$doc:meta])+ $constant:ident = $name:literal, $scope:expr, $fate:ident, $holds:ident;)+) => {
        #[allow(unused_imports)]
        use super::{RoomKey::*, Scope::*};

        $(
            $(#[$doc])+
            pub const $constant: super::Table =
                super::Table::new($name, $scope, super::Fate::$fate, super::Holds::$holds);
        )+

        pub(super) const fn declared() -> &'static [super::Table] {
            &[$($constant),+]
        }
    };
}
use declare;

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn key_in(table: Table, room_id: &str) -> Option<Vec<u8>> {
        let (Scope::Holding(key) | Scope::Room(key)) = table.scope else { return None };
        Some(match key {
            RoomKey::Id => room_id.into(),
            RoomKey::IdAnd(byte) => [room_id.as_bytes(), &[byte, u8::MAX, u8::MAX]].concat(),
            RoomKey::Tag => [&room_tag(room_id)[..], &[u8::MAX; 40]].concat(),
        })
    }

    #[test]
    fn no_two_tables_share_a_name() {
        assert_eq!(BTreeSet::from_iter(all().map(Table::name)).len(), all().count());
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
            assert_eq!(is_kept, matches!(table.scope, Scope::Room(_)), "{table}");
        }
        forget_room(records, deleted).unwrap();
        for (table, key) in rows(deleted) {
            assert_eq!(records.get(table, &key).unwrap(), None, "{table}");
            let is_told = copied::is_deleted(records, table, &key).unwrap();
            assert_eq!(is_told, table.fate == Fate::Copied, "{table}");
        }
        for (table, key) in rows(other) {
            assert!(records.get(table, &key).unwrap().is_some(), "{table}");
        }
    }
}
