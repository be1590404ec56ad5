//! Restricted rooms: vouching that a user is in one of the rooms that the join rules name.
//!
//! The rules check only that the authoriser may invite, and that its server has signed. That the
//! user is in such a room, only we check, so our signature is the whole gate.

use roomstate_event::{Pdu, RoomId, ServerName, SigningKey, json, server_of};
use roomstate_protocol::join::AUTHORISER;
use roomstate_room::{Position, Power};

use crate::directory::Directory;
use crate::member::Member;
use crate::rooms::{creators, membership_in};
use crate::{Draft, JobError, LiveRoom, Priority, RoomHandle};

/// How many of the rooms that the join rules name are looked at, and how many of our users are
/// tried as the authoriser.
const MAX_TRIED: usize = 32;

/// The join with one of our users as its authoriser, if that is what it was `refused` for.
pub async fn authorise(
    directory: &Directory,
    room: &RoomHandle,
    join: Draft,
    refused: JobError,
) -> Result<Draft, JobError> {
    let membership = json::get(&join.content, "membership").and_then(json::string);
    let is_join = join.event_type == "m.room.member" && membership.as_deref() == Some("join");
    if !is_join || !refused.is_forbidden() {
        return Err(refused);
    }
    let named = room.run(Priority::Join, allowed_rooms).await?.ok_or(refused.clone())?;
    require_in_one_of(directory, &named, &join.sender).await?;
    let choose = move |room: &mut LiveRoom| {
        let own_name = room.context.settings.name.clone();
        with_authoriser_of(room, &own_name, join, refused)
    };
    room.run(Priority::Join, choose).await
}

/// The join with a user of `server` as its authoriser. That server must still vouch for it.
pub fn with_authoriser_of(
    room: &mut LiveRoom,
    server: &ServerName,
    join: Draft,
    refused: JobError,
) -> Result<Draft, JobError> {
    let content = json::canonical(join.content.as_bytes()).map_err(JobError::malformed)?;
    let parents = room.present().parents()?;
    let present = room.state_after(&parents)?;
    if membership_in(room, present, &join.sender)?.as_deref() == Some("ban") {
        return Err(refused);
    }
    for user in likely_authorisers(room, server)? {
        let content = json::with_member(&content, AUTHORISER, &json::quoted(&user));
        let vouched = Draft { content, ..join.clone() };
        if room.present().draft_on(parents.clone(), vouched.clone()).is_ok() {
            return Ok(vouched);
        }
    }
    Err(JobError::NoAuthoriser)
}

/// Signs another server's join that names one of our users as its authoriser, if we can vouch
/// for it. Any other event comes back as it is.
pub async fn countersign(
    (directory, key): (&Directory, &SigningKey),
    room: &RoomHandle,
    join: Pdu,
) -> Result<Pdu, JobError> {
    if !asks_to_vouch(&join, key.server()) {
        return Ok(join);
    }
    let signed = join.try_sign(key).map_err(JobError::malformed)?;
    // Only the user's own server may learn which rooms the user is in.
    room.keys().verify_seeking(&signed, None).await?;
    let named = room.run(Priority::Join, allowed_rooms).await?.ok_or_else(unrestricted)?;
    require_in_one_of(directory, &named, join.sender()).await.map(|()| signed)
}

/// Whether another server's join names a user of `server` as its authoriser. A server that signed an
/// event in the name of one of its own users would forge it.
pub fn asks_to_vouch(join: &Pdu, server: &str) -> bool {
    join.origin() != server && join.required_signers().any(|it| it == server)
}

/// Refuses unless this server, as a member, can vouch for a user's join. It takes no resident's word.
pub async fn vouch_as_member(
    directory: &Directory,
    member: &Member,
    user: &str,
) -> Result<(), JobError> {
    let rules = member.fresh_entry("m.room.join_rules", "").await.map_err(JobError::unavailable)?;
    let named = rules.as_ref().and_then(rooms_allowed_by).ok_or_else(unrestricted)?;
    require_in_one_of(directory, &named, user).await
}

fn unrestricted() -> JobError {
    JobError::forbidden("joins of this room need no authoriser")
}

async fn require_in_one_of(
    directory: &Directory,
    named: &[RoomId],
    user: &str,
) -> Result<(), JobError> {
    let mut checked = 0;
    for room_id in named.iter().filter(|room_id| directory.knows(room_id)).take(MAX_TRIED) {
        match directory.is_joined(room_id, user).await {
            Some(true) => return Ok(()),
            Some(false) => checked += 1,
            None => {}
        }
    }
    Err(match checked == named.len() {
        true => JobError::forbidden("the user is in none of the rooms that allow a join"),
        false => JobError::UnknownAllowedRooms,
    })
}

/// The rooms whose members may join, if this room is restricted.
fn allowed_rooms(room: &mut LiveRoom) -> Result<Option<Vec<RoomId>>, JobError> {
    room.require_serving()?;
    let rules = room.present().settings("m.room.join_rules")?;
    let allowed_by_both = |merged: Option<Vec<RoomId>>, unmerged: Option<Vec<RoomId>>| {
        let (merged, unmerged) = (merged?, unmerged?);
        Some(merged.into_iter().filter(|room_id| unmerged.contains(room_id)).collect())
    };
    Ok(rules.iter().map(rooms_allowed_by).reduce(allowed_by_both).flatten())
}

/// The rooms whose members these join rules let in, if they are restricted.
pub fn rooms_allowed_by(rules: &Pdu) -> Option<Vec<RoomId>> {
    let rule = json::get(rules.content(), "join_rule").and_then(json::string);
    let rule = rule.filter(|rule| rules.version().has_join_rule(rule));
    let conditions = json::get(rules.content(), "allow").into_iter().flat_map(json::elements);
    let rooms = conditions
        .filter(|it| json::get(it, "type") == Some(r#""m.room_membership""#))
        .filter_map(|it| Some(json::string(json::get(it, "room_id")?)?.as_ref().into()));
    matches!(rule.as_deref(), Some("restricted" | "knock_restricted")).then(|| rooms.collect())
}

/// A server's joined users that have a power level of their own, and some that have the default.
fn likely_authorisers(room: &mut LiveRoom, server: &ServerName) -> Result<Vec<String>, JobError> {
    let present = room.present().state()?;
    let mut named = creators(&room.event_at(Position::FIRST)?);
    if let Some(levels) = room.setting(present, "m.room.power_levels")? {
        let users = json::get(levels.content(), "users").into_iter().flat_map(json::members);
        let mut users: Vec<_> = users.collect();
        users.sort_by_key(|(_, level)| std::cmp::Reverse(Power::read(level, levels.version())));
        named.extend(users.into_iter().map(|(user, _)| user.into()));
    }
    let mut users = Vec::new();
    for user in named.into_iter().filter(|user| server_of(user) == Some(server)) {
        if users.len() < MAX_TRIED / 2
            && membership_in(room, present, &user)?.as_deref() == Some("join")
        {
            users.push(user);
        }
    }
    for id in room.joins_of(present, server).into_iter().take(MAX_TRIED / 2) {
        users.push(room.held(&id)?.sender().into());
    }
    Ok(users)
}
