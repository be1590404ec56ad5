//! One sync with one server: comparing with it, and carrying out the steps of a [`Pull`].

mod stored;

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use roomstate_event::{EventId, ServerName};
use roomstate_federation::{ClientError, HostPort, now};
use roomstate_protocol::hearing::Reply;
use roomstate_protocol::readiness::Outcome;
use roomstate_protocol::residents::Residents;
use roomstate_protocol::sync::chunk::MAX_EVENTS;
use roomstate_protocol::sync::pull::{Answer, Ending, Fetched, NEARBY, Pull, Step};
use roomstate_protocol::sync::wire::{Heads, Heard, SHARED_CONTACTS};
use roomstate_protocol::sync::{Input, Report, Request};
use roomstate_room::Inserted;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::client::{Remote, priority};
use super::pipeline::Pipeline;
use super::places::Place;
use super::room::RoomSync;
use super::sources::{Chunk, Sources};
use super::{Syncing, TIMERS, hearing, log, missing, offer, pushing, whole_copies};
use crate::intake::SCREENING_TIME;
use crate::keys::Verified;
use crate::rooms::{MAX_NAMED, add_join_contact, is_resident, role_as_source};
use crate::rooms::{Sign, note_sign};
use crate::{Delivery, JobError, LiveRoom, Priority, Source};
use roomstate_protocol::admission::Sender;
use roomstate_protocol::budget::Cost;

/// This many chunks keep a connection busy at a round trip of 230 ms.
const CHUNKS_IN_FLIGHT: usize = 8;
/// A signature costs less in a larger batch, so a room in the background takes so many chunks as
/// one.
const BACKGROUND_GROUP: usize = 4;
const BACKGROUND_GROUPS_IN_FLIGHT: usize = 3;
/// The number of unlisted ancestors that one step asks for by ID, one after the other. Those are
/// rejected events that the leader withheld, or that we dropped, before anything cited them.
const MAX_ANCESTORS_BY_ID: usize = 8;
/// The most pages of forward extremities that one comparison reads.
const MAX_PAGES: usize = 32;
/// Receiving and looking up so many IDs takes about as long as checking one signature.
const IDS_PER_CHECK: usize = 1024;

/// Compares with a server, and pulls what it has and we lack.
pub(super) async fn sync_with(syncing: &Syncing, sync: &RoomSync, request: &Request) -> Report {
    let (name, mut clues) = (request.name.clone(), Clues::default());
    let is_queued = |is_queued| sync.tell(Input::Queueing { name: name.clone(), is_queued });
    let place = syncing.places.take(request, is_queued).await;
    let asked_at = now().time;
    let report = match &place {
        Some(place) => compare_and_pull(syncing, sync, (request, place), &mut clues).await,
        None => Report::new(request, Outcome::Unreachable),
    };
    let Clues { had_gap, unusable, beyond_goal, reply, passed_on, is_behind_gap } = clues;
    let gap = match report.outcome {
        Outcome::Unhelpful => Some(unusable).filter(|it| !it.is_empty()),
        Outcome::UpToDate { .. } => Some(beyond_goal),
        // A server that speaks only Matrix is absent too, and its gap stays.
        Outcome::Absent if reply == Some(Reply::NotHeld) => Some(Vec::new()),
        _ => None,
    };
    if let Some(ids) = gap.filter(|it| had_gap && !is_behind_gap || !it.is_empty()) {
        let is_unusable = matches!(report.outcome, Outcome::Unhelpful);
        let sign = Sign::Extremities(if is_unusable { ids.clone() } else { Vec::new() });
        let note = move |room: &mut LiveRoom| {
            note_sign(room, &name, sign).and_then(|()| room.note_gap(&name, ids))
        };
        let _ = sync.room.run_admitted(Priority::Live, note).await;
    }
    // How a server that speaks only Matrix, or its proxy, refuses our endpoints means nothing.
    let has_answered = matches!(reply, Some(Reply::NothingNew | Reply::Inconclusive));
    if !has_answered && syncing.host().is_follower(&sync.room, &request.name) {
        return report;
    }
    syncing.context().hearings.with(sync.room.room_id(), |hearing| {
        hearing.note(&request.name, reply.unwrap_or(Reply::Silence), asked_at);
        passed_on.iter().for_each(|it| hearing::take_passed_on(hearing, it, asked_at));
    });
    report
}

