//! One server: what its parts share, and how it starts and stops.

use std::sync::Arc;

use anyhow::{Context as _, Result};
use axum::Router;
use axum::extract::FromRef;
use roomstate_event::{Pdu, SigningKey};
use roomstate_federation::{
    Carrier, Client, ClientSettings, Identity, Keyring, Listener, MatrixError, Proxies,
};
use roomstate_protocol::Timers;
use roomstate_protocol::budget::Budget;
use roomstate_store::{Folder, Losses, Store};
use tokio::sync::{Semaphore, SetOnce};

use crate::api::write_batch::WriteBatches;
use crate::author::Author;
use crate::feed::Feeds;
use crate::intake::Intake;
use crate::member::Members;
use crate::metrics::Metrics;
use crate::replicas::Replicas;
use crate::rooms::{Allowance, Context, Rooms};
use crate::sync_host::SyncHost;
use crate::{Priority, Records, RoomHandle, Settings, Standing, Stop};
use crate::{api, errors, http, identity, join, keys, matrix, proving, sync, witness};

/// A running server. Every task and handler shares it.
pub struct Server {
    context: Arc<Context>,
    client: Client,
    keyring: Keyring,
    pub(crate) proving: proving::Proving,
    /// One at a time: a second would get a frozen file from before it was asked for.
    pub(crate) backups: Arc<Semaphore>,
    pub(crate) explanations: Arc<Semaphore>,
    pub(crate) rooms: Rooms,
    replicas: Replicas,
    author: Author,
    intake: Arc<Intake>,
    pub(crate) write_batches: WriteBatches,
    pub(crate) sync: sync::Syncing,
    feeds: Feeds,
    pub(crate) members: Members,
    pub(crate) matrix: matrix::Matrix,
    pub(crate) joins: join::Joins,
    pub(crate) witnessing: witness::Witness,
    pub(crate) disputes: witness::Disputes,
    pub(crate) witness_client: witness::WitnessClient,
    listening: SetOnce<()>,
}

/// The state of every router. Handlers take `State<Arc<Server>>` from it.
#[derive(Clone)]
pub struct AppState(pub Arc<Server>);

/// What answers requests.
#[derive(Clone)]
pub struct Routers {
    /// For other servers.
    pub federation: Router,
    /// The local API.
    pub local: Router,
}

impl FromRef<AppState> for Arc<Server> {
    fn from_ref(state: &AppState) -> Self {
        state.0.clone()
    }
}

impl FromRef<AppState> for Losses {
    fn from_ref(state: &AppState) -> Self {
        state.0.losses().clone()
    }
}

impl FromRef<AppState> for Keyring {
    fn from_ref(state: &AppState) -> Self {
        state.0.keyring.clone()
    }
}

impl Server {
    /// Opens the data folder, and makes whatever is missing from it. It needs a Tokio runtime.
    pub fn open(settings: Settings) -> Result<Arc<Self>> {
        Self::open_on(settings, None)
    }

