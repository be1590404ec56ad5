//! An event is acknowledged only once enough replicas have saved it too.

use std::collections::{BTreeMap, BTreeSet};

use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roomstate_event::json::Raw;
use roomstate_event::{Pdu, RoomId, ServerName, json};
use roomstate_federation::{ClientError, Lane, MatrixError, Signed, escape, now, sleep_until};
use roomstate_protocol::replicas::{Placement, PlacementAction, PlacementInput};
use roomstate_protocol::{Time, Timers};
use roomstate_room::Inserted;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::in_sync::SenderQuery;
use super::past::{held_room, pull_until_resolved};
use super::{Replicas, not_listed};
use crate::intake::Provenance;
use crate::{JobError, Priority, Source, errors};

const PATH: &str = "/_roomstate/v1/copies";
/// The most events that one request for copies may hold.
pub const MAX_EVENTS: usize = 2048;
const MAX_BODY_BYTES: usize = 4 << 20;
const MAX_PAGE_BYTES: usize = 64 << 20;

impl Replicas {
    /// Has events that are durable here saved by as many replicas as the settings require, or
    /// refuses with a retry hint. Returns the number of copies. Each event is one line of JSON,
    /// and together they are under 4 MiB.
    pub async fn save_copies(&self, events: &[Bytes]) -> Result<usize, JobError> {
        self.place(events, format!("{PATH}?with_past=false")).await
    }

    /// Like [`save_copies`](Self::save_copies), for events that may be parked. A create event among them
    /// can then start its room at a replica only as it could here.
    pub async fn save_copies_from(
        &self,
        provenance: Provenance,
        events: &[Bytes],
    ) -> Result<usize, JobError> {
        let provenance =
            serde_json::to_string(&provenance).map_err(JobError::internal)?.replace('"', "");
        self.place(events, format!("{PATH}?with_past=false&provenance={provenance}")).await
    }

    /// Like [`save_copies`](Self::save_copies), for an event whose parents this server chose. Some
    /// of its ancestors may be on this disk alone, and without those a copy would wait for ever. So
    /// the replica must have them too.
    pub async fn save_copies_with_past(&self, event: &Pdu) -> Result<usize, JobError> {
        if self.all().is_empty() {
            return Ok(0);
        }
        self.place(&[event.to_json().into()], format!("{PATH}?with_past=true")).await
    }

    async fn place(&self, events: &[Bytes], path: String) -> Result<usize, JobError> {
        self.note_disk_change();
        if events.is_empty() {
            return Ok(0);
        }
        self.place_request(&path, || self.body_for(events)).await
    }

    /// Posts a request to the replicas until enough of them have granted it.
    pub(super) async fn place_request(
        &self,
        path: &str,
        body: impl FnOnce() -> Bytes,
    ) -> Result<usize, JobError> {
        let (context, began) = (&self.0.context, now());
        let agreement = &self.0.agreement;
        if agreement.refusal().is_some() && agreement.disagreeing().is_empty() {
            let _ = timeout(self.copy_timeout(), agreement.until_reached()).await;
        }
        if let Some(reason) = agreement.refusal() {
            return Err(JobError::overloaded(format!("no replica can save a copy yet: {reason}")));
        } else if self.required_copies() == 0 {
            return Ok(0);
        }
        let placing = self.ask_until_placed(body(), path);
        let placed = timeout(self.copy_timeout(), placing).await;
        let reason = match placed {
            Ok(Ok(copies)) => {
                context.metrics.copy_seconds.observe(now().since(began.time).as_secs_f64());
                return Ok(copies);
            }
            Ok(Err(last_refusal)) => last_refusal,
            Err(_) => "they did not answer in time".into(),
        };
        context.metrics.copy_failures.inc();
        Err(JobError::overloaded(format!("too few replicas have saved a copy: {reason}")))
    }

    /// The events, one a line. A first line that is an array has their key documents, by room.
    /// Where those do not fit, the replica asks us for them.
    fn body_for(&self, events: &[Bytes]) -> Bytes {
        let (documents, lines) =
            (self.0.context.keys.documents_for_json(events), events.join(&b'\n'));
        let first = serde_json::to_vec(&documents).unwrap_or_default();
        match !documents.is_empty() && first.len() + lines.len() < MAX_BODY_BYTES {
            true => [first, lines].join(&b'\n').into(),
            false => lines.into(),
        }
    }

