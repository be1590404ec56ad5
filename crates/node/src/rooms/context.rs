//! What all of a server's rooms and parts share: its settings, its data folder and its budgets.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use roomstate_event::{EventId, Pdu, RoomId, ServerName};
use roomstate_federation::{Carrier, Client, ClientSettings, Proxies, now};
use roomstate_protocol::Timers;
use roomstate_protocol::admission::{Sender, Source};
use roomstate_protocol::allowance::Allowance;
use roomstate_protocol::budget::{Account, Budget, Cost};
use roomstate_protocol::witness::SteadyClock;
use roomstate_store::{Folder, Loss, Losses, PartialRooms, RoomFiles, Store};
use tokio::sync::Semaphore;

use super::{Hearings, Priority};
use crate::keys::{self, KeyStore};
use crate::metrics::Metrics;
use crate::policy_server::PolicyRequests;
use crate::{JobError, Records, Settings, Stop, identity};

/// About what it takes to parse a key document and check a notary's signature on it.
const DOCUMENT_TIME: Duration = Duration::from_micros(100);

/// What rooms need to know of the events that are saved outside them.
pub(crate) trait ParkedEvents: Send + Sync {
    /// A number that rises whenever an acknowledged event is parked.
    fn additions(&self) -> u64;
    fn holds(&self, room_id: &RoomId, id: &EventId) -> bool;
    fn cites(&self, id: &EventId) -> bool;
    fn has_any(&self, room_id: &RoomId) -> bool;
    /// The copy that the operator has posted. It blocks.
    fn posted(&self, room_id: &RoomId, id: &EventId) -> Result<Option<Pdu>, JobError>;
}

/// What every room needs from the server.
pub struct Context {
    /// The settings.
    pub settings: Settings,
    /// The data folder.
    pub folder: Folder,
    /// Durable tables that belong to no one room.
    pub records: Records,
    /// The keys that count in each room.
    pub keys: KeyStore,
    /// What the data folder is known to have lost.
    pub losses: Losses,
    /// The rooms' files.
    pub room_files: RoomFiles,
    /// The rooms that have never been whole here.
    pub partial_rooms: PartialRooms,
    /// Held while a posted room is added, so that a loss which is taken over does not miss it.
    pub(super) posting: Mutex<()>,
    /// A merge beside a room copies its columns, so there is one at a time.
    pub(super) detached_merge: Arc<Semaphore>,
    /// The intake fills this in.
    pub(crate) parked: OnceLock<Weak<dyn ParkedEvents>>,
    pub(crate) allowance: Mutex<Allowance>,
    pub(crate) budget: Mutex<Budget>,
    /// For transfers of whole states and histories, which must not use up a sender's other budget.
    pub(super) bulk_budget: Mutex<Budget>,
    /// For reading gossip. A relay cannot help what its neighbours' messages cost to read, so that must
    /// not use up the budget within which we pull from it.
    gossip_budget: Mutex<Budget>,
    /// These tell at which address a server was met.
    client: Client,
    proxies: Proxies,
    pub(crate) policy_requests: PolicyRequests,
    /// What this server has refused as a resident, or as a member that has become one since.
    pub(crate) refusals: crate::refusals::Refusals,
    /// The clock of the times that this server signs as a witness.
    pub(crate) witness_clock: SteadyClock,
    /// Whom each room has heard.
    pub hearings: Hearings,
    /// What `/metrics` reports.
    pub metrics: Metrics,
    /// To stop the server, or to wait for that.
    pub stop: Stop,
}

impl Context {
    /// Opens the data folder and the signing key, and makes the client that signs with that key.
    /// A `carrier` takes the place of connections to other servers.
    pub fn open(
        settings: Settings,
        carrier: Option<Carrier>,
    ) -> anyhow::Result<(Arc<Self>, Client)> {
        let stop = Stop::default();
        Self::open_with(settings, carrier, stop.clone()).map_err(|error| stop.explain(error))
    }

