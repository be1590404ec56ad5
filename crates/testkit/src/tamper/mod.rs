//! What the tests and the fuzzer attack a verifier with.

mod target;
mod world;

pub use crate::forgery::{Counts, Forgery};
pub use target::Target;
pub use world::World;
