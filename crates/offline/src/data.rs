//! One room as it was read, and its way from there into a [`Room`](roomstate_room::Room).

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::num::NonZeroUsize;
use std::sync::Arc;

use roomstate_event::{EventId, Keys, RoomId, RoomVersion};
use roomstate_room::reconstruction::{Stored, StoredState};
use roomstate_room::{Log, RoomView};
use roomstate_store::import::{
    EventsFile, Import, Imported, KeepRedacted, LineError, Observer, Stage, parse_exported,
};

use crate::{InputError, MissingRows, Problems};

/// A room that is smaller than this is not worth starting threads for.
const SMALL_ROOM_BYTES: u64 = 256 << 10;

/// One room's events, one a line, and what its source says about them.
pub struct RoomData {
    pub(crate) events: EventsFile,
    pub(crate) locations: Locations,
    pub(crate) room_id: Option<String>,
    /// The keys that a database has. Its events have been checked once before, by its server.
    pub(crate) own_keys: Option<Arc<Keys>>,
    pub(crate) stored: Stored,
    pub(crate) state_responses: Vec<StateResponse>,
    /// For a scenario: what it calls each event.
    pub(crate) names: Vec<(String, EventId)>,
    /// For a database: the events that it holds as no outliers.
    pub(crate) timeline: Option<Vec<EventId>>,
    /// For a database: the version in its table of rooms, and what its tables lack.
    pub(crate) listed_version: Option<RoomVersion>,
    pub(crate) missing_rows: MissingRows,
    pub(crate) claims: Claims,
}

/// What a database's tables claim, and only the room's states can bear out.
#[derive(Default)]
pub(crate) struct Claims {
    /// That the server of this name has left the room.
    pub left_by: Option<String>,
    /// That the current state can do without these former forward extremities.
    pub dropped: Vec<EventId>,
    /// That these events have gone into the state after a gap.
    pub behind_gaps: Vec<EventId>,
    /// That missing events build on these, which are no forward extremities and have no child here.
    pub childless: Vec<EventId>,
}

/// A room of a database, before it is read.
#[derive(Clone, Debug, serde::Serialize)]
pub struct RoomListing {
    /// Its ID.
    pub room_id: RoomId,
    /// Its version, which may be one that is not supported.
    pub room_version: String,
    /// Its name, or else its canonical alias.
    pub name: Option<String>,
    /// How many of its events the database has.
    pub events: u64,
}

/// How to read a room.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The servers' keys.
    pub keys: Keys,
    /// Whether to take events whose signatures cannot be checked.
    pub unverified: bool,
    /// The room's create event.
    pub create: Option<EventId>,
    /// How many threads check signatures. By default, one for each core.
    pub threads: Option<NonZeroUsize>,
}

/// The state in an answer to `/state` or `/send_join`. Its events' IDs depend on the room version,
/// which is not known while the files are read.
pub(crate) struct StateResponse {
    pub events: Vec<String>,
    pub before: Before,
}

/// The event that a state comes before.
pub(crate) enum Before {
    Unknown,
    Id(EventId),
    Event(String),
}

/// Where the lines of the events file come from.
pub(crate) enum Locations {
    /// Runs of lines, each with the number of its first, the name of its file, and for each line
    /// its place there. Without places, the lines are those of that file.
    Files(Vec<(u64, Option<String>, Vec<Location>)>),
    /// The ID under which a database has each.
    Database(Vec<EventId>),
}

/// A place in a file.
#[derive(Clone, Copy)]
pub(crate) enum Location {
    Line(u64),
    /// The so-manieth event of a file in which they are not one a line.
    Event(u64),
}

/// A scratch file that takes one event a line.
pub(crate) struct Spool {
    out: BufWriter<File>,
    pub lines: u64,
}

/// Hears how an import goes.
struct Listener<'a> {
    locations: &'a Locations,
    problems: &'a mut Problems,
    progress: &'a mut dyn FnMut(Stage, u64),
}

impl RoomData {
    pub(crate) fn new(events: EventsFile, locations: Locations) -> Self {
        let (room_id, own_keys, stored, state_responses, names, timeline) = Default::default();
        let (listed_version, missing_rows, claims) = Default::default();
        Self {
            events,
            locations,
            room_id,
            own_keys,
            stored,
            state_responses,
            names,
            timeline,
            listed_version,
            missing_rows,
            claims,
        }
    }

    /// The size of its events, which progress is measured against.
    pub fn bytes(&self) -> u64 {
        self.events.bytes()
    }

    /// For a scenario with made-up event IDs: each of those, with the real ID of that event.
    pub fn names(&self) -> &[(String, EventId)] {
        &self.names
    }

    /// The servers and key IDs that its events are signed with, apart from those in its own keys.
    pub fn wanted_keys(&mut self) -> Result<BTreeSet<(String, String)>, InputError> {
        let mut wanted = self.events.signing_keys()?;
        let own = self.own_keys.as_deref();
        wanted.retain(|(server, key_id)| own.is_none_or(|own| own.get(server, key_id).is_none()));
        Ok(wanted)
    }

