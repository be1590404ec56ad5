//! The questions that the rules ask of the state.

use roomstate_event::RoomVersion;

use crate::auth_fields::{JoinRule, Kind};
use crate::power_levels::{Level, PowerLevels};
use crate::{AuthFields, Key, Membership};

/// The "infinite" power of a version 12 creator: one more than canonical JSON can write.
const CREATOR_POWER: i64 = 1 << 53;

/// The creator's power in an earlier version, until there are power levels.
const FOUNDING_POWER: i64 = 100;

/// The accepted events that an event is checked against.
///
/// One check reads a key at most once, only among [`AuthFields::auth_keys`], and only when the
/// verdict may turn on it: whoever proves the verdict has to prove each read.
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
    pub create: AuthFields,
    event: Option<AuthFields>,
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

    pub(crate) fn required_to_send(&self, event: &AuthFields) -> i64 {
        let default =
            if event.key().is_some() { Level::StateDefault } else { Level::EventsDefault };
        let by_type = self.levels().and_then(|levels| levels.events.get(event.facts().event_type));
        by_type.unwrap_or(self.level(default))
    }

    pub(crate) fn levels(&self) -> Option<&PowerLevels> {
        self.event.as_ref()?.power_levels()
    }
}
