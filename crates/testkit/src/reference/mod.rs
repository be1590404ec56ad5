//! The plain resolver: slow, and short enough to check by eye.
//!
//! It keeps a whole state map at every event and walks every auth chain, as the specification
//! describes, with Synapse's readings where the two differ. It shares only the authorisation rules
//! with the real resolver, which the tests hold against it.

mod resolution;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use roomstate_event::{EventId, Pdu, RoomVersion};
use roomstate_rules::{AuthEvent, AuthFields, Key, Names, Rule, check, check_auth_events};

/// A room's state: `(type, state_key)` to event ID.
pub type StateMap = BTreeMap<(String, String), EventId>;

/// The right resolver, or one with a deliberate mistake. A comparison that cannot tell a wrong
/// variant from the right one is too weak.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum Variant {
    /// What Synapse does.
    #[default]
    Right,
    /// Leaves the auth difference out of the full conflicted set.
    NoAuthDifference,
    /// Resolves version 12 rooms with algorithm v2 instead of v2.1.
    V2ForV21,
    /// Starts v2.1 from the empty state, but leaves out the conflicted subgraph.
    NoSubgraph,
    /// Breaks ties by the larger event ID.
    SwappedTieBreak,
    /// Breaks ties by the event ID alone, without the timestamp.
    NoTimestamp,
    /// Leaves a state's own events out of its auth chain, as the specification does.
    ExclusiveAuthChain,
    /// Pulls every conflicted ancestor into the power ordering, as the specification does.
    AllPowerAncestors,
    /// Orders power events without regard to their senders' power.
    NoSenderPower,
    /// Orders the other events without regard to the mainline.
    NoMainline,
    /// Merges three or more parents two at a time.
    Pairwise,
    /// Lets the auth difference overwrite unconflicted entries.
    UnconflictedNotRestored,
    /// Checks an event against its `auth_events` only, not against the state before it.
    NoStateCheck,
}

impl Variant {
    /// Every variant but [`Variant::Right`].
    pub fn wrong() -> impl Iterator<Item = Variant> {
        let all = <Variant as clap::ValueEnum>::value_variants();
        all.iter().copied().filter(|&variant| variant != Variant::Right)
    }
}

/// One room, fed ancestors first.
///
/// This is a tool for tests: its methods panic on an event ID that was never inserted.
#[derive(Clone)]
pub struct Reference {
    version: RoomVersion,
    variant: Variant,
    create: Option<EventId>,
    names: Names,
    events: HashMap<EventId, Event>,
}

type State = BTreeMap<Key, EventId>;

#[derive(Clone)]
struct Event {
    auth_fields: AuthFields,
    /// With the create event, also where version 12 only implies it.
    auth_events: Vec<EventId>,
    origin_server_ts: i64,
    verdict: Result<(), Rule>,
    before: Arc<State>,
    after: Arc<State>,
}

impl Reference {
    /// An empty room. The first event inserted is its create event.
    pub fn new(version: RoomVersion, variant: Variant) -> Reference {
        let (names, events) = Default::default();
        Reference { version, variant, create: None, names, events }
    }

    /// A room of these events, which have their ancestors first.
    pub fn of(events: &[Pdu], variant: Variant) -> Reference {
        let mut room = Reference::new(events[0].version(), variant);
        for event in events {
            // The verdict is kept, and a rejection is no failure here.
            let _ = room.insert(event);
        }
        room
    }

    /// Adds an event whose `prev_events` and `auth_events` are all here, and gives its verdict.
    pub fn insert(&mut self, pdu: &Pdu) -> Result<(), Rule> {
        let create = *self.create.get_or_insert(pdu.id());
        let auth_fields = AuthFields::of(pdu, create, &mut self.names);
        let mut auth_events = pdu.auth_events().to_vec();
        if self.version.room_id_is_create_id() && pdu.id() != create {
            auth_events.push(create);
        }

        let before = self.resolve_after(pdu.prev_events());
        let verdict = self.authorise(&auth_fields, &auth_events, &before);
        let mut after = before.clone();
        if let (Ok(()), Some(key)) = (verdict, auth_fields.key()) {
            Arc::make_mut(&mut after).insert(key, pdu.id());
        }

        let origin_server_ts = pdu.origin_server_ts();
        let event = Event { auth_fields, auth_events, origin_server_ts, verdict, before, after };
        self.events.insert(pdu.id(), event);
        verdict
    }

    /// Whether the event was accepted, or which rule rejected it.
    pub fn verdict(&self, id: &EventId) -> Result<(), Rule> {
        self.events[id].verdict
    }

    /// The state before the event.
    pub fn state_before(&self, id: &EventId) -> StateMap {
        self.spelled_out(&self.events[id].before)
    }

    /// The resolution of the states after these events.
    pub fn state_after(&self, ids: &[EventId]) -> StateMap {
        self.spelled_out(&self.resolve_after(ids))
    }

    /// The state after some events, once `tamper` has changed the full conflicted set.
    pub fn tampered_state_after(
        &self,
        ids: &[EventId],
        tamper: impl FnOnce(&mut HashSet<EventId>),
    ) -> StateMap {
        let states: Vec<&State> = ids.iter().map(|id| &*self.events[id].after).collect();
        self.spelled_out(&self.resolve_tampering(&states, tamper))
    }

    /// The resolution of any states, each given by its events.
    pub fn resolve(&self, states: &[Vec<EventId>]) -> StateMap {
        let states: Vec<State> = states.iter().map(|ids| self.state_of(ids)).collect();
        self.spelled_out(&self.resolve_states(&states.iter().collect::<Vec<_>>()))
    }

    fn resolve_after(&self, ids: &[EventId]) -> Arc<State> {
        if let [only] = ids {
            return self.events[only].after.clone();
        }
        let states: Vec<&State> = ids.iter().map(|id| &*self.events[id].after).collect();
        if self.variant == Variant::Pairwise {
            let merged = states.into_iter().cloned().reduce(|a, b| self.resolve_states(&[&a, &b]));
            return Arc::new(merged.unwrap_or_default());
        }
        Arc::new(self.resolve_states(&states))
    }

    fn authorise(
        &self,
        auth_fields: &AuthFields,
        auth_events: &[EventId],
        before: &State,
    ) -> Result<(), Rule> {
        let cited = auth_events.iter().map(|id| &self.events[id]);
        let cited: Vec<AuthEvent> = cited
            .map(|event| AuthEvent {
                key: event.auth_fields.key(),
                accepted: event.verdict.is_ok(),
            })
            .collect();
        check_auth_events(self.version, auth_fields, &cited)?;
        check(self.version, auth_fields, &mut self.reader(&self.state_of(auth_events)))?;
        if self.variant == Variant::NoStateCheck {
            return Ok(());
        }
        check(self.version, auth_fields, &mut self.reader(before))
    }

    fn state_of(&self, ids: &[EventId]) -> State {
        ids.iter().filter_map(|id| Some((self.events[id].auth_fields.key()?, *id))).collect()
    }

    fn reader(&self, state: &State) -> impl FnMut(Key) -> Option<AuthFields> {
        |key| state.get(&key).map(|id| self.events[id].auth_fields.clone())
    }

    fn spelled_out(&self, state: &State) -> StateMap {
        let entry = |(&key, &id)| {
            let (event_type, state_key) = self.names.name(key);
            ((event_type.to_owned(), state_key.to_owned()), id)
        };
        state.iter().map(entry).collect()
    }
}
