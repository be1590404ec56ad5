//! Making a member's own events on its heads.

use roomstate_event::{EventId, Pdu, Template};
use roomstate_federation::now;
use roomstate_protocol::Time;
use roomstate_protocol::feed::Hold;
use roomstate_protocol::feed::wire::MAX_DELIVERED;
use roomstate_room::{auth_keys_of, check_with};
use tokio::time::timeout;

use super::outgoing::Outgoing;
use super::progress::OUTBOX;
use super::{Inner, Member, MemberError, TIMERS, View, own_copies, transactions};
use crate::author::retries::{self, Transaction};
use crate::author::{Planner, SUPERSEDED, can_be_superseded, sign_alone};
use crate::policy_server::{MAX_SIGNINGS, Need, OUTPACED};
use crate::rooms::{cite_renewed, membership_of, restricts};
use crate::{Condition, Draft};

const MEMBER: &str = "m.room.member";
/// The most events that may be on their way. They all fit in one delivery.
const MAX_OUTBOX_BYTES: usize = 2 << 20;

impl View {
    /// Our events that the heads do not lead to, ancestors first.
    pub(super) fn beyond_heads(&self) -> impl DoubleEndedIterator<Item = &Pdu> {
        self.outbox.iter().map(|event| &event.pdu)
    }

    pub(super) fn outgoing(&self, id: &EventId) -> Option<&Outgoing> {
        self.outbox.iter().find(|event| event.pdu.id() == *id)
    }
}

impl Inner {
    /// Has the next event of each of our users look its sender's membership up again.
    pub(super) fn doubt_own_joins(&self) {
        let mut known = self.known_entries.lock();
        let memberships = known.extract_if(.., |(event_type, _), _| event_type == MEMBER);
        let joins = memberships.filter(|(_, it)| membership_of(it).as_deref() == Some("join"));
        self.doubted_joins.lock().extend(joins.map(|((_, user), join)| (user, join)));
    }
}

impl Member {
    /// Sends an event as one of this server's users, and returns it once it is durable here and
    /// `threshold` witnesses have saved it. A request that repeats a transaction gets the earlier event.
    pub async fn send(&self, draft: Draft, planner: Option<&Planner>) -> Result<Pdu, MemberError> {
        self.contacts.lock().user_asked_at = Some(now().time);
        let transaction = planner.map(Planner::transaction);
        if let (None, Some(ending)) = (transaction, self.ending()) {
            // A request that was under way at the handover has left its event here only afterwards.
            if matches!(ending, super::Ending::Resident(_)) {
                self.services.context.refusals.take_over(&self.refusals);
            }
            return Err((&ending).into());
        }
        let request = planner.map_or_else(|| retries::request_of(self.room_id(), &draft), |_| None);
        self.until_sure_of(transaction).await?;
        let before = self.view.borrow().clone();
        if let Some(event) = self.planned_event(planner.filter(|it| it.has_copies())).await? {
            self.enqueue_alone(event, &before, planner).await?;
        }
        let mut attempt = self.refusals.take(request);
        attempt.left.take_if(|id| self.failure_of(id).is_some());
        let event = match attempt.left {
            Some(id) => self.own_event(id).await?,
            None => self.make_once(draft, planner).await?,
        };
        match self.deliver(&event.id()).await {
            Err(error @ MemberError::Undelivered(..)) => {
                attempt.leave(event.id());
                Err(error)
            }
            outcome => {
                attempt.end();
                planner
                    .filter(|it| it.has_copies() && outcome.is_ok())
                    .inspect(|it| it.discard_soon());
                if outcome.is_ok() && event.redacts().is_some() {
                    self.obey_own(&event).await?;
                }
                outcome.map(|()| event)
            }
        }
    }

    /// Waits until the outbox is at most half full, so that a long series of events leaves room for others.
    pub(crate) async fn until_outbox_has_room(&self) -> Result<(), MemberError> {
        let has_room = |view: &View| (view.outbox.len() <= MAX_DELIVERED / 2).then_some(());
        let waiting = timeout(TIMERS.feed.member_patience, self.until(has_room));
        waiting.await.map_err(|_| MemberError::OutboxFull)
    }

