//! Pushing events to the servers that cannot pull them from us, or will not.

use std::collections::{BTreeSet, HashSet};

use axum::extract::{Path, State};
use rand::seq::IteratorRandom;
use roomstate_event::{EventId, Pdu, RoomId};
use roomstate_federation::{ClientError, MatrixError, Signed};
use roomstate_protocol::admission::OwnMembership;
use roomstate_protocol::parents::{Effect, Position};
use roomstate_protocol::sync::chunk;
use roomstate_protocol::sync::wire::Heads;

use super::client::Remote;
use super::entrants::try_overlooked;
use super::log::beyond;
use super::{Syncing, departure};
use crate::rooms::{is_in_room, join_contacts};
use crate::{Access, JobError, LiveRoom, Priority, RoomHandle, Source};

/// The most events in one offer. Even the largest then fit in one request.
pub(super) const MAX_OFFERED: usize = 48;
/// How far back from the end of our log we look for events of our own that a mirror lacks.
const WINDOW: usize = 1024;
/// How many of the joins that such a server may lack are offered at once. Chance chooses them.
const MAX_LATER_JOINS: usize = 7;

/// Offers a server that will not let us read all that may change its mind. If it has missed a stay
/// of ours that has ended, our join makes it fetch the rest.
pub(super) async fn offer_ways_in(remote: Remote<'_>, removals: &[EventId]) {
    let shown = removals.to_vec();
    let stand = move |room: &mut LiveRoom| {
        let own = room.context.settings.name.clone();
        let is_in = room.present().is_in_room(&own)?;
        let is_allowed = is_in && room.present().check_acl(&own).is_ok();
        Ok((is_in || departure::is_unshown(room, &shown)?, is_allowed))
    };
    let Ok((true, is_allowed)) = remote.room.run(Priority::Live, stand).await else { return };
    let _ = offer_joins(remote, removals.to_vec()).await;
    if is_allowed {
        let _ = offer_overlooked(remote, removals.to_vec()).await;
    }
}

/// Offers the same to a server that has a loss. We may have the only copies, even if we have left.
pub(super) async fn offer_what_was_lost(remote: Remote<'_>) {
    let _ = offer_joins(remote, Vec::new()).await;
    let _ = offer_overlooked(remote, Vec::new()).await;
}

/// Offers our joins to a server which says that we are not in the room. We may
/// be all that is left of a partition's far side, so that nobody else can bring it those joins.
async fn offer_joins(remote: Remote<'_>, removals: Vec<EventId>) -> Result<(), ClientError> {
    let name = remote.name.to_owned();
    let choose = move |room: &mut LiveRoom| own_joins(room, &name, &removals);
    remote.offer("offer", &remote.room.run(Priority::Live, choose).await?).await
}

