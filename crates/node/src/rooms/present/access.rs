//! Who may act now, who is in the room, and how much of it a remote server may read.
//!
//! Each of these needs permission twice: from the state of the chosen parents, and from that state
//! with the restrictions replayed over it.

use std::collections::HashSet;
use std::sync::Arc;

use roomstate_event::{EventId, Pdu, ServerName, json, server_of};
use roomstate_federation::now_ms;
use roomstate_protocol::parents::{Effect, Position};
use roomstate_room::{Membership, Room, SERVER_ACL, StateId};
use roomstate_store::Database;

use super::{Present, View, acl, held};
use crate::{JobError, Standing};

pub(super) const MEMBER: &str = "m.room.member";
pub(super) const JOIN_RULES: &str = "m.room.join_rules";
pub(super) const VISIBILITY: &str = "m.room.history_visibility";
const INVITED: &str = "invited";
const WORLD_READABLE: &str = "world_readable";
/// How many unmerged memberships one event may rest on.
const MAX_UNMERGED_ENTRIES: usize = 64;

/// How much of a room a remote server may read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Access {
    /// All of it.
    Whole,
    /// The server is not in the room, which is world-readable. Messages from when it was not come
    /// redacted.
    WorldReadable,
    /// The server has been removed. It may read these events and their ancestors.
    UpTo(Vec<EventId>),
    /// Nothing.
    None,
}

/// What the room's history-visibility events say, as far as its log has been searched for them.
#[derive(Default)]
pub(super) struct VisibilityHistory {
    searched: Position,
    ever_hidden: bool,
}

