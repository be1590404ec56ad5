//! What a comparison has found, for people and as JSON. Pairs are in the order of the arguments.

use std::fmt::{self, Display, Formatter};

use console::style;
use roomstate_event::{EventId, RoomId};
use roomstate_offline::MissingRows;
use serde::Serialize;

use crate::output::{Count, KeyName, Missing, Printable, Waiting};
use crate::source::{Answer, Holding};

const LETTERS: [char; 2] = ['A', 'B'];

#[derive(Serialize)]
pub struct Report {
    pub status: Finding,
    room_id: RoomId,
    /// Whether some of the states that were compared rest on assumptions.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub assumed: bool,
    /// Whether all signatures were checked. The printer says it if not.
    #[serde(skip)]
    pub is_verified: bool,
    /// How many events the two sides hold and cannot resolve yet. Those are not compared.
    waiting: usize,
    sides: [Side; 2],
    split: Option<Split>,
    /// Which states `entries` is about.
    compared: Option<Compared>,
    differing_entries: usize,
    pub entries: Vec<DifferingEntry>,
    /// With a side that has no seals: at how many events its state was looked at.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub states_compared: Option<usize>,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    Same,
    /// One side lacks events that the other has, or events wait for some that neither has.
    LacksEvents,
    /// A Matrix server has not told its forward extremities, so it may have newer events. Or a
    /// database lacks rows.
    Incomplete,
    /// Whether or not one also lacks events.
    ComputedDifferently,
}

#[derive(Serialize)]
pub struct Side {
    name: String,
    resolved: Option<usize>,
    waiting: Option<usize>,
    /// The earlier name of `waiting`.
    unresolved: Option<usize>,
    pub lacks: Option<Gap>,
    #[serde(skip_serializing_if = "Option::is_none")]
    stored_wrongly: Option<StoredWrongly>,
    #[serde(skip_serializing_if = "MissingRows::is_empty")]
    missing_rows: MissingRows,
}

/// How often a database has stored something else than its own events give.
#[derive(Serialize)]
pub struct StoredWrongly {
    pub states: usize,
    pub verdicts: usize,
}

/// The events that the other side has resolved, and this one has not.
#[derive(Serialize)]
pub struct Gap {
    /// How many, if both have seals.
    pub events: Option<usize>,
    pub first: EventId,
    /// What that one waits for here.
    #[serde(flatten)]
    pub why: Option<Missing>,
}

/// The first event for which the two have different results.
#[derive(Serialize)]
pub struct Split {
    pub event_id: EventId,
    pub answers: Option<[Answer; 2]>,
    /// Whether each is wrong, by a step that this program has taken itself.
    pub wrong: Option<[bool; 2]>,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Compared {
    Before(EventId),
    After(EventId),
    Current,
}

#[derive(Serialize)]
pub struct DifferingEntry {
    #[serde(rename = "type")]
    pub event_type: Option<String>,
    pub state_key: Option<String>,
    pub event_ids: [Option<EventId>; 2],
}

impl Side {
    pub fn of(name: &str, holding: &Holding) -> Self {
        let (resolved, unresolved) = (Some(holding.resolved), Some(holding.unresolved));
        Self { resolved, waiting: unresolved, unresolved, ..Self::unknown(name) }
    }

    pub fn unknown(name: &str) -> Self {
        let (resolved, waiting, unresolved, lacks, stored_wrongly, missing_rows) =
            Default::default();
        Self {
            name: name.into(),
            resolved,
            waiting,
            unresolved,
            lacks,
            stored_wrongly,
            missing_rows,
        }
    }
}

impl Report {
    pub fn new(room_id: &RoomId, sides: [Side; 2]) -> Self {
        let waiting = sides.iter().filter_map(|side| side.waiting).sum();
        let is_lacking = waiting > 0 || sides.iter().any(|side| side.lacks.is_some());
        Self {
            status: if is_lacking { Finding::LacksEvents } else { Finding::Same },
            room_id: room_id.into(),
            assumed: false,
            is_verified: true,
            waiting,
            sides,
            split: None,
            compared: None,
            differing_entries: 0,
            entries: Vec::new(),
            states_compared: None,
        }
    }

