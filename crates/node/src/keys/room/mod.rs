//! Checking the signatures of one room's events, under the keys that are known now.

pub(super) mod verified;

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};
use roomstate_event::{EventId, Keys, Pdu, RoomId, ServerName, Signature, SignatureError};
use roomstate_federation::{KeyDocument, now, sleep_until};
use roomstate_protocol::Timers;
use roomstate_protocol::keys::{
    Appointment, MAX_SPARE_BYTES_IN_ALL, MissingKeys, NotarisedKeys, spare_limit,
};
use roomstate_store::Database;
use roomstate_store::tables::{KEY_DOCUMENTS, KNOWN_KEYS};
use sha2::{Digest, Sha256};

use super::{KeyStore, MissingKey, Unverified, Verified};

/// Each may be checked once for every other, since one may have appointed the signer of the next.
const MAX_APPOINTMENTS_AT_ONCE: usize = 64;

/// The keys that count for one room's events. Clones share everything.
#[derive(Clone)]
pub struct RoomKeys {
    pub(super) store: KeyStore,
    /// `None` if the room is unknown.
    pub(super) shared: Option<Arc<Shared>>,
}

pub(super) struct Shared {
    room_id: RoomId,
    pub create_id: EventId,
    pub names_notaries: bool,
    /// `None` if the room names no notaries, or if the operator does not believe them.
    notarised: Option<RwLock<NotarisedKeys>>,
    /// Saved documents that have yet to be read into `notarised`.
    unread: Mutex<Vec<String>>,
    missing: Mutex<MissingKeys>,
    /// Whether no notary answered when they were last asked.
    pub is_out_of_reach: AtomicBool,
}

impl Shared {
    pub fn new(create: &Pdu, notarised: Option<NotarisedKeys>, is_believed: bool) -> Self {
        Self {
            room_id: create.room_id().into(),
            create_id: create.id(),
            names_notaries: notarised.is_some(),
            notarised: notarised.filter(|_| is_believed).map(RwLock::new),
            unread: Mutex::default(),
            missing: Mutex::default(),
            is_out_of_reach: AtomicBool::new(false),
        }
    }
}

impl RoomKeys {
    /// Whether the room's events need keys that its notaries have signed.
    pub fn has_notaries(&self) -> bool {
        self.shared.as_ref().is_some_and(|it| it.notarised.is_some())
    }

    /// The keys of the create event and of the appointments so far. There are none unless we believe them.
    pub(crate) fn notary_keys(&self) -> Keys {
        self.notarised().map(|it| it.read().notaries().clone()).unwrap_or_default()
    }

    /// Takes appointments from anybody, in any order, and passes over all else.
    pub(crate) fn offer_appointments(&self, documents: &[String]) {
        let Some(notarised) = self.notarised() else { return };
        let appointments = documents.iter().filter(|it| Appointment::parse(it).is_some());
        let mut left = Vec::from_iter(appointments.take(MAX_APPOINTMENTS_AT_ONCE));
        while left.extract_if(.., |json| notarised.write().offer(json)).count() > 0 {
            self.store.0.notarised.send_replace(());
        }
    }

    /// Checks an event under the keys that are known now.
    pub fn verify(&self, event: &Pdu) -> Result<Verified, Unverified> {
        let keys = self.with_keys(|keys| keys.only_of(event.required_signers()));
        self.judge(event, false, &keys)
    }

    /// Whether a signer of a verified event has signed it only with keys that had expired at its timestamp.
    /// Servers learn of that at different times, so it must never decide whether an event counts.
    pub(crate) fn is_under_expired_key(&self, event: &Pdu) -> bool {
        event.required_signers().any(|signer| {
            let mut expired = self.store.keyring().expired_keys(&signer, event);
            expired.extend(&self.retired_before(&signer, event.origin_server_ts()));
            if event.verify_signer(&signer, &expired).is_err() {
                return false;
            }
            let mut valid = Keys::default();
            for (server, key_id, key) in self.with_keys(|keys| keys.only_of([&signer])).iter() {
                if !expired.contains(server, key_id, key) {
                    valid.insert(server, key_id, *key);
                }
            }
            event.verify_signer(&signer, &valid).is_err()
        })
    }

