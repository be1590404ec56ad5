//! Handing a member's events to its witnesses, until enough of them have signed for those.
//!
//! Only among `threshold` witnesses is one sure to be honest, so no other resident can stand in for them.
//! The room's notaries have a threshold of one, and need a [second opinion](super::second_opinion).

use std::io;

use rand::SeedableRng;
use roomstate_certificate::At;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, ServerName};
use roomstate_federation::ClientError;
use roomstate_protocol::feed::wire::{Delivery, Receipt};
use roomstate_protocol::{Backoff, Random};
use roomstate_store::Database;
use tokio::time::{sleep, timeout};

use super::ending::Successor;
use super::outgoing::{Commitment, Outgoing, acknowledged, committed, perhaps_in_room};
use super::progress::{OUTBOX, OWED};
use super::quorum::Requests;
use super::{Inner, Member, MemberError, TIMERS, View, own_copies, own_joins, transactions};
use crate::rooms::restricts;

/// So many events that were given up are remembered, for the requests that still wait for them.
const MAX_GIVEN_UP: usize = 4096;
/// How often a request asks the witnesses. The first round may meet connections from before a
/// heal, or be refused just before a later event commits this one.
const ROUNDS: usize = 2;

/// The event at which a witness has stopped, and why.
#[derive(Clone)]
pub(super) struct Refusal {
    pub event: EventId,
    pub reason: String,
    /// No honest server takes it, whatever the room's state.
    pub is_invalid: bool,
}

/// What `threshold` witnesses have done with some events.
pub(super) enum Outcome {
    Saved(Vec<ServerName>),
    Refused(Refusal),
}

impl View {
    /// Takes the events that the witnesses have out of the outbox, with the earlier ones that they cite.
    pub(super) fn confirm(
        &mut self,
        member: &Inner,
        database: &mut Database,
        is_signed: impl Fn(&EventId) -> bool,
    ) -> io::Result<()> {
        let last = self.outbox.iter().rposition(|event| is_signed(&event.pdu.id()));
        let confirmed = self.outbox.drain(..last.map_or(0, |last| last + 1));
        Vec::from_iter(confirmed).iter().try_for_each(|event| {
            own_joins::note(member, database, &event.pdu)?;
            own_copies::keep(member, database, self, &event.pdu)?;
            forget(member, database, event)
        })
    }
}

impl Member {
    /// Returns once `threshold` witnesses have saved one of our events.
    pub(crate) async fn deliver(&self, id: &EventId) -> Result<(), MemberError> {
        let was_outgoing = self.view.borrow().outgoing(id).is_some();
        let mut failure = "the witnesses refuse it for now".to_owned();
        let delivering = async {
            for _ in 0..ROUNDS {
                let outbox = self.view.borrow().outbox.clone();
                let is_unsaved = |it: &Outgoing| it.pdu.id() == *id && !self.is_saved(it);
                let Some(index) = outbox.iter().position(is_unsaved) else { break };
                let mut witnesses = Vec::from_iter(self.witnesses());
                let recipients = self.first_recipients();
                witnesses.sort_by_key(|name| !recipients.contains(name));
                let known = witnesses.iter().filter(|name| recipients.contains(name)).count();
                let at_once =
                    if self.policy.is_met_by(&recipients) { known } else { witnesses.len() };
                let offered =
                    self.offer((witnesses, at_once), &outbox[..=index], Commitment::of(&outbox));
                if let Err(error) = offered.await {
                    failure = error.to_string();
                }
            }
        };
        if timeout(TIMERS.feed.member_patience, delivering).await.is_err() {
            failure = "they have not answered in time".into();
        }
        self.fate_of(id).unwrap_or(Err(MemberError::Undelivered(*id, failure)))?;
        let is_settled = |it: &View| it.outgoing(id).is_some() || was_outgoing && it.owed == 0;
        if is_settled(&self.view.borrow()) {
            Ok(())
        } else {
            Box::pin(self.deliver_if_owed(*id)).await
        }
    }

    fn is_saved(&self, event: &Outgoing) -> bool {
        self.policy.acknowledge(&event.saved_by)
    }