/// What a sync shows beside its outcome.
#[derive(Default)]
struct Clues {
    /// Whether the last sync has left a gap.
    had_gap: bool,
    /// The events that nobody had a copy of that could be checked.
    unusable: Vec<EventId>,
    /// A replica's newest forward extremities, if the pull aims at an earlier end of its log.
    beyond_goal: Vec<EventId>,
    reply: Option<Reply>,
    /// Whom a replica has heard, if we have all that it had.
    passed_on: Vec<Heard>,
    /// See [`Driver::is_behind_gap`].
    is_behind_gap: bool,
}

async fn compare_and_pull(
    syncing: &Syncing,
    sync: &RoomSync,
    (request, place): (&Request, &Place),
    clues: &mut Clues,
) -> Report {
    let (room, is_replica) = (&sync.room, request.is_replica);
    let leader = Remote { syncing, room, name: &request.name };
    let name = request.name.clone();
    let prepare = move |room: &mut LiveRoom| {
        let blank_acls = room.present().acls_without_content().unwrap_or_default();
        let newest = log::newest(room, is_replica);
        Ok((role_as_source(room, &name)?, newest, blank_acls, room.has_gap_with(&name)))
    };
    let prepared = room.run_admitted(Priority::Live, prepare).await;
    clues.had_gap = matches!(prepared, Ok((.., true)));
    let (newest, is_metered, blank_acls) = match prepared {
        // Its join may yet come back, and then it is to be heard.
        Ok((role, ..)) if role.is_stranger() && request.is_after_loss => {
            return Report::new(request, Outcome::Undecided);
        }
        // A stranger is asked for no event, and is never recommended. If it has a join, it will offer that.
        Ok((role, ..)) if role.is_stranger() => {
            let _ = offer::offer_removal(leader).await;
            let _ = pushing::push_removal_if_it_cannot_pull(leader, sync).await;
            return Report::new(request, Outcome::Absent);
        }
        Ok((role, newest, blank_acls, _)) => {
            (newest.filter(|_| !room.is_in_background()), role.is_metered(), blank_acls)
        }
        Err(_) => return Report::new(request, Outcome::Undecided),
    };
    let began = now();
    let answer = leader.heads(newest).await;
    place.note_answer(!matches!(answer, Err(ClientError::TimedOut | ClientError::Unreachable(_))));
    let theirs = match answer {
        Ok(theirs) => theirs,
        Err(error) => {
            clues.reply = Some(hearing::reply_in(&error));
            return Report::new(request, after_refusal(leader, sync, request, error).await);
        }
    };
    sync.note_shown(&request.name, &theirs.heads);
    let round_trip = Some(now().since(began.time));
    if let Some(residents) = theirs.residents.clone().filter(|_| is_replica) {
        sync.tell(Input::ResidentsOf(request.name.clone(), residents));
    }
    theirs.run.iter().filter(|_| is_replica).for_each(|run| syncing.runs.note(&request.name, *run));
    if is_replica && theirs.has_lost && syncing.context().note_unaware(&request.name).await.is_err()
    {
        return Report::new(request, Outcome::Undecided);
    }
    take_referrals(sync, &request.name, &theirs).await;
    // An ACL must be in force before the events that follow it are here to be read.
    if !blank_acls.is_empty() {
        missing::fetch_by_id(leader, &missing::some_of(blank_acls.into_iter())).await;
    }
    if request.standing_goal(&theirs).is_some_and(|goal| goal.log != theirs.log) {
        clues.beyond_goal.extend(theirs.heads.iter().take(MAX_NAMED));
    }

    let (is_serving, heard) = (theirs.caught_up, theirs.heard.clone());
    let request = &log::skip_held_prefix(room, request, &theirs).await;
    let mut driver = Driver::new(leader, sync, request, theirs);
    driver.payer = is_metered.then(|| leader.name.into());
    let outcome = driver.run().await;
    let ids = BTreeSet::from_iter(driver.insertion.iter().flat_map(|it| &it.unusable));
    clues.unusable.extend(ids.into_iter().take(MAX_NAMED));
    clues.is_behind_gap = driver.is_behind_gap;
    let has_all = matches!(outcome, Outcome::UpToDate { .. })
        && clues.beyond_goal.is_empty()
        && !clues.is_behind_gap;
    clues.reply = Some(if has_all && is_serving { Reply::NothingNew } else { Reply::Inconclusive });
    clues.passed_on = if has_all && is_replica { heard } else { Vec::new() };
    let (cursor, events) = (driver.pull.cursor(), driver.pull.inserted());
    if events > NEARBY {
        let took_ms = now().since(began.time).as_millis() as u64;
        tracing::info!(
            room = room.room_id().as_str(),
            from = leader.name,
            events,
            took_ms,
            spent = ?driver.spent,
            "pulled"
        );
    }
    let answer = Some(driver.theirs.clone());
    let (goal, was_far_ahead) = (driver.has_goal.then_some(driver.theirs), events > NEARBY);
    Report { cursor, goal, answer, round_trip, was_far_ahead, ..Report::new(request, outcome) }
}

