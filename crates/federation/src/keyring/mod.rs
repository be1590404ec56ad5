//! Other servers' keys, from this server's own sources.
//!
//! A key comes from the operator, from its own server, or with the signature of one of our own
//! notaries. Who *delivers* a notary-signed document does not matter, so such documents travel with
//! requests and events. Without notaries, a vanished server's keys are [borrowed](KeySources).
//!
//! These keys authenticate requests and witnesses, and the events of rooms that name no notaries.
//! What a *room's* notaries have signed is kept with that room, and never comes here.

mod archive;
mod borrow;
mod fetch;
mod hearsay;
mod notary;
mod retirements;
mod staple;

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use parking_lot::{MappedRwLockReadGuard, Mutex, RwLock, RwLockReadGuard};
use roomstate_event::{Keys, Pdu, ServerName, SigningKey, VerifyingKey};
use roomstate_protocol::keys::{Appointment, KeyDocument, ListedKey};
use tokio::sync::watch;

use self::archive::{Archive, Filed, Put, Source};
pub use self::borrow::KeySources;
use self::fetch::Fetches;
pub(crate) use self::hearsay::Doubt;
use self::hearsay::Silences;
pub use self::notary::NotaryAnswer;
use self::staple::Stapling;
use crate::{Client, HostPort, now, now_ms};

/// A server name and a key ID.
pub type KeyName = (String, String);

/// Stores a document under a name, replacing what had that name, for [`Keyring::restore`] at
/// the next start. It is called before the document's keys are used, and should return quickly.
/// Without a document, it deletes what had that name.
pub type SaveDocument = Box<dyn Fn(&str, Option<&str>) + Send + Sync>;

/// The keys that this server believes, and the means to learn more. Clones share everything.
#[derive(Clone)]
pub struct Keyring(Arc<Inner>);

struct Inner {
    client: Client,
    notaries: Vec<ServerName>,
    lenders: OnceLock<KeySources>,
    keys: RwLock<Keys>,
    /// The same with the keys that count only for events, once there are any.
    with_lent: RwLock<Option<Keys>>,
    /// Those of `keys` that the operator has pinned or approved, and our own.
    pinned: RwLock<Keys>,
    /// Those of `pinned` that sign requests although no valid document lists them.
    pinned_for_requests: RwLock<Keys>,
    /// Those that were pinned for requests at the start. No document adds a key under their IDs.
    exclusive: RwLock<Keys>,
    /// The appointments that we have made as a notary.
    appointments: Mutex<Vec<Appointment>>,
    /// By server and ID, when our own earlier keys, and the operator's retired ones, went out of use.
    retirements: RwLock<HashMap<String, HashMap<String, i64>>>,
    /// The same by the word of an import.
    imported_retirements: RwLock<HashMap<String, HashMap<String, i64>>>,
    archive: Mutex<Archive>,
    /// The document that we publish, and how many keys we had retired. Every newcomer asks its witnesses for theirs.
    own: Mutex<Option<(KeyDocument, usize)>>,
    fetches: Mutex<Fetches>,
    silences: Silences,
    stapling: Stapling,
    save: SaveDocument,
    learnt: watch::Sender<()>,
}

impl Keyring {
    /// A keyring that holds the pinned keys and the client's own.
    pub fn new(
        client: Client,
        mut pinned: Keys,
        notaries: Vec<ServerName>,
        save: SaveDocument,
    ) -> Self {
        let own = client.signing_key();
        pinned.insert(own.server(), own.key_id(), own.verifying_key());
        Self(Arc::new(Inner {
            client,
            notaries,
            lenders: OnceLock::new(),
            keys: RwLock::new(pinned.clone()),
            with_lent: RwLock::default(),
            pinned: RwLock::new(pinned.clone()),
            pinned_for_requests: RwLock::new(pinned.clone()),
            exclusive: RwLock::new(pinned),
            appointments: Mutex::default(),
            retirements: RwLock::default(),
            imported_retirements: RwLock::default(),
            archive: Mutex::default(),
            own: Mutex::default(),
            fetches: Mutex::default(),
            silences: Silences::default(),
            stapling: Stapling::default(),
            save,
            learnt: watch::Sender::new(()),
        }))
    }

    /// Lets only these of the pinned keys sign requests. The others still count for events, and sign
    /// requests only while a valid document lists them. They shut no other key out.
    pub fn pin_for_requests_only(&self, keys: Keys) {
        *self.0.exclusive.write() = keys.clone();
        *self.0.pinned_for_requests.write() = keys;
    }

    /// Says when a key went out of use, where no fetched document does. We publish every key that is
    /// known under our name, and without this it counts as retired since it was first published.
    pub fn date_retirement(&self, server: &str, key_id: &str, expired_ms: i64) {
        let mut all = self.0.retirements.write();
        all.entry(server.into()).or_default().insert(key_id.into(), expired_ms);
    }

    fn retirement(&self, server: &str, key_id: &str) -> Option<i64> {
        self.0.retirements.read().get(server)?.get(key_id).copied()
    }

