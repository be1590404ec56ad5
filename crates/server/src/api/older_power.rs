//! Whether a user's power in a room is from before some time, such as the registration of its account.
//!
//! The power levels are followed back only while they are newer than that and have the user, which is seldom far.

use futures::future::try_join_all;
use roomstate_event::Pdu;
use roomstate_federation::MatrixError;
use roomstate_node::member::Member;
use roomstate_node::rooms::is_privileged;
use roomstate_node::{JobError, LiveRoom};

pub(super) const POWER_LEVELS: &str = "m.room.power_levels";

pub(super) fn on_resident(
    room: &mut LiveRoom,
    user: &str,
    before_ts: i64,
) -> Result<bool, JobError> {
    let (create, state) = (room.held(&room.create_id())?, room.present().state()?);
    let mut position = room.get(state, POWER_LEVELS, "").and_then(|id| room.position(&id));
    loop {
        let levels = position.map(|it| room.event_at(it)).transpose()?;
        if let Some(is_older) = decide(&create, levels.as_ref(), user, before_ts) {
            return Ok(is_older);
        }
        position = position.and_then(|it| room.replaced_at(it));
    }
}

/// The same, from the newest power `levels` that a member may read.
pub(super) async fn on_member(
    member: &Member,
    mut levels: Option<Pdu>,
    user: &str,
    before_ts: i64,
) -> Result<bool, MatrixError> {
    loop {
        if let Some(is_older) = decide(member.create(), levels.as_ref(), user, before_ts) {
            return Ok(is_older);
        }
        let cited = levels.iter().flat_map(Pdu::auth_events).map(|id| member.event(*id));
        let mut cited = try_join_all(Vec::from_iter(cited)).await?.into_iter().map(|it| it.pdu);
        levels = cited.find(|it| it.event_type() == POWER_LEVELS);
    }
}

/// The answer, unless it takes the power levels before these. Before the first ones, the create event gives it.
fn decide(create: &Pdu, levels: Option<&Pdu>, user: &str, before_ts: i64) -> Option<bool> {
    let is_older = levels.unwrap_or(create).origin_server_ts() < before_ts;
    match is_privileged(create, levels, user) {
        true if !is_older && levels.is_some() => None,
        has_power => Some(has_power && is_older),
    }
}
