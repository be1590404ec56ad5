//! A small policy server for tests. It refuses each event with "spam" in its content.
//!
//! It also has a user, who can send what no honest server would: events without the policy signature.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::routing::{post, put};
use axum::{Json, Router};
use parking_lot::Mutex;
use roomstate_event::json::Raw;
use roomstate_event::{Keys, POLICY_KEY_ID, Pdu, RoomVersion, SigningKey, base64};
use roomstate_federation::{
    Client, ClientSettings, Identity, Keyring, Limits, Listener, MatrixError, Request, Signed,
    escape, now_ms,
};
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use tokio::sync::watch;

const FEDERATION: &str = "/_matrix/federation";

/// It listens on loopback until it is dropped.
pub struct PolicyServer {
    /// Its name, which is its address.
    pub name: String,
    /// Its user's ID.
    pub user: String,
    signer: Arc<Signer>,
    client: Client,
    runtime: Runtime,
}

/// What a policy server does with requests for its signature.
#[derive(Clone, Copy, PartialEq)]
pub enum Service {
    /// It signs or refuses.
    Working,
    /// It answers 500.
    Failing,
    /// It answers once its service is another.
    Silent,
}

struct Signer {
    key: SigningKey,
    version: RoomVersion,
    service: watch::Sender<Service>,
    asked: Mutex<Vec<Pdu>>,
}

impl PolicyServer {
    /// Starts one for rooms of this version.
    pub fn start(version: RoomVersion) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let _inside = runtime.enter();
        let (address, tls) = (([127, 0, 0, 1], 0).into(), Identity::self_signed("127.0.0.1")?);
        let listener = Listener::bind(address, Some(tls), Limits::default())?;
        let name = listener.local_addr()?.to_string();
        let (accept_self_signed, allow_private_addresses) = (true, true);
        let client = Client::new(
            SigningKey::from_seed(&name, "a", rand::random()),
            &ClientSettings { accept_self_signed, allow_private_addresses, ..Default::default() },
        )?;
        let signer = Arc::new(Signer {
            key: SigningKey::from_seed(&name, POLICY_KEY_ID, rand::random()),
            version,
            service: watch::Sender::new(Service::Working),
            asked: Mutex::default(),
        });
        let keyring = Keyring::new(client.clone(), Keys::default(), vec![], Box::new(|_, _| ()));
        let signing = signer.clone();
        let routes = Router::new()
            .route("/_matrix/policy/v1/sign", post(move |request| signing.sign(request)))
            .route(&format!("{FEDERATION}/v1/send/{{id}}"), put(Json(json!({"pdus": {}}))))
            .merge(keyring.routes())
            .fallback(async || MatrixError::unrecognized());
        runtime.spawn(listener.serve(routes.with_state(keyring), std::future::pending()));
        Ok(Self { user: format!("@policy:{name}"), name, signer, client, runtime })
    }

    /// The content of an `m.room.policy` that names it.
    pub fn entry(&self) -> Value {
        let key = self.signer.key.verifying_key().to_string();
        json!({"via": self.name, "public_keys": {"ed25519": key}})
    }

    /// Changes what it does with requests for its signature.
    pub fn set_service(&self, service: Service) {
        self.signer.service.send_replace(service);
    }

    /// How often it has been asked about an event with this text in its content.
    pub fn times_asked(&self, text: &str) -> usize {
        self.signer.asked.lock().iter().filter(|it| it.content().contains(text)).count()
    }

    /// Whether this copy has its policy signature.
    pub fn has_signed(&self, event: &Pdu) -> bool {
        event.sign(&self.signer.key) == *event
    }

    /// Has its user join a room through a resident, and returns the answer, which omits most members.
    pub fn join(&self, room: &str, via: &str) -> Result<Value> {
        let join = self.signed(self.template("join", room, via)?)?;
        let path =
            format!("{FEDERATION}/v2/send_join/{}/{}?omit_members=true", escape(room), join.id());
        self.ask(self.client.put(via, path).json(&Raw::from(&join)))
    }

    /// Sends its user's message to some servers, on the forward extremities of the first.
    pub fn say(&self, room: &str, servers: &[&str], body: &str, is_approved: bool) -> Result<Pdu> {
        // A message has the auth events of a leave.
        let mut message = self.template("leave", room, servers[0])?;
        message.as_object_mut().context("no template")?.remove("state_key");
        message["type"] = "m.room.message".into();
        message["content"] = json!({"msgtype": "m.text", "body": body});
        let message = self.signed(message)?;
        let message = if is_approved { message.sign(&self.signer.key) } else { message };
        let pdu: Value = serde_json::from_str(&message.to_json())?;
        let transaction = json!({"origin": self.name, "origin_server_ts": now_ms(), "pdus": [pdu]});
        for server in servers {
            let path = format!("{FEDERATION}/v1/send/{}", rand::random::<u64>());
            self.ask(self.client.put(server, path).json(&transaction))?;
        }
        Ok(message)
    }

    fn template(&self, change: &str, room: &str, via: &str) -> Result<Value> {
        let (room, user, version) = (escape(room), escape(&self.user), self.signer.version);
        let path = format!("{FEDERATION}/v1/make_{change}/{room}/{user}?ver={version}");
        let ask = || Ok(self.ask(self.client.get(via, &path))?["event"].take());
        crate::loopback::eventually("a template is given", ask)
    }

    fn signed(&self, mut template: Value) -> Result<Pdu> {
        let fields = template.as_object_mut().context("no template")?;
        fields.retain(|name, _| !["hashes", "signatures", "unsigned"].contains(&name.as_str()));
        let event = Pdu::from_unhashed_json(template.to_string().as_bytes(), self.signer.version)?;
        Ok(event.sign(self.client.signing_key()))
    }

    fn ask(&self, request: Request) -> Result<Value> {
        let request = request.user_agent("PolicyServer/1").timeout(Duration::from_secs(90));
        Ok(self.runtime.block_on(async { request.send().await?.json().await })?)
    }
}

impl Signer {
    async fn sign(self: Arc<Self>, request: Signed) -> Result<Json<Value>, MatrixError> {
        let event = Pdu::parse(&request.body, self.version).map_err(MatrixError::bad_json)?;
        if !event.signatures().any(|it| it.server == event.origin()) {
            return Err(MatrixError::bad_json("the event lacks its sender's signature"));
        }
        self.asked.lock().push(event.clone());
        let mut service = self.service.subscribe();
        if service
            .wait_for(|it| *it != Service::Silent)
            .await
            .is_ok_and(|it| *it == Service::Failing)
        {
            return Err(MatrixError::internal("out of order"));
        }
        if event.content().contains("spam") {
            let status = axum::http::StatusCode::BAD_REQUEST;
            return Err(MatrixError::new(status, "M_FORBIDDEN", "that is spam"));
        }
        let signature = base64::encode(self.key.sign(&event.signed_bytes()));
        Ok(Json(json!({self.key.server(): {POLICY_KEY_ID: signature}})))
    }
}
