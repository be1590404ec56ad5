//! What one merge costs, here and in other resolvers.
//!
//! Our time is that of inserting a message with both parents: the auth difference, the
//! resolution, both tries' new hashes, the seal and the log record.

use std::collections::HashSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use roomstate_event::{EventId, Pdu};
use roomstate_room::Algorithm;
use roomstate_store::FileLog;
use roomstate_testkit::generate::{Recipe, Shape, generate};

use super::harbor::Harbor;
use super::report::{Report, Target, quantile};
use super::rooms::{begin, fill, hash_is_right, resolved, state_events};
use super::stage::Stage;
use crate::peers::Merge;

const SMALL_FORKS: usize = 2000;
const COLD_MERGES: usize = 5;
const REPEATED_MERGES: usize = 100;

/// Times the three merges of the speed table.
pub fn run(harbor: &Harbor, python: Option<&Path>, report: &mut Report) -> Result<()> {
    let (events, manifest) = (harbor.events()?, &harbor.manifest);
    let partition =
        manifest.partition.as_ref().context("this suite needs a room with a partition")?;
    let common = &events[partition.common.clone()];
    let mut large = stage_of(common)?;
    let sixtieth = manifest.state_events as f64 / 2e6 / 60.0;
    let small =
        generate(&Recipe::new(Shape::Harbor, manifest.room_version, sixtieth, manifest.seed))?;
    small_forks((&mut large, common), &mut stage_of(&small.events)?, python, report)?;

    let events = &events[..partition.heal.start];
    fill(&mut large.room, &events[partition.common.end..])?;
    let sides = partition.sides.each_ref().map(|side| large.speak(&side.heads));
    let [left, right] = sides;
    heal((&mut large, events), [left?.0, right?.0], python, report)
}

fn small_forks(
    (large, events): (&mut Stage<FileLog>, &[Pdu]),
    small: &mut Stage<FileLog>,
    python: Option<&Path>,
    report: &mut Report,
) -> Result<()> {
    let (mut times, mut last) = ([Vec::new(), Vec::new()], None);
    let mut heads = [large.room.heads(), small.room.heads()];
    // The rooms take turns, so that a busy machine slows both alike.
    for _ in 0..SMALL_FORKS / 100 {
        for (at, stage) in [&mut *large, &mut *small].into_iter().enumerate().rev() {
            for _ in 0..100 {
                let fork = [stage.join(&heads[at])?, stage.join(&heads[at])?];
                let (merge, time) = stage.speak(&fork)?;
                times[at].push(time);
                (heads[at], last) = (vec![merge], Some((fork, merge)));
            }
        }
    }
    let (fork, merge) = last.context("no fork was made")?;
    let [ours, in_small] = times.each_ref().map(|times| quantile(times, 0.5));
    report.figure(
        "fork of 2: entries in the state",
        resolved(&mut large.room, &merge)?.entries as f64,
        "",
    );
    report.time("fork of 2: ours, median", ours);
    report.time("fork of 2: ours, p99", quantile(&times[0], 0.99));
    report.time("fork of 2: ours in a room a sixtieth the size, median", in_small);
    report.ratio(
        "fork of 2: the large room against the small",
        [ours, in_small],
        Target::AtMost(2.0),
    );
    let (_, synapse) = ask_peers((large, events), "fork of 2", fork, merge, python, report)?;
    if let Some(synapse) = synapse {
        report.ratio("fork of 2: Synapse against ours", [synapse, ours], Target::AtLeast(10_000.0));
    }
    Ok(())
}

fn heal(
    (stage, events): (&mut Stage<FileLog>, &[Pdu]),
    sides: [EventId; 2],
    python: Option<&Path>,
    report: &mut Report,
) -> Result<()> {
    let conflicts_before = stage.room.conflicts_met();
    let (merge, first) = stage.speak(&sides)?;
    report.figure(
        "heal: full conflicted set",
        (stage.room.conflicts_met() - conflicts_before) as f64,
        "events",
    );
    let mut cold = vec![first];
    for _ in 1..COLD_MERGES {
        // This forgets all earlier merges.
        stage.room.set_algorithm(Algorithm::Cheapest);
        cold.push(stage.speak(&sides)?.1);
    }
    let cold = quantile(&cold, 0.5);
    report.time("heal: ours, cold, the first time", first);
    report.time("heal: ours, cold, median", cold);

    let (mut again, mut ahead, mut last) = (Vec::new(), sides, merge);
    for round in 0..REPEATED_MERGES {
        ahead[round % 2] = stage.join(&[ahead[round % 2]])?;
        let time;
        (last, time) = stage.speak(&ahead)?;
        again.push(time);
    }
    report.time("heal: again with one more event, median", quantile(&again, 0.5));
    report.time("heal: again with one more event, worst", quantile(&again, 1.0));
    report.ratio("heal: cold against again", [cold, quantile(&again, 0.5)], Target::AtLeast(50.0));
    stage.room.set_algorithm(Algorithm::Generic);
    let afresh = stage.speak(&ahead)?.0;
    let hashes = [resolved(&mut stage.room, &last)?, resolved(&mut stage.room, &afresh)?]
        .map(|r| r.state_hash);
    report.check("heal: the repeated merge has the state of a cold one", hashes[0] == hashes[1]);

    let (ruma, synapse) = ask_peers((stage, events), "heal", sides, merge, python, report)?;
    report.ratio("heal: ruma against ours, cold", [ruma, cold], Target::AtLeast(10.0));
    if let Some(synapse) = synapse {
        report.ratio("heal: Synapse against ours, cold", [synapse, cold], Target::AtLeast(30.0));
    }
    Ok(())
}

fn stage_of(events: &[Pdu]) -> Result<Stage<FileLog>> {
    let mut room = begin(events)?;
    fill(&mut room, events)?;
    Ok(Stage::new(room, events[0].clone()))
}

/// Has ruma, and Synapse if it is there, resolve the parents of `merge`. Returns their times.
fn ask_peers(
    (stage, events): (&mut Stage<FileLog>, &[Pdu]),
    name: &str,
    parents: [EventId; 2],
    merge: EventId,
    python: Option<&Path>,
    report: &mut Report,
) -> Result<(Duration, Option<Duration>)> {
    let room = &mut stage.room;
    report.check(
        &format!("{name}: the state hash is that of the entries"),
        hash_is_right(room, &merge)?,
    );
    let mut state_after =
        |parents: &[EventId]| room.state_after(parents).map(|state| state_events(room, state));
    let states = [state_after(&parents[..1])?, state_after(&parents[1..])?];
    let ours = room.state_before(&merge)?;
    let ours = HashSet::from_iter(state_events(room, ours));

    let merge = Merge::new(events.iter().chain(&stage.added), &states);
    let ruma = merge.ruma()?;
    let synapse = python.map(|python| merge.synapse(python)).transpose()?;
    for (peer, answer) in [("ruma", Some(&ruma)), ("Synapse", synapse.as_ref())] {
        if let Some(answer) = answer {
            report.time(
                &format!("{name}: {peer}, without auth difference or hashes"),
                answer.elapsed,
            );
            report.check(&format!("{name}: {peer} gives the same state"), answer.state == ours);
        }
    }
    Ok((ruma.elapsed, synapse.map(|answer| answer.elapsed)))
}
