//! The `roomstate` command: one module for each subcommand, and [`input`], [`files`], [`place`],
//! [`source`], [`api`], [`entries`], [`progress`] and [`output`] for what they share.

mod accept_loss;
mod allocator;
mod api;
mod assume;
mod audit;
mod completions;
mod delete_room;
mod demo;
mod diff;
mod entries;
mod explain;
mod fetch_keys;
mod files;
mod follow;
mod forget_join;
mod import;
mod input;
mod inspect;
mod join;
mod keys;
mod output;
mod place;
mod progress;
mod prove;
mod replicas;
mod resolve;
mod send;
mod serve;
mod source;
mod status;
mod verify;
mod vouch;

use std::io;
use std::process::ExitCode;

use clap::Parser;

/// A Matrix state resolver whose answers can be checked.
#[derive(Parser)]
#[command(name = "roomstate", version, after_help = EXIT_CODES)]
enum Command {
    /// Watch a small federation split, heal and take in a newcomer. Start here.
    Demo(demo::Args),
    /// Give the verdict and state at events of a room, or its current state.
    Resolve(resolve::Args),
    /// Say why an event was rejected or waits, and how a merge chose each entry.
    Explain(explain::Args),
    /// Find where two servers or exports differ, and which is at fault.
    Diff(diff::Args),
    /// List every state reset and every wrongly stored state in a homeserver's database.
    Audit(audit::Args),
    /// Open the inspector on a file of events or a homeserver's database.
    Inspect(inspect::Args),
    /// Make a certificate for the state at an event.
    Prove(prove::Args),
    /// Check a certificate or a fraud proof.
    Verify(verify::Args),
    /// Resolve a room, and sign the result as a witness.
    Witness(vouch::WitnessArgs),
    /// Resolve a room, and keep seals from which to check later certificates.
    Checkpoint(vouch::CheckpointArgs),
    /// Make a signing key, or show the public half of one.
    Key(vouch::KeyArgs),
    /// Run a server.
    Serve(serve::Args),
    /// Run three servers on this machine that copy each other, and write their settings.
    Replicas(replicas::Args),
    /// Show how a running server is doing.
    Status(status::Args),
    /// Join a room as a new server, and verify its state.
    Join(join::Args),
    /// Have a running server forget a join, so that the next one starts afresh.
    ForgetJoin(forget_join::Args),
    /// Print a room's events as they reach a running server.
    Follow(follow::Args),
    /// Send an event into a room through a running server.
    Send(send::Args),
    /// Put a room into a server's data folder, offline.
    Import(import::Args),
    /// Have a running server assume a state after a gap, or a redacted copy.
    Assume(assume::Args),
    /// Delete a room from a running server.
    DeleteRoom(delete_room::Args),
    /// Let a running server go on without what its disk has lost.
    AcceptLoss(accept_loss::Args),
    /// Fetch keys from a notary, or have a running server approve a key or appoint a notary.
    Keys(keys::Args),
    /// Print the completions for a shell.
    Completions(completions::Args),
}

const EXIT_CODES: &str = "Exit codes: 0 done; 1 refused; 2 unusable input or arguments; \
                          3 an event that was asked about is not yet resolvable, or only assumed.";

/// The exit code for a certificate or proof that does not hold.
const REFUSED: u8 = 1;
/// The exit code for input or arguments that cannot be used. Any error leads to it.
const UNUSABLE: u8 = 2;
/// The exit code when some event that was asked about is not yet resolvable.
const NOT_YET_RESOLVABLE: u8 = 3;

fn main() -> ExitCode {
    let command = Command::parse();
    if matches!(command, Command::Serve(_) | Command::Join(_)) {
        allocator::restart_with_large_blocks_mapped();
    }
    let outcome = match command {
        Command::Demo(args) => demo::run(args),
        Command::Resolve(args) => resolve::run(args),
        Command::Explain(args) => explain::run(args),
        Command::Diff(args) => diff::run(args),
        Command::Audit(args) => audit::run(args),
        Command::Inspect(args) => inspect::run(args),
        Command::Prove(args) => prove::run(args),
        Command::Verify(args) => verify::run(args),
        Command::Witness(args) => vouch::witness(args),
        Command::Checkpoint(args) => vouch::checkpoint(args),
        Command::Key(args) => vouch::key(args),
        Command::Serve(args) => serve::run(args),
        Command::Replicas(args) => replicas::run(args),
        Command::Status(args) => status::run(args),
        Command::Join(args) => join::run(args),
        Command::ForgetJoin(args) => forget_join::run(args),
        Command::Follow(args) => follow::run(args),
        Command::Send(args) => send::run(args),
        Command::Assume(args) => assume::run(args),
        Command::Import(args) => import::run(args),
        Command::DeleteRoom(args) => delete_room::run(args),
        Command::AcceptLoss(args) => accept_loss::run(args),
        Command::Keys(args) => keys::run(args),
        Command::Completions(args) => completions::run(args),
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

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn every_command_has_examples_and_they_parse() {
        let event_id = format!("${}", "A".repeat(43));
        for command in Command::command().get_subcommands() {
            let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
            let help = help.replace("\\\n", "").replace("$…", &event_id);
            let examples = Vec::from_iter(help.lines().filter(|it| it.starts_with("  roomstate ")));
            assert!(!examples.is_empty(), "{} has no example", command.get_name());
            for example in examples {
                let words = example.split_whitespace().take_while(|it| !"<>|#".contains(it));
                let parsed = Command::try_parse_from(words.map(|word| word.trim_matches('\'')));
                parsed.unwrap_or_else(|error| panic!("{example}\n{error}"));
            }
        }
    }
}
