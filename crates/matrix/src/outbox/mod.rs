//! Transactions to [followers](super::followers).
//!
//! An event is owed to a follower until that shows it, and is sent again until then. The rules are in
//! [`roomstate_protocol::delivery`].

mod carrying;
mod checking;
mod hold_alert;
mod lost_places;
pub(crate) mod queue;

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, RoomId, ServerName, base64};
use roomstate_federation::{ClientError, Lane, now, sleep_until};
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_protocol::delivery::{Mention, Pace, Patience};
use roomstate_protocol::{Backoff, Timers};
use serde::Deserialize;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::checking::Checker;
use self::hold_alert::HoldAlert;
pub(crate) use self::lost_places::guess_place;
use self::queue::{News, Work};
use super::Matrix;
use super::roster::{Share, drop_follower, roster};
use super::wire::{self, MAX_PDUS};

/// By default Synapse refuses all of a server's requests while 50 of them wait.
const MAX_QUESTIONS: usize = 16;
/// So often a follower that takes transactions may fail to name its forward extremities.
const MAX_BUSY_ANSWERS: u32 = 3;

/// The tasks that send, one for each room and follower.
#[derive(Default)]
pub(super) struct Outbox {
    rooms: Mutex<HashMap<RoomId, Senders>>,
    destinations: Mutex<HashMap<ServerName, Weak<Destination>>>,
}

/// One room's tasks.
#[derive(Default)]
struct Senders {
    /// Each is alive for as long as its task, which ends with its room.
    names: HashMap<ServerName, Weak<()>>,
    /// Wakes the tasks for an event that every follower gets from us. Most of them sleep through
    /// other events.
    wake: watch::Sender<()>,
}

impl Senders {
    fn has(&self, name: &ServerName) -> bool {
        self.names.get(name).is_some_and(|task| task.strong_count() > 0)
    }
}

/// What all rooms share of one follower.
struct Destination {
    /// Synapse refuses a server's transaction while it works on another.
    turn: tokio::sync::Mutex<()>,
    heard_from: Notify,
    /// Somebody waits for its events to be confirmed.
    awaited: Notify,
    /// No inquiry is to be put off for the events that have been sent.
    hurry: watch::Sender<()>,
    questions: Arc<Semaphore>,
}

