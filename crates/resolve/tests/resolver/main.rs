//! The real resolver against the plain one, and against itself in every order of arrival.
//!
//! A failure names its seed. `ROOMSTATE_SOAK=100` tries a hundred times as many rooms.

mod arrival;
mod commitments;
mod dense;
mod vectors;

use clap::ValueEnum;
use rayon::prelude::*;
use roomstate_event::{Pdu, RoomVersion, Template};
use roomstate_resolve::{Algorithm, power_order};
use roomstate_testkit::compare::{self, assert_agrees, room_of, room_with};
use roomstate_testkit::generate::{Recipe, Shape, generate};
use roomstate_testkit::reference::{Reference, Variant};
use roomstate_testkit::script::{ALICE, BOB, MEMBER, POWER_LEVELS, Script};
use roomstate_testkit::{hostile, partition, seeds};
use serde_json::json;

#[test]
fn hostile_rooms() {
    seeds(300).for_each(|seed| put_to_the_test(seed, &hostile::room_of(seed).pdus));
}

/// A room replays its unmerged bans in this order, outside any merge.
#[test]
fn the_power_order_puts_the_mightier_sender_first_and_an_auth_event_before_its_citer() {
    let mut script = Script::new(RoomVersion::V11);
    script.join(BOB);
    let levels = json!({"users": {ALICE: 100, BOB: 50}});
    let promotion = script.add(script.state(ALICE, POWER_LEVELS, "", levels));
    let [by_bob, by_alice] = [BOB, ALICE].map(|sender| {
        let ban = script.state(sender, MEMBER, "@eve:b.test", json!({"membership": "ban"}));
        script.add(Template { prev_events: vec![promotion], ..ban })
    });
    let history = script.fixture.room.history();
    let [promotion, by_bob, by_alice] =
        [promotion, by_bob, by_alice].map(|id| history.find(&id).unwrap());
    let Ok(order) = power_order(history, [by_bob, by_alice].into_iter(), |it| it == promotion);
    assert_eq!(order, [promotion, by_alice, by_bob]);
}

/// A room asks this on its own thread, and any member can leave thousands of heads on old parents.
#[test]
fn asking_whether_a_merge_is_large_recalls_no_old_state() {
    let mut script = Script::new(RoomVersion::V11);
    let joins = Vec::from_iter((0..3000).map(|user| script.join(&format!("@{user}:b.test"))));
    let history = script.fixture.room.history();
    let joins = Vec::from_iter(joins.iter().map(|id| history.find(id).unwrap()));
    for parents in [&joins[1000..1100], &[joins[1500], joins[2999]]] {
        let state = history.after(parents[0]);
        assert!(!history.is_live(state));
        assert!(history.is_large_merge(parents, 200));
        assert!(!history.is_live(state));
    }
}

#[test]
fn heads_on_old_parents_are_not_kept_in_memory_and_merge_alike() {
    let mut script = Script::new(RoomVersion::V11);
    let joins = Vec::from_iter((0..40_000).map(|user| script.join(&format!("@{user}:b.test"))));
    let mut heads = vec![script.head];
    let present = script.fixture.room.state_after(&heads).unwrap();
    script.fixture.room.set_present(present);
    for number in 0..100 {
        script.head = joins[number * 2473 % 7000];
        let user = format!("@{}:b.test", number * 2473 % 7000);
        heads.push(script.add(script.state(&user, MEMBER, &user, json!({"membership": "leave"}))));
    }
    let history = script.fixture.room.history();
    history.forget_old_states();
    let events = Vec::from_iter(heads.iter().map(|id| history.find(id).unwrap()));
    assert!(events.iter().filter(|&&head| history.is_live(history.after(head))).count() < 30);

    let mut plain = room_with(Algorithm::Generic, &script.fixture.pdus);
    let room = &mut script.fixture.room;
    let (merged, expected) =
        (room.state_after(&heads).unwrap(), plain.state_after(&heads).unwrap());
    assert_eq!(room.state_hash(merged), plain.state_hash(expected));
}

#[test]
fn small_partitions() {
    seeds(45).for_each(|seed| put_to_the_test(seed, &partition::room(seed, 40, 60)));
}

#[test]
fn larger_partitions() {
    seeds(6).for_each(|seed| put_to_the_test(seed, &partition::room(seed, 200, 150)));
}

/// Long enough for states and tries to be forgotten, and rebuilt when they are asked for.
#[test]
fn long_heals() {
    seeds(3).for_each(|seed| put_to_the_test(seed, &partition::room(seed, 40, 750)));
}

#[test]
fn a_new_path_to_an_old_conflict() {
    seeds(3).for_each(|seed| {
        put_to_the_test(seed, &partition::room_with_new_path_to_old_conflict());
    });
}

/// The rooms of the benchmarks, at a size that the reference can follow.
#[test]
fn generated_shapes() {
    let shapes = Shape::value_variants();
    seeds(shapes.len() as u64).for_each(|seed| {
        let shape = shapes[seed as usize % shapes.len()];
        let scale = if shape == Shape::Harbor { 0.0005 } else { 0.005 };
        let recipe = Recipe::new(shape, hostile::version_of(seed + 2), scale, seed);
        put_to_the_test(seed, &generate(&recipe).unwrap().events);
    });
}

/// Agreeing with the reference would mean little on rooms where a wrong resolver agrees too.
#[test]
fn every_wrong_resolver_is_caught() {
    let rooms: Vec<_> = (0..300).into_par_iter().map(|seed| hostile::room_of(seed).pdus).collect();
    for variant in Variant::wrong() {
        let caught = rooms.par_iter().any(|events| {
            let (wrong, mut room) = (Reference::of(events, variant), room_of(events));
            events.iter().any(|event| compare::difference(&mut room, &wrong, &event.id()).is_some())
        });
        assert!(caught, "{variant:?} passes");
    }
}

fn put_to_the_test(seed: u64, events: &[Pdu]) {
    let mut room = room_of(events);
    assert_agrees(&mut room, events, &format!("seed {seed}"));
    arrival::assert_order_is_irrelevant(seed, events, &mut room);
}

/// Old forward extremities resolve as by the reference, and the result is remembered.
#[test]
fn past_forward_extremities() {
    seeds(100).for_each(|seed| {
        let events = hostile::room_of(seed).pdus;
        let reference = Reference::of(&events, Variant::Right);
        let (mut room, mut growing) = (room_of(&events), room_of(&events[..1]));
        for event in &events {
            growing.insert(event).unwrap();
            let heads = room.heads_among_first(growing.len());
            assert_eq!(heads, growing.heads(), "seed {seed}");
            let state = room.state_after(&heads).unwrap();
            assert!(!room.is_merge_above(&heads, 0).unwrap());
            assert_eq!(compare::spelled_out(&mut room, state), reference.state_after(&heads));
        }
    });
}

/// More parents than an event can have are compared in another way.
#[test]
fn merges_of_very_many_states() {
    let hostile = seeds(200).map(|seed| hostile::room_of(seed).pdus);
    hostile.chain(seeds(6).map(|seed| partition::room(seed, 40, 60))).for_each(|events| {
        let (reference, mut room) = (Reference::of(&events, Variant::Right), room_of(&events));
        for skipped in [events.len() / 8, events.len() / 2] {
            let heads = Vec::from_iter(events[skipped..].iter().map(Pdu::id));
            let state = room.state_after(&heads).unwrap();
            assert_eq!(compare::spelled_out(&mut room, state), reference.state_after(&heads));
        }
    });
}
