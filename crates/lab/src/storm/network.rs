//! A wide-area network on one machine: each server connects through a proxy of its own.
//!
//! A proxy needs two file descriptors for each connection, so they are divided among processes.

use std::os::fd::OwnedFd;
use std::process::{Child, Command};
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::sync::Mutex;

use super::cast::Cast;
use super::clock::Clock;
use super::proxies::{Request, Traffic};

/// The processes do not share their uplinks, so they are as few as 20,000 descriptors each allow.
const SERVERS_PER_PROCESS: usize = 200;
/// In a wide storm, hundreds of servers arrive at once and connect to dozens each.
const SERVERS_PER_PROCESS_IF_WIDE: usize = 48;

/// Dropping it ends the processes.
pub struct Network(Vec<ProxyProcess>);

struct ProxyProcess {
    child: Child,
    /// Its standard input and output.
    stream: Arc<Mutex<BufReader<UnixStream>>>,
}

impl Network {
    /// Opens these servers' proxies. If the schedule has a partition, it is in force.
    pub async fn start(cast: &Cast, local: &[usize]) -> Result<Self> {
        let count = local.len().div_ceil(match cast.schedule.wide {
            Some(_) => SERVERS_PER_PROCESS_IF_WIDE,
            None => SERVERS_PER_PROCESS,
        });
        // Residents come first and have the most connections, so each process gets some of them.
        let share = |first| local[first..].iter().step_by(count).copied().collect();
        try_join_all((0..count).map(|it: usize| ProxyProcess::start(cast, share(it))))
            .await
            .map(Self)
    }

    /// From now on the partition and the cuts follow the schedule.
    pub async fn begin(&self, clock: Clock) -> Result<()> {
        self.ask_all::<()>(Request::Begin(clock.system_start())).await.map(drop)
    }

    pub async fn traffic(&self, server: usize) -> Result<Traffic> {
        let parts = self.ask_all::<Traffic>(Request::Count(server)).await?;
        Ok(Traffic {
            sent: parts.iter().map(|it| it.sent).sum(),
            received: parts.iter().map(|it| it.received).sum(),
        })
    }

    async fn ask_all<T: DeserializeOwned>(&self, request: Request) -> Result<Vec<T>> {
        try_join_all(self.0.iter().map(|process| process.ask(&request))).await
    }
}

impl ProxyProcess {
    async fn start(cast: &Cast, servers: Vec<usize>) -> Result<Self> {
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        let stream = Arc::new(Mutex::new(BufReader::new(UnixStream::from_std(ours)?)));
        let theirs = OwnedFd::from(theirs);
        let child = Command::new(std::env::current_exe()?)
            .args(["storm", "--serve-proxies"])
            .stdin(theirs.try_clone()?)
            .stdout(theirs)
            .spawn()?;
        let process = Self { child, stream };
        process.ask(&(cast, servers)).await.map(|()| process)
    }

    async fn ask<T: DeserializeOwned>(&self, request: &impl Serialize) -> Result<T> {
        let (request, stream) = (serde_json::to_string(request)? + "\n", self.stream.clone());
        // In a task of its own, so that a caller that gives up leaves no answer for the next.
        let exchange = tokio::spawn(async move {
            let (mut stream, mut answer) = (stream.lock().await, String::new());
            stream.write_all(request.as_bytes()).await?;
            stream.read_line(&mut answer).await.map(|_| answer)
        });
        let answer = exchange.await?.unwrap_or_default();
        serde_json::from_str(&answer).ok().context("a process with proxies has ended")
    }
}

impl Drop for ProxyProcess {
    fn drop(&mut self) {
        // Both fail only if it is gone already.
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}
