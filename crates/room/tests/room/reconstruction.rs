//! A room with gaps, on true stored states, against the whole room.

use std::collections::BTreeSet;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use roomstate_event::{EventId, Pdu};
use roomstate_room::assumed::Place;
use roomstate_room::reconstruction::{Reconstruction, Stored, StoredState};
use roomstate_room::{Answer, Footing, MemoryLog, Room, RoomView};
use roomstate_testkit::hostile;

fn room_of(create: &Pdu, events: &[Pdu]) -> Room<MemoryLog> {
    let mut room = Room::create(create.clone(), MemoryLog::default()).unwrap();
    events.iter().for_each(|event| _ = room.insert(event).unwrap());
    room
}

/// The events without some that nothing cites for authority and no state has, shuffled.
fn with_gaps(events: &[Pdu], random: &mut ChaCha8Rng) -> Vec<Pdu> {
    let cited = BTreeSet::from_iter(events.iter().flat_map(Pdu::auth_events));
    let may_go = |it: &Pdu| it.state_key().is_none() && !cited.contains(&it.id());
    let mut kept = events.to_vec();
    kept.retain(|event| !may_go(event) || random.random_bool(0.5));
    kept.shuffle(random);
    kept
}

/// The true state after each of these events, changed by `corrupt`.
fn stored(
    whole: &mut Room<MemoryLog>,
    events: &[Pdu],
    corrupt: impl Fn(EventId, &mut Vec<EventId>),
) -> Stored {
    let mut stored = Stored::default();
    for id in events.iter().map(Pdu::id) {
        let mut state = whole.state_after(&[id]).map(|state| whole.state_ids(state)).unwrap();
        corrupt(id, &mut state);
        let entries = state.into_iter().map(|id| stored.groups.number(id, None)).collect();
        stored.states.insert(id, StoredState::After(stored.groups.add_list(entries)));
        let replaced = whole.replaced_at(whole.position(&id).unwrap());
        stored.replaced.extend(replaced.map(|it| (id, whole.id_at(it))));
    }
    stored
}

#[test]
fn true_stored_states_give_the_true_answers_at_every_event_that_has_a_state() {
    let (mut assumed, mut gaps, mut outliers) = (0, 0, 0);
    for seed in 0..200 {
        let (events, random) = (hostile::room_of(seed).pdus, &mut ChaCha8Rng::seed_from_u64(seed));
        let (mut whole, kept) = (room_of(&events[0], &events), with_gaps(&events, random));
        // As for a homeserver's outliers, the states at some events are not stored.
        let with_state = &kept[..kept.len() * if seed % 2 == 0 { 4 } else { 3 } / 4];
        let stored = stored(&mut whole, with_state, |_, _| ());
        let mut room = Reconstruction::new(room_of(&events[0], &kept), stored, []).unwrap();
        if seed % 4 < 2 {
            room.hash_all();
        }
        for id in with_state.iter().map(Pdu::id) {
            assert!(room.with_state(&id).is_ok(), "seed {seed}: {id} has no state");
        }
        for id in kept.iter().map(Pdu::id) {
            let Some(found) = room.answer(&id, false) else { continue };
            let Answer::Resolved(real) = whole.answer(&id).unwrap() else { panic!("{id} waits") };
            // An outlier that only the state before it rejects passes, and so may what cites it.
            if seed % 2 == 0 {
                let expected = (Place::Before(id, real.verdict), real.state_hash, real.entries);
                assert_eq!((found.place, found.state_hash, found.entries), expected, "seed {seed}");
            }
            assert!(!found.rests_on.is_empty() && room.room().position(&id).is_none());
            assumed += 1;
        }
        assert!(seed % 2 == 1 || room.discrepancies().unwrap().is_empty(), "seed {seed}");
        gaps += room.on_footing(Footing::AfterGap).count();
        outliers += room.on_footing(Footing::Outlier).count();
    }
    assert!(assumed > 2000 && gaps > 200 && outliers > 20, "{assumed} {gaps} {outliers}");
}

#[test]
fn exactly_the_events_with_a_corrupted_stored_state_are_found() {
    for seed in 0..200 {
        let (events, random) = (hostile::room_of(seed).pdus, &mut ChaCha8Rng::seed_from_u64(seed));
        let (mut whole, kept) = (room_of(&events[0], &events), with_gaps(&events, random));
        let is_here = |id: &EventId| kept.iter().any(|it| it.id() == *id);
        // Right after a gap the stored state is believed, so damage there cannot be seen.
        let victims = kept.iter().filter(|it| it.prev_events().iter().all(is_here));
        let victims =
            victims.filter(|it| whole.verdict_at(whole.position(&it.id()).unwrap()).is_ok());
        let victims = BTreeSet::from_iter(victims.map(Pdu::id).take(6));
        let stored = stored(&mut whole, &kept, |id, state| match id.as_bytes()[0] % 3 {
            _ if !victims.contains(&id) => {}
            0 => _ = state.pop(),
            1 => state.push(EventId::from_bytes([7; 32])),
            _ => state[0] = EventId::from_bytes([8; 32]),
        });
        let mut room = Reconstruction::new(room_of(&events[0], &kept), stored, []).unwrap();
        let found = room.discrepancies().unwrap();
        assert!(found.iter().all(|it| !it.entries.is_empty()), "seed {seed}");
        let found = found.iter().flat_map(|it| &it.events).map(|&event| room.id_of(event));
        assert_eq!(BTreeSet::from_iter(found), victims, "seed {seed}");
    }
}

#[test]
fn random_stored_states_give_answers_that_do_not_depend_on_the_order_of_the_events() {
    for seed in 0..100 {
        let (events, random) = (hostile::room_of(seed).pdus, &mut ChaCha8Rng::seed_from_u64(seed));
        // Any event may be missing, and a state may name messages, rivals and its own descendants.
        let mut kept = events.clone();
        kept.retain(|_| random.random_bool(0.95));
        let any_events =
            |_| Vec::from_iter(events.iter().filter(|_| random.random_bool(0.3)).map(Pdu::id));
        let states = Vec::from_iter(events.iter().map(any_events));
        let answers = |kept: &[Pdu]| {
            let mut stored = Stored::default();
            for (event, state) in events.iter().zip(&states) {
                let entries = state.iter().map(|&id| stored.groups.number(id, None)).collect();
                let kind = if seed % 4 == 0 { StoredState::Before } else { StoredState::After };
                stored.states.insert(event.id(), kind(stored.groups.add_list(entries)));
            }
            let mut room = Reconstruction::new(room_of(&events[0], kept), stored, []).unwrap();
            room.hash_all();
            room.discrepancies().unwrap();
            let answers = Vec::from_iter(events.iter().map(|it| room.answer(&it.id(), true)));
            (answers, room.current(true).unwrap())
        };
        let in_order = answers(&kept);
        kept.shuffle(random);
        assert_eq!(in_order, answers(&kept), "seed {seed}");
    }
}
