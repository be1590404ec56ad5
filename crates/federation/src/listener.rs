//! An HTTP/1.1 and HTTP/2 server that a slow or greedy client cannot tie up.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::ConnectInfo;
use axum::http::{Request, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http_body_util::BodyExt;
use hyper::body::{Body as _, Frame, Incoming, SizeHint};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout};
use tokio_rustls::LazyConfigAcceptor;
use tokio_util::sync::CancellationToken;
use tower_service::Service;

use crate::activity::{Activity, Handling, LastUse, WatchedStream};
use crate::addresses::{Quota, Share};
use crate::pacing::{PacedExecutor, Pacer};
use crate::unwritten::Unwritten;
use crate::{ClientAddress, Identity, MatrixError, Proxies, descriptors, quic};

/// Connections that the kernel holds for us during a burst.
const BACKLOG: u32 = 4096;
const MAX_HEADER_BYTES: usize = 32 << 10;
const MAX_STREAMS: u32 = 256;
/// Requests being handled at once, on all connections together.
const MAX_HANDLERS: usize = 8192;
/// The bytes of all request bodies that are in memory, and of those from one address.
const MAX_BODY_BYTES: usize = 128 << 20;
const MAX_BODY_BYTES_PER_ADDRESS: usize = 16 << 20;
/// This much of each body is not counted, so that large bodies cannot keep joins out.
const FREE_BODY_BYTES: usize = 8 << 10;
/// The bytes of all answers that have yet to be written, and of those for one address.
const MAX_ANSWER_BYTES: usize = 256 << 20;
const MAX_ANSWER_BYTES_PER_ADDRESS: usize = 32 << 20;
/// A smaller answer is not counted, so that acknowledgements and errors always get out.
const FREE_ANSWER_BYTES: usize = 1 << 10;
/// A body earns time at this rate, so a large one may take long and a trickle may not.
const MIN_BODY_BYTES_PER_SECOND: f64 = 16_384.0;
/// When most places are taken, connections that were idle this long make room.
const CROWDED_IDLE: Duration = Duration::from_secs(1);
/// An idle QUIC connection is closed after this long, since QUIC serves only the first seconds of a
/// join. That is sooner than the caller's own timeout.
const QUIC_IDLE: Duration = Duration::from_millis(3500);
/// About what a QUIC handshake costs. That is done before its address is proven, and charged after.
const QUIC_HANDSHAKE: Duration = Duration::from_millis(1);
/// How long a closing connection may take to finish its requests.
const CLOSING: Duration = Duration::from_secs(3);

/// What one stream of bytes may hold at once.
struct Carrier {
    requests: u32,
    buffer_bytes: usize,
}

impl Carrier {
    const TCP: Self = Self { requests: MAX_STREAMS, buffer_bytes: 8 * MAX_HEADER_BYTES };
    /// A connection has many of these, whose limits would multiply with those of HTTP/2.
    const QUIC_STREAM: Self = Self { requests: 1, buffer_bytes: 2 * MAX_HEADER_BYTES };
}

/// What one listener puts up with.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Open connections. Further ones wait in the kernel while idle ones are closed.
    pub connections: usize,
    /// Open connections from one address, over each of TCP and QUIC. Further ones are closed.
    /// 0 is no limit.
    pub connections_per_address: usize,
    /// Requests of one address that are handled at once. Further ones get 429. 0 is no limit.
    pub requests_per_address: usize,
    /// The share of one core that the connections and handlers of one address may take, in percent.
    /// Past it they are slowed down. 0 is no limit.
    pub cpu_percent_per_address: u32,
    /// These addresses have no limits of their own, and say in `X-Forwarded-For` who has.
    pub proxies: Proxies,
    /// For the TLS handshake, and again for the first request's headers.
    pub header_timeout: Duration,
    /// For a request's body, plus a second for every 16 KiB of it that has arrived.
    pub body_timeout: Duration,
    /// A connection is closed when no handler runs and no response moves for this long.
    pub idle_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 512,
            connections_per_address: 128,
            requests_per_address: 256,
            cpu_percent_per_address: 40,
            proxies: Proxies::default(),
            header_timeout: Duration::from_secs(10),
            body_timeout: Duration::from_secs(15),
            idle_timeout: Duration::from_secs(60),
        }
    }
}

