//! The hot columns of a room's events.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU8, Ordering};

use foldhash::fast::RandomState;
use hashbrown::{HashMap, HashTable};
use roomstate_event::EventId;
use roomstate_rules::{AuthFields, Key, PackedAuthFields, Patterns};

use super::StateId;
use super::column::Column;
use super::labels::{Labels, Trusted};
use crate::merge::SETTINGS;
use crate::{Edges, Event, Facts, Verdict};

/// Events in an order that has ancestors first, at about 90 bytes each.
#[derive(Clone, Debug, Default)]
pub struct EventTable {
    ids: Column<EventId>,
    by_id: HashTable<Event>,
    hasher: RandomState,
    rows: Column<Row>,
    patterns: Patterns,
    /// The timestamp and height of each event whose row is too narrow for one of them.
    outsized: HashMap<Event, (i64, u32)>,
    /// For each event, its `prev_events` and then its `auth_events`.
    edges: Column<Event>,
    /// The depth and skip pointer of each accepted power-levels event.
    mainlines: HashMap<Event, (u32, Option<Event>)>,
    heads: BTreeSet<Event>,
    pub labels: Labels,
}

/// What is known of a new event, beside its edges.
pub struct Arrival {
    pub id: EventId,
    pub auth_fields: AuthFields,
    pub timestamp: i64,
    pub verdict: Verdict,
    pub facts: Facts,
    /// The state before it, which is also the one after it until [`EventTable::set_after`].
    pub before: StateId,
}

/// Half a cache line.
#[derive(Clone, Debug)]
pub struct Row {
    pub auth_fields: PackedAuthFields,
    pub verdict: Verdict,
    pub after: StateId,
    edges_start: u32,
    prev_len: u8,
    auth_len: u8,
    /// Its lower 48 bits, which last until the year 10,000.
    timestamp: [u8; 6],
    /// Or [`OUTSIZED`].
    height: u16,
    /// Above the marks, which of its `auth_events` are the power levels, from 1 up.
    marks: Marks,
}

/// The only part of a row that changes later. One thread sets marks, and none is ever cleared.
#[derive(Debug)]
struct Marks(AtomicU8);

impl Marks {
    #[inline]
    fn get(&self) -> u8 {
        self.0.load(Ordering::Relaxed)
    }
}

impl Clone for Marks {
    fn clone(&self) -> Self {
        Self(self.get().into())
    }
}

const _: () = assert!(size_of::<Row>() == 32);

const MOST_UNINDEXED: usize = 8;
const OUTSIZED: u16 = u16::MAX;

const HAS_ACCEPTED_DESCENDANT: u8 = 1;
const UNDERLIES_SETTINGS: u8 = 2;
const INVOLVES_OTHERS: u8 = 4;
const CHANGES_STATE: u8 = 8;
/// That leaves four bits, and an accepted event cites fewer than 16 others.
const MARK_BITS: u32 = 4;

impl Row {
    /// Whether the state after it was made for it, from the one before. If not, they are the same.
    pub fn changes_state(&self) -> bool {
        self.marks.get() & CHANGES_STATE != 0
    }

    /// Reads fields far enough apart to bring the whole row into the cache.
    pub fn touch(&self) -> u32 {
        self.auth_fields.sender.index() as u32 ^ self.edges_start ^ u32::from(self.marks.get())
    }

    /// Returns whether the mark is new.
    fn mark(&self, mark: u8) -> bool {
        let marks = self.marks.get();
        self.marks.0.store(marks | mark, Ordering::Relaxed);
        marks & mark == 0
    }
}

impl EventTable {
    /// A table with the same events, for another thread. No event may be added to it, and it has no
    /// index by ID.
    pub fn share(&mut self) -> Self {
        Self {
            ids: self.ids.share(),
            rows: self.rows.share(),
            edges: self.edges.share(),
            patterns: self.patterns.clone(),
            outsized: self.outsized.clone(),
            mainlines: self.mainlines.clone(),
            ..Self::default()
        }
    }

    /// Gives this table a create event of its own. Every check clones that one's auth fields, and
    /// threads that counted the same reference would all wait for one cache line.
    pub fn unshare_create(&mut self) {
        self.patterns.unshare_create(self.rows[0].auth_fields);
    }

    pub fn len(&self) -> usize {
        self.ids.len()
    }

    /// Whether the 32-bit offsets leave room for one more.
    pub fn has_room(&self) -> bool {
        self.edges.len() < i32::MAX as usize
    }

    pub fn find(&self, id: &EventId) -> Option<Event> {
        match (self.by_id.len()..self.len()).rfind(|&newest| self.ids[newest] == *id) {
            Some(at) => Some(Event::from_index(at)),
            None => {
                self.by_id.find(self.hasher.hash_one(id), |&event| self.id(event) == *id).copied()
            }
        }
    }

    #[inline]
    pub fn id(&self, event: Event) -> EventId {
        self.ids[event.index()]
    }

    #[inline]
    pub fn row(&self, event: Event) -> &Row {
        &self.rows[event.index()]
    }

    #[inline]
    pub fn auth_fields(&self, event: Event) -> AuthFields {
        self.patterns.unpack(self.row(event).auth_fields)
    }

    #[inline]
    pub fn timestamp(&self, event: Event) -> i64 {
        match self.row(event) {
            Row { height: OUTSIZED, .. } => self.outsized[&event].0,
            &Row { timestamp: [a, b, c, d, e, f], .. } => {
                i64::from_le_bytes([a, b, c, d, e, f, 0, 0])
            }
        }
    }

    /// An event's `prev_events`, and then its `auth_events`.
    #[inline]
    pub fn parents(&self, event: Event) -> &[Event] {
        let row = self.row(event);
        let len = usize::from(row.prev_len) + usize::from(row.auth_len);
        self.edges_at(row.edges_start as usize, len)
    }

