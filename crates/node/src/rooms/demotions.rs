//! Demotions that wait behind a gap. State resolution applies a demotion before it judges what a fork puts
//! in conflict, so an event on old parents undoes what the demoted user has done within the gap.
//!
//! One counts only while its signer has the power for it in the present state. No other member can forge that.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};

use roomstate_event::{EventId, Pdu, ServerName, json, server_of};
use roomstate_room::{Position, SERVER_ACL};

use crate::rooms::levels::{Indexed, Levels, creators};
use crate::rooms::live::door::is_in_room;
use crate::rooms::membership::restricts;
use crate::rooms::stuck::is_unresolved;
use crate::{Draft, JobError, LiveRoom};

const LEVELS: &str = "m.room.power_levels";
const MEMBER: &str = "m.room.member";

/// What has been worked out under one power-levels event.
struct Judge {
    id: Option<EventId>,
    levels: Option<Indexed>,
    create: Indexed,
    /// The other servers that have a user who could sign a demotion.
    servers: BTreeSet<ServerName>,
    /// All such users, ours too, the highest first.
    ranked: Vec<String>,
    /// Whether one of those users could remove a moderator that is not ours.
    has_removable_moderator: bool,
    /// The waiting events that have been read, with the signer of each demotion.
    read: HashMap<EventId, Option<String>>,
}

/// The users whose demotions wait, unless the operator has dismissed them.
pub(super) fn signers(room: &mut LiveRoom) -> Result<BTreeSet<String>, JobError> {
    let all = with_judge(room, |judge, room| {
        judge.read.retain(|id, _| room.is_waiting(id));
        for id in Vec::from_iter(room.waiting().filter(|id| !judge.read.contains_key(id))) {
            let event = room.held(&id)?;
            judge.read.insert(id, judge.is_demotion(room, &event)?.then(|| event.sender().into()));
        }
        let demotions = judge.read.iter().filter_map(|(id, signer)| Some((id, signer.as_ref()?)));
        let open = demotions.filter(|it| is_unresolved(room, it.0)).map(|it| it.1);
        Ok(BTreeSet::from_iter(
            open.filter(|it| !room.untaken.dismissed_senders.contains(*it)).cloned(),
        ))
    })?;
    let mut signers = BTreeSet::new();
    for signer in all {
        if room.present().is_joined(&signer)?
            && is_in_room(room, server_of(&signer).unwrap_or_default())?
        {
            signers.insert(signer);
        }
    }
    Ok(signers)
}

/// Those of some events that would count as demotions, if their signatures hold.
pub fn demotions_among(room: &mut LiveRoom, events: Vec<Pdu>) -> Result<Vec<Pdu>, JobError> {
    with_judge(room, |judge, room| {
        let mut demotions = Vec::new();
        for event in events {
            demotions.extend(judge.is_demotion(room, &event)?.then_some(event));
        }
        Ok(demotions)
    })
}

/// The other servers that have a user who could sign one.
pub(crate) fn demoting_servers(room: &mut LiveRoom) -> Result<BTreeSet<ServerName>, JobError> {
    with_judge(room, |judge, _| Ok(judge.servers.clone()))
}

/// The servers of all joined users who could, each once and the highest first. Among equals the room's founder
/// goes first, and then the lowest user ID.
pub fn administrators(room: &mut LiveRoom) -> Result<Vec<ServerName>, JobError> {
    let mut servers = Vec::new();
    for user in with_judge(room, |judge, _| Ok(judge.ranked.clone()))? {
        let server = ServerName::from(server_of(&user).unwrap_or_default());
        if !servers.contains(&server)
            && room.present().is_joined(&user)?
            && is_in_room(room, &server)?
        {
            servers.push(server);
        }
    }
    Ok(servers)
}

/// Whether there could be one that later events do not cite, as they cite all power levels.
pub(super) fn may_be_uncited(room: &mut LiveRoom) -> Result<bool, JobError> {
    with_judge(room, |judge, _| Ok(judge.has_removable_moderator))
}

