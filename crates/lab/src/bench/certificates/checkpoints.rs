//! The `checkpoint` basis: catching up over a few events or many, in a young room and an old one.

use std::ops::Range;

use anyhow::Result;
use roomstate_certificate::steps::Anchor;
use roomstate_certificate::{At, Checkpoint, Claim, Kind, Trust};
use roomstate_testkit::generate::Manifest;

use super::{Recomputing, Resident, Sample, kib};
use crate::bench::report::{Report, Target, quantile};

/// How many events one certificate covers.
const SPANS: [usize; 3] = [10, 100, 1000];
/// How far into the room's life each series starts, in percent.
const AGES: [usize; 3] = [5, 30, 90];
/// How many lines a series takes at most, and at most what share of the room.
const SERIES_LINES: usize = 40_000;
const SERIES_SHARE: usize = 10;

/// Verifiers that each follow the room's heads for a while, one certificate after another.
pub struct Checkpoints(Vec<Series>);

struct Series {
    age: usize,
    span: usize,
    lines: Range<usize>,
    held: Option<Checkpoint>,
    samples: Vec<Sample>,
}

impl Checkpoints {
    pub fn new(manifest: &Manifest) -> Self {
        let calm = manifest.partition.as_ref().map_or(manifest.events, |p| p.common.end);
        let series = |span, age| {
            let start = calm * age / 100;
            let lines = start..start + SERIES_LINES.min(calm / SERIES_SHARE);
            Series { age, span, lines, held: None, samples: Vec::new() }
        };
        Self(SPANS.into_iter().flat_map(|span| AGES.map(|age| series(span, age))).collect())
    }

    /// The resident has just taken in the event on `line`.
    pub fn after(&mut self, line: usize, resident: &mut Resident) -> Result<()> {
        let is_due = |series: &&mut Series| {
            series.lines.contains(&line) && (line - series.lines.start).is_multiple_of(series.span)
        };
        self.0.iter_mut().filter(is_due).try_for_each(|series| series.follow(resident))
    }

    pub fn report(self, recomputing: &Recomputing, report: &mut Report) {
        let right = self.0.iter().flat_map(|series| &series.samples).all(|sample| sample.right);
        for Series { age, span, samples, .. } in self.0.iter().filter(|s| !s.samples.is_empty()) {
            let name = |figure: &str| format!("checkpoint, {span} events, {age}% in: {figure}");
            let sizes: Vec<_> = samples.iter().map(|sample| sample.bytes / span).collect();
            let mean = kib(sizes.iter().sum::<usize>() / sizes.len());
            report.aim(&name("mean for each"), mean, "KiB", Target::AtMost(4.0));
            report.figure(&name("worst for each"), kib(quantile(&sizes, 1.0)), "KiB");
            if Some(age) != AGES.last() {
                continue;
            }
            let times: Vec<_> = samples.iter().map(|sample| sample.checking).collect();
            report.time(&name("checking, median"), quantile(&times, 0.5));
            let ratio = recomputing.all.div_duration_f64(quantile(&times, 0.5));
            report.figure(&name("recomputing against that"), ratio, "times");
            let times = samples.iter().map(|s| s.checking_without_signatures(recomputing));
            let median = quantile(&times.collect::<Vec<_>>(), 0.5);
            let ratio = recomputing.without_signatures.div_duration_f64(median);
            report.figure(&name("without signatures"), ratio, "times");
        }
        report.check("checkpoint: all as the room says", right);
    }
}

impl Series {
    /// Moves to the room's heads. Only the first seals are taken on the resident's word.
    fn follow(&mut self, resident: &mut Resident) -> Result<()> {
        let at = At::heads(resident.room.heads());
        let seals = match &self.held {
            None => resident.room.statement(&at)?.claim.links().to_vec(),
            Some(held) => {
                let anchor = |&link| Anchor { claim: Claim::Seal(link), signatures: Vec::new() };
                let anchors = held.seals.iter().map(anchor).collect();
                let trust = Trust { checkpoint: Some(held), ..Trust::new(&at, resident.keys) };
                let (sample, verified) =
                    resident.sample(Kind::Checkpoint, anchors, self.span, trust)?;
                self.samples.push(sample);
                verified.seals
            }
        };
        self.held = Some(Checkpoint { create: resident.room.create_id(), seals });
        Ok(())
    }
}
