//! The operator's assumptions, and the answers that rest on them.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use roomstate_certificate::At;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_federation::{MatrixError, read_body};
use roomstate_node::{JobError, LiveRoom, Priority, errors};
use roomstate_room::assumed::{Assumed, Place, Source, Standing, Subject};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use utoipa::{IntoParams, ToSchema};

use super::Error;
use super::place::{parked_in, parse_event_id};
use super::unresolvable::NotYetResolvable;
use crate::Server;
use crate::assumed::{Listed, Proposed};

/// Enough for the IDs of a million entries.
const MAX_CLAIM_BYTES: usize = 64 << 20;

/// What to assume: exactly one of these.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Assume {
    /// The server to ask for the state or the copy. The events that a state needs come with it.
    #[schema(value_type = Option<String>)]
    from: Option<ServerName>,
    /// The IDs of the state's events. They and their auth chains have to be saved here.
    #[schema(value_type = Option<Vec<super::openapi::EventId>>)]
    state: Option<Vec<EventId>>,
    /// The redacted copy.
    #[schema(value_type = Option<Object>)]
    event: Option<Raw>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Assumption {
    /// "state" or "copy".
    kind: &'static str,
    #[schema(value_type = String)]
    event_id: EventId,
    /// The server whose word it is, or null if the operator gave it.
    #[schema(value_type = Option<String>)]
    from: Option<ServerName>,
    /// Whether the server made it by itself, because `assume.from` names that server.
    automatic: bool,
    made_at_ms: i64,
    /// "in_force", "incomplete", "unusable", or "superseded" if the event has a state without it.
    standing: &'static str,
    /// If it is incomplete, the events that it still needs. At most 64.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    missing: Vec<EventId>,
    /// Those of them of which only a redacted copy has come.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    only_redacted: Vec<EventId>,
    /// If it is unusable, why.
    #[serde(skip_serializing_if = "Option::is_none")]
    flaw: Option<String>,
    /// If a state is superseded, whether it was the real one.
    #[serde(skip_serializing_if = "Option::is_none")]
    was_right: Option<bool>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Assumptions {
    assumptions: Vec<Assumption>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Gaps {
    /// The events right after the gaps.
    #[schema(value_type = Vec<String>)]
    assume_at: Vec<EventId>,
}

/// Only for an event that rests on an assumption.
#[derive(Default, Serialize, ToSchema)]
pub(super) struct AssumedLabel {
    /// Present, and true, if its verdict and its state rest on an assumption.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    assumed: bool,
    /// The servers whose word that is. Null stands for the operator's own.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(required = false)]
    sources: Vec<Option<String>>,
}

impl AssumedLabel {
    pub fn of(sources: &[Source]) -> Self {
        Self { assumed: !sources.is_empty(), sources: source_names(sources) }
    }
}

/// A state that is right only if the assumptions are. It has no seal and no certificate, and may
/// change.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it describes what `labelled` sends")]
pub(super) struct AssumedAnswer {
    /// "assumed".
    status: String,
    /// The event before which this is the state.
    event_id: Option<String>,
    /// Its verdict: "accepted" or "rejected".
    verdict: Option<String>,
    /// The rule that rejects it.
    reason: Option<String>,
    /// Or the events whose states this resolves.
    heads: Option<Vec<String>>,
    state_hash: String,
    entries: u64,
    /// The `kind` and `event_id` of the newest assumption behind each of those events.
    #[schema(value_type = Vec<Object>)]
    assumptions: Vec<Value>,
    /// The servers whose word it rests on. Null stands for the operator's own.
    sources: Vec<Option<String>>,
    /// Type, state key and event ID of every entry, if that was asked for.
    state: Option<Vec<Vec<String>>>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct AssumedQuery {
    /// The state before this event. By default, the current state.
    at: Option<String>,
    /// `true` lists the entries.
    #[serde(default)]
    with_state: bool,
}

/// The assumptions about a room
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/assumptions",
    operation_id = "list_assumptions",
    params(("room_id" = String, Path)),
    responses(
        (status = 200, description = "The assumptions about the room", body = Assumptions)
    )
)]
pub(super) async fn list(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
) -> Result<Json<Assumptions>, MatrixError> {
    let listed = crate::assumed::list(&server.room(&room_id)?).await?;
    let assumptions = listed.into_iter().map(|it| Assumption::new(&server, it)).collect();
    Ok(Json(Assumptions { assumptions }))
}

/// Where states have to be assumed for an event to get an answer
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/gaps/{event_id}",
    operation_id = "get_gaps",
    params(("room_id" = String, Path), ("event_id" = String, Path)),
    responses(
        (status = 200, description = "What the event waits for", body = Gaps),
        (status = 409, description = "The event is saved, and waits for its key or its room", body = NotYetResolvable)
    )
)]
pub(super) async fn gaps(
    State(server): State<Arc<Server>>,
    Path((room_id, event_id)): Path<(RoomId, String)>,
) -> Result<Json<Gaps>, MatrixError> {
    let id = parse_event_id(&event_id)?;
    let job = move |room: &mut LiveRoom| {
        room.event(&id)?.ok_or_else(|| room.unknown_event())?;
        Ok(Json(Gaps { assume_at: room.events_after_gaps(id)? }))
    };
    Ok(server.room(&room_id)?.run(Priority::Bulk, job).await?)
}

