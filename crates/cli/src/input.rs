//! The arguments that say what the offline commands read: events or a database, keys, assumptions.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use roomstate_event::{EventId, Keys};
use roomstate_offline::{Assumptions, Input, InputError, OpenedRoom, Options, Problems, RoomData};
use roomstate_room::{Footing, Log, RoomView};
use roomstate_store::FileLog;
use roomstate_store::import::{Imported, Stage};

use crate::output::tell;
use crate::progress::Reporter;

/// The help of every argument that names a room's events.
pub const EVENTS_HELP: &str = "A room's events: one or more files (a PDU a line, a JSON array, an \
    answer to /state or /send_join, or a TARDIS file; `-` is standard input), or Synapse's \
    database, as its SQLite file or a postgresql:// URL";

/// Far more than the one resolving thread can keep up with.
pub const MAX_THREADS: NonZeroUsize = NonZeroUsize::new(256).unwrap();
/// How many bad entries of a keys file are named, and how many of a scenario's event IDs.
const MOST_BAD_KEYS: usize = 3;
const MOST_NAMES: usize = 50;

/// The arguments of a command that signs or proves. It assumes nothing, and checks every signature.
#[derive(clap::Args)]
pub struct RoomFiles {
    #[arg(required = true, help = EVENTS_HELP)]
    pub events: Vec<String>,
    /// The servers' keys: {"server": {"ed25519:id": "unpadded base64"}}, or key documents.
    #[arg(long)]
    pub keys: PathBuf,
    #[command(flatten)]
    choice: RoomChoice,
}

/// The arguments of a command that only looks.
#[derive(clap::Args)]
pub struct Reading {
    /// The servers' keys: {"server": {"ed25519:id": "unpadded base64"}}, or key documents.
    /// A database brings its own.
    #[arg(long)]
    keys: Option<PathBuf>,
    /// Take events whose signatures cannot be checked. Every answer says so.
    // It gives answers where keys are missing, as they were for five of eight real dumps. The time
    // that it saves was not measured. It is off because a forged event then counts. Use it for a
    // dump that you trust and whose keys cannot be had. See journal/real-rooms.md.
    #[arg(long)]
    unverified: bool,
    #[command(flatten)]
    pub choice: RoomChoice,
    /// Assume the states after gaps that this file has, one a line: see docs/reference/commands.md.
    #[arg(long, value_name = "FILE", help_heading = ASSUMPTIONS)]
    assumptions: Option<PathBuf>,
    /// Assume the state before an event that lies after a gap. FILE has a JSON list of event IDs,
    /// or an answer to /state_ids. May be repeated.
    #[arg(long, value_name = "EVENT_ID=FILE", value_parser = parse_pair, help_heading = ASSUMPTIONS)]
    assume_state: Vec<(EventId, PathBuf)>,
    /// Assume that the redacted copy of this event will do. May be repeated.
    #[arg(long, value_name = "EVENT_ID", help_heading = ASSUMPTIONS)]
    assume_copy: Vec<EventId>,
    /// Assume that of every redacted copy.
    // It gives answers past redacted events whose content the rules need. That gain was not
    // measured. It is off because such an answer is assumed, and can differ from the true one. Use
    // it when nobody has the whole events any more. See journal/assumed.md.
    #[arg(long, help_heading = ASSUMPTIONS)]
    assume_copies: bool,
}

/// The heading of those arguments in the help.
pub const ASSUMPTIONS: &str = "Assumptions (answers that rest on one are labelled \"assumed\")";

#[derive(clap::Args)]
pub struct RoomChoice {
    /// The room's ID. In a database also its name or alias [default: the only room, or that of
    /// most events].
    #[arg(long, value_name = "ROOM")]
    pub room: Option<String>,
    /// The room's create event [default: the one that most events cite].
    #[arg(long, value_name = "EVENT_ID")]
    create: Option<EventId>,
    /// How many threads check signatures [default: one for each core].
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

impl RoomFiles {
    /// Reads and resolves the room. Problems and progress go to standard error.
    pub fn import(&self) -> Result<Imported<FileLog>> {
        let log = FileLog::scratch().context("cannot make a scratch file in TMPDIR")?;
        self.import_into(log, read_keys(&self.keys)?)
    }

    /// Imports the room into this empty log, under these keys.
    pub fn import_into<L: Log>(&self, log: L, keys: Keys) -> Result<Imported<L>> {
        let options = self.choice.options(keys, false);
        let data = Input::open(&self.events)?.read(self.choice.room.as_deref())?;
        let import = |mut data: RoomData, problems: &mut _, progress: &mut dyn FnMut(_, _)| {
            data.import(&options, log, problems, progress)
        };
        with_reports(data, import).with_context(|| cannot_use(&self.events))
    }
}

impl Reading {
    /// Does without keys where there are none, and takes redacted copies. Answers still say so.
    pub fn be_lenient(&mut self, input: &Input) {
        self.unverified |= self.keys.is_none() && !input.is_database();
        self.assume_copies = true;
    }

