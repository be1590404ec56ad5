//! Matrix's server-server API, so that servers which know nothing of roomstate can take part.
//!
//! This crate stands outside the node. It listens to each room's stream of committed events to
//! learn what to send, and what it receives goes in through the node's one door. [`Matrix`] holds
//! its state, and fills in the traits by which the node asks for a plain join or an invite.

mod answers;
mod assuming;
mod backfill;
mod devices;
mod event_finder;
mod followers;
mod former_followers;
mod gaps;
mod greetings;
mod handshake;
mod hidden_demotions;
mod hierarchy;
mod history;
mod invites;
mod join;
mod knocks;
mod large_states;
mod listing;
mod members;
mod membership;
mod newcomers;
mod outbox;
mod plain_join;
mod refetch;
mod relay;
mod remote_history;
mod remote_state;
mod reply;
mod resident_copies;
mod roster;
mod state;
mod transactions;
mod unknown_join;
mod unreadable_rooms;
mod wire;

use std::ops::Deref;
use std::sync::Arc;

use axum::extract::FromRef;
use axum::middleware::from_fn_with_state;
use axum::routing::{get, post, put};
use axum::{Extension, Json, Router};
use roomstate_event::{RoomId, ServerName, SigningKey};
use roomstate_federation::{BodyLimit, Client, Keyring, MatrixError};
use roomstate_node::directory::Directory;
use roomstate_node::join::Joins;
use roomstate_node::member::Members;
use roomstate_node::rooms::{Rooms, membership_in, membership_of};
use roomstate_node::sync::Syncing;
use roomstate_node::witness::{Convictions, WitnessClient};
use roomstate_node::{Author, Intake, JobError, Replicas, RoomHandle};
use serde_json::{Value, json};

pub use self::assuming::{choose_sources, has_undelivered_setting, stranded_beside};
pub use self::backfill::mend_from_state;
pub use self::followers::{compare_followers, follower_names};
pub use self::gaps::{fetch_missing, fetch_with_ancestors};
pub use self::handshake::declines::{drop_refused_leave, owe_leave, owe_refused_leave};
pub use self::handshake::{change_through, takers_of_leave};
pub use self::invites::sending::may_be_passed_over;
pub use self::invites::standing::{InvitersAhead, has_ended_at, inviters_ahead, is_invite_unfed};
pub use self::members::change_as_member;
pub use self::outbox::queue::{Debt, owed_to_followers, prepare_for_withdrawal, undelivered};
pub use self::outbox::{hurry_confirmations, until_sent};
pub use self::remote_history::RemoteHistory;
pub use self::roster::followers_digest;
pub use roomstate_node::MEMBER;
pub use roomstate_node::invite::{Invite, Stripped};
pub use roomstate_node::join::resident::Change;

const V1: &str = "/_matrix/federation/v1";
const V2: &str = "/_matrix/federation/v2";

/// The parts of the server that the support for Matrix servers works through.
pub struct Parts {
    /// The rooms that the server holds.
    pub rooms: Rooms,
    /// Finds the room that a request names.
    pub directory: Directory,
    /// For requests to other servers.
    pub client: Client,
    /// The way in for the events that Matrix servers send.
    pub intake: Arc<Intake>,
    /// Tells roomstate servers of those events.
    pub sync: Syncing,
    /// Saves copies before a transaction is acknowledged.
    pub replicas: Replicas,
    /// Knows which users are this server's own.
    pub author: Author,
    /// This server's own joins.
    pub joins: Arc<Joins>,
    /// The rooms in which this server takes part without their history.
    pub members: Members,
    /// Asks a newcomer's witnesses, for its join template.
    pub witness_client: WitnessClient,
    /// The servers that are proven to have lied.
    pub convictions: Convictions,
}

/// The support for servers that speak only Matrix. Cheap to clone.
#[derive(Clone)]
pub struct Matrix {
    parts: Arc<Parts>,
    large_replies: reply::LargeReplies,
    outbox: Arc<outbox::Outbox>,
    invites: Arc<invites::Invites>,
    absent_rooms: Arc<unreadable_rooms::AbsentRooms>,
    event_finder: Arc<event_finder::EventFinder>,
}

impl Deref for Matrix {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.parts
    }
}

