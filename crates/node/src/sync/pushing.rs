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
use crate::{Access, LiveRoom, Priority};

/// The most offers after one comparison. A hostile server can claim to lack everything.
const MAX_OFFERS: usize = 2;

/// Follows a comparison that has left us with all that a remote server has.
pub(super) async fn push_if_it_cannot_pull(
    remote: Remote<'_>,
    sync: &RoomSync,
    theirs: &Heads,
) -> Result<(), ClientError> {
    match is_settled(theirs) && is_silent(remote, sync) {
        true => push(remote, sync, theirs).await,
        false => Ok(()),
    }
}

/// Does the same for a removed server, with which we compare no more. It would pull up to its removal.
pub(super) async fn push_removal_if_it_cannot_pull(
    remote: Remote<'_>,
    sync: &RoomSync,
) -> Result<(), ClientError> {
    let name = ServerName::from(remote.name);
    let is_removed = move |room: &mut LiveRoom| {
        room.require_serving()?;
        Ok(room.present().has_had_user(&name) && room.present().require_some_access(&name).is_ok())
    };
    if !remote.room.unheld().run(Priority::Backlog, is_removed).await? || !is_silent(remote, sync) {
        return Ok(());
    }
    let theirs = remote.heads(None).await?;
    if is_settled(&theirs) { push(remote, sync, &theirs).await } else { Ok(()) }
}

/// One that is catching up lacks much, and has other sources.
fn is_settled(theirs: &Heads) -> bool {
    theirs.caught_up && !theirs.amid_backlog
}

/// Notes a turn with that server, and says whether it has failed to call for long enough.
fn is_silent(remote: Remote<'_>, sync: &RoomSync) -> bool {
    let end = Position::FIRST + remote.room.summary().resolved;
    sync.pushes.lock().note_comparison(&remote.name.into(), end, now().time)
}

/// Offers the next of the events that it lacks, and could have pulled.
async fn push(remote: Remote<'_>, sync: &RoomSync, theirs: &Heads) -> Result<(), ClientError> {
    let (name, pushes) = (ServerName::from(remote.name), Arc::clone(&sync.pushes));
    let heads = theirs.heads.clone();
    let choose = move |room: &mut LiveRoom| {
        let readable = match room.present().require_some_access(&name)? {
            Access::UpTo(tips) => tips.iter().filter_map(|id| room.position(id)).collect(),
            _ => BTreeSet::from_iter(room.head_positions()),
        };
        let lacking = (&lacked_by(room, readable, &heads)[..], room.end());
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

/// The events up to `ours` that are not behind these `heads`, oldest first.
fn lacked_by(room: &LiveRoom, mut ours: BTreeSet<Position>, heads: &[EventId]) -> Vec<Position> {
    let mut theirs = BTreeSet::from_iter(heads.iter().filter_map(|id| room.position(id)));
    let mut lacking = Vec::new();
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
