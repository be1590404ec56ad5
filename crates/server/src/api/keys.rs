//! Keys: what this server knows, and what its operator decides.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::header;
use axum::response::IntoResponse;
use roomstate_event::json::Raw;
use roomstate_event::{Keys, RoomId, ServerName, VerifyingKey, json};
use roomstate_federation::{MatrixError, read_body};
use roomstate_node::keys::{KeyStore, MissingKey, RoomKeys};
use roomstate_node::{LiveRoom, Priority};
use roomstate_protocol::keys::{Appointment, KeyDocument};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Error, json_body};
use crate::Server;

const MAX_DOCUMENTS_BYTES: usize = 32 << 20;

#[derive(Deserialize, IntoParams)]
pub(super) struct Scope {
    /// A room, to get the keys that count for its events. Never check witnesses with those.
    #[param(value_type = Option<String>)]
    room_id: Option<RoomId>,
}

/// One server's key, and where to get it if it is not given.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct KeyChoice {
    /// The server whose key it is.
    #[schema(value_type = String)]
    server: ServerName,
    /// Such as "ed25519:abc". With neither `key` nor `from`, the server itself is asked for its keys.
    key_id: Option<String>,
    /// The key, in unpadded base64.
    key: Option<String>,
    /// A server whose word for the key is taken, such as the one that built on it.
    #[schema(value_type = Option<String>)]
    from: Option<ServerName>,
    /// For an appointment, the one room in which it counts. The default is every room.
    #[schema(value_type = Option<String>)]
    room_id: Option<RoomId>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Appointed {
    /// The signed statements, for `POST /_roomstate/v1/rooms/{room_id}/keys` at any resident.
    #[schema(value_type = Vec<Object>)]
    appointments: Vec<Appointment>,
    /// The rooms held here that have gained a notary key, and whose residents are being told.
    #[schema(value_type = Vec<String>)]
    rooms: Vec<RoomId>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Added {
    /// How many of the lines gave a new key.
    new: usize,
}

/// The keys that this server believes, its own among them
///
/// As a `KEYS` file. A verifier that takes its keys from here trusts this server for them.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/keys",
    operation_id = "get_keys",
    params(Scope),
    responses((status = 200, description = "The keys, by server and key ID", body = Object))
)]
pub(super) async fn known_keys(
    State(server): State<Arc<Server>>,
    Query(Scope { room_id }): Query<Scope>,
) -> Result<impl IntoResponse, MatrixError> {
    super::require_records(&server)?;
    let keys = match room_id {
        Some(room_id) => match server.members.in_charge(&room_id) {
            Some(member) => member.keys().event_keys(),
            None => {
                let room = server.room(&room_id)?;
                let keys = room.keys().clone();
                let read = move |room: &mut LiveRoom| Ok(keys.of_stored_events(room.log_mut())?);
                room.run(Priority::Live, read).await?
            }
        },
        None => server.keys().snapshot(),
    };
    Ok(([(header::CONTENT_TYPE, "application/json")], keys.to_json()))
}

/// Approve a key
///
/// It is pinned for good. If this server is a room's notary, it signs the key for that room too.
#[utoipa::path(
    post,
    path = "/_roomstate/v1/keys/approve",
    operation_id = "approve_key",
    request_body = KeyChoice,
    responses(
        (status = 200, description = "The approved keys, as a `KEYS` file", body = Object),
        (status = 503, description = "The key could not be fetched", body = Error)
    )
)]
pub(super) async fn approve_key(
    State(server): State<Arc<Server>>,
    body: Body,
) -> Result<Json<Raw>, MatrixError> {
    let keys = json_body::<KeyChoice>(body).await?.keys(server.keys()).await?;
    let approved = keys.to_json().parse().map_err(MatrixError::internal)?;
    server.keys().approve(keys).await?;
    super::copy_decision(&server, None).await?;
    Ok(Json(approved))
}

/// Appoint another notary key
///
/// It counts wherever this server's present key is a notary key, and cannot be taken back.
#[utoipa::path(
    post,
    path = "/_roomstate/v1/keys/appoint",
    operation_id = "appoint_notary",
    request_body = KeyChoice,
    responses(
        (status = 200, description = "The appointments", body = Appointed),
        (status = 503, description = "The key could not be fetched", body = Error)
    )
)]
pub(super) async fn appoint_notary(
    State(server): State<Arc<Server>>,
    body: Body,
) -> Result<Json<Appointed>, MatrixError> {
    let choice: KeyChoice = json_body(body).await?;
    let appointments =
        server.keys().appoint(&choice.keys(server.keys()).await?, choice.room_id).await?;
    let lines = Vec::from_iter(appointments.iter().map(Appointment::to_json));
    let mut rooms = Vec::new();
    for room in server.rooms().into_iter().filter(|room| room.keys().has_notaries()) {
        let room = loaded(&server, room.room_id()).await?;
        if server.key_exchange.offer(&room, &lines).await? > 0 {
            rooms.push(room.room_id().into());
        }
    }
    super::copy_decision(&server, None).await?;
    for room in server.rooms() {
        if room.keys().appointments().iter().any(|it| lines.contains(it)) {
            super::copy_decision(&server, Some(room.room_id())).await?;
        }
    }
    Ok(Json(Appointed { appointments, rooms }))
}

