//! Events that are saved but cannot enter a room yet, for want of a key or of the create event.
//!
//! They are in the server's records, under the hash of their bytes and not their ID: the signatures
//! may be unchecked, and a bad copy must not take the place of a good one.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::SeedableRng;
use roomstate_event::{EventId, Pdu, RoomId, RoomVersion, ServerName, json, server_of};
use roomstate_federation::{KeyName, now, sleep_until};
use roomstate_protocol::keys::Searches;
use roomstate_protocol::merges::WaitingWork;
use roomstate_protocol::{Backoff, Random, Time, Timers};
use roomstate_room::is_kept_whole;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::sync::Notify;
use utoipa::ToSchema;

use super::{Entitlement, Outcomes, Saved, Source};
use crate::JobError;
use crate::keys::{MissingKey, RoomKeys};
use crate::rooms::{Context, Rooms};

const TABLE: &str = "parked";

pub(crate) type Name = [u8; 32];

/// What has to arrive before an event is screened again.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Awaits {
    Key(MissingKey),
    Room(RoomId),
}

pub struct ParkedEvent {
    pub event: Pdu,
    pub awaits: Awaits,
}

/// A parked event that a redaction could still erase.
pub(super) struct Unerased {
    pub name: Name,
    pub id: EventId,
    pub origin: ServerName,
}

/// What keeps a parked event from resolving, as far as other parked events tell.
#[derive(Default)]
pub struct Lacks {
    /// Ancestors that are not parked. The room may well hold them.
    pub events: Vec<EventId>,
    pub keys: BTreeSet<KeyName>,
}

/// The events that are saved, but await a signing key or their room.
pub struct Parked {
    context: Arc<Context>,
    rooms: Rooms,
    index: Mutex<Index>,
    /// The keys that events await, by the server that delivered them. The operator is `None`.
    searches: Mutex<Searches<Option<ServerName>, (RoomId, MissingKey)>>,
    /// Notified whenever an event is parked, or a room is added.
    pub changed: Notify,
    /// Notified whenever an event is parked, for a second listener.
    pub(super) added: Notify,
    /// Notified when a key may be wanted that was not wanted before.
    key_wanted: Notify,
}

#[derive(Default)]
struct Index {
    entries: BTreeMap<Name, Entry>,
    by_id: HashMap<EventId, Vec<Name>>,
    /// How often the entries cite each event.
    citations: HashMap<EventId, usize>,
    by_awaits: BTreeMap<(RoomId, Awaits), BTreeSet<Name>>,
    /// The entries that count as work.
    costly: BTreeSet<Name>,
    trusted_bytes: usize,
}

/// On disk this is a line of JSON, with the event after it.
#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    id: EventId,
    room_id: RoomId,
    cited: Vec<EventId>,
    awaits: Awaits,
    /// Whether its room was there after its last release. Until then it awaits a key from our own
    /// sources, and from then on the same key from the room's notaries.
    #[serde(skip)]
    has_room: bool,
    /// Whether its room has gone on without it.
    #[serde(skip)]
    is_skipped: bool,
    /// When it may be offered again, if its room could not take it yet.
    #[serde(skip)]
    retry: Option<(Time, Backoff)>,
    /// Its sender's server, until it is erased.
    #[serde(skip)]
    origin: Option<ServerName>,
    source: Source,
    stranger: Option<ServerName>,
    bytes: usize,
    /// What it counts for as [`WaitingWork`], if a remote server has delivered it.
    #[serde(default)]
    work: u64,
}

/// The parked events of one room.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ParkedOverview {
    /// The room, which the server need not hold.
    #[schema(value_type = String)]
    pub room_id: RoomId,
    /// How many there are.
    pub events: usize,
    /// Whether some wait for the room's create event.
    pub needs_create: bool,
    /// Up to 20 of the keys that others wait for, as pairs of server and key ID.
    #[schema(value_type = Vec<Vec<String>>)]
    pub missing_keys: Vec<KeyName>,
}

