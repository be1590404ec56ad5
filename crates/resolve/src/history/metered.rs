//! A history that may be read only so often.
//!
//! What a [`Merge`](crate::merge::Merge) will cost cannot be told beforehand: parents that differ in
//! one entry can have it walk the whole room. So it is begun, and given up once it has read too much.

use std::convert::Infallible;
use std::ops::ControlFlow;

use roomstate_event::{EventId, RoomVersion};
use roomstate_rules::{AuthFields, Key};

use super::arrays::Array;
use super::{Change, History, Snapshot};
use crate::{Event, Events, Facts, World};

/// Each place where two states differ counts for so many reads. A merge needs more than that for
/// it, so one that is too large ends before it has read anything else.
const READS_FOR_EACH_DIFFERENCE: usize = 4;

pub struct Metered<'a> {
    pub history: &'a mut History,
    pub reads_left: usize,
}

#[derive(Debug)]
pub struct OutOfReads;

impl<'a> Metered<'a> {
    pub fn new(history: &'a mut History, reads: usize) -> Self {
        Self { history, reads_left: reads }
    }

    #[inline(always)]
    fn read<T>(
        &mut self,
        read: impl FnOnce(&mut History) -> Result<T, Infallible>,
    ) -> Result<T, OutOfReads> {
        self.reads_left = self.reads_left.checked_sub(1).ok_or(OutOfReads)?;
        let Ok(found) = read(self.history);
        Ok(found)
    }

    fn differences<T>(
        &mut self,
        arrays: [Array; 2],
        describe: impl Fn(usize, [u32; 2]) -> T,
    ) -> Result<Vec<T>, OutOfReads> {
        let (mut found, most) = (Vec::new(), self.reads_left / READS_FOR_EACH_DIFFERENCE);
        let flow = self.history.arrays.diff(arrays, &mut |index, sides| {
            found.push(describe(index, sides));
            if found.len() > most { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        flow.continue_value().ok_or(OutOfReads)?;
        self.reads_left -= found.len() * READS_FOR_EACH_DIFFERENCE;
        Ok(found)
    }
}

impl World for Metered<'_> {
    type State = Snapshot;
    type Error = OutOfReads;

    const NUMBERS_ANCESTORS_FIRST: bool = History::NUMBERS_ANCESTORS_FIRST;

    fn version(&self) -> RoomVersion {
        self.history.version
    }

    #[inline]
    fn id(&self, event: Event) -> EventId {
        self.history.id(event)
    }

    #[inline]
    fn auth_fields(&mut self, event: Event) -> Result<AuthFields, OutOfReads> {
        self.read(|it| it.auth_fields(event))
    }

    #[inline]
    fn timestamp(&mut self, event: Event) -> Result<i64, OutOfReads> {
        self.read(|it| it.timestamp(event))
    }

    #[inline]
    fn key(&mut self, event: Event) -> Result<Option<Key>, OutOfReads> {
        self.read(|it| it.key(event))
    }

    #[inline]
    fn auth_events(&mut self, event: Event) -> Result<Events, OutOfReads> {
        self.read(|it| it.auth_events(event))
    }

    fn is_accepted(&mut self, event: Event) -> Result<bool, OutOfReads> {
        self.read(|it| it.is_accepted(event))
    }

    #[inline(always)]
    fn facts(&mut self, event: Event) -> Result<Facts, OutOfReads> {
        self.read(|it| it.facts(event))
    }

    fn state_after(&mut self, events: &[Event]) -> Result<Snapshot, OutOfReads> {
        self.read(|it| it.state_after(events))
    }

    fn expect(&self, events: impl Iterator<Item = Event> + Clone, cited: bool) {
        self.history.expect(events, cited);
    }

    fn may_involve_others(&self, event: Event) -> bool {
        self.history.may_involve_others(event)
    }

    fn may_underlie_settings(&mut self, state: Snapshot, event: Event) -> Result<bool, OutOfReads> {
        self.read(|it| it.may_underlie_settings(state, event))
    }

    #[inline]
    fn entry(&mut self, state: Snapshot, key: Key) -> Result<Option<Event>, OutOfReads> {
        self.read(|it| it.entry(state, key))
    }

    #[inline]
    fn count(&mut self, state: Snapshot, event: Event) -> Result<u32, OutOfReads> {
        self.read(|it| it.count(state, event))
    }

    fn differing_entries(
        &mut self,
        states: [Snapshot; 2],
    ) -> Result<Vec<(Key, Change)>, OutOfReads> {
        let describe = |key, events: [u32; 2]| (Key::from_index(key), events.map(Event::decode));
        self.differences(states.map(|state| state.entries), describe)
    }

    fn differing_counts(
        &mut self,
        states: [Snapshot; 2],
    ) -> Result<Vec<(Event, [u32; 2])>, OutOfReads> {
        let describe = |event, counts| (Event::from_index(event), counts);
        self.differences(states.map(|state| state.counts), describe)
    }

    fn derive(
        &mut self,
        state: Snapshot,
        entries: &[(Key, Change)],
        counts: &[(Event, u32)],
    ) -> Result<Snapshot, OutOfReads> {
        let Ok(derived) = self.history.derive(state, entries, counts);
        Ok(derived)
    }
}
