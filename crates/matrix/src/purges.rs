//! Asking a server beyond a gap whether it has purged the events on which we build.
//!
//! A gap alone does not show that: any member can make one, and our events still arrive beside it. Synapse keeps
//! some purged events as outliers, so the question is for their state.

use std::collections::BTreeMap;
use std::sync::Arc;

use roomstate_event::{EventId, ServerName, server_of};
use roomstate_federation::ClientError;
use roomstate_node::rooms::{last_shared_extremity, may_have_purged};
use roomstate_node::{JobError, LiveRoom, Outcomes, Priority, RoomHandle};
use roomstate_protocol::Timers;
use roomstate_room::Position;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::outbox::queue::unshown;
use crate::remote_state::{REST_FACTOR, is_passing};
use crate::{Matrix, RemoteHistory, gaps};

/// Each is locked while its server is asked, and for the rest after that.
#[derive(Default)]
struct Looks(BTreeMap<ServerName, Arc<Mutex<()>>>);

struct Question {
    /// A waiting event on which the server builds.
    beyond: EventId,
    /// Events that it has had.
    ours: Vec<EventId>,
    was_purged: bool,
}

/// Fetches and saves events with some of their ancestors. If nothing new comes, the holder may have purged them.
pub async fn fetch_missing(
    matrix: Matrix,
    room: RoomHandle,
    holder: ServerName,
    ids: Vec<EventId>,
) -> Outcomes {
    let outcomes = gaps::fetch_missing(matrix.clone(), room.clone(), holder.clone(), ids).await;
    if gaps::is_nothing_new(&outcomes) {
        room.spawn(look(matrix, room.clone(), holder));
    }
    outcomes
}

/// Asks the holder, if its answer counts and it has not just been asked.
async fn look(matrix: Matrix, room: RoomHandle, holder: ServerName) {
    let name = holder.clone();
    let choose = move |room: &mut LiveRoom| {
        let Some(beyond) = may_have_purged(room, &name)? else { return Ok(None) };
        let look = room.slot::<Looks>().0.0.entry(name.clone()).or_default().clone();
        let Ok(turn) = look.try_lock_owned() else { return Ok(None) };
        let (ours, was_purged) = (newest_had_by(room, &name)?, room.has_purged_gap(&name));
        Ok(Some((Question { beyond, ours, was_purged }, turn)))
    };
    let Ok(Some((question, _turn))) = room.run(Priority::Live, choose).await else { return };
    let began = Instant::now();
    let answer =
        ask(RemoteHistory { matrix: &matrix, room: &room, holder: &holder }, &question).await;
    let mut pause = REST_FACTOR * began.elapsed();
    if !answer.as_ref().is_err_and(is_passing) {
        let beyond = answer.unwrap_or(false).then_some(question.beyond);
        let note = move |room: &mut LiveRoom| room.note_purge(&holder, beyond);
        let _ = room.run_admitted(Priority::Live, note).await;
        pause = pause.max(*Timers::DEFAULT.sync.whole_copies.start());
    }
    sleep(pause).await;
}

/// Whether the holder has a state beyond the gap, and none before it.
async fn ask(history: RemoteHistory<'_>, question: &Question) -> Result<bool, ClientError> {
    for &id in &question.ours {
        match history.state_ids(id).await {
            Err(ClientError::Refused(it)) if it.errcode == "M_NOT_FOUND" => {}
            answer => return answer.map(|_| false),
        }
    }
    if !question.was_purged {
        history.state_ids(question.beyond).await?;
    }
    Ok(true)
}

/// The newest event here that a server is not still owed, the newest such event of ours, its own newest, and the
/// last extremity that we have shared. A third server can keep the first from it, and a routine purge can take the next two.
fn newest_had_by(room: &mut LiveRoom, name: &ServerName) -> Result<Vec<EventId>, JobError> {
    let (owed, mut ids) = (unshown(room, name)?, Vec::new());
    for origin in [None, Some(&*room.context.settings.name), Some(name)] {
        let mut newest = Position::FIRST.until(room.end()).rev().filter(|&it| {
            origin.is_none_or(|origin| server_of(room.sender_at(it)) == Some(origin))
                && !owed.contains(&it)
                && !room.is_outlier_at(it)
                && room.verdict_at(it).is_ok()
        });
        ids.extend(newest.next().map(|it| room.id_at(it)).filter(|id| !ids.contains(id)));
    }
    ids.extend(last_shared_extremity(room, name).filter(|id| !ids.contains(id)));
    Ok(ids)
}
