//! Rooms, and what this server's users do in them.

use std::collections::BTreeMap;
use std::collections::HashMap;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use futures::future::join_all;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, RoomId, RoomVersion, ServerName};
use roomstate_federation::MatrixError;
use roomstate_matrix::{MEMBER, Stripped, change_as_member};
use roomstate_node::member::MemberError;
use roomstate_node::own_users;
use roomstate_node::renewal::Renewed;
use roomstate_node::rooms::Claim;
use roomstate_node::{Draft, NewRoom, Priority, RoomHandle, Standing};
use roomstate_protocol::Timers;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use utoipa::ToSchema;

use super::account_tags::tagged;
use super::assumed::AssumedLabel;
use super::partial::Partial;
use super::{Error, json_body};
use crate::Server;

#[derive(Serialize, ToSchema)]
pub(super) struct RoomList {
    rooms: Vec<RoomSummary>,
    /// The rooms in which this server takes part as a member, without holding them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    memberships: Vec<roomstate_api::overview::MembershipOverview>,
    /// True if the server may have had further rooms, which it has lost and no replica can give back.
    /// Join those again, or accept the loss.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    may_lack_rooms: bool,
}

#[derive(Serialize, ToSchema)]
struct RoomSummary {
    #[schema(value_type = String)]
    room_id: RoomId,
    #[schema(value_type = String)]
    room_version: RoomVersion,
    #[schema(value_type = String)]
    create_event_id: EventId,
    /// Until it has been read from disk, the counts are 0.
    loaded: bool,
    standing: Standing,
    /// Whether an answer about its present would say `caught_up`. False for a room that is too busy to tell.
    caught_up: bool,
    /// Events that have a state.
    resolved: usize,
    /// Events that wait for ancestors, with those that an assumption has left behind.
    waiting: usize,
    /// Saved events that cannot enter the room yet, for want of a key.
    parked: usize,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct CreateRoom {
    /// One of this server's users.
    #[schema(example = "@alice:example.org")]
    creator: String,
    /// From "6" to "12", which is the default.
    #[schema(value_type = Option<String>, pattern = "^([6-9]|1[0-2])$")]
    room_version: Option<RoomVersion>,
    /// The default is "public".
    join_rule: Option<String>,
    name: Option<String>,
    /// The servers whose word about keys will count in the room. The default is this server, its
    /// replicas and its own notaries. An empty list makes a room that one hostile server can split.
    #[schema(value_type = Option<Vec<String>>)]
    notaries: Option<Vec<ServerName>>,
    /// More content for the create event.
    #[serde(default)]
    #[schema(value_type = Object)]
    creation_content: BTreeMap<String, Raw>,
    /// Makes the request safe to retry: with an ID that this creator has used, it returns the earlier room.
    #[serde(alias = "transaction_id")]
    #[schema(min_length = 1, max_length = 255)]
    txn_id: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Created {
    #[schema(value_type = String)]
    room_id: RoomId,
    /// The room's first events, in order.
    #[schema(value_type = Vec<String>)]
    events: Vec<EventId>,
    /// How many replicas have saved them too. They survive the loss of that many disks.
    copies: usize,
    /// The room's notaries.
    #[schema(value_type = Vec<String>)]
    notaries: Vec<ServerName>,
    /// What is unwise about them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    warnings: Vec<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct SendEvent {
    /// One of this server's users.
    sender: String,
    #[serde(rename = "type")]
    #[schema(example = "m.room.topic")]
    event_type: String,
    /// Often "". Without one, the event is not a state event.
    state_key: Option<String>,
    #[schema(value_type = Object)]
    content: Raw,
    /// Makes the request safe to retry: with an ID that this sender has used for this type in
    /// this room, it returns the earlier event.
    #[serde(alias = "transaction_id")]
    #[schema(min_length = 1, max_length = 255)]
    txn_id: Option<String>,
    /// If the event takes a moderator's power, its sender also sends that moderator's bans, ACL and join
    /// rules again, so that no state reset can undo them. False declines that, as for a rogue's bans.
    #[schema(default = true)]
    renew_bans: Option<bool>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Sent {
    #[schema(value_type = String)]
    event_id: EventId,
    /// The signed PDU.
    #[schema(value_type = Object)]
    event: Raw,
    /// How many replicas have saved it too. It survives the loss of that many disks.
    copies: usize,
    /// After a knock through another server, what that says about the room. It is not verified.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    room_state: Vec<Stripped>,
    /// What was sent again, because the event has taken a moderator's power.
    #[serde(skip_serializing_if = "Option::is_none")]
    renewed: Option<Renewed>,
    #[serde(flatten)]
    pub label: AssumedLabel,
}

/// The rooms that this server holds
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms",
    operation_id = "list_rooms",
    params(Partial),
    responses(
        (status = 200, description = "The rooms", body = RoomList),
        (status = 503, description = "The server may have lost rooms", body = Error)
    )
)]
pub(super) async fn list(
    State(server): State<Arc<Server>>,
    Query(partial): Query<Partial>,
) -> Result<Json<RoomList>, MatrixError> {
    // Without replicas no wait brings a room back, so the list is given, and says what it may lack.
    partial.require(server.replicas().has_room_list() || server.replicas().all().is_empty())?;
    let parked = server.intake().parked.overview(|_| true, usize::MAX, 0).into_iter();
    let parked: HashMap<_, _> = parked.map(|room| (room.room_id, room.events)).collect();
    let describe = async |room: &RoomHandle| {
        let parked = parked.get(room.room_id()).copied().unwrap_or(0);
        let caught_up = parked == 0 && is_caught_up(&server, room).await;
        let roomstate_node::Summary {
            loaded,
            standing,
            resolved,
            waiting,
            skipped,
            has_assumptions,
            ..
        } = room.summary();
        // The script that moves a server's rooms goes by these counts.
        let waiting = waiting + skipped;
        let parked = match has_assumptions {
            true => server.intake().parked.waiting_in(room.room_id()),
            false => parked,
        };
        let (room_id, room_version) = (room.room_id().into(), room.version());
        let create_event_id = room.create().id();
        RoomSummary {
            room_id,
            room_version,
            create_event_id,
            loaded,
            standing,
            caught_up,
            resolved,
            waiting,
            parked,
        }
    };
    Ok(Json(RoomList {
        may_lack_rooms: server.may_lack_rooms(),
        memberships: crate::overview::memberships(&server),
        rooms: join_all(server.rooms().iter().map(describe)).await,
    }))
}

/// A list of many rooms loads none, and does not wait for a busy one.
async fn is_caught_up(server: &Server, room: &RoomHandle) -> bool {
    let summary = room.summary();
    if Claim::still_holds(server.rooms.context(), room.room_id(), &summary) {
        return true;
    }
    let look = async { room.run(Priority::Live, |room| Claim::of(room, 0)).await };
    summary.loaded
        && summary.standing.is_serving()
        && matches!(
            timeout(Timers::DEFAULT.answers.whole_state_patience, look).await,
            Ok(Ok(Claim { caught_up: true, .. }))
        )
}

/// Create a room
///
/// An error with a `room_id` has left that room behind, and repeating the request finishes it.
#[utoipa::path(
    post,
    path = "/_roomstate/v1/rooms",
    operation_id = "create_room",
    request_body = CreateRoom,
    responses(
        (status = 200, description = "The room is saved", body = Created),
        (status = 403, description = "The rules forbid it", body = Error)
    )
)]
pub(super) async fn create(
    State(server): State<Arc<Server>>,
    body: Body,
) -> Result<Json<Created>, MatrixError> {
    let CreateRoom {
        creator,
        room_version,
        join_rule,
        name,
        notaries,
        mut creation_content,
        txn_id,
    } = json_body(body).await?;
    let warnings = server.keys().name_notaries(&mut creation_content, notaries.as_deref()).await?;
    let version = room_version.unwrap_or(RoomVersion::V12);
    let join_rule = join_rule.unwrap_or_else(|| "public".into());
    let new = NewRoom { creator, version, join_rule, name, creation_content };
    let drafts = new.first_drafts().into_iter().map(|it| tagged(&server, None, it, None)).collect();
    let author = server.author().clone();
    // A client that hangs up must not leave half a room.
    let creating =
        async move { Ok(author.create_room_from(drafts, new, txn_id.as_deref(), None).await?) };
    let (room, events, copies) = roomstate_node::errors::detached(creating).await?;
    for warning in &warnings {
        tracing::warn!(room = room.room_id().as_str(), "{warning}");
    }
    let notaries = room.keys().status().notaries;
    Ok(Json(Created { room_id: room.room_id().into(), events, copies, notaries, warnings }))
}

