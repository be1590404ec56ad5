//! A witness's answer to a newcomer's question.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use roomstate_certificate::{At, JoinProof};
use roomstate_event::{RoomId, ServerName, base64};
use roomstate_federation::{ClientAddress, MatrixError, read_body};
use roomstate_protocol::Timers;
use roomstate_protocol::witness::{JoinProofResponse, MAX_QUESTION_BYTES, Question, WitnessReply};
use serde::Deserialize;
use tokio::time::timeout;

use super::Resident;
use crate::Priority;

#[derive(Deserialize)]
pub(super) struct StatementQuery {
    /// A server that has the events.
    via: Option<ServerName>,
}

pub(super) async fn serve(
    State(resident): State<Arc<Resident>>,
    Path(room_id): Path<RoomId>,
    Query(query): Query<StatementQuery>,
    asker: Option<Extension<ClientAddress>>,
    body: Body,
) -> Result<Vec<u8>, MatrixError> {
    Ok(answer(&resident, &room_id, query, asker, body).await?.to_bytes())
}

/// A statement, and what else it takes to check another server's answer to `send_join`.
pub(super) async fn serve_join_proof(
    State(resident): State<Arc<Resident>>,
    Path(room_id): Path<RoomId>,
    Query(query): Query<StatementQuery>,
    asker: Option<Extension<ClientAddress>>,
    body: Body,
) -> Result<Json<JoinProofResponse>, MatrixError> {
    let signed = answer(&resident, &room_id, query, asker, body).await?.signed;
    let at @ At::Heads(_) = signed.statement.claim.at() else {
        return Err(MatrixError::invalid_param("a join proof is about `heads`"));
    };
    // The statement has just made this state ready to read, and the asker has paid for that.
    let room = resident.directory.room(&room_id)?;
    let members = room.run(Priority::Join, move |room| Ok(room.members_hash(&at)?)).await?;
    Ok(Json(JoinProofResponse { proof: base64::encode(JoinProof { members, signed }.to_bytes()) }))
}

/// Answers a question to this witness. The asker's signature is not checked: finding a newcomer's
/// key would cost round trips, and the answer is only hashes about events whose IDs it already has.
async fn answer(
    resident: &Resident,
    room_id: &RoomId,
    query: StatementQuery,
    asker: Option<Extension<ClientAddress>>,
    body: Body,
) -> Result<WitnessReply, MatrixError> {
    let body = read_body(body, MAX_QUESTION_BYTES).await?;
    let question: Question = serde_json::from_slice(&body).map_err(MatrixError::bad_json)?;
    let room = resident.directory.room(room_id)?;
    let asker = asker.map_or(ClientAddress(None), |Extension(address)| address);
    let mut answering = std::pin::pin!(resident.witness.answer(&room, question, asker));
    if let Ok(reply) = timeout(Timers::DEFAULT.witness.witness_pull, &mut answering).await {
        return Ok(reply?);
    }
    // Whoever is in the room can have us compare forward extremities with it anyway.
    if let Some(via) = query.via
        && room.require_full_access(&via).await.is_ok()
    {
        resident.sync.room(&room).heard_from(&via, true);
    }
    Ok(answering.await?)
}
