//! What users' requests need from the server. They take the same paths as the operator's.

use std::sync::{Arc, Weak};

use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use roomstate_certificate::At;
use roomstate_event::{EventId, Pdu, RoomId, ServerName};
use roomstate_federation::MatrixError;
use roomstate_matrix::{Invite, MEMBER};
use roomstate_node::join::JoinStatus;
use roomstate_node::member::Member;
use roomstate_node::own_users;
use roomstate_node::restricted::rooms_allowed_by;
use roomstate_node::rooms::{membership_of, other_servers};
use roomstate_node::{Draft, JobError, LiveRoom, NewRoom, Priority, RoomHandle, errors};
use roomstate_protocol::Timers;
use roomstate_protocol::lost_names::{Account, NamesPast};
use roomstate_room::Position;
use roomstate_users::{JoinBasis, Present, Status};
use tokio::sync::watch;
use tokio::time::timeout;

use super::account_tags::tagged;
use super::client_joins::{basis_of, join, note_leave, takers_of_failed_join, until_in_force};
use super::older_power::{self, POWER_LEVELS};
use super::place::Place;
use super::rooms::send_event;
use super::stranded_invites;
use crate::Server;

const JOIN_RULES: &str = "m.room.join_rules";

type Outcome<T> = BoxFuture<'static, Result<T, MatrixError>>;

pub(crate) struct UserHost(pub Weak<Server>);

impl UserHost {
    fn server(&self) -> Result<Arc<Server>, MatrixError> {
        self.0.upgrade().ok_or_else(|| errors::unavailable("the server is stopping"))
    }

    fn with_server<T, F>(&self, work: impl FnOnce(Arc<Server>) -> F + Send + 'static) -> Outcome<T>
    where
        F: Future<Output = Result<T, MatrixError>> + Send,
    {
        let server = self.server();
        async move { work(server?).await }.boxed()
    }
}

impl roomstate_users::Host for UserHost {
    fn room(&self, room_id: &RoomId) -> Result<RoomHandle, JobError> {
        Ok(self.server()?.room(room_id)?)
    }

    fn member(&self, room_id: &RoomId) -> Option<Member> {
        self.server().ok()?.members.get(room_id)
    }

    fn member_rooms(&self) -> Vec<RoomId> {
        let Ok(server) = self.server() else { return Vec::new() };
        let members = server.members.all().into_iter().filter(Member::is_in_charge);
        members.map(|it| it.room_id().clone()).chain(server.members.suspended()).collect()
    }

    fn is_suspended(&self, room_id: &RoomId) -> bool {
        self.server().is_ok_and(|it| it.members.is_suspended(room_id))
    }

    fn unfinished_joins(&self, user: &str) -> Vec<RoomId> {
        self.server().map(|it| it.joins.unfinished_by(user)).unwrap_or_default()
    }

    fn awaits_join(
        &self,
        room_id: RoomId,
        user: String,
    ) -> BoxFuture<'static, Result<bool, JobError>> {
        let server = self.server();
        async move { server?.joins.is_pending_for(&room_id, &user).await }.boxed()
    }

    fn basis_of(&self, room_id: &RoomId) -> JoinBasis {
        self.server().map(|it| basis_of(&it, room_id)).unwrap_or_default()
    }

    fn require_room_list(&self) -> Result<(), JobError> {
        let server = self.server()?;
        // An old folder lacks the joins since, in rooms that it has too.
        let is_old = server.losses().outstanding().iter().any(|it| it.room_id.is_none());
        match server.replicas().has_room_list() && !server.may_lack_rooms() && !is_old {
            true => Ok(()),
            false => Err(JobError::unavailable(
                "this server is catching up with its replicas, or has a known loss: see `roomstate status`",
            )),
        }
    }

    fn may_have_had_other_rooms(&self) -> bool {
        self.server().map_or(true, |it| it.directory.may_have_had_other_rooms())
    }

    fn present(&self, room_id: RoomId) -> BoxFuture<'static, Result<Present, JobError>> {
        let present = self.with_server(async move |server| present(&server, &room_id).await);
        present.map(|outcome| Ok(outcome?)).boxed()
    }

    fn fetch_lacking_content(&self, room: RoomHandle) -> BoxFuture<'static, ()> {
        let fetch =
            async move |server: Arc<Server>| Ok(server.sync().fetch_for_readers(&room).await?);
        self.with_server(fetch).map(drop).boxed()
    }

    fn invites(&self) -> BoxFuture<'static, Vec<Invite>> {
        let invites =
            self.with_server(async |server| Ok(server.matrix.invites_as_received().await));
        invites.map(Result::unwrap_or_default).boxed()
    }

    fn watch_invites(&self) -> watch::Receiver<()> {
        self.server().map_or_else(|_| watch::channel(()).1, |it| it.matrix.watch_invites())
    }

    fn still_fetching(&self, room_id: &RoomId) -> JobError {
        self.server().map_or_else(Into::into, |it| it.joins.still_fetching(room_id))
    }

    fn is_joining(&self, room_id: &RoomId) -> bool {
        self.server()
            .is_ok_and(|it| it.joins.is_beginning(room_id) || it.joins.is_fetching(room_id))
    }
}

