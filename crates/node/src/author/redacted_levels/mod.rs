//! Sending power levels again that another server's user has redacted. Synapse judges by what is left of them,
//! and we by the whole event.

mod doubted_joins;

use roomstate_event::{Pdu, Template, json};
use roomstate_room::Position;

use super::signer::Signer;
use super::{Author, draft_of, uncertified};
use crate::policy_server::Need;
use crate::rooms::{Levels, creators, loses_a_level};
use crate::{Draft, JobError, LiveRoom, Priority, RoomHandle};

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

/// State resolution applies concurrent power levels by falling power, and then by time. With the highest
/// power and the original's timestamp, this one comes first, and so undoes none of them.
fn renewal(room: &mut LiveRoom) -> Result<Option<Pdu>, JobError> {
    let in_force = room.present().entry_in_force(LEVELS, "")?;
    let Some(original) = in_force.filter(|it| is_redacted(room, it)).filter(loses_a_level) else {
        return Ok(None);
    };
    let Some(sender) = highest_own_user(room, &original)? else { return Ok(None) };
    let create = room.event_at(Position::FIRST)?;
    if !(Levels { levels: Some(&original), create: &create }).lets_restore(&sender) {
        return Ok(None);
    }
    backdated(room, Draft { sender, ..draft_of(&original) }, &original).map(Some)
}

/// An event on the present, with the timestamp of an earlier one.
fn backdated(room: &mut LiveRoom, draft: Draft, earlier: &Pdu) -> Result<Pdu, JobError> {
    let placed = room.present().draft(draft.clone())?;
    let template = Template {
        auth_events: placed.auth_events().into(),
        depth: placed.depth(),
        origin_server_ts: earlier.origin_server_ts(),
        ..draft.on(placed.room_id(), placed.prev_events().into(), None)
    };
    Ok(template.build_for_sending(room.version())?)
}

fn is_redacted(room: &LiveRoom, event: &Pdu) -> bool {
    room.position(&event.id()).is_some_and(|it| room.is_redacted_at(it))
}

/// A joined user of ours whom nobody outranks under these power levels, but for creators who have left.
fn highest_own_user(room: &mut LiveRoom, event: &Pdu) -> Result<Option<String>, JobError> {
    let (create, state) = (room.event_at(Position::FIRST)?, room.present().state()?);
    let (levels, context) = (Levels { levels: Some(event), create: &create }, room.context.clone());
    let listed = json::get(event.content(), "users").filter(|it| it.starts_with('{'));
    let listed = listed.into_iter().flat_map(json::members).map(|it| String::from(it.0));
    let mut joined_creators = Vec::new();
    for creator in creators(&create) {
        if room.present().is_joined(&creator)? {
            joined_creators.push(creator);
        }
    }
    // The empty name has the level of all who are not listed.
    let higher = |best: String, it: String| if levels.outranks(&it, &best) { it } else { best };
    let highest = listed.chain(joined_creators).fold(String::new(), higher);
    let joins = room.joins_of(state, &context.settings.name);
    let mut ours = joins.iter().filter_map(|id| Some(room.sender_at(room.position(id)?)));
    Ok(ours.find(|it| !levels.outranks(&highest, it)).map(Into::into))
}
