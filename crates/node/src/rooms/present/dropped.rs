//! Kicks, bans and ACLs that the resolution has dropped.
//!
//! One event on an old parent has them judged again, when their moderator may have lost its power. They still
//! count, unless they are *overruled*: their sender has lost the power by an event that does not descend
//! from them. A former moderator can backdate no other kind.
//!
//! This needs only the log, so it holds after a restart and on a server that comes later.

use std::collections::HashMap;

use roomstate_protocol::parents::Position;
use roomstate_room::{Room, SERVER_ACL};
use roomstate_store::Database;

use super::View;

/// For how many pairs of an event and an entry the outcome is remembered.
const MAX_REMEMBERED: usize = 1 << 16;
/// How many of the newest dropped ACLs are looked at.
const MAX_ACLS: usize = 32;

#[derive(Default)]
pub(super) struct Dropped {
    /// Whether an event is overruled in the line of an entry.
    overruled: HashMap<(Position, Position), bool>,
    /// The accepted ACLs, as far as the log has been `searched`.
    acls: Vec<Position>,
    searched: Position,
}

impl Dropped {
    pub fn is_overruled(
        &mut self,
        room: &mut Room<Database>,
        view: &View,
        event: Position,
    ) -> bool {
        if room.is_entry_of(view.state, event)
            || room.restricted_by(&view.restrictions, event) == Some(event)
        {
            return false;
        }
        if self.overruled.len() >= MAX_REMEMBERED {
            self.overruled.clear();
        }
        let entries = room.entries_behind_power(view.state, &view.restrictions, event);
        entries.into_iter().any(|entry| {
            *self.overruled.entry((event, entry)).or_insert_with(|| {
                let unaware = room.last_unaware(entry, &[event])[0];
                unaware.is_some_and(|it| !room.passes_with(event, it))
            })
        })
    }

    /// The last ACLs that had come of the state's, before a reset went back to that.
    pub fn acls(&mut self, room: &mut Room<Database>, view: &View) -> Vec<Position> {
        let entry = room.get(view.state, SERVER_ACL, "").and_then(|id| room.position(&id));
        let unsearched = std::mem::replace(&mut self.searched, room.end()).until(room.end());
        let new = room.positions_of(SERVER_ACL, "", unsearched);
        self.acls.extend(new.into_iter().filter(|&it| room.verdict_at(it).is_ok()));
        let later = self.acls.iter().rev().copied().take_while(|&it| Some(it) > entry);
        let later = Vec::from_iter(later.filter(|&it| view.merged.contains(it)).take(MAX_ACLS));
        let mut last = Vec::new();
        for acl in later {
            let has_come_of =
                |it, earlier| room.line(it).find(|&it| Some(it) <= earlier) == earlier;
            if has_come_of(acl, entry)
                && !last.iter().any(|&it| has_come_of(it, Some(acl)))
                && !self.is_overruled(room, view, acl)
            {
                last.push(acl);
            }
        }
        last
    }
}
