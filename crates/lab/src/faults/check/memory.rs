//! Whether servers keep what they have acknowledged and reported.

use std::collections::{HashMap, HashSet};

use roomstate_event::EventId;

use super::oracle::Events;
use super::{Findings, Oracle, seconds};
use crate::faults::promise::Promise;
use crate::faults::record::{Asked, Call, DiskLoss, Got, Micros, Place, Record};

/// When a server showed that it had something.
#[derive(Default)]
struct Shown<'a>(HashMap<(usize, EventId), Vec<&'a Call>>);

/// While its disk lasts, a server knows what it acknowledged, resolves what it has resolved, and
/// its current state only moves forward. Its replicas' copies are no excuse.
pub fn nothing_is_forgotten(
    record: &Record,
    calls: &[&Call],
    oracle: &Oracle,
    findings: &mut Findings,
) {
    let binds = |earlier: &Call, call: &Call| {
        earlier.time.end < call.time.start
            && !record.disk_lost(call.server, earlier.time.start, call.time.end)
    };
    let (mut saved, mut resolved) = (Shown::default(), Shown::default());
    let mut current: HashMap<usize, Vec<&Call>> = HashMap::new();
    for &call in calls {
        let mut deny = |shown: &Shown, event: &EventId, what: &str| {
            let mut earlier = shown.0.get(&(call.server, *event)).into_iter().flatten();
            if let Some(earlier) = earlier.find(|earlier| binds(earlier, call)) {
                let what = format!("{event} {what} at {:.3} s", seconds(earlier.time.end));
                findings.blame(Promise::NothingLost, call, what);
            }
        };
        match (&call.asked, &call.got) {
            (_, Got::Saved { saved: events, .. }) => saved.add(call, events),
            (Asked::StateAt(event), Got::State(_)) => resolved.add(call, &[*event]),
            (Asked::StateAt(event), Got::Unknown) => {
                deny(&saved, event, "is unknown, and was acknowledged");
                deny(&resolved, event, "is unknown, and was resolved");
            }
            (Asked::StateAt(event), Got::NotYetResolvable { missing, .. }) => {
                deny(&resolved, event, "waits, and was resolved");
                missing.iter().for_each(|it| deny(&saved, it, "is missing, and was acknowledged"));
            }
            (Asked::Current, Got::State(_) | Got::Unknown) => {
                let earlier = current.entry(call.server).or_default();
                let last = earlier.iter().rfind(|earlier| earlier.time.end < call.time.start);
                if let Some(last) =
                    last.filter(|last| binds(last, call) && heads(last) != heads(call))
                    && oracle.knows_all(heads(last))
                    && oracle.knows_all(heads(call))
                    && !oracle.descends(heads(call), heads(last))
                {
                    let what =
                        format!("the heads fell behind those of {:.3} s", seconds(last.time.end));
                    findings.blame(Promise::NothingLost, call, what);
                }
                earlier.push(call);
            }
            _ => {}
        }
    }
}

/// After the loss of its disk, a server denies no event that all the other residents had before, or
/// that any replica had which has kept its own disk.
pub fn catches_up_first(
    record: &Record,
    calls: &[&Call],
    oracle: &Oracle,
    findings: &mut Findings,
) {
    for loss in &record.disk_losses {
        let common = common_past(record, calls, oracle, loss.server, loss.time.start);
        let pasts = common.into_iter().chain(pasts_of_replicas(record, calls, oracle, loss));
        let either = |a: Events, b: Events| a.into_iter().zip(b).map(|(a, b)| a || b).collect();
        let Some(owed) = pasts.reduce(either) else { continue };
        let is_owed = |event: &EventId| oracle.position(event).is_some_and(|it| owed[it]);
        let later =
            calls.iter().filter(|it| it.server == loss.server && it.time.start > loss.time.start);
        for call in later {
            let what = match (&call.asked, &call.got) {
                (Asked::Current, Got::Unknown) => "the room is unknown".to_owned(),
                (Asked::Current, Got::State(_)) if oracle.knows_all(heads(call)) => {
                    let past = oracle.past(heads(call));
                    match owed.iter().zip(past).filter(|(had, has)| **had && !has).count() {
                        0 => break,
                        count => format!("the current state leaves out {count} events"),
                    }
                }
                (Asked::StateAt(event), Got::Unknown) if is_owed(event) => {
                    format!("{event} is unknown")
                }
                _ => continue,
            };
            let what = format!("{what}, after a disk fault at {:.3} s", seconds(loss.time.start));
            findings.blame(Promise::CatchesUpFirst, call, what);
            break;
        }
    }
}

