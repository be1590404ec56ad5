//! Which remote server answers for each waiting event.
//!
//! The ledger is in the room's file, and is committed together with the events. A restart therefore
//! neither gives a server its allowance back, nor turns its events into the operator's.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::now;
use roomstate_protocol::Time;
use roomstate_protocol::admission::{OwnMembership, Sender};
use roomstate_protocol::merges::WaitingWork;
use roomstate_room::{Inserted, Room};
use roomstate_store::Database;
use roomstate_store::tables::WAITING_FROM;
use serde::{Deserialize, Serialize};

use super::TIMERS;
use super::late_joins::Came;
use crate::rooms::Context;
use crate::rooms::Entitlement;
use crate::{JobError, LiveRoom};

/// One waiting event's debt.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Entry {
    pub sender: Sender,
    /// The server that signed the event, if that is another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<ServerName>,
    pub bytes: usize,
    /// What it counts for as [`WaitingWork`].
    #[serde(default)]
    pub work: u64,
    /// Whether it may turn out to be more work than that, when its ancestors have come.
    #[serde(default)]
    pub is_unmeasured: bool,
    /// What it may turn out to be then.
    #[serde(default)]
    pub worst: u64,
    /// An event that nobody was told is saved expires.
    pub is_acknowledged: bool,
    /// The event of a server outside the room is dropped if it turns out to be rejected.
    pub must_be_accepted: bool,
    /// Set for a [join that is judged again](super::late_joins) when it wakes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub late_join: Option<Came>,
    /// The stranger whose own join or invite this is, if it has offered the event after the sender did.
    #[serde(skip)]
    pub entrant: Option<Sender>,
}

impl Entry {
    /// An entry that counts for no bytes and no work yet.
    pub fn unacknowledged(sender: Sender, event: &Pdu, late_join: Option<Came>) -> Self {
        Self {
            origin: (sender.name != *event.origin()).then(|| event.origin().into()),
            sender,
            bytes: 0,
            work: 0,
            is_unmeasured: false,
            worst: 0,
            is_acknowledged: false,
            must_be_accepted: false,
            late_join,
            entrant: None,
        }
    }
}

pub(super) struct Ledger {
    context: Arc<Context>,
    /// Each entry, with the time at which it expires unless it is acknowledged.
    entries: BTreeMap<EventId, (Entry, Time)>,
    /// The entries that must be accepted, by their senders. No ID is `None`, which sorts before all.
    from_outsiders: BTreeSet<(ServerName, Option<EventId>)>,
    /// The entries that count as work.
    costly: BTreeSet<EventId>,
    /// The entries that are acknowledged although they are unmeasured.
    unmeasured: BTreeSet<EventId>,
}

impl Ledger {
    pub fn load(room: &mut Room<Database>, context: Arc<Context>) -> io::Result<Self> {
        let mut stored = Vec::new();
        room.log_mut().each(WAITING_FROM, |id, json| {
            stored.extend(id.try_into().ok().zip(serde_json::from_slice::<Entry>(json).ok()));
        })?;
        let (entries, from_outsiders, costly, unmeasured) = Default::default();
        let mut ledger = Self { context, entries, from_outsiders, costly, unmeasured };
        for (id, entry) in stored.into_iter().map(|(id, it)| (EventId::from_bytes(id), it)) {
            if room.is_waiting(&id) {
                ledger.context.allowance.lock().charge(
                    &entry.sender.name,
                    entry.bytes,
                    Entitlement::Saved,
                );
                ledger.remember(id, entry);
            }
        }
        room.postpone_woken(!ledger.entries.is_empty());
        Ok(ledger)
    }

    /// The waiting events that a server has left as an outsider, such as its own join.
    pub fn left_by_outsider(&self, server: &str) -> impl Iterator<Item = EventId> {
        let entries = self.from_outsiders.range((ServerName::from(server), None)..);
        entries.take_while(move |(name, _)| *name == *server).filter_map(|(_, id)| *id)
    }

