//! A sender or a witness cannot move real events into a room of its own making.

use roomstate_certificate::steps::prove_wrong_room;
use roomstate_certificate::{At, Invalid, Statement, Trust, check_fraud, verify};
use roomstate_event::{EventId, RoomVersion, Template};
use roomstate_room::{Dispute, Move};
use roomstate_testkit::hostile::signing_key;

use roomstate_testkit::fixture::{Fixture, WITNESSES};
use roomstate_testkit::refused;
use roomstate_testkit::script::{self, ALICE, BOB, Script};

const INVENTED: EventId = EventId::from_bytes([7; 32]);

#[test]
fn an_event_that_does_not_descend_from_the_create_event_needs_the_room_named() {
    for version in [RoomVersion::V10, RoomVersion::V11] {
        let mut real = Script::new(version);
        let orphan = Template { state_key: Some("x".into()), ..script::create(version, 5) };
        let orphan = script::signed(&orphan, version);
        real.insert(orphan.clone());
        let stranger = Template { sender: BOB.into(), ..script::create(version, 0) };
        let pdus = vec![script::signed(&stranger, version), orphan.clone()];
        let mut invented = Fixture::of(pdus, real.fixture.keys.clone());

        for at in [At::Event(orphan.id()), At::heads([orphan.id()])] {
            let honest = real.fixture.on_history(&at, Vec::new(), false);
            let forged = invented.on_history(&at, Vec::new(), false);
            let unpinned = Trust::new(&at, &invented.keys);
            refused!(verify(&forged, unpinned), Invalid::RoomNotPinned);
            refused!(verify(&honest, unpinned), Invalid::RoomNotPinned);
            let pinned = Trust { create: Some(real.fixture.room.create_id()), ..unpinned };
            refused!(verify(&forged, pinned), Invalid::OtherRoom(_));
            verify(&honest, pinned).unwrap();
        }
    }
}

#[test]
fn a_statement_under_an_invented_create_event_convicts_its_signer() {
    for version in [RoomVersion::V10, RoomVersion::V11, RoomVersion::V12] {
        let mut script = Script::new(version);
        script.join(BOB);
        let Script { mut fixture, .. } = script;
        for at in fixture.places() {
            let statement = Statement { create: INVENTED, ..fixture.room.statement(&at).unwrap() };
            let signed = statement.clone().sign(&signing_key(WITNESSES[0]));
            let mut dispute = Dispute::open(&fixture.room, signed, &fixture.keys).unwrap();
            let Move::Convict(proof) = dispute.next(&mut fixture.room).unwrap() else { panic!() };
            let conviction = check_fraud(&proof, &fixture.keys).unwrap();
            assert_eq!(conviction.server(), WITNESSES[0]);
            assert_eq!(conviction.statements(), [statement]);
            for index in 0..proof.len() {
                let mut changed = proof.clone();
                changed[index] ^= 1;
                assert!(check_fraud(&changed, &fixture.keys).is_err(), "byte {index}");
            }
        }
    }
}

#[test]
fn an_honest_server_is_not_framed_with_another_create_event() {
    let version = RoomVersion::V11;
    let mut real = Script::new(version);
    let orphan = Template { state_key: Some("x".into()), ..script::create(version, 5) };
    let orphan = script::signed(&orphan, version);
    real.insert(orphan.clone());
    let Script { mut fixture, .. } = real;
    let (create, join) = (fixture.pdus[0].clone(), fixture.pdus[1].clone());
    assert_eq!(join.sender(), ALICE);
    let other_create = script::signed(&script::create(version, 1), version);
    let mut other = Fixture::of(vec![other_create.clone(), orphan.clone()], fixture.keys.clone());
    let mut honest =
        |id| fixture.room.statement(&At::Event(id)).unwrap().sign(&signing_key(WITNESSES[0]));
    let (on_join, on_orphan) = (honest(join.id()), honest(orphan.id()));
    let (ours, theirs) = (fixture.room.room_ref(), other.room.room_ref());
    for (room, descent) in [
        (&ours, vec![join.clone(), create.clone()]),
        (&theirs, vec![join.clone(), create]),
        (&theirs, vec![join.clone(), other_create.clone()]),
        (&theirs, vec![other_create]),
        (&theirs, vec![join]),
        (&theirs, Vec::new()),
    ] {
        let proof = prove_wrong_room(room, &on_join, &descent);
        assert!(check_fraud(&proof, &fixture.keys).is_err());
    }
    // An event without ancestors can be in both rooms.
    let mut dispute = Dispute::open(&other.room, on_orphan, &other.keys).unwrap();
    assert_eq!(dispute.next(&mut other.room).unwrap(), Move::GiveUp);
}
