//! Our requests to another roomstate server about one room.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;
use std::time::Duration;

use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::{ClientError, Lane, escape};
use roomstate_protocol::sync::chunk::{self, Packer};
use roomstate_protocol::sync::wire::{Heads, MAX_LISTED_IDS, pack_ids, unpack_ids};

use super::{Syncing, TIMERS};
use crate::errors::blocking;
use crate::room_path;
use crate::{Priority, RoomHandle, Standing};

const MAX_HEADS_BYTES: usize = 16 << 10;
/// The same with the known residents.
const MAX_LONG_HEADS_BYTES: usize = 96 << 10;
/// Requests for no more than this many events or IDs belong to the live traffic.
const SMALL: usize = 128;
/// A list of so many IDs is no larger than that many events.
const SHORT_LIST: usize = 1024;

/// The lane for a request. Large transfers have their own connection.
fn lane(is_small: bool) -> Lane {
    if is_small { Lane::Interactive } else { Lane::Bulk }
}

/// The priority for a job of this size. Large transfers have a late place in the room's queue.
pub(super) fn priority(items: usize) -> Priority {
    if items <= SMALL { Priority::Live } else { Priority::Backlog }
}

/// One room on another roomstate server.
#[derive(Clone, Copy)]
pub(super) struct Remote<'a> {
    pub syncing: &'a Syncing,
    /// Our copy of the room.
    pub room: &'a RoomHandle,
    pub name: &'a str,
}

impl Remote<'_> {
    /// Asks what the server has of the room. If our `newest` event is news to it, it will want to
    /// compare as well.
    pub async fn heads(&self, newest: Option<EventId>) -> Result<Heads, ClientError> {
        self.get_heads(self.path("heads") + &query("newest", newest)).await
    }

    /// Asks what the server still lets us read after our removal from the room.
    pub async fn heads_as_removed(&self) -> Result<Heads, ClientError> {
        self.get_heads(self.path("heads?as_removed=true")).await
    }

    /// The servers that it knows as the room's residents.
    pub async fn residents(&self) -> Result<BTreeSet<ServerName>, ClientError> {
        let heads = self.get_heads(self.path("heads?with_residents=true")).await?;
        Ok(heads.residents.unwrap_or_default().names)
    }

    async fn get_heads(&self, path: String) -> Result<Heads, ClientError> {
        let is_behind = self.room.summary().standing == Standing::Behind;
        let is_replica = self.syncing.context().settings.is_replica(self.name);
        let bytes = if is_behind || is_replica { MAX_LONG_HEADS_BYTES } else { MAX_HEADS_BYTES };
        let request = self.syncing.client.get(self.name, path).timeout(TIMERS.sync.sync_request);
        let request = request.max_response_bytes(bytes);
        if is_behind && is_replica { request.send_insisting() } else { request.send() }
            .await?
            .json()
            .await
    }

    /// The ID at every `step`th position of a part of its log, but for those that it withholds.
    pub async fn log(&self, part: Range<usize>, step: usize) -> Result<Vec<EventId>, ClientError> {
        let path = self.path(&format!("log?from={}&to={}&step={step}", part.start, part.end));
        self.ids(path, part.len().div_ceil(step)).await
    }

    /// The IDs in a part of a replica's log, with its outliers.
    pub async fn stored(&self, part: Range<usize>) -> Result<Vec<EventId>, ClientError> {
        let endpoint = format!("log?from={}&to={}&step=1&stored=true", part.start, part.end);
        self.ids(self.path(&endpoint), part.len()).await
    }

    /// A page of its `extremities`, or of the events that are `waiting` there, and the next page's
    /// `after` if there is one.
    pub async fn page(
        &self,
        set: &str,
        length: usize,
        after: Option<EventId>,
    ) -> Result<(Vec<EventId>, Option<EventId>), ClientError> {
        let mut path = self.path(&format!("{set}?length={length}"));
        path.extend(after.map(|id| format!("&after={}", escape(&id.to_string()))));
        let ids = self.ids(path, MAX_LISTED_IDS).await?;
        let next = ids
            .iter()
            .max()
            .copied()
            .filter(|last| ids.len() == MAX_LISTED_IDS && Some(*last) > after);
        Ok((ids, next))
    }

    /// Those of up to 1,024 events that it has and that fit in one chunk. They are the events
    /// that were asked for, but their signatures are still to be checked.
    pub async fn packed(
        &self,
        ids: &[EventId],
        timeout: Duration,
    ) -> Result<Vec<Pdu>, ClientError> {
        self.packed_from("packed", ids, timeout).await
    }

    /// The same, but a server refuses that is about to delete the room.
    pub async fn kept(&self, ids: &[EventId], timeout: Duration) -> Result<Vec<Pdu>, ClientError> {
        self.packed_from("packed?kept=true", ids, timeout).await
    }

    async fn packed_from(
        &self,
        endpoint: &str,
        ids: &[EventId],
        timeout: Duration,
    ) -> Result<Vec<Pdu>, ClientError> {
        let request = self.syncing.client.post(self.name, self.path(endpoint));
        let request = request.bytes(pack_ids(ids.iter().copied())).lane(lane(ids.len() <= SMALL));
        let bytes = request.timeout(timeout).send().await?.bytes().await?;
        let (room, turn) = (self.room.clone(), self.syncing.checking.clone().acquire_owned().await);
        let unpacked = blocking(move || {
            let _turn = turn;
            Ok(room.pace().run(|| chunk::unpack(&bytes, room.version(), room.room_id())))
        });
        let events = unpacked.await.map_err(ClientError::Refused)?;
        let events = events.map_err(|error| ClientError::BadResponse(error.to_string()))?;
        let mut wanted = HashSet::<_>::from_iter(ids.iter().copied());
        if !events.iter().all(|event| wanted.remove(&event.id())) {
            return Err(ClientError::BadResponse("an event that was not asked for".into()));
        }
        Ok(events)
    }

    /// Hands it events that it cannot pull from us, ancestors first.
    pub async fn offer(&self, endpoint: &str, events: &[Pdu]) -> Result<(), ClientError> {
        if events.is_empty() {
            return Ok(());
        }
        let mut packer = Packer::default();
        events.iter().for_each(|event| packer.push(event));
        let request =
            self.syncing.client.post(self.name, self.path(endpoint)).bytes(packer.finish());
        request.timeout(TIMERS.sync.sync_request).send().await.map(drop)
    }

    pub fn path(&self, endpoint: &str) -> String {
        room_path(self.room.room_id(), endpoint)
    }

    async fn ids(&self, path: String, most: usize) -> Result<Vec<EventId>, ClientError> {
        // The search for a backlog's start takes as many round trips as opening its connection.
        if most > SMALL {
            self.syncing.client.preconnect(self.name, Lane::Bulk);
        }
        let request = self.syncing.client.get(self.name, path).lane(lane(most <= SHORT_LIST));
        let request = request
            .timeout(TIMERS.sync.leader_patience)
            .max_response_bytes(most * size_of::<EventId>());
        Ok(unpack_ids(&request.send().await?.bytes().await?))
    }
}

fn query(name: &str, id: Option<EventId>) -> String {
    id.map(|id| format!("?{name}={}", escape(&id.to_string()))).unwrap_or_default()
}
