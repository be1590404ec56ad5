//! Real listeners and clients on loopback.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use axum::Router;
use axum::extract::{ConnectInfo, Request};
use axum::middleware::{Next, from_fn};
use axum::routing::{get, post};
use futures::FutureExt;
use futures::future::{join_all, pending};
use parking_lot::Mutex;
use roomstate_event::{Keys, SigningKey};
use roomstate_federation::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

const KEY_ID: &str = "ed25519:a";

struct Node {
    name: String,
    client: Client,
    keyring: Keyring,
    gossip: Gossip,
    heard: mpsc::UnboundedReceiver<Vec<u8>>,
    saved: Arc<Mutex<Vec<(String, String)>>>,
    key_requests: Arc<AtomicUsize>,
    serving: JoinHandle<()>,
}

fn trial() -> ClientSettings {
    ClientSettings { accept_self_signed: true, allow_private_addresses: true, ..Default::default() }
}

fn key_of(server: &str, seed: u8) -> SigningKey {
    SigningKey::from_seed(server, KEY_ID, [seed; 32])
}

/// A server that echoes signed requests, and relays every rumour but those that begin with "bad".
fn node(seed: u8, notaries: &[&Node], settings: ClientSettings) -> Node {
    let identity = Identity::self_signed("127.0.0.1").unwrap();
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), Some(identity), Limits::default());
    let listener = listener.unwrap();
    let name = listener.local_addr().unwrap().to_string();
    let client = Client::new(key_of(&name, seed), &settings).unwrap();
    let saved = Arc::<Mutex<Vec<_>>>::default();
    let disk = saved.clone();
    let save = Box::new(move |name: &str, json: Option<&str>| {
        disk.lock().push((name.into(), json.unwrap().into()))
    });
    let notaries = notaries.iter().map(|notary| notary.name.as_str().into()).collect();
    let keyring = Keyring::new(client.clone(), Keys::default(), notaries, save);

    let (hear, heard) = mpsc::unbounded_channel();
    let gossip = Gossip::start(client.clone(), "/gossip".into(), move |rumour| {
        let good = !rumour.data.starts_with(b"bad");
        hear.send(rumour.data).unwrap();
        async move { if good { Validation::Relay } else { Validation::Ignore } }.boxed()
    });
    let mesh = gossip.clone();
    let key_requests = Arc::<AtomicUsize>::default();
    let counter = key_requests.clone();
    let router = Router::new()
        .route(
            "/echo",
            post(async |signed: Signed| [signed.origin.as_bytes(), &signed.body].concat()),
        )
        .route(
            "/gossip",
            get(async move |signed: Signed| {
                mesh.accept(mesh.permit(&signed.origin), signed.upgrade)
            }),
        )
        .merge(keyring.routes().layer(from_fn(move |request: Request, next: Next| {
            counter.fetch_add(1, SeqCst);
            next.run(request)
        })))
        .with_state(keyring.clone());
    let serving = tokio::spawn(listener.serve(router, pending()));
    Node { name, client, keyring, gossip, heard, saved, key_requests, serving }
}

async fn echo(client: &Client, server: &str) -> Result<bytes::Bytes, ClientError> {
    client.post(server, "/echo?x=%24").bytes(&b"\xff!"[..]).send().await?.bytes().await
}

fn errcode(result: Result<impl Sized, ClientError>) -> String {
    match result.map(drop) {
        Err(ClientError::Refused(error)) => error.errcode.into(),
        other => panic!("not a refusal: {other:?}"),
    }
}

#[tokio::test]
async fn many_signed_requests_share_one_connection_and_one_key_fetch() {
    let (a, b) = (node(1, &[], trial()), node(2, &[], trial()));
    for reply in join_all((0..50).map(|_| echo(&a.client, &b.name))).await {
        assert_eq!(reply.unwrap(), [a.name.as_bytes(), b"\xff!"].concat());
    }
    assert_eq!((a.client.connections(), a.key_requests.load(SeqCst)), (1, 1));
    let json = a.client.post(&b.name, "/echo").json(&serde_json::json!({"b": 1.5, "a": "é"}));
    json.send().await.unwrap();
}

