//! JSON responses that are too large to build in memory, or that reuse text built before.

use std::sync::Arc;

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use roomstate_event::EventId;
use roomstate_federation::MatrixError;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle, errors};
use roomstate_protocol::admission::Sender;

const MAX_LARGE_REPLIES: usize = 4;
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

/// The readers of the responses under way that list a whole state or auth chain. Those can be
/// hundreds of megabytes.
#[derive(Clone, Default)]
pub(super) struct LargeReplies(Arc<Mutex<Vec<Sender>>>);

/// One reader's place among them.
pub(super) struct Turn(LargeReplies, Sender);

impl LargeReplies {
    /// Takes a place, or refuses with 429. A reader can be as slow as it likes, so no name and no
    /// address gets all places.
    pub fn begin(&self, reader: Sender) -> Result<Turn, MatrixError> {
        let mut readers = self.0.lock();
        let is_same = |other: &&Sender| {
            other.name == reader.name || other.address.is_some() && other.address == reader.address
        };
        if readers.len() >= MAX_LARGE_REPLIES
            || readers.iter().filter(is_same).count() >= MAX_LARGE_REPLIES / 2
        {
            return Err(errors::overloaded("too many large responses are under way"));
        }
        readers.push(reader.clone());
        Ok(Turn(self.clone(), reader))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut readers = self.0.0.lock();
        let index = readers.iter().position(|reader| *reader == self.1);
        index.into_iter().for_each(|index| drop(readers.swap_remove(index)));
    }
}

/// Writes the pieces as the client reads them, behind every join in the room's queue.
pub(super) fn stream(room: RoomHandle, pieces: Vec<Piece>, turn: Option<Turn>) -> Response {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_one_name_nor_one_address_takes_all_large_replies() {
        let reader = |name: u8, address: u8| Sender {
            name: name.to_string().into(),
            address: Some([10, 0, 0, address].into()),
        };
        for hostile in [[(1, 1), (1, 2), (1, 3), (1, 4)], [(1, 1), (2, 1), (3, 1), (4, 1)]] {
            let replies = LargeReplies::default();
            let _idle = hostile.map(|(name, address)| replies.begin(reader(name, address)));
            let honest = [7, 8, 9].map(|it| replies.begin(reader(it, it)));
            assert_eq!(honest.each_ref().map(Result::is_ok), [true, true, false]);
            drop(honest);
            assert!(replies.begin(reader(9, 9)).is_ok());
        }
    }
}
