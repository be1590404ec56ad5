//! The cache of one room.

use std::sync::atomic::{AtomicU64, Ordering};

use hashbrown::{HashMap, HashSet};
use roomstate_event::{EventId, Pdu, RoomVersion, json};
use roomstate_resolve::{Edges, Event, Hosted, StateId, World, begins_room};
use roomstate_rules::Key;

use crate::Error;
use crate::doubts::Doubts;

/// What an event costs beside its names and its content.
const BYTES_PER_EVENT: usize = 150;

/// The state events and the states of one room that the host has named so far.
#[derive(Debug)]
pub struct Room {
    serial: u64,
    room_id: String,
    version: RoomVersion,
    /// `None` until the create event has come.
    history: Option<Hosted>,
    /// Events that wait, with the length of their JSON.
    waiting: HashMap<EventId, (Pdu, usize)>,
    /// The waiting events, by one auth event that each lacks.
    waiting_for: HashMap<EventId, Vec<EventId>>,
    /// The events whose redacted copies could be judged differently from those that we hold.
    unprotected: HashSet<EventId>,
    doubts: Doubts,
    /// The last large state that was given whole, and its size. The next is stored as changes to it.
    last_whole: (State, usize),
    event_bytes: usize,
}

/// A state of one [`Room`]. It stays valid for as long as that does.
///
/// Equal handles have equal entries. The reverse does not hold: ask [`Room::diff`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    room: u64,
    id: StateId,
}

/// An entry in which two states differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Difference<'a> {
    /// The entry's type.
    pub event_type: &'a str,
    /// The entry's state key.
    pub state_key: &'a str,
    /// The event in the first state.
    pub old: Option<EventId>,
    /// The event in the second state.
    pub new: Option<EventId>,
}

impl State {
    /// The state without entries, which belongs to every room.
    pub const EMPTY: Self = Self { room: 0, id: StateId::EMPTY };
}

impl Room {
    /// A room without events.
    pub fn new(room_id: &str, version: RoomVersion) -> Self {
        static SERIAL: AtomicU64 = AtomicU64::new(1);
        Self {
            serial: SERIAL.fetch_add(1, Ordering::Relaxed),
            room_id: room_id.into(),
            version,
            history: None,
            waiting: HashMap::new(),
            waiting_for: HashMap::new(),
            unprotected: HashSet::new(),
            doubts: Doubts::default(),
            last_whole: (State::EMPTY, 0),
            event_bytes: 0,
        }
    }

    /// Whether the event can be part of a state: it has been added, and so has its auth chain.
    pub fn contains(&self, id: &EventId) -> bool {
        self.find(id).is_ok()
    }

    /// Adds the host's copy of a state event that it has accepted, as federation-format JSON.
    ///
    /// Events may come in any order. This returns the event's auth events that have not been added
    /// yet, and the event waits for them. An error can be about an event that had waited for this.
    pub fn add(&mut self, id: EventId, json: &[u8]) -> Result<Vec<EventId>, Error> {
        if self.contains(&id) {
            return Ok(Vec::new());
        }
        let pdu = self.read(id, json)?;
        let is_new = |cited: &EventId| !self.contains(cited) && !self.waiting.contains_key(cited);
        let wanted = self.auth_events(&pdu).filter(is_new).collect();
        if !self.waiting.contains_key(&id) {
            self.event_bytes += json.len();
            self.waiting.insert(id, (pdu, json.len()));
            self.release(id)?;
        }
        Ok(wanted)
    }

    /// The state that consists of these events. It costs their number, unlike [`derive`](Self::derive).
    pub fn state(&mut self, events: &[EventId]) -> Result<State, Error> {
        let (last, last_len) = self.last_whole;
        if 2 * events.len() < last_len {
            return self.derive(State::EMPTY, events, &[]);
        }
        let mut entries = self.entries(events)?;
        if let Some(history) = &mut self.history {
            for (key, _) in history.diff([StateId::EMPTY, last.id]) {
                entries.entry(key).or_default();
            }
        }
        self.last_whole = (self.apply(last, entries)?, events.len());
        Ok(self.last_whole.0)
    }

    /// `base` with the events of `set` in it, and without the entries that `removed` names by type
    /// and state key. An entry that is in both lists is set.
    pub fn derive(
        &mut self,
        base: State,
        set: &[EventId],
        removed: &[(&str, &str)],
    ) -> Result<State, Error> {
        let mut entries = self.entries(set)?;
        for (event_type, state_key) in removed {
            if let Some(key) = self.key(event_type, state_key) {
                entries.entry(key).or_default();
            }
        }
        self.apply(base, entries)
    }

    /// Resolves states by the room version's algorithm. Their order does not matter.
    pub fn resolve(&mut self, states: &[State]) -> Result<State, Error> {
        let states = states.iter().map(|&state| self.own(state)).collect::<Result<_, _>>()?;
        let id = self.history.as_mut().map_or(StateId::EMPTY, |history| history.resolve(states));
        Ok(State { room: self.serial, id })
    }

