//! Stage 1 on the `history` basis, for a newcomer that has no witnesses or cannot reach them.

use bytes::Bytes;
use roomstate_certificate::{At, Invalid, Trust, Verified, Verifier};
use roomstate_event::{EventId, Keys, Pdu, SignatureError};
use roomstate_federation::{KeyName, Lane, Request, escape};
use roomstate_protocol::Timers;
use roomstate_protocol::join::Failure;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::client::failure;
use super::newcomer::Parts;
use super::verified::invalid;

/// Events that an origin note is to cover are held until it comes, so this also bounds the memory
/// that a liar can take.
const MAX_BYTES: usize = 1 << 30;
/// The size of the largest page of the names of keys.
pub(super) const SIGNERS_PAGE_BYTES: usize = 2 << 20;
const PIECES_AHEAD: usize = 64;

/// The verified answer at `join`, and the size of the certificate.
pub(super) async fn check(
    parts: &Parts,
    sender: &str,
    join: &Pdu,
    create: &str,
) -> Result<(Verified, u64), Failure> {
    let create = Pdu::parse(create.as_bytes(), join.version()).ok();
    let create = create.filter(|it| it.is_create() && it.room_id() == join.room_id());
    let create = create.ok_or_else(|| invalid("the create event is not the room's"))?;
    let checking = async {
        let event_keys = obtain_keys(parts, sender, join, &create).await?;
        stream(parts, sender, join, (create.id(), event_keys)).await
    };
    timeout(Timers::DEFAULT.history_check, checking).await.map_err(|_| Failure::TimedOut)?
}

/// Returns the keys that the room's notaries have signed, or `None` if our own sources count.
async fn obtain_keys(
    parts: &Parts,
    sender: &str,
    join: &Pdu,
    create: &Pdu,
) -> Result<Option<Keys>, Failure> {
    let room = parts.keys.room(create);
    if room.has_notaries() {
        let signed = room.verify_seeking(create, Some(sender)).await;
        signed.map_err(|_| Failure::UnknownKey(create.origin().into()))?;
        return room.fetch_all_from(sender).await.map(Some).map_err(failure);
    }
    let mut from = 0;
    loop {
        let request = get(parts, sender, join, &format!("signers?from={from}"));
        let response = request.max_response_bytes(SIGNERS_PAGE_BYTES).send().await;
        let page: Vec<KeyName> = response.map_err(failure)?.json().await.map_err(failure)?;
        if page.is_empty() {
            return Ok(None);
        }
        from += page.len();
        parts.keys.keyring().obtain(page, Some(sender)).await;
    }
}

async fn stream(
    parts: &Parts,
    sender: &str,
    join: &Pdu,
    (create, event_keys): (EventId, Option<Keys>),
) -> Result<(Verified, u64), Failure> {
    let endpoint = format!("state/{}/history", escape(&join.id().to_string()));
    let request = get(parts, sender, join, &endpoint).max_response_bytes(MAX_BYTES);
    let mut response = request.send().await.map_err(failure)?;
    let (pieces, received) = mpsc::channel::<Bytes>(PIECES_AHEAD);
    let (keys, at) = (parts.keys.keyring().keys().clone(), At::Event(join.id()));
    let checking = crate::blocking::consume(received, move |received| {
        let (create, event_keys) = (Some(create), event_keys.as_ref());
        let mut verifier = Verifier::new(Trust { create, event_keys, ..Trust::new(&at, &keys) });
        for piece in received {
            verifier.feed(&piece)?;
        }
        verifier.finish()
    });
    let mut bytes = 0;
    while let Some(piece) = response.chunk().await.map_err(failure)? {
        bytes += piece.len() as u64;
        if pieces.send(piece).await.is_err() {
            break;
        }
    }
    drop(pieces);
    match checking.await.map_err(|_| invalid("it cannot be checked"))? {
        Ok(verified) => Ok((verified, bytes)),
        Err(
            Invalid::Authorship(_, SignatureError::UnknownKey { server, .. })
            | Invalid::Signature(SignatureError::UnknownKey { server, .. }),
        ) => Err(Failure::UnknownKey(server)),
        Err(other) => Err(other.into()),
    }
}

fn get(parts: &Parts, sender: &str, join: &Pdu, endpoint: &str) -> Request {
    let path = format!("/_roomstate/v1/rooms/{}/{endpoint}", escape(join.room_id()));
    parts.client.get(sender, path).lane(Lane::Bulk).timeout(Timers::DEFAULT.history_silence)
}
