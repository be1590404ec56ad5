//! Parents that every resident has had time to get.
//!
//! A newcomer needs a contact and several witnesses to hold the parents of its join. Among a
//! thousand residents, the newest events are still on their way to some of those. So a template
//! leaves out the last second. All residents cut at the same moments, by the events' own times, so
//! they mostly offer the same parents, and a burst of joins costs the room a few merges.
//!
//! While a partition heals, gossip is unreliable and only some hold both sides. Templates then stay
//! where they were when the backlog began.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use roomstate_event::{EventId, MAX_PREV_EVENTS};
use roomstate_federation::now_ms;

use super::LiveRoom;
use super::strands::{self, Strand};
use crate::JobError;

/// How long gossip takes to reach nearly everybody.
const RIPENING_MS: i64 = 1000;
/// How long one choice serves.
const SEASON_MS: i64 = 250;
/// No more events than this are left out, whatever their times say.
const MAX_UNRIPE: usize = 384;
/// How many events are looked at to find the parents that are ancestors of others.
const MAX_STEPS: usize = 4096;
/// How long after our own backlog has come others may still be fetching theirs.
const SETTLING: Duration = Duration::from_secs(6);
/// Parents are never frozen for longer than this, nor twice in twice this time.
const LONGEST_FREEZE: Duration = Duration::from_secs(24);
/// How many of a backlog's first events are looked at to see where it has forked.
const FIRST_OF_BACKLOG: usize = 512;

/// What templates are made on.
#[derive(Default)]
pub(super) struct Ripe {
    /// The time before which `parents` takes events.
    cut_ms: i64,
    parents: Option<Vec<EventId>>,
    frozen: Option<Frozen>,
}

/// The ripe parents from when a backlog began.
struct Frozen {
    parents: Vec<EventId>,
    /// How many events the room had then.
    length: usize,
    since: Instant,
    backlog_at: Instant,
}

impl Ripe {
    pub fn note_backlog(&mut self) {
        self.frozen.iter_mut().for_each(|frozen| frozen.backlog_at = Instant::now());
    }
}

impl LiveRoom {
    /// The heads of a second ago, or `None` if they are far from the present ones.
    pub(super) fn ripe_parents(&mut self) -> Result<Option<Vec<EventId>>, JobError> {
        self.require_caught_up()?;
        let cut_ms = (now_ms() - RIPENING_MS) / SEASON_MS * SEASON_MS;
        if self.ripe.cut_ms != cut_ms {
            (self.ripe.parents, self.ripe.cut_ms) = (self.choose_ripe_parents(cut_ms)?, cut_ms);
        }
        Ok(self.ripe.parents.clone())
    }

    /// While a partition heals, the parents from just before. All of our side has those.
    pub(super) fn frozen_parents(&self) -> Option<Vec<EventId>> {
        self.frozen().map(|frozen| frozen.parents.clone())
    }

    /// How many events templates are built on, roughly.
    pub(super) fn events_in_use(&self) -> usize {
        self.frozen().map_or(self.len(), |frozen| frozen.length)
    }

    pub(super) fn freeze_ripe_parents(&mut self) {
        let is_heal_recent =
            |it: &Frozen| it.since.elapsed() < 2 * LONGEST_FREEZE && self.is_heal(it);
        if !self.ripe.frozen.as_ref().is_some_and(is_heal_recent) {
            let (length, since) = (self.len(), Instant::now());
            let parents = self.ripe_parents().ok().flatten();
            self.ripe.frozen =
                parents.map(|parents| Frozen { parents, length, since, backlog_at: since });
        }
    }

    fn frozen(&self) -> Option<&Frozen> {
        self.ripe.frozen.as_ref().filter(|it| {
            it.since.elapsed() < LONGEST_FREEZE
                && it.backlog_at.elapsed() < SETTLING
                && self.is_heal(it)
        })
    }

    /// Whether the backlog has forked from our strand long ago. Otherwise it was we who were behind.
    fn is_heal(&self, frozen: &Frozen) -> bool {
        let first = frozen.length..self.len().min(frozen.length + FIRST_OF_BACKLOG);
        first.flat_map(|it| self.prev_events_at(it)).any(|it| it + strands::NEAR < frozen.length)
    }

    fn choose_ripe_parents(&mut self, cut_ms: i64) -> Result<Option<Vec<EventId>>, JobError> {
        let newest = self.choose_parents()?;
        let present = self.state_after(&newest)?;
        let heads = self.heads();
        let (newest, mut tips) = (self.positions(&newest), self.positions(&heads));
        tips.retain(|&head| !self.is_left_out(&self.id_at(head)));
        // An event from the future would never ripen.
        let unripe = cut_ms..cut_ms + 2 * RIPENING_MS;
        let is_unripe = |position| unripe.contains(&self.timestamp_at(position));
        let mut ripe = heads_without(tips, is_unripe, |it| self.prev_events_at(it));
        ripe.retain(|&it| self.verdict_at(it).is_ok());
        ripe.sort_by_key(|&it| (self.timestamp_at(it), self.id_at(it)));
        if ripe.len() > MAX_PREV_EVENTS {
            ripe.drain(MAX_PREV_EVENTS / 2..ripe.len() - MAX_PREV_EVENTS / 2);
        }

        let strands = strands::classify(&ripe, &newest, |it| self.prev_events_at(it));
        let mut parents = Vec::new();
        for (position, strand) in ripe.into_iter().zip(strands) {
            let id = self.id_at(position);
            if strand == Strand::Main
                && (!heads.contains(&id) || self.still_passes(present, &id)?)
            {
                parents.push(id);
            }
        }
        Ok((!parents.is_empty()).then_some(parents))
    }
}

/// The heads that are left when the unripe events are taken off the top. Events are positions.
fn heads_without<I: Iterator<Item = usize>>(
    heads: Vec<usize>,
    is_unripe: impl Fn(usize) -> bool,
    prev_events: impl Fn(usize) -> I,
) -> Vec<usize> {
    // Newest first, so an event is looked at after all that cite it.
    let (mut exposed, mut covered) = (BTreeSet::from_iter(heads), BTreeSet::new());
    let (mut ripe, mut left_out, mut steps) = (Vec::new(), 0, 0);
    while let Some(position) = exposed.pop_last() {
        while steps < MAX_STEPS && covered.last().is_some_and(|above| *above > position) {
            let above = covered.pop_last();
            covered.extend(above.into_iter().flat_map(&prev_events));
            steps += 1;
        }
        if covered.contains(&position) {
            continue;
        }
        if left_out < MAX_UNRIPE && is_unripe(position) {
            left_out += 1;
            exposed.extend(prev_events(position));
        } else {
            ripe.push(position);
            covered.extend(prev_events(position));
        }
    }
    ripe
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unripe_events_give_way_to_their_newest_ripe_ancestors() {
        let dag: [&[usize]; 8] = [&[], &[0], &[1], &[0], &[2, 3], &[1], &[4, 5], &[3]];
        let ripe = |unripe: &[usize]| {
            heads_without(vec![6, 7], |it| unripe.contains(&it), |it| dag[it].iter().copied())
        };
        assert_eq!(ripe(&[]), [7, 6]);
        assert_eq!(ripe(&[6]), [7, 5, 4]);
        assert_eq!(ripe(&[4, 5, 6, 7]), [3, 2]);
        // A ripe event brings its ancestors along, whatever their times.
        assert_eq!(ripe(&[2, 5, 6, 7]), [4]);
    }
}
