//! What an operator can set. `dist/roomstate.toml` explains every entry.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, Result, bail, ensure};
use roomstate_certificate::Policy;
use roomstate_event::{RoomId, ServerName};
use roomstate_federation::HostPort;
use roomstate_protocol::budget::Rates;
use roomstate_protocol::join::RoomName;
use roomstate_protocol::join::residency::LARGE_STATE;
use serde::{Deserialize, Serialize};
use serde_json::Value;

const ENVIRONMENT_PREFIX: &str = "ROOMSTATE_";
/// Any other number is at least 1.
const MAY_BE_ZERO: &[&str] = &[
    "copies",
    "threads",
    "witnesses.threshold",
    "limits.connections_per_address",
    "limits.rooms_kept_loaded",
    "limits.requests_per_address",
    "limits.rooms",
    "limits.gossip_rooms",
    "limits.members",
    "limits.sender_cpu_percent",
    "limits.sender_kib_per_s",
    "limits.stranger_waiting_mib",
    "limits.all_strangers_waiting_mib",
    "limits.parked_mib",
    "limits.ancient_merge_s",
];

/// A server's settings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The Matrix server name, `HOST` or `HOST:PORT`.
    pub name: ServerName,
    /// The address for federation, over TLS.
    pub listen: SocketAddr,
    /// The address of the local API, in plain HTTP.
    pub api_listen: SocketAddr,
    /// The bearer token of the local API. Required unless it listens on loopback.
    pub api_token: Option<String>,
    /// The verifier as a WebAssembly module, with which the inspector checks certificates itself.
    // With it, the reader's browser checks an answer and need not believe this server. That gain
    // was not measured. It is off because the module (1.5 MB) needs a toolchain that the ordinary
    // build does not. Set it once `crates/wasm/build` has made the file. See
    // journal/inspector-for-admins.md.
    pub inspector_verifier: Option<PathBuf>,
    /// The folder for everything that is stored.
    pub data: PathBuf,
    /// The signing key's file, by default in `data`. It is made if it is not there.
    pub signing_key: Option<PathBuf>,
    /// A folder outside `data`, in which its age is noted. By default that of `signing_key`, if that is
    /// outside. Otherwise the command line makes it `DATA.notes`.
    // With it, a server notices that its folder was emptied or put back, and does not answer from
    // it. That gain was not measured; syncing the note took the median send from 6.9 to 7.7 ms. It
    // is off in a trial, whose folders come and go. Give it a place that is never restored on every
    // real server. See journal/bugs/an-old-folder-lifted-a-ban.md.
    pub age_notes: Option<PathBuf>,
    /// A `KEYS` file of pinned server keys.
    pub keys: Option<PathBuf>,
    /// Servers that are trusted with every room: they hold its copies, and it catches up with them.
    // With them, an acknowledged event outlives this server's disk. That gain was not measured
    // apart. There are none by default, since they read every room and each start waits for all of
    // them. Name them if you run several servers. See journal/replicas-and-readiness.md.
    pub replicas: Vec<ServerName>,
    /// How many replicas must have saved an event before it is acknowledged, if there are any.
    pub copies: usize,
    /// Rooms that the server joins by itself, as a witness must: aliases, or `!id?via=server`.
    pub auto_join: Vec<String>,
    /// Threads for the network and for checking signatures. 0 means one a core, and 4 at most.
    pub threads: usize,
    /// How other servers are reached and trusted.
    pub federation: FederationSettings,
    /// Whose word this server takes when it joins a room.
    pub witnesses: WitnessSettings,
    /// Whose word this server takes across a gap in a room's history.
    pub assume: AssumeSettings,
    /// The listener for Matrix clients.
    pub client: ClientApiSettings,
    /// Bounds on queues, memory and disk.
    pub limits: Limits,
    /// What is logged, and how.
    pub log: LogSettings,
}

