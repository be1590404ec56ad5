//! What each remote server is to a room: who is in it, and who was named to us when we joined.

use std::collections::{BTreeMap, HashSet};
use std::io;

use roomstate_event::{EventId, Pdu, ServerName, server_of};
use roomstate_federation::now;
use roomstate_protocol::Time;
use roomstate_protocol::admission::{OwnMembership, Role, Sender};
use roomstate_room::{Effect, Position, Room, SERVER_ACL};
use roomstate_store::Database;
use roomstate_store::tables::JOIN_CONTACTS;

use super::{TIMERS, is_allowed};
use crate::{JobError, LiveRoom, Standing};

/// Past this many join contacts, no more referrals are kept.
const MAX_CONTACTS: usize = 64;
/// How many of a stranger's waiting events are tried as its way into the room.
const MAX_ENTRIES_TRIED: usize = 8;

/// What a room remembers in order to tell the roles of remote servers.
pub(super) struct Roles {
    /// The residents that our join has named. A resident need not have a user in the room, so the
    /// room's state may not name them. Each has the contact that referred us to it, unless our
    /// operator chose it.
    pub join_contacts: BTreeMap<ServerName, Option<ServerName>>,
    /// The servers that were found to be in the room, and when that list expires.
    permits: (HashSet<ServerName>, Time),
    /// How far the log has been searched for events that revoke those.
    searched: Position,
}

impl Roles {
    pub fn load(room: &mut Room<Database>) -> io::Result<Self> {
        let name_in = |bytes: &[u8]| ServerName::from(&*String::from_utf8_lossy(bytes));
        let mut join_contacts = BTreeMap::new();
        room.log_mut().each(JOIN_CONTACTS, |name, referrer| {
            join_contacts.insert(name_in(name), (!referrer.is_empty()).then(|| name_in(referrer)));
        })?;
        Ok(Self { join_contacts, permits: Default::default(), searched: room.end() })
    }
}

/// The residents that our join has named, and whether our operator has chosen each.
pub(crate) fn join_contacts(room: &LiveRoom) -> impl Iterator<Item = (&ServerName, bool)> {
    room.door.roles.join_contacts.iter().map(|(name, referrer)| (name, referrer.is_none()))
}

/// Lets a resident bring the room's history, and later events too if it has no user in the room.
/// A `referrer` must be a replica, or a join contact that our operator chose. Its referrals keep
/// that right only for as long as it does.
pub fn add_join_contact(
    room: &mut LiveRoom,
    name: ServerName,
    referrer: Option<ServerName>,
) -> io::Result<()> {
    let contacts = &mut room.door.roles.join_contacts;
    let is_news = match &referrer {
        None => contacts.get(&name) != Some(&None),
        Some(referrer) => {
            (contacts.get(referrer) == Some(&None) || room.context.is_replica(referrer))
                && !contacts.contains_key(&name)
                && contacts.len() < MAX_CONTACTS
        }
    };
    if is_news {
        let row = referrer.as_ref().map_or(&[][..], |it| it.as_bytes());
        room.room.log_mut().put(JOIN_CONTACTS, name.as_bytes(), row)?;
        contacts.insert(name, referrer);
    }
    Ok(())
}

/// The role of a server when we ask it for events.
pub fn role_as_source(room: &mut LiveRoom, server: &ServerName) -> Result<Role, JobError> {
    if room.context.is_replica(server) {
        Ok(Role::Trusted)
    } else if is_history_source(room, server)? {
        Ok(Role::HistorySource)
    } else if !room.is_whole() {
        // Whoever is in the part of the history that has come may have been banned since.
        Ok(Role::Stranger)
    } else {
        role_by_state(room, server)
    }
}

/// Whether the room is catching up, and takes its history from this server as it comes.
fn is_history_source(room: &mut LiveRoom, server: &ServerName) -> Result<bool, JobError> {
    let context = room.context.clone();
    let has_lost = !context.losses.outstanding_in(room.room_id()).is_empty();
    Ok(match room.standing() {
        Standing::Consulting | Standing::Current => false,
        _ if !room.is_whole() && room.follows(server) => true,
        // The server's join may be among what was lost.
        _ if has_lost && !room.is_whole() => true,
        // In a closed room it has to offer that join, or a banned one could bring a backdated join.
        _ if has_lost => {
            context.settings.witnesses.servers.contains(server)
                || is_in_room(room, server)?
                || room.present().is_public()? && is_allowed(room.present().check_acl(server))?
        }
        Standing::Behind if room.is_whole() => is_in_room(room, server)?,
        // The room was here before, and what has come back of it may not name its residents yet.
        _ if room.known_residents()?.names.contains(server) => true,
        // The part that has come may end between an earlier join of ours and that server's ban.
        _ if join_contacts(room).any(|(_, is_chosen)| is_chosen) => {
            room.door.roles.join_contacts.contains_key(server)
        }
        Standing::Behind | Standing::Joining => {
            room.door.roles.join_contacts.contains_key(server)
                || room.has_heard_of(&context.settings.name)
                    && is_in_room(room, &context.settings.name)?
                    && is_in_room(room, server)?
        }
    })
}

