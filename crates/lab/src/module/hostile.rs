//! Hostile rooms in a Synapse whose every answer is worked out by both resolvers.
//!
//! The first few rooms also go to a Synapse without the module, and to Synapses whose module is set
//! or broken in other ways. All of those must come to the same verdicts and states.

use std::collections::BTreeMap;
use std::io::{Seek, Write};

use anyhow::{Result, ensure};
use rayon::prelude::*;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Bench, Report, output_of};
use crate::judge::Case;

/// As `tools/synapse/feeds.py` names them.
const FEEDS: [&str; 6] = ["history", "live", "gaps", "partial", "censored", "purged"];
/// One room in so many is fed to the other Synapses too, and at least two turns of the feeds.
const TWIN_SHARE: usize = 20;
/// More than one fallback in so many answers is not rare.
const RARE: u64 = 10;

/// What `module_judge.py` says of one room.
#[derive(Deserialize)]
struct Outcome {
    digest: String,
    events: u64,
    counts: BTreeMap<String, u64>,
    reproduced: u64,
}

pub(super) fn run(bench: &Bench, report: &mut Report) -> Result<()> {
    let rooms =
        (0..bench.args.rooms).into_par_iter().map(|n| room(bench.args.seed.wrapping_add(n)));
    let rooms = rooms.collect::<Result<Vec<_>>>()?;
    let checked = json!({"mode": "on", "cross_check": 1});
    let shares = rooms.chunks(rooms.len().div_ceil(bench.args.jobs as usize));
    let runs = shares.map(|share| (share, checked.clone(), ""));
    let outcomes: Vec<_> = feed_all(bench, runs.collect())?.into_iter().flatten().collect();

    let [answers, fallbacks, disagreements] =
        ["checked", "fallbacks", "disagreements"].map(|name| total(&outcomes, name));
    report.note("rooms", rooms.len());
    report.note("events", outcomes.iter().map(|it| it.events).sum::<u64>());
    report.note("resolutions", total(&outcomes, "checked resolve"));
    report.note("disagreements", disagreements);
    report.note("fallbacks", fallbacks);
    let names = outcomes.iter().flat_map(|it| it.counts.keys());
    let names = names.filter(|name| !name.starts_with("answers"));
    let counts: BTreeMap<_, _> = names.map(|name| (name, total(&outcomes, name))).collect();
    report.note("counts", json!(counts));
    for (room, _) in
        rooms.iter().zip(&outcomes).filter(|it| it.1.counts.contains_key("disagreements"))
    {
        report.broken.push(format!("a disagreement in {}, fed as {}", room["name"], room["feed"]));
    }
    report.require(RARE * fallbacks < answers, "fallbacks are not rare");
    for job in ["resolve_groups", "resolve_maps", "current_state"] {
        report.require(total(&outcomes, &format!("checked {job}")) > 0, &format!("no {job} ran"));
    }
    // A stale copy changes an answer too seldom for the comparison to show that.
    for reason in ["evictions censored", "evictions purge"] {
        report.require(total(&outcomes, reason) > 0, &format!("there are no {reason}"));
    }
    compare_twins(bench, &rooms, report)
}

fn compare_twins(bench: &Bench, rooms: &[Value], report: &mut Report) -> Result<()> {
    let count = (rooms.len() / TWIN_SHARE).max(2 * FEEDS.len());
    let twins = Vec::from_iter(rooms.iter().take(count).cloned());
    let [on, shadow] = ["on", "shadow"].map(|mode| json!({"mode": mode}));
    let runs = [
        (Value::Null, ""),
        (on.clone(), ""),
        (shadow.clone(), ""),
        (shadow, "wrong"),
        (on.clone(), "panicking"),
        (on, "cramped"),
    ];
    let runs = runs.map(|(config, planted)| (&twins[..], config, planted));
    let mut all = Vec::new();
    for some in runs.chunks(bench.args.jobs as usize) {
        all.extend(feed_all(bench, some.into())?);
    }
    for ((_, config, planted), outcomes) in runs.iter().zip(&all) {
        for (at, _) in
            outcomes.iter().enumerate().filter(|(at, it)| it.digest != all[0][*at].digest)
        {
            let (name, feed) = (&twins[at]["name"], &twins[at]["feed"]);
            report.broken.push(format!("{name} ({feed}) ends otherwise with {config} {planted}"));
        }
    }
    let caught = total(&all[3], "disagreements");
    report.note("twin_rooms", count);
    report.note("planted_resolver_caught", caught);
    report.require(caught > 0, "the planted wrong resolver is not caught");
    let reproduced: u64 = all[3].iter().map(|it| it.reproduced).sum();
    report.require(reproduced == caught, "a disagreement has left no usable reproducer");
    report.require(total(&all[4], "fallbacks panic") > 0, "the planted panic is not counted");
    report.require(total(&all[5], "evictions memory") > 0, "nothing is evicted to save memory");
    Ok(())
}

/// Successive seeds take turns at the feeds, in a way that pairs each with every room version.
fn room(seed: u64) -> Result<Value> {
    let feeds = FEEDS.len() as u64;
    let mut room = serde_json::to_value(Case::hostile(seed, 1)?)?;
    room["feed"] = FEEDS[(seed.wrapping_add(seed / feeds) % feeds) as usize].into();
    Ok(room)
}

/// Runs a Synapse for each list of rooms, with the module's settings and what is planted in it.
fn feed_all(bench: &Bench, runs: Vec<(&[Value], Value, &str)>) -> Result<Vec<Vec<Outcome>>> {
    let feed = |number, (rooms, config, planted): (&[Value], Value, &str)| {
        let mut input = tempfile::tempfile()?;
        rooms.iter().try_for_each(|room| writeln!(input, "{room}"))?;
        input.rewind()?;
        let arguments = [format!("hostile{number}"), config.to_string(), planted.into()];
        let mut script = bench.script("module_judge.py", &arguments);
        // Of states that are equal, Synapse prefers the one that comes first in a set.
        script.env("PYTHONHASHSEED", "0").stdin(input);
        let outcomes = output_of(script)?;
        ensure!(outcomes.len() == rooms.len(), "Synapse has skipped rooms");
        Ok(outcomes)
    };
    std::thread::scope(|scope| {
        let start = |(number, run)| scope.spawn(move || feed(number, run));
        let threads = Vec::from_iter(runs.into_iter().enumerate().map(start));
        threads.into_iter().map(|it| it.join().expect("feeding does not panic")).collect()
    })
}

fn total(outcomes: &[Outcome], prefix: &str) -> u64 {
    let counts = outcomes.iter().flat_map(|outcome| &outcome.counts);
    counts.filter(|(name, _)| name.starts_with(prefix)).map(|(_, count)| count).sum()
}
