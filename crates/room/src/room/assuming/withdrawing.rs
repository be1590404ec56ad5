//! Taking every assumption out of a room's log.

use roomstate_resolve::{Event, World};

use crate::entry::{self, ASSUMED, JUDGEMENT, RESOLVED, WAITING};
use crate::{Log, Room, RoomError};

impl<L: Log> Room<L> {
    /// The room as it would be had nothing been assumed. Copies that were taken on trust go, and all
    /// other events from the first assumed one on are resolved anew, or wait. So positions change.
    pub fn without_assumptions(mut self) -> Result<Self, RoomError> {
        let Some(first) = self.dag.history.first_assumed() else { return Ok(self) };
        let (history, mut dropped, mut judgements) = (&self.dag.history, Vec::new(), Vec::new());
        self.log.scan(&mut |place, record| {
            let is_dropped = match record.first().copied() {
                Some(ASSUMED) => true,
                _ if dropped.is_empty() => false,
                Some(WAITING) => false,
                Some(RESOLVED) => entry::read_resolved(record, history)
                    .is_ok_and(|(it, _)| history.find(&it.link.id) >= Some(first)),
                Some(JUDGEMENT) => {
                    let judgement = entry::read_judgement(record, history).ok();
                    let later = judgement.filter(|it| it.redaction >= first);
                    let later = later.map(|it| (history.id(it.redaction), it.target, it.reach));
                    judgements.extend(later);
                    later.is_some()
                }
                _ => entry::is_derived(record),
            };
            dropped.extend(is_dropped.then_some(place));
            Ok(())
        })?;
        let mut sealed = Vec::new();
        for event in (first.index()..self.len()).map(Event::from_index) {
            let (entry, pdu) = self.read_stored(event)?;
            if entry.on_trust.is_none_or(|it| it.is_verified) {
                self.write_waiting(&pdu)?;
                sealed.extend(self.dag.history.label(event).is_none().then(|| pdu.id()));
            }
        }
        dropped.into_iter().try_for_each(|place| self.log.remove(place))?;

        let mut room = Self::restore(self.into_log())?;
        // The room's owner decides when it is the turn of an event that was never resolved.
        room.postpone_woken(true);
        sealed.iter().try_for_each(|id| room.resume(id))?;
        room.postpone_woken(false);
        for (redaction, target, reach) in judgements {
            // A redaction that has to wait is judged anew.
            if let Some(position) = room.position(&redaction) {
                room.judge_naming(position, target, reach)?;
            }
        }
        Ok(room)
    }
}
