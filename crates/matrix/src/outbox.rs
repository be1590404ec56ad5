//! Transactions to [followers](super::followers).
//!
//! The queue is the room's log itself. A follower is just a place in it, saved with the room.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, RoomId, ServerName, base64, server_of};
use roomstate_federation::{ClientError, now, sleep_until};
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_protocol::{Backoff, Time, Timers};
use roomstate_room::Position;
use serde::Deserialize;
use sha2::{Digest, Sha256};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::Matrix;
use super::roster::{Follower, Share, drop_follower, roster, store_follower};
use super::wire;
use super::wire::MAX_PDUS;

/// Positions that one job looks through. Only the events that are due are read.
const MAX_SCANNED: usize = 4096;

/// The tasks that send, one for each room and follower.
#[derive(Default)]
pub(super) struct Outbox {
    rooms: Mutex<HashMap<RoomId, Senders>>,
    destinations: Mutex<HashMap<ServerName, Weak<Destination>>>,
}

/// One room's tasks.
#[derive(Default)]
struct Senders {
    names: HashSet<ServerName>,
    /// Wakes the tasks for an event that every follower gets from us. Most of them sleep through
    /// other events.
    wake: watch::Sender<()>,
}

/// What all rooms share of one follower.
#[derive(Default)]
struct Destination {
    /// Synapse refuses a server's transaction while it works on another.
    turn: tokio::sync::Mutex<()>,
    heard_from: Notify,
}

impl Outbox {
    /// Says that the room has a new event for all its followers.
    pub fn wake_senders(&self, room: &RoomHandle) {
        if let Some(senders) = self.rooms.lock().get(room.room_id()) {
            senders.wake.send_replace(());
        }
    }

    /// Ends the pause after a failure, since the server is back.
    pub fn heard_from(&self, name: &ServerName) {
        if let Some(destination) = self.destinations.lock().get(name).and_then(Weak::upgrade) {
            destination.heard_from.notify_waiters();
        }
    }

    /// Forgets a deleted room, whose tasks have ended with it.
    pub fn forget(&self, room_id: &RoomId) {
        self.rooms.lock().remove(room_id);
    }

    pub fn sends_to(&self, room: &RoomHandle, name: &ServerName) -> bool {
        self.rooms.lock().get(room.room_id()).is_some_and(|it| it.names.contains(name))
    }

    pub fn sends_any_room_to(&self, name: &ServerName) -> bool {
        self.rooms.lock().values().any(|it| it.names.contains(name))
    }

    fn destination(&self, name: &str) -> Arc<Destination> {
        let mut destinations = self.destinations.lock();
        let destination = destinations.get(name).and_then(Weak::upgrade).unwrap_or_default();
        if destinations.len() == destinations.capacity() {
            destinations.retain(|_, destination| destination.strong_count() > 0);
        }
        destinations.insert(name.into(), Arc::downgrade(&destination));
        destination
    }
}

/// Starts a follower's task, or wakes it. After a restart, an empty transaction as a `greeting`
/// tells Synapse that we are back, and it sends what we have missed.
pub(super) fn start_sending(matrix: &Matrix, room: &RoomHandle, name: &ServerName, greeting: bool) {
    let outbox = &matrix.outbox;
    let mut rooms = outbox.rooms.lock();
    let senders = rooms.entry(room.room_id().into()).or_default();
    if !senders.names.insert(name.into()) {
        senders.wake.send_replace(());
        return;
    }
    let (destination, wake) = (outbox.destination(name), senders.wake.subscribe());
    let (matrix, name) = (matrix.clone(), name.into());
    let until = Some(now().time + Timers::DEFAULT.matrix.follower_joining);
    let joining = Joining { until, ignored_after: None, repeats: 0 };
    let sender = Sender { matrix, room: room.clone(), name, destination, wake, joining };
    room.spawn(sender.run(greeting));
}

struct Sender {
    matrix: Matrix,
    room: RoomHandle,
    name: ServerName,
    destination: Arc<Destination>,
    wake: watch::Receiver<()>,
    joining: Joining,
}

/// Synapse passes over the events of a room whose join it has not finished, and its answer then names none.
struct Joining {
    /// Until when that may be the reason, unless the follower has named an event.
    until: Option<Time>,
    /// Its place in the log before the first events that it has passed over, and when we go back there.
    ignored_after: Option<(EventId, Time)>,
    /// How often we have gone back to such a place.
    repeats: u32,
}

