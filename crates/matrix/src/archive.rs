//! Asking a server that speaks only Matrix for events. Their signatures are still to be checked.

use std::time::Duration;

use roomstate_event::{EventId, Pdu};
use roomstate_federation::{ClientError, Lane, escape};
use roomstate_node::{RoomHandle, errors};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use super::Matrix;
use super::history::MAX_EVENTS;
use super::{V1, escaped};

const MAX_PAGE_BYTES: usize = 8 << 20;
const MAX_STATE_BYTES: usize = 128 << 20;
const PAGE_TIMEOUT: Duration = Duration::from_secs(20);
const STATE_TIMEOUT: Duration = Duration::from_secs(300);

/// One room's history on another server.
#[derive(Clone, Copy)]
pub struct Archive<'a> {
    /// For the requests.
    pub matrix: &'a Matrix,
    /// The room whose events are fetched.
    pub room: &'a RoomHandle,
    /// The server that is asked.
    pub holder: &'a str,
}

#[derive(Deserialize)]
struct Listing {
    #[serde(default)]
    pdus: Vec<Box<RawValue>>,
    #[serde(default)]
    auth_chain: Vec<Box<RawValue>>,
}

#[derive(Deserialize)]
struct StateIds {
    pdu_ids: Vec<EventId>,
    auth_chain_ids: Vec<EventId>,
}

impl Archive<'_> {
    /// IDs in one request for history, and requests for single events after it.
    pub const MAX_ASKED: usize = 10;

    /// The newest hundred of these events and their ancestors.
    pub async fn backfill(&self, ids: &[EventId]) -> Result<Vec<Pdu>, ClientError> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let from: String = ids.iter().map(|id| format!("&v={}", escaped(id))).collect();
        self.page(format!("{V1}/backfill/{}?limit={MAX_EVENTS}{from}", self.room_id())).await
    }

    /// The first few of these events, with a stretch of their ancestors. Oldest come first.
    pub async fn each_with_ancestors(&self, ids: &[EventId]) -> Result<Vec<Pdu>, ClientError> {
        let ids = &ids[..ids.len().min(Self::MAX_ASKED)];
        let mut events = match self.backfill(ids).await {
            Err(ClientError::Refused(_)) => Vec::new(),
            other => other?,
        };
        // Events that the holder has rejected, or has only as auth events, are in no such stretch.
        for id in ids {
            if !events.iter().any(|event| event.id() == *id) {
                events.extend(self.event(*id).await.unwrap_or_default());
            }
        }
        events.sort_by_key(Pdu::depth);
        Ok(events)
    }

    /// One event, if the holder does as it should.
    pub async fn event(&self, id: EventId) -> Result<Vec<Pdu>, ClientError> {
        self.page(format!("{V1}/event/{}", escaped(&id))).await
    }

    /// What the holder takes for the state before an event, and its auth chain.
    pub async fn state(&self, at: EventId) -> Result<Vec<Pdu>, ClientError> {
        self.many(format!("{V1}/state/{}?event_id={}", self.room_id(), escaped(&at))).await
    }

    /// The IDs of the same two.
    pub async fn state_ids(&self, at: EventId) -> Result<[Vec<EventId>; 2], ClientError> {
        let path = format!("{V1}/state_ids/{}?event_id={}", self.room_id(), escaped(&at));
        let StateIds { pdu_ids, auth_chain_ids } = self.large(path).await?;
        Ok([pdu_ids, auth_chain_ids])
    }

    /// The auth chain of an event.
    pub async fn auth_chain(&self, id: EventId) -> Result<Vec<Pdu>, ClientError> {
        self.many(format!("{V1}/event_auth/{}/{}", self.room_id(), escaped(&id))).await
    }

    async fn many(&self, path: String) -> Result<Vec<Pdu>, ClientError> {
        let Listing { mut pdus, auth_chain } = self.large(path).await?;
        pdus.extend(auth_chain);
        let room = self.room.clone();
        errors::blocking(move || Ok(of_room(&room, &pdus))).await.map_err(ClientError::Refused)
    }

    async fn large<T: DeserializeOwned>(&self, path: String) -> Result<T, ClientError> {
        let request = self.matrix.client.get(self.holder, path).lane(Lane::Bulk);
        request
            .timeout(STATE_TIMEOUT)
            .max_response_bytes(MAX_STATE_BYTES)
            .send()
            .await?
            .json()
            .await
    }

    async fn page(&self, path: String) -> Result<Vec<Pdu>, ClientError> {
        let request = self.matrix.client.get(self.holder, path).timeout(PAGE_TIMEOUT);
        let request = request.max_response_bytes(MAX_PAGE_BYTES);
        let Listing { mut pdus, .. } = request.send().await?.json().await?;
        pdus.truncate(MAX_EVENTS);
        Ok(of_room(self.room, &pdus))
    }

    fn room_id(&self) -> String {
        escape(self.room.room_id()).to_string()
    }
}

fn of_room(room: &RoomHandle, pdus: &[Box<RawValue>]) -> Vec<Pdu> {
    let events = pdus.iter().filter_map(|it| Pdu::parse(it.get().as_bytes(), room.version()).ok());
    events.filter(|event| event.room_id() == room.room_id()).collect()
}
