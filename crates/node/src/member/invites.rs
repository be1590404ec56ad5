//! A member's invites of other servers' users, which those servers sign before the room gets them.
//!
//! The invited server may take long, and our other events must not wait for it. But each event in
//! the outbox cites the one before it. So an invite is made while the outbox is empty, and enters it
//! when it is empty again.

use roomstate_event::Pdu;
use roomstate_federation::now;
use tokio::time::timeout;

use super::authoring::Turn;
use super::sending::Made;
use super::{Member, MemberError, TIMERS, View, plans};
use crate::Draft;
use crate::author::Planner;
use crate::author::retries::Transaction;

impl Member {
    /// Like [`send`](Self::send), for an event that `countersign` has another server sign first.
    pub async fn send_countersigned<E: From<MemberError>, F: Future<Output = Result<Pdu, E>>>(
        &self,
        draft: Draft,
        planner: Option<&Planner>,
        countersign: impl FnOnce(Pdu) -> F,
    ) -> Result<Pdu, E> {
        let transaction = planner.map(Planner::transaction);
        self.until_sure_of(transaction).await?;
        let before = self.view.borrow().clone();
        let made = match self.event_of(transaction).await? {
            Some(earlier) => Made::InForce(earlier),
            None => self.plan_on_heads(draft, planner).await?,
        };
        let event = match made {
            // That server may have lost it, or closed it after a decline that reached nobody.
            Made::InForce(event) if transaction.is_none() => {
                countersign(
                    event
                        .try_sign(self.services.client.signing_key())
                        .map_err(MemberError::from)?,
                )
                .await?
            }
            Made::InForce(event) => event,
            Made::New(event) => {
                let event = countersign(event).await?;
                self.enqueue_alone(event, &before, planner).await?
            }
        };
        self.deliver(&event.id()).await?;
        planner.inspect(|it| it.discard_soon());
        Ok(event)
    }

    /// Enqueues an event that cites none of the outbox, unless its transaction has one by then.
    /// It is checked against what has come since the view `before`, with no event of ours in between.
    pub(super) async fn enqueue_alone(
        &self,
        event: Pdu,
        before: &View,
        planner: Option<&Planner>,
    ) -> Result<Pdu, MemberError> {
        let transaction = planner.map(Planner::transaction);
        let _turn = self.turn_with_empty_outbox().await?;
        match self.event_of(transaction).await? {
            Some(meanwhile) => Ok(meanwhile),
            None => {
                self.require_no_reset_since(before, &event, planner).await?;
                self.require_nothing_undone(&event).await?;
                self.enqueue(event, transaction).await
            }
        }
    }

    async fn plan_on_heads(
        &self,
        draft: Draft,
        planner: Option<&Planner>,
    ) -> Result<Made, MemberError> {
        if let Some(event) = self.planned_event(planner).await? {
            return Ok(Made::New(event));
        }
        let made = self.make_on_heads(draft, planner.map(Planner::transaction)).await?;
        if let Made::New(event) = &made {
            plans::save(planner, event, true).await?;
        }
        Ok(made)
    }

    async fn make_on_heads(
        &self,
        draft: Draft,
        transaction: Option<Transaction>,
    ) -> Result<Made, MemberError> {
        let asked_at = now().time;
        let attempt = async |is_sure| {
            let _turn = self.turn_with_empty_outbox().await?;
            self.make(draft.clone(), transaction, is_sure).await
        };
        match attempt(false).await? {
            Made::InForce(event) => {
                self.until_sure_it_stands(&event, asked_at).await?;
                attempt(true).await
            }
            new => Ok(new),
        }
    }

    pub(super) async fn turn_with_empty_outbox(&self) -> Result<Turn<'_>, MemberError> {
        let turn = self.authoring.lock().await;
        let emptied = self.until(|view| match &view.progress.ending {
            Some(ending) => Some(Err(ending.into())),
            None => view.outbox.is_empty().then_some(Ok(())),
        });
        let late = |_| MemberError::unanswered("the feed has not brought this server's last event");
        timeout(TIMERS.feed.member_stale, emptied).await.map_err(late)?.map(|()| turn)
    }
}
