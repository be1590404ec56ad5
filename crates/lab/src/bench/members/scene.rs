//! One feeder, two witnesses and two members, each a real server on a core of its own.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::Rng;
use roomstate_event::{Keys, Pdu, SigningKey};
use roomstate_room::{Log, Room};

use roomstate_store::FileLog;
use serde_json::{Value, json};

use crate::api::room_path;
use crate::bench::harbor::Harbor;
use crate::bench::rooms::fill;
use crate::bench::server::Server;
use crate::loopback::{Fate, Network, copy_folder, eventually, free_port};

/// The servers. The residents hold the room as one side of its partition has it.
pub struct Scene {
    pub room_id: String,
    /// The keys of the feeder and then of the witnesses.
    pub resident_keys: [SigningKey; 3],
    /// Those servers, in the same order.
    pub residents: Vec<Server>,
    /// What becomes of all that the witnesses send.
    pub witnesses_fate: Arc<Mutex<Fate>>,
    network: Network,
    keys: Keys,
}

/// A server that has joined, and follows the feeder.
pub struct Member {
    pub server: Server,
    /// What it had been sent when its first message was acknowledged, with TLS and HTTP.
    pub first_bytes: u64,
    /// Its memory before it joined, with the program's pages.
    pub empty_memory: u64,
    name: String,
}

impl Scene {
    /// Starts the residents with these settings. Also returns the room, to check answers against.
    pub fn start(
        harbor: &Harbor,
        settings: &[String],
        random: &mut impl Rng,
    ) -> Result<(Self, Room<FileLog>)> {
        let resident_keys = [new_key(random)?, new_key(random)?, new_key(random)?];
        let mut keys = harbor.keys.clone();
        for key in &resident_keys {
            keys.insert(key.server(), key.key_id(), key.verifying_key());
        }
        let stock = tempfile::tempdir()?;
        let oracle = std::thread::scope(|scope| {
            let oracle = scope.spawn(|| load_one_side(harbor, FileLog::scratch()?));
            roomstate_node::preload(stock.path(), keys.clone(), |log| load_one_side(harbor, log))?;
            oracle.join().expect("no panic")
        })?;

        let names = resident_keys.each_ref().map(|key| key.server().to_owned());
        let network = Network::new(|_, _| Duration::ZERO)?;
        let witnesses_fate = Arc::new(Mutex::new(Fate::Pass));
        let (fate, witnesses) = (witnesses_fate.clone(), names[1..].to_vec());
        network.impair(move |hop| match witnesses.iter().any(|name| name == hop.from) {
            true => *fate.lock(),
            false => Fate::Pass,
        });
        let (room_id, residents) = (harbor.manifest.room_id.clone(), Vec::new());
        let mut scene = Self { room_id, resident_keys, residents, witnesses_fate, network, keys };
        let mut residents = Vec::new();
        for (core, key) in scene.resident_keys.iter().enumerate() {
            let replicas = names.iter().filter(|name| *name != key.server()).cloned();
            let mut own = vec![format!("replicas={}", Vec::from_iter(replicas).join(","))];
            own.extend(
                ["copies=0", "limits.members=4096", "limits.connections=8192"].map(Into::into),
            );
            own.extend_from_slice(settings);
            residents.push(scene.launch(key, Some(stock.path()), core, own)?);
        }
        scene.residents = residents.into_iter().map(Server::ready).collect::<Result<_>>()?;
        Ok((scene, oracle))
    }

    /// Starts an empty server that names both witnesses, and has its user join and speak.
    pub fn member(&self, core: usize, random: &mut impl Rng) -> Result<Member> {
        let (key, [feeder, first, second]) = (new_key(random)?, &self.resident_keys);
        let witnesses = format!("witnesses.servers={},{}", first.server(), second.server());
        let settings = vec![witnesses, "witnesses.threshold=2".into()];
        let server = self.launch(&key, None, core, settings)?.ready()?;
        let empty_memory = server.peak_memory_with_program().unwrap_or(0);
        let user = format!("@new:{}", key.server());
        let join = json!({"user": user, "via": [feeder.server()], "until": "verified"});
        server.post(&room_path(&self.room_id, "join"), &join.to_string())?;
        let message =
            json!({"sender": user, "type": "m.room.message", "content": {"body": "hello"}});
        server.post(&room_path(&self.room_id, "send"), &message.to_string())?;
        let first_bytes = self.network.traffic(key.server()).received_bytes;
        let member = Member { server, first_bytes, empty_memory, name: key.server().into() };
        eventually("the member follows the feeder", || {
            let status = &self.get(&member.server, "timeline?limit=1")?["member"];
            ensure!(status["feeder"] == feeder.server() && status["stale"] == false, "{status}");
            Ok(())
        })?;
        Ok(member)
    }

    /// The resident that feeds the members, and that events arrive at.
    pub fn feeder(&self) -> &Server {
        &self.residents[0]
    }

    /// Gives the feeder an event.
    pub fn submit(&self, event: &Pdu) -> Result<()> {
        self.feeder().post("/_roomstate/v1/events", &event.to_json())
    }

    /// An answer about the room.
    pub fn get(&self, server: &Server, rest: &str) -> Result<Value> {
        Ok(serde_json::from_str(&server.get(&room_path(&self.room_id, rest))?)?)
    }

    /// All that a member has been sent, with TLS and HTTP.
    pub fn received_bytes(&self, member: &Member) -> u64 {
        self.network.traffic(&member.name).received_bytes
    }

    fn launch(
        &self,
        key: &SigningKey,
        stock: Option<&std::path::Path>,
        core: usize,
        mut settings: Vec<String>,
    ) -> Result<Server> {
        let folder = tempfile::tempdir()?;
        stock.into_iter().try_for_each(|stock| copy_folder(stock, &folder.path().join("data")))?;
        std::fs::write(folder.path().join("signing.key"), key.to_file_text())?;
        settings.push(self.network.connect(key.server())?);
        let mut arguments =
            vec!["--trial", "--signing-key", "signing.key", "--listen", key.server()];
        arguments.extend(settings.iter().flat_map(|setting| ["--set", setting]));
        Server::launch(key.server(), folder, &self.keys, core, &arguments)
    }
}

/// The lines of the generated room, as far as `range` has them.
pub fn lines(
    harbor: &Harbor,
    range: std::ops::Range<usize>,
) -> Result<impl Iterator<Item = String>> {
    Ok(harbor.batches()?.map_while(Result::ok).flatten().take(range.end).skip(range.start))
}

fn load_one_side<L: Log>(harbor: &Harbor, log: L) -> Result<Room<L>> {
    let partition = harbor.manifest.partition.as_ref().context("the room has no partition")?;
    load_first(harbor, partition.sides[0].lines.end, log)
}

/// The room after so many of its events, on a log.
pub fn load_first<L: Log>(harbor: &Harbor, events: usize, log: L) -> Result<Room<L>> {
    let mut lines = lines(harbor, 0..events)?;
    let mut room = Room::create(harbor.parse(&lines.next().context("no events")?)?, log)?;
    while let batch @ [_, ..] = &Vec::from_iter(lines.by_ref().take(4096))[..] {
        fill(&mut room, &harbor.parse_all(batch)?)?;
    }
    Ok(room)
}

/// The key of a server that is named after a free port.
pub fn new_key(random: &mut impl Rng) -> Result<SigningKey> {
    Ok(SigningKey::from_seed(&format!("127.0.0.1:{}", free_port()?), "ed25519:1", random.random()))
}
