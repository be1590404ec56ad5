//! Assumptions that are true give the true answers, and no assumption changes a resolved one.

use std::collections::{BTreeMap, HashSet};

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use roomstate_certificate::At;
use roomstate_event::{EventId, Pdu, SigningKey, Template};
use roomstate_resolve::{state_hash, state_path};
use roomstate_room::assumed::{
    Assumed, Assumption, Flaw, Origin, Place, Source, Standing, Subject, Unchecked,
};
use roomstate_room::{Algorithm, Answer, Filled, Filling, Reach, Room, RoomError};
use roomstate_testkit::compare::{TestRoom, resolved, room_of};
use roomstate_testkit::reference::{Reference, Variant};
use roomstate_testkit::{hostile, partition, seeds};

#[test]
fn randomly_cut_hostile_rooms_give_the_uncut_states() {
    let answers: usize = seeds(200).map(|seed| check(seed, &hostile::room_of(seed).pdus)).sum();
    assert!(answers > 2000, "only {answers} answers were assumed");
}

#[test]
fn randomly_cut_partitions_give_the_uncut_states() {
    let answers: usize = seeds(12).map(|seed| check(seed, &partition::room(seed, 40, 60))).sum();
    assert!(answers > 200, "only {answers} answers were assumed");
}

#[test]
fn redacted_copies_give_the_answers_of_a_room_that_has_those() {
    let answers: usize = seeds(100).map(|seed| check_copies(seed, 0.0)).sum();
    assert!(answers > 1000, "only {answers} answers were assumed");
}

#[test]
fn redacted_copies_among_gaps_give_the_answers_of_an_uncut_room_that_has_those() {
    let answers: usize = seeds(100).map(|seed| check_copies(seed, 0.25)).sum();
    assert!(answers > 1000, "only {answers} answers were assumed");
}

/// In these rooms, a real invite is first checked against an assumed copy that has lost its keys.
#[test]
fn what_an_assumed_copy_refutes_is_not_held_against_the_whole_one() {
    for seed in [2232, 4048, 4613, 4919, 5385, 5962] {
        check_copies(seed, 0.0);
    }
}

#[test]
fn assuming_the_states_after_its_gaps_answers_an_event() {
    let count_gaps = |seed| {
        let events = hostile::room_of(seed).pdus;
        let is_hidden = |at: usize| at.is_multiple_of(3) && events[at].state_key().is_none();
        let rest = (0..events.len()).filter(|&at| !is_hidden(at)).map(|at| events[at].clone());
        let (mut room, mut whole) = (room_of(&Vec::from_iter(rest)), room_of(&events));
        let Some(last) = whole.heads().into_iter().find(|id| room.is_waiting(id)) else { return 0 };
        while let Some(at) =
            room.events_after_gaps(last).unwrap().into_iter().min_by_key(|it| whole.position(it))
        {
            let state = whole.state_ids(whole.state_before(&at).unwrap());
            match room.assume_state(&by_operator(at, state), &Unchecked::new()).unwrap() {
                // Only a hostile event cites a message, and that one is not to be had.
                Standing::Incomplete(_) => return 0,
                standing => assert_eq!(standing, Standing::InForce, "seed {seed}"),
            }
        }
        assert_eq!(room.answer(&last).unwrap(), Answer::Assumed, "seed {seed}");
        usize::from(room.assumptions().len() > 1)
    };
    assert!(seeds(60).map(count_gaps).sum::<usize>() > 5);
}

