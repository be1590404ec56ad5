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
use crate::rooms::{idle, keep_old_transaction};
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// The most redactions that one request names.
pub(super) const MAX_ASKED: usize = 256;
const MAX_ANSWER_BYTES: usize = 64 << 10;
/// A reach is sent as its place in this list.
pub(super) const REACHES: [Reach; 3] = [Reach::Nobody, Reach::OwnServer, Reach::Anybody];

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

/// Takes a replica's judgements of the redactions that it has handed over. Judged anew they could come out
/// otherwise, and that replica's disk may be the next to go.
pub(super) async fn take_judgements(remote: Remote<'_>) -> Result<(), ClientError> {
    let list = |room: &mut LiveRoom| {
        let open = room.unjudged_redactions().chain(room.unnamed_redactions(&mut 0));
        Ok(Vec::from_iter(open.map(|it| room.id_at(it))))
    };
    for ids in remote.room.run(Priority::Bulk, list).await?.chunks(MAX_ASKED) {
        let judged = Vec::from_iter(ids.iter().copied().zip(ask(remote, ids).await?));
        let take_all = move |room: &mut LiveRoom| {
            judged.into_iter().try_for_each(|(id, it)| it.map_or(Ok(()), |it| take(room, &id, it)))
        };
        remote.room.run(Priority::Bulk, take_all).await?;
    }
    Ok(())
}

fn take(room: &mut LiveRoom, id: &EventId, theirs: Judged) -> Result<(), JobError> {
    let Some((position, (reach, target))) = room.position(id).zip(theirs.for_room(room)) else {
        return Ok(());
    };
    let Some(target) = room.target_at(position)?.or(target) else { return Ok(()) };
    let redaction = room.event_at(position)?;
    keep_old_transaction(room, &redaction)?;
    match theirs {
        Judged::Provisional { .. } => room.judge_naming(position, target, reach)?,
        // Our own judgement notes which assumed event limits it.
        _ if reach == Reach::Nobody && room.has_assumed_events() => {}
        _ => room.judge_for_good(position, target, reach)?,
    }
    Ok(())
}

impl Judged {
    /// The reach and the target, unless they rest on an assumption and the room has none.
    fn for_room(self, room: &LiveRoom) -> Option<(Reach, Option<EventId>)> {
        let (reach, target) = match self {
            Self::Reach(reach) => (reach, None),
            Self::WithTarget(reach, target) => (reach, Some(target)),
            Self::Provisional { reach, target } => {
                room.has_assumed_events().then_some((reach, Some(target)))?
            }
        };
        Some((REACHES.get(reach).copied().unwrap_or(Reach::Nobody), target))
    }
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
        let Some((theirs, target)) = theirs.for_room(room) else { continue };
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
/// Any other server that may read the room is told the targets of those that are judged for good, and of our own.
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
            ids.iter().take(MAX_ASKED).map(|id| target_for_others(room, id)).collect()
        };
        return Ok(Json(room.run_as(request.sender(), Priority::Bulk, read).await?));
    }
    let read =
        move |room: &mut LiveRoom| ids.iter().take(MAX_ASKED).map(|id| judged(room, id)).collect();
    Ok(Json(room.run(Priority::Bulk, read).await?))
}

fn target_for_others(room: &mut LiveRoom, id: &EventId) -> Result<Option<Judged>, JobError> {
    let Some(position) = room.position(id) else { return Ok(None) };
    let is_own = server_of(room.sender_at(position)) == Some(&room.context.settings.name);
    let reach =
        room.reach_at(position)?.filter(|it| is_own || !room.is_provisional_at(position, *it));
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
