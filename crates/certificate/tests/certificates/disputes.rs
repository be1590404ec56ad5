//! A liar who keeps answering is convicted, and nobody else is.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use roomstate_certificate::steps::MAX_BYTES;
use roomstate_certificate::{
    At, Claim, Hash, Invalid, Link, Record, Signed, Testimony, check_fraud,
};
use roomstate_event::{EventId, RoomVersion};
use roomstate_room::{Dispute, MemoryLog, Move, Room, RoomError};
use roomstate_testkit::generate::{Recipe, Shape, generate};
use roomstate_testkit::hostile::signing_key;
use roomstate_testkit::liar::{Liar, Trial, dispute};
use serde_json::json;

use roomstate_testkit::fixture::{Fixture, SENDER, WITNESSES};
use roomstate_testkit::script::{ALICE, BOB, Script};

const ACCUSED: &str = WITNESSES[0];
const JUNK: Hash = Hash([7; 32]);

/// Disputes what `liar` says at `at`. `answer` gives the record that it signs, if it answers.
fn try_with(
    fixture: &mut Fixture,
    liar: &mut Liar,
    at: &At,
    mut answer: impl FnMut(&mut Liar, &mut Room<MemoryLog>, &EventId) -> Option<Record>,
) -> Trial {
    let key = signing_key(ACCUSED);
    let statement = liar.statement(&mut fixture.room, at).unwrap().sign(&key);
    let trial = dispute(&mut fixture.room, statement, &fixture.keys, |room, asked| {
        assert!((1..=Dispute::MAX_QUESTIONS).contains(&asked.len()));
        let create = room.create_id();
        let records = asked.iter().filter_map(|id| answer(liar, room, id));
        Ok(records.map(|record| Testimony::new(create, record, &key)).collect())
    });
    trial.unwrap()
}

/// The same, with a liar who sticks to its story.
pub fn try_liar(fixture: &mut Fixture, liar: &mut Liar, at: &At) -> Trial {
    try_with(fixture, liar, at, |liar, room, id| liar.record(room, id).ok())
}

/// The same, with one who goes on to tell the truth.
pub fn try_penitent(fixture: &mut Fixture, liar: &mut Liar, at: &At) -> Trial {
    try_with(fixture, liar, at, |_, room, id| room.record(id).ok())
}

/// The event at which the trial's fraud proof convicts the accused.
#[track_caller]
fn convicted_at(fixture: &Fixture, trial: &Trial) -> EventId {
    let Move::Convict(proof) = &trial.outcome else { panic!("the liar got away: {trial:?}") };
    let conviction = check_fraud(proof, &fixture.keys).unwrap();
    assert_eq!(conviction.server(), ACCUSED);
    conviction.event()
}

/// The newest place at which the lie shows.
fn latest_lie(fixture: &mut Fixture, liar: &mut Liar) -> At {
    let mut places = fixture.places().into_iter().rev();
    places.find(|at| liar.lies_at(&mut fixture.room, at).unwrap()).unwrap()
}

fn at_every_event(rooms: u64, check: impl Fn(&mut Fixture, &mut ChaCha8Rng, EventId) + Sync) {
    (0..rooms).into_par_iter().for_each(|seed| {
        let (mut fixture, mut rng) = (Fixture::new(seed), ChaCha8Rng::seed_from_u64(seed));
        for index in 0..fixture.pdus.len() {
            let id = fixture.pdus[index].id();
            check(&mut fixture, &mut rng, id);
        }
    });
}

