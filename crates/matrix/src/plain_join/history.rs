//! Fetching the history behind an unverified join. [`Search`] says whom to ask, and when the join has stalled.

use std::collections::HashSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use rand::SeedableRng;
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::{ClientError, HostPort, MatrixError, now};
use roomstate_node::join::{Join, SavedJoin};
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_protocol::join::plain::{HoldUp, Round, Search, notary_to_advise};
use roomstate_protocol::{Random, Timers};
use tokio::time::{sleep, timeout};

use crate::backfill::{Backfill, mend_state_before, missing_below};
use crate::remote_state::is_passing;
use crate::{Matrix, choose_sources};

const TIMERS: Timers = Timers::DEFAULT;
/// How many missing events and keys the status names.
const MOST_NAMED: usize = 16;
/// How many servers are asked at once whether they have what is missing.
const ASKED_AT_ONCE: usize = 32;
/// A state is large, so only that of so many servers is read.
const MAX_STATES_READ: usize = 16;

/// One join's history, on its way.
pub(super) struct Fetch<'a> {
    matrix: &'a Matrix,
    join: &'a Join,
    saved: &'a SavedJoin,
    room: &'a RoomHandle,
    search: Search,
    states_read: HashSet<ServerName>,
}

/// What the join still waits for. New events in the room do not change it.
#[derive(PartialEq)]
enum Lack {
    Ancestors { missing: Vec<EventId>, resolved: usize },
    Content,
}

impl<'a> Fetch<'a> {
    pub fn new(
        matrix: &'a Matrix,
        (join, saved): (&'a Join, &'a SavedJoin),
        room: &'a RoomHandle,
    ) -> Self {
        let assume = &matrix.rooms.context().settings.assume;
        // A source's gap stays open three times as long while keys are missing.
        let crossing = Duration::from_secs(assume.patience_s).saturating_mul(3);
        let crossing = assume.follows_anybody().then_some(crossing);
        let search = Search::new(Vec::new(), crossing, now().time, TIMERS);
        let mut fetch = Self { matrix, join, saved, room, search, states_read: HashSet::new() };
        let founder = ServerName::from(room.create().origin());
        let known = saved.holders.iter().chain([&founder]).chain(saved.residents.iter().rev());
        fetch.prefer(known.cloned().collect());
        fetch
    }

    /// Returns once the join has resolved, and its state has its content. It goes on after a stall too.
    pub async fn run(mut self) -> Result<(), MatrixError> {
        let (contact, mut random) =
            (&self.saved.status.sender, Random::seed_from_u64(rand::random()));
        let mut lack = self.lack().await?;
        loop {
            let outage = self.fetch_from(contact).await.err().filter(is_passing);
            let mut left = self.lack().await?;
            if left == lack && left != Lack::Content {
                if let Some(holder) = self.find_holder().await? {
                    let _ = self.fetch_from(&holder).await;
                }
                left = self.lack().await?;
            }
            if left == Lack::Content && self.mend_state().await {
                return Ok(());
            }
            if std::mem::replace(&mut lack, left) != lack {
                self.search.note_progress(now().time);
                self.matrix.joins.stalls.note(self.join, None, false);
                continue;
            }
            let round = self.search.end_round(outage.is_some(), now().time, &mut random);
            self.report_hold_up(&lack, outage, &round).await?;
            sleep(*TIMERS.matrix.plain_join_rounds.start()).await;
            // Whatever else brings the history, such as the operator, ends the pause.
            let _ = timeout(round.pause, self.until(|it| *it != lack)).await;
        }
    }

    /// Takes all that a server has.
    async fn fetch_from(&mut self, holder: &ServerName) -> Result<(), ClientError> {
        let (mut backfill, join, room) = (self.backfill(holder), self.join, self.room);
        let report = || {
            let summary = room.summary();
            let events = (summary.resolved + summary.waiting) as u64;
            join.update(|it| (it.status.events_fetched, it.status.stalled) = (events, false));
        };
        let fetching = async {
            backfill.run(report).await?;
            if backfill.was_given_redacted && self.may_read_state_of(holder) {
                let read = backfill.take_from_state(self.saved.status.event_id).await;
                // Only the contact gets another try, or a server that always fails would end every round.
                if read.is_ok() || *holder != self.saved.status.sender {
                    self.states_read.insert(holder.clone());
                }
                read?;
                backfill.run(report).await?;
            }
            Ok(())
        };
        fetching.await.inspect_err(|error| {
            tracing::info!(room = room.room_id().as_str(), %holder, %error, "cannot fetch history");
        })
    }

    /// Asks the servers of one round, until one of them has something that is missing.
    async fn find_holder(&mut self) -> Result<Option<ServerName>, JobError> {
        let id = self.saved.status.event_id;
        let senders = self.room.run(Priority::Bulk, move |room| oldest_senders(room, id)).await?;
        self.prefer(senders);
        let (names, mut in_vain) = (self.search.next_round(), Vec::new());
        let this = &*self;
        let ask = async |holder: ServerName| {
            let mut backfill = this.backfill(&holder);
            let has_some = backfill.sample().await.unwrap_or(false)
                || backfill.was_given_redacted && this.may_read_state_of(&holder);
            (holder, has_some)
        };
        let mut answers = stream::iter(names).map(ask).buffer_unordered(ASKED_AT_ONCE);
        let first = async {
            while let Some((holder, has_some)) = answers.next().await {
                in_vain.push(holder.clone());
                if has_some {
                    return Some(holder);
                }
            }
            None
        };
        let found = tokio::select! {
            biased;
            found = first => found,
            () = this.until(|it| *it == Lack::Content) => None,
        };
        drop(answers);
        in_vain.iter().for_each(|name| self.search.note_vain(name));
        self.prefer(Vec::from_iter(found.clone()));
        Ok(found)
    }

