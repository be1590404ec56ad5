//! What a resident does for members: it feeds them, proves what they ask for, and takes their
//! events. `docs/protocol/members.md` has the whole picture, and `member` is the other side.

mod descent;
mod differences;
mod events;
mod feeding;
mod judgements;
mod leading;
mod listing;
mod marked;
mod marks;
mod policy;
mod questions;
mod quiet;
mod records;
mod redactions;
mod requests;
mod rounds;
mod shown;
mod subscribing;
mod turns;
mod updates;

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::FromRef;
use axum::routing::post;
use axum::{Extension, Router};
use parking_lot::Mutex;
use roomstate_event::{RoomId, ServerName};
use roomstate_federation::{Client, Keyring};
use roomstate_protocol::Time;
use tokio::sync::mpsc;

pub use self::rounds::RoundsStatus;
use crate::join::resident::MatrixRelay;
use crate::proving::Proving;
use crate::recent_failures::RecentFailures;
use crate::replicas::Replicas;
use crate::rooms::Rooms;
use crate::sync::Syncing;
use crate::witness::{Witness, WitnessClient};
use crate::{JobError, RoomHandle};

/// How many other residents a member is referred to.
const REFERRALS: usize = 8;

/// The feeds of all rooms. Clones share everything.
#[derive(Clone)]
pub struct Feeds {
    rooms: Rooms,
    client: Client,
    witness: Witness,
    witnesses: WitnessClient,
    replicas: Replicas,
    syncs: Syncing,
    proving: Proving,
    /// The way to the task of each room that has an open feed.
    feeders: Arc<Mutex<HashMap<RoomId, feeding::Handle>>>,
    /// The way to the task of each room whose lead has a follower.
    leads: Arc<Mutex<HashMap<RoomId, mpsc::UnboundedSender<leading::Follower>>>>,
    trees: Arc<rounds::Trees>,
    pages: Arc<marked::Pages>,
    /// By witness, until when members have paid for the connection to it.
    paid_connections: Arc<Mutex<HashMap<ServerName, Time>>>,
    failed_witnesses: Arc<RecentFailures>,
    /// The witnesses that have lately been asked for their time.
    read_clocks: Arc<RecentFailures>,
    quiet_lists: Arc<quiet::Lists>,
}

impl Feeds {
    /// A room's feed starts when its first member asks for it.
    pub fn new(
        rooms: Rooms,
        client: Client,
        witness: Witness,
        witnesses: WitnessClient,
        replicas: Replicas,
        syncs: Syncing,
        proving: Proving,
    ) -> Self {
        let (paid_connections, failed_witnesses, quiet_lists) = Default::default();
        let (feeders, leads, trees, pages, read_clocks) = Default::default();
        Self {
            feeders,
            leads,
            trees,
            pages,
            read_clocks,
            rooms,
            client,
            witness,
            witnesses,
            replicas,
            syncs,
            proving,
            paid_connections,
            failed_witnesses,
            quiet_lists,
        }
    }

    /// The endpoints that members use. Their events go on to Matrix servers through `relay`.
    pub fn routes<S>(&self, relay: Arc<dyn MatrixRelay>) -> Router<S> {
        Router::new()
            .route("/_roomstate/v1/quiet_rooms", post(quiet::serve))
            .route("/_roomstate/v1/rooms/{room_id}/updates", post(subscribing::updates))
            .route("/_roomstate/v1/rooms/{room_id}/rounds", post(rounds::rounds))
            .route("/_roomstate/v1/rooms/{room_id}/marked", post(marked::marked))
            .route("/_roomstate/v1/rooms/{room_id}/chunks", post(requests::chunks))
            .route("/_roomstate/v1/rooms/{room_id}/banned", post(requests::banned))
            .route("/_roomstate/v1/rooms/{room_id}/changes", post(requests::changes))
            .route("/_roomstate/v1/rooms/{room_id}/history", post(requests::history))
            .route("/_roomstate/v1/rooms/{room_id}/marks", post(marks::marks))
            .route("/_roomstate/v1/rooms/{room_id}/events", post(events::events))
            .route("/_roomstate/v1/rooms/{room_id}/records", post(records::records))
            .route("/_roomstate/v1/rooms/{room_id}/redaction", post(redactions::redaction))
            .route("/_roomstate/v1/rooms/{room_id}/redacted", post(redactions::redacted))
            .route("/_roomstate/v1/rooms/{room_id}/joined", post(requests::joined))
            .route("/_roomstate/v1/rooms/{room_id}/joined_user", post(policy::joined_user))
            .route("/_roomstate/v1/rooms/{room_id}/unapproved", post(policy::unapproved))
            .route("/_roomstate/v1/rooms/{room_id}/sent", post(requests::sent))
            .route("/_roomstate/v1/rooms/{room_id}/place", post(requests::place))
            .route(
                "/_roomstate/v1/rooms/{room_id}/deliver",
                post(requests::deliver).layer(Extension(relay)),
            )
            .with_state(self.clone())
    }

    fn room(&self, room_id: &RoomId) -> Result<RoomHandle, JobError> {
        self.rooms
            .get(room_id)
            .ok_or_else(|| JobError::not_found("this server is no resident there"))
    }

    fn referrals(&self, room: &RoomHandle) -> Vec<ServerName> {
        self.syncs.room(room).residents(REFERRALS).into_iter().collect()
    }
}

impl FromRef<Feeds> for Keyring {
    fn from_ref(feeds: &Feeds) -> Self {
        feeds.rooms.context().keys.keyring().clone()
    }
}
