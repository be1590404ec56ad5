//! The index of events by key and by sender, against plain passes over hostile rooms.

use roomstate_room::{Effect, MemoryLog, Position, Room};
use roomstate_testkit::hostile;

fn assert_finds_what_a_pass_finds(room: &Room<MemoryLog>) {
    let all_that = |is_so: &dyn Fn(Position) -> bool| {
        Vec::from_iter(room.all_positions().filter(|&it| is_so(it)))
    };
    let middle = Position::new(room.len() / 3)..Position::new(2 * room.len() / 3);
    for event in room.all_positions() {
        let user = room.sender_at(event);
        let is_message = |it| room.key_at(it).is_none() && room.sender_at(it) == user;
        assert_eq!(room.messages_of(user), all_that(&is_message));
        let Some(key @ (event_type, state_key)) = room.key_at(event) else { continue };
        for among in [Position::FIRST..room.end(), middle.clone()] {
            let expected = all_that(&|it| room.key_at(it) == Some(key) && among.contains(&it));
            assert_eq!(room.positions_of(event_type, state_key, among), expected);
        }
        let restricts = |it| {
            room.key_at(it) == Some(("m.room.member", state_key))
                && room.effect_at(it) == Effect::Restricts
        };
        assert_eq!(room.restrictions_of(state_key), all_that(&restricts));
    }
}

#[test]
fn searches_give_the_same_however_far_the_index_has_got() {
    for seed in 0..60 {
        let events = hostile::room_of(seed).pdus;
        let mut room = Room::create(events[0].clone(), MemoryLog::default()).unwrap();
        for part in events.chunks(events.len().div_ceil(3)) {
            part.iter().for_each(|event| drop(room.insert(event)));
            assert_finds_what_a_pass_finds(&room);
            room.index_subjects();
            assert_finds_what_a_pass_finds(&room);
        }
    }
}
