//! Every honest certificate passes, at every event.

use rayon::prelude::*;
use roomstate_certificate::chunk::{self, Range};
use roomstate_certificate::{At, Trust, Verifier, verify};
use roomstate_event::RoomVersion;
use roomstate_testkit::generate::{Recipe, Shape, generate};

use roomstate_testkit::fixture::Fixture;

const ROOMS: u64 = 60;

fn at_every_place(check: impl Fn(&mut Fixture, usize, &At) + Sync) {
    (0..ROOMS).into_par_iter().for_each(|seed| {
        let mut fixture = Fixture::new(seed);
        fixture.places().iter().enumerate().for_each(|(index, at)| check(&mut fixture, index, at));
    });
}

#[test]
fn on_the_history_basis() {
    at_every_place(|fixture, index, at| {
        let notes = fixture.notes().into_iter().skip(index % 4).collect();
        let certificate = fixture.on_history(at, notes, index % 3 == 0);
        let mut verifier = Verifier::new(Trust::new(at, &fixture.keys));
        certificate.chunks(1 + index * index).for_each(|piece| verifier.feed(piece).unwrap());
        let verified = verifier.finish().unwrap();
        assert_eq!((verified.basis.name(), verified.sender.is_some()), ("history", index % 3 == 0));
        assert_eq!(verified.finding, fixture.room.finding(at).unwrap());
    });
}

#[test]
fn on_the_witnesses_basis() {
    at_every_place(|fixture, index, at| {
        let parents = fixture.pdus.get(index).map(|pdu| At::heads(pdu.prev_events().to_vec()));
        for anchor in [at.clone()].into_iter().chain(parents.filter(|at| !at.events().is_empty())) {
            let certificate = fixture.on_witnesses(at, &anchor);
            let verified = verify(&certificate, fixture.trust(at)).unwrap();
            assert_eq!(verified.basis.name(), "witnesses");
            assert_eq!(verified.seals, fixture.room.statement(at).unwrap().claim.links());
            assert_eq!(verified.finding, fixture.room.finding(at).unwrap());
        }
    });
}

#[test]
fn on_the_checkpoint_basis_from_before_after_and_beside() {
    at_every_place(|fixture, index, at| {
        let id = |index: usize| fixture.pdus[index % fixture.pdus.len()].id();
        for held in
            [vec![id(index * 7 / 8)], vec![id(index / 2), id(index * 2 / 3)], vec![id(index + 9)]]
        {
            let (certificate, checkpoint) = fixture.on_checkpoint(at, &held);
            let trust = Trust { checkpoint: Some(&checkpoint), ..Trust::new(at, &fixture.keys) };
            let verified = verify(&certificate, trust).unwrap();
            assert_eq!(verified.basis.name(), "checkpoint");
            assert_eq!(verified.seals, fixture.room.statement(at).unwrap().claim.links());
            assert_eq!(verified.finding, fixture.room.finding(at).unwrap());
        }
    });
}

#[test]
fn entries_and_chunks_give_exactly_the_state() {
    at_every_place(|fixture, index, at| {
        let (finding, state) =
            (fixture.room.finding(at).unwrap(), fixture.room.state_at(at).unwrap());
        let mut entries = Vec::new();
        for range in Range::cover(1024 << (index % 8)) {
            let bytes = fixture.room.chunk(state, range).unwrap().unwrap();
            let events = chunk::check(&bytes, &finding.room, finding.state_hash, range).unwrap();
            entries.extend(
                events.iter().map(|pdu| {
                    (pdu.event_type().into(), pdu.state_key().unwrap().into(), pdu.id())
                }),
            );
        }
        entries.sort();
        assert_eq!(entries, fixture.room.state(state));

        for pdu in fixture.pdus.iter().skip(index % 5).step_by(5) {
            let (event_type, state_key) = (pdu.event_type(), pdu.state_key().unwrap_or("absent"));
            let proof = fixture.room.prove_entry(state, event_type, state_key).unwrap();
            let entry = chunk::check_entry(
                &proof,
                &finding.room,
                finding.state_hash,
                event_type,
                state_key,
            );
            assert_eq!(
                entry.unwrap().map(|pdu| pdu.id()),
                fixture.room.get(state, event_type, state_key)
            );
        }
    });
}

/// Large enough for the verifier to read ahead, to forget states, and to hash the state in parts.
#[test]
fn the_history_of_a_large_room_passes() {
    let room = generate(&Recipe::new(Shape::Harbor, RoomVersion::V12, 0.02, 7)).unwrap();
    let mut fixture = Fixture::of(room.events, room.servers.keys());
    let at = At::heads(fixture.room.heads());
    let certificate = fixture.on_history(&at, room.notes, false);
    let finding = verify(&certificate, fixture.trust(&at)).unwrap().finding;
    assert!(finding.entries > 10_000);
    assert_eq!(finding, fixture.room.finding(&at).unwrap());
}

#[test]
fn two_states_are_equal_beside_some_entries_only_if_those_are_all_that_differ() {
    at_every_place(|fixture, index, at| {
        let other = fixture.places()[index / 2].clone();
        let states = [at, &other].map(|it| fixture.room.state_at(it).unwrap());
        let mut keys = fixture.room.differing_keys(states, usize::MAX).unwrap();
        let mut are_equal = |keys: &[(String, String)]| {
            let [one, other] = states.map(|state| {
                let chunks = Vec::from_iter(keys.iter().map(|(kind, key)| {
                    (Range::entry(kind, key), fixture.room.prove_entry(state, kind, key).unwrap())
                }));
                chunk::beside(fixture.room.state_hash(state), &chunks).unwrap()
            });
            one == other
        };
        assert!(are_equal(&keys));
        let left_out = (!keys.is_empty()).then(|| keys.remove(index % keys.len()));
        keys.push(("m.room.member".into(), format!("@absent{index}:example.org")));
        assert_eq!(are_equal(&keys), left_out.is_none());
    });
}
