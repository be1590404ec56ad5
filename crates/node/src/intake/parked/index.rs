//! What is known of each parked event without reading it, and the ways to look it up.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_federation::KeyName;
use roomstate_protocol::{Backoff, Time};
use serde::{Deserialize, Serialize};

use super::Name;
use crate::keys::MissingKey;
use crate::{JobError, Source};

/// What has to arrive before an event is screened again.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Awaits {
    /// Nothing but its turn. It sorts first.
    Turn,
    Key(MissingKey),
    /// Any further key of a server that had so many, since an event may be signed with several.
    AnyKey(ServerName, usize),
    Room(RoomId),
    /// This copy was acknowledged, and has then been refused for this reason. It is kept so that the
    /// event is never denied, and does not count as waiting. A further key may still wake it.
    OtherCopy(String),
}

/// Who first gave an event to this server or one of its replicas. That decides whether it may start a room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Provenance {
    /// A server that is no replica. Its events start no room.
    Remote,
    /// A replica, which holds the room or has not said where it has the event from.
    #[default]
    Replica,
    /// The operator. No replica may hold the room yet.
    Operator,
}

#[derive(Default)]
pub(super) struct Index {
    pub entries: BTreeMap<Name, Entry>,
    by_id: HashMap<EventId, Vec<Name>>,
    /// How often the entries cite each event.
    pub citations: HashMap<EventId, usize>,
    pub by_awaits: BTreeMap<(RoomId, Awaits), BTreeSet<Name>>,
    /// The entries that count as work.
    pub costly: BTreeSet<Name>,
    /// What counts against `parked_mib`.
    pub trusted_bytes: usize,
    /// How many acknowledged events have been parked in this run.
    pub additions: u64,
}

/// On disk this is a line of JSON, with the event after it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Entry {
    pub id: EventId,
    /// Its IDs under the other room versions that it may be of, or was taken to be of.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_ids: Vec<EventId>,
    pub room_id: RoomId,
    pub cited: Vec<EventId>,
    pub awaits: Awaits,
    /// What would do as well.
    #[serde(default = "unrecorded")]
    pub or_awaits: Vec<Awaits>,
    /// Which of this run's [additions](Index::additions) it was, or 0.
    #[serde(skip)]
    pub addition: u64,
    /// Whether its room has gone on without it.
    #[serde(skip)]
    pub is_skipped: bool,
    /// When it may be offered again, if its room could not take it yet, and why not.
    #[serde(skip)]
    pub retry: Option<Box<(Time, Backoff, JobError)>>,
    /// Its sender's server, until it is erased.
    #[serde(skip)]
    pub origin: Option<ServerName>,
    pub source: Source,
    /// What the replica that delivered it has said.
    #[serde(default)]
    pub provenance: Provenance,
    pub stranger: Option<ServerName>,
    pub bytes: usize,
    /// What it counts for as waiting work, if a remote server has delivered it.
    #[serde(default)]
    pub work: u64,
}

/// Only a screening tells what else an earlier version's entry awaits.
fn unrecorded() -> Vec<Awaits> {
    vec![Awaits::Turn]
}

impl Entry {
    /// What a replica delivers in any way may have been acknowledged there.
    pub fn is_acknowledged(&self) -> bool {
        self.stranger.is_none() || matches!(self.source, Source::Pushed(_))
    }

    pub fn first_source(&self) -> Provenance {
        match (&self.source, &self.stranger) {
            (Source::Operator, _) => Provenance::Operator,
            (_, Some(_)) => Provenance::Remote,
            (_, None) => self.provenance,
        }
    }

    /// Whether this says more for the event than an entry that is `held` for the same bytes.
    pub fn outranks(&self, held: &Self, is_handed_back: bool) -> bool {
        let is_in_replica_s_room =
            self.stranger.is_none() && matches!(self.source, Source::Fetched(_));
        if !held.is_acknowledged() {
            self.is_acknowledged()
        } else if is_in_replica_s_room && held.verdict().is_some() && self.verdict().is_none() {
            true
        } else if held.stranger.is_some() && is_handed_back {
            // Otherwise the stranger would regain its allowance.
            self.first_source() == Provenance::Operator
        } else {
            self.first_source() > held.first_source()
        }
    }

    /// A refused copy may stay for good, and must not keep out the events that wait.
    fn trusted_bytes(&self) -> usize {
        if self.stranger.is_none() && self.verdict().is_none() { self.bytes } else { 0 }
    }

    /// The key that it awaits, or that would overturn its verdict.
    pub fn wanted_key(&self) -> Option<&MissingKey> {
        self.or_awaits.iter().chain([&self.awaits]).find_map(|awaits| match awaits {
            Awaits::Key(key) => Some(key),
            _ => None,
        })
    }

    pub fn retry_at(&self) -> Option<Time> {
        self.retry.as_ref().map(|retry| retry.0)
    }

    /// Why this copy has been refused, if it has.
    pub fn verdict(&self) -> Option<&str> {
        match &self.awaits {
            Awaits::OtherCopy(reason) => Some(reason),
            _ => None,
        }
    }

    pub fn ids(&self) -> impl Iterator<Item = EventId> {
        self.other_ids.iter().copied().chain([self.id])
    }

    fn all_awaited(&self) -> impl Iterator<Item = (RoomId, Awaits)> {
        self.or_awaits.iter().chain([&self.awaits]).map(|it| (self.room_id.clone(), it.clone()))
    }
}

impl Awaits {
    pub(super) fn key(&self) -> Option<KeyName> {
        match self {
            Self::Key(key) => Some((key.server.to_string(), key.key_id.clone())),
            _ => None,
        }
    }
}

impl Index {
    /// The copies of an event, also the refused ones.
    pub fn copies(&self, room_id: &RoomId, id: &EventId) -> impl Iterator<Item = (Name, &Entry)> {
        let copies = self.by_id.get(id).into_iter().flatten().map(|it| (*it, &self.entries[it]));
        copies.filter(move |(_, entry)| entry.room_id == *room_id)
    }

    pub fn insert(&mut self, name: Name, entry: Entry) {
        entry.ids().for_each(|id| self.by_id.entry(id).or_default().push(name));
        entry.cited.iter().for_each(|id| *self.citations.entry(*id).or_default() += 1);
        for awaited in entry.all_awaited() {
            self.by_awaits.entry(awaited).or_default().insert(name);
        }
        self.trusted_bytes += entry.trusted_bytes();
        self.costly.extend((entry.work > 0).then_some(name));
        self.entries.insert(name, entry);
    }

    pub fn remove(&mut self, name: &Name) -> Option<Entry> {
        let entry = self.entries.remove(name)?;
        self.costly.remove(name);
        self.trusted_bytes -= entry.trusted_bytes();
        for id in &entry.cited {
            let others = self.citations.remove(id).and_then(|count| count.checked_sub(1));
            self.citations.extend(others.filter(|count| *count > 0).map(|count| (*id, count)));
        }
        for id in entry.ids() {
            let mut copies = self.by_id.remove(&id).unwrap_or_default();
            copies.retain(|copy| copy != name);
            self.by_id.extend((!copies.is_empty()).then_some((id, copies)));
        }
        for awaited in entry.all_awaited() {
            let mut alike = self.by_awaits.remove(&awaited).unwrap_or_default();
            alike.remove(name);
            self.by_awaits.extend((!alike.is_empty()).then_some((awaited, alike)));
        }
        Some(entry)
    }
}
