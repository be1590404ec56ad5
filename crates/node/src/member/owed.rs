//! Our own events after they have left the outbox. An event is *owed* while the heads do not lead to it.
//!
//! The heads can move to a branch that lacks it, and nobody may ever merge the one that has it. So a member
//! keeps its signed copies, asks its witnesses about them after each such move, and offers the owed ones again.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;

use roomstate_event::{EventId, Pdu, RoomId, ServerName};
use roomstate_federation::now;
use roomstate_protocol::feed::wire::MAX_DELIVERED;
use roomstate_protocol::{Backoff, Time};
use roomstate_store::Database;
use tokio::time::{sleep, timeout};

use super::delivery::{Outcome, Refusal};
use super::outgoing::{Commitment, Outgoing, acknowledged};
use super::own_copies;
use super::progress::{OUTBOX, OWED, OWN_COPIES, Tables};
use super::{Inner, Member, MemberError, Members, TIMERS, View};

/// So many fit in one delivery, however large they are.
const AT_ONCE: usize = MAX_DELIVERED / 2;

/// For each owed event that enough witnesses have saved: which, and when.
type Receipts = HashMap<EventId, (Vec<ServerName>, Time)>;

impl Members {
    /// How many of the events that this server has made as a member of a room may be on no other disk. A membership
    /// asks its witnesses, also one that has ended. Without one nobody can be asked, so all count that are still kept.
    pub async fn unsaved_events(
        &self,
        room_id: &RoomId,
        held_create: Option<&Pdu>,
    ) -> Result<usize, MemberError> {
        if let Some(member) = self.in_charge(room_id) {
            return Ok(member.unsaved_event().await?.iter().len());
        }
        let suspended = self.suspended.lock().get(room_id).map(Tables::of);
        let Some(tables) = suspended.or(held_create.map(Tables::of)) else { return Ok(0) };
        let count = move |database: &mut Database| {
            [OUTBOX, OWED, OWN_COPIES].into_iter().map(|it| tables.count(database, it)).sum()
        };
        Ok(self.services.context.records.run(count).await?)
    }
}

impl Member {
    /// Finds out which of our events the heads have ceased to lead to, if they have jumped.
    async fn check_after_jump(&self) -> Result<(), MemberError> {
        let progress = self.view.borrow().progress.clone();
        let (own, heads) = (progress.own.clone(), progress.head_ids());
        if !own.needs_check() {
            return Ok(());
        }
        let mut all = Vec::new();
        if self.older_than_gap(own.tips(), &heads).await?.len() < own.tips().len() {
            all = self.read(|member, database, _| own_copies::ids(member, database)).await?;
        }
        let reached = self.older_than_gap(&all, &heads).await?;
        self.write(move |member, database, view| {
            for id in all.iter().filter(|id| !reached.contains(id)) {
                view.owed += usize::from(own_copies::owe(member.tables, database, id)?);
            }
            view.progress.own.note_check(&own, &all, &reached);
            Ok(())
        })
        .await
    }

    /// Makes the outbox owed if it builds on a branch that fresh heads lack, which may have vanished. All later
    /// events would wait behind it. It must have only messages, since the state would lack anything else.
    pub(super) async fn set_outbox_aside(&self) -> Result<(), MemberError> {
        let view = self.view.borrow().clone();
        if self.status().stale || view.beyond_heads().any(|it| it.state_key().is_some()) {
            return Ok(());
        }
        let cited = view.beyond_heads().flat_map(Pdu::prev_events).copied();
        let cited = BTreeSet::from_iter(cited.filter(|id| view.outgoing(id).is_none()));
        let (asked, heads) = (Vec::from_iter(cited.clone()), view.progress.head_ids());
        if self.older_than_gap(&asked, &heads).await? == cited {
            return Ok(());
        }
        let _turn = self.authoring.lock().await;
        self.write(move |member, database, now| {
            if now.beyond_heads().map(Pdu::id).eq(view.beyond_heads().map(Pdu::id)) {
                member.tables.owe_all(database, OUTBOX)?;
                for event in std::mem::take(&mut now.outbox) {
                    own_copies::erase_if_covered(member, database, &event.pdu.id())?;
                }
                now.owed = member.tables.count(database, OWED)?;
            }
            Ok(())
        })
        .await
    }

    /// Refuses while another event of ours for the same entry is owed. It may yet replace this one.
    pub(super) async fn require_none_owed_for(&self, entry: &Pdu) -> Result<(), MemberError> {
        self.check_after_jump().await?;
        let key = (entry.event_type(), entry.state_key());
        match self.owed_events().await?.iter().any(|it| (it.event_type(), it.state_key()) == key) {
            true => Err(MemberError::LacksOwnEvent),
            false => Ok(()),
        }
    }

    async fn owed_events(&self) -> Result<Vec<Pdu>, MemberError> {
        self.read(|member, database, _| own_copies::read_all(&member.create, database, OWED)).await
    }

    /// One of our newest acknowledged events, unless enough witnesses say now that they have them: one may have lost its disk since.
    async fn unsaved_event(&self) -> Result<Option<EventId>, MemberError> {
        let outbox = self.view.borrow().outbox.clone();
        let mut unconfirmed =
            Vec::from_iter(outbox[..acknowledged(&outbox)].iter().map(|it| it.pdu.clone()));
        unconfirmed.extend(self.owed_events().await?);
        for events in unconfirmed.chunks(AT_ONCE) {
            if !self.offer_together(events, &mut Receipts::new()).await? {
                return Ok(events.last().map(Pdu::id));
            }
        }
        let member = self.clone();
        let newest = self.services.context.records.run(move |database| {
            let Some(id) = own_copies::ids(&member, database)?.pop() else { return Ok(None) };
            own_copies::get(&member, database, &id)
        });
        let Some(newest) = newest.await? else { return Ok(None) };
        let (id, mut receipts) = (newest.id(), Receipts::new());
        Ok((!self.offer_together(&[newest], &mut receipts).await?).then_some(id))
    }

