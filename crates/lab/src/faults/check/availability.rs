//! Whether the servers were of any use while the faults lasted.
//!
//! Each kind of call has a floor in calls and one in time. The share of calls alone can be raised by
//! refusing more slowly, since clients then ask less often. The share of time cannot.

use std::collections::BTreeMap;

use super::Findings;
use crate::faults::promise::Promise;
use crate::faults::record::{Asked, Call, Got, Micros, Proof, Record};

/// The share of the calls that must be answered, and of the time in which they must be.
const LEAST_SHARE: f64 = 0.1;
/// A server that takes longer than this to answer was not available before.
const PROMPT: Micros = 1_000_000;

/// Checks each kind of call that was made during the faults.
pub fn enough_was_answered(record: &Record, findings: &mut Findings) {
    let during = |call: &&Call| call.time.end <= record.healed;
    let mut require = |what: &'static str, kind: fn(&Asked) -> bool, answered: fn(&Got) -> bool| {
        let calls = record.calls.iter().filter(during).filter(|call| kind(&call.asked));
        let counted = (record.calls.iter().enumerate()).filter(|(place, call)| {
            during(call) && kind(&call.asked) && !record.further_audits.contains(place)
        });
        let (all, good) =
            (counted.clone().count(), counted.filter(|(_, call)| answered(&call.got)).count());
        let share = share_of_time(calls.filter(|call| call.server < record.residents), answered);
        findings.available.insert(what, share);
        if good == 0 || (good as f64 / all as f64) < LEAST_SHARE {
            findings
                .add(Promise::EnoughAnswered, format!("only {good} of {all} {what} were answered"));
        } else if share < LEAST_SHARE {
            let what = format!("{what} were answered for only {:.1}% of the time", 100.0 * share);
            findings.add(Promise::EnoughAnswered, what);
        }
    };
    let saved = |got: &Got| matches!(got, Got::Saved { .. });
    let proven = |got: &Got| matches!(got, Got::State(state) if state.proof == Proof::Verified);
    let resolved = |got: &Got| matches!(got, Got::State(_));
    require("posts", |asked| matches!(asked, Asked::Save(_)), saved);
    require("sends", |asked| *asked == Asked::Send, saved);
    require("proofs", |asked| matches!(asked, Asked::StateAt(_)), proven);
    require("presents", |asked| *asked == Asked::Current, resolved);
}

/// Each call stands for its server until the next one to that server begins.
fn share_of_time<'a>(calls: impl Iterator<Item = &'a Call>, answered: fn(&Got) -> bool) -> f64 {
    let mut by_server = BTreeMap::<usize, Vec<&Call>>::new();
    calls.for_each(|call| by_server.entry(call.server).or_default().push(call));
    let (mut available, mut all) = (0, 0);
    for mut calls in by_server.into_values() {
        calls.sort_by_key(|call| call.time.start);
        for (number, call) in calls.iter().enumerate() {
            let until = calls.get(number + 1).map_or(call.time.end, |next| next.time.start);
            all += until - call.time.start;
            if answered(&call.got) {
                let from = call.time.start.max(call.time.end.saturating_sub(PROMPT));
                available += until.saturating_sub(from);
            }
        }
    }
    available as f64 / all.max(1) as f64
}
