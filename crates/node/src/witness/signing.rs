//! This server as a witness: it signs what it has computed, for anybody who asks.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use roomstate_certificate::{At, Freshness, Signed, SignedAttestation, Statement};
use roomstate_event::{EventId, MAX_PREV_EVENTS, SigningKey};
use roomstate_federation::{ClientAddress, now};
use roomstate_protocol::admission::Sender;
use roomstate_protocol::witness::{
    COSTLY_FEED_MERGE, Load, MAX_QUESTION_HEADS, Question, TimeShare, WitnessReply,
};
use roomstate_protocol::{Backoff, Timers};
use roomstate_room::Position;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{sleep, timeout};

use super::Convictions;
use crate::rooms::{
    BEHIND_WINDOW, Observation, Published, freshness_of, is_out, note_question, observe,
};
use crate::{JobError, LiveRoom, Priority, RoomHandle};

const MAX_WAITING_QUESTIONS: usize = 2048;
/// Heads further back than this many events can make the conflict most of the room.
const OLD_EVENTS: usize = 200_000;
const SIGNATURES_KEPT: usize = 16;

/// This server as a witness. Clones share everything.
#[derive(Clone)]
pub struct Witness(Arc<Shared>);

struct Shared {
    key: SigningKey,
    convictions: Convictions,
    questions: Semaphore,
    load: Mutex<Load>,
    /// The statements that were signed last.
    signed: Mutex<VecDeque<Signed>>,
}

enum Outcome<T> {
    Observed(T),
    /// It has to wait: for its turn, or for this event, which a room that is caught up lacks.
    Unresolved(Option<EventId>),
}

impl Witness {
    /// A witness that signs with `key`.
    pub fn new(key: SigningKey, convictions: Convictions) -> Self {
        Self(Arc::new(Shared {
            key,
            convictions,
            questions: Semaphore::new(MAX_WAITING_QUESTIONS),
            load: Mutex::default(),
            signed: Mutex::default(),
        }))
    }

    /// The servers that are proven to have lied.
    pub fn convictions(&self) -> &Convictions {
        &self.0.convictions
    }

    /// Whether many newcomers rely on this server, so that it had better keep its core for them.
    pub fn is_in_demand(&self) -> bool {
        self.0.load.lock().is_in_demand(now().time, &Timers::DEFAULT)
    }

    /// The reply to another server's question.
    ///
    /// Anybody may ask, so the work is charged to the asker's address, unless that is a proxy's.
    pub async fn answer(
        &self,
        room: &RoomHandle,
        question: Question,
        asker: ClientAddress,
    ) -> Result<WitnessReply, JobError> {
        self.reply(room, (question.into(), false), asker).await
    }

    /// The statement on a feed's heads. No join waits for those, so a large merge may be refused.
    pub async fn answer_for_feed(
        &self,
        room: &RoomHandle,
        heads: Vec<EventId>,
        asker: ClientAddress,
    ) -> Result<Signed, JobError> {
        Ok(self.reply(room, (At::heads(heads), true), asker).await?.signed)
    }

    async fn reply(
        &self,
        room: &RoomHandle,
        (at, is_for_feed): (At, bool),
        asker: ClientAddress,
    ) -> Result<WitnessReply, JobError> {
        let (_place, payer) = self.admit(asker)?;
        let Observation { statement, freshness, behind, unix_ms, .. } =
            self.observe_for(payer, room, at, is_for_feed).await?;
        // A witness in demand turns readers of history away, and anybody can ask it. So only
        // questions like a newcomer's count.
        if behind < BEHIND_WINDOW && room.summary().is_large() {
            self.0.load.lock().note_question(now().time);
        }
        Ok(WitnessReply { signed: self.sign(statement, freshness), behind, unix_ms })
    }

    /// Signs the state after `heads` with its sources. `None` if that state is resolved.
    pub async fn attest(
        &self,
        room: &RoomHandle,
        heads: Vec<EventId>,
        asker: ClientAddress,
    ) -> Result<Option<SignedAttestation>, JobError> {
        let (_place, payer) = self.admit(asker)?;
        let attest = |room: &mut LiveRoom, at: &At, positions: &[Position]| {
            let Some(attestation) = room.attestation(at.events())? else { return Ok(None) };
            // A replica's word may be our operator's.
            if attestation.sources.iter().any(|it| room.context.settings.is_replica(it)) {
                room.require_sealed(at.events())?;
            }
            Ok(Some((attestation, freshness_of(room, positions)?)))
        };
        let found = when_ready(payer, room, (At::heads(heads), false), |_, _| None, attest).await?;
        Ok(found.map(|(attestation, freshness)| attestation.sign(freshness, &self.0.key)))
    }

    /// A place among the waiting questions, and who pays for the work.
    fn admit(
        &self,
        asker: ClientAddress,
    ) -> Result<(SemaphorePermit<'_>, Option<Sender>), JobError> {
        let place = self.0.questions.try_acquire();
        let place = place.map_err(|_| JobError::overloaded("too many questions are waiting"))?;
        Ok((place, asker.0.map(|address| asker.sender(&address.to_string()))))
    }

    /// Signs what this server has computed. Newcomers that come together share one signature.
    pub fn sign(&self, statement: Statement, freshness: Freshness) -> Signed {
        let mut recent = self.0.signed.lock();
        let is_same =
            |it: &&Signed| it.signature.freshness == freshness && it.statement == statement;
        if let Some(signed) = recent.iter().find(is_same) {
            return signed.clone();
        }
        let signed = statement.sign_with(freshness, &self.0.key);
        if signed.statement.claim.links().len() <= MAX_PREV_EVENTS {
            recent.push_front(signed.clone());
            recent.truncate(SIGNATURES_KEPT);
        }
        signed
    }

