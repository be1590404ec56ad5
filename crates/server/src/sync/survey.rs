//! Learning from the configured peers which rooms to hold. After a wipe, only they know.

use std::collections::HashMap;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use axum::extract::{Query, State};
use axum::routing::get;
use axum::{Json, Router};
use futures::future::join_all;
use rand::seq::IndexedRandom;
use roomstate_event::{Pdu, RoomVersion};
use roomstate_federation::{ClientError, MatrixError, Signed, escape};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::time::{sleep, timeout};

use super::contacts::{Outcome, caught_up, is_quorum};
use super::marks::{Mark, TICK};
use crate::{AppState, Priority, Server, Standing};

const PATH: &str = "/_roomstate/v1/rooms";
const PEERS_ASKED_AT_START: usize = 8;
/// Every room ID begins with `!`.
const AFTER_ALL_ROOMS: &str = "~";
const ROOMS_PER_PAGE: usize = 64;
const MAX_PAGE_BYTES: usize = 8 << 20;
const TIMEOUT: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(250);
/// Between later surveys, each of one peer.
const INTERVAL: Duration = Duration::from_secs(5);

pub(super) fn routes() -> Router<AppState> {
    Router::new().route(PATH, get(serve_rooms))
}

#[derive(Deserialize)]
struct PageQuery {
    /// The room ID that the last page ended with.
    after: String,
    /// The `version` that the asker last saw. While that is current, there is nothing to list.
    seen: u64,
    /// The asker's new [`Mark`].
    run: Option<u32>,
    tick: Option<u64>,
}

#[derive(Deserialize, Serialize)]
struct Page {
    creates: Vec<Box<RawValue>>,
    next: Option<String>,
    version: u64,
    surveyed: bool,
    /// The last mark that the asker left here.
    mark: Option<Mark>,
}

pub(super) async fn keep_surveying(server: Arc<Server>) {
    let peers = server.settings().peers.iter().filter(|peer| *peer != server.name());
    for peer in peers.take(PEERS_ASKED_AT_START) {
        server.spawn(keep_marking(server.clone(), peer.clone()));
    }
    let mut seen = HashMap::new();
    if !server.has_surveyed() {
        survey_at_start(&server).await;
    }
    loop {
        let mentioned_by = timeout(INTERVAL, server.sync.mention.notified()).await.ok();
        let mentioned_by = mentioned_by.and_then(|()| server.sync.mentioned_by.lock().take());
        let any = || server.settings().peers.choose(&mut rand::rng()).cloned();
        let Some(peer) = mentioned_by.or_else(any).filter(|it| it != server.name()) else {
            continue;
        };
        let version = seen.entry(peer.clone()).or_default();
        // A peer that was silent at the start, or has restarted since, may have copies for us.
        if let Ok(page) = survey(&server, &peer, *version, Standing::Joining).await
            && (page.version == *version || server.reclaim_copies(&peer).await.is_ok())
        {
            *version = page.version;
        }
        sleep(RETRY).await;
    }
}

/// Until this ends the server is not ready, and the rooms that it finds keep it so until they
/// have caught up.
async fn survey_at_start(server: &Arc<Server>) {
    let mut peers = server.peers().ranked();
    peers.retain(|peer| peer.configured);
    let mut outcomes = vec![None; peers.len().min(PEERS_ASKED_AT_START)];
    let (began, mut attempt) = (Instant::now(), 0);
    let is_enough = |outcomes: &[Option<Outcome>]| {
        let waited = began.elapsed();
        caught_up(outcomes.to_vec(), waited)
            && (is_quorum(outcomes.to_vec(), waited) || waited >= server.patience_with_peers())
    };
    while !is_enough(&outcomes) {
        if attempt > 0 {
            sleep(RETRY).await;
        }
        let places = outcomes.len();
        let asked = outcomes.iter_mut().enumerate().map(async |(place, outcome)| {
            if !matches!(outcome, Some(Outcome::Level { .. })) {
                // With many peers, a silent one's place goes to another.
                let turn = if peers.len() > places { place + attempt * places } else { place };
                *outcome = Some(recover_from(server, &peers[turn % peers.len()].name).await);
            }
        });
        join_all(asked).await;
        attempt += 1;
    }
    server.mark_surveyed();
}

pub(super) async fn recover_from(server: &Arc<Server>, peer: &str) -> Outcome {
    let recovered = async {
        let page = survey(server, peer, 0, Standing::Behind).await?;
        server.reclaim_copies(peer).await.map(|()| page)
    };
    match recovered.await {
        Ok(page) => Outcome::Level { caught_up: page.surveyed },
        Err(error) => {
            tracing::debug!(peer, %error, "cannot ask for rooms");
            Outcome::Unreachable
        }
    }
}

