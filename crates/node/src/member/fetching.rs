//! Events that the timeline lacks. Any resident gives their copies, and the witnesses their marks.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::io;

use roomstate_certificate::JudgedEvent;
use roomstate_certificate::marks::{Judgement, Listed, Question, Span};
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_protocol::feed::updates::{Events, EventsRequest, MAX_BYTES};
use roomstate_protocol::feed::view::{Count, Facts};
use roomstate_room::Reach;
use roomstate_store::Database;

use super::entries::entry_of;
use super::marks::not_alike;
use super::reach::{MOST_CITED, POWER_LEVELS};
use super::residents::Miss;
use super::{Inner, Member, MemberError, TIMERS, ledger};
use crate::rooms::{Levels, member_erasures};

/// So many residents get a try whose state hashes the witnesses do not confirm.
const MOST_DOUBTED: usize = 3;

/// The power levels that were fetched last for a redaction, newest first.
pub(super) type CitedLevels = VecDeque<Pdu>;

/// An event from a resident, with what the witnesses say of it at our heads.
pub(super) struct Fetched {
    pub event: JudgedEvent,
    /// How far it erases, if it is a redaction that the heads lead to. The power levels that it cites may allow less.
    pub reach: Option<Reach>,
    /// The witnesses differ on whether it is shown, so it is not.
    pub is_undecided: bool,
}

impl Inner {
    /// One resident's events. Each is one that was asked for, or follows a child in the list.
    pub(super) async fn events_from(
        &self,
        resident: ServerName,
        request: &EventsRequest,
    ) -> Result<Events, Miss> {
        let sending = self.post(&resident, "events", request).max_response_bytes(MAX_BYTES).send();
        let bytes = sending.await?.bytes().await?;
        self.services.context.metrics.feed_bytes.inc_by(bytes.len() as u64);
        let events = Events::from_bytes(&bytes, &self.room)?;
        let (starts, limit) = match request {
            EventsRequest::Ids(ids) => (ids, None),
            EventsRequest::Ancestors { from, limit, .. } => (from, Some(*limit)),
        };
        let (mut wanted, mut seen) = (HashSet::<_>::from_iter(starts), HashSet::new());
        for (event, _) in &events.0 {
            let parents = event.prev_events().iter().filter(|_| limit.is_some());
            let is_in_order =
                seen.insert(event.id()) && parents.clone().all(|it| !seen.contains(it));
            if !wanted.contains(&event.id())
                || !is_in_order
                || limit.is_some_and(|it| seen.len() > it)
            {
                return Err("it has given other events than were asked for".into());
            }
            wanted.extend(parents);
        }
        Ok(events)
    }

    /// The copies of all of a few events. Nothing is known of their verdicts.
    pub(super) async fn fetch_copies(&self, ids: &[EventId]) -> Result<Vec<Pdu>, MemberError> {
        let (mut lacking, mut copies) = (BTreeSet::from_iter(ids.iter().copied()), Vec::new());
        while !lacking.is_empty() {
            let request = EventsRequest::Ids(lacking.iter().copied().collect());
            for (copy, _) in self.some_events(&request, &[]).await?.1.0 {
                lacking.remove(&copy.id());
                copies.push(copy);
            }
        }
        Ok(copies)
    }

    /// How far the power levels that a redaction cites let it reach. No witnesses can have more erased.
    pub(super) async fn cited_reach(&self, redaction: &Pdu) -> Result<Reach, MemberError> {
        let is_cited = |it: &Pdu| redaction.auth_events().contains(&it.id());
        let mut cited = self.known_entry(POWER_LEVELS, "").filter(is_cited);
        cited = cited.or_else(|| self.cited_levels.lock().iter().find(|it| is_cited(it)).cloned());
        if cited.is_none() {
            let mut ids = redaction.auth_events().to_vec();
            ids.retain(|id| *id != self.create.id());
            let copies = self.fetch_copies(&ids).await?;
            cited = copies.into_iter().find(|it| it.event_type() == POWER_LEVELS);
            let kept = &mut *self.cited_levels.lock();
            cited.iter().for_each(|it| kept.push_front(it.clone()));
            kept.truncate(MOST_CITED);
        }
        Ok(Levels { levels: cited.as_ref(), create: &self.create }.reach(redaction.sender()))
    }

    /// The heads at which old events are judged, in the order of their IDs.
    ///
    /// A removal may be on a branch that lacks a ban which the member has seen, so it counts together with the
    /// member's heads. None of those may lead to another, for that could give a state that the room has never had.
    pub(super) async fn judging_heads(&self) -> Result<Vec<EventId>, MemberError> {
        let (heads, last) = {
            let progress = &self.view.borrow().progress;
            (progress.head_ids(), progress.last_readable.clone())
        };
        let Some((last, _)) = last else {
            return Ok(BTreeSet::from_iter(heads).into_iter().collect());
        };
        self.tips_of(&heads, &last).await
    }

    /// Those of our `heads` and of the `last` events that no other leads to, in the order of their IDs.
    pub(super) async fn tips_of(
        &self,
        heads: &[EventId],
        last: &[EventId],
    ) -> Result<Vec<EventId>, MemberError> {
        let question = self.descent_question(&[heads, last].concat(), &[last, heads]);
        let below = |count: &Count| count.led_to_by(0).zip(count.led_to_by(1));
        let agreement =
            self.ask_marks(question, TIMERS.join.join_doubt, |it| below(it).is_some()).await?;
        let (below_last, below_heads) = below(&agreement.count()).ok_or_else(not_alike)?;
        let own = heads.iter().filter(|it| !below_last.contains(it) || last.contains(it));
        let tips = own.chain(last.iter().filter(|it| !below_heads.contains(it)));
        Ok(BTreeSet::from_iter(tips.copied()).into_iter().collect())
    }