/// Assume the state before an event, or that a redacted copy of it will do
///
/// Answers that rest on it are labelled "assumed", and are never signed.
#[utoipa::path(
    put,
    path = "/_roomstate/v1/rooms/{room_id}/assumptions/{kind}/{event_id}",
    operation_id = "make_assumption",
    params(
        ("room_id" = String, Path),
        ("kind" = String, Path, description = "`state` or `copy`", pattern = "^(state|copy)$"),
        ("event_id" = String, Path)
    ),
    request_body = Assume,
    responses(
        (status = 200, description = "The assumption is saved", body = Assumption),
        (status = 400, description = "There is no need, or that is not the event", body = Error),
        (status = 403, description = "The copy is not validly signed", body = Error),
        (status = 409, description = "The event is saved, and waits for its key or its room", body = NotYetResolvable),
        (status = 502, description = "The server in `from` did not give it", body = Error)
    )
)]
pub(super) async fn make(
    State(server): State<Arc<Server>>,
    Path((room_id, kind, event_id)): Path<(RoomId, String, String)>,
    body: Body,
) -> Result<Json<Assumption>, MatrixError> {
    let (room, subject) = (server.room(&room_id)?, parse_subject(&kind, &event_id)?);
    let body = read_body(body, MAX_CLAIM_BYTES).await?;
    let Assume { from, state, event } =
        roomstate_event::json::from_slice(&body).map_err(MatrixError::bad_json)?;
    let claim = match (from, state, event) {
        (Some(holder), None, None) => Proposed::From(holder),
        (None, Some(state), None) => Proposed::State(state),
        (None, None, Some(event)) => Proposed::Copy(event.get().into()),
        _ => return Err(MatrixError::bad_json("give one of `from`, `state` and `event`")),
    };
    let listed = crate::assumed::assume(&server.matrix, &room, subject, claim).await?;
    crate::assumed::copy_events(server.replicas(), &room).await?;
    super::copy_decision(&server, None).await?;
    Ok(Json(Assumption::new(&server, listed)))
}

/// Withdraw an assumption
#[utoipa::path(
    delete,
    path = "/_roomstate/v1/rooms/{room_id}/assumptions/{kind}/{event_id}",
    operation_id = "withdraw_assumption",
    params(
        ("room_id" = String, Path),
        ("kind" = String, Path, description = "`state` or `copy`", pattern = "^(state|copy)$"),
        ("event_id" = String, Path)
    ),
    responses((status = 200, description = "The assumption is withdrawn", body = Object))
)]
pub(super) async fn withdraw(
    State(server): State<Arc<Server>>,
    Path((room_id, kind, event_id)): Path<(RoomId, String, String)>,
) -> Result<Json<Value>, MatrixError> {
    let subject = parse_subject(&kind, &event_id)?;
    let withdrawn = crate::assumed::withdraw(&server.room(&room_id)?, subject).await;
    // An earlier request may have been refused for want of a copy.
    super::copy_decision(&server, None).await?;
    withdrawn?;
    tracing::warn!(room = room_id.as_str(), "no longer assuming {subject}");
    Ok(Json(json!({})))
}

