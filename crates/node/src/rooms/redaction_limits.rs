//! A redaction that was ignored stays ignored across a withdrawal.

use roomstate_event::EventId;
use roomstate_room::{Reach, Room};
use roomstate_store::Database;

use crate::JobError;

/// By redaction, how far it had reached before a withdrawal.
const TABLE: &str = "limits of redactions";

/// Notes the ignored redactions by their IDs, before a withdrawal has them judged again. The ban that had
/// limited one may then resolve after it, or never.
pub(super) fn keep_limits(room: &mut Room<Database>) -> Result<(), JobError> {
    for position in room.ignored_redactions(&mut 0) {
        if let (Some(reach), Some(_)) = (room.reach_at(position)?, room.target_at(position)?) {
            let id = room.id_at(position);
            room.log_mut().put(TABLE, id.as_bytes(), &[reach as u8])?;
        }
    }
    Ok(())
}

/// How far a new judgement may reach.
pub(super) fn earlier_limit(
    room: &mut Room<Database>,
    redaction: &EventId,
) -> Result<Reach, JobError> {
    let row = room.log_mut().get(TABLE, redaction.as_bytes())?.unwrap_or_default();
    let limit = [Reach::Nobody, Reach::OwnServer].into_iter().find(|it| row == [*it as u8]);
    Ok(limit.unwrap_or(Reach::Anybody))
}
