//! The rules from the top, and the questions that they ask of the state.

use roomstate_event::RoomVersion;

use crate::gist::{JoinRule, Kind};
use crate::names::Symbol;
use crate::power_levels::{Level, PowerLevels};
use crate::{Gist, Key, Membership, Rule, member};

/// The "infinite" power of a version 12 creator: one more than canonical JSON can write.
const CREATOR_POWER: i64 = 1 << 53;

/// The creator's power in an earlier version, until there are power levels.
const FOUNDING_POWER: i64 = 100;

/// The accepted events that an event is checked against.
///
/// One check reads a key at most once, only among [`Gist::auth_keys`], and only when the verdict
/// may turn on it: whoever proves the verdict has to prove each read.
pub trait AuthState {
    /// The event at `key`, if there is one.
    fn get(&mut self, key: Key) -> Option<Gist>;
}

impl<F: FnMut(Key) -> Option<Gist>> AuthState for F {
    #[inline]
    fn get(&mut self, key: Key) -> Option<Gist> {
        self(key)
    }
}

/// One of an event's `auth_events`.
#[derive(Clone, Copy, Debug)]
pub struct AuthEvent {
    /// Its state entry; `None` if it is no state event.
    pub key: Option<Key>,
    /// Whether it passed the rules itself.
    pub accepted: bool,
}

/// The rules that no state has a say in: 1 to 3, and those on the shape of the content.
///
/// In version 12, where the room ID implies the create event, the caller appends it to `auth`.
pub fn check_auth_events(
    version: RoomVersion,
    event: &Gist,
    auth: &[AuthEvent],
) -> Result<(), Rule> {
    match event.facts().kind {
        Kind::Flawed(rule) => return Err(rule),
        Kind::Create { .. } => return Ok(()),
        _ => {}
    }
    // Rule 2.
    if version.room_id_is_create_id() {
        Rule::NoCreateEvent.unless(auth.last().is_some_and(|create| create.accepted))?;
    }
    // Rule 3.1.
    let mut entries = auth.iter().enumerate().filter(|(_, cited)| cited.key.is_some());
    let repeated = entries.any(|(at, cited)| auth[..at].iter().any(|other| other.key == cited.key));
    Rule::DuplicateAuthEvent.unless(!repeated)?;
    // Rule 3.2.
    let selection = event.auth_keys();
    let selected = |cited: &AuthEvent| cited.key.is_some_and(|key| selection.contains(&key));
    Rule::UnexpectedAuthEvent.unless(auth.iter().all(selected))?;
    // Rule 3.3.
    Rule::RejectedAuthEvent.unless(auth.iter().all(|cited| cited.accepted))?;
    // Rule 2.4 of versions 10 and 11.
    Rule::NoCreateEvent.unless(auth.iter().any(|cited| cited.key == Some(Key::CREATE)))
}

/// The rules that depend on the state: 4 and onwards.
pub fn check(version: RoomVersion, event: &Gist, state: &mut impl AuthState) -> Result<(), Rule> {
    let facts = event.facts();
    match facts.kind {
        Kind::Flawed(rule) => return Err(rule),
        Kind::Create { .. } => return Ok(()),
        _ => {}
    }
    let create = state.get(Key::CREATE).ok_or(Rule::NoCreateEvent)?;
    let mut room = RoomView { version, create, state };

    // Rule 4.
    Rule::NotFederated.unless(room.federates() || facts.server == room.create.facts().server)?;
    // Rule 5.
    if let Kind::Member(change) = facts.kind {
        return member::check(event, change, &mut room);
    }
    // Rule 6.
    Rule::SenderNotJoined.unless(room.is_joined(facts.sender))?;

    let powers = room.powers();
    let power = powers.of(facts.sender);
    // Rule 7.
    if facts.event_type == Symbol::THIRD_PARTY_INVITE {
        return Rule::ThirdPartyPower.unless(power >= powers.level(Level::Invite));
    }
    // Rule 8. Rule 9 needs no state, and was applied when the event was read.
    Rule::SendPower.unless(power >= powers.required_to_send(event))?;

    let Some(new) = event.power_levels() else { return Ok(()) };
    // Rule 10.4.
    if let Some(create) = powers.create.create().filter(|_| version.privileged_creators()) {
        Rule::LevelsListCreator.unless(create.creators().all(|c| new.users.get(c).is_none()))?;
    }
    // Rule 10.5. Levels under another state key govern nothing, and have no predecessor to Synapse.
    match powers.levels() {
        Some(old) if facts.key == Some(Key::POWER_LEVELS) => {
            old.check_change(new, facts.sender, power)
        }
        _ => Ok(()),
    }
}

/// The power level of the event's sender according to `auth`, its own `auth_events`. This leads
/// the reverse topological power ordering.
pub fn sender_power(version: RoomVersion, event: &Gist, auth: &mut impl AuthState) -> i64 {
    // Only the create event itself has none to cite.
    let Some(create) = auth.get(Key::CREATE) else { return 0 };
    RoomView { version, create, state: auth }.powers().of(event.sender())
}

/// The state, in the terms of the rules.
pub(crate) struct RoomView<'a, S> {
    version: RoomVersion,
    create: Gist,
    pub state: &'a mut S,
}

impl<S: AuthState> RoomView<'_, S> {
    pub(crate) fn federates(&self) -> bool {
        matches!(self.create.facts().kind, Kind::Create { federates: true })
    }

    pub(crate) fn creator(&self) -> Option<Key> {
        self.create.create()?.creator
    }

    pub(crate) fn membership(&mut self, user: Key) -> Option<Membership> {
        self.state.get(user)?.membership()
    }

    pub(crate) fn is_joined(&mut self, user: Key) -> bool {
        self.membership(user) == Some(Membership::Join)
    }

    pub(crate) fn join_rule(&mut self) -> JoinRule {
        match self.state.get(Key::JOIN_RULES).map(|event| event.facts().kind) {
            Some(Kind::JoinRules(rule)) => rule,
            _ => JoinRule::DEFAULT,
        }
    }

    pub(crate) fn powers(&mut self) -> Powers {
        let event = self.state.get(Key::POWER_LEVELS);
        Powers { version: self.version, create: self.create.clone(), event }
    }
}

/// Who has what power: the power levels if there are any, the defaults, and the creators.
pub(crate) struct Powers {
    version: RoomVersion,
    create: Gist,
    event: Option<Gist>,
}

impl Powers {
    pub(crate) fn of(&self, user: Key) -> i64 {
        let is_creator = self.create.create().is_some_and(|create| create.is_creator(user));
        match self.levels() {
            _ if is_creator && self.version.privileged_creators() => CREATOR_POWER,
            Some(levels) => levels.users.get(user).unwrap_or(levels.get(Level::UsersDefault)),
            None if is_creator => FOUNDING_POWER,
            None => 0,
        }
    }

    pub(crate) fn level(&self, level: Level) -> i64 {
        self.levels().map_or(level.default_value(), |levels| levels.get(level))
    }

    fn required_to_send(&self, event: &Gist) -> i64 {
        let default =
            if event.key().is_some() { Level::StateDefault } else { Level::EventsDefault };
        let by_type = self.levels().and_then(|levels| levels.events.get(event.facts().event_type));
        by_type.unwrap_or(self.level(default))
    }

    fn levels(&self) -> Option<&PowerLevels> {
        self.event.as_ref()?.power_levels()
    }
}
