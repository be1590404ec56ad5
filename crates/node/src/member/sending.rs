//! A member's own events: making them on the heads, and offering them until the witnesses have them.

use std::io;

use rand::SeedableRng;
use roomstate_certificate::{At, Link};
use roomstate_event::{EventId, Pdu, ServerName, Template};
use roomstate_federation::{now, now_ms};
use roomstate_protocol::feed::wire::{Delivery, MAX_DELIVERED, Receipt};
use roomstate_protocol::{Backoff, Random};
use roomstate_room::{auth_keys_of, check_with};
use roomstate_store::Database;
use serde_json::value::RawValue;
use tokio::time::{sleep, timeout};

use super::outgoing::Outgoing;
use super::paging::Wanted;
use super::progress::{OUTBOX, TRANSACTIONS};
use super::residents::Miss;
use super::{Inner, Member, MemberError, TIMERS, View};
use crate::Draft;
use crate::author::retries::{self, Digest, Transaction};
use crate::rooms::membership_of;

const MEMBER: &str = "m.room.member";
const MAX_DEPTH: u64 = (1 << 53) - 1;
/// The most events that may be on their way. They all fit in one delivery.
const MAX_OUTBOX_BYTES: usize = 2 << 20;
/// So many events that were given up are remembered, for the requests that still wait for them.
const MAX_GIVEN_UP: usize = 4096;
/// A transaction ID is remembered for a day. Older ones are cleared out at one send in so many.
const TRANSACTION_MS: i64 = 24 * 60 * 60 * 1000;
const SENDS_BETWEEN_CLEARINGS: u32 = 1024;

impl View {
    /// Our events that the heads do not lead to, ancestors first.
    pub(super) fn beyond_heads(&self) -> impl DoubleEndedIterator<Item = &Pdu> {
        self.outbox.iter().map(|event| &event.pdu)
    }

