//! The resident's side of the three stages.

mod membership;
mod statement;
mod template;

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRef, Path, Query, State};
use axum::http::StatusCode;
use axum::routing::{get, post, put};
use axum::{Json, Router};
use roomstate_certificate::chunk::Range;
use roomstate_certificate::steps::Anchor;
use roomstate_certificate::{At, Freshness, Kind};
use roomstate_event::{EventId, Pdu, RoomId, ServerName};
use roomstate_federation::{Client, KeyName, Keyring, MatrixError, Signed, Unchecked, now_ms};
use roomstate_protocol::Timers;
use roomstate_protocol::join::{MAX_RESIDENTS, Welcome, first_entries};
use serde::Deserialize;
use tokio::sync::Semaphore;

pub use self::membership::{Change, MatrixRelay, require_user_of, take_membership};
pub use self::template::{TemplateRequest, lets_strangers_join, offer_template, unhashed};
use super::history::SIGNERS_PAGE_BYTES;
use crate::directory::Directory;
use crate::proving::{Proving, Reader};
use crate::restricted;
use crate::rooms::Rooms;
use crate::sync::Syncing;
use crate::witness::Witness;
use crate::{JobError, LiveRoom, Priority, Replicas, errors};

/// Chunks of state that may be waiting to be made, for all newcomers together.
const MAX_UPLOADS: usize = 32;

/// The parts of the server that answer newcomers.
pub struct Resident {
    /// Finds the room that a request names.
    pub directory: Directory,
    /// The rooms that the server holds.
    pub rooms: Rooms,
    /// Has the server's signing key.
    pub client: Client,
    /// Knows the room's other residents.
    pub sync: Syncing,
    /// Save copies of a join before it is welcomed.
    pub replicas: Replicas,
    /// Signs statements.
    pub witness: Witness,
    /// Streams histories.
    pub proving: Proving,
    /// Passes joins on to the servers that speak only Matrix.
    pub relay: Arc<dyn MatrixRelay>,
}

/// The state of the routes.
#[derive(Clone)]
struct Serving {
    resident: Arc<Resident>,
    uploads: Arc<Semaphore>,
}

impl FromRef<Serving> for Arc<Resident> {
    fn from_ref(serving: &Serving) -> Self {
        serving.resident.clone()
    }
}

impl FromRef<Serving> for Keyring {
    fn from_ref(serving: &Serving) -> Self {
        serving.resident.rooms.context().keys.keyring().clone()
    }
}

impl Resident {
    /// The endpoints that a newcomer asks, of its contacts and of its witnesses.
    pub fn into_routes<S>(self) -> Router<S> {
        let uploads = Arc::new(Semaphore::new(MAX_UPLOADS));
        Router::new()
            .route("/_roomstate/v1/rooms/{room_id}/join", put(serve_join))
            .route("/_roomstate/v1/rooms/{room_id}/statement", post(statement::serve))
            .route("/_roomstate/v1/rooms/{room_id}/join_proof", post(statement::serve_join_proof))
            .route("/_roomstate/v1/rooms/{room_id}/signers", get(serve_signers))
            .route("/_roomstate/v1/rooms/{room_id}/state/{event_id}/history", get(serve_history))
            .route("/_roomstate/v1/rooms/{room_id}/state/{event_id}/chunk", get(serve_chunk))
            .with_state(Serving { resident: Arc::new(self), uploads })
    }
}

/// Takes a signed join, and answers with a welcome. Sending the same join again is harmless, and
/// gets the same answer. The event's signature stands for the request's: whoever else has the event
/// has also seen all that the answer shows, but for the residents. Those may have come since, so for
/// an old join they are named only if the request's own signature holds.
async fn serve_join(
    State(resident): State<Arc<Resident>>,
    Path(room_id): Path<RoomId>,
    request: Unchecked,
) -> Result<Vec<u8>, MatrixError> {
    let Unchecked { origin, key_id, body, address, .. } = &request;
    if let Some(referral) = resident.directory.referral(&room_id) {
        return Err(referral.into());
    }
    let room = resident.directory.room(&room_id)?;
    let join = Pdu::parse(body, room.version()).map_err(MatrixError::bad_json)?;
    // A server that has changed its key since still offers the same join.
    if !join.signatures().any(|it| (it.server, it.key_id) == (origin, key_id))
        && !request.is_signed()
    {
        return Err(MatrixError::forbidden(
            "neither the join nor the request is signed with the request's key",
        ));
    }
    if room.summary().has_assumptions {
        // No welcome could be made, so the join must not be taken.
        let cited = [join.prev_events(), join.auth_events()].concat();
        let check = move |room: &mut LiveRoom| room.require_sealed(&cited).map_err(JobError::from);
        room.run_as(address.sender(origin), Priority::Join, check).await?;
    }
    let join =
        restricted::countersign((&resident.directory, resident.client.signing_key()), &room, join)
            .await?;
    let age = Duration::from_millis(now_ms().abs_diff(join.origin_server_ts()));
    let count = if age < Timers::DEFAULT.admission.new_join || request.is_signed() {
        MAX_RESIDENTS
    } else {
        0
    };
    let residents = resident.sync.room(&room).residents(count);
    let (prover, create) = (resident.clone(), room.create().to_json());
    let welcome =
        move |room: &mut LiveRoom, join: &Pdu| welcome(room, &prover, join, create, residents);
    let welcome = take_membership(
        (&room, resident.relay.clone()),
        address.sender(origin),
        (Change::Join, &join),
        welcome,
    )
    .await?;
    resident.replicas.save_copies_with_past(&join).await?;
    Ok(welcome.to_bytes())
}

