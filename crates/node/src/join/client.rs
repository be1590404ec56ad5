//! A joining server's requests to a resident.

use axum::http::StatusCode;
use roomstate_certificate::{Invalid, Signed};
use roomstate_event::{EventId, Pdu, RoomId, RoomVersion, ServerName};
use roomstate_federation::{
    Client, ClientError, Keyring, Lane, MatrixError, Request, Response, escape,
};
use roomstate_protocol::Timers;
use roomstate_protocol::join::{
    Failure, MAX_TEMPLATE_BYTES, MAX_WELCOME_BYTES, Referral, Refusal, TemplateQuery,
    TemplateResponse, Welcome,
};

use crate::errors::{HAS_LEFT, MISSING};
use crate::keys::{RoomKeys, Unverified};
use crate::room_path;

/// Sends `make_join`, `make_knock` or `make_leave`, by the name of the `membership`.
pub async fn ask_for_template(
    client: &Client,
    resident: &ServerName,
    (membership, room_id, user): (&str, &RoomId, &str),
    query: &TemplateQuery,
) -> Result<TemplateResponse, ClientError> {
    let (room_id, user) = (escape(room_id), escape(user));
    let versions = RoomVersion::ALL.map(|version| format!("ver={version}")).join("&");
    let mut path = format!("/_matrix/federation/v1/make_{membership}/{room_id}/{user}?{versions}");
    path.extend(query.to_pairs().iter().map(|(name, value)| format!("&{name}={}", escape(value))));
    let request =
        client.get(resident, path).lane(Lane::Join).timeout(Timers::DEFAULT.join.join_request);
    let request = request.max_response_bytes(MAX_TEMPLATE_BYTES);
    request.send_patiently(Timers::DEFAULT.matrix.slowest_answer).await?.json().await
}

/// What a template cites.
#[derive(serde::Deserialize)]
pub(super) struct Cited {
    pub prev_events: Vec<EventId>,
    pub auth_events: Vec<EventId>,
}

/// What a server would build the leave of a join's user on. That leave is never signed.
pub(super) async fn cited_by_leave(
    client: &Client,
    server: &ServerName,
    join: &Pdu,
) -> Result<Cited, ClientError> {
    let (subject, query) =
        (("leave", &join.room_id().into(), join.sender()), TemplateQuery::default());
    let template = ask_for_template(client, server, subject, &query).await?;
    serde_json::from_str(template.event.get())
        .map_err(|it| ClientError::BadResponse(it.to_string()))
}

/// Hands a signed join to a resident. Nothing in the welcome has been checked.
pub(crate) async fn send_join(
    client: &Client,
    resident: &str,
    join: &Pdu,
) -> Result<Welcome, Failure> {
    welcome_in(join_request(client, resident, join).send().await).await
}

/// Like [`send_join`], for a room whose keys we know. If the resident cannot have our key signed,
/// as when it is cut off from the room's notaries, we ask them ourselves and try once more with
/// their signature.
pub(super) async fn send_join_certifying(
    client: &Client,
    resident: &str,
    join: &Pdu,
    room_keys: impl FnOnce() -> Option<RoomKeys>,
) -> Result<Welcome, Failure> {
    let mut response = join_request(client, resident, join).send().await;
    if matches!(&response, Err(ClientError::Refused(error)) if error.has(Unverified::UNSIGNED_KEY))
        && let Some(keys) = room_keys()
        && keys.certify_own_key().await.is_ok()
        && let Some(document) = keys.latest_document_of(join.origin())
    {
        response = join_request(client, resident, join).staple(&document).send().await;
    }
    welcome_in(response).await
}

/// Checks that the statement in a welcome is signed by the resident that has sent it.
pub(super) async fn check_signer(
    keyring: &Keyring,
    sender: &str,
    signed: &Signed,
) -> Result<(), Failure> {
    if signed.signature.server != sender {
        return Err(Failure::Invalid("its statement is another server's".into()));
    }
    let key = keyring.obtain_one(sender, &signed.signature.key_id).await;
    key.ok_or_else(|| Failure::UnknownKey(sender.into()))?;
    Ok(signed.check(&keyring.keys()).map_err(Invalid::from)?)
}

fn join_request(client: &Client, resident: &str, join: &Pdu) -> Request {
    let path = room_path(join.room_id(), "join");
    let request = client.put(resident, path).lane(Lane::Join).bytes(join.to_json());
    request.timeout(Timers::DEFAULT.join.join_request).max_response_bytes(MAX_WELCOME_BYTES)
}

async fn welcome_in(response: Result<Response, ClientError>) -> Result<Welcome, Failure> {
    Ok(Welcome::from_bytes(&response.map_err(failure)?.bytes().await.map_err(failure)?)?)
}

/// What a failed request means for a join.
pub(crate) fn failure(error: ClientError) -> Failure {
    match error {
        ClientError::Unreachable(reason) => Failure::Unreachable(reason),
        ClientError::TimedOut => Failure::TimedOut,
        ClientError::Refused(error) => refusal(error),
        ClientError::BadResponse(reason) => Failure::Invalid(reason),
        never_sent => Failure::Refused(Refusal {
            status: StatusCode::BAD_GATEWAY.as_u16(),
            errcode: "M_UNKNOWN".into(),
            message: never_sent.to_string(),
        }),
    }
}

fn refusal(error: MatrixError) -> Failure {
    match (error.retry_after(), error.fields::<Referral>()) {
        (Some(_), _) if error.has(MISSING) => Failure::LacksParents(error.to_string()),
        (Some(hint), _) => Failure::Busy(error.to_string(), hint),
        (None, _) if error.has(HAS_LEFT) => Failure::HasLeft,
        (None, _) if error.field("status").is_some_and(|it| it == "assumed") => Failure::BeyondGap,
        (None, Some(referral)) => Failure::Referred(referral),
        // A server that has failed may have done so after saving the join.
        (None, None) if error.status.is_server_error() => {
            Failure::Busy(error.to_string(), Timers::DEFAULT.retry_hint)
        }
        (None, None) => Failure::Refused(Refusal {
            status: error.status.as_u16(),
            errcode: error.errcode.into(),
            message: error.message,
        }),
    }
}
