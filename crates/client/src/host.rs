//! What this crate needs from the server around it.

use futures::future::BoxFuture;
use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_federation::MatrixError;
use roomstate_node::{Draft, NewRoom};
use roomstate_protocol::lost_names::{Account, NamesPast};
use roomstate_users::JoinBasis;

type Outcome<T> = BoxFuture<'static, Result<T, MatrixError>>;

/// The server fills this in, with the paths that its local API takes.
pub trait Host: Send + Sync + 'static {
    /// Refuses while the server may have lost accounts or aliases, or may have old copies of them.
    fn require_records(&self) -> Result<(), MatrixError>;

    /// Creates a room, with these events after its create event. Its `fingerprint` tells the retry of a refused request.
    fn create_room(&self, new: NewRoom, drafts: Vec<Draft>, fingerprint: String)
    -> Outcome<RoomId>;

    /// Whether a room is held, and has only so many events after its create event.
    fn has_only(&self, room_id: &RoomId, events: usize) -> bool;

    /// Sends an event, and returns once it is acknowledged.
    fn send(&self, room_id: RoomId, draft: Draft, txn_id: Option<String>) -> Outcome<EventId>;

    /// Forgets the event that failed requests to [`send`](Self::send) have signed, since none will follow.
    fn give_up_sending(&self, room_id: RoomId, draft: Draft, txn_id: String) -> Outcome<()>;

    /// Joins a room, through one of `via` unless this server is in it. It returns once the user
    /// can talk, or the server has been on its way to that for some time.
    fn join(&self, room_id: RoomId, draft: Draft, via: Vec<ServerName>) -> Outcome<JoinBasis>;

    /// Leaves a room, or declines an invite.
    fn leave(&self, room_id: RoomId, draft: Draft, is_decline: bool) -> Outcome<()>;

    /// Whether another server has taken a user's join, and the room's history has yet to verify it.
    fn awaits_history(&self, room_id: RoomId, user: String) -> Outcome<bool>;

    /// What a room has of an account's name that is not the account's own, if it can tell.
    fn past_of(&self, room_id: RoomId, account: Account) -> Outcome<Option<NamesPast>>;

    /// A user's open invites from other servers, to one room or to all.
    fn open_invites(&self, user: &str, room_id: Option<&RoomId>) -> Vec<EventId>;

    /// Some of a room's other servers, as far as this one knows them.
    fn other_servers(&self, room_id: RoomId) -> Outcome<Vec<ServerName>>;

    /// The rooms that are being joined and have yet to take their place here, each with its user.
    fn unplaced_joins(&self) -> Vec<(RoomId, String)>;

    /// Whether a user has had a membership of its own in a room whose history this server lacks.
    fn has_user_without_history(&self, user: String) -> Outcome<bool>;
}