    /// Returns the number of copies, or else the last refusal.
    async fn ask_until_placed(&self, body: Bytes, path: &str) -> Result<usize, String> {
        let timers = Timers::DEFAULT;
        let mut placement = Placement::new(now(), self.all(), self.required_copies(), &timers);
        let mut requests = FuturesUnordered::new();
        let mut refusal = "list more `replicas`, or lower `copies`".to_owned();
        loop {
            match placement.poll_action() {
                Some(PlacementAction::Ask(name)) => {
                    requests.push(self.ask_to_save(name, path, body.clone()))
                }
                Some(PlacementAction::Acknowledge(copies)) => return Ok(copies),
                Some(PlacementAction::Refuse) => return Err(refusal),
                None => {
                    let input = tokio::select! {
                        Some((name, result)) = requests.next() => match result {
                            Ok(()) => PlacementInput::Saved(name),
                            Err(error) => {
                                refusal = format!("{name}: {error}");
                                PlacementInput::Failed(name)
                            }
                        },
                        () = sleep_until(placement.poll_timeout()) => PlacementInput::Timeout,
                    };
                    placement.handle(now(), input);
                }
            }
        }
    }

    async fn ask_to_save(
        &self,
        name: ServerName,
        path: &str,
        body: Bytes,
    ) -> (ServerName, Result<(), ClientError>) {
        let mut attempt =
            Attempt { replicas: self, name: name.clone(), began: now().time, is_saved: None };
        let result = self.save_at(&name, path, body).await;
        attempt.is_saved = Some(result.is_ok());
        (name, result)
    }

    /// A copy of a room that is whole here counts only once the room is whole at its holder too.
    /// Otherwise the room would be whole nowhere if we lost our disk.
    async fn save_at(&self, name: &ServerName, path: &str, body: Bytes) -> Result<(), ClientError> {
        let is_whole_here = |id: &RoomId| self.0.rooms.get(id).is_some_and(|it| it.is_whole());
        for path in [path.to_owned(), format!("{path}&awaits_whole=true")] {
            let Receipt { partial } = self.post_with_ticket(name, &path, &body).await?;
            if !partial.iter().any(is_whole_here) {
                return Ok(());
            }
        }
        Err(ClientError::BadResponse("it is still fetching the room".into()))
    }

    /// Posts a request, and again if the replica has a new [ticket](super::fence) for us.
    async fn post_with_ticket(
        &self,
        name: &ServerName,
        path: &str,
        body: &Bytes,
    ) -> Result<Receipt, ClientError> {
        let (fence, joint) = (&self.0.fence, if path.contains('?') { '&' } else { '?' });
        let certainty = self.0.in_sync.query_for(name).await?;
        let post = |ticket: u32| {
            let path = format!("{path}{joint}ticket={ticket}&{certainty}");
            self.0.client.post(name, path).bytes(body.clone()).send()
        };
        let mut response = post(fence.ticket_from(name)).await;
        // It changes when the replica starts, and again when that first hears of our run.
        for _ in 0..2 {
            let Err(ClientError::Refused(refusal)) = &response else { break };
            let Some(NewTicket { ticket }) = refusal.fields() else { break };
            fence.receive(name, ticket);
            response = post(ticket).await;
        }
        response?.json().await
    }
}

/// Records how a request to a replica went, also when it is overtaken and dropped.
struct Attempt<'a> {
    replicas: &'a Replicas,
    name: ServerName,
    began: Time,
    is_saved: Option<bool>,
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let took = now().since(self.began);
        self.replicas.update(&self.name, |replica| match self.is_saved {
            Some(true) => replica.answered(took),
            None if took < replica.patience(&Timers::DEFAULT) => {}
            _ => replica.failed(now()),
        });
    }
}

