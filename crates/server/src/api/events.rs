//! Events in and out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use roomstate_event::{EventId, Pdu, RoomId, json};
use roomstate_federation::MatrixError;
use roomstate_node::intake::Parked;
use roomstate_node::rooms::imported_redactions::{keep_marks, take_up_marks};
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle, Saved};
use roomstate_room::{Hash, Position, Reach};
use roomstate_store::import::{Marks, mark_reach, marked_reach};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::lines::Lines;
use super::partial::Partial;
use super::place::{Place, WAITING_HEADER};
use super::unresolvable::{NotYetResolvable, minding_parked};
use crate::Server;

/// A body with more bad lines than this is not a file of events.
const MAX_REFUSED: usize = 100_000;
/// An export that nobody reads keeps a few such chunks in memory.
const EXPORTED_BYTES_PER_JOB: usize = 128 << 10;
const HASHED_PER_JOB: usize = 16_384;
const MAX_NAMED_HIDDEN: usize = 64;
const NEXT_HEADER: &str = "roomstate-next";

#[derive(Serialize, ToSchema)]
pub(super) struct Acknowledgement {
    /// The events that are now durable, in the order of their lines.
    #[schema(value_type = Vec<String>)]
    saved: Vec<EventId>,
    /// The lines that are durable too, but whose IDs only their room's create event or their key will tell.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    saved_without_id: Vec<u64>,
    refused: Vec<Refused>,
    /// How many replicas have saved each of them too. They survive the loss of that many disks.
    copies: usize,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Imported {
    /// How many lines are now durable.
    saved: u64,
    refused: Vec<Refused>,
    /// How many replicas have saved each of them too. They survive the loss of that many disks.
    copies: usize,
}

#[derive(Serialize, ToSchema)]
struct Refused {
    /// The first line is 1.
    line: u64,
    error: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ExportQuery {
    /// The header `Roomstate-Next` of an earlier export, to get only what that did not have. It is
    /// refused if the server has since had to fetch its events anew, and has them in another order.
    after: Option<String>,
    /// How many events to leave out at the start. Which those are can change with a lost disk, so
    /// this needs `partial`.
    #[serde(default)]
    from: usize,
}

/// Save events
///
/// One PDU a line, of any rooms and in any order. The answer comes once they are durable here and,
/// if this server has replicas, on `copies` of them. Events that have to wait are saved too. After any
/// error it is safe to send the same lines again.
#[utoipa::path(
    post,
    path = "/_roomstate/v1/events",
    operation_id = "save_events",
    request_body(content = Option<super::Binary>, content_type = "application/x-ndjson"),
    responses((status = 200, description = "The saved events are durable", body = Acknowledgement))
)]
pub(super) async fn save(
    State(server): State<Arc<Server>>,
    body: Body,
) -> Result<Json<Acknowledgement>, MatrixError> {
    let (mut saved, mut saved_without_id) = (Vec::new(), Vec::new());
    let list = |line, event: Saved| match event.is_id_certain {
        true => saved.push(event.id),
        false => saved_without_id.push(line),
    };
    let (refused, copies) = acknowledge(&server, body, Priority::Live, list).await?;
    Ok(Json(Acknowledgement { saved, saved_without_id, refused, copies }))
}

/// Import a file of events
///
/// Like saving events, but it gives way to everything else, and counts the events without listing them.
#[utoipa::path(
    post,
    path = "/_roomstate/v1/import",
    operation_id = "import_events",
    request_body(content = Option<super::Binary>, content_type = "application/x-ndjson"),
    responses((status = 200, description = "The saved events are durable", body = Imported))
)]
pub(super) async fn import(
    State(server): State<Arc<Server>>,
    body: Body,
) -> Result<Json<Imported>, MatrixError> {
    let mut saved = 0;
    let (refused, copies) = acknowledge(&server, body, Priority::Bulk, |_, _| saved += 1).await?;
    Ok(Json(Imported { saved, refused, copies }))
}

