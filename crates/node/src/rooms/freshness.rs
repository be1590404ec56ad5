//! The times that this server signs as a witness, from a room's recent parents.

use roomstate_certificate::Freshness;
use roomstate_federation::now;
use roomstate_protocol::Timers;
use roomstate_protocol::witness::{Dag, RecentParents, present};
use roomstate_room::{Position, Room};
use roomstate_store::Database;

use super::LiveRoom;
use super::stuck::may_sign_fresh_time;
use crate::JobError;

struct Positions<'a>(&'a Room<Database>);

impl Dag for Positions<'_> {
    fn prev_events(&self, position: Position) -> impl Iterator<Item = Position> {
        self.0.prev_events_at(position)
    }
}

/// Notes when a room's newest events came, and from time to time its parents.
pub(super) fn note_arrivals(room: &mut LiveRoom) {
    let (now, end) = (now(), room.end());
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
    let (own, present_ms) =
        ((&own.parents[..], &own.restrictions[..]), present(now(), &Timers::DEFAULT));
    let (recent, room) = room.slot::<RecentParents>();
    Ok(recent.freshness(&Positions(room), heads, own, present_ms))
}

/// The same for heads that may be a feed's, which a feeder need not say.
///
/// Our parents do not lead to every forward extremity, so a feeder could leave one out for good. We merge
/// one that has waited too long. If we cannot, heads without it are as old as that wait. They get no older,
/// since a member could then never move to another feeder's heads.
pub(crate) fn freshness_of_feed(
    room: &mut LiveRoom,
    heads: &[Position],
) -> Result<Freshness, JobError> {
    let (mut times, timers) = (freshness_of(room, heads)?, &Timers::DEFAULT);
    let due_ms =
        present(now(), timers).saturating_sub(timers.parents.longest_left_out.as_millis() as u64);
    let oldest = room.present().overdue_extremity(heads);
    if oldest.is_some_and(|tip| recent_parents(room).received_ms(tip) <= due_ms) {
        room.present().note_feed();
        if !room.present().can_merge()? {
            times.complete_until_ms = times.complete_until_ms.min(due_ms);
        }
    }
    Ok(times)
}

fn recent_parents(room: &mut LiveRoom) -> &mut RecentParents {
    room.slot().0
}

/// The present, as this server sees it.
struct OwnView {
    parents: Vec<Position>,
    /// The restrictions in force that are not merged, or that came after the last snapshot.
    restrictions: Vec<Position>,
}

impl OwnView {
    fn of(room: &mut LiveRoom) -> Result<Self, JobError> {
        room.require_serving()?;
        let (parents, unmerged) = (room.present().parents()?, room.present().restrictions()?);
        let state = room.state_after(&parents)?;
        let new = recent_parents(room).first_new().until(room.end());
        let mut restrictions = room.positions(&unmerged);
        restrictions.extend(new.filter(|&it| room.is_restriction_in(state, it)));
        Ok(Self { parents: room.positions(&parents), restrictions })
    }
}
