//! Handing our events to a resident that cannot pull them, by the rule of [`Pushes`](roomstate_protocol::sync::Pushes).

use std::collections::BTreeSet;
use std::sync::Arc;

use roomstate_event::{EventId, ServerName};
use roomstate_federation::{ClientError, now};
use roomstate_protocol::sync::wire::Heads;
use roomstate_room::Position;

use super::client::Remote;
use super::offer::MAX_OFFERED;
use super::room::RoomSync;
use crate::{LiveRoom, Priority};

/// The most offers after one comparison. A hostile server can claim to lack everything.
const MAX_OFFERS: usize = 2;

/// Follows a comparison that has left us with all that a remote server has.
pub(super) async fn push_if_it_cannot_pull(
    remote: Remote<'_>,
    sync: &RoomSync,
    theirs: &Heads,
) -> Result<(), ClientError> {
    let (name, pushes) = (ServerName::from(remote.name), Arc::clone(&sync.pushes));
    let end = Position::FIRST + remote.room.summary().resolved;
    // One that is catching up lacks much, and has other sources.
    let is_settled = theirs.caught_up && !theirs.amid_backlog;
    if !is_settled || !pushes.lock().note_comparison(&name, end, now().time) {
        return Ok(());
    }
    let heads = theirs.heads.clone();
    let choose = move |room: &mut LiveRoom| {
        room.present().require_full_access(&name)?;
        let lacking = (&lacked_by(room, &heads)[..], room.end());
        let push = pushes.lock().choose(&name, lacking, MAX_OFFERS * MAX_OFFERED, now().time);
        let mut events = Vec::new();
        for position in push.events {
            if !room.is_unverified_at(position)? {
                let id = room.id_at(position);
                events.extend(room.present().event_for(&name, &id)?);
            }
        }
        Ok((events, push.is_first_unreached))
    };
    // Comparing is no use of the room.
    let choosing = remote.room.unheld().run_as(remote.name.into(), Priority::Live, choose).await;
    let (events, is_first_unreached) = choosing?;
    if is_first_unreached {
        tracing::warn!(
            room = remote.room.room_id().as_str(),
            server = remote.name,
            "that server does not fetch our events, so they are pushed to it. Check that other servers \
             reach this one, and that its proxy forwards `/_roomstate` as well as `/_matrix`"
        );
    }
    for offer in events.chunks(MAX_OFFERED) {
        remote.offer("offer", offer).await?;
    }
    Ok(())
}

/// The events behind our forward extremities that are not behind these `heads`, oldest first.
fn lacked_by(room: &LiveRoom, heads: &[EventId]) -> Vec<Position> {
    let mut theirs = BTreeSet::from_iter(heads.iter().filter_map(|id| room.position(id)));
    let (mut ours, mut lacking) = (BTreeSet::from_iter(room.head_positions()), Vec::new());
    while let Some(position) = ours.pop_last() {
        while let Some(&later) = theirs.last().filter(|it| **it > position) {
            theirs.remove(&later);
            theirs.extend(room.prev_events_at(later));
        }
        if !theirs.contains(&position) && !room.is_outlier_at(position) {
            lacking.push(position);
            ours.extend(room.prev_events_at(position));
        }
    }
    lacking.reverse();
    lacking
}
