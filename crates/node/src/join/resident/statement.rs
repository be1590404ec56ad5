//! A witness's answer to a newcomer's question.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use roomstate_certificate::{At, JoinProof};
use roomstate_event::{RoomId, ServerName, base64};
use roomstate_federation::{ClientAddress, MatrixError, read_body};
use roomstate_protocol::Timers;
use roomstate_protocol::witness::{
    AttestationResponse, JoinProofResponse, MAX_QUESTION_BYTES, Question,
};
use serde::Deserialize;
use tokio::time::timeout;

use super::Resident;
use crate::rooms::require_not_left_behind;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

const MAX_DOUBTED: usize = 10_000;

#[derive(Deserialize)]
pub(super) struct StatementQuery {
    /// A server that has the events.
    via: Option<ServerName>,
    /// Whether an attestation will do for a join proof.
    #[serde(default)]
    assumed: bool,
    /// Whether a join proof is to list the rejections that Synapse may not share.
    #[serde(default)]
    doubted: bool,
}

/// A question to this witness. The asker's signature is not checked: finding a newcomer's key would
/// cost round trips, and the answer is only hashes about events whose IDs it already has.
struct Asked {
    room: RoomHandle,
    question: Question,
    asker: ClientAddress,
}

pub(super) async fn serve(
    State(resident): State<Arc<Resident>>,
    Path(room_id): Path<RoomId>,
    Query(query): Query<StatementQuery>,
    asker: Option<Extension<ClientAddress>>,
    body: Body,
) -> Result<Vec<u8>, MatrixError> {
    let Asked { room, question, asker } = read(&resident, &room_id, asker, body).await?;
    let answering = resident.witness.answer(&room, question, asker);
    Ok(pulling_if_slow(&resident, &room, &query, answering).await?.to_bytes())
}

/// A statement or an attestation, and what else it takes to check another server's answer to `send_join`.
pub(super) async fn serve_join_proof(
    State(resident): State<Arc<Resident>>,
    Path(room_id): Path<RoomId>,
    Query(query): Query<StatementQuery>,
    asker: Option<Extension<ClientAddress>>,
    body: Body,
) -> Result<Response, MatrixError> {
    let Asked { room, question, asker } = read(&resident, &room_id, asker, body).await?;
    let at @ At::Heads(_) = At::from(question.clone()) else {
        return Err(MatrixError::invalid_param("a join proof is about `heads`"));
    };
    if query.assumed {
        // A homeserver must be able to tell a witness that is behind from one that will stay so.
        room.run(Priority::Join, require_not_left_behind).await?;
        let attesting = resident.witness.attest(&room, at.events().into(), asker);
        if let Some(signed) = pulling_if_slow(&resident, &room, &query, attesting).await? {
            let attestation = base64::encode(signed.to_bytes());
            return Ok(Json(AttestationResponse { attestation }).into_response());
        }
    }
    let answering = resident.witness.answer(&room, question, asker);
    let signed = pulling_if_slow(&resident, &room, &query, answering).await?.signed;
    // The statement has just made this state ready to read, and the asker has paid for that.
    let members = room.run(Priority::Join, move |room| Ok(room.members_hash(&at)?)).await?;
    let proof = base64::encode(JoinProof { members, signed }.to_bytes());
    let list = |room: &mut LiveRoom| Ok(room.doubted_rejections(MAX_DOUBTED));
    let doubted = match (query.doubted, asker.0) {
        (false, _) => Vec::new(),
        (true, None) => room.run(Priority::Join, list).await?,
        (true, Some(it)) => {
            room.run_as(asker.sender(&it.to_string()), Priority::Join, list).await?
        }
    };
    Ok(Json(JoinProofResponse { proof, doubted }).into_response())
}

async fn read(
    resident: &Resident,
    room_id: &RoomId,
    asker: Option<Extension<ClientAddress>>,
    body: Body,
) -> Result<Asked, MatrixError> {
    let body = read_body(body, MAX_QUESTION_BYTES).await?;
    Ok(Asked {
        question: serde_json::from_slice(&body).map_err(MatrixError::bad_json)?,
        room: resident.directory.room(room_id)?,
        asker: asker.map_or(ClientAddress(None), |Extension(address)| address),
    })
}

/// Waits for an answer. If that is slow, the events may be missing, and are pulled from `via`.
async fn pulling_if_slow<T>(
    resident: &Resident,
    room: &RoomHandle,
    StatementQuery { via, .. }: &StatementQuery,
    answering: impl Future<Output = Result<T, JobError>>,
) -> Result<T, JobError> {
    let mut answering = std::pin::pin!(answering);
    if let Ok(reply) = timeout(Timers::DEFAULT.witness.witness_pull, &mut answering).await {
        return reply;
    }
    // Whoever is in the room can have us compare forward extremities with it anyway.
    if let Some(via) = via
        && room.require_full_access(via).await.is_ok()
    {
        resident.sync.room(room).heard_from(via, true);
    }
    answering.await
}
