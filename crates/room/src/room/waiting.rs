//! Events that wait for an ancestor.
//!
//! A whole room may be here, if it arrives backwards, so the events themselves stay in the log.
//! Each waits for just one of the parents that it lacks, and is looked at again when that resolves.
//! The others are only counted as cited, so that they are sought and kept meanwhile.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::RandomState;
use hashbrown::{HashMap, HashTable};
use roomstate_event::{EventId, Pdu};

use super::Dag;
use crate::{Log, Room, RoomError};

/// How many missing ancestors an answer names at most.
pub const MOST_NAMED: usize = 64;
const ABSENT: u64 = u64::MAX;
const END: u32 = u32::MAX;

#[derive(Debug, Default)]
pub struct Waiting {
    slots: Vec<Slot>,
    free: Vec<u32>,
    by_id: HashTable<u32>,
    hasher: RandomState,
    /// The slots of events that are cited, and are not here even to wait.
    absent: BTreeSet<u32>,
    /// The events that are postponed, and those that wait for one of these. Each has the ancestor
    /// that it waits for, and a postponed one has none.
    held_up: HashMap<EventId, Option<EventId>>,
    /// By place in the log, the missing ancestors that have been worked out since the last change.
    named: HashMap<u64, Arc<[EventId]>>,
    /// The events that the room has gone on without. They still resolve if their ancestors come.
    pub skipped: BTreeSet<EventId>,
}

/// An event that waits, is cited by one that waits, or both.
#[derive(Debug)]
struct Slot {
    id: EventId,
    place: u64,
    first_waiter: u32,
    /// The next event that waits for the same parent as this one.
    next_waiter: u32,
    /// How often the waiting events cite this one.
    citations: u32,
}

impl Waiting {
    pub fn len(&self) -> usize {
        self.by_id.len() - self.absent.len() - self.skipped.len()
    }

    /// Where the log has this waiting event.
    pub fn place(&self, id: &EventId) -> Option<u64> {
        self.find(id).map(|slot| self.slots[slot as usize].place).filter(|&place| place != ABSENT)
    }

    pub fn ids(&self) -> impl Iterator<Item = EventId> {
        // Not by `by_id`, whose order differs from run to run.
        let held = self.slots.iter().filter(|slot| slot.place != ABSENT).map(|slot| slot.id);
        held.filter(|id| !self.skipped.contains(id))
    }

    /// Those that an event hangs on come first. Many of the others lie behind them.
    pub fn absent(&self) -> impl Iterator<Item = EventId> {
        let slots = |has_waiter| {
            let slots = self.absent.iter().map(|&slot| &self.slots[slot as usize]);
            slots.filter(move |slot| (slot.first_waiter != END) == has_waiter)
        };
        slots(true).chain(slots(false)).map(|slot| slot.id)
    }

    /// The events that wait for the one in a slot, directly or through others.
    fn waiters_of(&self, slot: u32) -> impl Iterator<Item = EventId> {
        let mut unvisited = vec![self.slots[slot as usize].first_waiter];
        std::iter::from_fn(move || {
            let waiter = self.slots.get(unvisited.pop()? as usize)?;
            let further = [waiter.first_waiter, waiter.next_waiter];
            unvisited.extend(further.into_iter().filter(|&it| it != END));
            Some(waiter.id)
        })
        .filter(|id| !self.skipped.contains(id))
    }

    /// Makes an event wait for `missing`. It must not be waiting for anything else.
    pub fn hold(&mut self, id: EventId, place: u64, missing: EventId) {
        let (waiter, awaited) = (self.move_to(&id, place), self.slot(&missing));
        let next = std::mem::replace(&mut self.slots[awaited as usize].first_waiter, waiter);
        self.slots[waiter as usize].next_waiter = next;
        self.set_held_up(waiter, Some(missing), self.is_held_up(&missing));
    }

