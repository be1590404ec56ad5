//! QUIC for the requests of a join. Its handshake takes one round trip, where TCP and TLS take two.
//!
//! It uses the listener's port number and certificate. Each request is one HTTP/1.1 exchange on a
//! stream of its own, so the same router answers it. This is not HTTP/3.
//!
//! Only the listener can tell whether UDP gets through to it. So a caller begins over TCP at the same moment, and names its
//! [`Attempt`] in the first message of TLS. A listener that has that attempt leaves the message unanswered.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use lru::LruCache;
use parking_lot::Mutex;
use quinn::congestion::CubicConfig;
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{
    ClientConfig, Connection, ConnectionId, Endpoint, EndpointConfig, ServerConfig, TokioRuntime,
    TransportConfig, VarInt,
};

use crate::Identity;

const PROTOCOL: &[u8] = b"roomstate/1";
/// How long TCP holds back for QUIC that is known to get through. A busy listener is late, and would be sunk by two
/// handshakes for each caller.
pub(crate) const HEAD_START: Duration = Duration::from_millis(250);
/// A listener may send only three times what it has received, until the caller's address is proven. So many names of
/// no protocol make the caller's first message take two packets, which pays for a certificate chain of 6 KB.
const PADDING_NAMES: u8 = 5;
const PADDING_NAME_BYTES: usize = 250;
/// What the name of an [`Attempt`] begins with.
const ATTEMPT_PREFIX: &str = "roomstate/attempt/";
const MAX_REMEMBERED: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// A lost first packet is sent again after three times this, which is past the longest round trip.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// Packets are paced to spread the window over a round trip. So that an answer of some tens of
/// kilobytes leaves at once, the window has to be several times as large.
const INITIAL_WINDOW_BYTES: u64 = 256 << 10;
/// Nothing tells us that a remote server was killed, except that it stops acknowledging. So we ping
/// it while we wait for an answer, and only then: every packet costs a popular server its share of
/// a core.
const PING_AFTER: Duration = Duration::from_millis(1500);
const SILENCE_MS: u32 = 4000;
const MAX_PING_BYTES: usize = 64;
const MAX_STREAMS: u32 = 32;
const RECEIVE_WINDOW_BYTES: u32 = 2 << 20;
/// The usual buffer holds a hundred packets. A burst of newcomers overflows it whenever the core is
/// busy elsewhere, and each lost packet costs its join 300 ms.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// Accepts connections on a UDP port.
pub(crate) fn listen(address: SocketAddr, identity: &Identity) -> io::Result<Endpoint> {
    let mut tls = rustls::ServerConfig::clone(&identity.0);
    tls.alpn_protocols = vec![PROTOCOL.to_vec()];
    let tls = QuicServerConfig::try_from(tls).map_err(io::Error::other)?;
    let mut config = ServerConfig::with_crypto(Arc::new(tls));
    config.transport_config(Arc::new(transport(MAX_STREAMS))).max_incoming(1024);
    let socket = UdpSocket::bind(address)?;
    // The system may grant less.
    let _ = socket2::SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES);
    Endpoint::new(EndpointConfig::default(), Some(config), socket, Arc::new(TokioRuntime))
}

/// One attempt to connect, by the ID that its first packets carry in the clear.
#[derive(Clone, Copy)]
pub(crate) struct Attempt(ConnectionId);

impl Attempt {
    pub fn new() -> Self {
        Self(ConnectionId::new(&rand::random::<[u8; 16]>()))
    }

    /// A name for TLS's list of protocols. Other programs pass over it.
    pub fn name(self) -> Vec<u8> {
        format!("{ATTEMPT_PREFIX}{}", self.0).into()
    }
}

/// The names of the newest attempts that a listener has taken on.
pub(crate) struct Arrivals(Mutex<LruCache<Vec<u8>, ()>>);

impl Arrivals {
    pub fn new() -> Self {
        Self(Mutex::new(LruCache::new(MAX_REMEMBERED)))
    }

