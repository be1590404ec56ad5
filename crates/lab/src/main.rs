//! The `roomstate-lab` command.

use std::process::ExitCode;

use clap::Parser;

/// Generated rooms, benchmarks, load and faults for roomstate.
#[derive(Parser)]
#[command(name = "roomstate-lab", version)]
enum Command {
    /// Write a seeded, validly signed room.
    Generate(roomstate_lab::generate::Args),
    /// Compare verdicts and states with those of a real Synapse.
    Judge(roomstate_lab::judge::Args),
    /// Measure speed and memory against their targets.
    Bench(roomstate_lab::bench::Args),
    /// Check every promise while real servers fail under load.
    #[cfg(target_os = "linux")]
    Faults(roomstate_lab::faults::Args),
    /// Put a real Synapse and roomstate servers in the same rooms, and compare them.
    Interop(roomstate_lab::interop::Args),
    /// Check and time the Synapse module, in real Synapses with and without it.
    #[cfg(target_os = "linux")]
    Module(roomstate_lab::module::Args),
    /// Check `roomstate audit` on the database of a real Synapse that has gaps and a state reset.
    #[cfg(target_os = "linux")]
    Audit(roomstate_lab::audit::Args),
    /// Write generated rooms with gaps: as a file with assumptions, or as a database like Synapse's.
    Gaps(roomstate_lab::gaps::Args),
    /// Time joins of one room by Synapse and by roomstate, side by side.
    #[cfg(target_os = "linux")]
    Race(roomstate_lab::race::Args),
    /// Run the protocol of a whole federation in one process, with a model of the room.
    Scale(roomstate_lab::scale::Args),
    /// Check every promise in a simulation that a seed replays exactly.
    #[cfg(target_os = "linux")]
    Simulate(roomstate_lab::simulation::Args),
    /// Measure gossip, healing and refilling between real servers.
    Spread(roomstate_lab::spread::Args),
    /// Send a storm of joins at real servers, and check every answer.
    Storm(Box<roomstate_lab::storm::Args>),
    /// Run a server that lies, stalls or refuses.
    Misbehave(roomstate_lab::misbehave::Args),
    /// Run a hostile server, which draws its moves from a seed.
    Attack(roomstate_lab::attacker::command::Args),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Generate(args) => roomstate_lab::generate::run(args),
        Command::Judge(args) => roomstate_lab::judge::run(args),
        Command::Bench(args) => roomstate_lab::bench::run(args),
        #[cfg(target_os = "linux")]
        Command::Faults(args) => roomstate_lab::faults::run(args),
        Command::Interop(args) => roomstate_lab::interop::run(args),
        #[cfg(target_os = "linux")]
        Command::Module(args) => roomstate_lab::module::run(args),
        #[cfg(target_os = "linux")]
        Command::Race(args) => roomstate_lab::race::run(args),
        #[cfg(target_os = "linux")]
        Command::Simulate(args) => roomstate_lab::simulation::run(args),
        Command::Scale(args) => roomstate_lab::scale::run(args),
        #[cfg(target_os = "linux")]
        Command::Audit(args) => roomstate_lab::audit::run(args),
        Command::Gaps(args) => roomstate_lab::gaps::run(args),
        Command::Spread(args) => roomstate_lab::spread::run(args),
        Command::Storm(args) => roomstate_lab::storm::run(*args),
        Command::Misbehave(args) => roomstate_lab::misbehave::run(args),
        Command::Attack(args) => roomstate_lab::attacker::command::run(args),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}
