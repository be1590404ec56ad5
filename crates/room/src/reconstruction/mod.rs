//! A room with gaps, worked out as far as somebody else's word about its states allows.
//!
//! This is what the offline commands look at. Unlike the [shadow](crate::assumed) of a server's
//! room, it is made once and never changes, so that it can take thousands of gaps in one pass.
//! It has no seals, and so nothing in it can be proven or signed.

mod build;
mod compare;
mod pruned;
mod redacted;
mod stored;

use std::collections::BTreeSet;
use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use roomstate_certificate::At;
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{Event, Events, Fork, History, StateId, World};
use roomstate_trie::Hash;

pub use self::compare::{Discrepancy, WrongEntry};
pub use self::pruned::InDoubt;
use self::redacted::Redactions;
pub use self::stored::{EntryNumber, Group, StateGroups, Stored, StoredEntry, StoredState};
use crate::assumed::hashing::{Hasher, state_hashes};
use crate::assumed::{Assumed, Place, Standing, Subject};
use crate::room::waiting::MOST_NAMED;
use crate::{Footing, Log, Room, RoomError, RoomView};

/// A room, and all that can be made of the events that wait in it.
#[derive(Debug)]
pub struct Reconstruction<L> {
    room: Room<L>,
    stored: Stored,
    /// Redacted copies that are assumed to do, of events that count only whole.
    copies: HashMap<EventId, Pdu>,
    redactions: Redactions,
    /// The redacted forms of whole copies. A homeserver has judged by those since their redaction.
    read_as_redacted: HashMap<EventId, Pdu>,
    /// The room's history with the assumed events. Without assumptions there is none.
    fork: Option<Fork>,
    /// For each event that only the fork has, the assumptions that it rests on.
    bases: Vec<Basis>,
    /// The events that do not have their state from their `prev_events`.
    detached: HashMap<Event, Detached>,
    /// The stored states that were needed, and could not be used.
    unusable: Vec<(EventId, Standing)>,
    /// A stored state that belongs to no event, and is all that is known of the present.
    loose_state: Option<StateId>,
    hasher: Hasher,
    hashes: HashMap<StateId, (Hash, u64)>,
}

/// The nearest assumptions in an event's past: a gap hides those before it. At most 64, in order.
type Basis = Arc<[Subject]>;

/// An event right after a gap, or an outlier.
#[derive(Debug)]
struct Detached {
    has_state: bool,
    /// Its `prev_events` that have a verdict.
    known_prev: Events,
    /// After a gap, its `prev_events` that have no state.
    lacking: Vec<EventId>,
}

/// The room's current state, as far as it is known.
#[derive(Clone, Debug)]
pub struct Present {
    /// The forward extremities that it resolves, in the order of their IDs.
    pub heads: Vec<Event>,
    /// The state.
    pub state: StateId,
    /// Whether it rests on any assumption.
    pub is_assumed: bool,
}

impl<L: Log> Reconstruction<L> {
    /// Works out every event that waits in `room`. The caller has checked the signatures of
    /// `copies`, and that they are of this room.
    pub fn new(
        mut room: Room<L>,
        stored: Stored,
        copies: impl IntoIterator<Item = Pdu>,
    ) -> Result<Self, RoomError> {
        // What made a homeserver reject an event may be just what redaction has stripped.
        let was_rejected = |id| stored.rejected.as_ref().is_some_and(|it| it.contains(&id));
        let copies = copies.into_iter().filter(|it| !room.has(&it.id()) && !was_rejected(it.id()));
        let mut this = Self {
            copies: copies.map(|copy| (copy.id(), copy)).collect(),
            redactions: Redactions::resolved_in(&mut room)?,
            read_as_redacted: HashMap::new(),
            room,
            stored,
            fork: None,
            bases: Vec::new(),
            detached: HashMap::new(),
            unusable: Vec::new(),
            loose_state: None,
            hasher: Hasher::default(),
            hashes: HashMap::new(),
        };
        let has_states = !this.stored.states.is_empty() || this.stored.current.is_some();
        if !this.copies.is_empty() || (has_states && this.room.waiting_len() > 0) {
            this.build()?;
        }
        if this.stored.rejected.is_some() {
            this.read_as_redacted = this.redacted_forms()?;
        }
        Ok(this)
    }

    /// The room itself, which knows nothing of the assumptions.
    pub fn room(&self) -> &Room<L> {
        &self.room
    }

    /// The room, for questions that need it mutable. It must not be given further events.
    pub fn room_mut(&mut self) -> &mut Room<L> {
        &mut self.room
    }

    /// What was said about the room.
    pub fn stored(&self) -> &Stored {
        &self.stored
    }

    /// The events at which a stored state was needed and could not be used, with the reason.
    pub fn unusable(&self) -> &[(EventId, Standing)] {
        &self.unusable
    }

    /// The events that have this footing, ancestors first.
    pub fn on_footing(&self, footing: Footing) -> impl Iterator<Item = Event> {
        let events = (0..self.events().len()).map(Event::from_index);
        events.filter(move |&event| self.footing(event) == footing)
    }

