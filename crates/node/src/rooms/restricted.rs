//! Restricted rooms: vouching that a user is in one of the rooms that the join rules name.
//!
//! The rules check only that the authoriser may invite, and that its server has signed. That the
//! user is in such a room, only we check, so our signature is the whole gate.

use roomstate_event::{Pdu, SigningKey, json, server_of};
use roomstate_protocol::join::AUTHORISER;
use roomstate_room::{Position, Power};
use serde_json::{Map, Value};

use super::{Rooms, creators, membership_in};
use crate::{Draft, JobError, LiveRoom, Priority, RoomHandle};

/// How many of the rooms that the join rules name are looked at, and how many of our users are
/// tried as the authoriser.
const MAX_TRIED: usize = 32;

/// The join with one of our users as its authoriser, if that is what it was `refused` for.
pub async fn authorise(
    rooms: &Rooms,
    room: &RoomHandle,
    join: Draft,
    refused: JobError,
) -> Result<Draft, JobError> {
    let mut content: Map<_, _> = serde_json::from_str(&join.content).unwrap_or_default();
    let is_join =
        join.event_type == "m.room.member" && content.get("membership") == Some(&"join".into());
    if !is_join || !refused.is_forbidden() {
        return Err(refused);
    }
    check_conditions(rooms, room, &join.sender, refused.clone()).await?;
    let choose = move |room: &mut LiveRoom| {
        let parents = room.present().parents()?;
        let present = room.state_after(&parents)?;
        if membership_in(room, present, &join.sender)?.as_deref() == Some("ban") {
            return Err(refused);
        }
        for user in likely_authorisers(room)? {
            content.insert(AUTHORISER.into(), user.into());
            let content = Value::Object(content.clone()).to_string();
            let vouched = Draft { content, ..join.clone() };
            if room.present().draft_on(parents.clone(), vouched.clone()).is_ok() {
                return Ok(vouched);
            }
        }
        Err(JobError::NoAuthoriser)
    };
    room.run(Priority::Join, choose).await
}

/// Signs another server's join that names one of our users as its authoriser, if we can vouch
/// for it. Any other event comes back as it is.
pub async fn countersign(
    (rooms, key): (&Rooms, &SigningKey),
    room: &RoomHandle,
    join: Pdu,
) -> Result<Pdu, JobError> {
    // Signing an event in the name of one of our own users would forge it.
    if join.origin() == key.server() || !join.required_signers().any(|it| it == key.server()) {
        return Ok(join);
    }
    // Parsing it as others will catches an event that the signature makes too large.
    let signed = join.sign(key).to_json();
    let signed = Pdu::parse(signed.as_bytes(), join.version()).map_err(JobError::malformed)?;
    // Only the user's own server may learn which rooms the user is in.
    room.keys().verify_seeking(&signed, None).await?;
    let refused = JobError::forbidden("joins of this room need no authoriser");
    check_conditions(rooms, room, join.sender(), refused).await.map(|()| signed)
}

async fn check_conditions(
    rooms: &Rooms,
    room: &RoomHandle,
    user: &str,
    if_unrestricted: JobError,
) -> Result<(), JobError> {
    let named = room.run(Priority::Join, allowed_rooms).await?.ok_or(if_unrestricted)?;
    let mut checked = 0;
    for other in named.iter().filter_map(|room_id| rooms.get(&room_id.into())).take(MAX_TRIED) {
        let (own_name, user) = (rooms.context().settings.name.clone(), user.to_owned());
        let look = move |room: &mut LiveRoom| {
            room.require_serving()?;
            let present = room.present().state()?;
            // A server that has left is not told who else does.
            let is_informed = room.has_joined_member(present, &own_name);
            is_informed.then(|| membership_in(room, present, &user)).transpose()
        };
        match other.run(Priority::Join, look).await {
            Ok(Some(Some(membership))) if membership == "join" => return Ok(()),
            Ok(Some(_)) => checked += 1,
            Ok(None) | Err(_) => {}
        }
    }
    Err(match checked == named.len() {
        true => JobError::forbidden("the user is in none of the rooms that allow a join"),
        false => JobError::UnknownAllowedRooms,
    })
}

/// The rooms whose members may join, if this room is restricted.
fn allowed_rooms(room: &mut LiveRoom) -> Result<Option<Vec<String>>, JobError> {
    room.require_serving()?;
    let present = room.present().state()?;
    let Some(rules) = room.setting(present, "m.room.join_rules")? else { return Ok(None) };
    let rule = json::get(rules.content(), "join_rule").and_then(json::string);
    let rule = rule.filter(|rule| rules.version().has_join_rule(rule));
    let conditions = json::get(rules.content(), "allow").into_iter().flat_map(json::elements);
    let rooms = conditions
        .filter(|it| json::get(it, "type") == Some(r#""m.room_membership""#))
        .filter_map(|it| Some(json::string(json::get(it, "room_id")?)?.into()));
    Ok(matches!(rule.as_deref(), Some("restricted" | "knock_restricted")).then(|| rooms.collect()))
}

/// Our joined users that have a power level of their own, and some that have the default.
fn likely_authorisers(room: &mut LiveRoom) -> Result<Vec<String>, JobError> {
    let (present, own_name) = (room.present().state()?, room.context.settings.name.clone());
    let mut named = creators(&room.event_at(Position::FIRST)?);
    if let Some(levels) = room.setting(present, "m.room.power_levels")? {
        let users = json::get(levels.content(), "users").into_iter().flat_map(json::members);
        let mut users: Vec<_> = users.collect();
        users.sort_by_key(|(_, level)| std::cmp::Reverse(Power::read(level, levels.version())));
        named.extend(users.into_iter().map(|(user, _)| user.into()));
    }
    let mut users = Vec::new();
    for user in named.into_iter().filter(|user| server_of(user) == Some(&own_name)) {
        if users.len() < MAX_TRIED / 2
            && membership_in(room, present, &user)?.as_deref() == Some("join")
        {
            users.push(user);
        }
    }
    for id in room.joins_of(present, &own_name).into_iter().take(MAX_TRIED / 2) {
        users.push(room.held(&id)?.sender().into());
    }
    Ok(users)
}
