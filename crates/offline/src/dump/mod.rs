//! Files of events, in the formats that servers and tools write.
//!
//! One event a line is read as it is, whatever its size. Anything else is read into memory as a
//! series of JSON documents, and searched for events.

mod nesting;
mod scenario;
mod state_list;

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::path::{Path, PathBuf};

use roomstate_event::MAX_INPUT_BYTES;
use roomstate_event::json::{self, RawRef};
use roomstate_store::import::EventsFile;
use serde::Deserialize;
use serde::de::IgnoredAny;

use self::scenario::Scenario;
pub use self::state_list::{ListedEntry, read_state_list};
use crate::data::{Before, Location, Locations, Spool, StateResponse};
use crate::{InputError, RoomData};

/// Lists of responses that hold lists of events are as deep as any format goes.
const MAX_DEPTH: usize = 3;
/// A larger file whose first line has hashes is taken for real without a further look.
const MAX_SCENARIO_BYTES: u64 = 1 << 20;

/// The top-level fields of an event, or of a document that holds events.
#[derive(Default, Deserialize)]
struct Fields<'a> {
    sender: Option<IgnoredAny>,
    hashes: Option<IgnoredAny>,
    event_id: Option<String>,
    /// TARDIS and others.
    #[serde(borrow, alias = "chunk")]
    events: Option<Vec<RawRef<'a>>>,
    /// `/state`, `/backfill`, `/event` and transactions.
    #[serde(borrow)]
    pdus: Option<Vec<RawRef<'a>>>,
    /// `/send_join`.
    #[serde(borrow)]
    state: Option<Vec<RawRef<'a>>>,
    #[serde(borrow)]
    auth_chain: Option<Vec<RawRef<'a>>>,
    #[serde(borrow)]
    event: Option<RawRef<'a>>,
    #[serde(default)]
    members_omitted: bool,
}

/// What the documents of one file hold.
#[derive(Default)]
struct Found<'a> {
    /// Each event, with whether it is a document of its own.
    events: Vec<(&'a str, bool)>,
    states: Vec<StateResponse>,
}

/// Gathers the events of several files.
struct Reader {
    spool: Spool,
    runs: Vec<(u64, Option<String>, Vec<Location>)>,
    states: Vec<StateResponse>,
    scenario: Scenario,
}

/// Reads the files of one room. `-` is standard input.
pub fn read(paths: &[PathBuf]) -> Result<RoomData, InputError> {
    let (runs, states, scenario) = Default::default();
    let mut reader = Reader { spool: Spool::new()?, runs, states, scenario };
    for path in paths {
        let mut file = EventsFile::open_seekable(path).map_err(InputError::in_file(path))?;
        let name = (paths.len() > 1).then(|| path.display().to_string());
        reader.runs.push((reader.spool.lines + 1, name, Vec::new()));
        let text = documents_in(&mut file).map_err(InputError::in_file(path))?;
        match text {
            Some(text) => reader.take_documents(&text, path)?,
            None if reader.take_scenario(&mut file).map_err(InputError::in_file(path))? => {}
            None if paths.len() == 1 => {
                return Ok(RoomData::new(EventsFile::of(file)?, Locations::Files(reader.runs)));
            }
            None => reader.take_lines(file).map_err(InputError::in_file(path))?,
        }
    }
    let Reader { mut spool, mut runs, states, scenario } = reader;
    runs.push((spool.lines + 1, Some("the scenario".into()), Vec::new()));
    let (names, stored) = scenario.write(&mut spool)?;
    let data = RoomData::new(spool.finish()?, Locations::Files(runs));
    Ok(RoomData { state_responses: states, names, stored, ..data })
}

/// The file's text as JSON, unless it is to be read one event a line.
fn documents_in(file: &mut File) -> io::Result<Option<String>> {
    let mut first_line = Vec::new();
    BufReader::new(&*file).take(MAX_INPUT_BYTES as u64).read_until(b'\n', &mut first_line)?;
    file.rewind()?;
    // CSV would pass for a series of strings.
    let is_csv = first_line.starts_with(b"\"");
    if is_csv || json::from_slice(&first_line).is_ok_and(|it: Fields| it.hashes.is_some()) {
        return Ok(None);
    }
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    file.rewind()?;
    let Ok(mut text) = String::from_utf8(bytes) else { return Ok(None) };
    text.drain(..text.len() - text.trim_start_matches('\u{feff}').len());
    let mut documents = serde_json::Deserializer::from_str(&text).into_iter::<IgnoredAny>();
    let Some(Err(error)) = documents.find(Result::is_err) else { return Ok(Some(text)) };
    if text.contains("tardis_version") {
        let value = nesting::parse_json5(&text).map_err(io::Error::other)?;
        return Ok(Some(value.to_string()));
    }
    // A file that begins like this is one document, and none of its lines is an event.
    let start = first_line.trim_ascii();
    let is_one_document = matches!(start, b"[" | b"{") || start.starts_with(b"[{");
    if is_one_document { Err(io::Error::other(format!("invalid JSON: {error}"))) } else { Ok(None) }
}

