//! What a witness finds between many bases and the heads is what a plain walk finds for each.

use std::collections::{BTreeSet, HashSet};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use roomstate_certificate::marks::{BaseLevel, Level, MAX_BASES, MAX_MISSING, PageKey, Span};
use roomstate_event::{EventId, RoomVersion, Template};
use roomstate_room::moves::{Descent, Difference, MoveLimits};
use roomstate_room::{Effect, Position, Restrictions, StateId};
use roomstate_testkit::compare::{TestRoom, room_of};
use roomstate_testkit::hostile::signing_key;
use roomstate_testkit::script::{ALICE, BOB, MEMBER, POWER_LEVELS, Script};
use roomstate_testkit::{hostile, moderation, partition, seeds};
use serde_json::json;

type Events = BTreeSet<Position>;

/// How often the random rooms have had each case.
#[derive(Clone, Copy, Debug, Default)]
struct Seen {
    overtaken: usize,
    freed: usize,
    dropped: usize,
    far: usize,
    /// Events that are asked for, although the plain judge has not changed its mind on them.
    needless: usize,
    levels: [usize; 4],
}

#[test]
fn hostile_rooms_agree_with_a_plain_walk() {
    let seen = check_all(200, |seed| room_of(&hostile::room_of(seed).pdus));
    assert!(seen.overtaken > 100 && seen.dropped > 100 && seen.far > 100, "{seen:?}");
}

#[test]
fn partitions_agree_with_a_plain_walk() {
    let seen = check_all(6, |seed| room_of(&partition::room(seed, 40, 30)));
    assert!(seen.far > 0 && seen.levels.iter().all(|&it| it > 0), "{seen:?}");
}

#[test]
fn moderated_rooms_agree_with_a_plain_walk() {
    let seen = check_all(200, moderated_room);
    assert!(seen.overtaken > 1000 && seen.freed > 100, "{seen:?}");
    assert!(seen.levels.iter().all(|&it| it > 1000), "{seen:?}");
}

#[test]
fn a_ban_overtakes_only_what_evades_it_and_lifting_it_frees_nothing() {
    let mut script = Script::new(RoomVersion::V12);
    let join = script.join(BOB);
    let earlier = say(&mut script, join);
    let evading = say(&mut script, earlier);
    let ban = set_bob(&mut script, earlier, "ban");
    let merge = script.add(script.message(&[evading, ban]));
    let found = wanted_by_id(&mut script.fixture.room, merge, evading, MoveLimits::DEFAULT);
    assert_eq!(found, [vec![evading], sorted([ban, merge])]);

    set_bob(&mut script, merge, "leave");
    let back = script.join(BOB);
    let [urgent, others] = wanted_by_id(&mut script.fixture.room, back, merge, MoveLimits::DEFAULT);
    assert_eq!((urgent.len(), others.len()), (0, 2));
}

#[test]
fn a_ban_that_loses_frees_what_it_hid() {
    const MODERATOR: &str = "@moderator:a.test";
    let mut script = Script::new(RoomVersion::V12);
    script.join(MODERATOR);
    script.add(script.state(ALICE, POWER_LEVELS, "", json!({"users": {MODERATOR: 50}})));
    let fork = script.join(BOB);
    let ban = script.add(script.state(MODERATOR, MEMBER, BOB, json!({"membership": "ban"})));
    let evading = say(&mut script, fork);
    let base = script.add(script.message(&[ban, evading]));
    script.head = fork;
    let demotion = script.add(script.state(ALICE, POWER_LEVELS, "", json!({})));
    let merge = script.add(script.message(&[base, demotion]));
    let found = wanted_by_id(&mut script.fixture.room, merge, base, MoveLimits::DEFAULT);
    assert_eq!(found, [vec![], sorted([evading, demotion, merge])]);
}

