//! What this server has and its source may lack. Crossing a gap must drop none of that.

use std::collections::HashSet;

use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_node::rooms::restricts;
use roomstate_node::{JobError, LiveRoom, Priority};
use roomstate_room::{Position, SERVER_ACL};

use crate::RemoteHistory;
use crate::outbox::queue::{
    still_being_sent, unconfirmed_entries, unshown, was_owed_at_withdrawal,
};
use crate::remote_state::fetch_one;

/// Restrictions that cite no earlier one of their type, so that nothing shows what they have replaced.
const UNCHAINED: [&str; 2] = ["m.room.join_rules", SERVER_ACL];

/// The newest of our own events that wait, and that are neither `known` to the source nor behind its
/// `tips`, oldest first. A withdrawal leaves such events. They count only once they have
/// a state again.
pub(super) async fn stranded(
    source: RemoteHistory<'_>,
    tips: Vec<EventId>,
    mut known: HashSet<EventId>,
) -> Result<Vec<Pdu>, JobError> {
    let look = move |room: &mut LiveRoom| {
        let (mut own, mut newest) = (Vec::new(), Vec::new());
        if room.require_serving().is_err() {
            return Ok(newest);
        }
        known.extend(room.waiting_ancestors(&tips)?.into_iter().chain(tips));
        for id in Vec::from_iter(room.waiting().filter(|id| !known.contains(id))) {
            let event = room.held(&id)?;
            own.extend((room.context.settings.name == event.origin()).then_some(event));
        }
        let restrictions = own.iter().filter(|it| restricts(it)).map(Pdu::id);
        let restrictions = HashSet::<_>::from_iter(restrictions);
        own.sort_unstable_by_key(|it| (it.depth(), it.id()));
        while let Some(event) = own.pop() {
            if !known.contains(&event.id()) {
                let line = [room.waiting_ancestors(&[event.id()])?, vec![event.id()]].concat();
                let may_be_uncited = line.iter().any(|id| restrictions.contains(id))
                    || was_owed_at_withdrawal(room, &event.id())?;
                newest.push((event, may_be_uncited));
                known.extend(line);
            }
        }
        Ok(newest)
    };
    let mut stranded = Vec::new();
    for (event, may_be_uncited) in source.room.run(Priority::Bulk, look).await?.into_iter().rev() {
        // A source may hold a ban that it has soft-failed, or an event that came after its `tips`.
        if may_be_uncited || fetch_one(source, event.id()).await.is_none() {
            stranded.push(event);
        }
    }
    Ok(stranded)
}

/// The oldest of our own events that a withdrawal has left waiting and undelivered, and that a `state`
/// before `at` would leave behind for good.
pub fn stranded_beside(
    room: &mut LiveRoom,
    at: EventId,
    state: &[EventId],
) -> Result<Vec<EventId>, JobError> {
    let Some(assumed) = room.event(&at)? else { return Ok(Vec::new()) };
    let mut known = HashSet::<_>::from_iter(room.waiting_ancestors(&[at])?);
    known.extend(state.iter().chain([&at]));
    let mut own = Vec::new();
    for id in Vec::from_iter(room.waiting().filter(|id| !known.contains(id))) {
        if was_owed_at_withdrawal(room, &id)? {
            let event = room.held(&id)?;
            let is_ours = room.context.settings.name == event.origin();
            own.extend((is_ours && event.depth() <= assumed.depth()).then_some(event));
        }
    }
    let ids = HashSet::<_>::from_iter(own.iter().map(Pdu::id));
    own.retain(|it| !it.prev_events().iter().all(|parent| ids.contains(parent)));
    Ok(own.iter().map(Pdu::id).collect())
}

/// The join rules and ACLs of our forward extremities that are not `known`, and that the source never got.
pub(super) async fn unknown_settings(
    source: RemoteHistory<'_>,
    known: &HashSet<EventId>,
) -> Result<Vec<EventId>, JobError> {
    let look = |room: &mut LiveRoom| {
        let all = room.heads().into_iter().map(|head| settings_after(room, head));
        Ok(all.collect::<Result<Vec<_>, _>>()?.concat())
    };
    let (mut ours, mut unknown) = (source.room.run(Priority::Bulk, look).await?, Vec::new());
    ours.sort_unstable();
    ours.dedup();
    for id in ours.into_iter().filter(|id| !known.contains(id)) {
        unknown.extend(fetch_one(source, id).await.is_none().then_some(id));
    }
    Ok(unknown)
}

/// Whether the state after `head` has a join rule or an ACL that we still owe to the server whose entry
/// replaces it in `state`.
pub fn has_undelivered_setting(
    room: &mut LiveRoom,
    head: EventId,
    state: &[EventId],
) -> Result<bool, JobError> {
    let (mut ours, owed) = (settings_after(room, head)?, still_being_sent(room)?);
    ours.retain(|id| owed.contains(id) && !state.contains(id));
    for id in ours {
        let (setting, position) = (room.held(&id)?, room.position(&id));
        for other in state {
            if let Some(entry) = room.event(other)?
                && (entry.event_type(), entry.state_key()) == (setting.event_type(), Some(""))
                && unshown(room, &entry.origin().into())?.iter().any(|it| Some(*it) == position)
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Our forward extremities among the events before `settled`, as far as the source has their entries,
/// and none with an `unknown` setting. Those that are no extremities of the source's lie behind its own.
pub(super) fn known_extremities(
    room: &mut LiveRoom,
    source: &ServerName,
    settled: Position,
    (known, unknown): (&HashSet<EventId>, &[EventId]),
) -> Result<Vec<EventId>, JobError> {
    let entries = unconfirmed_entries(room, source)?;
    let unconfirmed = first_missed(room, entries, known);
    let mut heads = Vec::new();
    for head in room.heads_among_first(unconfirmed.unwrap_or(settled).min(settled).index()) {
        if unknown.is_empty() || settings_after(room, head)?.iter().all(|it| !unknown.contains(it))
        {
            heads.push(head);
        }
    }
    heads.sort_by_cached_key(|id| std::cmp::Reverse(room.position(id)));
    Ok(heads)
}

/// The first of some unconfirmed entries that is not `known` to the source. It may have purged one
/// before it could show it.
pub(super) fn first_missed(
    room: &LiveRoom,
    entries: Vec<Position>,
    known: &HashSet<EventId>,
) -> Option<Position> {
    entries.into_iter().filter(|&it| !known.contains(&room.id_at(it))).min()
}

fn settings_after(room: &mut LiveRoom, head: EventId) -> Result<Vec<EventId>, JobError> {
    let state = room.state_after(&[head])?;
    Ok(UNCHAINED.iter().filter_map(|event_type| room.get(state, event_type, "")).collect())
}
