//! Connecting where UDP is closed, filtered or slow, with the long certificate chains of public authorities, and to many servers.
//!
//! The clock stands still in these tests, so whatever ends has waited for no timer.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use axum::Router;
use axum::extract::{ConnectInfo, Request};
use axum::routing::get;
use futures::FutureExt;
use futures::future::pending;
use roomstate_event::{SigningKey, base64};
use roomstate_federation::{Client, ClientError, ClientSettings, Identity, Lane, Limits, Listener};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::Notify;
use tokio::time::Instant;

/// Only so that a test which does wait fails, and does not hang.
const PATIENCE: Duration = Duration::from_secs(20);
const OVER_TCP: &str = "HTTP/2.0";
const OVER_QUIC: &str = "HTTP/1.1";

/// Runs a test while a blocking task keeps the paused clock from moving on.
async fn without_waiting<T>(test: impl Future<Output = T>) -> T {
    let (_is_running, end) = std::sync::mpsc::channel::<()>();
    let watch = tokio::task::spawn_blocking(move || end.recv_timeout(PATIENCE));
    let began = Instant::now();
    tokio::select! {
        outcome = test => (assert_eq!(began, Instant::now()), outcome).1,
        _ = watch => panic!("it waits for a timer"),
    }
}

/// A listener that says over which version of HTTP it was asked.
fn serve(identity: Identity, has_quic: bool) -> SocketAddr {
    let listener = loop {
        let any_port = ([127, 0, 0, 1], 0).into();
        let mut it = Listener::bind(any_port, Some(identity.clone()), Limits::default()).unwrap();
        if !has_quic || it.add_quic().is_ok() {
            break it;
        }
    };
    let address = listener.local_addr().unwrap();
    let version = async |request: Request| format!("{:?}", request.version());
    tokio::spawn(listener.serve(Router::new().route("/", get(version)), pending()));
    address
}

fn self_signed() -> Identity {
    Identity::self_signed("127.0.0.1").unwrap()
}

/// An identity whose certificate has about so many bytes.
fn with_chain_of(bytes: usize) -> Identity {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let names = Vec::from_iter((0..bytes / 50).map(|it| format!("{it:040}.example")));
    let certificate = rcgen::CertificateParams::new(names).unwrap().self_signed(&key).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let write = |label: &str, der: &[u8]| {
        let (text, path) = (base64::encode(der), folder.path().join(label));
        let padding = "=".repeat(text.len().wrapping_neg() % 4);
        let pem = format!("-----BEGIN {label}-----\n{text}{padding}\n-----END {label}-----\n");
        std::fs::write(&path, pem).map(|()| path).unwrap()
    };
    let files =
        [write("CERTIFICATE", certificate.der()), write("PRIVATE KEY", &key.serialize_der())];
    Identity::from_pem_files(&files[0], &files[1]).unwrap()
}

fn client() -> Client {
    let (accept_self_signed, allow_private_addresses, quic) = (true, true, true);
    let settings =
        ClientSettings { accept_self_signed, allow_private_addresses, quic, ..Default::default() };
    Client::new(SigningKey::from_seed("a.example", "a", [1; 32]), &settings).unwrap()
}

async fn ask(client: &Client, server: impl ToString) -> Result<bytes::Bytes, ClientError> {
    client.get(&server.to_string(), "/").lane(Lane::Join).send().await?.bytes().await
}

/// A TCP port and a UDP port of one number.
async fn front() -> (TcpListener, UdpSocket, SocketAddr) {
    loop {
        let tcp = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = tcp.local_addr().unwrap();
        if let Ok(udp) = UdpSocket::bind(address).await {
            return (tcp, udp, address);
        }
    }
}

/// Passes one caller's packets on to a server, and the answers back once `may_answer` has ended. Counts the caller's
/// flights: a packet that follows an answer begins a new one.
fn relay_udp(
    front: UdpSocket,
    server: SocketAddr,
    may_answer: impl Future<Output = ()> + Send + 'static,
) -> Arc<AtomicUsize> {
    let flights = Arc::new(AtomicUsize::new(1));
    let counter = flights.clone();
    tokio::spawn(async move {
        let (back, mut packet) = (UdpSocket::bind("127.0.0.1:0").await.unwrap(), [0; 2048]);
        let (mut caller, mut may_answer, mut is_open) = (server, Box::pin(may_answer), false);
        let mut is_answered = false;
        loop {
            tokio::select! {
                _ = front.readable() => {}
                _ = back.readable(), if is_open => {}
                () = &mut may_answer, if !is_open => is_open = true,
            }
            while let Ok((length, from)) = front.try_recv_from(&mut packet) {
                counter.fetch_add(std::mem::take(&mut is_answered).into(), SeqCst);
                caller = from;
                back.send_to(&packet[..length], server).await.unwrap();
            }
            settle().await;
            while is_open && let Ok(length) = back.try_recv(&mut packet) {
                is_answered = true;
                front.send_to(&packet[..length], caller).await.unwrap();
            }
            settle().await;
        }
    });
    flights
}

