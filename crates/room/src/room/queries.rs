//! What a room can be asked.

use roomstate_event::{EventId, Pdu, RoomId, RoomVersion, ServerName};
use roomstate_resolve::{DetachedState, Event, History, Snapshot, StateId, Verdict, World};
use roomstate_rules::{Key, Membership, check};
use roomstate_trie::Hash;

use crate::{Log, Position, Room, RoomError};

/// What is known of an event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// All its ancestors are here. This answer never changes.
    Resolved(Resolved),
    /// It has a state that rests on an assumption. [`Room::assumed`] gives that.
    Assumed,
    /// It is not yet resolvable.
    Waiting {
        /// The ancestors that have not come, or only as outliers, in order. Of very many, the first 64.
        missing: Vec<EventId>,
    },
    /// It has not come.
    Unknown,
}

/// An event's verdict, and the state before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resolved {
    /// Accepted, or the rule that rejects it.
    pub verdict: Verdict,
    /// The hash of the state before it.
    pub state_hash: Hash,
    /// How many entries that state has.
    pub entries: u64,
    /// The hash of the whole computation.
    pub seal: Hash,
}

/// Events.
impl<L: Log> Room<L> {
    /// The room's create event.
    pub fn create_id(&self) -> EventId {
        self.dag.history.create_id()
    }

    /// The room's ID.
    pub fn room_id(&self) -> &RoomId {
        self.dag.history.room_id()
    }

    /// The room's version.
    pub fn version(&self) -> RoomVersion {
        self.dag.history.version()
    }

    /// How many events are resolved. Their positions run from 0, ancestors first, and survive a
    /// restore. Other servers have other positions.
    #[expect(clippy::len_without_is_empty, reason = "a room has its create event")]
    pub fn len(&self) -> usize {
        self.dag.history.len()
    }

    /// The position that the next resolved event will get.
    pub fn end(&self) -> Position {
        Position::new(self.len())
    }

    /// The positions of all resolved events, in order.
    pub fn all_positions(&self) -> impl DoubleEndedIterator<Item = Position> + use<L> {
        Position::FIRST.until(self.end())
    }

    /// The summed sizes of the conflicts resolved since the room was opened. Its work follows this.
    pub fn conflicts_met(&self) -> u64 {
        self.dag.history.conflicts_met()
    }

    /// How many events wait for an ancestor.
    pub fn waiting_len(&self) -> usize {
        self.dag.waiting.len()
    }

    /// The events that wait for an ancestor, in no particular order.
    pub fn waiting(&self) -> impl Iterator<Item = EventId> {
        self.dag.waiting.ids()
    }

    /// Whether this event is here, whether it has resolved or waits.
    pub fn holds(&self, id: &EventId) -> bool {
        self.position(id).is_some() || self.is_waiting(id)
    }

    /// Whether this event is here, and waits for an ancestor.
    pub fn is_waiting(&self, id: &EventId) -> bool {
        self.dag.waiting.place(id).is_some()
    }

    /// Up to `limit` events that have not come, and that waiting ones cite.
    pub fn missing(&self, limit: usize) -> Vec<EventId> {
        self.dag.waiting.absent().take(if self.waiting_len() > 0 { limit } else { 0 }).collect()
    }

    /// The accepted events that have no accepted descendant, in the order of their IDs.
    pub fn heads(&self) -> Vec<EventId> {
        let history = &self.dag.history;
        let mut heads: Vec<_> = history.heads().map(|head| history.id(head)).collect();
        heads.sort_unstable();
        heads
    }

    /// What [`Self::heads`] were when the room had resolved only its first `count` events.
    pub fn heads_among_first(&self, count: usize) -> Vec<EventId> {
        if count >= self.len() {
            return self.heads();
        }
        let history = &self.dag.history;
        let heads = history.heads_among_first(count).into_iter().map(|head| history.id(head));
        let mut heads = Vec::from_iter(heads);
        heads.sort_unstable();
        heads
    }

    /// The positions of the [heads](Self::heads), oldest first.
    pub fn head_positions(&self) -> impl Iterator<Item = Position> {
        self.dag.history.heads().map(Position::of)
    }

