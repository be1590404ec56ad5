//! A true answer in any form but its one, signed by the sender all the same.

use roomstate_certificate::chunk::{self, Contents, Range};
use roomstate_certificate::history::{HistoryWriter, Noted};
use roomstate_certificate::steps::{Draft, TrieNode};
use roomstate_certificate::{
    At, Hash, Invalid, Kind, OriginNote, Signed, Testimony, Verifier, verify,
};
use roomstate_event::codec::{Reader, Write};
use roomstate_event::{EventId, Pdu, RoomVersion};
use roomstate_resolve::{state_hash, state_leaf, state_path};
use roomstate_testkit::hostile::signing_key;
use roomstate_testkit::liar::sign_anything;
use roomstate_trie::{Path, Proof, ProofError};
use serde_json::json;

use roomstate_testkit::fixture::{Fixture, draft, history};
use roomstate_testkit::refused;
use roomstate_testkit::script::{ALICE, BOB, MEMBER, Script};

/// A small room, and a certificate with two steps to its last event.
fn two_steps() -> (Fixture, Draft) {
    let mut script = Script::new(RoomVersion::V12);
    let base = script.head;
    script.add(script.state(BOB, MEMBER, BOB, json!({"membership": "join", "displayname": "Bob"})));
    let base_of_steps = At::Event(script.head);
    script.add(script.state(BOB, MEMBER, BOB, json!({"membership": "leave"})));
    let at = At::Event(script.add(script.message(&[script.head])));
    script.add(script.message(&[base]));
    let mut fixture = script.fixture;
    let honest = draft(&fixture.on_witnesses(&at, &base_of_steps));
    (fixture, honest)
}

fn changed(
    fixture: &Fixture,
    honest: &Draft,
    change: impl FnOnce(&mut Draft),
) -> Result<(), Invalid> {
    let mut draft = honest.clone();
    change(&mut draft);
    fixture.check(&draft).map(drop)
}

#[test]
fn nothing_may_go_unread() {
    let (mut fixture, honest) = two_steps();
    let aside = fixture.pdus[7].redacted();
    let record = fixture.room.record(&aside.id()).unwrap();
    let branch = [Hash([1; 32]), Hash([2; 32])];
    let changes: [&dyn Fn(&mut Draft); 4] = [
        &|it| drop(it.transcript.events.insert(aside.id(), aside.unsigned_copy())),
        &|it| drop(it.transcript.records.insert(aside.id(), record.clone())),
        &|it| it.transcript.nodes.extend([(Hash::branch(&branch), TrieNode::Branch(branch))]),
        &|it| {
            it.plan.steps.push(aside.clone());
            it.plan.steps.sort_by_key(Pdu::id);
        },
    ];
    changes
        .into_iter()
        .for_each(|change| refused!(changed(&fixture, &honest, change), Invalid::Surplus));
}

#[test]
fn nothing_that_is_read_may_be_left_out() {
    let (fixture, honest) = two_steps();
    let without = |remove: &dyn Fn(&mut Draft)| {
        refused!(changed(&fixture, &honest, remove), Invalid::Incomplete(_))
    };
    honest
        .transcript
        .events
        .keys()
        .for_each(|id| without(&|it| drop(it.transcript.events.remove(id))));
    honest
        .transcript
        .records
        .keys()
        .for_each(|id| without(&|it| drop(it.transcript.records.remove(id))));
    honest
        .transcript
        .nodes
        .keys()
        .for_each(|hash| without(&|it| it.transcript.nodes.retain(|other, _| other != hash)));
    without(&|it| it.plan.steps.retain(|pdu| pdu.state_key().is_none()));
}

#[test]
fn events_and_records_come_once_in_order_and_bare() {
    let (fixture, honest) = two_steps();
    // The encoder goes by what things are filed under.
    let (join, elsewhere) = (&fixture.pdus[4], EventId::from_bytes([0; 32]));
    let record = &honest.transcript.records[&join.id()];
    let mut beside = *join.id().as_bytes();
    beside[31] ^= 1;
    let beside = EventId::from_bytes(beside);
    let changes: [&dyn Fn(&mut Draft); 9] = [
        &|it| it.plan.steps.reverse(),
        &|it| drop(it.transcript.events.insert(beside, join.redacted().unsigned_copy())),
        &|it| drop(it.transcript.records.insert(beside, record.clone())),
        &|it| drop(it.transcript.events.insert(elsewhere, join.redacted().unsigned_copy())),
        &|it| drop(it.transcript.records.insert(elsewhere, record.clone())),
        &|it| drop(it.transcript.events.insert(join.id(), join.redacted())),
        &|it| drop(it.transcript.events.insert(join.id(), join.unsigned_copy())),
        &|it| it.plan.steps[0] = it.plan.steps[0].sign(&fixture.sender),
        &|it| it.finding.at = At::Heads(Vec::new()),
    ];
    changes
        .into_iter()
        .for_each(|change| refused!(changed(&fixture, &honest, change), Invalid::Malformed(_)));
}

