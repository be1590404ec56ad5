//! Delays and partitions from outside the servers, without root.
//!
//! Each server is given a proxy of its own here as `federation.proxy`, so all that it opens passes
//! through. Loss, bandwidth and TCP's slow start are not imitated.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

const READ_BYTES: usize = 64 << 10;
/// Reads that may be on their way in one direction of one connection.
const IN_FLIGHT: usize = 256;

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

/// Some bytes on their way between two servers.
#[derive(Clone, Copy, Debug)]
pub struct Hop<'a> {
    /// The one that opened the connection.
    pub caller: &'a str,
    /// The one that sent them.
    pub from: &'a str,
    /// The one that they are for.
    pub to: &'a str,
}

/// What becomes of bytes on their way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// They arrive.
    Pass,
    /// They take this much longer.
    Delay(Duration),
    /// They are lost, and so is all that follows them on that connection.
    Drop,
    /// The connection is closed.
    Reset,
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
        let (shared, from) = (self.shared.clone(), server.to_owned());
        self.runtime.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(shared.clone().put_through(caller, from.clone()));
            }
        });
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

    async fn put_through(self: Arc<Self>, mut caller: TcpStream, from: String) -> io::Result<()> {
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") && head.len() < READ_BYTES {
            head.push(caller.read_u8().await?);
        }
        let to = String::from_utf8_lossy(&head).split(' ').nth(1).unwrap_or_default().to_owned();
        if !to.parse().is_ok_and(|to: std::net::SocketAddr| to.ip().is_loopback()) {
            return Ok(());
        }
        // TCP's handshake.
        sleep((self.round_trip)(&from, &to)).await;
        let mut called = TcpStream::connect(&to).await?;
        caller.set_nodelay(true).and(called.set_nodelay(true))?;
        caller.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;

        let count = |change: isize| {
            for end in [&from, &to] {
                let mut state = self.state();
                let traffic = state.traffic.entry(end.clone()).or_default();
                traffic.connections = traffic.connections.saturating_add_signed(change);
            }
        };
        count(1);
        let ((caller_in, caller_out), (called_in, called_out)) = (caller.split(), called.split());
        let _ = tokio::try_join!(
            self.carry(caller_in, called_out, Hop { caller: &from, from: &from, to: &to }),
            self.carry(called_in, caller_out, Hop { caller: &from, from: &to, to: &from }),
        );
        count(-1);
        Ok(())
    }

    async fn carry(
        &self,
        mut input: ReadHalf<'_>,
        mut output: WriteHalf<'_>,
        hop: Hop<'_>,
    ) -> io::Result<()> {
        let Hop { from, to, .. } = hop;
        let delay = (self.round_trip)(from, to) / 2;
        let (line, mut arriving) = mpsc::channel(IN_FLIGHT);
        let reading = async move {
            let mut buffer = vec![0; READ_BYTES];
            while let Ok(length @ 1..) = input.read(&mut buffer).await {
                let _ = line.send((Instant::now() + delay, buffer[..length].to_vec())).await;
            }
            Ok(())
        };
        let writing = async move {
            let mut dead = false;
            while let Some((due, bytes)) = arriving.recv().await {
                sleep_until(due).await;
                match self.impairment.get().map_or(Fate::Pass, |fate| fate(hop)) {
                    Fate::Pass => {}
                    Fate::Delay(extra) => sleep_until(due + extra).await,
                    Fate::Drop => dead = true,
                    Fate::Reset => return Err(io::ErrorKind::ConnectionReset.into()),
                }
                dead = dead || !self.passes(from, to, bytes.len());
                if !dead {
                    output.write_all(&bytes).await?;
                }
            }
            if dead { Ok(()) } else { output.shutdown().await }
        };
        tokio::try_join!(reading, writing).map(drop)
    }

    fn passes(&self, from: &str, to: &str, bytes: usize) -> bool {
        let mut state = self.state();
        let passes = state.apart.contains(from) == state.apart.contains(to);
        if let Some(traffic) = state.traffic.get_mut(to).filter(|_| passes) {
            traffic.received_bytes += bytes as u64;
        }
        passes
    }
}
