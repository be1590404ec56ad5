//! Getting one chunk of checked events, from whichever server has good copies of them.

use std::collections::{HashMap, VecDeque};
use std::iter::once;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::{ClientError, Lane};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::chunk::{FULL_BYTES, MAX_EVENTS};
use super::client::Remote;
use super::{Syncing, TIMERS};
use crate::Source;
use crate::intake::{time_for_checks, weight_of};
use crate::keys::{RoomKeys, Verified};
use crate::pace::Pace;
use crate::rooms::role_as_source;
use crate::{JobError, LiveRoom, Priority, RoomHandle, errors};

/// The leader, whose log is being read, and the helpers that probably have the same events.
pub(super) struct Sources {
    syncing: Syncing,
    room: RoomHandle,
    leader: ServerName,
    /// Each helper is used until it first fails to deliver a whole chunk, or is late.
    helpers: Mutex<Vec<ServerName>>,
    /// How long the last full chunk has taken to come.
    last_chunk_took: watch::Sender<Option<Duration>>,
    /// The weight of the events that have come, and are not yet accounted for.
    checks: AtomicUsize,
}

/// The outcome for a list of IDs.
pub struct Chunk {
    /// The best validly signed copy of each, in the list's order.
    pub events: VecDeque<Verified>,
    /// Those that nobody had such a copy of.
    pub lacking: Vec<EventId>,
    /// The end of the list, if the events were too large for one chunk. It is still to be fetched.
    pub rest: Vec<EventId>,
}

/// One server's copies, unchecked.
#[derive(Default)]
struct Received {
    events: Vec<Pdu>,
    /// The first ID that it has had no room for.
    cut_at: Option<EventId>,
}

impl Sources {
    pub fn new(
        syncing: &Syncing,
        room: &RoomHandle,
        leader: &ServerName,
        helpers: Vec<ServerName>,
    ) -> Arc<Self> {
        let (leader, helpers) = (leader.clone(), Mutex::new(helpers));
        Arc::new(Self {
            syncing: syncing.clone(),
            room: room.clone(),
            leader,
            helpers,
            last_chunk_took: watch::Sender::default(),
            checks: 0.into(),
        })
    }

    /// How many signature checks the work since the last call is worth.
    pub fn take_checks(&self) -> usize {
        self.checks.swap(0, Ordering::Relaxed)
    }

    /// Opens the connections for a large transfer, beside the search for its start.
    pub fn preconnect(&self) {
        for helper in self.helpers.lock().iter().filter(|_| !self.room.is_in_background()) {
            self.syncing.client.preconnect(helper, Lane::Bulk);
        }
    }

    /// Stops using the helpers that may not deliver to the room. Some are known only by hearsay.
    pub async fn dismiss_outsiders(&self) -> Result<(), JobError> {
        let mut helpers = self.helpers.lock().clone();
        let filter = move |room: &mut LiveRoom| {
            helpers.retain(|name| role_as_source(room, name).is_ok_and(|it| !it.is_outsider()));
            Ok(helpers)
        };
        *self.helpers.lock() = self.room.run(Priority::Live, filter).await?;
        Ok(())
    }

