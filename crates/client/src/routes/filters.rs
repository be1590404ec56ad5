//! Filters. A filter's ID is the filter itself in base64, so none is stored, and none can be lost.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use roomstate_federation::MatrixError;
use roomstate_users::EventFilter;
use ruma::api::client::filter::{
    FilterDefinition, RoomEventFilter, UrlFilter, create_filter, get_filter,
};
use ruma::{OwnedRoomId, OwnedUserId, UserId};

use crate::accounts::Session;
use crate::wire::{Answer, Call, reply};

/// Its ID has to fit in a URL.
const MAX_FILTER_BYTES: usize = 4096;
/// Each is tried on every event.
const MAX_PATTERNS: usize = 128;

pub(super) async fn create(
    _: Call,
    session: Session,
    request: create_filter::v3::Request,
) -> Answer {
    require_own(&session, &request.user_id)?;
    let json = serde_json::to_vec(&request.filter).map_err(MatrixError::internal)?;
    if json.len() > MAX_FILTER_BYTES {
        return Err(MatrixError::invalid_param(format!(
            "a filter has at most {MAX_FILTER_BYTES} bytes"
        )));
    }
    reply(create_filter::v3::Response::new(URL_SAFE_NO_PAD.encode(json)))
}

pub(super) async fn get(_: Call, session: Session, request: get_filter::v3::Request) -> Answer {
    require_own(&session, &request.user_id)?;
    let filter = with_id(&request.filter_id)
        .ok_or_else(|| MatrixError::not_found("there is no such filter"))?;
    reply(get_filter::v3::Response::new(filter))
}

pub(super) fn with_id(id: &str) -> Option<FilterDefinition> {
    serde_json::from_slice(&URL_SAFE_NO_PAD.decode(id).ok()?).ok()
}

pub(super) fn require_own(session: &Session, user: &UserId) -> Result<(), MatrixError> {
    (*user == session.user)
        .then_some(())
        .ok_or_else(|| MatrixError::forbidden("that is another user"))
}

/// What a filter says about single events.
pub(super) fn of_events(filter: &RoomEventFilter) -> Result<EventFilter, MatrixError> {
    let types = || filter.types.iter().flatten().chain(&filter.not_types).map(String::len);
    let senders = filter.senders.iter().flatten().chain(&filter.not_senders);
    let rooms = filter.rooms.iter().flatten().chain(&filter.not_rooms).map(|it| it.as_str().len());
    let bytes: usize = types().chain(rooms).chain(senders.map(|it| it.as_str().len())).sum();
    if types().count() > MAX_PATTERNS || bytes > MAX_FILTER_BYTES {
        return Err(MatrixError::invalid_param(format!(
            "a filter names at most {MAX_PATTERNS} types, and has at most {MAX_FILTER_BYTES} bytes"
        )));
    }
    let names = |users: &Vec<OwnedUserId>| Vec::from_iter(users.iter().map(ToString::to_string));
    let rooms = |ids: &Vec<OwnedRoomId>| Vec::from_iter(ids.iter().map(ToString::to_string));
    Ok(EventFilter {
        types: filter.types.clone(),
        not_types: filter.not_types.clone(),
        senders: filter.senders.as_ref().map(names),
        not_senders: names(&filter.not_senders),
        rooms: filter.rooms.as_ref().map(rooms),
        not_rooms: rooms(&filter.not_rooms),
        contains_url: filter.url_filter.as_ref().map(|it| matches!(it, UrlFilter::EventsWithUrl)),
    })
}

pub(super) fn allows_room(
    only: &Option<Vec<OwnedRoomId>>,
    not: &[OwnedRoomId],
    room_id: &str,
) -> bool {
    let has = |list: &[OwnedRoomId]| list.iter().any(|it| it == room_id);
    only.as_deref().is_none_or(has) && !has(not)
}
