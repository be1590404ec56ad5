//! The hot columns of a room's events.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::{HashMap, HashTable};
use roomstate_event::EventId;
use roomstate_rules::{Gist, Key};

use super::StateId;
use crate::merge::SETTINGS;
use crate::{Edges, Event, Facts, Verdict};

/// Events in an order that has ancestors first, at about 110 bytes each.
#[derive(Clone, Debug, Default)]
pub struct EventTable {
    ids: Vec<EventId>,
    by_id: HashTable<Event>,
    hasher: RandomState,
    rows: Vec<Row>,
    /// For each event, its `prev_events` and then its `auth_events`.
    edges: Vec<Event>,
    /// The depth and skip pointer of each accepted power-levels event.
    mainlines: HashMap<Event, (u32, Option<Event>)>,
    heads: BTreeSet<Event>,
}

#[derive(Clone, Debug)]
pub struct Row {
    pub gist: Gist,
    pub timestamp: i64,
    pub verdict: Verdict,
    pub before: StateId,
    pub after: StateId,
    edges_start: u32,
    prev_len: u8,
    auth_len: u8,
    height: u32,
    power_levels: Option<Event>,
    marks: u8,
}

const MOST_UNINDEXED: usize = 8;

const HAS_ACCEPTED_DESCENDANT: u8 = 1;
const UNDERLIES_SETTINGS: u8 = 2;
const INVOLVES_OTHERS: u8 = 4;

impl Row {
    pub fn new(
        gist: Gist,
        timestamp: i64,
        verdict: Verdict,
        [before, after]: [StateId; 2],
    ) -> Self {
        Self {
            gist,
            timestamp,
            verdict,
            before,
            after,
            edges_start: 0,
            prev_len: 0,
            auth_len: 0,
            height: 0,
            power_levels: None,
            marks: 0,
        }
    }

    /// Reads fields far enough apart to bring the whole row into the cache.
    pub fn touch(&self) -> u32 {
        self.gist.sender().index() as u32 ^ self.timestamp as u32 ^ u32::from(self.marks)
    }

    /// Returns whether the mark is new.
    fn mark(&mut self, mark: u8) -> bool {
        let is_new = self.marks & mark == 0;
        self.marks |= mark;
        is_new
    }
}

impl EventTable {
    pub fn len(&self) -> usize {
        self.ids.len()
    }

    /// Whether the 32-bit offsets leave room for one more.
    pub fn has_room(&self) -> bool {
        self.edges.len() < i32::MAX as usize
    }

    pub fn find(&self, id: &EventId) -> Option<Event> {
        let indexed = self.by_id.len();
        match self.ids[indexed..].iter().rposition(|newest| newest == id) {
            Some(at) => Some(Event::from_index(indexed + at)),
            None => {
                self.by_id.find(self.hasher.hash_one(id), |&event| self.id(event) == *id).copied()
            }
        }
    }

    pub fn id(&self, event: Event) -> EventId {
        self.ids[event.index()]
    }

    pub fn row(&self, event: Event) -> &Row {
        &self.rows[event.index()]
    }

    pub fn prev(&self, event: Event) -> &[Event] {
        let row = self.row(event);
        &self.edges[row.edges_start as usize..][..row.prev_len.into()]
    }

    pub fn auth(&self, event: Event) -> &[Event] {
        let row = self.row(event);
        &self.edges[row.edges_start as usize + usize::from(row.prev_len)..][..row.auth_len.into()]
    }

    pub fn facts(&self, event: Event) -> Facts {
        let row = self.row(event);
        let is_power_levels = row.gist.key() == Some(Key::POWER_LEVELS);
        let mainline = is_power_levels.then(|| self.mainlines.get(&event).copied()).flatten();
        let (depth, skip) = mainline.unwrap_or_default();
        Facts { height: row.height, power_levels: row.power_levels, depth, skip }
    }

    pub fn involves_others(&self, event: Event) -> bool {
        self.row(event).marks & INVOLVES_OTHERS != 0
    }

    pub fn underlies_settings(&self, event: Event) -> bool {
        self.row(event).marks & UNDERLIES_SETTINGS != 0
    }

    pub fn heads(&self) -> &BTreeSet<Event> {
        &self.heads
    }

    pub fn push(&mut self, id: EventId, row: Row, edges: &Edges, facts: Facts) -> Event {
        let event = Event::from_index(self.len());
        if row.verdict.is_ok() {
            self.cover(&edges.prev);
            self.heads.insert(event);
        }
        if facts.depth > 0 {
            self.mainlines.insert(event, (facts.depth, facts.skip));
        }
        self.rows.push(Row {
            edges_start: self.edges.len() as u32,
            prev_len: edges.prev.len() as u8,
            auth_len: edges.auth.len() as u8,
            height: facts.height,
            power_levels: facts.power_levels,
            ..row
        });
        self.edges.extend(edges.iter());
        self.ids.push(id);
        self.derive_hints(event);
        event
    }

    /// Spares [`Self::find`] a long search among the newest events. Many at once go faster.
    pub fn index(&mut self) {
        if self.len() - self.by_id.len() < MOST_UNINDEXED {
            return;
        }
        if self.by_id.capacity() < self.len() {
            // Left to grow by itself, the table would read the IDs in random order.
            self.by_id = HashTable::with_capacity(self.len());
        }
        let hash = |event: &Event| self.hasher.hash_one(self.ids[event.index()]);
        for event in (self.by_id.len()..self.len()).map(Event::from_index) {
            self.by_id.insert_unique(hash(&event), event, hash);
        }
    }

    pub fn set_after(&mut self, event: Event, after: StateId) {
        self.rows[event.index()].after = after;
    }

    fn derive_hints(&mut self, event: Event) {
        let row = self.row(event);
        let (Some(key), Ok(())) = (row.gist.key(), row.verdict) else { return };
        if SETTINGS.contains(&key) {
            let mut pending = vec![event];
            while let Some(event) = pending.pop() {
                if self.rows[event.index()].mark(UNDERLIES_SETTINGS) {
                    pending.extend_from_slice(self.auth(event));
                }
            }
            return;
        }
        let involves_others = |cited: &Row| match cited.gist.key() {
            Some(other) if other != key => !SETTINGS.contains(&other),
            _ => cited.marks & INVOLVES_OTHERS != 0,
        };
        if self.auth(event).iter().any(|&cited| involves_others(self.row(cited))) {
            self.rows[event.index()].mark(INVOLVES_OTHERS);
        }
    }

    /// Notes that `parents` have an accepted descendant, and so does whatever lies behind those
    /// of them that were rejected.
    fn cover(&mut self, parents: &[Event]) {
        let mut pending = crate::Events::from_slice(parents);
        while let Some(event) = pending.pop() {
            let row = &mut self.rows[event.index()];
            if !row.mark(HAS_ACCEPTED_DESCENDANT) {
                continue;
            }
            if row.verdict.is_ok() {
                self.heads.remove(&event);
            } else {
                pending.extend_from_slice(self.prev(event));
            }
        }
    }
}
