//! What a dense merge reads of each event, in 18 bytes.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::{HashMap, HashTable};
use roomstate_rules::{AuthFields, Key, Power, check, sender_power};
use smallvec::SmallVec;

use super::bits::Bits;
use super::event;
use crate::World;
use crate::history::History;

/// The columns, by event number. Only accepted state events have anything in them.
#[derive(Debug)]
pub struct Columns {
    pub citations: Vec<Citations>,
    pub keys: Vec<u32>,
    /// All keys are below this.
    pub key_bound: usize,
    pub codes: Vec<Code>,
    pub power_events: Bits,
    /// In the order of timestamp and ID, which breaks the ties of both of Matrix's orderings.
    pub by_time: Vec<u32>,
    /// The first is empty, and is that of every event that is in no closure.
    pub contexts: Vec<Context>,
    context_ids: HashTable<u32>,
    hasher: RandomState,
    /// The power levels, ancestors first. The first stands for none.
    pub levels: Vec<Levels>,
    pub levels_ids: HashMap<u32, u32>,
    /// Each power that a sender has had, with its number.
    pub powers: BTreeMap<Power, u32>,
    /// A member event of each [class](Code::class). The rules cannot tell it from the others.
    pub models: [Option<AuthFields>; 8],
    create: Option<AuthFields>,
    /// Whether an event that a homeserver has vouched for breaks what the passes rely on.
    pub is_irregular: bool,
}

/// An event's `auth_events`.
#[derive(Clone, Copy, Debug)]
pub struct Citations {
    /// The one with the event's own key, or else the event itself.
    pub own: u32,
    /// The number of its context, below [`Self::FIRST`].
    context: u32,
}

/// What thousands of events have in common, such as all joins under one set of power levels.
#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub struct Context {
    /// The `auth_events` but the one with the event's own key, in the order of their keys.
    pub cited: SmallVec<[u32; 4]>,
    /// The number of the cited power levels in [`Columns::levels`].
    pub levels: u32,
    /// The number of the sender's power in [`Columns::powers`].
    pub power: u32,
}

/// An `m.room.power_levels` event.
#[derive(Debug, Default)]
pub struct Levels {
    /// The number of the power levels that it cites.
    pub parent: u32,
    /// How many there are on its mainline, itself included.
    pub depth: u32,
    /// Whether it passes against its `auth_events`. One that a homeserver vouched for may not.
    pub passes_as_cited: bool,
    is_unreadable: bool,
}

/// | Bits | |
/// |---|---|
/// | 0 to 2 | the event's [class](Self::class) |
/// | 3 to 5 | the class of the event with its key that it cites, or 0 |
/// | 6 to 8 | the join rule that it cites |
/// | 9 | whether it is [solo](AuthFields::is_solo) |
#[derive(Clone, Copy, Debug, Default)]
pub struct Code(pub u16);

impl Code {
    pub const CLASS: u16 = 7;
    pub const OWN_CLASS_SHIFT: u16 = 3;
    pub const JOIN_RULE_SHIFT: u16 = 6;
    pub const SOLO: u16 = 1 << 9;
    /// The class of a state event that gives no membership.
    pub const OTHER: u16 = 7;

    /// 1 to 5 for the memberships, or [`Self::OTHER`]. It is 0 for what can be in no state.
    #[inline(always)]
    pub fn class(self) -> u16 {
        self.0 & Self::CLASS
    }
}

impl Citations {
    const FIRST: u32 = 1 << 31;

    #[inline(always)]
    pub fn context(self) -> usize {
        (self.context & !Self::FIRST) as usize
    }

    /// Whether no older event has its context. A pass from new to old is then done with that.
    #[inline(always)]
    pub fn is_first_in_context(self) -> bool {
        self.context & Self::FIRST != 0
    }
}

impl Default for Columns {
    fn default() -> Self {
        Self {
            citations: Vec::new(),
            keys: Vec::new(),
            key_bound: 0,
            codes: Vec::new(),
            power_events: Bits::default(),
            by_time: Vec::new(),
            contexts: vec![Context::default()],
            context_ids: HashTable::new(),
            hasher: RandomState::default(),
            levels: vec![Levels::default()],
            levels_ids: HashMap::new(),
            powers: BTreeMap::new(),
            models: Default::default(),
            create: None,
            is_irregular: false,
        }
    }
}

impl Columns {
    /// How many events have been taken in.
    pub fn len(&self) -> usize {
        self.keys.len()
    }