#[test]
fn the_newest_overtaken_events_are_enough_to_be_safe_and_older_ones_are_not_searched() {
    let mut script = Script::new(RoomVersion::V12);
    let join = script.join(BOB);
    let mut said = vec![join];
    for number in 1..=300 {
        let message = script.message(&said[said.len() - 1..]);
        said.push(script.add(Template { sender: BOB.into(), origin_server_ts: number, ..message }));
    }
    let ban = set_bob(&mut script, join, "ban");
    let merge = script.add(script.message(&[ban, said[300]]));

    let room = &mut script.fixture.room;
    let [urgent, others] = wanted_by_id(room, merge, said[300], MoveLimits::DEFAULT);
    assert_eq!((urgent, others.len()), (sorted(said[45..].iter().copied()), 44 + 2));
    let narrow = MoveLimits { events: 12, ..MoveLimits::DEFAULT };
    assert_eq!(
        wanted_by_id(room, merge, said[300], narrow)[0],
        sorted(said[291..].iter().copied())
    );

    let [heads, base] = [merge, said[300]].map(|it| vec![room.position(&it).unwrap()]);
    let found = difference(room, &heads, &[base], MoveLimits { causes: 0, ..MoveLimits::DEFAULT });
    assert!(found.levels(Span::ALL, &HashSet::new()).0[0].is_far);
}

#[test]
fn a_base_without_its_state_is_unknown() {
    let mut script = Script::new(RoomVersion::V12);
    let [base, heads] = [script.head, script.join(BOB)];
    let room = &mut script.fixture.room;
    let states = [base, heads].map(|it| room.state_after(&[it]).unwrap());
    let [base, heads] = [base, heads].map(|it| vec![room.position(&it).unwrap()]);
    let moved = room.begin_move(&heads, &[base.clone(), base], MoveLimits::DEFAULT);
    let found = room.difference(moved, states[1], &[None, Some(states[0])]);
    let levels = found.levels(Span::ALL, &HashSet::from_iter(heads)).0;
    assert_eq!([levels[0].level, levels[1].level], [Level::Unknown, Level::Whole]);
}

fn say(script: &mut Script, parent: EventId) -> EventId {
    script.add(Template { sender: BOB.into(), ..script.message(&[parent]) })
}

fn set_bob(script: &mut Script, parent: EventId, membership: &str) -> EventId {
    script.head = parent;
    script.add(script.state(ALICE, MEMBER, BOB, json!({"membership": membership})))
}

fn sorted(ids: impl IntoIterator<Item = EventId>) -> Vec<EventId> {
    Vec::from_iter(BTreeSet::from_iter(ids))
}

/// The urgent events, and the others.
fn wanted_by_id(
    room: &mut TestRoom,
    head: EventId,
    base: EventId,
    limits: MoveLimits,
) -> [Vec<EventId>; 2] {
    let [heads, base] = [head, base].map(|it| vec![room.position(&it).unwrap()]);
    let found = difference(room, &heads, &[base], limits);
    [1, 0].map(|urgent| {
        sorted(found.wanted().iter().filter(|it| it.urgent_for == urgent).map(|it| it.key.id))
    })
}

fn moderated_room(seed: u64) -> TestRoom {
    let (mut script, key) = (Script::new(RoomVersion::V12), signing_key("a.test"));
    let users = [ALICE, "@b:a.test", "@c:a.test", "@d:a.test", "@e:a.test"];
    users[1..].iter().for_each(|it| _ = script.join(it));
    moderation::play(&mut script.fixture.room, &users.map(|it| (it, &key)), &json!({}), (seed, 80));
    script.fixture.room
}

fn state_after(room: &mut TestRoom, events: &[Position]) -> StateId {
    room.state_after(&Vec::from_iter(events.iter().map(|&it| room.id_at(it)))).unwrap()
}

fn difference(
    room: &mut TestRoom,
    heads: &[Position],
    bases: &[Vec<Position>],
    limits: MoveLimits,
) -> Difference {
    let (moved, state) = (room.begin_move(heads, bases, limits), state_after(room, heads));
    let of_base = |(index, base): (usize, &Vec<_>)| {
        moved.needs_state_of(index).then(|| state_after(room, base))
    };
    let base_states = Vec::from_iter(bases.iter().enumerate().map(of_base));
    room.difference(moved, state, &base_states)
}

