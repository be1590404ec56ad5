//! Events whose parents a follower has purged. Synapse drops such an event when it is pushed, but fetches
//! it as the parent of a newer one. So a dummy event cites it, and those after it then have their parents.

use std::collections::HashSet;

use roomstate_event::{EventId, ServerName, server_of};
use roomstate_node::renewal::renew_before_merge;
use roomstate_node::rooms::demotions_among;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};

use crate::roster::LOOK_BACK;
use crate::{Matrix, hidden_demotions};

/// The events that such dummy events have cited since the room was loaded.
#[derive(Default)]
struct Cited(HashSet<EventId>);

/// Cites an event that a follower keeps dropping, if the follower's own events have gone on beyond it.
pub(super) async fn cite_dropped(
    matrix: &Matrix,
    room: &RoomHandle,
    name: ServerName,
    id: EventId,
) -> Result<(), JobError> {
    let look = move |room: &mut LiveRoom| {
        if room.position(&id).is_none() || room.slot::<Cited>().0.0.contains(&id) {
            return Ok(None);
        }
        let (event, depth) = (room.held(&id)?, depth_reached(room, &name)?);
        // Else a follower that shows nothing would have us cite each dummy event in turn.
        Ok(depth
            .filter(|it| *it >= event.depth() && event.event_type() != "org.matrix.dummy_event"))
    };
    let Some(depth) = room.run(Priority::Bulk, look).await? else { return Ok(()) };
    renew_before_merge(&matrix.author, room, id).await?;
    let harmless = room.run(Priority::Bulk, move |room| harmless_among(room, vec![id])).await?;
    cite(matrix, room, harmless, Some(depth)).await
}

/// How deep a follower has built. What waits behind a gap counts only if no demotion is in that gap, since
/// the follower's merge would undo what the demoted user has done there.
fn depth_reached(room: &mut LiveRoom, name: &ServerName) -> Result<Option<u64>, JobError> {
    let is_theirs = |it: &_| server_of(room.sender_at(*it)) == Some(name);
    let newest = room.end().back(LOOK_BACK).until(room.end()).rev().find(is_theirs);
    let resolved = newest.map(|it| room.event_at(it)).transpose()?.map(|it| it.depth());
    let mut deepest = resolved;
    for id in Vec::from_iter(room.waiting()) {
        let event = room.held(&id)?;
        deepest = deepest.max((*name == *event.origin()).then(|| event.depth()));
        if !demotions_among(room, vec![event])?.is_empty() {
            return Ok(resolved);
        }
    }
    Ok(if hidden_demotions::may_remain(room, name)? { resolved } else { deepest })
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
