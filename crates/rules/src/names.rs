//! Small numbers for the strings that a room uses.

use std::hash::BuildHasher;
use std::num::NonZeroU32;

use hashbrown::HashTable;
use roomstate_event::codec::{DecodeError, Reader, Write};

/// An interned `(type, state_key)`. A user is the key of its `m.room.member` entry.
///
/// Keys are dense and numbered in order of first sight, so their order means nothing outside the
/// [`Names`] that made them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(NonZeroU32);

impl Key {
    /// `("m.room.create", "")`
    pub const CREATE: Key = Key::from_index(0);
    /// `("m.room.power_levels", "")`
    pub const POWER_LEVELS: Key = Key::from_index(1);
    /// `("m.room.join_rules", "")`
    pub const JOIN_RULES: Key = Key::from_index(2);

    /// The key's number, below [`Names::len`].
    #[inline]
    pub const fn index(self) -> usize {
        self.0.get() as usize - 1
    }

    /// The inverse of [`Key::index`].
    #[inline]
    pub const fn from_index(index: usize) -> Key {
        Key(NonZeroU32::MIN.saturating_add(index as u32))
    }
}

/// An interned event type, server name or notification name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Symbol(pub u32);

impl Symbol {
    pub(crate) const CREATE: Symbol = Symbol(0);
    pub(crate) const POWER_LEVELS: Symbol = Symbol(1);
    pub(crate) const JOIN_RULES: Symbol = Symbol(2);
    pub(crate) const MEMBER: Symbol = Symbol(3);
    pub(crate) const THIRD_PARTY_INVITE: Symbol = Symbol(4);

    /// The text of the constants above, in their order.
    const WELL_KNOWN: [&str; 5] = [
        "m.room.create",
        "m.room.power_levels",
        "m.room.join_rules",
        "m.room.member",
        "m.room.third_party_invite",
    ];
}

/// The interner of one room. It only grows, but for [`Names::rewind`].
#[derive(Clone, Debug)]
pub struct Names {
    symbols: Interner<()>,
    keys: Interner<Symbol>,
}

/// How far a [`Names`] had grown.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mark {
    symbols: usize,
    keys: usize,
}

impl Names {
    /// The key of this state entry, made if it is new.
    pub fn key(&mut self, event_type: &str, state_key: &str) -> Key {
        let event_type = self.symbol(event_type);
        self.key_of(event_type, state_key)
    }

    /// The key of this state entry, if there is one already.
    pub fn find(&self, event_type: &str, state_key: &str) -> Option<Key> {
        let event_type = Symbol(self.symbols.find((), event_type)?);
        self.keys.find(event_type, state_key).map(|index| Key::from_index(index as usize))
    }

    /// The type and state key of `key`, which must have come from this interner.
    #[inline]
    pub fn name(&self, key: Key) -> (&str, &str) {
        let (event_type, state_key) = self.keys.entries.get(key.index() as u32);
        (self.symbols.entries.get(event_type.0).1, state_key)
    }

    /// The text of `symbol`, which must have come from this interner.
    pub(crate) fn text(&self, symbol: Symbol) -> &str {
        self.symbols.entries.get(symbol.0).1
    }

    /// How many keys there are.
    #[expect(clippy::len_without_is_empty, reason = "the constant keys are always there")]
    pub fn len(&self) -> usize {
        self.keys.entries.len()
    }

    /// Roughly how much memory the names take.
    pub fn bytes(&self) -> usize {
        const BYTES_PER_NAME: usize = 16;
        let (keys, symbols) = (&self.keys.entries, &self.symbols.entries);
        keys.text.len() + symbols.text.len() + BYTES_PER_NAME * (keys.len() + symbols.len())
    }

    /// Whether the 32-bit offsets leave room for the names of any one more event.
    pub fn has_room(&self) -> bool {
        let bytes = self.keys.entries.text.len().max(self.symbols.entries.text.len());
        bytes < (u32::MAX - (1 << 24)) as usize
    }

    /// A point to [`rewind`](Self::rewind) to.
    pub fn mark(&self) -> Mark {
        Mark { symbols: self.symbols.entries.len(), keys: self.len() }
    }

    /// Forgets the names made since `mark`. Nothing that holds one may be used again.
    pub fn rewind(&mut self, mark: Mark) {
        self.keys.truncate(mark.keys);
        self.symbols.truncate(mark.symbols);
    }

    /// Writes the names made since `mark`.
    pub fn write_since(&self, mark: Mark, out: &mut Vec<u8>) {
        let now = self.mark();
        out.put_varint(mark.symbols as u64);
        out.put_varint((now.symbols - mark.symbols) as u64);
        for index in mark.symbols..now.symbols {
            out.put_str(self.symbols.entries.get(index as u32).1);
        }
        out.put_varint(mark.keys as u64);
        out.put_varint((now.keys - mark.keys) as u64);
        for index in mark.keys..now.keys {
            let (Symbol(event_type), state_key) = self.keys.entries.get(index as u32);
            out.put_varint(event_type.into());
            out.put_str(state_key);
        }
    }

