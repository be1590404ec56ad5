//! Getting back all that a lost or damaged disk held.
//!
//! An ordinary restart is over once most of the configured peers have nothing more. That is not enough
//! after a loss, since any one peer may have the only copy of an event that was acknowledged. So a
//! server that knows of a loss is not ready until it has taken in all that each of its peers has.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use roomstate_store::Cause;
use tokio::time::{sleep, timeout};

use super::contacts::{Outcome, Visit};
use super::{pull, survey};
use crate::{RoomHandle, Server, errors};

const PAUSE: Duration = Duration::from_millis(250);
const ROOMS_AT_ONCE: usize = 8;

impl Server {
    /// The peers that may still hold events which this server's disk has lost. While there are
    /// any, no other disk should be given up.
    pub fn awaited_peers(&self) -> Vec<String> {
        self.sync.awaited.lock().iter().cloned().collect()
    }

    /// Whether the disk is known to have lost something, and peers are still waited for.
    pub(crate) fn is_rebuilding(&self) -> bool {
        !self.losses().outstanding().is_empty() && !self.sync.gave_up.load(Ordering::Relaxed)
    }

    /// How long silent peers are waited for, if they may have what the disk has lost.
    pub(super) fn patience_with_peers(&self) -> Duration {
        Duration::from_secs(self.settings().limits.rebuild_wait_s)
    }
}

pub(super) async fn keep_rebuilding(server: Arc<Server>) {
    loop {
        sleep(PAUSE).await;
        let mut losses = server.losses().outstanding();
        // With nobody to ask, only the operator can end the wait. Restoring a backup says as much.
        losses.retain(|loss| !server.settings().peers.is_empty() || loss.cause == Cause::Restored);
        if losses.is_empty() {
            continue;
        }
        let mut hearing = std::pin::pin!(hear_every_peer(&server));
        if timeout(server.patience_with_peers(), &mut hearing).await.is_err() {
            let peers = server.awaited_peers().join(", ");
            tracing::error!(peers, "going on without peers that may have the only copy of events");
            server.sync.gave_up.store(true, Ordering::Relaxed);
            hearing.await;
        }
        let known = server.losses().clone();
        let recover = move || losses.iter().try_for_each(|it| known.mark_recovered(it.serial));
        if errors::blocking(move || recover().map_err(errors::unavailable)).await.is_ok() {
            tracing::info!("rebuilt: every peer has handed over all that it has");
        }
        server.sync.gave_up.store(false, Ordering::Relaxed);
    }
}

async fn hear_every_peer(server: &Arc<Server>) {
    let peers = server.settings().peers.iter().filter(|peer| *peer != server.name());
    let peers: BTreeSet<_> = peers.cloned().collect();
    server.sync.awaited.lock().clone_from(&peers);
    join_all(peers.iter().map(async |peer| {
        hear(server, peer).await;
        server.sync.awaited.lock().remove(peer);
    }))
    .await;
}

/// Ends once the peer's rooms are held here, and each has been level with it.
async fn hear(server: &Arc<Server>, peer: &str) {
    while survey::recover_from(server, peer).await == Outcome::Unreachable {
        sleep(PAUSE).await;
    }
    let mut left = server.rooms();
    while !left.is_empty() {
        let visits = stream::iter(left.clone()).map(|room| level(server, room, peer));
        let done: Vec<_> = visits.buffer_unordered(ROOMS_AT_ONCE).collect().await;
        let done: HashSet<_> = done.iter().flatten().map(RoomHandle::room_id).collect();
        left.retain(|room| !done.contains(room.room_id()));
        if !left.is_empty() {
            sleep(PAUSE).await;
        }
    }
}

/// Pulls from a peer, and gives the room back if the peer has no more of it.
async fn level(server: &Arc<Server>, room: RoomHandle, peer: &str) -> Option<RoomHandle> {
    let mut visit = Visit { name: peer.into(), cursor: None, round_trip: None };
    let (outcome, _) = pull::visit(server, &server.circle(&room), &mut visit).await;
    matches!(outcome, Outcome::Level { .. } | Outcome::Absent).then_some(room)
}
