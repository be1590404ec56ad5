//! Certificates on the `checkpoint` and `witnesses` bases. They differ only in who stands behind
//! their anchors.

use std::collections::BTreeSet;

use hashbrown::HashMap;
use roomstate_event::{EventId, Keys, Pdu, SigningKey};
use roomstate_resolve::Link;
use roomstate_trie::Hash;

use super::MAX_BYTES;
use super::partial::Partial;
use super::transcript::{Recorder, Source, Transcript, read_events};
use crate::invalid::require;
use crate::statement::Purpose;
use crate::wire::{Decoder, Encoder};
use crate::{
    At, Basis, Checkpoint, Claim, Finding, Invalid, Kind, Policy, RoomRef, Signature, Statement,
    Trust, Verified, authorship,
};

const MAX_ANCHORS: usize = 16_384;
const MAX_STAPLED: usize = 256;

/// The way from some anchors to an answer.
#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// What is taken as true.
    pub anchors: Vec<Anchor>,
    /// The events whose records are opened first, in this order, to reach seals below the anchors.
    pub trail: Vec<EventId>,
    /// The events to which steps are taken.
    pub steps: Vec<Pdu>,
}

/// A claim that a certificate starts from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Anchor {
    /// The claim.
    pub claim: Claim,
    /// Witnesses' signatures on it. The verifier may have others.
    pub signatures: Vec<Signature>,
}

/// A certificate whose steps hold. Its answer is right if its anchors are.
#[derive(Clone, Debug)]
pub struct Conditional {
    kind: Kind,
    finding: Finding,
    seals: Vec<Link>,
    sender: Signature,
    anchors: Vec<Anchor>,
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
    plan.steps = plan.steps.iter().map(|pdu| authorship::attested(pdu, keys, None)).collect();
    plan.steps.sort_unstable_by_key(Pdu::id);
    let mut recorder = Recorder { source, transcript: Transcript::default() };
    let (finding, _) = plan.run(room, at, &mut recorder)?;

    let mut out = Encoder::after(kind.prefix());
    finding.write(&mut out);
    recorder.transcript.write(&mut out);
    plan.write(&mut out);
    Signature::new(sender, Purpose::Certificate, Hash::of(&[&out.out])).write(&mut out.out);
    require(out.out.len() <= MAX_BYTES, "the certificate is too large")?;
    Ok(out.out)
}

impl Conditional {
    /// Checks all of a certificate but who stands behind its anchors.
    pub fn check(certificate: &[u8], trust: Trust) -> Result<Self, Invalid> {
        let kind = Kind::of(certificate)?;
        require(matches!(kind, Kind::Checkpoint | Kind::Witnesses), "not a certificate of steps")?;
        require(certificate.len() <= MAX_BYTES, "the certificate is too large")?;
        let input = &mut Decoder::of_kind(certificate, kind)?;
        let claimed = Finding::read(input)?;
        trust.check_subject(&claimed)?;
        let mut transcript = Transcript::read(input, &claimed.room)?;
        let plan = Plan::read(input, &claimed.room)?;
        let signed = &certificate[..certificate.len() - input.input.rest().len()];
        let sender = Signature::read_last(&mut input.input)?;
        sender.check(trust.keys, Purpose::Certificate, Hash::of(&[signed]))?;

        plan.steps.iter().try_for_each(|pdu| authorship::check_singly(pdu, trust.keys))?;
        let (finding, seals) = plan.run(&claimed.room, &claimed.at, &mut transcript)?;
        transcript.check_all_read()?;
        if finding != claimed {
            return Err(Invalid::WrongAnswer);
        }
        Ok(Self { kind, finding, seals, sender, anchors: plan.anchors })
    }

    /// The answer that the sender claims. Nothing stands behind it yet.
    pub fn unverified(&self) -> &Finding {
        &self.finding
    }

    /// Who signed the certificate.
    pub fn sender(&self) -> &str {
        &self.sender.server
    }

    /// What must be true for the answer to be right.
    pub fn statements(&self) -> impl Iterator<Item = Statement> {
        self.anchors.iter().map(|anchor| Statement {
            create: self.finding.room.create,
            claim: anchor.claim.clone(),
        })
    }

    /// The answer, if `trust` stands behind every anchor.
    pub fn accept(&self, trust: Trust) -> Result<Verified, Invalid> {
        trust.check_subject(&self.finding)?;
        let statements: Vec<_> = self.statements().collect();
        if trust.convictions.iter().any(|conviction| {
            conviction.statements().iter().all(|refuted| statements.contains(refuted))
        }) {
            return Err(Invalid::Refuted);
        }
        let basis = match self.kind {
            Kind::Checkpoint => {
                self.on_checkpoint(trust.checkpoint.ok_or(Invalid::NoSuchTrust("checkpoint"))?)?
            }
            _ => {
                self.on_witnesses(trust.policy.ok_or(Invalid::NoSuchTrust("witnesses"))?, trust)?
            }
        };
        Ok(Verified {
            finding: self.finding.clone(),
            basis,
            sender: Some(self.sender.server.clone()),
            seals: self.seals.clone(),
        })
    }

