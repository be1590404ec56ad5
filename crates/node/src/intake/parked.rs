//! Events that are saved but cannot enter a room yet, for want of a key or of the create event.
//!
//! They are in the server's records, under the hash of their bytes and not their ID: the signatures
//! may be unchecked, and a bad copy must not take the place of a good one.
//!
//! What is made of an event before its room is held is provisional. An acknowledged one that is then
//! refused stays here with its verdict.

mod index;

use std::collections::{BTreeMap, BTreeSet, HashSet};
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
use roomstate_store::tables::PARKED_EVENTS;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::sync::Notify;
use utoipa::ToSchema;

pub use self::index::{Awaits, Provenance};
use self::index::{Entry, Index};
use super::{Arrival, Entitlement, Outcomes, Saved};
use crate::keys::{MissingKey, RoomKeys};
use crate::rooms::{Context, Rooms};
use crate::{JobError, LiveRoom, Priority};

const FULL: &str = "too many events are waiting for a key or a create event";

pub(crate) type Name = [u8; 32];

pub struct ParkedEvent {
    pub event: Pdu,
    /// The IDs that it has instead, if its room turns out to be of another version.
    pub other_ids: Vec<EventId>,
    pub awaits: Awaits,
    /// What would do as well.
    pub or_awaits: Vec<Awaits>,
}

