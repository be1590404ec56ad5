//! Taking assumptions out of a room's log.

use roomstate_resolve::{Event, Label, World};

use crate::entry::{self, ASSUMED, JUDGEMENT, RESOLVED, WAITING};
use crate::{Log, Position, Room, RoomError};

impl<L: Log> Room<L> {
    /// The room as it would be had nothing been assumed. Copies that were taken on trust go, and all
    /// other events from the first assumed one on are resolved anew, or wait. So positions change.
    pub fn without_assumptions(self) -> Result<Self, RoomError> {
        let Some(first) = self.first_assumed() else { return Ok(self) };
        self.without_assumptions_from(first)
    }

    /// The same for the assumption that has put an event at this position, and for all later ones.
    pub fn without_assumptions_from(mut self, mut first: Position) -> Result<Self, RoomError> {
        while self.is_outlier_at(first.back(1)) {
            first = first.back(1);
        }
        let first = first.event();
        let (history, mut dropped, mut judgements) = (&self.dag.history, Vec::new(), Vec::new());
        self.log.scan(&mut |place, record| {
            let is_dropped = match record.first().copied() {
                kind if dropped.is_empty() && kind != Some(ASSUMED) => false,
                Some(WAITING) => false,
                Some(ASSUMED | RESOLVED) => entry::read_resolved(record, history)
                    .is_ok_and(|(it, _)| history.find(&it.link.id) >= Some(first)),
                Some(JUDGEMENT) => {
                    let judgement = entry::read_judgement(record, history).ok();
                    let later = judgement.filter(|it| it.redaction >= first || it.is_provisional);
                    let lasting = later.as_ref().filter(|it| !it.is_provisional);
                    judgements
                        .extend(lasting.map(|it| (history.id(it.redaction), it.target, it.reach)));
                    later.is_some()
                }
                _ => entry::is_derived(record),
            };
            dropped.extend(is_dropped.then_some(place));
            Ok(())
        })?;
        let mut unaffected = Vec::new();
        for event in (first.index()..self.len()).map(Event::from_index) {
            let (entry, pdu) = self.read_stored(event)?;
            if entry.on_trust.is_none_or(|it| it.is_verified) {
                self.write_waiting(&pdu)?;
                let is_earlier =
                    |it: Label| it.own.is_none() && it.newest.is_some_and(|it| it < first);
                unaffected
                    .extend(self.dag.history.label(event).is_none_or(is_earlier).then(|| pdu.id()));
            }
        }
        dropped.into_iter().try_for_each(|place| self.log.remove(place))?;

        let mut room = Self::restore(self.into_log())?;
        // The room's owner decides when it is the turn of an event that was never resolved.
        room.postpone_woken(true);
        unaffected.iter().try_for_each(|id| room.resume(id))?;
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