    /// Notes that an event waits for nothing but its turn.
    pub fn postpone(&mut self, id: &EventId, place: u64) {
        let slot = self.move_to(id, place);
        self.skipped.remove(id);
        self.set_held_up(slot, None, true);
    }

    pub fn is_held_up(&self, id: &EventId) -> bool {
        self.held_up.contains_key(id)
    }

    pub fn blocker_of(&self, id: &EventId) -> Option<EventId> {
        let mut blocker = id;
        while let Some(awaited) = self.held_up.get(blocker)? {
            blocker = awaited;
        }
        Some(*blocker)
    }

    /// Marks an event that waits for `awaited`, and all that wait for that event.
    fn set_held_up(&mut self, slot: u32, awaited: Option<EventId>, is_held_up: bool) {
        let mut unvisited = vec![(slot, awaited)];
        while let Some((slot, awaited)) = unvisited.pop() {
            let Slot { id, first_waiter, .. } = self.slots[slot as usize];
            let has_changed = match is_held_up {
                true => self.held_up.insert(id, awaited).is_none(),
                false => self.held_up.remove(&id).is_some(),
            };
            if has_changed {
                let present = |waiter: u32| (waiter != END).then_some(waiter);
                let next = |&waiter: &u32| present(self.slots[waiter as usize].next_waiter);
                let waiters = std::iter::successors(present(first_waiter), next);
                unvisited.extend(waiters.map(|waiter| (waiter, Some(id))));
            }
        }
    }

    /// Notes where the log has an event. Returns its slot.
    pub fn move_to(&mut self, id: &EventId, place: u64) -> u32 {
        let slot = self.slot(id);
        if std::mem::replace(&mut self.slots[slot as usize].place, place) != place {
            self.named = HashMap::new();
        }
        self.absent.remove(&slot);
        slot
    }

    /// Forgets an event that is now resolved, and adds the places of its waiters to `woken`.
    pub fn release(&mut self, id: &EventId, woken: &mut Vec<u64>) {
        // One that was here and lacked nothing changes no answer, so a long line is not read again at each step.
        let lacked = self.place(id).map(|place| self.named.remove(&place).unwrap_or_default());
        if lacked.is_none_or(|missing| !missing.is_empty()) {
            self.named = HashMap::new();
        }
        let entry =
            self.by_id.find_entry(self.hasher.hash_one(id), |&s| self.slots[s as usize].id == *id);
        let Ok(entry) = entry else { return };
        let slot = entry.remove().0;
        self.held_up.remove(id);
        self.skipped.remove(id);
        let mut waiter = self.slots[slot as usize].first_waiter;
        while let Some(slot) = self.slots.get(waiter as usize) {
            woken.push(slot.place);
            waiter = slot.next_waiter;
        }
        self.absent.remove(&slot);
        self.slots[slot as usize].place = ABSENT;
        self.free.push(slot);
        if self.free.len() > self.by_id.len() {
            self.compact();
        }
    }

    /// Takes an event off the list of those that wait for `parent`, if it is on that list.
    fn unlink(&mut self, id: &EventId, parent: &EventId) {
        let (Some(waiter), Some(awaited)) = (self.find(id), self.find(parent)) else { return };
        let (mut previous, mut current) = (END, self.slots[awaited as usize].first_waiter);
        while current != waiter {
            let Some(slot) = self.slots.get(current as usize) else { return };
            (previous, current) = (current, slot.next_waiter);
        }
        let next = self.slots[waiter as usize].next_waiter;
        match self.slots.get_mut(previous as usize) {
            Some(previous) => previous.next_waiter = next,
            None => self.slots[awaited as usize].first_waiter = next,
        }
    }

    /// Has a waiting event wait for nothing, and cite nothing. It must be released next.
    pub fn detach(&mut self, event: &Pdu) {
        self.named = HashMap::new();
        for parent in event.prev_events().iter().chain(event.auth_events()) {
            self.unlink(&event.id(), parent);
            self.uncite(parent);
        }
    }

