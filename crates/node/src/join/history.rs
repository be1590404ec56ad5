//! Fetching and checking a certificate on the `history` basis: for stage 1 of a newcomer that has no
//! witnesses or cannot reach them, and for the `history` link in a member's answer.

use bytes::Bytes;
use roomstate_certificate::{At, Invalid, Trust, Verified, Verifier};
use roomstate_event::{Keys, Pdu, SignatureError};
use roomstate_federation::{KeyName, Lane, Request, escape};
use roomstate_protocol::Timers;
use roomstate_protocol::join::Failure;
use roomstate_protocol::witness::Question;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::client::failure;
use super::parts::Parts;
use super::verified::invalid;
use crate::JobError;
use crate::member::Member;
use crate::room_path;

/// The size of the largest history.
const MAX_BYTES: usize = 1 << 30;
/// The size of the largest page of the names of keys.
pub(super) const SIGNERS_PAGE_BYTES: usize = 2 << 20;
const PIECES_AHEAD: usize = 64;
const TOO_LARGE: &str = "checking it takes more memory than `limits.history_check_mib` allows";

/// One resident's history of one place in a room.
struct Download<'a> {
    parts: &'a Parts,
    sender: &'a str,
    create: &'a Pdu,
    at: At,
    /// Whether the certificate's pieces are kept, and so take memory too.
    is_kept: bool,
}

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
    let download =
        Download { parts, sender, create: &create, at: At::Event(join.id()), is_kept: false };
    let path = download.path(&format!("state/{}/history", escape(&join.id().to_string())));
    let mut bytes = 0;
    let count = |piece: &Bytes| bytes += piece.len() as u64;
    Ok((download.check(parts.client.get(sender, path), count).await?, bytes))
}

/// The pieces of the first certificate from one of a member's residents that passes its check.
pub(super) async fn fetch_for(
    parts: &Parts,
    member: &Member,
    at: &At,
) -> Result<Vec<Bytes>, JobError> {
    let mut failures = Vec::new();
    for sender in &member.residents_and_witnesses() {
        let download =
            Download { parts, sender, create: member.create(), at: at.clone(), is_kept: true };
        let request = parts.client.post(sender, download.path("history"));
        let (request, mut pieces) = (request.json(&Question::from(at.clone())), Vec::new());
        match download.check(request, |piece| pieces.push(piece.clone())).await {
            Ok(_) => return Ok(pieces),
            Err(failure) => failures.push(format!("{sender}: {failure}")),
        }
    }
    let failures = failures.join("; ");
    Err(JobError::unavailable(format!("no resident has given a history that holds ({failures})")))
}

impl Download<'_> {
    /// Checks the answer to `request` as it comes, and shows each piece of it to `observe`.
    async fn check(
        &self,
        request: Request,
        observe: impl FnMut(&Bytes),
    ) -> Result<Verified, Failure> {
        // The check ends when this future is dropped, and the other way round.
        let check = CancellationToken::new();
        let _while_awaited = check.drop_guard_ref();
        let checking = async {
            let streaming = self.stream(request, self.obtain_keys().await?, &check, observe);
            let outcome = check.run_until_cancelled(streaming).await;
            outcome.filter(|_| !check.is_cancelled()).unwrap_or_else(|| Err(invalid(TOO_LARGE)))
        };
        timeout(Timers::DEFAULT.join.history_check, checking)
            .await
            .map_err(|_| Failure::TimedOut)?
    }

    /// Returns the keys that the room's notaries have signed, or `None` if our own sources count.
    async fn obtain_keys(&self) -> Result<Option<Keys>, Failure> {
        let Self { parts, sender, create, .. } = *self;
        let room = parts.keys.room(create);
        if room.has_notaries() {
            let signed = room.verify_seeking(create, Some(sender)).await;
            signed.map_err(|_| Failure::UnknownKey(create.origin().into()))?;
            return room.fetch_all_from(sender).await.map(Some).map_err(failure);
        }
        let mut from = 0;
        loop {
            let request = parts.client.get(sender, self.path(&format!("signers?from={from}")));
            let response = in_bulk(request, SIGNERS_PAGE_BYTES).send().await;
            let page: Vec<KeyName> = response.map_err(failure)?.json().await.map_err(failure)?;
            if page.is_empty() {
                return Ok(None);
            }
            from += page.len();
            parts.keys.keyring().obtain(page, Some(sender)).await;
        }
    }

    async fn stream(
        &self,
        request: Request,
        event_keys: Option<Keys>,
        check: &CancellationToken,
        mut observe: impl FnMut(&Bytes),
    ) -> Result<Verified, Failure> {
        let mut response = in_bulk(request, MAX_BYTES).send().await.map_err(failure)?;
        let (pieces, mut received) = mpsc::channel::<Bytes>(PIECES_AHEAD);
        let keys = self.parts.keys.keyring().keys().clone();
        let (at, create) = (self.at.clone(), Some(self.create.id()));
        let (memory, check, is_kept) =
            (self.parts.history_memory.clone(), check.clone(), self.is_kept);
        let checking = crate::blocking::compute(async move {
            let event_keys = event_keys.as_ref();
            let trust = Trust { create, event_keys, ..Trust::new(&at, &keys) };
            let mut verifier = Verifier::on(trust, crate::blocking::verifier_threads());
            let mut bytes = 0;
            while let Some(piece) = received.recv().await.filter(|_| !check.is_cancelled()) {
                verifier.feed(&piece)?;
                bytes += if is_kept { piece.len() } else { 0 };
                memory.note(&check, bytes + verifier.memory_bytes());
            }
            match check.is_cancelled() {
                true => Err(Invalid::TooCostly),
                false => verifier.finish_unless(|| check.is_cancelled()),
            }
        });
        // It ends by itself once the pieces do, and so frees its memory off the network's threads.
        let checking = tokio::spawn(checking);
        while let Some(piece) = response.chunk().await.map_err(failure)? {
            observe(&piece);
            if pieces.send(piece).await.is_err() {
                break;
            }
        }
        drop(pieces);
        match checking.await.ok().flatten().ok_or_else(|| invalid("it cannot be checked"))? {
            Ok(verified) => Ok(verified),
            Err(
                Invalid::Authorship(_, SignatureError::UnknownKey { server, .. })
                | Invalid::Signature(SignatureError::UnknownKey { server, .. }),
            ) => Err(Failure::UnknownKey(server)),
            Err(other) => Err(other.into()),
        }
    }

    fn path(&self, endpoint: &str) -> String {
        room_path(self.create.room_id(), endpoint)
    }
}

fn in_bulk(request: Request, max_bytes: usize) -> Request {
    request
        .lane(Lane::Bulk)
        .timeout(Timers::DEFAULT.join.history_silence)
        .max_response_bytes(max_bytes)
}