/// A bound port.
pub struct Listener {
    socket: TcpListener,
    quic: Option<quinn::Endpoint>,
    tls: Option<Identity>,
    limits: Limits,
}

impl Listener {
    /// Binds the address. Without an identity, the listener speaks plain HTTP.
    pub fn bind(address: SocketAddr, tls: Option<Identity>, limits: Limits) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Self { socket: socket.listen(BACKLOG)?, quic: None, tls, limits })
    }

    /// Also accepts QUIC, on the UDP port of the same number. It needs the TLS identity.
    pub fn add_quic(&mut self) -> io::Result<()> {
        let identity = self.tls.as_ref().ok_or(io::ErrorKind::Unsupported)?;
        self.quic = Some(crate::quic::listen(self.local_addr()?, identity)?);
        Ok(())
    }

    /// The bound address, which tells the port if 0 was asked for.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Serves until `shutdown` completes, then gives open requests a moment to finish.
    /// Handlers can extract `ConnectInfo<SocketAddr>`, and a
    /// [`ClientAddress`](crate::ClientAddress).
    pub async fn serve(self, router: Router, shutdown: impl Future<Output = ()>) {
        let Limits { connections, connections_per_address, .. } = self.limits;
        let places = Arc::new(Semaphore::new(connections));
        let shared = Arc::new(Shared {
            router: router.with_state(()),
            tls: self.tls,
            tcp_connections: Quota::new(connections, connections_per_address),
            quic_connections: Quota::new(connections, connections_per_address),
            quic_arrivals: quic::Arrivals::new(),
            handlers: Quota::new(MAX_HANDLERS, self.limits.requests_per_address),
            bodies: Quota::new(MAX_BODY_BYTES, MAX_BODY_BYTES_PER_ADDRESS),
            answers: Quota::new(MAX_ANSWER_BYTES, MAX_ANSWER_BYTES_PER_ADDRESS),
            pacer: Pacer::new(self.limits.cpu_percent_per_address),
            limits: self.limits,
            crowded: Notify::new(),
            made_room_at: Mutex::new(Instant::now()),
            stopping: CancellationToken::new(),
        });
        if let Some(endpoint) = self.quic {
            tokio::spawn(shared.clone().accept_quic(endpoint));
        }
        let assured = (descriptors::limit() / 128).max(4);
        let make_room = || {
            shared.crowded.notify_waiters();
            sleep(CROWDED_IDLE / 10)
        };
        let accepting = async {
            loop {
                let Ok(Ok(place)) =
                    timeout(CROWDED_IDLE / 10, places.clone().acquire_owned()).await
                else {
                    shared.crowded.notify_waiters();
                    continue;
                };
                // No crowd at another listener, and no number of rooms, shuts this one.
                let has_few = || connections - places.available_permits() <= assured;
                let accepting = async {
                    let (stream, remote) = self.socket.accept().await?;
                    io::Result::Ok((
                        descriptors::within_reach(stream, has_few, make_room).await?,
                        remote,
                    ))
                };
                match accepting.await {
                    Ok((stream, remote)) => {
                        shared.make_room_among(&places);
                        let shared = shared.clone();
                        tokio::spawn(async move {
                            let owner = shared.limits.proxies.owner(remote.ip());
                            if let Some(_share) = shared.tcp_connections.take(owner, 1) {
                                shared.pacer.run(owner, shared.serve_tcp(stream, remote)).await;
                            }
                            drop(place);
                        });
                    }
                    Err(error) => {
                        // Most likely out of file descriptors, which takes time to pass.
                        tracing::warn!(%error, "cannot accept a connection");
                        make_room().await;
                    }
                }
            }
        };
        tokio::select! {
            () = accepting => {}
            () = shutdown => {}
        }
        drop(self.socket);
        shared.stopping.cancel();
        let _ = timeout(CLOSING, places.acquire_many(connections as u32)).await;
    }
}

