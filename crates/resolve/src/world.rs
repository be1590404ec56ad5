//! What the step function reads.

use std::num::NonZeroU32;

use roomstate_event::{EventId, RoomVersion};
use roomstate_rules::{AuthFields, Key};
use smallvec::SmallVec;

/// An event, as numbered by one [`World`]. Results never depend on the numbering.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Event(NonZeroU32);

/// A few events.
pub type Events = SmallVec<[Event; 4]>;

/// What is derived from an accepted state event's auth chain, so that nobody has to walk it.
/// Other events are in no auth chain, and have the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Facts {
    /// The length of the longest path of `auth_events` down from it.
    pub height: u32,
    /// The power levels among its `auth_events`.
    pub power_levels: Option<Event>,
    /// For power levels: how many there are on their mainline, these included.
    pub depth: u32,
    /// For power levels other than the first: a shortcut down their mainline.
    pub skip: Option<Event>,
}

/// Events and states that can be read, and states that can be made.
///
/// A state comes with its *closure*: the events in it or in its auth chain, each with a count
/// that is 1 for being in the state plus 1 for every member of the closure that cites it.
pub trait World {
    /// Names a state. Equal names mean equal states.
    type State: Copy + Eq;
    /// Why something could not be read.
    type Error;

    /// Whether every event has a greater number than its `auth_events`. That shortens the walk for
    /// the conflicted subgraph, and changes no result.
    const NUMBERS_ANCESTORS_FIRST: bool = false;

    /// The room's version.
    fn version(&self) -> RoomVersion;

    /// An event's ID.
    fn id(&self, event: Event) -> EventId;

    /// What the rules need of an event.
    fn auth_fields(&mut self, event: Event) -> Result<AuthFields, Self::Error>;

    /// An event's `origin_server_ts`.
    fn timestamp(&mut self, event: Event) -> Result<i64, Self::Error>;

    /// An event's type and state key, if it is a state event.
    fn key(&mut self, event: Event) -> Result<Option<Key>, Self::Error>;

    /// An event's `auth_events`. In room version 12 they end with the create event.
    fn auth_events(&mut self, event: Event) -> Result<Events, Self::Error>;

    /// Whether an event is accepted.
    fn is_accepted(&mut self, event: Event) -> Result<bool, Self::Error>;

    /// The facts that are derived from an event.
    fn facts(&mut self, event: Event) -> Result<Facts, Self::Error>;

    /// The [resolution](crate::resolve) of the states after `events`.
    fn state_after(&mut self, events: &[Event]) -> Result<Self::State, Self::Error>;

    /// Says that `event` is about to be read, and is most likely in the closure of `state`.
    fn expect_in(&mut self, _state: Self::State, _event: Event) {}

    /// Says that `events` are about to be read, and with `cited` the keys of their `auth_events`
    /// too.
    fn expect(&self, _events: impl Iterator<Item = Event> + Clone, _cited: bool) {}

    /// False only if the auth chain of `event` holds no event of another key for which
    /// [`may_underlie_settings`](Self::may_underlie_settings) has been false in this merge.
    ///
    /// The two shorten the walk for the conflicted subgraph, and change no result.
    fn may_involve_others(&self, event: Event) -> bool;

    /// False only if `event` is no *setting* (create, power levels, join rules), and in the auth
    /// chain of none in the state's closure.
    fn may_underlie_settings(
        &mut self,
        state: Self::State,
        event: Event,
    ) -> Result<bool, Self::Error>;

    /// The state's entry for `key`.
    fn entry(&mut self, state: Self::State, key: Key) -> Result<Option<Event>, Self::Error>;

    /// The count of `event` in the state's closure, which is 0 outside it.
    fn count(&mut self, state: Self::State, event: Event) -> Result<u32, Self::Error>;

    /// Every key at which two states differ, with the entry on each side.
    fn differing_entries(&mut self, states: [Self::State; 2]) -> Result<Entries, Self::Error>;

    /// Every event whose count differs between two closures, with the count on each side.
    fn differing_counts(&mut self, states: [Self::State; 2]) -> Result<Counts, Self::Error>;

    /// `state` with some entries changed from their first to their second value, and some counts
    /// set. Both lists are in order. Only [`apply`](crate::apply) calls this.
    fn derive(
        &mut self,
        state: Self::State,
        entries: &[(Key, [Option<Event>; 2])],
        counts: &[(Event, u32)],
    ) -> Result<Self::State, Self::Error>;
}

type Entries = Vec<(Key, [Option<Event>; 2])>;
type Counts = Vec<(Event, [u32; 2])>;

impl Event {
    /// The event numbered `index`, from 0 up.
    pub fn from_index(index: usize) -> Self {
        Self(NonZeroU32::MIN.saturating_add(index as u32))
    }

    /// The event's number.
    pub fn index(self) -> usize {
        self.0.get() as usize - 1
    }

    /// The event or its absence as one number, with 0 for absence.
    pub fn encode(event: Option<Self>) -> u32 {
        event.map_or(0, |event| event.0.get())
    }

    /// The inverse of [`Self::encode`].
    pub fn decode(number: u32) -> Option<Self> {
        NonZeroU32::new(number).map(Self)
    }
}

/// How many events a world is told to [expect](World::expect) at a time.
pub(crate) const EXPECTED: usize = 128;

/// The one among `events` that has `key`.
pub(crate) fn find<W: World>(
    world: &mut W,
    events: &[Event],
    key: Key,
) -> Result<Option<Event>, W::Error> {
    for &event in events {
        if world.key(event)? == Some(key) {
            return Ok(Some(event));
        }
    }
    Ok(None)
}

/// Runs one of the rules, which cannot fail to read, on a world that can.
pub(crate) fn consult<W: World, T>(
    world: &mut W,
    mut lookup: impl FnMut(&mut W, Key) -> Result<Option<Event>, W::Error>,
    rule: impl FnOnce(&mut dyn FnMut(Key) -> Option<AuthFields>) -> T,
) -> Result<T, W::Error> {
    let mut failure = None;
    let outcome = rule(&mut |key| {
        let auth_fields =
            lookup(world, key).and_then(|e| e.map(|e| world.auth_fields(e)).transpose());
        auth_fields.unwrap_or_else(|error| {
            failure.get_or_insert(error);
            None
        })
    });
    failure.map_or(Ok(outcome), Err)
}