/// Every field of a record, made wrong.
const LIES: [fn(&mut Record); 14] = [
    |record| record.accepted ^= true,
    |record| record.before.state = JUNK,
    |record| record.before.closure = JUNK,
    |record| record.before.entries += 1,
    |record| record.key = Some(("m.room.power_levels".into(), "a lie".into())),
    |record| record.height += 1,
    |record| record.prev.push(Link { id: record.id, seal: JUNK }),
    |record| record.depth = u32::MAX,
    |record| record.power_levels = Some(Link { id: record.id, seal: JUNK }),
    |record| record.prev.insert(0, Link { id: EventId::from_bytes(JUNK.0), seal: JUNK }),
    |record| (record.height, _) = (record.height + 1, record.prev.pop()),
    |record| (record.height, _) = (record.height + 1, record.auth.pop()),
    |record| (record.height, _) = (record.height + 1, record.auth.reverse()),
    |record| {
        record.height += 1;
        record.prev.pop().into_iter().for_each(|parent| record.auth.insert(0, parent));
    },
];

#[test]
fn a_lie_in_any_field_of_any_record_is_found_where_it_is() {
    at_every_event(6, |fixture, _, id| {
        for lie in LIES {
            let mut liar = Liar::with(&mut fixture.room, &id, lie).unwrap();
            let at = latest_lie(fixture, &mut liar);
            let trial = try_liar(fixture, &mut liar, &at);
            assert_eq!(convicted_at(fixture, &trial), id);
            assert!(trial.rounds <= 3, "{} rounds", trial.rounds);
        }
    });
}

/// The step that refutes a record must not trip over the false seals that the record names.
#[test]
fn a_false_seal_in_a_skip_pointer_does_not_shield_the_record() {
    at_every_event(3, |fixture, _, id| {
        let earlier = fixture.room.position(&id).unwrap().index();
        if fixture.pdus[earlier].prev_events().len() < 2 {
            return;
        }
        for other in 0..earlier {
            let skip = Some(Link { id: fixture.pdus[other].id(), seal: JUNK });
            let mut liar = Liar::with(&mut fixture.room, &id, |record| record.skip = skip).unwrap();
            let trial = try_liar(fixture, &mut liar, &At::Event(id));
            convicted_at(fixture, &trial);
        }
    });
}

#[test]
fn a_lie_in_a_resolution_is_convicted_without_a_question() {
    at_every_event(9, |fixture, rng, id| {
        let others = (0..rng.random_range(0..4)).map(|_| rng.random_range(0..fixture.pdus.len()));
        let at = At::heads(others.map(|index| fixture.pdus[index].id()).chain([id]));
        let mut statement = fixture.room.statement(&at).unwrap();
        let Claim::Resolution { roots, .. } = &mut statement.claim else { unreachable!() };
        match rng.random_range(0..3) {
            0 => roots.state = JUNK,
            1 => roots.closure = JUNK,
            _ => roots.entries += 1,
        }
        let signed = statement.sign(&signing_key(ACCUSED));
        let trial = dispute(&mut fixture.room, signed, &fixture.keys, |_, _| unreachable!());
        convicted_at(fixture, &trial.unwrap());
    });
}

#[test]
fn a_liar_who_contradicts_itself_is_convicted() {
    at_every_event(12, |fixture, rng, id| {
        let other = fixture.pdus[rng.random_range(0..fixture.pdus.len())].id();
        let mut other_story = Liar::with(&mut fixture.room, &other, LIES[1]).unwrap();
        let mut liar = Liar::new(&mut fixture.room, &id).unwrap();
        let at = latest_lie(fixture, &mut liar);
        let trial = try_penitent(fixture, &mut liar, &at);
        convicted_at(fixture, &trial);
        let trial = try_with(fixture, &mut liar, &at, |liar, room, id| {
            let mut record = match rng.random_range(0..4) {
                0 => liar.record(room, id).ok()?,
                1 => other_story.record(room, id).ok()?,
                _ => room.record(id).ok()?,
            };
            if rng.random_ratio(1, 8) {
                record.auth.iter_mut().take(1).for_each(|link| link.seal = JUNK);
            }
            Some(record)
        });
        convicted_at(fixture, &trial);
    });
}

