//! Finding out whether a room's sync has anything left to do, and what it needs while the room is unloaded.

use std::collections::BTreeMap;

use roomstate_event::ServerName;
use roomstate_federation::HostPort;
use roomstate_protocol::sync::Progress;
use roomstate_protocol::sync::idle_rooms::{IdleRoom, MAX_SERVERS, Tag, Tagged};
use roomstate_protocol::sync::wire::{Heads, SHARED_CONTACTS};

use crate::rooms::{Claim, IdleNote, join_contacts, role_as_source};
use crate::sync::heads::heads_for;
use crate::sync::log::Reader;
use crate::sync::room::newest_loss;
use crate::sync::{Syncing, departure};
use crate::{JobError, LiveRoom, RoomHandle};

/// The room's note, unless it has to stay loaded.
pub(in crate::sync) fn describe(
    syncing: &Syncing,
    handle: &RoomHandle,
    room: &mut LiveRoom,
) -> Result<Option<IdleNote>, JobError> {
    let (context, sync) = (syncing.context(), syncing.room(handle));
    let recovered = newest_loss(&context.losses, room.room_id());
    if !room.is_whole()
        || room.require_serving().is_err()
        || !sync.has_recovered(recovered)
        || Claim::of(room, 0)?.waiting > 0
    {
        return Ok(None);
    }
    let mut answer = |is_replica| {
        let reader = Reader { room, name: "", is_replica, removed_by: None };
        heads_for(syncing, reader, sync.residents(SHARED_CONTACTS)).map(Tagged::from)
    };
    let has_replicas = !context.settings.replica_names().is_empty();
    let heads_for_replicas = has_replicas.then(|| answer(true)).transpose()?.map(Box::new);
    let (heads, (servers, onlookers)) = (answer(false)?, Default::default());
    let mut idle = IdleRoom { heads, heads_for_replicas, servers, onlookers };
    let has_others = has_replicas || !has_only_us(room)?;
    let contacts = sync.machine.lock().contacts().progress();
    let owes_departure = departure::is_unshown(room, &sync.shown())?;
    if idle.heads.heads.has_more_heads
        || idle.heads.heads.amid_backlog
        || !list_servers(room, contacts, owes_departure, &mut idle)?
        || (has_others || !idle.servers.is_empty()) && wants_content(room)?
    {
        return Ok(None);
    }
    Ok(Some(IdleNote {
        resolved: room.len(),
        made_whole: room.made_whole(0).len(),
        recovered,
        sync: idle,
    }))
}

/// Lists all servers that a loaded room would ask sooner or later. False if one has to be synced with first.
fn list_servers(
    room: &mut LiveRoom,
    contacts: Vec<(ServerName, Progress)>,
    owes_departure: bool,
    idle: &mut IdleRoom,
) -> Result<bool, JobError> {
    let (context, state) = (room.context.clone(), room.present().state()?);
    let own_name = &context.settings.name;
    let has_user = room.has_joined_member(state, own_name);
    // A server that only holds a room need not tell anybody of its copy.
    let joined = if has_user || owes_departure { room.joined_servers(state) } else { Vec::new() };
    let names = join_contacts(room).map(|it| it.0.clone()).chain(joined);
    let names = names.filter(|name| name != own_name && HostPort::parse(name).is_some());
    let all = BTreeMap::from_iter(names.map(|name| (name, Progress::Silent)).chain(contacts));
    if all.len() > MAX_SERVERS {
        return Ok(false);
    }
    // Only an event can end such a refusal, and that loads the room.
    let is_refusal_final =
        !has_user && (idle.heads_for_replicas.is_some() || room.present().has_had_user(own_name));
    for (name, progress) in all {
        let is_in =
            |theirs: &Heads| idle.heads.heads.heads.iter().all(|id| theirs.heads.contains(id));
        let may_read = room.present().require_full_access(&name).is_ok();
        let is_left_alone = role_as_source(room, &name)?.is_stranger()
            || progress == Progress::Refused && is_refusal_final;
        match progress {
            _ if is_left_alone => idle.onlookers.extend(may_read.then_some(name)),
            // One that may not read the room must not be told of it.
            _ if !may_read => return Ok(false),
            // One that lacks some of our events may need us to offer them.
            Progress::UpToDate(theirs) if is_in(&theirs) => {
                idle.servers.push((name, Some(Tag::of(&theirs))))
            }
            Progress::Silent => idle.servers.push((name, None)),
            _ => return Ok(false),
        }
    }
    Ok(true)
}

fn has_only_us(room: &mut LiveRoom) -> Result<bool, JobError> {
    let state = room.present().state()?;
    Ok(room.joined_servers(state).iter().all(|it| *it == room.context.settings.name))
}

/// Whether the room lacks a content that another server would give us. It never gets those that are hidden from us.
fn wants_content(room: &mut LiveRoom) -> Result<bool, JobError> {
    for event in Vec::from_iter(room.lacking_content_from(Default::default())) {
        if !room.present().is_hidden_from_us(event)? {
            return Ok(true);
        }
    }
    Ok(false)
}