impl roomstate_client::Host for UserHost {
    fn require_records(&self) -> Result<(), MatrixError> {
        Ok(roomstate_users::Host::require_room_list(self)?)
    }

    fn create_room(
        &self,
        mut new: NewRoom,
        drafts: Vec<Draft>,
        fingerprint: String,
    ) -> Outcome<RoomId> {
        self.with_server(async move |server| {
            server.keys().name_notaries(&mut new.creation_content, None).await?;
            let drafts = drafts.into_iter().map(|it| tagged(&server, None, it, None)).collect();
            let (room, ..) =
                server.author().create_room_from(drafts, new, None, Some(&fingerprint)).await?;
            Ok(room.room_id().clone())
        })
    }

    fn has_only(&self, room_id: &RoomId, events: usize) -> bool {
        let room = self.server().ok().and_then(|it| it.rooms.get(room_id));
        room.is_some_and(|it| it.summary().resolved <= 1 + events)
    }

    fn send(&self, room_id: RoomId, draft: Draft, txn_id: Option<String>) -> Outcome<EventId> {
        self.with_server(async move |server| {
            let (event, ..) = send_event(&server, &room_id, draft, txn_id.as_deref(), true).await?;
            if event.state_key().is_some() {
                until_in_force(&server, &room_id, event.sender()).await;
            }
            Ok(event.id())
        })
    }

    fn give_up_sending(&self, room_id: RoomId, draft: Draft, txn_id: String) -> Outcome<()> {
        self.with_server(async move |server| {
            if let Some(planner) =
                server.author().planner_for(&room_id, &draft, Some(&txn_id)).await?
            {
                planner.discard().await?;
            }
            Ok(())
        })
    }

    fn join(&self, room_id: RoomId, draft: Draft, via: Vec<ServerName>) -> Outcome<JoinBasis> {
        self.with_server(|server| join(server, room_id, draft, via))
    }

    fn leave(&self, room_id: RoomId, draft: Draft, is_decline: bool) -> Outcome<()> {
        self.with_server(async move |server| {
            let user = draft.sender.clone();
            note_leave(&server, &room_id, &user).await?;
            let via = match is_decline && server.matrix.inviters(&room_id, &user).is_empty() {
                true => stranded_invites::remaining_servers(&server, &room_id).await?,
                false => takers_of_failed_join(&server, &room_id, &user).await?,
            };
            let left = super::members::change_to(&server, &room_id, draft, via, None, None).await;
            // An invite that the room will never have is answered by no event.
            if is_decline && left.as_ref().err().is_none_or(|it| it.retry_after().is_none()) {
                server.matrix.close_invites(&room_id, &user).await?;
            }
            drop(left?);
            until_in_force(&server, &room_id, &user).await;
            Ok(())
        })
    }

    fn awaits_history(&self, room_id: RoomId, user: String) -> Outcome<bool> {
        self.with_server(async move |server| {
            Ok(server.joins.awaiting_history(&room_id, &user).await?.is_some()
                || !takers_of_failed_join(&server, &room_id, &user).await?.is_empty())
        })
    }

    fn past_of(&self, room_id: RoomId, account: Account) -> Outcome<Option<NamesPast>> {
        self.with_server(async move |server| {
            let Some(member) = server.members.in_charge(&room_id) else {
                let search = move |room: &mut LiveRoom| past_on_resident(room, &account);
                let Some(room) = server.rooms.get(&room_id) else {
                    return Err(errors::unavailable("one of your rooms cannot be read"));
                };
                return Ok(Some(room.run(Priority::Live, search).await?));
            };
            let search = past_on_member(&member, &account);
            match member.ending() {
                None => search.await,
                // Residents may refuse a removed server for good, which must not lock an account.
                Some(_) => {
                    let outcome = timeout(Timers::DEFAULT.feed.member_stale, search).await;
                    Ok(outcome.ok().and_then(|it| it.ok()?))
                }
            }
        })
    }

    fn open_invites(&self, user: &str, room_id: Option<&RoomId>) -> Vec<EventId> {
        self.server().map(|it| it.matrix.invite_ids(user, room_id)).unwrap_or_default()
    }

    fn other_servers(&self, room_id: RoomId) -> Outcome<Vec<ServerName>> {
        self.with_server(async move |server| {
            if let Some(member) = server.members.in_charge(&room_id) {
                return Ok(member.residents());
            }
            Ok(server.room(&room_id)?.run(Priority::Bulk, other_servers).await?)
        })
    }

