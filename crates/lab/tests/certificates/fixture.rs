//! A hostile room, with a sender and witnesses.

use std::collections::BTreeMap;

use roomstate_certificate::steps::Anchor;
use roomstate_certificate::{At, Checkpoint, Kind, OriginNote, Policy, Trust};
use roomstate_event::{EventId, Keys, Pdu, SigningKey};
use roomstate_lab::hostile;
use roomstate_room::{MemoryLog, Room};

pub const WITNESSES: [&str; 4] = ["w1.example", "w2.example", "w3.example", "w4.example"];
pub const SENDER: &str = "sender.example";

pub struct Fixture {
    pub room: Room<MemoryLog>,
    pub pdus: Vec<Pdu>,
    pub keys: Keys,
    pub policy: Policy,
    pub sender: SigningKey,
}

impl Fixture {
    pub fn new(seed: u64) -> Self {
        let hostile::HostileRoom { pdus, keys } = hostile::room_of(seed);
        Self::of(pdus, keys)
    }

    /// The room of these events, which have their ancestors first.
    pub fn of(pdus: Vec<Pdu>, mut keys: Keys) -> Self {
        let mut room = Room::create(pdus[0].clone(), MemoryLog::default()).unwrap();
        for pdu in &pdus {
            room.insert(pdu).unwrap();
        }
        for key in WITNESSES.into_iter().chain([SENDER]).map(hostile::signing_key) {
            keys.insert(key.server(), key.key_id(), key.verifying_key());
        }
        let policy = Policy::new(WITNESSES.map(String::from), 3).unwrap();
        Self { room, pdus, keys, policy, sender: hostile::signing_key(SENDER) }
    }

    /// Before each event, and after the heads.
    pub fn places(&self) -> Vec<At> {
        self.pdus
            .iter()
            .map(|pdu| At::Event(pdu.id()))
            .chain([At::heads(self.room.heads())])
            .collect()
    }

    pub fn trust<'a>(&'a self, at: &'a At) -> Trust<'a> {
        Trust { policy: Some(&self.policy), ..Trust::new(at, &self.keys) }
    }

    /// One note from each origin, for all its events.
    pub fn notes(&self) -> Vec<OriginNote> {
        let mut by_origin = BTreeMap::<_, Vec<_>>::new();
        self.pdus.iter().for_each(|pdu| by_origin.entry(pdu.origin()).or_default().push(pdu.id()));
        let note = |(origin, events)| {
            OriginNote::new(self.room.create_id(), events, &hostile::signing_key(origin))
        };
        by_origin.into_iter().map(note).collect()
    }

    pub fn on_history(&mut self, at: &At, notes: Vec<OriginNote>, signed: bool) -> Vec<u8> {
        let sender = signed.then(|| self.sender.clone());
        let mut prover = self.room.prove_history(at, notes, &self.keys, sender).unwrap();
        std::iter::from_fn(|| prover.next(&mut self.room, &self.keys).unwrap()).flatten().collect()
    }

    /// From three witnesses' statements about `anchor`.
    pub fn on_witnesses(&mut self, at: &At, anchor: &At) -> Vec<u8> {
        let statement = self.room.statement(anchor).unwrap();
        let sign =
            |witness: &&str| statement.clone().sign(&hostile::signing_key(witness)).signature;
        let anchor = Anchor {
            signatures: WITNESSES[..3].iter().map(sign).collect(),
            claim: statement.claim,
        };
        self.room.prove_steps(Kind::Witnesses, at, vec![anchor], &self.keys, &self.sender).unwrap()
    }

    pub fn on_checkpoint(&mut self, at: &At, held: &[EventId]) -> (Vec<u8>, Checkpoint) {
        let claims: Vec<_> =
            held.iter().map(|id| self.room.statement(&At::Event(*id)).unwrap().claim).collect();
        let seals = claims.iter().flat_map(|claim| claim.links()).copied().collect();
        let anchors =
            claims.into_iter().map(|claim| Anchor { claim, signatures: Vec::new() }).collect();
        let certificate =
            self.room.prove_steps(Kind::Checkpoint, at, anchors, &self.keys, &self.sender);
        (certificate.unwrap(), Checkpoint { create: self.room.create_id(), seals })
    }
}
