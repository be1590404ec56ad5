//! All that an operator wants to know of a server, at a glance.

use roomstate_event::{EventId, RoomId, RoomVersion, ServerName};
use roomstate_federation::KeyName;
use roomstate_node::Standing;
use roomstate_node::join::JoinStatus;
use roomstate_store::{Cause, Loss};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use roomstate_node::feed::RoundsStatus;
pub use roomstate_node::intake::ParkedOverview;
pub use roomstate_node::member::MemberStatus;
pub use roomstate_node::rooms::{Heard, StateReset, UndoneEntry};

/// What a server knows of itself. No other server is asked.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// Its server name.
    #[schema(value_type = String)]
    pub name: ServerName,
    /// Its version of roomstate.
    pub version: String,
    /// The version of its rules. Seals of different versions cannot be compared.
    pub rule_set: u8,
    /// The key that it signs with.
    pub key_id: String,
    /// Whether every room is loaded and caught up.
    pub ready: bool,
    /// What its disk is known to have lost, until the operator accepts it.
    #[serde(default)]
    pub losses: Vec<KnownLoss>,
    /// If its disk has lost events: the replicas that it has yet to hear from.
    #[schema(value_type = Vec<String>)]
    pub awaited_peers: Vec<ServerName>,
    /// The silent replica that the others have taken out. A restart does not wait for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub out_of_sync: Option<ServerName>,
    /// Up to 100 rooms that only their known residents can bring back after a loss, each with those
    /// that have yet to hand over. If none is left, or one is gone for good, accept the loss.
    #[serde(default)]
    #[schema(value_type = std::collections::BTreeMap<String, Vec<String>>)]
    pub awaited_residents: std::collections::BTreeMap<RoomId, Vec<ServerName>>,
    /// Up to 100 rooms: first those that are behind or have waiting events, then the largest.
    pub rooms: Vec<RoomOverview>,
    /// How many rooms are left out.
    pub more_rooms: usize,
    /// Up to 100 rooms in which it takes part as a member, the stale ones first.
    #[serde(default)]
    pub memberships: Vec<MembershipOverview>,
    /// The events that cannot enter a room yet, by room.
    pub parked: Vec<ParkedOverview>,
    /// The servers that it catches up with and leaves copies on.
    pub peers: Vec<ReplicaOverview>,
    /// Its joins, the unfinished ones first.
    pub joins: Vec<JoinOverview>,
    /// The entries of `auto_join` that it is still trying to join, each with its last error.
    #[serde(default)]
    pub failed_auto_joins: std::collections::BTreeMap<String, String>,
    /// The servers that are proven to have lied, the latest first.
    pub fraud: Vec<Convicted>,
}

/// Something that the data folder has lost, or may have.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KnownLoss {
    /// The room whose file it concerns. Null if anything on the server may be affected.
    #[schema(value_type = Option<String>)]
    pub room_id: Option<RoomId>,
    /// `damaged`, `commits_missing`, `old_disk`, `restored` or `signing_key`.
    #[schema(value_type = String)]
    pub cause: Cause,
    /// What was found, as a sentence.
    pub detail: String,
    /// When it was found, in milliseconds since 1970.
    pub noticed_ms: u64,
    /// Whether the server has since caught up with the servers that may hold what was lost.
    pub recovered: bool,
}

impl From<Loss> for KnownLoss {
    fn from(Loss { room_id, cause, detail, noticed_ms, recovered, .. }: Loss) -> Self {
        Self { room_id, cause, detail, noticed_ms, recovered }
    }
}

/// One room.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RoomOverview {
    /// Its ID.
    #[schema(value_type = String)]
    pub room_id: RoomId,
    /// Its version.
    #[schema(value_type = String)]
    pub room_version: RoomVersion,
    /// Whether it serves, or what it waits for first.
    pub standing: Standing,
    /// Whether an answer about its present would say `caught_up`.
    pub caught_up: bool,
    /// The servers that have said, when last asked, that this one is not in the room.
    #[schema(value_type = Vec<String>)]
    pub refused_by: Vec<ServerName>,
    /// Events that have a state.
    pub resolved: usize,
    /// Events that wait for ancestors.
    pub waiting: usize,
    /// Its part in the rounds that feed members. Null if it has none.
    #[serde(default)]
    pub rounds: Option<RoundsStatus>,
    /// Null if the room is loading, or busy for more than three seconds.
    pub detail: Option<RoomDetail>,
}