/// The `[federation]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FederationSettings {
    /// A PEM certificate chain. Without one, the server signs its own.
    pub tls_certificate: Option<PathBuf>,
    /// The PEM private key of `tls_certificate`.
    pub tls_key: Option<PathBuf>,
    /// More certificate authorities to trust, in PEM.
    pub ca_file: Option<PathBuf>,
    /// Whether other servers may present certificates that no authority signed. For trials.
    // It lets servers federate without a certificate authority. No gain was measured. It is off
    // because anybody on the path could then pose as a server and hand us its keys. Turn it on only
    // on one machine or a private network. No journal entry weighs it; journal/wire.md has the
    // transport.
    pub accept_self_signed: bool,
    /// Whether to connect to loopback and private addresses.
    // It lets servers on one machine or a private network reach each other. No gain was measured.
    // It is off because a stranger's server name could then aim our requests at internal services.
    // Turn it on only if the other servers have such addresses. See journal/wire.md.
    pub allow_private_addresses: bool,
    /// An HTTP proxy for every outbound connection.
    pub proxy: Option<String>,
    /// Whether joins may use QUIC, on the UDP port of the same number as `listen`.
    pub quic: bool,
    /// Servers that are trusted to vouch for other servers' keys.
    pub notaries: Vec<ServerName>,
    /// Whether a room's events need, and need only, keys signed by the notaries that it names.
    pub believe_room_notaries: bool,
    /// The IDs of rooms in which this server uses its own sources of keys all the same.
    // A listed room goes on without its notaries, and they cannot forge events in it. No gain was
    // measured. None is listed by default, since one server with two keys can split such a room.
    // List a room whose notaries are all lost, or not to be trusted. See journal/room-notaries.md.
    pub ignore_notaries_in: Vec<RoomId>,
    /// Whether replicas and witnesses may vouch for a vanished server's keys, if no notary has them.
    pub borrow_keys: bool,
    /// Whether a join may go through a server that speaks only Matrix, and so has no certificates.
    pub plain_joins: bool,
}

/// The `[witnesses]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WitnessSettings {
    /// Their server names.
    // With them, a join to the full room was verified in 263 ms, where fetching and recomputing it
    // took 7 to 13 minutes. There are none by default, since only the operator can choose whom to
    // believe. Name them before joining large rooms. See journal/members.md.
    pub servers: Vec<ServerName>,
    /// How many of them must agree. 0 means more than half.
    pub threshold: usize,
    /// Whether a large room's notaries are its witnesses, if too few of `servers` hold it. Otherwise a
    /// join checks the whole history.
    pub use_room_notaries: bool,
    /// How many state entries make a room large enough for that.
    pub notaries_from_entries: u64,
}

impl Default for WitnessSettings {
    fn default() -> Self {
        Self {
            servers: Vec::new(),
            threshold: 0,
            use_room_notaries: true,
            notaries_from_entries: LARGE_STATE,
        }
    }
}

/// The `[assume]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AssumeSettings {
    /// The servers whose state is taken where a room's history has a gap. The first that answers is used.
    // With one, a room's timeline and sends go on after a purge, a redacted invite or a lost key. There
    // is none by default, since a room is then as wrong as that server, and has no certificates from
    // there on. Name your own Synapse if you share rooms with it. See journal/across-gaps.md.
    pub from: Vec<ServerName>,
    /// Whether each room that names no notaries also follows the server of its own highest administrator.
    // With it, one witness gets into many old rooms, and independent witnesses come to one state. It is off
    // since such a room is then as wrong as a server that the operator has never seen, and any member can cost
    // it its certificates through that server. Turn it on to hold rooms that others have made with Synapse.
    // See journal/following-administrators.md.
    pub administrators: bool,
    /// For how many seconds no missing ancestor must have come, before a room's first assumption.
    /// A missing key gets three times as long.
    pub patience_s: u64,
}

impl Default for AssumeSettings {
    fn default() -> Self {
        Self { from: Vec::new(), administrators: false, patience_s: 10 }
    }
}

impl AssumeSettings {
    /// Whether any room may have a source.
    pub fn follows_anybody(&self) -> bool {
        self.administrators || !self.from.is_empty()
    }
}

