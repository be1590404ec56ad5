//! Matrix's two orderings. Each is the order of time, sorted by one small number.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::bits::Bits;
use super::columns::{Columns, Context, Timed};
use crate::history::History;

/// Sorting an event costs about as much as passing over so many that are in order.
const PASSED_FOR_EACH_SORTED: usize = 64;
const BATCH: usize = 512;
const NOBODY: u32 = u32::MAX;

impl Columns {
    /// The reverse topological power ordering.
    pub fn power_order(&self, history: &History, set: &Bits) -> Vec<u32> {
        let mut ranks = vec![0; self.powers.len()];
        self.powers.values().rev().zip(0..).for_each(|(&power, rank)| ranks[power as usize] = rank);
        let order = self.sorted(history, set, ranks.len(), |it| ranks[it.power as usize]);
        self.ancestors_first(set, &order)
    }

    /// The mainline ordering that is based on these power levels.
    pub fn mainline_order(&self, history: &History, set: &Bits, levels: Option<u32>) -> Vec<u32> {
        let mut positions = vec![0; self.levels.len()];
        let mut on_mainline = levels.map_or(0, |event| self.levels_ids[&event] as usize);
        while on_mainline != 0 {
            positions[on_mainline] = self.levels[on_mainline].depth;
            on_mainline = self.levels[on_mainline].parent as usize;
        }
        for (number, levels) in self.levels.iter().enumerate() {
            positions[number] = positions[number].max(positions[levels.parent as usize]);
        }
        self.sorted(history, set, positions.len(), |it| positions[it.levels as usize])
    }

    /// The events of `set` by their rank, which is below `ranks`, then by timestamp, then by ID.
    #[inline(never)]
    fn sorted(
        &self,
        history: &History,
        set: &Bits,
        ranks: usize,
        rank_of: impl Fn(&Context) -> u32,
    ) -> Vec<u32> {
        let context_ranks = Vec::from_iter(self.contexts.iter().map(rank_of));
        let rank_of = |event: u32| context_ranks[self.citations[event as usize].context()] as usize;
        let count = set.count();
        if count * PASSED_FOR_EACH_SORTED < self.by_time.len() {
            let mut events =
                Vec::from_iter(set.to_vec().into_iter().map(|it| Timed::of(history, it)));
            Timed::sort(history, &mut events);
            events.sort_by_cached_key(|it| rank_of(it.event));
            return events.into_iter().map(|it| it.event).collect();
        }
        let (mut places, mut sorted) = (vec![0; ranks + 1], vec![0; count]);
        set.for_each(|event| places[rank_of(event) + 1] += 1);
        (1..ranks).for_each(|rank| places[rank] += places[rank - 1]);
        let mut members = [0; BATCH + 1];
        for events in self.by_time.chunks(BATCH) {
            // Each event is written, and stays only if it is in the set. That takes no branch.
            let len = events.iter().fold(0, |len, &event| {
                members[len] = event;
                len + usize::from(set.has(event))
            });
            for &event in &members[..len] {
                let place = &mut places[rank_of(event)];
                sorted[*place] = event;
                *place += 1;
            }
        }
        sorted
    }

    /// Kahn's algorithm, which always takes the first of `order` that cites none that is left.
    ///
    /// An event that is not ready waits for one that it cites. Only those go through a heap.
    #[inline(never)]
    fn ancestors_first(&self, set: &Bits, order: &[u32]) -> Vec<u32> {
        let all_citations = Vec::from_iter(order.iter().map(|&it| self.citations[it as usize]));
        let (mut left, slot, mut sorted) = (set.clone(), set.ranks(), Vec::new());
        // A list of the places that wait for an event begins at its slot, and goes on by place.
        let [mut first_waiter, mut next_waiter] = [(); 2].map(|()| vec![NOBODY; order.len()]);
        let (mut woken, mut is_awaited) = (BinaryHeap::new(), Bits::new(self.len()));
        sorted.reserve_exact(order.len());
        for next in 0..order.len() as u32 {
            let mut candidate = Some(next);
            while let Some(place) = candidate {
                let (event, citations) = (order[place as usize], all_citations[place as usize]);
                let own = Some(citations.own).filter(|&own| own != event && left.has(own));
                let others = || self.contexts[citations.context()].cited.iter().copied();
                if let Some(awaited) = own.or_else(|| others().rfind(|&it| left.has(it))) {
                    is_awaited.insert(awaited);
                    next_waiter[place as usize] =
                        std::mem::replace(&mut first_waiter[slot(awaited)], place);
                } else {
                    left.flip(event);
                    sorted.push(event);
                    let mut waiter =
                        if is_awaited.has(event) { first_waiter[slot(event)] } else { NOBODY };
                    while waiter != NOBODY {
                        woken.push(Reverse(waiter));
                        waiter = next_waiter[waiter as usize];
                    }
                }
                candidate = woken.pop().map(|Reverse(place)| place);
            }
        }
        sorted
    }
}
