//! Third-party invites against offers of very many keys cost nobody more than once.

use std::collections::BTreeMap;

use roomstate_certificate::history::{Hints, HistoryWriter};
use roomstate_certificate::steps::{Anchor, Case, MAX_INVITE_KEYS, Plan};
use roomstate_certificate::{
    At, Claim, Invalid, Kind, OriginNote, Roots, Verifier, check_fraud, verify,
};
use roomstate_event::{EventId, RoomVersion, SigningKey, base64};
use roomstate_room::{Move, Room, RoomError};
use roomstate_testkit::fixture::{WITNESSES, anchor, write_events};
use roomstate_testkit::hostile::signing_key;
use roomstate_testkit::liar::dispute;
use roomstate_testkit::tamper::Forgery;
use serde_json::json;

use roomstate_testkit::script::{ALICE, MEMBER, Script};

const KEYS: usize = 1024;

fn identity_server(number: usize) -> SigningKey {
    signing_key(&format!("id{number}.test"))
}

fn offer(script: &mut Script, servers: impl Iterator<Item = usize>) -> EventId {
    let key = |number| json!({"public_key": identity_server(number).verifying_key().to_string()});
    let content = json!({"public_keys": Vec::from_iter(servers.map(key))});
    script.add(script.state(ALICE, "m.room.third_party_invite", "token", content))
}

fn invite(script: &mut Script, user: usize, key: &SigningKey) -> EventId {
    let user = format!("@{user}:b.test");
    let mut signed = json!({"mxid": user, "token": "token"});
    let signature = base64::encode(key.sign(signed.to_string().as_bytes()));
    signed["signatures"][key.server()][key.key_id()] = json!(signature);
    let content = json!({"membership": "invite", "third_party_invite": {"signed": signed}});
    script.add(script.state(ALICE, MEMBER, &user, content))
}

/// How many keys an invite's `auth_events` offer. The rules may have to try each.
fn keys_offered_to(
    invite: &roomstate_event::Pdu,
    room: &mut Room<impl roomstate_room::Log>,
) -> usize {
    let history = room.history();
    let cited = invite.auth_events().iter().filter_map(|id| history.find(id));
    cited.map(|event| history.auth_fields_at(event).invite_keys_offered()).sum()
}

#[test]
fn an_invite_keeps_its_signer_across_a_restart_and_is_judged_by_it() {
    for (reissued, survives) in [(1..KEYS, false), (0..KEYS, true)] {
        let mut script = Script::new(RoomVersion::V11);
        let (signer, fork) = (identity_server(0), offer(&mut script, 0..1));
        let reissue = offer(&mut script, reissued);
        script.head = fork;
        let invite = invite(&mut script, 0, &signer);
        let pdu = script.fixture.pdus.last().unwrap();
        assert_eq!(keys_offered_to(pdu, &mut script.fixture.room), 1);

        let mut room = Room::restore(script.fixture.room.into_log()).unwrap();
        let history = room.history();
        let kept = history.auth_fields_at(history.find(&invite).unwrap()).invite_signer();
        assert_eq!(kept.map(base64::encode), Some(signer.verifying_key().to_string()));
        let merged = room.state_after(&[reissue, invite]).unwrap();
        assert_eq!(room.get(merged, MEMBER, "@0:b.test"), survives.then_some(invite));
    }
}

#[test]
fn the_keys_of_offers_count_in_the_budget_of_the_steps() {
    let mut script = Script::new(RoomVersion::V11);
    let start = offer(&mut script, 0..KEYS);
    // The key that is tried first keeps the test quick. The budget counts all the same.
    let order = |key: &SigningKey| base64::decode(&key.verifying_key().to_string());
    let signer = (0..KEYS).map(identity_server).min_by_key(order).unwrap();
    let invites = (0..MAX_INVITE_KEYS / KEYS).map(|user| invite(&mut script, user, &signer));
    let invites = Vec::from_iter(invites);
    let fixture = &mut script.fixture;
    assert_eq!(keys_offered_to(fixture.pdus.last().unwrap(), &mut fixture.room), KEYS);

    let claim = fixture.room.statement(&At::Event(start)).unwrap().claim;
    let mut prove = |id| {
        let anchors = vec![Anchor { claim: claim.clone(), signatures: Vec::new() }];
        let at = At::Event(id);
        fixture.room.prove_steps(Kind::Checkpoint, &at, anchors, &fixture.keys, &fixture.sender)
    };
    prove(invites[0]).unwrap();
    let outcome = prove(*invites.last().unwrap());
    assert!(matches!(outcome, Err(RoomError::TooFar)));
}

