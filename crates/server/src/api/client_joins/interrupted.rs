//! A client's request to join, kept for as long as a contact may have a join of it that this server has not verified.
//! The replicas keep it too.

use std::io;
use std::time::Duration;

use roomstate_event::{RoomId, ServerName};
use roomstate_federation::{ClientError, HostPort, now_ms};
use roomstate_matrix::MEMBER;
use roomstate_node::join::MAX_CONTACTS;
use roomstate_node::join::client::ask_for_template;
use roomstate_node::{Condition, Draft, JobError};
use roomstate_protocol::join::TemplateQuery;
use roomstate_protocol::{Backoff, Timers};
use roomstate_store::tables::CLIENT_JOIN_ATTEMPTS;
use roomstate_store::{Database, copied};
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
    /// Whether a replica has handed it back, so that the join events went with the disk.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_restored: bool,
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
            is_restored: false,
        };
        let earlier =
            Self::stored(server, room_id, &draft.sender).await?.into_iter().flat_map(|it| it.via);
        attempt.via.extend(earlier.filter(|it| !via.contains(it)));
        attempt.via.truncate(MAX_CONTACTS);
        let attempt = attempt.store(server).await?;
        // A join goes ahead without copies.
        let patience = Timers::DEFAULT.join.template_patience;
        let _ = tokio::time::timeout(patience, server.replicas().save_records(None)).await;
        Ok(attempt)
    }

    /// Takes up one that a replica has handed back, unless a newer request has taken its place.
    pub async fn restore(server: &Server, row: &copied::Row) -> Result<Option<Self>, JobError> {
        let Ok(attempt) = serde_json::from_slice::<Self>(&row.value) else { return Ok(None) };
        let restored = Self { is_restored: true, ..attempt.clone() };
        let current = attempt.replace_by(server, restored).await?;
        Ok(current.is_restored.then_some(current))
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
        self.replace_by(server, wider).await
    }

    /// Returns the one that counts for the caller, which is this one if it is no longer the newest.
    async fn replace_by(self, server: &Server, new: Self) -> Result<Self, JobError> {
        let replace = move |records: &mut Database| {
            if !self.is_newest(records)? {
                return Ok(self);
            }
            copied::put(
                records,
                CLIENT_JOIN_ATTEMPTS,
                &key(&self.room_id, &self.user),
                &serde_json::to_vec(&new)?,
            )?;
            Ok(new)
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
        let has_unverified =
            async || server.joins.has_unverified(room_id, user).await.unwrap_or(false);
        let is_open = async || {
            now_ms() - asked_ms < LIFETIME.as_millis() as i64
                && Self::stored(server, room_id, user)
                    .await
                    .is_ok_and(|it| it.as_ref() == Some(self))
                && (self.may_have_lost_its_join(server) || has_unverified().await)
        };
        while is_open().await {
            let pause = pauses.fail(&mut rand::rng());
            tokio::time::sleep(pause).await;
            let is_taken = match self.is_restored && !has_unverified().await {
                true => self.has_place_in_room(server).await,
                false => server.joins.is_unverified_taken(room_id, user, via).await,
            };
            if let Some(is_taken) = is_taken {
                return is_taken && is_open().await;
            }
        }
        false
    }

    fn may_have_lost_its_join(&self, server: &Server) -> bool {
        let status = server.joins.get(&self.room_id).ok().and_then(|it| it.status());
        self.is_restored && status.is_none_or(|it| it.withdrawn.is_some())
    }

    /// Whether the user is joined or invited, by the first contact that can tell. Only such a user could leave.
    async fn has_place_in_room(&self, server: &Server) -> Option<bool> {
        (!server.losses().may_lack_anything() && server.replicas().has_room_list()).then_some(())?;
        // That leave would turn down an invite which its user has not answered.
        if self.has_left && !server.matrix.inviters(&self.room_id, &self.user).is_empty() {
            return Some(false);
        }
        let (subject, query) = (("leave", &self.room_id, &*self.user), TemplateQuery::default());
        for name in &self.via {
            match ask_for_template(server.client(), name, subject, &query).await {
                Ok(_) => return Some(true),
                Err(ClientError::Refused(it)) if it.status == 403 => return Some(false),
                Err(_) => {}
            }
        }
        None
    }

    pub async fn end(self, server: &Server) {
        let delete = server.records().run(move |records| {
            let is_newest = self.is_newest(records)?;
            if is_newest {
                copied::delete(records, CLIENT_JOIN_ATTEMPTS, &key(&self.room_id, &self.user))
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
            .run(move |it| copied::put(it, CLIENT_JOIN_ATTEMPTS, &key, &serde_json::to_vec(&row)?))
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

/// Ends all attempts to join a room, and says whether there were any.
pub(crate) fn end_attempts(records: &mut Database, room_id: &RoomId) -> io::Result<bool> {
    let keys = records.keys_under(CLIENT_JOIN_ATTEMPTS, &key_prefix(room_id))?;
    keys.iter().try_for_each(|key| copied::delete(records, CLIENT_JOIN_ATTEMPTS, key))?;
    Ok(!keys.is_empty())
}

/// Whether an attempt to join a room is remembered as ended. The replicas may have yet to learn that.
pub(crate) fn has_ended_attempt(records: &mut Database, room_id: &RoomId) -> io::Result<bool> {
    let prefix = key_prefix(room_id);
    let ended = copied::deleted_keys(records, CLIENT_JOIN_ATTEMPTS)?;
    Ok(ended.iter().any(|key| key.starts_with(&prefix)))
}

/// What the [`key`] of each attempt to join a room begins with.
fn key_prefix(room_id: &RoomId) -> Vec<u8> {
    format!("[{},", serde_json::json!(room_id)).into()
}

fn key(room_id: &RoomId, user: &str) -> Vec<u8> {
    serde_json::json!([room_id, user]).to_string().into()
}
