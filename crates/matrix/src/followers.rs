//! *Followers*: the servers in a room that speak only Matrix, and so hear no gossip.
//!
//! Nothing in an event says what its server runs, and asking thousands of servers would cost what
//! gossip saves. So a server counts as a follower once some roomstate server has met it, or its
//! events, on Matrix's own API. Residents tell one another. A mistake costs one transaction, whose
//! answer says that it comes from roomstate.

use std::collections::BTreeSet;
use std::time::Instant;

use axum::Json;
use axum::extract::{Path, State};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roomstate_event::{EventId, RoomId, ServerName, server_of};
use roomstate_federation::{HostPort, MatrixError, Signed};
use roomstate_node::room_path;
use roomstate_node::rooms::idle;
use roomstate_node::sync::{self};
use roomstate_node::{Commit, JobError, LiveRoom, Priority, RoomHandle, Source, errors};
use roomstate_protocol::Timers;
use roomstate_room::Position;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::Matrix;
use super::outbox::{self, guess_place};
use super::roster::{Follower, LOOK_BACK, Roster, Share, followers_digest, roster, store_follower};

/// How many followers one room may have.
pub(super) const MAX_FOLLOWERS: usize = 4096;
/// How many residents are told of a new follower at once. Its join is answered when one has heard.
const TOLD_AT_ONCE: usize = 3;

/// The room's followers.
pub fn follower_names(room: &mut LiveRoom) -> Result<Vec<ServerName>, JobError> {
    Ok(roster(room)?.followers.keys().cloned().collect())
}

/// Makes followers of those servers that have a joined user, and returns the new ones.
pub(super) fn add_followers(
    room: &mut LiveRoom,
    mut names: Vec<ServerName>,
    is_hearsay: bool,
) -> Result<Vec<ServerName>, JobError> {
    let (context, known) = (room.context.clone(), roster(room)?);
    let places = MAX_FOLLOWERS.saturating_sub(known.followers.len());
    names.retain(|name| {
        let runs_roomstate = known.mistaken.contains(name) || context.settings.is_replica(name);
        let is_known = known.followers.contains_key(name) || is_hearsay && runs_roomstate;
        !is_known && *name != context.settings.name && HostPort::parse(name).is_some()
    });
    let mut added = Vec::new();
    for name in BTreeSet::from_iter(names) {
        let present = room.present().state()?;
        let joins = room.joins_of(present, &name);
        let first = joins.iter().filter_map(|id| room.position(id)).min();
        let Some(first) = first.filter(|_| added.len() < places) else { continue };
        let former = roster(room)?.former.get(&name).copied();
        let dealt_with = former.and_then(|id| room.position(&id));
        let known =
            room.prev_events_at(first).chain(dealt_with).fold(Position::FIRST, Position::max);
        let follower = guess_place(room, &name, known, known.max(room.end().back(LOOK_BACK)))?;
        store_follower(room, &name, follower)?;
        added.push(name);
    }
    Ok(added)
}

/// The newest event that a server knew of at its join, within [`LOOK_BACK`]. It lacks those that
/// came here between its template and its join.
fn last_known_at(room: &LiveRoom, join: Position) -> Position {
    room.prev_events_at(join).fold(room.end().back(LOOK_BACK), Position::max)
}

/// Says that `name` speaks only Matrix, and that one of us has joined through the other.
pub(crate) async fn become_gateway(
    matrix: &Matrix,
    room: &RoomHandle,
    name: &str,
    join: EventId,
) -> Result<(), MatrixError> {
    let follower = ServerName::from(name);
    let add_followers = move |room: &mut LiveRoom| {
        let followers = &roster(room)?.followers;
        let known = followers.get(&follower).copied();
        if known.is_some() || followers.len() < MAX_FOLLOWERS {
            let is_theirs = |at: &Position| server_of(room.sender_at(*at)) == Some(&follower);
            let theirs = room.position(&join).filter(is_theirs);
            let before = theirs.map(|at| room.id_at(last_known_at(room, at).min(at)));
            let share = Share::Everything;
            let place = match (known, room.position(&join)) {
                // It has given us what lies before our join, so the wider share begins there.
                (Some(known), Some(at)) if theirs.is_none() => {
                    outbox::queue::moved_towards(room, &follower, known, at)?
                }
                _ => known.unwrap_or(Follower::new(share, before.unwrap_or(join))),
            };
            store_follower(room, &follower, Follower { share, ..place })?;
        }
        Ok(vec![follower])
    };
    follow_with(matrix, room, add_followers).await?;
    // If we go down right after the join, they must know whom to send to.
    let mut telling = FuturesUnordered::new();
    for resident in matrix.sync.room(room).last_heard(TOLD_AT_ONCE) {
        let (matrix, room) = (matrix.clone(), room.clone());
        let tell = async move { swap_followers(&matrix, &room, &resident, Some(join)).await };
        telling.push(tokio::spawn(tell));
    }
    while telling.next().await.is_some_and(|told| !matches!(told, Ok(Some(())))) {}
    Ok(())
}