impl Parked {
    /// Reads the index of parked events from disk.
    pub fn load(context: Arc<Context>, rooms: Rooms) -> Result<Self, JobError> {
        let mut index = Index::default();
        context.records.transact(|records| {
            records.each(TABLE, |name, stored| {
                let entry =
                    split(stored).and_then(|(line, _)| serde_json::from_slice::<Entry>(line).ok());
                if let (Ok(name), Some(entry)) = (name.try_into(), entry) {
                    if let Some(stranger) = &entry.stranger {
                        context.allowance.lock().charge(stranger, entry.bytes, Entitlement::Saved);
                    }
                    let origin = split(stored).and_then(|(_, event)| origin_of(event));
                    index.insert(name, Entry { origin, ..entry });
                }
            })
        })?;
        let searches = Mutex::new(Searches::new(Random::from_rng(&mut rand::rng())));
        let (index, (changed, added, key_wanted)) = (Mutex::new(index), Default::default());
        let parked = Self { context, rooms, index, searches, changed, added, key_wanted };
        parked.index.lock().entries.values().for_each(|entry| parked.want_key_of(entry));
        Ok(parked)
    }

    /// Saves events, as far as their source's allowance goes. It blocks.
    pub fn park(
        &self,
        source: &Source,
        stranger: Option<Arc<str>>,
        events: Vec<(ParkedEvent, Bytes, Entitlement, u64)>,
    ) -> Result<Outcomes, JobError> {
        let outcomes = self.context.records.transact(|records| {
            let mut outcomes = Outcomes::new();
            for (ParkedEvent { event, awaits }, json, claim, work) in events {
                let (name, id) = (Name::from(Sha256::digest(&json)), event.id());
                let entry = Entry {
                    id,
                    room_id: event.room_id().into(),
                    cited: [event.prev_events(), event.auth_events()].concat(),
                    awaits,
                    has_room: false,
                    is_skipped: false,
                    retry: None,
                    origin: Some(event.origin().into()),
                    source: source.clone(),
                    stranger: stranger.as_deref().map(Into::into),
                    bytes: json.len(),
                    work,
                };
                let mut index = self.index.lock();
                // The operator's word for an event outranks a stranger's: it may start a room.
                let held = index.entries.get(&name);
                // A replica that hands it back does not, or the stranger would regain its allowance.
                let outranks = stranger.is_none() && !matches!(claim, Entitlement::Saved);
                let replaces = |held: &Entry| match held.is_acknowledged() {
                    true => held.stranger.is_some() && outranks,
                    false => entry.is_acknowledged(),
                };
                if held.is_none_or(replaces) {
                    if !self.has_room_for_work(&index, &entry)
                        || !self.charge(&index, &entry, claim)
                    {
                        let message = "too many events are waiting for a key or a create event";
                        outcomes.push(Err(JobError::overloaded(message)));
                        continue;
                    }
                    let line = serde_json::to_vec(&entry)?;
                    records.put(TABLE, &name, &[&line, &b"\n"[..], &json].concat())?;
                    self.context.room_files.mark_parked(records, &entry.room_id)?;
                    self.forget(&mut index, &name);
                    self.want_key_of(&entry);
                    index.insert(name, entry);
                }
                outcomes.push(Ok(Saved { id, inserted: None }));
            }
            Ok(outcomes)
        });
        self.changed.notify_one();
        self.added.notify_one();
        outcomes
    }

    fn has_room_for_work(&self, index: &Index, entry: &Entry) -> bool {
        let account_of = |it: &Entry| it.source.sender().map(|it| self.context.account_of(it));
        let others = index.costly.iter().map(|name| &index.entries[name]);
        let mut work = WaitingWork::default();
        for other in others.filter(|it| entry.work > 0 && it.room_id == entry.room_id) {
            work.add(other.work, account_of(other) == account_of(entry));
        }
        work.has_room(&entry.source)
    }

    fn charge(&self, index: &Index, entry: &Entry, claim: Entitlement) -> bool {
        match &entry.stranger {
            Some(stranger) => self.context.allowance.lock().charge(stranger, entry.bytes, claim),
            None if matches!(claim, Entitlement::Saved) => true,
            None => {
                index.trusted_bytes + entry.bytes <= self.context.settings.limits.parked_mib << 20
            }
        }
    }

    fn forget(&self, index: &mut Index, name: &Name) {
        if let Some(Entry { stranger: Some(stranger), bytes, .. }) = index.remove(name) {
            self.context.allowance.lock().refund(&stranger, bytes);
        }
    }

