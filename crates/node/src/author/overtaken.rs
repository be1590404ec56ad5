//! Telling whether a planned event would take back what has happened since it was drafted.
//!
//! It does not descend from those events. So the resolution applies a demotion or a ban first, and
//! then drops what the user has done meanwhile, such as banning somebody else. Even a message does
//! that, if both the ban and the demotion have overtaken it: its fork puts them in conflict.
//!
//! The event can also replace a later restriction under its own key, on whichever parents it is made.

use std::collections::BTreeSet;

use roomstate_event::{EventId, Pdu, is_user_of};
use roomstate_room::{Position, check_with};

use super::draft_of;
use crate::rooms::{Levels, membership_of};
use crate::{JobError, LiveRoom};

const MEMBER: &str = "m.room.member";
/// With more events at stake, one of them is taken to be undone.
const MAX_CHECKED: usize = 1024;

/// What a request is told whose entry somebody else has been quicker to change. Any void plan
/// stays, or a retry would undo that change.
pub(crate) const SUPERSEDED: &str =
    "that entry has changed while the request was on its way, and it would undo that change";

/// Whether a state event that `planned` could have descended from would be lost.
pub(super) fn would_undo(room: &mut LiveRoom, planned: &Pdu) -> Result<bool, JobError> {
    let (last_parent, entry) = (last_parent_of(room, planned), merged_entry(room, planned)?);
    Ok(gives_way_to(room, planned, entry)?
        || forbids_later(room, planned, last_parent)?
        || fork_resets(room, planned)?)
}

/// Whether `planned` is of a kind that can forbid a user's messages.
pub(super) fn may_silence(planned: &Pdu, user: &str) -> bool {
    planned.event_type() == "m.room.power_levels"
        || planned.state_key() == Some(user)
            && matches!(membership_of(planned).as_deref(), Some("ban" | "leave"))
}

