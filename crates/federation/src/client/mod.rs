//! Requests to other servers.

mod connection;
mod dial;
mod discovery;
mod dns;
mod hosts_file;
mod pool;
mod request;
mod well_known;

use std::net::IpAddr;
use std::ops::Deref;
use std::path::PathBuf;
use std::sync::Arc;

use axum::body::Body;
use futures::future::BoxFuture;
use hyper::Method;
use hyper::header::HeaderValue;
use parking_lot::RwLock;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use roomstate_event::SigningKey;

use self::connection::Connector;
use self::pool::{Met, Pool};
pub use self::request::{Request, Response};
use crate::{ClientAddress, KeyDocument, MatrixError, Proxies};

/// How this server reaches others. The default is what the open internet needs.
#[derive(Clone, Debug, Default)]
pub struct ClientSettings {
    /// Accept any TLS certificate. For trials: whoever controls the network can pose as a remote
    /// server.
    pub accept_self_signed: bool,
    /// Certificate authorities to trust besides the public ones, as PEM.
    pub ca_file: Option<PathBuf>,
    /// Connect to loopback, private and link-local addresses too.
    pub allow_private_addresses: bool,
    /// `http://[user:password@]host:port` of a proxy that carries every outbound connection.
    pub proxy: Option<String>,
    /// Try QUIC in [`Lane::Join`]. A proxy carries only TCP, so with one this has no effect.
    pub quic: bool,
    /// What delivers requests in place of connections, as in a simulation. It carries no gossip.
    pub carrier: Option<Carrier>,
}

/// A shared [`RequestTransport`].
pub type Carrier = Arc<dyn RequestTransport>;

/// Takes signed requests to other servers, and brings back their responses.
pub trait RequestTransport: std::fmt::Debug + Send + Sync {
    /// The request's URI is only a path and a query. The client keeps the time.
    fn carry(
        &self,
        server: &str,
        request: hyper::Request<Body>,
    ) -> BoxFuture<'static, Result<hyper::Response<Body>, ClientError>>;
}

/// Each lane has its own connection to a remote server, so that a join never waits behind a
/// download.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    /// The first requests to a server, when a join waits for them. QUIC races TCP to connect.
    Join,
    /// Small requests that somebody is waiting for.
    Interactive,
    /// Large transfers.
    Bulk,
    /// Events for the servers that speak only Matrix. Each event goes to all of a room's, so thousands of these
    /// connections are kept, apart from the others.
    Delivery,
}

/// Why a request has no usable response.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    /// The [`ClientSettings`] cannot be used.
    #[error("unusable federation settings: {0}")]
    Settings(String),
    /// The destination is not a server name.
    #[error("not a valid server name")]
    BadName,
    /// The request cannot be put on the wire.
    #[error("unusable request: {0}")]
    BadRequest(String),
    /// The destination has only private addresses, which the settings do not allow.
    #[error("the server has a private address, which the settings do not allow")]
    PrivateAddress,
    /// No connection could be made, or it broke.
    #[error("unreachable: {0}")]
    Unreachable(String),
    /// The remote server took too long.
    #[error("timed out")]
    TimedOut,
    /// The remote server answered with an error.
    #[error("{0}")]
    Refused(MatrixError),
    /// The response is too large, or is not what was asked for.
    #[error("bad response: {0}")]
    BadResponse(String),
}

impl From<std::io::Error> for ClientError {
    fn from(error: std::io::Error) -> Self {
        Self::Unreachable(error.to_string())
    }
}

impl From<hyper::Error> for ClientError {
    fn from(error: hyper::Error) -> Self {
        Self::Unreachable(error.to_string())
    }
}

impl From<tokio::time::error::Elapsed> for ClientError {
    fn from(_: tokio::time::error::Elapsed) -> Self {
        Self::TimedOut
    }
}

/// Sends signed requests over pooled connections. Clones share the pool.
#[derive(Clone)]
pub struct Client(Arc<Inner>);

