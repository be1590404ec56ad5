//! Finding out which of this server's events no other resident has yet.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roomstate_event::{EventId, Pdu, ServerName, server_of};
use roomstate_federation::ClientError;
use roomstate_protocol::parents::Position;
use roomstate_protocol::residents::MAX_LISTED;
use roomstate_room::{Membership, StateId};

use super::client::Remote;
use super::offer::beyond;
use super::{Syncing, TIMERS};
use crate::errors::MAY_HAVE_LOST;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// The residents are asked for so many of the newest events. One that they have stands for its ancestors.
const ASKED_AT_ONCE: usize = 32;

/// The events that have ended the joins of each former resident's users.
type Removals = BTreeMap<ServerName, Vec<EventId>>;

/// Who is asked for a room's events.
enum Holders {
    Residents,
    Former(Removals),
    /// The servers with a joined user, where no resident is known, as after a move. They are owed only our own events.
    Unmet,
    /// The residents and the joined replicas of a server without a user, which owes them what members have handed to it.
    OfTaken(HashSet<EventId>),
}

impl Syncing {
    /// The accepted events that none of a room's known residents has shown to have. One is enough, since residents
    /// pass events on. Replicas do not count. Once no resident is left, the former ones are owed those of our users and
    /// of the servers that have left, up to their removal. The `followers` speak only Matrix, and have lists of their own.
    pub async fn undelivered(
        &self,
        room: &RoomHandle,
        followers: Vec<ServerName>,
    ) -> Result<Vec<EventId>, JobError> {
        let list = move |room: &mut LiveRoom| {
            let (names, state) = (room.known_residents()?.names.clone(), newest_state(room)?);
            let (names, former): (BTreeSet<_>, _) = names.into_iter().partition(|it| {
                room.has_joined_member(state, it) || !room.present().has_had_user(it)
            });
            let gone = room.known_residents()?.gone.clone();
            let removals =
                former.iter().chain(&gone).map(|it| (it.clone(), ends_of_joins(room, it)));
            let removals = Removals::from_iter(removals);
            Ok(match room.known_residents()?.is_known() {
                true => (names, Holders::Residents, removals),
                false => (other_joined_servers(room, state, &followers), Holders::Unmet, removals),
            })
        };
        let (names, holders, removals) = room.run_admitted(Priority::Live, list).await?;
        if let Some(unshown) = self.unshown_by(room, names, holders).await? {
            return Ok(unshown);
        }
        let former = removals.keys().cloned().collect();
        Ok(self.unshown_by(room, former, Holders::Former(removals)).await?.unwrap_or_default())
    }

    /// The same for the events that a witness without a user has `taken` from members. Residents need show it nothing, so a
    /// replica counts that has a user, and thus guards those events itself.
    pub async fn undelivered_of_members(
        &self,
        room: &RoomHandle,
        taken: HashSet<EventId>,
    ) -> Result<Vec<EventId>, JobError> {
        let list = |room: &mut LiveRoom| {
            let (context, state) = (room.context.clone(), newest_state(room)?);
            let mut names = room.known_residents()?.names.clone();
            names
                .retain(|it| room.has_joined_member(state, it) || !room.present().has_had_user(it));
            if names.is_empty() || room.has_joined_member(state, &context.settings.name) {
                return Ok(BTreeSet::new());
            }
            let replicas = context.settings.replica_names().into_iter();
            Ok(replicas.filter(|it| room.has_joined_member(state, it)).chain(names).collect())
        };
        let names = room.run_admitted(Priority::Live, list).await?;
        Ok(self.unshown_by(room, names, Holders::OfTaken(taken)).await?.unwrap_or_default())
    }

    /// What these servers are owed and have not shown to have, or `None` if none of them holds the room.
    async fn unshown_by(
        &self,
        room: &RoomHandle,
        names: BTreeSet<ServerName>,
        mut kind: Holders,
    ) -> Result<Option<Vec<EventId>>, JobError> {
        if names.is_empty() {
            return Ok(None);
        }
        let sync = self.room(room);
        let heads_of = |name| sync.shown_heads.lock().get(name).cloned();
        let mut shown = Vec::from_iter(names.iter().filter_map(heads_of).flatten());
        let mut unshown = own_events_beyond(room, &names, &shown, &kind).await?;
        if unshown.is_empty() {
            return Ok(Some(unshown));
        }
        sync.tell_partners();
        let asked = &Vec::from_iter(unshown.iter().take(ASKED_AT_ONCE).copied());
        let mut answers = FuturesUnordered::new();
        for name in &names {
            let remote = Remote { syncing: self, room, name };
            answers
                .push(async move { (name, remote.packed(asked, TIMERS.sync.sync_request).await) });
        }
        let mut holders = names.len();
        while let Some((name, answer)) = answers.next().await {
            match answer {
                Ok(events) => shown.extend(events.iter().map(Pdu::id)),
                Err(error) if has_deleted_room(&error) => {
                    holders -= 1;
                    if let Holders::Former(removals) = &mut kind {
                        removals.remove(name);
                    }
                }
                Err(_) => {}
            }
            unshown = own_events_beyond(room, &names, &shown, &kind).await?;
            if unshown.is_empty() {
                break;
            }
        }
        Ok((holders > 0).then_some(unshown))
    }
}

