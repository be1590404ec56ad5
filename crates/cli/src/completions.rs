//! `roomstate completions`: what a shell needs to complete this command.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use clap::CommandFactory;
use clap_complete::Shell;

use crate::Command;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The shell.
    shell: Shell,
}

const EXAMPLES: &str = "Examples:
  roomstate completions bash > ~/.local/share/bash-completion/completions/roomstate
  roomstate completions zsh > /usr/local/share/zsh/site-functions/_roomstate
  roomstate completions fish > ~/.config/fish/completions/roomstate.fish";

pub fn run(args: Args) -> Result<ExitCode> {
    // The generator panics if it cannot write, as to a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut Command::command(), "roomstate", &mut script);
    io::stdout().write_all(&script)?;
    Ok(ExitCode::SUCCESS)
}
