//! A note in a room's file that the operator has brought events of other servers.
//!
//! Whoever delivers an event over federation tells us something of what its server runs. An import
//! tells nothing, so the room may have servers that hear no gossip, and that nobody here sends to.
//! So may a room whose damaged file no replica could make good. Neither goes when a join is forgotten.

use std::io;

use roomstate_store::Database;
use roomstate_store::tables::UNMET_SERVERS;

use crate::LiveRoom;

/// Whether the note is known to be there, which spares an import a write for each event.
#[derive(Default)]
struct IsNoted(bool);

/// Makes the note. It is committed together with the events.
pub fn note_unmet_servers(room: &mut LiveRoom) -> io::Result<()> {
    let (IsNoted(is_noted), room) = room.slot();
    if std::mem::replace(is_noted, true) { Ok(()) } else { note_unmet_servers_in(room.log_mut()) }
}

/// Whether the room may have servers of which we do not know what they run.
pub fn has_unmet_servers(room: &mut LiveRoom) -> io::Result<bool> {
    Ok(room.log_mut().get(UNMET_SERVERS, &[])?.is_some())
}

/// Says that it has none.
pub fn note_all_servers_met(room: &mut LiveRoom) -> io::Result<()> {
    room.slot::<IsNoted>().0.0 = false;
    room.log_mut().delete(UNMET_SERVERS, &[])
}

/// Makes the note in the file of a room that no server holds yet.
pub(crate) fn note_unmet_servers_in(file: &mut Database) -> io::Result<()> {
    file.put(UNMET_SERVERS, &[], &[])
}
