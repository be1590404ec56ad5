//! Everything that clients sent and got back, and what was done to the servers meanwhile.
//!
//! Servers and rooms go by their numbers. Times are microseconds since the run began.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use roomstate_event::EventId;
use serde::Serialize;

use super::fault::Fault;
use super::figures::Figures;
use super::promise::Promise;

pub type Micros = u64;

/// The most rooms that a run has without `--many-rooms`.
const USUAL_ROOMS: usize = 10;

/// The whole of one run. The checker sees this and the events, and nothing else.
#[derive(Default)]
pub struct Record {
    /// Servers below this number hold every room. The others are newcomers.
    pub residents: usize,
    /// Servers below this number have replicas.
    pub replicas: usize,
    pub names: Vec<String>,
    pub calls: Vec<Call>,
    /// The places in `calls` of the presents that an audit asked beyond the usual rooms. A server that
    /// has just started must refuse them, so their number says how many rooms there are, and no more.
    pub further_audits: HashSet<usize>,
    pub faults: Vec<Injected>,
    /// How often an attacker made each kind of move.
    pub moves: BTreeMap<String, usize>,
    pub disk_losses: Vec<DiskLoss>,
    /// Panics, and ends of a process that no fault explains.
    pub crashes: Vec<String>,
    /// What was found broken while the run went on.
    pub breaches: Vec<(Promise, String)>,
    pub overload: Option<Figures>,
    /// When the last fault was over.
    pub healed: Micros,
    /// When the servers were seen to agree after that, or what they still differed in.
    pub converged: Option<Result<Micros, String>>,
    /// What the servers held in the end.
    pub holdings: Vec<Holding>,
    /// The events that newcomers held in the end of a room that the residents only mirror. A mirror
    /// may have lost one that it never acknowledged, and cannot read it back from a newcomer.
    pub at_newcomers: HashSet<EventId>,
}

/// One request and its outcome.
#[derive(Clone, Debug, Serialize)]
pub struct Call {
    pub server: usize,
    pub room: usize,
    pub time: Range<Micros>,
    pub asked: Asked,
    pub got: Got,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub enum Asked {
    Save(Vec<EventId>),
    Send,
    StateAt(EventId),
    Current,
    Join,
}

#[derive(Clone, Debug, Serialize)]
pub enum Got {
    /// An acknowledgement.
    Saved {
        saved: Vec<EventId>,
        refused: Vec<String>,
        /// How many lost disks the events are said to survive.
        copies: usize,
    },
    State(Box<State>),
    NotYetResolvable {
        missing: Vec<EventId>,
        lacks_keys: bool,
    },
    /// 404.
    Unknown,
    /// 403, which the room's rules may give to a new event.
    Forbidden,
    /// 429 or 503.
    Busy {
        retry_hint: bool,
    },
    /// A join found no contact that it could verify.
    NoContact(String),
    /// No connection, or no whole answer in time.
    Silence,
    /// Anything that the interface does not allow.
    Nonsense(String),
}

/// A resolved answer.
#[derive(Clone, Debug, Serialize)]
pub struct State {
    pub at: Place,
    pub accepted: bool,
    pub state_hash: String,
    pub entries: u64,
    /// The seals that the answer gave, or that its certificate started from.
    pub seals: Vec<(EventId, String)>,
    /// How many events an answer about the present says that it leaves out.
    pub waiting: Option<usize>,
    /// Whether an answer about the present says that its server lacks nothing.
    pub caught_up: Option<bool>,
    pub proof: Proof,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum Place {
    Before(EventId),
    After(Vec<EventId>),
}

/// What became of an answer's certificate.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub enum Proof {
    /// It was not asked for, or its transfer broke off.
    Unseen,
    /// It proves the answer, and a tampered copy proved nothing else.
    Verified,
    /// Its server denies that there is one.
    Denied,
    Failed(String),
}

#[derive(Clone, Debug, Serialize)]
pub struct Injected {
    pub fault: Fault,
    pub servers: Vec<usize>,
    pub time: Range<Micros>,
}

/// A time in which a server may have lost what it had made durable.
#[derive(Clone, Debug, Serialize)]
pub struct DiskLoss {
    pub server: usize,
    pub time: Range<Micros>,
}

/// One server's export of one room.
#[derive(Default)]
pub struct Holding {
    pub server: usize,
    pub room: usize,
    pub events: Vec<EventId>,
    /// Those of the events that have no content.
    pub blank: HashSet<EventId>,
    /// Lines that are no validly signed event.
    pub damaged: Vec<String>,
}

impl Record {
    /// Notes that the present which a server has just been asked for was part of an audit.
    pub fn note_audit(&mut self, server: usize, room: usize) {
        if room >= USUAL_ROOMS {
            let is_it =
                |it: &Call| (it.server, it.room) == (server, room) && it.asked == Asked::Current;
            self.further_audits.extend(self.calls.iter().rposition(is_it));
        }
    }

    /// Whether the server's disk may have lost something in this time.
    pub fn disk_lost(&self, server: usize, from: Micros, to: Micros) -> bool {
        let overlaps = |loss: &DiskLoss| loss.time.start <= to && from <= loss.time.end;
        self.disk_losses.iter().any(|loss| loss.server == server && overlaps(loss))
    }

    /// Writes the faults, the disk losses and the calls, one JSON object a line.
    pub fn write(&self, path: &Path) -> anyhow::Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        write_lines(&mut file, &self.faults)?;
        write_lines(&mut file, &self.disk_losses)?;
        write_lines(&mut file, &self.calls)?;
        Ok(file.flush()?)
    }
}

fn write_lines(file: &mut impl Write, items: &[impl Serialize]) -> anyhow::Result<()> {
    items.iter().try_for_each(|item| Ok(writeln!(file, "{}", serde_json::to_string(item)?)?))
}

impl Call {
    /// The events that this call had acknowledged.
    pub fn saved(&self) -> &[EventId] {
        self.got.saved()
    }

    pub fn state(&self) -> Option<&State> {
        match &self.got {
            Got::State(state) => Some(state),
            _ => None,
        }
    }
}

impl Got {
    /// The events that this acknowledges.
    pub fn saved(&self) -> &[EventId] {
        match self {
            Self::Saved { saved, .. } => saved,
            _ => &[],
        }
    }
}

impl Place {
    pub fn events(&self) -> &[EventId] {
        match self {
            Self::Before(event) => std::slice::from_ref(event),
            Self::After(heads) => heads,
        }
    }
}