/// Send an event as one of this server's users
///
/// The server chooses its parents, and answers once it is durable here and on its replicas. If the
/// state already has this content from this sender, and there is no new `txn_id`, that event is
/// returned. An error with an `event_id` has left that event behind, and repeating the request has
/// it acknowledged.
/// An invite of another server's user is first delivered to that server. A redaction names its
/// event in `content.redacts`, in every room version.
#[utoipa::path(
    post,
    path = "/_roomstate/v1/rooms/{room_id}/send",
    operation_id = "send_event",
    params(("room_id" = String, Path)),
    request_body = SendEvent,
    responses(
        (status = 200, description = "The event is saved", body = Sent),
        (status = 403, description = "The rules forbid it", body = Error)
    )
)]
pub(super) async fn send(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    body: Body,
) -> Result<Json<Sent>, MatrixError> {
    let SendEvent { sender, event_type, state_key, content, txn_id, renew_bans } =
        json_body(body).await?;
    let draft = Draft {
        sender,
        event_type,
        state_key,
        content: content.get().into(),
        condition: roomstate_node::Condition::RulesAlone,
    };
    send_draft(&server, &room_id, draft, txn_id.as_deref(), renew_bans).await
}

pub(super) async fn send_draft(
    server: &Arc<Server>,
    room_id: &RoomId,
    draft: Draft,
    txn_id: Option<&str>,
    renew_bans: Option<bool>,
) -> Result<Json<Sent>, MatrixError> {
    let (event, copies, renewed) =
        send_event(server, room_id, draft, txn_id, renew_bans.unwrap_or(true)).await?;
    let label = label_of(server, room_id, &event).await?;
    Ok(Json(Sent { renewed, label, ..Sent::of(&event, copies, Vec::new())?.0 }))
}

