//! `roomstate replicas`: three servers on one machine that copy each other.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitCode, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use roomstate_api::Api;
use roomstate_server::{Settings, termination};
use serde_json::json;

use crate::output::tell;

const COUNT: u16 = 3;
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

const EXAMPLES: &str =
    "Each replica is a process of its own. Its settings, key, data and log are in \
DIR/replica-N. Settings that are there already are used as they are. Ctrl-C stops all three.

Examples:
  roomstate replicas
  roomstate replicas /srv/trial --port 9448 --api-port 9228";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The folder for all three. It is made if need be.
    #[arg(value_name = "DIR", default_value = "replicas")]
    folder: PathBuf,
    /// The first of three ports for federation.
    #[arg(long, default_value_t = 8448, value_parser = first_port())]
    port: u16,
    /// The first of three ports for the local APIs.
    #[arg(long, default_value_t = 8228, value_parser = first_port())]
    api_port: u16,
}

/// A server that is stopped when this is dropped.
struct Replica {
    folder: PathBuf,
    name: String,
    api: Api,
    process: Child,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let stop = termination()?;
        let folders = (0..COUNT).map(|number| write_settings(&args, number));
        let folders = folders.collect::<Result<Vec<_>>>()?;
        let settings = folders.iter().map(|it| read_settings(it)).collect::<Result<Vec<_>>>()?;
        let start = |(folder, settings)| Replica::start(folder, settings);
        let mut replicas =
            folders.into_iter().zip(&settings).map(start).collect::<Result<Vec<_>>>()?;
        tokio::select! {
            biased;
            () = stop => Ok(ExitCode::SUCCESS),
            ended = watch(&mut replicas) => ended.map(|()| ExitCode::FAILURE),
        }
    })
}

/// Returns when none is left. One that ends before all are ready is an error.
async fn watch(replicas: &mut Vec<Replica>) -> Result<()> {
    let mut are_ready = false;
    while !replicas.is_empty() {
        tokio::time::sleep(BETWEEN_LOOKS).await;
        for ended in replicas.extract_if(.., |it| !it.is_running()) {
            let (name, folder) = (&ended.name, ended.folder.display());
            if !are_ready {
                let log = fs::read_to_string(ended.folder.join("log")).unwrap_or_default();
                bail!(
                    "{name} did not start. {folder}/log ends with: {}",
                    log.lines().last().unwrap_or_default()
                );
            }
            tell(format_args!(
                "{name} has ended. To start it again: roomstate serve --config {folder}/roomstate.toml"
            ));
        }
        if !are_ready && replicas.iter().all(Replica::is_ready) {
            are_ready = true;
            for Replica { folder, name, api, process } in replicas.iter() {
                let (url, id, folder) = (api.url(), process.id(), folder.display());
                tell(format_args!("{name} is ready at {url}, as process {id}, in {folder}"));
            }
            tell("Ctrl-C stops all three.");
        }
    }
    Ok(())
}

/// Writes a replica's settings unless it has some, and returns its folder.
fn write_settings(args: &Args, number: u16) -> Result<PathBuf> {
    let folder = std::path::absolute(&args.folder)?.join(format!("replica-{}", number + 1));
    let file = folder.join("roomstate.toml");
    if file.exists() {
        return Ok(folder);
    }
    let address = |first: u16, number: u16| json!(format!("127.0.0.1:{}", first + number));
    let settings = format!(
        include_str!("replicas.toml.in"),
        name = address(args.port, number),
        api_listen = address(args.api_port, number),
        replicas = json!(Vec::from_iter((0..COUNT).map(|it| address(args.port, it)))),
        data = serde_json::to_string(&folder.join("data"))?,
        signing_key = serde_json::to_string(&folder.join("signing.key"))?,
    );
    fs::create_dir_all(&folder)
        .and_then(|()| fs::write(&file, settings))
        .with_context(|| format!("cannot write {}", file.display()))?;
    Ok(folder)
}

/// Refuses the settings of a folder that was moved or copied, since they name its old place.
fn read_settings(folder: &Path) -> Result<Settings> {
    let file = folder.join("roomstate.toml");
    let settings = Settings::load(Some(&file), crate::serve::environment(), [])?;
    let paths = std::iter::once(&settings.data).chain(&settings.signing_key);
    let is_here_too = |path: &&PathBuf| path.file_name().is_some_and(|it| folder.join(it).exists());
    let parents = paths.filter(is_here_too).filter_map(|it| it.parent());
    for old in parents.filter(|it| it.file_name() == folder.file_name()) {
        let is_another_replica =
            old.join("roomstate.toml").exists() && old.canonicalize()? != folder.canonicalize()?;
        if !old.exists() || is_another_replica {
            let (file, old, folder) = (file.display(), old.display(), folder.display());
            bail!(
                "{folder} seems to have been moved or copied: its settings still name {old}. \
                 Change `data` and `signing_key` in {file} to the new place, and do the same for \
                 the other replicas"
            );
        }
    }
    Ok(settings)
}

fn first_port() -> impl clap::builder::TypedValueParser<Value = u16> {
    clap::value_parser!(u16).range(1..=i64::from(u16::MAX - COUNT + 1))
}

impl Replica {
    fn start(folder: PathBuf, settings: &Settings) -> Result<Self> {
        let file = folder.join("roomstate.toml");
        let url = format!("http://{}", settings.api_listen);
        let api = Api::new(&url, settings.api_token.as_deref()).with_timeout(20 * BETWEEN_LOOKS);
        let log = File::options().create(true).append(true).open(folder.join("log"))?;
        let mut serve = Command::new(std::env::current_exe()?);
        serve.args(["serve", "--config"]).arg(file);
        let process = serve.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?;
        Ok(Self { folder, name: settings.name.to_string(), api, process })
    }

    fn is_running(&mut self) -> bool {
        matches!(self.process.try_wait(), Ok(None))
    }

    fn is_ready(&self) -> bool {
        self.api.expect(200, "GET", "/ready", "").is_ok()
    }
}

impl Drop for Replica {
    fn drop(&mut self) {
        if self.is_running() {
            #[cfg(unix)]
            let _ = rustix::process::kill_process(
                rustix::process::Pid::from_child(&self.process),
                rustix::process::Signal::TERM,
            );
            #[cfg(not(unix))]
            let _ = self.process.kill();
            let _ = self.process.wait();
        }
    }
}
