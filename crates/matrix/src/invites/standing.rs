//! Telling which invites have ended.
//!
//! Our own view of the room says so if it can. Otherwise the inviting server is asked. It may take its
//! invites back anyway, so believing it gives nobody more power.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::extract::{Path, State};
use futures::StreamExt;
use futures::future::join_all;
use roomstate_event::{EventId, RoomId, ServerName, is_user_of};
use roomstate_federation::{ClientError, MatrixError, Signed};
use roomstate_node::join::client::ask_for_template;
use roomstate_node::member::{Member, MemberError};
use roomstate_node::rooms::{Claim, remaining_without_us};
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle, room_path};
use roomstate_protocol::Timers;
use roomstate_room::Membership;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{Invite, MAX_FROM_ONE_SERVER, is_removal};
use crate::{MEMBER, Matrix, membership_of};

const ASKED_AT_ONCE: usize = 64;
const MAX_ANSWER_BYTES: usize = 4 << 10;

/// What our view of a room says about an invite.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    InForce,
    /// A kick, a ban or its user's answer has come after it.
    Ended,
    /// The room lacks it. Unless we have sent it, it may be on its way.
    Absent,
    Unknown,
}

/// An invite, as its server is asked about it.
#[derive(Serialize, Deserialize)]
struct Question {
    user_id: String,
    event_id: EventId,
    /// When it came, if it is one that we have received.
    #[serde(skip)]
    received_ts: Option<i64>,
}

/// The standing of each invite. It is unknown if its room cannot say so now.
pub(super) async fn of_each(matrix: &Matrix, invites: Vec<Invite>) -> Vec<(Invite, Standing)> {
    let checks = invites.chunk_by(|a, b| a.room_id == b.room_id).map(|invites| async move {
        let (room_id, questions) = (&invites[0].room_id, invites.iter().map(question).collect());
        let check = async {
            if let Some(member) = matrix.members.taking_part(room_id) {
                return on_member(&member, questions).await.ok();
            }
            let look = move |room: &mut LiveRoom| on_resident(room, questions);
            matrix.room(room_id).ok()?.run(Priority::Live, look).await.ok()
        };
        let standings = timeout(Timers::DEFAULT.matrix.invite_check, check).await.ok().flatten();
        standings.unwrap_or_else(|| vec![Standing::Unknown; invites.len()])
    });
    let standings = join_all(checks).await;
    invites.into_iter().zip(standings.into_iter().flatten()).collect()
}

/// Whether our own view of a room is known to be its present.
pub(super) async fn is_current(matrix: &Matrix, room_id: &RoomId) -> bool {
    if let Some(member) = matrix.members.taking_part(room_id) {
        return !member.status().stale;
    }
    let Ok(room) = matrix.room(room_id) else { return false };
    let look = room.run(Priority::Live, |room| Claim::of(room, 0));
    matches!(timeout(Timers::DEFAULT.matrix.invite_check, look).await, Ok(Ok(it)) if it.caught_up)
}

/// Those of the invites of which their own servers say in time that they have ended.
pub(super) async fn disowned(matrix: &Matrix, invites: Vec<Invite>) -> Vec<Invite> {
    ask_inviters(matrix, invites).await.into_iter().filter(|it| it.1).map(|it| it.0).collect()
}

/// Those of the invites whose own servers answer in time, each with whether it has ended.
pub(super) async fn ask_inviters(matrix: &Matrix, invites: Vec<Invite>) -> Vec<(Invite, bool)> {
    let mut by_inviter = BTreeMap::<_, Vec<_>>::new();
    for invite in invites {
        let [room_id, _, inviter] = invite.key();
        by_inviter.entry((room_id, inviter)).or_default().push(invite);
    }
    let asking = Vec::from_iter(by_inviter.into_values().map(|invites| ask(matrix, invites)));
    let answers = futures::stream::iter(asking).buffer_unordered(ASKED_AT_ONCE);
    answers.take_until(sleep(Timers::DEFAULT.matrix.invite_check)).concat().await
}

