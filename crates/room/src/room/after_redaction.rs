//! Where Synapse reads an event as redacted, although the room keeps it whole.
//!
//! A redaction changes no verdict here. Synapse judges by the redacted form from then on, and before
//! room version 11 redacted power levels let anybody invite.

use hashbrown::HashSet;
use roomstate_event::EventId;
use roomstate_rules::Rule;

use crate::{Log, Position, Room};

const POWER_LEVELS: (&str, &str) = ("m.room.power_levels", "");

impl<L: Log> Room<L> {
    /// The state events that an obeyed redaction reaches, whether they are erased or kept whole.
    pub fn redacted_state_events(&self) -> Vec<EventId> {
        let positions = self.dag.redactions.obeyed_targets().filter_map(|id| self.position(id));
        let redacted = positions.filter(|&it| self.key_at(it).is_some() && self.is_redacted_at(it));
        // Synapse obeys no redaction of a create event.
        redacted.map(|it| self.id_at(it)).filter(|it| *it != self.create_id()).collect()
    }

    /// The first `limit` rejected state events that Synapse may have accepted: invites that lack
    /// only the level of redacted power levels, and all that has one of those in its auth chain.
    pub fn doubted_rejections(&self, limit: usize) -> Vec<EventId> {
        let targets = self.dag.redactions.obeyed_targets().filter_map(|id| self.position(id));
        let is_redacted_levels =
            |it: &Position| self.key_at(*it) == Some(POWER_LEVELS) && self.is_redacted_at(*it);
        let levels: HashSet<Position> = match self.version().updated_redaction() {
            true => HashSet::new(),
            false => targets.filter(is_redacted_levels).collect(),
        };
        let later = levels.iter().min().into_iter().flat_map(|first| first.until(self.end()));
        let mut doubted = HashSet::new();
        let is_doubted = |&event: &Position| {
            let lacks_only_level = self.verdict_at(event) == Err(Rule::InvitePower);
            let raises_doubt =
                |it| doubted.contains(&it) || (lacks_only_level && levels.contains(&it));
            self.auth_events_at(event).any(raises_doubt) && doubted.insert(event)
        };
        let rejected =
            later.filter(|&it| self.verdict_at(it).is_err() && self.key_at(it).is_some());
        rejected.filter(is_doubted).take(limit).map(|it| self.id_at(it)).collect()
    }
}
