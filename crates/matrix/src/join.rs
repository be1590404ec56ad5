//! `make_join` and `send_join`, and the state that the latter answers with.

use std::collections::HashSet;
use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query, State};
use axum::response::Response;
use axum::{Extension, Json};
use bytes::Bytes;
use roomstate_event::{EventId, Pdu, RoomId};
use roomstate_federation::{MatrixError, Provisional, Signed, Vouching};
use roomstate_node::join::resident::{
    Change, MatrixRelay, TemplateRequest, lets_strangers_join, offer_template, take_membership,
};
use roomstate_node::restricted;
use roomstate_node::{JobError, Joiner, LiveRoom, Priority, RoomHandle};
use roomstate_protocol::join::{TemplateQuery, TemplateResponse};
use roomstate_room::{Membership, StateId};
use serde::Deserialize;
use serde_json::Value;

use super::MEMBER;
use super::Matrix;
use super::hierarchy::text_in;
use super::membership::{read_event, require_version};
use super::reply::{self, Copies, Piece, events_json};
use super::state::{self, Ids, PartialState};

/// Five, and the joining user in case it is among them.
const HEROES: usize = 6;

impl MatrixRelay for Matrix {
    fn note_taken(&self, room: &mut LiveRoom, id: EventId) -> Result<(), JobError> {
        super::roster::note_taken(room, id)
    }

    fn taken(&self, room: &mut LiveRoom) -> Result<Vec<EventId>, JobError> {
        Ok(super::roster::roster(room)?.taken.values().copied().collect())
    }

    fn pass_on(&self, room: &RoomHandle) {
        self.outbox.wake_senders(room);
    }
}

pub(super) async fn make_join(
    State(matrix): State<Matrix>,
    Path((room_id, user)): Path<(RoomId, String)>,
    Query(query): Query<Vec<(String, String)>>,
    vouching: Option<Extension<Vouching>>,
    provisional: Provisional,
) -> Result<Json<TemplateResponse>, MatrixError> {
    let room = matrix.room(&room_id)?;
    // A thief of the key could have a public room's template under its own name too.
    let confirming = async {
        let needs_key = provisional.is_in_doubt() && !lets_strangers_join(&room).await;
        if needs_key { provisional.confirm().await } else { Ok(()) }
    };
    let making = template(&matrix, &room, (&user, query), vouching, &provisional.request);
    let (confirmed, template) = tokio::join!(confirming, making);
    confirmed.and(template).map(Json)
}

async fn template(
    matrix: &Matrix,
    room: &RoomHandle,
    (user, query): (&str, Vec<(String, String)>),
    vouching: Option<Extension<Vouching>>,
    request: &Signed,
) -> Result<TemplateResponse, MatrixError> {
    require_version(room, query.iter().filter(|it| it.0 == "ver").map(|it| it.1.as_str()))?;
    let (sync, sender) = (matrix.sync.room(room), request.sender());
    if !request.is_roomstate {
        room.run_as(sender.clone(), Priority::Join, require_somebody).await?;
    }
    let (joiner, query, residents) = match request.is_roomstate {
        true => {
            let query = TemplateQuery::from_pairs(&query);
            let mut residents = query.referrals(|count| sync.near_residents(count));
            if residents.is_empty() {
                // One may only just have turned up. It is sent the join, so it must still be in the room.
                for name in query.referrals(|count| sync.last_heard(count)) {
                    if room.require_full_access(&name).await.is_ok() {
                        residents.push(name);
                    }
                }
            }
            (Joiner::Verifying { is_wide: sync.is_wide() }, query, residents)
        }
        false => (Joiner::Trusting, TemplateQuery::default(), Vec::new()),
    };
    let request =
        TemplateRequest { sender, joiner, query, voucher: vouching.map(|it| it.0.server) };
    let offering = offer_template(&matrix.directory, &matrix.witness_client, room, request, user);
    Ok(TemplateResponse { residents, ..offering.await? })
}

#[derive(Deserialize)]
pub(super) struct JoinOptions {
    #[serde(default)]
    omit_members: bool,
}

