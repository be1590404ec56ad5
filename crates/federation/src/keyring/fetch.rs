//! Asking for keys: once at a time for each server, and not again at once after a failure.

use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroUsize;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use lru::LruCache;
use roomstate_event::VerifyingKey;
use tokio::time::{Instant, timeout};

use super::document::MAX_DOCUMENT_BYTES;
use super::notary::{Criteria, MAX_QUERIED_SERVERS, Query, ServerKeys};
use super::notary::{OWN_KEYS_PATH, QUERY_PATH, STORED_KEYS_PATH};
use super::{KeyDocument, KeyName, Keyring};
use crate::Lane;

const MAX_FETCHES: usize = 512;
/// One caller's share of those, so that a download leaves room for the keys of joining servers.
const FETCHES_PER_CALLER: usize = 16;
const MAX_PAUSED_SERVERS: NonZeroUsize = NonZeroUsize::new(8192).unwrap();
const FIRST_PAUSE: Duration = Duration::from_millis(250);
/// Short, because a partition may heal at any moment.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
const DIRECT_TIMEOUT: Duration = Duration::from_secs(5);
/// All residents of a room want a new server's key at once, and they share a few notaries.
const DIRECT_HEAD_START: Duration = Duration::from_secs(1);

pub(super) struct Fetches {
    running: HashMap<String, Shared<BoxFuture<'static, ()>>>,
    /// When each server was last asked, and how long it is left alone after that.
    paused: LruCache<String, (Instant, Duration)>,
}

impl Default for Fetches {
    fn default() -> Self {
        Self { running: HashMap::new(), paused: LruCache::new(MAX_PAUSED_SERVERS) }
    }
}

impl Keyring {
    /// Finds one key by asking its server and, if that fails or is slow, our notaries.
    pub async fn obtain_one(&self, server: &str, key_id: &str) -> Option<VerifyingKey> {
        if let Some(key) = self.key(server, key_id) {
            return Some(key);
        }
        let may_ask = self.0.fetches.lock().may_ask(server);
        let _ = timeout(DIRECT_HEAD_START, self.fetch_directly(server, key_id)).await;
        if let Some(key) = self.key(server, key_id) {
            return Some(key);
        }
        let wanted = [(server.to_owned(), key_id.to_owned())];
        let notaries = self.notaries().filter(|_| may_ask);
        let mut attempts: FuturesUnordered<_> =
            notaries.map(|notary| self.ask(notary, QUERY_PATH, &wanted).boxed()).collect();
        attempts.extend(self.0.fetches.lock().running.get(server).cloned().map(FutureExt::boxed));
        while attempts.next().await.is_some() && self.key(server, key_id).is_none() {}
        self.key(server, key_id)
    }

    /// Gets ready for a signed answer from `server`: fetches its keys if none are known, and
    /// opens a connection either way.
    pub async fn get_acquainted(&self, server: &str) {
        if self.keys().knows(server) {
            self.0.client.preconnect(server, Lane::Join);
        } else {
            self.fetch_directly(server, "").await;
        }
    }

    /// Finds many keys with few requests, and returns those that it could not find. `carrier`
    /// is the roomstate server that sent the events, which has their notary-signed keys at hand.
    pub async fn obtain(&self, mut wanted: Vec<KeyName>, carrier: Option<&str>) -> Vec<KeyName> {
        wanted.sort_unstable();
        wanted.dedup();
        self.drop_known(&mut wanted);
        if let Some(carrier) = carrier.filter(|_| !self.0.notaries.is_empty()) {
            self.ask(carrier, STORED_KEYS_PATH, &wanted).await;
            self.drop_known(&mut wanted);
        }
        if wanted.len() > FETCHES_PER_CALLER {
            for notary in self.notaries() {
                self.ask(notary, QUERY_PATH, &wanted).await;
                self.drop_known(&mut wanted);
            }
        }
        let singly = stream::iter(wanted.clone());
        singly
            .for_each_concurrent(FETCHES_PER_CALLER, |(server, key_id)| async move {
                self.obtain_one(&server, &key_id).await;
            })
            .await;
        self.drop_known(&mut wanted);
        self.borrow(&wanted).await;
        self.drop_known(&mut wanted);
        wanted
    }

