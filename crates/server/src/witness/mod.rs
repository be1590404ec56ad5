//! Being a witness, asking witnesses, and pursuing those who sign what is wrong.

mod client;
mod convictions;
mod disputes;
mod signing;

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::routing::post;
use axum::{Extension, Router};
use roomstate_certificate::steps::Anchor;
use roomstate_certificate::{At, Policy};
use roomstate_federation::{ClientAddress, MatrixError, read_body};
use roomstate_protocol::Timers;
use roomstate_protocol::witness::{MAX_QUESTION_BYTES, Question};
use serde::Deserialize;
use tokio::time::timeout;

pub use self::client::{Inquiry, WitnessClient};
pub use self::convictions::Convictions;
pub use self::disputes::Disputes;
pub use self::signing::{Observation, Witness};
use crate::{AppState, Priority, RoomHandle, Server};

#[derive(Deserialize)]
struct Hint {
    /// A server that has the events.
    via: Option<String>,
}

pub(crate) fn routes() -> Router<AppState> {
    Router::new().route("/_roomstate/v1/rooms/{room_id}/statement", post(serve_statement))
}

/// The asker's signature is not checked: finding a newcomer's key would cost round trips, and the
/// answer is only hashes about events whose IDs it already has.
async fn serve_statement(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    Query(hint): Query<Hint>,
    asker: Option<Extension<ClientAddress>>,
    body: Body,
) -> Result<Vec<u8>, MatrixError> {
    let body = read_body(body, MAX_QUESTION_BYTES).await?;
    let question: Question = serde_json::from_slice(&body).map_err(MatrixError::bad_json)?;
    let room = server.room(&room_id)?;
    let asker = asker.map_or(ClientAddress(None), |Extension(address)| address);
    let mut answering = std::pin::pin!(server.witnessing.answer(&room, question.into(), asker));
    if let Ok(reply) = timeout(Timers::DEFAULT.witness_pull, &mut answering).await {
        return Ok(reply?.to_bytes());
    }
    // Whoever is in the room can have us compare forward extremities with it anyway.
    if let Some(via) = hint.via
        && room.run_for(&via, Priority::Live, |_| Ok(())).await.is_ok()
    {
        server.sync.room(&room).heard_from(&via, true);
    }
    Ok(answering.await?.to_bytes())
}

/// Our own statement about `at`, with the signatures of enough of our witnesses, if they answer
/// promptly. A witness that says otherwise is pursued.
pub(crate) async fn vouched_anchor(
    (client, disputes): (&WitnessClient, &Disputes),
    policy: &Policy,
    room: &RoomHandle,
    at: &At,
) -> Option<Anchor> {
    let asked = at.clone();
    let ours = room.run(Priority::Live, move |room| Ok(room.statement(&asked)?)).await.ok()?;
    let (via, timeout) = (client.own_name(), Timers::DEFAULT.vouching);
    let inquiry = Inquiry { room_id: room.room_id(), at, via, timeout };
    let (agreeing, others) = client.until_upheld(policy, inquiry, |it| *it == ours).await;
    others.into_iter().for_each(|reply| disputes.pursue(room, reply.signed));
    let signatures = agreeing?.into_iter().map(|reply| reply.signed.signature).collect();
    Some(Anchor { claim: ours.claim, signatures })
}
