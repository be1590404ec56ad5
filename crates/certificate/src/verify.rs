//! Checking a certificate on any basis.

use crate::history::{HistoryCheck, Threads};
use crate::invalid::require;
use crate::steps::MAX_BYTES;
use crate::{Conditional, Invalid, Kind, Trust, Verified};

/// The most that one byte of a certificate of steps comes to.
const DECODED_BYTES_PER_BYTE: usize = 100;

/// Checks a certificate that is in memory.
pub fn verify(certificate: &[u8], trust: Trust) -> Result<Verified, Invalid> {
    let mut verifier = Verifier::new(trust);
    verifier.feed(certificate)?;
    verifier.finish()
}

/// Checks a certificate as it arrives. One on the `history` basis is never held whole.
pub struct Verifier<'a> {
    trust: Trust<'a>,
    threads: Threads,
    /// All of a certificate of steps, or what has come before the kind is known.
    held: Vec<u8>,
    history: Option<Box<HistoryCheck<'a>>>,
    refused: Option<Invalid>,
}

impl<'a> Verifier<'a> {
    /// Starts on a certificate.
    pub fn new(trust: Trust<'a>) -> Self {
        Self::on(trust, Threads::default())
    }

    /// Like [`new`](Self::new), with a choice of which threads check a `history`.
    pub fn on(trust: Trust<'a>, threads: Threads) -> Self {
        Self { trust, threads, held: Vec::new(), history: None, refused: None }
    }

    /// Takes the next bytes. Once it has refused, it goes on refusing.
    pub fn feed(&mut self, bytes: &[u8]) -> Result<(), Invalid> {
        if self.refused.is_none() {
            self.refused = self.take(bytes).err();
        }
        self.refused.clone().map_or(Ok(()), Err)
    }

    /// About how much memory the check of what has come takes. A caller who does not trust the sender
    /// gives up when that is too much: a few bytes can stand for an event.
    pub fn memory_bytes(&self) -> usize {
        let of_history = self.history.as_ref().map_or(0, |history| history.memory_bytes());
        of_history + self.held.len() * DECODED_BYTES_PER_BYTE
    }

    /// The answer, now that all bytes have come.
    pub fn finish(self) -> Result<Verified, Invalid> {
        self.finish_unless(|| false)
    }

    /// Like [`finish`](Self::finish), for a caller who may stop waiting. A `history` is resolved
    /// only now, and a room's members can make that long. It is refused as too costly once
    /// `is_abandoned` says so.
    pub fn finish_unless(
        self,
        is_abandoned: impl Fn() -> bool + Sync,
    ) -> Result<Verified, Invalid> {
        match (self.refused, self.history) {
            (Some(refused), _) => Err(refused),
            (None, Some(history)) => history.finish(is_abandoned),
            (None, None) => Conditional::read(&self.held, self.trust)?.into_verified(self.trust),
        }
    }

    fn take(&mut self, mut bytes: &[u8]) -> Result<(), Invalid> {
        if self.held.len() < Kind::PREFIX {
            let (prefix, rest) = bytes.split_at(bytes.len().min(Kind::PREFIX - self.held.len()));
            self.held.extend_from_slice(prefix);
            bytes = rest;
            if self.held.len() == Kind::PREFIX && Kind::of(&self.held)? == Kind::History {
                self.history = Some(Box::new(HistoryCheck::new(self.trust, self.threads)));
            }
        }
        if let Some(history) = &mut self.history {
            return history.feed(bytes);
        }
        require(self.held.len() + bytes.len() <= MAX_BYTES, "the certificate is too large")?;
        self.held.extend_from_slice(bytes);
        Ok(())
    }
}
