//! Writing a certificate on the `history` basis.

use roomstate_event::codec::Write;
use roomstate_event::{Keys, Pdu, SigningKey};
use roomstate_trie::Hash;
use sha2::{Digest, Sha256};
use smallvec::SmallVec;

use super::context::{Context, Hints, Sender, Shape, member};
use super::{LISTED_PER_FRAME, NOTED_PER_FRAME, Noted};
use crate::statement::Purpose;
use crate::wire::Encoder;
use crate::{Finding, Kind, Signature, authorship};

/// Takes a certificate's parts in order, and hands out its bytes as they are ready.
#[derive(Debug)]
pub struct HistoryWriter {
    ready: Vec<u8>,
    frame: Vec<u8>,
    digest: Sha256,
    context: Context,
}

/// One of an event's `prev_events` or `auth_events`.
#[derive(Clone, Copy, Debug)]
pub struct Parent<'a> {
    /// Where it is in the certificate.
    pub position: usize,
    /// Its type and state key, if it is a state event.
    pub key: Option<(&'a str, &'a str)>,
}

impl HistoryWriter {
    /// Starts a certificate for `finding`.
    pub fn new(finding: &Finding, events: usize, notes: usize, signed: bool) -> Self {
        let mut head = Encoder::after(Vec::new());
        finding.write(&mut head);
        head.out.put_varint(events as u64);
        head.out.put_varint(notes as u64);
        head.out.push(signed.into());
        let mut writer = Self {
            ready: Kind::History.prefix(),
            frame: head.out,
            digest: Sha256::new(),
            context: Context::default(),
        };
        writer.end_frame();
        writer
    }

    /// Adds the next event. `parents` are its `prev_events` and then its `auth_events`. If it is
    /// `noted`, its origin's signature is left out.
    pub fn event<'a>(
        &mut self,
        pdu: &Pdu,
        mut parents: impl Iterator<Item = Parent<'a>>,
        hints: Hints,
        keys: &Keys,
        noted: bool,
    ) {
        let (prev_events, auth_events) = (pdu.prev_events().len(), pdu.auth_events().len());
        self.frame.put_varint(Shape { prev_events, auth_events, hints }.encode());
        for parent in parents.by_ref().take(prev_events) {
            self.frame.put_varint((self.context.position - parent.position) as u64);
        }
        let auth: SmallVec<[_; 6]> = parents.take(auth_events).collect();
        auth.iter()
            .for_each(|parent| self.frame.put_varint(self.context.auth_code(parent.position)));
        let sender = self.context.sender(pdu, auth.iter().map(|parent| member(parent.key)));
        self.frame.put_varint(sender.encode());
        if let Sender::OfServer(_) = sender {
            self.frame.put_str(pdu.sender().split_once(':').unwrap_or_default().0);
        }
        let packing = self.context.packing((sender != Sender::SpeltOut).then(|| pdu.sender()));
        let copy = authorship::attested(pdu, keys, noted.then(|| pdu.origin()));
        copy.pack_body_in(&mut self.frame, packing);
        self.context.advance(pdu, sender);
        self.end_frame();
    }

    /// Says, after all events, whether a segment ends with the next event with which one may. If
    /// so, these are the positions of its handovers, each with those of the entries that tell its
    /// state from the previous one's. All are in order.
    pub fn segment(&mut self, handovers: Option<&[(usize, Vec<usize>)]>) {
        self.frame.push(handovers.is_some().into());
        self.end_frame();
        for (handover, listed) in handovers.unwrap_or_default() {
            let mut above = handover + 1;
            for (count, &position) in (1..).zip(listed.iter().rev()) {
                self.frame.put_varint((std::mem::replace(&mut above, position) - position) as u64);
                if count % LISTED_PER_FRAME == 0 {
                    self.end_frame();
                }
            }
            self.end_frame();
        }
    }

    /// Adds the next origin note, after all events and segments.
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
