//! Looking for demotions in a gap that cannot be filled. Synapse keeps the entries of its state when it
//! purges history. They go through the door like any events, so nothing is taken on that server's word.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use roomstate_event::{EventId, ServerName};
use roomstate_federation::ClientError;
use roomstate_node::rooms::{demotions_among, may_hide_demotion};
use roomstate_node::{LiveRoom, Priority, RoomHandle, Source};
use roomstate_protocol::Timers;
use roomstate_room::Answer;
use roomstate_room::assumed::Unchecked;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::remote_state::{REST_FACTOR, fetch_state, is_passing};
use crate::{Matrix, RemoteHistory};

/// For each server, the events that were missing when its state was last read. It is locked during a look.
#[derive(Default)]
struct Looks(BTreeMap<ServerName, Arc<Mutex<HashSet<EventId>>>>);

/// Reads the holder's state beyond a gap, once for each gap, and offers the room the demotions in it.
pub(super) async fn fetch(matrix: Matrix, room: RoomHandle, holder: ServerName) {
    let name = holder.clone();
    let choose = move |room: &mut LiveRoom| {
        let Some(at) = may_hide_demotion(room, &name)? else { return Ok(None) };
        let look = room.slot::<Looks>().0.0.entry(name).or_default().clone().try_lock_owned();
        let Ok(seen) = look else { return Ok(None) };
        let Answer::Waiting { missing } = room.answer(&at)? else { return Ok(None) };
        Ok(missing.iter().any(|id| !seen.contains(id)).then_some((at, missing, seen)))
    };
    let Ok(Some((at, missing, mut seen))) = room.run(Priority::Live, choose).await else { return };
    let began = Instant::now();
    let outcome = offer(RemoteHistory { matrix: &matrix, room: &room, holder: &holder }, at).await;
    let (pauses, mut pause) = (&Timers::DEFAULT.sync.whole_copies, REST_FACTOR * began.elapsed());
    match outcome {
        Ok(()) => *seen = missing.into_iter().collect(),
        Err(error) => {
            tracing::info!(room = room.room_id().as_str(), %holder, %error, "cannot read the state beyond a gap");
            if !is_passing(&error) {
                pause = pause.max(*pauses.start());
            }
        }
    }
    sleep(pause).await;
}

async fn offer(history: RemoteHistory<'_>, at: EventId) -> Result<(), ClientError> {
    let mut copies = Unchecked::new();
    fetch_state(history, at, &mut copies).await?;
    let pick = |room: &mut LiveRoom| demotions_among(room, copies.into_values().collect());
    let demotions = history.room.run(Priority::Live, pick).await?;
    let source = Source::Fetched(history.holder.as_str().into());
    let outcomes = history.matrix.intake.submit(source, Priority::Live, demotions).await?;
    let put_off =
        outcomes.into_iter().filter_map(Result::err).find(|it| it.retry_after().is_some());
    put_off.map_or(Ok(()), |error| Err(error.into()))
}
