//! Whether servers answer when they can.
//!
//! Faults leave many refusals that are right, so the share of all calls that was answered says
//! little. This looks only at the calls that no fault excuses, of which nearly none should fail.

use std::collections::HashMap;
use std::ops::Range;

use super::Findings;
use crate::faults::fault::{Fault, Lane};
use crate::faults::promise::Promise;
use crate::faults::record::{Asked, Call, Got, Injected, Micros, Record};

/// A short queue may be full, so one in this many may go without an answer, or else `FEW`.
const MOST_REFUSED: usize = 10;
const FEW: usize = 3;

/// When each resident was last seen to be caught up in each room.
struct Serving<'a> {
    record: &'a Record,
    since: HashMap<(usize, usize), Vec<&'a Call>>,
}

/// A resident that has given a current state, and was left alone since, answers questions whatever
/// happens to the others. It also takes events, if another such resident is in reach.
pub fn have_a_reason(record: &Record, findings: &mut Findings) {
    let mut serving = Serving { record, since: HashMap::new() };
    let (mut questions, mut writes) = (Vec::new(), Vec::new());
    for call in record.calls.iter().filter(|call| call.server < record.residents) {
        if serving.is_undisturbed(call.server, call) {
            match call.asked {
                Asked::StateAt(_) | Asked::Current => questions.push(call),
                Asked::Save(_) | Asked::Send if serving.has_a_peer(call) => writes.push(call),
                _ => {}
            }
        }
        if call.asked == Asked::Current && call.state().is_some() {
            serving.since.entry((call.server, call.room)).or_default().push(call);
        }
    }
    for (kind, owed) in [("questions", questions), ("writes", writes)] {
        let is_refused = |call: &&&Call| matches!(call.got, Got::Busy { .. } | Got::Silence);
        let refused: Vec<_> = owed.iter().filter(is_refused).collect();
        findings.owed += owed.len();
        findings.owed_but_refused += refused.len();
        if refused.len() > FEW.max(owed.len() / MOST_REFUSED) {
            let (count, all) = (refused.len(), owed.len());
            let what = format!("the first of {count} in {all} {kind} that no fault excuses");
            findings.blame(Promise::EnoughAnswered, refused[0], what);
        }
    }
}

impl Serving<'_> {
    fn is_undisturbed(&self, server: usize, call: &Call) -> bool {
        let mut earlier = self.since.get(&(server, call.room)).into_iter().flatten();
        earlier.rfind(|it| it.time.end < call.time.start).is_some_and(|last| {
            let strikes = |it: &Injected| {
                matches!(it.fault.lane(), Lane::Process | Lane::Disk)
                    && it.fault != Fault::SkewedClock
                    && it.servers.contains(&server)
            };
            !self.record.disk_lost(server, last.time.start, call.time.end)
                && !self.faults_in(last.time.start..call.time.end).any(strikes)
        })
    }

    fn has_a_peer(&self, call: &Call) -> bool {
        let is_in_reach = |peer: &usize| {
            let parts = |it: &Injected| {
                it.fault.lane() == Lane::Network
                    && it.servers.contains(peer) != it.servers.contains(&call.server)
            };
            !self.faults_in(call.time.clone()).any(parts)
        };
        let peers = (0..self.record.residents).filter(|peer| *peer != call.server);
        peers.filter(is_in_reach).any(|peer| self.is_undisturbed(peer, call))
    }

    fn faults_in(&self, time: Range<Micros>) -> impl Iterator<Item = &Injected> {
        let overlaps = move |it: &&Injected| it.time.start <= time.end && time.start <= it.time.end;
        self.record.faults.iter().filter(overlaps)
    }
}