    fn cite(&mut self, id: &EventId) {
        let slot = self.slot(id);
        self.slots[slot as usize].citations += 1;
    }

    /// Takes a citation back. An event that has resolved meanwhile has none left.
    fn uncite(&mut self, id: &EventId) {
        let Some(slot) = self.find(id) else { return };
        let slot = &mut self.slots[slot as usize];
        slot.citations -= 1;
        if slot.citations == 0 && slot.place == ABSENT {
            self.release(id, &mut Vec::new());
        }
    }

    fn is_awaited(&self, id: &EventId) -> bool {
        self.find(id).is_some_and(|slot| self.slots[slot as usize].citations > 0)
    }

    /// Gives back the free slots. While a room that came backwards resolves, this table has to
    /// shrink as the history grows, or both would be in memory at full size.
    fn compact(&mut self) {
        let mut moved_to = vec![END; self.slots.len()];
        self.by_id.iter().for_each(|&slot| moved_to[slot as usize] = 0);
        let mut kept = 0;
        for (slot, new) in moved_to.iter_mut().enumerate().filter(|(_, new)| **new != END) {
            self.slots.swap(kept, slot);
            *new = kept as u32;
            kept += 1;
        }
        self.slots.truncate(kept);
        self.slots.shrink_to_fit();
        self.free = Vec::new();
        self.held_up.shrink_to_fit();

        let moved = |slot: u32| moved_to.get(slot as usize).copied().unwrap_or(END);
        for slot in &mut self.slots {
            (slot.first_waiter, slot.next_waiter) =
                (moved(slot.first_waiter), moved(slot.next_waiter));
        }
        self.absent = self.absent.iter().map(|&slot| moved(slot)).collect();
        self.by_id.iter_mut().for_each(|slot| *slot = moved(*slot));
        self.by_id.shrink_to_fit(|&slot| self.hasher.hash_one(self.slots[slot as usize].id));
    }

    fn find(&self, id: &EventId) -> Option<u32> {
        self.by_id
            .find(self.hasher.hash_one(id), |&slot| self.slots[slot as usize].id == *id)
            .copied()
    }

    fn slot(&mut self, id: &EventId) -> u32 {
        if let Some(slot) = self.find(id) {
            return slot;
        }
        let fresh =
            Slot { id: *id, place: ABSENT, first_waiter: END, next_waiter: END, citations: 0 };
        let slot = self.free.pop().unwrap_or(self.slots.len() as u32);
        match self.slots.get_mut(slot as usize) {
            Some(old) => *old = fresh,
            None => self.slots.push(fresh),
        }
        let hash = |slot: &u32| self.hasher.hash_one(self.slots[*slot as usize].id);
        self.by_id.insert_unique(hash(&slot), slot, hash);
        self.absent.insert(slot);
        slot
    }
}

impl Dag {
    /// Takes in an event that lacks an ancestor, and has not waited before.
    pub fn begin_waiting(&mut self, pdu: &Pdu, place: u64, missing: EventId) {
        let cited = pdu.prev_events().iter().chain(pdu.auth_events());
        cited.filter(|id| self.history.find(id).is_none()).for_each(|id| self.waiting.cite(id));
        self.hold(pdu.id(), place, missing);
        self.redactions.newly_waiting.extend(pdu.redacts().map(|_| pdu.id()));
    }

    /// Makes an event wait for `missing`. If that is an outlier, nothing is sought and nothing wakes it.
    pub fn hold(&mut self, id: EventId, place: u64, missing: EventId) {
        if self.history.find(&missing).is_none() {
            return self.waiting.hold(id, place, missing);
        }
        let slot = self.waiting.move_to(&id, place);
        self.waiting.set_held_up(slot, None, false);
    }
}

