//! What a verifier brings of its own. None of it may come from the sender.

use std::collections::{BTreeMap, BTreeSet};

use roomstate_event::{EventId, Keys, ServerName};
use roomstate_resolve::{Link, RULE_SET};
use roomstate_trie::Hash;
use serde::{Deserialize, Serialize};

use crate::{At, Conviction, Finding, Invalid, Signed};

/// The question that a verifier asked, and whom it believes.
#[derive(Clone, Copy, Debug)]
pub struct Trust<'a> {
    /// What was asked about.
    pub at: &'a At,
    /// The servers' keys.
    pub keys: &'a Keys,
    /// The keys that count for the room's events and origin notes, if they are not `keys`: those
    /// that the room's notaries have signed. They never count for a witness or for the sender.
    pub event_keys: Option<&'a Keys>,
    /// The room's create event, if it is known. On the `history` basis it is needed when none of
    /// the events in `at` descends from it, which is possible before room version 12.
    pub create: Option<EventId>,
    /// Without one, the `witnesses` basis is refused.
    pub policy: Option<&'a Policy>,
    /// Without one, the `checkpoint` basis is refused.
    pub checkpoint: Option<&'a Checkpoint>,
    /// Statements fetched from witnesses. They count beside those in the certificate.
    pub statements: &'a [Signed],
    /// Fraud proofs that have been checked. They overrule any number of signatures.
    pub convictions: &'a [Conviction],
}

/// A verifier's witnesses, and how many must agree. As a file: `{"witnesses": […], "threshold": 3}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "PolicyFile")]
pub struct Policy {
    witnesses: BTreeSet<ServerName>,
    threshold: usize,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PolicyFile {
    witnesses: Vec<ServerName>,
    threshold: usize,
}

/// Seals that a verifier holds. As a file: `{"rule_set": 1, "create": "$…", "seals": {"$…": "hex"}}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "CheckpointFile", into = "CheckpointFile")]
pub struct Checkpoint {
    /// The room's create event.
    pub create: EventId,
    /// The seals.
    pub seals: Vec<Link>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CheckpointFile {
    rule_set: u8,
    create: EventId,
    seals: BTreeMap<EventId, String>,
}

impl<'a> Trust<'a> {
    /// Trusts nobody, and so accepts the `history` basis only.
    pub fn new(at: &'a At, keys: &'a Keys) -> Self {
        Self {
            at,
            keys,
            event_keys: None,
            create: None,
            policy: None,
            checkpoint: None,
            statements: &[],
            convictions: &[],
        }
    }

    /// Checks that an answer is to this question.
    pub(crate) fn check_subject(&self, finding: &Finding) -> Result<(), Invalid> {
        if self.create.is_some_and(|create| create != finding.room.create) {
            return Err(Invalid::OtherRoom(finding.room.create));
        }
        if finding.at == *self.at { Ok(()) } else { Err(Invalid::OtherEvent) }
    }
}

impl Policy {
    /// Believes what `threshold` of `witnesses` say.
    pub fn new(
        witnesses: impl IntoIterator<Item = ServerName>,
        threshold: usize,
    ) -> Result<Self, String> {
        let witnesses: BTreeSet<_> = witnesses.into_iter().collect();
        if !(1..=witnesses.len()).contains(&threshold) {
            return Err(format!(
                "the threshold is {threshold}, and must be from 1 to the number of distinct witnesses, {}",
                witnesses.len()
            ));
        }
        Ok(Self { witnesses, threshold })
    }

    /// The witnesses' server names.
    pub fn witnesses(&self) -> &BTreeSet<ServerName> {
        &self.witnesses
    }

    /// How many must agree.
    pub fn threshold(&self) -> usize {
        self.threshold
    }

    /// Whether enough of the witnesses are among these servers. Each counts once.
    pub fn is_met_by(&self, servers: impl IntoIterator<Item = impl AsRef<str>>) -> bool {
        let witnesses = servers.into_iter().filter_map(|it| self.witnesses.get(it.as_ref()));
        BTreeSet::from_iter(witnesses).len() >= self.threshold
    }
}

impl TryFrom<PolicyFile> for Policy {
    type Error = String;

    fn try_from(file: PolicyFile) -> Result<Self, String> {
        Self::new(file.witnesses, file.threshold)
    }
}

impl TryFrom<CheckpointFile> for Checkpoint {
    type Error = String;

    fn try_from(file: CheckpointFile) -> Result<Self, String> {
        if file.rule_set != RULE_SET {
            return Err(Invalid::OtherRuleSet(file.rule_set).to_string());
        }
        let seals =
            file.seals.into_iter().map(|(id, seal)| Ok(Link { id, seal: seal.parse::<Hash>()? }));
        Ok(Self { create: file.create, seals: seals.collect::<Result<_, &str>>()? })
    }
}

impl From<Checkpoint> for CheckpointFile {
    fn from(checkpoint: Checkpoint) -> Self {
        let seals = checkpoint.seals.iter().map(|link| (link.id, link.seal.to_string())).collect();
        Self { rule_set: RULE_SET, create: checkpoint.create, seals }
    }
}
