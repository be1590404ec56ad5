//! Setting up and starting one host's servers.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use roomstate_event::Keys;
use roomstate_federation::KeyDocument;
use rustix::process::Signal;
use tokio::time::{sleep, timeout};

use super::api::Api;
use super::cast::Cast;
use super::clients;
use super::process::Process;
use super::schedule::Attack;
use super::stock::{Preamble, Stock};
use crate::loopback::{self, copy_folder};
use crate::misbehave::Conduct;

const STARTING_TIMEOUT: Duration = Duration::from_secs(600);
const ATTACKER_PAUSE_MS: &str = "2000";
const POLL: Duration = Duration::from_millis(50);

/// This host's servers, by their numbers.
pub type Fleet = BTreeMap<usize, Process>;

/// All that it takes to start servers.
pub struct Yard<'a> {
    pub cast: &'a Cast,
    pub stock: &'a Stock,
    pub preamble: &'a Preamble,
    pub stock_folder: &'a Path,
    /// For the servers' data. The caller removes it.
    pub folder: &'a Path,
    pub log_folder: &'a Path,
    pub roomstate: &'a Path,
    /// `KEY=VALUE`, for every server.
    pub settings: &'a [String],
    /// How many users of each honest newcomer have a client.
    pub clients: usize,
    pub proxied: bool,
    pub newcomers_know_notaries: bool,
}

