//! Who stands behind an anchor, and what an answer is an answer to.

use roomstate_certificate::steps::{Anchor, Draft};
use roomstate_certificate::{
    At, Basis, Checkpoint, Claim, Conditional, Freshness, Hash, Invalid, Kind, Policy, Signed,
    Statement, StatementSignature, Trust, check_fraud, verify,
};
use roomstate_event::{RoomVersion, SigningKey};
use roomstate_room::{Move, RoomError};
use roomstate_testkit::hostile::signing_key;
use roomstate_testkit::liar::{Liar, sign_anything};

use crate::disputes::try_liar;
use roomstate_testkit::fixture::{Fixture, SENDER, WITNESSES, anchor, draft};
use roomstate_testkit::refused;
use roomstate_testkit::script::{self, BOB, Script};

const W1: &str = WITNESSES[0];
const W2: &str = WITNESSES[1];
const W3: &str = WITNESSES[2];
const W4: &str = WITNESSES[3];

/// A false answer that lacks nothing but witnesses.
struct Lie {
    fixture: Fixture,
    liar: Liar,
    at: At,
    statement: Statement,
}

impl Lie {
    fn new() -> Self {
        let mut script = Script::new(RoomVersion::V11);
        let join = script.join(BOB);
        let at = At::Event(script.add(script.message(&[join])));
        let mut fixture = script.fixture;
        let mut liar = Liar::new(&mut fixture.room, &join).unwrap();
        Self { statement: liar.statement(&mut fixture.room, &at).unwrap(), fixture, liar, at }
    }

    fn signed_by(&mut self, signers: &[SigningKey]) -> Draft {
        let Fixture { room, sender, .. } = &mut self.fixture;
        draft(&self.liar.certificate(room, Kind::Witnesses, &self.at, signers, sender).unwrap())
    }

    /// How many witnesses count, if that is too few.
    fn found(&mut self, signers: &[SigningKey]) -> usize {
        let draft = self.signed_by(signers);
        match self.fixture.check(&draft) {
            Err(Invalid::TooFewWitnesses { found, needed: 3 }) => found,
            other => panic!("{other:?}"),
        }
    }

    /// Makes a key known, under any name.
    fn publish(&mut self, server: &str, key_id: &str, seed: u8) -> SigningKey {
        let key = SigningKey::from_seed(server, key_id, [seed; 32]);
        self.fixture.keys.insert(server, key_id, key.verifying_key());
        key
    }
}

#[test]
fn the_senders_signature_alone_never_passes() {
    let mut lie = Lie::new();
    assert_eq!(lie.found(&[]), 0);
    assert_eq!(lie.found(&[signing_key(SENDER)]), 0);
    let mut unanchored = lie.signed_by(&[]);
    unanchored.plan.anchors.clear();
    refused!(lie.fixture.check(&unanchored), Invalid::TooFewWitnesses { found: 0, .. });
    refused!(lie.fixture.check_steps(&unanchored), Invalid::Unanchored(_));
}

#[test]
fn witnesses_of_the_senders_own_do_not_count() {
    let mut lie = Lie::new();
    let puppets = [1, 2, 3].map(|n| lie.publish(&format!("puppet{n}.example"), "ed25519:1", n));
    assert_eq!(lie.found(&puppets), 0);
    let impostors = [W1, W2, W3].map(|name| SigningKey::from_seed(name, "ed25519:1", [9; 32]));
    assert_eq!(lie.found(&impostors), 0);
}

#[test]
fn one_colluder_too_few_is_not_enough() {
    let mut lie = Lie::new();
    assert_eq!(lie.found(&[W1, W2].map(signing_key)), 2);
    let truth = lie.fixture.room.statement(&lie.at).unwrap();
    let fetched = WITNESSES.map(|witness| truth.clone().sign(&signing_key(witness)));
    let certificate = lie.signed_by(&[W1, W2].map(signing_key)).sign(&lie.fixture.sender);
    let trust = Trust { statements: &fetched, ..lie.fixture.trust(&lie.at) };
    refused!(verify(&certificate, trust), Invalid::TooFewWitnesses { found: 2, .. });
}

