//! Repairs are sent, in many hostile rooms.

use std::collections::BTreeSet;

use roomstate_event::{EventId, Pdu, Template};
use roomstate_explain::{Repair, Reset};
use roomstate_room::{MemoryLog, Room};
use roomstate_testkit::fixture::Fixture;
use roomstate_testkit::hostile;

use crate::resets::all_resets;

const MOST_PARENTS: usize = 20;

fn room_of(events: &[Pdu]) -> Room<MemoryLog> {
    Fixture::of(events.to_vec(), Default::default()).room
}

fn send(room: &mut Room<MemoryLog>, repair: &Repair) -> EventId {
    let mut template = Template {
        room_id: room.room_id().to_string(),
        sender: repair.sender.clone().unwrap(),
        event_type: repair.event_type.clone(),
        state_key: Some(repair.state_key.clone()),
        content: repair.content.to_string(),
        prev_events: room.heads(),
        ..Template::default()
    };
    let (state, version) = (room.state_after(&template.prev_events).unwrap(), room.version());
    template.auth_events = room.auth_events_for(state, &template.build(version).unwrap());
    let event = template.build(version).unwrap();
    room.insert(&event).unwrap();
    event.id()
}

#[test]
fn each_entry_has_one_repair_which_is_accepted_and_ends_its_reset() {
    let mut sent = 0;
    for seed in 0..300 {
        let events = hostile::room_of(seed).pdus;
        let (mut room, mut entries) = (room_of(&events), BTreeSet::new());
        let can_merge = room.heads().len() <= MOST_PARENTS;
        for reset in all_resets(&mut room).into_iter().filter(|it| !it.repairs.is_empty()) {
            let Reset { event_type, state_key, repairs, lost, .. } = &reset;
            assert!(entries.insert((event_type.clone(), state_key.clone())), "seed {seed}");
            if !can_merge || repairs[0].sender.is_none() {
                assert!(!can_merge || repairs.len() == 1, "seed {seed}: {reset:?}");
                continue;
            }
            let mut room = room_of(&events);
            for repair in repairs {
                let id = send(&mut room, repair);
                let verdict = room.verdict_at(room.position(&id).unwrap());
                assert_eq!(verdict, Ok(()), "seed {seed}: {reset:?}");
            }
            for left in all_resets(&mut room) {
                assert!(left.lost != *lost || !left.in_effect, "seed {seed}: {left:?}");
                let is_same_entry = (&left.event_type, &left.state_key) == (event_type, state_key);
                assert!(!is_same_entry || left.repairs.is_empty(), "seed {seed}: {left:?}");
            }
            sent += 1;
        }
    }
    assert!(sent > 100, "only {sent} repairs");
}

#[test]
fn the_order_of_arrival_changes_no_reset_and_no_repair() {
    for seed in 0..400 {
        let mut events = hostile::room_of(seed).pdus;
        let listed = |room: &mut Room<MemoryLog>| {
            let mut all = all_resets(room);
            all.sort_by_key(|it| (it.lost, it.winner));
            all
        };
        let (expected, mut backwards) = (listed(&mut room_of(&events)), room_of(&events[..1]));
        events[1..].reverse();
        events[1..].iter().for_each(|event| drop(backwards.insert(event)));
        assert_eq!(listed(&mut backwards), expected, "seed {seed}");
    }
}