    /// The keys that the room's own documents show as retired. We may have no other word of them.
    fn retired_before(&self, server: &str, unix_ms: i64) -> Keys {
        let mut keys = Keys::default();
        let Some(room) = self.notarised().map(RwLock::read) else { return keys };
        let documents = || room.documents_of(server).iter().chain(room.spare_documents_of(server));
        let retired = || documents().flat_map(KeyDocument::keys).filter(|it| it.retired);
        let later = retired().filter(|it| it.valid_until_ms >= unix_ms);
        let later = BTreeSet::from_iter(later.map(|it| (&it.id, it.key.as_bytes())));
        for listed in retired().filter(|it| !later.contains(&(&it.id, it.key.as_bytes()))) {
            keys.insert(server, &listed.id, listed.key);
        }
        keys
    }

    /// Checks many events, in under half the time of checking each. It blocks.
    pub fn verify_all(&self, events: &[Pdu]) -> Vec<Result<Verified, Unverified>> {
        self.verify_all_under(events, &self.of_signers(events))
    }

    /// A copy of the keys that are known now of these events' signers.
    pub(crate) fn of_signers(&self, events: &[Pdu]) -> Keys {
        self.with_keys(|keys| keys.only_of(events.iter().flat_map(Pdu::required_signers)))
    }

    /// Like [`verify_all`](Self::verify_all), for a caller that must know [which keys](Self::of_signers)
    /// were tried.
    pub(crate) fn verify_all_under(
        &self,
        events: &[Pdu],
        keys: &Keys,
    ) -> Vec<Result<Verified, Unverified>> {
        let secret = rand::random();
        // A batch has to try such keys one by one, and `judge` would then try them all again.
        let passed = match events.iter().any(|event| candidates(event, keys).any(|count| count > 1))
        {
            true => vec![false; events.len()],
            false => roomstate_event::verify_all(events, keys, secret),
        };
        events.iter().zip(passed).map(|(event, passed)| self.judge(event, passed, keys)).collect()
    }

    /// Revises the `outcomes` that the keys in `tried` have given. It blocks. A server can have any
    /// number of keys under one ID, so only an event that a new key has signed is checked in full.
    pub(super) fn verify_again(
        &self,
        events: &[Pdu],
        outcomes: Vec<Result<Verified, Unverified>>,
        tried: &Keys,
    ) -> Vec<Result<Verified, Unverified>> {
        let keys = self.of_signers(events);
        let mut new = Keys::default();
        for (server, key_id, key) in keys.iter().filter(|it| !tried.contains(it.0, it.1, it.2)) {
            new.insert(server, key_id, *key);
        }
        let may_pass = |event: &Pdu| {
            self.is_create(event)
                || event.required_signers().any(|it| event.verify_signer(&it, &new).is_ok())
        };
        let again = |(event, outcome): (_, Result<_, _>)| match outcome {
            Err(_) if may_pass(event) => self.judge(event, false, &keys),
            settled => settled,
        };
        events.iter().zip(outcomes).map(again).collect()
    }

    /// How many signature checks these events may take beyond one for each signer. A server can sign
    /// under many key IDs, and have many keys under each, which no hint may tell apart.
    pub fn further_checks(&self, events: &[Pdu]) -> usize {
        let beyond_one_each = |event: &Pdu| {
            let checks = self.with_keys(|keys| candidates(event, keys).sum::<usize>());
            checks.saturating_sub(event.required_signers().count())
        };
        events.iter().map(beyond_one_each).sum()
    }