/// Takes up the contacts that a server names. A room that is being joined cannot tell yet whether
/// they are in it, and goes by who has named them.
async fn take_referrals(sync: &RoomSync, referrer: &ServerName, theirs: &Heads) {
    let named = theirs.contacts.iter().take(SHARED_CONTACTS);
    let named = named.filter(|it| HostPort::parse(it).is_some());
    let named = Vec::from_iter(named.cloned());
    if sync.room.is_joining() {
        let (named, referrer) = (named.clone(), referrer.clone());
        let add = move |room: &mut LiveRoom| {
            let add = |name| add_join_contact(room, name, Some(referrer.clone()));
            Ok(named.into_iter().try_for_each(add)?)
        };
        let _ = sync.room.run(Priority::Live, add).await;
    }
    named.into_iter().for_each(|name| sync.tell(Input::Introduced(name)));
}

async fn after_refusal(
    remote: Remote<'_>,
    sync: &RoomSync,
    request: &Request,
    error: ClientError,
) -> Outcome {
    let is_awaited = request.is_replica || request.is_after_loss;
    match error {
        // A proxy whose server is down may answer with any status, and has handed nothing over.
        ClientError::Refused(error)
            if is_awaited && error.errcode == "M_UNKNOWN" && error.retry_after().is_none() =>
        {
            Outcome::Unreachable
        }
        ClientError::Refused(error) if error.status == 404 => {
            let has_lost = request.is_replica && error.has(crate::errors::HAS_LOST);
            if has_lost && remote.syncing.context().note_unaware(&request.name).await.is_err() {
                return Outcome::Undecided;
            }
            sync.shown_heads.lock().remove(&request.name);
            Outcome::Absent
        }
        ClientError::Refused(error) if error.status == 403 => {
            let mut removals = Vec::new();
            // The refusal is not believed. If we have been removed, the event will show it.
            if error.has(crate::errors::UP_TO)
                && let Ok(theirs) = remote.heads_as_removed().await
            {
                removals.clone_from(&theirs.heads);
                sync.note_shown(&request.name, &removals);
                let outcome = Driver::new(remote, sync, request, theirs).run().await;
                // A room that is catching up has all that it can get once it holds its removal.
                if outcome == Outcome::Ahead || !sync.room.summary().standing.is_serving() {
                    return outcome;
                }
            }
            offer::offer_ways_in(remote, &removals).await;
            Outcome::Refused
        }
        ClientError::Refused(error) if error.has(crate::errors::UNDECIDED) => {
            if error.has(crate::errors::WANTS_OFFER) {
                offer::offer_what_was_lost(remote).await;
            }
            Outcome::Undecided
        }
        error => {
            tracing::debug!(remote = remote.name, %error, "cannot compare forward extremities");
            Outcome::Unreachable
        }
    }
}

/// Why a step has no answer.
#[derive(Debug, thiserror::Error)]
enum StepError {
    /// Our own room is busy, or the leader has used up its budget.
    #[error(transparent)]
    Room(#[from] JobError),
    #[error(transparent)]
    Leader(#[from] ClientError),
}

struct Driver<'a> {
    pull: Pull,
    leader: Remote<'a>,
    sync: &'a RoomSync,
    request: &'a Request,
    sources: Arc<Sources>,
    theirs: Arc<Heads>,
    /// Whether `theirs` is the [goal](Report::goal) of later turns too.
    has_goal: bool,
    /// Whether we store all that a replica does, but lack the assumptions by which that resolves there.
    is_behind_gap: bool,
    /// The leader, unless it is exempt from budgets.
    payer: Option<Sender>,
    /// This moves into each job that inserts events, and is lost if that job fails.
    insertion: Option<Insertion>,
    pipeline: Pipeline,
    spent: Spent,
}

/// Where the time of a pull's fetches has gone, for the log.
#[derive(Debug, Default)]
struct Spent {
    /// Waiting for chunks to come and be checked.
    fetching: Duration,
    /// Waiting for the room's other jobs.
    queueing: Duration,
    inserting: Duration,
    /// Waiting for far events to have their turn.
    merging: Duration,
}

impl<'a> Driver<'a> {
    fn new(leader: Remote<'a>, sync: &'a RoomSync, request: &'a Request, theirs: Heads) -> Self {
        let goal = request.standing_goal(&theirs);
        let (has_goal, theirs) = (goal.is_some(), goal.unwrap_or_else(|| theirs.into()));
        let pull = new_pull(sync, request, &theirs);
        let helpers = sync.machine.lock().helpers(&request.name);
        let sources = Sources::new(leader.syncing, &sync.room, &request.name, helpers);
        let (payer, insertion, pipeline) = (None, None, Pipeline::default());
        Self {
            pull,
            leader,
            sync,
            request,
            sources,
            theirs,
            has_goal,
            is_behind_gap: false,
            payer,
            insertion,
            pipeline,
            spent: Spent::default(),
        }
    }

