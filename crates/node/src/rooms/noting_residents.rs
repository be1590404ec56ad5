//! Keeping the list of a room's [known residents](super::known_residents) true, as servers come and go.

use std::collections::BTreeSet;

use roomstate_event::{ServerName, server_of};
use roomstate_protocol::residents::Residents;
use roomstate_room::{Effect, Membership, Position, SERVER_ACL};

use super::LiveRoom;
use super::live::door::is_in_room;
use crate::JobError;

/// Whether the room itself shows that a server may hold it, and hear all that is new.
pub(crate) fn is_resident(room: &mut LiveRoom, name: &str) -> Result<bool, JobError> {
    // The door remembers for a moment who was in the room, so it is asked only about mirrors.
    let is_mirror = !room.present().has_had_user(name) && is_in_room(room, name)?;
    // That anybody may look on at a world-readable room makes nobody a resident.
    Ok(is_mirror || room.present().require_gossip_access(name).is_ok())
}

/// Lists servers with which the room syncs. That must come before they get any event. It holds the
/// room for several fsyncs, however many of them are new.
pub(crate) fn note_residents(room: &mut LiveRoom, names: &[ServerName]) -> Result<(), JobError> {
    // A room that is catching up may not know yet who has been banned.
    if !room.standing().is_serving() {
        return Ok(());
    }
    let mut new = Vec::new();
    for name in names {
        let is_witness = room.context.settings.witnesses.servers.contains(name);
        if !room.context.is_replica(name)
            && room.known_residents()?.is_news(name, is_witness)
            && is_resident(room, name)?
        {
            new.push((name, is_witness));
        }
    }
    if new.is_empty() {
        return Ok(());
    }
    room.change_known_residents(|residents| {
        new.into_iter().for_each(|(name, is_witness)| residents.add(name, is_witness))
    })
}

/// Brings the list up to date with a room that has just caught up, with the help of `sources`.
pub(crate) fn renew_residents(room: &mut LiveRoom, sources: &[ServerName]) -> Result<(), JobError> {
    if !room.standing().is_serving() {
        return Ok(());
    }
    let names = room.known_residents()?.names.clone();
    let gone = gone_among(room, names)?;
    strike_off(room, &gone)?;
    room.change_known_residents(Residents::renew)?;
    note_residents(room, sources)
}

/// The servers that the events from `start` on have put out of the room.
pub(super) fn departures(
    room: &mut LiveRoom,
    start: Position,
) -> Result<Vec<ServerName>, JobError> {
    if !room.standing().is_serving() {
        return Ok(Vec::new());
    }
    let mut suspects = BTreeSet::new();
    for event in start.until(room.end()) {
        if room.effect_at(event) != Effect::Restricts
            && room.membership_at(event) != Some(Membership::Leave)
        {
            continue;
        }
        let (event_type, state_key) = room.key_at(event).unwrap_or_default();
        let (is_acl, server) =
            (event_type == SERVER_ACL, server_of(state_key).map(ServerName::from));
        let names = room.known_residents()?.names.iter();
        suspects.extend(names.filter(|it| is_acl || Some(*it) == server.as_ref()).cloned());
    }
    gone_among(room, suspects)
}

fn gone_among(
    room: &mut LiveRoom,
    suspects: BTreeSet<ServerName>,
) -> Result<Vec<ServerName>, JobError> {
    let mut gone = Vec::new();
    for name in suspects {
        if !is_resident(room, &name)? {
            gone.push(name);
        }
    }
    Ok(gone)
}

/// The events that have put them out must be durable, and not yet acknowledged: after a loss, a banned
/// server would hide its own ban.
pub(super) fn strike_off(room: &mut LiveRoom, gone: &[ServerName]) -> Result<(), JobError> {
    match gone.is_empty() {
        true => Ok(()),
        false => room.change_known_residents(|residents| {
            gone.iter().for_each(|name| residents.remove(name))
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Priority;
    use crate::rooms::test_room::{append, ban, membership, open, opening};

    #[tokio::test]
    async fn of_servers_that_ask_together_only_those_in_the_room_are_listed() {
        let (_folder, room, key) = open(&[]);
        let list = move |room: &mut LiveRoom| {
            let joins = ["b", "c", "banned"].map(|it| membership(&format!("@u:{it}"), "join"));
            for event in opening().into_iter().chain(joins).chain([ban("@u:banned")]) {
                append(room, &key, event);
            }
            note_residents(room, &["stranger", "b", "banned", "c"].map(ServerName::from))?;
            Ok(room.known_residents()?.names.clone())
        };
        let listed = room.run(Priority::Live, list).await.unwrap();
        assert_eq!(listed, BTreeSet::from(["b", "c"].map(ServerName::from)));
    }
}