    /// The keys for which one of the events has no candidate. No signature is checked.
    pub fn unknown_keys(&self, events: Vec<&Pdu>) -> Vec<MissingKey> {
        /// A server that is asked for any one key gives all that it has.
        const MOST_PER_SIGNER: usize = 4;
        let mut unknown = Vec::new();
        for event in events {
            self.with_keys(|keys| {
                for signer in event.required_signers() {
                    let signatures = || event.signatures().filter(|it| it.server == signer);
                    let has_candidate = signatures()
                        .any(|it| keys.with_id(it.server, it.key_id).any(|key| it.hint.fits(key)));
                    let sought = signatures().take(if has_candidate { 0 } else { MOST_PER_SIGNER });
                    unknown.extend(sought.map(|it| MissingKey::beside(keys, it.server, it.key_id)));
                }
            });
        }
        unknown.sort_unstable();
        unknown.dedup();
        unknown
    }

    /// The key that is [wanted beside](Unverified::key_wanted_beside) those that are known now.
    pub(crate) fn key_wanted_by(&self, error: &Unverified) -> Option<MissingKey> {
        self.with_keys(|keys| error.key_wanted_beside(keys))
    }

    /// Whether a key has become known that may be the one that was missing.
    pub fn has(&self, key: &MissingKey) -> bool {
        self.with_keys(|keys| key.may_be_in(keys))
    }

    /// How many keys of a server are known.
    pub(crate) fn count_of(&self, server: &str) -> usize {
        self.with_keys(|keys| keys.count_of(server))
    }

    /// A copy of all keys under which the room's events count, for work that takes long. They must
    /// never authenticate a request or a witness.
    pub fn event_keys(&self) -> Arc<Keys> {
        match self.notarised() {
            Some(notarised) => notarised.read().event_keys().clone(),
            None => self.store.snapshot(),
        }
    }

    /// The appointments and key documents to send along with events that these servers have signed.
    pub fn documents_for(&self, servers: impl IntoIterator<Item = impl AsRef<str>>) -> Vec<String> {
        let mut servers =
            Vec::from_iter(servers.into_iter().map(|it| ServerName::from(it.as_ref())));
        servers.sort_unstable();
        servers.dedup();
        if self.has_notaries() {
            return self.documents(Some(&servers), 0, usize::MAX);
        }
        let documents = servers.iter().filter_map(|server| self.latest_document_of(server));
        documents.map(|document| document.json().to_owned()).collect()
    }

    /// The appointments of further notaries, as JSON.
    pub fn appointments(&self) -> Vec<String> {
        self.documents(Some(&[]), 0, usize::MAX)
    }

    /// The document that most probably gives the key of a server's newest event.
    pub fn latest_document_of(&self, server: &str) -> Option<KeyDocument> {
        match self.notarised() {
            Some(notarised) => notarised.read().documents_of(server).last().cloned(),
            None => self.store.keyring().notarised(server).pop(),
        }
    }

    /// The appointments and then the key documents of some servers' events, or of all the room's.
    /// It leaves out the first `skip`, and stops once it has `enough_bytes`.
    pub fn documents(
        &self,
        servers: Option<&[ServerName]>,
        skip: usize,
        enough_bytes: usize,
    ) -> Vec<String> {
        let Some(notarised) = self.notarised().map(RwLock::read) else { return Vec::new() };
        let appointments =
            Vec::from_iter(notarised.appointments().iter().map(Appointment::to_json));
        let of_some = servers.into_iter().flatten().flat_map(|it| notarised.documents_of(it));
        let of_all = servers.is_none().then(|| notarised.documents()).into_iter().flatten();
        let all = appointments
            .iter()
            .map(String::as_str)
            .chain(of_some.chain(of_all).map(KeyDocument::json));
        let (mut page, mut bytes) = (Vec::new(), 0);
        for json in all.skip(skip) {
            page.push(json.to_owned());
            bytes += json.len();
            if bytes >= enough_bytes {
                break;
            }
        }
        page
    }

