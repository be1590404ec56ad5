//! The inspector on a dump or a database, for `roomstate inspect`.
//!
//! It answers those of the local API's questions that the inspector asks, in the same shapes.
//! Nothing can be changed through it, and it signs and proves nothing.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use axum::extract::{Path, Query, State};
use axum::routing::get;
use axum::{Json, Router, middleware};
use parking_lot::Mutex;
use roomstate_certificate::At;
use roomstate_event::json::Raw;
use roomstate_explain::{Explanation, room_name};
use roomstate_federation::MatrixError;
use roomstate_node::JobError;
use roomstate_offline::{OpenedRoom, RoomListing, Survey};
use roomstate_room::reconstruction::Reconstruction;
use roomstate_room::{Answer, Footing, RoomView};
use roomstate_store::FileLog;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::explain::{Resets, job_error};
use super::place::parse_event_id;
use super::reader::RoomReader;
use super::{browse, explain, guard, inspector};

/// So many of a database's rooms stay in memory.
const ROOMS_KEPT: usize = 4;

/// Where the rooms come from. Its methods block, and say in words why they fail.
pub trait RoomSource: Send {
    /// The rooms that it has now.
    fn rooms(&mut self) -> Result<Vec<RoomListing>, String>;

    /// Reads a room, which can take minutes. Also gives the moment that it is read as of.
    fn open(&mut self, room_id: &str) -> Result<(OpenedRoom, SystemTime), String>;

    /// Whether reading a room again could give something else.
    fn may_have_changed(&self) -> bool;
}

/// The rooms that `roomstate inspect` shows.
pub struct Archive {
    label: String,
    loader: Mutex<Loader>,
}

struct Loader {
    source: Box<dyn RoomSource>,
    rooms: Vec<RoomListing>,
    /// The rooms that were read last, the latest first.
    kept: VecDeque<Reader>,
}

/// Whether a room that has been read before will do.
#[derive(Clone, Copy, PartialEq)]
enum Age {
    Any,
    Newest,
}

/// One room that has been read.
#[derive(Clone)]
struct Reader {
    opened: Arc<Mutex<OpenedRoom>>,
    read_at_ms: u64,
    /// What `status` says of it.
    summary: Arc<Value>,
    resets: Arc<tokio::sync::OnceCell<Resets>>,
}

/// A page of a state, and what that state rests on.
#[derive(Serialize)]
struct StatePage {
    #[serde(flatten)]
    matches: browse::Matches,
    read_at_ms: u64,
    /// Of the current state: whether it is assumed, and how many events it leaves out.
    assumed: bool,
    waiting: usize,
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
    pub fn new(label: String, rooms: Vec<RoomListing>, source: Box<dyn RoomSource>) -> Self {
        Self { label, loader: Mutex::new(Loader { source, rooms, kept: VecDeque::new() }) }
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

    async fn reader(self: Arc<Self>, room_id: String, age: Age) -> Result<Reader, MatrixError> {
        blocking(move || self.loader.lock().reader(&room_id, age)).await
    }
}

impl Loader {
    fn list(&mut self) -> Result<&[RoomListing], JobError> {
        self.rooms = self.source.rooms().map_err(JobError::unavailable)?;
        Ok(&self.rooms)
    }

    fn reader(&mut self, room_id: &str, age: Age) -> Result<Reader, JobError> {
        let has_room = |rooms: &[RoomListing]| rooms.iter().any(|it| *it.room_id == *room_id);
        if !has_room(&self.rooms) && !has_room(self.list()?) {
            return Err(JobError::not_found("the source does not hold that room"));
        }
        let place = self.kept.iter().position(|it| it.summary["room_id"] == *room_id);
        let kept = place.and_then(|place| self.kept.remove(place));
        let reader = match kept.filter(|_| age == Age::Any || !self.source.may_have_changed()) {
            Some(reader) => reader,
            None => Reader::new(self.source.open(room_id).map_err(JobError::unavailable)?)?,
        };
        self.kept.push_front(reader.clone());
        self.kept.truncate(ROOMS_KEPT);
        Ok(reader)
    }
}

fn room_of(opened: &mut OpenedRoom) -> Result<&mut Reconstruction<FileLog>, JobError> {
    opened.room.as_mut().ok_or(JobError::not_found("the room's create event is missing"))
}

impl Reader {
    fn new((mut opened, read_at): (OpenedRoom, SystemTime)) -> Result<Self, JobError> {
        let (unresolved, is_verified) = (opened.unresolved_len(), opened.is_verified);
        let read_at_ms = read_at.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let room = room_of(&mut opened)?;
        let (present, waiting) = (room.present()?, room.unjudged().count());
        let judged = room.events().len() - room.room().len();
        let summary = json!({
            "room_id": room.room().room_id(),
            "room_version": room.room().version(),
            "name": room_name(room, present.state)?,
            "resolved": room.events().len(),
            "waiting": waiting,
            "left_out": unresolved.saturating_sub(judged + waiting),
            "gaps": room.on_footing(Footing::AfterGap).count(),
            "outliers": room.on_footing(Footing::Outlier).count(),
            "assumed": room.assumes_anything(),
            "verified": is_verified,
            "read_at_ms": read_at_ms,
        });
        let opened = Arc::new(opened.into());
        Ok(Self { opened, read_at_ms, summary: summary.into(), resets: Arc::default() })
    }

