//! The parents of join templates (rules 19 to 21).
//!
//! A newcomer needs its contact and several witnesses to hold the parents of its join. Among a
//! thousand residents, the newest events are still on their way to some of those. So a template is
//! made on the *propagated extremities*, which leave out the last second. All residents cut at the
//! same moments, by the events' own times, so a burst of joins costs the room only a few merges.
//!
//! While a partition heals, gossip is unreliable and only some residents hold both sides. Templates
//! then stay on the *pre-heal parents*, which all of our side has.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use roomstate_event::MAX_PREV_EVENTS;

use super::comparison::NEAR;
use super::{Effect, Far, Graph, Parents, Position};
use crate::{Now, Time};

/// No more events than this count as still spreading, whatever their times say.
const MAX_SPREADING: usize = 384;
/// How many events are looked at to find the propagated extremities that are ancestors of others.
const MAX_STEPS: usize = 4096;
/// How many of a backlog's first events are looked at to see where it has forked.
const FIRST_OF_BACKLOG: usize = 512;
/// The join rate is high if this many joins are let in within `ParentTimers::high_join_rate`.
const HIGH_RATE_JOINS: usize = 32;

/// Who a join template is for, which decides how new its parents may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Joiner {
    /// A server that takes the state on trust, such as a Synapse.
    Trusting,
    /// A server that has witnesses sign the state, so they too must hold the parents.
    Verifying {
        /// Whether the room has so many residents that new events take a while to reach them all.
        is_wide: bool,
    },
}

#[derive(Debug, Default)]
pub(super) struct Templates {
    /// The last cut, in milliseconds since 1970, and the propagated extremities at that cut.
    propagated: Option<(i64, Option<Vec<Position>>)>,
    pre_heal: Option<PreHeal>,
    /// When the last few joins were let in, newest first.
    joins: VecDeque<Time>,
    /// The forward extremities that a template has been given to merge, and when.
    dealt: BTreeMap<Position, Time>,
}

/// The propagated extremities from when a backlog began.
#[derive(Debug)]
struct PreHeal {
    parents: Vec<Position>,
    /// Where the room's log ended then.
    end: Position,
    /// When the backlog began, or an earlier restriction arrived that the parents lack.
    since: Time,
    /// When part of the backlog last arrived.
    backlog_at: Time,
}

impl Templates {
    pub fn note_backlog(&mut self, now: Time) {
        self.pre_heal.iter_mut().for_each(|pre_heal| pre_heal.backlog_at = now);
    }

    pub fn note_restriction(&mut self) {
        self.propagated = None;
    }
}

impl PreHeal {
    /// Whether the backlog has forked from our branch long ago. Otherwise it was we who were behind.
    fn is_heal(&self, room: &impl Graph) -> bool {
        let first = self.end.until(room.end().min(self.end + FIRST_OF_BACKLOG));
        first.flat_map(|event| room.prev_events(event)).any(|parent| parent + NEAR < self.end)
    }
}

impl Parents {
    /// The `prev_events` for a join template.
    pub fn for_template(
        &mut self,
        now: Now,
        room: &mut impl Graph,
        joiner: Joiner,
    ) -> Vec<Position> {
        self.observe(now.time, room);
        if let Joiner::Verifying { is_wide } = joiner {
            if let Some(pre_heal) = self.pre_heal(now.time, room) {
                return pre_heal.parents.clone();
            }
            // At a high rate, joins on propagated extremities leave more than they merge.
            if is_wide
                && !self.has_high_join_rate(now.time)
                && let Some(parents) = self.propagated(now, room)
                && !self.must_merge(now.time, room, joiner, self.timers.parents.merge_overdue)
            {
                return parents;
            }
        }
        self.choose_shared(now.time, room);
        if self.must_merge(now.time, room, joiner, Duration::ZERO) {
            return self.for_merge(now.time, room);
        }
        let shared = self.extend(room, MAX_PREV_EVENTS, Far::None);
        self.deal_out(now.time, room, &shared).unwrap_or(shared)
    }

