//! How far a redaction reaches on a member. The rule is that of `rooms/redactions.rs`: as far as the
//! power levels that it cites allow, unless it evades a demotion or a removal of its sender. A
//! message that evades one is not shown.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::identity;

use futures::{StreamExt, TryStreamExt, stream};
use roomstate_certificate::frame::{Age, Frame, SealedEvent, is_message};
use roomstate_certificate::{At, Hash};
use roomstate_event::{EventId, Pdu};
use roomstate_protocol::feed::wire::{MAX_JUDGED, Shown, ShownRequest};
use roomstate_room::Reach;

use super::paging::Wanted;
use super::redactions::Reaches;
use super::{Member, MemberError};
use crate::rooms::Levels;

const POWER_LEVELS: &str = "m.room.power_levels";
/// How many of the power levels that redactions have cited are kept at hand.
const MOST_CITED: usize = 16;
/// So many of their other `auth_events` are remembered.
const MOST_OTHERS: usize = 1024;
const QUESTIONS_AT_ONCE: usize = 4;

/// The `auth_events` of redactions that were fetched last, newest first. Each fetch holds up the feed.
#[derive(Default)]
pub(super) struct Cited {
    levels: VecDeque<Pdu>,
    others: VecDeque<EventId>,
}

impl Member {
    /// The reach of each redaction that a frame shows, under the state after the heads `at`.
    pub(super) async fn reaches_in(
        &self,
        at: &At,
        state_hash: Hash,
        frame: &Frame,
        age: Age,
    ) -> Result<Reaches, MemberError> {
        if let Some(it) = frame.events.iter().find(|it| Some(it.pdu.id()) == frame.power_levels) {
            self.remember_entry(it.pdu.clone());
        }
        // What is new to heads that had these power levels already is no ancestor of them.
        let had_levels =
            age != Age::Old && self.view.borrow().progress.power_levels == frame.power_levels;
        self.note_kicks(frame, had_levels).await?;
        let redactions = frame.events.iter().filter(|it| it.is_shown && it.pdu.redacts().is_some());
        let (mut redactions, mut reaches) = (Vec::from_iter(redactions), Reaches::new());
        if redactions.is_empty() {
            return Ok(reaches);
        }
        let (levels, mut demoted) =
            (self.power_levels_of(at, state_hash, frame).await?, Vec::new());
        for &redaction in &redactions {
            let (id, sender) = (redaction.pdu.id(), redaction.pdu.sender());
            let cited =
                self.cited_levels((at, state_hash), frame, redaction, levels.as_ref()).await?;
            let [then, now] = [&cited, &levels]
                .map(|it| Levels { levels: it.as_ref(), create: &self.create }.reach(sender));
            reaches.insert(id, then.min(now));
            demoted.extend((now < then).then_some((id, then)));
        }
        if age != Age::Unmerged && !had_levels {
            let ids = Vec::from_iter(demoted.iter().map(|(id, _)| *id));
            let earlier = self.before_first_loss(&ids, frame.power_levels).await?;
            reaches.extend(demoted.into_iter().filter(|(id, _)| earlier.contains(id)));
        }
        // Only the history shows whether a proven kick counts, since it may be backdated itself.
        let levels = Levels { levels: levels.as_ref(), create: &self.create };
        redactions.retain(|it| {
            reaches[&it.pdu.id()] == Reach::Anybody && !levels.outranks_levels(it.pdu.sender())
        });
        let mut doubtful = Box::pin(self.in_doubt((at, state_hash), frame, redactions)).await?;
        doubtful.iter().for_each(|it| _ = reaches.remove(&it.pdu.id()));
        reaches.extend(self.have_judged(at.events(), doubtful.iter_mut().collect()).await?);
        Ok(reaches)
    }

    /// Has the witnesses say which of some accepted messages are shown under the state after `heads`, and
    /// how far the redactions among them reach.
    pub(super) async fn have_judged(
        &self,
        heads: &[EventId],
        mut messages: Vec<&mut SealedEvent>,
    ) -> Result<Reaches, MemberError> {
        let mut reaches = Reaches::new();
        for messages in messages.chunks_mut(MAX_JUDGED) {
            let events = messages.iter().map(|it| it.pdu.id()).collect();
            let request = ShownRequest { events, heads: heads.into() };
            let answers: Vec<Shown> = self.agreed_answer("shown", &request, identity).await?;
            for (index, message) in messages.iter_mut().enumerate() {
                let answer = answers.get(index).copied().unwrap_or(Shown::No);
                message.is_shown = answer != Shown::No;
                let reach = match answer {
                    Shown::No | Shown::Yes => continue,
                    Shown::RedactsOwn => Reach::OwnServer,
                    Shown::RedactsAny => Reach::Anybody,
                };
                reaches.insert(message.pdu.id(), reach);
            }
        }
        Ok(reaches)
    }

