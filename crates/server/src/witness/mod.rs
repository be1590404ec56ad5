//! Being a witness, asking witnesses, and pursuing those who sign what is wrong.

mod client;
mod disputes;
mod panel;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::routing::post;
use parking_lot::Mutex;
use roomstate_certificate::{At, Freshness, Signed, Statement};
use roomstate_event::{MAX_PREV_EVENTS, SigningKey};
use roomstate_federation::{MatrixError, now_ms, read_body};
use roomstate_protocol::witness::{MAX_QUESTION_BYTES, MAX_QUESTION_HEADS, Question, WitnessReply};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

pub use self::client::{Inquiry, WitnessClient};
pub(crate) use self::disputes::Convictions;
pub(crate) use self::panel::Panel;
use crate::rooms::freshness_of;
use crate::{AppState, JobError, LiveRoom, Priority, RoomHandle, Server, errors};

/// How long a question waits for events that are still on their way here.
const PATIENCE: Duration = Duration::from_secs(3);
/// Events that gossip has not brought by then are pulled from the server that the asker names.
const GOSSIP: Duration = Duration::from_millis(300);
/// Between two looks for those events. In a heal the room changes all the time, and many wait.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(160);
const MAX_WAITING_QUESTIONS: usize = 2048;
/// Heads further back than this many events can make the conflict most of the room. Anybody may
/// ask, so only one such question is taken at a time, last in the queue, and with a rest after it.
const ANCIENT: usize = 200_000;
const REST_AFTER_ANCIENT: Duration = Duration::from_secs(20);
/// Of how many of the newest events a witness counts those that the asked events lack.
pub(crate) const FRESHNESS_WINDOW: usize = 1024;
/// A witness that has had this many questions in this time is a popular one, in a storm.
const DEMAND: (usize, Duration) = (48, Duration::from_secs(120));
const SIGNED_KEPT: usize = 16;

/// What a server needs to act as a witness.
pub(crate) struct Witnessing {
    key: SigningKey,
    questions: Semaphore,
    /// When the next question about ancient heads may be taken.
    next_ancient: Mutex<Instant>,
    disputes: Arc<Semaphore>,
    /// When it answered the last few questions about a large room's newest events, the newest first.
    asked: Mutex<VecDeque<Instant>>,
    /// Held while a server is disputed with, by the hash of its name. Each has the last that was silent.
    accusations: [tokio::sync::Mutex<Option<(String, Instant)>>; disputes::LOCKS],
    /// The statements that were signed last.
    signed: Mutex<VecDeque<Signed>>,
    pub convictions: Convictions,
}

#[derive(serde::Deserialize)]
struct Hint {
    /// A server that has the events.
    via: Option<String>,
}

/// What this server has computed about some events, and how fresh it finds them.
pub(crate) struct Observation {
    pub statement: Statement,
    pub freshness: Freshness,
    /// How many of the newest events they do not descend from.
    pub behind: usize,
}

enum Readiness {
    Ready(Observation),
    Unresolved,
    Ancient,
}

impl Witnessing {
    pub fn new(key: SigningKey, convictions: Convictions) -> Self {
        Self {
            questions: Semaphore::new(MAX_WAITING_QUESTIONS),
            next_ancient: Mutex::new(Instant::now()),
            key,
            disputes: Arc::new(Semaphore::new(disputes::MAX_AT_ONCE)),
            signed: Mutex::default(),
            asked: Mutex::default(),
            accusations: Default::default(),
            convictions,
        }
    }

    /// Whether many newcomers rely on this server, so that it had better keep its core for them.
    pub fn is_in_demand(&self) -> bool {
        self.has_had(DEMAND)
    }

    /// Whether so many questions have been answered within this time.
    fn has_had(&self, (questions, span): (usize, Duration)) -> bool {
        self.asked.lock().get(questions - 1).is_some_and(|at| at.elapsed() < span)
    }

    fn note_question(&self) {
        let mut asked = self.asked.lock();
        asked.push_front(Instant::now());
        asked.truncate(DEMAND.0);
    }
}

pub(crate) fn routes() -> Router<AppState> {
    Router::new()
        .route("/_roomstate/v1/rooms/{room_id}/statement", post(serve_statement))
        .route("/_roomstate/v1/rooms/{room_id}/testimony", post(disputes::serve_testimony))
        .route("/_roomstate/v1/rooms/{room_id}/dispute", post(disputes::serve_dispute))
}

