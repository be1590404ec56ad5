//! Which events of a stretch of the log a timeline shows, as far as one state and that stretch tell.

use std::collections::{HashMap, HashSet};

use roomstate_certificate::{JudgedEvent, is_message};
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{Event, History, World};
use roomstate_rules::{Key, Membership, check};

use crate::{Log, Position, Room, RoomError};

/// Whether some events have just happened. This decides which of them are hidden.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Age {
    /// A message must pass against the state, and a state event's sender must not be banned.
    New,
    /// Only the messages of users who are banned are hidden.
    Old,
}

/// What a state makes of an accepted event.
enum Standing {
    Allowed,
    /// This entry forbids it. Its ancestors are shown anyway, as a goodbye is before a leave.
    ForbiddenBy(Event),
    /// The state lacks an entry that it needs.
    Forbidden,
}

impl<L: Log> Room<L> {
    /// Judges the events at some positions under the state after `heads`. They keep their signatures.
    pub fn judge_stretch(
        &mut self,
        heads: &[EventId],
        positions: &[Position],
        age: Age,
    ) -> Result<Vec<JudgedEvent>, RoomError> {
        let state = self.state_after(heads)?;
        let (state, mut events) = (self.snapshot(state), Vec::new());
        let stretch = HashSet::from_iter(positions.iter().map(|it| it.event()));
        let mut ancestors = HashMap::new();
        for event in positions.iter().map(|it| it.event()) {
            let (read, history) = (self.read_again(event)?, &self.dag.history);
            let (pdu, is_accepted) = (&read.1, history.verdict(event).is_ok());
            let is_shown = is_accepted
                && match standing(history, |key| history.get(state, key), (event, pdu), age) {
                    Standing::Allowed => true,
                    Standing::Forbidden => false,
                    Standing::ForbiddenBy(entry) => (ancestors.entry(entry))
                        .or_insert_with(|| ancestors_within(history, &stretch, entry))
                        .contains(&event),
                };
            let judged = JudgedEvent::new(pdu.clone(), read.0.roots.state, is_accepted);
            events.push(JudgedEvent { pdu: pdu.clone(), is_shown, ..judged });
        }
        Ok(events)
    }
}

fn standing(
    history: &History,
    entry: impl Fn(Key) -> Option<Event>,
    (event, pdu): (Event, &Pdu),
    age: Age,
) -> Standing {
    let member = entry(history.sender_at(event));
    let membership = member.and_then(|it| history.auth_fields_at(it).membership());
    let (entry_or_create, fields) = (
        |key| if key == Key::CREATE { Some(Position::FIRST.event()) } else { entry(key) },
        history.auth_fields_at(event),
    );
    let passes = || {
        check(history.version(), &fields, &mut |key| {
            entry_or_create(key).map(|it| history.auth_fields_at(it))
        })
        .is_ok()
    };
    match (age, is_message(pdu), member) {
        (Age::Old, false, _) => Standing::Allowed,
        // What a user has said stays when a reset drops that user's entry, but it erases nothing.
        // `Room::forbidding` tells whether a mute or a join rule hides it.
        (Age::New, true, None) if pdu.event_type() == "m.room.redaction" => Standing::Forbidden,
        (Age::New, true, None) => Standing::Allowed,
        (Age::New, true, Some(member)) if membership != Some(Membership::Join) => {
            Standing::ForbiddenBy(member)
        }
        (Age::New, true, _) if !passes() => {
            entry(Key::POWER_LEVELS).map_or(Standing::Forbidden, Standing::ForbiddenBy)
        }
        (_, _, Some(ban)) if membership == Some(Membership::Ban) => Standing::ForbiddenBy(ban),
        _ => Standing::Allowed,
    }
}

/// The ancestors of an entry to which a way leads within the stretch.
fn ancestors_within(history: &History, stretch: &HashSet<Event>, entry: Event) -> HashSet<Event> {
    let (mut found, mut unvisited) = (HashSet::new(), vec![entry]);
    while let Some(event) = unvisited.pop() {
        if stretch.contains(&event) {
            unvisited.extend(history.prev_of(event).iter().filter(|parent| found.insert(**parent)));
        }
    }
    found
}
