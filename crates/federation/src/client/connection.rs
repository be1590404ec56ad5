//! One connection: TCP, TLS and the HTTP version that the remote server chose, or else QUIC.

use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper::header;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use super::dial::{Dialer, Proxy};
use super::dns::Dns;
use super::{ClientError, ClientSettings, Lane};
use crate::{HostPort, quic, tls};

/// While requests are open, silence for this long is met with a ping. If that goes unanswered
/// too, the connection is dropped, so that no request waits behind TCP's own long back-off.
const PING_AFTER: Duration = Duration::from_secs(3);
const PING_TIMEOUT: Duration = Duration::from_secs(7);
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
    tls: TlsConnector,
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
        let allow_private_addresses = settings.allow_private_addresses;
        let quic = (settings.quic && proxy.is_none()).then(|| quic::Caller::new(config.clone()));
        Ok(Self {
            quic: quic.transpose()?,
            dialer: Dialer {
                allow_private_addresses,
                proxy: proxy.transpose()?,
                dns: Dns::default(),
            },
            tls: TlsConnector::from(Arc::new(config)),
        })
    }

    /// Opens a connection. One in no lane is meant to be upgraded, which takes HTTP/1.1.
    pub async fn connect(
        &self,
        endpoint: &Endpoint,
        lane: Option<Lane>,
    ) -> Result<Connection, ClientError> {
        let addresses = self.dialer.addresses(&endpoint.host, endpoint.port).await?;
        // In the other lanes, the pool makes further attempts.
        let is_join = lane == Some(Lane::Join);
        let dialling = self.dialer.dial(&addresses, is_join);
        let Some((caller, &address)) =
            self.quic.as_ref().filter(|_| is_join).zip(addresses.first())
        else {
            return self.secure(endpoint, dialling.await?, lane, None).await;
        };
        let (name, attempt) = (HostPort::parse(&endpoint.authority), quic::Attempt::new());
        let host = name.ok_or(ClientError::BadName)?.bare_host();
        let connected = |connection| Connection {
            sender: Sender::Quic(connection),
            authority: endpoint.authority.clone(),
            address: address.ip(),
        };
        let calling = caller.call(address, host, attempt).map(|it| it.ok().map(connected));
        let mut over_quic = pin!(calling.fuse());
        // This spares a popular server a TCP connection for each of its regular callers.
        if caller.has_answered(address) {
            match timeout(quic::HEAD_START, &mut over_quic).await {
                Ok(Some(connection)) => return Ok(connection),
                _ => caller.note_silence(address),
            }
        }
        let over_tcp = async {
            let secured = self.secure(endpoint, dialling.await?, lane, Some(attempt)).await;
            // A server that has too many TCP connections of ours closes this one, and may still answer over QUIC.
            if secured.is_err() {
                tokio::time::sleep(quic::HEAD_START).await;
            }
            secured
        };
        // UDP may be blocked, or the remote server have no QUIC, so only TCP's failure counts.
        tokio::select! {
            biased;
            Some(connection) = over_quic => Ok(connection),
            connected = over_tcp => connected,
        }
    }

    /// Makes a connection of a TCP stream, in one more round trip: the first request leaves with the end of the TLS
    /// handshake. That names any `rival` over QUIC.
    async fn secure(
        &self,
        endpoint: &Endpoint,
        (stream, address): (TcpStream, IpAddr),
        lane: Option<Lane>,
        rival: Option<quic::Attempt>,
    ) -> Result<Connection, ClientError> {
        let name = HostPort::parse(&endpoint.authority)
            .and_then(|name| name.bare_host().to_owned().try_into().ok())
            .ok_or(ClientError::BadName)?;
        let versions = lane.map(|_| tls::HTTP2).into_iter().chain([tls::HTTP1]).map(<[u8]>::to_vec);
        let protocols = versions.chain(rival.map(quic::Attempt::name)).collect();
        let stream = self.tls.with_alpn(protocols).connect(name, stream).await?;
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