    async fn run(&mut self) -> Outcome {
        let ending = self.take_all().await;
        let has_read_all = matches!(ending, Ok(Ending::UpToDate | Ending::FarEventsLeft));
        let outcome = match ending {
            Ok(Ending::UpToDate) => {
                let claims =
                    self.theirs.caught_up || self.request.is_replica && self.theirs.is_whole;
                let has_present = !self.is_behind_gap || self.has_had_this_present().await;
                Outcome::UpToDate { is_whole: claims && has_present && self.is_believed().await }
            }
            Ok(Ending::Later | Ending::FarEventsLeft) => Outcome::Ahead,
            Err(StepError::Room(error)) => {
                tracing::debug!(from = %self.leader.name, %error, "the room has put a pull off");
                Outcome::Ahead
            }
            Ok(Ending::Failed(reason)) => self.unhelpful(reason),
            Err(StepError::Leader(error)) => self.unhelpful(&error.to_string()),
        };
        // All that the leader had may be only the half of a backlog that it has got so far.
        // A server on the other side is amid a backlog too, but its events lead up to the present.
        let has_all = has_read_all && (!self.theirs.amid_backlog || self.has_reached_present());
        if self.pull.has_transfer() && has_all {
            let end = |room: &mut LiveRoom| {
                room.present().note_backlog(false);
                room.prepare_for_heal();
                Ok(())
            };
            let _ = self.sync.room.run(Priority::Live, end).await;
        }
        if matches!(outcome, Outcome::UpToDate { .. }) {
            let Remote { syncing, room, name } = self.leader;
            syncing.host().compare_followers(room, &name.into(), self.theirs.followers).await;
            if !self.request.is_replica {
                let _ = offer::offer_own_events(self.leader, &self.theirs).await;
                let _ = pushing::push_if_it_cannot_pull(self.leader, self.sync, &self.theirs).await;
            }
        }
        outcome
    }

    /// Whether the last event that this pull has brought was made a moment ago.
    fn has_reached_present(&self) -> bool {
        let made_at = self.insertion.as_ref().and_then(|it| it.last_timestamp);
        made_at.is_some_and(|at| {
            Duration::from_millis(now().unix_ms.abs_diff(at)) < TIMERS.parents.settling
        })
    }

    fn unhelpful(&self, reason: &str) -> Outcome {
        tracing::info!(
            room = self.sync.room.room_id().as_str(),
            from = self.leader.name,
            reason,
            "cannot pull"
        );
        Outcome::Unhelpful
    }

    async fn take_all(&mut self) -> Result<Ending, StepError> {
        let (room, request) = (&self.sync.room, self.request);
        if request.is_replica && (request.is_after_loss || !room.summary().standing.is_serving()) {
            room.keys().take_kept_from(self.leader.name).await?;
        }
        if request.is_replica && request.is_after_loss && !self.has_goal && !self.set_goal().await?
        {
            return Ok(Ending::Later);
        }
        let ending = self.take_steps().await?;
        if ending == Ending::UpToDate && request.is_after_loss && !request.is_replica {
            self.await_its_residents().await?;
        }
        let may_be_at_gap = matches!(ending, Ending::Failed(_)) && self.theirs.has_assumed;
        if !(self.request.is_replica && (ending == Ending::UpToDate || may_be_at_gap)) {
            return Ok(ending);
        }
        if self.is_across_gaps() && !self.fetch_stored(!may_be_at_gap).await? {
            return Ok(Ending::Later);
        }
        self.fetch_waiting().await?;
        self.note_posted().await?;
        self.fetch_whole_copies().await?;
        if request.is_after_loss {
            Box::pin(super::redactions::take_judgements(self.leader)).await?;
        }
        self.is_behind_gap = may_be_at_gap && self.may_stay_behind_gap().await?;
        Ok(if self.is_behind_gap { Ending::UpToDate } else { ending })
    }

