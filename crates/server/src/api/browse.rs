//! What the inspector asks: the DAG around an event, and a search in a state.
//!
//! Both run in short slices at the lowest priority, so a join waits for one slice at most.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, RoomId, json};
use roomstate_explain::predecessor;
use roomstate_federation::MatrixError;
use roomstate_node::keys::RoomKeys;
use roomstate_resolve::{Event, World};
use roomstate_room::browse::{self, Filter, Landmark, Search, Seek, Spot, Vicinity};
use roomstate_room::{Footing, Membership, Position, RoomError, RoomView, StateId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::place::{Located, Place, Present};
use super::reader::{LiveReader, RoomReader};
use super::unresolvable::NotYetResolvable;
use crate::Server;

/// `$` and five characters, which few events of a room share.
const SHORTEST_ID: usize = 6;
const DEFAULT_LIMIT: usize = 50;
const MAX_LIMIT: usize = 200;
const MAX_CONTENT_BYTES: usize = 1024;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Focus {
    /// The event in the middle, or the first six or more characters of its ID. By default, the
    /// one that was resolved last.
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
    /// `true` passes over long straight runs of events, and lists them as `folds`.
    fold: Option<bool>,
    /// `true` gives the nearest events of the auth chain instead.
    auth_chain: Option<bool>,
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum SeekTarget {
    Rejected,
    Merge,
    Power,
    Gap,
    Waiting,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Graph {
    /// The event in the middle.
    #[schema(value_type = String)]
    at: EventId,
    /// How many events the room has resolved.
    resolved: usize,
    /// How many more it holds that wait for an ancestor. Its newest resolved event may then be old.
    waiting: usize,
    /// The resolved events, ancestors first, and then some that wait.
    events: Vec<Node>,
    /// The runs of events that are left out.
    folds: Vec<Fold>,
}

/// A straight run of accepted events between two that are listed.
#[derive(Serialize, ToSchema)]
struct Fold {
    #[schema(value_type = String)]
    newer: EventId,
    #[schema(value_type = String)]
    older: EventId,
    /// The `prev_events` of `newer` that lie in the run.
    #[schema(value_type = Vec<String>)]
    tips: Vec<EventId>,
    /// An event from the middle of the run.
    #[schema(value_type = String)]
    middle: EventId,
    events: usize,
    /// How many of its events set power levels or join rules, or kick or ban.
    power_events: usize,
}

#[derive(Serialize, ToSchema)]
struct Node {
    #[serde(flatten)]
    event: Outline,
    /// "accepted", "rejected" or "not_yet_resolvable".
    status: &'static str,
    /// Only under `roomstate inspect`, where a room has gaps: "assumed", "after_gap" or "outlier".
    #[serde(skip_serializing_if = "Option::is_none")]
    footing: Option<&'static str>,
    /// "unban" for a leave after a ban, and "profile" for a join after a join.
    #[serde(skip_serializing_if = "Option::is_none")]
    change: Option<&'static str>,
    /// The rule that rejects it.
    reason: Option<String>,
    /// How many events this server resolved before it.
    position: Option<usize>,
    #[schema(value_type = Vec<String>)]
    prev_events: Vec<EventId>,
    /// In room version 12, with the create event that they imply.
    #[schema(value_type = Vec<String>)]
    auth_events: Vec<EventId>,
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
    /// If it has more than 1 KiB, only its `membership`, or else null.
    #[schema(value_type = Option<Object>)]
    content: Option<Raw>,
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
    /// Present if the state rests on an assumption.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    assumed: bool,
    /// Only in an answer about the present.
    #[serde(flatten)]
    #[schema(value_type = Present)]
    present: Option<Present>,
}

/// The DAG around an event
///
/// The events that are fewest `prev_events` edges away from it, in either direction.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/graph",
    operation_id = "get_graph",
    params(("room_id" = String, Path), Focus),
    responses(
        (status = 200, description = "The events around that one", body = Graph),
        (status = 409, description = "The event is saved, and waits for its key or its room", body = NotYetResolvable)
    )
)]
pub(super) async fn graph(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    Query(focus): Query<Focus>,
) -> Result<Json<Graph>, MatrixError> {
    focus.graph(&LiveReader::begin(server.room(&room_id)?).await?).await.map(Json)
}

/// Search a state
///
/// For people: it comes without proofs. `entry` and `entries` have those.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/search",
    operation_id = "search_state",
    params(("room_id" = String, Path), Place, SearchQuery),
    responses(
        (status = 200, description = "A page of the entries that match", body = Matches),
        (status = 409, description = "An event is not yet resolvable", body = NotYetResolvable)
    )
)]
pub(super) async fn search(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    Query(place): Query<Place>,
    Query(terms): Query<SearchQuery>,
) -> Result<Json<Matches>, MatrixError> {
    let Located { room, at, present, .. } = place.resolve(&server, &room_id).await?;
    let events = at.events().to_vec();
    let is_assumed =
        move |room: &mut roomstate_node::LiveRoom| Ok(!room.sources_of(&events).is_empty());
    let assumed = room.run(roomstate_node::Priority::Live, is_assumed).await?;
    let reader = LiveReader::begin(room).await?;
    let state = reader.run(move |room| Ok(room.state_at(&at)?)).await?;
    Ok(Json(Matches { present, assumed, ..terms.search(&reader, state).await? }))
}