/// Takes back the copies that a replica could only park, because it lacked their room or their
/// keys. Syncing the rooms does not find those.
///
/// Unless it `wants_all`, it asks only for what has been parked there since the last call that succeeded.
pub(super) async fn reclaim(
    replicas: &Replicas,
    replica: &ServerName,
    wants_all: bool,
) -> Result<(), ClientError> {
    if wants_all {
        replicas.0.reclaimed.lock().remove(replica);
    }
    let since = replicas.0.reclaimed.lock().get(replica).copied();
    let since = since.map(|Mark { run, additions }| format!("&run={run}&additions={additions}"));
    let (since, mut after, mut mark) = (since.unwrap_or_default(), Some(String::new()), None);
    while let Some(cursor) = after {
        let request =
            replicas.0.client.get(replica, format!("{PATH}?after={}{since}", escape(&cursor)));
        let request = request.lane(Lane::Bulk).max_response_bytes(MAX_PAGE_BYTES);
        let page: Page = request.send_insisting().await?.json().await?;
        // What is parked while we turn the pages may sort before the cursor.
        if cursor.is_empty() {
            mark = page.mark;
        }
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for (index, event) in page.events.iter().enumerate() {
            let provenance = page.provenances.get(index).copied().unwrap_or_default();
            alike.entry(provenance).or_default().push(Bytes::from(event.get().to_owned()));
        }
        for (provenance, events) in alike {
            let source = Source::Pushed(replica.into());
            let outcomes =
                replicas.host().submit_json(source, provenance, Priority::Bulk, events).await?;
            // Only a deleted room's events are refused for good, which is no reason to wait.
            if let Some(error) =
                outcomes.into_iter().filter_map(Result::err).find(|it| it.retry_after().is_some())
            {
                return Err(error.into());
            }
        }
        after = page.next.filter(|next| *next != cursor);
    }
    replicas.0.reclaimed.lock().extend(mark.map(|mark| (replica.clone(), mark)));
    Ok(())
}

pub(super) fn routes() -> Router<Replicas> {
    Router::new().route(PATH, post(save).get(hand_back))
}

#[derive(Deserialize)]
struct CopyQuery {
    /// There is one event, and we must have its ancestors too.
    #[serde(default)]
    with_past: bool,
    /// The answer is to wait a little for the events' rooms to be whole here.
    #[serde(default)]
    awaits_whole: bool,
    /// Our [ticket](super::fence) for the sender.
    ticket: Option<u32>,
    #[serde(default)]
    provenance: Provenance,
}

/// What the refusal of an old ticket says.
#[derive(Deserialize)]
struct NewTicket {
    ticket: u32,
}

/// Says that events are saved.
#[derive(Default, Serialize, Deserialize)]
struct Receipt {
    /// Those of their rooms that are not held, or have never been whole.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    partial: BTreeSet<RoomId>,
}

/// Succeeds only if every event is durable here, and the sender could get it back.
async fn save(
    State(replicas): State<Replicas>,
    Query(CopyQuery { with_past, awaits_whole, ticket, provenance }): Query<CopyQuery>,
    Query(sender): Query<SenderQuery>,
    request: Signed,
) -> Result<Json<Receipt>, MatrixError> {
    if !replicas.0.context.settings.is_replica(&request.origin) {
        return Err(not_listed());
    }
    let mut lines = request.body.split(|byte| *byte == b'\n').peekable();
    let documents = lines.next_if(|line| line.starts_with(b"["));
    let events = Vec::from_iter(lines.take(MAX_EVENTS + 1).map(|it| request.body.slice_ref(it)));
    if !(1..=MAX_EVENTS).contains(&events.len()) {
        return Err(MatrixError::invalid_param("too many events, or none"));
    }
    let documents = documents.and_then(|line| serde_json::from_slice(line).ok());
    for (room_id, documents) in documents.unwrap_or_else(Vec::<(RoomId, Vec<String>)>::new) {
        if let Some(room) = replicas.0.rooms.get(&room_id) {
            room.keys().offer(&documents).await;
        }
    }
    let source = Source::Pushed(request.sender());
    let pass = replicas.0.fence.enter(&request.origin, ticket).await.map_err(|ticket| {
        let message = "one of our two servers has started anew since";
        MatrixError::new(StatusCode::CONFLICT, "M_UNKNOWN", message).with("ticket", ticket)
    })?;
    let outcomes =
        replicas.host().submit_json(source, provenance, Priority::Live, events.clone()).await?;
    drop(pass);
    let saved = outcomes.into_iter().collect::<Result<Vec<_>, _>>()?;
    replicas.note_disk_change();
    // A copy is of no use without its key, and the sender may be the last server that has it.
    let parked = events.iter().zip(&saved).filter(|(_, it)| it.inserted.is_none());
    let parked = Vec::from_iter(parked.map(|(event, _)| event.clone()));
    if !parked.is_empty() {
        let taking = super::records::take_keys_of_signers(&replicas, &request.origin, &parked);
        taking.await.map_err(errors::unavailable)?;
    }
    if with_past && saved.iter().any(|it| it.inserted != Some(Inserted::Resolved)) {
        require_past(&replicas, &request.origin, &events[0]).await?;
    }
    // The sync tells which of them an operator has posted.
    let waiting = saved.iter().position(|it| matches!(it.inserted, None | Some(Inserted::Waiting)));
    let room = waiting.and_then(|it| replicas.0.rooms.get(&room_id_of(&events[it])?));
    room.inspect(|room| replicas.0.syncing.room(room).heard_from(&request.origin, true));
    let has_no_partial_room = replicas.0.context.partial_rooms.is_empty();
    let doubtful =
        events.iter().zip(saved).filter(|(_, it)| !has_no_partial_room || it.inserted.is_none());
    // Only the create event of a room whose ID is that event's own names no room.
    let rooms = doubtful.map(|(event, saved)| {
        room_id_of(event).unwrap_or_else(|| saved.id.to_string().replacen('$', "!", 1).into())
    });
    let partial = keep_partial(&replicas, &request.origin, rooms.collect(), awaits_whole).await;
    replicas.0.in_sync.require_counted(&request.origin, sender).await?;
    Ok(Json(Receipt { partial }))
}

