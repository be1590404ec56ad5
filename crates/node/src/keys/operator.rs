//! The operator's decisions about keys: a new room's notaries, approvals and appointments.

use std::collections::BTreeMap;

use futures::future::join_all;
use roomstate_event::json::Raw;
use roomstate_event::{Keys, RoomId, ServerName, VerifyingKey};
use roomstate_federation::MatrixError;
use roomstate_protocol::Timers;
use roomstate_protocol::keys::{Appointment, NOTARIES_FIELD};
use tokio::time::timeout;

use super::stored::{
    keep_appointments, keep_approval, restore_appointment, restore_approval, restore_own_key,
};
use super::{KeyStore, MissingKey, RoomKeys};

/// Why an operator's request about keys cannot be met.
#[derive(Debug, thiserror::Error)]
pub enum OperatorError {
    /// A server that was to supply a key does not answer, or does not have it.
    #[error("{0} does not answer, or has no such key")]
    NoKeyFrom(ServerName),
    /// The decision could not be saved.
    #[error("the server is stopping")]
    Stopping,
}

impl KeyStore {
    /// Names a new room's notaries in its create event's content, unless that names some already:
    /// the `chosen` ones, or else this server, its replicas and its own notaries. It returns warnings.
    pub async fn name_notaries(
        &self,
        content: &mut BTreeMap<String, Raw>,
        chosen: Option<&[ServerName]>,
    ) -> Result<Vec<String>, OperatorError> {
        if content.contains_key(NOTARIES_FIELD) {
            return Ok(Vec::new());
        }
        let own = [self.keyring().signing_key().server().into()];
        let defaults = [&own, &self.0.default_notaries[..]].concat();
        let found = join_all(chosen.unwrap_or(&defaults).iter().map(|it| self.current_keys(it)));
        let (mut notaries, mut warnings) = (Keys::default(), Vec::new());
        for keys in found.await {
            match keys {
                Ok(keys) => notaries.extend(&keys),
                Err(error) if chosen.is_some() => return Err(error),
                Err(error) => warnings.push(format!("{error}, so it is no notary of the room")),
            }
        }
        warnings.extend(match notaries.servers().count() {
            0 => Some("the room names no notaries, so one hostile server can split it".into()),
            1 => Some(
                "the room has only one notary, and no new server can join while that is out of \
                       reach: appoint another with `roomstate keys appoint`"
                    .into(),
            ),
            _ => None,
        });
        if !notaries.is_empty() {
            content.extend(notaries.to_json().parse().map(|named| (NOTARIES_FIELD.into(), named)));
        }
        Ok(warnings)
    }

    /// The keys that a server signs with now, by our own sources.
    pub async fn current_keys(&self, server: &ServerName) -> Result<Keys, OperatorError> {
        let (keyring, own) = (self.keyring(), self.keyring().signing_key());
        if server == own.server() {
            let mut keys = Keys::default();
            keys.insert(server, own.key_id(), own.verifying_key());
            return Ok(keys);
        }
        // A notary key is named for good, so it must not be one that its server has since lost.
        let _ =
            timeout(Timers::DEFAULT.keys.notary_keys_for_new_room, keyring.refetch(server)).await;
        let keys = Some(keyring.current_keys(server)).filter(|keys| !keys.is_empty());
        keys.ok_or_else(|| OperatorError::NoKeyFrom(server.clone()))
    }

    /// The keys that another server has for a key ID. They are only that server's word.
    pub async fn keys_held_by(
        &self,
        holder: &ServerName,
        wanted: &MissingKey,
    ) -> Result<Vec<VerifyingKey>, OperatorError> {
        let answer = self.keyring().ask_notary(holder, std::slice::from_ref(wanted)).await;
        let documents = answer.unwrap_or_default().documents;
        let keys =
            Vec::from_iter(documents.iter().filter_map(|it| Some(it.key(&wanted.key_id)?.key)));
        Some(keys)
            .filter(|keys| !keys.is_empty())
            .ok_or_else(|| OperatorError::NoKeyFrom(holder.clone()))
    }

    /// Pins more keys for good. As a notary we sign them from now on.
    pub async fn approve(&self, keys: Keys) -> Result<(), OperatorError> {
        let json = keys.to_json();
        let save = move |records: &mut _| keep_approval(records, json.as_bytes());
        self.0.records.run(save).await.map_err(|_| OperatorError::Stopping)?;
        for (server, key_id, key) in keys.iter() {
            tracing::info!(server, key_id, %key, "approved a key");
            self.keyring().approve(server, key_id, *key);
        }
        Ok(())
    }

    /// Takes up an approval, as it was stored, that a replica has handed back.
    pub fn restore_approval(&self, json: &[u8]) {
        restore_approval(self.keyring(), json);
    }

    /// The same for one of our own earlier keys.
    pub fn restore_own_key(&self, json: &[u8]) {
        restore_own_key(self.keyring(), json);
    }

    /// The same for an appointment.
    pub fn restore_appointment(&self, json: &[u8]) {
        restore_appointment(self.keyring(), json);
    }

    /// Makes keys notary keys, in one room or wherever our own key is one. That cannot be undone.
    pub async fn appoint(
        &self,
        keys: &Keys,
        room_id: Option<RoomId>,
    ) -> Result<Vec<Appointment>, OperatorError> {
        let own = self.keyring().signing_key();
        let appointments =
            Vec::from_iter(keys.iter().map(|key| Appointment::new(key, room_id.clone(), own)));
        let kept = appointments.clone();
        let save = move |records: &mut _| keep_appointments(records, &kept);
        self.0.records.run(save).await.map_err(|_| OperatorError::Stopping)?;
        appointments.iter().for_each(|it| self.keyring().publish_appointment(it.clone()));
        Ok(appointments)
    }
}

impl RoomKeys {
    /// Our appointments for the key with which a replica now signs, as JSON. There are none unless both
    /// of us are notaries of the room, and that key is no notary key yet.
    pub(crate) async fn reappoint(&self, replica: &ServerName, key_id: &str) -> Vec<String> {
        let (keyring, notaries) = (self.store.keyring(), self.notary_keys());
        if !notaries.knows(replica) || notaries.get(replica, key_id).is_some() {
            return Vec::new();
        }
        let (own, keys) = (keyring.signing_key(), keyring.current_keys(replica));
        self.seek_appointment(own.server(), own.key_id()).await;
        let room_id = || self.room_id().map(RoomId::from);
        let appoint = |key| Appointment::new((replica, key_id, key), room_id(), own).to_json();
        keys.with_id(replica, key_id).filter(|_| self.is_own_notary()).map(appoint).collect()
    }
}

impl From<OperatorError> for MatrixError {
    fn from(error: OperatorError) -> Self {
        Self::unavailable(error, Timers::DEFAULT.retry_hint)
    }
}
