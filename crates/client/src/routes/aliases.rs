//! Room aliases, ours and other servers'.

use std::time::Duration;

use axum::http::StatusCode;
use roomstate_event::{RoomId, json};
use roomstate_federation::{ClientError, MatrixError, escape};
use roomstate_node::errors;
use roomstate_protocol::join::RoomAddress;
use ruma::RoomAliasId;
use ruma::api::client::alias::{create_alias, delete_alias, get_alias};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::time::timeout;

use crate::accounts::Session;
use crate::api::{Alias, Api};
use crate::limits::name_of;
use crate::wire::{Answer, Call, done, reply_json};

pub(super) const QUERY_PATH: &str = "/_matrix/federation/v1/query/directory";
const MAX_ALIASES_PER_USER: usize = 4096;
const MAX_OTHER_SERVERS: usize = 8;
const PATIENCE_FOR_SERVERS: Duration = Duration::from_secs(3);
const MAX_ANSWER_BYTES: usize = 1 << 20;

#[derive(Deserialize)]
pub(super) struct AliasQuery {
    room_alias: String,
}

pub(super) async fn get(call: Call) -> Answer {
    let request: get_alias::v3::Request = call.parse()?;
    describe(resolve(&call, &request.room_alias).await?)
}

/// The answer to another server.
pub(super) async fn answer(api: &Api, query: AliasQuery) -> Answer {
    describe(resolve_own(api, &query.room_alias).await?)
}

fn describe(RoomAddress { room_id, servers }: RoomAddress) -> Answer {
    reply_json(json!({"room_id": room_id, "servers": servers}))
}

pub(super) async fn resolve(call: &Call, alias: &RoomAliasId) -> Result<RoomAddress, MatrixError> {
    match alias.server_name().as_str() {
        server if server == call.api.name().as_str() => {
            resolve_own(&call.api, alias.as_str()).await
        }
        server => {
            ask(call, server, format!("{QUERY_PATH}?room_alias={}", escape(alias.as_str()))).await
        }
    }
}

async fn resolve_own(api: &Api, alias: &str) -> Result<RoomAddress, MatrixError> {
    api.host.require_records()?;
    let Alias { room_id, .. } = api.aliases.get(alias).ok_or_else(no_such_alias)?;
    // This server may have left the room, or may be unable to let anybody in. A busy room does not hold up its alias.
    let others = timeout(PATIENCE_FOR_SERVERS, api.host.other_servers(room_id.clone())).await;
    let others = others.into_iter().flatten().flatten().take(MAX_OTHER_SERVERS);
    Ok(RoomAddress { room_id, servers: [api.name().clone()].into_iter().chain(others).collect() })
}

/// Asks another server on a client's behalf. The client is not told why that fails, or it could probe our network.
pub(super) async fn ask<T: DeserializeOwned>(
    call: &Call,
    server: &str,
    path: String,
) -> Result<T, MatrixError> {
    call.api.limits.queries.take(&name_of(call.address), 1)?;
    let request = call.api.client.get(server, path).max_response_bytes(MAX_ANSWER_BYTES);
    async { request.send().await?.json().await }.await.map_err(|error| match error {
        ClientError::Refused(error) if error.status == 404 => {
            MatrixError::not_found(format!("{server} does not know it"))
        }
        ClientError::Refused(error) if error.status == 429 => {
            errors::overloaded(format!("{server} is busy")).with_soonest_retry(error.retry_after())
        }
        ClientError::Refused(error) if error.status == 503 => {
            errors::unavailable(format!("{server} is not ready"))
                .with_soonest_retry(error.retry_after())
        }
        _ => MatrixError::new(
            StatusCode::BAD_GATEWAY,
            "M_UNKNOWN",
            format!("{server} gave no answer"),
        ),
    })
}