/// The role of a server that is neither a replica nor a source of history.
pub(super) fn role_by_state(room: &mut LiveRoom, server: &ServerName) -> Result<Role, JobError> {
    Ok(if is_in_room(room, server)? {
        Role::InRoom
    } else if has_taken_our_waiting_join(room, server) {
        Role::TookOurJoin
    } else if !ways_in(room, server)?.is_empty() {
        Role::Entering
    } else {
        Role::Stranger
    })
}

/// A stranger's own joins and invites that wait for their ancestors, and would still pass.
pub(crate) fn ways_in(room: &mut LiveRoom, server: &str) -> Result<Vec<Pdu>, JobError> {
    let mut found = Vec::new();
    for id in Vec::from_iter(room.door.ledger.left_by_outsider(server).take(MAX_ENTRIES_TRIED)) {
        let event = room.held(&id)?;
        if is_way_in(room, server, &event, &[])? {
            found.push(event);
        }
    }
    Ok(found)
}

/// Whether an event is a stranger's own join or invite, and passes now given those `supplied`.
pub(super) fn is_way_in(
    room: &mut LiveRoom,
    server: &str,
    event: &Pdu,
    supplied: &[Pdu],
) -> Result<bool, JobError> {
    Ok(OwnMembership::of(event, server).is_some_and(OwnMembership::is_way_in)
        && is_allowed(room.present().check_stranger(server, event, supplied))?)
}

/// The stranger, with the address from which it has offered one of those.
pub(crate) fn entrant(room: &LiveRoom, server: &ServerName, way_in: &EventId) -> Option<Sender> {
    let entry = room.door.ledger.get(way_in)?;
    entry.entrant.iter().chain([&entry.sender]).find(|it| it.name == *server).cloned()
}

/// Says that one of those would be rejected. It goes on waiting until it expires, as nobody's way in.
pub(crate) fn close_way_in(room: &mut LiveRoom, server: &ServerName, way_in: EventId) {
    room.door.ledger.unlist(server, way_in);
}

/// When our user comes back to a room, our view of it is old, and may show our contact as gone.
fn has_taken_our_waiting_join(room: &LiveRoom, server: &ServerName) -> bool {
    room.door.roles.join_contacts.get(server) == Some(&None)
        && room.entrusted_waiting().next().is_some()
}

/// Whether a server may deliver any event: it has a joined user, or it is a join contact that has
/// never had one.
pub(crate) fn is_in_room(room: &mut LiveRoom, server: &str) -> Result<bool, JobError> {
    let is_outdated = are_permits_outdated(room);
    let (permitted, until) = &mut room.door.roles.permits;
    if is_outdated {
        (*permitted, *until) = (HashSet::new(), now().time + TIMERS.admission.delivery_permit);
    }
    if permitted.contains(server) {
        return Ok(true);
    }
    // A referrer has no referrer of its own, so this recurses once at most.
    let has_place = match room.door.roles.join_contacts.get(server).cloned() {
        _ if room.has_heard_of(server) && room.present().is_in_room(server)? => true,
        None => false,
        Some(_) if room.present().has_had_user(server) => false,
        Some(Some(referrer)) if !room.context.is_replica(&referrer) => {
            room.door.roles.join_contacts.get(&referrer) == Some(&None)
                && is_in_room(room, &referrer)?
        }
        Some(_) => true,
    };
    let is_in_room = has_place && is_allowed(room.present().check_acl(server))?;
    room.door.roles.permits.0.extend(is_in_room.then(|| server.into()));
    Ok(is_in_room)
}

/// A server can read its ban at once, and would answer it with a backdated join. A room that is
/// catching up meets old bans, and needs what follows them.
fn are_permits_outdated(room: &mut LiveRoom) -> bool {
    let end = room.end();
    let new = std::mem::replace(&mut room.door.roles.searched, end).until(end);
    let (permitted, until) = &room.door.roles.permits;
    let revokes = |event| match room.key_at(event) {
        Some((SERVER_ACL, _)) => true,
        key => key.and_then(|it| server_of(it.1)).is_some_and(|it| permitted.contains(it)),
    };
    now().time >= *until
        || room.standing().is_serving()
            && new.filter(|&it| room.effect_at(it) == Effect::Restricts).any(revokes)
}
