//! Asking for keys: once at a time for each server, and not again at once after a failure.

use std::collections::HashMap;
use std::net::IpAddr;
use std::num::NonZeroUsize;

use futures::future::{BoxFuture, Shared};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use lru::LruCache;
use roomstate_event::{ServerName, VerifyingKey};
use roomstate_protocol::keys::{FetchSlots, MAX_PUBLISHED_BYTES};
use roomstate_protocol::{Backoff, Time, Timers};
use tokio::task::AbortHandle;
use tokio::time::timeout;

use super::notary::{MAX_QUERIED_SERVERS, NotaryAnswer, Query, ServerKeys};
use super::notary::{OWN_KEYS_PATH, QUERY_PATH, STORED_KEYS_PATH};
use super::{KeyDocument, KeyName, Keyring, Source};
use crate::{ClientError, Lane, now};

const MAX_FETCHES: usize = 512;
/// One caller's share of those, so that a download leaves room for the keys of joining servers.
const FETCHES_PER_CALLER: usize = 16;
const MAX_PAUSED_SERVERS: NonZeroUsize = NonZeroUsize::new(8192).unwrap();

pub(super) struct Fetches {
    running: HashMap<ServerName, (Shared<BoxFuture<'static, ()>>, AbortHandle)>,
    /// By the address of the request that caused each fetch. Our own needs have none.
    slots: FetchSlots<Option<IpAddr>, ServerName>,
    paused: LruCache<ServerName, Pause>,
    replicas: Vec<ServerName>,
}

/// How long a server is left alone after a fetch.
struct Pause {
    since: Time,
    until: Time,
    backoff: Backoff,
    /// The address of the request that caused the fetch, if one did. Everybody else then waits only
    /// for the shortest pause, or a stranger could delay a server's join by asking for it early.
    caused_by: Option<IpAddr>,
}

impl Default for Fetches {
    fn default() -> Self {
        Self {
            running: HashMap::new(),
            slots: FetchSlots::new(MAX_FETCHES),
            paused: LruCache::new(MAX_PAUSED_SERVERS),
            replicas: Vec::new(),
        }
    }
}

impl Keyring {
    /// Names our replicas, whose pauses do not grow. Their copies are refused until we have their keys.
    pub fn set_replicas(&self, replicas: Vec<ServerName>) {
        self.0.fetches.lock().replicas = replicas;
    }

    /// Finds a key with this ID by asking its server and, if that fails or is slow, our notaries.
    pub async fn obtain_one(&self, server: &str, key_id: &str) -> Option<VerifyingKey> {
        self.find((server, key_id), None, || self.key(server, key_id).is_some()).await;
        self.key(server, key_id)
    }

    /// Seeks a key beside the `others` that are known under its ID, as a server that has shown
    /// different keys to different parties makes necessary.
    pub async fn obtain_another(&self, server: &str, key_id: &str, others: usize) {
        let is_found = || self.keys().with_id(server, key_id).len() > others;
        self.find((server, key_id), None, is_found).await;
    }

    /// Asks a key's server and then our notaries, until `is_found` or all have answered.
    pub(super) async fn find(
        &self,
        (server, key_id): (&str, &str),
        address: Option<IpAddr>,
        is_found: impl Fn() -> bool,
    ) {
        if is_found() {
            return;
        }
        let may_ask = self.0.fetches.lock().may_ask(server, address, now().time);
        let direct = self.fetch_directly(server, key_id, address).shared();
        let _ = timeout(Timers::DEFAULT.keys.key_head_start, direct.clone()).await;
        let wanted = [(server.to_owned(), key_id.to_owned())];
        let notaries = self.notaries().filter(|_| may_ask);
        let mut attempts: FuturesUnordered<_> = notaries
            .map(|notary| self.ask(notary, QUERY_PATH, &wanted).map(drop).boxed())
            .collect();
        attempts.push(direct.boxed());
        while !is_found() && attempts.next().await.is_some() {}
    }