    /// Adds the names that [`Self::write_since`] wrote. Fails unless each gets its number back.
    pub fn read_more(&mut self, input: &mut Reader) -> Result<(), DecodeError> {
        const RENUMBERED: DecodeError = DecodeError("a name has another number than it had");
        let first = input.varint()?;
        for offset in 0..input.count(usize::MAX)? as u64 {
            let Symbol(symbol) = self.symbol(input.str()?);
            (first.checked_add(offset) == Some(symbol.into())).then_some(()).ok_or(RENUMBERED)?;
        }
        let first = input.varint()?;
        for offset in 0..input.count(usize::MAX)? as u64 {
            let event_type = self.read_symbol(input)?;
            let key = self.key_of(event_type, input.str()?).index() as u64;
            (first.checked_add(offset) == Some(key)).then_some(()).ok_or(RENUMBERED)?;
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn read_symbol(&self, input: &mut Reader) -> Result<Symbol, DecodeError> {
        match input.varint()? {
            number if number < self.symbols.entries.len() as u64 => Ok(Symbol(number as u32)),
            _ => Err(DecodeError("a name is unknown")),
        }
    }

    pub(crate) fn symbol(&mut self, text: &str) -> Symbol {
        Symbol(self.symbols.intern((), text))
    }

    pub(crate) fn key_of(&mut self, event_type: Symbol, state_key: &str) -> Key {
        Key::from_index(self.keys.intern(event_type, state_key) as usize)
    }

    pub(crate) fn user(&mut self, user_id: &str) -> Key {
        self.key_of(Symbol::MEMBER, user_id)
    }
}

impl Default for Names {
    fn default() -> Names {
        let mut names = Names { symbols: Interner::new(), keys: Interner::new() };
        for event_type in Symbol::WELL_KNOWN {
            names.symbol(event_type);
        }
        for event_type in [Symbol::CREATE, Symbol::POWER_LEVELS, Symbol::JOIN_RULES] {
            names.key_of(event_type, "");
        }
        names
    }
}

/// Numbers tagged strings. The table holds only the numbers, so each string is stored once.
#[derive(Clone, Debug)]
struct Interner<Tag> {
    entries: Entries<Tag>,
    table: HashTable<u32>,
    hasher: foldhash::fast::RandomState,
}

impl<Tag: Copy + Eq + std::hash::Hash> Interner<Tag> {
    fn new() -> Self {
        let entries = Entries { ends: Vec::new(), text: String::new() };
        Interner { entries, table: HashTable::new(), hasher: Default::default() }
    }

    fn find(&self, tag: Tag, text: &str) -> Option<u32> {
        let hash = self.hasher.hash_one((tag, text));
        self.table.find(hash, |&index| self.entries.get(index) == (tag, text)).copied()
    }

    fn truncate(&mut self, len: usize) {
        for index in len as u32..self.entries.len() as u32 {
            let hash = self.hasher.hash_one(self.entries.get(index));
            if let Ok(entry) = self.table.find_entry(hash, |&listed| listed == index) {
                entry.remove();
            }
        }
        self.entries.ends.truncate(len);
        self.entries.text.truncate(self.entries.ends.last().map_or(0, |(end, _)| *end as usize));
    }

    fn intern(&mut self, tag: Tag, text: &str) -> u32 {
        self.find(tag, text).unwrap_or_else(|| {
            let index = self.entries.push(tag, text);
            let mut unlisted = index..=index;
            if self.table.len() == self.table.capacity() {
                // Left to grow by itself, the table would read the strings in random order.
                self.table = HashTable::with_capacity(2 * self.table.len());
                unlisted = 0..=index;
            }
            let hash_of = |&index: &u32| self.hasher.hash_one(self.entries.get(index));
            for index in unlisted {
                self.table.insert_unique(hash_of(&index), index, hash_of);
            }
            index
        })
    }
}

/// Tagged strings, back to back in one allocation.
#[derive(Clone, Debug)]
struct Entries<Tag> {
    /// Where each string ends, and its tag.
    ends: Vec<(u32, Tag)>,
    text: String,
}

impl<Tag: Copy> Entries<Tag> {
    fn len(&self) -> usize {
        self.ends.len()
    }

    fn get(&self, index: u32) -> (Tag, &str) {
        let (end, tag) = self.ends[index as usize];
        let start = index.checked_sub(1).map_or(0, |before| self.ends[before as usize].0);
        (tag, &self.text[start as usize..end as usize])
    }

    fn push(&mut self, tag: Tag, text: &str) -> u32 {
        let index = u32::try_from(self.ends.len()).expect("memory ends before 2^32 names");
        self.text.push_str(text);
        let end = u32::try_from(self.text.len()).expect("a room is full before 4 GiB of names");
        self.ends.push((end, tag));
        index
    }
}
