//! The figures of a run, for people or as JSON.

use std::collections::{BTreeMap, HashSet};
use std::fmt::{self, Display};
use std::path::PathBuf;

use clap::ValueEnum;
use serde::Serialize;

use super::check::{Findings, seconds};
use super::fault::Fault;
use super::figures::Figures;
use super::promise::Promise;
use super::record::{Asked, Call, Got, Proof, Record};

/// How many breaches of one promise are spelled out.
const EXAMPLES: usize = 4;

/// What a run did, and what it found.
#[derive(Serialize)]
pub struct Report {
    seed: u64,
    seconds: f64,
    faults: BTreeMap<Fault, usize>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    moves: BTreeMap<String, usize>,
    calls: usize,
    refused: usize,
    unanswered: usize,
    owed: usize,
    owed_but_refused: usize,
    available: BTreeMap<&'static str, f64>,
    acknowledged: usize,
    lost: usize,
    answers_checked: usize,
    answers_unchecked: usize,
    wrong: usize,
    certificates_verified: usize,
    not_yet_resolvable: usize,
    joins: usize,
    converged_seconds: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    overload: Option<Figures>,
    broken: BTreeMap<Promise, Breaches>,
    /// Where the record and the servers' files were kept.
    pub kept: Option<PathBuf>,
}

#[derive(Default, Serialize)]
struct Breaches {
    count: usize,
    examples: Vec<String>,
}

impl Report {
    pub(crate) fn new(seed: u64, record: &Record, findings: Findings) -> Self {
        let (mut faults, mut broken) = (BTreeMap::new(), BTreeMap::<_, Breaches>::new());
        record.faults.iter().for_each(|it| *faults.entry(it.fault).or_default() += 1);
        for (promise, what) in findings.broken {
            let breaches = broken.entry(promise).or_default();
            breaches.count += 1;
            breaches.examples.extend(Some(what).filter(|_| breaches.count <= EXAMPLES));
        }
        let count = |is: fn(&Got) -> bool| record.calls.iter().filter(|call| is(&call.got)).count();
        let joins =
            record.calls.iter().filter(|it| it.asked == Asked::Join && it.state().is_some());
        let converged = record.converged.as_ref().and_then(|it| it.as_ref().ok());
        Self {
            seed,
            seconds: seconds(record.healed),
            faults,
            moves: record.moves.clone(),
            calls: record.calls.len(),
            refused: count(|got| matches!(got, Got::Busy { .. } | Got::NoContact(_))),
            unanswered: count(|got| matches!(got, Got::Silence)),
            owed: findings.owed,
            owed_but_refused: findings.owed_but_refused,
            available: findings.available,
            acknowledged: record.calls.iter().flat_map(Call::saved).collect::<HashSet<_>>().len(),
            lost: findings.events_lost,
            answers_checked: findings.answers_checked,
            answers_unchecked: findings.answers_unchecked,
            wrong: broken.get(&Promise::RightState).map_or(0, |breaches| breaches.count),
            certificates_verified: count(
                |got| matches!(got, Got::State(it) if it.proof == Proof::Verified),
            ),
            not_yet_resolvable: count(|got| matches!(got, Got::NotYetResolvable { .. })),
            joins: joins.map(|call| (call.server, call.room)).collect::<HashSet<_>>().len(),
            converged_seconds: converged.map(|time| seconds(time - record.healed)),
            overload: record.overload.clone(),
            broken,
            kept: None,
        }
    }

    /// Whether every promise was kept.
    pub fn passed(&self) -> bool {
        self.broken.is_empty()
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = |fault: &Fault| fault.to_possible_value().unwrap_or_else(|| "".into());
        let kinds =
            self.faults.iter().map(|(fault, count)| format!("{count} {}", name(fault).get_name()));
        writeln!(
            f,
            "seed {}: {} faults in {:.0} s",
            self.seed,
            self.faults.values().sum::<usize>(),
            self.seconds
        )?;
        if !self.faults.is_empty() {
            writeln!(f, "  {}", kinds.collect::<Vec<_>>().join(", "))?;
        }
        if !self.moves.is_empty() {
            writeln!(f, "  the attacker's moves: {:?}", self.moves)?;
        }
        writeln!(
            f,
            "  {} calls, {} refused, {} unanswered; {} of the {} that no fault excuses",
            self.calls, self.refused, self.unanswered, self.owed_but_refused, self.owed
        )?;
        if !self.available.is_empty() {
            let shares =
                self.available.iter().map(|(kind, it)| format!("{kind} {:.0}%", 100.0 * it));
            writeln!(f, "  time available: {}", Vec::from_iter(shares).join(", "))?;
        }
        writeln!(f, "  {} events acknowledged, {} lost", self.acknowledged, self.lost)?;
        write!(f, "  {} states checked, {} wrong, ", self.answers_checked, self.wrong)?;
        writeln!(f, "{} certificates verified, {} joins", self.certificates_verified, self.joins)?;
        self.overload.iter().try_for_each(|figures| writeln!(f, "  {figures}"))?;
        if let Some(time) = self.converged_seconds {
            writeln!(f, "  the servers agreed {time:.1} s after the last fault")?;
        }
        for (promise, Breaches { count, examples }) in &self.broken {
            writeln!(f, "BROKEN {count} times: {promise:?}")?;
            examples.iter().try_for_each(|example| writeln!(f, "  {example}"))?;
        }
        self.kept.iter().try_for_each(|path| writeln!(f, "the record is in {}", path.display()))?;
        write!(
            f,
            "seed {} {}",
            self.seed,
            if self.passed() { "kept every promise" } else { "FAILED" }
        )
    }
}