/// The asker's signature is not checked: finding a newcomer's key would cost round trips, and the
/// answer is only hashes about events whose IDs it already has.
async fn serve_statement(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
    Query(hint): Query<Hint>,
    body: Body,
) -> Result<Vec<u8>, MatrixError> {
    let _turn = server
        .witnessing
        .questions
        .try_acquire()
        .map_err(|_| errors::overloaded("too many questions are waiting"))?;
    let body = read_body(body, MAX_QUESTION_BYTES).await?;
    let question: Question = serde_json::from_slice(&body).map_err(MatrixError::bad_json)?;
    let room = server.room(&room_id)?;
    let mut answering = std::pin::pin!(server.witnessing.observe(&room, question.into()));
    let Observation { statement, freshness, behind } = match timeout(GOSSIP, &mut answering).await {
        Ok(answer) => answer?,
        Err(_) => {
            // Whoever is in the room can have us compare heads with it anyway.
            if let Some(via) = hint.via
                && room.run_for(&via, Priority::Live, |_| Ok(())).await.is_ok()
            {
                server.sync.room(&room).heard_from(&via, true);
            }
            answering.await?
        }
    };
    // Anybody can ask, and so keep readers and disputes away. Only what a newcomer asks counts.
    if behind < FRESHNESS_WINDOW && room.summary().is_large() {
        server.witnessing.note_question();
    }
    let signed = server.witnessing.sign(statement, freshness);
    Ok(WitnessReply { signed, behind, unix_ms: now_ms() as u64 }.to_bytes())
}

impl Witnessing {
    /// Signs what we have computed. Newcomers that come together ask about the same parents.
    pub fn sign(&self, statement: Statement, freshness: Freshness) -> Signed {
        let mut recent = self.signed.lock();
        let is_same =
            |it: &&Signed| it.signature.freshness == freshness && it.statement == statement;
        if let Some(signed) = recent.iter().find(is_same) {
            return signed.clone();
        }
        let signed = statement.sign_with(freshness, &self.key);
        // The current state of a room can have thousands of heads.
        if signed.statement.claim.links().len() <= MAX_PREV_EVENTS {
            recent.push_front(signed.clone());
            recent.truncate(SIGNED_KEPT);
        }
        signed
    }

    /// Our statement about `at` and how far behind that is, once its events have come.
    pub async fn observe(&self, room: &RoomHandle, at: At) -> Result<Observation, MatrixError> {
        if at.events().len() > MAX_QUESTION_HEADS {
            let limit = format!("a witness resolves {MAX_QUESTION_HEADS} heads at most");
            return Err(MatrixError::invalid_param(limit));
        }
        let (mut changes, at) = (room.watch(), Arc::new(at));
        let waiting = async {
            let (mut priority, mut pause) = (Priority::Join, FIRST_PAUSE);
            loop {
                let at = at.clone();
                match room.run(priority, move |room| room.try_statement(&at, priority)).await? {
                    Readiness::Ready(observation) => return Ok(observation),
                    Readiness::Unresolved => {
                        let (changed, ()) = tokio::join!(changes.changed(), sleep(pause));
                        changed.map_err(MatrixError::internal)?;
                        pause = (2 * pause).min(LONGEST_PAUSE);
                    }
                    Readiness::Ancient => priority = self.take_ancient_turn()?,
                }
            }
        };
        timeout(PATIENCE, waiting)
            .await
            .map_err(|_| errors::unavailable("those events are not resolved here"))?
    }

    fn take_ancient_turn(&self) -> Result<Priority, MatrixError> {
        let (mut next, now) = (self.next_ancient.lock(), Instant::now());
        if now < *next {
            let why = "merges that reach so far back are rationed";
            return Err(MatrixError::overloaded(why, *next - now));
        }
        *next = now + REST_AFTER_ANCIENT;
        Ok(Priority::Bulk)
    }
}

impl LiveRoom {
    fn try_statement(&mut self, at: &At, priority: Priority) -> Result<Readiness, JobError> {
        self.require_may_witness()?;
        let Some(positions) =
            at.events().iter().map(|id| self.position(id)).collect::<Option<Vec<_>>>()
        else {
            return Ok(Readiness::Unresolved);
        };
        // A new event on an ancient parent has a new position, and costs just as much.
        let is_ancient = matches!(at, At::Heads(_))
            && (positions.iter().any(|position| position + ANCIENT < self.len())
                || self.is_costly(at.events())?);
        if is_ancient && priority != Priority::Bulk {
            return Ok(Readiness::Ancient);
        }
        Ok(Readiness::Ready(Observation {
            statement: self.statement(at)?,
            freshness: freshness_of(self, &positions)?,
            behind: self.newest_not_below(&positions),
        }))
    }

    /// How many of the newest events are neither at `positions` nor ancestors of those. The far
    /// side of a partition that has only just healed does not count.
    fn newest_not_below(&mut self, positions: &[usize]) -> usize {
        let in_use = self.present().events_in_use();
        let window = in_use.saturating_sub(FRESHNESS_WINDOW)..in_use;
        let first = window.start;
        let mut below = vec![false; self.len() - first];
        let mark = |below: &mut [bool], position: usize| {
            position.checked_sub(first).inspect(|&index| below[index] = true);
        };
        positions.iter().for_each(|&position| mark(&mut below, position));
        for index in (0..below.len()).rev() {
            if below[index] {
                self.parents_at(first + index).for_each(|parent| mark(&mut below, parent));
            }
        }
        below[..window.len()].iter().filter(|is_below| !**is_below).count()
    }
}
