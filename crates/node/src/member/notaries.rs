//! What differs for a member whose witnesses are the room's notaries, which its operator has not chosen.

use futures::StreamExt;
use rand::SeedableRng;
use roomstate_certificate::{At, Claim, Freshness, Signed};
use roomstate_event::ServerName;
use roomstate_federation::{ClientError, now};
use roomstate_protocol::Random;
use roomstate_protocol::join::ChosenBy;
use roomstate_protocol::join::cross_check::Believed;
use roomstate_protocol::join::outage::{Outage, Sample};
use tokio::time::{sleep, timeout};

use super::{Inner, Member, TIMERS};
use crate::JobError;
use crate::witness::Inquiry;

impl Inner {
    /// Who has chosen this member's witnesses.
    pub fn chosen_by(&self) -> ChosenBy {
        self.policy.chosen_by()
    }

    /// The present heads, for others to check.
    pub(crate) fn believed(&self) -> Option<Believed> {
        let progress = &self.view.borrow().progress;
        let mut heads = progress.heads.seals.clone();
        heads.sort_unstable();
        Some(Believed { heads, state_hash: progress.parsed_state_hash().ok()? })
    }

    /// Whom to hand an event first. A notary may never have been in the room, or have been removed, so it
    /// is among them only if it has signed our present heads, and a time.
    pub(super) fn first_recipients(&self) -> Vec<ServerName> {
        let is_fed = self.view.borrow().progress.certificate.is_some();
        if self.chosen_by() == ChosenBy::Operator || !is_fed {
            return self.contacts.lock().recipients.clone();
        }
        self.timed_signers()
    }

    /// The witnesses that have signed our present heads with a time, as none does that is out of the room.
    pub(super) fn timed_signers(&self) -> Vec<ServerName> {
        let signatures = self.view.borrow().progress.signatures().into_iter();
        signatures
            .filter(|it| it.freshness != Freshness::UNKNOWN)
            .map(|it| it.server.into())
            .collect()
    }

    /// Refuses unless a witness may be shown our users' events. Any other notary is asked to sign first.
    pub(super) async fn require_reader(&self, witness: &ServerName) -> Result<(), ClientError> {
        if self.chosen_by() == ChosenBy::Operator || self.first_recipients().contains(witness) {
            return Ok(());
        }
        let (signed, believed) = self.statement_on_heads(witness).await?;
        shows_following(&signed, &believed).then_some(()).ok_or_else(not_following)
    }

    /// Refuses unless a witness's unsigned answers count. Anybody may hold a dead notary's domain, so a notary
    /// must have signed our heads lately.
    pub(super) async fn require_voice(&self, witness: &ServerName) -> Result<(), ClientError> {
        if self.services.convictions.is_convicted(witness) {
            return Err(not_following());
        }
        let proven_at = self.contacts.lock().proven_notaries.get(witness).copied();
        if self.chosen_by() == ChosenBy::Room
            && proven_at.is_none_or(|at| now().since(at) >= TIMERS.feed.member_clocks)
            && !self.first_recipients().contains(witness)
        {
            Box::pin(self.statement_on_heads(witness)).await?;
            self.contacts.lock().proven_notaries.insert(witness.clone(), now().time);
        }
        Ok(())
    }

    /// Has the notaries sign other heads than ours, which they may lack, so that their answers count.
    pub(super) async fn hear_notaries_on(&self, at: &At) {
        if self.chosen_by() == ChosenBy::Room {
            let timeout = TIMERS.feed.feed_trial;
            let inquiry = Inquiry { room_id: &self.room.room_id, at, via: "", timeout };
            let mut replies = self.policy.client.ask_all(Vec::from_iter(self.witnesses()), inquiry);
            while let Some((notary, reply)) = replies.next().await {
                self.contacts.lock().proven_notaries.extend(reply.map(|_| (notary, now().time)));
            }
        }
    }

    async fn statement_on_heads(
        &self,
        witness: &ServerName,
    ) -> Result<(Signed, Believed), ClientError> {
        let believed = self.believed().ok_or_else(not_following)?;
        let (at, timeout) = (&believed.at(), TIMERS.feed.member_stale);
        let inquiry = Inquiry { room_id: &self.room.room_id, at, via: "", timeout };
        Ok((self.policy.client.ask(witness, inquiry).await?.signed, believed))
    }
}

