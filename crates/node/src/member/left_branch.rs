//! Passing on a branch that the witnesses lack, because its holders have vanished or been removed.
//!
//! The member needs that for the ancestors of its own events, and for a ban that it has shown, without which it follows no
//! other heads. Residents take any valid event from a server in the room, and check its signatures themselves.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use futures::future::join_all;
use roomstate_certificate::Finding;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, ServerName, server_of};
use roomstate_federation::{ClientError, escape, now, now_ms};
use roomstate_room::SERVER_ACL;
use roomstate_store::Database;
use serde::{Deserialize, Serialize};

use super::entries::entry_of;
use super::residents::Miss;
use super::{Inner, Member, MemberError, TIMERS};
use crate::rooms::{acl_allows, membership_of};

/// So much of a branch is held at once. Of a longer one, the oldest part goes first.
const MOST_BYTES: usize = 32 << 20;
/// What Matrix allows in one transaction, and in one page of `backfill`.
const PER_TRANSACTION: usize = 50;
const PER_PAGE: usize = 100;
const MOST_STARTS: usize = 10;
/// So many events are read from the timeline at once. All rooms wait meanwhile.
const PER_READ: usize = 500;

/// Where the events of a branch are sought first.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// The residents, and the timeline once none has them. A feeder may have spoilt the signatures there.
    Holders,
    /// The timeline alone. After a partition, many members may want to pass on the same branch.
    Timeline,
}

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
        let own = BTreeSet::from_iter(events.iter().map(Pdu::id));
        let cited = events.iter().flat_map(Pdu::prev_events).filter(|id| !own.contains(id));
        let (cited, heads) = (cited.copied().collect(), self.heads());
        let Ok(branch) = self.branch((cited, own), &heads, Source::Holders).await else { return };
        if !branch.is_empty() {
            join_all(Vec::from_iter(self.witnesses()).iter().map(|it| self.relay(it, &branch)))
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
        let mut removal = None;
        for event in branch.iter().filter(|it| may_remove(it, witness)) {
            if removal.is_none() && !self.is_held_by(witness, &[event.id()]).await {
                removal = Some(event.id());
            }
        }
        for events in up_to(removal, branch).chunks(PER_TRANSACTION) {
            self.require_reader(witness).await?;
            self.push(witness, events).await?;
        }
        Ok(())
    }

    /// A witness answers about the descent from some events once it has resolved them. That costs it no merge.
    pub(super) async fn is_held_by(&self, witness: &ServerName, events: &[EventId]) -> bool {
        let request = self.marks_request(witness, &self.descent_question(events, &[events]));
        request.timeout(TIMERS.feed.feed_trial).send().await.is_ok()
    }

    /// Sends a witness the bans that an `update` with its signature lacks, and their ancestors, unless that was tried lately.
    pub(super) async fn offer_bans(&self, witness: &ServerName, update: &Finding) {
        let put_off = |pause| {
            self.contacts.lock().next_offers.insert(witness.clone(), now().time + pause);
        };
        if self.contacts.lock().next_offers.get(witness).is_none_or(|at| *at <= now().time) {
            put_off(*TIMERS.feed.member_offer.end());
            let outcome = self.send_bans(witness, update).await.map_err(|Miss(reason)| reason);
            tracing::debug!(room = %self.room_id(), %witness, ?outcome, "offered the bans that it lacks");
            put_off(*TIMERS.feed.member_offer.start());
        }
    }

    async fn send_bans(&self, witness: &ServerName, update: &Finding) -> Result<(), Miss> {
        self.hear_notaries_on(&update.at).await;
        // Our own state may have vanished with its holders. The update's has each removal that the branch has not.
        self.require_joined_user_at((&update.at, Some(update.state_hash)), witness).await?;
        let ban_heads = self.view.borrow().progress.ban_heads.iter().copied().collect();
        let wanted = (ban_heads, BTreeSet::new());
        let branch = self.branch(wanted, update.at.events(), Source::Timeline).await?;
        // A later update shows whether it has stayed.
        let removal = branch.iter().find(|it| may_remove(it, witness)).map(Pdu::id);
        for events in up_to(removal, &branch).chunks(PER_TRANSACTION) {
            self.push(witness, events).await?;
        }
        Ok(())
    }

    /// The events `wanted` and their ancestors, oldest first, but for those that are `seen` or that the `heads` lead to.
    /// It fails if one cannot be had, since its descendants would wait for good.
    async fn branch(
        &self,
        (wanted, mut seen): (BTreeSet<EventId>, BTreeSet<EventId>),
        heads: &[EventId],
        mut source: Source,
    ) -> Result<Vec<Pdu>, MemberError> {
        seen.extend(&wanted);
        let (mut wanted, mut page) = (Vec::from_iter(wanted), BTreeMap::<EventId, Pdu>::new());
        let (mut found, mut bytes) = (BTreeMap::new(), 0);
        loop {
            let cited = page.values().flat_map(Pdu::prev_events).chain(&wanted);
            let asked = Vec::from_iter(BTreeSet::from_iter(cited.copied()));
            let (reached, mut lacking) = (self.older_than_gap(&asked, heads).await?, Vec::new());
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
            page = self.page_of_branch(&lacking, &mut source).await?;
            wanted = lacking;
        }
    }

    /// At least one of the events `from`, and some of their ancestors.
    async fn page_of_branch(
        &self,
        from: &[EventId],
        source: &mut Source,
    ) -> Result<BTreeMap<EventId, Pdu>, MemberError> {
        if *source == Source::Holders {
            let holders = self.before_witnesses(self.contacts.lock().residents.clone());
            let ask = |holder| self.signed_page(holder, from);
            match self.ask_in_order(holders, TIMERS.feed.member_hedge, ask).await {
                Ok((_, page)) => return Ok(page),
                Err(_) => *source = Source::Timeline,
            }
        }
        let from = from.iter().copied().collect();
        match self.read(|member, database, _| stored_page(member, database, from)).await? {
            page if page.is_empty() => {
                Err(MemberError::unanswered("nobody has all of that branch"))
            }
            page => Ok(page),
        }
    }

    /// Some of the events `from` and their ancestors, with signatures. The witnesses check those.
    async fn signed_page(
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

    async fn push(&self, witness: &ServerName, events: &[&Pdu]) -> Result<(), ClientError> {
        let pdus = events.iter().copied().map(Raw::from).collect();
        let body = Transaction { origin: self.own_name(), origin_server_ts: now_ms(), pdus };
        let path = format!("/_matrix/federation/v1/send/{:x}", rand::random::<u64>());
        let request = self.services.client.put(witness, path).json(&body);
        request.timeout(TIMERS.feed.member_patience).send().await.map(drop)
    }
}