impl<L: Log> Room<L> {
    /// Whether this event has not resolved, and a waiting one cites it.
    pub fn is_awaited(&self, id: &EventId) -> bool {
        self.dag.waiting.is_awaited(id)
    }

    /// Each event that has not come, with the events that it holds up. No event is held up by two.
    pub fn missing_with_waiters(
        &self,
    ) -> impl Iterator<Item = (EventId, impl Iterator<Item = EventId>)> {
        let waiting = &self.dag.waiting;
        waiting.absent.iter().map(|&it| (waiting.slots[it as usize].id, waiting.waiters_of(it)))
    }

    /// The waiting events that hang on this one now. Others may cite it too.
    pub fn direct_waiters(&self, id: &EventId) -> impl Iterator<Item = EventId> {
        let waiting = &self.dag.waiting;
        let at = |slot: u32| waiting.slots.get(slot as usize);
        let first = waiting.find(id).and_then(at).and_then(|slot| at(slot.first_waiter));
        std::iter::successors(first, move |slot| at(slot.next_waiter)).map(|slot| slot.id)
    }

    /// Forgets a waiting event, unless another cites it. Returns whether it did.
    pub fn discard(&mut self, id: &EventId) -> Result<bool, RoomError> {
        let place = self.dag.waiting.place(id).filter(|_| !self.is_awaited(id));
        let Some(place) = place else { return Ok(false) };
        let event = self.read_waiting(place)?;
        self.log.remove(place)?;
        self.dag.waiting.detach(&event);
        self.dag.waiting.release(id, &mut Vec::new());
        self.dag.ancient.postponed.retain(|postponed| postponed != id);
        Ok(true)
    }

    /// Forgets a postponed event. Those that wait for it then miss it, as if it had never come.
    pub fn discard_postponed(&mut self, id: &EventId) -> Result<(), RoomError> {
        let waiting = &self.dag.waiting;
        let is_postponed = waiting.blocker_of(id) == Some(*id);
        let Some(slot) = waiting.find(id).filter(|_| is_postponed) else { return Ok(()) };
        if !self.discard(id)? {
            let waiting = &mut self.dag.waiting;
            self.log.remove(waiting.slots[slot as usize].place)?;
            waiting.set_held_up(slot, None, false);
            waiting.move_to(id, ABSENT);
            waiting.absent.insert(slot);
            self.dag.ancient.postponed.retain(|postponed| postponed != id);
        }
        Ok(())
    }

    /// The absent ancestors of the waiting event at `start`: all of them, or else the least IDs.
    pub(crate) fn missing_below(&mut self, start: u64) -> Result<Vec<EventId>, RoomError> {
        let mut stack = vec![start];
        while let Some(&place) = stack.last() {
            if !self.dag.waiting.named.contains_key(&place) {
                let (pdu, height) = (self.read_waiting(place)?, stack.len());
                let (history, waiting) = (&self.dag.history, &mut self.dag.waiting);
                let is_outlier = |id: &_| history.find(id).is_some_and(|it| history.is_outlier(it));
                let outliers = pdu.prev_events().iter().copied().filter(is_outlier);
                let (mut missing, mut shared) = (Vec::from_iter(outliers), None);
                for id in pdu.prev_events().iter().chain(pdu.auth_events()) {
                    match waiting.place(id).map(|place| (place, waiting.named.get(&place))) {
                        Some((_, Some(named))) => missing.extend_from_slice(shared.insert(named)),
                        Some((parent, None)) => stack.push(parent),
                        None => missing.extend(history.find(id).is_none().then_some(id)),
                    }
                }
                if stack.len() > height {
                    continue;
                }
                missing.sort_unstable();
                missing.dedup();
                missing.truncate(MOST_NAMED);
                let shared = shared.filter(|named| named[..] == missing).cloned();
                waiting.named.insert(place, shared.unwrap_or_else(|| missing.into()));
            }
            stack.pop();
        }
        Ok(self.dag.waiting.named[&start].to_vec())
    }
}
