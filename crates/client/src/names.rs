//! Getting a user's display name into that user's rooms.
//!
//! The account lists the rooms that are owed it. So one that is out of reach gets it later, also after a restart,
//! and does not fail the request.

use std::sync::Arc;

use futures::{StreamExt, stream};
use roomstate_event::{RoomId, json};
use roomstate_federation::MatrixError;
use roomstate_node::{Condition, Draft};
use roomstate_protocol::{Backoff, Timers};

use crate::accounts::Account;
use crate::api::Api;
use crate::drafts::own_join;
use crate::lost_names::require_own_stay_in;

const ROOMS_AT_ONCE: usize = 8;
const USERS_AT_ONCE: usize = 8;

/// A request's turn at sending a name. Whatever it leaves undone is sent in the background.
pub(crate) struct Naming {
    api: Arc<Api>,
    user: String,
    rooms: Vec<RoomId>,
}

impl Naming {
    /// Stores that some rooms are owed a user's name, together with a `new_name` if there is one.
    pub(crate) async fn begin(
        api: &Arc<Api>,
        user: &str,
        rooms: Vec<RoomId>,
        new_name: Option<Option<String>>,
    ) -> Result<Self, MatrixError> {
        api.being_named.lock().extend(rooms.iter().map(|it| (user.to_owned(), it.clone())));
        let naming = Self { api: api.clone(), user: user.into(), rooms };
        // The turn must outlast the write, or the background could look too early.
        roomstate_node::errors::detached(async move {
            let rooms = naming.rooms.clone();
            naming
                .api
                .accounts
                .edit(&naming.user, move |account| {
                    account.owed_name.extend(rooms);
                    new_name.into_iter().for_each(|it| account.display_name = it);
                })
                .await
                .map(|()| naming)
        })
        .await
    }

    /// Tries each room once.
    pub async fn send(self) {
        send(&self.api, &self.user, self.rooms.clone()).await;
    }
}

impl Drop for Naming {
    fn drop(&mut self) {
        let mut being_named = self.api.being_named.lock();
        for room_id in &self.rooms {
            being_named.extract_if(.., |it| it.0 == self.user && it.1 == *room_id).next();
        }
        self.api.may_owe_names.notify_one();
    }
}

/// Follows a `join` with its user's name, if that has changed since it was drafted. The request for that
/// name may not have seen the room yet.
pub(crate) async fn follow_join(
    api: &Arc<Api>,
    room_id: &RoomId,
    join: &Draft,
) -> Result<(), MatrixError> {
    if let Some(naming) = owe_if_changed(api, room_id, &join.sender, &join.content).await? {
        naming.send().await;
    }
    Ok(())
}

/// Owes a room a user's name, unless the `content` of the user's join has it.
pub(crate) async fn owe_if_changed(
    api: &Arc<Api>,
    room_id: &RoomId,
    user: &str,
    content: &str,
) -> Result<Option<Naming>, MatrixError> {
    let name = json::get(content, "displayname").and_then(json::string);
    if name.as_deref() == api.accounts.display_name(user).as_deref() {
        return Ok(None);
    }
    Naming::begin(api, user, vec![room_id.clone()], None).await.map(Some)
}

/// Sends the names that no request is about to.
pub(crate) async fn keep_sending(api: Arc<Api>) {
    let mut backoff = Backoff::new(&Timers::DEFAULT.retry);
    loop {
        let owed = api.accounts.table.read(|accounts| {
            let being_named = api.being_named.lock();
            let left_over = |(user, account): (&String, &Account)| {
                let is_free =
                    |id: &&RoomId| !being_named.iter().any(|it| (&it.0, &it.1) == (user, *id));
                let rooms = Vec::from_iter(account.owed_name.iter().filter(is_free).cloned());
                (!rooms.is_empty()).then(|| (user.clone(), rooms))
            };
            Vec::from_iter(accounts.iter().filter_map(left_over))
        });
        if owed.is_empty() {
            backoff.reset();
            api.may_owe_names.notified().await;
            continue;
        }
        if api.host.require_records().is_ok() {
            let api = &api;
            let each = |(user, rooms): (String, _)| async move { send(api, &user, rooms).await };
            stream::iter(owed).for_each_concurrent(USERS_AT_ONCE, each).await;
        }
        let pause = backoff.fail(&mut rand::rng());
        tokio::time::sleep(pause).await;
    }
}

/// Has a user set its own membership in a room, which a display name from before that must not replace.
pub(crate) async fn overrule<T>(
    api: &Api,
    user: &str,
    room_id: &RoomId,
    sending: impl Future<Output = Result<T, MatrixError>>,
) -> Result<T, MatrixError> {
    let _turn = api.name_turns.take_at(&[user, room_id]).await;
    if !is_owed(api, user, room_id) {
        return sending.await;
    }
    let [spared, owed] = [(); 2].map(|()| room_id.clone());
    api.accounts.edit(user, move |it| _ = it.owed_name.remove(&spared)).await?;
    let sent = sending.await;
    if sent.as_ref().is_err_and(|it| it.field("event_id").is_none()) {
        api.accounts.edit(user, move |it| _ = it.owed_name.insert(owed)).await?;
        api.may_owe_names.notify_one();
    }
    sent
}

fn is_owed(api: &Api, user: &str, room_id: &RoomId) -> bool {
    api.accounts.table.read(|it| it.get(user).is_some_and(|it| it.owed_name.contains(room_id)))
}

async fn send(api: &Api, user: &str, rooms: Vec<RoomId>) {
    let attempt = |room_id: RoomId| async move {
        let _turn = api.name_turns.take_at(&[user, &room_id]).await;
        is_owed(api, user, &room_id).then_some(())?;
        let name = api.accounts.display_name(user);
        let profile = Draft { condition: Condition::WhileJoined, ..own_join(api, user, None) };
        let sent = match require_own_stay_in(api, user, || vec![room_id.clone()]).await {
            Ok(()) => api.host.send(room_id.clone(), profile, None).await.map(drop),
            refused => refused,
        };
        sent.err().is_none_or(|it| it.retry_after().is_none()).then_some((room_id, name))
    };
    let ended: Vec<_> =
        stream::iter(rooms).map(attempt).buffer_unordered(ROOMS_AT_ONCE).collect().await;
    let settle = move |account: &mut Account| {
        for (room_id, _) in ended.into_iter().flatten().filter(|it| it.1 == account.display_name) {
            account.owed_name.remove(&room_id);
        }
    };
    // Only the disk can fail here, and that stops the server.
    let _ = api.accounts.edit(user, settle).await;
}
