//! A kick is *overruled* if its sender has lost the power by an event that does not descend from it. A former
//! moderator can backdate no other kind.

use std::collections::HashMap;

use roomstate_protocol::parents::Position;
use roomstate_room::Room;
use roomstate_store::Database;

use super::View;

/// For how many pairs of a kick and an entry the outcome is remembered.
const MAX_REMEMBERED: usize = 1 << 16;

/// Whether a kick is overruled in the line of an entry.
#[derive(Default)]
pub(super) struct Overruled(HashMap<(Position, Position), bool>);

impl Overruled {
    pub fn contains(&mut self, room: &mut Room<Database>, view: &View, kick: Position) -> bool {
        if self.0.len() >= MAX_REMEMBERED {
            self.0.clear();
        }
        let entries = room.entries_behind_power(view.state, &view.restrictions, kick);
        entries.into_iter().any(|entry| {
            *self.0.entry((kick, entry)).or_insert_with(|| {
                let unaware = room.last_unaware(entry, &[kick])[0];
                unaware.is_some_and(|it| !room.passes_with(kick, it))
            })
        })
    }
}
