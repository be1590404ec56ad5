//! The answer for an event whose ancestors have not all come.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::extract::rejection::RawPathParamsRejection;
use axum::extract::{Query, RawPathParams, Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use roomstate_event::{EventId, RoomId};
use roomstate_federation::{KeyName, MatrixError};
use roomstate_node::intake::Lacks;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle, errors};
use roomstate_room::Answer;
use roomstate_room::assumed::Subject;
use serde_json::json;
use utoipa::ToSchema;

use crate::Server;
use crate::assumed::assumed_subjects;

/// How often an event is looked up while its ancestors keep arriving.
const LOOKS: usize = 4;
const MAX_MISSING: usize = 64;

/// The event is saved, and has no state yet.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it describes what `not_yet_resolvable` sends")]
pub(super) struct NotYetResolvable {
    event_id: String,
    /// "not_yet_resolvable". Or "assumed", and then it has the fields of an `AssumedAnswer` too.
    status: String,
    /// Ancestors that have not come. At most 64.
    missing: Vec<String>,
    /// Unknown signing keys of the event or its ancestors, as pairs of server and key ID.
    missing_keys: Vec<Vec<String>>,
    /// The missing events of which a redacted copy has lately come, where only a whole one counts.
    only_redacted: Option<Vec<String>>,
    /// The missing events of which a copy was saved before it could be judged, and why that is of no use.
    refused: Option<BTreeMap<String, String>>,
}

/// 409. It is an answer, and has the fields of an error as well, for clients that expect those.
pub(super) fn not_yet_resolvable(
    id: &EventId,
    missing: &[EventId],
    keys: &[KeyName],
) -> MatrixError {
    MatrixError::new(
        StatusCode::CONFLICT,
        "M_NOT_YET_RESOLVABLE",
        "an ancestor or a key is missing",
    )
    .with("event_id", id.to_string())
    .with("status", "not_yet_resolvable")
    .with("missing", json!(missing))
    .with("missing_keys", json!(keys))
}

/// Runs `job` if the event has resolved. Otherwise it may wait in its room, or be parked outside it,
/// and the inner error is the 409 that names what for.
pub(super) async fn once_resolved<T: Send + 'static>(
    server: &Server,
    room_id: &RoomId,
    id: EventId,
    job: impl Fn(&RoomHandle, &mut LiveRoom) -> Result<T, JobError> + Clone + Send + 'static,
) -> Result<Result<T, MatrixError>, MatrixError> {
    for _ in 0..LOOKS {
        let waits_for = match find(server, room_id, id, job.clone()).await? {
            Ok(found) => return Ok(Ok(found)),
            Err(wait) => wait,
        };
        if let Some(answer) = explain_wait(server, room_id.into(), id, waits_for).await? {
            return Ok(Err(answer));
        }
        // All that it lacks may have been acknowledged, and be on its way into the room.
        server.intake().release_parked(room_id).await;
    }
    Err(errors::unavailable(match server.intake().parked.hindrance(room_id) {
        Some(error) => format!("the room cannot take its parked events yet: {error}"),
        None => "the event's ancestors are arriving".into(),
    }))
}

/// Runs a look-up that sees only what is in a room. If that lacks one of the events which it names,
/// the parked ones are consulted, since those are acknowledged too.
pub(super) async fn minding_parked<T, F: Future<Output = Result<T, MatrixError>>>(
    server: &Server,
    room_id: &RoomId,
    named: &[EventId],
    look_up: impl Fn() -> F,
) -> Result<T, MatrixError> {
    match look_up().await {
        Err(error) if matches!(error.status.as_u16(), 404 | 409) && !named.is_empty() => {}
        outcome => return outcome,
    }
    for &id in named {
        once_resolved(server, room_id, id, |_, _| Ok(())).await??;
    }
    look_up().await
}

/// Stands before every endpoint, so that none says 404 about an event that its address names, and that is
/// parked, in a room that its member is still fetching, or that this server has answered for as a member.
pub(super) async fn never_deny_known(
    State(server): State<Arc<Server>>,
    path: Result<RawPathParams, RawPathParamsRejection>,
    request: Request,
    next: Next,
) -> Result<Response, MatrixError> {
    let Some((room_id, named)) = path.ok().and_then(|path| events_named_by(&path, &request)) else {
        return Ok(next.run(request).await);
    };
    // These come first, since the event may enter its room meanwhile.
    let parked = named.iter().copied().find(|id| server.intake().parked.holds(&room_id, id));
    let owed = owed_among(&server, &room_id, named.clone()).await?;
    let is_members = server.members.in_charge(&room_id).is_some();
    let response = next.run(request).await;
    if response.status() != StatusCode::NOT_FOUND {
        return Ok(response);
    }
    let fetched = match server.rooms.get(&room_id).filter(|_| is_members) {
        Some(room) => {
            let find = move |room: &mut LiveRoom| Ok(named.into_iter().find(|id| room.holds(id)));
            room.run(Priority::Live, find).await?
        }
        None => None,
    };
    let Some(id) = parked.or(owed).or(fetched) else { return Ok(response) };
    match once_resolved(&server, &room_id, id, |_, _| Ok(())).await {
        Err(error) if error.status == StatusCode::NOT_FOUND && owed == Some(id) => {
            Err(not_yet_resolvable(&id, &[id], &[]))
        }
        outcome => {
            outcome??;
            Err(errors::unavailable("the event has only just entered its room"))
        }
    }
}

