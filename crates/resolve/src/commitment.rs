//! How a state and its closure become Merkle tries.
//!
//! The few entries that every event reads or cites get the first bits of their paths to
//! themselves. That keeps them near the root, where they are cheap to update and to prove.

use roomstate_event::EventId;
use roomstate_rules::Key;
use roomstate_trie::{Hash, Path, subtree_hash};

/// The commitment to a state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Roots {
    /// The root of the state trie: *the* state hash.
    pub state: Hash,
    /// The root of the closure trie.
    pub closure: Hash,
    /// How many entries the state has.
    pub entries: u64,
}

/// The value of a leaf of the closure trie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClosureLeaf {
    /// The event.
    pub id: EventId,
    /// Its seal.
    pub seal: Hash,
    /// Its count, which is never 0.
    pub count: u32,
}

/// Where an entry is in the state trie. The first bit is 1 for members and 0 for all else.
pub fn state_path(event_type: &str, state_key: &str) -> Path {
    let length = (event_type.len() as u32).to_be_bytes();
    let mut path = Hash::of(&[&length, event_type.as_bytes(), state_key.as_bytes()]).0;
    path[0] = path[0] & 0x7f | u8::from(event_type == "m.room.member") << 7;
    Path(path)
}

/// The hash of a leaf of the state trie.
pub fn state_leaf(path: &Path, id: &EventId) -> Hash {
    Hash::leaf(path, id.as_bytes())
}

/// The state hash of these entries, whose paths are distinct.
pub fn state_hash(entries: impl IntoIterator<Item = (Path, EventId)>) -> Hash {
    let leaves = entries.into_iter().map(|(path, id)| (path, state_leaf(&path, &id)));
    let mut leaves: Vec<_> = leaves.collect();
    leaves.sort_unstable_by_key(|leaf| leaf.0);
    subtree_hash(&leaves, 0)
}

/// Where an event is in the closure trie: its ID, with the first bits replaced by its kind.
pub fn closure_path(key: Option<Key>, id: &EventId) -> Path {
    let mut path = *id.as_bytes();
    path[0] = match key {
        Some(Key::CREATE) => path[0] & 0x1f,
        Some(Key::JOIN_RULES) => path[0] & 0x1f | 0x20,
        Some(Key::POWER_LEVELS) => path[0] & 0x3f | 0x40,
        _ => path[0] | 0x80,
    };
    Path(path)
}

impl ClosureLeaf {
    /// The leaf's hash. Its value is `id ‖ seal ‖ count`, the count in four bytes, big-endian.
    pub fn hash(&self, path: &Path) -> Hash {
        let mut value = [0; 68];
        value[..32].copy_from_slice(self.id.as_bytes());
        value[32..64].copy_from_slice(&self.seal.0);
        value[64..].copy_from_slice(&self.count.to_be_bytes());
        Hash::leaf(path, &value)
    }
}