    /// Like [`open`](Self::open), but a `carrier` takes the place of connections to other servers.
    pub fn open_on(settings: Settings, carrier: Option<Carrier>) -> Result<Arc<Self>> {
        settings.check()?;
        let data = settings.data.clone();
        let (context, client) = open_context(settings, carrier)
            .with_context(|| format!("cannot use {}", data.display()))?;
        let (settings, keyring) = (&context.settings, context.keys.keyring().clone());
        let convictions =
            witness::Convictions::load(context.records.clone(), &settings.witnesses.servers)?;
        let witnessing = witness::Witness::new(client.signing_key().clone(), convictions.clone());
        let witness_client =
            witness::WitnessClient::new(client.clone(), keyring.clone(), convictions);
        let unfinished = join::unfinished_rooms(&context.records)?;
        let rooms = Rooms::find(context.clone(), |room_id| unfinished.contains(room_id))?;
        let disputes = witness::Disputes::new(client.clone(), rooms.clone(), witnessing.clone());
        let join_parts = join::Parts {
            client: client.clone(),
            keys: context.keys.clone(),
            witnesses: witness_client.clone(),
            policy: settings.witnesses.policy()?,
            disputes: disputes.clone(),
            records: context.records.clone(),
            stop: context.stop.clone(),
        };
        let replicas = Replicas::new(rooms.clone(), client.clone(), keyring.clone());
        let sync = replicas.syncing().clone();
        let inventory = replicas.clone();
        let intake = Intake::open(rooms.clone(), move || inventory.has_room_list())?;
        let feeds = Feeds::new(
            rooms.clone(),
            client.clone(),
            witness_client.clone(),
            replicas.clone(),
            sync.clone(),
        );
        let members = Members::load(
            context.clone(),
            client.clone(),
            witness_client.clone(),
            witnessing.convictions().clone(),
        )?;
        Ok(Arc::new(Self {
            write_batches: WriteBatches::new(intake.clone(), replicas.clone()),
            intake,
            proving: proving::Proving::new(rooms.clone(), client.clone(), keyring.clone()),
            backups: Arc::new(Semaphore::new(1)),
            explanations: Arc::new(Semaphore::new(api::explain::MAX_AT_ONCE)),
            witnessing,
            witness_client,
            disputes,
            joins: join::Joins::new(join_parts, rooms.clone(), members.clone()),
            members,
            keyring,
            author: Author::new(rooms.clone(), replicas.clone(), client.signing_key().clone()),
            replicas,
            client,
            rooms,
            sync,
            feeds,
            matrix: matrix::Matrix::load(&context.records)?,
            listening: SetOnce::new(),
            context,
        }))
    }

    /// The routes that other servers reach, over TLS.
    pub fn federation_routes(&self) -> Router<AppState> {
        self.keyring
            .routes()
            .merge(crate::key_exchange::routes())
            .merge(self.replicas.routes())
            .merge(self.proving.routes())
            .merge(self.feeds.routes())
            .merge(matrix::routes())
            .merge(self.sync.routes())
            .merge(witness::routes())
            .merge(self.disputes.routes())
            .merge(join::resident::routes())
            .layer(axum::middleware::from_fn_with_state(
                self.rooms.clone(),
                crate::key_exchange::prepare_for_join,
            ))
    }

    /// Serves until [`stop`](Self::stop) is requested, with `federation` as the routes for other
    /// servers. `listening` is called once both addresses are bound. An error means a failed disk.
    pub async fn serve(
        self: &Arc<Self>,
        federation: Router<AppState>,
        listening: impl FnOnce(),
    ) -> Result<()> {
        let settings = self.settings();
        let bind = |address, tls, proxies| {
            let limits = roomstate_federation::Limits {
                connections: settings.limits.connections,
                connections_per_address: settings.limits.connections_per_address,
                requests_per_address: settings.limits.requests_per_address,
                proxies,
                ..Default::default()
            };
            Listener::bind(address, tls, limits)
                .with_context(|| format!("cannot listen on {address}"))
        };
        let proxies = Proxies::parse(&settings.limits.proxies)?;
        let mut outside = bind(settings.listen, Some(tls_identity(settings)?), proxies)?;
        if settings.federation.quic
            && let Err(error) = outside.add_quic()
        {
            tracing::warn!(%error, "cannot listen for QUIC; joins will come over TCP");
        }
        let local = bind(settings.api_listen, None, Proxies::everybody())?;
        let (listen, api_listen) = (outside.local_addr()?, local.local_addr()?);
        tracing::info!(name = settings.name, %listen, %api_listen, "listening");
        listening();

        let routers = self.start(federation)?;
        tokio::join!(
            outside.serve(routers.federation, self.stop().requested()),
            local.serve(routers.local, self.stop().requested()),
        );
        self.records().flush().await;
        match self.stop().failure() {
            Some(failure) => return Err(failure.clone().into()),
            None => tracing::info!("stopped"),
        }
        Ok(())
    }