/// Anybody can delegate a name to an honest server, and would then spend that server's shares.
#[tokio::test]
async fn a_name_that_only_leads_to_an_address_does_not_count_against_those_that_ask_from_it() {
    let [us, asker, called] = [1, 2, 3].map(|seed| node(seed, &[], trial()));
    let address_of = |it: &Node| us.client.address_of(&it.name, &Proxies::default()).unwrap().0;
    echo(&asker.client, &us.name).await.unwrap();
    for other in [&asker, &called] {
        us.client.post(&other.name, "/echo").lane(Lane::Bulk).send().await.unwrap();
    }
    assert_eq!(address_of(&asker), Some([127, 0, 0, 1].into()));
    assert!(address_of(&called).is_some() && address_of(&called) != address_of(&asker));
}

#[tokio::test]
async fn impostors_and_oversized_bodies_are_refused() {
    let (a, b) = (node(1, &[], trial()), node(2, &[], trial()));
    let impostor = Client::new(key_of(&a.name, 9), &trial()).unwrap();
    assert_eq!(errcode(echo(&impostor, &b.name).await), "M_UNAUTHORIZED");
    let alias = b.name.replace("127.0.0.1", "localhost");
    assert_eq!(errcode(echo(&a.client, &alias).await), "M_UNAUTHORIZED");
    let large = a.client.post(&b.name, "/echo").bytes(vec![0; 5 << 20]);
    assert_eq!(errcode(large.send().await), "M_TOO_LARGE");
    let reply = a.client.post(&b.name, "/echo").max_response_bytes(4).send().await.unwrap();
    assert!(matches!(reply.bytes().await, Err(ClientError::BadResponse(_))));
}

#[tokio::test]
async fn private_addresses_and_self_signed_certificates_need_permission() {
    let b = node(2, &[], trial());
    let client = |settings| Client::new(key_of("a.example", 1), &settings).unwrap();
    let public_only = client(ClientSettings { allow_private_addresses: false, ..trial() });
    for name in [b.name.clone(), b.name.replace("127.0.0.1", "localhost")] {
        assert!(matches!(echo(&public_only, &name).await, Err(ClientError::PrivateAddress)));
    }
    let strict = client(ClientSettings { accept_self_signed: false, ..trial() });
    let error = echo(&strict, &b.name).await.unwrap_err();
    assert!(error.to_string().contains("certificate"), "{error}");
}

#[tokio::test]
async fn keys_of_a_vanished_server_count_only_with_our_own_notary_s_signature() {
    let (notary, stranger) = (node(1, &[], trial()), node(2, &[], trial()));
    let gone = node(3, &[], trial());
    let wanted = vec![(gone.name.clone(), KEY_ID.to_owned())];
    let carrier = node(4, &[&notary], trial());
    notary.keyring.obtain_one(&gone.name, KEY_ID).await.unwrap();
    let document = KeyDocument::publishing(&key_of(&gone.name, 3), &[], 1).unwrap();
    let forged = KeyDocument::publishing(&key_of(&gone.name, 9), &[], 1).unwrap();
    let countersigned = |document: &KeyDocument, name: &str, seed| {
        document.countersigned(&key_of(name, seed)).unwrap()
    };
    assert!(!carrier.keyring.offer(&forged).await);
    assert!(!carrier.keyring.offer(&countersigned(&forged, &stranger.name, 2)).await);
    assert!(!carrier.keyring.offer(&countersigned(&forged, &notary.name, 9)).await);
    assert!(carrier.keyring.offer(&countersigned(&document, &notary.name, 1)).await);
    assert!(carrier.keyring.offer(&countersigned(&forged, &notary.name, 1)).await);
    let first = key_of(&gone.name, 3).verifying_key();
    assert!(carrier.keyring.keys().contains(&gone.name, KEY_ID, &first), "replaced");

    // A name that nothing listens on stands for the server after it has gone.
    gone.serving.abort();
    let _ = gone.serving.await;
    let distrustful = node(5, &[&stranger], trial());
    assert_eq!(distrustful.keyring.obtain(wanted.clone(), Some(&carrier.name)).await, wanted);
    let via_carrier = node(6, &[&notary], trial());
    let before = notary.key_requests.load(SeqCst);
    assert_eq!(via_carrier.keyring.obtain(wanted.clone(), Some(&carrier.name)).await, []);
    assert_eq!(notary.key_requests.load(SeqCst), before + 1, "only the notary's own key");
    assert_eq!(node(7, &[&notary], trial()).keyring.obtain(wanted, None).await, []);

    let restarted = node(8, &[], trial());
    for (name, json) in via_carrier.saved.lock().iter() {
        restarted.keyring.restore(name, json);
    }
    assert!(restarted.keyring.keys().get(&gone.name, KEY_ID).is_some());
    assert_eq!(restarted.keyring.notarised(&gone.name).len(), 2);
}

