//! Server processes on loopback, each on `hardware` that can fail and behind a proxy of its own.

pub(super) mod hardware;

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::Router;
use clap::ValueEnum;
use parking_lot::{Mutex, MutexGuard};
use rand_chacha::ChaCha8Rng as Random;
use roomstate_federation::ClientSettings;

use super::weather::Conditions;
use super::{Defects, Ending, Machine, Setup, Testbed, blocking};
use crate::api::Api;
use crate::attacker::command::{serve, trial_settings};
use crate::loopback::{Fate, Hop, Network, Process, Signal, free_port};
use crate::misbehave::Conduct;
use hardware::Hardware;

/// What a server exits with when its disk has failed.
const DISK_FAILURE: i32 = 1;
const ROUND_TRIP: Duration = Duration::from_millis(2);
const IDLE_CONNECTIONS: usize = 8;

/// The testbed of `roomstate-lab faults`. It must be made and dropped outside any Tokio runtime.
pub struct Processes {
    names: Vec<String>,
    folder: PathBuf,
    binary: PathBuf,
    library: PathBuf,
    /// Kept for its proxies, which end with it.
    _network: Network,
    /// Each server's `federation.proxy`.
    proxies: Vec<String>,
    conditions: Arc<Mutex<Conditions>>,
    first_liar: OnceLock<String>,
    story: Mutex<File>,
    began: Instant,
}

struct RealMachine {
    hardware: Hardware,
    defects: Mutex<Defects>,
    process: Mutex<Process>,
}

impl Processes {
    /// A testbed with so many names, whose honest servers run this `roomstate` program.
    pub fn new(servers: usize, folder: &Path, binary: PathBuf) -> Result<Self> {
        // A room's ACL tells servers apart by their hosts alone.
        let name = |number| {
            Ok(format!("127.0.{}.{}:{}", 1 + number / 200, 1 + number % 200, free_port()?))
        };
        let names = (0..servers).map(name).collect::<Result<Vec<_>>>()?;
        let network = Network::new(|_, _| ROUND_TRIP)?;
        let conditions = Arc::<Mutex<Conditions>>::default();
        let (known, shared) = (names.clone(), conditions.clone());
        network.impair(move |Hop { caller, from, to }| {
            match [caller, from, to].map(|end| known.iter().position(|name| name == end)) {
                [Some(caller), Some(from), Some(to)] => shared.lock().fate(caller, from, to),
                _ => Fate::Reset,
            }
        });
        Ok(Self {
            proxies: names.iter().map(|name| network.open_proxy(name)).collect::<Result<_, _>>()?,
            names,
            folder: folder.into(),
            binary,
            library: hardware::compile(folder)?,
            _network: network,
            conditions,
            first_liar: OnceLock::new(),
            story: Mutex::new(File::create(folder.join("story.log"))?),
            began: Instant::now(),
        })
    }

    /// `roomstate serve`, or else `roomstate-lab misbehave`.
    fn program(&self, name: &str, conduct: Option<Conduct>) -> Result<Command> {
        let Some(conduct) = conduct else {
            let mut command = Command::new(&self.binary);
            command.arg("serve");
            return Ok(command);
        };
        let mut command = Command::new(std::env::current_exe()?);
        let word = conduct.to_possible_value().context("a conduct without a name")?;
        command.args(["misbehave", "--conduct", word.get_name()]);
        let first_liar = self.first_liar.get_or_init(|| name.into());
        if conduct == Conduct::Vouch {
            command.args(["--vouch-for", first_liar]);
        }
        Ok(command)
    }
}

impl Testbed for Processes {
    fn names(&self) -> &[String] {
        &self.names
    }

    fn folder(&self) -> &Path {
        &self.folder
    }

    fn conditions(&self) -> MutexGuard<'_, Conditions> {
        self.conditions.lock()
    }

    fn install(&self, server: usize, setup: &Setup) -> Result<(Arc<dyn Machine>, Api)> {
        let (name, home) = (&self.names[server], self.folder.join(format!("server-{server}")));
        let (hardware, api) = (Hardware::new(&home)?, format!("127.0.0.1:{}", free_port()?));
        let needed = [
            format!("name={name}"),
            format!("listen={name}"),
            format!("api_listen={api}"),
            format!("data={}", hardware.data.display()),
            format!("signing_key={}", home.join("signing.key").display()),
            format!("federation.proxy={}", self.proxies[server]),
            "federation.accept_self_signed=true".into(),
            "federation.allow_private_addresses=true".into(),
            // All servers reach each other through the same proxies.
            "limits.proxies=127.0.0.1".into(),
            "threads=2".into(),
        ];
        let mut command = self.program(name, setup.conduct)?;
        command.args(needed.iter().chain(&setup.settings).flat_map(|it| ["--set", it]));
        hardware.install(&mut command, &self.library);
        let process = Mutex::new(Process::new(command, &home.join("log")));
        let machine = RealMachine { hardware, defects: Mutex::default(), process };
        let api = Api::over_http(name, &format!("http://{api}"), None, IDLE_CONNECTIONS)?;
        Ok((Arc::new(machine), api))
    }

    fn serve(&self, server: usize, routes: Router) -> Result<()> {
        serve(self.names[server].parse()?, routes)
    }

    fn way_out(&self, server: usize) -> Result<ClientSettings> {
        Ok(trial_settings(Some(self.proxies[server].clone())))
    }

    fn note(&self, what: &str) {
        let _ = writeln!(self.story.lock(), "{:10.6} {what}", self.began.elapsed().as_secs_f64());
    }
}

impl Machine for RealMachine {
    fn start(&self) -> Result<()> {
        self.process.lock().restart()
    }

    fn kill(&self) -> Result<()> {
        blocking(|| self.process.lock().kill());
        Ok(())
    }

    fn ask_to_stop(&self) -> Result<()> {
        self.process.lock().signal(Signal::TERM)
    }

    fn pause(&self, is_paused: bool) -> Result<()> {
        self.process.lock().signal(if is_paused { Signal::STOP } else { Signal::CONT })
    }

    fn ending(&self) -> Result<Option<Ending>> {
        let mut process = self.process.lock();
        Ok(process.exit_status().map(|status| Ending {
            description: format!("{status}: see {}", process.log().display()),
            blames_disk: status.code() == Some(DISK_FAILURE),
        }))
    }

    fn change_defects(&self, change: &dyn Fn(&mut Defects)) -> Result<()> {
        let mut defects = self.defects.lock();
        change(&mut defects);
        self.hardware.set(*defects)
    }

    fn cut_power(&self, share: f64, random: &mut Random) -> Result<()> {
        blocking(|| self.hardware.cut_power(share, random))
    }

    /// A running server is killed first, and started again afterwards.
    fn with_disk(&self, change: &mut dyn FnMut(&Path) -> Result<()>) -> Result<()> {
        let mut process = self.process.lock();
        let was_running = process.id().is_some();
        blocking(|| {
            process.kill();
            change(&self.hardware.data)
        })?;
        if was_running { process.restart() } else { self.hardware.forget_writes() }
    }

    fn panics(&self) -> Result<Vec<String>> {
        let log = fs::read(self.process.lock().log()).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        Ok(log.lines().filter(|line| line.contains("panicked at")).map(Into::into).collect())
    }
}
