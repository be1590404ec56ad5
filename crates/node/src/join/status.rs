//! What is asked of a join, and what it reports.

use roomstate_certificate::At;
use roomstate_certificate::Finding;
use roomstate_event::json::{self, Raw};
use roomstate_event::{EventId, Pdu, RoomId, ServerName};
use roomstate_federation::KeyName;
use roomstate_protocol::join::ChosenBy;
use roomstate_room::RoomView;
use roomstate_room::assumed::Source;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::room_path;
use crate::{JobError, LiveRoom};

/// How an entry of `refused_by` ends if its server denies that the user is in the room.
const DENIAL: &str = ": says that this server is not in the room";

/// A join to make. The witnesses and notaries come from the server's own settings.
#[derive(Clone, Debug, Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct JoinRequest {
    /// The user to let in. By default, `@roomstate:` and the server's name. The field may
    /// also be called `user_id`, as in `POST …/membership`.
    #[serde(default, alias = "user_id")]
    pub user: Option<String>,
    /// Servers that hold the room. None of them is trusted.
    #[schema(value_type = Vec<String>)]
    pub via: Vec<ServerName>,
    /// How far to go. By default this server becomes a resident of a room with fewer than 20,000
    /// state entries, and stays a member of a larger one. Without witnesses it is always a resident. With the
    /// room's notaries as witnesses, it may become one in the background.
    #[serde(default)]
    pub until: Option<Stage>,
    /// What a client's join says beside its `membership`, such as a display name, as a JSON object.
    #[serde(skip)]
    pub content: Option<String>,
}

impl JoinRequest {
    /// The content of the join event, as canonical JSON.
    pub(super) fn join_content(&self) -> Result<String, JobError> {
        let content = json::canonical(self.content.as_deref().unwrap_or("{}").as_bytes());
        Ok(json::with_member(&content.map_err(JobError::internal)?, "membership", r#""join""#))
    }
}

/// How much of a room a newcomer holds.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Nothing yet: a server that speaks only Matrix has taken the join, and history is being
    /// fetched. The next stage is then `resident`.
    Unverified,
    /// The state hash at its join, and what it takes to let its user in.
    Verified,
    /// Every entry of that state, with its event.
    WholeState,
    /// All history, recomputed. Now it serves joins and acts as a witness.
    #[default]
    Resident,
}

/// Why a join no longer holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Withdrawal {
    /// A fraud proof or stage 3 has shown that stage 1 was wrong.
    Refuted,
    /// A concurrent event, such as a ban, has won over the join in state resolution.
    ResolvedAway,
    /// The user has been kicked or banned since.
    Removed,
    /// The contacts that took the join do not give its history, and other residents lack its parents.
    Lost,
    /// The user has left. This alone is no `error`.
    Left,
}

impl Withdrawal {
    /// Whether what stage 1 was told is false, or cannot be shown.
    pub(super) fn discredits_stage_1(self) -> bool {
        matches!(self, Self::Refuted | Self::Lost)
    }
}

