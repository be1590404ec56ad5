//! A real Synapse process on loopback, driven through its client API.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use serde_json::{Value, json};

use crate::loopback::{Process, call, eventually, free_port};

/// A running Synapse with one user. It ends when it is dropped.
pub struct Synapse {
    /// Its server name, which is also its federation address.
    pub name: String,
    /// The ID of its one user.
    pub user: String,
    client_url: String,
    token: String,
    process: Process,
}

/// The only notary that Synapse is to trust.
pub struct Notary<'a> {
    pub name: &'a str,
    /// Key IDs and their keys in base64.
    pub keys: Value,
}

impl Synapse {
    /// Starts Synapse with the interpreter of a virtual environment that has it installed.
    pub fn start(python: &Path, folder: &Path, notary: &Notary) -> Result<Self> {
        Self::start_with(python, folder, notary, free_port()?, |_| ())
    }

    /// The same on a chosen port, with a chance to change its settings.
    pub fn start_with(
        python: &Path,
        folder: &Path,
        notary: &Notary,
        federation_port: u16,
        adjust: impl FnOnce(&mut Value),
    ) -> Result<Self> {
        fs::create_dir_all(folder)?;
        let client_port = free_port()?;
        let tls = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
        fs::write(folder.join("tls.crt"), tls.cert.pem())?;
        fs::write(folder.join("tls.key"), tls.signing_key.serialize_pem())?;
        let seed = roomstate_event::base64::encode(rand::random::<[u8; 32]>());
        fs::write(folder.join("signing.key"), format!("ed25519 lab {seed}\n"))?;
        // JSON is YAML too.
        let mut settings = settings(federation_port, client_port, notary);
        adjust(&mut settings);
        fs::write(folder.join("homeserver.yaml"), settings.to_string())?;

        let mut command = Command::new(std::path::absolute(python)?);
        command.args(["-m", "synapse.app.homeserver", "-c", "homeserver.yaml"]).current_dir(folder);
        let process = Process::start(&mut command, &folder.join("log"))?;
        let client_url = format!("http://127.0.0.1:{client_port}/_matrix/client/v3");
        let account =
            json!({"username": "sam", "password": "lab", "auth": {"type": "m.login.dummy"}});
        let registered = eventually("Synapse starts", || {
            call("POST", &format!("{client_url}/register"), None, Some(&account))
        })?;
        let field = |name| registered[name].as_str().map(str::to_owned).context("no account");
        Ok(Self {
            name: format!("127.0.0.1:{federation_port}"),
            user: field("user_id")?,
            token: field("access_token")?,
            client_url,
            process,
        })
    }

    /// The ID of its process.
    pub fn process_id(&self) -> u32 {
        self.process.id()
    }

    /// Calls the client API as the user.
    pub fn call(&self, method: &str, path: &str, body: Option<&Value>) -> Result<Value> {
        call(method, &format!("{}{path}", self.client_url), Some(&self.token), body)
    }
}

fn settings(federation_port: u16, client_port: u16, notary: &Notary) -> Value {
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
        "trusted_key_servers": [{"server_name": notary.name, "verify_keys": notary.keys}],
        "rc_message": unlimited,
        "rc_joins": {"local": unlimited, "remote": unlimited},
        "rc_joins_per_room": unlimited,
        "rc_federation": {"sleep_limit": 10_000, "reject_limit": 10_000, "concurrent": 100},
        "background_updates": {"sleep_enabled": false},
        "user_directory": {"enabled": false},
        "presence": {"enabled": false},
    })
}
