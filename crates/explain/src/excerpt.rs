//! All that one merge can read, copied out of a room a little at a time.
//!
//! That is where the parents differ, the auth chains of the events there, and the entries that the
//! rules may look up for any of those. None of it changes as the room grows.

use std::collections::BTreeMap;

use roomstate_event::{EventId, RoomVersion};
use roomstate_resolve::{Change, Event, Events, Facts, History, SETTINGS, StateId, World};
use roomstate_rules::{AuthFields, Key};

/// How many events or keys one slice of work on the room deals with. That takes about a
/// millisecond.
const PER_SLICE: usize = 4096;

/// A [`World`] whose only states are the parents of one merge, numbered from 0.
pub struct Excerpt {
    version: RoomVersion,
    /// Two or more, all different.
    parents: Vec<StateId>,
    /// For each parent after the first, how it differs from the first.
    differences: Vec<Differences>,
    rows: Vec<Row>,
    /// By event, where its row is, counting from 1. Unlike a hash table, this never has to be
    /// rebuilt.
    places: Vec<u32>,
    /// By key, the first parent's entry, once it has been looked up.
    entries: Vec<Option<Option<Event>>>,
    pending: Vec<Event>,
    /// How many rows are of events that may be replayed, once they are all here.
    replayable: Option<usize>,
    /// For how many of those the entries have been looked up.
    looked_up: usize,
}

/// Something was read that is not in the excerpt.
#[derive(Debug)]
pub struct NotCopied;

struct Differences {
    entries: Vec<(Key, Change)>,
    counts: Vec<(Event, [u32; 2])>,
}

pub struct Row {
    pub id: EventId,
    pub auth_fields: AuthFields,
    pub timestamp: i64,
    pub auth: Events,
    pub replaced: Option<Event>,
    facts: Facts,
    count_in_first: u32,
    involves_others: bool,
    underlies_settings: bool,
}

/// The entry that an event replaced. An outlier has no state, and only its `auth_events` can tell.
pub fn predecessor(history: &History, event: Event) -> Option<Event> {
    if history.after(event) != StateId::EMPTY {
        return history.replaced_by(event);
    }
    let key = history.key_at(event)?;
    history.auth_of(event).iter().copied().find(|&cited| history.key_at(cited) == Some(key))
}

impl Excerpt {
    pub fn new(history: &History, parents: Vec<StateId>) -> Self {
        Self {
            version: history.version(),
            parents,
            differences: Vec::new(),
            rows: Vec::new(),
            places: vec![0; history.len()],
            entries: vec![None; history.names().len()],
            pending: Vec::new(),
            replayable: None,
            looked_up: 0,
        }
    }

    /// Copies some more. Returns whether that was all.
    pub fn copy(&mut self, history: &mut History) -> bool {
        if let Some(&other) = self.parents.get(self.differences.len() + 1) {
            self.compare(history, other);
        } else if !self.pending.is_empty() {
            self.copy_pending(history);
        } else if self.looked_up < *self.replayable.get_or_insert(self.rows.len()) {
            self.look_up_entries(history);
        } else {
            return true;
        }
        false
    }

    /// The parents, as this world names them.
    pub fn parents(&self) -> std::ops::Range<usize> {
        0..self.parents.len()
    }

    /// Which of them is `state`.
    pub fn parent(&self, state: StateId) -> Result<usize, NotCopied> {
        self.parents.iter().position(|&parent| parent == state).ok_or(NotCopied)
    }

    pub fn row(&self, event: Event) -> Result<&Row, NotCopied> {
        let place = self.places.get(event.index()).and_then(|place| place.checked_sub(1));
        place.map(|place| &self.rows[place as usize]).ok_or(NotCopied)
    }

    pub fn get(&self, parent: usize, key: Key) -> Result<Option<Event>, NotCopied> {
        let differing = parent.checked_sub(1).and_then(|other| {
            let entries = &self.differences[other].entries;
            entries.binary_search_by_key(&key, |it| it.0).ok().map(|at| entries[at].1[1])
        });
        differing.or_else(|| *self.entries.get(key.index())?).ok_or(NotCopied)
    }

    pub fn count_in(&self, parent: usize, event: Event) -> Result<u32, NotCopied> {
        let differing = parent.checked_sub(1).and_then(|other| {
            let counts = &self.differences[other].counts;
            counts.binary_search_by_key(&event, |it| it.0).ok().map(|at| counts[at].1[1])
        });
        differing.map_or_else(|| Ok(self.row(event)?.count_in_first), Ok)
    }

    fn compare(&mut self, history: &mut History, other: StateId) {
        let states = [self.parents[0], other].map(|state| history.snapshot(state));
        let (Ok(entries), Ok(counts)) =
            (history.differing_entries(states), history.differing_counts(states));
        self.pending.extend(entries.iter().flat_map(|(_, change)| change).flatten());
        self.pending.extend(counts.iter().filter(|(_, it)| it.contains(&0)).map(|it| it.0));
        // The mainline is that of the resolved power levels, which no conflicted event need cite.
        for key in SETTINGS {
            self.entries[key.index()] = Some(history.get(states[0], key));
            self.pending.extend(history.get(states[0], key));
        }
        self.differences.push(Differences { entries, counts });
    }

