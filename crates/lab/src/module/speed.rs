//! Forks and a partition in a large room, in Synapse processes with and without the module.

use std::collections::BTreeMap;
use std::process::Command;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::Value;

use super::{Bench, Report, output_of};
use crate::loopback::free_port;

/// By name, milliseconds for each event or processor seconds for each step.
type Samples = BTreeMap<String, Vec<f64>>;

/// What `module_speed.py` prints.
#[derive(Deserialize)]
struct Timings {
    stock: Samples,
    module: Samples,
    answers: u64,
    fallbacks: u64,
    memory_bytes: u64,
    wrong_states: u64,
}

pub(super) fn run(bench: &Bench, report: &mut Report) -> Result<()> {
    let seed = fill(bench, "large", bench.args.members)?;
    let (rounds, folder) = (bench.args.rounds.to_string(), bench.folder.display().to_string());
    let script = with_ports(bench.script("module_speed.py", &["large", &seed, &rounds, &folder]))?;
    let timings: Timings = output_of(script)?.pop().context("no timings")?;
    for (prefix, samples) in [("", timings.module), ("stock_", timings.stock)] {
        let mut cpu_s = 0.0;
        for (name, mut values) in samples {
            values.sort_by(f64::total_cmp);
            if name.ends_with("_cpu_s") {
                let sum = values.iter().sum::<f64>();
                report.note(&format!("{prefix}{name}"), (100.0 * sum).round() / 100.0);
                cpu_s += sum;
                continue;
            }
            report.note(&format!("{prefix}{name}"), values[values.len() / 2]);
            if let [_, .., worst] = values[..] {
                report.note(&format!("{prefix}worst_{name}"), worst);
            }
        }
        report.note(&format!("{prefix}cpu_s"), (100.0 * cpu_s).round() / 100.0);
    }
    report.note("members", bench.args.members);
    report.note("memory_bytes", timings.memory_bytes);
    report.require(timings.wrong_states == 0, "the two Synapses' current states differ");
    report.require(timings.answers > 0, "the module has answered nothing in the large room");
    report.require(timings.fallbacks == 0, "the module has fallen back in the large room");
    Ok(())
}

/// The same room in a Synapse that has a worker to store its events. The script checks itself.
pub(super) fn with_workers(bench: &Bench, report: &mut Report) -> Result<()> {
    let (seed, folder) = (fill(bench, "shared", 200)?, bench.folder.display().to_string());
    let script = with_ports(bench.script("module_workers.py", &["shared", &seed, &folder]))?;
    report.note("workers", output_of::<Value>(script)?.pop());
    Ok(())
}

/// Reserves as many ports for a script as Synapse with a worker and Redis needs.
fn with_ports(mut script: Command) -> Result<Command> {
    let ports = (0..4).map(|_| free_port()).collect::<Result<Vec<_>>>()?;
    script.env("ROOMSTATE_PORTS", Value::from(ports).to_string());
    Ok(script)
}

/// Makes a database with a room of this size, and returns the room's seed.
fn fill(bench: &Bench, database: &str, members: u64) -> Result<String> {
    let seed = (bench.args.seed % 1_000_000).to_string();
    output_of::<Value>(bench.script("large_room.py", &[database, &members.to_string(), &seed]))?;
    Ok(seed)
}
