//! Real servers on one machine, and a network between them that can be slowed and cut.

mod network;
mod process;
mod resident;

pub use network::{Fate, Hop, Network, Traffic};
pub use process::{Process, call, eventually, free_port};
pub use resident::{Resident, roomstate_binary};