/// What each replica had in its current state before another's loss, unless it lost its disk later.
fn pasts_of_replicas(
    record: &Record,
    calls: &[&Call],
    oracle: &Oracle,
    loss: &DiskLoss,
) -> Vec<Events> {
    let others = (0..record.replicas).filter(|it| *it != loss.server);
    let others = others.filter(|_| loss.server < record.replicas);
    let states = others.filter_map(|server| last_current_state(calls, server, loss.time.start));
    let kept = states.filter(|it| !record.disk_lost(it.server, it.time.start, Micros::MAX));
    kept.map(|it| oracle.past(heads(it))).filter(|past| past.contains(&true)).collect()
}

/// What every resident but one had in its current state before some time.
fn common_past(
    record: &Record,
    calls: &[&Call],
    oracle: &Oracle,
    but: usize,
    time: Micros,
) -> Option<Events> {
    let past = |server| Some(oracle.past(heads(last_current_state(calls, server, time)?)));
    let pasts: Option<Vec<Events>> =
        (0..record.residents).filter(|it| *it != but).map(past).collect();
    let both = |a: Events, b: Events| a.into_iter().zip(b).map(|(a, b)| a && b).collect();
    pasts?.into_iter().reduce(both).filter(|common| common.contains(&true))
}

/// In the end every acknowledged event is there, nothing damaged is served, and every server's
/// heads are those of all the events.
pub fn ends_whole(
    record: &Record,
    room: usize,
    calls: &[&Call],
    oracle: &Oracle,
    findings: &mut Findings,
) {
    let holdings = record.holdings.iter().filter(|holding| holding.room == room);
    let held: HashSet<&EventId> = holdings.clone().flat_map(|holding| &holding.events).collect();
    for call in calls {
        let lost: Vec<_> = call.saved().iter().filter(|event| !held.contains(event)).collect();
        // An event that only waits for a lost ancestor is not counted as lost itself.
        let is_root = |event: &&&EventId| oracle.parents(event).iter().all(|it| held.contains(it));
        let roots: Vec<_> = lost.iter().filter(is_root).collect();
        findings.events_lost += roots.len();
        if let Some(first) = roots.first() {
            let what = format!("{} acknowledged events are gone, such as {first}", roots.len());
            findings.blame(Promise::NothingLost, call, what);
        }
    }
    for holding in holdings {
        if let Some(line) = holding.damaged.first() {
            findings.add(Promise::RightState, format!("server {} exports {line}", holding.server));
        }
        let last = last_current_state(calls, holding.server, Micros::MAX);
        if let (Some(last), Some(Ok(_))) = (last, &record.converged)
            && Place::After(heads(last).to_vec()) != oracle.heads()
        {
            findings.blame(Promise::Converges, last, "these are not the heads of all the events");
        }
    }
}

fn last_current_state<'a>(calls: &[&'a Call], server: usize, before: Micros) -> Option<&'a Call> {
    let is_current = |call: &&Call| call.asked == Asked::Current && call.state().is_some();
    calls.iter().copied().filter(is_current).rfind(|it| it.server == server && it.time.end < before)
}

fn heads(call: &Call) -> &[EventId] {
    call.state().map_or(&[], |state| state.at.events())
}

impl<'a> Shown<'a> {
    fn add(&mut self, call: &'a Call, events: &[EventId]) {
        events.iter().for_each(|event| self.0.entry((call.server, *event)).or_default().push(call));
    }
}
