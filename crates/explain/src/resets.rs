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
use crate::lineage::{descends, first_to_forbid, lineage, loose_end};
use crate::repair::{NoRepair, Repair, Repairer, membership};
use crate::rollback::{Cause, Undone, lifts_removal, severity};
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
    /// Whether the current state still has what took its place, or something older. A ban or a kick stays undone until
    /// its user has been banned or has left.
    pub in_effect: bool,
    /// If it is in effect: the events that would put things back, in order. Redacted content
    /// is never put back, so of a redacted event only a membership is.
    pub repairs: Vec<Repair>,
    /// Why it has no repairs, although it is in effect.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub no_repair: Option<String>,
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
    /// The events to look at before that one, the oldest last.
    pending: Vec<Event>,
    /// The rejected events that have been pending.
    built_on: HashSet<Event>,
    /// The losses of one key that have been traced together, and the first place of those. Many
    /// merges of the same two branches lose the same entries.
    traced: HashMap<Vec<Loss>, Rank>,
    /// Where each loss was reported, and its index in `found`.
    reported: HashMap<Loss, (Rank, usize)>,
    found: Vec<Reset>,
    /// The losses of entries whose lineage is not all known.
    untraceable: HashSet<Loss>,
    repairer: Repairer,
}

/// An order of places that does not depend on the order of arrival.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Event { depth: u64, id: EventId },
    Present,
}

impl Rank {
    fn of(room: &mut impl RoomView, place: Option<Event>) -> Result<Self, RoomError> {
        let event = place.map(|it| room.pdu(it)).transpose()?;
        Ok(event.map_or(Self::Present, |it| Self::Event { depth: it.depth(), id: it.id() }))
    }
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
    Ok(ResetSearch::run(room, heads, present)?.finish(room)?)
}

/// Whether nothing has happened at an entry's key since what it replaced, or nothing that could
/// stand in for a ban or a kick.
fn is_forgotten(history: &History, (lost, winner): Loss) -> bool {
    let removal = history.auth_fields_at(lost);
    let later = winner.into_iter().flat_map(|it| lineage(history, it));
    let mut since = later.take_while(|&it| it == lost || !descends(history, lost, it));
    since.all(|it| lifts_removal(&removal, &history.auth_fields_at(it)))
}

impl ResetSearch {
    /// Begins at the create event. Repairs are worked out for the state `present`.
    pub fn new(present: StateId) -> Self {
        let (pending, built_on, traced, reported, found, untraceable) = Default::default();
        let repairer = Repairer::new(present);
        Self { present, next: 0, pending, built_on, traced, reported, found, untraceable, repairer }
    }

    /// Sweeps over all of a room that nobody else is waiting for, and over the merge of `heads`.
    pub fn run(
        room: &mut impl RoomView,
        heads: &[Event],
        present: StateId,
    ) -> Result<Self, ExplainError> {
        let mut search = Self::new(present);
        while !search.is_finished(room) {
            if let Some(inquiry) = search.advance(room, usize::MAX)? {
                search.describe(&inquiry.finish(room)?, room)?;
            }
        }
        if let Some(inquiry) = search.look_at_present(room, heads)? {
            search.describe(&inquiry.finish(room)?, room)?;
        }
        Ok(search)
    }

    /// Adds what the present has lost of the state events among `earlier`, which a homeserver has
    /// accepted before a gap. Either the gap hides a reset, or their branch never led into it and
    /// was dropped.
    pub fn look_behind_gaps(
        &mut self,
        room: &mut impl RoomView,
        earlier: &[EventId],
    ) -> Result<(), RoomError> {
        let earlier = earlier.iter().filter_map(|id| room.with_state(id).ok());
        let mut entries = Vec::from_iter(earlier);
        let history = room.states();
        entries.retain(|&it| history.key_at(it).is_some() && history.verdict(it).is_ok());
        let mut settled = HashSet::new();
        settled.extend(entries.iter().filter_map(|&it| predecessor(history, it)));
        settled.extend(self.reported.keys().map(|&(lost, _)| lost));
        entries.retain(|it| !settled.contains(it));
        entries.sort_unstable();
        history.tidy();
        let state = history.snapshot(self.present);
        let now = |entry| history.key_at(entry).and_then(|key| history.get(state, key));
        let losses = entries.into_iter().map(|entry| (entry, now(entry)));
        let losses = Vec::from_iter(losses.filter(|&loss| is_forgotten(history, loss)));
        self.report_untraced(room, None, vec![losses], Cause::Gap)
    }

