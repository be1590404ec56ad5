//! What the inspector asks: the DAG around an event, and a search in a state.
//!
//! Both run in short slices at the lowest priority, so a join waits for one slice at most.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use roomstate_event::{EventId, Pdu};
use roomstate_federation::MatrixError;
use roomstate_node::keys::RoomKeys;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_room::browse::{Filter, Landmark, Scan, Search, Seek, Spot, Vicinity};
use roomstate_room::{Membership, Position};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::{IntoParams, ToSchema};

use super::Error;
use super::answer::NotYetResolvable;
use super::place::{Located, Place, Present, parse_event_id};
use crate::Server;

const EVENTS_PER_SLICE: usize = 16_384;
const DEFAULT_LIMIT: usize = 50;
const MAX_LIMIT: usize = 200;
const MAX_CONTENT_BYTES: usize = 1024;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Focus {
    /// The event in the middle. By default, the one that was resolved last.
    at: Option<String>,
    /// Or the one that this server resolved after so many others.
    position: Option<usize>,
    /// Moves from there to the nearest older event of this kind, or to any that waits.
    #[param(inline)]
    seek: Option<SeekTarget>,
    /// `true` seeks a newer one instead.
    newer: Option<bool>,
    /// How many resolved events, from 1 to 200. The default is 50.
    limit: Option<usize>,
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum SeekTarget {
    Rejected,
    Merge,
    Power,
    Waiting,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Graph {
    /// The event in the middle.
    #[schema(value_type = String)]
    at: EventId,
    /// How many events the room has resolved.
    resolved: usize,
    /// The resolved events, ancestors first, and then some that wait.
    events: Vec<Node>,
}

#[derive(Serialize, ToSchema)]
struct Node {
    #[serde(flatten)]
    event: Outline,
    /// "accepted", "rejected" or "not_yet_resolvable".
    status: &'static str,
    /// The rule that rejects it.
    reason: Option<String>,
    /// How many events this server resolved before it.
    position: Option<usize>,
    #[schema(value_type = Vec<String>)]
    prev_events: Vec<EventId>,
    /// How many resolved events have it among their `prev_events`, whether listed here or not.
    children: usize,
    /// Those of its `prev_events` and `auth_events` that have not come.
    #[schema(value_type = Vec<String>)]
    missing: Vec<EventId>,
}

/// Enough of an event for a line in a list.
#[derive(Serialize, ToSchema)]
struct Outline {
    #[schema(value_type = String)]
    event_id: EventId,
    r#type: String,
    state_key: Option<String>,
    sender: String,
    origin_server_ts: i64,
    /// Null if it has more than 1 KiB.
    #[schema(value_type = Option<Object>)]
    content: Option<Box<RawValue>>,
    /// Present if a notary of the room has signed its key, and our own sources contradict that key.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    key_contradicted: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct SearchQuery {
    /// What the type or the state key must contain. Case matters.
    text: Option<String>,
    /// Only the users with this membership, or with "settings" only what is no membership.
    #[param(inline)]
    only: Option<Only>,
    /// How many matches to leave out: the `next` of the previous page.
    skip: Option<usize>,
    /// How many to give, from 1 to 200. The default is 50.
    limit: Option<usize>,
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Only {
    Settings,
    Join,
    Invite,
    Knock,
    Leave,
    Ban,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Matches {
    /// Roughly, those that changed last come first. Another server has another order.
    entries: Vec<Outline>,
    /// The `skip` of the next page, or null after the last.
    next: Option<usize>,
    /// Only in an answer about the present.
    #[serde(flatten)]
    present: Option<Present>,
}

/// The DAG around an event
///
/// The events that are fewest `prev_events` edges away from it, in either direction.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/graph",
    params(("room_id" = String, Path), Focus),
    responses((status = 200, body = Graph), (status = 404, body = Error))
)]
pub(super) async fn graph(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    Query(focus): Query<Focus>,
) -> Result<Json<Graph>, MatrixError> {
    let (visit, limit) = (RoomReader::begin(server.room(&room_id)?).await?, bounded(focus.limit));
    let at = focus.find(&visit).await?;
    let begin = move |room: &mut LiveRoom| {
        Vicinity::of(room, at, limit)?.ok_or_else(|| room.unknown_event())
    };
    let vicinity = visit.scan(visit.run(begin).await?).await?;
    let keys = visit.room.keys().clone();
    let describe = move |room: &mut LiveRoom| {
        let events = vicinity.spots(room)?.iter().map(|spot| Node::of(spot, room, &keys)).collect();
        Ok(Json(Graph { at, resolved: room.len(), events }))
    };
    visit.run(describe).await
}

/// Search a state
///
/// For people: it comes without proofs. `entry` and `entries` have those.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/search",
    params(("room_id" = String, Path), Place, SearchQuery),
    responses((status = 200, body = Matches), (status = 404, body = Error), (status = 409, body = NotYetResolvable))
)]
pub(super) async fn search(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    Query(place): Query<Place>,
    Query(terms): Query<SearchQuery>,
) -> Result<Json<Matches>, MatrixError> {
    let Located { room, at, present, .. } = place.resolve(&server, &room_id).await?;
    let visit = RoomReader::begin(room).await?;
    let state = visit.run(move |room| Ok(room.state_at(&at)?));
    let filter = terms.only.map(Filter::from).unwrap_or_default();
    let (skip, limit) = (terms.skip.unwrap_or(0), bounded(terms.limit));
    let search = Search::new(state.await?, terms.text.unwrap_or_default(), filter, skip, limit + 1);
    let found = visit.scan(search).await?.found;
    let keys = visit.room.keys().clone();
    let describe = move |room: &mut LiveRoom| {
        let entries =
            found.iter().take(limit).map(|id| room.held(id).map(|it| Outline::of(&it, &keys)));
        let next = (found.len() > limit).then(|| skip + limit);
        Ok(Json(Matches { entries: entries.collect::<Result<_, _>>()?, next, present }))
    };
    visit.run(describe).await
}