    /// Roughly how much memory they take.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.citations[..])
            + size_of_val(&self.keys[..])
            + size_of_val(&self.codes[..])
            + size_of_val(&self.by_time[..])
            + size_of_val(&self.contexts[..])
    }

    /// Takes in the history's events below `end`.
    pub fn extend(&mut self, history: &History, end: usize) {
        if end <= self.len() {
            return;
        }
        // Doubling would waste tens of megabytes in a large room.
        if self.keys.capacity() < end {
            let more = history.len() + history.len() / 16 - self.len();
            self.citations.reserve_exact(more);
            self.keys.reserve_exact(more);
            self.codes.reserve_exact(more);
            self.by_time.reserve_exact(more);
        }
        self.power_events.resize(end);
        let mut new = Vec::with_capacity(end - self.len());
        for number in self.len() as u32..end as u32 {
            let key = history.key_at(event(number));
            let (citations, key, code) = match key {
                Some(key) if history.verdict(event(number)).is_ok() => {
                    new.push((history.timestamp_of(event(number)), number));
                    self.describe(history, number, key)
                }
                _ => (Citations { own: number, context: 0 }, 0, Code::default()),
            };
            self.citations.push(citations);
            self.keys.push(key);
            self.key_bound = self.key_bound.max(key as usize + 1);
            self.codes.push(code);
        }
        self.insert_by_time(history, new);
    }

    /// The `auth_events` of an event.
    #[inline]
    pub fn cited_by(&self, number: u32) -> impl Iterator<Item = u32> + Clone {
        let citations = self.citations[number as usize];
        let others = self.contexts[citations.context()].cited.iter().copied();
        Some(citations.own).filter(|&own| own != number).into_iter().chain(others)
    }

    fn describe(&mut self, history: &History, number: u32, key: Key) -> (Citations, u32, Code) {
        let fields = history.auth_fields_at(event(number));
        let auth = history.auth_of(event(number)).iter().map(|it| it.index() as u32);
        let mut cited: SmallVec<[u32; 4]> = SmallVec::new();
        let mut own = None;
        for it in auth {
            self.is_irregular |= self.codes[it as usize].class() == 0;
            match self.keys[it as usize] == key.index() as u32 && own.is_none() {
                true => own = Some(it),
                false => cited.push(it),
            }
        }
        cited.sort_by_key(|&it| self.keys[it as usize]);
        let find = |key: Key| {
            let has_key = |it: &u32| self.keys[*it as usize] == key.index() as u32;
            own.into_iter().chain(cited.iter().copied()).find(has_key)
        };
        let mut read = |key| find(key).map(|it| history.auth_fields_at(event(it)));

        let levels = find(Key::POWER_LEVELS).and_then(|it| self.levels_ids.get(&it));
        let levels = levels.copied().unwrap_or(0);
        let class = fields.membership().map_or(Code::OTHER, |it| it as u16 + 1);
        let is_solo = self.create.as_ref().is_some_and(|create| fields.is_solo(create))
            && find(Key::CREATE).is_some()
            && !self.levels[levels as usize].is_unreadable;
        let join_rule = AuthFields::join_rule_number(read(Key::JOIN_RULES).as_ref());
        let code = class
            | own.map_or(0, |it| self.codes[it as usize].class()) << Code::OWN_CLASS_SHIFT
            | u16::from(join_rule) << Code::JOIN_RULE_SHIFT
            | if is_solo { Code::SOLO } else { 0 };
        let (power, next) = (sender_power(history.version, &fields, &mut read), self.powers.len());
        let power = *self.powers.entry(power).or_insert(next as u32);

        if key == Key::POWER_LEVELS {
            self.levels_ids.insert(number, self.levels.len() as u32);
            self.levels.push(Levels {
                parent: levels,
                depth: self.levels[levels as usize].depth + 1,
                passes_as_cited: check(history.version, &fields, &mut read).is_ok(),
                is_unreadable: fields.has_unreadable_levels(),
            });
        }
        self.power_events.insert_if(number, fields.is_power_event());
        if key == Key::CREATE {
            self.is_irregular |= self.create.replace(fields).is_some();
        } else if class != Code::OTHER && !fields.redeems_invite() {
            self.models[usize::from(class)].get_or_insert(fields);
        }
        let context = self.intern(Context { cited, levels, power });
        (Citations { own: own.unwrap_or(number), context }, key.index() as u32, Code(code))
    }

    fn intern(&mut self, context: Context) -> u32 {
        let Self { contexts, context_ids, hasher, .. } = self;
        let hash = hasher.hash_one(&context);
        if let Some(&known) = context_ids.find(hash, |&id| contexts[id as usize] == context) {
            return known;
        }
        let id = contexts.len() as u32;
        contexts.push(context);
        context_ids.insert_unique(hash, id, |&id| hasher.hash_one(&contexts[id as usize]));
        id | Citations::FIRST
    }

    /// Merges from the end, so that no event moves twice however many new ones are backdated.
    fn insert_by_time(&mut self, history: &History, mut new: Vec<(i64, u32)>) {
        new.sort_by(|&a, &b| compare_times(history, a, b));
        let order = &mut self.by_time;
        let mut end = order.len();
        order.resize(end + new.len(), 0);
        for (earlier, &timed) in new.iter().enumerate().rev() {
            let is_before = |&old: &u32| {
                compare_times(history, (history.timestamp_of(event(old)), old), timed).is_lt()
            };
            let mut reach = 1;
            while reach <= end && !is_before(&order[end - reach]) {
                reach *= 2;
            }
            let start = end.saturating_sub(reach - 1);
            let place = start + order[start..end - reach / 2].partition_point(is_before);
            order.copy_within(place..end, place + earlier + 1);
            order[place + earlier] = timed.1;
            end = place;
        }
    }
}

/// Orders events, each given with its timestamp, by that and then by ID.
#[inline]
pub fn compare_times(history: &History, a: (i64, u32), b: (i64, u32)) -> Ordering {
    let id = |number| history.id(event(number));
    a.0.cmp(&b.0).then_with(|| id(a.1).cmp(&id(b.1)))
}
