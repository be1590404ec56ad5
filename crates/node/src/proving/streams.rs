//! Certificates on the `history` basis, which are written as they are read.

use std::future::ready;
use std::sync::Arc;

use axum::body::Body;
use futures::TryStreamExt;
use parking_lot::Mutex;
use roomstate_certificate::At;
use roomstate_event::Keys;
use roomstate_federation::now;
use roomstate_protocol::admission::Sender;
use roomstate_protocol::history_streams::{HistoryStreams, StreamId};
use roomstate_room::HistoryProver;

use super::Proving;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// Who asks for a history.
pub enum Reader {
    /// A client of the local API. Its certificate is unsigned, so it does not need our key.
    Local,
    /// Another server, to which we are accountable by our signature.
    Remote(Sender),
    /// A member, which checks the certificate and hands it to its own client. That is unsigned too.
    Member(Sender),
}

/// One open stream. Dropping it frees its place.
struct Stream {
    id: StreamId,
    streams: Arc<Mutex<HistoryStreams<HistoryProver>>>,
    room: RoomHandle,
    keys: Arc<Keys>,
    incarnation: u64,
}

impl Proving {
    /// A certificate for `at`. The room does other work between its pieces.
    pub async fn stream_history(
        &self,
        room: &RoomHandle,
        at: At,
        reader: Reader,
    ) -> Result<Body, JobError> {
        let (remote, sender) = match reader {
            Reader::Local => (None, None),
            Reader::Member(server) => (Some(server), None),
            Reader::Remote(server) => (Some(server), Some(self.client.signing_key().clone())),
        };
        let id = self.streams.lock().open(now().time, remote, room.summary().resolved);
        let mut stream = Stream {
            id: id.ok_or_else(|| JobError::overloaded("too many histories are being sent"))?,
            streams: self.streams.clone(),
            room: room.clone(),
            keys: room.keys().event_keys(),
            incarnation: 0,
        };
        self.notes.count_origins(room).await?;
        let (notes, keys, room_keys) =
            (self.notes.clone(), stream.keys.clone(), room.keys().clone());
        let begin = move |room: &mut LiveRoom| {
            let notes = notes.all(room, &room_keys)?;
            Ok((room.prove_history(&at, notes, &keys, sender)?, room.incarnation()))
        };
        let prover;
        (prover, stream.incarnation) = room.run(Priority::Bulk, begin).await?;
        stream.streams.lock().pause(now().time, stream.id, prover);
        room.spawn(self.notes.clone().gather(room.clone()));
        let pieces = futures::stream::try_unfold(stream, Stream::next_piece);
        Ok(Body::from_stream(pieces.try_filter(|piece| ready(!piece.is_empty()))))
    }
}

impl Stream {
    async fn next_piece(self) -> Result<Option<(Vec<u8>, Self)>, JobError> {
        let prover = self.streams.lock().resume(self.id);
        let mut prover =
            prover.ok_or_else(|| JobError::overloaded("it is another reader's turn"))?;
        let (keys, incarnation) = (self.keys.clone(), self.incarnation);
        let job = move |room: &mut LiveRoom| {
            room.require_incarnation(incarnation)?;
            Ok((prover.next(room, &keys)?, prover))
        };
        let (piece, prover) = self.room.run_admitted(Priority::Bulk, job).await?;
        self.streams.lock().pause(now().time, self.id, prover);
        Ok(piece.map(|piece| (piece, self)))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.streams.lock().close(self.id);
    }
}
