//! What this server has and its source may lack. Crossing a gap must drop none of that.

use std::collections::HashSet;

use roomstate_event::{EventId, Pdu, ServerName, server_of};
use roomstate_node::rooms::restricts;
use roomstate_node::{JobError, LiveRoom, Priority};
use roomstate_room::{Position, SERVER_ACL};

use super::state::fetch_one;
use crate::RemoteHistory;
use crate::roster::roster;

/// Restrictions that cite no earlier one of their type, so that nothing shows what they have replaced.
const UNCHAINED: [&str; 2] = ["m.room.join_rules", SERVER_ACL];

/// The newest of our own events that wait, and that are neither `known` to the source nor behind its
/// `tips`, oldest first. A withdrawal leaves such events. They count, and are sent, only once they have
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
                newest.push((event, line.iter().any(|id| restrictions.contains(id))));
                known.extend(line);
            }
        }
        Ok(newest)
    };
    let mut stranded = Vec::new();
    for (event, restricts) in source.room.run(Priority::Bulk, look).await?.into_iter().rev() {
        // A source may hold a ban that it has soft-failed.
        if restricts || fetch_one(source, event.id()).await.is_none() {
            stranded.push(event);
        }
    }
    Ok(stranded)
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

/// Our forward extremities among the events before `settled`, as far as the source has been sent them,
/// and none with an `unknown` setting. Those that are no extremities of the source's lie behind its own.
pub(super) fn known_extremities(
    room: &mut LiveRoom,
    source: &ServerName,
    settled: Position,
    unknown: &[EventId],
) -> Result<Vec<EventId>, JobError> {
    let sent = roster(room)?.followers.get(source).map(|it| it.after);
    let unsent = sent.and_then(|id| room.position(&id)).map_or(settled, |last| last + 1);
    let is_ours =
        |&it: &Position| server_of(room.sender_at(it)) == Some(&room.context.settings.name);
    let unsent =
        unsent.until(settled.min(room.end())).filter(|&it| !room.is_outlier_at(it)).find(is_ours);
    let mut heads = Vec::new();
    for head in room.heads_among_first(unsent.unwrap_or(settled).index()) {
        if unknown.is_empty() || settings_after(room, head)?.iter().all(|it| !unknown.contains(it))
        {
            heads.push(head);
        }
    }
    heads.sort_by_cached_key(|id| std::cmp::Reverse(room.position(id)));
    Ok(heads)
}

fn settings_after(room: &mut LiveRoom, head: EventId) -> Result<Vec<EventId>, JobError> {
    let state = room.state_after(&[head])?;
    Ok(UNCHAINED.iter().filter_map(|event_type| room.get(state, event_type, "")).collect())
}
