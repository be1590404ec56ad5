//! The keys that events needed and nobody could supply, for the operator to see.

use std::collections::BTreeMap;

use roomstate_event::{Keys, ServerName};
use serde::{Deserialize, Serialize};

use crate::{Now, Time, Timers};

const MAX_LISTED: usize = 128;

/// A key that an event needs. As JSON it is a pair of server and key ID.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "(ServerName, String)", into = "(ServerName, String)")]
pub struct MissingKey {
    /// The server that signed the event.
    pub server: ServerName,
    /// The ID under which it signed.
    pub key_id: String,
    /// How many other keys with that ID were known, none of which verifies the event.
    pub others: usize,
}

impl MissingKey {
    /// A key with this ID that is none of those in `known`.
    pub fn beside(known: &Keys, server: &str, key_id: &str) -> Self {
        let others = known.with_id(server, key_id).len();
        Self { server: server.into(), key_id: key_id.into(), others }
    }

    /// Whether `keys` has gained a key that may be this one.
    pub fn may_be_in(&self, keys: &Keys) -> bool {
        keys.with_id(&self.server, &self.key_id).len() > self.others
    }

    /// Whether another key is known under the same ID.
    pub fn is_disputed(&self) -> bool {
        self.others > 0
    }
}

impl From<(ServerName, String)> for MissingKey {
    fn from((server, key_id): (ServerName, String)) -> Self {
        Self { server, key_id, others: 0 }
    }
}

impl From<MissingKey> for (ServerName, String) {
    fn from(key: MissingKey) -> Self {
        (key.server, key.key_id)
    }
}

/// One room's missing keys, each with the servers that delivered events under it. The list is
/// bounded, and a server that floods it displaces only its own entries.
#[derive(Debug, Default)]
pub struct MissingKeys(BTreeMap<Option<ServerName>, BTreeMap<MissingKey, Time>>);

impl MissingKeys {
    /// Notes that a key was needed just now, and says whether that is news.
    pub fn note(&mut self, now: Now, key: MissingKey, deliverer: Option<ServerName>) -> bool {
        let is_new = self.0.entry(deliverer).or_default().insert(key, now.time).is_none();
        if self.0.values().map(BTreeMap::len).sum::<usize>() <= MAX_LISTED {
            return is_new;
        }
        let oldest = |keys: &BTreeMap<_, Time>| std::cmp::Reverse(keys.values().min().copied());
        if let Some(keys) = self.0.values_mut().max_by_key(|keys| (keys.len(), oldest(keys))) {
            let oldest = keys.iter().min_by_key(|(_, at)| **at).map(|(key, _)| key.clone());
            oldest.and_then(|key| keys.remove(&key));
        }
        self.0.retain(|_, keys| !keys.is_empty());
        false
    }

    /// Whether nothing is noted, whatever keys are known.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The keys that are not yet in `known` and were needed of late, each with its deliverer.
    pub fn list(&mut self, now: Now, known: &Keys) -> Vec<(MissingKey, Option<ServerName>)> {
        let mut listed = Vec::new();
        self.0.retain(|deliverer, keys| {
            let remembered = Timers::DEFAULT.keys.missing_key_listed;
            keys.retain(|key, at| !key.may_be_in(known) && now.since(*at) < remembered);
            listed.extend(keys.keys().map(|key| (key.clone(), deliverer.clone())));
            !keys.is_empty()
        });
        listed.sort_unstable();
        listed
    }
}

#[cfg(test)]
mod tests {
    use roomstate_event::SigningKey;

    use super::*;

    #[test]
    fn a_key_is_listed_through_a_flood_until_it_is_found_or_long_unneeded() {
        let (mut missing, mut known, now) =
            (MissingKeys::default(), Keys::default(), Now::default());
        let key = |seed| SigningKey::from_seed("a", "1", [seed; 32]).verifying_key();
        known.insert("a", "ed25519:1", key(1));
        let disputed = (MissingKey::beside(&known, "a", "ed25519:1"), Some("synapse".into()));
        assert!(missing.note(now, disputed.0.clone(), disputed.1.clone()));
        for number in 0..1000 {
            let junk = MissingKey::beside(&known, "0", &number.to_string());
            missing.note(now, junk, Some("flood".into()));
        }
        let listed = missing.list(now, &known);
        assert!(listed.len() == MAX_LISTED && listed.contains(&disputed));
        known.insert("a", "ed25519:1", key(2));
        assert!(!missing.list(now, &known).contains(&disputed));
        assert_eq!(missing.list(now + Timers::DEFAULT.keys.missing_key_listed, &known), []);
    }
}
