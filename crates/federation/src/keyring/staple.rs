//! A notary's signature on our own key, which the client staples to its requests.
//!
//! It travels on with our first event. Without it, every resident has to fetch our key for itself.

use std::num::NonZeroUsize;

use futures::future::{FutureExt, join_all, select_all};
use lru::LruCache;
use parking_lot::Mutex;
use roomstate_protocol::{Backoff, Timers};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::notary::{QUERY_PATH, Query};
use super::{KeyDocument, Keyring};
use crate::now_ms;

/// A staple is needed only from a server's request for a template until its join.
const MAX_STAPLES_SEEN: NonZeroUsize = NonZeroUsize::new(512).unwrap();

pub(super) struct Stapling {
    is_done: watch::Sender<bool>,
    hurry: Notify,
    /// What came stapled to the latest requests, by their senders. None of it has been checked.
    seen: Mutex<LruCache<String, KeyDocument>>,
}

impl Default for Stapling {
    fn default() -> Self {
        let seen = Mutex::new(LruCache::new(MAX_STAPLES_SEEN));
        Self { is_done: watch::Sender::default(), hurry: Notify::new(), seen }
    }
}

impl Stapling {
    /// Reads and remembers the document that is stapled to a request from `server`.
    pub fn note(&self, server: &str, stapled: &str) -> Option<KeyDocument> {
        if stapled.is_empty() {
            return None;
        }
        if let Some(seen) = self.seen.lock().get(server).filter(|seen| seen.json() == stapled) {
            return Some(seen.clone());
        }
        let document = KeyDocument::parse(stapled).filter(|it| it.server() == server)?;
        self.seen.lock().put(server.into(), document.clone());
        Some(document)
    }
}

impl Keyring {
    /// The unchecked document that a server has lately stapled to a request. One of a room's
    /// notaries may have signed it even if none of ours has.
    pub fn stapled_by(&self, server: &str) -> Option<KeyDocument> {
        self.0.stapling.seen.lock().peek(server).cloned()
    }

    /// Keeps our key stapled. Without notaries, it keeps the key known to our witnesses instead.
    pub async fn keep_stapled(self) {
        // Others' stapled keys are of use only with the keys of whichever notary signed them.
        for notary in self.notaries().filter(|notary| !self.keys().knows(notary)) {
            let (keyring, notary) = (self.clone(), notary.to_owned());
            tokio::spawn(async move { keyring.prepare_for_answer(&notary).await });
        }
        while self.notaries().next().is_some() {
            // Each at its own pace, so that one which is out of reach holds up no other.
            let asking = self.notaries().map(|notary| self.get_notarised_by(notary).boxed());
            let (document, ..) = select_all(asking).await;
            // Others refuse every request whose headers are too long.
            let signers = self.keys().only_of(self.notaries().chain([self.own_name()]));
            self.0.client.staple(&document.with_signatures_under(&signers).unwrap_or(document));
            self.0.stapling.is_done.send_replace(true);
            sleep(Timers::DEFAULT.keys.staple_lifetime).await;
        }
        let witnesses = self.0.lenders.get().map_or(&[][..], |it| &it.witnesses);
        join_all(witnesses.iter().map(|witness| self.keep_known_to(witness))).await;
    }

    /// A witness that has our key gives a template at once, while the contacts still fetch that key.
    async fn keep_known_to(&self, witness: &str) {
        let query =
            Query::for_keys(&[(self.own_name().into(), self.signing_key().key_id().into())]);
        let timers = Timers::DEFAULT.keys;
        let mut backoff = Backoff::new(&(timers.key_fetch..=timers.staple_lifetime));
        while witness != self.own_name() {
            let answer = self.query(witness, QUERY_PATH, &query).await;
            let has_it = answer.is_some_and(|it| !it.documents.is_empty());
            let pause =
                if has_it { timers.staple_lifetime } else { backoff.fail(&mut rand::rng()) };
            sleep(pause).await;
        }
    }

    /// Waits until our key is stapled, and has the notaries asked again at once if it is not.
    pub async fn until_stapled(&self) {
        let Stapling { is_done, hurry, .. } = &self.0.stapling;
        if self.notaries().next().is_some() && !*is_done.borrow() {
            hurry.notify_waiters();
            let _ = is_done.subscribe().wait_for(|is_done| *is_done).await;
        }
    }

    async fn get_notarised_by(&self, notary: &str) -> KeyDocument {
        let key_id = self.signing_key().key_id();
        let mut backoff = Backoff::new(&Timers::DEFAULT.keys.key_search);
        loop {
            self.ask(notary, QUERY_PATH, &[(self.own_name().into(), key_id.into())]).await;
            let lasting = now_ms() + Timers::DEFAULT.keys.staple_lifetime.as_millis() as i64;
            let fits = |it: &KeyDocument| it.key(key_id).is_some() && it.valid_until_ms() > lasting;
            if let Some(document) = self.notarised(self.own_name()).into_iter().find(fits) {
                return document;
            }
            let pause = backoff.fail(&mut rand::rng());
            let _ = timeout(pause, self.0.stapling.hurry.notified()).await;
        }
    }
}
