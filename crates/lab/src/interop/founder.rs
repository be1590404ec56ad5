//! A Matrix server that has founded a room with a history which no Synapse would write.

use std::sync::Arc;

use anyhow::Result;
use axum::Json;
use axum::extract::{Path, Query};
use axum::routing::any;
use parking_lot::Mutex;
use roomstate_event::{Keys, RoomVersion, SigningKey};
use roomstate_federation::{Identity, Keyring, Limits, Listener, MatrixError, now_ms};
use roomstate_testkit::line::{Flaw, Line};
use tokio::runtime::{Builder, Runtime};

use super::lab::trial_client;
use crate::loopback::free_port;

/// It vanishes when it is dropped.
pub struct Founder {
    pub name: String,
    pub room: String,
    _runtime: Runtime,
}

impl Founder {
    pub fn start(version: RoomVersion, flaw: Option<Flaw>) -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let _inside = runtime.enter();
        let tls = Some(Identity::self_signed("127.0.0.1")?);
        let listener =
            Listener::bind(([127, 0, 0, 1], free_port()?).into(), tls, Limits::default())?;
        let name = listener.local_addr()?.to_string();
        let key = SigningKey::from_seed(&name, "a", rand::random());

        let mut line = Line::found(version, &key, now_ms() - 1000);
        if let Some(flaw) = flaw {
            line.spoil(flaw, &key, &format!("127.0.0.1:{}", free_port()?));
        }
        let room = line.say(&key).room_id().into();
        let line = Arc::new(Mutex::new(line));
        let answer = async move |Path((_, path)): Path<(String, String)>,
                                 Query(query): Query<Vec<(String, String)>>,
                                 body: String| {
            let answer = line.lock().answer(&path, &query, &body);
            answer.map(Json).ok_or_else(|| MatrixError::not_found("the founder lacks that"))
        };
        let keyring =
            Keyring::new(trial_client(&key)?, Keys::default(), vec![], Box::new(|_, _| ()));
        let routes = keyring.routes().route("/_matrix/federation/{version}/{*path}", any(answer));
        runtime.spawn(listener.serve(routes, std::future::pending()));
        Ok(Self { name, room, _runtime: runtime })
    }
}
