//! The room as it would be if the assumptions held. Events are worked out when they are asked for.
//!
//! An event has a state here if that is assumed, or if all its `prev_events` have one. The events
//! of an assumed state and their auth chains need none: without, they are *outliers*, judged by
//! their `auth_events` alone. No other event ever is, so a gap is never crossed unasked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use roomstate_event::{EventId, Pdu, server_of};
use roomstate_resolve::{Edges, Event, Fork, Past, Snapshot, StateId, World};
use roomstate_rules::Membership;

use super::hashing::Hasher;
use super::{Assumed, Assumption, Flaw, Made, Place, Standing, Subject, copy_of};
use crate::room::waiting::MOST_NAMED;
use crate::{Log, Position, Room, RoomError};

#[derive(Debug)]
pub struct Shadow {
    fork: Fork,
    hasher: Hasher,
    /// How many events the room had resolved and waiting at the last look.
    seen: [usize; 2],
    /// Of the assumptions that are not superseded.
    standings: BTreeMap<Subject, Standing>,
    /// The events that may be outliers, each with the first assumption that needs it.
    needed: HashMap<EventId, Subject>,
    outliers: HashSet<Event>,
    /// For the events that the room has not resolved, the assumptions that they rest on.
    bases: HashMap<Event, Arc<[Subject]>>,
    /// The `prev_events` of the events whose state is assumed. The fork lacks those edges.
    covered: HashSet<EventId>,
    /// The events that cannot be worked out until the room changes.
    blocked: HashMap<EventId, Blocker>,
    /// Absent events that would change what has been worked out.
    awaited: HashSet<EventId>,
    joined: JoinedUsers,
}

/// How many joined users each server has in the current state, as of the last question about that.
#[derive(Debug, Default)]
struct JoinedUsers {
    /// How many events the room and the fork had then, and that state.
    counted: Option<([usize; 3], StateId)>,
    by_server: HashMap<String, i64>,
}

/// An absent ancestor, unless the way to it leads through an outlier or round in a cycle.
type Blocker = Option<EventId>;

impl Shadow {
    /// Starts again without each assumption that turns out unusable, so that it leaves no trace.
    pub fn new<L: Log>(room: &mut Room<L>, made: &Made) -> Result<Self, RoomError> {
        let mut flaws = BTreeMap::new();
        loop {
            let mut shadow = Self::without(room, made, &flaws)?;
            let stated = shadow.standings.keys().filter(|&&it| shadow.is_stated(it));
            let stated: Vec<_> = stated.copied().collect();
            shadow.work_out(room, made, stated.iter().map(|it| it.event()))?;
            let failed = stated.into_iter().filter(|it| shadow.fork.find(&it.event()).is_none());
            // One that failed only for another's flaw gets its chance without that.
            let failed = failed.map(|subject| match shadow.standings[&subject] {
                Standing::Unusable(flaw) => (subject, flaw),
                _ => (subject, Flaw::Circular),
            });
            match failed.min_by_key(|&(_, flaw)| flaw == Flaw::Circular) {
                Some((subject, flaw)) => flaws.insert(subject, flaw),
                None => return Ok(shadow),
            };
        }
    }

    pub fn standing(&self, subject: Subject) -> Standing {
        self.standings[&subject].clone()
    }

    /// Whether the room now has what an assumption stands in for.
    pub fn is_overtaken<L: Log>(&self, room: &Room<L>) -> bool {
        self.standings.keys().any(|subject| subject.is_superseded(room))
    }

    /// Takes in what the room has resolved since. `false` if it is too late for that, and the
    /// shadow has to be made anew.
    pub fn follow<L: Log>(&mut self, room: &mut Room<L>) -> Result<bool, RoomError> {
        let [resolved, _] = self.seen;
        if self.seen == [room.len(), room.waiting_len()] {
            return Ok(true);
        }
        if self.is_overtaken(room) || self.awaited.iter().any(|id| room.holds(id)) {
            return Ok(false);
        }
        for position in resolved..room.len() {
            let pdu = room.event_at(Position::new(position))?;
            let (None, Ok(edges)) = (self.fork.find(&pdu.id()), self.fork.find_edges(&pdu)) else {
                return Ok(false);
            };
            self.fork.add(&pdu, edges.auth, Past::Parents(edges.prev))?;
        }
        self.seen = [room.len(), room.waiting_len()];
        self.blocked = HashMap::new();
        Ok(true)
    }

