//! Declines that no server could take. The invite is closed here at once, so that its server cannot keep the
//! user invited, and the leave is stored, here and on the replicas, until a server has taken it or all have refused.
//!
//! Such a leave comes late. It may replace only the memberships that its user has turned down, and a join from
//! before it, which a lost disk has made this server forget.
//!
//! An inviter that has missed our answer to its invite has no invite to end, and may deliver it again by itself. The
//! decline of such an invite is kept for the whole week, and is the answer to those retries.

use std::collections::HashMap;

use roomstate_event::{EventId, MAX_INPUT_BYTES, Pdu, RoomId, ServerName, server_of};
use roomstate_federation::{ClientError, MatrixError, now_ms};
use roomstate_node::copied;
use roomstate_node::tables::OWED_DECLINES;
use roomstate_node::{JobError, LiveRoom, Priority};
use roomstate_protocol::Timers;
use ruma::api::federation::event::get_event;
use serde::{Deserialize, Serialize};

use super::{Handshake, Residents, approved, is_in};
use crate::Invite;
use crate::invites::{MAX_CONTENT_BYTES, age_of, close_deliveries, close_invites, notices};
use crate::wire::{self, Transaction};
use crate::{Change, MEMBER, Matrix, membership_of};

/// Beyond this many, the inviter that is owed most loses its oldest.
const MAX_DECLINES: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
struct Decline {
    room_id: RoomId,
    user_id: String,
    /// The invites, and the joins that were never verified.
    ends: Vec<EventId>,
    /// The open invites that its user has seen.
    #[serde(default)]
    deliveries: Vec<(EventId, i64)>,
    /// Whether this server had no join of that user, so that one from before it is a forgotten one.
    #[serde(default)]
    knew_no_join: bool,
    /// Whether its takers have shut this server out. An ACL can be lifted, so their refusal is not final then.
    #[serde(default)]
    is_shut_out: bool,
    /// The inviter comes first.
    takers: Vec<ServerName>,
    /// The inviters that retry.
    #[serde(default)]
    retrying: Vec<ServerName>,
    content: String,
    owed_since_ts: i64,
}

enum Progress {
    Owed,
    /// No server takes it.
    Refused,
    Over,
}

/// Closes a user's invites to a room after its leave has failed, and owes that leave unless all have refused it.
pub(crate) async fn close_and_owe(
    matrix: &Matrix,
    (room_id, user): (&RoomId, &str),
    content: &str,
    failures: &[(ServerName, ClientError)],
) -> Result<(), MatrixError> {
    let invites = matrix.invites.of(room_id, user);
    let mut ends = Vec::from_iter(invites.iter().map(|it| it.event_id));
    let held = own_entry(matrix, room_id, user).await.ok().flatten();
    let membership = held.as_ref().and_then(membership_of);
    ends.extend(
        held.as_ref().filter(|_| membership.as_deref() == Some("invite")).map(|it| it.id()),
    );
    ends.extend(matrix.joins.awaiting_history(room_id, user).await?.map(|it| it.0));
    let may_yet_be_made = |it: &Invite| it.is_young() || it.is_retried;
    if ends.is_empty() || are_final(failures) && !invites.iter().any(may_yet_be_made) {
        return close_invites(matrix, room_id, user).await;
    }
    ends.extend(matrix.joins.unverified_of(room_id, user).await?);
    let decline = Decline {
        room_id: room_id.clone(),
        user_id: user.into(),
        ends,
        deliveries: invites.iter().map(Invite::delivery).collect(),
        knew_no_join: membership.as_deref() != Some("join"),
        is_shut_out: false,
        takers: failures.iter().map(|it| it.0.clone()).collect(),
        retrying: (invites.iter().filter(|it| it.is_retried))
            .filter_map(|it| server_of(&it.sender).map(Into::into))
            .collect(),
        content: if content.len() <= MAX_CONTENT_BYTES { content } else { "{}" }.into(),
        owed_since_ts: now_ms(),
    };
    owe(matrix, decline).await
}