    async fn make_once(
        &self,
        draft: Draft,
        turn_at_transaction: Option<&Planner>,
    ) -> Result<Pdu, MemberError> {
        let (asked_at, transaction) = (now().time, turn_at_transaction.map(Planner::transaction));
        let planner = turn_at_transaction.filter(|it| it.has_copies());
        let attempt = async |is_sure| {
            let entry = retries::digest(&(&draft.event_type, &draft.state_key));
            let _entry =
                if draft.restricts() { Some(self.restricting.take(entry).await) } else { None };
            let goes_first = planner.is_none() && draft.restricts();
            let _place = if goes_first { None } else { Some(self.planning.lock().await) };
            let turn = self.authoring.lock().await;
            if let Some(earlier) =
                Box::pin(self.event_of_request(transaction, &draft.content)).await?
            {
                return Ok(Made::New(earlier));
            }
            let before = self.view.borrow().clone();
            let event = match self.make_after_merging(&draft, transaction, is_sure).await? {
                Made::New(event) => event,
                in_force => return Ok(in_force),
            };
            if let Some(planner) = turn_at_transaction.filter(|_| draft.restricts()) {
                self.require_not_superseded(planner).await?;
            }
            self.require_room_in_outbox()?;
            let (event, _turn) = match planner {
                Some(planner) => {
                    drop(turn);
                    self.plan(planner, event, &before).await?
                }
                None => (event, turn),
            };
            self.enqueue(event, transaction).await.map(Made::New)
        };
        self.until_fit_for(&draft).await?;
        let mut made = attempt(false).await?;
        if let Made::InForce(event) = &made {
            self.until_sure_it_stands(event, asked_at).await?;
            made = attempt(true).await?;
        }
        let (Made::New(event) | Made::InForce(event)) = made;
        Ok(event)
    }

    /// Waits until our view of an entry can answer a request for the same change. Others may have
    /// undone the `event`, unless it has not left this server or the view is newer than the request.
    /// Sending it again would not do: the resolution may put it before the event that has undone it.
    pub(super) async fn until_sure_it_stands(
        &self,
        event: &Pdu,
        asked_at: Time,
    ) -> Result<(), MemberError> {
        let id = event.id();
        let is_unsent = self.view.borrow().outgoing(&id).is_some_and(|it| !it.may_be_saved());
        if is_unsent { Ok(()) } else { self.until_confirmed(event, asked_at).await }
    }

    /// Waits until the heads lead to an entry and to all that we have sent for its key, and lack nothing that
    /// the witnesses had at `since`.
    pub async fn until_confirmed(&self, event: &Pdu, since: Time) -> Result<(), MemberError> {
        if self.recency(&self.view.borrow()).is_stale(now().time, &TIMERS) {
            return Err(Hold::Stale.into());
        }
        let _fed = self.keep_fed();
        let confirmed = self.until(|view| {
            let age = view.recency.age(now().time);
            let is_fresh = age.complete.max(age.restrictions) <= now().since(since);
            match &view.progress.ending {
                Some(ending) => Some(Err(ending.into())),
                None => (is_fresh && view.outgoing(&event.id()).is_none()).then_some(Ok(())),
            }
        });
        timeout(TIMERS.feed.member_patience, confirmed)
            .await
            .unwrap_or(Err(MemberError::from(Hold::Stale)))?;
        Box::pin(self.require_none_owed_for(event)).await
    }

    pub(super) async fn own_event(&self, id: EventId) -> Result<Pdu, MemberError> {
        let outgoing = self.view.borrow().outgoing(&id).map(|event| event.pdu.clone());
        if let Some(event) = outgoing {
            return Ok(event);
        }
        match self.read(move |member, database, _| own_copies::get(member, database, &id)).await? {
            Some(event) => Ok(event),
            // The signatures from feeds and pages are unchecked.
            None => Ok(self.event(id).await?.pdu.try_sign(self.services.client.signing_key())?),
        }
    }

