//! The keys of everybody in a benchmark of joins, and residents that know them.

use std::path::Path;

use anyhow::{Context, Result};
use rand::Rng;
use roomstate_event::{Keys, SigningKey};
use roomstate_federation::{Client, ClientSettings, KeyDocument, now_ms};
use roomstate_room::{Log, Room};

use crate::bench::harbor::Harbor;
use crate::bench::rooms::fill;
use crate::bench::server::Server;
use crate::loopback::{copy_folder, free_port};

/// How many newcomers' keys the residents have pinned.
pub const ACQUAINTANCES: usize = 500;
const WEEK_MS: i64 = 7 * 86_400_000;

/// Who takes part. Only the resident and its replica listen.
pub struct Scene {
    /// The key of the server that is measured.
    pub resident: SigningKey,
    /// The key of the server that takes its copies, if it has one.
    pub peer: SigningKey,
    /// Newcomers whose keys it has.
    pub acquaintances: Vec<SigningKey>,
    /// What it has pinned.
    pub keys: Keys,
    notary: SigningKey,
}

impl Scene {
    /// New servers, beside those whose `keys` signed the rooms.
    pub fn new(mut keys: Keys, random: &mut impl Rng) -> Result<Self> {
        let resident = key_of(&format!("127.0.0.1:{}", free_port()?), random);
        let peer = key_of(&format!("127.0.0.1:{}", free_port()?), random);
        let notary = key_of("127.0.0.2:1", random);
        let names = (0..ACQUAINTANCES).map(|number| format!("127.0.0.3:{}", number + 1));
        let acquaintances: Vec<_> = names.map(|name| key_of(&name, random)).collect();
        for key in acquaintances.iter().chain([&resident, &peer, &notary]) {
            keys.insert(key.server(), key.key_id(), key.verifying_key());
        }
        Ok(Self { resident, peer, acquaintances, keys, notary })
    }

    /// A server that nobody has heard of, with its key as the notary has signed it.
    pub fn stranger(&self, random: &mut impl Rng) -> Result<(SigningKey, KeyDocument)> {
        let [a, b, c] = random.random::<[u8; 3]>();
        let key = key_of(&format!("127.{a}.{b}.{c}:{}", random.random_range(1000..2000)), random);
        let document = KeyDocument::publishing(&key, &[], now_ms() + WEEK_MS)
            .and_then(|document| document.countersigned(&self.notary));
        Ok((key, document.context("no key document")?))
    }

    /// A server with the resident's name and key and no replica, on the core with that number. It
    /// starts from a copy of the data folder `stock`.
    pub fn start(&self, stock: &Path, listen: &str, core: usize) -> Result<Server> {
        self.launch(&self.resident, stock, core, ["--listen", listen, "--set", "copies=0"])?.ready()
    }

    /// The same on so many cores.
    pub fn start_on_cores(&self, stock: &Path, cores: usize) -> Result<Server> {
        let own = ["--listen", self.resident.server(), "--set", &format!("threads={cores}")];
        self.launch(&self.resident, stock, 0, own)?.ready()?.spread_over(cores)
    }

    /// The resident and its replica, each on a core, which acknowledge nothing that only one has.
    pub fn start_pair(&self, stock: &Path) -> Result<[Server; 2]> {
        let launch = |own: &SigningKey, other: &SigningKey, core| {
            self.launch(own, stock, core, ["--listen", own.server(), "--replica", other.server()])
        };
        let (resident, peer) =
            (launch(&self.resident, &self.peer, 0)?, launch(&self.peer, &self.resident, 1)?);
        Ok([resident.ready()?, peer.ready()?])
    }

    fn launch(
        &self,
        key: &SigningKey,
        stock: &Path,
        core: usize,
        own: [&str; 4],
    ) -> Result<Server> {
        let folder = tempfile::tempdir()?;
        copy_folder(stock, &folder.path().join("data"))?;
        std::fs::write(folder.path().join("signing.key"), key.to_file_text())?;
        let common = ["--trial", "--signing-key", "signing.key", "--notary", self.notary.server()];
        Server::launch(key.server(), folder, &self.keys, core, &[&common[..], &own].concat())
    }
}

/// A client without connections, that trusts the servers on this machine.
pub fn client(key: &SigningKey, quic: bool) -> Result<Client> {
    let settings = ClientSettings {
        accept_self_signed: true,
        allow_private_addresses: true,
        quic,
        ..ClientSettings::default()
    };
    Ok(Client::new(key.clone(), &settings)?)
}

/// The whole generated room, on a log.
pub fn load<L: Log>(harbor: &Harbor, log: L) -> Result<Room<L>> {
    let first = harbor.batches()?.next().context("the room has no events")??;
    let mut room = Room::create(harbor.parse(&first[0])?, log)?;
    for batch in harbor.batches()? {
        fill(&mut room, &harbor.parse_all(&batch?)?)?;
    }
    Ok(room)
}

fn key_of(name: &str, random: &mut impl Rng) -> SigningKey {
    SigningKey::from_seed(name, "ed25519:1", random.random())
}
