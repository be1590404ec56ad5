//! Telling a retry from a new request.
//!
//! A request with a transaction ID is a retry if that ID has been used in the same scope. The
//! room's file lists its transactions, and each event also carries a hash of its own. So the list
//! can be made again from events that have come back from a replica. One that no replica has
//! yet is covered by its [plan](super::plans).
//!
//! A request without one is taken for a retry only if an equal request was just refused after its
//! event or room had been made: see `refusals.rs`.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use axum::http::StatusCode;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use parking_lot::Mutex;
use roomstate_event::{EventError, EventId, Pdu, RoomId, json, server_of};
use roomstate_federation::MatrixError;
use roomstate_protocol::parents::Position;
use roomstate_protocol::sync::wire::unpack_ids;
use roomstate_store::tables::TRANSACTION_EVENTS;
use roomstate_store::transactions::{FIELD, SEARCHED, UNMARKED};
use serde::Serialize;
use sha2::{Digest as _, Sha256};
use tokio::sync::OwnedMutexGuard;

use crate::refusals::Digest;
use crate::{Draft, JobError, LiveRoom};

const MAX_ID_BYTES: usize = 255;
/// How many events that [may have lost their mark](Transaction::may_be_lost_from) are kept in mind. Each
/// new transaction is tried on all of them.
pub(crate) const MAX_UNMARKED: usize = 32;

pub(crate) fn digest(value: &impl Serialize) -> Digest {
    let hash = Sha256::digest(serde_json::to_vec(value).unwrap_or_default());
    std::array::from_fn(|index| hash[index])
}

/// The hash of a transaction ID and its scope.
#[derive(Clone, Copy, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Transaction(Digest);

impl Transaction {
    pub(crate) fn named(scope: &[&str], txn_id: &str) -> Result<Self, JobError> {
        if !(1..=MAX_ID_BYTES).contains(&txn_id.len()) {
            return Err(JobError::invalid(format!("a txn_id has 1 to {MAX_ID_BYTES} bytes")));
        }
        Ok(Self(digest(&(scope, txn_id))))
    }

    /// The transaction of a request to send.
    pub fn of_request(room_id: &RoomId, draft: &Draft, txn_id: &str) -> Result<Self, JobError> {
        Self::named(&[room_id.as_str(), &draft.sender, &draft.event_type], txn_id)
    }

    pub(crate) fn digest(self) -> Digest {
        self.0
    }

    pub(crate) fn text(self) -> String {
        URL_SAFE_NO_PAD.encode(self.0)
    }

    /// The unsigned event with this transaction's hash in it.
    pub fn mark(self, unsigned: &Pdu) -> Result<Pdu, EventError> {
        unsigned.with_extra_hash(FIELD, &self.text())
    }

    /// The transaction that an event names. Anybody can name any.
    pub fn of(event: &Pdu) -> Option<Self> {
        let json = event.extra_hash(FIELD).or_else(|| event.extra_field(FIELD))?;
        Self::from_text(&json::string(json)?)
    }

    /// The transaction of an admitted event, if `server` has made that. An event that claims a
    /// third-party invite can name one of its users without its signature.
    pub(crate) fn signed_in(event: &Pdu, server: &str) -> Option<Self> {
        let is_its = event.origin() == server && event.required_signers().any(|it| it == server);
        Self::of(event).filter(|_| is_its)
    }

    /// The transaction that an event of an earlier version had named, before it was redacted here.
    pub(crate) fn erased_from(room: &mut LiveRoom, event: &Pdu) -> Result<Option<Self>, JobError> {
        let kept = room.log_mut().get(TRANSACTION_EVENTS, event.id().as_bytes())?;
        Ok(kept.and_then(|text| Self::from_text(str::from_utf8(&text).ok()?)))
    }

    /// Whether a redaction may have taken an earlier version's mark from a message.
    pub(crate) fn may_be_lost_from(event: &Pdu) -> bool {
        !event.is_whole() && event.state_key().is_none() && Self::of(event).is_none()
    }

