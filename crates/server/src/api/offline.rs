//! The inspector on a dump or a database, for `roomstate inspect`.
//!
//! It answers those of the local API's questions that the inspector asks, in the same shapes.
//! Nothing can be changed through it, and it signs and proves nothing.

use std::collections::VecDeque;
use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::routing::get;
use axum::{Json, Router, middleware};
use parking_lot::Mutex;
use roomstate_certificate::At;
use roomstate_event::json::Raw;
use roomstate_explain::{Explanation, resets, room_name};
use roomstate_federation::MatrixError;
use roomstate_node::JobError;
use roomstate_offline::{OpenedRoom, RoomListing};
use roomstate_room::reconstruction::Reconstruction;
use roomstate_room::{Answer, Footing, RoomView};
use roomstate_store::FileLog;
use serde::Deserialize;
use serde_json::{Value, json};

use super::explain::{Resets, job_error};
use super::place::parse_event_id;
use super::reader::RoomReader;
use super::{browse, explain, guard, inspector};

/// So many of a database's rooms stay in memory.
const ROOMS_KEPT: usize = 4;

/// Reads the room with an ID, which can take minutes, or says why it cannot.
pub type OpenRoom = Box<dyn FnMut(&str) -> Result<OpenedRoom, String> + Send>;

/// The rooms that `roomstate inspect` shows.
pub struct Archive {
    label: String,
    rooms: Vec<RoomListing>,
    /// How to read a room, and those that were read last, the latest first.
    loader: Mutex<(OpenRoom, VecDeque<Reader>)>,
}

/// One room that has been read.
#[derive(Clone)]
struct Reader {
    room: Arc<Mutex<Reconstruction<FileLog>>>,
    /// What `status` says of it.
    summary: Arc<Value>,
    resets: Arc<tokio::sync::OnceCell<Resets>>,
}

#[derive(Deserialize)]
struct OneRoom {
    room_id: Option<String>,
}

#[derive(Deserialize)]
struct Before {
    /// Without it, a search is of the current state.
    at: Option<String>,
}

type Shared = State<Arc<Archive>>;
type Reply<T> = Result<Json<T>, MatrixError>;

impl Archive {
    /// `label` names the source. A room is read when it is first asked for.
    pub fn new(label: String, rooms: Vec<RoomListing>, open: OpenRoom) -> Self {
        Self { label, rooms, loader: Mutex::new((open, VecDeque::new())) }
    }

    /// The inspector, guarded as a server's local API is.
    pub fn routes(self, token: Option<String>) -> Router {
        let in_room = |rest| format!("/_roomstate/v1/rooms/{{room_id}}/{rest}");
        Router::new()
            .route("/_roomstate/v1/status", get(status))
            .route(&in_room("graph"), get(graph))
            .route(&in_room("search"), get(search))
            .route(&in_room("explain"), get(explanation))
            .route(&in_room("resets"), get(all_resets))
            .route(&in_room("state/{event_id}"), get(answer))
            .route(&in_room("events/{event_id}"), get(event))
            .merge(inspector::routes())
            .fallback(async || MatrixError::unrecognized())
            .layer(middleware::from_fn_with_state(token.map(Arc::from), guard::guard))
            .with_state(Arc::new(self))
    }

    async fn reader(self: Arc<Self>, room_id: String) -> Result<Reader, MatrixError> {
        if self.rooms.iter().all(|room| *room.room_id != *room_id) {
            return Err(MatrixError::not_found("the source does not hold that room"));
        }
        blocking(move || {
            let (open, kept) = &mut *self.loader.lock();
            let place = kept.iter().position(|it| it.summary["room_id"] == *room_id);
            let reader = match place.and_then(|place| kept.remove(place)) {
                Some(reader) => reader,
                None => Reader::new(open(&room_id).map_err(JobError::not_found)?)?,
            };
            kept.push_front(reader.clone());
            kept.truncate(ROOMS_KEPT);
            Ok(reader)
        })
        .await
    }
}

impl Reader {
    fn new(opened: OpenedRoom) -> Result<Self, JobError> {
        let unresolved = opened.unresolved_len();
        let mut room =
            opened.room.ok_or(JobError::not_found("the room's create event is missing"))?;
        let (present, waiting) = (room.present()?, room.unjudged().count());
        let judged = room.events().len() - room.room().len();
        let summary = json!({
            "room_id": room.room().room_id(),
            "room_version": room.room().version(),
            "name": room_name(&mut room, present.state)?,
            "resolved": room.events().len(),
            "waiting": waiting,
            "left_out": unresolved.saturating_sub(judged + waiting),
            "gaps": room.on_footing(Footing::AfterGap).count(),
            "outliers": room.on_footing(Footing::Outlier).count(),
            "assumed": room.assumes_anything(),
            "verified": opened.is_verified,
        });
        Ok(Self { room: Arc::new(room.into()), summary: summary.into(), resets: Arc::default() })
    }
}