    /// Whether a key may have been stolen, by anybody's word that counts. Nothing else decides that.
    fn is_retired(&self, server: &str, key_id: &str) -> bool {
        self.retirement(server, key_id).is_some()
            || self.0.archive.lock().has_retired(server, key_id)
    }

    /// Takes back what was given to the [`SaveDocument`] hook, without checking it again.
    pub fn restore(&self, name: &str, json: &str) {
        if let Some(document) = KeyDocument::parse(json) {
            self.file(name.to_owned(), document, true);
        }
    }

    /// Takes the operator's word for one more key, beside any others under its ID.
    pub fn approve(&self, server: &str, key_id: &str, key: VerifyingKey) {
        self.0.pinned_for_requests.write().insert(server, key_id, key);
        self.pin_for_events(server, key_id, key);
    }

    /// The same for a key that signs no requests.
    pub fn pin_for_events(&self, server: &str, key_id: &str, key: VerifyingKey) {
        self.0.pinned.write().insert(server, key_id, key);
        self.insert(server, key_id, key, false);
        self.0.learnt.send_replace(());
    }

    /// This server's own key.
    pub fn signing_key(&self) -> &SigningKey {
        self.0.client.signing_key()
    }

    pub(crate) fn client(&self) -> &Client {
        &self.0.client
    }

    /// Whether the operator has pinned or approved a key of this server.
    pub fn has_pinned(&self, server: &str) -> bool {
        self.0.pinned.read().knows(server)
    }

    /// The keys that a server signs with now, as far as we know: neither retired nor expired.
    pub fn current_keys(&self, server: &str) -> Keys {
        let (known, mut current) = (self.keys().only_of([server]), Keys::default());
        for (key_id, _) in known.of(server) {
            for key in self.request_keys(server, key_id) {
                current.insert(server, key_id, key);
            }
        }
        current
    }

    /// The keys that a `signer` of an event may have used, and had given up by the event's timestamp.
    pub fn expired_keys(&self, signer: &str, event: &Pdu) -> Keys {
        let ids = event.signatures().filter(|it| it.server == signer).map(|it| it.key_id).collect();
        let sent_ms = event.origin_server_ts();
        let mut expired = self.0.archive.lock().expired_keys(signer, &ids, sent_ms);
        for id in ids
            .iter()
            .filter(|id| self.retirement_for_events(signer, id).is_some_and(|it| it < sent_ms))
        {
            self.keys().with_id(signer, id).for_each(|key| _ = expired.insert(signer, id, *key));
        }
        expired
    }