    /// Adds these events and what they depend on, as far as that can be done.
    pub fn work_out<L: Log>(
        &mut self,
        room: &mut Room<L>,
        made: &Made,
        ids: impl IntoIterator<Item = EventId>,
    ) -> Result<(), RoomError> {
        let mut stack: Vec<_> = ids.into_iter().map(|id| (id, false)).collect();
        while let Some((id, is_due)) = stack.pop() {
            if !is_due && (self.fork.find(&id).is_some() || self.blocked.contains_key(&id)) {
                continue;
            }
            let Some(pdu) = copy_of(room, made, &id)? else { continue };
            let state = self.stated(made, &id);
            if is_due {
                self.blocked.remove(&id);
                self.add(room, &pdu, state)?;
            } else {
                self.blocked.insert(id, None);
                stack.push((id, true));
                let past = state.unwrap_or(pdu.prev_events());
                stack.extend(past.iter().chain(pdu.auth_events()).map(|&id| (id, false)));
            }
        }
        Ok(())
    }

    pub fn work_out_all<L: Log>(
        &mut self,
        room: &mut Room<L>,
        made: &Made,
    ) -> Result<(), RoomError> {
        let unresolved: Vec<_> = room.waiting().chain(made.keys().map(|it| it.event())).collect();
        self.work_out(room, made, unresolved)
    }

    /// Any stranger can have this asked, so it costs nothing while the room stays as it is.
    pub fn has_joined_user<L: Log>(
        &mut self,
        room: &mut Room<L>,
        made: &Made,
        server: &str,
    ) -> Result<bool, RoomError> {
        if self.joined.counted.is_none_or(|(sizes, _)| sizes != self.sizes()) {
            self.work_out_all(room, made)?;
            self.count_joined_users();
        }
        Ok(self.joined.by_server.get(server).is_some_and(|users| *users > 0))
    }

    /// The event, if it has been worked out, has a state, and rests on some assumption.
    pub fn answerable(&self, id: &EventId) -> Option<Event> {
        let event = self.fork.find(id).filter(|event| !self.outliers.contains(event))?;
        self.bases.get(&event).filter(|basis| !basis.is_empty()).map(|_| event)
    }

    pub fn answer(&mut self, id: &EventId, with_state: bool) -> Option<Assumed> {
        let event = self.answerable(id)?;
        let place = Place::Before(*id, self.fork.verdict(event));
        self.describe(place, &[event], self.fork.before(event), with_state)
    }

    pub fn current(&mut self, with_state: bool) -> Option<Assumed> {
        let heads = self.heads();
        let ids: BTreeSet<_> = heads.iter().map(|&head| self.fork.id(head)).collect();
        let state = self.fork.state_after(&heads);
        self.describe(Place::After(ids.into_iter().collect()), &heads, state, with_state)
    }

    fn heads(&self) -> Vec<Event> {
        let is_head = |head: &Event| {
            !self.outliers.contains(head) && !self.covered.contains(&self.fork.id(*head))
        };
        self.fork.heads().filter(is_head).collect()
    }

    fn sizes(&self) -> [usize; 3] {
        [self.seen[0], self.seen[1], self.fork.len()]
    }

    fn count_joined_users(&mut self) {
        let state = self.fork.state_after(&self.heads());
        let states = match self.joined.counted.replace((self.sizes(), state)) {
            Some((_, earlier)) => self.fork.snapshots([earlier, state]),
            None => [Snapshot::default(), self.fork.snapshots([state])[0]],
        };
        let (fork, by_server) = (&self.fork, &mut self.joined.by_server);
        let is_join = |it: Event| fork.auth_fields_at(it).membership() == Some(Membership::Join);
        fork.visit_differing_entries(states, |key, entries| {
            let [was, is] = entries.map(|entry| i64::from(entry.is_some_and(is_join)));
            if let Some(server) = server_of(fork.names().name(key).1).filter(|_| was != is) {
                *by_server.entry_ref(server).or_default() += is - was;
            }
        });
    }