    /// What this server computes about `at`. It waits a little for events that are on their way.
    pub async fn observe(&self, room: &RoomHandle, at: At) -> Result<Observation, JobError> {
        self.observe_for(None, room, at, false).await
    }

    async fn observe_for(
        &self,
        payer: Option<Sender>,
        room: &RoomHandle,
        at: At,
        is_for_feed: bool,
    ) -> Result<Observation, JobError> {
        let read = |published: &Published, at: &At| published.observe(at, is_for_feed);
        let observe = move |room: &mut LiveRoom, at: &At, positions: &[Position]| {
            let observation = observe(room, at, positions)?;
            note_question(room, at, &observation, is_for_feed);
            Ok(observation)
        };
        when_ready(payer, room, (at, is_for_feed), read, observe).await
    }
}

/// What can be `read` about `at` without a job, or else the result of a `look` at it once its state is
/// ready. It waits a little for events that are on their way.
async fn when_ready<T: Send + 'static>(
    payer: Option<Sender>,
    room: &RoomHandle,
    (at, is_for_feed): (At, bool),
    read: impl Fn(&Published, &At) -> Option<T> + Sync,
    look: impl Fn(&mut LiveRoom, &At, &[Position]) -> Result<T, JobError> + Copy + Send + 'static,
) -> Result<T, JobError> {
    if at.events().len() > MAX_QUESTION_HEADS {
        let limit = format!("a witness resolves {MAX_QUESTION_HEADS} heads at most");
        return Err(JobError::invalid(limit));
    }
    let (mut changes, at, timers) = (room.watch(), Arc::new(at), Timers::DEFAULT);
    let mut lacking = None;
    let waiting = async {
        let priority = if is_for_feed { Priority::Feed } else { Priority::Join };
        let mut pauses = Backoff::new(&timers.witness.witness_looks);
        loop {
            if let Some(found) = room.read_published(payer.as_ref(), |it| read(it, &at))? {
                return Ok(found);
            }
            let (at, asker) = (at.clone(), payer.clone());
            let job = move |room: &mut LiveRoom| {
                if is_for_feed {
                    // The feeder may have no user who can send dummy events.
                    room.present().note_feed();
                }
                look_in_turn(room, &at, asker, is_for_feed, look)
            };
            let outcome = match payer.clone() {
                Some(payer) => room.run_as(payer, priority, job).await,
                None => room.run(priority, job).await,
            };
            match outcome? {
                Outcome::Observed(found) => return Ok(found),
                Outcome::Unresolved(event) => lacking = event,
            }
            let pause = pauses.fail(&mut rand::rng());
            let (changed, ()) = tokio::join!(changes.changed(), sleep(pause));
            changed.map_err(JobError::unavailable)?;
        }
    };
    let outcome = timeout(timers.witness.witness_patience, waiting).await;
    let is_queued = || JobError::unavailable("those events are not resolved here");
    outcome.map_err(|_| lacking.map_or_else(is_queued, JobError::Unresolved))?
}

/// Takes a `look` at `at`, unless its state has to wait for its turn or for its kind's share of time.
fn look_in_turn<T>(
    room: &mut LiveRoom,
    at: &At,
    asker: Option<Sender>,
    is_for_feed: bool,
    look: impl Fn(&mut LiveRoom, &At, &[Position]) -> Result<T, JobError>,
) -> Result<Outcome<T>, JobError> {
    room.require_may_witness()?;
    let positions: Option<Vec<_>> = at.events().iter().map(|id| room.position(id)).collect();
    let Some(positions) = positions else {
        let lacking = at.events().iter().copied().find(|id| room.position(id).is_none());
        return Ok(Outcome::Unresolved(lacking.filter(|_| is_out(room).is_ok_and(|it| !it))));
    };
    let look_now = |room: &mut LiveRoom| look(room, at, &positions).map(Outcome::Observed);
    let At::Heads(heads) = at else { return look_now(room) };
    let asker = asker.unwrap_or_else(|| room.context.settings.name.as_str().into());
    room.forget_lost_turn(heads)?;
    // A new event on an ancient parent has a new position, and costs just as much.
    if positions.iter().any(|&it| it + OLD_EVENTS < room.end()) || room.is_costly(heads)? {
        return match room.is_old_state_ready(heads, asker)? {
            true => look_now(room),
            false => Ok(Outcome::Unresolved(None)),
        };
    }
    let began = now().time;
    // A large merge is bounded by the queue.
    let takes_share = is_for_feed
        && !room.is_large_merge(heads)?
        && room.is_merge_above(heads, COSTLY_FEED_MERGE)?;
    if takes_share && let Some(retry_after) = feed_share(room).wait(began, &Timers::DEFAULT) {
        let reason = "large merges for feeds are over their budget".into();
        return Err(JobError::Overloaded { reason, retry_after });
    }
    let outcome = match room.require_merged(heads, asker) {
        Err(JobError::Overloaded { .. }) => Ok(Outcome::Unresolved(None)),
        _ => look_now(room),
    };
    if takes_share {
        feed_share(room).charge(began, now().since(began));
    }
    outcome
}

fn feed_share(room: &mut LiveRoom) -> &mut TimeShare {
    room.slot().0
}