/// Our oldest join in force and some that the `removals` do not lead to, after the invites and joins
/// that they rest on. A user who has left since may have undone the removal, so its join counts too.
fn own_joins(room: &mut LiveRoom, to: &str, removals: &[EventId]) -> Result<Vec<Pdu>, JobError> {
    let (name, state) = (room.context.settings.name.clone(), room.present().state()?);
    let oldest = room.joins_of(state, &name).into_iter().filter_map(|id| room.position(&id)).min();
    let mut later = beyond(room, room.end(), removals);
    later.retain(|&it| room.effect_at(it) == Effect::Joins);
    let later = room.memberships_among(&name, later.into_iter());
    let is_reader = room.present().require_full_access(to).is_ok();
    let count = if is_reader { MAX_LATER_JOINS } else { 0 };
    let later = later.into_iter().choose_multiple(&mut rand::rng(), count);
    let (mut wanted, mut events) =
        (BTreeSet::from_iter(oldest.into_iter().chain(later)), Vec::new());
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

/// Offers a server which says that we are not in the room what it may have overlooked:
/// its own events that it has lost, or other servers' that undo its `removals` of us.
async fn offer_overlooked(remote: Remote<'_>, removals: Vec<EventId>) -> Result<(), ClientError> {
    let name = remote.name.to_owned();
    let choose = move |room: &mut LiveRoom| {
        let candidates = beyond(room, room.end(), &removals);
        copies_for(room, &name, &candidates)
    };
    remote.offer("overlooked", &remote.room.run(Priority::Live, choose).await?).await
}

/// Offers a removed server its removal. If it takes us for removed as well, neither would otherwise
/// ask the other for anything.
pub(super) async fn offer_removal(remote: Remote<'_>) -> Result<(), ClientError> {
    let name = remote.name.to_owned();
    let choose = move |room: &mut LiveRoom| {
        room.require_serving()?;
        let Access::UpTo(tips) = room.present().access(&name)? else { return Ok(Vec::new()) };
        let positions = Vec::from_iter(tips.iter().filter_map(|id| room.position(id)));
        let own = positions.iter().filter(|&&tip| is_own_restriction(room, tip));
        let own = Vec::from_iter(own.copied());
        let mut events =
            own.into_iter().map(|it| room.event_at(it)).collect::<Result<Vec<_>, _>>()?;
        if !positions.iter().any(|&tip| may_be_news(room, tip, &name)) {
            return Ok(events);
        }
        let end = positions.into_iter().max().unwrap_or_default() + 1;
        let (aside, mut readable) = (beyond(room, end, &tips), beyond(room, end, &[]));
        readable.retain(|it| aside.binary_search_by(|other| it.cmp(other)).is_err());
        events.extend(copies_for(room, &name, &readable)?);
        events.truncate(MAX_OFFERED);
        Ok(events)
    };
    remote.offer("overlooked", &remote.room.run(Priority::Backlog, choose).await?).await
}

/// A server that has us for removed takes no ban or ACL of ours, but learns from it that we differ.
fn is_own_restriction(room: &LiveRoom, event: Position) -> bool {
    roomstate_event::server_of(room.sender_at(event)) == Some(&room.context.settings.name)
        && room.effect_at(event) == Effect::Restricts
}

/// Whether the server may take a removal that it lacks. It knows its own leave.
fn may_be_news(room: &LiveRoom, removal: Position, server: &str) -> bool {
    match roomstate_event::server_of(room.sender_at(removal)) {
        Some(origin) if origin == server => room.membership_at(removal).is_none(),
        _ => !is_own_restriction(room, removal),
    }
}

/// The copies that a server gets of [`newest_of_others`].
fn copies_for(
    room: &mut LiveRoom,
    server: &str,
    candidates: &[Position],
) -> Result<Vec<Pdu>, JobError> {
    let ids = newest_of_others(room, candidates);
    ids.iter().filter_map(|id| room.present().event_for(server, id).transpose()).collect()
}

/// Of the accepted `candidates`, the newest on each branch and from each origin. Our own would count
/// for nothing. An invite or a user's own membership cannot show that its origin has lost it, so it
/// does not stand in for other events, such as an unban.
fn newest_of_others(room: &LiveRoom, candidates: &[Position]) -> Vec<EventId> {
    let (mut covered, mut origins, mut chosen) = (HashSet::new(), HashSet::new(), Vec::new());
    for &position in candidates {
        let origin = roomstate_event::server_of(room.sender_at(position));
        let counts =
            origin != Some(&room.context.settings.name) && room.verdict_at(position).is_ok();
        let is_weak =
            room.membership_at(position).is_some() && room.effect_at(position) != Effect::Restricts;
        let is_covered = covered.remove(&position);
        let is_chosen = counts && (origins.insert((origin, is_weak)) || !is_covered);
        chosen.extend(is_chosen.then(|| room.id_at(position)));
        if is_chosen || is_covered {
            covered.extend(room.parents_at(position));
        }
        if chosen.len() == MAX_OFFERED {
            break;
        }
    }
    chosen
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
                && !room.is_unverified_at(position)?
            {
                lacking.push(position);
            }
        }
        let oldest = lacking.into_iter().rev().take(MAX_OFFERED);
        Ok(oldest.map(|position| room.event_at(position)).collect::<Result<Vec<_>, _>>()?)
    };
    let events = remote.room.run(Priority::Live, choose).await?;
    remote.offer("offer", &events).await
}

/// Takes what the door lets in. If the sender's own join or invite then has to wait, the sender is
/// asked for its ancestors.
pub(super) async fn take(
    State(syncing): State<Syncing>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<&'static str, MatrixError> {
    let room = syncing.held(&room_id, &request.origin)?;
    let events = unpack(&room, &request)?;
    let is_its_way_in = |event: &&Pdu| {
        OwnMembership::of(event, &request.origin).is_some_and(OwnMembership::is_way_in)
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

/// Takes what a server offers that we have refused. It is asked for their ancestors.
pub(super) async fn take_overlooked(
    State(syncing): State<Syncing>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<&'static str, MatrixError> {
    let room = syncing.held(&room_id, &request.origin)?;
    try_overlooked(syncing, room.clone(), request.sender(), unpack(&room, &request)?).await?;
    Ok("{}")
}

fn unpack(room: &RoomHandle, request: &Signed) -> Result<Vec<Pdu>, MatrixError> {
    let events = chunk::unpack(&request.body, room.version(), room.room_id());
    let events = events.map_err(MatrixError::bad_json)?;
    if events.len() > MAX_OFFERED {
        return Err(MatrixError::invalid_param(format!("offer at most {MAX_OFFERED} events")));
    }
    Ok(events)
}
