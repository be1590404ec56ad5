//! How far a redaction reaches on a member. The rule is that of `rooms/redactions.rs`: as far as the
//! power levels that it cites allow, unless it evades a demotion or a removal of its sender. A
//! message that evades one is not shown.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::identity;

use futures::{StreamExt, TryStreamExt, stream};
use roomstate_certificate::frame::{Age, Frame, SealedEvent, is_message};
use roomstate_certificate::{At, Hash};
use roomstate_event::{EventId, Pdu};
use roomstate_protocol::feed::wire::{MAX_CHUNKS, MAX_JUDGED, Shown, ShownRequest};
use roomstate_room::Reach;
use tokio::time::timeout;

use super::paging::Wanted;
use super::redactions::{Reaches, obey};
use super::undone_kicks::kicked_user;
use super::{Inner, Member, MemberError, TIMERS};
use crate::rooms::{Levels, membership_of};

pub(super) const POWER_LEVELS: &str = "m.room.power_levels";
/// How many of the power levels that redactions have cited are kept at hand.
const MOST_CITED: usize = 16;
/// So many of their other `auth_events` are remembered.
const MOST_OTHERS: usize = 1024;
pub(super) const QUESTIONS_AT_ONCE: usize = 4;

/// The `auth_events` of redactions that were fetched last, newest first. Each fetch holds up the feed.
#[derive(Default)]
pub(super) struct Cited {
    levels: VecDeque<Pdu>,
    others: VecDeque<EventId>,
}

impl Inner {
    /// Whether an event may erase anything. One of our own has been acknowledged, whatever it has crossed since.
    pub(super) fn may_obey(&self, event: &SealedEvent) -> bool {
        event.is_shown || event.record.accepted && self.is_ours(&event.pdu)
    }