fn past(room: &TestRoom, tips: &[Position]) -> Events {
    let (mut found, mut open) = (Events::new(), tips.to_vec());
    while let Some(event) = open.pop() {
        if found.insert(event) {
            open.extend(room.prev_events_at(event));
        }
    }
    found
}

/// Each accepted event with each entry that hides it.
fn hidden(room: &mut TestRoom, tips: &[Position], pasts: &[Events]) -> BTreeSet<[Position; 2]> {
    let accepted = Vec::from_iter(room.all_positions().filter(|&it| room.verdict_at(it).is_ok()));
    let state = state_after(room, tips);
    let found = accepted.iter().zip(room.forbidding(state, &Restrictions::default(), &accepted));
    let pairs = found.flat_map(|(&event, all)| all.into_iter().map(move |it| [event, it]));
    pairs.filter(|[event, entry]| !pasts[entry.index()].contains(event)).collect()
}

fn check_all(count: u64, make: impl Fn(u64) -> TestRoom + Sync) -> Seen {
    let all = std::sync::Mutex::new(Seen::default());
    seeds(count).for_each(|seed| {
        let (mut room, mut random) = (make(seed), ChaCha8Rng::seed_from_u64(seed));
        let pasts = Vec::from_iter(room.all_positions().map(|it| past(&room, &[it])));
        let mut seen = Seen::default();
        (0..6).for_each(|_| check_move(&mut room, &pasts, &mut random, seed, &mut seen));
        let mut all = all.lock().unwrap();
        *all = Seen {
            overtaken: all.overtaken + seen.overtaken,
            freed: all.freed + seen.freed,
            dropped: all.dropped + seen.dropped,
            far: all.far + seen.far,
            needless: all.needless + seen.needless,
            levels: std::array::from_fn(|it| all.levels[it] + seen.levels[it]),
        };
    });
    all.into_inner().unwrap()
}