    /// Gets ready for a signed answer from `server`: fetches its keys if none are known, and
    /// opens a connection either way.
    pub async fn prepare_for_answer(&self, server: &str) {
        if self.keys().knows(server) {
            self.0.client.preconnect(server, Lane::Join);
        } else {
            self.fetch_directly(server, "", None).await;
        }
    }

    /// Asks a server for its keys, whatever is known of them, unless it was asked just now.
    pub async fn refetch(&self, server: &str) {
        self.fetch_directly(server, "", None).await;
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
        let keys = self.event_keys();
        wanted.retain(|(server, key_id)| keys.get(server, key_id).is_none());
        wanted
    }

    /// Asks the server itself, or waits for the request that is already under way. A slow
    /// server's answer may come after this has returned, and then serves the next caller.
    pub(super) async fn fetch_directly(&self, server: &str, key_id: &str, address: Option<IpAddr>) {
        let running = {
            let mut fetches = self.0.fetches.lock();
            if !fetches.running.contains_key(server) && fetches.may_ask(server, address, now().time)
            {
                let displaced = fetches.slots.take(address, server.into());
                if let Some((_, task)) = displaced.and_then(|it| fetches.running.remove(&it)) {
                    task.abort();
                }
                let task = tokio::spawn(self.clone().fetch(server.into(), key_id.into(), address));
                let abort = task.abort_handle();
                fetches.running.insert(server.into(), (task.map(drop).boxed().shared(), abort));
            }
            fetches.running.get(server).map(|(running, _)| running.clone())
        };
        if let Some(running) = running {
            let _ = timeout(Timers::DEFAULT.keys.key_fetch, running).await;
        }
    }

    /// The document that a server publishes now, if it answers. Nothing is learnt from it.
    pub async fn published_by(&self, server: &str) -> Option<KeyDocument> {
        self.ask_for_own_keys(server).await.map(|it| it.0)
    }

    /// Also gives the time on that server's clock.
    async fn ask_for_own_keys(&self, server: &str) -> Option<(KeyDocument, Option<i64>)> {
        let request = self.0.client.get(server, OWN_KEYS_PATH).lane(Lane::Join);
        let request = request.timeout(Timers::DEFAULT.keys.key_fetch);
        let request = request.max_response_bytes(MAX_PUBLISHED_BYTES);
        let fetching = async {
            let response = request.send_patiently(2 * Timers::DEFAULT.keys.key_fetch).await?;
            Ok::<_, ClientError>((response.date_ms(), response.bytes().await?))
        };
        let note = |error: &ClientError| tracing::debug!(server, %error, "cannot fetch keys");
        let (date_ms, body) = fetching.await.inspect_err(note).ok()?;
        let document = KeyDocument::parse(str::from_utf8(&body).ok()?)?;
        (document.server() == server).then_some((document, date_ms))
    }

    async fn fetch(self, server: ServerName, key_id: String, address: Option<IpAddr>) {
        if let Some((document, date_ms)) = self.ask_for_own_keys(&server).await {
            self.learn(&document, Source::Direct);
            self.0.archive.lock().set_clock(&server, date_ms, now());
        }
        let is_found = !self.request_keys(&server, &key_id).is_empty();
        let mut fetches = self.0.fetches.lock();
        fetches.running.remove(&server);
        fetches.slots.release(&address, &server);
        fetches.pause(server, is_found, address);
    }

    /// Queries a server for others' documents. It is believed no more than anybody else:
    /// only the signature of one of our notaries on a document counts. Returns whether it answered.
    pub(super) async fn ask(&self, server: &str, path: &str, wanted: &[KeyName]) -> bool {
        for batch in wanted.chunks(MAX_QUERIED_SERVERS) {
            let query = Query { with_pinned: true, ..Query::for_keys(batch) };
            let Some(answer) = self.query(server, path, &query).await else { return false };
            for document in answer.documents {
                self.offer(&document).await;
                tokio::task::coop::consume_budget().await;
            }
        }
        true
    }