/// The current state under the assumptions, or the one before an event
///
/// It is never 200, so that no client takes it for a resolved state by mistake.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/assumed",
    operation_id = "get_assumed_state",
    params(("room_id" = String, Path), AssumedQuery),
    responses(
        (status = 409, description = "The state rests on an assumption", body = AssumedAnswer),
        (status = 404, description = "No assumption gives a state there", body = Error)
    )
)]
pub(super) async fn state(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    Query(AssumedQuery { at, with_state }): Query<AssumedQuery>,
) -> Result<(), MatrixError> {
    let at = at.as_deref().map(parse_event_id).transpose()?;
    let room = server.room(&room_id)?;
    let standing = room.summary().standing;
    let waiting = at.is_none().then(|| parked_in(&server, &room_id) + room.summary().waiting);
    let job = move |room: &mut LiveRoom| match at {
        Some(id) if !room.has_state(&id) => Ok(None),
        Some(id) => answer_at(room, &At::Event(id), with_state),
        None => {
            // A room whose history has another gap never stops joining, so that must not count.
            if standing == roomstate_node::Standing::Behind {
                room.require_serving()?;
            }
            answer_at(room, &At::Heads(room.heads()), with_state)
        }
    };
    Err(match room.run(Priority::Bulk, job).await? {
        Some(answer) => waiting.into_iter().fold(answer, |it, count| it.with("waiting", count)),
        None => MatrixError::not_found("no assumption gives a state there"),
    })
}

/// The 409 with the state at a place, if that rests on an assumption.
pub(super) fn answer_at(
    room: &mut LiveRoom,
    at: &At,
    with_state: bool,
) -> Result<Option<MatrixError>, JobError> {
    let sources = json!(source_names(&room.sources_of(at.events())));
    Ok(room.assumed(at, with_state)?.map(|assumed| labelled(assumed).with("sources", sources)))
}

/// Sources as answers have them.
pub(super) fn source_names(sources: &[Source]) -> Vec<Option<String>> {
    let names = sources.iter().map(|it| it.server().map(ToString::to_string));
    BTreeSet::from_iter(names).into_iter().collect()
}

fn labelled(assumed: Assumed) -> MatrixError {
    let name = |subject: &Subject| json!({"kind": subject.kind(), "event_id": subject.event()});
    let mut answer = errors::assumed("this state rests on an assumption")
        .with("state_hash", assumed.state_hash.to_string())
        .with("entries", assumed.entries)
        .with("assumptions", Vec::from_iter(assumed.rests_on.iter().map(name)));
    if let Some(state) = assumed.state {
        answer = answer.with("state", json!(state));
    }
    match assumed.place {
        Place::After(heads) => answer.with("heads", json!(heads)),
        Place::Before(id, Ok(())) => answer.with("event_id", json!(id)).with("verdict", "accepted"),
        Place::Before(id, Err(rule)) => answer
            .with("event_id", json!(id))
            .with("verdict", "rejected")
            .with("reason", rule.to_string()),
    }
}

impl Assumption {
    fn new(server: &Server, Listed { subject, origin, standing }: Listed) -> Self {
        let (standing, missing, flaw, was_right) = match standing {
            Standing::InForce => ("in_force", Vec::new(), None, None),
            Standing::Incomplete(missing) => ("incomplete", missing, None, None),
            Standing::Unusable(flaw) => ("unusable", Vec::new(), Some(flaw.to_string()), None),
            Standing::Superseded { was_right } => ("superseded", Vec::new(), None, was_right),
        };
        Self {
            kind: subject.kind(),
            event_id: subject.event(),
            from: origin.source.server().cloned(),
            automatic: matches!(origin.source, Source::Named(_)),
            made_at_ms: origin.made_at_ms,
            standing,
            only_redacted: server.intake().redacted.among(&missing),
            missing,
            flaw,
            was_right,
        }
    }
}

fn parse_subject(kind: &str, event_id: &str) -> Result<Subject, MatrixError> {
    match kind {
        "state" => parse_event_id(event_id).map(Subject::State),
        "copy" => parse_event_id(event_id).map(Subject::Copy),
        _ => Err(MatrixError::not_found("only a `state` or a `copy` can be assumed")),
    }
}
