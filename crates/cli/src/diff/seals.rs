//! Comparing two sides that have seals.
//!
//! One side's events are taken in its own order, a page at a time. If the other has the same seals
//! for a page's tips, they agree on the whole page, so only pages with a difference are listed.

use anyhow::{Context, Result, ensure};
use roomstate_certificate::At;
use roomstate_event::{EventId, RoomVersion};
use roomstate_explain::SealPage;

use super::report::{Compared, DifferingEntry, Gap, Report, Side, Split};
use super::{differing, step};
use crate::api::Refusal;
use crate::output::tell;
use crate::source::{Holding, Source};

/// Once the smaller side is seen to lack more than this, the rest is arithmetic.
const MOST_COUNTED: usize = 2 * SealPage::EVENTS;

/// How one side's events stand on the other.
#[derive(Default)]
struct Scan {
    lacked: usize,
    first_lacked: Option<EventId>,
    /// The first with another seal there. Its parents come before it, so both agree on them.
    first_split: Option<EventId>,
}

pub fn compare(names: [&str; 2], mut sources: [Source; 2]) -> Result<Report> {
    let holdings = same_room(&mut sources)?;
    let lengths = holdings.each_ref().map(|it| it.resolved);
    let (small, large) = if lengths[0] <= lengths[1] { (0, 1) } else { (1, 0) };
    let [smaller, larger] = sources.get_disjoint_mut([small, large])?;
    // Every event that both have is in the smaller, so this finds any split.
    let of_smaller = scan(smaller, lengths[small], larger, usize::MAX)?;
    let mut of_larger = scan(larger, lengths[large], smaller, MOST_COUNTED)?;
    if of_larger.lacked > MOST_COUNTED {
        of_larger.lacked = lengths[large] - (lengths[small] - of_smaller.lacked);
    }

    let mut sides = [0, 1].map(|side| Side::of(names[side], &holdings[side]));
    for (side, scan) in [(small, &of_larger), (large, &of_smaller)] {
        let Some(first) = scan.first_lacked else { continue };
        let why = sources[side].answer(&first)?.err();
        sides[side].lacks = Some(Gap { events: Some(scan.lacked), first, why });
    }
    let mut report = Report::new(&holdings[0].room_id, sides);
    match of_smaller.first_split.or(of_larger.first_split) {
        Some(id) => split(&mut report, &mut sources, id, holdings[0].version)?,
        None if of_smaller.lacked + of_larger.lacked > 0 => current(&mut report, &mut sources)?,
        None => {}
    }
    Ok(report)
}

/// What each side holds, if it is the same room.
pub fn same_room([a, b]: &mut [Source; 2]) -> Result<[Holding; 2]> {
    let holdings = [a.holding()?, b.holding()?];
    let [of_a, of_b] = [a.page(0..1, false)?[0].0, b.page(0..1, false)?[0].0];
    ensure!(of_a == of_b, "these are two rooms, created by {of_a} and {of_b}");
    Ok(holdings)
}

/// Looks up the first `length` events of `source` in `other`, until that lacks more than `most`.
fn scan(source: &mut Source, length: usize, other: &mut Source, most: usize) -> Result<Scan> {
    let mut scan = Scan::default();
    for start in (0..length).step_by(SealPage::EVENTS) {
        let page = start..length.min(start + SealPage::EVENTS);
        let tips = look_up(source.page(page.clone(), true)?, other)?;
        // After a split nearly every seal differs, and only what is lacking still matters.
        let is_news =
            |it: &(_, Option<bool>)| it.1.is_none_or(|same| !same && scan.first_split.is_none());
        if !tips.iter().any(is_news) {
            continue;
        }
        for (id, is_same) in look_up(source.page(page, false)?, other)? {
            match is_same {
                Some(true) => {}
                Some(false) => scan.first_split = scan.first_split.or(Some(id)),
                None => {
                    (scan.lacked, scan.first_lacked) =
                        (scan.lacked + 1, scan.first_lacked.or(Some(id)))
                }
            }
        }
        if scan.lacked > most {
            break;
        }
    }
    Ok(scan)
}

/// For each event, whether `other` has the same seal, if it has any.
fn look_up(
    seals: Vec<(EventId, String)>,
    other: &mut Source,
) -> Result<Vec<(EventId, Option<bool>)>> {
    let theirs = other.seals(&Vec::from_iter(seals.iter().map(|it| it.0)))?;
    let compare = |((id, ours), theirs): (_, Option<String>)| (id, theirs.map(|it| it == ours));
    Ok(seals.into_iter().zip(theirs).map(compare).collect())
}

/// Goes into the first event that both have, with different seals.
fn split(
    report: &mut Report,
    sources: &mut [Source; 2],
    event_id: EventId,
    version: RoomVersion,
) -> Result<()> {
    let mut answer =
        |side: usize| sources[side].answer(&event_id)?.ok().context("an event has gone");
    let answers = [answer(0)?, answer(1)?];
    let right = step::right_seal(sources, event_id, version)?;
    let wrong =
        right.map(|seal| answers.each_ref().map(|answer| answer.seal.as_ref() != Some(&seal)));
    let (compared, at) = match answers[0].state_hash == answers[1].state_hash {
        true => (Compared::After(event_id), At::heads([event_id])),
        false => (Compared::Before(event_id), At::Event(event_id)),
    };
    report.set_entries(compared, entries(sources, Some(&at))?);
    report.set_split(Split { event_id, answers: Some(answers), wrong });
    Ok(())
}

/// What the lacking events make of the current states.
pub fn current(report: &mut Report, sources: &mut [Source; 2]) -> Result<()> {
    match entries(sources, None) {
        Ok(entries) => report.set_entries(Compared::Current, entries),
        Err(error) if Refusal::behind(&error).is_some_and(|it| it.status == 503) => {
            tell(format_args!("the current states are not compared: {error:#}"));
        }
        Err(error) => return Err(error),
    }
    Ok(())
}

/// Where the two sides' states differ. Those are fetched side by side.
pub fn entries(sources: &mut [Source; 2], at: Option<&At>) -> Result<Vec<DifferingEntry>> {
    let [a, b] = sources;
    let (of_a, of_b) = rayon::join(|| a.state(at), || b.state(at));
    differing(&[of_a?, of_b?], |side, ids| sources[side].keys(ids))
}
