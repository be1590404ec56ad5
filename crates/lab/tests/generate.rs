//! The generator's rooms are what their recipes and manifests say.

use std::collections::HashSet;

use clap::ValueEnum;
use roomstate_event::{EventId, Pdu, RoomVersion};
use roomstate_testkit::generate::{GeneratedRoom, Recipe, Servers, Shape, generate};
use roomstate_testkit::reference::{Reference, Variant};

const VERSIONS: [RoomVersion; 3] = [RoomVersion::V10, RoomVersion::V11, RoomVersion::V12];

/// A room of about 500 events.
fn small_room(shape: Shape, version: RoomVersion, seed: u64) -> GeneratedRoom {
    let scale = if shape == Shape::Harbor { 0.00025 } else { 0.005 };
    generate(&Recipe::new(shape, version, scale, seed)).unwrap()
}

#[test]
fn events_are_validly_signed_and_nearly_all_accepted() {
    for (seed, &shape) in Shape::value_variants().iter().enumerate() {
        for version in VERSIONS {
            let room = small_room(shape, version, seed as u64);
            let keys = room.servers.keys();
            let mut reference = Reference::new(version, Variant::Right);
            let mut rejected = 0;
            for event in &room.events {
                let received = Pdu::parse(event.to_json().as_bytes(), version).unwrap();
                received.verify(&keys).unwrap();
                assert!(received.is_whole());
                rejected += usize::from(reference.insert(&received).is_err());
            }
            assert!(
                rejected * 100 <= room.events.len(),
                "{shape:?} {version}: {rejected} rejected"
            );
        }
    }
}

#[test]
fn origin_notes_cover_every_event() {
    let room = small_room(Shape::Harbor, RoomVersion::V12, 1);
    let mut noted = HashSet::new();
    for note in &room.notes {
        note.check(room.manifest.create_id, &room.servers.keys()).unwrap();
        noted.extend(note.events.iter().map(|&id| (note.signature.server.as_str(), id)));
    }
    assert_eq!(noted, room.events.iter().map(|event| (event.origin(), event.id())).collect());
}

#[test]
fn the_seed_alone_decides_the_room() {
    let lines = |seed, threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        let recipe = Recipe::new(Shape::Harbor, RoomVersion::V12, 0.005, seed);
        let events = pool.install(|| generate(&recipe)).unwrap().events;
        events.iter().map(Pdu::to_json).collect::<Vec<_>>()
    };
    let alone = lines(1, 1);
    assert!(alone == lines(1, 3));
    assert!(alone != lines(2, 3));
}

#[test]
fn each_side_of_the_partition_stands_alone() {
    let room = small_room(Shape::Harbor, RoomVersion::V12, 1);
    let partition = room.manifest.partition.unwrap();
    for (number, side) in partition.sides.iter().enumerate() {
        let own = &room.events[side.lines.clone()];
        let (mut known, mut heads) = (HashSet::new(), HashSet::<EventId>::new());
        for event in room.events[partition.common.clone()].iter().chain(own) {
            assert!(
                event.prev_events().iter().chain(event.auth_events()).all(|id| known.contains(id))
            );
            known.insert(event.id());
            heads.retain(|head| !event.prev_events().contains(head));
            heads.insert(event.id());
        }
        assert_eq!(heads, side.heads.iter().copied().collect());
        assert!(own.iter().any(|event| event.event_type() == "m.room.power_levels"));
        for event in own {
            let server =
                room.servers.signing_keys().iter().position(|key| key.server() == event.origin());
            assert_eq!(server.map(Servers::side), Some(number));
        }
    }
}
