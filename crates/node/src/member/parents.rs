//! The `prev_events` of a member's own events.
//!
//! Mostly those are its heads. But a feeder that cannot merge gives it more than one event can cite.

use std::cmp::Reverse;
use std::io;

use roomstate_event::{EventId, Pdu};
use roomstate_protocol::feed::wire::MAX_CITED_HEADS;
use roomstate_store::Database;

use super::entries::entry_of;
use super::sending::Made;
use super::{Inner, Member, MemberError, View};
use crate::Draft;
use crate::author::retries::Transaction;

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

    /// Like [`make`](Self::make), but dummy events merge the heads that a restriction would leave out, if its
    /// sender may send those. It could take a moderator's power, and so undo a kick that such a head lacks.
    pub(super) async fn make_after_merging(
        &self,
        draft: &Draft,
        mark: Option<Transaction>,
        is_sure: bool,
    ) -> Result<Made, MemberError> {
        loop {
            let event = match self.make(draft.clone(), mark, is_sure).await? {
                Made::New(it) if draft.restricts() && self.view.borrow().leaves_out_a_head(&it) => {
                    it
                }
                made => return Ok(made),
            };
            let merge = match self.make(Draft::dummy(draft.sender.clone()), None, true).await {
                Err(MemberError::Forbidden(_)) => return Ok(Made::New(event)),
                made => made?,
            };
            let (Made::New(merge) | Made::InForce(merge)) = merge;
            self.require_room_in_outbox()?;
            self.enqueue(merge, None).await?;
        }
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