#[test]
fn one_witness_counts_once() {
    let mut lie = Lie::new();
    assert_eq!(lie.found(&[W1, W2, W1].map(signing_key)), 2);
    let second_key = lie.publish(W1, "ed25519:2", 1);
    let fetched = [signing_key(W2), second_key].map(|key| lie.statement.clone().sign(&key));
    let certificate = lie.signed_by(&[W1, W2].map(signing_key)).sign(&lie.fixture.sender);
    let trust = Trust { statements: &fetched, ..lie.fixture.trust(&lie.at) };
    refused!(verify(&certificate, trust), Invalid::TooFewWitnesses { found: 2, .. });

    let one_key_two_names = [W3, W4].map(|name| lie.publish(name, "ed25519:shared", 2));
    assert_eq!(lie.found(&one_key_two_names), 1);
}

#[test]
fn publishing_the_keys_of_others_takes_nothing_from_them() {
    for claimant in [W1, SENDER] {
        let mut lie = Lie::new();
        let key_id = signing_key(claimant).key_id().to_owned();
        lie.fixture.keys.insert(claimant, &key_id, signing_key(W2).verifying_key());
        assert_eq!(lie.found(&[W1, W2].map(signing_key)), 2);
    }
}

#[test]
fn the_sender_is_no_witness_under_any_name_or_key() {
    let mut lie = Lie::new();
    lie.fixture.sender = lie.publish(W3, "ed25519:2", 1);
    assert_eq!(lie.found(&[W1, W2, W3].map(signing_key)), 2);
    lie.fixture.sender = lie.publish("alias.example", "ed25519:1", 2);
    let same_key = lie.publish(W3, "ed25519:3", 2);
    assert_eq!(lie.found(&[signing_key(W1), signing_key(W2), same_key]), 2);
}

#[test]
fn a_signature_cannot_be_passed_off_as_that_of_another_holder_of_the_key() {
    let mut lie = Lie::new();
    let [owner, _] = [W1, W2].map(|name| lie.publish(name, "ed25519:shared", 2));
    let mut signed = lie.statement.clone().sign(&owner);
    signed.signature.server = W2.into();
    assert!(signed.check(&lie.fixture.keys).is_err());
}

#[test]
fn a_fraud_proof_overrules_any_number_of_signatures() {
    let mut lie = Lie::new();
    let [three, four] = [3, 4].map(|n| lie.signed_by(&WITNESSES.map(signing_key)[..n]));
    let first_lie = At::Event(lie.fixture.pdus[4].id());
    let Lie { fixture, liar, at, .. } = &mut lie;
    let Move::Convict(proof) = try_liar(fixture, liar, at).outcome else { panic!() };
    let convictions = [check_fraud(&proof, &fixture.keys).unwrap()];
    let check = |fixture: &Fixture, draft: &Draft| {
        let trust = Trust { convictions: &convictions, ..fixture.trust(&draft.finding.at) };
        verify(&draft.sign(&fixture.sender), trust)
    };
    refused!(check(fixture, &three), Invalid::TooFewWitnesses { found: 2, .. });
    // The others signed a later seal, and each must be convicted of it in turn.
    assert!(check(fixture, &four).is_ok());
    lie.at = first_lie;
    let refuted = lie.signed_by(&WITNESSES.map(signing_key));
    refused!(check(&lie.fixture, &refuted), Invalid::Refuted);
}

#[test]
fn a_bad_signature_costs_its_witness_and_spoils_nothing() {
    let Lie { mut fixture, at, .. } = Lie::new();
    let mut honest = draft(&fixture.on_witnesses(&at, &at));
    let statement = fixture.room.statement(&at).unwrap();
    let good = anchor(&statement, &WITNESSES).signatures;
    let bad = StatementSignature { bytes: [1; 64], ..good[0].clone() };
    let unknown = StatementSignature { key_id: "ed25519:new".into(), ..bad.clone() };
    let mut counted = |first: StatementSignature| {
        honest.plan.anchors[0].signatures = [&[first], &good[..]].concat();
        fixture.check(&honest).unwrap().basis
    };
    let basis = |names: [&str; 3]| Basis::Witnesses {
        witnesses: names.map(Into::into).into(),
        threshold: 3,
    };
    assert_eq!(counted(bad), basis([W2, W3, W4]));
    assert_eq!(counted(unknown), basis([W1, W2, W3]));
}

