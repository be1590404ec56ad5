//! What a room has lost from one of its states to a later one.
//!
//! An entry *goes backwards* if it gives way to nothing or to an event that the earlier state had
//! already merged, or if it is a ban and gives way to anything but an unban. It is *overruled* if
//! something new forbids it, such as a demotion on the other side of a partition. Otherwise it is
//! *reset*. This needs only the two states. `roomstate explain` traces the merge itself.

use hashbrown::HashMap;
use roomstate_resolve::{Event, History, Snapshot, StateId, World};
use roomstate_rules::{Key, Membership, check};

use crate::{Log, Position, Room};

/// The losses between two states. Events are given by their positions.
#[derive(Debug, Default)]
pub struct StateChange {
    /// The entries that a state reset has undone.
    pub reset: Vec<Position>,
    /// The joins that are gone although no descendant of theirs has replaced them, each with the
    /// ban or kick from another branch that has taken its place, if one has.
    pub removed: Vec<(Position, Option<Position>)>,
    /// Whether the later state has any entry changed to something other than a join.
    pub is_more_than_joins: bool,
    /// Whether an entry other than a join has given way to one that does not follow it, or to none.
    pub has_lost_non_join: bool,
}

impl<L: Log> Room<L> {
    /// Compares an earlier state with a later one. `is_merged` says for each of the two whether it
    /// has merged the event at a position. An entry that the later one has not merged is not lost.
    pub fn losses(
        &mut self,
        states: [StateId; 2],
        is_merged: [&dyn Fn(Position) -> bool; 2],
    ) -> StateChange {
        let history = &mut self.dag.history;
        history.tidy();
        let states = states.map(|state| history.snapshot(state));
        let (mut change, mut backwards) = (StateChange::default(), Vec::new());
        // The keys that have news, with the entries that they had before.
        let mut news = HashMap::new();
        history.visit_differing_entries(states, |key, [old, new]| {
            let is_new = new.is_some_and(|new| !is_merged[0](Position::of(new)));
            let lost =
                old.filter(|&old| is_merged[1](Position::of(old)) && !descends(history, new, old));
            let membership = |event: Option<Event>| history.auth_fields_at(event?).membership();
            change.is_more_than_joins |= membership(new) != Some(Membership::Join);
            change.has_lost_non_join |=
                lost.is_some() && membership(lost) != Some(Membership::Join);
            let lifts_ban =
                membership(lost) == Some(Membership::Ban) && membership(new) != membership(lost);
            match lost {
                Some(lost) if !is_new || lifts_ban => backwards.push((lost, key)),
                _ => _ = news.insert(key, old),
            }
            if let (Some(join), Some(Membership::Join)) = (lost, membership(lost)) {
                let remover =
                    new.filter(|&it| is_new && history.auth_fields_at(it).is_power_event());
                let is_gone = membership(new) != Some(Membership::Join);
                change
                    .removed
                    .extend(is_gone.then(|| (Position::of(join), remover.map(Position::of))));
            }
        });
        // Oldest first, since what rests on an overruled entry is overruled too.
        backwards.sort_unstable();
        for (lost, key) in backwards {
            match is_overruled(history, states[1], &news, lost) {
                true => _ = news.insert(key, Some(lost)),
                false => change.reset.push(Position::of(lost)),
            }
        }
        change
    }
}

/// Whether `newer` took the place of `older`, or of an entry that did, and so on.
fn descends(history: &History, newer: Option<Event>, older: Event) -> bool {
    let mut earlier = std::iter::successors(newer, |&event| history.replaced_by(event));
    earlier.find(|&event| event <= older) == Some(older)
}

/// Whether the rules refuse an event in `state`, but would allow it without the news.
fn is_overruled(
    history: &History,
    state: Snapshot,
    news: &HashMap<Key, Option<Event>>,
    event: Event,
) -> bool {
    let auth_fields = history.auth_fields_at(event);
    let passes = |undone: &HashMap<Key, Option<Event>>| {
        let mut lookup = |key| {
            let entry = undone.get(&key).copied().unwrap_or_else(|| history.get(state, key));
            entry.map(|entry| history.auth_fields_at(entry))
        };
        check(history.version(), &auth_fields, &mut lookup).is_ok()
    };
    !passes(&HashMap::new()) && passes(news)
}
