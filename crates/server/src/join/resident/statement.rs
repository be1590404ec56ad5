//! A witness's answer to a newcomer's question.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use roomstate_federation::{ClientAddress, MatrixError, read_body};
use roomstate_protocol::Timers;
use roomstate_protocol::witness::{MAX_QUESTION_BYTES, Question};
use serde::Deserialize;
use tokio::time::timeout;

use super::Resident;
use crate::Priority;

#[derive(Deserialize)]
pub(super) struct Hint {
    /// A server that has the events.
    via: Option<String>,
}

/// The asker's signature is not checked: finding a newcomer's key would cost round trips, and the
/// answer is only hashes about events whose IDs it already has.
pub(super) async fn serve(
    State(resident): State<Arc<Resident>>,
    Path(room_id): Path<String>,
    Query(hint): Query<Hint>,
    asker: Option<Extension<ClientAddress>>,
    body: Body,
) -> Result<Vec<u8>, MatrixError> {
    let body = read_body(body, MAX_QUESTION_BYTES).await?;
    let question: Question = serde_json::from_slice(&body).map_err(MatrixError::bad_json)?;
    let room = resident.directory.room(&room_id)?;
    let asker = asker.map_or(ClientAddress(None), |Extension(address)| address);
    let mut answering = std::pin::pin!(resident.witness.answer(&room, question.into(), asker));
    if let Ok(reply) = timeout(Timers::DEFAULT.witness_pull, &mut answering).await {
        return Ok(reply?.to_bytes());
    }
    // Whoever is in the room can have us compare forward extremities with it anyway.
    if let Some(via) = hint.via
        && room.run_for(&via, Priority::Live, |_| Ok(())).await.is_ok()
    {
        resident.sync.room(&room).heard_from(&via, true);
    }
    Ok(answering.await?.to_bytes())
}
