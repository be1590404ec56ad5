//! Listing all the state resets of a room.
//!
//! Tracing a merge costs far more than resolving it. So a sweep first compares each merge's state
//! with its parents', and only the merges at which some entry seems to go backwards are traced.

use hashbrown::{HashMap, HashSet};
use roomstate_certificate::At;
use roomstate_event::EventId;
use roomstate_resolve::{Event, History, StateId, World};
use roomstate_room::{Footing, RoomError, RoomView};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::excerpt::predecessor;
use crate::repair::{Repair, repairs};
use crate::rollback::{Cause, Undone};
use crate::sentences::why_undone;
use crate::{ExplainError, Findings, Inquiry, Question};

/// Comparing a merge with its parents counts as much as sweeping over this many events.
const MERGE_COST: usize = 256;

/// An entry that gave way to an older one, or to none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Reset {
    /// What undid it.
    pub kind: ResetKind,
    /// The first event whose state lacks it. Null if only the current state does.
    #[schema(value_type = Option<String>)]
    pub at: Option<EventId>,
    /// That event's `origin_server_ts`.
    pub origin_server_ts: Option<i64>,
    /// The entry's type.
    #[serde(rename = "type")]
    pub event_type: String,
    /// Its state key.
    pub state_key: String,
    /// The event that was undone.
    #[schema(value_type = String)]
    pub lost: EventId,
    /// The one that took its place.
    #[schema(value_type = Option<String>)]
    pub winner: Option<EventId>,
    /// The event because of which it was undone.
    #[schema(value_type = Option<String>)]
    pub because_of: Option<EventId>,
    /// All of that in words.
    pub why: String,
    /// Whether this finding rests on an assumed state or copy.
    pub assumed: bool,
    /// Whether the current state still has what took its place.
    pub in_effect: bool,
    /// If it is in effect: the events that would put things back, in order.
    pub repairs: Vec<Repair>,
}

/// The ways in which an entry is undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ResetKind {
    /// Nothing that happened on another branch forbids it.
    Reset,
    /// Something on another branch does, such as a demotion.
    Overruled,
    /// The state that was taken from another server after a gap lacks it.
    Gap,
}

/// A sweep over a room's events, ancestors first. See [`resets()`] for the order of calls.
pub struct ResetSearch {
    present: StateId,
    /// The number of the next event.
    next: usize,
    /// The losses of one key that have been traced together, and those that have been reported.
    /// Many merges of the same two branches lose the same entries.
    traced: HashSet<Vec<Loss>>,
    reported: HashSet<Loss>,
    found: Vec<Reset>,
}

/// An entry, and what took its place.
type Loss = (Event, Option<Event>);

/// All the resets of a room that nobody else is waiting for, ancestors first. `heads` are its
/// forward extremities, and `present` is its current state.
pub fn resets(
    room: &mut impl RoomView,
    heads: &[Event],
    present: StateId,
) -> Result<Vec<Reset>, ExplainError> {
    let mut search = ResetSearch::new(present);
    while !search.is_finished(room) {
        if let Some(inquiry) = search.advance(room, usize::MAX)? {
            search.describe(&inquiry.finish(room)?, room)?;
        }
    }
    if let Some(inquiry) = search.look_at_present(room, heads)? {
        search.describe(&inquiry.finish(room)?, room)?;
    }
    Ok(search.found)
}

impl ResetSearch {
    /// Begins at the create event. Repairs are worked out for the state `present`.
    pub fn new(present: StateId) -> Self {
        let (traced, reported, found) = Default::default();
        Self { present, next: 0, traced, reported, found }
    }

    /// Whether it has swept over all events.
    pub fn is_finished(&self, room: &impl RoomView) -> bool {
        self.next >= room.events().len()
    }

    /// Sweeps over about `budget` events, or up to a merge that has to be traced.
    pub fn advance(
        &mut self,
        room: &mut impl RoomView,
        mut budget: usize,
    ) -> Result<Option<Inquiry>, ExplainError> {
        while budget > 0 && !self.is_finished(room) {
            let event = Event::from_index(self.next);
            (self.next, budget) = (self.next + 1, budget - 1);
            let (footing, before) = (room.footing(event), room.events().before(event));
            // The state before a rejected event is nobody's, unless a later event builds on it.
            if footing == Footing::Outlier || room.events().verdict(event).is_err() {
                continue;
            }
            let parents = states_of_parents(room, room.known_prev(event));
            if parents.iter().all(|&parent| parent == before) {
                continue;
            }
            budget = budget.saturating_sub(MERGE_COST);
            let losses = backward_changes(room.states(), &parents, before, footing);
            if footing == Footing::AfterGap {
                let undone = |(lost, winner)| Undone { lost, winner, cause: Cause::Gap };
                losses
                    .into_iter()
                    .flatten()
                    .try_for_each(|it| self.report(room, Some(event), undone(it)))?;
            } else if self.is_news(losses) {
                return trace(room, At::Event(room.events().id(event))).map(Some);
            }
        }
        Ok(None)
    }