impl Yard<'_> {
    /// Returns once they are all ready.
    pub async fn launch(&self, servers: &[usize]) -> Result<Fleet> {
        self.write_keys()?;
        let schedule = &self.cast.schedule;
        let residents_on = |side| {
            let is_on = move |&it: &usize| it < schedule.residents && schedule.side(it) == side;
            servers.iter().copied().filter(is_on).collect()
        };
        try_join_all([0, 1].map(|side| self.preload(side, residents_on(side)))).await?;

        let mut fleet = Fleet::new();
        for &server in servers {
            let met = self.cast.names(&schedule.servers[server].peers);
            if !met.is_empty() {
                let room_id = self.stock.manifest.room_id.as_str().into();
                let met = met.into_iter().map(Into::into).collect();
                roomstate_node::rooms::preload_residents(&self.data(server), &room_id, met)?;
            }
            let mut command = self.program(server)?;
            if let Some(ms) = schedule.servers[server].fsync_ms {
                command.env("LD_PRELOAD", self.slow_disk()?).env("SLOW_FSYNC_MS", ms.to_string());
            }
            let process = self.process(server, command, self.settings_of(server)?)?;
            process.start()?;
            fleet.insert(server, process);
        }
        for (server, process) in &fleet {
            until_ready(process)
                .await
                .with_context(|| format!("server {server} does not start"))?;
        }
        Ok(fleet)
    }

    /// Starts a hostile server, which vanishes when it is dropped.
    pub fn attack(
        &self,
        Attack { server, victims, seed, .. }: &Attack,
    ) -> Result<loopback::Process> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["attack", "--room", &self.stock.manifest.room_id]);
        command.args([
            "--name",
            &self.cast.name(*server),
            "--listen",
            &self.cast.listen_address(*server),
        ]);
        command.args(["--seed", &seed.to_string(), "--pause-ms", ATTACKER_PAUSE_MS]);
        for victim in self.cast.names(victims) {
            command.args(["--victim", &victim]);
        }
        if self.proxied {
            command.args(["--proxy", &format!("http://{}", self.cast.proxy_address(*server))]);
        }
        loopback::Process::start(command, &self.log_folder.join(format!("server-{server}.log")))
    }

    /// Everybody has pinned the keys of the generated history, whose servers do not run. Residents
    /// also have each other's, since they hold each other's joins. All else has to be learnt.
    fn write_keys(&self) -> Result<()> {
        let mut keys: Keys = self.stock.manifest.servers().keys();
        fs::write(self.folder.join("newcomer-keys.json"), keys.to_json())?;
        for key in (0..self.cast.schedule.residents).map(|it| self.cast.resident_key(it)) {
            keys.insert(key.server(), key.key_id(), key.verifying_key());
        }
        Ok(fs::write(self.folder.join("resident-keys.json"), keys.to_json())?)
    }

    /// The first resident takes in its side's backlog while it runs alone. The others get copies.
    async fn preload(&self, side: usize, residents: Vec<usize>) -> Result<()> {
        let Some((&first, others)) = residents.split_first() else { return Ok(()) };
        copy_folder(&self.stock_folder.join("common"), &self.data(first))?;
        let mut settings = self.identity(first)?;
        // Not on its own port, where peers that are ahead of this host would find it.
        settings.push("listen=127.0.0.1:0".into());
        let process = self.process(first, self.program(first)?, settings)?;
        process.start()?;
        until_ready(&process).await.context("the server that preloads does not start")?;
        if let Some(documents) = self.key_documents() {
            process.api.add_key_documents(documents).await?;
        }
        process.api.import(self.preamble.backlog(self.stock_folder, side)?).await?;
        let (held, expected) =
            (process.api.resolved().await, self.stock.events_at_start(self.cast, side));
        ensure!(held == Some(expected), "a resident holds {held:?} events, not {expected}");
        process.signal(Signal::TERM);
        while process.crash().is_none() {
            sleep(POLL).await;
        }
        // The rest of the first one's folder now bears its name.
        others.iter().try_for_each(|&server| {
            copy_folder(&self.stock_folder.join("common"), &self.data(server))?;
            fs::remove_dir_all(self.data(server).join("rooms"))?;
            copy_folder(&self.data(first).join("rooms"), &self.data(server).join("rooms"))
        })
    }

    /// What a room that names notaries has gathered before the storm: one document for each server.
    fn key_documents(&self) -> Option<String> {
        let residents = (0..self.cast.schedule.residents).map(|it| self.cast.resident_key(it));
        let (residents, notaries) = (Vec::from_iter(residents), self.stock.notaries());
        let notary = residents.iter().find(|key| notaries.knows(key.server()))?;
        let mut keys: Keys = self.stock.manifest.servers().keys();
        for key in &residents {
            keys.insert(key.server(), key.key_id(), key.verifying_key());
        }
        let documents = keys
            .iter()
            .filter_map(|(server, id, key)| KeyDocument::vouching(server, id, key, notary));
        Some(documents.map(|document| document.json().to_owned() + "\n").collect())
    }

    fn identity(&self, server: usize) -> Result<Vec<String>> {
        let is_resident = server < self.cast.schedule.residents;
        let keys = if is_resident { "resident-keys.json" } else { "newcomer-keys.json" };
        let mut settings = vec![
            format!("name={}", self.cast.name(server)),
            format!("api_listen={}", self.cast.api_address(server)),
            format!("data={}", self.data(server).display()),
            format!("keys={}", self.folder.join(keys).display()),
            "log.level=warn".into(),
        ];
        if is_resident {
            let file = self.folder.join(format!("{server}.key"));
            fs::write(&file, self.cast.resident_key(server).to_file_text())?;
            settings.push(format!("signing_key={}", file.display()));
        }
        Ok(settings)
    }

    fn settings_of(&self, server: usize) -> Result<Vec<String>> {
        let (cast, schedule) = (self.cast, &self.cast.schedule);
        let list = |key: &str, servers: &[usize]| {
            (!servers.is_empty()).then(|| format!("{key}={}", cast.names(servers).join(",")))
        };
        let mut settings = self.identity(server)?;
        settings.push(format!("listen={}", cast.listen_address(server)));
        settings.push("federation.accept_self_signed=true".into());
        settings.push("federation.allow_private_addresses=true".into());
        // Dozens of servers share each machine, and so its address.
        settings.push("limits.proxies=0.0.0.0/0".into());
        settings.extend(list("replicas", &schedule.replicas(server)));
        let is_configured = !schedule.servers[server].default_settings;
        if is_configured && self.newcomers_know_notaries || server < schedule.residents {
            settings.extend(list("federation.notaries", &schedule.notaries));
        }
        if self.proxied {
            settings.push(format!("federation.proxy=http://{}", cast.proxy_address(server)));
        }
        if is_configured
            && let Some(arrival) = schedule.arrivals.iter().find(|it| it.server == server)
        {
            settings.extend(list("witnesses.servers", &arrival.witnesses));
            settings.push(format!("witnesses.threshold={}", arrival.threshold));
        }
        if self.clients > 0 && server >= schedule.residents && schedule.is_honest(server) {
            settings.extend(clients::settings(cast, server));
        }
        settings.extend_from_slice(self.settings);
        Ok(settings)
    }

    /// A library that makes each fsync of a process take longer.
    fn slow_disk(&self) -> Result<PathBuf> {
        let library = self.folder.join("slow_disk.so");
        if !library.exists() {
            let (source, mut compiler) = (self.folder.join("slow_disk.c"), Command::new("cc"));
            fs::write(&source, include_str!("slow_disk.c"))?;
            compiler.args(["-shared", "-fPIC", "-o"]).args([&library, &source]);
            let is_compiled = compiler.status().is_ok_and(|status| status.success());
            ensure!(is_compiled, "slow disks need a C compiler: try --without slow-disks");
        }
        Ok(library)
    }

    fn process(
        &self,
        server: usize,
        mut command: Command,
        settings: Vec<String>,
    ) -> Result<Process> {
        for setting in settings {
            command.args(["--set", &setting]);
        }
        let api = Api::new(&self.cast.api_address(server), &self.stock.manifest.room_id)?;
        let log = self.log_folder.join(format!("server-{server}.log"));
        Ok(Process::new(command, api, self.data(server), log))
    }

    fn program(&self, server: usize) -> Result<Command> {
        let servers = &self.cast.schedule.servers;
        let Some(conduct) = servers[server].conduct else {
            let mut command = Command::new(self.roomstate);
            command.arg("serve");
            return Ok(command);
        };
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["misbehave", "--conduct", &format!("{conduct:?}").to_lowercase()]);
        let lie_at = match servers.iter().any(|it| it.conduct == Some(Conduct::Forge)) {
            // A forged state must have the power levels that joins cite.
            true => &self.preamble.tips[self.cast.schedule.side(server)],
            // All that is made during the storm descends from this event, on both sides.
            false => &self.preamble.joins[0],
        };
        command.args(["--lie-at", &lie_at.id().to_string()]);
        command.args((conduct == Conduct::Lie).then_some("--cheat-members"));
        if conduct == Conduct::Vouch {
            let lies = |&it: &usize| servers[it].conduct == Some(Conduct::Lie);
            let is_apart = |&it: &usize| !self.cast.schedule.connects(server, it, 0);
            let liar = (server..servers.len()).chain(0..server).filter(lies).min_by_key(is_apart);
            command.args(["--vouch-for", &self.cast.name(liar.context("a fake needs a liar")?)]);
        }
        Ok(command)
    }

    fn data(&self, server: usize) -> PathBuf {
        self.folder.join(server.to_string())
    }
}

/// Waits for `/ready`, and fails if the server ends or takes very long.
pub async fn until_ready(process: &Process) -> Result<()> {
    let waiting = async {
        while !process.api.is_ready().await {
            if let Some(crash) = process.crash() {
                bail!("{crash}");
            }
            sleep(POLL).await;
        }
        Ok(())
    };
    timeout(STARTING_TIMEOUT, waiting).await.context("it is not ready in time")?
}
