//! Provers that make events up, or offer copies that no resident would take.

use roomstate_certificate::chunk::{self, Contents, Range};
use roomstate_certificate::steps::Draft;
use roomstate_certificate::{At, Invalid, Kind, OriginNote, RoomRef, Trust, Verified, verify};
use roomstate_event::{Keys, Pdu, RoomVersion, SignatureError, SigningKey, Template};
use roomstate_resolve::{state_hash, state_path};
use roomstate_room::HistoryError;
use roomstate_testkit::hostile::signing_key;
use roomstate_trie::Proof;
use serde_json::json;

use roomstate_testkit::fixture::{draft, history};
use roomstate_testkit::refused;
use roomstate_testkit::script::{self, ALICE, BOB, MEMBER, POWER_LEVELS, Script};

type Outcomes = [Result<Verified, Invalid>; 3];

/// Offers the room's last event on each basis, with `copy` in place of the event of the same ID.
/// The anchors are true. The prover goes by `own_keys`, and the verifier by the fixture's.
fn offer(script: &mut Script, copy: &Pdu, own_keys: &Keys) -> Outcomes {
    let (fixture, at) = (&mut script.fixture, At::Event(script.head));
    let swap = |pdu: &mut Pdu| *pdu = if pdu.id() == copy.id() { copy } else { &*pdu }.clone();
    let mut events = fixture.ancestors(&at);
    events.iter_mut().for_each(swap);
    let on_history = history(&fixture.room.finding(&at).unwrap(), &events, &[], own_keys);

    let base = fixture.pdus[3].id();
    let mut steps = draft(&fixture.on_witnesses(&at, &At::Event(base)));
    let checkpoint = fixture.on_checkpoint(&at, &[base]).1;
    steps.plan.steps.iter_mut().for_each(swap);
    if let Some(opened) = steps.transcript.events.get_mut(&copy.id()) {
        *opened = copy.unsigned_copy();
    }
    let on_steps = |kind| Draft { kind, ..steps.clone() }.sign(&fixture.sender);
    let trust = Trust { checkpoint: Some(&checkpoint), ..fixture.trust(&at) };
    [on_history, on_steps(Kind::Checkpoint), on_steps(Kind::Witnesses)].map(|it| verify(&it, trust))
}

/// A room in which Bob's server has slipped in Alice's leave, and that event without signatures.
fn forged_leave(version: RoomVersion) -> (Script, Pdu) {
    let mut script = Script::new(version);
    script.join(BOB);
    let leave = script.finish(script.state(ALICE, MEMBER, ALICE, json!({"membership": "leave"})));
    script.insert(leave.clone());
    script.join(BOB);
    (script, leave.unsigned_copy())
}

fn knowing(key: &SigningKey, keys: &Keys) -> Keys {
    let mut more = Keys::default();
    more.insert(key.server(), key.key_id(), key.verifying_key());
    for (server, key_id, key) in keys.iter() {
        more.insert(server, key_id, *key);
    }
    more
}

#[test]
fn forging_another_servers_event() {
    for version in RoomVersion::ALL {
        let (mut script, leave) = forged_leave(version);
        let keys = script.fixture.keys.clone();
        let genuine = leave.sign(&signing_key("a.test"));
        assert!(offer(&mut script, &genuine, &keys).iter().all(Result::is_ok));
        for copy in [leave.clone(), leave.sign(&signing_key("b.test"))] {
            for outcome in offer(&mut script, &copy, &keys) {
                refused!(
                    outcome,
                    Invalid::Authorship(_, SignatureError::Missing { .. }) | Invalid::Malformed(_)
                );
            }
        }
    }
}