#[test]
fn a_fraud_proof_has_that_budget_too() {
    let mut script = Script::new(RoomVersion::V11);
    let (signer, fork) = (identity_server(0), offer(&mut script, 0..1));
    let reissue = offer(&mut script, 1..=KEYS);
    script.head = fork;
    for user in 0..=MAX_INVITE_KEYS / KEYS {
        invite(&mut script, user, &signer);
    }
    let Script { mut fixture, head } = script;
    let merge = fixture.room.statement(&At::heads([reissue, head])).unwrap();
    let plan = Plan { anchors: vec![anchor(&merge, &WITNESSES[..1])], ..Plan::default() };
    let transcript = Forgery::of(&mut fixture.room).unwrap().store;
    let case = Case { room: fixture.room.room_ref(), transcript, plan };
    assert_eq!(check_fraud(&case.to_bytes(), &fixture.keys), Err(Invalid::TooCostly));
}

/// The invite is false, so a verifier that had tried its keys would have refused the hint.
#[test]
fn a_history_s_invites_are_judged_only_once_all_its_events_have_their_authors() {
    let mut script = Script::new(RoomVersion::V11);
    offer(&mut script, 0..KEYS);
    let at = At::Event(invite(&mut script, 0, &identity_server(KEYS)));
    let mut fixture = script.fixture;
    let (finding, events) = (fixture.room.finding(&at).unwrap(), fixture.ancestors(&at));
    let refusal = |promised_notes: &[OriginNote]| {
        let mut writer = HistoryWriter::new(&finding, events.len(), 0, false);
        let all_accepted = vec![Hints::default(); events.len()];
        write_events(&mut writer, &events, &all_accepted, promised_notes, &fixture.keys);
        verify(&writer.take(), fixture.trust(&at)).unwrap_err()
    };
    assert!(matches!(refusal(&fixture.notes()), Invalid::Authorship(..)));
    assert_eq!(refusal(&[]), Invalid::WrongHint);
}

#[test]
fn a_lie_about_a_merge_of_many_invites_is_convicted_by_a_proof_that_names_their_signers() {
    let mut script = Script::new(RoomVersion::V11);
    let fork = offer(&mut script, 0..KEYS);
    let aside = script.add(script.message(&[fork]));
    script.head = fork;
    for user in 0..=MAX_INVITE_KEYS / KEYS {
        invite(&mut script, user, &identity_server(user));
    }
    let Script { mut fixture, head } = script;
    let mut lie = fixture.room.statement(&At::heads([aside, head])).unwrap();
    let Claim::Resolution { roots, .. } = &mut lie.claim else { panic!() };
    *roots = Roots::default();
    let lie = lie.sign(&signing_key(WITNESSES[0]));
    let trial = dispute(&mut fixture.room, lie, &fixture.keys, |_, _| Ok(Vec::new())).unwrap();
    let Move::Convict(proof) = trial.outcome else { panic!("{trial:?}") };
    assert_eq!(check_fraud(&proof, &fixture.keys).unwrap().server(), WITNESSES[0]);

    // With false signers, the same proof could convict whoever has signed the truth.
    let case = Case::from_bytes(&proof).unwrap();
    let refusal = |change: fn(&mut BTreeMap<EventId, [u8; 32]>)| {
        let mut case = case.clone();
        change(case.transcript.signers.as_mut().unwrap());
        check_fraud(&case.to_bytes(), &fixture.keys).unwrap_err()
    };
    let forged = refusal(|signers| *signers.values_mut().next().unwrap() = [9; 32]);
    assert_eq!(forged.to_string(), "malformed: an invite has another signer");
    assert_eq!(refusal(BTreeMap::clear), Invalid::TooCostly);
    assert_eq!(
        refusal(|it| _ = it.insert(EventId::from_bytes([1; 32]), [9; 32])),
        Invalid::Surplus
    );
}

/// Any member can pad its events, and must not make an honest history too large to check that way.
#[test]
fn a_history_counts_as_the_memory_that_the_rules_keep_of_it() {
    let memory_with = |add: fn(&mut Script) -> EventId| {
        let mut script = Script::new(RoomVersion::V11);
        let at = At::Event((0..20).map(|_| add(&mut script)).last().unwrap());
        let certificate = script.fixture.on_history(&at, Vec::new(), false);
        let mut verifier = Verifier::new(script.fixture.trust(&at));
        verifier.feed(&certificate).unwrap();
        verifier.memory_bytes()
    };
    let padded = memory_with(|script| {
        let padding = json!({"x": "x".repeat(60_000)});
        script.add(script.state(ALICE, "m.room.third_party_invite", "token", padding))
    });
    assert!(padded < 60_000, "{padded}");
    assert!(memory_with(|script| offer(script, 0..KEYS)) > 20 * KEYS * 32);
}
