//! `roomstate resolve`: the answer at some events, at all of them, or the current state.

use std::fmt::{self, Display};
use std::process::ExitCode;

use anyhow::Result;
use roomstate_event::{EventId, RoomId, RoomVersion};
use roomstate_offline::OpenedRoom;
use roomstate_room::{Answer, Footing, Position, Room, RoomView};
use roomstate_store::FileLog;
use serde::Serialize;

use crate::NOT_YET_RESOLVABLE;
use crate::input::{ASSUMPTIONS, EVENTS_HELP, Reading};
use crate::output::{
    Assumed, EventAnswer, Missing, Printable, Printer, State, Status, Waiting, print_gaps,
};

/// The current state names at most this many of the events that others wait for.
const MOST_NAMED: usize = 64;

const EXAMPLES: &str =
    "With neither --at nor --all: the current state and the heads that it resolves.
If events of the file wait for ancestors or keys, that state is `incomplete` and the exit code is 3.

Examples:
  roomstate resolve events.jsonl --keys keys.json
  roomstate resolve events.jsonl --keys keys.json --at '$…' --with-state
  roomstate resolve events.jsonl --keys keys.json --assume-state '$…=state_ids.json'
  roomstate resolve dump.json state.json --unverified
  roomstate resolve homeserver.db --room '!room:example.org' --at '$…'
  roomstate resolve - --keys keys.json --all --json < events.jsonl";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[arg(required = true, help = EVENTS_HELP)]
    events: Vec<String>,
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
    reading: Reading,
    /// Instead of answering, list the events at which states have to be assumed for an answer: at
    /// each --at, or at every event.
    #[arg(long, conflicts_with = "all", help_heading = ASSUMPTIONS)]
    gaps: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut opened = args.reading.open(&args.events, None)?;
    let unreadable = if args.at.is_empty() { opened.unreadable() } else { 0 };
    let asked = if args.gaps && args.at.is_empty() { opened.unresolved() } else { args.at };
    if let Some(room) = opened.room.as_mut().filter(|_| args.gaps) {
        let unusable = unreadable + asked.iter().filter(|id| !room.has(id)).count();
        let code = print_gaps(room.gaps(asked)?, args.json)?;
        if unusable == 0 {
            return Ok(code);
        }
        eprintln!("no assumed state gives an answer at {unusable} absent or unusable event(s)");
        return Ok(NOT_YET_RESOLVABLE.into());
    }
    let mut printer = Printer::new(args.json).verified(opened.is_verified);
    let mut all_resolved = !args.all || opened.unreadable() == 0;
    if asked.is_empty() && !args.all {
        let current = current(&mut opened, args.with_state)?;
        all_resolved = matches!(current, Present::Current(_));
        printer.print(&current)?;
    }
    for event_id in if args.all { all_events(&mut opened, asked) } else { asked } {
        let status = status(&mut opened, &event_id, args.with_state)?;
        all_resolved &= matches!(status, Status::Accepted { .. } | Status::Rejected { .. });
        printer.print(&EventAnswer { event_id, status })?;
    }
    printer.finish()?;
    Ok(if all_resolved { ExitCode::SUCCESS } else { NOT_YET_RESOLVABLE.into() })
}

/// If the file has no usable create event, prints that nothing is resolvable, and gives the exit code.
pub fn report_if_unresolvable(opened: &mut OpenedRoom, json: bool) -> Result<Option<ExitCode>> {
    if opened.room.is_some() {
        return Ok(None);
    }
    let mut printer = Printer::new(json).verified(opened.is_verified);
    printer.print(&current(opened, false)?)?;
    printer.finish()?;
    Ok(Some(NOT_YET_RESOLVABLE.into()))
}

/// The status of any event, whether the file has it or not.
pub fn status(opened: &mut OpenedRoom, id: &EventId, with_state: bool) -> Result<Status> {
    if let Some(room) = &mut opened.room
        && let Some(assumed) = room.answer(id, with_state)
    {
        let missing = Missing::new(room.lacking(&assumed.rests_on), |id| opened.lack(id));
        return Ok(Status::Assumed(Assumed::new(assumed, missing)));
    }
    let missing = match opened.answer(id)? {
        Answer::Resolved(resolved) => {
            let state = match opened.room.as_mut().map(|it| it.room_mut()) {
                Some(room) if with_state => Some(room.state(room.state_before(id)?)),
                _ => None,
            };
            return Ok(Status::resolved(&resolved, state));
        }
        Answer::Waiting { missing } => missing,
        Answer::Assumed | Answer::Unknown => vec![*id],
    };
    Ok(Status::NotYetResolvable(Missing::new(missing, |id| opened.lack(id))))
}

/// Every event in the file and in `asked`, once, in an order that the file's order has no part in:
/// the resolved ones, the assumed ones, and the rest. The assumed ones are hashed on the way.
fn all_events(opened: &mut OpenedRoom, mut asked: Vec<EventId>) -> Vec<EventId> {
    let mut events = Vec::new();
    asked.extend(opened.unresolved());
    if let Some(room) = &mut opened.room {
        room.hash_all();
        events = ancestors_first(room.room());
        let assumed = room.all_with_state().filter(|&it| room.footing(it) != Footing::Resolved);
        events.extend(assumed.map(|event| room.id_of(event)));
        asked.retain(|id| room.with_state(id).is_err());
    }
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
    /// How many of those cannot even be read, such as the last of a file that breaks off.
    #[serde(skip_serializing_if = "is_zero")]
    unreadable: usize,
    #[serde(flatten)]
    missing: Missing,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

fn current(opened: &mut OpenedRoom, with_state: bool) -> Result<Present> {
    let unresolved = opened.unresolved();
    let (waiting, unreadable) = (opened.unresolved_len(), opened.unreadable());
    if let Some(room) = &mut opened.room
        && let Some(assumed) = room.current(with_state)?
    {
        let missing = Missing::new(room.lacking(&assumed.rests_on), |id| opened.lack(id));
        return Ok(Present::Assumed { waiting, assumed: Assumed::new(assumed, missing) });
    }
    let mut missing = opened.missing_create().to_vec();
    if let Some(room) = opened.room.as_ref().map(|it| it.room()) {
        missing.extend(room.missing(usize::MAX));
        missing.extend(unresolved.iter().filter(|id| !room.is_waiting(id)));
    }
    missing.sort_unstable();
    missing.dedup();
    missing.truncate(MOST_NAMED);
    let missing = Missing::new(missing, |id| opened.lack(id));
    let Some(room) = opened.room.as_mut().map(|it| it.room_mut()) else {
        return Ok(Present::NotYetResolvable { waiting, missing });
    };
    let heads = room.heads();
    let after = room.state_after(&heads)?;
    let state = State {
        state_hash: room.state_hash(after).to_string(),
        entries: room.entries(after),
        state: with_state.then(|| room.state(after)),
    };
    let (room_id, room_version) = (room.room_id().into(), room.version());
    let after = AfterHeads {
        room_id,
        room_version,
        heads,
        state,
        waiting,
        unresolved: waiting,
        unreadable,
        missing,
    };
    Ok(if waiting == 0 { Present::Current(after) } else { Present::Incomplete(after) })
}

impl Display for Present {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Current(after) => write!(f, "{after}\n  current state: {}", after.state),
            Self::Incomplete(after) => {
                write!(f, "{after}\n  state of what can be resolved: {}", after.state)?;
                write!(f, "\n{}{}", Waiting(after.waiting), after.missing)?;
                match after.unreadable {
                    0 => Ok(()),
                    count => write!(f, "\n  {count} of them cannot be read"),
                }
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
