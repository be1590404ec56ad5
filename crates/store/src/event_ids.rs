//! A second list of a room's event IDs, on other pages than its log.
//!
//! A record names its parents by position, and only their own records have their IDs. Without this
//! list, an intact event could not be rebuilt once its parent or one of its auth events is lost.

use std::io;

use roomstate_event::EventId;
use roomstate_room::{Position, Room};

use crate::event_sum::EventSum;
use crate::tables::STORED_IDS;
use crate::{Database, Remains};

/// A row's key is its number, big-endian.
const IDS_IN_A_ROW: usize = 16;

/// The events that a room's file lists.
pub(crate) fn sum_of_listed(database: &mut Database) -> io::Result<EventSum> {
    let mut all = EventSum::default();
    database.each(STORED_IDS, |_, ids| all = ids.as_chunks().0.iter().fold(all, EventSum::with))?;
    Ok(all)
}

/// Has the next commits note which events the room has, if it `is_current` and an export would have
/// them all. An import in the place of this folder can then tell that it lacks none.
pub fn note_events(room: &mut Room<Database>, is_current: bool) {
    let so_far = room.log_mut().events.unwrap_or_default();
    let new = (so_far.count as usize..room.len()).map(|it| room.id_at(Position::new(it)));
    let is_noted = is_current && room.waiting_len() == 0;
    // Only a withdrawal of assumptions moves events.
    let all =
        (!room.has_assumed_events()).then(|| new.fold(so_far, |it, id| it.with(id.as_bytes())));
    (room.log_mut().events, room.log_mut().are_events_noted) = (all, is_noted);
}

/// Adds the events that have resolved since the last time. The caller commits.
pub fn list_event_ids(room: &mut Room<Database>) -> io::Result<()> {
    let row = |room: &Room<Database>, number: usize| {
        let positions = number * IDS_IN_A_ROW..room.len().min((number + 1) * IDS_IN_A_ROW);
        let ids = positions.flat_map(|it| *room.id_at(Position::new(it)).as_bytes());
        ((number as u32).to_be_bytes(), Vec::from_iter(ids))
    };
    let rows = room.len().div_ceil(IDS_IN_A_ROW);
    let mut first = rows;
    while first > 0 {
        let (key, ids) = row(room, first - 1);
        if room.log_mut().get(STORED_IDS, &key)? == Some(ids) {
            break;
        }
        first -= 1;
    }
    (first..rows).try_for_each(|number| {
        let (key, ids) = row(room, number);
        room.log_mut().put(STORED_IDS, &key, &ids)
    })
}

/// What is left of the list, by position.
pub(crate) fn listed_in(remains: &Remains) -> io::Result<Vec<Option<EventId>>> {
    let mut listed = Vec::new();
    remains.each_row(|table, key, ids| {
        if table == STORED_IDS.name()
            && let Ok(number) = key.try_into()
        {
            let first = u32::from_be_bytes(number) as usize * IDS_IN_A_ROW;
            listed.resize(listed.len().max(first + IDS_IN_A_ROW), None);
            let ids = ids.as_chunks().0.iter().map(|id| Some(EventId::from_bytes(*id)));
            listed[first..].iter_mut().zip(ids).for_each(|(slot, id)| *slot = id);
        }
        Ok(())
    })?;
    Ok(listed)
}
