//! The times that this server signs as a witness, from a room's recent parents.

use roomstate_certificate::{At, Freshness, Statement};
use roomstate_federation::now;
use roomstate_protocol::witness::{Dag, RecentParents, SteadyClock, present};
use roomstate_protocol::{Now, Timers};
use roomstate_room::{Position, Room};
use roomstate_store::Database;

use super::LiveRoom;
use super::stuck::may_sign_fresh_time;
use crate::JobError;

/// Of how many of the newest events a witness counts those that the asked events lack.
pub(crate) const BEHIND_WINDOW: usize = 1024;

/// What this server has computed about some events, and how fresh it finds them.
pub struct Observation {
    /// What the events resolve to.
    pub statement: Statement,
    /// The times to sign with it.
    pub freshness: Freshness,
    /// Whether they leave out a forward extremity that is overdue, and that we cannot merge.
    pub(super) is_overdue: bool,
    /// How many of the newest events they do not descend from.
    pub behind: usize,
    /// The present, by the clock of those times.
    pub unix_ms: u64,
}

struct Positions<'a>(&'a Room<Database>);

impl Dag for Positions<'_> {
    fn prev_events(&self, position: Position) -> impl Iterator<Item = Position> {
        self.0.prev_events_at(position)
    }
}

/// Notes when a room's newest events came, and from time to time its parents.
pub(super) fn note_arrivals(room: &mut LiveRoom) {
    let (now, end) = (witness_now(room), room.end());
    recent_parents(room).note_end(end, now, &Timers::DEFAULT);
    if recent_parents(room).is_snapshot_due(now, &Timers::DEFAULT)
        && let Ok(own) = OwnView::of(room)
    {
        recent_parents(room).take_snapshot(own.parents, &own.restrictions, now);
    }
}

/// How fresh the events at these positions are, as the heads of the room.
pub(crate) fn freshness_of(room: &mut LiveRoom, heads: &[Position]) -> Result<Freshness, JobError> {
    note_arrivals(room);
    let own = OwnView::of(room)?;
    if !may_sign_fresh_time(room)? {
        return Ok(Freshness::UNKNOWN);
    }
    let (recent, room) = room.slot::<RecentParents>();
    Ok(own.freshness(recent, &Positions(room), heads))
}

/// Observes `at`, whose events are at these positions.
pub(crate) fn observe(
    room: &mut LiveRoom,
    at: &At,
    positions: &[Position],
) -> Result<Observation, JobError> {
    let (statement, freshness) = (room.statement(at)?, freshness_of(room, positions)?);
    let is_overdue = matches!(at, At::Heads(_)) && are_overdue(room, positions)?;
    let in_use = room.present().events_in_use();
    Ok(Observation {
        statement,
        freshness: if is_overdue { as_overdue(freshness, witness_now(room)) } else { freshness },
        is_overdue,
        behind: count_behind(positions, in_use, |it| room.parents_at(it)),
        unix_ms: witness_now(room).unix_ms as u64,
    })
}

/// Heads may be a feed's, which a feeder need not say.
///
/// Our parents do not lead to every forward extremity, so a feeder could leave one out for good. We merge
/// one that has waited too long. If we cannot, heads without it are as old as that wait. They get no older,
/// since a member could then never move to another feeder's heads.
fn are_overdue(room: &mut LiveRoom, heads: &[Position]) -> Result<bool, JobError> {
    let oldest = room.present().overdue_extremity(heads);
    let due_ms = due_ms(witness_now(room));
    if oldest.is_none_or(|tip| recent_parents(room).received_ms(tip) > due_ms) {
        return Ok(false);
    }
    room.present().note_feed();
    Ok(!room.present().can_merge()?)
}

pub(super) fn as_overdue(times: Freshness, now: Now) -> Freshness {
    Freshness { complete_until_ms: times.complete_until_ms.min(due_ms(now)), ..times }
}

/// The present by the clock that this server signs with.
fn witness_now(room: &LiveRoom) -> Now {
    room.context.witness_clock.at(now().time)
}

fn due_ms(now: Now) -> u64 {
    let timers = &Timers::DEFAULT;
    present(now, timers).saturating_sub(timers.parents.longest_left_out.as_millis() as u64)
}

/// How many of the newest events `in_use` are neither at `positions` nor ancestors of those. The far
/// side of a partition that has only just healed is not in use.
pub(super) fn count_behind<P: Iterator<Item = Position>>(
    positions: &[Position],
    in_use: usize,
    parents: impl Fn(Position) -> P,
) -> usize {
    let window = in_use.saturating_sub(BEHIND_WINDOW)..in_use;
    let first = Position::new(window.start);
    let end = positions.iter().map(|it| it.index() + 1).fold(in_use, usize::max);
    let mut is_ancestor = vec![false; end - window.start];
    let mark = |is_ancestor: &mut [bool], position: Position| {
        position.since(first).inspect(|&index| is_ancestor[index] = true);
    };
    positions.iter().for_each(|&position| mark(&mut is_ancestor, position));
    for index in (0..is_ancestor.len()).rev() {
        if is_ancestor[index] {
            parents(first + index).for_each(|parent| mark(&mut is_ancestor, parent));
        }
    }
    is_ancestor[..window.len()].iter().filter(|is_ancestor| !**is_ancestor).count()
}

pub(super) fn recent_parents(room: &mut LiveRoom) -> &mut RecentParents {
    room.slot().0
}

/// The present, as this server sees it.
pub(super) struct OwnView {
    parents: Vec<Position>,
    /// The restrictions in force that are not merged, or that came after the last snapshot.
    restrictions: Vec<Position>,
    clock: SteadyClock,
}

impl OwnView {
    pub fn now(&self) -> Now {
        self.clock.at(now().time)
    }

    pub fn freshness(
        &self,
        recent: &RecentParents,
        dag: &impl Dag,
        heads: &[Position],
    ) -> Freshness {
        let present_ms = present(self.now(), &Timers::DEFAULT);
        recent.freshness(dag, heads, (&self.parents, &self.restrictions), present_ms)
    }

    pub fn of(room: &mut LiveRoom) -> Result<Self, JobError> {
        room.require_serving()?;
        let parents = room.present().parents()?;
        let mut restrictions = room.present().restriction_positions()?;
        let state = room.state_after(&parents)?;
        let new = recent_parents(room).first_new().until(room.end());
        restrictions.extend(new.filter(|&it| room.is_restriction_in(state, it)));
        Ok(Self {
            parents: room.positions(&parents),
            restrictions,
            clock: room.context.witness_clock,
        })
    }
}
