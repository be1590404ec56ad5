//! States and auth chains in Matrix's form.

use std::collections::HashSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::response::Response;
use roomstate_event::{EventId, RoomId};
use roomstate_federation::{MatrixError, Signed, now};
use roomstate_node::pace::Pace;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle, blocking};
use roomstate_protocol::admission::Sender;
use roomstate_protocol::budget::Cost;
use roomstate_room::StateId;
use ruma::api::federation::authorization::get_event_authorization;
use ruma::api::federation::event::{get_room_state, get_room_state_ids};
use serde_json::{Value, json};

use super::Matrix;
use super::reply::{self, Copies, Piece, events_json};
use super::wire::{Incoming, event_id};

/// A partial state with more text than this is written out anew for each join.
const MAX_KEPT_BYTES: usize = 4 << 20;

pub(super) async fn state_ids(
    State(matrix): State<Matrix>,
    Incoming(request, asker): Incoming<get_room_state_ids::v1::Request>,
) -> Result<Response, MatrixError> {
    let at = (request.room_id.as_str(), event_id(&request.event_id)?);
    list(&matrix, at, &asker, ["pdu_ids", "auth_chain_ids"], Piece::Ids).await
}

pub(super) async fn state(
    State(matrix): State<Matrix>,
    Incoming(request, asker): Incoming<get_room_state::v1::Request>,
) -> Result<Response, MatrixError> {
    let at = (request.room_id.as_str(), event_id(&request.event_id)?);
    list(&matrix, at, &asker, ["pdus", "auth_chain"], Piece::Events).await
}