impl Joining {
    fn note(&mut self, after: EventId, is_ignored: bool) {
        self.until.take_if(|until| !is_ignored || now().time >= *until);
        let first_pause = Timers::DEFAULT.matrix.outbox_retry.start();
        let due = now().time + first_pause.saturating_mul(1 << self.repeats.min(6));
        self.ignored_after = self.ignored_after.or(self.until.map(|_| (after, due)));
    }

    /// When to go back to what was ignored. Later events do not put that off.
    fn repeat_at(&self) -> Option<Time> {
        self.ignored_after.map(|(_, due)| if self.until.is_some() { due } else { Time::ZERO })
    }

    /// Goes back, if that is due.
    fn repeat(&mut self) -> Option<TransactionOutcome> {
        self.repeat_at().filter(|due| *due <= now().time)?;
        self.repeats += 1;
        self.ignored_after.take().map(|(after, _)| TransactionOutcome::DeliveredUpTo(after))
    }
}

/// What the last transaction has achieved.
#[derive(Clone, Copy)]
enum TransactionOutcome {
    None,
    DeliveredUpTo(EventId),
    RunsRoomstate,
}

enum Next {
    /// Send these events. That covers the log after one event and up to another.
    Send {
        pdus: Vec<Raw>,
        after: EventId,
        up_to: EventId,
    },
    LookFurther,
    Wait(Share),
    /// The follower has left the room, and has been told all that it may know.
    Gone,
}

impl Sender {
    async fn run(mut self, greeting: bool) {
        if greeting {
            let _ = send_transaction(&self.matrix, &self.name, Vec::new()).await;
        }
        let (mut summary, mut progress) = (self.room.watch(), TransactionOutcome::None);
        let pauses = &Timers::DEFAULT.matrix.outbox_retry;
        let mut backoff = Backoff::gentle(pauses);
        loop {
            let _ = summary.wait_for(|it| it.standing.is_serving()).await;
            self.wake.mark_unchanged();
            if !matches!(progress, TransactionOutcome::RunsRoomstate) {
                progress = self.joining.repeat().unwrap_or(progress);
            }
            let (matrix, name) = (self.matrix.clone(), self.name.clone());
            let goes_back = self.joining.ignored_after.is_some();
            let look = move |room: &mut LiveRoom| next(&matrix, room, &name, progress, goes_back);
            let Ok(next) = self.room.run(Priority::Feed, look).await else {
                sleep(*pauses.start()).await;
                continue;
            };
            progress = TransactionOutcome::None;
            match next {
                Next::Gone => return,
                Next::LookFurther => {}
                Next::Wait(share) => {
                    let other_events = async {
                        let _ = summary.changed().await;
                        if share == Share::OwnEvents {
                            sleep(Timers::DEFAULT.matrix.outbox_idle).await;
                        }
                    };
                    tokio::select! {
                        biased;
                        () = sleep_until(self.joining.repeat_at()) => {}
                        _ = self.wake.changed() => {}
                        () = other_events => {}
                    }
                }
                Next::Send { pdus, after, up_to } => match self.send(pdus, after, up_to).await {
                    Some(made) => {
                        progress = made;
                        backoff.reset();
                    }
                    None => {
                        let pause = backoff.fail(&mut rand::rng());
                        let woken = self.destination.heard_from.notified();
                        let _ = tokio::join!(timeout(pause, woken), sleep(*pauses.start()));
                    }
                },
            }
        }
    }

    async fn send(
        &mut self,
        pdus: Vec<Raw>,
        after: EventId,
        up_to: EventId,
    ) -> Option<TransactionOutcome> {
        let Self { matrix, room, name, joining, .. } = self;
        match send_anew(matrix, name, pdus, joining.repeats).await {
            Ok(Answer { roomstate: false, pdus }) => {
                joining.note(after, pdus.is_some_and(|it| it.get() == "{}"));
                Some(TransactionOutcome::DeliveredUpTo(up_to))
            }
            Ok(Answer { roomstate: true, .. }) => {
                matrix.sync.room(room).heard_from(name, true);
                Some(TransactionOutcome::RunsRoomstate)
            }
            Err(error) => {
                tracing::info!(room = room.room_id().as_str(), server = name.as_str(), %error, "cannot send a transaction");
                None
            }
        }
    }
}

