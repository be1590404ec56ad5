//! An explanation, for people.

use std::fmt::{self, Display, Formatter};

use console::style;
use roomstate_event::EventId;
use roomstate_explain::{
    Against, Candidate, Check, Contest, Entry, Explanation, Merge, Outcome, Phase, Read,
    RollbackKind, Source, Step,
};
use serde::Serialize;

use crate::output::{Count, KeyName, Printable, Waiting, date};

/// The power of a version 12 room's creators.
const CREATOR_POWER: i64 = 1 << 53;

/// Every part begins with a line break, and none ends with one.
#[derive(Serialize)]
pub struct Report(pub Explanation);

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.heading(f)?;
        if let Some(waiting @ 1..) = self.0.waiting {
            write!(f, "\n{} `roomstate resolve` and `status` name those.", Waiting(waiting))?;
        }
        if self.0.status.as_deref() == Some("assumed") {
            let warning = match self.0.after_gap {
                true => {
                    "ASSUMED: a gap lies right before this event, so its state is another server's word."
                }
                false => "ASSUMED: this rests on a state or a copy that is taken on trust.",
            };
            write!(f, "\n{}", style(warning).yellow().bold())?;
        }
        if let Some(unmerged @ 1..) = self.0.unmerged {
            write!(f, "\nThese are a new event's parents. They leave out {unmerged} more heads.")?;
        }
        if self.0.contradicts_store {
            let warning = "What is stored is NOT what the resolver works out now. Compare this \
                           server with another: `roomstate diff`. For a database: `roomstate audit`.";
            write!(f, "\n\n{}", style(warning).red().bold())?;
        }
        // Whoever asks about one entry cares for the verdict only if it is a surprise.
        if self.0.entry.is_none() || self.0.checks.iter().any(|check| check.failed.is_some()) {
            self.checks(f)?;
        }
        match &self.0.merge {
            Some(merge) => self.merge(f, merge)?,
            None if self.0.entry.is_none() && !self.0.after_gap => {
                write!(f, "\n\nNothing is merged here: there are no two states that differ.")?;
            }
            None => {}
        }
        self.0.entry.iter().try_for_each(|entry| self.entry(f, entry))
    }
}

impl Report {
    fn heading(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Explanation { event_id, heads, state_hash, entries, .. } = &self.0;
        let Some(id) = event_id else {
            let heads = Count(heads.as_ref().map_or(0, Vec::len), "head");
            return write!(f, "{}", style(format!("The state after {heads}")).bold());
        };
        let verdict = match self.0.verdict.as_deref().or(self.0.status.as_deref()) {
            Some("accepted") => style("accepted").green(),
            _ => style("rejected").red(),
        };
        write!(f, "{} {}\n  {}", style(id).bold(), verdict.bold(), self.named(id))?;
        let (hash, entries) = (state_hash.as_deref().unwrap_or(""), entries.unwrap_or(0) as usize);
        write!(f, "\n  state before it: {} ({})", Printable(hash), Count(entries, "entry"))
    }

    fn checks(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (number, Check { against, failed, read }) in (1..).zip(&self.0.checks) {
            if number == 1 {
                write!(f, "\n\n{}", style("Checks").bold())?;
            }
            let what = match against {
                Against::Citations => "its shape, and what it cites",
                Against::AuthEvents => "against its auth_events",
                Against::State => "against the state before it",
            };
            write!(f, "\n  {number}. {what}: ")?;
            match failed {
                None => write!(f, "passes")?,
                Some(it) => {
                    let rule = format!("breaks rule {}: {}", it.rule, it.reason);
                    write!(f, "{}", style(Printable(&rule)).red())?;
                }
            }
            if number == self.0.checks.len() {
                read.iter()
                    .try_for_each(|read| write!(f, "\n       {}", self.read(read, false)))?;
            }
        }
        Ok(())
    }