impl ParkedEvent {
    pub(super) fn saved(&self) -> Saved {
        Saved { id: self.event.id(), is_id_certain: self.other_ids.is_empty(), inserted: None }
    }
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
    /// The keys that the parked ones await.
    pub keys: BTreeSet<KeyName>,
    /// The ancestors of which only a refused copy is here, each with the reason.
    pub refused: BTreeMap<EventId, String>,
    seen: HashSet<EventId>,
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
            records.each(PARKED_EVENTS, |name, stored| {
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
    pub(super) fn park(
        &self,
        Arrival { source, provenance, .. }: &Arrival,
        stranger: Option<Arc<str>>,
        events: Vec<(ParkedEvent, Bytes, Entitlement, u64)>,
    ) -> Result<Outcomes, JobError> {
        let outcomes = self.context.records.transact(|records| {
            let mut outcomes = Outcomes::new();
            for (parked, json, claim, work) in events {
                let saved = parked.saved();
                let ParkedEvent { event, other_ids, awaits, or_awaits } = parked;
                let (name, id) = (Name::from(Sha256::digest(&json)), event.id());
                let mut entry = Entry {
                    id,
                    room_id: event.room_id().into(),
                    cited: [event.prev_events(), event.auth_events()].concat(),
                    awaits,
                    or_awaits,
                    other_ids,
                    provenance: *provenance,
                    addition: 0,
                    is_skipped: false,
                    retry: None,
                    origin: Some(event.origin().into()),
                    source: source.clone(),
                    stranger: stranger.as_deref().map(Into::into),
                    bytes: json.len(),
                    work,
                };
                let mut index = self.index.lock();
                let held = index.entries.get(&name);
                let is_handed_back = matches!(claim, Entitlement::Saved);
                let is_charged = held.is_some_and(|held| held.stranger.is_none());
                let claim = if is_charged { Entitlement::Saved } else { claim };
                if held.is_none_or(|held| entry.outranks(held, is_handed_back)) {
                    entry.provenance =
                        held.map_or(*provenance, |it| it.first_source().max(*provenance));
                    if !self.has_room_for_work(&index, &entry)
                        || !self.charge(&index, &entry, claim)
                    {
                        outcomes.push(Err(JobError::overloaded(FULL)));
                        continue;
                    }
                    let line = serde_json::to_vec(&entry)?;
                    records.put(PARKED_EVENTS, &name, &[&line, &b"\n"[..], &json].concat())?;
                    self.context.room_files.mark_parked(records, &entry.room_id)?;
                    self.forget(&mut index, &name);
                    self.want_key_of(&entry);
                    index.additions += u64::from(entry.is_acknowledged());
                    entry.addition = index.additions;
                    index.insert(name, entry);
                }
                outcomes.push(Ok(saved));
            }
            Ok(outcomes)
        });
        self.changed.notify_one();
        self.added.notify_one();
        outcomes
    }

    /// Whether an event was refused because no more can be parked.
    pub fn is_full(error: &JobError) -> bool {
        matches!(error, JobError::Overloaded { reason, .. } if reason == FULL)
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
                records.delete(PARKED_EVENTS, name)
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
                let stored = records.get(PARKED_EVENTS, name)?.unwrap_or_default();
                let Some((line, json)) = split(&stored) else { continue };
                if let Some(event) = Pdu::parse(json, version).ok().filter(|it| !is_kept_whole(it))
                {
                    let copy = event.redacted().to_json();
                    records.put(PARKED_EVENTS, name, &[line, b"\n", copy.as_bytes()].concat())?;
                }
                self.index.lock().entries.get_mut(name).map(|entry| entry.origin.take());
            }
            Ok(())
        })
    }

    /// How many events of a room may yet enter it.
    pub fn waiting_in(&self, room_id: &RoomId) -> usize {
        let waits = |it: &&Entry| it.room_id == *room_id && it.verdict().is_none();
        self.index.lock().entries.values().filter(waits).count()
    }

    /// The names of one room's events, also the refused ones.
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

    /// Notes what another screening has made of an event. But for a [verdict](Self::save_verdicts), the
    /// disk keeps the old reason, which costs one more screening after a restart.
    pub(super) fn now_awaits(&self, name: Name, screened: ParkedEvent) {
        let ParkedEvent { event, awaits, or_awaits, .. } = screened;
        let mut index = self.index.lock();
        let Some(old) = index.remove(&name) else { return };
        let is_unchanged = (&old.awaits, &old.or_awaits) == (&awaits, &or_awaits);
        let other_ids = old.ids().filter(|id| *id != event.id()).collect();
        let mut entry = Entry { id: event.id(), other_ids, awaits, or_awaits, ..old };
        if entry.verdict().is_some() {
            (entry.cited, entry.work) = (Vec::new(), 0);
        }
        entry.retry.take_if(|_| !is_unchanged);
        self.want_key_of(&entry);
        index.insert(name, entry);
        drop(index);
        // What still awaits the very thing that has come would be released without a pause.
        if is_unchanged {
            self.put_off(name, JobError::unavailable("the event's key does not count for it"));
        }
    }

    /// Stores the verdicts of those of the events that have one. The keys that led to them may be gone
    /// after a restart. It blocks.
    pub(super) fn save_verdicts(&self, names: &[Name]) -> Result<(), JobError> {
        self.context.records.transact(|records| {
            for name in names {
                let entry = self
                    .index
                    .lock()
                    .entries
                    .get(name)
                    .filter(|it| it.verdict().is_some())
                    .cloned();
                let Some(entry) = entry else { continue };
                let stored = records.get(PARKED_EVENTS, name)?.unwrap_or_default();
                let Some((_, json)) = split(&stored) else { continue };
                records.put(
                    PARKED_EVENTS,
                    name,
                    &[&serde_json::to_vec(&entry)?, &b"\n"[..], json].concat(),
                )?;
            }
            Ok(())
        })
    }

    /// Leaves an event parked for a while, because its room cannot take it yet.
    pub(super) fn put_off(&self, name: Name, error: JobError) {
        let mut index = self.index.lock();
        let Some(entry) = index.entries.get_mut(&name) else { return };
        let fresh = || Backoff::new(&Timers::DEFAULT.keys.key_search);
        let mut backoff = entry.retry.take().map_or_else(fresh, |retry| retry.1);
        entry.retry = Some(Box::new((now().time + backoff.fail(&mut rand::rng()), backoff, error)));
        self.changed.notify_one();
    }

    /// Why a room could not take one of its events when that was last tried.
    pub fn hindrance(&self, room_id: &RoomId) -> Option<JobError> {
        let index = self.index.lock();
        let mut entries = index.entries.values().filter(|it| it.room_id == *room_id);
        entries.find_map(|it| Some(it.retry.as_ref()?.2.clone()))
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
            let room_keys = self.keys_of(&room_id);
            for key in room_keys.seek_quietly(keys, deliverer).await {
                if self.is_missed(&room_id, &key).await {
                    room_keys.note_missing(&key, deliverer);
                }
            }
        });
        futures::future::join_all(seeking).await;
        let index = self.index.lock();
        self.searches.lock().finished(now(), &sender, |key| is_awaited(&index, key));
    }

    /// Whether anything waits for want of a key. A refused copy does not, but its children may.
    async fn is_missed(&self, room_id: &RoomId, key: &MissingKey) -> bool {
        let refused: Option<Vec<_>> = {
            let index = self.index.lock();
            let names = index.by_awaits.get(&(room_id.clone(), Awaits::Key(key.clone())));
            let entries = names.into_iter().flatten().map(|name| &index.entries[name]);
            entries.map(|it| it.verdict().map(|_| it.id)).collect()
        };
        let Some(refused) = refused else { return true };
        let Some(room) = self.rooms.get(room_id).filter(|it| it.summary().waiting > 0) else {
            return false;
        };
        let look = move |room: &mut LiveRoom| Ok(refused.iter().any(|id| room.is_awaited(id)));
        room.run(Priority::Live, look).await.unwrap_or(true)
    }

    fn want_key_of(&self, entry: &Entry) {
        if let Some(key) = entry.wanted_key() {
            let sender = entry.source.sender().map(|sender| sender.name.clone());
            self.searches.lock().want(sender, (entry.room_id.clone(), key.clone()));
            self.key_wanted.notify_one();
        }
    }

    fn keys_of(&self, room_id: &RoomId) -> RoomKeys {
        let room = self.rooms.get(room_id);
        room.map_or_else(|| self.context.keys.own_sources(), |room| room.keys().clone())
    }

    fn has_come(&self, (room_id, awaits): &(RoomId, Awaits)) -> bool {
        match awaits {
            Awaits::Turn => true,
            Awaits::Key(key) => self.keys_of(room_id).has(key),
            Awaits::AnyKey(server, known) => self.keys_of(room_id).count_of(server) != *known,
            Awaits::Room(_) => self.rooms.get(room_id).is_some(),
            Awaits::OtherCopy(_) => false,
        }
    }

    /// The rooms that have events which are [due](Self::due).
    pub(super) fn rooms_due(&self) -> BTreeSet<RoomId> {
        let mut rooms =
            BTreeSet::from_iter(self.index.lock().by_awaits.keys().map(|it| it.0.clone()));
        rooms.retain(|room_id| self.due(room_id, 1).is_some());
        rooms
    }

    /// Up to `limit` events of a room that have arrived alike, and for which what they await has come.
    pub(super) fn due(&self, room_id: &RoomId, limit: usize) -> Option<(Arrival, Vec<Name>)> {
        let index = self.index.lock();
        let from_room = index.by_awaits.range((room_id.clone(), Awaits::Turn)..);
        let due = from_room.take_while(|it| it.0.0 == *room_id).filter(|it| self.has_come(it.0));
        let is_rested = |name: &&Name| index.entries[*name].retry_at() <= Some(now().time);
        let names = due.flat_map(|(_, names)| names).filter(is_rested);
        let names = BTreeSet::from_iter(names.take(limit).copied());
        let arrival_of = |name: &Name| {
            let entry = &index.entries[name];
            let (source, provenance) = (entry.source.clone(), entry.first_source());
            Arrival { source, provenance, is_acknowledged: entry.is_acknowledged() }
        };
        let arrival = arrival_of(names.first()?);
        let names = names.into_iter().filter(|name| arrival_of(name) == arrival).collect();
        Some((arrival, names))
    }

    /// A number that rises whenever an acknowledged event is parked.
    pub fn additions(&self) -> u64 {
        self.index.lock().additions
    }

    /// The names, after `after`, of the events that somebody may have been told are saved.
    /// With `since`, only those that came after so many [additions](Self::additions).
    pub fn acknowledged(
        &self,
        after: Option<Name>,
        since: Option<u64>,
        limit: usize,
    ) -> Vec<(Name, Provenance)> {
        let index = self.index.lock();
        let is_listed = |it: &Entry| it.is_acknowledged() && Some(it.addition) > since;
        let left = index.entries.iter().filter(|(name, it)| Some(**name) > after && is_listed(it));
        left.map(|(name, it)| (*name, it.first_source())).take(limit).collect()
    }

    /// The events' JSON, or nothing in place of one that has gone. It blocks.
    pub fn read(&self, names: &[Name]) -> Result<Vec<Bytes>, JobError> {
        self.context.records.transact(|records| {
            let read = |name: &Name| {
                let stored = records.get(PARKED_EVENTS, name)?.unwrap_or_default();
                Ok(Bytes::copy_from_slice(split(&stored).unwrap_or_default().1))
            };
            names.iter().map(read).collect()
        })
    }

    /// Whether there is nothing here, not even a refused copy.
    pub(super) fn is_empty(&self) -> bool {
        self.index.lock().entries.is_empty()
    }

    /// How many events the [overview](Self::overview) of all rooms has.
    pub fn count(&self) -> usize {
        self.overview(|_| true, usize::MAX, 0).iter().map(|it| it.events).sum()
    }

    /// What is parked for up to `most_rooms` of the `wanted` rooms, with `most_keys` keys for each.
    pub fn overview(
        &self,
        wanted: impl Fn(&RoomId) -> bool,
        most_rooms: usize,
        most_keys: usize,
    ) -> Vec<ParkedOverview> {
        let (index, mut rooms) = (self.index.lock(), BTreeMap::<_, ParkedOverview>::new());
        let waiting = index.entries.values().filter(|it| !it.is_skipped && it.verdict().is_none());
        for entry in waiting.filter(|it| wanted(&it.room_id)) {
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

    /// Whether an event of this room is parked, if only with a verdict.
    pub fn holds(&self, room_id: &RoomId, id: &EventId) -> bool {
        self.index.lock().copies(room_id, id).next().is_some()
    }

    /// Whether a copy of an event is parked that may yet enter this room.
    pub fn is_waiting(&self, room_id: &RoomId, id: &EventId) -> bool {
        self.index.lock().copies(room_id, id).any(|(_, it)| it.verdict().is_none())
    }

    /// The copy of an event that the operator has posted. It blocks.
    pub(super) fn posted(&self, room_id: &RoomId, id: &EventId) -> Result<Option<Pdu>, JobError> {
        let is_posted =
            |it: &Entry| it.first_source() == Provenance::Operator && it.verdict().is_none();
        let name = self.index.lock().copies(room_id, id).find(|it| is_posted(it.1)).map(|it| it.0);
        let Some(name) = name else { return Ok(None) };
        let json = self.read(&[name])?.concat();
        let mut readings = RoomVersion::ALL.into_iter().flat_map(|it| Pdu::parse(&json, it));
        Ok(readings.find(|event| event.id() == *id))
    }

    /// Follows events through the parked ones among them to what is not parked, and adds that to what
    /// earlier calls have found. It blocks.
    pub fn lacks(&self, room_id: &RoomId, mut stack: Vec<EventId>, mut lacks: Lacks) -> Lacks {
        let index = self.index.lock();
        while let Some(id) = stack.pop() {
            let copy = index.copies(room_id, &id).min_by_key(|(_, it)| it.verdict().is_some());
            match copy.map(|(_, entry)| (entry, entry.verdict())) {
                _ if !lacks.seen.insert(id) => {}
                None => lacks.events.push(id),
                Some((_, Some(reason))) => {
                    lacks.events.push(id);
                    lacks.refused.insert(id, reason.into());
                }
                Some((entry, None)) => {
                    let has_key = entry.retry.is_some()
                        && self.has_come(&(room_id.clone(), entry.awaits.clone()));
                    lacks.keys.extend(entry.awaits.key().filter(|_| !has_key));
                    stack.extend(&entry.cited);
                }
            }
        }
        lacks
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