#[test]
fn signing_with_their_own_keys() {
    let (mut script, leave) = forged_leave(RoomVersion::V12);
    let keys = script.fixture.keys.clone();
    let same_id = SigningKey::from_seed("a.test", "ed25519:1", [1; 32]);
    let [on_history, on_checkpoint, on_witnesses] =
        offer(&mut script, &leave.sign(&same_id), &keys);
    refused!(on_history, Invalid::BadBatch);
    for outcome in [on_checkpoint, on_witnesses] {
        refused!(outcome, Invalid::Authorship(_, SignatureError::Bad { .. }));
    }
    let new_id = SigningKey::from_seed("a.test", "ed25519:own", [1; 32]);
    for outcome in offer(&mut script, &leave.sign(&new_id), &knowing(&new_id, &keys)) {
        refused!(outcome, Invalid::Authorship(_, SignatureError::UnknownKey { .. }));
    }

    let at = At::Event(script.head);
    script.fixture.sender = new_id;
    let fixture = &mut script.fixture;
    for certificate in [fixture.on_history(&at, Vec::new(), true), fixture.on_witnesses(&at, &at)] {
        refused!(verify(&certificate, fixture.trust(&at)), Invalid::Signature(_));
    }
}

#[test]
fn a_restricted_join_that_its_authoriser_did_not_sign() {
    let mut script = Script::new(RoomVersion::V12);
    let content = json!({"membership": "join", "join_authorised_via_users_server": ALICE});
    let by_origin = script.finish(script.state(BOB, MEMBER, BOB, content));
    let id = script.insert(by_origin.sign(&signing_key("a.test")));
    let keys = script.fixture.keys.clone();
    for outcome in offer(&mut script, &by_origin, &keys) {
        refused!(outcome, Invalid::Authorship(_, SignatureError::Missing { .. }));
    }
    // Nor does the origin's note stand in for the authoriser.
    let at = At::Event(id);
    let events = [&script.fixture.pdus[..4], &[by_origin]].concat();
    let note = OriginNote::new(events[0].id(), vec![id], &signing_key("b.test"));
    let certificate = history(&script.fixture.room.finding(&at).unwrap(), &events, &[note], &keys);
    refused!(verify(&certificate, Trust::new(&at, &keys)), Invalid::Authorship(..));
}

#[test]
fn a_note_that_covers_too_much() {
    let (Script { mut fixture, head }, leave) = forged_leave(RoomVersion::V12);
    let (at, create, keys) = (At::Event(head), fixture.room.create_id(), fixture.keys.clone());
    let finding = fixture.room.finding(&at).unwrap();
    let check =
        |note| verify(&history(&finding, &fixture.pdus, &[note], &keys), Trust::new(&at, &keys));
    let ids = |range: std::ops::Range<usize>| fixture.pdus[range].iter().map(Pdu::id).collect();
    let (alice, bob) = (signing_key("a.test"), signing_key("b.test"));
    assert!(check(OriginNote::new(create, vec![leave.id()], &alice)).is_ok());

    // Bob's server notes Alice's event, alone or among its own.
    for events in [vec![leave.id()], ids(4..7)] {
        refused!(check(OriginNote::new(create, events, &bob)), Invalid::Authorship(..));
    }
    let mut extended = OriginNote::new(create, ids(0..4), &alice);
    extended.events.push(leave.id());
    let impostor = SigningKey::from_seed("a.test", "ed25519:1", [1; 32]);
    let by_impostor = OriginNote::new(create, vec![leave.id()], &impostor);
    for note in [extended, by_impostor, OriginNote::new(head, vec![leave.id()], &alice)] {
        refused!(check(note), Invalid::Signature(SignatureError::Bad { .. }));
    }
    // A note on nothing, with an empty frame for its events.
    let empty = OriginNote::new(create, Vec::new(), &alice);
    let certificate = [history(&finding, &fixture.pdus, &[empty], &keys), vec![0]].concat();
    refused!(verify(&certificate, Trust::new(&at, &keys)), Invalid::Malformed(_));
}

