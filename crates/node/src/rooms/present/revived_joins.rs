//! Joins that a state reset has brought back after their server was kicked or banned.
//!
//! One event on an old parent can undo a leave, and a server can have that event resolve after its ban.
//! The moderator saw no such user. So in a room that is not public, a join is *revived* if a kick or ban of
//! its server descends from it, and its user was not joined then. A revived join gives no rights.
//! If the room has been public since, and the user was joined when it was closed, a moderator has seen it.
//!
//! A join that the removal has not seen counts as revived too if it is *outdated*: it cites a public join
//! rule that its own parents had replaced. No honest server writes that, and only that lets it win the merge.
//! So does one that has *slipped in* beside the closing of the room, while its server was removed.
//!
//! This needs only the log, so it holds after a restart and on a server that comes later.

mod undone;
mod withheld_invites;

use std::collections::{HashMap, HashSet};

use roomstate_event::{Pdu, json, server_of};
use roomstate_protocol::join::AUTHORISER;
use roomstate_protocol::parents::{Effect, Position};
use roomstate_room::{Membership, Room};
use roomstate_store::Database;

use super::access::{JOIN_RULES, is_public};
use super::late_removals::ancestors_from;
use super::overruled::Overruled;
use super::{Present, PresentMemory, View, catching_up};
use crate::JobError;
use crate::rooms::membership_of;

/// How many of a server's newest kicks and bans count. Each may have an old state recalled.
const MAX_REMOVALS: usize = 32;
/// For how many pairs of a join and a removal the outcome is remembered.
const MAX_REMEMBERED: usize = 1 << 16;

#[derive(Default)]
pub(super) struct RevivedJoins {
    /// What was found of each join and removal that were asked about, by whether that was undone.
    known: HashMap<(Position, Position, bool), Option<Revived>>,
    overruled: Overruled,
    excuses: undone::Excuses,
    /// The removals that counted as [`undone`] when their servers were last asked about.
    undone: HashSet<Position>,
    invites: withheld_invites::Known,
    /// The join rule of the view whose removals were last asked for.
    rule: Option<Position>,
    /// The newest rule in that one's line that has replaced a public one. `known` depends on it.
    closing: Option<Position>,
}

