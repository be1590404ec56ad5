//! Events that evade a ban, a kick, a mute or a join rule by not building on it.
//!
//! An entry's *line* is that entry, the one that it replaced, and so on. Each descends from the next.
//! Others can make a line as long as they like, so no answer here may cost its length for each event.

use std::collections::{BTreeMap, BTreeSet};

use roomstate_resolve::{Event, History, StateId, World};
use roomstate_rules::{Key, Membership, check};

use super::restrictions::cited;
use crate::{Log, Position, Restrictions, Room};

/// How many replaced power levels are tried one by one. [`Room::last_unaware`] stands for the rest.
pub const MAX_EARLIER_LEVELS: usize = 32;

impl<L: Log> Room<L> {
    /// For each of some accepted events, those since which its sender may no longer send it, in
    /// `state` or under the restrictions. Only a ban counts against a state event that is no
    /// redaction, since the resolution may have kept that event.
    pub fn forbidding(
        &mut self,
        state: StateId,
        restrictions: &Restrictions,
        events: &[Position],
    ) -> Vec<Vec<Position>> {
        let (state, history) = (self.snapshot(state), &self.dag.history);
        let in_force = |key| {
            let entries = [history.get(state, key), restrictions.entry(history, state, key)];
            BTreeSet::from_iter(entries.into_iter().flatten().map(Position::of))
        };
        let (mut found, mut removals) = (vec![Vec::new(); events.len()], BTreeMap::new());
        for (found, event) in found.iter_mut().zip(events.iter().map(|it| it.event())) {
            let needs_ban = yields_only_to_ban(history, event);
            let forbids =
                |it| if needs_ban { it == Membership::Ban } else { it != Membership::Join };
            for entry in in_force(history.sender_at(event)) {
                let first = removals.entry((entry, needs_ban));
                found.extend(*first.or_insert_with(|| self.first_membership(entry, forbids)));
            }
        }
        for levels in in_force(Key::POWER_LEVELS) {
            for (found, mute) in found.iter_mut().zip(self.first_mutes(levels, events)) {
                found.extend(mute);
            }
        }
        for rule in in_force(Key::JOIN_RULES) {
            let lacks_entry = |it: &Position| {
                !yields_only_to_ban(history, it.event())
                    && in_force(history.sender_at(it.event())).is_empty()
            };
            let (found, messages): (Vec<_>, Vec<_>) =
                found.iter_mut().zip(events).filter(|it| lacks_entry(it.1)).unzip();
            for (found, closing) in found.into_iter().zip(self.shutting_out(rule, &messages)) {
                found.extend(closing);
            }
        }
        found
    }

    /// For each message, the join rule in the line of `rule` to which its sender's join has lost: the
    /// newest that does not descend from that join, if it forbids it.
    pub fn shutting_out(&self, rule: Position, messages: &[Position]) -> Vec<Option<Position>> {
        let joins = self.joins_behind(messages);
        let unaware = joins.iter().zip(self.last_unaware(rule, &joins));
        unaware.map(|(&join, rule)| rule.filter(|&it| !self.passes_with(join, it))).collect()
    }

    /// For each accepted message, the join that it cites, without the changes of profile since.
    pub fn joins_behind(&self, messages: &[Position]) -> Vec<Position> {
        let mut known = BTreeMap::new();
        let join_behind = |&message: &Position| {
            let cited = self.cited_at(message, ("m.room.member", self.sender_at(message)));
            let line = cited.into_iter().flat_map(|it| self.line(it));
            let (mut passed, mut first) = (Vec::new(), message);
            for join in line.take_while(|&it| self.membership_at(it) == Some(Membership::Join)) {
                first = known.get(&join).copied().unwrap_or(join);
                if first != join {
                    break;
                }
                passed.push(join);
            }
            known.extend(passed.into_iter().map(|it| (it, first)));
            first
        };
        messages.iter().map(join_behind).collect()
    }

    /// The auth event with this type and state key that an event cites.
    pub fn cited_at(&self, event: Position, key: (&str, &str)) -> Option<Position> {
        self.auth_events_at(event).find(|&cited| self.key_at(cited) == Some(key))
    }

