//! `roomstate diff`: where two copies of a room part, and whose fault that is.

mod assumed;
mod lists;
mod matrix;
mod report;
mod seals;
mod step;

use std::collections::{BTreeMap, HashSet};
use std::process::ExitCode;

use anyhow::{Result, bail};
use roomstate_event::EventId;
use roomstate_offline::{Input, MissingRows};

use self::report::{DifferingEntry, Finding, Report, StoredWrongly};
use crate::api::Api;
use crate::output::Printer;
use crate::resolve::report_if_unresolvable;
use crate::source::{Access, Source};
use crate::{NOT_YET_RESOLVABLE, REFUSED};

const EXAMPLES: &str = "\
A side is an export, Synapse's database, the URL of a roomstate server's local API, or matrix://NAME
for any Matrix server. That one is asked over federation, in the name of a server that is in the
room. Or both sides are plain lists of state: event IDs, or answers to /state or /state_ids.

Exit codes: 0 the same; 1 one has computed or stored another result, or the lists differ; 3 one only
lacks events, some events could not be compared, or the states are only assumed.

Examples:
  roomstate diff http://127.0.0.1:8228 http://10.0.0.2:8228 --room '!room'
  roomstate diff ours.jsonl theirs.jsonl --keys keys.json
  roomstate diff our-state.json their-state.json
  roomstate diff http://127.0.0.1:8228 matrix://synapse.example --signing-key data/signing.key";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// One side.
    a: String,
    /// The other.
    b: String,
    /// How many differing entries to list.
    #[arg(long, value_name = "N", default_value_t = 20)]
    limit: usize,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
    #[command(flatten, next_help_heading = "For matrix://")]
    matrix: matrix::Args,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let names = [args.a.as_str(), &args.b];
    if let Some(report) = lists::compare(names, args.limit)? {
        let mut printer = Printer::new(args.json).verified(false);
        printer.print(&report)?;
        printer.finish()?;
        return Ok(if report.is_same() { ExitCode::SUCCESS } else { REFUSED.into() });
    }
    let mut report = match names.map(|name| name.strip_prefix("matrix://")) {
        [Some(_), Some(_)] => bail!("one side must be an export or a roomstate server"),
        [None, Some(other)] => matrix::compare(&args, names, other)?,
        [Some(other), None] => matrix::compare(&args, [names[1], names[0]], other)?.swapped(),
        [None, None] => match between_our_own(&args, names)? {
            Ok(report) => report,
            Err(code) => return Ok(code),
        },
    };
    report.entries.truncate(args.limit);
    let code = match report.status {
        Finding::Same if !report.assumed => ExitCode::SUCCESS,
        Finding::Same | Finding::LacksEvents | Finding::Incomplete => NOT_YET_RESOLVABLE.into(),
        Finding::ComputedDifferently => REFUSED.into(),
    };
    let mut printer = Printer::new(args.json).verified(report.is_verified);
    printer.print(&report)?;
    printer.finish()?;
    Ok(code)
}

/// Two exports, databases or roomstate servers. An export of which nothing is resolvable gives only an exit code.
fn between_our_own(args: &Args, names: [&str; 2]) -> Result<Result<Report, ExitCode>> {
    // An export tells which of a server's rooms is meant, so it is opened first.
    if Api::is_url(names[0]) && !Api::is_url(names[1]) {
        return Ok(between_our_own(args, [names[1], names[0]])?.map(Report::swapped));
    }
    let unresolvable = |source: &mut Source| match source {
        Source::File(imported) => report_if_unresolvable(imported, args.json),
        Source::Server(..) => Ok(None),
    };
    let mut a = args.access.open(&[names[0].into()], 0, None)?;
    if let Some(code) = unresolvable(&mut a)? {
        return Ok(Err(code));
    }
    let room_id = a.holding()?.room_id;
    let mut b =
        args.access.open(&[names[1].into()], Api::is_url(names[0]).into(), Some(&room_id))?;
    if let Some(code) = unresolvable(&mut b)? {
        return Ok(Err(code));
    }
    let is_assumed = a.assumes_anything() || b.assumes_anything();
    let labels = (is_assumed, a.is_verified() && b.is_verified());
    let compare = if is_assumed { assumed::compare } else { seals::compare };
    let faults = [stored_wrongly(&mut a)?, stored_wrongly(&mut b)?];
    let missing = [&a, &b].map(missing_rows);
    let mut report = compare(names.map(Input::label), [a, b])?.labelled(labels);
    (0..).zip(missing).for_each(|(side, rows)| report.set_missing_rows(side, rows));
    (0..).zip(faults).for_each(|(side, faults)| report.set_stored_wrongly(side, faults));
    Ok(Ok(report))
}

fn missing_rows(source: &Source) -> MissingRows {
    match source {
        Source::File(opened) => opened.missing_rows.clone(),
        Source::Server(..) => MissingRows::default(),
    }
}

/// What a side has stored wrongly, if it is a database.
fn stored_wrongly(source: &mut Source) -> Result<Option<StoredWrongly>> {
    let Source::File(opened) = source else { return Ok(None) };
    if !opened.is_database() {
        return Ok(None);
    }
    let faults = opened.stored_faults()?;
    let (states, verdicts) = (faults.states.len(), faults.verdicts.len());
    Ok((states + verdicts > 0).then_some(StoredWrongly { states, verdicts }))
}

/// Where two states differ, in the order of type and state key. `keys` gives those of some of one
/// side's events. Any whose key it does not know come last.
fn differing(
    states: &[HashSet<EventId>; 2],
    mut keys: impl FnMut(usize, &[EventId]) -> Result<Vec<Option<(String, String)>>>,
) -> Result<Vec<DifferingEntry>> {
    let mut entries = BTreeMap::<Result<_, EventId>, [Option<EventId>; 2]>::new();
    for (side, other) in [(0, 1), (1, 0)] {
        let own = Vec::from_iter(states[side].difference(&states[other]).copied());
        for (key, &id) in keys(side, &own)?.into_iter().zip(&own) {
            entries.entry(key.ok_or(id)).or_default()[side] = Some(id);
        }
    }
    let entry = |(key, event_ids): (Result<_, _>, _)| {
        let (event_type, state_key) = key.ok().unzip();
        DifferingEntry { event_type, state_key, event_ids }
    };
    Ok(entries.into_iter().map(entry).collect())
}
