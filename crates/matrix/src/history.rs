//! Single events and stretches of history, as Matrix servers ask for them.

use std::collections::{BTreeSet, HashSet};

use axum::Json;
use axum::extract::State;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu};
use roomstate_federation::MatrixError;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_protocol::admission::Sender;
use roomstate_room::Position;
use ruma::UInt;
use ruma::api::federation::backfill::get_backfill::v1 as get_backfill;
use ruma::api::federation::event::get_event::v1 as get_event;
use ruma::api::federation::event::get_missing_events::v1 as get_missing_events;
use serde::Serialize;

use super::Matrix;
use super::wire::{Incoming, OwnTransaction, event_id, event_ids};

pub(super) const MAX_EVENTS: usize = 100;

#[derive(Serialize)]
pub(super) struct MissingEvents {
    events: Vec<Raw>,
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
    let mut pdus =
        copies(&room.ok_or_else(absent)?, asker.sender(), Priority::Bulk, choose).await?;
    Ok(Json(OwnTransaction::new(&matrix, vec![pdus.pop().ok_or_else(absent)?])))
}

pub(super) async fn backfill(
    State(matrix): State<Matrix>,
    Incoming(request, asker): Incoming<get_backfill::Request>,
) -> Result<Json<OwnTransaction>, MatrixError> {
    let (room, from) = (matrix.room(&request.room_id.as_str().into())?, event_ids(&request.v)?);
    let walk = move |room: &mut LiveRoom| walk_back(room, &from, &HashSet::new(), request.limit);
    let pdus = copies(&room, asker.sender(), Priority::Bulk, walk).await?;
    Ok(Json(OwnTransaction::new(&matrix, pdus)))
}

pub(super) async fn missing_events(
    State(matrix): State<Matrix>,
    Incoming(request, asker): Incoming<get_missing_events::Request>,
) -> Result<Json<MissingEvents>, MatrixError> {
    let room = matrix.room(&request.room_id.as_str().into())?;
    let (earliest, latest) =
        (event_ids(&request.earliest_events)?, event_ids(&request.latest_events)?);
    let walk = move |room: &mut LiveRoom| {
        let mut from = Vec::new();
        for id in latest.iter().take(MAX_EVENTS) {
            from.extend(room.event(id)?.iter().flat_map(Pdu::prev_events));
        }
        let known = earliest.into_iter().chain(latest).collect();
        Ok(walk_back(room, &from, &known, request.limit)?.into_iter().rev().collect())
    };
    let events = copies(&room, asker.sender(), Priority::Live, walk).await?;
    Ok(Json(MissingEvents { events }))
}

/// The positions of these events and their ancestors by `prev_events`, the newest first, without
/// passing through those that are `known`.
fn walk_back(
    room: &mut LiveRoom,
    from: &[EventId],
    known: &HashSet<EventId>,
    limit: UInt,
) -> Result<Vec<Position>, JobError> {
    let limit = usize::try_from(limit).unwrap_or(usize::MAX).min(MAX_EVENTS);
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
    reader: Sender,
    priority: Priority,
    choose: impl FnOnce(&mut LiveRoom) -> Result<Vec<Position>, JobError> + Send + 'static,
) -> Result<Vec<Raw>, MatrixError> {
    let name = reader.name.clone();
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
            copies.extend(copy.as_ref().map(Raw::from));
        }
        Ok(copies)
    };
    Ok(room.run_as(reader, priority, read).await?)
}
