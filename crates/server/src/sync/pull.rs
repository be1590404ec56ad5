//! Comparing with one peer, and pulling what it has and we lack.
//!
//! The peer's log says what to fetch and in which order. The events come in chunks from several
//! peers at once, and each is checked alone. Nothing that would have to wait is inserted, so a
//! lying peer costs some time and leaves nothing behind.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use roomstate_event::EventId;
use roomstate_federation::{ClientError, MatrixError};
use roomstate_federation::{HostPort, now};
use roomstate_protocol::readiness::Outcome;
use roomstate_protocol::sync::{Cursor, Input, Report, Request};
use tokio_util::task::AbortOnDropHandle;

use super::chunk::MAX_EVENTS;
use super::protocol::{Heads, MAX_LISTED_IDS, Remote, SHARED_CONTACTS, Tally, class};
use super::room::{RoomSync, stored_residents};
use super::sources::{Chunk, Sources};
use crate::keys::Verified;
use crate::{Delivery, JobError, LiveRoom, Priority, Server, Source};

/// Up to this many new positions are simply read. More take a search, and the room's one lease.
const NEARBY: usize = 512;
/// Where to begin in the log of a peer that we have not read before, from its end.
const TAIL: usize = 256;
/// One round of so many samples finds the start in a log of millions, as nearly as is worth it.
const SAMPLES: usize = 1024;
const NEAR_ENOUGH: usize = 4096;
/// Enough to keep the line full at a round trip of 230 ms.
const CHUNKS_IN_FLIGHT: usize = 8;
/// A signature costs less in a larger batch, so an unhurried room takes so many chunks as one.
const UNHURRIED_GROUP: usize = 4;
const UNHURRIED_GROUPS_IN_FLIGHT: usize = 3;
/// How long one job may keep the room from joins, unless a single event takes longer.
const SLICE: Duration = Duration::from_millis(10);
/// After this long another peer may lead, so one that is slow on purpose does not set the pace.
const TURN: Duration = Duration::from_secs(20);
/// Nobody waits for an unhurried room. So it has fewer commits, and fewer changes of leader.
const UNHURRIED_SLICE: Duration = Duration::from_secs(1);
const UNHURRIED_TURN: Duration = Duration::from_secs(60);

/// Compares with a server, and pulls what it has and we lack.
pub(super) async fn sync_with(server: &Arc<Server>, sync: &RoomSync, visit: &Request) -> Report {
    let places =
        if visit.is_replica { &server.sync.replica_syncs } else { &server.sync.remote_syncs };
    let _place = places.acquire().await;
    let leader = Remote { server, room: &sync.room, name: &visit.name };
    let newest = sync.room.run(Priority::Live, |room| Ok(room.id_at(room.len() - 1))).await;
    let asked_at = Instant::now();
    let theirs = match leader.heads(newest.ok().filter(|_| !sync.room.is_unhurried())).await {
        Ok(theirs) => theirs,
        Err(ClientError::Refused(error)) if error.status == 404 => {
            return Report::new(visit, Outcome::Absent);
        }
        Err(ClientError::Refused(error)) if error.status == 403 => {
            // The next refusal is another chance.
            let _ = super::removal::fetch_own_removal(server, sync, &visit.name, &error).await;
            return Report::new(visit, Outcome::Refused);
        }
        Err(ClientError::Refused(error)) if error.has(crate::rooms::UNDECIDED) => {
            return Report::new(visit, Outcome::Undecided);
        }
        Err(error) => {
            tracing::debug!(remote = %visit.name, %error, "cannot compare heads");
            return Report::new(visit, Outcome::Unreachable);
        }
    };
    let round_trip = Some(asked_at.elapsed());
    let named =
        theirs.contacts.iter().take(SHARED_CONTACTS).filter(|it| HostPort::parse(it).is_some());
    named.for_each(|name| sync.tell(Input::Introduced(name.as_str().into())));

    let epoch = theirs.log.epoch;
    let cursor = visit.cursor.filter(|it| it.epoch == epoch && it.position <= theirs.log.length);
    let helpers = visit.helpers.iter().map(ToString::to_string).collect();
    let mut pull = Pull {
        leader,
        sync,
        sources: Sources::new(server, &sync.room, leader.name, helpers),
        has_lease: false,
        request: visit,
        theirs,
        position: cursor.map(|cursor| cursor.position),
        began: Instant::now(),
        has_listed: false,
        inserted: 0,
        delivery: None,
    };
    let outcome = match pull.run_and_reclaim(server).await {
        Ok(()) => {
            Outcome::UpToDate { caught_up: pull.theirs.caught_up && pull.is_believed().await }
        }
        Err(Halt::Later) => Outcome::Ahead,
        Err(Halt::Failed(reason)) => {
            tracing::info!(room = sync.room.room_id(), remote = %visit.name, reason, "cannot pull");
            Outcome::Unhelpful
        }
    };
    // All that the peer had may be only the half of a backlog that it has got so far.
    if pull.has_lease && outcome != Outcome::Ahead && !pull.theirs.amid_backlog {
        let end = |room: &mut LiveRoom| {
            room.present().note_backlog(false);
            Ok(())
        };
        let _ = sync.room.run(Priority::Live, end).await;
    }
    if matches!(outcome, Outcome::UpToDate { .. }) {
        server.compare_followers(&sync.room, &visit.name, pull.theirs.followers).await;
    }
    let far_ahead = pull.inserted > NEARBY;
    if far_ahead {
        let (events, took_ms) = (pull.inserted, pull.began.elapsed().as_millis() as u64);
        tracing::info!(room = sync.room.room_id(), remote = %visit.name, events, took_ms, "pulled");
    }
    let cursor = pull.position.map(|position| Cursor { epoch, position });
    Report { cursor, round_trip, was_far_ahead: far_ahead, ..Report::new(visit, outcome) }
}

