//! Certificates on the `checkpoint` and `witnesses` bases. They differ only in who stands behind
//! their anchors.

use std::collections::BTreeSet;

use roomstate_event::codec::Reader;
use roomstate_event::{Keys, Pdu, ServerName, SigningKey, VerifyingKey};
use roomstate_resolve::Link;
use roomstate_trie::Hash;

use super::USUAL_NODES;
use super::contents::{Draft, within_limits};
use super::plan::{Anchor, Plan};
use super::transcript::{Recorder, Source, Transcript};
use crate::statement::Purpose;
use crate::{
    At, Basis, Checkpoint, Claim, Finding, Invalid, Kind, MAX_HEADS, Policy, RoomRef, Signature,
    Statement, StatementSignature, Trust, Verified, authorship,
};

/// A certificate of steps that its sender has signed. Its answer is right on two conditions: that
/// somebody trusted stands behind its anchors, and that its steps hold.
#[derive(Clone, Debug)]
pub struct Conditional {
    draft: Draft,
    sender: Signature,
    sender_key: VerifyingKey,
}

/// Makes a certificate of `kind`, which is [`Kind::Checkpoint`] or [`Kind::Witnesses`].
pub fn prove(
    kind: Kind,
    room: &RoomRef,
    at: &At,
    mut plan: Plan,
    source: &mut dyn Source,
    keys: &Keys,
    sender: &SigningKey,
) -> Result<Vec<u8>, Invalid> {
    if at.events().len() > MAX_HEADS {
        return Err(Invalid::TooCostly);
    }
    plan.steps = plan.steps.iter().map(|pdu| authorship::attested(pdu, keys, None)).collect();
    plan.steps.sort_unstable_by_key(Pdu::id);
    let mut recorder = Recorder { source, transcript: Transcript::default() };
    recorder.transcript.nodes.reserve(USUAL_NODES);
    let (finding, _) = plan.run(room, at, &mut recorder)?;
    let draft = Draft { kind, finding, transcript: recorder.transcript, plan };
    within_limits(draft.sign(sender), &draft.transcript, &draft.plan)
}

impl Conditional {
    /// Decodes a certificate, and checks its subject and its sender's signature. No step is taken,
    /// so the work is no more than reading the bytes.
    pub fn read(certificate: &[u8], trust: Trust) -> Result<Self, Invalid> {
        let (draft, signature) = Draft::from_bytes(certificate)?;
        trust.check_subject(&draft.finding)?;
        let signed = &certificate[..certificate.len() - signature.len()];
        let sender = Signature::read_last(&mut Reader::new(signature))?;
        let sender_key = sender.signer(trust.keys, Purpose::Certificate, Hash::of(&[signed]))?;
        Ok(Self { draft, sender, sender_key })
    }

    /// The answer that the sender claims. Nothing stands behind it yet.
    pub fn unverified(&self) -> &Finding {
        &self.draft.finding
    }

    /// Who signed the certificate.
    pub fn sender(&self) -> &str {
        &self.sender.server
    }

    /// What must be true for the answer to be right.
    pub fn statements(&self) -> impl Iterator<Item = Statement> {
        self.draft.plan.anchors.iter().map(|anchor| Statement {
            create: self.draft.finding.room.create,
            claim: anchor.claim.clone(),
        })
    }

    /// Like [`Self::into_verified`], for a caller that may try again with more statements.
    pub fn accept(&self, trust: Trust) -> Result<Verified, Invalid> {
        let basis = self.check_anchors(trust)?;
        self.clone().verified_on(basis, trust)
    }

    /// The answer, if `trust` stands behind every anchor and the steps hold. The anchors come
    /// first, so that a sender for whom nobody vouches cannot make the verifier work.
    pub fn into_verified(self, trust: Trust) -> Result<Verified, Invalid> {
        let basis = self.check_anchors(trust)?;
        self.verified_on(basis, trust)
    }

    /// Takes the steps from anchors that nobody has vouched for. That proves no answer, and may
    /// use up the whole budget of the steps.
    pub fn check_steps_alone(mut self, keys: &Keys) -> Result<(), Invalid> {
        self.take_steps(keys).map(drop)
    }

