//! Honest proofs of every kind, and what must hold of anything made from them.
//!
//! The tests change their bytes by rule, and the fuzzer by coverage.

use anyhow::{Result, bail};
use roomstate_certificate::chunk::{self, Range};
use roomstate_certificate::steps::{Anchor, Draft};
use roomstate_certificate::{
    At, Checkpoint, Claim, Finding, Invalid, Kind, OriginNote, Policy, Signed, Statement,
    Testimony, Trust, check_fraud, verify,
};
use roomstate_event::{EventId, Keys, Pdu, SigningKey};
use roomstate_room::{MemoryLog, Move, Room};

use crate::hostile::{self, signing_key};
use crate::liar::{Liar, dispute, sign_anything};

const SENDER: &str = "sender.example";
const WITNESS: &str = "witness.example";
const LIAR: &str = "liar.example";

/// One place in a hostile room, and a verifier who asks about it.
pub struct Target {
    /// What honest servers send, and three fraud proofs against a liar.
    pub specimens: Vec<Vec<u8>>,
    truth: Finding,
    /// All that the witness has signed.
    statements: Vec<Statement>,
    /// Ranges of the state, each with its events in order.
    ranges: Vec<(Range, Vec<EventId>)>,
    keys: Keys,
    policy: Policy,
    checkpoint: Checkpoint,
    sender: SigningKey,
}

impl Target {
    /// The first merge after `position` in the hostile room of this seed.
    pub fn new(seed: u64, position: usize) -> Result<Self> {
        let hostile::HostileRoom { pdus, mut keys } = hostile::room_of(seed);
        let mut room = Room::create(pdus[0].clone(), MemoryLog::default())?;
        pdus.iter().try_for_each(|pdu| room.insert(pdu).map(drop))?;
        // A key for this room alone, so that `statements` is all that was ever signed with it.
        let witness = SigningKey::from_seed(WITNESS, "ed25519:1", *pdus[0].id().as_bytes());
        for key in [&signing_key(SENDER), &signing_key(LIAR), &witness] {
            keys.insert(key.server(), key.key_id(), key.verifying_key());
        }
        let Some(merge) = pdus.iter().skip(position).find(|pdu| pdu.prev_events().len() > 1) else {
            bail!("there is no merge that late");
        };
        let at = At::Event(merge.id());
        let parents = room.statement(&At::heads(merge.prev_events().to_vec()))?;
        let seals = parents.claim.links().into();
        let mut target = Self {
            specimens: Vec::new(),
            truth: room.finding(&at)?,
            statements: vec![room.statement(&at)?, parents],
            ranges: Vec::new(),
            keys,
            policy: Policy::new([WITNESS.into()], 1).map_err(anyhow::Error::msg)?,
            checkpoint: Checkpoint { create: room.create_id(), seals },
            sender: signing_key(SENDER),
        };
        target.add_steps(&mut room, merge, &witness)?;
        target.add_histories(&mut room, &pdus)?;
        target.add_chunks(&mut room)?;
        target.add_disputes(&mut room, merge)?;
        Ok(target)
    }

    /// Whether `bytes` pass as what they say they are.
    ///
    /// # Panics
    ///
    /// If they pass, and say something false.
    pub fn passes(&self, bytes: &[u8]) -> bool {
        self.check(bytes).is_ok()
    }

    /// What a lying sender would send for `bytes`: a certificate of steps gets a fresh signature in
    /// place of the one that it has room for.
    pub fn signed_again(&self, bytes: &[u8]) -> Vec<u8> {
        if !matches!(Kind::of(bytes), Ok(Kind::Checkpoint | Kind::Witnesses)) {
            return bytes.into();
        }
        let signature_bytes = 2 + SENDER.len() + self.sender.key_id().len() + 64;
        sign_anything(&bytes[..bytes.len().saturating_sub(signature_bytes)], &self.sender)
    }

    fn check(&self, bytes: &[u8]) -> Result<(), Invalid> {
        match Kind::of(bytes)? {
            Kind::History | Kind::Checkpoint | Kind::Witnesses => self.check_certificate(bytes)?,
            Kind::Fraud | Kind::WrongRoom => {
                assert_eq!(check_fraud(bytes, &self.keys)?.server(), LIAR)
            }
            Kind::Chunk => self.check_chunk(bytes)?,
            Kind::Statement => self.check_signed(&Signed::from_bytes(bytes)?)?,
            Kind::Attestation => return Err(Invalid::NoSuchTrust("assumed")),
            Kind::MarksQuestion | Kind::Marks => return Err(Invalid::NoSuchTrust("marks")),
            Kind::Testimony => self.check_signed(&Testimony::from_bytes(bytes)?.signed())?,
        }
        Ok(())
    }