    /// Sets the server to work without any socket. [`serve`](Self::serve) does this by itself.
    pub fn start(self: &Arc<Self>, federation: Router<AppState>) -> Result<Routers> {
        self.members.start();
        self.joins.resume(self)?;
        self.start_tasks();
        let _ = self.listening.set(());
        Ok(Routers {
            federation: http::finish(federation, self),
            local: http::finish(api::routes(self), self),
        })
    }

    /// Waits until the server listens, and has taken up what a restart interrupted.
    pub async fn listening(&self) {
        self.listening.wait().await;
    }

    fn start_tasks(self: &Arc<Self>) {
        let server = self.clone();
        self.spawn(async move {
            // Any job loads a room. Few at a time, so that a thousand rooms are not a thousand threads.
            let loads = futures::stream::iter(server.rooms());
            futures::StreamExt::for_each_concurrent(loads, 4, |room| async move {
                let _ = room.run_admitted(Priority::Bulk, 1, |_| Ok(())).await;
            })
            .await;
        });
        self.spawn(self.intake.clone().keep_releasing());
        let server = self.clone();
        self.spawn(async move { server.intake().parked.keep_seeking_keys().await });
        self.spawn(self.keys().clone().run());
        let keys = self.keys().clone();
        self.rooms
            .for_each_room(move |room| crate::key_exchange::complete_documents(keys.clone(), room));
        let server = self.clone();
        let is_convicted = move |name: &str| server.witnessing.convictions().names(name);
        self.spawn(crate::intake::keep_evicting(self.rooms.clone(), is_convicted));
        self.rooms.for_each_room(crate::rooms::keep_resuming);
        self.sync.start(SyncHost(Arc::downgrade(self)));
        self.replicas.start(SyncHost(Arc::downgrade(self)));
        matrix::start(self);
        let records = self.records().clone();
        self.rooms.for_each_room(move |room| crate::rooms::keep_scrubbing(room, records.clone()));
    }