fn check_move(
    room: &mut TestRoom,
    pasts: &[Events],
    random: &mut ChaCha8Rng,
    seed: u64,
    seen: &mut Seen,
) {
    let all = Vec::from_iter(room.all_positions());
    let pick = |among: &[Position], random: &mut ChaCha8Rng| {
        let count = random.random_range(1..=3);
        Vec::from_iter(among.choose_multiple(random, count).copied())
    };
    let heads = pick(&all[all.len() / 2..], random);
    let new = past(room, &heads);
    let below = Vec::from_iter(new.iter().copied());
    let bases = Vec::from_iter((0..[1, 3, MAX_BASES][random.random_range(0..3)]).map(|_| {
        match random.random_range(0..10) {
            0 => Vec::new(),
            1..4 => pick(&all, random),
            _ => pick(&below[below.len() / 2..], random),
        }
    }));
    let is_narrow = random.random_bool(0.2);
    let limits = MoveLimits {
        events: if is_narrow { 20 } else { 1 << 17 },
        urgent: 3,
        ..MoveLimits::DEFAULT
    };
    let found = difference(room, &heads, &bases, limits);
    let key =
        |room: &TestRoom, it| PageKey { timestamp: room.timestamp_at(it), id: room.id_at(it) };

    let mut bound = || random.random_bool(0.25).then(|| key(room, *all.choose(random).unwrap()));
    let span = Span { from: bound(), until: bound() };
    let share = *[0.0, 0.9, 0.98, 1.0].choose(random).unwrap();
    let listed = HashSet::from_iter(all.iter().copied().filter(|_| random.random_bool(share)));
    let (levels, missing) = found.levels(span, &listed);
    let lacking =
        found.wanted().iter().filter(|it| span.contains(it.key) && !listed.contains(&it.event));
    let lacking = Events::from_iter(lacking.map(|it| it.event));
    assert_eq!(missing.len(), lacking.len().min(MAX_MISSING), "seed {seed}");
    assert!(missing.iter().all(|it| lacking.contains(it)), "seed {seed}");

    let hidden_now = hidden(room, &heads, pasts);
    for (index, base) in bases.iter().enumerate() {
        let BaseLevel { level, is_far, .. } = levels[index];
        seen.levels[level as usize] += 1;
        if base.is_empty() {
            assert_eq!(level, Level::Unknown, "seed {seed}");
            continue;
        }
        let old = past(room, base);
        for event in &all {
            let is_in = new.contains(event);
            let descent = found.walk().descent(*event).unwrap_or(found.walk().descent_below(is_in));
            let Descent { is_in: said, new_for } = descent;
            assert_eq!(
                (said, new_for >> index & 1 == 0),
                (is_in, old.contains(event)),
                "seed {seed}"
            );
        }
        let (between, dropped) = (&new ^ &old, &old - &new);
        let keeps = dropped.iter().all(|&it| room.effect_at(it) != Effect::Restricts);
        if is_narrow && level == Level::Unknown {
            assert!(index > 0, "seed {seed}: the first base always gets its turn");
            continue;
        }
        assert!(is_far == (between.len() > limits.events) || is_narrow && is_far, "seed {seed}");
        seen.far += usize::from(is_far);
        if is_far || !keeps {
            assert_eq!(level, if keeps { Level::Safe } else { Level::None }, "seed {seed}");
            continue;
        }

        let wanted = found.wanted().iter().filter(|it| it.whole_for >> index & 1 == 1);
        let whole = Events::from_iter(wanted.clone().map(|it| it.event));
        let urgent = Events::from_iter(
            wanted.filter(|it| it.urgent_for >> index & 1 == 1).map(|it| it.event),
        );
        assert!(whole.is_superset(&between) && urgent.len() <= limits.urgent, "seed {seed}");
        let expected = match () {
            () if span == Span::ALL && urgent.iter().any(|it| !listed.contains(it)) => Level::None,
            () if !whole.is_disjoint(&lacking) => Level::Safe,
            () => Level::Whole,
        };
        assert_eq!(level, expected, "seed {seed}");
        if is_narrow {
            continue;
        }

        let (hidden_before, state) = (hidden(room, base, pasts), state_after(room, &heads));
        let [was, is] =
            [&hidden_before, &hidden_now].map(|all| Events::from_iter(all.iter().map(|it| it[0])));
        let mut has_lost = |entry: Position| {
            let (event_type, state_key) =
                room.key_at(entry).map(|it| (it.0.to_owned(), it.1.to_owned())).unwrap();
            let now = room.get(state, &event_type, &state_key).and_then(|it| room.position(&it));
            now.is_none_or(|now| room.line(now).all(|it| it != entry))
        };
        let lost = hidden_before.iter().filter(|it| !is.contains(&it[0]) && has_lost(it[1]));
        let (overtaken, freed) = (&is - &was, Events::from_iter(lost.map(|it| it[0])));
        assert!(whole.is_superset(&overtaken), "seed {seed}: {:?}", &overtaken - &whole);
        assert!(whole.is_superset(&freed), "seed {seed}: {:?}", &freed - &whole);
        let oldest =
            urgent.iter().map(|&it| key(room, it)).min().filter(|_| urgent.len() == limits.urgent);
        for event in overtaken.union(&dropped) {
            assert!(urgent.contains(event) || Some(key(room, *event)) < oldest, "seed {seed}");
        }
        let others = &(&(&whole - &between) - &overtaken) - &freed;
        if state_after(room, base) == state
            && between.iter().all(|&it| room.effect_at(it) != Effect::Restricts)
        {
            assert_eq!(others, Events::new(), "seed {seed}");
        }
        seen.overtaken += overtaken.len();
        seen.freed += freed.len();
        seen.dropped += dropped.len();
        seen.needless += others.len();
    }
}
