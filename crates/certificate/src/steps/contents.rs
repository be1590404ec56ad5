//! Certificates of steps and fraud proofs as plain data. Nothing here says that they hold.

use roomstate_event::SigningKey;
use roomstate_event::codec::DecodeError;
use roomstate_trie::Hash;

use super::transcript::{Transcript, read_events};
use super::{Anchor, MAX_BYTES, MAX_EVENTS, MAX_NAMED, Plan};
use crate::invalid::require;
use crate::statement::Purpose;
use crate::wire::{Decoder, Encoder};
use crate::{Claim, Finding, Invalid, Kind, MAX_HEADS, RoomRef, Signature, StatementSignature};

const MAX_ANCHORS: usize = 16_384;
const MAX_STAPLED: usize = 256;

/// A certificate of steps, but for its sender's signature.
#[derive(Clone, Debug)]
pub struct Draft {
    /// [`Kind::Checkpoint`] or [`Kind::Witnesses`].
    pub kind: Kind,
    /// What it claims.
    pub finding: Finding,
    /// What the plan reads.
    pub transcript: Transcript,
    /// The way to the finding.
    pub plan: Plan,
}

/// A fraud proof.
#[derive(Clone, Debug)]
pub struct Case {
    /// The room.
    pub room: RoomRef,
    /// What the plan reads.
    pub transcript: Transcript,
    /// The way from the accused's statements to a contradiction.
    pub plan: Plan,
}

impl Draft {
    /// The certificate.
    pub fn sign(&self, sender: &SigningKey) -> Vec<u8> {
        let mut out = Encoder::after(self.kind.prefix());
        self.finding.write(&mut out);
        self.transcript.write(&mut out);
        self.plan.write(&mut out);
        Signature::new(sender, Purpose::Certificate, Hash::of(&[&out.out])).write(&mut out.out);
        out.out
    }

    /// Decodes a certificate. Returns the bytes that follow too, which should be its signature.
    pub fn from_bytes(certificate: &[u8]) -> Result<(Self, &[u8]), Invalid> {
        let kind = Kind::of(certificate)?;
        require(matches!(kind, Kind::Checkpoint | Kind::Witnesses), "not a certificate of steps")?;
        let input = &mut decoder(certificate, kind)?;
        let finding = Finding::read(input, MAX_HEADS)?;
        let transcript = Transcript::read(input, &finding.room)?;
        let plan = Plan::read(input, &finding.room)?;
        Ok((Self { kind, finding, transcript, plan }, input.input.rest()))
    }
}

impl Case {
    /// The fraud proof.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Encoder::after(Kind::Fraud.prefix());
        self.room.write(&mut out);
        self.transcript.write(&mut out);
        self.plan.write(&mut out);
        if let Some(signers) = &self.transcript.signers {
            out.list(signers, |out, (invite, key)| {
                out.hash(invite.as_bytes());
                out.hash(key);
            });
        }
        out.out
    }

    /// Decodes a fraud proof.
    pub fn from_bytes(proof: &[u8]) -> Result<Self, Invalid> {
        Self::from_bytes_within(proof, usize::MAX)
    }

    pub(super) fn from_bytes_within(proof: &[u8], memory_bytes: usize) -> Result<Self, Invalid> {
        let input = &mut decoder(proof, Kind::Fraud)?;
        input.memory_left = memory_bytes;
        let room = RoomRef::read(input)?;
        let (mut transcript, plan) = (Transcript::read(input, &room)?, Plan::read(input, &room)?);
        if !input.input.is_empty() {
            let signers: Vec<_> = input.list(MAX_EVENTS, |it| Ok((it.id()?, it.hash()?.0)))?;
            require(signers.is_sorted_by(|a, b| a.0 < b.0), "the invites are not in order")?;
            transcript.signers = Some(signers.into_iter().collect());
        }
        input.input.finish()?;
        Ok(Self { room, transcript, plan })
    }
}

/// The `bytes` that a prover made of a transcript and a plan, unless they are too much to decode.
pub(super) fn within_limits(
    bytes: Vec<u8>,
    transcript: &Transcript,
    plan: &Plan,
) -> Result<Vec<u8>, Invalid> {
    let links = plan.anchors.iter().map(|anchor| anchor.claim.links().len()).sum();
    let stapled = plan.anchors.iter().map(|anchor| anchor.signatures.len()).max();
    let sizes = [
        (bytes.len(), MAX_BYTES),
        (transcript.events.len().max(transcript.records.len()), MAX_EVENTS),
        (transcript.citers.len(), MAX_EVENTS),
        (transcript.citers.values().map(Vec::len).sum(), MAX_NAMED),
        (plan.steps.len().max(plan.ancestor_path.len()), MAX_EVENTS),
        (plan.anchors.len(), MAX_ANCHORS),
        (links, MAX_NAMED),
        (stapled.unwrap_or(0), MAX_STAPLED),
    ];
    if sizes.iter().all(|(size, max)| size <= max) { Ok(bytes) } else { Err(Invalid::TooCostly) }
}

pub(super) fn decoder(bytes: &[u8], kind: Kind) -> Result<Decoder<'_>, Invalid> {
    require(bytes.len() <= MAX_BYTES, "it is too large")?;
    Decoder::of_kind(bytes, kind)
}

impl Plan {
    fn write(&self, out: &mut Encoder) {
        out.list(&self.steps, Encoder::event);
        out.ids(&self.ancestor_path);
        out.list(&self.anchors, |out, anchor| {
            anchor.claim.write(out);
            out.list(&anchor.signatures, |out, signature| signature.write(&mut out.out));
        });
    }

    fn read(input: &mut Decoder, room: &RoomRef) -> Result<Self, DecodeError> {
        let mut links = 0;
        Ok(Self {
            steps: read_events(input, room)?,
            ancestor_path: input.list(MAX_EVENTS, Decoder::id)?,
            anchors: input.list(MAX_ANCHORS, |input| {
                let claim = Claim::read(input)?;
                links += claim.links().len();
                require(links <= MAX_NAMED, "the anchors name too many events")?;
                let signatures =
                    input.list(MAX_STAPLED, |input| StatementSignature::read(&mut input.input))?;
                Ok(Anchor { claim, signatures })
            })?,
        })
    }
}
