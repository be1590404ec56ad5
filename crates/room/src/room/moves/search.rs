//! The search for the events that a move overtakes or frees.
//!
//! A *cause* is a membership, a join rule or power levels that a move brings or takes away. It cannot change the judgement
//! of its own ancestors. So the search finds the events beside each cause, and keeps those that one of the two states forbids.
//! Where an entry has lost, the older one that is in force again may hide its ancestors too.
//! The search reads no event and runs no judge. It may therefore name an event too many, which only makes a list longer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{BitOrAssign, Range};

use hashbrown::{HashMap, HashSet};
use roomstate_certificate::marks::MAX_BASES;
use roomstate_resolve::StateId;
use roomstate_rules::{Key, Membership};

use super::walk::{Bases, Walk, indices};
use super::{Move, MoveLimits};
use crate::{Effect, Log, Position, Restrictions, Room};

/// The bases for which something may hide an event, and those for which it may free one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Concern {
    pub hides: Bases,
    pub frees: Bases,
}

/// What a move changes of the rights of the events' senders.
#[derive(Default)]
struct Causes {
    events: BTreeMap<Position, Concern>,
    /// The keys that have lost an entry and have no membership now, with the bases for which that is so. No single
    /// event tells what may be hidden since.
    reopened: BTreeMap<Key, Bases>,
}

/// Why an event is looked at.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ground {
    /// It is beside a membership of its sender's.
    Membership,
    /// It is beside power levels or a join rule.
    Rule,
    /// It is under a reopened key.
    Reopened,
}

/// The searched events that some keys concern, each list the oldest first.
#[derive(Default)]
struct Window {
    /// By sender, the accepted events.
    sent: HashMap<Key, Vec<Position>>,
    /// By target, the kicks, bans and unbans.
    removals: HashMap<Key, Vec<Position>>,
    /// The senders of messages and redactions.
    speakers: HashSet<Key>,
    /// All events, if the keys include a rule's.
    all: Vec<Position>,
}

impl Window {
    /// The events whose judgement an entry with this key can change.
    fn under(&self, key: Key) -> Option<&Vec<Position>> {
        if concerns_all(key) { Some(&self.all) } else { self.sent.get(&key) }
    }
}

impl BitOrAssign for Concern {
    fn bitor_assign(&mut self, other: Self) {
        (self.hides, self.frees) = (self.hides | other.hides, self.frees | other.frees);
    }
}

impl<L: Log> Room<L> {
    /// The overtaken and freed events. The bases that it gives up on become far or unknown in `moved`.
    pub(super) fn overtaken_and_freed(
        &mut self,
        moved: &mut Move,
        state: StateId,
        base_states: &[Option<StateId>; MAX_BASES],
    ) -> BTreeMap<Position, Concern> {
        let mut found = BTreeMap::<_, Concern>::new();
        let by_base = self.causes_by_base(moved, state, base_states);
        let keys = by_base.iter().flat_map(|(_, causes)| {
            let of_events =
                causes.events.keys().filter_map(|it| self.dag.history.key_at(it.event()));
            of_events.chain(causes.reopened.keys().copied())
        });
        let window = self.window(moved.window.clone(), &keys.collect());
        let Causes { events: mut causes, reopened } = self.join_causes(moved, by_base, &window);

        // A kick that has lost counts again once its target is out by an event beside it.
        let passed_over = self.beside_causes(&causes, |key| window.removals.get(&key));
        if passed_over.len() > moved.limits.causes {
            passed_over.iter().for_each(|(_, it)| moved.far |= it.hides | it.frees);
        } else {
            passed_over.into_iter().for_each(|(kick, it)| *causes.entry(kick).or_default() |= it);
        }

        let of_users = self.beside_causes(&causes, |key| window.sent.get(&key));
        let of_all =
            self.beside_causes(&causes, |key| window.under(key).filter(|_| concerns_all(key)));
        let reopened = reopened.into_iter().flat_map(|(key, hides)| {
            window
                .under(key)
                .into_iter()
                .flatten()
                .map(move |&it| (it, Concern { hides, frees: 0 }))
        });
        let suspects = [
            (of_users, Ground::Membership),
            (of_all, Ground::Rule),
            (reopened.collect(), Ground::Reopened),
        ];
        let (mut freeing, mut work) = (0, 0);
        for (suspects, ground) in &suspects {
            freeing = suspects.iter().fold(freeing, |all, it| all | it.1.frees);
            let at_risk = suspects.iter().filter(|it| it.1.hides != 0);
            for (event, it) in self.forbidden(state, at_risk, *ground) {
                found.entry(event).or_default().hides |= it.hides;
            }
        }
        for index in indices(freeing & moved.searched()) {
            let Some(before) = base_states[index].filter(|_| work <= moved.limits.events) else {
                moved.known &= !(1 << index);
                continue;
            };
            for (suspects, ground) in &suspects {
                let hopeful = suspects.iter().filter(|it| it.1.frees >> index & 1 == 1);
                for (event, _) in self.forbidden(before, hopeful.inspect(|_| work += 1), *ground) {
                    found.entry(event).or_default().frees |= 1 << index;
                }
            }
        }
        found
    }