impl RoomReader for Reader {
    type Room = Reconstruction<FileLog>;

    async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Self::Room) -> Result<T, JobError> + Send + 'static,
    ) -> Result<T, MatrixError> {
        let room = self.room.clone();
        blocking(move || job(&mut room.lock())).await
    }
}

async fn blocking<T: Send + 'static>(
    job: impl FnOnce() -> Result<T, JobError> + Send + 'static,
) -> Result<T, MatrixError> {
    Ok(roomstate_node::errors::blocking(move || Ok(job())).await??)
}

async fn status(State(archive): Shared, Query(only): Query<OneRoom>) -> Reply<Value> {
    let rooms = match only.room_id {
        Some(room_id) => json!([*archive.clone().reader(room_id).await?.summary]),
        None => json!(archive.rooms),
    };
    let version = env!("CARGO_PKG_VERSION");
    Ok(Json(json!({"offline": true, "name": archive.label, "version": version, "rooms": rooms})))
}

async fn graph(
    State(archive): Shared,
    Path(room_id): Path<String>,
    Query(focus): Query<browse::Focus>,
) -> Reply<browse::Graph> {
    focus.graph(&archive.reader(room_id).await?).await.map(Json)
}

async fn search(
    State(archive): Shared,
    Path(room_id): Path<String>,
    Query(place): Query<Before>,
    Query(terms): Query<browse::SearchQuery>,
) -> Reply<browse::Matches> {
    let reader = archive.reader(room_id).await?;
    let at = place.at.as_deref().map(parse_event_id).transpose()?;
    let state = reader.run(move |room| match at {
        Some(at) => Ok(room.state_at(&At::Event(at))?),
        None => Ok(room.present()?.state),
    });
    let state = state.await?;
    terms.search(&reader, state).await.map(Json)
}

async fn explanation(
    State(archive): Shared,
    Path(room_id): Path<String>,
    Query(place): Query<Before>,
    Query(focus): Query<explain::Focus>,
) -> Reply<Explanation> {
    let at = At::Event(parse_event_id(&place.at.unwrap_or_default())?);
    focus.explain(&archive.reader(room_id).await?, at, None).await.map(Json)
}

async fn all_resets(State(archive): Shared, Path(room_id): Path<String>) -> Reply<Resets> {
    let reader = archive.reader(room_id).await?;
    let find = || {
        reader.run(|room| {
            let present = room.present()?;
            Ok(Resets::of(&resets(room, &present.heads, present.state).map_err(job_error)?))
        })
    };
    reader.resets.get_or_try_init(find).await.cloned().map(Json)
}

/// Unlike a server, it answers 200 whatever the event's status is.
async fn answer(
    State(archive): Shared,
    Path((room_id, id)): Path<(String, String)>,
) -> Reply<Value> {
    let (reader, id) = (archive.reader(room_id).await?, parse_event_id(&id)?);
    let look = reader.run(move |room| {
        if let Some(assumed) = room.answer(&id, false) {
            let name = |it: &roomstate_room::assumed::Subject| json!({"kind": it.kind(), "event_id": it.event()});
            return Ok(json!({
                "status": "assumed",
                "state_hash": assumed.state_hash.to_string(),
                "entries": assumed.entries,
                "assumptions": Vec::from_iter(assumed.rests_on.iter().map(name)),
                "missing": room.lacking(&assumed.rests_on),
            }));
        }
        Ok(match room.room_mut().answer(&id)? {
            Answer::Resolved(it) => json!({
                "status": if it.verdict.is_ok() { "accepted" } else { "rejected" },
                "state_hash": it.state_hash.to_string(),
                "entries": it.entries,
            }),
            Answer::Waiting { missing } => json!({"status": "not_yet_resolvable", "missing": missing}),
            Answer::Assumed | Answer::Unknown => json!({"status": "not_yet_resolvable", "missing": [id]}),
        })
    });
    look.await.map(Json)
}

async fn event(State(archive): Shared, Path((room_id, id)): Path<(String, String)>) -> Reply<Raw> {
    let (reader, id) = (archive.reader(room_id).await?, parse_event_id(&id)?);
    match reader.run(move |room| Ok(room.copy_of(&id)?)).await? {
        Some(event) => Ok(Json(Raw::from(&event))),
        None => Err(reader.unknown_event().await),
    }
}
