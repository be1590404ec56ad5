//! Which heads a new event gets as its parents, and which are left for later or for good.
//!
//! [`strands`] tells near heads from far ones. [`ripe`](super::ripe) and [`crowd`](super::crowd)
//! adapt the choice to joins.

use std::collections::HashSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use roomstate_event::{EventId, MAX_PREV_EVENTS, Pdu};
use roomstate_federation::now_ms;
use roomstate_room::StateId;

use super::LiveRoom;
use super::strands::{self, Strand};
use crate::JobError;

/// How far back to look from a soft-failed head for good events that only it leads to.
const MAX_RESCUE_STEPS: usize = 256;
/// How long a merge that is due is left to events that nobody has to verify at once.
const OVERDUE: Duration = Duration::from_secs(3);
/// Stragglers are merged once nobody has made or merged any for this long, so that one merge takes
/// in many. Each server waits a little longer than the next, and mostly sees another's merge first.
const LULL: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(9);
/// They are merged after so many times that in any case.
const LULLS_AT_MOST: u32 = 6;
/// A backlog of which nothing has come for this long has stalled, and is not waited for.
const BACKLOG_SILENCE: Duration = Duration::from_secs(3);
/// How long stragglers on ancient parents are left to gather. Anybody can make one, and its merge
/// costs every server the whole room.
const ANCIENT_STRAGGLING: Duration = Duration::from_secs(600);

/// Soft failure depends on the order of arrival, so none of this is stored, hashed or reported.
#[derive(Default)]
pub(super) struct Parents {
    /// Heads that failed against the current state. Leaving them out of later resolutions keeps
    /// an old fork from making each of those larger than the last.
    soft_failed: HashSet<EventId>,
    /// Good events that no head leads to but a soft-failed one.
    rescued: Vec<EventId>,
    /// The last event that this server made.
    last_own: Option<EventId>,
    /// The last choice, and the number of resolved events when it was made.
    chosen: Option<(usize, Vec<EventId>)>,
    /// Since when templates have found a merge due.
    due_since: Option<Instant>,
    /// The heads that the last choice left out for being far from the others.
    deferred: Vec<(EventId, Strand)>,
    /// Those that are not even to be merged soon, and since when there have been any.
    ancient: Vec<EventId>,
    ancient_since: Option<Instant>,
    /// When part of a backlog last came, unless that was its end.
    backlog_at: Option<Instant>,
    /// When the deferred heads last changed, as far as we can tell.
    stirred_at: Option<Instant>,
    /// When they last became fewer, or were first seen.
    thinned_at: Option<Instant>,
    /// This server's own [`LULL`].
    lull: Duration,
}

impl Parents {
    fn is_amid_backlog(&self) -> bool {
        is_within(self.backlog_at, BACKLOG_SILENCE)
    }

    pub(super) fn has_deferred(&self) -> bool {
        !self.deferred.is_empty()
    }

    pub(super) fn note_own(&mut self, event: EventId) {
        self.last_own = Some(event);
    }

    /// Whether the next event should take in the deferred heads.
    pub(super) fn is_merge_due(&self) -> bool {
        let has_rival = self.deferred.iter().any(|(_, strand)| *strand == Strand::Rival);
        let stragglers_are_due = !is_within(self.stirred_at, self.lull)
            || !is_within(self.thinned_at, self.lull * LULLS_AT_MOST);
        self.has_deferred() && !self.is_amid_backlog() && (has_rival || stragglers_are_due)
    }

    /// `newest_age` is how long ago the newest of them was made.
    fn defer(&mut self, heads: Vec<(EventId, Strand)>, newest_age: Duration) {
        let now = Instant::now();
        if self.deferred.is_empty() || heads.len() < self.deferred.len() {
            (self.thinned_at, self.lull) = (Some(now), rand::random_range(LULL));
        }
        // The oldest is the first that a merge takes.
        if self.deferred.first().is_some_and(|oldest| !heads.contains(oldest)) {
            self.stirred_at = Some(now);
        }
        self.stirred_at = self.stirred_at.max(now.checked_sub(newest_age));
        self.deferred = heads;
    }
}

fn is_within(since: Option<Instant>, span: Duration) -> bool {
    since.is_some_and(|since| since.elapsed() < span)
}