    /// The causes for each base. Once there has been as much work as one base may take, the rest are unknown.
    fn causes_by_base(
        &mut self,
        moved: &mut Move,
        state: StateId,
        base_states: &[Option<StateId>; MAX_BASES],
    ) -> Vec<(usize, Causes)> {
        let (mut causes, mut work, limits) = (Vec::new(), 0, moved.limits);
        for index in indices(moved.searched()) {
            let Some(before) = base_states[index].filter(|_| work <= limits.events) else {
                moved.known &= !(1 << index);
                continue;
            };
            let Some(mut own) =
                self.causes_for(&moved.walk, index, [before, state], limits, &mut work)
            else {
                moved.far |= 1 << index;
                continue;
            };
            // A kick may lose to an event beside it, and still hides what evades it.
            let added = moved.removals.iter().filter(|it| it.1 >> index & 1 == 1);
            added.for_each(|(kick, _)| own.events.entry(*kick).or_default().hides = 1 << index);
            causes.push((index, own));
        }
        causes
    }

    /// Those that may matter, for as many bases as the limit allows.
    fn join_causes(
        &self,
        moved: &mut Move,
        by_base: Vec<(usize, Causes)>,
        window: &Window,
    ) -> Causes {
        let mut all = Causes::default();
        for (index, Causes { mut events, reopened }) in by_base {
            events.retain(|&cause, _| self.may_matter(cause, window));
            if events.len() > moved.limits.causes {
                moved.far |= 1 << index;
            } else if all.events.len() > moved.limits.causes {
                moved.known &= !(1 << index);
            } else {
                events.into_iter().for_each(|(at, it)| *all.events.entry(at).or_default() |= it);
                reopened
                    .into_iter()
                    .for_each(|(key, it)| *all.reopened.entry(key).or_default() |= it);
            }
        }
        all
    }

    /// The events in which the lines of two states' entries differ, but for the joins that the move adds. `None` if
    /// there are too many.
    fn causes_for(
        &mut self,
        walk: &Walk,
        index: usize,
        states: [StateId; 2],
        limits: MoveLimits,
        work: &mut usize,
    ) -> Option<Causes> {
        self.dag.history.tidy();
        let states = states.map(|state| {
            self.recall(state);
            self.dag.history.snapshot(state)
        });
        let (history, mut entries) = (&self.dag.history, Vec::new());
        if !history.are_within(states, limits.events) {
            *work += limits.events;
            return None;
        }
        history.visit_differing_entries(states, |key, events| {
            entries.push((key, events.map(|it| it.map(Position::of))))
        });
        let (mut causes, bit, most) = (Causes::default(), 1 << index, *work + limits.events);
        for (key, [old, new]) in entries {
            *work += 1;
            if !concerns_all(key) && old.or(new).and_then(|it| self.membership_at(it)).is_none() {
                continue;
            }
            let mut lines = [old, new];
            while let Some(newer) = lines[0].max(lines[1]).filter(|_| lines[0] != lines[1]) {
                *work += usize::from(lines != [old, new]);
                (*work <= most).then_some(())?;
                let is_gained = lines[1] == Some(newer);
                lines[usize::from(is_gained)] = self.replaced_at(newer);
                let is_added =
                    is_gained && walk.descent(newer).is_some_and(|it| it.added() & bit != 0);
                if !is_added || self.membership_at(newer) != Some(Membership::Join) {
                    let frees = if is_added { 0 } else { bit };
                    causes.events.insert(newer, Concern { hides: bit, frees });
                }
            }
            match new.filter(|_| !concerns_all(key)) {
                _ if lines[0] == old => {}
                Some(entry) => {
                    let is_out = |it| it != Membership::Join;
                    let removal = self.first_membership(entry, is_out);
                    let ban = self.first_membership(entry, |it| it == Membership::Ban);
                    for cause in removal.into_iter().chain(ban) {
                        causes.events.entry(cause).or_default().hides = bit;
                    }
                }
                None => _ = causes.reopened.insert(key, bit),
            }
        }
        Some(causes)
    }

    /// In a large room most moves have a leave. So this looks no further than the sender and the key of most events.
    fn window(&self, range: Range<Position>, keys: &HashSet<Key>) -> Window {
        let (history, mut window) = (&self.dag.history, Window::default());
        let Some(last) = keys.iter().map(|it| it.index()).max() else { return window };
        let mut is_wanted = vec![false; last + 1];
        keys.iter().for_each(|it| is_wanted[it.index()] = true);
        let is_wanted = |key: Key| is_wanted.get(key.index()) == Some(&true);
        for event in range.start.until(range.end) {
            let (sender, key) = (history.sender_at(event.event()), history.key_at(event.event()));
            if is_wanted(sender) && self.can_be_marked_shown(event) {
                window.sent.entry(sender).or_default().push(event);
                window
                    .speakers
                    .extend((key.is_none() || self.is_redaction_at(event)).then_some(sender));
            }
            if key.is_some_and(is_wanted)
                && !self.is_assumed_at(event)
                && let Some(target) = self.removed_by(event)
            {
                window.removals.entry(target).or_default().push(event);
            }
        }
        if keys.iter().any(|&it| concerns_all(it)) {
            window.all.extend(range.start.until(range.end));
        }
        window
    }