    /// The line of an entry, the newest first.
    pub fn line(&self, entry: Position) -> impl Iterator<Item = Position> {
        std::iter::successors(Some(entry), |&it| self.replaced_at(it))
    }

    /// The first of the memberships up to `entry` that are all of some kind. It reads no event.
    pub fn first_membership(
        &self,
        entry: Position,
        is_of_kind: impl Fn(Membership) -> bool,
    ) -> Option<Position> {
        self.line(entry).take_while(|&it| self.membership_at(it).is_some_and(&is_of_kind)).last()
    }

    /// For each event, the newest of the line of `entry` that does not descend from it. One pass
    /// through the events between them serves all.
    pub fn last_unaware(&self, entry: Position, events: &[Position]) -> Vec<Option<Position>> {
        let first = events.iter().fold(entry, |first, &it| first.min(it));
        // For each event from the first on, the oldest of the line that it leads to.
        let mut leads_to = vec![None; entry + 1 - first];
        for own in self.line(entry).take_while(|&it| it >= first) {
            leads_to[own - first] = Some(own);
        }
        for event in first.until(entry + 1).rev() {
            let Some(own) = leads_to[event - first] else { continue };
            for parent in self.prev_events_at(event).filter(|&it| it >= first) {
                let oldest = &mut leads_to[parent - first];
                *oldest = Some(oldest.map_or(own, |it| it.min(own)));
            }
        }
        let unaware = |&event: &Position| match leads_to.get(event - first) {
            Some(&Some(aware)) => self.replaced_at(aware),
            _ => Some(entry),
        };
        events.iter().map(unaware).collect()
    }

    /// For each event, the first of the power levels up to `levels` that all forbid it.
    fn first_mutes(&self, levels: Position, events: &[Position]) -> Vec<Option<Position>> {
        let mut line = self.line(levels);
        let recent = Vec::from_iter(line.by_ref().take(1 + MAX_EARLIER_LEVELS));
        let (older, mut beyond) = (line.next(), None);
        let first_mute = |(index, &event): (usize, &Position)| {
            let forbids = |it: &Position| mutes(&self.dag.history, it.event(), event.event());
            let rest = older.into_iter().filter_map(|older| {
                beyond.get_or_insert_with(|| self.last_unaware(older, events))[index]
            });
            recent.iter().copied().chain(rest).take_while(forbids).last()
        };
        events.iter().enumerate().map(first_mute).collect()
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
            let bits = self.led_to_by(tips, first);
            for (index, [older, newer]) in asked() {
                answers[index] = bits[*older - first] & bit_of(newer) != 0;
            }
        }
        answers
    }

    /// For each event from `first` to the last of up to 64 `tips`, which are in order, a bit for each tip that is
    /// that event or descends from it.
    pub(super) fn led_to_by(&self, tips: &[Position], first: Position) -> Vec<u64> {
        let end = tips.last().map_or(first, |&last| first.max(last + 1));
        let mut bits = vec![0; end - first];
        for (bit, &tip) in tips.iter().enumerate().filter(|it| *it.1 >= first) {
            bits[tip - first] = 1 << bit;
        }
        for event in first.until(end).rev() {
            let own = bits[event - first];
            for parent in self.prev_events_at(event).filter(|&it| own != 0 && it >= first) {
                bits[parent - first] |= own;
            }
        }
        bits
    }
}

fn yields_only_to_ban(history: &History, event: Event) -> bool {
    history.key_at(event).is_some_and(|it| history.names().name(it).0 != "m.room.redaction")
}

/// Whether an accepted event would fail, if it cited these power levels.
fn mutes(history: &History, levels: Event, event: Event) -> bool {
    let mut lookup = |key| {
        let found =
            if key == Key::POWER_LEVELS { Some(levels) } else { cited(history, event, key) };
        let create = (key == Key::CREATE).then_some(Position::FIRST.event());
        found.or(create).map(|it| history.auth_fields_at(it))
    };
    !yields_only_to_ban(history, event)
        && check(history.version(), &history.auth_fields_at(event), &mut lookup).is_err()
}
