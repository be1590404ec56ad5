//! Origin notes, each of which spares a verifier of `history` all of one server's signatures.
//!
//! A note says only "these events are mine", so this server's own is worked out from the room and
//! is never stored: a server that has got its events back from its peers has its note back too.
//! Other servers' notes are fetched from them when somebody asks for a history, and kept.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Path, State};
use axum::routing::get;
use axum::{Json, Router};
use roomstate_certificate::{OriginNote, Signature};
use roomstate_event::codec::{DecodeError, Reader, Write};
use roomstate_event::{EventId, Keys, SigningKey, server_of};
use roomstate_federation::{ClientError, Lane, MatrixError, Signed, escape};
use roomstate_room::{Log, Room};
use roomstate_store::Database;

use crate::{AppState, JobError, LiveRoom, Priority, RoomHandle, Server};

const PATH: &str = "/_roomstate/v1/note";
const SHELF: &str = "notes";
/// A note is worth a request once it would save this many signatures.
const WORTHWHILE_EVENTS: usize = 32;
const NOTES_PER_GATHERING: usize = 32;
const GATHERING_INTERVAL: Duration = Duration::from_secs(60);
/// A note can be a little ahead of this server. It cannot make it store much else.
const MAX_EVENTS_AHEAD: usize = 1024;
const COUNTED_AT_ONCE: usize = 8192;
const MAX_NOTE_BYTES: usize = 32 << 20;

/// Who made a room's events. It is brought up to date when it is read.
#[derive(Default)]
pub(crate) struct Origins {
    counted: usize,
    by_server: HashMap<String, Origin>,
    own_positions: Vec<u32>,
    gathered_at: Option<Instant>,
}

#[derive(Default)]
struct Origin {
    events: usize,
    /// How many it had made when it was last asked for its note, whatever came of that.
    events_when_asked: usize,
}

impl LiveRoom {
    /// Every note that is held, and this server's own.
    pub(crate) fn notes(&mut self, key: &SigningKey) -> Result<Vec<OriginNote>, JobError> {
        let mut stored = Vec::new();
        self.log_mut().each(SHELF, |_, bytes| stored.push(bytes.to_vec()))?;
        let own = self.own_note(key).ok();
        Ok(own.into_iter().chain(stored.iter().filter_map(|it| unpack(self, it).ok())).collect())
    }

    fn own_note(&mut self, key: &SigningKey) -> Result<OriginNote, MatrixError> {
        self.require_caught_up()?;
        self.count_origins(self.len());
        let events = self.origins.own_positions.iter().map(|&at| self.id_at(at as usize)).collect();
        Ok(OriginNote::new(self.create_id(), events, key))
    }

    /// Counts up to so many more events. Says whether that was all.
    fn count_origins(&mut self, at_most: usize) -> bool {
        let mut origins = std::mem::take(&mut self.origins);
        let end = self.len().min(origins.counted + at_most);
        for position in origins.counted..end {
            let server = server_of(self.sender_at(position)).unwrap_or_default();
            if server == self.context.settings.name {
                origins.own_positions.push(position as u32);
            } else if let Some(origin) = origins.by_server.get_mut(server) {
                origin.events += 1;
            } else {
                origins.by_server.insert(server.into(), Origin { events: 1, events_when_asked: 0 });
            }
        }
        self.origins = Origins { counted: end, ..origins };
        end == self.len()
    }

    /// The servers whose fresh notes would save the most, each with the longest note to take.
    fn notes_worth_fetching(&mut self) -> Vec<(String, usize)> {
        if self.origins.gathered_at.is_some_and(|at| at.elapsed() < GATHERING_INTERVAL) {
            return Vec::new();
        }
        self.origins.gathered_at = Some(Instant::now());
        self.count_origins(self.len());
        let mut origins: Vec<_> = self.origins.by_server.iter_mut().collect();
        // A note is fetched whole, so a long one has to have grown by a share of its length.
        origins.retain(|(_, it)| {
            it.events - it.events_when_asked >= WORTHWHILE_EVENTS.max(it.events / 16)
        });
        origins.sort_unstable_by_key(|(_, it)| std::cmp::Reverse(it.events - it.events_when_asked));
        let ask = |(server, origin): (&String, &mut Origin)| {
            origin.events_when_asked = origin.events;
            (server.clone(), origin.events + MAX_EVENTS_AHEAD)
        };
        origins.into_iter().take(NOTES_PER_GATHERING).map(ask).collect()
    }
}

