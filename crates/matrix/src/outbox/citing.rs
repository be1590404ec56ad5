//! Events whose parents a follower has purged. Synapse drops such an event when it is pushed, but fetches
//! it as the parent of a newer one. So a dummy event cites it, and those after it then have their parents.

use std::collections::HashSet;

use roomstate_event::{EventId, Pdu, ServerName, server_of};
use roomstate_node::renewal::renew_before_merge;
use roomstate_node::rooms::demotions_among;
use roomstate_node::sync::users_to_ask_for;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};

use crate::roster::LOOK_BACK;
use crate::{Matrix, RemoteHistory, fetch_missing, hidden_demotions};

/// A full inbox drops events too. Only one that was made behind a gap is cited after fewer sendings.
const SENDINGS_BEFORE_CITING: u32 = 3;

/// The events that such dummy events have cited since the room was loaded.
#[derive(Default)]
struct Cited(HashSet<EventId>);

/// Cites an event that a follower keeps dropping, if the follower has gone on beyond it.
pub(super) async fn cite_dropped(
    matrix: &Matrix,
    room: &RoomHandle,
    name: ServerName,
    id: EventId,
    sendings: u32,
) -> Result<(), JobError> {
    let is_early = sendings < SENDINGS_BEFORE_CITING;
    if is_early && room.summary().waiting == 0 {
        return Ok(());
    }
    let read = move |room: &mut LiveRoom| {
        if room.position(&id).is_none() || room.slot::<Cited>().0.0.contains(&id) {
            return Ok(None);
        }
        let (event, mut users) = (room.held(&id)?, users_to_ask_for(room)?);
        let has_left = users.is_empty() && room.context.settings.name == event.origin();
        users.extend(has_left.then(|| event.sender().into()));
        // Else a follower that shows nothing would have us cite each dummy event in turn.
        Ok((event.event_type() != "org.matrix.dummy_event").then_some((event, users, has_left)))
    };
    let Some((event, users, has_left)) = room.run(Priority::Bulk, read).await? else {
        return Ok(());
    };
    let history = RemoteHistory { matrix, room, holder: &name };
    let tips = history.forward_extremities(&users).await.unwrap_or_default().0;
    let unknown = {
        let tips = tips.clone();
        move |room: &mut LiveRoom| Ok(Vec::from_iter(tips.into_iter().filter(|it| !room.holds(it))))
    };
    let unknown = room.run(Priority::Bulk, unknown).await?;
    if !unknown.is_empty() {
        // They may have a gap, which the next try sees.
        fetch_missing(matrix.clone(), room.clone(), name, unknown).await;
        return Ok(());
    }
    let (resolved, depth) =
        room.run(Priority::Bulk, move |room| depths_reached(room, &name, &tips)).await?;
    if depth < Some(event.depth()) || is_early && resolved >= Some(event.depth()) {
        return Ok(());
    } else if has_left {
        return fetch_parents_of(matrix, room, event, depth).await;
    }
    renew_before_merge(&matrix.author, room, id).await?;
    let harmless = room.run(Priority::Bulk, move |room| harmless_among(room, vec![id])).await?;
    cite(matrix, room, harmless, depth).await
}

/// Has the follower fetch an event's parents, once none of our users is left who could cite the event itself.
async fn fetch_parents_of(
    matrix: &Matrix,
    room: &RoomHandle,
    event: Pdu,
    depth: Option<u64>,
) -> Result<(), JobError> {
    let (id, line) = (event.id(), [event.prev_events(), &[event.id()]].concat());
    let is_harmless = move |room: &mut LiveRoom| Ok(harmless_among(room, line.clone())? == line);
    if room.run(Priority::Bulk, is_harmless).await? {
        matrix.author.send_dummy_beside(room, event, depth).await?;
        note_cited(room, vec![id]).await?;
    }
    Ok(())
}

/// How deep a follower has built, or its `tips` lie: in what has resolved here, and with what waits behind a gap. That
/// counts only if no demotion is in the gap, since the follower's merge would undo what the demoted user has done there.
fn depths_reached(
    room: &mut LiveRoom,
    name: &ServerName,
    tips: &[EventId],
) -> Result<(Option<u64>, Option<u64>), JobError> {
    let is_theirs = |it: &_| server_of(room.sender_at(*it)) == Some(name);
    let newest = room.end().back(LOOK_BACK).until(room.end()).rev().find(is_theirs);
    let mut resolved = None;
    for position in Vec::from_iter(tips.iter().filter_map(|id| room.position(id)).chain(newest)) {
        resolved = resolved.max(Some(room.event_at(position)?.depth()));
    }
    let mut deepest = resolved;
    for id in Vec::from_iter(room.waiting()) {
        let event = room.held(&id)?;
        deepest =
            deepest.max((*name == *event.origin() || tips.contains(&id)).then(|| event.depth()));
        if !demotions_among(room, vec![event])?.is_empty() {
            return Ok((resolved, resolved));
        }
    }
    Ok((resolved, if hidden_demotions::may_remain(room, name)? { resolved } else { deepest }))
}

/// Sends a dummy event that cites these, if there are any, and that is deeper than `depth`.
pub(crate) async fn cite(
    matrix: &Matrix,
    room: &RoomHandle,
    ids: Vec<EventId>,
    depth: Option<u64>,
) -> Result<(), JobError> {
    if ids.is_empty() {
        return Ok(());
    }
    matrix.author.merge(room, ids.clone(), depth).await?;
    note_cited(room, ids).await
}

async fn note_cited(room: &RoomHandle, ids: Vec<EventId>) -> Result<(), JobError> {
    let note = move |room: &mut LiveRoom| {
        room.slot::<Cited>().0.0.extend(ids);
        Ok(())
    };
    room.run_admitted(Priority::Bulk, note).await
}

/// Those of some events that are yet to be cited, as far as merging them changes no entry. Delivering a
/// message is not worth a lifted ban.
pub(crate) fn harmless_among(
    room: &mut LiveRoom,
    mut ids: Vec<EventId>,
) -> Result<Vec<EventId>, JobError> {
    ids.retain(|id| !room.slot::<Cited>().0.0.contains(id));
    let (parents, mut harmless) = (room.present().parents()?, Vec::new());
    for id in ids {
        let (present, merged) = (
            room.state_after(&parents)?,
            room.state_after(&[&parents[..], &harmless, &[id]].concat())?,
        );
        harmless.extend((room.state_hash(present) == room.state_hash(merged)).then_some(id));
    }
    Ok(harmless)
}
