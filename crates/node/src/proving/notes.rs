//! Origin notes, each of which spares a verifier of `history` all of one server's signatures.
//!
//! A note says only "these events are mine", so this server's own is worked out from the room and
//! is never stored: a server that has got its events back from its replicas has its note back too.
//! Other servers' notes are fetched from them when somebody asks for a history, and kept.

use std::collections::HashMap;
use std::io;

use axum::extract::{FromRef, Path, State};
use axum::routing::get;
use axum::{Json, Router};
use roomstate_certificate::{OriginNote, Signature};
use roomstate_event::codec::{DecodeError, Reader, Write};
use roomstate_event::{EventId, Keys, RoomId, ServerName, SigningKey, server_of};
use roomstate_federation::{Client, ClientError, Keyring, Lane, MatrixError, Signed, escape, now};
use roomstate_protocol::{Time, Timers};
use roomstate_room::{Log, Position, Room};
use roomstate_store::Database;
use roomstate_store::tables::SIGNED_NOTES;

use crate::keys::RoomKeys;
use crate::rooms::Rooms;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

const PATH: &str = "/_roomstate/v1/note";
/// A note is worth a request once it would save this many signatures.
const WORTHWHILE_EVENTS: usize = 32;
const NOTES_PER_GATHERING: usize = 32;
/// A note can be a little ahead of this server. It cannot make it store much else.
const MAX_EVENTS_AHEAD: usize = 1024;
const COUNTED_AT_ONCE: usize = 8192;
const CHECKED_AT_ONCE: usize = 128;
const MAX_NOTE_BYTES: usize = 32 << 20;

/// Signs this server's notes, and fetches those of others. Cheap to clone.
#[derive(Clone)]
pub(super) struct Notes {
    rooms: Rooms,
    client: Client,
    keyring: Keyring,
}

/// Who made a room's events. It is brought up to date when it is read.
#[derive(Default)]
struct Origins {
    counted: Position,
    by_server: HashMap<ServerName, Origin>,
    own_positions: Vec<u32>,
    gathered_at: Option<Time>,
}

#[derive(Default)]
struct Origin {
    events: usize,
    /// How many it had made when it was last asked for its note, whatever came of that.
    events_when_asked: usize,
}

impl Notes {
    pub fn new(rooms: Rooms, client: Client, keyring: Keyring) -> Self {
        Self { rooms, client, keyring }
    }

    pub fn routes<S>(&self) -> Router<S> {
        let path = format!("{PATH}/{{room_id}}");
        Router::new().route(&path, get(serve_own_note)).with_state(self.clone())
    }

    /// Every note that the room holds, and this server's own.
    pub fn all(&self, room: &mut LiveRoom, keys: &RoomKeys) -> Result<Vec<OriginNote>, JobError> {
        let mut stored = Vec::new();
        room.log_mut().each(SIGNED_NOTES, |_, bytes| stored.push(bytes.to_vec()))?;
        // A new key of ours counts for nothing in the room until its notaries have signed it.
        let own = self.own(room).ok().filter(|_| keys.is_own_key_certified());
        Ok(own.into_iter().chain(stored.iter().filter_map(|it| unpack(room, it).ok())).collect())
    }

    /// Gets ready for notes, a little at a time. The first count in a large room takes seconds.
    pub async fn count_origins(&self, room: &RoomHandle) -> Result<(), JobError> {
        loop {
            let key = self.client.signing_key().clone();
            let count = move |room: &mut LiveRoom| {
                let (origins, room) = room.slot::<Origins>();
                origins.count(room, &key, (COUNTED_AT_ONCE, CHECKED_AT_ONCE))
            };
            if room.run(Priority::Bulk, count).await? {
                return Ok(());
            }
        }
    }

    /// Fetches a few notes, one at a time, for the sake of later certificates.
    pub async fn gather(self, room: RoomHandle) {
        let choose = |room: &mut LiveRoom| Ok(room.slot::<Origins>().0.worth_asking(now().time));
        for (origin, most_events) in room.run(Priority::Bulk, choose).await.unwrap_or_default() {
            if let Err(error) = self.fetch(&room, &origin, most_events).await {
                tracing::debug!(origin = origin.as_str(), %error, "no note");
            }
        }
    }

    fn own(&self, room: &mut LiveRoom) -> Result<OriginNote, JobError> {
        room.require_serving()?;
        let (key, (origins, room)) = (self.client.signing_key(), room.slot::<Origins>());
        origins.count(room, key, (room.len(), room.len()))?;
        let events = origins
            .own_positions
            .iter()
            .map(|&at| room.id_at(Position::new(at as usize)))
            .collect();
        Ok(OriginNote::new(room.create_id(), events, key))
    }

