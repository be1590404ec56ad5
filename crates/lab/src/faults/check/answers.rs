//! Whether each answer, taken by itself, is right.

use std::collections::{BTreeSet, HashMap};

use roomstate_event::EventId;

use super::{Findings, Oracle, seconds};
use crate::faults::promise::Promise;
use crate::faults::record::{Asked, Call, Got, Micros, Place, Proof, Record};

/// An event that only a newcomer has in the end is lost, if a resident has answered for it or it is
/// a verified join. This must run before the oracle takes in the newcomers' events.
pub fn residents_keep_what_they_answered(
    record: &Record,
    calls: &[&Call],
    oracle: &mut Oracle,
    findings: &mut Findings,
) {
    for (call, state) in calls.iter().filter_map(|call| Some((call, call.state()?))) {
        let is_bound = call.asked == Asked::Join
            || call.server < record.residents
                && !record.disk_lost(call.server, call.time.start, Micros::MAX);
        if is_bound && oracle.right(&state.at).is_none() {
            findings.blame(
                Promise::NothingLost,
                call,
                format!("no resident has {:?} now", state.at),
            );
        }
    }
}

/// Every state is the offline one, and every certificate holds. So no state changes, either.
pub fn are_right(record: &Record, calls: &[&Call], oracle: &mut Oracle, findings: &mut Findings) {
    for (call, state) in calls.iter().filter_map(|call| Some((call, call.state()?))) {
        let at = &state.at;
        if let Proof::Failed(why) = &state.proof {
            findings.blame(Promise::Certificates, call, format!("{at:?}: {why}"));
        }
        if state.proof == Proof::Denied
            && !record.disk_lost(call.server, call.time.start, call.time.end)
        {
            findings.blame(Promise::Certificates, call, format!("{at:?} has no certificate"));
        }
        if matches!(call.asked, Asked::StateAt(event) if *at != Place::Before(event)) {
            findings.blame(Promise::RightState, call, format!("{at:?} was not asked for"));
        }
        let Some(right) = oracle.right(at) else {
            // A join's event is saved by the contact before it answers.
            if call.asked != Asked::Join
                && record.disk_lost(call.server, call.time.start, Micros::MAX)
            {
                findings.answers_unchecked += 1;
            } else {
                findings.blame(
                    Promise::NothingLost,
                    call,
                    format!("{at:?} is resolved nowhere now"),
                );
            }
            continue;
        };
        findings.answers_checked += 1;
        let given = (state.accepted, state.state_hash.clone(), state.entries);
        if given != right {
            findings.blame(
                Promise::RightState,
                call,
                format!("{at:?} is {right:?}, not {given:?}"),
            );
        }
        for (event, seal) in &state.seals {
            if oracle.seal(event).as_ref() != Some(seal) {
                findings.blame(Promise::RightState, call, format!("a wrong seal for {event}"));
            }
        }
    }
}

/// Nothing is resolved before all its ancestors were posted, and what is called missing is an ancestor.
pub fn are_no_guesses(calls: &[&Call], oracle: &Oracle, findings: &mut Findings) {
    let complete = times_of_completion(calls, oracle);
    for call in calls {
        match (&call.asked, &call.got) {
            (_, Got::State(state)) => {
                let positions = state.at.events().iter().filter_map(|event| oracle.position(event));
                let complete = positions.map(|position| complete[position]).max().unwrap_or(0);
                if call.time.end < complete {
                    let (at, complete) = (&state.at, seconds(complete));
                    let what = format!("{at:?} lacked an ancestor until {complete:.3} s");
                    findings.blame(Promise::NoGuess, call, what);
                }
            }
            (Asked::StateAt(event), Got::NotYetResolvable { missing, lacks_keys }) => {
                let is_known = oracle.position(event).is_some();
                if missing.is_empty() && !lacks_keys
                    || is_known && !oracle.descends(&[*event], missing)
                {
                    findings.blame(
                        Promise::NoGuess,
                        call,
                        format!("{event} waits for {missing:?}"),
                    );
                }
            }
            _ => {}
        }
    }
}

