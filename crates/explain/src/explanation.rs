//! An explanation, in the shape that it has as JSON. Every string in it may come from a stranger.

use std::collections::BTreeMap;

use roomstate_event::EventId;
use roomstate_rules::Rule;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Why an event has its verdict, and why the state before it, or after some heads, is as it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    /// The event that was asked about.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub event_id: Option<EventId>,
    /// Or the heads.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub heads: Option<Vec<EventId>>,
    /// The event's verdict: "accepted" or "rejected". It is "assumed" if the explanation rests on
    /// an assumption, which only that of an offline command does.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub status: Option<String>,
    /// The verdict of an event whose status is "assumed".
    #[serde(skip_serializing_if = "Option::is_none")]
    pub verdict: Option<String>,
    /// Whether the event lies right after a gap, so that the state before it is not resolved from
    /// its `prev_events` but taken on another server's word.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub after_gap: bool,
    /// The hash of the state before the event.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub state_hash: Option<String>,
    /// How many entries that state has.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub entries: Option<u64>,
    /// If the question was about the present: how many saved events this leaves out, because they
    /// cannot be resolved yet. Unless that is 0, the room's real state may be quite different.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub waiting: Option<usize>,
    /// If the question was about the present, and resolving all forward extremities was too much
    /// work: how many of them `heads` leave out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unmerged: Option<usize>,
    /// The checks that gave the verdict. The first that fails is the last.
    pub checks: Vec<Check>,
    /// The state resolution, unless the parents have only one state among them.
    pub merge: Option<Merge>,
    /// The entry that was asked about.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub entry: Option<Entry>,
    /// Whether the room has stored another verdict, or another of the entries named here, than the
    /// resolver has just worked out. That would be a bug, or a damaged store.
    pub contradicts_store: bool,
    /// Every event that is named elsewhere in the explanation.
    #[schema(value_type = BTreeMap<String, EventSummary>)]
    pub events: BTreeMap<EventId, EventSummary>,
}

/// One run of the authorisation rules.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Check {
    /// What the event was checked against.
    pub against: Against,
    /// The rule that it broke.
    pub failed: Option<Failure>,
    /// What the rules looked up, in order.
    pub read: Vec<Read>,
}

/// The three checks of an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Against {
    /// Its own shape, and which events it cites.
    Citations,
    /// The state that its `auth_events` make up.
    AuthEvents,
    /// The state before it.
    State,
}

/// A broken rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Failure {
    /// Its number in the specification of room version 12.
    pub rule: String,
    /// What is wrong.
    pub reason: String,
}

/// An entry that the rules looked up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Read {
    /// The type.
    #[serde(rename = "type")]
    pub event_type: String,
    /// The state key.
    pub state_key: String,
    /// What they found.
    #[schema(value_type = Option<String>)]
    pub event_id: Option<EventId>,
    /// Where.
    pub from: Source,
    /// If a step of the replay had set it, which.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub place: Option<usize>,
    /// If it is the power levels, the power that they give the sender of the event that was checked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sender_power: Option<i64>,
}

/// Where the rules found an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    /// Among the event's own `auth_events`. A replay looks there for what its state lacks.
    AuthEvents,
    /// In the state before the event or, in a replay, in what all parents agree on.
    State,
    /// An earlier step of the replay had set it.
    Replay,
}

/// A state resolution. The counts cover all of it, and the lists are bounded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Merge {
    /// "v2" or "v2.1".
    pub algorithm: String,
    /// The events whose states it resolves.
    #[schema(value_type = Vec<String>)]
    pub parents: Vec<EventId>,
    /// At how many keys some parent has another entry than the resolution.
    pub contested: usize,
    /// The size of the full conflicted set.
    pub replayed: usize,
    /// How many of those went first, in the power phase.
    pub power_phase: usize,
    /// How many of them broke a rule in the replay.
    pub refused: usize,
    /// How many keys were reset.
    pub resets: usize,
    /// The contested keys, resets first. If one key was asked about, only that, if it was replayed.
    pub keys: Vec<Contest>,
    /// The first steps of the replay. If one key was asked about, its steps and those that they read.
    pub order: Vec<Step>,
}