    /// Returns once enough witnesses have saved an event, if it is owed.
    pub(super) async fn deliver_if_owed(&self, id: EventId) -> Result<(), MemberError> {
        let owed = self.owed_events().await?;
        let Some(index) = owed.iter().position(|it| it.id() == id) else { return Ok(()) };
        let events = &owed[index.saturating_sub(AT_ONCE - 1)..=index];
        match (self.offer_together(events, &mut Receipts::new()).await?, self.ending()) {
            (true, _) => Ok(()),
            (false, Some(ending)) => Err((&ending).into()),
            (false, None) => Err(MemberError::Undelivered(id, "they do not take it yet".into())),
        }
    }

    /// Ends the debt of the events that the room has, and offers the others.
    async fn offer_owed(&self, receipts: &mut Receipts) -> Result<(), MemberError> {
        let (events, view) = (self.owed_events().await?, self.view.borrow().clone());
        let ids = Vec::from_iter(events.iter().map(Pdu::id));
        let reached = self.older_than_gap(&ids, &view.progress.head_ids()).await?;
        let is_in_room = |it: &Pdu| {
            reached.contains(&it.id())
                || receipts.get(&it.id()).is_some_and(|it| self.leaves_out_for_good(&view, it))
        };
        let (in_room, owed): (Vec<_>, Vec<_>) = events.into_iter().partition(is_in_room);
        self.write(move |member, database, view| settle(member, database, view, in_room, reached))
            .await?;
        receipts.clear();
        let mut failed = Vec::new();
        for events in owed.chunks(AT_ONCE) {
            if !self.offer_together(events, receipts).await? {
                failed.extend_from_slice(events);
            }
        }
        Box::pin(self.relay_ancestors(&failed)).await;
        // One event whose parents are gone must not hold up those that do not build on it.
        let mut stuck = HashSet::new();
        for event in failed.chunks(1) {
            if event[0].prev_events().iter().any(|id| stuck.contains(id))
                || !self.offer_together(event, receipts).await?
            {
                stuck.insert(event[0].id());
            }
        }
        Ok(())
    }

    /// Says whether the witnesses have saved all of some events. An invalid one is dropped.
    async fn offer_together(
        &self,
        events: &[Pdu],
        receipts: &mut Receipts,
    ) -> Result<bool, MemberError> {
        let (mut witnesses, signers) =
            (Vec::from_iter(self.witnesses()), self.view.borrow().progress.signers());
        witnesses.sort_by_key(|name| !signers.contains(name));
        let outgoing = Vec::from_iter(events.iter().cloned().map(Outgoing::new));
        let asked = (witnesses, self.policy.threshold());
        let all = Commitment { acknowledged: events.len(), committed: events.len() };
        match self.hand_to_enough(asked, &outgoing, all).await {
            Ok(Outcome::Saved(by)) => {
                receipts.extend(events.iter().map(|it| (it.id(), (by.clone(), now().time))));
                return Ok(true);
            }
            Ok(Outcome::Refused(Refusal { event, is_invalid: true, .. })) => {
                let key = self.tables.key(event.as_bytes());
                self.write(move |_, database, _| database.delete(OWED, &key)).await?;
            }
            _ => {}
        }
        Ok(false)
    }

    /// Whether the witnesses that have saved an event have since signed that heads without it lack nothing.
    /// The room then has it and does not merge it, as after a ban of its sender.
    fn leaves_out_for_good(&self, view: &View, (savers, at): &(Vec<ServerName>, Time)) -> bool {
        let signers = view.progress.signers();
        self.policy.is_met_by(savers.iter().filter(|it| signers.contains(*it)))
            && view.progress.unmerged == 0
            && self.recency(view).age(now().time).complete < now().since(*at)
    }
}

/// Keeps watch on our events, for as long as this server is in the room.
pub(super) async fn keep_watch(member: &Member) {
    let (mut pauses, mut receipts) = (Backoff::new(&TIMERS.feed.member_return), Receipts::new());
    let has_jumped = |view: &View| view.progress.own.needs_check();
    loop {
        let is_due = |it: &View| it.progress.ending.is_none() && (it.owed > 0 || has_jumped(it));
        member.until(|view| is_due(view).then_some(())).await;
        let _ = Box::pin(member.check_after_jump()).await;
        if member.view.borrow().owed == 0 {
            pauses.reset();
        } else {
            let _ = Box::pin(member.offer_owed(&mut receipts)).await;
            let pause = pauses.fail(&mut rand::rng()).saturating_sub(TIMERS.feed.member_gap);
            let _ = timeout(pause, member.until(|view| has_jumped(view).then_some(()))).await;
        }
        sleep(TIMERS.feed.member_gap).await;
    }
}

/// Takes events off the list of owed ones. Those that the heads have `reached` can become owed again.
fn settle(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    events: Vec<Pdu>,
    reached: BTreeSet<EventId>,
) -> io::Result<()> {
    for event in events {
        database.delete(OWED, &member.tables.key(event.id().as_bytes()))?;
        let may_miss_redaction = event.origin_server_ts() < view.progress.joined_ms
            || view.progress.timeline.may_have_forgotten(&event);
        if reached.contains(&event.id()) && !may_miss_redaction {
            own_copies::keep(member, database, view, &event)?;
            // The heads may have moved since the question.
            view.progress.own.note_jump();
        }
    }
    member.tables.count(database, OWED).map(|count| view.owed = count)
}