    /// Builds and signs an event on the heads and on our own last event. By its `mark`, this
    /// server can still tell a retry once it is a resident. An equal entry is not sent again before the
    /// caller `is_sure` that it stands.
    pub(super) async fn make(
        &self,
        draft: Draft,
        mark: Option<Transaction>,
        is_sure: bool,
    ) -> Result<Made, MemberError> {
        let need = if draft.is_dummy() { Need::Optional } else { Need::Required };
        for _ in 0..MAX_SIGNINGS {
            let (event, view) = match self.build(draft.clone(), mark, is_sure).await? {
                (Made::New(event), view) => (event, view),
                (in_force, _) => return Ok(in_force),
            };
            let Some(signed) = self.with_policy_signature(&event, need).await? else {
                return Ok(Made::New(event));
            };
            if !self.is_overtaken(&signed, &view) {
                return Ok(Made::New(signed));
            }
            if can_be_superseded(&signed) && Box::pin(self.is_superseded(&signed, &view)).await? {
                return Err(MemberError::Forbidden(SUPERSEDED.into()));
            }
        }
        if need == Need::Required && !draft.restricts() {
            return Err(MemberError::unanswered(OUTPACED));
        }
        Ok(Box::pin(self.build(draft, mark, is_sure)).await?.0)
    }

    /// The same without asking the policy server, and with the view that the event is made on.
    pub(super) async fn build(
        &self,
        draft: Draft,
        mark: Option<Transaction>,
        is_sure: bool,
    ) -> Result<(Made, View), MemberError> {
        let version = self.create.version();
        let sketch = draft.clone().on(self.room_id(), Vec::new(), None).build(version)?;
        let mut view = self.view_that_allows(&sketch).await?;
        if self.has_leapt(&view) {
            Box::pin(self.confirm_passed(&mut view)).await?;
        }

        let mut entries = self.entries_for(&sketch, &view).await?;
        let unmerged_join =
            Box::pin(self.restore_join(sketch.sender(), &view, &mut entries)).await?;
        if (!is_sure || mark.is_none())
            && let Some(in_force) = Box::pin(self.entry_that_answers(&draft, &entries)).await?
        {
            return Ok((Made::InForce(in_force), view));
        }
        let mut auth_events = match check_with(&sketch, &self.create, &entries) {
            Ok(auth_events) => auth_events,
            Err(_) if Box::pin(self.lacks_senders_join(&sketch, &entries)).await? => {
                return Err(MemberError::LacksOwnEvent);
            }
            Err(rule) => return Err(MemberError::Forbidden(rule.to_string())),
        };
        if let Condition::Renews { ban, stands: false } = draft.condition {
            let first = Box::pin(self.any_event(ban)).await?;
            let entry = entries
                .iter()
                .find(|it| it.event_type() == MEMBER && it.state_key() == first.state_key());
            cite_renewed(
                (ban, first.auth_events()),
                entry.map(|it| (it.id(), restricts(it))),
                &mut auth_events,
            );
        }

        let parents = Box::pin(self.parents_for(&view, &entries, unmerged_join)).await?;
        let depth = view.beyond_heads().next_back().map(Pdu::depth).max(Some(view.progress.depth));
        let condition = draft.condition;
        let template = Template { auth_events, ..draft.on(self.room_id(), parents.ids, depth) };
        let unsigned = retries::marked(template.build_for_sending(version)?, mark)?;
        Box::pin(self.require_wanted(&unsigned, condition, &entries)).await?;
        crate::rooms::excuse_own_events(&self.services.context, self.room_id());
        let event = sign_alone(unsigned, self.services.client.signing_key())?;
        *self.in_step.lock() = parents.are_in_step.then_some((event.id(), view.leaps));
        Ok((Made::New(event), view))
    }

    /// Waits a little for heads that are recent enough for an event of this kind.
    async fn view_that_allows(&self, event: &Pdu) -> Result<View, MemberError> {
        let check = |view: &View| match &view.progress.ending {
            Some(ending) => Err(ending.into()),
            None => Ok(self.recency(view).allows(event, now().time, &TIMERS)?),
        };
        let is_settled = |view: &View| !matches!(check(view), Err(MemberError::Held(_)));
        let _ =
            timeout(TIMERS.feed.member_stale, self.until(|view| is_settled(view).then_some(())))
                .await;
        let view = self.view.borrow().clone();
        check(&view).map(|()| view)
    }

