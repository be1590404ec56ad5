//! The laboratory: everything that puts roomstate to the test, and that no server needs.
//!
//! Each subcommand of `roomstate-lab` is one module, with its `Args` and a `run` function.

pub mod api;
pub mod attacker;
#[cfg(target_os = "linux")]
pub mod audit;
pub mod bench;
#[cfg(target_os = "linux")]
pub mod faults;
pub mod gaps;
pub mod generate;
pub mod interop;
pub mod judge;
pub mod misbehave;
mod misfeed;
pub mod mislead;
#[cfg(target_os = "linux")]
pub mod module;
pub mod peers;
pub mod policy_server;
#[cfg(target_os = "linux")]
pub mod race;
pub mod scale;
#[cfg(target_os = "linux")]
pub mod simulation;
pub mod spread;
pub mod storm;
pub mod tamper;
#[cfg(target_os = "linux")]
pub mod testbed;

pub use roomstate_sandbox::loopback;
