//! The endpoints for comparing and transferring events: the client, then the handlers.
//!
//! A server's *log* is its resolved events in the order in which it resolved them. It only grows,
//! and has ancestors first. Each server has an order of its own, but events are fetched by ID,
//! so a list from one peer can be fetched from any.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Path, Query, State};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use roomstate_event::{EventId, Pdu};
use roomstate_federation::{ClientError, Lane, MatrixError, Signed, escape};
use serde::{Deserialize, Serialize};

use super::chunk::{self, MAX_EVENTS, Packer, pack_ids, unpack_ids};
use crate::errors::{blocking, overloaded, unavailable};
use crate::{AppState, LiveRoom, Priority, RoomHandle, Server};

pub(super) const MAX_LISTED_IDS: usize = 32_768;
const MAX_HEADS: usize = 64;
/// Names handed on with each comparison, so that contacts become a sample of the whole room.
pub(super) const SHARED_CONTACTS: usize = 2;
/// A chunk ends with the event that takes it past this size.
const FULL_CHUNK_BYTES: usize = 2 << 20;
const HEADS_TIMEOUT: Duration = Duration::from_secs(5);
/// Requests for no more than this many events or IDs belong to the live traffic.
const SMALL: usize = 128;
/// So many of the newest events may be somebody's backlog.
const RECENT: usize = 100_000;

pub(super) fn routes() -> Router<AppState> {
    Router::new()
        .route("/_roomstate/v1/rooms/{room_id}/heads", get(serve_heads))
        .route("/_roomstate/v1/rooms/{room_id}/log", get(serve_log))
        .route("/_roomstate/v1/rooms/{room_id}/waiting", get(serve_waiting))
        .route("/_roomstate/v1/rooms/{room_id}/packed", post(serve_packed))
        .route("/_roomstate/v1/rooms/{room_id}/gossip", get(serve_gossip))
}

pub(super) fn path(room: &RoomHandle, endpoint: &str) -> String {
    room_path(room.room_id(), endpoint)
}

/// The path of one of roomstate's own endpoints for a room.
pub fn room_path(room_id: &str, endpoint: &str) -> String {
    format!("/_roomstate/v1/rooms/{}/{endpoint}", escape(room_id))
}

/// What a server says that it has of a room.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Heads {
    /// Its newest heads.
    pub heads: Vec<EventId>,
    /// Whether it has caught up with the room.
    pub caught_up: bool,
    /// Whether it is itself in the middle of pulling a backlog.
    #[serde(default)]
    pub amid_backlog: bool,
    /// The size and digest of its log.
    #[serde(flatten)]
    pub log: Tally,
    /// A digest of the waiting events that it keeps for its operator and its peers.
    #[serde(default)]
    pub waiting: u32,
    /// A digest of the servers in the room that it knows to speak only Matrix.
    #[serde(default)]
    pub followers: u32,
    /// Other servers that hold the room.
    pub contacts: Vec<String>,
}

/// A log in three numbers.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Tally {
    /// Changes whenever the room is read from disk, since the disk may be another one.
    pub epoch: u32,
    /// The number of resolved events.
    pub length: usize,
    /// The sum of their IDs' first bytes, which does not depend on their order. A collision can
    /// hide only events that are nobody's ancestors, and only until the next event.
    pub digest: u32,
}

impl Default for Tally {
    fn default() -> Self {
        Self { epoch: rand::random(), length: 0, digest: 0 }
    }
}

impl LiveRoom {
    pub(super) fn tally(&mut self) -> Tally {
        for position in self.tally.length..self.len() {
            self.tally.digest = add_to_digest(self.tally.digest, self.id_at(position));
        }
        self.tally.length = self.len();
        self.tally
    }

    pub(super) fn waiting_digest(&self) -> u32 {
        self.entrusted_waiting().fold(0, add_to_digest)
    }
}

fn add_to_digest(digest: u32, id: EventId) -> u32 {
    let [a, b, c, d, ..] = *id.as_bytes();
    digest.wrapping_add(u32::from_le_bytes([a, b, c, d]))
}

/// One room on another roomstate server.
#[derive(Clone, Copy)]
pub struct Remote<'a> {
    /// This server.
    pub server: &'a Server,
    /// Our copy of the room.
    pub room: &'a RoomHandle,
    /// The other server.
    pub name: &'a str,
}

#[derive(Deserialize)]
struct HeadsQuery {
    /// The end of the asker's log. If that is news, the asked will want to compare as well.
    /// Without it, the asker has nothing to offer yet, and does not become a contact.
    newest: Option<EventId>,
    /// Events, separated by commas, without which the heads are too old for the asker.
    #[serde(default)]
    after: String,
}

