//! `roomstate-lab judge`: holds roomstate against a real Synapse, event by event.
//!
//! Both are given [hostile](roomstate_testkit::hostile) rooms and rooms that end in an odd PDU. They must agree
//! on every event's ID, verdict and state, but for the [`Stated`] differences. So that this proves
//! something, every deliberately wrong resolver must fail the same comparison, and every rule must
//! have rejected something. See `docs/developers/synapse.md`.

mod compare;
mod ours;
pub mod recording;
mod stated;
mod synapse;
mod trial;

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use rayon::prelude::*;
use roomstate_rules::Rule;
use roomstate_testkit::reference::Variant;
use serde::Serialize;

pub use compare::{Tally, compare};
pub use ours::Resolver;
pub use stated::Stated;
pub use trial::{Case, Outcome, Ruling, Trial};

/// How many differences are spelt out for people.
const SHOWN: usize = 100;

/// Arguments of `roomstate-lab judge`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// How many hostile rooms. Much under 1,000 may be too few to catch every wrong resolver.
    #[arg(long, default_value_t = 1200)]
    rooms: u64,
    /// The seed of the first hostile room. The others follow it.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Make the hostile rooms this many times as long.
    #[arg(long, default_value_t = 1)]
    stretch: usize,
    #[command(flatten)]
    synapse: synapse::Synapse,
    /// Write the most telling rooms, with Synapse's answers, to this folder.
    #[arg(long)]
    record: Option<PathBuf>,
    /// Print the report as one line of JSON.
    #[arg(long)]
    json: bool,
}

/// Runs the subcommand.
pub fn run(args: Args) -> Result<ExitCode> {
    let hostile = (0..args.rooms)
        .into_par_iter()
        .map(|n| Case::hostile(args.seed.wrapping_add(n), args.stretch));
    let mut cases = hostile.collect::<Result<Vec<_>>>()?;
    cases.extend(args.synapse.odd_rooms()?);
    let trials = args.synapse.hear(cases)?;
    let (hostile, odd) = trials.split_at(args.rooms as usize);

    let report = Report::new(hostile, odd)?;
    match args.json {
        true => println!("{}", serde_json::to_string(&report)?),
        false => print!("{report}"),
    }
    if let Some(folder) = args.record {
        let create = |name| File::create(folder.join(name)).context("cannot write the recording");
        recording::write(create("hostile.jsonl.gz")?, recording::most_telling(hostile)?)?;
        let odd = odd.iter().filter(|trial| is_worth_recording(&trial.case));
        recording::write(create("odd.jsonl.gz")?, odd)?;
    }
    Ok(if report.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Versions 8, 10 and 12 have nearly all that the others have. The rooms under odd levels are
/// large, and from version 10 those levels are simply rejected.
fn is_worth_recording(Case { name, version, .. }: &Case) -> bool {
    let is_rejected = name.starts_with("under the levels") && version.integer_power_levels();
    matches!(version.number(), 8 | 10 | 12) && !is_rejected
}

/// The judge's findings.
#[derive(Debug, Serialize)]
pub struct Report {
    /// roomstate on the hostile rooms.
    pub hostile: Tally,
    /// roomstate on the odd PDUs.
    pub odd: Tally,
    /// Its dense merge on the hostile rooms.
    pub dense: Tally,
    /// Its dense merge on the odd PDUs, among which are unreadable power levels.
    pub dense_odd: Tally,
    /// The plain resolver on the hostile rooms.
    pub reference: Tally,
    /// For each wrong variant of it, the number of rooms in which it was caught.
    pub caught: BTreeMap<String, usize>,
    /// The rules that rejected nothing.
    pub unused_rules: Vec<String>,
}

impl Report {
    /// Tries every resolver on rooms that Synapse has heard.
    pub fn new(hostile_rooms: &[Trial], odd_rooms: &[Trial]) -> Result<Self> {
        let hostile = compare(hostile_rooms, Resolver::Room)?;
        let odd = compare(odd_rooms, Resolver::Room)?;
        let dense = compare(hostile_rooms, Resolver::Dense)?;
        let dense_odd = compare(odd_rooms, Resolver::Dense)?;
        let reference = compare(hostile_rooms, Resolver::Reference(Variant::Right))?;
        let mut caught = BTreeMap::new();
        for variant in Variant::wrong() {
            let tally = compare(hostile_rooms, Resolver::Reference(variant))?;
            caught.insert(format!("{variant:?}"), tally.differences.len());
        }
        let used = &hostile.rules | &odd.rules;
        let unused = Rule::ALL.iter().filter(|rule| !used.contains(rule));
        let unused_rules = unused.map(|rule| format!("{rule:?}")).collect();
        Ok(Self { hostile, odd, dense, dense_odd, reference, caught, unused_rules })
    }

    /// No difference beyond the stated ones, in a comparison that has shown that it bites.
    pub fn passed(&self) -> bool {
        self.tallies().iter().all(|(_, tally)| tally.differences.is_empty())
            && self.caught.values().all(|&rooms| rooms > 0)
            && self.unused_rules.is_empty()
    }

    fn tallies(&self) -> [(&str, &Tally); 5] {
        [
            ("roomstate on hostile rooms", &self.hostile),
            ("roomstate on odd PDUs", &self.odd),
            ("The dense merge on hostile rooms", &self.dense),
            ("The dense merge on odd PDUs", &self.dense_odd),
            ("The plain resolver on hostile rooms", &self.reference),
        ]
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (title, tally) in self.tallies() {
            writeln!(f, "{title}: {} rooms, {} events", tally.rooms, tally.events)?;
            writeln!(f, "{:>9} events as in Synapse", tally.same)?;
            for (stated, count) in &tally.stated {
                writeln!(f, "{count:>9} with the stated difference {stated:?}")?;
            }
            writeln!(f, "{:>9} rooms with any other difference", tally.differences.len())?;
            for difference in tally.differences.iter().take(SHOWN) {
                writeln!(f, "          {difference}")?;
            }
        }
        writeln!(f, "Deliberately wrong resolvers, each of which must be caught:")?;
        for (variant, rooms) in &self.caught {
            writeln!(f, "{rooms:>9} rooms catch {variant}")?;
        }
        match self.unused_rules.as_slice() {
            [] => writeln!(f, "All {} rules rejected something.", Rule::ALL.len())?,
            unused => writeln!(f, "These rules rejected nothing: {}", unused.join(", "))?,
        }
        writeln!(f, "{}", if self.passed() { "PASSED" } else { "FAILED" })
    }
}
