//! The keys that count in a room that names notaries.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use roomstate_event::{Keys, Pdu, RoomId, ServerName, json};

use super::{Appointment, KeyDocument};

/// The field of a create event's content that names the room's notaries. It has the shape of a
/// keys file: `{"server": {"ed25519:id": "key"}}`.
pub const NOTARIES_FIELD: &str = "org.roomstate.notaries";

/// The create event and appointments together give a room at most this many notary keys. Only a
/// hostile notary could want more, and it must not cost us memory beyond its room's share.
const MAX_NOTARY_KEYS: usize = 256;
/// The most that a room holds of documents that no stored event needs. The oldest go first.
const MAX_SPARE_BYTES: usize = 32 << 20;
/// The same for all rooms together. The room that holds most gives way, so no other loses by it.
pub const MAX_SPARE_BYTES_IN_ALL: usize = 2 * MAX_SPARE_BYTES;

/// How many bytes of spare documents each room may keep, if the rooms hold these and that is too much.
pub fn spare_limit(mut held: Vec<usize>) -> Option<usize> {
    held.sort_unstable_by(|a, b| b.cmp(a));
    let mut left = MAX_SPARE_BYTES_IN_ALL;
    while let Some(least) = held.last().filter(|least| **least <= left / held.len()) {
        left -= least;
        held.pop();
    }
    left.checked_div(held.len())
}

/// The notary keys that a create event names. Malformed entries are passed over.
pub fn notaries_of(create: &Pdu) -> Keys {
    let field = json::get(create.content(), NOTARIES_FIELD);
    let named =
        field.and_then(|field| Keys::read_file(field.as_bytes()).ok()).unwrap_or_default().0;
    let mut notaries = Keys::default();
    for (server, key_id, key) in named.iter().take(MAX_NOTARY_KEYS) {
        notaries.insert(server, key_id, *key);
    }
    notaries
}

/// One room's notaries, and the keys that they have signed.
///
/// Who delivers a document or an appointment does not matter. Anybody can have a notary sign a key
/// for a new server name, so a document stays for good only once an event that needs it is stored.
#[derive(Debug)]
pub struct NotarisedKeys {
    room_id: RoomId,
    notaries: Arc<Keys>,
    /// In the order of their arrival, so that each comes after the one that appointed its signer.
    appointments: Vec<Appointment>,
    event_keys: Arc<Keys>,
    kept: BTreeMap<ServerName, Vec<KeyDocument>>,
    spare: BTreeMap<ServerName, VecDeque<KeyDocument>>,
    /// The server and size of each document in `spare`, oldest first.
    arrivals: VecDeque<(ServerName, usize)>,
    spare_bytes: usize,
    has_dropped_spare: bool,
    unsaved: Vec<String>,
}

impl NotarisedKeys {
    /// The keys of the room that a create event begins, or `None` if it names no notaries.
    pub fn of(create: &Pdu) -> Option<Self> {
        let notaries = Arc::new(notaries_of(create));
        (!notaries.is_empty()).then(|| Self {
            room_id: create.room_id().into(),
            event_keys: notaries.clone(),
            notaries,
            appointments: Vec::new(),
            kept: BTreeMap::new(),
            spare: BTreeMap::new(),
            arrivals: VecDeque::new(),
            spare_bytes: 0,
            has_dropped_spare: false,
            unsaved: Vec::new(),
        })
    }

    /// The notary keys: those of the create event, and those appointed since. None is ever removed.
    pub fn notaries(&self) -> &Keys {
        &self.notaries
    }

    /// The keys under which the room's events count: the notaries' own, and those they have signed.
    pub fn event_keys(&self) -> &Arc<Keys> {
        &self.event_keys
    }

    /// The appointments, in an order in which another server can accept them.
    pub fn appointments(&self) -> &[Appointment] {
        &self.appointments
    }

    /// Takes a key document or an appointment from anybody, and says whether it gave a new key.
    pub fn offer(&mut self, json: &str) -> bool {
        match Appointment::parse(json) {
            Some(appointment) => self.offer_appointment(appointment),
            None => KeyDocument::parse(json).is_some_and(|it| self.offer_document(&it)),
        }
    }

    /// Takes a key document from anybody, and says whether it gave a new key.
    pub fn offer_document(&mut self, document: &KeyDocument) -> bool {
        let server = document.server();
        let is_new =
            document.keys().iter().any(|it| !self.event_keys.contains(server, &it.id, &it.key));
        if !is_new || !self.is_signed_by_a_notary(document) {
            return false;
        }
        add_keys(Arc::make_mut(&mut self.event_keys), document);
        self.spare.entry(server.into()).or_default().push_back(document.clone());
        self.arrivals.push_back((server.into(), document.weight()));
        self.spare_bytes += document.weight();
        self.limit_spare(MAX_SPARE_BYTES);
        true
    }

    /// What the documents that no stored event needs count as.
    pub fn spare_bytes(&self) -> usize {
        self.spare_bytes
    }

    /// Drops the oldest of those, until they count as no more than `bytes`.
    pub fn limit_spare(&mut self, bytes: usize) {
        while self.spare_bytes > bytes {
            self.has_dropped_spare = true;
            self.drop_oldest_spare();
        }
    }