impl LiveRoom {
    /// The parents for a new event: every head of the main strand that is not soft-failed, so that
    /// forks close with the next event and no server has to send one just to merge.
    pub(super) fn choose_parents(&mut self) -> Result<Vec<EventId>, JobError> {
        self.require_caught_up()?;
        if let Some((length, chosen)) = &self.parents.chosen
            && *length == self.len()
        {
            return Ok(chosen.clone());
        }
        let mut heads = self.heads();
        let all: HashSet<_> = heads.iter().copied().collect();
        self.parents.soft_failed.retain(|head| all.contains(head));
        heads.retain(|head| !self.parents.soft_failed.contains(head));
        heads.append(&mut self.parents.rescued);
        if heads.is_empty() {
            heads.extend(all.iter().copied());
        }
        let heads = self.defer_far_heads(heads);
        let chosen = self.choose_among(heads)?;
        self.parents.chosen = Some((self.len(), chosen.clone()));
        Ok(chosen)
    }

    /// The parents for a new event that takes in the deferred heads as well.
    pub(super) fn choose_merging_parents(&mut self) -> Result<Vec<EventId>, JobError> {
        (self.parents.stirred_at, self.parents.thinned_at) =
            (Some(Instant::now()), Some(Instant::now()));
        self.parents.due_since = None;
        // Each further head of the main strand would take the place of a far one.
        let (main, far) = (self.choose_parents()?, Vec::from_iter(self.deferred_heads()));
        let mut heads = self.at_most(MAX_PREV_EVENTS.saturating_sub(far.len()).max(2), main);
        heads.extend(self.at_most(MAX_PREV_EVENTS - heads.len(), far));
        self.choose_among(heads)
    }

    /// The heads that new events leave for later, because merging them costs every server dearly.
    pub(super) fn deferred_heads(&self) -> impl Iterator<Item = EventId> {
        self.parents.deferred.iter().map(|(head, _)| *head)
    }

    /// Says that part of a backlog has come, and whether more will. Half a strand is not merged.
    pub(super) fn note_backlog(&mut self, more: bool) {
        self.parents.backlog_at = more.then(Instant::now);
        self.parents.stirred_at = Some(Instant::now());
        self.ripe.note_backlog();
        self.parents.chosen.take_if(|_| !more);
    }

    /// Whether more of a backlog is expected.
    pub(super) fn is_amid_backlog(&self) -> bool {
        self.parents.is_amid_backlog()
    }

    /// Remembers the strand of the moment, before many events come at once.
    pub(super) fn expect_backlog(&mut self) {
        if !self.parents.is_amid_backlog() {
            let _ = self.choose_parents();
            self.freeze_ripe_parents();
        }
        self.note_backlog(true);
    }

    /// Whether a far strand has waited so long for our own users' events that a join must merge it.
    pub(super) fn is_merge_overdue(&mut self) -> bool {
        let is_due = self.parents.is_merge_due();
        let since = self.parents.due_since.take().filter(|_| is_due);
        self.parents.due_since = is_due.then(|| since.unwrap_or_else(Instant::now));
        is_due && !is_within(self.parents.due_since, OVERDUE)
    }

    /// Whether this head is soft-failed or deferred.
    pub(super) fn is_left_out(&self, head: &EventId) -> bool {
        self.parents.soft_failed.contains(head)
            || self.parents.ancient.contains(head)
            || self.deferred_heads().any(|it| it == *head)
    }

    /// Whether an event would not soft-fail against this state.
    pub(super) fn still_passes(
        &mut self,
        current: StateId,
        id: &EventId,
    ) -> Result<bool, JobError> {
        let event = self.held(id)?;
        Ok(self.is_in(current, &event) || self.check_against(current, &event).is_ok())
    }

    fn choose_among(&mut self, heads: Vec<EventId>) -> Result<Vec<EventId>, JobError> {
        let chosen = self.at_most(MAX_PREV_EVENTS, heads);
        if chosen.len() == 1 {
            return Ok(chosen);
        }
        let all = self.heads().into_iter().collect();
        self.without_soft_failures(chosen, &all)
    }

    /// The heads of the main strand. The others are noted as deferred.
    fn defer_far_heads(&mut self, heads: Vec<EventId>) -> Vec<EventId> {
        let heads = self.at_most(strands::MAX_HEADS, heads);
        let followed = self.parents.chosen.as_ref().filter(|_| self.parents.is_amid_backlog());
        let followed = followed.map(|(_, chosen)| chosen.clone()).unwrap_or_default();
        let strands =
            strands::classify(&self.positions(&heads), &self.positions(&followed), |it| {
                self.prev_events_at(it)
            });
        let (main, deferred): (Vec<_>, _) =
            heads.into_iter().zip(strands).partition(|(_, it)| *it == Strand::Main);
        let deferred = self.set_ancient_aside(deferred);
        let made_at =
            deferred.iter().filter_map(|(head, _)| Some(self.timestamp_at(self.position(head)?)));
        let age_ms = made_at.map(|ms| now_ms().abs_diff(ms)).min().unwrap_or(u64::MAX);
        self.parents.defer(deferred, Duration::from_millis(age_ms).min(LULL.end));
        if main.is_empty() { followed } else { main.into_iter().map(|(head, _)| head).collect() }
    }