#[test]
fn stalling_only_puts_a_conviction_off_and_silence_convicts_nobody() {
    at_every_event(6, |fixture, rng, id| {
        let mut liar = Liar::new(&mut fixture.room, &id).unwrap();
        let at = latest_lie(fixture, &mut liar);
        let trial = try_with(fixture, &mut liar, &at, |liar, room, id| {
            rng.random_ratio(2, 3).then(|| liar.record(room, id).unwrap())
        });
        convicted_at(fixture, &trial);
        let trial = try_with(fixture, &mut liar, &at, |_, _, _| None);
        assert_eq!((trial.outcome, trial.rounds), (Move::GiveUp, 17));
    });
}

#[test]
fn a_lie_anywhere_in_a_generated_room_is_found() {
    RoomVersion::ALL.into_par_iter().for_each(|version| {
        let generated = generate(&Recipe::new(Shape::Harbor, version, 0.002, 5)).unwrap();
        let heal = generated.manifest.partition.unwrap().heal;
        let mut fixture = Fixture::of(generated.events, Default::default());
        for position in (0..fixture.pdus.len()).step_by(211).chain(heal.step_by(7)) {
            let id = fixture.pdus[position].id();
            let mut liar = Liar::new(&mut fixture.room, &id).unwrap();
            let at = latest_lie(&mut fixture, &mut liar);
            let trial = try_liar(&mut fixture, &mut liar, &at);
            assert_eq!(convicted_at(&fixture, &trial), id);
            assert!(trial.rounds <= 5, "{} rounds", trial.rounds);
        }
    });
}

/// Bob's join is cited by nothing, so the only way down to its seal is through every message.
#[test]
fn a_contradiction_is_proven_briefly_however_far_apart_its_sides_are() {
    let mut script = Script::new(RoomVersion::V12);
    let join = script.join(BOB);
    for _ in 0..52_000 {
        script.add(script.message(&[script.head]));
    }
    let last = script.add(script.message(&[script.head, join]));
    let Script { mut fixture, .. } = script;
    let mut liar = Liar::with(&mut fixture.room, &last, |last| last.prev[1].seal = JUNK).unwrap();
    let trial = try_with(&mut fixture, &mut liar, &At::Event(last), |liar, room, id| {
        // It vouches for as much as it can before it shows the record.
        liar.record(room, id).ok()
    });
    assert_eq!(convicted_at(&fixture, &trial), join);
    assert!(matches!(trial.outcome, Move::Convict(proof) if proof.len() < 8192));
}

/// A round looks back 65,536 events at first.
#[test]
fn lies_and_contradictions_beyond_the_first_horizon_are_found() {
    let mut script = Script::new(RoomVersion::V12);
    let join = script.join(BOB);
    let messages: Vec<_> =
        (0..70_000).map(|_| script.add(script.message(&[script.head]))).collect();
    let last = script.add(script.message(&[script.head, join]));
    let (Script { mut fixture, .. }, at) = (script, At::Event(last));
    for first in [messages[100], messages[4470], messages[69_000]] {
        let mut liar = Liar::new(&mut fixture.room, &first).unwrap();
        let trial = try_liar(&mut fixture, &mut liar, &at);
        assert_eq!(convicted_at(&fixture, &trial), first);
        assert!(trial.rounds <= 7, "{} rounds", trial.rounds);
    }
    let mut liar = Liar::with(&mut fixture.room, &last, |last| last.prev[1].seal = JUNK).unwrap();
    let trial = try_liar(&mut fixture, &mut liar, &at);
    assert_eq!(convicted_at(&fixture, &trial), join);
}

/// More events stand side by side than 48 rounds can ask about.
#[test]
fn a_liar_cannot_outlast_a_dispute_in_a_wide_room() {
    let mut script = Script::new(RoomVersion::V12);
    let root = script.head;
    let mut layer: Vec<_> = (0..52_000).map(|_| script.add(script.message(&[root]))).collect();
    while layer.len() > 1 {
        layer = layer.chunks(20).map(|parents| script.add(script.message(parents))).collect();
    }
    let Script { mut fixture, head } = script;
    let mut liar = Liar::new(&mut fixture.room, &head).unwrap();
    let trial = try_liar(&mut fixture, &mut liar, &At::Event(head));
    assert_eq!(convicted_at(&fixture, &trial), head);
}

