//! Finding the keys that a room's events lack.
//!
//! In a room with notaries we look, in this order, at what we hold already, at what the server that
//! delivered the events keeps with the room, and at what the notaries answer.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use roomstate_event::{EventId, Keys, Pdu, ServerName};
use roomstate_federation::{ClientError, KeyDocument, Lane};
use roomstate_protocol::Timers;
use roomstate_protocol::keys::Appointment;
use roomstate_protocol::sync::wire::digest;
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::{MissingKey, RoomKeys, Unverified, Verified};
use crate::room_path;

const TIMERS: Timers = Timers::DEFAULT;
/// The bytes of documents in one answer. With JSON's escapes it stays under what a client reads.
const PAGE_BYTES: usize = 1 << 20;
/// The most pages that are read from one server. A hostile one could hand out pages for ever.
const MAX_PAGES: usize = 256;
/// How many documents are carried over from one page to the next, for each event to be checked.
const MAX_DOCUMENTS_PER_EVENT: usize = 2;
/// A stored copy has few signatures, and says which key has made each. An event that takes more checks
/// than this is paid for beforehand, by whoever has brought it.
const USUAL_CHECKS: usize = 16;
/// A room has no more notary keys than this, so no honest server sends more appointments.
pub(crate) const MAX_APPOINTMENTS: usize = 256;
const MAX_SEARCHES_FOR_REQUESTS: usize = 128;
const DISPUTES_AT_ONCE: usize = 16;

/// Signature checks that are ready to run.
type Checks = Box<dyn FnOnce() -> Vec<Result<Verified, Unverified>> + Send>;

/// The body of `POST /_roomstate/v1/rooms/{room_id}/keys` between servers.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct DocumentQuery {
    /// The servers whose documents are wanted, or `None` for all.
    pub servers: Option<Vec<ServerName>>,
    /// How many documents earlier pages have brought.
    pub skip: usize,
    /// Appointments that the sender passes on.
    pub appointments: Vec<String>,
}

/// The answer to a [`DocumentQuery`].
#[derive(Serialize, Deserialize)]
pub(crate) struct DocumentPage {
    documents: Vec<String>,
    is_last: bool,
}

impl RoomKeys {
    /// Checks an event, and first seeks any key that it lacks, for as long as a request can wait.
    pub async fn verify_seeking(
        &self,
        event: &Pdu,
        deliverer: Option<&str>,
    ) -> Result<Verified, Unverified> {
        let keys =
            if self.needs_own_sources(event) { self.store.own_sources() } else { self.clone() };
        let mut outcome = self.verify(event);
        // A restricted join has two signers, and may lack the keys of both.
        for _ in 0..event.required_signers().count() {
            let Some(key) = outcome.as_ref().err().and_then(|it| keys.key_wanted_by(it)) else {
                break;
            };
            let sought = keys.seek_for_request(key, deliverer).await;
            outcome = self.verify(event);
            match (sought, &outcome) {
                (Ok(()), _) => {}
                (Err(cause), Err(Unverified::Lacking(_))) => return Err(cause),
                (Err(_), _) => break,
            }
        }
        outcome
    }

    /// Has the room's notaries sign this server's key, unless they have. Nobody else could admit an
    /// event of ours before that. The room need not be held.
    pub async fn certify_own_key(&self) -> Result<(), Unverified> {
        let own = self.store.keyring().signing_key();
        let missing =
            || self.with_keys(|keys| MissingKey::beside(keys, own.server(), own.key_id()));
        if !self.is_own_key_certified() {
            self.seek_for_request(missing(), None).await?;
        }
        self.is_own_key_certified().then_some(()).ok_or_else(|| Unverified::NotNotarised(missing()))
    }

    /// Whether others can check what we sign for this room, with the documents that we give them.
    pub fn is_own_key_certified(&self) -> bool {
        let own = self.store.keyring().signing_key();
        self.keep_documents_of(own.server());
        self.with_keys(|keys| keys.contains(own.server(), own.key_id(), &own.verifying_key()))
    }

    /// Begins to have the key signed with which a server asks for a template. The notaries then
    /// fetch it while we do, and while the template and the signed event are on their way.
    pub(crate) async fn prepare_for(&self, key: MissingKey, stapled: &str) {
        // A notary signs the key that it fetches to check the request.
        if !self.has_notaries() || self.has(&key) || self.is_own_notary() {
            return;
        }
        if self.offer(&[stapled]).await == 0 {
            let room = self.clone();
            self.spawn_search(async move { room.seek_from_notaries(&[key], None).await });
        }
    }

