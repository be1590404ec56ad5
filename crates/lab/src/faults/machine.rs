//! Server processes on loopback, each on hardware that can fail and behind a proxy of its own.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;

use anyhow::{Context, Result};
use roomstate_event::Keys;
use rustix::process::{Pid, Signal, kill_process};

use super::api::Api;
use super::clients::THRESHOLD;
use super::hardware::{self, Hardware};
use super::weather::Weather;
use crate::loopback::free_port;

/// What a server exits with when its disk has failed.
const DISK_FAILURE: i32 = 1;

/// The servers of a run. Whoever does something to one holds its lock meanwhile.
pub struct Federation {
    pub machines: Vec<Mutex<Machine>>,
    pub weather: Weather,
}

/// How many servers of each kind there are. They are numbered in this order.
#[derive(Clone, Copy)]
pub struct Cast {
    pub residents: usize,
    pub newcomers: usize,
    pub liars: usize,
}

pub struct Machine {
    pub hardware: Hardware,
    /// Whether the server has a reason to stop by itself.
    pub disk_is_bad: bool,
    command: Command,
    log: PathBuf,
    child: Option<Child>,
}

impl Federation {
    /// Starts residents that mirror each other, newcomers that know nothing but witnesses, and
    /// liars, which `roomstate-lab` plays. Those are trusted as far as the settings can trust.
    pub fn start(
        [binary, lab]: [&Path; 2],
        folder: &Path,
        cast: Cast,
        keys: &Keys,
    ) -> Result<(Self, Vec<Api>)> {
        let (library, keys_file) = (hardware::compile(folder)?, folder.join("keys.json"));
        fs::write(&keys_file, keys.to_json())?;
        let address = || Ok(format!("127.0.0.1:{}", free_port()?));
        let count = cast.residents + cast.newcomers + cast.liars;
        let names = (0..count).map(|_| address()).collect::<Result<Vec<_>>>()?;
        let weather = Weather::new(&names)?;
        let (mut machines, mut apis) = (Vec::new(), Vec::new());
        for (number, name) in names.iter().enumerate() {
            let (home, api) = (folder.join(format!("server-{number}")), address()?);
            let hardware = Hardware::new(&home)?;
            let is_liar = number >= cast.residents + cast.newcomers;
            let mut command = Command::new(if is_liar { lab } else { binary });
            match number.checked_sub(cast.residents + cast.newcomers) {
                None => command.arg("serve"),
                Some(0) => command.args(["misbehave", "--conduct", "forge"]),
                Some(_) => command
                    .args(["misbehave", "--conduct", "vouch", "--vouch-for"])
                    .arg(&names[count - cast.liars]),
            };
            let own = [
                format!("name={name}"),
                format!("listen={name}"),
                format!("api_listen={api}"),
                format!("data={}", hardware.data.display()),
                format!("keys={}", keys_file.display()),
                format!("signing_key={}", home.join("signing.key").display()),
                weather.connect(name)?,
            ];
            for setting in own.into_iter().chain(cast.settings(number, &names)) {
                command.arg("--set").arg(setting);
            }
            hardware.install(&mut command, &library);
            let log = home.join("log");
            let mut machine = Machine { hardware, disk_is_bad: false, command, log, child: None };
            machine.start()?;
            machines.push(Mutex::new(machine));
            apis.push(Api::new(name, &format!("http://{api}"), None));
        }
        Ok((Self { machines, weather }, apis))
    }
}

impl Cast {
    fn settings(self, number: usize, names: &[String]) -> Vec<String> {
        let others = |list: &[String]| {
            let others = list.iter().filter(|name| **name != names[number]);
            others.cloned().collect::<Vec<_>>().join(",")
        };
        let (residents, liars) =
            (&names[..self.residents], &names[self.residents + self.newcomers..]);
        let mut settings = [
            "threads=2",
            "federation.accept_self_signed=true",
            "federation.allow_private_addresses=true",
            // All servers reach each other through the same proxies.
            "limits.proxies=127.0.0.1",
        ]
        .map(String::from)
        .to_vec();
        let mirrors = others(&[residents, liars].concat());
        if (self.residents..self.residents + self.newcomers).contains(&number) {
            settings.push(format!("federation.notaries={}", others(residents)));
        } else {
            settings.push(format!("peers={mirrors}"));
        }
        // The others use the `history` basis for joins, and `checkpoint` for answers.
        if number % 2 == 1 {
            settings.push(format!("witnesses.servers={mirrors}"));
            settings.push(format!("witnesses.threshold={}", THRESHOLD.max(self.liars + 1)));
        }
        settings
    }
}

impl Machine {
    /// Starts the process, and does not wait for it to listen.
    pub fn start(&mut self) -> Result<()> {
        let log = File::options().create(true).append(true).open(&self.log)?;
        self.command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        self.child = Some(self.command.spawn().context("cannot start a server")?);
        Ok(())
    }

    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        let child = self.child.as_ref().context("the server is not running")?;
        Ok(kill_process(Pid::from_child(child), signal)?)
    }

    /// Restarts a process that has ended, as a service manager would. Tells of an end without cause.
    pub fn revive(&mut self) -> Result<Option<String>> {
        let Some(Some(status)) = self.child.as_mut().map(Child::try_wait).transpose()? else {
            return Ok(None);
        };
        self.start()?;
        let excused = self.disk_is_bad && status.code() == Some(DISK_FAILURE);
        Ok((!excused).then(|| format!("{status}: see {}", self.log.display())))
    }

    /// The panics in the log, of tasks too, which leave the process running.
    pub fn panics(&self) -> Result<Vec<String>> {
        let log = String::from_utf8_lossy(&fs::read(&self.log)?).into_owned();
        Ok(log.lines().filter(|line| line.contains("panicked at")).map(Into::into).collect())
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.kill();
    }
}
