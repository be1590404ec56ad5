//! Asking by ID for ancestors that events wait for, and for whole copies of redacted events.
//!
//! Pulling brings all that a roomstate peer has resolved. This is for the rest: ancestors that
//! only a Matrix server has, or that are themselves waiting on a peer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom};
use roomstate_event::{EventId, Pdu};
use roomstate_federation::ClientError;
use roomstate_protocol::sync::Input;
use roomstate_room::Inserted;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::Backfill;
use super::protocol::Remote;
use super::room::RoomSync;
use crate::matrix::Archive;
use crate::{LiveRoom, Outcomes, Priority, Server, Source};

/// Most events stop waiting by themselves within this time.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
const WHOLE_COPY_INTERVAL: Duration = Duration::from_secs(15);
/// Each request is for a random few of many, so that IDs which nobody has cannot starve the rest.
pub(super) const CONSIDERED: usize = 4096;
const ASKED: usize = 128;
const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_SUSPECTS: usize = 8;

/// The Matrix servers that lately sent us an event without its ancestors, the newest first.
#[derive(Default)]
pub(super) struct Suspects {
    names: Mutex<VecDeque<String>>,
    added: Notify,
    /// Each backfill that is under way holds a clone.
    backfills: Arc<()>,
    /// Held while a long gap is filled.
    bridging: Arc<tokio::sync::Mutex<()>>,
}

impl RoomSync {
    /// Keeps the room from asking for missing events by itself, for as long as the result is held.
    pub(super) fn hold_off_asking(&self) -> Arc<()> {
        self.suspects.backfills.clone()
    }

    /// Names a server that speaks only Matrix as likely to have what events wait for.
    pub fn ask_for_ancestors(&self, server: &str) {
        let mut names = self.suspects.names.lock();
        names.retain(|name| name != server);
        names.push_front(server.to_owned());
        names.truncate(MAX_SUSPECTS);
        self.suspects.added.notify_one();
    }
}

#[derive(Clone)]
enum Holder {
    Roomstate(String),
    Matrix(String),
}

pub(super) async fn keep_fetching(server: Arc<Server>, sync: Arc<RoomSync>) {
    let (mut summary, mut pause) = (sync.room.watch(), FIRST_PAUSE);
    loop {
        if timeout(WHOLE_COPY_INTERVAL, summary.wait_for(|it| it.waiting > 0)).await.is_err() {
            pause = FIRST_PAUSE;
            seek_whole_copies(&server, &sync).await;
            continue;
        }
        let holder = match timeout(pause, sync.suspects.added.notified()).await {
            Ok(()) => sync.suspects.names.lock().front().cloned().map(Holder::Matrix),
            Err(_) => any_holder(&sync),
        };
        pause = (pause * 2).min(LONGEST_PAUSE);
        let Some(holder) = holder else { continue };
        let is_free =
            || !sync.is_transferring() && Arc::strong_count(&sync.suspects.backfills) == 1;
        while is_free() && fetch_ancestors(&server, &sync, &holder).await {
            pause = FIRST_PAUSE;
        }
        if sync.room.summary().waiting == 0 {
            pause = FIRST_PAUSE;
        }
        // A server that keeps sending such events does not get to set our pace.
        sleep(FIRST_PAUSE / 5).await;
    }
}

fn any_holder(sync: &RoomSync) -> Option<Holder> {
    let roomstate = sync.residents(MAX_SUSPECTS).into_iter().map(Holder::Roomstate);
    let mut holders: Vec<_> = roomstate.collect();
    holders.extend(sync.suspects.names.lock().iter().cloned().map(Holder::Matrix));
    holders.choose(&mut rand::rng()).cloned()
}

/// Says whether anything new came.
async fn fetch_ancestors(server: &Arc<Server>, sync: &Arc<RoomSync>, holder: &Holder) -> bool {
    let choose = |room: &mut LiveRoom| Ok(some_of(room.missing(CONSIDERED).into_iter()));
    let ids = sync.room.run(Priority::Live, choose).await.unwrap_or_default();
    let Ok(events) = fetch(server, sync, holder, &ids).await else { return false };
    let outcomes = save(server, holder, events).await;
    let any = |wanted| outcomes.iter().flatten().any(|saved| saved.inserted == Some(wanted));
    if any(Inserted::Resolved) {
        sync.tell(Input::HaveNews);
    }
    let is_full = outcomes.iter().any(|it| it.as_ref().is_err_and(|it| it.retry_after().is_some()));
    if let Holder::Matrix(name) = holder
        && is_full
        && server.matrix.is_follower(&sync.room, name)
    {
        bridge(server, sync, name);
    }
    any(Inserted::Resolved) || any(Inserted::Waiting)
}

/// Starts to fill a gap from its old end, beside the asking, which a slow server must not hold up.
fn bridge(server: &Arc<Server>, sync: &Arc<RoomSync>, holder: &str) {
    let Ok(alone) = sync.suspects.bridging.clone().try_lock_owned() else { return };
    let (fetcher, sync, holder) = (server.clone(), sync.clone(), holder.to_owned());
    server.spawn(async move {
        if let Err(error) = Backfill::new(&fetcher, &sync.room, &holder).bridge().await {
            tracing::info!(room = sync.room.room_id(), holder, %error, "cannot fill a long gap");
        }
        sync.tell(Input::HaveNews);
        // A gap that cannot be filled is not walked all the time.
        sleep(WHOLE_COPY_INTERVAL).await;
        drop(alone);
    });
}

async fn seek_whole_copies(server: &Arc<Server>, sync: &RoomSync) {
    let Some(holder) = any_holder(sync) else { return };
    let choose = |room: &mut LiveRoom| Ok(some_of(room.redacted()));
    let ids = sync.room.run(Priority::Bulk, choose).await.unwrap_or_default();
    if let Ok(mut events) = fetch(server, sync, &holder, &ids).await {
        events.retain(Pdu::is_whole);
        save(server, &holder, events).await;
    }
}

pub(super) fn some_of(ids: impl Iterator<Item = EventId>) -> Vec<EventId> {
    ids.choose_multiple(&mut rand::rng(), ASKED)
}

async fn fetch(
    server: &Server,
    sync: &RoomSync,
    holder: &Holder,
    ids: &[EventId],
) -> Result<Vec<Pdu>, ClientError> {
    let room = &sync.room;
    match holder {
        _ if ids.is_empty() => Ok(Vec::new()),
        Holder::Roomstate(name) => Remote { server, room, name }.packed(ids, TIMEOUT).await,
        Holder::Matrix(name) => {
            Archive { server, room, holder: name }.each_with_ancestors(ids).await
        }
    }
}

async fn save(server: &Arc<Server>, holder: &Holder, events: Vec<Pdu>) -> Outcomes {
    let (Holder::Roomstate(name) | Holder::Matrix(name)) = holder;
    let outcomes =
        server.submit(Source::Fetched(name.as_str().into()), Priority::Live, events).await;
    outcomes.unwrap_or_default()
}
