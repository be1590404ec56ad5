//! Floods from one address, against a listener with its default limits.

use std::future::pending;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::Path;
use axum::routing::{get, post};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use roomstate_event::SigningKey;
use roomstate_federation::{
    Client, ClientError, ClientSettings, Identity, Lane, Limits, Listener, Proxies, read_body,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

/// Only so that a broken listener fails its test and does not hang it.
const PATIENCE: Duration = Duration::from_secs(60);
/// More than the system's buffers and a client's window take.
const LARGE_BYTES: usize = 24 << 20;

/// Serves `/`, `/large`, `/busy`, which holds its thread, and `/hold`, which reads its body and never
/// answers. Counts the requests held.
fn serve(tls: bool, limits: Limits) -> (SocketAddr, Arc<AtomicUsize>) {
    let identity = tls.then(|| Identity::self_signed("127.0.0.1").unwrap());
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), identity, limits).unwrap();
    if tls {
        listener.add_quic().unwrap();
    }
    let (address, held) = (listener.local_addr().unwrap(), Arc::<AtomicUsize>::default());
    let counter = held.clone();
    let hold = async move |body| {
        let _body = read_body(body, 4 << 20).await?;
        counter.fetch_add(1, SeqCst);
        pending::<Result<(), roomstate_federation::MatrixError>>().await
    };
    let routes = Router::new().route("/", get(async || ())).route("/hold", post(hold));
    let work = async |Path(ms)| std::thread::sleep(Duration::from_millis(ms));
    let routes = routes.route("/busy/{ms}", get(work));
    let routes = routes.route("/large", get(async || vec![0; LARGE_BYTES]));
    tokio::spawn(listener.serve(routes, pending()));
    (address, held)
}

fn trial_client(quic: bool) -> Client {
    let (accept_self_signed, allow_private_addresses) = (true, true);
    let settings =
        ClientSettings { accept_self_signed, allow_private_addresses, quic, ..Default::default() };
    Client::new(SigningKey::from_seed("a.example", "a", [1; 32]), &settings).unwrap()
}

async fn request(server: SocketAddr, from: u8, head: &str, body_bytes: usize) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, from], 0).into()).unwrap();
    let mut stream = socket.connect(server).await.unwrap();
    let head = format!("{head}\r\nHost: x\r\nContent-Length: {body_bytes}\r\n\r\n");
    let _ = stream.write_all(&[head.into_bytes(), vec![0; body_bytes]].concat()).await;
    stream
}

/// The status of the answer, or nothing if the connection is closed.
async fn status(mut stream: impl AsyncRead + Unpin) -> String {
    let mut line = [0; 12];
    let read = timeout(PATIENCE, stream.read_exact(&mut line)).await.unwrap();
    read.map_or(String::new(), |_| String::from_utf8_lossy(&line[9..]).into())
}

