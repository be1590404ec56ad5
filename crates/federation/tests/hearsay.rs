//! Stapled keys, on a network without sockets whose clock is paused, so that round trips can be counted.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::routing::get;
use futures::FutureExt;
use futures::future::{BoxFuture, pending};
use parking_lot::Mutex;
use roomstate_event::{Keys, SigningKey};
use roomstate_federation::*;
use tokio::time::{Instant, sleep};
use tower_service::Service;

const TRIP: Duration = Duration::from_millis(200);
const RESIDENT: &str = "resident.test";
const NEWCOMER: &str = "newcomer.test";
const NOTARIES: [&str; 2] = ["first.test", "second.test"];
const QUERY: &str = "/_matrix/key/v2/query";

#[derive(Debug, Default)]
struct Network {
    routers: Mutex<HashMap<String, Router>>,
    /// By server, the beginning of the paths that take longer, and how much. Without a time they get no answer.
    faults: Mutex<HashMap<&'static str, (&'static str, Option<Duration>)>>,
    asked: Mutex<Vec<String>>,
}

impl RequestTransport for Network {
    fn carry(
        &self,
        server: &str,
        request: hyper::Request<Body>,
    ) -> BoxFuture<'static, Result<hyper::Response<Body>, ClientError>> {
        self.asked.lock().push(server.into());
        let fault = self.faults.lock().get(server).copied();
        let fault = fault.filter(|(path, _)| request.uri().path().starts_with(path));
        let mut router = self.routers.lock()[server].clone();
        async move {
            match fault {
                Some((_, None)) => pending().await,
                Some((_, Some(delay))) => sleep(delay).await,
                None => {}
            }
            sleep(TRIP / 2).await;
            let Ok(response) = router.call(request).await;
            sleep(TRIP / 2).await;
            Ok(response)
        }
        .boxed()
    }
}

impl Network {
    fn client(self: &Arc<Self>, key: SigningKey) -> Client {
        Client::new(key, &ClientSettings { carrier: Some(self.clone()), ..Default::default() })
            .unwrap()
    }

    /// A server that publishes any other keys of its own among `pinned` as retired.
    fn start(self: &Arc<Self>, key: SigningKey, pinned: Keys, notaries: &[&str]) -> Keyring {
        let (name, notaries) = (key.server().to_owned(), notaries.iter().map(|&it| it.into()));
        let keyring =
            Keyring::new(self.client(key), pinned, notaries.collect(), Box::new(|_, _| ()));
        let router = Router::new()
            .route("/template", get(async |_: Provisional| ()))
            .route("/join", get(async |_: Signed| ()))
            .merge(keyring.routes());
        self.routers.lock().insert(name, router.with_state(keyring.clone()));
        keyring
    }

    fn requests_to(&self, server: &str) -> usize {
        self.asked.lock().iter().filter(|it| *it == server).count()
    }
}

struct Scene {
    network: Arc<Network>,
    notaries: [Keyring; 2],
}

fn key_of(server: &str, id: u8) -> SigningKey {
    SigningKey::from_seed(server, &format!("ed25519:{id}"), [id; 32])
}

impl Scene {
    async fn new() -> Self {
        let network = Arc::<Network>::default();
        let notaries = NOTARIES.map(|name| network.start(key_of(name, 1), Keys::default(), &[]));
        let resident = network.start(key_of(RESIDENT, 2), Keys::default(), &NOTARIES);
        for notary in NOTARIES {
            resident.prepare_for_answer(notary).await;
        }
        Self { network, notaries }
    }

    /// A client under a new server's key, with a staple from the first notary. The second has never met that server.
    async fn newcomer(&self, name: &str) -> Client {
        self.network.start(key_of(name, 3), Keys::default(), &[]);
        self.notaries[0].refetch(name).await;
        let client = self.network.client(key_of(name, 3));
        client.staple(&self.notaries[0].vouch_for(name, false)[0]);
        client
    }

