//! The walk for v2.1's conflicted subgraph is cut short by hints in a room, and by lists of citers
//! in a certificate. These rooms have paths that each shortcut could miss.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use roomstate_certificate::{At, Trust, verify};
use roomstate_event::{EventId, RoomVersion, Template};
use roomstate_resolve::{state_hash, state_path};
use roomstate_testkit::reference::{Reference, Variant};
use serde_json::json;

use roomstate_testkit::fixture::draft;
use roomstate_testkit::script::{ALICE, BOB, MEMBER, POWER_LEVELS, Script, signed};

const CAROL: &str = "@carol:b.test";
const USERS: [&str; 4] = [BOB, CAROL, "@dave:b.test", "@erin:a.test"];

/// Bob joins and renames himself twice. His topic follows the join, but cites the first rename, so
/// both forks have that in their closures. Only its path to the join brings it into the conflict,
/// and nothing on that path has another key.
#[test]
fn a_path_within_one_membership() {
    let mut script = room();
    let join = script.join(BOB);
    let renamed =
        script.add(Template { origin_server_ts: 1000, ..member(&script, BOB, BOB, "join") });
    let again = script.join(BOB);
    let topic = script.state(BOB, "m.room.topic", "", json!({}));
    let topic = add_citing(&mut script, Template { prev_events: vec![join], ..topic }, renamed);
    script.add(script.message(&[again, topic]));

    let room = &mut script.fixture.room;
    let state = room.state_before(&script.head).unwrap();
    assert_eq!(room.get(state, MEMBER, BOB), Some(renamed));
    assert_merges_are_right(&mut script, "by hand");
}

/// `ROOMSTATE_SOAK=100` tries a hundred times as many.
#[test]
fn rooms_that_cite_across_forks() {
    let soak = std::env::var("ROOMSTATE_SOAK").map_or(1, |factor| factor.parse().unwrap());
    let check = |seed| assert_merges_are_right(&mut tangled(seed), &format!("seed {seed}"));
    let lists: usize = (0..300 * soak).into_par_iter().map(check).sum();
    println!("{lists} lists of citers");
    assert!(lists > 100, "only {lists} lists of citers");
}

/// Compares the room and its certificates with the reference. Returns how many lists they hold.
fn assert_merges_are_right(script: &mut Script, name: &str) -> usize {
    let (fixture, mut lists) = (&mut script.fixture, 0);
    let reference = Reference::of(&fixture.pdus, Variant::Right);
    for merge in fixture.pdus.clone().iter().filter(|pdu| pdu.prev_events().len() > 1) {
        let (id, at) = (merge.id(), At::Event(merge.id()));
        let state = reference.state_before(&id);
        let expected =
            state_hash(state.iter().map(|((kind, key), id)| (state_path(kind, key), *id)));
        let before = fixture.room.state_before(&id).unwrap();
        assert_eq!(fixture.room.state_hash(before), expected, "{name}, at {id}");

        let mut parents = [merge.prev_events(), merge.auth_events()].concat();
        parents.sort_unstable();
        parents.dedup();
        let (certificate, checkpoint) = fixture.on_checkpoint(&at, &parents);
        let trust = Trust { checkpoint: Some(&checkpoint), ..fixture.trust(&at) };
        assert_eq!(verify(&certificate, trust).unwrap().finding.state_hash, expected, "{name}");
        lists += draft(&certificate).transcript.citers.len();
    }
    lists
}

/// Mostly renames, at random times. One event in three takes its `auth_events` from elsewhere.
fn tangled(seed: u64) -> Script {
    let (mut script, mut dice) = (room(), ChaCha8Rng::seed_from_u64(seed));
    let mut ids = vec![script.join(BOB), script.join(CAROL)];
    for _ in 0..50 {
        let [sender, target] = [(); 2].map(|()| *USERS.choose(&mut dice).unwrap());
        let mut template = match dice.random_range(0..20) {
            0 => levels(&script, ALICE),
            1 if seed.is_multiple_of(2) => levels(&script, sender),
            2 => member(&script, ALICE, target, "leave"),
            3 | 4 => member(&script, sender, sender, "leave"),
            5..8 => member(&script, sender, target, "invite"),
            8..12 => script.state(sender, "m.room.topic", "", json!({})),
            _ => member(&script, sender, sender, "join"),
        };
        let (recent, parents) = (&ids[ids.len().saturating_sub(8)..], dice.random_range(1..=3));
        template.prev_events = recent.choose_multiple(&mut dice, parents).copied().collect();
        template.origin_server_ts = dice.random_range(0..1_000_000);
        ids.push(match dice.random_ratio(1, 3) {
            true => add_citing(&mut script, template, *ids.choose(&mut dice).unwrap()),
            false => script.add(template),
        });
    }
    script
}

/// A room in which all users may do anything but kick.
fn room() -> Script {
    let mut script = Script::new(RoomVersion::V12);
    script.add(levels(&script, ALICE));
    script
}

fn levels(script: &Script, sender: &str) -> Template {
    script.state(sender, POWER_LEVELS, "", json!({"state_default": 0}))
}

fn member(script: &Script, sender: &str, target: &str, membership: &str) -> Template {
    script.state(sender, MEMBER, target, json!({"membership": membership}))
}

/// Adds an event with the `auth_events` that it would have after `cited`.
fn add_citing(script: &mut Script, template: Template, cited: EventId) -> EventId {
    let elsewhere = script.finish(Template { prev_events: vec![cited], ..template.clone() });
    let template = Template { auth_events: elsewhere.auth_events().into(), ..template };
    script.insert(signed(&template, RoomVersion::V12))
}
