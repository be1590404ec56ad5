//! Why a room has its state.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use roomstate_explain::{ExplainError, Explanation, Inquiry, Question};
use roomstate_federation::MatrixError;
use roomstate_node::pace::Pace;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle, errors};
use serde::Deserialize;
use utoipa::IntoParams;

use super::Error;
use super::answer::NotYetResolvable;
use super::place::{Located, Place, parse_event_id};
use super::state::resolved;
use crate::Server;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Focus {
    /// Goes into one entry alone.
    r#type: Option<String>,
    /// The default is the empty one.
    state_key: Option<String>,
    /// How many keys, candidates and steps to list: 10, and at most 200.
    limit: Option<usize>,
}

/// Why an event has its verdict, and how a merge chose each entry
///
/// The resolver runs again, on a copy of the conflict, so the room goes on with its work.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/explain",
    params(("room_id" = String, Path), Place, Focus),
    responses(
        (status = 200, body = Explanation),
        (status = 404, body = Error),
        (status = 409, body = NotYetResolvable)
    )
)]
pub(super) async fn explain(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    Query(place): Query<Place>,
    Query(focus): Query<Focus>,
) -> Result<Json<Explanation>, MatrixError> {
    let turn = server.explanations.clone().try_acquire_owned();
    let turn = turn.map_err(|_| errors::overloaded("other explanations are being worked out"))?;
    if let Some(id) = &place.at {
        resolved(&server, &room_id, parse_event_id(id)?).await?;
    }
    let mut place = place.locate(&server, &room_id).await?;
    if place.present.is_some() && place.at.events().len() > Inquiry::MAX_HEADS {
        place = place.on_chosen_parents().await?;
    }
    let Located { room, at, present, .. } = place;
    let begin = move |room: &mut LiveRoom| {
        let key = focus.r#type.map(|it| (it, focus.state_key.unwrap_or_default()));
        let limit = focus.limit.unwrap_or(Question::USUAL_LIMIT);
        let question = Question { at, key, limit };
        Ok((Inquiry::new(room, question).map_err(job_error)?, room.incarnation()))
    };
    let (inquiry, incarnation) = room.run(Priority::Bulk, begin).await?;
    let inquiry = visit(&room, incarnation, inquiry, |it, room| it.gather(room)).await?;
    // The turn goes along, since this work goes on even if the client hangs up.
    let resolve = move || Ok((Pace::Polite.run(|| inquiry.resolve()), turn));
    let (findings, _turn) = errors::blocking(resolve).await?;
    let findings = findings.map_err(job_error)?;
    let findings = visit(&room, incarnation, findings, |it, room| it.search(room)).await?;
    let describe = move |room: &mut LiveRoom| {
        room.require_incarnation(incarnation)?;
        // The findings go back too: freeing a large trace is no work for the room.
        Ok((findings.describe(room).map_err(job_error)?, findings))
    };
    let (explanation, _) = room.run(Priority::Bulk, describe).await?;
    let (waiting, unmerged) = present.map(|it| (it.waiting, it.unmerged)).unzip();
    Ok(Json(Explanation { waiting, unmerged, ..explanation }))
}

/// Takes short turns with the room, behind all other work, until one says that it was the last.
async fn visit<T: Send + 'static>(
    room: &RoomHandle,
    incarnation: u64,
    mut visitor: T,
    advance: fn(&mut T, &mut LiveRoom) -> bool,
) -> Result<T, MatrixError> {
    loop {
        let job = move |room: &mut LiveRoom| {
            room.require_incarnation(incarnation)?;
            Ok((advance(&mut visitor, room), visitor))
        };
        match room.run_admitted(Priority::Bulk, 1, job).await? {
            (true, done) => return Ok(done),
            (false, unfinished) => visitor = unfinished,
        }
    }
}

fn job_error(error: ExplainError) -> JobError {
    match error {
        ExplainError::Room(error) => error.into(),
        ExplainError::Heads => MatrixError::invalid_param(error).into(),
        ExplainError::Incomplete => MatrixError::internal(error).into(),
    }
}
