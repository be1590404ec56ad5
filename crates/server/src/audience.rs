//! Which peers may be given a copy of an event. Having met a server in one room gives it no right
//! to see another.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use roomstate_event::json;

use crate::{JobError, LiveRoom, Peer, Priority, Server};

/// Asking the room before every acknowledgement would add a second turn in its queue.
const LIFETIME: Duration = Duration::from_secs(2);

/// Recent audiences, by room ID.
#[derive(Default)]
pub(crate) struct Audiences(Mutex<HashMap<String, (Instant, Arc<Audience>)>>);

/// Of the peers that were met, those that could read a room by asking for it.
#[derive(Default)]
struct Audience {
    /// They are in the room.
    of_everything: HashSet<String>,
    /// They are in it, or could join it and would then get its state.
    of_state: HashSet<String>,
}

impl Server {
    /// The peers that may see all of these events, the best place for a copy first.
    pub(crate) async fn peers_to_show(&self, events: &[Bytes]) -> Vec<Peer> {
        let mut peers = self.peers().ranked();
        if peers.iter().all(|peer| peer.configured) {
            return peers;
        }
        let rooms = rooms_of(events);
        peers.retain(|peer| peer.configured || !rooms.is_empty());
        for (room_id, only_state) in rooms {
            let audience = self.audience(room_id).await.unwrap_or_default();
            let allowed = if only_state { &audience.of_state } else { &audience.of_everything };
            peers.retain(|peer| peer.configured || allowed.contains(&peer.name));
        }
        peers
    }

    async fn audience(&self, room_id: String) -> Option<Arc<Audience>> {
        let recent = self.audiences.0.lock().get(&room_id).cloned();
        if let Some((_, audience)) = recent.filter(|(at, _)| at.elapsed() < LIFETIME) {
            return Some(audience);
        }
        let (room, peers) = (self.rooms.get(&room_id)?, self.peers().ranked());
        let job = room.run_admitted(Priority::Join, 1, move |room| Audience::of(room, peers));
        let audience = Arc::new(job.await.ok()?);
        // An empty one is about to change, or else the room cannot go on.
        if !audience.of_state.is_empty() {
            self.audiences.0.lock().insert(room_id, (Instant::now(), audience.clone()));
        }
        Some(audience)
    }
}

impl Audience {
    fn of(room: &mut LiveRoom, peers: Vec<Peer>) -> Result<Self, JobError> {
        let (mut audience, public) = (Self::default(), room.present().is_public()?);
        for Peer { name, .. } in peers.into_iter().filter(|peer| !peer.configured) {
            if room.present().admit(&name).is_ok() {
                audience.of_everything.insert(name.clone());
                audience.of_state.insert(name);
            } else if public && room.present().check_acl(&name).is_ok() {
                audience.of_state.insert(name);
            }
        }
        Ok(audience)
    }
}

/// The rooms that the events name, each with whether all of its events are state events.
pub(crate) fn rooms_of(events: &[Bytes]) -> BTreeMap<String, bool> {
    let mut rooms = BTreeMap::new();
    for event in events.iter().filter_map(|it| json::canonical_with_any_numbers(it).ok()) {
        if let Some(room_id) = json::get(&event, "room_id").and_then(json::string) {
            *rooms.entry(room_id.into()).or_insert(true) &=
                json::get(&event, "state_key").is_some();
        }
    }
    rooms
}
