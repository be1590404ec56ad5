//! Fetching a room's whole history from a server that speaks only Matrix.
//!
//! Matrix hands history out backwards, a hundred events at a time. So all of it waits in the room
//! until the oldest page has come, and what the room misses is where to go on after a restart.
//! Only events that are cited by hash from what we already have are taken.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Instant;

use rand::seq::SliceRandom;
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::{ClientError, MatrixError};
use roomstate_node::keys::Verified;
use roomstate_node::pace::Pace;
use roomstate_node::rooms::add_join_contact;
use roomstate_node::sync::missing_to_ask;
use roomstate_node::{Delivery, JobError, LiveRoom, Priority, RoomHandle, Source, intake};
use roomstate_protocol::Timers;
use roomstate_room::assumed::Unchecked;
use roomstate_room::{Answer, Inserted, Position};

use super::Matrix;
use super::RemoteHistory;
use super::large_states::{Turn, has_just_read};

/// The longest gap that is filled, in pages of a hundred events.
const MAX_BRIDGED_PAGES: usize = 5_000;

/// How many events a server is asked for that may have none of the history.
const SAMPLED: usize = 3;

/// Missing parents, each with the depth of a child, so that the newest sort last.
type Frontier = BTreeSet<(u64, EventId)>;

/// A walk down one room's history, through one server.
pub(crate) struct Backfill<'a> {
    matrix: &'a Matrix,
    history: RemoteHistory<'a>,
    frontier: Frontier,
    /// If only the ancestors of our join are wanted: that join, and the server that has taken it.
    below: Option<(EventId, &'a ServerName)>,
    /// Whether an event came redacted that counts only whole.
    pub was_given_redacted: bool,
}

impl<'a> Backfill<'a> {
    pub fn new(matrix: &'a Matrix, room: &'a RoomHandle, holder: &'a ServerName) -> Self {
        let history = RemoteHistory { matrix, room, holder };
        Self { matrix, history, frontier: Frontier::new(), below: None, was_given_redacted: false }
    }

    /// Takes only the ancestors of our `join`. Its hashes vouch for those whoever brings them, so they count as
    /// delivered by the `contact` that has taken it, and the holder needs no place in the room and gains none.
    pub fn only_below(self, join: EventId, contact: &'a ServerName) -> Self {
        Self { below: Some((join, contact)), ..self }
    }

    /// Asks for a few of the missing events, and says whether the holder has brought any.
    pub async fn sample(&mut self) -> Result<bool, ClientError> {
        let mut seeds = self.missing_to_ask().await?;
        seeds.truncate(SAMPLED);
        let events = self.history.sample(&seeds).await?;
        self.absorb(&seeds, events).await
    }

    /// Fetches for as long as that brings something new. `progress` is called after each page.
    pub async fn run(&mut self, progress: impl Fn()) -> Result<(), ClientError> {
        let _backfilling = self.matrix.sync.room(self.history.room).hold_off_asking();
        while self.next_page().await? || self.some_missing().await? {
            progress();
        }
        Ok(())
    }

    /// Fills a gap that is longer than the holder's events are allowed to wait. It goes down
    /// noting only where each page begins, and then fetches the pages again, the oldest first.
    pub(crate) async fn bridge(&mut self) -> Result<(), ClientError> {
        self.bridge_from(&self.missing_to_ask().await?).await
    }

    /// Does that for the first few of these events, which the holder has named to us.
    pub(crate) async fn bridge_from(&mut self, ids: &[EventId]) -> Result<(), ClientError> {
        self.begin_at(ids);
        let (mut pages, began) = (Vec::new(), Instant::now());
        while !self.frontier.is_empty() {
            if pages.len() == MAX_BRIDGED_PAGES
                || began.elapsed() > Timers::DEFAULT.matrix.gap_descent
            {
                return Err(ClientError::BadResponse("the gap has no end".into()));
            }
            pages.push((self.seeds(), self.descend().await?.len()));
        }
        let RemoteHistory { room, holder, .. } = self.history;
        while let Some((seeds, count)) =
            pages.pop().filter(|_| began.elapsed() < 2 * Timers::DEFAULT.matrix.gap_descent)
        {
            // The pages may have become smaller since.
            let mut events = Vec::new();
            self.begin_at(&seeds);
            while events.len() < count && !self.frontier.is_empty() {
                events.extend(self.descend().await?);
            }
            events.sort_by_key(Pdu::depth);
            let events = self.matrix.sync.keep_verified(room.keys(), events, holder, Pace::Full);
            let delivery = Delivery::ancestors(Source::Fetched(holder.into()));
            intake::deliver(room, delivery, Priority::Bulk, events.await).await?;
        }
        Ok(())
    }

