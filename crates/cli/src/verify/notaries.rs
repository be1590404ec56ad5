//! The keys that a room's notaries have signed, for a verifier that chooses to believe them.

use std::path::Path;

use anyhow::{Context, Result};
use roomstate_event::{EventId, Keys, Pdu, RoomVersion};
use roomstate_protocol::keys::NotarisedKeys;

use crate::files;

pub struct Notarised {
    /// The create event that names the notaries. The keys count in its room alone.
    pub create: EventId,
    pub event_keys: Keys,
}

/// Reads a create event, and then appointments and key documents, one a line.
pub fn read(path: &Path, own_keys: &Keys) -> Result<Notarised> {
    let text = String::from_utf8(files::read(path)?)?;
    parse(&text, own_keys).with_context(|| format!("cannot use {}", path.display()))
}

fn parse(text: &str, own_keys: &Keys) -> Result<Notarised> {
    let mut lines = text.lines();
    let json = lines.next().unwrap_or_default().as_bytes();
    let create = RoomVersion::of_create_event(json).and_then(|version| Pdu::parse(json, version));
    let create = create.context("its first line is no create event")?;
    if !create.version().room_id_is_create_id() {
        create
            .verify(own_keys)
            .context("before version 12, a create event needs a key from --keys")?;
    }
    let mut room = NotarisedKeys::of(&create).context("the room names no notaries")?;
    let mut event_keys = Keys::clone(room.event_keys());
    // The room holds on to only so many documents that no stored event needs.
    for page in Vec::from_iter(lines).chunks(1024) {
        page.iter().for_each(|line| _ = room.offer(line));
        event_keys.extend(room.event_keys());
    }
    Ok(Notarised { create: create.id(), event_keys })
}
