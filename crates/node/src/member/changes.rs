//! The entries in which two states differ. A resident names them, and proofs show that it has left none out.

use std::collections::BTreeSet;

use roomstate_certificate::chunk::{self, Range};
use roomstate_certificate::{At, Hash};
use roomstate_protocol::feed::wire::MAX_CHUNKS;

use super::{Member, MemberError};

/// Each changed entry costs two proofs, so beyond this many the whole state is the better way.
const MAX_CHANGED_ENTRIES: usize = 1024;
const MAX_RESIDENTS_ASKED: usize = 3;

type Key = (String, String);

impl Member {
    /// Keys outside which two states are equal, unless they are too many or nobody gives them all. Those
    /// that are `known` to have changed are among them.
    pub async fn changed_keys(
        &self,
        [from, to]: [(&At, Hash); 2],
        known: BTreeSet<Key>,
    ) -> Result<Option<Vec<Key>>, MemberError> {
        let mut doubted = Vec::new();
        while doubted.len() < MAX_RESIDENTS_ASKED && known.len() <= MAX_CHANGED_ENTRIES {
            let (resident, changes) = self.ask_for_changes(from.0.events(), to.0, &doubted).await?;
            let keys = changes.entries.map(|it| &known | &BTreeSet::from_iter(it));
            if let Some(keys) = keys.filter(|it| it.len() <= MAX_CHANGED_ENTRIES) {
                let ranges = Vec::from_iter(keys.iter().map(|it| Range::entry(&it.0, &it.1)));
                let (before, after) =
                    tokio::try_join!(self.beside(from, &ranges), self.beside(to, &ranges))?;
                if before == after {
                    return Ok(Some(keys.into_iter().collect()));
                }
            }
            doubted.push(resident);
        }
        Ok(None)
    }

    async fn beside(
        &self,
        (at, hash): (&At, Hash),
        entries: &[Range],
    ) -> Result<BTreeSet<Hash>, MemberError> {
        let mut proofs = Vec::new();
        for entries in entries.chunks(MAX_CHUNKS) {
            let chunks = self.chunks(at, hash, entries).await?.into_iter();
            proofs.extend(
                entries
                    .iter()
                    .copied()
                    .zip(chunks.map(|it| it.map(|it| it.proof).unwrap_or_default())),
            );
        }
        chunk::beside(hash, &proofs).map_err(MemberError::unanswered)
    }
}