/// Reads a request's whole body, of at most `max_bytes`.
pub async fn read_body(mut body: Body, max_bytes: usize) -> Result<Bytes, MatrixError> {
    /// For all the bodies that this process is reading, beyond the first few KiB of each.
    static BUDGET: Semaphore = Semaphore::const_new(MAX_BODY_BYTES);

    let (mut bytes, mut charged) = (Vec::new(), None::<SemaphorePermit>);
    while (bytes.len() as u64).saturating_add(body.size_hint().lower()) <= max_bytes as u64 {
        let Some(frame) = body.frame().await else { return Ok(bytes.into()) };
        let frame = frame.map_err(|error| {
            let cause = std::error::Error::source(&error).and_then(|it| it.downcast_ref());
            if cause.map(io::Error::kind) == Some(io::ErrorKind::QuotaExceeded) {
                return too_busy();
            }
            let message = format!("the body did not arrive: {error}");
            MatrixError::new(StatusCode::REQUEST_TIMEOUT, "M_UNKNOWN", message)
        })?;
        let data = frame.into_data().unwrap_or_default();
        if bytes.len() + data.len() > FREE_BODY_BYTES {
            let charge = BUDGET.try_acquire_many(data.len() as u32).map_err(|_| too_busy())?;
            match &mut charged {
                None => charged = Some(charge),
                Some(charged) => charged.merge(charge),
            }
        }
        bytes.extend_from_slice(&data);
    }
    let message = format!("the body is larger than {max_bytes} bytes");
    Err(MatrixError::new(StatusCode::PAYLOAD_TOO_LARGE, "M_TOO_LARGE", message))
}

fn too_busy() -> MatrixError {
    MatrixError::overloaded("too many requests are under way", Duration::from_secs(1))
}

/// Counts an answer against its address until it is written, or else gives a refusal in its place.
/// One that is made as it is read has no size yet, and its endpoint limits how many there are.
fn counted(response: Response, answers: &Quota, address: ClientAddress) -> Response {
    let bytes = response.body().size_hint().exact().unwrap_or(0) as usize;
    if bytes <= FREE_ANSWER_BYTES || address.0.is_none() {
        return response;
    }
    // Even the largest answer must fit beside others.
    match answers.take(address, bytes.min(MAX_ANSWER_BYTES_PER_ADDRESS / 2)) {
        Some(share) => response.map(|body| Body::new(Unwritten::new(body, share))),
        None => too_busy().into_response(),
    }
}

/// What all connections of one listener have in common.
struct Shared {
    router: Router,
    tls: Option<Identity>,
    limits: Limits,
    tcp_connections: Quota,
    quic_connections: Quota,
    quic_arrivals: quic::Arrivals,
    handlers: Quota,
    bodies: Quota,
    answers: Quota,
    pacer: Pacer,
    crowded: Notify,
    made_room_at: Mutex<Instant>,
    stopping: CancellationToken,
}

impl Shared {
    /// Has idle connections closed before the last place is taken, so that nobody waits for one.
    fn make_room_among(&self, places: &Semaphore) {
        let mut made_room_at = self.made_room_at.lock();
        if places.available_permits() < self.limits.connections / 4
            && made_room_at.elapsed() > CROWDED_IDLE / 4
        {
            *made_room_at = Instant::now();
            self.crowded.notify_waiters();
        }
    }

    /// Accepts QUIC connections. Past the limit a caller is refused, and its attempt over TCP goes
    /// on.
    async fn accept_quic(self: Arc<Self>, endpoint: quinn::Endpoint) {
        let places = Arc::new(Semaphore::new(self.limits.connections));
        // Forged addresses never finish a handshake, and can take a quarter of the places. While
        // they do, a caller has to prove its address, which costs a round trip.
        let unproven = Arc::new(Semaphore::new(self.limits.connections.div_ceil(4)));
        while let Some(Some(caller)) = self.stopping.run_until_cancelled(endpoint.accept()).await {
            self.make_room_among(&places);
            match (places.clone().try_acquire_owned(), unproven.clone().try_acquire_owned()) {
                (Err(_), _) => caller.refuse(),
                (_, Err(_)) if !caller.remote_address_validated() => drop(caller.retry()),
                (Ok(place), unproven) => {
                    // Counting an address before it is proven would let anybody use up another's.
                    let remote = caller.remote_address();
                    let owner = self.limits.proxies.owner(remote.ip());
                    let share =
                        self.quic_connections.take(owner, caller.remote_address_validated().into());
                    let Some(mut share) = share.filter(|_| self.pacer.resumes_at(owner).is_none())
                    else {
                        caller.refuse();
                        continue;
                    };
                    self.quic_arrivals.note(&caller);
                    let uncounted = usize::from(!caller.remote_address_validated());
                    let shared = self.clone();
                    tokio::spawn(async move {
                        let connected = timeout(shared.limits.header_timeout, caller).await;
                        drop(unproven);
                        if let Ok(Ok(connection)) = connected
                            && share.grow(uncounted)
                        {
                            shared.pacer.charge(owner, QUIC_HANDSHAKE);
                            shared.pacer.run(owner, shared.serve_quic(connection, remote)).await;
                        }
                        drop(place);
                    });
                }
            }
        }
    }

