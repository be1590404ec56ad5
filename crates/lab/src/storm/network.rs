//! A wide-area network on one machine: each server connects through a proxy of its own.
//!
//! It models the round trip, TCP's handshake, the speed of each machine's uplink and the
//! partition. It does not model loss or TCP's slow start.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use super::cast::Cast;

/// 200 Mbit/s.
const NANOSECONDS_PER_BYTE: u64 = 40;
const SEGMENT_BYTES: usize = 16 << 10;
/// A connection's window, which is as large as Linux lets it grow.
const SEGMENTS_IN_FLIGHT: usize = 256;
/// Linux repeats an unanswered SYN after this long, and then after twice as long each time.
const FIRST_RETRANSMISSION: Duration = Duration::from_secs(1);

pub struct Network {
    cast: Cast,
    by_name: HashMap<String, usize>,
    healed: AtomicBool,
    /// By machine, when its uplink will have sent all that it has been given.
    uplinks: Vec<Mutex<Instant>>,
    sent_bytes: Vec<AtomicU64>,
}

impl Network {
    /// Opens these servers' proxies. If the schedule has a partition, it is in force.
    pub async fn start(cast: &Cast, local: &[usize]) -> Result<Arc<Self>> {
        let servers = 0..cast.schedule.servers.len();
        let network = Arc::new(Self {
            cast: cast.clone(),
            by_name: servers.clone().map(|server| (cast.name(server), server)).collect(),
            healed: AtomicBool::new(false),
            uplinks: (0..cast.schedule.machines).map(|_| Mutex::new(Instant::now())).collect(),
            sent_bytes: servers.map(|_| AtomicU64::new(0)).collect(),
        });
        for &server in local {
            let address = cast.proxy_address(server);
            let listener = TcpListener::bind(&address).await;
            let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
            tokio::spawn(network.clone().accept(server, listener));
        }
        Ok(network)
    }

    pub fn heal(&self) {
        self.healed.store(true, Ordering::Relaxed);
    }

    pub fn sent_bytes(&self, server: usize) -> u64 {
        self.sent_bytes[server].load(Ordering::Relaxed)
    }

    async fn accept(self: Arc<Self>, server: usize, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => drop(tokio::spawn(self.clone().tunnel(server, stream))),
                Err(error) => {
                    eprintln!("the simulated network drops a connection: {error}");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    async fn tunnel(self: Arc<Self>, from: usize, mut near: TcpStream) -> io::Result<()> {
        let target = read_connect(&mut near).await?;
        let to = *self.by_name.get(&target).ok_or(io::ErrorKind::HostUnreachable)?;
        let (schedule, mut pause) = (&self.cast.schedule, FIRST_RETRANSMISSION);
        while schedule.side(from) != schedule.side(to) && !self.healed.load(Ordering::Relaxed) {
            tokio::select! {
                () = sleep(pause) => pause *= 2,
                _ = near.read_u8() => return Ok(()),
            }
        }
        let round_trip = Duration::from_millis(schedule.round_trip_ms(from, to));
        sleep(round_trip).await;
        let far = TcpStream::connect(target).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        near.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
        let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
        tokio::try_join!(
            self.carry(from, round_trip / 2, near_in, far_out),
            self.carry(to, round_trip / 2, far_in, near_out)
        )?;
        Ok(())
    }

    /// One direction of a connection.
    async fn carry(
        &self,
        sender: usize,
        delay: Duration,
        mut input: OwnedReadHalf,
        mut output: OwnedWriteHalf,
    ) -> io::Result<()> {
        let (wire, mut in_flight) = mpsc::channel(SEGMENTS_IN_FLIGHT);
        let send = async move {
            let mut buffer = vec![0; SEGMENT_BYTES];
            while let Ok(length @ 1..) = input.read(&mut buffer).await {
                let left = self.transmit(sender, length as u64, !delay.is_zero());
                if wire.send((left + delay, buffer[..length].to_vec())).await.is_err() {
                    break;
                }
                // Waiting for the uplink here gives its connections equal turns.
                if left > Instant::now() + Duration::from_millis(2) {
                    sleep_until(left - Duration::from_millis(1)).await;
                }
            }
            Ok(())
        };
        let receive = async {
            while let Some((due, bytes)) = in_flight.recv().await {
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                output.write_all(&bytes).await?;
            }
            output.shutdown().await
        };
        tokio::try_join!(send, receive).map(drop)
    }

    /// When these bytes will have left the sender's machine.
    fn transmit(&self, sender: usize, bytes: u64, over_uplink: bool) -> Instant {
        self.sent_bytes[sender].fetch_add(bytes, Ordering::Relaxed);
        if !over_uplink {
            return Instant::now();
        }
        let mut free = self.uplinks[self.cast.schedule.servers[sender].machine].lock();
        *free = Instant::now().max(*free) + Duration::from_nanos(bytes * NANOSECONDS_PER_BYTE);
        *free
    }
}

/// The target of an HTTP `CONNECT`. The client sends nothing more until it is answered.
async fn read_connect(stream: &mut TcpStream) -> io::Result<String> {
    let mut request = Vec::with_capacity(256);
    while !request.ends_with(b"\r\n\r\n") {
        if stream.read_buf(&mut request).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let request = String::from_utf8_lossy(&request);
    Ok(request.split(' ').nth(1).ok_or(io::ErrorKind::InvalidData)?.to_owned())
}
