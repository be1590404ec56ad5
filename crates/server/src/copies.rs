//! An event is acknowledged only once other servers have saved it too.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Query, State};
use axum::routing::post;
use axum::{Json, Router};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roomstate_event::{Pdu, base64};
use roomstate_federation::{ClientError, Lane, MatrixError, Signed, escape};
use roomstate_room::Inserted;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::time::timeout;

use crate::audience::rooms_of;
use crate::{AppState, Peer, Priority, Server, Source, errors, sync};

const PATH: &str = "/_roomstate/v1/copies";
/// A peer is given twice its usual time and this much more, and then the next is asked as well.
const HEDGE_MARGIN: Duration = Duration::from_millis(50);
/// After so many refusals the next peer is asked only after a respite, if another is still at work.
/// They have most likely all fallen behind, and asking each in turn would keep them there.
const EAGER_TRIES: usize = 3;
const RESPITE: Duration = Duration::from_millis(400);
/// The most events that one request for copies may hold.
pub(crate) const MAX_EVENTS: usize = 2048;
const EVENTS_PER_PAGE: usize = 128;
const MAX_PAGE_BYTES: usize = 64 << 20;
/// How long a copy waits for parents that are on their way, and then for a pull from its sender.
const OVERTAKEN: Duration = Duration::from_millis(100);
const PULLING: Duration = Duration::from_secs(3);

impl Server {
    /// Has events saved by as many other servers as the settings ask for, or refuses with a retry
    /// hint. Each event is one line of JSON, and together they are under 4 MiB.
    pub async fn save_copies(&self, events: &[Bytes]) -> Result<(), MatrixError> {
        self.save_copies_on(events, "").await
    }

    /// The same for an event whose parents this server chose. Some ancestors may be on this disk
    /// alone, and without those a copy would wait for ever. So unless its parents are known to be
    /// elsewhere, the copy's holder must have them.
    pub async fn save_copies_with_past(self: &Arc<Self>, event: &Pdu) -> Result<(), MatrixError> {
        let circle = self.circle(&self.room(event.room_id())?);
        let terms = match circle.elsewhere.has_all(event.prev_events()) {
            true => String::new(),
            false => format!("&past_in={}", escape(event.room_id())),
        };
        self.save_copies_on(&[event.to_json().into()], &terms).await?;
        circle.elsewhere.note([event.id()]);
        Ok(())
    }

    async fn save_copies_on(&self, events: &[Bytes], terms: &str) -> Result<(), MatrixError> {
        if events.is_empty() || self.settings().copies == 0 || self.peers().is_empty() {
            return Ok(());
        }
        let (start, limit) = (Instant::now(), self.settings().limits.copy_timeout_ms);
        let peers = self.peers_to_show(events).await;
        let advice = match peers.len() < self.settings().copies {
            true => ": too few may see these events, so list more `peers` or lower `copies`",
            false => "",
        };
        let placing = self.place_copies(peers, events.join(&b'\n').into(), terms);
        if timeout(Duration::from_millis(limit), placing).await == Ok(true) {
            self.metrics().copy_seconds.observe(start.elapsed().as_secs_f64());
            return Ok(());
        }
        self.metrics().copy_failures.inc();
        Err(errors::overloaded(format!("too few other servers have saved a copy{advice}")))
    }

    async fn place_copies(&self, peers: Vec<Peer>, body: Bytes, terms: &str) -> bool {
        let mut copies_needed = self.settings().copies;
        // Where there is another machine, a copy on this one is no answer to losing this one.
        let mut elsewhere_needed = peers.iter().any(|peer| peer.elsewhere);
        let (mut untried, mut asked) = (peers.iter(), FuturesUnordered::new());
        let (mut to_ask, mut refusals) = (copies_needed, 0);
        loop {
            let mut patience = if to_ask == 0 { RESPITE } else { Duration::MAX };
            let useful = |peer: &&Peer| peer.elsewhere || !elsewhere_needed || copies_needed > 1;
            for peer in untried.by_ref().filter(useful).take(to_ask) {
                patience = patience.min(patience_with(peer));
                asked.push(self.ask_to_save(peer, body.clone(), terms));
            }
            to_ask = match timeout(patience, asked.next()).await {
                Ok(None) => return false,
                Ok(Some(Some(peer))) => {
                    copies_needed = copies_needed.saturating_sub(1);
                    elsewhere_needed &= !peer.elsewhere;
                    if copies_needed == 0 && !elsewhere_needed {
                        return true;
                    }
                    1
                }
                Ok(Some(None)) => {
                    refusals += 1;
                    usize::from(refusals < EAGER_TRIES || asked.is_empty())
                }
                Err(_) => 1,
            };
        }
    }

