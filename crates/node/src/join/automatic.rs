//! The rooms of the `auto_join` setting. A witness can vouch only in rooms that it holds.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::BoxFuture;
use roomstate_event::{RoomId, json};
use roomstate_federation::{Client, HostPort, MatrixError, escape};
use roomstate_protocol::join::{RoomAddress, RoomName};
use roomstate_protocol::{Backoff, Timers};
use roomstate_store::Database;
use roomstate_store::tables::FOLLOWED_UPGRADES;
use tokio::time::sleep;

use super::{JoinError, JoinRequest, Joins, MAX_CONTACTS, PlainJoins, Stage};
use crate::rooms::{has_had_user, other_servers};
use crate::{JobError, LiveRoom, Priority};

/// Whoever may upgrade a room could otherwise lead this server through any number of rooms.
const MAX_UPGRADES: usize = 16;

/// One entry of `auto_join`.
struct Entry<'a> {
    joins: &'a Arc<Joins>,
    plain: &'a Arc<dyn PlainJoins>,
    text: &'a str,
    upgrades: AtomicUsize,
}

/// Joins a room, and then each that replaces it.
pub(super) async fn join(joins: Arc<Joins>, plain: Arc<dyn PlainJoins>, text: String) {
    let Some(name) = RoomName::parse(&text) else { return };
    Entry { joins: &joins, plain: &plain, text: &text, upgrades: 0.into() }.follow(name).await;
    tracing::warn!(room = text, "no further upgrade of a room of `auto_join` is followed");
}

impl Entry<'_> {
    /// Returns once there have been too many upgrades. A later tombstone in any room corrects the earlier one.
    fn follow<'a>(&'a self, name: RoomName<'a>) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            let room_id = keep_trying(self.joins, self.plain, self.text, name).await;
            let mut next = replacement(self.joins, &room_id, None).await;
            while self.upgrades.fetch_add(1, Ordering::Relaxed) < MAX_UPGRADES {
                let (key, followed) = (room_id.clone(), next.room_id.clone());
                let value = followed.clone();
                let note = move |it: &mut Database| {
                    it.put(FOLLOWED_UPGRADES, key.as_bytes(), value.as_bytes())
                };
                let _ = self.joins.parts.records.run(note).await;
                next = tokio::select! {
                    biased;
                    other = replacement(self.joins, &room_id, Some(&followed)) => other,
                    () = self.follow(RoomName::Id(next)) => return,
                };
            }
        })
    }
}

/// Waits until a room's present state has a tombstone that names another room than the one `followed`.
async fn replacement(joins: &Joins, room_id: &RoomId, followed: Option<&RoomId>) -> RoomAddress {
    loop {
        if let Some(room) = joins.rooms.get(room_id) {
            let mut changes = room.watch();
            match room.run(Priority::Bulk, read_tombstone).await {
                Ok(Some(address)) if Some(&address.room_id) != followed => return address,
                Ok(_) => drop(changes.changed().await),
                Err(_) => {}
            }
        } else if followed.is_none()
            && let Some(room_id) = successor_of_deleted(joins, room_id).await
        {
            return RoomAddress { room_id, servers: Vec::new() };
        }
        sleep(Timers::DEFAULT.join.membership_check).await;
    }
}

async fn successor_of_deleted(joins: &Joins, room_id: &RoomId) -> Option<RoomId> {
    joins.rooms.require_not_deleted(room_id).err()?;
    let key = room_id.clone();
    let stored = joins
        .parts
        .records
        .run(move |it| it.get(FOLLOWED_UPGRADES, key.as_bytes()))
        .await
        .ok()??;
    Some((*String::from_utf8_lossy(&stored)).into())
}

fn read_tombstone(room: &mut LiveRoom) -> Result<Option<RoomAddress>, JobError> {
    room.require_serving()?;
    let Some(tombstone) = room.present().settings("m.room.tombstone")?.pop() else {
        return Ok(None);
    };
    let next = json::get(tombstone.content(), "replacement_room").and_then(json::string);
    let next = next.filter(|id| id.starts_with('!') && id != tombstone.room_id());
    let servers = vec![tombstone.origin().into()];
    Ok(next.map(|id| RoomAddress { room_id: (*id).into(), servers }))
}

