//! A room's stored list of [followers](super::followers), and how far each has been sent to.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Instant;

use roomstate_event::{EventId, ServerName};
use roomstate_node::tables::{FOLLOWERS, FORMER_FOLLOWERS, TAKEN_EVENTS};
use roomstate_node::{JobError, LiveRoom};
use roomstate_room::Position;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// A follower that we learn of late gets what is due to it among this many of the newest events, and
/// our older ones if it lacks them.
pub(super) const LOOK_BACK: usize = 1024;
const MAX_TAKEN: usize = 4096;
/// The key there of the newest event that has been dropped from that table.
const FORGOTTEN_KEY: &[u8] = b"forgotten";
pub(super) const MAX_FORMER: usize = 256;

/// Which events a follower gets from us.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub(super) enum Share {
    /// Those of our own users and those that we took for others: memberships, and members' events.
    OwnEvents,
    /// Those of all roomstate servers, since one of us joined through the other. So it also gets
    /// the events of servers that have yet to hear of it, or that went down before they could send.
    Everything,
}

#[derive(Clone, Copy, Deserialize, Serialize)]
pub(super) struct Follower {
    pub share: Share,
    /// The last event that was dealt with. An ID, since damage can change positions.
    pub after: EventId,
    /// Whether a withdrawal has put that place back, to before events that were dealt with.
    #[serde(default)]
    pub is_rewound: bool,
    /// Whether that place is a guess, and the follower has yet to be asked what it lacks from before it.
    #[serde(default)]
    pub is_guessed: bool,
    /// The first and the last event of a stretch of the log that has to be read again, since owed events in it
    /// have been [shelved](roomstate_protocol::delivery::Change::Shelved).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shelf: Option<[EventId; 2]>,
}

impl Follower {
    pub fn new(share: Share, after: EventId) -> Self {
        Self { share, after, is_rewound: false, is_guessed: false, shelf: None }
    }
}

/// One room's followers. It is read from the room's file when it is first needed.
#[derive(Default)]
pub(super) struct Roster {
    pub followers: BTreeMap<ServerName, Follower>,
    /// The newest of those that are out of the room, each with the last event that was dealt with.
    pub former: BTreeMap<ServerName, EventId>,
    /// By position, the newest events that other servers have handed to us.
    pub taken: BTreeMap<Position, EventId>,
    /// Any event up to this one may have been among those.
    pub last_forgotten: Option<Position>,
    /// Servers that were taken for followers, and have turned out to run roomstate.
    pub mistaken: HashSet<ServerName>,
    pub lists_read: HashMap<u32, Instant>,
    pub digest: u32,
}

impl Roster {
    /// Whether a server is known to be a follower, or to run roomstate.
    pub fn has_met(&self, name: &ServerName) -> bool {
        self.followers.contains_key(name) || self.mistaken.contains(name)
    }
}

pub(super) fn roster(room: &mut LiveRoom) -> Result<&mut Roster, JobError> {
    let roster = match room.slot::<Option<Roster>>().0.take() {
        Some(roster) => roster,
        None => read_roster(room)?,
    };
    Ok(room.slot::<Option<Roster>>().0.insert(roster))
}

fn read_roster(room: &mut LiveRoom) -> Result<Roster, JobError> {
    let (mut roster, mut taken) = (Roster::default(), Vec::new());
    room.log_mut().each(FOLLOWERS, |name, json| {
        if let Ok(follower) = serde_json::from_slice(json) {
            roster.followers.insert(String::from_utf8_lossy(name).as_ref().into(), follower);
            roster.digest ^= digest_of(name);
        }
    })?;
    room.log_mut().each(FORMER_FOLLOWERS, |name, id| {
        let name = ServerName::from(&*String::from_utf8_lossy(name));
        roster.former.extend(id.try_into().map(|id| (name, EventId::from_bytes(id))));
    })?;
    room.log_mut()
        .each(TAKEN_EVENTS, |id, _| taken.extend(id.try_into().map(EventId::from_bytes)))?;
    roster.taken.extend(taken.into_iter().filter_map(|id| Some((room.position(&id)?, id))));
    let forgotten = room.log_mut().get(TAKEN_EVENTS, FORGOTTEN_KEY)?;
    let forgotten = forgotten.and_then(|id| id.try_into().ok()).map(EventId::from_bytes);
    roster.last_forgotten = forgotten.map(|id| room.position(&id).unwrap_or(room.end().back(1)));
    Ok(roster)
}

/// A digest of the followers' names, which is 0 if there are none.
pub fn followers_digest(room: &mut LiveRoom) -> Result<u32, JobError> {
    Ok(roster(room)?.digest)
}

/// Notes that it is up to us to pass on this event of another server's user. There may be a
/// follower that we have yet to hear of.
pub(super) fn note_taken(room: &mut LiveRoom, id: EventId) -> Result<(), JobError> {
    let Some(position) = room.position(&id) else { return Ok(()) };
    room.log_mut().put(TAKEN_EVENTS, id.as_bytes(), &[])?;
    let Roster { taken, last_forgotten, .. } = roster(room)?;
    taken.insert(position, id);
    let Some((at, oldest)) = (taken.len() > MAX_TAKEN).then(|| taken.pop_first()).flatten() else {
        return Ok(());
    };
    if Some(at) > *last_forgotten {
        *last_forgotten = Some(at);
        room.log_mut().put(TAKEN_EVENTS, FORGOTTEN_KEY, oldest.as_bytes())?;
    }
    Ok(room.log_mut().delete(TAKEN_EVENTS, oldest.as_bytes())?)
}

pub(super) fn store_follower(
    room: &mut LiveRoom,
    name: &ServerName,
    it: Follower,
) -> Result<(), JobError> {
    let roster = roster(room)?;
    if roster.followers.insert(name.into(), it).is_none() {
        roster.digest ^= digest_of(name.as_bytes());
        roster.mistaken.remove(name);
    }
    let json = serde_json::to_vec(&it).map_err(JobError::internal)?;
    Ok(room.log_mut().put(FOLLOWERS, name.as_bytes(), &json)?)
}

pub(super) fn drop_follower(
    room: &mut LiveRoom,
    name: &ServerName,
    mistaken: bool,
) -> Result<(), JobError> {
    let roster = roster(room)?;
    roster.mistaken.extend(mistaken.then(|| name.into()));
    if let Some(follower) = roster.followers.remove(name) {
        roster.digest ^= digest_of(name.as_bytes());
        set_former(room, name, (!mistaken).then_some(follower.after))?;
    }
    Ok(room.log_mut().delete(FOLLOWERS, name.as_bytes())?)
}

fn set_former(
    room: &mut LiveRoom,
    name: &ServerName,
    after: Option<EventId>,
) -> Result<(), JobError> {
    let Some(after) = after else {
        roster(room)?.former.remove(name);
        return Ok(room.log_mut().delete(FORMER_FOLLOWERS, name.as_bytes())?);
    };
    room.log_mut().put(FORMER_FOLLOWERS, name.as_bytes(), after.as_bytes())?;
    let former = &mut roster(room)?.former;
    former.insert(name.clone(), after);
    let crowd = if former.len() > MAX_FORMER { former.clone() } else { BTreeMap::new() };
    let oldest = crowd.into_iter().min_by_key(|it| room.position(&it.1));
    oldest.map_or(Ok(()), |(name, _)| set_former(room, &name, None))
}

fn digest_of(name: &[u8]) -> u32 {
    let [a, b, c, d, ..]: [u8; 32] = Sha256::digest(name).into();
    u32::from_le_bytes([a, b, c, d])
}