    fn begin_at(&mut self, ids: &[EventId]) {
        self.frontier =
            ids.iter().take(RemoteHistory::MAX_ASKED).map(|id| (u64::MAX, *id)).collect();
    }

    /// Moves the frontier down by one page, which it returns unchecked and does not save.
    async fn descend(&mut self) -> Result<Vec<Pdu>, ClientError> {
        let seeds = self.seeds();
        let events = ancestry(&seeds, self.history.backfill(&seeds).await?);
        self.frontier.retain(|(_, id)| !events.is_empty() || !seeds.contains(id));
        self.pass(&events);
        // Saving nothing still takes what the room holds off the frontier.
        self.save(Vec::new()).await.map_err(ClientError::Refused)?;
        Ok(events)
    }

    /// Takes what the room misses from the state at an event. Synapse redacts history that its
    /// visibility hides, power levels and all, but never a state or its auth chain.
    pub async fn take_from_state(&mut self, at: EventId) -> Result<bool, ClientError> {
        let room = self.history.room;
        let pick = async |events: &Unchecked| {
            let mut ids = Vec::from_iter(events.keys().copied());
            let keep_missing = move |room: &mut LiveRoom| {
                ids.retain(|id| room.is_awaited(id) && !room.holds(id));
                ids.sort_unstable();
                Ok(ids)
            };
            let missing = room.run(Priority::Bulk, keep_missing).await?;
            let mut seen = HashSet::new();
            let found = walk(&missing, |id| events.get(id).filter(|_| seen.insert(*id)).cloned());
            Ok::<_, JobError>((missing, found))
        };
        let (missing, found) = if self.history.is_source().await? {
            let mut turn = Turn::take(self.history).await?;
            // The gap may have been crossed during the wait for that.
            if room.run(Priority::Bulk, move |room| Ok(room.has_state(&at))).await? {
                return Ok(false);
            }
            turn.look_at(at, pick).await??
        } else if room.run(Priority::Bulk, |room| Ok(has_just_read(room))).await? {
            return Ok(false);
        } else {
            let mut events = Unchecked::new();
            self.history.read_state(at, |_| true, &mut events).await?;
            pick(&events).await?
        };
        self.absorb(&missing, found).await
    }

    async fn next_page(&mut self) -> Result<bool, ClientError> {
        let seeds = self.seeds();
        let events = self.history.backfill(&seeds).await?;
        self.absorb(&seeds, events).await
    }

    fn seeds(&self) -> Vec<EventId> {
        self.frontier.iter().rev().take(RemoteHistory::MAX_ASKED).map(|(_, id)| *id).collect()
    }

    /// Moves the frontier past these events.
    fn pass(&mut self, events: &[Pdu]) {
        for event in events {
            self.frontier.extend(event.prev_events().iter().map(|id| (event.depth(), *id)));
        }
        let came: BTreeSet<_> = events.iter().map(Pdu::id).collect();
        self.frontier.retain(|(_, id)| !came.contains(id));
    }

    /// Asks for some missing events by ID. That is slow, but it also finds rejected events and
    /// those that are only auth events there.
    async fn some_missing(&mut self) -> Result<bool, ClientError> {
        self.frontier.clear();
        let seeds = self.missing_to_ask().await?;
        let events = self.history.each_with_ancestors(&seeds).await?;
        self.absorb(&seeds, events).await
    }

    async fn missing_to_ask(&self) -> Result<Vec<EventId>, ClientError> {
        let (holder, join) = (self.history.holder.clone(), self.below.map(|it| it.0));
        let list = move |room: &mut LiveRoom| {
            let Some(join) = join else { return Ok(missing_to_ask(room, &holder)) };
            let mut missing = missing_below(room, join)?;
            missing.shuffle(&mut rand::rng());
            Ok(missing)
        };
        Ok(self.history.room.run(Priority::Bulk, list).await?)
    }

    /// Saves those of the events that the seeds lead to, and says whether any was new.
    async fn absorb(&mut self, seeds: &[EventId], events: Vec<Pdu>) -> Result<bool, ClientError> {
        let events = ancestry(seeds, events);
        self.was_given_redacted |= events.iter().any(|it| it.is_too_redacted());
        self.matrix.intake.redacted.note_among(&events);
        self.pass(&events);
        let RemoteHistory { room, holder, .. } = self.history;
        let events = self.matrix.sync.keep_verified(room.keys(), events, holder, Pace::Full).await;
        self.save(events).await.map_err(ClientError::Refused)
    }

