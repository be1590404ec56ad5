//! Writing a certificate on the `history` basis.

use roomstate_event::codec::Write;
use roomstate_event::{Keys, Pdu, SigningKey};
use roomstate_trie::Hash;
use sha2::{Digest, Sha256};

use super::{NOTED_PER_FRAME, Noted};
use crate::statement::Purpose;
use crate::wire::Encoder;
use crate::{Finding, Kind, Signature, authorship};

/// Takes a certificate's parts in order, and hands out its bytes as they are ready.
#[derive(Debug)]
pub struct HistoryWriter {
    ready: Vec<u8>,
    frame: Vec<u8>,
    digest: Sha256,
}

impl HistoryWriter {
    /// Starts a certificate for `finding`.
    pub fn new(finding: &Finding, events: usize, notes: usize, signed: bool) -> Self {
        let mut head = Encoder::after(Vec::new());
        finding.write(&mut head);
        head.out.put_varint(events as u64);
        head.out.put_varint(notes as u64);
        head.out.push(signed.into());
        let mut writer =
            Self { ready: Kind::History.prefix(), frame: head.out, digest: Sha256::new() };
        writer.end_frame();
        writer
    }

    /// Adds the next event. `distances` says how many events back each of its `prev_events` and
    /// then its `auth_events` is. If it is `noted`, its origin's signature is left out.
    pub fn event(
        &mut self,
        pdu: &Pdu,
        mut distances: impl Iterator<Item = usize>,
        keys: &Keys,
        noted: bool,
    ) {
        for parents in [pdu.prev_events(), pdu.auth_events()] {
            self.frame.put_varint(parents.len() as u64);
            distances
                .by_ref()
                .take(parents.len())
                .for_each(|back| self.frame.put_varint(back as u64));
        }
        authorship::attested(pdu, keys, noted.then(|| pdu.origin())).pack_body(&mut self.frame);
        self.end_frame();
    }

    /// Adds the next origin note, after all events.
    pub fn note(&mut self, signature: &Signature, events: &[Noted]) {
        signature.write(&mut self.frame);
        self.frame.put_varint(events.len() as u64);
        self.end_frame();
        let mut last = 0;
        for frame in events.chunks(NOTED_PER_FRAME) {
            for noted in frame {
                match *noted {
                    Noted::Other(id) => self.frame.extend([&[0], &id.as_bytes()[..]].concat()),
                    Noted::At(position) => {
                        let leap = position.abs_diff(last) as u64;
                        self.frame.put_varint(2 * leap + u64::from(position >= last));
                        last = position;
                    }
                }
            }
            self.end_frame();
        }
    }

    /// Adds the sender's signature, after all else.
    pub fn sign(&mut self, key: &SigningKey) {
        let digest = Hash(self.digest.clone().chain_update(&self.ready).finalize().into());
        Signature::new(key, Purpose::Certificate, digest).write(&mut self.frame);
        self.end_frame();
    }

    /// How many bytes are ready.
    pub fn ready(&self) -> usize {
        self.ready.len()
    }

    /// The bytes that are ready.
    pub fn take(&mut self) -> Vec<u8> {
        self.digest.update(&self.ready);
        std::mem::take(&mut self.ready)
    }

    fn end_frame(&mut self) {
        self.ready.put_bytes(&self.frame);
        self.frame.clear();
    }
}