    /// Fetches the `number`th chunk of a list. The sources take turns. What one leaves out,
    /// has only redacted, or is late with, is asked of a second.
    pub async fn fetch(
        self: Arc<Self>,
        number: usize,
        mut ids: Vec<EventId>,
    ) -> Result<Chunk, ClientError> {
        let helpers = self.helpers.lock().clone();
        // One source is enough to keep a room in the background busy, and each has only a few places.
        let turn = if self.room.is_in_background() { 0 } else { number % (helpers.len() + 1) };
        let mut order = Vec::from_iter(once(&self.leader).chain(helpers.get(turn.max(1) - 1)));
        if turn > 0 {
            order.reverse();
        }
        let stand_in = async {
            let name = order.get(1).filter(|_| !self.room.is_in_background())?;
            self.until_late().await;
            self.receive_all(name, &ids).await.ok().filter(|it| it.events.len() == ids.len())
        };
        let (mut received, is_overtaken) = tokio::select! {
            biased;
            received = self.receive_all(order[0], &ids) => (Some(received), false),
            Some(events) = stand_in => (Some(Ok(events)), true),
        };
        if is_overtaken {
            order.reverse();
        }
        let (mut copies, mut rest) = (HashMap::<_, Verified>::new(), Vec::new());
        for name in order {
            let wanted = ids.iter().filter(|id| !copies.get(*id).is_some_and(|it| it.is_whole()));
            let wanted = Vec::from_iter(wanted.copied());
            let events = match received.take() {
                Some(received) => received,
                None => self.receive_all(name, &wanted).await,
            };
            let has_failed = events.is_err() || is_overtaken && wanted.is_empty();
            let Received { events, cut_at } =
                if *name == self.leader { events? } else { events.unwrap_or_default() };
            if let Some(cut) = ids.iter().position(|id| Some(*id) == cut_at) {
                rest.splice(..0, ids.drain(cut..));
            }
            let verified = self.keep_verified(name, events).await;
            copies.extend(verified.into_iter().map(|event| (event.id(), event)));
            if has_failed || cut_at.is_some() || copies.len() < ids.len() {
                self.helpers.lock().retain(|helper| helper != name);
            }
        }
        let lacking = ids.iter().copied().filter(|id| !copies.contains_key(id)).collect();
        Ok(Chunk { events: ids.iter().filter_map(|id| copies.remove(id)).collect(), lacking, rest })
    }

    /// Fetches as much of a list's start as fits into one chunk.
    pub async fn fetch_start(self: Arc<Self>, ids: &[EventId]) -> Result<Chunk, ClientError> {
        let (start, rest) = ids.split_at(ids.len().min(MAX_EVENTS));
        let mut chunk = self.fetch(0, start.to_vec()).await?;
        chunk.rest.extend(rest);
        Ok(chunk)
    }

    /// The leader's copies of a chunk's worth of events, whatever their signatures.
    pub async fn fetch_unchecked(&self, mut ids: &[EventId]) -> Result<Vec<Pdu>, ClientError> {
        let mut all = Vec::new();
        while !ids.is_empty() {
            let Received { events, cut_at } = self.receive_all(&self.leader, ids).await?;
            ids = &ids[ids.iter().take_while(|id| Some(**id) != cut_at).count()..];
            all.extend(events);
        }
        Ok(all)
    }

    /// Chunks are inserted in order, so one silent source would hold up all that follow. It is late
    /// once it has taken well over twice as long as the last chunk did.
    async fn until_late(&self) {
        let (began, mut took) = (Instant::now(), self.last_chunk_took.subscribe());
        let took = took.wait_for(Option::is_some).await.ok().and_then(|it| *it);
        sleep_until(began + 2 * took.unwrap_or_default() + TIMERS.sync.sync_pause).await;
    }

    async fn keep_verified(&self, name: &str, received: Vec<Pdu>) -> Vec<Verified> {
        // The leader pays, so a helper must not be able to multiply the bill.
        if self.leader == *name {
            self.checks.fetch_add(self.room.keys().further_checks(&received), Ordering::Relaxed);
        }
        self.syncing.keep_verified(self.room.keys(), received, name, self.room.pace()).await
    }

    async fn receive_all(&self, name: &str, wanted: &[EventId]) -> Result<Received, ClientError> {
        let (began, timers) = (Instant::now(), &TIMERS.sync);
        let patience =
            if self.leader == *name { timers.leader_patience } else { timers.helper_patience };
        let parts = wanted.chunks(MAX_EVENTS).map(|it| self.receive(name, began + patience, it));
        let mut all = Received::default();
        for Received { events, cut_at } in try_join_all(parts).await? {
            if all.cut_at.is_none() {
                all.events.extend(events);
                all.cut_at = cut_at;
            }
        }
        if wanted.len() >= MAX_EVENTS {
            let (events, took) = (all.events.len(), began.elapsed());
            tracing::debug!(from = name, events, ?took, "received a chunk");
        }
        if all.events.len() >= MAX_EVENTS {
            self.last_chunk_took.send_replace(Some(began.elapsed()));
        }
        Ok(all)
    }

