//! Pushing events to the two kinds of server that cannot pull them from us.

use std::collections::{BTreeSet, HashSet};

use axum::extract::{Path, State};
use roomstate_event::{Pdu, RoomId};
use roomstate_federation::{ClientError, MatrixError, Signed};
use roomstate_protocol::admission::OwnMembership;
use roomstate_protocol::sync::chunk;
use roomstate_protocol::sync::wire::Heads;

use super::Syncing;
use super::client::Remote;
use crate::rooms::{is_in_room, join_contacts};
use crate::{JobError, LiveRoom, Priority, Source};

/// The most events in one offer. Even the largest then fit in one request.
const MAX_OFFERED: usize = 48;
/// How far back from the end of our log we look for events of our own that a mirror lacks.
const WINDOW: usize = 1024;

/// Offers our join to a server which says that we are not in the room, if we know better. We may
/// be all that is left of a partition's far side, so that nobody else can bring it that join.
pub(super) async fn offer_join(remote: Remote<'_>) -> Result<(), ClientError> {
    let events = remote.room.run(Priority::Live, own_join).await?;
    if events.is_empty() { Ok(()) } else { remote.offer(&events).await }
}

/// One of our joins, after the invites and joins that it rests on.
fn own_join(room: &mut LiveRoom) -> Result<Vec<Pdu>, JobError> {
    let (name, state) = (room.context.settings.name.clone(), room.present().state()?);
    if !room.present().is_in_room(&name)? {
        return Ok(Vec::new());
    }
    let joins = room.joins_of(state, &name).into_iter().filter_map(|id| room.position(&id));
    let (mut wanted, mut events) = (BTreeSet::from_iter(joins.min()), Vec::new());
    while let Some(position) = wanted.pop_last().filter(|_| events.len() < MAX_OFFERED) {
        let event = room.event_at(position)?;
        if event.event_type() == "m.room.member" {
            wanted.extend(event.auth_events().iter().filter_map(|id| room.position(id)));
            events.push(event);
        }
    }
    events.reverse();
    Ok(events)
}

/// Offers our own users' new events to a resident that we joined through, if it has never had a
/// user in the room. Such a mirror may not read from us, but what our users say is ours to give.
/// Any member can make us take a stranger for a resident, so this is for public rooms alone.
pub(super) async fn offer_own_events(
    remote: Remote<'_>,
    theirs: &Heads,
) -> Result<(), ClientError> {
    let (name, heads) = (remote.name.to_owned(), theirs.heads.clone());
    let choose = move |room: &mut LiveRoom| {
        let is_contact = join_contacts(room).any(|(contact, _)| **contact == *name);
        let is_mirror = is_contact
            && !room.present().has_had_user(&name)
            && is_in_room(room, &name)?
            && room.present().is_public()?;
        let mut theirs = HashSet::<_>::from_iter(heads.iter().filter_map(|id| room.position(id)));
        let mut lacking = Vec::new();
        for position in room.all_positions().rev().take(if is_mirror { WINDOW } else { 0 }) {
            let origin = roomstate_event::server_of(room.sender_at(position));
            if theirs.remove(&position) {
                theirs.extend(room.parents_at(position));
            } else if origin == Some(&room.context.settings.name)
                && room.verdict_at(position).is_ok()
            {
                lacking.push(position);
            }
        }
        let oldest = lacking.into_iter().rev().take(MAX_OFFERED);
        Ok(oldest.map(|position| room.event_at(position)).collect::<Result<Vec<_>, _>>()?)
    };
    let events = remote.room.run(Priority::Live, choose).await?;
    if events.is_empty() { Ok(()) } else { remote.offer(&events).await }
}

/// Takes what the door lets in. If the sender's own join or invite then has to wait, the sender is
/// asked for its ancestors.
pub(super) async fn take(
    State(syncing): State<Syncing>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<&'static str, MatrixError> {
    let room = syncing.held(&room_id, &request.origin)?;
    let events =
        chunk::unpack(&request.body, room.version(), &room_id).map_err(MatrixError::bad_json)?;
    if events.len() > MAX_OFFERED {
        return Err(MatrixError::invalid_param(format!("offer at most {MAX_OFFERED} events")));
    }
    let is_its_way_in = |event: &&Pdu| {
        let membership = OwnMembership::of(event, &request.origin);
        matches!(membership, Some(OwnMembership::Join | OwnMembership::Invite))
    };
    let own = Vec::from_iter(events.iter().filter(is_its_way_in).map(Pdu::id));
    syncing.host().submit(Source::Pushed(request.sender()), Priority::Live, events).await?;
    if room.run(Priority::Live, move |room| Ok(own.iter().any(|id| room.is_waiting(id)))).await? {
        let sync = syncing.room(&room);
        sync.heard_from(&request.origin, true);
        // A pull keeps only so many events before the join that lets them in.
        sync.ask_for_ancestors(&request.origin);
    }
    Ok("{}")
}