    fn open_with(
        settings: Settings,
        carrier: Option<Carrier>,
        stop: Stop,
    ) -> anyhow::Result<(Arc<Self>, Client)> {
        let metrics = Metrics::new();
        let (stopper, age_notes) = (stop.clone(), settings.place_for_age_notes());
        let on_failure = move |error: &_| stopper.fail(format!("server.db: {error}"));
        let key_file =
            settings.signing_key.clone().unwrap_or_else(|| settings.data.join("signing.key"));
        let Store { folder, records, losses, room_files } = Store::open_noting_age(
            &settings.data,
            Some(&settings.name),
            age_notes.as_deref(),
            identity::has_been_used(&settings.name, &key_file, &settings.data)?,
            on_failure,
        )?;
        losses.judge_import(!settings.replica_names().is_empty())?;
        // A replica that is off the list misses this run. One that is new has yet to hear of the others.
        let (mut replicas, noted) = (settings.replica_names(), folder.noted_replicas());
        replicas.retain(|name| noted.as_ref().is_none_or(|it| it.contains(name)));
        folder.note_replicas(&replicas);
        let partial_rooms = PartialRooms::load(records.clone())?;
        let records = Records(records);
        identity::check_returning_key(
            (&settings.name, &key_file, &settings.data),
            &records,
            &losses,
        )?;
        identity::mark_used(&key_file, &settings.data);
        let limits = &settings.limits;
        let allowance = Allowance::new(
            limits.stranger_waiting_mib << 20,
            limits.all_strangers_waiting_mib << 20,
        )
        .into();
        let budget = |burst| Mutex::new(Budget::new(limits.sender_rates(), burst));
        let earlier = identity::EarlierKeys {
            pinned: match key_file.exists() {
                true => Vec::new(),
                false => records.transact(|it| keys::pinned_ids(it, &settings.name))?,
            },
            retired: records.transact(keys::retired_ids)?,
        };
        let key = identity::open_server_key(
            (&settings.name, &key_file),
            &folder,
            &records,
            &losses,
            earlier,
        )?;
        let client = Client::new(key, &ClientSettings { carrier, ..client_settings(&settings) })?;
        let keys = KeyStore::open(&settings, &folder, &records, client.clone(), &key_file)?;
        identity::note_secrets(&key_file, &folder)?;
        let context = Self {
            budget: budget(Timers::DEFAULT.admission.budget_burst),
            bulk_budget: budget(Timers::DEFAULT.admission.bulk_budget_burst),
            gossip_budget: budget(Timers::DEFAULT.admission.budget_burst),
            client: client.clone(),
            refusals: Default::default(),
            proxies: Proxies::parse(&limits.proxies)?,
            settings,
            folder,
            records,
            losses,
            room_files,
            partial_rooms,
            posting: Mutex::default(),
            detached_merge: Arc::new(Semaphore::new(1)),
            parked: OnceLock::new(),
            keys,
            allowance,
            policy_requests: PolicyRequests::new(client.clone(), stop.clone()),
            witness_clock: SteadyClock::new(now()),
            hearings: Hearings::default(),
            metrics,
            stop,
        };
        let context = Arc::new(context);
        context.keys.charge_to(Arc::<Self>::downgrade(&context));
        Ok((context, client))
    }

    /// Refuses with a retry hint while a remote server has used up its budget.
    pub fn check_budget(&self, sender: &Sender) -> Result<(), JobError> {
        self.check_budget_for(Priority::Live, sender)
    }

    /// The budget that jobs of this priority are charged to.
    pub(super) fn budget_for(&self, priority: Priority) -> &Mutex<Budget> {
        if priority == Priority::Bulk { &self.bulk_budget } else { &self.budget }
    }

    pub(super) fn check_budget_for(
        &self,
        priority: Priority,
        sender: &Sender,
    ) -> Result<(), JobError> {
        self.check(self.budget_for(priority), sender)
    }

    /// Charges for reading and checking what a remote server delivers, before that is done. It
    /// refuses with a retry hint instead while that server has used up its budget.
    pub(crate) fn charge_for_reading(
        &self,
        source: &Source,
        time: Duration,
    ) -> Result<(), JobError> {
        let Some(sender) = source.sender().filter(|it| !self.is_replica(&it.name)) else {
            return Ok(());
        };
        let is_gossip = matches!(source, Source::Gossiped(_));
        let budget = if is_gossip { &self.gossip_budget } else { &self.budget };
        let sender = self.with_address(sender);
        self.check(budget, &sender)?;
        budget.lock().charge(now().time, &sender, Cost { time, bytes: 0 });
        Ok(())
    }

    /// Charges for taking in a neighbour's message, which cannot be refused.
    pub(crate) fn charge_for_receiving(&self, neighbour: &Sender, time: Duration) {
        let neighbour = self.with_address(neighbour);
        if !self.is_replica(&neighbour.name) {
            self.gossip_budget.lock().charge(now().time, &neighbour, Cost { time, bytes: 0 });
        }
    }