/// How one key was resolved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Contest {
    /// The type.
    #[serde(rename = "type")]
    pub event_type: String,
    /// The state key.
    pub state_key: String,
    /// The resolved entry.
    #[schema(value_type = Option<String>)]
    pub winner: Option<EventId>,
    /// Each parent's entry.
    #[schema(value_type = Vec<Option<String>>)]
    pub held: Vec<Option<EventId>>,
    /// Whether the key went backwards.
    pub rollback: Option<Rollback>,
    /// The events with this key, in the order of replay.
    pub candidates: Vec<Candidate>,
    /// How many earlier ones are left out. The winner and the parents' entries never are.
    pub more_candidates: usize,
}

/// A parent's entry gave way to an older one, to one from a fork that had lost before, or to nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rollback {
    /// Whether anything on another branch called for that.
    pub kind: RollbackKind,
    /// The entry that was lost.
    #[schema(value_type = String)]
    pub lost: EventId,
    /// If it was overruled, by what.
    #[schema(value_type = Option<String>)]
    pub by: Option<EventId>,
    /// In words.
    pub why: String,
}

/// The two ways for a key to go backwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RollbackKind {
    /// A state reset: nothing that happened on another branch forbids the lost entry.
    Reset,
    /// Something on another branch does, such as a ban. This is what state resolution is for.
    Overruled,
}

/// An event that could have become a key's entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Candidate {
    /// Its step of the replay.
    #[serde(flatten)]
    pub step: Step,
    /// What became of it.
    pub outcome: Outcome,
    /// If it was superseded: what put the winner after it.
    pub tie_break: Option<TieBreak>,
    /// In words. `#3` is the third step of the replay.
    pub why: String,
    /// What the rules looked up when it was replayed.
    pub read: Vec<Read>,
}

/// One event's turn in a replay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Step {
    /// From 1.
    pub place: usize,
    /// The event.
    #[schema(value_type = String)]
    pub event_id: EventId,
    /// The phase.
    pub phase: Phase,
    /// In the power phase its sender's power, and then its position on the mainline.
    pub rank: i64,
    /// The rule that it broke.
    pub failed: Option<Failure>,
}

/// The two phases of a replay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Power levels, join rules, kicks and bans, with their conflicted `auth_events`.
    Power,
    /// All the others.
    Mainline,
}

/// What became of a candidate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// It is the resolved entry.
    Won,
    /// It passed the rules, and so did one that was replayed later.
    Superseded,
    /// It broke a rule in the replay.
    Refused,
    /// It passed the rules, but all parents agree on another entry.
    Overridden,
}

/// What put one event after another. The later one wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TieBreak {
    /// Only the earlier is of the power phase.
    Phase,
    /// The later had to wait for one of its `auth_events`.
    AuthEvents,
    /// The earlier's sender has more power.
    Power,
    /// The later was sent under newer power levels.
    Mainline,
    /// Its `origin_server_ts`.
    Timestamp,
    /// Its ID.
    EventId,
}

/// The entry that was asked about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Entry {
    /// The type.
    #[serde(rename = "type")]
    pub event_type: String,
    /// The state key.
    pub state_key: String,
    /// The event that the state has there.
    #[schema(value_type = Option<String>)]
    pub event_id: Option<EventId>,
    /// A change of it that an earlier merge dropped, and that `event_id` does not descend from.
    pub lost: Option<Loss>,
}

/// Where a change was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Loss {
    /// The change. Of several, the one with the latest timestamp.
    #[schema(value_type = String)]
    pub event_id: EventId,
    /// The merge.
    #[schema(value_type = String)]
    pub at: EventId,
}

/// Enough of an event to recognise it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EventSummary {
    /// The type.
    #[serde(rename = "type")]
    pub event_type: String,
    /// The state key, if it is a state event.
    pub state_key: Option<String>,
    /// The sender.
    pub sender: String,
    /// When its sender says that it was sent.
    pub origin_server_ts: i64,
    /// Its verdict.
    pub accepted: bool,
    /// Its content in a few words.
    pub summary: String,
}

impl From<Rule> for Failure {
    fn from(rule: Rule) -> Self {
        Self { rule: rule.number().into(), reason: rule.reason().into() }
    }
}