/// Asks about one server's invites to one room.
async fn ask(matrix: &Matrix, invites: Vec<Invite>) -> Vec<(Invite, bool)> {
    let ([_, _, inviter], questions) =
        (invites[0].key(), Vec::from_iter(invites.iter().map(question)));
    let have_ended = ask_server(matrix, &inviter.into(), &invites[0].room_id, &questions).await;
    invites
        .into_iter()
        .zip(have_ended)
        .filter_map(|(invite, answer)| Some((invite, answer?)))
        .collect()
}

/// Whether one of some servers says that an invite has ended, and none says otherwise.
pub async fn has_ended_at(
    matrix: &Matrix,
    servers: &[ServerName],
    room_id: &RoomId,
    (user, event_id): (&str, EventId),
) -> bool {
    let question = [Question { user_id: user.into(), event_id, received_ts: None }];
    let mut answers = Vec::new();
    for server in servers {
        let asking = timeout(
            Timers::DEFAULT.matrix.invite_check,
            ask_server(matrix, server, room_id, &question),
        );
        if let Ok([Some(has_ended)]) = asking.await.as_deref() {
            answers.push(*has_ended);
        }
    }
    answers.into_iter().min().unwrap_or(false)
}

async fn ask_server(
    matrix: &Matrix,
    server: &ServerName,
    room_id: &RoomId,
    questions: &[Question],
) -> Vec<Option<bool>> {
    let request = matrix.client.post(server, room_path(room_id, "ended_invites")).json(&questions);
    match request.max_response_bytes(MAX_ANSWER_BYTES).send().await {
        Ok(response) => response.json().await.unwrap_or_default(),
        Err(ClientError::Refused(error)) if matches!(error.status.as_u16(), 404 | 405) => {
            let asking =
                questions.iter().map(|it| ask_matrix_server(matrix, server, room_id, &it.user_id));
            join_all(Vec::from_iter(asking)).await
        }
        Err(_) => Vec::new(),
    }
}

/// Matrix has no such question, but only a user who is still invited gets the template of a leave.
async fn ask_matrix_server(
    matrix: &Matrix,
    server: &ServerName,
    room_id: &RoomId,
    user: &str,
) -> Option<bool> {
    match ask_for_template(&matrix.client, server, ("leave", room_id, user), &Default::default())
        .await
    {
        Ok(_) => Some(false),
        Err(ClientError::Refused(error))
            if error.status == 403 && error.errcode == "M_FORBIDDEN" =>
        {
            Some(true)
        }
        Err(_) => None,
    }
}

/// What to do about invites that have come before their events.
#[derive(Default)]
pub struct InvitersAhead {
    /// Whether such an event may be on its way.
    pub is_awaited: bool,
    /// The servers that may take the answer. There are none while our copy has the user banned.
    pub takers: Vec<ServerName>,
}

/// The servers in a held room whose invites of a user our copy still lacks, if it has nothing for that user to answer.
pub async fn inviters_ahead(
    matrix: &Matrix,
    room: &RoomHandle,
    user: &str,
) -> Result<InvitersAhead, JobError> {
    let (invites, user) = (matrix.invites.of(room.room_id(), user), user.to_owned());
    let look = move |room: &mut LiveRoom| {
        let state = room.present().state()?;
        let membership = crate::membership_in(room, state, &user)?;
        let mut inviters = Vec::new();
        if matches!(membership.as_deref(), Some("join" | "invite"))
            || !remaining_without_us(room)?.is_empty()
        {
            return Ok(InvitersAhead::default());
        }
        for invite in invites {
            let inviter = ServerName::from(invite.key()[2].as_str());
            if room.position(&invite.event_id).is_none()
                && room.present().is_in_room(&inviter)?
                && room.present().check_acl(&inviter).is_ok()
            {
                inviters.push(inviter);
            }
        }
        let is_awaited = !inviters.is_empty();
        inviters.retain(|_| membership.as_deref() != Some("ban"));
        Ok(InvitersAhead { is_awaited, takers: inviters })
    };
    room.run(Priority::Join, look).await
}

