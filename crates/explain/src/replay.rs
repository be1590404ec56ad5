//! The resolver's trace of one merge, indexed by event and by key.

use hashbrown::HashMap;
use roomstate_resolve::{Check, Event, Rank, trace_merge};
use roomstate_rules::Key;

use crate::excerpt::{Excerpt, NotCopied};

/// A merge as it happened.
pub struct Replay {
    pub excerpt: Excerpt,
    pub turns: Vec<Turn>,
    /// By event, where in `turns` it is.
    places: HashMap<Event, usize>,
    /// Every key that was conflicted or replayed, in order, with its resolved entry.
    pub entries: Vec<(Key, Option<Event>)>,
    /// Each turn's key and place, in order.
    by_key: Vec<(Key, usize)>,
}

/// One event's turn.
pub struct Turn {
    pub event: Event,
    pub rank: Rank,
    pub check: Check,
}

impl Replay {
    /// Runs the resolver.
    pub fn of(mut excerpt: Excerpt) -> Result<Self, NotCopied> {
        let parents = Vec::from_iter(excerpt.parents());
        let trace = trace_merge(&mut excerpt, &parents)?;
        let turns = trace.replayed.into_iter();
        let turns = Vec::from_iter(turns.map(|(event, rank, check)| Turn { event, rank, check }));
        let mut by_key = Vec::with_capacity(turns.len());
        for (place, turn) in turns.iter().enumerate() {
            by_key.extend(excerpt.row(turn.event)?.auth_fields.key().map(|key| (key, place)));
        }
        by_key.sort_unstable();
        let places = turns.iter().map(|turn| turn.event).zip(0..).collect();
        Ok(Self { excerpt, turns, places, entries: trace.entries, by_key })
    }

    /// When an event was replayed, counting from 0.
    pub fn place(&self, event: Event) -> Option<usize> {
        self.places.get(&event).copied()
    }

    /// The places of the events that have `key`, in order.
    pub fn candidates(&self, key: Key) -> impl DoubleEndedIterator<Item = usize> + Clone {
        let from = &self.by_key[self.by_key.partition_point(|it| it.0 < key)..];
        from[..from.partition_point(|it| it.0 == key)].iter().map(|it| it.1)
    }

    /// The resolved entry, if the merge had a say in it.
    pub fn resolved(&self, key: Key) -> Option<Option<Event>> {
        self.entries.binary_search_by_key(&key, |it| it.0).ok().map(|at| self.entries[at].1)
    }

    /// Each distinct parent's entry.
    pub fn held(&self, key: Key) -> Result<Vec<Option<Event>>, NotCopied> {
        self.excerpt.parents().map(|parent| self.excerpt.get(parent, key)).collect()
    }
}