#[test]
fn fetched_statements_count_beside_stapled_ones() {
    let Lie { mut fixture, at, .. } = Lie::new();
    let mut honest = draft(&fixture.on_witnesses(&at, &at));
    honest.plan.anchors[0].signatures.truncate(1);
    let statement = fixture.room.statement(&at).unwrap();
    let fetched = [W3, W4].map(|witness| statement.clone().sign(&signing_key(witness)));
    let trust = Trust { statements: &fetched, ..fixture.trust(&at) };
    assert!(verify(&honest.sign(&fixture.sender), trust).is_ok());
}

#[test]
fn the_verifier_never_falls_back_to_another_basis() {
    let Lie { mut fixture, at, .. } = Lie::new();
    let create = fixture.room.create_id();
    let witnessed = fixture.on_witnesses(&at, &at);
    let (from_checkpoint, checkpoint) = fixture.on_checkpoint(&at, &[create]);
    let from_nothing = fixture.on_checkpoint(&at, &[]).0;
    let with_checkpoint = Trust { checkpoint: Some(&checkpoint), ..Trust::new(&at, &fixture.keys) };
    refused!(verify(&witnessed, with_checkpoint), Invalid::NoSuchTrust("witnesses"));
    refused!(verify(&from_checkpoint, fixture.trust(&at)), Invalid::NoSuchTrust("checkpoint"));
    let unwitnessed = Draft { kind: Kind::Witnesses, ..draft(&from_nothing) };
    refused!(fixture.check(&unwitnessed), Invalid::TooFewWitnesses { found: 0, .. });
    let other_kind = Draft { kind: Kind::Fraud, ..draft(&witnessed) };
    refused!(fixture.check(&other_kind), Invalid::Malformed(_));
}

#[test]
fn a_checkpoint_holds_seals_and_no_resolution() {
    let Lie { mut fixture, at, .. } = Lie::new();
    let heads = At::heads(at.events().to_vec());
    let checkpoint = fixture.on_checkpoint(&at, at.events()).1;
    let mut lie = Draft { kind: Kind::Checkpoint, ..draft(&fixture.on_witnesses(&heads, &heads)) };
    let Claim::Resolution { roots, .. } = &mut lie.plan.anchors[0].claim else { panic!() };
    (roots.entries, lie.finding.entries) = (99, 99);
    let trust = Trust { checkpoint: Some(&checkpoint), ..fixture.trust(&heads) };
    refused!(verify(&lie.sign(&fixture.sender), trust), Invalid::NotInCheckpoint);
}

