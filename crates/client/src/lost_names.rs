//! Keeping a new account from the rooms of a lost one of the same name.
//!
//! After an accepted loss, nothing here says which names were taken. Rooms do. So such an account is
//! locked once one of its rooms shows that the name is older than it. The operator can give the name back to its owner.

use std::collections::BTreeSet;

use roomstate_event::RoomId;
use roomstate_federation::{MatrixError, now_ms};
use roomstate_node::errors;
use roomstate_users::Reader;

use crate::accounts::{Probation, hash};
use crate::api::Api;

/// That of an account which is made now with the common token, if any loss has ever been accepted.
pub(crate) fn probation_of_new_account(api: &Api) -> Option<Probation> {
    let probation =
        Probation { registered_ts: now_ms(), cleared: BTreeSet::new(), is_locked: false };
    crate::registration_tokens::are_any_retired(&api.retired_tokens).then_some(probation)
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
    let rooms =
        || api.users.readable_rooms(user).into_iter().filter(|it| api.users.holds(it)).collect();
    require_own_name_in(api, user, rooms).await
}

/// The same for certain rooms.
pub(crate) async fn require_own_name_in(
    api: &Api,
    user: &str,
    rooms: impl FnOnce() -> Vec<RoomId>,
) -> Result<(), MatrixError> {
    undecided_among(api, user, rooms).await.map(drop)
}

/// The same, and returns the rooms that cannot tell. Nothing of those may be shown.
pub(crate) async fn undecided_among(
    api: &Api,
    user: &str,
    rooms: impl FnOnce() -> Vec<RoomId>,
) -> Result<Vec<RoomId>, MatrixError> {
    let (probation, mut undecided) =
        (api.accounts.table.read(|it| it.get(user)?.probation.clone()), Vec::new());
    let Some(Probation { registered_ts, cleared, is_locked }) = probation else {
        return Ok(undecided);
    };
    refuse_if(is_locked)?;
    for room_id in rooms().into_iter().filter(|it| !cleared.contains(it)) {
        let search = api.host.has_acted_before(room_id.clone(), user.into(), registered_ts);
        let Some(is_older) = search.await? else {
            undecided.push(room_id);
            continue;
        };
        let note = move |it: &mut Probation| match is_older {
            true => it.is_locked = true,
            false => _ = it.cleared.insert(room_id),
        };
        api.accounts.edit(user, move |account| _ = account.probation.as_mut().map(note)).await?;
        refuse_if(is_older)?;
    }
    Ok(undecided)
}

/// A user's way into a room, once that has shown the name to be no older than the account.
pub(crate) async fn reader(api: &Api, user: &str, room_id: &RoomId) -> Result<Reader, MatrixError> {
    api.limits.reads.take(user, 1)?;
    let reader = api.users.reader(user, room_id).await?;
    match undecided_among(api, user, || vec![room_id.clone()]).await?[..] {
        [] => Ok(reader),
        _ => Err(errors::unavailable(
            "no server of that room has shown whether your name is older than your account",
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
