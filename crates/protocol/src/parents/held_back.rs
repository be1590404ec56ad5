//! Costly merges and their descendants, on which nobody builds for a while.
//!
//! Whoever builds on an event makes every other server work out all its ancestors first. A hostile
//! member can give each resident other costly merges, and would so cut them off from each other. A
//! descendant is held back by its ancestry alone, since anybody can sign it under another name.

use std::collections::BTreeMap;

use super::graph::{Ancestors, Graph, Position};
use crate::Time;

/// The events that are held back, each until every costly merge below it has had its time.
#[derive(Debug, Default)]
pub(super) struct HeldBack {
    merges: BTreeMap<Position, Time>,
    /// Those merges and their descendants.
    events: BTreeMap<Position, Time>,
    /// The unmerged events with a child that is held back for longer, and whether each has been held
    /// back itself. Otherwise anybody could hide any event below a costly merge.
    covered: BTreeMap<Position, bool>,
    /// When the other servers will have had time for all the merges, unless more come.
    worked_out_at: Time,
}

impl HeldBack {
    /// Holds back a merge. That takes effect with the next [`retrace`](Self::retrace).
    pub fn insert(&mut self, merge: Position, until: Time) {
        self.merges.insert(merge, until);
    }

    /// Says that the other servers may need so long for the merges that are held back.
    pub fn expect_work(&mut self, until: Time) {
        self.worked_out_at = self.worked_out_at.max(until);
    }

    /// Looks at the events from `first` on again.
    pub fn retrace(&mut self, room: &impl Graph, merged: &Ancestors, first: Position) {
        self.events.split_off(&first);
        first.until(room.end()).for_each(|event| self.note(room, merged, event));
    }

    /// Takes note of an event, after all its ancestors.
    pub fn note(&mut self, room: &impl Graph, merged: &Ancestors, event: Position) {
        if self.merges.is_empty() || merged.contains(event) {
            return;
        }
        let inherited = room.prev_events(event).filter_map(|parent| self.events.get(&parent));
        let Some(&until) = inherited.chain(self.merges.get(&event)).max() else { return };
        for parent in room.prev_events(event).filter(|&parent| !merged.contains(parent)) {
            let its_own = self.events.get(&parent);
            if its_own.is_none_or(|its_own| *its_own < until) {
                *self.covered.entry(parent).or_default() |= its_own.is_some();
            }
        }
        self.events.insert(event, until);
    }

    /// Lets go of the events whose time is over, and says whether there were any.
    pub fn release(&mut self, now: Time) -> bool {
        let has_ended = |until: Time| until.min(self.worked_out_at) <= now;
        let is_over = self.merges.extract_if(.., |_, until| has_ended(*until)).count() > 0;
        if is_over {
            self.events.retain(|_, until| !has_ended(*until));
        }
        if self.merges.is_empty() {
            self.covered.clear();
        }
        is_over
    }

    /// Lets go of the merges that we have built on after all, as we do for a restriction.
    pub fn forget_merged(&mut self, room: &impl Graph, merged: &Ancestors) {
        self.covered.retain(|&event, _| !merged.contains(event));
        if self.merges.extract_if(.., |&merge, _| merged.contains(merge)).count() > 0 {
            self.events.clear();
            let first = self.merges().next().unwrap_or(room.end());
            self.retrace(room, merged, first);
        }
    }

    pub fn contains(&self, event: Position) -> bool {
        self.events.contains_key(&event)
    }

    pub fn is_merge(&self, event: Position) -> bool {
        self.merges.contains_key(&event)
    }

    pub fn len(&self) -> usize {
        self.merges.len()
    }

    pub fn is_empty(&self) -> bool {
        self.merges.is_empty()
    }

    pub fn merges(&self) -> impl Iterator<Item = Position> {
        self.merges.keys().copied()
    }

    /// The events that stand in for their held-back children, and whether each has been held back.
    pub fn uncovered(&self) -> impl Iterator<Item = (Position, bool)> {
        self.covered.iter().map(|(event, was)| (*event, *was)).filter(|it| !self.contains(it.0))
    }
}
