//! Single events and stretches of history, as Matrix servers ask for them.

use std::collections::{BTreeSet, HashSet};

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, RoomId};
use roomstate_federation::{MatrixError, Signed};
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_room::Position;
use ruma::api::Direction;
use ruma::api::federation::event::get_event::v1 as get_event;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::Matrix;
use super::outbox::queue::carried_by;
use super::reply::Copies;
use super::wire::{Incoming, OwnTransaction, event_id};

pub(super) const MAX_EVENTS: usize = 100;
const DEFAULT_MISSING_EVENTS: usize = 10;

#[derive(Serialize, Deserialize)]
pub(super) struct MissingEvents {
    pub events: Vec<Raw>,
}

/// Ruma would refuse the whole request for one malformed ID, which just names no event of ours.
#[derive(Deserialize)]
struct MissingEventsRequest {
    earliest_events: Vec<String>,
    latest_events: Vec<String>,
    limit: Option<usize>,
}

#[derive(Deserialize)]
pub(super) struct Date {
    ts: i64,
    dir: Direction,
}

pub(super) async fn event(
    State(matrix): State<Matrix>,
    Incoming(request, asker): Incoming<get_event::Request>,
) -> Result<Json<OwnTransaction>, MatrixError> {
    // An event that the asker may not read gets the same answer as one that does not exist.
    let (id, absent) = (event_id(&request.event_id)?, || MatrixError::not_found("no such event"));
    let room = matrix.event_finder.find(&matrix.rooms, &asker.sender(), id).await?;
    // The path names no room, so the server's gate cannot tell which one this is about.
    let choose = move |room: &mut LiveRoom| {
        room.require_redactions().map(|()| Vec::from_iter(room.position(&id)))
    };
    let mut pdus = copies(&room.ok_or_else(absent)?, &asker, Priority::Bulk, choose).await?;
    Ok(Json(OwnTransaction::new(&matrix, vec![pdus.pop().ok_or_else(absent)?])))
}

pub(super) async fn backfill(
    State(matrix): State<Matrix>,
    Path(room_id): Path<RoomId>,
    Query(query): Query<Vec<(String, String)>>,
    asker: Signed,
) -> Result<Json<OwnTransaction>, MatrixError> {
    let values = |name| query.iter().filter(move |it| it.0 == name).map(|it| &it.1);
    let limit = values("limit").next().and_then(|it| it.parse().ok());
    let limit = limit.ok_or_else(|| MatrixError::invalid_param("`limit` must be a count"))?;
    // Synapse stops paging back after five answers of 4xx, and leaves a server alone after one of 5xx.
    if matrix.members.taking_part(&room_id).is_some() && !asker.is_roomstate {
        let advice = "this server is only a member of that room: ask another";
        return Err(MatrixError::new(StatusCode::MULTIPLE_CHOICES, "M_NOT_FOUND", advice));
    }
    let (room, from) = (matrix.room(&room_id)?, well_formed(values("v")));
    let walk = move |room: &mut LiveRoom| walk_back(room, &from, &HashSet::new(), limit);
    let pdus = copies(&room, &asker, Priority::Bulk, walk).await?;
    Ok(Json(OwnTransaction::new(&matrix, pdus)))
}

pub(super) async fn missing_events(
    State(matrix): State<Matrix>,
    Path(room_id): Path<RoomId>,
    asker: Signed,
) -> Result<Json<MissingEvents>, MatrixError> {
    let (request, room) = (asker.json::<MissingEventsRequest>()?, matrix.room(&room_id)?);
    let (earliest, latest) =
        (well_formed(&request.earliest_events), well_formed(&request.latest_events));
    let limit = request.limit.unwrap_or(DEFAULT_MISSING_EVENTS);
    crate::outbox::hurry_confirmations(&matrix, &asker.origin);
    let name = asker.origin.clone();
    let walk = move |room: &mut LiveRoom| {
        // With its ancestors, Synapse would take back events that it has purged.
        if let Some(carried) = carried_by(room, &name, &latest)? {
            return Ok(Vec::from_iter(room.position(&carried)));
        }
        let mut from = Vec::new();
        for id in latest.iter().take(MAX_EVENTS) {
            from.extend(room.event(id)?.iter().flat_map(Pdu::prev_events));
        }
        let known = earliest.into_iter().chain(latest).collect();
        Ok(walk_back(room, &from, &known, limit)?.into_iter().rev().collect())
    };
    let events = copies(&room, &asker, Priority::Live, walk).await?;
    Ok(Json(MissingEvents { events }))
}

/// The accepted event that is nearest to a time, on one side of it.
pub(super) async fn timestamp_to_event(
    State(matrix): State<Matrix>,
    Path(room_id): Path<RoomId>,
    date: Result<Query<Date>, QueryRejection>,
    asker: Signed,
) -> Result<Json<Value>, MatrixError> {
    let Query(Date { ts, dir }) = date.map_err(MatrixError::invalid_param)?;
    let sender = asker.sender();
    let find = move |room: &mut LiveRoom| {
        room.present().require_full_access(&asker.origin)?;
        let accepted = room.all_positions().filter(|&it| room.verdict_at(it).is_ok());
        let dated = accepted.map(|it| (room.timestamp_at(it), it));
        let nearest = match dir {
            Direction::Forward => dated.filter(|it| it.0 >= ts).min(),
            Direction::Backward => dated.filter(|it| it.0 <= ts).max(),
        };
        let (ts, event) = nearest.ok_or_else(|| JobError::not_found("no event lies that way"))?;
        Ok(json!({"event_id": room.id_at(event), "origin_server_ts": ts}))
    };
    Ok(Json(matrix.room(&room_id)?.run_as(sender, Priority::Bulk, find).await?))
}

fn well_formed<'a>(ids: impl IntoIterator<Item = &'a String>) -> Vec<EventId> {
    ids.into_iter().filter_map(|id| id.parse().ok()).collect()
}

/// The positions of these events and their ancestors by `prev_events`, the newest first, without
/// passing through those that are `known`.
fn walk_back(
    room: &mut LiveRoom,
    from: &[EventId],
    known: &HashSet<EventId>,
    limit: usize,
) -> Result<Vec<Position>, JobError> {
    let limit = limit.min(MAX_EVENTS);
    let positions = |room: &LiveRoom, ids: &[EventId]| -> Vec<Position> {
        ids.iter().filter(|id| !known.contains(id)).filter_map(|id| room.position(id)).collect()
    };
    let (mut frontier, mut found) = (BTreeSet::from_iter(positions(room, from)), Vec::new());
    while found.len() < limit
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
    asker: &Signed,
    priority: Priority,
    choose: impl FnOnce(&mut LiveRoom) -> Result<Vec<Position>, JobError> + Send + 'static,
) -> Result<Vec<Raw>, MatrixError> {
    let (name, form) = (asker.origin.clone(), Copies::for_asker(asker));
    let read = move |room: &mut LiveRoom| {
        room.present().require_some_access(&name)?;
        let (mut copies, positions) = (Vec::new(), choose(room)?);
        if let Some(&newest) = positions.iter().max() {
            let newest = room.id_at(newest);
            room.present().require_access_to(&name, &newest)?;
        }
        for position in positions {
            let id = room.id_at(position);
            let copy = room.present().event_for(&name, &id)?;
            copies.extend(copy.map(|it| Raw::from(&form.of(room, it))));
        }
        Ok(copies)
    };
    Ok(room.run_as(asker.sender(), priority, read).await?)
}
