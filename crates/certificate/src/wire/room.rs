//! The room that a certificate is about.

use roomstate_event::codec::{DecodeError, Write};
use roomstate_event::{EventId, Pdu, RoomId, RoomVersion, json};
use roomstate_resolve::{begins_room, check_copy};

use super::{Decoder, Encoder};
use crate::Invalid;
use crate::invalid::require;

/// A room: its create event, and what is needed to unpack its events.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RoomRef {
    /// The create event, which *is* the room.
    pub create: EventId,
    /// The room's version.
    pub version: RoomVersion,
    /// The room's ID.
    pub room_id: RoomId,
}

impl RoomRef {
    /// The room that `create` begins.
    pub fn of(create: &Pdu) -> Self {
        Self { create: create.id(), version: create.version(), room_id: create.room_id().into() }
    }

    /// Checks the version and the room ID, under which `create` was unpacked, against the event.
    pub(crate) fn check(&self, create: &Pdu) -> Result<(), DecodeError> {
        require(
            Self::of(create) == *self && begins_room(create),
            "the room does not begin with its create event",
        )?;
        let version = json::get(create.content(), "room_version").and_then(json::string);
        require(
            version.as_deref() == Some(self.version.as_str()),
            "the create event names another room version",
        )
    }

    /// Checks that a resident would take this copy of an event into the room.
    pub fn check_copy(&self, pdu: &Pdu) -> Result<(), Invalid> {
        check_copy(pdu, self.create, self.version, &self.room_id)
            .map_err(|error| Invalid::Event(pdu.id(), error))
    }

    pub(crate) fn write(&self, out: &mut Encoder) {
        out.hash(self.create.as_bytes());
        out.out.push(self.version.number());
        out.out.put_str(&self.room_id);
    }

    pub(crate) fn read(input: &mut Decoder) -> Result<Self, DecodeError> {
        Ok(Self {
            create: input.id()?,
            version: RoomVersion::from_number(input.input.byte()?)
                .ok_or(DecodeError("unsupported room version"))?,
            room_id: input.input.str()?.into(),
        })
    }
}
