//! What an answer about a room's present claims. [`roomstate_protocol::hearing`] has the rule, and this
//! reads the facts for it from the room.

use roomstate_event::{RoomId, ServerName};
use roomstate_federation::now;
use roomstate_protocol::hearing::{Facts, Hearing, MAX_ASKED, Relation};
use roomstate_protocol::{Time, Timers};
use roomstate_room::{Membership, Position, SERVER_ACL, StateId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::demotions::demoting_servers;
use super::live::door::{is_in_room, join_contacts};
use super::own_place::is_out;
use super::stuck::lacking;
use super::{Context, Levels, LiveRoom, Summary};
use crate::JobError;

/// How many servers an answer names.
const MAX_NAMED: usize = 8;

/// What a server can say for a room's present.
#[derive(Clone, Debug)]
pub struct Claim {
    /// How many events, saved here or known of, cannot be resolved yet.
    pub waiting: usize,
    /// Whether there is evidence that the room lacks nothing.
    pub caught_up: bool,
    /// That evidence, however old.
    pub heard: Vec<Heard>,
}

/// A server that has shown that it had nothing which this one lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Heard {
    /// Its name.
    #[schema(value_type = String)]
    pub server: ServerName,
    /// When it was asked, in milliseconds since 1970 by this server's clock.
    pub at_ms: i64,
}

/// The last result of [`few_joined_servers`], which takes long in a large room.
#[derive(Default)]
struct JoinedServers(Option<(StateId, Option<Vec<ServerName>>)>);

impl Claim {
    /// Whether a room is caught up, as far as that can be told without a job. False if it has
    /// changed since it was last [looked at](Self::of).
    pub fn still_holds(context: &Context, room_id: &RoomId, summary: &Summary) -> bool {
        summary.standing.is_serving()
            && summary.waiting == 0
            && context.hearings.is_caught_up(room_id, summary.resolved)
    }

    /// Of the room as it stands now, with so many of its events `parked` outside it.
    pub fn of(room: &mut LiveRoom, parked: usize) -> Result<Self, JobError> {
        let (time, timers) = (now().time, &Timers::DEFAULT);
        let mut hearing = read(room, parked, &[], false)?;
        if !hearing.has_evidence(time, timers) {
            hearing = read(room, parked, &[], true)?;
        }
        let heard = hearing.heard(time, timers).into_iter().take(MAX_NAMED);
        Ok(Self {
            waiting: hearing.facts.waiting,
            caught_up: hearing.is_caught_up(time, timers),
            heard: heard.map(|(server, at)| Heard::new(server, at)).collect(),
        })
    }
}

impl Heard {
    pub(crate) fn new(server: ServerName, at: Time) -> Self {
        let now = now();
        Self { server, at_ms: now.unix_ms.saturating_sub(now.since(at).as_millis() as i64) }
    }
}

/// The servers that the room should ask now. `known` are some that may be worth it, each with
/// whether it speaks only Matrix.
pub(crate) fn whom_to_ask(
    room: &mut LiveRoom,
    known: &[(ServerName, bool)],
) -> Result<Vec<ServerName>, JobError> {
    Ok(read(room, 0, known, true)?.whom_to_ask(now().time, &Timers::DEFAULT))
}

/// Reads the facts anew. Only one that is `thorough` can find that the room has no other server.
fn read(
    room: &mut LiveRoom,
    parked: usize,
    known: &[(ServerName, bool)],
    thorough: bool,
) -> Result<Hearing, JobError> {
    let (context, room_id) = (room.context.clone(), room.room_id().clone());
    let settings = &context.settings;
    let joined = if thorough { few_joined_servers(room)? } else { None };
    let mut facts = Facts {
        is_serving: room.require_serving().is_ok(),
        waiting: parked + room.waiting_len() + lacking(room)?,
        is_removed: is_out(room)?,
        has_user: room.has_heard_of(&settings.name) && room.present().is_in_room(&settings.name)?,
        lists_all: joined.is_some(),
        ..Facts::default()
    };
    let mut names = context.hearings.with(&room_id, |it| Vec::from_iter(it.recorded().cloned()));
    names.extend(joined.into_iter().flatten().chain(known.iter().map(|it| it.0.clone())));
    names.extend(settings.replicas.iter().chain(&settings.witnesses.servers).cloned());
    names.extend(join_contacts(room).filter(|it| it.1).map(|it| it.0.clone()));
    if facts.is_serving {
        let demoting = demoting_servers(room)?.into_iter();
        names.extend(demoting.filter(|it| room.present().check_acl(it).is_err()));
    }
    let refusing = context.hearings.refusing(&room_id);
    for name in names {
        if name != settings.name && !facts.servers.contains_key(&name) {
            let mut relation = relation_to(room, &name)?;
            relation.speaks_only_matrix = known.iter().any(|it| it.1 && it.0 == name);
            let has_fallen_out = relation.is_denied || refusing.contains(&name);
            relation.has_power =
                relation.is_joined && has_fallen_out && has_power(room, &name, relation.is_denied)?;
            facts.servers.insert(name, relation);
        }
    }
    Ok(context.hearings.update(&room_id, facts, room.len()))
}

fn relation_to(room: &mut LiveRoom, server: &ServerName) -> Result<Relation, JobError> {
    let is_joined = room.has_heard_of(server) && room.present().is_in_room(server)?;
    Ok(Relation {
        is_joined,
        is_mirror: !is_joined && !room.present().has_had_user(server) && is_in_room(room, server)?,
        is_denied: room.present().check_acl(server).is_err(),
        ..room.choice_of(server)
    })
}

/// All joined servers, unless they are more than could be asked at once.
fn few_joined_servers(room: &mut LiveRoom) -> Result<Option<Vec<ServerName>>, JobError> {
    let state = room.present().state()?;
    let (JoinedServers(kept), room) = room.slot();
    let (_, names) = match kept.take().filter(|it| it.0 == state) {
        Some(same) => kept.insert(same),
        None => {
            let names = room.joined_servers(state);
            kept.insert((state, (names.len() <= MAX_ASKED).then_some(names)))
        }
    };
    Ok(names.clone())
}

/// Whoever has denied a server may set ACLs, so a user who may not cannot have banned that one.
pub(super) fn has_power(
    room: &mut LiveRoom,
    server: &str,
    is_denied: bool,
) -> Result<bool, JobError> {
    let (state, create) = (room.present().state()?, room.event_at(Position::FIRST)?);
    let levels = room.present().settings("m.room.power_levels")?;
    let levels = Levels { levels: levels.last(), create: &create };
    let entries = room.memberships_of(state, server).into_iter();
    let joins = entries.filter(|&it| room.membership_at(it) == Some(Membership::Join));
    let has_power =
        |user| levels.lets_set(user, SERVER_ACL) || !is_denied && levels.lets_ban(user, "");
    Ok(joins.filter_map(|it| room.key_at(it)).any(|(_, user)| has_power(user)))
}
