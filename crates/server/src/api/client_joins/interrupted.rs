//! A client's request to join, kept for as long as a contact may have a join of it that this server has not verified.

use std::io;
use std::time::Duration;

use roomstate_event::{RoomId, ServerName};
use roomstate_federation::{HostPort, now_ms};
use roomstate_matrix::MEMBER;
use roomstate_node::join::MAX_CONTACTS;
use roomstate_node::{Condition, Draft, JobError};
use roomstate_protocol::{Backoff, Timers};
use roomstate_store::Database;
use roomstate_store::tables::CLIENT_JOIN_ATTEMPTS;
use serde::{Deserialize, Serialize};

use crate::Server;

/// For so long the contacts are asked.
const LIFETIME: Duration = Duration::from_secs(7 * 24 * 60 * 60);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Attempt {
    pub room_id: RoomId,
    pub via: Vec<ServerName>,
    user: String,
    content: String,
    asked_ms: i64,
    /// Whether its user has left or declined since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_left: bool,
}

impl Attempt {
    /// It takes the place of the user's earlier one, and has that one's contacts too.
    pub async fn begin(
        server: &Server,
        room_id: &RoomId,
        draft: &Draft,
        via: &[ServerName],
    ) -> Result<Self, JobError> {
        let (user, content) = (draft.sender.clone(), draft.content.clone());
        let mut attempt = Self {
            room_id: room_id.clone(),
            via: via.into(),
            user,
            content,
            asked_ms: now_ms(),
            has_left: false,
        };
        let earlier =
            Self::stored(server, room_id, &draft.sender).await?.into_iter().flat_map(|it| it.via);
        attempt.via.extend(earlier.filter(|it| !via.contains(it)));
        attempt.via.truncate(MAX_CONTACTS);
        attempt.store(server).await
    }

    /// Has further servers asked, since a contact may lose the join after it has passed it on. An attempt
    /// that has been replaced stays as it is.
    pub async fn with_contacts(
        self,
        server: &Server,
        names: Vec<ServerName>,
    ) -> Result<Self, JobError> {
        let mut wider = self.clone();
        for name in names.into_iter().filter(|it| it != server.name()) {
            let is_new = HostPort::parse(&name).is_some() && !wider.via.contains(&name);
            wider.via.extend(is_new.then_some(name));
        }
        wider.via.truncate(MAX_CONTACTS);
        if wider == self {
            return Ok(self);
        }
        let replace = move |records: &mut Database| {
            if !self.is_newest(records)? {
                return Ok(self);
            }
            records.put(
                CLIENT_JOIN_ATTEMPTS,
                &key(&self.room_id, &self.user),
                &serde_json::to_vec(&wider)?,
            )?;
            Ok(wider)
        };
        server.records().run(replace).await
    }

    /// Notes that a user has left, and returns its attempt if that has changed.
    pub async fn note_leave(
        server: &Server,
        room_id: &RoomId,
        user: &str,
    ) -> Result<Option<Self>, JobError> {
        match Self::stored(server, room_id, user).await?.filter(|it| !it.has_left) {
            Some(attempt) => Self { has_left: true, ..attempt }.store(server).await.map(Some),
            None => Ok(None),
        }
    }

    pub async fn all(server: &Server) -> Vec<Self> {
        let list = server.records().run(|records| {
            let mut all = Vec::new();
            records.each(CLIENT_JOIN_ATTEMPTS, |_, row| {
                all.extend(serde_json::from_slice::<Self>(row))
            })?;
            Ok(all)
        });
        list.await.unwrap_or_default()
    }

    pub fn draft(&self) -> Draft {
        Draft {
            sender: self.user.clone(),
            event_type: MEMBER.into(),
            state_key: Some(self.user.clone()),
            content: self.content.clone(),
            condition: Condition::Join,
        }
    }

    pub fn pauses() -> Backoff {
        Backoff::gentle(&Timers::DEFAULT.matrix.invite_looks)
    }

    /// The pauses after failed tries. Eight of them outlast an outage of some minutes.
    pub fn retries() -> Backoff {
        Backoff::new(&Timers::DEFAULT.matrix.invite_looks)
    }

    /// Asks the contacts until they tell, or the attempt is over.
    pub async fn turns_out_taken(&self, server: &Server, pauses: &mut Backoff) -> bool {
        let Self { room_id, user, via, asked_ms, .. } = self;
        let is_open = async || {
            now_ms() - asked_ms < LIFETIME.as_millis() as i64
                && Self::stored(server, room_id, user)
                    .await
                    .is_ok_and(|it| it.as_ref() == Some(self))
                && server.joins.has_unverified(room_id, user).await.unwrap_or(false)
        };
        while is_open().await {
            let pause = pauses.fail(&mut rand::rng());
            tokio::time::sleep(pause).await;
            if let Some(is_taken) = server.joins.is_unverified_taken(room_id, user, via).await {
                return is_taken && is_open().await;
            }
        }
        false
    }

    pub async fn end(self, server: &Server) {
        let delete = server.records().run(move |records| {
            let is_newest = self.is_newest(records)?;
            if is_newest {
                records.delete(CLIENT_JOIN_ATTEMPTS, &key(&self.room_id, &self.user))
            } else {
                Ok(())
            }
        });
        // Only the disk can fail here, and that stops the server.
        let _ = delete.await;
    }

    fn is_newest(&self, records: &mut Database) -> io::Result<bool> {
        Ok(records.get(CLIENT_JOIN_ATTEMPTS, &key(&self.room_id, &self.user))?
            == Some(serde_json::to_vec(self)?))
    }

    async fn store(self, server: &Server) -> Result<Self, JobError> {
        let (key, row) = (key(&self.room_id, &self.user), self.clone());
        server
            .records()
            .run(move |it| it.put(CLIENT_JOIN_ATTEMPTS, &key, &serde_json::to_vec(&row)?))
            .await?;
        Ok(self)
    }

    pub async fn stored(
        server: &Server,
        room_id: &RoomId,
        user: &str,
    ) -> Result<Option<Self>, JobError> {
        let key = key(room_id, user);
        let row = server.records().run(move |it| it.get(CLIENT_JOIN_ATTEMPTS, &key)).await?;
        Ok(row.and_then(|it| serde_json::from_slice(&it).ok()))
    }
}

fn key(room_id: &RoomId, user: &str) -> Vec<u8> {
    serde_json::json!([room_id, user]).to_string().into()
}
