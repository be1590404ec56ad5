//! The key endpoints: our own document, and others' with our signature as their notary.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::SystemTime;

use axum::body::Body;
use axum::extract::{Path, Request, State};
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use futures::{StreamExt, stream};
use roomstate_event::ServerName;
use roomstate_event::json::Raw;
use roomstate_protocol::Timers;
use roomstate_protocol::keys::{Appointment, MissingKey, RetiredKey};
use serde::{Deserialize, Serialize};

use super::archive::Filed;
use super::{KeyDocument, KeyName, Keyring};
use crate::addresses::sender_address;
use crate::{MatrixError, now_ms, read_body};

pub(super) const OWN_KEYS_PATH: &str = "/_matrix/key/v2/server";
pub(super) const QUERY_PATH: &str = "/_matrix/key/v2/query";
/// Like a query, but answered from what is stored, with other notaries' signatures only.
pub(super) const STORED_KEYS_PATH: &str = "/_roomstate/v1/keys";
/// How many servers we ask about at once. We answer for ten times as many.
pub(super) const MAX_QUERIED_SERVERS: usize = 1000;
const MAX_QUERY_BYTES: usize = 1 << 20;
/// An answer takes no further server's documents once it has this many bytes, which leaves it within
/// what a client reads. The asker comes back for the others.
const FULL_ANSWER_BYTES: usize = 3 << 20;
const CONCURRENT_REFRESHES: usize = 32;
const DAY_MS: i64 = 86_400_000;

/// Matrix's key query. Other servers pass over the fields that roomstate adds.
#[derive(Default, Deserialize, Serialize)]
pub(super) struct Query {
    /// By server, then by key ID. No key ID means all of them.
    pub server_keys: BTreeMap<String, BTreeMap<String, Criteria>>,
    /// The asker also takes our word for pinned keys, which their own servers have not signed.
    #[serde(default, rename = "org.roomstate.with_pinned")]
    pub with_pinned: bool,
    /// We are asked as a room's notary. An expired key will do then, and our own notaries are asked
    /// too. They are not asked as a room's notaries, so no question goes round for ever.
    #[serde(default, rename = "org.roomstate.for_room")]
    pub for_room: bool,
    /// The asker wants only what we hold already, and at once.
    #[serde(default, rename = "org.roomstate.only_held")]
    pub only_held: bool,
}

#[derive(Default, Deserialize, Serialize)]
pub(super) struct Criteria {
    #[serde(default)]
    minimum_valid_until_ts: i64,
}

#[derive(Deserialize, Serialize)]
pub(super) struct ServerKeys {
    pub server_keys: Vec<Raw>,
    #[serde(default, rename = "org.roomstate.appointments", skip_serializing_if = "Vec::is_empty")]
    pub appointments: Vec<Appointment>,
}

/// What a server has answered to a key query. No signature in it has been checked.
#[derive(Debug, Default)]
pub struct NotaryAnswer {
    /// The documents of the servers that were asked about.
    pub documents: Vec<KeyDocument>,
    /// The appointments that the server has made as a notary.
    pub appointments: Vec<Appointment>,
}

impl Query {
    pub fn for_keys(wanted: &[KeyName]) -> Self {
        let mut query = Self::default();
        for (server, key_id) in wanted {
            let by_id = query.server_keys.entry(server.clone()).or_default();
            by_id.insert(key_id.clone(), Criteria::default());
        }
        query
    }

    pub fn of_what_is_held(self) -> Self {
        Self { with_pinned: true, only_held: true, ..self }
    }
}

impl Keyring {
    /// Asks one of a room's notaries, which may be this server, to sign keys. `None` if it does not
    /// answer. What it gives is for the room to judge, and is not learnt here.
    pub async fn ask_notary(&self, notary: &str, wanted: &[MissingKey]) -> Option<NotaryAnswer> {
        let mut answer = NotaryAnswer::default();
        for batch in wanted.chunks(MAX_QUERIED_SERVERS) {
            let mut query = Query { with_pinned: true, for_room: true, ..Query::default() };
            for key in batch {
                // No document that the notary holds is valid for so long, so it fetches a new one.
                let until = if key.is_disputed() { now_ms() + 365 * DAY_MS } else { 0 };
                let by_id = query.server_keys.entry(key.server.to_string()).or_default();
                by_id.insert(key.key_id.clone(), Criteria { minimum_valid_until_ts: until });
            }
            let part = match notary == self.own_name() {
                true => self.notarise(&query, None).await,
                false => self.query(notary, QUERY_PATH, &query).await?,
            };
            answer.documents.extend(part.documents);
            answer.appointments = part.appointments;
        }
        Some(answer)
    }