    pub fn set_split(&mut self, split: Split) {
        (self.status, self.split) = (Finding::ComputedDifferently, Some(split));
    }

    /// The two sides are compared by what their events give, which a database need not have stored.
    pub fn set_stored_wrongly(&mut self, side: usize, faults: Option<StoredWrongly>) {
        if faults.is_some() {
            (self.status, self.sides[side].stored_wrongly) = (Finding::ComputedDifferently, faults);
        }
    }

    pub fn set_missing_rows(&mut self, side: usize, rows: MissingRows) {
        if matches!(self.status, Finding::Same) && !rows.is_empty() {
            self.status = Finding::Incomplete;
        }
        self.sides[side].missing_rows = rows;
    }

    pub fn set_heads_unknown(&mut self) {
        if let Finding::Same = self.status {
            self.status = Finding::Incomplete;
        }
    }

    pub fn set_entries(&mut self, compared: Compared, entries: Vec<DifferingEntry>) {
        (self.compared, self.differing_entries) = (Some(compared), entries.len());
        self.entries = entries;
    }

    /// Labels the report with what a side has not checked.
    pub fn labelled(self, (assumed, is_verified): (bool, bool)) -> Self {
        Self {
            assumed: self.assumed || assumed,
            is_verified: self.is_verified && is_verified,
            ..self
        }
    }

