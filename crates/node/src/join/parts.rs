//! The parts of a server that its joins use.

use roomstate_certificate::Policy;
use roomstate_federation::Client;

use super::history_memory::HistoryMemory;
use crate::keys::KeyStore;
use crate::witness::{Disputes, WitnessClient};
use crate::{Records, Stop};

/// The parts of a server that stage 1 needs.
#[derive(Clone)]
pub struct Parts {
    /// For requests to contacts and residents.
    pub client: Client,
    /// The keys that count in each room.
    pub keys: KeyStore,
    /// Asks this server's witnesses.
    pub witnesses: WitnessClient,
    /// Which witnesses count and how many are needed, if the operator has named any.
    pub policy: Option<Policy>,
    /// Pursues those who sign what is wrong.
    pub disputes: Disputes,
    /// Bounds what the checks of histories take.
    pub history_memory: HistoryMemory,
    /// Where joins are saved.
    pub records: Records,
    /// Runs the joins' tasks.
    pub stop: Stop,
}