    /// Its requests count against the address that the handshake has proven. A caller can move its
    /// connection to any other by one packet with a forged source.
    async fn serve_quic(&self, connection: quinn::Connection, remote: SocketAddr) {
        let (mut exchanges, mut active_at) = (FuturesUnordered::new(), Instant::now());
        loop {
            let idle = exchanges.is_empty();
            tokio::select! {
                stream = connection.accept_bi() => {
                    let Ok((output, input)) = stream else { return };
                    let stream = tokio::io::join(input, output);
                    exchanges.push(self.serve_http(stream, remote, Carrier::QUIC_STREAM));
                }
                Some(()) = exchanges.next() => active_at = Instant::now(),
                () = self.stopping.cancelled(), if idle => return,
                () = sleep_until(active_at + QUIC_IDLE), if idle => return,
                () = self.crowded.notified(), if idle => {
                    if active_at.elapsed() >= CROWDED_IDLE {
                        return;
                    }
                }
            }
        }
    }

    async fn serve_tcp(&self, stream: TcpStream, remote: SocketAddr) {
        let _ = stream.set_nodelay(true);
        let Some(tls) = &self.tls else {
            return self.serve_http(stream, remote, Carrier::TCP).await;
        };
        let handshake = async {
            let start = LazyConfigAcceptor::new(Default::default(), stream).await.ok()?;
            // The caller hangs up once QUIC is done, unless our answers there do not reach it.
            if self.quic_arrivals.has_rival_of(&start.client_hello())
                && let Ok(Ok(0) | Err(_)) = timeout(quic::HEAD_START, start.io.peek(&mut [0])).await
            {
                return None;
            }
            start.into_stream(tls.0.clone()).await.ok()
        };
        if let Ok(Some(stream)) = timeout(self.limits.header_timeout, handshake).await {
            self.serve_http(stream, remote, Carrier::TCP).await;
        }
    }

    async fn serve_http<S>(&self, stream: S, remote: SocketAddr, carrier: Carrier)
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let (activity, owner) = (Arc::new(Activity::new()), self.limits.proxies.owner(remote.ip()));
        let service = hyper::service::service_fn(|request: Request<Incoming>| {
            let handling = Handling::begin(activity.clone());
            let address = self.limits.proxies.client(remote.ip(), request.headers());
            // The body counts against its address for as long as the handler runs.
            let share = address.0.and_then(|_| self.bodies.take(address, 0));
            let share = Arc::new(Mutex::new(share));
            let timeout = self.limits.body_timeout;
            let mut request = request.map(|body| Metered::new(body, timeout, share.clone()));
            request.extensions_mut().insert(ConnectInfo(remote));
            request.extensions_mut().insert(address);
            let (mut router, turn) = (self.router.clone(), self.handlers.take(address, 1));
            // A direct connection is paced as a whole. A proxy's is paced request by request.
            let (pacer, paced) = (self.pacer.clone(), ClientAddress(address.0.xor(owner.0)));
            let answers = self.answers.clone();
            async move {
                let response = match turn {
                    Some(_turn) => pacer.run(paced, router.call(request)).await?,
                    None => too_busy().into_response(),
                };
                let response = counted(response, &answers, address);
                drop(share);
                Ok::<_, Infallible>(response.map(|body| handling.answer_with(body)))
            }
        });
        let mut builder = auto::Builder::new(PacedExecutor(self.pacer.clone(), owner));
        builder.http1().max_buf_size(carrier.buffer_bytes);
        builder
            .http2()
            .timer(TokioTimer::new())
            .max_concurrent_streams(carrier.requests)
            .max_header_list_size(MAX_HEADER_BYTES as u32);
        let stream = WatchedStream::new(stream, activity.clone());
        let mut connection =
            pin!(builder.serve_connection_with_upgrades(TokioIo::new(stream), service));
        tokio::select! {
            _ = connection.as_mut() => return,
            () = self.until_idle(&activity) => {}
            () = self.stopping.cancelled() => {}
        }
        connection.as_mut().graceful_shutdown();
        let _ = timeout(CLOSING, connection).await;
    }

    /// Completes when the connection has done nothing useful for too long. Pings and headers
    /// that arrive byte by byte do not count as useful.
    async fn until_idle(&self, activity: &Activity) {
        let mut crowded = false;
        loop {
            let LastUse { handlers, answers, is_stalled, requests, at } = activity.last_use();
            let since = if handlers > 0 { Instant::now() } else { at };
            let allowed =
                if requests == 0 { self.limits.header_timeout } else { self.limits.idle_timeout };
            // A socket's buffer takes more only once a slow reader has emptied much of it.
            let in_a_crowd =
                if answers > 0 || is_stalled { self.limits.body_timeout } else { CROWDED_IDLE };
            if since.elapsed() >= if crowded { in_a_crowd.min(allowed) } else { allowed } {
                return;
            }
            crowded = tokio::select! {
                () = sleep_until(since + allowed) => false,
                () = self.crowded.notified() => true,
            };
        }
    }
}