    /// The verdict and state hash at an event, or why there are none yet.
    pub fn answer(&mut self, id: &EventId) -> Result<Answer, RoomError> {
        if let Some(place) = self.dag.waiting.place(id) {
            return Ok(Answer::Waiting { missing: self.missing_below(place)? });
        }
        let Some(event) = self.dag.history.find(id) else { return Ok(Answer::Unknown) };
        if self.dag.history.is_outlier(event) {
            return Ok(Answer::Waiting { missing: vec![*id] });
        } else if self.dag.history.label(event).is_some() {
            return Ok(Answer::Assumed);
        }
        let entry = self.read_entry(event)?;
        Ok(Answer::Resolved(Resolved {
            verdict: entry.saved.verdict,
            state_hash: entry.roots.state,
            entries: entry.roots.entries,
            seal: entry.link.seal,
        }))
    }

    /// The best copy of an event that has come, resolved or waiting.
    pub fn event(&mut self, id: &EventId) -> Result<Option<Pdu>, RoomError> {
        match self.dag.history.find(id) {
            Some(event) => Ok(Some(self.read_again(event)?.1.clone())),
            None => Ok(self.stored_copy(id)?.map(|it| self.dag.shown_copy(it))),
        }
    }

    /// Resolved events of which only a redacted copy has come, and that no redaction has erased.
    pub fn redacted(&self) -> impl ExactSizeIterator<Item = EventId> {
        self.dag.redacted.iter().map(|&event| self.dag.history.id(event))
    }

    /// The position of a resolved event.
    pub fn position(&self, id: &EventId) -> Option<Position> {
        self.dag.history.find(id).map(Position::of)
    }

    /// The ID at a position below [`Self::end`].
    pub fn id_at(&self, position: Position) -> EventId {
        self.dag.history.id(position.event())
    }

    /// The event at a position below [`Self::end`].
    pub fn event_at(&mut self, position: Position) -> Result<Pdu, RoomError> {
        self.read_pdu(position.event())
    }

    /// The sender of the event at a position below [`Self::end`].
    pub fn sender_at(&self, position: Position) -> &str {
        let history = &self.dag.history;
        history.names().name(history.sender_at(position.event())).1
    }

    /// Whether any event, even a rejected one, may have this type and state key.
    pub fn has_heard_of_key(&self, event_type: &str, state_key: &str) -> bool {
        self.dag.history.names().find(event_type, state_key).is_some()
    }

    /// The seal of the event at a position below [`Self::end`].
    pub fn seal_at(&self, position: Position) -> Hash {
        self.dag.seals[position.index()]
    }

    /// The type and state key of the event at a position, if it is a state event.
    pub fn key_at(&self, position: Position) -> Option<(&str, &str)> {
        let history = &self.dag.history;
        history.key_at(position.event()).map(|key| history.names().name(key))
    }

    /// The positions of the `auth_events` of the event at a position.
    pub fn auth_events_at(&self, position: Position) -> impl Iterator<Item = Position> {
        self.dag.history.edges(position.event()).auth.into_iter().map(Position::of)
    }

    /// The membership that the event at a position gives its target.
    pub fn membership_at(&self, position: Position) -> Option<Membership> {
        self.dag.history.auth_fields_at(position.event()).membership()
    }

    /// The position of the entry that the event at a position replaced, in the state before it.
    pub fn replaced_at(&self, position: Position) -> Option<Position> {
        self.dag.history.replaced_by(position.event()).map(Position::of)
    }

    /// The verdict of the event at a position below [`Self::end`].
    pub fn verdict_at(&self, position: Position) -> Verdict {
        self.dag.history.verdict(position.event())
    }

    /// The `origin_server_ts` of the event at a position.
    pub fn timestamp_at(&self, position: Position) -> i64 {
        self.dag.history.timestamp_of(position.event())
    }

    /// The positions of the `prev_events` and `auth_events` of the event at a position.
    pub fn parents_at(&self, position: Position) -> impl Iterator<Item = Position> {
        self.dag.history.parents(position.event()).map(Position::of)
    }

