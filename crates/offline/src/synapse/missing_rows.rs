//! Rows that a database must have, by what its other tables say. Without them there is nothing to
//! compare, which must not pass for agreement.

use std::collections::HashSet;

use roomstate_event::EventId;
use roomstate_room::reconstruction::{EntryNumber, Stored};

use super::connection::Connection;
use super::event_id;
use crate::{InputError, MissingRows};

/// `timeline` has the events that are no outliers, and `current` the stored current state. If the
/// tables say that Synapse has left the room, its name is returned too. The events must bear that out.
pub fn in_room(
    connection: &mut Connection,
    room_id: &str,
    stored: &Stored,
    timeline: &[EventId],
    current: &[EntryNumber],
) -> Result<(MissingRows, Option<String>), InputError> {
    let mut missing = MissingRows::default();
    let stateless = timeline.iter().filter(|id| !stored.states.contains_key(*id));
    missing.add("event_to_state_groups", stateless.count());
    // Synapse may delete the current state and the extremities of a room that it has left.
    if current.is_empty() && !has_local_member(connection, room_id)? {
        // An invite or a failed join leaves only outliers, which may have an old join among them.
        if timeline.is_empty() && stored.extremities.is_empty() {
            return Ok((missing, None));
        }
        let server = server_name(connection)?;
        missing.add("users", server.is_none().into());
        return Ok((missing, server));
    }
    missing.add("current_state_events", current.is_empty().into());
    let mut unusable = HashSet::<_>::from_iter(&stored.extremities);
    timeline.iter().for_each(|id| _ = unusable.remove(id));
    let unusable = unusable.len() + usize::from(stored.extremities.is_empty());
    missing.add("event_forward_extremities", unusable);
    Ok((missing, None))
}

/// The events that have a stored state or are forward extremities, but have no row in `events`.
/// A purge deletes all of those rows together.
pub fn lost_events(connection: &mut Connection, room_id: &str) -> Result<Vec<EventId>, InputError> {
    let query = "\
        SELECT named.event_id FROM (
            SELECT g.event_id FROM state_groups s
            JOIN event_to_state_groups g ON g.state_group = s.id WHERE s.room_id = $1
            UNION SELECT event_id FROM event_forward_extremities WHERE room_id = $1
        ) named
        LEFT JOIN events e ON e.event_id = named.event_id AND e.room_id = $1
        WHERE e.event_id IS NULL";
    connection.rows(query, &[room_id], |row| event_id(row.text(0)))
}

fn has_local_member(connection: &mut Connection, room_id: &str) -> Result<bool, InputError> {
    let query = "SELECT room_id FROM local_current_membership \
                 WHERE room_id = $1 AND membership = 'join' LIMIT 1";
    Ok(!connection.rows(query, &[room_id], |_| ())?.is_empty())
}

/// Synapse does not store its name, but all of its users have it.
fn server_name(connection: &mut Connection) -> Result<Option<String>, InputError> {
    let users =
        connection.rows("SELECT name FROM users LIMIT 1", &[], |row| row.text(0).to_owned())?;
    Ok(users.first().and_then(|user| Some(user.split_once(':')?.1.into())))
}
