//! Resolving the events whose last ancestor has arrived.
//!
//! A remote server can stack up any amount of work behind one missing event. So its events are
//! judged and charged one by one when they wake, just as if they had been delivered then, and those
//! that do not fit into the job or the budget are left to a task of the room's own.

use std::collections::HashSet;
use std::time::Duration;

use roomstate_event::{EventId, Pdu};
use roomstate_federation::now;
use roomstate_protocol::Time;
use roomstate_protocol::admission::{OwnMembership, Sender, Source};
use roomstate_protocol::budget::Cost;

use super::beside::{self, Begun};
use super::turn::Turn;
use super::{Entry, TIMERS, ancient_rest, check_against_own_past, in_merge_budget, need_of};
use crate::{JobError, LiveRoom};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Occasion {
    /// The operator is told that all which its events have woken is resolved, whatever that costs.
    Operator,
    Delivery,
    /// A job of its own, behind all live ones.
    OwnJob,
}

/// Resolves the events that were postponed since the last look, as far as they are cheap and fit
/// into a job that `began` then.
pub(super) fn resume_new(
    room: &mut LiveRoom,
    began: Time,
    source: &Source,
) -> Result<(), JobError> {
    let is_operator = matches!(source, Source::Operator);
    resume(room, began, if is_operator { Occasion::Operator } else { Occasion::Delivery })
}

/// Says that a server has `resolved` these events. If they wait here for an ancestor whose deliverer
/// is out of budget, that server pays for it instead. Otherwise an attacker could leave an event here,
/// run up a debt, and hold up all that an honest server has built on it.
pub(crate) fn take_over_debts(
    room: &mut LiveRoom,
    server: &Sender,
    resolved: &[EventId],
) -> Result<(), JobError> {
    let context = room.context.clone();
    let is_in_debt = |payer: &Sender| context.budget.lock().wait(now().time, payer).is_some();
    let is_stuck = |room: &LiveRoom, id: &EventId| {
        room.door.ledger.get(id).is_some_and(|it| is_in_debt(it.payer()))
    };
    if !room.postponed().iter().any(|id| is_stuck(room, id)) || is_in_debt(server) {
        return Ok(());
    }
    let (mut unvisited, mut visited) = (resolved.to_vec(), HashSet::new());
    while let Some(id) = unvisited.pop() {
        if room.is_held_up(&id) && visited.insert(id) {
            unvisited.extend(super::cited(&room.held(&id)?));
            if is_stuck(room, &id) {
                room.door.ledger.set_payer(&id, server.clone());
                room.door.look_again_at([&id].into_iter());
            }
        }
    }
    Ok(())
}

/// Gives every postponed event that is due its turn. Returns the merges that have begun.
pub(crate) fn resume_all(room: &mut LiveRoom) -> Result<Vec<Begun>, JobError> {
    let LiveRoom { door, room: inner, .. } = room;
    door.ledger.expire(inner, now().time)?;
    door.turns.retain(|id, _| inner.is_waiting(id));
    (door.queued, door.due) = (0, door.ledger.expiry());
    resume(room, now().time, Occasion::OwnJob)?;
    beside::begin(room)
}