fn not_following() -> ClientError {
    JobError::unavailable("that notary does not follow the room").into()
}

/// A server that is out of the room signs no time.
fn shows_following(Signed { statement, signature }: &Signed, believed: &Believed) -> bool {
    signature.freshness != Freshness::UNKNOWN
        && matches!(&statement.claim, Claim::Resolution { roots, .. } if roots.state == believed.state_hash)
}

impl Member {
    /// Whether any one server could fail, and leave this member a notary and a feeder outside its family.
    /// Only notaries count that show, within a while, that they follow the room. It is `None` if too few have answered.
    pub(crate) async fn has_spare_notary(&self) -> Option<bool> {
        let asking = async {
            loop {
                match self.ask_for_spare_notary().await {
                    Some(has_one) => return has_one,
                    None => sleep(TIMERS.feed.feed_trial).await,
                }
            }
        };
        if self.witnesses().count() < 2 {
            return Some(false);
        }
        timeout(TIMERS.feed.member_read_only, asking).await.ok()
    }

    /// Asks each notary once. Returns `None` if that leaves it open.
    async fn ask_for_spare_notary(&self) -> Option<bool> {
        let believed = self.believed()?;
        let (at, timeout) = (&believed.at(), TIMERS.feed.member_stale);
        let inquiry = Inquiry { room_id: self.room_id(), at, via: "", timeout };
        let mut replies = self.policy.client.ask_all(Vec::from_iter(self.witnesses()), inquiry);
        let (mut signers, mut possible) = (Vec::new(), Vec::from_iter(self.witnesses()));
        while let Some((name, reply)) = replies.next().await {
            match reply {
                Ok(reply) if shows_following(&reply.signed, &believed) => signers.push(name),
                Err(ClientError::Refused(it)) if it.retry_after().is_none() => {
                    possible.retain(|it| *it != name)
                }
                _ => {}
            }
            let mut others = self.residents();
            others.retain(|it| !self.policy.witnesses().contains(it));
            let are_enough = |notaries| self.policy.families.can_spare_any(notaries, &others);
            if are_enough(&signers) || !are_enough(&possible) {
                return Some(are_enough(&signers));
            }
        }
        None
    }

    /// Waits until the notaries have been silent for [too long](roomstate_protocol::join::outage).
    /// The join's `contacts` could give the history too.
    pub(crate) async fn until_notaries_are_gone(&self, contacts: impl Fn() -> Vec<ServerName>) {
        // A member is read-only at first after any start.
        let (began, mut random) = (now().time, Random::from_rng(&mut rand::rng()));
        let mut outage = Outage::new(&mut random, &TIMERS);
        loop {
            let (status, user_asked_at) = (self.status(), self.contacts.lock().user_asked_at);
            let is_recent = |at| now().since(at) < TIMERS.feed.member_read_only;
            let is_read_only = self.ending().is_none() && status.read_only && !is_recent(began);
            let reaches_resident = match status.read_only && self.ending().is_none() {
                true => {
                    status.feeder.is_some() || Box::pin(self.reaches_resident(contacts())).await
                }
                false => status.feeder.is_some(),
            };
            let is_urgent = status.unconfirmed > 0
                || user_asked_at.is_some_and(is_recent)
                || self.contacts.lock().lacks_witnesses;
            // Servers that have yet to be upgraded are no outage.
            let is_read_only = is_read_only && !self.waits_for_upgrades();
            let sample = Sample { is_read_only, reaches_resident, is_urgent };
            // The feed may have come back during the question.
            if outage.observe(now().time, sample, &TIMERS) && self.status().read_only {
                return;
            }
            sleep(TIMERS.feed.feed_trial).await;
        }
    }

    async fn reaches_resident(&self, mut residents: Vec<ServerName>) -> bool {
        for known in self.before_witnesses(self.contacts.lock().in_order(&[])) {
            residents.extend((!residents.contains(&known)).then_some(known));
        }
        let ask = async |resident: ServerName| {
            Ok(self.services.client.get(&resident, "/_matrix/federation/v1/version").send().await?)
        };
        self.ask_in_order(residents, TIMERS.feed.member_hedge, ask).await.is_ok()
    }
}
