//! Summaries of rooms, by which other servers preview a room or list a space.

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query, State};
use roomstate_event::json::{self, Raw};
use roomstate_event::{Pdu, RoomId, RoomVersion};
use roomstate_federation::{MatrixError, Signed};
use roomstate_node::restricted::rooms_allowed_by;
use roomstate_node::rooms::remaining_without_us;
use roomstate_node::{JobError, LiveRoom, Priority};
use roomstate_protocol::admission::Sender;
use roomstate_room::{Membership, StateId};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::Matrix;

/// The asker gets the summaries of further children by asking for each.
const MAX_SUMMARISED_CHILDREN: usize = 50;
const MAX_CHILDREN_BYTES: usize = 1 << 20;
const MAX_ALLOWED_ROOMS: usize = 64;
/// The summary's name for a text, and the event type and the field that have it.
const TEXTS: [(&str, &str, &str); 6] = [
    ("name", "m.room.name", "name"),
    ("topic", "m.room.topic", "topic"),
    ("avatar_url", "m.room.avatar", "url"),
    ("canonical_alias", "m.room.canonical_alias", "alias"),
    ("encryption", "m.room.encryption", "algorithm"),
    ("room_type", "m.room.create", "type"),
];

#[derive(Deserialize)]
pub(super) struct Options {
    #[serde(default)]
    suggested_only: bool,
}

#[derive(Serialize)]
pub(super) struct Hierarchy {
    room: Summary,
    children: Vec<Summary>,
    inaccessible_children: Vec<String>,
}

#[derive(Serialize)]
struct Summary {
    room_id: RoomId,
    room_version: RoomVersion,
    #[serde(flatten)]
    texts: Value,
    join_rule: String,
    allowed_room_ids: Vec<RoomId>,
    num_joined_members: usize,
    world_readable: bool,
    guest_can_join: bool,
    children_state: Vec<Child>,
}

/// An `m.space.child` event, stripped.
#[derive(Serialize)]
struct Child {
    #[serde(rename = "type")]
    event_type: String,
    state_key: String,
    sender: String,
    content: Raw,
    origin_server_ts: i64,
}

/// Who may see a room's summary.
enum Audience {
    Asker,
    /// The servers that are in one of these rooms.
    MembersOf(Vec<RoomId>),
}

/// This server publishes no room.
pub(super) async fn public_rooms(_: Signed) -> Json<Value> {
    Json(json!({"chunk": [], "total_room_count_estimate": 0}))
}

pub(super) async fn hierarchy(
    State(matrix): State<Matrix>,
    Path(room_id): Path<RoomId>,
    options: Result<Query<Options>, QueryRejection>,
    request: Signed,
) -> Result<Json<Hierarchy>, MatrixError> {
    let Query(Options { suggested_only }) = options.map_err(MatrixError::invalid_param)?;
    let asker = request.sender();
    // A room that the asker may not see gets the same answer as one that is not here.
    let found = summary_for(&matrix, &room_id, &asker, suggested_only).await;
    let room = match found.map_err(MatrixError::from) {
        Err(error) if error.status != 404 => return Err(error),
        found => found.ok().flatten().ok_or_else(|| MatrixError::not_found("no such room"))?,
    };
    let (mut children, mut inaccessible_children) = (Vec::new(), Vec::new());
    for Child { state_key, .. } in room.children_state.iter().take(MAX_SUMMARISED_CHILDREN) {
        match summary_for(&matrix, &state_key.as_str().into(), &asker, suggested_only).await {
            Ok(Some(child)) => children.push(Summary { children_state: Vec::new(), ..child }),
            Ok(None) => inaccessible_children.push(state_key.clone()),
            Err(_) => {}
        }
    }
    Ok(Json(Hierarchy { room, children, inaccessible_children }))
}

/// A room's summary, if a user of the asker could join the room, knock on it or look into it.
async fn summary_for(
    matrix: &Matrix,
    room_id: &RoomId,
    asker: &Sender,
    suggested_only: bool,
) -> Result<Option<Summary>, JobError> {
    let (room, name) = (matrix.room(room_id)?, asker.name.clone());
    let look = move |room: &mut LiveRoom| audience(room, &name);
    if let Audience::MembersOf(rooms) = room.run_as(asker.clone(), Priority::Bulk, look).await?
        && !is_in_any(matrix, asker, rooms).await?
    {
        return Ok(None);
    }
    let summarise = move |room: &mut LiveRoom| summarise(room, suggested_only);
    room.run_as(asker.clone(), Priority::Bulk, summarise).await.map(Some)
}

/// It fails if the asker is in none of those that could be read, and one could not.
async fn is_in_any(matrix: &Matrix, asker: &Sender, rooms: Vec<RoomId>) -> Result<bool, JobError> {
    let mut answer = Ok(false);
    for room in rooms.iter().filter_map(|id| matrix.room(id).ok()) {
        let name = asker.name.clone();
        let is_in = move |room: &mut LiveRoom| {
            require_present(room)?;
            Ok(room.present().check_not_shut_out(&name).is_ok()
                && room.present().is_in_room(&name)?)
        };
        match room.run_as(asker.clone(), Priority::Bulk, is_in).await {
            Ok(true) => return Ok(true),
            Err(error) if error.retry_after().is_some() => answer = Err(error),
            _ => {}
        }
    }
    answer
}

