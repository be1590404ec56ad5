//! Getting a user's display name into that user's rooms.
//!
//! The account lists the rooms that are owed it. So one that is out of reach gets it later, also after a restart,
//! and does not fail the request.

use std::sync::Arc;

use futures::{StreamExt, stream};
use roomstate_event::RoomId;
use roomstate_federation::MatrixError;
use roomstate_node::{Condition, Draft};
use roomstate_protocol::{Backoff, Timers};

use crate::accounts::Account;
use crate::api::Api;
use crate::drafts::own_join;

const ROOMS_AT_ONCE: usize = 8;
const USERS_AT_ONCE: usize = 8;

/// A request's turn at sending a name. Whatever it leaves undone is sent in the background.
pub struct Naming {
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

async fn send(api: &Api, user: &str, rooms: Vec<RoomId>) {
    let name = api.accounts.display_name(user);
    let profile = Draft { condition: Condition::WhileJoined, ..own_join(api, user, None) };
    let attempt = |room_id: RoomId| {
        let sending = api.host.send(room_id.clone(), profile.clone(), None);
        async move { (room_id, sending.await.is_err_and(|it| it.retry_after().is_some())) }
    };
    let outcomes: Vec<_> =
        stream::iter(rooms).map(attempt).buffer_unordered(ROOMS_AT_ONCE).collect().await;
    let settle = move |account: &mut Account| {
        for (room_id, may_pass_later) in outcomes {
            // This name may have come after a newer one.
            match may_pass_later || account.display_name != name {
                true => account.owed_name.insert(room_id),
                false => account.owed_name.remove(&room_id),
            };
        }
    };
    // Only the disk can fail here, and that stops the server.
    let _ = api.accounts.edit(user, settle).await;
}
