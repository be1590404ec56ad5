//! Events and rooms that this server makes for its own users.

mod before_removal;
mod create;
mod dummy;
mod holds;
pub(crate) mod old_parents;
mod overtaken;
mod plan_erasure;
mod plans;
pub(crate) mod redacted_levels;
pub(crate) mod retries;
mod signer;

use std::sync::Arc;

use roomstate_event::{EventError, EventId, Keys, Pdu, RoomId, SigningKey, is_user_of};
use roomstate_federation::{MatrixError, now};
use roomstate_protocol::Timers;

pub use self::create::NewRoom;
use self::overtaken::would_undo;
pub(crate) use self::overtaken::{SUPERSEDED, can_be_superseded, supersedes};
pub use self::plans::{Elsewhere, Plan, Planner, Taker};
pub use self::retries::{Transaction, Turns};
use self::signer::Signer;
use crate::keys::Verified;
use crate::policy_server::Need;
use crate::replicas::Replicas;
use crate::rooms::{
    Act, Rooms, membership_of, remaining_without_us, require_current, until_current,
};
use crate::{Condition, Delivery, Draft, JobError, LiveRoom, Priority, RoomHandle, Source};

/// Makes, signs and saves the events of this server's users. Cheap to clone.
#[derive(Clone)]
pub struct Author {
    rooms: Rooms,
    replicas: Replicas,
    key: Arc<SigningKey>,
    turns: Arc<Turns>,
    holds: Arc<holds::Holds>,
    has_new_plan: Arc<tokio::sync::Notify>,
    /// Held while a room is created, so that two requests of one transaction make one room.
    creating: Arc<tokio::sync::Mutex<()>>,
}

/// Why an event or a room was not acknowledged.
#[derive(Debug, thiserror::Error)]
pub enum AuthorError {
    /// Nothing was made.
    #[error(transparent)]
    Refused(#[from] JobError),
    /// The event was made, and may reach other servers.
    #[error(
        "{cause}. The event {event_id} is saved here, and may reach other servers. \
         Repeat the request to have it acknowledged"
    )]
    EventLeft {
        /// What failed afterwards.
        cause: JobError,
        /// The event.
        event_id: EventId,
    },
    /// The room was made.
    #[error(
        "{cause}. The room {room_id} exists here. Repeat the request to finish it, or delete it"
    )]
    RoomLeft {
        /// What failed afterwards.
        cause: JobError,
        /// The room.
        room_id: RoomId,
    },
}

/// Why other servers would not take an event under our signature.
pub(crate) enum SigningError {
    Malformed(EventError),
    NeedsOtherSigner(String),
}

impl From<SigningError> for JobError {
    fn from(error: SigningError) -> Self {
        match error {
            SigningError::Malformed(error) => error.into(),
            SigningError::NeedsOtherSigner(reason) => Self::forbidden(reason),
        }
    }
}

impl From<AuthorError> for MatrixError {
    fn from(error: AuthorError) -> Self {
        let message = error.to_string();
        let mut response = match error {
            AuthorError::Refused(cause) => return cause.into(),
            AuthorError::EventLeft { cause, event_id } => {
                Self::from(cause).with("event_id", event_id.to_string())
            }
            AuthorError::RoomLeft { cause, room_id } => {
                Self::from(cause).with("room_id", &*room_id)
            }
        };
        response.message = message;
        response
    }
}

/// The steps of a membership change that involve other servers or other rooms.
pub trait Memberships: Sync {
    /// If the draft invites a remote server's user: the invite, saved once that server has signed it.
    fn remote_invite(
        &self,
        room: &RoomHandle,
        draft: &Draft,
        planner: Option<&Planner>,
    ) -> impl Future<Output = Result<Option<Pdu>, JobError>> + Send;

    /// If the draft is a join that was `refused` for want of an authoriser: the draft with one.
    fn authorised_join(
        &self,
        room: &RoomHandle,
        draft: Draft,
        refused: JobError,
    ) -> impl Future<Output = Result<Draft, JobError>> + Send;

