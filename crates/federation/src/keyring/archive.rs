//! The documents that keys came in, and how much room strangers may take up with them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use roomstate_event::{Keys, ServerName, VerifyingKey};
use roomstate_protocol::keys::{ListedKey, MAX_DOCUMENT_BYTES, MAX_PUBLISHED_BYTES};
use roomstate_protocol::{Now, Time};
use tokio::sync::watch;

use super::{KeyDocument, Keyring};

/// The JSON of one server's documents. That allows for over 4,000 keys.
const MAX_BYTES_PER_SERVER: usize = 32 * MAX_DOCUMENT_BYTES;
/// A signature is checked against each key under its ID.
const MAX_KEYS_PER_ID: usize = 32;
/// The specification's cap on `valid_until_ts`, which lets a server revoke a key that a thief has published.
const MAX_VALIDITY: Duration = Duration::from_secs(7 * 24 * 60 * 60);
const DEFAULT_MAX_SPARE_BYTES: usize = 32 << 20;

pub(super) struct Archive {
    by_server: BTreeMap<ServerName, Held>,
    /// The size of the documents that are not known to be needed, and its limit.
    spare_bytes: usize,
    max_spare_bytes: usize,
    arrivals: u64,
}

#[derive(Default)]
struct Held {
    documents: Vec<Filed>,
    is_needed: bool,
    lookup: Lookup,
    arrival: u64,
    /// What the server's own clock showed when it last gave us its document, and when that was.
    clock: Option<(i64, Time)>,
}

/// Whether our notaries have been asked about a server, since its last new document came.
#[derive(Clone, Default)]
pub(super) enum Lookup {
    #[default]
    Due,
    /// The channel closes when the look-up ends.
    Running(watch::Receiver<()>),
    Unanswered(Time),
    Answered,
}

#[derive(Clone)]
pub(super) struct Filed {
    pub name: String,
    pub document: KeyDocument,
    /// When it came or was read from disk, or when its own server last gave it.
    confirmed: Time,
    /// With our signature as its notary. Every new resident of a room asks for the same keys.
    pub countersigned: Arc<OnceLock<Option<KeyDocument>>>,
}

/// Why we believe a document.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    /// Its own server gave it to us, or to one of our replicas.
    Direct,
    /// One of our own notaries has signed it.
    Notarised,
    /// Our witnesses gave it to us. We do not sign it as a notary.
    Borrowed,
    /// It counts only for events. Either a replica has only pinned it, or it is a witness's or a notary's, and came
    /// from a replica or from other witnesses, who could otherwise make up that server's word.
    Lent,
}

pub(super) enum Put {
    /// In place of the documents with these names.
    Stored {
        dropped: Vec<String>,
    },
    NothingNew,
    Full,
}

impl Keyring {
    /// Limits the documents of servers that are not [needed](Self::keep). Anybody can make those.
    pub fn limit_spare_documents(&self, bytes: usize) {
        self.0.archive.lock().max_spare_bytes = bytes;
    }

    /// If documents are about to be refused for lack of room, the servers that had best be
    /// [forgotten](Self::forget): those that take most of it, and the newest among equals.
    pub fn evictable(&self) -> Vec<ServerName> {
        let archive = self.0.archive.lock();
        if !archive.is_crowded() {
            return Vec::new();
        }
        let mut spare: Vec<_> = archive.by_server.iter().filter(|(_, it)| !it.is_needed).collect();
        spare.sort_by_cached_key(|(_, held)| Reverse((held.bytes() / 1024, held.arrival)));
        let mut left = archive.spare_bytes;
        let too_many = spare.into_iter().take_while(|(_, held)| {
            let is_crowded = left > archive.max_spare_bytes / 4;
            left -= held.bytes();
            is_crowded
        });
        too_many.map(|(server, _)| server.clone()).collect()
    }

    /// Says that a server's keys are needed, so that they no longer count against the limit.
    pub fn keep(&self, server: &str) {
        let archive = &mut *self.0.archive.lock();
        if let Some(held) = archive.by_server.get_mut(server).filter(|held| !held.is_needed) {
            held.is_needed = true;
            archive.spare_bytes -= held.bytes();
        }
    }

