//! One server: opening its data folder, and wiring its parts together.

mod deleting;

use std::sync::{Arc, OnceLock};

use anyhow::{Context as _, Result};
use axum::extract::FromRef;
use roomstate_client::ClientApi;
use roomstate_event::{Pdu, RoomId, SigningKey};
use roomstate_federation::{Carrier, Client, Keyring, MatrixError};
use roomstate_node::author::{Author, AuthorError, Transaction};
use roomstate_node::directory::Directory;
use roomstate_node::feed::Feeds;
use roomstate_node::intake::Intake;
use roomstate_node::key_exchange::KeyExchange;
use roomstate_node::member::Members;
use roomstate_node::metrics::Metrics;
use roomstate_node::renewal::Renewals;
use roomstate_node::replicas::Replicas;
use roomstate_node::rooms::{Context, Rooms, membership_of};
use roomstate_node::write_batch::WriteBatches;
use roomstate_node::{Condition, Draft, Records, RoomHandle, Settings, Standing, Stop};
use roomstate_node::{errors, join, keys, proving, sync, witness};
use roomstate_store::{Folder, Losses};
use roomstate_users::Users;
use tokio::sync::{Semaphore, SetOnce};

/// How many explanations are worked out at once. Each holds a copy of its conflict, and keeps a
/// core busy.
const MAX_EXPLANATIONS: usize = 2;

/// One server's parts, wired together. Only the local API and the process around it see it.
pub struct Server {
    context: Arc<Context>,
    client: Client,
    pub(crate) proving: proving::Proving,
    /// Backups take turns, since a second one would get a file that was frozen before it was asked
    /// for.
    pub(crate) backups: Arc<Semaphore>,
    pub(crate) explanations: Arc<Semaphore>,
    pub(crate) rooms: Rooms,
    replicas: Replicas,
    author: Author,
    pub(crate) renewals: Renewals,
    intake: Arc<Intake>,
    pub(crate) write_batches: WriteBatches,
    pub(crate) sync: sync::Syncing,
    pub(crate) feeds: Feeds,
    pub(crate) members: Members,
    pub(crate) matrix: roomstate_matrix::Matrix,
    pub(crate) joins: Arc<join::Joins>,
    pub(crate) directory: Directory,
    pub(crate) key_exchange: KeyExchange,
    pub(crate) witness: witness::Witness,
    pub(crate) disputes: witness::Disputes,
    pub(crate) witness_client: witness::WitnessClient,
    /// These two call back into the server, so they are made when it starts.
    pub(crate) users: OnceLock<Users>,
    pub(crate) client_api: OnceLock<ClientApi>,
    pub(crate) listening: SetOnce<()>,
}

/// The state of every router. Handlers take `State<Arc<Server>>` from it.
#[derive(Clone)]
pub struct AppState(pub Arc<Server>);

impl FromRef<AppState> for Arc<Server> {
    fn from_ref(state: &AppState) -> Self {
        state.0.clone()
    }
}

impl FromRef<AppState> for Keyring {
    fn from_ref(state: &AppState) -> Self {
        state.0.keyring().clone()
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
        let (context, client) = Context::open(settings, carrier)
            .with_context(|| format!("cannot use {}", data.display()))?;
        let stop = context.stop.clone();
        Self::wire(context, client).map_err(|error| stop.explain(error))
    }

