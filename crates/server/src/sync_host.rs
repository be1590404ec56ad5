//! The wiring from [`sync`](roomstate_node::sync) and [`replicas`] to the parts above them.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use roomstate_event::{EventId, Pdu, ServerName, base64, json};
use roomstate_federation::ClientError;
use roomstate_matrix::RemoteHistory;
use roomstate_node::intake::Provenance;
use roomstate_node::member::Member;
use roomstate_node::sync::Host;
use roomstate_node::{
    JobError, LiveRoom, Outcomes, Priority, RoomHandle, Source, Standing, replicas,
};
use roomstate_store::copied::Row;
use roomstate_store::tables;

use crate::Server;

const PARKED_PER_PAGE: usize = 128;

/// The server, as its syncs and replicas see it. It owns them, so they hold it weakly.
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
        async move { server?.intake().submit(source, priority, events).await }.boxed()
    }

    fn may_take_over(&self, room: &mut LiveRoom) -> Result<bool, JobError> {
        // Otherwise the room would serve its present from before a gap that the operator has closed.
        if room.waiting_len() > 0 && !crate::assumed::apply_now(room)? {
            return Ok(false);
        }
        let join = self.server()?.joins.get(room.room_id()).ok().and_then(|it| it.status());
        let Some(join) = join.filter(|it| it.error.is_none()) else { return Ok(true) };
        let has = |id: &EventId| room.position(id).is_some();
        // If the state is assumed at the join itself, its parents never get a position.
        Ok(has(&join.event_id) || join.prev_events.iter().all(has))
    }

    fn unknown_room_mentioned_by(&self, name: &ServerName) {
        self.0.upgrade().inspect(|server| server.replicas().room_mentioned_by(name));
    }

    fn is_witness_in_demand(&self) -> bool {
        self.0.upgrade().is_some_and(|server| server.witness.is_in_demand())
    }

    fn followers_digest(&self, room: &mut LiveRoom) -> Result<u32, JobError> {
        roomstate_matrix::followers_digest(room)
    }

    fn followers(&self, room: &mut LiveRoom) -> Result<Vec<ServerName>, JobError> {
        roomstate_matrix::follower_names(room)
    }

    fn is_follower(&self, room: &RoomHandle, name: &ServerName) -> bool {
        self.0.upgrade().is_some_and(|server| server.matrix.is_follower(room, name))
    }

    fn extremities_of_follower(
        &self,
        room: &RoomHandle,
        name: &ServerName,
        users: Vec<String>,
    ) -> BoxFuture<'static, Result<(Vec<EventId>, bool), ClientError>> {
        let (server, room, name) = (self.server(), room.clone(), name.clone());
        async move {
            let history = RemoteHistory { matrix: &server?.matrix, room: &room, holder: &name };
            history.forward_extremities(&users).await
        }
        .boxed()
    }

    fn is_denied_by_follower(
        &self,
        room: &RoomHandle,
        name: &ServerName,
        event: EventId,
    ) -> BoxFuture<'static, bool> {
        let (server, room, name) = (self.server(), room.clone(), name.clone());
        async move {
            let Ok(server) = server else { return false };
            let answer = RemoteHistory { matrix: &server.matrix, room: &room, holder: &name }
                .event(event)
                .await;
            matches!(answer, Err(ClientError::Refused(it)) if it.errcode == "M_FORBIDDEN")
        }
        .boxed()
    }

    fn compare_followers(
        &self,
        room: &RoomHandle,
        name: &ServerName,
        theirs: u32,
    ) -> BoxFuture<'static, ()> {
        let (server, room, name) = (self.0.upgrade(), room.clone(), name.to_owned());
        async move {
            if let Some(server) = server {
                roomstate_matrix::compare_followers(&server.matrix, &room, &name, theirs).await;
            }
        }
        .boxed()
    }

    fn fetch_unchecked_from_matrix(
        &self,
        room: &RoomHandle,
        name: &ServerName,
        ids: Vec<EventId>,
    ) -> BoxFuture<'static, Vec<Pdu>> {
        let (server, room, name) = (self.0.upgrade(), room.clone(), name.clone());
        async move {
            let Some(server) = server else { return Vec::new() };
            roomstate_matrix::fetch_with_ancestors(&server.matrix, &room, &name, &ids).await
        }
        .boxed()
    }

    fn fetch_and_save_from_matrix(
        &self,
        room: &RoomHandle,
        name: &ServerName,
        ids: Vec<EventId>,
    ) -> BoxFuture<'static, Outcomes> {
        match self.0.upgrade() {
            Some(server) => roomstate_matrix::fetch_missing(
                server.matrix.clone(),
                room.clone(),
                name.into(),
                ids,
            )
            .boxed(),
            None => async { Outcomes::new() }.boxed(),
        }
    }

    fn mend_from_matrix_state(
        &self,
        room: &RoomHandle,
        name: &ServerName,
        at: EventId,
    ) -> BoxFuture<'static, bool> {
        let (server, room, name) = (self.0.upgrade(), room.clone(), name.clone());
        async move {
            let Some(server) = server else { return false };
            roomstate_matrix::mend_from_state(&server.matrix, &room, &name, at).await.is_ok()
        }
        .boxed()
    }
}