impl Reader {
    /// Takes a small file of lines if its events are made up, and says whether they are.
    fn take_scenario(&mut self, file: &mut File) -> io::Result<bool> {
        let mut text = String::new();
        let is_small = file.metadata()?.len() <= MAX_SCENARIO_BYTES;
        let is_read = is_small && file.read_to_string(&mut text).is_ok();
        file.rewind()?;
        Ok(is_read && self.scenario.take("", text.lines().filter(|it| !it.trim().is_empty())))
    }

    fn take_lines(&mut self, file: File) -> io::Result<()> {
        BufReader::with_capacity(1 << 18, file)
            .split(b'\n')
            .try_for_each(|it| self.spool.push(&it?))
    }

    fn take_documents(&mut self, text: &str, path: &Path) -> Result<(), InputError> {
        let mut found = Found::default();
        for document in json::split_values(text).map_err(InputError::in_file(path))? {
            found.search(document, 0);
        }
        if self.scenario.take(text, found.events.iter().map(|(event, _)| *event)) {
            return Ok(());
        }
        let (mut line, mut counted, mut places) = (1, 0, Vec::new());
        for (number, (event, is_document)) in (1..).zip(found.events) {
            self.spool.push(event.as_bytes())?;
            if !is_document {
                places.push(Location::Event(number));
                continue;
            }
            let offset = event.as_ptr().addr() - text.as_ptr().addr();
            line += text[std::mem::replace(&mut counted, offset)..offset].matches('\n').count();
            places.push(Location::Line(line as u64));
        }
        self.runs.last_mut().expect("each file has a run").2 = places;
        self.states.append(&mut found.states);
        Ok(())
    }
}

impl<'a> Found<'a> {
    /// Takes the events out of a JSON value. Whatever holds none is taken for one, and is then
    /// reported as a bad one.
    fn search(&mut self, value: &'a str, depth: usize) {
        if let Some(elements) = parse::<Vec<RawRef>>(value, '[').filter(|_| depth < MAX_DEPTH) {
            // Version 1 of `/send_join` answers `[200, {…}]`.
            let elements = elements.iter().map(RawRef::get).filter(|it| *it != "200");
            return elements.for_each(|element| self.search(element, depth + 1));
        }
        let fields =
            parse::<Fields>(value, '{').filter(|it| it.sender.is_none()).unwrap_or_default();
        let lists = [&fields.events, &fields.pdus, &fields.state, &fields.auth_chain];
        if lists.iter().all(|list| list.is_none()) && fields.event.is_none() {
            return self.events.push((value, depth == 0));
        }
        let events = lists.into_iter().flatten().flatten().chain(&fields.event);
        self.events.extend(events.map(|event| (event.get(), false)));
        let before = match (fields.event, fields.event_id.as_deref().map(str::parse)) {
            (Some(event), _) => Before::Event(event.get().into()),
            (None, Some(Ok(id))) => Before::Id(id),
            (None, _) => Before::Unknown,
        };
        let state = fields.whole_state().map(|it| it.iter().map(|it| it.get().into()).collect());
        self.states.extend(state.map(|events| StateResponse { events, before }));
    }
}

impl<'a> Fields<'a> {
    /// The state, if this is an answer to `/state` or `/send_join` that leaves no member out.
    fn whole_state(&self) -> Option<&[RawRef<'a>]> {
        let is_whole = self.auth_chain.is_some() && !self.members_omitted;
        self.state.as_deref().or(self.pdus.as_deref()).filter(|_| is_whole)
    }
}

/// Parses a value, if it begins as an array or an object does. serde takes an array for a struct too.
fn parse<'a, T: Deserialize<'a>>(value: &'a str, first: char) -> Option<T> {
    value.starts_with(first).then(|| json::from_str(value).ok())?
}