    /// Hands out an appointment of ours with every answer to a room's query from now on.
    pub fn publish_appointment(&self, appointment: Appointment) {
        let mut appointments = self.0.appointments.lock();
        if !appointments.contains(&appointment) {
            appointments.push(appointment);
        }
    }

    /// All that we sign about a server as a notary without asking anybody: what we have fetched,
    /// what our own notaries have signed, and if `with_pinned`, what the operator has pinned.
    pub fn vouch_for(&self, server: &str, with_pinned: bool) -> Vec<KeyDocument> {
        let (key, held) = (self.signing_key(), self.0.archive.lock().of(server).to_vec());
        let sign =
            |it: &Filed| it.countersigned.get_or_init(|| it.document.countersigned(key)).clone();
        let held = held.iter().filter(|filed| filed.source().may_be_signed());
        let mut documents = Vec::from_iter(held.filter_map(sign));
        documents.extend((server == self.own_name()).then(|| self.own_document()).flatten());
        let pinned = self.0.pinned.read().only_of(with_pinned.then_some(server));
        for (key_id, pinned) in pinned.of(server) {
            if !documents.iter().any(|it| it.key(key_id).is_some_and(|it| it.key == *pinned)) {
                documents.extend(KeyDocument::vouching(server, key_id, pinned, key));
            }
        }
        // Newest last: a client that keeps one document for each key ID keeps the last.
        documents.sort_by_key(KeyDocument::valid_until_ms);
        documents
    }

    /// The key and notary endpoints, which need no signature.
    pub fn routes<S>(&self) -> Router<S> {
        Router::new()
            .route(OWN_KEYS_PATH, get(own_keys))
            .route(QUERY_PATH, post(query_many))
            .route(&format!("{QUERY_PATH}/{{server}}"), get(query_one))
            .route(STORED_KEYS_PATH, post(stored_keys))
            .with_state(self.clone())
    }

    /// Our own key document. It is valid for a week, and the same all day.
    fn own_document(&self) -> Option<KeyDocument> {
        let (key, now) = (self.0.client.signing_key(), now_ms());
        let retire = |(id, &key): (&str, _)| {
            let mut all = self.0.retirements.write();
            let own = all.entry(self.own_name().into()).or_default();
            let expired_ms = *own.entry(id.into()).or_insert(now);
            RetiredKey { id: id.into(), key, expired_ms }
        };
        let retired: Vec<_> =
            self.keys().of(key.server()).filter(|it| it.0 != key.key_id()).map(retire).collect();
        let (valid_until_ms, mut own) = ((now / DAY_MS + 7) * DAY_MS, self.0.own.lock());
        let count = retired.len();
        let is_fresh =
            |own: &(KeyDocument, _)| (own.0.valid_until_ms(), own.1) == (valid_until_ms, count);
        if !own.as_ref().is_some_and(is_fresh) {
            *own = KeyDocument::publishing_newest(key, retired, valid_until_ms).zip(Some(count));
        }
        own.as_ref().map(|it| it.0.clone())
    }

    async fn notarise(&self, query: &Query, address: Option<IpAddr>) -> NotaryAnswer {
        let others =
            query.server_keys.iter().filter(|it| !query.only_held && it.0 != self.own_name());
        let refreshing = stream::iter(Vec::from_iter(others)).for_each_concurrent(
            CONCURRENT_REFRESHES,
            async |(server, ids)| match query.for_room {
                true => self.find_for_room(server, ids, address).await,
                false => self.refresh(server, ids, address).await,
            },
        );
        let _ = tokio::time::timeout(Timers::DEFAULT.keys.notary_refresh, refreshing).await;
        let mut answer = gather(query, |server| self.vouch_for(server, query.with_pinned)).await;
        if query.for_room {
            answer.appointments.clone_from(&self.0.appointments.lock());
        }
        answer
    }

    /// Seeks a key that we could not sign yet, or asks its server again if the key is disputed.
    async fn find_for_room(
        &self,
        server: &str,
        ids: &BTreeMap<String, Criteria>,
        address: Option<IpAddr>,
    ) {
        let can_sign = |id: &str| {
            let held = self.documents(server, |filed| filed.source().may_be_signed());
            held.iter().any(|it| it.key(id).is_some())
                || self.0.pinned.read().get(server, id).is_some()
        };
        if let Some(id) = ids.keys().find(|id| !can_sign(id)) {
            self.find((server, id), address, || can_sign(id)).await;
        } else if ids.values().any(|criteria| criteria.minimum_valid_until_ts > now_ms()) {
            let refetching = self.fetch_directly(server, "", address);
            let _ = tokio::time::timeout(Timers::DEFAULT.keys.key_head_start, refetching).await;
        }
    }

