//! Rows that a database must have, by what its other tables say. Without them there is nothing to
//! compare, which must not pass for agreement.

use roomstate_event::{EventId, server_of};
use roomstate_room::reconstruction::{EntryNumber, Stored};

use super::connection::Connection;
use super::event_id;
use super::extremities::{self, Arrival, Findings};
use crate::data::Claims;
use crate::{InputError, MissingRows};

/// `current` is the stored current state.
pub fn in_room(
    connection: &mut Connection,
    room_id: &str,
    stored: &Stored,
    mut events: Vec<Arrival>,
    current: &[EntryNumber],
) -> Result<(MissingRows, Claims), InputError> {
    let mut missing = MissingRows::default();
    // An event is either an outlier or has a state.
    let odd = || events.iter().filter(|it| it.is_outlier == stored.states.contains_key(&it.id));
    missing.add("event_to_state_groups", odd().filter(|it| !it.is_outlier).count());
    missing.add("events", odd().filter(|it| it.is_outlier).count());
    // Synapse deletes the current state of a room that it leaves, and later perhaps the extremities.
    let has_left = current.is_empty() && !has_local_member(connection, room_id)?;
    let has_timeline = events.iter().any(|it| !it.is_outlier);
    let Findings { faults, dropped, behind_gaps, childless } = match stored.extremities.is_empty() {
        true => {
            Findings { faults: usize::from(!(has_left && has_timeline)), ..Findings::default() }
        }
        false => extremities::check(connection, room_id, &mut events, &stored.extremities)?,
    };
    missing.add("event_forward_extremities", faults);
    missing.add("current_state_events", (current.is_empty() && !has_left).into());
    // An invite or a failed join leaves only outliers, which may have an old join among them.
    if !has_left || (!has_timeline && stored.extremities.is_empty()) {
        return Ok((missing, Claims { left_by: None, dropped, behind_gaps, childless }));
    }
    let server = server_name(connection)?;
    missing.add("users", server.is_none().into());
    Ok((missing, Claims { left_by: server, dropped, behind_gaps, childless }))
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
    let Some(server) = users.first().and_then(|user| server_of(user)) else { return Ok(None) };
    let query = "SELECT name FROM users WHERE name NOT LIKE $1 LIMIT 1";
    let strangers = connection.rows(query, &[&format!("%:{server}")], |_| ())?;
    Ok(strangers.is_empty().then(|| server.into()))
}
