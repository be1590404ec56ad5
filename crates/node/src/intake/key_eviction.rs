//! Making room among the key documents. Server names cost nothing, and each request from a new one
//! leaves a document here. Those that no event needs go again.

use std::collections::BTreeSet;

use roomstate_event::ServerName;
use roomstate_protocol::Timers;
use tokio::time::sleep;

use crate::rooms::Rooms;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

const EVENTS_PER_JOB: usize = 1024;

/// Drops spare documents whenever they are about to crowd out new ones. Those of a server that
/// `is_evidence` against are kept, since its fraud proof could not be checked again without them.
pub async fn keep_evicting(rooms: Rooms, is_evidence: impl Fn(&str) -> bool) {
    let keyring = rooms.context().keys.keyring();
    let mut learnt = keyring.learnt();
    loop {
        let evictable = keyring.evictable();
        if evictable.is_empty() {
            let Ok(()) = learnt.changed().await else { return };
            continue;
        }
        sleep(Timers::DEFAULT.keys.key_eviction).await;
        if let Err(error) = evict(&rooms, evictable.into_iter().collect(), &is_evidence).await {
            tracing::warn!(%error, "cannot make room for key documents yet");
        }
    }
}

async fn evict(
    rooms: &Rooms,
    chosen: BTreeSet<ServerName>,
    is_evidence: &impl Fn(&str) -> bool,
) -> Result<(), JobError> {
    let (settings, keys) = (&rooms.context().settings, &rooms.context().keys);
    let trusted = [&settings.replicas, &settings.federation.notaries, &settings.witnesses.servers];
    let mut spare = chosen.clone();
    spare.retain(|name| {
        !keys.keyring().has_pinned(name)
            && !trusted.iter().any(|names| names.contains(name))
            && !is_evidence(name)
    });
    for room in rooms.all() {
        spare = unknown_to(&room, spare).await?;
    }
    chosen.difference(&spare).for_each(|name| keys.keyring().keep(name));
    keys.forget(&Vec::from_iter(spare)).await;
    Ok(())
}

/// Those of the servers that have no event in the room, not even one that waits.
async fn unknown_to(
    room: &RoomHandle,
    mut servers: BTreeSet<ServerName>,
) -> Result<BTreeSet<ServerName>, JobError> {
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