    /// Runs a task until it ends or the server stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.stop().spawn(task);
    }

    /// A room, or 404. A server that may be back from a lost disk says 503 instead.
    pub fn room(&self, room_id: &str) -> Result<RoomHandle, MatrixError> {
        self.rooms.get(room_id).ok_or_else(|| match self.replicas().has_room_list() {
            _ if self.context.room_files.is_deleted(room_id) => {
                MatrixError::not_found("this server's operator has deleted that room")
            }
            _ if self.members.get(room_id).is_some() => MatrixError::not_found(
                "this server is a member of that room, and only a resident can do that",
            ),
            true => MatrixError::not_found("this server does not hold that room"),
            false => errors::unavailable("this server is catching up with its replicas"),
        })
    }

    /// Every room, in the order of their IDs.
    pub fn rooms(&self) -> Vec<RoomHandle> {
        self.rooms.all()
    }

    /// Starts to hold the room of a create event whose signature the caller has checked. If a room
    /// with that ID is held already it stays as it is, and must have the same create event.
    pub async fn hold_room(
        self: &Arc<Self>,
        create: Pdu,
        standing: Standing,
    ) -> Result<RoomHandle, MatrixError> {
        let (server, id) = (self.clone(), create.id());
        let room = errors::blocking(move || Ok(server.rooms.add(create, standing)?)).await?;
        if room.create().id() != id {
            return Err(MatrixError::forbidden("the room held here has another create event"));
        }
        self.intake().parked.bell.notify_one();
        room.run_admitted(Priority::Live, 1, |_| Ok(())).await?;
        Ok(room)
    }

    /// Joins a room. Returns once stage 1 has passed or failed; the rest goes on by itself, also
    /// after a restart. The stream gives each new status until the join has gone as far as asked.
    ///
    /// Asking again for a room gives the join that is there, and takes it further if need be. A
    /// withdrawn join is made anew, and so is an unverified one whose contact is no longer named.
    pub async fn join(
        self: &Arc<Self>,
        room_id: &str,
        request: join::JoinRequest,
    ) -> Result<impl futures::Stream<Item = join::JoinStatus> + use<>, MatrixError> {
        Ok(self.joins.join(self, room_id, request).await?)
    }

    /// For a server that is about to leave for good. Nobody can check its join without its key.
    pub async fn leave_key_behind(&self, room_id: &str) {
        self.joins.leave_key_behind(room_id).await;
    }

    /// Whether every room is loaded and caught up, but for those that are still being joined.
    pub fn is_ready(&self) -> bool {
        let is_ready = |room: &RoomHandle| match room.summary() {
            summary if summary.standing.is_serving() => summary.loaded,
            summary => summary.standing == Standing::Joining,
        };
        // The rooms come first, because loading one can bring a loss to light.
        self.rooms().iter().all(is_ready)
            && self.replicas.has_room_list()
            && self.losses().outstanding().is_empty()
            && !self.stop().is_requested()
    }

    /// The server's name.
    pub fn name(&self) -> &str {
        &self.settings().name
    }

    /// The way in for events.
    pub fn intake(&self) -> &Arc<Intake> {
        &self.intake
    }

    /// The settings.
    pub fn settings(&self) -> &Settings {
        &self.context.settings
    }

    /// The server's own key.
    pub fn signing_key(&self) -> &SigningKey {
        self.client.signing_key()
    }

    /// A copy of the keys from this server's own sources, for work that takes long.
    pub fn keys_snapshot(&self) -> Arc<roomstate_event::Keys> {
        self.keys().snapshot()
    }

    /// The keys that count in each room.
    pub fn keys(&self) -> &keys::KeyStore {
        &self.context.keys
    }

    /// Other servers' keys, from this server's own sources. They authenticate requests and witnesses.
    pub fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    /// For requests to other servers.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// The servers that hold this one's copies.
    pub fn replicas(&self) -> &Replicas {
        &self.replicas
    }

    /// The exchange of events with other roomstate servers.
    pub fn sync(&self) -> &sync::Syncing {
        &self.sync
    }

    /// Durable tables that belong to no one room.
    pub fn records(&self) -> &Records {
        &self.context.records
    }

    /// To stop the server, or to wait for that.
    pub fn stop(&self) -> &Stop {
        &self.context.stop
    }

    /// Makes the events of this server's users.
    pub fn author(&self) -> &Author {
        &self.author
    }

    /// What the data folder is known to have lost.
    pub fn losses(&self) -> &Losses {
        &self.context.losses
    }

    pub(crate) fn folder(&self) -> &Folder {
        &self.context.folder
    }

    pub(crate) fn metrics(&self) -> &Metrics {
        &self.context.metrics
    }
}

fn open_context(settings: Settings, carrier: Option<Carrier>) -> Result<(Arc<Context>, Client)> {
    let (metrics, stop) = (Metrics::new(), Stop::default());
    let stopper = stop.clone();
    let on_failure = move |error: &_| stopper.fail(format!("server.db: {error}"));
    let Store { folder, records, losses, room_files } =
        Store::open(&settings.data, Some(&settings.name), on_failure)?;
    let records = Records(records);
    let allowance = Allowance::new(&settings.limits);
    let key_file = settings.signing_key.clone().unwrap_or_else(|| folder.signing_key());
    let key = identity::open_server_key(&settings.name, &key_file, &folder, &records, &losses)?;
    let client = Client::new(key, &ClientSettings { carrier, ..client_settings(&settings) })?;
    let keys = keys::KeyStore::open(&settings, &folder, &records, client.clone(), &key_file)?;
    let context = Context {
        budget: Budget::new(settings.limits.sender_rates(), &Timers::DEFAULT).into(),
        gaps: Box::new(crate::assumed::AssumedGaps),
        settings,
        folder,
        records,
        losses,
        room_files,
        keys,
        allowance,
        metrics,
        stop,
    };
    Ok((Arc::new(context), client))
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

fn tls_identity(settings: &Settings) -> Result<Identity> {
    Ok(match (&settings.federation.tls_certificate, &settings.federation.tls_key) {
        (Some(chain), Some(key)) => Identity::from_pem_files(chain, key)?,
        _ => Identity::self_signed(&settings.name)?,
    })
}
