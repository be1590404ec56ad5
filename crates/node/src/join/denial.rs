//! A join that has lost where this server cannot see it.
//!
//! The others may not show us what has won over the join, and take no join that their present
//! forbids: either would let a removed server backdate its way in. So we have only their word.

use futures::future::join_all;
use rand::seq::IteratorRandom;
use roomstate_event::{Pdu, ServerName};
use roomstate_federation::{Client, ClientError, Lane};
use roomstate_protocol::feed::wire::PlaceRequest;
use roomstate_protocol::join::{Failure, TemplateQuery};
use roomstate_protocol::{Backoff, Timers};
use roomstate_room::Membership;
use tokio::time::sleep;

use super::parts::Parts;
use super::{Join, SavedJoin, Stage, client, upkeep};
use crate::member::Members;
use crate::rooms::{Levels, has_other_resident, is_in_room};
use crate::sync::RoomSync;
use crate::{JobError, LiveRoom, Priority, RoomHandle, room_path};

const TIMERS: Timers = Timers::DEFAULT;
const MAX_ANSWER_BYTES: usize = 1024;
/// How many servers are drawn from those that share the room, and from those that were in it.
const SAMPLE: usize = 32;

/// Asks a resident whether the user of a join is in the room.
pub(super) async fn ask(client: &Client, resident: &str, join: &Pdu) -> Result<bool, ClientError> {
    let request = client.post(resident, room_path(join.room_id(), "joined")).lane(Lane::Join);
    let request = request.json(&PlaceRequest { join: join.id() }).timeout(TIMERS.feed.member_stale);
    request.max_response_bytes(MAX_ANSWER_BYTES).send().await?.json().await
}

/// Like [`ask`]. A resident that lacks the join is offered it, and its refusal counts as no.
pub(super) async fn ask_or_offer(
    client: &Client,
    resident: &ServerName,
    join: &Pdu,
) -> Option<bool> {
    match ask(client, resident, join).await {
        Err(ClientError::Refused(error)) if error.retry_after().is_some() => {
            refuses(client, resident, join).await.then_some(false)
        }
        answer => answer.ok(),
    }
}

async fn refuses(client: &Client, resident: &ServerName, join: &Pdu) -> bool {
    match client::send_join(client, resident, join).await {
        Err(Failure::Refused(refusal)) => refusal.status == 403,
        // It fetches those only for a user who may join now.
        Err(Failure::LacksParents(_)) => {
            let (subject, query) =
                (("join", &join.room_id().into(), join.sender()), TemplateQuery::default());
            let template = client::ask_for_template(client, resident, subject, &query).await;
            matches!(template, Err(ClientError::Refused(error)) if error.status == 403)
        }
        _ => false,
    }
}

/// Ends a membership whose join no feed brings, once the witnesses refuse that join. However many
/// others hold it, they may all have been removed.
pub(super) async fn watch_as_member(parts: &Parts, members: &Members, join: &Join, event: &Pdu) {
    let Some(policy) = &parts.policy else { return };
    let mut pauses = Backoff::new(&TIMERS.join.join_spreading);
    loop {
        let pause = pauses.fail(&mut rand::rng());
        sleep(pause.max(TIMERS.replicas.doubt)).await;
        let member = members.get(&join.room_id).filter(|it| it.awaits_join(&event.id()));
        let is_member = join.status().is_some_and(|it| it.stage < Stage::Resident);
        let Some(member) = member.filter(|_| is_member) else { return };
        let offers = policy.witnesses().iter().map(|name| refuses(&parts.client, name, event));
        if join_all(offers).await.into_iter().filter(|&it| it).count() >= policy.threshold() {
            member.end_if_never_in().await;
        }
    }
}

/// A resident's join, and the means to ask about it.
pub(super) struct Inquiry<'a> {
    pub client: &'a Client,
    pub room: &'a RoomHandle,
    pub sync: &'a RoomSync,
    pub join: &'a Join,
    pub event: &'a Pdu,
}

