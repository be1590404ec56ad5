//! How many rooms a user may have this server hold.

use std::collections::BTreeSet;
use std::sync::Arc;

use roomstate_event::RoomId;
use roomstate_federation::MatrixError;
use roomstate_node::errors;

use crate::api::Api;

const MAX_ROOMS_PER_USER: usize = 2000;
/// One user must not take all the places that the server has for joins under way.
const MAX_JOINS_PER_USER: usize = 320;
/// One in this many of `limits.rooms` is kept for the operator.
const OPERATORS_SHARE: usize = 10;
/// A user gets a further room only while this many are free for each that the user has.
const FREE_FOR_EACH_ROOM: usize = 4;

/// A place for a room that is about to be joined or created.
pub(crate) struct Reservation(Arc<Api>, (Option<RoomId>, String));

/// Refuses unless a user may have one more room. Those who have most are refused first, so that a few cannot take all.
pub(crate) async fn reserve(
    api: &Arc<Api>,
    user: &str,
    room_id: Option<&RoomId>,
) -> Result<Reservation, MatrixError> {
    let (held, most) = (api.users.count_rooms_of(user).await?, api.context.settings.limits.rooms);
    let (mut reserved, wanted) = (api.reserved.lock(), (room_id.cloned(), user.to_owned()));
    let joins = api.host.unplaced_joins().into_iter().map(|(room_id, user)| (Some(room_id), user));
    let mut coming = BTreeSet::from_iter(joins.chain(reserved.iter().cloned()));
    coming.retain(|it| *it != wanted && !it.0.as_ref().is_some_and(|id| api.users.holds(id)));
    let own_coming = coming.iter().filter(|it| it.1 == user).count();
    if own_coming >= MAX_JOINS_PER_USER {
        return Err(errors::overloaded(format!(
            "a user may have {MAX_JOINS_PER_USER} joins under way"
        )));
    }
    let (own, free) =
        (held + own_coming, most.saturating_sub(api.users.count_held() + coming.len()));
    if own >= MAX_ROOMS_PER_USER || free <= (most / OPERATORS_SHARE).max(own * FREE_FOR_EACH_ROOM) {
        return Err(MatrixError::forbidden(format!(
            "this server has no place for a further room of a user who has been in {own}"
        )));
    }
    reserved.push(wanted.clone());
    Ok(Reservation(api.clone(), wanted))
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.reserved.lock().extract_if(.., |it| *it == self.1).next();
    }
}
