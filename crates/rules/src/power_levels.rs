//! Rule 10: the content of `m.room.power_levels`, and who may change what in it.
//!
//! From room version 10, all of the content is validated. Before that only `users` is, so accepted
//! power levels can hold anything else. Synapse fails when it comes to read such a value, and so
//! the event that needs it is rejected with [`Rule::LevelUnreadable`].

use roomstate_event::RoomVersion;

use crate::json::Json;
use crate::names::Symbol;
use crate::{Key, Names, Power, Rule};

/// A level with a name of its own.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Level {
    Ban,
    EventsDefault,
    Invite,
    Kick,
    StateDefault,
    UsersDefault,
    Redact,
}

/// The properties behind [`Level`], in its order.
const NAMED: [&str; 7] =
    ["ban", "events_default", "invite", "kick", "state_default", "users_default", "redact"];

impl Level {
    /// The value where none is given. Synapse uses the same ones in a room with no power levels,
    /// where the specification has a `state_default` of 0.
    pub(crate) fn default_value(self) -> Power {
        match self {
            Level::Ban | Level::Kick | Level::StateDefault | Level::Redact => 50.into(),
            Level::EventsDefault | Level::Invite | Level::UsersDefault => 0.into(),
        }
    }
}

/// The content of power levels that pass validation in their room version.
#[derive(Debug)]
pub(crate) struct PowerLevels {
    named: [Option<Value>; NAMED.len()],
    events: Section,
    notifications: Section,
    users: LevelMap<Key>,
    /// Every value is a level, and every section an object. It is always so from version 10.
    pub is_well_formed: bool,
}

impl PowerLevels {
    pub(crate) fn read(
        content: Json,
        version: RoomVersion,
        names: &mut Names,
    ) -> Result<PowerLevels, Rule> {
        let is_lenient = !version.integer_power_levels();
        // Rule 10.1.
        let named = content.pick(NAMED).map(|value| Some(Value::read(value?, version)));
        let has_named_levels = named.iter().flatten().all(Value::is_level);
        Rule::LevelNotInteger.unless(has_named_levels || is_lenient)?;
        // Rule 10.2.
        let [events, notifications, users] = content.pick(["events", "notifications", "users"]);
        let [events, notifications] =
            [events, notifications].map(|section| Section::read(section, version, names));
        let has_sections = events.is_well_formed() && notifications.is_well_formed();
        Rule::EventLevelsMalformed.unless(has_sections || is_lenient)?;
        // Rule 10.3. Synapse asks no more of a user ID here than the sigil and a colon.
        let user = |id: &str| (id.starts_with('@') && id.contains(':')).then(|| names.user(id));
        let users = LevelMap::read(users.unwrap_or(EMPTY_OBJECT), version, user);
        let users = users.filter(LevelMap::has_only_levels).ok_or(Rule::UserLevelsMalformed)?;
        let is_well_formed = has_named_levels && has_sections;
        Ok(PowerLevels { named, events, notifications, users, is_well_formed })
    }

    /// Roughly how much memory they take beside themselves and their names.
    pub(crate) fn bytes(&self) -> usize {
        let sections = [&self.events, &self.notifications];
        let sections = sections.map(|it| it.by_name.bytes() + size_of_val(it.listed()));
        self.users.bytes()
            + self.named.iter().flatten().map(Value::bytes).chain(sections).sum::<usize>()
    }

    /// To Synapse, null means the default, except in the two defaults for sending.
    pub(crate) fn get(&self, level: Level) -> Result<Power, Rule> {
        match (&self.named[level as usize], level) {
            (Some(Value::Null), Level::EventsDefault | Level::StateDefault) => {
                Err(Rule::LevelUnreadable)
            }
            (None | Some(Value::Null), _) => Ok(level.default_value()),
            (Some(value), _) => value.clone().into_level(),
        }
    }

    pub(crate) fn users(&self) -> impl Iterator<Item = Key> {
        self.users.names.iter().copied()
    }

    pub(crate) fn lists(&self, user: Key) -> bool {
        self.users.get(user).is_some()
    }

    pub(crate) fn of_user(&self, user: Key) -> Result<Power, Rule> {
        self.users.get(user).map_or_else(|| self.get(Level::UsersDefault), Value::into_level)
    }

