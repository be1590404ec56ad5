//! Finding out whether a room's sync has anything left to do, and what it needs while the room is unloaded.

use std::collections::BTreeSet;

use roomstate_event::ServerName;
use roomstate_federation::HostPort;
use roomstate_protocol::sync::idle_rooms::{IdleRoom, MAX_SERVERS, Tag, Tagged};
use roomstate_protocol::sync::{Progress, wire::SHARED_CONTACTS};

use crate::rooms::{Claim, IdleNote, join_contacts, role_as_source};
use crate::sync::heads::heads_for;
use crate::sync::log::Reader;
use crate::sync::room::newest_loss;
use crate::sync::Syncing;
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
    let contacts = sync.machine.lock().contacts().progress();
    let Some(servers) = servers_to_ask(room, contacts)? else { return Ok(None) };
    let mut answer = |is_replica| {
        let reader = Reader { room, name: "", is_replica, removed_by: None };
        heads_for(syncing, reader, sync.residents(SHARED_CONTACTS)).map(Tagged::from)
    };
    let has_replicas = !context.settings.replica_names().is_empty();
    let heads_for_replicas = has_replicas.then(|| answer(true)).transpose()?.map(Box::new);
    let heads = answer(false)?;
    if heads.heads.has_more_heads || heads.heads.amid_backlog {
        return Ok(None);
    }
    let sync = IdleRoom { heads, heads_for_replicas, servers };
    Ok(Some(IdleNote { resolved: room.len(), made_whole: room.made_whole(0).len(), recovered, sync }))
}

/// All servers that a loaded room would ask sooner or later, unless one has to be synced with first.
fn servers_to_ask(
    room: &mut LiveRoom,
    contacts: Vec<(ServerName, Progress)>,
) -> Result<Option<Vec<(ServerName, Option<Tag>)>>, JobError> {
    let (context, state, heads) = (room.context.clone(), room.present().state()?, room.heads());
    let mut others = BTreeSet::from_iter(join_contacts(room).map(|it| it.0.clone()));
    // A server that only holds a room need not tell anybody of its copy.
    if room.has_joined_member(state, &context.settings.name) {
        others.extend(room.joined_servers(state));
    }
    others.retain(|name| *name != context.settings.name && HostPort::parse(name).is_some());
    contacts.iter().for_each(|(name, _)| _ = others.remove(name));
    if others.len() + contacts.len() > MAX_SERVERS {
        return Ok(None);
    }
    let mut servers = Vec::new();
    for (name, progress) in contacts.into_iter().chain(others.into_iter().map(|it| (it, Progress::Silent))) {
        let tag = match progress {
            // It may need us to offer it what it lacks.
            Progress::UpToDate(theirs) if heads.iter().all(|id| theirs.heads.heads.contains(id)) => Some(theirs.tag),
            Progress::UpToDate(_) | Progress::Unfinished => return Ok(None),
            Progress::Silent => None,
        };
        // One that may not read the room must not be told of it, so only a loaded room can ask it.
        if room.present().require_full_access(&name).is_ok() {
            servers.push((name, tag));
        } else if !role_as_source(room, &name)?.is_stranger() {
            return Ok(None);
        }
    }
    Ok(Some(servers))
}