/// Says that we have got the room from Matrix servers, so that any server in it may be one.
pub(crate) async fn add_all_servers(matrix: &Matrix, room: &RoomHandle) -> Result<(), MatrixError> {
    let add_followers = |room: &mut LiveRoom| {
        let present = room.present().state()?;
        let names = room.joined_servers(present);
        add_followers(room, names, true)
    };
    follow_with(matrix, room, add_followers).await
}

/// Says that a request has shown `name` to speak only Matrix.
pub(super) async fn add_follower(
    matrix: &Matrix,
    room: &RoomHandle,
    name: &ServerName,
) -> Result<(), MatrixError> {
    let names = vec![name.into()];
    follow_with(matrix, room, move |room| add_followers(room, names, false)).await
}

/// Swaps lists with a resident whose digest is this, unless there is nothing to learn.
pub async fn compare_followers(
    matrix: &Matrix,
    room: &RoomHandle,
    resident: &ServerName,
    theirs: u32,
) {
    let is_news = move |room: &mut LiveRoom| {
        let Roster { lists_read, digest, .. } = roster(room)?;
        lists_read.retain(|_, at| at.elapsed() < Timers::DEFAULT.matrix.followers_memory);
        let is_news = theirs != *digest && !lists_read.contains_key(&theirs);
        lists_read.entry(theirs).or_insert_with(Instant::now);
        Ok(is_news)
    };
    if theirs != 0 && room.run(Priority::Live, is_news).await.unwrap_or(false) {
        swap_followers(matrix, room, resident, None).await;
    }
}

async fn swap_followers(
    matrix: &Matrix,
    room: &RoomHandle,
    resident: &ServerName,
    after: Option<EventId>,
) -> Option<()> {
    let followers = room.run(Priority::Live, follower_names).await.ok()?;
    let request = matrix.client.post(resident, room_path(room.room_id(), "followers"));
    let response = request
        .json(&List { followers, after })
        .timeout(Timers::DEFAULT.matrix.followers_swap)
        .send()
        .await
        .ok()?;
    hear_of(matrix, room, response.json().await.ok()?).await.ok()
}

pub(super) async fn hear_of(
    matrix: &Matrix,
    room: &RoomHandle,
    mut names: Vec<ServerName>,
) -> Result<(), MatrixError> {
    names.truncate(MAX_FOLLOWERS);
    follow_with(matrix, room, move |room| add_followers(room, names, true)).await
}

/// Runs a job that names followers, and sees to it that each is being sent to.
pub(super) async fn follow_with(
    matrix: &Matrix,
    room: &RoomHandle,
    job: impl FnOnce(&mut LiveRoom) -> Result<Vec<ServerName>, JobError> + Send + 'static,
) -> Result<(), MatrixError> {
    let (matrix, room) = (matrix.clone(), room.clone());
    errors::detached(async move {
        for name in room.run_admitted(Priority::Live, job).await? {
            outbox::start_sending(&matrix, &room, &name);
        }
        Ok(())
    })
    .await
}

#[derive(Deserialize, Serialize)]
struct List {
    followers: Vec<ServerName>,
    /// The join of the newest, which may still be on its way.
    after: Option<EventId>,
}