/// The `[client]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientApiSettings {
    /// The address of Matrix's client API, in plain HTTP.
    // With it, people use this server from Matrix clients. It is off because it serves people whom
    // the operator need not trust, and they can have the server join rooms. Turn it on behind a proxy
    // that adds TLS. See journal/client-api.md.
    pub listen: Option<SocketAddr>,
    /// Whoever knows this may make accounts. Without it nobody may.
    pub registration_token: Option<String>,
    /// Each is `NAME:TOKEN`. Whoever has that token may register the name of a lost account, and gets its rooms.
    pub returned_names: Vec<String>,
    /// Open connections. Each client that waits for news holds one.
    pub connections: usize,
    /// The events that one user may send each second. Ten times as many may come at once.
    pub sends_per_second: u32,
    /// The logins and registrations from one address each second. Ten times as many may come at once.
    pub logins_per_second: u32,
    /// The MiB of events in one answer to `/sync`. Beyond that, rooms come with their essential state alone.
    pub sync_mib: usize,
    /// A user's join that no witness vouches for is given up once its room has more events than this.
    pub fetched_events: u64,
    /// The state entries that one user may have a member fetch from residents each second.
    pub fetched_per_second: u32,
}

impl Default for ClientApiSettings {
    fn default() -> Self {
        Self {
            listen: None,
            registration_token: None,
            returned_names: Vec::new(),
            connections: 4096,
            sends_per_second: 20,
            logins_per_second: 5,
            sync_mib: 32,
            fetched_events: 500_000,
            fetched_per_second: 5000,
        }
    }
}

/// The `[limits]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Open connections, on each of the two addresses.
    pub connections: usize,
    /// Open connections from one IPv4 address or IPv6 /64. 0 means no limit.
    pub connections_per_address: usize,
    /// Requests from one such address that are handled at once. 0 means no limit.
    pub requests_per_address: usize,
    /// The addresses or networks of reverse proxies. They have no limits of their own, and only
    /// their `X-Forwarded-For` is believed.
    // With them, each caller behind a proxy has limits of its own. No gain was measured. There are
    // none by default, since a listed address escapes the limits and can blame any other. List
    // those of your reverse proxies, and no others. See journal/admission.md.
    pub proxies: Vec<String>,
    /// Rooms that the server holds.
    pub rooms: usize,
    /// A server with no more rooms than this keeps them all in memory. Any other unloads the idle ones.
    pub rooms_kept_loaded: usize,
    /// A room is idle when it has not been used for this long, and has nothing left to do.
    pub idle_room_ms: u64,
    /// Rooms that get a gossip mesh, with connections of its own. The others only compare and pull.
    pub gossip_rooms: usize,
    /// The members that this server feeds in each room. It refers others to other residents.
    pub members: usize,
    /// From this many residents on, a room's feeders share one lead's rounds. Below it, each asks the witnesses itself.
    pub shared_rounds_from: usize,
    /// The residents to which this server streams one lead's rounds. It refers others to those.
    pub round_streams: usize,
    /// The newest events that a member keeps of each room. It fetches older ones when asked.
    pub timeline_events: u64,
    /// Requests or events that may queue for one room, at each priority.
    pub room_queue: usize,
    /// Events that may wait to have their signatures checked, in all rooms together.
    pub intake_events: u32,
    /// The share of one core that the events of any one remote server may take, over a minute.
    /// One address gets twice as much. 0 means no limit.
    pub sender_cpu_percent: u32,
    /// The events that any one remote server may have us store each second, over a minute.
    /// One address gets twice as much. 0 means no limit.
    pub sender_kib_per_s: usize,
    /// Waiting events from any one server that is not in `replicas`.
    pub stranger_waiting_mib: usize,
    /// Waiting events from all such servers together.
    pub all_strangers_waiting_mib: usize,
    /// The ancestors that servers outside a room have brought, and that are yet to be tried.
    pub stranger_history_mib: usize,
    /// Key documents of servers that have no event here.
    pub stranger_keys_mib: usize,
    /// Events from the operator and `replicas` that wait for a key or for their create event.
    pub parked_mib: usize,
    /// The memory for checking one history from another server. All checks together get twice that.
    pub history_check_mib: usize,
    /// A parent is ancient if its state lacks this many entries. Events on those take turns.
    pub ancient_entries: u64,
    /// Retired. Settings that were copied from an earlier example have it, and get a warning.
    pub ancient_merge_s: u64,
    /// How long an acknowledgement may wait for its copies.
    pub copy_timeout_ms: u64,
    /// How long a replica may be silent before the others take it out. It must be the same on all.
    pub replica_silence_ms: u64,
}