/// Whose word an event of ours rests on.
pub(super) async fn label_of(
    server: &Server,
    room_id: &RoomId,
    event: &Pdu,
) -> Result<AssumedLabel, MatrixError> {
    Ok(AssumedLabel::of(&match super::timeline::timeline_of(server, room_id) {
        Ok(timeline) => timeline.sources(vec![event.id()]).await?.concat(),
        Err(_) => Vec::new(),
    }))
}

/// Sends as a member or as a resident, whichever this server is in that room. Returns the event,
/// how many replicas have it, and what was renewed if it has taken a moderator's power.
pub(super) async fn send_event(
    server: &Arc<Server>,
    room_id: &RoomId,
    draft: Draft,
    txn_id: Option<&str>,
    renews_bans: bool,
) -> Result<(Pdu, usize, Option<Renewed>), MatrixError> {
    if draft.event_type != MEMBER {
        return send_and_renew(server, room_id, draft, txn_id, renews_bans).await;
    }
    let draft = tagged(server, Some(room_id), draft, txn_id);
    let (server, room_id, own_id) = (server.clone(), room_id.clone(), txn_id.map(String::from));
    let sending = async move {
        let txn_id = own_id.as_deref();
        let send =
            || Box::pin(send_and_renew(&server, &room_id, draft.clone(), txn_id, renews_bans));
        let began_ts = roomstate_federation::now_ms();
        let sent = match send().await {
            Ok((event, ..))
                if txn_id.is_none()
                    && !server.author().take_refusal_of(event.id())
                    && roomstate_matrix::may_be_passed_over(
                        &server.matrix,
                        &draft,
                        &event,
                        began_ts,
                    )
                    .await =>
            {
                // A new transaction always makes a new event.
                let fresh = format!("repeat of {} at {began_ts}", event.id());
                Box::pin(send_and_renew(&server, &room_id, draft.clone(), Some(&fresh), false))
                    .await
            }
            Err(refusal)
                if refusal.status == 403 || refusal.errcode.starts_with("M_UNABLE_TO_") =>
            {
                Box::pin(super::early_answers::join(
                    &server,
                    &room_id,
                    (&draft, txn_id),
                    refusal,
                    send,
                ))
                .await
            }
            sent => sent,
        };
        let is_made = sent.as_ref().err().is_none_or(|it| it.field("event_id").is_some());
        if is_made && draft.state_key.as_ref() == Some(&draft.sender) {
            own_users::note(server.records(), &draft.sender).await?;
        }
        sent
    };
    // Other servers must hear how a membership has ended. Under a transaction, the retry sees to that.
    if txn_id.is_some() { sending.await } else { roomstate_node::errors::detached(sending).await }
}