/// In room version 10, redaction takes away the power that an invitation needs.
#[test]
fn a_redacted_copy_where_the_whole_one_is_needed() {
    let mut script = Script::new(RoomVersion::V10);
    script.join(BOB);
    let invite =
        script.state(BOB, MEMBER, "@carol:a.test", json!({"membership": "invite", "reason": "!"}));
    script.add(invite);
    let keys = script.fixture.keys.clone();
    for position in [0, 2, 5] {
        let copy = script.fixture.pdus[position].redacted();
        for outcome in offer(&mut script, &copy, &keys) {
            // A create event of version 10 loses the version too.
            refused!(outcome, Invalid::Event(_, HistoryError::NeedsWhole) | Invalid::Malformed(_));
        }
    }

    let levels = &script.fixture.pdus[2];
    let hash = state_hash([(state_path(POWER_LEVELS, ""), levels.id())]);
    let check = |copy: Pdu| {
        let chunk = chunk::write(&Proof::default(), Contents::Events(chunk::pack(vec![copy])));
        chunk::check(&chunk, &script.fixture.room.room_ref(), hash, Range::entry(POWER_LEVELS, ""))
    };
    assert!(check(levels.clone()).is_ok());
    refused!(check(levels.redacted()), Invalid::Event(_, HistoryError::NeedsWhole));
}

/// Offers an event that no resident has, as a step and at the end of the history.
fn offer_stranger(script: &mut Script, strangers: &[Pdu]) -> [Result<Verified, Invalid>; 2] {
    let (fixture, head) = (&mut script.fixture, At::Event(script.head));
    let mut steps = draft(&fixture.on_witnesses(&head, &head));
    steps.finding.at = At::Event(strangers.last().unwrap().id());
    steps.plan.steps = strangers.iter().map(Pdu::redacted).collect();
    steps.plan.steps.sort_by_key(Pdu::id);
    let events = [&fixture.pdus[..], strangers].concat();
    let on_history = history(&steps.finding, &events, &[], &fixture.keys);
    [verify(&on_history, fixture.trust(&steps.finding.at)), fixture.check(&steps)]
}

#[test]
fn a_second_create_event() {
    let version = RoomVersion::V11;
    let mut script = Script::new(version);
    let second = script::signed(&script::create(version, 1), version);
    let merge = script::signed(&script.message(&[script.head, second.id()]), version);
    for outcome in offer_stranger(&mut script, &[second.clone(), merge]) {
        refused!(outcome, Invalid::Event(_, HistoryError::OtherCreate(_)));
    }

    // Nor can it take the first one's place, under the first one's witnesses or before its events.
    let (fixture, at) = (&mut script.fixture, At::Event(script.head));
    let mut usurped = draft(&fixture.on_witnesses(&at, &at));
    usurped.finding.room = RoomRef::of(&second);
    usurped.transcript.events = [(second.id(), second.unsigned_copy())].into_iter().collect();
    refused!(fixture.check(&usurped), Invalid::TooFewWitnesses { found: 0, .. });
    let events = [&[second][..], &fixture.pdus].concat();
    let on_history =
        |events| verify(&history(&usurped.finding, events, &[], &fixture.keys), fixture.trust(&at));
    refused!(on_history(&events), Invalid::Event(_, HistoryError::OtherCreate(_)));
    refused!(on_history(&events[1..]), Invalid::Malformed(_));
}

/// In version 12 it is the ID of another room, so no resident has it or anything built on it.
#[test]
fn a_create_event_with_parents() {
    let version = RoomVersion::V12;
    let mut script = Script::new(version);
    let template = Template { prev_events: vec![script.head], ..script::create(version, 1) };
    for outcome in offer_stranger(&mut script, &[script::signed(&template, version)]) {
        refused!(outcome, Invalid::Event(_, HistoryError::OtherRoom(_)));
    }
}

