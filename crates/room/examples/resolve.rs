//! Resolves a room, as a homeserver would with events that arrive in any order.
//!
//!     cargo run -p roomstate-room --example resolve

use roomstate_event::{Keys, Pdu, RoomVersion};
use roomstate_room::{Answer, MemoryLog, Room};

const EVENTS: &str = include_str!("events.jsonl");
const KEYS: &[u8] = include_bytes!("keys.json");

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let keys = Keys::from_json(KEYS)?;
    let mut events = Vec::new();
    for line in EVENTS.lines() {
        let event = Pdu::parse(line.as_bytes(), RoomVersion::V12)?;
        // A room takes signatures on trust, so they are checked first.
        event.verify(&keys)?;
        events.push(event);
    }

    // `roomstate-store` has a log that is durable.
    let mut room = Room::create(events[0].clone(), MemoryLog::default())?;
    // Newest first: each event waits, until the last one to come lets them all resolve.
    for event in events[1..].iter().rev() {
        println!("{} {:?}", event.id(), room.insert(event)?);
    }

    let last = events[events.len() - 1].id();
    if let Answer::Resolved(resolved) = room.answer(&last)? {
        match resolved.verdict {
            Ok(()) => println!("\n{last} is accepted"),
            Err(rule) => println!("\n{last} is rejected: {rule}"),
        }
    }
    let current = room.state_after(&room.heads())?;
    println!("\nthe current state is {}:", room.state_hash(current));
    for (event_type, state_key, id) in room.state(current) {
        println!("  {id} {event_type} {state_key:?}");
    }
    Ok(())
}