    /// Resolves the events that lack no ancestor, into an empty log. Nothing is assumed, and
    /// without [`Options::unverified`] no event is taken unchecked, not even from a database.
    pub fn import<L: Log>(
        &mut self,
        options: &Options,
        log: L,
        problems: &mut Problems,
        progress: &mut dyn FnMut(Stage, u64),
    ) -> Result<Imported<L>, InputError> {
        let strict = (options.unverified, KeepRedacted::Only(Vec::new()));
        self.import_with(options, strict, log, problems, progress)
    }

    pub(crate) fn import_with<L: Log>(
        &mut self,
        options: &Options,
        (unverified, keep_redacted): (bool, KeepRedacted),
        log: L,
        problems: &mut Problems,
        progress: &mut dyn FnMut(Stage, u64),
    ) -> Result<Imported<L>, InputError> {
        let mut joined = None;
        // A database may have another key under the ID of one that its events were signed with.
        let keys = match self.own_keys.as_deref().filter(|_| !options.unverified) {
            None => &options.keys,
            Some(own) if options.keys.is_empty() => own,
            Some(own) => {
                let joined = joined.insert(Keys::clone(own));
                joined.extend(&options.keys);
                &*joined
            }
        };
        let defaults = Import::new(keys);
        let is_small = self.events.bytes() < SMALL_ROOM_BYTES;
        let import = Import {
            create: options.create,
            room_id: self.room_id.as_deref(),
            threads: options
                .threads
                .or(is_small.then_some(NonZeroUsize::MIN))
                .unwrap_or(defaults.threads),
            unverified,
            keep_redacted,
            keys,
        };
        let mut listener = Listener { locations: &self.locations, problems, progress };
        let mut imported = import.run(&mut self.events, log, &mut listener)?;
        if self.timeline.is_some() {
            // Every row of a database is an event, however it looks.
            imported.unreadable = self.unreadable_rows(&imported).count();
        }
        Ok(imported)
    }

    /// The IDs under which a database has something that cannot be read as that event.
    pub(crate) fn unreadable_rows<L: Log>(
        &self,
        imported: &Imported<L>,
    ) -> impl Iterator<Item = EventId> {
        let ids = if let Locations::Database(ids) = &self.locations { &ids[..] } else { &[] };
        let is_held = |id| imported.room.as_ref().is_some_and(|room| room.holds(id));
        ids.iter().filter(move |id| !is_held(id) && imported.lack(id).is_none()).copied()
    }

    /// Turns the states of `/state` and `/send_join` responses into assumptions.
    pub(crate) fn store_responses(&mut self, room: &impl RoomView, version: RoomVersion) {
        let id = |event: &String| Some(parse_exported(event.as_bytes(), version).ok()?.id());
        for StateResponse { events, before } in self.state_responses.drain(..) {
            // A state of which some event is unusable would be a guess.
            let Some(ids) = events.iter().map(id).collect::<Option<Vec<_>>>() else { continue };
            let entries = ids.into_iter().map(|id| self.stored.groups.number(id, None)).collect();
            let group = self.stored.groups.add_list(entries);
            let before = match before {
                Before::Unknown => None,
                Before::Id(id) => Some(id),
                Before::Event(event) => id(&event),
            };
            self.stored.states.extend(before.map(|id| (id, StoredState::Before(group))));
            if before.is_none_or(|id| !room.has(&id)) {
                self.stored.current = Some(group);
            }
        }
    }
}

impl Locations {
    /// Names a line of the events file, counting from 1.
    fn name(&self, line: u64) -> String {
        match self {
            Self::Database(ids) => {
                ids.get(line as usize - 1).map(EventId::to_string).unwrap_or_default()
            }
            Self::Files(runs) => {
                let (first, file, places) = &runs[runs.partition_point(|run| run.0 <= line) - 1];
                let file = file.as_ref().map(|file| format!("{file}, ")).unwrap_or_default();
                match places.get((line - first) as usize) {
                    None => format!("{file}line {}", line - first + 1),
                    Some(Location::Line(number)) => format!("{file}line {number}"),
                    Some(Location::Event(number)) => format!("{file}event {number}"),
                }
            }
        }
    }
}

impl Observer for Listener<'_> {
    fn bad_line(&mut self, line: u64, error: LineError) {
        self.problems.note(&error, || self.locations.name(line));
    }

    fn progress(&mut self, stage: Stage, bytes_read: u64) {
        (self.progress)(stage, bytes_read);
    }
}

impl Spool {
    pub fn new() -> io::Result<Self> {
        Ok(Self { out: BufWriter::with_capacity(1 << 18, tempfile::tempfile()?), lines: 0 })
    }

    /// Adds a line. In JSON a line break can only be white space, so it is left out.
    pub fn push(&mut self, event: &[u8]) -> io::Result<()> {
        self.lines += 1;
        match event.contains(&b'\n') {
            false => self.out.write_all(event)?,
            true => {
                let mut lines = event.split(|&byte| byte == b'\n');
                lines.try_for_each(|line| self.out.write_all(line.trim_ascii_start()))?;
            }
        }
        self.out.write_all(b"\n")
    }

    pub fn finish(self) -> io::Result<EventsFile> {
        EventsFile::of(self.out.into_inner()?)
    }
}
