//! JSON responses that are too large to build in memory, or that reuse text built before.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::stream;
use parking_lot::Mutex;
use roomstate_event::{EventId, Pdu};
use roomstate_federation::{MatrixError, Signed, now};
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle, errors};
use roomstate_protocol::admission::Sender;
use roomstate_protocol::{Time, Timers};

/// A response holds 32 bytes for each event that it lists, so both kinds of places take about as much.
const LARGE_ROOM_PLACES: usize = 4;
const SMALL_ROOM_PLACES: usize = 64;
/// Of each kind, for a name or an address.
const PLACES_PER_READER: usize = 2;
/// What one job writes out.
const ITEMS_PER_JOB: usize = 256;
const BYTES_PER_JOB: usize = 512 << 10;

/// A part of a response.
#[derive(Clone)]
pub(super) enum Piece {
    Text(Bytes),
    /// The events with these IDs, separated by commas.
    Events(Arc<[EventId]>),
    /// These IDs as strings, separated by commas.
    Ids(Arc<[EventId]>),
}

/// Which copies a reader gets of the redacted events that the room keeps whole.
#[derive(Clone, Copy)]
pub(super) enum Copies {
    /// A roomstate server takes no others, and learns of the redactions by itself.
    Whole,
    /// See [`Room::copy_for_matrix`](roomstate_room::Room::copy_for_matrix).
    ForMatrix,
}

impl Copies {
    pub fn for_asker(asker: &Signed) -> Self {
        if asker.is_roomstate { Self::Whole } else { Self::ForMatrix }
    }

    pub fn of(self, room: &LiveRoom, event: Pdu) -> Pdu {
        match self {
            Self::Whole => event,
            Self::ForMatrix => room.copy_for_matrix(event),
        }
    }

    fn json(self, room: &mut LiveRoom, id: &EventId) -> Result<String, JobError> {
        let event = room.held(id)?;
        Ok(self.of(room, event).to_json())
    }
}

impl Piece {
    pub fn text(text: impl Into<Bytes>) -> Self {
        Self::Text(text.into())
    }

    fn items(&self) -> usize {
        match self {
            Self::Text(_) => 1,
            Self::Events(ids) | Self::Ids(ids) => ids.len(),
        }
    }
}

/// The responses under way that list a whole state or auth chain. Those can be hundreds of megabytes.
#[derive(Clone, Default)]
pub(super) struct LargeReplies(Arc<Mutex<Vec<Place>>>);

/// The place of one such response. They are in the order in which they began.
struct Place {
    reader: Sender,
    is_large_room: bool,
    since: Time,
    unwritten: Weak<Mutex<Unwritten>>,
}

/// What is left of a response, or `None` once it has had to give way. Dropping it frees its place.
pub(super) struct Turn(Arc<Mutex<Unwritten>>);

/// The pieces, and how many items of the first have been written.
type Unwritten = Option<(VecDeque<Piece>, usize)>;

impl LargeReplies {
    /// Takes a place for a response about a room, or refuses with 429.
    pub fn begin(&self, reader: Sender, room: &RoomHandle) -> Result<Turn, MatrixError> {
        self.take_place(now().time, reader, room.summary().is_large())
    }

    /// A reader can be as slow as it likes. So small rooms have places of their own, no name and no
    /// address gets all places, and whoever has none can take one from a reader that has had its share.
    fn take_place(
        &self,
        now: Time,
        reader: Sender,
        is_large_room: bool,
    ) -> Result<Turn, MatrixError> {
        let mut places = self.0.lock();
        places.retain(Place::is_taken);
        let rivals = || places.iter().filter(|it| it.is_large_room == is_large_room);
        let held_by = |reader: &Sender| rivals().filter(|it| it.is_held_by(reader)).count();
        let refusal = || errors::overloaded("too many large responses are under way");
        if held_by(&reader) >= PLACES_PER_READER {
            return Err(refusal());
        }
        if rivals().count() >= if is_large_room { LARGE_ROOM_PLACES } else { SMALL_ROOM_PLACES } {
            let is_overdue =
                |it: &&Place| now.since(it.since) >= Timers::DEFAULT.admission.large_reply_stay;
            let loser = rivals().find(|it| held_by(&it.reader) > 1);
            let loser = loser.or_else(|| rivals().find(is_overdue));
            loser.filter(|_| held_by(&reader) == 0).ok_or_else(refusal)?.give_way();
        }
        let turn = Turn::new();
        places.push(Place {
            reader,
            is_large_room,
            since: now,
            unwritten: Arc::downgrade(&turn.0),
        });
        Ok(turn)
    }
}

impl Place {
    fn is_taken(&self) -> bool {
        self.unwritten.upgrade().is_some_and(|it| it.lock().is_some())
    }

    fn is_held_by(&self, reader: &Sender) -> bool {
        self.reader.name == reader.name
            || reader.address.is_some() && self.reader.address == reader.address
    }

    /// Frees the lists at once, although the reader may never ask for more.
    fn give_way(&self) {
        self.unwritten.upgrade().inspect(|it| *it.lock() = None);
    }
}

impl Turn {
    fn new() -> Self {
        Self(Arc::new(Mutex::new(Some(Default::default()))))
    }