#[test]
fn a_true_statement_is_agreed_with() {
    let mut fixture = Fixture::new(1);
    for at in fixture.places() {
        let signed = fixture.room.statement(&at).unwrap().sign(&signing_key(ACCUSED));
        let trial = dispute(&mut fixture.room, signed, &fixture.keys, |_, _| unreachable!());
        assert_eq!(trial.unwrap().outcome, Move::Agree);
    }
}

#[test]
fn a_dispute_needs_a_signed_statement_on_events_of_this_room() {
    let (mut fixture, mut other) = (Fixture::new(1), Fixture::new(4));
    let (key, at) = (signing_key(ACCUSED), At::Event(other.pdus[5].id()));
    let mut statement = other.room.statement(&at).unwrap();
    let open = |signed: Signed| Dispute::open(&fixture.room, signed, &fixture.keys);
    let foreign = statement.clone().sign(&key);
    assert!(matches!(open(foreign.clone()), Err(Invalid::OtherRoom(_))));
    statement.create = fixture.room.create_id();
    let unsigned = Signed { statement: statement.clone(), ..foreign };
    assert!(matches!(open(unsigned), Err(Invalid::Signature(_))));
    let mut dispute = open(statement.sign(&key)).unwrap();
    assert!(matches!(dispute.next(&mut fixture.room), Err(RoomError::Unresolved(_))));
}

#[test]
fn only_the_accuseds_testimony_on_a_question_is_heard() {
    let (mut fixture, key) = (Fixture::new(2), signing_key(ACCUSED));
    let first = fixture.pdus[0].id();
    let mut liar = Liar::new(&mut fixture.room, &first).unwrap();
    let at = At::heads(fixture.room.heads());
    let statement = liar.statement(&mut fixture.room, &at).unwrap().sign(&key);
    let trial = dispute(&mut fixture.room, statement, &fixture.keys, |room, asked| {
        let mut answers = Vec::new();
        for id in room.all_positions().map(|position| room.id_at(position)).collect::<Vec<_>>() {
            let record = Record { height: 99, ..room.record(&id)? };
            let true_signature = Testimony::new(first, room.record(&id)?, &key);
            answers.push(Testimony::new(first, record.clone(), &signing_key(SENDER)));
            answers.push(Testimony::new(EventId::from_bytes(JUNK.0), record.clone(), &key));
            answers.push(Testimony { record: record.clone(), ..true_signature });
            answers.extend((!asked.contains(&id)).then(|| Testimony::new(first, record, &key)));
        }
        Ok(answers)
    });
    assert_eq!(trial.unwrap().outcome, Move::GiveUp);
}

/// A known issue: see `journal/bugs/a-lie-about-a-large-merge-convicts-nobody.md`.
#[test]
#[should_panic = "the liar gets away"]
fn a_lie_about_a_merge_beyond_the_limits_is_convicted() {
    const EVENT_BYTES: usize = 60_000;
    let mut script = Script::new(RoomVersion::V12);
    let fork = script.head;
    let aside = script.add(script.message(&[fork]));
    script.head = fork;
    for number in 0..=MAX_BYTES / EVENT_BYTES {
        let levels = json!({"events": {format!("{number:0EVENT_BYTES$}"): 1}});
        script.add(script.state(ALICE, "m.room.power_levels", "", levels));
    }
    let Script { mut fixture, head } = script;
    let mut lie = fixture.room.statement(&At::heads([aside, head])).unwrap();
    let Claim::Resolution { roots, .. } = &mut lie.claim else { panic!() };
    roots.state = JUNK;
    let lie = lie.sign(&signing_key(ACCUSED));
    let trial = dispute(&mut fixture.room, lie, &fixture.keys, |_, _| Ok(Vec::new()));
    let failure = trial.err();
    assert!(failure.is_none(), "the liar gets away: {failure:?}");
}