    /// A page hides what banned users have sent, also before the ban, and shows what kicked or muted
    /// users have backdated. And any frame shows what a later ban descends from. Of all those, this
    /// leaves just the ones shown that precede the first ban, kick or mute.
    pub(super) async fn hide_backdated(
        &self,
        at: &At,
        state_hash: Hash,
        page: &mut Frame,
    ) -> Result<(), MemberError> {
        let undecided = BTreeSet::from_iter(page.of_former_members.iter().map(|(id, _)| *id));
        page.events.iter_mut().for_each(|it| it.is_shown |= undecided.contains(&it.pdu.id()));
        let mut by_entry = BTreeMap::<_, Vec<_>>::new();
        let muted = self.muted_in(at, state_hash, page).await?;
        for (id, entry) in page.of_former_members.iter().copied().chain(muted) {
            by_entry.entry(entry).or_default().push(id);
        }
        // What a user has said stays when a state reset removes that user, but it erases nothing.
        let without_entry = by_entry.remove(&None).unwrap_or_default();
        let ask = |(entry, mut ids): (Option<EventId>, Vec<EventId>)| async move {
            let earlier = self.before_first_loss(&ids, entry).await?;
            ids.retain(|id| !earlier.contains(id));
            Ok::<_, MemberError>(ids)
        };
        let backdated =
            stream::iter(by_entry).map(ask).buffered(QUESTIONS_AT_ONCE).try_concat().await?;
        for SealedEvent { pdu, is_shown, .. } in &mut page.events {
            *is_shown &= !backdated.contains(&pdu.id())
                && (pdu.redacts().is_none() || !without_entry.contains(&pdu.id()));
        }
        // Only the history tells such a user from one whose join has lost to a join rule.
        let open =
            page.events.iter_mut().filter(|it| it.is_shown && without_entry.contains(&it.pdu.id()));
        self.have_judged(at.events(), open.collect()).await.map(drop)
    }

    /// The messages of a page that the current power levels forbid, each with those.
    async fn muted_in(
        &self,
        at: &At,
        state_hash: Hash,
        page: &Frame,
    ) -> Result<Vec<(EventId, Option<EventId>)>, MemberError> {
        let cites_others =
            |it: &&Pdu| page.power_levels.is_some_and(|id| !it.auth_events().contains(&id));
        let shown = page.events.iter().filter(|it| it.is_shown).map(|it| &it.pdu);
        let mut messages = Vec::from_iter(shown.filter(|it| is_message(it)).filter(cites_others));
        if !messages.is_empty() {
            let current = self.power_levels_of(at, state_hash, page).await?;
            let levels = Levels { levels: current.as_ref(), create: &self.create };
            messages.retain(|it| !levels.lets_send(it.sender(), it.event_type()));
        }
        Ok(messages.into_iter().map(|it| (it.id(), page.power_levels)).collect())
    }

    async fn power_levels_of(
        &self,
        at: &At,
        state_hash: Hash,
        frame: &Frame,
    ) -> Result<Option<Pdu>, MemberError> {
        if let Some(it) = frame.events.iter().find(|it| Some(it.pdu.id()) == frame.power_levels) {
            return Ok(Some(it.pdu.clone()));
        }
        let known = self.known_entry(POWER_LEVELS, "");
        if known.as_ref().map(Pdu::id) == frame.power_levels {
            return Ok(known);
        }
        Ok(self.fetch_entries(at, state_hash, &[(POWER_LEVELS.into(), String::new())]).await?.pop())
    }

    /// The power levels among a redaction's `auth_events`. Mostly they are the `current` ones.
    async fn cited_levels(
        &self,
        (at, state_hash): (&At, Hash),
        frame: &Frame,
        SealedEvent { pdu, record, .. }: &SealedEvent,
        current: Option<&Pdu>,
    ) -> Result<Option<Pdu>, MemberError> {
        let is_cited = |levels: &&Pdu| pdu.auth_events().contains(&levels.id());
        let at_hand = current.into_iter().chain(&self.cited.lock().levels).find(is_cited).cloned();
        if at_hand.is_some() {
            return Ok(at_hand);
        }
        for link in &record.auth {
            let mut events = frame.events.iter().map(|it| &it.pdu).chain([&self.create]);
            if events.any(|it| it.id() == link.id && it.event_type() != POWER_LEVELS)
                || self.cited.lock().others.contains(&link.id)
            {
                continue;
            }
            let wanted = Wanted { from: &[*link], held: &[], limit: 1, at, state_hash };
            let event = self.page(wanted).await?.events.pop().map(|event| event.pdu);
            let Cited { levels, others } = &mut *self.cited.lock();
            if let Some(event) = event.filter(|it| it.event_type() == POWER_LEVELS) {
                levels.truncate(MOST_CITED - 1);
                levels.push_front(event.clone());
                return Ok(Some(event));
            }
            others.truncate(MOST_OTHERS - 1);
            others.push_front(link.id);
        }
        Ok(None)
    }
}