/// Those of the rooms that are not whole here, if need be after a pull from the `sender` of a copy.
async fn keep_partial(
    replicas: &Replicas,
    sender: &ServerName,
    mut rooms: BTreeSet<RoomId>,
    awaits_whole: bool,
) -> BTreeSet<RoomId> {
    let deadline = tokio::time::Instant::now() + Timers::DEFAULT.replicas.copy_pull;
    for room_id in rooms.iter().filter(|_| awaits_whole) {
        match replicas.0.rooms.get(room_id) {
            None => replicas.room_needed_by(sender, room_id),
            Some(room) if room.is_whole() => {}
            Some(room) => {
                replicas.0.syncing.room(&room).heard_from(sender, true);
                let mut summary = room.watch();
                let caught_up = summary.wait_for(|it| it.standing.is_caught_up());
                let _ = tokio::time::timeout_at(deadline, caught_up).await;
            }
        }
    }
    rooms.retain(|room_id| replicas.0.rooms.get(room_id).is_none_or(|it| !it.is_whole()));
    rooms
}

/// Succeeds once an event's ancestors have resolved here. Its own merge may be large, and an
/// acknowledgement need not wait for that twice.
async fn require_past(
    replicas: &Replicas,
    sender: &ServerName,
    event: &[u8],
) -> Result<(), MatrixError> {
    let room = held_room(replicas, sender, room_id_of(event))?;
    let event = Pdu::parse(event, room.version()).map_err(MatrixError::bad_json)?;
    let cited = [event.prev_events(), event.auth_events()].concat();
    pull_until_resolved(replicas, &room, sender, cited).await
}

/// The room that an event names, without parsing all of it.
pub(crate) fn room_id_of(event: &[u8]) -> Option<RoomId> {
    let event = json::canonical_with_any_numbers(event).ok()?;
    json::get(&event, "room_id").and_then(json::string).map(|it| it.as_ref().into())
}

#[derive(Deserialize)]
struct Cursor {
    after: String,
    /// With `additions`, the [`Mark`] up to which the asker has everything.
    run: Option<u32>,
    additions: Option<u64>,
}

/// How many events a server had parked in one of its runs.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Mark {
    run: u32,
    additions: u64,
}

/// Some parked events.
#[derive(Default, Serialize, Deserialize)]
pub struct Page {
    /// The events, as JSON.
    pub events: Vec<Raw>,
    /// Who first delivered each of them.
    #[serde(default)]
    pub provenances: Vec<Provenance>,
    /// The `after` of the next page.
    pub next: Option<String>,
    /// A moment before the page was read.
    pub mark: Option<Mark>,
}

/// Lists the parked events that a replica may have acknowledged, or held copies of.
async fn hand_back(
    State(replicas): State<Replicas>,
    Query(Cursor { after, run, additions }): Query<Cursor>,
    request: Signed,
) -> Result<Json<Page>, MatrixError> {
    if !replicas.0.context.settings.is_replica(&request.origin) {
        return Ok(Json(Page::default()));
    }
    let own = replicas.0.syncing.runs.own;
    let mark = replicas.0.context.parked().map(|it| Mark { run: own, additions: it.additions() });
    let since = additions.filter(|_| run == Some(own));
    let read =
        move || Ok(Json(Page { mark, ..replicas.host().acknowledged_parked(&after, since)? }));
    errors::blocking(read).await
}
