//! Holds a record against the promises of `docs/promises.md`, and against an offline resolution.
//!
//! It knows the public interface and nothing of how a server works. `answers` judges each call by
//! itself, `memory` by what came before it, and `refusals` by the faults that might excuse it.
//! `events` looks at the copies that were claimed, and at the events that requests have left.
//! `availability` requires that enough was answered at all.

mod answers;
mod availability;
pub mod events;
mod memory;
mod oracle;
mod refusals;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt::Display;

pub use self::availability::enough_was_answered;
pub use self::oracle::Oracle;
use super::promise::Promise;
use super::record::{Call, Micros, Record};

/// What the checks have found.
#[derive(Default)]
pub struct Findings {
    pub broken: Vec<(Promise, String)>,
    pub events_lost: usize,
    pub answers_checked: usize,
    /// Answers about events that were never acknowledged, and then went down with a disk.
    pub answers_unchecked: usize,
    /// Calls that no fault kept a server from answering, and those of them that it did not answer.
    pub owed: usize,
    pub owed_but_refused: usize,
    /// For each kind of call, the share of the faults' time in which a resident answered it.
    pub available: BTreeMap<&'static str, f64>,
}

/// Checks the record of a run of faults. Its calls are in the order in which they ended.
pub fn check(record: &Record, oracles: &mut [Oracle]) -> Findings {
    let mut findings = check_answers(record, oracles);
    // Faults that come from elsewhere are not in the record, and might excuse anything.
    if !record.faults.is_empty() {
        refusals::have_a_reason(record, &mut findings);
    }
    match &record.overload {
        Some(figures) if figures.are_good() => {}
        Some(figures) => findings.add(Promise::ClearRefusal, figures),
        None => enough_was_answered(record, &mut findings),
    }
    findings
}

/// Checks all but how many calls were answered.
pub fn check_answers(record: &Record, oracles: &mut [Oracle]) -> Findings {
    let mut findings = Findings::default();
    for (room, oracle) in oracles.iter_mut().enumerate() {
        let calls: Vec<&Call> = record.calls.iter().filter(|call| call.room == room).collect();
        answers::are_no_guesses(&calls, oracle, &mut findings);
        answers::hide_no_gap(record, &calls, oracle, &mut findings);
        memory::catches_up_first(record, &calls, oracle, &mut findings);
        memory::ends_whole(record, room, &calls, oracle, &mut findings);
        answers::residents_keep_what_they_answered(record, &calls, oracle, &mut findings);
        oracle.take_in_the_rest();
        memory::nothing_is_forgotten(record, &calls, oracle, &mut findings);
        answers::are_right(record, &calls, oracle, &mut findings);
        answers::withdrawals_have_a_cause(record, room, &calls, oracle, &mut findings);
        answers::shown_history_stays_readable(&calls, oracle, &mut findings);
    }
    events::copies_are_as_claimed(record, &mut findings);
    findings.broken.extend(record.breaches.iter().cloned());
    answers::are_well_formed(record, &mut findings);
    if let Some(Err(difference)) = &record.converged {
        findings.add(Promise::Converges, difference);
    }
    record.crashes.iter().for_each(|crash| findings.add(Promise::StaysUp, crash));
    findings
}

impl Findings {
    pub fn add(&mut self, promise: Promise, what: impl Display) {
        self.broken.push((promise, what.to_string()));
    }

    pub fn blame(&mut self, promise: Promise, call: &Call, what: impl Display) {
        let Call { server, room, time, .. } = call;
        let (from, to) = (seconds(time.start), seconds(time.end));
        self.add(promise, format!("server {server}, room {room}, {from:.3} to {to:.3} s: {what}"));
    }
}

pub fn seconds(time: Micros) -> f64 {
    time as f64 / 1e6
}
