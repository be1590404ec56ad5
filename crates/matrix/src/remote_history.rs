//! Asking a server that speaks only Matrix for events. Their signatures are still to be checked.

use std::collections::HashSet;

use roomstate_event::{EventId, MAX_INPUT_BYTES, Pdu, ServerName, json};
use roomstate_federation::{Client, ClientError, Lane, Request, now};
use roomstate_node::join::client::ask_for_template;
use roomstate_node::sync::waiter_known_to;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_protocol::Timers;
use roomstate_protocol::join::TemplateQuery;
use roomstate_protocol::join::plain::PageSizes;
use roomstate_room::assumed::Unchecked;
use ruma::OwnedRoomId;
use ruma::api::federation::authorization::get_event_authorization;
use ruma::api::federation::backfill::get_backfill;
use ruma::api::federation::event::{
    get_event, get_missing_events, get_room_state, get_room_state_ids,
};
use serde::Deserialize;

use super::wire::{self, id};
use super::{Matrix, listing};

/// The events of a state take a third of this, if they are full of escaped letters.
const MAX_STATE_BYTES: usize = 384 << 20;
/// The same for a source, of whose events so many bytes are kept in memory. That is over two million members.
const MAX_SOURCE_STATE_BYTES: usize = u32::MAX as usize;
const MAX_KEPT_BYTES: usize = 2 << 30;
/// A list of IDs is read whole.
const MAX_ID_LIST_BYTES: usize = 128 << 20;
/// A state with more entries that cannot be parsed is not taken.
const MAX_UNREADABLE: usize = 1 << 16;
/// Synapse cites no more of its forward extremities than this.
const MOST_PARENTS: usize = 10;

#[derive(Deserialize)]
struct Parents {
    prev_events: Vec<EventId>,
}

#[derive(Deserialize)]
struct Typed {
    r#type: String,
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
    /// Conduit may refuse an event of our own although it is in the room, since it hides our join from us.
    async fn has_left(&self, tips: &[EventId]) -> Result<bool, ClientError> {
        let (tips, own_name) = (tips.to_vec(), self.matrix.name().to_owned());
        let find = move |room: &mut LiveRoom| {
            let mut is_ours = |id| room.held(&id).is_ok_and(|it| it.origin() == own_name);
            let others = Vec::from_iter(tips.into_iter().filter(|id| !is_ours(*id)));
            Ok(others.into_iter().find(|id| room.position(id).is_none()))
        };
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

    /// The newest of these events and their ancestors: a hundred, or fewer if that has taken the holder too long.
    pub async fn backfill(&self, ids: &[EventId]) -> Result<Vec<Pdu>, ClientError> {
        self.in_time(|size| self.stretch(ids, size)).await
    }

    /// Asks for a page of the size that the holder can give in time.
    async fn in_time<F: Future<Output = Result<Vec<Pdu>, ClientError>>>(
        &self,
        ask: impl FnOnce(usize) -> F,
    ) -> Result<Vec<Pdu>, ClientError> {
        let holder = self.holder.clone();
        let look = move |room: &mut LiveRoom| Ok(room.lasting_slot::<PageSizes>().of(&holder));
        let (size, began) = (self.room.run_admitted(Priority::Live, look).await?, now().time);
        let page = ask(size).await;
        let is_late = matches!(page, Err(ClientError::TimedOut));
        if is_late || page.is_ok() && size < PageSizes::FULL {
            let (holder, took) = (self.holder.clone(), now().since(began));
            let note = move |room: &mut LiveRoom| {
                let sizes = room.lasting_slot::<PageSizes>();
                match is_late {
                    true => sizes.note_late(&holder, size),
                    false => sizes.note_answer(&holder, took, &Timers::DEFAULT),
                }
                Ok(())
            };
            self.room.run_admitted(Priority::Live, note).await?;
        }
        page
    }

    /// The newest `size` of these events and their ancestors.
    async fn stretch(&self, ids: &[EventId], size: usize) -> Result<Vec<Pdu>, ClientError> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let from = ids.iter().map(id).collect::<Result<_, _>>()?;
        let request = get_backfill::v1::Request::new(self.room_id()?, from, (size as u32).into());
        let mut page = self.page(wire::prepare(&self.matrix.client, self.holder, request)?).await?;
        // Conduit begins below the events that were named, so that nothing leads to its newest.
        let cited = page.iter().flat_map(|it| it.prev_events().iter().chain(it.auth_events()));
        let cited = HashSet::<_>::from_iter(cited.chain(ids));
        if !page.iter().all(|it| cited.contains(&it.id())) {
            self.add_singly(ids, &mut page).await?;
        }
        Ok(page)
    }