    /// A chunk's worth of events. It is bounded in bytes too, so that a slow link meets the deadline.
    async fn receive(
        &self,
        name: &str,
        deadline: Instant,
        mut wanted: &[EventId],
    ) -> Result<Received, ClientError> {
        let remote = Remote { syncing: &self.syncing, room: &self.room, name };
        let (mut received, mut bytes) = (Vec::new(), 0);
        while !wanted.is_empty() && bytes < FULL_BYTES {
            let events = match remote.packed(wanted, deadline - Instant::now()).await {
                Err(ClientError::Refused(error))
                    if error.retry_after().is_some()
                        && self.leader == *name
                        && Instant::now() < deadline =>
                {
                    sleep(TIMERS.sync.sync_pause).await;
                    continue;
                }
                other => other?,
            };
            // A chunk that got too large ends early, and the rest takes another request.
            let last = events.last().and_then(|last| wanted.iter().position(|id| *id == last.id()));
            wanted = last.map_or(&[], |last| &wanted[last + 1..]);
            let weight = events.iter().map(|event| weight_of(event.size_bytes())).sum();
            self.checks.fetch_add(weight, Ordering::Relaxed);
            bytes += events.iter().map(Pdu::size_bytes).sum::<usize>();
            received.extend(events);
        }
        Ok(Received { events: received, cut_at: wanted.first().copied() })
    }
}

impl Syncing {
    /// A roomstate server's copies of a chunk's worth of events, whatever their signatures.
    pub async fn copies_of(
        &self,
        room: &RoomHandle,
        name: &ServerName,
        ids: &[EventId],
    ) -> Result<Vec<Pdu>, ClientError> {
        Sources::new(self, room, name, Vec::new()).fetch_unchecked(ids).await
    }

    /// Keeps the events that count: validly signed, and whole where they have to be. Unknown keys
    /// are sought first, beginning with the notary-signed ones that the events' `carrier` holds.
    pub async fn keep_signed(&self, events: Vec<Pdu>, carrier: &str) -> Vec<Pdu> {
        let mut signed = Vec::new();
        for events in events.chunk_by(|a, b| a.room_id() == b.room_id()) {
            let keys = match self.rooms.get(&events[0].room_id().into()) {
                Some(room) => room.keys().clone(),
                None => self.context().keys.for_unheld_room(&events[0]),
            };
            let verified = self.keep_verified(&keys, events.to_vec(), carrier, Pace::Full).await;
            signed.extend(verified.into_iter().map(Verified::into_pdu));
        }
        signed
    }

    /// Those of one room's events whose signatures hold. Missing keys are sought from `carrier` too.
    pub async fn keep_verified(
        &self,
        keys: &RoomKeys,
        mut events: Vec<Pdu>,
        carrier: &str,
        pace: Pace,
    ) -> Vec<Verified> {
        events.retain(|it| !it.is_too_redacted());
        if events.is_empty() {
            return Vec::new();
        }
        let source = Source::Fetched(carrier.into());
        let pay = |event: &Pdu, checks| {
            self.context().charge_for_reading(&source, time_for_checks(event, checks)).is_ok()
        };
        keys.verify_all_seeking(events, carrier, pay, |checks| async move {
            // The turn goes with the work, which runs on even if our caller does not wait for it.
            let turn = self.checking.clone().acquire_owned().await;
            let check = move || {
                let outcomes = checks();
                drop(turn);
                Ok(outcomes)
            };
            errors::blocking(move || pace.run(check)).await.unwrap_or_default()
        })
        .await
    }
}
