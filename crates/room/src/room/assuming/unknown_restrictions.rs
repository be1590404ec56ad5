//! What an assumed state shows no sign of, although the room has it.

use roomstate_event::is_user_of;
use roomstate_resolve::{Event, History, Snapshot, StateId};
use roomstate_rules::Key;

use crate::room::restrictions::cited;
use crate::{Effect, Log, Position, Room};

/// How many of the newest power levels within a gap may excuse an entry.
const MAX_LEVELS_TRIED: usize = 16;

impl<L: Log> Room<L> {
    /// Whether the state after `head` has a restriction that `assumed` neither has nor has replaced.
    pub fn has_restriction_unknown_to(&mut self, head: Position, assumed: StateId) -> bool {
        let states = self.beside(head, assumed);
        let (history, mut has_one) = (&self.dag.history, false);
        history.visit_differing_entries(states, |key, [ours, theirs]| {
            has_one |= ours.is_some_and(|ours| {
                self.effect_at(Position::of(ours)) == Effect::Restricts
                    && !may_follow(history, key, theirs, ours)
            });
        });
        has_one
    }

    /// Whether `assumed` differs from the state after `head` in a way that no later events explain. It has dropped
    /// an entry that a user of the `own` server has sent, or put an older one in its place, or somebody has acted
    /// in it under other power levels, in a way that ours and all later ones forbid. Only a merge can tell whether that was state
    /// resolution or a lie.
    ///
    /// Other servers' entries do not count. An honest Synapse lacks those whose keys were lost before it came, and
    /// a needless merge can lift a ban.
    pub fn is_set_back_by(&mut self, head: Position, assumed: StateId, own: &str) -> bool {
        let states = self.beside(head, assumed);
        let (history, mut is_set_back) = (&self.dag.history, false);
        let levels = history.get(states[0], Key::POWER_LEVELS);
        // An honest merge may have judged an entry by any levels since ours, and a liar could have cited those.
        let newer = line(history, Key::POWER_LEVELS, history.get(states[1], Key::POWER_LEVELS));
        let newer = newer.take_while(|&it| {
            levels.is_some_and(|ours| may_follow(history, Key::POWER_LEVELS, Some(it), ours))
        });
        let since_ours = Vec::from_iter(levels.into_iter().chain(newer.take(MAX_LEVELS_TRIED)));
        let evades_levels = |key, entry| {
            let cited = cited(history, entry, Key::POWER_LEVELS);
            history.is_outlier(entry)
                && history.sender_at(entry) != key
                && levels.is_some_and(|it| {
                    !may_follow(history, Key::POWER_LEVELS, cited, it)
                        && !since_ours
                            .iter()
                            .any(|&it| self.passes_with(Position::of(entry), Position::of(it)))
                })
        };
        history.visit_differing_entries(states, |key, [ours, theirs]| {
            let is_own = ours.is_some_and(|it| is_user_of(own, self.sender_at(Position::of(it))));
            is_set_back |= is_own && theirs.is_none_or(|it| may_follow(history, key, ours, it))
                || theirs.is_some_and(|it| evades_levels(key, it));
        });
        is_set_back
    }

    fn beside(&mut self, head: Position, assumed: StateId) -> [Snapshot; 2] {
        let history = &mut self.dag.history;
        history.tidy();
        [history.after(head.event()), assumed].map(|state| history.snapshot(state))
    }
}

/// Whether the entry `newer` may have come of `older`. What an outlier has replaced shows only in its
/// `auth_events`. Join rules and ACLs cite no earlier ones, so there only the timestamps tell.
fn may_follow(history: &History, key: Key, newer: Option<Event>, older: Event) -> bool {
    let cites_earlier = key == Key::POWER_LEVELS || history.names().name(key).0 == "m.room.member";
    let mut line = line(history, key, newer).take_while(|&it| it >= older);
    let is_later = |it| history.timestamp_of(it) >= history.timestamp_of(older);
    line.any(|it| it == older || !cites_earlier && history.is_outlier(it) && is_later(it))
}

/// An entry, the one that it has replaced as far as is known, and so on.
fn line(history: &History, key: Key, newest: Option<Event>) -> impl Iterator<Item = Event> {
    std::iter::successors(newest, move |&event| match history.is_outlier(event) {
        true => cited(history, event, key),
        false => history.replaced_by(event),
    })
}