    pub fn note(&self, caller: &quinn::Incoming) {
        self.0.lock().put(Attempt(caller.orig_dst_cid()).name(), ());
    }

    /// Whether a handshake over TCP is that of a caller whose attempt over QUIC has arrived.
    pub fn has_rival_of(&self, hello: &rustls::server::ClientHello) -> bool {
        let name =
            hello.alpn().and_then(|mut it| it.find(|it| it.starts_with(ATTEMPT_PREFIX.as_bytes())));
        name.is_some_and(|it| self.0.lock().pop(it).is_some())
    }
}

/// Opens connections, from one socket for each address family.
pub(crate) struct Caller {
    config: ClientConfig,
    sockets: Mutex<[Option<Endpoint>; 2]>,
    /// The addresses at which the last attempt has worked.
    answering: Mutex<LruCache<SocketAddr, ()>>,
}

impl Caller {
    pub fn new(mut tls: rustls::ClientConfig) -> io::Result<Self> {
        tls.alpn_protocols = vec![PROTOCOL.to_vec()];
        tls.alpn_protocols.extend((0..PADDING_NAMES).map(|it| vec![b'0' + it; PADDING_NAME_BYTES]));
        let tls = QuicClientConfig::try_from(tls).map_err(io::Error::other)?;
        let mut config = ClientConfig::new(Arc::new(tls));
        config.transport_config(Arc::new(transport(0)));
        Ok(Self {
            config,
            sockets: Mutex::default(),
            answering: Mutex::new(LruCache::new(MAX_REMEMBERED)),
        })
    }

    /// Whether the last attempt at an address has worked.
    pub fn has_answered(&self, address: SocketAddr) -> bool {
        self.answering.lock().contains(&address)
    }

    /// Says that an attempt was given up.
    pub fn note_silence(&self, address: SocketAddr) {
        self.answering.lock().pop(&address);
    }

    pub async fn call(
        &self,
        address: SocketAddr,
        host: &str,
        attempt: Attempt,
    ) -> io::Result<Connection> {
        let mut config = self.config.clone();
        config.initial_dst_cid_provider(Arc::new(move || attempt.0));
        let connecting = self.socket_for(address)?.connect_with(config, address, host);
        let connection = connecting.map_err(io::Error::other)?.await?;
        self.answering.lock().put(address, ());
        Ok(connection)
    }

    fn socket_for(&self, address: SocketAddr) -> io::Result<Endpoint> {
        let socket = &mut self.sockets.lock()[usize::from(address.is_ipv6())];
        if let Some(socket) = socket {
            return Ok(socket.clone());
        }
        let any: SocketAddr = match address {
            SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
            SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
        };
        Ok(socket.insert(Endpoint::client(any)?).clone())
    }
}

/// Waits for an answer, and keeps its connection alive meanwhile.
pub(crate) async fn pinging<T>(connection: &Connection, answer: impl Future<Output = T>) -> T {
    let mut answer = std::pin::pin!(answer);
    loop {
        match tokio::time::timeout(PING_AFTER, &mut answer).await {
            Ok(answer) => return answer,
            // It is acknowledged, but never read. The next one pushes it out of the remote server's
            // buffer.
            Err(_) => drop(connection.send_datagram(vec![0].into())),
        }
    }
}

fn transport(inbound_streams: u32) -> TransportConfig {
    let (mut transport, mut congestion) = (TransportConfig::default(), CubicConfig::default());
    congestion.initial_window(INITIAL_WINDOW_BYTES);
    transport
        .congestion_controller_factory(Arc::new(congestion))
        .initial_rtt(INITIAL_ROUND_TRIP)
        .max_idle_timeout(Some(VarInt::from_u32(SILENCE_MS).into()))
        .max_concurrent_bidi_streams(inbound_streams.into())
        .max_concurrent_uni_streams(0u32.into())
        .receive_window(RECEIVE_WINDOW_BYTES.into())
        .datagram_receive_buffer_size(Some(MAX_PING_BYTES))
        .mtu_discovery_config(None);
    transport
}