    /// Whether such a message's content hash shows that it had this transaction, and this content.
    pub(crate) fn has_made(self, redacted: &Pdu, content: &str) -> bool {
        let Ok(content) = json::canonical(content.as_bytes()) else { return false };
        let json = json::with_member(&redacted.to_json(), "content", &content);
        let json = json::with_member(&json, FIELD, &format!(r#""{}""#, self.text()));
        Pdu::parse(json.as_bytes(), redacted.version()).is_ok_and(|it| it.is_whole())
    }

    pub(crate) fn from_text(text: &str) -> Option<Self> {
        Some(Self(URL_SAFE_NO_PAD.decode(text).ok()?.try_into().ok()?))
    }
}

/// What tells a retry of a request to send: its transaction, or else a hash of the request.
pub(crate) fn identify(
    room_id: &RoomId,
    draft: &Draft,
    txn_id: Option<&str>,
) -> Result<(Option<Transaction>, Option<Digest>), JobError> {
    let transaction = txn_id.map(|id| Transaction::of_request(room_id, draft, id)).transpose()?;
    Ok((transaction, txn_id.map_or_else(|| request_of(room_id, draft), |_| None)))
}

/// An unsigned event that names its transaction, if it has one.
pub(crate) fn marked(unsigned: Pdu, transaction: Option<Transaction>) -> Result<Pdu, EventError> {
    transaction.map(|it| it.mark(&unsigned)).unwrap_or(Ok(unsigned))
}

/// The hash of a request without a transaction. A state event needs none, since the state shows
/// whether it was sent.
pub(crate) fn request_of(room_id: &RoomId, draft: &Draft) -> Option<Digest> {
    let Draft { sender, event_type, state_key, content, .. } = draft;
    state_key.is_none().then(|| digest(&([room_id.as_str(), sender, event_type], content)))
}

/// The event that a transaction has made, if the room has it. One under a key that we do not have is either
/// ours or a notary's forgery. So it is neither acknowledged nor doubled, and the request gets 409.
pub(super) fn event_of(
    room: &mut LiveRoom,
    transaction: Option<Transaction>,
) -> Result<Option<Pdu>, JobError> {
    if transaction.is_some() {
        list_returned_events(room)?;
    }
    let event = listed_event(room, transaction)?.map(|id| room.event(&id)).transpose()?.flatten();
    let Some(event) = event else { return Ok(None) };
    if is_ours(room, &event, &mut None)? {
        return Ok(Some(event));
    }
    // An earlier version listed events without any signature in our name too.
    match Transaction::signed_in(&event, &room.context.settings.name) {
        Some(_) => Err(in_doubt(event.id()).into()),
        None => Ok(None),
    }
}

/// The same for a request with this content, which also finds an event that has lost its mark.
pub(super) fn event_of_request(
    room: &mut LiveRoom,
    transaction: Option<Transaction>,
    content: &str,
) -> Result<Option<Pdu>, JobError> {
    let listed = event_of(room, transaction)?;
    let Some(new) = transaction.filter(|_| listed.is_none()) else { return Ok(listed) };
    for id in unmarked(room)? {
        if room.event(&id)?.is_some_and(|it| new.has_made(&it, content)) {
            note(room, transaction, id)?;
            return event_of(room, transaction);
        }
    }
    Ok(None)
}

fn unmarked(room: &mut LiveRoom) -> Result<Vec<EventId>, JobError> {
    Ok(unpack_ids(&room.log_mut().get(TRANSACTION_EVENTS, UNMARKED)?.unwrap_or_default()))
}

fn in_doubt(event: EventId) -> MatrixError {
    let message = format!(
        "the event {event} carries that txn_id under a key that this server does not have, and may have lost. \
         If it is not the event that you want, send again with a new txn_id"
    );
    MatrixError::new(StatusCode::CONFLICT, "M_UNKNOWN", message).with("event_id", event.to_string())
}

fn listed_event(
    room: &mut LiveRoom,
    transaction: Option<Transaction>,
) -> Result<Option<EventId>, JobError> {
    let Some(Transaction(hash)) = transaction else { return Ok(None) };
    let id = room.log_mut().get(TRANSACTION_EVENTS, &hash)?.and_then(|id| id.try_into().ok());
    Ok(id.map(EventId::from_bytes))
}

/// An event can name one of our users without our signature, if it claims a third-party invite.
/// A key that only others know may be one that went with our disk, or a notary's forgery. So it
/// counts only for the history that came before any event of the keys that we have.
fn is_ours(
    room: &mut LiveRoom,
    event: &Pdu,
    first_signed: &mut Option<Position>,
) -> Result<bool, JobError> {
    if is_signed_by_us(room, event) {
        return Ok(true);
    }
    if Transaction::signed_in(event, &room.context.settings.name).is_none() {
        return Ok(false);
    }
    if first_signed.is_none() {
        *first_signed = Some(first_signed_by_us(room)?);
    }
    Ok(room.position(&event.id()).is_some_and(|position| Some(position) < *first_signed))
}

/// Where the first event under the keys that we have is, or will be.
fn first_signed_by_us(room: &mut LiveRoom) -> Result<Position, JobError> {
    let name = room.context.settings.name.clone();
    for position in room.sent_by(&name) {
        let event = room.event_at(position)?;
        if is_signed_by_us(room, &event) {
            return Ok(position);
        }
    }
    Ok(room.end())
}

fn is_signed_by_us(room: &LiveRoom, event: &Pdu) -> bool {
    let name = room.context.settings.name.as_str();
    let own_keys = room.context.keys.keyring().keys().only_of([name]);
    event.origin() == name && event.verify_signer(name, &own_keys).is_ok()
}

/// Lists a transaction's event, unless it is listed.
pub(super) fn note(
    room: &mut LiveRoom,
    transaction: Option<Transaction>,
    event: EventId,
) -> Result<(), JobError> {
    let Some(Transaction(hash)) = transaction else { return Ok(()) };
    if room
        .log_mut()
        .get(TRANSACTION_EVENTS, &hash)?
        .is_none_or(|listed| listed != event.as_bytes())
    {
        room.log_mut().put(TRANSACTION_EVENTS, &hash, event.as_bytes())?;
    }
    Ok(())
}

/// Lists the transactions of our events that are new to the room's file. They may have come from
/// another disk.
fn list_returned_events(room: &mut LiveRoom) -> Result<(), JobError> {
    let last = room.log_mut().get(TRANSACTION_EVENTS, SEARCHED)?.and_then(|id| id.try_into().ok());
    let searched = last.and_then(|id| room.position(&EventId::from_bytes(id)));
    let newest = room.end().back(1);
    if searched == Some(newest) {
        return Ok(());
    }
    let mut first_signed = None;
    for position in searched.unwrap_or_default().until(room.end()) {
        if server_of(room.sender_at(position)) == Some(&room.context.settings.name) {
            let event = room.event_at(position)?;
            let transaction = Transaction::signed_in(&event, &room.context.settings.name)
                .or_else(|| Transaction::of(&event).filter(|_| is_signed_by_us(room, &event)));
            if Transaction::may_be_lost_from(&event) {
                let newest = [event.id()].into_iter().chain(unmarked(room)?).take(MAX_UNMARKED);
                room.log_mut().put(
                    TRANSACTION_EVENTS,
                    UNMARKED,
                    &Vec::from_iter(newest.flat_map(|it| *it.as_bytes())),
                )?;
            }
            // An event in doubt never takes the place of another.
            let is_news = match listed_event(room, transaction)? {
                None => true,
                Some(listed) => listed != event.id() && is_ours(room, &event, &mut first_signed)?,
            };
            if is_news {
                note(room, transaction, event.id())?;
            }
        }
    }
    let newest = room.id_at(newest);
    Ok(room.log_mut().put(TRANSACTION_EVENTS, SEARCHED, newest.as_bytes())?)
}

/// Lets the requests for one transaction or one entry take turns, where making an event takes several jobs.
#[derive(Default)]
pub struct Turns(Mutex<HashMap<Digest, Weak<tokio::sync::Mutex<()>>>>);

impl Turns {
    /// Waits for the turn at a subject.
    pub async fn take_at(&self, subject: &[&str]) -> OwnedMutexGuard<()> {
        self.take(digest(&subject)).await
    }

    pub(crate) async fn take(&self, subject: Digest) -> OwnedMutexGuard<()> {
        let lock = {
            let mut locks = self.0.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let shared = locks.entry(subject).or_default();
            let lock = shared.upgrade().unwrap_or_default();
            *shared = Arc::downgrade(&lock);
            lock
        };
        lock.lock_owned().await
    }
}
