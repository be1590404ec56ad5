//! What is in a state: one entry, or all of them in pages, proven under the state's hash.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use roomstate_certificate::RoomRef;
use roomstate_certificate::chunk::{self, Range};
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, RoomId};
use roomstate_federation::{MatrixError, escape};
use roomstate_node::keys::RoomKeys;
use roomstate_node::member::Chunk;
use roomstate_node::{JobError, LiveRoom, Priority, errors};
use roomstate_room::StateId;
use roomstate_users::entries_of_type;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::answer::{AnswerQuery, Resolved, padded_base64};
use super::place::Place;
use super::unresolvable::NotYetResolvable;
use crate::Server;

const ENTRIES_PER_PAGE: usize = 8192;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct EntryName {
    r#type: String,
    /// The default is the empty one.
    state_key: Option<String>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = ProvenEntry)]
pub(super) struct Entry {
    #[serde(flatten)]
    answer: Resolved,
    r#type: String,
    state_key: String,
    /// The ID of the entry's event, or null if the state has no such entry.
    #[schema(value_type = Option<String>)]
    entry: Option<EventId>,
    /// That event.
    #[schema(value_type = Option<Object>)]
    event: Option<Raw>,
    /// Present and true if that is a redacted copy, whose content says nothing about the room.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(value_type = Option<bool>)]
    redacted: bool,
    /// The proof of either, under `state_hash`: a chunk in base64.
    proof: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct PageWishes {
    /// Where the page begins. Follow `next`, and there is no need to know.
    from: Option<String>,
    /// Only the entries of this type, in the order of their event IDs. Such a page has no proof, and
    /// only a resident gives it.
    r#type: Option<String>,
    /// `true` adds each entry's event, without its signatures.
    events: Option<bool>,
    /// `true` adds the proof that the page is right and leaves nothing out.
    proof: Option<bool>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Page {
    #[serde(flatten)]
    answer: Resolved,
    /// Type, state key and event ID, for up to 8,192 entries, in the order of their hashes.
    #[schema(value_type = Vec<Vec<String>>)]
    state: Vec<(String, String, EventId)>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Object>>)]
    events: Option<Vec<Raw>>,
    /// Those of the page's events whose key a notary has signed and our own sources contradict.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Option<Vec<String>>)]
    contradicted_events: Vec<EventId>,
    /// Those of the page's events that are redacted copies, if `events` or `proof` has them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Option<Vec<String>>)]
    redacted_events: Vec<EventId>,
    /// The bits with which the paths of this page's entries begin.
    range: String,
    /// The chunk of that range, in base64.
    #[serde(skip_serializing_if = "Option::is_none")]
    proof: Option<String>,
    /// The path of the next page of the same state, or null after the last. A page can be empty.
    next: Option<String>,
}

