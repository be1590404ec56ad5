//! A join ends those of the replicas' deletions of its room that it has seen.
//!
//! Each server keeps its replicas' rows, and so knows the version of each one's last deletion. The joining server names that
//! version in a [copied] row. A replica can act on it at any time, even after an upgrade, and a later deletion of its own stands.

use std::io;

use roomstate_event::{RoomId, ServerName};

use crate::Database;
use crate::copied::{self, Row};
use crate::marks::{self, Marks};
use crate::tables::{DELETED_ROOMS, ENDED_MARKS, REJOINS, Table};

/// Records that a room has been joined, and says whether any of the `replicas` is known to have deleted it.
pub fn note(records: &mut Database, room_id: &RoomId, replicas: &[ServerName]) -> io::Result<bool> {
    let mut has_any = false;
    for replica in replicas {
        if let Some(version) = last_deletion(records, Some(replica), room_id)? {
            copied::put(records, REJOINS, &key_of(replica, room_id, version), b"")?;
            has_any = true;
        }
    }
    Ok(has_any)
}

/// Whether a replica's row tells of such a join.
pub fn is_one(row: &Row) -> bool {
    row.is_in(REJOINS)
}

/// Gives a new mark to each deleted room that one of the `replicas` has joined in the knowledge of that, and returns those.
pub(crate) fn follow(
    records: &mut Database,
    own_name: &str,
    replicas: &[ServerName],
) -> io::Result<Vec<RoomId>> {
    let mut rejoined = Vec::new();
    for room_id in marks::deleted_rooms(records)? {
        let Some(version) = last_deletion(records, None, &room_id)? else { continue };
        let key = key_of(own_name, &room_id, version);
        for replica in replicas {
            if version_of(records, Some(replica), REJOINS, &key)?.is_some() {
                marks::give_new(records, &room_id)?;
                rejoined.push(room_id);
                break;
            }
        }
    }
    Ok(rejoined)
}

/// The version of the last row by which a replica, or else this server, has deleted a room. Every deletion renews the
/// end of the first mark. Under an earlier version it has not, so the other endings count too.
fn last_deletion(
    records: &mut Database,
    owner: Option<&str>,
    room_id: &RoomId,
) -> io::Result<Option<u64>> {
    let own = if owner.is_none() { Marks::of(records, room_id)?.ended } else { Default::default() };
    let mut last = version_of(records, owner, DELETED_ROOMS, room_id.as_bytes())?;
    for mark in own.iter().chain([&marks::FIRST]) {
        last = last.max(version_of(records, owner, ENDED_MARKS, &marks::key_of(room_id, mark))?);
    }
    if let Some(owner) = owner.filter(|_| last.is_some()) {
        let prefix = [room_id.as_bytes(), &[0]].concat();
        last = last.max(copied::highest_version(records, owner, ENDED_MARKS, &prefix)?);
    }
    Ok(last)
}

fn version_of(
    records: &mut Database,
    owner: Option<&str>,
    table: Table,
    key: &[u8],
) -> io::Result<Option<u64>> {
    copied::held_version(records, &Row { owner: owner.map(Into::into), ..Row::own(table, key) })
}

fn key_of(replica: &str, room_id: &RoomId, version: u64) -> Vec<u8> {
    format!("{replica} {room_id} {version}").into()
}