    /// Takes appointments and key documents from anybody, and counts those that gave a new key. In
    /// a room without notaries, a document counts if one of our own notaries has signed it.
    pub async fn offer(&self, documents: &[impl AsRef<str>]) -> usize {
        let mut new = 0;
        for json in documents.iter().map(AsRef::as_ref) {
            let is_new = match self.notarised() {
                Some(notarised) => self.offer_notarised(notarised, json),
                None => match KeyDocument::parse(json) {
                    Some(document) => self.store.keyring().offer(&document).await,
                    None => false,
                },
            };
            new += usize::from(is_new);
            tokio::task::coop::consume_budget().await;
        }
        if new > 0 {
            self.store.0.notarised.send_replace(());
        }
        new
    }

    /// The keys that the room's events lack, each with the server that delivered such an event.
    pub fn missing(&self) -> Vec<(MissingKey, Option<ServerName>)> {
        let mut missing = self.missing_list().lock();
        // Every idle room is asked for the metrics, and its documents are better left unread.
        if missing.is_empty() {
            return Vec::new();
        }
        self.with_keys(|keys| missing.list(now(), keys))
    }

    /// Writes the documents that have been kept since the last call into the room's transaction. A
    /// room without notaries has its keys in `server.db`, where they must be durable before its events.
    pub(crate) fn save(&self, database: &mut Database) -> io::Result<()> {
        if !self.has_notaries() && database.needs_commit() {
            // Damage to that file must not be taken for damage to the room's.
            return self.store.0.records.0.save_required().map_err(io::Error::other);
        }
        let Some(notarised) = self.notarised().filter(|it| it.read().has_unsaved()) else {
            return Ok(());
        };
        let unsaved = notarised.write().take_unsaved();
        put_documents(database, &unsaved)
    }

    /// Waits until the keys of an event are durable, so that its room's thread need not.
    pub(crate) async fn wait_until_saved(&self, event: &Pdu) {
        self.save_while(|| self.has_unsaved_signer(event)).await;
    }

    /// Begins to make the keys of a server durable whose event is about to come.
    pub(crate) fn expect_event_of(&self, server: &str) {
        if self.is_unsaved(server) {
            let (keys, server) = (self.clone(), server.to_owned());
            tokio::spawn(async move { keys.save_while(|| keys.is_unsaved(&server)).await });
        }
    }

    async fn save_while(&self, is_unsaved: impl Fn() -> bool) {
        if is_unsaved() {
            let mut next = self.store.0.saving.lock().await;
            if is_unsaved() {
                // On a fast disk, each join would otherwise have three fsyncs to itself.
                sleep_until(Some(*next)).await;
                *next = now().time + Timers::DEFAULT.parents.shared_choice;
                self.store.0.records.flush().await;
            }
        }
    }

    fn has_unsaved_signer(&self, event: &Pdu) -> bool {
        event.signatures().any(|it| self.is_unsaved(it.server))
    }

    fn is_unsaved(&self, server: &str) -> bool {
        let records = &self.store.0.records.0;
        !self.has_notaries() && records.is_unsaved(KNOWN_KEYS, rows_of(server).as_bytes())
    }

    /// Has the room's next commit wait for the event's keys in `server.db`.
    fn require_saved(&self, event: &Pdu) {
        for signature in event.signatures().filter(|_| !self.has_notaries()) {
            self.store.0.records.0.require(KNOWN_KEYS, rows_of(signature.server).as_bytes());
        }
    }

    /// Reads what [`save`](Self::save) has written.
    pub(crate) fn load(&self, database: &mut Database) -> io::Result<()> {
        let Some(notarised) = self.notarised() else { return Ok(()) };
        let saved = Self::saved_in(database)?;
        notarised.write().restore(saved);
        self.store.0.notarised.send_replace(());
        Ok(())
    }

    /// The keys that the events in a room's file need. If its notaries are no longer believed, some
    /// of those count for no new event.
    pub fn of_stored_events(&self, database: &mut Database) -> io::Result<Arc<Keys>> {
        let mut keys = self.event_keys();
        if !self.has_notaries() {
            for document in Self::saved_in(database)?.iter().filter_map(|it| KeyDocument::parse(it))
            {
                for listed in document.keys() {
                    Arc::make_mut(&mut keys).insert(document.server(), &listed.id, listed.key);
                }
            }
        }
        Ok(keys)
    }