    /// Asks for keys, beginning with the server that delivered their events. It returns those that
    /// were not found, which the status then names.
    pub async fn seek(&self, wanted: Vec<MissingKey>, deliverer: Option<&str>) -> Vec<MissingKey> {
        let missing = self.seek_quietly(wanted, deliverer).await;
        missing.iter().for_each(|key| self.note_missing(key, deliverer));
        missing
    }

    /// Like [`seek`](Self::seek), for keys that may well not exist. The status does not name them.
    pub(crate) async fn seek_quietly(
        &self,
        mut wanted: Vec<MissingKey>,
        deliverer: Option<&str>,
    ) -> Vec<MissingKey> {
        wanted.retain(|key| !self.has(key));
        match self.has_notaries() {
            _ if wanted.is_empty() => {}
            true => self.seek_from_notaries(&wanted, deliverer).boxed().await,
            false => self.seek_from_own_sources(&wanted, deliverer).boxed().await,
        }
        wanted.retain(|key| !self.has(key));
        wanted
    }

    /// Those of a server's events that are validly signed, in order. The keys that they lack are
    /// sought first. `run` does the checks, which block, on a thread of the caller's choice.
    /// An event is left out if it takes many checks, and the deliverer cannot `pay` for so many.
    pub(crate) async fn verify_all_seeking<
        F: Future<Output = Vec<Result<Verified, Unverified>>>,
    >(
        &self,
        mut events: Vec<Pdu>,
        deliverer: &str,
        pay: impl Fn(&Pdu, usize) -> bool,
        run: impl Fn(Checks) -> F,
    ) -> Vec<Verified> {
        let can_afford = |event: &Pdu| {
            let checks = self.further_checks(std::slice::from_ref(event));
            checks <= USUAL_CHECKS || pay(event, checks)
        };
        let is_crowded = || self.notarised().is_some_and(|room| room.read().is_crowded());
        // In a crowded room, each document that is sought pushes another out.
        if is_crowded() {
            events.retain(&can_afford);
            let events = Arc::<[Pdu]>::from(&events[..]);
            let (room, all) = (self.clone(), events.clone());
            let outcomes = run(Box::new(move || room.verify_all(&all))).await;
            let outcomes =
                self.verify_page_by_page(events.clone(), outcomes, deliverer, &pay, &run).await;
            if outcomes.iter().all(Result::is_ok) {
                return outcomes.into_iter().flatten().collect();
            }
        }
        let (create, others): (Vec<_>, Vec<_>) =
            events.iter().partition(|it| self.needs_own_sources(it));
        let own = self.store.own_sources();
        own.seek(own.unknown_keys(create), Some(deliverer)).await;
        self.seek(self.unknown_keys(others), Some(deliverer)).await;
        events.retain(&can_afford);
        let events: Arc<[Pdu]> = events.into();
        let tried =
            self.with_keys(|keys| keys.only_of(events.iter().flat_map(Pdu::required_signers)));
        let (room, all) = (self.clone(), events.clone());
        let mut outcomes = run(Box::new(move || room.verify_all(&all))).await;
        let errors = outcomes.iter().filter_map(|outcome| outcome.as_ref().err());
        let bad = errors.filter(|error| matches!(error, Unverified::Bad(_)));
        let disputed = BTreeSet::from_iter(bad.filter_map(|error| self.key_wanted_by(error)));
        if disputed.len() > self.seek(disputed.into_iter().collect(), Some(deliverer)).await.len()
            && events.iter().zip(&outcomes).all(|(event, it)| it.is_ok() || can_afford(event))
        {
            let (room, all) = (self.clone(), events.clone());
            outcomes = run(Box::new(move || room.verify_again(&all, outcomes, &tried))).await;
        }
        if is_crowded() {
            outcomes = self.verify_page_by_page(events, outcomes, deliverer, &pay, run).await;
        }
        outcomes.into_iter().flatten().collect()
    }

