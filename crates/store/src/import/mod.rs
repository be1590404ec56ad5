//! Reading a file of events, one on each line and in any order, into a [`Room`].
//!
//! Lines are parsed and their signatures checked on every core, while the calling thread resolves.
//! A bad line is reported and skipped. The outcome depends only on which lines there are.
//!
//! ```no_run
//! use roomstate_store::FileLog;
//! use roomstate_store::import::{EventsFile, Import};
//!
//! let keys = roomstate_event::Keys::from_json(&std::fs::read("keys.json")?)?;
//! let mut file = EventsFile::open("events.jsonl".as_ref())?;
//! let mut bad_lines = Vec::new();
//! let imported = Import::new(&keys).run(&mut file, FileLog::scratch()?, &mut bad_lines)?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod damage;
mod exported;
mod lines;
mod other_formats;
mod survey;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;

use roomstate_event::{EventError, EventId, Keys, Pdu, RoomVersion, SignatureError};
use roomstate_room::{Answer, HistoryError, Log, Reach, Room, RoomError, begins_room};

pub use exported::{mark_reach, marked_reach, parse_exported};
pub use lines::EventsFile;
use survey::{Create, Subject, unsupported_version};

/// How to import.
#[derive(Clone, Debug)]
pub struct Import<'a> {
    /// The servers' keys.
    pub keys: &'a Keys,
    /// The room's create event. By default, that of the room to which most events belong.
    pub create: Option<EventId>,
    /// The room's ID. By default, the one that most events have.
    pub room_id: Option<&'a str>,
    /// Whether to take events that are unsigned, or signed under unknown keys. A signature that is
    /// wrong under a known key still keeps its event out.
    pub unverified: bool,
    /// How many threads check signatures. With one, all is done on the calling thread.
    pub threads: NonZeroUsize,
    /// The events whose redacted copies go into [`Imported::redacted_copies`].
    pub keep_redacted: KeepRedacted,
}

/// Which redacted copies to keep, of events that count only whole.
#[derive(Clone, Debug)]
pub enum KeepRedacted {
    /// Those of these events.
    Only(Vec<EventId>),
    /// All of them.
    All,
}

/// Hears how an import goes.
pub trait Observer {
    /// A line does not count. Lines are numbered from 1, and reported in order.
    fn bad_line(&mut self, line: u64, error: LineError);

    /// A pass over the file has come this far. It is called for every line.
    fn progress(&mut self, _stage: Stage, _bytes_read: u64) {}
}

/// Collects the bad lines.
impl Observer for Vec<(u64, LineError)> {
    fn bad_line(&mut self, line: u64, error: LineError) {
        self.push((line, error));
    }
}

/// What a pass over the file is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Skimming for the create event.
    FindingRoom,
    /// Checking signatures and resolving.
    Resolving,
    /// Working out the events that wait. An import itself never does that.
    CrossingGaps,
}

/// By redaction, how far an export says that it reaches, and its target if it no longer names that.
pub type Marks = BTreeMap<EventId, (Reach, Option<EventId>)>;

/// What a file came to.
#[derive(Debug)]
pub struct Imported<L> {
    /// The room, unless the file has no admissible copy of its create event.
    pub room: Option<Room<L>>,
    /// If there is no room, the event that it lacks. Rarely, several of which it is one.
    pub missing_create: Vec<EventId>,
    /// Validly signed copies that were asked for, and that the room refuses for being redacted.
    pub redacted_copies: HashMap<EventId, Pdu>,
    /// How many lines were taken [unverified](Import::unverified), by what kept them from being checked.
    pub unchecked: BTreeMap<SignatureError, u64>,
    /// How many lines are what is left of an event that has been cut or damaged. They have no ID.
    pub unreadable: usize,
    /// The file's marks. None of them has erased an event of the room.
    pub marks: Marks,
    /// The events that are in the file but not in the room.
    left_out: HashMap<EventId, Arc<Lack>>,
}

