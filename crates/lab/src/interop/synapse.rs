//! A real Synapse process on loopback, driven through its client API.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use roomstate_api::Api;
use roomstate_event::SigningKey;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::loopback::{Process, call, eventually, free_port};

const REQUIREMENTS: &str = include_str!("requirements.txt");

/// A running Synapse. It ends when it is dropped.
pub struct Synapse {
    /// Its signing key. The key's server name is also its federation address.
    pub key: SigningKey,
    /// Where its settings, its log and `homeserver.db` are.
    pub folder: PathBuf,
    python: PathBuf,
    client_url: String,
    process: Process,
}

/// A user of a Synapse, or of another server's client API.
pub struct Account {
    /// The user ID.
    pub id: String,
    client_url: String,
    token: String,
}

/// Installs the pinned Synapse into a virtual environment, unless it is there, and returns the
/// interpreter.
pub fn install(venv: &Path) -> Result<PathBuf> {
    let (python, installed) = (venv.join("bin/python"), venv.join("installed.txt"));
    if fs::read_to_string(&installed).is_ok_and(|it| it == REQUIREMENTS) {
        return Ok(python);
    }
    eprintln!("installing Synapse into {}", venv.display());
    let run = |command: &mut Command| {
        let status = command.stdout(std::io::stderr()).status();
        let status = status.with_context(|| format!("cannot run {command:?}"))?;
        ensure!(status.success(), "{command:?} has failed; it needs Python 3.11 or later");
        Ok(())
    };
    run(Command::new("python3").args(["-m", "venv"]).arg(venv))?;
    let wanted = venv.join("requirements.txt");
    fs::write(&wanted, REQUIREMENTS)?;
    let pip = ["-m", "pip", "install", "--quiet", "--disable-pip-version-check", "-r"];
    run(Command::new(&python).args(pip).arg(&wanted))?;
    fs::rename(wanted, installed)?;
    Ok(python)
}

impl Synapse {
    /// Starts Synapse under the key's name, with the interpreter of a virtual environment that has
    /// it installed. The fields of `overrides` replace those of `homeserver.yaml`.
    pub fn start(python: &Path, folder: &Path, key: SigningKey, overrides: Value) -> Result<Self> {
        fs::create_dir_all(folder)?;
        let federation_port = key.server().parse::<std::net::SocketAddr>()?.port();
        let client_port = free_port()?;
        let tls = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
        fs::write(folder.join("tls.crt"), tls.cert.pem())?;
        fs::write(folder.join("tls.key"), tls.signing_key.serialize_pem())?;
        fs::write(folder.join("signing.key"), key.to_file_text())?;
        let mut settings = settings(federation_port, client_port);
        for (name, value) in overrides.as_object().into_iter().flatten() {
            settings[name] = value.clone();
        }
        // JSON is YAML too.
        fs::write(folder.join("homeserver.yaml"), settings.to_string())?;

        let python = std::path::absolute(python)?;
        let mut command = Command::new(&python);
        command.args(["-m", "synapse.app.homeserver", "-c", "homeserver.yaml"]).current_dir(folder);
        let process = Process::start(command, &folder.join("log"))?;
        let client_url = format!("http://127.0.0.1:{client_port}/_matrix/client/v3");
        let mut synapse = Self { key, folder: folder.into(), python, client_url, process };
        synapse.until_up().map(|()| synapse)
    }

    /// Kills it, and starts it again. That empties its caches and its queues.
    pub fn restart(&mut self) -> Result<()> {
        self.process.restart().and_then(|()| self.until_up())
    }

    fn until_up(&mut self) -> Result<()> {
        let Self { process, client_url, folder, .. } = self;
        let is_up = eventually("Synapse starts", || match process.has_ended() {
            true => Ok(false),
            false => call("GET", &format!("{client_url}/login"), None, None).map(|_| true),
        })?;
        ensure!(is_up, "Synapse has ended at once: see {}", folder.join("log").display());
        Ok(())
    }

    /// Its server name.
    pub fn name(&self) -> &str {
        self.key.server()
    }

    /// The ID of its process.
    pub fn process_id(&self) -> u32 {
        self.process.id().unwrap_or(0)
    }

    /// The interpreter that it runs in.
    pub fn python(&self) -> &Path {
        &self.python
    }

    /// Whether that interpreter has a package.
    pub fn has_package(&self, name: &str) -> Result<bool> {
        let script =
            "import importlib.util, sys; sys.exit(not importlib.util.find_spec(sys.argv[1]))";
        Ok(Command::new(&self.python).args(["-c", script, name]).status()?.success())
    }

    /// Makes a new user.
    pub fn register(&self, localpart: &str) -> Result<Account> {
        Account::register(self.client_url.clone(), localpart, json!({"type": "m.login.dummy"}))
    }

    /// Starts a further Synapse, in a folder beside this one's.
    pub fn start_another(&self, key: SigningKey, overrides: Value) -> Result<Self> {
        Self::start(&self.python, &self.folder.with_extension("other"), key, overrides)
    }

    /// Has it stand still for the first part of some `work`.
    pub fn paused_for<T: Send>(
        &mut self,
        pause: Duration,
        work: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        self.process.signal(Signal::STOP)?;
        std::thread::scope(|scope| {
            let working = scope.spawn(work);
            std::thread::sleep(pause);
            self.process.signal(Signal::CONT)?;
            working.join().ok().context("a panic")?
        })
    }