    /// Whether an event was saved or given up, unless it is still on its way.
    fn fate_of(&self, id: &EventId) -> Option<Result<(), MemberError>> {
        let is_unsaved = self.view.borrow().outgoing(id).is_some_and(|it| !self.is_saved(it));
        self.failure_of(id).map(Err).or((!is_unsaved).then_some(Ok(())))
    }

    /// Why an event was given up, if it was. Any other that has left the outbox has been saved.
    pub(super) fn failure_of(&self, id: &EventId) -> Option<MemberError> {
        self.given_up.lock().iter().rfind(|(it, _)| it == id).map(|(_, error)| error.clone())
    }

    /// Offers the first events of the outbox until enough witnesses save them or refuse one.
    async fn offer(
        &self,
        witnesses: (Vec<ServerName>, usize),
        events: &[Outgoing],
        commitment: Commitment,
    ) -> Result<(), MemberError> {
        let Outcome::Refused(refusal) = self.hand_to_enough(witnesses, events, commitment).await?
        else {
            return Ok(());
        };
        let was_committed =
            events.iter().take(commitment.committed).any(|it| it.pdu.id() == refusal.event);
        let last = events.last().map(|it| it.pdu.id());
        // An event that is being made may cite this one.
        let _turn = self.authoring.lock().await;
        self.write(move |member, database, view| {
            // A restriction can take the refused event along, so it is offered before it is given up.
            let mut later = view.beyond_heads().rev().take_while(|it| Some(it.id()) != last);
            if !refusal.is_invalid && later.any(restricts) {
                return Ok(());
            }
            drop(later);
            give_up(member, database, view, &refusal, was_committed)
        })
        .await
    }

    /// Asks so many witnesses `at_once`, and all the others if one fails, refuses or is slow.
    pub(super) async fn hand_to_enough(
        &self,
        (mut witnesses, at_once): (Vec<ServerName>, usize),
        events: &[Outgoing],
        commitment: Commitment,
    ) -> Result<Outcome, MemberError> {
        witnesses.retain(|name| !self.services.convictions.is_convicted(name));
        let mut requests =
            Requests::new(witnesses, at_once, |witness| self.hand_to(witness, events, commitment));
        let (mut savers, mut refusals, mut unseconded) =
            (Vec::new(), Vec::<(ServerName, Refusal)>::new(), None);
        let mut failure = "the witnesses do not agree".to_owned();
        while !self.policy.is_met_by(&savers) {
            match requests.next().await {
                Some((witness, Ok(None))) => {
                    self.note_saved(witness.clone(), events).await?;
                    savers.push(witness);
                }
                Some((witness, Ok(Some(refusal)))) => {
                    refusals.push((witness, refusal.clone()));
                    let alike = refusals.iter().filter(|it| it.1.event == refusal.event);
                    let refusers = Vec::from_iter(alike.clone().map(|it| it.0.clone()));
                    let is_invalid = alike.clone().all(|it| it.1.is_invalid);
                    let outcome = |is_invalid| Outcome::Refused(Refusal { is_invalid, ..refusal });
                    if self.policy.acknowledge(&refusers) {
                        return Ok(outcome(is_invalid));
                    }
                    // One notary's refusal counts only once all the others have failed, and drops nothing that was
                    // acknowledged.
                    unseconded = self.policy.is_met_by(&refusers).then(|| outcome(false));
                    requests.ask_the_rest();
                }
                Some((witness, Err(error))) => {
                    failure = format!("{witness} has failed: {error}");
                    tracing::debug!(room = %self.room_id(), "{failure}");
                    requests.note_failure(witness, &error);
                }
                None => return unseconded.ok_or(MemberError::Unanswered(failure)),
            }
        }
        tracing::debug!(room = %self.room_id(), ?savers, "delivered");
        self.contacts.lock().recipients = savers.clone();
        if !self.policy.acknowledge(&savers) {
            let is_second = |witness: &ServerName, answer| {
                matches!(answer, Ok(None))
                    && self.policy.families.are_independent(&savers[0], witness)
            };
            let second = tokio::select! {
                biased;
                notary = requests.first_under_way(is_second) => notary,
                resident = Box::pin(self.second_holder(&savers[0], events, commitment)) => resident?,
            };
            self.note_saved(second, events).await?;
        }
        Ok(Outcome::Saved(savers))
    }

