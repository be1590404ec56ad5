//! The dense merge against the generic one and the reference, and when each is chosen.

use std::collections::HashMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use roomstate_event::{EventId, Pdu, RoomVersion, Template};
use roomstate_resolve::{Algorithm, Event, Fork, History, Past, Snapshot, World};
use roomstate_room::Room;
use roomstate_rules::Key;
use roomstate_testkit::compare::{assert_agrees, resolved, room_of, room_with};
use roomstate_testkit::generate::{Recipe, Shape, generate};
use roomstate_testkit::reference::{Reference, StateMap, Variant};
use roomstate_testkit::script::{ALICE, BOB, MEMBER, POWER_LEVELS, Script, signed};
use roomstate_testkit::{hostile, partition, seeds};
use serde_json::json;

const JOIN_RULES: &str = "m.room.join_rules";

/// The same events in two histories, of which the first merges densely and the second generically.
struct Twins([History; 2]);

impl Twins {
    fn new(create: &Pdu) -> Self {
        Self([Algorithm::Dense, Algorithm::Generic].map(|algorithm| {
            let mut history = History::new(create);
            history.set_algorithm(algorithm);
            history
        }))
    }

    fn add(&mut self, pdu: &Pdu) {
        for history in &mut self.0 {
            history.add(pdu, &history.find_edges(pdu).unwrap()).unwrap();
        }
    }

    /// What both make of the states after `events`. Their closures' counts must be equal too.
    fn merge(&mut self, events: &[Event], name: &str) -> StateMap {
        let [dense, generic] = self.0.each_mut().map(|history| {
            history.tidy();
            let (Ok(state), mut written) = (history.state_after(events), Vec::new());
            history.write_state(state, &mut written);
            (spelled_out(history, state), state.entries(), written)
        });
        assert_eq!(dense, generic, "{name}, {events:?}");
        dense.0
    }
}

fn spelled_out(history: &mut History, state: Snapshot) -> StateMap {
    let entries = history.entries(state).map(|(key, event)| {
        let (event_type, state_key) = history.names().name(key);
        ((event_type.to_owned(), state_key.to_owned()), history.id(event))
    });
    entries.collect()
}

/// After each event, merges its parents and some events at random: a few, and enough for a tour.
fn assert_any_merge_agrees(seed: u64, pdus: &[Pdu]) {
    let (reference, mut twins) = (Reference::of(pdus, Variant::Right), Twins::new(&pdus[0]));
    let (mut random, name) = (ChaCha8Rng::seed_from_u64(seed), format!("seed {seed}"));
    for (number, pdu) in pdus.iter().enumerate() {
        twins.add(pdu);
        let count = [2, 2, 2, 2, 3, 5, 8, 20, 100][random.random_range(0..9)];
        let any = (0..count).map(|_| Event::from_index(random.random_range(0..=number))).collect();
        for events in [twins.0[0].prev_of(Event::from_index(number)).to_vec(), any] {
            let ids = Vec::from_iter(events.iter().map(|it| pdus[it.index()].id()));
            assert_eq!(twins.merge(&events, &name), reference.state_after(&ids), "{name}");
        }
    }
    assert!(twins.0[0].dense_merges() > 0 && twins.0[1].dense_merges() == 0, "{name}");
}

fn assert_dense_agrees(script: &Script) {
    let pdus = &script.fixture.pdus;
    assert_agrees(&mut room_with(Algorithm::Dense, pdus), pdus, "dense");
    seeds(10).for_each(|seed| assert_any_merge_agrees(seed, pdus));
}

fn membership(script: &Script, sender: &str, target: &str, membership: &str) -> Template {
    script.state(sender, MEMBER, target, json!({"membership": membership}))
}

#[test]
fn any_merge_in_hostile_rooms() {
    seeds(280).for_each(|seed| assert_any_merge_agrees(seed, &hostile::room_of(seed).pdus));
}

#[test]
fn any_merge_in_long_hostile_rooms() {
    seeds(14).for_each(|seed| {
        assert_any_merge_agrees(seed, &hostile::long_room(seed, hostile::version_of(seed), 4).pdus);
    });
}

#[test]
fn any_merge_across_a_partition() {
    seeds(7).for_each(|seed| assert_any_merge_agrees(seed, &partition::room(seed, 40, 60)));
}

/// The history gains events between the beginning of each merge and its end.
#[test]
fn a_detached_merge_agrees_and_is_remembered() {
    seeds(40).for_each(|seed| {
        let (pdus, name) = (hostile::room_of(seed).pdus, format!("seed {seed}"));
        let (mut twins, mut random) = (Twins::new(&pdus[0]), ChaCha8Rng::seed_from_u64(seed));
        twins.add(&pdus[0]);
        for later in pdus[1..].chunks(7) {
            let (count, len) = ([2, 5, 100][random.random_range(0..3)], twins.0[0].len());
            let any = (0..count).map(|_| Event::from_index(random.random_range(0..len)));
            let events = Vec::from_iter(any);
            let detached = twins.0[0].detach_merge(&events);
            later.iter().for_each(|pdu| twins.add(pdu));
            twins.0[0].set_algorithm(Algorithm::Dense);
            twins.0[0].adopt_merge(detached.resolve());
            assert!(twins.0[0].has_resolved(&events), "{name}");
            twins.merge(&events, &name);
        }
    });
}