struct Inner {
    key: SigningKey,
    /// Behind `dyn`, the compiler need not prove the types of HTTP, QUIC and DNS to be `Send` again for each future
    /// that holds a client. See journal/build-cost.md.
    pool: Box<dyn Deref<Target = Arc<Pool>> + Send + Sync>,
    carrier: Option<Carrier>,
    stapled: RwLock<Option<HeaderValue>>,
}

impl Inner {
    fn new(key: SigningKey, pool: Arc<Pool>, carrier: Option<Carrier>) -> Self {
        Self { key, pool: Box::new(Box::new(pool)), carrier, stapled: RwLock::default() }
    }
}

impl Client {
    /// A client that signs as the key's server. It must be made inside a Tokio runtime.
    pub fn new(key: SigningKey, settings: &ClientSettings) -> Result<Self, ClientError> {
        let pool = Pool::start(Connector::new(settings)?);
        let carrier = settings.carrier.clone();
        Ok(Self(Arc::new(Inner::new(key, pool, carrier))))
    }

    /// A client that signs with another key, and shares this one's connections.
    pub fn with_key(&self, key: SigningKey) -> Self {
        let (pool, carrier) = (self.0.pool.clone(), self.0.carrier.clone());
        Self(Arc::new(Inner::new(key, pool, carrier)))
    }

    /// The key that requests are signed with.
    pub fn signing_key(&self) -> &SigningKey {
        &self.0.key
    }

    /// Begins a `GET`. The path includes the query, with its variable parts [`escape`]d.
    pub fn get(&self, server: &str, path: impl Into<String>) -> Request {
        Request::new(self.clone(), Method::GET, server, path.into())
    }

    /// Begins a `POST`.
    pub fn post(&self, server: &str, path: impl Into<String>) -> Request {
        Request::new(self.clone(), Method::POST, server, path.into())
    }

    /// Begins a `PUT`.
    pub fn put(&self, server: &str, path: impl Into<String>) -> Request {
        Request::new(self.clone(), Method::PUT, server, path.into())
    }

    /// Starts connecting in the background, so that a later request costs one round trip, not
    /// three.
    pub fn preconnect(&self, server: &str, lane: Lane) {
        if self.0.carrier.is_some() {
            return;
        }
        let (pool, server) = (self.0.pool.clone(), server.to_owned());
        tokio::spawn(async move {
            if let Ok((connection, _)) = pool.take(&server, lane).await {
                pool.give_back(&server, lane, connection);
            }
        });
    }

    /// The address from which a server has last asked us, or else one that stands for where it has answered.
    pub fn address_of(&self, server: &str, proxies: &Proxies) -> Option<ClientAddress> {
        Some(match *self.0.pool.met.lock().get(server)? {
            Met::Asking(address) => address.map(|it| proxies.owner(it)).unwrap_or_default(),
            Met::Called(address) => proxies.owner_of_called(address),
        })
    }

    /// Notes where a server's signed request has come from.
    pub(crate) fn note_address(&self, server: &str, address: Option<IpAddr>) {
        self.0.pool.met.lock().put(server.to_owned(), Met::Asking(address));
    }

    /// How many connections the pool holds open.
    pub fn connections(&self) -> usize {
        self.0.pool.connections()
    }

    /// Sends our notary-signed key along with every request from now on. A remote server that
    /// trusts the same notary then saves the three round trips of fetching it.
    pub fn staple(&self, document: &KeyDocument) {
        *self.0.stapled.write() = HeaderValue::from_str(document.json()).ok();
    }
}

/// Makes an ID safe as one segment of a path, or as one value in a query.
pub fn escape(text: &str) -> impl std::fmt::Display + '_ {
    const RESERVED: &AsciiSet =
        &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
    utf8_percent_encode(text, RESERVED)
}

/// The reverse of [`escape`].
pub fn unescape(segment: &str) -> std::borrow::Cow<'_, str> {
    percent_encoding::percent_decode_str(segment).decode_utf8_lossy()
}