    /// Checks the events that have failed under each page of their deliverer's documents in turn.
    /// They may need more documents than the room holds on to while no stored event needs them.
    /// An event's checks under all pages count together, and are paid for once they are many.
    async fn verify_page_by_page<F: Future<Output = Vec<Result<Verified, Unverified>>>>(
        &self,
        events: Arc<[Pdu]>,
        mut outcomes: Vec<Result<Verified, Unverified>>,
        deliverer: &str,
        pay: impl Fn(&Pdu, usize) -> bool,
        run: impl Fn(Checks) -> F,
    ) -> Vec<Result<Verified, Unverified>> {
        let failed = events.iter().zip(&outcomes).filter(|(_, outcome)| outcome.is_err());
        let signers = failed.flat_map(|(event, _)| event.required_signers());
        let servers = BTreeSet::from_iter(signers.map(|name| ServerName::from(&*name)));
        let mut query =
            DocumentQuery { servers: Some(Vec::from_iter(servers)), ..DocumentQuery::default() };
        // A restricted join has two signers, whose documents may be on different pages.
        let (mut useful, mut checks_made) = (Vec::new(), vec![0; events.len()]);
        for _ in 0..MAX_PAGES {
            if outcomes.iter().all(Result::is_ok) {
                break;
            }
            let Ok(page) = self.ask(deliverer, &query).await else { break };
            useful.truncate(MAX_DOCUMENTS_PER_EVENT * events.len());
            let carried = useful.len();
            useful.extend(self.useful_in(&page, &events).await);
            let is_due = |((event, outcome), made): ((&Pdu, &Result<_, _>), &mut usize)| {
                if outcome.is_ok() || keys_in(&useful[carried..], event) == 0 {
                    return false;
                }
                let checks =
                    self.further_checks(std::slice::from_ref(event)) + keys_in(&useful, event);
                *made += checks;
                *made <= USUAL_CHECKS || pay(event, checks)
            };
            let due =
                Vec::from_iter(events.iter().zip(&outcomes).zip(&mut checks_made).map(is_due));
            let (room, events, documents) = (self.clone(), events.clone(), useful.clone());
            let again = move || {
                let again = |((event, outcome), is_due): ((&Pdu, Result<_, _>), bool)| {
                    let verified = is_due.then(|| room.verify_with(event, &documents)).flatten();
                    verified.map_or(outcome, Ok)
                };
                events.iter().zip(outcomes).zip(due).map(again).collect()
            };
            outcomes = run(Box::new(again)).await;
            query.skip += page.documents.len();
            if page.is_last || page.documents.is_empty() {
                break;
            }
        }
        outcomes
    }

    /// The documents that a notary has signed, and that may give the key of one of the events.
    async fn useful_in(&self, page: &DocumentPage, events: &[Pdu]) -> Vec<KeyDocument> {
        let mut useful = Vec::new();
        for json in &page.documents {
            let is_useful = |document: &KeyDocument| {
                events.iter().any(|event| document.keys_for(event).next().is_some())
                    && self.notarised().is_some_and(|it| it.read().is_signed_by_a_notary(document))
            };
            useful.extend(KeyDocument::parse(json).filter(is_useful));
            tokio::task::coop::consume_budget().await;
        }
        useful
    }

    /// The keys of all the room's events, as far as a resident supplies documents for them. A
    /// certificate on the `history` basis needs those.
    pub async fn fetch_all_from(&self, resident: &str) -> Result<Keys, ClientError> {
        // A room can have more documents than we hold on to while no event needs them.
        let mut all = Keys::default();
        self.fetch_pages(resident, None, |_| all.extend(&self.event_keys())).await?;
        Ok(all)
    }

    /// Keeps all the appointments and key documents that a replica keeps. They are saved with the
    /// room's next commit.
    pub(crate) async fn take_kept_from(&self, replica: &str) -> Result<(), ClientError> {
        let keep = |documents: &[String]| {
            let documents = documents.iter().filter_map(|json| KeyDocument::parse(json));
            documents.for_each(|document| self.keep_documents_of(document.server()));
        };
        if self.has_notaries() { self.fetch_pages(replica, None, keep).await } else { Ok(()) }
    }

    /// A digest of the keys that have been appointed, whatever their order. It is 0 without any.
    pub(crate) fn appointments_digest(&self) -> u32 {
        let Some(room) = self.notarised().map(|it| it.read()) else { return 0 };
        let keys = room.appointments().iter().filter_map(Appointment::key);
        digest(0, keys.map(|key| EventId::from_bytes(*key.as_bytes())))
    }

    /// Hands the room's appointments to a resident, and takes those that it has.
    pub(crate) async fn exchange_appointments(
        &self,
        resident: &ServerName,
    ) -> Result<(), ClientError> {
        let appointments = self.appointments();
        let query = DocumentQuery { servers: Some(Vec::new()), skip: 0, appointments };
        let mut theirs = self.ask(resident, &query).await?.documents;
        theirs.truncate(MAX_APPOINTMENTS);
        if self.charge(resident, theirs.len()).is_ok() {
            self.offer(&theirs).await;
        }
        Ok(())
    }

