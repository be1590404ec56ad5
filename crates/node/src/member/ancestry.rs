//! Questions whose answers no proof of bounded size could carry. A member believes `threshold` of its
//! witnesses about them, as it does about states.

use std::collections::BTreeSet;
use std::convert::identity;
use std::time::Duration;

use roomstate_certificate::Policy;
use roomstate_certificate::marks::{Listed, MAX_LISTED, Question, Span};
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::{Lane, now};
use roomstate_protocol::feed::view::Count;
use roomstate_protocol::feed::wire::{MAX_HEADS, Place, PlaceRequest};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use super::marks::{MAX_ANSWER_BYTES, ROUNDS, not_alike};
use super::quorum::Requests;
use super::{Inner, Member, MemberError, Services, TIMERS};
use crate::room_path;
use crate::rooms::membership_of;

const MEMBER: &str = "m.room.member";

impl Member {
    /// Whether `user`, whose join this member began with, is in the room now. The member's own state is
    /// always a little behind, and never shows a removal that has ended its feed.
    pub(crate) async fn is_joined(&self, user: &str) -> Result<bool, MemberError> {
        self.contacts.lock().user_asked_at = Some(now().time);
        let is_join = |event: &Pdu| membership_of(event).as_deref() == Some("join");
        let is_users = |it: &&Pdu| it.event_type() == MEMBER && it.state_key() == Some(user);
        let unconfirmed = self.view.borrow().beyond_heads().rfind(is_users).cloned();
        if self.ending().is_some() || unconfirmed.is_some_and(|event| !is_join(&event)) {
            return Ok(false);
        }
        self.agreed_answer("joined", &PlaceRequest { join: self.join() }, identity).await
    }

    /// Whether this server is in the room now.
    pub(super) async fn has_place(&self) -> Result<bool, MemberError> {
        let is_in = |place| matches!(place, Place::Residents(_));
        self.agreed_answer("place", &PlaceRequest { join: self.join() }, is_in).await
    }
}

impl Inner {
    /// Those of `events` that are among `of`, or ancestors of those by `prev_events`.
    pub async fn ancestors_among(
        &self,
        events: &[EventId],
        of: &[EventId],
    ) -> Result<BTreeSet<EventId>, MemberError> {
        self.ask_descent(events, of, TIMERS.join.join_doubt).await
    }

    /// The same about the heads from before a gap. All members have their gaps at once, so they must not
    /// turn to all witnesses as soon as some are busy.
    pub async fn older_than_gap(
        &self,
        events: &[EventId],
        held: &[EventId],
    ) -> Result<BTreeSet<EventId>, MemberError> {
        self.ask_descent(events, held, TIMERS.feed.member_gap_hedge).await
    }

    async fn ask_descent(
        &self,
        events: &[EventId],
        of: &[EventId],
        hedge: Duration,
    ) -> Result<BTreeSet<EventId>, MemberError> {
        let mut ancestors = BTreeSet::new();
        for of in of.chunks(MAX_HEADS) {
            for events in events.chunks(MAX_LISTED) {
                let question = self.descent_question(events, &[of]);
                let is_decided = |count: &Count| count.led_to_by(0).is_some();
                let agreement = self.ask_marks(question, hedge, is_decided).await?;
                ancestors.extend(agreement.count().led_to_by(0).ok_or_else(not_alike)?);
            }
        }
        Ok(ancestors)
    }

    /// Asks which of some events each base leads to. Every answer has a state too, so the heads are ours, or
    /// else one event of the first base: either state is cheap, and the witness has it if it has that base.
    pub(super) fn descent_question(&self, events: &[EventId], bases: &[&[EventId]]) -> Question {
        let in_order = |ids: &[EventId]| Vec::from_iter(BTreeSet::from_iter(ids.iter().copied()));
        let bases = Vec::from_iter(bases.iter().map(|it| in_order(it)));
        let mut heads = in_order(&self.view.borrow().progress.head_ids());
        if !bases.contains(&heads) {
            heads = bases.iter().flatten().take(1).copied().collect();
        }
        let events = in_order(events).into_iter().map(Listed::bare).collect();
        Question { create: self.create.id(), heads, bases, span: Span::ALL, events }
    }

    /// The first answer that `threshold` witnesses give alike. A notary's does not count while another contradicts it.
    pub(super) async fn agreed_answer<Response: DeserializeOwned + Send, T: PartialEq>(
        &self,
        endpoint: &str,
        body: &(impl Serialize + Sync),
        read: impl Fn(Response) -> T + Sync,
    ) -> Result<T, MemberError> {
        for _ in 0..ROUNDS {
            let asking = self.services.ask_until_alike(
                (&self.policy, Some(self)),
                (room_path(self.create.room_id(), endpoint), body),
                |witness, response| (witness, read(response)),
                |one, other| one.1 == other.1,
            );
            let ((last, answer), _) = asking.await?;
            let second = Box::pin(self.second_answer(&last, (endpoint, body))).await.map(&read);
            if second.is_none_or(|it| it == answer) {
                return Ok(answer);
            }
            sleep(TIMERS.join.join_doubt).await;
        }
        Err(self.notaries_differ())
    }
}

impl Services {
    /// The first answer that `threshold` witnesses give alike, with the others that are like it.
    /// Without a `member`, the caller must see to it that their word counts.
    pub(super) async fn ask_until_alike<Response: DeserializeOwned, T>(
        &self,
        (policy, member): (&Policy, Option<&Inner>),
        (path, body): (String, &(impl Serialize + Sync)),
        read: impl Fn(ServerName, Response) -> T + Sync,
        are_alike: impl Fn(&T, &T) -> bool,
    ) -> Result<(T, Vec<T>), MemberError> {
        let trusted = policy.witnesses().iter().filter(|it| !self.convictions.is_convicted(it));
        let requests = Requests::new(trusted.cloned().collect(), usize::MAX, |witness| {
            let request = self.client.post(&witness, &path).json(body).lane(Lane::Join);
            let request = request.timeout(TIMERS.feed.member_stale);
            let sending = request.max_response_bytes(MAX_ANSWER_BYTES).send();
            async {
                if let Some(member) = member {
                    member.require_voice(&witness).await?;
                }
                sending.await?.json().await.map(|response| read(witness, response))
            }
        });
        requests.until_alike(policy.threshold(), are_alike).await.ok_or_else(not_alike)
    }
}
