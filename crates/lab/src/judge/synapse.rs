//! Talks to the Python harness in `tools/synapse`, which runs a real Synapse.

use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;

use super::trial::{Case, Ruling, Trial};

/// Where to find Synapse.
#[derive(Debug, clap::Args)]
pub struct Synapse {
    /// A Python that has the packages in the harness's requirements.txt.
    #[arg(long, default_value = ".venv/bin/python")]
    python: PathBuf,
    /// The harness's folder.
    #[arg(long, default_value = "tools/synapse")]
    harness: PathBuf,
    /// How many Synapses to run at once [default: one for each core].
    #[arg(long)]
    jobs: Option<usize>,
}

impl Synapse {
    /// The rooms that end in an odd PDU, which Synapse itself signs.
    pub fn odd_rooms(&self) -> Result<Vec<Case>> {
        let output = self.script("odd_rooms.py").output().with_context(|| self.cannot_start())?;
        ensure!(output.status.success(), "odd_rooms.py failed");
        output.stdout.lines().map(|line| Ok(serde_json::from_str(&line?)?)).collect()
    }

    /// Synapse's rulings on every event of every case, in the order of the cases.
    pub fn hear(&self, cases: Vec<Case>) -> Result<Vec<Trial>> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let jobs = self.jobs.unwrap_or(cores).min(cases.len()).max(1);
        let progress = ProgressBar::new(cases.len() as u64);
        let queue = Mutex::new(cases.into_iter().enumerate());
        let next = || {
            progress.inc(1);
            queue.lock().ok()?.next()
        };
        let mut trials = Vec::new();
        std::thread::scope(|scope| {
            let workers: Vec<_> = (0..jobs).map(|_| scope.spawn(|| self.work(&next))).collect();
            workers.into_iter().try_for_each(|worker| {
                trials.extend(worker.join().ok().context("a worker panicked")??);
                anyhow::Ok(())
            })
        })?;
        progress.finish_and_clear();
        trials.sort_by_key(|(position, _)| *position);
        Ok(trials.into_iter().map(|(_, trial)| trial).collect())
    }

    /// Feeds one Synapse until no case is left. It ends when its input closes.
    fn work(&self, next: &dyn Fn() -> Option<(usize, Case)>) -> Result<Vec<(usize, Trial)>> {
        let child = self.script("judge.py").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut child = child.with_context(|| self.cannot_start())?;
        let mut input = child.stdin.take().context("no pipe to Synapse")?;
        let mut output =
            BufReader::new(child.stdout.take().context("no pipe from Synapse")?).lines();
        let mut trials = Vec::new();
        while let Some((position, case)) = next() {
            writeln!(input, "{}", serde_json::to_string(&case)?).context("Synapse has ended")?;
            let line =
                output.next().with_context(|| format!("Synapse ended at {}", case.name))??;
            let rulings: Vec<Ruling> = serde_json::from_str(&line)?;
            ensure!(rulings.len() == case.pdus.len(), "Synapse skipped events of {}", case.name);
            trials.push((position, Trial { case, rulings }));
        }
        drop(input);
        ensure!(child.wait()?.success(), "Synapse ended with an error");
        Ok(trials)
    }

    fn script(&self, name: &str) -> Command {
        let mut command = Command::new(&self.python);
        command.arg(self.harness.join(name)).stderr(Stdio::inherit());
        command
    }

    fn cannot_start(&self) -> String {
        format!(
            "cannot run {}; docs/developers/synapse.md says how to install it",
            self.python.display()
        )
    }
}
