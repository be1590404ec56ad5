//! Inviting another server's user.

use roomstate_event::json::Raw;
use roomstate_event::{Pdu, json, server_of};
use roomstate_federation::{ClientError, MatrixError, escape};
use roomstate_node::author::Planner;
use roomstate_node::{Condition, Draft, JobError, LiveRoom, Memberships, Priority, RoomHandle};
use roomstate_protocol::Timers;

use super::{Countersigned, InviteRequest, close_answered, notices};
use crate::answers::{all_failed, countersigned};
use crate::outbox::send_transaction;
use crate::{MEMBER, Matrix};

/// Makes an invite of another server's user, and saves it once that server has signed it too.
pub(crate) async fn invite(
    matrix: &Matrix,
    room: &RoomHandle,
    draft: Draft,
    planner: Option<&Planner>,
    invited: &str,
) -> Result<Pdu, MatrixError> {
    let (key, condition) = (matrix.signing_key().clone(), draft.condition);
    let planned = match planner {
        Some(planner) => Some(planner.event_in(room, Priority::Live, draft.clone()).await?),
        None => None,
    };
    let make = move |room: &mut LiveRoom| {
        let (event, is_new) = match planned {
            Some(event) => (event, true),
            None => match roomstate_node::author::already_sent(room, &draft, None)? {
                Some(event) => (event, false),
                None => (room.present().draft(draft)?.try_sign(&key)?, true),
            },
        };
        let before = room.state_after(event.prev_events())?;
        let preview = roomstate_node::invite::preview(room, before, Some(event.sender()))?;
        Ok((event, is_new, preview))
    };
    // It must not overtake the kick that it follows.
    crate::until_sent(matrix, room, &invited.into()).await;
    let (event, is_new, preview) = room.run(Priority::Live, make).await?;
    if !is_new {
        // That server may have lost it, or closed it after a decline that reached nobody.
        return deliver(matrix, invited, (&event, condition), &preview).await.map(|_| event);
    }
    let event = roomstate_node::policy::with_signature(room, event).await?;
    let event = deliver(matrix, invited, (&event, condition), &preview).await?;
    // The invited server has taken as long as it liked.
    if let Condition::InPlaceOf(expected) = condition {
        let user = event.state_key().unwrap_or_default().to_owned();
        let look = move |room: &mut LiveRoom| {
            let state = room.present().state()?;
            (room.get(state, MEMBER, &user) == expected).then_some(()).ok_or(JobError::Outdated)
        };
        room.run(Priority::Live, look).await?;
    }
    let saved = matrix.author.save_unless_overtaken(room, event).await?;
    let reason = "the invite would undo changes that came while it was being signed";
    Ok(saved.ok_or_else(|| match planner {
        Some(_) => JobError::forbidden(format!("{reason}. A new txn_id makes another")),
        None => JobError::unavailable(reason),
    })?)
}

/// Hands an invite to the invited server, and returns it with that server's signature.
pub(crate) async fn deliver(
    matrix: &Matrix,
    invited: &str,
    (event, condition): (&Pdu, Condition),
    preview: &[Pdu],
) -> Result<Pdu, MatrixError> {
    let delivering = async {
        let (room_id, id) = (escape(event.room_id()), escape(&event.id().to_string()).to_string());
        let body = InviteRequest {
            room_version: event.version().to_string(),
            event: event.into(),
            invite_room_state: Some(preview.iter().map(Raw::from).collect()),
            // Only the owed invites of a new room ask to replace no membership.
            is_retried: condition == Condition::InPlaceOf(None),
        };
        let path = format!("/_matrix/federation/v2/invite/{room_id}/{id}");
        let request = matrix.client.put(invited, path).json(&body);
        let request = request.timeout(Timers::DEFAULT.matrix.matrix_invite);
        let answer: Countersigned = request.send().await?.json().await?;
        countersigned(matrix, invited, event, Some(&answer.event)).await
    };
    delivering.await.map_err(|error: ClientError| all_failed("the invite", &[(invited, error)]))
}

/// Whether a request that `began_ts` has been answered with an earlier invite, which its server may pass over.
/// A Synapse does, even if it has closed that invite after a decline that reached nobody.
pub async fn may_be_passed_over(
    matrix: &Matrix,
    draft: &Draft,
    event: &Pdu,
    began_ts: i64,
) -> bool {
    let is_repeat = draft.condition == Condition::RulesAlone && event.origin_server_ts() < began_ts;
    let Some(invited) = invited_server(draft, matrix.name()).filter(|_| is_repeat) else {
        return false;
    };
    !send_transaction(matrix, invited, Vec::new()).await.is_ok_and(|it| it.roomstate)
}

/// The other server whose user a draft invites.
pub(crate) fn invited_server<'a>(draft: &'a Draft, own_name: &str) -> Option<&'a str> {
    let user = draft.state_key.as_deref().filter(|_| draft.event_type == MEMBER)?;
    let server = server_of(user).filter(|name| *name != own_name)?;
    let content = json::canonical(draft.content.as_bytes()).ok()?;
    (json::get(&content, "membership") == Some(r#""invite""#)).then_some(server)
}

impl Memberships for Matrix {
    async fn remote_invite(
        &self,
        room: &RoomHandle,
        draft: &Draft,
        planner: Option<&Planner>,
    ) -> Result<Option<Pdu>, JobError> {
        let Some(invited) = invited_server(draft, self.name()) else { return Ok(None) };
        Ok(Some(invite(self, room, draft.clone(), planner, invited).await?))
    }

    async fn authorised_join(
        &self,
        room: &RoomHandle,
        draft: Draft,
        refused: JobError,
    ) -> Result<Draft, JobError> {
        roomstate_node::restricted::authorise(&self.directory, room, draft, refused).await
    }

    async fn settle_invites(&self, room: &RoomHandle, event: &Pdu) -> Result<(), JobError> {
        notices::owe_as_resident(self, room, event).await?;
        if event.event_type() == MEMBER && event.state_key() == Some(event.sender()) {
            close_answered(self, event).await?;
        }
        Ok(())
    }
}