/// Before version 10, such a default fails the joins of all but the users that are listed.
#[test]
fn unreadable_levels_fail_one_join_and_not_the_next() {
    let mut script = Script::new(RoomVersion::V9);
    for user in ["@carol:b.test", BOB, "@dave:b.test"] {
        script.join(user);
    }
    let (joined, fork) = (script.head, script.fixture.pdus[1].id());
    let levels = json!({"invite": 50, "users_default": "junk", "users": {ALICE: 100, BOB: 0}});
    let levels = script.state(ALICE, POWER_LEVELS, "", levels);
    script.add(Template { prev_events: vec![fork], origin_server_ts: 0, ..levels });
    script.add(script.state(ALICE, JOIN_RULES, "", json!({"join_rule": "public"})));
    script.add(script.message(&[joined, script.head]));
    assert_dense_agrees(&script);
}

/// Both are joins of a user without an entry, and the room is invite-only. Only the first passes.
#[test]
fn the_creator_s_first_join_is_no_precedent_for_another() {
    let mut script = Script::new(RoomVersion::V11);
    let create = script.fixture.pdus[0].id();
    let first = membership(&script, ALICE, ALICE, "join");
    let again = script.add(Template { prev_events: vec![create], origin_server_ts: 0, ..first });
    script.head = script.fixture.pdus[3].id();
    let bob = script.join(BOB);
    script.head = script.fixture.pdus[3].id();
    script.add(script.state(ALICE, JOIN_RULES, "", json!({"join_rule": "invite"})));
    script.add(script.message(&[again, bob, script.head]));
    assert_dense_agrees(&script);
}

/// Redaction has taken the level to invite, which is above Bob's, out of his power levels.
#[test]
fn a_copy_that_a_homeserver_vouched_for_can_fail_against_what_it_cites() {
    let mut script = Script::new(RoomVersion::V10);
    script.join(BOB);
    let levels = |kick| json!({"invite": 100, "kick": kick, "users": {ALICE: 100, BOB: 50}});
    let promotion = script.add(script.state(ALICE, POWER_LEVELS, "", levels(50)));
    let by_bob = script.finish(script.state(BOB, POWER_LEVELS, "", levels(40))).redacted();
    for algorithm in [Algorithm::Dense, Algorithm::Generic] {
        let mut fork = Fork::of(script.fixture.room.history());
        fork.history().set_algorithm(algorithm);
        let edges = fork.find_edges(&by_bob).unwrap();
        let parent = edges.prev[0];
        let copy = fork.add_accepted(&by_bob, edges.auth, Past::Parents(edges.prev)).unwrap();
        let merged = fork.state_after(&[parent, copy]);
        let [merged] = fork.snapshots([merged]);
        let levels = fork.get(merged, Key::POWER_LEVELS).unwrap();
        assert_eq!(fork.id(levels), promotion, "{algorithm:?}");
    }
}

/// The order of time is extended between merges, here with ties and with events far back in it.
#[test]
fn backdated_events_take_their_place_in_the_order() {
    for version in [RoomVersion::V11, RoomVersion::V12] {
        let (mut script, mut random) = (Script::new(version), ChaCha8Rng::seed_from_u64(1));
        for number in 0..150 {
            let user = format!("@{}:b.test", number % 7);
            let change = membership(&script, &user, &user, ["join", "leave"][number / 7 % 2]);
            script.add(Template { origin_server_ts: random.random_range(0..20), ..change });
        }
        assert_dense_agrees(&script);
    }
}

/// So many events are put in order in several batches, and the backdated ones after all others.
#[test]
fn a_long_history_with_backdated_events_is_ordered_as_by_the_generic_merge() {
    let (mut script, mut random) = (Script::new(RoomVersion::V12), ChaCha8Rng::seed_from_u64(1));
    let mut twins = Twins::new(&script.fixture.pdus[0]);
    script.fixture.pdus.iter().for_each(|pdu| twins.add(pdu));
    let mut last = HashMap::new();
    let settings = [2, 3].map(|number| script.fixture.pdus[number].id());
    for number in 0..60_000 {
        let user = format!("@{}:b.test", random.random_range(0..20_000));
        let origin_server_ts =
            if number % 5 == 0 { random.random_range(0..=number) } else { number } / 3;
        let auth_events = settings.iter().chain(last.get(&user)).copied().collect();
        let join =
            Template { auth_events, origin_server_ts, ..membership(&script, &user, &user, "join") };
        let join = join.build(RoomVersion::V12).unwrap();
        twins.add(&join);
        script.head = join.id();
        last.insert(user, join.id());
    }
    assert!(twins.merge(&[3, 60_003].map(Event::from_index), "").len() > 10_000);
}

