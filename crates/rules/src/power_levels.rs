//! Rule 10: the content of `m.room.power_levels`, and who may change what in it.

use crate::json::Json;
use crate::names::Symbol;
use crate::{Key, Names, Rule};

/// A level with a name of its own.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Level {
    Ban,
    EventsDefault,
    Invite,
    Kick,
    StateDefault,
    UsersDefault,
}

/// The properties behind [`Level`], in its order, and `redact`, which only rule 10 looks at.
const NAMED: [&str; 7] =
    ["ban", "events_default", "invite", "kick", "state_default", "users_default", "redact"];

impl Level {
    /// The value where none is given. Synapse uses the same ones in a room with no power levels,
    /// where the specification has a `state_default` of 0.
    pub(crate) fn default_value(self) -> i64 {
        match self {
            Level::Ban | Level::Kick | Level::StateDefault => 50,
            Level::EventsDefault | Level::Invite | Level::UsersDefault => 0,
        }
    }
}

/// Well-formed power levels.
#[derive(Debug)]
pub(crate) struct PowerLevels {
    named: [Option<i64>; NAMED.len()],
    pub events: LevelMap<Symbol>,
    notifications: LevelMap<Symbol>,
    pub users: LevelMap<Key>,
}

impl PowerLevels {
    pub(crate) fn read(content: Json, names: &mut Names) -> Result<PowerLevels, Rule> {
        // Rule 10.1.
        let mut named = [None; NAMED.len()];
        for (level, value) in named.iter_mut().zip(content.pick(NAMED)) {
            *level = value.map(|value| value.as_int().ok_or(Rule::LevelNotInteger)).transpose()?;
        }
        // Rule 10.2.
        let [events, notifications, users] = content.pick(["events", "notifications", "users"]);
        let mut read_by_name = |map| {
            LevelMap::read(map, |name| Some(names.symbol(name))).ok_or(Rule::EventLevelsMalformed)
        };
        let (events, notifications) = (read_by_name(events)?, read_by_name(notifications)?);
        // Rule 10.3. Synapse asks no more of a user ID here than the sigil and a colon.
        let user = |id: &str| (id.starts_with('@') && id.contains(':')).then(|| names.user(id));
        let users = LevelMap::read(users, user).ok_or(Rule::UserLevelsMalformed)?;
        Ok(PowerLevels { named, events, notifications, users })
    }

    pub(crate) fn get(&self, level: Level) -> i64 {
        self.named[level as usize].unwrap_or(level.default_value())
    }

    /// Rules 10.6 to 10.10: may `sender`, who has `power`, replace these levels with `new`?
    ///
    /// Each rule runs over all entries before the next begins. The entries are in the order of
    /// their interned numbers, which must not decide which rule a rejection names.
    pub(crate) fn check_change(&self, new: &Self, sender: Key, power: i64) -> Result<(), Rule> {
        let named = self.named.iter().zip(&new.named).filter(|(old, new)| old != new);
        let mut altered = named.flat_map(|(old, new)| old.iter().chain(new));
        Rule::LevelAboveSender.unless(altered.all(|&level| level <= power))?;

        let by_name_within_power = |one: &Self, other: &Self| {
            let events = one.events.not_in(&other.events);
            let notifications = one.notifications.not_in(&other.notifications);
            events.chain(notifications).all(|(_, level)| level <= power)
        };
        Rule::EventLevelWasAboveSender.unless(by_name_within_power(self, new))?;
        Rule::EventLevelAboveSender.unless(by_name_within_power(new, self))?;

        let outranked = |(user, level)| user == sender || level < power;
        Rule::UserLevelNotBelowSender.unless(self.users.not_in(&new.users).all(outranked))?;
        let within_power = |(_, level)| level <= power;
        Rule::UserLevelAboveSender.unless(new.users.not_in(&self.users).all(within_power))
    }
}

/// Levels by name, sorted. Two columns take 12 bytes an entry, where pairs would take 16.
#[derive(Debug)]
pub(crate) struct LevelMap<Name> {
    names: Box<[Name]>,
    levels: Box<[i64]>,
}

impl<Name: Copy + Ord> LevelMap<Name> {
    fn read(map: Option<Json>, mut intern: impl FnMut(&str) -> Option<Name>) -> Option<Self> {
        let mut entries = Vec::new();
        if let Some(map) = map {
            for (name, level) in map.members()? {
                entries.push((intern(&name)?, level.as_int()?));
            }
        }
        entries.sort_unstable();
        let names = entries.iter().map(|entry| entry.0).collect();
        Some(LevelMap { names, levels: entries.iter().map(|entry| entry.1).collect() })
    }

    pub(crate) fn get(&self, name: Name) -> Option<i64> {
        self.names.binary_search(&name).ok().map(|at| self.levels[at])
    }

    /// The entries that `other` lacks or has at another level, found in one pass over both.
    fn not_in(&self, other: &Self) -> impl Iterator<Item = (Name, i64)> {
        let mut others = other.entries().peekable();
        self.entries().filter(move |entry| {
            while others.next_if(|other| other.0 < entry.0).is_some() {}
            others.peek() != Some(entry)
        })
    }

    fn entries(&self) -> impl Iterator<Item = (Name, i64)> {
        self.names.iter().copied().zip(self.levels.iter().copied())
    }
}