    /// Takes the events that the witnesses have out of the outbox, with the earlier ones that they cite.
    pub(super) fn confirm(
        &mut self,
        member: &Inner,
        database: &mut Database,
        is_signed: impl Fn(&EventId) -> bool,
    ) -> io::Result<()> {
        let last = self.outbox.iter().rposition(|event| is_signed(&event.pdu.id()));
        let confirmed = self.outbox.drain(..last.map_or(0, |last| last + 1));
        Vec::from_iter(confirmed).iter().try_for_each(|event| forget(member, database, event))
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
    /// Sends an event as one of this server's users, and returns it once it is durable here and a
    /// resident has saved it. A request that repeats a `transaction` gets the earlier event.
    pub async fn send(&self, draft: Draft, transaction: Option<&str>) -> Result<Pdu, MemberError> {
        if let (None, Some(ending)) = (transaction, self.ending()) {
            return Err((&ending).into());
        }
        let (transaction, request) = self.identify(&draft, transaction)?;
        let left = request.and_then(|request| self.refusals.take(request));
        let event = match left.filter(|id| self.failure_of(id).is_none()) {
            Some(id) => {
                self.own_event(id).await.inspect_err(|_| self.refusals.remember(request, id))?
            }
            None => self.make_once(draft, transaction).await?,
        };
        match self.deliver(&event.id()).await {
            Err(error @ MemberError::Undelivered(..)) => {
                self.refusals.remember(request, event.id());
                Err(error)
            }
            outcome => outcome.map(|()| event),
        }
    }

    pub(super) fn identify(
        &self,
        draft: &Draft,
        txn_id: Option<&str>,
    ) -> Result<(Option<Transaction>, Option<Digest>), MemberError> {
        retries::identify(self.room_id(), draft, txn_id)
            .map_err(|error| MemberError::Invalid(error.to_string()))
    }

    async fn make_once(
        &self,
        draft: Draft,
        transaction: Option<Transaction>,
    ) -> Result<Pdu, MemberError> {
        let _turn = self.authoring.lock().await;
        match self.event_of(transaction).await? {
            Some(earlier) => Ok(earlier),
            None => match self.make(draft, transaction).await? {
                Made::InForce(event) => Ok(event),
                Made::New(event) => self.enqueue(event, transaction).await,
            },
        }
    }

    pub(super) async fn event_of(
        &self,
        transaction: Option<Transaction>,
    ) -> Result<Option<Pdu>, MemberError> {
        let Some(key) = transaction.map(|it| self.tables.key(it.digest())) else { return Ok(None) };
        let stored = self.read(move |_, database, _| database.get(TRANSACTIONS, &key)).await?;
        let Some(id) =
            stored.as_deref().and_then(<[u8]>::last_chunk).map(|id| EventId::from_bytes(*id))
        else {
            return Ok(None);
        };
        self.own_event(id).await.map(Some)
    }

    async fn own_event(&self, id: EventId) -> Result<Pdu, MemberError> {
        let outgoing = self.view.borrow().outgoing(&id).map(|event| event.pdu.clone());
        match outgoing {
            Some(event) => Ok(event),
            // Feeds and pages leave signatures out.
            None => Ok(self.event(id).await?.pdu.sign(self.services.client.signing_key())),
        }
    }

    /// Builds and signs an event on the heads and on our own last event. By its `mark`, this
    /// server can still tell a retry once it is a resident.
    pub(super) async fn make(
        &self,
        draft: Draft,
        mark: Option<Transaction>,
    ) -> Result<Made, MemberError> {
        let Draft { sender, event_type, state_key, content } = draft;
        let room_id = self.room_id().into();
        let mut template =
            Template { room_id, sender, event_type, state_key, content, ..Template::default() };
        let sketch = template.build(self.create.version())?;
        let view = self.view_that_allows(&sketch).await?;

        let mut entries = self.entries_for(&sketch, &view).await?;
        let unmerged_join = self.restore_join(sketch.sender(), &mut entries);
        let is_same = |entry: &&Pdu| {
            (entry.event_type(), entry.state_key(), entry.sender(), entry.content())
                == (sketch.event_type(), sketch.state_key(), sketch.sender(), sketch.content())
        };
        if let Some(in_force) = entries.iter().find(is_same) {
            return Ok(Made::InForce(in_force.clone()));
        }
        template.auth_events = check_with(&sketch, &self.create, &entries)
            .map_err(|rule| MemberError::Forbidden(rule.to_string()))?;

        // Until the feed has brought any heads, the join is in the outbox, and is cited alone.
        let (progress, own_last) = (&view.progress, view.outbox.last().map(|event| &event.pdu));
        template.prev_events.extend(own_last.map(Pdu::id).or(unmerged_join));
        if progress.certificate.is_some() || own_last.is_none() {
            template.prev_events.extend(progress.head_ids());
        }
        template.depth = MAX_DEPTH.min(progress.depth.max(own_last.map_or(0, Pdu::depth)) + 1);
        template.origin_server_ts = now_ms();
        let unsigned = template.build(self.create.version())?;
        let unsigned = mark.map_or(Ok(unsigned.clone()), |it| it.mark(&unsigned))?;
        // Parsing it as others will catches an event that its signature made too large.
        let signed = unsigned.sign(self.services.client.signing_key());
        Ok(Made::New(Pdu::parse(signed.to_json().as_bytes(), self.create.version())?))
    }

    /// Waits a little for heads that are recent enough for an event of this kind.
    async fn view_that_allows(&self, event: &Pdu) -> Result<View, MemberError> {
        let check = |view: &View| match &view.progress.ending {
            Some(ending) => Err(ending.into()),
            None => Ok(view.recency.allows(event, now().time, &TIMERS)?),
        };
        let is_settled = |view: &View| !matches!(check(view), Err(MemberError::Held(_)));
        let _ =
            timeout(TIMERS.member_stale, self.until(|view| is_settled(view).then_some(()))).await;
        let view = self.view.borrow().clone();
        check(&view).map(|()| view)
    }

    /// The entries that an event is checked against, and that which it would replace. A message
    /// that passes against the entries at hand costs no request, so the first needs only the join.
    async fn entries_for(&self, event: &Pdu, view: &View) -> Result<Vec<Pdu>, MemberError> {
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

    /// Puts a user's join among the `entries` and returns it, if the heads have moved to a branch
    /// from before that join. The user's next event must then cite it, or would be rejected.
    fn restore_join(&self, user: &str, entries: &mut Vec<Pdu>) -> Option<EventId> {
        let is_users = |it: &Pdu| it.event_type() == MEMBER && it.state_key() == Some(user);
        let mut doubted = self.doubted_joins.lock();
        let join = doubted.get(user)?.clone();
        if entries.iter().any(|it| is_users(it) && !join.auth_events().contains(&it.id())) {
            doubted.remove(user);
            return None;
        }
        entries.retain(|it| !is_users(it));
        entries.push(join);
        entries.last().map(Pdu::id)
    }

    pub(super) async fn enqueue(
        &self,
        event: Pdu,
        transaction: Option<Transaction>,
    ) -> Result<Pdu, MemberError> {
        let outbox = self.view.borrow().outbox.clone();
        let bytes: usize = outbox.iter().map(|event| event.pdu.content().len()).sum();
        if outbox.len() >= MAX_DELIVERED || bytes > MAX_OUTBOX_BYTES {
            return Err(MemberError::OutboxFull);
        }
        self.write(move |member, database, view| {
            let id = event.id();
            database.put(OUTBOX, &member.tables.key(id.as_bytes()), event.to_json().as_bytes())?;
            if let Some(transaction) = transaction {
                let value = [&now_ms().to_be_bytes()[..], id.as_bytes()].concat();
                database.put(TRANSACTIONS, &member.tables.key(transaction.digest()), &value)?;
            }
            if rand::random_ratio(1, SENDS_BETWEEN_CLEARINGS) {
                let used_at = |value: &[u8]| value.first_chunk().map(|ms| i64::from_be_bytes(*ms));
                member.tables.retain(database, TRANSACTIONS, |it| {
                    used_at(it) > Some(now_ms() - TRANSACTION_MS)
                })?;
            }
            view.outbox.push(Outgoing::new(event.clone()));
            Ok(event)
        })
        .await
    }

    /// Returns once a resident has saved an event of the outbox, or the witnesses have it.
    pub(super) async fn deliver(&self, id: &EventId) -> Result<(), MemberError> {
        if self.view.borrow().outgoing(id).is_some_and(|event| !event.saved_by.is_empty()) {
            return Ok(());
        }
        self.offer(id).await.map_err(|error| self.failure_of(id).unwrap_or(error))
    }

    /// Why an event was given up, if it was. Any other that has left the outbox has been saved.
    fn failure_of(&self, id: &EventId) -> Option<MemberError> {
        self.given_up.lock().iter().rfind(|(it, _)| it == id).map(|(_, error)| error.clone())
    }

    /// Has one more resident save an event of the outbox, with the earlier ones that it may lack.
    async fn offer(&self, id: &EventId) -> Result<(), MemberError> {
        let mut outbox = self.view.borrow().outbox.clone();
        let Some(last) = outbox.iter().position(|event| event.pdu.id() == *id) else {
            return self.failure_of(id).map_or(Ok(()), Err);
        };
        outbox.truncate(last + 1);
        let (mut untried, mut refusals) = (self.recipients(), Vec::new());
        untried.sort_by_key(|name| outbox[last].saved_by.contains(name));
        // A hostile contact can name any number of residents, so only witnesses' refusals count.
        let (refused, reason) = loop {
            let hand = |resident| self.hand_to(resident, &outbox);
            let answer = self.ask_in_order(untried.clone(), TIMERS.member_hedge, hand).await;
            match answer {
                Ok((resident, None)) => {
                    self.view.send_modify(|view| {
                        let earlier = view
                            .outbox
                            .iter_mut()
                            .filter(|it| outbox.iter().any(|other| other.pdu.id() == it.pdu.id()));
                        earlier.for_each(|event| event.saved_by.push(resident.clone()));
                    });
                    return Ok(());
                }
                Ok((resident, Some((refused, reason)))) => {
                    untried.retain(|name| *name != resident);
                    refusals.extend(self.witnesses().any(|it| it == resident).then_some(refused));
                    if refusals.iter().filter(|it| **it == refused).count()
                        >= self.policy.threshold()
                    {
                        break (refused, reason);
                    }
                }
                Err(error) => return Err(MemberError::Undelivered(*id, error.to_string())),
            }
        };
        self.give_up(refused, MemberError::Forbidden(reason)).await?;
        Err(MemberError::Undelivered(*id, "some residents have refused an event".into()))
    }

    /// Who is given our events: a feeder that has been fresh, the witnesses, and at first the resident that took the
    /// join. Any other may have been banned since it was named, or may never have been in the room.
    fn recipients(&self) -> Vec<ServerName> {
        let (is_new, trusts_feeders) = {
            let progress = &self.view.borrow().progress;
            (progress.certificate.is_none(), progress.discretion.trusts_feeders())
        };
        let contacts = self.contacts.lock();
        let first = contacts.helper.iter().filter(|_| is_new).chain(&contacts.proven_feeder);
        let mut names = Vec::from_iter(first.filter(|_| trusts_feeders).cloned());
        names.dedup();
        self.before_witnesses(names)
    }

    async fn give_up(&self, id: EventId, why: MemberError) -> Result<(), MemberError> {
        // An event that is being made may cite this one, and must be given up with it.
        let _turn = self.authoring.lock().await;
        self.write(move |member, database, view| give_up(member, database, view, &id, &why)).await
    }

    /// Whether the heads lead to an event, as far as a resident says. A lie only makes our next
    /// event fail to cite it.
    async fn is_below_heads(&self, event: &[Link]) -> bool {
        let progress = self.view.borrow().progress.clone();
        let (at, Ok(state_hash)) = (&progress.at(), progress.parsed_state_hash()) else {
            return false;
        };
        let wanted = Wanted { from: event, held: at.events(), limit: 1, at, state_hash };
        self.page(wanted).await.is_ok_and(|page| page.events.is_empty())
    }

    /// Delivers events to one resident. The answer is the event that it refuses, and why.
    async fn hand_to(
        &self,
        resident: ServerName,
        outbox: &[Outgoing],
    ) -> Result<Option<(EventId, String)>, Miss> {
        let lacking = Vec::from_iter(outbox.iter().filter(|it| !it.saved_by.contains(&resident)));
        let json = lacking.iter().map(|event| RawValue::from_string(event.pdu.to_json()));
        let request =
            self.post(&resident, "deliver", &Delivery { events: json.collect::<Result<_, _>>()? });
        let Receipt { saved, refusal } =
            request.max_response_bytes(16 << 10).send().await?.json().await?;
        Ok(lacking.get(saved).map(|event| (event.pdu.id(), refusal.unwrap_or_default())))
    }
}

pub(super) enum Made {
    New(Pdu),
    /// The state has the same content from the same sender already.
    InForce(Pdu),
}

/// Drops an event that no resident will take, and the later ones, which cite it. Those are not at fault, so their
/// senders are asked to try again. A transaction ID is free again unless a resident has its event.
fn give_up(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    refused: &EventId,
    why: &MemberError,
) -> io::Result<()> {
    let first = view.outbox.iter().position(|event| event.pdu.id() == *refused);
    for event in view.outbox.split_off(first.unwrap_or(view.outbox.len())) {
        forget(member, database, &event)?;
        if !event.saved_by.is_empty() {
            continue;
        }
        let id = event.pdu.id();
        member.tables.retain(database, TRANSACTIONS, |it| !it.ends_with(id.as_bytes()))?;
        let failure = match id == *refused {
            true => why.clone(),
            false => MemberError::BehindRefused,
        };
        let mut given_up = member.given_up.lock();
        if given_up.len() == MAX_GIVEN_UP {
            given_up.pop_front();
        }
        given_up.push_back((id, failure));
    }
    Ok(())
}

fn forget(member: &Inner, database: &mut Database, event: &Outgoing) -> io::Result<()> {
    database.delete(OUTBOX, &member.tables.key(event.pdu.id().as_bytes()))
}

/// A resident's word that it has saved an event is worth nothing, so each event is offered to one
/// resident after another until the witnesses have it.
pub(super) async fn keep_offering(member: Member) {
    let (mut backoff, mut random) =
        (Backoff::new(&TIMERS.member_offer), Random::from_rng(&mut rand::rng()));
    loop {
        let oldest = member.until(|view| view.outbox.first().map(|event| event.pdu.id())).await;
        let is_brought = member.until(|view| view.outgoing(&oldest).is_none().then_some(()));
        tokio::select! {
            () = is_brought => backoff.reset(),
            () = sleep(backoff.fail(&mut random)) => offer_again(&member).await,
        }
    }
}

/// The newest event of the outbox cites all the others, so it stands for them.
async fn offer_again(member: &Member) {
    let Some(newest) = member.view.borrow().outbox.last().map(|event| event.pdu.id()) else {
        return;
    };
    let Ok(anchor) = member.ask_witnesses(&At::Event(newest)).await else {
        return drop(member.offer(&newest).await);
    };
    // The witnesses have it, but the feed has not brought it. It has either passed in a gap, or it is
    // not merged yet, and later events must go on citing it.
    if member.ending().is_some() || member.is_below_heads(anchor.claim.links()).await {
        let confirm = move |member: &Inner, database: &mut Database, view: &mut View| {
            view.confirm(member, database, |id| *id == newest)
        };
        let _ = member.write(confirm).await;
    }
}
