//! What differs for a member whose witnesses are the room's notaries, which its operator has not chosen.

use roomstate_certificate::Claim;
use roomstate_event::ServerName;
use roomstate_federation::{ClientError, now};
use roomstate_protocol::join::ChosenBy;
use roomstate_protocol::join::cross_check::Believed;
use tokio::time::sleep;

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

    /// Refuses unless a witness may be shown our users' events. A notary may never have been in the room,
    /// or have been removed, so it has to show that it follows the room.
    pub(super) async fn require_reader(&self, witness: &ServerName) -> Result<(), ClientError> {
        if self.chosen_by() == ChosenBy::Operator || self.has_just_signed(witness) {
            return Ok(());
        }
        let refusal = || JobError::unavailable("that notary does not follow the room").into();
        let believed = self.believed().ok_or_else(refusal)?;
        let (at, timeout) = (&believed.at(), TIMERS.feed.member_stale);
        let inquiry = Inquiry { room_id: &self.room.room_id, at, via: "", timeout };
        let signed = self.policy.client.ask(witness, inquiry).await?.signed;
        // A server that is out of the room signs no time.
        let follows = signed.signature.freshness.restrictions_until_ms > 0
            && matches!(signed.statement.claim, Claim::Resolution { roots, .. } if roots.state == believed.state_hash);
        follows.then_some(()).ok_or_else(refusal)
    }

    /// Whether a witness has lately signed our heads, or the parents of our join.
    fn has_just_signed(&self, witness: &ServerName) -> bool {
        let heard_at = self.view.borrow().heard.get(witness).copied();
        let heard_at = heard_at.or_else(|| self.contacts.lock().join_signers.get(witness).copied());
        heard_at.is_some_and(|at| now().since(at) < TIMERS.feed.member_stale)
    }
}

impl Member {
    /// Waits until this member has been read-only for a little while. It is so at first after any start.
    pub(crate) async fn until_read_only(&self) {
        sleep(TIMERS.feed.member_read_only).await;
        let mut was_read_only = false;
        loop {
            let is_read_only = self.ending().is_none() && self.status().read_only;
            if std::mem::replace(&mut was_read_only, is_read_only) && is_read_only {
                return;
            }
            sleep(TIMERS.feed.feed_trial).await;
        }
    }
}
