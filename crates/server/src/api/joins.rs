//! Joining a room, and what a newcomer can be asked before it is a resident.

use std::io;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::{FutureExt, Stream, StreamExt};
use roomstate_api::overview::Convicted;
use roomstate_certificate::chunk::Range;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_federation::MatrixError;
use roomstate_node::errors;
use roomstate_node::join::{JoinError, JoinRequest, JoinStatus, Stage};
use roomstate_store::copied;
use roomstate_store::tables;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::client_joins::{end_attempts, has_ended_attempt};
use super::{Error, json_body};
use crate::Server;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct StreamQuery {
    /// `false` waits for the last status, and gives it alone as plain JSON. Generated clients need that.
    stream: Option<bool>,
}

/// Join a room that this server does not hold
///
/// The answer begins once stage 1 has passed. It has one status a line, until the stage that was
/// asked for. The join goes on if the client hangs up, and after a restart. Through a server that
/// speaks only Matrix, the stage is `unverified` until the whole history has been recomputed.
///
/// Without witnesses, the answer ends only once a second resident holds the join, or the history is here.
///
/// A further user of this server joins in the same way. The stage is then that of the whole server.
#[utoipa::path(
    post,
    path = "/_roomstate/v1/rooms/{room_id}/join",
    operation_id = "join_room",
    params(("room_id" = String, Path), StreamQuery),
    request_body = JoinRequest,
    responses(
        (
            status = 200,
            description = "One status a line, or with `stream=false` the last one",
            content((JoinStatus = "application/json"), (JoinStatus = "application/x-ndjson"))
        ),
        (status = 403, description = "The user is banned, or the room is closed", body = Error),
        (status = 502, description = "No contact gave a join that could be verified", body = Error),
        (status = 503, description = "Try again, as when only the contact holds the join, and its history does not come", body = Error)
    )
)]
pub(super) async fn join(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    Query(StreamQuery { stream }): Query<StreamQuery>,
    body: Body,
) -> Result<Response, MatrixError> {
    let mut request: JoinRequest = json_body(body).await?;
    request.content = request.user.as_deref().map(|user| {
        super::account_tags::tagged(
            &server,
            Some(&room_id),
            roomstate_matrix::Change::Join.draft(user),
            None,
        )
        .content
    });
    let until = request.until.unwrap_or(Stage::Verified);
    let old_join = server.joins.get(&room_id).ok().and_then(|it| Some(it.status()?.event_id));
    server.sync.share_posted(&room_id, &request.via);
    let via = request.via.clone();
    let joining = server.joins.join(Arc::new(server.matrix.clone()), &room_id, request);
    let (statuses, further) = match joining.await {
        Err(JoinError::OtherUser { further, .. }) => {
            let further = super::further_users::join(&server, &room_id, &further, &via).await;
            let has_ended =
                server.members.in_charge(&room_id).is_some_and(|it| it.ending().is_some());
            // The next request begins a new join.
            if has_ended {
                return Err(errors::unavailable("this server's last user has just left the room"));
            }
            let further = further?;
            (server.joins.go_on(&room_id, until).await?.boxed(), Some(further))
        }
        statuses => (statuses?.boxed(), None),
    };
    let host = server.clone();
    let statuses = (server.joins.acknowledge(statuses))
        .map(move |it| if Some(it.event_id) == old_join { safe_to_show(&host, it) } else { it });
    let statuses = match further {
        Some(further) => statuses.map(move |it| further.clone().with_progress_of(it)).boxed(),
        None => with_copies_of_the_record(server.clone(), statuses).boxed(),
    };
    if stream == Some(false) {
        let last = statuses.fold(None, |_, status| std::future::ready(Some(status))).await;
        let is_final = |it: &JoinStatus| it.stage >= until || it.error.is_some();
        let last = last.filter(|it| is_final(it) || !server.stop().is_requested());
        let last = last.ok_or_else(|| errors::unavailable("the server is stopping"))?;
        if last.withdrawn.is_none() && last.refused_by.is_empty() {
            server.joins.require_second_disk(&room_id, &last.user)?;
        }
        return Ok(Json(last).into_response());
    }
    // A stop is no failure of the join, which goes on after a restart. So the answer breaks off, as in a crash.
    let lines = statuses.map(move |status| {
        let is_cut_short =
            status.error.is_some() && status.withdrawn.is_none() && server.stop().is_requested();
        match is_cut_short {
            true => Err(io::Error::other("the server is stopping")),
            false => Ok(serde_json::to_string(&status).unwrap_or_default() + "\n"),
        }
    });
    Ok(([(CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response())
}

/// A stored status quotes events, whose redaction may have gone with a loss.
fn safe_to_show(server: &Server, status: JoinStatus) -> JoinStatus {
    match crate::gate::may_lack_redactions(server, &status.room_id) {
        true => status.without_evidence(),
        false => status,
    }
}

/// A join claims only the copies that its record has too. Without that, a server that has lost its
/// disk would get the join event back, and not know that it is in the room.
fn with_copies_of_the_record(
    server: Arc<Server>,
    statuses: impl Stream<Item = JoinStatus>,
) -> impl Stream<Item = JoinStatus> {
    let placed = async move { server.replicas().save_records(None).await.unwrap_or(0) }.shared();
    statuses.then(move |status| {
        let placed = placed.clone();
        async move {
            let copies = if status.copies > 0 { placed.await.min(status.copies) } else { 0 };
            JoinStatus { copies, ..status }
        }
    })
}

/// Where a join stands
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/join",
    operation_id = "get_join",
    params(("room_id" = String, Path)),
    responses(
        (status = 200, description = "The join's status", body = JoinStatus),
        (status = 503, description = "Stage 1 is under way, or the server may have lost the join", body = Error)
    )
)]
pub(super) async fn status(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
) -> Result<Json<JoinStatus>, MatrixError> {
    if server.joins.get(&room_id).is_err() {
        super::require_records(&server)?;
    }
    // A replica may have a later record.
    server.replicas().require_heard().await?;
    server
        .joins
        .status_of(&*server.joins.latest(&room_id)?)
        .await
        .map(|status| Json(safe_to_show(&server, status)))
        .ok_or_else(|| errors::unavailable("the join is not verified yet"))
}

/// Forget a join
///
/// It stops the join and deletes what is stored of it, the join events of failed requests included,
/// so that the next request starts afresh. The user does not leave the room by this. A history
/// that is only partly fetched goes with the join, unless other servers' events were posted to it.
/// A room that has caught up stays.
#[utoipa::path(
    delete,
    path = "/_roomstate/v1/rooms/{room_id}/join",
    operation_id = "forget_join",
    params(("room_id" = String, Path)),
    responses(
        (status = 200, description = "The join is forgotten", body = Object),
        (status = 404, description = "Nothing is stored of a join of that room", body = Error)
    )
)]
pub(super) async fn forget_join(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
) -> Result<Json<serde_json::Value>, MatrixError> {
    // A client's attempt would begin the join anew, also one that a replica hands back.
    let id = room_id.clone();
    let had_attempts = server.records().run(move |it| end_attempts(it, &id)).await?;
    let forgotten = match server.joins.forget(&room_id).await {
        Err(JoinError::NotFound) if had_attempts => Ok(()),
        forgotten => forgotten,
    };
    // An earlier request may have been refused for want of a copy.
    let was_stored = move |it: &mut _| {
        Ok(copied::is_deleted(it, tables::JOINS, room_id.as_bytes())?
            || has_ended_attempt(it, &room_id)?)
    };
    if server.records().run(was_stored).await? {
        super::copy_decision(&server, None).await?;
    }
    forgotten?;
    Ok(Json(serde_json::json!({})))
}

