//! Explanations of hostile rooms, held against the plain resolver and against themselves.

use std::collections::{BTreeSet, HashMap, HashSet};

use rayon::prelude::*;
use roomstate_certificate::At;
use roomstate_event::{EventId, Pdu, json};
use roomstate_explain::{
    Contest, Explanation, Outcome, Phase, Question, RollbackKind, TieBreak, explain,
};
use roomstate_room::{MemoryLog, Room};
use roomstate_testkit::hostile;
use roomstate_testkit::reference::{Reference, StateMap, Variant};

use roomstate_testkit::compare::room_of;
use roomstate_testkit::{partition, seeds};

#[test]
fn hostile_rooms_are_explained_as_the_plain_resolver_resolves_them() {
    let explanations: Vec<_> =
        seeds(150).flat_map_iter(|seed| explain_all(seed, &hostile::room_of(seed).pdus)).collect();

    // All of that would mean little if some kinds of answer never came up.
    let merges = explanations.iter().filter_map(|it| it.merge.as_ref());
    let contests = Vec::from_iter(merges.flat_map(|merge| &merge.keys));
    let candidates = contests.iter().flat_map(|contest| &contest.candidates);
    let tie_breaks: HashSet<_> = candidates.filter_map(|it| it.tie_break).collect();
    let rollbacks: BTreeSet<_> =
        contests.iter().filter_map(|it| Some(it.rollback.as_ref()?.kind)).collect();
    assert_eq!(tie_breaks.len(), 6, "{tie_breaks:?}");
    assert_eq!(rollbacks, [RollbackKind::Reset, RollbackKind::Overruled].into());
}

/// Here the room has reused one merge for the next, and the explanation starts afresh.
#[test]
fn so_are_heals() {
    seeds(6).for_each(|seed| drop(explain_all(seed, &partition::room(seed, 40, 60))));
    explain_all(0, &partition::room_with_new_path_to_old_conflict());
}

#[test]
fn a_lost_change_is_traced_to_a_merge_that_drops_it() {
    let losses = seeds(100).map(|seed| {
        let events = hostile::room_of(seed).pdus;
        let reference = Reference::of(&events, Variant::Right);
        let (mut room, mut backwards) = (room_of(&events), backwards(&events));
        let keys =
            events.iter().filter_map(|it| Some((it.event_type().into(), it.state_key()?.into())));
        let mut losses = 0;
        for key in BTreeSet::<(String, String)>::from_iter(keys) {
            let at = At::heads(room.heads());
            let question = Question { at, key: Some(key.clone()), limit: 3 };
            let explanation = explain(&mut room, question.clone()).unwrap();
            assert_eq!(explanation, explain(&mut backwards, question).unwrap(), "seed {seed}");
            let entry = explanation.entry.unwrap();
            assert_eq!(entry.event_id.as_ref(), reference.state_after(&room.heads()).get(&key));
            let Some(loss) = entry.lost else { continue };
            let has_it = |state: StateMap| state.get(&key) == Some(&loss.event_id);
            let merge = room.event(&loss.at).unwrap().unwrap();
            assert!(merge.prev_events().iter().any(|it| has_it(reference.state_after(&[*it]))));
            assert!(!has_it(reference.state_before(&loss.at)), "seed {seed}: {key:?}");
            losses += 1;
        }
        losses
    });
    assert!(losses.sum::<usize>() > 50);
}

fn backwards(events: &[Pdu]) -> Room<MemoryLog> {
    room_of(&Vec::from_iter(events[..1].iter().chain(events[1..].iter().rev()).cloned()))
}

fn explain_all(seed: u64, events: &[Pdu]) -> Vec<Explanation> {
    let reference = Reference::of(events, Variant::Right);
    let (mut room, mut backwards) = (room_of(events), backwards(events));
    let by_id: HashMap<_, _> = events.iter().map(|event| (event.id(), event)).collect();
    let explain_one = |event: &Pdu| {
        let (id, context) = (event.id(), format!("seed {seed}, {}", event.id()));
        let question = Question { at: At::Event(id), key: None, limit: Question::MAX_LIMIT };
        let explanation = explain(&mut room, question.clone()).expect(&context);
        assert_eq!(explanation, explain(&mut backwards, question).unwrap(), "{context}");
        assert!(!explanation.contradicts_store, "{context}");

        let failed = explanation.checks.last().unwrap().failed.clone();
        assert_eq!(failed, reference.verdict(&id).err().map(Into::into), "{context}");
        let before = reference.state_before(&id);
        for read in explanation.checks.iter().skip(2).flat_map(|check| &check.read) {
            let key = (read.event_type.clone(), read.state_key.clone());
            assert_eq!(read.event_id.as_ref(), before.get(&key), "{context}");
        }

        // The winners, and for every other key what the first parent has, make up the state.
        let parents = &event.prev_events();
        let mut state = reference.state_after(&parents[..parents.len().min(1)]);
        for contest in explanation.merge.iter().flat_map(|merge| &merge.keys) {
            let key = (contest.event_type.clone(), contest.state_key.clone());
            let held = parents.iter().map(|it| reference.state_after(&[*it]).get(&key).copied());
            assert_eq!(contest.held, Vec::from_iter(held), "{context}");
            assert_reasons_hold(contest, &by_id, &context);
            match contest.winner {
                Some(winner) => state.insert(key, winner),
                None => state.remove(&key),
            };
        }
        assert_eq!(state, before, "{context}");
        explanation
    };
    events.iter().map(explain_one).collect()
}

/// Checks each stated reason against the events themselves.
fn assert_reasons_hold(contest: &Contest, events: &HashMap<EventId, &Pdu>, context: &str) {
    let last = contest.candidates.iter().rfind(|it| it.step.failed.is_none());
    assert_eq!(last.map(|it| it.step.event_id), contest.winner, "{context}");
    for candidate in &contest.candidates {
        assert_eq!(candidate.outcome == Outcome::Refused, candidate.step.failed.is_some());
        let (Some(tie_break), Some(winner)) = (candidate.tie_break, last) else { continue };
        let (loser, winner) = (&candidate.step, &winner.step);
        let times = [loser, winner].map(|step| events[&step.event_id].origin_server_ts());
        let is_tied = (loser.phase, loser.rank) == (winner.phase, winner.rank);
        let phases = (loser.phase, winner.phase);
        let holds = match tie_break {
            TieBreak::Phase => phases == (Phase::Power, Phase::Mainline),
            TieBreak::AuthEvents if candidate.why.contains("cites this one") => {
                events[&winner.event_id].auth_events().contains(&loser.event_id)
            }
            TieBreak::AuthEvents => winner.phase == Phase::Power,
            TieBreak::Power => {
                // Levels beyond JSON's integers are shown as the last of those.
                let are_clamped = is_tied && winner.rank.abs() == json::MAX_INTEGER;
                winner.phase == Phase::Power && (loser.rank > winner.rank || are_clamped)
            }
            TieBreak::Mainline => loser.phase == Phase::Mainline && loser.rank < winner.rank,
            TieBreak::Timestamp => is_tied && times[0] < times[1],
            TieBreak::EventId => {
                is_tied
                    && times[0] == times[1]
                    && loser.event_id.to_string() < winner.event_id.to_string()
            }
        };
        assert!(holds, "{context}: {candidate:?} against {winner:?}");
    }
}
