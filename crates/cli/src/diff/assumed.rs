//! Comparing two sides of which one has gaps.
//!
//! An assumed state has no seal, and a difference need not pass to its descendants. So the verdict
//! and the state hash are compared at every event at which both sides have them.

use anyhow::Result;
use roomstate_certificate::At;
use roomstate_explain::SealPage;

use super::report::{Compared, Gap, Report, Side, Split};
use super::seals::{current, entries, same_room};
use crate::source::Source;

pub fn compare(names: [&str; 2], mut sources: [Source; 2]) -> Result<Report> {
    let holdings = same_room(&mut sources)?;
    let mut sides = [0, 1].map(|side| Side::of(names[side], &holdings[side]));
    let (mut split, mut compared) = (None, 0);
    sources.iter_mut().for_each(Source::expect_all_answers);
    for (own, other) in [(0, 1), (1, 0)] {
        let (length, mut lacked) = (holdings[own].resolved, Vec::new());
        for start in (0..length).step_by(SealPage::EVENTS) {
            let page = sources[own].page(start..length.min(start + SealPage::EVENTS), false)?;
            let ids = Vec::from_iter(page.into_iter().map(|(id, _)| id));
            for (id, is_shared) in ids.iter().zip(sources[other].have_states(&ids)?) {
                lacked.extend((!is_shared).then_some(*id));
                if is_shared && own == 0 && split.is_none() {
                    compared += 1;
                    let answers = sources[0].answer(id)?.ok().zip(sources[1].answer(id)?.ok());
                    let answers = answers.filter(|(a, b)| !a.agrees_with(b)).map(<[_; 2]>::from);
                    split =
                        answers.map(|it| Split { event_id: *id, answers: Some(it), wrong: None });
                }
            }
        }
        if let Some(&first) = lacked.first() {
            let why = sources[other].answer(&first)?.err();
            sides[other].lacks = Some(Gap { events: Some(lacked.len()), first, why });
        }
    }
    let is_lacking = sides.iter().any(|side| side.lacks.is_some());
    let mut report = Report::new(&holdings[0].room_id, sides);
    report.states_compared = Some(compared);
    match split {
        Some(split) => {
            let differing = entries(&mut sources, Some(&At::Event(split.event_id)))?;
            report.set_entries(Compared::Before(split.event_id), differing);
            report.set_split(split);
        }
        None if is_lacking || compared == 0 => current(&mut report, &mut sources)?,
        None => {}
    }
    Ok(report)
}
