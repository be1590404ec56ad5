//! Events that are saved but cannot enter a room yet, for want of a key or of the create event.
//!
//! They are in the server's records, under the hash of their bytes and not their ID: the signatures
//! may be unchecked, and a bad copy must not take the place of a good one.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use roomstate_event::{EventId, Pdu};
use roomstate_federation::{KeyName, MatrixError};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::sync::Notify;

use super::{Claim, Outcomes, Saved, Source};
use crate::errors;
use crate::overview::ParkedOverview;
use crate::rooms::Context;

const SHELF: &str = "parked";

pub(crate) type Name = [u8; 32];

/// What has to arrive before an event is screened again.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Awaits {
    Key(String, String),
    Room(String),
}

pub(crate) struct Wanting {
    pub event: Pdu,
    pub awaits: Awaits,
}

/// What keeps a parked event from resolving, as far as other parked events tell.
#[derive(Default)]
pub(crate) struct Lacks {
    /// Ancestors that are not parked. The room may well hold them.
    pub events: Vec<EventId>,
    pub keys: BTreeSet<KeyName>,
}

pub(crate) struct Parked {
    context: Arc<Context>,
    index: Mutex<Index>,
    /// Rung whenever something is parked.
    pub bell: Notify,
    /// Rung when a key may be wanted that was not wanted before.
    pub key_bell: Notify,
}

#[derive(Default)]
struct Index {
    entries: BTreeMap<Name, Entry>,
    by_id: HashMap<EventId, Vec<Name>>,
    by_awaits: BTreeMap<Awaits, BTreeSet<Name>>,
    trusted_bytes: usize,
}

/// On disk this is a line of JSON, with the event after it.
#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    id: EventId,
    room_id: String,
    cited: Vec<EventId>,
    awaits: Awaits,
    source: Source,
    stranger: Option<String>,
    bytes: usize,
}

impl Parked {
    pub fn load(context: Arc<Context>) -> Result<Self, MatrixError> {
        let mut index = Index::default();
        context.records.transact(|records| {
            records.each(SHELF, |name, stored| {
                let entry =
                    split(stored).and_then(|(line, _)| serde_json::from_slice::<Entry>(line).ok());
                if let (Ok(name), Some(entry)) = (name.try_into(), entry) {
                    if let Some(stranger) = &entry.stranger {
                        context.allowance.charge(stranger, entry.bytes, Claim::Saved);
                    }
                    index.insert(name, entry);
                }
            })
        })?;
        Ok(Self { context, index: Mutex::new(index), bell: Notify::new(), key_bell: Notify::new() })
    }

    /// Saves events, as far as their source's allowance goes. It blocks.
    pub fn park(
        &self,
        source: &Source,
        stranger: Option<Arc<str>>,
        events: Vec<(Wanting, Bytes)>,
    ) -> Result<Outcomes, MatrixError> {
        let outcomes = self.context.records.transact(|records| {
            let mut outcomes = Outcomes::new();
            for (Wanting { event, awaits }, json) in events {
                let (name, id) = (Name::from(Sha256::digest(&json)), event.id());
                let entry = Entry {
                    id,
                    room_id: event.room_id().into(),
                    cited: [event.prev_events(), event.auth_events()].concat(),
                    awaits,
                    source: source.clone(),
                    stranger: stranger.as_deref().map(Into::into),
                    bytes: json.len(),
                };
                let mut index = self.index.lock();
                // The operator's word for an event outranks a stranger's: it may start a room.
                let held = index.entries.get(&name);
                if held.is_none_or(|held| held.stranger.is_some() && stranger.is_none()) {
                    if !self.charge(&index, &entry) {
                        let message = "too many events are waiting for a key or a create event";
                        outcomes.push(Err(errors::overloaded(message)));
                        continue;
                    }
                    let line = serde_json::to_vec(&entry)?;
                    records.put(SHELF, &name, &[&line, &b"\n"[..], &json].concat())?;
                    self.forget(&mut index, &name);
                    index.insert(name, entry);
                }
                outcomes.push(Ok(Saved { id, inserted: None }));
            }
            Ok(outcomes)
        });
        self.bell.notify_one();
        self.key_bell.notify_one();
        outcomes
    }

    fn charge(&self, index: &Index, entry: &Entry) -> bool {
        match &entry.stranger {
            Some(stranger) => self.context.allowance.charge(stranger, entry.bytes, Claim::Unknown),
            None => {
                index.trusted_bytes + entry.bytes <= self.context.settings.limits.parked_mib << 20
            }
        }
    }

    fn forget(&self, index: &mut Index, name: &Name) {
        if let Some(Entry { stranger: Some(stranger), bytes, .. }) = index.remove(name) {
            self.context.allowance.refund(&stranger, bytes);
        }
    }

    /// Drops events that have entered their room or turned out bad. It blocks.
    pub fn remove(&self, names: &[Name]) -> Result<(), MatrixError> {
        self.context.records.transact(|records| {
            names.iter().try_for_each(|name| {
                self.forget(&mut self.index.lock(), name);
                records.delete(SHELF, name)
            })
        })
    }

    /// The names of one room's events.
    pub fn of_room(&self, room_id: &str) -> Vec<Name> {
        let index = self.index.lock();
        index
            .entries
            .iter()
            .filter(|(_, it)| it.room_id == room_id)
            .map(|(name, _)| *name)
            .collect()
    }

