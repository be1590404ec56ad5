//! What the scenarios of one room version share: a Synapse, and a network that can be cut.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use roomstate_event::{RoomVersion, SigningKey};
use roomstate_federation::{Client, ClientSettings, escape};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::Args;
use super::synapse::{self, Synapse};
use super::user::User;
use crate::loopback::{Fate, Network, Resident, free_port};

const LOCALHOST: &str = "127.0.0.1";

/// The servers of one room version.
pub struct Lab<'a> {
    pub args: &'a Args,
    pub version: RoomVersion,
    /// The `roomstate` program.
    pub binary: &'a Path,
    /// Where the servers keep their data and their logs.
    pub folder: PathBuf,
    pub synapse: Synapse,
    /// A roomstate server that is in no room. It is the notary of all the others, Synapse included.
    pub notary: Resident,
    network: Network,
    /// The servers on one side of the cut.
    apart: Arc<Mutex<HashSet<String>>>,
    random: Mutex<ChaCha8Rng>,
    runtime: Runtime,
}

impl<'a> Lab<'a> {
    pub fn start(
        args: &'a Args,
        python: &Path,
        binary: &'a Path,
        folder: &Path,
        version: RoomVersion,
    ) -> Result<Self> {
        std::fs::create_dir_all(folder)?;
        let mut random = ChaCha8Rng::seed_from_u64(args.seed);
        random.set_stream(version.number().into());
        let network = Network::new(|_, _| Duration::ZERO)?;
        let apart = Arc::<Mutex<HashSet<String>>>::default();
        let side = apart.clone();
        // A reset and not silence, which would cost Synapse's timeout of a minute.
        network.impair(move |hop| {
            let side = side.lock();
            if side.contains(hop.from) == side.contains(hop.to) { Fate::Pass } else { Fate::Reset }
        });

        let notary = Resident::start(binary, folder, new_key(LOCALHOST, &mut random)?, &[])?;
        let (key, mut settings) =
            (new_key(LOCALHOST, &mut random)?, synapse::trusting(&notary.key));
        settings["https_proxy"] = proxy_for(&network, &key)?;
        let synapse = Synapse::start(python, &folder.join("synapse"), key, settings)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (folder, random) = (folder.into(), Mutex::new(random));
        Ok(Self { args, version, binary, folder, synapse, notary, network, apart, random, runtime })
    }

    /// A further Synapse on the same network, which may keep its default limits on other servers' requests.
    pub fn further_synapse(&self, has_rate_limits: bool) -> Result<Synapse> {
        let (key, mut settings) = (self.key()?, synapse::trusting(&self.notary.key));
        settings["https_proxy"] = proxy_for(&self.network, &key)?;
        if has_rate_limits {
            settings["rc_federation"] = json!({});
        }
        Synapse::start(self.synapse.python(), &self.folder.join("further"), key, settings)
    }

    /// A key, whose server name is a free address.
    pub fn key(&self) -> Result<SigningKey> {
        self.key_at(LOCALHOST)
    }

    /// A signing key for a server at another loopback address.
    pub fn key_at(&self, host: &str) -> Result<SigningKey> {
        new_key(host, &mut self.random.lock())
    }

    /// The join rule `knock`, or `invite` in the room version that has no knocks.
    pub fn closed_join_rule(&self) -> &'static str {
        if self.version.knocking() { "knock" } else { "invite" }
    }

    /// A number below `bound`.
    pub fn roll(&self, bound: usize) -> usize {
        self.random.lock().random_range(0..bound)
    }

    /// Starts a roomstate server with these `key=value` settings.
    pub fn resident_with(&self, key: SigningKey, settings: &[String]) -> Result<Resident> {
        let notaries = format!("federation.notaries={}", self.notary.name());
        let usual = [self.network.connect(key.server())?, notaries, "threads=2".into()];
        Resident::start(self.binary, &self.folder, key, &[&usual, settings].concat())
    }

    /// Starts a roomstate server that knows no other, and acknowledges without a copy.
    pub fn resident(&self) -> Result<Resident> {
        self.resident_with(self.key()?, &["copies=0".into()])
    }

    /// A new user of Synapse, whose name begins like this.
    pub fn synapse_user(&self, name: &str) -> Result<User<'_>> {
        let account = self.synapse.register(&format!("{name}{}", self.roll(1 << 30)))?;
        Ok(User::OfSynapse(account))
    }

    /// Cuts these servers off from the others. None at all heals the network.
    pub fn cut(&self, side: &[&str]) {
        *self.apart.lock() = side.iter().map(|name| name.to_string()).collect();
    }

    /// A `GET` of Matrix's server-server API, signed with some server's key. No cut stops it.
    pub fn ask(&self, asker: &SigningKey, server: &str, path: &str) -> Result<Value> {
        self.ask_with(asker, server, path, None)
    }

    /// Sends a signed `GET`, or a `POST` if there is a body.
    pub fn ask_with(
        &self,
        asker: &SigningKey,
        server: &str,
        path: &str,
        body: Option<&Value>,
    ) -> Result<Value> {
        self.runtime.block_on(async {
            let client = trial_client(asker)?;
            let request = match body {
                Some(body) => client.post(server, path).json(body),
                None => client.get(server, path),
            };
            Ok(request.timeout(Duration::from_secs(60)).send().await?.json().await?)
        })
    }

    /// The copy of an event that a server gives to another.
    pub fn event(&self, asker: &SigningKey, server: &str, id: &str) -> Result<Value> {
        let path = format!("/_matrix/federation/v1/event/{}", escape(id));
        Ok(self.ask(asker, server, &path)?["pdus"][0].take())
    }

    /// Runs and reports a step, which says what it has found.
    pub fn step(&self, what: &str, step: impl FnOnce() -> Result<String>) -> Result<()> {
        let (start, version) = (Instant::now(), self.version.as_str());
        let found = step().with_context(|| what.to_owned())?;
        let ms = start.elapsed().as_millis() as u64;
        if self.args.json {
            let line = json!({"room_version": version, "step": what, "found": found, "ms": ms});
            println!("{line}");
        } else {
            println!("version {version}: {what}: {found} ({ms} ms)");
        }
        Ok(())
    }
}

/// A client for loopback, which must be made inside a runtime.
pub fn trial_client(key: &SigningKey) -> Result<Client> {
    let (accept_self_signed, allow_private_addresses) = (true, true);
    let trial =
        ClientSettings { accept_self_signed, allow_private_addresses, ..Default::default() };
    Ok(Client::new(key.clone(), &trial)?)
}

fn proxy_for(network: &Network, key: &SigningKey) -> Result<Value> {
    Ok(network.connect(key.server())?.split_once('=').context("no proxy")?.1.into())
}

fn new_key(host: &str, random: &mut ChaCha8Rng) -> Result<SigningKey> {
    Ok(SigningKey::from_seed(&format!("{host}:{}", free_port()?), "lab", random.random()))
}
