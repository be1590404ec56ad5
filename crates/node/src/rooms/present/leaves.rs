//! Users' own leaves that the chosen parents lack.
//!
//! Such a leave is no restriction, since anybody can make one and must not force a merge by that.
//! But it ends its user's place in the room at once, as a ban does.

use std::collections::HashMap;

use roomstate_event::server_of;
use roomstate_protocol::parents::{Ancestors, Effect, Position};
use roomstate_room::{Membership, Room};
use roomstate_store::Database;

use super::Present;
use crate::JobError;

/// How many of a user's memberships are replayed before a join.
const MAX_REPLAYED: usize = 16;

/// The leaves that were not merged when the room was loaded, and all since. A new choice of parents
/// can drop one that is merged.
pub(super) struct Leaves {
    searched: Position,
    by_server: HashMap<String, Vec<Position>>,
}

impl Leaves {
    pub fn load(room: &Room<Database>, merged: &Ancestors) -> Self {
        let mut leaves = Self { searched: room.end(), by_server: HashMap::new() };
        leaves.note(room, merged.others(room.end()));
        leaves
    }

    fn note(&mut self, room: &Room<Database>, events: impl Iterator<Item = Position>) {
        for event in events.filter(|&it| room.effect_at(it) == Effect::SetsState) {
            if room.membership_at(event) == Some(Membership::Leave) {
                let server = server_of(room.sender_at(event)).unwrap_or_default();
                self.by_server.entry(server.into()).or_default().push(event);
            }
        }
    }
}

impl Present<'_> {
    /// The unmerged leaves of a server's users, oldest first.
    pub(super) fn unmerged_leaves(&mut self, server: &str) -> Result<Vec<Position>, JobError> {
        let (leaves, end) = (&mut self.memory.leaves, self.room.end());
        let new = std::mem::replace(&mut leaves.searched, end).until(end);
        leaves.note(self.room, new);
        let mut found = leaves.by_server.get(server).cloned().unwrap_or_default();
        let (view, _) = self.view()?;
        found.retain(|&leave| !view.merged.contains(leave));
        Ok(found)
    }

    /// Whether an unmerged join also passes now after those of the `leaves` that it builds on. The
    /// chosen parents still have its user as joined, so it would pass for a change of profile.
    pub(super) fn passes_after_leaves(
        &mut self,
        join: Position,
        leaves: &[Position],
    ) -> Result<bool, JobError> {
        let (view, room) = self.view()?;
        let earlier = std::iter::successors(room.replaced_at(join), |&it| room.replaced_at(it));
        let line = Vec::from_iter(earlier.take_while(|&it| !view.merged.contains(it)));
        let Some(first_leave) = line.iter().rposition(|it| leaves.binary_search(it).is_ok()) else {
            return Ok(true);
        };
        if first_leave >= MAX_REPLAYED {
            return self.is_public();
        }
        let behind = line[..=first_leave].iter().rev().map(|&it| room.event_at(it));
        let (behind, join) = (behind.collect::<Result<Vec<_>, _>>()?, room.event_at(join)?);
        Ok(room.check_twice(view.state, &view.restrictions, &behind, &join).is_ok())
    }

    /// The first of the `leaves` that ends a join. A later join outlasts a leave that it builds on,
    /// and in a public room any leave.
    pub(super) fn leave_after(
        &mut self,
        join: Position,
        leaves: &[Position],
    ) -> Result<Option<Position>, JobError> {
        for &leave in leaves {
            let room = &*self.room;
            let mut earlier = std::iter::successors(Some(join), |&it| room.replaced_at(it));
            if room.key_at(leave) == room.key_at(join)
                && earlier.find(|&it| it <= leave) != Some(leave)
                && (leave > join || !self.is_public()?)
            {
                return Ok(Some(leave));
            }
        }
        Ok(None)
    }
}