/// No signature covers a mark, so none may erase an event of the file.
fn judge_as_marked<L: Log>(room: &mut Room<L>, reaches: &Marks) -> Result<(), RoomError> {
    let unjudged = Vec::from_iter(room.unjudged_redactions());
    for (id, &(reach, named)) in reaches {
        let Some(position) = room.position(id).filter(|&it| room.verdict_at(it).is_ok()) else {
            continue;
        };
        let target = match (room.target_at(position)?, named) {
            (Some(_), _) if unjudged.binary_search(&position).is_err() => continue,
            (Some(target), _) if reach == Reach::Nobody || !room.holds(&target) => target,
            (None, Some(target)) if room.event(&target)?.is_none_or(|it| !it.is_whole()) => target,
            _ => continue,
        };
        room.judge_naming(position, target, reach)?;
    }
    Ok(())
}

/// What keeps an event that is in the file out of the room.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, thiserror::Error)]
pub enum Lack {
    /// The copy is fine, but there is no room to put it in.
    #[error("the room's create event is missing")]
    Create,
    /// Redaction strips a field that decides the verdict.
    #[error("the content hash does not match, and this event counts only as a whole copy")]
    WholeCopy,
    /// A key, or a valid signature.
    #[error(transparent)]
    Signature(SignatureError),
}

