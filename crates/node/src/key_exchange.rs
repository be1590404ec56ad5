//! Residents hand each other a room's key documents and appointments.

use std::collections::BTreeSet;

use axum::extract::{FromRef, Path, Request, State};
use axum::http::HeaderMap;
use axum::middleware::Next;
use axum::response::Response;
use axum::routing::post;
use axum::{Json, Router};
use roomstate_event::RoomId;
use roomstate_federation::{Authorization, Keyring, MatrixError, Signed, unescape};
use roomstate_protocol::{Backoff, Timers};
use roomstate_room::Position;
use roomstate_store::{Loss, Losses};

use crate::directory::Directory;
use crate::keys::{DocumentPage, DocumentQuery, KeyStore, MAX_APPOINTMENTS, MissingKey};
use crate::rooms::{Rooms, idle_if};
use crate::sync::Syncing;
use crate::{JobError, Priority, RoomHandle};

/// How many residents are told of a new appointment. Each tells as many more.
const TOLD_RESIDENTS: usize = 16;
const EVENTS_READ_AT_ONCE: usize = 1024;

/// Takes and hands out rooms' key documents. Cheap to clone.
#[derive(Clone)]
pub struct KeyExchange {
    rooms: Rooms,
    directory: Directory,
    sync: Syncing,
}

impl FromRef<KeyExchange> for Keyring {
    fn from_ref(exchange: &KeyExchange) -> Self {
        exchange.rooms.context().keys.keyring().clone()
    }
}

impl KeyExchange {
    /// An exchange for `rooms`, which learns of their residents from `sync`.
    pub fn new(rooms: Rooms, directory: Directory, sync: Syncing) -> Self {
        Self { rooms, directory, sync }
    }

    /// The endpoint that other residents ask.
    pub fn routes<S>(&self) -> Router<S> {
        Router::new()
            .route("/_roomstate/v1/rooms/{room_id}/keys", post(serve_documents))
            .with_state(self.clone())
    }

    /// Gives a room appointments and key documents, and counts those that were new. New
    /// appointments are saved and passed on at once: the notary that made them may be about to go
    /// for good.
    pub async fn offer(&self, room: &RoomHandle, documents: &[String]) -> Result<usize, JobError> {
        let appointments = || room.keys().appointments().len();
        let (before, new) = (appointments(), room.keys().offer(documents).await);
        if appointments() > before {
            // Every commit saves what the room's keys have gained.
            room.run_admitted(Priority::Live, |_| Ok(())).await?;
            let replicas = self.rooms.context().settings.replicas.iter().cloned();
            for resident in replicas.chain(self.sync.room(room).residents(TOLD_RESIDENTS)) {
                let keys = room.keys().clone();
                self.rooms
                    .context()
                    .stop
                    .spawn(async move { drop(keys.exchange_appointments(&resident).await) });
            }
        }
        Ok(new)
    }
}

/// A layer that has a joining server's key signed. It comes before the request is checked, because
/// that takes a fetch of the same key, and the notaries' fetch should not wait for ours.
pub async fn prepare_for_join(
    State(rooms): State<Rooms>,
    request: Request,
    next: Next,
) -> Response {
    let (parts, body) = request.into_parts();
    if let Some(rest) = parts.uri.path().strip_prefix("/_matrix/federation/v1/make_join/")
        && let Some(room) =
            rest.split('/').next().and_then(|room_id| rooms.get(&unescape(room_id).as_ref().into()))
        && let Some(((server, key_id), stapled)) = Authorization::key_of(&parts.headers)
    {
        room.keys().prepare_for(MissingKey::from((server.into(), key_id)), stapled).await;
    }
    next.run(Request::from_parts(parts, body)).await
}

