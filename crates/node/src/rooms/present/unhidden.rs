//! Events that a ban, a kick, a mute or a join rule hid, and that count again since it has lost.
//!
//! A timeline judges each event as it passes. So whoever follows one has to be told of these.

use std::collections::{BTreeSet, HashSet};

use roomstate_protocol::parents::{Effect, Position};
use roomstate_room::{Membership, Restrictions, Room, StateId};
use roomstate_store::Database;

use super::{Present, TABLE, read, write};
use crate::JobError;

const UNHIDINGS_KEY: &str = "unhidings";
const MAX_UNHIDINGS_KEPT: usize = 256;

impl Present<'_> {
    /// Those of the events before `end` that the first state hides, by an entry which the second has lost.
    /// What evades a restriction that was merely lifted stays hidden.
    pub fn unhidden(&mut self, [before, after]: [StateId; 2], end: Position) -> Vec<Position> {
        let room = &mut *self.room;
        let (mut users, mut suspects) = (HashSet::new(), BTreeSet::new());
        for (event_type, key) in
            room.differing_keys([before, after], usize::MAX).unwrap_or_default()
        {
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
                Some(_) => drop(users.insert(key)),
                None if room.effect_at(old) == Effect::Restricts => suspects.extend(
                    room.events_between(&room.heads(), &[room.id_at(old)], usize::MAX, usize::MAX),
                ),
                None => {}
            }
        }
        if !users.is_empty() {
            suspects.extend(
                Position::FIRST.until(end).filter(|&it| users.contains(room.sender_at(it))),
            );
        }
        suspects.retain(|&it| {
            it < end && room.effect_at(it) == Effect::Message && !room.is_outlier_at(it)
        });
        let hidden = hidden_by(room, before, &suspects);
        Vec::from_iter(&hidden - &hidden_by(room, after, &hidden))
    }

    /// Whether events have been unhidden while the log ended at `start` or later, and before `end`.
    pub(crate) fn has_unhidden(
        &mut self,
        start: Position,
        end: Position,
    ) -> Result<bool, JobError> {
        let lengths: Vec<usize> = read(self.room, TABLE, UNHIDINGS_KEY)?;
        let may_be_forgotten = lengths.len() == MAX_UNHIDINGS_KEPT && start.index() < lengths[0];
        Ok(may_be_forgotten || lengths.iter().any(|it| (start.index()..end.index()).contains(it)))
    }

    pub(super) fn note_unhidden(&mut self, states: [StateId; 2]) -> Result<(), JobError> {
        if self.unhidden(states, self.room.end()).is_empty() {
            return Ok(());
        }
        let mut lengths: Vec<usize> = read(self.room, TABLE, UNHIDINGS_KEY)?;
        lengths.push(self.room.len());
        lengths.drain(..lengths.len().saturating_sub(MAX_UNHIDINGS_KEPT));
        write(self.room, TABLE, UNHIDINGS_KEY, &lengths)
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
