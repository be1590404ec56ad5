//! The PDUs that go with marks. Only their IDs are vouched for, and nothing proves their signatures.
//!
//! ```text
//! copies = list(event)
//! ```

use roomstate_event::Pdu;

use super::MAX_LISTED;
use crate::wire::{Decoder, Encoder};
use crate::{Invalid, RoomRef};

/// Encodes up to [`MAX_LISTED`] events, with their signatures.
pub fn pack_copies(events: &[Pdu]) -> Vec<u8> {
    let mut out = Encoder::after(Vec::new());
    out.list(events, Encoder::event);
    out.out
}

/// Decodes them, and checks that a resident would take each copy into the room.
pub fn unpack_copies(bytes: &[u8], room: &RoomRef) -> Result<Vec<Pdu>, Invalid> {
    let mut input = Decoder::new(bytes);
    let events: Vec<Pdu> = input.list(MAX_LISTED, |input| input.event(room))?;
    input.input.finish()?;
    events.iter().try_for_each(|it| room.check_copy(it)).map(|()| events)
}