    /// The names under which a server's documents were saved.
    pub fn document_names(&self, server: &str) -> Vec<String> {
        self.0.archive.lock().of(server).iter().map(|filed| filed.name.clone()).collect()
    }

    /// The saved documents of the servers after `after`, each with the name that it was saved
    /// under, until they have `enough_bytes`. A server's documents are never split.
    pub fn saved_documents(&self, after: &str, enough_bytes: usize) -> Vec<(String, String)> {
        let (archive, mut documents, mut bytes) = (self.0.archive.lock(), Vec::new(), 0);
        let later = archive.by_server.range::<str, _>((Bound::Excluded(after), Bound::Unbounded));
        for (_, held) in later {
            documents.extend(held.documents.iter().map(Filed::as_saved));
            bytes += held.json_bytes();
            if bytes >= enough_bytes {
                break;
            }
        }
        documents
    }

    /// The same of one server.
    pub fn saved_documents_of(&self, server: &str) -> Vec<(String, String)> {
        self.0.archive.lock().of(server).iter().map(Filed::as_saved).collect()
    }

    /// Takes a document that a replica has [saved](Self::saved_documents), and believes it for the
    /// same reason. It is not refused for lack of room, since an event may need it.
    pub fn adopt(&self, name: &str, document: KeyDocument) {
        let (server, mut name) = (document.server(), name.to_owned());
        if self.is_witness_or_notary(server) {
            let known = self.keys().only_of([server]);
            if document.keys().iter().all(|it| known.contains(server, &it.id, &it.key)) {
                return;
            }
            name = Source::Lent.name_for(&document);
        }
        let is_held = |it: &Filed| {
            it.name == name && it.document.valid_until_ms() >= document.valid_until_ms()
        };
        let is_held = self.0.archive.lock().of(document.server()).iter().any(is_held);
        // Which earlier keys we publish as our own is not for a replica to say.
        if !is_held && document.server() != self.own_name() {
            (self.0.save)(&name, Some(document.json()));
            self.file(name, document, true);
        }
    }

    /// The pinned keys of some other servers, or of all, for a replica to [adopt](Self::adopt_pinned).
    pub fn pinned_of(&self, servers: Option<Vec<String>>) -> Keys {
        let pinned = self.0.pinned.read();
        let mut keys = servers.map_or_else(|| pinned.clone(), |it| pinned.only_of(it));
        keys.forget(self.own_name());
        keys
    }

    /// Takes the keys that a replica has pinned, unless we have pinned others under their IDs. They count
    /// for events alone: they sign no request, and we do not sign them as a notary.
    pub fn adopt_pinned(&self, keys: &Keys) {
        for (server, key_id, key) in keys.iter() {
            let is_known = self.event_keys().contains(server, key_id, key);
            if !is_known
                && self.0.exclusive.read().get(server, key_id).is_none()
                && let Some(document) =
                    KeyDocument::vouching(server, key_id, key, self.signing_key())
            {
                self.adopt(&Source::Lent.name_for(&document), document);
            }
        }
    }

    /// Drops all keys of a server that is not needed. They can be learnt again.
    pub fn forget(&self, server: &str) {
        self.keep(server);
        let mut archive = self.0.archive.lock();
        archive.by_server.remove(server);
        // Still under the archive's lock, or a document that comes now would lose its keys.
        self.0.keys.write().forget(server);
        self.0.with_lent.write().iter_mut().for_each(|keys| keys.forget(server));
    }
}

impl Default for Archive {
    fn default() -> Self {
        Self {
            by_server: BTreeMap::new(),
            spare_bytes: 0,
            max_spare_bytes: DEFAULT_MAX_SPARE_BYTES,
            arrivals: 0,
        }
    }
}

impl Archive {
    fn is_crowded(&self) -> bool {
        self.spare_bytes > self.max_spare_bytes / 4 * 3
    }

    pub fn of(&self, server: &str) -> &[Filed] {
        self.by_server.get(server).map_or(&[], |held| &held.documents)
    }

