//! A room's log, with records changed behind their checksums. It is refused, or gives a room.

#![no_main]

use roomstate_event::codec::Reader;
use roomstate_room::{FalseTop, Log, MemoryLog, Room};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut input, mut log) = (Reader::new(input), MemoryLog::default());
    while let Ok(record) = input.bytes() {
        log.append(record).unwrap();
    }
    let _ = FalseTop::catch(|| query(log));
});

fn query(log: MemoryLog) {
    let Ok(mut room) = Room::restore(log) else { return };
    for position in room.all_positions() {
        let _ = (room.event_at(position), room.answer(&room.id_at(position)));
    }
    if let Ok(state) = room.state_after(&room.heads()) {
        room.state_hash(state);
        room.state(state);
    }
}
