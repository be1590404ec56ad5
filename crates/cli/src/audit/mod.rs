//! `roomstate audit`: every state reset in a homeserver's rooms, and every state stored wrongly.

mod findings;
mod report;

use std::process::ExitCode;

use anyhow::Result;
use roomstate_offline::{Input, InputError, OpenedRoom, Options, Problems, RoomListing};
use roomstate_store::import::Stage;

use self::findings::{Finding, RoomAudit, Totals};
use self::report::{Line, Listed, RoomReport};
use crate::input::{EVENTS_HELP, Reading, tell_names};
use crate::output::{Printer, tell};
use crate::progress::Reporter;
use crate::{NOT_YET_RESOLVABLE, REFUSED};

const EXAMPLES: &str = "\
It only reads, and Synapse may go on running. docs/operators/real-rooms.md explains each finding.

Exit codes: 0 nothing found; 1 a state reset, or a wrong stored state or verdict; 3 nothing found,
but some room could not be audited, or not all of it, or only missing events could tell.

Examples:
  roomstate audit postgresql://synapse@localhost/synapse
  roomstate audit homeserver.db --room '#lounge:example.org' --json
  roomstate audit homeserver.db --list
  roomstate audit events.jsonl --unverified";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[arg(required = true, value_name = "DATABASE-OR-FILE", help = EVENTS_HELP)]
    source: Vec<String>,
    /// Only list the database's rooms.
    #[arg(long)]
    list: bool,
    /// How many findings of each kind to print for a room. --json prints them all.
    #[arg(long, value_name = "N", default_value_t = 50)]
    limit: usize,
    /// Print one JSON object a line: each finding, and last the totals.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    reading: Reading,
}

/// One run over some rooms.
struct Audit<'a> {
    args: &'a Args,
    options: Options,
    input: Input,
    reporter: Reporter,
    problems: Problems,
    totals: Totals,
}

/// In the display of progress, a room that is not listed counts as this many events.
const UNLISTED_ROOM: u64 = 1000;

pub fn run(args: Args) -> Result<ExitCode> {
    let mut input = Input::open(&args.source)?;
    let is_one_room = !args.list && (args.reading.choice.room.is_some() || !input.is_database());
    let rooms = if is_one_room { Vec::new() } else { input.rooms()? };
    if args.list {
        let mut printer = Printer::new(args.json);
        rooms.into_iter().try_for_each(|room| printer.print(&Listed(room)))?;
        return Ok(printer.finish().map(|()| ExitCode::SUCCESS)?);
    }
    let total = if is_one_room { UNLISTED_ROOM } else { rooms.iter().map(|it| it.events).sum() };
    let (options, reporter) = (args.reading.options(&input)?, Reporter::new(total));
    let (problems, totals) = Default::default();
    let mut audit = Audit { args: &args, options, input, reporter, problems, totals };
    let outcome = match is_one_room {
        true => audit.only_room(),
        false => audit.all_rooms(&rooms),
    };
    let Audit { reporter, problems, totals, .. } = audit;
    reporter.finish();
    problems.lines().into_iter().for_each(tell);
    outcome?;
    let mut printer = Printer::new(args.json).verified(totals.unverified_rooms == 0);
    printer.print(&totals)?;
    printer.finish()?;
    Ok(match totals {
        _ if totals.resets + totals.wrong_states + totals.wrong_verdicts > 0 => REFUSED.into(),
        _ if totals.skipped_rooms + totals.incomplete_rooms + totals.undecided_rooms > 0 => {
            NOT_YET_RESOLVABLE.into()
        }
        _ => ExitCode::SUCCESS,
    })
}

impl Audit<'_> {
    fn only_room(&mut self) -> Result<()> {
        let args = self.args;
        let audited = self.examine(args.reading.choice.room.as_deref(), 0, UNLISTED_ROOM)?;
        self.print(audited)
    }

    fn all_rooms(&mut self, rooms: &[RoomListing]) -> Result<()> {
        let mut done = 0;
        for (number, room) in (1..).zip(rooms) {
            self.reporter.doing(format!("room {number} of {}", rooms.len()));
            let audited = match self.examine(Some(&room.room_id), done, room.events) {
                Err(error) if error.downcast_ref().is_some_and(InputError::is_about_one_room) => {
                    RoomAudit::skipped(room, error.to_string())
                }
                audited => audited?,
            };
            self.print(audited)?;
            done += room.events;
        }
        Ok(())
    }

    /// The room is `share` of all the work, of which `done` came before it.
    fn examine(&mut self, room: Option<&str>, done: u64, share: u64) -> Result<RoomAudit> {
        let data = self.input.read(room)?;
        self.reporter.suspend(|| tell_names(&data));
        let (bytes, reporter) = (data.bytes().max(1), &mut self.reporter);
        let mut progress = |stage, bytes_read: u64| {
            if stage == Stage::Resolving {
                reporter.advance(done + (share as f64 * bytes_read as f64 / bytes as f64) as u64);
            }
        };
        let assumptions = self.args.reading.assumptions();
        let opened =
            OpenedRoom::open(data, &self.options, assumptions, &mut self.problems, &mut progress)?;
        RoomAudit::of(opened)
    }

    fn print(&mut self, audit: RoomAudit) -> Result<()> {
        self.totals.add(&audit);
        if audit.findings.is_empty() {
            return Ok(());
        }
        Ok(self.reporter.suspend(|| {
            let is_skipped = matches!(audit.findings[..], [Finding::Skipped { .. }]);
            let mut printer =
                Printer::new(self.args.json).verified(audit.is_verified || is_skipped);
            match self.args.json {
                true => Line::all_of(&audit).try_for_each(|line| printer.print_json(&line))?,
                false => {
                    printer.print_text(&RoomReport { audit: &audit, limit: self.args.limit })?
                }
            }
            printer.finish()
        })?)
    }
}