    /// A server's documents, but for those that count only for events.
    pub fn believed(&self, server: &str) -> impl DoubleEndedIterator<Item = &Filed> {
        self.of(server).iter().filter(|filed| filed.source() != Source::Lent)
    }

    /// Notes the time that a server has given with its document.
    pub fn set_clock(&mut self, server: &str, its_unix_ms: Option<i64>, now: Now) {
        if let Some(held) = self.by_server.get_mut(server) {
            held.clock = its_unix_ms.zip(Some(now.time));
        }
    }

    /// The time against which a server's documents expire: the earlier of our clock and its own.
    /// Otherwise one clock that is a week off would cut a server off from all others.
    pub fn time_at(&self, server: &str, now: Now) -> i64 {
        let clock = self.by_server.get(server).and_then(|held| held.clock);
        let theirs = clock.map(|(unix_ms, at)| unix_ms + now.time.since(at).as_millis() as i64);
        theirs.map_or(now.unix_ms, |theirs| theirs.min(now.unix_ms))
    }

    pub fn note_lookup(&mut self, server: &str, lookup: Lookup) {
        if let Some(held) = self.by_server.get_mut(server) {
            held.lookup = lookup;
        }
    }

    /// A key needs no lookup unless all its documents are such as anybody may have brought.
    pub fn lookup_of(&self, server: &str, key_id: &str) -> Lookup {
        let mut listing = self.believed(server).filter(|it| it.document.key(key_id).is_some());
        match self.by_server.get(server) {
            Some(held) if listing.all(|it| it.source() == Source::Notarised) => held.lookup.clone(),
            _ => Lookup::Answered,
        }
    }

    pub fn has_retired(&self, server: &str, key_id: &str) -> bool {
        let mut listed = self.believed(server).flat_map(|filed| filed.document.keys());
        listed.any(|it| it.retired && it.id == key_id)
    }

    /// The keys with this ID that a valid document lets sign requests, the newest first.
    pub fn request_keys(&self, server: &str, key_id: &str, now: Now) -> Vec<VerifyingKey> {
        let fresh = self.believed(server).filter(|it| now.time.since(it.confirmed) < MAX_VALIDITY);
        let now_ms = self.time_at(server, now);
        fresh.rev().filter_map(|it| it.document.request_key(key_id, now_ms)).collect()
    }

    /// The keys with these IDs that had gone out of use by this time: their server has retired them before it, or has
    /// let them expire and published others. A document that has merely expired may have a successor.
    pub fn expired_keys(&self, server: &str, ids: &BTreeSet<&str>, unix_ms: i64) -> Keys {
        let documents = || self.believed(server).map(|filed| &filed.document);
        let newest = documents().map(KeyDocument::valid_until_ms).max();
        // The latest retirement counts, or else the latest validity.
        let mut ends = BTreeMap::new();
        for listed in documents().flat_map(KeyDocument::keys).filter(|it| ids.contains(&*it.id)) {
            let end = (listed.retired, listed.valid_until_ms);
            let (_, known) =
                ends.entry((&listed.id, listed.key.as_bytes())).or_insert((listed, end));
            *known = end.max(*known);
        }
        let mut expired = Keys::default();
        for (listed, (is_retired, end_ms)) in ends.into_values() {
            if end_ms < unix_ms && (is_retired || Some(end_ms) < newest) {
                expired.insert(server, &listed.id, listed.key);
            }
        }
        expired
    }