/// Tells a server for each of our invites of its users whether that has ended, or never got into the room.
pub(crate) async fn answer(
    State(matrix): State<Matrix>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Json<Vec<bool>>, MatrixError> {
    let mut questions: Vec<Question> = request.json()?;
    questions.truncate(MAX_FROM_ONE_SERVER);
    if !questions.iter().all(|it| is_user_of(&request.origin, &it.user_id)) {
        return Err(MatrixError::forbidden("that is not a user of your server"));
    }
    let standings = match matrix.members.taking_part(&room_id) {
        Some(member) => on_member(&member, questions).await?,
        None => {
            let look = move |room: &mut LiveRoom| on_resident(room, questions);
            matrix.room(&room_id)?.run_as(request.sender(), Priority::Live, look).await?
        }
    };
    let has_ended = |standing| matches!(standing, Standing::Ended | Standing::Absent);
    Ok(Json(standings.into_iter().map(has_ended).collect()))
}

fn question(invite: &Invite) -> Question {
    let Invite { user_id, event_id, received_ts, .. } = invite;
    Question { user_id: user_id.clone(), event_id: *event_id, received_ts: Some(*received_ts) }
}

/// A member has only each user's present entry.
async fn on_member(
    member: &Member,
    questions: Vec<Question>,
) -> Result<Vec<Standing>, MemberError> {
    let users = BTreeSet::from_iter(questions.iter().map(|it| (MEMBER, it.user_id.as_str())));
    let is_stale = member.status().stale;
    let entries = member.entries_with_own(&Vec::from_iter(users)).await?;
    let standing = |Question { user_id, event_id, received_ts }: &Question| {
        match entries.iter().find(|it| it.state_key() == Some(user_id)) {
            Some(entry) if entry.id() == *event_id => Standing::InForce,
            Some(entry) if membership_of(entry).as_deref() == Some("invite") => Standing::Unknown,
            // A wrong clock hides a new invite only until the room has it.
            Some(entry)
                if is_removal(entry)
                    && (entry.auth_events().contains(event_id)
                        || received_ts.is_some_and(|ts| ts <= entry.origin_server_ts())) =>
            {
                Standing::Ended
            }
            _ if is_stale => Standing::Unknown,
            _ => Standing::Absent,
        }
    };
    Ok(questions.iter().map(standing).collect())
}

fn on_resident(room: &mut LiveRoom, questions: Vec<Question>) -> Result<Vec<Standing>, JobError> {
    let (state, own_name) = (room.present().state()?, room.context.settings.name.clone());
    // The copy of a room that we have left shows only what had ended by then.
    let is_current = room.require_serving().is_ok() && room.present().is_in_room(&own_name)?;
    let standing = |Question { user_id, event_id, .. }: &Question| {
        let invite = room.position(event_id).filter(|&it| {
            room.key_at(it) == Some((MEMBER, user_id)) && room.verdict_at(it).is_ok()
        });
        let Some(invite) = invite else {
            return if is_current { Standing::Absent } else { Standing::Unknown };
        };
        let entry = room.get(state, MEMBER, user_id).and_then(|id| room.position(&id));
        let mut line = std::iter::successors(entry, |&it| room.replaced_at(it))
            .take_while(|&it| it >= invite)
            .skip_while(|&it| room.membership_at(it) == Some(Membership::Invite));
        if line.any(|it| it == invite) {
            Standing::Ended
        } else if is_current && entry == Some(invite) {
            Standing::InForce
        } else {
            Standing::Unknown
        }
    };
    Ok(questions.iter().map(standing).collect())
}
