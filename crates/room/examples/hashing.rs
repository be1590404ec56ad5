//! Hashing the state at every event, against hashing only the one that is asked for.
//!
//!     cargo run --release -p roomstate-room --example hashing -- EVENTS every|on-demand
//!
//! The events are of room version 12, ancestors first. Parsing is not timed, and nothing is stored.

use std::error::Error;
use std::io::{self, BufRead, BufReader};
use std::time::{Duration, Instant};

use roomstate_event::{Pdu, RoomVersion};
use roomstate_resolve::{Event, History};
use roomstate_room::{Log, Room};

struct Nowhere;

impl Log for Nowhere {
    fn append(&mut self, _: &[u8]) -> io::Result<u64> {
        Ok(0)
    }

    fn read(&mut self, _: u64, _: &mut Vec<u8>) -> io::Result<()> {
        Err(io::ErrorKind::NotFound.into())
    }

    fn remove(&mut self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn scan(&mut self, _: &mut dyn FnMut(u64, &[u8]) -> io::Result<()>) -> io::Result<()> {
        Ok(())
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [file, mode] = &arguments[..] else { return Err("usage: hashing EVENTS MODE".into()) };
    let lines = BufReader::new(std::fs::File::open(file)?).lines();
    let mut events = lines.map(|it| Pdu::parse(it.unwrap().as_bytes(), RoomVersion::V12).unwrap());
    let create = events.next().ok_or("no events")?;
    let (mut history, mut room) = (History::new(&create), Room::create(create.clone(), Nowhere)?);
    let mut busy = Duration::ZERO;
    for event in [create].into_iter().chain(events) {
        let start = Instant::now();
        if mode == "every" {
            room.insert(&event)?;
        } else {
            let edges = history.find_edges(&event).map_err(|_| "out of order")?;
            history.add(&event, &edges)?;
        }
        busy += start.elapsed();
    }
    let start = Instant::now();
    let hash = if mode == "every" {
        room.state_hash(room.state_before(&room.id_at(room.len() - 1))?)
    } else {
        let state = history.snapshot(history.before(Event::from_index(history.len() - 1)));
        history.state_hash(state)
    };
    println!("{busy:.1?} for the events, {:.1?} for the last state: {hash}", start.elapsed());
    let status = std::fs::read_to_string("/proc/self/status")?;
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default());
    Ok(())
}