    /// Settles the invites that a saved event answers or takes back.
    fn settle_invites(
        &self,
        room: &RoomHandle,
        event: &Pdu,
    ) -> impl Future<Output = Result<(), JobError>> + Send;
}

impl Author {
    /// An author that signs with `key`, and has `replicas` save copies.
    pub fn new(rooms: Rooms, replicas: Replicas, key: SigningKey) -> Self {
        Self {
            rooms,
            replicas,
            key: key.into(),
            turns: Arc::default(),
            holds: Arc::default(),
            has_new_plan: Arc::default(),
            creating: Arc::default(),
        }
    }

    /// Sends an event as one of this server's users, and returns it once it is acknowledged, with
    /// the number of its copies.
    ///
    /// A retry acknowledges the event of the earlier request instead. One that no replica has
    /// waits for `without_copies`.
    pub async fn send<F: Future<Output = Result<(), JobError>>>(
        &self,
        room: &RoomHandle,
        draft: Draft,
        txn_id: Option<&str>,
        memberships: &impl Memberships,
        without_copies: impl FnOnce(Pdu) -> F,
    ) -> Result<(Pdu, usize), AuthorError> {
        self.require_own_user(&draft.sender)?;
        room.keys().certify_own_key().await.map_err(uncertified)?;
        let (transaction, request) = retries::identify(room.room_id(), &draft, txn_id)?;

        let attempt = self.rooms.context().refusals.take(request);
        let event = match attempt.left {
            Some(id) => room.run_admitted(Priority::Live, move |room| Ok(room.event(&id)?)).await?,
            None => None,
        };
        let event = match event {
            Some(event) => event,
            None => self.make(room, draft, transaction, memberships).await?,
        };
        let acknowledge = async {
            memberships.settle_invites(room, &event).await?;
            match self.replicas.save_copies_with_past(&event).await? {
                0 => without_copies(event.clone()).await.map(|()| 0),
                copies => Ok(copies),
            }
        };
        match acknowledge.await {
            Ok(copies) => {
                attempt.end();
                self.discard_plan_of(&event, transaction);
                Ok((event, copies))
            }
            Err(cause) => {
                attempt.leave(event.id());
                if membership_of(&event).is_some() {
                    let noted =
                        self.rooms.context().refusals.take(Some(retries::digest(&event.id())));
                    noted.leave(event.id());
                }
                Err(AuthorError::EventLeft { cause, event_id: event.id() })
            }
        }
    }

    /// Sends state events. They share one commit, unless a policy server may have to sign each.
    pub(crate) async fn send_all(
        &self,
        room: &RoomHandle,
        drafts: Vec<Draft>,
    ) -> Result<NotSent, JobError> {
        room.keys().certify_own_key().await.map_err(uncertified)?;
        let at_once = if room.summary().may_have_policy { 1 } else { usize::MAX };
        let (mut last, mut not_sent) = (None, NotSent::default());
        for drafts in drafts.chunks(at_once).map(<[_]>::to_vec) {
            let save = move |room: &mut LiveRoom, signer: &mut Signer| {
                save_all(room, drafts, not_sent, signer)
            };
            let saved;
            (saved, not_sent) =
                self.run_signing(room, (Priority::Live, false), Need::Optional, save).await?;
            last = saved.or(last);
        }
        if let Some(last) = last {
            self.replicas.save_copies_with_past(&last).await?;
        }
        Ok(not_sent)
    }

    /// Whether a request is a retry of one whose event is in our copy of the room.
    pub async fn is_retry(
        &self,
        room_id: &RoomId,
        draft: &Draft,
        txn_id: Option<&str>,
    ) -> Result<bool, JobError> {
        let (Some(room), Some(_)) = (self.rooms.get(room_id), txn_id) else { return Ok(false) };
        let (transaction, _) = retries::identify(room_id, draft, txn_id)?;
        let find = move |room: &mut LiveRoom| retries::event_of(room, transaction);
        Ok(room.run(priority_of(draft), find).await?.is_some())
    }