/// A room that has gone on without this server counts as one that it does not hold.
fn require_present(room: &mut LiveRoom) -> Result<(), JobError> {
    room.require_serving()?;
    match remaining_without_us(room)?.is_empty() {
        true => Ok(()),
        false => Err(JobError::not_found("no such room")),
    }
}

fn audience(room: &mut LiveRoom, server: &str) -> Result<Audience, JobError> {
    require_present(room)?;
    if room.present().check_not_shut_out(server).is_err() {
        return Ok(Audience::MembersOf(Vec::new()));
    }
    let state = room.present().state()?;
    let memberships = room.memberships_of(state, server);
    let [is_invited, is_banned] = [Membership::Invite, Membership::Ban]
        .map(|wanted| memberships.iter().any(|&it| room.membership_at(it) == Some(wanted)));
    // A banned server learns nothing from after its ban, even if another of its users could join.
    if (is_banned || (!is_invited && !room.present().removal_of(server)?.is_empty()))
        && !room.present().is_in_room(server)?
    {
        return Ok(Audience::MembersOf(Vec::new()));
    }
    let rules = room.present().settings("m.room.join_rules")?;
    let is_open = |it: &Pdu| {
        matches!(text(it, "join_rule").as_deref(), Some("public" | "knock" | "knock_restricted"))
    };
    let may_see = is_invited
        || (!rules.is_empty() && rules.iter().all(is_open))
        || room.present().is_in_room(server)?
        || is_world_readable(room, state)?;
    Ok(if may_see { Audience::Asker } else { Audience::MembersOf(allowed_rooms(rules.last())) })
}

fn summarise(room: &mut LiveRoom, suggested_only: bool) -> Result<Summary, JobError> {
    let state = room.present().state()?;
    let mut texts = json!({});
    for (name, event_type, field) in TEXTS {
        if let Some(text) = text_in(room, state, event_type, field)? {
            texts[name] = text.into();
        }
    }
    let rules = room.present().settings("m.room.join_rules")?.pop();
    let guests = text_in(room, state, "m.room.guest_access", "guest_access")?;
    let is_space = texts["room_type"] == "m.space";
    Ok(Summary {
        room_id: room.room_id().clone(),
        room_version: room.version(),
        texts,
        join_rule: rules.as_ref().and_then(|it| text(it, "join_rule")).unwrap_or("invite".into()),
        allowed_room_ids: allowed_rooms(rules.as_ref()),
        num_joined_members: room.members(state).filter(|it| it.1 == Membership::Join).count(),
        world_readable: is_world_readable(room, state)?,
        guest_can_join: guests.is_some_and(|it| it == "can_join"),
        children_state: if is_space { children(room, state, suggested_only)? } else { Vec::new() },
    })
}

fn children(
    room: &mut LiveRoom,
    state: StateId,
    suggested_only: bool,
) -> Result<Vec<Child>, JobError> {
    let (mut children, mut bytes) = (Vec::new(), 0);
    for id in room.state_ids_without_members(state) {
        let key = room.position(&id).and_then(|it| room.key_at(it));
        if key.is_none_or(|(event_type, _)| event_type != "m.space.child") {
            continue;
        }
        let event = room.held(&id)?;
        bytes += event.size_bytes();
        if bytes > MAX_CHILDREN_BYTES {
            break;
        }
        let field = |name| json::get(event.content(), name);
        let has_via = field("via").is_some_and(|it| json::elements(it).next().is_some());
        if has_via && (!suggested_only || field("suggested") == Some("true")) {
            children.push(Child {
                event_type: event.event_type().into(),
                state_key: event.state_key().unwrap_or_default().into(),
                sender: event.sender().into(),
                content: event.content().parse().map_err(JobError::internal)?,
                origin_server_ts: event.origin_server_ts(),
            });
        }
    }
    Ok(children)
}

/// The rooms whose members a restricted room lets in.
fn allowed_rooms(rules: Option<&Pdu>) -> Vec<RoomId> {
    rules.and_then(rooms_allowed_by).into_iter().flatten().take(MAX_ALLOWED_ROOMS).collect()
}

fn is_world_readable(room: &mut LiveRoom, state: StateId) -> Result<bool, JobError> {
    let visibility = text_in(room, state, "m.room.history_visibility", "history_visibility")?;
    Ok(visibility.is_some_and(|it| it == "world_readable"))
}

/// A field of the entry of this type, if that is a text.
pub(super) fn text_in(
    room: &mut LiveRoom,
    state: StateId,
    event_type: &str,
    field: &str,
) -> Result<Option<String>, JobError> {
    let event = room.get(state, event_type, "").map(|id| room.held(&id)).transpose()?;
    Ok(event.and_then(|it| text(&it, field)))
}

fn text(event: &Pdu, field: &str) -> Option<String> {
    json::get(event.content(), field).and_then(json::string).map(Into::into)
}