/// Returns the refused lines, and the fewest copies that a saved one has.
async fn acknowledge(
    server: &Arc<Server>,
    body: Body,
    mut priority: Priority,
    mut on_saved: impl FnMut(u64, Saved),
) -> Result<(Vec<Refused>, usize), MatrixError> {
    let (mut lines, mut refused) = (Lines::new(body), Vec::new());
    let mut fewest_copies = server.replicas().required_copies();
    let (mut unparked, is_import) = (None, priority == Priority::Bulk);
    let mut marks = BTreeMap::<RoomId, Marks>::new();
    while let Some(batch) = lines.next_batch().await? {
        let too_long = |&line| Refused { line, error: "the line is too long for an event".into() };
        refused.extend(batch.overlong.iter().map(too_long));
        let marked = Vec::from_iter(batch.lines.iter().map(|it| is_import.then(|| mark_in(it))?));
        let (outcomes, copies) = match server.write_batches.save(priority, batch.lines).await {
            // A later line may be the create event that frees the space, so that a retry gets further.
            Err(error) if Parked::is_full(&error) => {
                unparked = Some(error);
                Default::default()
            }
            saved => saved?,
        };
        if outcomes.iter().any(Result::is_ok) {
            fewest_copies = fewest_copies.min(copies);
        }
        for ((line, outcome), marked) in batch.numbers.into_iter().zip(outcomes).zip(marked) {
            if let (Ok(event), Some((room_id, mark))) = (&outcome, marked) {
                marks.entry(room_id).or_default().insert(event.id, mark);
            }
            match outcome {
                Ok(event) => on_saved(line, event),
                Err(error) => {
                    refused.push(Refused { line, error: MatrixError::from(error).message })
                }
            }
        }
        if refused.len() > MAX_REFUSED {
            return Err(MatrixError::bad_json(format!("too many bad lines: {}", refused[0].error)));
        }
        // The rest of a long body waits for its turn, where a refusal would waste the first part.
        priority = Priority::Bulk;
    }
    for (room_id, marks) in marks {
        let id = room_id.clone();
        server.records().run(move |records| keep_marks(records, &id, marks)).await?;
        if let Some(room) = server.rooms.get(&room_id) {
            room.run_admitted(Priority::Bulk, take_up_marks).await?;
        }
    }
    refused.sort_by_key(|refused| refused.line);
    unparked.map_or(Ok((refused, fewest_copies)), |error| Err(error.into()))
}

/// A line's room, and how far its export has marked it to reach, if it is such a redaction.
fn mark_in(line: &[u8]) -> Option<(RoomId, (Reach, Option<EventId>))> {
    str::from_utf8(line).ok().filter(|it| it.contains("org.roomstate.reach"))?;
    let event = json::canonical_with_any_numbers(line).ok()?;
    Some((json::string(json::get(&event, "room_id")?)?.as_ref().into(), marked_reach(line)?))
}

