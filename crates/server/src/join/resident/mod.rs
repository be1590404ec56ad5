//! The resident's side of the three stages.

mod membership;
mod template;

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::routing::{get, post, put};
use axum::{Json, Router};
use roomstate_certificate::chunk::Range;
use roomstate_certificate::steps::Anchor;
use roomstate_certificate::{At, Freshness, Kind};
use roomstate_event::{EventId, Pdu};
use roomstate_federation::{KeyName, MatrixError, Signed, Unchecked};
use roomstate_protocol::join::{MAX_RESIDENTS, Welcome, first_entries, read_statements};
use serde::Deserialize;

pub(crate) use self::membership::{Change, MatrixRelay, require_user_of, take_membership};
pub(crate) use self::template::{Asker, offer_template, unhashed};
use super::history::SIGNERS_PAGE_BYTES;
use crate::proving::Reader;
use crate::rooms::restricted;
use crate::{AppState, JobError, LiveRoom, Priority, Server, errors};

pub(crate) fn routes() -> Router<AppState> {
    Router::new()
        .route("/_roomstate/v1/rooms/{room_id}/join", put(serve_join))
        .route("/_roomstate/v1/rooms/{room_id}/certificate", post(serve_certificate))
        .route("/_roomstate/v1/rooms/{room_id}/signers", get(serve_signers))
        .route("/_roomstate/v1/rooms/{room_id}/state/{event_id}/history", get(serve_history))
        .route("/_roomstate/v1/rooms/{room_id}/state/{event_id}/chunk", get(serve_chunk))
}

/// Sending the same join again is harmless, and gets the same answer. The event's signature stands
/// for the request's: whoever else has the event has also seen all that the answer shows.
async fn serve_join(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    Unchecked { origin, key_id, body, address }: Unchecked,
) -> Result<Vec<u8>, MatrixError> {
    let room = server.room(&room_id)?;
    let join = Pdu::parse(&body, room.version()).map_err(MatrixError::bad_json)?;
    if !join.signatures().any(|it| (it.server, it.key_id) == (&origin, &key_id)) {
        return Err(MatrixError::forbidden("the join is not signed with the request's key"));
    }
    let join = restricted::countersign((&server.rooms, server.signing_key()), &room, join).await?;
    let residents = server.sync.room(&room).residents(MAX_RESIDENTS);
    let (prover, create) = (server.clone(), room.create().to_json());
    let welcome =
        move |room: &mut LiveRoom, join: &Pdu| welcome(room, &prover, join, create, residents);
    let welcome = take_membership(
        (&room, server.clone()),
        address.sender(&origin),
        (Change::Join, &join),
        welcome,
    )
    .await?;
    server.replicas().save_copies_with_past(&join).await?;
    Ok(welcome.to_bytes())
}

/// It walks no auth chain and reads no state but a few paths of the tries.
fn welcome(
    room: &mut LiveRoom,
    server: &Server,
    join: &Pdu,
    create: String,
    residents: Vec<String>,
) -> Result<Welcome, JobError> {
    let (key, at) = (server.signing_key(), At::Event(join.id()));
    let statement = room.statement(&At::heads(join.prev_events().iter().copied()))?;
    let anchor = Anchor { claim: statement.claim.clone(), signatures: Vec::new() };
    let certificate =
        room.prove_steps(Kind::Witnesses, &at, vec![anchor], &server.keyring().keys(), key)?;
    let (state, mut entries) = (room.state_at(&at)?, <[Vec<u8>; 4]>::default());
    for (proof, (event_type, state_key)) in entries.iter_mut().zip(first_entries(join.sender())) {
        *proof = room.prove_entry(state, event_type, state_key)?;
    }
    Ok(Welcome {
        certificate,
        statement: server.witnessing.sign(statement, Freshness::UNKNOWN),
        entries,
        create,
        residents,
    })
}

/// Staples the statements that a newcomer has gathered to a certificate, if we say the same.
async fn serve_certificate(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    request: Signed,
) -> Result<Vec<u8>, MatrixError> {
    let statements = read_statements(&request.body).map_err(MatrixError::invalid_param)?;
    let first = statements.first().ok_or_else(|| MatrixError::invalid_param("no statement"))?;
    let (room, at) = (server.room(&room_id)?, first.statement.claim.at());
    room.run_for(&request.origin, Priority::Live, |_| Ok(())).await?;
    let ours = server.witnessing.observe(&room, at.clone()).await?.statement;
    if statements.iter().any(|signed| signed.statement != ours) {
        return Err(MatrixError::invalid_param("those statements are wrong"));
    }
    let signatures = statements.into_iter().map(|signed| signed.signature).collect();
    let (anchors, keys) = (vec![Anchor { claim: ours.claim, signatures }], server.keys_snapshot());
    let prove = move |room: &mut LiveRoom| {
        Ok(room.prove_steps(Kind::Witnesses, &at, anchors, &keys, server.signing_key())?)
    };
    Ok(room.run(Priority::Live, prove).await?)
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
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    Query(SignersQuery { from }): Query<SignersQuery>,
    request: Signed,
) -> Result<Json<Vec<KeyName>>, MatrixError> {
    let keys = server.keys_snapshot();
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
    server.room(&room_id)?.run_for(&request.origin, Priority::Bulk, list).await
}

async fn serve_history(
    State(server): State<Arc<Server>>,
    Path((room_id, id)): Path<(String, EventId)>,
    request: Signed,
) -> Result<Body, MatrixError> {
    let room = server.room(&room_id)?;
    room.run_for(&request.origin, Priority::Live, |room| room.require_caught_up()).await?;
    let reader = Reader::Remote(request.origin.as_str().into());
    Ok(server.proving.stream_history(&room, At::Event(id), reader).await?)
}

#[derive(Deserialize)]
struct ChunkQuery {
    range: String,
}

async fn serve_chunk(
    State(server): State<Arc<Server>>,
    Path((room_id, id)): Path<(String, EventId)>,
    Query(query): Query<ChunkQuery>,
    request: Signed,
) -> Result<Vec<u8>, MatrixError> {
    let range: Range = query.range.parse().map_err(MatrixError::invalid_param)?;
    let _turn =
        server.joins.uploads.try_acquire().map_err(|_| errors::overloaded("too many transfers"))?;
    let read = move |room: &mut LiveRoom| {
        let state = room.state_before(&id).map_err(|_| room.unknown_event())?;
        let too_large = || {
            MatrixError::new(
                StatusCode::PAYLOAD_TOO_LARGE,
                "M_TOO_LARGE",
                "ask for that range in halves",
            )
        };
        Ok(room.chunk(state, range)?.ok_or_else(too_large)?)
    };
    server.room(&room_id)?.run_for(&request.origin, Priority::Bulk, read).await
}