    /// Whether the state has its content, after asking the contact and the likeliest others for that.
    async fn mend_state(&mut self) -> bool {
        let Self { matrix, room, saved, .. } = *self;
        for holder in saved.residents.iter().rev() {
            match mend_state_before(matrix, room, holder, saved.status.event_id).await {
                Ok(()) => return true,
                Err(error) => {
                    tracing::info!(room = room.room_id().as_str(), %holder, %error, "cannot fetch the state's content")
                }
            }
        }
        self.search.next_round().iter().for_each(|name| self.search.note_vain(name));
        false
    }

    /// Has the status say what the join waits for, and once all have been asked, what would cure that.
    async fn report_hold_up(
        &self,
        lack: &Lack,
        outage: Option<ClientError>,
        round: &Round,
    ) -> Result<(), JobError> {
        let context = self.matrix.rooms.context();
        let list = |room: &mut LiveRoom| Ok((room.missing(MOST_NAMED), choose_sources(room)?));
        let (mut missing, sources) = self.room.run_admitted(Priority::Live, list).await?;
        missing.sort_unstable();
        let mut missing_keys = context.keys.missing(Some(self.room.room_id()));
        let founder = self.room.create().origin();
        let founder =
            notary_to_advise(founder, &context.settings.federation.notaries, &missing_keys);
        let outage = outage.map(|it| it.to_string());
        let hold_up = HoldUp {
            contact: &self.saved.status.sender,
            outage: outage.as_deref(),
            others: self.search.known(),
            missing: match lack {
                Lack::Ancestors { missing, .. } => missing.first().copied(),
                Lack::Content => None,
            },
            missing_keys: &missing_keys,
            founder,
            has_source: !context.settings.assume.from.is_empty(),
            leader: sources.leader.as_deref(),
        };
        let advice = round.has_asked_all.then(|| hold_up.to_string());
        missing_keys.truncate(MOST_NAMED);
        let is_new = |it: SavedJoin| (it.status.missing, it.status.missing_keys);
        let found = (missing, missing_keys);
        if self.join.saved().map(is_new).as_ref() != Some(&found) {
            self.join.update(|it| (it.status.missing, it.status.missing_keys) = found);
        }
        self.matrix.joins.stalls.note(self.join, advice, round.has_stalled);
        if round.ends_client_s_join(self.saved.is_repeatable, &TIMERS) {
            self.matrix.joins.stalls.note_overdue(self.room.room_id());
        }
        Ok(())
    }

    async fn lack(&self) -> Result<Lack, JobError> {
        let id = self.saved.status.event_id;
        let look = move |room: &mut LiveRoom| match room.position(&id) {
            Some(_) => Ok(Lack::Content),
            None => Ok(Lack::Ancestors { missing: missing_below(room, id)?, resolved: room.len() }),
        };
        self.room.run_admitted(Priority::Live, look).await
    }

    /// Waits until what the join lacks meets a condition, or the room fails.
    async fn until(&self, condition: impl Fn(&Lack) -> bool) {
        let mut changes = self.room.watch();
        while self.lack().await.is_ok_and(|it| !condition(&it)) && changes.changed().await.is_ok() {
            sleep(*TIMERS.matrix.plain_join_rounds.start()).await;
        }
    }

    fn backfill<'b>(&self, holder: &'b ServerName) -> Backfill<'b>
    where
        'a: 'b,
    {
        let (backfill, status) =
            (Backfill::new(self.matrix, self.room, holder), &self.saved.status);
        match *holder == status.sender {
            true => backfill,
            false => backfill.only_below(status.event_id, &status.sender),
        }
    }

    fn may_read_state_of(&self, holder: &ServerName) -> bool {
        !self.states_read.contains(holder) && self.states_read.len() < MAX_STATES_READ
    }

    fn prefer(&mut self, mut names: Vec<ServerName>) {
        let (own, contact) = (self.matrix.name(), &self.saved.status.sender);
        names.retain(|it| it != own && it != contact && HostPort::parse(it).is_some());
        self.search.prefer(names);
    }
}

/// The servers of a few events that wait for what the join lacks. Each has had that when it made its own.
fn oldest_senders(room: &mut LiveRoom, join: EventId) -> Result<Vec<ServerName>, JobError> {
    let missing = missing_below(room, join)?;
    let waiters = missing.iter().filter_map(|id| room.direct_waiters(id).next());
    let waiters = Vec::from_iter(waiters.take(4));
    let origin = |event: Pdu| ServerName::from(event.origin());
    waiters.iter().map(|id| room.held(id).map(origin)).collect()
}