/// Where a join stands.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct JoinStatus {
    /// The last stage that has passed.
    pub stage: Stage,
    /// The room.
    #[schema(value_type = String)]
    pub room_id: RoomId,
    /// The user.
    pub user: String,
    /// The join event.
    #[schema(value_type = String)]
    pub event_id: EventId,
    /// Its verdict, which is "accepted". While the join is unverified, "not_yet_resolvable".
    pub status: String,
    /// Some of the events that an unverified join waits for, once no server has delivered them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub missing: Vec<EventId>,
    /// The hash of the state before it. An unverified join has none.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub state_hash: String,
    /// How many entries that state has.
    pub entries: u64,
    /// The join's parents.
    #[schema(value_type = Vec<String>)]
    pub prev_events: Vec<EventId>,
    /// "witnesses" or "history". Through a server that speaks only Matrix: "none", and in the
    /// end "recomputed".
    pub basis: String,
    /// What that basis assumes.
    pub assumes: String,
    /// The witnesses that vouched.
    #[schema(value_type = Vec<String>)]
    pub witnesses: Vec<ServerName>,
    /// Who has chosen them: "operator", or "room" if they are the room's notaries.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub chosen_by: Option<ChosenBy>,
    /// If the room has chosen them: the servers that have since signed the same state as this member holds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub checked_by: Vec<ServerName>,
    /// Those that have signed another, or lack its events. This server then recomputes the room.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub contested_by: Vec<ServerName>,
    /// The contact that saved the join and sent the certificate.
    #[schema(value_type = String)]
    pub sender: ServerName,
    /// How many of the witnesses' newest 1,024 events the join does not descend from.
    pub behind: Option<usize>,
    /// Whether the witnesses say that the join's parents have lacked a ban, a kick, an ACL, a join
    /// rule or power levels for 30 seconds or more. No fresher template could be had.
    #[serde(default)]
    pub stale: bool,
    /// How many replicas had saved the join event when stage 1 passed.
    #[serde(default)]
    pub copies: usize,
    /// The residents that have saved the join. It is offered to others until there are two.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub held_by: Vec<ServerName>,
    /// The servers that refuse the join, or say that its user is not in the room, each with its words.
    /// They may be right, and show nothing. A request that names one of them makes a new join.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub refused_by: Vec<String>,
    /// Whether none of an unverified join's history has come for minutes, although every known server was asked.
    /// That ends a request which waits for the join. The fetch goes on, unless it is a client's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stalled: bool,
    /// If the join rests on the whole history: how to avoid that wait. If that history does not come: why, and the cure.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub advice: Option<String>,
    /// Why other contacts were passed over.
    pub passed_over: Vec<String>,
    /// How many bytes the certificate has.
    pub certificate_bytes: u64,
    /// The sender's certificate in base64, unless it was the whole history, or held the content of
    /// an event that has been redacted since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certificate: Option<String>,
    /// The path that streams a certificate on the `history` basis. It says 503 while this server
    /// is neither a member nor a resident yet.
    #[serde(default)]
    pub history: String,
    /// The witnesses' signed statements that it rests on, each in base64.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub statements: Vec<String>,
    /// The proven create, power-levels, join-rules and own membership events, where there are any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Object>)]
    pub events: Vec<Raw>,
    /// The progress of stage 2, towards `entries`.
    pub entries_fetched: u64,
    /// The progress of stage 3.
    pub events_fetched: u64,
    /// Signing keys that stage 3, or an unverified join, cannot pass without, as pairs of server and key ID. Their servers
    /// do not give them, and nobody whom this server trusts does. It goes on asking.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Vec<String>>)]
    pub missing_keys: Vec<KeyName>,
    /// Since the join began, or since the restart that took it up again.
    pub elapsed_ms: u64,
    /// Present if the join no longer holds. Asking for the room again then makes a new join.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub withdrawn: Option<Withdrawal>,
    /// Why the join cannot go on, or why it is withdrawn.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

/// The verdict and the state at a join that a room has.
pub struct ComputedJoin {
    /// Those. A join that lies behind a gap has no state, and gets that of the next event that has.
    pub finding: Finding,
    /// Whose word they rest on, if they are assumed.
    pub sources: Vec<Source>,
}

impl ComputedJoin {
    /// Reads them from the room.
    pub fn of(room: &mut LiveRoom, join: EventId) -> Result<Self, JobError> {
        let position = room.position(&join).ok_or(JobError::Unresolved(join))?;
        let with_state = position.until(room.end()).find(|&it| !room.is_outlier_at(it));
        let (state_hash, entries) = room.hash_before(with_state.unwrap_or(position).event())?;
        let (at, accepted) = (At::Event(join), room.verdict_at(position).is_ok());
        let finding = Finding { room: room.room_ref(), at, accepted, state_hash, entries };
        Ok(Self { finding, sources: room.sources_of(&[join]) })
    }
}

impl JoinStatus {
    /// What a state assumes that this server has computed from the whole history.
    pub const RECOMPUTED_ASSUMES: &str = "cryptography holds, and the servers' keys are theirs";

