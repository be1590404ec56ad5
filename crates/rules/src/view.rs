//! The questions that the rules ask of the state.

use roomstate_event::RoomVersion;

use crate::auth_fields::{JoinRule, Kind};
use crate::power_levels::{Level, PowerLevels};
use crate::{AuthFields, Key, Membership, Power, Rule};

/// The creator's power before version 12, until there are power levels.
const FOUNDING_POWER: i64 = 100;

/// The accepted events that an event is checked against.
///
/// One check reads a key at most once, only among [`AuthFields::auth_keys`], and only when the
/// verdict may turn on it: whoever proves the verdict has to prove each read. Of a user's entry it
/// reads the membership alone.
pub trait AuthState {
    /// The event at `key`, if there is one.
    fn get(&mut self, key: Key) -> Option<AuthFields>;
}

impl<F: FnMut(Key) -> Option<AuthFields>> AuthState for F {
    #[inline]
    fn get(&mut self, key: Key) -> Option<AuthFields> {
        self(key)
    }
}

/// The state, in the terms of the rules.
pub(crate) struct RoomView<'a, S> {
    pub version: RoomVersion,
    pub create: AuthFields,
    pub state: &'a mut S,
    /// The state's power levels, once they have been read.
    power_levels: Option<Option<AuthFields>>,
}

impl<'a, S: AuthState> RoomView<'a, S> {
    /// `None` if the state has no create event.
    pub(crate) fn new(version: RoomVersion, state: &'a mut S) -> Option<Self> {
        Some(RoomView { version, create: state.get(Key::CREATE)?, state, power_levels: None })
    }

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
        JoinRule::of(self.state.get(Key::JOIN_RULES).as_ref())
    }

    pub(crate) fn powers(&mut self) -> Powers {
        let event =
            self.power_levels.get_or_insert_with(|| self.state.get(Key::POWER_LEVELS)).clone();
        Powers { version: self.version, create: self.create.clone(), event }
    }
}

/// Who has what power: the power levels if there are any, the defaults, and the creators.
pub(crate) struct Powers {
    version: RoomVersion,
    pub create: AuthFields,
    event: Option<AuthFields>,
}

impl Powers {
    pub(crate) fn of(&self, user: Key) -> Result<Power, Rule> {
        let is_creator = self.create.create().is_some_and(|create| create.is_creator(user));
        match self.levels() {
            _ if is_creator && self.version.privileged_creators() => Ok(Power::CREATOR),
            Some(levels) => levels.of_user(user),
            None if is_creator => Ok(FOUNDING_POWER.into()),
            None => Ok(0.into()),
        }
    }

    pub(crate) fn level(&self, level: Level) -> Result<Power, Rule> {
        self.levels().map_or(Ok(level.default_value()), |levels| levels.get(level))
    }

    pub(crate) fn required_to_send(&self, event: &AuthFields) -> Result<Power, Rule> {
        let default =
            if event.key().is_some() { Level::StateDefault } else { Level::EventsDefault };
        match self.levels() {
            Some(levels) => levels.of_event_type(event.facts().event_type, default),
            None => Ok(default.default_value()),
        }
    }

    pub(crate) fn levels(&self) -> Option<&PowerLevels> {
        self.event.as_ref()?.power_levels()
    }
}