/// Serves a room's key documents. They show which servers are in the room, so only those that may
/// read it get them.
async fn serve_documents(
    State(exchange): State<KeyExchange>,
    Path(room_id): Path<RoomId>,
    headers: HeaderMap,
    request: Signed,
) -> Result<Json<DocumentPage>, MatrixError> {
    let (room, mut query) = (exchange.directory.room(&room_id)?, request.json::<DocumentQuery>()?);
    room.require_full_access(&request.origin).await?;
    query.appointments.truncate(MAX_APPOINTMENTS);
    // A replica asks this while it catches up, so it is a notary again before it is ready.
    if exchange.rooms.context().is_replica(&request.origin)
        && let Some(((_, key_id), _)) = Authorization::key_of(&headers)
    {
        query.appointments.extend(room.keys().reappoint(&request.origin, &key_id).await);
    }
    exchange.offer(&room, &query.appointments).await?;
    Ok(Json(room.keys().page(&query)))
}

/// Gets the documents for events that came in under our own sources of keys, as those of an offline
/// import do. Without them we could not hand those events on.
pub async fn complete_documents(store: KeyStore, room: RoomHandle) {
    let (keys, mut backoff) = (room.keys(), Backoff::new(&Timers::DEFAULT.keys.key_search));
    while keys.has_notaries() {
        let (own, held) = (store.snapshot(), keys.clone());
        let list = move |room: &mut crate::LiveRoom| {
            let notarised = held.event_keys();
            let lacking = own
                .iter()
                .filter(|(server, ..)| !notarised.knows(server) && room.has_heard_of(server));
            Ok(Vec::from_iter(
                lacking.map(|(server, id, _)| MissingKey::from((server.into(), id.into()))),
            ))
        };
        match room.run_admitted(Priority::Bulk, list).await {
            Ok(wanted) if wanted.is_empty() => return,
            Ok(wanted) => {
                keys.seek(wanted.clone(), None).await;
                wanted.iter().for_each(|key| keys.keep_documents_of(&key.server));
            }
            Err(error) => tracing::debug!(%error, "cannot list a room's signers yet"),
        }
        let pause = backoff.fail(&mut rand::rng());
        tokio::time::sleep(pause).await;
    }
}

/// After each loss, seeks the keys that the room's events were signed with and that have gone.
/// Nothing else would while their servers still answer, since a stored event is not checked again.
pub async fn seek_lost_keys(losses: Losses, room: RoomHandle) {
    let (mut losses, mut last) = (losses.watch(), None);
    let concerns = |it: &&Loss| it.room_id.as_ref().is_none_or(|id| id == room.room_id());
    let newest = |list: &Vec<Loss>| list.iter().filter(concerns).map(|it| it.serial).max();
    let (mut wanted, mut backoff) = (Vec::new(), Backoff::new(&Timers::DEFAULT.keys.key_search));
    loop {
        let loss = newest(&losses.borrow_and_update());
        if loss > last
            && let Ok(unknown) = keys_unknown_in(&room).await
        {
            (last, wanted) = (loss, unknown);
        }
        if !wanted.is_empty() {
            let lacking = room.keys().seek(wanted.clone(), None).await;
            wanted.iter().for_each(|key| room.keys().keep_documents_of(&key.server));
            // Every commit saves what the room's keys have gained.
            let _ = room.run_admitted(Priority::Bulk, |_| Ok(())).await;
            wanted = lacking;
        }
        let (pause, is_done) = (backoff.fail(&mut rand::rng()), wanted.is_empty() && loss <= last);
        tokio::select! {
            biased;
            Ok(()) = idle_if(is_done, losses.changed()) => backoff.reset(),
            () = tokio::time::sleep(pause), if !is_done => {}
            else => return,
        }
    }
}

async fn keys_unknown_in(room: &RoomHandle) -> Result<Vec<MissingKey>, JobError> {
    let (mut unknown, mut first) = (BTreeSet::new(), Position::FIRST);
    loop {
        let keys = room.keys().clone();
        let read = move |room: &mut crate::LiveRoom| {
            let positions = first.until(room.end()).take(EVENTS_READ_AT_ONCE);
            let events = positions.map(|it| room.event_at(it)).collect::<Result<Vec<_>, _>>()?;
            Ok((events.len(), keys.unknown_keys(events.iter().collect())))
        };
        let (count, keys) = room.run_admitted(Priority::Bulk, read).await?;
        unknown.extend(keys);
        if count < EVENTS_READ_AT_ONCE {
            return Ok(unknown.into_iter().collect());
        }
        first = first + count;
    }
}