    /// Whether a template has to merge the far branches, which it does once that is `overdue`. Where
    /// a dummy event can, it does so only for a restriction that cannot wait for that.
    fn must_merge(
        &mut self,
        now: Time,
        room: &mut impl Graph,
        joiner: Joiner,
        overdue: Duration,
    ) -> bool {
        if !self.has_dummy_events || joiner == Joiner::Trusting {
            return self.is_merge_due(now, room, overdue)
                || self.has_overdue_restriction(now, room);
        }
        self.wants_dummy_event |= self.is_merge_due(now, room, self.timers.parents.merge_overdue);
        self.has_overdue_restriction(now, room)
    }

    /// Whether a verifying server's template may serve others too. Among more forward extremities than
    /// one join can merge, each template is dealt its own.
    pub fn may_share_template(&self, now: Time, room: &impl Graph) -> bool {
        self.pre_heal(now, room).is_some() || self.extremities(room).len() <= MAX_PREV_EVENTS
    }

    /// Says that a remote server's join has just been let in here.
    pub fn note_join(&mut self, now: Time) {
        self.templates.joins.push_front(now);
        self.templates.joins.truncate(HIGH_RATE_JOINS);
    }

    /// Whether hundreds of joins a second are being let in here.
    pub fn has_high_join_rate(&self, now: Time) -> bool {
        let earliest = self.templates.joins.get(HIGH_RATE_JOINS - 1);
        earliest.is_some_and(|&at| now.since(at) < self.timers.parents.high_join_rate)
    }

    /// About how many events templates are built on.
    pub fn events_in_use(&self, now: Time, room: &impl Graph) -> usize {
        self.pre_heal(now, room).map_or(room.end(), |pre_heal| pre_heal.end).index()
    }

    /// Remembers the propagated extremities, unless a heal has done so lately. Otherwise one
    /// backlog after another could hold templates back for ever.
    pub(super) fn keep_pre_heal_parents(&mut self, now: Now, room: &mut impl Graph) {
        self.choose(now.time, room);
        let is_recent = |it: &PreHeal| {
            now.since(it.since) < 2 * self.timers.parents.longest_pre_heal && it.is_heal(room)
        };
        if self.templates.pre_heal.as_ref().is_some_and(is_recent) {
            return;
        }
        let oldest = self.restrictions(room).into_iter().min();
        if oldest.is_some_and(|it| self.is_from_earlier_run(it)) {
            return;
        }
        let waiting_since = oldest.map(|it| self.arrivals.of(it));
        self.templates.pre_heal = self.propagated(now, room).map(|parents| PreHeal {
            parents,
            end: room.end(),
            since: waiting_since.unwrap_or(now.time),
            backlog_at: now.time,
        });
    }

    fn pre_heal(&self, now: Time, room: &impl Graph) -> Option<&PreHeal> {
        self.templates.pre_heal.as_ref().filter(|it| {
            now.since(it.since) < self.timers.parents.longest_pre_heal
                && now.since(it.backlog_at) < self.timers.parents.others_backlog
                && it.is_heal(room)
        })
    }

    /// The forward extremities of a second ago, with the restrictions since. It is `None` if they
    /// lack something that is binding, or are far from the chosen parents.
    fn propagated(&mut self, now: Now, room: &mut impl Graph) -> Option<Vec<Position>> {
        let [spread_ms, step_ms] =
            [self.timers.parents.propagation, self.timers.parents.propagation_step]
                .map(|it| it.as_millis() as i64);
        let cut_ms = (now.unix_ms - spread_ms) / step_ms * step_ms;
        if let Some((_, parents)) = self.templates.propagated.as_ref().filter(|it| it.0 == cut_ms) {
            return parents.clone();
        }
        self.choose(now.time, room);
        let newest = self.extend(room, MAX_PREV_EVENTS, Far::None);
        let tips = [self.waiting(&self.extremities(room)), self.chosen.clone()].concat();
        // An event from the future would never count as propagated.
        let spreading = cut_ms..cut_ms + 2 * spread_ms;
        let mut events = extremities_without(room, tips, |event| {
            spreading.contains(&room.timestamp(event)) && room.effect(event) != Effect::Restricts
        });
        events.retain(|&event| room.effect(event) != Effect::Rejected);
        events.sort_by_key(|&event| (room.timestamp(event), room.sender(event)));
        if events.len() > MAX_PREV_EVENTS {
            events.drain(MAX_PREV_EVENTS / 2..events.len() - MAX_PREV_EVENTS / 2);
        }
        let comparison = self.compare_near(room, &newest, &events);
        events.retain(|&event| comparison.is_near(event, comparison.parents));
        events.sort_unstable();
        let is_usable = !events.is_empty() && comparison.is_allowed(comparison.set_of(&events));
        self.templates.propagated.insert((cut_ms, is_usable.then_some(events))).1.clone()
    }