    pub fn get(&self, id: &EventId) -> Option<&Entry> {
        self.entries.get(id).map(|(entry, _)| entry)
    }

    /// The work that waits, as far as it counts against another merge from `sender`.
    pub fn waiting_work(&self, room: &Room<Database>, sender: &Sender) -> WaitingWork {
        let held_up = self.costly.iter().filter(|id| room.is_held_up(id));
        self.add_up(held_up, sender, |entry| entry.work)
    }

    /// The same for the acknowledged events that are unmeasured, if each is the worst.
    pub fn unmeasured_work(&self, sender: &Sender) -> WaitingWork {
        self.add_up(self.unmeasured.iter(), sender, |entry| entry.worst)
    }

    fn add_up<'a>(
        &self,
        ids: impl Iterator<Item = &'a EventId>,
        sender: &Sender,
        work_of: impl Fn(&Entry) -> u64,
    ) -> WaitingWork {
        let (mut work, own) = (WaitingWork::default(), self.context.account_of(sender));
        for entry in ids.filter_map(|id| self.get(id)) {
            work.add(work_of(entry), self.context.account_of(&entry.sender) == own);
        }
        work
    }

    /// Takes an event off the list of those [that a server has left](Self::left_by_outsider).
    pub fn unlist(&mut self, server: &ServerName, id: EventId) {
        self.from_outsiders.remove(&(server.clone(), Some(id)));
    }

    fn set_entrant(&mut self, id: EventId, entrant: Sender) {
        if let Some((entry, _)) = self.entries.get_mut(&id) {
            self.from_outsiders.insert((entrant.name.clone(), Some(id)));
            entry.entrant = Some(entrant);
        }
    }

    /// The time at which the next entry expires.
    pub fn expiry(&self) -> Option<Time> {
        self.expiring().map(|(_, expiry)| expiry).min()
    }

    /// Forgets the events that have expired by `until`, for one slice of time. One that another
    /// waits for gets a new term, and goes after that other.
    pub fn expire(&mut self, room: &mut Room<Database>, until: Time) -> Result<(), JobError> {
        let began = now().time;
        let expired = self.expiring().filter(|(_, expiry)| *expiry <= until).map(|(id, _)| id);
        let mut expired: Vec<_> = expired.collect();
        while let Some(id) =
            expired.pop().filter(|_| now().since(began) < TIMERS.admission.delivery_slice)
        {
            let is_expired = self.entries.get(&id).is_some_and(|(it, _)| !it.is_acknowledged);
            let Some(event) = is_expired.then(|| room.event(&id)).transpose()?.flatten() else {
                continue;
            };
            if room.discard(&id)? {
                self.remove(room, &id)?;
                // What it alone had kept here goes with it.
                expired.extend(super::cited(&event));
            } else if let Some((_, expiry)) = self.entries.get_mut(&id) {
                *expiry = until + TIMERS.admission.unacknowledged_waiting;
            }
        }
        Ok(())
    }

    /// Closes an event's entry, if it has one, and gives its sender the allowance back.
    pub fn remove(&mut self, room: &mut Room<Database>, id: &EventId) -> io::Result<()> {
        let Some((entry, _)) = self.entries.remove(id) else { return Ok(()) };
        self.costly.remove(id);
        self.unmeasured.remove(id);
        self.context.allowance.lock().refund(&entry.sender.name, entry.bytes);
        entry.entrant.iter().chain([&entry.sender]).for_each(|it| self.unlist(&it.name, *id));
        room.postpone_woken(!self.entries.is_empty());
        room.log_mut().delete(WAITING_FROM, id.as_bytes())
    }

    /// Closes the entries that `is_settled` chooses.
    pub fn remove_where(
        &mut self,
        room: &mut Room<Database>,
        is_settled: impl Fn(&Room<Database>, &EventId, &Entry) -> bool,
    ) -> io::Result<()> {
        let settled = self.entries.iter().filter(|(id, (entry, _))| is_settled(room, id, entry));
        Vec::from_iter(settled.map(|it| *it.0)).iter().try_for_each(|id| self.remove(room, id))
    }

    fn put(&mut self, room: &mut Room<Database>, id: EventId, entry: Entry) -> io::Result<Time> {
        let (json, expiry) = (serde_json::to_vec(&entry)?, self.remember(id, entry));
        room.postpone_woken(true);
        room.log_mut().put(WAITING_FROM, id.as_bytes(), &json).map(|()| expiry)
    }

    /// Returns when the entry expires, unless it is acknowledged.
    fn remember(&mut self, id: EventId, entry: Entry) -> Time {
        let expiry = now().time + TIMERS.admission.unacknowledged_waiting;
        if entry.must_be_accepted {
            self.from_outsiders.insert((entry.sender.name.clone(), Some(id)));
        }
        self.costly.extend((entry.work > 0).then_some(id));
        self.unmeasured.extend((entry.is_acknowledged && entry.is_unmeasured).then_some(id));
        self.entries.insert(id, (entry, expiry));
        expiry
    }

    fn expiring(&self) -> impl Iterator<Item = (EventId, Time)> {
        let unacknowledged = self.entries.iter().filter(|(_, (entry, _))| !entry.is_acknowledged);
        unacknowledged.map(|(id, (_, expiry))| (*id, *expiry))
    }
}

