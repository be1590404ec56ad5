//! `roomstate-lab generate`: seeded, validly signed rooms.

use std::process::ExitCode;

/// Arguments of `roomstate-lab generate`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The same seed gives the same room.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// Runs the subcommand.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    anyhow::bail!("no room shape is known for seed {}", args.seed)
}
