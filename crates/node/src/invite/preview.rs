//! What somebody who is invited, or knocks, is shown of a room.

use roomstate_certificate::{At, JudgedEvent};
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, json};
use roomstate_room::StateId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::member::Member;
use crate::{JobError, LiveRoom, MEMBER};

const MAX_PREVIEW_BYTES: usize = 8 << 10;

/// The types of the state events that are shown.
pub const PREVIEW: [&str; 7] = [
    "m.room.create",
    "m.room.join_rules",
    "m.room.name",
    "m.room.avatar",
    "m.room.topic",
    "m.room.canonical_alias",
    "m.room.encryption",
];

/// A state event without its place in the room.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Stripped {
    #[serde(rename = "type")]
    pub(super) event_type: String,
    pub(super) state_key: String,
    pub(super) sender: String,
    #[schema(value_type = Object)]
    pub(super) content: Raw,
}

impl Stripped {
    /// An invite of which nothing more is known.
    pub fn invite(sender: &str, user: &str) -> Option<Self> {
        let content = r#"{"membership":"invite"}"#.parse().ok()?;
        Some(Self {
            event_type: MEMBER.into(),
            state_key: user.into(),
            sender: sender.into(),
            content,
        })
    }
}

/// The events that describe the room, and the membership of whoever invites to it.
pub fn preview(
    room: &mut LiveRoom,
    state: StateId,
    inviter: Option<&str>,
) -> Result<Vec<Pdu>, JobError> {
    let keys = PREVIEW.map(|event_type| (event_type, "")).into_iter();
    let keys = keys.chain(inviter.map(|user| (MEMBER, user)));
    let ids: Vec<_> = keys.filter_map(|(kind, key)| room.get(state, kind, key)).collect();
    ids.iter().map(|id| room.held(id)).collect()
}

/// What the user of an invite in a held room is told about that room, ending with the invite.
pub fn preview_for(room: &mut LiveRoom, invite: &EventId) -> Result<Vec<Stripped>, JobError> {
    room.require_redactions()?;
    let (event, before) = (room.held(invite)?, room.state_before(invite)?);
    let preview = preview(room, before, Some(event.sender()))?;
    // The rules need an invite whole, and its user does not.
    let event = if room.redaction_reaching(&event).is_some() { event.redacted() } else { event };
    Ok(ending_with(&preview, &event))
}

/// The same on a member server.
pub async fn preview_on_member(
    member: &Member,
    invite: EventId,
) -> Result<Vec<Stripped>, JobError> {
    let JudgedEvent { pdu, state_hash, .. } = member.event(invite).await?;
    let keys = PREVIEW.map(|it| (it, "")).into_iter().chain([(MEMBER, pdu.sender())]);
    let keys = Vec::from_iter(keys.map(|(kind, key)| (kind.into(), key.into())));
    let mut preview = member.proven_entries(&At::Event(invite), state_hash, &keys).await?;
    let erased =
        member.redactions_for_users([&preview[..], std::slice::from_ref(&pdu)].concat()).await?;
    preview.retain(|it| !erased.contains_key(&it.id()));
    Ok(ending_with(&preview, &if erased.contains_key(&invite) { pdu.redacted() } else { pdu }))
}

fn ending_with(preview: &[Pdu], event: &Pdu) -> Vec<Stripped> {
    let [preview, own] = [preview, std::slice::from_ref(event)]
        .map(|it| stripped(&Vec::from_iter(it.iter().map(Raw::from))));
    let bare = || Stripped::invite(event.sender(), event.state_key()?);
    preview.into_iter().chain(own.into_iter().next().or_else(bare)).collect()
}

/// As many of these events as there is room for.
pub fn stripped(events: &[Raw]) -> Vec<Stripped> {
    let mut bytes_left = MAX_PREVIEW_BYTES;
    let fits = |event: &Stripped| {
        let bytes = serde_json::to_vec(event).map_or(usize::MAX, |json| json.len());
        bytes_left.checked_sub(bytes).map(|left| bytes_left = left).is_some()
    };
    let read = |event: &Raw| {
        let event = json::canonical_with_any_numbers(event.get().as_bytes()).ok()?;
        json::from_str(&event).ok().filter(|it: &Stripped| it.content.get().starts_with('{'))
    };
    events.iter().filter_map(read).filter(fits).collect()
}
