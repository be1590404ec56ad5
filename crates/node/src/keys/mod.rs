//! Which keys count for which room's events. `docs/protocol/keys.md` has the rules.
//!
//! The [`Keyring`] holds the keys from this server's own sources. A room that names notaries has
//! keys of its own instead, and [`RoomKeys`] hides that difference from whoever checks an event.

mod missed_notaries;
mod operator;
mod room;
mod seek;
mod status;
mod stored;
mod succession;

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use roomstate_event::{Keys, Pdu, RoomId, ServerName, json};
use roomstate_federation::{Client, KeyDocument, Keyring};
pub use roomstate_protocol::keys::MissingKey;
use roomstate_protocol::keys::{MissingKeys, NotarisedKeys};
use roomstate_store::Folder;
use roomstate_store::tables::KNOWN_KEYS;
use tokio::sync::{Notify, mpsc, watch};

pub use self::operator::OperatorError;
pub use self::room::verified::{Unverified, Verified};
pub use self::room::{RoomKeys, save_documents};
pub(crate) use self::seek::{DocumentPage, DocumentQuery, MAX_APPOINTMENTS};
pub use self::status::{KeyStatus, WantedKey};
pub use self::stored::ImportedKeys;
pub(crate) use self::stored::{pin_imported, pinned_ids, retired_ids};
pub use self::succession::create_successor;
use crate::{Records, Settings};

/// Documents that wait to be compared with our own sources. More are not compared.
const MAX_UNCOMPARED: usize = 16_384;
const COMPARISONS_AT_ONCE: usize = 8;

/// The keys of all rooms. Clones share everything.
#[derive(Clone)]
pub struct KeyStore(Arc<Store>);

struct Store {
    keyring: Keyring,
    client: Client,
    records: Records,
    /// Held by a join that has new keys saved. It has the earliest time for the next.
    saving: tokio::sync::Mutex<roomstate_protocol::Time>,
    believes_room_notaries: bool,
    rooms_on_own_sources: Vec<RoomId>,
    /// The notaries that a room which we create names, beside this server.
    default_notaries: Vec<ServerName>,
    /// The rooms whose keys somebody holds. Before version 12, several create events can claim one ID.
    rooms: Mutex<HashMap<RoomId, Vec<Weak<room::Shared>>>>,
    /// No less than the bytes of spare documents in all those rooms.
    spare_bound: Mutex<usize>,
    /// The keys that events lacked while their room was unknown.
    missing: Mutex<MissingKeys>,
    /// Changes whenever some room's notaries are found to have signed another key.
    notarised: watch::Sender<()>,
    /// Tells that none of some room's notaries has answered.
    notaries_missed: Notify,
    /// The searches that requests have begun, the oldest first.
    searches: Mutex<Vec<tokio::task::AbortHandle>>,
    snapshot: Mutex<(watch::Receiver<()>, Option<Arc<Keys>>)>,
    to_compare: mpsc::Sender<KeyDocument>,
    uncompared: Mutex<Option<mpsc::Receiver<KeyDocument>>>,
    budgets: OnceLock<Weak<dyn Budgets>>,
}

/// What the search for keys needs to know of remote servers' budgets.
pub(crate) trait Budgets: Send + Sync {
    /// Charges a server for checking so many documents, or says how long it is out of budget.
    fn charge_for_documents(&self, server: &str, documents: usize) -> Result<(), Duration>;
}

/// Tells when a key may have become known, in any room.
pub(crate) struct KeyChanges {
    own: watch::Receiver<()>,
    notarised: watch::Receiver<()>,
}

impl KeyStore {
    /// From now on, servers pay for long lists of key documents.
    pub(crate) fn charge_to(&self, budgets: Weak<dyn Budgets>) {
        self.0.budgets.get_or_init(|| budgets);
    }

