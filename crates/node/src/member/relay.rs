//! Joins, knocks and leaves that a member cannot make or take itself, and leaves to residents.

use std::time::Duration;

use roomstate_event::{Pdu, ServerName};
use roomstate_federation::{ClientError, MatrixError, Relay, Response, now};
use roomstate_protocol::budget::Cost;
use roomstate_protocol::join::Referral;
use tokio::time::timeout;

use super::{Member, MemberError, TIMERS, View};

/// One resident's refusal may be a lie. Any stranger can cause these requests, so it is only two.
const REFUSALS: usize = 2;
/// What a sender pays beforehand for each resident that is asked on its behalf.
const LEAST_COST: Duration = Duration::from_millis(25);

impl Member {
    /// The residents that this member would turn to, the most promising first.
    pub fn residents(&self) -> Vec<ServerName> {
        let mut residents = self.contacts.lock().in_order(&[]);
        residents.retain(|name| !self.services.convictions.is_convicted(name));
        residents
    }

    /// Those residents, and then the witnesses that are not among them.
    pub fn residents_and_witnesses(&self) -> Vec<ServerName> {
        self.before_witnesses(self.residents())
    }

    /// Where a newcomer that runs roomstate should go instead.
    pub fn referral(&self) -> Referral {
        Referral { residents: self.residents() }
    }

    /// Whether anybody may be given the [referral](Self::referral). In any other room, a resident has to
    /// say first that the newcomer may join.
    pub fn is_public(&self) -> bool {
        self.view.borrow().progress.discretion.is_public()
    }

    /// Has a relayed request's sender pay for one question to a resident, unless it is in debt.
    pub fn charge_for(&self, relay: &Relay) -> Result<(), MatrixError> {
        let context = &self.services.context;
        context.check_budget(&relay.sender)?;
        context.charge(&relay.sender, Cost { time: LEAST_COST, bytes: relay.bytes() });
        Ok(())
    }

    /// Has a resident answer another server's request. They are asked one after another, since each
    /// that takes a Matrix server's join then sends it every event.
    pub async fn pass_on(&self, relay: &Relay) -> Result<Response, MatrixError> {
        let patience =
            if relay.is_put() { TIMERS.feed.relayed_change } else { TIMERS.feed.relayed_template };
        let (mut refusal, mut refusals) = (None, 0);
        let context = &self.services.context;
        for resident in self.residents() {
            self.charge_for(relay)?;
            let request = relay.to(&self.services.client, &resident).timeout(patience);
            let began = now().time;
            let answer = request.max_response_bytes(usize::MAX).send().await;
            // The resident has charged our address for at most this long.
            if matches!(answer, Ok(_) | Err(ClientError::Refused(_))) {
                context.charge(&relay.sender, Cost { time: now().since(began), bytes: 0 });
            }
            match answer {
                Ok(response) => {
                    self.contacts.lock().helper = Some(resident);
                    return Ok(response);
                }
                // After a 400, such as `M_UNABLE_TO_GRANT_JOIN`, another resident may be able.
                Err(ClientError::Refused(error)) if matches!(error.status.as_u16(), 400 | 403) => {
                    refusals += usize::from(error.status == 403);
                    refusal = Some(error);
                }
                Err(error) => tracing::debug!(%resident, %error, "cannot pass a request on"),
            }
            if refusals == REFUSALS {
                break;
            }
        }
        let unanswered = || MemberError::unanswered("no resident has answered this member").into();
        Err(refusal.unwrap_or_else(unanswered))
    }

    /// Waits until the current state has a state event of ours that a resident has placed. Its
    /// parents were that resident's choice, so we build on it only once the witnesses have it.
    pub async fn until_in_force(&self, event: &Pdu) -> Result<(), MemberError> {
        let key = [(event.event_type(), event.state_key().unwrap_or_default())];
        let waiting = async {
            loop {
                let seen = self.view.borrow().progress.state_hash.clone();
                if self.entries(&key).await?.iter().any(|entry| entry.id() == event.id()) {
                    return Ok(());
                }
                let has_moved = |view: &View| (view.progress.state_hash != seen).then_some(());
                self.until(has_moved).await;
            }
        };
        let late = |_| {
            let id = event.id();
            MemberError::unanswered(format!("a resident has taken {id}, but the feed lacks it"))
        };
        timeout(TIMERS.feed.member_patience, waiting).await.map_err(late)?
    }
}
