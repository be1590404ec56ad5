//! Finding the merge at which a change was dropped.
//!
//! Whoever sees an old topic come back does not know which merge did it. So this sweeps back for a
//! change that the present entry knows nothing of, and then forwards for where it went missing.

use hashbrown::HashSet;
use roomstate_resolve::{Event, History, World};
use roomstate_rules::Key;

use crate::Loss;

/// How many events one slice of the search looks at.
const PER_SLICE: usize = 32_768;

/// A search that goes on in several slices.
pub struct Search {
    key: Key,
    /// By event, whether the place descends from it, and whether the present entry does.
    marks: Vec<Mark>,
    /// By event, its child on a way to the place. Of several, the one with the least ID.
    children: Vec<Option<Event>>,
    /// The sweep has yet to look at the events below this number.
    unswept: usize,
    /// How many of those are marked [`Mark::BelowPlace`].
    open: usize,
    changes: Vec<Event>,
    bisection: Option<Bisection>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Mark {
    Unseen,
    BelowPlace,
    BelowEntry,
}

/// A way from the change to the place.
struct Bisection {
    events: Vec<Event>,
    /// The change is in the state after the event at this index.
    held: usize,
    /// It is not in the state after this one, if that is on the path.
    gone: usize,
}

impl Search {
    /// Below the place that has these `parents`, and `entry` for `key`.
    pub fn new(history: &History, parents: &[Event], key: Key, entry: Option<Event>) -> Self {
        let mut search = Self {
            key,
            marks: vec![Mark::Unseen; history.len()],
            children: vec![None; history.len()],
            unswept: parents.iter().chain(&entry).map(|it| it.index() + 1).max().unwrap_or(0),
            open: 0,
            changes: Vec::new(),
            bisection: None,
        };
        parents.iter().for_each(|&parent| search.mark(parent, Mark::BelowPlace));
        entry.into_iter().for_each(|entry| search.mark(entry, Mark::BelowEntry));
        search
    }

    /// Searches some more. Returns whether that was all.
    pub fn advance(&mut self, history: &mut History) -> bool {
        if self.open > 0 {
            self.sweep(history);
            return false;
        }
        if self.bisection.is_none() {
            self.bisection = self.latest_change(history).map(|change| {
                let way = std::iter::successors(Some(change), |it| self.children[it.index()]);
                let events = Vec::from_iter(way);
                Bisection { held: 0, gone: events.len(), events }
            });
        }
        self.bisection.as_mut().is_none_or(|bisection| bisection.narrow(history))
    }

    /// What it has found. A change that the place itself drops is not reported.
    pub fn loss(&self, history: &History) -> Option<Loss> {
        let Bisection { events, gone, .. } = self.bisection.as_ref()?;
        Some(Loss { event_id: history.id(events[0]), at: history.id(*events.get(*gone)?) })
    }

    fn mark(&mut self, event: Event, mark: Mark) {
        let old = self.marks[event.index()];
        if mark > old {
            self.marks[event.index()] = mark;
            self.open += usize::from(mark == Mark::BelowPlace);
            self.open -= usize::from(old == Mark::BelowPlace);
        }
    }

    /// Children come after their parents, so an event's mark is final when its turn comes.
    fn sweep(&mut self, history: &History) {
        let from = self.unswept.saturating_sub(PER_SLICE);
        for index in (from..std::mem::replace(&mut self.unswept, from)).rev() {
            let (event, mark) = (Event::from_index(index), self.marks[index]);
            if mark == Mark::Unseen {
                continue;
            }
            if mark == Mark::BelowPlace {
                self.open -= 1;
                if history.key_at(event) == Some(self.key) && history.verdict(event).is_ok() {
                    self.changes.push(event);
                }
            }
            for parent in history.edges(event).prev {
                self.mark(parent, mark);
                let child = &mut self.children[parent.index()];
                if child.is_none_or(|child| history.id(event) < history.id(child)) {
                    *child = Some(event);
                }
            }
        }
    }

    /// Of the changes that no other one replaced, the one with the latest timestamp.
    fn latest_change(&self, history: &mut History) -> Option<Event> {
        let replaced: HashSet<_> =
            self.changes.iter().filter_map(|&change| history.replaced(change)).collect();
        let last = self.changes.iter().copied().filter(|change| !replaced.contains(change));
        last.max_by_key(|&change| (history.timestamp(change), history.id(change)))
    }
}

impl Bisection {
    /// Gallops, and then bisects: a look costs its distance from the change, and most are dropped
    /// soon. Returns whether the two ends have met.
    fn narrow(&mut self, history: &History) -> bool {
        if self.held + 1 < self.gone {
            let next = (2 * self.held + 1).min(self.held.midpoint(self.gone));
            match history.holds(history.after(self.events[next]), self.events[0]) {
                true => self.held = next,
                false => self.gone = next,
            }
        }
        self.held + 1 == self.gone
    }
}
