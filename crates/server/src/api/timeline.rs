//! Following a room's events, and scrolling back through them.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use roomstate_certificate::JudgedEvent;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, RoomId};
use roomstate_federation::MatrixError;
use roomstate_node::member::MemberStatus;
use roomstate_node::timeline::{Batch, Timeline, Token};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use utoipa::{IntoParams, ToSchema};

use super::Error;
use super::assumed::AssumedLabel;
use super::place::waiting_in;
use crate::Server;

pub(super) const DEFAULT_LIMIT: usize = 50;
pub(super) const MAX_LIMIT: usize = 500;
const LONGEST_WAIT: Duration = Duration::from_secs(55);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Wanted {
    /// The `next` of the previous answer. Matrix's name for it, `since`, works too.
    #[serde(alias = "since")]
    from: Option<String>,
    /// The most events to look at, up to 500. The default is 50.
    limit: Option<usize>,
    /// `true` includes the events that are rejected or hidden.
    #[serde(default)]
    all: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct TimeoutQuery {
    /// How many milliseconds to wait for an event if there is none yet, up to 55,000.
    #[serde(default, alias = "timeout_ms")]
    #[param(value_type = usize)]
    timeout: u64,
}

/// Some of a room's events.
#[derive(Serialize, ToSchema)]
pub(super) struct Events {
    events: Vec<TimelineEvent>,
    /// The `from` of the next request. `messages` has none once it has reached the room's start.
    next: Option<String>,
    /// Whether events between `from` and these are missing. `messages` can fetch them.
    limited: bool,
    /// How many saved events cannot be shown yet, for want of an ancestor or a key.
    waiting: usize,
    /// Only on a member: how up to date it is.
    #[serde(skip_serializing_if = "Option::is_none")]
    member: Option<MemberStatus>,
}

#[derive(Serialize, ToSchema)]
struct TimelineEvent {
    #[schema(value_type = String)]
    event_id: EventId,
    /// The event's verdict: "accepted" or "rejected".
    status: &'static str,
    /// The hash of the state before it.
    state_hash: String,
    /// Whether a user should not see it, because it is rejected, evades a ban, a kick or a mute, or
    /// lacks the approval of the room's policy server.
    hidden: bool,
    /// Whether its content is absent.
    redacted: bool,
    /// Whether that is so although this server has obeyed no redaction of it. A relay or the history
    /// visibility has removed the content. If that turns up, `timeline` gives the event again.
    lacks_content: bool,
    #[serde(flatten)]
    label: AssumedLabel,
    /// The PDU. A member has it without signatures.
    #[schema(value_type = Object)]
    event: Raw,
}

/// Follow a room
///
/// The events after `from`, in the order in which this server received them. Without `from`, the
/// newest. With `timeout`, the answer waits until there is an event.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/timeline",
    operation_id = "get_timeline",
    params(("room_id" = String, Path), Wanted, TimeoutQuery),
    responses(
        (status = 200, description = "The events, oldest first", body = Events),
        (status = 404, description = "This server is not in that room", body = Error)
    )
)]
pub(super) async fn follow(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    Query(wanted): Query<Wanted>,
    Query(timeout): Query<TimeoutQuery>,
) -> Result<Json<Events>, MatrixError> {
    let deadline = timeout.deadline();
    let mut from = wanted.token()?;
    loop {
        let timeline = timeline_of(&server, &room_id)?;
        let watch = timeline.watch();
        let batch = timeline.forward(from.clone(), wanted.limit()).await?;
        let (next, has_looked) = (batch.next.clone(), !batch.events.is_empty());
        let answer = wanted.answer(batch, &server, &timeline).await?;
        let is_final = answer.member.as_ref().is_some_and(|member| member.removed);
        if !answer.events.is_empty() || answer.limited || is_final || Instant::now() >= deadline {
            return Ok(Json(answer));
        }
        if let Some(next) =
            next.as_ref().filter(|next| !has_looked && from.as_ref().is_none_or(|it| it == *next))
        {
            tokio::select! {
                _ = timeout_at(deadline, watch.until_beyond(next)) => {}
                () = server.stop().requested() => return Ok(Json(answer)),
            }
        }
        from = next;
    }
}

/// Scroll back
///
/// The events before `from`, or before the present. A member fetches them from a resident, and
/// checks them.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/messages",
    operation_id = "get_messages",
    params(("room_id" = String, Path), Wanted),
    responses(
        (status = 200, description = "The events, newest first", body = Events),
        (status = 404, description = "This server is not in that room", body = Error)
    )
)]
pub(super) async fn scroll_back(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    Query(wanted): Query<Wanted>,
) -> Result<Json<Events>, MatrixError> {
    let timeline = timeline_of(&server, &room_id)?;
    let batch = timeline.backward(wanted.token()?, wanted.limit()).await?;
    wanted.answer(batch, &server, &timeline).await.map(Json)
}

pub(super) fn timeline_of(server: &Server, room_id: &RoomId) -> Result<Timeline, MatrixError> {
    Ok(match server.members.in_charge(room_id) {
        Some(member) => Timeline::Member(member),
        None => Timeline::Resident(server.room(room_id)?, server.members.get(room_id)),
    })
}

impl TimeoutQuery {
    pub fn may_wait(&self) -> bool {
        self.timeout > 0
    }

    pub fn deadline(&self) -> Instant {
        Instant::now() + LONGEST_WAIT.min(Duration::from_millis(self.timeout))
    }
}

impl Wanted {
    fn token(&self) -> Result<Option<Token>, MatrixError> {
        self.from.as_deref().map(str::parse).transpose().map_err(MatrixError::invalid_param)
    }

    fn limit(&self) -> usize {
        self.limit.unwrap_or(DEFAULT_LIMIT).clamp(1, MAX_LIMIT)
    }

    async fn answer(
        &self,
        batch: Batch,
        server: &Server,
        timeline: &Timeline,
    ) -> Result<Events, MatrixError> {
        let lacking = timeline.lacking_content(&batch).await?;
        let sources = timeline.sources(batch.events.iter().map(|it| it.pdu.id()).collect()).await?;
        let describe = |(JudgedEvent { pdu, is_accepted, state_hash, is_shown, .. }, sources): (
            &JudgedEvent,
            Vec<_>,
        )| {
            Ok(TimelineEvent {
                event_id: pdu.id(),
                status: if *is_accepted { "accepted" } else { "rejected" },
                state_hash: state_hash.to_string(),
                hidden: !is_shown,
                redacted: !pdu.is_whole(),
                lacks_content: lacking.contains(&pdu.id()),
                label: AssumedLabel::of(&sources),
                event: Raw::from(pdu),
            })
        };
        let events =
            batch.events.iter().zip(sources).filter(|(event, _)| event.is_shown || self.all);
        let (waiting, member) = match timeline {
            Timeline::Member(member) => {
                // The gap may have closed since, with events that this answer lacks.
                let mut status = member.status();
                status.has_gap |= batch.has_gap;
                (0, Some(status))
            }
            Timeline::Resident(room, _) => (waiting_in(server, room), None),
        };
        Ok(Events {
            events: events.map(describe).collect::<Result<_, MatrixError>>()?,
            next: batch.next.map(|token| token.to_string()),
            limited: batch.is_limited,
            waiting,
            member,
        })
    }
}