    async fn save(&mut self, events: Vec<Verified>) -> Result<bool, MatrixError> {
        let RemoteHistory { room, holder, .. } = self.history;
        let deliverer = self.below.map_or(holder, |(_, contact)| contact);
        let delivery = Delivery::new(Source::Fetched(deliverer.into()));
        let outcomes = intake::deliver(room, delivery, Priority::Bulk, events).await?;
        let mut frontier = std::mem::take(&mut self.frontier);
        let keep_missing = move |room: &mut LiveRoom| {
            frontier.retain(|(_, id)| !room.holds(id));
            Ok(frontier)
        };
        self.frontier = room.run(Priority::Bulk, keep_missing).await?;
        Ok(outcomes.iter().flatten().any(|inserted| *inserted != Inserted::Duplicate))
    }
}

/// Some of the ancestors that an event waits for. They are the same ones until one of them comes.
pub(crate) fn missing_below(room: &mut LiveRoom, id: EventId) -> Result<Vec<EventId>, JobError> {
    Ok(match room.answer(&id)? {
        Answer::Waiting { missing } => missing,
        _ => Vec::new(),
    })
}

/// Replaces the room's redacted copies with what a server has in the state before `at`. Under a
/// history visibility that hides them, Synapse gives state events whole in no other way.
pub async fn mend_from_state(
    matrix: &Matrix,
    room: &RoomHandle,
    holder: &ServerName,
    at: EventId,
) -> Result<(), ClientError> {
    let mut events = RemoteHistory { matrix, room, holder }.state(at).await?;
    let keep_better = move |room: &mut LiveRoom| {
        events.retain(|event| room.is_better_copy(event).unwrap_or(false));
        Ok(events)
    };
    let events = room.run(Priority::Bulk, keep_better).await?;
    let events = matrix.sync.keep_verified(room.keys(), events, holder, Pace::Full).await;
    let delivery = Delivery::new(Source::Fetched(holder.into()));
    for outcome in intake::deliver(room, delivery, Priority::Bulk, events).await? {
        outcome?;
    }
    Ok(())
}

/// Does that if a resolved event's state has redacted copies. It fails if the server does not
/// answer and more than memberships are at stake: the largest states are too large to be read.
pub(crate) async fn mend_state_before(
    matrix: &Matrix,
    room: &RoomHandle,
    holder: &ServerName,
    at: EventId,
) -> Result<(), ClientError> {
    let look = move |room: &mut LiveRoom| {
        let Ok(state) = room.state_before(&at) else { return Ok(None) };
        let mut blanks = Vec::from_iter(room.lacking_content_from(Position::FIRST));
        // An unchecked copy has just come with a state.
        blanks.retain(|&it| {
            room.is_entry_of(state, it) && !room.is_unverified_at(it).unwrap_or(false)
        });
        let is_membership = |&event: &Position| room.membership_at(event).is_some();
        Ok((!blanks.is_empty()).then(|| blanks.iter().all(is_membership)))
    };
    let Some(are_memberships) = room.run(Priority::Bulk, look).await? else { return Ok(()) };
    let outcome = mend_from_state(matrix, room, holder, at).await;
    if are_memberships { Ok(()) } else { outcome }
}

/// Lets the contact that has taken our join, and the servers that it has named, bring the history.
pub(crate) async fn add_holders(
    room: &RoomHandle,
    contact: &str,
    mut named: Vec<ServerName>,
) -> Result<(), JobError> {
    let contact = ServerName::from(contact);
    let add = move |room: &mut LiveRoom| {
        add_join_contact(room, contact.clone(), None)?;
        Ok(named
            .drain(..)
            .try_for_each(|name| add_join_contact(room, name, Some(contact.clone())))?)
    };
    room.run_admitted(Priority::Live, add).await
}

/// Those of the events that are seeds, or are cited from a seed through the others. Oldest first.
pub(crate) fn ancestry(seeds: &[EventId], events: Vec<Pdu>) -> Vec<Pdu> {
    let mut by_id: HashMap<_, _> = events.into_iter().map(|event| (event.id(), event)).collect();
    walk(seeds, |id| by_id.remove(id))
}

/// The same for events that `take` gives once each.
fn walk(seeds: &[EventId], mut take: impl FnMut(&EventId) -> Option<Pdu>) -> Vec<Pdu> {
    let (mut unvisited, mut found) = (seeds.to_vec(), Vec::new());
    while let Some(id) = unvisited.pop() {
        if let Some(event) = take(&id) {
            unvisited.extend(event.prev_events().iter().chain(event.auth_events()));
            found.push(event);
        }
    }
    found.sort_by_key(Pdu::depth);
    found
}
