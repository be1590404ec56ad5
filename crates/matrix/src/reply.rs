//! JSON responses that are too large to build in memory, or that reuse text built before.

use std::sync::Arc;

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{StreamExt, stream};
use roomstate_event::EventId;
use roomstate_federation::MatrixError;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle, errors};
use tokio::sync::OwnedSemaphorePermit;

use super::Matrix;

/// Items that one job writes out.
const ITEMS_PER_JOB: usize = 256;

/// A part of a response.
#[derive(Clone)]
pub(super) enum Piece {
    Text(Bytes),
    /// The events with these IDs, separated by commas.
    Events(Arc<[EventId]>),
    /// These IDs as strings, separated by commas.
    Ids(Arc<[EventId]>),
}

impl Piece {
    pub fn text(text: impl Into<Bytes>) -> Self {
        Self::Text(text.into())
    }
}

/// Takes a place among the large responses that are under way, or refuses with 429.
pub(super) fn large_reply_permit(matrix: &Matrix) -> Result<OwnedSemaphorePermit, MatrixError> {
    let turn = matrix.large_replies.clone().try_acquire_owned();
    turn.map_err(|_| errors::overloaded("too many large responses are under way"))
}

/// Writes the pieces as the client reads them, behind every join in the room's queue.
pub(super) fn stream(
    room: RoomHandle,
    pieces: Vec<Piece>,
    turn: Option<OwnedSemaphorePermit>,
) -> Response {
    let steps = pieces.into_iter().flat_map(|piece| {
        let items = match &piece {
            Piece::Text(_) => 1,
            Piece::Events(ids) | Piece::Ids(ids) => ids.len(),
        };
        (0..items).step_by(ITEMS_PER_JOB).map(move |start| (piece.clone(), start))
    });
    let body = stream::iter(steps).then(move |(piece, start)| {
        let _held_until_the_end = &turn;
        write(room.clone(), piece, start)
    });
    ([(header::CONTENT_TYPE, "application/json")], Body::from_stream(body)).into_response()
}

async fn write(room: RoomHandle, piece: Piece, start: usize) -> Result<Bytes, MatrixError> {
    let slice = |ids: &[EventId]| ids[start..ids.len().min(start + ITEMS_PER_JOB)].to_vec();
    let text = match piece {
        Piece::Text(text) => return Ok(text),
        Piece::Ids(ids) => {
            slice(&ids).iter().map(|id| format!("\"{id}\"")).collect::<Vec<_>>().join(",")
        }
        Piece::Events(ids) => {
            let ids = slice(&ids);
            room.run_admitted(Priority::Bulk, move |room| events_json(room, &ids)).await?
        }
    };
    Ok(if start == 0 { text } else { format!(",{text}") }.into())
}

/// Events that the room holds, separated by commas.
pub(super) fn events_json(room: &mut LiveRoom, ids: &[EventId]) -> Result<String, JobError> {
    let events = ids.iter().map(|id| Ok(room.held(id)?.to_json()));
    Ok(events.collect::<Result<Vec<_>, JobError>>()?.join(","))
}
