//! An answer with its certificate, as JSON.

use std::sync::Arc;

use axum::http::StatusCode;
use base64::prelude::{BASE64_STANDARD, Engine};
use roomstate_certificate::{At, Checkpoint, Hash};
use roomstate_event::{EventId, RoomId};
use roomstate_federation::MatrixError;
use roomstate_node::member::{MemberStatus, Proven};
use roomstate_node::proving::{InlineError, Start};
use roomstate_node::{JobError, LiveRoom, RoomHandle};
use roomstate_protocol::join::ChosenBy;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::assumed::{answer_at, source_names};
use super::place::{Located, MAX_HEADS_IN_LINK, Present, link, parse_event_ids};
use crate::Server;

/// A state. Given its event or its heads, it never changes.
#[derive(Serialize, ToSchema)]
pub(super) struct Resolved {
    #[serde(skip)]
    at: At,
    /// The event before which this is the state.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    event_id: Option<EventId>,
    /// Or the events whose states this resolves. For the current state, the accepted events that
    /// have no accepted descendant.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    heads: Option<Vec<EventId>>,
    /// The event's verdict: "accepted" or "rejected". Or "assumed", if the request has `assumed=true`.
    #[serde(skip_serializing_if = "Option::is_none")]
    status: Option<&'static str>,
    /// If it is assumed, the event's verdict.
    #[serde(skip_serializing_if = "Option::is_none")]
    verdict: Option<&'static str>,
    /// If it is assumed, the servers whose word it rests on. Null stands for the operator's own.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(required = false)]
    sources: Vec<Option<String>>,
    /// The rule that rejects it.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    /// Present if a notary of the room has signed the event's key, and our own sources contradict
    /// it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    key_contradicted: bool,
    state_hash: String,
    entries: u64,
    /// The hash of the whole computation up to the event.
    #[serde(skip_serializing_if = "Option::is_none")]
    seal: Option<String>,
    /// In base64, for `roomstate verify`. It is null if it was not wanted, or would have to
    /// replay a large conflict between heads. `history` is always there.
    certificate: Option<String>,
    /// What `certificate` rests on: "witnesses" or "checkpoint".
    basis: Option<&'static str>,
    /// Only from a member: who has chosen its witnesses, "operator" or "room".
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    chosen_by: Option<ChosenBy>,
    /// The seals that a "checkpoint" certificate starts from, as a `--checkpoint` file. They are
    /// this server's word: the answer is proven only to those who hold the same seals already.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    checkpoint: Option<Checkpoint>,
    /// The path that streams a certificate on the `history` basis, which trusts no server. An assumed
    /// state has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    history: Option<String>,
    /// Only in an answer about the present.
    #[serde(flatten)]
    #[schema(value_type = Present)]
    present: Option<Present>,
    /// Only from a member: how long ago its witnesses found that the anchor lacked nothing.
    #[serde(skip_serializing_if = "Option::is_none")]
    age_ms: Option<u64>,
    /// Only from a member, about the present: how up to date it is.
    #[serde(skip_serializing_if = "Option::is_none")]
    member: Option<MemberStatus>,
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct AnswerQuery {
    /// Events whose seals the client holds, separated by commas. The inline certificate is then on
    /// the `checkpoint` basis, from those. If they are more than a few thousand events or one large
    /// merge away, the request is refused with 422, and the error has the `history` link.
    since: Option<String>,
    /// `false` leaves out the inline certificate, which is most of the work.
    inline: Option<bool>,
}

impl Resolved {
    /// The answer, with only the link for a certificate.
    pub fn new(room: &mut LiveRoom, place: &Located) -> Result<Self, JobError> {
        let at = place.at.clone();
        let sources = source_names(&room.sources_of(at.events()));
        let (state_hash, entries) = hash_at(room, place)?;
        let (event_id, heads) = match &at {
            At::Event(id) => (Some(*id), None),
            At::Heads(heads) => (None, Some(heads.clone())),
        };
        let verdict = event_id.and_then(|id| room.position(&id)).map(|it| room.verdict_at(it));
        let seal = event_id.and_then(|id| room.link(&id)).map(|it| it.seal.to_string());
        let verdict_name =
            verdict.map(|verdict| if verdict.is_ok() { "accepted" } else { "rejected" });
        let keys = place.room.keys();
        let event =
            event_id.filter(|_| keys.has_notaries()).map(|id| room.held(&id)).transpose()?;
        Ok(Self {
            key_contradicted: event.is_some_and(|event| keys.is_contradicted(&event)),
            event_id,
            heads,
            status: if sources.is_empty() { verdict_name } else { Some("assumed") },
            verdict: verdict_name.filter(|_| !sources.is_empty()),
            reason: verdict.and_then(Result::err).map(|rule| rule.to_string()),
            state_hash: state_hash.to_string(),
            entries,
            seal,
            certificate: None,
            basis: None,
            chosen_by: None,
            checkpoint: None,
            history: sources.is_empty().then(|| place.link("history")),
            sources,
            present: place.present.clone(),
            age_ms: None,
            member: None,
            at,
        })
    }

