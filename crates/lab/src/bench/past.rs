//! A resident that has just restarted: how soon it serves, its memory, and states at old events.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use roomstate_certificate::{At, Checkpoint, Trust, verify};
use roomstate_event::{EventId, Keys};
use roomstate_room::{Position, Room};
use roomstate_store::FileLog;
use serde::Deserialize;

use super::harbor::Harbor;
use super::joining::newcomer::{catch_up, join};
use super::joining::newcomers::{Newcomers, Visitors};
use super::joining::scene::client;
use super::joining::{Stock, runtime};
use super::report::{Report, Target, quantile};
use super::server::Server;

const QUESTIONS: usize = 500;
const JOINS_A_SECOND: usize = 100;

/// What is checked of an answer.
#[derive(Deserialize)]
struct Answer {
    event_id: EventId,
    certificate: Option<String>,
    checkpoint: Option<Checkpoint>,
}

pub fn run(harbor: &Harbor, seed: u64, report: &mut Report) -> Result<()> {
    let (mut random, runtime) = (ChaCha8Rng::seed_from_u64(seed), runtime()?);
    let Stock { scene, folder, mut oracle } = Stock::new(harbor, &mut random)?;
    let (events, room) = (oracle.len(), oracle.room_ref());
    let old_event = |_| oracle.id_at(Position::new(random.random_range(1..events)));
    let asked = Vec::from_iter((0..2 * QUESTIONS).map(old_event));

    let server = scene.start(folder.path(), scene.resident.server(), 0)?;
    report.time("ready after a start", server.started.elapsed());
    let first =
        async { join(&client(&scene.acquaintances[0], false)?, &scene.resident, &room).await };
    let mut claims = vec![runtime.block_on(first)?];
    let took = server.started.elapsed().as_secs_f64();
    report.aim("the first join is verified", took, "s", Target::AtMost(1.0));
    report_memory(&server, "by then", report)?;

    let ask = |id| ask(&server, &room.room_id, id);
    let (times, mut answers): (Vec<_>, Vec<_>) =
        asked[..QUESTIONS].iter().map(ask).collect::<Result<_>>()?;
    report.time("an old state with its certificate: p50", quantile(&times, 0.5));
    let p99 = quantile(&times, 0.99).as_secs_f64() * 1000.0;
    report.aim("an old state with its certificate: p99", p99, "ms", Target::AtMost(50.0));

    let gather = Newcomers::gather(&scene, room.clone(), Visitors::Tls, Vec::new());
    let (mut newcomers, have_joined) = (runtime.block_on(gather)?, AtomicBool::new(false));
    let alone = runtime.block_on(newcomers.arrive(JOINS_A_SECOND, &mut random))?;
    let (beside, more) = std::thread::scope(|scope| {
        let questions = asked[QUESTIONS..].iter();
        let questions = questions.take_while(|_| !have_joined.load(Ordering::Relaxed));
        let asking = scope.spawn(|| questions.map(ask).collect::<Result<Vec<_>>>());
        let times = runtime.block_on(newcomers.arrive(JOINS_A_SECOND, &mut random));
        have_joined.store(true, Ordering::Relaxed);
        anyhow::Ok((times?, asking.join().expect("no panic")?))
    })?;
    for (name, times) in [("alone", alone), ("beside such a client", beside)] {
        report.time(&format!("a join, {name}: p50"), quantile(&times, 0.5));
        report.time(&format!("a join, {name}: p99"), quantile(&times, 0.99));
    }
    report_memory(&server, "in all", report)?;

    answers.extend(more.into_iter().map(|(_, answer)| answer));
    let is_true = |answer| is_true(answer, &mut oracle, &scene.keys).is_ok_and(|it| it);
    report.check("every old state is proven, and true", answers.iter().all(is_true));
    catch_up(&mut oracle, &server.url, events)?;
    claims.append(&mut newcomers.claims);
    report.check("every join is true", claims.iter().all(|it| it.is_true(&mut oracle)));
    Ok(())
}

fn ask(server: &Server, room_id: &str, id: &EventId) -> Result<(Duration, Answer)> {
    let start = Instant::now();
    let answer = server.get(&format!("/_roomstate/v1/rooms/{room_id}/state/{id}"))?;
    Ok((start.elapsed(), serde_json::from_str(&answer)?))
}

/// Whether the certificate passes, from true seals, and binds the true state.
fn is_true(answer: &Answer, oracle: &mut Room<FileLog>, keys: &Keys) -> Result<bool> {
    let (at, checkpoint) = (At::Event(answer.event_id), answer.checkpoint.as_ref());
    let certificate = BASE64_STANDARD.decode(answer.certificate.as_ref().context("none")?)?;
    let verified = verify(&certificate, Trust { checkpoint, ..Trust::new(&at, keys) })?;
    let mut seals = checkpoint.into_iter().flat_map(|it| &it.seals);
    let has_true_seals =
        seals.all(|seal| oracle.record(&seal.id).is_ok_and(|it| it.link() == *seal));
    Ok(has_true_seals && verified.finding == oracle.finding(&at)?)
}

fn report_memory(server: &Server, when: &str, report: &mut Report) -> Result<()> {
    let mib = server.peak_memory().context("measuring memory needs Linux")? as f64 / 1048576.0;
    report.aim(&format!("peak memory {when}"), mib, "MiB", Target::AtMost(350.0));
    Ok(())
}
