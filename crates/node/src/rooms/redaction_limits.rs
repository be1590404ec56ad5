//! What a withdrawal keeps of the judgements of redactions.

use roomstate_event::EventId;
use roomstate_room::{Reach, Room};
use roomstate_store::Database;

use crate::JobError;

/// By redaction, how far it had reached before a withdrawal.
const TABLE: &str = "limits of redactions";
/// By waiting redaction, the target that it hides, and then the only server whose events it reaches, if any.
pub(super) const HIDING_TABLE: &str = "waiting redactions";
/// The value for a redaction that was judged by a forged entry.
const VOID: &[u8] = b"void";

/// Notes the judgements by their redactions' IDs, before a withdrawal has them made again. The ban that had
/// limited one may then resolve after it, or never.
pub(super) fn keep_limits(room: &mut Room<Database>) -> Result<(), JobError> {
    // The right to hide may have come from an assumed state.
    let mut hiding = Vec::new();
    room.log_mut().each(HIDING_TABLE, |id, _| hiding.push(id.to_vec()))?;
    hiding.iter().try_for_each(|id| room.log_mut().delete(HIDING_TABLE, id))?;
    for position in room.ignored_redactions(&mut 0).into_iter().chain(room.provisional_redactions())
    {
        let id = room.id_at(position);
        if let (Some(reach), Some(_)) = (room.reach_at(position)?, room.target_at(position)?)
            && room.log_mut().get(TABLE, id.as_bytes())?.as_deref() != Some(VOID)
        {
            room.log_mut().put(TABLE, id.as_bytes(), &[reach as u8])?;
        }
    }
    Ok(())
}

/// Says that a redaction's judgement must not outlast a withdrawal.
pub(super) fn void_limit(room: &mut Room<Database>, redaction: &EventId) -> Result<(), JobError> {
    Ok(room.log_mut().put(TABLE, redaction.as_bytes(), VOID)?)
}

/// How far a new judgement may reach, if there was one before a withdrawal.
pub(super) fn earlier_limit(
    room: &mut Room<Database>,
    redaction: &EventId,
) -> Result<Option<Reach>, JobError> {
    let row = room.log_mut().get(TABLE, redaction.as_bytes())?.unwrap_or_default();
    Ok([Reach::Nobody, Reach::OwnServer, Reach::Anybody].into_iter().find(|it| row == [*it as u8]))
}
