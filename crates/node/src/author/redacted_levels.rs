//! Sending power levels again that another server's user has redacted. Synapse judges by what is left of them,
//! and we by the whole event.

use roomstate_event::{Pdu, Template, json};
use roomstate_room::Position;

use super::signer::Signer;
use super::{Author, draft_of, uncertified};
use crate::policy_server::Need;
use crate::rooms::{Levels, loses_a_level};
use crate::{Draft, JobError, LiveRoom, Priority, RoomHandle};

impl Author {
    /// Sends the power levels in force again if they are redacted, and nobody outranks one of our users.
    pub async fn renew_redacted_levels(&self, room: &RoomHandle) -> Result<(), JobError> {
        if room.run(Priority::Live, renewal).await?.is_none() {
            return Ok(());
        }
        room.keys().certify_own_key().await.map_err(uncertified)?;
        let renew = |room: &mut LiveRoom, signer: &mut Signer| {
            renewal(room)?.map_or(Ok(()), |it| signer.admit(room, it).map(drop))
        };
        self.run_signing(room, (Priority::Live, false), Need::Optional, renew).await
    }
}

/// State resolution applies concurrent power levels by falling power, and then by time. With the highest
/// power and the original's timestamp, this one comes first, and so undoes none of them.
fn renewal(room: &mut LiveRoom) -> Result<Option<Pdu>, JobError> {
    room.require_serving()?;
    if !room.has_obeyed_redaction() {
        return Ok(None);
    }
    let in_force = room.present().entry_in_force("m.room.power_levels", "")?;
    let is_redacted = |it: &Pdu| room.position(&it.id()).is_some_and(|it| room.is_redacted_at(it));
    let Some(original) = in_force.filter(is_redacted).filter(loses_a_level) else {
        return Ok(None);
    };
    let (create, state) = (room.event_at(Position::FIRST)?, room.present().state()?);
    let (levels, context) =
        (Levels { levels: Some(&original), create: &create }, room.context.clone());
    let listed = json::get(original.content(), "users").filter(|it| it.starts_with('{'));
    let listed = listed.into_iter().flat_map(json::members).map(|it| it.0);
    let highest = listed.reduce(|best, it| if levels.outranks(&it, &best) { it } else { best });
    let (highest, joins) =
        (highest.unwrap_or_default(), room.joins_of(state, &context.settings.name));
    let mut ours = joins.iter().filter_map(|id| Some(room.sender_at(room.position(id)?)));
    let Some(sender) = ours.find(|it| !levels.outranks(&highest, it)) else { return Ok(None) };
    let draft = Draft { sender: sender.into(), ..draft_of(&original) };
    let placed = room.present().draft(draft.clone())?;
    let template = Template {
        auth_events: placed.auth_events().into(),
        depth: placed.depth(),
        origin_server_ts: original.origin_server_ts(),
        ..draft.on(placed.room_id(), placed.prev_events().into(), None)
    };
    Ok(Some(template.build_for_sending(room.version())?))
}
