//! Users' own joins and leaves that the chosen parents lack.
//!
//! Such a leave is no restriction, since anybody can make one and must not force a merge by that.
//! But it ends its user's place in the room at once, as a ban does.

use std::collections::{HashMap, HashSet};

use roomstate_event::server_of;
use roomstate_protocol::parents::{Ancestors, Effect, Position};
use roomstate_room::{Membership, Room};
use roomstate_store::Database;

use super::access::MEMBER;
use super::{Present, PresentMemory};
use crate::JobError;

/// How many of a user's memberships are replayed before a join.
const MAX_REPLAYED: usize = 16;
/// How many of a server's unmerged joins are tried, newest first.
const MAX_JOINS_TRIED: usize = 8;

/// The memberships that were not merged when the room was loaded, and all since. A new choice of
/// parents can drop one that is merged. A whole backlog may be unmerged, so no question searches the log.
#[derive(Default)]
pub(super) struct Memberships {
    searched: Position,
    by_server: HashMap<String, OfServer>,
    /// How many events all questions together may have looked at.
    #[cfg(test)]
    visited: usize,
}

/// The membership events of one server's users, oldest first.
#[derive(Default)]
struct OfServer {
    all: Vec<Position>,
    leaves: Vec<Position>,
}

impl Memberships {
    pub fn load(room: &Room<Database>, merged: &Ancestors) -> Self {
        let mut memberships = Self { searched: room.end(), ..Self::default() };
        memberships.note(room, merged.others(room.end()));
        memberships
    }

    fn of(&mut self, room: &Room<Database>, server: &str) -> Option<&OfServer> {
        let new = std::mem::replace(&mut self.searched, room.end()).until(room.end());
        #[cfg(test)]
        {
            let known = self.by_server.get(server).map_or(0, |it| it.all.len());
            self.visited += new.clone().count() + known;
        }
        self.note(room, new);
        self.by_server.get(server)
    }

    fn note(&mut self, room: &Room<Database>, events: impl Iterator<Item = Position>) {
        for event in events {
            let Some((MEMBER, user)) = room.key_at(event) else { continue };
            let Some(server) = server_of(user) else { continue };
            let of_server = match self.by_server.get_mut(server) {
                Some(known) => known,
                None => self.by_server.entry(server.into()).or_default(),
            };
            of_server.all.push(event);
            if room.membership_at(event) == Some(Membership::Leave)
                && room.effect_at(event) == Effect::SetsState
            {
                of_server.leaves.push(event);
            }
        }
    }
}