/// The ledger is loaded again with its room, and charges again then.
impl Drop for Ledger {
    fn drop(&mut self) {
        for (entry, _) in self.entries.values() {
            self.context.allowance.lock().refund(&entry.sender.name, entry.bytes);
        }
    }
}

/// Inserts a remote server's event that cannot be resolved now, if its allowance goes that far.
pub(super) fn insert_waiting(
    room: &mut LiveRoom,
    event: &Pdu,
    entry: Entry,
    claim: Entitlement,
) -> Result<Inserted, JobError> {
    let (id, context) = (event.id(), room.context.clone());
    if room.is_waiting(&id) {
        if entry.must_be_accepted && OwnMembership::of(event, &entry.sender.name).is_some() {
            room.door.ledger.set_entrant(id, entry.sender.clone());
        }
        let unacknowledged =
            room.door.ledger.get(&id).filter(|held| !held.is_acknowledged).cloned();
        if let Some(held) = unacknowledged.filter(|_| entry.is_acknowledged) {
            let must_be_accepted = held.must_be_accepted && entry.must_be_accepted;
            // Whoever is told that an unmeasured event is saved must have had room for it.
            let payer = if held.is_unmeasured { &entry } else { &held };
            let (sender, origin) = (payer.sender.clone(), payer.origin.clone());
            context.allowance.lock().refund(&held.sender.name, held.bytes);
            context.allowance.lock().charge(&sender.name, held.bytes, Entitlement::Saved);
            let held = Entry { sender, origin, is_acknowledged: true, must_be_accepted, ..held };
            room.door.ledger.put(&mut room.room, id, held)?;
        }
        return Ok(room.room.insert(event)?);
    }
    if !context.allowance.lock().charge(&entry.sender.name, entry.bytes, claim) {
        return Err(JobError::overloaded("too many events are waiting for their ancestors"));
    }
    let inserted = room.room.insert_postponed(event);
    if matches!(inserted, Ok(Inserted::Waiting)) {
        add_entry(room, id, entry)?;
    } else {
        context.allowance.lock().refund(&entry.sender.name, entry.bytes);
    }
    Ok(inserted?)
}

/// Opens the entry of a waiting event. Its bytes must have been charged.
pub(super) fn add_entry(room: &mut LiveRoom, id: EventId, entry: Entry) -> io::Result<()> {
    let is_expiring = !entry.is_acknowledged;
    let expiry = room.door.ledger.put(&mut room.room, id, entry)?;
    room.door.wake_at(is_expiring.then_some(expiry));
    Ok(())
}