#[tokio::test]
async fn a_key_is_borrowed_only_from_enough_lenders_and_only_for_a_stranger_that_is_gone() {
    let [first, second, ignorant, gone] = [1, 2, 3, 4].map(|seed| node(seed, &[], trial()));
    for lender in [&first, &second] {
        lender.keyring.obtain_one(&gone.name, KEY_ID).await.unwrap();
    }
    gone.serving.abort();
    let _ = gone.serving.await;
    let (first, second, ignorant, gone) = (&first.name, &second.name, &ignorant.name, &gone.name);
    let borrows = async |replicas: &[&String], witnesses: &[&String], known: Option<&str>| {
        let (own, mut pinned) = (key_of("own.test", 5), Keys::default());
        known.inspect(|key_id| _ = pinned.insert(gone, key_id, own.verifying_key()));
        let client = Client::new(own, &trial()).unwrap();
        let keyring = Keyring::new(client, pinned, Vec::new(), Box::new(|_, _| ()));
        let [replicas, witnesses] =
            [replicas, witnesses].map(|names| names.iter().map(|it| it.as_str().into()).collect());
        keyring.borrow_from(KeySources {
            replicas,
            witnesses,
            threshold: 2,
            own_key_is_new: false,
        });
        keyring.obtain(vec![(gone.clone(), KEY_ID.into())], Some(first)).await;
        let is_believed = keyring.keys().get(gone, KEY_ID).is_some();
        assert_eq!(keyring.witness_keys([gone.as_str()]).get(gone, KEY_ID).is_some(), is_believed);
        (keyring.event_keys().get(gone, KEY_ID).is_some(), is_believed)
    };
    let (believed, for_events, unknown) = ((true, true), (true, false), (false, false));
    assert_eq!(borrows(&[first], &[], None).await, believed);
    assert_eq!(borrows(&[], &[first, second], None).await, believed);
    assert_eq!(borrows(&[], &[first, ignorant], None).await, unknown, "too few witnesses");
    assert_eq!(borrows(&[first], &[gone], None).await, for_events, "it is a witness");
    assert_eq!(borrows(&[], &[first, second, gone], None).await, for_events, "it is a witness");
    assert_eq!(borrows(&[], &[first, gone], None).await, unknown, "too few other witnesses");
    assert_eq!(
        borrows(&[first], &[], Some("ed25519:other")).await,
        unknown,
        "another key of it is known"
    );
    assert_eq!(borrows(&[], &[], None).await, unknown, "the carrier is no lender");

    let borrows_beside = async |notaries: &[&String]| {
        let client = Client::new(key_of("own.test", 5), &trial()).unwrap();
        let notaries = notaries.iter().map(|it| it.as_str().into()).collect();
        let keyring = Keyring::new(client, Keys::default(), notaries, Box::new(|_, _| ()));
        let replicas = vec![first.as_str().into()];
        keyring.borrow_from(KeySources { replicas, threshold: 1, ..KeySources::default() });
        keyring.obtain(vec![(gone.clone(), KEY_ID.into())], None).await;
        keyring.keys().knows(gone)
    };
    assert!(borrows_beside(&[ignorant]).await, "the notary has answered without the key");
    assert!(!borrows_beside(&[&"127.0.0.1:1".into()]).await, "no notary has answered");
    assert!(!borrows_beside(&[ignorant, gone]).await, "it is a notary");
}