impl replicas::Host for SyncHost {
    fn submit_json(
        &self,
        source: Source,
        provenance: Provenance,
        priority: Priority,
        events: Vec<Bytes>,
    ) -> BoxFuture<'static, Result<Outcomes, JobError>> {
        let server = self.server();
        async move { server?.intake().submit_relayed(source, provenance, priority, events).await }
            .boxed()
    }

    fn hold_rooms(
        &self,
        replica: &ServerName,
        creates: Vec<Pdu>,
        standing: Standing,
    ) -> BoxFuture<'static, bool> {
        let (server, replica, listed) = (self.server(), replica.to_owned(), creates.len());
        async move {
            let Ok(server) = server else { return false };
            let signed = server.sync().keep_signed(creates, &replica).await;
            let mut is_whole = signed.len() == listed;
            for create in signed {
                if let Err(error) = server.directory.hold_for_replica(create, standing).await {
                    is_whole &= error.retry_after().is_none();
                    tracing::warn!(replica = replica.as_str(), %error, "cannot hold a replica's room");
                }
            }
            is_whole
        }
        .boxed()
    }

    fn until_memberships_are_confirmed(&self) -> BoxFuture<'static, usize> {
        let members = self.0.upgrade().map(|server| server.members.all()).unwrap_or_default();
        async move { join_all(members.iter().map(Member::until_up_to_date)).await.len() }.boxed()
    }

    fn restore_row(&self, row: Row) -> BoxFuture<'static, Result<(), JobError>> {
        let server = self.server();
        async move { restore_row(server?, row).await }.boxed()
    }

    fn follow_deletions(&self) -> BoxFuture<'static, Result<(), JobError>> {
        let server = self.server();
        async move { Ok(server?.follow_deletions().await?) }.boxed()
    }

    fn mark_rooms(&self, are_given_up: bool) -> Result<(), JobError> {
        self.server()?.mark_rooms(are_given_up)
    }

    fn acknowledged_parked(
        &self,
        after: &str,
        since: Option<u64>,
    ) -> Result<replicas::copies::Page, JobError> {
        let server = self.server()?;
        let parked = &server.intake().parked;
        let listed = parked.acknowledged(base64::decode_array(after), since, PARKED_PER_PAGE);
        let (names, provenances): (Vec<_>, Vec<_>) = listed.into_iter().unzip();
        let read = parked.read(&names)?.into_iter().zip(provenances);
        let (events, provenances) = read
            .filter_map(|(line, it)| Some((json::from_slice::<json::Raw>(&line).ok()?, it)))
            .unzip();
        let next = names.last().filter(|_| names.len() == PARKED_PER_PAGE).map(base64::encode);
        Ok(replicas::copies::Page { events, provenances, next, mark: None })
    }
}

