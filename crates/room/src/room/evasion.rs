//! Events that evade a ban, a kick or a mute by not building on it.

use std::collections::BTreeSet;

use roomstate_resolve::{Event, History, StateId, World};
use roomstate_rules::{Key, Membership, check};

use super::restrictions::cited;
use crate::{Log, Position, Restrictions, Room};

/// How many entries under one key are looked through for the first that forbids an event.
const MAX_ENTRIES: usize = 64;

impl<L: Log> Room<L> {
    /// The events since which the sender of an accepted event may no longer send it, in `state` or
    /// under the restrictions. Only a ban counts against a state event that is no redaction, since
    /// the resolution may have kept that event.
    pub fn forbidding(
        &mut self,
        state: StateId,
        restrictions: &Restrictions,
        position: Position,
    ) -> Vec<Position> {
        let (state, history, event) = (self.snapshot(state), &self.dag.history, position.event());
        let mut found = Vec::new();
        for key in [history.sender_at(event), Key::POWER_LEVELS] {
            for newest in [history.get(state, key), restrictions.entry(history, state, key)] {
                let line = std::iter::successors(newest, |&it| history.replaced_by(it));
                let line =
                    line.take(MAX_ENTRIES).take_while(|&it| forbids(history, (key, it), event));
                found.extend(line.last().map(Position::of));
            }
        }
        found.dedup();
        found
    }

    /// For each pair, whether its first event is an ancestor of its second by `prev_events`. One pass
    /// through the events between them serves 64 descendants.
    pub fn precede(&self, pairs: &[[Position; 2]]) -> Vec<bool> {
        let open = || pairs.iter().enumerate().filter(|(_, [older, newer])| older < newer);
        let tips = Vec::from_iter(BTreeSet::from_iter(open().map(|(_, [_, newer])| *newer)));
        let mut answers = vec![false; pairs.len()];
        for tips in tips.chunks(u64::BITS as usize) {
            let bit_of = |tip: &Position| tips.binary_search(tip).map_or(0, |bit| 1_u64 << bit);
            let asked = || open().filter(|(_, [_, newer])| bit_of(newer) != 0);
            let first = asked().map(|(_, [older, _])| *older).min().unwrap_or(tips[0]);
            let end = tips[tips.len() - 1] + 1;
            // For each event from the first on, a bit for each tip that it leads to.
            let mut bits = vec![0; end - first];
            tips.iter().for_each(|tip| bits[*tip - first] = bit_of(tip));
            for event in first.until(end).rev() {
                let own = bits[event - first];
                for parent in self.prev_events_at(event).filter(|&it| own != 0 && it >= first) {
                    bits[parent - first] |= own;
                }
            }
            for (index, [older, newer]) in asked() {
                answers[index] = bits[*older - first] & bit_of(newer) != 0;
            }
        }
        answers
    }
}

/// Whether an accepted event would fail, if it cited `entry` under `key`.
fn forbids(history: &History, (key, entry): (Key, Event), event: Event) -> bool {
    let is_redaction =
        history.key_at(event).is_some_and(|it| history.names().name(it).0 == "m.room.redaction");
    if history.key_at(event).is_some() && !is_redaction {
        return history.auth_fields_at(entry).membership() == Some(Membership::Ban);
    }
    let mut lookup = |wanted| {
        let found = if wanted == key { Some(entry) } else { cited(history, event, wanted) };
        let create = (wanted == Key::CREATE).then_some(Position::FIRST.event());
        found.or(create).map(|it| history.auth_fields_at(it))
    };
    check(history.version(), &history.auth_fields_at(event), &mut lookup).is_err()
}
