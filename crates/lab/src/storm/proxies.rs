//! A process with the proxies of some servers, which imitate a wide-area network.
//!
//! They model the round trip, TCP's handshake, the speed of each machine's uplink, the
//! partition and the cuts. They do not model loss or TCP's slow start.

use std::collections::HashMap;
use std::io::stdin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::time::Instant;

use super::cast::Cast;
use super::clock::Clock;
use crate::loopback::{Fate, Hop, Links, serve_proxy};

/// 200 Mbit/s.
const NANOSECONDS_PER_BYTE: u64 = 40;

/// A line of the process's input, after the first.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// From this time on, the partition and the cuts follow the schedule.
    Begin(SystemTime),
    /// It is answered with this server's [`Traffic`].
    Count(usize),
}

/// The bytes of one server.
#[derive(Default, Serialize, Deserialize)]
pub struct Traffic {
    pub sent: u64,
    pub received: u64,
}

struct Proxies {
    cast: Cast,
    by_name: HashMap<String, usize>,
    /// It is set when the storm begins.
    clock: OnceLock<Clock>,
    /// By machine, when its uplink will have sent all that these proxies have given it.
    uplinks: Vec<Mutex<Instant>>,
    sent_bytes: Vec<AtomicU64>,
    received_bytes: Vec<AtomicU64>,
}

/// Answers each line of standard input with a line, until that ends. The first has the cast, and
/// the servers whose proxies are to run here.
pub fn run() -> Result<()> {
    let (runtime, mut lines) = (tokio::runtime::Runtime::new()?, stdin().lines());
    let (cast, servers) = serde_json::from_str(&lines.next().context("there is no input")??)?;
    let proxies = runtime.block_on(Proxies::open(cast, servers))?;
    println!("null");
    for line in lines {
        match serde_json::from_str(&line?)? {
            Request::Begin(start) => {
                proxies.clock.get_or_init(|| Clock::starting_at(start));
                println!("null");
            }
            Request::Count(server) => println!("{}", json!(proxies.traffic(server))),
        }
    }
    Ok(())
}

impl Proxies {
    /// If the schedule has a partition, it is in force.
    async fn open(cast: Cast, local: Vec<usize>) -> Result<Arc<Self>> {
        let servers = 0..cast.schedule.servers.len();
        let proxies = Arc::new(Self {
            by_name: servers.clone().map(|server| (cast.name(server), server)).collect(),
            clock: OnceLock::new(),
            uplinks: (0..cast.schedule.machines).map(|_| Mutex::new(Instant::now())).collect(),
            sent_bytes: servers.clone().map(|_| AtomicU64::new(0)).collect(),
            received_bytes: servers.map(|_| AtomicU64::new(0)).collect(),
            cast,
        });
        for server in local {
            let address = proxies.cast.proxy_address(server);
            let listener = TcpListener::bind(&address).await;
            let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
            tokio::spawn(serve_proxy(listener, proxies.cast.name(server), proxies.clone()));
        }
        Ok(proxies)
    }

    fn now_ms(&self) -> u64 {
        self.clock.get().map_or(0, |clock| clock.now_ms() as u64)
    }

    fn traffic(&self, server: usize) -> Traffic {
        Traffic {
            sent: self.sent_bytes[server].load(Ordering::Relaxed),
            received: self.received_bytes[server].load(Ordering::Relaxed),
        }
    }
}

impl Links for Proxies {
    /// A connection's window is then as large as Linux lets it grow.
    const SEGMENT_BYTES: usize = 16 << 10;

    fn round_trip(&self, from: &str, to: &str) -> Option<Duration> {
        let (from, to) = (self.by_name.get(from)?, self.by_name.get(to)?);
        Some(Duration::from_millis(self.cast.schedule.round_trip_ms(*from, *to)))
    }

    fn connects(&self, from: &str, to: &str) -> bool {
        self.cast.schedule.connects(self.by_name[from], self.by_name[to], self.now_ms())
    }

    /// TCP sends again what a cut has lost, so it arrives once the cut is over.
    fn fate(&self, hop: Hop, _bytes: usize) -> Fate {
        let now_ms = self.now_ms();
        match self.cast.schedule.cut(self.by_name[hop.from], self.by_name[hop.to], now_ms) {
            Some(cut) => Fate::Delay(Duration::from_millis(cut.span_ms().end - now_ms)),
            None => Fate::Pass,
        }
    }

    fn departure(&self, hop: Hop, bytes: usize) -> Instant {
        let (schedule, bytes) = (&self.cast.schedule, bytes as u64);
        let (sender, receiver) = (self.by_name[hop.from], self.by_name[hop.to]);
        self.sent_bytes[sender].fetch_add(bytes, Ordering::Relaxed);
        self.received_bytes[receiver].fetch_add(bytes, Ordering::Relaxed);
        // Servers without a delay between them share a machine, and need no uplink.
        if schedule.round_trip_ms(sender, receiver) == 0 {
            return Instant::now();
        }
        let mut free = self.uplinks[schedule.servers[sender].machine].lock();
        *free = Instant::now().max(*free) + Duration::from_nanos(bytes * NANOSECONDS_PER_BYTE);
        *free
    }
}