    async fn with_opened<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut OpenedRoom) -> Result<T, JobError> + Send + 'static,
    ) -> Result<T, MatrixError> {
        let opened = self.opened.clone();
        blocking(move || job(&mut opened.lock())).await
    }
}

impl RoomReader for Reader {
    type Room = Reconstruction<FileLog>;

    async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Self::Room) -> Result<T, JobError> + Send + 'static,
    ) -> Result<T, MatrixError> {
        self.with_opened(|opened| job(room_of(opened)?)).await
    }
}

async fn blocking<T: Send + 'static>(
    job: impl FnOnce() -> Result<T, JobError> + Send + 'static,
) -> Result<T, MatrixError> {
    Ok(roomstate_node::errors::blocking(move || Ok(job())).await??)
}

async fn status(State(archive): Shared, Query(only): Query<OneRoom>) -> Reply<Value> {
    let rooms = match only.room_id {
        Some(room_id) => json!([*archive.clone().reader(room_id, Age::Newest).await?.summary]),
        None => {
            let archive = archive.clone();
            blocking(move || Ok(json!(archive.loader.lock().list()?))).await?
        }
    };
    let version = env!("CARGO_PKG_VERSION");
    Ok(Json(json!({"offline": true, "name": archive.label, "version": version, "rooms": rooms})))
}

async fn graph(
    State(archive): Shared,
    Path(room_id): Path<String>,
    Query(focus): Query<browse::Focus>,
) -> Reply<browse::Graph> {
    let age = if focus.is_newest() { Age::Newest } else { Age::Any };
    focus.graph(&archive.reader(room_id, age).await?).await.map(Json)
}

async fn search(
    State(archive): Shared,
    Path(room_id): Path<String>,
    Query(place): Query<Before>,
    Query(terms): Query<browse::SearchQuery>,
) -> Reply<StatePage> {
    let reader = archive.reader(room_id, Age::Any).await?;
    let at = place.at.as_deref().map(parse_event_id).transpose()?;
    let look = reader.with_opened(move |opened| match at {
        Some(at) => Ok((room_of(opened)?.state_at(&At::Event(at))?, false, 0)),
        None => {
            let present = room_of(opened)?.present()?;
            Ok((present.state, present.is_assumed, opened.unexamined()))
        }
    });
    let (state, assumed, waiting) = look.await?;
    let (matches, read_at_ms) = (terms.search(&reader, state).await?, reader.read_at_ms);
    Ok(Json(StatePage { matches, read_at_ms, assumed, waiting }))
}

async fn explanation(
    State(archive): Shared,
    Path(room_id): Path<String>,
    Query(place): Query<Before>,
    Query(focus): Query<explain::Focus>,
) -> Reply<Explanation> {
    let at = At::Event(parse_event_id(&place.at.unwrap_or_default())?);
    let reader = archive.reader(room_id, Age::Any).await?;
    let mut found = focus.explain(&reader, at.clone(), None).await?;
    let compare = move |opened: &mut OpenedRoom| Ok(opened.is_stored_wrongly(at.events())?);
    found.contradicts_store |= reader.with_opened(compare).await?;
    Ok(Json(found))
}

async fn all_resets(State(archive): Shared, Path(room_id): Path<String>) -> Reply<Resets> {
    let reader = archive.reader(room_id, Age::Any).await?;
    let find = || {
        reader.with_opened(|opened| {
            let Survey { resets, states, verdicts, overtaken, perhaps_reset, unexamined } =
                Survey::of(opened).map_err(job_error)?;
            let undecided = [overtaken, perhaps_reset].concat();
            let mut found = Resets::of(room_of(opened)?, &resets, &undecided, unexamined.is_some());
            found.contradicts_store = !states.is_empty() || !verdicts.is_empty();
            Ok(found)
        })
    };
    reader.resets.get_or_try_init(find).await.cloned().map(Json)
}

/// Unlike a server, it answers 200 whatever the event's status is.
async fn answer(
    State(archive): Shared,
    Path((room_id, id)): Path<(String, String)>,
) -> Reply<Value> {
    let (reader, id) = (archive.reader(room_id, Age::Any).await?, parse_event_id(&id)?);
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
    let (reader, id) = (archive.reader(room_id, Age::Any).await?, parse_event_id(&id)?);
    match reader.run(move |room| Ok(room.copy_of(&id)?)).await? {
        Some(event) => Ok(Json(Raw::from(&event))),
        None => Err(reader.unknown_event().await),
    }
}