    /// Delivers to one resident those of the events that it has not saved.
    pub(super) async fn hand_to(
        &self,
        witness: ServerName,
        events: &[Outgoing],
        commitment: Commitment,
    ) -> Result<Option<Refusal>, ClientError> {
        let lacking = lacked_by(&witness, events);
        if lacking.is_empty() {
            return Ok(None);
        }
        match self.policy.witnesses().contains(&witness) {
            true => self.require_reader(&witness).await?,
            false => Box::pin(self.require_joined_user(&witness)).await?,
        }
        let Commitment { acknowledged, committed } = commitment.after(events.len() - lacking.len());
        let events = lacking.iter().map(|event| Raw::from(&event.pdu)).collect();
        let delivery = Delivery { events, committed, acknowledged: Some(acknowledged) };
        let request = self.post(&witness, "deliver", &delivery);
        let request = request.timeout(TIMERS.feed.member_patience).max_response_bytes(16 << 10);
        let Receipt { saved, refusal, is_invalid } = request.send().await?.json().await?;
        let reason = refusal.unwrap_or_default();
        Ok(lacking.get(saved).map(|it| Refusal { event: it.pdu.id(), reason, is_invalid }))
    }

    /// It is a write, so that no event is given up while it is being acknowledged.
    async fn note_saved(&self, by: ServerName, events: &[Outgoing]) -> Result<(), MemberError> {
        let ids = Vec::from_iter(lacked_by(&by, events).iter().map(|event| event.pdu.id()));
        if ids.is_empty() {
            return Ok(());
        }
        self.write(move |_, _, view| {
            for event in view.outbox.iter_mut().filter(|it| ids.contains(&it.pdu.id())) {
                event.saved_by.retain(|name| *name != by);
                event.saved_by.push(by.clone());
            }
            Ok(())
        })
        .await
    }
}

/// The events from the first on that a witness has not said that it has saved.
fn lacked_by<'a>(witness: &ServerName, events: &'a [Outgoing]) -> &'a [Outgoing] {
    &events[events.iter().take_while(|it| it.saved_by.contains(witness)).count()..]
}

/// Drops what a refusal keeps out of the room. An event that may have been acknowledged stays,
/// unless it is invalid or cites an invalid one.
pub(super) fn give_up(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    Refusal { event: refused, reason, is_invalid }: &Refusal,
    was_committed: bool,
) -> io::Result<()> {
    let Some(index) = view.outbox.iter().position(|event| event.pdu.id() == *refused) else {
        return Ok(());
    };
    let first = match (is_invalid, was_committed) {
        // A join is withdrawn as a whole, by those who look after it.
        (true, _) if *refused == view.progress.join => return Ok(()),
        (true, _) => index,
        // The server is not in the room, or the event would undo what has come in a gap.
        (false, true) => index.max(acknowledged(&view.outbox)),
        (false, false) if index < committed(&view.outbox) => return Ok(()),
        (false, false) => index,
    };
    for event in view.outbox.split_off(first) {
        forget(member, database, &event)?;
        match is_invalid {
            true => transactions::free(member, database, &event.pdu)?,
            false => transactions::note_refusal(member, database, &event.pdu, reason)?,
        }
        let failure = match *is_invalid && event.pdu.id() != *refused {
            true => MemberError::BehindRefused,
            false => MemberError::Refused(event.pdu.id(), reason.clone()),
        };
        let mut given_up = member.given_up.lock();
        if given_up.len() == MAX_GIVEN_UP {
            given_up.pop_front();
        }
        given_up.push_back((event.pdu.id(), failure));
    }
    Ok(())
}

fn forget(member: &Inner, database: &mut Database, event: &Outgoing) -> io::Result<()> {
    database.delete(OUTBOX, &member.tables.key(event.pdu.id().as_bytes()))
}

