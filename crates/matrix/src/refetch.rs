//! Events that a Matrix server has sent before the room could take them.
//!
//! Such a server has one queue for all its rooms, and repeats a refused transaction before it sends
//! any other. So a room that may be unable to take an event for long must not ask for a retry. But
//! neither is an event sent again whose transaction was answered. Its ID is therefore saved, and we
//! fetch it ourselves. Each row of the table has a task, which ends when it deletes that row.

use rand::seq::IteratorRandom;
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::{MatrixError, now};
use roomstate_node::rooms::role_as_source;
use roomstate_node::tables::TO_REFETCH;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle, Source, errors};
use roomstate_protocol::admission::{Role, Sender};
use roomstate_protocol::{Backoff, Timers};
use tokio::time::sleep;

use super::backfill::Backfill;
use super::{Matrix, RemoteHistory, fetch_with_ancestors, unknown_join};

const TIMERS: Timers = Timers::DEFAULT;
/// How many IDs are kept for one server. Older events come as ancestors of the newer ones.
const MAX_KEPT: usize = 256;
/// A room with so many rows makes no more for servers outside it, whose names cost nothing.
const MAX_ROWS_FOR_OUTSIDERS: usize = 256;

/// Saves that these events are to be fetched from their sender. An error has a retry hint.
pub(super) async fn later(
    matrix: &Matrix,
    room: &RoomHandle,
    sender: Sender,
    events: Vec<Pdu>,
) -> Result<(), MatrixError> {
    let (matrix, room, name) = (matrix.clone(), room.clone(), sender.name.clone());
    errors::detached(async move {
        if room.run(Priority::Live, move |room| note(room, &name, &events)).await? {
            room.spawn(keep_fetching(matrix, room.clone(), sender));
        }
        Ok(())
    })
    .await
}

/// Starts the tasks of a room that has just been opened.
pub(super) async fn resume(matrix: Matrix, room: RoomHandle) {
    for name in room.run_admitted(Priority::Bulk, senders).await.unwrap_or_default() {
        room.spawn(keep_fetching(matrix.clone(), room.clone(), name.into()));
    }
}

/// Adds to a sender's row, before the room's tasks are started.
pub(super) fn add(
    room: &mut LiveRoom,
    name: &ServerName,
    new: Vec<EventId>,
) -> Result<(), JobError> {
    let mut ids = read(room, name)?;
    ids.retain(|id| !new.contains(id));
    ids.extend(new);
    write(room, name, &ids[ids.len().saturating_sub(MAX_KEPT)..])
}

/// Returns whether the row is new.
fn note(room: &mut LiveRoom, name: &ServerName, events: &[Pdu]) -> Result<bool, JobError> {
    let mut ids = read(room, name)?;
    let is_new = ids.is_empty();
    if is_new
        && role_as_source(room, name)?.is_outsider()
        && senders(room)?.len() >= MAX_ROWS_FOR_OUTSIDERS
    {
        return Err(JobError::overloaded("too many servers are waiting to be let in"));
    }
    for event in events {
        ids.retain(|id| *id != event.id() && !event.prev_events().contains(id));
        ids.push(event.id());
    }
    write(room, name, &ids[ids.len().saturating_sub(MAX_KEPT)..])?;
    Ok(is_new)
}

async fn keep_fetching(matrix: Matrix, room: RoomHandle, sender: Sender) {
    let (mut backoff, began) = (Backoff::gentle(&TIMERS.matrix.refetch_retry), now().time);
    let mut refused = Vec::new();
    loop {
        let pause = backoff.fail(&mut rand::rng());
        sleep(pause).await;
        let (name, is_late) =
            (sender.name.clone(), now().since(began) > TIMERS.matrix.refetch_stranger);
        let settled = std::mem::take(&mut refused);
        let look = move |room: &mut LiveRoom| next(room, &name, &settled, is_late);
        match room.run(Priority::Live, look).await {
            Ok(None) => return,
            Ok(Some((_, ids))) if ids.is_empty() => {
                matrix.sync.room(&room).ask_for_ancestors(&sender.name);
            }
            Ok(Some((role, ids))) if role.is_stranger() => {
                fetch_from_stranger(&matrix, &room, &sender, ids[0]).await;
            }
            Ok(Some((_, ids))) => refused = fetch(&matrix, &room, &sender, &ids).await,
            Err(_) => {}
        }
    }
}

