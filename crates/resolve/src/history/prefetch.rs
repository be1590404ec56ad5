//! Reading ahead. A large room fits in no cache, and a step mostly waits for memory, one read
//! after another. Whoever knows the next events can have those reads overlap.

use std::hint::black_box;
use std::ops::Range;

use super::{History, Snapshot};
use crate::Event;

/// What was read or made so few events ago is still in the cache.
const CACHED_EVENTS: usize = 256;

impl History {
    /// Brings into the cache what the steps to the events at `positions` will read, if they start
    /// from a state much like `state`. It changes nothing.
    ///
    /// Each pass reads only what the last one found, and hardly branches on it.
    pub(super) fn prefetch(&self, state: Snapshot, positions: Range<usize>) {
        let (events, mut cited) = (positions.map(Event::from_index), Vec::with_capacity(256));
        for event in events.clone() {
            let is_old = |cited: &&Event| cited.index() + CACHED_EVENTS < event.index();
            cited.extend(self.auth_of(event).iter().filter(is_old));
        }
        cited.sort_unstable();
        cited.dedup();
        // A merge reads one level further than a step.
        self.prefetch_rows(cited.iter().copied(), true);
        touch(&cited, |&event| self.count_in(state, event));
        touch(events.filter_map(|event| self.key_at(event)), |key| {
            Event::encode(self.get(state, key))
        });
    }

    /// Brings into the cache what restoring events reads of those that they cite.
    pub fn expect_restoring(&self, cited: impl Iterator<Item = Event>) {
        let old = Vec::from_iter(cited.filter(|it| it.index() + CACHED_EVENTS < self.len()));
        touch(old, |event| self.events.row(event).touch());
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

pub(super) fn touch<T, U: Into<u32>>(items: impl IntoIterator<Item = T>, read: impl Fn(T) -> U) {
    black_box(items.into_iter().fold(0, |all, item| all ^ read(item).into()));
}