    /// Fixes where the log of a replica that has to hand over ends for us. False if it has restarted.
    ///
    /// An event that waits there may resolve at any time, and is then beyond that end. So the waiting
    /// events are taken first, and the end is asked for after that.
    async fn set_goal(&mut self) -> Result<bool, StepError> {
        if self.theirs.waiting != 0 {
            self.fetch_waiting().await?;
            let theirs = self.leader.heads(None).await?;
            if theirs.run != self.theirs.run {
                return Ok(false);
            }
            (self.pull, self.theirs) = (new_pull(self.sync, self.request, &theirs), theirs.into());
        }
        self.has_goal = self.theirs.shares_rejected;
        Ok(true)
    }

    async fn take_steps(&mut self) -> Result<Ending, StepError> {
        while let Some(step) = self.pull.poll_action() {
            self.leader.syncing.require_within_limit(&self.sync.room)?;
            let answer = match step {
                Step::Compare { lists_all } => self.compare(lists_all).await?,
                Step::RequestTransfer => self.request_transfer().await?,
                Step::Sample { part, step } => {
                    let samples = self.leader.log(part, step).await?;
                    let count = move |room: &mut LiveRoom| {
                        Ok(samples.iter().take_while(|id| is_held(room, id)).count())
                    };
                    Answer::Sampled(self.sync.room.run(Priority::Live, count).await?)
                }
                Step::List(part) => {
                    let listed = self.leader.log(part, 1).await?;
                    self.charge(listed.len() / IDS_PER_CHECK)?;
                    let (first, lacking) = (listed.first().copied(), self.lacking(listed).await?);
                    Answer::Listed { knows_first: lacking.first() != first.as_ref(), lacking }
                }
                Step::Fetch(ids) => {
                    self.charge(0)?;
                    let answer = self.fetch(&ids).await;
                    // The door has charged for the events that it took.
                    let taken = match &answer {
                        Ok(Answer::Fetched { inserted, .. }) => *inserted,
                        _ => 0,
                    };
                    let _ = self.charge(self.sources.take_checks().saturating_sub(taken));
                    self.pipeline.finish().await?;
                    answer?
                }
                Step::End(ending) => return Ok(ending),
            };
            self.pull.handle(now(), answer);
        }
        Ok(Ending::Later)
    }

    /// Charges the leader for the work of so many signature checks, and refuses if it is out of budget.
    fn charge(&self, checks: usize) -> Result<(), JobError> {
        let (Some(payer), context) = (&self.payer, self.leader.syncing.context()) else {
            return Ok(());
        };
        context.charge(payer, Cost { time: SCREENING_TIME * checks as u32, bytes: 0 });
        context.check_budget(payer)
    }

    async fn compare(&self, lists_all: bool) -> Result<Answer, StepError> {
        let heads = self.theirs.heads.clone();
        let theirs = self.theirs.log;
        let compare = move |room: &mut LiveRoom| {
            // Postponed events are not in our log yet, so its digest says nothing of what we lack.
            let is_comparable = room.postponed().is_empty() || room.require_serving().is_err();
            // Servers that cross a gap resolve different events behind it. `fetch_stored` takes a replica's.
            let is_comparable = is_comparable && room.assumptions().is_empty();
            Ok((
                keep_lacking(room, heads),
                if is_comparable { log::log_summary(room) } else { theirs },
            ))
        };
        let (mut lacking, ours) = self.sync.room.run(Priority::Live, compare).await?;
        let mut after = None;
        for _ in 0..if lists_all && lacking.is_empty() { MAX_PAGES } else { 0 } {
            let page;
            (page, after) = self.leader.page("extremities", self.theirs.log.length, after).await?;
            self.charge(page.len() / IDS_PER_CHECK)?;
            lacking = self.lacking(page).await?;
            if after.is_none() || !lacking.is_empty() {
                break;
            }
        }
        Ok(Answer::Compared { lacking, ours })
    }

    async fn lacking(&self, ids: Vec<EventId>) -> Result<Vec<EventId>, JobError> {
        let priority = priority(ids.len());
        self.sync.room.run(priority, move |room| Ok(keep_lacking(room, ids))).await
    }

    async fn request_transfer(&self) -> Result<Answer, JobError> {
        let is_granted = self.sync.machine.lock().request_transfer(now(), &self.request.name);
        let warn = |room: &mut LiveRoom| {
            room.present().expect_backlog();
            Ok(())
        };
        if is_granted {
            self.sync.room.run(Priority::Live, warn).await?;
            self.sources.dismiss_outsiders().await?;
            self.sources.preconnect();
        }
        Ok(Answer::Granted(is_granted))
    }

    /// Records progress. False if the room's large transfer has gone to another server.
    fn keeps_transfer(&self, events: usize) -> bool {
        !self.pull.has_transfer()
            || self.sync.machine.lock().transferred(now(), &self.request.name, events)
    }

