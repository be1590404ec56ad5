//! The servers that may hold what a room loses: those that are known as its residents.

use std::collections::BTreeSet;

use roomstate_event::ServerName;
use serde::{Deserialize, Serialize};

/// How many residents are listed. Each costs some fsyncs when it first comes.
pub const MAX_LISTED: usize = 256;
/// How many are listed that have gone.
const MAX_GONE: usize = 32;

/// The other servers that have synced a room with us, and have not gone from it since.
///
/// None is ever pushed out, or a server with many names could choose whom we wait for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Residents {
    /// Grows with each change, so that the later of two copies can be told. 0 if nothing is known.
    pub version: u64,
    /// Their names.
    #[serde(rename = "answering")]
    pub names: BTreeSet<ServerName>,
    /// Whether some resident has found no place.
    pub is_cut: bool,
    /// The last ones that have gone, the newest first. A replica may have missed that.
    pub gone: Vec<ServerName>,
}

impl Residents {
    /// Whether [adding](Self::add) this server could change anything.
    pub fn is_news(&self, name: &ServerName, is_preferred: bool) -> bool {
        !self.names.contains(name) && (self.has_place() || is_preferred || !self.is_cut)
    }

    /// Lists a resident. One that `is_preferred` by our operator always finds a place.
    pub fn add(&mut self, name: &ServerName, is_preferred: bool) {
        if !self.is_news(name, is_preferred) {
            return;
        }
        match self.has_place() || is_preferred {
            true => _ = self.names.insert(name.clone()),
            false => self.is_cut = true,
        }
        self.gone.retain(|it| it != name);
        self.version += 1;
    }

    /// Strikes a server off, because it has gone from the room.
    pub fn remove(&mut self, name: &ServerName) {
        if self.names.remove(name) {
            self.gone.insert(0, name.clone());
            self.gone.truncate(MAX_GONE);
            self.version += 1;
        }
    }

    /// Says that the room has just caught up. Those that had found no place will be listed when they
    /// next sync, if there is one now.
    pub fn renew(&mut self) {
        if self.is_cut && self.has_place() {
            (self.is_cut, self.version) = (false, self.version + 1);
        }
    }

    /// Adds what a replica knows. Whoever has gone by its list is still awaited, but not believed.
    pub fn merge(&mut self, replica: &Self, own_gone: &[ServerName]) {
        let names = replica.names.iter().filter(|it| !own_gone.contains(it));
        self.names.extend(names.take(2 * MAX_LISTED).cloned());
        self.gone.extend(replica.gone.iter().take(MAX_GONE).cloned());
        self.is_cut |= replica.is_cut;
        self.version = self.version.max(replica.version);
    }

    /// Whether the room is known to have had other residents.
    pub fn is_known(&self) -> bool {
        self.version > 0
    }

    fn has_place(&self) -> bool {
        self.names.len() < MAX_LISTED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn listing(names: impl IntoIterator<Item = impl Into<ServerName>>) -> Residents {
        let mut residents = Residents::default();
        names.into_iter().for_each(|name| residents.add(&name.into(), false));
        residents
    }

    #[test]
    fn many_names_push_nobody_out_and_leave_their_mark() {
        let mut residents = listing(["honest"]);
        (0..1000).for_each(|it| residents.add(&format!("hostile{it}").into(), false));
        assert!(residents.names.contains(&ServerName::from("honest")) && residents.is_cut);
        assert_eq!(residents.version, MAX_LISTED as u64 + 1, "each change is a write");
        residents.renew();
        assert!(residents.is_cut);
        residents.remove(&"hostile0".into());
        assert!(residents.is_cut);
        residents.renew();
        assert!(!residents.is_cut);
    }

    #[test]
    fn a_replica_that_has_missed_a_ban_does_not_bring_the_banned_server_back() {
        let (mut informed, stale) = (listing(["honest", "banned"]), listing(["banned", "other"]));
        informed.remove(&"banned".into());
        let (mut ours, mut theirs) = (informed.clone(), stale.clone());
        ours.merge(&stale, &informed.gone);
        theirs.merge(&informed, &stale.gone);
        assert_eq!(ours.names, listing(["honest", "other"]).names);
        assert_eq!(theirs.names, listing(["honest", "other", "banned"]).names);
        assert_eq!(theirs.gone, informed.gone);
    }
}
