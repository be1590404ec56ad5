//! Events that other servers push in ordinary Matrix transactions.

use std::collections::{BTreeMap, HashSet, VecDeque};

use axum::Json;
use axum::extract::State;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, RoomId};
use roomstate_federation::{MatrixError, Signed};
use roomstate_node::{LiveRoom, Priority, RoomHandle, Source, errors, sync};
use roomstate_protocol::Timers;
use roomstate_room::Inserted;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::Matrix;
use super::wire::{MAX_PDUS, Transaction};
use super::{MEMBER, RemoteHistory};

const MAX_CHAIN_REQUESTS: usize = 16;

/// What the sender is told about each event: nothing, or why it was dropped.
type Results = BTreeMap<EventId, Result<(), MatrixError>>;

/// Takes in a transaction. It is safe to repeat, so any temporary error fails the whole of it.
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
    for (room, events) in by_room(&matrix, &pdus)?.into_values() {
        results.extend(take_in(&matrix, &room, &request, events).await?);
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

type ByRoom = BTreeMap<RoomId, (RoomHandle, Vec<Pdu>)>;

/// An event that is malformed, or of a room that is not held, has no ID to report it under.
fn by_room(matrix: &Matrix, pdus: &[Raw]) -> Result<ByRoom, MatrixError> {
    #[derive(Deserialize)]
    struct Addressed {
        room_id: RoomId,
    }

    let mut rooms = ByRoom::new();
    for json in pdus.iter().map(|it| it.get()) {
        let Ok(Addressed { room_id }) = roomstate_event::json::from_str(json) else { continue };
        let room = match matrix.room(&room_id) {
            Err(_) if matrix.joins.is_beginning(&room_id) => {
                return Err(errors::unavailable("this server is joining that room"));
            }
            Err(error) if error.retry_after().is_none() => continue,
            other => other?,
        };
        if let Ok(event) = Pdu::parse(json.as_bytes(), room.version()) {
            rooms.entry(room_id).or_insert((room, Vec::new())).1.push(event);
        }
    }
    Ok(rooms)
}

async fn take_in(
    matrix: &Matrix,
    room: &RoomHandle,
    request @ Signed { origin, is_roomstate, .. }: &Signed,
    events: Vec<Pdu>,
) -> Result<Results, MatrixError> {
    // The sender's own join may reach us after its first event, so only the ACL is asked.
    let sender = origin.clone();
    let allowed = room
        .run_as(request.sender(), Priority::Live, move |it: &mut LiveRoom| {
            it.present().check_acl(&sender)
        })
        .await;
    if let Err(error) = final_outcome(allowed.map_err(Into::into))? {
        return Ok(events.iter().map(|event| (event.id(), Err(error.clone()))).collect());
    }
    fetch_unknown_join(matrix, room, request, &events).await?;
    if !is_roomstate && !matrix.is_follower(room, origin) {
        super::followers::add_follower(matrix, room, origin).await?;
    }
    let outcomes = matrix
        .intake
        .submit(Source::Pushed(request.sender()), Priority::Live, events.clone())
        .await?;

    let (sync, mut results, mut to_copy) = (matrix.sync.room(room), Results::new(), Vec::new());
    for (event, outcome) in
        events.iter().zip(outcomes.into_iter().map(|it| it.map_err(MatrixError::from)))
    {
        // If too many events are waiting, fetching their ancestors is what frees the space.
        let outcome = final_outcome(outcome).inspect_err(|_| sync.ask_for_ancestors(origin))?;
        match outcome.as_ref().map(|saved| saved.inserted) {
            Ok(Some(Inserted::Waiting) | None) => sync.ask_for_ancestors(origin),
            // Another server may have been quicker to leave it waiting here.
            Ok(Some(Inserted::Duplicate)) if room.summary().waiting > 0 => {
                sync.ask_for_ancestors(origin);
            }
            Ok(Some(Inserted::Resolved | Inserted::Duplicate)) | Err(_) => {}
        }
        to_copy.extend(outcome.is_ok().then(|| event.to_json().into()));
        results.insert(event.id(), outcome.map(drop));
    }
    matrix.replicas.save_copies(&to_copy).await?;
    Ok(results)
}

/// A server may have joined where we could not see it, as on the far side of a partition. Its events
/// then cite a join that is unknown here, and it would be refused as a stranger for good. So that
/// join is fetched from it, and the room is given a moment to fetch the join's ancestors.
async fn fetch_unknown_join(
    matrix: &Matrix,
    room: &RoomHandle,
    request: &Signed,
    events: &[Pdu],
) -> Result<(), MatrixError> {
    let (origin, wait) = (&request.origin, Timers::DEFAULT.unknown_join);
    let Some(own) = events.iter().find(|event| event.origin() == origin) else { return Ok(()) };
    let (name, mut wanted) = (origin.clone(), own.auth_events().to_vec());
    let keep_unknown = move |room: &mut LiveRoom| {
        wanted.retain(|id| !room.holds(id));
        let is_stranger = !wanted.is_empty()
            && room.require_serving().is_ok()
            && !room.present().is_in_room(&name)?;
        Ok(if is_stranger { wanted } else { Vec::new() })
    };
    let wanted = room.run_as(request.sender(), Priority::Live, keep_unknown).await?;
    let history = RemoteHistory { matrix, room, holder: origin };
    let chain = timeout(wait, membership_chain(history, wanted)).await.unwrap_or_default();
    if chain.is_empty() {
        return Ok(());
    }
    let chain = matrix.sync.keep_signed(chain, origin).await;
    let outcomes =
        matrix.intake.submit(Source::Fetched(request.sender()), Priority::Live, chain).await?;
    let waiting = outcomes.iter().flatten().filter(|it| it.inserted == Some(Inserted::Waiting));
    let mut waiting: Vec<_> = waiting.map(|saved| saved.id).collect();
    if !waiting.is_empty() {
        matrix.sync.room(room).ask_for_ancestors(origin);
    }
    let resolved = timeout(wait, sync::resolved(room, &mut waiting)).await;
    Ok(resolved.map_err(|_| errors::unavailable("your server's join is still being fetched"))??)
}

/// The membership events among these events and their auth chain, the oldest first, as far as a few
/// requests bring them.
async fn membership_chain(history: RemoteHistory<'_>, wanted: Vec<EventId>) -> Vec<Pdu> {
    let (mut wanted, mut asked, mut chain) = (VecDeque::from(wanted), HashSet::new(), Vec::new());
    while let Some(id) = wanted.pop_front().filter(|_| asked.len() < MAX_CHAIN_REQUESTS) {
        if asked.insert(id) {
            let copies = history.event(id).await.unwrap_or_default().into_iter();
            if let Some(event) =
                copies.filter(|it| it.event_type() == MEMBER).find(|it| it.id() == id)
            {
                wanted.extend(event.auth_events());
                chain.push(event);
            }
        }
    }
    chain.sort_by_key(Pdu::depth);
    chain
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