/// Whether this server has made a message since, which would then seem to evade `planned`.
pub(super) fn would_hide(room: &mut LiveRoom, planned: &Pdu) -> Result<bool, JobError> {
    let is_at_stake = |&it: &Position| {
        let sender = room.sender_at(it);
        room.key_at(it).is_none()
            && is_user_of(&room.context.settings.name, sender)
            && may_silence(planned, sender)
    };
    let at_stake = accepted_after(room, last_parent_of(room, planned)).filter(is_at_stake);
    for later in Vec::from_iter(at_stake.take(MAX_CHECKED)) {
        if forbids(room, planned, later)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether a new event in place of `planned` would undo an entry that has come since, and [supersedes] it.
/// That event would also descend from the restrictions on far branches.
/// An entry whose request `is_earlier` does not count, but what it has replaced does.
pub(super) fn is_superseded(
    room: &mut LiveRoom,
    planned: &Pdu,
    is_earlier: impl Fn(&Pdu) -> bool,
) -> Result<bool, JobError> {
    let unmerged = room.present().unmerged_restriction_under(planned)?;
    for mut entry in [merged_entry(room, planned)?, unmerged] {
        while let Some(position) = entry.filter(|&it| it > last_parent_of(room, planned))
            && let retried = room.event_at(position)?
            && is_earlier(&retried)
        {
            let replaced = auth_events_of(room, &retried)?.into_iter().find(|it| {
                (it.event_type(), it.state_key()) == (planned.event_type(), planned.state_key())
            });
            entry = replaced.and_then(|it| room.position(&it.id()));
        }
        if gives_way_to(room, planned, entry)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The entry under the key of a restriction, in the state of the chosen parents.
fn merged_entry(room: &mut LiveRoom, planned: &Pdu) -> Result<Option<Position>, JobError> {
    let Some(state_key) = planned.state_key().filter(|_| can_be_superseded(planned)) else {
        return Ok(None);
    };
    let present = room.present().state()?;
    Ok(room.get(present, planned.event_type(), state_key).and_then(|id| room.position(&id)))
}

/// Whether an `entry` has come since `planned` was drafted, and [supersedes] it.
fn gives_way_to(
    room: &mut LiveRoom,
    planned: &Pdu,
    entry: Option<Position>,
) -> Result<bool, JobError> {
    let is_later = |&it: &Position| it > last_parent_of(room, planned);
    let Some(later) = entry.filter(is_later).filter(|_| can_be_superseded(planned)) else {
        return Ok(false);
    };
    let present = room.present().state()?;
    let levels = room.get(present, "m.room.power_levels", "");
    let (levels, create_id) = (levels.map(|id| room.held(&id)).transpose()?, room.create_id());
    let levels = Levels { levels: levels.as_ref(), create: &room.held(&create_id)? };
    Ok(supersedes(&room.event_at(later)?, planned, &levels))
}

/// Whether any entry [supersedes] an event. None does a ban.
pub(crate) fn can_be_superseded(planned: &Pdu) -> bool {
    draft_of(planned).restricts() && membership_of(planned).as_deref() != Some("ban")
}

/// Whether a `planned` restriction must give way to the `later` entry under its key. Nobody may stop
/// its own removal or demotion in this way, so a user with less power can do it only with a ban.
pub(crate) fn supersedes(later: &Pdu, planned: &Pdu, levels: &Levels) -> bool {
    let is_ban = |event| membership_of(event).as_deref() == Some("ban");
    if planned.event_type() == MEMBER {
        return is_ban(later) && !is_ban(planned);
    }
    let is_newer = later.origin_server_ts() >= planned.origin_server_ts();
    levels.outranks(later.sender(), planned.sender())
        || is_newer && !levels.outranks(planned.sender(), later.sender())
}

fn last_parent_of(room: &LiveRoom, event: &Pdu) -> Position {
    event.prev_events().iter().filter_map(|id| room.position(id)).max().unwrap_or_default()
}

/// Whether a later entry is lost at the merge of the present with the parents of `planned`.
pub(super) fn fork_resets(room: &mut LiveRoom, planned: &Pdu) -> Result<bool, JobError> {
    let last_parent = last_parent_of(room, planned);
    // Nothing is lost unless one state event has come after another.
    if accepted_after(room, last_parent).filter(|&it| room.key_at(it).is_some()).nth(1).is_none() {
        return Ok(false);
    }
    // A parent that is still to be merged changes the state with or without the event.
    let mut heads = room.present().parents()?;
    for parent in planned.prev_events() {
        if !room.present().has_merged(parent)? {
            heads.push(*parent);
        }
    }
    let mut state_after = |more: &[EventId]| {
        let parents = BTreeSet::from_iter(heads.iter().chain(more).copied());
        room.state_after(&Vec::from_iter(parents))
    };
    let (present, merged) = (state_after(&[])?, state_after(planned.prev_events())?);
    let keys = room.differing_keys([present, merged], usize::MAX).unwrap_or_default();
    Ok(keys.iter().any(|(event_type, state_key)| {
        let entry = room.get(present, event_type, state_key);
        entry.and_then(|id| room.position(&id)).is_some_and(|it| it > last_parent)
    }))
}

/// Whether a state event that is in conflict with `planned` is not allowed once that is in force.
fn forbids_later(
    room: &mut LiveRoom,
    planned: &Pdu,
    last_parent: Position,
) -> Result<bool, JobError> {
    // A later event with older parents puts all since those in conflict too.
    let forks = accepted_after(room, last_parent).filter_map(|it| room.prev_events_at(it).max());
    let fork = forks.fold(last_parent, Position::min);
    let at_stake = at_stake(room, planned, accepted_after(room, fork));
    if at_stake.len() > MAX_CHECKED {
        return Ok(true);
    }
    for later in at_stake {
        if forbids(room, planned, later)? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn forbids(room: &mut LiveRoom, planned: &Pdu, later: Position) -> Result<bool, JobError> {
    let (later, create_id) = (room.event_at(later)?, room.create_id());
    // Of two entries with one key, the first counts.
    let entries = [vec![planned.clone()], auth_events_of(room, &later)?].concat();
    Ok(check_with(&later, &room.held(&create_id)?, &entries).is_err())
}

fn auth_events_of(room: &mut LiveRoom, event: &Pdu) -> Result<Vec<Pdu>, JobError> {
    event.auth_events().iter().map(|id| room.held(id)).collect()
}

/// The state events among `events` that rest on the entry which `planned` replaces.
fn at_stake(
    room: &LiveRoom,
    planned: &Pdu,
    events: impl Iterator<Item = Position>,
) -> Vec<Position> {
    let is_removal = matches!(membership_of(planned).as_deref(), Some("ban" | "leave"));
    let removed = match (planned.event_type(), planned.state_key()) {
        ("m.room.power_levels" | "m.room.join_rules", Some("")) => None,
        (MEMBER, Some(user)) if is_removal => Some(user),
        _ => return Vec::new(),
    };
    // A removal is meant to replace the user's own membership.
    let rests_on_it = |&event: &Position| {
        let Some(key) = room.key_at(event) else { return false };
        removed.is_none_or(|user| room.sender_at(event) == user && key != (MEMBER, user))
    };
    events.filter(rests_on_it).take(MAX_CHECKED + 1).collect()
}

fn accepted_after(room: &LiveRoom, position: Position) -> impl Iterator<Item = Position> {
    position.until(room.end()).skip(1).filter(|&event| room.verdict_at(event).is_ok())
}
