//! Any content in an event of a hostile room, as the rules read it.

#![no_main]

use roomstate_event::Template;
use roomstate_room::{MemoryLog, Room};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [room, position, content @ ..] = input else { return };
    let Ok(content) = str::from_utf8(content) else { return };
    let events = &roomstate_fuzz::ROOMS[usize::from(*room) % 3];
    let (earlier, [old, ..]) = events.split_at(usize::from(*position) % events.len()) else {
        return;
    };
    let template = Template {
        room_id: old.room_id().into(),
        sender: old.sender().into(),
        event_type: old.event_type().into(),
        state_key: old.state_key().map(String::from),
        content: content.into(),
        prev_events: old.prev_events().into(),
        auth_events: old.auth_events().into(),
        ..Template::default()
    };
    let Ok(new) = template.build(old.version()) else { return };
    let mut events = earlier.iter().chain([&new]);
    let create = events.next().unwrap().clone();
    if let Ok(mut room) = Room::create(create, MemoryLog::default()) {
        events.for_each(|event| drop(room.insert(event)));
    }
});
