//! `roomstate prove` and `verify`, and the commands around them, run as the real binary.

mod bases;
mod desk;
mod refusals;
#[allow(dead_code, reason = "other tests use the rest")]
#[path = "../support/mod.rs"]
mod support;
mod vectors;
