//! Creating a room.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::http::StatusCode;
use roomstate_event::json::Raw;
use roomstate_event::{RoomId, RoomVersion, json};
use roomstate_federation::MatrixError;
use roomstate_node::{Draft, NewRoom, errors};
use roomstate_protocol::keys::NOTARIES_FIELD;
use ruma::RoomAliasId;
use ruma::api::client::room::Visibility;
use ruma::api::client::room::create_room::v3::{Request, RoomPreset};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::aliases;
use super::sending::checked_draft;
use crate::accounts::{Session, hash};
use crate::api::{Alias, Api};
use crate::drafts::own_join;
use crate::events::MEMBER;
use crate::owed_invites::Wish;
use crate::wire::{Answer, Call, reply_json};
use crate::{inviting, places};

pub(super) const DEFAULT_VERSION: RoomVersion = RoomVersion::V12;
const MAX_INITIAL_EVENTS: usize = 100;
const POWER_LEVELS: &str = "m.room.power_levels";

#[derive(Deserialize)]
struct InitialEvent {
    r#type: String,
    #[serde(default)]
    state_key: String,
    content: Raw,
}

pub(super) async fn create_room(
    Call { api, body, .. }: Call,
    Session { user, .. }: Session,
    request: Request,
) -> Answer {
    let version = match &request.room_version {
        None => DEFAULT_VERSION,
        Some(wanted) => RoomVersion::ALL
            .into_iter()
            .find(|it| it.as_str() == wanted.as_str())
            .ok_or_else(|| {
                MatrixError::new(
                    StatusCode::BAD_REQUEST,
                    "M_UNSUPPORTED_ROOM_VERSION",
                    "this server has room versions 6 to 12",
                )
            })?,
    };
    if request.initial_state.len().max(request.invite.len()) > MAX_INITIAL_EVENTS {
        return Err(MatrixError::invalid_param(format!(
            "`initial_state` and `invite` have at most {MAX_INITIAL_EVENTS} each"
        )));
    }
    let alias = request
        .room_alias_name
        .as_ref()
        .map(|it| RoomAliasId::parse(format!("#{it}:{}", api.name())));
    let alias = alias.transpose().map_err(MatrixError::invalid_param)?;
    let drafts = first_events(&api, &user, &request, version, alias.as_deref())?;
    let creation_content = creation_content(&request, version)?;
    api.limits.sends.take(&user, 1 + request.initial_state.len() + request.invite.len())?;
    // The rest of `NewRoom` is for those who have no drafts.
    let new = NewRoom {
        creator: user.clone(),
        version,
        join_rule: String::new(),
        name: None,
        creation_content,
    };
    errors::detached(async move {
        let fingerprint = hash(&format!("{user} {}", String::from_utf8_lossy(&body)));
        let join = drafts[0].clone();
        let wish = Wish::new(&user, &request.invite, request.is_direct);
        let room_id = create_once(&api, fingerprint, (new, drafts), alias.as_deref(), wish).await?;
        // An error would make the client create the room again.
        let failed = inviting::send(&api, &room_id).await;
        crate::names::follow_join(&api, &room_id, &join).await?;
        api.users.settle(&room_id).await?;
        let mut answer = json!({"room_id": room_id});
        (!failed.is_empty()).then(|| answer["org.roomstate.failed_invites"] = failed.into());
        reply_json(answer)
    })
    .await
}

/// Creates the room and its alias, and owes its invites. The retry of a request that was refused halfway goes on
/// from there.
async fn create_once(
    api: &Arc<Api>,
    fingerprint: String,
    (new, drafts): (NewRoom, Vec<Draft>),
    alias: Option<&RoomAliasId>,
    wish: Wish,
) -> Result<RoomId, MatrixError> {
    let (mut unfinished, creator) = (api.naming.lock().await, new.creator.clone());
    // Every request for a chat with one user is the same, and must not lead to a room that is in use.
    let left = unfinished.remove(&fingerprint).filter(|id| match alias {
        Some(alias) => api.aliases.get(alias.as_str()).is_some_and(|it| it.room_id == *id),
        None => api.host.has_only(id, drafts.len()),
    });
    let room_id = if let Some(room_id) = left {
        unfinished.insert(fingerprint.clone(), room_id.clone());
        if let Some(alias) = alias {
            api.aliases.acknowledge(alias.as_str()).await?;
        }
        room_id
    } else {
        let _place = places::reserve(api, &creator, None).await?;
        api.owed_invites.require_room_for(&wish)?;
        let taken =
            MatrixError::new(StatusCode::BAD_REQUEST, "M_ROOM_IN_USE", "that alias is taken");
        if let Some(alias) = alias {
            aliases::require_free(api, alias, &creator, taken).await?;
        }
        let room_id = api.host.create_room(new, drafts, fingerprint.clone()).await?;
        unfinished.insert(fingerprint.clone(), room_id.clone());
        if let Some(alias) = alias {
            aliases::add(api, alias, Alias { room_id: room_id.clone(), creator }).await?;
        }
        room_id
    };
    api.owed_invites.owe(&room_id, wish).await?;
    unfinished.remove(&fingerprint);
    Ok(room_id)
}