    /// The answer of a member. Its certificate costs nothing, and its `history` link much, so it has
    /// the former even with `inline=false`.
    pub fn of_member(
        proven: Proven,
        member: Option<MemberStatus>,
        wishes: &AnswerQuery,
    ) -> Result<Self, MatrixError> {
        if wishes.since.is_some() {
            return Err(MatrixError::invalid_param(
                "a member holds no history to prove steps `since`",
            ));
        }
        let Proven { finding, seal, certificate, age, chosen_by } = proven;
        let member = member.map(|status| status.beside(age));
        let (event_id, heads) = match &finding.at {
            At::Event(id) => (Some(*id), None),
            At::Heads(heads) => (None, Some(heads.clone())),
        };
        Ok(Self {
            status: event_id.map(|_| if finding.accepted { "accepted" } else { "rejected" }),
            event_id,
            heads,
            reason: None,
            key_contradicted: false,
            state_hash: finding.state_hash.to_string(),
            entries: finding.entries,
            seal: seal.map(|seal| seal.to_string()),
            certificate: Some(padded_base64(&certificate)),
            basis: Some("witnesses"),
            chosen_by: Some(chosen_by),
            checkpoint: None,
            history: Some(link(&finding.room.room_id, "history", &finding.at)),
            verdict: None,
            sources: Vec::new(),
            present: member.as_ref().map(Present::of_member),
            age_ms: age.map(|age| age.as_millis() as u64),
            member,
            at: finding.at,
        })
    }

    /// The link to something else about the same state, which spells out its place.
    pub fn link(&self, room_id: &RoomId, endpoint: &str) -> String {
        link(room_id, endpoint, &self.at)
    }

    pub fn is_assumed(&self) -> bool {
        !self.sources.is_empty()
    }

    /// Adds the inline certificate.
    pub async fn certified(
        mut self,
        server: &Arc<Server>,
        room: &RoomHandle,
        wishes: AnswerQuery,
    ) -> Result<Self, MatrixError> {
        let since = wishes.since.as_deref().map(parse_event_ids).transpose()?;
        if wishes.inline == Some(false) || self.is_assumed() {
            return Ok(self);
        }
        let start = match since {
            Some(since) => Start::Checkpoint(since),
            // Witnesses take no question about so many heads.
            None if self.at.events().len() > MAX_HEADS_IN_LINK => Start::Parents,
            None => match server.settings().witnesses.policy().ok().flatten() {
                Some(policy) => {
                    let parts = (&server.witness_client, &server.disputes);
                    let anchor =
                        roomstate_node::witness::vouched_anchor(parts, &policy, room, &self.at);
                    anchor.await.map_or(Start::Parents, Start::Witnesses)
                }
                None => Start::Parents,
            },
        };
        match server.proving.certify(room, self.at.clone(), start).await {
            Ok(inline) => {
                let basis = if inline.checkpoint.is_some() { "checkpoint" } else { "witnesses" };
                (self.basis, self.checkpoint) = (Some(basis), inline.checkpoint);
                self.certificate = Some(padded_base64(&inline.bytes));
            }
            Err(InlineError::TooCostly) if wishes.since.is_none() => {}
            Err(error @ InlineError::TooCostly) => {
                let message =
                    format!("{error}: fetch the one at `history`, or name a later `since`");
                let status = StatusCode::UNPROCESSABLE_ENTITY;
                return Err(
                    MatrixError::new(status, "M_TOO_LARGE", message).with("history", self.history)
                );
            }
            Err(InlineError::Room(error)) => return Err(error.into()),
        }
        Ok(self)
    }
}

/// Refuses a state that rests on an assumption, unless that was asked for.
pub(super) fn require_taken(room: &mut LiveRoom, place: &Located) -> Result<(), JobError> {
    if !place.takes_assumed
        && let Some(answer) = answer_at(room, &place.at, false)?
    {
        let present = serde_json::to_value(&place.present).map_err(JobError::internal)?;
        let fields = present.as_object().into_iter().flatten();
        return Err(fields.fold(answer, |it, (name, value)| it.with(name, value.clone())).into());
    }
    Ok(())
}

/// The hash of the state at a place, and its number of entries.
fn hash_at(room: &mut LiveRoom, place: &Located) -> Result<(Hash, u64), JobError> {
    require_taken(room, place)?;
    Ok(match room.assumed(&place.at, false)? {
        Some(assumed) => (assumed.state_hash, assumed.entries),
        None => room.finding(&place.at).map(|it| (it.state_hash, it.entries))?,
    })
}

/// Matrix leaves the padding out, but `base64 -d` wants it.
pub(super) fn padded_base64(bytes: &[u8]) -> String {
    BASE64_STANDARD.encode(bytes)
}