    /// Fetches and checks several chunks at once, and inserts them in order.
    async fn fetch(&mut self, ids: &[EventId]) -> Result<Answer, StepError> {
        self.sources.dismiss_outsiders().await?;
        // Finding the start has used up much of the lease.
        let is_first = self.pull.inserted() == 0;
        if is_first && !self.keeps_transfer(0) {
            return Ok(Answer::Fetched { inserted: 0, result: Fetched::Interrupted });
        }
        let (group, in_flight) = match self.sync.room.is_in_background() {
            true => (BACKGROUND_GROUP, BACKGROUND_GROUPS_IN_FLIGHT),
            false => (1, CHUNKS_IN_FLIGHT),
        };
        // The room has nothing to do until the first has been checked, so that is never a group.
        let (first, rest) = ids.split_at(ids.len().min(group * MAX_EVENTS));
        let lists = first.chunks(MAX_EVENTS).chain(rest.chunks(group * MAX_EVENTS));
        let lists = Vec::from_iter(lists.map(<[_]>::to_vec).enumerate());
        let (mut chunks_left, turn_ends, sources) =
            (lists.len(), self.pull.turn_ends(), self.sources.clone());
        // The chunks that are under way when the turn ends have been paid for, and are taken in.
        let is_in_turn =
            move |(number, _): &_| (is_first && *number == 0) || now().time < turn_ends;
        let spawn = move |(number, ids)| {
            AbortOnDropHandle::new(tokio::spawn(sources.clone().fetch(number, ids)))
        };
        let mut chunks =
            stream::iter(lists.into_iter().take_while(is_in_turn)).map(spawn).buffered(in_flight);
        // What is missing now is most likely on its way in the transfer from another server.
        let is_overtaken = !self.pull.has_transfer() && self.sync.is_transferring();
        let mut by_id = if is_overtaken { 0 } else { MAX_ANCESTORS_BY_ID };
        let (mut inserted, mut result, mut rest) = (0, Fetched::All, Vec::new());
        while rest.is_empty() || now().time < turn_ends {
            let next = async {
                match rest.is_empty() {
                    true => chunks.next().await?.ok(),
                    false => Some(self.sources.clone().fetch_start(&rest).await),
                }
            };
            let chunk = timed(&mut self.spent.fetching, next).await;
            let Some(mut chunk) = chunk.transpose()? else { break };
            rest = std::mem::take(&mut chunk.rest);
            let (new, fetched) = self.insert(chunk, chunks_left, &mut by_id).await?;
            (inserted, chunks_left) = (inserted + new, chunks_left - usize::from(rest.is_empty()));
            if fetched == Fetched::AncestorsMissing {
                return Ok(Answer::Fetched { inserted, result: fetched });
            }
            result = fetched;
            if new > 0 && !self.keeps_transfer(0) {
                break;
            }
        }
        Ok(Answer::Fetched {
            inserted,
            result: if chunks_left == 0 { result } else { Fetched::Interrupted },
        })
    }

    /// Inserts one chunk, a slice of time at a time, and counts the new events.
    async fn insert(
        &mut self,
        chunk: Chunk,
        chunks_left: usize,
        by_id: &mut usize,
    ) -> Result<(usize, Fetched), StepError> {
        let mut insertion =
            self.insertion.take().unwrap_or_else(|| Insertion::new(self.leader.name));
        insertion.inserted = 0;
        insertion.prepend(chunk);
        let (room, is_backlog) = (&self.sync.room, self.pull.has_transfer());
        // No join waits for a room that is not serving, and under a flood of requests the next slice
        // begins only long after the last.
        let slice = if room.is_in_background() || !room.summary().standing.is_serving() {
            TIMERS.sync.background_transfer_slice
        } else {
            TIMERS.sync.transfer_slice
        };
        let mut result = Fetched::All;
        while !insertion.events.is_empty() {
            let priority = priority(insertion.events.len());
            let before = insertion.inserted;
            insertion.passes_far_events |= room.summary().standing.is_serving()
                && self.spent.merging >= TIMERS.sync.far_events_patience * chunks_left as u32;
            let (absent, waited);
            let asked = now().time;
            let job = move |room: &mut LiveRoom| {
                if is_backlog {
                    room.present().note_backlog(true);
                }
                let (slice, waited) = (room.slice(slice), now().since(asked));
                insertion.insert_for(room, slice).map(|absent| (insertion, absent, waited))
            };
            let turns_taken = room.summary().turns_taken;
            (insertion, absent, waited) = self.pipeline.run(room, priority, job).await?;
            self.spent.queueing += waited;
            self.spent.inserting += now().since(asked).saturating_sub(waited);
            // The lease must not run out because our own room is slow. A backlog's first event waits
            // for its turn, and already shows that the leader's claim is no empty one.
            if insertion.inserted > before || insertion.awaits_turn {
                self.keeps_transfer((insertion.inserted - before).max(1));
            }
            if insertion.awaits_turn {
                let mut summary = room.watch();
                let turn = summary.wait_for(|it| it.turns_taken != turns_taken);
                let _ = timed(&mut self.spent.merging, timeout(TIMERS.retry_hint, turn)).await;
            }
            match (absent, by_id.checked_sub(1)) {
                (None, _) => {}
                (Some(id), Some(left)) => {
                    *by_id = left;
                    insertion.prepend(self.sources.clone().fetch(0, vec![id]).await?);
                }
                (Some(_), None) => {
                    insertion.events.clear();
                    result = Fetched::AncestorsMissing;
                }
            }
        }
        let (inserted, unusable) = (insertion.inserted, insertion.unusable.len());
        if result == Fetched::All && !insertion.passed_over.is_empty() {
            result = Fetched::AllButFar;
        }
        self.insertion = Some(insertion);
        let metrics = &self.leader.syncing.context().metrics;
        metrics.events.get_or_create(&[("outcome", "pulled")]).inc_by(inserted as u64);
        match unusable {
            1..=MAX_EVENTS if result == Fetched::All => Ok((inserted, Fetched::AllButUnusable)),
            0..=MAX_EVENTS => Ok((inserted, result)),
            _ => {
                Err(ClientError::BadResponse("too many events without a usable copy".into()).into())
            }
        }
    }

