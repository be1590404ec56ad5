//! Real servers on one machine, and a network between them that can be slowed and cut.

mod embedded;
mod network;
mod process;
mod proxy;
mod resident;

pub use embedded::Embedded;
pub use network::{Network, Traffic};
pub use process::{Process, call, copy_folder, eventually, free_port};
pub use proxy::{Fate, Hop, Links, serve_proxy};
pub use resident::{Resident, roomstate_binary};
pub use rustix::process::Signal;
