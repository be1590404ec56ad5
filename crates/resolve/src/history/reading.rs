//! How the step function reads a [`History`].

use std::convert::Infallible;
use std::ops::ControlFlow;

use roomstate_event::{EventId, RoomVersion};
use roomstate_rules::{AuthFields, Key};
use smallvec::SmallVec;

use super::{Change, History, Snapshot, StateId};
use crate::{Event, Events, Facts, World};

impl History {
    /// Visits, in order, every key at which two states differ, with the entry on each side.
    pub fn visit_differing_entries(
        &self,
        states: [Snapshot; 2],
        mut visit: impl FnMut(Key, Change),
    ) {
        let _ = self.arrays.diff(states.map(|state| state.entries), &mut |key, events| {
            visit(Key::from_index(key), events.map(Event::decode));
            ControlFlow::Continue(())
        });
    }

    /// Whether two states differ in at most `limit` entries. It costs no more than that many.
    pub fn are_within(&self, states: [Snapshot; 2], limit: usize) -> bool {
        let mut found = 0;
        let flow = self.arrays.diff(states.map(|state| state.entries), &mut |_, _| {
            found += 1;
            if found > limit { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        flow.is_continue()
    }

    /// In how many entries and closure counts two states differ. Counting stops above `limit`.
    pub fn distance(&self, states: [Snapshot; 2], limit: usize) -> usize {
        let mut found = 0;
        for arrays in [states.map(|state| state.entries), states.map(|state| state.counts)] {
            let _ = self.arrays.diff(arrays, &mut |_, _| {
                found += 1;
                if found > limit { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
        }
        found
    }

    /// The distinct states after `events`, in order.
    #[inline]
    pub(super) fn states_after(&self, events: &[Event]) -> SmallVec<[StateId; 4]> {
        let mut states: SmallVec<[_; 4]> = events.iter().map(|&event| self.after(event)).collect();
        states.sort_unstable();
        states.dedup();
        states
    }

    /// The resolution of any number of distinct states, which are in order.
    #[inline]
    pub(super) fn resolution_of(&mut self, states: &[StateId]) -> Snapshot {
        match states {
            [] => Snapshot::default(),
            [only] => self.snapshot(*only),
            _ => self.merge(states),
        }
    }

    /// Visits, in order, every event whose count differs between two closures, with both counts.
    pub fn visit_differing_counts(
        &self,
        states: [Snapshot; 2],
        mut visit: impl FnMut(Event, [u32; 2]),
    ) {
        let _ = self.arrays.diff(states.map(|state| state.counts), &mut |event, counts| {
            visit(Event::from_index(event), counts);
            ControlFlow::Continue(())
        });
    }
}

/// [`Events::from_slice`], without its call of `memcpy` for the usual lengths.
#[inline]
pub(super) fn few(events: &[Event]) -> Events {
    match *events {
        [a] => Events::from_buf_and_len([a; 4], 1),
        [a, b] => Events::from_buf_and_len([a, b, b, b], 2),
        [a, b, c] => Events::from_buf_and_len([a, b, c, c], 3),
        [a, b, c, d] => Events::from_buf([a, b, c, d]),
        _ => Events::from_slice(events),
    }
}

impl World for History {
    type State = Snapshot;
    type Error = Infallible;

    const NUMBERS_ANCESTORS_FIRST: bool = true;

    fn version(&self) -> RoomVersion {
        self.version
    }

    #[inline]
    fn id(&self, event: Event) -> EventId {
        self.events.id(event)
    }

    #[inline]
    fn auth_fields(&mut self, event: Event) -> Result<AuthFields, Infallible> {
        Ok(self.auth_fields_at(event))
    }

    #[inline]
    fn timestamp(&mut self, event: Event) -> Result<i64, Infallible> {
        Ok(self.events.timestamp(event))
    }

    #[inline]
    fn key(&mut self, event: Event) -> Result<Option<Key>, Infallible> {
        Ok(self.key_at(event))
    }

    #[inline]
    fn auth_events(&mut self, event: Event) -> Result<Events, Infallible> {
        Ok(few(self.events.auth(event)))
    }

    fn is_accepted(&mut self, event: Event) -> Result<bool, Infallible> {
        Ok(self.verdict(event).is_ok())
    }

    #[inline(always)]
    fn facts(&mut self, event: Event) -> Result<Facts, Infallible> {
        Ok(self.events.facts(event))
    }

    fn state_after(&mut self, events: &[Event]) -> Result<Snapshot, Infallible> {
        Ok(self.resolution_of(&self.states_after(events)))
    }

    fn expect(&self, events: impl Iterator<Item = Event> + Clone, cited: bool) {
        self.prefetch_rows(events, cited);
    }

    fn may_involve_others(&self, event: Event) -> bool {
        self.events.involves_others(event)
    }

    fn may_underlie_settings(&mut self, _: Snapshot, event: Event) -> Result<bool, Infallible> {
        Ok(self.events.underlies_settings(event))
    }

    #[inline]
    fn entry(&mut self, state: Snapshot, key: Key) -> Result<Option<Event>, Infallible> {
        Ok(self.get(state, key))
    }

    #[inline]
    fn count(&mut self, state: Snapshot, event: Event) -> Result<u32, Infallible> {
        Ok(self.count_in(state, event))
    }

    fn differing_entries(
        &mut self,
        states: [Snapshot; 2],
    ) -> Result<Vec<(Key, Change)>, Infallible> {
        let mut found = Vec::new();
        self.visit_differing_entries(states, |key, change| found.push((key, change)));
        Ok(found)
    }

    fn differing_counts(
        &mut self,
        states: [Snapshot; 2],
    ) -> Result<Vec<(Event, [u32; 2])>, Infallible> {
        let mut found = Vec::new();
        self.visit_differing_counts(states, |event, counts| found.push((event, counts)));
        Ok(found)
    }

    fn derive(
        &mut self,
        state: Snapshot,
        entries: &[(Key, Change)],
        counts: &[(Event, u32)],
    ) -> Result<Snapshot, Infallible> {
        let id = self.states.add(state.id, entries.iter().map(|(_, change)| *change));
        Ok(self.write(id, state, entries, counts))
    }
}
