//! Which users belong to which server, and which keys are no users.

use hashbrown::HashMap;
use roomstate_event::server_of;
use roomstate_rules::{Key, Names};

/// An index over [`Names`], brought up to date when it is read.
#[derive(Debug, Default)]
pub struct Servers {
    users: HashMap<String, Vec<Key>>,
    others: Vec<Key>,
    indexed: usize,
}

impl Servers {
    /// For each server, every user of it that the room has heard of, in order.
    pub fn users(&mut self, names: &Names) -> &HashMap<String, Vec<Key>> {
        self.update(names);
        &self.users
    }

    /// Every other key that the room has heard of.
    pub fn others(&mut self, names: &Names) -> &[Key] {
        self.update(names);
        &self.others
    }

    fn update(&mut self, names: &Names) {
        for key in (self.indexed..names.len()).map(Key::from_index) {
            if let ("m.room.member", user) = names.name(key)
                && let Some(server) = server_of(user)
            {
                self.users.entry_ref(server).or_default().push(key);
            } else {
                self.others.push(key);
            }
        }
        self.indexed = names.len();
    }
}
