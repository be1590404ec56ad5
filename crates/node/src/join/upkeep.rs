//! Looking after a join once it is verified: a second resident gets it, and it is withdrawn when
//! it turns out not to hold.

use std::collections::BTreeMap;

use roomstate_certificate::Conviction;
use roomstate_event::{EventId, Pdu, ServerName, is_user_of};
use roomstate_protocol::Timers;
use roomstate_protocol::join::Failure;
use roomstate_protocol::join::spreading::{Spreading, outlasts_a_disk};
use tokio::time::sleep;

use super::newcomer::holders_of;
use super::parts::Parts;
use super::{Join, JoinStatus, SavedJoin, Stage, VerifiedJoin, Withdrawal, client};
use crate::rooms::{idle, is_kept_by_resolution, is_removed_behind_gap, membership_of};
use crate::witness::Convictions;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// Offers the join to other residents until a second one has it, or this server is one itself.
pub(super) async fn spread(parts: &Parts, join: &Join, verified: &VerifiedJoin) {
    let mut spreading = Spreading::new(&verified.residents, &Timers::DEFAULT);
    let mut refusals = BTreeMap::new();
    let is_convicted = |name: &ServerName| parts.disputes.convictions().is_convicted(name);
    let is_needed = |status: JoinStatus| {
        !outlasts_a_disk(status.held_by.len(), status.stage == Stage::Resident)
            && (status.error.is_none() || status.withdrawn == Some(Withdrawal::ResolvedAway))
    };
    while join.status().is_some_and(is_needed) {
        let pause = spreading.begin_round(&mut rand::rng());
        sleep(pause).await;
        let mut holders = holders_of(&join.holders, verified.join.id());
        holders.extend(join.status().into_iter().flat_map(|it| it.held_by));
        while let Some(resident) = spreading.next_offer(&holders, is_convicted) {
            match client::send_join(&parts.client, &resident, &verified.join).await {
                Ok(_) => drop(holders.insert(resident)),
                Err(Failure::Refused(refusal)) if refusal.status == 403 => {
                    refusals.insert(resident.clone(), format!("{resident}: {refusal}"));
                }
                Err(failure) => tracing::debug!(%resident, %failure, "the join is not taken"),
            }
        }
        refusals.retain(|resident, _| !holders.contains(resident));
        let held_by = Vec::from_iter(holders.iter().cloned());
        report(join, held_by, refusals.values().cloned().collect()).await;
    }
}

async fn report(join: &Join, held_by: Vec<ServerName>, mut refused_by: Vec<String>) {
    refused_by.extend(join.status().iter().flat_map(JoinStatus::denials).cloned());
    if join.status().is_some_and(|it| (&it.held_by, &it.refused_by) == (&held_by, &refused_by)) {
        return;
    }
    if !refused_by.is_empty() {
        tracing::warn!(room = %join.room_id, ?held_by, ?refused_by, "residents refuse our join");
    }
    let record = |SavedJoin { status, .. }: &mut SavedJoin| {
        (status.held_by, status.refused_by) = (held_by.clone(), refused_by.clone());
    };
    let _ = join.save(record).await;
}

/// Withdraws the join if fraud proofs leave it without a basis before stage 3 has confirmed it.
///
/// A proof mostly refutes an earlier seal, and not the very statement of stage 1. One convicted
/// witness may have been right there, so it takes all of them.
pub(super) async fn watch_for_fraud(
    convictions: &Convictions,
    join: &Join,
    verified: &VerifiedJoin,
) {
    let Some(statement) = verified.sealed.iter().flat_map(|it| &it.statements).next() else {
        return;
    };
    let witnesses = join.status().map(|status| status.witnesses).unwrap_or_default();
    let refutation = |all: &[Conviction]| {
        let refutes =
            |it: &&Conviction| it.statements() == std::slice::from_ref(&statement.statement);
        let is_convicted = |name: &ServerName| all.iter().any(|it| it.server() == name);
        match all.iter().find(refutes) {
            Some(it) => Some(format!("the fraud proof against {} refutes stage 1", it.server())),
            None => (witnesses.iter().all(is_convicted))
                .then(|| "there is a fraud proof against every witness of stage 1".into()),
        }
    };
    let reason = convictions.until(refutation).await;
    if join.status().is_some_and(|it| it.stage < Stage::Resident && it.error.is_none()) {
        join.withdraw(Withdrawal::Refuted, reason).await;
    }
}

