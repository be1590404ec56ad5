//! `roomstate-lab race`: Synapse and roomstate join the same generated room, on loopback.
//!
//! The heats of a run come one after the other, and every newcomer is a new process. The Synapse
//! that has joined through roomstate is the resident of the last two.

mod client;
mod course;
mod gaps;
mod homeserver;
pub(crate) mod postgres;
mod processor;
mod residents;
mod results;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use roomstate_event::RoomVersion;

use self::course::Course;
use self::homeserver::Homeserver;
use self::residents::Residents;
use self::results::{Heat, Run};
use crate::loopback::free_port;

/// Arguments of `roomstate-lab race`.
#[derive(clap::Args, Debug)]
pub struct Args {
    /// The interpreter of a virtual environment with tools/synapse/requirements.txt installed.
    /// Without it, roomstate runs alone.
    #[arg(long)]
    python: Option<PathBuf>,
    /// The folder with `initdb` and `postgres`. By default, what `pg_config --bindir` says.
    #[arg(long)]
    postgres: Option<PathBuf>,
    /// The `roomstate` program. By default, the one beside this program.
    #[arg(long)]
    roomstate: Option<PathBuf>,
    /// The sizes of the rooms.
    #[arg(long, value_delimiter = ',', default_value = "10000,100000")]
    members: Vec<usize>,
    /// State events for each member. Synapse fetches nearly all of them for its whole state, so
    /// the default is kind to it: #open-harbor has 3.3.
    #[arg(long, default_value_t = 1.25)]
    churn: f64,
    /// From 6 to 12.
    #[arg(long, default_value = "12")]
    room_version: RoomVersion,
    /// Instead, time witnesses and the module's join in a room with so many gaps. --python must have
    /// the module.
    #[arg(long, requires = "python")]
    gaps: Option<usize>,
    /// How often to run each size.
    #[arg(long, default_value_t = 1)]
    runs: usize,
    /// Decides the rooms.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Time what a Matrix client waits for instead: its join, its first message, a sync, and the members.
    #[arg(long, conflicts_with = "gaps")]
    client: bool,
    /// One JSON object for each run.
    #[arg(long)]
    json: bool,
}

/// Runs the race. A wrong state fails it, and a missed target does not.
pub fn run(args: Args) -> Result<ExitCode> {
    ensure!((1.1..=10.0).contains(&args.churn), "--churn must be between 1.1 and 10");
    for &members in &args.members {
        let folder = tempfile::tempdir()?;
        let runs = Course::lay(&args, members, folder.path()).and_then(|course| {
            (0..args.runs).try_for_each(|_| match args.gaps {
                Some(gaps) => gaps::run(&course, gaps).map(|figures| figures.print(args.json)),
                None if args.client => run_with_client(&course),
                None => run_once(&course).map(|run| run.print(args.json)),
            })
        });
        if let Err(error) = runs {
            eprintln!("failed: {error:#}\nthe logs are in {}", folder.keep().display());
            return Ok(ExitCode::FAILURE);
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn run_once(course: &Course) -> Result<Run> {
    let ours = Residents::start(course)?.admit_roomstate().context("roomstate joins")?;
    let theirs = course.args.python.as_ref().map(|_| synapse_heats(course)).transpose()?;
    Ok(Run::new(course, ours, theirs))
}

/// A client on roomstate, on a Synapse that joins through roomstate, and on one that joins through that.
fn run_with_client(course: &Course) -> Result<()> {
    Residents::start(course)?.admit_client()?.print(course.args.json);
    if course.args.python.is_none() {
        return Ok(());
    }
    let residents = Residents::start(course)?;
    let (ports, known) = addresses_beside(&residents)?;
    let (first, mut members) =
        (Homeserver::start(course, ports[0], &known, None)?, residents.members());
    first.visit("Synapse through roomstate", residents.contact(), &mut members)?;
    drop(residents);
    first.become_resident()?;
    let second = Homeserver::start(course, ports[1], &known, None)?;
    second.visit("Synapse through Synapse", first.name(), &mut members)
}

/// Ports for the Synapses, and the names of all servers that those may talk to.
fn addresses_beside(residents: &Residents) -> Result<([u16; 3], Vec<String>)> {
    let (ports, mut known) = ([free_port()?, free_port()?, free_port()?], residents.names());
    known.extend(ports.map(|port| format!("127.0.0.1:{port}")));
    Ok((ports, known))
}

/// Synapse through roomstate, and then two more through that Synapse.
fn synapse_heats(course: &Course) -> Result<[Heat; 3]> {
    let residents = Residents::start(course)?;
    let (ports, known) = addresses_beside(&residents)?;
    let mut state = residents.state.clone();

    let first = Homeserver::start(course, ports[0], &known, None)?;
    let through_us = first
        .join(residents.contact(), &residents.processes(), &mut state)
        .context("Synapse joins through roomstate")?;
    drop(residents);

    first.become_resident()?;
    let mut through_synapse = |port| {
        Homeserver::start(course, port, &known, None)?
            .join(first.name(), &first.processes(), &mut state)
            .context("Synapse joins through Synapse")
    };
    Ok([through_us, through_synapse(ports[1])?, through_synapse(ports[2])?])
}
