//! `roomstate resolve`: the answer at some events, at all of them, or the current state.

use std::fmt::{self, Display};
use std::process::ExitCode;

use anyhow::Result;
use roomstate_event::{EventId, RoomId, RoomVersion};
use roomstate_room::assumed::Assumptions;
use roomstate_room::{Answer, Position, Room};
use roomstate_store::FileLog;
use roomstate_store::import::Imported;
use serde::Serialize;

use crate::NOT_YET_RESOLVABLE;
use crate::assumed::{Assume, print_gaps};
use crate::input::RoomFiles;
use crate::output::{Assumed, EventAnswer, Missing, Printable, Printer, State, Status, Waiting};

/// The current state names at most this many of the events that others wait for.
const MOST_NAMED: usize = 64;

const EXAMPLES: &str =
    "With neither --at nor --all: the current state and the heads that it resolves.
If events of the file wait for ancestors or keys, that state is `incomplete` and the exit code is 3.

Examples:
  roomstate resolve events.jsonl --keys keys.json
  roomstate resolve events.jsonl --keys keys.json --at '$…' --with-state
  roomstate resolve events.jsonl --keys keys.json --assume-state '$…=state_ids.json'
  roomstate resolve - --keys keys.json --all --json < events.jsonl";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    files: RoomFiles,
    /// An event to answer for: its verdict and the state before it. May be repeated.
    #[arg(long, value_name = "EVENT_ID")]
    at: Vec<EventId>,
    /// Answer for every event, ancestors first.
    #[arg(long)]
    all: bool,
    /// List each state's entries too.
    #[arg(long)]
    with_state: bool,
    /// Print one JSON object a line.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    assume: Assume,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut assumptions = args.assume.read_states()?;
    let mut imported = args.files.import_keeping(&args.assume.assume_copy)?;
    args.assume.complete(&mut assumptions, &mut imported)?;
    if let Some(room) = imported.room.as_mut().filter(|_| args.assume.gaps) {
        let gaps = args.at.iter().map(|&id| assumptions.gaps(room, id));
        let gaps = gaps.collect::<Result<Vec<_>, _>>()?;
        return print_gaps(gaps.into_iter().flatten().collect(), args.json);
    }
    let mut printer = Printer::new(args.json);
    let mut all_resolved = true;
    if args.at.is_empty() && !args.all {
        let current = current(&mut imported, &mut assumptions, args.with_state)?;
        all_resolved = matches!(current, Present::Current(_));
        printer.print(&current)?;
    }
    for event_id in if args.all { all_events(&imported, args.at) } else { args.at } {
        let mut status = status(&mut imported, &event_id, args.with_state)?;
        all_resolved &= !matches!(status, Status::NotYetResolvable(_));
        if let Some(room) = &mut imported.room
            && let Some(assumed) = assumptions.answer(room, &event_id, args.with_state)?
            && let Status::NotYetResolvable(missing) = status
        {
            status = Status::Assumed(Assumed::new(assumed, missing));
        }
        printer.print(&EventAnswer { event_id, status })?;
    }
    printer.finish()?;
    Ok(if all_resolved { ExitCode::SUCCESS } else { NOT_YET_RESOLVABLE.into() })
}

/// If the file has no usable create event, prints that nothing is resolvable, and gives the exit code.
pub fn report_if_unresolvable(
    imported: &mut Imported<FileLog>,
    json: bool,
) -> Result<Option<ExitCode>> {
    if imported.room.is_some() {
        return Ok(None);
    }
    let mut printer = Printer::new(json);
    printer.print(&current(imported, &mut Assumptions::default(), false)?)?;
    printer.finish()?;
    Ok(Some(NOT_YET_RESOLVABLE.into()))
}

/// The status of any event, whether the file has it or not.
pub fn status(imported: &mut Imported<FileLog>, id: &EventId, with_state: bool) -> Result<Status> {
    let missing = match imported.answer(id)? {
        Answer::Resolved(resolved) => {
            let state = match &mut imported.room {
                Some(room) if with_state => Some(room.state(room.state_before(id)?)),
                _ => None,
            };
            return Ok(Status::resolved(&resolved, state));
        }
        Answer::Waiting { missing } => missing,
        Answer::Unknown => vec![*id],
    };
    Ok(Status::NotYetResolvable(Missing::new(missing, |id| imported.lack(id))))
}