    /// Asks the server again if what we hold does not meet the criteria. Other notaries are not
    /// asked, since two that name each other would pass the question back and forth.
    async fn refresh(
        &self,
        server: &str,
        ids: &BTreeMap<String, Criteria>,
        address: Option<IpAddr>,
    ) {
        let held = self.documents(server, |filed| filed.source().may_be_signed());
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
        if let Some(key_id) = unmet {
            self.fetch_directly(server, key_id, address).await;
        }
    }
}

async fn own_keys(State(keyring): State<Keyring>) -> Result<impl IntoResponse, MatrixError> {
    let document =
        keyring.own_document().ok_or_else(|| MatrixError::internal("bad server name"))?;
    // The document's expiry is read against this date, and not every transport adds one.
    let date = [(header::DATE, httpdate::fmt_http_date(SystemTime::now()))];
    Ok((date, [(header::CONTENT_TYPE, "application/json")], document.json().to_owned()))
}

async fn query_one(
    State(keyring): State<Keyring>,
    Path(server): Path<ServerName>,
    request: Request,
) -> Json<ServerKeys> {
    let query =
        Query { server_keys: [(server.into(), BTreeMap::new())].into(), ..Query::default() };
    let address = sender_address(request.extensions());
    listing(keyring.notarise(&query, address).await)
}

async fn query_many(
    State(keyring): State<Keyring>,
    request: Request,
) -> Result<Json<ServerKeys>, MatrixError> {
    let address = sender_address(request.extensions());
    Ok(listing(keyring.notarise(&read_query(request.into_body()).await?, address).await))
}

async fn stored_keys(
    State(keyring): State<Keyring>,
    body: Body,
) -> Result<Json<ServerKeys>, MatrixError> {
    let query = read_query(body).await?;
    Ok(listing(gather(&query, |server| keyring.notarised(server)).await))
}

/// The documents of the servers in a query, as far as they fit into one answer. The servers with the
/// least go first, so that none can crowd out another by having many large documents.
async fn gather(query: &Query, documents_of: impl Fn(&str) -> Vec<KeyDocument>) -> NotaryAnswer {
    let mut by_server = Vec::new();
    for server in query.server_keys.keys() {
        let documents = documents_of(server);
        by_server.push((documents.iter().map(|it| it.json().len()).sum::<usize>(), documents));
        tokio::task::coop::consume_budget().await;
    }
    by_server.sort_by_key(|(bytes, _)| *bytes);
    let (mut answer, mut together) = (NotaryAnswer::default(), 0);
    for (bytes, documents) in by_server {
        if together < FULL_ANSWER_BYTES {
            answer.documents.extend(documents);
        }
        together += bytes;
    }
    answer
}

async fn read_query(body: Body) -> Result<Query, MatrixError> {
    let body = read_body(body, MAX_QUERY_BYTES).await?;
    let query: Query = serde_json::from_slice(&body).map_err(MatrixError::bad_json)?;
    if query.server_keys.len() > 10 * MAX_QUERIED_SERVERS {
        return Err(MatrixError::invalid_param("too many servers in one query"));
    }
    Ok(query)
}

fn listing(NotaryAnswer { documents, appointments }: NotaryAnswer) -> Json<ServerKeys> {
    let raw = |document: KeyDocument| document.json().parse().ok();
    Json(ServerKeys { server_keys: documents.into_iter().filter_map(raw).collect(), appointments })
}

#[cfg(test)]
mod tests {
    use roomstate_event::SigningKey;

    use super::*;

    #[tokio::test]
    async fn a_key_answer_has_a_limit_and_heavy_servers_crowd_out_no_other() {
        let servers = ["a0", "a1", "a2", "a3", "a4", "honest"];
        let query = Query::for_keys(&servers.map(|it| (it.into(), "ed25519:a".into())));
        let documents_of = |server: &str| {
            let key = SigningKey::from_seed(server, "a", [1; 32]);
            let document = KeyDocument::publishing(&key, &[], 1).unwrap();
            let bytes = if server == "honest" { 1 } else { FULL_ANSWER_BYTES / 2 };
            vec![document.clone(); bytes.div_ceil(document.json().len())]
        };
        let answer = gather(&query, documents_of).await;
        let mut given = Vec::from_iter(answer.documents.iter().map(KeyDocument::server));
        given.dedup();
        assert_eq!(given, ["honest", "a0", "a1"]);
    }
}
