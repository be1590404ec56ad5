//! Keeping the signatures of a branch that could vanish with its witnesses, so that the member can pass it on.
//!
//! With a threshold of at most half of the witnesses, the others can go on without a ban that the member has shown,
//! or without the parents of its state event. The member can follow them only once they have those. The timeline
//! has the content, and alone obeys redactions, so the copies here are redacted.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use futures::future::join_all;
use roomstate_certificate::Finding;
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::now;
use roomstate_protocol::Backoff;
use roomstate_protocol::join::ChosenBy;
use roomstate_store::Database;
use tokio::time::{sleep, timeout};

use super::entries::{entry_of, position_of};
use super::left_branch::{MOST_STARTS, may_remove};
use super::progress::SPARE_COPIES;
use super::{Inner, Member, MemberError, TIMERS, View, own_copies};

/// Each ban adds at most one page of its newest ancestors.
const MOST_KEPT: usize = 500;

/// Fetches copies whenever something that the member cannot give up has not spread within a while.
pub(super) async fn keep_copying(member: &Member) {
    // A notary may have been removed on the member's branch, and must then not be sent that.
    let is_exposed = member.chosen_by() == ChosenBy::Operator
        && member.witnesses().count() >= 2 * member.policy.threshold();
    let mut pauses = Backoff::new(&TIMERS.feed.member_return);
    loop {
        member.until(|view| (is_exposed && !view.unspread.is_empty()).then_some(())).await;
        sleep(TIMERS.feed.member_hedge).await;
        let take =
            |_: &Inner, _: &mut Database, it: &mut View| Ok(std::mem::take(&mut it.unspread));
        if let Ok(events) = member.write(take).await
            && !member.have_spread(&events).await
            && Box::pin(member.copy(&events)).await.is_err()
        {
            let put_back = |_: &Inner, _: &mut Database, view: &mut View| {
                let newer = std::mem::replace(&mut view.unspread, events);
                view.note_unspread(&newer);
                Ok(())
            };
            let _ = member.write(put_back).await;
            let pause = pauses.fail(&mut rand::rng());
            sleep(pause).await;
        } else {
            pauses.reset();
        }
        sleep(TIMERS.feed.member_gap).await;
    }
}

impl View {
    /// Notes events that the member cannot give up from now on.
    pub(super) fn note_unspread(&mut self, events: &[EventId]) {
        self.unspread.retain(|it| !events.contains(it));
        self.unspread.splice(..0, events.iter().copied());
        self.unspread.truncate(MOST_STARTS);
    }
}

impl Member {
    /// The events that have copies, signed and with the content that the timeline has now.
    pub(super) async fn spare_copies(&self) -> Result<BTreeMap<EventId, Pdu>, MemberError> {
        self.read(|member, database, _| {
            let mut whole = BTreeMap::new();
            for copy in own_copies::read_all(&member.create, database, SPARE_COPIES)? {
                if let Some((_, entry)) = entry_of(member, database, &copy.id())? {
                    whole.insert(copy.id(), entry.event.pdu.with_signatures_of(&copy));
                }
            }
            Ok(whole)
        })
        .await
    }

    /// Sends a witness the bans that it lacks with their ancestors, unless that was tried lately. It has signed an `update`.
    pub(super) async fn offer_spare_copies(&self, witness: ServerName, update: &Finding) {
        let is_due = |at: &_| now().since(*at) >= TIMERS.feed.member_stale;
        if !self.contacts.lock().offered_copies_at.get(&witness).is_none_or(is_due) {
            return;
        }
        self.contacts.lock().offered_copies_at.insert(witness.clone(), now().time);
        let copies = self.spare_copies().await.unwrap_or_default();
        let ban_heads = self.view.borrow().progress.ban_heads.clone();
        let (mut branch, mut below) = branch_of(copies.clone(), ban_heads);
        let removals = branch.iter().filter(|it| may_remove(it, &witness));
        let removals = Vec::from_iter(removals.map(Pdu::id));
        // The update's state tells whether it has stayed, once that has them all. Up to the next it may read anyway.
        if !removals.is_empty() {
            let state = (&update.at, Some(update.state_hash));
            let (Ok(merged), Ok(())) = tokio::join!(
                self.ancestors_among(&removals, update.at.events()),
                self.require_joined_user_at(state, &witness),
            ) else {
                return;
            };
            if let Some(&next) = removals.iter().find(|id| !merged.contains(id)) {
                (branch, below) = branch_of(copies, vec![next]);
            }
        }
        // Otherwise the witness would be left with a ban that waits for good.
        if !branch.is_empty() && self.is_held_by(&witness, &below).await {
            let _ = self.push(&witness, &branch).await;
        }
    }

    /// Whether the witnesses that may lack these events are too few to go on without them.
    async fn have_spread(&self, events: &[EventId]) -> bool {
        let witnesses = Vec::from_iter(self.witnesses());
        let ask = |witness| timeout(TIMERS.feed.member_hedge, self.is_held_by(witness, events));
        let answers = join_all(witnesses.iter().map(ask)).await;
        answers.into_iter().filter(|it| *it != Ok(true)).count() < self.policy.threshold()
    }

    async fn copy(&self, events: &[EventId]) -> Result<(), MemberError> {
        let page = self.ask_residents(&[], |holder| self.signed_page(holder, events)).await?.1;
        self.write(move |member, database, _| keep(member, database, page)).await
    }
}

/// The copies that some events lead to, oldest first, and the other events that they cite.
fn branch_of(
    mut copies: BTreeMap<EventId, Pdu>,
    mut wanted: Vec<EventId>,
) -> (Vec<Pdu>, Vec<EventId>) {
    let (mut branch, mut below) = (Vec::new(), Vec::new());
    let mut seen = BTreeSet::from_iter(wanted.iter().copied());
    while let Some(id) = wanted.pop() {
        match copies.remove(&id) {
            Some(event) => {
                wanted.extend(event.prev_events().iter().filter(|it| seen.insert(**it)));
                branch.push(event);
            }
            None => below.push(id),
        }
    }
    branch.sort_by_key(Pdu::depth);
    (branch, below)
}

/// Keeps copies of those events that are newest in the timeline.
fn keep(
    member: &Inner,
    database: &mut Database,
    mut all: BTreeMap<EventId, Pdu>,
) -> io::Result<()> {
    let kept = own_copies::read_all(&member.create, database, SPARE_COPIES)?;
    all.extend(kept.into_iter().map(|it| (it.id(), it)));
    let mut placed = BTreeSet::new();
    for id in all.keys() {
        placed.extend(position_of(member, database, id)?.map(|it| (it, *id)));
    }
    member.tables.clear(database, SPARE_COPIES)?;
    placed.iter().rev().take(MOST_KEPT).try_for_each(|(_, id)| {
        let key = member.tables.key(id.as_bytes());
        database.put(SPARE_COPIES, &key, all[id].redacted().to_json().as_bytes())
    })
}