/// Forgets the events that have resolved or are `settled`. Unless that was all, it returns the
/// sender's role and some of the events that the room lacks.
fn next(
    room: &mut LiveRoom,
    name: &ServerName,
    settled: &[EventId],
    is_late: bool,
) -> Result<Option<(Role, Vec<EventId>)>, JobError> {
    room.require_serving()?;
    let (mut ids, role) = (read(room, name)?, role_as_source(room, name)?);
    let (count, gives_up) = (ids.len(), is_late && role == Role::Stranger);
    ids.retain(|id| room.position(id).is_none() && !settled.contains(id) && !gives_up);
    if ids.len() < count {
        write(room, name, &ids)?;
    }
    // One that waits here is kept on the list, since it may expire.
    let lacking = ids.iter().copied().filter(|id| !room.holds(id));
    let lacking = lacking.choose_multiple(&mut rand::rng(), RemoteHistory::MAX_ASKED);
    Ok((!ids.is_empty()).then_some((role, lacking)))
}

/// Fetches events and their ancestors. Returns those that the room refuses for good.
async fn fetch(matrix: &Matrix, room: &RoomHandle, from: &Sender, ids: &[EventId]) -> Vec<EventId> {
    let events = fetch_with_ancestors(matrix, room, &from.name, ids).await;
    let offered = Vec::from_iter(events.iter().map(Pdu::id));
    let outcomes =
        matrix.intake.submit(Source::Fetched(from.clone()), Priority::Live, events).await;
    let errors = offered.into_iter().zip(outcomes.unwrap_or_default());
    let errors = errors.filter_map(|(id, outcome)| Some((id, outcome.err()?)));
    let (put_off, refused): (Vec<_>, Vec<_>) = errors.partition(|it| it.1.retry_after().is_some());
    // From the oldest end, no event has to wait. Another room may have used up the space for that.
    if !put_off.is_empty() {
        let _ = Backfill::new(matrix, room, &from.name).bridge_from(ids).await;
    }
    let sync = matrix.sync.room(room);
    sync.ask_for_ancestors(&from.name);
    sync.tell_partners();
    refused.into_iter().map(|(id, _)| id).collect()
}

/// A stranger may bring no ancestors before its join has been tried, so this begins with that join.
async fn fetch_from_stranger(matrix: &Matrix, room: &RoomHandle, from: &Sender, id: EventId) {
    let history = RemoteHistory { matrix, room, holder: &from.name };
    let mut events = history.event(id).await.unwrap_or_default();
    events.retain(|event| event.id() == id);
    let _ = unknown_join::fetch(matrix, room, from, &events).await;
    let _ = matrix.intake.submit(Source::Fetched(from.clone()), Priority::Live, events).await;
    matrix.sync.room(room).ask_for_ancestors(&from.name);
}

fn senders(room: &mut LiveRoom) -> Result<Vec<ServerName>, JobError> {
    let mut names = Vec::new();
    room.log_mut()
        .each(TO_REFETCH, |name, _| names.push(String::from_utf8_lossy(name).as_ref().into()))?;
    Ok(names)
}

fn read(room: &mut LiveRoom, name: &ServerName) -> Result<Vec<EventId>, JobError> {
    let row = room.log_mut().get(TO_REFETCH, name.as_bytes())?.unwrap_or_default();
    Ok(row.as_chunks().0.iter().copied().map(EventId::from_bytes).collect())
}

fn write(room: &mut LiveRoom, name: &ServerName, ids: &[EventId]) -> Result<(), JobError> {
    let row = Vec::from_iter(ids.iter().flat_map(EventId::as_bytes).copied());
    Ok(match ids {
        [] => room.log_mut().delete(TO_REFETCH, name.as_bytes()),
        _ => room.log_mut().put(TO_REFETCH, name.as_bytes(), &row),
    }?)
}
