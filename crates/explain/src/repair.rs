//! The events that would put back what a state reset has undone.

use hashbrown::HashSet;
use roomstate_event::json::Raw;
use roomstate_event::{Pdu, Template, json};
use roomstate_resolve::{Event, StateId, World};
use roomstate_room::{RoomError, RoomView};
use roomstate_rules::{Membership, Power, check};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::sentences::text;

const MEMBER: &str = "m.room.member";
/// So many of the most powerful users are tried as senders.
const MOST_TRIED: usize = 20;

/// A state event to send.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Repair {
    /// A user whom the current state allows to send it. Null if none was found.
    pub sender: Option<String>,
    /// The type.
    #[serde(rename = "type")]
    pub event_type: String,
    /// The state key.
    pub state_key: String,
    /// The content.
    #[schema(value_type = Object)]
    pub content: Raw,
}

/// Why nothing can be sent.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum NoRepair {
    #[error("That event is redacted, so there is no content to put back.")]
    Redacted,
    #[error("The repair of another loss of that entry takes the place of this one.")]
    Superseded,
    #[error("The rules now let nobody give that user this membership.")]
    Forbidden,
}

/// Works out repairs for one state.
pub struct Repairer {
    present: StateId,
    /// The users to try as senders, once they are needed.
    powerful: Option<Vec<String>>,
}

impl Repairer {
    pub fn new(present: StateId) -> Self {
        Self { present, powerful: None }
    }

    /// What to send, in order, to have the effect of `lost` again. The rules allow each step that
    /// has a sender.
    pub fn repairs(
        &mut self,
        room: &mut impl RoomView,
        lost: Event,
    ) -> Result<Result<Vec<Repair>, NoRepair>, RoomError> {
        let lost = room.quotable(lost)?;
        let (target, membership) = (lost.state_key().unwrap_or_default(), membership(&lost));
        // What redaction leaves can do harm: an empty ACL denies every server.
        if !lost.is_whole() && membership.is_none() {
            return Ok(Err(NoRepair::Redacted));
        }
        // These are good for one event only.
        let spent =
            membership.as_ref().map(|_| ["join_authorised_via_users_server", "third_party_invite"]);
        let content =
            content_of(&json::without_members(lost.content(), spent.as_slice().as_flattened()));
        let powerful = match &mut self.powerful {
            Some(known) => known,
            unknown => unknown.insert(powerful_users(room, self.present)?),
        };
        let senders = [lost.sender()].into_iter().chain(powerful.iter().map(String::as_str));
        let senders = Vec::from_iter(senders);
        let lets_in = matches!(membership.as_deref(), Some("join" | "invite" | "knock"));
        let is_banned = membership_in(room, self.present, target) == Some(Membership::Ban);
        // The user may have to be let in first.
        let preparations: &[&[&str]] = match (lets_in, is_banned) {
            (false, _) => &[&[]],
            (true, false) => &[&[], &["invite"]],
            (true, true) => &[&["leave"], &["leave", "invite"]],
        };
        let plan = preparations.iter().find_map(|first| {
            let contents = first.iter().map(|it| with_membership(it)).chain([content.clone()]);
            allowed_steps(room, self.present, &lost, contents, &senders)
        });
        let for_whoever_has_power = || (!lets_in).then(|| vec![step(&lost, None, content)]);
        Ok(plan.or_else(for_whoever_has_power).ok_or(NoRepair::Forbidden))
    }
}

/// The membership, if this is a member event.
pub fn membership(event: &Pdu) -> Option<String> {
    text(event, "membership").filter(|_| event.event_type() == MEMBER)
}

fn with_membership(membership: &str) -> Raw {
    content_of(&json::with_member("{}", "membership", &json::quoted(membership)))
}

fn content_of(json: &str) -> Raw {
    json.parse().expect("an object that is made of canonical JSON is JSON")
}

fn step(lost: &Pdu, sender: Option<&str>, content: Raw) -> Repair {
    let (event_type, state_key) = (lost.event_type().into(), lost.state_key().unwrap_or_default());
    Repair { sender: sender.map(Into::into), event_type, state_key: state_key.into(), content }
}

/// Events with the key of `lost` and these contents, each from the first sender that may send it
/// after the one before. `None` if one of them has no such sender.
fn allowed_steps(
    room: &mut impl RoomView,
    present: StateId,
    lost: &Pdu,
    contents: impl Iterator<Item = Raw>,
    senders: &[&str],
) -> Option<Vec<Repair>> {
    let history = room.states();
    let (state, mut sent) = (history.snapshot(present), Vec::<Pdu>::new());
    let mut send = |sender: &str, content: &Raw| {
        let template = Template {
            room_id: lost.room_id().into(),
            sender: sender.into(),
            event_type: lost.event_type().into(),
            state_key: lost.state_key().map(Into::into),
            content: content.to_string(),
            prev_events: vec![lost.id()],
            ..Template::default()
        };
        let Ok(pdu) = template.build(lost.version()) else { return false };
        let events = Vec::from_iter([&pdu].into_iter().chain(sent.last()));
        let is_allowed = history.with_auth_fields_of_all(&events, |history, events| {
            let mut entry = |key| {
                let before = events.get(1).filter(|it| it.key() == Some(key)).cloned();
                before.or_else(|| history.get(state, key).map(|it| history.auth_fields_at(it)))
            };
            check(history.version(), &events[0], &mut entry).is_ok()
        });
        sent.extend(is_allowed.then_some(pdu));
        is_allowed
    };
    let find_sender = |content| {
        let sender = senders.iter().find(|sender| send(sender, &content))?;
        Some(step(lost, Some(sender), content))
    };
    contents.map(find_sender).collect()
}

fn membership_in(room: &mut impl RoomView, state: StateId, user: &str) -> Option<Membership> {
    room.entry(state, MEMBER, user).and_then(|it| room.events().auth_fields_at(it).membership())
}

/// The joined users with the highest levels, the room's creators, and one with the default level.
fn powerful_users(room: &mut impl RoomView, state: StateId) -> Result<Vec<String>, RoomError> {
    let create = room.pdu(Event::from_index(0))?;
    let levels = room.entry(state, "m.room.power_levels", "").map(|it| room.pdu(it)).transpose()?;
    let listed = levels.as_ref().and_then(|it| json::get(it.content(), "users")).unwrap_or("{}");
    let users = json::members(listed).map(|(user, it)| (Power::read(it, create.version()), user));
    let mut users = Vec::from_iter(users);
    users.sort_by(|a, b| b.0.cmp(&a.0));
    let is_listed = HashSet::<&str>::from_iter(users.iter().map(|(_, user)| &**user));
    let history = room.states();
    let snapshot = history.snapshot(state);
    let entries = history.entries(snapshot);
    let joins =
        entries.filter(|it| history.auth_fields_at(it.1).membership() == Some(Membership::Join));
    let joined = joins.map(|(key, _)| history.names().name(key).1);
    let plain = joined.filter(|user| !is_listed.contains(user)).min().map(String::from);
    let further = json::get(create.content(), "additional_creators");
    let further: Vec<String> = further.and_then(|it| json::from_str(it).ok()).unwrap_or_default();
    let listed = users.iter().map(|(_, user)| user.to_string());
    let listed = listed.filter(|it| membership_in(room, state, it) == Some(Membership::Join));
    Ok(listed
        .take(MOST_TRIED)
        .chain([create.sender().into()])
        .chain(further)
        .chain(plain)
        .collect())
}