    fn check_certificate(&self, bytes: &[u8]) -> Result<(), Invalid> {
        let trust = Trust {
            policy: Some(&self.policy),
            checkpoint: Some(&self.checkpoint),
            ..Trust::new(&self.truth.at, &self.keys)
        };
        assert_eq!(verify(bytes, trust)?.finding, self.truth);
        if let Ok((draft, signature)) = Draft::from_bytes(bytes) {
            let body = &bytes[..bytes.len() - signature.len()];
            assert!(draft.sign(&self.sender).starts_with(body), "it has a second encoding");
        }
        Ok(())
    }

    fn check_chunk(&self, bytes: &[u8]) -> Result<(), Invalid> {
        let mut outcome = Err(Invalid::WrongAnswer);
        for (range, truth) in &self.ranges {
            if let Ok(events) = chunk::check(bytes, &self.truth.room, self.truth.state_hash, *range)
            {
                assert!(events.iter().map(Pdu::id).eq(truth.iter().copied()));
                outcome = Ok(());
            }
        }
        outcome
    }

    fn check_signed(&self, signed: &Signed) -> Result<(), Invalid> {
        signed.check(&self.keys)?;
        assert!(signed.signature.server == LIAR || self.statements.contains(&signed.statement));
        Ok(())
    }

    fn add_steps(
        &mut self,
        room: &mut Room<MemoryLog>,
        merge: &Pdu,
        witness: &SigningKey,
    ) -> Result<()> {
        let at = &self.truth.at;
        for statement in self.statements.clone() {
            let signed = statement.sign(witness);
            self.specimens.push(signed.to_bytes());
            let anchor =
                Anchor { claim: signed.statement.claim, signatures: vec![signed.signature] };
            let anchors = vec![anchor];
            self.specimens.push(room.prove_steps(
                Kind::Witnesses,
                at,
                anchors,
                &self.keys,
                &self.sender,
            )?);
        }
        let anchor = |&link| Anchor { claim: Claim::Seal(link), signatures: Vec::new() };
        let anchors = self.checkpoint.seals.iter().map(anchor).collect();
        self.specimens.push(room.prove_steps(
            Kind::Checkpoint,
            at,
            anchors,
            &self.keys,
            &self.sender,
        )?);
        let testimony = Testimony::new(room.create_id(), room.record(&merge.id())?, witness);
        self.specimens.push(testimony.to_bytes());
        Ok(())
    }

    /// One that is signed, one that is not and has a note on some events beyond it too, and that one
    /// again in segments.
    fn add_histories(&mut self, room: &mut Room<MemoryLog>, pdus: &[Pdu]) -> Result<()> {
        let (origin, end) = (pdus[0].origin(), room.position(&self.truth.at.events()[0]));
        let noted = pdus
            .iter()
            .take(end.unwrap_or_default().index() + 4)
            .filter(|pdu| pdu.origin() == origin);
        let note =
            OriginNote::new(room.create_id(), noted.map(Pdu::id).collect(), &signing_key(origin));
        let signer = Some(self.sender.clone());
        for (segments, note, sender) in
            [(1, None, signer), (1, Some(note.clone()), None), (5, Some(note), None)]
        {
            let mut prover =
                room.prove_history_in(segments, &self.truth.at, note, &self.keys, sender)?;
            let mut certificate = Vec::new();
            while let Some(piece) = prover.next(room, &self.keys)? {
                certificate.extend(piece);
            }
            self.specimens.push(certificate);
        }
        Ok(())
    }

    fn add_chunks(&mut self, room: &mut Room<MemoryLog>) -> Result<()> {
        let state = room.state_at(&self.truth.at)?;
        let entries = ["", "a", "b", "c"].map(|key| Range::entry("m.room.power_levels", key));
        for range in Range::cover(1).into_iter().chain(entries) {
            let Some(bytes) = room.chunk(state, range)? else { bail!("the state is too large") };
            let events = chunk::check(&bytes, &self.truth.room, self.truth.state_hash, range)?;
            self.ranges.push((range, events.iter().map(Pdu::id).collect()));
            self.specimens.push(bytes);
        }
        Ok(())
    }

    /// Fraud proofs for a wrong step, a change of story, and an invented create event.
    fn add_disputes(&mut self, room: &mut Room<MemoryLog>, merge: &Pdu) -> Result<()> {
        let (mut liar, key) = (Liar::new(room, &merge.id())?, signing_key(LIAR));
        let (real, invented) = (room.create_id(), EventId::from_bytes([7; 32]));
        for (persists, create) in [(true, real), (false, real), (true, invented)] {
            let statement =
                Statement { create, ..liar.statement(room, &self.truth.at)? }.sign(&key);
            let trial = dispute(room, statement, &self.keys, |room, asked| {
                let answer = |id| match persists {
                    true => liar.testify(room, id, &key),
                    false => Ok(Testimony::new(room.create_id(), room.record(id)?, &key)),
                };
                asked.iter().map(answer).collect()
            })?;
            let Move::Convict(proof) = trial.outcome else { bail!("the liar got away") };
            self.specimens.push(proof);
        }
        Ok(())
    }
}
