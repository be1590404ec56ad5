//! The one way into a room.
//!
//! An event enters through [`Delivery::admit`], which takes it only with its signatures checked and
//! knows who delivered it. The rules are in [`admission`], and `docs/admission.md` explains them.
//! This module gathers the facts for those rules, and charges what each event costs.
#![expect(clippy::disallowed_methods, reason = "only the door inserts and resumes events")]

mod allowance;
mod dropped;
mod ledger;
mod postponed;

use std::collections::HashSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::now;
use roomstate_protocol::admission::{
    self, Candidate, OwnMembership, Refusal, Role, Sender, Source,
};
use roomstate_protocol::budget::{Cost, MergeBudget};
use roomstate_protocol::{Time, Timers};
use roomstate_room::{Inserted, Room};
use roomstate_store::Database;

pub(crate) use self::allowance::Allowance;
pub(crate) use self::allowance::Entitlement;
use self::dropped::Dropped;
pub use self::ledger::Gaps;
use self::ledger::{Entry, Ledger};
pub use self::postponed::keep_resuming;
use self::postponed::resume_new;
use super::{Context, LiveRoom, Standing};
use crate::JobError;
use crate::keys::Verified;

const TIMERS: Timers = Timers::DEFAULT;
/// The servers that our join fetched the room's history from, by name.
const CONTACTS_TABLE: &str = "join_contacts";

/// What a room remembers about those who deliver to it.
pub(super) struct Door {
    ledger: Ledger,
    merges: MergeBudget,
    /// The servers that were found to be in the room, and when that list expires.
    permits: (HashSet<ServerName>, Time),
    join_contacts: HashSet<ServerName>,
    /// The room's first so many postponed events have been found to need their turn.
    queued: usize,
    /// When a postponed event may next get its turn, or a waiting one expires.
    pub due: Option<Time>,
    /// The time that all deliveries together have taken.
    pub time_spent: Duration,
}

impl Door {
    pub fn load(room: &mut Room<Database>, context: &Arc<Context>) -> io::Result<Self> {
        let mut join_contacts = HashSet::new();
        room.log_mut().each(CONTACTS_TABLE, |name, _| {
            join_contacts.insert(ServerName::from(&*String::from_utf8_lossy(name)));
        })?;
        room.postpone_ancient(context.settings.limits.ancient_entries);
        let ledger = Ledger::load(room, context.clone())?;
        let (merges, permits, queued) =
            (MergeBudget::default(), Default::default(), room.postponed().len());
        let due = if queued > 0 { Some(now().time) } else { ledger.expiry() };
        Ok(Self { ledger, merges, permits, join_contacts, queued, due, time_spent: Duration::ZERO })
    }

    /// Whether a waiting event came from a remote server, and so counts against its allowance.
    pub fn is_charged(&self, waiting: &EventId) -> bool {
        self.ledger.get(waiting).is_some()
    }

    fn wake_at(&mut self, time: Option<Time>) {
        self.due = self.due.into_iter().chain(time).min();
    }
}

/// The events that one source brings to one room, in a request or over a whole pull.
///
/// A delivery keeps the events that the room has refused, and admits them after all if a later one
/// cites them.
pub struct Delivery {
    source: Source,
    kind: Kind,
    dropped: Dropped,
    bytes_stored: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    AnyOrder,
    InOrder,
    Handshake,
    Parked,
}

impl Delivery {
    /// Events in any order. One that lacks ancestors, or is a costly merge, waits in the room.
    pub fn new(source: Source) -> Self {
        Self { source, kind: Kind::AnyOrder, dropped: Dropped::default(), bytes_stored: 0 }
    }

    /// Events that come after their ancestors. A costly merge is resolved at once if it is its
    /// turn, and is otherwise refused with a retry hint.
    pub fn in_order(source: Source) -> Self {
        Self { kind: Kind::InOrder, ..Self::new(source) }
    }