/// Takes a resident's list, and answers with ours.
pub(super) async fn swap(
    State(matrix): State<Matrix>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Json<Vec<ServerName>>, MatrixError> {
    let room = matrix.room(&room_id)?;
    let List { followers, after } = request.json()?;
    let ours = room.run_for(&request.origin, Priority::Live, follower_names).await?;
    if let Some(join) = after {
        matrix.sync.room(&room).heard_from(&request.origin, true);
        let arrival =
            timeout(Timers::DEFAULT.matrix.followers_swap, sync::resolved(&room, &mut vec![join]))
                .await;
        arrival.map_err(|_| errors::unavailable("that join has not come yet"))??;
    }
    hear_of(&matrix, &room, followers).await?;
    Ok(Json(ours))
}

/// Resumes sending to the followers of every room. Returns those that are to hear that we are back, and
/// first those whose gateway we are.
pub(super) async fn resume(matrix: &Matrix) -> Vec<ServerName> {
    let (mut gateways, mut others) = (BTreeSet::new(), BTreeSet::new());
    // A room with followers is never idle.
    for room in matrix.rooms.all().into_iter().filter(|it| !it.is_idle()) {
        let list = |room: &mut LiveRoom| {
            let followers = roster(room)?.followers.clone().into_iter();
            let mut is_allowed = |name: &ServerName| room.present().check_acl(name).is_ok();
            Ok(Vec::from_iter(followers.map(|(name, it)| (is_allowed(&name), name, it))))
        };
        let followers = room.run_admitted(Priority::Bulk, list).await.unwrap_or_default();
        for (is_allowed, name, follower) in followers {
            let is_gateway = follower.share == Share::Everything;
            if is_gateway || room.summary().waiting > 0 {
                matrix.sync.room(&room).ask_for_ancestors(&name);
            }
            outbox::start_sending(matrix, &room, &name);
            if is_gateway {
                gateways.insert(name);
            } else if is_allowed {
                others.insert(name);
            }
        }
    }
    gateways.iter().chain(others.difference(&gateways)).cloned().collect()
}

/// The followers of all rooms, but for those that every such room's ACL denies.
pub(super) async fn all_allowed(matrix: &Matrix) -> Vec<ServerName> {
    let mut all = BTreeSet::new();
    for room in matrix.rooms.all().into_iter().filter(|it| matrix.outbox.has_senders(it)) {
        let list = |room: &mut LiveRoom| {
            let mut names = follower_names(room)?;
            names.retain(|name| room.present().check_acl(name).is_ok());
            Ok(names)
        };
        all.extend(room.run_admitted(Priority::Bulk, list).await.unwrap_or_default());
    }
    all.into_iter().collect()
}

/// Wakes the senders for our own events, and adds the servers whose events followers bring.
pub(super) async fn keep_watching(matrix: Matrix, room: RoomHandle) {
    room.spawn(keep_renewing_levels(matrix.clone(), room.clone()));
    let mut commits = room.commits();
    while let Some(Commit { positions, source, .. }) = idle(commits.next()).await {
        match source {
            Some(Source::Operator) | None => matrix.outbox.wake_senders(&room),
            Some(Source::Pushed(from) | Source::Gossiped(from) | Source::Fetched(from))
                if matrix.is_follower(&room, &from.name) =>
            {
                let add_followers = move |room: &mut LiveRoom| {
                    let positions = positions.start.until(positions.end.min(room.end()));
                    let origins = positions.filter_map(|at| server_of(room.sender_at(at)));
                    let origins =
                        BTreeSet::from_iter(origins).into_iter().map(Into::into).collect();
                    add_followers(room, origins, true)
                };
                let (matrix, added) = (matrix.clone(), room.clone());
                room.spawn(async move {
                    let _ = follow_with(&matrix, &added, add_followers).await;
                });
            }
            Some(_) => {}
        }
    }
}

/// Has redacted power levels sent again in a room with followers, whichever way their redaction has come.
async fn keep_renewing_levels(matrix: Matrix, room: RoomHandle) {
    let (mut commits, mut summary) = (room.commits(), room.watch());
    // After a start, their senders may come later than the last commit.
    let had_followers =
        room.run_admitted(Priority::Bulk, followers_digest).await.is_ok_and(|it| it != 0);
    while idle(commits.next()).await.is_some() {
        while had_followers || matrix.outbox.has_senders(&room) {
            let _ = idle(summary.wait_for(|it| it.standing.is_serving())).await;
            while commits.try_next().is_some() {}
            let renewal = matrix.author.mend_redacted_levels(&room).await;
            let Some(pause) = renewal.err().and_then(|it| it.retry_after()) else { break };
            sleep(pause).await;
        }
    }
}
