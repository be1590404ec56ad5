//! Keeping a new account from the rooms of a lost one of the same name.
//!
//! After an accepted loss, nothing here says which names were taken. Rooms do. So such an account is
//! locked once one of its rooms shows that the name is older than it. The operator can give the name back to its owner.
//!
//! Which events count as older is decided by [`roomstate_protocol::lost_names`].
//!
//! An older invite locks nothing, since anybody can invite any name, under any date. It only opens no room.
//! Nor does the membership of a space, unless that space has shown the name to be the account's own.
//! An older power locks nothing either, since any room can give one to any name. It keeps the user from writing there.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use roomstate_event::RoomId;
use roomstate_federation::{MatrixError, now_ms};
use roomstate_node::errors;
use roomstate_protocol::Timers;
use roomstate_protocol::lost_names::{Account, Admission, Power, Tag};
use roomstate_users::Reader;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::accounts::{Probation, hash, random_text};
use crate::api::Api;

const TAG_LENGTH: usize = 16;

/// Why a room has not shown that a name is its account's own.
#[derive(Clone, Copy, PartialEq)]
enum Doubt {
    Unanswered,
    /// The user has yet to answer an invite that is older than the account.
    OlderInvite,
    /// The user's latest stay may rest on what a lost account was given.
    Stay,
    /// The name's first join there lacks the account's tag.
    OlderJoin,
    /// The user has a power there that is older than the account.
    OlderPower,
}

/// That of an account which is made now with the common token, if any loss has ever been accepted.
pub(crate) fn probation_of_new_account(api: &Api, user: &str) -> Option<Probation> {
    crate::registration_tokens::are_any_retired(&api.retired_tokens).then(|| Probation {
        registered_ts: now_ms(),
        tag: Some(random_text(TAG_LENGTH)),
        older_invites: api.host.open_invites(user, None).into_iter().collect(),
        cleared: BTreeSet::new(),
        is_locked: false,
        withheld: BTreeSet::new(),
    })
}

/// The tag of an account on probation, with its own open invites to a room.
pub(crate) fn tag_of(api: &Api, user: &str, room_id: Option<&RoomId>) -> Option<Tag> {
    let id = api.accounts.table.read(|it| it.get(user)?.probation.as_ref()?.tag.clone())?;
    let mut invites = room_id.map_or(Vec::new(), |it| api.host.open_invites(user, Some(it)));
    api.accounts.table.read(|accounts| {
        let probation = accounts.get(user).and_then(|it| it.probation.as_ref());
        invites.retain(|id| probation.is_some_and(|it| !it.older_invites.contains(id)));
    });
    Some(Tag { id, invites })
}

/// The name that the operator gives back to whoever has this token.
pub(crate) fn returned_to(api: &Api, token: &str) -> Option<String> {
    let mut returned =
        api.context.settings.client.returned_names.iter().filter_map(|it| it.split_once(':'));
    returned.find(|it| hash(it.1) == hash(token)).map(|it| it.0.to_lowercase())
}

/// Refuses an account that has come upon the rooms of another. Call it after learning a user's place in a room, and before acting on that.
pub(crate) async fn require_own_name(api: &Api, user: &str) -> Result<(), MatrixError> {
    // Nobody may answer any more about a room that this server is out of. That must not hold up the others.
    // Nor must a withheld one, which has answered once, and is asked again by each sync and each use of it.
    let rooms = || {
        let (readable, withheld) = (api.users.readable_rooms(user), withheld_from(api, user));
        readable.into_iter().filter(|it| api.users.holds(it) && !withheld.contains(it)).collect()
    };
    doubts_about(api, user, rooms).await.map(drop)
}

/// The same for certain rooms. Returns those of which a sync may show nothing.
pub(crate) async fn undecided_among(
    api: &Api,
    user: &str,
    rooms: impl FnOnce() -> Vec<RoomId>,
) -> Result<Vec<RoomId>, MatrixError> {
    let withheld = withheld_from(api, user);
    let doubts =
        doubts_unless_silent(api, user, rooms, |it| withheld.contains(it)).await?.into_iter();
    let doubts =
        doubts.filter(|it| matches!(it.1, Doubt::Unanswered | Doubt::Stay | Doubt::OlderJoin));
    let rooms = Vec::from_iter(doubts.map(|it| it.0));
    let new = rooms.clone();
    if rooms.iter().any(|it| !withheld.contains(it)) {
        edit_probation(api, user, move |it| it.withheld.extend(new)).await?;
    }
    Ok(rooms)
}