    /// The positions of the `prev_events` alone.
    pub fn prev_events_at(&self, position: Position) -> impl Iterator<Item = Position> {
        self.dag.history.prev_of(position.event()).iter().map(|&event| Position::of(event))
    }

    pub(crate) fn all_resolved(&self, ids: &[EventId]) -> Result<Vec<Event>, RoomError> {
        ids.iter().map(|id| self.resolved(id)).collect()
    }

    pub(crate) fn resolved(&self, id: &EventId) -> Result<Event, RoomError> {
        self.dag.history.find(id).ok_or(RoomError::Unresolved(*id))
    }
}

/// States.
impl<L: Log> Room<L> {
    /// The state before a resolved or an assumed event. An outlier has none.
    pub fn state_before(&self, id: &EventId) -> Result<StateId, RoomError> {
        let history = &self.dag.history;
        let event = history.find(id).filter(|&it| !history.is_outlier(it));
        event.map(|it| history.before(it)).ok_or(RoomError::Unresolved(*id))
    }

    /// The resolution of the states after some resolved events. For the heads, the current state.
    pub fn state_after(&mut self, ids: &[EventId]) -> Result<StateId, RoomError> {
        let events = self.all_resolved(ids)?;
        self.dag.history.tidy();
        self.recall_states_after(&events);
        let Ok(state) = self.dag.history.state_after(&events);
        Ok(state.id())
    }

    /// A measure of what resolving the states after these events costs: the entries in which each
    /// differs from the one before it, summed.
    pub fn conflict_size(&mut self, ids: &[EventId]) -> Result<usize, RoomError> {
        let mut size = 0;
        for pair in ids.windows(2) {
            let states = [self.state_after(&pair[..1])?, self.state_after(&pair[1..])?];
            self.dag.history.tidy();
            let states = states.map(|state| self.dag.history.snapshot(state));
            let Ok(differing) = self.dag.history.differing_entries(states);
            size += differing.len();
        }
        Ok(size)
    }

    /// Whether [`Self::state_after`] would take more work than comparing `limit` entries.
    pub fn is_merge_above(&mut self, ids: &[EventId], limit: usize) -> Result<bool, RoomError> {
        let events = self.all_resolved(ids)?;
        self.recall_states_after(&events);
        Ok(self.dag.history.is_large_merge(&events, limit))
    }

    /// The same for a server that has resolved nothing like it, whatever this room has.
    pub fn is_new_merge_above(&mut self, ids: &[EventId], limit: usize) -> Result<bool, RoomError> {
        let events = self.all_resolved(ids)?;
        self.recall_states_after(&events);
        Ok(self.dag.history.merge_work(&events, limit) > limit)
    }

    /// A state's hash.
    pub fn state_hash(&mut self, state: StateId) -> Hash {
        self.dag.history.tidy();
        self.roots(state).state
    }

    /// How many entries a state has.
    pub fn entries(&mut self, state: StateId) -> u64 {
        self.snapshot(state).entries()
    }

    /// The type and state key of each entry in which two states differ, unless those are more
    /// than `limit`.
    pub fn differing_keys(
        &mut self,
        states: [StateId; 2],
        limit: usize,
    ) -> Option<Vec<(String, String)>> {
        self.dag.history.tidy();
        let states = states.map(|state| {
            self.recall(state);
            self.dag.history.snapshot(state)
        });
        let (history, mut keys) = (&self.dag.history, Vec::new());
        history.are_within(states, limit).then_some(())?;
        history.visit_differing_entries(states, |key, _| {
            let (event_type, state_key) = history.names().name(key);
            keys.push((event_type.into(), state_key.into()));
        });
        Some(keys)
    }

    /// One entry of a state.
    pub fn get(&mut self, state: StateId, event_type: &str, state_key: &str) -> Option<EventId> {
        let (state, history) = (self.snapshot(state), &self.dag.history);
        let key = history.names().find(event_type, state_key)?;
        history.get(state, key).map(|event| history.id(event))
    }

    /// Whether the event at a position is a ban, a kick, an ACL, a join rule or power levels, and
    /// is an entry of `state`.
    pub fn is_restriction_in(&mut self, state: StateId, position: Position) -> bool {
        self.effect_at(position) == crate::Effect::Restricts && self.is_entry_of(state, position)
    }

