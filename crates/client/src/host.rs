//! What this crate needs from the server around it.

use futures::future::BoxFuture;
use roomstate_event::{EventId, Pdu, RoomId, ServerName, json};
use roomstate_federation::MatrixError;
use roomstate_node::restricted::rooms_allowed_by;
use roomstate_node::rooms::membership_of;
use roomstate_node::{Draft, NewRoom};
use roomstate_users::JoinBasis;

type Outcome<T> = BoxFuture<'static, Result<T, MatrixError>>;

/// What a room has of a user from before some time.
#[derive(Default)]
pub struct NamesPast {
    /// The user has sent a membership then.
    pub has_acted: bool,
    /// Its entry is an invite from then.
    pub is_invited: bool,
    /// What has let it in for its latest stay, if it has had one.
    pub admission: Option<Admission>,
    /// It has a power that it was given then, and has had ever since.
    pub has_power: bool,
}

/// What has let a user into a room.
pub enum Admission {
    /// An invite from before that time.
    OlderInvite,
    /// Its membership of one of these rooms, which may be of any age.
    Restricted(Vec<RoomId>),
    /// Anything else.
    Other,
}

impl NamesPast {
    /// From a user's entry and those that it replaces, newest first, and the room's present join rules.
    pub fn of(user: &str, line: &[Pdu], join_rules: Option<&Pdu>, before_ts: i64) -> Self {
        let is = |event: &Pdu, membership| membership_of(event).as_deref() == Some(membership);
        let is_older_invite = |it: &Pdu| is(it, "invite") && it.origin_server_ts() < before_ts;
        let stay = &line[line.iter().take_while(|it| !is(it, "join")).count()..];
        let (joins, earlier) = stay.split_at(stay.iter().take_while(|it| is(it, "join")).count());
        let admission = |join: &Pdu| match earlier.first() {
            Some(invite) if is_older_invite(invite) => Admission::OlderInvite,
            _ if json::get(join.content(), "join_authorised_via_users_server").is_some() => {
                Admission::Restricted(join_rules.and_then(rooms_allowed_by).unwrap_or_default())
            }
            _ => Admission::Other,
        };
        Self {
            has_acted: line
                .iter()
                .any(|it| it.sender() == user && it.origin_server_ts() < before_ts),
            is_invited: line.first().is_some_and(is_older_invite),
            admission: joins.last().map(admission),
            has_power: false,
        }
    }
}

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

    /// What a room has of a user from before some time, if it can tell.
    fn past_of(&self, room_id: RoomId, user: String, ts: i64) -> Outcome<Option<NamesPast>>;

    /// Some of a room's other servers, as far as this one knows them.
    fn other_servers(&self, room_id: RoomId) -> Outcome<Vec<ServerName>>;

    /// The rooms that are being joined and have yet to take their place here, each with its user.
    fn unplaced_joins(&self) -> Vec<(RoomId, String)>;

    /// Whether a user has had a membership of its own in a room whose history this server lacks.
    fn has_user_without_history(&self, user: String) -> Outcome<bool>;
}