impl Inquiry<'_> {
    /// Withdraws the join, and puts the present in doubt, while the room's servers deny it.
    pub async fn watch(&self) {
        loop {
            self.until_denied().await;
            let denial = self.join.ended.child_token();
            let _until_vouched_for = denial.drop_guard_ref();
            while let Some(denier) = self.denier() {
                // This is repeated, since a job is lost if the room fails before it.
                let denial = denial.clone();
                let note = move |room: &mut LiveRoom| {
                    room.doubt_until(denial);
                    Ok(())
                };
                let _ = self.room.run_admitted(Priority::Live, note).await;
                self.review(denier).await;
            }
        }
    }

    fn denier(&self) -> Option<ServerName> {
        self.join.saved()?.denied_by
    }

    async fn until_denied(&self) {
        while self.denier().is_none() {
            sleep(TIMERS.replicas.doubt).await;
            let is_standing = self.join.status().is_some_and(|it| it.withdrawn.is_none());
            if !is_standing || self.sync.refusing().is_empty() {
                continue;
            }
            let Ok((refusing, others)) = self.servers_to_ask().await else { continue };
            let Ok(believed) = self.believed_among(refusing.clone()).await else { continue };
            if believed.is_empty() {
                continue;
            }
            let rest = refusing.into_iter().filter(|it| !believed.contains(it));
            let others = Vec::from_iter(others.into_iter().chain(rest));
            match self.denier_among(&believed).await {
                Some(denier) if !self.is_vouched_for(&others).await => self.join.deny(denier).await,
                _ => sleep(TIMERS.join.join_stall).await,
            }
        }
    }

    /// Ends a denial if its server is no longer believed, or another vouches for the join.
    async fn review(&self, denier: ServerName) {
        sleep(TIMERS.replicas.doubt).await;
        let is_void = self.believed_among(vec![denier]).await.is_ok_and(|it| it.is_empty());
        let (refusing, others) = self.servers_to_ask().await.unwrap_or_default();
        if !is_void && !self.is_vouched_for(&[others, refusing].concat()).await {
            sleep(TIMERS.join.join_stall).await;
        } else if self.join.save(|saved| saved.denied_by = None).await.is_ok() {
            while upkeep::check_membership(self.room, self.join, self.event).await.is_err() {
                sleep(TIMERS.join.membership_check).await;
            }
        }
    }

    async fn denier_among<'a>(&self, servers: &'a [ServerName]) -> Option<&'a ServerName> {
        let mut denier = None;
        for server in servers {
            match ask_or_offer(self.client, server, self.event).await {
                Some(true) => return None,
                Some(false) => denier = denier.or(Some(server)),
                None => {}
            }
        }
        denier
    }

    async fn is_vouched_for(&self, servers: &[ServerName]) -> bool {
        for server in servers {
            if matches!(ask(self.client, server, self.event).await, Ok(true)) {
                return true;
            }
        }
        false
    }

    /// The servers whose word counts: those that have refused us for a while, and some others that may vouch.
    ///
    /// They must be in the room, and have been there before the join or be named by our operator.
    /// Anybody can join later and refuse us. Servers that have lost together would vouch for each other,
    /// so even a named one does not if it has come in beside or after us, or has the room as our replica.
    async fn servers_to_ask(&self) -> Result<(Vec<ServerName>, Vec<ServerName>), JobError> {
        let saved = self.join.saved().ok_or_else(|| JobError::internal("the join is not saved"))?;
        let SavedJoin { contacts, status, .. } = saved;
        let (sharing, named) = (self.sync.residents(SAMPLE), [contacts, status.witnesses].concat());
        let choose = move |room: &mut LiveRoom| {
            room.require_serving()?;
            let before = room.state_before(&status.event_id)?;
            let earlier = room.joined_servers(before).into_iter();
            let earlier = earlier.choose_multiple(&mut rand::rng(), SAMPLE);
            let (refusing, mut chosen) = (room.refusing(), Vec::new());
            for name in refusing.iter().chain(&sharing).chain(&named).chain(&earlier) {
                if !chosen.contains(name)
                    && *name != room.context.settings.name
                    && (room.has_joined_member(before, name)
                        || named.contains(name)
                            && (refusing.contains(name) || is_mirror(room, name)))
                    && is_in_room(room, name)?
                {
                    chosen.push(name.clone());
                }
            }
            Ok(chosen.into_iter().partition(|name| refusing.contains(name)))
        };
        self.room.run(Priority::Backlog, choose).await
    }

    /// Those of the `deniers` whose no is believed.
    ///
    /// An old server could otherwise deny every later one, and none would be left to vouch. So while
    /// another shares the room with us, it must be named by our operator, or able to ban us anyway.
    async fn believed_among(&self, deniers: Vec<ServerName>) -> Result<Vec<ServerName>, JobError> {
        let saved = self.join.saved().ok_or_else(|| JobError::internal("the join is not saved"))?;
        let SavedJoin { contacts, status, .. } = saved;
        let (sharing, named) = (self.sync.residents(SAMPLE), [contacts, status.witnesses].concat());
        let choose = move |room: &mut LiveRoom| {
            room.require_serving()?;
            let (is_alone, mut believed) = (!has_other_resident(room, &sharing)?, Vec::new());
            for name in deniers {
                if is_in_room(room, &name)?
                    && (is_alone || named.contains(&name) || can_ban(room, &name, &status.user)?)
                {
                    believed.push(name);
                }
            }
            Ok(believed)
        };
        self.room.run(Priority::Backlog, choose).await
    }
}

/// Whether a server that holds the room does so neither by a join nor as our replica.
fn is_mirror(room: &mut LiveRoom, server: &ServerName) -> bool {
    !room.context.is_replica(server) && !room.present().has_had_user(server)
}

/// Whether a joined user of `server` has the power to ban `target`.
fn can_ban(room: &mut LiveRoom, server: &str, target: &str) -> Result<bool, JobError> {
    let (state, create) = (room.present().state()?, room.create_id());
    let (levels, create) = (room.setting(state, "m.room.power_levels")?, room.held(&create)?);
    let levels = Levels { levels: levels.as_ref(), create: &create };
    let entries = room.memberships_of(state, server).into_iter();
    let joins = entries.filter(|&it| room.membership_at(it) == Some(Membership::Join));
    Ok(joins.filter_map(|it| room.key_at(it)).any(|(_, user)| levels.lets_ban(user, target)))
}