    /// Whether the event at a position is an entry of `state`.
    pub fn is_entry_of(&mut self, state: StateId, position: Position) -> bool {
        let Some(key) = self.dag.history.key_at(position.event()) else { return false };
        let state = self.snapshot(state);
        self.dag.history.get(state, key) == Some(position.event())
    }

    /// For each type and state key that a state lacks, the newest accepted event with those before `end`.
    pub fn without_entry_in(&mut self, state: StateId, end: Position) -> Vec<Position> {
        let (state, mut newest) = (self.snapshot(state), std::collections::HashMap::new());
        for at in Position::new(0).until(end) {
            let history = &self.dag.history;
            let key = history.key_at(at.event()).filter(|&key| history.get(state, key).is_none());
            newest.extend(key.filter(|_| self.verdict_at(at).is_ok()).map(|key| (key, at)));
        }
        let mut positions = Vec::from_iter(newest.into_values());
        positions.sort_unstable();
        positions
    }

    /// A whole state, in the order of type and state key.
    pub fn state(&mut self, state: StateId) -> Vec<(String, String, EventId)> {
        let (state, history) = (self.snapshot(state), &mut self.dag.history);
        let entries = history.entries(state).map(|(key, event)| {
            let (event_type, state_key) = history.names().name(key);
            (event_type.into(), state_key.into(), history.id(event))
        });
        let mut entries: Vec<_> = entries.collect();
        entries.sort_unstable();
        entries
    }

    /// The events of a state, in no particular order.
    pub fn state_ids(&mut self, state: StateId) -> Vec<EventId> {
        let (state, history) = (self.snapshot(state), &mut self.dag.history);
        history.entries(state).map(|(_, event)| history.id(event)).collect()
    }

    /// The events of a state that are not memberships. It does not look at those that are.
    pub fn state_ids_without_members(&mut self, state: StateId) -> Vec<EventId> {
        let (state, dag) = (self.snapshot(state), &mut self.dag);
        let keys = dag.servers.others(dag.history.names()).iter();
        keys.filter_map(|&key| dag.history.get(state, key)).map(|it| dag.history.id(it)).collect()
    }

    /// Walks the auth chain of some resolved events, around those that the caller has with their
    /// own chains. Ancestors come first.
    pub fn auth_chain_of(&self, ids: &[EventId], has: impl Fn(&EventId) -> bool) -> Vec<EventId> {
        let history = &self.dag.history;
        let mut unvisited: Vec<_> = ids.iter().filter_map(|id| history.find(id)).collect();
        let mut chain = std::collections::BTreeSet::new();
        while let Some(event) = unvisited.pop() {
            let cited = history.edges(event).auth.into_iter();
            unvisited.extend(cited.filter(|&it| !has(&history.id(it)) && chain.insert(it)));
        }
        chain.into_iter().map(|event| history.id(event)).collect()
    }

    /// Lets another thread list a state and its auth chain.
    pub fn detach_state(&mut self, state: StateId) -> DetachedState {
        let state = self.snapshot(state);
        self.dag.history.detach_state(state)
    }

    /// Whether a user of `server` is joined.
    pub fn has_joined_member(&mut self, state: StateId, server: &str) -> bool {
        let (state, dag) = (self.snapshot(state), &mut self.dag);
        let users = dag.servers.users(dag.history.names()).get(server);
        users.is_some_and(|users| joins(&dag.history, state, users).next().is_some())
    }

    /// The membership events of the users of `server` that are joined.
    pub fn joins_of(&mut self, state: StateId, server: &str) -> Vec<EventId> {
        let (state, dag) = (self.snapshot(state), &mut self.dag);
        let users =
            dag.servers.users(dag.history.names()).get(server).map_or(&[][..], Vec::as_slice);
        joins(&dag.history, state, users).map(|event| dag.history.id(event)).collect()
    }

    /// The positions of the membership events of the users of `server`, whatever their membership.
    pub fn memberships_of(&mut self, state: StateId, server: &str) -> Vec<Position> {
        let (state, dag) = (self.snapshot(state), &mut self.dag);
        let users = dag.servers.users(dag.history.names()).get(server).into_iter().flatten();
        users.filter_map(|&user| dag.history.get(state, user)).map(Position::of).collect()
    }