    fn verified_on(mut self, basis: Basis, trust: Trust) -> Result<Verified, Invalid> {
        let seals = self.take_steps(trust.event_keys.unwrap_or(trust.keys))?;
        Ok(Verified {
            finding: self.draft.finding,
            basis,
            sender: Some(self.sender.server.clone()),
            seals,
        })
    }

    /// Returns the seals of the finding's events. It uses up the transcript.
    fn take_steps(&mut self, keys: &Keys) -> Result<Vec<Link>, Invalid> {
        let Draft { finding: claimed, transcript, plan, .. } = &mut self.draft;
        plan.steps.iter().try_for_each(|pdu| authorship::check_singly(pdu, keys))?;
        let (finding, seals) = plan.run(&claimed.room, &claimed.at, transcript)?;
        transcript.check_all_read()?;
        if finding == *claimed { Ok(seals) } else { Err(Invalid::WrongAnswer) }
    }

    fn check_anchors(&self, trust: Trust) -> Result<Basis, Invalid> {
        trust.check_subject(&self.draft.finding)?;
        let statements: Vec<_> = self.statements().collect();
        if trust.convictions.iter().any(|conviction| {
            conviction.statements().iter().all(|refuted| statements.contains(refuted))
        }) {
            return Err(Invalid::Refuted);
        }
        match self.draft.kind {
            Kind::Checkpoint => {
                self.on_checkpoint(trust.checkpoint.ok_or(Invalid::NoSuchTrust("checkpoint"))?)
            }
            _ => self.on_witnesses(trust.policy.ok_or(Invalid::NoSuchTrust("witnesses"))?, trust),
        }
    }

    fn on_checkpoint(&self, checkpoint: &Checkpoint) -> Result<Basis, Invalid> {
        if checkpoint.create != self.draft.finding.room.create {
            return Err(Invalid::OtherRoom(self.draft.finding.room.create));
        }
        let held: BTreeSet<_> = checkpoint.seals.iter().collect();
        let is_held =
            |anchor: &Anchor| matches!(&anchor.claim, Claim::Seal(link) if held.contains(link));
        if self.draft.plan.anchors.iter().all(is_held) {
            Ok(Basis::Checkpoint)
        } else {
            Err(Invalid::NotInCheckpoint)
        }
    }

    fn on_witnesses(&self, policy: &Policy, trust: Trust) -> Result<Basis, Invalid> {
        let (needed, mut all) = (policy.threshold(), BTreeSet::new());
        for (anchor, statement) in self.draft.plan.anchors.iter().zip(self.statements()) {
            let mut names = self.vouching(&statement, &anchor.signatures, policy, trust);
            if names.len() < needed {
                return Err(Invalid::TooFewWitnesses { found: names.len(), needed });
            }
            all.append(&mut names);
        }
        if all.is_empty() {
            return Err(Invalid::TooFewWitnesses { found: 0, needed });
        }
        Ok(Basis::Witnesses { witnesses: all.into_iter().collect(), threshold: needed })
    }

    /// The witnesses that count for a statement, up to the threshold.
    fn vouching(
        &self,
        statement: &Statement,
        stapled: &[StatementSignature],
        policy: &Policy,
        trust: Trust,
    ) -> BTreeSet<ServerName> {
        let keys_of = |it: &StatementSignature| trust.keys.with_id(&it.server, &it.key_id);
        // A bad signature is passed over, or one lying witness could spoil an honest certificate.
        // But the sender gets only one try for each.
        let mut tried = BTreeSet::new();
        let stapled = stapled.iter().filter(|it| keys_of(it).len() > 0 && tried.insert(&it.server));
        let fetched = trust.statements.iter().filter(|signed| signed.statement == *statement);
        // One operator may run several names on one key, the sender's among them.
        let (mut names, mut keys) = (BTreeSet::new(), vec![self.sender_key]);
        for signature in stapled.chain(fetched.map(|signed| &signed.signature)) {
            let server = &signature.server;
            if names.len() < policy.threshold()
                && policy.witnesses().contains(server.as_str())
                && *server != self.sender.server
                && !trust.convictions.iter().any(|conviction| conviction.server() == server)
                && let Some(key) = statement.signer(signature, trust.keys)
                && !keys.contains(&key)
            {
                names.insert(server.into());
                keys.push(key);
            }
        }
        names
    }
}