    /// Stores a document. One that `was_saved` before is never refused for lack of room: an event
    /// may need it.
    pub fn put(&mut self, name: &str, document: &KeyDocument, was_saved: bool, now: Time) -> Put {
        let server = document.server();
        if Source::in_name(name) == Source::Direct {
            let held = self.by_server.get_mut(server).into_iter().flat_map(|it| &mut it.documents);
            held.filter(|it| it.name == name).for_each(|it| it.confirmed = now);
        }
        let older = self.of(server).iter().find(|it| it.name == name).map(|it| &it.document);
        if older.is_some_and(|older| older.valid_until_ms() >= document.valid_until_ms()) {
            return Put::NothingNew;
        }
        let held = self.by_server.get(server);
        let is_crowded = |it: &&Held| older.is_none() && !it.has_room_for(document, &[]);
        let outdated =
            held.filter(is_crowded).map(|it| it.outdated_by(name, document)).unwrap_or_default();
        let mut bytes = self.spare_bytes;
        if held.is_none_or(|held| !held.is_needed) {
            let freed =
                outdated.iter().map(|it| &it.document).chain(older).map(KeyDocument::weight);
            bytes = bytes + document.weight() - freed.sum::<usize>();
        }
        // A few heavy documents would fill the store before any was evicted.
        let is_kept_out = document.weight() > MAX_PUBLISHED_BYTES && self.is_crowded();
        let limit = if is_kept_out { 0 } else { self.max_spare_bytes };
        let is_full = bytes > limit.max(self.spare_bytes) && !was_saved;
        if is_full || older.is_none() && !held.is_none_or(|it| it.has_room_for(document, &outdated))
        {
            tracing::warn!(server, "no room for another key document");
            return Put::Full;
        }
        let dropped = Vec::from_iter(outdated.iter().map(|it| it.name.clone()));
        (self.spare_bytes, self.arrivals) = (bytes, self.arrivals + 1);
        let held = self.by_server.entry(server.into()).or_default();
        let is_asked_about = matches!(held.lookup, Lookup::Running(_));
        if !is_asked_about && !held.documents.iter().any(|filed| filed.name == name) {
            held.lookup = Lookup::Due;
        }
        held.documents.retain(|filed| filed.name != name && !dropped.contains(&filed.name));
        let (name, document) = (name.to_owned(), document.clone());
        held.documents.push(Filed {
            name,
            document,
            confirmed: now,
            countersigned: Arc::default(),
        });
        held.arrival = self.arrivals;
        Put::Stored { dropped }
    }
}

impl Source {
    /// The name under which a document is saved. A newer document with the same keys, from the
    /// same kind of source, has the same name and so replaces the older.
    pub fn name_for(self, document: &KeyDocument) -> String {
        // An ID may hold any character, and must not pass for a list of keys.
        let id = |id: &str| id.replace('%', "%25").replace('=', "%3D");
        let keys = document.keys().iter().map(|it| format!("{}={}", id(&it.id), it.key));
        let keys = Vec::from_iter(keys);
        format!("{} {} {}", document.server(), keys.join(","), self.suffix())
    }

    /// Whether we sign such a document as a notary.
    pub fn may_be_signed(self) -> bool {
        matches!(self, Self::Direct | Self::Notarised)
    }

    pub fn in_name(name: &str) -> Self {
        let named = [Self::Notarised, Self::Borrowed, Self::Lent];
        named.into_iter().find(|it| name.ends_with(it.suffix())).unwrap_or(Self::Direct)
    }

    fn suffix(self) -> &'static str {
        match self {
            Self::Direct => "direct",
            Self::Notarised => "notarised",
            Self::Borrowed => "borrowed",
            Self::Lent => "lent",
        }
    }
}

impl Filed {
    fn as_saved(&self) -> (String, String) {
        (self.name.clone(), self.document.json().into())
    }

    pub fn source(&self) -> Source {
        Source::in_name(&self.name)
    }
}

impl Held {
    /// The documents that can go once a new one is here, because the rest from its kind of source list all
    /// their keys as retired.
    fn outdated_by(&self, name: &str, new: &KeyDocument) -> Vec<&Filed> {
        let alike = || self.documents.iter().filter(|it| it.source() == Source::in_name(name));
        let mut retired = BTreeMap::<_, usize>::new();
        for listed in alike().map(|it| &it.document).chain([new]).flat_map(KeyDocument::keys) {
            *retired.entry((&listed.id, listed.key.as_bytes())).or_default() +=
                usize::from(listed.retired);
        }
        let mut outdated = Vec::new();
        for filed in alike() {
            let keys = || {
                filed
                    .document
                    .keys()
                    .iter()
                    .map(|it| ((&it.id, it.key.as_bytes()), usize::from(it.retired)))
            };
            if keys().all(|(key, own)| retired[&key] > own) {
                keys().for_each(|(key, own)| *retired.entry(key).or_default() -= own);
                outdated.push(filed);
            }
        }
        outdated
    }