    /// What a server gives as the documents of the servers in a query, if it answers.
    pub(super) async fn query(
        &self,
        server: &str,
        path: &str,
        query: &Query,
    ) -> Option<NotaryAnswer> {
        // A join waits for a single key: its own, or the joining server's.
        let lane = if query.server_keys.len() == 1 { Lane::Join } else { Lane::Interactive };
        let request = self.0.client.post(server, path).lane(lane).json(query);
        let request = request.timeout(Timers::DEFAULT.keys.notary_answer);
        let answer = async { request.send().await?.json::<ServerKeys>().await };
        let answer = self.noting_silence(server, answer).await;
        let answer = answer.inspect_err(|error| tracing::debug!(server, %error, "no keys")).ok()?;
        let documents = answer.server_keys.iter().filter_map(|raw| KeyDocument::parse(raw.get()));
        let documents = documents.filter(|it| query.server_keys.contains_key(it.server()));
        Some(NotaryAnswer { documents: documents.collect(), appointments: answer.appointments })
    }

    /// Our notaries. Several servers may share one list, so it can name this one.
    pub(super) fn notaries(&self) -> impl Iterator<Item = &str> {
        self.0.notaries.iter().map(ServerName::as_str).filter(|notary| *notary != self.own_name())
    }

    fn drop_known(&self, wanted: &mut Vec<KeyName>) {
        let keys = self.keys();
        wanted.retain(|(server, key_id)| keys.get(server, key_id).is_none());
    }
}

impl Fetches {
    /// Leaves a server alone after a fetch, and for longer after each that has failed.
    fn pause(&mut self, server: ServerName, is_found: bool, caused_by: Option<IpAddr>) {
        let earlier = self.paused.pop(&server);
        let earlier = earlier.filter(|_| !is_found && !self.replicas.contains(&server));
        let mut backoff = earlier
            .map_or_else(|| Backoff::new(&Timers::DEFAULT.keys.key_refetch), |it| it.backoff);
        let since = now().time;
        let until = since + backoff.fail(&mut rand::rng());
        self.paused.put(server, Pause { since, until, backoff, caused_by });
    }

    fn may_ask(&self, server: &str, address: Option<IpAddr>, now: Time) -> bool {
        self.paused.peek(server).is_none_or(|pause| {
            let is_anothers = pause.caused_by.is_some() && pause.caused_by != address;
            let shortest = pause.since + *Timers::DEFAULT.keys.key_refetch.start();
            pause.until <= now || is_anothers && shortest <= now
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_outage_does_not_lengthen_the_pause_before_a_replica_is_asked_again() {
        let mut fetches = Fetches { replicas: vec!["replica".into()], ..Fetches::default() };
        let pauses = ["replica", "stranger"].map(|server| {
            (0..10).for_each(|_| fetches.pause(server.into(), false, None));
            fetches.paused.peek(server).unwrap().backoff.failures()
        });
        assert_eq!(pauses, [1, 10]);
    }

    #[test]
    fn a_stranger_that_asks_for_a_server_before_it_is_up_lengthens_only_its_own_pause() {
        let [stranger, newcomer] = [1, 2].map(|it| Some(IpAddr::from([192, 0, 2, it])));
        let may_ask_after = |caused_by, millis| {
            let mut fetches = Fetches::default();
            (0..10).for_each(|_| fetches.pause("new".into(), false, caused_by));
            let since = fetches.paused.peek("new").unwrap().since;
            let then = since + std::time::Duration::from_millis(millis);
            [stranger, newcomer, None].map(|address| fetches.may_ask("new", address, then))
        };
        assert_eq!(may_ask_after(stranger, 100), [false; 3]);
        assert_eq!(may_ask_after(stranger, 300), [false, true, true]);
        assert_eq!(may_ask_after(None, 300), [false; 3]);
    }
}
