//! Assumptions that are true give the true answers, wherever they give any.

use std::collections::{BTreeSet, HashMap, HashSet};

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{state_hash, state_path};
use roomstate_room::Answer;
use roomstate_room::assumed::{Assumed, Assumption, Assumptions, Flaw, Place, Standing, Subject};
use roomstate_testkit::hostile;
use roomstate_testkit::reference::{Reference, Variant};

use roomstate_testkit::compare::{TestRoom, resolved, room_of};
use roomstate_testkit::{partition, seeds};

#[test]
fn hostile_rooms_with_gaps_and_redacted_copies() {
    let answers: usize = seeds(200).map(|seed| check(seed, &hostile::room_of(seed).pdus)).sum();
    assert!(answers > 2000, "only {answers} answers were assumed");
}

/// In these rooms, a real invite is first checked against an assumed copy that has lost its keys.
#[test]
fn what_an_assumed_copy_refutes_is_not_held_against_the_whole_one() {
    for seed in [2232, 4048, 4613, 4919, 5385, 5962] {
        check(seed, &hostile::room_of(seed).pdus);
    }
}

#[test]
fn partitions_with_gaps_and_redacted_copies() {
    let answers: usize = seeds(12).map(|seed| check(seed, &partition::room(seed, 40, 60))).sum();
    assert!(answers > 200, "only {answers} answers were assumed");
}

#[test]
fn assuming_the_states_after_its_gaps_answers_an_event() {
    let count_gaps = |seed| {
        let events = hostile::room_of(seed).pdus;
        let is_hidden = |at: usize| at.is_multiple_of(3) && events[at].state_key().is_none();
        let rest = (0..events.len()).filter(|&at| !is_hidden(at)).map(|at| events[at].clone());
        let (mut room, mut whole) = (room_of(&Vec::from_iter(rest)), room_of(&events));
        let Some(last) = whole.heads().into_iter().find(|id| room.is_waiting(id)) else { return 0 };
        let mut assumptions = Assumptions::default();
        // One round may uncover an event that cites into a gap. It takes another.
        for _ in 0..8 {
            let gaps = assumptions.gaps(&mut room, last).unwrap();
            let answer = assumptions.answer(&mut room, &last, false).unwrap();
            assert_eq!(gaps.is_empty(), answer.is_some(), "seed {seed}");
            for at in gaps {
                let state = whole.state_ids(whole.state_before(&at).unwrap());
                assumptions.make(Assumption::State { at, state });
            }
        }
        let subjects = assumptions.subjects();
        // Only a hostile event cites a message, and that one is not to be had.
        let is_stuck =
            |it| matches!(assumptions.standing(&mut room, it), Ok(Some(Standing::Incomplete(_))));
        let is_stuck = subjects.iter().copied().any(is_stuck);
        assert!(is_stuck || assumptions.gaps(&mut room, last).unwrap().is_empty(), "seed {seed}");
        usize::from(!is_stuck && subjects.len() > 1)
    };
    assert!(seeds(60).map(count_gaps).sum::<usize>() > 5);
}

#[test]
fn a_false_state_counts_until_the_gap_is_filled() {
    let Gap { mut room, hidden, at, mut state, events } = Gap::new();
    let truth = resolved(&mut room_of(&events), &at);
    state.pop();
    let mut assumptions = assuming(at, state);
    let answer = assumptions.answer(&mut room, &at, false).unwrap().unwrap();
    assert_eq!((answer.entries, answer.rests_on), (truth.entries - 1, vec![Subject::State(at)]));
    assert_eq!(room.answer(&at).unwrap(), Answer::Waiting { missing: vec![hidden.id()] });

    room.insert(&hidden).unwrap();
    assert_eq!(assumptions.answer(&mut room, &at, false).unwrap(), None);
    assert_eq!(assumptions.current(&mut room, false).unwrap(), None);
    assert_eq!(resolved(&mut room, &at), truth);
    let standing = assumptions.standing(&mut room, Subject::State(at)).unwrap();
    assert_eq!(standing, Some(Standing::Superseded { was_right: Some(false) }));
}