    fn merge(&self, f: &mut Formatter<'_>, merge: &Merge) -> fmt::Result {
        let title = format!("Merge of {}", Count(merge.parents.len(), "parent"));
        write!(
            f,
            "\n\n{} (state resolution {})",
            style(title).bold(),
            Printable(&merge.algorithm)
        )?;
        for (number, parent) in (1..).zip(&merge.parents) {
            write!(f, "\n  parent {number}  {}  {}", style(parent).dim(), self.named(parent))?;
            if self.0.events.get(parent).is_some_and(|it| !it.accepted) {
                write!(f, " (rejected)")?;
            }
        }
        let (keys, events) = (Count(merge.contested, "key"), Count(merge.replayed, "event"));
        write!(
            f,
            "\n  {keys} contested. {events} replayed, {} in the power phase",
            merge.power_phase
        )?;
        write!(f, "; {} refused.", merge.refused)?;
        let is_reset =
            |it: &Contest| it.rollback.as_ref().is_some_and(|it| it.kind == RollbackKind::Reset);
        let noun = if merge.keys.iter().any(is_reset) { "key" } else { "other key" };
        match merge.resets {
            0 => write!(f, " No state reset.")?,
            keys => {
                let warning = format!("STATE RESET of {}.", Count(keys, noun));
                write!(f, " {}", style(warning).red().bold())?;
            }
        }
        merge.keys.iter().try_for_each(|contest| self.contest(f, contest))?;
        let is_whole = self.0.entry.is_none();
        if is_whole && merge.contested > merge.keys.len() {
            let more = Count(merge.contested - merge.keys.len(), "more key");
            write!(
                f,
                "\n\n... and {more}. Choose one with --type and --state-key, or raise --limit."
            )?;
        }
        if !merge.order.is_empty() {
            let part = if is_whole { "" } else { ", as far as it bears on this key" };
            write!(f, "\n\n{}{part}", style("Order of replay").bold())?;
        }
        merge.order.iter().try_for_each(|step| self.step(f, step))?;
        match merge.replayed.saturating_sub(merge.order.len()) {
            more @ 1.. if is_whole => write!(f, "\n  ... and {}", Count(more, "more step")),
            _ => Ok(()),
        }
    }

    fn contest(&self, f: &mut Formatter<'_>, contest: &Contest) -> fmt::Result {
        write!(f, "\n\n{}", style(KeyName(&contest.event_type, &contest.state_key)).bold())?;
        if let Some(rollback) = &contest.rollback {
            let label = match rollback.kind {
                RollbackKind::Reset => style("STATE RESET").red().bold(),
                RollbackKind::Overruled => style("overruled").yellow(),
            };
            write!(f, "  {label}\n  {}", Printable(&rollback.why))?;
            rollback
                .by
                .iter()
                .try_for_each(|id| write!(f, "\n  The cause is {}", self.named(id)))?;
        }
        if contest.more_candidates > 0 {
            write!(f, "\n  ({} not shown)", Count(contest.more_candidates, "earlier candidate"))?;
        }
        contest.candidates.iter().try_for_each(|it| self.candidate(f, contest, it))?;
        match contest.winner {
            None => write!(f, "\n  No candidate passed, so the state has no such entry."),
            Some(id) if contest.candidates.iter().all(|it| it.outcome != Outcome::Won) => {
                write!(f, "\n  Every parent has {id}, which stands: {}", self.said(&id))
            }
            Some(_) => Ok(()),
        }
    }

    fn candidate(
        &self,
        f: &mut Formatter<'_>,
        contest: &Contest,
        candidate: &Candidate,
    ) -> fmt::Result {
        let Candidate { step, outcome, why, read, .. } = candidate;
        let label = match outcome {
            Outcome::Won => style("wins").green().bold(),
            Outcome::Refused => style("refused").red(),
            Outcome::Superseded | Outcome::Overridden => style("loses").yellow(),
        };
        let (id, number) = (step.event_id, self.number(step));
        write!(f, "\n  {number} {label:<7}  {}  {}", style(id).dim(), self.said(&id))?;
        let holders = (1..).zip(&contest.held).filter(|(_, held)| **held == Some(id));
        let holders = Vec::from_iter(holders.map(|(parent, _): (usize, _)| parent.to_string()));
        if !holders.is_empty() {
            write!(f, "  [parent {}]", holders.join(", "))?;
        }
        let indent = " ".repeat(number.len() + 12);
        if *outcome != Outcome::Won || contest.held.iter().all(|held| *held == Some(id)) {
            write!(f, "\n{indent}{}", Printable(why))?;
        }
        // Every check reads the create event, and it hardly ever decides.
        let telling = read.iter().filter(|it| it.event_type != "m.room.create");
        for read in telling.filter(|_| *outcome == Outcome::Refused) {
            write!(f, "\n{indent}read {}", self.read(read, true))?;
        }
        Ok(())
    }

