//! A connection to SQLite or PostgreSQL that cannot write.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use postgres::fallible_iterator::FallibleIterator;
use rusqlite::OpenFlags;
use rusqlite::types::ValueRef;

use crate::InputError;

/// How long to wait for a server, or for Synapse to release a lock on its file.
const PATIENCE: Duration = Duration::from_secs(30);
/// The "file format write version" in the header of such an SQLite file.
const WITH_WRITE_AHEAD_LOG: u8 = 2;

pub enum Connection {
    Sqlite(SqliteFile),
    Postgres(Box<postgres::Client>),
}

pub struct SqliteFile {
    connection: rusqlite::Connection,
    path: PathBuf,
    /// When it was last written, if Synapse was stopped when it was opened.
    stopped: Option<SystemTime>,
}

/// One row. A column that is null, or of another type, reads as empty or zero.
pub trait Row {
    fn text(&self, column: usize) -> &str;
    fn bytes(&self, column: usize) -> &[u8];
    fn integer(&self, column: usize) -> i64;
}

impl Connection {
    pub fn sqlite(path: &str) -> Result<Self, InputError> {
        SqliteFile::open(std::fs::canonicalize(path).map_err(failure)?).map(Self::Sqlite)
    }

    /// Takes the password from `PGPASSWORD` if the URL has none, and uses the local socket if it
    /// names no host.
    pub fn postgres(url: &str) -> Result<Self, InputError> {
        let mut config: postgres::Config = url.parse().map_err(failure)?;
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        if config.get_hosts().is_empty() && config.get_hostaddrs().is_empty() {
            config.host("/var/run/postgresql").host("localhost");
        }
        config.application_name("roomstate").connect_timeout(PATIENCE);
        Ok(Self::Postgres(config.connect(postgres::NoTls).map_err(failure)?.into()))
    }

    /// Runs `read` in one read-only transaction, so that it sees the database as of one moment
    /// while Synapse goes on writing.
    pub fn in_snapshot<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T, InputError>,
    ) -> Result<T, InputError> {
        if let Self::Sqlite(file) = self
            && file.is_outdated()
        {
            *file = SqliteFile::open(file.path.clone())?;
        }
        self.execute(match self {
            Self::Sqlite(_) => "BEGIN",
            Self::Postgres(_) => "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY",
        })?;
        let outcome = read(self);
        let ended = self.execute("ROLLBACK");
        if matches!(self, Self::Sqlite(file) if file.is_outdated()) {
            return Err(InputError::Database("Synapse has started meanwhile, so try again".into()));
        }
        outcome.and_then(|outcome| ended.map(|()| outcome))
    }

    /// Visits the rows of a query as they come. `$1` in it stands for the first parameter.
    pub fn for_each_row(
        &mut self,
        query: &str,
        parameters: &[&str],
        mut visit: impl FnMut(&dyn Row) -> Result<(), InputError>,
    ) -> Result<(), InputError> {
        match self {
            Self::Sqlite(SqliteFile { connection, .. }) => {
                let mut statement = connection.prepare(query).map_err(failure)?;
                let mut rows =
                    statement.query(rusqlite::params_from_iter(parameters)).map_err(failure)?;
                while let Some(row) = rows.next().map_err(failure)? {
                    visit(row)?;
                }
            }
            Self::Postgres(client) => {
                let mut rows = client.query_raw(query, parameters).map_err(failure)?;
                while let Some(row) = rows.next().map_err(failure)? {
                    visit(&row)?;
                }
            }
        }
        Ok(())
    }

    /// What `read` makes of each row of a query.
    pub fn rows<T>(
        &mut self,
        query: &str,
        parameters: &[&str],
        mut read: impl FnMut(&dyn Row) -> T,
    ) -> Result<Vec<T>, InputError> {
        let mut all = Vec::new();
        self.for_each_row(query, parameters, |row| {
            all.push(read(row));
            Ok(())
        })?;
        Ok(all)
    }

    fn execute(&mut self, statement: &str) -> Result<(), InputError> {
        match self {
            Self::Sqlite(file) => file.connection.execute_batch(statement).map_err(failure),
            Self::Postgres(client) => client.batch_execute(statement).map_err(failure),
        }
    }
}

impl SqliteFile {
    /// Even a reader makes a write-ahead log and its index if there are none. They would belong to
    /// our user, and lock Synapse out. So a file without a log is read as one that cannot change.
    fn open(path: PathBuf) -> Result<Self, InputError> {
        let stopped = stopped_since(&path);
        let bytes = path.as_os_str().as_encoded_bytes();
        let escaped = String::from_iter(bytes.iter().map(|byte| format!("%{byte:02x}")));
        let uri = format!("file:{escaped}?immutable={}", stopped.is_some());
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY
            | OpenFlags::SQLITE_OPEN_NO_MUTEX
            | OpenFlags::SQLITE_OPEN_URI;
        let connection = rusqlite::Connection::open_with_flags(uri, flags).map_err(failure)?;
        connection.busy_timeout(PATIENCE).map_err(failure)?;
        Ok(Self { connection, path, stopped })
    }

    /// Whether it has changed after all, which SQLite then takes no care of.
    fn is_outdated(&self) -> bool {
        self.stopped.is_some() && stopped_since(&self.path) != self.stopped
    }
}

/// When a database was last written, if it uses a write-ahead log and nobody has that open.
fn stopped_since(path: &Path) -> Option<SystemTime> {
    let (mut file, mut header) = (std::fs::File::open(path).ok()?, [0; 19]);
    file.read_exact(&mut header).ok()?;
    let mut log = path.as_os_str().to_owned();
    log.push("-wal");
    let is_stopped = header[18] == WITH_WRITE_AHEAD_LOG && !Path::new(&log).exists();
    file.metadata().ok()?.modified().ok().filter(|_| is_stopped)
}

impl Row for rusqlite::Row<'_> {
    fn text(&self, column: usize) -> &str {
        std::str::from_utf8(self.bytes(column)).unwrap_or_default()
    }

    fn bytes(&self, column: usize) -> &[u8] {
        match self.get_ref(column) {
            Ok(ValueRef::Text(bytes) | ValueRef::Blob(bytes)) => bytes,
            _ => &[],
        }
    }

    fn integer(&self, column: usize) -> i64 {
        self.get(column).unwrap_or_default()
    }
}

impl Row for postgres::Row {
    fn text(&self, column: usize) -> &str {
        self.try_get(column).unwrap_or_default()
    }

    fn bytes(&self, column: usize) -> &[u8] {
        self.try_get(column).unwrap_or_default()
    }

    fn integer(&self, column: usize) -> i64 {
        self.try_get(column).unwrap_or_default()
    }
}

/// PostgreSQL's client keeps the server's message in the error's source.
fn failure(error: impl std::error::Error) -> InputError {
    let chain = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
    InputError::Database(Vec::from_iter(chain.map(ToString::to_string)).join(": "))
}
