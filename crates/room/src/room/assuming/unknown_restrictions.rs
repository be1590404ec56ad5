//! Bans and other restrictions that an assumed state shows no sign of.

use roomstate_resolve::{Event, History, StateId};
use roomstate_rules::Key;

use crate::room::restrictions::cited;
use crate::{Effect, Log, Position, Room};

impl<L: Log> Room<L> {
    /// Whether the state after `head` has a restriction that `assumed` neither has nor has replaced.
    pub fn has_restriction_unknown_to(&mut self, head: Position, assumed: StateId) -> bool {
        let history = &mut self.dag.history;
        history.tidy();
        let states = [history.after(head.event()), assumed].map(|state| history.snapshot(state));
        let (history, mut has_one) = (&self.dag.history, false);
        history.visit_differing_entries(states, |key, [ours, theirs]| {
            has_one |= ours.is_some_and(|ours| {
                self.effect_at(Position::of(ours)) == Effect::Restricts
                    && !may_follow(history, key, theirs, ours)
            });
        });
        has_one
    }
}

/// Whether the entry `newer` may have come of `older`. What an outlier has replaced shows only in its
/// `auth_events`. Join rules and ACLs cite no earlier ones, so there only the timestamps tell.
fn may_follow(history: &History, key: Key, newer: Option<Event>, older: Event) -> bool {
    let cites_earlier = key == Key::POWER_LEVELS || history.names().name(key).0 == "m.room.member";
    let replaced = |&event: &Event| match history.is_outlier(event) {
        true => cited(history, event, key),
        false => history.replaced_by(event),
    };
    let mut line = std::iter::successors(newer, replaced).take_while(|&it| it >= older);
    let is_later = |it| history.timestamp_of(it) >= history.timestamp_of(older);
    line.any(|it| it == older || !cites_earlier && history.is_outlier(it) && is_later(it))
}
