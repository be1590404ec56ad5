//! Keys that are known only from a notarised document which somebody has brought.
//!
//! A thief would bring the old document, and not the later one that retires the key.

use std::net::IpAddr;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use roomstate_protocol::Timers;
use tokio::time::timeout;

use super::archive::Lookup;
use super::notary::QUERY_PATH;
use super::{KeyName, Keyring};
use crate::now;

impl Keyring {
    /// Asks about such a key before it signs a request. If nobody answers it stays good, and no later
    /// request waits while it is asked about again.
    pub(super) async fn check_hearsay(
        &self,
        (server, key_id): (&str, &str),
        address: Option<IpAddr>,
    ) {
        if self.0.pinned_for_requests.read().get(server, key_id).is_some() {
            return;
        }
        let look_up = || self.clone().look_up((server.into(), key_id.into()), address);
        let lookup = self.0.archive.lock().lookup_of(server, key_id);
        match lookup {
            Lookup::Due => look_up().boxed().await,
            Lookup::Unanswered(at)
                if now().time.since(at) >= *Timers::DEFAULT.keys.key_refetch.end() =>
            {
                self.0.archive.lock().note_lookup(server, Lookup::Unanswered(now().time));
                tokio::spawn(look_up());
            }
            Lookup::Unanswered(_) | Lookup::Answered => {}
        }
    }

    /// Asks all our notaries, and the key's own server if they fail or are slow.
    async fn look_up(self, key: KeyName, address: Option<IpAddr>) {
        let (server, key_id) = &key;
        let is_open = || self.0.archive.lock().lookup_of(server, key_id) != Lookup::Answered;
        let mut attempts = FuturesUnordered::new();
        for notary in self.notaries() {
            attempts
                .push(self.ask(notary, QUERY_PATH, std::slice::from_ref(&key)).map(drop).boxed());
        }
        let notaries = async { while attempts.next().await.is_some() {} };
        let _ = timeout(Timers::DEFAULT.keys.key_head_start, notaries).await;
        attempts.push(self.fetch_directly(server, key_id, address).boxed());
        while is_open() && attempts.next().await.is_some() {}
        if is_open() {
            self.0.archive.lock().note_lookup(server, Lookup::Unanswered(now().time));
        }
    }
}
