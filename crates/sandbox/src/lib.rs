//! A federation to play with: [`loopback`] runs real servers on one machine, with a network between
//! them. `roomstate demo` and the lab both stand on it.

pub mod loopback;
