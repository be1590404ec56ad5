//! A server that was meant to be a member, and has had to become a resident.
//!
//! Its operator has no reason to give it replicas, since a member's events do not depend on its own
//! disk. So neither may this server's.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use roomstate_event::json::Raw;
use roomstate_event::{Pdu, ServerName};
use roomstate_federation::ClientError;
use roomstate_protocol::Timers;
use roomstate_protocol::feed::wire::{Delivery, Receipt};

use super::{Joins, MAX_CONTACTS, client, refusals, standing};
use crate::rooms::other_servers_but;
use crate::{JobError, LiveRoom, Priority, RoomHandle, room_path};

/// How many of the room's other residents are asked when no witness or contact answers.
const OTHER_RESIDENTS: usize = 8;

impl Joins {
    /// If this server stands in for a member, has a witness or a contact save one of its events, or
    /// else another resident. The witnesses may never hold the room, and the contacts may be gone.
    pub async fn save_as_a_member_would(&self, event: &Pdu) -> Result<(), JobError> {
        let room_id = event.room_id().into();
        let saved = self.get(&room_id).ok().and_then(|join| join.saved());
        let Some(saved) = saved.filter(|it| it.goal.is_meant_as_member()) else { return Ok(()) };
        let witnesses = &self.rooms.context().settings.witnesses.servers;
        let room =
            self.rooms.get(&room_id).ok_or_else(|| JobError::overloaded("the room is gone"))?;
        let contacts = saved.contacts.into_iter().chain(saved.status.held_by).collect();
        let mut chosen = those_in(&room, contacts).await?;
        chosen.extend(witnesses.iter().cloned());
        if self.is_saved_by_any(&chosen, event).await {
            return Ok(());
        }
        let mut residents = self.residency.sync.room(&room).residents(OTHER_RESIDENTS);
        residents.retain(|name| !chosen.contains(name));
        if self.is_saved_by_any(&those_in(&room, residents).await?, event).await {
            return Ok(());
        }
        if self.is_last_resident(&room, event).await? {
            return Ok(());
        }
        Err(JobError::overloaded(
            "no other server has saved a copy. To do without, join with `until: resident`",
        ))
    }

    /// Whether there is nobody to wait for: each witness and each other server of the room says that it has no
    /// copy, or speaks only Matrix. Those that are known to are not asked, since a room has many and some are dead.
    async fn is_last_resident(&self, room: &RoomHandle, event: &Pdu) -> Result<bool, JobError> {
        let sync = self.residency.sync.clone();
        let read = move |room: &mut LiveRoom| {
            let (mut plain, known) = (sync.followers(room)?, room.known_residents()?.clone());
            plain.retain(|name| !known.names.contains(name));
            Ok((other_servers_but(room, &plain.into_iter().collect())?, known))
        };
        let (others, known) = room.run_admitted(Priority::Live, read).await?;
        let all = others.iter().chain(&self.rooms.context().settings.witnesses.servers);
        let lacks_room = async |name: &ServerName| {
            if name == self.name() || standing::has_gone(room, name).await {
                return true;
            }
            match refusals::ask(&self.parts.client, name, event).await {
                Err(ClientError::Refused(it))
                    if matches!(&*it.errcode, "M_NOT_FOUND" | "M_UNRECOGNIZED") =>
                {
                    true
                }
                // A proxy may say that for a resident that is down.
                Err(error) => {
                    !known.names.contains(name) && client::failure(error).shows_only_matrix()
                }
                Ok(_) => false,
            }
        };
        Ok(others.len() <= MAX_CONTACTS
            && !join_all(Vec::from_iter(all.map(lacks_room))).await.contains(&false))
    }

    async fn is_saved_by_any(&self, servers: &BTreeSet<ServerName>, event: &Pdu) -> bool {
        let others = servers.iter().filter(|name| *name != self.name());
        let mut asked = FuturesUnordered::from_iter(others.map(|it| self.is_saved_by(it, event)));
        while let Some(is_saved) = asked.next().await {
            if is_saved {
                return true;
            }
        }
        false
    }

    async fn is_saved_by(&self, server: &ServerName, event: &Pdu) -> bool {
        let delivery =
            Delivery { events: vec![Raw::from(event)], committed: 1, acknowledged: None };
        let request = self.parts.client.post(server, room_path(event.room_id(), "deliver"));
        let request = request.json(&delivery).timeout(Timers::DEFAULT.feed.member_patience);
        let receipt = async { request.max_response_bytes(16 << 10).send().await?.json().await };
        receipt.await.is_ok_and(|Receipt { saved, .. }| saved > 0)
    }
}

/// Those of these servers that may be shown a whole event now. A contact may have been banned since.
async fn those_in(
    room: &RoomHandle,
    mut servers: Vec<ServerName>,
) -> Result<BTreeSet<ServerName>, JobError> {
    let keep = move |room: &mut LiveRoom| {
        servers.retain(|name| room.present().require_gossip_access(name).is_ok());
        Ok(BTreeSet::from_iter(servers))
    };
    room.run_admitted(Priority::Live, keep).await
}