    /// The next part of the response, unless all is written.
    async fn write_next(
        &self,
        room: &RoomHandle,
        copies: Copies,
    ) -> Result<Option<Bytes>, MatrixError> {
        let Some((piece, start)) = self.next_piece()? else { return Ok(None) };
        let (text, written) = write(room, (&piece, copies), start).await?;
        if let Some((_, done)) = &mut *self.0.lock() {
            *done += written;
        }
        Ok(Some(text))
    }

    fn next_piece(&self) -> Result<Option<(Piece, usize)>, MatrixError> {
        let mut unwritten = self.0.lock();
        let (pieces, done) =
            unwritten.as_mut().ok_or_else(|| errors::overloaded("it is another reader's turn"))?;
        while pieces.pop_front_if(|first| first.items() <= *done).is_some() {
            *done = 0;
        }
        Ok(pieces.front().map(|piece| (piece.clone(), *done)))
    }
}

/// Writes the pieces as the client reads them, behind every join in the room's queue.
pub(super) fn stream(
    room: RoomHandle,
    pieces: Vec<Piece>,
    copies: Copies,
    turn: Option<Turn>,
) -> Response {
    let turn = turn.unwrap_or_else(Turn::new);
    turn.0.lock().iter_mut().for_each(|(unwritten, _)| unwritten.extend(pieces.iter().cloned()));
    let body = stream::try_unfold((room, turn), move |(room, turn)| async move {
        Ok::<_, MatrixError>(turn.write_next(&room, copies).await?.map(|text| (text, (room, turn))))
    });
    ([(header::CONTENT_TYPE, "application/json")], Body::from_stream(body)).into_response()
}

/// Some items of a piece from `start` on, and their number.
async fn write(
    room: &RoomHandle,
    (piece, copies): (&Piece, Copies),
    start: usize,
) -> Result<(Bytes, usize), MatrixError> {
    let slice = |ids: &[EventId]| ids[start..ids.len().min(start + ITEMS_PER_JOB)].to_vec();
    let items: Vec<_> = match piece {
        Piece::Text(text) => return Ok((text.clone(), 1)),
        Piece::Ids(ids) => slice(ids).iter().map(|id| format!("\"{id}\"")).collect(),
        Piece::Events(ids) => {
            let ids = slice(ids);
            room.run_admitted(Priority::Bulk, move |room| first_events(room, &ids, copies)).await?
        }
    };
    let separator = if start == 0 { "" } else { "," };
    Ok(([separator, &items.join(",")].concat().into(), items.len()))
}

/// As many of these events as one job writes out.
fn first_events(
    room: &mut LiveRoom,
    ids: &[EventId],
    copies: Copies,
) -> Result<Vec<String>, JobError> {
    let (mut events, mut bytes) = (Vec::new(), 0);
    for id in ids {
        let json = copies.json(room, id)?;
        bytes += json.len();
        events.push(json);
        if bytes >= BYTES_PER_JOB {
            break;
        }
    }
    Ok(events)
}

/// Events that the room holds, separated by commas.
pub(super) fn events_json(
    room: &mut LiveRoom,
    ids: &[EventId],
    copies: Copies,
) -> Result<String, JobError> {
    let events = ids.iter().map(|id| copies.json(room, id));
    Ok(events.collect::<Result<Vec<_>, JobError>>()?.join(","))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reader(name: u8, address: u8) -> Sender {
        Sender { name: name.to_string().into(), address: Some([10, 0, 0, address].into()) }
    }

    #[test]
    fn neither_one_name_nor_one_address_takes_all_large_replies() {
        for hostile in [[(1, 1), (1, 2), (1, 3), (1, 4)], [(1, 1), (2, 1), (3, 1), (4, 1)]] {
            let replies = LargeReplies::default();
            let begin = |name, address| replies.take_place(Time::ZERO, reader(name, address), true);
            let idle = hostile.map(|(name, address)| begin(name, address));
            assert_eq!(idle.each_ref().map(Result::is_ok), [true, true, false, false]);
            let honest = [6, 7, 8, 9].map(|it| begin(it, it));
            assert_eq!(honest.each_ref().map(Result::is_ok), [true, true, true, false]);
            drop(honest);
            assert!(begin(9, 9).is_ok());
        }
    }

    #[test]
    fn slow_readers_keep_out_neither_a_small_room_nor_for_long_a_large_one() {
        let replies = LargeReplies::default();
        let begin = |at, it, is_large_room| replies.take_place(at, reader(it, it), is_large_room);
        let slow = [1, 1, 2, 2].map(|it| begin(Time::ZERO, it, true).unwrap());
        let have_ended = || slow.each_ref().map(|turn| turn.next_piece().is_err());
        let _small = [1, 1, 2, 2, 9].map(|it| begin(Time::ZERO, it, false).unwrap());
        assert_eq!(have_ended(), [false; 4]);

        let _others = [3, 4].map(|it| begin(Time::ZERO, it, true).unwrap());
        assert_eq!(have_ended(), [true, false, true, false]);
        assert!(begin(Time::ZERO, 5, true).is_err());
        assert!(begin(Time::ZERO + Timers::DEFAULT.admission.large_reply_stay, 5, true).is_ok());
        assert_eq!(have_ended(), [true, true, true, false]);
    }
}
