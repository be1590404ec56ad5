//! The transaction IDs that a member's users have used. They outlast the membership.
//!
//! A row holds when the ID was used, why the witnesses have refused its event if they have, and
//! that event's ID. The row without an ID holds how far the witnesses have listed our events.

use std::io;

use futures::{StreamExt, stream};
use roomstate_certificate::JudgedEvent;
use roomstate_certificate::Policy;
use roomstate_event::{EventId, Pdu, RoomId, ServerName};
use roomstate_federation::now_ms;
use roomstate_protocol::feed::wire::{MAX_SENT, Sent, SentPlace};
use roomstate_protocol::join::ChosenBy;
use roomstate_store::Database;
use roomstate_store::transactions::UNMARKED;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::progress::TRANSACTIONS;
use super::{Inner, Member, MemberError, Members, Services, TIMERS, View};
use crate::author::Plan;
use crate::author::retries::{MAX_UNMARKED, Transaction};
use crate::room_path;

const TIME_BYTES: usize = 8;
const FETCHED_AT_ONCE: usize = 8;

/// Our newest messages that may have lost their marks, each with its redacted JSON once that has been fetched.
type Unmarked = Vec<(EventId, Option<String>)>;

/// What the witnesses have said in this run about the transaction IDs that have been used.
#[derive(Default)]
pub(super) struct Listing {
    is_complete: bool,
    early: Option<EarlyList>,
}

/// The witnesses' list, asked for while the join was being made.
pub(crate) struct EarlyList {
    asked_at: Instant,
    answer: AbortOnDropHandle<Result<(ServerName, Sent), MemberError>>,
}

impl EarlyList {
    /// The list, if it is whole and no older than the answer to a new question may be.
    async fn usable(self, member: &Inner) -> Option<(ServerName, Sent)> {
        let (witness, sent) = self.answer.await.ok()?.ok()?;
        member.require_voice(&witness).await.ok()?;
        (!sent.has_more && self.asked_at.elapsed() < TIMERS.feed.member_stale)
            .then_some((witness, sent))
    }
}

impl Members {
    /// Asks which transaction IDs this server has used in a room that it is about to join.
    pub(crate) fn list_transactions(&self, room_id: &RoomId, policy: &Policy) -> EarlyList {
        let (services, policy, room_id) = (self.services.clone(), policy.clone(), room_id.clone());
        let asking =
            async move { ask(&services, (&policy, None), &room_id, SentPlace::default()).await };
        EarlyList { asked_at: Instant::now(), answer: AbortOnDropHandle::new(tokio::spawn(asking)) }
    }
}

impl Member {
    /// Takes over from the join what lets the first message go in one round trip.
    pub(crate) fn prepare_to_send(&self, list: Option<EarlyList>, recipients: Vec<ServerName>) {
        self.listing.lock().early = list;
        self.contacts.lock().recipients = recipients;
    }

    /// Whether a transaction has made an event, even one that was refused.
    pub async fn has_used(&self, transaction: Option<Transaction>) -> Result<bool, MemberError> {
        let Some(transaction) = transaction else { return Ok(false) };
        let is_listed = || {
            self.read(move |member, database, _| Ok(get(member, database, transaction)?.is_some()))
        };
        if !is_listed().await? {
            self.until_sure_of(Some(transaction)).await?;
        }
        is_listed().await
    }

    /// Whether the witnesses have refused a transaction's event.
    pub async fn was_refused(&self, transaction: Transaction) -> Result<bool, MemberError> {
        let row = self.read(move |member, database, _| get(member, database, transaction)).await?;
        Ok(row.is_some_and(|(_, refusal)| refusal.is_some()))
    }

    /// Lists a transaction's event that a resident has put into the room.
    pub async fn note_taken(
        &self,
        transaction: Transaction,
        event: EventId,
    ) -> Result<(), MemberError> {
        self.write(move |member, database, _| note(member, database, Some(transaction), event))
            .await
    }