    /// The documents in a room's file.
    pub fn saved_in(database: &mut Database) -> io::Result<Vec<String>> {
        let mut saved = Vec::new();
        database.each(KEY_DOCUMENTS, |_, json| {
            saved.push(String::from_utf8_lossy(json).into_owned())
        })?;
        Ok(saved)
    }

    /// Takes the [documents](Self::saved_in) of a room that stays unloaded. They are read at their first use.
    pub(crate) fn load_later(&self, saved: Vec<String>) {
        if let Some(shared) = &self.shared {
            *shared.unread.lock() = saved;
        }
    }

    /// Keeps all of a server's documents for good, whether a stored event needs them or not.
    pub fn keep_documents_of(&self, server: &str) {
        let Some(notarised) = self.notarised() else { return };
        let spare = Vec::from_iter(notarised.read().spare_documents_of(server).cloned());
        self.keep(&spare);
    }

    pub(super) fn keep(&self, documents: &[KeyDocument]) {
        let Some(notarised) = self.notarised() else { return };
        for document in documents.iter().filter(|document| notarised.write().keep(document)) {
            let _ = self.store.0.to_compare.try_send(document.clone());
        }
    }

    pub(crate) fn note_missing(&self, key: &MissingKey, deliverer: Option<&str>) {
        if self.missing_list().lock().note(now(), key.clone(), deliverer.map(Into::into)) {
            let (room, server, key_id) = (self.room_id(), &*key.server, &key.key_id);
            tracing::warn!(room, server, key_id, deliverer, "cannot find a signing key");
        }
    }

    pub(super) fn room_id(&self) -> Option<&str> {
        self.shared.as_ref().map(|shared| &*shared.room_id)
    }

    pub(super) fn notarised(&self) -> Option<&RwLock<NotarisedKeys>> {
        let shared = self.shared.as_ref()?;
        let (notarised, mut unread) = (shared.notarised.as_ref()?, shared.unread.lock());
        if !unread.is_empty() {
            notarised.write().restore(std::mem::take(&mut unread));
        }
        Some(notarised)
    }

    pub(super) fn with_keys<T>(&self, read: impl FnOnce(&Keys) -> T) -> T {
        match self.notarised() {
            Some(notarised) => read(notarised.read().event_keys()),
            None => read(&self.store.keyring().event_keys()),
        }
    }

    /// Nothing ties the ID of a room before version 12 to its create event. So anybody could make up
    /// a create event that names notaries of their own, if their word counted for that event.
    pub(super) fn needs_own_sources(&self, event: &Pdu) -> bool {
        self.is_create(event) && !event.version().room_id_is_create_id()
    }

    fn offer_notarised(&self, notarised: &RwLock<NotarisedKeys>, json: &str) -> bool {
        let mut keys = notarised.write();
        let (before, is_new, after) = (keys.spare_bytes(), keys.offer(json), keys.spare_bytes());
        drop(keys);
        if after > before {
            self.limit_spare_in_all_rooms(after - before);
        }
        is_new
    }

    /// Anybody who knows the IDs of rooms can bring each of them the same documents.
    fn limit_spare_in_all_rooms(&self, added_bytes: usize) {
        let mut bound = self.store.0.spare_bound.lock();
        *bound += added_bytes;
        if *bound <= MAX_SPARE_BYTES_IN_ALL {
            return;
        }
        let rooms =
            Vec::from_iter(self.store.0.rooms.lock().values().flatten().filter_map(Weak::upgrade));
        let rooms = || rooms.iter().filter_map(|room| room.notarised.as_ref());
        if let Some(bytes) = spare_limit(rooms().map(|it| it.read().spare_bytes()).collect()) {
            let greedy = rooms().filter(|it| it.read().spare_bytes() > bytes);
            greedy.for_each(|it| it.write().limit_spare(bytes));
        }
        *bound = rooms().map(|it| it.read().spare_bytes()).sum();
    }