    /// Asks for each of these that `events` lacks. A refusal may be about that event alone.
    async fn add_singly(&self, ids: &[EventId], events: &mut Vec<Pdu>) -> Result<(), ClientError> {
        for &id in ids.iter().take(Self::MAX_ASKED) {
            if !events.iter().any(|event| event.id() == id) {
                match self.event(id).await {
                    Err(ClientError::Refused(_) | ClientError::BadResponse(_)) => {}
                    copies => events.extend(copies?.into_iter().find(|it| it.id() == id)),
                }
            }
        }
        Ok(())
    }

    /// These events and hardly any others, to find out cheaply whether the holder has them.
    pub(crate) async fn sample(&self, ids: &[EventId]) -> Result<Vec<Pdu>, ClientError> {
        let mut events = match self.stretch(ids, ids.len()).await {
            Err(ClientError::Refused(_)) => Vec::new(),
            other => other?,
        };
        let _ = self.add_singly(ids, &mut events).await;
        Ok(events)
    }

    /// The first few of these events, with a stretch of their ancestors. Oldest come first.
    pub async fn each_with_ancestors(&self, ids: &[EventId]) -> Result<Vec<Pdu>, ClientError> {
        let ids = &ids[..ids.len().min(Self::MAX_ASKED)];
        let mut events = match self.backfill(ids).await {
            Err(ClientError::Refused(it)) if it.status == 403 => Vec::new(),
            Err(ClientError::Refused(_)) => {
                self.in_time(|size| self.missing_events(ids, size)).await.unwrap_or_default()
            }
            other => other?,
        };
        // Events that the holder has rejected, or has only as auth events, are in no such stretch.
        let _ = self.add_singly(ids, &mut events).await;
        events.sort_by_key(Pdu::depth);
        Ok(events)
    }

    /// The newest events between our forward extremities and a child of one of these. Not every
    /// server answers `backfill`, and this is the way that the spec names for a gap.
    async fn missing_events(&self, ids: &[EventId], size: usize) -> Result<Vec<Pdu>, ClientError> {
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
        request.limit = (size as u32).into();
        self.events_in("events", wire::prepare(&self.matrix.client, self.holder, request)?).await
    }

    /// Asks for one event. A faulty server may return others.
    pub async fn event(&self, event: EventId) -> Result<Vec<Pdu>, ClientError> {
        let request = get_event::v1::Request::new(id(event)?);
        self.page(wire::prepare(&self.matrix.client, self.holder, request)?).await
    }

    /// What the holder takes for the state before an event, and its auth chain.
    pub async fn state(&self, at: EventId) -> Result<Vec<Pdu>, ClientError> {
        let (mut events, mut chain) = (Vec::new(), Vec::new());
        let take = |field: &str, json: &str| match field {
            "pdus" => events.extend(self.parse(json)),
            "auth_chain" => chain.extend(self.parse(json)),
            _ => {}
        };
        read_list(self.state_request(at)?, ("pdus", MAX_STATE_BYTES), take).await?;
        events.extend(chain);
        Ok(events)
    }