async fn restore_row(server: Arc<Server>, row: Row) -> Result<(), JobError> {
    let borrows_keys = server.rooms.context().settings.federation.borrow_keys;
    let Some(table) = row.table() else { return Ok(()) };
    match table {
        tables::ACCOUNTS | tables::ALIASES | tables::OWED_INVITES | tables::RETIRED_TOKENS => {
            server.client_api.get().iter().for_each(|it| it.restore(&row))
        }
        tables::APPOINTMENTS => server.keys().restore_appointment(&row.key),
        tables::APPROVALS => server.keys().restore_approval(&row.value),
        tables::CLIENT_JOIN_ATTEMPTS => crate::api::client_joins::restore(&server, &row).await?,
        tables::CONVICTIONS => server.witness.convictions().restore(&row.value),
        tables::OWN_KEYS if borrows_keys => server.keys().restore_own_key(&row.key),
        tables::ASSUMPTIONS => crate::assumed::restore(&server.rooms, row).await?,
        tables::JOINS => server.joins.restore(Arc::new(server.matrix.clone()), row).await?,
        tables::PLANS => server.author().note_plan(),
        tables::RENEWALS => server.renewals.restore(&row),
        tables::INVITES => server.matrix.restore_invite(&row),
        tables::OWED_DECLINES => server.matrix.restore_decline(&row),
        tables::REMOVAL_NOTICES => server.matrix.restore_notice(&row),
        _ => {}
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use roomstate_event::{RoomVersion, SigningKey, Template};

    use super::*;
    use crate::Settings;

    #[tokio::test]
    async fn a_parked_event_is_handed_back_whoever_else_delivers_it_before_or_after() {
        let folder = tempfile::tempdir().unwrap();
        let (name, replicas) = ("a.example".into(), vec!["replica.example".into()]);
        let settings =
            Settings { name, replicas, data: folder.path().into(), ..Settings::default() };
        let host = Server::open(settings).unwrap();
        let (replica, remote) = (|| "replica.example".into(), || "remote.example".into());
        let acknowledged = [
            (Source::Operator, Priority::Live),
            (Source::Pushed(remote()), Priority::Live),
            (Source::Pushed(replica()), Priority::Live),
            (Source::Pushed(replica()), Priority::Bulk),
        ];
        let relayed = [Source::Gossiped, Source::Fetched]
            .map(|source| [replica(), remote()].map(|it| (source(it), Priority::Live)));
        let mut cases = vec![(vec![(Source::Gossiped(remote()), Priority::Live)], false)];
        for one in acknowledged {
            for other in relayed.concat() {
                cases.push((vec![one.clone(), other.clone()], true));
                cases.push((vec![other, one.clone()], true));
            }
        }
        let key = SigningKey::from_seed("gone.example", "a", [1; 32]);
        for (number, (deliveries, is_handed_back)) in cases.into_iter().enumerate() {
            let template = Template {
                room_id: format!("!{}", "A".repeat(43)),
                sender: "@eve:gone.example".into(),
                event_type: "m.room.message".into(),
                content: format!(r#"{{"n":{number}}}"#),
                ..Template::default()
            };
            let event = template.build(RoomVersion::V12).unwrap().sign(&key);
            let before = host.intake().parked.additions();
            for (source, priority) in deliveries.clone() {
                let outcomes = host.intake().submit(source, priority, vec![event.clone()]).await;
                assert_eq!(outcomes.unwrap().remove(0).unwrap().inserted, None);
            }
            let list = |since| {
                let page = replicas::Host::acknowledged_parked(
                    &SyncHost(Arc::downgrade(&host)),
                    "",
                    since,
                );
                Vec::from_iter(page.unwrap().events.iter().map(|it| it.get().to_owned()))
            };
            assert_eq!(list(None).contains(&event.to_json()), is_handed_back, "{deliveries:?}");
            assert_eq!(list(Some(before)), Vec::from_iter(is_handed_back.then(|| event.to_json())));
        }
    }
}