/// A source may vouch for events that fail the rules, and that no merge has ever met.
#[test]
fn all_algorithms_agree_on_false_states_of_unjudged_events() {
    let count_merges = |seed| {
        let events = hostile::room_of(seed).pdus;
        let answers =
            [Algorithm::Generic, Algorithm::Dense, Algorithm::Cheapest].map(|algorithm| {
                let (rng, mut room) = (&mut ChaCha8Rng::seed_from_u64(seed), room_of(&events[..1]));
                room.set_algorithm(algorithm);
                let copy =
                    |it: &Pdu| (it.id(), if rng.random() { it.redacted() } else { it.clone() });
                let (copies, half) =
                    (Unchecked::from_iter(events.iter().map(copy)), events.len() / 2);
                for at in events[half..].iter().filter(|it| it.state_key().is_none()).take(4) {
                    let chosen =
                        events[1..half].iter().filter(|it| !it.is_create() && rng.random());
                    let keyed =
                        chosen.filter_map(|it| Some(((it.event_type(), it.state_key()?), it.id())));
                    let state = BTreeMap::from_iter(keyed).into_values().chain([events[0].id()]);
                    room.assume_state(&by_source(at.id(), state.collect(), Vec::new()), &copies)
                        .unwrap();
                }
                let anchors = Vec::from_iter(room.assumptions().iter().map(|it| it.0.event()));
                let merge =
                    |pair: &[EventId]| room.assumed(&At::heads(pair.to_vec()), true).unwrap();
                Vec::from_iter(anchors.windows(2).map(merge))
            });
        assert!(answers.iter().all(|it| *it == answers[0]), "seed {seed}");
        answers[0].len()
    };
    assert!(seeds(200).map(count_merges).sum::<usize>() > 100);
}

#[test]
fn a_false_state_counts_until_it_is_withdrawn() {
    let Gap { mut room, hidden, at, mut state, events } = Gap::new();
    let truth = resolved(&mut room_of(&events), &at);
    state.pop();
    room.assume_state(&by_operator(at, state.clone()), &Unchecked::new()).unwrap();
    room.insert(&hidden).unwrap();
    let answer = room.assumed(&At::Event(at), false).unwrap().unwrap();
    assert_eq!((answer.entries, answer.rests_on), (truth.entries - 1, vec![Subject::State(at)]));

    let mut room = room.without_assumptions().unwrap();
    resume_all(&mut room);
    assert_eq!(resolved(&mut room, &at), truth);
    let standing = room.assume_state(&by_operator(at, state), &Unchecked::new()).unwrap();
    assert_eq!(standing, Standing::Superseded { was_right: Some(false) });
}

#[test]
fn a_state_that_no_room_can_have_gives_no_answers() {
    let Gap { mut room, hidden, at, state, events } = Gap::new();
    let find = |wanted: &dyn Fn(&Pdu, bool) -> bool| {
        let is_wanted = |event: &&Pdu| {
            room.position(&event.id()).is_some_and(|it| wanted(event, room.verdict_at(it).is_ok()))
        };
        events.iter().find(is_wanted).unwrap().id()
    };
    let message = find(&|event, _| event.state_key().is_none());
    let rejected = find(&|event, accepted| event.state_key().is_some() && !accepted);
    let replaced = find(&|event, accepted| {
        accepted && event.event_type() == "m.room.power_levels" && !state.contains(&event.id())
    });
    let end = room.end();
    let mut standing_with = |extra: EventId| {
        let assumption = by_operator(at, [&state[..], &[extra]].concat());
        let standing = room.assume_state(&assumption, &Unchecked::new()).unwrap();
        assert_eq!(room.end(), end);
        standing
    };
    assert_eq!(standing_with(hidden.id()), Standing::Incomplete(vec![hidden.id()]));
    assert_eq!(standing_with(message), Standing::Unusable(Flaw::NotState(message)));
    assert_eq!(standing_with(rejected), Standing::Unusable(Flaw::Rejected(rejected)));
    assert_eq!(standing_with(at), Standing::Unusable(Flaw::Circular));
    assert!(matches!(standing_with(replaced), Standing::Unusable(Flaw::Clash(..))));
}

#[test]
fn a_redaction_that_rests_on_an_assumption_hides_its_target_and_loses_nothing() {
    assert!(redacted_and_withdrawn(false).is_whole());
}

#[test]
fn hidden_content_can_be_erased_for_good() {
    assert!(!redacted_and_withdrawn(true).is_whole());
}

