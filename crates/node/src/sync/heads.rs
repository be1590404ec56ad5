//! What we tell another server that we have of a room.

use std::cmp::Reverse;

use roomstate_event::ServerName;
use roomstate_protocol::sync::wire::{Heads, MAX_HEADS};
use roomstate_room::assumed::Source;

use super::log::{self, Reader};
use super::{Syncing, hearing};
use crate::{JobError, LiveRoom, RoomHandle};

/// The answer for a reader, which names some `contacts` to it.
pub(super) fn heads_for(
    syncing: &Syncing,
    mut reader: Reader,
    contacts: Vec<ServerName>,
) -> Result<Heads, JobError> {
    let (mut heads, log) = (reader.forward_extremities(), reader.log_summary());
    let Reader { room, is_replica, removed_by, .. } = reader;
    let (has_more_heads, caught_up) = (heads.len() > MAX_HEADS, room.require_serving().is_ok());
    heads.sort_by_cached_key(|head| Reverse(room.position(head)));
    heads.truncate(MAX_HEADS);
    let heads = Heads {
        heads,
        has_more_heads,
        caught_up,
        log,
        shares_rejected: is_replica,
        ..Heads::default()
    };
    if removed_by.is_some() {
        return Ok(heads);
    }
    let (amid_backlog, followers) =
        (room.present().is_amid_backlog(), syncing.host().followers_digest(room)?);
    let handle = syncing.rooms.get_unheld(room.room_id());
    let appointments = handle.map_or(0, |it| it.keys().appointments_digest());
    let heads = Heads { amid_backlog, followers, appointments, contacts, ..heads };
    if !is_replica {
        return Ok(heads);
    }
    let (posted_waiting, waiting) = (room.posted_waiting()?, log::waiting_digest(room)?);
    let (heard, run) = (hearing::to_pass_on(&room.context, room.room_id()), Some(syncing.runs.own));
    let (prefixes, has_assumed) = (log::prefixes(room), room.has_assumed_events());
    let follows_source =
        room.assumptions().iter().any(|it| matches!(it.1.source, Source::Named(_)));
    let heads = Heads { has_assumed, follows_source, ..heads };
    with_wholeness(room, Heads { heard, run, prefixes, posted_waiting, waiting, ..heads })
}

/// Renews those parts of an answer that can change while the room is idle.
pub(super) fn renewed(syncing: &Syncing, room: &RoomHandle, heads: Heads) -> Heads {
    let (context, caught_up) = (syncing.context(), room.summary().standing.is_serving());
    if !heads.shares_rejected {
        return Heads { caught_up, ..heads };
    }
    let is_whole = context.losses.outstanding_in(room.room_id()).is_empty();
    Heads { caught_up, is_whole, heard: hearing::to_pass_on(context, room.room_id()), ..heads }
}

/// Adds what a replica has to know of the room's wholeness and losses here.
fn with_wholeness(room: &mut LiveRoom, heads: Heads) -> Result<Heads, JobError> {
    let (losses, room_id) = (&room.context.losses, room.room_id());
    let is_whole = room.is_whole() && losses.outstanding_in(room_id).is_empty();
    let has_lost = !is_whole && !heads.caught_up && losses.may_lack_some_of(room_id);
    let residents = if has_lost { Some(room.known_residents()?.clone()) } else { None };
    Ok(Heads { is_whole, has_lost, residents, ..heads })
}