/// Who may act.
impl Present<'_> {
    /// Refuses with [`JobError::Forbidden`] if the rules would not allow the event now. For an
    /// accepted event, that is soft failure.
    pub fn check(&mut self, event: &Pdu) -> Result<(), JobError> {
        self.check_given(event, &[])
    }

    /// Like [`check`](Self::check). An event may rest on invites, knocks, joins and own leaves that are not merged, if
    /// those pass too. They are sought in the room, where they may still be waiting, and in `supplied`, whose signatures the caller
    /// has checked.
    pub fn check_given(&mut self, event: &Pdu, supplied: &[Pdu]) -> Result<(), JobError> {
        self.entries_needed(event, supplied, Vec::new()).map(drop)
    }

    /// Makes that check after the events `first`, and returns the unmerged memberships without which
    /// it would fail.
    fn entries_needed(
        &mut self,
        event: &Pdu,
        supplied: &[Pdu],
        first: Vec<Pdu>,
    ) -> Result<Vec<Pdu>, JobError> {
        let (view, room) = self.view()?;
        if room.check_twice(view.state, &view.restrictions, &first, event).is_ok() {
            return Ok(Vec::new());
        }
        let mut search = EntrySearch { view, room, supplied, seen: HashSet::new(), found: first };
        search.search(event)?;
        let found = search.found;
        let verdict = room.check_twice(view.state, &view.restrictions, &found, event);
        verdict.map(|()| found).map_err(JobError::forbidden)
    }

    /// Whether an event would pass the check if only these restrictions were in force.
    pub(super) fn passes_under(
        &mut self,
        restrictions: &roomstate_room::Restrictions,
        event: &Pdu,
    ) -> Result<bool, JobError> {
        let (view, room) = self.view()?;
        let found = EntrySearch::of(view, room, event)?;
        Ok(room.check_twice(view.state, restrictions, &found, event).is_ok())
    }

    /// Whether the replayed state alone allows an event. It has the unbans that are not merged.
    pub(super) fn passes_replayed(&mut self, event: &Pdu) -> Result<bool, JobError> {
        let (view, room) = self.view()?;
        let found = EntrySearch::of(view, room, event)?;
        Ok(room.check_replayed(view.state, &view.restrictions, &found, event).is_ok())
    }

    /// Like [`check_given`](Self::check_given), for the own membership of a server that is not in
    /// the room. The rules alone would let a server that has been thrown out invite itself back under
    /// another name: they know no ACL, and do not ask whether a third-party invite's sender is joined.
    pub fn check_stranger(
        &mut self,
        server: &str,
        event: &Pdu,
        supplied: &[Pdu],
    ) -> Result<(), JobError> {
        self.check_not_shut_out(server)?;
        let leave = self.unmerged_leave_of(event.state_key().unwrap_or_default())?;
        let rests_on = self.entries_needed(event, supplied, Vec::from_iter(leave))?;
        let is_invite = |it: &&Pdu| json::get(it.content(), "membership") == Some(r#""invite""#);
        for invite in rests_on.iter().chain([event]).filter(is_invite) {
            let is_third_party = json::get(invite.content(), "third_party_invite").is_some();
            if self.denying_acl(invite.origin())?.is_some()
                || is_third_party && !self.is_in_room(invite.origin())?
            {
                return Err(JobError::forbidden("the inviting server is not in this room"));
            }
        }
        for event in rests_on.iter().chain([event]) {
            if self.rests_on_revived_join(event)? {
                return Err(JobError::forbidden(
                    "only a state reset or a withheld invite lets that user in. It needs a new invite",
                ));
            }
        }
        Ok(())
    }

    /// The unmerged leave of a user whom the chosen parents still have as joined.
    fn unmerged_leave_of(&mut self, user: &str) -> Result<Option<Pdu>, JobError> {
        let leaves = self.unmerged_leaves(server_of(user).unwrap_or_default())?;
        let (view, room) = self.view()?;
        let entry = room.get(view.state, MEMBER, user).and_then(|id| room.position(&id));
        let Some(join) = entry.filter(|&it| room.effect_at(it) == Effect::Joins) else {
            return Ok(None);
        };
        self.leave_after(join, &leaves)?.map(|leave| Ok(self.room.event_at(leave)?)).transpose()
    }

    /// Refuses a server that the room's ACL denies, or any ACL among the restrictions.
    pub fn check_acl(&mut self, server: &str) -> Result<(), JobError> {
        match self.denying_acl(server)?.is_some() || self.is_still_denied(server)? {
            true => Err(JobError::forbidden("your server is banned from this room")),
            false => Ok(()),
        }
    }

    /// The same, and one that a withdrawn assumption had kept out in any way.
    pub fn check_not_shut_out(&mut self, server: &str) -> Result<(), JobError> {
        self.check_acl(server)?;
        match self.is_kept_out(server)? {
            true => Err(JobError::forbidden("your server is shut out of this room")),
            false => Ok(()),
        }
    }

    /// Whether a server has a joined user, or an unmerged join that would pass.
    pub fn is_in_room(&mut self, server: &str) -> Result<bool, JobError> {
        let (leaves, is_public) = (self.unmerged_leaves(server)?, self.is_public()?);
        let removals = if is_public { Vec::new() } else { self.removals_of(server)? };
        let (is_plain, (view, room)) = (leaves.is_empty() && is_public, self.view()?);
        if is_plain && room.keeps_joined_member(view.state, &view.restrictions, server) {
            return Ok(true);
        }
        let mut merged =
            if is_plain { Vec::new() } else { room.memberships_of(view.state, server) };
        // The newest join mostly follows all removals, and then no old state is needed.
        merged.sort_unstable_by(|a, b| b.cmp(a));
        let unmerged = self.unmerged_joins(server)?;
        for membership in merged.into_iter().chain(unmerged) {
            if self.is_join_in_force(membership, &leaves, &removals)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a user is joined in the state of the chosen parents, and nothing unmerged ends that.
    pub fn is_joined(&mut self, user: &str) -> Result<bool, JobError> {
        let server = server_of(user).unwrap_or_default();
        let (leaves, removals) = (self.unmerged_leaves(server)?, self.removals_of(server)?);
        let (view, room) = self.view()?;
        let entry = room.get(view.state, MEMBER, user).and_then(|id| room.position(&id));
        entry.map_or(Ok(false), |entry| self.is_join_in_force(entry, &leaves, &removals))
    }

    /// Whether an entry of the chosen parents' state, or an unmerged event, is a join that holds.
    fn is_join_in_force(
        &mut self,
        join: Position,
        leaves: &[Position],
        removals: &[Position],
    ) -> Result<bool, JobError> {
        if self.room.effect_at(join) != Effect::Joins
            || self.leave_after(join, leaves)?.is_some()
            || self.revived(join, removals)?.is_some()
        {
            return Ok(false);
        }
        let (view, room) = self.view()?;
        if view.merged.contains(join) {
            return Ok(room.restricted_by(&view.restrictions, join).is_none());
        }
        let event = self.room.event_at(join)?;
        match self.check(&event) {
            Err(JobError::Forbidden(_)) => Ok(false),
            outcome => outcome.and_then(|()| self.passes_after_leaves(join, leaves)),
        }
    }

    /// The event of this type with an empty state key: that of the chosen parents' state, and then
    /// the restriction that has taken its place, if one has, and a withdrawn one.
    /// A right needs all of them.
    pub fn settings(&mut self, event_type: &str) -> Result<Vec<Pdu>, JobError> {
        let withdrawn = self.withdrawn_setting(event_type)?.map(Ok);
        let (view, room) = self.view()?;
        let merged = room.get(view.state, event_type, "").and_then(|id| room.position(&id));
        let unmerged = merged.and_then(|it| room.restricted_by(&view.restrictions, it));
        merged
            .into_iter()
            .chain(unmerged)
            .map(|it| Ok(room.event_at(it)?))
            .chain(withdrawn)
            .collect()
    }

    /// The restrictions that the chosen parents lack, and that no other has replaced.
    pub(crate) fn restricting_entries(&mut self) -> Result<Vec<Position>, JobError> {
        let (view, room) = self.view()?;
        let stands = |&it: &Position| room.restricted_by(&view.restrictions, it) == Some(it);
        Ok(view.restrictions.events().iter().copied().filter(stands).collect())
    }

    /// The restriction that is in force under an event's key, if the chosen parents lack it.
    pub(crate) fn unmerged_restriction_under(
        &mut self,
        event: &Pdu,
    ) -> Result<Option<Position>, JobError> {
        let key = event.state_key().map(|state_key| (event.event_type(), state_key));
        let (view, room) = self.view()?;
        let any = view.restrictions.events().iter().find(|&&it| room.key_at(it) == key);
        Ok(any.and_then(|&it| room.restricted_by(&view.restrictions, it)))
    }

    /// Whether anyone may join.
    pub fn is_public(&mut self) -> Result<bool, JobError> {
        let rules = self.settings(JOIN_RULES)?;
        Ok(!rules.is_empty() && rules.iter().all(is_public))
    }

    /// Whether a user of the server has ever joined or been banned. Any member can invite one, or
    /// name one in a rejected event, so neither of those counts.
    pub fn has_had_user(&mut self, server: &str) -> bool {
        if !self.room.has_heard_of(server) {
            return false;
        }
        // This spares nearly every server the search of the whole log.
        if let Ok((view, room)) = self.view()
            && room.has_joined_member(view.state, server)
        {
            return true;
        }
        let (searched, has_had_user) = self.memory.past_users.entry(server.into()).or_default();
        let (room, from) = (&mut *self.room, *searched);
        *searched = room.end();
        *has_had_user = *has_had_user
            || room.memberships_among(server, from.until(*searched)).into_iter().any(|event| {
                room.verdict_at(event).is_ok()
                    && matches!(room.membership_at(event), Some(Membership::Join | Membership::Ban))
            });
        *has_had_user
    }

    /// The ACLs that would be in force, but of which only a redacted copy has come.
    pub fn acls_without_content(&mut self) -> Result<Vec<EventId>, JobError> {
        if self.room.redacted().len() == 0 || self.standing == Standing::Joining {
            return Ok(Vec::new());
        }
        let (view, room) = self.view()?;
        let lines = newest_acls(view, room).into_iter().map(|acl| replaced_in_turn(room, acl));
        let blank = lines.flat_map(|line| line.take_while(|&it| room.lacks_content_at(it)));
        Ok(blank.map(|acl| room.id_at(acl)).collect())
    }

    /// The position of an ACL in force that denies the server. A redacted ACL would deny every
    /// server, so the ACL that it replaced stays in force until a whole copy comes.
    pub(super) fn denying_acl(&mut self, server: &str) -> Result<Option<Position>, JobError> {
        let acls = self.acls()?;
        Ok(acls.iter().find(|(_, content)| !acl::allows(content, server)).map(|(event, _)| *event))
    }

    /// The position and the content of each ACL in force.
    pub(in crate::rooms) fn acls(&mut self) -> Result<Arc<[(Position, String)]>, JobError> {
        let (view, room) = self.view()?;
        if view.acls.is_none() {
            let newest = newest_acls(view, room).into_iter();
            let whole = Vec::from_iter(newest.filter_map(|acl| last_whole(room, acl)));
            let read = |event| Ok((event, held(room, &room.id_at(event))?.content().to_owned()));
            view.acls = Some(whole.into_iter().map(read).collect::<Result<_, JobError>>()?);
        }
        Ok(view.acls.clone().unwrap_or_default())
    }
}

/// The ACL of the chosen parents' state, and those among the restrictions.
fn newest_acls(view: &View, room: &mut Room<Database>) -> Vec<Position> {
    let merged = room.get(view.state, SERVER_ACL, "").and_then(|id| room.position(&id));
    let all = merged.into_iter().chain(view.restrictions.events().iter().copied());
    all.filter(|&event| room.key_at(event) == Some((SERVER_ACL, ""))).collect()
}

/// A state event, the one that it replaced, and so on.
fn replaced_in_turn(room: &Room<Database>, newest: Position) -> impl Iterator<Item = Position> {
    std::iter::successors(Some(newest), |&event| room.replaced_at(event))
}

/// The newest of those whose content is here.
pub(super) fn last_whole(room: &Room<Database>, newest: Position) -> Option<Position> {
    replaced_in_turn(room, newest).find(|&event| !room.lacks_content_at(event))
}

/// Who may read.
impl Present<'_> {
    /// How much of the room a server may read. A replica may read all of it. So may a server that
    /// no ACL denies, if it is in the room or the room is world-readable.
    pub fn access(&mut self, server: &str) -> Result<Access, JobError> {
        if self.context.settings.is_replica(server) {
            return Ok(Access::Whole);
        }
        let (view, room) = self.view()?;
        let (state, events) = (view.state, room.len());
        if let Some((_, _, access)) =
            view.last_access.as_ref().filter(|it| (&*it.0, it.1) == (server, events))
        {
            return Ok(access.clone());
        }
        let denying_acl = self.denying_acl(server)?;
        let access = match denying_acl {
            _ if self.is_kept_out(server)? => Access::None,
            None if self.is_in_room(server)? => Access::Whole,
            None if self.is_world_readable(state)? => Access::WorldReadable,
            None if self.is_our_mirror(server)? => Access::Whole,
            _ => self.access_after_removal(server, denying_acl)?,
        };
        self.view()?.0.last_access = Some((server.to_owned(), events, access.clone()));
        Ok(access)
    }

    fn is_world_readable(&mut self, state: StateId) -> Result<bool, JobError> {
        Ok(visibility(self.room, state)? == WORLD_READABLE
            && self.withdrawn_visibility()?.is_none_or(|it| it == WORLD_READABLE))
    }

    fn withdrawn_visibility(&mut self) -> Result<Option<String>, JobError> {
        Ok(self.withdrawn_setting(VISIBILITY)?.map(|it| visibility_in(Some(it))))
    }

    /// Whether our operator has joined through this server, although it has never had a user in the
    /// room. It could not follow the room otherwise, and gets only what anybody gets who joins.
    fn is_our_mirror(&mut self, server: &str) -> Result<bool, JobError> {
        Ok(self.join_contacts.get(server) == Some(&None)
            && !self.has_had_user(server)
            && self.is_open_to_mirrors()?)
    }

    /// Whether anybody who joins gets the whole history.
    pub fn is_open_to_mirrors(&mut self) -> Result<bool, JobError> {
        Ok(self.is_public()? && !self.was_ever_hidden()?)
    }

    /// Refuses a server unless it may read the whole room.
    pub fn require_full_access(&mut self, server: &str) -> Result<(), JobError> {
        match self.access(server)? {
            Access::Whole | Access::WorldReadable => Ok(()),
            Access::UpTo(tips) => {
                Err(JobError::Removed { refusal: self.refusal(server).into(), up_to: tips })
            }
            Access::None => Err(self.refusal(server)),
        }
    }

    /// Refuses a server unless it may have a gossip link, which shows every event whole, or a feed. One that
    /// only looks on at a world-readable room may not.
    pub fn require_gossip_access(&mut self, server: &str) -> Result<(), JobError> {
        match self.access(server)? {
            Access::WorldReadable => Err(self.refusal(server)),
            _ => self.require_full_access(server),
        }
    }

    /// Refuses a server unless it may read some of the room, and otherwise says how much.
    pub fn require_some_access(&mut self, server: &ServerName) -> Result<Access, JobError> {
        match self.access(server)? {
            Access::None => Err(self.refusal(server)),
            access => Ok(access),
        }
    }

    /// Refuses a server unless it may read the whole room, or at least this event. The state
    /// before an event and its auth chain are among its ancestors.
    pub fn require_access_to(&mut self, server: &ServerName, id: &EventId) -> Result<(), JobError> {
        if self.may_read(server, id)? { Ok(()) } else { self.require_full_access(server) }
    }

    /// Refuses a removed server that asks about events which follow its removal, and which it may not read.
    pub fn require_none_after_removal(
        &mut self,
        server: &ServerName,
        ids: &[EventId],
    ) -> Result<(), JobError> {
        let Access::UpTo(tips) = self.access(server)? else { return Ok(()) };
        let [tips, events] = [&tips[..], ids]
            .map(|ids| Vec::from_iter(ids.iter().filter_map(|id| self.room.position(id))));
        // A removal that a later one descends from was not the server's last.
        let pairs = Vec::from_iter(tips.iter().flat_map(|&a| tips.iter().map(move |&b| [a, b])));
        let passed = pairs
            .iter()
            .zip(self.room.precede(&pairs))
            .filter(|(it, precedes)| *precedes && it[0] != it[1]);
        let passed = HashSet::<_>::from_iter(passed.map(|it| it.0[0]));
        let tips = Vec::from_iter(tips.into_iter().filter(|it| !passed.contains(it)));
        let pairs = events
            .iter()
            .flat_map(|&event| tips.iter().flat_map(move |&tip| [[tip, event], [event, tip]]));
        let order = self.room.precede(&Vec::from_iter(pairs));
        let is_later = |(event, order): (&Position, &[bool])| {
            let [follows, precedes] =
                [0, 1].map(|side| order.iter().skip(side).step_by(2).any(|&it| it));
            follows && !precedes && !tips.contains(event)
        };
        match events.iter().zip(order.chunks(2 * tips.len().max(1))).any(is_later) {
            true => self.require_full_access(server),
            false => Ok(()),
        }
    }

    /// Whether a server may read an event.
    pub fn may_read(&mut self, server: &str, id: &EventId) -> Result<bool, JobError> {
        Ok(match (self.access(server)?, self.room.position(id)) {
            (Access::Whole | Access::WorldReadable, _) => true,
            (Access::UpTo(tips), Some(event)) => self.is_below(tips, event)?,
            _ => false,
        })
    }

    /// The copy of an event that a server gets, if it may read it. A message from while it was not
    /// in the room is redacted, if the room's history visibility says so. State is needed to
    /// resolve, and so is any event that counts only as a whole copy.
    pub fn event_for(&mut self, server: &str, id: &EventId) -> Result<Option<Pdu>, JobError> {
        if !self.may_read(server, id)? {
            return Ok(None);
        }
        let Some(event) = self.room.event(id)? else { return Ok(None) };
        let is_needed = event.state_key().is_some() || event.needs_whole();
        // An unchecked copy counts only as state. A replica needs it to cross the same gap.
        if !self.context.settings.is_replica(server) && self.room.is_unverified_message(id)? {
            return Ok(None);
        }
        let is_sticky = event.is_sticky_at(now_ms()) && self.is_in_room(server)?;
        if is_needed
            || is_sticky
            || names_only_its_target(&event)
            || self.sees_all_messages(server)?
        {
            return Ok(Some(event));
        }
        // Who may see a waiting message is not known yet, and a redacted copy would be kept.
        let Ok(state) = self.room.state_before(id) else { return Ok(None) };
        let is_visible = self.room.has_joined_member(state, server)
            || match visibility(self.room, state)?.as_str() {
                WORLD_READABLE => true,
                INVITED => has_invited_member(self.room, state, server),
                other => !hides(other) && !self.only_looks_on_at(server, id)?,
            };
        Ok(Some(if is_visible { event } else { event.redacted() }))
    }

    /// Whether a server may read an event only because the room is world-readable, and not as one that has left too.
    fn only_looks_on_at(&mut self, server: &str, id: &EventId) -> Result<bool, JobError> {
        if self.access(server)? != Access::WorldReadable {
            return Ok(false);
        }
        Ok(match (self.access_after_removal(server, None)?, self.room.position(id)) {
            (Access::UpTo(tips), Some(event)) => !self.is_below(tips, event)?,
            _ => true,
        })
    }

    /// Whether the history visibility lets other servers keep an event's content from this one.
    pub fn is_hidden_from_us(&mut self, event: Position) -> Result<bool, JobError> {
        if self.room.key_at(event).is_some()
            || self.room.is_outlier_at(event)
            || !self.was_ever_hidden()?
        {
            return Ok(false);
        }
        let state = self.room.state_before(&self.room.id_at(event))?;
        let own_name = &self.context.settings.name;
        Ok(!self.room.has_joined_member(state, own_name)
            && match visibility(self.room, state)?.as_str() {
                INVITED => !has_invited_member(self.room, state, own_name),
                other => hides(other),
            })
    }

    /// Whether a server gets every message whole that it may read at all.
    pub fn sees_all_messages(&mut self, server: &str) -> Result<bool, JobError> {
        Ok(self.context.settings.is_replica(server)
            || !self.was_ever_hidden()? && self.access(server)? != Access::WorldReadable)
    }

    /// A number that changes whenever a server may have lost its access.
    pub fn access_version(&mut self) -> u64 {
        // A view that cannot be had leaves the room failed, and nothing is sent from it.
        let _ = self.view();
        self.memory.parents.changes() + self.memory.revisions
    }

    fn refusal(&mut self, server: &str) -> JobError {
        match self.check_acl(server) {
            Err(refusal) => refusal,
            Ok(()) if self.standing.is_serving() => {
                JobError::forbidden("your server is not in this room")
            }
            // Its join may be among the events that we still lack.
            Ok(()) => JobError::Undecided,
        }
    }

    /// Whether any event has tried to hide history. If none has, no old state needs to be recalled,
    /// which costs far more than reading an event.
    fn was_ever_hidden(&mut self) -> Result<bool, JobError> {
        let visibility = &mut self.memory.visibility;
        for position in self.room.positions_of(VISIBILITY, "", visibility.searched..self.room.end())
        {
            visibility.ever_hidden |= hides(&visibility_in(Some(self.room.event_at(position)?)));
        }
        visibility.searched = self.room.end();
        Ok(visibility.ever_hidden || self.withdrawn_visibility()?.is_some_and(|it| hides(&it)))
    }
}

/// A search for the unmerged memberships that an event rests on.
struct EntrySearch<'a> {
    view: &'a View,
    room: &'a mut Room<Database>,
    supplied: &'a [Pdu],
    seen: HashSet<EventId>,
    /// Ancestors first.
    found: Vec<Pdu>,
}