fn preset_of(request: &Request) -> RoomPreset {
    let by_visibility = match request.visibility {
        Visibility::Public => RoomPreset::PublicChat,
        _ => RoomPreset::PrivateChat,
    };
    request.preset.clone().unwrap_or(by_visibility)
}

/// The invited users of a trusted chat, who get the creator's power.
fn equals_of(request: &Request) -> impl Iterator<Item = String> {
    let is_trusted = preset_of(request) == RoomPreset::TrustedPrivateChat;
    request.invite.iter().filter(move |_| is_trusted).map(ToString::to_string)
}

fn creation_content(
    request: &Request,
    version: RoomVersion,
) -> Result<BTreeMap<String, Raw>, MatrixError> {
    let given = request.creation_content.as_ref().map_or("{}", |it| it.json().get());
    let given = checked_draft("", "m.room.create", None, given.as_bytes())?.content;
    let mut content: BTreeMap<String, Raw> =
        json::from_str(&given).map_err(MatrixError::bad_json)?;
    // Whose keys count in a room is the operator's choice.
    content.retain(|key, _| ![NOTARIES_FIELD, "creator"].contains(&&**key));
    if version.privileged_creators() && equals_of(request).next().is_some() {
        let named = content.get("additional_creators").map(|it| json::from_str(it.get()));
        let mut creators: Vec<String> =
            named.transpose().map_err(MatrixError::bad_json)?.unwrap_or_default();
        creators.extend(equals_of(request));
        content.insert(
            "additional_creators".into(),
            Raw::of(&creators).map_err(MatrixError::internal)?,
        );
    }
    Ok(content)
}

/// The events after the create event, in the spec's order. A later one for the same entry takes the earlier one's place.
fn first_events(
    api: &Api,
    user: &str,
    request: &Request,
    version: RoomVersion,
    alias: Option<&RoomAliasId>,
) -> Result<Vec<Draft>, MatrixError> {
    let is_public = preset_of(request) == RoomPreset::PublicChat;
    let setting = |event_type: &str, content: Value| {
        checked_draft(user, event_type, Some(String::new()), content.to_string().as_bytes())
    };
    let mut events = vec![
        own_join(api, user, None),
        setting(POWER_LEVELS, power_levels(user, request, version))?,
    ];
    events.extend(
        alias.map(|it| setting("m.room.canonical_alias", json!({"alias": it}))).transpose()?,
    );
    events.push(setting(
        "m.room.join_rules",
        json!({"join_rule": if is_public { "public" } else { "invite" }}),
    )?);
    events.push(setting("m.room.history_visibility", json!({"history_visibility": "shared"}))?);
    for event in &request.initial_state {
        let InitialEvent { r#type, state_key, content } =
            json::from_str(event.json().get()).map_err(MatrixError::bad_json)?;
        let draft = checked_draft(user, &r#type, Some(state_key), content.get().as_bytes())?;
        match &*r#type {
            MEMBER | "m.room.create" => {
                return Err(MatrixError::invalid_param(format!(
                    "`initial_state` cannot have {}",
                    r#type
                )));
            }
            "m.room.canonical_alias" if alias.is_some() => continue,
            "m.room.canonical_alias" => {
                aliases::check_canonical(api, None, ["{}", &draft.content])?
            }
            _ => {}
        }
        events.push(draft);
    }
    events.extend(
        request.name.as_ref().map(|it| setting("m.room.name", json!({"name": it}))).transpose()?,
    );
    events.extend(
        request
            .topic
            .as_ref()
            .map(|it| setting("m.room.topic", json!({"topic": it})))
            .transpose()?,
    );
    let mut distinct = Vec::<Draft>::new();
    for event in events {
        match distinct
            .iter_mut()
            .find(|it| (&it.event_type, &it.state_key) == (&event.event_type, &event.state_key))
        {
            Some(earlier) => *earlier = event,
            None => distinct.push(event),
        }
    }
    if let Some(given) = &request.power_level_content_override {
        let given = checked_draft(user, POWER_LEVELS, None, given.json().get().as_bytes())?.content;
        let levels = &mut distinct[1].content;
        json::members(&given)
            .for_each(|(key, value)| *levels = json::with_member(levels, &key, value));
    }
    Ok(distinct)
}

fn power_levels(user: &str, request: &Request, version: RoomVersion) -> Value {
    let admins = [user.to_owned()].into_iter().chain(equals_of(request));
    let admins = admins.filter(|_| !version.privileged_creators()).map(|it| (it, 100.into()));
    json!({
        "users": Map::from_iter(admins),
        "users_default": 0,
        "events": {
            POWER_LEVELS: 100,
            "m.room.history_visibility": 100,
            "m.room.server_acl": 100,
            "m.room.encryption": 100,
            "m.room.tombstone": if version.privileged_creators() { 150 } else { 100 },
        },
        "events_default": 0,
        "state_default": 50,
        "ban": 50,
        "kick": 50,
        "redact": 50,
        "invite": if preset_of(request) == RoomPreset::PublicChat { 50 } else { 0 },
    })
}
