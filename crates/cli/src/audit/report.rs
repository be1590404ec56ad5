//! An audit's findings, for people and as JSON.

use std::fmt::{self, Display, Formatter};
use std::mem::discriminant;

use console::style;
use roomstate_event::EventId;
use roomstate_explain::{Repair, Reset, ResetKind};
use roomstate_offline::{RoomListing, Unexamined};
use serde::Serialize;

use super::findings::{Finding, OpenEntry, RoomAudit, Totals, WrongState};
use crate::output::{Count, KeyName, Printable, PrintableJson, date};

/// How many entries of one wrong state are shown. `--json` has them all.
const MOST_ENTRIES: usize = 10;

/// One finding as JSON.
#[derive(Serialize)]
pub struct Line<'a> {
    room_id: &'a str,
    room_name: Option<&'a str>,
    #[serde(flatten)]
    finding: &'a Finding,
}

/// One room's findings, at most `limit` of each kind. It ends with a blank line.
pub struct RoomReport<'a> {
    pub audit: &'a RoomAudit,
    pub limit: usize,
}

/// A room in the list of a database's rooms.
#[derive(Serialize)]
pub struct Listed(pub RoomListing);

impl<'a> Line<'a> {
    pub fn all_of(audit: &'a RoomAudit) -> impl Iterator<Item = Self> {
        let (room_id, room_name) = (audit.room_id.as_str(), audit.name.as_deref());
        audit.findings.iter().map(move |finding| Self { room_id, room_name, finding })
    }
}

impl Display for RoomReport<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let RoomAudit { room_id, name, version, events, gaps, findings, .. } = self.audit;
        name.iter().try_for_each(|name| write!(f, "{}  ", style(Printable(name)).bold()))?;
        write!(f, "{} (room version {}", Printable(room_id), Printable(version))?;
        if *events > 0 {
            write!(f, ", {}, {}", Count(*events, "event"), Count(*gaps, "gap"))?;
        }
        write!(f, ")")?;
        for alike in findings.chunk_by(|a, b| discriminant(a) == discriminant(b)) {
            // What still needs mending comes first, if not all can be shown.
            let mut shown = Vec::from_iter(alike.iter().enumerate());
            shown.sort_by_key(|(_, it)| matches!(it, Finding::StateReset(it) if !it.in_effect));
            shown.truncate(self.limit);
            shown.sort_by_key(|(place, _)| *place);
            shown.iter().try_for_each(|(_, finding)| write!(f, "\n\n{finding}"))?;
            if let more @ 1.. = alike.len() - shown.len() {
                write!(f, "\n\n  ... and {more} more of this kind: raise --limit, or use --json")?;
            }
        }
        writeln!(f)
    }
}

impl Display for Finding {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::StateReset(reset) => write_reset(f, reset),
            Self::WrongState(wrong) => wrong.fmt(f),
            Self::WrongVerdict { event_id, event, origin_server_ts, rule, assumed } => {
                heading(f, "WRONG VERDICT", Some(*event_id), Some(*origin_server_ts), *assumed)?;
                write!(f, "\n    The homeserver has ")?;
                match rule {
                    Some(rule) => write!(f, "accepted {}. It breaks {rule}.", Printable(event)),
                    None => write!(f, "rejected {}. The rules accept it.", Printable(event)),
                }
            }
            Self::Incomplete(Unexamined {
                events,
                unreadable,
                entries,
                after_pruning,
                missing_rows,
            }) => {
                write!(f, "  {} Nothing can be said of:", style("INCOMPLETE").yellow().bold())?;
                let parts = [
                    (Count(*events, "event"), "without a state. For a dump, give --assumptions"),
                    (Count(*unreadable, "event"), "that cannot be read"),
                    (Count(*entries, "entry"), "of stored states, whose events cannot be judged"),
                    (
                        Count(*after_pruning, "state"),
                        "after a verdict that rests on pruned content",
                    ),
                ];
                let mut parts = parts.iter().filter(|(count, _)| count.0 > 0);
                parts.try_for_each(|(count, what)| write!(f, "\n    {count} {what}"))?;
                if missing_rows.is_empty() { Ok(()) } else { write!(f, "\n    {missing_rows}") }
            }
            Self::CannotTell { entries, extremities, resets } => {
                let label = style("CANNOT TELL").yellow().bold();
                write!(f, "  {label} Only events that the database lacks could show:")?;
                for OpenEntry { event_id, event } in entries.iter().take(MOST_ENTRIES) {
                    let event = Printable(event);
                    write!(f, "\n    whether {event} was replaced, or its branch was dropped")?;
                    write_ids(f, [("event", Some(*event_id))])?;
                }
                for OpenEntry { event_id, event } in resets.iter().take(MOST_ENTRIES) {
                    let event = Printable(event);
                    write!(f, "\n    whether {event} was reset, or lost to a concurrent change")?;
                    write_ids(f, [("event", Some(*event_id))])?;
                }
                let unlisted = [entries, resets].map(|it| it.len().saturating_sub(MOST_ENTRIES));
                if let more @ 1.. = unlisted[0] + unlisted[1] {
                    write!(f, "\n    ... and {more} more")?;
                }
                extremities.iter().take(MOST_ENTRIES).try_for_each(|id| {
                    write!(f, "\n    whether {id} had a child, or is a lost forward extremity")
                })
            }
            Self::Skipped { reason } => {
                write!(f, "  {} {}", style("NOT AUDITED").yellow().bold(), Printable(reason))
            }
        }
    }
}

