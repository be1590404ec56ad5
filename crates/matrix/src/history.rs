//! Single events and stretches of history, as Matrix servers ask for them.

use std::collections::{BTreeSet, HashSet};

use axum::Json;
use axum::extract::{Path, Query, State};
use roomstate_event::{EventId, Pdu};
use roomstate_federation::{MatrixError, Signed};
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_protocol::admission::Sender;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::Matrix;
use super::transactions::Transaction;
use super::{raw, repeated};

pub(super) const MAX_EVENTS: usize = 100;

pub(super) async fn event(
    State(matrix): State<Matrix>,
    Path(id): Path<EventId>,
    request: Signed,
) -> Result<Json<Transaction>, MatrixError> {
    // An event that the asker may not read gets the same answer as one that does not exist.
    let room = matrix.event_finder.find(&matrix.rooms, &request.sender(), id).await?;
    let room = room.ok_or_else(|| MatrixError::not_found("no such event"))?;
    let choose = move |room: &mut LiveRoom| Ok(Vec::from_iter(room.position(&id)));
    let pdus = copies(&room, request.sender(), Priority::Bulk, choose).await?;
    Ok(Json(Transaction::new(&matrix, pdus)))
}

pub(super) async fn backfill(
    State(matrix): State<Matrix>,
    Path(room_id): Path<String>,
    Query(query): Query<Vec<(String, String)>>,
    request: Signed,
) -> Result<Json<Transaction>, MatrixError> {
    let limit = repeated(&query, "limit").find_map(|limit| limit.parse().ok());
    let limit = limit.ok_or_else(|| MatrixError::invalid_param("limit must be a number"))?;
    let from: Vec<EventId> = repeated(&query, "v").filter_map(|id| id.parse().ok()).collect();
    let walk = move |room: &mut LiveRoom| walk_back(room, &from, &HashSet::new(), limit);
    let pdus = copies(&matrix.room(&room_id)?, request.sender(), Priority::Bulk, walk).await?;
    Ok(Json(Transaction::new(&matrix, pdus)))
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
    State(matrix): State<Matrix>,
    Path(room_id): Path<String>,
    request: Signed,
) -> Result<Json<Events>, MatrixError> {
    let Gap { earliest_events: mut known, latest_events, limit } = request.json()?;
    let walk = move |room: &mut LiveRoom| {
        let mut from = Vec::new();
        for id in latest_events.iter().take(MAX_EVENTS) {
            from.extend(room.event(id)?.iter().flat_map(Pdu::prev_events));
        }
        known.extend(latest_events);
        let positions = walk_back(room, &from, &known, limit.unwrap_or(10))?;
        Ok(positions.into_iter().rev().collect())
    };
    let events = copies(&matrix.room(&room_id)?, request.sender(), Priority::Live, walk).await?;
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

/// The events at the positions that a job chooses, as far as the reader may see them.
async fn copies(
    room: &RoomHandle,
    reader: Sender,
    priority: Priority,
    choose: impl FnOnce(&mut LiveRoom) -> Result<Vec<usize>, JobError> + Send + 'static,
) -> Result<Vec<Box<RawValue>>, MatrixError> {
    let name = reader.name.clone();
    let read = move |room: &mut LiveRoom| {
        room.present().admit_reader(&name)?;
        let (mut copies, positions) = (Vec::new(), choose(room)?);
        if let Some(&newest) = positions.iter().max() {
            let newest = room.id_at(newest);
            room.present().admit_to(&name, &newest)?;
        }
        for position in positions {
            let id = room.id_at(position);
            let copy = room.present().event_for(&name, &id)?;
            copies.extend(copy.map(|event| raw(&event)));
        }
        Ok(copies)
    };
    Ok(room.run_as(reader, priority, read).await?)
}
