//! Servers that are out of a room as far as we know, and may be owed events all the same.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use roomstate_event::{ServerName, server_of};
use roomstate_federation::{HostPort, now_ms};
use roomstate_node::rooms::{has_unmet_servers, idle};
use roomstate_node::tables::REMOVED_SERVERS_RECALLED;
use roomstate_node::{JobError, LiveRoom, RoomHandle};
use roomstate_protocol::Timers;
use roomstate_room::{Membership, Position};
use tokio::time::sleep;

use super::Matrix;
use super::followers::{add_followers, follow_with};
use super::outbox::guess_place;
use super::roster::{LOOK_BACK, MAX_FORMER, roster, store_follower};

/// A server that one of our users has removed within this time is told again, however much has come since.
const RECENT: Duration = Duration::from_secs(7 * 24 * 3600);

/// Takes a former follower back when a merge has undone its removal. It never saw itself out of the
/// room, so no join tells of that.
pub(super) async fn keep_recalling(matrix: Matrix, room: RoomHandle) {
    let (mut summary, mut seen) = (room.watch(), 0);
    while idle(summary.wait_for(|it| it.standing.is_serving() && it.resolved != seen)).await.is_ok()
    {
        seen = room.summary().resolved;
        let recall = |room: &mut LiveRoom| {
            let former = roster(room)?.former.keys().cloned().collect();
            add_followers(room, former, true)
        };
        let _ = follow_with(&matrix, &room, recall).await;
        idle(sleep(Timers::DEFAULT.matrix.newcomers_round)).await;
    }
}

/// The queues do not outlast a lost disk or an import. The followers that are still in the room are found
/// again, but one that was removed lately may not have been told.
pub(super) fn recall_removed(room: &mut LiveRoom) -> Result<Vec<ServerName>, JobError> {
    if !room.context.losses.all().is_empty()
        && room.log_mut().get(REMOVED_SERVERS_RECALLED, b"")?.is_none()
    {
        room.log_mut().put(REMOVED_SERVERS_RECALLED, b"", b"")?;
    } else if !has_unmet_servers(room)? {
        return Ok(Vec::new());
    }
    let (newest, now) = (room.end().back(LOOK_BACK), now_ms());
    let is_recent = |it: &Position| {
        *it >= newest || u128::from(now.abs_diff(room.timestamp_at(*it))) < RECENT.as_millis()
    };
    let is_foreign =
        |it: &Position| server_of(room.sender_at(*it)) != Some(&room.context.settings.name);
    let removed = |it: Position| {
        let (_, user) = room.key_at(it).filter(|key| key.1 != room.sender_at(it))?;
        let removes = matches!(room.membership_at(it)?, Membership::Leave | Membership::Ban);
        server_of(user)
            .filter(|name| removes && HostPort::parse(name).is_some())
            .map(|name| (ServerName::from(name), it))
    };
    let removals = room.all_positions().skip_while(is_foreign).filter(is_recent);
    // Without an event of ours before it, a removal among the newest has left nothing to send.
    let first_own = newest.until(room.end()).find(|it| !is_foreign(it));
    let removals = removals.filter(|it| !is_foreign(it) || first_own.is_some_and(|own| own < *it));
    let mut removals = Vec::from_iter(BTreeMap::from_iter(removals.filter_map(removed)));
    removals.sort_unstable_by_key(|it| Reverse(it.1));
    let mut added = Vec::new();
    for (name, removal) in removals {
        if removal < newest && added.len() >= MAX_FORMER {
            break;
        }
        let (context, known) = (room.context.clone(), roster(room)?);
        let is_ours = name == context.settings.name || context.settings.is_replica(&name);
        let is_known = known.has_met(&name) || known.former.contains_key(&name);
        if !is_ours && !is_known && !room.present().is_in_room(&name)? {
            let place = guess_place(room, &name, Position::FIRST, newest.min(removal.back(1)))?;
            store_follower(room, &name, place)?;
            added.push(name);
        }
    }
    Ok(added)
}