    #[inline]
    pub fn prev(&self, event: Event) -> &[Event] {
        let row = self.row(event);
        self.edges_at(row.edges_start as usize, row.prev_len.into())
    }

    #[inline]
    pub fn auth(&self, event: Event) -> &[Event] {
        let row = self.row(event);
        self.edges_at(row.edges_start as usize + usize::from(row.prev_len), row.auth_len.into())
    }

    #[inline]
    fn edges_at(&self, start: usize, len: usize) -> &[Event] {
        &self.edges[start..start + len]
    }

    /// Inlined, since most callers want one field, and each may cost a wait for memory.
    #[inline(always)]
    pub fn facts(&self, event: Event) -> Facts {
        let row = self.row(event);
        let is_power_levels = row.auth_fields.key == Some(Key::POWER_LEVELS);
        let mainline = is_power_levels.then(|| self.mainlines.get(&event).copied()).flatten();
        let (depth, skip) = mainline.unwrap_or_default();
        let height = match row.height {
            OUTSIZED => self.outsized[&event].1,
            height => height.into(),
        };
        let place = usize::from(row.marks.get() >> MARK_BITS).checked_sub(1);
        Facts { height, power_levels: place.map(|at| self.auth(event)[at]), depth, skip }
    }

    pub fn involves_others(&self, event: Event) -> bool {
        self.row(event).marks.get() & INVOLVES_OTHERS != 0
    }

    pub fn underlies_settings(&self, event: Event) -> bool {
        self.row(event).marks.get() & UNDERLIES_SETTINGS != 0
    }

    pub fn heads(&self) -> &BTreeSet<Event> {
        &self.heads
    }

    pub fn push(&mut self, arrival: Arrival, edges: &Edges) -> Event {
        let Arrival { id, auth_fields, timestamp, verdict, facts, before } = arrival;
        let event = Event::from_index(self.len());
        if verdict.is_ok() {
            self.cover(&edges.prev);
            self.heads.insert(event);
        }
        if facts.depth > 0 {
            self.mainlines.insert(event, (facts.depth, facts.skip));
        }
        let [narrow @ .., high, highest] = timestamp.to_le_bytes();
        let height = facts.height.try_into().ok().filter(|_| [high, highest] == [0; 2]);
        let height = height.unwrap_or(OUTSIZED);
        if height == OUTSIZED {
            self.outsized.insert(event, (timestamp, facts.height));
        }
        let levels = edges.auth.iter().position(|&cited| Some(cited) == facts.power_levels);
        self.rows.push(Row {
            auth_fields: self.patterns.pack(auth_fields),
            verdict,
            after: before,
            edges_start: self.edges.len() as u32,
            prev_len: edges.prev.len() as u8,
            auth_len: edges.auth.len() as u8,
            timestamp: narrow,
            height,
            marks: Marks((levels.map_or(0, |at| at as u8 + 1) << MARK_BITS).into()),
        });
        self.edges.extend(edges.iter());
        self.ids.push(id);
        self.derive_hints(event);
        self.labels.push(edges);
        event
    }

    /// Says what is trusted about the event that was just pushed.
    pub fn trust(&mut self, event: Event, trusted: Trusted, source: u32) {
        self.labels.trust(event, trusted, source);
        if trusted == Trusted::Outlier {
            self.heads.remove(&event);
        }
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

    /// Says that the event which was just pushed changes the state.
    pub fn set_after(&mut self, after: StateId) {
        if let Some(row) = self.rows.last_mut() {
            row.after = after;
            row.mark(CHANGES_STATE);
        }
    }

    fn derive_hints(&mut self, event: Event) {
        let row = self.row(event);
        let (Some(key), Ok(())) = (row.auth_fields.key, row.verdict) else { return };
        if SETTINGS.contains(&key) {
            let mut pending = vec![event];
            while let Some(event) = pending.pop() {
                if self.rows[event.index()].mark(UNDERLIES_SETTINGS) {
                    pending.extend_from_slice(self.auth(event));
                }
            }
            return;
        }
        let involves_others = |cited: &Row| match cited.auth_fields.key {
            Some(other) if other != key => !SETTINGS.contains(&other),
            _ => cited.marks.get() & INVOLVES_OTHERS != 0,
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
            let row = self.row(event);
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

#[cfg(test)]
mod tests {
    use roomstate_event::{RoomVersion, Template};
    use roomstate_rules::Names;

    use super::*;

    #[test]
    fn what_a_row_is_too_narrow_for_comes_back_all_the_same() {
        let (room_id, sender) = ("!room:a".into(), "@ada:a".into());
        let (event_type, content) = ("m.room.message".into(), "{}".into());
        let message = Template { room_id, sender, event_type, content, ..Template::default() };
        let message = message.build(RoomVersion::V11).unwrap();
        let (id, mut table) = (message.id(), EventTable::default());
        let auth_fields = AuthFields::of(&message, id, &mut Names::default());
        for timestamp in [0, -1, (1 << 48) - 1, 1 << 48, i64::MIN, i64::MAX] {
            for height in [0, 65_534, 65_535, 65_536, u32::MAX] {
                let auth: crate::Events = (0..table.len().min(8)).map(Event::from_index).collect();
                let facts =
                    Facts { height, power_levels: auth.last().copied(), ..Facts::default() };
                let (auth_fields, before) = (auth_fields.clone(), StateId::EMPTY);
                let arrival =
                    Arrival { id, auth_fields, timestamp, verdict: Ok(()), facts, before };
                let event = table.push(arrival, &Edges { auth, ..Edges::default() });
                assert_eq!((table.timestamp(event), table.facts(event)), (timestamp, facts));
            }
        }
    }
}
