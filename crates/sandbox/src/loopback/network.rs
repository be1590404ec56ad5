//! Delays and partitions from outside the servers, without root.
//!
//! Each server is given a proxy of its own here as `federation.proxy`, so all that it opens passes
//! through. There is no limit on bandwidth.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use super::proxy::{Fate, Hop, Links, serve_proxy};

/// The network between some servers, which are named by their addresses.
pub struct Network {
    runtime: Runtime,
    shared: Arc<Shared>,
}

/// What one server has on the wire.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// Connections that are open now, in either direction.
    pub connections: usize,
    /// Bytes that it has been sent so far.
    pub received_bytes: u64,
}

type Impairment = Box<dyn Fn(Hop) -> Fate + Send + Sync>;
type RoundTrip = Box<dyn Fn(&str, &str) -> Duration + Send + Sync>;

struct Shared {
    round_trip: RoundTrip,
    impairment: OnceLock<Impairment>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The servers on one side of the partition. All others are on the other.
    apart: HashSet<String>,
    traffic: HashMap<String, Traffic>,
}

impl Network {
    /// A network in which `round_trip` gives the delay between two servers.
    pub fn new(
        round_trip: impl Fn(&str, &str) -> Duration + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let shared = Arc::new(Shared {
            round_trip: Box::new(round_trip),
            impairment: OnceLock::new(),
            state: Mutex::default(),
        });
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        Ok(Self { runtime, shared })
    }

    /// Opens a proxy for a server, and returns the `key=value` setting that makes it use that.
    pub fn connect(&self, server: &str) -> io::Result<String> {
        Ok(format!("federation.proxy={}", self.open_proxy(server)?))
    }

    /// Opens a proxy for a server, and returns its URL.
    pub fn open_proxy(&self, server: &str) -> io::Result<String> {
        let listener = self.runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
        let url = format!("http://{}", listener.local_addr()?);
        self.runtime.spawn(serve_proxy(listener, server.into(), self.shared.clone()));
        Ok(url)
    }

    /// Cuts these servers off from the others. None at all heals the network. A connection that
    /// was used across the cut stays open and silent for good, as when a firewall has forgotten it.
    pub fn split<'a>(&self, side: impl IntoIterator<Item = &'a str>) {
        self.shared.state().apart = side.into_iter().map(Into::into).collect();
    }

    /// Lets `fate` decide on every read from now on. Only the first call counts.
    pub fn impair(&self, fate: impl Fn(Hop) -> Fate + Send + Sync + 'static) {
        self.shared.impairment.get_or_init(|| Box::new(fate));
    }

    /// What a server has on the wire.
    pub fn traffic(&self, server: &str) -> Traffic {
        self.shared.state().traffic.get(server).copied().unwrap_or_default()
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }
}

impl Links for Shared {
    const SEGMENT_BYTES: usize = 64 << 10;

    fn round_trip(&self, from: &str, to: &str) -> Option<Duration> {
        to.parse::<SocketAddr>().ok()?.ip().is_loopback().then(|| (self.round_trip)(from, to))
    }

    fn count_connection(&self, Hop { from, to, .. }: Hop, change: isize) {
        let mut state = self.state();
        for end in [from, to] {
            let traffic = state.traffic.entry(end.into()).or_default();
            traffic.connections = traffic.connections.saturating_add_signed(change);
        }
    }

    fn fate(&self, hop: Hop, bytes: usize) -> Fate {
        let fate = self.impairment.get().map_or(Fate::Pass, |fate| fate(hop));
        let mut state = self.state();
        if state.apart.contains(hop.from) != state.apart.contains(hop.to) {
            return Fate::Drop;
        }
        if let (Fate::Pass | Fate::Delay(_), Some(traffic)) = (fate, state.traffic.get_mut(hop.to))
        {
            traffic.received_bytes += bytes as u64;
        }
        fate
    }
}
