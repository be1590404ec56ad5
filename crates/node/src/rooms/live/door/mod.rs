//! The one way into a room.
//!
//! An event enters through [`Delivery::admit`], which takes it only with its signatures checked and
//! knows who delivered it. The rules are in [`admission`], and `docs/protocol/admission.md` explains them.
//! This module gathers the facts for those rules, and charges what each event costs.
#![expect(clippy::disallowed_methods, reason = "only the door inserts and resumes events")]

mod assuming;
mod dropped;
mod fetched_joins;
mod late_joins;
mod ledger;
mod queue;
mod roles;
mod unmet;
mod waiting_removals;
mod work;

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::now;
use roomstate_protocol::admission::{
    self, Candidate, OwnMembership, Refusal, Role, Sender, Source,
};
use roomstate_protocol::budget::Cost;
use roomstate_protocol::{Time, Timers};
use roomstate_room::{Inserted, Room};
use roomstate_store::Database;

pub(crate) use self::assuming::withdraw_if_asked;
use self::dropped::Dropped;
use self::fetched_joins::FetchedJoins;
use self::late_joins::Came;
pub(crate) use self::late_joins::is_join;
use self::ledger::{Entry, Ledger};
pub(crate) use self::queue::work_on_queue;
use self::queue::{Queue, needs_turn};
use self::roles::Roles;
pub use self::roles::{add_join_contact, role_as_source};
pub(crate) use self::roles::{close_way_in, entrant, is_in_room, join_contacts, ways_in};
pub(crate) use self::unmet::note_unmet_servers_in;
pub use self::unmet::{has_unmet_servers, note_all_servers_met, note_unmet_servers};
use self::waiting_removals::WaitingRemovals;
pub(crate) use self::waiting_removals::{dismiss_waiting_removals, is_removed_behind_gap};
use crate::JobError;
use crate::keys::Verified;
use crate::rooms::own_events::note_if_lost;
use crate::rooms::{Context, Entitlement, LiveRoom, Standing};

const TIMERS: Timers = Timers::DEFAULT;

/// What a room remembers about those who deliver to it.
pub(crate) struct Door {
    ledger: Ledger,
    fetched_joins: FetchedJoins,
    queue: Queue,
    /// How many far states the queue has worked out.
    pub turns_taken: u64,
    roles: Roles,
    waiting_removals: WaitingRemovals,
    /// Whether the assumptions are to be withdrawn before the next job.
    is_withdrawing: bool,
    /// While this lives, no event gets in.
    closure: Weak<()>,
    /// When the queue next has work, or a waiting event expires.
    pub due: Option<Time>,
    /// The time that all deliveries together have taken.
    pub time_spent: Duration,
}

impl Door {
    pub fn load(room: &mut Room<Database>, context: &Arc<Context>) -> io::Result<Self> {
        room.postpone_ancient(context.settings.limits.ancient_entries);
        let ledger = Ledger::load(room, context.clone())?;
        let due = if room.postponed().is_empty() { ledger.expiry() } else { Some(now().time) };
        Ok(Self {
            ledger,
            fetched_joins: FetchedJoins::load(room)?,
            queue: Queue::default(),
            turns_taken: 0,
            roles: Roles::load(room)?,
            waiting_removals: WaitingRemovals::load(room)?,
            is_withdrawing: false,
            closure: Weak::new(),
            due,
            time_spent: Duration::ZERO,
        })
    }

    /// The join contacts, each with its referrer unless our operator chose it.
    pub fn join_contacts(&self) -> &BTreeMap<ServerName, Option<ServerName>> {
        &self.roles.join_contacts
    }

    /// Whether a waiting event came from a remote server, and so counts against its allowance.
    pub fn is_charged(&self, waiting: &EventId) -> bool {
        self.ledger.get(waiting).is_some()
    }

    /// Whether a waiting event may expire, since nobody was told that it is saved.
    pub fn is_expiring(&self, waiting: &EventId) -> bool {
        self.ledger.get(waiting).is_some_and(|entry| !entry.is_acknowledged)
            || self.fetched_joins.contains(waiting)
    }