    fn without<L: Log>(
        room: &mut Room<L>,
        made: &Made,
        flaws: &BTreeMap<Subject, Flaw>,
    ) -> Result<Self, RoomError> {
        let mut shadow = Self {
            fork: Fork::of(&room.dag.history),
            hasher: Hasher::default(),
            seen: [room.len(), room.waiting_len()],
            standings: BTreeMap::new(),
            needed: HashMap::new(),
            outliers: HashSet::new(),
            bases: HashMap::new(),
            covered: HashSet::new(),
            blocked: HashMap::new(),
            awaited: HashSet::new(),
            joined: JoinedUsers::default(),
        };
        for (&subject, assumption) in made {
            let standing = match (flaws.get(&subject), assumption) {
                _ if subject.is_superseded(room) => continue,
                (Some(&flaw), _) => Standing::Unusable(flaw),
                (None, Assumption::State { state, .. }) => {
                    shadow.gather(room, made, subject, state)?
                }
                (None, Assumption::Copy(_)) => Standing::InForce,
            };
            shadow.standings.insert(subject, standing);
        }
        Ok(shadow)
    }

    /// Looks for an assumed state's events, the event that it comes before, and their auth chains.
    fn gather<L: Log>(
        &mut self,
        room: &mut Room<L>,
        made: &Made,
        subject: Subject,
        state: &[EventId],
    ) -> Result<Standing, RoomError> {
        let mut pending: Vec<_> = state.iter().copied().chain([subject.event()]).collect();
        let (mut unresolved, mut absent) = (HashSet::new(), BTreeSet::new());
        while let Some(id) = pending.pop() {
            if room.position(&id).is_none() && unresolved.insert(id) {
                match copy_of(room, made, &id)? {
                    Some(pdu) => pending.extend(pdu.auth_events()),
                    None => drop(absent.insert(id)),
                }
            }
        }
        if !absent.is_empty() {
            self.awaited.extend(&absent);
            return Ok(Standing::Incomplete(absent.into_iter().take(MOST_NAMED).collect()));
        }
        unresolved.into_iter().for_each(|id| _ = self.needed.entry(id).or_insert(subject));
        Ok(Standing::InForce)
    }

    fn is_stated(&self, subject: Subject) -> bool {
        matches!(
            (subject, self.standings.get(&subject)),
            (Subject::State(_), Some(Standing::InForce))
        )
    }