/// Owes the leave that is to end a `join` which this server has given up and forgotten.
pub async fn owe_leave(
    matrix: &Matrix,
    (room_id, user): (&RoomId, &str),
    join: EventId,
    takers: Vec<ServerName>,
) -> Result<(), MatrixError> {
    owe(matrix, Decline::of_join((room_id, user), join, takers)).await
}

/// Owes the leave of a user who is joined in our copy of a room, since the `takers` that have shut this server out
/// refuse it. It is over once that copy has another membership of the user, such as the kick.
pub async fn owe_refused_leave(
    matrix: &Matrix,
    (room_id, user): (&RoomId, &str),
    takers: Vec<ServerName>,
) -> Result<(), MatrixError> {
    let entry = own_entry(matrix, room_id, user).await?;
    let Some(join) = entry.filter(|it| membership_of(it).as_deref() == Some("join")) else {
        return Ok(());
    };
    if refused_leaves(matrix, (room_id, user)).await?.iter().any(|it| it.ends == [join.id()]) {
        return Ok(());
    }
    let decline = Decline::of_join((room_id, user), join.id(), takers);
    owe(matrix, Decline { knew_no_join: false, is_shut_out: true, ..decline }).await
}

/// Drops such a leave, since its user has joined again. Says whether one was owed.
pub async fn drop_refused_leave(
    matrix: &Matrix,
    who: (&RoomId, &str),
) -> Result<bool, MatrixError> {
    let owed = refused_leaves(matrix, who).await?;
    for decline in &owed {
        delete(matrix, decline).await?;
    }
    Ok(!owed.is_empty())
}

async fn refused_leaves(matrix: &Matrix, who: (&RoomId, &str)) -> Result<Vec<Decline>, JobError> {
    let mut owed = stored(matrix).await?;
    owed.retain(|it| it.is_shut_out && (&it.room_id, &*it.user_id) == who);
    Ok(owed)
}

async fn owe(matrix: &Matrix, decline: Decline) -> Result<(), MatrixError> {
    if let Some(surplus) = surplus(&stored(matrix).await?) {
        delete(matrix, surplus).await?;
    }
    let (row, records) = (decline.clone(), &matrix.rooms.context().records);
    records
        .run(move |it| copied::put(it, OWED_DECLINES, &row.key(), &serde_json::to_vec(&row)?))
        .await?;
    // The invite stays open until the decline has its copies, so that the retry finds it.
    if let Err(error) = matrix.replicas.save_records(None).await {
        delete(matrix, &decline).await?;
        return Err(error.into());
    }
    decline.close(matrix).await?;
    matrix.spawn(keep_offering(matrix.clone(), decline));
    Ok(())
}

/// Goes on with the declines that a restart has interrupted.
pub(crate) async fn resume(matrix: Matrix) {
    for decline in stored(&matrix).await.unwrap_or_default() {
        matrix.spawn(keep_offering(matrix.clone(), decline));
    }
}

/// Goes on with one that a replica has handed back.
pub(crate) fn restore(matrix: &Matrix, row: &copied::Row) {
    if let Ok(decline) = serde_json::from_slice(&row.value) {
        matrix.spawn(keep_offering(matrix.clone(), decline));
    }
}

async fn keep_offering(matrix: Matrix, decline: Decline) {
    let (timers, age) = (&Timers::DEFAULT.matrix, || age_of(decline.owed_since_ts));
    let mut pause = *timers.invite_looks.start();
    while age() < timers.removal_notice {
        tokio::time::sleep(pause).await;
        pause = match decline.offer(&matrix).await {
            Ok(Progress::Refused) if !decline.retrying.is_empty() => {
                timers.removal_notice.saturating_sub(age())
            }
            Ok(Progress::Refused | Progress::Over) => break,
            Ok(Progress::Owed) | Err(_) => {
                (age() / 4).clamp(*timers.invite_looks.start(), *timers.invite_looks.end())
            }
        };
    }
    // Only the disk can fail here, and that stops the server.
    let _ = delete(&matrix, &decline).await;
}

impl Decline {
    fn of_join((room_id, user): (&RoomId, &str), join: EventId, takers: Vec<ServerName>) -> Self {
        Self {
            room_id: room_id.clone(),
            user_id: user.into(),
            ends: vec![join],
            deliveries: Vec::new(),
            knew_no_join: true,
            is_shut_out: false,
            takers,
            retrying: Vec::new(),
            content: "{}".into(),
            owed_since_ts: now_ms(),
        }
    }

