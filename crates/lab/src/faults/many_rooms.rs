//! The mode in which rooms are unloaded while clients write to them.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};

use super::cast::Cast;
use crate::testbed::Setup;

/// With so many, a room is mostly left alone for long enough to be unloaded.
pub const ROOMS_PER_VERSION: usize = 12;
/// What a server logs at each unloading.
pub const UNLOADED: &str = " unloaded room=";

/// Has a server unload each room as soon as it can, and log that.
pub fn adapt(setup: &mut Setup) {
    let log = "log.level=info,roomstate_node::rooms::handle::phase=debug";
    setup
        .settings
        .extend(["limits.rooms_kept_loaded=0", "limits.idle_room_ms=40", log].map(String::from));
}

/// A run in which a resident has unloaded no room has not shown what it is for.
pub fn require_unloadings(folder: &Path, cast: Cast) -> Result<()> {
    for server in 0..cast.residents {
        let log = fs::read_to_string(folder.join(format!("server-{server}/log")))?;
        let unloadings = log.matches(UNLOADED).count();
        eprintln!("server {server} has unloaded a room {unloadings} times");
        ensure!(unloadings > 0, "server {server} has unloaded no room");
    }
    Ok(())
}
