//! Whom each room has heard. It is kept beside the rooms, so that it outlasts one being read again.

use std::collections::{BTreeMap, HashMap};

use parking_lot::Mutex;
use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_federation::now;
use roomstate_protocol::hearing::{Facts, Hearing, Reply};
use roomstate_protocol::sources::Sources;
use roomstate_protocol::{Time, Timers};

/// What all rooms know of their other servers, since the start.
#[derive(Default)]
pub struct Hearings(Mutex<HashMap<RoomId, Entry>>);

#[derive(Default)]
struct Entry {
    hearing: Hearing,
    /// How many events had resolved when the facts were read, unless they are known to be outdated.
    read_at: Option<usize>,
    /// Whether too few of the witnesses that held the room have answered since the start.
    awaits_witnesses: bool,
    /// Whether the chosen servers that speak only Matrix have had their time to answer since the start.
    has_asked_followers: bool,
    leads: BTreeMap<ServerName, Lead>,
    /// Whom the room followed across gaps at the last look.
    sources: Sources,
    /// Why the state of a source is not taken, and when that was last found.
    obstacle: Option<(String, Time)>,
}

/// How another server has shown that the room has gone on beyond what this one has.
#[derive(Clone)]
pub(super) struct Lead {
    /// Its events that had not resolved here.
    pub ids: Vec<EventId>,
    /// If it has refused all our users: the newest of their joins then.
    pub refused_join: Option<EventId>,
    /// Whether it had that join then.
    pub has_refused_join: bool,
    pub since: Time,
    pub last_shown_at: Time,
    /// Whether the operator has accepted the loss of those events.
    pub is_dismissed: bool,
    /// Whether the room was stuck for them before the start.
    pub is_restored: bool,
}

impl Hearings {
    /// Records a server's reply to a request that left at `asked_at`. [`Reply::NothingNew`] says that
    /// it had nothing then which the room lacks now.
    pub fn note(&self, room_id: &RoomId, server: &ServerName, reply: Reply, asked_at: Time) {
        self.with(room_id, |it| it.note(server, reply, asked_at));
    }

    /// Whether a room is caught up by the facts last read, if it had so many resolved events then.
    pub(super) fn is_caught_up(&self, room_id: &RoomId, resolved: usize) -> bool {
        self.0.lock().get(room_id).is_some_and(|it| {
            it.read_at == Some(resolved) && it.hearing.is_caught_up(now().time, &Timers::DEFAULT)
        })
    }

    /// The servers that said, when last asked, that this one is not in the room.
    pub fn refusing(&self, room_id: &RoomId) -> Vec<ServerName> {
        let rooms = self.0.lock();
        rooms.get(room_id).iter().flat_map(|it| it.hearing.refusing().cloned()).collect()
    }

    /// Whom a room follows across gaps.
    pub(crate) fn sources(&self, room_id: &RoomId) -> Sources {
        self.0.lock().get(room_id).map(|it| it.sources.clone()).unwrap_or_default()
    }

    /// Records those.
    pub fn note_sources(&self, room_id: &RoomId, sources: Sources) {
        self.entry(room_id, |it| it.sources = sources);
    }

    /// Why the state of a source cannot be checked, and what the operator can do.
    pub fn obstacle(&self, room_id: &RoomId) -> Option<String> {
        Some(self.0.lock().get(room_id)?.obstacle.as_ref()?.0.clone())
    }

    /// Records an [obstacle](Self::obstacle).
    pub fn note_obstacle(&self, room_id: &RoomId, reason: String) {
        self.entry(room_id, |it| it.obstacle = Some((reason, now().time)));
    }

    /// Forgets an [obstacle](Self::obstacle) that has not been found again after `time`.
    pub fn expire_obstacle(&self, room_id: &RoomId, time: Time) {
        if let Some(entry) = self.0.lock().get_mut(room_id) {
            entry.obstacle.take_if(|it| it.1 <= time);
        }
    }

    /// Forgets all that was heard in a room, because it has lost events or is gone.
    pub(crate) fn forget(&self, room_id: &RoomId) {
        self.0.lock().remove(room_id);
    }

    pub(crate) fn with<T>(&self, room_id: &RoomId, work: impl FnOnce(&mut Hearing) -> T) -> T {
        self.entry(room_id, |it| work(&mut it.hearing))
    }

    /// Stores the facts of a room with so many resolved events, and returns all that is known of it.
    pub(super) fn update(&self, room_id: &RoomId, facts: Facts, resolved: usize) -> Hearing {
        self.entry(room_id, |it| {
            (it.hearing.facts, it.read_at) = (facts, Some(resolved));
            it.hearing.clone()
        })
    }

    pub(super) fn outdate(&self, room_id: &RoomId) {
        self.entry(room_id, |it| it.read_at = None);
    }

    /// Whether too few of the witnesses that held a room have answered since the start.
    pub fn awaits_witnesses(&self, room_id: &RoomId) -> bool {
        self.entry(room_id, |it| it.awaits_witnesses)
    }

    pub(crate) fn set_awaits_witnesses(&self, room_id: &RoomId, awaits: bool) {
        self.entry(room_id, |it| it.awaits_witnesses = awaits);
    }

    pub(crate) fn has_asked_followers(&self, room_id: &RoomId) -> bool {
        self.entry(room_id, |it| it.has_asked_followers)
    }

    pub(crate) fn note_followers_asked(&self, room_id: &RoomId) {
        self.entry(room_id, |it| it.has_asked_followers = true);
    }

    pub(super) fn with_leads<T>(
        &self,
        room_id: &RoomId,
        work: impl FnOnce(&mut BTreeMap<ServerName, Lead>) -> T,
    ) -> T {
        self.entry(room_id, |it| work(&mut it.leads))
    }

    fn entry<T>(&self, room_id: &RoomId, work: impl FnOnce(&mut Entry) -> T) -> T {
        work(self.0.lock().entry(room_id.clone()).or_default())
    }
}
