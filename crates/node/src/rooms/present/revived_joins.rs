//! Joins that a state reset has brought back after their server was kicked or banned.
//!
//! One event on an old parent can undo a leave, and a server can have that event resolve after its ban.
//! The moderator saw no such user. So in a room that is not public, a join is *revived* if a kick or ban of
//! its server descends from it, and its user was not joined then. A revived join gives no rights.
//! If the room has been public since, and the user was joined when it was closed, a moderator has seen it.
//!
//! A kick or ban can count although the resolution has [dropped](super::dropped) it.
//!
//! This needs only the log, so it holds after a restart and on a server that comes later.

use std::collections::{BTreeSet, HashMap};

use roomstate_event::{Pdu, json, server_of};
use roomstate_protocol::join::AUTHORISER;
use roomstate_protocol::parents::{Effect, Position};
use roomstate_room::{Key, Membership, Room, StateId};
use roomstate_store::Database;

use super::access::{MEMBER, is_public};
use super::dropped::Dropped;
use super::late_removals::ancestors_from;
use super::{Present, PresentMemory, View, catching_up};
use crate::JobError;

/// How many of a server's newest kicks and bans count. Each may have an old state recalled.
const MAX_REMOVALS: usize = 32;
/// For how many pairs of a join and a removal the outcome is remembered.
const MAX_REMEMBERED: usize = 1 << 16;

#[derive(Default)]
pub(super) struct RevivedJoins {
    /// What was found of each join and removal that were asked about, by the number of later leaves.
    known: HashMap<(Position, Position, usize), Option<Revived>>,
    pub dropped: Dropped,
    /// The invites, kicks and bans by other servers, as far as the log has been `searched`.
    imposed: ByUser,
    /// The leaves that users' own servers have written.
    leaves: ByUser,
    searched: Position,
    /// The join rule of the view whose removals were last asked for.
    rule: Option<Position>,
    /// The newest rule in that one's line that has replaced a public one. `known` depends on it.
    closing: Option<Position>,
}

#[derive(Default)]
struct ByUser(BTreeSet<(Key, Position)>);

impl ByUser {
    /// Those that came after a membership event, and are of the same user.
    fn after(&self, room: &Room<Database>, event: Position) -> Vec<Position> {
        self.since(room, event, event + 1)
    }

    fn since(&self, room: &Room<Database>, event: Position, first: Position) -> Vec<Position> {
        let Some(user) = room.key_number_at(event) else { return Vec::new() };
        self.0.range((user, first)..=(user, room.end())).map(|&(_, it)| it).collect()
    }
}

#[derive(Clone, Copy)]
pub(super) struct Revived {
    /// The membership that the user had at the removal, or its leave beside that.
    pub entry_then: Option<Position>,
}

impl RevivedJoins {
    /// The kicks and bans by other servers that users of a server have not come back from, or only by
    /// a revived join. The oldest is first.
    pub fn removals(
        &mut self,
        room: &mut Room<Database>,
        view: &View,
        server: &str,
    ) -> Result<Vec<Position>, JobError> {
        self.note_memberships(room);
        self.note_closing(room, view)?;
        let mut removals = Vec::new();
        for entry in room.memberships_of(view.state, server) {
            let newest = room.restricted_by(&view.restrictions, entry).into_iter().chain([entry]);
            let since_join =
                newest.flat_map(|it| room.line(it).take_while(|&it| !is_join(room, it)));
            let in_line = BTreeSet::from_iter(since_join.filter(|&it| is_forced(room, it)));
            removals.extend(&in_line);
            let Some(join) = room.line(entry).find(|&it| is_join(room, it)) else { continue };
            let mut dropped = self.imposed.after(room, first_join(room, join));
            dropped.retain(|it| is_forced(room, *it) && !in_line.contains(it));
            for removal in dropped.into_iter().take(MAX_REMOVALS) {
                removals.extend(self.find(room, view, join, &[removal])?.map(|_| removal));
            }
        }
        removals.sort_unstable();
        removals.dedup();
        Ok(removals.split_off(removals.len().saturating_sub(MAX_REMOVALS)))
    }

