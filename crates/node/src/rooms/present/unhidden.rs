//! Events that a ban, a kick, a mute or a join rule hid, and that count again since it has lost or ended.
//!
//! A timeline judges each event as it passes. So whoever follows one has to be told of these, and of those
//! whose content a waiting redaction has hidden for a while.

use std::collections::{BTreeSet, HashMap};

use roomstate_event::EventId;
use roomstate_protocol::parents::{Effect, Position};
use roomstate_protocol::sync::wire::unpack_ids;
use roomstate_room::{Membership, Restrictions, Room, StateId};
use roomstate_store::Database;
use roomstate_store::tables::{HIDDEN_EVENTS, PRESENT_STATE, SHOWN_AGAIN};

use super::access::{JOIN_RULES, MEMBER};
use super::{Present, read, write};
use crate::JobError;

const UNHIDINGS_KEY: &str = "unhidings";
const MAX_UNHIDINGS_KEPT: usize = 256;

/// The two tables, once they have been loaded.
#[derive(Default)]
pub(super) struct Hidden {
    by_sender: Option<HashMap<String, BTreeSet<Position>>>,
    shown_again: Option<Vec<EventId>>,
}

impl Hidden {
    fn shown_again(&mut self, room: &mut Room<Database>) -> Result<&mut Vec<EventId>, JobError> {
        let mut ids = Vec::new();
        if self.shown_again.is_none() {
            room.log_mut().each(SHOWN_AGAIN, |_, id| ids.extend(unpack_ids(id)))?;
        }
        Ok(self.shown_again.get_or_insert(ids))
    }

    fn by_sender(
        &mut self,
        room: &mut Room<Database>,
    ) -> Result<&mut HashMap<String, BTreeSet<Position>>, JobError> {
        let mut ids = Vec::new();
        if self.by_sender.is_none() {
            room.log_mut().each(HIDDEN_EVENTS, |id, _| ids.extend(unpack_ids(id)))?;
        }
        let by_sender = self.by_sender.get_or_insert_default();
        for event in ids.iter().filter_map(|id| room.position(id)) {
            by_sender.entry(room.sender_at(event).into()).or_default().insert(event);
        }
        Ok(by_sender)
    }
}

impl Present<'_> {
    /// Notes that a reader is not shown an event. Otherwise every join would need a search of the log.
    pub(super) fn note_hidden(&mut self, event: Position) -> Result<(), JobError> {
        let by_sender = self.memory.hidden.by_sender(self.room)?;
        if by_sender.entry(self.room.sender_at(event).into()).or_default().insert(event) {
            let id = self.room.id_at(event);
            self.room.log_mut().put(HIDDEN_EVENTS, id.as_bytes(), &[])?;
        }
        Ok(())
    }

    /// Whether there is any such event.
    pub(super) fn has_hidden_events(&mut self) -> Result<bool, JobError> {
        Ok(!self.memory.hidden.by_sender(self.room)?.is_empty())
    }

    /// Those of the events before `end` that the first state hides, and the second does not.
    pub fn unhidden(&mut self, [before, after]: [StateId; 2], end: Position) -> Vec<Position> {
        let room = &mut *self.room;
        // A failure of the disk surfaces in the commit.
        let noted = self.memory.hidden.by_sender(room).ok();
        let mut suspects = BTreeSet::new();
        for (event_type, key) in
            room.differing_keys([before, after], usize::MAX).unwrap_or_default()
        {
            match (&noted, &*event_type) {
                (Some(noted), MEMBER) => suspects.extend(noted.get(&key).into_iter().flatten()),
                (Some(noted), JOIN_RULES | "m.room.power_levels") => {
                    suspects.extend(noted.values().flatten())
                }
                _ => {}
            }
            let [Some(old), new] = [before, after]
                .map(|it| room.get(it, &event_type, &key).and_then(|id| room.position(&id)))
            else {
                continue;
            };
            if new.is_some_and(|new| room.line(new).find(|&it| it <= old) == Some(old)) {
                continue;
            }
            match room.membership_at(old) {
                Some(Membership::Join) => {}
                Some(_) => suspects.extend(room.messages_of(&key)),
                None if room.effect_at(old) == Effect::Restricts => suspects.extend(
                    room.events_between(&room.heads(), &[room.id_at(old)], usize::MAX, usize::MAX),
                ),
                None => {}
            }
        }
        suspects.retain(|&it| {
            it < end && room.effect_at(it) == Effect::Message && !room.is_outlier_at(it)
        });
        let hidden = hidden_by(room, before, &suspects);
        Vec::from_iter(&hidden - &hidden_by(room, after, &hidden))
    }

    /// The events whose content a waiting redaction has hidden and then given back, in that order.
    pub fn shown_again(&mut self) -> Result<&[EventId], JobError> {
        Ok(self.memory.hidden.shown_again(self.room)?)
    }

    pub(in crate::rooms) fn note_shown_again(&mut self, id: EventId) -> Result<(), JobError> {
        let ids = self.memory.hidden.shown_again(self.room)?;
        let number = ids.len() as u64;
        self.room.log_mut().put(SHOWN_AGAIN, &number.to_be_bytes(), id.as_bytes())?;
        ids.push(id);
        Ok(())
    }

    /// Whether events have been unhidden while the log ended at `start` or later, and before `end`.
    pub(crate) fn has_unhidden(
        &mut self,
        start: Position,
        end: Position,
    ) -> Result<bool, JobError> {
        let lengths: Vec<usize> = read(self.room, PRESENT_STATE, UNHIDINGS_KEY)?;
        let may_be_forgotten = lengths.len() == MAX_UNHIDINGS_KEPT && start.index() < lengths[0];
        Ok(may_be_forgotten || lengths.iter().any(|it| (start.index()..end.index()).contains(it)))
    }

    pub(super) fn note_unhidden(&mut self, states: [StateId; 2]) -> Result<(), JobError> {
        if self.unhidden(states, self.room.end()).is_empty() {
            return Ok(());
        }
        self.note_unhiding(self.room.len())
    }

    /// Tells whoever follows the timeline from a log of this length that it lacks something earlier.
    pub(in crate::rooms) fn note_unhiding(&mut self, length: usize) -> Result<(), JobError> {
        let mut lengths: Vec<usize> = read(self.room, PRESENT_STATE, UNHIDINGS_KEY)?;
        lengths.push(length);
        lengths.dedup();
        lengths.drain(..lengths.len().saturating_sub(MAX_UNHIDINGS_KEPT));
        write(self.room, PRESENT_STATE, UNHIDINGS_KEY, &lengths)
    }
}

fn hidden_by(
    room: &mut Room<Database>,
    state: StateId,
    events: &BTreeSet<Position>,
) -> BTreeSet<Position> {
    if events.is_empty() {
        return BTreeSet::new();
    }
    let events = Vec::from_iter(events.iter().copied());
    let forbidding = events.iter().zip(room.forbidding(state, &Restrictions::default(), &events));
    let pairs = Vec::from_iter(
        forbidding.flat_map(|(&event, all)| all.into_iter().map(move |it| [event, it])),
    );
    pairs
        .iter()
        .zip(room.precede(&pairs))
        .filter(|it| !it.1)
        .map(|([event, _], _)| *event)
        .collect()
}
