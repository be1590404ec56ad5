//! A resident's answer to `make_join`, and the join that we make of it.

use roomstate_event::{EventId, Pdu, RoomVersion, Template, json, server_of};
use roomstate_federation::{Lane, escape, now_ms};
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

use super::attempt::{Failure, Joiner, REQUEST_TIMEOUT};
use crate::matrix::AUTHORISER;

/// How many other residents a resident names, and how many of those are tried.
pub(crate) const REFERRALS: usize = 3;
const MAX_BYTES: usize = 128 << 10;

/// What a resident offers.
pub(super) struct Offer {
    /// Our join on the parents that it has chosen, signed.
    pub join: Pdu,
    /// How many events it claims to have.
    pub events: usize,
    /// Others that it says hold the room.
    pub residents: Vec<String>,
}

/// The last two fields are roomstate's own.
#[derive(Deserialize)]
struct Answer {
    room_version: String,
    event: Offered,
    #[serde(default)]
    events: usize,
    #[serde(default)]
    residents: Vec<String>,
}

#[derive(Deserialize)]
struct Offered {
    room_id: String,
    sender: String,
    #[serde(rename = "type")]
    event_type: String,
    state_key: String,
    content: Box<RawValue>,
    prev_events: Vec<EventId>,
    auth_events: Vec<EventId>,
    depth: u64,
}

pub(super) async fn fetch(joiner: &Joiner<'_>, contact: &str) -> Result<Offer, Failure> {
    joiner.require_unconvicted(contact)?;
    let (room_id, user) = (escape(joiner.room_id), escape(joiner.user));
    let path = format!("/_matrix/federation/v1/make_join/{room_id}/{user}?ver=10&ver=11&ver=12");
    let request =
        joiner.server.client().get(contact, path).lane(Lane::Join).timeout(REQUEST_TIMEOUT);
    let answer: Answer = request.max_response_bytes(MAX_BYTES).send().await?.json().await?;
    let version =
        RoomVersion::ALL.into_iter().find(|version| version.as_str() == answer.room_version);
    let version = version.ok_or(Failure::Wrong("the room version is not supported"))?;
    Ok(Offer {
        join: answer.event.sign(joiner, contact, version)?,
        events: answer.events,
        residents: answer.residents,
    })
}

impl Offer {
    /// Whether the two joins differ in their time alone.
    pub fn has_place_of(&self, other: &Self) -> bool {
        let [ours, theirs] = [&self.join, &other.join]
            .map(|it| (it.version(), it.prev_events(), it.auth_events(), it.depth(), it.content()));
        ours == theirs
    }
}

impl Offered {
    /// Our join, signed. Of the template it takes only the place in the history and, in a
    /// restricted room, which of the proposer's users vouches for it.
    fn sign(self, joiner: &Joiner, proposer: &str, version: RoomVersion) -> Result<Pdu, Failure> {
        let content = json::canonical(self.content.get().as_bytes()).unwrap_or_default();
        let is_ours = (&*self.room_id, &*self.sender, &*self.state_key)
            == (joiner.room_id, joiner.user, joiner.user);
        let is_join = self.event_type == "m.room.member"
            && json::get(&content, "membership") == Some(r#""join""#);
        if !is_ours || !is_join || self.prev_events.is_empty() {
            return Err(Failure::Wrong("the template is not this user's join of this room"));
        }
        let authoriser = json::get(&content, AUTHORISER).and_then(json::string);
        let authoriser = authoriser.filter(|user| server_of(user) == Some(proposer));
        let fields = [("membership", "join".into())].into_iter();
        let content: Value = fields.chain(authoriser.map(|user| (AUTHORISER, user))).collect();
        let template = Template {
            room_id: self.room_id,
            sender: self.sender,
            event_type: self.event_type,
            state_key: Some(self.state_key),
            content: content.to_string(),
            prev_events: self.prev_events,
            auth_events: self.auth_events,
            depth: self.depth,
            origin_server_ts: now_ms(),
        };
        let join = template
            .build(version)
            .map_err(|_| Failure::Wrong("the template makes no valid event"))?;
        Ok(join.sign(joiner.server.signing_key()))
    }
}