    /// Looks at the merge of the forward extremities, which no event has made yet.
    pub fn look_at_present(
        &mut self,
        room: &mut impl RoomView,
        heads: &[Event],
    ) -> Result<Option<Inquiry>, ExplainError> {
        let parents = states_of_parents(room, heads);
        let is_traceable = (2..=Inquiry::MAX_HEADS).contains(&heads.len());
        let losses = |it| backward_changes(it, &parents, self.present, Footing::Resolved);
        let losses = is_traceable.then(|| room.states()).map(losses).unwrap_or_default();
        let at = At::heads(heads.iter().map(|&head| room.events().id(head)));
        self.is_news(losses).then(|| trace(room, at)).transpose()
    }

    /// Takes in the trace of a merge.
    pub fn describe(
        &mut self,
        traced: &Findings,
        room: &mut impl RoomView,
    ) -> Result<(), RoomError> {
        traced.rollbacks().into_iter().try_for_each(|it| self.report(room, traced.event(), it))
    }

    /// What it has found so far, ancestors first.
    pub fn found(&self) -> &[Reset] {
        &self.found
    }

    fn is_news(&mut self, losses: Vec<Vec<Loss>>) -> bool {
        let known = self.traced.len();
        self.traced.extend(losses);
        self.traced.len() > known
    }

    fn report(
        &mut self,
        room: &mut impl RoomView,
        at: Option<Event>,
        undone: Undone,
    ) -> Result<(), RoomError> {
        let Undone { lost, winner, cause } = undone;
        if !self.reported.insert((lost, winner)) {
            return Ok(());
        }
        let (kind, because_of) = match cause {
            Cause::AnotherBranch(cause) => (ResetKind::Overruled, Some(cause)),
            Cause::OwnBranch(cause, _) => (ResetKind::Reset, cause.or(winner)),
            Cause::Order => (ResetKind::Reset, winner),
            Cause::Gap => (ResetKind::Gap, at),
        };
        let pdu = room.pdu(lost)?;
        let (event_type, state_key) = (pdu.event_type(), pdu.state_key().unwrap_or_default());
        let in_effect = room.entry(self.present, event_type, state_key) == winner;
        let repairs = if in_effect { repairs(room, lost, self.present)? } else { Vec::new() };
        let (why, history) = (why_undone(room, undone)?, room.events());
        self.found.push(Reset {
            kind,
            at: at.map(|at| history.id(at)),
            origin_server_ts: at.map(|at| history.timestamp_of(at)),
            event_type: event_type.into(),
            state_key: state_key.into(),
            lost: pdu.id(),
            winner: winner.map(|winner| history.id(winner)),
            because_of: because_of.map(|cause| history.id(cause)),
            why,
            assumed: room.footing(at.unwrap_or(lost)) != Footing::Resolved,
            in_effect,
            repairs,
        });
        Ok(())
    }
}

fn trace(room: &mut impl RoomView, at: At) -> Result<Inquiry, ExplainError> {
    Inquiry::new(room, Question { at, key: None, limit: 1 })
}

/// The distinct states after those of some events that have one.
fn states_of_parents(room: &impl RoomView, parents: &[Event]) -> Vec<StateId> {
    let parents = parents.iter().filter(|&&parent| room.footing(parent) != Footing::Outlier);
    let mut states = Vec::from_iter(parents.map(|&parent| room.events().after(parent)));
    states.sort_unstable();
    states.dedup();
    states
}

/// The parents' entries that give way to nothing, to an entry that they had replaced, or in a
/// merge to an unrelated one that no parent has. They are grouped by key.
fn backward_changes(
    history: &mut History,
    parents: &[StateId],
    merged: StateId,
    footing: Footing,
) -> Vec<Vec<Loss>> {
    history.tidy();
    let merged = history.snapshot(merged);
    let (mut changes, mut lacking) = (Vec::new(), HashMap::<_, usize>::new());
    for &parent in parents {
        let parent = history.snapshot(parent);
        history.visit_differing_entries([parent, merged], |key, [old, new]| {
            *lacking.entry(key).or_default() += 1;
            changes.extend(old.map(|old| (key, (old, new))));
        });
    }
    let goes_back = |&(key, (old, new)): &(_, Loss)| match new {
        None => true,
        Some(new) if descends(history, old, new) => true,
        Some(new) => {
            let is_revived = footing != Footing::AfterGap && lacking[&key] == parents.len();
            is_revived && !descends(history, new, old)
        }
    };
    changes.retain(goes_back);
    changes.sort_unstable();
    changes.dedup();
    changes
        .chunk_by(|a, b| a.0 == b.0)
        .map(|it| it.iter().map(|(_, loss)| *loss).collect())
        .collect()
}

/// Whether `newer` took the place of `older`, or of an entry that did, and so on.
fn descends(history: &History, newer: Event, older: Event) -> bool {
    let mut earlier = std::iter::successors(Some(newer), |&event| predecessor(history, event));
    earlier.find(|&event| event <= older) == Some(older)
}