/// One entry of a state, or its absence, with the proof
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/entry",
    operation_id = "get_entry",
    params(("room_id" = String, Path), EntryName, Place, AnswerQuery),
    responses(
        (status = 200, description = "The entry or its absence, with the proof", body = Entry),
        (status = 409, description = "An event is not yet resolvable", body = NotYetResolvable)
    )
)]
pub(super) async fn one(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    Query(EntryName { r#type, state_key }): Query<EntryName>,
    Query(place): Query<Place>,
    Query(wishes): Query<AnswerQuery>,
) -> Result<Json<Entry>, MatrixError> {
    let state_key = state_key.unwrap_or_default();
    if let Some(member) = super::member::answering(&server, &room_id, &place).await? {
        let range = Range::entry(&r#type, &state_key);
        let (answer, _, mut chunk) =
            super::member::chunk(&member, &place, &wishes, |_| range).await?;
        let event = chunk.events.pop().map(|event| (event.to_json(), event));
        return Entry::new(answer, (r#type, state_key), event, &chunk.proof);
    }
    let place = place.resolve(&server, &room_id).await?;
    let room = place.room.clone();
    let name = (r#type.clone(), state_key.clone());
    let job = move |room: &mut LiveRoom| {
        room.require_redactions()?;
        let state = room.state_at(&place.at)?;
        let event = room.get(state, &r#type, &state_key).map(|id| room.held(&id)).transpose()?;
        Ok((Resolved::new(room, &place)?, event, room.prove_entry(state, &r#type, &state_key)?))
    };
    let (answer, event, proof) = room.run(Priority::Live, job).await?;
    let event = event.map(|event| (room.keys().json_with_mark(&event), event));
    Entry::new(answer.certified(&server, &room, wishes).await?, name, event, &proof)
}

impl Entry {
    fn new(
        answer: Resolved,
        (r#type, state_key): (String, String),
        event: Option<(String, Pdu)>,
        proof: &[u8],
    ) -> Result<Json<Self>, MatrixError> {
        let (json, pdu) = event.unzip();
        let (entry, redacted) = (pdu.as_ref().map(Pdu::id), pdu.is_some_and(|it| !it.is_whole()));
        let event = json.as_deref().map(str::parse).transpose().map_err(MatrixError::internal)?;
        Ok(Json(Self {
            answer,
            r#type,
            state_key,
            entry,
            event,
            redacted,
            proof: padded_base64(proof),
        }))
    }
}

/// A whole state, in pages
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/entries",
    operation_id = "get_entries",
    params(("room_id" = String, Path), Place, PageWishes),
    responses(
        (status = 200, description = "A page of the state", body = Page),
        (status = 409, description = "An event is not yet resolvable", body = NotYetResolvable)
    )
)]
pub(super) async fn page(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    Query(place): Query<Place>,
    Query(wishes): Query<PageWishes>,
) -> Result<Json<Page>, MatrixError> {
    if wishes.r#type.is_some() {
        return page_of_type(&server, &room_id, place, wishes).await;
    }
    let from =
        wishes.from.as_deref().unwrap_or_default().parse().map_err(MatrixError::invalid_param)?;
    if let Some(member) = super::member::answering(&server, &room_id, &place).await? {
        let (defaults, choose) = (AnswerQuery::default(), |entries| usual_range(entries, from));
        let (answer, range, chunk) =
            super::member::chunk(&member, &place, &defaults, choose).await?;
        let same_state = answer.link(&room_id, "entries");
        return wishes.page(answer, &same_state, range, chunk);
    }
    let place = place.resolve(&server, &room_id).await?;
    let (room, same_state) = (place.room.clone(), place.link("entries"));
    let has_content = [wishes.events, wishes.proof].contains(&Some(true));
    let job = move |room: &mut LiveRoom| {
        if has_content {
            room.require_redactions()?;
        }
        let state = room.state_at(&place.at)?;
        let (range, chunk) = first_chunk(room, state, from)?;
        Ok((Resolved::new(room, &place)?, room.state_hash(state), range, chunk))
    };
    let (answer, state_hash, range, proof) = room.run(Priority::Bulk, job).await?;
    let (subject, keys) = (RoomRef::of(room.create()), room.keys().clone());
    let (mut page, suspects) = errors::blocking(move || {
        let check = if answer.is_assumed() { chunk::check_any_copies } else { chunk::check };
        let events = check(&proof, &subject, state_hash, range);
        let events = events.map_err(MatrixError::internal)?;
        let suspects = suspects_among(&keys, &events);
        Ok::<_, MatrixError>((
            wishes.page(answer, &same_state, range, Chunk { events, proof })?,
            suspects,
        ))
    })
    .await?;
    page.contradicted_events = contradicted_among(&room, suspects).await?;
    Ok(page)
}

async fn page_of_type(
    server: &Server,
    room_id: &RoomId,
    place: Place,
    mut wishes: PageWishes,
) -> Result<Json<Page>, MatrixError> {
    if wishes.proof == Some(true) {
        return Err(MatrixError::invalid_param("a page of one `type` has no proof"));
    }
    let after: Option<EventId> =
        wishes.from.as_deref().map(str::parse).transpose().map_err(MatrixError::invalid_param)?;
    let (place, event_type) =
        (place.resolve(server, room_id).await?, wishes.r#type.take().unwrap_or_default());
    let (room, same) =
        (place.room.clone(), format!("{}&type={}", place.link("entries"), escape(&event_type)));
    let list = move |room: &mut LiveRoom| {
        let state = room.state_at(&place.at)?;
        let mut ids = entries_of_type(room, state, &event_type);
        ids.retain(|id| Some(*id) > after);
        Ok((Resolved::new(room, &place)?, ids))
    };
    let (answer, mut ids) = room.run(Priority::Bulk, list).await?;
    let is_last = ids.len() <= ENTRIES_PER_PAGE;
    if !is_last {
        ids.select_nth_unstable(ENTRIES_PER_PAGE);
        ids.truncate(ENTRIES_PER_PAGE);
    }
    ids.sort_unstable();
    let listed = ids.clone();
    let read = move |room: &mut LiveRoom| {
        room.require_redactions()?;
        listed.iter().map(|id| Ok(room.held(id)?.unsigned_copy())).collect()
    };
    let events: Vec<_> = room.run_admitted(Priority::Live, read).await?;
    let suspects = suspects_among(room.keys(), &events);
    let mut page = wishes.page(answer, &same, Range::ALL, Chunk { events, proof: Vec::new() })?;
    let next = |last| format!("{same}&from={last}&events={}", wishes.events == Some(true));
    page.next = ids.last().filter(|_| !is_last).map(next);
    page.contradicted_events = contradicted_among(&room, suspects).await?;
    Ok(page)
}

fn suspects_among(keys: &RoomKeys, events: &[Pdu]) -> Vec<EventId> {
    let is_suspect =
        |event: &&Pdu| event.required_signers().any(|it| keys.has_contradicted_key(&it));
    events.iter().filter(is_suspect).map(Pdu::id).collect()
}

/// A chunk's events have no signatures, so the room's own copies are checked.
async fn contradicted_among(
    room: &roomstate_node::RoomHandle,
    ids: Vec<EventId>,
) -> Result<Vec<EventId>, JobError> {
    if ids.is_empty() {
        return Ok(ids);
    }
    let read = move |room: &mut LiveRoom| {
        ids.iter().map(|id| room.held(id)).collect::<Result<Vec<_>, _>>()
    };
    let (events, keys) = (room.run(Priority::Bulk, read).await?, room.keys().clone());
    let check = move || events.iter().filter(|it| keys.is_contradicted(it)).map(Pdu::id).collect();
    roomstate_node::blocking::spawn(check).await.map_err(JobError::unavailable)
}

impl PageWishes {
    fn page(
        &self,
        answer: Resolved,
        same_state: &str,
        range: Range,
        Chunk { events, proof }: Chunk,
    ) -> Result<Json<Page>, MatrixError> {
        let (with_events, with_proof) = (self.events == Some(true), self.proof == Some(true));
        let entry =
            |it: &Pdu| (it.event_type().into(), it.state_key().unwrap_or("").into(), it.id());
        let next =
            |from| format!("{same_state}&from={from}&events={with_events}&proof={with_proof}");
        let redacted = events.iter().filter(|it| (with_events || with_proof) && !it.is_whole());
        Ok(Json(Page {
            redacted_events: redacted.map(Pdu::id).collect(),
            contradicted_events: Vec::new(),
            state: events.iter().map(entry).collect(),
            events: with_events.then(|| events.iter().map(Raw::from).collect()),
            range: range.to_string(),
            proof: with_proof.then(|| padded_base64(&proof)),
            next: following(range).map(next),
            answer,
        }))
    }
}

/// A range of a handy size that begins where `from` does.
fn usual_range(entries: u64, from: Range) -> Range {
    let mut usual = Range::cover(entries).into_iter();
    usual.find(|it| it.path() == from.path() && it.depth() > from.depth()).unwrap_or(from)
}

/// The chunk of a range that begins where `from` does, and is narrow enough to fit in one.
fn first_chunk(
    room: &mut LiveRoom,
    state: StateId,
    from: Range,
) -> Result<(Range, Vec<u8>), JobError> {
    let mut range = usual_range(room.entries(state), from);
    loop {
        if let Some(chunk) = room.chunk(state, range)? {
            return Ok((range, chunk));
        }
        [range, _] =
            range.halves().ok_or_else(|| MatrixError::internal("an entry is too large"))?;
    }
}

/// The widest range that begins where this one ends: its bits, plus one.
fn following(range: Range) -> Option<String> {
    range.to_string().trim_end_matches('1').strip_suffix('0').map(|bits| format!("{bits}1"))
}
