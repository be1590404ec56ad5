//! Finding out which of this server's events no other resident has yet.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roomstate_event::{EventId, Pdu, ServerName, server_of};
use roomstate_federation::ClientError;
use roomstate_protocol::parents::Position;
use roomstate_protocol::residents::MAX_LISTED;
use roomstate_room::{Membership, StateId};
use roomstate_store::copied;

use super::client::Remote;
use super::log::beyond;
use super::{Syncing, TIMERS};
use crate::errors::MAY_HAVE_LOST;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// The residents are asked for so many of the newest events. One that they have stands for its ancestors.
const ASKED_AT_ONCE: usize = 32;

/// The events that have ended the joins of each former resident's users.
type Removals = BTreeMap<ServerName, Vec<EventId>>;

/// Who is asked for a room's events.
#[derive(Clone)]
enum Holders {
    Residents,
    /// Those that were removed, once these other residents have all deleted the room.
    Former(Removals, BTreeSet<ServerName>),
    /// The other servers with a joined user, where no known resident holds the room, as after a move or an import. Most may never
    /// have held it, so a silent one is taken to have what it has made, if another holds the room or no other is silent.
    Unmet,
    /// The residents and the replicas of a server without a user. It owes them what those replicas have made,
    /// and the events that it has `taken` from members. Residents need show it nothing, so a replica counts that has had a
    /// user, and thus guards those events itself.
    OfMirror {
        taken: HashSet<EventId>,
        /// Those that were taken off the list, and have not synced the room since. They may be gone for good.
        former_replicas: BTreeSet<ServerName>,
    },
}

impl Holders {
    fn is_former_replica(&self, name: &str) -> bool {
        matches!(self, Self::OfMirror { former_replicas, .. } if former_replicas.contains(name))
    }
}

/// What the servers that were asked have said.
#[derive(Clone, Default)]
struct Answers {
    /// The events that they have given.
    given: Vec<EventId>,
    /// Those that hold the room now. Only of them does it count what they have made, or have shown earlier.
    holding: BTreeSet<ServerName>,
    /// Those that do not, such as members. They may have let go of their events because we have them.
    lacking: BTreeSet<ServerName>,
}

/// What some servers are owed.
enum Unshown {
    Events(Vec<EventId>),
    /// Each silent one has shown earlier that it has what the others lack.
    NoneIfSilentOnesHold,
    /// None of them holds the room.
    NoHolder,
}

impl Unshown {
    fn events(self) -> Vec<EventId> {
        if let Self::Events(events) = self { events } else { Vec::new() }
    }
}

impl Syncing {
    /// The accepted events that none of a room's known residents has shown to have. One is enough, since residents
    /// pass events on. Replicas do not count. Once no resident is left, the other joined servers are owed those of our users,
    /// and the former residents too, up to their removal. The `followers` speak only Matrix, and have lists of their own.
    /// Members have handed us the events that are `taken`.
    pub async fn undelivered(
        &self,
        room: &RoomHandle,
        followers: Vec<ServerName>,
        taken: HashSet<EventId>,
    ) -> Result<Vec<EventId>, JobError> {
        let ever_replicas = self.rooms.context().records.run(copied::owners).await?;
        let list = move |room: &mut LiveRoom| Receivers::of(room, &followers, ever_replicas);
        let Receivers { residents, with_users, unmet, removals, of_mirror, former_replicas } =
            room.run_admitted(Priority::Live, list).await?;
        let unshown_by = async |names, kind| self.unshown_by(room, names, kind).await;
        let mut owed =
            unshown_by(of_mirror, Holders::OfMirror { taken, former_replicas }).await?.events();
        // A resident without a user guards only its replicas' events, so it may be the next to delete ours.
        if with_users != residents && !with_users.is_empty() {
            let unshown = match unshown_by(with_users.clone(), Holders::Residents).await? {
                Unshown::NoHolder => unshown_by(&with_users | &unmet, Holders::Unmet).await?,
                unshown => unshown,
            };
            owed.extend(unshown.events());
        }
        owed.extend(match unshown_by(residents.clone(), Holders::Residents).await? {
            // One that we have not met may be the only one that still holds the room.
            Unshown::NoneIfSilentOnesHold if !unmet.is_empty() => {
                unshown_by(&residents | &unmet, Holders::Residents).await?.events()
            }
            Unshown::NoHolder => {
                let former = removals.keys().cloned().collect();
                let to_former = unshown_by(former, Holders::Former(removals, residents.clone()))
                    .await?
                    .events();
                [unshown_by(&residents | &unmet, Holders::Unmet).await?.events(), to_former]
                    .concat()
            }
            unshown => unshown.events(),
        });
        Ok(owed)
    }