/// Why a pull ends before we hold everything.
enum Halt {
    /// It is another peer's turn, or somebody is busy.
    Later,
    Failed(String),
}

impl From<ClientError> for Halt {
    fn from(error: ClientError) -> Self {
        Self::Failed(error.to_string())
    }
}

/// Our own room could not take the job.
impl From<JobError> for Halt {
    fn from(_: JobError) -> Self {
        Self::Later
    }
}

impl From<MatrixError> for Halt {
    fn from(_: MatrixError) -> Self {
        Self::Later
    }
}

struct Pull<'a> {
    leader: Remote<'a>,
    sync: &'a RoomSync,
    sources: Arc<Sources>,
    has_lease: bool,
    request: &'a Request,
    theirs: Heads,
    /// How far the leader's log has been read.
    position: Option<usize>,
    began: Instant,
    has_listed: bool,
    inserted: usize,
    /// It is away while a job uses it, and lost if that job fails.
    delivery: Option<Delivery>,
}

impl Pull<'_> {
    /// A known loss is not made good on the word of a server that we only know by hearsay.
    async fn is_believed(&self) -> bool {
        let name = self.request.name.clone();
        let is_resident = move |room: &mut LiveRoom| {
            Ok(stored_residents(room)?.contains(&name) || room.present().admit(&name).is_ok())
        };
        !self.request.is_after_loss
            || self.sync.room.run(Priority::Live, is_resident).await.unwrap_or(false)
    }

    fn keeps_lease(&self, events: usize) -> bool {
        self.sync.machine.lock().transferred(now(), &self.request.name, events)
    }

    /// An event is acknowledged even if it has to wait, so configured peers share those as well.
    /// Doing so only after a restart is not enough: the peer that has the last copy of what our
    /// disk has lost may be out of reach just then.
    async fn run_and_reclaim(&mut self, server: &Arc<Server>) -> Result<(), Halt> {
        self.run().await?;
        let (room, peer, theirs) = (&self.sync.room, self.leader.name, self.theirs.waiting);
        let differs = move |room: &mut LiveRoom| Ok(room.waiting_digest() != theirs);
        let mut more = theirs != 0
            && server.settings().is_replica(peer)
            && room.run(Priority::Live, differs).await?;
        let mut after = None;
        while more {
            let mut ids = self.leader.waiting(after).await?;
            let last = ids.iter().max().copied();
            (more, after) = (ids.len() == MAX_LISTED_IDS && last > after, last);
            let keep_lacking = move |room: &mut LiveRoom| {
                ids.retain(|id| room.position(id).is_none() && !room.is_waiting(id));
                Ok(ids)
            };
            for ids in room.run(Priority::Live, keep_lacking).await?.chunks(MAX_EVENTS) {
                let events = self.sources.clone().fetch(0, ids.to_vec()).await?.events;
                let events = Vec::from_iter(events.into_iter().map(Verified::into_pdu));
                server.submit(Source::Fetched(peer.into()), Priority::Bulk, events).await?;
            }
        }
        Ok(())
    }

    async fn run(&mut self) -> Result<(), Halt> {
        let length = self.theirs.log.length;
        // Gossip has most likely brought all that the peer has got since we last read its log.
        self.position.take_if(|position| length - *position > NEARBY);
        if self.position.is_none() && !self.lacks_something().await? {
            return Ok(());
        }
        let from = self.position.unwrap_or(length.saturating_sub(TAIL));
        if self.read_from(from).await? {
            return Ok(());
        }
        self.has_lease = self.sync.machine.lock().request_transfer(now(), &self.request.name);
        if !self.has_lease {
            return Err(Halt::Later);
        }
        let warn = |room: &mut LiveRoom| {
            room.present().expect_backlog();
            Ok(())
        };
        self.sync.room.run(Priority::Live, warn).await?;
        let mut from = self.find_start().await?;
        // Samples can miss a lone event, so look further back until nothing is lacking.
        let mut step_back = MAX_EVENTS;
        while !self.read_from(from).await? {
            if from == 0 {
                return Err(Halt::Failed("its log lacks events that it claims to have".into()));
            }
            from = from.saturating_sub(step_back);
            step_back = step_back.saturating_mul(8);
        }
        Ok(())
    }

    /// Whether the peer is sure to have more: a head, or a different log that is not shorter.
    async fn lacks_something(&self) -> Result<bool, Halt> {
        let (heads, Tally { length, digest, .. }) = (self.theirs.heads.clone(), self.theirs.log);
        // What we have dropped of its log never comes, unless it is a replica.
        let is_replica = self.leader.server.settings().is_replica(self.leader.name);
        let compare = move |room: &mut LiveRoom| {
            let ours = room.tally();
            let differs = length > ours.length || (length == ours.length && digest != ours.digest);
            Ok(is_replica && differs || heads.iter().any(|head| room.position(head).is_none()))
        };
        Ok(self.sync.room.run(Priority::Live, compare).await?)
    }

    /// Narrows down, by evenly spaced samples, where the leader's log turns into news.
    async fn find_start(&self) -> Result<usize, Halt> {
        let mut part = 0..self.theirs.log.length;
        while part.len() > NEAR_ENOUGH {
            let step = part.len().div_ceil(SAMPLES);
            let samples = self.leader.log(part.clone(), step).await?;
            let count_known = move |room: &mut LiveRoom| {
                Ok(samples.iter().take_while(|id| room.position(id).is_some()).count())
            };
            let known = self.sync.room.run(Priority::Live, count_known).await?;
            let start = part.start + known.saturating_sub(1) * step;
            part = start..start.saturating_add(step).min(part.end);
        }
        Ok(part.start)
    }

    /// Takes in the leader's log from a position to its end. False if that was not far enough back.
    async fn read_from(&mut self, from: usize) -> Result<bool, Halt> {
        let (length, mut known) = (self.theirs.log.length, 0);
        let mut unusable = HashSet::new();
        for start in (from..length).step_by(MAX_LISTED_IDS) {
            let end = start.saturating_add(MAX_LISTED_IDS).min(length);
            let mut ids = self.leader.log(start..end, 1).await?;
            let keep_lacking = move |room: &mut LiveRoom| {
                let knows_first = ids.first().is_some_and(|id| room.position(id).is_some());
                ids.retain(|id| room.position(id).is_none());
                Ok((ids, knows_first, room.len()))
            };
            let (lacking, knows_first, ours) =
                self.sync.room.run(class(end - start).1, keep_lacking).await?;
            // A tail that is all news is the end of a backlog, and would be checked in vain.
            let is_guess = self.position.is_none() && !self.has_lease && from > 0;
            if is_guess && !knows_first && 2 * lacking.len() > end - start {
                return Ok(false);
            }
            // Finding the start has used up much of the lease.
            let is_first_list = self.has_lease && !std::mem::replace(&mut self.has_listed, true);
            if is_first_list && !self.keeps_lease(0) {
                return Err(Halt::Later);
            }
            known += end - start - lacking.len();
            if known > ours {
                return Err(Halt::Failed("its log repeats itself".into()));
            }
            if !self.take_in(&lacking, &mut unusable).await? {
                return Ok(false);
            }
            if unusable.is_empty() {
                self.position = Some(end);
            }
        }
        match unusable.iter().next() {
            Some(id) => Err(Halt::Failed(format!("no usable copy of {id}"))),
            None => Ok(!self.lacks_something().await?),
        }
    }

    /// Fetches and checks several chunks at once, and inserts them in order. False at an event
    /// that cites one that is neither here nor in the list.
    async fn take_in(
        &mut self,
        ids: &[EventId],
        unusable: &mut HashSet<EventId>,
    ) -> Result<bool, Halt> {
        let sources = self.sources.clone();
        let spawn = move |(number, ids)| {
            AbortOnDropHandle::new(tokio::spawn(sources.clone().fetch(number, ids)))
        };
        let (slice, turn, group, in_flight) = match self.sync.room.is_unhurried() {
            true => (UNHURRIED_SLICE, UNHURRIED_TURN, UNHURRIED_GROUP, UNHURRIED_GROUPS_IN_FLIGHT),
            false => (SLICE, TURN, 1, CHUNKS_IN_FLIGHT),
        };
        let lists: Vec<_> = ids.chunks(group * MAX_EVENTS).map(<[_]>::to_vec).enumerate().collect();
        // The chunks that are under way when the turn ends have been paid for, and are taken in.
        let (mut chunks_left, began, is_first) = (lists.len(), self.began, self.inserted == 0);
        let in_turn = move |(number, _): &_| (is_first && *number == 0) || began.elapsed() < turn;
        let lists = lists.into_iter().take_while(in_turn);
        let mut chunks = stream::iter(lists).map(spawn).buffered(in_flight);
        while let Some(chunk) = chunks.next().await {
            let Chunk { mut events, lacking } = chunk.map_err(|_| Halt::Later)??;
            chunks_left -= 1;
            unusable.extend(lacking);
            let inserted_before = self.inserted;
            while !events.is_empty() {
                let (priority, mut skipped) = (class(events.len()).1, std::mem::take(unusable));
                let (is_backlog, source) =
                    (self.has_lease, Source::Fetched(self.leader.name.into()));
                let mut delivery =
                    self.delivery.take().unwrap_or_else(|| Delivery::in_order(source));
                let job = move |room: &mut LiveRoom| {
                    if is_backlog {
                        room.present().note_backlog(true);
                    }
                    let inserted =
                        insert_some(room, &mut delivery, slice, &mut events, &mut skipped)?;
                    Ok((inserted, events, skipped, Some(delivery)))
                };
                let inserted;
                (inserted, events, *unusable, self.delivery) =
                    self.sync.room.run(priority, job).await?;
                let Some(inserted) = inserted else { return Ok(false) };
                self.inserted += inserted;
                let events = &self.leader.server.metrics().events;
                events.get_or_create(&[("outcome", "pulled")]).inc_by(inserted as u64);
            }
            if unusable.len() > MAX_EVENTS {
                return Err(Halt::Failed("too many events without a usable copy".into()));
            }
            if self.has_lease
                && self.inserted > inserted_before
                && !self.keeps_lease(self.inserted - inserted_before)
            {
                return Err(Halt::Later);
            }
        }
        if chunks_left == 0 { Ok(true) } else { Err(Halt::Later) }
    }
}

/// Inserts events from the front for a `slice` of time, and says how many it was. `None` at an
/// event whose ancestors are not all here, unless one of them is known to be `unusable`.
fn insert_some(
    room: &mut LiveRoom,
    delivery: &mut Delivery,
    slice: Duration,
    events: &mut VecDeque<Verified>,
    unusable: &mut HashSet<EventId>,
) -> Result<Option<usize>, JobError> {
    let (began, mut inserted) = (Instant::now(), 0);
    while began.elapsed() < slice
        && let Some(event) = events.pop_front()
    {
        let id = event.id();
        match delivery.first_unknown(room, &event) {
            Some(absent) if unusable.contains(&absent) => drop(unusable.insert(id)),
            Some(_) => return Ok(None),
            None => match delivery.admit(room, event)? {
                Ok(_) => inserted += 1,
                Err(JobError::Refused(_)) => {}
                Err(error) if error.retry_after().is_some() => return Err(error),
                Err(_) => drop(unusable.insert(id)),
            },
        }
    }
    Ok(Some(inserted))
}