    /// Reads and works out one room. Problems and progress go to standard error.
    pub fn open(&self, names: &[String], room: Option<&str>) -> Result<OpenedRoom> {
        let mut input = Input::open(names)?;
        let options = self.options(&input)?;
        // Of two files, the second need not be of the first one's room. That is reported later.
        let room = self.choice.room.as_deref().or(room.filter(|_| input.is_database()));
        self.open_in(&mut input, room, &options).map_err(|error| match error.downcast_ref() {
            Some(InputError::File { .. }) => error,
            _ => error.context(cannot_use(names)),
        })
    }

    /// Opens a room of an input that is open already.
    pub fn open_in(
        &self,
        input: &mut Input,
        room: Option<&str>,
        options: &Options,
    ) -> Result<OpenedRoom> {
        let open = |data: RoomData, problems: &mut _, progress: &mut dyn FnMut(_, _)| {
            OpenedRoom::open(data, options, self.assumptions(), problems, progress)
        };
        let mut opened = with_reports(input.read(room)?, open)?;
        if !input.is_database() {
            tell_of_wrong_assumptions(&mut opened)?;
        }
        Ok(opened)
    }

    /// Reads the keys.
    pub fn options(&self, input: &Input) -> Result<Options> {
        ensure!(
            self.keys.is_some() || self.unverified || input.is_database(),
            "give --keys (`roomstate keys fetch` gets them), or do without: --unverified"
        );
        let keys = self.keys.as_deref().map(read_keys).transpose()?.unwrap_or_default();
        Ok(self.choice.options(keys, self.unverified))
    }

    /// What is assumed, besides what the input itself has.
    pub fn assumptions(&self) -> Assumptions {
        Assumptions {
            file: self.assumptions.clone(),
            states: self.assume_state.clone(),
            copies: self.assume_copy.clone(),
            all_copies: self.assume_copies,
        }
    }
}

impl RoomChoice {
    fn options(&self, keys: Keys, unverified: bool) -> Options {
        let threads = self.threads.map(|asked| asked.min(MAX_THREADS));
        Options { keys, unverified, create: self.create, threads }
    }
}

/// Reads a `KEYS` file. A bad entry spoils only itself, unless there is no other.
pub fn read_keys(path: &Path) -> Result<Keys> {
    let failure = || format!("cannot use the keys in {}", path.display());
    let json = std::fs::read(path).with_context(failure)?;
    let (keys, problems) = Keys::read_file(&json).with_context(failure)?;
    if let (true, Some(first)) = (keys.is_empty(), problems.first()) {
        return Err(anyhow!("it has none: {first}").context(failure()));
    }
    if !problems.is_empty() {
        tell(format_args!(
            "Entries of {} that are passed over: {}",
            path.display(),
            problems.len()
        ));
        problems.iter().take(MOST_BAD_KEYS).for_each(|problem| tell(format_args!("    {problem}")));
    }
    Ok(keys)
}

/// Reads the IDs of a state's events.
pub fn read_state(file: &Path) -> Result<Vec<EventId>> {
    let listed = roomstate_offline::read_state_list(file)?;
    let listed =
        listed.with_context(|| format!("{} is not a list of a state's events", file.display()))?;
    Ok(listed.into_iter().map(|entry| entry.event_id).collect())
}

/// Shows progress while `work` goes on, and sums up its problems afterwards, even if it fails.
fn with_reports<T>(
    data: RoomData,
    work: impl FnOnce(RoomData, &mut Problems, &mut dyn FnMut(Stage, u64)) -> Result<T, InputError>,
) -> Result<T> {
    tell_names(&data);
    let (mut reporter, mut problems) = (Reporter::new(data.bytes()), Problems::default());
    let outcome = work(data, &mut problems, &mut |stage, bytes| reporter.import(stage, bytes));
    reporter.finish();
    problems.lines().into_iter().for_each(tell);
    Ok(outcome?)
}

/// Says which IDs the events of a made-up room have been given.
pub fn tell_names(data: &RoomData) {
    if !data.names().is_empty() {
        tell("This room is made up. Its events have been given these IDs:");
        let names = data.names().iter().take(MOST_NAMES);
        names.for_each(|(name, id)| tell(format_args!("    {id} {name}")));
    }
}

/// Says where a state was assumed although the events give one, and another.
fn tell_of_wrong_assumptions(opened: &mut OpenedRoom) -> Result<()> {
    let Some(room) = &mut opened.room else { return Ok(()) };
    let is_needless =
        |id| room.with_state(id).is_ok_and(|it| room.footing(it) != Footing::AfterGap);
    if room.stored().states.keys().any(is_needless) {
        let wrong = room.discrepancies()?;
        for &event in wrong.iter().filter_map(|it| it.events.first()).take(MOST_BAD_KEYS) {
            let id = room.id_of(event);
            tell(format_args!("the state at {id} is known, and is not the one that was assumed"));
        }
    }
    Ok(())
}

fn cannot_use(names: &[String]) -> String {
    format!("cannot use {}", label(names))
}

/// What to call an input.
pub fn label(names: &[String]) -> String {
    Vec::from_iter(names.iter().map(|name| Input::label(name))).join(", ")
}

fn parse_pair(text: &str) -> Result<(EventId, PathBuf)> {
    let (id, file) = text.split_once('=').context("expected EVENT_ID=FILE")?;
    Ok((id.parse().map_err(|error| anyhow!("{error}"))?, file.into()))
}
