//! What a server may still read once it has lost its place: the event that removed it, and that
//! event's ancestors. It needs those to learn that it is out.
//!
//! A removed server can still write events, with any parents. So a removal counts only if it is not
//! [late](super::late_removals).

use std::collections::VecDeque;

use roomstate_event::{EventId, Pdu, json, server_of};
use roomstate_protocol::parents::{Ancestors, Effect, Position};
use roomstate_room::{Membership, Room, SERVER_ACL};
use roomstate_store::Database;
use roomstate_store::tables::REMOVED_BY_MERGE;

use super::access::last_whole;
use super::{Access, Present, acl, read};
use crate::JobError;

/// How many earlier memberships of one user are looked through for the last join.
const MAX_MEMBERSHIPS: usize = 256;
/// A server with many users may read up to the last few of their removals.
const MAX_TIPS: usize = 32;
/// For how many removed servers the readable events are remembered, at one bit for each event.
const MAX_READERS: usize = 4;

/// The events that the last few removed servers may read, the latest reader first.
#[derive(Default)]
pub(super) struct Readers(VecDeque<(Vec<EventId>, Ancestors)>);

/// What lies below the `tips`. Below the `honest` ones among them, that is every ancestor. Below
/// others it is the ancestors by `prev_events`, but for those that lead to further accepted events
/// by `auth_events`: an honest event cites none beyond its own past, and a backdated one can cite
/// the present.
fn readable_below(room: &Room<Database>, tips: &[Position], honest: &[Position]) -> Ancestors {
    let [mut all, mut by_prev, mut readable] = <[Ancestors; 3]>::default();
    readable.add(honest, |event| room.parents_at(event));
    if honest.len() == tips.len() {
        return readable;
    }
    all.add(tips, |event| room.parents_at(event));
    by_prev.add(tips, |event| room.prev_events_at(event));
    for event in Position::FIRST.until(room.end()).filter(|&it| all.contains(it)) {
        if (by_prev.contains(event) || room.verdict_at(event).is_err())
            && room.parents_at(event).all(|parent| readable.contains(parent))
        {
            readable.add(&[event], |_| std::iter::empty());
        }
    }
    readable
}

