//! Why a room has its state.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use roomstate_certificate::At;
use roomstate_event::{EventId, RoomId};
use roomstate_explain::{
    ExplainError, Explanation, Findings, Inquiry, Question, Reset, ResetSearch,
};
use roomstate_federation::MatrixError;
use roomstate_node::pace::Pace;
use roomstate_node::{JobError, errors};
use roomstate_resolve::Event;
use roomstate_room::RoomView;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;
use utoipa::{IntoParams, ToSchema};

use super::place::{Located, Place, parse_event_id};
use super::reader::{EVENTS_PER_SLICE, LiveReader, RoomReader};
use super::state::resolved;
use super::unresolvable::NotYetResolvable;
use crate::Server;

const MOST_RESETS: usize = 500;

/// One of the few places that a server has for explanations. `roomstate inspect` needs none.
type Turn = Option<Arc<OwnedSemaphorePermit>>;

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
    operation_id = "explain_state",
    params(("room_id" = String, Path), Place, Focus),
    responses(
        (status = 200, description = "Why the room has that state", body = Explanation),
        (status = 409, description = "An event is not yet resolvable", body = NotYetResolvable)
    )
)]
pub(super) async fn explain(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    Query(place): Query<Place>,
    Query(focus): Query<Focus>,
) -> Result<Json<Explanation>, MatrixError> {
    let turn = take_turn(&server)?;
    if let Some(id) = &place.at {
        resolved(&server, &room_id, parse_event_id(id)?, place.assumed).await?;
    }
    let mut place = place.locate(&server, &room_id).await?;
    if place.present.is_some() && place.at.events().len() > Inquiry::MAX_HEADS {
        place = place.on_chosen_parents().await?;
    }
    let Located { room, at, present, .. } = place;
    let explanation = focus.explain(&LiveReader::begin(room).await?, at, turn).await?;
    let (waiting, unmerged) = present.map(|it| (it.waiting, it.unmerged)).unzip();
    Ok(Json(Explanation { waiting, unmerged, ..explanation }))
}

/// The room's state resets
///
/// Every entry that a merge has set back, with the reason and the events that would put it right.
/// It goes through the whole room at the lowest priority, which takes a while in a large one.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/resets",
    operation_id = "list_resets",
    params(("room_id" = String, Path)),
    responses((status = 200, description = "The room's state resets", body = Resets))
)]
pub(super) async fn resets(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
) -> Result<Json<Resets>, MatrixError> {
    let (turn, place) = (take_turn(&server)?, Place { assumed: true, ..Place::default() });
    let Located { room, at, present, .. } = place.resolve(&server, &room_id).await?;
    let (reader, parents) = (LiveReader::begin(room).await?, at.events().to_vec());
    let state = reader.run(move |room| Ok(room.state_at(&at)?)).await?;
    let (mut search, mut is_finished) = (ResetSearch::new(state), false);
    while !is_finished {
        let parents = parents.clone();
        let advance = reader.run(move |room| {
            let is_finished = search.is_finished(room);
            let heads = Vec::from_iter(parents.iter().filter_map(|id| room.events().find(id)));
            let inquiry = match is_finished {
                true => search.look_at_present(room, &heads),
                false => search.advance(room, EVENTS_PER_SLICE),
            };
            Ok((inquiry.map_err(job_error)?, search, is_finished))
        });
        let inquiry;
        (inquiry, search, is_finished) = advance.await?;
        let Some(inquiry) = inquiry else { continue };
        let findings = trace(&reader, inquiry, turn.clone()).await?;
        let describe = reader
            .run(move |room| Ok((search.describe(&findings, room).map(|()| search)?, findings)));
        (search, _) = describe.await?;
    }
    let is_incomplete = present.is_some_and(|it| it.waiting + it.unmerged > 0);
    let finish = reader.run(move |room| {
        let (undecided, all) = (search.undecided(room)?, search.finish(room)?);
        Ok(Resets::of(room, &all, &undecided, is_incomplete))
    });
    finish.await.map(Json)
}

/// A room's state resets, the newest first.
#[derive(Clone, Serialize, ToSchema)]
pub(super) struct Resets {
    /// At most 500.
    resets: Vec<Reset>,
    /// How many there are in all.
    total: usize,
    /// Present if some events could not be looked at, so that there may be more.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    incomplete: bool,
    /// The state events of which only missing events could show whether they were reset.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(required = false, value_type = Vec<String>)]
    cannot_tell: Vec<EventId>,
    /// Only from `roomstate inspect`: the database has a state or a verdict that its events do not give.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(ignore)]
    pub contradicts_store: bool,
}

impl Resets {
    /// Lists the newest of `all`, which has ancestors first.
    pub fn of(room: &impl RoomView, all: &[Reset], undecided: &[Event], incomplete: bool) -> Self {
        let resets = all.iter().rev().take(MOST_RESETS).cloned().collect();
        let cannot_tell = undecided.iter().map(|&it| room.id_of(it)).collect();
        Self { resets, total: all.len(), incomplete, cannot_tell, contradicts_store: false }
    }
}

impl Focus {
    /// Works the explanation out in short jobs.
    pub async fn explain(
        self,
        reader: &impl RoomReader,
        at: At,
        turn: Turn,
    ) -> Result<Explanation, MatrixError> {
        let key = self.r#type.map(|it| (it, self.state_key.unwrap_or_default()));
        let question = Question { at, key, limit: self.limit.unwrap_or(Question::USUAL_LIMIT) };
        let inquiry = reader.run(|room| Inquiry::new(room, question).map_err(job_error)).await?;
        let findings = trace(reader, inquiry, turn.clone()).await?;
        let findings = reader.repeat(findings, |it, room| it.search(room)).await?;
        // The findings go back too: freeing a large trace is no work for the room.
        let describe =
            reader.run(|room| Ok((findings.describe(room).map_err(job_error)?, findings)));
        Ok(describe.await?.0)
    }
}

fn take_turn(server: &Server) -> Result<Turn, MatrixError> {
    let turn = server.explanations.clone().try_acquire_owned();
    Ok(Some(
        turn.map_err(|_| errors::overloaded("other explanations are being worked out"))?.into(),
    ))
}

/// Copies what a merge reads, and runs the resolver away from the room.
async fn trace(
    reader: &impl RoomReader,
    inquiry: Inquiry,
    turn: Turn,
) -> Result<Findings, MatrixError> {
    let inquiry = reader.repeat(inquiry, |it, room| it.gather(room)).await?;
    // The turn goes along, since this work goes on even if the client hangs up.
    let resolve = move || Ok((Pace::Polite.run(|| inquiry.resolve()), turn));
    Ok(errors::blocking(resolve).await?.0.map_err(job_error)?)
}

pub(super) fn job_error(error: ExplainError) -> JobError {
    match error {
        ExplainError::Room(error) => error.into(),
        ExplainError::Heads => MatrixError::invalid_param(error).into(),
        ExplainError::Incomplete => MatrixError::internal(error).into(),
    }
}