    fn set_ancient_aside(
        &mut self,
        mut deferred: Vec<(EventId, Strand)>,
    ) -> Vec<(EventId, Strand)> {
        let stragglers = deferred.iter().filter(|(_, strand)| *strand == Strand::Straggler);
        let mut ancient: Vec<_> = stragglers.map(|(head, _)| *head).collect();
        ancient.retain(|head| self.is_ancient(head).unwrap_or(false));
        let since = self.parents.ancient_since.unwrap_or_else(Instant::now);
        self.parents.ancient_since = (!ancient.is_empty()).then_some(since);
        ancient.retain(|_| since.elapsed() < ANCIENT_STRAGGLING);
        deferred.retain(|(head, _)| !ancient.contains(head));
        self.parents.ancient = ancient;
        deferred
    }

    /// Keeps new events off a stranger's costly merge, for which other servers may have had no turn
    /// yet. They go on from its recent parents.
    pub(super) fn shun(&mut self, merge: &Pdu) {
        let is_recent =
            |id: &&EventId| self.position(id).is_some_and(|it| it + MAX_RESCUE_STEPS > self.len());
        let mut recent: Vec<_> = merge.prev_events().iter().filter(is_recent).copied().collect();
        recent.retain(|id| self.is_ancient(id).is_ok_and(|is_ancient| !is_ancient));
        if merge.prev_events().len() > 1 && self.position(&merge.id()).is_some() {
            self.parents.soft_failed.insert(merge.id());
            self.parents.rescued.extend(recent);
            self.parents.chosen = None;
        }
    }

    /// Of too many heads: our own first, since our users' memberships are there, then the newest
    /// and the oldest by turns, so that a flood of either kind cannot keep the others unmerged.
    fn at_most(&self, limit: usize, mut heads: Vec<EventId>) -> Vec<EventId> {
        heads.sort_by_cached_key(|head| self.position(head));
        heads.dedup();
        if heads.len() <= limit {
            return heads;
        }
        let mut chosen = Vec::new();
        if let Some(index) = heads.iter().position(|head| Some(*head) == self.parents.last_own) {
            chosen.push(heads.remove(index));
        }
        let by_turns = heads.iter().rev().zip(&heads).flat_map(|(newer, older)| [*newer, *older]);
        chosen.extend(by_turns.take(limit - chosen.len()));
        chosen
    }

    fn without_soft_failures(
        &mut self,
        candidates: Vec<EventId>,
        heads: &HashSet<EventId>,
    ) -> Result<Vec<EventId>, JobError> {
        let current = self.state_after(&candidates)?;
        let (mut kept, mut suspects) = (Vec::new(), Vec::new());
        for id in &candidates {
            if !heads.contains(id) {
                suspects.push(*id);
            } else if self.still_passes(current, id)? {
                kept.push(*id);
            } else {
                self.parents.soft_failed.insert(*id);
                suspects.extend(self.held(id)?.prev_events());
            }
        }
        if kept.is_empty() {
            // Heads can defeat one another, and the room must go on.
            self.parents.soft_failed.retain(|head| !candidates.contains(head));
            return Ok(candidates);
        }
        self.rescue(&mut kept, suspects, current)?;
        Ok(kept)
    }

    /// Adds the nearest ancestors of soft-failed heads that the current state has and `kept` lacks.
    fn rescue(
        &mut self,
        kept: &mut Vec<EventId>,
        mut suspects: Vec<EventId>,
        current: StateId,
    ) -> Result<(), JobError> {
        let mut seen = HashSet::new();
        while let Some(id) = suspects.pop().filter(|_| seen.len() < MAX_RESCUE_STEPS) {
            if !seen.insert(id) {
                continue;
            }
            let event = self.held(&id)?;
            if !self.is_in(current, &event) {
                suspects.extend(event.prev_events());
                continue;
            }
            let without = self.state_after(kept)?;
            if !self.is_in(without, &event) {
                self.parents.rescued.push(id);
                if kept.len() < MAX_PREV_EVENTS {
                    kept.push(id);
                }
            }
        }
        Ok(())
    }

    fn is_in(&mut self, state: StateId, event: &Pdu) -> bool {
        event.state_key().and_then(|key| self.get(state, event.event_type(), key))
            == Some(event.id())
    }
}
