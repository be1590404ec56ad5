//! The one gate before every route of every listener, for what a loss may have taken.
//!
//! While a room may lack what this server has acknowledged, no route that names it answers, and no
//! route denies anything. [`readiness`](roomstate_protocol::readiness) decides when that ends. A new
//! route is behind the gate unless it is listed here.

use std::sync::Arc;

use axum::extract::rejection::RawPathParamsRejection;
use axum::extract::{MatchedPath, RawPathParams, Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use futures::FutureExt;
use roomstate_event::RoomId;
use roomstate_federation::MatrixError;
use roomstate_node::member::Member;
use roomstate_node::{RoomHandle, errors};
use roomstate_protocol::Timers;

use crate::Server;

const CATCHING_UP: &str = "this server is catching up with the room";
const MAY_HAVE_LOST: &str =
    "this server may have lost that: see `roomstate status`, and `roomstate accept-loss`";
const MAY_BE_ELSEWHERE: &str =
    "replicas that this server has been cut off from may have that: see `roomstate status`";
const CLIENTS: &str = "/_matrix/client/";
const ROOM: &str = "/_roomstate/v1/rooms/{room_id}";

/// The routes below [`ROOM`] by which a room catches up, and lets others do so. Their 404 says only
/// that there is nothing to hand over.
const HANDING_OVER: [&str; 10] = [
    "/heads",
    "/extremities",
    "/log",
    "/waiting",
    "/packed",
    "/redactions",
    "/offer",
    "/overlooked",
    "/gossip",
    "/keys",
];

/// The routes below [`ROOM`] by which the operator looks into a loss, or repairs it.
const REPAIRS: [&str; 5] = ["", "/undelete", "/join", "/export", "/peers"];

/// The routes below [`ROOM`] that can be asked about a given event, whose state never changes, and whose
/// certificate has only redacted copies. Each refuses the present and all content itself.
const AT_AN_EVENT: [&str; 8] = [
    "/history",
    "/state",
    STATE_AT_AN_EVENT,
    "/state_ids",
    "/state_keys",
    "/entries",
    "/events/{event_id}",
    "/seals",
];

/// The one among them that has neither the present nor any content, so that only its denial can be old.
const STATE_AT_AN_EVENT: &str = "/state/{event_id}";

/// The routes whose path names no room, and that vouch for a room's present or give its content.
const ABOUT_ANY_ROOM: [&str; 2] =
    ["/_roomstate/v1/quiet_rooms", "/_matrix/federation/v1/event/{event_id}"];

/// Answers 503 in place of the route while its room is gated, and in place of its 404 while a loss
/// may be the cause.
pub(crate) async fn guard(
    State(server): State<Arc<Server>>,
    route: MatchedPath,
    path: Result<RawPathParams, RawPathParamsRejection>,
    request: Request,
    next: Next,
) -> Result<Response, MatrixError> {
    let is_among = |routes: &[&str]| {
        route.as_str().strip_prefix(ROOM).is_some_and(|rest| routes.contains(&rest))
    };
    if is_among(&HANDING_OVER) || route.as_str().starts_with("/_matrix/key/") {
        return Ok(next.run(request).await);
    }
    if ABOUT_ANY_ROOM.contains(&route.as_str()) {
        require_in_sync(&server, request.method())?;
    }
    let mut parameters = path.iter().flatten();
    let room_id = parameters.find(|(name, _)| *name == "room_id").map(|(_, id)| RoomId::from(id));
    if let Some((room_id, clients)) = room_id.as_ref().zip(server.client_api.get())
        && route.as_str().starts_with(CLIENTS)
        && !clients.is_from_user_in(&request, room_id).await
    {
        return guard_stranger(&server, route.as_str(), next.run(request).await);
    }
    if room_id.as_ref().is_some_and(|it| server.members.in_charge(it).is_none())
        && !is_among(&REPAIRS)
        && let Err(refusal) = require_in_sync(&server, request.method())
    {
        if !is_among(&[STATE_AT_AN_EVENT]) {
            return Err(refusal);
        }
        let response = next.run(request).await;
        return if response.status().is_success() { Ok(response) } else { Err(refusal) };
    }
    let gated = || gated_room(&server, room_id.as_ref()?);
    if let Some(room) = gated().filter(|_| !is_among(&REPAIRS) && !is_among(&AT_AN_EVENT)) {
        room.wait_briefly_until_serving().await;
        if gated().is_some() {
            return Err(errors::unavailable(CATCHING_UP));
        }
    }
    if let Some(member) = restored_member(&server, room_id.as_ref()).filter(|_| !is_among(&REPAIRS))
    {
        let patience = Timers::DEFAULT.replicas.catching_up_patience;
        let confirmed = tokio::time::timeout(patience, until_confirmed(&member)).await;
        confirmed.map_err(|_| errors::unavailable(CATCHING_UP))?;
    }
    let request_method = request.method().clone();
    let response = next.run(request).await;
    // The record of a join is not in its room's file, so the room's other servers cannot give it back.
    let is_about_join = request_method == Method::GET && is_among(&["/join", "/join/state"]);
    let is_denial = response.status() == StatusCode::NOT_FOUND;
    let may_have_been_parked = || {
        route.as_str().ends_with("{event_id}")
            && server.losses().all().iter().any(|it| it.is_replaced_by_import())
    };
    if is_denial && may_be_at_other_replicas(&server, room_id.as_ref(), route.as_str()) {
        return Err(errors::unavailable(MAY_BE_ELSEWHERE));
    }
    match is_denial
        && (may_have_lost(&server, room_id.as_ref(), is_about_join) || may_have_been_parked())
    {
        true => Err(errors::unavailable(MAY_HAVE_LOST)),
        false => Ok(response),
    }
}

/// Whether a 404 may be about an event or a room that other replicas have acknowledged among themselves.
/// A client's other 404s in a room that is here are about its present, which is served meanwhile.
fn may_be_at_other_replicas(server: &Server, room_id: Option<&RoomId>, route: &str) -> bool {
    let is_about_room = |id: &RoomId| !route.starts_with(CLIENTS) || !server.directory.knows(id);
    server.replicas().may_lack_events()
        && room_id.is_none_or(|id| server.members.in_charge(id).is_none())
        && (route.contains("{event_id}") || room_id.is_some_and(is_about_room))
}

/// A write is refused as it would be for want of a copy.
fn require_in_sync(server: &Server, method: &Method) -> Result<(), MatrixError> {
    let reason = "this server has been cut off from its replicas: see `roomstate status`";
    match server.replicas().may_be_out() {
        false => Ok(()),
        true if method == Method::GET => Err(errors::unavailable(reason)),
        true => Err(errors::overloaded(reason)),
    }
}

/// A client that is not known in a room gets the same answer whichever room it names. Any open loss may
/// have taken its join, so it is then denied none.
fn guard_stranger(
    server: &Server,
    route: &str,
    response: Response,
) -> Result<Response, MatrixError> {
    if !matches!(response.status(), StatusCode::FORBIDDEN | StatusCode::NOT_FOUND) {
        return Ok(response);
    }
    // A join is refused by the room, whatever was known of the user, so it need not wait for an operator.
    let is_join = route.ends_with("/join");
    if !server.losses().outstanding().is_empty()
        || may_have_lost(server, None, false)
        || server.directory.may_have_had_other_rooms() && !is_join
    {
        Err(errors::unavailable(MAY_HAVE_LOST))
    } else if server.replicas().may_lack_events() && !is_join {
        Err(errors::unavailable(MAY_BE_ELSEWHERE))
    } else {
        Ok(response)
    }
}

/// Whether a loss may have taken a redaction of what is stored about a room.
pub(crate) fn may_lack_redactions(server: &Server, room_id: &RoomId) -> bool {
    match server.members.in_charge(room_id) {
        Some(_) => restored_member(server, Some(room_id))
            .is_some_and(|it| until_confirmed(&it).now_or_never().is_none()),
        None => match server.rooms.get(room_id) {
            Some(room) => is_gated(server, &room),
            None => !server.directory.knows_all_rooms(),
        },
    }
}

/// A membership answers from what its witnesses sign, whatever the room's own file has.
fn gated_room(server: &Server, room_id: &RoomId) -> Option<RoomHandle> {
    let room = server.rooms.get(room_id).filter(|room| is_gated(server, room))?;
    server.members.in_charge(room_id).is_none().then_some(room)
}

/// After a loss, a membership has to hear its witnesses again.
fn restored_member(server: &Server, room_id: Option<&RoomId>) -> Option<Member> {
    let member = server.members.in_charge(room_id?)?;
    (member.is_restored() || server.replicas().may_have_old_memberships()).then_some(member)
}

async fn until_confirmed(member: &Member) {
    member.until_recovered().await;
    member.until_up_to_date().await;
}

/// A room that cannot be read has a refusal of its own.
fn is_gated(server: &Server, room: &RoomHandle) -> bool {
    !room.is_removed() && room.summary().standing.is_gated(server.rooms.context(), room.room_id())
}

fn may_have_lost(server: &Server, room_id: Option<&RoomId>, is_about_join: bool) -> bool {
    let may_lack_rooms = !server.directory.knows_all_rooms();
    match room_id {
        Some(room_id) if server.members.get(room_id).is_some() => false,
        Some(_) if is_about_join && may_lack_rooms => true,
        Some(room_id) => {
            server.rooms.get(room_id).map_or(may_lack_rooms, |it| is_gated(server, &it))
        }
        None => may_lack_rooms || server.rooms().iter().any(|it| is_gated(server, it)),
    }
}