/// Tries until the join has passed stage 1. From there it goes on as any other join does.
async fn keep_trying(
    joins: &Arc<Joins>,
    plain: &Arc<dyn PlainJoins>,
    entry: &str,
    name: RoomName<'_>,
) -> RoomId {
    let mut pauses = Backoff::new(&Timers::DEFAULT.join.automatic_joins);
    loop {
        let error = match attempt(joins, plain.clone(), name.clone()).await {
            Ok(room_id) => {
                joins.failed_auto_joins.lock().remove(entry);
                return room_id;
            }
            Err(error) => error,
        };
        tracing::warn!(room = entry, %error, "cannot join a room of `auto_join` yet");
        joins.failed_auto_joins.lock().insert(entry.into(), MatrixError::from(error).message);
        let pause = pauses.fail(&mut rand::rng());
        sleep(pause).await;
    }
}

async fn attempt(
    joins: &Arc<Joins>,
    plain: Arc<dyn PlainJoins>,
    name: RoomName<'_>,
) -> Result<RoomId, JoinError> {
    let RoomAddress { room_id, servers: mut via } = locate(&joins.parts.client, name).await?;
    joins.residency.replicas.require_heard().await?;
    // A room that has removed this server is not joined again behind its operator's back.
    if let Some(status) = joins.get(&room_id).ok().and_then(|join| join.status()) {
        // A client's join is given up if it stalls, and this one has to be made then.
        if status.is_unverified() && status.user != format!("@roomstate:{}", joins.name()) {
            return Err(joins.still_fetching(&room_id).into());
        } else if status.withdrawn.is_none() {
            drop(joins.go_on(&room_id, Stage::Resident).await?);
        }
        return Ok(room_id);
    }
    if successor_of_deleted(joins, &room_id).await.is_some() {
        return Ok(room_id);
    }
    if joins.left_room(&room_id).await?.is_some() {
        return Ok(room_id);
    }
    joins.rooms.require_not_deleted(&room_id)?;
    via.retain(|name| name != joins.name() && HostPort::parse(name).is_some());
    via.truncate(MAX_CONTACTS);
    let request = JoinRequest { via, until: Some(Stage::Resident), ..JoinRequest::default() };
    match joins.join(plain.clone(), &room_id, request.clone()).await {
        Ok(_) => Ok(room_id),
        Err(JoinError::Held) => join_held(joins, plain, &room_id, request).await.map(|()| room_id),
        Err(error) => Err(error),
    }
}

/// A room that has been imported or posted gets no new events until one of our users is in it.
async fn join_held(
    joins: &Arc<Joins>,
    plain: Arc<dyn PlainJoins>,
    room_id: &RoomId,
    mut request: JoinRequest,
) -> Result<(), JoinError> {
    let user = format!("@roomstate:{}", joins.name());
    let look = |room: &mut LiveRoom| {
        room.require_serving()?;
        let has_entered = has_had_user(room) || !room.users_with_waiting_join()?.is_empty();
        (!has_entered).then(|| other_servers(room)).transpose()
    };
    let room = joins.rooms.get(room_id).ok_or(JoinError::NotFound)?;
    let Some(mut others) = room.run(Priority::Join, look).await? else { return Ok(()) };
    if request.via.is_empty() {
        others.truncate(MAX_CONTACTS);
        request.via = others;
    }
    let no_deletion = joins.deleting.read().await;
    // It is joined like a room that this server has left.
    let join = joins.find_or_begin(plain, room_id, &user, request, (None, true))?;
    drop(no_deletion);
    join.stage_1().await.map(drop)
}

async fn locate(client: &Client, name: RoomName<'_>) -> Result<RoomAddress, JobError> {
    let (alias, server) = match name {
        RoomName::Id(address) => return Ok(address),
        RoomName::Alias { alias, server } => (alias, server),
    };
    let path = format!("/_matrix/federation/v1/query/directory?room_alias={}", escape(alias));
    let query = async { client.get(server, path).send().await?.json().await };
    query.await.map_err(JobError::unavailable)
}