    /// The event of a `send_join`, `send_knock` or `send_leave`. Whoever sends it, it is stored
    /// only if it is accepted, and passes against the present state.
    pub fn handshake(sender: Sender) -> Self {
        Self { kind: Kind::Handshake, ..Self::new(Source::Pushed(sender)) }
    }

    /// Events that were parked, and so acknowledged. It is too late to refuse them for their cost.
    pub(crate) fn parked(source: Source) -> Self {
        Self { kind: Kind::Parked, ..Self::new(source) }
    }

    /// Offers an event to the room. The inner error refuses this event alone, and is final unless
    /// it has a retry hint. The outer one means that the room's storage has failed.
    pub fn admit(
        &mut self,
        room: &mut LiveRoom,
        event: Verified,
    ) -> Result<Result<Inserted, JobError>, JobError> {
        let (began, first) = (now().time, room.end());
        let outcome = match self.admit_metered(room, event) {
            Err(error @ JobError::Storage(_)) => return Err(error),
            outcome => outcome,
        };
        resume_new(room, began)?;
        room.note_delivery(first, &self.source);
        room.door.time_spent += now().since(began);
        Ok(outcome)
    }

    /// The remote server that delivers, unless it is the operator.
    pub fn sender(&self) -> Option<&Sender> {
        self.source.sender()
    }

    /// An event that `event` cites, which has neither resolved nor been part of this delivery.
    pub fn first_unknown(&self, room: &LiveRoom, event: &Pdu) -> Option<EventId> {
        cited(event).find(|id| room.position(id).is_none() && !self.dropped.has_seen(id)).copied()
    }

    /// Refuses an event that the room would not take even with good signatures, so that nobody
    /// gets around the door by signing with a key that is unknown here.
    pub(crate) fn check_unverified(
        &self,
        room: &mut LiveRoom,
        event: &Pdu,
    ) -> Result<(), JobError> {
        let role = self.role(room, event)?;
        Ok(self.decide(room, role, event)??)
    }

    fn admit_metered(
        &mut self,
        room: &mut LiveRoom,
        event: Verified,
    ) -> Result<Inserted, JobError> {
        let is_metered =
            self.unmetered_role(room).is_none() && room.position(&event.id()).is_none();
        let Some(sender) = self.source.sender().filter(|_| is_metered).cloned() else {
            return self.admit_unmetered(room, event);
        };
        if self.kind != Kind::Parked {
            room.context.check_budget(&sender)?;
        }
        let origin = ServerName::from(event.origin());
        let (began, stored_before) = (now().time, self.bytes_stored);
        let outcome = self.admit_unmetered(room, event);
        let cost = Cost { time: now().since(began), bytes: self.bytes_stored - stored_before };
        match outcome {
            Ok(_) => {
                room.context.budget.lock().charge_event(now().time, &self.source, &origin, cost)
            }
            Err(_) => room.context.charge(&sender, cost),
        }
        outcome
    }

    fn admit_unmetered(
        &mut self,
        room: &mut LiveRoom,
        event: Verified,
    ) -> Result<Inserted, JobError> {
        let role = self.role(room, &event)?;
        if let Err(refusal) = self.decide(room, role, &event)? {
            room.context.metrics.dropped_events.inc();
            self.dropped.keep(event, refusal);
            return Err(refusal.into());
        }
        let must_be_accepted = role == Role::Stranger && !room.is_awaited(&event.id());
        for ancestor in self.dropped.take_ancestors_of(&event) {
            self.enter(room, role, &ancestor, false)?;
        }
        let inserted = self.enter(room, role, &event, must_be_accepted)?;
        let is_expiring = room.door.ledger.get(&event.id()).is_some_and(|it| !it.is_acknowledged);
        match self.source {
            Source::Pushed(_) if is_expiring => Err(Refusal::AncestorsMissing.into()),
            _ => Ok(inserted),
        }
    }

    /// The deliverer's role, if it is one that no budget applies to.
    fn unmetered_role(&self, room: &LiveRoom) -> Option<Role> {
        match &self.source {
            Source::Operator => Some(Role::Trusted),
            _ if self.kind == Kind::Handshake => None,
            source if source.sender().is_some_and(|it| room.context.is_replica(&it.name)) => {
                Some(Role::Trusted)
            }
            Source::Fetched(_) if room.require_caught_up().is_err() => Some(Role::HistorySource),
            _ => None,
        }
    }

