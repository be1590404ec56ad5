//! Keys that their own server can no longer give, and that none of our notaries has.
//!
//! A room that names notaries needs this only for a create event before version 12. In any other
//! room, one newcomer that joins and vanishes would otherwise stop every later one for good. Those
//! who are asked come from our own settings, as notaries do, but they are believed far less: never
//! about a server that has told us any key itself. A witness's or a notary's key from them counts only
//! for events, so that they cannot make up its word.

use std::collections::{BTreeMap, HashSet};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roomstate_event::ServerName;
use roomstate_protocol::Timers;

use super::notary::{MAX_QUERIED_SERVERS, QUERY_PATH, Query};
use super::{KeyDocument, KeyName, Keyring, Source};

/// Whom to ask for a key that cannot be had from its own server.
#[derive(Clone, Debug, Default)]
pub struct KeySources {
    /// Any one of these may vouch for a key alone.
    pub replicas: Vec<ServerName>,
    /// Of these, `threshold` must give the same keys.
    pub witnesses: Vec<ServerName>,
    /// How many of the `witnesses` must agree.
    pub threshold: usize,
    /// Whether our own key is so new that an earlier one may have been lost.
    pub own_key_is_new: bool,
}

impl Keyring {
    /// Names those who stand in for notaries. Only the first call counts.
    pub fn borrow_from(&self, lenders: KeySources) {
        self.0.lenders.get_or_init(|| lenders);
    }

    /// Has these servers fetch and keep our key, so that our events outlast us.
    pub async fn leave_own_key_with(&self, servers: &[ServerName]) {
        let own = [(self.own_name().to_owned(), self.0.client.signing_key().key_id().to_owned())];
        let query = Query::for_keys(&own);
        let asking = servers.iter().map(|server| self.query(server, QUERY_PATH, &query));
        let _ = tokio::time::timeout(
            Timers::DEFAULT.keys.key_farewell,
            futures::future::join_all(asking),
        )
        .await;
    }

    pub(super) fn is_witness_or_notary(&self, server: &str) -> bool {
        self.0.lenders.get().is_some_and(|it| it.witnesses.contains(&server.into()))
            || self.notaries().any(|notary| notary == server)
    }

    /// Asks the lenders for those of the keys that they may be believed about.
    pub(super) async fn borrow(&self, wanted: &[KeyName]) {
        let Some(lenders) = self.0.lenders.get() else { return };
        let may_borrow = |(server, _): &&KeyName| match server == self.own_name() {
            true => lenders.own_key_is_new,
            false => !self.keys().knows(server),
        };
        let wanted: Vec<_> = wanted.iter().filter(may_borrow).cloned().collect();
        let has_lenders = !lenders.replicas.is_empty() || !lenders.witnesses.is_empty();
        for batch in wanted.chunks(MAX_QUERIED_SERVERS).filter(|_| has_lenders) {
            let batch = self.unknown_to_notaries(batch).await;
            if !batch.is_empty() {
                let _ = tokio::time::timeout(
                    Timers::DEFAULT.keys.notary_answer,
                    self.gather(lenders, &batch),
                )
                .await;
            }
        }
    }

    /// Those of the keys whose servers our notaries know nothing of. An operator who names notaries
    /// has chosen whom to believe, so nothing is borrowed while none of them answers.
    async fn unknown_to_notaries(&self, wanted: &[KeyName]) -> Vec<KeyName> {
        let asking = self.notaries().map(|notary| self.ask(notary, QUERY_PATH, wanted));
        let answers = futures::future::join_all(asking).await;
        let mut unknown = wanted.to_vec();
        unknown.retain(|(server, key_id)| match server == self.own_name() {
            true => self.key(server, key_id).is_none(),
            false => !self.keys().knows(server),
        });
        if answers.is_empty() || answers.contains(&true) { unknown } else { Vec::new() }
    }

    async fn gather(&self, lenders: &KeySources, wanted: &[KeyName]) {
        let names: HashSet<_> = lenders.replicas.iter().chain(&lenders.witnesses).collect();
        let mut answers: FuturesUnordered<_> = names
            .into_iter()
            .filter(|name| *name != self.own_name())
            .map(async |name| (name, self.vouched_by(name, wanted).await))
            .collect();
        // Copies of one document can differ in their dates, so it is the keys that are counted.
        let mut support = BTreeMap::<_, HashSet<_>>::new();
        while wanted.iter().any(|(server, key_id)| self.event_keys().get(server, key_id).is_none())
            && let Some((lender, documents)) = answers.next().await
        {
            for document in documents {
                let keys = document.keys().iter().map(|it| (it.id.clone(), *it.key.as_bytes()));
                let claim = (document.server().to_owned(), keys.collect::<Vec<_>>());
                let supporters = support.entry(claim).or_default();
                supporters.insert(lender);
                let source = match lenders.replicas.contains(lender) {
                    true => Source::Direct,
                    false if supporters.len() >= lenders.threshold => Source::Borrowed,
                    false => continue,
                };
                let is_chosen = self.is_witness_or_notary(document.server());
                self.learn(&document, if is_chosen { Source::Lent } else { source });
            }
        }
    }

    async fn vouched_by(&self, lender: &str, wanted: &[KeyName]) -> Vec<KeyDocument> {
        let mut documents = self
            .query(lender, QUERY_PATH, &Query::for_keys(wanted))
            .await
            .unwrap_or_default()
            .documents;
        if let Some(key_id) = documents.first().and_then(|it| it.signature_ids(lender).pop()) {
            self.obtain_one(lender, &key_id).await;
        }
        let keys = self.keys().only_of([lender]);
        documents.retain(|document| document.is_signed_by(lender, &keys));
        documents
    }
}
