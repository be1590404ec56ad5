//! What this crate needs from the server around it.

use futures::future::BoxFuture;
use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_node::invite::Invite;
use roomstate_node::member::Member;
use roomstate_node::{JobError, RoomHandle};
use roomstate_protocol::join::ChosenBy;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use utoipa::ToSchema;

/// The server fills this in, so that users get the answers that the operator gets.
pub trait Host: Send + Sync + 'static {
    /// A room, or why it cannot be asked.
    fn room(&self, room_id: &RoomId) -> Result<RoomHandle, JobError>;

    /// This server's membership of a room, also one that has ended.
    fn member(&self, room_id: &RoomId) -> Option<Member>;

    /// The rooms for which a membership answers, or would if it were not suspended.
    fn member_rooms(&self) -> Vec<RoomId>;

    /// Whether a membership of the room waits for the settings to name witnesses.
    fn is_suspended(&self, room_id: &RoomId) -> bool;

    /// The rooms whose join a user has begun, and that may still be on their way.
    fn unfinished_joins(&self, user: &str) -> Vec<RoomId>;

    /// Whether another server has taken the join by which a user brings a room here, and that room lacks it.
    fn awaits_join(
        &self,
        room_id: RoomId,
        user: String,
    ) -> BoxFuture<'static, Result<bool, JobError>>;

    /// How this server has verified its join of a room.
    fn basis_of(&self, room_id: &RoomId) -> JoinBasis;

    /// Refuses while the server may lack whole rooms.
    fn require_room_list(&self) -> Result<(), JobError>;

    /// Whether a loss that is not accepted yet may have taken rooms which no replica has ever known.
    fn may_have_had_other_rooms(&self) -> bool;

    /// A held room's current state.
    fn present(&self, room_id: RoomId) -> BoxFuture<'static, Result<Present, JobError>>;

    /// Briefly asks other residents for the content that a room lacks, unless a reader has had that done.
    fn fetch_lacking_content(&self, room: RoomHandle) -> BoxFuture<'static, ()>;

    /// The open invites from other servers.
    fn invites(&self) -> BoxFuture<'static, Vec<Invite>>;

    /// Changes whenever an invite from another server has come or gone.
    fn watch_invites(&self) -> watch::Receiver<()>;

    /// The refusal of a request that needs a room which a join is fetching.
    fn still_fetching(&self, room_id: &RoomId) -> JobError;

    /// Whether a join of the room has begun, and this server is not its resident yet.
    fn is_joining(&self, room_id: &RoomId) -> bool;
}

/// A room's current state.
pub struct Present {
    /// The room.
    pub room: RoomHandle,
    /// The state is the resolution of the states after these events.
    pub heads: Vec<EventId>,
    /// How far it can be relied on.
    pub status: Status,
}

/// How far what a user sees of a room can be relied on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = RoomStatus)]
#[serde(default)]
pub struct Status {
    /// False if the room may have gone on without this server. Recent messages and bans may be missing.
    pub caught_up: bool,
    /// How many events cannot be shown yet, for want of an ancestor or a key.
    pub waiting: usize,
    /// Whether the room rests on somebody's word across a gap in its history.
    pub assumed: bool,
    /// Why the room cannot be read at present, if it cannot.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unavailable: Option<String>,
    /// How this server checked the state at its join.
    pub join: JoinBasis,
}

/// The words of an error, without its status.
pub(crate) fn reason_of(error: JobError) -> String {
    roomstate_federation::MatrixError::from(error).message
}

/// How the state at a join was verified.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct JoinBasis {
    /// "witnesses", "history" or "recomputed", or "none" while it is unverified.
    pub basis: String,
    /// What that basis assumes.
    pub assumes: String,
    /// The witnesses that vouched.
    #[schema(value_type = Vec<String>)]
    pub witnesses: Vec<ServerName>,
    /// Who has chosen them: "operator", or "room" if they are the room's notaries.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub chosen_by: Option<ChosenBy>,
}