    /// The disk keeps the old reason, which costs one more screening after a restart.
    pub fn now_awaits(&self, name: Name, awaits: Awaits) {
        let mut index = self.index.lock();
        if let Some(entry) = index.remove(&name) {
            index.insert(name, Entry { awaits, ..entry });
            self.key_bell.notify_one();
        }
    }

    /// Up to `limit` events of one source, for which what they await has come.
    pub fn due(
        &self,
        limit: usize,
        has_come: impl Fn(&Awaits) -> bool,
    ) -> Option<(Source, Vec<Name>)> {
        let index = self.index.lock();
        let due = index.by_awaits.iter().filter(|(awaits, _)| has_come(awaits));
        let mut names: Vec<Name> = due.flat_map(|(_, names)| names).take(limit).copied().collect();
        let source = index.entries[names.first()?].source.clone();
        names.retain(|name| index.entries[name].source == source);
        Some((source, names))
    }

    /// The names of some sources' events that come after `after`.
    pub fn left_by(
        &self,
        is_wanted: impl Fn(&Source) -> bool,
        after: Option<Name>,
        limit: usize,
    ) -> Vec<Name> {
        let index = self.index.lock();
        let left =
            index.entries.iter().filter(|(name, it)| Some(**name) > after && is_wanted(&it.source));
        left.map(|(name, _)| *name).take(limit).collect()
    }

    /// The events' JSON, or nothing in place of one that has gone. It blocks.
    pub fn read(&self, names: &[Name]) -> Result<Vec<Bytes>, MatrixError> {
        self.context.records.transact(|records| {
            let read = |name: &Name| {
                let stored = records.get(SHELF, name)?.unwrap_or_default();
                Ok(Bytes::copy_from_slice(split(&stored).unwrap_or_default().1))
            };
            names.iter().map(read).collect()
        })
    }

    pub fn wanted_keys(&self, limit: usize) -> Vec<KeyName> {
        self.index.lock().by_awaits.keys().filter_map(Awaits::key).take(limit).collect()
    }

    pub fn len(&self) -> usize {
        self.index.lock().entries.len()
    }

    /// What is parked for up to `most_rooms` of the `wanted` rooms, with `most_keys` keys for each.
    pub fn overview(
        &self,
        wanted: impl Fn(&str) -> bool,
        most_rooms: usize,
        most_keys: usize,
    ) -> Vec<ParkedOverview> {
        let (index, mut rooms) = (self.index.lock(), BTreeMap::<_, ParkedOverview>::new());
        for entry in index.entries.values().filter(|entry| wanted(&entry.room_id)) {
            let room = rooms.entry(&entry.room_id).or_default();
            room.events += 1;
            match entry.awaits.key() {
                None => room.needs_create = true,
                Some(key) if room.missing_keys.len() < most_keys => {
                    room.missing_keys.extend((!room.missing_keys.contains(&key)).then_some(key));
                }
                Some(_) => {}
            }
        }
        let rooms = rooms.into_iter().take(most_rooms);
        rooms.map(|(room_id, room)| ParkedOverview { room_id: room_id.clone(), ..room }).collect()
    }

    /// Whether an event of this room is parked.
    pub fn holds(&self, room_id: &str, id: &EventId) -> bool {
        self.index.lock().entry(room_id, id).is_some()
    }

    /// Follows events through the parked ones among them to what is not parked. It blocks.
    pub fn lacks(&self, room_id: &str, mut stack: Vec<EventId>) -> Lacks {
        let index = self.index.lock();
        let (mut lacks, mut seen) = (Lacks::default(), HashSet::new());
        while let Some(id) = stack.pop() {
            match index.entry(room_id, &id) {
                _ if !seen.insert(id) => {}
                None => lacks.events.push(id),
                Some(entry) => {
                    lacks.keys.extend(entry.awaits.key());
                    stack.extend(&entry.cited);
                }
            }
        }
        lacks
    }
}

impl Awaits {
    fn key(&self) -> Option<KeyName> {
        match self {
            Self::Key(server, key_id) => Some((server.clone(), key_id.clone())),
            Self::Room(_) => None,
        }
    }
}

impl Index {
    fn entry(&self, room_id: &str, id: &EventId) -> Option<&Entry> {
        self.entries.get(self.by_id.get(id)?.first()?).filter(|entry| entry.room_id == room_id)
    }

    fn insert(&mut self, name: Name, entry: Entry) {
        self.by_id.entry(entry.id).or_default().push(name);
        self.by_awaits.entry(entry.awaits.clone()).or_default().insert(name);
        self.trusted_bytes += if entry.stranger.is_none() { entry.bytes } else { 0 };
        self.entries.insert(name, entry);
    }

    fn remove(&mut self, name: &Name) -> Option<Entry> {
        let entry = self.entries.remove(name)?;
        self.trusted_bytes -= if entry.stranger.is_none() { entry.bytes } else { 0 };
        let copies = self.by_id.get_mut(&entry.id)?;
        copies.retain(|copy| copy != name);
        if copies.is_empty() {
            self.by_id.remove(&entry.id);
        }
        let alike = self.by_awaits.get_mut(&entry.awaits)?;
        alike.remove(name);
        if alike.is_empty() {
            self.by_awaits.remove(&entry.awaits);
        }
        Some(entry)
    }
}

fn split(stored: &[u8]) -> Option<(&[u8], &[u8])> {
    let end = stored.iter().position(|byte| *byte == b'\n')?;
    Some((&stored[..end], &stored[end + 1..]))
}