    fn wire(context: Arc<Context>, client: Client) -> Result<Arc<Self>> {
        let (settings, keyring) = (&context.settings, context.keys.keyring().clone());
        let convictions =
            witness::Convictions::load(context.records.clone(), &settings.witnesses.servers)?;
        let witness = witness::Witness::new(client.signing_key().clone(), convictions.clone());
        let questions = context.metrics.witness_questions.clone();
        let witness_client =
            witness::WitnessClient::new(client.clone(), keyring.clone(), convictions, questions);
        let unfinished = join::unfinished_rooms(&context.records)?;
        let rooms = Rooms::find(context.clone(), |room_id| unfinished.contains(room_id))?;
        let disputes = witness::Disputes::new(client.clone(), rooms.clone(), witness.clone());
        let join_parts = join::Parts {
            client: client.clone(),
            keys: context.keys.clone(),
            witnesses: witness_client.clone(),
            policy: settings.witnesses.policy()?,
            disputes: disputes.clone(),
            history_memory: join::HistoryMemory::new(settings.limits.history_check_mib << 20),
            records: context.records.clone(),
            stop: context.stop.clone(),
        };
        let replicas = Replicas::new(rooms.clone(), client.clone(), keyring.clone());
        let sync = replicas.syncing().clone();
        let inventory = replicas.clone();
        let intake = Intake::open(rooms.clone(), move || inventory.has_room_list())?;
        let proving = proving::Proving::new(rooms.clone(), client.clone(), keyring.clone());
        let feeds = Feeds::new(
            rooms.clone(),
            client.clone(),
            witness.clone(),
            witness_client.clone(),
            replicas.clone(),
            sync.clone(),
            proving.clone(),
        );
        let members = Members::load(
            context.clone(),
            client.clone(),
            witness_client.clone(),
            witness.convictions().clone(),
        )?;
        let directory =
            Directory::new(rooms.clone(), replicas.clone(), members.clone(), intake.clone());
        let residency = join::Residency {
            directory: directory.clone(),
            sync: sync.clone(),
            intake: intake.clone(),
            replicas: replicas.clone(),
        };
        let joins =
            Arc::new(join::Joins::new(join_parts, rooms.clone(), members.clone(), residency));
        let author = Author::new(rooms.clone(), replicas.clone(), client.signing_key().clone());
        let matrix = roomstate_matrix::Matrix::load(roomstate_matrix::Parts {
            rooms: rooms.clone(),
            directory: directory.clone(),
            client: client.clone(),
            intake: intake.clone(),
            sync: sync.clone(),
            replicas: replicas.clone(),
            author: author.clone(),
            joins: joins.clone(),
            members: members.clone(),
            witness_client: witness_client.clone(),
            convictions: witness.convictions().clone(),
        })?;
        let (records, stop) = (context.records.clone(), context.stop.clone());
        Ok(Arc::new(Self {
            renewals: Renewals::new(
                directory.clone(),
                members.clone(),
                author.clone(),
                replicas.clone(),
                joins.clone(),
                records,
                stop,
            ),
            key_exchange: KeyExchange::new(rooms.clone(), directory.clone(), sync.clone()),
            directory,
            write_batches: WriteBatches::new(intake.clone(), replicas.clone()),
            intake,
            proving,
            backups: Arc::new(Semaphore::new(1)),
            explanations: Arc::new(Semaphore::new(MAX_EXPLANATIONS)),
            witness,
            witness_client,
            disputes,
            joins,
            members,
            author,
            replicas,
            client,
            rooms,
            sync,
            feeds,
            matrix,
            users: OnceLock::new(),
            client_api: OnceLock::new(),
            listening: SetOnce::new(),
            context,
        }))
    }

    /// Waits until the server listens, and has taken up what a restart interrupted.
    pub async fn listening(&self) {
        self.listening.wait().await;
    }