/// A current state counts the events that its server has acknowledged, and that cannot be resolved
/// because an ancestor has not been posted anywhere.
pub fn hide_no_gap(record: &Record, calls: &[&Call], oracle: &Oracle, findings: &mut Findings) {
    let complete = times_of_completion(calls, oracle);
    let completed_at = |event: &EventId| oracle.position(event).map_or(0, |it| complete[it]);
    let mut unresolvable = Vec::<(&EventId, &Call)>::new();
    for &call in calls {
        unresolvable.extend(call.saved().iter().map(|event| (event, call)));
        unresolvable.retain(|(event, _)| completed_at(event) > call.time.end);
        let Some(state) = call.state().filter(|_| call.asked == Asked::Current) else { continue };
        let binds = |saving: &Call| {
            saving.server == call.server
                && saving.time.end < call.time.start
                && !record.disk_lost(call.server, saving.time.start, call.time.end)
        };
        let held = BTreeSet::from_iter(unresolvable.iter().filter(|it| binds(it.1)).map(|it| it.0));
        if state.waiting < Some(held.len()) {
            let what =
                format!("{} events wait, and the answer says {:?}", held.len(), state.waiting);
            findings.blame(Promise::NoGuess, call, what);
        }
        if state.caught_up == Some(true) && state.waiting > Some(0) {
            findings.blame(Promise::NoGuess, call, "it says `caught_up` while events wait");
        }
    }
}

/// By position, when the last of an event and its ancestors was first posted.
fn times_of_completion(calls: &[&Call], oracle: &Oracle) -> Vec<Micros> {
    let mut first_posted: HashMap<EventId, Micros> = HashMap::new();
    for call in calls {
        let Asked::Save(events) = &call.asked else { continue };
        for event in events {
            let time = first_posted.entry(*event).or_insert(Micros::MAX);
            *time = call.time.start.min(*time);
        }
    }
    oracle.greatest_below(|event| first_posted.get(event).copied().unwrap_or(0))
}

/// A newcomer gives up a verified join, or refuses a state, only if the room's events do
/// undo that join.
pub fn withdrawals_have_a_cause(
    record: &Record,
    room: usize,
    calls: &[&Call],
    oracle: &mut Oracle,
    findings: &mut Findings,
) {
    let reported = calls.iter().filter_map(|call| match &call.state()?.at {
        Place::After(heads) => Some(&heads[..]),
        Place::Before(_) => None,
    });
    let reported = BTreeSet::from_iter(reported);
    let logs = record.holdings.iter().filter(|it| it.room == room && it.server < record.residents);
    let has_cause = |oracle: &mut Oracle, name: &str| {
        oracle.undoes_join_of(name, &reported)
            || logs.clone().any(|log| oracle.passes_without_join_of(name, &log.events))
    };
    for server in BTreeSet::from_iter(calls.iter().map(|call| call.server)) {
        let mut is_joined = false;
        let withdrawal = calls.iter().filter(|call| call.server == server).find(|call| {
            is_joined |= call.asked == Asked::Join && call.state().is_some();
            matches!(call.got, Got::Forbidden)
                && (matches!(call.asked, Asked::Current | Asked::StateAt(_))
                    || call.asked == Asked::Join && is_joined)
        });
        if let Some(call) = withdrawal.filter(|_| server >= record.residents)
            && !record.names.get(server).is_some_and(|it| has_cause(oracle, it))
        {
            findings.blame(Promise::ClearRefusal, call, "a join that stands is withdrawn");
        }
    }
}

/// A removed member may refuse only what has come after its removal, and so nothing that leads to an event which it has
/// ever taken, made or given a state at.
pub fn shown_history_stays_readable(calls: &[&Call], oracle: &Oracle, findings: &mut Findings) {
    for refusal in calls {
        let (Asked::StateAt(event), Got::Forbidden) = (&refusal.asked, &refusal.got) else {
            continue;
        };
        let own = calls.iter().filter(|call| call.server == refusal.server);
        let shown = own.flat_map(|call| call.state().map_or(call.saved(), |it| it.at.events()));
        if oracle.descends(&Vec::from_iter(shown.copied()), &[*event]) {
            findings.blame(Promise::ClearRefusal, refusal, "history that it has shown is refused");
        }
    }
}

/// Whatever is no answer is a refusal that the interface allows, and says when to try again.
pub fn are_well_formed(record: &Record, findings: &mut Findings) {
    for call in &record.calls {
        let what = match (&call.asked, &call.got) {
            (_, Got::Nonsense(what)) => what.clone(),
            (_, Got::Busy { retry_hint: false }) => "a refusal without Retry-After".into(),
            (Asked::Save(events), Got::Saved { saved, refused, .. }) if events != saved => {
                format!("of {} good events, {} were saved: {refused:?}", events.len(), saved.len())
            }
            // `withdrawals_have_a_cause` and `shown_history_stays_readable` judge these.
            (Asked::Current | Asked::StateAt(_), Got::Forbidden)
                if call.server >= record.residents =>
            {
                continue;
            }
            (Asked::Save(_), Got::Forbidden | Got::Unknown | Got::NoContact(_))
            | (Asked::StateAt(_) | Asked::Current, Got::Forbidden | Got::NoContact(_)) => {
                format!("{:?}", call.got)
            }
            _ => continue,
        };
        findings.blame(Promise::ClearRefusal, call, what);
    }
}
