//! Invites that a removed server has kept from the moderator.
//!
//! A ban defeats the banned user's concurrent invites, and a leave does not. So a server can have one user
//! invite on a branch beside its own leave, and bring that out after its other users are banned. No honest
//! server writes that. Such an invite is *withheld* if no removal of its server has seen it. It lets nobody in,
//! under any server's name, and nor do the invites of those who have joined by it.

use std::collections::HashMap;

use roomstate_event::server_of;
use roomstate_protocol::parents::{Effect, Position};
use roomstate_room::{Membership, Room};
use roomstate_store::Database;

use super::{MAX_REMEMBERED, RevivedJoins, descends, entry_after, first_join, is_join};
use crate::JobError;
use crate::rooms::present::Present;
use crate::rooms::present::access::MEMBER;

/// How many invites are followed back from a join, each to the one that let its sender in.
const MAX_INVITES: usize = 64;
/// With how many of its sender's leaves an invite is compared: the first since the join that it cites.
const MAX_LEAVES: usize = 32;

#[derive(Default)]
pub(super) struct Known {
    /// Whether an invite and a leave of its sender are concurrent.
    beside: HashMap<[Position; 2], bool>,
    /// Whether the state after a removal or a join rule has an invite's user as invited or joined.
    /// It has nothing if the invite follows that event.
    seen: HashMap<[Position; 2], Option<bool>>,
}

impl Present<'_> {
    /// Whether a membership is a withheld invite, or rests on one. None does in a public room.
    pub(super) fn rests_on_withheld_invite(&mut self, entry: Position) -> Result<bool, JobError> {
        let mut entry = Some(entry);
        for _ in 0..MAX_INVITES {
            let Some(invite) = entry.and_then(|it| invite_behind(self.room, it)) else { break };
            if self.memory.revived_joins.is_beside_own_leave(self.room, invite)
                && self.was_unseen(invite)?
            {
                return Ok(true);
            }
            entry = self.room.cited_at(invite, (MEMBER, self.room.sender_at(invite)));
        }
        Ok(false)
    }

    /// Whether some removal of its sender's server could have seen an invite, and none has.
    fn was_unseen(&mut self, invite: Position) -> Result<bool, JobError> {
        let server = server_of(self.room.sender_at(invite)).unwrap_or_default().to_owned();
        let (removals, mut looks) = (self.removals_of(&server)?, Vec::new());
        let joins = &mut self.memory.revived_joins;
        for removal in removals {
            looks.extend(joins.invites.has_seen(self.room, removal, invite)?);
        }
        if let Some(closing) = joins.closing.filter(|_| !looks.is_empty()) {
            looks.extend(joins.invites.has_seen(self.room, closing, invite)?);
        }
        Ok(!looks.is_empty() && !looks.contains(&true))
    }
}

impl RevivedJoins {
    fn is_beside_own_leave(&mut self, room: &Room<Database>, invite: Position) -> bool {
        let known = &mut self.invites.beside;
        if known.len() >= MAX_REMEMBERED {
            known.clear();
        }
        let join = room.joins_behind(&[invite])[0];
        let own = room.positions_of(MEMBER, room.sender_at(invite), join..room.end());
        let is_own_leave = |&it: &Position| {
            room.membership_at(it) == Some(Membership::Leave)
                && room.effect_at(it) == Effect::SetsState
                && !room.is_assumed_at(it)
        };
        let leaves = Vec::from_iter(own.into_iter().filter(is_own_leave).take(MAX_LEAVES));
        let new = leaves.iter().filter(|&&it| !known.contains_key(&[invite, it]));
        let pairs = Vec::from_iter(new.flat_map(|&it| [[invite, it], [it, invite]]));
        for (pair, order) in pairs.iter().step_by(2).zip(room.precede(&pairs).chunks(2)) {
            known.insert(*pair, order == [false; 2]);
        }
        leaves.iter().any(|&it| known[&[invite, it]])
    }
}

impl Known {
    fn has_seen(
        &mut self,
        room: &mut Room<Database>,
        event: Position,
        invite: Position,
    ) -> Result<Option<bool>, JobError> {
        if self.seen.len() >= MAX_REMEMBERED {
            self.seen.clear();
        }
        if let Some(&known) = self.seen.get(&[event, invite]) {
            return Ok(known);
        }
        let mut seen = None;
        if !room.is_assumed_at(event) && !descends(room, invite, event) {
            let then = entry_after(room, event, invite)?.and_then(|it| room.membership_at(it));
            seen = Some(matches!(then, Some(Membership::Invite | Membership::Join)));
        }
        self.seen.insert([event, invite], seen);
        Ok(seen)
    }
}

/// The invite that a membership is, or that it has accepted. Beyond a gap no order is known.
fn invite_behind(room: &Room<Database>, entry: Position) -> Option<Position> {
    let invite =
        if is_join(room, entry) { room.replaced_at(first_join(room, entry))? } else { entry };
    (room.membership_at(invite) == Some(Membership::Invite) && !room.is_assumed_at(invite))
        .then_some(invite)
}