pub(super) async fn create(
    Call { api, .. }: Call,
    Session { user, .. }: Session,
    request: create_alias::v3::Request,
) -> Answer {
    let room_id = RoomId::from(request.room_id.as_str());
    api.require_joined(&user, &room_id).await?;
    api.limits.sends.take(&user, 1)?;
    let _naming = api.naming.lock().await;
    let taken = MatrixError::new(StatusCode::CONFLICT, "M_UNKNOWN", "that alias is taken");
    let (name, alias) = (request.room_alias.as_str(), Alias { room_id, creator: user });
    if api.aliases.is_unacknowledged(name) && api.aliases.get(name).as_ref() == Some(&alias) {
        api.aliases.acknowledge(name).await?;
    } else {
        require_free(&api, &request.room_alias, &alias.creator, taken).await?;
        add(&api, &request.room_alias, alias).await?;
    }
    done()
}

/// Refuses unless a user may make this alias.
pub(super) async fn require_free(
    api: &Api,
    alias: &RoomAliasId,
    user: &str,
    taken: MatrixError,
) -> Result<(), MatrixError> {
    let is_odd = alias.alias().is_empty()
        || alias.alias().contains(|it: char| it.is_whitespace() || it.is_control());
    if alias.server_name() != api.name().as_str() || is_odd {
        return Err(MatrixError::invalid_param(format!(
            "an alias of this server is #name:{}, without spaces",
            api.name()
        )));
    }
    if api.aliases.read(|it| it.values().filter(|it| it.creator == user).count())
        >= MAX_ALIASES_PER_USER
    {
        return Err(MatrixError::forbidden(format!(
            "a user may have {MAX_ALIASES_PER_USER} aliases"
        )));
    }
    match api.aliases.get(alias.as_str()) {
        Some(_) => Err(api.aliases.confirmed(taken).await),
        None => Ok(()),
    }
}

pub(super) async fn add(api: &Api, name: &RoomAliasId, alias: Alias) -> Result<(), MatrixError> {
    let taken = || MatrixError::new(StatusCode::CONFLICT, "M_UNKNOWN", "that alias is taken");
    api.aliases
        .update(name.as_str(), move |old| old.map_or(Ok(Some(alias)), |_| Err(taken())))
        .await
}

pub(super) async fn delete(
    Call { api, .. }: Call,
    Session { user, .. }: Session,
    request: delete_alias::v3::Request,
) -> Answer {
    api.limits.sends.take(&user, 1)?;
    let is_retry = api.aliases.is_unacknowledged(request.room_alias.as_str());
    let delete = move |alias: Option<Alias>| match alias {
        None if !is_retry => Err(no_such_alias()),
        Some(alias) if alias.creator != user => {
            Err(MatrixError::forbidden("only the user who made an alias may delete it"))
        }
        _ => Ok(None),
    };
    api.aliases.update(request.room_alias.as_str(), delete).await?;
    done()
}

/// Refuses a canonical alias that newly names a malformed alias, or one of ours that is not its room's.
/// `earlier` is the content that it replaces.
pub(super) fn check_canonical(
    api: &Api,
    room_id: Option<&RoomId>,
    [earlier, content]: [&str; 2],
) -> Result<(), MatrixError> {
    #[derive(Default, Deserialize)]
    struct Addresses {
        alias: Option<String>,
        alt_aliases: Option<Vec<String>>,
    }

    let names = |it: Addresses| {
        Vec::from_iter(
            it.alias
                .filter(|it| !it.is_empty())
                .into_iter()
                .chain(it.alt_aliases.unwrap_or_default()),
        )
    };
    let known = names(json::from_str(earlier).unwrap_or_default());
    for name in names(json::from_str(content).map_err(MatrixError::invalid_param)?) {
        if !known.contains(&name)
            && RoomAliasId::parse(&name).map_err(MatrixError::invalid_param)?.server_name()
                == api.name().as_str()
            && api.aliases.get(&name).is_none_or(|it| Some(&it.room_id) != room_id)
        {
            let message = format!("{name} is no alias of this room");
            return Err(MatrixError::new(StatusCode::BAD_REQUEST, "M_BAD_ALIAS", message));
        }
    }
    Ok(())
}

fn no_such_alias() -> MatrixError {
    MatrixError::not_found("there is no such alias")
}
