//! Gathers the [`Overview`] from all parts of a server.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use roomstate_api::overview::{
    Convicted, JoinOverview, KnownLoss, MembershipOverview, Overview, ReplicaOverview, RoomDetail,
    RoomOverview, Undelivered,
};
use roomstate_event::RoomId;
use roomstate_matrix::Debt;
use roomstate_node::join::JoinStatus;
use roomstate_node::rooms::{Claim, is_stuck};
use roomstate_node::{LiveRoom, Priority, RoomHandle, Summary};
use roomstate_protocol::join::plain::notary_to_advise;
use roomstate_room::Position;
use tokio::time::timeout;

use crate::Server;

/// How many rooms, joins and convictions are listed, of each.
const MOST_LISTED: usize = 100;
/// How many forward extremities, missing events and missing keys are named for each room.
const MOST_NAMED: usize = 20;
/// How long the answer waits for a room's details. An operator most needs to hear of a room that is
/// busy.
const PATIENCE: Duration = Duration::from_secs(3);

/// How the server is doing, in all its rooms or in the one that is named.
pub(crate) async fn overview(server: &Arc<Server>, only: Option<&RoomId>) -> Overview {
    let wanted = |room_id: &RoomId| only.is_none_or(|only| only == room_id);
    let mut rooms = server.rooms();
    rooms.retain(|room| wanted(room.room_id()));
    rooms.sort_by_cached_key(|room| {
        let Summary { standing, resolved, waiting, .. } = room.summary();
        (standing.is_caught_up() && waiting == 0, std::cmp::Reverse(resolved))
    });
    let listed = rooms.iter().take(MOST_LISTED).map(|room| room_overview(server, room));
    let replicas = server.replicas().all().into_iter().map(|replica| ReplicaOverview {
        failing: replica
            .is_failing(roomstate_federation::now(), &roomstate_protocol::Timers::DEFAULT),
        configured: true,
        round_trip_ms: replica.round_trip.as_millis() as u64,
        name: replica.name.clone(),
    });
    let joins = server.joins.all().into_iter().map(|join| JoinOverview {
        room_id: join.room_id.clone(),
        status: server.joins.stored_status_of(&join).map(JoinStatus::without_evidence),
    });
    let mut joins = Vec::from_iter(joins.filter(|join| wanted(&join.room_id)));
    joins.sort_by_key(|join| join.status.as_ref().map(|it| (it.error.is_none(), it.stage)));
    joins.truncate(MOST_LISTED);
    let mut failed_auto_joins = server.joins.failed_auto_joins();
    failed_auto_joins.retain(|entry, _| only.is_none_or(|id| entry.split('?').next() == Some(id)));
    let mut memberships = memberships(server);
    memberships.retain(|it| wanted(&it.room_id));
    memberships.sort_by_key(|it| !it.member.stale);
    memberships.truncate(MOST_LISTED);
    let behind = rooms.iter().filter(|room| !room.summary().standing.is_serving());
    let awaited = |room: &RoomHandle| {
        Some((room.room_id().clone(), server.sync.room(room).awaited_residents()?))
    };
    let awaited_residents = behind.filter_map(awaited).take(MOST_LISTED).collect();
    Overview {
        memberships,
        name: server.name().into(),
        version: env!("CARGO_PKG_VERSION").into(),
        rule_set: roomstate_room::RULE_SET,
        key_id: server.signing_key().key_id().into(),
        ready: server.is_ready(),
        losses: server.losses().all().into_iter().map(KnownLoss::from).collect(),
        awaited_peers: server.replicas().awaited(),
        out_of_sync: server.replicas().out_of_sync(),
        awaited_residents,
        rooms: join_all(listed).await,
        more_rooms: rooms.len().saturating_sub(MOST_LISTED),
        parked: server.intake().parked.overview(wanted, MOST_LISTED, MOST_NAMED),
        peers: replicas.collect(),
        joins,
        failed_auto_joins,
        fraud: convicted(server).into_iter().rev().take(MOST_LISTED).collect(),
    }
}

