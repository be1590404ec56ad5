//! The servers that are proven to have lied, and the fraud proofs against them.

use std::sync::Arc;

use roomstate_certificate::Conviction;
use roomstate_event::ServerName;
use roomstate_store::Database;
use roomstate_store::copied;
use roomstate_store::tables::{CONVICTIONS, FRAUD_PROOFS};
use tokio::sync::watch;

use crate::JobError;
use crate::Records;

/// Server names cost nothing, and an attacker can have any number of its own convicted. Past these
/// bounds a proof still counts, but only for as long as the server runs.
const MAX_STORED_BYTES: usize = 64 << 20;
const MAX_CONVICTIONS: usize = 4096;

/// The servers that are proven to have lied. Clones share everything.
#[derive(Clone)]
pub struct Convictions {
    known: watch::Sender<Known>,
    records: Records,
    /// Our own witnesses. They are few, and their convictions are the ones that must not be lost.
    witnesses: Arc<[ServerName]>,
}

#[derive(Default)]
struct Known {
    convictions: Arc<Vec<Conviction>>,
    stored_bytes: usize,
}

impl Known {
    /// A row has the size of a proof and what it shows, so that a start need not check it again.
    fn restore(&mut self, row: &[u8]) {
        let Some((bytes, conviction)) = row.split_first_chunk() else { return };
        let conviction = Conviction::from_own_record(conviction).into_iter();
        for conviction in Vec::from_iter(conviction.filter(|it| !self.convictions.contains(it))) {
            self.stored_bytes += u32::from_le_bytes(*bytes) as usize;
            Arc::make_mut(&mut self.convictions).push(conviction);
        }
    }
}

impl Convictions {
    /// Reads the stored convictions. `witnesses` are those that the operator has named.
    pub fn load(records: Records, witnesses: &[ServerName]) -> Result<Self, JobError> {
        let mut known = Known::default();
        records.transact(|records| records.each(CONVICTIONS, |_, row| known.restore(row)))?;
        Ok(Self { known: watch::Sender::new(known), records, witnesses: witnesses.into() })
    }

    /// Takes up a conviction, as it was stored, that a replica has handed back.
    pub fn restore(&self, row: &[u8]) {
        self.known.send_modify(|known| known.restore(row));
    }

    /// Every conviction.
    pub fn all(&self) -> Arc<Vec<Conviction>> {
        self.known.borrow().convictions.clone()
    }

    /// Whether there is a fraud proof against a server.
    pub fn is_convicted(&self, server: &str) -> bool {
        self.all().iter().any(|conviction| conviction.server() == server)
    }

    /// The stored proof that a server has lied.
    pub async fn proof_against(&self, server: &str) -> Result<Option<Vec<u8>>, JobError> {
        let server = server.to_owned();
        self.records.run(move |records| records.get(FRAUD_PROOFS, server.as_bytes())).await
    }

    /// Waits until `find` finds something among the convictions.
    pub async fn until<T>(&self, find: impl Fn(&[Conviction]) -> Option<T>) -> T {
        let mut changes = self.known.subscribe();
        loop {
            if let Some(found) = find(&self.all()) {
                return found;
            }
            let _ = changes.changed().await;
        }
    }

    pub(super) fn is_witness(&self, server: &str) -> bool {
        self.witnesses.iter().any(|witness| witness == server)
    }

    /// Adds a conviction, with the proof that has just been checked. It blocks.
    pub(super) fn add(&self, conviction: Conviction, proof: &[u8]) -> Result<(), JobError> {
        let mut is_stored = false;
        self.known.send_if_modified(|known| {
            if known.convictions.contains(&conviction) {
                return false;
            }
            let is_first = known.convictions.iter().all(|it| it.server() != conviction.server());
            let has_space = known.stored_bytes + proof.len() <= MAX_STORED_BYTES;
            is_stored = is_first && (has_space || self.is_witness(conviction.server()));
            known.stored_bytes += if is_stored { proof.len() } else { 0 };
            let convictions = Arc::make_mut(&mut known.convictions);
            if convictions.len() >= MAX_CONVICTIONS {
                let spare = convictions.iter().position(|it| !self.is_witness(it.server()));
                convictions.remove(spare.unwrap_or(MAX_CONVICTIONS - 1));
            }
            convictions.push(conviction.clone());
            true
        });
        if !is_stored {
            return Ok(());
        }
        let (server, event) = (conviction.server(), conviction.event());
        tracing::warn!(server, %event, "convicted of fraud; the proof is kept");
        let row = [&(proof.len() as u32).to_le_bytes()[..], &conviction.to_own_record()].concat();
        self.records.transact(|records: &mut Database| {
            copied::put(records, FRAUD_PROOFS, server.as_bytes(), proof)?;
            copied::put(records, CONVICTIONS, server.as_bytes(), &row)
        })
    }
}