    /// Parents for one template that merge forward extremities for which `shared` has no slot.
    /// Joins that are under way together each leave one, and those would pile up for good.
    fn deal_out(
        &mut self,
        now: Time,
        room: &impl Graph,
        shared: &[Position],
    ) -> Option<Vec<Position>> {
        self.last_choice.as_ref().filter(|_| shared.len() == MAX_PREV_EVENTS)?;
        let known = self.last_choice.as_ref()?.end;
        let mut left_over = self.waiting(&self.extremities(room));
        let dealt = &mut self.templates.dealt;
        dealt.retain(|_, at| now.since(*at) < self.timers.parents.dealt_extremity);
        dealt.extend(shared.iter().map(|&event| (event, now)));
        left_over.retain(|event| *event < known && !dealt.contains_key(event));
        left_over.reverse();
        left_over.truncate(MAX_PREV_EVENTS);
        left_over.first()?;

        let comparison = self.compare_near(room, shared, &left_over);
        let (near, far): (Vec<_>, Vec<_>) =
            left_over.into_iter().partition(|&event| comparison.is_near(event, comparison.parents));
        let parents = comparison.fill(comparison.fewest_parents(), &near, MAX_PREV_EVENTS);
        let given = near.into_iter().filter(|&event| comparison.covers(parents, event));
        self.templates.dealt.extend(given.chain(far).map(|event| (event, now)));
        (parents & !comparison.parents != 0).then(|| comparison.events(parents))
    }
}

/// The forward extremities that are left when the events that are still spreading are taken off
/// the top.
fn extremities_without(
    room: &impl Graph,
    tips: Vec<Position>,
    is_spreading: impl Fn(Position) -> bool,
) -> Vec<Position> {
    // Newest first, so an event is looked at after all that cite it.
    let (mut exposed, mut covered) = (BTreeSet::from_iter(tips), BTreeSet::new());
    let (mut kept, mut left_out, mut steps) = (Vec::new(), 0, 0);
    while let Some(event) = exposed.pop_last() {
        while steps < MAX_STEPS && covered.last().is_some_and(|above| *above > event) {
            let above = covered.pop_last();
            covered.extend(above.into_iter().flat_map(|above| room.prev_events(above)));
            steps += 1;
        }
        if covered.contains(&event) {
            continue;
        }
        if left_out < MAX_SPREADING && is_spreading(event) {
            left_out += 1;
            exposed.extend(room.prev_events(event));
        } else {
            kept.push(event);
            covered.extend(room.prev_events(event));
        }
    }
    kept
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parents::model::Model;

    #[test]
    fn events_that_are_still_spreading_give_way_to_their_newest_other_ancestors() {
        let mut room = Model::default();
        for parents in [&[0][..], &[1], &[0], &[2, 3], &[1], &[4, 5], &[3]] {
            room.chain(&Vec::from_iter(parents.iter().copied().map(Position::new)), 1);
        }
        let without = |left_out: &[usize]| {
            let tips = [6, 7].map(Position::new).into();
            let kept = extremities_without(&room, tips, |it| left_out.contains(&it.index()));
            Vec::from_iter(kept.into_iter().map(Position::index))
        };
        assert_eq!(without(&[]), [7, 6]);
        assert_eq!(without(&[6]), [7, 5, 4]);
        assert_eq!(without(&[4, 5, 6, 7]), [3, 2]);
        // An event that has spread brings its ancestors along, whatever their times.
        assert_eq!(without(&[2, 5, 6, 7]), [4]);
    }
}
