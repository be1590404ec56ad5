//! The events that a room has refused during one delivery, in case a later event cites them.

use std::collections::{HashMap, HashSet};

use roomstate_event::{EventId, Pdu};
use roomstate_protocol::admission::Refusal;

use super::cited;
use crate::keys::Verified;

/// Past this, the copies are forgotten, and have to be fetched again if something cites them.
const MAX_BYTES: usize = 8 << 20;
/// A pull sets this many events aside. They fit in [`MAX_BYTES`], so none is forgotten, and they are
/// fewer than one chunk, so even the shortest pull gets further.
const MAX_IN_A_PULL: usize = 64;
/// About what an event takes in memory beside its bytes.
const EVENT_OVERHEAD_BYTES: usize = 1024;
/// A stranger's membership is checked given this many of the events behind it at most.
const MAX_SUPPLIED: usize = 32;

#[derive(Default)]
pub(super) struct Dropped {
    copies: HashMap<EventId, Verified>,
    bytes: usize,
    /// The events that were delivered and did not resolve, and whether each is known to be invalid.
    seen: HashMap<EventId, bool>,
}

impl Dropped {
    pub fn keep(&mut self, event: Verified, refusal: Refusal) {
        if self.bytes > MAX_BYTES {
            (self.copies, self.bytes) = (HashMap::new(), 0);
        }
        self.bytes += weight_of(&event);
        self.seen.insert(event.id(), refusal == Refusal::FailsAuthEvents);
        let replaced = self.copies.insert(event.id(), event);
        self.bytes -= replaced.as_deref().map_or(0, weight_of);
    }

    pub fn is_full_for_a_pull(&self) -> bool {
        self.copies.len() >= MAX_IN_A_PULL
    }

    pub fn note_waiting(&mut self, id: EventId) {
        self.seen.entry(id).or_default();
    }

    pub fn has_seen(&self, id: &EventId) -> bool {
        self.seen.contains_key(id)
    }

    /// Whether an event was dropped because it fails against its `auth_events`. Any event that has
    /// it among its own `auth_events` fails too.
    pub fn is_invalid(&self, id: &EventId) -> bool {
        self.seen.get(id) == Some(&true)
    }

    /// The nearest of the dropped events in an event's auth chain.
    pub fn auth_chain_of(&self, event: &Pdu) -> Vec<Pdu> {
        let (mut chain, mut unvisited) = (Vec::new(), event.auth_events().to_vec());
        let mut visited = HashSet::new();
        while let Some(id) = unvisited.pop().filter(|_| chain.len() < MAX_SUPPLIED) {
            if let Some(event) = self.copies.get(&id).filter(|_| visited.insert(id)) {
                unvisited.extend(event.auth_events());
                chain.push(Pdu::clone(event));
            }
        }
        chain
    }

    /// Takes out the membership events among those, the oldest first.
    pub fn take_memberships_behind(&mut self, event: &Pdu) -> Vec<Verified> {
        let mut chain = self.auth_chain_of(event);
        chain.retain(|it| it.event_type() == "m.room.member");
        chain.iter().rev().filter_map(|it| self.take(&it.id())).collect()
    }

    /// Takes out the dropped events that an event descends from, each after its own ancestors.
    pub fn take_ancestors_of(&mut self, event: &Pdu) -> Vec<Verified> {
        let (mut ancestors, mut path) = (Vec::new(), Vec::<Verified>::new());
        while !self.copies.is_empty() || !path.is_empty() {
            let child = path.last().map_or(event, |child| child);
            let parent = cited(child).find_map(|id| self.take(id));
            match parent {
                Some(parent) => path.push(parent),
                None if path.is_empty() => break,
                None => ancestors.extend(path.pop()),
            }
        }
        ancestors
    }

    fn take(&mut self, id: &EventId) -> Option<Verified> {
        self.copies.remove(id).inspect(|event| self.bytes -= weight_of(event))
    }
}

fn weight_of(event: &Pdu) -> usize {
    event.size_bytes() + EVENT_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use roomstate_event::RoomVersion;
    use serde_json::json;

    use super::*;

    #[test]
    fn padding_outside_the_content_counts_towards_what_is_kept() {
        let mut dropped = Dropped::default();
        for depth in 0..1000 {
            let event = json!({
                "room_id": "!a:a", "sender": "@a:a", "type": "a", "content": {}, "depth": depth,
                "prev_events": [], "auth_events": [], "origin_server_ts": 0, "signatures": {},
                "hashes": {"sha256": "A".repeat(43), "padding": "x".repeat(60_000)},
            });
            let event = Pdu::parse(event.to_string().as_bytes(), RoomVersion::V11).unwrap();
            dropped.keep(Verified::own(event), Refusal::FailsAuthEvents);
            assert!(dropped.copies.len() * 60_000 < 2 * MAX_BYTES);
        }
    }
}
