//! Which rooms have a gossip mesh. Each mesh has connections of its own, so there is a limit, and
//! the busiest rooms get the places. The others only compare and pull, which is slower.

use std::collections::{BTreeMap, BTreeSet};

use roomstate_event::RoomId;

use crate::{Now, Time, Timers};

/// A room takes another's place only if it is this many times as busy, since new links cost time.
const LEAD: f64 = 2.0;

/// The places for gossip meshes, and how busy each room has lately been.
pub struct Meshes {
    places: usize,
    holders: BTreeSet<RoomId>,
    /// A count of each room's commits that fades with time, and when it was last brought up to
    /// date.
    activity: BTreeMap<RoomId, (f64, Time)>,
}

impl Meshes {
    /// So many free places.
    pub fn new(places: usize) -> Self {
        Self { places, holders: BTreeSet::new(), activity: BTreeMap::new() }
    }

    /// Whether a room has a place.
    pub fn has(&self, room_id: &RoomId) -> bool {
        self.holders.contains(room_id)
    }

    /// Counts a commit of a room. Returns the room that has lost its place to this one, if any.
    pub fn record(&mut self, now: Now, room_id: &RoomId, timers: &Timers) -> Option<RoomId> {
        let activity = self.activity_of(now, room_id, timers) + 1.0;
        self.activity.insert(room_id.clone(), (activity, now.time));
        if self.holders.len() < self.places || self.has(room_id) {
            self.holders.insert(room_id.clone());
            return None;
        }
        let others = self.holders.iter().map(|it| (self.activity_of(now, it, timers), it));
        let (least, quietest) = others.min_by(|(a, _), (b, _)| a.total_cmp(b))?;
        let quietest = (activity > LEAD * least).then(|| quietest.clone())?;
        self.holders.remove(&quietest);
        self.holders.insert(room_id.clone());
        Some(quietest)
    }

    /// Frees the place of a room that is no longer held.
    pub fn remove(&mut self, room_id: &RoomId) {
        self.holders.remove(room_id);
        self.activity.remove(room_id);
    }

    fn activity_of(&self, now: Now, room_id: &RoomId, timers: &Timers) -> f64 {
        let (activity, at) = self.activity.get(room_id).copied().unwrap_or_default();
        activity * 0.5f64.powf(now.since(at).div_duration_f64(timers.sync.activity_half_life))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn places_follow_the_busiest_rooms_and_do_not_flap_between_equals() {
        let (mut meshes, mut now) = (Meshes::new(2), Now::default());
        let mut talk = |meshes: &mut Meshes, rooms: &[&str], seconds| {
            let mut changes = 0;
            for _ in 0..seconds {
                now += Duration::from_secs(1);
                let mut record =
                    |room: &&str| meshes.record(now, &(*room).into(), &Timers::DEFAULT);
                changes += rooms.iter().filter_map(&mut record).count();
            }
            changes
        };
        talk(&mut meshes, &["first", "second", "busy"], 1);
        assert!(!meshes.has(&"busy".into()));
        assert_eq!(talk(&mut meshes, &["second", "busy"], 10), 1);
        assert!(meshes.has(&"busy".into()) && meshes.has(&"second".into()));
        assert_eq!(talk(&mut meshes, &["first", "second", "busy"], 1000), 0);
        assert_eq!(talk(&mut meshes, &["first", "busy"], 100), 1);
        assert!(meshes.has(&"busy".into()) && meshes.has(&"first".into()));
    }
}
