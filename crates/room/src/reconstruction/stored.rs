//! What a homeserver's database, or a file, says about a room's states.
//!
//! A room can have a stored state at every event, so each is kept as its difference from another.

use std::hash::BuildHasher;

use hashbrown::{HashMap, HashSet};
use roomstate_event::EventId;

/// Somebody else's word about a room. It is believed where the events alone give no answer.
#[derive(Debug, Default)]
pub struct Stored {
    /// The states.
    pub groups: StateGroups,
    /// What a database calls them.
    pub group_numbers: HashMap<Group, i64>,
    /// The state before or after some events.
    pub states: HashMap<EventId, StoredState>,
    /// The entry that a state event replaced. It turns the state after it into the one before it.
    pub replaced: HashMap<EventId, EventId>,
    /// The room's current state.
    pub current: Option<Group>,
    /// The forward extremities, if they are known.
    pub extremities: Vec<EventId>,
    /// A homeserver's rejections. It has accepted all its other events.
    pub rejected: Option<HashSet<EventId>>,
    /// The invites, and the answers to them, that it keeps for its users without any verdict.
    pub out_of_band: HashSet<EventId>,
}

/// The stored state at one event.
#[derive(Clone, Copy, Debug)]
pub enum StoredState {
    /// The state before it, as an operator gives it. If it has any flaw, it is not used.
    Before(Group),
    /// The state after it, as a homeserver keeps it. Entries that cannot be used are left out.
    After(Group),
}

/// One state of some [`StateGroups`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Group(u32);

/// The number of a [`StoredEntry`] in some [`StateGroups`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EntryNumber(u32);

/// An event that some stored state lists.
#[derive(Debug)]
pub struct StoredEntry {
    /// The event.
    pub event_id: EventId,
    /// The type and state key under which it is listed, if the source has those.
    pub key: Option<(Box<str>, Box<str>)>,
}

/// A tree of sets of entries. The root is the empty state.
#[derive(Debug)]
pub struct StateGroups {
    entries: Vec<StoredEntry>,
    /// By event and the hash of its key, since comparing the key itself would miss the cache twice more.
    numbers: HashMap<(EventId, u64), EntryNumber>,
    rows: Vec<Row>,
    /// Each entry that a group adds to its base (`true`) or removes from it.
    changes: Vec<(EntryNumber, bool)>,
    /// The group that was last given as a list, and its entries in order.
    last_list: (Group, Vec<EntryNumber>),
}

#[derive(Debug)]
struct Row {
    base: Group,
    changes: std::ops::Range<usize>,
}

impl Group {
    /// The state without entries.
    pub const EMPTY: Self = Self(0);
}

impl StoredState {
    /// The state's entries.
    pub fn group(self) -> Group {
        let (Self::Before(group) | Self::After(group)) = self;
        group
    }
}

impl Default for StateGroups {
    fn default() -> Self {
        Self {
            entries: Vec::new(),
            numbers: HashMap::new(),
            rows: vec![Row { base: Group::EMPTY, changes: 0..0 }],
            changes: Vec::new(),
            last_list: (Group::EMPTY, Vec::new()),
        }
    }
}

impl StateGroups {
    /// Numbers an entry. The same entry always gets the same number.
    pub fn number(&mut self, event_id: EventId, key: Option<(&str, &str)>) -> EntryNumber {
        let key_hash = self.numbers.hasher().hash_one(key);
        *self.numbers.entry((event_id, key_hash)).or_insert_with(|| {
            let key = key.map(|(event_type, state_key)| (event_type.into(), state_key.into()));
            self.entries.push(StoredEntry { event_id, key });
            EntryNumber(self.entries.len() as u32 - 1)
        })
    }

    /// The entry that has a number.
    pub fn entry(&self, number: EntryNumber) -> &StoredEntry {
        &self.entries[number.0 as usize]
    }

    /// Adds a state that is given whole. Only its difference from the previous such one is kept.
    pub fn add_list(&mut self, mut entries: Vec<EntryNumber>) -> Group {
        entries.sort_unstable();
        entries.dedup();
        let (base, old) = std::mem::replace(&mut self.last_list, (Group::EMPTY, Vec::new()));
        let group = self.add_changes(base, only_in(&entries, &old), only_in(&old, &entries));
        self.last_list = (group, entries);
        group
    }

    /// Adds a state by its difference from `base`, which must lack `added` and have `removed`.
    pub fn add_changes(
        &mut self,
        base: Group,
        added: impl IntoIterator<Item = EntryNumber>,
        removed: impl IntoIterator<Item = EntryNumber>,
    ) -> Group {
        let start = self.changes.len();
        self.changes.extend(added.into_iter().map(|entry| (entry, true)));
        self.changes.extend(removed.into_iter().map(|entry| (entry, false)));
        self.rows.push(Row { base, changes: start..self.changes.len() });
        Group(self.rows.len() as u32 - 1)
    }

    /// What a group adds to the one that it was made from (`true`), and what it removes.
    fn changes(&self, group: Group) -> &[(EntryNumber, bool)] {
        &self.changes[self.rows[group.0 as usize].changes.clone()]
    }

    /// What `to` adds to `from` (`true`) and what it removes, in order. That costs the changes on
    /// the way between the two.
    pub fn difference(&self, mut from: Group, mut to: Group) -> Vec<(EntryNumber, bool)> {
        let mut steps = Vec::new();
        while from != to {
            // A group's base has a smaller number, so this ends at their common ancestor.
            let (group, sign) = if from.0 > to.0 { (&mut from, -1) } else { (&mut to, 1) };
            let signed =
                |&(entry, is_added): &(_, bool)| (entry, if is_added { sign } else { -sign });
            steps.extend(self.changes(*group).iter().map(signed));
            *group = self.rows[group.0 as usize].base;
        }
        steps.sort_unstable();
        let net = steps.chunk_by(|a, b| a.0 == b.0);
        let net = net.map(|alike| (alike[0].0, alike.iter().map(|it| it.1).sum::<i32>()));
        net.filter(|it| it.1 != 0).map(|(entry, sum)| (entry, sum > 0)).collect()
    }
}

impl StoredEntry {
    /// The type and state key under which it is listed.
    pub fn key(&self) -> Option<(&str, &str)> {
        self.key.as_ref().map(|(event_type, state_key)| (&**event_type, &**state_key))
    }
}

/// The entries of one ordered list that another lacks.
fn only_in(list: &[EntryNumber], other: &[EntryNumber]) -> Vec<EntryNumber> {
    let mut other = other.iter().peekable();
    let is_lacking = |entry: &EntryNumber| {
        while other.next_if(|it| *it < entry).is_some() {}
        other.peek() != Some(&entry)
    };
    list.iter().copied().filter(is_lacking).collect()
}