    /// Fetches the events that wait at a replica. An event is acknowledged even if it has to wait,
    /// so replicas share those as well. Doing so only after a restart is not enough, since the last
    /// copy may be out of reach just then.
    async fn fetch_waiting(&self) -> Result<(), StepError> {
        let (room, theirs) = (&self.sync.room, self.theirs.waiting);
        let differs = move |room: &mut LiveRoom| Ok(log::waiting_digest(room)? != theirs);
        let (mut has_more, mut after) =
            (theirs != 0 && room.run(Priority::Live, differs).await?, None);
        while has_more {
            let ids;
            (ids, after) = self.leader.page("waiting", self.theirs.log.length, after).await?;
            has_more = after.is_some();
            self.save(&self.not_kept(ids).await?).await?;
        }
        Ok(())
    }

    /// A backup does not know the residents that have come since. If the notes are lost too, those that
    /// the leader knows are awaited as well, as far as the room shows that they have been in it.
    async fn await_its_residents(&self) -> Result<(), StepError> {
        let losses = self.leader.syncing.context().losses.outstanding_in(self.sync.room.room_id());
        let leader = self.request.name.clone();
        let is_known =
            move |room: &mut LiveRoom| Ok(room.known_residents()?.names.contains(&leader));
        if !losses.iter().any(|it| it.has_lost_notes)
            || !self.sync.room.run(Priority::Live, is_known).await?
        {
            return Ok(());
        }
        let mut names = self.leader.residents().await?;
        let keep_true = move |room: &mut LiveRoom| {
            names.retain(|name| room.present().has_had_user(name));
            Ok(Residents { names, ..Residents::default() })
        };
        let residents = self.sync.room.run(Priority::Live, keep_true).await?;
        self.sync.tell(Input::ResidentsOf(self.request.name.clone(), residents));
        Ok(())
    }

    /// A copy does not say whether an operator has posted it, or some member has pushed it.
    async fn note_posted(&self) -> Result<(), JobError> {
        let ids = self.theirs.posted_waiting.clone();
        if ids.is_empty() {
            return Ok(());
        }
        let note =
            move |room: &mut LiveRoom| ids.into_iter().try_for_each(|id| room.note_posted(id));
        self.sync.room.run(Priority::Live, note).await
    }

    /// After a loss, some messages may have come back redacted from a server that hides them from
    /// us.
    async fn fetch_whole_copies(&self) -> Result<(), StepError> {
        if !self.request.is_after_loss {
            return Ok(());
        }
        self.save(&whole_copies::all_redacted(&self.sync.room).await?).await
    }

    /// Saves a replica's events. Those whose keys only the replica has are parked.
    async fn save(&self, ids: &[EventId]) -> Result<(), StepError> {
        let mut ids = ids.to_vec();
        while !ids.is_empty() {
            let Chunk { events, lacking, rest } = self.sources.clone().fetch_start(&ids).await?;
            ids = rest;
            let mut events = Vec::from_iter(events.into_iter().map(Verified::into_pdu));
            events.extend(self.sources.fetch_unchecked(&lacking).await?);
            let source = Source::Fetched(self.leader.name.into());
            let saved = self.leader.syncing.host().submit(source, Priority::Bulk, events).await?;
            let mut refusals = saved.into_iter().filter_map(Result::err);
            refusals.find(|it| it.retry_after().is_some()).map_or(Ok(()), Err)?;
        }
        Ok(())
    }

