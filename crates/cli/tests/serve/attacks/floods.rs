//! Floods of unsigned requests from one loopback address, which is not listed as a proxy.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::Router;
use roomstate_event::{EventId, SigningKey};
use roomstate_federation::{Client, ClientError, ClientSettings, Lane};
use serde_json::json;
use tokio::net::{TcpListener, TcpSocket, UdpSocket};

use crate::harness::eventually;
use crate::scene::Scene;
use crate::strangers::Stranger;

const FLOOD_ADDRESS: [u8; 4] = [127, 0, 0, 2];
/// The requests under way in each flood, which are more than one address may have.
const REQUESTS: usize = 400;

/// Each client has a connection of its own. One over QUIC carries only 32 requests at once, and
/// the server would never see those that wait for a stream.
fn clients(quic: bool) -> usize {
    if quic { 16 } else { 4 }
}

/// A port that passes all that it gets on to `server`, from the flood's address. It serves one client.
/// For `quic`, TCP gets no answer, so that it cannot win the race.
async fn detour(server: SocketAddr, quic: bool) -> SocketAddr {
    let (tcp, udp) = loop {
        let tcp = TcpListener::bind("127.0.0.1:0").await.unwrap();
        if let Ok(udp) = UdpSocket::bind(tcp.local_addr().unwrap()).await {
            break (tcp, udp);
        }
    };
    let (address, from) = (tcp.local_addr().unwrap(), SocketAddr::from((FLOOD_ADDRESS, 0)));
    tokio::spawn(async move {
        if quic {
            return std::future::pending().await;
        }
        while let Ok((mut near, _)) = tcp.accept().await {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(from).unwrap();
            let Ok(mut far) = socket.connect(server).await else { continue };
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    let far = UdpSocket::bind(from).await.unwrap();
    tokio::spawn(async move {
        let (mut client, mut out, mut back) = (address, vec![0; 1 << 16], vec![0; 1 << 16]);
        loop {
            let _ = tokio::select! {
                Ok((bytes, sender)) = udp.recv_from(&mut out) => {
                    client = sender;
                    far.send_to(&out[..bytes], server).await
                }
                Ok(bytes) = far.recv(&mut back) => udp.send_to(&back[..bytes], client).await,
            };
        }
    });
    address
}

/// Asks a witness for ever about heads that it has to wait for, or about very many. Counts the 429s.
async fn flood(server: SocketAddr, path: String, quic: bool, refusals: Arc<AtomicUsize>) {
    let (accept_self_signed, allow_private_addresses) = (true, true);
    let settings =
        ClientSettings { accept_self_signed, allow_private_addresses, quic, ..Default::default() };
    let client = Client::new(SigningKey::from_seed("a.invalid", "a", [1; 32]), &settings).unwrap();
    let (name, lane) =
        (detour(server, quic).await.to_string(), if quic { Lane::Join } else { Lane::Bulk });
    let keep_asking = async |number: usize| {
        let count = if number == 0 { 1300 } else { 1 };
        let heads = Vec::from_iter((0..count).map(|_| EventId::from_bytes(rand::random())));
        loop {
            let request = client.post(&name, &path).lane(lane).json(&json!({"heads": heads}));
            if matches!(request.send().await, Err(ClientError::Refused(it)) if it.status == 429) {
                refusals.fetch_add(1, Ordering::Relaxed);
            }
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    futures::future::join_all((0..REQUESTS / clients(quic)).map(keep_asking)).await;
}

#[test]
fn floods_from_one_address_over_tcp_and_quic_keep_no_newcomer_from_its_witnesses() {
    let (mut scene, flooder) = (Scene::new(3), Stranger::serving(Router::new()));
    let counts = [(1, false), (2, true)].map(|(witness, quic)| {
        let (server, refusals) = (scene.residents[witness].name.parse().unwrap(), Arc::default());
        for _ in 0..clients(quic) {
            let path = scene.remote_path("statement");
            flooder.runtime.spawn(flood(server, path, quic, Arc::<AtomicUsize>::clone(&refusals)));
        }
        refusals
    });
    scene.assert_survives(|scene| {
        for refusals in &counts {
            let before = refusals.load(Ordering::Relaxed);
            eventually(|| refusals.load(Ordering::Relaxed) > before);
        }
        let status = scene.join_through(&scene.newcomer(), &[&scene.residents[0].name], "verified");
        assert_eq!(status["basis"], "witnesses", "{status}");
    });
}