fn bounded(limit: Option<usize>) -> usize {
    limit.unwrap_or(DEFAULT_LIMIT).clamp(1, MAX_LIMIT)
}

/// Jobs that pass positions from one to the next.
struct RoomReader {
    room: RoomHandle,
    incarnation: u64,
}

impl RoomReader {
    async fn begin(room: RoomHandle) -> Result<Self, MatrixError> {
        let incarnation = room.run(Priority::Bulk, |room| Ok(room.incarnation())).await?;
        Ok(Self { room, incarnation })
    }

    async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut LiveRoom) -> Result<T, JobError> + Send + 'static,
    ) -> Result<T, MatrixError> {
        let incarnation = self.incarnation;
        let job = move |room: &mut LiveRoom| {
            room.require_incarnation(incarnation)?;
            job(room)
        };
        Ok(self.room.run_admitted(Priority::Bulk, 1, job).await?)
    }

    async fn scan<S: Scan + Send + 'static>(&self, mut scan: S) -> Result<S, MatrixError> {
        let mut is_finished = false;
        while !is_finished {
            let slice = move |room: &mut LiveRoom| Ok((scan.advance(room, EVENTS_PER_SLICE), scan));
            (is_finished, scan) = self.run(slice).await?;
        }
        Ok(scan)
    }
}

impl Focus {
    async fn find(self, visit: &RoomReader) -> Result<EventId, MatrixError> {
        let at = self.at.as_deref().map(parse_event_id).transpose()?;
        let start = move |room: &mut LiveRoom| {
            let given = self.position.unwrap_or(usize::MAX).min(room.len() - 1);
            let id = at.unwrap_or_else(|| room.id_at(Position::new(given)));
            Ok((id, room.position(&id).unwrap_or(room.end()), room.waiting().next()))
        };
        let (id, position, waiting) = visit.run(start).await?;
        let none = || MatrixError::not_found("there is no such event in that direction");
        let landmark = match self.seek {
            None => return Ok(id),
            Some(SeekTarget::Waiting) => {
                return waiting.ok_or_else(|| MatrixError::not_found("no event waits"));
            }
            Some(SeekTarget::Rejected) => Landmark::Rejected,
            Some(SeekTarget::Merge) => Landmark::Merge,
            Some(SeekTarget::Power) => Landmark::Power,
        };
        let seek = if self.newer == Some(true) { Seek::after } else { Seek::before };
        let found = visit.scan(seek(position, landmark)).await?.found.ok_or_else(none)?;
        visit.run(move |room| Ok(room.id_at(found))).await
    }
}

impl Node {
    fn of(Spot { pdu, position, children }: &Spot, room: &LiveRoom, keys: &RoomKeys) -> Self {
        let verdict = position.map(|position| room.verdict_at(position));
        let cited = pdu.prev_events().iter().chain(pdu.auth_events());
        let missing = cited.filter(|id| room.position(id).is_none() && !room.is_waiting(id));
        Self {
            event: Outline::of(pdu, keys),
            status: match verdict {
                Some(Ok(())) => "accepted",
                Some(Err(_)) => "rejected",
                None => "not_yet_resolvable",
            },
            reason: verdict.and_then(Result::err).map(|rule| rule.to_string()),
            position: position.map(Position::index),
            prev_events: pdu.prev_events().to_vec(),
            children: *children,
            missing: missing.copied().collect(),
        }
    }
}

impl Outline {
    fn of(event: &Pdu, keys: &RoomKeys) -> Self {
        let content = Some(event.content()).filter(|it| it.len() <= MAX_CONTENT_BYTES);
        Self {
            key_contradicted: keys.is_contradicted(event),
            event_id: event.id(),
            r#type: event.event_type().into(),
            state_key: event.state_key().map(Into::into),
            sender: event.sender().into(),
            origin_server_ts: event.origin_server_ts(),
            content: content.and_then(|it| RawValue::from_string(it.into()).ok()),
        }
    }
}

impl From<Only> for Filter {
    fn from(only: Only) -> Self {
        match only {
            Only::Settings => Self::Settings,
            Only::Join => Self::Members(Membership::Join),
            Only::Invite => Self::Members(Membership::Invite),
            Only::Knock => Self::Members(Membership::Knock),
            Only::Leave => Self::Members(Membership::Leave),
            Only::Ban => Self::Members(Membership::Ban),
        }
    }
}
