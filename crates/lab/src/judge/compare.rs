//! Holds our rulings against Synapse's.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use rayon::prelude::*;
use roomstate_rules::Rule;
use serde::Serialize;

use super::ours::Resolver;
use super::stated::Stated;
use super::trial::{Outcome, Ruling, Trial};

/// How one resolver fared on some rooms.
#[derive(Debug, Default, Serialize)]
pub struct Tally {
    /// Rooms compared.
    pub rooms: usize,
    /// Events compared.
    pub events: usize,
    /// Those on which the two agree in everything.
    pub same: usize,
    /// Those on which they differ deliberately.
    pub stated: BTreeMap<Stated, usize>,
    /// For each room with any other difference, the first one.
    pub differences: Vec<String>,
    /// The rules by which we rejected something.
    #[serde(skip)]
    pub rules: BTreeSet<Rule>,
}

/// Gives each room to `resolver`, and compares every event's ID, verdict and state.
pub fn compare(trials: &[Trial], resolver: Resolver) -> Result<Tally> {
    let tallies = trials.par_iter().map(|trial| Ok(Tally::of(trial, &resolver.rule(&trial.case)?)));
    tallies.try_reduce(Tally::default, |a, b| Ok(a.plus(b)))
}

impl Tally {
    fn of(trial: &Trial, our_rulings: &[Ruling]) -> Self {
        let mut tally = Self { rooms: 1, events: our_rulings.len(), ..Self::default() };
        for (line, (theirs, ours)) in trial.rulings.iter().zip(our_rulings).enumerate() {
            tally.rules.extend(ours.rule);
            if agree(theirs, ours) {
                tally.same += 1;
            } else if let Some(stated) =
                Stated::of(&trial.case, &trial.rulings[..=line], &our_rulings[..=line])
            {
                *tally.stated.entry(stated).or_default() += 1;
            } else if tally.differences.is_empty() {
                let (name, version) = (&trial.case.name, trial.case.version);
                let [theirs, ours] = [describe(theirs, ours), describe(ours, theirs)];
                let place = format!("{name} (version {version}), line {}", line + 1);
                tally.differences.push(format!("{place}: Synapse {theirs}; we {ours}"));
            }
        }
        tally
    }

    fn plus(mut self, other: Self) -> Self {
        self.rooms += other.rooms;
        self.events += other.events;
        self.same += other.same;
        for (stated, count) in other.stated {
            *self.stated.entry(stated).or_default() += count;
        }
        self.differences.extend(other.differences);
        self.rules.extend(other.rules);
        self
    }
}

fn agree(theirs: &Ruling, ours: &Ruling) -> bool {
    // We may see sooner that a copy is useless, but never later: what Synapse cannot parse has no
    // valid signature in these rooms, and a missing signature would hide a lenient parser.
    let both_drop = (theirs.outcome, ours.outcome) == (Outcome::Unsigned, Outcome::Malformed);
    both_drop || (theirs.outcome == ours.outcome && theirs.same_event_and_state(ours))
}

/// A ruling, by what sets it apart from `other`.
fn describe(ruling: &Ruling, other: &Ruling) -> String {
    let mut text = format!("{:?}", ruling.outcome);
    let why = ruling.rule.map_or(ruling.why.clone(), |rule| rule.to_string());
    if !why.is_empty() {
        text += &format!(" ({why})");
    }
    if let (Some(id), Some(whole)) = (ruling.id, ruling.whole)
        && other.id.is_some()
        && (ruling.id, ruling.whole) != (other.id, other.whole)
    {
        text += &format!(" {id}, {}", if whole { "whole" } else { "redacted" });
    }
    if let (Some(state), Some(other)) = (&ruling.state, &other.state)
        && state != other
    {
        text += &format!(", state with {:?}", state - other);
    }
    text
}