async fn send_and_renew(
    server: &Arc<Server>,
    room_id: &RoomId,
    draft: Draft,
    txn_id: Option<&str>,
    renews_bans: bool,
) -> Result<(Pdu, usize, Option<Renewed>), MatrixError> {
    let renewal = if renews_bans { server.renewals.prepare(room_id, &draft).await? } else { None };
    let (event, copies) = match send_alone(server, room_id, draft, txn_id).await {
        Ok(sent) => sent,
        Err(error) => {
            // A member may yet give its event up.
            let is_resident = server.members.in_charge(room_id).is_none();
            let left = error.field("event_id").and_then(|it| it.as_str()?.parse().ok());
            if let Some((renewal, left)) =
                renewal.zip(left).filter(|_| is_resident && error.retry_after().is_some())
            {
                renewal.note_left(left).await?;
            }
            return Err(error);
        }
    };
    let renewed = match renewal {
        Some(renewal) => renewal.run(&event).await?,
        None => None,
    };
    Ok((event, copies, renewed))
}

async fn send_alone(
    server: &Arc<Server>,
    room_id: &RoomId,
    draft: Draft,
    txn_id: Option<&str>,
) -> Result<(Pdu, usize), MatrixError> {
    // A former member is asked too, because it may know the transaction.
    if let Some(member) = server.members.get(room_id) {
        server.author().require_own_user(&draft.sender)?;
        let planner = server.author().planner_for(room_id, &draft, txn_id).await?;
        let planner = planner.as_ref();
        if draft.event_type == MEMBER && member.ending().is_none() {
            return Ok((change_as_member(&server.matrix, &member, draft, planner).await?, 0));
        }
        // It would ask its old witnesses for an event that the room holds.
        let is_in_room = match planner.filter(|_| !member.is_in_charge()) {
            Some(planner) => {
                !member.was_refused(planner.transaction()).await?
                    && server.author().is_retry(room_id, &draft, txn_id).await?
            }
            None => false,
        };
        if !is_in_room {
            match member.send(draft.clone(), planner).await {
                Err(MemberError::Resident) => {}
                sent => return Ok((sent?, 0)),
            }
        }
    }
    Ok(server.send(&server.room(room_id)?, draft, txn_id).await?)
}

impl Sent {
    pub fn of(
        event: &Pdu,
        copies: usize,
        room_state: Vec<Stripped>,
    ) -> Result<Json<Self>, MatrixError> {
        Ok(Json(Self {
            event_id: event.id(),
            event: event.into(),
            copies,
            room_state,
            renewed: None,
            label: AssumedLabel::default(),
        }))
    }
}