    fn step(&self, f: &mut Formatter<'_>, step: &Step) -> fmt::Result {
        let rank = match (step.phase, step.rank) {
            (Phase::Power, CREATOR_POWER..) => "power: creator".into(),
            (Phase::Power, rank) => format!("power {rank}"),
            (Phase::Mainline, rank) => format!("mainline {rank}"),
        };
        let passed = if step.failed.is_none() { style("passes") } else { style("refused").red() };
        let (id, number) = (step.event_id, self.number(step));
        write!(f, "\n  {number} {rank:<14}  {passed:<7}  {}  {}", style(id).dim(), self.named(&id))
    }

    fn entry(&self, f: &mut Formatter<'_>, entry: &Entry) -> fmt::Result {
        write!(f, "\n\nHere {} is ", style(KeyName(&entry.event_type, &entry.state_key)).bold())?;
        match entry.event_id {
            Some(id) => write!(f, "{id}\n  {}", self.said(&id))?,
            None if self.0.waiting > Some(0) || self.0.unmerged > Some(0) => {
                write!(f, "UNKNOWN: one of the events that are left out may set it")?;
            }
            None => write!(f, "not in the state")?,
        }
        let Some(loss) = entry.lost else { return Ok(()) };
        write!(f, "\nAn earlier merge dropped {}\n  {}", loss.event_id, self.said(&loss.event_id))?;
        writeln!(f, "\nThat merge is {}", loss.at)
    }

    /// An entry that the rules looked up. In a replay, also where they found it.
    fn read(&self, read: &Read, in_replay: bool) -> String {
        let key = KeyName(&read.event_type, &read.state_key);
        let event = read.event_id.and_then(|id| Some((id, self.0.events.get(&id)?)));
        let what = match (read.sender_power, event) {
            (Some(CREATOR_POWER..), _) => "the sender is a creator".into(),
            (Some(power), _) => format!("the sender has {power}"),
            (None, Some((_, event))) => Printable(&event.summary).to_string(),
            (None, None) => return format!("{key}: none"),
        };
        let Some((id, event)) = event else { return format!("{key}: none, so {what}") };
        let from = match (read.place, read.from) {
            _ if !event.accepted => " (REJECTED)".into(),
            (Some(place), _) => format!(" (set by #{place})"),
            (None, Source::AuthEvents) if in_replay => " (from its auth_events)".into(),
            (None, Source::State) if in_replay => " (as all parents have it)".into(),
            (None, _) => String::new(),
        };
        format!("{key}: {what}{from}  {}", style(id).dim())
    }

    /// An event's type and state key, and what it [says](Self::said).
    fn named(&self, id: &EventId) -> String {
        let Some(event) = self.0.events.get(id) else { return String::new() };
        let key = KeyName(&event.event_type, event.state_key.as_deref().unwrap_or(""));
        format!("{key}: {}", self.said(id))
    }

    /// What an event says, who sent it, and when.
    fn said(&self, id: &EventId) -> String {
        let Some(event) = self.0.events.get(id) else { return String::new() };
        let is_own = event.state_key.as_ref() == Some(&event.sender);
        let sender = if is_own { String::new() } else { format!("by {}", event.sender) };
        let mut parts = vec![event.summary.clone(), sender, date(event.origin_server_ts)];
        parts.retain(|part| !part.is_empty());
        Printable(&parts.join(", ")).to_string()
    }

    /// A step's number, as wide as any.
    fn number(&self, step: &Step) -> String {
        let width = self.0.merge.as_ref().map_or(0, |merge| merge.replayed.to_string().len());
        format!("#{:<width$}", step.place)
    }
}