#[derive(Deserialize, IntoParams)]
pub(super) struct JoinStateQuery {
    /// With `state_key`, asks for one entry.
    #[serde(rename = "type")]
    event_type: Option<String>,
    #[serde(default)]
    state_key: String,
    /// The `next` of the previous page.
    #[serde(default)]
    from: String,
}

#[derive(Serialize, ToSchema)]
#[schema(as = JoinedPage)]
pub(super) struct Page {
    entries: Vec<Entry>,
    /// Absent on the last page.
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<String>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = JoinedEntry)]
struct Entry {
    #[schema(value_type = String)]
    event_id: EventId,
    /// Whether only a redacted copy has come so far.
    redacted: bool,
    #[schema(value_type = Option<Object>)]
    event: Option<Raw>,
}

/// The state at the join, in pages or one entry, between stages 2 and 3
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/join/state",
    operation_id = "get_join_state",
    params(("room_id" = String, Path), JoinStateQuery),
    responses(
        (status = 200, description = "A page of the state before the join", body = Page)
    )
)]
pub(super) async fn state(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    Query(wanted): Query<JoinStateQuery>,
) -> Result<Json<Page>, MatrixError> {
    let file = server.join_of(&room_id)?.whole_state();
    let file = file.ok_or_else(|| {
        MatrixError::not_found(
            "the join has not passed stage 2, or has passed stage 3 and the room can be asked",
        )
    })?;
    let range = match &wanted.event_type {
        Some(event_type) => Range::entry(event_type, &wanted.state_key),
        None => wanted.from.parse().map_err(MatrixError::invalid_param)?,
    };
    errors::blocking(move || {
        let (range, mut events) =
            file.chunk_from(range).map_err(errors::unavailable)?.unwrap_or((range, Vec::new()));
        let mut next = file.range_after(range).map(|range| range.to_string());
        if let Some(event_type) = &wanted.event_type {
            events.retain(|event| {
                event.event_type() == event_type && event.state_key() == Some(&wanted.state_key)
            });
            next = None;
        }
        let entry = |event: roomstate_event::Pdu| Entry {
            event_id: event.id(),
            redacted: !event.is_whole(),
            event: Some(Raw::from(&event)),
        };
        Ok(Json(Page { entries: events.into_iter().map(entry).collect(), next }))
    })
    .await
}

/// The servers that are proven to have lied
#[utoipa::path(
    get,
    path = "/_roomstate/v1/fraud",
    operation_id = "list_fraud_proofs",
    responses(
        (status = 200, description = "The servers that are proven to have lied", body = Vec<Convicted>)
    )
)]
pub(super) async fn convicted(
    State(server): State<Arc<Server>>,
) -> Result<Json<Vec<Convicted>>, MatrixError> {
    super::require_records(&server)?;
    Ok(Json(crate::overview::convicted(&server)))
}

/// The fraud proof against a server, for `roomstate verify`
#[utoipa::path(
    get,
    path = "/_roomstate/v1/fraud/{server}",
    operation_id = "get_fraud_proof",
    params(("server" = String, Path)),
    responses(
        (status = 200, description = "The fraud proof, for `roomstate verify`", body = super::Binary, content_type = "application/octet-stream")
    )
)]
pub(super) async fn fraud_proof(
    State(server): State<Arc<Server>>,
    Path(liar): Path<ServerName>,
) -> Result<Vec<u8>, MatrixError> {
    let proof = server.disputes.convictions().proof_against(&liar).await?;
    if proof.is_none() {
        super::require_records(&server)?;
    }
    proof.ok_or_else(|| MatrixError::not_found("no proof against that server is kept"))
}
