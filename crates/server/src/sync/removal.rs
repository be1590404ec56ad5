//! Servers that have lost their place in a room: we show them nothing more, and if it is we who have
//! lost ours, we fetch the event that says so.

use std::collections::HashSet;
use std::sync::Arc;

use roomstate_event::EventId;
use roomstate_federation::{ClientError, Gossip, MatrixError};

use super::room::RoomSync;
use crate::matrix::Archive;
use crate::rooms::UP_TO;
use crate::{LiveRoom, Priority, Server, Source};

/// How many of the events that a refusal names are fetched.
const MAX_REMOVALS: usize = 32;

/// The listeners that were found to be welcome, and the room's access version at that time.
#[derive(Default)]
struct Welcome(HashSet<String>, u64);

/// Cuts the links of the servers that may no longer read the room. Whatever is published or relayed
/// must first pass a job that calls this, after its events have entered the room.
pub(super) fn expel_unwelcome(room: &mut LiveRoom, mesh: &Gossip) {
    room.with_slot(|Welcome(known, known_at): &mut Welcome, room| {
        let version = room.present().access_version();
        if std::mem::replace(known_at, version) != version {
            known.clear();
        }
        let (welcome, unwelcome): (HashSet<_>, _) = (mesh.listeners().into_iter())
            .partition(|name| known.contains(name) || room.present().admit(name).is_ok());
        unwelcome.iter().for_each(|name| mesh.expel(name));
        *known = welcome;
    });
}

/// Fetches the events that, by a server's refusal, have removed us. Their ancestors follow as for
/// any event that waits. The refusal is not believed: the events are checked like all others.
pub(super) async fn fetch_own_removal(
    server: &Arc<Server>,
    sync: &RoomSync,
    holder: &str,
    refusal: &MatrixError,
) -> Result<(), ClientError> {
    let named = refusal.field(UP_TO).and_then(|ids| serde_json::from_value(ids.clone()).ok());
    let mut ids: Vec<EventId> = named.unwrap_or_default();
    ids.truncate(MAX_REMOVALS);
    let keep_unresolved = move |room: &mut LiveRoom| {
        ids.retain(|id| room.position(id).is_none());
        Ok(ids)
    };
    let ids = sync.room.run(Priority::Live, keep_unresolved).await?;
    if !ids.is_empty() {
        let events = Archive { server, room: &sync.room, holder }.each_with_ancestors(&ids).await?;
        let saving = server.submit(Source::Fetched(holder.into()), Priority::Live, events);
        saving.await.map_err(ClientError::Refused)?;
        sync.ask_for_ancestors(holder);
    }
    Ok(())
}