    /// Asks a notary for the appointment of a key, unless that is known. It may have replaced its key.
    pub(crate) async fn seek_appointment(&self, notary: &str, key_id: &str) {
        if self.notary_keys().get(notary, key_id).is_none() {
            let wanted = [MissingKey::from((notary.into(), key_id.into()))];
            let answer = self.store.keyring().ask_notary(notary, &wanted).await.unwrap_or_default();
            let appointments = answer.appointments.iter().map(Appointment::to_json);
            self.offer_appointments(&Vec::from_iter(appointments));
        }
    }

    /// Our answer to another server's query. The caller has checked that it may read the room.
    pub(crate) fn page(&self, query: &DocumentQuery) -> DocumentPage {
        let documents = self.documents(query.servers.as_deref(), query.skip, PAGE_BYTES);
        DocumentPage {
            is_last: documents.iter().map(String::len).sum::<usize>() < PAGE_BYTES,
            documents,
        }
    }

    async fn seek_for_request(
        &self,
        key: MissingKey,
        deliverer: Option<&str>,
    ) -> Result<(), Unverified> {
        let Some(shared) = self.shared.as_ref().filter(|_| self.has_notaries()) else {
            let missing = self.seek(vec![key], deliverer).await.pop();
            return missing.map_or(Ok(()), |key| Err(Unverified::Lacking(key)));
        };
        // A notary may be waiting for a server that stalls on purpose. Only the end of the search
        // tells whether it is in reach, so that goes on without the request.
        let (room, wanted, deliverer) =
            (self.clone(), vec![key.clone()], deliverer.map(String::from));
        let seeking =
            self.spawn_search(async move { drop(room.seek(wanted, deliverer.as_deref()).await) });
        let _ = timeout(TIMERS.keys.key_for_request, seeking).await;
        match (self.has(&key), shared.is_out_of_reach.load(Ordering::Relaxed)) {
            (true, _) => Ok(()),
            (false, true) => Err(Unverified::NoNotary(key)),
            (false, false) => Err(Unverified::NotNotarised(key)),
        }
    }

    /// A stranger can make a search hang at a notary, which lets our address have only so many
    /// requests. So a new search displaces the oldest, as a new fetch does.
    fn spawn_search(&self, search: impl Future<Output = ()> + Send + 'static) -> JoinHandle<()> {
        let (task, mut running) = (tokio::spawn(search), self.store.0.searches.lock());
        running.retain(|search| !search.is_finished());
        if running.len() >= MAX_SEARCHES_FOR_REQUESTS {
            running.remove(0).abort();
        }
        running.push(task.abort_handle());
        task
    }

    pub(super) fn is_own_notary(&self) -> bool {
        let own = self.store.keyring().signing_key();
        let is_notary =
            |keys: &Keys| keys.contains(own.server(), own.key_id(), &own.verifying_key());
        self.notarised().is_some_and(|room| is_notary(room.read().notaries()))
    }

    async fn seek_from_own_sources(&self, wanted: &[MissingKey], deliverer: Option<&str>) {
        let keyring = self.store.keyring();
        let (disputed, unknown): (Vec<_>, Vec<_>) =
            wanted.iter().cloned().partition(MissingKey::is_disputed);
        let unknown = unknown.into_iter().map(|key| (key.server.to_string(), key.key_id)).collect();
        let disputes =
            stream::iter(disputed).for_each_concurrent(DISPUTES_AT_ONCE, |key: MissingKey| {
                let keyring = keyring.clone();
                async move { keyring.obtain_another(&key.server, &key.key_id, key.others).await }
            });
        tokio::join!(keyring.obtain(unknown, deliverer), disputes);
    }