    fn on_checkpoint(&self, checkpoint: &Checkpoint) -> Result<Basis, Invalid> {
        if checkpoint.create != self.finding.room.create {
            return Err(Invalid::OtherRoom(self.finding.room.create));
        }
        let held: BTreeSet<_> = checkpoint.seals.iter().collect();
        let is_held =
            |anchor: &Anchor| matches!(&anchor.claim, Claim::Seal(link) if held.contains(link));
        if self.anchors.iter().all(is_held) {
            Ok(Basis::Checkpoint)
        } else {
            Err(Invalid::NotInCheckpoint)
        }
    }

    fn on_witnesses(&self, policy: &Policy, trust: Trust) -> Result<Basis, Invalid> {
        let (needed, mut all) = (policy.threshold(), BTreeSet::new());
        let sender_key = trust.keys.get(&self.sender.server, &self.sender.key_id);
        for (anchor, statement) in self.anchors.iter().zip(self.statements()) {
            let fetched = trust.statements.iter().filter(|signed| signed.statement == statement);
            // One operator may run several names on one key, the sender's among them.
            let (mut names, mut keys) = (BTreeSet::new(), vec![sender_key]);
            for signature in anchor.signatures.iter().chain(fetched.map(|signed| &signed.signature))
            {
                let (server, key) =
                    (&signature.server, trust.keys.get(&signature.server, &signature.key_id));
                if names.len() < needed
                    && policy.witnesses().contains(server)
                    && *server != self.sender.server
                    && !keys.contains(&key)
                    && !trust.convictions.iter().any(|conviction| conviction.server() == server)
                    && statement.check(signature, trust.keys).is_ok()
                {
                    names.insert(server.clone());
                    keys.push(key);
                }
            }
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
}

impl Plan {
    fn run(
        &self,
        room: &RoomRef,
        at: &At,
        source: &mut dyn Source,
    ) -> Result<(Finding, Vec<Link>), Invalid> {
        let mut world = Partial::new(room, source)?;
        for Anchor { claim, .. } in &self.anchors {
            claim.links().iter().try_for_each(|&link| world.learn(link).map(drop))?;
            if let Claim::Resolution { parents, roots } = claim {
                world.assume(parents, *roots);
            }
        }
        self.trail.iter().try_for_each(|id| world.follow(id))?;
        self.ancestors_first(room, at)?.into_iter().try_for_each(|pdu| world.step(pdu))?;

        let events: Vec<_> = at.events().iter().map(|id| world.number(id)).collect();
        let (accepted, roots) = match at {
            At::Event(_) => {
                world.sealed(events[0]).map(|sealed| (sealed.accepted, sealed.before))?
            }
            At::Heads(_) => (true, world.resolution(&events)?),
        };
        let seals = events.into_iter().map(|event| world.link(event)).collect::<Result<_, _>>()?;
        Ok((
            Finding {
                room: room.clone(),
                at: at.clone(),
                accepted,
                state_hash: roots.state,
                entries: roots.entries,
            },
            seals,
        ))
    }

    /// The steps, each after those to its parents. Every one must lead to `at`.
    fn ancestors_first(&self, room: &RoomRef, at: &At) -> Result<Vec<&Pdu>, Invalid> {
        let mut left: HashMap<_, _> = self.steps.iter().map(|pdu| (pdu.id(), pdu)).collect();
        let mut stack: Vec<(EventId, Option<&Pdu>)> =
            at.events().iter().map(|id| (*id, None)).collect();
        let mut order = Vec::new();
        while let Some((id, entered)) = stack.pop() {
            order.extend(entered);
            if let Some(pdu) = left.remove(&id) {
                let implied = room.version.room_id_is_create_id().then_some(&room.create);
                stack.push((id, Some(pdu)));
                stack.extend(
                    pdu.prev_events()
                        .iter()
                        .chain(pdu.auth_events())
                        .chain(implied)
                        .map(|id| (*id, None)),
                );
            }
        }
        if left.is_empty() { Ok(order) } else { Err(Invalid::Surplus) }
    }

    pub(super) fn write(&self, out: &mut Encoder) {
        out.list(&self.steps, Encoder::event);
        out.ids(&self.trail);
        out.list(&self.anchors, |out, anchor| {
            anchor.claim.write(out);
            out.list(&anchor.signatures, |out, signature| signature.write(&mut out.out));
        });
    }

    pub(super) fn read(input: &mut Decoder, room: &RoomRef) -> Result<Self, Invalid> {
        Ok(Self {
            steps: read_events(input, room)?,
            trail: input.list(usize::MAX, Decoder::id)?,
            anchors: input.list(MAX_ANCHORS, |input| {
                let claim = Claim::read(input)?;
                Ok(Anchor {
                    claim,
                    signatures: input
                        .list(MAX_STAPLED, |input| Signature::read(&mut input.input))?,
                })
            })?,
        })
    }
}
