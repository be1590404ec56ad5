//! The events that would put back what a state reset has undone.

use roomstate_event::json::Raw;
use roomstate_event::{Pdu, Template, json};
use roomstate_resolve::{Event, StateId, World};
use roomstate_room::{RoomError, RoomView};
use roomstate_rules::check;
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

/// What to send after the state `present`, in order, to have the effect of `lost` again.
pub fn repairs(
    room: &mut impl RoomView,
    lost: Event,
    present: StateId,
) -> Result<Vec<Repair>, RoomError> {
    let lost = room.quotable(lost)?;
    let (target, membership) = (lost.state_key().unwrap_or_default(), membership(&lost));
    // What redaction leaves can do harm: an empty ACL denies every server.
    if !lost.is_whole() && membership.is_none() {
        return Ok(Vec::new());
    }
    // These are good for one event only.
    let spent =
        membership.as_ref().map(|_| ["join_authorised_via_users_server", "third_party_invite"]);
    let content =
        content_of(&json::without_members(lost.content(), spent.as_slice().as_flattened()));
    let mut senders = vec![lost.sender().to_owned()];
    senders.extend(powerful_users(room, present)?);
    let again = find_sender(room, &lost, content, &senders, present);
    if again.sender.is_some() || !matches!(membership.as_deref(), Some("join" | "invite")) {
        return Ok(vec![again]);
    }
    // The user has to be let in first: unbanned if need be, and invited.
    let now = room.entry(present, MEMBER, target).map(|it| room.pdu(it)).transpose()?;
    let is_banned = now.and_then(|it| text(&it, "membership")).is_some_and(|it| it == "ban");
    let first = with_membership(if is_banned { "leave" } else { "invite" });
    let mut steps = vec![find_sender(room, &lost, first, &senders, present)];
    if is_banned {
        steps.push(Repair { content: with_membership("invite"), ..steps[0].clone() });
    }
    if membership.as_deref() == Some("join") {
        steps.push(Repair { sender: Some(target.into()), ..again });
    }
    Ok(steps)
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

/// An event with the key of `lost` and this content, from the first sender that may send it.
fn find_sender(
    room: &mut impl RoomView,
    lost: &Pdu,
    content: Raw,
    senders: &[String],
    present: StateId,
) -> Repair {
    let history = room.states();
    let state = history.snapshot(present);
    let may_send = |sender: &&String| {
        let template = Template {
            room_id: lost.room_id().into(),
            sender: sender.to_string(),
            event_type: lost.event_type().into(),
            state_key: lost.state_key().map(Into::into),
            content: content.to_string(),
            prev_events: vec![lost.id()],
            ..Template::default()
        };
        template.build(lost.version()).is_ok_and(|pdu| {
            history.with_auth_fields(&pdu, |history, event| {
                let mut entry = |key| history.get(state, key).map(|it| history.auth_fields_at(it));
                check(history.version(), event, &mut entry).is_ok()
            })
        })
    };
    let sender = senders.iter().find(may_send).cloned();
    let (event_type, state_key) = (lost.event_type().into(), lost.state_key().unwrap_or_default());
    Repair { sender, event_type, state_key: state_key.into(), content }
}

/// The users with the highest levels, and then the room's creator.
fn powerful_users(room: &mut impl RoomView, state: StateId) -> Result<Vec<String>, RoomError> {
    let levels = room.entry(state, "m.room.power_levels", "").map(|it| room.pdu(it)).transpose()?;
    let users = levels.iter().filter_map(|it| json::get(it.content(), "users"));
    let users = users.flat_map(json::members).map(|(user, level)| (json::integer(level), user));
    let mut users = Vec::from_iter(users);
    users.sort_by_key(|(level, _)| std::cmp::Reverse(*level));
    let users = users.into_iter().take(MOST_TRIED).map(|(_, user)| user.into_owned());
    Ok(users.chain([room.pdu(Event::from_index(0))?.sender().into()]).collect())
}
