//! Asking a server that speaks only Matrix for events. Their signatures are still to be checked.

use roomstate_event::json::{self, Raw};
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::{Client, ClientError, Lane, Request};
use roomstate_node::join::client::ask_for_template;
use roomstate_node::sync::waiter_known_to;
use roomstate_node::{LiveRoom, Priority, RoomHandle, errors};
use roomstate_protocol::Timers;
use roomstate_protocol::join::TemplateQuery;
use ruma::OwnedRoomId;
use ruma::api::federation::authorization::get_event_authorization;
use ruma::api::federation::backfill::get_backfill;
use ruma::api::federation::event::{
    get_event, get_missing_events, get_room_state, get_room_state_ids,
};
use serde::Deserialize;

use super::Matrix;
use super::history::{MAX_EVENTS, MissingEvents};
use super::wire::{self, Transaction, id};

const MAX_PAGE_BYTES: usize = 8 << 20;
const MAX_STATE_BYTES: usize = 128 << 20;
/// Synapse cites no more of its forward extremities than this.
const MOST_PARENTS: usize = 10;

#[derive(Deserialize)]
struct Parents {
    prev_events: Vec<EventId>,
}

#[derive(Deserialize)]
struct State {
    pdus: Vec<Raw>,
    auth_chain: Vec<Raw>,
}

#[derive(Deserialize)]
struct Typed {
    r#type: String,
}

#[derive(Deserialize)]
struct AuthChain {
    auth_chain: Vec<Raw>,
}

/// One room's history on another server.
#[derive(Clone, Copy)]
pub struct RemoteHistory<'a> {
    /// For the requests.
    pub matrix: &'a Matrix,
    /// The room whose events are fetched.
    pub room: &'a RoomHandle,
    /// The server that is asked.
    pub holder: &'a ServerName,
}

