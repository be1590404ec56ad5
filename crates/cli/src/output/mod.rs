//! Answers, for people and as JSON.

mod assumed;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};
use std::io::{self, BufWriter, StdoutLock, Write};
use std::process::ExitCode;

use roomstate_certificate::{At, Finding};
use roomstate_event::{EventId, RoomId, SignatureError};
use roomstate_room::Resolved;
use roomstate_store::import::Lack;
use serde::{Deserialize, Serialize};

pub use self::assumed::Assumed;

/// Writes a line to standard error. Names come from strangers, so control characters are escaped.
pub fn tell(message: impl Display) {
    // If nobody is listening, the work should still go on.
    let _ = io::stderr().write_all(format!("{}\n", Printable(&message.to_string())).as_bytes());
}

/// Standard output, in the form that was asked for.
pub struct Printer {
    out: BufWriter<StdoutLock<'static>>,
    json: bool,
    is_verified: bool,
}

impl Printer {
    /// A printer of text for people, or of one JSON object a line.
    pub fn new(json: bool) -> Self {
        let out = BufWriter::with_capacity(1 << 16, io::stdout().lock());
        Self { out, json, is_verified: true }
    }

    /// Unless all signatures were checked, every answer is going to say so.
    pub fn verified(self, is_verified: bool) -> Self {
        Self { is_verified, ..self }
    }

    /// Prints one answer.
    pub fn print(&mut self, answer: &(impl Serialize + Display)) -> io::Result<()> {
        if self.json { self.print_json(answer) } else { self.print_text(answer) }
    }

    /// Prints one JSON object.
    pub fn print_json(&mut self, answer: &impl Serialize) -> io::Result<()> {
        #[derive(Serialize)]
        struct Unverified<T> {
            #[serde(flatten)]
            answer: T,
            verified: bool,
        }
        match self.is_verified {
            true => serde_json::to_writer(&mut self.out, answer)?,
            false => serde_json::to_writer(&mut self.out, &Unverified { answer, verified: false })?,
        }
        writeln!(self.out)
    }

    /// Prints one answer for people.
    pub fn print_text(&mut self, answer: &impl Display) -> io::Result<()> {
        writeln!(self.out, "{answer}")?;
        let warning = console::style("UNVERIFIED: not all signatures were checked.").yellow();
        if self.is_verified { Ok(()) } else { writeln!(self.out, "  {warning}") }
    }

    /// Writes out what is buffered.
    pub fn finish(mut self) -> io::Result<()> {
        self.out.flush()
    }
}

/// Prints the events right after some gaps.
pub fn print_gaps(events: BTreeSet<EventId>, json: bool) -> anyhow::Result<ExitCode> {
    let mut out = io::stdout().lock();
    events.iter().try_for_each(|id| match json {
        true => writeln!(out, "{}", serde_json::json!({"assume_at": id})),
        false => writeln!(out, "{id}"),
    })?;
    Ok(ExitCode::SUCCESS)
}

/// In UTC, unless the sender has made up a time that no calendar has.
pub fn date(milliseconds: i64) -> String {
    match time::UtcDateTime::from_unix_timestamp(milliseconds.div_euclid(1000)) {
        Ok(it) => format!("{} {:02}:{:02}:{:02}", it.date(), it.hour(), it.minute(), it.second()),
        Err(_) => format!("{milliseconds} ms"),
    }
}

/// The answer at an event.
#[derive(Serialize)]
pub struct EventAnswer {
    /// The event that was asked about.
    pub event_id: EventId,
    /// What there is to say.
    #[serde(flatten)]
    pub status: Status,
}

/// An event's verdict with the state before it, or what stands in the way.
#[derive(Serialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum Status {
    Accepted {
        #[serde(flatten)]
        before: State,
        seal: String,
    },
    Rejected {
        #[serde(flatten)]
        before: State,
        seal: String,
        /// The rule's number in the specification.
        rule: &'static str,
        reason: &'static str,
    },
    NotYetResolvable(Missing),
    Assumed(Assumed),
}

impl Status {
    /// The status of a resolved event, perhaps with the whole state before it.
    pub fn resolved(resolved: &Resolved, state: Option<Vec<Entry>>) -> Self {
        let Resolved { verdict, state_hash, entries, seal } = *resolved;
        let before = State { state_hash: state_hash.to_string(), entries, state };
        let seal = seal.to_string();
        match verdict {
            Ok(()) => Self::Accepted { before, seal },
            Err(rule) => {
                Self::Rejected { before, seal, rule: rule.number(), reason: rule.reason() }
            }
        }
    }
}

