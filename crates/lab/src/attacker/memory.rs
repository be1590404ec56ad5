//! What the attacker knows of the room. It resolves nothing, so a room of any size costs it little.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

use roomstate_event::{EventId, Pdu};
use roomstate_node::sync::chunk;
use serde_json::Value;

use super::{Attacker, Target};

#[derive(Default)]
pub struct Memory {
    events: HashMap<EventId, Pdu>,
    /// The events that honest servers have shown, in that order.
    pub learnt: Vec<EventId>,
    /// The attacker's own events, in the order in which it made them.
    pub forged: Vec<EventId>,
    /// How many of them it had made when its present spell began.
    pub spell_began: usize,
    pub has_retaliated: bool,
    /// Those of them that it offers to whoever pulls.
    pub log: Vec<EventId>,
    /// The newest forward extremities that an honest server has named.
    pub extremities: Vec<EventId>,
    /// An honest answer to `heads`, so that the attacker's own has every field.
    pub heads_answer: Option<Value>,
    /// The state events that are fit to cite, by type, state key and depth.
    citable: BTreeMap<(String, String), BTreeMap<u64, EventId>>,
}

impl Memory {
    pub fn get(&self, id: &EventId) -> Option<&Pdu> {
        self.events.get(id)
    }

    pub fn learn(&mut self, events: Vec<Pdu>) {
        for event in events {
            if !self.events.contains_key(&event.id()) {
                self.learnt.push(event.id());
                self.make_citable(&event);
                self.events.insert(event.id(), event);
            }
        }
    }

    pub fn keep_forged(&mut self, event: &Pdu) {
        self.forged.push(event.id());
        self.events.insert(event.id(), event.clone());
    }

    /// Adds a batch to the log, unless the log ends with it.
    pub fn publish(&mut self, events: &[Pdu]) {
        if self.log.last().copied() != events.last().map(Pdu::id) {
            self.log.extend(events.iter().map(Pdu::id));
        }
    }

    /// Lets later events cite this one as an auth event. The attacker never cites a ban.
    pub fn make_citable(&mut self, event: &Pdu) {
        let is_removal = ["\"ban\"", "\"leave\""].iter().any(|it| event.content().contains(it))
            && event.event_type() == "m.room.member";
        if let Some(state_key) = event.state_key().filter(|_| !is_removal) {
            let key = (event.event_type().into(), state_key.into());
            self.citable.entry(key).or_default().insert(event.depth(), event.id());
        }
    }

    /// The likeliest entry of the state before an event of this depth, or else the oldest.
    pub fn entry(&self, event_type: &str, state_key: &str, depth: u64) -> Option<EventId> {
        let versions = self.citable.get(&(event_type.into(), state_key.into()))?;
        let entry = versions.range(..depth).next_back().or(versions.first_key_value());
        entry.map(|(_, id)| *id)
    }

    /// The first join of a name's usual user that an honest server has taken.
    pub fn own_join(&self, name: &str) -> Option<EventId> {
        let versions = self.citable.get(&("m.room.member".into(), Attacker::user_of(name)))?;
        let is_join =
            |id: &&EventId| self.get(id).is_some_and(|it| it.content().contains("\"join\""));
        versions.values().find(is_join).copied()
    }

    /// The depth of an honest child of these events.
    pub fn depth_after(&self, parents: &[EventId]) -> u64 {
        let deepest = || self.learnt.iter().filter_map(|id| self.get(id)).map(Pdu::depth).max();
        let depths = parents.iter().filter_map(|id| self.get(id)).map(Pdu::depth);
        depths.max().or_else(deepest).unwrap_or(0) + 1
    }

    /// These events and their ancestors, as far as they are known, nearest first.
    pub fn ancestors(&self, start: Vec<EventId>, limit: usize) -> Vec<Pdu> {
        let (mut queue, mut seen, mut found) = (VecDeque::from(start), HashSet::new(), Vec::new());
        while let Some(id) = queue.pop_front().filter(|_| found.len() < limit) {
            if let Some(event) = self.get(&id).filter(|_| seen.insert(id)) {
                queue.extend(event.prev_events().iter().chain(event.auth_events()));
                found.push(event.clone());
            }
        }
        found
    }
}

/// The room's events in the body of any request or answer that carries some.
pub fn events_in(bytes: &[u8], Target { room_id, version, .. }: &Target) -> Vec<Pdu> {
    let Ok(json) = serde_json::from_slice::<Value>(bytes) else {
        return chunk::unpack(bytes, *version, &room_id.into()).unwrap_or_default();
    };
    let lists = ["pdus", "events", "state", "auth_chain"].map(|field| json[field].as_array());
    let events = lists.into_iter().flatten().flatten();
    let events = events.filter_map(|it| Pdu::parse(it.to_string().as_bytes(), *version).ok());
    events.filter(|event| event.room_id() == room_id).collect()
}
