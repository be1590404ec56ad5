//! One room's DAG.

mod log;

pub use log::{Log, MemoryLog};
