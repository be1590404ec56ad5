//! Taking in the signed join, knock or leave of another server's user.

use std::sync::Arc;

use roomstate_event::{EventId, Pdu, ServerName, is_user_of};
use roomstate_protocol::admission::Sender;
use roomstate_room::Inserted;

use crate::policy::with_signature_if;
use crate::policy_server::Need;
use crate::rooms::{membership_of, require_not_left_behind};
use crate::{Delivery, Draft, JobError, LiveRoom, Priority, RoomHandle};

/// The memberships that a server can ask another to make for its own users.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// `make_join` and `send_join`.
    Join,
    /// `make_knock` and `send_knock`.
    Knock,
    /// `make_leave` and `send_leave`.
    Leave,
}

/// Passes on to the servers that speak only Matrix what this server takes for others: their joins,
/// knocks and leaves, and every event of a member.
pub trait MatrixRelay: Send + Sync {
    /// Notes such an event, in the job that inserts it.
    fn note_taken(&self, room: &mut LiveRoom, id: EventId) -> Result<(), JobError>;

    /// The newest events of which that was noted.
    fn taken(&self, room: &mut LiveRoom) -> Result<Vec<EventId>, JobError>;

    /// Says that the noted events are durable, and may be sent.
    fn pass_on(&self, room: &RoomHandle);
}

impl Change {
    /// The change for a value of `membership`.
    pub fn named(membership: &str) -> Option<Self> {
        [Self::Join, Self::Knock, Self::Leave].into_iter().find(|it| it.as_str() == membership)
    }

    /// The event by which a user makes this change.
    pub fn draft(self, user: &str) -> Draft {
        Draft {
            condition: crate::Condition::RulesAlone,
            sender: user.into(),
            event_type: "m.room.member".into(),
            state_key: Some(user.into()),
            content: format!(r#"{{"membership":"{}"}}"#, self.as_str()),
        }
    }

    /// The value of `membership`.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Join => "join",
            Self::Knock => "knock",
            Self::Leave => "leave",
        }
    }
}

/// Checks and saves the signed `change` of one of the sender's users. The event is accepted and
/// durable when this returns, but the replicas do not have it yet.
///
/// `then` reads the room in the same job.
pub async fn take_membership<T: Send + 'static>(
    (room, relay): (&RoomHandle, Arc<dyn MatrixRelay>),
    sender: Sender,
    (change, event): (Change, &Pdu),
    then: impl FnOnce(&mut LiveRoom, &Pdu) -> Result<T, JobError> + Send + 'static,
) -> Result<T, JobError> {
    let is_change = membership_of(event).as_deref() == Some(change.as_str());
    if !is_change || event.state_key() != Some(event.sender()) || event.room_id() != room.room_id()
    {
        return Err(JobError::malformed(format!("that is not a {} of this room", change.as_str())));
    }
    require_user_of(&sender.name, event.sender())?;
    let mut event = room.keys().verify_seeking(event, None).await?;
    if room.summary().may_have_policy {
        // Its sender cannot know the policy server yet, and every reader would have to ask that.
        let signing = with_signature_if(room, event.into_pdu(), Need::Optional, check_now);
        event = room.keys().verify_seeking(&Box::pin(signing).await?, None).await?;
    }
    // While many joins wait here, no further ones begin.
    let _turn = room.template_turn().ok();
    room.keys().wait_until_saved(&event).await;

    // Anybody who has seen a join can send it again, so a request's cost goes to its address and to
    // the event, and not to the server's name. The door charges that once.
    let payer = Sender { name: event.id().to_string().into(), address: sender.address };
    let (handle, noting) = (room.clone(), relay.clone());
    let insert = move |room: &mut LiveRoom| {
        check_now(room, &event)?;
        let is_new = Delivery::handshake(sender).admit(room, event.clone())?? == Inserted::Resolved;
        if is_new {
            if change == Change::Join {
                room.present().note_join();
            }
            noting.note_taken(room, event.id())?;
        }
        let outcome = match room.position(&event.id()).map(|at| room.verdict_at(at)) {
            None => Err(JobError::unavailable("the event has to wait")),
            Some(Err(rule)) => Err(JobError::forbidden(rule)),
            Some(Ok(())) => then(room, &event),
        };
        Ok((outcome, is_new))
    };
    // A task of its own passes the event on, even if its sender hangs up.
    let saving = tokio::spawn(async move {
        let (outcome, is_new) = handle.run_as(payer, Priority::Join, insert).await?;
        if is_new {
            relay.pass_on(&handle);
        }
        outcome
    });
    saving.await.map_err(JobError::internal)?
}

/// Refuses an event that would wait, or whose user has been banned since the template was made.
fn check_now(room: &mut LiveRoom, event: &Pdu) -> Result<(), JobError> {
    room.require_serving()?;
    // The sender of an event that is here already may only have missed the answer.
    if room.position(&event.id()).is_none() {
        require_not_left_behind(room)?;
    }
    room.present().check_acl(event.origin())?;
    let mut cited = event.prev_events().iter().chain(event.auth_events());
    if let Some(unknown) = cited.find(|id| room.position(id).is_none()) {
        return Err(JobError::Unresolved(*unknown));
    }
    room.present().check(event)
}

/// Refuses a user who does not belong to the requesting server.
pub fn require_user_of(origin: &ServerName, user: &str) -> Result<(), JobError> {
    match is_user_of(origin, user) {
        true => Ok(()),
        false => Err(JobError::forbidden("that is not a user of your server")),
    }
}
