//! `roomstate explain`: why an event has its verdict, and how a merge chose each entry.

mod report;

use std::process::ExitCode;

use anyhow::Result;
use roomstate_certificate::At;
use roomstate_explain::Question;

use self::report::Report;
use crate::input::EVENTS_HELP;
use crate::output::{EventAnswer, Printer, Status};
use crate::place::PointArgs;
use crate::resolve::report_if_unresolvable;
use crate::source::{Access, Source};
use crate::{NOT_YET_RESOLVABLE, REFUSED};

const EXAMPLES: &str = "\
With neither --at nor --after: how the room's heads resolve to its current state. With --type,
an earlier merge that dropped a change of that entry is found and explained too. The exit code is
3 if the answer is only assumed, or if the current state leaves out events or forward extremities.

Examples:
  roomstate explain events.jsonl --keys keys.json --at '$…'
  roomstate explain events.jsonl --keys keys.json --type m.room.join_rules
  roomstate explain http://127.0.0.1:8228 --room '!room' --type m.room.member --state-key @bob:b.example";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[arg(required = true, value_name = "EVENTS|URL", help = format!("{EVENTS_HELP}. Or the URL of a server's local API"))]
    source: Vec<String>,
    #[command(flatten)]
    place: PointArgs,
    /// Go into the entry of this type alone.
    #[arg(long = "type", value_name = "TYPE")]
    event_type: Option<String>,
    /// That entry's state key [default: the empty one].
    #[arg(long, requires = "event_type")]
    state_key: Option<String>,
    /// How many keys, candidates and steps to list, up to 200.
    #[arg(long, value_name = "N", default_value_t = Question::USUAL_LIMIT)]
    limit: usize,
    /// Print one JSON object a line.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut source = args.access.open(&args.source, 0, None)?;
    if let (Source::File(opened), None) = (&mut source, args.place.get())
        && let Some(code) = report_if_unresolvable(opened, args.json)?
    {
        return Ok(code);
    }
    let key = args.event_type.map(|event_type| (event_type, args.state_key.unwrap_or_default()));
    let (mut printer, mut code) =
        (Printer::new(args.json).verified(source.is_verified()), ExitCode::SUCCESS);
    match source.explain(args.place.get(), key.clone(), args.limit)? {
        Err((event_id, missing)) => {
            printer.print(&EventAnswer { event_id, status: Status::NotYetResolvable(missing) })?;
            code = NOT_YET_RESOLVABLE.into();
        }
        Ok(explanation) => {
            let is_incomplete = explanation.waiting.max(explanation.unmerged) > Some(0);
            if is_incomplete || explanation.status.as_deref() == Some("assumed") {
                code = NOT_YET_RESOLVABLE.into();
            }
            let loss = explanation.entry.as_ref().and_then(|entry| entry.lost);
            let earlier = loss.map(|it| source.explain(Some(At::Event(it.at)), key, args.limit));
            for explanation in
                [explanation].into_iter().chain(earlier.transpose()?.and_then(Result::ok))
            {
                if explanation.contradicts_store {
                    code = REFUSED.into();
                }
                printer.print(&Report(explanation))?;
            }
        }
    }
    printer.finish()?;
    Ok(code)
}