/// Why a line does not count.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LineError {
    /// It is not a PDU.
    #[error(transparent)]
    Invalid(#[from] EventError),
    /// It is not of this room.
    #[error(transparent)]
    Refused(#[from] HistoryError),
    /// It is not a good enough copy of this event. Another line may be.
    #[error("{0}: {1}")]
    Lacking(EventId, Lack),
}

/// Why a whole file is of no use.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    /// It cannot be read.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// No line looks like an event. The text says what the file seems to be.
    #[error("there are no events in it ({0})")]
    NoEvents(&'static str),
    /// The room's version is not supported.
    #[error("line {line}: {error}")]
    Unsupported {
        /// The line of the create event.
        line: u64,
        /// Which version it has.
        error: EventError,
    },
    /// The room's version, as a database gives it, is not supported.
    #[error(transparent)]
    Version(EventError),
    /// No event has the room ID that was asked for.
    #[error("none of its events is of the room {0}")]
    NoSuchRoom(String),
    /// The room's log failed.
    #[error(transparent)]
    Room(#[from] RoomError),
}

impl<'a> Import<'a> {
    /// An import on all cores.
    pub fn new(keys: &'a Keys) -> Self {
        let threads = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        let keep_redacted = KeepRedacted::Only(Vec::new());
        Self { keys, create: None, room_id: None, unverified: false, threads, keep_redacted }
    }

    /// Reads the file into a new room, which is kept in the empty `log`.
    pub fn run<L: Log>(
        &self,
        file: &mut EventsFile,
        log: L,
        observer: &mut dyn Observer,
    ) -> Result<Imported<L>, ImportError> {
        let subject = self.survey(file, observer).inspect_err(|error| {
            if let ImportError::NoEvents(_) = error {
                self.report_all_lines(file, observer);
            }
        })?;
        let (mut room, mut missing_create) = match &subject.create {
            Create::Found(create) if self.admits(create) => {
                (Some(Room::create(Pdu::clone(create), log)?), Vec::new())
            }
            Create::Found(create) => (None, vec![create.id()]),
            Create::Among(ids) => (None, ids.clone()),
        };

        let (mut left_out, mut redacted_copies) = (LeftOut::default(), HashMap::new());
        let (mut unchecked, mut unreadable) = (BTreeMap::new(), 0);
        let check = |line: &[u8]| {
            let checked = subject.check_line(line, self);
            let redaction =
                checked.as_ref().ok().filter(|(it, _)| it.event_type() == "m.room.redaction");
            let marked =
                redaction.and_then(|(it, _)| Some((it.id(), exported::marked_reach(line)?)));
            let hides_event = |error: &LineError| {
                damage::is_damaged(line)
                    || damage::is_altered(line, error, &subject.room_id, self.keys)
            };
            (checked.as_ref().is_err_and(hides_event), marked, checked)
        };
        let mut reaches = BTreeMap::new();
        file.for_each_line(self.threads, check, |place, (is_damaged, marked, checked)| {
            reaches.extend(marked);
            unreadable += usize::from(is_damaged);
            observer.progress(Stage::Resolving, place.bytes_read);
            let checked = checked.map(|(pdu, flaw)| {
                flaw.into_iter().for_each(|flaw| *unchecked.entry(flaw).or_default() += 1);
                pdu
            });
            match (checked, &mut room) {
                (Ok(pdu), _) if pdu.is_too_redacted() => {
                    left_out.note(pdu.id(), &Lack::WholeCopy);
                    redacted_copies.insert(pdu.id(), pdu);
                }
                (Ok(pdu), Some(room)) => match room.insert(&pdu) {
                    Err(RoomError::Refused(error)) => observer.bad_line(place.number, error.into()),
                    inserted => drop(inserted?),
                },
                (Ok(pdu), None) => left_out.note(pdu.id(), &Lack::Create),
                (Err(error), _) => {
                    if let LineError::Lacking(id, lack) = &error {
                        left_out.note(*id, lack);
                    }
                    observer.bad_line(place.number, error);
                }
            }
            Ok::<_, ImportError>(())
        })?;

        if let Some(room) = &mut room {
            judge_as_marked(room, &reaches)?;
        }
        let mut left_out = left_out.events;
        match &room {
            Some(room) => left_out.retain(|id, _| !room.holds(id)),
            None => missing_create
                .retain(|id| left_out.get(id).is_none_or(|lack| **lack != Lack::Create)),
        }
        missing_create.sort_unstable();
        Ok(Imported {
            room,
            missing_create,
            redacted_copies,
            unchecked,
            unreadable,
            marks: reaches,
            left_out,
        })
    }

    /// Whether this copy can be part of a room.
    fn admits(&self, pdu: &Pdu) -> bool {
        self.check_signatures(pdu).is_ok() && !pdu.is_too_redacted()
    }

    /// If the event is taken unverified, gives what kept it from being checked.
    fn check_signatures(&self, pdu: &Pdu) -> Result<Option<SignatureError>, SignatureError> {
        match pdu.verify(self.keys) {
            Err(error) if !self.unverified || matches!(error, SignatureError::Bad { .. }) => {
                Err(error)
            }
            checked => Ok(checked.err()),
        }
    }

    /// Says what is wrong with each line of a file in which none looks like an event.
    fn report_all_lines(&self, file: &mut EventsFile, observer: &mut dyn Observer) {
        let fault = |line: &[u8]| Pdu::parse(line, RoomVersion::V11).err();
        // The file is unusable already, so a failure to read it again adds nothing.
        let _: io::Result<()> = file.for_each_line(self.threads, fault, |place, fault| {
            fault.into_iter().for_each(|error| observer.bad_line(place.number, error.into()));
            Ok(())
        });
    }
}

impl<L: Log> Imported<L> {
    /// The answer at an event. One that is not in the room is missing itself, unless it is only
    /// the create event that it lacks; so this is never [`Answer::Unknown`].
    pub fn answer(&mut self, id: &EventId) -> Result<Answer, RoomError> {
        Ok(match self.room.as_mut().map(|room| room.answer(id)).transpose()? {
            None if self.lack(id) == Some(&Lack::Create) => {
                Answer::Waiting { missing: self.missing_create.clone() }
            }
            None | Some(Answer::Unknown) => Answer::Waiting { missing: vec![*id] },
            Some(answer) => answer,
        })
    }

    /// Why an event that is in the file is not in the room.
    pub fn lack(&self, id: &EventId) -> Option<&Lack> {
        self.left_out.get(id).map(Arc::as_ref)
    }

    /// The events that are in the file but not resolved, in the order of their IDs.
    pub fn unresolved(&self) -> Vec<EventId> {
        let waiting = self.room.iter().flat_map(Room::waiting);
        let mut ids: Vec<_> = waiting.chain(self.left_out.keys().copied()).collect();
        ids.sort_unstable();
        ids
    }

    /// How many events are not resolved, the unreadable ones among them.
    pub fn unresolved_len(&self) -> usize {
        self.unresolved().len() + self.unreadable
    }
}

/// A usable copy of an event, with what kept its signatures from being checked, if anything did.
type Checked = (Pdu, Option<SignatureError>);

/// With the wrong keys a whole room ends up here, so equal reasons are shared.
#[derive(Default)]
struct LeftOut {
    events: HashMap<EventId, Arc<Lack>>,
    reasons: HashSet<Arc<Lack>>,
}

impl LeftOut {
    /// Of several copies, the one that comes closest gives the reason.
    fn note(&mut self, id: EventId, lack: &Lack) {
        if self.events.get(&id).is_none_or(|known| lack < known) {
            let shared = self.reasons.get(lack).cloned().unwrap_or_else(|| lack.clone().into());
            self.reasons.insert(Arc::clone(&shared));
            self.events.insert(id, shared);
        }
    }
}

impl Subject {
    /// A line as an admissible copy of an event of this room.
    fn check_line(&self, line: &[u8], import: &Import) -> Result<Checked, LineError> {
        let check = |version| self.check_line_as(line, version, import);
        let checked = match &self.create {
            Create::Found(create) => check(create.version()),
            Create::Among(_) if EventId::from_room_id(&self.room_id).is_some() => {
                check(RoomVersion::V12)
            }
            // The others give most events the same ID. Where they differ, the signature tells it.
            Create::Among(_) => check(RoomVersion::V11).or_else(|error| {
                let older = RoomVersion::ALL.into_iter().filter(|it| *it < RoomVersion::V11);
                let fits = |checked: &Result<_, _>| {
                    matches!(checked, Ok(_) | Err(LineError::Lacking(_, Lack::WholeCopy)))
                };
                older.map(check).find(fits).unwrap_or(Err(error))
            }),
        };
        checked.map_err(|error| match error {
            LineError::Lacking(..) => error,
            _ => unsupported_version(line).map_or(error, LineError::Invalid),
        })
    }

    fn check_line_as(
        &self,
        line: &[u8],
        version: RoomVersion,
        import: &Import,
    ) -> Result<Checked, LineError> {
        let checked = self.check_event(parse_exported(line, version)?, import);
        let Err(LineError::Lacking(_, Lack::Signature(SignatureError::Bad { .. }))) = checked
        else {
            return checked;
        };
        // The signature may hold without a field that an exporter has added.
        self.check_event(exported::parse_shortened(line, version)?, import).or(checked)
    }

    fn check_event(&self, pdu: Pdu, import: &Import) -> Result<Checked, LineError> {
        if pdu.room_id() != self.room_id {
            return Err(HistoryError::OtherRoom(pdu.room_id().into()).into());
        }
        let create = match &self.create {
            Create::Found(create) => Some(create.id()),
            Create::Among(ids) => ids.first().copied(),
        };
        if let Some(create) = create.filter(|&create| begins_room(&pdu) && create != pdu.id()) {
            return Err(HistoryError::OtherCreate(create).into());
        }
        let lacking = |lack| LineError::Lacking(pdu.id(), lack);
        let unchecked = import.check_signatures(&pdu).map_err(|it| lacking(Lack::Signature(it)))?;
        match &import.keep_redacted {
            KeepRedacted::Only(kept) if pdu.is_too_redacted() && !kept.contains(&pdu.id()) => {
                Err(lacking(Lack::WholeCopy))
            }
            _ => Ok((pdu, unchecked)),
        }
    }
}
