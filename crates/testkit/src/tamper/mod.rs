//! What the tests and the fuzzer attack a verifier with.

mod forgery;
mod target;
mod world;

pub use forgery::{Counts, Forgery};
pub use target::Target;
pub use world::World;
