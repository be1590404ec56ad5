//! Not taking one notary's word, where a second server can be heard.
//!
//! An acknowledgement always needs a second server. An answer needs a second notary unless all others are
//! silent, since each side of a partition must go on.

use futures::FutureExt;
use futures::future::select_ok;
use roomstate_certificate::{At, Hash};
use roomstate_event::{ServerName, server_of};
use roomstate_federation::{ClientError, now};
use roomstate_protocol::feed::wire::JoinedUserRequest;
use roomstate_protocol::join::ChosenBy;
use roomstate_room::SERVER_ACL;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::marks::MAX_ANSWER_BYTES;
use super::outgoing::{Commitment, Outgoing};
use super::quorum::Requests;
use super::residents::Miss;
use super::{Inner, Member, MemberError, TIMERS};
use crate::JobError;
use crate::rooms::{acl_allows, membership_of};

/// Notaries that differ in so many periods of `member_patience`, with no long calm between them, do not merely lag.
const LASTING_PERIODS: usize = 3;

impl Inner {
    /// What a notary of another family than the `first` answers, if one does so soon.
    pub(super) async fn second_opinion<
        T: Send,
        F: Future<Output = Result<T, ClientError>> + Send,
    >(
        &self,
        first: &ServerName,
        ask: impl Fn(ServerName) -> F + Sync,
    ) -> Option<T> {
        (self.chosen_by() == ChosenBy::Room).then_some(())?;
        let others = self.witnesses().filter(|it| self.policy.families.are_independent(first, it));
        let (others, silent) = (Vec::from_iter(others), &self.services.silent_notaries);
        let patience = match others.iter().all(|it| silent.contains(it)) {
            true => TIMERS.join.join_doubt,
            false => TIMERS.feed.member_gap_hedge,
        };
        let asking = Requests::new(others.clone(), usize::MAX, |notary| async {
            self.require_voice(&notary).await?;
            ask(notary).await
        });
        let answered = timeout(patience, asking.until_alike(1, |_, _| true)).await;
        if answered.is_err() {
            others.iter().for_each(|it| silent.note(it));
        }
        Some(answered.ok()??.0)
    }

    /// The same for a request with a short answer.
    pub(super) async fn second_answer<Response: DeserializeOwned + Send>(
        &self,
        first: &ServerName,
        (endpoint, body): (&str, &(impl Serialize + Sync)),
    ) -> Option<Response> {
        let ask = |notary| async move {
            let request = self.post(&notary, endpoint, body).max_response_bytes(MAX_ANSWER_BYTES);
            request.send().await?.json().await
        };
        self.second_opinion(first, ask).await
    }

    /// The answers of `threshold` witnesses, of which one is honest, and a [second](Self::second_opinion) notary's.
    /// They need not be alike. So many witnesses are asked `at_once`.
    pub(super) async fn answers_of_enough<
        T: Send,
        F: Future<Output = Result<T, ClientError>> + Send,
    >(
        &self,
        at_once: usize,
        ask: impl Fn(ServerName) -> F + Sync,
    ) -> Result<Vec<T>, MemberError> {
        let requests = Requests::new(self.witnesses().collect(), at_once, |witness| async {
            self.require_voice(&witness).await?;
            Ok((witness.clone(), ask(witness).await?))
        });
        let requests = requests.hedging_after(TIMERS.feed.member_hedge);
        let asking = requests.until_alike(self.policy.threshold(), |_, _| true);
        let ((name, last), others) =
            (timeout(TIMERS.feed.member_patience, asking).await.ok().flatten()).ok_or_else(
                || MemberError::unanswered("too few of this server's witnesses have answered"),
            )?;
        let second = Box::pin(self.second_opinion(&name, &ask)).await;
        Ok(others.into_iter().map(|it| it.1).chain([last]).chain(second).collect())
    }

    /// Waits until the notaries have contradicted each other for longer than an event takes to spread.
    pub(crate) async fn until_notaries_differ(&self) {
        let (mut periods, mut last) = (0, now().time);
        while periods < LASTING_PERIODS {
            sleep(TIMERS.feed.member_patience).await;
            let have_differed = std::mem::take(&mut self.contacts.lock().have_notaries_differed);
            if have_differed {
                let was_calm = now().since(last) > *TIMERS.join.cross_check.end();
                (periods, last) = (if was_calm { 1 } else { periods + 1 }, now().time);
            }
        }
    }
}

impl Member {
    /// A server outside the family of the notary `first` that has our events on its disk too. Mostly gossip
    /// has brought them to the feeder already.
    pub(super) async fn second_holder(
        &self,
        first: &ServerName,
        events: &[Outgoing],
        commitment: Commitment,
    ) -> Result<ServerName, MemberError> {
        let mut others = self.before_witnesses(self.contacts.lock().in_order(&[]));
        others.retain(|it| self.policy.families.are_independent(first, it));
        // A server answers that only once it has resolved the base.
        let ids = Vec::from_iter(events.iter().map(|it| it.pdu.id()));
        let question = &self.descent_question(&ids, &[&ids]);
        let ask = async |server: ServerName| {
            let asking = self.marks_request(&server, question).send();
            let handing = async {
                sleep(TIMERS.join.join_doubt / 2).await;
                match self.hand_to(server, events, commitment).await? {
                    None => Ok(()),
                    Some(_) => Err(Miss::from("it refuses what a notary has taken")),
                }
            };
            let ways = [async { Ok(asking.await.map(drop)?) }.boxed(), handing.boxed()];
            select_ok(ways).await.map(drop)
        };
        match self.ask_in_order(others, TIMERS.join.join_doubt, ask).await {
            Ok((server, ())) => Ok(server),
            Err(error) => Err(MemberError::Unanswered(format!("only {first} has it: {error}"))),
        }
    }

    /// Refuses unless our state proves that a server has a user in the room, and passes its ACL.
    pub(super) async fn require_joined_user(&self, server: &ServerName) -> Result<(), ClientError> {
        let progress = self.view.borrow().progress.clone();
        self.require_joined_user_at((&progress.at(), progress.parsed_state_hash().ok()), server)
            .await
    }

    /// The same for any state that the witnesses have signed.
    pub(super) async fn require_joined_user_at(
        &self,
        (at, state_hash): (&At, Option<Hash>),
        server: &ServerName,
    ) -> Result<(), ClientError> {
        let request = JoinedUserRequest { heads: at.events().into(), server: server.clone() };
        let request = self.post(server, "joined_user", &request).max_response_bytes(4 << 10);
        let user: Option<String> = request.send().await?.json().await?;
        let entries = async {
            let key = ("m.room.member".into(), user.filter(|it| server_of(it) == Some(server))?);
            let acl = (SERVER_ACL.into(), String::new());
            self.proven_entries(at, state_hash?, &[key, acl]).await.ok()
        };
        let entries = entries.await.unwrap_or_default();
        let is_in = entries.iter().any(|it| membership_of(it).as_deref() == Some("join"))
            && entries
                .iter()
                .all(|it| it.event_type() != SERVER_ACL || acl_allows(it.content(), server));
        is_in.then_some(()).ok_or_else(|| JobError::unavailable("it is not in the room").into())
    }
}