impl RemoteHistory<'_> {
    /// How many IDs one request for history names. As many requests for single events may follow
    /// it.
    pub const MAX_ASKED: usize = 10;

    /// The holder's forward extremities, and whether those are all. Matrix shows them only in a
    /// template, so this asks for that of a joined user's leave, which is never signed. Any of the `users`
    /// may have been removed by an event that we lack.
    pub async fn forward_extremities(
        &self,
        users: &[String],
    ) -> Result<(Vec<EventId>, bool), ClientError> {
        let mut answer = Err(ClientError::BadRequest("none of our users is in the room".into()));
        for user in users {
            answer = self.parents_of_leave(user).await;
            if !matches!(&answer, Err(ClientError::Refused(it)) if it.status == 403) {
                break;
            }
        }
        let (tips, are_all) = answer?;
        Ok(if self.has_left(&tips).await? { (Vec::new(), false) } else { (tips, are_all) })
    }

    /// A Synapse whose last user has left still makes templates, but refuses the events that they cite.
    async fn has_left(&self, tips: &[EventId]) -> Result<bool, ClientError> {
        let tips = tips.to_vec();
        let find =
            move |room: &mut LiveRoom| Ok(tips.into_iter().find(|id| room.position(id).is_none()));
        let Some(lacking) = self.room.run_admitted(Priority::Live, find).await? else {
            return Ok(false);
        };
        Ok(
            matches!(self.event(lacking).await, Err(ClientError::Refused(it)) if it.errcode == "M_FORBIDDEN"),
        )
    }

    async fn parents_of_leave(&self, user: &str) -> Result<(Vec<EventId>, bool), ClientError> {
        let (subject, query) = (("leave", self.room.room_id(), user), TemplateQuery::default());
        let template = ask_for_template(&self.matrix.client, self.holder, subject, &query).await?;
        let Parents { mut prev_events } = json::from_str(template.event.get())
            .map_err(|_| ClientError::BadResponse("the template is no event".into()))?;
        let are_all = (1..MOST_PARENTS).contains(&prev_events.len());
        prev_events.truncate(MOST_PARENTS);
        Ok((prev_events, are_all))
    }

    /// The newest hundred of these events and their ancestors.
    pub async fn backfill(&self, ids: &[EventId]) -> Result<Vec<Pdu>, ClientError> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let from = ids.iter().map(id).collect::<Result<_, _>>()?;
        let request =
            get_backfill::v1::Request::new(self.room_id()?, from, (MAX_EVENTS as u32).into());
        self.page(wire::prepare(&self.matrix.client, self.holder, request)?).await
    }

    /// The first few of these events, with a stretch of their ancestors. Oldest come first.
    pub async fn each_with_ancestors(&self, ids: &[EventId]) -> Result<Vec<Pdu>, ClientError> {
        let ids = &ids[..ids.len().min(Self::MAX_ASKED)];
        let mut events = match self.backfill(ids).await {
            Err(ClientError::Refused(it)) if it.status == 403 => Vec::new(),
            Err(ClientError::Refused(_)) => self.missing_events(ids).await.unwrap_or_default(),
            other => other?,
        };
        // Events that the holder has rejected, or has only as auth events, are in no such stretch.
        for id in ids {
            if !events.iter().any(|event| event.id() == *id) {
                events.extend(self.event(*id).await.unwrap_or_default());
            }
        }
        events.sort_by_key(Pdu::depth);
        Ok(events)
    }

    /// The newest events between our forward extremities and a child of one of these. Not every
    /// server answers `backfill`, and this is the way that the spec names for a gap.
    async fn missing_events(&self, ids: &[EventId]) -> Result<Vec<Pdu>, ClientError> {
        let (holder, ids) = (self.holder.clone(), ids.to_vec());
        let ends = move |room: &mut LiveRoom| {
            let may_know = room.present().is_in_room(&holder)?;
            let ours = if may_know { room.present().parents()? } else { Vec::new() };
            Ok((ours, waiter_known_to(room, &holder, &ids)))
        };
        let (ours, Some(child)) = self.room.run(Priority::Live, ends).await? else {
            return Ok(Vec::new());
        };
        let ours = ours.iter().map(id).collect::<Result<_, _>>()?;
        let mut request =
            get_missing_events::v1::Request::new(self.room_id()?, ours, vec![id(child)?]);
        request.limit = (MAX_EVENTS as u32).into();
        let request = as_page(wire::prepare(&self.matrix.client, self.holder, request)?);
        let MissingEvents { events } = request.send().await?.json().await?;
        Ok(of_room(self.room, &events[events.len().saturating_sub(MAX_EVENTS)..]))
    }

    /// Asks for one event. A faulty server may return others.
    pub async fn event(&self, event: EventId) -> Result<Vec<Pdu>, ClientError> {
        let request = get_event::v1::Request::new(id(event)?);
        self.page(wire::prepare(&self.matrix.client, self.holder, request)?).await
    }

    /// What the holder takes for the state before an event, and its auth chain.
    pub async fn state(&self, at: EventId) -> Result<Vec<Pdu>, ClientError> {
        Ok(self.state_and_unreadable(at).await?.0)
    }

    /// The same, and the type of each entry that cannot be parsed, if that much can be read.
    pub(crate) async fn state_and_unreadable(
        &self,
        at: EventId,
    ) -> Result<(Vec<Pdu>, Vec<Option<String>>), ClientError> {
        let request = get_room_state::v1::Request::new(id(at)?, self.room_id()?);
        let request = as_listing(wire::prepare(&self.matrix.client, self.holder, request)?);
        let (State { pdus, auth_chain }, room) =
            (request.send().await?.json().await?, self.room.clone());
        let parse = move || {
            let (mut events, mut unreadable) = (Vec::new(), Vec::new());
            for entry in pdus {
                match of_room(&room, std::slice::from_ref(&entry)).pop() {
                    Some(event) => events.push(event),
                    None => {
                        unreadable.push(json::from_str(entry.get()).ok().map(|it: Typed| it.r#type))
                    }
                }
            }
            events.extend(of_room(&room, &auth_chain));
            Ok((events, unreadable))
        };
        errors::blocking(parse).await.map_err(ClientError::Refused)
    }

    /// The IDs of the state before an event, and those of its auth chain.
    pub async fn state_ids(&self, at: EventId) -> Result<[Vec<EventId>; 2], ClientError> {
        let request = get_room_state_ids::v1::Request::new(id(at)?, self.room_id()?);
        let state = wire::ask(self.holder(), request, as_listing).await?;
        let read = |ids| wire::event_ids(ids).map_err(|it| ClientError::BadResponse(it.message));
        Ok([read(&state.pdu_ids)?, read(&state.auth_chain_ids)?])
    }

    /// The auth chain of an event.
    pub async fn auth_chain(&self, event: EventId) -> Result<Vec<Pdu>, ClientError> {
        let request = get_event_authorization::v1::Request::new(self.room_id()?, id(event)?);
        let request = as_listing(wire::prepare(&self.matrix.client, self.holder, request)?);
        let AuthChain { auth_chain } = request.send().await?.json().await?;
        self.parse_many(auth_chain).await
    }

    pub(crate) async fn page(&self, request: Request) -> Result<Vec<Pdu>, ClientError> {
        let Transaction { mut pdus } = as_page(request).send().await?.json().await?;
        pdus.truncate(MAX_EVENTS);
        Ok(of_room(self.room, &pdus))
    }

    async fn parse_many(&self, pdus: Vec<Raw>) -> Result<Vec<Pdu>, ClientError> {
        let room = self.room.clone();
        errors::blocking(move || Ok(of_room(&room, &pdus))).await.map_err(ClientError::Refused)
    }

    fn holder(&self) -> (&Client, &ServerName) {
        (&self.matrix.client, self.holder)
    }

    fn room_id(&self) -> Result<OwnedRoomId, ClientError> {
        id(self.room.room_id())
    }
}

fn as_page(request: Request) -> Request {
    request.timeout(Timers::DEFAULT.matrix.slowest_answer).max_response_bytes(MAX_PAGE_BYTES)
}

fn as_listing(request: Request) -> Request {
    request
        .lane(Lane::Bulk)
        .timeout(Timers::DEFAULT.matrix.matrix_state)
        .max_response_bytes(MAX_STATE_BYTES)
}

fn of_room(room: &RoomHandle, pdus: &[Raw]) -> Vec<Pdu> {
    let events = pdus.iter().filter_map(|it| Pdu::parse(it.get().as_bytes(), room.version()).ok());
    events.filter(|event| event.room_id() == room.room_id()).collect()
}