    /// The remote server that has delivered a waiting event, and the one that has signed it.
    pub fn deliverer_and_origin(&self, waiting: &EventId) -> Option<[&ServerName; 2]> {
        let Entry { sender, origin, .. } = self.ledger.get(waiting)?;
        Some([&sender.name, origin.as_ref().unwrap_or(&sender.name)])
    }

    fn wake_at(&mut self, time: Option<Time>) {
        self.due = self.due.into_iter().chain(time).min();
    }
}

/// Refuses all events for as long as the result is kept, because the room is about to be deleted.
pub fn close_for_deletion(room: &mut LiveRoom) -> Arc<()> {
    let closure = room.door.closure.upgrade().unwrap_or_default();
    room.door.closure = Arc::downgrade(&closure);
    closure
}

pub(crate) fn is_closed_for_deletion(room: &LiveRoom) -> bool {
    room.door.closure.strong_count() > 0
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
    /// Whether a merge has been refused for its work. Its descendants would wait for it in vain.
    has_put_off: bool,
    /// Whether an event waits without an acknowledgement for its work. Its descendants get none either.
    has_withheld: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    AnyOrder,
    InOrder,
    Ancestors,
    Tried,
    Handshake,
    Parked,
}

impl Delivery {
    /// Events in any order. One that lacks ancestors, or needs a turn, waits in the room.
    pub fn new(source: Source) -> Self {
        let (kind, dropped) = (Kind::AnyOrder, Dropped::default());
        Self { source, kind, dropped, bytes_stored: 0, has_put_off: false, has_withheld: false }
    }

    /// Events that come after their ancestors. One that needs a turn in the queue waits in the room
    /// if we have fetched it, and is otherwise refused with a retry hint until it has had that.
    pub fn in_order(source: Source) -> Self {
        Self { kind: Kind::InOrder, ..Self::new(source) }
    }

    /// Events that the caller has traced by their hashes from an event that the room misses. They
    /// count as cited, although the events between have yet to come.
    pub fn ancestors(source: Source) -> Self {
        Self { kind: Kind::Ancestors, ..Self::new(source) }
    }

    /// Like [`ancestors`](Self::ancestors), for events that a trial has shown to belong in the room,
    /// whoever brings them.
    pub(crate) fn tried(source: Source) -> Self {
        Self { kind: Kind::Tried, ..Self::new(source) }
    }

    /// The event of a `send_join`, `send_knock` or `send_leave`. Whoever sends it, it is stored
    /// only if it is accepted, and passes against the present state.
    pub fn handshake(sender: Sender) -> Self {
        Self { kind: Kind::Handshake, ..Self::new(Source::Pushed(sender)) }
    }