    fn is_create(&self, event: &Pdu) -> bool {
        self.shared.as_ref().is_some_and(|shared| shared.create_id == event.id())
    }

    fn missing_list(&self) -> &Mutex<MissingKeys> {
        self.shared.as_ref().map_or(&self.store.0.missing, |shared| &shared.missing)
    }

    /// The documents that must be stored with an event which `keys` have verified. If one of them
    /// has been dropped since, its key is lacking again: nobody else could check the event.
    fn spare_documents_for(
        &self,
        event: &Pdu,
        keys: &Keys,
    ) -> Result<Vec<KeyDocument>, Unverified> {
        let Some(room) = self.notarised().map(RwLock::read) else { return Ok(Vec::new()) };
        let is_gone = |it: &Signature| {
            let is_in =
                |keys: &Keys| keys.with_id(it.server, it.key_id).any(|key| it.hint.fits(key));
            is_in(keys) && !is_in(room.event_keys())
        };
        match event.signatures().find(is_gone) {
            Some(it) => Err(Unverified::Lacking(MissingKey::beside(
                room.event_keys(),
                it.server,
                it.key_id,
            ))),
            None => Ok(room.spare_documents_for(event)),
        }
    }

    /// Checks an event under the room's keys and those of some documents that a notary has signed,
    /// which the room need not hold. It blocks.
    pub(super) fn verify_with(&self, event: &Pdu, documents: &[KeyDocument]) -> Option<Verified> {
        let room = self.notarised().filter(|_| !self.needs_own_sources(event))?.read();
        let mut keys = room.event_keys().only_of(event.required_signers());
        let mut needed = room.spare_documents_for(event);
        drop(room);
        for document in documents {
            for listed in document.keys_for(event) {
                keys.insert(document.server(), &listed.id, listed.key);
            }
        }
        event.verify(&keys).ok()?;
        let event = event.clone().verified_copy(&keys);
        needed.extend_from_slice(documents);
        needed.retain(|document| document.keys_for(&event).next().is_some());
        Some(Verified { event, documents: Some((self.clone(), needed)) })
    }

    fn judge(&self, event: &Pdu, has_passed: bool, keys: &Keys) -> Result<Verified, Unverified> {
        // Our own sources always do for a create event, since nothing can come before it.
        if self.is_create(event) && self.has_notaries() {
            let verified = self.store.own_sources().verify(event);
            if verified.is_ok() || self.needs_own_sources(event) {
                return verified;
            }
        }
        match if has_passed { Ok(()) } else { event.verify(keys) } {
            Ok(()) => {
                let event = event.clone().verified_copy(keys);
                let spare = self.spare_documents_for(&event, keys)?;
                let is_unsaved = !spare.is_empty() || self.has_unsaved_signer(&event);
                let documents = is_unsaved.then(|| (self.clone(), spare));
                Ok(Verified { event, documents })
            }
            Err(SignatureError::UnknownKey { server, key_id }) => {
                Err(Unverified::Lacking(MissingKey::beside(keys, &server, &key_id)))
            }
            Err(error) => Err(Unverified::Bad(error)),
        }
    }
}

/// Writes a room's kept documents and appointments into its file, while no server has that open.
pub fn save_documents(database: &mut Database, keys: &mut NotarisedKeys) -> io::Result<()> {
    put_documents(database, &keys.take_unsaved())
}

fn put_documents(database: &mut Database, documents: &[String]) -> io::Result<()> {
    documents
        .iter()
        .try_for_each(|json| database.put(KEY_DOCUMENTS, &Sha256::digest(json), json.as_bytes()))
}

/// How the names of a server's key documents begin.
fn rows_of(server: &str) -> String {
    format!("{server} ")
}

/// For each of the event's required signatures, the number of keys that may have made it.
fn candidates(event: &Pdu, keys: &Keys) -> impl Iterator<Item = usize> {
    let required =
        event.signatures().filter(|it| event.required_signers().any(|signer| signer == it.server));
    required.map(|it| keys.with_id(it.server, it.key_id).filter(|key| it.hint.fits(key)).count())
}