/// Builds the welcome for a saved join. It walks no auth chain and reads no state but a few paths
/// of the tries.
fn welcome(
    room: &mut LiveRoom,
    resident: &Resident,
    join: &Pdu,
    create: String,
    residents: Vec<ServerName>,
) -> Result<Welcome, JobError> {
    let (key, at) = (resident.client.signing_key(), At::Event(join.id()));
    let statement = room.statement(&At::heads(join.prev_events().iter().copied()))?;
    let anchor = Anchor { claim: statement.claim.clone(), signatures: Vec::new() };
    let certificate = room.prove_steps(
        Kind::Witnesses,
        &at,
        vec![anchor],
        &resident.rooms.context().keys.keyring().event_keys(),
        key,
    )?;
    let (state, mut entries) = (room.state_at(&at)?, <[Vec<u8>; 4]>::default());
    for (proof, (event_type, state_key)) in entries.iter_mut().zip(first_entries(join.sender())) {
        *proof = room.prove_entry(state, event_type, state_key)?;
    }
    let has_policy = crate::policy::RoomPolicy::of_present(room)?.is_some();
    Ok(Welcome {
        certificate,
        statement: resident.witness.sign(statement, Freshness::UNKNOWN),
        entries,
        create: if has_policy { crate::policy_server::with_hint(&create) } else { create },
        residents,
    })
}

#[derive(Deserialize)]
struct SignersQuery {
    /// How many names to pass over.
    #[serde(default)]
    from: usize,
}

/// A page of the names of the keys that a `history` certificate may need. The keys themselves must
/// come from their servers or from the verifier's notaries. The page after the last is empty.
async fn serve_signers(
    State(resident): State<Arc<Resident>>,
    Path(room_id): Path<RoomId>,
    Query(SignersQuery { from }): Query<SignersQuery>,
    request: Signed,
) -> Result<Json<Vec<KeyName>>, MatrixError> {
    let keys = resident.rooms.context().keys.snapshot();
    let list = move |room: &mut LiveRoom| {
        let signers = keys.iter().filter(|(server, ..)| room.has_heard_of(server));
        let mut signers = Vec::from_iter(signers.map(|(server, key_id, _)| (server, key_id)));
        signers.sort_unstable();
        signers.dedup();
        let mut bytes = 0;
        let page = signers.into_iter().skip(from).take_while(|(server, key_id)| {
            // JSON takes six bytes at most for one.
            let is_full = bytes > SIGNERS_PAGE_BYTES / 2;
            bytes += 6 * (server.len() + key_id.len()) + 8;
            !is_full
        });
        Ok(Json(page.map(|(server, key_id)| (server.into(), key_id.into())).collect()))
    };
    resident.directory.room(&room_id)?.run_for(&request.origin, Priority::Bulk, list).await
}

async fn serve_history(
    State(resident): State<Arc<Resident>>,
    Path((room_id, id)): Path<(RoomId, EventId)>,
    request: Signed,
) -> Result<Body, MatrixError> {
    let room = resident.directory.room(&room_id)?;
    room.run_for(&request.origin, Priority::Live, |room| room.require_serving()).await?;
    let reader = Reader::Remote(request.sender());
    Ok(resident.proving.stream_history(&room, At::Event(id), reader).await?)
}

#[derive(Deserialize)]
struct ChunkQuery {
    range: String,
}

async fn serve_chunk(
    State(Serving { resident, uploads }): State<Serving>,
    Path((room_id, id)): Path<(RoomId, EventId)>,
    Query(query): Query<ChunkQuery>,
    request: Signed,
) -> Result<Vec<u8>, MatrixError> {
    let range: Range = query.range.parse().map_err(MatrixError::invalid_param)?;
    let _turn = uploads.try_acquire().map_err(|_| errors::overloaded("too many transfers"))?;
    let (room, reader) = (resident.directory.room(&room_id)?, request.origin.clone());
    let find_state = move |room: &mut LiveRoom| {
        room.present().require_full_access(&reader)?;
        // The newcomer keeps these entries, and no feed brings it a redaction from before its join.
        if room.unjudged_redaction().is_some() {
            room.require_serving()?;
        }
        room.state_before(&id).map_err(|_| room.unknown_event())
    };
    let chunk = resident.proving.chunk((&room, request.sender()), range, find_state).await?;
    chunk.ok_or_else(|| {
        let message = "ask for that range in halves";
        MatrixError::new(StatusCode::PAYLOAD_TOO_LARGE, "M_TOO_LARGE", message)
    })
}