    /// Asks the server itself, or waits for the request that is already under way.
    pub(super) async fn fetch_directly(&self, server: &str, key_id: &str) {
        let running = {
            let mut fetches = self.0.fetches.lock();
            if !fetches.running.contains_key(server) && fetches.may_ask(server) {
                let task = self.clone().fetch_task(server.to_owned(), key_id.to_owned());
                let task = tokio::spawn(task).map(drop).boxed().shared();
                fetches.running.insert(server.to_owned(), task);
            }
            fetches.running.get(server).cloned()
        };
        if let Some(running) = running {
            running.await;
        }
    }

    async fn fetch_task(self, server: String, key_id: String) {
        let request = self.0.client.get(&server, OWN_KEYS_PATH).lane(Lane::Join);
        let request = request.timeout(DIRECT_TIMEOUT).max_response_bytes(MAX_DOCUMENT_BYTES);
        match async { request.send().await?.bytes().await }.await {
            Ok(body) => {
                let document = str::from_utf8(&body).ok().and_then(KeyDocument::parse);
                if let Some(document) = document.filter(|document| document.server() == server) {
                    self.learn(&document, false);
                }
            }
            Err(error) => tracing::debug!(server, %error, "cannot fetch keys"),
        }
        let found = self.key(&server, &key_id).is_some();
        let mut fetches = self.0.fetches.lock();
        fetches.running.remove(&server);
        let pause = match fetches.paused.peek(&server) {
            Some((_, pause)) if !found => (*pause * 2).min(LONGEST_PAUSE),
            _ => FIRST_PAUSE,
        };
        fetches.paused.put(server, (Instant::now(), pause));
    }

    /// Queries a server for others' documents. It is believed no more than anybody else:
    /// only a notary's signature on a document counts.
    pub(super) async fn ask(&self, server: &str, path: &str, wanted: &[KeyName]) {
        for batch in wanted.chunks(MAX_QUERIED_SERVERS) {
            let Some(documents) = self.query(server, path, batch).await else { return };
            for document in documents {
                self.offer(&document).await;
                tokio::task::coop::consume_budget().await;
            }
        }
    }

    /// What a server gives as the documents of the `wanted` servers, if it answers.
    pub(super) async fn query(
        &self,
        server: &str,
        path: &str,
        wanted: &[KeyName],
    ) -> Option<Vec<KeyDocument>> {
        let mut query = Query { server_keys: BTreeMap::new() };
        for (name, key_id) in wanted {
            let criteria = query.server_keys.entry(name.clone()).or_default();
            criteria.insert(key_id.clone(), Criteria::default());
        }
        // Our own key is asked for by joins, and by thousands of servers that start together.
        let is_own = matches!(wanted, [(name, _)] if name == self.own_name());
        let lane = if is_own { Lane::Join } else { Lane::Interactive };
        let request = self.0.client.post(server, path).lane(lane).json(&query);
        let answer = async { request.send().await?.json::<ServerKeys>().await }.await;
        let answer = answer.inspect_err(|error| tracing::debug!(server, %error, "no keys")).ok()?;
        let documents = answer.server_keys.iter().filter_map(|raw| KeyDocument::parse(raw.get()));
        Some(documents.filter(|it| query.server_keys.contains_key(it.server())).collect())
    }

    /// Our notaries. Several servers may share one list, so it can name this one.
    pub(super) fn notaries(&self) -> impl Iterator<Item = &str> {
        self.0.notaries.iter().map(String::as_str).filter(|notary| *notary != self.own_name())
    }

    fn drop_known(&self, wanted: &mut Vec<KeyName>) {
        let keys = self.keys();
        wanted.retain(|(server, key_id)| keys.get(server, key_id).is_none());
    }
}

impl Fetches {
    fn may_ask(&self, server: &str) -> bool {
        let rested = self.paused.peek(server).is_none_or(|(at, pause)| at.elapsed() >= *pause);
        rested && self.running.len() < MAX_FETCHES
    }
}