    /// Drops events that have entered their room or turned out bad. It blocks.
    pub fn remove(&self, names: &[Name]) -> Result<(), JobError> {
        self.context.records.transact(|records| {
            names.iter().try_for_each(|name| {
                self.forget(&mut self.index.lock(), name);
                records.delete(TABLE, name)
            })
        })
    }

    /// The events that have not been [erased](Self::erase) in this run, by room.
    pub(super) fn unerased(&self) -> BTreeMap<RoomId, Vec<Unerased>> {
        let mut rooms = BTreeMap::<_, Vec<_>>::new();
        for (&name, Entry { id, room_id, origin, .. }) in &self.index.lock().entries {
            if let Some(origin) = origin.clone() {
                rooms.entry(room_id.clone()).or_default().push(Unerased { name, id: *id, origin });
            }
        }
        rooms
    }

    /// Puts redacted copies in place of events. They keep their names, so a whole copy that is
    /// delivered again is not stored. It blocks.
    pub(super) fn erase(&self, names: &[Name], version: RoomVersion) -> Result<(), JobError> {
        self.context.records.transact(|records| {
            for name in names {
                let stored = records.get(TABLE, name)?.unwrap_or_default();
                let Some((line, json)) = split(&stored) else { continue };
                if let Some(event) = Pdu::parse(json, version).ok().filter(|it| !is_kept_whole(it))
                {
                    let copy = event.redacted().to_json();
                    records.put(TABLE, name, &[line, b"\n", copy.as_bytes()].concat())?;
                }
                self.index.lock().entries.get_mut(name).map(|entry| entry.origin.take());
            }
            Ok(())
        })
    }

    /// The names of one room's events.
    pub fn of_room(&self, room_id: &RoomId) -> Vec<Name> {
        let index = self.index.lock();
        index
            .entries
            .iter()
            .filter(|(_, it)| it.room_id == *room_id)
            .map(|(name, _)| *name)
            .collect()
    }

    /// The rooms of which some event is parked.
    pub fn rooms(&self) -> Vec<RoomId> {
        self.index.lock().entries.values().map(|it| it.room_id.clone()).collect()
    }

    /// Leaves events out of the [overview](Self::overview) until the next start, because their room has
    /// gone on without them.
    pub fn skip(&self, names: &[Name]) {
        let mut index = self.index.lock();
        for name in names {
            index.entries.entry(*name).and_modify(|entry| entry.is_skipped = true);
        }
    }

    /// Notes what an event awaits after another screening, and says whether that has changed.
    /// The disk keeps the old reason, which costs one more screening after a restart.
    pub fn now_awaits(&self, name: Name, awaits: Awaits) -> bool {
        let mut index = self.index.lock();
        let Some(old) = index.remove(&name) else { return false };
        let has_room = self.rooms.get(&old.room_id).is_some();
        let has_changed = old.awaits != awaits || old.has_room != has_room;
        let entry = Entry { awaits, has_room, ..old };
        self.want_key_of(&entry);
        index.insert(name, entry);
        has_changed
    }

    /// Leaves an event parked for a while, because its room cannot take it yet.
    pub(super) fn put_off(&self, name: &Name) {
        let mut index = self.index.lock();
        let Some(entry) = index.entries.get_mut(name) else { return };
        let fresh = || Backoff::new(&Timers::DEFAULT.keys.key_search);
        let mut backoff = entry.retry.take().map_or_else(fresh, |(_, backoff)| backoff);
        entry.retry = Some((now().time + backoff.fail(&mut rand::rng()), backoff));
        self.changed.notify_one();
    }

    /// The first time after `after` at which an event that was [put off](Self::put_off) is due.
    pub(super) fn next_retry(&self, after: Time) -> Option<Time> {
        let index = self.index.lock();
        index.entries.values().filter_map(Entry::retry_at).filter(|at| *at > after).min()
    }

    /// Whether a parked event cites this one.
    pub(super) fn cites(&self, id: &EventId) -> bool {
        self.index.lock().citations.contains_key(id)
    }

    /// The same for an event that is parked itself.
    pub(super) fn is_cited(&self, name: &Name) -> bool {
        let index = self.index.lock();
        index.entries.get(name).is_some_and(|entry| index.citations.contains_key(&entry.id))
    }

