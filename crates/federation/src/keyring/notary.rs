//! The key endpoints: our own document, and others' with our signature as their notary.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::archive::Filed;
use super::{KeyDocument, Keyring, RetiredKey};
use crate::{MatrixError, now_ms, read_body};

pub(super) const OWN_KEYS_PATH: &str = "/_matrix/key/v2/server";
pub(super) const QUERY_PATH: &str = "/_matrix/key/v2/query";
/// Like a query, but answered from what is stored, with other notaries' signatures only.
pub(super) const STORED_KEYS_PATH: &str = "/_roomstate/v1/keys";
/// How many servers we ask about at once. We answer for ten times as many.
pub(super) const MAX_QUERIED_SERVERS: usize = 1000;
const MAX_QUERY_BYTES: usize = 1 << 20;
const CONCURRENT_REFRESHES: usize = 32;
/// After this, a query is answered with what there is.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(6);
const DAY_MS: i64 = 86_400_000;

#[derive(Deserialize, Serialize)]
pub(super) struct Query {
    /// By server, then by key ID. No key ID means all of them.
    pub server_keys: BTreeMap<String, BTreeMap<String, Criteria>>,
}

#[derive(Default, Deserialize, Serialize)]
pub(super) struct Criteria {
    #[serde(default)]
    minimum_valid_until_ts: i64,
}

#[derive(Deserialize, Serialize)]
pub(super) struct ServerKeys {
    pub server_keys: Vec<Box<RawValue>>,
}

impl Keyring {
    /// The key and notary endpoints, which need no signature.
    pub fn routes<S>(&self) -> Router<S> {
        Router::new()
            .route(OWN_KEYS_PATH, get(own_keys))
            .route(QUERY_PATH, post(query_many))
            .route(&format!("{QUERY_PATH}/{{server}}"), get(query_one))
            .route(STORED_KEYS_PATH, post(stored_keys))
            .with_state(self.clone())
    }

    /// Valid for a week, and the same all day.
    fn own_document(&self) -> Option<KeyDocument> {
        let (key, now) = (self.0.client.signing_key(), now_ms());
        let retire = |(id, &key): (&str, _)| {
            let expired_ms = *self.0.retirements.lock().entry(id.into()).or_insert(now);
            RetiredKey { id: id.into(), key, expired_ms }
        };
        let retired: Vec<_> =
            self.keys().of(key.server()).filter(|it| it.0 != key.key_id()).map(retire).collect();
        let (valid_until_ms, mut own) = ((now / DAY_MS + 7) * DAY_MS, self.0.own.lock());
        let is_fresh = |own: &KeyDocument| {
            own.valid_until_ms() == valid_until_ms && own.keys().len() == retired.len() + 1
        };
        if !own.as_ref().is_some_and(is_fresh) {
            *own = KeyDocument::publishing(key, &retired, valid_until_ms);
        }
        own.clone()
    }

    async fn notarise(&self, query: Query) -> Json<ServerKeys> {
        let refreshing = stream::iter(&query.server_keys)
            .for_each_concurrent(CONCURRENT_REFRESHES, |(server, ids)| self.refresh(server, ids));
        let _ = tokio::time::timeout(REFRESH_TIMEOUT, refreshing).await;
        let mut documents = Vec::new();
        for server in query.server_keys.keys() {
            let mut held = self.countersigned(server);
            held.extend((server == self.own_name()).then(|| self.own_document()).flatten());
            // Newest last: a client that keeps one document for each key ID keeps the last.
            held.sort_by_key(KeyDocument::valid_until_ms);
            documents.extend(held);
            tokio::task::coop::consume_budget().await;
        }
        listing(documents)
    }

    fn countersigned(&self, server: &str) -> Vec<KeyDocument> {
        let (key, held) = (self.0.client.signing_key(), self.0.archive.lock().of(server).to_vec());
        let sign =
            |it: &Filed| it.countersigned.get_or_init(|| it.document.countersigned(key)).clone();
        held.iter().filter_map(sign).collect()
    }

    /// Asks the server again if what we hold does not meet the criteria. Other notaries are not
    /// asked, since two that name each other would pass the question back and forth.
    async fn refresh(&self, server: &str, ids: &BTreeMap<String, Criteria>) {
        let held = self.documents(server, |_| true);
        let meets = |id: &str, criteria: &Criteria| {
            let until = criteria.minimum_valid_until_ts.max(now_ms() + DAY_MS / 2);
            held.iter().any(|d| d.key(id).is_some_and(|k| k.retired || d.valid_until_ms() >= until))
        };
        let unmet = match ids.iter().find(|(id, criteria)| !meets(id, criteria)) {
            Some((id, _)) => Some(id.as_str()),
            None => {
                held.iter().all(|d| ids.is_empty() && d.valid_until_ms() < now_ms()).then_some("")
            }
        };
        if let Some(key_id) = unmet.filter(|_| server != self.own_name()) {
            self.fetch_directly(server, key_id).await;
        }
    }
}

async fn own_keys(State(keyring): State<Keyring>) -> Result<impl IntoResponse, MatrixError> {
    let document =
        keyring.own_document().ok_or_else(|| MatrixError::internal("bad server name"))?;
    Ok(([(header::CONTENT_TYPE, "application/json")], document.json().to_owned()))
}

async fn query_one(State(keyring): State<Keyring>, Path(server): Path<String>) -> Json<ServerKeys> {
    keyring.notarise(Query { server_keys: [(server, BTreeMap::new())].into() }).await
}

async fn query_many(
    State(keyring): State<Keyring>,
    body: Body,
) -> Result<Json<ServerKeys>, MatrixError> {
    Ok(keyring.notarise(read_query(body).await?).await)
}

async fn stored_keys(
    State(keyring): State<Keyring>,
    body: Body,
) -> Result<Json<ServerKeys>, MatrixError> {
    let query = read_query(body).await?;
    Ok(listing(query.server_keys.keys().flat_map(|server| keyring.notarised(server))))
}

async fn read_query(body: Body) -> Result<Query, MatrixError> {
    let body = read_body(body, MAX_QUERY_BYTES).await?;
    let query: Query = serde_json::from_slice(&body).map_err(MatrixError::bad_json)?;
    if query.server_keys.len() > 10 * MAX_QUERIED_SERVERS {
        return Err(MatrixError::invalid_param("too many servers in one query"));
    }
    Ok(query)
}

fn listing(documents: impl IntoIterator<Item = KeyDocument>) -> Json<ServerKeys> {
    let raw = |document: KeyDocument| RawValue::from_string(document.json().to_owned()).ok();
    Json(ServerKeys { server_keys: documents.into_iter().filter_map(raw).collect() })
}
