//! The roomstate server: one process, one server name, many rooms.
//!
//! [`run`] is `roomstate serve`. [`Server::open`] wires the parts of [`roomstate_node`] and
//! [`roomstate_matrix`] together, and [`serve`] sets them to work behind two listeners. The
//! handlers of the local API and the inspector are here. No decision between servers is.

mod api;
mod assumed;
mod gate;
mod http;
mod overview;
mod process;
mod server;
mod serving;
mod sync_host;

pub use api::offline::{Archive, RoomSource};
pub use process::{run, run_with, termination};
pub use roomstate_node::Settings;
pub use server::{AppState, Server};
pub use serving::{Routers, federation_routes, serve, start};

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