    async fn some_events(
        &self,
        request: &EventsRequest,
        doubted: &[ServerName],
    ) -> Result<(ServerName, Events), MemberError> {
        let ask = async |resident| match self.events_from(resident, request).await? {
            events if events.0.is_empty() => Err(Miss::from("it has given none of those events")),
            events => Ok(events),
        };
        self.ask_residents(doubted, ask).await
    }
}

impl Member {
    /// At least one of the events that are asked for, with verdicts and state hashes that the witnesses confirm.
    /// They are asked only about those that the timeline has no mark for.
    pub(super) async fn fetch_judged(
        &self,
        request: &EventsRequest,
    ) -> Result<Vec<Fetched>, MemberError> {
        let mut doubted = Vec::new();
        while doubted.len() < MOST_DOUBTED {
            let (resident, Events(events)) = self.some_events(request, &doubted).await?;
            let ids = Vec::from_iter(events.iter().map(|it| it.0.id()));
            let stored =
                self.read(|member, database, _| marked_among(member, database, ids)).await?;
            let unmarked = events.iter().filter(|it| !stored.contains_key(&it.0.id()));
            let listed = unmarked
                .map(|(copy, state_hash)| Listed { id: copy.id(), state_hash: *state_hash });
            let facts = Box::pin(self.facts_of(listed.collect())).await;
            let judge = |(copy, _): (Pdu, _)| match stored.get(&copy.id()) {
                Some(event) => Some(Fetched::stored(copy, event)),
                None => facts.as_ref().ok()?.get(&copy.id()).and_then(|it| Fetched::new(copy, it)),
            };
            let (count, judged) =
                (events.len(), Vec::from_iter(events.into_iter().map_while(judge)));
            match facts {
                // While the witnesses are silent, a page ends where the timeline does.
                Err(error) if judged.is_empty() || self.contacts.lock().have_notaries_differed => {
                    return Err(error);
                }
                Ok(_) if judged.len() < count => doubted.push(resident),
                _ => return self.without_erased_words(judged).await,
            }
        }
        Err(MemberError::unanswered("the witnesses do not confirm the events that residents give"))
    }

    async fn facts_of(
        &self,
        mut events: Vec<Listed>,
    ) -> Result<HashMap<EventId, Facts>, MemberError> {
        // With such a state hash, a resident could have us ask about descent alone.
        events.retain(|it| !it.is_bare());
        if events.is_empty() {
            return Ok(HashMap::new());
        }
        let (create, heads) = (self.create.id(), self.judging_heads().await?);
        let question = Question { create, heads, bases: Vec::new(), span: Span::ALL, events };
        let is_decided = |count: &Count| count.facts().all(|it| it.is_shown.is_some());
        let agreement = self.ask_marks(question, TIMERS.join.join_doubt, is_decided).await?;
        Ok(agreement.count().facts().map(|it| (it.listed.id, it)).collect())
    }

    /// The resident may lack a redaction that we have, or ignore it.
    async fn without_erased_words(
        &self,
        mut events: Vec<Fetched>,
    ) -> Result<Vec<Fetched>, MemberError> {
        self.read(move |_, database, _| {
            for Fetched { event, .. } in &mut events {
                if member_erasures::cover(database, &event.pdu)? {
                    event.pdu = event.pdu.redacted();
                }
            }
            Ok(events)
        })
        .await
    }
}

impl Fetched {
    fn new(copy: Pdu, facts: &Facts) -> Option<Self> {
        let reach = match facts.judgement.filter(|_| facts.is_in == Some(true)) {
            Some(Judgement::RedactsOwn) => Some(Reach::OwnServer),
            Some(Judgement::RedactsAny) => Some(Reach::Anybody),
            _ => None,
        };
        let event = JudgedEvent::new(copy, facts.listed.state_hash, facts.is_accepted?);
        let event = JudgedEvent { is_shown: facts.is_shown == Some(true), ..event };
        Some(Self { event, reach, is_undecided: facts.is_shown.is_none() })
    }

    /// A resident's copy may have the content that the timeline's lacks. A stored redaction has been seen to.
    fn stored(copy: Pdu, stored: &JudgedEvent) -> Self {
        let event = match stored.pdu.is_whole() {
            true => stored.clone(),
            false => JudgedEvent {
                is_shown: stored.is_shown,
                ..JudgedEvent::new(copy, stored.state_hash, stored.is_accepted)
            },
        };
        Self { event, reach: None, is_undecided: false }
    }
}

/// Those of some events that the timeline has, under a mark that still counts.
fn marked_among(
    member: &Inner,
    database: &mut Database,
    ids: Vec<EventId>,
) -> io::Result<HashMap<EventId, JudgedEvent>> {
    let mut marked = HashMap::new();
    for id in ids {
        if let Some((_, entry)) = entry_of(member, database, &id)?
            && !ledger::load(member, database, &id)?.is_withheld
        {
            marked.insert(id, entry.event);
        }
    }
    Ok(marked)
}