    fn role(&self, room: &mut LiveRoom, event: &Pdu) -> Result<Role, JobError> {
        let is_joining = room.summary().standing == Standing::Joining;
        let Some(Sender { name, .. }) = self.source.sender() else { return Ok(Role::Trusted) };
        if let Some(role) = self.unmetered_role(room) {
            if is_joining && role == Role::HistorySource && !room.door.join_contacts.contains(name)
            {
                room.door.join_contacts.insert(name.clone());
                room.log_mut().put(CONTACTS_TABLE, name.as_bytes(), &[])?;
            }
            return Ok(role);
        }
        // A server that mirrors the room has no member. Over a link that we have chosen, it may
        // relay what the event's origin could have delivered itself.
        let is_relayed = !matches!(self.source, Source::Pushed(_));
        if self.kind == Kind::Handshake {
            Ok(Role::Stranger)
        } else if is_in_room(room, name)? || is_relayed && is_in_room(room, event.origin())? {
            Ok(Role::InRoom)
        } else if is_joining || room.context.clone().gaps.are_assumed(room)? {
            Ok(if self.kind == Kind::Parked { Role::InRoom } else { Role::Undecided })
        } else {
            Ok(Role::Stranger)
        }
    }

    fn decide(
        &self,
        room: &mut LiveRoom,
        role: Role,
        event: &Pdu,
    ) -> Result<Result<(), Refusal>, JobError> {
        let id = event.id();
        let is_known = room.position(&id).is_some() || room.is_waiting(&id) || room.is_awaited(&id);
        // A relayed membership is its origin's own.
        let owner = match &self.source {
            Source::Pushed(sender) => &sender.name,
            _ => event.origin(),
        };
        let is_judged = role != Role::Trusted && !is_known;
        let is_outsider = matches!(role, Role::Stranger | Role::Undecided);
        let candidate = Candidate {
            is_known,
            fails_auth_events: is_judged
                && (event.auth_events().iter().any(|id| self.dropped.is_invalid(id))
                    || matches!(room.check_against_auth_events(event), Some(Err(_)))),
            lacks_ancestors: is_outsider && self.first_unknown(room, event).is_some(),
            membership: is_outsider.then(|| OwnMembership::of(event, owner)).flatten(),
        };
        let passes_now = || {
            let (supplied, mut present) = (self.dropped.auth_chain_of(event), room.present());
            is_allowed(
                present.check_acl(owner).and_then(|()| present.check_given(event, &supplied)),
            )
        };
        Ok(match admission::decide(role, candidate, passes_now)? {
            Err(Refusal::NotInRoom | Refusal::NotAllowedNow)
                if room.require_caught_up().is_err() =>
            {
                Err(Refusal::CatchingUp)
            }
            decision => decision,
        })
    }

    /// Stores an event that the rules have admitted, unless that would cost too much just now.
    fn enter(
        &mut self,
        room: &mut LiveRoom,
        role: Role,
        event: &Verified,
        must_be_accepted: bool,
    ) -> Result<Inserted, JobError> {
        let id = event.id();
        let sender = self.source.sender().filter(|_| role.is_metered()).cloned();
        let inserted = match sender {
            Some(sender) if room.position(&id).is_none() => {
                let bytes = if room.is_waiting(&id) { 0 } else { event.to_json().len() };
                let is_acknowledged = self.kind == Kind::Parked
                    || admission::acknowledges_waiting(&self.source, role);
                let entry = Entry {
                    sender,
                    bytes,
                    is_acknowledged,
                    must_be_accepted,
                    not_before: Time::ZERO,
                };
                let inserted = self.enter_metered(room, role, event, entry)?;
                self.bytes_stored += bytes;
                inserted
            }
            _ => resolve_now(room, event)?,
        };
        event.keep_keys();
        if self.kind == Kind::InOrder && room.position(&id).is_none() {
            self.dropped.note_waiting(id);
        }
        Ok(inserted)
    }