/// What only the room itself can tell. Each list has at most 20 IDs.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RoomDetail {
    /// Its name, or else its canonical alias. Whoever has the power chooses those freely.
    #[serde(default)]
    pub name: Option<String>,
    /// The servers that have shown that they had nothing which this one lacks, and when.
    #[serde(default)]
    pub heard: Vec<Heard>,
    /// Whether the operator, or a server that the operator chose, has built on events that cannot be
    /// taken. Meanwhile this server signs no fresh time, and offers no joins and no feed.
    #[serde(default)]
    pub stuck: bool,
    /// Some of the Matrix servers that have yet to show events which they were sent.
    #[serde(default)]
    pub undelivered: Vec<Undelivered>,
    /// How many heads it has.
    pub head_count: usize,
    /// Its heads.
    #[schema(value_type = Vec<String>)]
    pub heads: Vec<EventId>,
    /// Ancestors that events wait for, and that have not come.
    #[schema(value_type = Vec<String>)]
    pub missing: Vec<EventId>,
    /// Ancestors that count only as a whole copy, and that have lately come redacted.
    #[schema(value_type = Vec<String>)]
    pub missing_whole: Vec<EventId>,
    /// Keys for want of which fetched events could not be taken in, as pairs of server and key ID.
    #[schema(value_type = Vec<Vec<String>>)]
    pub missing_keys: Vec<KeyName>,
    /// Whose word about keys counts, and what is amiss.
    #[serde(default)]
    pub keys: roomstate_node::keys::KeyStatus,
    /// How many of the waiting events lack nothing, and are put off because their parents are so
    /// old.
    pub postponed: usize,
    /// How many assumptions have been made.
    pub assumptions: usize,
    /// The servers on whose word the current state rests. Null stands for the operator's own.
    #[serde(default)]
    #[schema(value_type = Vec<Option<String>>)]
    pub sources: Vec<Option<ServerName>>,
    /// How many saved events the room has gone on without, across a gap.
    #[serde(default)]
    pub skipped: usize,
    /// The servers that it follows across gaps, by `assume.from` and `assume.administrators`. Without any, a gap that nobody can fill stops the room.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub assume_from: Vec<ServerName>,
    /// While keys are missing: the server that made the room, which probably has them, unless it is a notary already.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub advised_notary: Option<String>,
    /// Why the state of such a source cannot be checked, so that a gap is not crossed, and what to do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub assume_obstacle: Option<String>,
    /// How many events are resolved from a redacted copy, which will do for them.
    pub redacted: usize,
    /// The bans, kicks, ACLs, join rules and power levels that are in force, but not merged yet.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub restrictions: Vec<EventId>,
    /// If this server has left or was removed: the events that ended its membership.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub removed_by: Vec<EventId>,
    /// The last ten state resets of the present state, newest first.
    #[serde(default)]
    pub state_resets: Vec<StateReset>,
}

/// The events that a Matrix server has not shown yet.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Undelivered {
    /// Its name.
    #[schema(value_type = String)]
    pub server: ServerName,
    /// How many are being sent to it. More may wait behind them.
    pub owed: usize,
    /// How many it has taken again and again without storing them.
    pub given_up: usize,
    /// Whether they wait for this server to cross a gap, beyond which that one has built. Name a server in `assume.from`.
    #[serde(default)]
    pub behind_gap: bool,
    /// Whether they are other servers' events that wait for this one to have a user in the room. Let one join.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_user: bool,
}

/// A room in which the server takes part without holding it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MembershipOverview {
    /// Its ID.
    #[schema(value_type = String)]
    pub room_id: RoomId,
    /// Its version.
    #[schema(value_type = String)]
    pub room_version: RoomVersion,
    /// How the server stands in it.
    pub member: MemberStatus,
}

/// One replica.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReplicaOverview {
    /// Its server name.
    #[schema(value_type = String)]
    pub name: ServerName,
    /// Always true, since only replicas are listed.
    pub configured: bool,
    /// Whether its last answer was a failure, and a recent one.
    pub failing: bool,
    /// How long it has lately taken to answer.
    pub round_trip_ms: u64,
}

/// One join.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct JoinOverview {
    /// The room.
    #[schema(value_type = String)]
    pub room_id: RoomId,
    /// Null while stage 1 is under way. The evidence is left out.
    pub status: Option<JoinStatus>,
}

/// A server against which there is a fraud proof.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Convicted {
    /// Its name.
    #[schema(value_type = String)]
    pub server: ServerName,
    /// The event at which its lie shows.
    #[schema(value_type = String)]
    pub event_id: EventId,
}