    /// Reads the pinned, approved and fetched keys from the settings and the data folder.
    pub fn open(
        settings: &Settings,
        folder: &Folder,
        records: &Records,
        client: Client,
        key_file: &std::path::Path,
    ) -> anyhow::Result<Self> {
        let own_key_is_new = crate::identity::is_new(key_file);
        let chain = succession::link(client.signing_key(), key_file, folder)?;
        records.transact(|records| stored::keep_appointments(records, &chain))?;
        let keyring =
            stored::open_keyring(settings, folder, records, client.clone(), own_key_is_new)?;
        let (to_compare, uncompared) = mpsc::channel(MAX_UNCOMPARED);
        let default_notaries = settings.replicas.iter().chain(&settings.federation.notaries);
        Ok(Self(Arc::new(Store {
            budgets: OnceLock::new(),
            snapshot: Mutex::new((keyring.learnt(), None)),
            keyring,
            client,
            records: records.clone(),
            saving: Default::default(),
            believes_room_notaries: settings.federation.believe_room_notaries,
            rooms_on_own_sources: settings.federation.ignore_notaries_in.clone(),
            default_notaries: default_notaries.cloned().collect(),
            rooms: Mutex::default(),
            spare_bound: Mutex::default(),
            missing: Mutex::default(),
            searches: Mutex::default(),
            notarised: watch::Sender::default(),
            notaries_missed: Notify::new(),
            to_compare,
            uncompared: Mutex::new(Some(uncompared)),
        })))
    }

    /// The key with which this server signs.
    pub(crate) fn own_key(&self) -> &roomstate_event::SigningKey {
        self.0.client.signing_key()
    }

    /// The keys of the room that a create event begins. The room need not be held. Everybody who
    /// asks for the same room shares what is learnt, for as long as one of them keeps the result.
    pub fn room(&self, create: &Pdu) -> RoomKeys {
        // A redacted copy may have lost the notaries, and must not stand for the room.
        if create.needs_whole() && !create.is_whole() {
            return self.own_sources();
        }
        let mut rooms = self.0.rooms.lock();
        if rooms.len() == rooms.capacity() && !rooms.contains_key(create.room_id()) {
            rooms.retain(|_, namesakes| namesakes.iter().any(|it| it.strong_count() > 0));
        }
        let namesakes = rooms.entry(create.room_id().into()).or_default();
        let held =
            namesakes.iter().filter_map(Weak::upgrade).find(|it| it.create_id == create.id());
        if let Some(shared) = held {
            return RoomKeys { store: self.clone(), shared: Some(shared) };
        }
        let is_believed = self.0.believes_room_notaries
            && !self.0.rooms_on_own_sources.iter().any(|room_id| room_id == create.room_id());
        let shared = Arc::new(room::Shared::new(create, NotarisedKeys::of(create), is_believed));
        namesakes.retain(|it| it.strong_count() > 0);
        namesakes.push(Arc::downgrade(&shared));
        RoomKeys { store: self.clone(), shared: Some(shared) }
    }

    /// The keys for an event of a room that is not held: our own sources, unless it is the create event.
    pub fn for_unheld_room(&self, event: &Pdu) -> RoomKeys {
        if event.is_create() { self.room(event) } else { self.own_sources() }
    }

    /// The keys for an event of a room whose create event is unknown.
    pub fn own_sources(&self) -> RoomKeys {
        RoomKeys { store: self.clone(), shared: None }
    }

    /// The keys from this server's own sources. They authenticate requests and witnesses.
    pub fn keyring(&self) -> &Keyring {
        &self.0.keyring
    }

    /// A copy of the keyring's keys, for work that takes long. Holding the keyring's own guard that
    /// long would stall every request as soon as one more key is learnt.
    pub fn snapshot(&self) -> Arc<Keys> {
        let (learnt, keys) = &mut *self.0.snapshot.lock();
        if learnt.borrow_and_update().has_changed() {
            *keys = None;
        }
        keys.get_or_insert_with(|| Arc::new(self.keyring().event_keys().clone())).clone()
    }

    /// The keys for want of which events of one room, or of any room, cannot be taken in.
    pub fn missing(&self, room_id: Option<&RoomId>) -> Vec<(String, String)> {
        let mut rooms = self.rooms(room_id);
        if room_id.is_none() || rooms.is_empty() {
            rooms.push(self.own_sources());
        }
        let missing = rooms.iter().flat_map(RoomKeys::missing);
        let mut names =
            Vec::from_iter(missing.map(|(key, _)| (key.server.to_string(), key.key_id)));
        names.sort_unstable();
        names.dedup();
        names
    }

