//! One connection: TCP, TLS and the HTTP version that the remote server chose, or else QUIC.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper::header;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio_rustls::TlsConnector;

use super::dial::{Dialer, Proxy};
use super::dns::Dns;
use super::{ClientError, ClientSettings, Lane};
use crate::{HostPort, quic, tls};

/// While requests are open, silence for this long is met with a ping. If that goes unanswered
/// too, the connection is dropped, so that no request waits behind TCP's own long back-off.
const PING_AFTER: Duration = Duration::from_secs(3);
const PING_TIMEOUT: Duration = Duration::from_secs(7);
/// TLS begins a round trip after TCP does, which is when QUIC is done. So unless QUIC is this late,
/// the remote server is spared a second handshake, at any distance. A busy remote server is late
/// too, and would be sunk by two handshakes for each caller.
const QUIC_HEAD_START: Duration = Duration::from_millis(250);
/// HTTP/2's windows, which are enough to fill 200 Mbit/s at a round trip of 230 ms, with several
/// streams.
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;

/// Where a server listens, and under which name.
#[derive(Clone, Debug)]
pub(super) struct Endpoint {
    pub host: String,
    pub port: u16,
    /// The `Host` header. The certificate must be valid for its host.
    pub authority: String,
}

impl Endpoint {
    pub fn at(authority: &str, default_port: u16) -> Option<Self> {
        let name = HostPort::parse(authority)?;
        let (host, port) = (name.bare_host().to_owned(), name.port.unwrap_or(default_port));
        Some(Self { host, port, authority: authority.to_owned() })
    }
}

pub(super) struct Connector {
    pub dialer: Dialer,
    any_version: TlsConnector,
    http1_only: TlsConnector,
    quic: Option<quic::Caller>,
}

impl Connector {
    pub fn new(settings: &ClientSettings) -> Result<Self, ClientError> {
        let unusable = |why: &dyn ToString| ClientError::Settings(why.to_string());
        let proxy = settings.proxy.as_deref().map(|url| {
            Proxy::parse(url)
                .ok_or_else(|| unusable(&"a proxy is http://[user:password@]host:port"))
        });
        let config = tls::client_config(settings.accept_self_signed, settings.ca_file.as_deref())
            .map_err(|error| unusable(&error))?;
        let offering = |protocols: &[&[u8]]| {
            let mut config = config.clone();
            config.alpn_protocols = protocols.iter().map(|protocol| protocol.to_vec()).collect();
            TlsConnector::from(Arc::new(config))
        };
        let allow_private_addresses = settings.allow_private_addresses;
        let quic = (settings.quic && proxy.is_none()).then(|| quic::Caller::new(config.clone()));
        Ok(Self {
            quic: quic.transpose()?,
            dialer: Dialer {
                allow_private_addresses,
                proxy: proxy.transpose()?,
                dns: Dns::default(),
            },
            any_version: offering(&[tls::HTTP2, tls::HTTP1]),
            http1_only: offering(&[tls::HTTP1]),
        })
    }

    /// Opens a connection. One in no lane is meant to be upgraded, which takes HTTP/1.1.
    pub async fn connect(
        &self,
        endpoint: &Endpoint,
        lane: Option<Lane>,
    ) -> Result<Connection, ClientError> {
        if lane != Some(Lane::Join) || self.quic.is_none() {
            return self.connect_tcp(endpoint, lane).await;
        }
        let over_tcp = async {
            tokio::time::sleep(QUIC_HEAD_START).await;
            self.connect_tcp(endpoint, lane).await
        };
        // UDP may be blocked, or the remote server have no QUIC, so only TCP's failure counts.
        tokio::select! {
            biased;
            Some(connection) = self.connect_quic(endpoint) => Ok(connection),
            connected = over_tcp => connected,
        }
    }

    async fn connect_quic(&self, endpoint: &Endpoint) -> Option<Connection> {
        let (caller, name) = (self.quic.as_ref()?, HostPort::parse(&endpoint.authority)?);
        let address = *self.dialer.addresses(&endpoint.host, endpoint.port).await.ok()?.first()?;
        let sender = Sender::Quic(caller.call(address, name.bare_host()).await.ok()?);
        Some(Connection { sender, authority: endpoint.authority.clone(), address: address.ip() })
    }

