//! The resident's side of a join: a template, and then taking in the signed event.

use std::collections::HashSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::Response;
use bytes::Bytes;
use roomstate_event::{EventId, Pdu, server_of};
use roomstate_federation::{MatrixError, Signed};
use roomstate_protocol::admission::Sender;
use roomstate_protocol::join::MAX_REFERRALS;
use roomstate_room::Inserted;
use serde::Deserialize;
use serde_json::Value;

use super::membership::read_event;
use super::reply::{self, Piece, events_json, large_turn};
use super::state::{self, PartialState};
use super::{Change, MEMBER, membership_of, repeated};
use crate::join::client::MISSING;
use crate::{Delivery, JobError, Joiner, LiveRoom, Priority, RoomHandle, Server, errors};

impl LiveRoom {
    /// The unsigned join of one of `origin`'s users, or Matrix's error if it would not be let in.
    pub fn join_template(&mut self, origin: &str, user: &str) -> Result<Pdu, JobError> {
        require_user_of(origin, user)?;
        self.present().template(Joiner::Trusting, Change::Join.draft(user))
    }

    /// Refuses a join that would wait, or whose user has been banned
    /// since the template was made.
    fn vet_join(&mut self, join: &Pdu) -> Result<(), JobError> {
        self.require_caught_up()?;
        self.present().check_acl(join.origin())?;
        let mut cited = join.prev_events().iter().chain(join.auth_events());
        if let Some(unknown) = cited.find(|id| self.position(id).is_none()) {
            let error = errors::unavailable(format!("{unknown} is not resolved here"));
            return Err(error.with(MISSING, unknown.to_string()).into());
        }
        self.present().check(join)
    }
}

impl Server {
    /// Checks the signed join, knock or leave of one of `origin`'s users, saves it and spreads it.
    /// It is accepted and durable when this returns. Before it is acknowledged, it also needs
    /// [`save_copies_with_past`](Self::save_copies_with_past).
    ///
    /// `then` reads the room in the same job.
    pub(crate) async fn accept<T: Send + 'static>(
        self: &Arc<Self>,
        room: &RoomHandle,
        sender: Sender,
        change: Change,
        join: &Pdu,
        then: impl FnOnce(&mut LiveRoom, &Pdu) -> Result<T, JobError> + Send + 'static,
    ) -> Result<T, MatrixError> {
        let is_change = membership_of(join).as_deref() == Some(change.as_str());
        if !is_change || join.state_key() != Some(join.sender()) || join.room_id() != room.room_id()
        {
            return Err(MatrixError::bad_json(format!(
                "that is not a {} of this room",
                change.as_str()
            )));
        }
        require_user_of(&sender.name, join.sender())?;
        let join = room.keys().verify_seeking(join, None).await?;

        // Anybody who has seen a join can send it again, so a request's cost goes to its address and
        // to the event, and not to the server's name. The door charges that once.
        let payer = Sender { name: join.id().to_string().into(), address: sender.address };
        let (server, handle) = (self.clone(), room.clone());
        errors::detached(async move {
            let insert = move |room: &mut LiveRoom| {
                let first = room.len();
                room.vet_join(&join)?;
                if Delivery::handshake(sender).admit(room, join.clone())?? == Inserted::Resolved {
                    if change == Change::Join {
                        room.present().note_join();
                    }
                    super::followers::note_taken(room, join.id())?;
                }
                let outcome = match room.position(&join.id()).map(|at| room.verdict_at(at)) {
                    None => Err(errors::unavailable("the join has to wait")),
                    Some(Err(rule)) => Err(MatrixError::forbidden(rule)),
                    Some(Ok(())) => then(room, &join).map_err(MatrixError::from),
                };
                Ok((outcome, first..room.len()))
            };
            let (outcome, resolved) = handle.run_as(payer, Priority::Join, insert).await?;
            if !resolved.is_empty() {
                server.matrix.outbox.ring(&handle);
            }
            outcome
        })
        .await
    }
}

pub(super) async fn make_join(
    State(server): State<Arc<Server>>,
    Path((room_id, user)): Path<(String, String)>,
    Query(query): Query<Vec<(String, String)>>,
    Signed { origin, is_roomstate, address, .. }: Signed,
) -> Result<Json<Value>, MatrixError> {
    let room = server.room(&room_id)?;
    require_version(&room, &query)?;
    let _turn = room.template_turn()?;
    let is_wide = server.sync.room(&room).is_wide();
    let (asker, joining, joiner) = (origin.clone(), origin.clone(), user.clone());
    let make = move |room: &mut LiveRoom| {
        require_user_of(&origin, &user)?;
        let kind = if is_roomstate { Joiner::Verifying { is_wide } } else { Joiner::Trusting };
        Ok((
            room.present().template(kind, Change::Join.draft(&user))?,
            room.present().events_in_use(),
        ))
    };
    let (template, events) = match room.run_as(address.sender(&asker), Priority::Join, make).await {
        Ok(made) => made,
        Err(refused) => {
            require_user_of(&asker, &joiner)?;
            let vouched =
                server.authorise(&room, Change::Join.draft(&joiner), refused.into()).await?;
            let make = move |it: &mut LiveRoom| {
                Ok((
                    super::membership::template(it, &asker, vouched)?,
                    it.present().events_in_use(),
                ))
            };
            room.run(Priority::Join, make).await?
        }
    };
    room.keys().prepare_for(&joining);
    let mut answer =
        serde_json::json!({"room_version": room.version(), "event": unhashed(&template)?});
    if is_roomstate {
        answer["events"] = events.into();
        answer["residents"] = server.sync.room(&room).near_residents(MAX_REFERRALS).into();
    }
    Ok(Json(answer))
}

