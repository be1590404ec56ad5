//! Many gists in half the memory.

use std::hash::BuildHasher;

use hashbrown::HashTable;

use crate::{Gist, Key};

/// What the gists of one room have in common. But for its key and sender, nearly every gist is
/// like thousands of others: a join from this server, a leave from that one.
#[derive(Clone, Debug, Default)]
pub struct Gists {
    /// The first gist of each pattern.
    models: Vec<Gist>,
    by_pattern: HashTable<u32>,
    hasher: foldhash::fast::RandomState,
}

/// A [`Gist`] in 12 bytes, which the [`Gists`] that packed it can unpack.
#[derive(Clone, Copy, Debug)]
pub struct PackedGist {
    /// As [`Gist::key`].
    pub key: Option<Key>,
    /// As [`Gist::sender`].
    pub sender: Key,
    model: u32,
}

impl Gists {
    /// Packs a gist.
    pub fn pack(&mut self, gist: Gist) -> PackedGist {
        let (key, sender, next) = (gist.key(), gist.sender(), self.models.len() as u32);
        let pattern_of = |&model: &u32| self.models[model as usize].pattern();
        let model = gist.pattern().map_or(next, |pattern| {
            let hash_of = |model: &u32| self.hasher.hash_one(pattern_of(model));
            let is_equal = |model: &u32| pattern_of(model) == Some(pattern);
            let hash = self.hasher.hash_one(Some(pattern));
            *self.by_pattern.entry(hash, is_equal, hash_of).or_insert(next).get()
        });
        if model == next {
            self.models.push(gist);
        }
        PackedGist { key, sender, model }
    }

    /// The gist that was packed.
    #[inline]
    pub fn unpack(&self, packed: PackedGist) -> Gist {
        self.models[packed.model as usize].with_names(packed.key, packed.sender)
    }
}
