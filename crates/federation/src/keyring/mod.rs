//! Other servers' keys.
//!
//! A key comes from the pinned file, from its own server, or with the signature of one of our
//! own notaries. Who *delivers* a notary-signed document does not matter, so such documents
//! travel with requests and events. Without notaries, a vanished server's keys are [borrowed](Lenders).
//! Nothing else is believed, and no key is ever replaced.

mod archive;
mod borrow;
mod document;
mod fetch;
mod notary;
mod staple;

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use roomstate_event::{Keys, VerifyingKey};
use tokio::sync::watch;

use self::archive::{Archive, Filed, Put};
pub use self::borrow::Lenders;
pub use self::document::{KeyDocument, RetiredKey};
use self::fetch::Fetches;
use self::staple::Stapling;
use crate::{Client, now_ms};

const NOTARISED: &str = "notarised";

/// A server name and a key ID.
pub type KeyName = (String, String);

/// Stores a document under a name, replacing what had that name, for [`Keyring::restore`] at
/// the next start. It is called before the document's keys are used, and should return quickly.
pub type SaveDocument = Box<dyn Fn(&str, &str) + Send + Sync>;

/// The keys that this server believes, and the means to learn more. Clones share everything.
#[derive(Clone)]
pub struct Keyring(Arc<Inner>);

struct Inner {
    client: Client,
    notaries: Vec<String>,
    lenders: OnceLock<Lenders>,
    keys: RwLock<Keys>,
    /// By ID, when our own earlier keys went out of use.
    retirements: Mutex<HashMap<String, i64>>,
    archive: Mutex<Archive>,
    /// The document that we publish. Every newcomer asks its witnesses for theirs.
    own: Mutex<Option<KeyDocument>>,
    fetches: Mutex<Fetches>,
    stapling: Stapling,
    save: SaveDocument,
    learnt: watch::Sender<()>,
}

impl Keyring {
    /// A keyring that holds the pinned keys and the client's own.
    pub fn new(
        client: Client,
        mut pinned: Keys,
        notaries: Vec<String>,
        save: SaveDocument,
    ) -> Self {
        let own = client.signing_key();
        pinned.insert(own.server(), own.key_id(), own.verifying_key());
        Self(Arc::new(Inner {
            client,
            notaries,
            lenders: OnceLock::new(),
            keys: RwLock::new(pinned),
            retirements: Mutex::default(),
            archive: Mutex::default(),
            own: Mutex::default(),
            fetches: Mutex::default(),
            stapling: Stapling::default(),
            save,
            learnt: watch::Sender::new(()),
        }))
    }

    /// Says when one of our own earlier keys went out of use. We publish every key that is known
    /// under our name, and without this it counts as retired since it was first published.
    pub fn date_retirement(&self, key_id: &str, expired_ms: i64) {
        self.0.retirements.lock().insert(key_id.into(), expired_ms);
    }

    /// Takes back what was given to the [`SaveDocument`] hook, without checking it again.
    pub fn restore(&self, name: &str, json: &str) {
        if let Some(document) = KeyDocument::parse(json) {
            self.file(name.to_owned(), document, true);
        }
    }

    /// The keys known now. Hold the guard briefly: no key can be learnt meanwhile.
    pub fn keys(&self) -> RwLockReadGuard<'_, Keys> {
        self.0.keys.read()
    }

    /// Changes whenever a key is learnt.
    pub fn learnt(&self) -> watch::Receiver<()> {
        self.0.learnt.subscribe()
    }

    /// Learns from a document that anybody may have delivered, if one of our notaries signed it.
    pub async fn offer(&self, document: &KeyDocument) -> bool {
        // A newcomer's comes with its requests, and again from each contact that spreads its join.
        if self.notarised(document.server()).iter().any(|held| held.json() == document.json()) {
            return true;
        }
        for notary in &self.0.notaries {
            let ids = document.signature_ids(notary);
            let Some(first) = ids.first() else { continue };
            if ids.iter().all(|id| self.key(notary, id).is_none()) {
                self.fetch_directly(notary, first).await;
            }
            if document.is_signed_by(notary, |id| self.current_key(notary, id)) {
                return self.learn(document, true);
            }
        }
        false
    }

    /// The notary-signed documents that we hold for a server, to send along with its events.
    pub fn notarised(&self, server: &str) -> Vec<KeyDocument> {
        self.documents(server, |filed| filed.name.ends_with(NOTARISED))
    }

    pub(crate) fn own_name(&self) -> &str {
        self.0.client.signing_key().server()
    }

    /// The key for checking a request, from the stapled document or the network if need be.
    pub(crate) async fn request_key(
        &self,
        server: &str,
        key_id: &str,
        stapled: &str,
    ) -> Option<VerifyingKey> {
        let is_known = self.key(server, key_id).is_some();
        // Only a notarised document can travel on with the sender's events.
        if (!is_known || !self.0.notaries.is_empty() && self.notarised(server).is_empty())
            && let Some(document) = KeyDocument::parse(stapled)
            && document.server() == server
            && document.valid_until_ms() > now_ms()
        {
            // Checking it may take the notary's key, which is worth a wait only if we need to.
            let offering = self.offer(&document);
            let _ = if is_known { offering.now_or_never() } else { Some(offering.await) };
        }
        self.obtain_one(server, key_id).await?;
        self.current_key(server, key_id)
    }

    /// A key may have been retired because it was stolen.
    fn current_key(&self, server: &str, key_id: &str) -> Option<VerifyingKey> {
        let is_retired = self.0.archive.lock().retired.contains(&(server.into(), key_id.into()));
        self.key(server, key_id).filter(|_| !is_retired)
    }

    fn key(&self, server: &str, key_id: &str) -> Option<VerifyingKey> {
        self.keys().get(server, key_id).copied()
    }

    fn documents(&self, server: &str, wanted: impl Fn(&Filed) -> bool) -> Vec<KeyDocument> {
        let archive = self.0.archive.lock();
        let filed = archive.of(server).iter();
        filed.filter(|filed| wanted(filed)).map(|filed| filed.document.clone()).collect()
    }

    /// Takes a document from a source that we trust for it.
    fn learn(&self, document: &KeyDocument, notarised: bool) -> bool {
        // A newer document with the same keys from the same kind of source replaces the older.
        let ids: Vec<&str> = document.keys().iter().map(|listed| &*listed.id).collect();
        let source = if notarised { NOTARISED } else { "direct" };
        let name = format!("{} {} {source}", document.server(), ids.join(","));
        document.is_self_signed() && self.file(name, document.clone(), false)
    }

    fn file(&self, name: String, document: KeyDocument, was_saved: bool) -> bool {
        let (server, mut archive) = (document.server(), self.0.archive.lock());
        let contradicts = |listed: &document::ListedKey| {
            self.key(server, &listed.id).is_some_and(|known| known != listed.key)
        };
        if document.keys().iter().any(contradicts) {
            tracing::warn!(server, "ignored a key document that gives a known key ID a new key");
            return false;
        }
        match archive.put(&name, &document, was_saved) {
            Put::Stored if was_saved => {}
            Put::Stored => (self.0.save)(&name, document.json()),
            Put::NothingNew => return true,
            Put::Full => return false,
        }
        // Waiting for the readers of the keys must not hold up the archive's.
        drop(archive);
        let mut keys = self.0.keys.write();
        for listed in document.keys() {
            keys.insert(server, &listed.id, listed.key);
        }
        drop(keys);
        self.0.learnt.send_replace(());
        true
    }
}