    /// By room, the appointments and key documents to send along with events that are given as JSON.
    /// Rooms without notaries have none.
    pub(crate) fn documents_for_json(
        &self,
        events: &[impl AsRef<[u8]>],
    ) -> Vec<(RoomId, Vec<String>)> {
        let mut signers = BTreeMap::<String, Vec<String>>::new();
        let any_has_notaries = (self.0.rooms.lock().values().flatten())
            .any(|room| room.upgrade().is_some_and(|it| it.names_notaries));
        for event in events.iter().take_while(|_| any_has_notaries) {
            let event = json::canonical_with_any_numbers(event.as_ref()).unwrap_or_default();
            let room_id = json::get(&event, "room_id").and_then(json::string).unwrap_or_default();
            let names = json::get(&event, "signatures").into_iter().flat_map(json::members);
            signers.entry(room_id.into()).or_default().extend(names.map(|(name, _)| name.into()));
        }
        let documents_of = |room: RoomKeys| {
            let room_id = room.room_id()?;
            let documents = room.documents_for(signers.get(room_id)?);
            (!documents.is_empty()).then(|| (room_id.into(), documents))
        };
        let rooms = signers.keys().flat_map(|it| self.rooms(Some(&it.as_str().into())));
        rooms.filter(RoomKeys::has_notaries).filter_map(documents_of).collect()
    }

    /// Drops all that our own sources have said about a server. It can be learnt again.
    pub(crate) async fn forget(&self, servers: &[ServerName]) {
        let names = Vec::from_iter(servers.iter().flat_map(|it| self.keyring().document_names(it)));
        tracing::info!(documents = names.len(), "dropping key documents that no event needs");
        let delete = move |records: &mut roomstate_store::Database| {
            names.iter().try_for_each(|name| records.delete(KNOWN_KEYS, name.as_bytes()))
        };
        // A failure stops the server.
        let _ = self.0.records.run(delete).await;
        servers.iter().for_each(|server| self.keyring().forget(server));
    }

    pub(crate) fn changes(&self) -> KeyChanges {
        KeyChanges { own: self.keyring().learnt(), notarised: self.0.notarised.subscribe() }
    }

    /// Does the work that nobody waits for, for as long as it is polled.
    pub async fn run(self) {
        tokio::join!(
            self.keyring().clone().keep_stapled(),
            self.keep_writing(),
            self.keep_syncing(),
            self.keep_comparing(),
            self.keep_asking_missed_notaries()
        );
    }

    /// A written key survives a kill. Any transaction writes those that were put.
    async fn keep_writing(&self) {
        let mut learnt = self.keyring().learnt();
        while learnt.changed().await.is_ok() {
            let _ = self.0.records.run(|_| Ok(())).await;
            tokio::time::sleep(roomstate_protocol::Timers::DEFAULT.keys.key_write).await;
        }
    }

    async fn keep_syncing(&self) {
        let mut learnt = self.keyring().learnt();
        while learnt.changed().await.is_ok() {
            tokio::time::sleep(roomstate_protocol::Timers::DEFAULT.keys.key_sync).await;
            learnt.mark_unchanged();
            self.0.records.flush().await;
        }
    }

    /// Asks our own sources about each key that a room's notaries alone have vouched for. Otherwise
    /// nobody would notice a notary that forges events.
    async fn keep_comparing(&self) {
        let Some(mut uncompared) = self.0.uncompared.lock().take() else { return };
        let documents = stream::poll_fn(|context| uncompared.poll_recv(context));
        let compare = async |document: KeyDocument| {
            let (keyring, server) = (self.keyring(), document.server());
            let is_known = || {
                let keys = keyring.keys();
                document.keys().iter().all(|it| keys.contains(server, &it.id, &it.key))
            };
            if !is_known() && !keyring.offer(&document).await {
                keyring.refetch(server).await;
            }
        };
        documents.for_each_concurrent(COMPARISONS_AT_ONCE, compare).await;
    }

    /// The rooms with an ID, or all.
    fn rooms(&self, room_id: Option<&RoomId>) -> Vec<RoomKeys> {
        let shared: Vec<_> = match (self.0.rooms.lock(), room_id) {
            (all, None) => all.values().flatten().filter_map(Weak::upgrade).collect(),
            (all, Some(id)) => {
                all.get(id).into_iter().flatten().filter_map(Weak::upgrade).collect()
            }
        };
        shared.into_iter().map(|it| RoomKeys { store: self.clone(), shared: Some(it) }).collect()
    }
}

/// The servers that have a signature on an event, which is given as JSON.
pub(crate) fn signers_in(event: &[u8]) -> Vec<String> {
    let event = json::canonical_with_any_numbers(event).unwrap_or_default();
    let signatures = json::get(&event, "signatures").into_iter().flat_map(json::members);
    signatures.map(|(name, _)| name.into()).collect()
}

impl KeyChanges {
    /// Waits for a change since the last call, or since this was made.
    pub async fn next(&mut self) {
        // Neither sender is dropped before the server is.
        tokio::select! {
            Ok(()) = self.own.changed() => {}
            Ok(()) = self.notarised.changed() => {}
            else => std::future::pending().await,
        }
    }
}