/// The nearest of some events and their ancestors that the timeline has with signatures. They have the content that
/// it has now, so no erased words leave.
fn stored_page(
    member: &Inner,
    database: &mut Database,
    mut unvisited: VecDeque<EventId>,
) -> io::Result<BTreeMap<EventId, Pdu>> {
    let (mut page, mut seen) = (BTreeMap::new(), BTreeSet::from_iter(unvisited.clone()));
    while let Some(id) = unvisited.pop_front().filter(|_| page.len() < PER_READ) {
        let event = entry_of(member, database, &id)?.map(|(_, entry)| entry.event);
        if let Some(event) = event.filter(|it| !it.signatures.is_empty()) {
            unvisited.extend(event.pdu.prev_events().iter().filter(|it| seen.insert(**it)));
            page.insert(id, event.signed_copy());
        }
    }
    Ok(page)
}

/// A branch, or only one of its events with its ancestors. Senders choose their own depths, so the order does not tell which.
fn up_to(last: Option<EventId>, branch: &[Pdu]) -> Vec<&Pdu> {
    let Some(last) = last else { return branch.iter().collect() };
    let mut others = BTreeMap::from_iter(branch.iter().map(|it| (it.id(), it)));
    let mut unvisited = vec![last];
    while let Some(id) = unvisited.pop() {
        unvisited.extend(others.remove(&id).into_iter().flat_map(Pdu::prev_events));
    }
    branch.iter().filter(|it| !others.contains_key(&it.id())).collect()
}

/// Whether an event may end a server's right to read what follows it.
fn may_remove(event: &Pdu, server: &str) -> bool {
    let is_its_user = event.state_key().is_some_and(|user| server_of(user) == Some(server));
    is_its_user && matches!(membership_of(event).as_deref(), Some("ban" | "leave"))
        || event.event_type() == SERVER_ACL && !acl_allows(event.content(), server)
}
