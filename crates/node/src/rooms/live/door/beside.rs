//! Large merges, which are worked out on another thread while the room goes on.
//!
//! The merge of two sides of a partition takes some hundred milliseconds in a large room, and one
//! with an ancient parent takes seconds. Whatever needs such a merge asks for it here, and tries
//! again when the room has adopted the result and hashed it. `protocol::merges` decides whose turn it is.

use std::time::Duration;

use roomstate_event::{EventId, Pdu, RoomId};
use roomstate_federation::now;
use roomstate_protocol::admission::{Sender, Source};
use roomstate_protocol::budget::Cost;
use roomstate_protocol::merges::{Lane, Maker, Need, Request};
use roomstate_room::{Detached, Resolution};

use super::{TIMERS, Turn};
use crate::pace::Pace;
use crate::rooms::Standing;
use crate::{JobError, LiveRoom, blocking};

/// How many sets of parents are remembered to be large merges.
const MOST_REMEMBERED: usize = 4096;

impl LiveRoom {
    /// Refuses with a retry hint while the state after `parents` is a large merge that has yet to
    /// be worked out, and has that begun if it is the turn of `asker`.
    pub fn require_merged(&mut self, parents: &[EventId], asker: Sender) -> Result<(), JobError> {
        if !is_needed(self, parents)? {
            return Ok(());
        }
        let debt = self.context.budget.lock().wait(now().time, &asker);
        let wait = match debt {
            Some(wait) => wait,
            None => ask(self, parents, &asker.name, &asker, Need::Question)?,
        };
        let retry_after = wait.max(TIMERS.admission.large_merge);
        Err(JobError::Overloaded { reason: "large merges take turns".into(), retry_after })
    }
}

/// Whether this merge belongs beside the room. A room that is being joined keeps nobody waiting.
pub(super) fn is_needed(room: &mut LiveRoom, parents: &[EventId]) -> Result<bool, JobError> {
    if parents.len() < 2 || room.standing() == Standing::Joining {
        return Ok(false);
    }
    if room.is_preparing_for(parents)? {
        return Ok(true);
    }
    // Measuring takes milliseconds, and every waiting merge is looked at after each that ends.
    if room.door.large_merges.contains(parents) {
        return Ok(!room.has_resolved(parents)?);
    }
    let is_large = room.is_large_merge(parents)?;
    if room.postponed().is_empty() || room.door.large_merges.len() >= MOST_REMEMBERED {
        room.door.large_merges.clear();
    }
    room.door.large_merges.extend(is_large.then(|| parents.to_vec()));
    Ok(is_large)
}

/// Asks for a merge, and returns how long it cannot have a turn. With zero it may be the next.
pub(super) fn ask(
    room: &mut LiveRoom,
    parents: &[EventId],
    origin: &str,
    payer: &Sender,
    need: Need,
) -> Result<Duration, JobError> {
    let lane = if room.is_costly(parents)? { Lane::Ancient } else { Lane::Ordinary };
    let (place, maker) = (room.context.account_of(payer), maker_of(room, origin, payer));
    let (origin, payer) = (origin.into(), payer.clone());
    let request = Request { lane, need, origin, payer, place, maker, parents: parents.to_vec() };
    let wait = room.door.lanes.ask(now().time, request);
    if room.door.lanes.has_next() {
        room.door.wake_at(Some(now().time));
    }
    if lane == Lane::Ordinary && need != Need::Question && wait.is_zero() {
        room.present().expect_merge();
    }
    Ok(wait)
}

/// A name that we have never met costs nothing, so whoever brings its merges answers for them.
fn maker_of(room: &LiveRoom, origin: &str, payer: &Sender) -> Maker {
    let unmet = || Maker::UnmetBehind(room.context.account_of(payer));
    room.context.account_if_met(origin).map_or_else(unmet, Maker::Origin)
}

/// For how long nobody should build on an event, if it is a large merge and its maker has made too many.
pub(super) fn excess(
    room: &mut LiveRoom,
    event: &Pdu,
    payer: &Sender,
) -> Result<Duration, JobError> {
    let parents = event.prev_events();
    let counts = parents.len() > 1
        && room.door.lanes.has_excess(now().time, &TIMERS)
        && (room.is_costly(parents)? || room.is_large_from_scratch(parents)?);
    if !counts {
        return Ok(Duration::ZERO);
    }
    let maker = maker_of(room, event.origin(), payer);
    Ok(room.door.lanes.count(now().time, &maker, parents, &TIMERS))
}

/// A merge whose turn has come.
pub(crate) struct Begun {
    request: Request,
    detached: Detached,
    pace: Pace,
    incarnation: u64,
}

/// Begins the merges that have been asked for in the lanes that are free.
pub(super) fn begin(room: &mut LiveRoom) -> Result<Vec<Begun>, JobError> {
    let mut begun = Vec::new();
    while let Some(request) = room.door.lanes.begin_next() {
        let detached = room.detach_merge(&request.parents)?;
        // New events wait for the merges of a heal, and for those that other servers have resolved
        // and build on. A room that is catching up waits for all.
        let can_wait = request.lane == Lane::Ancient
            && request.need < Need::ResolvedElsewhere
            && room.standing().is_serving();
        let pace = if can_wait { Pace::Polite } else { Pace::Full };
        begun.push(Begun { request, detached, pace, incarnation: room.incarnation() });
    }
    Ok(begun)
}

impl Begun {
    /// Works out the merge on another thread.
    pub async fn work_out(self, room_id: &RoomId) -> Adoption {
        let Self { request, detached, pace, incarnation } = self;
        let began = now().time;
        let resolution = blocking::spawn(move || pace.run(|| detached.resolve())).await;
        let took = now().since(began);
        tracing::debug!(room = room_id.as_str(), %request.origin, %request.payer.name, ?request.lane, ?request.need, ?took, "merged beside the room");
        Adoption { request, resolution: resolution.ok(), took, incarnation }
    }
}

/// A merge that has been worked out. Its lane stays busy until the room has hashed it.
pub(crate) struct Adoption {
    request: Request,
    /// `None` once the room has it, or if the other thread has failed.
    resolution: Option<Resolution>,
    took: Duration,
    incarnation: u64,
}

impl Adoption {
    /// Adopts and hashes the merge for one slice of time, and returns itself if more is left. At the
    /// end it has the room look at its postponed events again.
    pub fn go_on(mut self, room: &mut LiveRoom) -> Result<Option<Self>, JobError> {
        room.require_incarnation(self.incarnation)?;
        let began = now().time;
        self.resolution.take().into_iter().for_each(|it| room.adopt_merge(it));
        let is_prepared = prepare_for_a_slice(room, &self.request.parents);
        self.took += now().since(began);
        if !is_prepared {
            return Ok(Some(self));
        }
        let Self { request, took, .. } = self;
        room.door.lanes.end(now().time, &request, took, &TIMERS);
        let (source, cost) = (Source::Gossiped(request.payer), Cost { time: took, bytes: 0 });
        room.context.budget.lock().charge_event(now().time, &source, &request.origin, cost);
        room.door.turns.retain(|_, turn| *turn != Turn::AfterMerge);
        room.door.wake_at(Some(now().time));
        room.door.merges_adopted += 1;
        Ok(None)
    }
}

/// Hashes the state after `parents` for one slice of time, and says whether that is done.
pub(super) fn prepare_for_a_slice(room: &mut LiveRoom, parents: &[EventId]) -> bool {
    let end = now().time + TIMERS.sync.transfer_slice;
    while !room.prepare_for_child(parents) {
        if now().time >= end {
            return false;
        }
    }
    true
}