#[test]
fn settings_that_make_no_sense_are_refused() {
    assert!(Policy::new([W1.into(), W2.into()], 0).is_err());
    assert!(Policy::new([W1.into(), W1.into()], 2).is_err());
    let create = Fixture::new(0).room.create_id();
    let file = |rule_set| format!(r#"{{"rule_set":{rule_set},"create":"{create}","seals":{{}}}}"#);
    assert!(serde_json::from_str::<Checkpoint>(&file(1)).is_ok());
    assert!(serde_json::from_str::<Checkpoint>(&file(2)).is_err());
}

#[test]
fn an_honest_answer_is_no_answer_for_another_event_room_or_rule_set() {
    let Lie { mut fixture, at, .. } = Lie::new();
    let create = fixture.room.create_id();
    let other_room = script::create(RoomVersion::V11, 1).build(RoomVersion::V11).unwrap().id();
    let (from_checkpoint, checkpoint) = fixture.on_checkpoint(&at, &[create]);
    let answers = [
        fixture.on_history(&at, Vec::new(), true),
        fixture.on_witnesses(&at, &at),
        from_checkpoint,
    ];
    let trust = Trust { checkpoint: Some(&checkpoint), create: Some(create), ..fixture.trust(&at) };
    for answer in &answers {
        assert!(verify(answer, trust).is_ok());
        for other in [At::Event(create), At::heads(at.events().to_vec())] {
            refused!(verify(answer, Trust { at: &other, ..trust }), Invalid::OtherEvent);
        }
        refused!(
            verify(answer, Trust { create: Some(other_room), ..trust }),
            Invalid::OtherRoom(_)
        );
        let mut later = answer.clone();
        later[4] += 1;
        refused!(verify(&later, trust), Invalid::OtherRuleSet(2));
    }
    let elsewhere = Checkpoint { create: other_room, ..checkpoint.clone() };
    refused!(
        verify(&answers[2], Trust { checkpoint: Some(&elsewhere), ..trust }),
        Invalid::OtherRoom(_)
    );
    let other = Trust { at: &At::Event(create), ..trust };
    refused!(Conditional::read(&answers[1], other), Invalid::OtherEvent);
    refused!(Conditional::read(&answers[1], trust).unwrap().accept(other), Invalid::OtherEvent);
}

#[test]
fn a_signature_serves_for_one_room_one_rule_set_and_one_purpose() {
    let Lie { mut fixture, at, .. } = Lie::new();
    let mut honest = draft(&fixture.on_witnesses(&at, &at));
    let truth = fixture.room.statement(&at).unwrap();
    let elsewhere = Statement { create: at.events()[0], ..truth.clone() };
    honest.plan.anchors[0] =
        Anchor { claim: truth.claim.clone(), ..anchor(&elsewhere, &WITNESSES) };
    refused!(fixture.check(&honest), Invalid::TooFewWitnesses { found: 0, .. });

    // A statement is signed by its hash, so its bytes could be offered as a certificate's.
    let (key, signed) = (signing_key(W1), truth.clone().sign(&signing_key(W1)).to_bytes());
    let signature_bytes = 2 + W1.len() + key.key_id().len() + 64;
    let body = &signed[Kind::PREFIX..signed.len() - signature_bytes];
    let as_certificate = [&signed[..Kind::PREFIX], &sign_anything(body, &key)].concat();
    assert!(Signed::from_bytes(&as_certificate).unwrap().check(&fixture.keys).is_err());
    let digest = Hash::of(&[body]).0;
    for rule_set in [1, 2] {
        let names = &signed[signed.len() - signature_bytes..signed.len() - 64];
        let message = [&b"roomstate\0\0"[..], &[rule_set], names, &digest].concat();
        let signature = StatementSignature {
            server: W1.into(),
            key_id: key.key_id().into(),
            bytes: key.sign(&message),
            freshness: Freshness::UNKNOWN,
        };
        assert_eq!(truth.check(&signature, &fixture.keys).is_ok(), rule_set == 1);
    }
}

#[test]
fn nobody_but_its_witness_can_change_the_times_of_a_signature() {
    let Lie { mut fixture, at, .. } = Lie::new();
    let freshness = Freshness { complete_until_ms: 1000, restrictions_until_ms: 2000 };
    let signed = fixture.room.statement(&at).unwrap().sign_with(freshness, &signing_key(W1));
    let signed = Signed::from_bytes(&signed.to_bytes()).unwrap();
    assert_eq!(
        (signed.signature.freshness, signed.check(&fixture.keys).is_ok()),
        (freshness, true)
    );
    for (complete_until_ms, restrictions_until_ms) in [(1001, 2000), (1000, 2001), (2000, 1000)] {
        let mut changed = signed.clone();
        changed.signature.freshness = Freshness { complete_until_ms, restrictions_until_ms };
        assert!(changed.check(&fixture.keys).is_err());
    }
}

/// A root that names a node inside the true trie once sent the prover round in circles.
#[test]
fn a_prover_takes_no_false_anchor() {
    let Lie { mut fixture, at, statement, .. } = Lie::new();
    let parents = At::Event(fixture.pdus[4].id());
    let heads = At::heads(parents.events().to_vec());
    let inner_nodes = draft(&fixture.on_witnesses(&at, &heads)).transcript.nodes.into_keys();
    let truth = fixture.room.statement(&heads).unwrap();
    let Fixture { room, keys, sender, .. } = &mut fixture;
    let mut prove = |it: &Statement| {
        room.prove_steps(Kind::Witnesses, &at, vec![anchor(it, &[])], keys, sender)
    };
    refused!(prove(&statement), RoomError::Unprovable(Invalid::Contradiction(_)));
    for node in inner_nodes {
        let mut lie = truth.clone();
        let Claim::Resolution { roots, .. } = &mut lie.claim else { panic!() };
        if std::mem::replace(&mut roots.state, node) != node {
            refused!(prove(&lie), RoomError::Unprovable(Invalid::WrongAnswer));
        }
    }
}
