//! Real servers on one machine, and a network between them that can be slowed and cut.

mod embedded;
mod network;
mod process;
mod resident;

pub use embedded::Embedded;
pub use network::{Fate, Hop, Network, Traffic};
pub use process::{Process, call, copy_folder, eventually, free_port};
pub use resident::{Resident, roomstate_binary};
pub use rustix::process::Signal;
