//! Room aliases, ours and other servers'.

use axum::http::StatusCode;
use roomstate_event::{RoomId, json};
use roomstate_federation::{ClientError, MatrixError, escape};
use roomstate_protocol::join::RoomAddress;
use ruma::RoomAliasId;
use ruma::api::client::alias::{create_alias, delete_alias, get_alias};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::accounts::Session;
use crate::api::{Alias, Api};
use crate::limits::name_of;
use crate::wire::{Answer, Call, done, reply_json};

pub(super) const QUERY_PATH: &str = "/_matrix/federation/v1/query/directory";
const MAX_ALIASES_PER_USER: usize = 4096;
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
pub(super) fn answer(api: &Api, query: AliasQuery) -> Answer {
    describe(resolve_own(api, &query.room_alias)?)
}

fn describe(RoomAddress { room_id, servers }: RoomAddress) -> Answer {
    reply_json(json!({"room_id": room_id, "servers": servers}))
}

pub(super) async fn resolve(call: &Call, alias: &RoomAliasId) -> Result<RoomAddress, MatrixError> {
    match alias.server_name().as_str() {
        server if server == call.api.name().as_str() => resolve_own(&call.api, alias.as_str()),
        server => {
            ask(call, server, format!("{QUERY_PATH}?room_alias={}", escape(alias.as_str()))).await
        }
    }
}

fn resolve_own(api: &Api, alias: &str) -> Result<RoomAddress, MatrixError> {
    api.host.require_records()?;
    let Alias { room_id, .. } = api.aliases.get(alias).ok_or_else(no_such_alias)?;
    Ok(RoomAddress { room_id, servers: vec![api.name().clone()] })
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

/// Refuses a canonical alias that claims one of our aliases for another room than its own.
pub(super) fn check_canonical(
    api: &Api,
    room_id: Option<&RoomId>,
    content: &str,
) -> Result<(), MatrixError> {
    let others = json::get(content, "alt_aliases")
        .filter(|it| it.starts_with('['))
        .into_iter()
        .flat_map(json::elements);
    let mut names = json::get(content, "alias").into_iter().chain(others).filter_map(json::string);
    let is_ours = |name: &str| name.split_once(':').is_some_and(|it| it.1 == api.name().as_str());
    match names
        .find(|it| is_ours(it) && api.aliases.get(it).is_none_or(|it| Some(&it.room_id) != room_id))
    {
        Some(name) => Err(MatrixError::new(
            StatusCode::BAD_REQUEST,
            "M_BAD_ALIAS",
            format!("{name} is no alias of this room"),
        )),
        None => Ok(()),
    }
}

fn no_such_alias() -> MatrixError {
    MatrixError::not_found("there is no such alias")
}