    fn can_be_marked_shown(&self, event: Position) -> bool {
        self.verdict_at(event).is_ok() && !self.is_assumed_at(event)
    }

    /// The user of a kick, a ban or an unban.
    pub(super) fn removed_by(&self, event: Position) -> Option<Key> {
        let is_removal =
            self.effect_at(event) == Effect::Restricts && self.membership_at(event).is_some();
        self.dag.history.key_at(event.event()).filter(|_| is_removal)
    }

    /// Only a ban hides a state event.
    fn may_matter(&self, cause: Position, window: &Window) -> bool {
        self.dag.history.key_at(cause.event()).is_some_and(|key| {
            concerns_all(key)
                || window.speakers.contains(&key)
                || self.membership_at(cause) == Some(Membership::Ban)
                    && window.sent.contains_key(&key)
        })
    }

    /// Of the events that each cause's key concerns, those that the cause does not lead to. One pass serves 64 causes.
    fn beside_causes<'a>(
        &self,
        causes: &BTreeMap<Position, Concern>,
        events_under: impl Fn(Key) -> Option<&'a Vec<Position>>,
    ) -> Vec<(Position, Concern)> {
        let with_events = |(&cause, &concern): (&Position, &Concern)| {
            let key = self.dag.history.key_at(cause.event())?;
            Some((cause, concern, key, *events_under(key)?.first()?))
        };
        let causes = Vec::from_iter(causes.iter().filter_map(with_events));
        let Some(oldest) = causes.iter().map(|it| it.3).min() else { return Vec::new() };
        let mut found = Vec::<Concern>::new();
        for causes in causes.chunks(u64::BITS as usize) {
            let first = causes.iter().map(|it| it.3).min().unwrap_or(oldest);
            let tips = Vec::from_iter(causes.iter().map(|it| it.0));
            let led_to = self.led_to_by(&tips, first);
            let mut by_key = BTreeMap::<Key, u64>::new();
            causes
                .iter()
                .enumerate()
                .for_each(|(bit, it)| *by_key.entry(it.2).or_default() |= 1 << bit);
            for (key, bits) in by_key {
                let mut last = (0, Concern::default());
                for &event in events_under(key).into_iter().flatten() {
                    let beside = bits & !led_to.get(event - first).unwrap_or(&0);
                    if beside != last.0 {
                        last = (beside, Concern::default());
                        indices(beside).for_each(|bit| last.1 |= causes[bit].1);
                    }
                    found.resize(found.len().max(event + 1 - oldest), Concern::default());
                    found[event - oldest] |= last.1;
                }
            }
        }
        let found = found.into_iter().enumerate().map(|(index, it)| (oldest + index, it));
        found.filter(|it| it.1 != Concern::default()).collect()
    }

    /// Those of some events that a state may hide on this ground. Each redaction beside a cause counts, since that
    /// may have changed how far it reaches.
    fn forbidden<'a>(
        &mut self,
        state: StateId,
        events: impl Iterator<Item = &'a (Position, Concern)>,
        ground: Ground,
    ) -> Vec<(Position, Concern)> {
        let (positions, concerns): (Vec<_>, Vec<_>) =
            events.copied().filter(|it| self.can_be_marked_shown(it.0)).unzip();
        let Some(&first) = positions.iter().min() else { return Vec::new() };
        let forbidding = self.forbidding(state, &Restrictions::default(), &positions);
        // One pass tells what precedes the newest rules. Any older one is taken to hide all that it forbids.
        let is_rule = |it: &&Position| self.membership_at(**it).is_none();
        let rules = BTreeSet::from_iter(forbidding.iter().flatten().filter(is_rule).copied());
        let rules = Vec::from_iter(
            rules.iter().copied().skip(rules.len().saturating_sub(u64::BITS as usize)),
        );
        let led_to = self.led_to_by(&rules, first);
        let evades = |event: Position, rule: &Position| {
            let bit = rules.binary_search(rule).map_or(0, |bit| 1 << bit);
            led_to.get(event - first).is_none_or(|bits| bits & bit == 0)
        };
        let counts = |((event, _), entries): &((Position, Concern), Vec<Position>)| {
            let evades_rule = entries.iter().filter(is_rule).any(|it| evades(*event, it));
            match ground {
                Ground::Membership => !entries.is_empty() || self.is_redaction_at(*event),
                Ground::Rule => evades_rule || self.is_redaction_at(*event),
                Ground::Reopened => evades_rule,
            }
        };
        positions.into_iter().zip(concerns).zip(forbidding).filter(counts).map(|it| it.0).collect()
    }

    fn is_redaction_at(&self, event: Position) -> bool {
        let history = &self.dag.history;
        history.auth_fields_at(event.event()).event_type(history.names()) == "m.room.redaction"
    }
}

fn concerns_all(key: Key) -> bool {
    key == Key::POWER_LEVELS || key == Key::JOIN_RULES
}
