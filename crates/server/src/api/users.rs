//! One user's rooms, and one stream for all of them.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use roomstate_event::json::Raw;
use roomstate_event::{EventId, RoomId};
use roomstate_federation::MatrixError;
use roomstate_matrix::Stripped;
use roomstate_users::{Membership, RoomNews, ShownEvent, SpanOptions, Status};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Error;
use super::timeline::{DEFAULT_LIMIT, MAX_LIMIT, TimeoutQuery};
use crate::Server;

#[derive(Serialize, ToSchema)]
pub(super) struct UserRooms {
    rooms: Vec<UserRoom>,
    /// Rooms of which this server is only a member, and in which it may have missed this user's membership.
    /// Ask each for its `entry` and its `timeline`.
    #[schema(value_type = Vec<String>)]
    not_covered: Vec<RoomId>,
}

#[derive(Serialize, ToSchema)]
struct UserRoom {
    #[schema(value_type = String)]
    room_id: RoomId,
    membership: Membership,
    /// Only while the user is joined.
    #[serde(skip_serializing_if = "Option::is_none")]
    status: Option<Status>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct StreamWishes {
    /// The `next` of the previous answer. Without it, each room comes as it is now.
    #[serde(alias = "since")]
    from: Option<String>,
    /// The most events for each room, up to 500. The default is 50.
    limit: Option<usize>,
    /// `true` gives all members with a whole state, and not only those who have sent its events.
    #[serde(default)]
    all_members: bool,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Stream {
    /// The `from` of the next request.
    next: String,
    /// The rooms in which something has happened.
    rooms: Vec<RoomUpdate>,
    /// As in the list of the user's rooms.
    #[schema(value_type = Vec<String>)]
    not_covered: Vec<RoomId>,
}

#[derive(Serialize, ToSchema)]
struct RoomUpdate {
    #[schema(value_type = String)]
    room_id: RoomId,
    membership: Membership,
    /// The new events that the user may see, oldest first.
    events: Vec<StreamEvent>,
    /// Whether events before those are left out, or some of those may have been given before.
    limited: bool,
    /// The entries that have changed, as they are after `events`. Apply these, and not the state
    /// events among `events`, which a merge may have overruled.
    state: Vec<StreamEvent>,
    /// Whether `state` replaces all that is known of the state.
    whole_state: bool,
    /// The type and state key of each entry that a merge has removed.
    #[schema(value_type = Vec<Vec<String>>)]
    removed: Vec<[String; 2]>,
    /// For an invite, what is said about the room. From another server, it is not verified.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    room_state: Vec<Stripped>,
    /// Present if it has changed.
    #[serde(skip_serializing_if = "Option::is_none")]
    status: Option<Status>,
}

#[derive(Serialize, ToSchema)]
struct StreamEvent {
    #[schema(value_type = String)]
    event_id: EventId,
    /// Whether its content is absent.
    redacted: bool,
    /// The PDU.
    #[schema(value_type = Object)]
    event: Raw,
}

/// The rooms of one of this server's users
///
/// Each room in which the user is or has been joined, invited or banned.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/users/{user_id}/rooms",
    operation_id = "list_user_rooms",
    params(("user_id" = String, Path)),
    responses(
        (status = 200, description = "The user's rooms", body = UserRooms),
        (status = 403, description = "That is another server's user", body = Error)
    )
)]
pub(super) async fn rooms(
    State(server): State<Arc<Server>>,
    Path(user_id): Path<String>,
) -> Result<Json<UserRooms>, MatrixError> {
    server.author().require_own_user(&user_id)?;
    server.users()?.require_every_room()?;
    let rooms = server.users()?.rooms_of(&user_id).await?.into_iter().map(|room| UserRoom {
        membership: room.membership(),
        status: room.status().cloned(),
        room_id: room.room_id,
    });
    Ok(Json(UserRooms {
        rooms: rooms.collect(),
        not_covered: server.users()?.not_covered(&user_id).await?,
    }))
}

/// Follow all of a user's rooms
///
/// Each event that the user may see comes once and in order, or else its room says `limited`. With
/// `timeout`, the answer waits until something happens. A token outlasts a restart.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/users/{user_id}/stream",
    operation_id = "get_user_stream",
    params(("user_id" = String, Path), StreamWishes, TimeoutQuery),
    responses(
        (status = 200, description = "What is new", body = Stream),
        (status = 403, description = "That is another server's user", body = Error)
    )
)]
pub(super) async fn stream(
    State(server): State<Arc<Server>>,
    Path(user_id): Path<String>,
    Query(wishes): Query<StreamWishes>,
    Query(timeout): Query<TimeoutQuery>,
) -> Result<Json<Stream>, MatrixError> {
    server.author().require_own_user(&user_id)?;
    let from = wishes.from.as_deref().map(str::parse).transpose()?;
    let limit = wishes.limit.unwrap_or(DEFAULT_LIMIT).clamp(1, MAX_LIMIT);
    let options =
        SpanOptions { limit, lazy_members: !wishes.all_members, ..SpanOptions::default() };
    let news =
        server.users()?.news(&user_id, (from, timeout.deadline()), &options, |_| true).await?;
    let rooms = news.rooms.into_iter().map(RoomUpdate::from).collect();
    Ok(Json(Stream {
        next: news.next.to_string(),
        rooms,
        not_covered: server.users()?.not_covered(&user_id).await?,
    }))
}

impl From<RoomNews> for RoomUpdate {
    fn from(RoomNews { room_id, membership, span, preview, status, .. }: RoomNews) -> Self {
        let describe = |ShownEvent { pdu, .. }: &ShownEvent| StreamEvent {
            event_id: pdu.id(),
            redacted: !pdu.is_whole(),
            event: pdu.into(),
        };
        let removed = span.iter().flat_map(|it| &it.removed);
        let removed =
            removed.map(|it| [it.event_type(), it.state_key().unwrap_or("")].map(Into::into));
        Self {
            events: span.iter().flat_map(|it| &it.timeline).map(describe).collect(),
            limited: span.iter().any(|it| it.is_limited),
            state: span.iter().flat_map(|it| &it.state).map(describe).collect(),
            whole_state: span.iter().any(|it| it.is_whole_state),
            removed: removed.collect(),
            room_state: preview,
            room_id,
            membership,
            status,
        }
    }
}