/// Every event in the file and in `asked`, once, in an order that the file's order has no part in.
fn all_events(imported: &Imported<FileLog>, mut asked: Vec<EventId>) -> Vec<EventId> {
    let mut events = imported.room.as_ref().map(ancestors_first).unwrap_or_default();
    asked.retain(|id| imported.room.as_ref().is_none_or(|room| room.position(id).is_none()));
    asked.extend(imported.unresolved());
    asked.sort_unstable();
    asked.dedup();
    events.append(&mut asked);
    events
}

/// The resolved events by their height in the graph, then by ID.
fn ancestors_first(room: &Room<FileLog>) -> Vec<EventId> {
    let mut heights: Vec<(u32, u32)> = Vec::with_capacity(room.len());
    for position in room.all_positions() {
        let height = room.parents_at(position).map(|parent| heights[parent.index()].0 + 1).max();
        heights.push((height.unwrap_or(0), position.index() as u32));
    }
    let id = |position: u32| room.id_at(Position::new(position as usize));
    heights.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| id(a.1).cmp(&id(b.1))));
    heights.into_iter().map(|(_, position)| id(position)).collect()
}

/// What can be said of the room's present.
#[derive(Serialize)]
#[serde(tag = "status", rename_all = "snake_case")]
enum Present {
    /// Every event in the file is resolved.
    Current(AfterHeads),
    /// Some events wait, so this may be only an old part of the room.
    Incomplete(AfterHeads),
    NotYetResolvable {
        waiting: usize,
        #[serde(flatten)]
        missing: Missing,
    },
    Assumed {
        waiting: usize,
        #[serde(flatten)]
        assumed: Assumed,
    },
}

/// The resolution of the states after the resolved events' forward extremities.
#[derive(Serialize)]
struct AfterHeads {
    room_id: RoomId,
    room_version: RoomVersion,
    heads: Vec<EventId>,
    #[serde(flatten)]
    state: State,
    /// How many events of the file are not yet resolvable, and so have no part in this state.
    waiting: usize,
    /// The earlier name of `waiting`.
    unresolved: usize,
    #[serde(flatten)]
    missing: Missing,
}

fn current(
    imported: &mut Imported<FileLog>,
    assumptions: &mut Assumptions,
    with_state: bool,
) -> Result<Present> {
    let unresolved = imported.unresolved();
    let mut missing = imported.missing_create.clone();
    if let Some(room) = &imported.room {
        missing.extend(room.missing(usize::MAX));
        missing.extend(unresolved.iter().filter(|id| !room.is_waiting(id)));
    }
    missing.sort_unstable();
    missing.dedup();
    missing.truncate(MOST_NAMED);
    let missing = Missing::new(missing, |id| imported.lack(id));

    let waiting = unresolved.len();
    let Some(room) = &mut imported.room else {
        return Ok(Present::NotYetResolvable { waiting, missing });
    };
    if let Some(assumed) = assumptions.current(room, with_state)? {
        return Ok(Present::Assumed { waiting, assumed: Assumed::new(assumed, missing) });
    }
    let heads = room.heads();
    let after = room.state_after(&heads)?;
    let state = State {
        state_hash: room.state_hash(after).to_string(),
        entries: room.entries(after),
        state: with_state.then(|| room.state(after)),
    };
    let (room_id, room_version) = (room.room_id().into(), room.version());
    let after =
        AfterHeads { room_id, room_version, heads, state, waiting, unresolved: waiting, missing };
    Ok(if waiting == 0 { Present::Current(after) } else { Present::Incomplete(after) })
}

impl Display for Present {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Current(after) => write!(f, "{after}\n  current state: {}", after.state),
            Self::Incomplete(after) => {
                write!(f, "{after}\n  state of what can be resolved: {}", after.state)?;
                write!(f, "\n{}{}", Waiting(after.waiting), after.missing)
            }
            Self::NotYetResolvable { missing, .. } => {
                write!(f, "not yet resolvable without the room's create event{missing}")
            }
            Self::Assumed { assumed, .. } => assumed.fmt(f),
        }
    }
}

impl Display for AfterHeads {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} (room version {})", Printable(&self.room_id), self.room_version)?;
        self.heads.iter().try_for_each(|head| write!(f, "\n  head {head}"))
    }
}