    /// Saves a membership in our copy of a room, even if this server has left it. Only our operator can
    /// know that no other resident has stayed. The replicas do not have the event yet.
    pub async fn save_in_own_copy(&self, room: &RoomHandle, draft: Draft) -> Result<Pdu, JobError> {
        room.keys().certify_own_key().await.map_err(uncertified)?;
        let save = move |room: &mut LiveRoom, signer: &mut Signer| {
            let unsigned = room.present().draft(draft)?;
            signer.admit(room, unsigned)
        };
        // The policy server of a room that we have left may be gone, and need not answer us.
        let has_left = room.run(Priority::Join, crate::rooms::is_out).await?;
        let need = if has_left { Need::Optional } else { Need::Required };
        self.run_signing(room, (Priority::Join, false), need, save).await
    }

    /// Saves an event of ours that another server has signed too, unless it would undo what has come
    /// meanwhile. One job does both, so nothing can come between.
    pub async fn save_unless_overtaken(
        &self,
        room: &RoomHandle,
        event: Pdu,
    ) -> Result<Option<Pdu>, JobError> {
        let key = self.key.clone();
        let save = move |room: &mut LiveRoom| {
            if room.position(&event.id()).is_none() && would_undo(room, &event)? {
                return Ok(None);
            }
            sign_and_admit(room, event, &key).map(Some)
        };
        room.run(Priority::Live, save).await
    }

    /// Refuses a user of another server.
    pub fn require_own_user(&self, user: &str) -> Result<(), JobError> {
        let name = self.key.server();
        if is_user_of(name, user) {
            return Ok(());
        }
        Err(JobError::forbidden(format!(
            "{user} is not a user of this server, such as @alice:{name}"
        )))
    }

    /// Saves the event for a draft in its room, unless an earlier request has.
    async fn make(
        &self,
        room: &RoomHandle,
        draft: Draft,
        transaction: Option<Transaction>,
        memberships: &impl Memberships,
    ) -> Result<Pdu, JobError> {
        until_current(room).await;
        let is_member_event = draft.event_type == "m.room.member";
        let priority = priority_of(&draft);
        let planner = match transaction.filter(|_| self.may_plan(&draft.event_type)) {
            Some(transaction) => Some(self.planner(transaction, draft.condition).await),
            None => None,
        };
        let (planner, content) = (planner.as_ref(), draft.content.clone());
        let find =
            move |room: &mut LiveRoom| retries::event_of_request(room, transaction, &content);
        if planner.is_some()
            && let Some(event) = room.run(priority, find).await?
        {
            return Ok(event);
        }
        let draft = match planner.filter(|_| is_member_event) {
            Some(planner) => planner.first_draft(draft).await?,
            None => draft,
        };
        if is_member_event
            && let Some(invite) = memberships.remote_invite(room, &draft, planner).await?
        {
            let id = invite.id();
            let note = move |room: &mut LiveRoom| retries::note(room, transaction, id);
            return room.run_admitted(priority, note).await.map(|()| invite);
        }
        self.merge_before(room, &draft).await;
        match self.save(room, draft.clone(), transaction, planner).await {
            Err(refused) => {
                let draft = memberships.authorised_join(room, draft, refused).await?;
                self.save(room, draft, transaction, planner).await
            }
            saved => saved,
        }
    }

    /// Without replicas, only a membership can leave this server before it is saved in its room.
    fn may_plan(&self, event_type: &str) -> bool {
        self.replicas.required_copies() > 0 || event_type == "m.room.member"
    }

    async fn save(
        &self,
        room: &RoomHandle,
        draft: Draft,
        transaction: Option<Transaction>,
        planner: Option<&Planner>,
    ) -> Result<Pdu, JobError> {
        let priority = priority_of(&draft);
        if let Some(planner) = planner
            && (planner.has_copies() || planner.stored().await?.is_some())
        {
            return planner.save_in(room, priority, draft).await;
        }
        let save = move |room: &mut LiveRoom, signer: &mut Signer| {
            save_once(room, draft, transaction, signer)
        };
        self.run_signing(room, (priority, false), Need::Required, save).await
    }

