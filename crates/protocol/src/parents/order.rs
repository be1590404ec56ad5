//! The order in which events get free parent slots, so that no flood can keep another's out.

use std::collections::HashMap;

use roomstate_event::server_of;

use super::graph::{Graph, Position};

/// More restrictions than this cannot get a slot at once, and would crowd out other candidates.
const MAX_RESTRICTIONS: usize = 20;

/// Restrictions, with their senders in turn. Each sender's newest comes first, since it usually
/// descends from the others.
pub(super) fn senders_in_turn(room: &impl Graph, mut restrictions: Vec<Position>) -> Vec<Position> {
    restrictions.sort_unstable_by(|a, b| b.cmp(a));
    let mut ordered = in_turn(restrictions, |event| room.sender(event));
    ordered.truncate(MAX_RESTRICTIONS);
    ordered
}

/// Events, with their origins in turn. The newest and the oldest alternate: the newest move the
/// room forward, and the oldest have waited longest.
pub(super) fn origins_in_turn(room: &impl Graph, oldest_first: &[Position]) -> Vec<Position> {
    let pairs = oldest_first.iter().rev().zip(oldest_first);
    let alternating = pairs.flat_map(|(newer, older)| [*newer, *older]).take(oldest_first.len());
    in_turn(alternating.collect(), |event| server_of(room.sender(event)).unwrap_or_default())
}

/// Everybody's first event, then everybody's second, and so on.
fn in_turn<'a>(events: Vec<Position>, owner: impl Fn(Position) -> &'a str) -> Vec<Position> {
    let mut counts = HashMap::<_, usize>::new();
    let with_round =
        |event| (*counts.entry(owner(event)).and_modify(|it| *it += 1).or_default(), event);
    let mut rounds: Vec<_> = events.into_iter().map(with_round).collect();
    rounds.sort_by_key(|(round, _)| *round);
    rounds.into_iter().map(|(_, event)| event).collect()
}
