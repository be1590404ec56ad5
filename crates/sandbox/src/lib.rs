//! A federation to play with: [`generate`] makes rooms, and [`loopback`] runs real servers on one
//! machine with a network between them. `roomstate demo` and the lab both stand on it.

pub mod generate;
pub mod loopback;