    fn has_room_for(&self, document: &KeyDocument, without: &[&Filed]) -> bool {
        let freed: usize = without.iter().map(|it| it.document.json().len()).sum();
        let mut known = Keys::default();
        for listed in self.documents.iter().flat_map(|filed| filed.document.keys()) {
            known.insert("", &listed.id, listed.key);
        }
        let fits = |it: &ListedKey| {
            known.contains("", &it.id, &it.key) || known.with_id("", &it.id).len() < MAX_KEYS_PER_ID
        };
        self.json_bytes() + document.json().len() - freed <= MAX_BYTES_PER_SERVER
            && document.keys().iter().all(fits)
    }

    fn json_bytes(&self) -> usize {
        self.documents.iter().map(|filed| filed.document.json().len()).sum()
    }

    fn bytes(&self) -> usize {
        self.documents.iter().map(|filed| filed.document.weight()).sum()
    }
}

#[cfg(test)]
mod tests {
    use roomstate_event::SigningKey;
    use roomstate_protocol::keys::RetiredKey;

    use super::*;

    #[test]
    fn documents_with_other_keys_have_other_names() {
        let own = SigningKey::from_seed("a.example", "a", [1; 32]);
        let key = own.verifying_key();
        let name = |ids: &[&str]| {
            let retired = |id: &&str| RetiredKey { id: id.to_string(), key, expired_ms: 1 };
            let retired = Vec::from_iter(ids.iter().map(retired));
            Source::Direct.name_for(&KeyDocument::publishing(&own, &retired, 1).unwrap())
        };
        assert_ne!(
            name(&["ed25519:b", "ed25519:c"]),
            name(&[&format!("ed25519:b={key},ed25519:c")])
        );
    }

    #[test]
    fn a_server_may_change_its_key_many_times() {
        let (mut archive, mut retired) = (Archive::default(), Vec::new());
        for number in 0..400 {
            let own = SigningKey::from_seed("a.example", &format!("k{number}"), [number as u8; 32]);
            let document = KeyDocument::publishing_newest(&own, retired.clone(), 1).unwrap();
            assert!(document.json().len() <= MAX_PUBLISHED_BYTES);
            let put =
                archive.put(&Source::Direct.name_for(&document), &document, false, Time::ZERO);
            assert!(matches!(put, Put::Stored { .. }), "a new key is refused");
            let (id, key) = (own.key_id().into(), own.verifying_key());
            retired.push(RetiredKey { id, key, expired_ms: number });
        }
        assert!(retired[..399].iter().all(|it| archive.has_retired("a.example", &it.id)));
    }

    fn key(id: &str, seed: u8) -> SigningKey {
        SigningKey::from_seed("a.example", id, [seed; 32])
    }

    fn is_filed(archive: &mut Archive, document: Option<KeyDocument>, now: Time) -> bool {
        let document = document.unwrap();
        matches!(
            archive.put(&Source::Direct.name_for(&document), &document, false, now),
            Put::Stored { .. }
        )
    }

    #[test]
    fn one_server_has_only_so_many_keys_under_one_id_and_so_many_bytes() {
        let mut archive = Archive::default();
        let mut file = |key, old: &[_]| {
            is_filed(&mut archive, KeyDocument::publishing(&key, old, 1), Time::ZERO)
        };
        assert_eq!((0..40).filter(|&seed| file(key("a", seed), &[])).count(), MAX_KEYS_PER_ID);
        let retired = |id| RetiredKey {
            id: format!("ed25519:{id}"),
            key: key("a", 1).verifying_key(),
            expired_ms: 1,
        };
        let retired = Vec::from_iter((0..150).map(retired));
        assert!((0..100).filter(|it| file(key(&format!("b{it}"), 1), &retired)).count() < 100);
        assert!(archive.by_server["a.example"].json_bytes() <= MAX_BYTES_PER_SERVER);
    }