    /// Makes a user one of the server's administrators, in its SQLite database.
    pub fn make_administrator(&self, account: &Account) -> Result<()> {
        let script = "import sqlite3, sys; sqlite3.connect('homeserver.db', 60, isolation_level=None)\
                      .execute('UPDATE users SET admin = 1 WHERE name = ?', sys.argv[1:])";
        let mut python = Command::new(&self.python);
        let status = python.args(["-c", script, &account.id]).current_dir(&self.folder).status()?;
        ensure!(status.success(), "cannot change Synapse's database");
        Ok(())
    }

    /// Has an administrator delete the messages before an event.
    pub fn purge_history(&self, administrator: &Account, room: &str, kept: &str) -> Result<()> {
        let url = self.client_url.replace("_matrix/client/v3", "_synapse/admin/v1");
        let token = Some(administrator.token.as_str());
        let request = json!({"delete_local_events": true, "purge_up_to_event_id": kept});
        let purge = call("POST", &format!("{url}/purge_history/{room}"), token, Some(&request))?;
        let id = purge["purge_id"].as_str().context("no purge")?;
        eventually("the history is purged", || {
            let progress = call("GET", &format!("{url}/purge_history_status/{id}"), token, None)?;
            ensure!(progress["status"] == "complete", "{progress}");
            Ok(())
        })
    }
}

/// The client API of a roomstate server.
pub struct ClientListener(u16);

impl ClientListener {
    /// Chooses its port.
    pub fn new() -> Result<Self> {
        free_port().map(Self)
    }

    /// The settings that turn it on.
    pub fn settings(&self) -> [String; 2] {
        [format!("client.listen=127.0.0.1:{}", self.0), "client.registration_token=lab".into()]
    }

    /// Makes a new user.
    pub fn register(&self, localpart: &str) -> Result<Account> {
        let url = format!("http://127.0.0.1:{}/_matrix/client/v3", self.0);
        let stage = |kind| json!({"type": kind, "token": "lab", "session": localpart});
        Account::register(url.clone(), localpart, stage("m.login.registration_token"))
            .or_else(|_| Account::register(url, localpart, stage("m.login.dummy")))
    }
}

impl Account {
    fn register(client_url: String, localpart: &str, auth: Value) -> Result<Self> {
        let account = json!({"username": localpart, "password": "lab", "auth": auth});
        let registered = call("POST", &format!("{client_url}/register"), None, Some(&account))?;
        let field = |name| registered[name].as_str().map(str::to_owned).context("no account");
        Ok(Self { id: field("user_id")?, token: field("access_token")?, client_url })
    }

    /// A client for the paths below `/_matrix/client/v3`.
    pub fn api(&self) -> Api {
        Api::new(&self.client_url, Some(&self.token))
    }

    /// A `GET` below `/_matrix/client/v1`.
    pub fn get_v1(&self, path: &str) -> Result<Value> {
        call("GET", &(self.client_url.replace("/v3", "/v1") + path), Some(&self.token), None)
    }

    /// Calls the client API, below `/_matrix/client/v3`.
    pub fn call(&self, method: &str, path: &str, body: Option<&Value>) -> Result<Value> {
        call(method, &format!("{}{path}", self.client_url), Some(&self.token), body)
    }
}

/// The setting that makes a server Synapse's only notary.
pub fn trusting(notary: &SigningKey) -> Value {
    let keys = json!({notary.key_id(): notary.verifying_key().to_string()});
    json!({"trusted_key_servers": [{"server_name": notary.server(), "verify_keys": keys}]})
}

/// The setting `modules`, for roomstate's module with this configuration.
pub fn modules(config: Value) -> Value {
    json!([{"module": "roomstate_synapse.Roomstate", "config": config}])
}

fn settings(federation_port: u16, client_port: u16) -> Value {
    let listener = |port: u16, tls: bool, resources: &[&str]| {
        json!({
            "port": port, "tls": tls, "type": "http", "bind_addresses": ["127.0.0.1"],
            "resources": [{"names": resources}],
        })
    };
    let unlimited = json!({"per_second": 10_000, "burst_count": 10_000});
    json!({
        "server_name": format!("127.0.0.1:{federation_port}"),
        "listeners": [
            listener(federation_port, true, &["federation", "keys"]),
            listener(client_port, false, &["client"]),
        ],
        "tls_certificate_path": "tls.crt",
        "tls_private_key_path": "tls.key",
        "signing_key_path": "signing.key",
        "database": {"name": "sqlite3", "args": {"database": "homeserver.db"}},
        "media_store_path": "media",
        "report_stats": false,
        "macaroon_secret_key": "lab",
        "enable_registration": true,
        "enable_registration_without_verification": true,
        "bcrypt_rounds": 4,
        "federation_verify_certificates": false,
        "ip_range_blacklist": [],
        "trusted_key_servers": [],
        "rc_message": unlimited,
        "rc_joins": {"local": unlimited, "remote": unlimited},
        "rc_joins_per_room": unlimited,
        "rc_room_creation": unlimited,
        "rc_registration": unlimited,
        "rc_login": {"address": unlimited, "account": unlimited},
        "rc_invites": {"per_room": unlimited, "per_user": unlimited, "per_issuer": unlimited},
        "rc_federation": {"sleep_limit": 10_000, "reject_limit": 10_000, "concurrent": 100},
        // By default, a server that failed once is left alone for ten minutes.
        "federation": {
            "destination_min_retry_interval": "1s",
            "destination_max_retry_interval": "1s",
            "max_long_retry_delay": "1s",
            "max_long_retries": 100,
        },
        "no_proxy_hosts": [],
        "background_updates": {"sleep_enabled": false},
        "user_directory": {"enabled": false},
        "presence": {"enabled": false},
    })
}
