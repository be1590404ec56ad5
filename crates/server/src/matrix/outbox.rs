//! Transactions to *followers*: servers that speak only Matrix, and so hear no gossip.
//!
//! The queue is the room's log itself. A follower is just a place in it, saved with the room.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use roomstate_event::{EventId, base64};
use roomstate_federation::MatrixError;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::time::sleep;

use super::V1;
use super::transactions::{MAX_PDUS, Transaction};
use crate::{JobError, LiveRoom, Priority, RoomHandle, Server};

const SHELF: &str = "followers";
/// In all rooms together.
const MAX_FOLLOWERS: usize = 4096;
/// Positions that one job looks through.
const MAX_SCANNED: usize = 512;
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(20);
const TIMEOUT: Duration = Duration::from_secs(60);

/// The room IDs and servers that have a task.
pub(super) type Followers = HashSet<(String, String)>;

/// Which events a follower gets from us.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub(super) enum Share {
    /// Those of our own users, as from any Matrix server.
    OwnEvents,
    /// All: it joined through us, and most roomstate servers will never have heard of it.
    Everything,
}

#[derive(Clone, Copy, Deserialize, Serialize)]
struct Follower {
    share: Share,
    /// The last event that was dealt with. An ID, since damage can change positions.
    after: EventId,
}

/// Resumes sending to the followers of every room.
pub(crate) fn start(server: &Arc<Server>) {
    let resuming = server.clone();
    server.spawn(async move {
        for room in resuming.rooms() {
            let list = |room: &mut LiveRoom| {
                let mut names = Vec::<String>::new();
                room.log_mut()
                    .each(SHELF, |name, _| names.push(String::from_utf8_lossy(name).into()))?;
                Ok(names)
            };
            for name in room.run_admitted(Priority::Bulk, 1, list).await.unwrap_or_default() {
                resuming.circle(&room).ask_for_ancestors(&name);
                start_sending(&resuming, &room, &name);
            }
        }
    });
}

/// Makes a server a follower from the event `after` on, or widens its share.
pub(super) async fn follow(
    server: &Arc<Server>,
    room: &RoomHandle,
    name: &str,
    share: Share,
    after: EventId,
) -> Result<(), MatrixError> {
    if server.matrix.followers.lock().len() >= MAX_FOLLOWERS {
        tracing::warn!(server = name, "too many Matrix servers follow this one to add another");
        return Ok(());
    }
    let follower = name.to_owned();
    let enrol = move |room: &mut LiveRoom| match load(room, &follower)? {
        Some(known) if known.share >= share => Ok(()),
        known => {
            store(room, &follower, Follower { share, after: known.map_or(after, |it| it.after) })
        }
    };
    room.run_admitted(Priority::Live, 1, enrol).await?;
    start_sending(server, room, name);
    Ok(())
}

/// Takes up sending to the Matrix server that has taken our join.
pub(crate) async fn joined_through(
    server: &Arc<Server>,
    room: &RoomHandle,
    contact: &str,
    join: EventId,
) -> Result<(), MatrixError> {
    follow(server, room, contact, Share::Everything, join).await
}

fn start_sending(server: &Arc<Server>, room: &RoomHandle, name: &str) {
    if server.matrix.followers.lock().insert((room.room_id().into(), name.into())) {
        server.spawn(keep_sending(server.clone(), room.clone(), name.into()));
    }
}

async fn keep_sending(server: Arc<Server>, room: RoomHandle, name: String) {
    let (mut summary, mut pause, mut after) = (room.watch(), FIRST_PAUSE, None);
    loop {
        summary.mark_unchanged();
        let (own, follower) = (server.clone(), name.clone());
        let next = room.run(Priority::Live, move |room| next_batch(&own, room, &follower, after));
        let sent = match next.await {
            Ok(Next::Gone) => return,
            Ok(Next::Nothing) => summary.changed().await.is_ok(),
            Ok(Next::Send(pdus, up_to)) => {
                let sent = pdus.is_empty() || send(&server, &room, &name, pdus, up_to).await;
                after = sent.then_some(up_to).or(after);
                sent
            }
            Err(_) => false,
        };
        if !sent {
            sleep(pause).await;
        }
        pause = if sent { FIRST_PAUSE } else { (pause * 2).min(LONGEST_PAUSE) };
    }
}

enum Next {
    /// These events, which deals with the log up to that one.
    Send(Vec<Box<RawValue>>, EventId),
    Nothing,
    /// The follower has left the room, and has been told all that it may know.
    Gone,
}

/// Saves the progress that `delivered` stands for, and looks at what comes after it.
fn next_batch(
    server: &Server,
    room: &mut LiveRoom,
    name: &str,
    delivered: Option<EventId>,
) -> Result<Next, JobError> {
    room.require_caught_up()?;
    let mut follower = load(room, name)?;
    if let (Some(follower), Some(after)) = (&mut follower, delivered)
        && follower.after != after
    {
        follower.after = after;
        store(room, name, *follower)?;
    }
    let start = follower.and_then(|it| room.position(&it.after)).map_or(room.len(), |at| at + 1);
    let present = room.present_state()?;
    let done = start == room.len() && !room.has_joined_member(present, name);
    let welcome = !done && room.check_acl(name).is_ok();
    let Some(Follower { share, .. }) = follower.filter(|_| welcome) else {
        room.log_mut().delete(SHELF, name.as_bytes())?;
        // Inside the job, so that a join right after it finds no task and starts one.
        server.matrix.followers.lock().remove(&(room.room_id().into(), name.into()));
        return Ok(Next::Gone);
    };

    let (mut pdus, mut last) = (Vec::new(), None);
    for position in (start..room.len()).take(MAX_SCANNED) {
        let event = room.event_at(position)?;
        last = Some(event.id());
        let shared = share == Share::Everything || event.origin() == server.name();
        if shared && event.origin() != name && room.verdict_at(position).is_ok() {
            let before = room.state_before(&event.id())?;
            if room.has_joined_member(before, name) {
                pdus.extend(RawValue::from_string(event.to_json()));
            }
        }
        if pdus.len() == MAX_PDUS {
            break;
        }
    }
    Ok(last.map_or(Next::Nothing, |last| Next::Send(pdus, last)))
}

async fn send(
    server: &Server,
    room: &RoomHandle,
    name: &str,
    pdus: Vec<Box<RawValue>>,
    up_to: EventId,
) -> bool {
    // The receiver drops a transaction whose ID it has seen, so the ID follows from the contents.
    let id = format!(
        "{}-{}",
        base64::encode(&up_to.as_bytes()[..12]).replace(['+', '/'], "_"),
        pdus.len()
    );
    let request = server.client().put(name, format!("{V1}/send/{id}"));
    let sent = async {
        request.json(&Transaction::new(server, pdus)).timeout(TIMEOUT).send().await?.bytes().await
    };
    let sent = sent.await;
    if let Err(error) = &sent {
        tracing::info!(room = room.room_id(), server = name, %error, "cannot send a transaction");
    }
    sent.is_ok()
}

fn load(room: &mut LiveRoom, name: &str) -> Result<Option<Follower>, JobError> {
    let stored = room.log_mut().get(SHELF, name.as_bytes())?;
    Ok(stored.and_then(|json| serde_json::from_slice(&json).ok()))
}

fn store(room: &mut LiveRoom, name: &str, follower: Follower) -> Result<(), JobError> {
    let json = serde_json::to_vec(&follower).map_err(MatrixError::internal)?;
    Ok(room.log_mut().put(SHELF, name.as_bytes(), &json)?)
}