#[test]
fn heads_come_once() {
    let (mut fixture, honest) = two_steps();
    let heads = At::heads(honest.finding.at.events().to_vec());
    let mut twice = draft(&fixture.on_witnesses(&heads, &honest.finding.at));
    twice.finding.at = At::Heads([heads.events(); 2].concat());
    refused!(fixture.check(&twice), Invalid::Malformed(_));
}

#[test]
fn nodes_come_once_and_in_order() {
    let (fixture, mut honest) = two_steps();
    honest.transcript.nodes.clear();
    let without = honest.sign(&fixture.sender);
    let branch = [Hash([1; 32]), Hash([2; 32])];
    honest.transcript.nodes.insert(Hash::branch(&branch), TrieNode::Branch(branch));
    let with = honest.sign(&fixture.sender);
    let count = (0..).find(|&index| with[index] != without[index]).unwrap();
    // The same branch again, by reference to its children. The five lists that follow are empty.
    let twice = [&with[..count], &[2], &with[count + 1..count + 68], &[0, 3, 2], &[0; 5]].concat();
    let outcome = Draft::from_bytes(&sign_anything(&twice, &fixture.sender)).map(drop);
    assert_eq!(outcome.unwrap_err().to_string(), "malformed: the trie nodes are not in order");
}

#[test]
fn a_hash_is_written_out_once_and_numbers_and_names_have_their_limits() {
    let (mut fixture, _) = two_steps();
    let (create, key) = (fixture.room.create_id(), signing_key("a.test"));
    let mut record = fixture.room.record(&create).unwrap();
    let bytes = Testimony::new(create, record.clone(), &key).to_bytes();
    // The prefix, the create event's ID, and a reference to that as the record's.
    let (start, rest) = bytes.split_at(Kind::PREFIX + 33);
    refused!(
        Testimony::from_bytes(&[start, &[0], create.as_bytes(), &rest[1..]].concat()),
        Invalid::Malformed(_)
    );
    let mut relabelled = Testimony::from_bytes(&bytes).unwrap().signed().to_bytes();
    relabelled[Kind::PREFIX - 1] = Kind::Testimony as u8;
    refused!(Signed::from_bytes(&relabelled), Invalid::Malformed(_));

    record.height = u32::MAX;
    let mut bytes = Testimony::new(create, record.clone(), &key).to_bytes();
    let height = bytes.windows(5).position(|it| it == [0xff, 0xff, 0xff, 0xff, 0x0f]).unwrap();
    bytes[height + 4] |= 0x10;
    refused!(Testimony::from_bytes(&bytes), Invalid::Malformed(_));
    for (length, is_allowed) in [(1020, true), (1021, false)] {
        record.key = Some(("x".repeat(length), String::new()));
        let bytes = Testimony::new(create, record.clone(), &key).to_bytes();
        assert_eq!(Testimony::from_bytes(&bytes).is_ok(), is_allowed);
    }
}

#[test]
fn a_history_has_nothing_to_spare_either() {
    let (mut fixture, honest) = two_steps();
    let (at, finding) = (&honest.finding.at, &honest.finding);
    let signed = fixture.on_history(at, Vec::new(), true);
    let (events, trust) = (fixture.ancestors(at), fixture.trust(at));

    // A second signature by the sender, on all that came before it.
    let mut twice = signed.clone();
    twice.put_bytes(&sign_anything(&signed, &fixture.sender)[signed.len()..]);
    refused!(verify(&twice, trust), Invalid::Malformed(_));

    // A spare byte in any frame.
    let note = OriginNote::new(events[0].id(), vec![events[4].id()], &signing_key("b.test"));
    let unsigned = history(finding, &events, std::slice::from_ref(&note), &fixture.keys);
    let input = &mut Reader::new(&unsigned[Kind::PREFIX..]);
    while !input.is_empty() {
        let mut padded = unsigned[..unsigned.len() - input.rest().len()].to_vec();
        padded.put_bytes(&[input.bytes().unwrap(), &[0]].concat());
        refused!(verify(&[&padded, input.rest()].concat(), trust), Invalid::Malformed(_));
    }

    // A note that spells out an event that is there, names one that is not, or never ends.
    let without_notes = HistoryWriter::new(finding, events.len(), 0, false).take().len();
    let with_note = |noted: &[Noted]| {
        let mut writer = HistoryWriter::new(finding, events.len(), 1, false);
        let head = writer.take();
        writer.note(&note.signature, noted);
        [&head, &history(finding, &events, &[], &fixture.keys)[without_notes..], &writer.take()]
            .concat()
    };
    let whole = with_note(&[Noted::At(4)]);
    assert!(verify(&whole, trust).is_ok());
    refused!(verify(&whole[..whole.len() - 2], trust), Invalid::Malformed(_));
    for noted in [Noted::Other(events[4].id()), Noted::At(events.len())] {
        refused!(verify(&with_note(&[noted]), trust), Invalid::Malformed(_));
    }

    // More events promised than come.
    let mut short = HistoryWriter::new(finding, events.len() + 1, 0, false).take();
    short.extend(&history(finding, &events, &[], &fixture.keys)[without_notes..]);
    refused!(verify(&short, trust), Invalid::Malformed(_));
}