/// Withdraws the join while the room, which this server holds, does not have its user in it.
pub(super) async fn watch_membership(room: &RoomHandle, join: &Join, event: &Pdu) {
    let mut changes = room.watch();
    loop {
        let is_settled = check_membership(room, join, event).await.is_ok();
        sleep(Timers::DEFAULT.join.membership_check).await;
        if changes.has_changed().is_err() || is_settled && idle(changes.changed()).await.is_err() {
            return;
        }
    }
}

/// Makes the join's status say whether the room has its user now.
pub(super) async fn check_membership(
    room: &RoomHandle,
    join: &Join,
    event: &Pdu,
) -> Result<(), JobError> {
    let event = event.clone();
    let look = move |room: &mut LiveRoom| loss_of_membership(room, &event);
    let loss = room.run_admitted(Priority::Live, look).await.inspect_err(|error| {
        tracing::debug!(room = %join.room_id, %error, "cannot read the present");
    })?;
    let Some(status) = join.status() else { return Ok(()) };
    match loss {
        Some((withdrawal, reason)) if status.withdrawn != Some(withdrawal) => {
            join.withdraw(withdrawal, reason).await
        }
        None if status.withdrawn.is_some() => join.reinstate().await,
        _ => {}
    }
    Ok(())
}

/// Refuses if our copy of the room shows that a join, which another server has just taken, has lost at its merge.
pub async fn require_join_holds(room: &crate::RoomHandle, join: Pdu) -> Result<(), JobError> {
    let look = move |room: &mut LiveRoom| {
        let can_tell = room.require_serving().is_ok() && room.position(&join.id()).is_some();
        match can_tell.then(|| loss_of_membership(room, &join)).transpose()?.flatten() {
            Some((_, reason)) => Err(JobError::unavailable(format!(
                "the join has crossed a change that its contact lacked, and has not held: {reason}"
            ))),
            None => Ok(()),
        }
    };
    room.run_admitted(Priority::Join, look).await
}

/// How the user of a join has come to be out of the room, unless that user is in it.
pub(crate) fn loss_of_membership(
    room: &mut LiveRoom,
    join: &Pdu,
) -> Result<Option<(Withdrawal, String)>, JobError> {
    room.require_serving()?;
    // Each question chooses the parents anew. Asked after the state, this one could merge the join.
    let is_merged = room.present().has_merged(&join.id())?;
    let (state, user) = (room.present().state()?, join.sender());
    let restrictions = room.present().restrictions()?;
    let is_users = |id: &EventId| {
        room.position(id).and_then(|it| room.key_at(it)) == Some(("m.room.member", user))
    };
    let removal = restrictions.into_iter().rfind(is_users);
    let entry = removal.or_else(|| room.get(state, "m.room.member", user));
    let entry = entry.map(|id| room.held(&id)).transpose()?;
    let is_join = |event: &Pdu| {
        event.state_key() == Some(user) && membership_of(event).as_deref() == Some("join")
    };
    if entry.as_ref().is_some_and(is_join) {
        let is_ours = is_user_of(&room.context.settings.name, user);
        let reason = || format!("an event that waits for its ancestors has removed {user}");
        let is_removed = is_ours && is_merged && is_removed_behind_gap(room)?;
        return Ok(is_removed.then(|| (Withdrawal::Removed, reason())));
    }
    if entry.is_none() && is_kept_by_resolution(room, Some(user))? {
        return Ok(None);
    }
    if removal.is_none() && !is_merged {
        match room.present().check(join) {
            Err(JobError::Forbidden(_)) => {}
            is_on_its_way => return is_on_its_way.map(|()| None),
        }
    }
    // An invite, a ban or an unban may have followed.
    let end = entry.as_ref().map(|it| room.present().end_of_join(join, &it.id())).transpose()?;
    let entry = end.flatten().map(|id| room.held(&id)).transpose()?.or(entry);
    let cited = entry.iter().flat_map(|entry| entry.auth_events());
    let follows_a_join = cited.filter_map(|id| room.held(id).ok()).any(|event| is_join(&event));
    Ok(Some(match entry {
        Some(entry) if entry.sender() == user && entry.depth() > join.depth() => {
            (Withdrawal::Left, format!("{user} has left the room"))
        }
        Some(entry) if follows_a_join => {
            (Withdrawal::Removed, format!("{} has removed {user} from the room", entry.sender()))
        }
        _ => (Withdrawal::ResolvedAway, format!("state resolution has undone the join of {user}")),
    }))
}
