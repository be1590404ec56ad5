//! Whether any shape of history costs far more than its events and conflicts explain.

use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use roomstate_event::{Pdu, RoomVersion};
use roomstate_room::Algorithm;
use roomstate_testkit::generate::{Recipe, Shape, generate};

use super::report::{Report, Target, timed};
use super::rooms::{begin, fill, seals};

/// Inserts a room of each shape, under both versions of state resolution.
pub fn run(scale: f64, seed: u64, report: &mut Report) -> Result<()> {
    for version in [RoomVersion::V11, RoomVersion::V12] {
        let mut ordinary = None;
        for &shape in Shape::value_variants().iter().filter(|&&shape| shape != Shape::Harbor) {
            let name = format!("{shape:?}, version {version}");
            let events = generate(&Recipe::new(shape, version, scale, seed))?.events;
            let cost = cost_for_each(&name, &events, report)?;
            match ordinary {
                None => ordinary = Some(cost),
                Some(ordinary) => report.ratio(
                    &format!("{name}: against the ordinary room"),
                    [cost, ordinary],
                    Target::AtMost(4.0),
                ),
            }
        }
    }
    Ok(())
}

/// The time to insert `events`, over their number plus the sizes of their conflicts.
fn cost_for_each(name: &str, events: &[Pdu], report: &mut Report) -> Result<Duration> {
    let (mut room, mut time) = (begin(events)?, Duration::ZERO);
    timed(&mut time, || fill(&mut room, events))?;
    let conflicts = room.conflicts_met();
    let cost = time.div_f64(events.len() as f64 + conflicts as f64);
    report.time(&format!("{name}: {} events, {conflicts} conflicts", events.len()), time);

    let mut afresh = begin(events)?;
    afresh.set_algorithm(Algorithm::Generic);
    fill(&mut afresh, events)?;
    let ids = || events.iter().map(Pdu::id);
    report.check(
        &format!("{name}: the same seals without reuse"),
        seals(&mut room, ids())? == seals(&mut afresh, ids())?,
    );
    Ok(cost)
}
