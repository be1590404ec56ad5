//! The proxy through which one server makes all of its connections, as its `federation.proxy`.
//!
//! It imitates the round trip and TCP's handshake. Whatever else happens on the way is up to the
//! [`Links`]. TCP's slow start and the loss of single packets are not imitated.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

/// Reads that may be on their way in one direction of one connection.
const IN_FLIGHT: usize = 256;
const MAX_REQUEST_BYTES: usize = 4 << 10;
/// Linux repeats an unanswered SYN after this long, and then after twice as long each time.
const FIRST_RETRANSMISSION: Duration = Duration::from_secs(1);
/// A connection reads on once its sender's uplink is this close to being free.
const UPLINK_SLACK: Duration = Duration::from_millis(1);
const AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

/// What lies between servers, which are named by their addresses.
pub trait Links: Send + Sync + 'static {
    /// How many bytes travel together at most.
    const SEGMENT_BYTES: usize;

    /// The delay between two servers, or `None` if there is no such server.
    fn round_trip(&self, from: &str, to: &str) -> Option<Duration>;

    /// Whether a new connection's first packet gets through just now.
    fn connects(&self, _from: &str, _to: &str) -> bool {
        true
    }

    /// A connection has opened, or closed.
    fn count_connection(&self, _hop: Hop, _change: isize) {}

    /// When these bytes will have left their sender's machine.
    fn departure(&self, _hop: Hop, _bytes: usize) -> Instant {
        Instant::now()
    }

    /// What becomes of these bytes, which are due now.
    fn fate(&self, _hop: Hop, _bytes: usize) -> Fate {
        Fate::Pass
    }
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

/// Carries the connections of `server`, for as long as it is polled.
pub async fn serve_proxy(listener: TcpListener, server: String, links: Arc<impl Links>) {
    loop {
        match listener.accept().await {
            Ok((caller, _)) => drop(tokio::spawn(tunnel(caller, server.clone(), links.clone()))),
            Err(error) => {
                eprintln!("the proxy of {server} drops a connection: {error}");
                sleep(AFTER_FAILED_ACCEPT).await;
            }
        }
    }
}

async fn tunnel(mut caller: TcpStream, from: String, links: Arc<impl Links>) -> io::Result<()> {
    let to = read_connect(&mut caller).await?;
    let round_trip = links.round_trip(&from, &to).ok_or(io::ErrorKind::HostUnreachable)?;
    let mut pause = FIRST_RETRANSMISSION;
    while !links.connects(&from, &to) {
        tokio::select! {
            () = sleep(pause) => pause *= 2,
            _ = caller.read_u8() => return Ok(()),
        }
    }
    // TCP's handshake.
    sleep(round_trip).await;
    let mut called = TcpStream::connect(&to).await?;
    caller.set_nodelay(true).and(called.set_nodelay(true))?;
    caller.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;

    let (out, back) =
        (Hop { caller: &from, from: &from, to: &to }, Hop { caller: &from, from: &to, to: &from });
    let ((caller_in, caller_out), (called_in, called_out)) = (caller.split(), called.split());
    links.count_connection(out, 1);
    let carried = tokio::try_join!(
        carry(caller_in, called_out, out, round_trip / 2, &*links),
        carry(called_in, caller_out, back, round_trip / 2, &*links),
    );
    links.count_connection(out, -1);
    carried.map(drop)
}

/// One direction of a connection.
async fn carry<L: Links>(
    mut input: ReadHalf<'_>,
    mut output: WriteHalf<'_>,
    hop: Hop<'_>,
    delay: Duration,
    links: &L,
) -> io::Result<()> {
    let (wire, mut in_flight) = mpsc::channel(IN_FLIGHT);
    let send = async move {
        let mut buffer = vec![0; L::SEGMENT_BYTES];
        while let Ok(length @ 1..) = input.read(&mut buffer).await {
            let departure = links.departure(hop, length);
            let _ = wire.send((departure + delay, buffer[..length].to_vec())).await;
            // Waiting for the uplink here gives its connections equal turns.
            if departure > Instant::now() + 2 * UPLINK_SLACK {
                sleep_until(departure - UPLINK_SLACK).await;
            }
        }
        Ok(())
    };
    let receive = async move {
        let mut is_dead = false;
        while let Some((due, bytes)) = in_flight.recv().await {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            match if is_dead { Fate::Drop } else { links.fate(hop, bytes.len()) } {
                Fate::Pass => {}
                Fate::Delay(extra) => sleep_until(due + extra).await,
                Fate::Drop => is_dead = true,
                Fate::Reset => return Err(io::ErrorKind::ConnectionReset.into()),
            }
            if !is_dead {
                output.write_all(&bytes).await?;
            }
        }
        if is_dead { Ok(()) } else { output.shutdown().await }
    };
    tokio::try_join!(send, receive).map(drop)
}

/// The target of an HTTP `CONNECT`. The client sends nothing more until it is answered.
async fn read_connect(stream: &mut TcpStream) -> io::Result<String> {
    let mut request = Vec::with_capacity(256);
    while !request.ends_with(b"\r\n\r\n") {
        if request.len() > MAX_REQUEST_BYTES || stream.read_buf(&mut request).await? == 0 {
            return Err(io::ErrorKind::InvalidData.into());
        }
    }
    let request = String::from_utf8_lossy(&request);
    Ok(request.split(' ').nth(1).ok_or(io::ErrorKind::InvalidData)?.to_owned())
}
