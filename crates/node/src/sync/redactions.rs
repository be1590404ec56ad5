//! Replicas obey the same redactions.
//!
//! Each judges a redaction by what had reached it first. So a server that ignores one asks its
//! replicas how they have judged it, and obeys it if any of them has.
//!
//! Before room version 11, a redaction that is itself redacted names no target. A refilled server
//! learns that in the same way.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::extract::{Path, State};
use roomstate_event::{EventId, RoomId, ServerName, server_of};
use roomstate_federation::{ClientError, MatrixError, Signed};
use roomstate_protocol::Backoff;
use roomstate_room::{Position, Reach};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::client::Remote;
use super::{Syncing, TIMERS};
use crate::rooms::idle;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// The most redactions that one request names.
pub(super) const MAX_ASKED: usize = 256;
const MAX_ANSWER_BYTES: usize = 64 << 10;
/// A reach is sent as its place in this list.
const REACHES: [Reach; 3] = [Reach::Nobody, Reach::OwnServer, Reach::Anybody];

/// How a replica has judged a redaction.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(untagged)]
pub(super) enum Judged {
    Reach(usize),
    /// Its copy no longer names the target.
    WithTarget(usize, EventId),
    /// It rests on an assumption, and so must erase nothing.
    Provisional {
        reach: usize,
        target: EventId,
    },
}

/// The redactions that we ignore, by the replicas that have yet to say how they have judged them.
#[derive(Default)]
struct Unconfirmed {
    searched: usize,
    by_replica: BTreeMap<ServerName, BTreeSet<Position>>,
}

pub(super) async fn keep_comparing(syncing: Syncing, room: RoomHandle) {
    let replicas = syncing.context().settings.replica_names();
    let (mut summary, mut backoff) = (room.watch(), Backoff::new(&TIMERS.sync.replica_redactions));
    let mut is_open = !replicas.is_empty();
    while is_open || !replicas.is_empty() && idle(summary.changed()).await.is_ok() {
        let pause = backoff.fail(&mut rand::rng());
        sleep(pause).await;
        summary.mark_unchanged();
        is_open = false;
        for name in &replicas {
            let remote = Remote { syncing: &syncing, room: &room, name };
            is_open |= !matches!(compare(remote).await, Ok(true));
        }
        if !is_open {
            backoff.reset();
        }
    }
}

/// Says whether the replica has now judged all that we ignore.
async fn compare(remote: Remote<'_>) -> Result<bool, ClientError> {
    let name = ServerName::from(remote.name);
    let (replica, mut is_settled) = (name.clone(), true);
    let list =
        move |room: &mut LiveRoom| Ok(room.with_slot(|it, room| unconfirmed(it, room, &replica)));
    for ids in remote.room.run(Priority::Bulk, list).await?.chunks(MAX_ASKED) {
        let theirs = ask(remote, ids).await?;
        let judged = ids.iter().zip(theirs).filter_map(|(id, judged)| Some((*id, judged?)));
        let (judged, replica) = (Vec::from_iter(judged), name.clone());
        is_settled &= judged.len() == ids.len();
        remote.room.run(Priority::Bulk, move |room| adopt(room, &replica, judged)).await?;
    }
    Ok(is_settled)
}

pub(super) async fn ask(
    remote: Remote<'_>,
    ids: &[EventId],
) -> Result<Vec<Option<Judged>>, ClientError> {
    let request = remote.syncing.client.post(remote.name, remote.path("redactions")).json(&ids);
    request
        .timeout(TIMERS.sync.sync_request)
        .max_response_bytes(MAX_ANSWER_BYTES)
        .send()
        .await?
        .json()
        .await
}

fn unconfirmed(all: &mut Unconfirmed, room: &LiveRoom, replica: &ServerName) -> Vec<EventId> {
    let new = room.ignored_redactions(&mut all.searched);
    for name in room.context.settings.replica_names() {
        all.by_replica.entry(name).or_default().extend(&new);
    }
    all.by_replica.get(replica).into_iter().flatten().map(|&it| room.id_at(it)).collect()
}

fn adopt(
    room: &mut LiveRoom,
    replica: &ServerName,
    judged: Vec<(EventId, Judged)>,
) -> Result<(), JobError> {
    for (id, theirs) in judged {
        let Some(redaction) = room.position(&id) else { continue };
        let (theirs, target) = match theirs {
            Judged::Reach(reach) => (reach, None),
            Judged::WithTarget(reach, target) => (reach, Some(target)),
            Judged::Provisional { reach, target } if room.has_assumed_events() => {
                (reach, Some(target))
            }
            Judged::Provisional { .. } => continue,
        };
        let theirs = REACHES.get(theirs).copied().unwrap_or(Reach::Nobody);
        if room.reach_at(redaction)?.is_some_and(|ours| ours < theirs)
            && let Some(target) = room.target_at(redaction)?.or(target)
        {
            room.judge_naming(redaction, target, theirs)?;
        }
        room.slot::<Unconfirmed>().0.by_replica.get_mut(replica).map(|it| it.remove(&redaction));
    }
    Ok(())
}

/// Tells a replica how far each of some redactions reaches here, or null if it is not judged.
/// Any other server that may read the room is told the targets of our own.
pub(super) async fn serve(
    State(syncing): State<Syncing>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Json<Vec<Option<Judged>>>, MatrixError> {
    let (ids, room): (Vec<EventId>, _) =
        (request.json()?, syncing.held(&room_id, &request.origin)?);
    if !syncing.context().settings.is_replica(&request.origin) {
        let asker = request.origin.clone();
        let read = move |room: &mut LiveRoom| {
            room.present().require_full_access(&asker)?;
            room.require_serving()?;
            ids.iter().take(MAX_ASKED).map(|id| own_target(room, id)).collect()
        };
        return Ok(Json(room.run_as(request.sender(), Priority::Bulk, read).await?));
    }
    let read =
        move |room: &mut LiveRoom| ids.iter().take(MAX_ASKED).map(|id| judged(room, id)).collect();
    Ok(Json(room.run(Priority::Bulk, read).await?))
}

fn own_target(room: &mut LiveRoom, id: &EventId) -> Result<Option<Judged>, JobError> {
    let is_own =
        |it: &Position| server_of(room.sender_at(*it)) == Some(&room.context.settings.name);
    let Some(position) = room.position(id).filter(is_own) else { return Ok(None) };
    let reach = room.reach_at(position)?;
    let reach = REACHES.iter().position(|it| Some(*it) == reach);
    Ok(reach.zip(room.target_at(position)?).map(|(reach, it)| Judged::WithTarget(reach, it)))
}

fn judged(room: &mut LiveRoom, id: &EventId) -> Result<Option<Judged>, JobError> {
    let Some(position) = room.position(id) else { return Ok(None) };
    let reach = room.reach_at(position)?;
    let is_provisional = reach.is_some_and(|it| room.is_provisional_at(position, it));
    let Some(reach) = REACHES.iter().position(|it| Some(*it) == reach) else { return Ok(None) };
    Ok(Some(match (room.event_at(position)?.is_whole(), room.target_at(position)?) {
        (_, Some(target)) if is_provisional => Judged::Provisional { reach, target },
        (false, Some(target)) => Judged::WithTarget(reach, target),
        _ => Judged::Reach(reach),
    }))
}