impl EntrySearch<'_> {
    fn of(view: &View, room: &mut Room<Database>, event: &Pdu) -> Result<Vec<Pdu>, JobError> {
        let mut search =
            EntrySearch { view, room, supplied: &[], seen: HashSet::new(), found: Vec::new() };
        search.search(event).map(|()| search.found)
    }

    /// Whether a restriction in force has replaced a membership. Put on top of that, it would pass for a new one.
    fn is_replaced(&self, membership: Position) -> bool {
        let (room, restrictions) = (&*self.room, self.view.restrictions.events().iter());
        let mut later = restrictions
            .filter(|&&it| it > membership && room.key_at(it) == room.key_at(membership));
        later.any(|&it| {
            room.effect_at(it) == roomstate_protocol::parents::Effect::Restricts
                && room.line(it).find(|&it| it <= membership) == Some(membership)
        })
    }

    /// Adds the entries that `event` rests on. The recursion is at most [`MAX_UNMERGED_ENTRIES`]
    /// deep.
    fn search(&mut self, event: &Pdu) -> Result<(), JobError> {
        for id in event.auth_events() {
            if self.seen.len() < MAX_UNMERGED_ENTRIES
                && !self.seen.contains(id)
                && let Some(cited) = self.unmerged_entry_into_room(id)?
            {
                self.seen.insert(*id);
                self.search(&cited)?;
                self.found.push(cited);
            }
        }
        Ok(())
    }

    fn unmerged_entry_into_room(&mut self, id: &EventId) -> Result<Option<Pdu>, JobError> {
        let event = match self.room.position(id) {
            Some(at) if self.view.merged.contains(at) || self.room.verdict_at(at).is_err() => None,
            Some(at) if self.is_replaced(at) => None,
            Some(at) => Some(self.room.event_at(at)?),
            None if self.room.is_waiting(id) => self.room.event(id)?,
            None => self.supplied.iter().find(|event| event.id() == *id).cloned(),
        };
        Ok(event.filter(|event| {
            match json::get(event.content(), "membership").filter(|_| event.event_type() == MEMBER)
            {
                Some(r#""join""# | r#""invite""# | r#""knock""#) => true,
                // An unban counts only when it is merged.
                Some(r#""leave""#) => event.state_key() == Some(event.sender()),
                _ => false,
            }
        }))
    }
}

fn has_invited_member(room: &mut Room<Database>, state: StateId, server: &str) -> bool {
    let memberships = room.memberships_of(state, server);
    memberships.into_iter().any(|it| room.membership_at(it) == Some(Membership::Invite))
}

/// Whether this is a redaction with no content to hide, such as a reason. Before room version 11 its
/// redacted copy names no target, so a server that got that copy could not obey it.
fn names_only_its_target(event: &Pdu) -> bool {
    let target = event.redacts().filter(|_| !event.version().updated_redaction());
    target.is_some_and(|it| ["{}", &format!(r#"{{"redacts":"{it}"}}"#)].contains(&event.content()))
}

fn visibility(room: &mut Room<Database>, state: StateId) -> Result<String, JobError> {
    let event = room.get(state, VISIBILITY, "").map(|id| held(room, &id)).transpose()?;
    Ok(visibility_in(event))
}

fn visibility_in(event: Option<Pdu>) -> String {
    let value = event.as_ref().and_then(|it| json::get(it.content(), "history_visibility"));
    value.and_then(json::string).map_or("shared".into(), Into::into)
}

fn hides(visibility: &str) -> bool {
    matches!(visibility, INVITED | "joined")
}

pub(super) fn is_public(join_rules: &Pdu) -> bool {
    json::get(join_rules.content(), "join_rule") == Some(r#""public""#)
}