/// What is left of an assumed redaction's target after a withdrawal.
fn redacted_and_withdrawn(is_erased: bool) -> Pdu {
    let Gap { mut room, at, state, events, .. } = Gap::new();
    room.assume_state(&by_operator(at, state), &Unchecked::new()).unwrap();
    let target = on_top(&room, &events, events[1].id(), "m.room.message", r#"{"body":"a"}"#);
    let content = format!(r#"{{"redacts":"{}"}}"#, target.id());
    let redaction = on_top(&room, &events, at, "m.room.redaction", &content);
    [&target, &redaction].into_iter().for_each(|it| _ = room.insert(it).unwrap());
    let [position, by] = [&target, &redaction].map(|it| room.position(&it.id()).unwrap());
    room.judge_naming(by, target.id(), Reach::Anybody).unwrap();
    for _ in 0..2 {
        assert_eq!(room.event(&target.id()).unwrap(), Some(target.redacted()));
        assert_eq!(room.event_at(position).unwrap(), target.redacted());
        let packed = room.packed_events(&[position], &mut { usize::MAX }).unwrap();
        assert_eq!(packed, [(&target.redacted()).into()]);
        room = Room::restore(room.into_log()).unwrap();
    }
    if is_erased {
        room.erase_hidden(target.id()).unwrap();
    }
    room.without_assumptions().unwrap().event(&target.id()).unwrap().unwrap()
}

#[test]
fn a_checked_copy_lends_its_own_signatures_to_an_unchecked_one() {
    let events = hostile::room_of(1).pdus;
    for is_checked_copy_whole in [false, true] {
        let mut room = room_of(&events[..2]);
        let real = on_top(&room, &events, events[1].id(), "m.room.message", r#"{"body":"a"}"#);
        let forged = real.unsigned_copy().with_signature(real.origin(), "ed25519:1", [0; 64]);
        let assumption = by_source(real.id(), vec![events[0].id(), events[1].id()], Vec::new());
        room.assume_state(&assumption, &Unchecked::from_iter([(real.id(), forged)])).unwrap();
        let position = room.position(&real.id()).unwrap();
        assert!(room.is_unverified_at(position).unwrap());
        room.insert(&if is_checked_copy_whole { real.clone() } else { real.redacted() }).unwrap();
        for _ in 0..2 {
            assert!(!room.is_unverified_at(position).unwrap());
            assert_eq!(room.event_at(position).unwrap().to_json(), real.to_json());
            assert_eq!(
                Vec::from_iter(room.made_whole(0)),
                [position],
                "a timeline goes back to it"
            );
            room = Room::restore(room.into_log()).unwrap();
        }
    }
}

#[test]
fn a_narrow_cut_skips_no_siblings_after_a_gap_unless_they_are_many() {
    for (count, is_cut_at_siblings) in [(1, true), (2, true), (8, true), (9, false)] {
        let events = hostile::room_of(1).pdus;
        let mut room = room_of(&events[..2]);
        let say = |parents: &[Pdu], number: usize| {
            let content = format!(r#"{{"body":"{number}"}}"#);
            let parents = parents.iter().map(Pdu::id).collect();
            on_top_of_all(&room, &events, parents, "m.room.message", &content)
        };
        let purged = [say(&events[1..2], 0)];
        let siblings = Vec::from_iter((0..count).map(|number| say(&purged, number)));
        let merge = [say(&siblings, 0)];
        siblings.iter().chain(&merge).for_each(|event| _ = room.insert(event).unwrap());

        let expected = if is_cut_at_siblings { &siblings[..] } else { &merge };
        let cut = HashSet::<_>::from_iter(room.narrowest_cut(&merge, &[]).unwrap());
        assert_eq!(cut, HashSet::from_iter(expected.iter().map(Pdu::id)), "{count} siblings");
    }
}

#[test]
fn an_ascent_gives_a_state_to_all_that_leads_to_the_tips() {
    for seed in 0..200 {
        let (rng, events) = (&mut ChaCha8Rng::seed_from_u64(seed), hostile::room_of(1).pdus);
        let (mut room, mut line) = (room_of(&events[..2]), vec![events[1].id()]);
        let (mut held, mut refused) = (Vec::new(), HashSet::new());
        for number in 0..40 {
            let mut parents = line[line.len().saturating_sub(6)..].to_vec();
            parents.shuffle(rng);
            parents.truncate(rng.random_range(1..=3));
            let content = format!(r#"{{"body":"{number}"}}"#);
            let event = on_top_of_all(&room, &events, parents, "m.room.message", &content);
            line.push(event.id());
            if number > 0 && rng.random_ratio(5, 6) || number == 39 {
                refused.extend((number < 39 && rng.random_ratio(1, 8)).then(|| event.id()));
                room.insert(&event).unwrap();
                held.push(event);
            }
        }
        let tips = Vec::from_iter(held.pop().filter(|it| !room.has_state(&it.id())));
        let mut expected = Vec::from_iter(tips.iter().map(Pdu::id));
        expected.extend(room.waiting_ancestors(&expected.clone()).unwrap());

        let mut ascent = room.ascent(&tips).unwrap();
        while let Some(end) = ascent.next() {
            assert!(end.parents.iter().any(|id| !room.has_state(id)), "seed {seed}: needless");
            if refused.contains(&end.id) {
                ascent.note_refused(&end);
                continue;
            }
            let state = vec![events[0].id(), events[1].id()];
            let assumption = by_source(end.id, state, Vec::from_iter(ascent.dead_ends()));
            let standing = room.assume_state(&assumption, &Unchecked::new()).unwrap();
            assert_eq!(standing, Standing::InForce, "seed {seed}");
        }
        for id in expected {
            assert!(room.has_state(&id) || refused.contains(&id), "seed {seed}: skipped");
            assert!(!room.heads().contains(&id) || id == tips[0].id(), "seed {seed}: left over");
        }
    }
}

#[test]
fn a_gap_is_filled_once_a_withdrawal_would_leave_nothing_waiting() {
    let events = hostile::room_of(1).pdus;
    let (mut room, mut line) = (room_of(&events[..2]), vec![events[1].clone()]);
    for number in 1..=5 {
        let content = format!(r#"{{"body":"{number}"}}"#);
        line.push(on_top(&room, &events, line[number - 1].id(), "m.room.message", &content));
    }
    let (unchecked, state) = (&line[4], vec![events[0].id(), events[1].id()]);
    let copies = Unchecked::from([(unchecked.id(), unchecked.clone())]);
    room.assume_state(&by_source(unchecked.id(), state, Vec::new()), &copies).unwrap();
    room.insert(&line[5]).unwrap();

    let mut filling = Filling::default();
    for event in line[1..=4].iter().rev() {
        for _ in 0..2 {
            assert_eq!(filling.step(&mut room).unwrap(), Filled::Lacks(vec![event.id()]));
        }
        room.insert(event).unwrap();
    }
    assert_eq!(filling.step(&mut room).unwrap(), Filled::Wholly);
    let mut room = room.without_assumptions().unwrap();
    room.resume(&unchecked.id()).unwrap();
    assert_eq!((room.waiting_len(), room.heads()), (0, vec![line[5].id()]));
}

/// An event of the room's creator.
fn on_top(room: &TestRoom, events: &[Pdu], parent: EventId, kind: &str, content: &str) -> Pdu {
    on_top_of_all(room, events, vec![parent], kind, content)
}

fn on_top_of_all(
    room: &TestRoom,
    events: &[Pdu],
    prev_events: Vec<EventId>,
    kind: &str,
    content: &str,
) -> Pdu {
    let cited = &events[usize::from(room.version().room_id_is_create_id())..2];
    let template = Template {
        room_id: room.room_id().to_string(),
        sender: events[0].sender().into(),
        event_type: kind.into(),
        content: content.into(),
        prev_events,
        auth_events: cited.iter().map(Pdu::id).collect(),
        ..Template::default()
    };
    let key = SigningKey::from_seed(events[0].origin(), "1", [1; 32]);
    template.build(room.version()).unwrap().sign(&key)
}

/// A room that lacks one late message, and the true state before a child of that.
struct Gap {
    events: Vec<Pdu>,
    room: TestRoom,
    hidden: Pdu,
    at: EventId,
    state: Vec<EventId>,
}

impl Gap {
    fn new() -> Self {
        let events = hostile::room_of(1).pdus;
        let is_message =
            |id: &EventId| events.iter().any(|e| e.id() == *id && e.state_key().is_none());
        let child =
            events.iter().rfind(|event| event.prev_events().iter().any(is_message)).unwrap();
        let hidden = *child.prev_events().iter().find(|id| is_message(id)).unwrap();
        let (hidden, rest): (Vec<_>, Vec<_>) =
            events.iter().cloned().partition(|e| e.id() == hidden);
        let (mut whole, at) = (room_of(&events), child.id());
        let state = whole.state_ids(whole.state_before(&at).unwrap());
        Self { room: room_of(&rest), hidden: hidden[0].clone(), at, state, events }
    }
}

const OPERATOR: Origin = Origin { source: Source::Operator(None), made_at_ms: 1 };

fn by_operator(at: EventId, state: Vec<EventId>) -> Assumption {
    Assumption { at, state, stand_ins: Vec::new(), origin: OPERATOR }
}

fn by_source(at: EventId, state: Vec<EventId>, stand_ins: Vec<EventId>) -> Assumption {
    Assumption { at, state, stand_ins, origin: Origin { source: source(), made_at_ms: 2 } }
}

fn source() -> Source {
    Source::Named("source.example".into())
}

/// Cuts events out of a room, and follows the uncut one across the gaps as it grows. Returns how many
/// answers were assumed.
fn check(seed: u64, events: &[Pdu]) -> usize {
    let (rng, reference) =
        (&mut ChaCha8Rng::seed_from_u64(seed), Reference::of(events, Variant::Right));
    let share = rng.random_range(1..=4) * events.len() as u32 / 8;
    let one_in = |event: &Pdu| if event.state_key().is_some() { share } else { 4 };
    let hidden = events.iter().filter(|it| rng.random_ratio(1, one_in(it))).map(Pdu::id);
    let hidden = HashSet::<_>::from_iter(hidden);
    let copies = Unchecked::from_iter(events.iter().map(|it| (it.id(), it.clone())));
    // What an accepted event cites is accepted, so no outlier gets another verdict than its own.
    let rejected =
        Vec::from_iter(events.iter().map(Pdu::id).filter(|id| reference.verdict(id).is_err()));
    let (mut room, mut whole) = (room_of(&events[..1]), room_of(&events[..1]));
    for part in events[1..].chunks(rng.random_range(4..events.len() / 2)) {
        part.iter().for_each(|event| _ = whole.insert(event).unwrap());
        let mut part = Vec::from_iter(part.iter().filter(|it| !hidden.contains(&it.id())));
        part.shuffle(rng);
        part.into_iter().for_each(|event| _ = room.insert(event).unwrap());
        let tips = whole.heads();
        while tips.iter().any(|id| room.position(id).is_none()) {
            let lacking =
                tips.iter().filter(|id| room.position(id).is_none()).map(|id| copies[id].clone());
            let (lacking, end) = (Vec::from_iter(lacking), room.end());
            let stand_ins =
                Vec::from_iter(room.heads().into_iter().filter(|id| !tips.contains(id)));
            for at in room.narrowest_cut(&lacking, &rejected).unwrap() {
                let state = reference.state_before(&at).into_values().collect();
                room.assume_state(&by_source(at, state, stand_ins.clone()), &copies).unwrap();
            }
            assert!(room.end() > end, "seed {seed}");
        }
        assert!(
            tips.iter().all(|id| room.heads().contains(id) || room.is_outlier(id)),
            "seed {seed}"
        );
        let is_before_gaps = |id: &EventId| !tips.contains(id) && room.link(id).is_some();
        assert!(!room.heads().iter().any(is_before_gaps), "seed {seed}");
        if rng.random_ratio(1, 4) {
            assert_all_true(seed, &mut room, events, &reference);
            room = Room::restore(room.into_log()).unwrap();
        }
    }
    assert_all_true(seed, &mut room, events, &reference);
    let mut room = Room::restore(room.into_log()).unwrap();
    let assumed = assert_all_true(seed, &mut room, events, &reference);
    for id in events.iter().map(Pdu::id) {
        let expected = room.position(&id).filter(|&it| room.is_assumed_at(it)).map(|_| source());
        assert_eq!(room.sources_of(&[id]), Vec::from_iter(expected), "seed {seed}");
        assert!(room.holds(&id) || hidden.contains(&id), "seed {seed}: {id} is lost");
    }
    let room = room.without_assumptions().unwrap();
    for id in events[1..].iter().map(Pdu::id) {
        assert_eq!(room.holds(&id), !hidden.contains(&id), "seed {seed}");
    }
    assert_heals(seed, room, events);
    assumed
}

/// The same for a room that has only redacted copies of some events, and lacks this share of its
/// messages. The operator assumes the true state after each gap.
fn check_copies(seed: u64, hidden_share: f64) -> usize {
    let [in_order, shuffled] = [false, true].map(|it| check_copies_once(seed, hidden_share, it));
    assert_eq!(in_order, shuffled, "seed {seed}");
    in_order
}

fn check_copies_once(seed: u64, hidden_share: f64, is_shuffled: bool) -> usize {
    let (rng, events) = (&mut ChaCha8Rng::seed_from_u64(seed), hostile::room_of(seed).pdus);
    let (mut room, mut copies) = (room_of(&events[..1]), events.clone());
    let mut needed = HashSet::<EventId>::new();
    for event in &mut copies[1..] {
        let is_chosen = event.event_type() == "m.room.third_party_invite" || rng.random_ratio(1, 8);
        if is_chosen && event.redacted().is_too_redacted() {
            *event = event.redacted();
        }
        // Right after a gap, such a copy is accepted unjudged, and a second create event is not taken.
        if event.is_too_redacted() || event.is_create() {
            needed.extend(event.prev_events());
        }
        needed.extend(event.auth_events());
    }
    let messages = events.iter().filter(|it| it.state_key().is_none()).map(Pdu::id);
    let hidden = messages.filter(|id| !needed.contains(id) && rng.random_bool(hidden_share));
    let (hidden, reference) =
        (HashSet::<_>::from_iter(hidden), Reference::of(&copies, Variant::Right));
    let comes_early =
        |it: &&Pdu| is_shuffled && !it.is_too_redacted() && !hidden.contains(&it.id());
    let mut early = Vec::from_iter(copies[1..].iter().filter(comes_early));
    early.shuffle(rng);
    early.into_iter().for_each(|event| _ = room.insert(event).unwrap());
    for (event, id) in copies[1..].iter().map(|it| (it, it.id())) {
        if hidden.contains(&id) {
            continue;
        } else if event.is_too_redacted() {
            assert_eq!(room.assume_copy(event, &OPERATOR).unwrap(), Standing::InForce);
        } else {
            room.insert(event).unwrap();
        }
        if event.prev_events().iter().any(|it| hidden.contains(it)) {
            let assumption = by_operator(id, reference.state_before(&id).into_values().collect());
            let standing = room.assume_state(&assumption, &Unchecked::new()).unwrap();
            assert_eq!(standing, Standing::InForce, "seed {seed}");
        }
        assert!(room.has_state(&id), "seed {seed}");
    }
    // The whole copies come too late to change anything.
    events
        .iter()
        .filter(|it| !hidden.contains(&it.id()))
        .for_each(|event| _ = room.insert(event).unwrap());
    assert_all_true(seed, &mut room, &events, &reference);
    let mut room = Room::restore(room.into_log()).unwrap();
    let assumed = assert_all_true(seed, &mut room, &events, &reference);
    assert!(events.iter().all(|it| room.has_state(&it.id()) != hidden.contains(&it.id())));
    assert_heals(seed, room.without_assumptions().unwrap(), &events);
    assumed
}

/// Returns how many answers are assumed.
fn assert_all_true(seed: u64, room: &mut TestRoom, events: &[Pdu], reference: &Reference) -> usize {
    let (mut uncut, mut count) = (room_of(events), 0);
    for (event, id) in events.iter().map(|it| (it, it.id())) {
        match room.answer(&id).unwrap() {
            Answer::Resolved(answer) => {
                assert_eq!(answer, resolved(&mut uncut, &id), "seed {seed}")
            }
            Answer::Assumed => {
                assert_is_true(
                    seed,
                    &room.assumed(&At::Event(id), true).unwrap().unwrap(),
                    reference,
                );
                count += 1;
            }
            Answer::Waiting { missing } => {
                assert_ne!(missing, [], "seed {seed}");
                let is_absent = |id: &EventId| room.position(id).is_none();
                let has_reason = room.is_outlier(&id)
                    || event.prev_events().iter().any(|it| is_absent(it) || room.is_outlier(it))
                    || event.auth_events().iter().any(is_absent);
                assert!(has_reason, "seed {seed}: {id} waits for nothing");
            }
            Answer::Unknown => {}
        }
        if room.position(&id).is_some_and(|it| room.is_assumed_at(it)) {
            let refusals = [
                room.statement(&At::Event(id)).err(),
                room.statement(&At::Heads(vec![id])).err(),
                room.finding(&At::Event(id)).err(),
                room.record(&id).err(),
            ];
            assert!(
                refusals.iter().all(|it| matches!(it, Some(RoomError::Assumed(_)))),
                "seed {seed}"
            );
            assert_eq!(room.link(&id), None, "seed {seed}");
        }
    }
    let current = room.assumed(&At::Heads(room.heads()), true).unwrap();
    if room.sources_of(&room.heads()) == [source()] {
        let attested = room.attestation(&room.heads()).unwrap().unwrap();
        let truth = uncut.finding(&At::Heads(room.heads())).unwrap();
        assert_eq!(attested.state_hash, truth.state_hash, "seed {seed}");
        assert_eq!(attested.members, uncut.members_hash(&truth.at).unwrap(), "seed {seed}");
    } else {
        let refusal = room.attestation(&room.heads()).map(|it| assert_eq!(it, None));
        assert_eq!(refusal.is_err(), current.is_some(), "seed {seed}");
    }
    current.inspect(|answer| assert_is_true(seed, answer, reference));
    count
}

/// With all events, a room without its assumptions has the uncut room's seals.
fn assert_heals(seed: u64, mut room: TestRoom, events: &[Pdu]) {
    events.iter().for_each(|event| _ = room.insert(event).unwrap());
    resume_all(&mut room);
    let mut uncut = room_of(events);
    let mut assert_whole = |room: &mut TestRoom| {
        for id in events.iter().map(Pdu::id) {
            assert_eq!(resolved(room, &id), resolved(&mut uncut, &id), "seed {seed}");
        }
        assert_eq!(room.waiting_len(), 0, "seed {seed}");
    };
    assert_whole(&mut room);
    assert_whole(&mut Room::restore(room.into_log()).unwrap());
}

fn resume_all(room: &mut TestRoom) {
    while let Some(&id) = room.postponed().first() {
        room.resume(&id).unwrap();
    }
}

fn assert_is_true(seed: u64, answer: &Assumed, reference: &Reference) {
    let truth = match &answer.place {
        Place::Before(id, verdict) => {
            assert_eq!(*verdict, reference.verdict(id), "seed {seed}");
            reference.state_before(id)
        }
        Place::After(heads) => reference.state_after(heads),
    };
    let leaves = truth.iter().map(|((event_type, key), id)| (state_path(event_type, key), *id));
    assert_eq!((answer.state_hash, answer.entries), (state_hash(leaves), truth.len() as u64));
    let listed = truth.into_iter().map(|((event_type, key), id)| (event_type, key, id));
    assert_eq!(answer.state, Some(listed.collect()), "seed {seed}");
}
