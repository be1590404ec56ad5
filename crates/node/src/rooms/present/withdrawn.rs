//! A withdrawal lets no removed server read, join or redact again.
//!
//! While a gap is open again, the room has the state from before that gap. A server that had been removed
//! beyond it stays shut out until that removal has been judged anew, a new assumption gives a present,
//! or one of our users invites one of its users.

use std::collections::BTreeMap;

use roomstate_event::{EventId, server_of};
use roomstate_federation::now_ms;
use roomstate_room::{Membership, Position, Room};
use roomstate_store::Database;
use serde::{Deserialize, Serialize};

use super::{Present, TABLE, read, write};
use crate::JobError;

const KEY: &str = "withdrawn removals";
const MAX_REMOVALS_PER_SERVER: usize = 8;

/// The servers that assumed events had removed, when the assumptions were last withdrawn.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct WithdrawnRemovals {
    withdrawn_at_ms: i64,
    by_server: BTreeMap<String, Vec<EventId>>,
}

impl WithdrawnRemovals {
    pub fn load(room: &mut Room<Database>) -> Self {
        read(room, TABLE, KEY).unwrap_or_default()
    }
}

impl Present<'_> {
    /// Stores who is shut out now, before the assumptions are withdrawn.
    pub(in crate::rooms) fn keep_removals(&mut self) -> Result<(), JobError> {
        let mut by_server = BTreeMap::new();
        for server in Vec::from_iter(self.room.servers_heard_of().map(String::from)) {
            let removals = if self.is_still_shut_out(&server)? {
                self.memory.withdrawn.by_server[&server].clone()
            } else if self.denying_acl(&server)?.is_some() || !self.is_in_room(&server)? {
                self.assumed_removals(&server)?
            } else {
                continue;
            };
            by_server.extend((!removals.is_empty()).then_some((server, removals)));
        }
        self.memory.withdrawn = WithdrawnRemovals { withdrawn_at_ms: now_ms(), by_server };
        write(self.room, TABLE, KEY, &self.memory.withdrawn)
    }

    pub(in crate::rooms) fn is_still_shut_out(&mut self, server: &str) -> Result<bool, JobError> {
        let WithdrawnRemovals { withdrawn_at_ms, ref by_server } = self.memory.withdrawn;
        let Some(removals) = by_server.get(server).cloned() else { return Ok(false) };
        let own_name = self.context.settings.name.clone();
        let (view, room) = self.view()?;
        let entries = room.memberships_of(view.state, server);
        let is_judged = |id: &EventId| {
            let position = room.position(id);
            position.is_some_and(|it| view.merged.contains(it) || room.verdict_at(it).is_err())
        };
        let is_new_invite = |&it: &Position| {
            room.membership_at(it) == Some(Membership::Invite)
                && server_of(room.sender_at(it)) == Some(&own_name)
                && room.timestamp_at(it) >= withdrawn_at_ms
        };
        let mut newer = room.assumptions().iter().filter(|it| it.1.made_at_ms >= withdrawn_at_ms);
        // What waits is unknown to the new source, or lies between two of its gaps.
        let may_be_unknown = |id| room.is_waiting(id) && !room.skipped().contains(id);
        let is_over = removals.iter().all(is_judged)
            || newer.any(|it| is_judged(&it.0.event())) && !removals.iter().any(may_be_unknown)
            || entries.iter().any(is_new_invite);
        // It stays over, although an invite is soon replaced.
        if is_over {
            self.memory.withdrawn.by_server.remove(server);
            write(self.room, TABLE, KEY, &self.memory.withdrawn)?;
        }
        Ok(!is_over)
    }

    fn assumed_removals(&mut self, server: &str) -> Result<Vec<EventId>, JobError> {
        let (acl, leaves) = (self.denying_acl(server)?, self.unmerged_leaves(server)?);
        let (view, room) = self.view()?;
        let entries = room.memberships_of(view.state, server).into_iter();
        let entries = entries.map(|it| room.restricted_by(&view.restrictions, it).unwrap_or(it));
        let removes = |&it: &Position| {
            matches!(room.membership_at(it), Some(Membership::Ban | Membership::Leave))
        };
        let mut removals = Vec::from_iter(entries.chain(leaves).filter(removes));
        removals.sort_unstable_by_key(|&it| std::cmp::Reverse(room.timestamp_at(it)));
        let assumed = acl.into_iter().chain(removals).filter(|&it| room.is_assumed_at(it));
        Ok(assumed.take(MAX_REMOVALS_PER_SERVER).map(|it| room.id_at(it)).collect())
    }
}
