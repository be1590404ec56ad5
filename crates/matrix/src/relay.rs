//! Joins, knocks and leaves that come to a member.
//!
//! A Matrix server answers an invite through the inviter's server, and knows no referrals. So a
//! member hands such a request to a resident, which answers it as if it had been asked itself.

use axum::body::Body;
use axum::extract::{FromRef, Path, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures::stream;
use roomstate_event::RoomId;
use roomstate_federation::{Keyring, MatrixError, Relay};
use roomstate_node::Priority;
use roomstate_node::member::Member;

use super::Matrix;

/// The layer in front of every `make_…` and `send_…` endpoint.
pub(super) async fn through_members(
    State(matrix): State<Matrix>,
    Path((room_id, _)): Path<(RoomId, String)>,
    request: Request,
    next: Next,
) -> Result<Response, MatrixError> {
    let keyring = Keyring::from_ref(&matrix);
    if Relay::has_brought(&request) {
        // The answer shows the room's state, so only a server that may read it can be a relay.
        let (member, request) = Relay::open(request, &keyring).await?;
        matrix.room(&room_id)?.run_for(&member, Priority::Join, |_| Ok(())).await?;
        return Ok(next.run(request).await);
    }
    let Some(member) = matrix.members.taking_part(&room_id) else {
        return Ok(next.run(request).await);
    };
    let wants_template = request.uri().path().contains("/make_join/");
    match Relay::of(request, &keyring).await? {
        relay if relay.is_roomstate && wants_template => {
            if !member.is_public() {
                member.pass_on(&relay).await?;
            }
            Err(member.referral().into())
        }
        relay => pass_on(&member, &relay).await,
    }
}

/// Passes a request on to a resident. The answer is streamed, because the answer to a join can be
/// the room's whole state.
async fn pass_on(member: &Member, relay: &Relay) -> Result<Response, MatrixError> {
    let chunks = stream::try_unfold(member.pass_on(relay).await?, |mut response| async {
        response.chunk().await.map(|chunk| Some((chunk?, response)))
    });
    Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(chunks)).into_response())
}
