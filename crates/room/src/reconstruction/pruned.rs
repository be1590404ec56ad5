//! Telling where a homeserver may differ from us only because it has pruned an event since.
//!
//! It judged by whole copies. Redaction strips the keys of a third-party invite, the levels for
//! notifications, and before room version 11 the level for invites.

use hashbrown::HashSet;
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{Event, World};
use roomstate_rules::Membership;

use super::{Discrepancy, Reconstruction};
use crate::{Log, RoomError, RoomView};

const POWER_LEVELS: &str = "m.room.power_levels";
const THIRD_PARTY_INVITE: &str = "m.room.third_party_invite";

/// The places at which what was pruned may have made the difference, and all that follow them.
#[derive(Debug, Default)]
pub struct InDoubt {
    events: HashSet<Event>,
    has_present: bool,
}

impl InDoubt {
    /// Whether this event is among them. `None` stands for the current state.
    pub fn contains(&self, place: Option<Event>) -> bool {
        place.map_or(self.has_present, |event| self.events.contains(&event))
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.events.len() + usize::from(self.has_present)
    }
}

impl<L: Log> Reconstruction<L> {
    /// Which of these differences from the homeserver, and of what follows, cannot be blamed on it.
    pub fn in_doubt_by_pruning(
        &mut self,
        verdicts: &[Event],
        states: &[Discrepancy],
    ) -> Result<InDoubt, RoomError> {
        let mut doubt = InDoubt::default();
        if self.copies.is_empty() {
            return Ok(doubt);
        }
        doubt.events.extend(verdicts.iter().filter(|&&event| self.reads_pruned(event)));
        let heads = self.present()?.heads;
        for Discrepancy { events, entries } in states {
            let parents = events.first().map_or(&heads[..], |&event| self.known_prev(event));
            let mut ids = entries.iter().flat_map(|it| [it.stored, it.right]).flatten();
            if parents.len() > 1 && ids.any(|id| self.may_be_replayed_otherwise(&id)) {
                doubt.events.extend(events.first());
                doubt.has_present |= events.is_empty();
            }
        }
        for event in (0..self.events().len()).map(Event::from_index) {
            let mut cited = self.known_prev(event).iter().chain(self.events().auth_of(event));
            if cited.any(|it| doubt.events.contains(it)) {
                doubt.events.insert(event);
            }
        }
        doubt.has_present |= heads.iter().any(|head| doubt.events.contains(head));
        Ok(doubt)
    }

    /// Whether an event's own checks look at something that has been stripped.
    fn reads_pruned(&mut self, event: Event) -> bool {
        let levels = self.entry(self.events().before(event), POWER_LEVELS, "");
        let read = self.events().auth_of(event).iter().chain(&levels);
        let mut copies = read.filter_map(|&it| self.copies.get(&self.events().id(it)));
        copies.any(|copy| self.depends_on(event, copy))
    }

    /// A merge may check an entry against any other, however far apart the two are.
    fn may_be_replayed_otherwise(&self, id: &EventId) -> bool {
        let mut events = std::iter::successors(self.events().find(id), |&it| self.let_in_by(it));
        events.any(|event| self.copies.values().any(|copy| self.depends_on(event, copy)))
    }

    /// For a user's own membership, the earlier one that it cites. It may fall if that does.
    fn let_in_by(&self, event: Event) -> Option<Event> {
        let history = self.events();
        let fields = history.auth_fields_at(event);
        let is_own = fields.key() == Some(fields.sender());
        let mut cited = history.auth_of(event).iter().copied();
        cited.find(|&it| is_own && history.key_at(it) == history.key_at(event))
    }

    fn depends_on(&self, event: Event, copy: &Pdu) -> bool {
        let history = self.events();
        let event_type = history.key_at(event).map(|key| history.names().name(key).0);
        let is_invite = history.auth_fields_at(event).membership() == Some(Membership::Invite);
        match copy.event_type() {
            POWER_LEVELS if event_type == Some(POWER_LEVELS) => true,
            POWER_LEVELS if copy.version().updated_redaction() => false,
            POWER_LEVELS => is_invite || event_type == Some(THIRD_PARTY_INVITE),
            THIRD_PARTY_INVITE => is_invite,
            _ => false,
        }
    }
}