    /// The events that have a state, real or assumed, ancestors first.
    pub fn all_with_state(&self) -> impl Iterator<Item = Event> {
        let events = (0..self.events().len()).map(Event::from_index);
        events.filter(|&event| self.footing(event) != Footing::Outlier)
    }

    /// Of so many events that the room itself cannot resolve, how many have no assumed state either.
    pub fn without_state(&self, unresolved: usize) -> usize {
        unresolved.saturating_sub(self.all_with_state().count() - self.room.len())
    }

    /// The state before an event, or after several.
    pub fn state_at(&mut self, at: &At) -> Result<StateId, RoomError> {
        let events = at.events().iter().map(|id| self.with_state(id));
        let (events, history) = (events.collect::<Result<Vec<_>, _>>()?, self.states());
        history.tidy();
        let Ok(state) = match at {
            At::Event(_) => return Ok(history.before(events[0])),
            At::Heads(_) => history.state_after(&events),
        };
        Ok(state.id())
    }

    /// Whether any event has a state that rests on an assumption.
    pub fn assumes_anything(&self) -> bool {
        let is_assumed = |at| self.footing(Event::from_index(at)) != Footing::Outlier;
        self.loose_state.is_some() || (self.room.len()..self.events().len()).any(is_assumed)
    }

    /// The nearest assumptions that an event rests on.
    pub fn basis(&self, event: Event) -> &[Subject] {
        event.index().checked_sub(self.room.len()).map_or(&[], |at| &self.bases[at])
    }

    /// The events for want of which these assumptions are made. At most 64, in order.
    pub fn lacking(&self, basis: &[Subject]) -> Vec<EventId> {
        let mut lacking = Vec::new();
        for subject in basis {
            match subject {
                Subject::Copy(id) => lacking.push(*id),
                Subject::State(at) => {
                    let gap = self.events().find(at).and_then(|it| self.detached.get(&it));
                    lacking.extend(gap.iter().flat_map(|gap| &gap.lacking));
                }
            }
        }
        lacking.sort_unstable();
        lacking.dedup();
        lacking.truncate(MOST_NAMED);
        lacking
    }

    /// Hashes all assumed states in one pass, for a caller that is going to ask for most of them.
    pub fn hash_all(&mut self) {
        let (Some(fork), true) = (&self.fork, self.hashes.is_empty()) else { return };
        let assumed = (self.room.len()..fork.len()).map(|at| fork.before(Event::from_index(at)));
        self.hashes = state_hashes(fork, &Vec::from_iter(assumed));
    }

    /// The answer at an event, if only assumptions give one.
    pub fn answer(&mut self, id: &EventId, with_state: bool) -> Option<Assumed> {
        let event = self.with_state(id).ok().filter(|it| it.index() >= self.room.len())?;
        let (verdict, before) = (self.events().verdict(event), self.events().before(event));
        let rests_on = self.basis(event).into();
        Some(self.describe(Place::Before(*id, verdict), before, rests_on, with_state))
    }

    /// The current state, if it rests on assumptions.
    pub fn current(&mut self, with_state: bool) -> Result<Option<Assumed>, RoomError> {
        if !self.assumes_anything() {
            return Ok(None);
        }
        let Present { heads, state, is_assumed } = self.present()?;
        let place = Place::After(heads.iter().map(|&head| self.events().id(head)).collect());
        let rests_on = self.joint_basis(Vec::new(), &heads).to_vec();
        Ok(is_assumed.then(|| self.describe(place, state, rests_on, with_state)))
    }

    /// The resolution of the forward extremities: the homeserver's, if all of those have a state.
    pub fn present(&mut self) -> Result<Present, RoomError> {
        if let Some(state) = self.loose_state {
            return Ok(Present { heads: Vec::new(), state, is_assumed: true });
        }
        let mut heads = match self.stored_extremities() {
            Some(extremities) => extremities,
            None => self.newest_heads()?,
        };
        heads.sort_unstable_by_key(|&head| self.events().id(head));
        let is_assumed = heads.iter().any(|&head| self.footing(head) != Footing::Resolved);
        self.states().tidy();
        let Ok(state) = self.states().state_after(&heads);
        Ok(Present { heads, state: state.id(), is_assumed })
    }

    /// The events right after a gap at which a state has to be assumed for these events to get
    /// answers. Where history forks, one gap may take several.
    pub fn gaps(&mut self, mut pending: Vec<EventId>) -> Result<BTreeSet<EventId>, RoomError> {
        let (mut seen, mut found) = (HashSet::new(), BTreeSet::new());
        while let Some(id) = pending.pop() {
            let is_open = self.with_state(&id).is_err() && seen.insert(id);
            let Some(event) = self.copy_of(&id)?.filter(|_| is_open) else { continue };
            let prev = event.prev_events().iter().filter(|id| self.with_state(id).is_err());
            let prev = Vec::from_iter(prev.copied());
            // If all its parents have a state, the gap lies behind one of its `auth_events`.
            if prev.is_empty() || !prev.iter().all(|id| self.has(id)) {
                found.insert(id);
            } else {
                pending.extend(prev);
            }
        }
        Ok(found)
    }

