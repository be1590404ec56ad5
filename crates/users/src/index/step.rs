//! What some changes do to the index. They are worked out beside it, and enter it once they are durable.

use std::collections::{BTreeMap, BTreeSet};

use roomstate_event::RoomId;
use roomstate_node::invite::Invite;

use super::entry::{Entry, Membership};
use super::{Change, Memory};
use crate::extent::Extent;
use crate::host::Status;
use crate::mark::{Mark, OwnEntries};

/// Strangers can make and withdraw invites without end, so only this many that have ended are remembered.
const MAX_ENDED_INVITES: usize = 8192;

/// The rows that one step of the stream changes. `None` deletes one.
#[derive(Clone)]
pub(super) struct Step {
    pub serial: u64,
    pub marks: BTreeMap<RoomId, Option<Mark>>,
    pub entries: BTreeMap<(String, RoomId), Option<Entry>>,
}

impl Step {
    pub fn of(memory: &Memory, changes: Vec<Change>) -> Self {
        let serial = memory.clock.serial + 1;
        let mut step = Self { serial, marks: BTreeMap::new(), entries: BTreeMap::new() };
        changes.into_iter().for_each(|change| step.take(memory, change));
        step
    }

    pub fn is_empty(&self) -> bool {
        self.marks.is_empty() && self.entries.is_empty()
    }

    fn take(&mut self, memory: &Memory, change: Change) {
        let serial = self.serial;
        match change {
            Change::Measured { room_id, extent, status, own } => {
                self.set_own(memory, &room_id, own);
                if self.last_mark(memory, &room_id).is_some_and(|it| it.is_skipped) {
                    self.repeat_invites(memory, &room_id);
                }
                if memory.users_by_room.contains_key(&room_id)
                    || self.entries.keys().any(|key| key.1 == room_id)
                {
                    self.mark(memory, room_id, (extent, *status, false));
                }
            }
            Change::Unavailable { room_id, reason, is_skipped } => {
                if let Some(last) = self.last_mark(memory, &room_id) {
                    let status =
                        Status { caught_up: false, unavailable: Some(reason), ..last.status };
                    self.mark(
                        memory,
                        room_id,
                        (last.extent, status, is_skipped || last.is_skipped),
                    );
                }
            }
            Change::Unheard(rooms) => {
                for room_id in rooms {
                    let Some(last) = self.last_mark(memory, &room_id) else { continue };
                    let status = Status { caught_up: false, ..last.status };
                    self.mark(memory, room_id, (last.extent, status, last.is_skipped));
                }
            }
            Change::Gone(room_id) => {
                let users = memory.users_by_room.get(&room_id).into_iter().flatten();
                self.set_own(memory, &room_id, users.map(|user| (user.clone(), None)).collect());
                if self.last_mark(memory, &room_id).is_some() {
                    self.marks.insert(room_id, None);
                }
            }
            Change::Invites { open, joining } => self.set_invites(memory, open, &joining),
            Change::Declined { user, room_id, invite } => {
                self.entry(memory, (user, room_id)).change(serial, |entry| {
                    entry.invite.take_if(|it| it.event_id == invite);
                    // Our copy may have an earlier invite, which was behind this one.
                    let held = entry
                        .held
                        .filter(|it| it.0 == Membership::Invite || entry.has_unseen_removal());
                    entry.declined = Some(held.map_or(invite, |it| it.1));
                })
            }
            Change::UnseenRemoval { user, room_id, stands } => {
                self.entry(memory, (user, room_id)).change(serial, |entry| {
                    if let Some((Membership::Join, join)) = entry.held {
                        entry.declined = stands.then_some(join);
                    }
                })
            }
        }
    }

    fn last_mark(&self, memory: &Memory, room_id: &RoomId) -> Option<Mark> {
        let stored = || memory.latest_mark(room_id).map(|it| Mark::clone(it));
        self.marks.get(room_id).cloned().unwrap_or_else(stored)
    }

    fn mark(&mut self, memory: &Memory, room_id: RoomId, new: (Extent, Status, bool)) {
        let last = self.last_mark(memory, &room_id);
        if last.is_none_or(|it| (it.extent, it.status, it.is_skipped) != new) {
            let number = memory.latest_mark(&room_id).map_or(0, |it| it.number + 1);
            let ((extent, status, is_skipped), serial) = (new, self.serial);
            self.marks.insert(room_id, Some(Mark { serial, number, extent, status, is_skipped }));
        }
    }

    fn set_own(&mut self, memory: &Memory, room_id: &RoomId, own: OwnEntries) {
        for (user, own) in own {
            let is_listed = memory.entry(&user, room_id).is_some()
                || self.entries.contains_key(&(user.clone(), room_id.clone()));
            if own.is_none() && !is_listed {
                continue;
            }
            let before =
                memory.entry(&user, room_id).filter(|it| it.has_acted).and_then(|it| it.held);
            let key = (user, room_id.clone());
            if before.is_some()
                && before.map(|it| it.1) == own.as_ref().map(|it| it.event_id)
                && !self.entries.contains_key(&key)
            {
                continue;
            }
            let serial = self.serial;
            self.entry(memory, key).set_held(own, serial);
        }
    }

    /// The invites in a room's state could not be given while that room was skipped.
    fn repeat_invites(&mut self, memory: &Memory, room_id: &RoomId) {
        for user in memory.users_by_room.get(room_id).into_iter().flatten() {
            let is_due = |it: &Entry| it.membership() == Membership::Invite && it.invite.is_none();
            if memory.entry(user, room_id).is_some_and(is_due) {
                let serial = self.serial;
                self.entry(memory, (user.clone(), room_id.clone())).changed = serial;
            }
        }
    }

    /// An invite to a room that is being joined stays until that join shows, or the user would seem to have left.
    fn set_invites(&mut self, memory: &Memory, open: Vec<Invite>, joining: &BTreeSet<RoomId>) {
        let invited =
            memory.entries().filter(|(key, it)| it.invite.is_some() && !joining.contains(key.1));
        let mut invites =
            BTreeMap::from_iter(invited.map(|((user, id), _)| ((user.into(), id.clone()), None)));
        invites.extend(
            open.into_iter().map(|it| ((it.user_id.clone(), it.room_id.clone()), Some(it))),
        );
        for (key, invite) in invites {
            let is_known =
                match (memory.entry(&key.0, &key.1).and_then(|it| it.invite.as_ref()), &invite) {
                    (Some(known), Some(new)) => {
                        known.event_id == new.event_id && (!new.is_in_room || known.is_like(new))
                    }
                    (known, new) => known.is_none() && new.is_none(),
                };
            if !is_known {
                let serial = self.serial;
                self.entry(memory, key).change(serial, |entry| entry.invite = invite);
            }
        }
        let mut ended = Vec::from_iter(memory.entries().filter(|it| it.1.is_ended_invite()));
        ended.sort_unstable_by_key(|it| std::cmp::Reverse(it.1.changed));
        for ((user, room_id), _) in ended.into_iter().skip(MAX_ENDED_INVITES) {
            self.entries.entry((user.into(), room_id.clone())).or_insert(None);
        }
    }

    fn entry(&mut self, memory: &Memory, key: (String, RoomId)) -> &mut Entry {
        let stored = memory.entry(&key.0, &key.1).cloned();
        self.entries.entry(key).or_insert(stored).get_or_insert_default()
    }
}
