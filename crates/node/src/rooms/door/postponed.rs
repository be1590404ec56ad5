//! Resolving the events whose last ancestor has arrived.
//!
//! A remote server can stack up any amount of work behind one missing event. So its events are
//! judged and charged one by one when they wake, just as if they had been delivered then, and those
//! that do not fit into the job or the budget are left to a task of the room's own.

use std::time::Duration;

use roomstate_event::EventId;
use roomstate_federation::{now, sleep_until};
use roomstate_protocol::Time;
use roomstate_protocol::admission::OwnMembership;
use roomstate_protocol::budget::Cost;

use super::{Entry, TIMERS, check_against_own_past, in_merge_budget, merge_wait};
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// Gives postponed events their turns and lets waiting ones expire, behind all live jobs.
pub async fn keep_resuming(room: RoomHandle) {
    let mut due = room.watch_door();
    loop {
        let time = *due.borrow_and_update();
        tokio::select! {
            biased;
            _ = due.changed() => {}
            () = sleep_until(time) => {
                if room.run_admitted(Priority::Backlog, 1, resume_all).await.is_err() {
                    sleep_until(Some(now().time + TIMERS.retry_hint)).await;
                }
            }
        }
    }
}

/// Resolves the events that were postponed since the last look, as far as they are cheap and fit
/// into a job that `began` then.
pub(super) fn resume_new(room: &mut LiveRoom, began: Time) -> Result<(), JobError> {
    resume(room, began, false)
}

fn resume_all(room: &mut LiveRoom) -> Result<(), JobError> {
    room.door.ledger.expire(&mut room.room, now().time)?;
    (room.door.queued, room.door.due) = (0, room.door.ledger.expiry());
    resume(room, now().time, true)
}

fn resume(room: &mut LiveRoom, began: Time, is_turn: bool) -> Result<(), JobError> {
    while let Some(&id) = room.postponed().get(room.door.queued) {
        let wait = match room.door.ledger.get(&id).cloned() {
            None => room.room.resume(&id).map(|()| None)?,
            Some(entry) if entry.not_before > began => Some(entry.not_before.since(now().time)),
            Some(_) if now().since(began) >= TIMERS.delivery_slice => Some(Duration::ZERO),
            Some(entry) => {
                let (looked_at, wait) = (now().time, resume_charged(room, &id, &entry, is_turn)?);
                room.context.charge(&entry.sender, Cost { time: now().since(looked_at), bytes: 0 });
                wait
            }
        };
        if let Some(wait) = wait {
            room.door.queued += 1;
            let turn = now().time + wait;
            room.door.ledger.put_off(&id, turn);
            room.door.wake_at(Some(turn));
            room.context.metrics.postponed_events.inc_by((!is_turn).into());
        }
    }
    Ok(())
}

/// Resolves or drops a remote server's event, or returns how long it has to wait.
fn resume_charged(
    room: &mut LiveRoom,
    id: &EventId,
    entry: &Entry,
    is_turn: bool,
) -> Result<Option<Duration>, JobError> {
    if let Some(wait) = room.context.budget.lock().wait(now().time, &entry.sender) {
        return Ok(Some(wait));
    }
    let (event, is_cited) = (room.held(id)?, room.is_awaited(id));
    // The room took it while it could not tell who is in it, and its deliverer has turned out not to be.
    let is_from_stranger = entry.must_be_accepted
        && OwnMembership::of(&event, &entry.sender.name).is_none()
        && !room.has_heard_of(&entry.sender.name);
    let is_invalid = is_from_stranger
        || !is_cited && matches!(room.check_against_auth_events(&event), Some(Err(_)));
    let is_costly = !is_invalid && room.is_costly(event.prev_events())?;
    let wait = merge_wait(room, &event, is_costly);
    if let Some(wait) = wait.or((is_costly && !is_turn).then_some(Duration::ZERO)) {
        return Ok(Some(wait));
    }
    in_merge_budget(room, &event, is_costly, |room| {
        let must_be_accepted = entry.must_be_accepted && !is_cited;
        if is_invalid || must_be_accepted && check_against_own_past(room, &event).is_err() {
            room.context.metrics.dropped_events.inc();
            room.room.discard(id).map(drop)
        } else {
            room.room.resume(id)
        }
    })?;
    room.door.ledger.remove(&mut room.room, id)?;
    Ok(None)
}
