//! Making the [invites that are owed](crate::owed_invites).

use std::sync::Arc;

use roomstate_event::{RoomId, is_user_of, json};
use roomstate_federation::MatrixError;
use roomstate_node::copied::Row;
use roomstate_node::tables::OWED_INVITES;
use roomstate_node::{Condition, Draft};
use roomstate_protocol::Timers;
use serde_json::{Map, Value, json};

use crate::api::Api;
use crate::drafts::member_draft;
use crate::events::MEMBER;
use crate::owed_invites::Wish;

/// Tries each of a room's invites once, and leaves the rest to the background. Returns why each has failed, by user.
pub(crate) async fn send(api: &Arc<Api>, room_id: &RoomId) -> Map<String, Value> {
    let failed = try_each(api, room_id, false).await;
    retry(api, room_id);
    failed
}

/// Ends an invite that `sender` is still owed, and says whether there was one.
pub(crate) async fn take_back(
    api: &Api,
    room_id: &RoomId,
    [sender, target]: [&str; 2],
) -> Result<bool, MatrixError> {
    let owed = &api.owed_invites;
    let is_owed = owed.wish_for(room_id, target).is_some_and(|it| it.sender == sender);
    // A retry finds the row gone, while that change may lack its copies.
    let is_retry = owed.table.is_unacknowledged(room_id);
    if !is_owed && !is_retry {
        return Ok(false);
    }
    let _turn = owed.turns.take_at(&[room_id, target]).await;
    let wish = owed.wish_for(room_id, target).filter(|it| it.sender == sender);
    if let Some(wish) = &wish {
        end(api, room_id, wish, target).await?;
    }
    owed.table.acknowledge(room_id).await.map(|()| wish.is_some() || is_retry)
}

/// Goes on with the invites that a restart has interrupted.
pub(crate) fn resume(api: &Arc<Api>) {
    let rooms = api.owed_invites.table.read(|rows| Vec::from_iter(rows.keys().cloned()));
    rooms.into_iter().for_each(|it| retry(api, &it.into()));
}

/// Goes on with those that a replica has handed back, if the row is of this table.
pub(crate) fn restore(api: &Arc<Api>, row: &Row) {
    if row.is_in(OWED_INVITES) {
        api.owed_invites.table.restore(row);
        retry(api, &String::from_utf8_lossy(&row.key).as_ref().into());
    }
}

fn retry(api: &Arc<Api>, room_id: &RoomId) {
    if api.owed_invites.retried.lock().insert(room_id.clone()) {
        api.context.stop.spawn(keep_trying(api.clone(), room_id.clone()));
    }
}

async fn keep_trying(api: Arc<Api>, room_id: RoomId) {
    let (owed, pauses) = (&api.owed_invites, Timers::DEFAULT.matrix.invite_looks);
    let age_unless_over = || {
        let (mut retried, wish) = (owed.retried.lock(), owed.table.get(&room_id));
        wish.is_none().then(|| retried.remove(&room_id));
        wish.map(|it| it.age())
    };
    while let Some(age) = age_unless_over() {
        tokio::time::sleep((age / 4).clamp(*pauses.start(), *pauses.end())).await;
        if api.host.require_records().is_ok() {
            try_each(&api, &room_id, true).await;
        }
    }
}

async fn try_each(api: &Api, room_id: &RoomId, is_retry: bool) -> Map<String, Value> {
    let (owed, mut failed) = (&api.owed_invites, Map::new());
    for user in owed.table.get(room_id).into_iter().flat_map(|it| it.invited) {
        let _turn = owed.turns.take_at(&[room_id, &user]).await;
        let Some(wish) = owed.wish_for(room_id, &user) else { continue };
        if let Err(mut error) = invite(api, room_id, &wish, &user, is_retry).await {
            let is_owed = !is_final(&error) && wish.age() < Timers::DEFAULT.matrix.removal_notice;
            is_owed.then(|| error.message += ". It is tried again for a week");
            failed.insert(user.clone(), error.message.into());
            if is_owed {
                continue;
            }
        }
        // Only the disk can fail here, and that stops the server.
        let _ = end(api, room_id, &wish, &user).await;
    }
    failed
}

/// Succeeds once the invite is acknowledged, or the room has another membership for its user.
async fn invite(
    api: &Api,
    room_id: &RoomId,
    wish: &Wish,
    user: &str,
    is_retry: bool,
) -> Result<(), MatrixError> {
    let (draft, txn_id) = request_for(api, wish, user);
    let send = |txn_id| api.host.send(room_id.clone(), draft.clone(), txn_id);
    let sent = match send(txn_id.clone()).await {
        // The room may have moved on so far that the event of the first try is refused, and a new one is not.
        Err(error) if is_final(&error) && txn_id.is_some() && is_retry => send(None).await,
        sent => sent,
    };
    let error = match sent {
        Ok(_) => return Ok(()),
        Err(error) if is_final(&error) => return Err(error),
        Err(error) => error,
    };
    // The invite itself may be there, and lack its copies.
    let entry = api.users.reader(&wish.sender, room_id).await?.entry(MEMBER, user).await?;
    let content = json::canonical(draft.content.as_bytes()).map_err(MatrixError::internal)?;
    entry.filter(|it| it.pdu.content() != content).map(drop).ok_or(error)
}

/// The invite, with a transaction if another server has to sign it. That server shows it at once, and its answer may
/// be lost. Each try therefore brings the same event, which reopens nothing that its user has declined.
fn request_for(api: &Api, wish: &Wish, user: &str) -> (Draft, Option<String>) {
    let mut content = json!({"membership": "invite"});
    wish.is_direct.then(|| content["is_direct"] = true.into());
    let draft = member_draft(api, [&wish.sender, user], content, None);
    let is_remote = !is_user_of(&api.context.settings.name, user);
    let txn_id = is_remote.then(|| format!("owed invite of {user}"));
    (Draft { condition: Condition::InPlaceOf(None), ..draft }, txn_id)
}

async fn end(api: &Api, room_id: &RoomId, wish: &Wish, user: &str) -> Result<(), MatrixError> {
    if let (draft, Some(txn_id)) = request_for(api, wish, user) {
        api.host.give_up_sending(room_id.clone(), draft, txn_id).await?;
    }
    api.owed_invites.end(room_id, user).await
}

/// A proxy gives a bare 404 while its server is down.
fn is_final(error: &MatrixError) -> bool {
    matches!(error.status.as_u16(), 400 | 403 | 413) || error.errcode == "M_NOT_FOUND"
}
