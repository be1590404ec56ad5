//! Taking a state or a copy from another server, through Matrix's ordinary endpoints.

use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use bytes::Bytes;
use roomstate_event::EventId;
use roomstate_federation::{Lane, MatrixError, ServerName, escape};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::matrix::V1;
use crate::{LiveRoom, Priority, RoomHandle, Server, Source};

/// Both are what Synapse allows for `/state`.
const TIMEOUT: Duration = Duration::from_secs(600);
const MAX_RESPONSE_BYTES: usize = 500 << 20;
const EVENTS_AT_ONCE: usize = 1024;

/// The fields of all the answers that are asked for here.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Answer {
    pdu_ids: Option<Vec<EventId>>,
    auth_chain_ids: Vec<EventId>,
    pdus: Vec<Box<RawValue>>,
    auth_chain: Vec<Box<RawValue>>,
}

/// The state before an event, on `holder`'s word. The events that this takes are saved like any
/// others: their signatures are checked, and they wait for their ancestors.
pub(super) async fn state(
    server: &Arc<Server>,
    room: &RoomHandle,
    holder: &str,
    at: EventId,
) -> Result<Vec<EventId>, MatrixError> {
    let (room_id, id) = (escape(room.room_id()).to_string(), escape(&at.to_string()).to_string());
    let listed = ask(server, holder, format!("state_ids/{room_id}?event_id={id}")).await?;
    let state = listed.pdu_ids.ok_or_else(|| failure(holder, "its answer has no `pdu_ids`"))?;

    if lacks_any(room, [&state[..], &listed.auth_chain_ids].concat()).await? {
        let events = ask(server, holder, format!("state/{room_id}?event_id={id}")).await?;
        save(server, events.auth_chain).await?;
        save(server, events.pdus).await?;
    }
    if lacks_any(room, vec![at]).await? {
        save(server, vec![event(server, holder, at).await?]).await?;
    }
    let cited = move |room: &mut LiveRoom| Ok(room.event(&at)?.map(|it| it.auth_events().to_vec()));
    if lacks_any(room, room.run(Priority::Bulk, cited).await?.unwrap_or_default()).await? {
        let events = ask(server, holder, format!("event_auth/{room_id}/{id}")).await?;
        save(server, events.auth_chain).await?;
    }
    Ok(state)
}

/// `holder`'s copy of an event, unchecked.
pub(super) async fn event(
    server: &Server,
    holder: &str,
    id: EventId,
) -> Result<Box<RawValue>, MatrixError> {
    let path = format!("event/{}", escape(&id.to_string()));
    ask(server, holder, path).await?.pdus.pop().ok_or_else(|| failure(holder, "it sent no event"))
}

async fn ask(server: &Server, holder: &str, path: String) -> Result<Answer, MatrixError> {
    ServerName::parse(holder)
        .ok_or_else(|| MatrixError::invalid_param("`from` is no server name"))?;
    let request = server.client().get(holder, format!("{V1}/{path}")).lane(Lane::Bulk);
    let request = request.timeout(TIMEOUT).max_response_bytes(MAX_RESPONSE_BYTES);
    async { request.send().await?.json().await }.await.map_err(|error| failure(holder, error))
}

async fn lacks_any(room: &RoomHandle, ids: Vec<EventId>) -> Result<bool, MatrixError> {
    let job = move |room: &mut LiveRoom| {
        Ok(ids.iter().any(|id| room.position(id).is_none() && !room.is_waiting(id)))
    };
    room.run(Priority::Bulk, job).await
}

/// The operator has asked for these, so they take up no stranger's allowance. Any that are refused
/// show as missing in the assumption's standing.
async fn save(server: &Arc<Server>, events: Vec<Box<RawValue>>) -> Result<(), MatrixError> {
    for some in events.chunks(EVENTS_AT_ONCE) {
        let some = some.iter().map(|json| Bytes::copy_from_slice(json.get().as_bytes()));
        server.submit(Source::Operator, Priority::Bulk, some.collect()).await?;
    }
    Ok(())
}

fn failure(holder: &str, error: impl std::fmt::Display) -> MatrixError {
    MatrixError::new(StatusCode::BAD_GATEWAY, "M_UNKNOWN", format!("{holder}: {error}"))
}