    /// This report with A and B exchanged.
    pub fn swapped(mut self) -> Self {
        self.sides.reverse();
        self.entries.iter_mut().for_each(|entry| entry.event_ids.reverse());
        if let Some(Split { answers, wrong, .. }) = &mut self.split {
            answers.iter_mut().for_each(|pair| pair.reverse());
            wrong.iter_mut().for_each(|pair| pair.reverse());
        }
        self
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{}", style(Printable(&self.room_id)).bold())?;
        for (letter, side) in LETTERS.iter().zip(&self.sides) {
            write!(f, "\n  {letter}  {}", Printable(&side.name))?;
            side.resolved.iter().try_for_each(|&it| write!(f, ": {}", Count(it, "event")))?;
            if let Some(unresolved @ 1..) = side.unresolved {
                write!(f, ", and {unresolved} not yet resolvable")?;
            }
        }
        for (letter, side) in LETTERS.iter().zip(&self.sides) {
            side.lacks.iter().try_for_each(|gap| write_gap(f, *letter, gap))?;
            side.stored_wrongly.iter().try_for_each(|it| write_stored_wrongly(f, *letter, it))?;
            if !side.missing_rows.is_empty() {
                let warning = format!("INCOMPLETE: {letter} has {}.", side.missing_rows);
                write!(f, "\n\n{}", style(warning).yellow().bold())?;
            }
        }
        let agreement = match (self.status, self.states_compared) {
            (Finding::Same, None) => {
                "The same events, with the same verdict and state at each.".into()
            }
            (_, None) if self.waiting > 0 => "They agree on all that both can resolve.".into(),
            (_, None) => "They agree on every event that both have.".into(),
            (_, Some(count)) => {
                format!("The same state wherever both were asked: at {}.", Count(count, "event"))
            }
        };
        match (&self.split, self.compared) {
            (Some(split), _) => write!(f, "\n\n{split}")?,
            (None, Some(Compared::Before(_))) => {}
            (None, _) if matches!(self.status, Finding::ComputedDifferently) => {}
            (None, _) => write!(f, "\n\n{}", style::<String>(agreement).green())?,
        }
        self.compared.iter().try_for_each(|&compared| self.write_entries(f, compared))?;
        let has_all_rows = self.sides.iter().all(|it| it.missing_rows.is_empty());
        if matches!(self.status, Finding::Incomplete) && has_all_rows {
            let warning = "INCOMPLETE: the Matrix server would not tell its forward extremities, so it may have newer events.";
            write!(f, "\n\n{}", style(warning).yellow().bold())?;
        }
        if self.assumed {
            let warning = "ASSUMED: states after a gap rest on another server's word, and may differ for that reason.";
            write!(f, "\n\n{}", style(warning).yellow().bold())?;
        }
        if self.waiting > 0 { write!(f, "\n\n{}", Waiting(self.waiting)) } else { Ok(()) }
    }
}

impl Report {
    fn write_entries(&self, f: &mut Formatter<'_>, compared: Compared) -> fmt::Result {
        let states = match compared {
            Compared::Before(id) => format!("The states before {id}"),
            Compared::After(id) => format!("The states after {id}"),
            Compared::Current if self.waiting > 0 => "The states of what each can resolve".into(),
            Compared::Current => "The current states".into(),
        };
        write_entries(f, &states, self.differing_entries, &self.entries)
    }
}

/// Says in how many entries two `states` differ, and lists some of those.
pub fn write_entries(
    f: &mut Formatter<'_>,
    states: &str,
    count: usize,
    entries: &[DifferingEntry],
) -> fmt::Result {
    match count {
        0 => write!(f, "\n\n{states} are the same.")?,
        count => write!(f, "\n\n{states} differ in {}:", Count(count, "entry"))?,
    }
    for DifferingEntry { event_type, state_key, event_ids } in entries {
        match event_type.as_ref().zip(state_key.as_ref()) {
            Some((event_type, state_key)) => write!(f, "\n  {}", KeyName(event_type, state_key))?,
            None => write!(f, "\n  (a key that is not known)")?,
        }
        for (letter, id) in LETTERS.iter().zip(event_ids) {
            write!(f, "\n    {letter}  {}", id.map_or("none".into(), |id| id.to_string()))?;
        }
    }
    match count - entries.len() {
        0 => Ok(()),
        more => write!(f, "\n  ... and {more} more: raise --limit"),
    }
}

fn write_stored_wrongly(f: &mut Formatter<'_>, letter: char, it: &StoredWrongly) -> fmt::Result {
    let headline = format!("{letter} has not stored what its events give.");
    let (states, verdicts) = (Count(it.states, "wrong state"), Count(it.verdicts, "wrong verdict"));
    write!(
        f,
        "\n\n{} `roomstate audit` lists {states} and {verdicts}.",
        style(headline).red().bold()
    )
}

fn write_gap(f: &mut Formatter<'_>, letter: char, gap: &Gap) -> fmt::Result {
    let Gap { events, first, why } = gap;
    let (headline, detail) = match (events, why) {
        (Some(count), _) => (format!("{letter} lacks {}.", Count(*count, "event")), "The first is"),
        (None, Some(_)) => (format!("{letter} lacks events."), "One is"),
        (None, None) => {
            (format!("{letter} lacks events, or has rejected them."), "It has no state at")
        }
    };
    write!(f, "\n\n{} {detail} {first}", style(headline).yellow().bold())?;
    why.iter().filter(|why| !why.is_only(first)).try_for_each(|why| write!(f, "{why}"))
}

impl Display for Split {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let headline = match self.wrong {
            Some([true, false]) => "A has computed wrongly.",
            Some([false, true]) => "B has computed wrongly.",
            Some([true, true]) => "Both have computed wrongly.",
            _ => "They have computed different results.",
        };
        write!(f, "{} They first differ at {}", style(headline).red().bold(), self.event_id)?;
        for (letter, it) in LETTERS.iter().zip(self.answers.iter().flatten()) {
            let (status, hash) = (Printable(it.verdict()), Printable(&it.state_hash));
            write!(
                f,
                "\n  {letter}  {status}; state before it {hash} ({})",
                Count(it.entries as usize, "entry")
            )?;
        }
        match (&self.answers, self.wrong) {
            (None, _) => write!(f, "\n  They have the same state before each of its parents.")?,
            (Some(answers), _) if answers.iter().any(|it| it.seal.is_none()) => {
                write!(f, "\n  They agree on all its ancestors that both have a state for.")?
            }
            (_, None) => {
                write!(f, "\n  They agree on all its ancestors. Neither proves its step.")?
            }
            _ => write!(
                f,
                "\n  They agree on all its ancestors. This program has taken the step from there."
            )?,
        }
        write!(f, "\n  `roomstate explain --at '{}'` shows the resolver's reasons.", self.event_id)
    }
}
