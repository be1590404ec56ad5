//! A data folder as a server with a bug would have left it.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use roomstate_event::codec::Reader;
use roomstate_event::{EventId, Keys, Pdu};
use roomstate_room::{Log, Room};
use roomstate_rules::Rule;

/// Puts a room into a data folder, with the accepted event `wrong` stored as rejected. All that
/// follows is computed from that, so the folder is consistent. `events` has ancestors first.
pub fn miscompute(
    data: &Path,
    keys: Keys,
    events: impl IntoIterator<Item = Pdu>,
    wrong: EventId,
) -> Result<()> {
    roomstate_node::preload(data, keys, |log| {
        let mut events = events.into_iter();
        let mut room = Room::create(events.next().context("there are no events")?, log)?;
        for event in events {
            room.insert(&event)?;
            if event.id() == wrong {
                room = reject_newest(room, wrong)?;
            }
        }
        Ok(room)
    })
}

fn reject_newest<L: Log>(mut room: Room<L>, id: EventId) -> Result<Room<L>> {
    let mut record = room.record(&id)?;
    ensure!(std::mem::take(&mut record.accepted), "{id} is rejected anyway");
    let (mut log, mut place, mut bytes) = (room.into_log(), 0, Vec::new());
    log.scan(&mut |at, _| {
        place = at;
        Ok(())
    })?;
    log.read(place, &mut bytes)?;

    // The kind, the ID, the seal, two roots, the number of entries, the verdict.
    ensure!(bytes.get(1..33) == Some(id.as_bytes()), "the log's format has changed");
    bytes[33..65].copy_from_slice(&record.seal().0);
    let mut rest = Reader::new(&bytes[129..]);
    rest.varint()?;
    let verdict = bytes.len() - rest.rest().len();
    bytes[verdict] = Rule::SendPower.code();
    log.remove(place)?;
    log.append(&bytes)?;
    Ok(Room::restore(log)?)
}
