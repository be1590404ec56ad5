//! Carries requests to servers and responses back, piece by piece and through the weather.
//!
//! What is on its way belongs to the network. So a request can arrive after its sender has given
//! up or died, it can arrive twice, and a handler can be cancelled at any of its waits.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::http::{Request, Response, response};
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::random_range;
use roomstate_federation::{ClientError, RequestTransport};
use roomstate_server::Routers;
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use tower_service::Service;

use super::trace;
use crate::loopback::Fate;
use crate::testbed::weather::{Conditions, Trouble};

/// What cannot get through is sent again for this long, and then its connection breaks.
const RESENDING: Duration = Duration::from_secs(10);
/// The share of servers' requests that arrive twice, in good weather and in bad.
const DOUBLED: [f64; 2] = [0.01, 0.15];

pub struct Network {
    pub names: Vec<String>,
    pub conditions: Mutex<Conditions>,
    /// For each server that listens, where its handlers run.
    ports: Mutex<Vec<Option<(Handle, Routers)>>>,
    /// The longest that a piece takes in good weather.
    latency: Duration,
    runtime: Handle,
}

/// One server's way out.
pub struct Line(pub Arc<Network>, pub usize);

/// A caller and the server that it calls. A caller without a number is a client of the local API.
#[derive(Clone, Copy)]
struct Route {
    caller: Option<usize>,
    server: usize,
}

/// A response travels as its head, some data and its end. Without that end, it has broken off.
enum Piece {
    Head(response::Parts),
    Data(Bytes),
    End,
}

impl Network {
    pub fn new(servers: usize, latency: Duration, runtime: Handle) -> Arc<Self> {
        let names = (0..servers).map(|number| format!("s{number}.test:8448")).collect();
        let (ports, conditions) = (Mutex::new(vec![None; servers]), Mutex::default());
        Arc::new(Self { names, conditions, ports, latency, runtime })
    }

    /// Hands a server's requests to these routers, on the runtime that calls this.
    pub fn listen(&self, server: usize, routers: Routers) {
        self.ports.lock()[server] = Some((Handle::current(), routers));
    }

    /// Refuses requests to a server from now on.
    pub fn close(&self, server: usize) {
        let _port = self.ports.lock()[server].take();
    }

    /// Sends a request from a server, or else from a client. `None` if no response begins.
    pub fn send(
        self: &Arc<Self>,
        caller: Option<usize>,
        server: usize,
        request: Request<Body>,
    ) -> impl Future<Output = Option<Response<Body>>> + use<> {
        let (back, mut pieces) = unbounded_channel();
        self.runtime.spawn(self.clone().convey(Route { caller, server }, request, back));
        async move {
            let Piece::Head(head) = pieces.recv().await? else { return None };
            Some(Response::from_parts(head, body_of(pieces)))
        }
    }

    async fn convey(
        self: Arc<Self>,
        route: Route,
        request: Request<Body>,
        back: UnboundedSender<Piece>,
    ) {
        let (head, body) = request.into_parts();
        let request =
            Request::from_parts(head, to_bytes(body, usize::MAX).await.unwrap_or_default());
        let is_bad =
            matches!(self.conditions.lock().trouble, Some(Trouble::Slow(_) | Trouble::Lossy(_)));
        if route.caller.is_some() && rand::random_bool(DOUBLED[usize::from(is_bad)]) {
            let (network, request) = (self.clone(), request.clone());
            self.runtime.spawn(async move {
                sleep(Duration::from_millis(1 << random_range(0..12))).await;
                let (back, _unread) = unbounded_channel();
                network.exchange(route, request, &back).await
            });
        }
        // That the caller has hung up is news which has to travel too.
        let hung_up = async {
            back.closed().await;
            self.travel(route, true).await;
            self.travel(route, true).await
        };
        tokio::select! {
            _ = self.exchange(route, request, &back) => {}
            _ = hung_up => {}
        }
    }