    fn unplaced_joins(&self) -> Vec<(RoomId, String)> {
        let Ok(server) = self.server() else { return Vec::new() };
        let is_unplaced = |it: &JoinStatus| {
            it.error.is_none()
                && server.rooms.get(&it.room_id).is_none()
                && server.members.get(&it.room_id).is_none()
        };
        let statuses = server.joins.all().into_iter().filter_map(|it| it.status());
        statuses.filter(is_unplaced).map(|it| (it.room_id, it.user)).collect()
    }

    fn has_user_without_history(&self, user: String) -> Outcome<bool> {
        self.with_server(async move |server| {
            let mut is_known = own_users::has(server.records(), user.clone()).await?
                || server.joins.all().iter().filter_map(|it| it.status()).any(|it| it.user == user);
            // Anybody can invite a name. A kick or a ban may have followed a join from before that table.
            let may_have_acted = |it: Pdu| membership_of(&it).as_deref() != Some("invite");
            for member in server.members.all().into_iter().filter(|it| it.ending().is_none()) {
                is_known =
                    is_known || member.entry(MEMBER, &user).await?.is_some_and(may_have_acted);
            }
            Ok(is_known)
        })
    }
}

async fn present(server: &Server, room_id: &RoomId) -> Result<Present, MatrixError> {
    let place = Place::default().resolve(server, room_id).await?;
    let present = place.present.unwrap_or_default();
    let status = Status {
        caught_up: present.caught_up && present.unmerged == 0,
        waiting: present.waiting,
        assumed: place.room.summary().has_assumptions,
        unavailable: None,
        join: basis_of(server, room_id),
    };
    Ok(Present { heads: place.at.events().into(), room: place.room, status })
}

fn past_on_resident(room: &mut LiveRoom, account: &Account) -> Result<NamesPast, JobError> {
    room.require_serving()?;
    let (user, mut has_acted) = (&*account.user, false);
    for at in room.positions_of(MEMBER, user, Position::FIRST..room.end()) {
        has_acted = has_acted
            || room.timestamp_at(at) < account.registered_ts
                && room.verdict_at(at).is_ok()
                && account.is_preceded_by(&room.event_at(at)?);
    }
    let state = room.present().state()?;
    let entry = room.get(state, MEMBER, user).and_then(|id| room.position(&id));
    let line = Vec::from_iter(std::iter::successors(entry, |&it| room.replaced_at(it)));
    let line = line.into_iter().map(|it| room.event_at(it)).collect::<Result<Vec<_>, _>>()?;
    let rules = room.get(state, JOIN_RULES, "").map(|id| room.held(&id)).transpose()?;
    let spaces = rules.as_ref().and_then(rooms_allowed_by).unwrap_or_default();
    let (grant, create) = (older_power::on_resident(room, account)?, room.held(&room.create_id())?);
    Ok(NamesPast { has_acted, ..account.past_in(&create, &line, spaces, grant.as_ref()) })
}

/// Follows a user's memberships back from the newest state that a member may read, if there is one.
async fn past_on_member(
    member: &Member,
    account: &Account,
) -> Result<Option<NamesPast>, MatrixError> {
    let user = &*account.user;
    let keys = [(MEMBER, user), (JOIN_RULES, ""), (POWER_LEVELS, "")];
    let entries = match (member.ending(), member.snapshot()) {
        (None, _) => member.entries_with_own(&keys).await?,
        (Some(_), Some(last)) => {
            let (at, keys) = (At::heads(last.heads), keys.map(|it| (it.0.into(), it.1.into())));
            let hash = last.state_hash.parse().map_err(MatrixError::internal)?;
            member.proven_entries(&at, hash, &keys).await?
        }
        (Some(_), None) => return Ok(None),
    };
    let [mut entry, rules, levels] =
        keys.map(|key| entries.iter().find(|it| it.event_type() == key.0).cloned());
    let mut line = Vec::new();
    while let Some(event) = entry {
        line.push(event.clone());
        if account.is_preceded_by(&event) {
            break;
        }
        let cited = Vec::from_iter(event.auth_events().iter().map(|id| member.event(*id)));
        let mut cited = try_join_all(cited).await?.into_iter().map(|it| it.pdu);
        entry = cited.find(|it| it.event_type() == MEMBER && it.state_key() == Some(user));
    }
    let spaces = rules.as_ref().and_then(rooms_allowed_by).unwrap_or_default();
    let grant = match line.last().is_some_and(|it| account.is_preceded_by(it)) {
        true => None,
        false => older_power::on_member(member, levels, account).await?,
    };
    Ok(Some(account.past_in(member.create(), &line, spaces, grant.as_ref())))
}