    /// Connects over TCP, in two round trips: the first request leaves with the end of the TLS
    /// handshake.
    async fn connect_tcp(
        &self,
        endpoint: &Endpoint,
        lane: Option<Lane>,
    ) -> Result<Connection, ClientError> {
        let name = HostPort::parse(&endpoint.authority)
            .and_then(|name| name.bare_host().to_owned().try_into().ok())
            .ok_or(ClientError::BadName)?;
        // In the other lanes, the pool makes further attempts.
        let redials = lane == Some(Lane::Join);
        let (stream, address) = self.dialer.dial(&endpoint.host, endpoint.port, redials).await?;
        let tls = if lane.is_some() { &self.any_version } else { &self.http1_only };
        let stream = tls.connect(name, stream).await?;
        let sender = if stream.get_ref().1.alpn_protocol() == Some(tls::HTTP2) {
            let (sender, driver) = http2::Builder::new(TokioExecutor::new())
                .timer(TokioTimer::new())
                .keep_alive_interval(PING_AFTER)
                .keep_alive_timeout(PING_TIMEOUT)
                .initial_stream_window_size(STREAM_WINDOW_BYTES)
                .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
                .handshake(TokioIo::new(stream))
                .await?;
            tokio::spawn(driver);
            Sender::Http2(sender)
        } else {
            let (sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
            tokio::spawn(driver.with_upgrades());
            Sender::Http1(sender)
        };
        Ok(Connection { sender, authority: endpoint.authority.clone(), address })
    }
}

/// Closes once it is dropped and its requests have ended.
pub(super) struct Connection {
    sender: Sender,
    authority: String,
    pub address: IpAddr,
}

enum Sender {
    Http1(http1::SendRequest<Full<Bytes>>),
    Http2(http2::SendRequest<Full<Bytes>>),
    Quic(quinn::Connection),
}

impl Connection {
    /// Another handle to this connection, if it carries many requests at once.
    pub fn share(&self) -> Option<Self> {
        let sender = match &self.sender {
            Sender::Http1(_) => return None,
            Sender::Http2(sender) => Sender::Http2(sender.clone()),
            Sender::Quic(connection) => Sender::Quic(connection.clone()),
        };
        Some(Self { sender, authority: self.authority.clone(), address: self.address })
    }

    pub fn is_closed(&self) -> bool {
        match &self.sender {
            Sender::Http1(sender) => sender.is_closed(),
            Sender::Http2(sender) => sender.is_closed(),
            Sender::Quic(connection) => connection.close_reason().is_some(),
        }
    }

    /// Whether a request could start now.
    pub fn is_free(&self) -> bool {
        match &self.sender {
            Sender::Http1(sender) => sender.is_ready(),
            Sender::Http2(_) | Sender::Quic(_) => !self.is_closed(),
        }
    }

    /// Sends a request whose URI is only a path and a query.
    pub async fn send(
        &mut self,
        mut request: hyper::Request<Full<Bytes>>,
    ) -> Result<hyper::Response<Incoming>, ClientError> {
        let host = self.authority.parse().map_err(|_| ClientError::BadName)?;
        match &mut self.sender {
            Sender::Quic(connection) => {
                let (output, input) = connection.open_bi().await.map_err(std::io::Error::from)?;
                let (mut sender, driver) =
                    http1::handshake(TokioIo::new(tokio::io::join(input, output))).await?;
                tokio::spawn(driver);
                request.headers_mut().insert(header::HOST, host);
                Ok(quic::pinging(connection, sender.send_request(request)).await?)
            }
            Sender::Http1(sender) => {
                request.headers_mut().insert(header::HOST, host);
                sender.ready().await?;
                Ok(sender.send_request(request).await?)
            }
            Sender::Http2(sender) => {
                let uri = format!("https://{}{}", self.authority, request.uri());
                *request.uri_mut() = uri.parse().map_err(|_| ClientError::BadName)?;
                Ok(sender.send_request(request).await?)
            }
        }
    }
}