impl FromRef<Matrix> for Keyring {
    fn from_ref(matrix: &Matrix) -> Self {
        matrix.rooms.context().keys.keyring().clone()
    }
}

impl Matrix {
    /// Reads the open invites from disk. Nothing is sent before [`start`](Self::start).
    pub fn load(parts: Parts) -> Result<Self, MatrixError> {
        Ok(Self {
            large_replies: reply::LargeReplies::default(),
            outbox: Arc::default(),
            invites: Arc::new(invites::Invites::load(parts.rooms.context())?),
            absent_rooms: Arc::default(),
            event_finder: Arc::default(),
            parts: Arc::new(parts),
        })
    }

    /// Begins to listen to every room's committed events, and to send them on.
    pub fn start(&self) {
        let matrix = self.clone();
        self.rooms.for_each_room(move |room| followers::keep_watching(matrix.clone(), room));
        let matrix = self.clone();
        self.rooms
            .for_each_room(move |room| former_followers::keep_recalling(matrix.clone(), room));
        let matrix = self.clone();
        self.rooms.for_each_room(move |room| newcomers::keep_meeting(matrix.clone(), room));
        let matrix = self.clone();
        self.rooms.for_each_room(move |room| assuming::keep_following(matrix.clone(), room));
        let matrix = self.clone();
        self.rooms.for_each_room(move |room| assuming::keep_returning(matrix.clone(), room));
        self.spawn(greetings::start(self.clone(), self.rooms.all()));
        let matrix = self.clone();
        self.rooms.for_each_room(move |room| {
            let matrix = matrix.clone();
            async move {
                let _ = unreadable_rooms::hand_over(&matrix, &room).await;
                refetch::resume(matrix, room).await;
            }
        });
        self.spawn(greetings::resume_and_greet(self.clone()));
        self.spawn(invites::notices::resume(self.clone()));
        self.spawn(invites::watching::keep_watching(self.clone()));
    }

    /// Matrix's federation endpoints.
    pub fn routes<S>(&self) -> Router<S> {
        routes(self).with_state(self.clone())
    }

    /// The open invites of this server's users.
    pub async fn invites(&self) -> Vec<Invite> {
        invites::still_open(self).await
    }

    /// The same by what their senders said last, without asking them now.
    pub async fn invites_as_received(&self) -> Vec<Invite> {
        invites::not_seen_to_end(self).await
    }

    /// Changes whenever an invite has come or gone.
    pub fn watch_invites(&self) -> tokio::sync::watch::Receiver<()> {
        self.invites.1.subscribe()
    }

    /// Takes up an invite, or the end of one, that a replica has handed back.
    pub fn restore_invite(&self, row: &roomstate_node::copied::Row) {
        self.invites.restore(row);
    }

    /// Takes up an owed decline that a replica has handed back.
    pub fn restore_decline(&self, row: &roomstate_node::copied::Row) {
        handshake::declines::restore(self, row);
    }

    /// Takes up a notice of a kick or a ban that a replica has handed back.
    pub fn restore_notice(&self, row: &roomstate_node::copied::Row) {
        invites::notices::restore(self, row);
    }

    /// A room's kicks and bans of which an invited or knocking server has yet to be told.
    pub async fn owed_notices(
        &self,
        room_id: &RoomId,
    ) -> Result<Vec<roomstate_event::EventId>, JobError> {
        invites::notices::owed_in(self, room_id).await
    }

    /// The servers that have invited a user to a room.
    pub fn inviters(&self, room_id: &RoomId, user: &str) -> Vec<ServerName> {
        self.invites.inviters(room_id, user)
    }

    /// The IDs of a user's open invites, to one room or to all.
    pub fn invite_ids(
        &self,
        user: &str,
        room_id: Option<&RoomId>,
    ) -> Vec<roomstate_event::EventId> {
        let invites = match room_id {
            Some(room_id) => self.invites.of(room_id, user),
            None => self.invites.wanted(usize::MAX, |it| it.user_id == user),
        };
        invites.into_iter().map(|it| it.event_id).collect()
    }

    /// Whether one of those may have yet to put its invite into the room, so that its refusal is not final.
    pub fn has_young_invite(&self, room_id: &RoomId, user: &str) -> bool {
        self.invites.of(room_id, user).iter().any(Invite::is_young)
    }

