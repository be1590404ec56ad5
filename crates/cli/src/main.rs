//! The `roomstate` command: one module for each subcommand, and [`input`], [`progress`] and
//! [`output`] for what they share.

mod import;
mod input;
mod join;
mod output;
mod progress;
mod resolve;
mod serve;

use std::io;
use std::process::ExitCode;

use clap::Parser;

/// A Matrix state resolver whose answers can be checked.
#[derive(Parser)]
#[command(name = "roomstate", version, after_help = EXIT_CODES)]
enum Command {
    /// Give the verdict and state at events of a room, or its current state.
    Resolve(resolve::Args),
    /// Run a server.
    Serve(serve::Args),
    /// Join a room as a new server, and verify its state.
    Join(join::Args),
    /// Put a room into a server's data folder, offline.
    Import(import::Args),
}

const EXIT_CODES: &str = "Exit codes: 0 done; 1 refused; 2 unusable input or arguments; \
                          3 an event that was asked about is not yet resolvable.";

/// The exit code for input or arguments that cannot be used. Any error leads to it.
const UNUSABLE: u8 = 2;
/// The exit code when some event that was asked about is not yet resolvable.
const NOT_YET_RESOLVABLE: u8 = 3;

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Resolve(args) => resolve::run(args),
        Command::Serve(args) => serve::run(args),
        Command::Join(args) => join::run(args),
        Command::Import(args) => import::run(args),
    };
    outcome.unwrap_or_else(|error| {
        // Whoever reads our output has seen enough, as `head` does.
        if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) {
            return ExitCode::SUCCESS;
        }
        output::tell(format_args!("error: {error:#}"));
        ExitCode::from(UNUSABLE)
    })
}