#[tokio::test]
async fn a_stapled_key_saves_the_fetch() {
    let notary = node(1, &[], trial());
    let (newcomer, resident) = (node(2, &[&notary], trial()), node(3, &[&notary], trial()));
    tokio::spawn(newcomer.keyring.clone().keep_stapled());
    while newcomer.keyring.notarised(&newcomer.name).is_empty() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let before = newcomer.key_requests.load(SeqCst);
    echo(&newcomer.client, &resident.name).await.unwrap();
    assert_eq!(newcomer.key_requests.load(SeqCst), before);
}

#[tokio::test]
async fn a_server_without_a_notary_has_its_witnesses_fetch_its_key_beforehand() {
    let (newcomer, witness) = (node(1, &[], trial()), node(2, &[], trial()));
    let witnesses = vec![witness.name.as_str().into()];
    newcomer
        .keyring
        .borrow_from(roomstate_federation::KeySources { witnesses, ..Default::default() });
    let mut learnt = witness.keyring.learnt();
    tokio::spawn(newcomer.keyring.clone().keep_stapled());
    tokio::time::timeout(Duration::from_secs(60), learnt.changed()).await.unwrap().unwrap();
    let before = newcomer.key_requests.load(SeqCst);
    echo(&newcomer.client, &witness.name).await.unwrap();
    assert_eq!(newcomer.key_requests.load(SeqCst), before);
}

#[tokio::test]
async fn notaries_are_spared_while_a_key_s_own_server_answers() {
    let notary = node(1, &[], trial());
    let (newcomer, resident) = (node(2, &[], trial()), node(3, &[&notary], trial()));
    resident.keyring.obtain_one(&newcomer.name, KEY_ID).await.unwrap();
    assert_eq!((notary.key_requests.load(SeqCst), notary.client.connections()), (0, 0));
}

#[tokio::test]
async fn a_staple_is_kept_even_if_its_key_is_known_so_that_it_can_travel_on() {
    let notary = node(1, &[], trial());
    let (newcomer, resident) = (node(2, &[&notary], trial()), node(3, &[&notary], trial()));
    resident.keyring.prepare_for_answer(&notary.name).await;
    echo(&newcomer.client, &resident.name).await.unwrap();
    assert!(resident.keyring.notarised(&newcomer.name).is_empty());
    tokio::spawn(newcomer.keyring.clone().keep_stapled());
    newcomer.keyring.until_stapled().await;
    echo(&newcomer.client, &resident.name).await.unwrap();
    assert_eq!(resident.keyring.notarised(&newcomer.name).len(), 1);
}

#[tokio::test]
async fn nobody_can_pad_the_document_that_a_server_staples() {
    let mut notary = node(1, &[], trial());
    let (newcomer, resident) = (node(2, &[&notary], trial()), node(3, &[&notary], trial()));
    let own = KeyDocument::publishing(&key_of(&newcomer.name, 2), &[], now_ms() + (1 << 30));
    let sign = |it: KeyDocument, key| it.countersigned(&key).unwrap();
    let junk = (0..100).map(|number| key_of(&format!("{number}.example"), 9));
    let padded = junk.fold(sign(own.unwrap(), key_of(&notary.name, 1)), sign);
    for node in [&newcomer, &resident] {
        node.keyring.prepare_for_answer(&notary.name).await;
    }
    newcomer.keyring.offer(&padded).await;
    notary.serving.abort();
    let _ = (&mut notary.serving).await;

    tokio::spawn(newcomer.keyring.clone().keep_stapled());
    newcomer.keyring.until_stapled().await;
    echo(&newcomer.client, &resident.name).await.unwrap();
    assert!(resident.keyring.stapled_by(&newcomer.name).unwrap().json().len() < 1000);
    assert_eq!(resident.keyring.notarised(&newcomer.name).len(), 1);
}

/// A proxy that reports the target of each tunnel.
async fn proxy() -> (String, mpsc::UnboundedReceiver<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (report, targets) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let mut head = Vec::new();
            while !head.ends_with(b"\r\n\r\n") {
                head.push(client.read_u8().await.unwrap());
            }
            let target = String::from_utf8(head).unwrap().split(' ').nth(1).unwrap().to_owned();
            let mut server = TcpStream::connect(&target).await.unwrap();
            report.send(target).unwrap();
            client.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut server).await },
            );
        }
    });
    (url, targets)
}