impl Default for Destination {
    fn default() -> Self {
        let questions = Semaphore::new(MAX_QUESTIONS).into();
        Self {
            turn: Default::default(),
            heard_from: Notify::new(),
            awaited: Notify::new(),
            hurry: watch::Sender::default(),
            questions,
        }
    }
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
        self.rooms.lock().get(room.room_id()).is_some_and(|it| it.has(name))
    }

    pub fn has_senders(&self, room: &RoomHandle) -> bool {
        self.rooms
            .lock()
            .get(room.room_id())
            .is_some_and(|it| it.names.keys().any(|name| it.has(name)))
    }

    pub fn sends_any_room_to(&self, name: &ServerName) -> bool {
        self.rooms.lock().values().any(|it| it.has(name))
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

/// Starts a follower's task, or wakes it.
pub(super) fn start_sending(matrix: &Matrix, room: &RoomHandle, name: &ServerName) {
    let (outbox, alive) = (&matrix.outbox, Arc::new(()));
    let mut rooms = outbox.rooms.lock();
    let senders = rooms.entry(room.room_id().into()).or_default();
    if senders.has(name) {
        senders.wake.send_replace(());
        return;
    }
    senders.names.insert(name.into(), Arc::downgrade(&alive));
    let (destination, wake) = (outbox.destination(name), senders.wake.subscribe());
    let checker = Checker {
        matrix: matrix.clone(),
        room: room.clone(),
        name: name.into(),
        questions: destination.questions.clone(),
        relayed_pace: Arc::new(Pace::of_relayed_questions().into()),
        joining_until: now().time + Timers::DEFAULT.matrix.follower_joining,
    };
    let backoff = Backoff::gentle(&Timers::DEFAULT.matrix.outbox_retry);
    room.spawn(
        Sender { checker, destination, wake, backoff, most_pdus: MAX_PDUS, _alive: alive }.run(),
    );
}

/// Has a follower asked about its events without further [`Patience`], since it lacks one or somebody waits.
pub fn hurry_confirmations(matrix: &Matrix, name: &ServerName) {
    if let Some(destination) = matrix.outbox.destinations.lock().get(name).and_then(Weak::upgrade) {
        destination.hurry.send_replace(());
    }
}

/// Waits until a follower has what is queued for it now, so that a request does not overtake that. It
/// gives up after some seconds.
pub async fn until_sent(matrix: &Matrix, room: &RoomHandle, name: &ServerName) {
    let (pauses, mut newest) = (&Timers::DEFAULT.matrix.outbox_check, None);
    let waiting = async {
        while matrix.is_follower(room, name) {
            let follower = name.clone();
            let list = move |room: &mut LiveRoom| queue::on_their_way(room, &follower);
            let owed = room.run(Priority::Live, list).await.unwrap_or_default();
            newest = newest.or(owed.last().copied());
            if !newest.is_some_and(|id| owed.contains(&id)) {
                return;
            }
            matrix.outbox.heard_from(name);
            hurry_confirmations(matrix, name);
            matrix.outbox.destination(name).awaited.notify_waiters();
            sleep(*pauses.start()).await;
        }
    };
    let _ = timeout(Timers::DEFAULT.matrix.greeting, waiting).await;
}

struct Sender {
    checker: Checker,
    destination: Arc<Destination>,
    wake: watch::Receiver<()>,
    backoff: Backoff,
    /// Halved by each failure, since a proxy may refuse a transaction, or cut it off, for its size.
    most_pdus: usize,
    _alive: Arc<()>,
}

impl Sender {
    async fn run(mut self) {
        let Checker { matrix, room, name, .. } = self.checker.clone();
        let (mut summary, mut checking) = (room.watch(), JoinSet::new());
        // It is `None` once the follower has turned out to run roomstate.
        let (mut news, mut dropped) = (Some(News::default()), None);
        let (mut pace, mut alert) = (Pace::of_inquiries(), HoldAlert::new(self.checker.clone()));
        let (mut patience, mut hurry) = (Patience::default(), self.destination.hurry.subscribe());
        let mut gaps = room.watch();
        let _ = summary.wait_for(|it| it.standing.is_serving()).await;
        self.find_place().await;
        loop {
            let _ = summary.wait_for(|it| it.standing.is_serving()).await;
            self.wake.mark_unchanged();
            if let (Some(news), Some(findings)) = (&mut news, checking.try_join_next()) {
                news.findings = findings.unwrap_or_default();
            }
            let (matrix, name, told) = (matrix.clone(), name.clone(), news.clone());
            let look = move |room: &mut LiveRoom| next(&matrix, room, &name, told);
            let work = match room.run(Priority::Feed, look).await {
                Ok(Some(work)) => work,
                Ok(None) => return,
                Err(_) => {
                    sleep(*Timers::DEFAULT.matrix.outbox_retry.start()).await;
                    continue;
                }
            };
            news = Some(News::default());
            alert.set(work.hold.as_ref());
            // The crossing of a gap goes by what its source has confirmed.
            if hurry.borrow_and_update().has_changed()
                || !work.may_check_wait
                || gaps.borrow().waiting > 0
            {
                patience.hurry();
            }
            let is_patient = patience.next() > now().time;
            let mut check_at = (checking.is_empty() && !work.to_check.is_empty())
                .then(|| pace.next().max(patience.next()));
            if check_at.take_if(|at| work.is_check_urgent || *at <= now().time).is_some() {
                pace.count(now().time);
                patience.note_inquiry(now().time, work.to_check.len());
                checking.spawn(self.checker.clone().check(work.to_check, work.has_user));
            }
            if let Some((id, _)) = work.dropped
                && work.to_send.iter().any(|it| it.0 == id)
                && std::mem::replace(&mut dropped, work.dropped) != work.dropped
            {
                let _ = carrying::carry_dropped(self.checker.history(), id).await;
            }
            if !work.to_send.is_empty() {
                news = self.send(work.to_send).await.map(|sent| News { sent, ..News::default() });
                if news.as_ref().is_some_and(|it| !it.sent.is_empty()) {
                    patience.note_sent(now().time);
                }
            } else if !work.may_read_on {
                let other_events = async {
                    let _ = summary.changed().await;
                    if work.share == Share::OwnEvents {
                        sleep(Timers::DEFAULT.matrix.outbox_idle).await;
                    }
                };
                tokio::select! {
                    biased;
                    Some(findings) = checking.join_next() => {
                        news = Some(News { findings: findings.unwrap_or_default(), ..News::default() });
                    }
                    () = sleep_until(work.repeat_at) => {}
                    () = sleep_until(check_at) => {}
                    () = self.destination.awaited.notified(), if check_at.is_some() => {
                        pace = Pace::of_inquiries();
                    }
                    Ok(()) = hurry.changed(), if is_patient => patience.hurry(),
                    true = async { gaps.wait_for(|it| it.waiting > 0).await.is_ok() }, if is_patient => {}
                    _ = self.wake.changed() => {}
                    () = other_events => {}
                }
            }
        }
    }

    /// Sends the first of these events, and gives those that are answered, unless by roomstate.
    async fn send(&mut self, events: Vec<(EventId, Raw)>) -> Option<Vec<(EventId, Mention)>> {
        let Checker { matrix, room, name, .. } = &self.checker;
        let (ids, pdus): (Vec<_>, _) = events.into_iter().take(self.most_pdus).unzip();
        match send_transaction(matrix, name, pdus).await {
            Ok(Answer { roomstate: true, .. }) => {
                matrix.sync.room(room).heard_from(name, true);
                None
            }
            Ok(answer) => {
                self.backoff.reset();
                self.most_pdus = MAX_PDUS.min(self.most_pdus + self.most_pdus.div_ceil(2));
                Some(ids.into_iter().map(|id| (id, answer.mention_of(id))).collect())
            }
            Err(error) => {
                tracing::info!(room = room.room_id().as_str(), server = name.as_str(), %error, "cannot send a transaction");
                self.most_pdus = ids.len().div_ceil(2);
                self.pause_after_failure().await;
                Some(Vec::new())
            }
        }
    }

    async fn find_place(&mut self) {
        let (checker, mut tries_left) = (self.checker.clone(), MAX_BUSY_ANSWERS);
        while !lost_places::correct_place(checker.history(), &mut tries_left).await.unwrap_or(false)
        {
            self.pause_after_failure().await;
        }
    }

    async fn pause_after_failure(&mut self) {
        let pause = self.backoff.fail(&mut rand::rng());
        let woken = self.destination.heard_from.notified();
        let shortest = *Timers::DEFAULT.matrix.outbox_retry.start();
        let _ = tokio::join!(timeout(pause, woken), sleep(shortest));
    }
}

/// Gives nothing if the follower runs roomstate, or has left the room and has all that it may know.
fn next(
    matrix: &Matrix,
    room: &mut LiveRoom,
    name: &ServerName,
    news: Option<News>,
) -> Result<Option<Work>, JobError> {
    room.require_serving()?;
    if room.wants_reload() {
        return Err(JobError::unavailable("an assumption is being withdrawn"));
    }
    if let (Some(follower), Some(news)) = (roster(room)?.followers.get(name).copied(), &news) {
        let work = queue::work_for(room, name, follower, news)?;
        if !work.is_done || room.present().is_in_room(name)? {
            return Ok(Some(work));
        }
    }
    // Inside the job, so that a join right after it finds no task and starts one.
    matrix.outbox.rooms.lock().get_mut(room.room_id()).map(|it| it.names.remove(name));
    queue::forget(room, name)?;
    drop_follower(room, name, news.is_none()).map(|()| None)
}

/// The answer to a transaction.
#[derive(Deserialize)]
pub(super) struct Answer {
    #[serde(default)]
    pub roomstate: bool,
    /// The events that it has looked at.
    pdus: Option<Raw>,
}

impl Answer {
    fn mention_of(&self, id: EventId) -> Mention {
        match self.pdus.as_ref().map(Raw::get) {
            Some("{}") => Mention::PassedOver,
            Some(pdus) if pdus.contains(&id.to_string()) => Mention::Named,
            _ => Mention::Unnamed,
        }
    }
}

pub(super) async fn send_transaction(
    matrix: &Matrix,
    name: &str,
    pdus: Vec<Raw>,
) -> Result<Answer, ClientError> {
    // The receiver does not look into a transaction whose ID it has seen, so a repeat needs a new one.
    let id = base64::encode(rand::random::<[u8; 18]>()).replace(['+', '/'], "_");
    let destination = matrix.outbox.destination(name);
    let _turn = destination.turn.lock().await;
    let request = matrix.client.put(name, format!("/_matrix/federation/v1/send/{id}"));
    request
        .lane(Lane::Delivery)
        .json(&wire::OwnTransaction::new(matrix, pdus))
        .timeout(Timers::DEFAULT.matrix.matrix_transaction)
        .send()
        .await?
        .json()
        .await
}