    /// Whether the leader's claim to be caught up counts. After a known loss, that takes a server
    /// which the room itself shows to be in it.
    async fn is_believed(&self) -> bool {
        let name = self.request.name.clone();
        let is_resident = move |room: &mut LiveRoom| is_resident(room, &name);
        !self.request.is_after_loss
            || matches!(self.sync.room.run(Priority::Live, is_resident).await, Ok(true))
    }
}

async fn timed<T>(total: &mut Duration, work: impl Future<Output = T>) -> T {
    let (began, result) = (now().time, work.await);
    *total += now().since(began);
    result
}

fn new_pull(sync: &RoomSync, request: &Request, theirs: &Heads) -> Pull {
    let turn = match sync.room.is_in_background() {
        true => TIMERS.sync.background_transfer_turn,
        false => TIMERS.sync.transfer_turn,
    };
    Pull::new(now(), request, theirs, turn)
}

/// Whether an event need not be fetched: it has resolved, or it is only postponed in a room that
/// has caught up.
fn is_held(room: &LiveRoom, id: &EventId) -> bool {
    room.position(id).is_some() || room.is_held_up(id) && room.require_serving().is_ok()
}

fn keep_lacking(room: &LiveRoom, mut ids: Vec<EventId>) -> Vec<EventId> {
    ids.retain(|id| !is_held(room, id));
    ids
}

/// A pull's events on their way through the room's door.
struct Insertion {
    delivery: Delivery,
    events: VecDeque<Verified>,
    /// The events that nobody had a good copy of, and their descendants.
    unusable: HashSet<EventId>,
    inserted: usize,
    /// The `origin_server_ts` of the last event that was new to the room.
    last_timestamp: Option<i64>,
    /// Whether the last slice ended at an event that needs a turn in the room's queue.
    awaits_turn: bool,
    /// Whether it has waited long enough for such turns. The leader's log may have hours
    /// of an attacker's merges before the next honest event.
    passes_far_events: bool,
    /// The events that it has left to the next pull since, with their descendants.
    passed_over: HashSet<EventId>,
}

impl Insertion {
    fn new(leader: &str) -> Self {
        let delivery = Delivery::in_order(Source::Fetched(leader.into()));
        Self {
            delivery,
            events: VecDeque::new(),
            unusable: HashSet::new(),
            inserted: 0,
            last_timestamp: None,
            awaits_turn: false,
            passes_far_events: false,
            passed_over: HashSet::new(),
        }
    }

    fn prepend(&mut self, Chunk { mut events, lacking, .. }: Chunk) {
        events.append(&mut self.events);
        self.events = events;
        self.unusable.extend(lacking);
    }

    /// Inserts events from the front for a `slice` of time. It stops early at an event that cites
    /// one which is neither here nor known to be unusable, and returns that ancestor.
    fn insert_for(
        &mut self,
        room: &mut LiveRoom,
        slice: Duration,
    ) -> Result<Option<EventId>, JobError> {
        let began = now().time;
        self.awaits_turn = false;
        while let Some(event) = self.events.pop_front() {
            let (id, timestamp, before) = (event.id(), event.origin_server_ts(), room.len());
            match self.delivery.first_unknown(room, &event) {
                Some(absent) if self.unusable.contains(&absent) => drop(self.unusable.insert(id)),
                Some(absent) if self.passed_over.contains(&absent) => {
                    self.passed_over.insert(id);
                }
                Some(absent) => {
                    self.events.push_front(event);
                    return Ok(Some(absent));
                }
                None if self.delivery.must_wait_for(room, &event, !self.passes_far_events)? => {
                    if !self.passes_far_events {
                        self.events.push_front(event);
                        self.awaits_turn = true;
                        break;
                    }
                    self.passed_over.insert(id);
                }
                None => match self.delivery.admit(room, event)? {
                    Ok(Inserted::Waiting) => self.inserted += 1,
                    Ok(_) | Err(JobError::Refused(_)) => self.inserted += room.len() - before,
                    Err(error) if error.retry_after().is_some() => return Err(error),
                    Err(_) => drop(self.unusable.insert(id)),
                },
            }
            if room.len() > before {
                self.last_timestamp = Some(timestamp);
            }
            if now().since(began) >= slice {
                break;
            }
        }
        Ok(None)
    }
}
