//! Whether Synapse could have left a room's forward extremities as they are stored.
//!
//! An event becomes one if it is accepted as it arrives, and stays one until another builds on it.
//! Only two things end that sooner. A new join and the admin API drop all that are older than the
//! ones they keep, and Synapse gives up some that have fallen far behind.

use hashbrown::{HashMap, HashSet};
use roomstate_event::EventId;

use super::connection::Connection;
use super::event_id;
use crate::InputError;

/// Synapse keeps every forward extremity that is at most this much less deep than a new event.
const KEPT_DEPTH: i64 = 20;

/// The events that were outliers at first, with the place at which they then arrived, and those
/// whose verdict changed when a partial state became whole. The last row of each event counts.
const REVISIONS: &str = "\
    SELECT e.event_id, CAST(COALESCE(r.place, e.stream_ordering) AS BIGINT) FROM (
        SELECT event_id, event_stream_ordering AS place FROM ex_outlier_stream UNION ALL
        SELECT event_id, NULL FROM un_partial_stated_event_stream WHERE rejection_status_changed
    ) r JOIN events e ON e.event_id = r.event_id WHERE e.room_id = $1 ORDER BY 2";

/// How one event came into the database.
pub struct Arrival {
    pub id: EventId,
    /// Its place in Synapse's stream of events, which is negative if it was backfilled.
    pub order: i64,
    pub depth: i64,
    pub prev: Box<[EventId]>,
    pub is_outlier: bool,
    /// Whether it came as an invite, a knock or a refusal, and not as a part of the room's history.
    pub is_out_of_band: bool,
    pub is_rejected: bool,
    pub is_soft_failed: bool,
    /// Whether Synapse has changed its mind about it. It may or may not be an extremity then.
    pub is_revised: bool,
}

/// What a room's events say about its stored forward extremities.
#[derive(Default)]
pub struct Findings {
    /// At least how many rows of `event_forward_extremities` are wrong or missing.
    pub faults: usize,
    /// The former extremities that the stored ones do not descend from, not even through a gap.
    /// Synapse may have had a reason to drop them, but their state must not go with them.
    pub dropped: Vec<EventId>,
    /// The accepted events that the stored ones descend from through a gap, if at all.
    pub behind_gaps: Vec<EventId>,
    /// The events that must still be extremities, unless a missing event builds on them.
    pub childless: Vec<EventId>,
}

pub fn check(
    connection: &mut Connection,
    room_id: &str,
    events: &mut [Arrival],
    extremities: &[EventId],
) -> Result<Findings, InputError> {
    let extremities = HashSet::from_iter(extremities.iter().copied());
    let count = |events: &mut [Arrival]| {
        events.sort_unstable_by_key(|it| it.order);
        let (lost, childless) = lost(events, &extremities);
        (wrong(events, &extremities).max(lost), childless)
    };
    // No index finds a room's revised events, so they are sought only if they could matter.
    if count(events) == (0, Vec::new()) {
        let (dropped, behind_gaps) = cut_off(events, &extremities, |_| true);
        if dropped.is_empty() {
            return Ok(Findings { dropped, behind_gaps, ..Findings::default() });
        }
    }
    let revisions =
        connection.rows(REVISIONS, &[room_id], |row| (event_id(row.text(0)), row.integer(1)))?;
    let revisions = HashMap::<_, _>::from_iter(revisions);
    for event in events.iter_mut() {
        if let Some(&order) = revisions.get(&event.id) {
            (event.order, event.is_revised) = (order, true);
        }
    }
    let (faults, childless) = count(events);
    let (dropped, behind_gaps) = cut_off(events, &extremities, |it| it.order > 0);
    Ok(Findings { faults, dropped, behind_gaps, childless })
}

impl Arrival {
    /// An event has a smaller one than its descendants, unless a sender has lied about its depth.
    fn rank(&self) -> (i64, i64) {
        (self.depth, self.order)
    }

    fn has_failed(&self) -> bool {
        (self.is_rejected || self.is_soft_failed) && !self.is_revised
    }

    /// Whether it can have become a forward extremity.
    fn may_be_live(&self) -> bool {
        self.order > 0 && !self.is_outlier && !self.has_failed()
    }

    /// Whether it must have become one, unless another event had built on it before.
    fn is_live(&self) -> bool {
        self.may_be_live() && !self.is_revised
    }
}

