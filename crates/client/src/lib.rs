//! The part of Matrix's client-server API that unencrypted rooms need.
//!
//! This crate keeps accounts and aliases, and translates. What a user may see comes from
//! [`roomstate_users`], and what a user does goes through the [`Host`], the same way as a request of the
//! local API. It decides nothing between servers.

mod accounts;
mod api;
mod drafts;
mod events;
mod host;
mod inviting;
mod limits;
mod lost_names;
mod names;
mod owed_invites;
mod places;
mod registration_tokens;
mod routes;
mod table;
mod transactions;
mod wire;

use std::sync::Arc;

use axum::Router;
use axum::http::{Method, Request, Uri};
use axum::response::Response;
use roomstate_event::{Pdu, RoomId};
use roomstate_federation::MatrixError;
use roomstate_node::JobError;
use roomstate_node::copied::Row;
use roomstate_protocol::lost_names::{Tag, name_may_follow};
use ruma::api::auth_scheme::extract_bearer_or_query_token;

use self::api::Api;
pub use self::api::Parts;
pub use self::host::Host;
pub use self::routes::QUERY_PATHS;
pub use self::wire::allow_browsers;

/// Matrix's client API. Cheap to clone.
#[derive(Clone)]
pub struct ClientApi(Arc<Api>);

impl ClientApi {
    /// Reads the accounts and the aliases from disk.
    pub fn load(parts: Parts) -> Result<Self, JobError> {
        let api = Arc::new(Api::load(parts)?);
        api.context.stop.spawn(names::keep_sending(api.clone()));
        inviting::resume(&api);
        if api.context.settings.client.listen.is_some() {
            let users = api.users.clone();
            api.context.stop.spawn(async move { drop(users.follow().await) });
        }
        let clients = Self(api.clone());
        if let Some(hash) = clients.token_hash() {
            clients.0.context.stop.spawn(async move {
                drop(registration_tokens::note_used(&api.retired_tokens, hash).await)
            });
        }
        Ok(clients)
    }

    /// Has a room get a user's display name in the background, if the user's `join` has another.
    pub async fn correct_name_in(&self, join: &Pdu) -> Result<(), MatrixError> {
        let room_id = join.room_id().into();
        // A moderator may have redacted that name.
        if join.is_whole() && name_may_follow(join) {
            names::owe_if_changed(&self.0, &room_id, join.sender(), join.content()).await?;
        }
        Ok(())
    }

    /// What a user's memberships carry, if its name may have been a lost account's. It names invites to a room.
    pub fn tag_of(&self, user: &str, room_id: Option<&RoomId>) -> Option<Tag> {
        lost_names::tag_of(&self.0, user, room_id)
    }

    /// Whether a room has yet to show that such a name is its account's own.
    pub fn is_uncleared_in(&self, user: &str, room_id: &RoomId) -> bool {
        lost_names::is_uncleared_in(&self.0, user, room_id)
    }

    /// Refuses a join of a held room that would take up what a lost account of that name had there.
    pub async fn require_own_way_in(
        &self,
        user: &str,
        room_id: &RoomId,
    ) -> Result<(), MatrixError> {
        lost_names::require_own_way_in(&self.0, user, room_id).await
    }

    /// Whether a user has registered through this API.
    pub fn has_account(&self, user: &str) -> bool {
        self.0.accounts.exists(user)
    }

    /// Refuses unless a user may have this server hold one more room. The result keeps that place.
    pub async fn reserve_room(
        &self,
        user: &str,
        room_id: &RoomId,
    ) -> Result<impl Send + use<>, MatrixError> {
        match self.0.users.holds(room_id) {
            true => Ok(None),
            false => places::reserve(&self.0, user, Some(room_id)).await.map(Some),
        }
    }

    /// The routes for clients.
    pub fn routes<S: Clone + Send + Sync + 'static>(&self) -> Router<S> {
        routes::table().into_router().with_state(self.0.clone())
    }

    /// Answers another server's request to one of the [`QUERY_PATHS`].
    pub async fn answer_query(&self, uri: &Uri) -> Result<Response, MatrixError> {
        routes::answer_query(&self.0, uri).await
    }

    /// Whether a request comes from a user who has or has had a membership in a room. Nobody else may
    /// learn that this server has that room.
    pub fn is_from_user_in<B>(
        &self,
        request: &Request<B>,
        room_id: &RoomId,
    ) -> impl Future<Output = bool> + use<B> {
        let token = extract_bearer_or_query_token(request).ok().flatten();
        let session = token.and_then(|it| self.0.accounts.session(&it).ok());
        let (api, room_id) = (self.0.clone(), room_id.clone());
        async move {
            let Some(session) = session.filter(|_| api.host.require_records().is_ok()) else {
                return false;
            };
            api.users.is_known_in(&session.user, &room_id).await
        }
    }

    /// Takes up a row that a replica has handed back.
    pub fn restore(&self, row: &Row) {
        self.0.accounts.table.restore(row);
        self.0.may_owe_names.notify_one();
        self.0.aliases.restore(row);
        self.0.retired_tokens.restore(row);
        inviting::restore(&self.0, row);
    }

    /// Prepares to go on with accounts that may be old, or too few. An old copy has the access tokens that were
    /// revoked later, so every device is logged out. Other servers' rooms still know the lost names, and whoever
    /// registered one would get those rooms. So the registration token is of no more use.
    pub async fn accept_loss(&self) -> Result<(), JobError> {
        registration_tokens::retire_all(&self.0.retired_tokens, self.token_hash()).await?;
        self.0.accounts.end_all_sessions().await
    }

    fn token_hash(&self) -> Option<String> {
        self.0.context.settings.client.registration_token.as_deref().map(accounts::hash)
    }
}

/// The method and the path of every route for clients.
pub fn endpoints() -> Vec<(Method, String)> {
    routes::table().endpoints()
}