    /// Adds those of them to `copies` that are `wanted`, one at a time. A source's state may be far larger than
    /// another server's. Returns the type of each entry that cannot be parsed, if that much can be read.
    pub(crate) async fn read_state(
        &self,
        at: EventId,
        is_wanted: impl Fn(&EventId) -> bool,
        copies: &mut Unchecked,
    ) -> Result<Vec<Option<String>>, ClientError> {
        let (mut unreadable, mut kept_bytes) = (Vec::new(), 0);
        let take = |field: &str, json: &str| match (field, self.parse(json)) {
            ("pdus" | "auth_chain", Some(event)) if is_wanted(&event.id()) => {
                let cited = event.prev_events().len() + event.auth_events().len();
                kept_bytes += size_of::<Pdu>() + event.size_bytes() + cited * size_of::<EventId>();
                copies.extend((kept_bytes <= MAX_KEPT_BYTES).then(|| (event.id(), event)));
            }
            ("pdus", None) if unreadable.len() < MAX_UNREADABLE => {
                unreadable.push(json::from_str(json).ok().map(|it: Typed| it.r#type))
            }
            _ => {}
        };
        let most = if self.is_source().await? { MAX_SOURCE_STATE_BYTES } else { MAX_STATE_BYTES };
        read_list(self.state_request(at)?, ("pdus", most), take).await?;
        match kept_bytes <= MAX_KEPT_BYTES {
            true => Ok(unreadable),
            false => Err(ClientError::BadResponse("its state needs over 2 GiB of memory".into())),
        }
    }

    /// Whether the room follows the holder across gaps.
    pub(crate) async fn is_source(&self) -> Result<bool, JobError> {
        let holder = self.holder.clone();
        self.room.run(Priority::Bulk, move |room| Ok(room.follows(&holder))).await
    }

    fn state_request(&self, at: EventId) -> Result<Request, ClientError> {
        let request = get_room_state::v1::Request::new(id(at)?, self.room_id()?);
        wire::prepare(&self.matrix.client, self.holder, request)
    }

    /// The IDs of the state before an event, and those of its auth chain.
    pub async fn state_ids(&self, at: EventId) -> Result<[Vec<EventId>; 2], ClientError> {
        let request = get_room_state_ids::v1::Request::new(id(at)?, self.room_id()?);
        let state = wire::ask(self.holder(), request, as_id_list).await?;
        let read = |ids| wire::event_ids(ids).map_err(|it| ClientError::BadResponse(it.message));
        Ok([read(&state.pdu_ids)?, read(&state.auth_chain_ids)?])
    }

    /// The auth chain of an event.
    pub async fn auth_chain(&self, event: EventId) -> Result<Vec<Pdu>, ClientError> {
        let request = get_event_authorization::v1::Request::new(self.room_id()?, id(event)?);
        let request = wire::prepare(&self.matrix.client, self.holder, request)?;
        let mut chain = Vec::new();
        let take = |field: &str, json: &str| {
            chain.extend((field == "auth_chain").then(|| self.parse(json)).flatten())
        };
        read_list(request, ("auth_chain", MAX_STATE_BYTES), take).await?;
        Ok(chain)
    }

    pub(crate) async fn page(&self, request: Request) -> Result<Vec<Pdu>, ClientError> {
        self.events_in("pdus", request).await
    }

    /// The first hundred events in one field of an answer.
    async fn events_in(&self, name: &str, request: Request) -> Result<Vec<Pdu>, ClientError> {
        let (mut events, mut places) = (Vec::new(), 0..PageSizes::FULL);
        let take = |field: &str, json: &str| {
            if field == name && places.next().is_some() {
                events.extend(self.parse(json));
            }
        };
        let limits = (PageSizes::FULL * MAX_INPUT_BYTES, Timers::DEFAULT.matrix.slowest_answer);
        listing::read(request, limits, take).await?;
        Ok(events)
    }

    fn parse(&self, json: &str) -> Option<Pdu> {
        let event = Pdu::parse(json.as_bytes(), self.room.version()).ok();
        event.filter(|event| event.room_id() == self.room.room_id())
    }

    fn holder(&self) -> (&Client, &ServerName) {
        (&self.matrix.client, self.holder)
    }

    fn room_id(&self) -> Result<OwnedRoomId, ClientError> {
        id(self.room.room_id())
    }
}

/// Reads an answer that may be as large as a state, and must have a certain field.
async fn read_list(
    request: Request,
    (field, max_bytes): (&str, usize),
    take: impl FnMut(&str, &str),
) -> Result<(), ClientError> {
    let limits = (max_bytes, Timers::DEFAULT.matrix.matrix_state);
    let fields = listing::read(request.lane(Lane::Bulk), limits, take).await?;
    let lack = || ClientError::BadResponse(format!("the answer has no `{field}`"));
    fields.iter().any(|it| it == field).then_some(()).ok_or_else(lack)
}

fn as_id_list(request: Request) -> Request {
    request
        .lane(Lane::Bulk)
        .timeout(Timers::DEFAULT.matrix.matrix_state)
        .max_response_bytes(MAX_ID_LIST_BYTES)
}