impl Present<'_> {
    /// Whether a server that may read up to the `tips` may read an event.
    pub(super) fn is_below(
        &mut self,
        tips: Vec<EventId>,
        event: Position,
    ) -> Result<bool, JobError> {
        let readers = &mut self.memory.readers.0;
        let known = readers.iter().position(|(known, _)| *known == tips);
        let readable = match known.and_then(|index| readers.remove(index)) {
            Some((_, readable)) => readable,
            None => {
                let tips = Vec::from_iter(tips.iter().filter_map(|id| self.room.position(id)));
                let honest = self.sent_from_within(&tips)?;
                readable_below(self.room, &tips, &honest)
            }
        };
        let is_below = readable.contains(event);
        self.memory.readers.0.push_front((tips, readable));
        self.memory.readers.0.truncate(MAX_READERS);
        Ok(is_below)
    }

    /// Those of the events whose servers are in the room. Such a server need not forge anything to
    /// pass on what it reads.
    fn sent_from_within(&mut self, events: &[Position]) -> Result<Vec<Position>, JobError> {
        let mut found = Vec::new();
        for &event in events {
            let server = server_of(self.room.sender_at(event)).unwrap_or_default().to_owned();
            if self.denying_acl(&server)?.is_none() && self.is_in_room(&server)? {
                found.push(event);
            }
        }
        Ok(found)
    }

    /// The events by which this server has lost its place in the room, if it has.
    pub fn own_removal(&mut self) -> Result<Vec<EventId>, JobError> {
        self.removal_of(&self.context.settings.name)
    }

    /// The same of any server.
    pub fn removal_of(&mut self, name: &str) -> Result<Vec<EventId>, JobError> {
        let denying_acl = self.denying_acl(name)?;
        if denying_acl.is_none() && self.is_in_room(name)? {
            return Ok(Vec::new());
        }
        Ok(match self.access_after_removal(name, denying_acl)? {
            Access::UpTo(events) => events,
            Access::Whole | Access::WorldReadable | Access::None => Vec::new(),
        })
    }

    /// The event that has ended a `join` or a later one of its user, if `entry` has come of that.
    pub fn end_of_join(
        &mut self,
        join: &Pdu,
        entry: &EventId,
    ) -> Result<Option<EventId>, JobError> {
        let last =
            self.room.position(entry).and_then(|it| last_join(self.room, it, self.room.end()));
        let Some((last, Some(end))) = last else { return Ok(None) };
        let last = self.room.event_at(last)?;
        Ok((last.id() == join.id() || last.depth() > join.depth()).then(|| self.room.id_at(end)))
    }

    /// Whether an event is an ACL that denies this server, or kicks or bans a user of ours.
    pub fn would_shut_us_out(&self, event: &Pdu) -> bool {
        let name = &*self.context.settings.name;
        match (event.event_type(), event.state_key()) {
            (SERVER_ACL, Some("")) => !acl::allows(event.content(), name),
            ("m.room.member", Some(user)) if server_of(user) == Some(name) => {
                matches!(json::get(event.content(), "membership"), Some(r#""ban""# | r#""leave""#))
            }
            _ => false,
        }
    }

    /// What a server may read that is not in the room, or that `denying_acl` denies.
    pub(super) fn access_after_removal(
        &mut self,
        server: &str,
        denying_acl: Option<Position>,
    ) -> Result<Access, JobError> {
        if !self.room.has_heard_of(server) {
            return Ok(Access::None);
        }
        let first_acl = denying_acl.map(|acl| self.first_denying_acl(server, acl)).transpose()?;
        let by_merge: Vec<EventId> = read(self.room, REMOVED_BY_MERGE, server)?;
        let mut tips: Vec<_> = by_merge.iter().filter_map(|id| self.room.position(id)).collect();
        let first_merge = tips.iter().min().copied();
        // Whatever became of its users after the ACL does not let it read on.
        let end = first_acl.unwrap_or(self.room.end());
        tips.retain(|&tip| tip < end);
        let (leaves, removals) = (self.unmerged_leaves(server)?, self.removals_of(server)?);
        let (view, room) = self.view()?;
        for entry in room.memberships_of(view.state, server) {
            // Neither a revived join nor whatever ends it lets its server read on.
            let join = last_join(self.room, entry, end).map(|(join, _)| join);
            let revived = join.map(|it| self.revived(it, &removals)).transpose()?.flatten();
            let Some(entry) = revived.map_or(Some(entry), |it| it.entry_then) else { continue };
            tips.extend(match last_join(self.room, entry, end) {
                Some((_, Some(removal))) => Some(removal),
                Some((join, None)) => self.unmerged_end((entry, join), &leaves, end)?.or(first_acl),
                None => None,
            });
        }
        if tips.is_empty() && self.has_accepted_join(server) {
            tips = self.what_shut_out(server, first_acl)?;
        }
        // Nothing shows which outliers came before a removal behind a gap.
        tips.retain(|&tip| !self.room.is_outlier_at(tip));
        keep_newest(&mut tips);
        let late = &mut self.memory.late_removals;
        let in_time = |tip| late.stand_in(self.room, server, first_merge, tip);
        let mut tips = Vec::from_iter(tips.into_iter().filter_map(in_time));
        keep_newest(&mut tips);
        Ok(if tips.is_empty() { Access::None } else { Access::UpTo(self.ids(&tips)) })
    }

    /// Whether the log has a join of the server, be it one that was never in our present.
    fn has_accepted_join(&mut self, server: &str) -> bool {
        if !self.has_had_user(server) {
            return false;
        }
        let (searched, has_join) = self.memory.past_joins.entry(server.into()).or_default();
        let unsearched = std::mem::replace(searched, self.room.end()).until(self.room.end());
        let memberships = self.room.memberships_among(server, unsearched);
        *has_join |= memberships.into_iter().any(|it| self.room.effect_at(it) == Effect::Joins);
        *has_join
    }

    /// What has won over a join on another branch. Such a join may be backdated, so this is only an
    /// event whose past was open to anybody: the rule that closed the room, or a ban or an ACL before that.
    fn what_shut_out(
        &mut self,
        server: &str,
        first_acl: Option<Position>,
    ) -> Result<Vec<Position>, JobError> {
        let rules = self.settings("m.room.join_rules")?;
        let (mut rule, mut closing) =
            (rules.last().and_then(|it| self.room.position(&it.id())), None);
        while let Some(event) = rule
            && json::get(self.room.event_at(event)?.content(), "join_rule") != Some(r#""public""#)
        {
            (rule, closing) = (self.room.replaced_at(event), Some(event));
        }
        if rule.is_none() {
            return Ok(Vec::new());
        }
        let (view, room) = self.view()?;
        let entries = room.memberships_of(view.state, server);
        // With knocks of its own or an accomplice's invites, a server can bury the kick up to which
        // it may read.
        let is_own_knock_or_leave = |event| {
            server_of(room.sender_at(event)) == Some(server)
                && room.membership_at(event) != Some(Membership::Join)
        };
        let may_hide_a_kick = |&entry: &Position| {
            memberships(room, entry).count() == MAX_MEMBERSHIPS
                || memberships(room, entry).any(is_own_knock_or_leave)
        };
        if entries.iter().any(may_hide_a_kick) {
            return Ok(Vec::new());
        }
        let is_ban = |&it: &Position| room.membership_at(it) == Some(Membership::Ban);
        Ok(Vec::from_iter(entries.into_iter().filter(is_ban).chain(first_acl).chain(closing).min()))
    }

    /// The first unmerged event before `end` that ends a user's last join. `entry` is that user's.
    fn unmerged_end(
        &mut self,
        (entry, join): (Position, Position),
        leaves: &[Position],
        end: Position,
    ) -> Result<Option<Position>, JobError> {
        let (leave, (view, room)) = (self.leave_after(join, leaves)?, self.view()?);
        let restriction = room.restricted_by(&view.restrictions, entry).filter(|&it| it < end);
        let restriction = restriction.map(|it| first_since(room, it, join));
        Ok(restriction.into_iter().chain(leave.filter(|&it| it < end)).min())
    }

    /// The first of an unbroken line of ACLs that deny the server, which ends in `acl`.
    fn first_denying_acl(&mut self, server: &str, mut acl: Position) -> Result<Position, JobError> {
        while let Some(earlier) =
            self.room.replaced_at(acl).and_then(|it| last_whole(self.room, it))
            && !acl::allows(self.room.event_at(earlier)?.content(), server)
        {
            acl = earlier;
        }
        Ok(acl)
    }
}

fn keep_newest(tips: &mut Vec<Position>) {
    tips.sort_unstable_by(|a, b| b.cmp(a));
    tips.dedup();
    tips.truncate(MAX_TIPS);
}

/// A membership event and the earlier ones of its user, each replaced by the one before it.
fn memberships(room: &Room<Database>, newest: Position) -> impl Iterator<Item = Position> {
    std::iter::successors(Some(newest), |&event| room.replaced_at(event)).take(MAX_MEMBERSHIPS)
}

/// A user's last join that arrived before `end`, and the event before `end` that replaced it.
fn last_join(
    room: &Room<Database>,
    entry: Position,
    end: Position,
) -> Option<(Position, Option<Position>)> {
    let mut successor = None;
    for event in memberships(room, entry).filter(|&event| event < end) {
        if room.membership_at(event) == Some(Membership::Join) {
            return Some((event, successor));
        }
        successor = Some(event);
    }
    None
}

/// The first ban or kick of the line that ends in `restriction`, and comes after `join`.
fn first_since(room: &Room<Database>, restriction: Position, join: Position) -> Position {
    let is_removal = |&event: &Position| {
        event > join
            && matches!(room.membership_at(event), Some(Membership::Ban | Membership::Leave))
    };
    memberships(room, restriction).take_while(is_removal).last().unwrap_or(restriction)
}