/// Has such rooms come anew that are in doubt no more. The user's tokens have passed what was left out.
///
/// A room that cannot answer stays withheld. One that is slow comes with a later sync.
pub(crate) async fn renew_withheld(api: &Arc<Api>, user: &str) {
    let mut rooms = Vec::from_iter(withheld_from(api, user));
    rooms.retain(|it| api.users.holds(it));
    if rooms.is_empty() {
        return;
    }
    let (done, is_done) = oneshot::channel::<()>();
    let (shared, user) = (api.clone(), user.to_owned());
    api.context.stop.spawn(async move {
        join_all(rooms.into_iter().map(|it| renew(&shared, &user, it))).await;
        drop(done);
    });
    let _ = timeout(Timers::DEFAULT.feed.member_gap_hedge, is_done).await;
}

async fn renew(api: &Api, user: &str, room_id: RoomId) -> Result<(), MatrixError> {
    doubts_about(api, user, || vec![room_id.clone()]).await?;
    let cleared = api.accounts.table.read(|it| Some(it.get(user)?.probation.clone()?.cleared));
    if cleared.is_some_and(|it| it.contains(&room_id)) {
        api.users.give_anew(&room_id).await?;
        edit_probation(api, user, move |it| _ = it.withheld.remove(&room_id)).await?;
    }
    Ok(())
}

fn withheld_from(api: &Api, user: &str) -> BTreeSet<RoomId> {
    let withheld =
        api.accounts.table.read(|it| Some(it.get(user)?.probation.as_ref()?.withheld.clone()));
    withheld.unwrap_or_default()
}

async fn edit_probation(
    api: &Api,
    user: &str,
    change: impl FnOnce(&mut Probation) + Send + 'static,
) -> Result<(), MatrixError> {
    api.accounts.edit(user, move |account| _ = account.probation.as_mut().map(change)).await?;
    Ok(())
}

/// Whether an account is on probation, and a room has yet to show that its name is its own.
pub(crate) fn is_uncleared_in(api: &Api, user: &str, room_id: &RoomId) -> bool {
    let is_uncleared = |it: &Probation| !it.cleared.contains(room_id);
    api.accounts
        .table
        .read(|it| it.get(user).and_then(|it| it.probation.as_ref()).is_some_and(is_uncleared))
}

/// Refuses a join that would take up an invite or a stay from before its account.
pub(crate) async fn require_own_way_in(
    api: &Api,
    user: &str,
    room_id: &RoomId,
) -> Result<(), MatrixError> {
    let doubts = doubts_about(api, user, || vec![room_id.clone()]).await?;
    refuse_for(&doubts, &[Doubt::OlderJoin, Doubt::OlderInvite])
}

/// Refuses to write into a room in which the user's stay is in doubt. Of another server's room, this one learns that only by the join.
pub(crate) async fn require_own_stay(
    api: &Api,
    user: &str,
    room_id: &RoomId,
) -> Result<(), MatrixError> {
    require_own_name(api, user).await?;
    let held = || Vec::from_iter(api.users.holds(room_id).then(|| room_id.clone()));
    require_own_stay_in(api, user, held).await
}

/// The same for certain rooms alone.
pub(crate) async fn require_own_stay_in(
    api: &Api,
    user: &str,
    rooms: impl FnOnce() -> Vec<RoomId>,
) -> Result<(), MatrixError> {
    let doubts = doubts_about(api, user, rooms).await?;
    refuse_for(&doubts, &[Doubt::OlderJoin, Doubt::Stay, Doubt::OlderPower])
}

/// Asks some rooms, unless they have cleared the account. A room does so once, and only after a join.
async fn doubts_about(
    api: &Api,
    user: &str,
    rooms: impl FnOnce() -> Vec<RoomId>,
) -> Result<Vec<(RoomId, Doubt)>, MatrixError> {
    doubts_unless_silent(api, user, rooms, |_| false).await
}