    fn enter_metered(
        &self,
        room: &mut LiveRoom,
        role: Role,
        event: &Pdu,
        entry: Entry,
    ) -> Result<Inserted, JobError> {
        let is_complete = cited(event).all(|id| room.position(id).is_some());
        let is_costly = is_complete && room.is_costly(event.prev_events())?;
        let may_queue = matches!(self.kind, Kind::AnyOrder | Kind::Parked);
        if is_complete && !(is_costly && may_queue) {
            if let Some(retry_after) = merge_wait(room, event, is_costly) {
                let reason = "merges with ancient parents take turns".into();
                return Err(JobError::Overloaded { reason, retry_after });
            }
            return in_merge_budget(room, event, is_costly, |room| {
                if entry.must_be_accepted {
                    check_against_own_past(room, event)?;
                }
                resolve_now(room, event)
            });
        }
        let claim = match role {
            _ if self.kind == Kind::Parked => Entitlement::Saved,
            _ if self.kind == Kind::Handshake => return Err(Refusal::AncestorsMissing.into()),
            Role::Undecided if !room.has_heard_of(&entry.sender.name) => Entitlement::Unknown,
            _ => Entitlement::Member,
        };
        ledger::insert_waiting(room, event, entry, claim)
    }
}

/// Inserts an event whatever it costs, and at nobody's expense if it has to wait.
fn resolve_now(room: &mut LiveRoom, event: &Pdu) -> Result<Inserted, JobError> {
    let (id, mut inserted) = (event.id(), room.room.insert(event)?);
    room.door.ledger.remove(&mut room.room, &id)?;
    if room.is_waiting(&id) && room.postponed().contains(&id) {
        room.room.resume(&id)?;
        room.door.queued = room.door.queued.saturating_sub(1);
        inserted = Inserted::Resolved;
    }
    Ok(inserted)
}

fn merge_wait(room: &LiveRoom, event: &Pdu, is_costly: bool) -> Option<Duration> {
    is_costly.then(|| room.door.merges.wait(now().time, event.origin()))?
}

/// Runs the work that resolves an event, and charges the merge budget if the event is costly.
fn in_merge_budget<T>(
    room: &mut LiveRoom,
    event: &Pdu,
    is_costly: bool,
    work: impl FnOnce(&mut LiveRoom) -> T,
) -> T {
    let (began, outcome) = (now().time, work(room));
    if is_costly {
        room.door.merges.charge(now().time, event.origin(), now().since(began), &TIMERS);
        room.present().hold_back(event);
    }
    outcome
}

/// Refuses an event that the state before it would reject.
fn check_against_own_past(room: &mut LiveRoom, event: &Pdu) -> Result<(), JobError> {
    let before = room.state_after(event.prev_events())?;
    room.check_against(before, event).map_err(JobError::forbidden)
}

/// Whether a server may deliver any event.
fn is_in_room(room: &mut LiveRoom, server: &str) -> Result<bool, JobError> {
    let (permitted, until) = &mut room.door.permits;
    if now().time >= *until {
        (*permitted, *until) = (HashSet::new(), now().time + TIMERS.delivery_permit);
    }
    if permitted.contains(server) {
        return Ok(true);
    }
    let has_place = match room.has_heard_of(server) {
        true => room.present().is_in_room(server)?,
        false => room.door.join_contacts.contains(server),
    };
    let is_in_room = has_place && is_allowed(room.present().check_acl(server))?;
    room.door.permits.0.extend(is_in_room.then(|| server.into()));
    Ok(is_in_room)
}

fn is_allowed(check: Result<(), JobError>) -> Result<bool, JobError> {
    match check {
        Err(error) if error.retry_after().is_some() => Err(error),
        check => Ok(check.is_ok()),
    }
}

fn cited(event: &Pdu) -> impl Iterator<Item = &EventId> {
    event.prev_events().iter().chain(event.auth_events())
}
