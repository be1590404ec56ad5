//! What a witness tells a newcomer that joins through a server without certificates.
//!
//! Such a server answers `send_join` with all of the state but its members, and gives the members
//! later. A [`JoinProof`] lets the newcomer check both answers.

use roomstate_event::codec::Reader;
use roomstate_event::{EventId, Keys};
use roomstate_resolve::{state_leaf, state_path};
use roomstate_trie::{Hash, Path, Proof};

use crate::invalid::require;
use crate::{At, Claim, Invalid, Roots, Signed};

/// One witness's answer about the `prev_events` of a join. It is encoded as its two fields in turn.
#[derive(Clone, Debug)]
pub struct JoinProof {
    /// The hash of the members' half of the state before the join. It is not signed, since a wrong
    /// one fits no state.
    pub members: Hash,
    /// What the `prev_events` resolve to.
    pub signed: Signed,
}

impl JoinProof {
    /// The state before the join, if `witness` has signed it. A newcomer believes that, and
    /// `members`, once enough witnesses have said the same.
    pub fn check(&self, parents: &At, witness: &str, keys: &Keys) -> Result<Roots, Invalid> {
        require(self.signed.signature.server == witness, "another server has signed it")?;
        self.signed.check(keys)?;
        match &self.signed.statement.claim {
            claim @ Claim::Resolution { roots, .. } if claim.at() == *parents => Ok(*roots),
            _ => Err(Invalid::OtherEvent),
        }
    }

    /// Its encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.members.0[..], &self.signed.to_bytes()].concat()
    }

    /// Decodes one, without checking it.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Invalid> {
        let mut input = Reader::new(bytes);
        Ok(Self { members: Hash(input.array()?), signed: Signed::from_bytes(input.rest())? })
    }
}

/// Whether these entries, as type, state key and event, are exactly the state with this hash.
///
/// With the hash of that state's `members`, whether they are exactly its other entries. Members
/// among them are then passed over.
pub fn is_state<'a>(
    entries: impl IntoIterator<Item = (&'a str, &'a str, EventId)>,
    state_hash: Hash,
    members: Option<Hash>,
) -> bool {
    let counts = |entry: &(&str, &str, EventId)| members.is_none() || entry.0 != "m.room.member";
    let leaves = entries.into_iter().filter(counts).map(|(event_type, state_key, id)| {
        let path = state_path(event_type, state_key);
        (path, state_leaf(&path, &id))
    });
    let mut leaves: Vec<_> = leaves.collect();
    leaves.sort_unstable();
    leaves.dedup();
    Proof(Vec::from_iter(members)).check(state_hash, &Path::default(), &leaves).is_ok()
}
