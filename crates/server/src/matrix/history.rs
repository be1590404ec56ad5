//! Single events and stretches of history, served to Matrix servers and fetched from them.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use roomstate_event::{EventId, Pdu};
use roomstate_federation::{ClientError, MatrixError, Signed, escape};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::transactions::Transaction;
use super::{V1, repeated};
use crate::{JobError, LiveRoom, Priority, RoomHandle, Server};

const MAX_EVENTS: usize = 100;
const MAX_RESPONSE_BYTES: usize = 8 << 20;
/// IDs in one request for history, and requests for single events after it.
const MAX_ASKED: usize = 10;

pub(super) async fn event(
    State(server): State<Arc<Server>>,
    Path(id): Path<EventId>,
    Signed { origin, .. }: Signed,
) -> Result<Json<Transaction>, MatrixError> {
    // The request names no room. A server that catches up asks about one room many times over.
    let mut rooms = server.rooms();
    let last = server.matrix.last_room_asked.lock().clone();
    rooms.sort_by_key(|room| room.room_id() != last);
    for room in rooms {
        let reader = origin.clone();
        let find = move |room: &mut LiveRoom| match room.position(&id) {
            Some(position) => {
                room.admit(&reader)?;
                copies_for(room, &reader, [position]).map(Some)
            }
            None => Ok(None),
        };
        if let Some(pdus) = room.run(Priority::Bulk, find).await? {
            *server.matrix.last_room_asked.lock() = room.room_id().into();
            return Ok(Json(Transaction::new(&server, pdus)));
        }
    }
    Err(MatrixError::not_found("no such event"))
}

pub(super) async fn backfill(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    Query(query): Query<Vec<(String, String)>>,
    Signed { origin, .. }: Signed,
) -> Result<Json<Transaction>, MatrixError> {
    let limit = repeated(&query, "limit").find_map(|limit| limit.parse().ok());
    let limit = limit.ok_or_else(|| MatrixError::invalid_param("limit must be a number"))?;
    let from: Vec<EventId> = repeated(&query, "v").filter_map(|id| id.parse().ok()).collect();
    let reader = origin.clone();
    let walk = move |room: &mut LiveRoom| {
        let positions = walk_back(room, &from, &HashSet::new(), limit)?;
        copies_for(room, &reader, positions)
    };
    let pdus = server.room(&room_id)?.run_for(&origin, Priority::Bulk, walk).await?;
    Ok(Json(Transaction::new(&server, pdus)))
}

#[derive(Deserialize)]
struct Gap {
    earliest_events: HashSet<EventId>,
    latest_events: Vec<EventId>,
    limit: Option<usize>,
}

#[derive(Serialize)]
pub(super) struct Events {
    events: Vec<Box<RawValue>>,
}

pub(super) async fn missing_events(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    request: Signed,
) -> Result<Json<Events>, MatrixError> {
    let Gap { earliest_events: mut known, latest_events, limit } = request.json()?;
    let reader = request.origin.clone();
    let walk = move |room: &mut LiveRoom| {
        let mut from = Vec::new();
        for id in latest_events.iter().take(MAX_EVENTS) {
            from.extend(room.event(id)?.iter().flat_map(Pdu::prev_events));
        }
        known.extend(latest_events);
        let positions = walk_back(room, &from, &known, limit.unwrap_or(10))?;
        copies_for(room, &reader, positions.into_iter().rev())
    };
    let events = server.room(&room_id)?.run_for(&request.origin, Priority::Live, walk).await?;
    Ok(Json(Events { events }))
}

/// The positions of these events and their ancestors by `prev_events`, the newest first, without
/// passing through those that are `known`.
fn walk_back(
    room: &mut LiveRoom,
    from: &[EventId],
    known: &HashSet<EventId>,
    limit: usize,
) -> Result<Vec<usize>, JobError> {
    let positions = |room: &LiveRoom, ids: &[EventId]| -> Vec<usize> {
        ids.iter().filter(|id| !known.contains(id)).filter_map(|id| room.position(id)).collect()
    };
    let (mut frontier, mut found) = (BTreeSet::from_iter(positions(room, from)), Vec::new());
    while found.len() < limit.min(MAX_EVENTS)
        && let Some(position) = frontier.pop_last()
    {
        let event = room.event_at(position)?;
        frontier.extend(positions(room, event.prev_events()));
        found.push(position);
    }
    Ok(found)
}

fn copies_for(
    room: &mut LiveRoom,
    reader: &str,
    positions: impl IntoIterator<Item = usize>,
) -> Result<Vec<Box<RawValue>>, JobError> {
    let mut copies = Vec::new();
    for position in positions {
        let copy = room.event_for(reader, &room.id_at(position))?;
        copies.extend(copy.and_then(|event| RawValue::from_string(event.to_json()).ok()));
    }
    Ok(copies)
}

/// Asks a Matrix server for some of these events, with a stretch of their ancestors. Oldest come
/// first. Their signatures are still to be checked.
pub(crate) async fn fetch_history(
    server: &Server,
    room: &RoomHandle,
    holder: &str,
    ids: &[EventId],
) -> Result<Vec<Pdu>, ClientError> {
    let ask = async |path: String| {
        let request = server.client().get(holder, path).max_response_bytes(MAX_RESPONSE_BYTES);
        let Transaction { pdus, .. } = request.send().await?.json().await?;
        let events = pdus.iter().take(MAX_EVENTS);
        let events =
            events.filter_map(|json| Pdu::parse(json.get().as_bytes(), room.version()).ok());
        Ok::<Vec<_>, ClientError>(events.filter(|it| it.room_id() == room.room_id()).collect())
    };
    let ids = &ids[..ids.len().min(MAX_ASKED)];
    let from: String = ids.iter().map(|id| format!("&v={}", escape(&id.to_string()))).collect();
    let path = format!("{V1}/backfill/{}?limit={MAX_EVENTS}{from}", escape(room.room_id()));
    let mut events = match ask(path).await {
        Err(ClientError::Refused(_)) => Vec::new(),
        other => other?,
    };
    // Events that the holder has only as auth events are in no stretch of its history.
    for id in ids {
        if !events.iter().any(|event| event.id() == *id) {
            let path = format!("{V1}/event/{}", escape(&id.to_string()));
            events.extend(ask(path).await.unwrap_or_default());
        }
    }
    events.sort_by_key(Pdu::depth);
    Ok(events)
}