    fn is_ours(&self, event: &Pdu) -> bool {
        event.origin() == self.services.client.signing_key().server()
    }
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
        let redactions =
            frame.events.iter().filter(|it| self.may_obey(it) && it.pdu.redacts().is_some());
        let (mut redactions, mut reaches) = (Vec::from_iter(redactions), Reaches::new());
        if redactions.is_empty() {
            return Ok(reaches);
        }
        let (levels, mut demoted) =
            (self.power_levels_of(at, state_hash, frame).await?, Vec::new());
        for &redaction in &redactions {
            let (id, sender) = (redaction.pdu.id(), redaction.pdu.sender());
            let cited = self
                .cited_levels((at, state_hash), &frame.events, redaction, levels.as_ref())
                .await?;
            let [then, now] = [&cited, &levels]
                .map(|it| Levels { levels: it.as_ref(), create: &self.create }.reach(sender));
            let now = if self.is_ours(&redaction.pdu) { then } else { now };
            reaches.insert(id, Some(then.min(now)));
            demoted.extend((now < then).then_some((id, Some(then))));
        }
        if age != Age::Unmerged && !had_levels {
            let ids = Vec::from_iter(demoted.iter().map(|(id, _)| *id));
            let earlier = self.before_first_loss(&ids, frame.power_levels).await?;
            reaches.extend(demoted.into_iter().filter(|(id, _)| earlier.contains(id)));
        }
        // Only the history shows whether a proven kick counts, since it may be backdated itself.
        let levels = Levels { levels: levels.as_ref(), create: &self.create };
        redactions.retain(|it| {
            reaches[&it.pdu.id()] != Some(Reach::Nobody)
                && !self.is_ours(&it.pdu)
                && !levels.outranks_levels(it.pdu.sender())
        });
        let mut doubtful =
            Box::pin(self.in_doubt((at, state_hash), (frame, age), redactions)).await?;
        let most = reaches.clone();
        reaches.extend(doubtful.iter().map(|it| (it.pdu.id(), None)));
        // The feed does not wait for absent witnesses. They are then asked in a second look.
        let judging = self.have_judged(at.events(), doubtful.iter_mut().collect());
        if let Ok(Ok(judged)) = timeout(TIMERS.feed.member_hedge, judging).await {
            reaches.retain(|_, reach| reach.is_some());
            reaches.extend(judged.into_iter().map(|(id, reach)| (id, reach.min(most[&id]))));
        }
        Ok(reaches)
    }

    /// Lessens the witnesses' word on some redactions to what the power levels that those cite allow.
    pub(super) async fn limit_to_cited_levels(
        &self,
        state: (&At, Hash),
        redactions: Vec<&SealedEvent>,
        reaches: &mut Reaches,
    ) -> Result<(), MemberError> {
        let known = self.known_entry(POWER_LEVELS, "");
        for redaction in redactions {
            if let Some(Some(reach @ Reach::Anybody)) = reaches.get_mut(&redaction.pdu.id()) {
                let cited = self.cited_levels(state, &[], redaction, known.as_ref()).await?;
                let levels = Levels { levels: cited.as_ref(), create: &self.create };
                *reach = levels.reach(redaction.pdu.sender());
            }
        }
        Ok(())
    }

    /// Obeys an acknowledged redaction of one of our users, which no feed need ever bring.
    pub(super) async fn obey_own(&self, redaction: &Pdu) -> Result<(), MemberError> {
        let cited = self.known_entry(POWER_LEVELS, "");
        let cited = cited.filter(|it| redaction.auth_events().contains(&it.id()));
        let reach = cited.map_or(Reach::OwnServer, |it| {
            Levels { levels: Some(&it), create: &self.create }.reach(redaction.sender())
        });
        let redaction = redaction.clone();
        self.write(move |member, database, view| {
            view.progress.has_erased |= obey(member, database, &redaction, reach)?;
            Ok(())
        })
        .await
    }

    /// The bans and kicks that a frame shows, that the state's power levels allow, and that it does not end.
    pub(super) async fn removals_that_pass(
        &self,
        at: &At,
        state_hash: Hash,
        frame: &Frame,
    ) -> Result<Vec<Pdu>, MemberError> {
        let mut removals = Vec::<Pdu>::new();
        for SealedEvent { pdu, .. } in frame.events.iter().filter(|it| it.is_shown) {
            if kicked_user(pdu).is_some() {
                removals.push(pdu.clone());
            } else if !removals.is_empty() && membership_of(pdu).as_deref() == Some("join") {
                let may_follow =
                    |it: &Pdu| pdu.auth_events().iter().any(|id| !it.auth_events().contains(id));
                removals.retain(|it| it.state_key() != pdu.state_key() || !may_follow(it));
            }
        }
        if !removals.is_empty() {
            let current = self.power_levels_of(at, state_hash, frame).await?;
            let levels = Levels { levels: current.as_ref(), create: &self.create };
            removals.retain(|it| match (it.sender(), it.state_key().unwrap_or_default()) {
                (by, user) if membership_of(it).as_deref() == Some("ban") => {
                    levels.lets_ban(by, user)
                }
                (by, user) => levels.lets_kick(by, user),
            });
        }
        Ok(removals)
    }

    /// A page proves nothing about the senders of its state events. This has those of banned users judged as
    /// their messages are, and also the messages that precede a ban in the page, which may not be the first.
    pub(super) async fn doubt_banned_senders(
        &self,
        at: &At,
        state_hash: Hash,
        page: &mut Frame,
    ) -> Result<(), MemberError> {
        let shown = page.events.iter().filter(|it| it.is_shown).map(|it| &it.pdu);
        let removed = BTreeSet::from_iter(page.events.iter().filter_map(|it| kicked_user(&it.pdu)));
        let events =
            Vec::from_iter(shown.filter(|it| !is_message(it) || removed.contains(it.sender())));
        let mut senders = BTreeSet::from_iter(events.iter().map(|it| it.sender().to_owned()));
        senders.retain(|it| !Levels { levels: None, create: &self.create }.outranks_levels(it));
        if senders.len() > QUESTIONS_AT_ONCE * MAX_CHUNKS {
            senders = &senders & &BTreeSet::from_iter(self.banned_as_a_resident_says(at).await?);
        }
        let keys = Vec::from_iter(senders.into_iter().map(|it| ("m.room.member".to_owned(), it)));
        for keys in keys.chunks(MAX_CHUNKS) {
            for entry in self.proven_entries(at, state_hash, keys).await? {
                if membership_of(&entry).as_deref() == Some("ban") {
                    let theirs = events.iter().filter(|it| Some(it.sender()) == entry.state_key());
                    page.of_former_members.extend(theirs.map(|it| (it.id(), Some(entry.id()))));
                }
            }
        }
        Ok(())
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
                reaches.insert(message.pdu.id(), Some(reach));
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
        beside: &[SealedEvent],
        SealedEvent { pdu, record, .. }: &SealedEvent,
        current: Option<&Pdu>,
    ) -> Result<Option<Pdu>, MemberError> {
        let is_cited = |levels: &&Pdu| pdu.auth_events().contains(&levels.id());
        let at_hand = current.into_iter().chain(&self.cited.lock().levels).find(is_cited).cloned();
        if at_hand.is_some() {
            return Ok(at_hand);
        }
        for link in &record.auth {
            let mut events = beside.iter().map(|it| &it.pdu).chain([&self.create]);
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