    /// The same, but the key has been retired since. Only the second notary knows that.
    async fn thief(&self) -> Client {
        let (thief, mut old) = (self.newcomer(NEWCOMER).await, Keys::default());
        old.insert(NEWCOMER, thief.signing_key().key_id(), thief.signing_key().verifying_key());
        self.network.start(key_of(NEWCOMER, 4), old, &[]);
        self.notaries[1].refetch(NEWCOMER).await;
        thief
    }

    fn fault(&self, server: &'static str, path: &'static str, delay: Option<Duration>) {
        self.network.faults.lock().insert(server, (path, delay));
    }
}

async fn is_served(client: &Client, path: &str) -> bool {
    match client.get(RESIDENT, path).send().await {
        Ok(_) => true,
        Err(ClientError::Refused(error)) if error.errcode == "M_UNAUTHORIZED" => false,
        Err(other) => panic!("{other}"),
    }
}

async fn round_trips_of_join(client: &Client) -> u128 {
    let began = Instant::now();
    assert!(is_served(client, "/template").await && is_served(client, "/join").await);
    began.elapsed().as_millis().div_ceil(TRIP.as_millis())
}

#[tokio::test(start_paused = true)]
async fn the_look_up_costs_a_join_no_round_trip_and_each_notary_one_request() {
    let scene = Scene::new().await;
    let newcomer = scene.newcomer(NEWCOMER).await;
    scene.network.asked.lock().clear();
    assert_eq!(round_trips_of_join(&newcomer).await, 2);
    sleep(Duration::from_secs(600)).await;
    let asked = [NOTARIES[0], NOTARIES[1], NEWCOMER].map(|it| scene.network.requests_to(it));
    assert_eq!(asked, [1, 1, 0]);
}

#[tokio::test(start_paused = true)]
async fn no_request_passes_on_the_first_notary_s_answer() {
    let scene = Scene::new().await;
    let thief = scene.thief().await;
    scene.fault(NOTARIES[1], "", Some(3 * TRIP));
    let later = async {
        sleep(2 * TRIP).await;
        is_served(&thief, "/join").await
    };
    assert_eq!(tokio::join!(is_served(&thief, "/join"), later), (false, false));
}

#[tokio::test(start_paused = true)]
async fn a_key_s_own_server_is_asked_if_no_notary_in_reach_knows_it() {
    let scene = Scene::new().await;
    let thief = scene.thief().await;
    scene.fault(NOTARIES[0], "", None);
    scene.network.start(key_of(NOTARIES[1], 1), Keys::default(), &[]);
    assert!(!is_served(&thief, "/join").await);
}

#[tokio::test(start_paused = true)]
async fn a_notary_is_not_waited_for_while_it_is_out_of_reach_and_is_again_once_it_is_back() {
    let scene = Scene::new().await;
    scene.fault(NOTARIES[1], "", None);
    assert!(round_trips_of_join(&scene.newcomer("early.test").await).await > 2);
    sleep(Duration::from_secs(600)).await;
    assert_eq!(round_trips_of_join(&scene.newcomer("later.test").await).await, 2);

    scene.fault(NOTARIES[1], "", Some(2 * TRIP));
    sleep(Duration::from_secs(120)).await;
    let asked = scene.network.requests_to(NOTARIES[1]);
    sleep(Duration::from_secs(600)).await;
    assert_eq!(scene.network.requests_to(NOTARIES[1]), asked, "it is polled");
    assert!(!is_served(&scene.thief().await, "/join").await);
}

#[tokio::test(start_paused = true)]
async fn a_notary_that_only_hangs_on_one_question_is_still_waited_for() {
    let scene = Scene::new().await;
    scene.fault(NOTARIES[1], QUERY, None);
    round_trips_of_join(&scene.newcomer("decoy.test").await).await;
    sleep(Duration::from_secs(2)).await;
    scene.fault(NOTARIES[1], QUERY, Some(2 * TRIP));
    assert!(!is_served(&scene.thief().await, "/join").await);
}
