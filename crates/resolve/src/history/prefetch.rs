//! Reading ahead. A large room fits in no cache, and a step mostly waits for memory, one read
//! after another. Whoever knows the next events can have those reads overlap.

use std::hint::black_box;

use super::History;
use crate::{Event, World};

impl History {
    /// Brings into the cache what steps will read of these parents. It changes nothing.
    ///
    /// Each pass reads only what the last one found, and hardly branches on it.
    pub fn prefetch(&self, parents: &[Event]) {
        let Some(newest) = self.len().checked_sub(1).map(Event::from_index) else { return };
        let Some(state) = self.states.peek(self.after(newest)) else { return };
        touch(parents, |&event| self.id(event).as_bytes()[0] ^ self.id(event).as_bytes()[31]);
        touch(parents, |&event| self.events.row(event).touch());
        touch(parents, |&event| self.count_in(state, event));
        let keys: Vec<_> = parents.iter().filter_map(|&event| self.gist_at(event).key()).collect();
        touch(&keys, |&key| self.names.name(key).1.len() as u32);
        touch(&keys, |&key| Event::encode(self.get(state, key)));
        // A merge reads one level further.
        touch(parents, |&event| Event::encode(self.auth_of(event).first().copied()));
        let cited: Vec<_> =
            parents.iter().flat_map(|&event| self.auth_of(event)).copied().collect();
        touch(&cited, |&event| self.events.row(event).touch());
    }
}

fn touch<T, U: Into<u32>>(items: &[T], read: impl Fn(&T) -> U) {
    black_box(items.iter().fold(0, |all, item| all ^ read(item).into()));
}
