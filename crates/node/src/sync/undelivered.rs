//! Finding out which of this server's events no other resident has yet.

use std::collections::{BTreeSet, HashSet};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roomstate_event::{EventId, Pdu, ServerName, server_of};
use roomstate_federation::ClientError;
use roomstate_room::StateId;

use super::client::Remote;
use super::offer::beyond;
use super::{Syncing, TIMERS};
use crate::errors::MAY_HAVE_LOST;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// The residents are asked for so many of the newest events. One that they have stands for its ancestors.
const ASKED_AT_ONCE: usize = 32;

impl Syncing {
    /// The accepted events of our users and of the servers that have left that none of a room's known residents has shown to have. One
    /// is enough, since residents pass events on. Replicas do not count, and without residents none is owed.
    pub async fn undelivered(&self, room: &RoomHandle) -> Result<Vec<EventId>, JobError> {
        let list = |room: &mut LiveRoom| {
            let (mut names, state) = (room.known_residents()?.names.clone(), newest_state(room)?);
            names
                .retain(|it| room.has_joined_member(state, it) || !room.present().has_had_user(it));
            Ok(names)
        };
        let names = room.run_admitted(Priority::Live, list).await?;
        let sync = self.room(room);
        let heads_of = |name| sync.shown_heads.lock().get(name).cloned();
        let mut shown = Vec::from_iter(names.iter().filter_map(heads_of).flatten());
        let mut unshown = own_events_beyond(room, &names, &shown).await?;
        if unshown.is_empty() {
            return Ok(unshown);
        }
        sync.tell_partners();
        let asked = &Vec::from_iter(unshown.iter().take(ASKED_AT_ONCE).copied());
        let mut answers = FuturesUnordered::new();
        for name in &names {
            let remote = Remote { syncing: self, room, name };
            answers.push(async move { remote.packed(asked, TIMERS.sync.sync_request).await });
        }
        let mut holders = names.len();
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(events) => shown.extend(events.iter().map(Pdu::id)),
                Err(error) => holders -= usize::from(has_deleted_room(&error)),
            }
            unshown = own_events_beyond(room, &names, &shown).await?;
            if unshown.is_empty() {
                break;
            }
        }
        Ok(if holders == 0 { Vec::new() } else { unshown })
    }
}

fn has_deleted_room(error: &ClientError) -> bool {
    matches!(error, ClientError::Refused(it) if it.errcode == "M_NOT_FOUND" && !it.has(MAY_HAVE_LOST))
}

/// Those events, the newest first, to which neither the `shown` ones lead nor any that the `residents` have made.
async fn own_events_beyond(
    room: &RoomHandle,
    residents: &BTreeSet<ServerName>,
    shown: &[EventId],
) -> Result<Vec<EventId>, JobError> {
    let residents = HashSet::<_>::from_iter(residents.iter().map(ServerName::to_string));
    let mut shown = shown.to_vec();
    let list = move |room: &mut LiveRoom| {
        let state = newest_state(room)?;
        let joined =
            HashSet::<_>::from_iter(room.joined_servers(state).iter().map(ServerName::to_string));
        let room = &*room;
        let made_by = |known: &[EventId], is_wanted: &dyn Fn(&str) -> bool| {
            let mut events = beyond(room, room.end(), known);
            events.retain(|&it| room.verdict_at(it).is_ok() && !room.is_outlier_at(it));
            events.retain(|&it| server_of(room.sender_at(it)).is_some_and(is_wanted));
            Vec::from_iter(events.into_iter().map(|it| room.id_at(it)))
        };
        shown.extend(made_by(&shown, &|origin| residents.contains(origin)));
        // A server that has left may have deleted the room, because we have its events.
        Ok(made_by(&shown, &|it| room.context.settings.name == *it || !joined.contains(it)))
    };
    room.run_admitted(Priority::Live, list).await
}

/// Unlike the present, this has a leave that has only just come.
fn newest_state(room: &mut LiveRoom) -> Result<StateId, JobError> {
    let heads = room.heads();
    Ok(room.state_after(&heads)?)
}