/// The `[log]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogSettings {
    /// A level, or a list such as `warn,roomstate_server=debug`.
    pub level: String,
    /// One JSON object a line, in place of text.
    // A log collector can then read the fields without parsing text. No gain was measured. It is
    // off because people read text more easily. Turn it on if a program reads the log. No journal
    // entry weighs it.
    pub json: bool,
}

impl Settings {
    /// Reads the settings. `overrides` (such as `limits.rooms` and `10`) win over the environment
    /// (`ROOMSTATE_LIMITS__ROOMS=10`), which wins over the file.
    pub fn load(
        file: Option<&Path>,
        environment: impl IntoIterator<Item = (String, String)>,
        overrides: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Self> {
        let from_file = match file {
            None => Self::default(),
            Some(path) => fs::read_to_string(path)
                .map_err(anyhow::Error::from)
                .and_then(|text| Self::from_toml(&text))
                .with_context(|| format!("cannot use {}", path.display()))?,
        };
        let mut tree = serde_json::to_value(from_file)?;
        for (variable, text) in environment {
            let Some(key) = variable.strip_prefix(ENVIRONMENT_PREFIX) else { continue };
            let key = key.to_lowercase().replace("__", ".");
            require_not_mistaken(&mut tree, &key)
                .and_then(|()| apply(&mut tree, &key, &text))
                .with_context(|| format!("cannot use {variable}"))?;
        }
        for (key, text) in overrides {
            ensure!(entry(&mut tree, &key).is_some(), "there is no setting called {key}");
            apply(&mut tree, &key, &text).with_context(|| format!("cannot use {key}={text}"))?;
        }
        Ok(serde_json::from_value(tree)?)
    }

    /// The error is one line. TOML's own draws the place, and its line breaks would be escaped.
    fn from_toml(text: &str) -> Result<Self> {
        toml::from_str(text).map_err(|error| {
            let before = error.span().and_then(|span| text.get(..span.start));
            let place = before.map(|it| format!("line {}: ", it.matches('\n').count() + 1));
            anyhow::anyhow!(
                "{}{}",
                place.unwrap_or_default(),
                error.message().trim_end().replace('\n', ", ")
            )
        })
    }

    /// Refuses settings that a server must not start with.
    pub fn check(&self) -> Result<()> {
        ensure!(!self.name.is_empty(), "the server needs a name, such as --name example.org:8448");
        for name in [&self.name]
            .into_iter()
            .chain(&self.replicas)
            .chain(&self.federation.notaries)
            .chain(&self.witnesses.servers)
            .chain(&self.assume.from)
        {
            ensure!(HostPort::parse(name).is_some(), "{name:?} is not a server name (HOST:PORT)");
        }
        for room in &self.auto_join {
            let forms = "#alias:server, !id:server or !id?via=server";
            ensure!(RoomName::parse(room).is_some(), "{room:?} in auto_join is none of {forms}");
        }
        ensure!(self.api_token.as_deref() != Some(""), "api_token is empty");
        ensure!(
            self.client.registration_token.as_deref() != Some(""),
            "client.registration_token is empty"
        );
        let has_token = |it: &String| it.split_once(':').is_some_and(|it| !it.1.is_empty());
        ensure!(
            self.client.returned_names.iter().all(has_token),
            "each of client.returned_names is NAME:TOKEN"
        );
        ensure!(
            self.api_token.as_deref().is_none_or(fits_in_a_header),
            "api_token cannot be sent in a header: use printable ASCII, without a space at either end"
        );
        ensure!(
            self.api_listen.ip().is_loopback() || self.api_token.is_some(),
            "the local API would listen on {}, which is not loopback: set api_token \
             ({ENVIRONMENT_PREFIX}API_TOKEN)",
            self.api_listen
        );
        ensure!(
            self.federation.tls_certificate.is_some() == self.federation.tls_key.is_some(),
            "tls_certificate and tls_key go together"
        );
        let replicas = self.replica_names().len();
        ensure!(
            replicas == 0 || self.copies <= replicas,
            "copies is {}, but it counts only the other replicas, and there are {replicas}",
            self.copies
        );
        self.witnesses.policy()?;
        roomstate_federation::Proxies::parse(&self.limits.proxies)
            .context("cannot use limits.proxies")?;
        self.check_numbers()
    }

    /// Every number in the settings by its name, so that none can be left without a range.
    fn numbers(&self) -> Result<Vec<(String, Option<u64>)>> {
        let (mut unvisited, mut numbers) =
            (vec![(String::new(), serde_json::to_value(self)?)], vec![]);
        while let Some((name, value)) = unvisited.pop() {
            match value {
                Value::Number(number) => numbers.push((name[1..].into(), number.as_u64())),
                Value::Object(table) => unvisited
                    .extend(table.into_iter().map(|(key, it)| (format!("{name}.{key}"), it))),
                _ => {}
            }
        }
        Ok(numbers)
    }

    fn check_numbers(&self) -> Result<()> {
        for (name, number) in self.numbers()? {
            let (least, most) = range_of(&name).into_inner();
            let is_within = number.is_some_and(|it| (least..=most).contains(&it));
            ensure!(is_within, "{name} must be at least {least}, and at most {most}");
        }
        Ok(())
    }

    /// Whether the operator has listed this server among the `replicas`.
    pub fn is_replica(&self, name: &str) -> bool {
        name != self.name && self.replicas.iter().any(|replica| replica == name)
    }

    /// The `replicas`, each once. Servers may share one list, so our own name is left out.
    pub fn replica_names(&self) -> Vec<ServerName> {
        let others = BTreeSet::from_iter(self.replicas.iter().filter(|name| **name != self.name));
        others.into_iter().cloned().collect()
    }

    /// Where the data folder's age is noted, if there is a place outside it.
    pub fn place_for_age_notes(&self) -> Option<PathBuf> {
        let beside_key = || Some(absolute(self.signing_key.as_ref()?).ok()?.parent()?.into());
        let place = absolute(self.age_notes.clone().or_else(beside_key)?).ok()?;
        (!place.starts_with(absolute(&self.data).ok()?)).then_some(place)
    }

    /// `threads`, with 0 worked out.
    pub fn thread_count(&self) -> usize {
        // Asking the system reads several files, and this is called for every batch of events.
        static CORES: std::sync::LazyLock<usize> =
            std::sync::LazyLock::new(|| std::thread::available_parallelism().map_or(1, Into::into));
        match self.threads {
            0 => (*CORES).min(4),
            threads => threads,
        }
    }
}

/// Clients disagree about the encoding of anything else, and spaces around a header's value are dropped.
fn fits_in_a_header(text: &str) -> bool {
    text.bytes().all(|it| it == b' ' || it.is_ascii_graphic()) && text.trim() == text
}

impl WitnessSettings {
    /// The policy, if there are witnesses.
    pub fn policy(&self) -> Result<Option<Policy>> {
        let threshold = match self.threshold {
            0 if self.servers.is_empty() => return Ok(None),
            0 => self.servers.len() / 2 + 1,
            threshold => threshold,
        };
        Policy::new(self.servers.clone(), threshold).map(Some).map_err(anyhow::Error::msg)
    }
}

/// Below its range a number keeps the server from working, and above it something overflows.
fn range_of(name: &str) -> RangeInclusive<u64> {
    let most = match name {
        "threads" => 1024,
        "limits.connections" | "client.connections" => 1 << 24,
        _ if name.ends_with("_mib") => (usize::MAX as u64 >> 22).min(1 << 24),
        _ => u32::MAX.into(),
    };
    u64::from(!MAY_BE_ZERO.contains(&name))..=most
}

/// Other tools may share the prefix, so a variable that names no setting is passed over. But one that
/// was plainly meant for us is refused, or the server would run without what its operator relies on.
fn require_not_mistaken(tree: &mut Value, key: &str) -> Result<()> {
    ensure!(
        !["peers", "peer", "replica"].contains(&key),
        "the replicas are named by {ENVIRONMENT_PREFIX}REPLICAS"
    );
    let section = key.split(['.', '_']).next().unwrap_or_default();
    let is_meant = key.contains('.') || entry(tree, &key.replacen('_', ".", 1)).is_some();
    ensure!(
        entry(tree, key).is_some() || !(is_meant && tree[section].is_object()),
        "there is no setting called {key}. Two underscores stand between a section and its setting"
    );
    Ok(())
}

/// Changes one setting, if there is such a one, and checks at once, so that an error can name it.
fn apply(tree: &mut Value, dotted_key: &str, text: &str) -> Result<()> {
    if let Some(entry) = entry(tree, dotted_key) {
        set(entry, text)?;
        Settings::deserialize(&*tree)?;
    }
    Ok(())
}

fn entry<'tree>(tree: &'tree mut Value, dotted_key: &str) -> Option<&'tree mut Value> {
    let found = dotted_key.split('.').try_fold(tree, |table, key| table.get_mut(key))?;
    (!found.is_object()).then_some(found)
}

