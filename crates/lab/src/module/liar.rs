//! A resident that tells one lie at a time, in Matrix's API or as a witness.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result};
use axum::Json;
use axum::body::to_bytes;
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use roomstate_certificate::{Claim, JoinProof};
use roomstate_event::{EventId, SigningKey, base64};
use roomstate_federation::MatrixError;
use serde_json::Value;

use crate::loopback::{Embedded, free_port};

#[derive(Clone, Debug)]
pub enum Lie {
    /// `make_join` names a parent that nobody has.
    WithheldParent,
    /// `send_join` leaves the topic out.
    NoTopic,
    /// `/state_ids` leaves this event out.
    Without(String),
    /// `/state_ids` never answers.
    Silence,
    /// `join_proof` signs another state hash.
    FalseProof,
}

pub struct Liar {
    pub embedded: Embedded,
    script: Arc<Script>,
}

#[derive(Default)]
struct Script {
    lie: Mutex<Option<Lie>>,
    told: AtomicUsize,
    last_join: Mutex<Option<EventId>>,
}

impl Liar {
    pub fn start(data: &Path, settings: &[String]) -> Result<Self> {
        let (name, script) = (format!("127.0.0.1:{}", free_port()?), Arc::<Script>::default());
        let embedded = Embedded::start(&name, data, settings, |server, routes| {
            let state = (script.clone(), server.signing_key().clone());
            routes.route_layer(from_fn_with_state(state, intercept))
        })?;
        Ok(Self { embedded, script })
    }

    pub fn name(&self) -> &str {
        self.embedded.server().name()
    }

    pub fn tell(&self, lie: Option<Lie>) {
        *self.script.lie.lock() = lie;
        self.script.told.store(0, Ordering::SeqCst);
    }

    /// The ID of the last event that came by `send_join`.
    pub fn last_join(&self) -> Option<String> {
        self.script.last_join.lock().map(|id| id.to_string())
    }

    /// Whether anybody has been told the present lie.
    pub fn has_lied(&self) -> bool {
        self.script.told.load(Ordering::SeqCst) > 0
    }
}

async fn intercept(
    State((script, key)): State<(Arc<Script>, SigningKey)>,
    request: Request,
    next: Next,
) -> Response {
    let applies = |lie: &Lie| {
        request.uri().path().contains(match lie {
            Lie::WithheldParent => "/make_join/",
            Lie::NoTopic => "/send_join/",
            Lie::Without(_) | Lie::Silence => "/state_ids/",
            Lie::FalseProof => "/join_proof",
        })
    };
    if let Some((_, ids)) = request.uri().path().split_once("/send_join/") {
        let id = ids.split_once("/%24").and_then(|(_, hash)| format!("${hash}").parse().ok());
        *script.last_join.lock() = id;
    }
    let lie = script.lie.lock().clone().filter(applies);
    let honest = next.run(request).await;
    let Some(lie) = lie.filter(|_| honest.status().is_success()) else { return honest };
    script.told.fetch_add(1, Ordering::SeqCst);
    match retell(honest, &lie, &key).await {
        Ok(answer) => Json(answer).into_response(),
        Err(error) => MatrixError::internal(format!("{error:#}")).into_response(),
    }
}

async fn retell(honest: Response, lie: &Lie, key: &SigningKey) -> Result<Value> {
    let mut answer: Value = serde_json::from_slice(&to_bytes(honest.into_body(), 1 << 24).await?)?;
    match lie {
        Lie::WithheldParent => {
            let parents = answer["event"]["prev_events"].as_array_mut().context("no parents")?;
            parents.push(format!("${}", "A".repeat(43)).into());
        }
        Lie::NoTopic => {
            let state = answer["state"].as_array_mut().context("no state")?;
            state.retain(|event| event["type"] != "m.room.topic");
        }
        Lie::Without(left_out) => {
            answer["pdu_ids"].as_array_mut().context("no state")?.retain(|id| id != left_out);
        }
        Lie::Silence => std::future::pending().await,
        Lie::FalseProof => {
            let bytes = answer["proof"].as_str().and_then(base64::decode).context("no proof")?;
            let JoinProof { members, mut signed } = JoinProof::from_bytes(&bytes)?;
            if let Claim::Resolution { roots, .. } = &mut signed.statement.claim {
                roots.state.0[0] ^= 1;
            }
            let proof = JoinProof { members, signed: signed.statement.sign(key) };
            answer["proof"] = base64::encode(proof.to_bytes()).into();
        }
    }
    Ok(answer)
}
