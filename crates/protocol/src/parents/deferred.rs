//! Far branches, and when to merge them (rule 6).
//!
//! Every server must replay every merge. If each new event merged all forward extremities, then for
//! some seconds after a heal each would be a large merge of a new shape, and they would come faster
//! than a core can resolve them. So one merge joins the two sides, everybody moves on from that,
//! and what slower servers go on adding to the old sides is merged together, a little later.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;

use super::arrivals::Arrivals;
use super::graph::{Ancestors, Position};
use crate::{Random, Time, Timers};

/// Why a forward extremity is left for later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reason {
    /// It is the other side of a partition, and is merged as soon as all of it has arrived.
    OtherSide,
    /// It lags, and is merged together with others that do.
    Lagging,
}

/// The forward extremities that are left for later.
#[derive(Debug)]
pub(super) struct Deferred {
    timers: &'static Timers,
    /// Each with the oldest of its ancestors that we have not merged.
    tips: BTreeMap<Position, (Reason, Position)>,
    /// The oldest unmerged event of the other side, when that was last compared.
    other_side_from: Option<Position>,
    /// Since when there have been lagging ones, without the oldest of them being merged.
    lagging_since: Option<Time>,
    /// Until when a backlog is expected, or when the last one ended.
    backlog_until: Time,
    /// When somebody last merged a far branch, or was given the parents to do so.
    merged_at: Time,
    /// This server's own quiet period.
    quiet_period: Duration,
    random: Random,
}

impl Deferred {
    pub fn new(timers: &'static Timers, mut random: Random) -> Self {
        Self {
            timers,
            tips: BTreeMap::new(),
            other_side_from: None,
            lagging_since: None,
            backlog_until: Time::ZERO,
            merged_at: Time::ZERO,
            quiet_period: random.random_range(timers.parents.merge_quiet_period.clone()),
            random,
        }
    }

    pub fn insert(&mut self, now: Time, tip: Position, reason: Reason, mut oldest: Position) {
        match reason {
            Reason::Lagging => _ = self.lagging_since.get_or_insert(now),
            Reason::OtherSide => oldest = oldest.min(self.other_side_from.unwrap_or(oldest)),
        }
        self.tips.insert(tip, (reason, oldest));
    }

    pub fn contains(&self, tip: Position) -> bool {
        self.tips.contains_key(&tip)
    }

    pub fn is_other_side(&self, tip: Position) -> bool {
        self.tips.get(&tip).is_some_and(|(reason, _)| *reason == Reason::OtherSide)
    }

    pub fn is_empty(&self) -> bool {
        self.tips.is_empty()
    }

    pub fn has_other_side(&self) -> bool {
        self.because(Reason::OtherSide).next().is_some()
    }

    /// The tips that are deferred for this reason, oldest first.
    pub fn because(&self, wanted: Reason) -> impl DoubleEndedIterator<Item = Position> {
        self.tips.iter().filter(move |(_, (reason, _))| *reason == wanted).map(|(tip, _)| *tip)
    }

    /// Forgets the tips that are deferred for this reason, so that they are compared again.
    pub fn forget(&mut self, unwanted: Reason) {
        self.tips.retain(|_, (reason, _)| *reason != unwanted);
    }

    /// Forgets the other side's tips, but not where it begins. Amid a backlog, a comparison does
    /// not go back that far.
    pub fn forget_other_side(&mut self) {
        let other_side = self.tips.extract_if(.., |_, (reason, _)| *reason == Reason::OtherSide);
        self.other_side_from = other_side.map(|(_, (_, oldest))| oldest).min();
    }

    /// Forgets the tips that are no longer forward extremities, or that have been merged.
    pub fn update(&mut self, now: Time, extremities: &[Position], merged: &Ancestors) {
        if self.tips.keys().any(|&tip| merged.contains(tip)) {
            self.note_merge(now);
        }
        if self.because(Reason::Lagging).next().is_some_and(|oldest| merged.contains(oldest)) {
            self.lagging_since = Some(now);
        }
        self.other_side_from.take_if(|oldest| merged.contains(*oldest));
        self.tips.retain(|tip, _| !merged.contains(*tip) && extremities.binary_search(tip).is_ok());
        let has_lagging = self.because(Reason::Lagging).next().is_some();
        self.lagging_since = self.lagging_since.filter(|_| has_lagging);
    }

    /// Begins a new quiet period. Each server draws its length anew, so that one of them goes
    /// first and most others see its merge in time.
    pub fn note_merge(&mut self, now: Time) {
        self.merged_at = now;
        self.quiet_period =
            self.random.random_range(self.timers.parents.merge_quiet_period.clone());
    }

    pub fn note_backlog(&mut self, now: Time, more: bool) {
        self.backlog_until = if more { now + self.timers.parents.backlog_silence } else { now };
    }

    pub fn is_amid_backlog(&self, now: Time) -> bool {
        now < self.backlog_until
    }

    /// When new events should begin to merge the far branches.
    ///
    /// Each kind has a deadline of its own. Anybody can keep up a supply of old lagging branches,
    /// and by their age every ban in a backlog would be overdue as soon as it arrived.
    pub fn due_at(&self, arrivals: &Arrivals, restrictions: &[Position]) -> Option<Time> {
        let tips = |wanted: Reason| {
            let tips = self.tips.iter().filter(move |(_, (reason, _))| *reason == wanted);
            arrivals_of(arrivals, tips.map(|(&tip, &(_, oldest))| (oldest, tip)))
        };
        let after_lull =
            |newest: Time| newest.max(self.backlog_until).max(self.merged_at) + self.quiet_period;
        let deadline =
            |oldest: Time| oldest + self.timers.parents.longest_deferral + self.quiet_period;

        let other_side = tips(Reason::OtherSide)
            .map(|(oldest, _)| oldest.max(self.backlog_until).min(deadline(oldest)));
        let restrictions = arrivals_of(arrivals, restrictions.iter().map(|&it| (it, it)));
        let restricting =
            restrictions.map(|(oldest, newest)| after_lull(newest).min(deadline(oldest)));
        let lagging = tips(Reason::Lagging).map(|(oldest, newest)| {
            after_lull(newest).min(deadline(oldest).max(self.series_pause() + self.quiet_period))
        });
        [other_side, restricting, lagging].into_iter().flatten().min()
    }

    /// Until when lagging branches stand back for other work, however long they have waited.
    ///
    /// A burst of joins leaves more of them than one event can cite. If the rest were due at once,
    /// every server would merge the same ones before it saw anybody else's merge.
    fn series_pause(&self) -> Time {
        let longest = self.timers.parents.longest_merge_series;
        let Some(since) = self.lagging_since.filter(|_| !longest.is_zero()) else {
            return Time::ZERO;
        };
        let after_merges = self.merged_at.min(since + longest);
        after_merges.max(self.backlog_until.min(since + 2 * longest))
    }
}

/// When the oldest and the newest event of some branches arrived, each given by those two events.
fn arrivals_of(
    arrivals: &Arrivals,
    branches: impl Iterator<Item = (Position, Position)>,
) -> Option<(Time, Time)> {
    let (oldest, newest) = branches.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))?;
    Some((arrivals.of(oldest), arrivals.of(newest)))
}