    /// Whether it has swept over all events.
    pub fn is_finished(&self, room: &impl RoomView) -> bool {
        self.next >= room.events().len() && self.pending.is_empty()
    }

    /// Sweeps over about `budget` events, or up to a merge that has to be traced.
    pub fn advance(
        &mut self,
        room: &mut impl RoomView,
        mut budget: usize,
    ) -> Result<Option<Inquiry>, ExplainError> {
        while budget > 0 && !self.is_finished(room) {
            budget -= 1;
            let Some(event) = self.pending.pop() else {
                self.take_up_next(room);
                continue;
            };
            let (footing, before) = (room.footing(event), room.events().before(event));
            let parents = states_of_parents(room, room.known_prev(event));
            if parents.iter().all(|&parent| parent == before) {
                continue;
            }
            budget = budget.saturating_sub(MERGE_COST);
            let losses =
                backward_changes(room.states(), &parents, before, footing, &mut self.untraceable);
            if footing == Footing::AfterGap {
                self.report_untraced(room, Some(event), losses, Cause::Gap)?;
            } else if !losses.is_empty() && self.is_news(losses, Rank::of(room, Some(event))?) {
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
        let mut heads = heads.to_vec();
        heads.sort_unstable_by_key(|&head| room.events().id(head));
        // Of heads with the same state, one is enough.
        let mut states = HashSet::new();
        heads.retain(|&head| states.insert(room.events().after(head)));
        if heads.len() < 2 {
            return Ok(None);
        }
        let parents = states_of_parents(room, &heads);
        let losses = backward_changes(
            room.states(),
            &parents,
            self.present,
            Footing::Resolved,
            &mut self.untraceable,
        );
        if heads.len() > Inquiry::MAX_HEADS {
            self.report_untraced(room, None, losses, Cause::TooManyHeads)?;
            return Ok(None);
        }
        let at = At::heads(heads.iter().map(|&head| room.events().id(head)));
        self.is_news(losses, Rank::Present).then(|| trace(room, at)).transpose()
    }

    /// Takes in the trace of a merge.
    pub fn describe(
        &mut self,
        traced: &Findings,
        room: &mut impl RoomView,
    ) -> Result<(), RoomError> {
        traced.rollbacks().into_iter().try_for_each(|it| self.report(room, traced.event(), it))
    }

    /// The entries that gave way to a less deep one, which the present still has. Only their missing
    /// ancestors could show whether they had replaced it.
    pub fn undecided(&self, room: &mut impl RoomView) -> Result<Vec<Event>, RoomError> {
        let mut undecided = Vec::new();
        for &(lost, winner) in self.untraceable.iter().filter(|it| !self.reported.contains_key(*it))
        {
            if is_in_effect(room, (lost, winner), self.present)?
                && let Some((winner, outlier)) = winner.zip(loose_end(room.events(), lost))
                && room.pdu(winner)?.depth() < room.pdu(outlier)?.depth()
            {
                undecided.push(lost);
            }
        }
        undecided.sort_unstable();
        undecided.dedup();
        Ok(undecided)
    }

    /// All that it has found, ancestors first. Of the losses of one entry, only one has repairs.
    pub fn finish(mut self, room: &mut impl RoomView) -> Result<Vec<Reset>, RoomError> {
        let mut by_key = HashMap::<_, Vec<_>>::new();
        for (&(lost, _), &(place, index)) in &self.reported {
            by_key.entry(room.events().key_at(lost)).or_default().push((lost, place, index));
        }
        for losses in by_key.into_values().filter(|it| it.len() > 1) {
            let (replaced, settled) = self.replaced_by(room.events(), &losses);
            let mut ranked = Vec::new();
            for (lost, place, index) in losses {
                let reset = &mut self.found[index];
                if settled.contains(&lost) {
                    (reset.in_effect, reset.repairs, reset.no_repair) = Default::default();
                } else if reset.in_effect {
                    let severity = severity(&room.events().auth_fields_at(lost));
                    let age = Rank::of(room, Some(lost))?;
                    ranked.push((!replaced.contains(&lost), severity, age, place, index));
                }
            }
            ranked.sort_unstable();
            ranked.pop();
            for (.., index) in ranked {
                self.found[index].repairs.clear();
                self.found[index].no_repair = Some(NoRepair::Superseded.to_string());
            }
        }
        Ok(self.found)
    }

    /// The entries that had given way to one of these lost ones, and those of them whose loss has ended with that one's.
    /// What was overruled does not stand in for what was only reset, or a former moderator could hide a lost ban.
    fn replaced_by(
        &self,
        history: &History,
        losses: &[(Event, Rank, usize)],
    ) -> (HashSet<Event>, HashSet<Event>) {
        let is_overruled = |index: usize| self.found[index].kind == ResetKind::Overruled;
        let overruled = losses.iter().filter(|it| is_overruled(it.2)).map(|it| it.0);
        let in_effect = losses.iter().filter(|it| self.found[it.2].in_effect).map(|it| it.0);
        let (overruled, in_effect): (HashSet<_>, HashSet<_>) =
            (overruled.collect(), in_effect.collect());
        let (mut replaced, mut settled) = (HashSet::new(), HashSet::new());
        for &(lost, ..) in losses {
            let yields = |it: &Event| !overruled.contains(&lost) || overruled.contains(it);
            let earlier = lineage(history, lost).skip(1).filter(yields);
            if in_effect.contains(&lost) {
                replaced.extend(earlier)
            } else {
                settled.extend(earlier)
            }
        }
        (replaced, settled)
    }

    /// The state before a rejected event is nobody's, until an accepted event builds on it.
    fn take_up_next(&mut self, room: &impl RoomView) {
        let (event, history) = (Event::from_index(self.next), room.events());
        self.next += 1;
        let has_state = |event| room.footing(event) != Footing::Outlier;
        if !has_state(event) || history.verdict(event).is_err() {
            return;
        }
        self.pending.push(event);
        let mut visited = 0;
        while let Some(&child) = self.pending.get(visited) {
            let parents = room.known_prev(child).iter().copied();
            let rejected = parents.filter(|&it| history.verdict(it).is_err() && has_state(it));
            self.pending.extend(rejected.filter(|&it| self.built_on.insert(it)));
            visited += 1;
        }
        self.pending.sort_unstable_by(|a, b| b.cmp(a));
    }

    fn report_untraced(
        &mut self,
        room: &mut impl RoomView,
        at: Option<Event>,
        losses: Vec<Vec<Loss>>,
        cause: Cause,
    ) -> Result<(), RoomError> {
        let mut losses = losses.into_iter().flatten();
        losses.try_for_each(|(lost, winner)| self.report(room, at, Undone { lost, winner, cause }))
    }

    fn is_news(&mut self, losses: Vec<Vec<Loss>>, place: Rank) -> bool {
        let mut is_news = false;
        for of_one_key in losses {
            let first = self.traced.entry(of_one_key).or_insert(place);
            *first = place.min(*first);
            is_news |= *first == place;
        }
        is_news
    }

    fn report(
        &mut self,
        room: &mut impl RoomView,
        at: Option<Event>,
        undone: Undone,
    ) -> Result<(), RoomError> {
        let Undone { lost, winner, cause } = undone;
        let (place, known) = (Rank::of(room, at)?, self.reported.get(&(lost, winner)).copied());
        if known.is_some_and(|(first, _)| first <= place) {
            return Ok(());
        }
        let (kind, because_of) = match cause {
            Cause::AnotherBranch(cause) => {
                (ResetKind::Overruled, Some(first_to_forbid(room, cause, lost)))
            }
            Cause::OwnBranch(cause, _) => (ResetKind::Reset, cause.or(winner)),
            Cause::Order | Cause::TooManyHeads => (ResetKind::Reset, winner),
            Cause::Gap => (ResetKind::Gap, at),
        };
        let pdu = room.pdu(lost)?;
        let (event_type, state_key) = (pdu.event_type(), pdu.state_key().unwrap_or_default());
        let in_effect = is_in_effect(room, (lost, winner), self.present)?;
        let repairs = if in_effect { self.repairer.repairs(room, lost)? } else { Ok(Vec::new()) };
        let (why, history) = (why_undone(room, undone)?, room.events());
        let reset = Reset {
            kind,
            at: at.map(|at| history.id(at)),
            origin_server_ts: at.map(|at| history.timestamp_of(at)),
            event_type: event_type.into(),
            state_key: state_key.into(),
            lost: pdu.id(),
            winner: winner.map(|winner| history.id(winner)),
            because_of: because_of.map(|cause| history.id(cause)),
            why,
            assumed: kind == ResetKind::Gap
                || room.footing(at.unwrap_or(lost)) != Footing::Resolved,
            in_effect,
            no_repair: repairs.as_ref().err().map(NoRepair::to_string),
            repairs: repairs.unwrap_or_default(),
        };
        let index = known.map_or(self.found.len(), |(_, index)| index);
        self.reported.insert((lost, winner), (place, index));
        match self.found.get_mut(index) {
            Some(later) => *later = reset,
            None => self.found.push(reset),
        }
        Ok(())
    }
}

/// Whether the state `present` still suffers from a loss.
fn is_in_effect(
    room: &mut impl RoomView,
    (lost, winner): Loss,
    present: StateId,
) -> Result<bool, RoomError> {
    let pdu = room.pdu(lost)?;
    let target = pdu.state_key().unwrap_or_default();
    let mut entry = room.entry(present, pdu.event_type(), target);
    if entry.is_none_or(|entry| winner.is_some_and(|it| descends(room.events(), it, entry))) {
        return Ok(true);
    }
    // Whoever was thrown out can replace the entry by joining, which puts nothing right.
    let remedies: &[_] = match membership(&pdu).as_deref() {
        Some("ban") => &["ban"],
        Some("leave") if pdu.sender() != target => &["ban", "leave"],
        _ => return Ok(false),
    };
    let history = room.events();
    let earlier = HashSet::<_>::from_iter(lineage(history, lost).skip(1));
    while let Some(event) = entry.filter(|it| Some(*it) == winner || !earlier.contains(it)) {
        if membership(&room.pdu(event)?).is_some_and(|it| remedies.contains(&it.as_str())) {
            return Ok(false);
        }
        entry = predecessor(room.events(), event).filter(|_| entry != winner);
    }
    Ok(true)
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
/// merge to an unrelated one that no parent has or that lifts a removal. They are
/// grouped by key. Those that may have done so are added to `untraceable`.
fn backward_changes(
    history: &mut History,
    parents: &[StateId],
    merged: StateId,
    footing: Footing,
    untraceable: &mut HashSet<Loss>,
) -> Vec<Vec<Loss>> {
    history.tidy();
    let merged = history.snapshot(merged);
    let (mut changes, mut lacking) = (HashSet::new(), HashMap::<_, usize>::new());
    for &parent in parents {
        let parent = history.snapshot(parent);
        history.visit_differing_entries([parent, merged], |key, [old, new]| {
            *lacking.entry(key).or_default() += 1;
            changes.extend(old.map(|old| (key, (old, new))));
        });
    }
    untraceable.extend(changes.iter().map(|(_, loss)| *loss).filter(|&(old, new): &Loss| {
        loose_end(history, old).is_some() && new.is_some_and(|new| !descends(history, new, old))
    }));
    let goes_back = |&(key, (old, new)): &(_, Loss)| match new {
        None => true,
        Some(new) if descends(history, old, new) => true,
        Some(_) if footing == Footing::AfterGap => false,
        Some(new) => {
            let is_revived = lacking[&key] == parents.len();
            let is_lifted =
                lifts_removal(&history.auth_fields_at(old), &history.auth_fields_at(new));
            (is_revived || is_lifted) && !descends(history, new, old)
        }
    };
    let mut changes = Vec::from_iter(changes.into_iter().filter(goes_back));
    changes.sort_unstable();
    changes
        .chunk_by(|a, b| a.0 == b.0)
        .map(|it| it.iter().map(|(_, loss)| *loss).collect())
        .collect()
}
