//! The fraud proof against a statement that puts real events under an invented create event.
//!
//! No step can refute such a statement, because the room that it speaks of does not exist. But a
//! room has one create event, and an honest server holds every ancestor of what it signs for. So
//! it is enough to show that a named event descends from another create event.

use roomstate_event::{EventId, Keys, Pdu};

use super::MAX_EVENTS;
use super::contents::decoder;
use crate::invalid::require;
use crate::wire::Encoder;
use crate::{Invalid, Kind, RoomRef, Signed, authorship};

/// Makes the proof. `descent` starts with an event that `statement` names, goes on from each
/// event to one of its parents, and ends with the create event of `room`.
pub fn prove_wrong_room(room: &RoomRef, statement: &Signed, descent: &[Pdu]) -> Vec<u8> {
    let mut out = Encoder::after(Kind::WrongRoom.prefix());
    room.write(&mut out);
    out.list(descent, |out, pdu| out.event(&authorship::bare(pdu)));
    [out.out, statement.to_bytes()].concat()
}

/// Returns the false statement, and the event in it that belongs to another room.
pub(super) fn check(proof: &[u8], keys: &Keys) -> Result<(Signed, EventId), Invalid> {
    let input = &mut decoder(proof, Kind::WrongRoom)?;
    let room = RoomRef::read(input)?;
    let descent: Vec<Pdu> = input.list(MAX_EVENTS, |input| input.event(&room))?;
    let signed = Signed::from_bytes(input.input.rest())?;
    signed.check(keys)?;

    let (Some(named), Some(create)) = (descent.first(), descent.last()) else {
        return Err(Invalid::NoFraud);
    };
    room.check(create)?;
    descent.iter().try_for_each(authorship::check_bare)?;
    let cites = |child: &Pdu, parent: &Pdu| {
        child.prev_events().iter().chain(child.auth_events()).any(|id| *id == parent.id())
    };
    require(descent.is_sorted_by(cites), "an event does not cite the one after it")?;
    let is_named = signed.statement.claim.links().iter().any(|link| link.id == named.id());
    if !is_named || signed.statement.create == room.create {
        return Err(Invalid::NoFraud);
    }
    Ok((signed, named.id()))
}