    /// The entries that an event is checked against, and that which it would replace. A message
    /// that passes against the entries at hand costs no request, so the first needs only the join.
    pub(super) async fn entries_for(
        &self,
        event: &Pdu,
        view: &View,
    ) -> Result<Vec<Pdu>, MemberError> {
        let mut keys = auth_keys_of(event, &self.create);
        keys.extend(event.state_key().map(|key| (event.event_type().into(), key.into())));
        keys.sort_unstable();
        keys.dedup();
        let mut entries = Vec::new();
        keys.retain(|(event_type, state_key)| {
            let is_entry =
                |it: &&Pdu| it.event_type() == event_type && it.state_key() == Some(state_key);
            let own = view.beyond_heads().rev().chain([&self.create]).find(is_entry);
            entries.extend(own.cloned());
            own.is_none()
        });

        let is_current = |it: &Pdu| {
            it.event_type() != "m.room.power_levels" || Some(it.id()) == view.progress.power_levels
        };
        let known = keys.iter().map(|(kind, key)| self.known_entry(kind, key).filter(is_current));
        if let Some(known) =
            known.collect::<Option<Vec<_>>>().filter(|_| event.state_key().is_none())
        {
            let at_hand = [&entries[..], &known].concat();
            if check_with(event, &self.create, &at_hand).is_ok() {
                return Ok(at_hand);
            }
        }
        let (at, state_hash) = (view.progress.at(), view.progress.parsed_state_hash()?);
        entries.extend(self.fetch_entries(&at, state_hash, &keys).await?);
        Ok(entries)
    }

    /// Whether an event needs its sender's join, which we have made and which the `entries` lack.
    async fn lacks_senders_join(&self, event: &Pdu, entries: &[Pdu]) -> Result<bool, MemberError> {
        let settles_it = |it: &Pdu| {
            it.state_key() == Some(event.sender())
                && matches!(membership_of(it).as_deref(), Some("join" | "ban"))
        };
        Ok(!entries.iter().chain([event]).any(settles_it)
            && self.has_join_of(event.sender()).await?)
    }

    /// Puts a user's join among the `entries` and returns it, if the heads have moved to a branch
    /// from before that join. The user's next event must then cite it, or would be rejected.
    async fn restore_join(
        &self,
        user: &str,
        view: &View,
        entries: &mut Vec<Pdu>,
    ) -> Result<Option<EventId>, MemberError> {
        let is_users = |it: &Pdu| it.event_type() == MEMBER && it.state_key() == Some(user);
        let Some(join) = self.doubted_joins.lock().get(user).cloned() else { return Ok(None) };
        // A join that the heads lead to, and that their state lacks, has lost.
        if entries.iter().any(|it| is_users(it) && !join.auth_events().contains(&it.id()))
            || !self.ancestors_among(&[join.id()], &view.progress.head_ids()).await?.is_empty()
        {
            self.doubted_joins.lock().remove(user);
            return Ok(None);
        }
        entries.retain(|it| !is_users(it));
        entries.push(join);
        Ok(entries.last().map(Pdu::id))
    }

    pub(super) fn require_room_in_outbox(&self) -> Result<(), MemberError> {
        let outbox = self.view.borrow().outbox.clone();
        let bytes: usize = outbox.iter().map(|event| event.pdu.content().len()).sum();
        if outbox.len() >= MAX_DELIVERED || bytes > MAX_OUTBOX_BYTES {
            return Err(MemberError::OutboxFull);
        }
        Ok(())
    }

    pub(super) async fn enqueue(
        &self,
        event: Pdu,
        transaction: Option<Transaction>,
    ) -> Result<Pdu, MemberError> {
        self.write(move |member, database, view| {
            let id = event.id();
            database.put(OUTBOX, &member.tables.key(id.as_bytes()), event.to_json().as_bytes())?;
            transactions::note(member, database, transaction, id)?;
            view.outbox.push(Outgoing::new(event.clone()));
            Ok(event)
        })
        .await
    }
}

pub(super) enum Made {
    New(Pdu),
    /// The state has the same content from the same sender already.
    InForce(Pdu),
}