    /// Events that were parked, and so acknowledged. It is too late to refuse them for their cost,
    /// or for what has become of their deliverer.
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
        if is_closed_for_deletion(room) {
            return Ok(Err(JobError::unavailable("this server's operator is deleting the room")));
        }
        let (began, first, id) = (now().time, room.end(), event.id());
        if self.source == Source::Operator && room.context.settings.name != *event.origin() {
            unmet::note_unmet_servers(room)?;
        }
        fetched_joins::enter_in_ledger(room)?;
        let removed_user = waiting_removals::removed_user(room, &event);
        let outcome = match self.admit_metered(room, event) {
            Err(error @ JobError::Storage(_)) => return Err(error),
            outcome => outcome,
        };
        queue::resume_new(room, began, self.source == Source::Operator)?;
        if self.source == Source::Operator && matches!(outcome, Ok(Inserted::Waiting)) {
            room.note_posted(id)?;
        }
        if let Some(user) = removed_user.filter(|_| matches!(outcome, Ok(Inserted::Waiting))) {
            waiting_removals::note(room, id, &user)?;
        }
        room.note_delivery(first, &self.source);
        room.door.time_spent += now().since(began);
        Ok(outcome)
    }

    /// Whether `event` needs a turn in the queue before it is admitted, which is then asked for.
    ///
    /// A pull usually waits for that, since all that follows would have to wait in the room otherwise.
    pub(crate) fn must_wait_for(
        &self,
        room: &mut LiveRoom,
        event: &Pdu,
        will_wait: bool,
    ) -> Result<bool, JobError> {
        let began = now().time;
        let role = self.role(room)?;
        // An event that fails against its `auth_events` never costs a merge.
        let must_wait = is_next(room, event)
            && (event.prev_events().len() < 2 || self.decide(room, role, event)?.is_ok())
            && needs_turn(room, event.prev_events())?;
        if let Some(sender) = self.sender().filter(|_| role.is_metered()) {
            let cost = Cost { time: now().since(began), bytes: 0 };
            room.context.budget.lock().charge_event(now().time, &self.source, event.origin(), cost);
            if must_wait {
                room.context.check_budget(sender)?;
                queue::note_delivery(room, sender, event.id());
            }
        }
        if must_wait {
            queue::ask_ahead(room, event, &self.source, will_wait);
        }
        Ok(must_wait)
    }

    /// The remote server that delivers, unless it is the operator.
    pub fn sender(&self) -> Option<&Sender> {
        self.source.sender()
    }

    /// An event that `event` cites, which has not resolved, does not just wait for a turn, and has
    /// not been part of this delivery.
    pub fn first_unknown(&self, room: &LiveRoom, event: &Pdu) -> Option<EventId> {
        let is_known =
            |id| room.position(id).is_some() || room.is_held_up(id) || self.dropped.has_seen(id);
        cited(event).find(|id| !is_known(id)).copied()
    }

    /// Refuses an event that the room would not take even with good signatures, so that nobody
    /// gets around the door by signing with a key that is unknown here. Returns the deliverer's
    /// role, and the work that the event counts for while it is parked.
    pub(crate) fn check_unverified(
        &self,
        room: &mut LiveRoom,
        event: &Pdu,
    ) -> Result<(Role, u64), JobError> {
        let role = self.role(room)?;
        self.decide(room, role, event)??;
        let Some(sender) = self.sender().filter(|_| role.is_metered() && !role.is_stranger())
        else {
            return Ok((role, 0));
        };
        let worst = work::worst(room, event);
        let has_room = work::has_room(room, &self.source, sender)
            && work::may_acknowledge(room, &self.source, sender);
        if has_room { Ok((role, worst)) } else { Err(work::too_much()) }
    }

    fn admit_metered(
        &mut self,
        room: &mut LiveRoom,
        event: Verified,
    ) -> Result<Inserted, JobError> {
        let (began, stored_before) = (now().time, self.bytes_stored);
        let role = self.role(room)?;
        let is_metered = role.is_metered()
            && (room.position(&event.id()).is_none() || room.room.is_better_copy(&event)?);
        let Some(sender) = self.source.sender().filter(|_| is_metered).cloned() else {
            return self.admit_unmetered(room, role, event);
        };
        if self.kind != Kind::Parked {
            room.context.check_budget(&sender)?;
        }
        let origin = ServerName::from(event.origin());
        let outcome = self.admit_unmetered(room, role, event);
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
        role: Role,
        event: Verified,
    ) -> Result<Inserted, JobError> {
        if let Err(refusal) = self.decide(room, role, &event)?
            && !self.takes_rejected(room, refusal)?
        {
            room.context.metrics.dropped_events.inc();
            // Otherwise a message that cites it would bring it in.
            let is_too_late = self.kind == Kind::Parked && refusal == Refusal::NotAllowedNow;
            if !is_too_late && !self.must_await_history(room, &event) {
                self.dropped.keep(event, refusal);
            }
            return Err(refusal.into());
        }
        let must_be_accepted = role.is_outsider() && !self.is_cited(room, role, &event.id());
        for ancestor in self.ancestors_brought_by(room, role, &event)? {
            self.enter(room, role, &ancestor, role.is_stranger())?;
        }
        let inserted = self.enter(room, role, &event, must_be_accepted)?;
        match self.source {
            Source::Pushed(_) if room.is_waiting(&event.id()) && !room.keeps(&event.id()) => {
                Err(if self.has_withheld {
                    work::too_much()
                } else {
                    Refusal::AncestorsMissing.into()
                })
            }
            _ => Ok(inserted),
        }
    }

    /// The refused events that come in after all with one that is admitted. A stranger's event may yet
    /// be rejected, so it brings only the memberships that it rests on, and only if it is a way in.
    fn ancestors_brought_by(
        &mut self,
        room: &mut LiveRoom,
        role: Role,
        event: &Pdu,
    ) -> Result<Vec<Verified>, JobError> {
        let Some(stranger) = self.source.sender().filter(|_| role.is_stranger()) else {
            return Ok(self.dropped.take_ancestors_of(event));
        };
        let behind = self.dropped.auth_chain_of(event);
        Ok(match !behind.is_empty() && roles::is_way_in(room, &stranger.name, event, &behind)? {
            true => self.dropped.take_memberships_behind(event),
            false => Vec::new(),
        })
    }

    /// Whether a pull stores an event that fails against its `auth_events`, because it has set
    /// enough of those aside. An honest server lists them only if something is built on them, and
    /// that may come after any number of them, in a later pull. A hostile server in the room gains
    /// nothing, since it could have them stored by citing them.
    fn takes_rejected(&self, room: &mut LiveRoom, refusal: Refusal) -> Result<bool, JobError> {
        let Source::Fetched(leader) = &self.source else { return Ok(false) };
        let is_due = self.kind == Kind::InOrder
            && refusal == Refusal::FailsAuthEvents
            && self.dropped.is_full_for_a_pull();
        Ok(is_due && (room.standing() == Standing::Joining || is_in_room(room, &leader.name)?))
    }

    fn role(&self, room: &mut LiveRoom) -> Result<Role, JobError> {
        let Some(Sender { name, .. }) = self.source.sender() else { return Ok(Role::Trusted) };
        let role = match self.source {
            _ if self.kind == Kind::Handshake => Role::Stranger,
            Source::Fetched(_) => role_as_source(room, name)?,
            _ if room.context.is_replica(name) => Role::Trusted,
            _ => roles::role_by_state(room, name)?,
        };
        if self.kind != Kind::Parked || room.standing() == Standing::Joining {
            return Ok(role);
        }
        // No stranger's event is parked. Its deliverer was told that it is saved, and may have been
        // removed since.
        let is_acknowledged = matches!(self.source, Source::Pushed(_));
        let keeps_its_place = is_acknowledged && role.is_outsider();
        Ok(if keeps_its_place { Role::InRoom } else { role })
    }

    /// Whether the room takes an event from this deliverer because a stored event cites it.
    fn is_cited(&self, room: &LiveRoom, role: Role, id: &EventId) -> bool {
        let may_fill_gaps = match role {
            _ if self.kind == Kind::Tried => return true,
            Role::Stranger | Role::Entering => false,
            _ => true,
        };
        may_fill_gaps && (self.kind == Kind::Ancestors || room.is_awaited(id))
    }

    /// Whether an event is new state that comes unasked, while the room has only part of its history.
    /// That part may lack the ban of its deliverer, which a backdated join would then undo.
    fn must_await_history(&self, room: &LiveRoom, event: &Pdu) -> bool {
        matches!(self.source, Source::Pushed(_) | Source::Gossiped(_))
            && self.kind != Kind::Parked
            && event.state_key().is_some()
            && !room.is_whole()
            && !room.holds(&event.id())
    }

    /// How an event has come, if it is a join that is [judged again](late_joins) should it wait. The
    /// ancestors of our own join are not, since our view of the room is old then.
    fn as_late_join(&self, role: Role, event: &Pdu) -> Option<Came> {
        if matches!(role, Role::Trusted | Role::TookOurJoin) || !is_join(event) {
            return None;
        }
        match (&self.source, self.kind) {
            // An earlier version has acknowledged it.
            (Source::Pushed(_), Kind::Parked) | (_, Kind::Tried) => None,
            (Source::Fetched(_), _) => Some(Came::Fetched),
            _ => Some(Came::Unasked),
        }
    }

    /// The entry for a join that lacks ancestors, if a room is catching up with it. It costs its
    /// deliverer nothing, but could otherwise outlast the catching up, and that server's ban.
    fn late_join_in_history(&self, room: &LiveRoom, role: Role, event: &Pdu) -> Option<Entry> {
        let sender = self.sender().filter(|_| role == Role::HistorySource && room.is_whole())?;
        cited(event).find(|id| room.position(id).is_none() && !room.is_held_up(id))?;
        let came = self.as_late_join(role, event)?;
        Some(Entry::unacknowledged(sender.clone(), event, Some(came)))
    }

    /// Keeps track of who has brought a join that waits in a room which is not whole. `was_kept` says
    /// whether somebody may have been told before that it is saved.
    fn note_fetched_join(
        &self,
        room: &mut LiveRoom,
        (role, was_kept): (Role, bool),
        event: &Pdu,
    ) -> io::Result<()> {
        let (id, LiveRoom { door, room, .. }) = (event.id(), room);
        match self.sender() {
            _ if role == Role::Trusted => door.fetched_joins.remove(room.log_mut(), &id),
            Some(sender)
                if role == Role::HistorySource
                    && !was_kept
                    && room.is_waiting(&id)
                    && door.ledger.get(&id).is_none()
                    && self.as_late_join(role, event).is_some() =>
            {
                door.fetched_joins.add(room.log_mut(), id, &sender.name)
            }
            _ => Ok(()),
        }
    }

    fn decide(
        &self,
        room: &mut LiveRoom,
        role: Role,
        event: &Pdu,
    ) -> Result<Result<(), Refusal>, JobError> {
        let id = event.id();
        let is_known =
            room.position(&id).is_some() || room.is_waiting(&id) || self.is_cited(room, role, &id);
        let owner = self.sender().map_or("", |sender| &sender.name);
        let is_judged = role != Role::Trusted && !is_known;
        let is_outsider = role.is_outsider();
        if role != Role::Trusted && self.must_await_history(room, event) {
            return Ok(Err(Refusal::CatchingUp));
        }
        // One that still lacks an ancestor goes on to wait in the room, and is judged when it wakes.
        if self.kind == Kind::Parked
            && room.position(&id).is_none()
            && cited(event).all(|id| room.position(id).is_some())
            && self.as_late_join(role, event) == Some(Came::Unasked)
            && !late_joins::passes_now(room, event)?
        {
            return Ok(Err(Refusal::NotAllowedNow));
        }
        let candidate = Candidate {
            is_known,
            fails_auth_events: is_judged
                && (event.auth_events().iter().any(|id| self.dropped.is_invalid(id))
                    || matches!(room.check_against_auth_events(event), Some(Err(_)))),
            lacks_ancestors: match role.is_stranger() {
                _ if is_outsider && room.follows_outlier(event) => true,
                true => cited(event).any(|id| room.position(id).is_none() && !room.is_held_up(id)),
                false => is_outsider && self.first_unknown(room, event).is_some(),
            },
            membership: is_outsider.then(|| OwnMembership::of(event, owner)).flatten(),
        };
        let passes_now = || {
            let supplied = self.dropped.auth_chain_of(event);
            is_allowed(room.present().check_stranger(owner, event, &supplied))
        };
        Ok(match admission::decide(role, candidate, passes_now)? {
            Err(Refusal::NotInRoom | Refusal::NotAllowedNow) if room.require_serving().is_err() => {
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
        // Nothing may be built on a copy that other servers cannot read.
        event.check_size()?;
        if let Some(sender) = self.source.sender().filter(|_| !room.holds(&id)) {
            note_if_lost(&room.context, event, &sender.name)?;
        }
        let sender = self.source.sender().filter(|_| role.is_metered()).cloned();
        if sender.is_some() && room.room.is_better_copy(event)? {
            self.bytes_stored += event.to_json().len();
        }
        let (was_whole, was_kept) = (room.is_whole(), room.keeps(&id));
        let inserted = match sender {
            Some(sender) if room.position(&id).is_none() => {
                let bytes = if room.is_waiting(&id) { 0 } else { event.to_json().len() };
                let late_join = self.as_late_join(role, event);
                let is_acknowledged = late_join.is_none()
                    && (self.kind == Kind::Parked
                        || admission::acknowledges_waiting(&self.source, role));
                let entry = Entry::unacknowledged(sender, event, late_join);
                let entry = Entry { bytes, is_acknowledged, must_be_accepted, ..entry };
                let inserted = self.enter_metered(room, event, entry)?;
                self.bytes_stored += bytes;
                inserted
            }
            _ if self.source.sender().is_some()
                && is_next(room, event)
                && needs_turn(room, event.prev_events())? =>
            {
                room.door.ledger.remove(&mut room.room, &id)?;
                room.room.insert_postponed(event)?
            }
            _ => match self.late_join_in_history(room, role, event) {
                Some(entry) => ledger::insert_waiting(room, event, entry, Entitlement::Saved)?,
                None => self.resolve_now(room, event)?,
            },
        };
        if !was_whole || role == Role::Trusted {
            self.note_fetched_join(room, (role, was_kept), event)?;
        }
        event.keep_keys();
        if self.kind == Kind::InOrder && room.position(&id).is_none() {
            self.dropped.note_waiting(id);
        }
        Ok(inserted)
    }

    fn enter_metered(
        &mut self,
        room: &mut LiveRoom,
        event: &Pdu,
        entry: Entry,
    ) -> Result<Inserted, JobError> {
        let is_complete = is_complete(room, event);
        let may_queue =
            matches!(self.kind, Kind::AnyOrder | Kind::Ancestors | Kind::Tried | Kind::Parked)
                || matches!(self.source, Source::Fetched(_));
        if is_complete && !may_queue {
            room.require_merged(event.prev_events(), entry.sender.clone())?;
        }
        if is_complete && !(may_queue && needs_turn(room, event.prev_events())?) {
            if entry.must_be_accepted {
                check_against_own_past(room, event)?;
            }
            return self.resolve_now(room, event);
        }
        let claim = match self.kind {
            Kind::Parked => Entitlement::Saved,
            Kind::Handshake => return Err(Refusal::AncestorsMissing.into()),
            _ => Entitlement::Member,
        };
        let entry = self.admit_work(room, event, entry)?;
        queue::note_delivery(room, &entry.sender, event.id());
        ledger::insert_waiting(room, event, entry, claim)
    }

    /// Fills in the work that an event will take once it has waited. It refuses with a retry hint,
    /// or withholds the acknowledgement, if the deliverer has left as much of that as it may.
    fn admit_work(
        &mut self,
        room: &mut LiveRoom,
        event: &Pdu,
        mut entry: Entry,
    ) -> Result<Entry, JobError> {
        let (id, may_refuse) = (event.id(), self.kind != Kind::Parked);
        if room.is_waiting(&id) {
            let held = room.door.ledger.get(&id).filter(|held| !held.is_acknowledged);
            entry.is_unmeasured = held.is_some_and(|held| held.is_unmeasured);
        } else {
            (entry.work, entry.is_unmeasured) = work::measure(room, event)?;
            entry.worst = work::worst(room, event);
            self.has_put_off |=
                may_refuse && entry.work > 0 && !work::has_room(room, &self.source, &entry.sender);
            if self.has_put_off {
                return Err(work::too_much());
            }
        }
        self.has_withheld |= may_refuse
            && entry.is_acknowledged
            && entry.is_unmeasured
            && !work::may_acknowledge(room, &self.source, &entry.sender);
        entry.is_acknowledged &= !self.has_withheld;
        Ok(entry)
    }

    /// Inserts an event whatever it costs, and at nobody's expense if it has to wait.
    fn resolve_now(&self, room: &mut LiveRoom, event: &Pdu) -> Result<Inserted, JobError> {
        let (id, mut inserted) = (event.id(), room.room.insert(event)?);
        room.door.ledger.remove(&mut room.room, &id)?;
        if room.blocker_of(&id) == Some(id) {
            room.room.resume(&id)?;
            inserted = Inserted::Resolved;
        }
        let is_charged = self.sender().is_some() || room.context.settings.name == *event.origin();
        if is_charged && inserted == Inserted::Resolved {
            queue::note_resolved(room, event, self.sender())?;
        }
        Ok(inserted)
    }
}

/// Whether an event has yet to resolve, and lacks nothing for that.
fn is_next(room: &LiveRoom, event: &Pdu) -> bool {
    is_complete(room, event) && room.position(&event.id()).is_none()
}

/// Whether the room has all that it takes to resolve an event.
fn is_complete(room: &LiveRoom, event: &Pdu) -> bool {
    cited(event).all(|id| room.position(id).is_some()) && !room.follows_outlier(event)
}

/// Refuses an event that the state before it would reject.
fn check_against_own_past(room: &mut LiveRoom, event: &Pdu) -> Result<(), JobError> {
    let before = room.state_after(event.prev_events())?;
    room.check_against(before, event).map_err(JobError::forbidden)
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