    /// A whole state, in the order of type and state key.
    pub fn list(&mut self, state: StateId) -> Vec<(String, String, EventId)> {
        let history = self.states();
        history.tidy();
        let state = history.snapshot(state);
        let entries = history.entries(state).map(|(key, event)| {
            let (event_type, state_key) = history.names().name(key);
            (event_type.into(), state_key.into(), history.id(event))
        });
        let mut entries = Vec::from_iter(entries);
        entries.sort_unstable();
        entries
    }

    fn stored_extremities(&self) -> Option<Vec<Event>> {
        let extremities = self.stored.extremities.iter().map(|id| self.with_state(id).ok());
        extremities.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())
    }

    /// The heads that have a state. One that is not as deep as an event after a gap is taken for
    /// an ancestor of that event, although the missing events are all that could show it.
    fn newest_heads(&mut self) -> Result<Vec<Event>, RoomError> {
        let mut age = HashMap::new();
        let heads = self.events().heads().filter(|&it| self.footing(it) != Footing::Outlier);
        let mut heads = Vec::from_iter(heads);
        let gaps = self.detached.iter().filter(|(_, it)| it.has_state);
        let cited: HashSet<_> = gaps.clone().flat_map(|it| &it.1.known_prev).copied().collect();
        heads.retain(|head| !cited.contains(head));
        let accepted = gaps.map(|it| *it.0).filter(|&it| self.events().verdict(it).is_ok());
        let gaps = Vec::from_iter(accepted);
        for &event in heads.iter().chain(&gaps).filter(|_| !gaps.is_empty()) {
            let pdu = self.pdu(event)?;
            age.insert(event, (pdu.depth(), pdu.origin_server_ts()));
        }
        let newest_gap = gaps.iter().map(|gap| age.get(gap)).max().flatten();
        let newest_head = heads.iter().map(|head| age.get(head)).max().flatten();
        heads.retain(|head| age.get(head) >= newest_gap.min(newest_head));
        Ok(heads)
    }

    fn describe(
        &mut self,
        place: Place,
        state: StateId,
        rests_on: Vec<Subject>,
        with_state: bool,
    ) -> Assumed {
        let (state_hash, entries) = self.hash(state);
        let state = with_state.then(|| self.list(state));
        Assumed { place, state_hash, entries, state, rests_on }
    }

    fn hash(&mut self, state: StateId) -> (Hash, u64) {
        match &mut self.fork {
            None => (self.room.state_hash(state), self.room.entries(state)),
            Some(fork) => self.hashes.get(&state).copied().unwrap_or_else(|| {
                (self.hasher.state_hash(fork, state), fork.snapshots([state])[0].entries())
            }),
        }
    }

    /// Shared with one of the events if possible, which it nearly always is.
    fn joint_basis(&self, mut all: Vec<Subject>, events: &[Event]) -> Basis {
        let assumed = events.iter().filter_map(|event| event.index().checked_sub(self.room.len()));
        let mut bases = assumed.map(|at| &self.bases[at]);
        bases.clone().for_each(|basis| all.extend_from_slice(basis));
        all.sort_unstable();
        all.dedup();
        all.truncate(MOST_NAMED);
        bases.find(|basis| basis[..] == all).map_or_else(|| all.into(), Arc::clone)
    }
}

impl<L: Log> RoomView for Reconstruction<L> {
    fn events(&self) -> &History {
        self.fork.as_deref().unwrap_or(self.room.events())
    }

    fn states(&mut self) -> &mut History {
        self.fork.as_mut().map_or(self.room.states(), Fork::history)
    }

    fn copy_of(&mut self, id: &EventId) -> Result<Option<Pdu>, RoomError> {
        Ok(self.room.event(id)?.or_else(|| self.copies.get(id).cloned()))
    }

    fn is_redacted(&mut self, event: &Pdu) -> Result<bool, RoomError> {
        Ok(self.room.is_redacted(event)? || self.has_redaction_of(event)?)
    }

    fn unjudged(&self) -> impl Iterator<Item = EventId> {
        self.room.waiting().filter(|id| self.events().find(id).is_none())
    }

    fn has(&self, id: &EventId) -> bool {
        self.room.has(id) || self.copies.contains_key(id)
    }

    fn hash_before(&mut self, event: Event) -> Result<(Hash, u64), RoomError> {
        match self.footing(event) {
            Footing::Resolved => self.room.hash_before(event),
            _ => Ok(self.hash(self.events().before(event))),
        }
    }

    fn footing(&self, event: Event) -> Footing {
        match self.detached.get(&event) {
            Some(Detached { has_state: true, .. }) => Footing::AfterGap,
            Some(_) => Footing::Outlier,
            None if event.index() < self.room.len() => Footing::Resolved,
            None => Footing::Assumed,
        }
    }

    fn known_prev(&self, event: Event) -> &[Event] {
        self.detached.get(&event).map_or(self.events().prev_of(event), |it| &it.known_prev)
    }
}