    /// Where two states differ, in no particular order. From [`State::EMPTY`], that is every entry.
    pub fn diff(&mut self, old: State, new: State) -> Result<Vec<Difference<'_>>, Error> {
        let states = [self.own(old)?, self.own(new)?];
        let Some(history) = &mut self.history else { return Ok(Vec::new()) };
        let changes = history.diff(states).into_iter().map(|(key, events)| {
            let (event_type, state_key) = history.names().name(key);
            let [old, new] = events.map(|event| event.map(|event| history.id(event)));
            Difference { event_type, state_key, old, new }
        });
        Ok(changes.collect())
    }

    /// One entry of a state.
    pub fn get(
        &mut self,
        state: State,
        event_type: &str,
        state_key: &str,
    ) -> Result<Option<EventId>, Error> {
        let (state, key) = (self.own(state)?, self.key(event_type, state_key));
        let Some((history, key)) = self.history.as_mut().zip(key) else { return Ok(None) };
        let state = history.snapshot(state);
        Ok(history.get(state, key).map(|event| history.id(event)))
    }

    /// Whether the room holds a whole copy of this event, and the rules read what redaction strips.
    pub fn reads_unprotected_content(&self, id: &EventId) -> bool {
        self.unprotected.contains(id)
    }

    /// Roughly how much memory the room takes.
    pub fn bytes(&self) -> usize {
        self.event_bytes + self.history.as_ref().map_or(0, Hosted::state_bytes)
    }

    fn read(&mut self, id: EventId, json: &[u8]) -> Result<Pdu, Error> {
        let pdu = Pdu::parse(json, self.version).map_err(|error| Error::Invalid(id, error))?;
        let require = |holds: bool, or| holds.then_some(()).ok_or(Error::Unsupported(id, or));
        require(pdu.id() == id, "its JSON has another ID")?;
        require(pdu.room_id() == self.room_id, "it belongs to another room")?;
        require(pdu.state_key().is_some(), "it is no state event")?;
        // Parsing redacts a copy whose hash does not match. The host must have done the same.
        let is_as_stored = |stored: String| json::get(&stored, "content") == Some(pdu.content());
        let is_same = pdu.is_whole() || json::canonical(json).is_ok_and(is_as_stored);
        require(is_same, "its content is neither whole nor redacted")?;
        if pdu.needs_whole() && pdu.is_whole() {
            self.unprotected.insert(id);
        }
        Ok(pdu)
    }

    fn auth_events(&self, pdu: &Pdu) -> impl Iterator<Item = EventId> {
        let implies_create = self.version.room_id_is_create_id() && !pdu.is_create();
        let create = EventId::from_room_id(&self.room_id).filter(|_| implies_create);
        pdu.auth_events().iter().copied().chain(create)
    }

    /// Takes a waiting event in if it lacks nothing, and then those that waited for it.
    fn release(&mut self, id: EventId) -> Result<(), Error> {
        let (mut ready, mut outcome) = (vec![id], Ok(()));
        while let Some(id) = ready.pop() {
            let Some((pdu, length)) = self.waiting.remove(&id) else { continue };
            let lacking = self.auth_events(&pdu).find(|cited| !self.contains(cited));
            if let Some(lacking) = lacking {
                self.waiting_for.entry(lacking).or_default().push(id);
                self.waiting.insert(id, (pdu, length));
                continue;
            }
            self.event_bytes -= length;
            match self.insert(&pdu) {
                Ok(()) => ready.extend(self.waiting_for.remove(&id).into_iter().flatten()),
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    fn insert(&mut self, pdu: &Pdu) -> Result<(), Error> {
        let id = pdu.id();
        if self.history.is_none() && begins_room(pdu) {
            self.history = Some(Hosted::new(pdu));
        }
        let history = self.history.as_mut().filter(|it| it.create_id() == id || !begins_room(pdu));
        let history = history.ok_or(Error::Unsupported(id, "it has another create event"))?;
        // A redacted copy may fail where the whole one passed, and the host replays it as it is too.
        if let Some(Err(rule)) = history.check_against_auth_events(pdu).filter(|_| pdu.is_whole()) {
            return Err(Error::NotAuthorised(id, rule));
        }
        self.doubts.admit(pdu).map_err(|why| Error::Unsupported(id, why))?;
        let find = |cited: &EventId| history.find(cited).ok_or(Error::Missing(*cited));
        let auth = Edges::auth_of(pdu, history.create_id(), find)?;
        history.add(pdu, auth).or(Err(Error::Full))?;
        let names = pdu.event_type().len() + pdu.state_key().map_or(0, str::len);
        let content = if pdu.needs_whole() { pdu.content().len() } else { 0 };
        self.event_bytes += BYTES_PER_EVENT + names + content;
        Ok(())
    }

    fn find(&self, id: &EventId) -> Result<(Key, Event), Error> {
        let found = self.history.as_ref().and_then(|history| {
            let event = history.find(id)?;
            Some((history.key_at(event)?, event))
        });
        found.ok_or(Error::Missing(*id))
    }

    fn key(&self, event_type: &str, state_key: &str) -> Option<Key> {
        self.history.as_ref()?.names().find(event_type, state_key)
    }

    fn entries(&self, events: &[EventId]) -> Result<HashMap<Key, Option<Event>>, Error> {
        let mut entries = HashMap::with_capacity(events.len());
        for id in events {
            let (key, event) = self.find(id)?;
            if entries.insert(key, Some(event)).is_some_and(|other| other != Some(event)) {
                return Err(Error::SameKey(*id));
            }
        }
        Ok(entries)
    }

    fn apply(&mut self, base: State, entries: HashMap<Key, Option<Event>>) -> Result<State, Error> {
        let (base, entries) = (self.own(base)?, entries.into_iter().collect());
        let id = self.history.as_mut().map_or(base, |history| history.derive(base, entries));
        Ok(State { room: self.serial, id })
    }

    fn own(&self, state: State) -> Result<StateId, Error> {
        let is_own = state.room == self.serial || state == State::EMPTY;
        is_own.then_some(state.id).ok_or(Error::ForeignState)
    }
}
