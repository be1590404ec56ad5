//! Checking a certificate on the `history` basis, frame by frame.
//!
//! Nothing is resolved before the last frame has come. By then the events are known to be the
//! ancestors that were asked about, and to come from their senders.

use roomstate_event::codec::{DecodeError, Reader};
use roomstate_trie::Hash;
use sha2::{Digest, Sha256};

use super::MAX_FRAME_BYTES;
use super::authors::Authors;
use super::events::{Ancestors, Intake};
use super::threads::Threads;
use crate::invalid::require;
use crate::statement::Purpose;
use crate::wire::Decoder;
use crate::{Basis, Finding, Invalid, Kind, Signature, Trust, Verified};

/// An event ID that is spelt out, with the marker before it.
const BYTES_PER_HEAD: usize = 33;
/// What a frame of hints takes in memory, and each of its bytes, which may be an entry.
const HINT_BYTES: usize = 64;
const BYTES_PER_HINTED: usize = 8;
const CUT_SHORT: DecodeError = DecodeError("the certificate is cut short");

/// Takes the bytes after the prefix.
pub struct HistoryCheck<'a> {
    trust: Trust<'a>,
    threads: Threads,
    /// The start of a frame whose end has not come.
    partial: Vec<u8>,
    digest: Sha256,
    progress: Option<Progress<'a>>,
}

/// All that is known once the first frame has come.
struct Progress<'a> {
    finding: Finding,
    events_left: u64,
    notes_left: u64,
    awaits_signature: bool,
    sender: Option<String>,
    authors: Authors<'a>,
    intake: Intake,
    /// Once the last event has come.
    ancestors: Option<Ancestors>,
}

impl<'a> HistoryCheck<'a> {
    pub fn new(trust: Trust<'a>, threads: Threads) -> Self {
        let digest = Sha256::new_with_prefix(Kind::History.prefix());
        let threads = if threads.count() > 1 { threads } else { Threads::Caller };
        Self { trust, threads, partial: Vec::new(), digest, progress: None }
    }

    pub fn feed(&mut self, bytes: &[u8]) -> Result<(), Invalid> {
        for piece in bytes.chunks(MAX_FRAME_BYTES) {
            let mut buffer = std::mem::take(&mut self.partial);
            buffer.extend_from_slice(piece);
            let mut rest = &buffer[..];
            while let Some([frame, after]) = next_frame(rest, self.largest_frame())? {
                self.frame(frame, &buffer[..buffer.len() - rest.len()])?;
                rest = after;
            }
            let read = buffer.len() - rest.len();
            if self.progress.as_ref().is_some_and(|progress| progress.awaits_signature) {
                self.digest.update(&buffer[..read]);
            }
            buffer.drain(..read);
            self.partial = buffer;
        }
        Ok(())
    }

    pub fn memory_bytes(&self) -> usize {
        let Some(Progress { intake, ancestors, .. }) = &self.progress else { return 0 };
        ancestors.as_ref().map_or(intake.memory_bytes(), |ancestors| ancestors.memory_bytes)
    }

    pub fn finish(self, is_abandoned: impl Fn() -> bool + Sync) -> Result<Verified, Invalid> {
        let progress =
            self.progress.filter(|progress| progress.is_complete() && self.partial.is_empty());
        let Progress { finding, sender, authors, ancestors, .. } = progress.ok_or(CUT_SHORT)?;
        let Ancestors { ids, segments, is_accepted, .. } = ancestors.ok_or(CUT_SHORT)?;
        authors.finish(&ids)?;
        let events = ids.len();
        drop(ids);
        let answer = segments.resolve(events, self.threads, is_abandoned)?;
        if (is_accepted, answer) != (finding.accepted, (finding.state_hash, finding.entries)) {
            return Err(Invalid::WrongAnswer);
        }
        Ok(Verified { finding, basis: Basis::History, sender, seals: Vec::new() })
    }

    /// The first frame names the heads, of which there are as many as the verifier asked about.
    fn largest_frame(&self) -> usize {
        let heads = if self.progress.is_none() { self.trust.at.events().len() } else { 0 };
        MAX_FRAME_BYTES + heads * BYTES_PER_HEAD
    }

    /// `undigested` is what came before this frame and is not in the digest yet.
    fn frame(&mut self, frame: &[u8], undigested: &[u8]) -> Result<(), Invalid> {
        let Some(progress) = &mut self.progress else {
            let authors =
                Authors::new(self.trust.event_keys.unwrap_or(self.trust.keys), self.threads);
            let progress = self.progress.insert(Progress::new(frame, authors)?);
            self.trust.check_subject(&progress.finding)?;
            return Ok(require(progress.events_left > 0, "there are no events")?);
        };
        let Some(ancestors) = &mut progress.ancestors else {
            return progress.event(frame, self.trust, self.threads);
        };
        let input = &mut Reader::new(frame);
        if ancestors.segments.awaits_hints() {
            ancestors.memory_bytes += HINT_BYTES + BYTES_PER_HINTED * frame.len();
            ancestors.segments.hint(input)?;
        } else if progress.authors.is_in_note() {
            progress.authors.noted_events(input, &ancestors.ids)?;
        } else if progress.notes_left > 0 {
            progress.notes_left -= 1;
            progress.authors.start_note(input, progress.finding.room.create)?;
        } else {
            require(std::mem::take(&mut progress.awaits_signature), "bytes follow the end")?;
            let signature = Signature::read(input)?;
            let digest = Hash(self.digest.clone().chain_update(undigested).finalize().into());
            signature.check(self.trust.keys, Purpose::Certificate, digest)?;
            progress.sender = Some(signature.server);
        }
        Ok(input.finish()?)
    }
}

impl<'a> Progress<'a> {
    fn new(frame: &[u8], authors: Authors<'a>) -> Result<Self, DecodeError> {
        let input = &mut Decoder::new(frame);
        let progress = Self {
            finding: Finding::read(input, frame.len() / BYTES_PER_HEAD)?,
            events_left: input.input.varint()?,
            notes_left: input.input.varint()?,
            awaits_signature: input.flag()?,
            sender: None,
            authors,
            intake: Intake::default(),
            ancestors: None,
        };
        input.input.finish().map(|()| progress)
    }

    fn is_complete(&self) -> bool {
        self.ancestors.as_ref().is_some_and(|ancestors| !ancestors.segments.awaits_hints())
            && self.notes_left == 0
            && !self.authors.is_in_note()
            && !self.awaits_signature
    }

    fn event(&mut self, frame: &[u8], trust: Trust, threads: Threads) -> Result<(), Invalid> {
        self.events_left -= 1;
        self.intake.frame(frame, &self.finding.room, &mut self.authors, threads)?;
        if self.events_left == 0 {
            let intake = std::mem::take(&mut self.intake);
            self.ancestors = Some(intake.finish(&self.finding, &mut self.authors, trust)?);
        }
        Ok(())
    }
}

/// The next frame and what follows it, if all of it has come.
fn next_frame(bytes: &[u8], largest: usize) -> Result<Option<[&[u8]; 2]>, DecodeError> {
    // Five bytes of a varint hold any length that is allowed.
    if bytes.len() < 5 && bytes.iter().all(|byte| byte & 0x80 != 0) {
        return Ok(None);
    }
    let mut input = Reader::new(bytes);
    let length = input.varint()?;
    require(length <= largest as u64, "a frame is too large")?;
    Ok(input.rest().split_at_checked(length as usize).map(Into::into))
}
