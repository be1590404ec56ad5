//! Who has which membership in a state.

use roomstate_resolve::StateId;
use roomstate_rules::{Key, Membership};

use crate::{Log, Position, Room};

impl<L: Log> Room<L> {
    /// The membership events of a state, in the order in which the room first heard of their users.
    pub fn members(&mut self, state: StateId) -> impl Iterator<Item = (Position, Membership)> {
        let (state, history) = (self.snapshot(state), &self.dag.history);
        let keys = (0..history.names().len()).map(Key::from_index);
        keys.filter_map(move |key| {
            let event = history.get(state, key)?;
            Some((Position::of(event), history.auth_fields_at(event).membership()?))
        })
    }
}