    /// The event that a transaction has made.
    pub(super) async fn event_of(
        &self,
        transaction: Option<Transaction>,
    ) -> Result<Option<Pdu>, MemberError> {
        let Some(transaction) = transaction else { return Ok(None) };
        match self.read(move |member, database, _| get(member, database, transaction)).await? {
            None => Ok(None),
            Some((id, None)) => {
                let event = self.own_event(id).await?;
                // One notary's word may have listed it. Redaction takes an earlier version's mark away.
                let is_marked =
                    Transaction::of(&event).map_or(!event.is_whole(), |it| it == transaction);
                let is_sure = self.chosen_by() == ChosenBy::Operator;
                Ok((is_sure || is_marked && event.origin() == self.own_name()).then_some(event))
            }
            Some((id, Some(refusal))) => Err(MemberError::Refused(id, refusal)),
        }
    }

    /// The same for a request with this content, which also finds an event that has lost its mark.
    pub(super) async fn event_of_request(
        &self,
        transaction: Option<Transaction>,
        content: &str,
    ) -> Result<Option<Pdu>, MemberError> {
        let listed = self.event_of(transaction).await?;
        let Some(new) = transaction.filter(|_| listed.is_none()) else { return Ok(listed) };
        let mut events = self.read(|member, database, _| unmarked(member, database)).await?;
        if events.iter().any(|(_, json)| json.is_none()) {
            // One that cannot be fetched is given up, or a notary could stop all sends by listing it.
            let fetch = |(id, json): (EventId, Option<String>)| async move {
                match json {
                    None => (id, self.event(id).await.ok().map(|it| it.pdu.redacted().to_json())),
                    json => (id, json),
                }
            };
            events = stream::iter(events).map(fetch).buffered(FETCHED_AT_ONCE).collect().await;
            events.retain(|(_, json)| json.is_some());
            let events = events.clone();
            self.write(move |member, database, _| put_unmarked(member, database, &events)).await?;
        }
        let copies = events
            .into_iter()
            .filter_map(|(_, json)| Pdu::parse(json?.as_bytes(), self.create.version()).ok());
        let found =
            copies.filter(|it| it.origin() == self.own_name()).find(|it| new.has_made(it, content));
        let Some(event) = found else { return Ok(None) };
        self.note_taken(new, event.id()).await?;
        self.event_of(transaction).await
    }

    /// Waits until a transaction that is not listed can be taken for a new one. The folder may have
    /// been lost or put back, and no feed brings all that it lacks.
    pub(super) async fn until_sure_of(
        &self,
        transaction: Option<Transaction>,
    ) -> Result<(), MemberError> {
        let is_sure = || self.listing.lock().is_complete || self.ending().is_some();
        if transaction.is_none() || is_sure() || self.event_of(transaction).await?.is_some() {
            return Ok(());
        }
        let learning = async {
            // The witnesses' lists would differ for as long as new events are on their way.
            let _turn = self.authoring.lock().await;
            while !is_sure() {
                if self.learn_transactions().await.is_err() {
                    sleep(TIMERS.feed.member_hedge).await;
                }
            }
        };
        let late = |_| {
            MemberError::unanswered(
                "this server is catching up, and cannot tell yet whether that txn_id has been used",
            )
        };
        timeout(TIMERS.feed.member_stale, learning).await.map_err(late)
    }