    fn copy_pending(&mut self, history: &mut History) {
        let first = history.snapshot(self.parents[0]);
        for _ in 0..PER_SLICE {
            let Some(event) = self.pending.pop() else { break };
            if self.places[event.index()] != 0 {
                continue;
            }
            let (Ok(timestamp), Ok(facts)) = (history.timestamp(event), history.facts(event));
            let Ok(underlies_settings) = history.may_underlie_settings(first, event);
            let row = Row {
                id: history.id(event),
                auth_fields: history.auth_fields_at(event),
                timestamp,
                auth: history.auth_of(event).into(),
                replaced: predecessor(history, event),
                facts,
                count_in_first: history.count_in(first, event),
                involves_others: history.may_involve_others(event),
                underlies_settings,
            };
            self.pending.extend(row.auth.iter().chain(&row.replaced));
            self.rows.push(row);
            self.places[event.index()] = self.rows.len() as u32;
        }
    }

    fn look_up_entries(&mut self, history: &mut History) {
        let first = history.snapshot(self.parents[0]);
        let end = self.replayable.unwrap_or(0).min(self.looked_up + PER_SLICE);
        for row in &self.rows[std::mem::replace(&mut self.looked_up, end)..end] {
            for key in row.auth_fields.auth_keys().into_iter().chain(row.auth_fields.key()) {
                if self.entries[key.index()].is_none() {
                    let entry = history.get(first, key);
                    self.entries[key.index()] = Some(entry);
                    self.pending.extend(entry);
                }
            }
        }
    }

    /// Where two parents differ, from where each differs from the first. Of very many parents, the
    /// resolver compares each with the next.
    fn between<K: Copy + Ord, V: Copy + Eq>(
        &self,
        parents: [usize; 2],
        list: impl Fn(&Differences) -> &[(K, [V; 2])],
    ) -> Vec<(K, [V; 2])> {
        let mut pairs = BTreeMap::new();
        for (side, parent) in parents.into_iter().enumerate() {
            let from_first =
                parent.checked_sub(1).map_or(&[][..], |it| list(&self.differences[it]));
            for &(at, [first, own]) in from_first {
                pairs.entry(at).or_insert([first; 2])[side] = own;
            }
        }
        pairs.into_iter().filter(|(_, [a, b])| a != b).collect()
    }
}

impl World for Excerpt {
    type State = usize;
    type Error = NotCopied;

    fn version(&self) -> RoomVersion {
        self.version
    }

    /// The resolver asks only for the IDs of events that it has read.
    fn id(&self, event: Event) -> EventId {
        self.row(event).map_or(EventId::from_bytes([0; 32]), |row| row.id)
    }

    fn auth_fields(&mut self, event: Event) -> Result<AuthFields, NotCopied> {
        Ok(self.row(event)?.auth_fields.clone())
    }

    fn timestamp(&mut self, event: Event) -> Result<i64, NotCopied> {
        Ok(self.row(event)?.timestamp)
    }

    fn key(&mut self, event: Event) -> Result<Option<Key>, NotCopied> {
        Ok(self.row(event)?.auth_fields.key())
    }

    fn auth_events(&mut self, event: Event) -> Result<Events, NotCopied> {
        Ok(self.row(event)?.auth.clone())
    }

    /// States and their auth chains hold accepted events only.
    fn is_accepted(&mut self, event: Event) -> Result<bool, NotCopied> {
        self.row(event).map(|_| true)
    }

    fn facts(&mut self, event: Event) -> Result<Facts, NotCopied> {
        Ok(self.row(event)?.facts)
    }

    fn state_after(&mut self, _: &[Event]) -> Result<usize, NotCopied> {
        Err(NotCopied)
    }

    fn may_involve_others(&self, event: Event) -> bool {
        self.row(event).map_or(true, |row| row.involves_others)
    }

    fn may_underlie_settings(&mut self, _: usize, event: Event) -> Result<bool, NotCopied> {
        Ok(self.row(event)?.underlies_settings)
    }

    fn entry(&mut self, parent: usize, key: Key) -> Result<Option<Event>, NotCopied> {
        self.get(parent, key)
    }

    fn count(&mut self, parent: usize, event: Event) -> Result<u32, NotCopied> {
        self.count_in(parent, event)
    }

    fn differing_entries(&mut self, states: [usize; 2]) -> Result<Vec<(Key, Change)>, NotCopied> {
        Ok(self.between(states, |it| &it.entries))
    }

    fn differing_counts(
        &mut self,
        states: [usize; 2],
    ) -> Result<Vec<(Event, [u32; 2])>, NotCopied> {
        Ok(self.between(states, |it| &it.counts))
    }

    fn derive(
        &mut self,
        _: usize,
        _: &[(Key, Change)],
        _: &[(Event, u32)],
    ) -> Result<usize, NotCopied> {
        Err(NotCopied)
    }
}