    pub(crate) fn of_event_type(&self, event_type: Symbol, default: Level) -> Result<Power, Rule> {
        Rule::LevelUnreadable.unless(matches!(self.events.shape, Shape::Object { .. }))?;
        match self.events.by_name.get(event_type) {
            None | Some(Value::Null) => self.get(default),
            Some(value) => value.into_level(),
        }
    }

    /// Rules 10.6 to 10.10: may `sender`, who has `power`, replace these levels with `new`?
    ///
    /// Each rule runs over all entries before the next begins. The entries are in the order of
    /// their interned numbers, which must not decide which rule a rejection names.
    pub(crate) fn check_change(&self, new: &Self, sender: Key, power: Power) -> Result<(), Rule> {
        let is_comparable = |one: &Self, other: &Self| {
            one.named.iter().flatten().all(Value::is_level)
                && one.events.is_comparable_with(&other.events)
                && one.notifications.is_comparable_with(&other.notifications)
        };
        Rule::LevelUnreadable.unless(is_comparable(self, new) && is_comparable(new, self))?;

        let power = Value::Level(power);
        let named = self.named.iter().zip(&new.named).filter(|(old, new)| old != new);
        let mut altered = named.flat_map(|(old, new)| old.iter().chain(new));
        Rule::LevelAboveSender.unless(altered.all(|level| *level <= power))?;

        let by_name_within_power = |one: &Self, other: &Self| {
            let events = one.events.not_in(&other.events);
            let notifications = one.notifications.not_in(&other.notifications);
            events.chain(notifications).all(|level| level <= power)
        };
        Rule::EventLevelWasAboveSender.unless(by_name_within_power(self, new))?;
        Rule::EventLevelAboveSender.unless(by_name_within_power(new, self))?;

        let outranked = |(user, level)| user == sender || level < power;
        Rule::UserLevelNotBelowSender.unless(self.users.not_in(&new.users).all(outranked))?;
        let within_power = |(_, level)| level <= power;
        Rule::UserLevelAboveSender.unless(new.users.not_in(&self.users).all(within_power))
    }
}

const EMPTY_OBJECT: Json = Json("{}");

/// What stands where a level should.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Value {
    Level(Power),
    Null,
    Unreadable,
}

impl Value {
    fn read(value: Json, version: RoomVersion) -> Value {
        let otherwise = if value.0 == "null" { Value::Null } else { Value::Unreadable };
        Power::read(value.0, version).map_or(otherwise, Value::Level)
    }

    fn bytes(&self) -> usize {
        if let Value::Level(level) = self { level.bytes() } else { 0 }
    }

    fn is_level(&self) -> bool {
        matches!(self, Value::Level(_))
    }

    fn into_level(self) -> Result<Power, Rule> {
        if let Value::Level(level) = self { Ok(level) } else { Err(Rule::LevelUnreadable) }
    }
}

/// `events` or `notifications`.
#[derive(Debug)]
struct Section {
    /// Empty unless the section is an object.
    by_name: LevelMap<Symbol>,
    shape: Shape,
}

/// Synapse compares two sections by iterating over both, and indexing each with what it finds.
/// That works on a few values that are no objects.
#[derive(Debug)]
enum Shape {
    Object {
        has_empty_name: bool,
    },
    /// A list whose elements are all positions in it, such as `[]` or `[1, 0]`. Each element then
    /// names the level at that position. The pairs are sorted.
    List(Box<[(i64, i64)]>),
    EmptyString,
    Unreadable,
}

impl Section {
    fn read(section: Option<Json>, version: RoomVersion, names: &mut Names) -> Section {
        let (section, mut has_empty_name) = (section.unwrap_or(EMPTY_OBJECT), false);
        let by_name = LevelMap::read(section, version, |name| {
            has_empty_name |= name.is_empty();
            Some(names.symbol(name))
        });
        let shape = match by_name {
            Some(_) => Shape::Object { has_empty_name },
            None if section.0 == r#""""# => Shape::EmptyString,
            None => levels_by_position(section, version).map_or(Shape::Unreadable, Shape::List),
        };
        Section { by_name: by_name.unwrap_or(LevelMap::from_sorted(Vec::new())), shape }
    }

    fn is_well_formed(&self) -> bool {
        matches!(self.shape, Shape::Object { .. }) && self.by_name.has_only_levels()
    }

    /// Whether Synapse can look up in this section all that either of the two names.
    fn is_comparable_with(&self, other: &Section) -> bool {
        match (&self.shape, &other.shape) {
            (Shape::Unreadable, _) => false,
            (Shape::EmptyString, Shape::Object { has_empty_name }) => !has_empty_name,
            (Shape::EmptyString, Shape::List(levels)) => levels.is_empty(),
            _ => self.by_name.has_only_levels(),
        }
    }