    /// Closes what it turns down. A crash or a lost disk can leave that open.
    async fn close(&self, matrix: &Matrix) -> Result<(), MatrixError> {
        close_deliveries(matrix, (&self.room_id, &self.user_id), &self.deliveries).await?;
        Ok(matrix.joins.give_up_unverified(&self.room_id, &self.user_id, &self.ends).await?)
    }

    async fn offer(&self, matrix: &Matrix) -> Result<Progress, MatrixError> {
        let Self { room_id, user_id: user, .. } = self;
        if let Some(progress) = self.obstacle(matrix).await? {
            return Ok(progress);
        }
        // A refusal counts only once the inviter has had the time to put its invite into the room.
        let is_settled = age_of(self.owed_since_ts) >= Timers::DEFAULT.matrix.matrix_invite;
        let mut residents = Residents::new(matrix, &self.takers);
        while let Some(resident) = residents.next_untried() {
            let handshake =
                Handshake { matrix, resident: &resident, room_id, user, change: Change::Leave };
            let sent = match self.propose(&handshake).await {
                Ok(leave) => {
                    let leave = approved(matrix, leave).await?;
                    // The resident may have held its template back until the user had joined.
                    if let Some(progress) = self.obstacle(matrix).await? {
                        return Ok(progress);
                    }
                    handshake.send(leave).await
                }
                Err(error) => Err(error),
            };
            match sent {
                Ok((leave, _)) => {
                    return handshake.take_in(&leave, false).await.map(|()| Progress::Over);
                }
                Err(error) => residents.note_failure(resident, error),
            }
        }
        let is_refused = is_settled && !self.is_shut_out && are_final(&residents.failures);
        Ok(if is_refused { Progress::Refused } else { Progress::Owed })
    }

    /// The leave on a resident's template, if it may replace the membership that this cites.
    async fn propose(&self, handshake: &Handshake<'_>) -> Result<Pdu, ClientError> {
        let leave = handshake.propose(&self.content).await?.event;
        if self.ends.iter().any(|it| leave.auth_events().contains(it)) {
            return Ok(leave);
        }
        for &id in leave.auth_events() {
            match fetch(handshake, &leave, id).await {
                Ok(Some(cited)) if self.follows_join(&cited) => return Ok(leave),
                Err(error) if !is_final(&error) => return Err(error),
                _ => {}
            }
        }
        Err(ClientError::Refused(MatrixError::forbidden("the invite has ended")))
    }

    /// Whether an event is a join that the user had made before this decline. Both have their times from this
    /// server's clock, which tells nothing once it has been put back.
    fn follows_join(&self, event: &Pdu) -> bool {
        self.knew_no_join
            && (event.event_type(), event.state_key()) == (MEMBER, Some(&self.user_id))
            && membership_of(event).as_deref() == Some("join")
            && (event.origin_server_ts()..=now_ms()).contains(&self.owed_since_ts)
    }

    /// What this server itself knows against signing the leave now. A template can lie.
    async fn obstacle(&self, matrix: &Matrix) -> Result<Option<Progress>, MatrixError> {
        let Self { room_id, user_id: user, ends, .. } = self;
        let (context, key) = (matrix.rooms.context(), self.key());
        if context.losses.may_lack_anything() || !matrix.replicas.has_room_list() {
            return Ok(Some(Progress::Owed));
        }
        if context.records.run(move |it| it.get(OWED_DECLINES, &key)).await?.is_none() {
            return Ok(Some(Progress::Over));
        }
        self.close(matrix).await?;
        let invites = matrix.invites.of(room_id, user);
        // An invite that is delivered again is a new question to its user.
        if invites.iter().any(|it| ends.contains(&it.event_id)) {
            return Ok(Some(Progress::Over));
        }
        if invites.iter().any(|it| !it.is_disowned)
            || matrix.joins.has_unverified(room_id, user).await?
            || matrix.joins.is_pending_for(room_id, user).await?
        {
            return Ok(Some(Progress::Owed));
        }
        if self.is_shut_out {
            let entry = own_entry(matrix, room_id, user).await?;
            return Ok(entry.is_none_or(|it| !ends.contains(&it.id())).then_some(Progress::Over));
        }
        if !is_in(matrix, room_id).await? {
            return Ok(None);
        }
        Ok(match own_entry(matrix, room_id, user).await? {
            Some(entry) if ends.contains(&entry.id()) || self.follows_join(&entry) => None,
            Some(entry) if membership_of(&entry).as_deref() == Some("join") => Some(Progress::Over),
            _ => Some(Progress::Owed),
        })
    }

