//! What a machine writes down: one JSON object a line. Nothing here is judged yet.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use roomstate_event::EventId;
use roomstate_node::join::Stage;
use serde::{Deserialize, Serialize};

use super::clients::Household;
use super::harborline::Weather;
use super::inbox::Inbox;
use super::meter::{Spent, Stretch};
use super::moderation::Audit;
use super::schedule::Schedule;
use super::stock::Stock;

/// Times are milliseconds from the storm's start.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    /// Written by the first host alone.
    Setup(Box<Setup>),
    Join(Box<Join>),
    Inbox(Inbox),
    Household(Household),
    User(User),
    /// The events of a spammer and its moderator, once a resident has acknowledged them all.
    Spam(Vec<EventId>),
    Audit(Audit),
    /// A remark of a wide storm, and when and as what it was acknowledged.
    Said(usize, Option<(f64, EventId)>),
    Load(Load),
    Outage(Outage),
    /// An event that was made during the storm.
    Event(Box<serde_json::value::RawValue>),
    Timeline(Timeline),
    Ending(Ending),
    Usage(Usage),
    /// What an honest server has spent a stretch of time on.
    Spent(usize, Stretch, Spent),
    /// How much longer than the planned round trip a handshake with a new host took.
    FirstPacket(f64),
    /// How long after the planned heal this host first got through to the other side.
    Healed(Option<f64>),
    /// The type of the file system that has this host's data folders.
    FileSystem(String),
    /// Something that spoils the run, such as a server that has crashed.
    Trouble(String),
    /// A host's last record.
    Done {
        host: usize,
        /// What its busiest network interface has sent, if there are several hosts.
        sent_mib: Option<f64>,
    },
}

/// All that it takes to work out the cast and the room again.
#[derive(Debug, Serialize, Deserialize)]
pub struct Setup {
    pub script: Script,
    pub hosts: Vec<String>,
    pub first_port: u16,
    pub goals: Goals,
    pub stock: Stock,
}

/// How far the newcomers go.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Goals {
    All(Stage),
    /// The others stay members.
    OneResidentIn(NonZeroUsize),
}

impl Goals {
    /// The last stage of the newcomer at this place in the schedule's `arrivals`.
    pub fn of(self, arrival: usize) -> Stage {
        match self {
            Self::All(stage) => stage,
            Self::OneResidentIn(count) if (arrival + 1) % count == 0 => Stage::Resident,
            Self::OneResidentIn(_) => Stage::Verified,
        }
    }
}

/// A drawn schedule is recorded as its seed, because at full size it takes a megabyte.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Script {
    Drawn(Weather),
    Given(Box<Schedule>),
}

impl Script {
    pub fn schedule(&self) -> Result<Schedule> {
        let schedule = match self {
            Self::Drawn(weather) => weather.schedule(),
            Self::Given(schedule) => Schedule::clone(schedule),
        };
        schedule.check().context("the schedule cannot be run")?;
        Ok(schedule)
    }
}

