//! A hosted room against the plain resolver, and against hosts that give it what it cannot take.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use roomstate_event::{Pdu, RoomVersion};
use roomstate_hosted::{Error, EventId, Room, State};
use roomstate_testkit::reference::{Reference, StateMap, Variant};
use roomstate_testkit::script::{ALICE, BOB, MEMBER, POWER_LEVELS, Script, create, signed};
use roomstate_testkit::{hostile, seeds};
use serde_json::json;

fn add(room: &mut Room, pdu: &Pdu) -> Result<Vec<EventId>, Error> {
    room.add(pdu.id(), pdu.to_json().as_bytes())
}

fn room_with(pdus: &[Pdu]) -> Room {
    let mut room = Room::new(pdus[0].room_id(), pdus[0].version());
    pdus.iter().for_each(|pdu| drop(add(&mut room, pdu).unwrap()));
    room
}

fn entries(room: &mut Room, state: State) -> StateMap {
    let entries = room.diff(State::EMPTY, state).unwrap().into_iter();
    entries.map(|it| ((it.event_type.into(), it.state_key.into()), it.new.unwrap())).collect()
}

/// States with entries left out are what a gap or a partial join gives a homeserver.
#[test]
fn any_states_of_hostile_rooms_resolve_as_by_the_plain_resolver() {
    let is_supported = |&seed: &u64| {
        let (pdus, mut random) = (hostile::room_of(seed).pdus, ChaCha8Rng::seed_from_u64(seed));
        let reference = Reference::of(&pdus, Variant::Right);
        let is_taken =
            |pdu: &&Pdu| pdu.state_key().is_some() && reference.verdict(&pdu.id()).is_ok();
        let mut accepted: Vec<_> = pdus.iter().filter(is_taken).collect();
        accepted.shuffle(&mut random);
        let mut room = Room::new(pdus[0].room_id(), pdus[0].version());
        if let Err(error) = accepted.iter().try_for_each(|pdu| add(&mut room, pdu).map(drop)) {
            assert!(matches!(error, Error::Unsupported(..)), "seed {seed}: {error}");
            return false;
        }
        for round in 0..40 {
            let (count, kept) = (random.random_range(2..5), [1.0, 0.9, 0.3][round % 3]);
            let tips: Vec<_> = pdus.choose_multiple(&mut random, count).map(Pdu::id).collect();
            let mut thinned = |tip| -> Vec<_> {
                let whole = reference.state_after(&[tip]).into_values();
                whole.filter(|_| random.random_bool(kept)).collect()
            };
            let forks: Vec<_> = tips.into_iter().map(&mut thinned).collect();
            let states: Vec<_> = forks.iter().map(|ids| room.state(ids).unwrap()).collect();
            let resolved = room.resolve(&states).unwrap();
            assert_eq!(entries(&mut room, resolved), reference.resolve(&forks), "{seed}/{round}");
        }
        true
    };
    let (all, supported) = (seeds(300).count(), seeds(300).filter(is_supported).count());
    assert!(10 * supported > 9 * all, "only {supported} of {all} rooms are supported");
}

#[test]
fn an_event_waits_for_its_auth_chain() {
    let pdus = Script::new(RoomVersion::V12).fixture.pdus;
    let mut room = Room::new(pdus[0].room_id(), RoomVersion::V12);
    let (create, join) = (pdus[0].id(), pdus[1].id());
    assert_eq!(add(&mut room, &pdus[1]), Ok(vec![create]));
    assert_eq!(room.state(&[join]), Err(Error::Missing(join)));
    assert_eq!(add(&mut room, &pdus[0]), Ok(vec![]));
    assert!(room.state(&[join]).is_ok());
}

#[test]
fn what_could_give_another_answer_than_the_hosts_is_refused() {
    let mut script = Script::new(RoomVersion::V10);
    let mut room = room_with(&script.fixture.pdus);
    let is_unsupported = |outcome| matches!(outcome, Err(Error::Unsupported(..)));

    let topic = script.finish(script.state(ALICE, "m.room.topic", "", json!({"topic": "Tea"})));
    let second_create = signed(&create(RoomVersion::V10, 1), RoomVersion::V10);
    assert!(is_unsupported(add(&mut room, &second_create)));
    let edited = topic.to_json().replace("Tea", "Gin");
    assert!(is_unsupported(room.add(topic.id(), edited.as_bytes())));
    let message = script.finish(script.message(&[script.head]));
    assert!(is_unsupported(add(&mut room, &message)));
    assert!(is_unsupported(room.add(message.id(), topic.to_json().as_bytes())));
    let ban = script.finish(script.state(BOB, MEMBER, ALICE, json!({"membership": "ban"})));
    assert!(matches!(add(&mut room, &ban), Err(Error::NotAuthorised(..))));
}

#[test]
fn a_state_of_another_room_and_two_events_for_one_entry_are_refused() {
    let mut script = Script::new(RoomVersion::V11);
    let joins = [script.join(BOB), script.join(BOB)];
    let [mut room, mut other] = [(); 2].map(|()| room_with(&script.fixture.pdus));
    assert_eq!(room.state(&joins), Err(Error::SameKey(joins[1])));
    let state = room.state(&joins[..1]).unwrap();
    assert_eq!(other.resolve(&[state]), Err(Error::ForeignState));
    let without = room.derive(state, &[], &[(MEMBER, BOB)]).unwrap();
    assert_eq!(room.get(without, MEMBER, BOB), Ok(None));
}

#[test]
fn only_whole_copies_that_the_rules_read_need_dropping_when_redacted() {
    let pdus = Script::new(RoomVersion::V10).fixture.pdus;
    let (join, levels) = (&pdus[1], &pdus[2]);
    assert_eq!(levels.event_type(), POWER_LEVELS);
    let whole = room_with(&pdus);
    assert!(whole.reads_unprotected_content(&levels.id()));
    assert!(!whole.reads_unprotected_content(&join.id()));
    let redacted = room_with(&[pdus[0].clone(), join.clone(), levels.redacted()]);
    assert!(!redacted.reads_unprotected_content(&levels.id()));
}
