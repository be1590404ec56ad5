//! What a dense merge reads of each event, in 18 bytes.

mod indexing;

use std::cmp::Ordering;
use std::collections::BTreeMap;

use hashbrown::HashMap;
use roomstate_rules::{AuthFields, Power};
use smallvec::SmallVec;

use self::indexing::Indexer;
use super::bits::Bits;
use super::event;
use crate::World;
use crate::history::History;

/// The columns, by event number. Only accepted state events have anything in them.
#[derive(Clone, Debug, Default)]
pub struct Columns {
    pub citations: Vec<Citations>,
    pub keys: Vec<u32>,
    /// All keys are below this.
    pub key_bound: usize,
    pub codes: Vec<Code>,
    pub power_events: Bits,
    /// In the order of their events.
    pub dependencies: Vec<Dependency>,
    /// In the order of timestamp and ID, which breaks the ties of both of Matrix's orderings.
    pub by_time: Vec<u32>,
    /// The first is empty, and is that of every event that is in no closure.
    pub contexts: Vec<Context>,
    /// The power levels, ancestors first. The first stands for none.
    pub levels: Vec<Levels>,
    pub levels_ids: HashMap<u32, u32>,
    /// Each power that a sender has had, with its number.
    pub powers: BTreeMap<Power, u32>,
    /// A member event of each [class](Code::class). The rules cannot tell it from the others.
    pub models: [Option<AuthFields>; 8],
    /// Whether an event that a homeserver has vouched for breaks what the passes rely on.
    pub is_irregular: bool,
    indexer: Indexer,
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
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Context {
    /// The `auth_events` but the one with the event's own key, in the order of their keys.
    pub cited: SmallVec<[u32; 4]>,
    /// The number of the cited power levels in [`Columns::levels`].
    pub levels: u32,
    /// The number of the sender's power in [`Columns::powers`].
    pub power: u32,
}

/// An event cites or may read a key that is neither its own nor a setting.
#[derive(Clone, Debug)]
pub struct Dependency {
    pub event: u32,
    /// Its own key, and that one.
    pub keys: [u32; 2],
}

/// An `m.room.power_levels` event.
#[derive(Clone, Debug, Default)]
pub struct Levels {
    /// The number of the power levels that it cites.
    pub parent: u32,
    /// How many there are on its mainline, itself included.
    pub depth: u32,
    pub is_unreadable: bool,
}

/// | Bits | |
/// |---|---|
/// | 0 to 2 | the event's [class](Self::class) |
/// | 3 to 5 | the class of the event with its key that it cites, or 0 |
/// | 6 to 8 | the join rule that it cites |
/// | 9 | whether it is [solo](AuthFields::is_solo) |
/// | 10 | if not: whether it cites all other keys that it may read, and passes against what it cites |
#[derive(Clone, Copy, Debug, Default)]
pub struct Code(pub u16);

impl Code {
    pub const CLASS: u16 = 7;
    pub const OWN_CLASS_SHIFT: u16 = 3;
    pub const JOIN_RULE_SHIFT: u16 = 6;
    pub const SOLO: u16 = 1 << 9;
    pub const PASSES_AS_CITED: u16 = 1 << 10;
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

    pub fn new(own: u32, context: u32, is_first_in_context: bool) -> Self {
        Self { own, context: if is_first_in_context { context | Self::FIRST } else { context } }
    }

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
            + size_of_val(&self.dependencies[..])
    }

    /// The `auth_events` of an event.
    #[inline]
    pub fn cited_by(&self, number: u32) -> impl Iterator<Item = u32> + Clone {
        let citations = self.citations[number as usize];
        let others = self.contexts[citations.context()].cited.iter().copied();
        Some(citations.own).filter(|&own| own != number).into_iter().chain(others)
    }

    /// The events that have one of these keys, and perhaps some that are in no state.
    pub fn with_keys(&self, keys: &Bits) -> Bits {
        let mut events = Bits::new(self.len());
        for (word, own_keys) in events.words_mut().iter_mut().zip(self.keys.chunks(64)) {
            *word =
                own_keys.iter().rev().fold(0, |word, &key| word << 1 | u64::from(keys.has(key)));
        }
        events
    }
}

/// An event with its timestamp.
#[derive(Clone, Copy)]
pub struct Timed {
    pub timestamp: i64,
    pub event: u32,
}

impl Timed {
    #[inline]
    pub fn of(history: &History, number: u32) -> Self {
        Self { timestamp: history.timestamp_of(event(number)), event: number }
    }

    /// By timestamp, and then by ID.
    #[inline]
    pub fn is_before(self, history: &History, other: Self) -> bool {
        match self.timestamp.cmp(&other.timestamp) {
            Ordering::Equal => history.id(event(self.event)) < history.id(event(other.event)),
            order => order.is_lt(),
        }
    }

    /// Into that order.
    pub fn sort(history: &History, events: &mut [Self]) {
        events.sort_unstable_by_key(|it| it.timestamp);
        for tied in events.chunk_by_mut(|a, b| a.timestamp == b.timestamp) {
            tied.sort_by_cached_key(|it| history.id(event(it.event)));
        }
    }
}