impl Display for WrongState {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        heading(f, "WRONG STORED STATE", self.event_id, self.origin_server_ts, self.assumed)?;
        self.state_group.iter().try_for_each(|group| write!(f, "\n    state group {group}"))?;
        for entry in self.entries.iter().take(MOST_ENTRIES) {
            let key = entry.event_type.as_deref().zip(entry.state_key.as_deref());
            let key = key.map_or("an unknown key".into(), |it| KeyName(it.0, it.1).to_string());
            write!(f, "\n    {key}: {}", Printable(&entry.why))?;
            write_ids(f, [("stored", entry.stored), ("right", entry.right)])?;
        }
        if let more @ 1.. = self.entries.len().saturating_sub(MOST_ENTRIES) {
            write!(f, "\n    ... and {more} more")?;
        }
        match self.events[..] {
            [_, .., last] => {
                let later = Count(self.events.len() - 1, "later event");
                write!(f, "\n    That goes for {later} too, up to {last}.")
            }
            _ => Ok(()),
        }
    }
}

impl Display for Totals {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let rooms = Count(self.rooms - self.skipped_rooms, "room");
        write!(
            f,
            "Audited {rooms}, with {} and {}.",
            Count(self.events, "event"),
            Count(self.gaps, "gap")
        )?;
        if self.skipped_rooms > 0 {
            write!(f, " {} could not be audited.", Count(self.skipped_rooms, "room"))?;
        }
        if self.incomplete_rooms > 0 {
            write!(f, " Parts of {} were left out.", Count(self.incomplete_rooms, "room"))?;
        }
        if self.undecided_rooms > 0 {
            write!(
                f,
                " It cannot tell whether all is well in {}.",
                Count(self.undecided_rooms, "room")
            )?;
        }
        write!(
            f,
            "\n  {} ({} still in effect)",
            Count(self.resets, "state reset"),
            self.resets_in_effect
        )?;
        write!(f, "\n  {}", Count(self.wrong_states, "wrong stored state"))?;
        write!(f, "\n  {}", Count(self.wrong_verdicts, "wrong verdict"))?;
        if self.gaps > 0 {
            write!(
                f,
                "\n  The state right after each gap is assumed, and so is all that follows from it."
            )?;
        }
        Ok(())
    }
}

impl Display for Listed {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let RoomListing { room_id, room_version, name, events } = &self.0;
        let (room_id, name) = (Printable(room_id), Printable(name.as_deref().unwrap_or_default()));
        write!(
            f,
            "{events:>9} events  version {:<2}  {room_id}  {name}",
            Printable(room_version).to_string()
        )
    }
}

fn heading(
    f: &mut Formatter<'_>,
    label: &str,
    at: Option<EventId>,
    time: Option<i64>,
    is_assumed: bool,
) -> fmt::Result {
    write!(f, "  {} ", style(label).red().bold())?;
    match at.zip(time) {
        Some((at, time)) => write!(f, "on {} UTC, at {at}", date(time))?,
        None => write!(f, "in the current state")?,
    }
    if is_assumed { write!(f, " (assumed)") } else { Ok(()) }
}

fn write_reset(f: &mut Formatter<'_>, reset: &Reset) -> fmt::Result {
    let label = match reset.kind {
        ResetKind::Reset => "STATE RESET",
        ResetKind::Overruled => "STATE RESET (overruled)",
        ResetKind::Gap => "STATE RESET (in a gap)",
    };
    heading(f, label, reset.at, reset.origin_server_ts, reset.assumed)?;
    write!(f, "\n    {}", Printable(&reset.why))?;
    write_ids(
        f,
        [("undone", Some(reset.lost)), ("cause", reset.because_of), ("instead", reset.winner)],
    )?;
    if !reset.in_effect {
        return write!(f, "\n    That entry has changed since, so there is nothing to put back.");
    }
    if let Some(why) = &reset.no_repair {
        return write!(f, "\n    It is still in effect. {why}");
    }
    write!(f, "\n    It is still in effect. To put it back:")?;
    reset.repairs.iter().try_for_each(|Repair { sender, event_type, state_key, content }| {
        let sender = Printable(sender.as_deref().unwrap_or("somebody who first regains the power"));
        let key = KeyName(event_type, state_key);
        write!(f, "\n      {sender} sends {key} with {}", PrintableJson(content.get()))
    })
}

fn write_ids<const N: usize>(
    f: &mut Formatter<'_>,
    ids: [(&str, Option<EventId>); N],
) -> fmt::Result {
    let mut given = ids.into_iter().filter_map(|(label, id)| Some((label, id?)));
    given.try_for_each(|(label, id)| write!(f, "\n      {label:<8}{}", style(id).dim()))
}