    /// The servers that a user's invites to a room name as its creators.
    pub fn creators_named_in_invites(&self, room_id: &RoomId, user: &str) -> Vec<ServerName> {
        self.invites.creators(room_id, user)
    }

    /// Closes a user's invites to a room, because that user wants none of them.
    pub async fn close_invites(&self, room_id: &RoomId, user: &str) -> Result<(), MatrixError> {
        invites::close_invites(self, room_id, user).await
    }

    /// Forgets the invites to a deleted room, and the notices of their ends.
    pub async fn forget_invites_to(&self, room_id: &RoomId) -> Result<(), MatrixError> {
        invites::forget_room(self, room_id).await
    }

    /// The room that a request names. A member that is fetching the history does not say that it is
    /// unavailable, which would make Synapse leave it alone in all rooms.
    fn room(&self, room_id: &RoomId) -> Result<RoomHandle, JobError> {
        match self.members.taking_part(room_id) {
            Some(_) => Err(JobError::not_found("this server is only a member of that room")),
            None => self.directory.room(room_id),
        }
    }

    fn name(&self) -> &str {
        self.signing_key().server()
    }

    fn signing_key(&self) -> &SigningKey {
        self.client.signing_key()
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.rooms.context().stop.spawn(task);
    }

    /// Forgets a deleted room.
    pub fn forget(&self, room_id: &RoomId) {
        self.outbox.forget(room_id);
    }

    /// Whether a server is in the room, and is taken to speak only Matrix.
    pub fn is_follower(&self, room: &RoomHandle, name: &ServerName) -> bool {
        self.outbox.sends_to(room, name)
    }
}

fn routes(matrix: &Matrix) -> Router<Matrix> {
    // This layer applies only to the routes that are added before it.
    let relay = from_fn_with_state(matrix.clone(), relay::through_members);
    let transaction_size = Extension(BodyLimit(transactions::MAX_BYTES));
    let v1 = Router::new()
        .route("/make_join/{room_id}/{user_id}", get(join::make_join))
        .route("/make_knock/{room_id}/{user_id}", get(membership::make_knock))
        .route("/make_leave/{room_id}/{user_id}", get(membership::make_leave))
        .route("/send_knock/{room_id}/{event_id}", put(membership::send_knock))
        .route_layer(relay.clone())
        .route("/version", get(version))
        .route("/send/{transaction_id}", put(transactions::receive).layer(transaction_size))
        .route("/event/{event_id}", get(history::event))
        .route("/backfill/{room_id}", get(history::backfill))
        .route("/get_missing_events/{room_id}", post(history::missing_events))
        .route("/timestamp_to_event/{room_id}", get(history::timestamp_to_event))
        .route("/hierarchy/{room_id}", get(hierarchy::hierarchy))
        .route("/publicRooms", get(hierarchy::public_rooms).post(hierarchy::public_rooms))
        .route("/user/devices/{user_id}", get(devices::list))
        .route("/user/keys/query", post(devices::query_keys))
        .route("/user/keys/claim", post(devices::claim_keys))
        .route("/event_auth/{room_id}/{event_id}", get(state::event_auth))
        .route("/state_ids/{room_id}", get(state::state_ids))
        .route("/state/{room_id}", get(state::state));
    let v2 = Router::new()
        .route("/send_join/{room_id}/{event_id}", put(join::send_join))
        .route("/send_leave/{room_id}/{event_id}", put(membership::send_leave))
        .route_layer(relay)
        .route("/invite/{room_id}/{event_id}", put(invites::receive));
    let ours = Router::new()
        .route("/_roomstate/v1/rooms/{room_id}/followers", post(followers::swap))
        .route("/_roomstate/v1/rooms/{room_id}/redacted_state", get(state::redacted))
        .route("/_roomstate/v1/rooms/{room_id}/newcomers", post(newcomers::answer))
        .route("/_roomstate/v1/rooms/{room_id}/ended_invites", post(invites::standing::answer));
    ours.nest(V1, v1).nest(V2, v2)
}

async fn version() -> Json<Value> {
    Json(json!({"server": {"name": "roomstate", "version": env!("CARGO_PKG_VERSION")}}))
}
