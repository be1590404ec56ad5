//! Listing a whole state on another thread, so that the history stays free meanwhile.

use roomstate_event::EventId;
use roomstate_rules::Names;

use super::arrays::Arrays;
use super::{History, Snapshot};
use crate::World;

/// One state that another thread can read.
#[derive(Debug)]
pub struct DetachedState {
    history: History,
    state: Snapshot,
}

impl History {
    /// Lets another thread read a state.
    pub fn detach_state(&mut self, state: Snapshot) -> DetachedState {
        let mut history = self.share();
        history.arrays = history.states.take_along(state, &self.arrays);
        DetachedState { state: history.snapshot(state.id()), history }
    }

    /// A history with the same events and states, but without names, and without the arrays that
    /// make any of the states ready to read.
    pub(super) fn share(&mut self) -> Self {
        Self {
            room_id: self.room_id.clone(),
            names: Names::default(),
            events: self.events.share(),
            states: self.states.share(),
            arrays: Arrays::default(),
            reuse: Default::default(),
            dense: Default::default(),
            conflicts_met: 0,
            ..*self
        }
    }
}

impl DetachedState {
    /// The state's events.
    pub fn event_ids(&mut self) -> Vec<EventId> {
        self.history.entries(self.state).map(|(_, event)| self.history.id(event)).collect()
    }

    /// The state's auth chain, which is read off its closure. Ancestors come first.
    pub fn auth_chain(&self) -> Vec<EventId> {
        let (Self { history, state }, mut chain) = (self, Vec::new());
        history.visit_differing_counts([Snapshot::default(), *state], |event, [_, count]| {
            let entry = history.key_at(event).and_then(|key| history.get(*state, key));
            if count > u32::from(entry == Some(event)) {
                chain.push(history.id(event));
            }
        });
        chain
    }
}
