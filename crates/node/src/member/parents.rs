//! The `prev_events` of a member's own events.
//!
//! Mostly those are its last event and its heads. None may be an ancestor of another: that would put all
//! between them in conflict, and could reset a ban. Moves show the ancestry, until the heads *leap*: to
//! another branch, or over a gap. Then the witnesses are asked.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io;

use roomstate_event::{EventId, Pdu};
use roomstate_protocol::feed::wire::{MAX_CITED_HEADS, MAX_HEADS};
use roomstate_store::Database;
use tokio::time::sleep;

use super::entries::entry_of;
use super::sending::Made;
use super::{Inner, Member, MemberError, TIMERS, View};
use crate::Draft;
use crate::author::retries::Transaction;

/// What an event cites.
pub(super) struct Parents {
    pub ids: Vec<EventId>,
    /// Whether the heads lead to all that the event builds on, but for the outbox.
    pub are_in_step: bool,
}

/// All that an event is to descend from.
struct Candidates {
    /// The end of the outbox.
    last: Option<EventId>,
    /// What that cites outside the outbox, directly or through it.
    below_own: BTreeSet<EventId>,
    heads: Vec<EventId>,
    /// Entries that those heads may not lead to.
    needed: Vec<EventId>,
    /// All heads, if they have leapt.
    leapt_to: Option<Vec<EventId>>,
}

impl Candidates {
    /// Leaves out each that another leads to. `ask` says which of some events are among others or their ancestors.
    async fn sift<F: Future<Output = Result<BTreeSet<EventId>, MemberError>>>(
        self,
        ask: impl Fn(Vec<EventId>, Vec<EventId>) -> F,
    ) -> Result<Parents, MemberError> {
        let Self { last, below_own, mut heads, mut needed, leapt_to } = self;
        let mut apart = Vec::new();
        if let Some(all_heads) = leapt_to {
            let reached = ask(Vec::from_iter(below_own.clone()), all_heads).await?;
            apart.extend(&below_own - &reached);
        }
        for id in needed.clone() {
            let others = needed.iter().filter(|it| **it != id).chain(&heads).chain(&below_own);
            for of in Vec::from_iter(others.copied()).chunks(MAX_HEADS) {
                let reached = ask(vec![id], of.into()).await?;
                needed.retain(|it| !reached.contains(it));
            }
        }
        apart.extend(&needed);
        for of in apart.chunks(MAX_HEADS) {
            let reached = ask(heads.clone(), of.into()).await?;
            heads.retain(|it| !reached.contains(it));
        }
        let ids = last.into_iter().chain(heads).chain(needed).collect();
        Ok(Parents { ids, are_in_step: apart.is_empty() })
    }
}