fn bounded(limit: Option<usize>) -> usize {
    limit.unwrap_or(DEFAULT_LIMIT).clamp(1, MAX_LIMIT)
}

impl SearchQuery {
    /// One page of the matching entries of a state.
    pub async fn search(
        self,
        reader: &impl RoomReader,
        state: StateId,
    ) -> Result<Matches, MatrixError> {
        let filter = self.only.map(Filter::from).unwrap_or_default();
        let (skip, limit) = (self.skip.unwrap_or(0), bounded(self.limit));
        let search = Search::new(state, self.text.unwrap_or_default(), filter, skip, limit + 1);
        let (found, keys) = (reader.scan(search).await?.found, reader.keys());
        let describe = reader.run(move |room| {
            let mut entries = Vec::new();
            for id in found.iter().take(limit) {
                entries.extend(room.copy_of(id)?.map(|it| Outline::of(&it, keys.as_ref())));
            }
            Ok(Matches {
                entries,
                next: (found.len() > limit).then(|| skip + limit),
                assumed: false,
                present: None,
            })
        });
        describe.await
    }
}

impl Focus {
    /// Whether it asks for the end of the room.
    pub fn is_newest(&self) -> bool {
        self.at.is_none() && self.position.is_none() && self.seek.is_none()
    }

    /// The events around the one that the query leads to.
    pub async fn graph(self, reader: &impl RoomReader) -> Result<Graph, MatrixError> {
        let (at, limit, keys) = (self.find(reader).await?, bounded(self.limit), reader.keys());
        let Some(vicinity) = reader.run(move |room| Ok(Vicinity::of(room, at, limit)?)).await?
        else {
            return Err(reader.unknown_event().await);
        };
        let vicinity = match self.auth_chain {
            Some(true) => None,
            _ => Some(reader.scan(vicinity.folding(self.fold == Some(true))).await?),
        };
        let describe = reader.run(move |room| {
            let folds =
                vicinity.iter().flat_map(Vicinity::folds).cloned().map(Fold::from).collect();
            let spots = match (vicinity, room.events().find(&at)) {
                (Some(vicinity), _) => vicinity.spots(room)?,
                (None, event) => {
                    Spot::auth_chain(room, event.ok_or(RoomError::Unresolved(at))?, limit)?
                }
            };
            let events = spots.iter().map(|spot| Node::of(spot, room, keys.as_ref())).collect();
            Ok(Graph {
                at,
                resolved: room.events().len(),
                waiting: room.unjudged().count(),
                events,
                folds,
            })
        });
        describe.await
    }

    async fn find(&self, reader: &impl RoomReader) -> Result<EventId, MatrixError> {
        let at = match self.at.as_deref() {
            Some(text) => Some(find_by_id(reader, text).await?),
            None => None,
        };
        let given = self.position.unwrap_or(usize::MAX);
        let start = reader.run(move |room| {
            let (history, end) = (room.events(), room.events().len());
            let id = at.unwrap_or_else(|| history.id(Event::from_index(given.min(end - 1))));
            let position = history.find(&id).map_or(Position::new(end), Position::of);
            Ok((id, position, room.unjudged().next()))
        });
        let (id, position, waiting) = start.await?;
        let landmark = match self.seek {
            None => return Ok(id),
            Some(SeekTarget::Waiting) => {
                return waiting.ok_or_else(|| MatrixError::not_found("no event waits"));
            }
            Some(SeekTarget::Rejected) => Landmark::Rejected,
            Some(SeekTarget::Merge) => Landmark::Merge,
            Some(SeekTarget::Power) => Landmark::Power,
            Some(SeekTarget::Gap) => Landmark::Gap,
        };
        let seek = if self.newer == Some(true) { Seek::after } else { Seek::before };
        let none = || MatrixError::not_found("there is no such event in that direction");
        found_by(reader, seek(position, landmark)).await?.ok_or_else(none)
    }
}

