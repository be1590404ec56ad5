//! The rooms of the `auto_join` setting. A witness can vouch only in rooms that it holds.

use std::sync::Arc;

use roomstate_federation::{Client, HostPort, MatrixError, escape};
use roomstate_protocol::join::{RoomAddress, RoomName};
use roomstate_protocol::{Backoff, Timers};
use tokio::time::sleep;

use super::{JoinError, JoinRequest, Joins, MAX_CONTACTS, PlainJoins, Stage};
use crate::JobError;

/// Tries until the join has passed stage 1. From there it goes on as any other join does.
pub(super) async fn join(joins: Arc<Joins>, plain: Arc<dyn PlainJoins>, entry: String) {
    let mut pauses = Backoff::new(&Timers::DEFAULT.join.automatic_joins);
    while let Err(error) = attempt(&joins, plain.clone(), &entry).await {
        tracing::warn!(room = entry, %error, "cannot join a room of `auto_join` yet");
        joins.failed_auto_joins.lock().insert(entry.clone(), MatrixError::from(error).message);
        let pause = pauses.fail(&mut rand::rng());
        sleep(pause).await;
    }
    joins.failed_auto_joins.lock().remove(&entry);
}

async fn attempt(
    joins: &Arc<Joins>,
    plain: Arc<dyn PlainJoins>,
    entry: &str,
) -> Result<(), JoinError> {
    let Some(name) = RoomName::parse(entry) else { return Ok(()) };
    let RoomAddress { room_id, servers: mut via } = locate(&joins.parts.client, name).await?;
    joins.residency.replicas.require_heard().await?;
    // A room that has removed this server is not joined again behind its operator's back.
    if joins.get(&room_id).is_ok_and(|join| join.saved().is_some()) {
        return Ok(());
    }
    joins.rooms.require_not_deleted(&room_id)?;
    via.retain(|name| name != joins.name() && HostPort::parse(name).is_some());
    via.truncate(MAX_CONTACTS);
    let request = JoinRequest { user: None, via, until: Some(Stage::Resident) };
    match joins.join(plain, &room_id, request).await {
        Ok(_) | Err(JoinError::Held) => Ok(()),
        Err(error) => Err(error),
    }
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
