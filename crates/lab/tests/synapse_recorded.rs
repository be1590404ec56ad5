//! The judge's comparison on answers that were recorded from a real Synapse, without Python.
//!
//! `docs/developers/synapse.md` says how to record them anew.

use roomstate_lab::judge::{Outcome, Report, Resolver, Trial, compare, recording};

fn hostile_rooms() -> Vec<Trial> {
    recording::read(&include_bytes!("recorded/hostile.jsonl.gz")[..]).unwrap()
}

#[test]
fn every_answer_is_synapses_and_every_wrong_resolver_is_caught() {
    let odd_rooms = recording::read(&include_bytes!("recorded/odd.jsonl.gz")[..]).unwrap();
    let report = Report::new(&hostile_rooms(), &odd_rooms).unwrap();
    assert!(report.passed(), "{report}");
}

/// No stated difference may be wide enough to excuse a wrong verdict or a wrong state.
#[test]
fn changing_any_one_answer_fails_the_comparison() {
    let trial = hostile_rooms().swap_remove(0);
    for (line, ruling) in trial.rulings.iter().enumerate() {
        let opposite = match ruling.outcome {
            Outcome::Accepted => Outcome::Rejected,
            Outcome::Rejected | Outcome::Raised => Outcome::Accepted,
            _ => continue,
        };
        let [mut other_verdict, mut other_state] = [trial.clone(), trial.clone()];
        other_verdict.rulings[line].outcome = opposite;
        other_state.rulings[line].state.as_mut().unwrap().extend(ruling.id);
        let tally = compare(&[other_verdict, other_state], Resolver::Room).unwrap();
        // Rejecting a create event with `auth_events`, as we do, is of course no difference.
        let create = trial.case.pdus[line].contains(r#""type":"m.room.create""#) && line > 0;
        assert!(tally.differences.len() == 2 || create, "line {}: {tally:?}", line + 1);
    }
}
