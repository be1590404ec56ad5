//! Telling which invites have ended.
//!
//! Our own view of the room says so if it can. Otherwise the inviting server is asked. It may take its
//! invites back anyway, so believing it gives nobody more power. If it cannot tell, the operator's witnesses
//! that hold the room may have seen the end.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::extract::{Path, Query, State};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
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

use super::{Invite, Key, MAX_FROM_ONE_SERVER, is_removal};
use crate::{MEMBER, Matrix, membership_of};

const ASKED_AT_ONCE: usize = 64;
/// Strangers choose these rooms, and our joins need the witnesses more.
const ASKED_OF_WITNESSES_AT_ONCE: usize = 4;
const MAX_ANSWER_BYTES: usize = 4 << 10;

/// What our view of a room says about an invite.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Standing {
    InForce,
    /// A kick, a ban or its user's answer has come after it.
    Ended,
    /// The room lacks it. Unless we have sent it, it may be on its way.
    Absent,
    Unknown,
}

/// What a server says about an invite.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Reply {
    /// Whether it has ended or is absent. An earlier version and a Matrix server say no more.
    IsOver(bool),
    Standing(Standing),
}

#[derive(Deserialize)]
pub(crate) struct Wanted {
    #[serde(default)]
    standing: bool,
}

impl Reply {
    fn is_over(self) -> bool {
        matches!(self, Self::IsOver(true) | Self::Standing(Standing::Ended | Standing::Absent))
    }
}

/// An invite, as another server is asked about it.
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

/// Those of the invites of which their own servers or our witnesses say in time that they have ended.
pub(super) async fn disowned(matrix: &Matrix, invites: Vec<Invite>) -> Vec<Invite> {
    ask_others(matrix, invites).await.into_iter().filter(|it| it.1).map(|it| it.0).collect()
}

/// Those of the invites about which their own servers or our witnesses answer in time, each with whether it has ended.
pub(super) async fn ask_others(matrix: &Matrix, invites: Vec<Invite>) -> Vec<(Invite, bool)> {
    let ask_inviter = async |invites: Vec<Invite>| {
        let [_, _, inviter] = invites[0].key();
        let questions = Vec::from_iter(invites.iter().map(question));
        let replies = ask_server(matrix, &inviter.into(), &invites[0].room_id, &questions).await;
        Vec::from_iter(
            invites.iter().zip(replies).filter_map(|(it, reply)| Some((it.key(), reply?))),
        )
    };
    let asking = Vec::from_iter(by_inviter(&invites).map(ask_inviter));
    let mut replies = in_time(asking, ASKED_AT_ONCE).await;
    replies.retain(|_, it| *it != Reply::Standing(Standing::Unknown));
    let untold = by_inviter(invites.iter().filter(|it| !replies.contains_key(&it.key())));
    let asking = Vec::from_iter(untold.map(|it| ask_witnesses(matrix, it)));
    replies.extend(in_time(asking, ASKED_OF_WITNESSES_AT_ONCE).await);
    let told = |it: Invite| replies.get(&it.key()).map(|reply| (it, reply.is_over()));
    invites.into_iter().filter_map(told).collect()
}

/// Each server's invites to each room.
fn by_inviter<'a>(
    invites: impl IntoIterator<Item = &'a Invite>,
) -> std::vec::IntoIter<Vec<Invite>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for invite in invites {
        let [room_id, _, inviter] = invite.key();
        groups.entry((room_id, inviter)).or_default().push(invite.clone());
    }
    Vec::from_iter(groups.into_values()).into_iter()
}

async fn in_time(
    asking: Vec<impl Future<Output = Vec<(Key, Reply)>>>,
    at_once: usize,
) -> BTreeMap<Key, Reply> {
    let replies = futures::stream::iter(asking).buffer_unordered(at_once);
    replies
        .take_until(sleep(Timers::DEFAULT.matrix.invite_check))
        .concat()
        .await
        .into_iter()
        .collect()
}