    /// Runs a task until it ends or the server stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.stop().spawn(task);
    }

    /// A room, or 404. A server that may be back from a lost disk says 503 instead, and so does one
    /// whose join is about to fetch the room.
    pub fn room(&self, room_id: &RoomId) -> Result<RoomHandle, MatrixError> {
        self.directory.own_room(room_id).map_err(|error| match self.joins.is_fetching(room_id) {
            true => self.joins.still_fetching(room_id).into(),
            false => error.into(),
        })
    }

    /// The join of a room, or 404.
    pub(crate) fn join_of(&self, room_id: &RoomId) -> Result<Arc<join::Join>, MatrixError> {
        Ok(self.joins.get(room_id)?)
    }

    /// Whether a loss may have taken whole rooms. Without replicas nobody can give the list of them
    /// back, so the server is ready all the same.
    pub(crate) fn may_lack_rooms(&self) -> bool {
        self.context.loss_of_rooms().is_some()
    }

    /// Every room, in the order of their IDs.
    pub fn rooms(&self) -> Vec<RoomHandle> {
        self.rooms.all()
    }

    /// Joins a room. Returns once stage 1 has passed or failed; the rest goes on by itself, also
    /// after a restart. The stream gives each new status until the join has gone as far as asked,
    /// and ends once that would outlast another server's disk.
    ///
    /// Asking again for a room gives the join that is there, and takes it further if need be. A
    /// withdrawn join is made anew, and so is an unverified one whose contact is no longer named.
    pub async fn join(
        self: &Arc<Self>,
        room_id: &RoomId,
        request: join::JoinRequest,
    ) -> Result<impl futures::Stream<Item = join::JoinStatus> + use<>, MatrixError> {
        self.sync.share_posted(room_id, &request.via);
        let statuses = self.joins.join(Arc::new(self.matrix.clone()), room_id, request).await?;
        Ok(self.joins.acknowledge(statuses))
    }

    /// Makes and saves an event of one of this server's users, as [`Author::send`] describes.
    pub async fn send(
        &self,
        room: &RoomHandle,
        draft: Draft,
        txn_id: Option<&str>,
    ) -> Result<(Pdu, usize), AuthorError> {
        let save_elsewhere = |event: Pdu| async move {
            // Another server's removal can answer a leave, and that server has it.
            match event.origin() == self.name() {
                true => self.joins.save_as_a_member_would(&event).await,
                false => Ok(()),
            }
        };
        room.wait_briefly_until_serving().await;
        if let Some(txn_id) = txn_id {
            let transaction = Transaction::of_request(room.room_id(), &draft, txn_id)?;
            self.members.require_not_owed(room.room_id(), transaction)?;
        }
        if self.joins.is_pending_for(room.room_id(), &draft.sender).await? {
            return Err(self.joins.still_fetching(room.room_id()).into());
        }
        let asked_ts = roomstate_federation::now_ms();
        let may_be_spared = txn_id.is_none() && draft.condition != Condition::WhileJoined;
        let (event, copies) =
            self.author.send(room, draft, txn_id, &self.matrix, save_elsewhere).await?;
        // An old join answers a request to join only if no removal is on its way here.
        let is_old_join = may_be_spared
            && event.origin_server_ts() < asked_ts
            && membership_of(&event).as_deref() == Some("join");
        if !is_old_join || Box::pin(self.joins.is_confirmed(room, &event, &[])).await? {
            return Ok((event, copies));
        }
        // The others may be gone for good. A new join needs nobody's word, and a transaction makes sure that it is made.
        let content = roomstate_event::json::without_members(
            event.content(),
            &["join_authorised_via_users_server"],
        );
        let join = Draft { content, ..roomstate_matrix::Change::Join.draft(event.sender()) };
        let txn_id = format!("{:x}", rand::random::<u128>());
        Box::pin(self.author.send(room, join, Some(&txn_id), &self.matrix, save_elsewhere)).await
    }

    /// Has other servers fetch our key before this server stops for good, since nobody could check
    /// its join without it.
    pub async fn leave_key_behind(&self, room_id: &RoomId) {
        self.joins.leave_key_behind(room_id).await;
    }

    /// Whether every room is caught up, but for those that are still being joined.
    pub fn is_ready(&self) -> bool {
        let is_ready = |room: &RoomHandle| match room.summary() {
            // It cannot be read, which is a known loss of that room alone.
            _ if room.is_closed() => true,
            summary if summary.standing.is_serving() => summary.loaded || room.has_been_idle(),
            summary => summary.standing == Standing::Joining,
        };
        // The rooms come first, because loading one can bring a loss to light.
        self.rooms.are_all(is_ready)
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

    /// The keys that count in each room.
    pub fn keys(&self) -> &keys::KeyStore {
        &self.context.keys
    }

    /// Other servers' keys, from this server's own sources. They authenticate requests and witnesses.
    pub fn keyring(&self) -> &Keyring {
        self.keys().keyring()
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

    pub(crate) fn users(&self) -> Result<&Users, MatrixError> {
        self.users.get().ok_or_else(|| errors::unavailable("the server is starting"))
    }

    pub(crate) fn folder(&self) -> &Folder {
        &self.context.folder
    }

    pub(crate) fn metrics(&self) -> &Metrics {
        &self.context.metrics
    }
}
