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
use roomstate_event::{Pdu, RoomId};
use roomstate_federation::{Keyring, MatrixError, Relay};
use roomstate_node::join::resident::require_user_of;
use roomstate_node::member::Member;
use roomstate_node::{Priority, restricted};

use super::Matrix;

/// The layer in front of every `make_…` and `send_…` endpoint.
pub(super) async fn through_members(
    State(matrix): State<Matrix>,
    Path((room_id, user_or_event)): Path<(RoomId, String)>,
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
        mut relay if wants_template => {
            if !member.is_public() && vouch(&matrix, &member, &relay, &user_or_event).await.is_ok()
            {
                relay.vouch(None);
            }
            pass_on(&member, &relay).await
        }
        mut relay => {
            countersign(&matrix, &member, &mut relay).await?;
            pass_on(&member, &relay).await
        }
    }
}

/// Signs a join of a restricted room that names one of our users as its authoriser, or refuses it.
async fn countersign(
    matrix: &Matrix,
    member: &Member,
    relay: &mut Relay,
) -> Result<(), MatrixError> {
    let event =
        relay.body().and_then(|it| Pdu::parse(it.as_bytes(), member.create().version()).ok());
    let Some(join) = event.filter(|it| restricted::asks_to_vouch(it, matrix.name())) else {
        return Ok(());
    };
    // The signature would count in any room, and the conditions are those of this one.
    if join.room_id() != member.create().room_id() || join.state_key() != Some(join.sender()) {
        return Err(MatrixError::bad_json("that is not a join of this room"));
    }
    vouch(matrix, member, relay, join.sender()).await?;
    let key = matrix.signing_key();
    relay.vouch(Some((key.key_id(), key.sign(&join.signed_bytes()))));
    Ok(())
}

async fn vouch(
    matrix: &Matrix,
    member: &Member,
    relay: &Relay,
    user: &str,
) -> Result<(), MatrixError> {
    // Only the user's own server may learn which rooms the user is in.
    require_user_of(&relay.sender.name, user)?;
    member.charge_for(relay)?;
    Ok(restricted::vouch_as_member(&matrix.directory, member, user).await?)
}

/// Passes a request on to a resident. The answer is streamed, because the answer to a join can be
/// the room's whole state.
async fn pass_on(member: &Member, relay: &Relay) -> Result<Response, MatrixError> {
    let chunks = stream::try_unfold(member.pass_on(relay).await?, |mut response| async {
        response.chunk().await.map(|chunk| Some((chunk?, response)))
    });
    Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(chunks)).into_response())
}