    /// The levels that `other` lacks, or has at another value.
    fn not_in(&self, other: &Section) -> impl Iterator<Item = Value> {
        let listed = self.listed().iter().filter(|it| other.listed().binary_search(it).is_err());
        let named = self.by_name.not_in(&other.by_name).map(|(_, level)| level);
        named.chain(listed.map(|&(_, level)| Value::Level(level.into())))
    }

    fn listed(&self) -> &[(i64, i64)] {
        if let Shape::List(levels) = &self.shape { levels } else { &[] }
    }
}

/// The entries of a [`Shape::List`]. As in Python, a negative position counts from the end.
fn levels_by_position(list: Json, version: RoomVersion) -> Option<Box<[(i64, i64)]>> {
    let number = |element: Json| match element.as_str() {
        Some(_) => None,
        None => Power::read(element.0, version)?.as_i64(),
    };
    let elements = list.elements()?.map(number).collect::<Option<Vec<_>>>()?;
    let entry = |&position: &i64| {
        let from_start = if position < 0 { position + elements.len() as i64 } else { position };
        Some((position, *elements.get(usize::try_from(from_start).ok()?)?))
    };
    let mut entries = elements.iter().map(entry).collect::<Option<Box<[_]>>>()?;
    entries.sort_unstable();
    Some(entries)
}

/// Values by name, sorted. Two columns take 12 bytes an entry, where pairs would take 24.
#[derive(Debug)]
struct LevelMap<Name> {
    names: Box<[Name]>,
    levels: Box<[i64]>,
    /// The values that fit no `i64`, by their position. They have [`RARE`] in `levels`.
    rare: Box<[(usize, Value)]>,
}

const RARE: i64 = i64::MIN;

impl<Name: Copy + Ord> LevelMap<Name> {
    /// `None` if `map` is no object, or if `intern` refuses a name.
    fn read(
        map: Json,
        version: RoomVersion,
        mut intern: impl FnMut(&str) -> Option<Name>,
    ) -> Option<Self> {
        let mut entries = Vec::new();
        for (name, value) in map.members()? {
            entries.push((intern(&name)?, Value::read(value, version)));
        }
        entries.sort_unstable_by_key(|entry| entry.0);
        Some(LevelMap::from_sorted(entries))
    }

    fn from_sorted(entries: Vec<(Name, Value)>) -> Self {
        let names = entries.iter().map(|entry| entry.0).collect();
        let plain = |value: &Value| value.clone().into_level().ok()?.as_i64();
        let levels: Box<_> = entries.iter().map(|entry| plain(&entry.1).unwrap_or(RARE)).collect();
        let values = entries.into_iter().map(|entry| entry.1).enumerate();
        let rare = values.filter(|(position, _)| levels[*position] == RARE).collect();
        LevelMap { names, levels, rare }
    }

    fn bytes(&self) -> usize {
        let digits: usize = self.rare.iter().map(|(_, value)| value.bytes()).sum();
        size_of_val(&*self.names) + size_of_val(&*self.levels) + size_of_val(&*self.rare) + digits
    }

    fn has_only_levels(&self) -> bool {
        self.rare.iter().all(|(_, value)| value.is_level())
    }

    fn get(&self, name: Name) -> Option<Value> {
        self.names.binary_search(&name).ok().map(|position| self.value_at(position))
    }

    #[inline]
    fn value_at(&self, position: usize) -> Value {
        match self.levels[position] {
            RARE => self.rare[self.rare.partition_point(|rare| rare.0 < position)].1.clone(),
            level => Value::Level(level.into()),
        }
    }

    /// The entries that `other` lacks or has at another level, found in one pass over both.
    fn not_in(&self, other: &Self) -> impl Iterator<Item = (Name, Value)> {
        let mut theirs = 0;
        let differs = move |&(ours, name): &(usize, &Name)| {
            theirs += other.names[theirs..].iter().take_while(|other| *other < name).count();
            other.names.get(theirs) != Some(name)
                || self.levels[ours] != other.levels[theirs]
                || (self.levels[ours] == RARE && self.value_at(ours) != other.value_at(theirs))
        };
        self.names.iter().enumerate().filter(differs).map(|(at, name)| (*name, self.value_at(at)))
    }
}