    /// Ends as soon as the keys are known, whoever found them, or once everybody has answered.
    async fn seek_from_notaries(&self, wanted: &[MissingKey], deliverer: Option<&str>) {
        let lacking = || Vec::from_iter(wanted.iter().filter(|key| !self.has(key)).cloned());
        let mut changes = self.store.0.notarised.subscribe();
        let found = async { while !lacking().is_empty() && changes.changed().await.is_ok() {} };
        let asking = async {
            for key in wanted {
                self.offer(&self.documents_at_hand(&key.server)).await;
            }
            let from_deliverer = async {
                let servers = Vec::from_iter(lacking().into_iter().map(|key| key.server));
                if let Some(deliverer) = deliverer.filter(|_| !servers.is_empty()) {
                    let _ = self.fetch_pages(deliverer, Some(servers), |_| ()).await;
                }
            };
            let from_deliverer = from_deliverer.shared();
            let from_notaries = async {
                tokio::select! {
                    () = from_deliverer.clone() => {}
                    () = sleep(TIMERS.keys.key_head_start) => {}
                }
                self.ask_notaries(&lacking()).await;
            };
            tokio::join!(from_deliverer.clone(), from_notaries);
        };
        tokio::select! {
            biased;
            () = found => {}
            () = asking => {}
        }
    }

    /// What costs no request: a server's staple, what our own notaries have signed, and what we
    /// would sign ourselves. Each counts only if its signer is among the room's notaries.
    fn documents_at_hand(&self, server: &ServerName) -> Vec<String> {
        let keyring = self.store.keyring();
        let own = if self.is_own_notary() { keyring.vouch_for(server, true) } else { Vec::new() };
        let documents = keyring.stapled_by(server).into_iter().chain(keyring.notarised(server));
        documents.chain(own).map(|document| document.json().to_owned()).collect()
    }

    async fn ask_notaries(&self, wanted: &[MissingKey]) {
        let Some(shared) = self.shared.as_ref().filter(|_| !wanted.is_empty()) else { return };
        let (keyring, notaries) = (self.store.keyring(), self.notary_names());
        let mut answers: FuturesUnordered<_> =
            notaries.iter().map(|it| keyring.ask_notary(it, wanted)).collect();
        let mut any_answered = false;
        while let Some(answer) = answers.next().await {
            let Some(answer) = answer else { continue };
            any_answered = true;
            shared.is_out_of_reach.store(false, Ordering::Relaxed);
            // An appointment holds only once the key that made it is known to be a notary key.
            let appointments = Vec::from_iter(answer.appointments.iter().map(Appointment::to_json));
            while self.offer(&appointments).await > 0 {}
            self.offer(&Vec::from_iter(answer.documents.iter().map(KeyDocument::json))).await;
        }
        if !any_answered && !shared.is_out_of_reach.swap(true, Ordering::Relaxed) {
            tracing::warn!(
                room = self.room_id(),
                ?notaries,
                "none of the room's notaries is in reach"
            );
            self.store.0.notaries_missed.notify_one();
        }
    }

    pub(super) fn notary_names(&self) -> Vec<ServerName> {
        let names =
            self.notarised().map(|it| it.read().notaries().servers().map(Into::into).collect());
        names.unwrap_or_default()
    }

    async fn fetch_pages(
        &self,
        resident: &str,
        servers: Option<Vec<ServerName>>,
        mut after_page: impl FnMut(&[String]),
    ) -> Result<(), ClientError> {
        let mut query = DocumentQuery { servers, ..DocumentQuery::default() };
        for _ in 0..MAX_PAGES {
            let page = self.ask(resident, &query).await?;
            self.offer(&page.documents).await;
            after_page(&page.documents);
            query.skip += page.documents.len();
            if page.is_last || page.documents.is_empty() {
                break;
            }
        }
        Ok(())
    }

    async fn ask(
        &self,
        resident: &str,
        query: &DocumentQuery,
    ) -> Result<DocumentPage, ClientError> {
        let path = room_path(self.room_id().unwrap_or_default(), "keys");
        let lane = if query.servers.is_some() { Lane::Interactive } else { Lane::Bulk };
        let request = self.store.0.client.post(resident, path).lane(lane).json(query);
        let page: DocumentPage = request.send().await?.json().await?;
        // It waits and does not give up, or a key on a late page might never be reached.
        while query.skip > 0
            && let Err(wait) = self.charge(resident, page.documents.len())
        {
            sleep(wait).await;
        }
        Ok(page)
    }

    /// Charges a resident for checking so many documents, or says how long it is out of budget.
    fn charge(&self, resident: &str, documents: usize) -> Result<(), Duration> {
        let budgets = self.store.0.budgets.get().and_then(Weak::upgrade);
        budgets.map_or(Ok(()), |it| it.charge_for_documents(resident, documents))
    }
}

/// How many keys of these documents may have made one of an event's signatures.
fn keys_in(documents: &[KeyDocument], event: &Pdu) -> usize {
    documents.iter().flat_map(|document| document.keys_for(event)).count()
}