#[tokio::test]
async fn gossip_goes_through_the_proxy_and_relays_only_what_is_valid() {
    let (url, mut targets) = proxy().await;
    let a = node(1, &[], ClientSettings { proxy: Some(url), ..trial() });
    let (b, mut c) = (node(2, &[], trial()), node(3, &[], trial()));
    a.gossip.dial(a.gossip.permit(&b.name));
    c.gossip.dial(c.gossip.permit(&b.name));
    assert_eq!(targets.recv().await.unwrap(), b.name);

    // Gossip forgets what is said before the mesh stands, so repeat until something arrives.
    for round in 0..=u8::MAX {
        a.gossip.publish(vec![b'b', b'a', b'd', round]);
        a.gossip.publish(vec![round; MAX_MESSAGE_BYTES]);
        if let Ok(heard) = tokio::time::timeout(Duration::from_millis(200), c.heard.recv()).await {
            return assert_eq!(heard.unwrap().len(), MAX_MESSAGE_BYTES);
        }
    }
    panic!("nothing was relayed");
}

#[tokio::test]
async fn slow_clients_lose_their_place() {
    let short = Duration::from_millis(200);
    let limits =
        Limits { connections: 1, header_timeout: short, body_timeout: short, ..Limits::default() };
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None, limits).unwrap();
    let address = listener.local_addr().unwrap();
    let router = Router::new().route("/", post(async |body| read_body(body, 100).await));
    tokio::spawn(listener.serve(router, pending()));

    let mut clients = Vec::new();
    let head = "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\n";
    for sent in ["", "POST / HT", &format!("{head}x"), &format!("{head}xy"), &format!("{head}xy")] {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(sent.as_bytes()).await.unwrap();
        clients.push(stream);
    }
    let mut replies = Vec::new();
    for client in &mut clients {
        let mut reply = [0; 12];
        let length = client.read(&mut reply).await.unwrap_or(0);
        replies.push(String::from_utf8_lossy(&reply[..length]).into_owned());
    }
    assert_eq!(replies, ["", "", "HTTP/1.1 408", "HTTP/1.1 200", "HTTP/1.1 200"]);
}

#[tokio::test]
async fn the_join_lane_takes_quic_or_tcp_whichever_answers_and_a_proxy_rules_out_quic() {
    let identity = Identity::self_signed("127.0.0.1").unwrap();
    let any_port = ([127, 0, 0, 1], 0).into();
    let mut listener = Listener::bind(any_port, Some(identity), Limits::default()).unwrap();
    listener.add_quic().unwrap();
    let name = listener.local_addr().unwrap().to_string();
    let version = async |request: Request| format!("{:?}", request.version()).repeat(10_000);
    let slow = async || tokio::time::sleep(Duration::from_secs(5)).await;
    let routes = Router::new().route("/", get(version)).route("/slow", get(slow));
    tokio::spawn(listener.serve(routes, pending()));

    // A name whose TCP port never gets to a handshake, and whose UDP port leads to the listener.
    let silent = TcpListener::bind(any_port).await.unwrap();
    let udp_only = silent.local_addr().unwrap();
    let (relay, target) =
        (tokio::net::UdpSocket::bind(udp_only).await.unwrap(), name.parse().unwrap());
    tokio::spawn(async move {
        let (mut packet, mut caller) = ([0; 2048], target);
        while let Ok((length, from)) = relay.recv_from(&mut packet).await {
            caller = if from == target { caller } else { from };
            let _ = relay
                .send_to(&packet[..length], if from == target { caller } else { target })
                .await;
        }
    });
    let ask = async |client: &Client, server: &str| {
        client.get(server, "/").lane(Lane::Join).send().await.unwrap().bytes().await.unwrap()
    };
    let quic = ClientSettings { quic: true, ..trial() };
    let (client, udp_only) =
        (Client::new(key_of("a.example", 1), &quic).unwrap(), udp_only.to_string());
    for reply in join_all((0..100).map(|_| ask(&client, &udp_only))).await {
        assert_eq!(reply, "HTTP/1.1".repeat(10_000));
    }
    assert_eq!(client.connections(), 1);
    // It takes longer than QUIC puts up with silence.
    client.get(&udp_only, "/slow").lane(Lane::Join).send().await.unwrap();

    let (caller, tcp_only) = (node(2, &[], quic.clone()), node(3, &[], trial()));
    caller.client.post(&tcp_only.name, "/echo").lane(Lane::Join).send().await.unwrap();

    let (url, _targets) = proxy().await;
    let proxied = Client::new(key_of("a.example", 1), &ClientSettings { proxy: Some(url), ..quic });
    assert_eq!(ask(&proxied.unwrap(), &name).await, "HTTP/2.0".repeat(10_000));
}

