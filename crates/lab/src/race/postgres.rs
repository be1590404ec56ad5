//! A PostgreSQL server with default settings, in a temporary folder.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::loopback::{Process, eventually, free_port};

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;
const USER: &str = "synapse";

/// A running PostgreSQL. It ends when it is dropped, and its data goes with it.
pub struct Postgres {
    process: Option<Process>,
    programs: PathBuf,
    port: u16,
    data: TempDir,
}

impl Postgres {
    pub fn start(programs: Option<&Path>, log: &Path) -> Result<Self> {
        let programs = match programs {
            Some(folder) => folder.into(),
            None => output(Command::new("pg_config").arg("--bindir"))
                .context("install PostgreSQL, or say with --postgres where it is")?
                .trim()
                .into(),
        };
        let mut this =
            Self { process: None, programs, port: free_port()?, data: tempfile::tempdir()? };
        if is_root() {
            std::os::unix::fs::chown(&this.data, Some(NOBODY), Some(NOBODY))?;
        }
        let layout = ["-D.", "--locale=C", "--encoding=UTF8", "--auth=trust", "-U", USER];
        output(this.command("initdb").args(layout))?;
        // The only socket is in a private folder, since it lets anybody in without a password.
        let mut server = this.command("postgres");
        server.args(["-D.", "-h", "", "-p", &this.port.to_string(), "-k"]).arg(this.data.path());
        this.process = Some(Process::start(server, log)?);
        eventually("PostgreSQL starts", || this.rows("SELECT 1"))?;
        Ok(this)
    }

    pub fn process_id(&self) -> u32 {
        self.process.as_ref().and_then(Process::id).unwrap_or(0)
    }

    /// The `database` section of Synapse's settings.
    pub fn synapse_settings(&self) -> Value {
        let (host, port) = (self.data.path(), self.port);
        let args = json!({"user": USER, "dbname": "postgres", "host": host, "port": port});
        json!({"name": "psycopg2", "args": args})
    }

    /// The URL under which this role reaches Synapse's database.
    pub fn url(&self, role: &str) -> String {
        let socket = self.data.path().display().to_string();
        format!(
            "postgresql://{role}@{}:{}/postgres",
            roomstate_federation::escape(&socket),
            self.port
        )
    }

    /// The rows of a query, as text.
    pub fn rows(&self, query: &str) -> Result<Vec<String>> {
        self.rows_in("postgres", query)
    }

    /// The rows of a query in another database.
    pub fn rows_in(&self, database: &str, query: &str) -> Result<Vec<String>> {
        let mut psql = self.command("psql");
        psql.args(["-XAt", "-U", USER, "-d", database, "-p", &self.port.to_string()]);
        let text = output(psql.arg("-h").arg(self.data.path()).args(["-c", query]))?;
        Ok(text.lines().map(Into::into).collect())
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new(self.programs.join(program));
        command.current_dir(&self.data);
        if is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }
}

impl Drop for Postgres {
    /// Killing it would leave its shared memory behind.
    fn drop(&mut self) {
        let _ = self.command("pg_ctl").args(["stop", "-D.", "-m", "immediate", "-W"]).output();
        if let Some(process) = &mut self.process {
            let _ = eventually("PostgreSQL ends", || process.has_ended().then_some(()).context(""));
        }
    }
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

fn output(command: &mut Command) -> Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("cannot run {program}"))?;
    ensure!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