    fn key(&self) -> Vec<u8> {
        serde_json::json!([self.room_id, self.user_id, self.owed_since_ts]).to_string().into()
    }
}

/// One of the events that a leave cites, from the resident that has proposed it.
async fn fetch(
    Handshake { matrix, resident, .. }: &Handshake<'_>,
    leave: &Pdu,
    id: EventId,
) -> Result<Option<Pdu>, ClientError> {
    let request =
        wire::prepare(&matrix.client, resident, get_event::v1::Request::new(wire::id(id)?))?;
    let Transaction { pdus } =
        request.max_response_bytes(MAX_INPUT_BYTES).send().await?.json().await?;
    let event = pdus.first().and_then(|it| Pdu::parse(it.get().as_bytes(), leave.version()).ok());
    Ok(event.filter(|it| it.id() == id))
}

fn are_final(failures: &[(ServerName, ClientError)]) -> bool {
    failures.iter().all(|(_, failure)| is_final(failure))
}

fn is_final(failure: &ClientError) -> bool {
    matches!(failure, ClientError::Refused(it) if matches!(it.status.as_u16(), 400 | 403) || it.errcode == "M_NOT_FOUND")
}

/// The one that makes room for another, if that is needed.
fn surplus(owed: &[Decline]) -> Option<&Decline> {
    let mut counts = HashMap::<_, usize>::new();
    owed.iter().for_each(|it| *counts.entry(it.takers.first()).or_default() += 1);
    let heaviest = owed.iter().max_by_key(|it| (counts[&it.takers.first()], -it.owed_since_ts));
    heaviest.filter(|_| owed.len() >= MAX_DECLINES)
}

/// A user's membership in our own view of a room, which is old if we have left.
async fn own_entry(matrix: &Matrix, room_id: &RoomId, user: &str) -> Result<Option<Pdu>, JobError> {
    if let Some(member) = matrix.members.taking_part(room_id) {
        return Ok(member.entry(MEMBER, user).await?);
    }
    let (Some(room), user) = (matrix.rooms.get(room_id), user.to_owned()) else { return Ok(None) };
    let look = move |room: &mut LiveRoom| {
        let state = room.present().state()?;
        room.get(state, MEMBER, &user).map(|id| room.held(&id)).transpose()
    };
    room.run(Priority::Live, look).await
}

async fn stored(matrix: &Matrix) -> Result<Vec<Decline>, JobError> {
    notices::rows(matrix, OWED_DECLINES).await
}

async fn delete(matrix: &Matrix, decline: &Decline) -> Result<(), JobError> {
    let key = decline.key();
    matrix.rooms.context().records.run(move |it| copied::delete(it, OWED_DECLINES, &key)).await?;
    // Its reason may be redacted.
    matrix.replicas.scrub_records_soon();
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_inviter_s_junk_pushes_out_only_its_own() {
        let owed = Vec::from_iter((0..MAX_DECLINES as i64).map(|ts| Decline {
            room_id: "!room:a".into(),
            user_id: "@bo:b".into(),
            ends: Vec::new(),
            deliveries: Vec::new(),
            knew_no_join: true,
            is_shut_out: false,
            takers: vec![if ts < 3 { "honest" } else { "junk" }.into()],
            retrying: Vec::new(),
            content: "{}".into(),
            owed_since_ts: ts,
        }));
        assert!(surplus(&owed[1..]).is_none());
        assert_eq!(surplus(&owed).unwrap().owed_since_ts, 3);
    }
}
