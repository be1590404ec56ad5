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
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use roomstate_event::SigningKey;
use roomstate_federation::{
    Client, ClientError, ClientSettings, Identity, Lane, Limits, Listener, Proxies, read_body,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

/// Only so that a broken listener fails its test and does not hang it.
const PATIENCE: Duration = Duration::from_secs(60);

/// Serves `/`, `/busy`, which holds its thread, and `/hold`, which reads its body and never answers.
/// Counts the requests held.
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
async fn status(mut stream: TcpStream) -> String {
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
