//! The transaction IDs that a member's users have used. They outlast the membership.
//!
//! A row holds when the ID was used, why the witnesses have refused its event if they have, and
//! that event's ID.

use std::io;
use std::sync::atomic::Ordering;

use roomstate_certificate::frame::SealedEvent;
use roomstate_event::{EventId, Pdu};
use roomstate_federation::{now, now_ms};
use roomstate_store::Database;
use tokio::time::timeout;

use super::progress::{Part, TRANSACTIONS};
use super::{Inner, Member, MemberError, TIMERS, View};
use crate::author::retries::Transaction;

const TIME_BYTES: usize = 8;

impl Member {
    /// The event that a transaction has made.
    pub(super) async fn event_of(
        &self,
        transaction: Option<Transaction>,
    ) -> Result<Option<Pdu>, MemberError> {
        let Some(transaction) = transaction else { return Ok(None) };
        match self.read(move |member, database, _| get(member, database, transaction)).await? {
            None => Ok(None),
            Some((id, None)) => self.own_event(id).await.map(Some),
            Some((_, Some(refusal))) => Err(MemberError::Forbidden(refusal)),
        }
    }

    /// Waits until a transaction that is not listed can be taken for a new one. The folder may have
    /// been put back, and then the events that it has lost must first come back through the feed.
    pub(super) async fn until_sure_of(
        &self,
        transaction: Option<Transaction>,
    ) -> Result<(), MemberError> {
        if transaction.is_none()
            || self.knows_transactions.load(Ordering::Relaxed)
            || self.event_of(transaction).await?.is_some()
        {
            return Ok(());
        }
        let late = |_| {
            MemberError::unanswered(
                "this server is catching up, and cannot tell yet whether that txn_id has been used",
            )
        };
        timeout(TIMERS.member_stale, self.learn_transactions()).await.map_err(late)
    }

    /// Returns once the timeline has had all that was sent before this member's start.
    pub(super) async fn learn_transactions(&self) {
        let has_all = |view: &View| {
            let has_gap = view.progress.gaps[Part::Recent as usize].is_some();
            self.knows_transactions.load(Ordering::Relaxed)
                || view.progress.ending.is_some()
                || !has_gap && view.recency.age(now().time).complete <= now().since(self.started_at)
        };
        self.until(|view| has_all(view).then_some(())).await;
        self.knows_transactions.store(true, Ordering::Relaxed);
    }
}

/// Lists a transaction's event.
pub(super) fn note(
    member: &Inner,
    database: &mut Database,
    transaction: Option<Transaction>,
    event: EventId,
) -> io::Result<()> {
    transaction.map_or(Ok(()), |transaction| put(member, database, transaction, event, ""))
}

/// Lists the transaction of an event that the feed has brought, if it is ours and is not listed.
pub(super) fn note_returned(
    member: &Inner,
    database: &mut Database,
    SealedEvent { pdu, record, .. }: &SealedEvent,
) -> io::Result<()> {
    // Frames have no signatures, but the witnesses have checked those that an event needs.
    let own_name = member.services.client.signing_key().server();
    let is_ours = pdu.origin() == own_name && pdu.required_signers().any(|it| it == own_name);
    let Some(transaction) = Transaction::of(pdu).filter(|_| is_ours && record.accepted) else {
        return Ok(());
    };
    match get(member, database, transaction)? {
        Some((_, None)) => Ok(()),
        _ => put(member, database, transaction, pdu.id(), ""),
    }
}

/// Has each retry for an event get this refusal. Its ID stays used, since a witness whose answer
/// was lost may have the event.
pub(super) fn note_refusal(
    member: &Inner,
    database: &mut Database,
    event: &Pdu,
    reason: &str,
) -> io::Result<()> {
    let refusal = format!("the event of that txn_id was refused: {reason}");
    Transaction::of(event).map_or(Ok(()), |it| put(member, database, it, event.id(), &refusal))
}

/// Frees the transaction ID of an event that no honest server can have taken.
pub(super) fn free(member: &Inner, database: &mut Database, event: &Pdu) -> io::Result<()> {
    let key = Transaction::of(event).map(|it| member.tables.key(it.digest()));
    key.map_or(Ok(()), |key| database.delete(TRANSACTIONS, &key))
}

fn get(
    member: &Inner,
    database: &mut Database,
    transaction: Transaction,
) -> io::Result<Option<(EventId, Option<String>)>> {
    let row = database.get(TRANSACTIONS, &member.tables.key(transaction.digest()))?;
    Ok(row.and_then(|row| {
        let (refusal, id) = row.get(TIME_BYTES..)?.split_last_chunk()?;
        let refusal = (!refusal.is_empty()).then(|| String::from_utf8_lossy(refusal).into());
        Some((EventId::from_bytes(*id), refusal))
    }))
}

fn put(
    member: &Inner,
    database: &mut Database,
    transaction: Transaction,
    event: EventId,
    refusal: &str,
) -> io::Result<()> {
    let row = [&now_ms().to_be_bytes(), refusal.as_bytes(), event.as_bytes()].concat();
    database.put(TRANSACTIONS, &member.tables.key(transaction.digest()), &row)
}
