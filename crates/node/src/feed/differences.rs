//! What lies between the bases and the heads of a move. A long one is worked out once for all who ask.

use std::collections::VecDeque;
use std::sync::Arc;

use roomstate_certificate::marks::MAX_LISTED;
use roomstate_event::EventId;
use roomstate_federation::now;
use roomstate_protocol::admission::Sender;
use roomstate_protocol::witness::COSTLY_FEED_MERGE;
use roomstate_protocol::{Time, Timers};
use roomstate_room::moves::{Difference, Move, MoveLimits};
use roomstate_room::{Position, StateId};

use crate::{JobError, LiveRoom};

/// How many costly merges one question gets for its bases. Any further such base is unknown.
const MAX_COSTLY_BASES: usize = 4;
/// How many long moves a room keeps. Each takes up to 8 MB.
const MOST_KEPT: usize = 4;

/// The long moves, the one that was used last first.
#[derive(Default)]
struct LongMoves(VecDeque<LongMove>);

struct LongMove {
    heads: Vec<Position>,
    bases: Vec<Vec<Position>>,
    found_at: Time,
    difference: Arc<Difference>,
}

/// The difference between some bases and the `heads`, after which the room has this `state`.
///
/// One that is kept lacks the loose events that have come since. No page brings those, and a member withholds
/// any that a long move does not decide.
pub(super) fn find(
    room: &mut LiveRoom,
    payer: &Sender,
    (heads, state): (&[Position], StateId),
    bases: &[Vec<EventId>],
) -> Result<Arc<Difference>, JobError> {
    let known =
        Vec::from_iter(bases.iter().map(|it| sealed_positions(room, it).unwrap_or_default()));
    let (now, LongMoves(kept)) = (now().time, room.slot().0);
    kept.retain(|it| now.since(it.found_at) < Timers::DEFAULT.feed.feed_page);
    if let Some(index) = kept.iter().position(|it| it.heads == heads && it.bases == known) {
        kept.make_contiguous()[..=index].rotate_right(1);
        return Ok(kept[0].difference.clone());
    }
    let moved = room.begin_move(heads, &known, MoveLimits::DEFAULT);
    let states = base_states(room, payer, bases, &moved)?;
    let is_complete =
        states.iter().enumerate().all(|(index, it)| it.is_some() || !moved.needs_state_of(index));
    let difference = Arc::new(room.difference(moved, state, &states));
    if is_complete && difference.wanted().len() > MAX_LISTED {
        let LongMoves(kept) = room.slot().0;
        kept.truncate(MOST_KEPT - 1);
        let (heads, difference) = (heads.into(), difference.clone());
        kept.push_front(LongMove { heads, bases: known, found_at: now, difference });
    }
    Ok(difference)
}

/// `None` unless the room has resolved all of the events from its create event on.
pub(super) fn sealed_positions(room: &LiveRoom, ids: &[EventId]) -> Option<Vec<Position>> {
    room.require_sealed(ids).ok()?;
    ids.iter().map(|id| room.position(id)).collect()
}

/// The states that the move needs, as far as they are cheap. A far merge is queued for a later question.
fn base_states(
    room: &mut LiveRoom,
    asker: &Sender,
    bases: &[Vec<EventId>],
    moved: &Move,
) -> Result<Vec<Option<StateId>>, JobError> {
    let (mut states, mut costly) = (vec![None; bases.len()], 0);
    for (index, base) in bases.iter().enumerate().filter(|it| moved.needs_state_of(it.0)) {
        room.forget_lost_turn(base)?;
        match room.require_merged(base, asker.clone()) {
            Err(JobError::Overloaded { .. }) => continue,
            outcome => outcome?,
        }
        let is_costly = room.is_merge_above(base, COSTLY_FEED_MERGE)?;
        costly += usize::from(is_costly);
        if !is_costly || costly <= MAX_COSTLY_BASES {
            states[index] = Some(room.state_after(base)?);
        }
    }
    Ok(states)
}