    /// What these servers are owed and have not shown to have.
    async fn unshown_by(
        &self,
        room: &RoomHandle,
        names: BTreeSet<ServerName>,
        kind: Holders,
    ) -> Result<Unshown, JobError> {
        if names.is_empty() {
            return Ok(Unshown::NoHolder);
        }
        let (sync, replicas) = (self.room(room), self.rooms.context().settings.replica_names());
        let heads = Arc::new(sync.shown_heads.lock().clone());
        let owed_after = |answers| owed_after(room, answers, heads.clone(), kind.clone());
        // Any of them may have deleted the room since, so what they are believed to have is asked for too.
        let believed = Answers { holding: names.clone(), ..Answers::default() };
        let mut unshown = owed_after(believed).await?;
        if unshown.is_empty() {
            unshown = owed_after(Answers { lacking: names.clone(), ..Answers::default() }).await?;
        }
        if unshown.is_empty() {
            return Ok(Unshown::Events(unshown));
        }
        sync.tell_partners();
        let asked = &Vec::from_iter(unshown.iter().take(ASKED_AT_ONCE).copied());
        let mut requests = FuturesUnordered::new();
        for name in &names {
            let remote = Remote { syncing: self, room, name };
            requests
                .push(async move { (name, remote.kept(asked, TIMERS.sync.sync_request).await) });
        }
        let (mut answers, mut silent) = (Answers::default(), BTreeSet::new());
        while let Some((name, answer)) = requests.next().await {
            let group = match answer {
                Ok(events) => {
                    answers.given.extend(events.iter().map(Pdu::id));
                    &mut answers.holding
                }
                // A replica has made the same check before its own deletion.
                Err(error) if lacks_room(&error) && !replicas.contains(name) => {
                    &mut answers.lacking
                }
                Err(error) if lacks_room(&error) || is_forbidden(&error) => &mut answers.holding,
                Err(_) => &mut silent,
            };
            group.insert(name.clone());
            let is_decided = answers.holding.contains(name) && !matches!(kind, Holders::Unmet);
            if is_decided && owed_after(answers.clone()).await?.is_empty() {
                return Ok(Unshown::Events(Vec::new()));
            }
        }
        if answers.lacking == names {
            return Ok(Unshown::NoHolder);
        } else if matches!(kind, Holders::Unmet) {
            // If nobody answers, one that has deleted the room may have counted on us for another's sake.
            match answers.holding.is_empty() && silent.len() > 1 {
                true => answers.lacking.append(&mut silent),
                false => answers.holding.append(&mut silent),
            }
        }
        // A silent resident may have deleted the room, so its earlier word counts only if all of them have given it.
        silent.retain(|it| !replicas.contains(it) && !kind.is_former_replica(it));
        if silent.is_empty() {
            return Ok(Unshown::Events(owed_after(answers).await?));
        }
        for name in &silent {
            let mut answers = answers.clone();
            answers.holding.insert(name.clone());
            let unshown = owed_after(answers).await?;
            if !unshown.is_empty() {
                return Ok(Unshown::Events(unshown));
            }
        }
        Ok(Unshown::NoneIfSilentOnesHold)
    }
}

/// The servers of each kind of [`Holders`].
struct Receivers {
    residents: BTreeSet<ServerName>,
    /// Those of them that have a joined user.
    with_users: BTreeSet<ServerName>,
    unmet: BTreeSet<ServerName>,
    removals: Removals,
    of_mirror: BTreeSet<ServerName>,
    former_replicas: BTreeSet<ServerName>,
}