fn resume(room: &mut LiveRoom, began: Time, occasion: Occasion) -> Result<(), JobError> {
    while let Some(&id) = room.postponed().get(room.door.queued) {
        let turn = match (room.door.turns.remove(&id), room.door.ledger.get(&id).cloned()) {
            (Some(Turn::At(time)), _) if time > began => Some(Turn::At(time)),
            (Some(Turn::AfterMerge), _) => Some(Turn::AfterMerge),
            (_, None) if occasion == Occasion::Operator => room.room.resume(&id).map(|()| None)?,
            (_, None) => resume_trusted(room, &id)?,
            _ if now().since(began) >= TIMERS.delivery_slice => Some(Turn::after(Duration::ZERO)),
            (_, Some(entry)) => {
                let (looked_at, event) = (now().time, room.held(&id)?);
                let turn = resume_charged(room, &event, &entry, occasion)?;
                let cost = Cost { time: now().since(looked_at), bytes: 0 };
                // Only a deliverer that has pushed the event has an address, and it pays in full.
                let source = match entry.payer().clone() {
                    payer if payer.address.is_some() => Source::Pushed(payer),
                    payer => Source::Fetched(payer),
                };
                room.context.budget.lock().charge_event(now().time, &source, event.origin(), cost);
                turn
            }
        };
        if let Some(turn) = turn {
            room.door.queued += 1;
            room.door.turns.insert(id, turn);
            if let Turn::At(time) = turn {
                room.door.wake_at(Some(time));
            }
            room.context.metrics.postponed_events.inc_by((occasion != Occasion::OwnJob).into());
        }
    }
    // An event that another waits for has a better claim to a turn.
    let awaited = room.room.take_newly_awaited();
    room.door.look_again_at(awaited.iter());
    Ok(())
}

/// Resolves an event for which no remote server answers, or returns when to look at it again.
fn resume_trusted(room: &mut LiveRoom, id: &EventId) -> Result<Option<Turn>, JobError> {
    let event = room.held(id)?;
    if beside::is_needed(room, event.prev_events())? {
        return ask_for_merge(room, &event, None).map(Some);
    }
    let is_costly = room.require_serving().is_ok() && room.is_costly(event.prev_events())?;
    in_merge_budget(room, &event, is_costly, |room| room.room.resume(id))?;
    Ok(None)
}

/// Resolves or drops a remote server's event, or returns when to look at it again.
fn resume_charged(
    room: &mut LiveRoom,
    event: &Pdu,
    entry: &Entry,
    occasion: Occasion,
) -> Result<Option<Turn>, JobError> {
    if let Some(wait) = room.context.budget.lock().wait(now().time, entry.payer()) {
        return Ok(Some(Turn::after(wait)));
    }
    let id = &event.id();
    let is_cited = room.is_awaited(id);
    // The room took it while it could not tell who is in it, and its deliverer has turned out not to be.
    let is_from_stranger = entry.must_be_accepted
        && OwnMembership::of(event, &entry.sender.name).is_none()
        && !room.has_heard_of(&entry.sender.name);
    let is_invalid = is_from_stranger
        || !is_cited && matches!(room.check_against_auth_events(event), Some(Err(_)));
    if !is_invalid && beside::is_needed(room, event.prev_events())? {
        return ask_for_merge(room, event, Some(entry.payer())).map(Some);
    }
    let is_costly = !is_invalid && room.is_costly(event.prev_events())?;
    let rest = ancient_rest(room, event, entry.payer(), is_costly);
    if !rest.is_zero() || is_costly && occasion != Occasion::OwnJob {
        return Ok(Some(Turn::after(rest)));
    }
    in_merge_budget(room, event, is_costly, |room| {
        let must_be_accepted = entry.must_be_accepted && !is_cited;
        if is_invalid || must_be_accepted && check_against_own_past(room, event).is_err() {
            room.context.metrics.dropped_events.inc();
            room.room.discard(id).map(drop)
        } else {
            room.room.resume(id)
        }
    })?;
    room.door.ledger.remove(&mut room.room, id)?;
    Ok(None)
}

/// The event's origin pays for the merge. A `deliverer` that only relays it pays a relay's share.
fn ask_for_merge(
    room: &mut LiveRoom,
    event: &Pdu,
    deliverer: Option<&Sender>,
) -> Result<Turn, JobError> {
    let need = need_of(room, event, deliverer);
    let origin = deliverer.filter(|it| it.name == *event.origin()).cloned();
    let relay = deliverer.filter(|_| origin.is_none()).cloned();
    let payers = (origin.unwrap_or(event.origin().into()), relay);
    let wait = beside::ask(room, event.prev_events(), payers, need)?;
    Ok(if wait.is_zero() { Turn::AfterMerge } else { Turn::after(wait) })
}