#[tokio::test]
async fn a_quic_connection_that_moves_keeps_the_address_of_its_handshake() {
    let (identity, any_port) =
        (Identity::self_signed("127.0.0.1").unwrap(), ([127, 0, 0, 1], 0).into());
    let mut listener = Listener::bind(any_port, Some(identity), Limits::default()).unwrap();
    listener.add_quic().unwrap();
    let target = listener.local_addr().unwrap();
    let address = async |ConnectInfo(it): ConnectInfo<SocketAddr>| it.ip().to_string();
    tokio::spawn(listener.serve(Router::new().route("/", get(address)), pending()));

    // A relay for UDP alone, whose packets to the listener come from one of two addresses.
    let silent = TcpListener::bind(any_port).await.unwrap();
    let (name, source) = (silent.local_addr().unwrap(), Arc::<AtomicUsize>::default());
    let (front, chosen) = (UdpSocket::bind(name).await.unwrap(), source.clone());
    let first = UdpSocket::bind("127.0.0.2:0").await.unwrap();
    let backs = [first, UdpSocket::bind("127.0.0.3:0").await.unwrap()];
    tokio::spawn(async move {
        let (mut packet, mut caller) = ([0; 2048], target);
        loop {
            let back = &backs[chosen.load(SeqCst)];
            tokio::select! { _ = front.readable() => {}, _ = back.readable() => {} }
            if let Ok((length, from)) = front.try_recv_from(&mut packet) {
                caller = from;
                let _ = backs[chosen.load(SeqCst)].send_to(&packet[..length], target).await;
            }
            if let Ok((length, _)) = back.try_recv_from(&mut packet) {
                let _ = front.send_to(&packet[..length], caller).await;
            }
        }
    });
    let quic = ClientSettings { quic: true, ..trial() };
    let client = Client::new(key_of("a.example", 1), &quic).unwrap();
    for number in 0..2 {
        source.store(number, SeqCst);
        let request = client.get(&name.to_string(), "/").lane(Lane::Join);
        assert_eq!(request.send().await.unwrap().bytes().await.unwrap(), "127.0.0.2");
    }
}

#[tokio::test]
async fn a_notary_s_retired_key_vouches_for_nothing_more() {
    let notary = node(1, &[], trial());
    let (ours, old) = (node(2, &[&notary], trial()), key_of(&notary.name, 1));
    let vouched = |server| {
        KeyDocument::publishing(&key_of(server, 3), &[], 1).unwrap().countersigned(&old).unwrap()
    };
    assert!(ours.keyring.offer(&vouched("before.example")).await);

    let new = SigningKey::from_seed(&notary.name, "ed25519:b", [9; 32]);
    let retired = [RetiredKey { id: KEY_ID.into(), key: old.verifying_key(), expired_ms: 1 }];
    let rotated = KeyDocument::publishing(&new, &retired, 2).unwrap();
    assert!(ours.keyring.offer(&rotated.countersigned(&old).unwrap()).await);
    assert!(!ours.keyring.offer(&vouched("after.example")).await);
}

#[tokio::test]
async fn a_notary_s_key_that_only_an_import_has_brought_vouches_for_nothing() {
    let notary = node(1, &[], trial());
    let stolen = SigningKey::from_seed(&notary.name, "ed25519:old", [9; 32]);
    let (ours, present) = (node(2, &[&notary], trial()), key_of(&notary.name, 1));
    let document = KeyDocument::publishing(&key_of("a.example", 3), &[], 1).unwrap();
    for (key, is_believed) in [(stolen, false), (present, true)] {
        ours.keyring.pin_for_events(&notary.name, key.key_id(), key.verifying_key());
        assert_eq!(ours.keyring.offer(&document.countersigned(&key).unwrap()).await, is_believed);
    }
}