async fn list(
    matrix: &Matrix,
    (room_id, event_id): (&str, EventId),
    asker: &Signed,
    [state_field, chain_field]: [&str; 2],
    form: fn(Ids) -> Piece,
) -> Result<Response, MatrixError> {
    let reader = asker.sender();
    let (room, name) = (matrix.room(&room_id.into())?, reader.name.clone());
    let admit = move |room: &mut LiveRoom| room.present().require_access_to(&name, &event_id);
    room.run_as(reader.clone(), Priority::Bulk, admit).await?;
    let turn = matrix.large_replies.begin(reader.clone(), &room)?;
    let (state, chain) = whole(matrix, &room, event_id, reader).await?;
    let pieces = vec![
        Piece::text(format!(r#"{{"{state_field}":["#)),
        form(state),
        Piece::text(format!(r#"],"{chain_field}":["#)),
        form(chain),
        Piece::text("]}"),
    ];
    Ok(reply::stream(room, pieces, Copies::for_asker(asker), Some(turn)))
}

pub(super) async fn event_auth(
    State(matrix): State<Matrix>,
    Incoming(request, asker): Incoming<get_event_authorization::v1::Request>,
) -> Result<Response, MatrixError> {
    let event_id = event_id(&request.event_id)?;
    let (room, origin) = (matrix.room(&request.room_id.as_str().into())?, asker.origin.clone());
    let walk = move |room: &mut LiveRoom| {
        room.present().require_access_to(&origin, &event_id)?;
        state_before(room, &event_id)?;
        // A rejected event may cite a message, which the history visibility may hide.
        let is_message =
            |id: &EventId| room.position(id).is_some_and(|at| room.key_at(at).is_none());
        Ok(room.auth_chain_of(&[event_id], is_message))
    };
    let chain = room.run(Priority::Bulk, walk).await?;
    let turn = matrix.large_replies.begin(asker.sender(), &room)?;
    let pieces =
        vec![Piece::text(r#"{"auth_chain":["#), Piece::Events(chain.into()), Piece::text("]}")];
    Ok(reply::stream(room, pieces, Copies::for_asker(&asker), Some(turn)))
}

/// The state events that are redacted. Some are kept and served whole, so their copies do not show it.
pub(super) async fn redacted(
    State(matrix): State<Matrix>,
    Path(room_id): Path<RoomId>,
    asker: Signed,
) -> Result<Json<Value>, MatrixError> {
    let list = |room: &mut LiveRoom| {
        room.require_redactions()?;
        Ok(room.redacted_state_events())
    };
    let events = matrix.room(&room_id)?.run_for(&asker.origin, Priority::Bulk, list).await?;
    Ok(Json(json!({"events": events})))
}

pub(super) type Ids = Arc<[EventId]>;

/// The state before an event, and that state's auth chain. In a large room they take a second to
/// list, so that is done beside the room, at the expense of `reader`.
pub(super) async fn whole(
    matrix: &Matrix,
    room: &RoomHandle,
    event: EventId,
    reader: Sender,
) -> Result<(Ids, Ids), JobError> {
    let detach = move |room: &mut LiveRoom| {
        let state = state_before(room, &event)?;
        Ok(room.detach_state(state))
    };
    let (mut state, began) = (room.run_admitted(Priority::Bulk, detach).await?, now().time);
    let list = move || Pace::Polite.run(|| (state.event_ids().into(), state.auth_chain().into()));
    let lists = blocking::spawn(list).await.map_err(JobError::internal);
    matrix.rooms.context().charge(&reader, Cost { time: now().since(began), bytes: 0 });
    lists
}

fn state_before(room: &mut LiveRoom, event: &EventId) -> Result<StateId, JobError> {
    room.has_state(event).then_some(()).ok_or_else(unknown)?;
    Ok(room.state_before(event)?)
}

fn unknown() -> MatrixError {
    MatrixError::not_found("that event is unknown, or not yet resolvable")
}

/// A state without its members, and its auth chain. One serves every join until the room's
/// power levels or other settings change.
pub(super) struct PartialState {
    ids: Vec<EventId>,
    /// The room's [erasures](roomstate_room::Room::erasures) when the pieces were made.
    erasures: u64,
    /// How many of its events are redacted. Those that are kept whole count as no erasures.
    redacted: usize,
    /// The state and its chain together.
    pub included: HashSet<EventId>,
    pub state: Piece,
    pub auth_chain: Piece,
}

impl PartialState {
    pub fn of(room: &mut LiveRoom, state: StateId) -> Result<Arc<Self>, JobError> {
        let ids = room.state_ids_without_members(state);
        let erasures = room.erasures();
        let kept = room.slot::<Option<Arc<Self>>>().0.clone();
        let is_current = |kept: &Arc<Self>| {
            kept.ids == ids
                && kept.erasures == erasures
                && kept.redacted == count_redacted(room, &kept.included)
        };
        if let Some(kept) = kept.filter(is_current) {
            return Ok(kept);
        }
        let chain = room.auth_chain_of(&ids, |_| false);
        let included = ids.iter().chain(&chain).copied().collect();
        let partial = Arc::new(Self {
            redacted: count_redacted(room, &included),
            included,
            state: written_if_small(room, &ids)?,
            auth_chain: written_if_small(room, &chain)?,
            ids,
            erasures,
        });
        *room.slot().0 = Some(partial.clone());
        Ok(partial)
    }
}

fn count_redacted(room: &LiveRoom, ids: &HashSet<EventId>) -> usize {
    ids.iter().filter_map(|id| room.position(id)).filter(|it| room.is_redacted_at(*it)).count()
}

/// The text, if it is small and the same for all readers.
fn written_if_small(room: &mut LiveRoom, ids: &[EventId]) -> Result<Piece, JobError> {
    let (mut parts, mut bytes) = (Vec::new(), 0);
    for some in ids.chunks(16) {
        let part = events_json(room, some, Copies::Whole)?;
        bytes += part.len();
        let has_redacted = count_redacted(room, &some.iter().copied().collect()) > 0;
        if bytes > MAX_KEPT_BYTES
            || has_redacted && part != events_json(room, some, Copies::ForMatrix)?
        {
            return Ok(Piece::Events(ids.into()));
        }
        parts.push(part);
    }
    Ok(Piece::text(parts.join(",")))
}
