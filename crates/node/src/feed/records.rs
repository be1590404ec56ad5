//! The records that lead from a statement down to one event. A member needs them for the certificate of its state.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

use axum::extract::{Path, State};
use roomstate_certificate::{MAX_WAY, pack_way};
use roomstate_event::RoomId;
use roomstate_federation::{MatrixError, Signed};
use roomstate_protocol::feed::wire::RecordsRequest;
use roomstate_protocol::witness::MAX_QUESTION_HEADS;
use roomstate_room::Position;

use super::Feeds;
use super::requests::{require_at_most, until_resolved};
use crate::{JobError, LiveRoom, Priority};

/// The search for a way ends after so many events.
const MOST_VISITED: usize = 1 << 16;

/// Answers with the shortest way, or with no records if there is no short one.
pub(super) async fn records(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Vec<u8>, MatrixError> {
    let (RecordsRequest { from, to }, room) = (request.json()?, feeds.room(&room_id)?);
    require_at_most(from.len(), MAX_QUESTION_HEADS, "events to start from")?;
    until_resolved(&room, from.clone()).await?;
    let asker = request.origin.clone();
    let job = move |room: &mut LiveRoom| {
        // A server whose join has lost has certified the state at that join, and may not read it.
        if from != [to] || room.event(&to)?.is_none_or(|it| it.origin() != &*asker) {
            room.present().require_some_access(&asker)?;
            for id in &from {
                if !room.present().may_read(&asker, id)? {
                    return Err(JobError::forbidden("your server may not read that event"));
                }
            }
        }
        let from = from.iter().filter_map(|id| room.position(id));
        let way = room.position(&to).map(|to| shortest_way(from, to, |it| room.prev_events_at(it)));
        let ids = Vec::from_iter(way.into_iter().flatten().map(|it| room.id_at(it)));
        Ok(pack_way(&ids.iter().map(|id| room.record(id)).collect::<Result<Vec<_>, _>>()?))
    };
    Ok(room.run_as(request.sender(), Priority::Backlog, job).await?)
}

fn shortest_way<Parents: Iterator<Item = Position>>(
    from: impl Iterator<Item = Position>,
    to: Position,
    prev_events: impl Fn(Position) -> Parents,
) -> Vec<Position> {
    let mut unvisited = VecDeque::from_iter(from.map(|it| (it, None, 1)));
    let mut children = HashMap::new();
    while let Some((event, child, length)) = unvisited.pop_front()
        && length <= MAX_WAY
        && children.len() < MOST_VISITED
    {
        let Entry::Vacant(unseen) = children.entry(event) else { continue };
        unseen.insert(child);
        if event == to {
            let mut way = Vec::from_iter(std::iter::successors(Some(to), |it| children[it]));
            way.reverse();
            return way;
        }
        let parents = prev_events(event).filter(|&it| it >= to);
        unvisited.extend(parents.map(|it| (it, Some(event), length + 1)));
    }
    Vec::new()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_way_is_the_shortest_and_never_longer_than_its_limit() {
        // Each event cites the one before it, and each tenth also the tenth before it.
        let way = |from: usize, to: usize| {
            let prev_events = |it: Position| {
                let steps =
                    [1, 10].into_iter().filter(move |&step| it.index().is_multiple_of(step));
                steps.filter_map(move |step| it.index().checked_sub(step)).map(Position::new)
            };
            let way =
                shortest_way([Position::new(from)].into_iter(), Position::new(to), prev_events);
            Vec::from_iter(way.into_iter().map(Position::index))
        };
        assert_eq!(way(31, 9), [31, 30, 20, 10, 9]);
        assert_eq!(way(5, 5), [5]);
        assert!(way(5, 6).is_empty());
        assert_eq!(way(10 * MAX_WAY, 10).len(), MAX_WAY);
        assert!(way(10 * MAX_WAY, 0).is_empty());
    }
}
