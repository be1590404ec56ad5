//! `roomstate-lab audit`: `roomstate audit` on the database of a real, running Synapse.
//!
//! Synapse joins a room late, misses two stretches of it, and suffers a state reset. The audit must
//! find that reset and nothing else, and then a state group that has been corrupted. Every step
//! waits for what Synapse has stored, and none for a length of time.

mod remote;
mod scene;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use anyhow::{Context, Result, ensure};
use roomstate_event::{RoomVersion, SigningKey};
use rustix::process::Signal;
use serde_json::{Value, json};

use self::scene::Scene;
use crate::interop::synapse::{self, Synapse};
use crate::loopback::{Process, eventually, free_port};
use crate::race::postgres::Postgres;

/// Arguments of `roomstate-lab audit`.
#[derive(clap::Args, Debug)]
pub struct Args {
    /// The versions of the rooms. Each is played on both kinds of database.
    #[arg(long, value_delimiter = ',', default_value = "10,12")]
    room_version: Vec<RoomVersion>,
    /// The interpreter of a virtual environment with Synapse. By default, it is installed into `.venv`.
    #[arg(long)]
    python: Option<PathBuf>,
    /// The folder with `initdb` and `postgres`. By default, what `pg_config --bindir` says.
    #[arg(long)]
    postgres: Option<PathBuf>,
    /// The `roomstate` program. By default, the one beside this program.
    #[arg(long)]
    roomstate: Option<PathBuf>,
    /// Leave Synapse's folders here. One has an SQLite database for `roomstate inspect`.
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// Print the report as one line of JSON.
    #[arg(long)]
    json: bool,
}

/// Synapse's database, as the test reaches it.
enum Database {
    Postgres(Box<Postgres>),
    Sqlite(PathBuf),
}

/// Runs the subcommand. It fails if the audit finds too little or too much.
pub fn run(args: Args) -> Result<ExitCode> {
    let python = args.python.clone().map_or_else(|| synapse::install(Path::new(".venv")), Ok)?;
    let beside = || std::env::current_exe().map(|it| it.with_file_name("roomstate"));
    let program = args.roomstate.clone().map_or_else(beside, Ok)?;
    let scratch = tempfile::tempdir()?;
    let (root, mut broken) = (args.keep.as_deref().unwrap_or(scratch.path()), Vec::new());
    for kind in ["postgres", "sqlite"] {
        let folder = root.join(kind);
        std::fs::create_dir_all(&folder)?;
        let database = match kind {
            "sqlite" => Database::Sqlite(folder.join("homeserver.db")),
            _ => Database::Postgres(
                Postgres::start(args.postgres.as_deref(), &folder.join("postgres.log"))?.into(),
            ),
        };
        let key =
            SigningKey::from_seed(&format!("127.0.0.1:{}", free_port()?), "ed25519:a", [2; 32]);
        let synapse = Synapse::start(&python, &folder, key, database.synapse_settings())?;
        let source = database.read_only_name()?;
        for &version in &args.room_version {
            eprintln!("room version {version} on {kind}");
            let scene = Scene::new(&synapse, &database, &program, &source, version);
            let outcome =
                scene.and_then(Scene::play).with_context(|| format!("version {version} on {kind}"));
            broken.extend(outcome.err().map(|error| format!("{error:#}")));
        }
        stop_an_inspector(&program, &source, &folder.join("inspect.log"))?;
    }
    match args.json {
        true => println!("{}", json!({"rooms": 2 * args.room_version.len(), "broken": broken})),
        false => println!(
            "{} passed, {} failed",
            2 * args.room_version.len() - broken.len(),
            broken.len()
        ),
    }
    if broken.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    let logs = args.keep.unwrap_or_else(|| scratch.keep());
    eprintln!("{}\nthe logs are in {}", broken.join("\n"), logs.display());
    Ok(ExitCode::FAILURE)
}

/// `roomstate inspect` holds a connection to the database, and must end cleanly all the same.
fn stop_an_inspector(program: &Path, source: &str, log: &Path) -> Result<()> {
    let (mut command, address) = (Command::new(program), format!("127.0.0.1:{}", free_port()?));
    command.args(["inspect", source, "--no-browser", "--listen", &address]);
    let mut inspector = Process::start(command, log)?;
    // A connection that stayed open would keep the database's from being closed.
    eventually("the inspector answers", || {
        let mut connection = TcpStream::connect(&address)?;
        connection.write_all(b"GET / HTTP/1.0\r\n\r\n")?;
        Ok(connection.read_to_end(&mut Vec::new())?)
    })?;
    inspector.signal(Signal::TERM)?;
    let status = eventually("the inspector ends", || inspector.exit_status().context("it runs"))?;
    ensure!(
        status.success(),
        "the inspector ends with {status}: {}",
        std::fs::read_to_string(log)?
    );
    Ok(())
}

impl Database {
    fn synapse_settings(&self) -> Value {
        match self {
            Self::Postgres(postgres) => json!({"database": postgres.synapse_settings()}),
            Self::Sqlite(_) => json!({}),
        }
    }

    /// What `roomstate` is given. On PostgreSQL that is a role which can only read.
    fn read_only_name(&self) -> Result<String> {
        Ok(match self {
            Self::Postgres(postgres) => {
                postgres.rows("CREATE ROLE auditor LOGIN IN ROLE pg_read_all_data")?;
                postgres.url("auditor")
            }
            Self::Sqlite(file) => file.display().to_string(),
        })
    }

    /// Runs a statement whose rows, if it has any, are one column of text.
    fn rows(&self, statement: &str) -> Result<Vec<String>> {
        match self {
            Self::Postgres(postgres) => postgres.rows(statement),
            Self::Sqlite(file) => {
                let connection = rusqlite::Connection::open(file)?;
                connection.busy_timeout(std::time::Duration::from_secs(300))?;
                let mut statement = connection.prepare(statement)?;
                Ok(statement.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?)
            }
        }
    }
}
