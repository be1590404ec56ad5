//! A room's log, with records changed behind their checksums. It is refused, or gives a room.

#![no_main]

use roomstate_event::codec::Reader;
use roomstate_room::{Log, MemoryLog, Room};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut input, mut log) = (Reader::new(input), MemoryLog::default());
    while let Ok(record) = input.bytes() {
        // Saved states and tops are cut short. A room stops on purpose if it finds that events
        // do not fit a top which does fit their roots.
        let is_checkpoint = matches!(record, [6 | 7, _, _, _, ..]);
        log.append(if is_checkpoint { &record[..4] } else { record }).unwrap();
    }
    let Ok(mut room) = Room::restore(log) else { return };
    for position in room.all_positions() {
        let _ = (room.event_at(position), room.answer(&room.id_at(position)));
    }
    if let Ok(state) = room.state_after(&room.heads()) {
        room.state_hash(state);
        room.state(state);
    }
});
