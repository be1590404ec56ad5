//! Redactions that were limited by an event beyond a gap.
//!
//! Nothing showed then whether that leave, ban or demotion builds on the redaction. Once the gap is filled
//! and a withdrawal has put the events in order, it does. A redaction that precedes all such events is judged again.

use std::collections::BTreeMap;

use roomstate_event::EventId;
use roomstate_protocol::sync::wire::unpack_ids;
use roomstate_store::tables::REDACTIONS_LIMITED_ACROSS_GAPS;

use super::{Order, reach_of};
use crate::JobError;
use crate::rooms::LiveRoom;

/// The rows whose events may yet come into order.
#[derive(Default)]
struct Open {
    rows: BTreeMap<EventId, Vec<EventId>>,
    /// How many events the room had at the last look.
    seen: Option<usize>,
}

/// Notes the events that limit a redaction, of which some are assumed or withdrawn.
pub(super) fn note(
    room: &mut LiveRoom,
    redaction: EventId,
    limiting: Vec<EventId>,
) -> Result<(), JobError> {
    let row = Vec::from_iter(limiting.iter().flat_map(|it| *it.as_bytes()));
    room.log_mut().put(REDACTIONS_LIMITED_ACROSS_GAPS, redaction.as_bytes(), &row)?;
    room.slot::<Open>().0.rows.insert(redaction, limiting);
    Ok(())
}

/// Judges those again that have turned out to precede all that limited them.
pub(super) fn judge_again(room: &mut LiveRoom) -> Result<(), JobError> {
    room.with_slot(|Open { rows, seen }, room| {
        if seen.is_none() {
            room.log_mut().each(REDACTIONS_LIMITED_ACROSS_GAPS, |id, row| {
                rows.extend(unpack_ids(id).pop().map(|id| (id, unpack_ids(row))));
            })?;
        }
        if seen.replace(room.len()) == Some(room.len()) {
            return Ok(());
        }
        let is_placed = |(id, limiting): &(&EventId, &Vec<EventId>)| {
            limiting.iter().chain([*id]).all(|it| room.position(it).is_some())
        };
        for id in Vec::from_iter(rows.iter().filter(is_placed).map(|it| *it.0)) {
            judge_if_first(room, id, &rows[&id]).inspect_err(|_| *seen = Some(0))?;
            rows.remove(&id);
        }
        Ok(())
    })
}

fn judge_if_first(room: &mut LiveRoom, id: EventId, limiting: &[EventId]) -> Result<(), JobError> {
    let Some(position) = room.position(&id) else { return Ok(()) };
    let pairs =
        Vec::from_iter(limiting.iter().filter_map(|it| Some([position, room.position(it)?])));
    if room.verdict_at(position).is_ok() && !room.precede(&pairs).contains(&false) {
        let (state, restrictions) =
            (room.present().state()?, room.present().restrictions_for_redactions()?);
        let order = Order::by_descent(room, std::iter::once(position));
        let (reach, _) = reach_of(room, position, (state, &restrictions), &order)?;
        if room.reach_at(position)?.is_some_and(|before| before < reach) {
            room.judge(position, reach)?;
        }
    }
    // Otherwise a further withdrawal may change the order, or have the judgement made again.
    if !room.has_assumed_events() {
        room.log_mut().delete(REDACTIONS_LIMITED_ACROSS_GAPS, id.as_bytes())?;
    }
    Ok(())
}
