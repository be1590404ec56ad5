//! What the operator is told about a room's keys.

use std::sync::atomic::Ordering;

use roomstate_event::{Pdu, ServerName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::RoomKeys;

const MOST_NAMED: usize = 20;

/// Whose word about keys counts in a room, and what is amiss.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct KeyStatus {
    /// The room's notaries, appointed ones included, if their word counts here.
    #[schema(value_type = Vec<String>)]
    pub notaries: Vec<ServerName>,
    /// Whether one hostile server can split the room, because each server uses its own sources of keys.
    pub can_split: bool,
    /// Whether the room names notaries, and this server's settings say not to believe them.
    pub notaries_ignored: bool,
    /// Whether no notary answered when they were last asked. No new server or key gets in then.
    pub no_notary_in_reach: bool,
    /// Up to 20 keys for want of which events cannot be taken in.
    pub wanted: Vec<WantedKey>,
    /// Up to 20 keys that a notary has signed and our own sources contradict, as pairs of server and key ID.
    #[schema(value_type = Vec<Vec<String>>)]
    pub contradicted: Vec<(String, String)>,
}

/// A key that an event needs and that nobody whom we believe has supplied.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct WantedKey {
    /// The server that signed the event.
    #[schema(value_type = String)]
    pub server: ServerName,
    /// The ID under which it signed.
    pub key_id: String,
    /// Whether another key is known under that ID.
    pub disputed: bool,
    /// The server that delivered the event, and so probably has the key.
    #[schema(value_type = Option<String>)]
    pub built_on_by: Option<ServerName>,
}

impl RoomKeys {
    /// Whether the room's create event names notaries, be they believed here or not.
    pub fn names_notaries(&self) -> bool {
        self.shared.as_ref().is_some_and(|shared| shared.names_notaries)
    }

    /// How the room's keys stand.
    pub fn status(&self) -> KeyStatus {
        let wanted =
            self.missing().into_iter().take(MOST_NAMED).map(|(key, deliverer)| WantedKey {
                disputed: key.is_disputed(),
                server: key.server,
                key_id: key.key_id,
                built_on_by: deliverer,
            });
        KeyStatus {
            notaries: self.notary_names(),
            can_split: !self.has_notaries(),
            notaries_ignored: self.names_notaries() && !self.has_notaries(),
            no_notary_in_reach: self.has_no_notary_in_reach(),
            wanted: wanted.collect(),
            contradicted: self.contradicted(),
        }
    }

    /// Whether no notary answered when they were last asked.
    pub fn has_no_notary_in_reach(&self) -> bool {
        self.shared.as_ref().is_some_and(|shared| shared.is_out_of_reach.load(Ordering::Relaxed))
    }

    /// Whether an event rests on a notary's word alone, against our own sources: they know one of
    /// its signers, and none of the keys that they give for it verifies the event.
    pub fn is_contradicted(&self, event: &Pdu) -> bool {
        let mut suspects = event.required_signers().filter(|it| self.has_contradicted_key(it));
        suspects.any(|server| {
            let own = self.store.keyring().keys().only_of([&server]);
            event.verify_signer(&server, &own).is_err()
        })
    }

    /// Whether our own sources know a server, and lack one of the keys that count for it here.
    pub fn has_contradicted_key(&self, server: &str) -> bool {
        let Some(notarised) = self.notarised() else { return false };
        let own = self.store.keyring().keys().only_of([server]);
        let notarised = notarised.read();
        let mut keys = notarised.event_keys().of(server);
        own.knows(server) && keys.any(|(key_id, key)| !own.contains(server, key_id, key))
    }

    /// An event as JSON, with a mark in `unsigned` if it [is contradicted](Self::is_contradicted).
    pub fn json_with_mark(&self, event: &Pdu) -> String {
        let mut json = event.to_json();
        if self.is_contradicted(event) {
            json.pop();
            json.push_str(r#","unsigned":{"org.roomstate.key_contradicted":true}}"#);
        }
        json
    }

    fn contradicted(&self) -> Vec<(String, String)> {
        let Some(notarised) = self.notarised() else { return Vec::new() };
        let own = self.store.snapshot();
        let notarised = notarised.read();
        let documents = notarised.documents().filter(|document| own.knows(document.server()));
        let listed =
            documents.flat_map(|it| it.keys().iter().map(|key| (it.server(), &key.id, &key.key)));
        let named = notarised.notaries().iter().filter(|(server, id, _)| {
            own.knows(server) && *id != super::succession::SUCCESSION_KEY_ID
        });
        let all = listed.map(|(server, id, key)| (server, id.as_str(), key)).chain(named);
        let contradicted = all.filter(|(server, key_id, key)| !own.contains(server, key_id, key));
        contradicted
            .take(MOST_NAMED)
            .map(|(server, key_id, _)| (server.into(), key_id.into()))
            .collect()
    }
}