    /// The state that is assumed before an event.
    fn stated<'a>(&self, made: &'a Made, id: &EventId) -> Option<&'a [EventId]> {
        match made.get(&Subject::State(*id)).filter(|it| self.is_stated(it.subject()))? {
            Assumption::State { state, .. } => Some(state),
            Assumption::Copy(_) => None,
        }
    }

    /// Adds an event for which all else has been tried first, or notes that it is blocked.
    fn add<L: Log>(
        &mut self,
        room: &Room<L>,
        pdu: &Pdu,
        state: Option<&[EventId]>,
    ) -> Result<(), RoomError> {
        let mut own = Vec::from_iter((!room.holds(&pdu.id())).then(|| Subject::Copy(pdu.id())));
        let auth = Edges::auth_of(pdu, self.fork.create_id(), |id| self.find(id));
        let found = auth.and_then(|auth| Ok((auth, self.past(pdu, state, &mut own)?)));
        let (auth, past) = match found {
            Ok(found) => found,
            Err(blocker) => {
                self.blocked.insert(pdu.id(), blocker);
                return Ok(());
            }
        };
        let basis = match &past {
            Past::Parents(prev) => self.basis(own, auth.iter().chain(prev)),
            Past::Given(entries) => self.basis(own, auth.iter().chain(entries.values())),
            Past::State(_) | Past::Unknown => self.basis(own, &auth),
        };
        let is_outlier = matches!(past, Past::Unknown);
        let event = self.fork.add(pdu, auth, past)?;
        self.outliers.extend(is_outlier.then_some(event));
        self.bases.insert(event, basis);
        Ok(())
    }

    /// Where the state before an event comes from. An assumption that this takes joins `own`.
    fn past(
        &mut self,
        pdu: &Pdu,
        state: Option<&[EventId]>,
        own: &mut Vec<Subject>,
    ) -> Result<Past, Blocker> {
        if let Some(state) = state {
            let subject = Subject::State(pdu.id());
            let events = state.iter().map(|id| self.find(id)).collect::<Result<Vec<_>, _>>()?;
            let past = self.given(events).map_err(|flaw| {
                self.standings.insert(subject, Standing::Unusable(flaw));
                None
            })?;
            self.covered.extend(pdu.prev_events());
            own.push(subject);
            return Ok(past);
        }
        let with_state = |id| match self.find(id) {
            Ok(parent) if self.outliers.contains(&parent) => Err(None),
            other => other,
        };
        let prev = pdu.prev_events().iter().map(with_state).collect::<Result<_, _>>();
        prev.map(Past::Parents).or_else(|blocker| {
            own.push(*self.needed.get(&pdu.id()).ok_or(blocker)?);
            self.awaited.extend(blocker);
            Ok(Past::Unknown)
        })
    }

    fn given(&self, events: Vec<Event>) -> Result<Past, Flaw> {
        let mut entries = HashMap::with_capacity(events.len());
        for event in events {
            let id = self.fork.id(event);
            let key = self.fork.key_at(event).ok_or(Flaw::NotState(id))?;
            self.fork.verdict(event).map_err(|_| Flaw::Rejected(id))?;
            if let Some(other) = entries.insert(key, event).filter(|&other| other != event) {
                return Err(Flaw::Clash(self.fork.id(other), id));
            }
        }
        Ok(Past::Given(entries))
    }

    fn find(&self, id: &EventId) -> Result<Event, Blocker> {
        self.fork.find(id).ok_or_else(|| self.blocked.get(id).copied().unwrap_or(Some(*id)))
    }

    /// Shared with one of the events if possible, which it nearly always is.
    fn basis<'a>(
        &self,
        own: Vec<Subject>,
        events: impl IntoIterator<Item = &'a Event>,
    ) -> Arc<[Subject]> {
        let bases: Vec<_> = events.into_iter().filter_map(|event| self.bases.get(event)).collect();
        let all: BTreeSet<_> = bases.iter().flat_map(|it| it.iter().copied()).chain(own).collect();
        let same = bases.into_iter().find(|basis| basis.len() == all.len());
        same.map_or_else(|| all.into_iter().collect(), Arc::clone)
    }

    /// `None` if `events` rest on no assumption: then it is for the room to answer.
    fn describe(
        &mut self,
        place: Place,
        events: &[Event],
        state: StateId,
        with_state: bool,
    ) -> Option<Assumed> {
        let rests_on = Some(self.basis(Vec::new(), events).to_vec()).filter(|it| !it.is_empty())?;
        let state_hash = self.hasher.state_hash(&mut self.fork, state);
        let [state] = self.fork.snapshots([state]);
        let (entries, state) = (state.entries(), with_state.then(|| self.list(state)));
        Some(Assumed { place, state_hash, entries, state, rests_on })
    }

    fn list(&self, state: Snapshot) -> Vec<(String, String, EventId)> {
        let mut entries = Vec::new();
        self.fork.visit_differing_entries([Snapshot::default(), state], |key, [_, event]| {
            let (event_type, state_key) = self.fork.names().name(key);
            entries.extend(event.map(|it| (event_type.into(), state_key.into(), self.fork.id(it))));
        });
        entries.sort_unstable();
        entries
    }
}