/// A request body that fails when it arrives too slowly, or its address has too much in memory.
struct Metered {
    body: Incoming,
    deadline: Pin<Box<Sleep>>,
    free_bytes: usize,
    share: Arc<Mutex<Option<Share>>>,
}

impl Metered {
    fn new(body: Incoming, timeout: Duration, share: Arc<Mutex<Option<Share>>>) -> Self {
        Self { body, deadline: Box::pin(sleep(timeout)), free_bytes: FREE_BODY_BYTES, share }
    }
}

impl hyper::body::Body for Metered {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        match Pin::new(&mut self.body).poll_frame(context) {
            Poll::Ready(Some(Ok(frame))) => {
                let bytes = frame.data_ref().map_or(0, Bytes::len);
                let counted = bytes.saturating_sub(self.free_bytes);
                self.free_bytes -= bytes - counted;
                if self.share.lock().as_mut().is_some_and(|share| !share.grow(counted)) {
                    return Poll::Ready(Some(Err(io::ErrorKind::QuotaExceeded.into())));
                }
                let earned = Duration::from_secs_f64(bytes as f64 / MIN_BODY_BYTES_PER_SECOND);
                let deadline = self.deadline.deadline() + earned;
                self.deadline.as_mut().reset(deadline);
                Poll::Ready(Some(Ok(frame)))
            }
            Poll::Ready(end) => Poll::Ready(end.map(|result| result.map_err(io::Error::other))),
            Poll::Pending => {
                let expired = self.deadline.as_mut().poll(context);
                expired.map(|()| Some(Err(io::ErrorKind::TimedOut.into())))
            }
        }
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use hyper_util::rt::TokioExecutor;

    use super::*;

    #[tokio::test]
    async fn http2_within_a_quic_stream_gets_one_request_at_a_time() {
        let identity = Identity::self_signed("127.0.0.1").ok();
        let mut listener =
            Listener::bind(([127, 0, 0, 1], 0).into(), identity, Limits::default()).unwrap();
        listener.add_quic().unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(listener.serve(Router::new(), std::future::pending()));

        let caller =
            crate::quic::Caller::new(crate::tls::client_config(true, None).unwrap()).unwrap();
        let quic = caller.call(address, "127.0.0.1", crate::quic::Attempt::new()).await.unwrap();
        let (output, input) = quic.open_bi().await.unwrap();
        let stream = TokioIo::new(tokio::io::join(input, output));
        let handshake = hyper::client::conn::http2::handshake(TokioExecutor::new(), stream);
        let (mut sender, mut connection) = handshake.await.unwrap();
        let request = Request::get("https://a/").body(String::new()).unwrap();
        tokio::select! {
            answer = sender.send_request(request) => assert_eq!(answer.unwrap().status(), 404),
            ended = &mut connection => panic!("{ended:?}"),
        }
        assert_eq!(connection.current_max_send_streams(), 1);
    }
}
