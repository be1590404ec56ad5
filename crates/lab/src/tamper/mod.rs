//! What the tests and the fuzzer attack a verifier with, and a store that is wrong.

mod forgery;
mod store;
mod target;
mod world;

pub use forgery::{Counts, Forgery};
pub use store::miscompute;
pub use target::Target;
pub use world::World;