/// Whether a draft bans or kicks a user, or lowers its level.
pub(super) fn is_aimed_at(
    room: &mut LiveRoom,
    draft: &Draft,
    user: &str,
) -> Result<bool, JobError> {
    if draft.event_type != LEVELS || !draft.restricts() {
        return Ok(draft.restricts() && draft.state_key.as_deref() == Some(user));
    }
    let new = draft.clone().on(room.room_id(), Vec::new(), None).build(room.version())?;
    with_judge(room, |judge, _| {
        let (new, old) = (Indexed::from(&new), judge.levels());
        Ok(!Levels { levels: Some(&new), ..old }.has(user, old.level_of(user)))
    })
}

fn with_judge<T>(
    room: &mut LiveRoom,
    work: impl FnOnce(&mut Judge, &mut LiveRoom) -> Result<T, JobError>,
) -> Result<T, JobError> {
    let state = room.present().state()?;
    let id = room.get(state, LEVELS, "");
    room.with_slot(|slot: &mut Option<Judge>, room| {
        let judge =
            slot.take().filter(|it| it.id == id).map_or_else(|| Judge::new(room, id), Ok)?;
        work(slot.insert(judge), room)
    })
}

impl Judge {
    fn new(room: &mut LiveRoom, id: Option<EventId>) -> Result<Self, JobError> {
        let (event, create) =
            (id.map(|id| room.held(&id)).transpose()?, room.event_at(Position::FIRST)?);
        let mut judge = Self {
            id,
            levels: event.as_ref().map(Indexed::from),
            create: Indexed::from(&create),
            servers: BTreeSet::new(),
            ranked: Vec::new(),
            has_removable_moderator: false,
            read: HashMap::new(),
        };
        let listed = event.iter().filter_map(|it| json::get(it.content(), "users"));
        let listed = listed.filter(|it| it.starts_with('{')).flat_map(json::members);
        let users = listed.map(|it| String::from(it.0)).chain(creators(&create));
        let (levels, name) = (judge.levels(), &room.context.settings.name);
        let mut users = Vec::from_iter(users);
        let mut ranked = Vec::from_iter(users.iter().filter(|it| levels.lets_demote(it)).cloned());
        ranked.sort_by_cached_key(|it| {
            let level = (!levels.outranks_levels(it)).then(|| Reverse(levels.level_of(it)));
            (level, it != create.sender(), it.clone())
        });
        users.retain(|it| server_of(it) != Some(name));
        let demoting = Vec::from_iter(users.iter().filter(|it| levels.lets_demote(it)));
        let highest =
            demoting.iter().max_by_key(|it| (levels.outranks_levels(it), levels.level_of(it)));
        let is_removable = |it: &String| {
            levels.lets_restrict(it) && highest.is_some_and(|by| levels.outranks(by, it))
        };
        judge.has_removable_moderator = users.iter().any(is_removable);
        judge.servers = demoting.iter().filter_map(|it| Some(server_of(it)?.into())).collect();
        judge.ranked = ranked;
        Ok(judge)
    }

    fn levels(&self) -> Levels<'_, Indexed> {
        Levels { levels: self.levels.as_ref(), create: &self.create }
    }

    /// New power levels, the removal of another server's moderator, or a join rule, which undoes joins. We
    /// know all that our own users have done, and send again what they put at risk.
    fn is_demotion(&self, room: &mut LiveRoom, event: &Pdu) -> Result<bool, JobError> {
        let (levels, signer) = (self.levels(), event.sender());
        let target = event.state_key().unwrap_or_default();
        let takes_a_right = restricts(event)
            && self.servers.contains(event.origin())
            && levels.lets_demote(signer)
            && match event.event_type() {
                MEMBER => {
                    server_of(target) != Some(&room.context.settings.name)
                        && levels.lets_restrict(target)
                        && (levels.lets_ban(signer, target) || levels.lets_kick(signer, target))
                }
                SERVER_ACL => false,
                setting => levels.lets_set(signer, setting),
            };
        // Anybody can bring a true one from within a gap that has been crossed.
        let crossed = room.assumptions().last().map(|it| it.0.event()).filter(|_| takes_a_right);
        let crossed = crossed.map(|id| room.held(&id)).transpose()?;
        Ok(takes_a_right && crossed.is_none_or(|it| it.depth() < event.depth()))
    }
}
