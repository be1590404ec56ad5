//! The wiring from [`sync`](crate::sync) to the parts above it.

use std::sync::{Arc, Weak};

use futures::FutureExt;
use futures::future::BoxFuture;
use roomstate_event::{EventId, Pdu};

use crate::join::Trail;
use crate::sync::Host;
use crate::{JobError, LiveRoom, Outcomes, Priority, RoomHandle, Server, Source, matrix};

/// The server owns its syncs, so they must not own it.
pub(crate) struct SyncHost(pub Weak<Server>);

impl SyncHost {
    fn server(&self) -> Result<Arc<Server>, JobError> {
        self.0.upgrade().ok_or_else(|| JobError::unavailable("the server is stopping"))
    }
}

impl Host for SyncHost {
    fn submit(
        &self,
        source: Source,
        priority: Priority,
        events: Vec<Pdu>,
    ) -> BoxFuture<'static, Result<Outcomes, JobError>> {
        let server = self.server();
        async move { Ok(server?.submit(source, priority, events).await?) }.boxed()
    }

    fn keep_verified(
        &self,
        room: &RoomHandle,
        events: Vec<Pdu>,
        carrier: &str,
    ) -> BoxFuture<'static, Vec<crate::keys::Verified>> {
        let (server, room, carrier) = (self.0.upgrade(), room.clone(), carrier.to_owned());
        async move {
            let Some(server) = server else { return Vec::new() };
            server.keep_verified(room.keys(), events, &carrier, room.pace()).await
        }
        .boxed()
    }

    fn may_take_over(&self, room: &mut LiveRoom) -> Result<bool, JobError> {
        let join = self.server()?.joins.get(room.room_id()).ok().and_then(|it| it.status());
        let Some(join) = join.filter(|it| it.error.is_none()) else { return Ok(true) };
        let has = |id: &EventId| room.position(id).is_some();
        let end_trail = |records: &mut _| Trail::end(records, room.room_id(), has);
        Ok(join.prev_events.iter().all(has) && room.context.records.transact(end_trail)?)
    }

    fn unknown_room_mentioned_by(&self, name: &str) {
        self.0.upgrade().inspect(|server| server.replicas().room_mentioned_by(name));
    }

    fn is_witness_in_demand(&self) -> bool {
        self.0.upgrade().is_some_and(|server| server.witnessing.is_in_demand())
    }

    fn followers_digest(&self, room: &mut LiveRoom) -> Result<u32, JobError> {
        crate::matrix::followers_digest(room)
    }

    fn compare_followers(
        &self,
        room: &RoomHandle,
        name: &str,
        theirs: u32,
    ) -> BoxFuture<'static, ()> {
        let (server, room, name) = (self.0.upgrade(), room.clone(), name.to_owned());
        async move {
            if let Some(server) = server {
                server.compare_followers(&room, &name, theirs).await;
            }
        }
        .boxed()
    }

    fn fetch_from_matrix(
        &self,
        room: &RoomHandle,
        name: &str,
        ids: Vec<EventId>,
    ) -> BoxFuture<'static, Outcomes> {
        match self.0.upgrade() {
            Some(server) => matrix::fetch_missing(server, room.clone(), name.into(), ids).boxed(),
            None => async { Outcomes::new() }.boxed(),
        }
    }
}