/// Lets all other tasks of this thread do what they can.
async fn settle() {
    for _ in 0..100 {
        tokio::task::yield_now().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_or_filtered_udp_port_costs_no_wait() {
    without_waiting(async {
        assert_eq!(ask(&client(), serve(self_signed(), false)).await.unwrap(), OVER_TCP);

        let ((tcp, _filter, address), server) = (front().await, serve(self_signed(), true));
        tokio::spawn(async move {
            let (mut near, _) = tcp.accept().await.unwrap();
            tokio::io::copy_bidirectional(&mut near, &mut TcpStream::connect(server).await?).await
        });
        assert_eq!(ask(&client(), address).await.unwrap(), OVER_TCP);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_server_that_is_down_costs_no_wait() {
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let outcome = without_waiting(ask(&client(), closed.local_addr().unwrap())).await;
    assert!(matches!(outcome, Err(ClientError::Unreachable(_))));
}

#[tokio::test(start_paused = true)]
async fn a_listener_whose_quic_is_late_makes_no_second_handshake() {
    let ((tcp, udp, address), server) = (front().await, serve(self_signed(), true));
    let has_hello = Arc::new(Notify::new());
    relay_udp(udp, server, has_hello.clone().notified_owned());
    let answer_over_tcp = async {
        let (mut near, _) = tcp.accept().await.unwrap();
        let (mut far, mut bytes) = (TcpStream::connect(server).await.unwrap(), vec![0; 4096]);
        let length = near.read(&mut bytes).await.unwrap();
        for _ in 0..10 {
            settle().await;
        }
        far.write_all(&bytes[..length]).await.unwrap();
        settle().await;
        has_hello.notify_one();
        assert_eq!(near.read(&mut bytes).await.unwrap(), 0);
        far.shutdown().await.unwrap();
        far.read(&mut bytes).await.unwrap()
    };
    let client = client();
    let both = without_waiting(async { tokio::join!(ask(&client, address), answer_over_tcp) });
    let (version, bytes_over_tcp) = both.await;
    assert_eq!((version.unwrap(), bytes_over_tcp), (OVER_QUIC.into(), 0));
}

#[tokio::test(start_paused = true)]
async fn an_answer_over_quic_takes_two_round_trips_also_with_a_long_chain() {
    for chain_bytes in [0, 3400, 4200, 6000] {
        let (_silent, udp, address) = front().await;
        let flights = relay_udp(udp, serve(with_chain_of(chain_bytes), true), async {});
        assert_eq!(without_waiting(ask(&client(), address)).await.unwrap(), OVER_QUIC);
        assert_eq!(flights.load(SeqCst), 2, "{chain_bytes}");
    }
}

#[cfg(target_os = "linux")]
#[tokio::test(start_paused = true)]
async fn deliveries_keep_one_connection_for_each_living_server_among_dead_ones() {
    const LIVING: usize = 200;
    rlimit::increase_nofile_limit(1 << 16).unwrap();
    let limits =
        Limits { connections_per_address: 0, cpu_percent_per_address: 0, ..Limits::default() };
    let listener = Listener::bind(([0, 0, 0, 0], 0).into(), Some(self_signed()), limits).unwrap();
    let silent = TcpListener::bind("0.0.0.0:0").await.unwrap();
    let ports = [listener.local_addr(), silent.local_addr()].map(|it| it.unwrap().port());
    let caller = async |ConnectInfo(it): ConnectInfo<SocketAddr>| it.to_string();
    tokio::spawn(listener.serve(Router::new().route("/", get(caller)), pending()));
    let (client, mut connections) = (client(), HashSet::new());
    without_waiting(async {
        for number in (0..LIVING).cycle().take(3 * LIVING) {
            let [living, dead] = ports.map(|port| {
                client
                    .get(&format!("127.1.0.{}:{port}", number + 1), "/")
                    .lane(Lane::Delivery)
                    .send()
            });
            assert!(dead.now_or_never().is_none());
            connections.insert((number, living.await.unwrap().bytes().await.unwrap()));
        }
    })
    .await;
    assert_eq!(connections.len(), LIVING);
}
