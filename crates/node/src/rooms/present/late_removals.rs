//! Removals that were written after their server had lost its place.
//!
//! A removed server can write a second leave on a parent from when it was joined, or a join and a
//! leave of a further user. They must not widen what it reads. A removal is *late* if its own server
//! wrote it, and it or the join that it ends passes over an earlier removal.
//!
//! This needs only the log, so it holds after a restart and on a server that comes later.

use std::collections::HashMap;

use roomstate_event::server_of;
use roomstate_protocol::parents::{Ancestors, Position};
use roomstate_room::{Membership, Room};
use roomstate_store::Database;

/// For how many removals the outcome is remembered. Each may cost a walk through the room.
const MAX_REMEMBERED: usize = 4096;
/// How many late removals in a row are looked through.
const MAX_LATE: usize = 4;

/// What was found of the removals that were asked about, by server.
#[derive(Default)]
pub(super) struct LateRemovals(HashMap<(String, Option<Position>, Position), Option<Position>>);

impl LateRemovals {
    /// The `removal` of a server, unless it is late. Then it is the removal that it has passed over,
    /// if there is one. `first_merge` is where a merge has removed the server.
    pub fn stand_in(
        &mut self,
        room: &mut Room<Database>,
        server: &str,
        first_merge: Option<Position>,
        removal: Position,
    ) -> Option<Position> {
        if server_of(room.sender_at(removal)) != Some(server) {
            return Some(removal);
        }
        if self.0.len() >= MAX_REMEMBERED {
            self.0.clear();
        }
        *self.0.entry((server.into(), first_merge, removal)).or_insert_with(|| {
            let mut all = room.memberships_among(server, Position::FIRST.until(removal));
            all.retain(|&it| room.verdict_at(it).is_ok() && ended_join(room, it).is_some());
            all.extend(first_merge);
            all.sort_unstable();
            first_in_time(room, server, &all, removal)
        })
    }
}

fn first_in_time(
    room: &Room<Database>,
    server: &str,
    all: &[Position],
    mut removal: Position,
) -> Option<Position> {
    for _ in 0..MAX_LATE {
        let earlier = &all[..all.partition_point(|&it| it < removal)];
        let is_own = server_of(room.sender_at(removal)) == Some(server);
        let (Some(&first), Some(join)) =
            (earlier.first(), ended_join(room, removal).filter(|_| is_own))
        else {
            return Some(removal);
        };
        let [below, below_join] = [removal, join].map(|it| ancestors_from(room, first, it));
        let is_passed_over =
            |&other: &Position| !if other < join { &below_join } else { &below }.contains(other);
        match earlier.iter().copied().find(is_passed_over) {
            Some(other) => removal = other,
            None => return Some(removal),
        }
    }
    None
}

/// The join that a membership event ends, without the changes of profile that followed it.
fn ended_join(room: &Room<Database>, event: Position) -> Option<Position> {
    let is_join = |it: &Position| room.membership_at(*it) == Some(Membership::Join);
    let earlier = std::iter::successors(room.replaced_at(event), |&it| room.replaced_at(it));
    if is_join(&event) { None } else { earlier.take_while(is_join).last() }
}

/// An event and its ancestors by `prev_events`, as far back as `first`.
pub(super) fn ancestors_from(room: &Room<Database>, first: Position, event: Position) -> Ancestors {
    let mut ancestors = Ancestors::default();
    ancestors.add(&[event], |it| room.prev_events_at(it).filter(|&parent| parent >= first));
    ancestors
}