    fn check(&self, budget: &Mutex<Budget>, sender: &Sender) -> Result<(), JobError> {
        let wait = budget.lock().wait(now().time, sender);
        let Some(retry_after) = wait.filter(|_| !self.is_replica(&sender.name)) else {
            return Ok(());
        };
        self.metrics.over_budget.inc();
        let reason = "your server or its address has used up its budget for now".into();
        Err(JobError::Overloaded { reason, retry_after })
    }

    /// Charges a cost to a remote server. Replicas have no budget.
    pub fn charge(&self, sender: &Sender, cost: Cost) {
        if !self.is_replica(&sender.name) {
            self.budget.lock().charge(now().time, sender, cost);
        }
    }

    /// The parked events, once they have been read.
    pub(crate) fn parked(&self) -> Option<Arc<dyn ParkedEvents>> {
        self.parked.get()?.upgrade()
    }

    /// The account of which a server cannot simply make more: that of the address from which it has
    /// come, or at which we have met it, and otherwise that of its name.
    pub(crate) fn account_of(&self, server: &Sender) -> Account {
        Account::scarcest(&self.with_address(server))
    }

    fn with_address(&self, server: &Sender) -> Sender {
        let met = || self.client.address_of(&server.name, &self.proxies)?.0;
        Sender { name: server.name.clone(), address: server.address.or_else(met) }
    }

    /// That account, if the server has answered us or asked us.
    pub(crate) fn account_if_met(&self, server: &str) -> Option<Account> {
        let address = self.client.address_of(server, &self.proxies)?.0;
        Some(address.map_or_else(|| Account::Name(server.into()), Account::Address))
    }

    /// Whether the operator has listed a server as a replica, which is trusted with everything.
    pub fn is_replica(&self, server: &ServerName) -> bool {
        self.settings.is_replica(server)
    }

    /// A loss that may have taken whole rooms, is yet to be accepted, and that no replica can make
    /// good. A room of which we were a member is in `server.db` alone, so damage can cost that too.
    pub fn loss_of_rooms(&self) -> Option<Loss> {
        self.loss_unknown_to_replicas()
            .or_else(|| self.losses_of_server().find(|it| it.lacks_records))
    }

    /// Such a loss, if no replica even knew the lost disk.
    pub(crate) fn loss_unknown_to_replicas(&self) -> Option<Loss> {
        let is_alone = self.settings.replica_names().is_empty();
        self.losses_of_server().find(|it| is_alone || it.recovered_alone)
    }

    /// The listed losses that may have taken whole rooms, whether or not they were made good.
    pub(crate) fn losses_of_server(&self) -> impl Iterator<Item = Loss> {
        self.losses.all().into_iter().filter(Loss::is_of_server)
    }

    /// Takes over a replica's loss. Of the rooms that are here, it concerns only those that were
    /// brought before the replicas had been heard. It blocks.
    pub(crate) fn take_over_loss_of(&self, replica: &ServerName) -> std::io::Result<()> {
        let _posting = self.posting.lock();
        if !self.losses.may_lack_anything() {
            self.losses.take_over(replica)?;
        }
        self.loss_of_rooms().map_or(Ok(()), |loss| self.room_files.settle_early(Some(&loss)))
    }

    /// Notes that a replica has a loss of its own, and so cannot vouch for what ours have taken.
    pub(crate) async fn note_unaware(&self, replica: &ServerName) -> Result<(), JobError> {
        let (losses, name) = (self.losses.clone(), replica.clone());
        if losses.outstanding().iter().all(|loss| loss.unknown_to.contains(&name)) {
            return Ok(());
        }
        let mark = move || losses.mark_unknown_to(&[name], false).map_err(JobError::unavailable);
        crate::errors::blocking_job(mark).await
    }
}

impl crate::keys::Budgets for Context {
    fn charge_for_documents(&self, server: &str, documents: usize) -> Result<(), Duration> {
        let (source, time) = (Source::Fetched(server.into()), DOCUMENT_TIME * documents as u32);
        self.charge_for_reading(&source, time).map_err(|it| it.retry_after().unwrap_or(time))
    }
}

fn client_settings(Settings { federation, .. }: &Settings) -> ClientSettings {
    ClientSettings {
        accept_self_signed: federation.accept_self_signed,
        ca_file: federation.ca_file.clone(),
        allow_private_addresses: federation.allow_private_addresses,
        proxy: federation.proxy.clone(),
        quic: federation.quic,
        carrier: None,
    }
}
