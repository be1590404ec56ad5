//! Asking our notaries about keys that are known only from a notarised document which somebody has brought.
//!
//! [`hearsay_step`] says whose answers are needed.

use std::collections::HashMap;
use std::net::IpAddr;
use std::pin::pin;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use roomstate_protocol::keys::{HearsayStep, NotaryReply, hearsay_step};
use roomstate_protocol::{Backoff, Timers};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::archive::Lookup;
use super::notary::{OWN_KEYS_PATH, QUERY_PATH, Query};
use super::{KeyName, Keyring};
use crate::{Lane, now};

/// Those of our notaries that have left a question unanswered, and whether each is known to be out of reach.
#[derive(Default)]
pub(super) struct Silences(Mutex<HashMap<String, bool>>);

/// A look-up that is under way. Its key may yet turn out to be retired.
#[derive(Clone)]
pub(crate) struct Doubt(watch::Receiver<()>);

impl Doubt {
    pub async fn until_settled(mut self) {
        // Nothing is ever sent: the look-up drops its end.
        let _ = self.0.changed().await;
    }
}

impl Keyring {
    /// Begins to ask about such a key, and returns what its requests have to wait for. They all share one
    /// look-up. If nobody answers, the key stays good, and no later request waits while it is asked about again.
    pub(super) fn doubt_hearsay(
        &self,
        (server, key_id): (&str, &str),
        address: Option<IpAddr>,
    ) -> Option<Doubt> {
        if self.0.pinned_for_requests.read().get(server, key_id).is_some() {
            return None;
        }
        let mut archive = self.0.archive.lock();
        let is_first = match archive.lookup_of(server, key_id) {
            Lookup::Running(doubt) => return Some(Doubt(doubt)),
            Lookup::Due => true,
            Lookup::Unanswered(at)
                if now().time.since(at) >= *Timers::DEFAULT.keys.key_refetch.end() =>
            {
                false
            }
            Lookup::Unanswered(_) | Lookup::Answered => return None,
        };
        let (running, doubt) = watch::channel(());
        let lookup =
            if is_first { Lookup::Running(doubt.clone()) } else { Lookup::Unanswered(now().time) };
        archive.note_lookup(server, lookup);
        tokio::spawn(self.clone().look_up((server.into(), key_id.into()), address, running));
        is_first.then_some(Doubt(doubt))
    }

    async fn look_up(self, key: KeyName, address: Option<IpAddr>, running: watch::Sender<()>) {
        let (server, key_id) = &key;
        // A notary that fetched the key now would cost further round trips, and the key's server could stall it.
        let query = &Query::for_keys(std::slice::from_ref(&key)).of_what_is_held();
        let mut replies = Vec::from_iter(self.notaries().map(|notary| {
            let is_silent = self.0.silences.0.lock().get(notary) == Some(&true);
            if is_silent { NotaryReply::Absent } else { NotaryReply::Awaited }
        }));
        let mut answers = FuturesUnordered::from_iter(
            (self.notaries().enumerate())
                .map(|(index, notary)| self.reply_of(notary, query).map(move |it| (index, it))),
        );
        let mut time_is_up = pin!(sleep(Timers::DEFAULT.keys.key_head_start));
        let mut own_server = pin!(self.fetch_directly(server, key_id, address));
        let (mut is_late, mut has_asked_own_server) = (false, false);
        let lookup = loop {
            let step = hearsay_step(&replies, is_late);
            let is_first_hand =
                || matches!(self.0.archive.lock().lookup_of(server, key_id), Lookup::Answered);
            if step == HearsayStep::Settled || is_first_hand() {
                break Lookup::Answered;
            }
            if has_asked_own_server && !replies.contains(&NotaryReply::Awaited) {
                break Lookup::Unanswered(now().time);
            }
            tokio::select! {
                biased;
                Some((index, reply)) = answers.next() => replies[index] = reply,
                () = &mut time_is_up, if !is_late => is_late = true,
                () = &mut own_server, if step == HearsayStep::OwnServer && !has_asked_own_server => {
                    has_asked_own_server = true;
                }
            }
        };
        self.0.archive.lock().note_lookup(server, lookup);
        drop(running);
        // A late answer still retires the key.
        answers.count().await;
    }

    async fn reply_of(&self, notary: &str, query: &Query) -> NotaryReply {
        let Some(answer) = self.query(notary, QUERY_PATH, query).await else {
            return NotaryReply::Absent;
        };
        let mut reply = NotaryReply::Unaware;
        for document in &answer.documents {
            if self.offer(document).await {
                reply = NotaryReply::Aware;
            }
        }
        reply
    }

    /// Notes whether a server answers a query, if it is one of our notaries.
    pub(super) async fn noting_silence<T, E>(
        &self,
        server: &str,
        answer: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let mut answer = pin!(answer);
        let answer = match timeout(Timers::DEFAULT.keys.key_head_start, &mut answer).await {
            Ok(answer) => answer,
            Err(_) => {
                self.watch_notary(server);
                answer.await
            }
        };
        if answer.is_ok() {
            self.0.silences.0.lock().get_mut(server).into_iter().for_each(|it| *it = false);
        }
        answer
    }

    /// A late notary may only be waiting for a third server, which a thief can run. So it counts as out of reach
    /// only while it does not answer about itself either. It is asked until it does, and not after that.
    fn watch_notary(&self, notary: &str) {
        let mut silences = self.0.silences.0.lock();
        if silences.contains_key(notary) || !self.notaries().any(|it| it == notary) {
            return;
        }
        silences.insert(notary.into(), false);
        let (keyring, notary) = (self.clone(), notary.to_owned());
        tokio::spawn(async move {
            let timers = Timers::DEFAULT.keys;
            let mut backoff = Backoff::new(&timers.key_search);
            let probe = || keyring.0.client.get(&notary, OWN_KEYS_PATH).lane(Lane::Join);
            while probe().timeout(timers.key_head_start).send().await.is_err() {
                keyring.0.silences.0.lock().insert(notary.clone(), true);
                let pause = backoff.fail(&mut rand::rng());
                sleep(pause).await;
            }
            keyring.0.silences.0.lock().remove(&notary);
        });
    }
}