    /// Lists the next of the transactions that the witnesses find in our events.
    async fn learn_transactions(&self) -> Result<(), MemberError> {
        let key = self.tables.key([]);
        let row =
            self.read(|member, database, _| database.get(TRANSACTIONS, &member.tables.key([])));
        let from = row.await?.and_then(|row| serde_json::from_slice(&row).ok());
        let from: SentPlace = from.unwrap_or_default();
        let early = self.listing.lock().early.take();
        let (witness, Sent { mut transactions, mut old_transactions, next, mut has_more }) = tokio::select! {
            biased;
            Some(sent) = async { early?.usable(self).await } => sent,
            sent = ask(&self.services, (&self.policy, Some(self)), self.room_id(), from) => sent?,
        };
        transactions.append(&mut old_transactions);
        has_more &= next != from;
        if let Some(second) = Box::pin(self.second_answer::<Sent>(&witness, ("sent", &from))).await
        {
            transactions.extend(second.transactions.into_iter().chain(second.old_transactions));
            self.contacts.lock().have_notaries_differed |= has_more != second.has_more;
            has_more |= second.has_more && second.next != from;
        }
        let has_news = has_more || !transactions.is_empty();
        let list = move |member: &Inner, database: &mut Database, _: &mut View| {
            let mut events = unmarked(member, database)?;
            for (text, event) in transactions {
                if text.is_empty() && !events.iter().any(|(id, _)| *id == event) {
                    events.insert(0, (event, None));
                    events.truncate(MAX_UNMARKED);
                    put_unmarked(member, database, &events)?;
                }
                note_accepted(member, database, Transaction::from_text(&text), event)?;
            }
            database.put(TRANSACTIONS, &key, &serde_json::to_vec(&next)?)
        };
        // A list without transactions is no loss to ask for again, and a first message would wait for its commit.
        if has_news {
            self.write(list).await?;
        }
        self.listing.lock().is_complete = !has_more;
        Ok(())
    }
}

/// The transactions that `threshold` witnesses list from a place on, and the last of those witnesses.
async fn ask(
    services: &Services,
    whom: (&Policy, Option<&Inner>),
    room_id: &RoomId,
    from: SentPlace,
) -> Result<(ServerName, Sent), MemberError> {
    let are_alike = |(_, one): &(ServerName, Sent), (_, other): &(ServerName, Sent)| {
        (&one.transactions, one.next, one.has_more)
            == (&other.transactions, other.next, other.has_more)
    };
    let question = (room_path(room_id, "sent"), &from);
    let named = |witness, sent| (witness, sent);
    let ((witness, mut sent), others) =
        services.ask_until_alike(whom, question, named, are_alike).await?;
    sent.old_transactions.truncate(MAX_SENT);
    let all_list = |is_it: &dyn Fn(&(String, EventId)) -> bool| {
        others.iter().all(|it| it.1.old_transactions.iter().any(is_it))
    };
    sent.old_transactions.retain_mut(|old| {
        if !all_list(&|it| it == old) {
            old.0.clear();
        }
        all_list(&|it| it.1 == old.1)
    });
    Ok((witness, sent))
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
    JudgedEvent { pdu, is_accepted, .. }: &JudgedEvent,
) -> io::Result<()> {
    // Nothing proves a copy's signatures, but the witnesses have checked those that an event needs.
    let own_name = member.services.client.signing_key().server();
    let transaction = Transaction::signed_in(pdu, own_name).filter(|_| *is_accepted);
    note_accepted(member, database, transaction, pdu.id())
}

/// An event that is in the room after all takes the place of its refusal.
fn note_accepted(
    member: &Inner,
    database: &mut Database,
    transaction: Option<Transaction>,
    event: EventId,
) -> io::Result<()> {
    let Some(transaction) = transaction else { return Ok(()) };
    match get(member, database, transaction)? {
        Some((_, None)) => Ok(()),
        _ => put(member, database, transaction, event, ""),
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
    let Some(transaction) = Transaction::of(event) else { return Ok(()) };
    Plan::delete(database, &transaction.digest())?;
    database.delete(TRANSACTIONS, &member.tables.key(transaction.digest()))
}

fn unmarked(member: &Inner, database: &mut Database) -> io::Result<Unmarked> {
    let row = database.get(TRANSACTIONS, &member.tables.key(UNMARKED))?;
    Ok(row.and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default())
}

fn put_unmarked(member: &Inner, database: &mut Database, events: &Unmarked) -> io::Result<()> {
    database.put(TRANSACTIONS, &member.tables.key(UNMARKED), &serde_json::to_vec(events)?)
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