#[test]
fn a_room_that_does_not_begin_with_a_create_event_of_its_version() {
    let version = RoomVersion::V11;
    let mut script = Script::new(version);
    let at = At::Event(script.head);
    let honest = draft(&script.fixture.on_witnesses(&at, &at));
    let content = json!({"room_version": "10"}).to_string();
    let no_create = Template { event_type: POWER_LEVELS.into(), ..script::create(version, 0) };
    for template in [Template { content, ..script::create(version, 0) }, no_create] {
        let first = script::signed(&template, version);
        let mut lie = honest.clone();
        (lie.finding.room, lie.finding.at) = (RoomRef::of(&first), At::Event(first.id()));
        lie.transcript.events.insert(first.id(), first.unsigned_copy());
        refused!(script.fixture.check(&lie), Invalid::TooFewWitnesses { .. });
        refused!(script.fixture.check_steps(&lie), Invalid::Malformed(_));
        let certificate = history(&lie.finding, &[first], &[], &script.fixture.keys);
        refused!(
            verify(&certificate, script.fixture.trust(&lie.finding.at)),
            Invalid::Malformed(_)
        );
    }
}

/// Leaving the ban out of the stream changes the IDs of all that follow it.
#[test]
fn a_history_with_an_event_too_few_or_too_many() {
    let mut script = Script::new(RoomVersion::V12);
    let join = script.join(BOB);
    let ban = script.add(script.state(ALICE, MEMBER, BOB, json!({"membership": "ban"})));
    let at = At::Event(script.add(script.message(&[ban])));
    let without_ban = script.add(script.message(&[join]));
    let fixture = &mut script.fixture;
    let mut finding = fixture.room.finding(&At::Event(without_ban)).unwrap();
    finding.at = at.clone();
    let truth = fixture.room.finding(&at).unwrap();
    let check = |finding, events: &[Pdu]| {
        verify(&history(finding, events, &[], &fixture.keys), fixture.trust(&at))
    };
    refused!(check(&finding, &fixture.ancestors(&At::Event(without_ban))), Invalid::Incomplete(_));
    refused!(check(&truth, &fixture.pdus), Invalid::Surplus);
    let twice = [&fixture.pdus[..7], &fixture.pdus[6..7]].concat();
    refused!(check(&truth, &twice), Invalid::Malformed(_));
    refused!(check(&truth, &[]), Invalid::Malformed(_));
}

/// A signature under a key that is unknown does no harm when the event is admitted. It must do
/// none when that key is published later, either.
#[test]
fn a_junk_signature_does_not_spoil_honest_certificates() {
    let mut script = Script::new(RoomVersion::V12);
    let base = script.head;
    let junk = SigningKey::from_seed("b.test", "ed25519:0", [1; 32]);
    let join = script.finish(script.state(BOB, MEMBER, BOB, json!({"membership": "join"})));
    let join = join.sign(&junk);
    join.verify(&script.fixture.keys).unwrap();
    let at = At::Event(script.insert(join));
    let fixture = &mut script.fixture;
    fixture.keys.insert("b.test", "ed25519:0", signing_key("later").verifying_key());
    for certificate in
        [fixture.on_history(&at, Vec::new(), false), fixture.on_witnesses(&at, &At::Event(base))]
    {
        verify(&certificate, fixture.trust(&at)).unwrap();
    }
}

/// Signatures are checked whenever 8 MiB of what they sign has come.
#[test]
fn a_forgery_in_an_early_batch() {
    let (mut script, leave) = forged_leave(RoomVersion::V12);
    for _ in 0..200 {
        script.add(script.state(BOB, POWER_LEVELS, "", json!({"events": {"x".repeat(60_000): 0}})));
    }
    let (forger, keys) =
        (SigningKey::from_seed("a.test", "ed25519:1", [1; 32]), script.fixture.keys.clone());
    let [on_history, ..] = offer(&mut script, &leave.sign(&forger), &keys);
    refused!(on_history, Invalid::BadBatch);
}
