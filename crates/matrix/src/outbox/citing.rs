//! Events whose parents a follower has purged. Synapse drops such an event when it is pushed, but fetches
//! it as the parent of a newer one. So a dummy event cites it, and those after it then have their parents.

use std::collections::HashSet;

use roomstate_event::{EventId, Pdu, ServerName, server_of};
use roomstate_node::renewal::renew_before_merge;
use roomstate_node::sync::users_to_ask_for;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};

use crate::gaps::fetch_missing;
use crate::roster::LOOK_BACK;
use crate::{Matrix, RemoteHistory};

/// The events that such dummy events have cited since the room was loaded.
#[derive(Default)]
struct Cited(HashSet<EventId>);

/// Cites an event that a follower keeps dropping, if the follower has gone on beyond it.
pub(super) async fn cite_dropped(
    matrix: &Matrix,
    room: &RoomHandle,
    name: ServerName,
    id: EventId,
) -> Result<(), JobError> {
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
    let tips = known_tips(history, &users).await?;
    let is_blind = has_left && tips.is_empty();
    let depth = room.run(Priority::Bulk, move |room| depth_reached(room, &name, &tips)).await?;
    if is_blind || depth < Some(event.depth()) {
        return Ok(());
    } else if has_left {
        return fetch_parents_of(matrix, room, event, depth).await;
    }
    renew_before_merge(&matrix.author, room, id).await?;
    let harmless = room.run(Priority::Bulk, move |room| harmless_among(room, vec![id])).await?;
    cite(matrix, room, harmless).await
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

/// A follower's forward extremities, or none unless all have resolved here. Behind a gap, nothing tells what its merge
/// with an old event would undo.
async fn known_tips(
    history: RemoteHistory<'_>,
    users: &[String],
) -> Result<Vec<EventId>, JobError> {
    let RemoteHistory { matrix, room, holder } = history;
    let tips = history.forward_extremities(users).await.unwrap_or_default().0;
    for &tip in &tips {
        let look = move |room: &mut LiveRoom| {
            Ok((room.holds(&tip), room.position(&tip).is_some() && !room.is_outlier(&tip)))
        };
        let (is_held, has_resolved) = room.run(Priority::Bulk, look).await?;
        if !is_held {
            fetch_missing(matrix.clone(), room.clone(), holder.clone(), vec![tip]).await;
        }
        if !has_resolved {
            return Ok(Vec::new());
        }
    }
    Ok(tips)
}

/// How deep a follower has built, or its `tips` lie.
fn depth_reached(
    room: &mut LiveRoom,
    name: &ServerName,
    tips: &[EventId],
) -> Result<Option<u64>, JobError> {
    let is_theirs = |it: &_| server_of(room.sender_at(*it)) == Some(name);
    let newest = room.end().back(LOOK_BACK).until(room.end()).rev().find(is_theirs);
    let mut ids = tips.iter().copied().chain(newest.map(|it| room.id_at(it)));
    ids.try_fold(None, |deepest, id| Ok(Some(room.held(&id)?.depth()).max(deepest)))
}

/// Sends a dummy event that cites these, if there are any.
pub(crate) async fn cite(
    matrix: &Matrix,
    room: &RoomHandle,
    ids: Vec<EventId>,
) -> Result<(), JobError> {
    if ids.is_empty() {
        return Ok(());
    }
    matrix.author.merge(room, ids.clone()).await?;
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