/// Export a room
///
/// Every resolved event as of now, one a line, ancestors first. A transfer that fails midway is cut off
/// without its last chunk, so it cannot be mistaken for a whole one. The header
/// `Roomstate-Waiting` counts the saved events that it leaves out, because they are not resolved.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/export",
    operation_id = "export_events",
    params(("room_id" = String, Path), ExportQuery, Partial),
    responses(
        (status = 503, description = "The room may lack acknowledged events", body = super::Error),
        (status = 200, description = "The resolved events, one a line, ancestors first", body = super::Binary, content_type = "application/x-ndjson")
    )
)]
pub(super) async fn export(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    Query(ExportQuery { after, from }): Query<ExportQuery>,
    Query(partial): Query<Partial>,
) -> Result<impl IntoResponse, MatrixError> {
    let room = server.room(&room_id)?;
    partial.require(!server.replicas().may_be_out())?;
    if !partial.is_asked() && room.summary().standing.is_serving() {
        server.replicas().catch_up_in(&room_id).await?;
    }
    let unresolved = || server.intake().parked.waiting_in(&room_id) + room.summary().waiting;
    let waiting = unresolved();
    let extent = |room: &mut LiveRoom| {
        let has_lost = !room.context.losses.outstanding_in(room.room_id()).is_empty();
        // Whoever reads the export has none of our assumptions.
        let assumed = room.assumed_len() + room.skipped().len();
        Ok((room.len(), assumed, room.incarnation(), room.require_serving().is_ok() && !has_lost))
    };
    let (length, assumed, incarnation, is_whole) = room.run(Priority::Bulk, extent).await?;
    // Events may have begun or ceased to wait while that job was in the queue.
    let waiting = [(WAITING_HEADER, assumed + waiting.max(unresolved()))];
    partial.require(is_whole)?;
    let (after, hidden_before) = after.map(|it| split_token(&it, '~')).unzip();
    let (after, late_before) = after.map(|it| split_token(&it, '-')).unzip();
    let list_late = move |room: &mut LiveRoom| {
        room.require_incarnation(incarnation)?;
        let hidden = room.hidden_positions().into_iter().map(Position::index);
        Ok((made_whole_since(room, late_before), BTreeSet::from_iter(hidden)))
    };
    let ((mut late, late_so_far), hidden) = room.run_admitted(Priority::Bulk, list_late).await?;
    let (late_so_far, hidden) = (late_so_far + &part_for_hidden(&hidden), Arc::new(hidden));
    // Whoever counts lines has no use for a token, which takes a pass over all IDs.
    let next = match from {
        0 => Some([(NEXT_HEADER, token_of(&room, incarnation, length).await? + &late_so_far)]),
        _ => None,
    };
    let from = match after {
        Some(token) => resume_after(&room, incarnation, length, &token).await?,
        None if from == 0 || partial.is_asked() => from,
        None => {
            let hint = "`from` may leave out other events than it did before. Give the header \
                        Roomstate-Next of the earlier export as `after`, or add `partial=true`";
            return Err(MatrixError::invalid_param(hint));
        }
    };
    late.extend(
        hidden_in(&hidden_before.unwrap_or_default(), from).filter(|it| !hidden.contains(it)),
    );
    let late = BTreeSet::from_iter(late.into_iter().filter(|it| *it < from));
    let positions = late.into_iter().chain(from..length);
    let chunks = futures::stream::try_unfold(positions, move |mut positions| {
        let (room, hidden) = (room.clone(), hidden.clone());
        async move {
            let job = room.run_admitted(Priority::Bulk, move |room| {
                room.require_incarnation(incarnation)?;
                let (mut events, mut bytes) = (Vec::new(), 0);
                while bytes < EXPORTED_BYTES_PER_JOB
                    && let Some(next) = positions.next()
                {
                    let mut event = room.event_at(Position::new(next))?;
                    // The token does not name one that has been hidden since, so no later export would mend it.
                    if room.is_hidden_at(Position::new(next)) && !hidden.contains(&next) {
                        event = room.stored_copy(&event.id())?.unwrap_or(event);
                    }
                    bytes += event.size_bytes();
                    if !room.is_unverified_at(Position::new(next))? {
                        events.push((room.reach_to_export(&event)?, event));
                    }
                }
                Ok((events, (bytes > 0).then_some(positions)))
            });
            let line = |(reach, event): &(Option<_>, Pdu)| {
                let json = room.keys().json_with_mark(event);
                reach.map(|it| mark_reach(&json, it)).unwrap_or(json) + "\n"
            };
            let (events, rest) = job.await?;
            let chunk = String::from_iter(events.iter().map(line));
            Ok::<_, JobError>(rest.map(|rest| (chunk, rest)))
        }
    });
    Ok((waiting, next, [(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(chunks)))
}

/// A token has a part for the room's first events, one from `-` on for those whose content came late, and one
/// from `~` on for those whose content a waiting redaction hides.
fn split_token(token: &str, sign: char) -> (String, String) {
    let (first, rest) = token.split_at(token.find(sign).unwrap_or(token.len()));
    (first.into(), rest.into())
}

/// It names the first few positions. A full list stands for all later ones too.
fn part_for_hidden(hidden: &BTreeSet<usize>) -> String {
    hidden.iter().take(MAX_NAMED_HIDDEN).map(|it| format!("~{it}")).collect()
}

/// The positions before `end` that such a part stands for.
fn hidden_in(part: &str, end: usize) -> impl Iterator<Item = usize> + use<> {
    let named = Vec::from_iter(part.split('~').filter_map(|it| it.parse().ok()));
    let rest = named.get(MAX_NAMED_HIDDEN - 1).map_or(end, |last| *last)..end;
    named.into_iter().chain(rest)
}

/// The positions of the events that have got their content since the export with that second part of a
/// token, and the part for now. A replica's part may not fit, and then all such events are given.
fn made_whole_since(room: &LiveRoom, earlier: Option<String>) -> (Vec<usize>, String) {
    let whole = Vec::from_iter(room.made_whole(0));
    let part_for = |late: &[Position]| {
        let ids = Vec::from_iter(late.iter().map(|it| *room.id_at(*it).as_bytes()));
        format!("-{}.{}", ids.len(), short_hex(Hash::of(&[ids.as_flattened()])))
    };
    let earlier = earlier.unwrap_or_default();
    let count = earlier.split(['-', '.']).nth(1).and_then(|it| it.parse().ok());
    let fits = |count: &usize| whole.get(..*count).is_some_and(|it| part_for(it) == earlier);
    let new = Vec::from_iter(whole[count.filter(fits).unwrap_or(0)..].iter().map(|it| it.index()));
    (new, if whole.is_empty() { String::new() } else { part_for(&whole) })
}

fn short_hex(hash: Hash) -> String {
    hash.0[..16].iter().map(|it| format!("{it:02x}")).collect()
}

/// Stands for the room's first so many events: their number, and a hash of their IDs.
async fn token_of(room: &RoomHandle, incarnation: u64, length: usize) -> Result<String, JobError> {
    let mut hash = Hash::of(&[]);
    for first in (0..length).step_by(HASHED_PER_JOB) {
        let extend = move |room: &mut LiveRoom| {
            room.require_incarnation(incarnation)?;
            let positions = (first..length.min(first + HASHED_PER_JOB)).map(Position::new);
            let ids = Vec::from_iter(positions.map(|at| *room.id_at(at).as_bytes()));
            Ok(Hash::of(&[&hash.0, ids.as_flattened()]))
        };
        hash = room.run_admitted(Priority::Bulk, extend).await?;
    }
    Ok(format!("{length}.{}", short_hex(hash)))
}

/// The number of events that an earlier export had, if they are still the room's first.
async fn resume_after(
    room: &RoomHandle,
    incarnation: u64,
    length: usize,
    token: &str,
) -> Result<usize, MatrixError> {
    let earlier = token.split_once('.').and_then(|(earlier, _)| earlier.parse().ok());
    let refuse = |why| Err(MatrixError::invalid_param(format!("{why}: export all of them")));
    let earlier = match earlier.filter(|earlier| *earlier <= length) {
        Some(earlier) if token_of(room, incarnation, earlier).await? == token => earlier,
        _ => return refuse("that export was not of the events that this server now has first"),
    };
    // No import erases a whole event on an unsigned mark.
    let look = move |room: &mut LiveRoom| Ok(room.is_erased_unnamed_before(Position::new(earlier)));
    match room.run_admitted(Priority::Bulk, look).await? {
        true => refuse("one of that export's events is erased, and no later event names it"),
        false => Ok(earlier),
    }
}

/// One event
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/events/{event_id}",
    operation_id = "get_event",
    params(("room_id" = String, Path), ("event_id" = String, Path)),
    responses(
        (status = 200, description = "The PDU", body = Object),
        (status = 409, description = "The event is saved, and waits for its key or its room", body = NotYetResolvable)
    )
)]
pub(super) async fn one(
    State(server): State<Arc<Server>>,
    Path((room_id, event_id)): Path<(RoomId, String)>,
) -> Result<impl IntoResponse, MatrixError> {
    let id = super::place::parse_event_id(&event_id)?;
    let kind = [(header::CONTENT_TYPE, "application/json")];
    if let Some(member) = server.members.in_charge(&room_id) {
        return Ok((kind, super::member::event(&member, id).await?));
    }
    let job = move |room: &mut LiveRoom| match room.event(&id)? {
        Some(_) if room.is_unverified_message(&id)? => Err(JobError::forbidden(
            "that event is withheld until a copy with good signatures comes",
        )),
        Some(event) if !event.is_whole() => Ok(event),
        Some(event) => room.require_redactions().map(|()| event),
        None => Err(room.unknown_event()),
    };
    let look_up = || async {
        let room = server.room(&room_id)?;
        Ok(room.keys().json_with_mark(&room.run(Priority::Live, job).await?))
    };
    let json = minding_parked(&server, &room_id, &[id], look_up).await;
    let place = Place { at: Some(event_id), ..Place::default() };
    if json.as_ref().is_err_and(|error| error.status == StatusCode::NOT_FOUND)
        && let Some(member) = super::member::answering(&server, &room_id, &place).await?
    {
        return Ok((kind, super::member::event(&member, id).await?));
    }
    Ok((kind, json?))
}
