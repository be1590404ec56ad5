//! The step function: from an event and its parents to its verdict.

use roomstate_event::{EventId, Pdu, RoomVersion};
use roomstate_rules::{AuthEvent, AuthFields, Key, Rule, check, check_auth_events};
use smallvec::SmallVec;

use crate::tracer::{Read, Tracer};
use crate::world::{consult, find};
use crate::{Event, Events, Facts, World, mainline};

/// Accepted, or the rule that rejects.
pub type Verdict = Result<(), Rule>;

/// An event's parents.
#[derive(Clone, Debug, Default)]
pub struct Edges {
    /// Its `prev_events`, as written.
    pub prev: Events,
    /// Its `auth_events`, as written. In room version 12, the implied create event follows.
    pub auth: Events,
}

/// What a step finds.
#[derive(Clone, Copy, Debug)]
pub struct Outcome<State> {
    /// The state before the event.
    pub before: State,
    /// Whether the event is accepted.
    pub verdict: Verdict,
    /// The event's derived facts.
    pub facts: Facts,
}

/// Works out the state before an event, and judges the event by its `auth_events` and that state.
pub fn step<W: World>(
    world: &mut W,
    event: &AuthFields,
    edges: &Edges,
) -> Result<Outcome<W::State>, W::Error> {
    let before = world.state_after(&edges.prev)?;
    edges.auth.iter().for_each(|&auth| world.expect_in(before, auth));
    let verdict = verdict(world, event, &edges.auth, Some(before), &mut ())?;
    let facts = derive_facts(world, event, verdict, &edges.auth)?;
    Ok(Outcome { before, verdict, facts })
}

impl Edges {
    /// Numbers the parents of `pdu`, in the room that `create` began.
    pub fn of<E>(
        pdu: &Pdu,
        create: EventId,
        mut number: impl FnMut(&EventId) -> Result<Event, E>,
    ) -> Result<Self, E> {
        let prev = pdu.prev_events().iter().map(&mut number).collect::<Result<_, _>>()?;
        Ok(Self { prev, auth: Self::auth_of(pdu, create, number)? })
    }

    /// The numbers of an event's `auth_events` alone.
    pub fn auth_of<E>(
        pdu: &Pdu,
        create: EventId,
        number: impl FnMut(&EventId) -> Result<Event, E>,
    ) -> Result<Events, E> {
        let implied =
            (pdu.version().room_id_is_create_id() && pdu.id() != create).then_some(&create);
        pdu.auth_events().iter().chain(implied).map(number).collect()
    }

    /// The `auth_events` as the event has them, without the implied one.
    pub fn written_auth(&self, version: RoomVersion) -> &[Event] {
        &self.auth[..self.auth.len().saturating_sub(version.room_id_is_create_id().into())]
    }

    /// Parents of both kinds.
    pub fn iter(&self) -> impl Iterator<Item = Event> {
        self.prev.iter().chain(&self.auth).copied()
    }
}

/// Judges an event by which events it cites, then against those, then against the state before it
/// if it has one.
pub(crate) fn verdict<W: World>(
    world: &mut W,
    event: &AuthFields,
    auth: &[Event],
    before: Option<W::State>,
    tracer: &mut impl Tracer,
) -> Result<Verdict, W::Error> {
    let mut cited = SmallVec::<[AuthEvent; 6]>::new();
    for &event in auth {
        cited.push(AuthEvent { key: world.key(event)?, accepted: world.is_accepted(event)? });
    }
    let mut verdict = check_auth_events(world.version(), event, &cited);
    tracer.decided(verdict);
    if verdict.is_ok() {
        verdict = judge(world, event, tracer, |world, key| {
            Ok(Read { key, entry: find(world, auth, key)?, in_auth_events: true })
        })?;
    }
    if let (Ok(()), Some(before)) = (verdict, before) {
        verdict = verdict_in_state(world, event, before, tracer)?;
    }
    Ok(verdict)
}

/// The last part of a [`verdict`], for an event that has passed the others.
pub(crate) fn verdict_in_state<W: World>(
    world: &mut W,
    event: &AuthFields,
    before: W::State,
    tracer: &mut impl Tracer,
) -> Result<Verdict, W::Error> {
    judge(world, event, tracer, |world, key| {
        Ok(Read { key, entry: world.entry(before, key)?, in_auth_events: false })
    })
}

/// Checks the rules that depend on state, reading the state through `lookup`.
pub(crate) fn judge<W: World>(
    world: &mut W,
    event: &AuthFields,
    tracer: &mut impl Tracer,
    mut lookup: impl FnMut(&mut W, Key) -> Result<Read, W::Error>,
) -> Result<Verdict, W::Error> {
    let version = world.version();
    let lookup = |world: &mut W, key| {
        let read = lookup(world, key)?;
        tracer.read(read);
        Ok(read.entry)
    };
    let verdict = consult(world, lookup, |mut state| check(version, event, &mut state))?;
    tracer.decided(verdict);
    Ok(verdict)
}

pub(crate) fn derive_facts<W: World>(
    world: &mut W,
    event: &AuthFields,
    verdict: Verdict,
    auth: &[Event],
) -> Result<Facts, W::Error> {
    let (Some(key), Ok(())) = (event.key(), verdict) else { return Ok(Facts::default()) };
    let power_levels = find(world, auth, Key::POWER_LEVELS)?;
    let mut facts = Facts { power_levels, ..Facts::default() };
    for &event in auth {
        facts.height = facts.height.max(world.facts(event)?.height.saturating_add(1));
    }
    if key == Key::POWER_LEVELS {
        (facts.depth, facts.skip) = mainline::extend(world, power_levels)?;
    }
    Ok(facts)
}
