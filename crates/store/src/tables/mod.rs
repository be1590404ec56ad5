//! Every table, with what ends its rows and what becomes of them when the disk is lost.
//!
//! A [`Database`](crate::Database) takes no table that is not declared here. Deletions, handovers and the replicas walk
//! this list, so a new table needs no code of theirs.

use std::fmt;

use roomstate_room::Hash;

pub mod member;
mod room_file;
mod server;

pub use room_file::*;
pub use server::*;

/// The length of a [room's tag](room_tag).
pub const TAG_BYTES: usize = 16;

/// A table of keys and values in a [`Database`](crate::Database).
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
    /// Our copy of a room's history. They [go](crate::forget_holding) when that is deleted or discarded.
    Holding(RoomKey),
    /// A room, whatever our part in it. They [go](crate::forget_room) when it is deleted.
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
    /// The replicas keep [versioned copies](crate::copied).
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

    #[test]
    fn no_two_tables_share_a_name() {
        assert_eq!(BTreeSet::from_iter(all().map(Table::name)).len(), all().count());
    }
}
