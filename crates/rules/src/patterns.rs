//! The auth fields of many events in half the memory.

use std::hash::BuildHasher;

use hashbrown::HashTable;

use crate::{AuthFields, Key};

/// What the auth fields of one room have in common. But for its key and sender, nearly every event
/// is like thousands of others: a join from this server, a leave from that one.
#[derive(Clone, Debug, Default)]
pub struct Patterns {
    /// The first auth fields of each pattern.
    models: Vec<AuthFields>,
    by_pattern: HashTable<u32>,
    hasher: foldhash::fast::RandomState,
}

/// [`AuthFields`] in 12 bytes, which the [`Patterns`] that packed them can unpack.
#[derive(Clone, Copy, Debug)]
pub struct PackedAuthFields {
    /// As [`AuthFields::key`].
    pub key: Option<Key>,
    /// As [`AuthFields::sender`].
    pub sender: Key,
    model: u32,
}

impl Patterns {
    /// Packs an event's auth fields.
    pub fn pack(&mut self, auth_fields: AuthFields) -> PackedAuthFields {
        let (key, sender, next) =
            (auth_fields.key(), auth_fields.sender(), self.models.len() as u32);
        let pattern_of = |&model: &u32| self.models[model as usize].pattern();
        let model = auth_fields.pattern().map_or(next, |pattern| {
            let hash_of = |model: &u32| self.hasher.hash_one(pattern_of(model));
            let is_equal = |model: &u32| pattern_of(model) == Some(pattern);
            let hash = self.hasher.hash_one(Some(pattern));
            *self.by_pattern.entry(hash, is_equal, hash_of).or_insert(next).get()
        });
        if model == next {
            self.models.push(auth_fields);
        }
        PackedAuthFields { key, sender, model }
    }

    /// Replaces a create event's auth fields by equal ones that no other `Patterns` refers to.
    pub fn unshare_create(&mut self, create: PackedAuthFields) {
        self.models[create.model as usize].unshare_create();
    }

    /// The auth fields that were packed.
    #[inline]
    pub fn unpack(&self, packed: PackedAuthFields) -> AuthFields {
        self.models[packed.model as usize].with_names(packed.key, packed.sender)
    }
}