/// Each server merges one stray event with a head of its own, so most merges start from the last.
#[test]
fn merges_that_differ_little_from_the_last() {
    seeds(21).for_each(|seed| {
        let pdus = match seed % 3 {
            0 => partition::room(seed, 40, 60),
            1 => hostile::long_room(seed, hostile::version_of(seed), 6).pdus,
            _ => {
                let recipe = Recipe::new(Shape::Harbor, hostile::version_of(seed), 0.0003, seed);
                generate(&recipe).unwrap().events
            }
        };
        let mut twins = Twins::new(&pdus[0]);
        for (number, pdu) in pdus.iter().enumerate() {
            twins.add(pdu);
            for old in [number.min(5), number / 2] {
                twins.merge(&[old, number].map(Event::from_index), &format!("seed {seed}"));
            }
        }
    });
}

/// Every other state lacks a long auth chain, so the tour gives way to passes.
#[test]
fn very_many_parents_that_take_turns_at_having_a_long_auth_chain() {
    for version in [RoomVersion::V11, RoomVersion::V12] {
        let mut script = Script::new(version);
        let first = script.finish(membership(&script, BOB, BOB, "join"));
        (0..200).for_each(|_| _ = script.join(BOB));
        let last = script.finish(membership(&script, BOB, BOB, "join"));
        let start = script.fixture.pdus.len();
        for number in 0..80 {
            let auth_events = [&first, &last][number % 2].auth_events().to_vec();
            let join = Template { auth_events, ..membership(&script, BOB, BOB, "join") };
            script.insert(signed(&join, version));
        }
        let (pdus, mut twins) = (&script.fixture.pdus, Twins::new(&script.fixture.pdus[0]));
        pdus.iter().for_each(|pdu| twins.add(pdu));
        let merged = twins.merge(&Vec::from_iter((start..pdus.len()).map(Event::from_index)), "");
        let ids = Vec::from_iter(pdus[start..].iter().map(Pdu::id));
        assert_eq!(merged, Reference::of(pdus, Variant::Right).state_after(&ids));
    }
}

/// A result is written as a change to a recent one, which here only a query has made.
#[test]
fn a_result_whose_base_no_event_owns_survives_a_restart() {
    let mut script = Script::new(RoomVersion::V12);
    script.fixture.room.set_algorithm(Algorithm::Dense);
    let fork = script.head;
    let sides = ["left", "right"].map(|side| {
        script.head = fork;
        Vec::from_iter((0..20).map(|number| script.join(&format!("@{side}{number}:b.test"))))
    });
    let asked = script.fixture.room.state_after(&[sides[0][18], sides[1][19]]).unwrap();
    let merge = script.add(script.message(&[sides[0][19], sides[1][19]]));
    let state = script.fixture.room.state_before(&merge).unwrap();
    assert_eq!(script.fixture.room.history().derivation(state).0, asked);
    // So many that summaries cover the merge.
    (0..200).for_each(|number| _ = script.join(&format!("@later{number}:b.test")));

    let mut restored = Room::restore(script.fixture.room.log().clone()).unwrap();
    assert_agrees(&mut restored, &script.fixture.pdus, "restored");
}

#[test]
fn a_large_conflict_is_merged_densely_and_recalls_no_parent() {
    let mut script = Script::new(RoomVersion::V12);
    let joins = Vec::from_iter((0..20_000).map(|user| script.join(&format!("@{user}:b.test"))));
    let fork = [script.join(BOB), script.add(script.message(&joins[19_999..]))];
    script.add(script.message(&fork));
    assert_eq!(script.fixture.room.history().dense_merges(), 0);

    let (room, parents) = (&mut script.fixture.room, [script.head, joins[10_000]]);
    let state = room.state_after(&parents).unwrap();
    assert_eq!(room.entries(state), 20_005);
    let history = room.history();
    assert_eq!(history.dense_merges(), 1);
    assert!(!history.is_live(history.after(history.find(&parents[1]).unwrap())));
}

/// The parents differ in a few entries, but the conflicted subgraph is sought along the chain.
#[test]
fn a_small_conflict_that_takes_many_reads_is_merged_densely() {
    let events = generate(&Recipe::new(Shape::InviteChain, RoomVersion::V12, 0.05, 1)).unwrap();
    let [mut cheapest, mut generic] =
        [Algorithm::Cheapest, Algorithm::Generic].map(|it| room_with(it, &events.events));
    assert!(cheapest.history().dense_merges() > 0);
    for id in events.events.iter().map(Pdu::id) {
        assert_eq!(resolved(&mut cheapest, &id), resolved(&mut generic, &id));
    }
}

#[test]
fn a_small_room_builds_no_columns() {
    let mut script = Script::new(RoomVersion::V12);
    let joins: Vec<EventId> = (0..100).map(|it| script.join(&format!("@{it}:b.test"))).collect();
    script.add(script.message(&[joins[0], joins[99]]));
    assert_eq!(room_of(&script.fixture.pdus).history().dense_merges(), 0);
}
