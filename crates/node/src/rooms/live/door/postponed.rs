//! Resolving the events whose last ancestor has arrived.
//!
//! A remote server can stack up any amount of work behind one missing event. So its events are
//! judged and charged one by one when they wake, just as if they had been delivered then, and those
//! that do not fit into the job or the budget are left to a task of the room's own.

use std::time::Duration;

use roomstate_event::{EventId, Pdu};
use roomstate_federation::now;
use roomstate_protocol::Time;
use roomstate_protocol::admission::{OwnMembership, Sender, Source};
use roomstate_protocol::budget::Cost;
use roomstate_protocol::merges::Need;

use super::beside::{self, Begun};
use super::sponsors::Sponsor;
use super::turn::Turn;
use super::{
    Entry, TIMERS, check_against_own_past, fetched_joins, in_merge_budget, late_joins, work,
};
use crate::{JobError, LiveRoom, Standing};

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

/// Gives every postponed event that is due its turn. Returns the merges that have begun.
pub(crate) fn resume_all(room: &mut LiveRoom) -> Result<Vec<Begun>, JobError> {
    fetched_joins::enter_in_ledger(room)?;
    let LiveRoom { door, room: inner, .. } = room;
    door.ledger.expire(inner, now().time)?;
    door.turns.retain(|id, _| inner.is_waiting(id));
    (door.queued, door.due) = (0, door.ledger.expiry());
    resume(room, now().time, Occasion::OwnJob)?;
    resume_sponsored(room)?;
    beside::begin(room)
}

fn resume(room: &mut LiveRoom, began: Time, occasion: Occasion) -> Result<(), JobError> {
    while let Some(&id) = room.postponed().get(room.door.queued) {
        let turn = match (room.door.turns.remove(&id), room.door.ledger.get(&id).cloned()) {
            (Some(Turn::At(time)), _) if time > began => Some(Turn::At(time)),
            (Some(Turn::AfterMerge), _) => Some(Turn::AfterMerge),
            (_, None) if occasion == Occasion::Operator => room.room.resume(&id).map(|()| None)?,
            (_, None) => resume_trusted(room, &id)?,
            _ if now().since(began) >= TIMERS.admission.delivery_slice => {
                Some(Turn::after(Duration::ZERO))
            }
            (_, Some(entry)) => {
                let event = room.held(&id)?;
                let need = need_of_resolved(room, &id);
                resume_charged(room, &event, &entry, (&entry.sender, need), occasion)?
            }
        };
        if let Some(turn) = turn {
            room.door.queued += 1;
            room.door.turns.insert(id, turn);
            room.door.wake_at(turn.time());
            room.context.metrics.postponed_events.inc_by((occasion != Occasion::OwnJob).into());
        }
    }
    Ok(())
}

/// Lets the sponsors, in turn, pay for the events that block theirs.
fn resume_sponsored(room: &mut LiveRoom) -> Result<(), JobError> {
    let deadline = now().time + TIMERS.admission.delivery_slice;
    for _ in 0..room.door.sponsors.len() {
        let Some(mut sponsor) = room.door.sponsors.pop_front() else { break };
        resume_for(room, &sponsor, deadline)?;
        sponsor.events.retain(|id| room.is_held_up(id));
        room.door.sponsors.extend((!sponsor.events.is_empty()).then_some(sponsor));
        if now().time >= deadline {
            room.door.wake_at(Some(now().time));
            break;
        }
    }
    Ok(())
}

fn resume_for(room: &mut LiveRoom, sponsor: &Sponsor, deadline: Time) -> Result<(), JobError> {
    let mut stuck = Vec::new();
    for id in &sponsor.events {
        while now().time < deadline
            && let Some(blocker) = room.blocker_of(id).filter(|it| !stuck.contains(it))
            && let Some(entry) = room.door.ledger.get(&blocker).cloned()
        {
            let (event, claim) =
                (room.held(&blocker)?, (&sponsor.server, need_of_resolved(room, &blocker)));
            match resume_charged(room, &event, &entry, claim, Occasion::OwnJob)? {
                Some(turn) => {
                    stuck.push(blocker);
                    room.door.wake_at(turn.time());
                }
                // The list of postponed events has changed.
                None => (room.door.queued, room.door.due) = (0, Some(now().time)),
            }
        }
    }
    Ok(())
}

fn need_of_resolved(room: &LiveRoom, id: &EventId) -> Need {
    if room.is_awaited(id) { Need::Awaited } else { Need::ResolvedElsewhere }
}