/// What a certificate binds.
#[derive(Serialize)]
pub struct Found {
    #[serde(flatten)]
    subject: Subject,
    #[serde(flatten)]
    pub state: State,
    room_id: RoomId,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Subject {
    Event { event_id: EventId, status: &'static str },
    Heads { heads: Vec<EventId> },
}

impl Found {
    /// Without the state's entries.
    pub fn new(finding: &Finding) -> Self {
        let status = if finding.accepted { "accepted" } else { "rejected" };
        let subject = match finding.at.clone() {
            At::Event(event_id) => Subject::Event { event_id, status },
            At::Heads(heads) => Subject::Heads { heads },
        };
        let (state_hash, entries) = (finding.state_hash.to_string(), finding.entries);
        let state = State { state_hash, entries, state: None };
        Self { subject, state, room_id: finding.room.room_id.clone() }
    }
}

/// A type, a state key and the event that holds them.
pub type Entry = (String, String, EventId);

/// A state: its hash and size, and on request all of it.
#[derive(Serialize)]
pub struct State {
    pub state_hash: String,
    pub entries: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub state: Option<Vec<Entry>>,
}

/// What must still come.
#[derive(Serialize, Deserialize)]
pub struct Missing {
    /// Events of which there is no admissible copy.
    missing: Vec<EventId>,
    /// The servers and key IDs that the copies at hand of those events are signed with.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    missing_keys: Vec<(String, String)>,
    /// What is wrong with the copies at hand, for those that have one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    reasons: BTreeMap<EventId, String>,
    /// All that a server tells of that: those that count only whole, and have come redacted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    only_redacted: Vec<EventId>,
}

impl Missing {
    /// Names the events, each with what `lack` knows of it.
    pub fn new<'a>(missing: Vec<EventId>, lack: impl Fn(&EventId) -> Option<&'a Lack>) -> Self {
        let (mut missing_keys, mut reasons) = (Vec::new(), BTreeMap::new());
        for (id, lack) in missing.iter().filter_map(|id| Some((*id, lack(id)?))) {
            reasons.insert(id, lack.to_string());
            if let Lack::Signature(SignatureError::UnknownKey { server, key_id }) = lack {
                missing_keys.push((server.clone(), key_id.clone()));
            }
        }
        missing_keys.sort_unstable();
        missing_keys.dedup();
        Self { missing, missing_keys, reasons, only_redacted: Vec::new() }
    }

    /// Whether all that it says is that this event has not come.
    pub fn is_only(&self, id: &EventId) -> bool {
        self.missing == [*id]
            && self.missing_keys.len() + self.reasons.len() + self.only_redacted.len() == 0
    }
}

impl Display for EventAnswer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ", self.event_id)?;
        match &self.status {
            Status::Accepted { before, .. } => write!(f, "accepted\n  state before it: {before}"),
            Status::Rejected { before, rule, reason, .. } => {
                write!(f, "rejected by rule {rule}: {reason}\n  state before it: {before}")
            }
            Status::NotYetResolvable(missing) => write!(f, "not yet resolvable{missing}"),
            Status::Assumed(assumed) => assumed.fmt(f),
        }
    }
}

impl Display for Found {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.subject {
            Subject::Event { event_id, status } => {
                write!(f, "{event_id} {status}\n  state before it: {}", self.state)
            }
            Subject::Heads { heads } => {
                write!(f, "{}", Printable(&self.room_id))?;
                heads.iter().try_for_each(|head| write!(f, "\n  head {head}"))?;
                write!(f, "\n  state after them: {}", self.state)
            }
        }
    }
}

impl Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.state_hash, Count(self.entries as usize, "entry"))?;
        self.state.iter().flatten().try_for_each(|(event_type, state_key, id)| {
            write!(f, "\n    {id} {} {state_key:?}", Printable(event_type))
        })
    }
}

/// One indented line for each event, each after a line break.
impl Display for Missing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.missing.iter().try_for_each(|id| match self.reasons.get(id) {
            Some(reason) => write!(f, "\n  missing {id}: {}", Printable(reason)),
            None if self.only_redacted.contains(id) => {
                write!(f, "\n  missing {id}: only a redacted copy has come")
            }
            None => write!(f, "\n  missing {id}"),
        })?;
        let is_told = |key_id| self.reasons.values().any(|reason| reason.contains(key_id));
        self.missing_keys.iter().filter(|(_, key_id)| !is_told(key_id)).try_for_each(
            |(server, id)| {
                write!(f, "\n  missing the key {} of {}", Printable(id), Printable(server))
            },
        )
    }
}

/// The warning on an answer about the present that leaves out so many events.
pub struct Waiting(pub usize);

impl Display for Waiting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let events = Count(self.0, "event");
        let warning =
            format!("INCOMPLETE: this leaves out {events} waiting for ancestors or keys.");
        console::style(warning).yellow().bold().fmt(f)
    }
}

/// A number with its noun, such as "2 entries".
pub struct Count(pub usize, pub &'static str);

impl Display for Count {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self(1, noun) => write!(f, "1 {noun}"),
            Self(count, "entry") => write!(f, "{count} entries"),
            Self(count, noun) => write!(f, "{count} {noun}s"),
        }
    }
}

/// A type, and its state key unless that is empty.
pub struct KeyName<'a>(pub &'a str, pub &'a str);

impl Display for KeyName<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let space = if self.1.is_empty() { "" } else { " " };
        write!(f, "{}{space}{}", Printable(self.0), Printable(self.1))
    }
}

/// Text that cannot steer a terminal, fake a line or turn one round.
pub struct Printable<'a>(pub &'a str);

impl Display for Printable<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.chars().try_for_each(|character| match character {
            _ if character.is_control() => character.escape_debug().fmt(f),
            _ if steers_text(character) => character.escape_unicode().fmt(f),
            _ => character.fmt(f),
        })
    }
}

/// The same for canonical JSON, which keeps its meaning.
pub struct PrintableJson<'a>(pub &'a str);

impl Display for PrintableJson<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.chars().try_for_each(|it| match it.is_control() || steers_text(it) {
            true => write!(f, "\\u{:04x}", u32::from(it)),
            false => it.fmt(f),
        })
    }
}

/// Line and paragraph separators, and what sets the direction of writing.
fn steers_text(character: char) -> bool {
    matches!(
        character,
        '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}'
    )
}