impl Receivers {
    fn of(
        room: &mut LiveRoom,
        followers: &[ServerName],
        ever_replicas: BTreeSet<String>,
    ) -> Result<Self, JobError> {
        let (context, state) = (room.context.clone(), newest_state(room)?);
        let (own, replicas) = (&context.settings.name, context.settings.replica_names());
        let known = room.known_residents()?.clone();
        let mut former_replicas =
            BTreeSet::from_iter(ever_replicas.into_iter().map(ServerName::from));
        former_replicas.retain(|it| !replicas.contains(it) && !known.names.contains(it));
        let (residents, former): (BTreeSet<_>, _) = known
            .names
            .into_iter()
            .partition(|it| room.has_joined_member(state, it) || !room.present().has_had_user(it));
        let removals = former.iter().chain(&known.gone);
        let removals = removals.map(|it| (it.clone(), ends_of_joins(room, it))).collect();
        let is_unmet = |it: &&ServerName| {
            *it != own
                && !replicas.contains(it)
                && !followers.contains(it)
                && !residents.contains(*it)
        };
        let joined = room.joined_servers(state);
        let unmet = BTreeSet::from_iter(joined.iter().filter(is_unmet).take(MAX_LISTED).cloned());
        let mut of_mirror = BTreeSet::new();
        let others = if residents.is_empty() { &unmet } else { &residents } - &former_replicas;
        if !joined.contains(own) && others.len() + followers.len() > 0 {
            let all_replicas = replicas.iter().chain(&former_replicas);
            of_mirror.extend(all_replicas.filter(|it| room.present().has_had_user(it)).cloned());
            of_mirror.extend(others);
        }
        let with_users = residents.iter().filter(|it| joined.contains(it)).cloned().collect();
        Ok(Self { residents, with_users, unmet, removals, of_mirror, former_replicas })
    }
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

fn lacks_room(error: &ClientError) -> bool {
    matches!(error, ClientError::Refused(it) if it.errcode == "M_NOT_FOUND" && !it.has(MAY_HAVE_LOST))
}

fn is_forbidden(error: &ClientError) -> bool {
    matches!(error, ClientError::Refused(it) if it.errcode == "M_FORBIDDEN")
}

/// The events in our care, the newest first, to which nothing leads that a holder has given, made or had among its `heads`.
/// For former residents, only those that lead to one of their removals.
async fn owed_after(
    room: &RoomHandle,
    Answers { given: mut shown, holding, lacking }: Answers,
    heads: Arc<BTreeMap<ServerName, Vec<EventId>>>,
    mut kind: Holders,
) -> Result<Vec<EventId>, JobError> {
    shown.extend(holding.iter().filter_map(|it| heads.get(it)).flatten());
    let list = move |room: &mut LiveRoom| {
        let state = newest_state(room)?;
        let joined =
            HashSet::<_>::from_iter(room.joined_servers(state).iter().map(ServerName::to_string));
        let context = room.context.clone();
        let (own, replicas) = (&context.settings.name, context.settings.replica_names());
        let has_taken_part = room.present().has_had_user(own);
        let room = &*room;
        let made_by = |known: &[EventId], is_wanted: &dyn Fn(&str, EventId) -> bool| {
            let mut events = beyond(room, room.end(), known);
            events.retain(|&it| room.verdict_at(it).is_ok() && !room.is_outlier_at(it));
            events.retain(|&it| {
                server_of(room.sender_at(it)).is_some_and(|from| is_wanted(from, room.id_at(it)))
            });
            Vec::from_iter(events.into_iter().map(|it| room.id_at(it)))
        };
        shown.extend(made_by(&shown, &|origin, _| holding.contains(origin)));
        // Another server may have deleted the room, or lost it, and count on us. Residents need show nothing
        // to a server that has no user.
        let is_replica = |origin: &str| replicas.iter().any(|it| *it == *origin);
        let is_in_our_care = |origin: &str, id| match &kind {
            Holders::OfMirror { taken, .. } => {
                taken.contains(&id) || is_replica(origin) || kind.is_former_replica(origin)
            }
            _ if *own == *origin => true,
            Holders::Unmet => {
                has_taken_part && (lacking.contains(origin) || !joined.contains(origin))
            }
            Holders::Residents if joined.contains(own.as_str()) => true,
            Holders::Residents if is_replica(origin) => false,
            Holders::Former(_, gone) if gone.contains(origin) => true,
            Holders::Residents | Holders::Former(..) => !joined.contains(origin),
        };
        let mut owed = made_by(&shown, &is_in_our_care);
        if let Holders::Former(removals, _) = &mut kind {
            if lacking.len() < removals.len() {
                removals.retain(|name, _| !lacking.contains(name));
            }
            let later =
                beyond(room, room.end(), &Vec::from_iter(removals.values().flatten().copied()));
            let later = HashSet::<_>::from_iter(later.into_iter().map(|it| room.id_at(it)));
            owed.retain(|it| !later.contains(it));
        }
        Ok(owed)
    };
    room.run_admitted(Priority::Live, list).await
}

/// Unlike the present, this has a leave that has only just come.
fn newest_state(room: &mut LiveRoom) -> Result<StateId, JobError> {
    let heads = room.heads();
    Ok(room.state_after(&heads)?)
}