    /// The status of a join that `sender` has taken, and of which nothing is known yet.
    pub(super) fn unverified(join: &Pdu, sender: &str) -> Self {
        Self {
            stage: Stage::Unverified,
            room_id: join.room_id().into(),
            user: join.sender().into(),
            event_id: join.id(),
            status: "not_yet_resolvable".into(),
            missing: Vec::new(),
            state_hash: String::new(),
            entries: 0,
            prev_events: join.prev_events().into(),
            basis: "none".into(),
            assumes: format!("{sender} tells the truth, which nothing has shown yet"),
            witnesses: Vec::new(),
            chosen_by: None,
            checked_by: Vec::new(),
            contested_by: Vec::new(),
            sender: sender.into(),
            behind: None,
            stale: false,
            copies: 0,
            held_by: Vec::new(),
            refused_by: Vec::new(),
            stalled: false,
            advice: None,
            passed_over: Vec::new(),
            certificate_bytes: 0,
            certificate: None,
            history: room_path(join.room_id(), &format!("history?at={}", join.id())),
            statements: Vec::new(),
            events: Vec::new(),
            entries_fetched: 0,
            events_fetched: 0,
            missing_keys: Vec::new(),
            elapsed_ms: 0,
            withdrawn: None,
            error: None,
        }
    }

    /// The status of a join that this server has made in a room that it was in, and whose state it
    /// has computed.
    pub fn of_further_user(join: &Pdu, finding: &Finding) -> Self {
        let mut status = Self::unverified(join, join.origin());
        status.note_recomputed(finding);
        status
    }

    /// Fills in the verdict and the state that this server has computed from the whole history.
    pub fn note_recomputed(&mut self, finding: &Finding) {
        self.status = if finding.accepted { "accepted" } else { "rejected" }.into();
        (self.state_hash, self.entries) = (finding.state_hash.to_string(), finding.entries);
        self.basis = "recomputed".into();
        self.assumes = Self::RECOMPUTED_ASSUMES.into();
        self.missing.clear();
        self.missing_keys.clear();
        (self.stalled, self.advice) = (false, None);
    }

    /// Fills in what this server has computed at a join, and on whose word if that is assumed.
    pub fn note_computed(&mut self, ComputedJoin { finding, sources }: &ComputedJoin) {
        self.note_recomputed(finding);
        if !sources.is_empty() {
            let names =
                sources.iter().map(|it| it.server().map_or("the operator", |it| it.as_str()));
            let names = Vec::from_iter(names).join(" and ");
            self.basis = "assumed".into();
            self.assumes = format!("{names} told the truth about a gap, and nobody misled them");
        }
    }

    /// A further user's status, with how far the server's first join has come.
    pub fn with_progress_of(self, first: Self) -> Self {
        let Self {
            stage, entries_fetched, events_fetched, missing_keys, elapsed_ms, error, ..
        } = first;
        Self { stage, entries_fetched, events_fetched, missing_keys, elapsed_ms, error, ..self }
    }

    /// The entries of `refused_by` that deny that the user is in the room.
    pub(super) fn denials(&self) -> impl Iterator<Item = &String> {
        self.refused_by.iter().filter(|it| it.ends_with(DENIAL))
    }

    /// The servers that those name.
    pub(super) fn deniers(&self) -> impl Iterator<Item = &str> {
        self.refused_by.iter().filter_map(|it| it.strip_suffix(DENIAL))
    }

    /// Replaces those entries.
    pub(super) fn note_denials(&mut self, servers: &[ServerName]) {
        self.refused_by.retain(|it| !it.ends_with(DENIAL));
        self.refused_by.extend(servers.iter().map(|name| format!("{name}{DENIAL}")));
    }

    /// Whether history is still being fetched for a join through a server without certificates.
    pub(super) fn is_unverified(&self) -> bool {
        self.stage == Stage::Unverified && self.error.is_none()
    }

    /// Whether it is withdrawn for a reason that a merge can undo.
    pub(super) fn may_be_reinstated(&self) -> bool {
        matches!(self.withdrawn, Some(Withdrawal::Removed | Withdrawal::ResolvedAway))
    }

    /// Whether a request makes a new join in this one's place. Any contact can pose as a Matrix
    /// server, take the join and never deliver its history, so leaving that contact out does too.
    pub(super) fn gives_way_to(&self, request: &JoinRequest) -> bool {
        let is_left_out = self.stage == Stage::Unverified && !request.via.contains(&self.sender);
        !request.via.is_empty()
            && (is_left_out || self.withdrawn.is_some() || self.status == "rejected")
    }

    /// This status without the certificate, the statements and the events.
    pub fn without_evidence(self) -> Self {
        Self { certificate: None, statements: Vec::new(), events: Vec::new(), ..self }
    }
}

impl std::str::FromStr for Stage {
    type Err = serde_json::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        serde_json::from_value(name.replace('-', "_").into())
    }
}