    /// The positions, `among` some, of the membership events of `server`'s users.
    pub fn memberships_among(
        &mut self,
        server: &str,
        among: impl Iterator<Item = Position>,
    ) -> Vec<Position> {
        let history = &self.dag.history;
        let Some(users) = self.dag.servers.users(history.names()).get(server) else {
            return Vec::new();
        };
        let is_theirs = |key| users.binary_search(&key).is_ok();
        among.filter(|at| history.key_at(at.event()).is_some_and(is_theirs)).collect()
    }

    /// The positions of the events that `server`'s users have sent.
    pub fn sent_by(&mut self, server: &str) -> Vec<Position> {
        let (all, history) = (Position::default().until(self.end()), &self.dag.history);
        let Some(users) = self.dag.servers.users(history.names()).get(server) else {
            return Vec::new();
        };
        all.filter(|at| users.binary_search(&history.sender_at(at.event())).is_ok()).collect()
    }

    /// Whether any event names a user of `server`.
    pub fn has_heard_of(&mut self, server: &str) -> bool {
        self.dag.servers.users(self.dag.history.names()).contains_key(server)
    }

    /// All servers of which that holds.
    pub fn servers_heard_of(&mut self) -> impl Iterator<Item = &str> {
        self.dag.servers.users(self.dag.history.names()).keys().map(String::as_str)
    }

    /// The servers with a joined user, in order.
    pub fn joined_servers(&mut self, state: StateId) -> Vec<ServerName> {
        let (state, dag) = (self.snapshot(state), &mut self.dag);
        let servers = dag.servers.users(dag.history.names()).iter();
        let joined =
            servers.filter(|(_, users)| joins(&dag.history, state, users).next().is_some());
        let mut joined: Vec<_> = joined.map(|(server, _)| ServerName::from(server)).collect();
        joined.sort_unstable();
        joined
    }

    /// Whether every user that the room has ever named is of this server.
    pub fn names_only(&mut self, server: &str) -> bool {
        let dag = &mut self.dag;
        dag.servers.users(dag.history.names()).keys().all(|it| **it == *server)
    }

    /// The `auth_events` that an event like `pdu` should have after `state`.
    pub fn auth_events_for(&mut self, state: StateId, pdu: &Pdu) -> Vec<EventId> {
        let (state, history) = (self.snapshot(state), &mut self.dag.history);
        let implied = pdu.version().room_id_is_create_id().then_some(Key::CREATE);
        history.with_auth_fields(pdu, |history, auth_fields| {
            let keys = auth_fields.auth_keys().into_iter().filter(|&key| Some(key) != implied);
            keys.filter_map(|key| history.get(state, key)).map(|event| history.id(event)).collect()
        })
    }

    /// Whether the rules allow `pdu` by its own `auth_events`, or `None` until those have resolved.
    /// It reads no state, and so computes no merge.
    pub fn check_against_auth_events(&mut self, pdu: &Pdu) -> Option<Verdict> {
        self.dag.history.check_against_auth_events(pdu)
    }

    /// Whether the rules would allow `pdu` after `state`.
    pub fn check_against(&mut self, state: StateId, pdu: &Pdu) -> Verdict {
        let (state, history) = (self.snapshot(state), &mut self.dag.history);
        history.with_auth_fields(pdu, |history, auth_fields| {
            let mut lookup =
                |key| history.get(state, key).map(|event| history.auth_fields_at(event));
            check(history.version(), auth_fields, &mut lookup)
        })
    }

    pub(crate) fn snapshot(&mut self, state: StateId) -> Snapshot {
        self.dag.history.tidy();
        self.recall(state);
        self.dag.history.snapshot(state)
    }
}

fn joins(history: &History, state: Snapshot, users: &[Key]) -> impl Iterator<Item = Event> {
    let memberships = users.iter().filter_map(move |&user| history.get(state, user));
    memberships
        .filter(|&event| history.auth_fields_at(event).membership() == Some(Membership::Join))
}
