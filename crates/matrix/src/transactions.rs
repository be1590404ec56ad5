//! Events that other servers push in ordinary Matrix transactions.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, RoomId};
use roomstate_federation::{MatrixError, Signed};
use roomstate_node::intake::Provenance;
use roomstate_node::rooms::{DELETED, Sign, note_sign};
use roomstate_node::{LiveRoom, Priority, RoomHandle, Source};
use roomstate_room::Inserted;
use serde::Deserialize;
use serde_json::{Value, json};

use super::wire::{MAX_PDUS, Transaction};
use super::{Matrix, refetch, unknown_join, unreadable_rooms};

/// What Synapse allows a transaction: 50 events and 100 EDUs of 64 KiB each, and some more.
pub(super) const MAX_BYTES: usize = 200 << 16;

/// What the sender is told about each event: nothing, or why it was dropped.
type Results = BTreeMap<EventId, Result<(), MatrixError>>;

/// Takes in a transaction. It is safe to repeat, so a temporary error fails the whole of it, unless
/// that is about one event which can be [fetched later](refetch).
pub(super) async fn receive(
    State(matrix): State<Matrix>,
    request: Signed,
) -> Result<Json<Value>, MatrixError> {
    let Transaction { pdus } = request.json()?;
    if pdus.len() > MAX_PDUS {
        return Err(MatrixError::bad_json(format!("a transaction has at most {MAX_PDUS} events")));
    }
    matrix.outbox.heard_from(&request.origin);
    super::invites::note_withdrawals(&matrix, &request.origin, &pdus).await?;
    let mut results = Results::new();
    let ByRoom { held, unreadable } = by_room(&matrix, &pdus);
    for (room, events) in held.into_values() {
        results.extend(take_in(&matrix, &room, &request, events).await?);
    }
    // This comes second, since it matters whether those rooms have made the sender a follower.
    for (room_id, events) in unreadable {
        unreadable_rooms::note(&matrix, &room_id, &request.origin, events).await?;
    }
    let results = results.into_iter().map(|(id, result)| {
        (
            id.to_string(),
            result.map_or_else(|error| json!({"error": error.message}), |()| json!({})),
        )
    });
    // The last field tells a roomstate server that it has taken us for a follower.
    Ok(Json(json!({"pdus": serde_json::Map::from_iter(results), "roomstate": true})))
}

#[derive(Default)]
struct ByRoom {
    held: BTreeMap<RoomId, (RoomHandle, Vec<Pdu>)>,
    unreadable: BTreeMap<RoomId, Vec<String>>,
}

/// An event that is malformed, or of a room that is not held, has no ID to report it under.
fn by_room(matrix: &Matrix, pdus: &[Raw]) -> ByRoom {
    #[derive(Deserialize)]
    struct Addressed {
        room_id: RoomId,
    }

    let mut rooms = ByRoom::default();
    for json in pdus.iter().map(|it| it.get()) {
        let Ok(Addressed { room_id }) = roomstate_event::json::from_str(json) else { continue };
        let room = match matrix.room(&room_id) {
            Ok(room) => room,
            Err(error) => {
                if error.retry_after().is_some() || matrix.joins.is_beginning(&room_id) {
                    rooms.unreadable.entry(room_id).or_default().push(json.into());
                }
                continue;
            }
        };
        if let Ok(event) = Pdu::parse(json.as_bytes(), room.version()) {
            rooms.held.entry(room_id).or_insert((room, Vec::new())).1.push(event);
        }
    }
    rooms
}

async fn take_in(
    matrix: &Matrix,
    room: &RoomHandle,
    request @ Signed { origin, is_roomstate, .. }: &Signed,
    events: Vec<Pdu>,
) -> Result<Results, MatrixError> {
    // The sender's own join may reach us after its first event, so it need not be in the room.
    let sender = origin.clone();
    let allowed = room
        .run_as(request.sender(), Priority::Live, move |it: &mut LiveRoom| {
            it.present().check_not_shut_out(&sender)
        })
        .await;
    if let Err(error) = final_outcome(allowed.map_err(Into::into))? {
        return Ok(events.iter().map(|event| (event.id(), Err(error.clone()))).collect());
    }
    let is_entering = unknown_join::fetch(matrix, room, &request.sender(), &events).await?;
    if !is_roomstate && !matrix.is_follower(room, origin) {
        super::followers::add_follower(matrix, room, origin).await?;
    }
    let outcomes = matrix
        .intake
        .submit(Source::Pushed(request.sender()), Priority::Live, events.clone())
        .await?;

    let (sync, mut results, mut to_copy) =
        (matrix.sync.room(room), Results::new(), BTreeMap::<_, Vec<_>>::new());
    let mut put_off = Vec::new();
    let is_resolved = |inserted| inserted == Some(Inserted::Resolved);
    if !outcomes.iter().all(|it| it.as_ref().is_ok_and(|saved| is_resolved(saved.inserted))) {
        let kept = events.iter().zip(&outcomes);
        let kept = kept.filter(|it| !it.1.as_ref().is_err_and(|it| it.retry_after().is_none()));
        let (sender, sign) = (origin.clone(), Sign::Pushed(kept.map(|it| it.0.id()).collect()));
        room.run_admitted(Priority::Live, move |room| note_sign(room, &sender, sign)).await?;
    }
    for (event, outcome) in
        events.iter().zip(outcomes.into_iter().map(|it| it.map_err(MatrixError::from)))
    {
        if let Err(error) = &outcome
            && (error.retry_after().is_some() || is_entering && !is_roomstate)
        {
            // If too many events are waiting, fetching their ancestors is what frees the space.
            sync.ask_for_ancestors(origin);
            // A roomstate server sends each room's events apart, so its retries hold up no other.
            if *is_roomstate {
                return Err(error.clone());
            }
            put_off.push(event.clone());
        }
        match outcome.as_ref().map(|saved| saved.inserted) {
            Ok(Some(Inserted::Waiting) | None) => sync.ask_for_ancestors(origin),
            // Another server may have been quicker to leave it waiting here.
            Ok(Some(Inserted::Duplicate)) if room.summary().waiting > 0 => {
                sync.ask_for_ancestors(origin);
            }
            Ok(Some(Inserted::Resolved | Inserted::Duplicate)) | Err(_) => {}
        }
        if let Ok(saved) = &outcome {
            // A replica takes our word for what the room has admitted, but not for starting a room.
            let is_vouched_for = saved.inserted.is_some() && !event.is_create();
            let provenance = if is_vouched_for { Provenance::Replica } else { Provenance::Remote };
            to_copy.entry(provenance).or_default().push(event.to_json().into());
        }
        results.insert(event.id(), outcome.map(drop));
    }
    if !put_off.is_empty() {
        refetch::later(matrix, room, request.sender(), put_off).await?;
    }
    // A room is deleted on one replica after the other, and no retry mends what lies between.
    for (provenance, events) in to_copy {
        if let Err(error) = matrix.replicas.save_copies_from(provenance, &events).await
            && (*is_roomstate || !error.to_string().contains(DELETED))
        {
            return Err(error.into());
        }
    }
    Ok(results)
}

/// Tells a refusal for good, the inner error, from one that is worth another try.
fn final_outcome<T>(
    outcome: Result<T, MatrixError>,
) -> Result<Result<T, MatrixError>, MatrixError> {
    match outcome {
        Err(error) if error.retry_after().is_some() => Err(error),
        other => Ok(other),
    }
}
