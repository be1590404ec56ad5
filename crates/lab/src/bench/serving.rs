//! One real server process taking in many rooms of uneven size, from one client up to far too many.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use roomstate_event::Keys;

use super::joining::scene::Scene;
use super::report::{Report, Target, quantile};
use super::server::Server;
use super::workload::Workload;
use crate::loopback::eventually;

const ROOMS: usize = 50;
/// A hundred times Harborline's 40,000 an hour.
const TARGET: Target = Target::AtLeast(1111.0);

pub fn run(scale: f64, seed: u64, report: &mut Report) -> Result<()> {
    let workload = Workload::new(ROOMS, scale, seed)?;
    let events = workload.events.len() as f64;
    report.figure("events, in 50 rooms of sizes 1, 1/2, 1/3 and so on", events, "");
    let start = Instant::now();
    let idle = Server::start(&Keys::default())?;
    report.time("idle: from start to ready", start.elapsed());
    report.figure("idle: memory", idle.metric("resident_bytes")? / 1048576.0, "MiB");
    drop(idle);

    let alone = |clients, batch, report: &mut Report| {
        load(&workload, &Server::start(&workload.keys)?, "alone", [clients, batch], report)
    };
    alone(1, 1, report)?;
    let rate = alone(64, 1, report)?;
    report.aim("events a second, one a request", rate, "", TARGET);
    let peak = alone(16, 100, report)?;
    let share = alone(1000, 100, report)? / peak;
    report.aim("useful work under overload", share, "of the peak", Target::AtLeast(0.8));

    let scene = Scene::new(workload.keys.clone(), &mut rand::rng())?;
    let [server, peer] = scene.start_pair(tempfile::tempdir()?.path())?;
    let rate = load(&workload, &server, "with a peer", [64, 1], report)?;
    report.aim("events a second, one a request, each copied to a peer", rate, "", TARGET);
    let caught_up = || workload.is_held_at(&peer.url)?.then_some(()).context("a state differs");
    report.check(
        "the peer has the same states",
        eventually("the peer has caught up", caught_up).is_ok(),
    );
    Ok(())
}

/// Sends the whole workload to a fresh server, checks every room, and returns the events a second.
fn load(
    workload: &Workload,
    server: &Server,
    company: &str,
    [clients, batch]: [usize; 2],
    report: &mut Report,
) -> Result<f64> {
    let (done, events) = (AtomicBool::new(false), workload.events.len() as f64);
    let (sent, probes) = thread::scope(|scope| {
        let prober = scope.spawn(|| probe_until(server, &done));
        let sent = workload.send(&server.url, clients, batch);
        done.store(true, Relaxed);
        anyhow::Ok((sent?, prober.join().expect("no panic")?))
    })?;
    let name = |what: &str| format!("{company}, {clients} clients, {batch} a request: {what}");
    report.figure(&name("events a second"), sent.rate, "");
    report.time(&name("acknowledged, p99"), quantile(&sent.times, 0.99));
    report.time(&name("/health, p99"), quantile(&probes, 0.99));
    report.figure(&name("refusals"), sent.refusals as f64, "");
    report.figure(&name("events an fsync"), events / server.metric("commit_seconds_count")?, "");
    report.figure(&name("peak memory"), server.metric("peak_resident_bytes")? / 1048576.0, "MiB");
    report.check(&name("every state is right"), workload.is_held_at(&server.url)?);
    Ok(sent.rate)
}

fn probe_until(server: &Server, done: &AtomicBool) -> Result<Vec<Duration>> {
    let mut times = Vec::new();
    while times.is_empty() || !done.load(Relaxed) {
        let start = Instant::now();
        server.get("/health")?;
        times.push(start.elapsed());
        thread::sleep(Duration::from_millis(20));
    }
    Ok(times)
}