/// One of these events that this server has answered for as a member, and that it lacks as a resident.
pub(super) async fn owed_among(
    server: &Server,
    room_id: &RoomId,
    mut events: Vec<EventId>,
) -> Result<Option<EventId>, MatrixError> {
    let member = server.members.get(room_id).filter(|member| !member.is_in_charge());
    let Some((member, room)) = member.zip(server.rooms.get(room_id)) else { return Ok(None) };
    let find_lacking = move |room: &mut LiveRoom| {
        events.retain(|id| room.position(id).is_none());
        Ok(events)
    };
    match room.run(Priority::Live, find_lacking).await? {
        lacking if lacking.is_empty() => Ok(None),
        lacking => Ok(member.linked_among(lacking).await?),
    }
}

fn events_named_by(path: &RawPathParams, request: &Request) -> Option<(RoomId, Vec<EventId>)> {
    // What a deletion does not find is not the event.
    let names_room =
        |(name, _): &(&str, _)| *name == "room_id" && request.method() != Method::DELETE;
    let room_id = RoomId::from(path.iter().find(names_room)?.1);
    let Query::<Vec<(String, String)>>(query) = Query::try_from_uri(request.uri()).ok()?;
    let values = path.iter().map(|it| it.1).chain(query.iter().flat_map(|it| it.1.split(',')));
    let ids = Vec::from_iter(values.filter_map(|value| value.parse().ok()));
    (!ids.is_empty()).then_some((room_id, ids))
}

/// The inner error has the events that the room lacks.
async fn find<T: Send + 'static>(
    server: &Server,
    room_id: &RoomId,
    id: EventId,
    job: impl Fn(&RoomHandle, &mut LiveRoom) -> Result<T, JobError> + Send + 'static,
) -> Result<Result<T, Vec<EventId>>, MatrixError> {
    // Parked first: an event leaves there only after it has entered its room, so it cannot slip
    // between the two looks.
    let was_parked = server.intake().parked.holds(room_id, &id);
    let room = match server.room(room_id) {
        Err(_) if was_parked => {
            let waits_for = [id].into_iter().chain(EventId::from_room_id(room_id)).collect();
            return Ok(Err(waits_for));
        }
        room => room?,
    };
    let handle = room.clone();
    let job = move |room: &mut LiveRoom| {
        let waits_for = match room.answer(&id)? {
            Answer::Resolved(_) | Answer::Assumed => return job(&handle, room).map(Ok),
            Answer::Waiting { missing } => missing,
            Answer::Unknown if was_parked => vec![id],
            Answer::Unknown if assumed_subjects(room)?.contains(&Subject::Copy(id)) => vec![id],
            Answer::Unknown => return Err(room.unknown_event()),
        };
        Ok(Err(waits_for))
    };
    Ok(room.run(Priority::Live, job).await?)
}

/// What the room lacks may be parked here. Then it is what *those* events lack that is missing.
/// `None` if some of that has come meanwhile.
async fn explain_wait(
    server: &Server,
    room_id: RoomId,
    id: EventId,
    mut waits_for: Vec<EventId>,
) -> Result<Option<MatrixError>, MatrixError> {
    let (mut lacks, mut missing) = (Lacks::default(), BTreeSet::new());
    // Parked events and those that wait in the room can follow each other in turn.
    while !waits_for.is_empty() && missing.len() < MAX_MISSING {
        let (intake, parked_for, asked) =
            (server.intake().clone(), room_id.clone(), waits_for.clone());
        lacks =
            errors::blocking(move || Ok(intake.parked.lacks(&parked_for, asked, lacks))).await?;
        let unparked = std::mem::take(&mut lacks.events);
        let Some(room) = server.rooms.get(&room_id) else {
            missing.extend(unparked);
            break;
        };
        let intake = server.intake().clone();
        let job = move |room: &mut LiveRoom| {
            let has_come = |id: &EventId| room.holds(id) && !room.is_outlier(id);
            if waits_for.iter().any(has_come) {
                return Ok(None);
            }
            let mut absent = Vec::new();
            for id in unparked {
                match room.answer(&id)? {
                    Answer::Resolved(_) | Answer::Assumed => {}
                    Answer::Waiting { missing } => absent.extend(missing),
                    Answer::Unknown => absent.push(id),
                }
            }
            let is_parked = |id: &EventId| intake.parked.is_waiting(room.room_id(), id);
            Ok(Some(absent.into_iter().partition::<Vec<_>, _>(is_parked)))
        };
        let Some((parked, absent)) = room.run(Priority::Live, job).await? else { return Ok(None) };
        missing.extend(absent);
        waits_for = parked;
    }
    let missing = Vec::from_iter(missing.into_iter().take(MAX_MISSING));
    let keys: Vec<_> = lacks.keys.into_iter().take(MAX_MISSING).collect();
    let is_stale =
        missing.is_empty() && keys.is_empty() || server.intake().has_parked_due(&room_id);
    let mut answer = not_yet_resolvable(&id, &missing, &keys);
    if let redacted @ [_, ..] = &server.intake().redacted.among(&missing)[..] {
        answer = answer.with("only_redacted", json!(redacted));
    }
    lacks.refused.retain(|id, _| missing.contains(id));
    if !lacks.refused.is_empty() {
        answer = answer.with("refused", json!(lacks.refused));
    }
    Ok((!is_stale).then_some(answer))
}
