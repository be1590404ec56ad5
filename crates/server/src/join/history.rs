//! Stage 1 on the `history` basis, for a newcomer that has no witnesses or cannot reach them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roomstate_certificate::{At, Invalid, Trust, Verified, Verifier};
use roomstate_event::{Pdu, SignatureError};
use roomstate_federation::{ClientError, KeyName, Lane, escape};
use tokio::sync::{Mutex, Semaphore, mpsc};
use tokio::time::timeout;

use super::attempt::Failure;
use crate::Server;
use crate::sync::room_path;

/// Events that an origin note is to cover are held until it comes, so this also bounds the memory
/// that a liar can take.
const MAX_BYTES: usize = 1 << 30;
const MAX_DURATION: Duration = Duration::from_secs(20 * 60);
const MAX_SILENCE: Duration = Duration::from_secs(30);
const MAX_SIGNERS_BYTES: usize = 2 << 20;
const PIECES_AHEAD: usize = 64;
/// Each history that is being checked takes hundreds of megabytes.
const CONTACTS_AT_ONCE: usize = 2;

/// Whose histories one join checks just now. A liar can spin its own out, so no contact has more
/// than one place, and all the referrals, whom anybody may have named, share one of their own.
pub(super) struct Histories {
    places: Semaphore,
    by_contact: BTreeMap<String, Mutex<()>>,
    referrals: Mutex<()>,
}

impl Histories {
    pub fn new(contacts: &[String]) -> Self {
        let by_contact = contacts.iter().map(|name| (name.clone(), Mutex::default())).collect();
        Self { places: Semaphore::new(CONTACTS_AT_ONCE), by_contact, referrals: Mutex::default() }
    }

    /// The turn lasts until this is dropped.
    pub async fn turn_of(&self, sender: &str) -> impl Sized {
        match self.by_contact.get(sender) {
            Some(own) => (own.lock().await, self.places.acquire().await.ok()),
            None => (self.referrals.lock().await, None),
        }
    }
}

/// The verified answer at `join`, and the size of the certificate.
pub(super) async fn verify(
    server: &Arc<Server>,
    contact: &str,
    join: &Pdu,
) -> Result<(Verified, u64), Failure> {
    match timeout(MAX_DURATION, stream(server, contact, join)).await.map_err(ClientError::from)? {
        Err(Failure::Invalid(
            Invalid::Authorship(_, SignatureError::UnknownKey { server, .. })
            | Invalid::Signature(SignatureError::UnknownKey { server, .. }),
        )) => Err(Failure::UnknownKey(server)),
        other => other,
    }
}

async fn stream(
    server: &Arc<Server>,
    contact: &str,
    join: &Pdu,
) -> Result<(Verified, u64), Failure> {
    let get = |endpoint: &str| {
        server
            .client()
            .get(contact, room_path(join.room_id(), endpoint))
            .lane(Lane::Bulk)
            .timeout(MAX_SILENCE)
    };
    let signers: Vec<KeyName> =
        get("signers").max_response_bytes(MAX_SIGNERS_BYTES).send().await?.json().await?;
    server.keyring().obtain(signers, Some(contact)).await;
    server.keyring().get_acquainted(contact).await;

    let endpoint = format!("state/{}/history", escape(&join.id().to_string()));
    let mut response = get(&endpoint).max_response_bytes(MAX_BYTES).send().await?;
    let (pieces, received) = mpsc::channel::<Bytes>(PIECES_AHEAD);
    let (keys, at) = (server.keys_snapshot(), At::Event(join.id()));
    let checking = crate::blocking::consume(received, move |received| {
        let mut verifier = Verifier::new(Trust::new(&at, &keys));
        for piece in received {
            verifier.feed(&piece)?;
        }
        verifier.finish()
    });
    let mut bytes = 0;
    while let Some(piece) = response.chunk().await? {
        bytes += piece.len() as u64;
        if pieces.send(piece).await.is_err() {
            break;
        }
    }
    drop(pieces);
    Ok((checking.await.map_err(|_| Failure::Wrong("it could not be checked"))??, bytes))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn one_liar_and_its_fellows_leave_a_place_for_another_contact() {
        let histories = Histories::new(&["liar", "honest", "third"].map(String::from));
        let turns = ["liar", "liar", "fellow", "other fellow", "honest", "third"]
            .map(|sender| histories.turn_of(sender).now_or_never());
        assert_eq!(turns.map(|turn| turn.is_some()), [true, false, true, false, true, false]);
    }
}