#[test]
fn a_state_that_no_room_can_have_gives_no_answers() {
    let Gap { mut room, hidden, at, state, events } = Gap::new();
    let whole = room_of(&events);
    let find = |wanted: &dyn Fn(&Pdu, bool) -> bool| {
        let is_wanted = |event: &&Pdu| {
            room.position(&event.id()).is_some_and(|it| wanted(event, whole.verdict_at(it).is_ok()))
        };
        events.iter().find(is_wanted).unwrap().id()
    };
    let message = find(&|event, _| event.state_key().is_none());
    let rejected = find(&|event, accepted| event.state_key().is_some() && !accepted);
    let replaced = find(&|event, accepted| {
        accepted && event.event_type() == "m.room.power_levels" && !state.contains(&event.id())
    });
    let mut standing_with = |extra: EventId| {
        let mut assumptions = assuming(at, [&state[..], &[extra]].concat());
        assert_eq!(assumptions.current(&mut room, false).unwrap(), None);
        assumptions.standing(&mut room, Subject::State(at)).unwrap().unwrap()
    };
    assert_eq!(standing_with(hidden.id()), Standing::Incomplete(vec![hidden.id()]));
    assert_eq!(standing_with(message), Standing::Unusable(Flaw::NotState(message)));
    assert_eq!(standing_with(rejected), Standing::Unusable(Flaw::Rejected(rejected)));
    assert_eq!(standing_with(at), Standing::Unusable(Flaw::Circular));
    assert!(matches!(standing_with(replaced), Standing::Unusable(Flaw::Clash(..))));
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

fn assuming(at: EventId, state: Vec<EventId>) -> Assumptions {
    all_of(&[Assumption::State { at, state }])
}

fn all_of(made: &[Assumption]) -> Assumptions {
    let mut assumptions = Assumptions::default();
    made.iter().for_each(|assumption| assumptions.make(assumption.clone()));
    assumptions
}

/// Events come in any order, with questions between. Returns how many assumed answers there were
/// when all but the hidden ones had come.
fn check(seed: u64, events: &[Pdu]) -> usize {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let Plot { copies, hidden, made } = Plot::new(events, &mut rng);
    let reference = Reference::of(&copies, Variant::Right);
    let (mut late, mut early): (Vec<_>, Vec<_>) =
        events.iter().partition(|e| hidden.contains(&e.id()));
    early.shuffle(&mut rng);
    late.shuffle(&mut rng);
    let (mut room, mut assumptions) = (room_of(&events[..1]), all_of(&made));
    for event in early {
        room.insert(event).unwrap();
        if rng.random_ratio(1, 4) {
            let id = events.choose(&mut rng).unwrap().id();
            let answer = assumptions.answer(&mut room, &id, true).unwrap();
            assert_eq!(answer, all_of(&made).answer(&mut room, &id, true).unwrap(), "seed {seed}");
            answer.inspect(|answer| assert_is_true(seed, answer, &reference));
        }
    }
    let expected = answerable(&copies, &hidden, &made, &room);
    for event in events {
        let answer = assumptions.answer(&mut room, &event.id(), true).unwrap();
        assert_eq!(answer.is_some(), expected.contains(&event.id()), "seed {seed}");
        answer.inspect(|answer| assert_is_true(seed, answer, &reference));
    }
    let current = assumptions.current(&mut room, true).unwrap();
    assert_eq!(current, all_of(&made).current(&mut room, true).unwrap(), "seed {seed}");
    current.inspect(|answer| assert_is_true(seed, answer, &reference));

    for event in late {
        room.insert(event).unwrap();
        let fresh = all_of(&made).current(&mut room, false).unwrap();
        assert_eq!(assumptions.current(&mut room, false).unwrap(), fresh, "seed {seed}");
    }
    let mut untouched = room_of(events);
    for id in events.iter().map(Pdu::id) {
        assert_eq!(resolved(&mut room, &id), resolved(&mut untouched, &id), "seed {seed}");
        assert_eq!(assumptions.answer(&mut room, &id, false).unwrap(), None, "seed {seed}");
    }
    expected.len()
}

struct Plot {
    /// The events, with the assumed copies in place of the whole ones.
    copies: Vec<Pdu>,
    hidden: HashSet<EventId>,
    made: Vec<Assumption>,
}

impl Plot {
    fn new(events: &[Pdu], rng: &mut impl Rng) -> Self {
        let mut plot = Self { copies: events.into(), hidden: HashSet::new(), made: Vec::new() };
        let share = rng.random_range(1..=4) * events.len() as u32 / 8;
        for event in &mut plot.copies[1..] {
            if event.needs_whole() && rng.random_ratio(1, 8) {
                *event = event.redacted();
                plot.hidden.insert(event.id());
                plot.made.push(Assumption::Copy(event.clone().into()));
            } else if rng.random_ratio(1, if event.state_key().is_some() { 4 * share } else { 4 }) {
                plot.hidden.insert(event.id());
            }
        }
        // What an accepted event cites is accepted, so no outlier gets another verdict than its own.
        let reference = Reference::of(&plot.copies, Variant::Right);
        for at in events.iter().map(Pdu::id).filter(|id| reference.verdict(id).is_ok()) {
            if rng.random_ratio(3, share) {
                let state = reference.state_before(&at).into_values().collect();
                plot.made.push(Assumption::State { at, state });
            }
        }
        plot
    }
}

/// The events that should have an assumed answer, worked out in plain passes.
fn answerable(
    events: &[Pdu],
    hidden: &HashSet<EventId>,
    made: &[Assumption],
    room: &TestRoom,
) -> BTreeSet<EventId> {
    let by_id: HashMap<_, _> = events.iter().map(|event| (event.id(), event)).collect();
    let is_here = |id: &EventId| {
        !hidden.contains(id) || made.iter().any(|it| it.subject() == Subject::Copy(*id))
    };
    let (mut stated, mut citable) = (HashSet::new(), HashSet::new());
    for assumption in made {
        let Assumption::State { at, state } = assumption else { continue };
        let mut needed: HashSet<_> = state.iter().chain([at]).copied().collect();
        for event in events.iter().rev() {
            if needed.contains(&event.id()) {
                needed.extend(event.auth_events());
            }
        }
        if room.position(at).is_none() && needed.iter().all(is_here) {
            stated.insert(*at);
            citable.extend(needed);
        }
    }
    let mut with_state = BTreeSet::new();
    for id in events.iter().map(Pdu::id).filter(is_here) {
        let has_past = by_id[&id].prev_events().iter().all(|id| with_state.contains(id));
        let can_cite = by_id[&id].auth_events().iter().all(|id| citable.contains(id));
        if stated.contains(&id) || has_past && can_cite {
            with_state.insert(id);
            citable.insert(id);
        }
    }
    with_state.into_iter().filter(|id| room.position(id).is_none()).collect()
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