/// A room's create event, appointments and key documents, one a line
///
/// They go with an export of the room, or with a certificate on the `history` basis. A document without
/// signatures is this server's own note that a key is retired.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/keys",
    operation_id = "get_key_documents",
    params(("room_id" = String, Path)),
    responses(
        (status = 200, description = "The lines", body = super::Binary, content_type = "application/x-ndjson")
    )
)]
pub(super) async fn key_documents(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
) -> Result<impl IntoResponse, MatrixError> {
    let room = loaded(&server, &room_id).await?;
    let mut documents = match room.keys().has_notaries() {
        true => room.keys().documents(None, 0, usize::MAX),
        // Its notaries may have been believed when its events came.
        false => room.run(Priority::Live, |room| Ok(RoomKeys::saved_in(room.log_mut())?)).await?,
    };
    let list = |room: &mut LiveRoom| Ok(Vec::from_iter(room.servers_heard_of().map(String::from)));
    let signers = room.run(Priority::Live, list).await?;
    let retirements = signers.iter().flat_map(|it| server.keyring().notes_of_retirements(it));
    documents.extend(retirements.map(|it| it.json().to_owned()));
    documents.insert(0, room.create().to_json());
    let lines = String::from_iter(documents.into_iter().map(|json| json + "\n"));
    Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], lines))
}

/// Give a room appointments and key documents, one a line
///
/// Only those that one of its notaries has signed count. They are kept for good, and parked events that await them are released.
#[utoipa::path(
    post,
    path = "/_roomstate/v1/rooms/{room_id}/keys",
    operation_id = "add_key_documents",
    params(("room_id" = String, Path)),
    request_body(content = Option<super::Binary>, content_type = "application/x-ndjson"),
    responses((status = 200, description = "How many were new", body = Added))
)]
pub(super) async fn add_key_documents(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    body: Body,
) -> Result<Json<Added>, MatrixError> {
    let body = read_body(body, MAX_DOCUMENTS_BYTES).await?;
    let lines = documents_in(&body)?;
    let room = loaded(&server, &room_id).await?;
    let new = server.key_exchange.offer(&room, &lines).await?;
    for document in lines.iter().filter_map(|line| KeyDocument::parse(line)) {
        room.keys().keep_documents_of(document.server());
    }
    room.run(Priority::Live, |_| Ok(())).await?;
    super::copy_decision(&server, Some(&room_id)).await?;
    Ok(Json(Added { new }))
}

/// The appointments and key documents of a file. An export's file also has the create event.
fn documents_in(file: &[u8]) -> Result<Vec<String>, MatrixError> {
    let is_create = |it: &str| json::get(it, "type") == Some(r#""m.room.create""#);
    let read = |(number, value): (usize, &str)| {
        let value = json::canonical_with_any_numbers(value.as_bytes()).unwrap_or_default();
        let is_known = is_create(&value)
            || KeyDocument::parse(&value).is_some()
            || Appointment::parse(&value).is_some();
        let unknown = || format!("entry {number} is neither an appointment nor a key document");
        is_known.then_some(value).ok_or_else(|| MatrixError::bad_json(unknown()))
    };
    let unreadable =
        |_| MatrixError::bad_json("expected appointments or key documents as JSON, in UTF-8");
    (1..).zip(Keys::values_in_file(file).map_err(unreadable)?).map(read).collect()
}

/// A room's key documents are read from its file by its first job.
async fn loaded(
    server: &Server,
    room_id: &RoomId,
) -> Result<roomstate_node::RoomHandle, MatrixError> {
    let room = server.room(room_id)?;
    room.load().await?;
    Ok(room)
}

impl KeyChoice {
    async fn keys(&self, store: &KeyStore) -> Result<Keys, MatrixError> {
        let key_id = self.key_id.as_ref().filter(|key_id| key_id.starts_with("ed25519:"));
        let (key_id, found) = match (key_id, &self.key, &self.from) {
            (None, None, None) if self.key_id.is_none() => {
                return Ok(store.current_keys(&self.server).await?);
            }
            (Some(key_id), Some(key), None) => {
                let key = VerifyingKey::from_base64(key);
                (
                    key_id,
                    vec![key.ok_or_else(|| MatrixError::invalid_param("`key` is no Ed25519 key"))?],
                )
            }
            (Some(key_id), None, Some(holder)) => {
                let wanted = MissingKey::from((self.server.clone(), key_id.clone()));
                (key_id, store.keys_held_by(holder, &wanted).await?)
            }
            _ => {
                let message = "give a `key_id` such as ed25519:abc with either `key` or `from`, or none of them";
                return Err(MatrixError::invalid_param(message));
            }
        };
        let mut keys = Keys::default();
        found.into_iter().for_each(|key| _ = keys.insert(&self.server, key_id, key));
        Ok(keys)
    }
}