/// The rooms for which a membership answers.
pub(crate) fn memberships(server: &Server) -> Vec<MembershipOverview> {
    let statuses = server.members.statuses().into_iter();
    Vec::from_iter(statuses.map(|(create, member)| MembershipOverview {
        room_id: create.room_id().into(),
        room_version: create.version(),
        member,
    }))
}

/// The servers that are proven to have lied.
pub(crate) fn convicted(server: &Server) -> Vec<Convicted> {
    let convictions = server.witness.convictions().all();
    let convictions = convictions.iter();
    convictions.map(|it| Convicted { server: it.server().into(), event_id: it.event() }).collect()
}

async fn room_overview(server: &Arc<Server>, room: &RoomHandle) -> RoomOverview {
    let (intake, key_store, keys) =
        (server.intake().clone(), server.keys().clone(), room.keys().clone());
    let parked =
        intake.parked.overview(|id| id == room.room_id(), 1, 0).pop().map_or(0, |it| it.events);
    let look = move |room: &mut LiveRoom| {
        let (mut heads, mut missing) = (room.heads(), room.missing(MOST_NAMED));
        let missing_whole = intake.redacted.among(&missing);
        missing.retain(|id| {
            !missing_whole.contains(id) && !intake.parked.is_waiting(room.room_id(), id)
        });
        let head_count = heads.len();
        let sources = room.sources_of(&heads).iter().map(|it| it.server().cloned()).collect();
        heads.truncate(MOST_NAMED);
        let mut missing_keys = key_store.missing(Some(room.room_id()));
        let (create, settings) = (room.event_at(Position::FIRST)?, &room.context.settings);
        let advised_notary =
            notary_to_advise(create.origin(), &settings.federation.notaries, &missing_keys);
        let advised_notary = advised_notary.filter(|_| !keys.has_notaries()).map(String::from);
        missing_keys.truncate(MOST_NAMED);
        let assumptions = crate::assumed::assumed_subjects(room)?.len();
        let (postponed, redacted) = (room.postponed().len(), room.redacted().len());
        let mut restrictions = room.present().restrictions()?;
        restrictions.truncate(MOST_NAMED);
        let state = room.present().state()?;
        let Claim { caught_up, heard, .. } = Claim::of(room, parked)?;
        let detail = RoomDetail {
            name: roomstate_explain::room_name(&mut **room, state)?,
            heard,
            stuck: is_stuck(room)?,
            undelivered: (roomstate_matrix::undelivered(room)?.into_iter().take(MOST_NAMED))
                .map(|Debt { server, owed, given_up, behind_gap, needs_user }| Undelivered {
                    server,
                    owed,
                    given_up,
                    behind_gap,
                    needs_user,
                })
                .collect(),
            head_count,
            heads,
            missing,
            missing_whole,
            missing_keys,
            keys: keys.status(),
            postponed,
            assumptions,
            sources,
            skipped: room.skipped().len(),
            assume_from: roomstate_matrix::choose_sources(room)?.servers,
            advised_notary,
            assume_obstacle: room.context.hearings.obstacle(room.room_id()),
            redacted,
            restrictions,
            removed_by: room.present().own_removal()?,
            state_resets: room.present().state_resets()?,
        };
        Ok((detail, caught_up))
    };
    let looked = timeout(PATIENCE, room.run(Priority::Live, look)).await;
    let (detail, caught_up) = looked.ok().and_then(Result::ok).unzip();
    let Summary { standing, resolved, waiting, .. } = room.summary();
    RoomOverview {
        room_id: room.room_id().into(),
        room_version: room.version(),
        standing,
        caught_up: caught_up.unwrap_or(false),
        refused_by: server.rooms.context().hearings.refusing(room.room_id()),
        resolved,
        waiting,
        rounds: server.feeds.rounds_status(room.room_id()),
        detail,
    }
}