#[derive(Deserialize)]
struct WaitingQuery {
    after: Option<EventId>,
}

#[derive(Deserialize)]
struct LogQuery {
    from: usize,
    to: usize,
    step: std::num::NonZeroUsize,
}

impl Remote<'_> {
    /// What it has.
    pub async fn heads(&self, newest: Option<EventId>) -> Result<Heads, ClientError> {
        let query = newest.map(|id| format!("?newest={}", escape(&id.to_string())));
        let path = path(self.room, "heads") + &query.unwrap_or_default();
        let request = self.server.client().get(self.name, path).timeout(HEADS_TIMEOUT);
        request.max_response_bytes(16 << 10).send().await?.json().await
    }

    /// The ID at every `step`th position of a part of its log.
    pub(super) async fn log(
        &self,
        part: Range<usize>,
        step: usize,
    ) -> Result<Vec<EventId>, ClientError> {
        let expected = part.len().div_ceil(step);
        let query = format!("log?from={}&to={}&step={step}", part.start, part.end);
        let request = self.server.client().get(self.name, path(self.room, &query));
        let ids = unpack_ids(&request.lane(class(expected).0).send().await?.bytes().await?);
        if ids.len() != expected {
            return Err(ClientError::BadResponse("its log is shorter than it said".into()));
        }
        Ok(ids)
    }

    /// A page of the events that wait for ancestors there, and so are not in its log: those with
    /// the least IDs after some ID. A page that is not full is the last.
    pub(super) async fn waiting(
        &self,
        after: Option<EventId>,
    ) -> Result<Vec<EventId>, ClientError> {
        let query = after.map(|id| format!("?after={}", escape(&id.to_string())));
        let path = path(self.room, "waiting") + &query.unwrap_or_default();
        let request = self.server.client().get(self.name, path);
        Ok(unpack_ids(&request.send().await?.bytes().await?))
    }

    /// Those of up to 1,024 events that it has and that fit in one chunk. They are the events
    /// that were asked for, but their signatures are still to be checked.
    pub async fn packed(
        &self,
        ids: &[EventId],
        timeout: Duration,
    ) -> Result<Vec<Pdu>, ClientError> {
        let request = self.server.client().post(self.name, path(self.room, "packed"));
        let request = request.bytes(pack_ids(ids.iter().copied())).lane(class(ids.len()).0);
        let bytes = request.timeout(timeout).send().await?.bytes().await?;
        let room = self.room.clone();
        let turn = self.server.sync.checking.clone().acquire_owned().await;
        let unpacked = blocking(move || {
            let _turn = turn;
            Ok(room.pace().run(|| chunk::unpack(&bytes, room.version(), room.room_id())))
        });
        let events = unpacked.await.map_err(ClientError::Refused)?;
        let events = events.map_err(|error| ClientError::BadResponse(error.to_string()))?;
        let mut wanted: HashSet<_> = ids.iter().copied().collect();
        if !events.iter().all(|event| wanted.remove(&event.id())) {
            return Err(ClientError::BadResponse("an event that was not asked for".into()));
        }
        Ok(events)
    }
}

/// Large transfers have their own connection, and a late place in the room's queue.
pub(super) fn class(items: usize) -> (Lane, Priority) {
    if items <= SMALL {
        (Lane::Interactive, Priority::Live)
    } else {
        (Lane::Bulk, Priority::Backlog)
    }
}

/// Whoever reads from far back is becoming a resident, and must not hold up a heal.
fn upload_priority(room: &RoomHandle, items: usize, first_position: usize) -> Priority {
    match class(items).1 {
        Priority::Backlog if first_position + RECENT < room.summary().resolved => Priority::Bulk,
        priority => priority,
    }
}

fn admit_reader(server: &Server, name: &str) -> Result<(), MatrixError> {
    let admitted = server.settings().is_replica(name)
        || server.sync.readers.lock().admit(name, server.witnessing.is_in_demand(), Instant::now());
    if admitted { Ok(()) } else { Err(overloaded("enough servers are reading history from here")) }
}

