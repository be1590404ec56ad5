//! Fetching missing events from a server that speaks only Matrix.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_node::rooms::role_as_source;
use roomstate_node::sync::waiter_known_to;
use roomstate_node::{LiveRoom, Outcomes, Priority, RoomHandle, Source};
use roomstate_protocol::Timers;
use roomstate_protocol::admission::Role;
use roomstate_room::Inserted;
use tokio::time::Instant;

use super::backfill::{Backfill, ancestry};
use super::{Matrix, RemoteHistory, hidden_demotions};

/// Held while a room's long gap is being filled.
#[derive(Default)]
struct GapLock(Arc<tokio::sync::Mutex<()>>);

/// When each server's state was last read in vain, and whether it is being read. A state is large, so
/// the next try waits.
#[derive(Default)]
struct StateReads(BTreeMap<ServerName, (Instant, Weak<()>)>);

/// The first few of these events with some of their ancestors, unchecked and oldest first.
pub async fn fetch_with_ancestors(
    matrix: &Matrix,
    room: &RoomHandle,
    holder: &ServerName,
    ids: &[EventId],
) -> Vec<Pdu> {
    let history = RemoteHistory { matrix, room, holder };
    ancestry(ids, history.each_with_ancestors(ids).await.unwrap_or_default())
}

/// Fetches and saves events with some of their ancestors.
pub async fn fetch_missing(
    matrix: Matrix,
    room: RoomHandle,
    holder: ServerName,
    ids: Vec<EventId>,
) -> Outcomes {
    let events = fetch_with_ancestors(&matrix, &room, &holder, &ids).await;
    let redacted = Vec::from_iter(events.iter().filter(|it| it.is_too_redacted()).map(Pdu::id));
    let source = Source::Fetched(holder.as_str().into());
    let outcomes = matrix.intake.submit(source, Priority::Live, events).await.unwrap_or_default();
    if !redacted.is_empty() {
        fetch_whole(&matrix, &room, &holder, redacted).await;
    }
    let is_new = |it| matches!(it, Some(Inserted::Resolved | Inserted::Waiting));
    if !outcomes.iter().flatten().any(|saved| is_new(saved.inserted)) {
        room.spawn(hidden_demotions::fetch(matrix.clone(), room.clone(), holder.clone()));
    }
    let is_full = outcomes.iter().any(|it| it.as_ref().is_err_and(|it| it.retry_after().is_some()));
    if is_full && (matrix.is_follower(&room, &holder) || took_our_join(&room, &holder).await) {
        room.spawn(bridge(matrix, room.clone(), holder));
    }
    outcomes
}

/// Takes missing events that came `redacted`, and count only whole, from the state before a child.
async fn fetch_whole(
    matrix: &Matrix,
    room: &RoomHandle,
    holder: &ServerName,
    redacted: Vec<EventId>,
) {
    let (name, reading) = (holder.clone(), Arc::new(()));
    let read = (Instant::now(), Arc::downgrade(&reading));
    let choose = move |room: &mut LiveRoom| {
        let child = waiter_known_to(room, &name, &redacted);
        let (StateReads(reads), pause) =
            (room.lasting_slot(), *Timers::DEFAULT.sync.whole_copies.start());
        reads.retain(|_, (at, reading)| at.elapsed() < pause || reading.strong_count() > 0);
        let child = child.filter(|_| !reads.contains_key(&name));
        reads.extend(child.map(|_| (name, read)));
        Ok(child)
    };
    let Ok(Some(child)) = room.run(Priority::Live, choose).await else { return };
    let outcome = Backfill::new(matrix, room, holder).take_from_state(child).await;
    let (name, is_vain) = (holder.clone(), !matches!(outcome, Ok(true)));
    let note = move |room: &mut LiveRoom| {
        let StateReads(reads) = room.lasting_slot();
        reads.remove(&name);
        reads.extend(is_vain.then(|| (name, (Instant::now(), Weak::new()))));
        Ok(())
    };
    let _ = room.run(Priority::Live, note).await;
    if is_vain {
        tracing::info!(room = room.room_id().as_str(), %holder, ?outcome, "cannot fetch a redacted ancestor whole");
    } else {
        let sync = matrix.sync.room(room);
        sync.tell_partners();
        sync.ask_for_ancestors(holder);
    }
}

async fn took_our_join(room: &RoomHandle, server: &ServerName) -> bool {
    let server = server.to_owned();
    let role = room.run(Priority::Live, move |room| role_as_source(room, &server)).await;
    matches!(role, Ok(Role::TookOurJoin))
}

/// Fills a gap from its oldest end. It runs as a task of its own, so that a slow server does not
/// hold up other requests for ancestors.
async fn bridge(matrix: Matrix, room: RoomHandle, holder: ServerName) {
    let lock = |room: &mut LiveRoom| Ok(room.slot::<GapLock>().0.0.clone().try_lock_owned());
    let Ok(Ok(_alone)) = room.run(Priority::Live, lock).await else { return };
    if let Err(error) = Backfill::new(&matrix, &room, &holder).bridge().await {
        tracing::info!(room = room.room_id().as_str(), holder = holder.as_str(), %error, "cannot fill a long gap");
    }
    matrix.sync.room(&room).tell_partners();
    // A gap that cannot be filled is not walked all the time.
    tokio::time::sleep(*Timers::DEFAULT.sync.whole_copies.start()).await;
}
