//! States and auth chains in Matrix's form.

use std::collections::HashSet;
use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use roomstate_certificate::Hash;
use roomstate_event::{EventId, ServerName};
use roomstate_federation::{MatrixError, Signed};
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_protocol::Timers;
use roomstate_room::{Answer, StateId};
use ruma::api::federation::authorization::get_event_authorization;
use ruma::api::federation::event::{get_room_state, get_room_state_ids};

use super::Matrix;
use super::reply::{self, Piece, events_json, large_turn};
use super::wire::{Incoming, event_id};

/// A partial state with more text than this is written out anew for each join.
const MAX_KEPT_BYTES: usize = 4 << 20;

pub(super) async fn state_ids(
    State(matrix): State<Matrix>,
    Incoming(request, asker): Incoming<get_room_state_ids::v1::Request>,
) -> Result<Response, MatrixError> {
    let at = (request.room_id.as_str(), event_id(&request.event_id)?);
    list(&matrix, at, &asker.origin, ["pdu_ids", "auth_chain_ids"], Piece::Ids).await
}

pub(super) async fn state(
    State(matrix): State<Matrix>,
    Incoming(request, asker): Incoming<get_room_state::v1::Request>,
) -> Result<Response, MatrixError> {
    let at = (request.room_id.as_str(), event_id(&request.event_id)?);
    list(&matrix, at, &asker.origin, ["pdus", "auth_chain"], Piece::Events).await
}

async fn list(
    matrix: &Matrix,
    (room_id, event_id): (&str, EventId),
    reader: &ServerName,
    [state_field, chain_field]: [&str; 2],
    form: fn(Ids) -> Piece,
) -> Result<Response, MatrixError> {
    let (room, turn) = (matrix.room(&room_id.into())?, large_turn(matrix)?);
    let reader = reader.to_owned();
    let list = move |room: &mut LiveRoom| {
        room.present().admit_to(&reader, &event_id)?;
        Listing::before(room, &event_id)
    };
    let (Listing { state, chain, hash }, is_new) = room.run(Priority::Bulk, list).await?;
    if is_new {
        matrix.spawn(Listing::forget_later(room.clone(), hash));
    }
    let pieces = vec![
        Piece::text(format!(r#"{{"{state_field}":["#)),
        form(state),
        Piece::text(format!(r#"],"{chain_field}":["#)),
        form(chain),
        Piece::text("]}"),
    ];
    Ok(reply::stream(room, pieces, Some(turn)))
}

pub(super) async fn event_auth(
    State(matrix): State<Matrix>,
    Incoming(request, Signed { origin, .. }): Incoming<get_event_authorization::v1::Request>,
) -> Result<Response, MatrixError> {
    let event_id = event_id(&request.event_id)?;
    let (room, turn) = (matrix.room(&request.room_id.as_str().into())?, large_turn(&matrix)?);
    let walk = move |room: &mut LiveRoom| {
        room.present().admit_to(&origin, &event_id)?;
        state_before(room, &event_id)?;
        Ok(room.auth_chain_of(&[event_id], |_| false))
    };
    let chain = room.run(Priority::Bulk, walk).await?;
    let pieces =
        vec![Piece::text(r#"{"auth_chain":["#), Piece::Events(chain.into()), Piece::text("]}")];
    Ok(reply::stream(room, pieces, Some(turn)))
}

type Ids = Arc<[EventId]>;

/// The last state that was listed. Synapse asks for a state's IDs and then for its events, and so
/// does every other server that meets the same gap.
#[derive(Clone)]
pub(super) struct Listing {
    hash: Hash,
    state: Ids,
    chain: Ids,
}

impl Listing {
    /// Also says whether it had to be made.
    fn before(room: &mut LiveRoom, event: &EventId) -> Result<(Self, bool), JobError> {
        let Answer::Resolved(resolved) = room.answer(event)? else { return Err(unknown().into()) };
        let hash = resolved.state_hash;
        if let Some(kept) = room.slot::<Option<Listing>>().0.take().filter(|kept| kept.hash == hash)
        {
            return Ok((room.slot::<Option<Listing>>().0.insert(kept).clone(), false));
        }
        let (state, chain) = whole(room, event)?;
        Ok((room.slot::<Option<Listing>>().0.insert(Self { hash, state, chain }).clone(), true))
    }

    async fn forget_later(room: RoomHandle, hash: Hash) {
        tokio::time::sleep(Timers::DEFAULT.state_listing).await;
        let forget = move |it: &mut LiveRoom| {
            Ok(it.slot::<Option<Listing>>().0.take_if(|kept| kept.hash == hash))
        };
        let _ = room.run_admitted(Priority::Bulk, 1, forget).await;
    }
}

/// The state before an event and that state's auth chain, which is read off its closure.
pub(super) fn whole(room: &mut LiveRoom, event: &EventId) -> Result<(Ids, Ids), JobError> {
    let state = state_before(room, event)?;
    Ok((room.state_ids(state).into(), room.auth_chain(state).into()))
}

fn state_before(room: &mut LiveRoom, event: &EventId) -> Result<StateId, JobError> {
    room.position(event).ok_or_else(unknown)?;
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
    /// The state and its chain together.
    pub included: HashSet<EventId>,
    pub state: Piece,
    pub auth_chain: Piece,
}

impl PartialState {
    pub fn of(room: &mut LiveRoom, state: StateId) -> Result<Arc<Self>, JobError> {
        let ids = room.state_ids_without_members(state);
        let erasures = room.erasures();
        let is_current = |kept: &&Arc<Self>| kept.ids == ids && kept.erasures == erasures;
        if let Some(kept) = room.slot::<Option<Arc<Self>>>().0.as_ref().filter(is_current) {
            return Ok(kept.clone());
        }
        let chain = room.auth_chain_of(&ids, |_| false);
        let partial = Arc::new(Self {
            included: ids.iter().chain(&chain).copied().collect(),
            state: written_if_small(room, &ids)?,
            auth_chain: written_if_small(room, &chain)?,
            ids,
            erasures,
        });
        *room.slot().0 = Some(partial.clone());
        Ok(partial)
    }
}

fn written_if_small(room: &mut LiveRoom, ids: &[EventId]) -> Result<Piece, JobError> {
    let (mut parts, mut bytes) = (Vec::new(), 0);
    for some in ids.chunks(16) {
        let part = events_json(room, some)?;
        bytes += part.len();
        if bytes > MAX_KEPT_BYTES {
            return Ok(Piece::Events(ids.into()));
        }
        parts.push(part);
    }
    Ok(Piece::text(parts.join(",")))
}