    async fn exchange(
        &self,
        route: Route,
        request: Request<Bytes>,
        back: &UnboundedSender<Piece>,
    ) -> Option<()> {
        self.travel(route, true).await?;
        let (runtime, routers) = self.ports.lock()[route.server].clone()?;
        let caller = route.caller.map_or("client".into(), |caller| format!("s{caller}"));
        let (method, uri, body) = (request.method(), request.uri(), request.body());
        let what = format!("{caller} > s{} {method} {uri}", route.server);
        trace::note(format_args!("{what} ({} bytes, {})", body.len(), trace::digest(body)));

        let mut router = if route.caller.is_some() { routers.federation } else { routers.local };
        let (out, mut written) = unbounded_channel();
        let _handler = AbortOnDropHandle::new(runtime.spawn(async move {
            let Ok(response) = router.call(request.map(Body::from)).await;
            write(response, &what, out).await
        }));
        loop {
            let mut pieces = Vec::new();
            (written.recv_many(&mut pieces, usize::MAX).await > 0).then_some(())?;
            self.travel(route, false).await?;
            pieces.into_iter().for_each(|piece| drop(back.send(piece)));
        }
    }

    /// Takes the time of one way, to the server or back. `None` if the connection breaks.
    async fn travel(&self, Route { caller, server }: Route, outward: bool) -> Option<()> {
        let (Some(caller), began) = (caller, Instant::now()) else { return Some(()) };
        let (from, to) = if outward { (caller, server) } else { (server, caller) };
        while began.elapsed() < RESENDING {
            let (fate, usual) = (self.conditions.lock().fate(caller, from, to), self.latency);
            let delay = match fate {
                Fate::Pass => usual.mul_f64(rand::random()),
                Fate::Delay(more) => usual + more,
                Fate::Reset => return None,
                Fate::Drop => {
                    sleep(Duration::from_millis(200) + began.elapsed()).await;
                    continue;
                }
            };
            sleep(delay).await;
            return Some(());
        }
        None
    }
}

async fn write(response: Response<Body>, what: &str, out: UnboundedSender<Piece>) -> Option<()> {
    let (head, body) = response.into_parts();
    let (status, mut body, mut all) = (head.status, body.into_data_stream(), Vec::new());
    out.send(Piece::Head(head)).ok()?;
    while let Some(data) = body.next().await {
        let data = data.ok()?;
        all.extend_from_slice(&data);
        out.send(Piece::Data(data)).ok()?;
    }
    match status.is_success() {
        true => trace::note(format_args!("{what}: {} bytes, {}", all.len(), trace::digest(&all))),
        false => trace::note(format_args!("{what}: {status} {}", String::from_utf8_lossy(&all))),
    }
    out.send(Piece::End).ok()
}

fn body_of(pieces: UnboundedReceiver<Piece>) -> Body {
    Body::from_stream(stream::try_unfold(pieces, async |mut pieces| match pieces.recv().await {
        Some(Piece::Data(data)) => Ok(Some((data, pieces))),
        Some(Piece::End) => Ok(None),
        _ => Err(io::Error::from(io::ErrorKind::ConnectionReset)),
    }))
}

impl RequestTransport for Line {
    fn carry(
        &self,
        server: &str,
        request: Request<Body>,
    ) -> BoxFuture<'static, Result<Response<Body>, ClientError>> {
        let Self(network, caller) = self;
        let server = network.names.iter().position(|name| name == server);
        let sent = server.map(|server| network.send(Some(*caller), server, request));
        Box::pin(async move {
            let unreachable = |why: &str| ClientError::Unreachable(why.into());
            let response = sent.ok_or_else(|| unreachable("no such server"))?.await;
            response.ok_or_else(|| unreachable("the connection was refused, or broke"))
        })
    }
}

impl std::fmt::Debug for Line {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0.names[self.1])
    }
}
