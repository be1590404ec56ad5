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
        let keys: Vec<_> = parents.iter().filter_map(|&event| self.key_at(event)).collect();
        touch(&keys, |&key| self.names.name(key).1.len() as u32);
        touch(&keys, |&key| Event::encode(self.get(state, key)));
        // A merge reads one level further.
        self.prefetch_rows(parents.iter().copied(), true);
    }

    /// The rows and edges of `events`, and with `cited` the rows of their `auth_events`.
    pub(super) fn prefetch_rows(&self, events: impl Iterator<Item = Event> + Clone, cited: bool) {
        let touch_row = |event| self.events.row(event).touch();
        touch(events.clone(), touch_row);
        touch(events.clone(), |event| Event::encode(self.auth_of(event).last().copied()));
        if cited {
            touch(events.flat_map(|event| self.auth_of(event)).copied(), touch_row);
        }
    }
}

fn touch<T, U: Into<u32>>(items: impl IntoIterator<Item = T>, read: impl Fn(T) -> U) {
    black_box(items.into_iter().fold(0, |all, item| all ^ read(item).into()));
}
