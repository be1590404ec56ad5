//! Since which event a name has had a power in a room.
//!
//! The power levels are followed back only while they are newer than the account and have its name, which is seldom far.

use futures::future::try_join_all;
use roomstate_event::Pdu;
use roomstate_federation::MatrixError;
use roomstate_node::member::Member;
use roomstate_node::rooms::is_privileged;
use roomstate_node::{JobError, LiveRoom};
use roomstate_protocol::lost_names::{Account, Grant};

pub(super) const POWER_LEVELS: &str = "m.room.power_levels";

pub(super) fn on_resident(
    room: &mut LiveRoom,
    account: &Account,
) -> Result<Option<Grant>, JobError> {
    let (create, state) = (room.held(&room.create_id())?, room.present().state()?);
    let mut position = room.get(state, POWER_LEVELS, "").and_then(|id| room.position(&id));
    let mut grant = None;
    while goes_on(&mut grant, &create, position.map(|it| room.event_at(it)).transpose()?, account) {
        position = position.and_then(|it| room.replaced_at(it));
    }
    Ok(grant)
}

/// The same, from the newest power `levels` that a member may read.
pub(super) async fn on_member(
    member: &Member,
    mut levels: Option<Pdu>,
    account: &Account,
) -> Result<Option<Grant>, MatrixError> {
    let mut grant = None;
    while goes_on(&mut grant, member.create(), levels.clone(), account) {
        let cited = levels.iter().flat_map(Pdu::auth_events).map(|id| member.event(*id));
        let mut cited = try_join_all(Vec::from_iter(cited)).await?.into_iter().map(|it| it.pdu);
        levels = cited.find(|it| it.event_type() == POWER_LEVELS);
    }
    Ok(grant)
}

/// Takes one step back, and says whether the power levels before these are needed. Before the first ones,
/// the create event gives the power.
fn goes_on(
    grant: &mut Option<Grant>,
    create: &Pdu,
    levels: Option<Pdu>,
    account: &Account,
) -> bool {
    let is_first = levels.is_none();
    if !is_privileged(create, levels.as_ref(), &account.user) {
        grant.iter_mut().for_each(|it| it.is_first = is_first);
        return false;
    }
    let event = levels.unwrap_or_else(|| create.clone());
    !account.is_older(&grant.insert(Grant { event, is_first }).event) && !is_first
}
