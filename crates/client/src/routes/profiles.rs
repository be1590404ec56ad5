//! Display names, of our users and of other servers'.

use roomstate_event::{RoomId, is_user_of, server_of};
use roomstate_federation::{MatrixError, escape};
use roomstate_node::errors;
use roomstate_users::Membership;
use ruma::api::client::profile::{get_profile, set_display_name};
use serde::{Deserialize, Serialize};

use super::aliases::ask;
use crate::accounts::Session;
use crate::api::Api;
use crate::names::Naming;
use crate::wire::{Answer, Call, done, reply_json};

pub(super) const QUERY_PATH: &str = "/_matrix/federation/v1/query/profile";
const MAX_NAME_CHARS: usize = 256;

#[derive(Serialize, Deserialize)]
struct Profile {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    displayname: Option<String>,
}

#[derive(Deserialize)]
pub(super) struct ProfileQuery {
    user_id: String,
    field: Option<String>,
}

pub(super) async fn get(call: Call) -> Answer {
    let user = call.parse::<get_profile::v3::Request>()?.user_id.to_string();
    match server_of(&user).filter(|it| *it != call.api.name().as_str()) {
        Some(server) => reply_json(
            ask::<Profile>(&call, server, format!("{QUERY_PATH}?user_id={}", escape(&user)))
                .await?,
        ),
        None => answer(&call.api, ProfileQuery { user_id: user, field: None }),
    }
}

/// The profile of one of our users.
pub(super) fn answer(api: &Api, ProfileQuery { user_id, field }: ProfileQuery) -> Answer {
    api.host.require_records()?;
    // The local API's users have no account, and on a server without clients any name may be one.
    let may_be_local =
        api.context.settings.client.listen.is_none() || api.users.is_listed(&user_id);
    if !(api.accounts.exists(&user_id) || may_be_local && is_user_of(api.name(), &user_id)) {
        return Err(MatrixError::not_found("there is no such user"));
    }
    let is_wanted = field.is_none_or(|it| it == "displayname");
    reply_json(Profile { displayname: api.accounts.display_name(&user_id).filter(|_| is_wanted) })
}

pub(super) async fn set_display_name(
    Call { api, .. }: Call,
    Session { user, .. }: Session,
    request: set_display_name::v3::Request,
) -> Answer {
    if request.user_id != user {
        return Err(MatrixError::forbidden("you may set only your own name"));
    }
    let name = request.displayname.filter(|it| !it.is_empty());
    if name.as_ref().is_some_and(|it| it.chars().count() > MAX_NAME_CHARS) {
        return Err(MatrixError::invalid_param(format!(
            "a display name has at most {MAX_NAME_CHARS} characters"
        )));
    }
    let rooms = joined_rooms(&api, &user).await?;
    api.limits.sends.take(&user, 1 + rooms.len())?;
    errors::detached(async move {
        let naming = Naming::begin(&api, &user, rooms.clone(), Some(name)).await?;
        // A join that has ended in between has seen only the old name.
        let mut further = joined_rooms(&api, &user).await?;
        further.retain(|it| rooms.binary_search(it).is_err());
        if !further.is_empty() {
            Naming::begin(&api, &user, further, None).await?;
        }
        api.accounts.table.acknowledge(&user).await?;
        naming.send().await;
        done()
    })
    .await
}

/// In the order of their IDs.
async fn joined_rooms(api: &Api, user: &str) -> Result<Vec<RoomId>, MatrixError> {
    let rooms = api.users.rooms_of(user).await?.into_iter();
    Ok(rooms.filter(|it| it.membership() == Membership::Join).map(|it| it.room_id).collect())
}
