//! Sending power levels again that another server's user has redacted. Synapse judges by what is left of them,
//! and we by the whole event.

mod choice;
mod doubted_joins;

use roomstate_event::Pdu;
use roomstate_room::Position;

pub(crate) use self::choice::JoinedUsers;
use super::signer::Signer;
use super::{Author, uncertified};
use crate::policy_server::Need;
use crate::rooms::creators;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

const LEVELS: &str = "m.room.power_levels";

impl Author {
    /// Sends the power levels in force again if they are redacted, and then kicks those who have got in under them. It
    /// does neither if somebody outranks all our users.
    pub async fn mend_redacted_levels(&self, room: &RoomHandle) -> Result<(), JobError> {
        while room.run(Priority::Live, next_event).await?.is_some() {
            room.keys().certify_own_key().await.map_err(uncertified)?;
            let send = |room: &mut LiveRoom, signer: &mut Signer| {
                next_event(room)?.map_or(Ok(()), |it| signer.admit(room, it).map(drop))
            };
            self.run_signing(room, (Priority::Live, false), Need::Optional, send).await?;
        }
        Ok(())
    }
}

fn next_event(room: &mut LiveRoom) -> Result<Option<Pdu>, JobError> {
    room.require_serving()?;
    if !room.has_obeyed_redaction() {
        return Ok(None);
    }
    renewal(room)?.map_or_else(|| doubted_joins::next_kick(room), |it| Ok(Some(it)))
}

fn renewal(room: &mut LiveRoom) -> Result<Option<Pdu>, JobError> {
    let in_force = room.present().entry_in_force(LEVELS, "")?;
    let Some(original) = in_force.filter(|it| is_redacted(room, it)) else { return Ok(None) };
    let draft = joined_users(room)?.restoration_of(&original);
    draft.map(|it| room.present().draft(it)).transpose()
}

fn is_redacted(room: &LiveRoom, event: &Pdu) -> bool {
    room.position(&event.id()).is_some_and(|it| room.is_redacted_at(it))
}

fn joined_users(room: &mut LiveRoom) -> Result<JoinedUsers, JobError> {
    let (create, state) = (room.event_at(Position::FIRST)?, room.present().state()?);
    let (context, mut joined_creators) = (room.context.clone(), Vec::new());
    for creator in creators(&create) {
        if room.present().is_joined(&creator)? {
            joined_creators.push(creator);
        }
    }
    let joins = room.joins_of(state, &context.settings.name);
    let ours = joins.iter().filter_map(|id| Some(room.sender_at(room.position(id)?).into()));
    Ok(JoinedUsers { create, creators: joined_creators, ours: ours.collect() })
}