    #[test]
    fn a_document_signs_requests_for_seven_days_after_its_server_last_gave_it() {
        let (mut archive, key) = (Archive::default(), key("a", 1));
        let lasting = || KeyDocument::publishing(&key, &[], 1 << 50);
        let counts = |archive: &Archive, time| {
            !archive.request_keys("a.example", key.key_id(), Now { time, unix_ms: 0 }).is_empty()
        };
        is_filed(&mut archive, lasting(), Time::ZERO);
        let [within, after] = [MAX_VALIDITY / 2, MAX_VALIDITY].map(|it| Time::ZERO + it);
        assert!(counts(&archive, within) && !counts(&archive, after));
        is_filed(&mut archive, lasting(), after);
        assert!(counts(&archive, after));
    }

    #[test]
    fn a_key_has_expired_once_it_is_retired_or_has_run_out_beside_a_successor() {
        let (mut archive, [retired, dropped, current]) =
            (Archive::default(), ["r", "d", "c"].map(|id| key(id, 1)));
        let old = RetiredKey {
            id: retired.key_id().into(),
            key: retired.verifying_key(),
            expired_ms: 100,
        };
        for (key, old, until) in
            [(&retired, &[][..], 500), (&dropped, &[], 200), (&current, &[old], 900)]
        {
            is_filed(&mut archive, KeyDocument::publishing(key, old, until), Time::ZERO);
        }
        let ids = ["ed25519:r", "ed25519:d", "ed25519:c"].into();
        let expired = |at| {
            Vec::from_iter(
                archive.expired_keys("a.example", &ids, at).iter().map(|it| it.1.to_owned()),
            )
        };
        assert!(expired(100).is_empty());
        assert_eq!(expired(101), [retired.key_id()]);
        assert_eq!(
            BTreeSet::from_iter(expired(1000)),
            [dropped, retired].map(|it| it.key_id().into()).into()
        );
    }

    #[tokio::test]
    async fn a_witness_s_key_from_a_replica_counts_only_for_events() {
        let [own, witness, other] =
            ["own", "witness", "other"].map(|name| SigningKey::from_seed(name, "a", [1; 32]));
        let client = crate::Client::new(own, &Default::default()).unwrap();
        let keyring = Keyring::new(client, Default::default(), Vec::new(), Box::new(|_, _| ()));
        let witnesses = vec!["witness".into()];
        keyring.borrow_from(crate::KeySources { witnesses, ..Default::default() });
        for (key, is_believed) in [(witness, false), (other, true)] {
            let document = KeyDocument::publishing(&key, &[], crate::now_ms() + 60_000).unwrap();
            keyring.adopt(&Source::Direct.name_for(&document), document);
            let server = key.server();
            assert!(keyring.event_keys().knows(server));
            assert_eq!(keyring.keys().knows(server), is_believed);
            assert_eq!(!keyring.request_keys(server, key.key_id()).is_empty(), is_believed);
            assert_eq!(!keyring.vouch_for(server, false).is_empty(), is_believed);
        }
    }

    #[test]
    fn documents_with_many_keys_take_little_memory_and_leave_room_for_others() {
        let mut archive = Archive::default();
        let mut is_stored = |server: usize, old_keys: usize| {
            let own = SigningKey::from_seed(&format!("{server}.example"), "a", [1; 32]);
            let key = own.verifying_key();
            let retired = |id| RetiredKey { id: format!("ed25519:{id}"), key, expired_ms: 1 };
            let retired = Vec::from_iter((0..old_keys).map(retired));
            let document = KeyDocument::publishing(&own, &retired, 1).unwrap();
            matches!(archive.put("name", &document, false, Time::ZERO), Put::Stored { .. })
        };
        let keys = 150 * (0..400).filter(|&server| is_stored(server, 150)).count();
        assert!((1..DEFAULT_MAX_SPARE_BYTES / 1024).contains(&keys), "{keys}");
        assert!((400..1400).all(|server| is_stored(server, 1)));
    }
}