/// Empties the outbox of what each leap has passed.
pub(super) async fn keep_confirming(member: &Member) {
    let mut seen = 0;
    loop {
        let is_due = |it: &View| (it.leaps != seen).then(|| it.clone());
        let mut view = member.until(is_due).await;
        if view.progress.ending.is_some()
            || Box::pin(member.confirm_passed(&mut view)).await.is_ok()
        {
            seen = view.leaps;
        }
        sleep(TIMERS.feed.member_gap).await;
    }
}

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
    /// Takes the events out of the outbox, and out of this `view` of it, that its heads have leapt over.
    pub(super) async fn confirm_passed(&self, view: &mut View) -> Result<(), MemberError> {
        let own = Vec::from_iter(view.beyond_heads().map(Pdu::id));
        let passed = self.ancestors_among(&own, &view.progress.head_ids()).await?;
        let Some(last) = own.iter().rposition(|id| passed.contains(id)) else { return Ok(()) };
        view.outbox.drain(..=last);
        self.write(move |member, database, view| {
            view.confirm(member, database, |id| passed.contains(id))?;
            // The heads may have moved since the question.
            view.progress.own.note_jump();
            Ok(())
        })
        .await
    }

    /// Whether no moves show how the outbox lies to the heads.
    pub(super) fn has_leapt(&self, view: &View) -> bool {
        let Some(last) = view.beyond_heads().next_back() else { return false };
        *self.in_step.lock() != Some((last.id(), view.leaps)) && !view.uncited_heads().is_empty()
    }

    /// The parents of an event that needs these `entries`, of which the heads may lack the sender's `join`.
    pub(super) async fn parents_for(
        &self,
        view: &View,
        entries: &[Pdu],
        join: Option<EventId>,
    ) -> Result<Parents, MemberError> {
        let mut own = Vec::from_iter(view.beyond_heads().next_back().map(Pdu::id));
        for event in view.beyond_heads().rev() {
            if own.contains(&event.id()) {
                own.extend(event.prev_events());
            }
        }
        let (last, all_heads) = (own.first().copied(), view.progress.head_ids());
        let mut heads = Vec::from_iter(all_heads.iter().filter(|id| !own.contains(id)).copied());
        let mut needed = Vec::from_iter(join);
        if heads.len() + needed.len() > MAX_CITED_HEADS {
            heads = self.read(|member, database, _| in_order(member, database, heads)).await?;
            needed = Vec::from_iter(entries.iter().map(Pdu::id));
            needed.retain(|id| *id != self.create.id() && view.outgoing(id).is_none());
            heads.truncate(MAX_CITED_HEADS - needed.len());
        }
        needed.retain(|id| !own.contains(id));
        let below_own = own.into_iter().filter(|id| view.outgoing(id).is_none()).collect();
        let leapt_to = self.has_leapt(view).then_some(all_heads);
        let candidates = Candidates { last, below_own, heads, needed, leapt_to };
        candidates.sift(|events, of| async move { self.ancestors_among(&events, &of).await }).await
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

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use roomstate_protocol::Random;

    use super::*;

    const EVENTS: u8 = 12;

    #[tokio::test]
    async fn wherever_the_heads_have_leapt_the_parents_lead_to_all_and_none_to_another() {
        let (mut random, id) = (Random::seed_from_u64(1), |it| EventId::from_bytes([it; 32]));
        for round in 0..2000 {
            let mut pick = |end| BTreeSet::from([(); 2].map(|()| id(random.random_range(0..end))));
            // Each event with its ancestors.
            let mut pasts = vec![BTreeSet::from([id(0)])];
            let past = |pasts: &[BTreeSet<EventId>], of: &BTreeSet<EventId>| {
                BTreeSet::from_iter(
                    of.iter().flat_map(|it| pasts[it.as_bytes()[0] as usize].clone()),
                )
            };
            for number in 1..EVENTS {
                pasts.push(&past(&pasts, &pick(number)) | &[id(number)].into());
            }
            let past = |of: &BTreeSet<EventId>| past(&pasts, of);
            let is_tip =
                |it: &EventId, all: &BTreeSet<_>| !past(&(all - &[*it].into())).contains(it);
            let [below_own, some, needed] = [(); 3].map(|()| pick(EVENTS));
            let heads = Vec::from_iter(some.iter().copied().filter(|it| is_tip(it, &some)));
            let candidates = Candidates {
                last: Some(id(EVENTS)),
                below_own: below_own.clone(),
                heads: heads.iter().copied().filter(|it| !below_own.contains(it)).collect(),
                needed: needed.iter().copied().collect(),
                leapt_to: Some(heads),
            };
            let ask = |events, of| {
                std::future::ready(Ok(
                    &BTreeSet::from_iter(events) & &past(&BTreeSet::from_iter(of))
                ))
            };
            let parents = candidates.sift(ask).await.unwrap().ids;
            let cited = BTreeSet::from_iter(parents[1..].iter().copied());
            assert_eq!((parents[0], parents.len()), (id(EVENTS), cited.len() + 1), "{round}");
            assert_eq!(past(&(&cited | &below_own)), past(&(&(&some | &needed) | &below_own)));
            assert!(cited.is_disjoint(&past(&below_own)), "{round}");
            assert!(cited.iter().all(|it| is_tip(it, &cited)), "{round}");
        }
    }
}
