//! The `prev_events` of a member's own events.
//!
//! Mostly those are its heads. But a feeder that cannot merge gives it more than one event can cite.

use std::cmp::Reverse;
use std::io;

use roomstate_event::{EventId, Pdu};
use roomstate_protocol::feed::Hold;
use roomstate_protocol::feed::wire::MAX_CITED_HEADS;
use roomstate_store::Database;

use super::bans::restricts;
use super::entries::entry_of;
use super::sending::Made;
use super::{Inner, Member, MemberError, View};
use crate::Draft;
use crate::author::retries::Transaction;
use crate::rooms::{Levels, membership_of};

impl View {
    fn has_too_many_heads(&self) -> bool {
        self.progress.heads.seals.len() > MAX_CITED_HEADS
    }

    /// The heads that no event in the outbox cites.
    fn uncited_heads(&self) -> Vec<EventId> {
        let mut heads = self.progress.head_ids();
        heads.retain(|head| !self.beyond_heads().any(|it| it.prev_events().contains(head)));
        heads
    }

    fn leaves_out_a_head(&self, event: &Pdu) -> bool {
        self.has_too_many_heads()
            && self.uncited_heads().iter().any(|head| !event.prev_events().contains(head))
    }
}

impl Member {
    /// What an event cites beside our own last one. It descends from all the `entries` that allow it or
    /// that it replaces, however few of the heads it can cite.
    pub(super) async fn heads_to_cite(
        &self,
        view: &View,
        entries: &[Pdu],
    ) -> Result<Vec<EventId>, MemberError> {
        if !view.has_too_many_heads() {
            return Ok(view.progress.head_ids());
        }
        let heads = view.uncited_heads();
        if heads.len() <= MAX_CITED_HEADS {
            return Ok(heads);
        }
        let mut heads = self.read(|member, database, _| in_order(member, database, heads)).await?;
        let mut needed = Vec::from_iter(entries.iter().map(Pdu::id));
        needed.retain(|id| *id != self.create.id() && view.outgoing(id).is_none());
        heads.truncate(MAX_CITED_HEADS - needed.len());
        let reached = self.ancestors_among(&needed, &heads).await?;
        heads.extend(needed.into_iter().filter(|id| !reached.contains(id)));
        Ok(heads)
    }

    /// Whether an event, and each head that it leaves out, descends from every restriction that the heads lead to.
    /// A ban that one of them lacks is judged again at their merge, and perhaps after the event.
    async fn disputes_no_restriction(&self, event: &Pdu) -> Result<bool, MemberError> {
        let view = self.view.borrow().clone();
        let (ban_heads, heads) = (&view.progress.ban_heads, view.uncited_heads());
        let left_out = heads.chunks(1).filter(|head| !event.prev_events().contains(&head[0]));
        for branch in Vec::from_iter(left_out.chain([event.prev_events()])) {
            if self.ancestors_among(ban_heads, branch).await?.len() < ban_heads.len() {
                return Ok(false);
            }
        }
        Ok(!ban_heads.is_empty())
    }

    /// Like [`make`](Self::make), but a restriction descends from all the heads, with dummy events before
    /// it if need be. It could take a moderator's power, and so undo a ban on a head that it leaves out.
    pub(super) async fn make_after_merging(
        &self,
        draft: &Draft,
        mark: Option<Transaction>,
        is_sure: bool,
    ) -> Result<Made, MemberError> {
        loop {
            let event = match self.make(draft.clone(), mark, is_sure).await? {
                Made::New(it) if restricts(&it) && self.view.borrow().leaves_out_a_head(&it) => it,
                made => return Ok(made),
            };
            let is_ban = membership_of(&event).as_deref() == Some("ban");
            let mut merge = self.make_if_allowed(Draft::dummy(draft.sender.clone())).await?;
            if merge.is_none() && is_ban && self.targets_a_moderator(&event).await? {
                let [ban, entry] = Draft::dummy_entries(&event);
                merge = match self.make_if_allowed(ban).await? {
                    None => self.make_if_allowed(entry).await?,
                    made => made,
                };
            }
            match merge {
                Some(merge) => {
                    self.require_room_in_outbox()?;
                    self.enqueue(merge, None).await?
                }
                // A ban goes out from stale heads too.
                None if is_ban || self.disputes_no_restriction(&event).await? => {
                    return Ok(Made::New(event));
                }
                None => return Err(Hold::Unmerged.into()),
            };
        }
    }

    async fn make_if_allowed(&self, draft: Draft) -> Result<Option<Pdu>, MemberError> {
        match self.make(draft, None, true).await {
            Ok(Made::New(event) | Made::InForce(event)) => Ok(Some(event)),
            Err(MemberError::Forbidden(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Whether a ban is of a user who may have made restrictions.
    async fn targets_a_moderator(&self, ban: &Pdu) -> Result<bool, MemberError> {
        let view = self.view.borrow().clone();
        let entries = self.entries_for(ban, &view).await?;
        let levels = entries.iter().find(|it| it.event_type() == "m.room.power_levels");
        let levels = Levels { levels, create: &self.create };
        Ok(ban.state_key().is_some_and(|user| levels.lets_restrict(user)))
    }
}

/// Our own events first, so that they stay in their order, and then the newest.
fn in_order(
    member: &Inner,
    database: &mut Database,
    heads: Vec<EventId>,
) -> io::Result<Vec<EventId>> {
    let (own_name, mut ranked) = (member.services.client.signing_key().server(), Vec::new());
    for head in heads {
        let entry = entry_of(member, database, &head)?;
        let rank = entry.map(|(position, it)| (*it.event.pdu.origin() == *own_name, position));
        ranked.push((Reverse(rank), head));
    }
    ranked.sort_unstable();
    Ok(ranked.into_iter().map(|(_, head)| head).collect())
}