/// A witness may lie or lose its disk, so each event is offered until enough of them have signed for it.
pub(super) async fn keep_offering(member: Member) {
    let (mut backoff, mut random) =
        (Backoff::new(&TIMERS.feed.member_offer), Random::from_rng(&mut rand::rng()));
    loop {
        let oldest = member.until(|view| view.outbox.first().map(|event| event.pdu.id())).await;
        let is_brought = member.until(|view| view.outgoing(&oldest).is_none().then_some(()));
        tokio::select! {
            () = is_brought => backoff.reset(),
            () = sleep(backoff.fail(&mut random)) => Box::pin(offer_again(&member)).await,
        }
    }
}

/// The oldest events stand in the way of all others, and the newest cites them all.
async fn offer_again(member: &Member) {
    let outbox = member.view.borrow().outbox.clone();
    let (Some(oldest), Some(newest)) = (outbox.first(), outbox.last().map(|it| it.pdu.id())) else {
        return;
    };
    let signed = member.ask_witnesses(&At::Event(newest)).await;
    // No feed will bring it.
    if signed.is_ok() && member.ending().is_some() {
        let confirm = move |member: &Inner, database: &mut Database, view: &mut View| {
            view.confirm(member, database, |id| *id == newest)?;
            // No signed heads have shown that, so the witnesses are asked.
            view.progress.own.note_jump();
            Ok(())
        };
        return drop(member.write(confirm).await);
    }
    // It may have passed in a gap of an earlier run.
    let mut view = member.view.borrow().clone();
    if signed.is_ok() && member.confirm_passed(&mut view).await.is_ok() && view.outbox.is_empty() {
        return;
    }
    // Whoever has said that it has them may have lost them or been banned, and comes last.
    let mut witnesses = Vec::from_iter(member.witnesses());
    witnesses.sort_by_key(|name| oldest.saved_by.iter().position(|it| it == name));
    let all = Vec::from_iter(outbox.iter().map(|event| Outgoing::new(event.pdu.clone())));
    let asked = (witnesses, member.policy.threshold());
    let offered = match signed {
        // Enough witnesses have signed for them, so others' refusals give none up.
        Ok(_) => member.hand_to_enough(asked, &all, Commitment::of(&outbox)).await.map(drop),
        Err(_) => member.offer(asked, &all, Commitment::of(&outbox)).await,
    };
    if offered.is_err() {
        member.relay_ancestors(&Vec::from_iter(all.into_iter().map(|it| it.pdu))).await;
        let _ = member.set_outbox_aside().await;
    }
}

/// Sees to the outbox of a membership that ends. The retry of each event that is dropped gets a refusal. Unless the
/// operator forgets the join, those stay owed that may have been acknowledged, or whose users have stayed.
pub(super) fn leave_over(
    member: &Inner,
    database: &mut Database,
    view: &View,
    successor: &Successor,
) -> io::Result<()> {
    let has_stayed = |it: &&Outgoing| {
        matches!(successor, Successor::JoinOf(user) if user != it.pdu.sender())
            && view.progress.ending.is_none()
    };
    let saved = perhaps_in_room(&view.outbox);
    let staying = view.outbox[saved..].iter().take_while(has_stayed).count();
    let (events, unsaved) = view.outbox.split_at(saved + staying);
    for Outgoing { pdu, .. } in unsaved {
        transactions::note_refusal(member, database, pdu, "this server had left the room")?;
    }
    if *successor == Successor::None {
        let unsure = events.iter().filter(|it| !member.policy.acknowledge(&it.saved_by));
        let owed = own_copies::read_all(&member.create, database, OWED)?;
        return unsure.map(|it| &it.pdu).chain(&owed).try_for_each(|event| {
            transactions::note_refusal(
                member,
                database,
                event,
                "the operator has forgotten the join",
            )
        });
    }
    if events.iter().all(|event| event.pdu.id() == view.progress.join) {
        return Ok(());
    }
    events.iter().try_for_each(|Outgoing { pdu, .. }| {
        database.put(OWED, &member.tables.key(pdu.id().as_bytes()), pdu.to_json().as_bytes())
    })
}
