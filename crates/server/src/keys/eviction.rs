//! Making room among the key documents. Servers are free to make, and each request from a new one
//! leaves a document here. Those that no event needs go again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use roomstate_federation::MatrixError;
use tokio::time::sleep;

use super::DOCUMENTS_SHELF;
use crate::{LiveRoom, Priority, RoomHandle, Server};

/// Between choosing documents and asking the rooms, so that events on their way in count too.
const INTERVAL: Duration = Duration::from_secs(2);
const EVENTS_PER_JOB: usize = 1024;

pub(crate) async fn keep_evicting(server: Arc<Server>) {
    loop {
        let crowding = server.keyring().crowding();
        sleep(INTERVAL).await;
        if !crowding.is_empty()
            && let Err(error) = evict(&server, crowding.into_iter().collect()).await
        {
            tracing::warn!(%error, "cannot make room for key documents yet");
        }
    }
}

async fn evict(server: &Arc<Server>, chosen: BTreeSet<String>) -> Result<(), MatrixError> {
    let (settings, keyring) = (server.settings(), server.keyring());
    let pinned = server.records().run(super::pinned).await?;
    let trusted = [&settings.replicas, &settings.federation.notaries, &settings.witnesses.servers];
    let mut spare = chosen.clone();
    spare.retain(|name| {
        !pinned.knows(name)
            && !trusted.iter().any(|names| names.contains(name))
            && !server.witnessing.convictions().names(name)
    });
    for room in server.rooms() {
        spare = unknown_to(&room, spare).await?;
    }
    chosen.difference(&spare).for_each(|name| keyring.keep(name));
    let names: Vec<_> = spare.iter().flat_map(|name| keyring.document_names(name)).collect();
    tracing::info!(documents = names.len(), "dropping key documents that no event needs");
    let delete = move |records: &mut roomstate_store::Database| {
        names.iter().try_for_each(|name| records.delete(DOCUMENTS_SHELF, name.as_bytes()))
    };
    server.records().run(delete).await?;
    spare.iter().for_each(|name| keyring.forget(name));
    Ok(())
}

/// Those of the servers that have no event in the room, not even one that waits.
async fn unknown_to(
    room: &RoomHandle,
    mut servers: BTreeSet<String>,
) -> Result<BTreeSet<String>, MatrixError> {
    let unheard_of = move |room: &mut LiveRoom| {
        servers.retain(|name| !room.has_heard_of(name));
        Ok((servers, room.waiting().collect::<Vec<_>>()))
    };
    let (mut servers, waiting) = room.run(Priority::Bulk, unheard_of).await?;
    for ids in waiting.chunks(EVENTS_PER_JOB).map(<[_]>::to_vec) {
        let without_signers = move |room: &mut LiveRoom| {
            for id in ids {
                room.held(&id)?.required_signers().for_each(|it| _ = servers.remove(&*it));
            }
            Ok(servers)
        };
        servers = room.run(Priority::Bulk, without_signers).await?;
    }
    Ok(servers)
}
