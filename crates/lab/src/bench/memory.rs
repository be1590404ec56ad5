//! What holding a whole room costs, and getting it back after a restart.
//!
//! Each figure comes from a process of its own, since a peak of memory cannot be taken back.

use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use roomstate_event::Pdu;
use roomstate_room::Room;
use roomstate_store::Database;
use serde::{Deserialize, Serialize};

use super::harbor::Harbor;
use super::report::{Report, Target};
use super::rooms::fill;

/// What a measuring process prints.
#[derive(Serialize, Deserialize)]
struct Footprint {
    elapsed: Duration,
    peak_mib: f64,
    state_hash: String,
}

/// Takes the room into a database in one process, and restores it from there in another.
pub fn run(harbor: &Harbor, report: &mut Report) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let database = folder.path().join("room.db");
    let taken = measure_apart(harbor, &database)?;
    report.time("taking in, with signatures on every core", taken.elapsed);
    report.aim("taking in: peak memory", taken.peak_mib, "MiB", Target::AtMost(700.0));
    let disk_mib = database.metadata()?.len() as f64 / f64::from(1 << 20);
    report.aim("the database", disk_mib, "MiB", Target::AtMost(1024.0));
    let restored = measure_apart(harbor, &database)?;
    report.aim(
        "restoring, up to the current state's hash",
        restored.elapsed.as_secs_f64(),
        "s",
        Target::AtMost(5.0),
    );
    report.aim("restoring: peak memory", restored.peak_mib, "MiB", Target::AtMost(700.0));
    report.check(
        "the restored room has the same current state",
        taken.state_hash == restored.state_hash,
    );
    Ok(())
}

/// The work of a measuring process: restores the room from `database`, or else takes it in.
pub fn measure(harbor: &Harbor, database: &Path) -> Result<()> {
    let start = Instant::now();
    let mut room = if database.exists() {
        Room::restore(Database::open(database)?)?
    } else {
        take_in(harbor, Database::open(database)?)?
    };
    let current = room.state_after(&room.heads())?;
    let state_hash = room.state_hash(current).to_string();
    let footprint = Footprint { elapsed: start.elapsed(), peak_mib: peak_mib()?, state_hash };
    println!("{}", serde_json::to_string(&footprint)?);
    Ok(())
}

fn measure_apart(harbor: &Harbor, database: &Path) -> Result<Footprint> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["bench", "--room"]).arg(&harbor.folder).arg("--footprint").arg(database);
    let output = command.stderr(Stdio::inherit()).output()?;
    ensure!(output.status.success(), "the measuring process failed: {}", output.status);
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// Takes the room into a database, and checks every signature.
pub fn take_in(harbor: &Harbor, database: Database) -> Result<Room<Database>> {
    let check = |line: &String| -> Result<Pdu> {
        let event = harbor.parse(line)?;
        event.verify(&harbor.keys)?;
        Ok(event)
    };
    let batches = harbor.batches()?;
    std::thread::scope(|scope| {
        let (sender, checked) = mpsc::sync_channel::<Result<Vec<Pdu>>>(1);
        scope.spawn(move || {
            batches.into_iter().try_for_each(|lines| {
                sender.send(lines.and_then(|lines| lines.par_iter().map(check).collect()))
            })
        });
        let first = checked.recv().context("the room has no events")??;
        let mut room = Room::create(first[0].clone(), database)?;
        for events in [Ok(first)].into_iter().chain(checked) {
            fill(&mut room, &events?)?;
            room.log_mut().commit()?;
        }
        Ok(room)
    })
}

/// The most memory that this process has held.
pub fn peak_mib() -> Result<f64> {
    let status =
        std::fs::read_to_string("/proc/self/status").context("measuring memory needs Linux")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    Ok(peak.context("the kernel reports no peak of memory")?.trim().parse::<f64>()? / 1024.0)
}
