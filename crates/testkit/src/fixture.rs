//! A hostile room, with a sender and witnesses.

use std::collections::{BTreeMap, BTreeSet};

use crate::hostile;
use roomstate_certificate::history::{Hints, HistoryWriter, Noted, Parent};
use roomstate_certificate::steps::{Anchor, Draft};
use roomstate_certificate::{
    At, Checkpoint, Conditional, Finding, Invalid, Kind, OriginNote, Policy, Statement, Trust,
    Verified, verify,
};
use roomstate_event::{EventId, Keys, Pdu, SigningKey};
use roomstate_resolve::History;
use roomstate_room::{MemoryLog, Room};

/// The verifier's witnesses.
pub const WITNESSES: [&str; 4] = ["w1.example", "w2.example", "w3.example", "w4.example"];
/// The server that signs the certificates.
pub const SENDER: &str = "sender.example";

/// A resolved room, and all that its certificates are made and checked with.
pub struct Fixture {
    /// The room.
    pub room: Room<MemoryLog>,
    /// Its events, ancestors first.
    pub pdus: Vec<Pdu>,
    /// The keys of the events' servers, the witnesses and the sender.
    pub keys: Keys,
    /// Three of the four witnesses.
    pub policy: Policy,
    /// The sender's key.
    pub sender: SigningKey,
}

impl Fixture {
    /// The hostile room of this seed.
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
        let policy = Policy::new(WITNESSES.map(Into::into), 3).unwrap();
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

    /// A verifier that has the policy.
    pub fn trust<'a>(&'a self, at: &'a At) -> Trust<'a> {
        Trust { policy: Some(&self.policy), ..Trust::new(at, &self.keys) }
    }

    /// Has the sender sign a draft, and checks that under the policy.
    pub fn check(&self, draft: &Draft) -> Result<Verified, Invalid> {
        verify(&draft.sign(&self.sender), self.trust(&draft.finding.at))
    }

    /// Checks a certificate of steps as if the witnesses stood behind its anchors.
    pub fn check_steps(&self, draft: &Draft) -> Result<(), Invalid> {
        Conditional::read(&draft.sign(&self.sender), self.trust(&draft.finding.at))?
            .check_steps_alone(&self.keys)
    }

    /// The create event, `at` and their ancestors, in order.
    pub fn ancestors(&self, at: &At) -> Vec<Pdu> {
        let mut wanted =
            BTreeSet::from_iter(at.events().iter().copied().chain([self.pdus[0].id()]));
        for pdu in self.pdus.iter().rev() {
            if wanted.contains(&pdu.id()) {
                wanted.extend(pdu.prev_events().iter().chain(pdu.auth_events()));
            }
        }
        self.pdus.iter().filter(|pdu| wanted.contains(&pdu.id())).cloned().collect()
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

    /// A certificate on the `history` basis.
    pub fn on_history(&mut self, at: &At, notes: Vec<OriginNote>, signed: bool) -> Vec<u8> {
        self.on_history_in(1, at, notes, signed)
    }

    /// A certificate on the `history` basis, cut into at most so many segments.
    pub fn on_history_in(
        &mut self,
        segments: usize,
        at: &At,
        notes: Vec<OriginNote>,
        signed: bool,
    ) -> Vec<u8> {
        let sender = signed.then(|| self.sender.clone());
        let mut prover =
            self.room.prove_history_in(segments, at, notes, &self.keys, sender).unwrap();
        std::iter::from_fn(|| prover.next(&mut self.room, &self.keys).unwrap()).flatten().collect()
    }

    /// From three witnesses' statements about `anchored`.
    pub fn on_witnesses(&mut self, at: &At, anchored: &At) -> Vec<u8> {
        let anchor = anchor(&self.room.statement(anchored).unwrap(), &WITNESSES[..3]);
        self.room.prove_steps(Kind::Witnesses, at, vec![anchor], &self.keys, &self.sender).unwrap()
    }

    /// A certificate from the seals of `held`, and the checkpoint that has those.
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

/// Whether a call to `verify` or the like fails in this way.
#[macro_export]
macro_rules! refused {
    ($outcome:expr, $why:pat) => {{
        let outcome = $outcome.map(drop);
        assert!(matches!(outcome, Err($why)), "{outcome:?}");
    }};
}

/// What a certificate of steps holds.
pub fn draft(certificate: &[u8]) -> Draft {
    Draft::from_bytes(certificate).unwrap().0
}

/// A statement with these servers' signatures.
pub fn anchor(statement: &Statement, signers: &[&str]) -> Anchor {
    let sign = |server: &&str| statement.clone().sign(&hostile::signing_key(server)).signature;
    Anchor { claim: statement.claim.clone(), signatures: signers.iter().map(sign).collect() }
}

/// An unsigned certificate on the `history` basis, of any events that have their ancestors first.
/// They keep the signatures that `keys` know, but their origin's if that has a note.
pub fn history(finding: &Finding, events: &[Pdu], notes: &[OriginNote], keys: &Keys) -> Vec<u8> {
    let position = |id: &EventId| events.iter().position(|pdu| pdu.id() == *id);
    let mut writer = HistoryWriter::new(finding, events.len(), notes.len(), false);
    write_events(&mut writer, events, &true_hints(events), notes, keys);
    for note in notes {
        let noted = note.events.iter().map(|id| position(id).map_or(Noted::Other(*id), Noted::At));
        writer.note(&note.signature, &noted.collect::<Vec<_>>());
    }
    writer.take()
}

/// The verdict of each of these events, which have their ancestors first, and no segments.
pub fn true_hints(events: &[Pdu]) -> Vec<Hints> {
    let Some(create) = events.first() else { return Vec::new() };
    let mut history = History::new(create);
    let is_rejected = |pdu| {
        let added = history.find_edges(pdu).ok().and_then(|edges| history.add(pdu, &edges).ok());
        added.is_some_and(|event| history.verdict(event).is_err())
    };
    events
        .iter()
        .map(is_rejected)
        .map(|is_rejected| Hints { is_rejected, ..Hints::default() })
        .collect()
}

/// Writes the events of a [`history`], each with its hints.
pub fn write_events(
    writer: &mut HistoryWriter,
    events: &[Pdu],
    hints: &[Hints],
    notes: &[OriginNote],
    keys: &Keys,
) {
    let parent = |id: &EventId| {
        let position = events.iter().position(|pdu| pdu.id() == *id).unwrap();
        let pdu = &events[position];
        Parent { position, key: pdu.state_key().map(|key| (pdu.event_type(), key)) }
    };
    for (pdu, &hints) in events.iter().zip(hints) {
        let parents = pdu.prev_events().iter().chain(pdu.auth_events()).map(parent);
        let is_noted = notes.iter().any(|note| note.events.contains(&pdu.id()));
        writer.event(pdu, parents, hints, keys, is_noted);
    }
}