/// Saves the progress, and looks at what comes after it. While the sender `goes_back` to ignored
/// events, a follower is kept although it is out of the room: its removal may be among them.
fn next(
    matrix: &Matrix,
    room: &mut LiveRoom,
    name: &ServerName,
    progress: TransactionOutcome,
    goes_back: bool,
) -> Result<Next, JobError> {
    room.require_serving()?;
    let end = |room: &mut LiveRoom, mistaken| {
        // Inside the job, so that a join right after it finds no task and starts one.
        matrix.outbox.rooms.lock().get_mut(room.room_id()).map(|it| it.names.remove(name));
        drop_follower(room, name, mistaken).map(|()| Next::Gone)
    };
    let Some(mut follower) = roster(room)?.followers.get(name).copied() else {
        return end(room, false);
    };
    match progress {
        TransactionOutcome::None => {}
        TransactionOutcome::RunsRoomstate => return end(room, true),
        TransactionOutcome::DeliveredUpTo(after) => {
            follower.after = after;
            match goes_back {
                // After a restart it is to begin at the ignored events.
                true => drop(roster(room)?.followers.insert(name.into(), follower)),
                false => store_follower(room, name, follower)?,
            }
        }
    }
    let start = room.position(&follower.after).map_or(room.end().back(MAX_SCANNED), |at| at + 1);
    if start == room.end() {
        return if goes_back || room.present().is_in_room(name)? {
            Ok(Next::Wait(follower.share))
        } else {
            end(room, false)
        };
    }
    let (pdus, after) = batch(room, name, follower.share, start)?;
    if !pdus.is_empty() {
        return Ok(Next::Send { pdus, after: follower.after, up_to: after });
    }
    // It is not worth a write: a restart only looks through these events again.
    roster(room)?.followers.insert(name.into(), Follower { after, ..follower });
    Ok(Next::LookFurther)
}

/// The events from a position on that are due to a follower, and the last one that was looked at.
fn batch(
    room: &mut LiveRoom,
    name: &ServerName,
    share: Share,
    start: Position,
) -> Result<(Vec<Raw>, EventId), JobError> {
    let (context, present) = (room.context.clone(), room.present().state()?);
    let is_allowed = room.present().check_acl(name).is_ok();
    let is_joined = room.has_joined_member(present, name);
    let (mut pdus, mut last) = (Vec::new(), start);
    for position in start.until(room.end()).take(MAX_SCANNED) {
        last = position;
        let origin = server_of(room.sender_at(position)).unwrap_or_default().to_owned();
        let roster = roster(room)?;
        let is_due = origin == context.settings.name
            || roster.taken.contains_key(&position) && origin != *name
            || share == Share::Everything && !roster.followers.contains_key(origin.as_str());
        if !is_due
            || !is_allowed
            || room.verdict_at(position).is_err()
            || room.is_outlier_at(position)
            || room.is_unverified_at(position)?
        {
            continue;
        }
        let id = room.id_at(position);
        let before = room.state_before(&id)?;
        if is_joined || room.has_joined_member(before, name) {
            pdus.extend(room.present().event_for(name, &id)?.as_ref().map(Raw::from));
        }
        if pdus.len() == MAX_PDUS {
            break;
        }
    }
    Ok((pdus, room.id_at(last)))
}

/// The answer to a transaction. What became of each event is the receiver's business.
#[derive(Deserialize)]
pub(super) struct Answer {
    #[serde(default)]
    pub roomstate: bool,
    /// The events that it has looked at.
    pdus: Option<Raw>,
}

pub(super) async fn send_transaction(
    matrix: &Matrix,
    name: &str,
    pdus: Vec<Raw>,
) -> Result<Answer, ClientError> {
    send_anew(matrix, name, pdus, 0).await
}

/// Under another `round`, the same events are a new transaction.
async fn send_anew(
    matrix: &Matrix,
    name: &str,
    pdus: Vec<Raw>,
    round: u32,
) -> Result<Answer, ClientError> {
    // The receiver drops a transaction whose ID it has seen, so the ID follows from the contents.
    let mut hash = Sha256::new_with_prefix(round.to_le_bytes());
    pdus.iter().for_each(|pdu| hash.update(pdu.get()));
    let id: [u8; 32] = if pdus.is_empty() { rand::random() } else { hash.finalize().into() };
    let id = base64::encode(&id[..18]).replace(['+', '/'], "_");
    let destination = matrix.outbox.destination(name);
    let _turn = destination.turn.lock().await;
    let request = matrix.client.put(name, format!("/_matrix/federation/v1/send/{id}"));
    request
        .json(&wire::OwnTransaction::new(matrix, pdus))
        .timeout(Timers::DEFAULT.matrix.matrix_transaction)
        .send()
        .await?
        .json()
        .await
}