    /// The keys under which these witnesses' statements count: none that may have been stolen.
    pub fn witness_keys<'a>(&self, witnesses: impl IntoIterator<Item = &'a str>) -> Keys {
        let mut keys = Keys::default();
        witnesses.into_iter().for_each(|it| keys.extend(&self.unretired_keys(it)));
        keys
    }

    /// Seeks one of [those](Self::witness_keys), unless it is known to be retired.
    pub async fn obtain_witness_key(&self, witness: &str, key_id: &str) {
        let is_settled = || {
            self.unretired_keys(witness).get(witness, key_id).is_some()
                || self.is_retired(witness, key_id)
        };
        self.find((witness, key_id), None, is_settled).await;
    }

    /// The keys known now. Hold the guard briefly: no key can be learnt meanwhile.
    pub fn keys(&self) -> RwLockReadGuard<'_, Keys> {
        self.0.keys.read()
    }

    /// Like [`keys`](Self::keys), with those that count only for events.
    pub fn event_keys(&self) -> MappedRwLockReadGuard<'_, Keys> {
        RwLockReadGuard::try_map(self.0.with_lent.read(), Option::as_ref).unwrap_or_else(|none| {
            drop(none);
            RwLockReadGuard::map(self.keys(), |keys| keys)
        })
    }

    /// Changes whenever a key is learnt.
    pub fn learnt(&self) -> watch::Receiver<()> {
        self.0.learnt.subscribe()
    }

    /// Learns from a document that anybody may have delivered, if one of our notaries signed it.
    pub async fn offer(&self, document: &KeyDocument) -> bool {
        // A newcomer's document comes with its requests, and again from each contact that spreads
        // its join.
        if self.notarised(document.server()).iter().any(|held| held.json() == document.json()) {
            return true;
        }
        for notary in &self.0.notaries {
            let ids = document.signature_ids(notary);
            let Some(first) = ids.first() else { continue };
            let known = self.keys().only_of([notary]);
            let mut candidates = known.of(notary).filter(|(id, _)| ids.iter().any(|it| it == id));
            if !candidates.any(|(id, key)| self.is_vouched_for(notary, id, key)) {
                self.fetch_directly(notary, first, None).await;
            }
            if document.is_signed_by(notary, &self.unretired_keys(notary)) {
                return self.learn(document, Source::Notarised);
            }
        }
        false
    }

    /// The notary-signed documents that we hold for a server, to send along with its events.
    pub fn notarised(&self, server: &str) -> Vec<KeyDocument> {
        self.documents(server, |filed| filed.source() == Source::Notarised)
    }

    pub(crate) fn own_name(&self) -> &str {
        self.0.client.signing_key().server()
    }

    /// Seeks the key of a request from `address`, in its stapled document or on the network if need be.
    /// The [keys](Self::request_keys) that are known then may be stolen, until any doubt is settled.
    pub(crate) async fn seek_request_key(
        &self,
        (server, key_id): (&str, &str),
        stapled: &str,
        address: Option<IpAddr>,
    ) -> Option<Doubt> {
        let is_known = || !self.request_keys(server, key_id).is_empty();
        // Only a notarised document can travel on with the sender's events.
        if let Some(document) = self.0.stapling.note(server, stapled)
            && (!is_known() || !self.0.notaries.is_empty() && self.notarised(server).is_empty())
            && document.valid_until_ms() > now_ms()
        {
            // Checking it may take the notary's key, which is worth a wait only if we need to.
            let offering = self.offer(&document);
            let _ = if is_known() { offering.now_or_never() } else { Some(offering.await) };
        }
        self.find((server, key_id), address, is_known).await;
        is_known().then(|| self.doubt_hearsay((server, key_id), address))?
    }

    /// The keys that may sign a server's requests now. One that is pinned for requests never
    /// expires, but its own server can retire it.
    pub(crate) fn request_keys(&self, server: &str, key_id: &str) -> Vec<VerifyingKey> {
        let mut keys =
            Vec::from_iter(self.0.pinned_for_requests.read().with_id(server, key_id).copied());
        for key in self.0.archive.lock().request_keys(server, key_id, now()) {
            if !keys.contains(&key) {
                keys.push(key);
            }
        }
        if self.is_retired(server, key_id) { Vec::new() } else { keys }
    }

    /// A server's keys without the retired ones, which may have been stolen.
    fn unretired_keys(&self, server: &str) -> Keys {
        let (known, mut unretired) = (self.keys().only_of([server]), Keys::default());
        for (key_id, key) in known.of(server) {
            if self.is_vouched_for(server, key_id, key) && !self.is_retired(server, key_id) {
                unretired.insert(server, key_id, *key);
            }
        }
        unretired
    }

    /// Whether a document or the operator speaks for a key. One that has only come with an import
    /// may have been retired long ago, or replaced under the same ID.
    fn is_vouched_for(&self, server: &str, key_id: &str, key: &VerifyingKey) -> bool {
        let is_pinned = self.0.pinned_for_requests.read().contains(server, key_id, key);
        let lists = |it: &Filed| it.document.key(key_id).is_some_and(|listed| listed.key == *key);
        is_pinned || self.0.archive.lock().believed(server).any(lists)
    }

    fn key(&self, server: &str, key_id: &str) -> Option<VerifyingKey> {
        self.keys().get(server, key_id).copied()
    }

    fn documents(&self, server: &str, wanted: impl Fn(&Filed) -> bool) -> Vec<KeyDocument> {
        let archive = self.0.archive.lock();
        let filed = archive.believed(server);
        filed.filter(|filed| wanted(filed)).map(|filed| filed.document.clone()).collect()
    }

    /// Takes a document from a source that we trust for it.
    fn learn(&self, document: &KeyDocument, source: Source) -> bool {
        // A notary has no signature of a key's own server for a key that its operator has pinned.
        let is_signed = source == Source::Notarised || document.is_self_signed();
        is_signed
            && HostPort::parse(document.server()).is_some()
            && self.file(source.name_for(document), document.clone(), false)
    }

    fn insert(&self, server: &str, key_id: &str, key: VerifyingKey, is_lent: bool) {
        let mut with_lent = self.0.with_lent.write();
        if is_lent {
            with_lent.get_or_insert_with(|| self.keys().clone());
        } else {
            self.0.keys.write().insert(server, key_id, key);
        }
        with_lent.iter_mut().for_each(|keys| _ = keys.insert(server, key_id, key));
    }

    fn file(&self, name: String, document: KeyDocument, was_saved: bool) -> bool {
        let server = document.server();
        let known = self.keys().only_of([server]);
        let contradicts = |listed: &ListedKey| {
            self.0.exclusive.read().get(server, &listed.id).is_some()
                && !known.contains(server, &listed.id, &listed.key)
        };
        if document.keys().iter().any(contradicts) {
            tracing::warn!(server, "ignored a key document that contradicts a pinned key");
            return false;
        }
        let mut archive = self.0.archive.lock();
        match archive.put(&name, &document, was_saved, now().time) {
            Put::Stored { dropped } => {
                if !was_saved {
                    (self.0.save)(&name, Some(document.json()));
                }
                dropped.iter().for_each(|name| (self.0.save)(name, None));
            }
            Put::NothingNew => return true,
            Put::Full => return false,
        }
        // Waiting for the readers of the keys must not hold up the archive's.
        drop(archive);
        for listed in document.keys() {
            self.insert(server, &listed.id, listed.key, Source::in_name(&name) == Source::Lent);
        }
        self.0.learnt.send_replace(());
        true
    }
}
