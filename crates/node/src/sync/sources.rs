//! Getting one chunk of checked events, from whichever server has good copies of them.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::ClientError;
use tokio::time::{Instant, sleep};

use super::chunk::MAX_EVENTS;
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
    /// Each helper is used until it first fails to deliver a whole chunk.
    helpers: Mutex<Vec<ServerName>>,
    /// The weight of the events that have come, and are not yet accounted for.
    checks: AtomicUsize,
}

/// The outcome for a list of IDs.
pub struct Chunk {
    /// The best validly signed copy of each, in the list's order.
    pub events: VecDeque<Verified>,
    /// Those that nobody had such a copy of.
    pub lacking: Vec<EventId>,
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
            checks: 0.into(),
        })
    }

    /// How many signature checks the work since the last call is worth.
    pub fn take_checks(&self) -> usize {
        self.checks.swap(0, Ordering::Relaxed)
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
    /// or has only redacted, is asked of a second.
    pub async fn fetch(
        self: Arc<Self>,
        number: usize,
        ids: Vec<EventId>,
    ) -> Result<Chunk, ClientError> {
        let helpers = self.helpers.lock().clone();
        // One source is enough to keep a room in the background busy, and each has only a few places.
        let turn = if self.room.is_in_background() { 0 } else { number % (helpers.len() + 1) };
        let mut copies = HashMap::new();
        if let Some(helper) = turn.checked_sub(1).map(|turn| &helpers[turn]) {
            self.gather_from_helper(helper, &ids, &mut copies).await;
        }
        self.gather(&self.leader, TIMERS.sync.leader_patience, &ids, &mut copies).await?;
        if let Some(helper) = helpers.first().filter(|_| turn == 0) {
            self.gather_from_helper(helper, &ids, &mut copies).await;
        }
        let lacking = ids.iter().copied().filter(|id| !copies.contains_key(id)).collect();
        Ok(Chunk { events: ids.iter().filter_map(|id| copies.remove(id)).collect(), lacking })
    }

    /// The leader's copies of a chunk's worth of events, whatever their signatures.
    pub async fn fetch_unchecked(&self, ids: &[EventId]) -> Result<Vec<Pdu>, ClientError> {
        self.receive(&self.leader, Instant::now() + TIMERS.sync.leader_patience, ids).await
    }

    async fn gather_from_helper(
        &self,
        helper: &str,
        ids: &[EventId],
        copies: &mut HashMap<EventId, Verified>,
    ) {
        let gathered = self.gather(helper, TIMERS.sync.helper_patience, ids, copies).await;
        if gathered.is_err() || copies.len() < ids.len() {
            self.helpers.lock().retain(|name| name != helper);
        }
    }

    /// Asks one server for the events of which `copies` has no whole one.
    async fn gather(
        &self,
        name: &str,
        patience: Duration,
        ids: &[EventId],
        copies: &mut HashMap<EventId, Verified>,
    ) -> Result<(), ClientError> {
        let wanted = ids.iter().filter(|id| !copies.get(id).is_some_and(|it| it.is_whole()));
        let (wanted, deadline) = (Vec::from_iter(wanted.copied()), Instant::now() + patience);
        let (parts, began) = (
            wanted.chunks(MAX_EVENTS).map(|part| self.receive(name, deadline, part)),
            Instant::now(),
        );
        let received = Vec::from_iter(try_join_all(parts).await?.into_iter().flatten());
        let fetching = began.elapsed();
        // The leader pays, so a helper must not be able to multiply the bill.
        if self.leader == *name {
            self.checks.fetch_add(self.room.keys().further_checks(&received), Ordering::Relaxed);
        }
        let checked =
            self.syncing.keep_verified(self.room.keys(), received, name, self.room.pace()).await;
        if began.elapsed() > TIMERS.sync.sync_round && !self.room.is_in_background() {
            let (wanted, good, checking) =
                (wanted.len(), checked.len(), began.elapsed() - fetching);
            tracing::debug!(from = name, wanted, good, ?fetching, ?checking, "a slow chunk");
        }
        copies.extend(checked.into_iter().map(|event| (event.id(), event)));
        Ok(())
    }

    /// One server's copies of a chunk's worth of events, unchecked.
    async fn receive(
        &self,
        name: &str,
        deadline: Instant,
        mut wanted: &[EventId],
    ) -> Result<Vec<Pdu>, ClientError> {
        let remote = Remote { syncing: &self.syncing, room: &self.room, name };
        let mut received = Vec::new();
        while !wanted.is_empty() {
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
            received.extend(events);
        }
        Ok(received)
    }
}

impl Syncing {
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