    /// Seeks the keys that parked events await, for as long as it is polled.
    pub async fn keep_seeking_keys(&self) {
        let (mut running, mut new_rooms) = (FuturesUnordered::new(), self.rooms.additions());
        loop {
            let timeout = {
                let mut searches = self.searches.lock();
                while let Some((sender, wanted)) = searches.poll_action(now()) {
                    running.push(self.search(sender, wanted));
                }
                searches.poll_timeout()
            };
            tokio::select! {
                Some(()) = running.next() => {}
                () = self.key_wanted.notified() => {}
                () = sleep_until(timeout) => {}
                // The room's notaries may have what our own sources did not.
                Ok(()) = new_rooms.changed() => self.searches.lock().hurry(),
            }
        }
    }

    async fn search(&self, sender: Option<ServerName>, wanted: Vec<(RoomId, MissingKey)>) {
        let is_awaited = |index: &Index, (room_id, key): &(RoomId, MissingKey)| {
            index.by_awaits.contains_key(&(room_id.clone(), Awaits::Key(key.clone())))
        };
        let mut by_room = BTreeMap::<_, Vec<_>>::new();
        for (room_id, key) in wanted.into_iter().filter(|it| is_awaited(&self.index.lock(), it)) {
            by_room.entry(room_id).or_default().push(key);
        }
        let deliverer = sender.as_deref();
        let seeking = by_room.into_iter().map(|(room_id, keys)| async move {
            self.keys_of(&room_id).seek(keys, deliverer).await
        });
        futures::future::join_all(seeking).await;
        let index = self.index.lock();
        self.searches.lock().finished(now(), &sender, |key| is_awaited(&index, key));
    }

    fn want_key_of(&self, entry: &Entry) {
        if let Awaits::Key(key) = &entry.awaits {
            let sender = entry.source.sender().map(|sender| sender.name.clone());
            self.searches.lock().want(sender, (entry.room_id.clone(), key.clone()));
            self.key_wanted.notify_one();
        }
    }

    fn keys_of(&self, room_id: &RoomId) -> RoomKeys {
        let room = self.rooms.get(room_id);
        room.map_or_else(|| self.context.keys.own_sources(), |room| room.keys().clone())
    }

    /// Up to `limit` events of one source, for which what they await has come.
    pub fn due(&self, limit: usize) -> Option<(Source, Vec<Name>)> {
        let index = self.index.lock();
        let due = index.by_awaits.iter().filter(|((room_id, awaits), _)| match awaits {
            Awaits::Key(key) => self.keys_of(room_id).has(key),
            Awaits::Room(_) => self.rooms.get(room_id).is_some(),
        });
        let is_rested = |name: &&Name| index.entries[*name].retry_at() <= Some(now().time);
        let names = due.flat_map(|(_, names)| names).filter(is_rested);
        let mut names: Vec<Name> = names.take(limit).copied().collect();
        let source = index.entries[names.first()?].source.clone();
        names.retain(|name| index.entries[name].source == source);
        Some((source, names))
    }

    /// The names, after `after`, of the events that somebody may have been told are saved.
    pub fn acknowledged(&self, after: Option<Name>, limit: usize) -> Vec<Name> {
        let index = self.index.lock();
        let left =
            index.entries.iter().filter(|(name, it)| Some(**name) > after && it.is_acknowledged());
        left.map(|(name, _)| *name).take(limit).collect()
    }

    /// The events' JSON, or nothing in place of one that has gone. It blocks.
    pub fn read(&self, names: &[Name]) -> Result<Vec<Bytes>, JobError> {
        self.context.records.transact(|records| {
            let read = |name: &Name| {
                let stored = records.get(TABLE, name)?.unwrap_or_default();
                Ok(Bytes::copy_from_slice(split(&stored).unwrap_or_default().1))
            };
            names.iter().map(read).collect()
        })
    }

    /// How many events are parked.
    pub fn count(&self) -> usize {
        self.index.lock().entries.len()
    }

