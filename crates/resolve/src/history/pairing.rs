//! Which of the old and new parents of a merge stand for one another.

use std::ops::ControlFlow;

use roomstate_rules::Key;

use super::{History, Snapshot};
use crate::Event;

/// Parents in groups. Outside `differences`, those of one group are all the same.
///
/// Twenty parents are mostly two or three strands. Near ones are grouped first, so that only one
/// of each strand is ever compared with what is far from it.
pub struct Pairing {
    /// That of the first parent comes first.
    groups: Vec<Group>,
    pub differences: Differences,
}

struct Group {
    /// Its first parent, which stands for all.
    sample: Snapshot,
    has_old: bool,
    /// One of its new parents.
    new: Option<Snapshot>,
}

/// Keys and events, in any order and with repeats.
#[derive(Default)]
pub struct Differences {
    pub keys: Vec<Key>,
    pub events: Vec<Event>,
}

impl Pairing {
    /// Each parent in a group of its own.
    pub fn of(old: &[Snapshot], new: &[Snapshot]) -> Self {
        let old = old.iter().map(|&sample| Group { sample, has_old: true, new: None });
        let new = new.iter().map(|&sample| Group { sample, has_old: false, new: Some(sample) });
        Self { groups: old.chain(new).collect(), differences: Differences::default() }
    }

    /// Unites groups that are within `limit` changes of each other, unless both are paired.
    /// Returns whether only one is left.
    pub fn connect(&mut self, history: &History, limit: usize) -> bool {
        for group in std::mem::take(&mut self.groups) {
            let near = self.groups.iter_mut().find(|other| {
                !(group.is_paired() && other.is_paired())
                    && self.differences.add(history, [other.sample, group.sample], limit)
            });
            match near {
                Some(near) => {
                    near.has_old |= group.has_old;
                    near.new = near.new.or(group.new);
                }
                None => self.groups.push(group),
            }
        }
        self.groups.len() == 1
    }

    /// One parent of each group, the first parent first.
    pub fn samples(&self) -> Vec<Snapshot> {
        self.groups.iter().map(|group| group.sample).collect()
    }

    /// Once every old parent has a new one and every new one an old one: that of the first.
    pub fn counterpart_of_first(&self) -> Option<Snapshot> {
        self.groups.first()?.new.filter(|_| self.groups.iter().all(Group::is_paired))
    }
}

impl Group {
    fn is_paired(&self) -> bool {
        self.has_old && self.new.is_some()
    }
}

impl Differences {
    /// Adds where two states differ, unless that is in more than `limit` places.
    fn add(&mut self, history: &History, states: [Snapshot; 2], limit: usize) -> bool {
        let (keys, events) = (self.keys.len(), self.events.len());
        let within = |found: usize| {
            if found > limit { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let mut flow = history.arrays.diff(states.map(|state| state.counts), &mut |event, _| {
            self.events.push(Event::from_index(event));
            within(self.events.len() - events)
        });
        if flow.is_continue() {
            flow = history.arrays.diff(states.map(|state| state.entries), &mut |key, _| {
                self.keys.push(Key::from_index(key));
                within(self.keys.len() - keys)
            });
        }
        if flow.is_break() {
            self.keys.truncate(keys);
            self.events.truncate(events);
        }
        flow.is_continue()
    }
}