/// Resolves an event for which no remote server answers, or returns when to look at it again.
fn resume_trusted(room: &mut LiveRoom, id: &EventId) -> Result<Option<Turn>, JobError> {
    let event = room.held(id)?;
    let (payer, need) = (event.origin().into(), need_of_resolved(room, id));
    if beside::is_needed(room, event.prev_events())? {
        return ask_for_merge(room, &event, &payer, need).map(Some);
    }
    let is_costly = room.require_serving().is_ok() && room.is_costly(event.prev_events())?;
    in_merge_budget(room, &event, (&payer, need), is_costly, |room| Ok(room.room.resume(id)?))?;
    Ok(None)
}

/// Resolves or drops a remote server's event at the expense of `payer`, or returns when to look at
/// it again.
fn resume_charged(
    room: &mut LiveRoom,
    event: &Pdu,
    entry: &Entry,
    (payer, need): (&Sender, Need),
    occasion: Occasion,
) -> Result<Option<Turn>, JobError> {
    let began = now().time;
    if let Some(wait) = room.context.budget.lock().wait(began, payer) {
        return Ok(Some(Turn::after(wait)));
    }
    let turn = judge(room, event, entry, (payer, need), occasion)?;
    // Only a server that has pushed an event has an address, and it pays in full.
    let source = if payer.address.is_some() { Source::Pushed } else { Source::Fetched };
    let (source, cost) = (source(payer.clone()), Cost { time: now().since(began), bytes: 0 });
    room.context.budget.lock().charge_event(now().time, &source, event.origin(), cost);
    Ok(turn)
}

fn judge(
    room: &mut LiveRoom,
    event: &Pdu,
    entry: &Entry,
    (payer, need): (&Sender, Need),
    occasion: Occasion,
) -> Result<Option<Turn>, JobError> {
    let id = &event.id();
    // What cites an outsider's event may be no better. If it is, the event is fetched again, but
    // nobody need still have one that we said is saved.
    let is_cited = is_cited(room, id) && (!entry.must_be_accepted || entry.is_acknowledged);
    // The room took it while it could not tell who is in it, and its deliverer has turned out not to
    // be. It is too late for that if the deliverer was told that the event is saved.
    let is_from_stranger = entry.must_be_accepted
        && !entry.is_acknowledged
        && !room.has_heard_of(&entry.sender.name)
        && OwnMembership::of(event, &entry.sender.name).is_none();
    let is_too_late = match entry.late_join.filter(|_| !entry.is_acknowledged) {
        Some(came) => !late_joins::may_take(room, event, came, &entry.sender.name)?,
        None => false,
    };
    let is_invalid = is_too_late
        || !is_cited
            && (is_from_stranger || matches!(room.check_against_auth_events(event), Some(Err(_))));
    let is_large = !is_invalid && beside::is_needed(room, event.prev_events())?;
    let is_costly = !is_invalid && room.is_costly(event.prev_events())?;
    if !work::admit_woken(room, event, entry, is_large || is_costly)? {
        room.room.discard_postponed(id)?;
        room.door.ledger.remove(&mut room.room, id)?;
        return Ok(None);
    }
    if is_large {
        // The pull asks for the merges that the room needs to catch up. No other may prolong that.
        if room.standing() == Standing::Behind {
            return Ok(Some(Turn::after(TIMERS.retry_hint)));
        }
        return ask_for_merge(room, event, payer, need).map(Some);
    }
    if is_costly && occasion != Occasion::OwnJob {
        return Ok(Some(Turn::after(Duration::ZERO)));
    }
    let began = now().time;
    in_merge_budget(room, event, (payer, need), is_costly, |room| {
        let must_be_accepted = entry.must_be_accepted && !is_cited;
        if is_invalid || must_be_accepted && check_against_own_past(room, event).is_err() {
            room.context.metrics.dropped_events.inc();
            Ok(room.room.discard_postponed(id)?)
        } else {
            Ok(room.room.resume(id)?)
        }
    })?;
    work::charge_woken(room, entry, now().since(began));
    room.door.ledger.remove(&mut room.room, id)?;
    Ok(None)
}

/// Whether a waiting or a parked event cites this one. Until the parked ones are read, one may.
fn is_cited(room: &LiveRoom, id: &EventId) -> bool {
    room.is_awaited(id) || room.context.parked().is_none_or(|parked| parked.cites(id))
}

fn ask_for_merge(
    room: &mut LiveRoom,
    event: &Pdu,
    payer: &Sender,
    need: Need,
) -> Result<Turn, JobError> {
    beside::ask(room, event.prev_events(), event.origin(), payer, need)?;
    Ok(Turn::AfterMerge)
}