/// The entry's present type says how to read the text, so that a token of digits stays a string.
fn set(entry: &mut Value, text: &str) -> Result<()> {
    *entry = match entry {
        Value::Bool(_) => text.parse::<bool>()?.into(),
        Value::Number(_) => text.parse::<u64>()?.into(),
        Value::Array(_) if text.starts_with('[') => serde_json::from_str(text)?,
        Value::Array(_) => text.split(',').map(str::trim).filter(|it| !it.is_empty()).collect(),
        Value::Null | Value::String(_) => text.into(),
        Value::Object(_) => bail!("that is a table"),
    };
    Ok(())
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            name: "".into(),
            listen: ([0, 0, 0, 0], 8448).into(),
            api_listen: ([127, 0, 0, 1], 8228).into(),
            api_token: None,
            inspector_verifier: None,
            data: "data".into(),
            signing_key: None,
            age_notes: None,
            keys: None,
            replicas: Vec::new(),
            auto_join: Vec::new(),
            copies: 1,
            threads: 0,
            federation: FederationSettings::default(),
            witnesses: WitnessSettings::default(),
            assume: AssumeSettings::default(),
            client: ClientApiSettings::default(),
            limits: Limits::default(),
            log: LogSettings::default(),
        }
    }
}

impl Default for FederationSettings {
    fn default() -> Self {
        Self {
            tls_certificate: None,
            tls_key: None,
            ca_file: None,
            accept_self_signed: false,
            allow_private_addresses: false,
            proxy: None,
            quic: true,
            notaries: Vec::new(),
            believe_room_notaries: true,
            ignore_notaries_in: Vec::new(),
            borrow_keys: true,
            plain_joins: true,
        }
    }
}