/// Holds every room that the peer lists, and returns its last page.
async fn survey(
    server: &Arc<Server>,
    peer: &str,
    seen: u64,
    standing: Standing,
) -> Result<Page, ClientError> {
    let (mut after, mut first_version, mut complete) = (String::new(), None, true);
    let mark = server.mark_for(peer).await.map_err(ClientError::Refused)?;
    for _ in 0..=server.settings().limits.rooms / ROOMS_PER_PAGE + 1 {
        let mut page = read_page(server, peer, seen, &after, mark).await?;
        page.version = *first_version.get_or_insert(page.version);
        let mut creates: Vec<_> = page.creates.iter().filter_map(|it| parse_create(it)).collect();
        creates.retain(|create| server.rooms.get(create.room_id()).is_none());
        let new = creates.len();
        let signed = server.keep_signed(creates, peer).await;
        if signed.len() < new {
            complete = false;
            // Its key may turn up, so the list is to be read again.
            (page.version, first_version) = (0, Some(0));
        }
        for create in signed {
            match server.hold_room(create, standing).await {
                Ok(room) => server.circle(&room).add_contact(peer),
                Err(error) => tracing::warn!(peer, %error, "cannot hold a peer's room"),
            }
        }
        match page.next.take() {
            Some(next) => after = next,
            None if !complete && standing == Standing::Behind => return Err(lacks_key(peer)),
            None => return Ok(page),
        }
    }
    Err(ClientError::BadResponse("more rooms than this server may hold".into()))
}

async fn read_page(
    server: &Server,
    peer: &str,
    seen: u64,
    after: &str,
    mark: Option<Mark>,
) -> Result<Page, ClientError> {
    let mark = mark.map(|Mark { run, tick }| format!("&run={run}&tick={tick}")).unwrap_or_default();
    let request =
        server.client().get(peer, format!("{PATH}?seen={seen}&after={}{mark}", escape(after)));
    let request = request.timeout(TIMEOUT).max_response_bytes(MAX_PAGE_BYTES);
    let page: Page = request.send().await?.json().await?;
    server.examine(peer, page.mark).await.map_err(ClientError::Refused)?;
    Ok(page)
}

/// Keeps a peer's mark fresh, so that even a backup of a moment ago is known to be old.
async fn keep_marking(server: Arc<Server>, peer: String) {
    let mut left = None;
    while let Ok(mark) = server.mark_for(&peer).await {
        let is_due = mark.is_none() || mark != left;
        if is_due && read_page(&server, &peer, 0, AFTER_ALL_ROOMS, mark).await.is_ok() {
            left = mark;
        }
        // A peer is given its first mark as soon as the one that it held has been examined.
        if mark.is_some() || !server.sync.marks.has_examined(&peer) {
            sleep(TICK).await;
        }
    }
}

/// Becoming ready without such a room would make its acknowledged events look lost.
fn lacks_key(peer: &str) -> ClientError {
    static TOLD: Once = Once::new();
    TOLD.call_once(|| {
        tracing::error!(
            peer,
            "a peer's room was created under a key that we cannot get. If it was ours, restore \
             signing_key. If its server stays away, pin it with `keys`, or name a notary that knows it"
        );
    });
    ClientError::BadResponse("a room under an unknown key".into())
}

fn parse_create(json: &RawValue) -> Option<Pdu> {
    let json = json.get().as_bytes();
    let create = Pdu::parse(json, RoomVersion::of_create_event(json).ok()?).ok()?;
    roomstate_room::begins_room(&create).then_some(create)
}

/// Lists the rooms that the asker may read: for a configured peer, all of them.
async fn serve_rooms(
    State(server): State<Arc<Server>>,
    Query(PageQuery { after, seen, run, tick }): Query<PageQuery>,
    Signed { origin, .. }: Signed,
) -> Result<Json<Page>, MatrixError> {
    let (mut rooms, mut creates, mut next) = (server.rooms(), Vec::new(), None);
    // Rooms are only ever added. For a stranger the list also changes with memberships.
    let configured = server.peers().is_configured(&origin);
    let version =
        if configured { u64::from(server.sync.epoch) << 20 | rooms.len() as u64 } else { 0 };
    let new = run.zip(tick).map(|(run, tick)| Mark { run, tick });
    let mark = if configured { server.swap_mark(origin.clone(), new).await? } else { None };
    rooms.retain(|room| room.room_id() > after.as_str() && (version == 0 || version != seen));
    for room in rooms {
        if configured || room.run_for(&origin, Priority::Bulk, |_| Ok(())).await.is_ok() {
            creates.extend(RawValue::from_string(room.create().to_json()));
        }
        if creates.len() == ROOMS_PER_PAGE {
            next = Some(room.room_id().into());
            break;
        }
    }
    Ok(Json(Page { creates, next, version, surveyed: server.has_surveyed(), mark }))
}