/// Refuses unless the query's `ver` lists the room's version.
pub(super) fn require_version(
    room: &RoomHandle,
    query: &[(String, String)],
) -> Result<(), MatrixError> {
    let version = room.version().as_str();
    if repeated(query, "ver").any(|supported| supported == version) {
        return Ok(());
    }
    let (errcode, message) =
        ("M_INCOMPATIBLE_ROOM_VERSION", "your server lacks this room's version");
    Err(MatrixError::new(StatusCode::BAD_REQUEST, errcode, message).with("room_version", version))
}

pub(super) fn require_user_of(origin: &str, user: &str) -> Result<(), MatrixError> {
    match user.starts_with('@') && server_of(user) == Some(origin) {
        true => Ok(()),
        false => Err(MatrixError::forbidden("that is not a user of your server")),
    }
}

pub(super) fn unhashed(template: &Pdu) -> Result<Value, MatrixError> {
    let mut event: serde_json::Map<_, _> =
        serde_json::from_str(&template.to_json()).map_err(MatrixError::internal)?;
    event.retain(|field, _| field != "hashes" && field != "signatures");
    Ok(event.into())
}

#[derive(Deserialize)]
pub(super) struct Options {
    #[serde(default)]
    omit_members: bool,
}

pub(super) async fn send_join(
    State(server): State<Arc<Server>>,
    Path((room_id, id)): Path<(String, EventId)>,
    Query(Options { omit_members }): Query<Options>,
    request: Signed,
) -> Result<Response, MatrixError> {
    let room = server.room(&room_id)?;
    let join = server.countersign(&room, read_event(&request.body, &room, id)?).await?;
    let turn = (!omit_members).then(|| large_turn(&server)).transpose()?;
    server.accept(&room, request.sender(), Change::Join, &join, |_, _| Ok(())).await?;
    if !request.is_roomstate {
        server.become_gateway(&room, &request.origin, id).await?;
    }
    let json = Bytes::from(join.to_json());
    server.replicas().save_copies_with_past(&join).await?;

    let origin = format!(r#"{{"origin":{},"event":"#, Value::from(server.name()));
    let mut pieces = vec![Piece::text(origin), Piece::Text(json)];
    pieces.extend(match omit_members {
        true => {
            room.run_admitted(Priority::Join, 1, move |room| without_members(room, &join)).await?
        }
        false => {
            room.run_admitted(Priority::Bulk, 1, move |room| with_members(room, &join)).await?
        }
    });
    Ok(reply::stream(room, pieces, turn))
}

/// The shared partial state, and the little that is this user's own.
fn without_members(room: &mut LiveRoom, join: &Pdu) -> Result<Vec<Piece>, JobError> {
    let state = room.state_before(&join.id())?;
    let partial = PartialState::of(room, state)?;
    let own_entry = Vec::from_iter(room.get(state, MEMBER, join.sender()));
    let cited_by = [&own_entry[..], &[join.id()]].concat();
    let own_chain = room.auth_chain_of(&cited_by, |id| partial.included.contains(id));
    // Neither shared list is empty: a room that others can join has a create event and join rules.
    let mut after_shared = |ids: &[EventId]| {
        let comma = if ids.is_empty() { "" } else { "," };
        events_json(room, ids).map(|events| Piece::text(format!("{comma}{events}")))
    };
    let (own_entry, own_chain) = (after_shared(&own_entry)?, after_shared(&own_chain)?);
    let servers = Value::from(room.joined_servers(state));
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

fn with_members(room: &mut LiveRoom, join: &Pdu) -> Result<Vec<Piece>, JobError> {
    let (state, chain) = state::whole(room, &join.id())?;
    let before = room.state_before(&join.id())?;
    let partial = PartialState::of(room, before)?;
    let mut own_chain = room.auth_chain_of(&[join.id()], |id| partial.included.contains(id));
    own_chain.extend(join.auth_events());
    let mut unlisted: HashSet<_> = own_chain.into_iter().collect();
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