impl Present<'_> {
    /// The unmerged leaves of a server's users, oldest first.
    pub(super) fn unmerged_leaves(&mut self, server: &str) -> Result<Vec<Position>, JobError> {
        let of_server = self.memory.memberships.of(self.room, server);
        let mut found = of_server.map(|it| it.leaves.clone()).unwrap_or_default();
        let (view, _) = self.view()?;
        found.retain(|&leave| !view.merged.contains(leave));
        Ok(found)
    }

    /// The newest unmerged joins of a server's users that no later unmerged event has undone.
    pub(super) fn unmerged_joins(&mut self, server: &str) -> Result<Vec<Position>, JobError> {
        self.view()?;
        let (PresentMemory { memberships, view, .. }, room) = (&mut *self.memory, &*self.room);
        let (Some(of_server), Some(view)) = (memberships.of(room, server), view) else {
            return Ok(Vec::new());
        };
        let unmerged = of_server.all.iter().rev().copied().filter(|&it| !view.merged.contains(it));
        let mut replaced = HashSet::new();
        let is_join_in_force = |&event: &Position| {
            replaced.extend(room.replaced_at(event));
            room.effect_at(event) == Effect::Joins && !replaced.contains(&event)
        };
        Ok(unmerged.filter(is_join_in_force).take(MAX_JOINS_TRIED).collect())
    }

    /// Whether an unmerged join also passes now after those of the `leaves` that it builds on. The
    /// chosen parents still have its user as joined, so it would pass for a change of profile.
    pub(super) fn passes_after_leaves(
        &mut self,
        join: Position,
        leaves: &[Position],
    ) -> Result<bool, JobError> {
        let (view, room) = self.view()?;
        let earlier = std::iter::successors(room.replaced_at(join), |&it| room.replaced_at(it));
        let line = Vec::from_iter(earlier.take_while(|&it| !view.merged.contains(it)));
        let Some(first_leave) = line.iter().rposition(|it| leaves.binary_search(it).is_ok()) else {
            return Ok(true);
        };
        if first_leave >= MAX_REPLAYED {
            return self.is_public();
        }
        let behind = line[..=first_leave].iter().rev().map(|&it| room.event_at(it));
        let (behind, join) = (behind.collect::<Result<Vec<_>, _>>()?, room.event_at(join)?);
        Ok(room.check_twice(view.state, &view.restrictions, &behind, &join).is_ok())
    }

    /// The first of the `leaves` that ends a join. A later join outlasts a leave that it builds on,
    /// and in a public room any earlier one. Which is later goes by their timestamps, as in a merge.
    pub(super) fn leave_after(
        &mut self,
        join: Position,
        leaves: &[Position],
    ) -> Result<Option<Position>, JobError> {
        for &leave in leaves {
            let room = &*self.room;
            let builds_on = |newer, older| room.line(newer).find(|&it| it <= older) == Some(older);
            let order = |event| (room.timestamp_at(event), event);
            if room.key_at(leave) == room.key_at(join)
                && !builds_on(join, leave)
                && (order(leave) > order(join) || builds_on(leave, join) || !self.is_public()?)
            {
                return Ok(Some(leave));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    //! What a serving room does after each commit, while a whole backlog is unmerged.

    use roomstate_protocol::parents::NEAR;

    use crate::rooms::test_room::{ADMIN, append, draft, membership, open, opening};
    use crate::{LiveRoom, Priority};

    const BACKLOG: usize = 3 * NEAR;
    const COMMITS: usize = 40;

    /// Takes in a backlog and then many commits, in each of which a server comes and goes. Returns how
    /// many events were looked at to tell who is in the room. If `asks`, each commit asks for a server's joins.
    async fn events_visited(replicas: &[&str], asks: bool) -> usize {
        let (_folder, room, key) = open(replicas);
        let backlog =
            Vec::from_iter((0..BACKLOG).map(|_| draft(ADMIN, "m.room.message", None, "{}")));
        let visits = (0..COMMITS).map(|number| {
            Vec::from(["join", "leave"].map(|it| membership(&format!("@u:b{number}.example"), it)))
        });
        for (number, drafts) in [opening(), backlog].into_iter().chain(visits).enumerate() {
            let key = key.clone();
            let commit = move |room: &mut LiveRoom| {
                let ids = Vec::from_iter(drafts.into_iter().map(|it| append(room, &key, it)));
                room.present().note_backlog(number > 0);
                if asks {
                    assert_eq!(room.present().unmerged_joins("b0.example")?, []);
                }
                room.present().has_merged(&ids[0])
            };
            assert_eq!(room.run(Priority::Live, commit).await.unwrap(), number == 0);
        }
        let count = |room: &mut LiveRoom| Ok(room.present().memory.memberships.visited);
        room.run(Priority::Live, count).await.unwrap()
    }

    #[tokio::test]
    async fn no_commit_searches_the_whole_backlog_for_a_server_s_joins() {
        let visited = events_visited(&[], true).await;
        assert!((BACKLOG..2 * BACKLOG).contains(&visited), "{visited}");
    }

    #[tokio::test]
    async fn with_replicas_no_commit_asks_who_has_gone() {
        assert_eq!(events_visited(&["replica.example"], false).await, 0);
    }
}
