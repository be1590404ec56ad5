//! QUIC for the requests of a join. Its handshake takes one round trip, where TCP and TLS take two.
//!
//! It uses the listener's port number and certificate. Each request is one HTTP/1.1 exchange on a
//! stream of its own, so the same router answers it. This is not HTTP/3.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quinn::congestion::CubicConfig;
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{
    ClientConfig, Connection, Endpoint, EndpointConfig, ServerConfig, TokioRuntime,
    TransportConfig, VarInt,
};

use crate::Identity;

const PROTOCOL: &[u8] = b"roomstate/1";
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

/// Opens connections, from one socket for each address family.
pub(crate) struct Caller {
    config: ClientConfig,
    sockets: Mutex<[Option<Endpoint>; 2]>,
}

impl Caller {
    pub fn new(mut tls: rustls::ClientConfig) -> io::Result<Self> {
        tls.alpn_protocols = vec![PROTOCOL.to_vec()];
        let tls = QuicClientConfig::try_from(tls).map_err(io::Error::other)?;
        let mut config = ClientConfig::new(Arc::new(tls));
        config.transport_config(Arc::new(transport(0)));
        Ok(Self { config, sockets: Mutex::default() })
    }

    pub async fn call(&self, address: SocketAddr, host: &str) -> io::Result<Connection> {
        let connecting = self.socket_for(address)?.connect_with(self.config.clone(), address, host);
        Ok(connecting.map_err(io::Error::other)?.await?)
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
