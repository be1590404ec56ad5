//! Not taking one notary's word, where a second server can be heard.
//!
//! An acknowledgement always needs a second server. An answer needs a second notary unless all others are
//! silent, since each side of a partition must go on.

use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use roomstate_certificate::Policy;
use roomstate_event::{ServerName, server_of};
use roomstate_federation::{ClientError, now};
use roomstate_protocol::feed::wire::{AncestryRequest, JoinedUserRequest};
use roomstate_protocol::join::ChosenBy;
use roomstate_room::SERVER_ACL;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::outgoing::Outgoing;
use super::residents::Miss;
use super::{Inner, Member, MemberError, TIMERS};
use crate::rooms::{acl_allows, membership_of};
use crate::{JobError, room_path};

/// Notaries that differ in so many periods of `member_patience`, with no long calm between them, do not merely lag.
const LASTING_PERIODS: usize = 3;

impl Inner {
    /// What a notary of another family than the `first` answers, if one does so soon.
    pub(super) async fn second_answer<Response: DeserializeOwned>(
        &self,
        first: &ServerName,
        (endpoint, body): (&str, &(impl Serialize + Sync)),
    ) -> Option<Response> {
        (self.chosen_by() == ChosenBy::Room).then_some(())?;
        let others = self.witnesses().filter(|it| self.policy.families.are_independent(first, it));
        let others = Policy::new(Vec::from_iter(others), 1).ok()?;
        let silent = &self.services.silent_notaries;
        let patience = match others.witnesses().iter().all(|it| silent.contains(it)) {
            true => TIMERS.join.join_doubt,
            false => TIMERS.feed.member_gap_hedge,
        };
        let asking = self.services.ask_until_alike(
            (&others, Some(self)),
            (&[], Duration::ZERO),
            (room_path(self.create.room_id(), endpoint), body),
            |_, response| response,
            |_, _| true,
        );
        let answered = timeout(patience, asking).await;
        if answered.is_err() {
            others.witnesses().iter().for_each(|it| silent.note(it));
        }
        Some(answered.ok()?.ok()?.0)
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
        committed: usize,
    ) -> Result<ServerName, MemberError> {
        let mut others = self.before_witnesses(self.contacts.lock().in_order(&[]));
        others.retain(|it| self.policy.families.are_independent(first, it));
        let of = events.iter().map(|it| it.pdu.id()).collect();
        let question = &AncestryRequest { events: Vec::new(), of, of_first_loss: false };
        let ask = async |server: ServerName| {
            let asking = self.post(&server, "ancestry", question).send();
            let handing = async {
                sleep(TIMERS.join.join_doubt / 2).await;
                match self.hand_to(server, events, committed).await? {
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
        let request = JoinedUserRequest { heads: progress.head_ids(), server: server.clone() };
        let request = self.post(server, "joined_user", &request).max_response_bytes(4 << 10);
        let user: Option<String> = request.send().await?.json().await?;
        let entries = async {
            let key = ("m.room.member".into(), user.filter(|it| server_of(it) == Some(server))?);
            let state_hash = progress.parsed_state_hash().ok()?;
            let (by, acl) = (key.1.clone(), (SERVER_ACL.into(), String::new()));
            (!progress.unmerged_bans.contains_key(&by)).then_some(())?;
            self.proven_entries(&progress.at(), state_hash, &[key, acl]).await.ok()
        };
        let entries = entries.await.unwrap_or_default();
        let is_in = entries.iter().any(|it| membership_of(it).as_deref() == Some("join"))
            && entries
                .iter()
                .all(|it| it.event_type() != SERVER_ACL || acl_allows(it.content(), server));
        is_in.then_some(()).ok_or_else(|| JobError::unavailable("it is not in the room").into())
    }
}