fn other_joined_servers(
    room: &mut LiveRoom,
    state: StateId,
    followers: &[ServerName],
) -> BTreeSet<ServerName> {
    let context = room.context.clone();
    let (own, replicas) = (&context.settings.name, context.settings.replica_names());
    let joined = room.joined_servers(state);
    joined
        .iter()
        .filter(|it| *it != own && !replicas.contains(it) && !followers.contains(it))
        .take(MAX_LISTED)
        .cloned()
        .collect()
}

fn ends_of_joins(room: &mut LiveRoom, server: &str) -> Vec<EventId> {
    let all = Position::FIRST.until(room.end());
    let mut events = room.memberships_among(server, all);
    let is_join = |it| room.membership_at(it) == Some(Membership::Join);
    events.retain(|&it| {
        room.verdict_at(it).is_ok() && !is_join(it) && room.replaced_at(it).is_some_and(is_join)
    });
    events.into_iter().map(|it| room.id_at(it)).collect()
}

fn has_deleted_room(error: &ClientError) -> bool {
    matches!(error, ClientError::Refused(it) if it.errcode == "M_NOT_FOUND" && !it.has(MAY_HAVE_LOST))
}

/// Those events, the newest first, to which neither the `shown` ones lead nor any that the `residents` have made.
/// For former residents, only those that lead to one of their removals.
async fn own_events_beyond(
    room: &RoomHandle,
    residents: &BTreeSet<ServerName>,
    shown: &[EventId],
    kind: &Holders,
) -> Result<Vec<EventId>, JobError> {
    let ends = match kind {
        Holders::Former(removals) => Some(Vec::from_iter(removals.values().flatten().copied())),
        Holders::Residents | Holders::Unmet | Holders::OfTaken(_) => None,
    };
    let taken = if let Holders::OfTaken(taken) = kind { Some(taken.clone()) } else { None };
    let is_unmet = matches!(kind, Holders::Unmet);
    let residents = HashSet::<_>::from_iter(residents.iter().map(ServerName::to_string));
    let mut shown = shown.to_vec();
    let list = move |room: &mut LiveRoom| {
        let state = newest_state(room)?;
        let joined =
            HashSet::<_>::from_iter(room.joined_servers(state).iter().map(ServerName::to_string));
        let room = &*room;
        let made_by = |known: &[EventId], is_wanted: &dyn Fn(&str) -> bool| {
            let mut events = beyond(room, room.end(), known);
            events.retain(|&it| room.verdict_at(it).is_ok() && !room.is_outlier_at(it));
            events.retain(|&it| server_of(room.sender_at(it)).is_some_and(is_wanted));
            Vec::from_iter(events.into_iter().map(|it| room.id_at(it)))
        };
        shown.extend(made_by(&shown, &|origin| residents.contains(origin)));
        if let Some(taken) = taken {
            return Ok(made_by(&shown, &|_| true)
                .into_iter()
                .filter(|it| taken.contains(it))
                .collect());
        }
        // A member, or a server that has left, may have deleted the room because we have its events.
        // A replica guards its own, and residents need show nothing to one that has no user.
        let (own, replicas) = (&room.context.settings.name, room.context.settings.replica_names());
        let guards_members = ends.is_none() && joined.contains(own.as_str());
        let is_in_our_care = |it: &str| {
            let is_replica = replicas.iter().any(|name| name.as_str() == it);
            !is_unmet && (guards_members && !is_replica || !joined.contains(it))
        };
        let mut owed =
            made_by(&shown, &|it| room.context.settings.name == *it || is_in_our_care(it));
        let later = ends.iter().flat_map(|ends| beyond(room, room.end(), ends));
        let later = HashSet::<_>::from_iter(later.map(|it| room.id_at(it)));
        owed.retain(|it| !later.contains(it));
        Ok(owed)
    };
    room.run_admitted(Priority::Live, list).await
}

/// Unlike the present, this has a leave that has only just come.
fn newest_state(room: &mut LiveRoom) -> Result<StateId, JobError> {
    let heads = room.heads();
    Ok(room.state_after(&heads)?)
}
