//! Replicas obey the same redactions.
//!
//! Each judges a redaction by what had reached it first. So a server that ignores one asks its
//! replicas how they have judged it, and obeys it if any of them has.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::extract::{Path, State};
use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_federation::{ClientError, MatrixError, Signed};
use roomstate_protocol::Backoff;
use roomstate_room::{Position, Reach};
use tokio::time::sleep;

use super::client::Remote;
use super::{Syncing, TIMERS};
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// The most redactions that one request names.
const MAX_ASKED: usize = 256;
/// A reach is sent as its place in this list.
const REACHES: [Reach; 3] = [Reach::Nobody, Reach::OwnServer, Reach::Anybody];

/// The redactions that we ignore, by the replicas that have yet to say how they have judged them.
#[derive(Default)]
struct Unconfirmed {
    searched: usize,
    by_replica: BTreeMap<ServerName, BTreeSet<Position>>,
}

pub(super) async fn keep_comparing(syncing: Syncing, room: RoomHandle) {
    let replicas = syncing.context().settings.replica_names();
    let (mut summary, mut backoff) = (room.watch(), Backoff::new(&TIMERS.replica_redactions));
    let mut is_open = !replicas.is_empty();
    while is_open || !replicas.is_empty() && summary.changed().await.is_ok() {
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
        let request = remote.syncing.client.post(remote.name, remote.path("redactions"));
        let theirs: Vec<Option<usize>> =
            request.json(&ids).timeout(TIMERS.sync_request).send().await?.json().await?;
        let reaches = theirs.into_iter().map(|it| REACHES.get(it?).copied());
        let judged = ids.iter().zip(reaches).filter_map(|(id, reach)| Some((*id, reach?)));
        let (judged, replica) = (Vec::from_iter(judged), name.clone());
        is_settled &= judged.len() == ids.len();
        remote.room.run(Priority::Bulk, move |room| adopt(room, &replica, judged)).await?;
    }
    Ok(is_settled)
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
    judged: Vec<(EventId, Reach)>,
) -> Result<(), JobError> {
    for (id, theirs) in judged {
        let Some(redaction) = room.position(&id) else { continue };
        if room.reach_at(redaction)?.is_some_and(|ours| ours < theirs) {
            room.judge(redaction, theirs)?;
        }
        room.slot::<Unconfirmed>().0.by_replica.get_mut(replica).map(|it| it.remove(&redaction));
    }
    Ok(())
}

/// Tells a replica how far each of some redactions reaches here, or null if it is not judged.
pub(super) async fn serve(
    State(syncing): State<Syncing>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Json<Vec<Option<usize>>>, MatrixError> {
    if !syncing.context().settings.is_replica(&request.origin) {
        return Err(MatrixError::forbidden("only a replica may ask that"));
    }
    let (ids, room): (Vec<EventId>, _) =
        (request.json()?, syncing.held(&room_id, &request.origin)?);
    let read = move |room: &mut LiveRoom| {
        let mut reaches = Vec::new();
        for id in ids.iter().take(MAX_ASKED) {
            let reach = room.position(id).map(|it| room.reach_at(it)).transpose()?.flatten();
            reaches.push(REACHES.iter().position(|it| Some(*it) == reach));
        }
        Ok(reaches)
    };
    Ok(Json(room.run(Priority::Bulk, read).await?))
}