impl RoomHandle {
    /// Gets ready for notes, a little at a time. The first count in a large room takes seconds.
    pub(crate) async fn count_origins(&self) -> Result<(), MatrixError> {
        while !self.run(Priority::Bulk, |room| Ok(room.count_origins(COUNTED_AT_ONCE))).await? {}
        Ok(())
    }
}

impl Server {
    /// Fetches a few notes, one at a time, for the sake of later certificates.
    pub(crate) async fn gather_notes(self: Arc<Self>, room: RoomHandle) {
        let wanted = room.run(Priority::Bulk, |room| Ok(room.notes_worth_fetching())).await;
        for (origin, most_events) in wanted.unwrap_or_default() {
            if let Err(error) = self.fetch_note(&room, &origin, most_events).await {
                tracing::debug!(origin, %error, "no note");
            }
        }
    }

    async fn fetch_note(
        &self,
        room: &RoomHandle,
        origin: &str,
        most_events: usize,
    ) -> Result<(), ClientError> {
        let request = self.client().get(origin, format!("{PATH}/{}", escape(room.room_id())));
        let request = request.lane(Lane::Bulk).max_response_bytes(MAX_NOTE_BYTES);
        let note: OriginNote = request.send().await?.json().await?;
        if note.signature.server != origin || note.events.len() > most_events {
            return Err(ClientError::BadResponse("not a note of its own events".into()));
        }
        self.keyring().obtain_one(origin, &note.signature.key_id).await;
        let keys = self.keys_snapshot();
        let job = move |room: &mut LiveRoom| Ok(keep_note(room, &note, &keys)?);
        Ok(room.run(Priority::Bulk, job).await.map(drop)?)
    }
}

/// Stores a note in place of its origin's last, if its signature holds. Says whether it does.
pub fn keep_note(room: &mut Room<Database>, note: &OriginNote, keys: &Keys) -> io::Result<bool> {
    let holds = note.check(room.create_id(), keys).is_ok();
    if holds {
        let packed = pack(room, note);
        room.log_mut().put(SHELF, note.signature.server.as_bytes(), &packed)?;
    }
    Ok(holds)
}

/// The signature, then for each event its position plus one, or else 0 and its ID. If a repair
/// changes the positions, the signature no longer holds and the note is passed over.
fn pack(room: &Room<impl Log>, OriginNote { events, signature }: &OriginNote) -> Vec<u8> {
    let mut out = Vec::new();
    out.put_str(&signature.server);
    out.put_str(&signature.key_id);
    out.extend_from_slice(&signature.bytes);
    for id in events {
        let position = room.position(id);
        out.put_varint(position.map_or(0, |position| position as u64 + 1));
        if position.is_none() {
            out.extend_from_slice(id.as_bytes());
        }
    }
    out
}

fn unpack(room: &Room<impl Log>, bytes: &[u8]) -> Result<OriginNote, DecodeError> {
    let mut input = Reader::new(bytes);
    let (server, key_id) = (input.str()?.into(), input.str()?.into());
    let (signature, mut events) = (Signature { server, key_id, bytes: input.array()? }, Vec::new());
    while !input.is_empty() {
        events.push(match (input.varint()? as usize).checked_sub(1) {
            None => EventId::from_bytes(input.array()?),
            Some(position) if position < room.len() => room.id_at(position),
            Some(_) => return Err(DecodeError("the room has lost an event of this note")),
        });
    }
    Ok(OriginNote { events, signature })
}

pub(crate) fn routes() -> Router<AppState> {
    Router::new().route(&format!("{PATH}/{{room_id}}"), get(serve_own_note))
}

async fn serve_own_note(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    Signed { origin, .. }: Signed,
) -> Result<Json<OriginNote>, MatrixError> {
    let key = server.signing_key().clone();
    let job = move |room: &mut LiveRoom| Ok(room.own_note(&key)?);
    let room = server.room(&room_id)?;
    room.run_for(&origin, Priority::Live, |_| Ok(())).await?;
    room.count_origins().await?;
    room.run_for(&origin, Priority::Bulk, job).await.map(Json)
}
