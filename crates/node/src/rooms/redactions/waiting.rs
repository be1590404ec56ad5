//! Redactions that wait for ancestors, or for the end of a restart.
//!
//! Behind a gap that may last for ever. So one *hides* its target if its sender could have redacted that
//! when it came. It erases nothing, since the missing events may reject it. The hiding ends when the
//! redaction is judged, rejected or dropped.

use std::collections::{BTreeMap, BTreeSet};

use roomstate_event::EventId;
use roomstate_room::{Position, Reach};
use roomstate_store::tables::WAITING_REDACTIONS;

use super::{ORDERED_AT_ONCE, Order, present_reach, reach_of};
use crate::JobError;
use crate::rooms::redaction_limits::earlier_limit;
use crate::rooms::{LiveRoom, Standing};

/// The redactions that hide their targets, with those.
#[derive(Default)]
struct Hiding {
    targets: BTreeMap<EventId, EventId>,
    /// The resolved and the waiting events, and whether any was unjudged, at the last look.
    seen: Option<(usize, usize, bool)>,
    /// The unjudged redactions that have been looked at since the restart.
    tried: BTreeSet<Position>,
}

/// Has the room hide just what it should. A room that `is_behind` has no present to judge new ones by.
pub(super) fn update(room: &mut LiveRoom, is_behind: bool) -> Result<(), JobError> {
    let new = if is_behind { Vec::new() } else { room.take_newly_waiting_redactions() };
    let counts = Some((room.len(), room.waiting_len(), room.unjudged_redaction().is_some()));
    room.with_slot(|hiding: &mut Hiding, room| {
        if hiding.seen.is_none() {
            hiding.load(room)?;
        }
        match std::mem::replace(&mut hiding.seen, counts) == counts && new.is_empty() {
            true => Ok(()),
            false => hiding.end_settled(room),
        }
    })?;
    if room.standing() == Standing::Consulting {
        hide_unjudged(room)?;
    }
    for id in new {
        // A withdrawal is the operator's way to undo what an assumption has hidden.
        if earlier_limit(room, &id)?.is_none() {
            hide_targets(room, &[id])?;
        }
    }
    Ok(())
}

/// After a restart a room judges nothing for some seconds, and yet answers other servers. Meanwhile each
/// redaction hides what it would erase if the room had caught up now.
fn hide_unjudged(room: &mut LiveRoom) -> Result<(), JobError> {
    let (Hiding { tried, .. }, events) = room.slot();
    let new = Vec::from_iter(events.unjudged_redactions().filter(|it| !tried.contains(it)));
    for new in new.chunks(ORDERED_AT_ONCE) {
        let (state, restrictions) =
            (room.present().state()?, room.present().restrictions_for_redactions()?);
        let order = Order::by_descent(room, new.iter().copied());
        for &position in new {
            let (reach, _) = reach_of(room, position, (state, &restrictions), &order)?;
            let redaction = room.event_at(position)?;
            if let Some(target) = room.target_at(position)?.filter(|_| reach != Reach::Nobody) {
                let origin = (reach == Reach::OwnServer).then(|| redaction.origin().into());
                room.slot::<Hiding>().0.targets.insert(redaction.id(), target);
                room.hide_for(redaction.id(), target, origin);
            }
            room.slot::<Hiding>().0.tried.insert(position);
        }
    }
    Ok(())
}

/// Has the waiting redactions among some events hide what their senders could redact now.
pub(super) fn hide_targets(room: &mut LiveRoom, ids: &[EventId]) -> Result<(), JobError> {
    for &id in ids {
        if !room.is_waiting(&id) {
            continue;
        }
        let Some(redaction) = room.stored_copy(&id)? else { continue };
        let Some(target) = redaction.redacts() else { continue };
        if matches!(room.check_against_auth_events(&redaction), Some(Err(_))) {
            continue;
        }
        let is_new = !room.slot::<Hiding>().0.targets.contains_key(&id);
        let limit = earlier_limit(room, &id)?.unwrap_or(Reach::Anybody);
        let origin = match present_reach(room, redaction.sender())?.min(limit) {
            Reach::Anybody => None,
            Reach::OwnServer if is_new => Some(redaction.origin()),
            _ => continue,
        };
        let row = [target.as_bytes(), origin.unwrap_or_default().as_bytes()].concat();
        room.log_mut().put(WAITING_REDACTIONS, id.as_bytes(), &row)?;
        room.slot::<Hiding>().0.targets.insert(id, target);
        room.hide_for(id, target, origin.map(String::from));
    }
    Ok(())
}

impl Hiding {
    fn load(&mut self, room: &mut LiveRoom) -> Result<(), JobError> {
        let mut rows = Vec::new();
        room.log_mut().each(WAITING_REDACTIONS, |id, row| {
            if let (Ok(id), Some((target, origin))) = (id.try_into(), row.split_first_chunk()) {
                let origin = (!origin.is_empty()).then(|| String::from_utf8_lossy(origin).into());
                rows.push((EventId::from_bytes(id), EventId::from_bytes(*target), origin));
            }
        })?;
        for (id, target, origin) in rows {
            self.targets.insert(id, target);
            room.hide_for(id, target, origin);
        }
        Ok(())
    }

    fn end_settled(&mut self, room: &mut LiveRoom) -> Result<(), JobError> {
        let woken = self.targets.iter().filter(|(id, _)| !room.is_waiting(id));
        for (id, target) in Vec::from_iter(woken.map(|(id, target)| (*id, *target))) {
            if room.position(&id).map(|it| room.reach_at(it)).transpose()? != Some(None) {
                room.log_mut().delete(WAITING_REDACTIONS, id.as_bytes())?;
                let was_hidden = room.event(&target)?.is_some_and(|it| !it.is_whole());
                room.stop_hiding_for(&id, &target);
                self.targets.remove(&id);
                if room.event(&target)?.is_some_and(|it| it.is_whole() && was_hidden) {
                    let length = room.len() - usize::from(room.position(&id).is_some());
                    room.present().note_unhiding(length)?;
                    room.present().note_shown_again(target)?;
                }
            }
        }
        Ok(())
    }
}