pub(super) async fn send_join(
    State(matrix): State<Matrix>,
    vouching: Option<Extension<Vouching>>,
    Path((room_id, id)): Path<(RoomId, String)>,
    options: Result<Query<JoinOptions>, QueryRejection>,
    request: Signed,
) -> Result<Response, MatrixError> {
    let Query(JoinOptions { omit_members }) = options.map_err(MatrixError::invalid_param)?;
    let room = matrix.room(&room_id)?;
    let mut join = read_event(&request.body, &room, &id)?;
    if let Some(Extension(Vouching { server, signature: Some((key_id, bytes)) })) = vouching
        && restricted::asks_to_vouch(&join, &server)
    {
        // Parsing it as others will catches an event that the signature makes too large.
        let signed = join.with_signature(&server, &key_id, bytes).to_json();
        join = read_event(signed.as_bytes(), &room, &id)?;
    }
    let key = matrix.signing_key();
    let join = restricted::countersign((&matrix.directory, key), &room, join).await?;
    take_membership(
        (&room, Arc::new(matrix.clone())),
        request.sender(),
        (Change::Join, &join),
        |_, _| Ok(()),
    )
    .await?;
    if !request.is_roomstate {
        super::followers::become_gateway(&matrix, &room, &request.origin, join.id()).await?;
    }
    let json = Bytes::from(join.to_json());
    matrix.replicas.save_copies_with_past(&join).await?;

    // Only a server that has got in may take a place from another. Sending the join again is safe.
    let begin = || matrix.large_replies.begin(request.sender(), &room);
    let turn = (!omit_members).then(begin).transpose()?;
    let origin = format!(r#"{{"origin":{},"event":"#, Value::from(matrix.name()));
    let (mut pieces, copies) =
        (vec![Piece::text(origin), Piece::Text(json)], Copies::for_asker(&request));
    pieces.extend(match omit_members {
        true => {
            room.run_admitted(Priority::Join, move |room| without_members(room, &join, copies))
                .await?
        }
        false => {
            let whole = state::whole(&matrix, &room, join.id(), request.sender()).await?;
            with_members(&room, join, whole).await?
        }
    });
    Ok(reply::stream(room, pieces, copies, turn))
}

/// The shared partial state, and the few memberships that this user needs.
fn without_members(
    room: &mut LiveRoom,
    join: &Pdu,
    copies: Copies,
) -> Result<Vec<Piece>, JobError> {
    let state = room.state_before(&join.id())?;
    let partial = PartialState::of(room, state)?;
    let mut own_entry = heroes(room, state)?;
    let own = room.get(state, MEMBER, join.sender()).filter(|id| !own_entry.contains(id));
    own_entry.extend(own);
    let cited_by = [&own_entry[..], &[join.id()]].concat();
    let own_chain = room.auth_chain_of(&cited_by, |id| partial.included.contains(id));
    // Neither shared list is empty: a room that others can join has a create event and join rules.
    let mut after_shared = |ids: &[EventId]| {
        let comma = if ids.is_empty() { "" } else { "," };
        events_json(room, ids, copies).map(|events| Piece::text(format!("{comma}{events}")))
    };
    let (own_entry, own_chain) = (after_shared(&own_entry)?, after_shared(&own_chain)?);
    let servers = serde_json::json!(room.joined_servers(state));
    Ok(vec![
        Piece::text(format!(r#","members_omitted":true,"servers_in_room":{servers},"state":["#)),
        partial.state.clone(),
        own_entry,
        Piece::text(r#"],"auth_chain":["#),
        partial.auth_chain.clone(),
        own_chain,
        Piece::text("]}"),
    ])
}

/// The memberships of the users after whom clients call a room that has no name.
fn heroes(room: &mut LiveRoom, state: StateId) -> Result<Vec<EventId>, JobError> {
    for (event_type, field) in [("m.room.name", "name"), ("m.room.canonical_alias", "alias")] {
        if text_in(room, state, event_type, field)?.is_some_and(|it| !it.is_empty()) {
            return Ok(Vec::new());
        }
    }
    let is_there = |it: &(_, _)| matches!(it.1, Membership::Join | Membership::Invite);
    let first = Vec::from_iter(room.members(state).filter(is_there).take(HEROES));
    Ok(first.into_iter().map(|(event, _)| room.id_at(event)).collect())
}

/// Nobody would ever hear of a join in a room that everybody has left.
fn require_somebody(room: &mut LiveRoom) -> Result<(), JobError> {
    room.require_serving()?;
    let state = room.present().state()?;
    match room.members(state).any(|it| it.1 == Membership::Join) {
        true => Ok(()),
        false => Err(JobError::not_found("everybody has left that room")),
    }
}

async fn with_members(
    room: &RoomHandle,
    join: Pdu,
    (state, chain): (Ids, Ids),
) -> Result<Vec<Piece>, JobError> {
    let own_chain = move |room: &mut LiveRoom| {
        let before = room.state_before(&join.id())?;
        let partial = PartialState::of(room, before)?;
        let own_chain = room.auth_chain_of(&[join.id()], |id| partial.included.contains(id));
        Ok(own_chain.into_iter().chain(join.auth_events().iter().copied()).collect())
    };
    let mut unlisted: HashSet<_> = room.run_admitted(Priority::Bulk, own_chain).await?;
    for id in chain.iter() {
        unlisted.remove(id);
    }
    Ok(vec![
        Piece::text(r#","members_omitted":false,"state":["#),
        Piece::Events(state),
        Piece::text(r#"],"auth_chain":["#),
        Piece::Events(chain.iter().copied().chain(unlisted).collect()),
        Piece::text("]}"),
    ])
}