impl Limits {
    pub(crate) fn sender_rates(&self) -> Rates {
        let bytes_per_second = self.sender_kib_per_s.saturating_mul(1024);
        Rates { cpu_percent: self.sender_cpu_percent, bytes_per_second }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 2048,
            connections_per_address: 128,
            requests_per_address: 256,
            proxies: Vec::new(),
            rooms: 10_000,
            rooms_kept_loaded: 64,
            idle_room_ms: 10_000,
            gossip_rooms: 128,
            members: 100,
            shared_rounds_from: 32,
            round_streams: 32,
            timeline_events: 50_000,
            room_queue: 4096,
            intake_events: 8192,
            sender_cpu_percent: 20,
            sender_kib_per_s: 512,
            stranger_waiting_mib: 4,
            all_strangers_waiting_mib: 64,
            stranger_history_mib: 2048,
            stranger_keys_mib: 32,
            parked_mib: 256,
            history_check_mib: 1024,
            ancient_entries: 32_768,
            ancient_merge_s: 0,
            copy_timeout_ms: 5000,
            replica_silence_ms: 30_000,
        }
    }
}

impl Default for LogSettings {
    fn default() -> Self {
        Self { level: "info".into(), json: false }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../dist/roomstate.toml");

    fn pairs(pairs: &[(&str, &str)]) -> Vec<(String, String)> {
        pairs.iter().map(|&(key, value)| (key.into(), value.into())).collect()
    }

    #[test]
    fn the_example_shows_the_defaults_and_mentions_every_setting() {
        let example: Settings = toml::from_str(EXAMPLE).unwrap();
        assert_eq!(example, Settings { name: "example.org".into(), ..Settings::default() });
        let mut tables = vec![serde_json::to_value(example).unwrap()];
        while let Some(Value::Object(table)) = tables.pop() {
            for (key, value) in table {
                match value {
                    Value::Object(_) => tables.push(value),
                    _ => assert!(EXAMPLE.contains(&format!("{key} = ")), "{key} is not explained"),
                }
            }
        }
    }

    #[test]
    fn a_mistake_in_the_file_is_told_in_one_line_with_its_place() {
        for text in ["copies = 1\n[log", "copies = 1\ntypo = 2", "copies = 1\nthreads = 'many'"] {
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::write(&file, text).unwrap();
            let error = format!("{:#}", Settings::load(Some(file.path()), [], []).unwrap_err());
            assert!(error.contains(": line 2: ") && !error.contains('\n'), "{error}");
        }
    }

    #[test]
    fn overrides_beat_the_environment_which_beats_the_file() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "name = 'file'\ncopies = 2\nthreads = 2").unwrap();
        let environment = pairs(&[
            ("ROOMSTATE_COPIES", "3"),
            ("ROOMSTATE_THREADS", "3"),
            ("ROOMSTATE_API_TOKEN", "123"),
            ("ROOMSTATE_REPLICAS", "a:1, b:2"),
            ("ROOMSTATE_LOG__JSON", "true"),
            ("ROOMSTATE_UNRELATED", "x"),
        ]);
        let it =
            Settings::load(Some(file.path()), environment, pairs(&[("threads", "4")])).unwrap();
        assert_eq!((&*it.name, it.copies, it.threads, it.log.json), ("file", 3, 4, true));
        assert_eq!(it.api_token.as_deref(), Some("123"));
        assert_eq!(it.replicas, ["a:1", "b:2"]);
        assert!(Settings::load(None, [], pairs(&[("limits.typo", "1")])).is_err());
    }

    #[test]
    fn a_retired_or_mistyped_variable_is_refused_and_that_of_another_tool_is_not() {
        for (name, is_refused) in [
            ("PEERS", true),
            ("REPLICA", true),
            ("LIMITS__REBUILD_WAIT_S", true),
            ("WITNESSES_THRESHOLD", true),
            ("WITNESSES__THRESHOLD", false),
            ("LOG_FOLDER", false),
            ("BIN", false),
        ] {
            let environment = [(format!("{ENVIRONMENT_PREFIX}{name}"), "1".into())];
            assert_eq!(Settings::load(None, environment, []).is_err(), is_refused, "{name}");
        }
    }

    #[test]
    fn every_number_has_a_range() {
        let check = |name: &str, number: u64| {
            let overrides = pairs(&[("name", "a.example"), (name, &number.to_string())]);
            Settings::load(None, [], overrides).and_then(|it| it.check())
        };
        let numbers = Settings::default().numbers().unwrap();
        for (name, default) in &numbers {
            assert!(
                check(name, default.unwrap()).is_ok() && check(name, 1 << 44).is_err(),
                "{name}"
            );
        }
        assert!(MAY_BE_ZERO.iter().all(|name| numbers.iter().any(|it| it.0 == *name)));
        assert!(check("limits.history_check_mib", 0).is_err());
        assert!(check("limits.stranger_history_mib", 0).is_err());
    }

    #[test]
    fn a_number_with_which_no_server_works_is_refused() {
        let check = |name: &str, number: u64| {
            let overrides =
                [("name".into(), "a.example".into()), (name.into(), number.to_string())];
            Settings::load(None, [], overrides).unwrap().check().map_err(|it| it.to_string())
        };
        let limits = "connections stranger_keys_mib room_queue timeline_events ancient_entries";
        for name in limits.split(' ').map(|name| format!("limits.{name}")) {
            assert_eq!(check(&name, 1000), Ok(()));
            for number in [0, 1 << 44, i64::MAX as u64] {
                assert!(check(&name, number).is_err_and(|it| it.starts_with(&name)), "{name}");
            }
        }
        assert!(check("threads", 0).is_ok() && check("threads", i64::MAX as u64).is_err());
    }
}
