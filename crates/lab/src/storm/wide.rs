//! The schedule of a wide storm: many servers in a small room, who all name the same witnesses.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::harborline::Hardship;
use super::schedule::{Remark, Schedule, Wide};

/// The one fault of a wide storm is the death of its lead.
pub const WITHOUT: [Hardship; 4] =
    [Hardship::Liars, Hardship::Faults, Hardship::Cut, Hardship::SlowDisks];
pub const SECONDS: u64 = 100;
pub const ROOM_SCALE: f64 = 0.01;
pub const SPAMMERS: u16 = 10;

/// These four are percentages of the duration.
const HEAL: u64 = 15;
const LAST_ARRIVAL: u64 = 20;
const CALM: u64 = 35;
const DEATH: u64 = 60;
const MESSAGES_PER_SECOND: u64 = 2;
/// The type of a message is this and its place in [`Wide::talk`].
const TALK: &str = "org.example.talk.";

/// Moves the arrivals and the heal to the storm's beginning, and lets the members talk afterwards.
pub fn widen(schedule: &mut Schedule, cpu_percent: u16, seed: u64) {
    let (duration_ms, newcomers) = (schedule.duration_ms, schedule.arrivals.len() as u64);
    let at = |percent| duration_ms * percent / 100;
    schedule.heal_ms = schedule.heal_ms.map(|_| at(HEAL));
    for (arrival, number) in schedule.arrivals.iter_mut().zip(0..) {
        arrival.at_ms = at(LAST_ARRIVAL) * number / newcomers;
    }
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let times = (at(CALM)..duration_ms).step_by((1000 / MESSAGES_PER_SECOND) as usize);
    let remark =
        |at_ms| Some(Remark { at_ms, server: schedule.arrivals.choose(&mut random)?.server });
    let talk = times.filter_map(remark).collect();
    let witnesses = schedule.arrivals.first().map(|it| it.witnesses.clone()).unwrap_or_default();
    schedule.wide =
        Some(Wide { witnesses, cpu_percent, calm_ms: at(CALM), death_ms: at(DEATH), talk });
}

pub fn type_of_remark(number: usize) -> String {
    format!("{TALK}{number}")
}

/// Notes when a remark was first seen, if the event is one.
pub fn note_remark(times_ms: &mut [Option<u32>], event_type: &str, seen_ms: Option<u32>) {
    let number = event_type.strip_prefix(TALK).and_then(|it| it.parse::<usize>().ok());
    if let Some(time) = number.and_then(|it| times_ms.get_mut(it)) {
        *time = time.or(seen_ms);
    }
}