#[derive(Clone, Copy)]
pub(super) struct Revived {
    /// The membership that the user had at the removal.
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
        self.note_closing(room, view)?;
        let mut removals = Vec::new();
        for entry in room.memberships_of(view.state, server) {
            let newest = room.restricted_by(&view.restrictions, entry).into_iter().chain([entry]);
            let since_join =
                newest.flat_map(|it| line(room, it).take_while(|&it| !is_join(room, it)));
            removals.extend(since_join.filter(|&it| is_forced(room, it)));
            let Some(join) = line(room, entry).find(|&it| is_join(room, it)) else { continue };
            removals.extend(self.undone_removals(room, view, entry, join)?);
            let kicks = kicks_of(room, room.sender_at(join));
            let (earlier, later) = kicks.split_at(kicks.partition_point(|&it| it < join));
            let (of_join, of_others): (Vec<Position>, Vec<_>) =
                later.iter().partition(|&&it| room.replaced_at(it) == Some(join));
            let earlier = earlier.iter().rev().copied().take(MAX_REMOVALS);
            for kick in of_others.into_iter().take(MAX_REMOVALS).chain(earlier) {
                let is_revived = self.find(room, join, &[kick])?.is_some();
                if is_revived && !self.overruled.contains(room, view, kick) {
                    removals.push(kick);
                }
            }
            for kick in of_join.into_iter().take(MAX_REMOVALS) {
                removals.extend(is_hidden(room, view, kick, entry)?.then_some(kick));
            }
        }
        removals.sort_unstable();
        removals.dedup();
        Ok(removals.split_off(removals.len().saturating_sub(MAX_REMOVALS)))
    }

    /// The kicks and bans that have ended a user's stay, and that a reset has [`undone`]. `join` is the
    /// last in the line of its `entry`.
    fn undone_removals(
        &mut self,
        room: &mut Room<Database>,
        view: &View,
        entry: Position,
        join: Position,
    ) -> Result<Vec<Position>, JobError> {
        let all = room.restrictions_of(room.sender_at(join)).into_iter();
        let ending = all.filter(|&it| is_forced(room, it) && ends_stay_of(room, it, join));
        let mut found = Vec::new();
        for removal in Vec::from_iter(ending.take(MAX_REMOVALS)) {
            self.undone.remove(&removal);
            if !is_in_line(room, entry, removal)
                && !self.overruled.contains(room, view, removal)
                && !self.excuses.excuse(room, removal)
                && !may_follow_kick(room, join, removal)?
            {
                self.undone.insert(removal);
                found.push(removal);
            }
        }
        Ok(found)
    }

    /// Whether a join is revived after one of its server's `removals`.
    pub fn find(
        &mut self,
        room: &mut Room<Database>,
        join: Position,
        removals: &[Position],
    ) -> Result<Option<Revived>, JobError> {
        if self.known.len() >= MAX_REMEMBERED {
            self.known.clear();
        }
        for &removal in removals {
            let is_undone = self.undone.contains(&removal) && ends_stay_of(room, removal, join);
            let found = match self.known.get(&(join, removal, is_undone)) {
                Some(&found) => found,
                // Nothing shows who was joined at a removal behind a gap.
                None if room.is_outlier_at(removal) => None,
                None if is_undone => (!was_joined_at_closing(room, join, removal, self.closing)?)
                    .then_some(Revived { entry_then: Some(removal) }),
                None => revived_after(room, join, removal, self.closing)?,
            };
            self.known.insert((join, removal, is_undone), found);
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(None)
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

    /// Whether a join is revived after one of its server's `removals`, or rests on a withheld invite.
    pub(super) fn revived(
        &mut self,
        join: Position,
        removals: &[Position],
    ) -> Result<Option<Revived>, JobError> {
        Ok(match self.memory.revived_joins.find(self.room, join, removals)? {
            None => self.rests_on_withheld_invite(join)?.then_some(Revived { entry_then: None }),
            found => found,
        })
    }

    /// Whether a membership event is made or authorised by a user whose join is revived, and whose
    /// server has no other place in the room. The rules take that user for joined. The same goes for a
    /// withheld invite, and for a join of its user.
    pub(super) fn rests_on_revived_join(&mut self, event: &Pdu) -> Result<bool, JobError> {
        if let Some(position) = self.room.position(&event.id())
            && self.rests_on_withheld_invite(position)?
        {
            return Ok(true);
        }
        let authoriser = json::get(event.content(), AUTHORISER).and_then(json::string);
        for user in authoriser.as_deref().into_iter().chain([event.sender()]) {
            let (server, (view, room)) = (server_of(user).unwrap_or_default(), self.view()?);
            let entry =
                room.get(view.state, "m.room.member", user).and_then(|it| room.position(&it));
            let is_revived = match entry {
                Some(join) if is_join(room, join) => {
                    let removals = self.removals_of(server)?;
                    self.revived(join, &removals)?.is_some()
                }
                Some(invite) if membership_of(event).as_deref() == Some("join") => {
                    self.rests_on_withheld_invite(invite)?
                }
                _ => false,
            };
            if is_revived && !self.is_in_room(server)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// All kicks and unbans of a user by other servers, the oldest first.
pub(super) fn kicks_of(room: &Room<Database>, user: &str) -> Vec<Position> {
    let is_kick =
        |&it: &_| room.membership_at(it) == Some(Membership::Leave) && is_forced(room, it);
    room.restrictions_of(user).into_iter().filter(is_kick).collect()
}

fn revived_after(
    room: &mut Room<Database>,
    join: Position,
    removal: Position,
    closing: Option<Position>,
) -> Result<Option<Revived>, JobError> {
    // A change of profile is no better than the join that it builds on.
    let first = first_join(room, join);
    let is_withheld =
        is_outdated_beside(room, join, removal)? || has_slipped_in(room, first, removal, closing)?;
    if first > removal && !is_withheld {
        return Ok(None);
    }
    let entry_then = entry_after(room, removal, join)?;
    let holds = entry_then
        .is_some_and(|it| is_join(room, it) || !is_withheld && had_to_fail(room, it, join));
    if holds || !is_withheld && !descends(room, removal, first) {
        return Ok(None);
    }
    Ok((!was_joined_at_closing(room, join, removal, closing)?).then_some(Revived { entry_then }))
}

/// Whether the room was closed after a removal, with a join's user in it.
fn was_joined_at_closing(
    room: &mut Room<Database>,
    join: Position,
    removal: Position,
    closing: Option<Position>,
) -> Result<bool, JobError> {
    let closing = closing.filter(|&it| descends(room, it, removal));
    let at_closing = closing.map(|it| entry_after(room, it, join)).transpose()?.flatten();
    Ok(at_closing.is_some_and(|it| is_join(room, it)))
}

/// Whether a join without another server's invite is concurrent with the `closing`, and its server had no
/// joined user once the room had both that and the `removal`.
fn has_slipped_in(
    room: &mut Room<Database>,
    join: Position,
    removal: Position,
    closing: Option<Position>,
) -> Result<bool, JobError> {
    let Some(closing) = closing else { return Ok(false) };
    let server = server_of(room.sender_at(join)).unwrap_or_default().to_owned();
    let is_invited = room.replaced_at(join).is_some_and(|it| {
        room.membership_at(it) == Some(Membership::Invite)
            && server_of(room.sender_at(it)) != Some(&server)
    });
    if is_invited
        || [join, removal, closing].iter().any(|&it| room.is_assumed_at(it))
        || room.precede(&[[join, closing], [closing, join]]).contains(&true)
    {
        return Ok(false);
    }
    let last = if descends(room, closing, removal) { closing } else { removal };
    let state = room.state_after(&[room.id_at(last)])?;
    Ok(!room.has_joined_member(state, &server))
}

/// Whether a join is a change of profile beside a kick, under a rule that would let its user join again.
/// That wins without any reset.
fn may_follow_kick(
    room: &mut Room<Database>,
    join: Position,
    kick: Position,
) -> Result<bool, JobError> {
    let is_earlier = room.replaced_at(kick).is_some_and(|it| is_in_line(room, it, join));
    let rule = room.cited_at(join, (JOIN_RULES, ""));
    let rule = rule.filter(|_| !is_earlier && room.membership_at(kick) == Some(Membership::Leave));
    Ok(rule.map(|it| room.event_at(it)).transpose()?.is_some_and(|it| {
        !matches!(json::get(it.content(), "join_rule"), Some(r#""invite""# | r#""knock""#))
    }))
}

/// Whether a removal has replaced this join, or another with only changes of profile in between.
fn ends_stay_of(room: &Room<Database>, removal: Position, join: Position) -> bool {
    let ended = room.replaced_at(removal).filter(|&it| is_join(room, it));
    ended.is_some_and(|it| first_join(room, it) == first_join(room, join))
}

/// The join that a change of profile builds on.
fn first_join(room: &Room<Database>, join: Position) -> Position {
    line(room, join).take_while(|&it| is_join(room, it)).last().unwrap_or(join)
}

fn is_in_line(room: &Room<Database>, entry: Position, event: Position) -> bool {
    line(room, entry).find(|&it| it <= event) == Some(event)
}

/// Whether a join, or one whose profile it changes, is outdated, and neither precedes nor follows a removal.
fn is_outdated_beside(
    room: &mut Room<Database>,
    join: Position,
    removal: Position,
) -> Result<bool, JobError> {
    let joins = line(room, join).take_while(|&it| is_join(room, it));
    for join in Vec::from_iter(joins.filter(|&it| !room.is_assumed_at(it))) {
        let Some(cited) = room.cited_at(join, (JOIN_RULES, "")) else { continue };
        if !is_public(&room.event_at(cited)?)
            || descends(room, join, removal)
            || descends(room, removal, join)
        {
            continue;
        }
        let before = room.state_before(&room.id_at(join))?;
        let rule = room.get(before, JOIN_RULES, "").and_then(|id| room.position(&id));
        if !is_public(&room.event_at(rule.unwrap_or(cited))?) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The entry of a membership's user in the state after an event.
pub(super) fn entry_after(
    room: &mut Room<Database>,
    event: Position,
    membership: Position,
) -> Result<Option<Position>, JobError> {
    let user = room.key_at(membership).unwrap_or_default().1.to_owned();
    let state = room.state_after(&[room.id_at(event)])?;
    Ok(room.get(state, "m.room.member", &user).and_then(|it| room.position(&it)))
}

/// Whether a concurrent event that is no join has taken the place of a kick that would still pass.
fn is_hidden(
    room: &mut Room<Database>,
    view: &View,
    kick: Position,
    entry: Position,
) -> Result<bool, JobError> {
    if is_join(room, entry) || is_in_line(room, entry, kick) {
        return Ok(false);
    }
    let kick = room.event_at(kick)?;
    Ok(room.check_against(view.state, &kick).is_ok())
}

/// Whether another server's ban or kick, which is `entry` or came just before it, must have failed for
/// `join` to be in force. It does if its sender turns out to have been demoted. But a kick also gives way,
/// without failing, to a join that had lost before it.
fn had_to_fail(room: &Room<Database>, entry: Position, join: Position) -> bool {
    let is_ban = is_forced(room, entry) && room.membership_at(entry) == Some(Membership::Ban);
    let exit = line(room, entry).take_while(|&it| !is_join(room, it)).last();
    is_ban
        || exit
            .filter(|&it| is_forced(room, it))
            .is_some_and(|exit| room.replaced_at(exit) == Some(join) || !descends(room, exit, join))
}

/// A membership event and the earlier ones of its user, each replaced by the one before it.
fn line(room: &Room<Database>, newest: Position) -> impl Iterator<Item = Position> {
    std::iter::successors(Some(newest), |&event| room.replaced_at(event))
}

fn is_join(room: &Room<Database>, event: Position) -> bool {
    room.effect_at(event) == Effect::Joins
}

/// Whether a membership event is a kick, a ban or an unban by another server than its target's.
fn is_forced(room: &Room<Database>, event: Position) -> bool {
    room.effect_at(event) == Effect::Restricts
        && room.key_at(event).and_then(|it| server_of(it.1)) != server_of(room.sender_at(event))
}

fn descends(room: &Room<Database>, event: Position, ancestor: Position) -> bool {
    ancestor < event && ancestors_from(room, ancestor, event).contains(ancestor)
}