    /// The documents, not yet kept, that give the keys of a verified event.
    pub fn spare_documents_for(&self, event: &Pdu) -> Vec<KeyDocument> {
        let mut needed = Vec::new();
        for signature in event.signatures() {
            let gives_key = |document: &&KeyDocument| {
                let mut listed = document.keys().iter();
                listed.any(|it| it.id == signature.key_id && signature.hint.fits(&it.key))
            };
            if let Some(spare) = self.spare.get(signature.server)
                && event.required_signers().any(|signer| signer == signature.server)
            {
                needed.extend(spare.iter().filter(gives_key).cloned());
            }
        }
        needed
    }

    /// Whether documents have been dropped for want of room.
    pub fn is_crowded(&self) -> bool {
        self.has_dropped_spare
    }

    /// The documents of a server that are not yet kept.
    pub fn spare_documents_of(&self, server: &str) -> impl Iterator<Item = &KeyDocument> {
        self.spare.get(server).into_iter().flatten()
    }

    /// Keeps a document for good, and says whether it was not kept before. It must be
    /// [signed by a notary](Self::is_signed_by_a_notary).
    pub fn keep(&mut self, document: &KeyDocument) -> bool {
        let (server, is_same) =
            (document.server(), |it: &KeyDocument| it.json() == document.json());
        self.take_spare(server, is_same);
        let kept = self.kept.entry(server.into()).or_default();
        if kept.iter().any(is_same) {
            return false;
        }
        kept.push(document.clone());
        add_keys(Arc::make_mut(&mut self.event_keys), document);
        self.unsaved.push(document.json().into());
        true
    }

    /// The kept documents of one server.
    pub fn documents_of(&self, server: &str) -> &[KeyDocument] {
        self.kept.get(server).map_or(&[], Vec::as_slice)
    }

    /// All kept documents, in the order of their servers.
    pub fn documents(&self) -> impl Iterator<Item = &KeyDocument> {
        self.kept.values().flatten()
    }

    /// Whether [`take_unsaved`](Self::take_unsaved) would return anything.
    pub fn has_unsaved(&self) -> bool {
        !self.unsaved.is_empty()
    }

    /// The documents and appointments that have to be saved with the room's next events.
    pub fn take_unsaved(&mut self) -> Vec<String> {
        std::mem::take(&mut self.unsaved)
    }

    /// Takes back all that was saved, in any order. Documents are not checked again. Whatever else
    /// is kept counts as unsaved afterwards, so that a repaired file gets it back.
    pub fn restore(&mut self, mut saved: Vec<String>) {
        let mut appointments = Vec::new();
        for json in &saved {
            match Appointment::parse(json) {
                Some(appointment) => appointments.push(appointment),
                None => drop(KeyDocument::parse(json).map(|document| self.keep(&document))),
            }
        }
        while appointments.iter().any(|it| self.offer_appointment(it.clone())) {}
        saved.sort_unstable();
        let documents = self.documents().map(|document| document.json().to_owned());
        let all = self.appointments.iter().map(Appointment::to_json).chain(documents);
        self.unsaved = all.filter(|json| saved.binary_search(json).is_err()).collect();
    }

    fn offer_appointment(&mut self, appointment: Appointment) -> bool {
        let Some(key) = appointment.key() else { return false };
        let (server, key_id) = (&appointment.appointed, &appointment.key_id);
        if self.notaries.contains(server, key_id, &key)
            || self.notaries.iter().count() >= MAX_NOTARY_KEYS
            || !appointment.holds_in(&self.room_id, &self.notaries)
        {
            return false;
        }
        Arc::make_mut(&mut self.notaries).insert(server, key_id, key);
        Arc::make_mut(&mut self.event_keys).insert(server, key_id, key);
        self.unsaved.push(appointment.to_json());
        self.appointments.push(appointment);
        true
    }

    /// Whether a document's keys count in the room.
    pub fn is_signed_by_a_notary(&self, document: &KeyDocument) -> bool {
        self.notaries.servers().any(|notary| document.is_signed_by(notary, &self.notaries))
    }

    /// Takes a document out of the spare ones, and gives its room back.
    fn take_spare(&mut self, server: &str, is_it: impl Fn(&KeyDocument) -> bool) {
        let Some(spare) = self.spare.get_mut(server) else { return };
        let Some(newer) = spare.iter().rev().position(is_it) else { return };
        spare.remove(spare.len() - 1 - newer);
        if spare.is_empty() {
            self.spare.remove(server);
        }
        let arrivals = self.arrivals.iter().enumerate().rev();
        let place = arrivals.filter(|(_, (name, _))| *name == *server).nth(newer).map(|it| it.0);
        self.spare_bytes -= place.and_then(|it| self.arrivals.remove(it)).map_or(0, |it| it.1);
        // Emptied collections keep their memory, and a room mostly has no spare document.
        if self.spare.is_empty() {
            self.spare.clear();
            self.arrivals.shrink_to_fit();
        }
    }

    fn drop_oldest_spare(&mut self) {
        let Some((server, bytes)) = self.arrivals.pop_front() else { return };
        self.spare_bytes -= bytes;
        let Some(spare) = self.spare.get_mut(&server) else { return };
        spare.pop_front();
        Arc::make_mut(&mut self.event_keys).forget(&server);
        Arc::make_mut(&mut self.event_keys).extend(&self.notaries.only_of([&*server]));
        for document in spare.iter().chain(self.kept.get(&server).into_iter().flatten()) {
            add_keys(Arc::make_mut(&mut self.event_keys), document);
        }
        if spare.is_empty() {
            self.spare.remove(&server);
        }
    }
}

fn add_keys(keys: &mut Keys, document: &KeyDocument) {
    for listed in document.keys() {
        keys.insert(document.server(), &listed.id, listed.key);
    }
}

#[cfg(test)]
mod tests;
