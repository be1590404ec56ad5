//! Bringing the witnesses what our own events build on, if that lies on a branch which only removed servers have.
//!
//! Residents take nothing from those, but they take any valid event from a server in the room.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, ServerName, server_of};
use roomstate_federation::{ClientError, escape, now_ms};
use roomstate_room::SERVER_ACL;
use serde::{Deserialize, Serialize};

use super::residents::Miss;
use super::{Member, MemberError, TIMERS};
use crate::rooms::{acl_allows, membership_of};

/// So much of a branch is held at once. Of a longer one, the oldest part goes first.
const MOST_BYTES: usize = 32 << 20;
/// What Matrix allows in one transaction, and in one page of `backfill`.
const PER_TRANSACTION: usize = 50;
const PER_PAGE: usize = 100;
pub(super) const MOST_STARTS: usize = 10;

#[derive(Deserialize)]
struct Page {
    pdus: Vec<Raw>,
}

#[derive(Serialize)]
struct Transaction<'a> {
    origin: &'a str,
    origin_server_ts: i64,
    pdus: Vec<Raw>,
}

impl Member {
    /// Sends the witnesses those ancestors of our `events` that the heads do not lead to, if anybody has them.
    pub(super) async fn relay_ancestors(&self, events: &[Pdu]) {
        if events.is_empty() || self.status().read_only {
            return;
        }
        let Ok(ancestors) = self.fetch_left_branch(events).await else { return };
        if !ancestors.is_empty() {
            join_all(Vec::from_iter(self.witnesses()).iter().map(|it| self.relay(it, &ancestors)))
                .await;
        }
    }

    /// Sends a witness as much of a branch as it may read. The operator's choice gives it no right to others' events.
    async fn relay(&self, witness: &ServerName, branch: &[Pdu]) -> Result<(), ClientError> {
        // A witness without a user follows the room through its replicas.
        if !self.timed_signers().contains(witness) {
            Box::pin(self.require_joined_user(witness)).await?;
        }
        // Our state shows in a later round whether it has stayed.
        for (index, event) in branch.iter().enumerate() {
            if may_remove(event, witness) && !self.is_held_by(witness, &[event.id()]).await {
                return self.push(witness, &branch[..=index]).await;
            }
        }
        self.push(witness, branch).await
    }

    async fn fetch_left_branch(&self, events: &[Pdu]) -> Result<Vec<Pdu>, MemberError> {
        let (heads, mut seen) = (self.heads(), BTreeSet::from_iter(events.iter().map(Pdu::id)));
        let mut wanted = Vec::from_iter(events.iter().flat_map(Pdu::prev_events).copied());
        let (mut found, mut bytes, mut page) = (BTreeMap::new(), 0, self.spare_copies().await?);
        wanted.retain(|id| seen.insert(*id));
        loop {
            let cited = page.values().flat_map(Pdu::prev_events).chain(&wanted);
            let asked = Vec::from_iter(cited.copied());
            let (reached, mut lacking) = (self.older_than_gap(&asked, &heads).await?, Vec::new());
            while let Some(id) = wanted.pop() {
                match page.remove(&id) {
                    _ if reached.contains(&id) => {}
                    None => lacking.push(id),
                    Some(event) => {
                        wanted.extend(event.prev_events().iter().filter(|id| seen.insert(**id)));
                        bytes += event.to_json().len();
                        found.insert((event.depth(), id), event);
                    }
                }
            }
            while bytes > MOST_BYTES
                && let Some((_, newest)) = found.pop_last()
            {
                bytes -= newest.to_json().len();
            }
            if lacking.is_empty() {
                return Ok(found.into_values().collect());
            }
            let ask = |holder| self.signed_page(holder, &lacking);
            let holders = self.before_witnesses(self.contacts.lock().residents.clone());
            page = self.ask_in_order(holders, TIMERS.feed.member_hedge, ask).await?.1;
            wanted = lacking;
        }
    }

    /// Some of the events `from` and their ancestors, with signatures. The witnesses check those.
    pub(super) async fn signed_page(
        &self,
        holder: ServerName,
        from: &[EventId],
    ) -> Result<BTreeMap<EventId, Pdu>, Miss> {
        let room_id = escape(self.room_id());
        let mut path = format!("/_matrix/federation/v1/backfill/{room_id}?limit={PER_PAGE}");
        path.extend(
            from.iter().take(MOST_STARTS).map(|id| format!("&v={}", escape(&id.to_string()))),
        );
        let request = self.services.client.get(&holder, path).max_response_bytes(PER_PAGE << 17);
        let Page { pdus } = request.send().await?.json().await?;
        let parse = |it: &Raw| Pdu::parse(it.get().as_bytes(), self.create.version()).ok();
        let page = BTreeMap::from_iter(pdus.iter().filter_map(parse).map(|it| (it.id(), it)));
        match from.iter().any(|id| page.contains_key(id)) {
            true => Ok(page),
            false => Err("it lacks those events".into()),
        }
    }

    pub(super) async fn push(
        &self,
        witness: &ServerName,
        events: &[Pdu],
    ) -> Result<(), ClientError> {
        for events in events.chunks(PER_TRANSACTION) {
            self.require_reader(witness).await?;
            let pdus = events.iter().map(Raw::from).collect();
            let body = Transaction { origin: self.own_name(), origin_server_ts: now_ms(), pdus };
            let path = format!("/_matrix/federation/v1/send/{:x}", rand::random::<u64>());
            let request = self.services.client.put(witness, path).json(&body);
            request.timeout(TIMERS.feed.member_patience).send().await?;
        }
        Ok(())
    }
}

/// Whether an event may end a server's right to read what follows it.
pub(super) fn may_remove(event: &Pdu, server: &str) -> bool {
    let is_its_user = event.state_key().is_some_and(|user| server_of(user) == Some(server));
    is_its_user && matches!(membership_of(event).as_deref(), Some("ban" | "leave"))
        || event.event_type() == SERVER_ACL && !acl_allows(event.content(), server)
}