#[test]
fn a_verifier_refuses_a_large_frame_at_once_and_goes_on_refusing() {
    let (mut fixture, honest) = two_steps();
    let at = &honest.finding.at;
    let certificate = fixture.on_history(at, Vec::new(), false);
    let mut verifier = Verifier::new(fixture.trust(at));
    verifier.feed(&certificate).unwrap();
    refused!(verifier.feed(&[0x81, 0x80, 0x40]), Invalid::Malformed(_));
    refused!(verifier.feed(&[]), Invalid::Malformed(_));
    refused!(verifier.finish(), Invalid::Malformed(_));
}

#[test]
fn a_chunk_holds_all_of_its_range_and_nothing_else() {
    let (fixture, _) = two_steps();
    let (room, [alice, bob]) = (fixture.room.room_ref(), [1, 4].map(|at| fixture.pdus[at].clone()));
    let path = |pdu: &Pdu| state_path(pdu.event_type(), pdu.state_key().unwrap_or_default());
    let hash = |events: &[Pdu]| state_hash(events.iter().map(|pdu| (path(pdu), pdu.id())));
    let check = |contents, hash, range| {
        chunk::check(&chunk::write(&Proof::default(), contents), &room, hash, range)
    };
    let [others, members] = ["0", "1"].map(|bits| bits.parse::<Range>().unwrap());
    let only_alice = std::slice::from_ref(&alice);
    let entry = Range::entry(MEMBER, ALICE);
    assert!(
        check(Contents::Events(chunk::pack(vec![alice.clone()])), hash(only_alice), entry).is_ok()
    );

    // Alice is absent, or is Bob, or has company.
    refused!(
        check(Contents::Events(chunk::pack(Vec::new())), hash(only_alice), entry),
        Invalid::Proof(ProofError::OtherRoot)
    );
    refused!(
        check(Contents::Outsider(path(&alice), alice.id()), hash(only_alice), entry),
        Invalid::Malformed(_)
    );
    refused!(
        check(
            Contents::Events(chunk::pack(vec![alice.clone()])),
            hash(only_alice),
            Range::entry(MEMBER, BOB)
        ),
        Invalid::Malformed(_)
    );
    let mut both = vec![alice.clone(), bob];
    both.sort_by_key(path);
    refused!(
        check(Contents::Events(chunk::pack(both.clone())), hash(&both), members),
        Invalid::Malformed(_)
    );
    let message = fixture.pdus[6].clone();
    refused!(
        check(Contents::Events(chunk::pack(vec![message.clone()])), hash(&[message]), others),
        Invalid::Malformed(_)
    );

    // A way down that goes on past the range, to an empty part of it.
    let leaf = state_leaf(&path(&alice), &alice.id());
    let root = Hash::branch(&[Hash::branch(&[Hash::EMPTY, leaf]), Hash::EMPTY]);
    let too_deep =
        chunk::write(&Proof(vec![Hash::EMPTY, leaf]), Contents::Events(chunk::pack(Vec::new())));
    refused!(chunk::check(&too_deep, &room, root, others), Invalid::Malformed(_));

    // The state hash does not cover signatures, so nobody could check one.
    let mut signed =
        chunk::write(&Proof::default(), Contents::Events(chunk::pack(vec![alice.clone()])));
    let [mut with, mut without] = [Vec::new(), Vec::new()];
    alice.pack_body(&mut with);
    alice.unsigned_copy().pack_body(&mut without);
    signed.splice(signed.len() - without.len().., with);
    refused!(chunk::check(&signed, &room, hash(only_alice), entry), Invalid::Malformed(_));
}

/// No true root has such leaves. A chunk may be checked under a root that a liar chose, though.
#[test]
fn a_leaf_must_lie_where_its_path_leads() {
    let (left, right) = (Path::default(), Path::default().turned_right(0));
    let leaf = Hash::leaf(&right, b"");
    let root = Hash::branch(&[leaf, Hash::EMPTY]);
    refused!(Proof(vec![Hash::EMPTY]).check(root, &left, &[(right, leaf)]), ProofError::OutOfPlace);
    refused!(Proof(vec![root; Path::BITS + 1]).check(root, &left, &[]), ProofError::OutOfPlace);
}
