//! What a withdrawal keeps of the judgements of redactions.

use std::collections::HashMap;

use roomstate_event::EventId;
use roomstate_room::{Membership, Position, Reach, Room};
use roomstate_store::Database;
use roomstate_store::tables::{LIMITS_OF_REDACTIONS, ORDER_BEFORE_WITHDRAWALS, WAITING_REDACTIONS};

use crate::JobError;

/// The value for a redaction that was judged by a forged entry.
const VOID: &[u8] = b"void";

/// Notes the judgements by their redactions' IDs, before a withdrawal has them made again. The ban that had
/// limited one may then resolve after it, or never.
pub(super) fn keep_limits(room: &mut Room<Database>) -> Result<(), JobError> {
    // The right to hide may have come from an assumed state.
    let mut hiding = Vec::new();
    room.log_mut().each(WAITING_REDACTIONS, |id, _| hiding.push(id.to_vec()))?;
    hiding.iter().try_for_each(|id| room.log_mut().delete(WAITING_REDACTIONS, id))?;
    for position in room.ignored_redactions(&mut 0).into_iter().chain(room.provisional_redactions())
    {
        let id = room.id_at(position);
        if let (Some(reach), Some(_)) = (room.reach_at(position)?, room.target_at(position)?)
            && room.log_mut().get(LIMITS_OF_REDACTIONS, id.as_bytes())?.as_deref() != Some(VOID)
        {
            room.log_mut().put(LIMITS_OF_REDACTIONS, id.as_bytes(), &[reach as u8])?;
        }
    }
    keep_order(room)
}

/// Notes the order of the obeyed redactions and of whatever may have taken a right since. The withdrawal
/// resolves concurrent events in any order.
fn keep_order(room: &mut Room<Database>) -> Result<(), JobError> {
    let (obeyed, known) = (room.provisional_redactions(), earlier_order(room)?);
    let matters = |it: &Position| {
        obeyed.contains(it)
            || room.key_at(*it) == Some(("m.room.power_levels", ""))
            || room.membership_at(*it).is_some_and(|it| it != Membership::Join)
    };
    let since = obeyed.first().into_iter().flat_map(|first| first.until(room.end()));
    let new = since.filter(matters).map(|it| room.id_at(it)).filter(|id| !known.contains_key(id));
    for (id, number) in Vec::from_iter(new.zip(known.len() as u64..)) {
        room.log_mut().put(ORDER_BEFORE_WITHDRAWALS, id.as_bytes(), &number.to_be_bytes())?;
    }
    Ok(())
}

/// That order.
pub(super) fn earlier_order(room: &mut Room<Database>) -> Result<HashMap<EventId, u64>, JobError> {
    let mut order = HashMap::new();
    room.log_mut().each(ORDER_BEFORE_WITHDRAWALS, |id, number| {
        if let (Ok(id), Ok(number)) = (id.try_into(), number.try_into()) {
            order.insert(EventId::from_bytes(id), u64::from_be_bytes(number));
        }
    })?;
    Ok(order)
}

/// Says that a redaction's judgement must not outlast a withdrawal.
pub(super) fn void_limit(room: &mut Room<Database>, redaction: &EventId) -> Result<(), JobError> {
    Ok(room.log_mut().put(LIMITS_OF_REDACTIONS, redaction.as_bytes(), VOID)?)
}

/// How far a new judgement may reach, if there was one before a withdrawal.
pub(super) fn earlier_limit(
    room: &mut Room<Database>,
    redaction: &EventId,
) -> Result<Option<Reach>, JobError> {
    let row = room.log_mut().get(LIMITS_OF_REDACTIONS, redaction.as_bytes())?.unwrap_or_default();
    Ok([Reach::Nobody, Reach::OwnServer, Reach::Anybody].into_iter().find(|it| row == [*it as u8]))
}