    /// Whether the last request for a membership was refused after it had made this event. It says so once.
    pub fn take_refusal_of(&self, id: EventId) -> bool {
        let mut attempt = self.rooms.context().refusals.take(Some(retries::digest(&id)));
        attempt.left.take().is_some()
    }

    /// Once an event has its copies, it tells a retry by itself.
    fn discard_plan_of(&self, event: &Pdu, transaction: Option<Transaction>) {
        if let Some(transaction) = transaction.filter(|_| self.may_plan(event.event_type())) {
            let author = self.clone();
            let discard = async move {
                drop(author.planner(transaction, Condition::RulesAlone).await.discard().await)
            };
            self.rooms.context().stop.spawn(discard);
        }
    }
}

/// What an event says. To make it again for a request, use [`Planner::draft_of`], which keeps the condition.
pub(crate) fn draft_of(event: &Pdu) -> Draft {
    Draft {
        sender: event.sender().into(),
        event_type: event.event_type().into(),
        state_key: event.state_key().map(Into::into),
        content: event.content().into(),
        condition: Condition::RulesAlone,
    }
}

fn priority_of(draft: &Draft) -> Priority {
    let is_own = draft.state_key.as_ref() == Some(&draft.sender);
    if is_own && draft.event_type == "m.room.member" { Priority::Join } else { Priority::Live }
}

/// How many of some drafts have made no event.
#[derive(Clone, Copy, Default)]
pub(crate) struct NotSent {
    /// These never can.
    pub refused: usize,
    /// These have to be chosen anew.
    pub outdated: usize,
}

/// Saves the events for those of the drafts that can be sent, and returns the last. It counts the others.
fn save_all(
    room: &mut LiveRoom,
    drafts: Vec<Draft>,
    mut not_sent: NotSent,
    signer: &mut Signer,
) -> Result<(Option<Pdu>, NotSent), JobError> {
    use JobError::{Forbidden, Invalid, Malformed, Outdated};
    let mut last = None;
    for draft in drafts {
        match save_once(room, draft, None, signer) {
            Err(Forbidden(_) | Malformed(_) | Invalid(_)) => not_sent.refused += 1,
            Err(Outdated) => not_sent.outdated += 1,
            saved => last = Some(saved?),
        }
    }
    Ok((last, not_sent))
}

/// Saves the event for a draft, unless an earlier request has. The event and its transaction are
/// committed together.
fn save_once(
    room: &mut LiveRoom,
    draft: Draft,
    transaction: Option<Transaction>,
    signer: &mut Signer,
) -> Result<Pdu, JobError> {
    if let Some(event) = retries::event_of_request(room, transaction, &draft.content)? {
        return Ok(event);
    }
    let is_knock = |event: &Pdu| membership_of(event).as_deref() == Some("knock");
    let event = match already_sent(room, &draft, transaction)? {
        // The copy of a room that we have left does not show that a knock was taken back.
        Some(event) if !is_knock(&event) || remaining_without_us(room)?.is_empty() => event,
        _ => {
            let unsigned = retries::marked(unsigned_event(room, draft)?, transaction)?;
            signer.admit(room, unsigned)?
        }
    };
    retries::note(room, transaction, event.id()).map(|()| event)
}

/// The event for a draft. The rules let a user who is not joined join, knock or decline an invite, also in
/// a copy of the room that nobody reads any more.
fn unsigned_event(room: &mut LiveRoom, draft: Draft) -> Result<Pdu, JobError> {
    let event = room.present().draft(draft.clone())?;
    require_current(room, Act::Send(&draft))?;
    if event.event_type() == "m.room.member"
        && !remaining_without_us(room)?.is_empty()
        && !room.present().is_joined(event.sender())?
    {
        return Err(JobError::forbidden(
            "this server is no longer in that room: post the membership with `via`, \
             which names this server alone if no other resident has stayed",
        ));
    }
    Ok(event)
}