    /// Whether a join is revived after one of the `removals` of its sender's server, or an invite is
    /// [unseen](unseen_at) at one.
    pub fn find(
        &mut self,
        room: &mut Room<Database>,
        view: &View,
        event: Position,
        removals: &[Position],
    ) -> Result<Option<Revived>, JobError> {
        if removals.is_empty() {
            return Ok(None);
        }
        if self.known.len() >= MAX_REMEMBERED {
            self.known.clear();
        }
        let mut leaves = self.leaves.after(room, first_join(room, event));
        leaves.truncate(MAX_REMOVALS);
        for &removal in removals {
            let found = match self.known.get(&(event, removal, leaves.len())) {
                Some(&found) => found,
                None if !is_join(room, event) => unseen_at(room, event, removal)?,
                None => revived_after(room, event, &leaves, removal, self.closing)?,
            };
            self.known.insert((event, removal, leaves.len()), found);
            if found.is_some_and(|it| !self.is_excused(room, view, removal, it)) {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// All kicks and unbans by other servers of the user of an `entry`, the oldest first.
    pub fn kicks_of(&mut self, room: &Room<Database>, entry: Position) -> Vec<Position> {
        self.note_memberships(room);
        let mut kicks = self.imposed.since(room, entry, Position::FIRST);
        kicks.retain(|&it| room.membership_at(it) == Some(Membership::Leave));
        kicks
    }

    /// Whether the removal, or what kept the user out then, is overruled, or the user is invited again.
    fn is_excused(
        &mut self,
        room: &mut Room<Database>,
        view: &View,
        removal: Position,
        Revived { entry_then }: Revived,
    ) -> bool {
        let since_join = entry_then.into_iter().flat_map(|it| room.line(it));
        let forced =
            since_join.take_while(|&it| !is_join(room, it)).filter(|&it| is_forced(room, it));
        let forced = Vec::from_iter([removal].into_iter().chain(forced).take(MAX_REMOVALS));
        forced.into_iter().any(|it| self.dropped.is_overruled(room, view, it))
            || entry_then.is_some_and(|entry| {
                let mut later = self.imposed.after(room, entry).into_iter();
                later.any(|it| it > removal && is_invite_after(room, view, it, entry))
            })
    }

    fn note_closing(&mut self, room: &mut Room<Database>, view: &View) -> Result<(), JobError> {
        let merged =
            room.get(view.state, "m.room.join_rules", "").and_then(|it| room.position(&it));
        let newest = merged.map(|it| room.restricted_by(&view.restrictions, it).unwrap_or(it));
        let mut rule = newest;
        while rule != self.rule
            && let Some(later) = rule
        {
            let earlier = room.replaced_at(later);
            if earlier.map(|it| room.event_at(it)).transpose()?.is_some_and(|it| is_public(&it)) {
                break;
            }
            rule = earlier;
        }
        let closing = if rule == self.rule { self.closing } else { rule };
        if closing != self.closing {
            self.known.clear();
        }
        (self.rule, self.closing) = (newest, closing);
        Ok(())
    }

    fn note_memberships(&mut self, room: &Room<Database>) {
        for event in std::mem::replace(&mut self.searched, room.end()).until(room.end()) {
            let list = match room.membership_at(event).filter(|_| room.verdict_at(event).is_ok()) {
                None | Some(Membership::Join) => continue,
                Some(_) if is_imposed(room, event) => &mut self.imposed,
                Some(Membership::Leave | Membership::Ban) => &mut self.leaves,
                Some(_) => continue,
            };
            list.0.extend(room.key_number_at(event).map(|user| (user, event)));
        }
    }
}

impl Present<'_> {
    /// A server's [removals](RevivedJoins::removals). None counts in a public room, where it could join anyway.
    pub(super) fn removals_of(&mut self, server: &str) -> Result<Vec<Position>, JobError> {
        if self.is_public()? {
            return Ok(Vec::new());
        }
        // That check has renewed the view.
        let PresentMemory { view, revived_joins, .. } = &mut *self.memory;
        revived_joins.removals(self.room, view.as_ref().ok_or_else(catching_up)?, server)
    }

    /// Whether a join is revived after one of its server's `removals`.
    pub(super) fn revived(
        &mut self,
        join: Position,
        removals: &[Position],
    ) -> Result<Option<Revived>, JobError> {
        let PresentMemory { view, revived_joins, .. } = &mut *self.memory;
        revived_joins.find(self.room, view.as_ref().ok_or_else(catching_up)?, join, removals)
    }

    /// Whether a user's invite is from a server that is out of the room, and [unseen](unseen_at) at its removal.
    pub(super) fn has_unseen_invite(&mut self, user: &str) -> Result<bool, JobError> {
        let (view, room) = self.view()?;
        let entry = room.get(view.state, MEMBER, user).and_then(|it| room.position(&it));
        let Some(invite) = entry.filter(|&it| is_invite(room, it)) else { return Ok(false) };
        let server = server_of(room.sender_at(invite)).unwrap_or_default().to_owned();
        if self.is_in_room(&server)? {
            return Ok(false);
        }
        let removals = self.removals_of(&server)?;
        Ok(self.revived(invite, &removals)?.is_some())
    }

    /// Whether a membership event is made or authorised by a user whose join is revived, and whose
    /// server has no other place in the room. The rules take that user for joined.
    pub(super) fn rests_on_revived_join(&mut self, event: &Pdu) -> Result<bool, JobError> {
        let authoriser = json::get(event.content(), AUTHORISER).and_then(json::string);
        for user in authoriser.as_deref().into_iter().chain([event.sender()]) {
            let (server, (view, room)) = (server_of(user).unwrap_or_default(), self.view()?);
            let entry = room.get(view.state, MEMBER, user).and_then(|it| room.position(&it));
            let Some(join) = entry.filter(|&it| is_join(room, it)) else { continue };
            let removals = self.removals_of(server)?;
            if self.revived(join, &removals)?.is_some() && !self.is_in_room(server)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// `leaves` are the user's that came after the join.
fn revived_after(
    room: &mut Room<Database>,
    join: Position,
    leaves: &[Position],
    removal: Position,
    closing: Option<Position>,
) -> Result<Option<Revived>, JobError> {
    let first = first_join(room, join);
    let seen = descends(room, removal, first).then(|| entry_after(room, removal, join));
    let unjoined = seen.transpose()?.filter(|entry| !entry.is_some_and(|it| is_join(room, it)));
    // A removal in a crowd may lack the branch on which the user has left.
    let is_beside = |&leave: &Position| {
        descends(room, leave, first) && !descends(room, leave.max(removal), leave.min(removal))
    };
    let Some(entry_then) = unjoined.or_else(|| leaves.iter().copied().find(is_beside).map(Some))
    else {
        return Ok(None);
    };
    let closing = closing.filter(|&it| descends(room, it, removal));
    let at_closing = closing.map(|it| entry_after(room, it, join)).transpose()?.flatten();
    Ok((!at_closing.is_some_and(|it| is_join(room, it))).then_some(Revived { entry_then }))
}

/// An invite is *unseen* at a removal that it does not descend from, if the state after that has neither
/// the invite nor its sender. The moderator had nobody to kick, and no invite to take back.
fn unseen_at(
    room: &mut Room<Database>,
    invite: Position,
    removal: Position,
) -> Result<Option<Revived>, JobError> {
    if descends(room, invite, removal) {
        return Ok(None);
    }
    let (state, entry_then) =
        (room.state_after(&[room.id_at(removal)])?, entry_after(room, removal, invite)?);
    let is_seen = room.is_entry_of(state, invite) || entry_then.is_some_and(|it| is_join(room, it));
    Ok((!is_seen).then_some(Revived { entry_then }))
}

/// The membership of the sender of `sent` in the state after an event.
fn entry_after(
    room: &mut Room<Database>,
    event: Position,
    sent: Position,
) -> Result<Option<Position>, JobError> {
    let state = room.state_after(&[room.id_at(event)])?;
    Ok(entry_of_sender(room, state, sent))
}

fn entry_of_sender(room: &mut Room<Database>, state: StateId, sent: Position) -> Option<Position> {
    let user = room.sender_at(sent).to_owned();
    room.get(state, MEMBER, &user).and_then(|it| room.position(&it))
}

/// Whether an event is an invite that has come of `entry`, from a user who is still joined.
fn is_invite_after(
    room: &mut Room<Database>,
    view: &View,
    event: Position,
    entry: Position,
) -> bool {
    is_invite(room, event)
        && entry_of_sender(room, view.state, event).is_some_and(|it| is_join(room, it))
        && room.line(event).find(|&it| it <= entry) == Some(entry)
}

/// The join that a change of profile builds on, and is no better than.
fn first_join(room: &Room<Database>, join: Position) -> Position {
    room.first_membership(join, |it| it == Membership::Join).unwrap_or(join)
}

fn is_join(room: &Room<Database>, event: Position) -> bool {
    room.effect_at(event) == Effect::Joins
}

fn is_invite(room: &Room<Database>, event: Position) -> bool {
    room.membership_at(event) == Some(Membership::Invite)
}

/// Whether a membership event is a kick, a ban or an unban by another server than its target's.
fn is_forced(room: &Room<Database>, event: Position) -> bool {
    room.effect_at(event) == Effect::Restricts && is_imposed(room, event)
}

fn is_imposed(room: &Room<Database>, event: Position) -> bool {
    room.key_at(event).and_then(|it| server_of(it.1)) != server_of(room.sender_at(event))
}

fn descends(room: &Room<Database>, event: Position, ancestor: Position) -> bool {
    ancestor < event && ancestors_from(room, ancestor, event).contains(ancestor)
}
