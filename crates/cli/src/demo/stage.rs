//! The demo's processes, network and files. None of them outlives it, however it ends.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use roomstate_event::SigningKey;
use roomstate_sandbox::loopback::{Network, Process, Resident, copy_folder, free_port};
use tempfile::TempDir;

use super::THRESHOLD;

const RESIDENTS: usize = 4;
/// The exit code with which a shell reports a process that SIGINT has ended.
const INTERRUPTED: i32 = 130;

pub struct Stage {
    /// All that the residents send each other passes through here.
    pub network: Network,
    /// This program, which is also every server.
    pub program: PathBuf,
    /// Where the first resident serves Matrix clients, and its registration token.
    pub for_clients: (String, String),
    folder: TempDir,
    processes: Arc<Mutex<Vec<Process>>>,
}

impl Stage {
    pub fn new() -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let interruption = runtime.block_on(async { interruption() })?;
        let folder = TempDir::with_prefix("roomstate-demo-").context("cannot use TMPDIR")?;
        let processes = Arc::<Mutex<Vec<Process>>>::default();
        let (path, running) = (folder.path().to_owned(), processes.clone());
        std::thread::spawn(move || {
            runtime.block_on(interruption);
            // The lock is never given back, so nothing more is started.
            let mut running = running.lock();
            running.clear();
            // The scenes go on meanwhile, and may add a file.
            let _ = (0..10).find(|_| std::fs::remove_dir_all(&path).is_ok());
            std::process::exit(INTERRUPTED);
        });
        let network = Network::new(|_, _| Duration::ZERO)?;
        let for_clients = (free_name()?, format!("{:x}", rand::random::<u64>()));
        Ok(Self { network, program: std::env::current_exe()?, for_clients, folder, processes })
    }

    /// A place for a file.
    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// The data folder with the common history, of which each resident gets a copy.
    pub fn stock(&self) -> PathBuf {
        self.path("stock")
    }

    /// Starts servers that are each other's replicas and witnesses.
    pub fn start_residents(&self) -> Result<Vec<Resident>> {
        let names = (0..RESIDENTS).map(|_| free_name()).collect::<Result<Vec<_>>>()?;
        let start = |name: &String| {
            self.furnish(name)?;
            let others: Vec<_> = names.iter().filter(|other| *other != name).cloned().collect();
            let mut settings =
                vec![format!("replicas={}", others.join(",")), self.network.connect(name)?];
            if *name == names[0] {
                let (address, token) = &self.for_clients;
                settings.push(format!("client.listen={address}"));
                settings.push(format!("client.registration_token={token}"));
            }
            self.start(name, &names, settings)
        };
        names.iter().map(start).collect()
    }

    /// Starts a server with an empty folder. The homeservers of the generated history do not run,
    /// so it is given their keys.
    pub fn start_newcomer(&self, residents: &[Resident]) -> Result<Resident> {
        let names: Vec<_> = residents.iter().map(|resident| resident.name().to_owned()).collect();
        self.start(
            &free_name()?,
            &names,
            vec![format!("keys={}", self.path("keys.json").display())],
        )
    }

    /// Gives a server a data folder with the common history.
    pub fn furnish(&self, name: &str) -> Result<PathBuf> {
        let (_not_while_clearing_up, data) =
            (self.processes.lock(), Resident::folder_of(self.folder.path(), name));
        copy_folder(&self.stock(), &data).map(|()| data)
    }

    fn start(&self, name: &str, trusted: &[String], mut settings: Vec<String>) -> Result<Resident> {
        settings.extend([
            format!("witnesses.servers={}", trusted.join(",")),
            format!("witnesses.threshold={THRESHOLD}"),
            format!("federation.notaries={}", trusted[0]),
        ]);
        let key = SigningKey::from_seed(name, "ed25519:demo", rand::random());
        let mut processes = self.processes.lock();
        let mut server = Resident::start(&self.program, self.folder.path(), key, &settings)?;
        processes.extend(server.detach());
        Ok(server)
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        self.processes.lock().clear();
    }
}

/// A server's name here is its address.
pub fn free_name() -> Result<String> {
    Ok(format!("127.0.0.1:{}", free_port()?))
}

#[cfg(unix)]
fn interruption() -> io::Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};
    let (mut interrupt, mut terminate, mut hangup) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
        signal(SignalKind::hangup())?,
    );
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    })
}

#[cfg(not(unix))]
fn interruption() -> io::Result<impl Future<Output = ()>> {
    Ok(async { drop(tokio::signal::ctrl_c().await) })
}