async fn serve_heads(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    Query(query): Query<HeadsQuery>,
    Signed { origin, .. }: Signed,
) -> Result<Json<Heads>, MatrixError> {
    let room =
        server.room(&room_id).inspect_err(|_| server.replicas().room_mentioned_by(&origin))?;
    let sync = server.sync.room(&room);
    let contacts = sync.names(|it| it.recommended(SHARED_CONTACTS, &mut rand::rng()));
    if query.newest.is_some() && !server.losses().outstanding_in(&room_id).is_empty() {
        // The asker's join may be among what was lost. It is believed only if that join comes back.
        sync.heard_from(&origin, false);
    }
    let is_peer = server.settings().is_replica(&origin);
    let (heads, has_news) = room
        .run_for(&origin, Priority::Live, move |room| {
            let has = |id: &str| id.parse().is_ok_and(|id| room.position(&id).is_some());
            if !query.after.split_terminator(',').all(has) {
                return Err(unavailable("this server's heads are older than that").into());
            }
            let mut heads = room.heads();
            heads.sort_by_cached_key(|head| std::cmp::Reverse(room.position(head)));
            heads.truncate(MAX_HEADS);
            let caught_up = room.require_caught_up().is_ok();
            let has_news = query.newest.is_some_and(|id| room.position(&id).is_none());
            let waiting = if is_peer { room.waiting_digest() } else { 0 };
            let (log, followers) = (room.tally(), room.followers_digest()?);
            Ok((
                Heads {
                    heads,
                    caught_up,
                    amid_backlog: room.present().is_amid_backlog(),
                    log,
                    waiting,
                    followers,
                    contacts,
                },
                has_news,
            ))
        })
        .await?;
    if query.newest.is_some() {
        sync.heard_from(&origin, has_news);
    }
    Ok(Json(heads))
}

async fn serve_log(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    Query(LogQuery { from, to, step }): Query<LogQuery>,
    Signed { origin, .. }: Signed,
) -> Result<Vec<u8>, MatrixError> {
    let list = move |room: &mut LiveRoom| {
        let positions = (from..to.min(room.len())).step_by(step.get()).take(MAX_LISTED_IDS);
        Ok(pack_ids(positions.map(|position| room.id_at(position))))
    };
    let room = server.room(&room_id)?;
    let items = to.saturating_sub(from).div_ceil(step.get());
    // Samples span the whole log, whoever asks for them.
    let priority =
        if step.get() == 1 { upload_priority(&room, items, from) } else { class(items).1 };
    if priority == Priority::Bulk {
        room.run_for(&origin, Priority::Live, |_| Ok(())).await?;
        admit_reader(&server, &origin)?;
    }
    room.run_for(&origin, priority, list).await
}

async fn serve_waiting(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    Query(WaitingQuery { after }): Query<WaitingQuery>,
    Signed { origin, .. }: Signed,
) -> Result<Vec<u8>, MatrixError> {
    let list = move |room: &mut LiveRoom| {
        let mut ids: Vec<_> = room.entrusted_waiting().filter(|id| Some(*id) > after).collect();
        if ids.len() > MAX_LISTED_IDS {
            ids.select_nth_unstable(MAX_LISTED_IDS);
            ids.truncate(MAX_LISTED_IDS);
        }
        Ok(pack_ids(ids))
    };
    server.room(&room_id)?.run_for(&origin, Priority::Live, list).await
}

async fn serve_packed(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    Signed { origin, body, .. }: Signed,
) -> Result<Vec<u8>, MatrixError> {
    if body.len() > MAX_EVENTS * size_of::<EventId>() {
        return Err(MatrixError::invalid_param(format!("ask for at most {MAX_EVENTS} events")));
    }
    let (room, ids, reader) = (server.room(&room_id)?, unpack_ids(&body), origin.clone());
    let mut priority = class(ids.len()).1;
    if let (Priority::Backlog, Some(&first)) = (priority, ids.first()) {
        let position =
            room.run_for(&origin, Priority::Live, move |it| Ok(it.position(&first))).await?;
        priority = upload_priority(&room, ids.len(), position.unwrap_or(0));
    }
    let _turn = match priority {
        Priority::Backlog => {
            Some(server.sync.backlogs.try_acquire().map_err(|_| overloaded("too many transfers"))?)
        }
        Priority::Bulk => {
            admit_reader(&server, &origin)?;
            Some(server.sync.uploads.try_acquire().map_err(|_| overloaded("too many transfers"))?)
        }
        _ => None,
    };
    let pack = move |room: &mut LiveRoom| {
        let mut packer = Packer::default();
        for id in &ids {
            if packer.size() < FULL_CHUNK_BYTES
                && let Some(event) = room.present().event_for(&reader, id)?
            {
                packer.push(&event);
            }
        }
        Ok(packer.finish())
    };
    room.run_for(&origin, priority, pack).await
}

async fn serve_gossip(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    Signed { origin, upgrade, .. }: Signed,
) -> Result<Response, MatrixError> {
    let room = server.room(&room_id)?;
    let mesh = server.sync.room(&room).mesh().map(|mesh| (mesh.permit(&origin), mesh));
    room.run_for(&origin, Priority::Live, |_| Ok(())).await?;
    let (permit, mesh) = mesh.ok_or(MatrixError::not_found("no mesh for this room"))?;
    Ok(mesh.accept(permit, upgrade))
}