/// Signs an event that must need no other server's signature.
pub(crate) fn sign_alone(unsigned: Pdu, key: &SigningKey) -> Result<Pdu, SigningError> {
    let event = unsigned.try_sign(key).map_err(SigningError::Malformed)?;
    let mut own = Keys::default();
    own.insert(key.server(), key.key_id(), key.verifying_key());
    event.verify(&own).map_err(|error| SigningError::NeedsOtherSigner(error.to_string()))?;
    Ok(event)
}

fn sign_and_admit(room: &mut LiveRoom, unsigned: Pdu, key: &SigningKey) -> Result<Pdu, JobError> {
    admit(room, sign_alone(unsigned, key)?)
}

fn admit(room: &mut LiveRoom, event: Pdu) -> Result<Pdu, JobError> {
    if room.position(&event.id()).is_none() {
        require_current(room, Act::SaveOwn(&draft_of(&event)))?;
    }
    Delivery::new(Source::Operator).admit(room, Verified::own(event.clone()))??;
    Ok(event)
}

/// The entry that makes a draft needless: that of an earlier request for the same change, or one that its condition
/// is content with. A request with a new transaction needs an event that carries it, or its retry
/// could not be told after a lost disk.
pub fn already_sent(
    room: &mut LiveRoom,
    draft: &Draft,
    transaction: Option<Transaction>,
) -> Result<Option<Pdu>, JobError> {
    let (Some(state_key), None) = (&draft.state_key, transaction) else { return Ok(None) };
    room.require_serving()?;
    // A server that has left need not know what has happened since, to say that its user is out.
    let is_out = draft.condition == Condition::Leave
        && !remaining_without_us(room)?.is_empty()
        && !room.has_waiting_join_of(&draft.sender, None)?;
    if !is_out {
        require_current(room, Act::Send(draft))?;
    }
    // The entry is another user's, and may be large.
    if matches!(draft.condition, Condition::Renews { stands: true, .. }) {
        return Ok(None);
    }
    let state = room.present().state_with_own()?;
    let Some(id) = room.get(state, &draft.event_type, state_key) else { return Ok(None) };
    let event = room.held(&id)?;
    // An old leave answers no invite, and ends no join, that a fork has kept out of the parents.
    if *state_key == draft.sender
        && membership_of(&event).as_deref() == Some("leave")
        && room
            .present()
            .unmerged_entry(state_key)?
            .is_some_and(|it| room.position(&it) > room.position(&id))
    {
        return Ok(None);
    }
    // A branch that is yet to be merged may have replaced it, unless this is a retry.
    let age_ms = now().unix_ms.abs_diff(event.origin_server_ts());
    let stands = !room.present().has_deferred()
        || u128::from(age_ms) < Timers::DEFAULT.author.state_retry.as_millis();
    let is_so = match draft.condition {
        condition if !condition.is_already_so(&event) => {
            stands && draft.is_met_by(&event) && had_same_purpose(room, condition, &event)?
        }
        // The state may show a join that something unmerged has ended.
        Condition::Join => {
            !room.present().has_merged(&id)? || room.present().is_joined(state_key)?
        }
        _ => true,
    };
    Ok(is_so.then_some(event))
}

fn had_same_purpose(
    room: &mut LiveRoom,
    condition: Condition,
    equal: &Pdu,
) -> Result<bool, JobError> {
    if !condition.is_ambiguous() {
        return Ok(true);
    }
    match room.present().require_condition(condition, equal, None) {
        Err(JobError::Forbidden(_)) => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

/// The error for a key that the room's notaries have not signed. We make no event that the room's
/// other servers could not admit.
fn uncertified(error: crate::keys::Unverified) -> JobError {
    JobError::unavailable(error)
}