/// The same, where a room that `may_be_silent` is [unanswered](Doubt::Unanswered) if it fails. Only a caller that
/// gives nothing of such a room may allow that.
async fn doubts_unless_silent(
    api: &Api,
    user: &str,
    rooms: impl FnOnce() -> Vec<RoomId>,
    may_be_silent: impl Fn(&RoomId) -> bool,
) -> Result<Vec<(RoomId, Doubt)>, MatrixError> {
    let (probation, mut doubts) =
        (api.accounts.table.read(|it| it.get(user)?.probation.clone()), Vec::new());
    let Some(Probation { registered_ts, cleared, is_locked, .. }) = probation else {
        return Ok(doubts);
    };
    refuse_if(is_locked)?;
    for room_id in rooms().into_iter().filter(|it| !cleared.contains(it)) {
        let tag = tag_of(api, user, Some(&room_id));
        let past = api
            .host
            .past_of(room_id.clone(), Account { user: user.into(), registered_ts, tag })
            .await;
        let Some(past) = past.or_else(|it| may_be_silent(&room_id).then_some(None).ok_or(it))?
        else {
            doubts.push((room_id, Doubt::Unanswered));
            continue;
        };
        let of_stay = match &past.admission {
            Some(Admission::OlderJoin) => Some(Doubt::OlderJoin),
            Some(Admission::OlderInvite) => Some(Doubt::Stay),
            Some(Admission::Restricted(spaces)) => {
                (!spaces.iter().any(|it| cleared.contains(it))).then_some(Doubt::Stay)
            }
            Some(Admission::Other) | None => None,
        };
        let of_power = match &past.power {
            Some(Power::CopiedFrom(room_id)) if cleared.contains(room_id) => None,
            power => power.as_ref().map(|_| Doubt::OlderPower),
        };
        let found = [of_power, past.is_invited.then_some(Doubt::OlderInvite), of_stay];
        let is_older = past.has_acted;
        if !is_older && (past.admission.is_none() || found.iter().any(Option::is_some)) {
            doubts.extend(found.into_iter().flatten().map(|it| (room_id.clone(), it)));
            continue;
        }
        let note = move |it: &mut Probation| match is_older {
            true => it.is_locked = true,
            false => _ = it.cleared.insert(room_id),
        };
        edit_probation(api, user, note).await?;
        refuse_if(is_older)?;
    }
    Ok(doubts)
}

/// A user's way into a room, once that has shown the name to be no older than the account.
pub(crate) async fn reader(api: &Api, user: &str, room_id: &RoomId) -> Result<Reader, MatrixError> {
    api.limits.reads.take(user, 1)?;
    let reader = api.users.reader(user, room_id).await?;
    let doubts = doubts_about(api, user, || vec![room_id.clone()]).await?;
    refuse_for(&doubts, &[Doubt::Unanswered, Doubt::OlderJoin, Doubt::Stay]).map(|()| reader)
}

fn refuse_for(doubts: &[(RoomId, Doubt)], kinds: &[Doubt]) -> Result<(), MatrixError> {
    match kinds.iter().find(|kind| doubts.iter().any(|it| it.1 == **kind)) {
        None => Ok(()),
        Some(Doubt::Unanswered) => Err(errors::unavailable(
            "no server of that room has shown whether your name is older than your account",
        )),
        Some(Doubt::OlderInvite | Doubt::Stay) => Err(MatrixError::forbidden(
            "the invite or the space that lets you into that room may be that of an account which the server \
             has lost. Leave the room, and ask for a new invite",
        )),
        Some(Doubt::OlderJoin) => Err(MatrixError::forbidden(
            "your name's first join of that room is not shown to be your account's, so it may be that of an \
             account which the server has lost. Have the operator add your name to `client.returned_names`",
        )),
        Some(Doubt::OlderPower) => Err(MatrixError::forbidden(
            "your name had a power in that room before your account joined it, so that may be an account's which \
             the server has lost. Have the room take that power away, or the operator add your name to \
             `client.returned_names`",
        )),
    }
}

fn refuse_if(is_locked: bool) -> Result<(), MatrixError> {
    match is_locked {
        true => Err(MatrixError::forbidden(
            "this name belonged to an account that the server has lost. If that was yours, \
             have the operator add it to `client.returned_names`, and register again",
        )),
        false => Ok(()),
    }
}