    /// What is parked for up to `most_rooms` of the `wanted` rooms, with `most_keys` keys for each.
    pub fn overview(
        &self,
        wanted: impl Fn(&RoomId) -> bool,
        most_rooms: usize,
        most_keys: usize,
    ) -> Vec<ParkedOverview> {
        let (index, mut rooms) = (self.index.lock(), BTreeMap::<_, ParkedOverview>::new());
        for entry in index.entries.values().filter(|it| !it.is_skipped && wanted(&it.room_id)) {
            let room = rooms.entry(&entry.room_id).or_insert_with(|| ParkedOverview {
                room_id: entry.room_id.clone(),
                events: 0,
                needs_create: false,
                missing_keys: Vec::new(),
            });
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
        rooms.map(|(room_id, room)| ParkedOverview { room_id: room_id.into(), ..room }).collect()
    }

    /// Whether an event of this room is parked.
    pub fn holds(&self, room_id: &RoomId, id: &EventId) -> bool {
        self.index.lock().entry(room_id, id).is_some()
    }

    /// The copy of an event that the operator has posted. It blocks.
    pub(super) fn posted(&self, room_id: &RoomId, id: &EventId) -> Result<Option<Pdu>, JobError> {
        let name = {
            let index = self.index.lock();
            let is_posted = |it: &Entry| it.room_id == *room_id && it.source == Source::Operator;
            index
                .by_id
                .get(id)
                .into_iter()
                .flatten()
                .copied()
                .find(|name| is_posted(&index.entries[name]))
        };
        let Some(name) = name else { return Ok(None) };
        let json = self.read(&[name])?.concat();
        let mut readings = RoomVersion::ALL.into_iter().flat_map(|it| Pdu::parse(&json, it));
        Ok(readings.find(|event| event.id() == *id))
    }

    /// Follows events through the parked ones among them to what is not parked. It blocks.
    pub fn lacks(&self, room_id: &RoomId, mut stack: Vec<EventId>) -> Lacks {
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

impl Entry {
    /// What a replica delivers in any way may have been acknowledged there.
    fn is_acknowledged(&self) -> bool {
        self.stranger.is_none() || matches!(self.source, Source::Pushed(_))
    }

    fn retry_at(&self) -> Option<Time> {
        self.retry.as_ref().map(|(at, _)| *at)
    }
}

impl Awaits {
    fn key(&self) -> Option<KeyName> {
        match self {
            Self::Key(key) => Some((key.server.to_string(), key.key_id.clone())),
            Self::Room(_) => None,
        }
    }
}

impl Index {
    fn entry(&self, room_id: &RoomId, id: &EventId) -> Option<&Entry> {
        self.entries.get(self.by_id.get(id)?.first()?).filter(|entry| entry.room_id == *room_id)
    }

    fn insert(&mut self, name: Name, entry: Entry) {
        self.by_id.entry(entry.id).or_default().push(name);
        entry.cited.iter().for_each(|id| *self.citations.entry(*id).or_default() += 1);
        self.by_awaits
            .entry((entry.room_id.clone(), entry.awaits.clone()))
            .or_default()
            .insert(name);
        self.trusted_bytes += if entry.stranger.is_none() { entry.bytes } else { 0 };
        self.costly.extend((entry.work > 0).then_some(name));
        self.entries.insert(name, entry);
    }

    fn remove(&mut self, name: &Name) -> Option<Entry> {
        let entry = self.entries.remove(name)?;
        self.costly.remove(name);
        self.trusted_bytes -= if entry.stranger.is_none() { entry.bytes } else { 0 };
        for id in &entry.cited {
            let others = self.citations.remove(id).and_then(|count| count.checked_sub(1));
            self.citations.extend(others.filter(|count| *count > 0).map(|count| (*id, count)));
        }
        let copies = self.by_id.get_mut(&entry.id)?;
        copies.retain(|copy| copy != name);
        if copies.is_empty() {
            self.by_id.remove(&entry.id);
        }
        let awaits = (entry.room_id.clone(), entry.awaits.clone());
        let alike = self.by_awaits.get_mut(&awaits)?;
        alike.remove(name);
        if alike.is_empty() {
            self.by_awaits.remove(&awaits);
        }
        Some(entry)
    }
}

fn origin_of(event: &[u8]) -> Option<ServerName> {
    let event = json::canonical_with_any_numbers(event).ok()?;
    Some(server_of(&json::string(json::get(&event, "sender")?)?)?.into())
}

fn split(stored: &[u8]) -> Option<(&[u8], &[u8])> {
    let end = stored.iter().position(|byte| *byte == b'\n')?;
    Some((&stored[..end], &stored[end + 1..]))
}
