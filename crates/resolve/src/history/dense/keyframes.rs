//! The entries of any state as a set, without making the state ready to read.
//!
//! A change flips the bits of the entries before and after it. So a state is the nearest
//! *keyframe* among the states that it was made from, with every change since then flipped.

use hashbrown::HashMap;

use super::bits::Bits;
use crate::history::{History, StateId};

/// Between two keyframes lies a change for every so many events, so they take 8 bytes a change.
const EVENTS_FOR_EACH_CHANGE: usize = 64;

#[derive(Debug, Default)]
pub struct Keyframes {
    entries: HashMap<StateId, Bits>,
    /// The same states, by number. That is quicker to ask at every step.
    states: Bits,
}

impl Keyframes {
    pub fn bytes(&self) -> usize {
        self.states.bytes() + self.entries.values().map(Bits::bytes).sum::<usize>()
    }

    /// A state's entries. If they were far to seek, keyframes are left on the way.
    pub fn entries(&mut self, history: &History, state: StateId) -> Bits {
        self.states.resize(history.states.newest().number() as usize + 1);
        let (mut entries, mut at, mut walked) = (Bits::new(history.len()), state, 0);
        while at != StateId::EMPTY && !self.states.has(at.number()) {
            walked += step_back(history, &mut at, |event| entries.flip(event));
        }
        if let Some(keyframe) = self.entries.get(&at) {
            entries = entries ^ keyframe;
        }
        self.leave_behind(history, (state, &entries), walked);
        entries
    }

    /// Each new keyframe has a whole gap of changes on both sides, so nobody can make them cheaply.
    fn leave_behind(&mut self, history: &History, from: (StateId, &Bits), mut left: usize) {
        let gap = history.len() / EVENTS_FOR_EACH_CHANGE + 1;
        if left < 2 * gap {
            return;
        }
        let (mut at, mut entries, mut since) = (from.0, from.1.clone(), 0);
        while left >= gap {
            if since >= gap {
                self.entries.insert(at, entries.trimmed());
                self.states.insert(at.number());
                since = 0;
            }
            let changes = step_back(history, &mut at, |event| entries.flip(event));
            (left, since) = (left - changes, since + changes);
        }
    }
}

/// Moves to the state that `state` was made from. It flips the entries in which the two differ,
/// and says how many changes that took.
#[inline]
pub fn step_back(history: &History, state: &mut StateId, mut flip: impl FnMut(u32)) -> usize {
    let (base, changes) = history.derivation(*state);
    changes.as_flattened().iter().flatten().for_each(|event| flip(event.index() as u32));
    *state = base;
    changes.len().max(1)
}