/// Those of one room's invites that enough of the operator's witnesses have seen end.
/// A witness that lacks one, or still has it in force, may be behind.
async fn ask_witnesses(matrix: &Matrix, invites: Vec<Invite>) -> Vec<(Key, Reply)> {
    let witnesses = &matrix.rooms.context().settings.witnesses;
    let Ok(Some(policy)) = witnesses.policy() else { return Vec::new() };
    let others = witnesses.servers.iter().filter(|it| *it != matrix.name());
    let (room_id, questions) = (&invites[0].room_id, Vec::from_iter(invites.iter().map(question)));
    let asking = Vec::from_iter(others.map(|it| ask_roomstate(matrix, it, room_id, &questions)));
    let (mut answers, mut heard) = (FuturesUnordered::from_iter(asking), Vec::<Vec<_>>::new());
    let mut agreed = Vec::new();
    while agreed.len() < invites.len()
        && let Some(answer) = answers.next().await
    {
        heard.extend(answer.ok());
        let verdict = |(index, invite): (usize, &Invite)| {
            let ended = Reply::Standing(Standing::Ended);
            let count = heard.iter().filter(|it| it.get(index) == Some(&ended)).count();
            (count >= policy.threshold()).then(|| (invite.key(), ended))
        };
        agreed = invites.iter().enumerate().filter_map(verdict).collect();
    }
    agreed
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
        if let Ok([Some(reply)]) = asking.await.as_deref() {
            answers.push(reply.is_over());
        }
    }
    answers.into_iter().min().unwrap_or(false)
}

async fn ask_server(
    matrix: &Matrix,
    server: &ServerName,
    room_id: &RoomId,
    questions: &[Question],
) -> Vec<Option<Reply>> {
    match ask_roomstate(matrix, server, room_id, questions).await {
        Ok(replies) => replies.into_iter().map(Some).collect(),
        Err(ClientError::Refused(error)) if matches!(error.status.as_u16(), 404 | 405) => {
            let asking =
                questions.iter().map(|it| ask_matrix_server(matrix, server, room_id, &it.user_id));
            join_all(Vec::from_iter(asking))
                .await
                .into_iter()
                .map(|it| it.map(Reply::IsOver))
                .collect()
        }
        Err(_) => Vec::new(),
    }
}

async fn ask_roomstate(
    matrix: &Matrix,
    server: &ServerName,
    room_id: &RoomId,
    questions: &[Question],
) -> Result<Vec<Reply>, ClientError> {
    let request = matrix.client.post(server, room_path(room_id, "ended_invites?standing=true"));
    request.json(&questions).max_response_bytes(MAX_ANSWER_BYTES).send().await?.json().await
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

/// Whether a user has a young invite that a member's feed has yet to bring, and no ban.
pub async fn is_invite_unfed(
    matrix: &Matrix,
    member: &Member,
    user: &str,
) -> Result<bool, JobError> {
    let invites = matrix.invites.of(member.room_id(), user);
    let young = invites.iter().filter(|it| it.is_young()).map(question).collect();
    let standings = on_member(member, young).await?;
    let entry = member.entry(MEMBER, user).await?;
    Ok(standings.iter().any(|it| matches!(it, Standing::Absent | Standing::Unknown))
        && !matches!(entry.as_ref().and_then(membership_of).as_deref(), Some("ban" | "invite")))
}

/// Tells a server for each of some invites of its users whether that has ended, or never got into the room.
pub(crate) async fn answer(
    State(matrix): State<Matrix>,
    Path(room_id): Path<RoomId>,
    Query(wanted): Query<Wanted>,
    request: Signed,
) -> Result<Json<Vec<Reply>>, MatrixError> {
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
    let replies = standings.into_iter().map(Reply::Standing);
    Ok(Json(
        replies.map(|it| if wanted.standing { it } else { Reply::IsOver(it.is_over()) }).collect(),
    ))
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