    async fn fetch(
        &self,
        room: &RoomHandle,
        origin: &ServerName,
        most_events: usize,
    ) -> Result<(), ClientError> {
        let request = self.client.get(origin, format!("{PATH}/{}", escape(room.room_id())));
        let request = request.lane(Lane::Bulk).max_response_bytes(MAX_NOTE_BYTES);
        let note: OriginNote = request.send().await?.json().await?;
        if note.signature.server != *origin || note.events.len() > most_events {
            return Err(ClientError::BadResponse("not a note of its own events".into()));
        }
        self.keyring.obtain_one(origin, &note.signature.key_id).await;
        // Whoever gets the note from us must get its key from us too.
        room.keys().keep_documents_of(origin);
        let keys = room.keys().event_keys();
        let job = move |room: &mut LiveRoom| Ok(keep_note(room, &note, &keys)?);
        Ok(room.run(Priority::Bulk, job).await.map(drop)?)
    }
}

impl FromRef<Notes> for Keyring {
    fn from_ref(notes: &Notes) -> Self {
        notes.keyring.clone()
    }
}

impl Origins {
    /// Counts up to `most` more events, and checks the signatures of up to `most_own` of ours. Says
    /// whether that was all.
    ///
    /// An event in our name is ours only if our present key has signed it. A room's notary can put
    /// any key under our name, and one that we have retired may have been stolen.
    fn count(
        &mut self,
        room: &mut Room<Database>,
        key: &SigningKey,
        (most, mut most_own): (usize, usize),
    ) -> Result<bool, JobError> {
        let (end, mut own_keys) = (room.end().min(self.counted + most), Keys::default());
        own_keys.insert(key.server(), key.key_id(), key.verifying_key());
        while self.counted < end && most_own > 0 {
            let position = self.counted;
            let server = server_of(room.sender_at(position)).unwrap_or_default();
            if server == key.server() {
                let is_ours = room.event_at(position)?.verify_signer(key.server(), &own_keys);
                self.own_positions.extend(is_ours.is_ok().then_some(position.index() as u32));
                most_own -= 1;
            } else if let Some(origin) = self.by_server.get_mut(server) {
                origin.events += 1;
            } else {
                self.by_server.insert(server.into(), Origin { events: 1, events_when_asked: 0 });
            }
            self.counted = position + 1;
        }
        Ok(self.counted == room.end())
    }

    /// The servers whose fresh notes would save the most, each with the longest note to take.
    fn worth_asking(&mut self, now: Time) -> Vec<(ServerName, usize)> {
        if self.gathered_at.is_some_and(|at| now.since(at) < Timers::DEFAULT.answers.note_gathering)
        {
            return Vec::new();
        }
        self.gathered_at = Some(now);
        let mut origins: Vec<_> = self.by_server.iter_mut().collect();
        // A note is fetched whole, so a long one has to have grown by a share of its length.
        origins.retain(|(_, it)| {
            it.events - it.events_when_asked >= WORTHWHILE_EVENTS.max(it.events / 16)
        });
        origins.sort_unstable_by_key(|(_, it)| std::cmp::Reverse(it.events - it.events_when_asked));
        let ask = |(server, origin): (&ServerName, &mut Origin)| {
            origin.events_when_asked = origin.events;
            (server.clone(), origin.events + MAX_EVENTS_AHEAD)
        };
        origins.into_iter().take(NOTES_PER_GATHERING).map(ask).collect()
    }
}

/// Stores a note in place of its origin's last, if its signature holds. Says whether it does.
pub fn keep_note(room: &mut Room<Database>, note: &OriginNote, keys: &Keys) -> io::Result<bool> {
    let holds = note.check(room.create_id(), keys).is_ok();
    if holds {
        let packed = pack(room, note);
        room.log_mut().put(SIGNED_NOTES, note.signature.server.as_bytes(), &packed)?;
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
        out.put_varint(position.map_or(0, |position| position.index() as u64 + 1));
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
            Some(position) if position < room.len() => room.id_at(Position::new(position)),
            Some(_) => return Err(DecodeError("the room has lost an event of this note")),
        });
    }
    Ok(OriginNote { events, signature })
}

async fn serve_own_note(
    State(notes): State<Notes>,
    Path(room_id): Path<RoomId>,
    Signed { origin, .. }: Signed,
) -> Result<Json<OriginNote>, MatrixError> {
    let room = notes.rooms.get(&room_id).ok_or_else(|| JobError::not_found("no such room here"))?;
    room.require_full_access(&origin).await?;
    notes.count_origins(&room).await?;
    Ok(Json(room.run_for(&origin, Priority::Bulk, move |room| notes.own(room)).await?))
}