/// A stage's place among the three that a storm times. No resident here is a plain Matrix server.
pub fn place_of(stage: Stage) -> usize {
    match stage {
        Stage::Unverified | Stage::Verified => 0,
        Stage::WholeState => 1,
        Stage::Resident => 2,
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Join {
    /// Its place in the schedule's `arrivals`.
    pub arrival: usize,
    /// When each of the three stages was reported.
    pub reached_ms: [Option<f64>; 3],
    /// Every different answer that it gave. There should be one.
    pub answers: Vec<Answer>,
    /// The power levels in its whole state, if that could be asked for.
    pub power_levels: Option<EventId>,
    pub requests: usize,
    /// The last refusal.
    pub error: Option<String>,
    /// When its user's first message was acknowledged.
    pub message: Option<(f64, EventId)>,
    /// The last refusal of that message.
    pub message_error: Option<String>,
    /// What the newcomer had downloaded by then, where the network is simulated.
    pub downloaded_bytes: Option<u64>,
    /// From when a lying notary and a lying contact gave it a false state, until it withdrew that.
    pub misled: Option<Wait>,
    /// An event that it sent on default settings, just after the room's only notary had gone down.
    pub without_notary: Option<Wait>,
}

/// Something that may never have ended.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Wait {
    pub from_ms: f64,
    pub until_ms: Option<f64>,
    /// The event whose acknowledgement ended it.
    pub event_id: Option<EventId>,
}

impl Wait {
    pub fn since(from_ms: f64) -> Self {
        Self { from_ms, until_ms: None, event_id: None }
    }

    pub fn ms(self) -> Option<f64> {
        Some(self.until_ms? - self.from_ms)
    }
}

/// The fields of a join's status that are checked or reported.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub event_id: EventId,
    pub status: String,
    pub state_hash: String,
    pub entries: u64,
    pub basis: String,
    pub sender: String,
    pub certificate_bytes: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct User {
    /// Its place in the schedule's `users`.
    pub user: usize,
    pub acknowledged: Option<(f64, EventId)>,
}

/// From a kill or a pause until the server is ready again.
#[derive(Debug, Serialize, Deserialize)]
pub struct Outage {
    pub server: usize,
    pub from_ms: f64,
    pub until_ms: Option<f64>,
}

/// When an honest resident had resolved what.
#[derive(Debug, Serialize, Deserialize)]
pub struct Timeline {
    pub server: usize,
    /// The users' joins that are timed, in the schedule's order.
    pub probes_ms: Vec<Option<u32>>,
    /// The same for the newcomers' messages.
    pub messages_ms: Vec<Option<u32>>,
    /// The same for the remarks of a wide storm.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub talk_ms: Vec<Option<u32>>,
    /// When it held both sides and had resolved an event that descends from both.
    pub merged_ms: Option<u32>,
    /// How many events it had at the end.
    pub events: usize,
}

/// A server's current state, once all is quiet.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ending {
    pub server: usize,
    pub state: Option<Current>,
    /// Why it gave none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Current {
    pub heads: Vec<EventId>,
    pub state_hash: String,
    /// Only a member has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<Membership>,
}

impl Current {
    pub fn is_fresh(&self) -> bool {
        self.member.as_ref().is_none_or(|member| !member.stale)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Membership {
    pub stale: bool,
}

/// What one server has used. Memory, disk and connections are peaks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub server: usize,
    pub memory_mib: f64,
    /// The peak memory without the program's pages, which an empty server has too and all servers
    /// share.
    #[serde(default)]
    pub own_memory_mib: f64,
    pub disk_mib: f64,
    pub cpu_seconds: f64,
    pub connections: usize,
    /// Known only where the network is simulated.
    pub sent_mib: Option<f64>,
}

/// One server's counters, since its start.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub server: usize,
    /// When this reading was planned.
    pub due_ms: u64,
    pub at_ms: f64,
    pub cpu_seconds: f64,
    /// The questions that it has put to witnesses, for members.
    pub asked: u64,
    /// Its answers with any status, by route. A room's routes have only their last part.
    pub answered: BTreeMap<String, u64>,
}

/// One host's file of records. Each is written at once, so that a run can be looked at midway.
pub struct Recorder(Mutex<File>);

impl Recorder {
    pub fn create(folder: &Path, host: usize) -> Result<(Self, PathBuf)> {
        let path = folder.join(format!("records-{host}.jsonl"));
        let file = fs::create_dir_all(folder).and_then(|()| File::create(&path));
        let file = file.with_context(|| format!("cannot write {}", path.display()))?;
        Ok((Self(Mutex::new(file)), path))
    }

    /// A failure shows in the report, as a join that is unfinished or a host that is not done.
    pub fn write(&self, record: &Record) {
        let line = serde_json::to_string(record).unwrap_or_default() + "\n";
        if let Err(error) = self.0.lock().write_all(line.as_bytes()) {
            eprintln!("cannot write a record: {error}");
        }
    }

    pub fn trouble(&self, text: String) {
        eprintln!("{text}");
        self.write(&Record::Trouble(text));
    }
}

/// The records in these files, and in the files of records anywhere below these folders.
pub fn read(paths: &[PathBuf]) -> Result<Vec<Record>> {
    let (mut records, mut paths) = (Vec::new(), paths.to_vec());
    while let Some(path) = paths.pop() {
        let context = || format!("cannot read {}", path.display());
        if path.is_dir() {
            for entry in fs::read_dir(&path).with_context(context)? {
                let entry = entry?;
                if entry.path().is_dir()
                    || entry.file_name().as_encoded_bytes().starts_with(b"records-")
                {
                    paths.push(entry.path());
                }
            }
        } else {
            for line in fs::read_to_string(&path).with_context(context)?.lines() {
                records.push(serde_json::from_str(line).with_context(context)?);
            }
        }
    }
    Ok(records)
}