/// How many of the extremities never were one, or have been replaced.
fn wrong(events: &[Arrival], extremities: &HashSet<EventId>) -> usize {
    let live = events.iter().filter(|it| it.is_live());
    let parents = live.flat_map(|it| &it.prev).filter(|id| extremities.contains(*id));
    let parents = HashSet::<_>::from_iter(parents);
    let (mut replaced, mut right) = (HashSet::<&EventId>::new(), 0);
    for event in events.iter().rev().take_while(|it| it.order > 0) {
        let is_replaced = replaced.remove(&event.id) || parents.contains(&event.id);
        right +=
            usize::from(event.may_be_live() && !is_replaced && extremities.contains(&event.id));
        // A new event also replaces what lies behind the soft-failed ones that are there already.
        // Synapse cannot look behind a rejected one, since it stores no edges for those.
        let is_passed = event.has_failed() && !(event.is_rejected || event.is_outlier);
        if event.is_live() || (is_replaced && is_passed) {
            replaced.extend(&event.prev);
        }
    }
    extremities.len().saturating_sub(right)
}

/// How many events must still be extremities, and are not. Those that came before an event with a
/// missing parent are listed instead: that parent may be their child, which a purge has deleted.
fn lost(events: &[Arrival], extremities: &HashSet<EventId>) -> (usize, Vec<EventId>) {
    let oldest = events.iter().position(|it| it.may_be_live() && extremities.contains(&it.id));
    let since_oldest = &events[oldest.unwrap_or(events.len())..];
    let (built_on, mut deepest_later, mut lost) = (built_on(events), 0, 0);
    let here = HashSet::<_>::from_iter(events.iter().map(|it| &it.id));
    let (mut is_before_gap, mut childless) = (false, Vec::new());
    for event in since_oldest.iter().rev() {
        let is_kept = event.is_live() && deepest_later <= event.depth.saturating_add(KEPT_DEPTH);
        let is_accounted_for = extremities.contains(&event.id) || built_on.contains(&event.id);
        match (is_kept && !is_accounted_for, is_before_gap) {
            (true, true) => childless.push(event.id),
            (is_lost, _) => lost += usize::from(is_lost),
        }
        is_before_gap |= event.may_be_live() && !event.prev.iter().all(|id| here.contains(id));
        deepest_later = deepest_later.max(event.depth);
    }
    (lost, childless)
}

/// What any accepted event builds on, directly or through events that have failed.
fn built_on(events: &[Arrival]) -> HashSet<&EventId> {
    let (failed, mut pending): (Vec<_>, Vec<_>) = events.iter().partition(|it| it.has_failed());
    let mut failed = HashMap::<_, _>::from_iter(failed.into_iter().map(|it| (it.id, it)));
    let mut found = HashSet::new();
    while let Some(event) = pending.pop() {
        found.extend(&event.prev);
        pending.extend(event.prev.iter().filter_map(|id| failed.remove(id)));
    }
    found
}

/// The newest accepted event of each branch that does not lead to an extremity, of those that
/// count. Those that are older than a gap in the extremities' past may be ancestors of that gap, and
/// are all returned apart.
fn cut_off(
    events: &[Arrival],
    extremities: &HashSet<EventId>,
    counts: fn(&Arrival) -> bool,
) -> (Vec<EventId>, Vec<EventId>) {
    // Outliers count too: a purge makes one of a branch's ban, and leaves the current state alone.
    let timeline = events.iter().filter(|it| !(it.is_outlier && it.is_out_of_band));
    let mut timeline = Timeline(timeline.map(|it| (&it.id, (it, false))).collect());
    let newest_gap = timeline.visit_past(extremities.iter().collect());
    let unvisited = timeline.0.values().filter(|(_, is_visited)| !is_visited).map(|it| it.0);
    let accepted = unvisited.filter(|it| !it.is_rejected && !it.is_soft_failed && counts(it));
    let (mut newer, older): (Vec<_>, Vec<_>) =
        accepted.partition(|it| Some(it.rank()) > newest_gap);
    timeline.visit_past(newer.iter().flat_map(|it| &it.prev).collect());
    newer.retain(|it| !timeline.0[&it.id].1);
    let older = older.iter().filter(|it| it.order > 0);
    (newer.iter().map(|it| it.id).collect(), older.map(|it| it.id).collect())
}

/// The events of a room's history, each with whether it has been visited.
struct Timeline<'a>(HashMap<&'a EventId, (&'a Arrival, bool)>);

impl<'a> Timeline<'a> {
    /// Visits these events and their ancestors. Returns the rank of the newest one after a gap.
    fn visit_past(&mut self, mut pending: Vec<&'a EventId>) -> Option<(i64, i64)> {
        let mut newest_gap = None;
        while let Some(id) = pending.pop() {
            let Some((event, is_visited @ false)) = self.0.get_mut(id) else { continue };
            *is_visited = true;
            let event = *event;
            if !event.prev.iter().all(|id| self.0.contains_key(id)) {
                newest_gap = newest_gap.max(Some(event.rank()));
            }
            pending.extend(&event.prev);
        }
        newest_gap
    }
}