async fn until_held(held: &AtomicUsize, count: usize) {
    let wait = async {
        while held.load(SeqCst) < count {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(PATIENCE, wait).await.unwrap();
}

#[tokio::test]
async fn a_loopback_address_gets_its_share_of_connections_and_cannot_claim_another_address() {
    let (server, held) = serve(false, Limits::default());
    let (mut flood, limit) = (Vec::new(), Limits::default().connections_per_address);
    for number in 0..limit {
        let head = format!("POST /hold HTTP/1.1\r\nX-Forwarded-For: 8.8.8.{number}");
        flood.push(request(server, 2, &head, 0).await);
    }
    until_held(&held, limit).await;
    assert_eq!(status(request(server, 2, "GET / HTTP/1.1", 0).await).await, "");
    assert_eq!(status(request(server, 3, "GET / HTTP/1.1", 0).await).await, "200");
}

#[tokio::test]
async fn a_proxy_s_clients_are_limited_one_by_one() {
    let proxies = Proxies::parse(&["127.0.0.2".into()]).unwrap();
    let (server, held) = serve(false, Limits { proxies, ..Limits::default() });
    let (mut flood, limit) = (Vec::new(), Limits::default().requests_per_address);
    for _ in 0..limit {
        flood.push(request(server, 2, "POST /hold HTTP/1.1\r\nX-Forwarded-For: 8.8.8.8", 0).await);
    }
    until_held(&held, limit).await;
    for (client, expected) in [("8.8.8.8", "429"), ("1.1.1.1, 8.8.8.8", "429"), ("8.8.4.4", "200")]
    {
        let head = format!("GET / HTTP/1.1\r\nX-Forwarded-For: {client}");
        assert_eq!(status(request(server, 2, &head, 0).await).await, expected);
    }
}

#[tokio::test]
async fn one_address_cannot_take_all_the_memory_for_bodies() {
    let (server, held) = serve(false, Limits::default());
    let mut flood = Vec::new();
    for count in 1..=4 {
        flood.push(request(server, 2, "POST /hold HTTP/1.1", 4 << 20).await);
        until_held(&held, count).await;
    }
    assert_eq!(status(request(server, 2, "POST /hold HTTP/1.1", 50 << 10).await).await, "429");
    assert_eq!(status(request(server, 2, "GET / HTTP/1.1", 0).await).await, "200");
    flood.push(request(server, 3, "POST /hold HTTP/1.1", 4 << 20).await);
    until_held(&held, 5).await;
}

#[tokio::test]
async fn one_address_gets_its_share_of_handlers_over_http2_and_over_quic() {
    for (quic, lane) in [(false, Lane::Bulk), (true, Lane::Join)] {
        let (server, held) = serve(true, Limits::default());
        let clients = [(); 20].map(|()| trial_client(quic));
        let hold = |client: &Client| {
            client.post(&server.to_string(), "/hold").lane(lane).timeout(PATIENCE).send()
        };
        let flood: FuturesUnordered<_> = clients.iter().cycle().take(400).map(hold).collect();
        let limit = Limits::default().requests_per_address;
        let mut refusals = flood.take(400 - limit);
        while let Some(refusal) = refusals.next().await {
            assert!(matches!(refusal, Err(ClientError::Refused(error)) if error.status == 429));
        }
        until_held(&held, limit).await;
        assert_eq!(held.load(SeqCst), limit);
    }
}

/// A slower machine only makes the flood take longer, so it cannot fail this test.
#[tokio::test(flavor = "multi_thread")]
async fn one_address_gets_its_share_of_the_processor_on_every_transport_and_behind_a_proxy() {
    const WORK: Duration = Duration::from_millis(20);
    const REQUESTS: u32 = 50;
    let flood = async |lane: Option<Lane>, proxies: &[String]| {
        let limits = Limits {
            proxies: Proxies::parse(proxies).unwrap(),
            cpu_percent_per_address: 10,
            ..Limits::default()
        };
        let (server, _) = serve(lane.is_some(), limits);
        let (client, began) = (trial_client(matches!(lane, Some(Lane::Join))), Instant::now());
        for _ in 0..REQUESTS {
            let path = format!("/busy/{}", WORK.as_millis());
            match lane {
                Some(lane) => {
                    drop(client.get(&server.to_string(), path).lane(lane).send().await.unwrap());
                }
                None => {
                    let head = format!("GET {path} HTTP/1.1\r\nX-Forwarded-For: 8.8.8.8");
                    assert_eq!(status(request(server, 2, &head, 0).await).await, "200");
                }
            }
        }
        began.elapsed()
    };
    // A tenth of a core, of which five seconds' worth may be used at once.
    let least = WORK * (REQUESTS - 1) * 10 - Duration::from_secs(5);
    let proxy = ["127.0.0.2".to_owned()];
    let floods =
        [(None, &[][..]), (None, &proxy), (Some(Lane::Bulk), &[]), (Some(Lane::Join), &[])];
    for took in join_all(floods.map(|(lane, proxies)| flood(lane, proxies))).await {
        assert!(took >= least, "{took:?}");
    }
}

#[tokio::test]
async fn one_address_cannot_fill_the_memory_with_answers_that_it_does_not_read() {
    let (server, _) = serve(false, Limits::default());
    let mut unread = Vec::new();
    for _ in 0..8 {
        let mut stream = request(server, 2, "GET /large HTTP/1.1", 0).await;
        unread.push((status(&mut stream).await, stream));
    }
    assert_eq!(unread[0].0, "200");
    assert_eq!(unread[7].0, "429");
    assert_eq!(status(request(server, 2, "GET / HTTP/1.1", 0).await).await, "200");
    assert_eq!(status(request(server, 3, "GET /large HTTP/1.1", 0).await).await, "200");
}

#[tokio::test]
async fn unread_answers_count_over_http2_and_over_quic_and_those_that_are_read_do_not() {
    for (quic, lane) in [(false, Lane::Bulk), (true, Lane::Join)] {
        let (server, _) = serve(true, Limits::default());
        let ask = || {
            let request = trial_client(quic).get(&server.to_string(), "/large").lane(lane);
            request.timeout(PATIENCE).max_response_bytes(LARGE_BYTES).send()
        };
        for _ in 0..4 {
            assert_eq!(ask().await.unwrap().bytes().await.unwrap().len(), LARGE_BYTES);
        }
        let unread = join_all([(); 8].map(|()| ask())).await;
        let is_refused = |it: &_| matches!(it, Err(ClientError::Refused(it)) if it.status == 429);
        assert!(unread.iter().any(is_refused));
    }
}

/// Rooms work on those threads, and a stranger can have any number of slow names looked up.
#[test]
fn looking_up_a_name_takes_no_blocking_thread() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
        let (server, _) = serve(true, Limits::default());
        let (_keep_busy, busy) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || busy.recv());
        let request = trial_client(false).get(&format!("localhost:{}", server.port()), "/");
        request.timeout(PATIENCE).send().await.unwrap();
    });
}

#[tokio::test(start_paused = true)]
async fn attempts_to_connect_that_nobody_waits_for_do_not_pile_up() {
    let silent = std::net::TcpListener::bind("0.0.0.0:0").unwrap();
    let (client, port) = (trial_client(false), silent.local_addr().unwrap().port());
    for number in 0..500 {
        let server = format!("127.1.{}.{}:{port}", number / 250, number % 250);
        assert!(client.get(&server, "/").send().now_or_never().is_none());
    }
    sleep(Duration::from_millis(1)).await;
    let tasks = tokio::runtime::Handle::current().metrics().num_alive_tasks();
    assert!(tasks < 150, "{tasks}");
}

#[tokio::test]
async fn a_join_s_attempt_to_connect_is_repeated_while_the_first_has_no_answer() {
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = proxy.local_addr().unwrap().to_string();
    let settings = ClientSettings {
        allow_private_addresses: true,
        proxy: Some(format!("http://{address}")),
        ..ClientSettings::default()
    };
    let client = Client::new(SigningKey::from_seed("a", "a", [1; 32]), &settings).unwrap();
    client.preconnect(&address, Lane::Join);
    let _unanswered = proxy.accept().await.unwrap();
    assert!(timeout(PATIENCE, proxy.accept()).await.is_ok());
}