#[tokio::test]
async fn a_witness_s_key_that_is_no_longer_pinned_counts_only_once_a_document_lists_it() {
    let (witness, ours) = (node(1, &[], trial()), node(2, &[], trial()));
    let stolen = SigningKey::from_seed(&witness.name, "ed25519:old", [9; 32]);
    for (key, counts) in [(stolen, false), (key_of(&witness.name, 1), true)] {
        let (name, id) = (key.server(), key.key_id());
        ours.keyring.pin_for_events(name, id, key.verifying_key());
        assert_eq!(ours.keyring.witness_keys([name]).get(name, "ed25519:old"), None);
        ours.keyring.obtain_witness_key(name, id).await;
        assert_eq!(ours.keyring.witness_keys([name]).get(name, id).is_some(), counts);
    }
}

#[tokio::test]
async fn a_notary_s_imported_key_vouches_for_nothing_under_the_id_of_its_present_one() {
    let notary = node(1, &[], trial());
    let (ours, present) = (node(2, &[&notary], trial()), key_of(&notary.name, 1));
    let stolen = SigningKey::from_seed(&notary.name, present.key_id(), [9; 32]);
    ours.keyring.pin_for_events(&notary.name, stolen.key_id(), stolen.verifying_key());
    let document = KeyDocument::publishing(&key_of("a.example", 3), &[], 1).unwrap();
    for (key, is_believed) in [(stolen, false), (present, true)] {
        assert_eq!(ours.keyring.offer(&document.countersigned(&key).unwrap()).await, is_believed);
    }
}

#[tokio::test]
async fn a_connection_that_hangs_from_its_start_does_not_keep_a_peer_out_of_reach() {
    let (b, (url, _targets)) = (node(2, &[], trial()), proxy().await);
    let front = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy = Some(format!("http://{}", front.local_addr().unwrap()));
    tokio::spawn(async move {
        let _never_answered = front.accept().await;
        while let Ok((mut client, _)) = front.accept().await {
            let mut onward = TcpStream::connect(&url["http://".len()..]).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut onward).await },
            );
        }
    });
    echo(&node(1, &[], ClientSettings { proxy, ..trial() }).client, &b.name).await.unwrap();
}

#[tokio::test]
async fn fetches_that_hang_do_not_keep_a_new_server_s_key_from_being_fetched() {
    let (resident, newcomer) = (node(1, &[], trial()), node(2, &[], trial()));
    let silent = TcpListener::bind("0.0.0.0:0").await.unwrap();
    let (port, fetches) = (silent.local_addr().unwrap().port(), 600);
    for number in 0..fetches {
        let name = format!("127.1.{}.{}:{port}", number / 200, number % 200 + 1);
        let keyring = resident.keyring.clone();
        tokio::spawn(async move { keyring.obtain_one(&name, KEY_ID).await });
    }
    let _first = silent.accept().await;
    echo(&newcomer.client, &resident.name).await.unwrap();
}

#[tokio::test]
async fn a_key_expires_by_its_own_server_s_clock_if_that_is_behind_ours() {
    const DAY: Duration = Duration::from_secs(86_400);
    let resident = node(1, &[], trial());
    for (days_behind, is_taken) in [(9, true), (1, false)] {
        let identity = Identity::self_signed("127.0.0.1").unwrap();
        let address = ([127, 0, 0, 1], 0).into();
        let listener = Listener::bind(address, Some(identity), Limits::default()).unwrap();
        let key = key_of(&listener.local_addr().unwrap().to_string(), 2);
        let expired_ms = now_ms() - 2 * DAY.as_millis() as i64;
        let json = KeyDocument::publishing(&key, &[], expired_ms).unwrap().json().to_owned();
        let date = httpdate::fmt_http_date(std::time::SystemTime::now() - days_behind * DAY);
        let keys = get(async move || ([("date", date)], json));
        tokio::spawn(
            listener.serve(Router::new().route("/_matrix/key/v2/server", keys), pending()),
        );
        let reply = echo(&Client::new(key, &trial()).unwrap(), &resident.name).await;
        assert_eq!(reply.is_ok(), is_taken, "{days_behind} days behind");
    }
}