    async fn ask_to_save<'peer>(
        &self,
        peer: &'peer Peer,
        body: Bytes,
        terms: &str,
    ) -> Option<&'peer Peer> {
        let mut attempt = Attempt { server: self, peer, start: Instant::now(), saved: None };
        // With an empty disk we would ask only the configured peers for what waits there. What
        // another server has resolved, it passes on by itself.
        let must_resolve = !peer.configured && !self.settings().peers.is_empty();
        let path = format!("{PATH}?must_resolve={must_resolve}{terms}");
        let response = self.client().post(&peer.name, path).bytes(body).send().await;
        attempt.saved = Some(response.is_ok());
        response.inspect_err(|error| tracing::debug!(peer = peer.name, %error, "no copy")).ok()?;
        Some(peer)
    }

    /// Takes back the copies that a peer could only park, because it lacked their room or their
    /// keys. Comparing heads does not find those. It is part of catching up after a restart.
    pub async fn reclaim_copies(self: &Arc<Self>, peer: &str) -> Result<(), ClientError> {
        let mut after = Some(String::new());
        while let Some(cursor) = after {
            let request = self.client().get(peer, format!("{PATH}?after={}", escape(&cursor)));
            let request = request.lane(Lane::Bulk).max_response_bytes(MAX_PAGE_BYTES);
            let page: Page = request.send().await?.json().await?;
            let events: Vec<_> =
                page.events.iter().map(|it| Bytes::from(it.get().to_owned())).collect();
            // A server that the operator did not list must not get to choose our rooms.
            let outcomes = self.submit(Source::Pushed(peer.into()), Priority::Bulk, events).await;
            let any_saved = outcomes.map_err(ClientError::Refused)?.iter().any(Result::is_ok);
            after = page.next.filter(|next| any_saved && *next != cursor);
        }
        Ok(())
    }
}

fn patience_with(peer: &Peer) -> Duration {
    2 * peer.round_trip + HEDGE_MARGIN
}

/// Tells the list of peers how a request went, also when it is overtaken and dropped.
struct Attempt<'a> {
    server: &'a Server,
    peer: &'a Peer,
    start: Instant,
    saved: Option<bool>,
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        match self.saved {
            Some(true) => self.server.peers().answered(&self.peer.name, self.start.elapsed()),
            None if self.start.elapsed() < patience_with(self.peer) => {}
            _ => self.server.peers().failed(&self.peer.name),
        }
    }
}

pub(crate) fn routes() -> Router<AppState> {
    Router::new().route(PATH, post(save).get(hand_back))
}

#[derive(Deserialize)]
struct Terms {
    /// The sender will not ask for the events again, so we must be able to pass them on.
    #[serde(default)]
    must_resolve: bool,
    /// There is one event, of this room, and we must have its ancestors too.
    past_in: Option<String>,
}

/// Succeeds only if every event is durable here.
async fn save(
    State(server): State<Arc<Server>>,
    Query(Terms { must_resolve, past_in }): Query<Terms>,
    request: Signed,
) -> Result<&'static str, MatrixError> {
    let lines = request.body.split(|byte| *byte == b'\n');
    let events: Vec<_> =
        lines.take(MAX_EVENTS + 1).map(|line| request.body.slice_ref(line)).collect();
    if events.len() > MAX_EVENTS {
        return Err(MatrixError::invalid_param("too many events"));
    }
    if must_resolve {
        // A mirror need not be in the room, and then it would never get them back from us. Nor do
        // we keep them: if it lost them, we would have events that it and its peers could not get.
        for room_id in rooms_of(&events).keys() {
            server.room(room_id)?.run_for(&request.origin, Priority::Join, |_| Ok(())).await?;
        }
    }
    let source = Source::Pushed(request.sender());
    let mut are_resolved = true;
    for outcome in server.submit(source, Priority::Live, events).await? {
        are_resolved &= outcome?.inserted == Some(Inserted::Resolved);
    }
    if must_resolve && !are_resolved {
        return Err(errors::unavailable("not all of these events were resolved here"));
    }
    if let Some(room_id) = past_in.filter(|_| !are_resolved) {
        get_parents(&server, &room_id, &request).await?;
    }
    Ok("{}")
}

/// Waits until the parents of the request's event have resolved here. A stranger's room that we do
/// not hold is let off: all that we have of it is copies.
async fn get_parents(
    server: &Arc<Server>,
    room_id: &str,
    request: &Signed,
) -> Result<(), MatrixError> {
    let lacking = || errors::unavailable("the event's ancestors are not all here yet");
    let Some(room) = server.rooms.get(room_id) else {
        return if server.peers().is_configured(&request.origin) { Err(lacking()) } else { Ok(()) };
    };
    let event = Pdu::parse(&request.body, room.version()).map_err(MatrixError::bad_json)?;
    let mut parents = [event.prev_events(), event.auth_events()].concat();
    if let Ok(outcome) = timeout(OVERTAKEN, sync::resolved(&room, &mut parents)).await {
        return outcome;
    }
    match room.run_for(&request.origin, Priority::Live, |_| Ok(())).await {
        Ok(()) => server.circle(&room).heard_from(&request.origin, true),
        Err(_) => server.circle(&room).heard_from_if_known(&request.origin, true),
    }
    timeout(PULLING, sync::resolved(&room, &mut parents)).await.map_err(|_| lacking())?
}

#[derive(Deserialize)]
struct Cursor {
    after: String,
}

#[derive(Serialize, Deserialize)]
struct Page {
    events: Vec<Box<RawValue>>,
    next: Option<String>,
}

async fn hand_back(
    State(server): State<Arc<Server>>,
    Query(Cursor { after }): Query<Cursor>,
    request: Signed,
) -> Result<Json<Page>, MatrixError> {
    errors::blocking(move || {
        // A configured peer may also have held the copies of our operator's events, and lost them.
        let is_replica = server.peers().is_configured(&request.origin);
        let is_its = |source: &Source| match source {
            Source::Pushed(sender) => sender.name == *request.origin,
            other => is_replica && *other == Source::Operator,
        };
        let names = server.parked.left_by(is_its, base64::decode_array(&after), EVENTS_PER_PAGE);
        let events = server.parked.read(&names)?;
        let events = events.iter().filter_map(|json| serde_json::from_slice(json).ok()).collect();
        let next = names.last().filter(|_| names.len() == EVENTS_PER_PAGE).map(base64::encode);
        Ok(Json(Page { events, next }))
    })
    .await
}
