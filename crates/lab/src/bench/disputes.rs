//! How many rounds it takes to find a lie anywhere in the room, and what the proof costs.

use std::time::Duration;

use anyhow::{Result, bail};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use roomstate_certificate::{At, Claim, Signed, Testimony, check_fraud};
use roomstate_event::{EventId, Keys, SigningKey};
use roomstate_room::{Log, Move, Position, Room};
use roomstate_testkit::liar::{Liar, dispute};

use super::harbor::Harbor;
use super::report::{Report, Target, timed};
use super::rooms::{begin, fill};

const RANDOM_PLACES: usize = 12;

/// What one dispute took.
#[derive(Default)]
struct Cost {
    rounds: usize,
    questions: usize,
    proof_bytes: usize,
    accuser: Duration,
    checking: Duration,
    convicted: bool,
}

/// Disputes the current state with liars whose first lie is at the ends, at the heal and at random.
pub fn run(harbor: &Harbor, seed: u64, report: &mut Report) -> Result<()> {
    let events = harbor.events()?;
    let mut room = begin(&events)?;
    fill(&mut room, &events)?;
    drop(events);
    let key = SigningKey::from_seed("liar.example", "ed25519:1", [7; 32]);
    let mut keys = Keys::default();
    keys.insert(key.server(), key.key_id(), key.verifying_key());

    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let random = (0..RANDOM_PLACES).map(|_| rng.random_range(0..room.len()));
    let heal = harbor.manifest.partition.as_ref().map(|partition| partition.heal.start);
    let places: Vec<_> = [0, room.len() - 1].into_iter().chain(heal).chain(random).collect();
    let (mut consistent, mut two_faced) = (Vec::new(), Vec::new());
    for position in places {
        let first = room.id_at(Position::new(position));
        let mut liar = Liar::new(&mut room, &first)?;
        consistent.push(try_liar(&mut room, &mut liar, &key, &keys, |_| true)?);
        two_faced.push(try_liar(&mut room, &mut liar, &key, &keys, |_| rng.random_bool(0.5))?);
    }
    summarise("consistent", &consistent, report);
    summarise("two-faced", &two_faced, report);
    if let Some(partition) = &harbor.manifest.partition {
        let sides = At::heads(partition.sides.iter().flat_map(|side| side.heads.iter().copied()));
        let mut statement = room.statement(&sides)?;
        if let Claim::Resolution { roots, .. } = &mut statement.claim {
            roots.entries += 1;
        }
        let cost = convict(&mut room, statement.sign(&key), &keys, |_, _| bail!("no need to ask"))?;
        report.check("a lie about the heal itself: convicted", cost.convicted);
        report.figure(
            "a lie about the heal itself: fraud proof",
            cost.proof_bytes as f64 / 1024.0,
            "KiB",
        );
        report.time("a lie about the heal itself: the accuser's work", cost.accuser);
        report.time("a lie about the heal itself: checking it", cost.checking);
    }
    Ok(())
}

/// One dispute, in which the liar tells the truth about whatever it does not `lie_about`.
fn try_liar(
    room: &mut Room<impl Log>,
    liar: &mut Liar,
    key: &SigningKey,
    keys: &Keys,
    mut lie_about: impl FnMut(&EventId) -> bool,
) -> Result<Cost> {
    let statement = liar.statement(room, &At::heads(room.heads()))?.sign(key);
    convict(room, statement, keys, |room, id| {
        let record = if lie_about(id) { liar.record(room, id)? } else { room.record(id)? };
        Ok(Testimony::new(room.create_id(), record, key))
    })
}

fn convict<L: Log>(
    room: &mut Room<L>,
    statement: Signed,
    keys: &Keys,
    mut answer: impl FnMut(&mut Room<L>, &EventId) -> Result<Testimony>,
) -> Result<Cost> {
    let accused = statement.signature.server.clone();
    let (mut cost, mut answering) = (Cost::default(), Duration::ZERO);
    let trial = timed(&mut cost.accuser, || {
        dispute(room, statement, keys, |room, asked| {
            timed(&mut answering, || asked.iter().map(|id| answer(room, id)).collect())
        })
    })?;
    let Move::Convict(proof) = &trial.outcome else { bail!("a liar got away: {trial:?}") };
    let conviction = timed(&mut cost.checking, || check_fraud(proof, keys));
    Ok(Cost {
        rounds: trial.rounds,
        questions: trial.questions,
        proof_bytes: proof.len(),
        accuser: cost.accuser - answering,
        convicted: conviction.is_ok_and(|conviction| conviction.server() == accused),
        ..cost
    })
}

fn summarise(liars: &str, costs: &[Cost], report: &mut Report) {
    let name = |figure: &str| format!("{} {liars} liars: {figure}", costs.len());
    let sorted = |figure: fn(&Cost) -> f64| {
        let mut figures: Vec<_> = costs.iter().map(figure).collect();
        figures.sort_by(f64::total_cmp);
        [figures[figures.len() / 2], figures[figures.len() - 1]]
    };
    report.check(&name("all convicted"), costs.iter().all(|cost| cost.convicted));
    let [_, most] = sorted(|cost| cost.rounds as f64);
    report.aim(&name("most rounds"), most, "", Target::AtMost(25.0));
    for (figure, unit, [median, most]) in [
        ("questions", "", sorted(|cost| cost.questions as f64)),
        ("the accuser's work", "ms", sorted(|cost| cost.accuser.as_secs_f64() * 1e3)),
        ("fraud proof", "KiB", sorted(|cost| cost.proof_bytes as f64 / 1024.0)),
        ("checking it", "ms", sorted(|cost| cost.checking.as_secs_f64() * 1e3)),
    ] {
        report.figure(&name(&format!("{figure}, median")), median, unit);
        report.figure(&name(&format!("{figure}, most")), most, unit);
    }
}