/// The event with this ID, or else the newest whose ID begins so. The inspector shows IDs
/// shortened with an ellipsis, which may be copied along.
async fn find_by_id(reader: &impl RoomReader, text: &str) -> Result<EventId, MatrixError> {
    if let Ok(id) = text.parse() {
        return Ok(id);
    }
    let prefix = format!("${}", text.trim_start_matches('$').trim_end_matches(['…', '.']));
    let seek = Seek::before(Position::new(u32::MAX as usize), Landmark::Prefix(prefix.clone()));
    let unknown = || MatrixError::not_found("that is not the ID of any event");
    if prefix.len() < SHORTEST_ID {
        return Err(unknown());
    }
    if let Some(found) = found_by(reader, seek).await? {
        return Ok(found);
    }
    let begins_so = move |id: &EventId| id.to_string().starts_with(&prefix);
    reader.run(|room| Ok(room.unjudged().find(begins_so))).await?.ok_or_else(unknown)
}

async fn found_by(reader: &impl RoomReader, seek: Seek) -> Result<Option<EventId>, MatrixError> {
    let found = reader.scan(seek).await?.found;
    reader.run(move |room| Ok(found.map(|it| room.events().id(it.event())))).await
}

impl Node {
    fn of(spot: &Spot, room: &impl RoomView, keys: Option<&RoomKeys>) -> Self {
        let (Spot { pdu, event, children }, history) = (spot, room.events());
        let verdict = event.map(|event| history.verdict(event));
        let missing = pdu.prev_events().iter().chain(pdu.auth_events()).filter(|id| !room.has(id));
        let auth_of = |event| history.auth_of(event).iter().map(|&it| history.id(it)).collect();
        let membership = |event: Option<Event>| history.auth_fields_at(event?).membership();
        let replaced = event.and_then(|it| predecessor(history, it));
        Self {
            event: Outline::of(pdu, keys),
            change: match (membership(replaced), membership(*event)) {
                (Some(Membership::Ban), Some(Membership::Leave)) => Some("unban"),
                (Some(Membership::Join), Some(Membership::Join)) => Some("profile"),
                _ => None,
            },
            status: match verdict {
                Some(Ok(())) => "accepted",
                Some(Err(_)) => "rejected",
                None => "not_yet_resolvable",
            },
            footing: event.and_then(|event| match room.footing(event) {
                Footing::Resolved => None,
                Footing::Assumed => Some("assumed"),
                Footing::AfterGap => Some("after_gap"),
                Footing::Outlier => Some("outlier"),
            }),
            reason: verdict.and_then(Result::err).map(|rule| rule.to_string()),
            position: event.map(Event::index),
            prev_events: pdu.prev_events().to_vec(),
            auth_events: event.map_or_else(|| pdu.auth_events().to_vec(), auth_of),
            children: *children,
            missing: missing.copied().collect(),
        }
    }
}

impl Outline {
    fn of(event: &Pdu, keys: Option<&RoomKeys>) -> Self {
        let membership = json::get(event.content(), "membership");
        let shortened = membership.map(|it| json::with_member("{}", "membership", it));
        let mut forms = [event.content()].into_iter().chain(shortened.as_deref());
        let content = forms.find(|it| it.len() <= MAX_CONTENT_BYTES);
        Self {
            key_contradicted: keys.is_some_and(|keys| keys.is_contradicted(event)),
            event_id: event.id(),
            r#type: event.event_type().into(),
            state_key: event.state_key().map(Into::into),
            sender: event.sender().into(),
            origin_server_ts: event.origin_server_ts(),
            content: content.and_then(|it| it.parse().ok()),
        }
    }
}

impl From<browse::Fold> for Fold {
    fn from(
        browse::Fold { newer, older, tips, middle, events, power_events }: browse::Fold,
    ) -> Self {
        Self { newer, older, tips, middle, events, power_events }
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
