//! How far a redaction reaches on a member, and which messages evade a removal or a mute.
//!
//! The judge is that of `rooms/redactions.rs`, which needs the history. So the witnesses are asked,
//! unless the current power levels alone decide.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::convert::identity;

use futures::{StreamExt, TryStreamExt, stream};
use roomstate_certificate::frame::{Age, Frame, SealedEvent, is_message};
use roomstate_certificate::{At, Hash};
use roomstate_event::{EventId, Pdu};
use roomstate_protocol::feed::wire::{MAX_JUDGED, Shown, ShownRequest};
use roomstate_room::Reach;

use super::redactions::Reaches;
use super::{Member, MemberError, timeline};
use crate::rooms::Levels;

const POWER_LEVELS: &str = "m.room.power_levels";
const MOST_MODERATORS: usize = 256;
const QUESTIONS_AT_ONCE: usize = 4;

/// The users whose last redaction has reached anybody, with its `auth_events`, unless an event has
/// touched their membership since.
/// A wave of their redactions would otherwise have all members ask the witnesses about each frame.
pub(super) type Moderators = HashMap<String, Vec<EventId>>;

impl Member {
    /// The reach of each redaction that a frame shows, under the state after the heads `at`.
    pub(super) async fn reaches_in(
        &self,
        at: &At,
        state_hash: Hash,
        frame: &mut Frame,
        age: Age,
    ) -> Result<Reaches, MemberError> {
        if let Some(it) = frame.events.iter().find(|it| Some(it.pdu.id()) == frame.power_levels) {
            self.remember_entry(it.pdu.clone());
        }
        self.forget_moderators_in(frame);
        let is_redaction = |it: &SealedEvent| it.is_shown && it.pdu.redacts().is_some();
        if !frame.events.iter().any(is_redaction) {
            return Ok(Reaches::new());
        }
        let current = self.power_levels_of(at, state_hash, frame).await?;
        let levels = Levels { levels: current.as_ref(), create: &self.create };
        // What is new to heads that had these power levels already is no ancestor of them.
        let had_levels = self.view.borrow().progress.power_levels == frame.power_levels;
        let may_precede_levels = age == Age::Old || age == Age::New && !had_levels;
        let has_seen_all = age != Age::Old && self.has_all_below(frame).await?;
        let (mut reaches, mut open) = (Reaches::new(), Vec::new());
        for event in frame.events.iter_mut().filter(|it| is_redaction(it)) {
            let (sender, cited) = (event.pdu.sender(), event.pdu.auth_events());
            let reach = levels.reach(sender);
            let is_settled = match reach {
                Reach::Anybody => {
                    has_seen_all && self.moderators.lock().get(sender).is_some_and(|it| it == cited)
                }
                _ => !may_precede_levels || frame.power_levels.is_none_or(|it| cited.contains(&it)),
            };
            match is_settled {
                true => _ = reaches.insert(event.pdu.id(), reach),
                false => open.push(event),
            }
        }
        reaches.extend(self.have_judged(at.events(), open).await?);
        if has_seen_all {
            self.note_moderators_in(frame, &reaches);
        }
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

    /// Whether the timeline has no gap, and the frame opens none. A gap may hold anybody's removal.
    async fn has_all_below(&self, frame: &Frame) -> Result<bool, MemberError> {
        let own = HashSet::<EventId>::from_iter(frame.events.iter().map(|it| it.pdu.id()));
        let cited = frame.events.iter().flat_map(|it| &it.record.prev);
        let others = Vec::from_iter(cited.filter(|it| !own.contains(&it.id)).copied());
        self.read(move |member, database, view| {
            let has_gap = view.progress.gaps.iter().any(Option::is_some);
            Ok(!has_gap && timeline::unknown_among(member, database, others)?.is_empty())
        })
        .await
    }

    fn note_moderators_in(&self, frame: &Frame, reaches: &Reaches) {
        for SealedEvent { pdu, .. } in &frame.events {
            let cited = &mut self.moderators.lock();
            if reaches.get(&pdu.id()) == Some(&Reach::Anybody) {
                if cited.len() >= MOST_MODERATORS {
                    cited.clear();
                }
                cited.insert(pdu.sender().into(), pdu.auth_events().into());
            }
        }
        self.forget_moderators_in(frame);
    }

    fn forget_moderators_in(&self, frame: &Frame) {
        let cited = &mut self.moderators.lock();
        frame.events.iter().filter_map(|it| it.pdu.state_key()).for_each(|it| _ = cited.remove(it));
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
        let without_entry = by_entry.remove(&None).unwrap_or_default();
        let ask = |(entry, mut ids): (Option<EventId>, Vec<EventId>)| async move {
            let earlier = self.before_first_loss(&ids, entry).await?;
            ids.retain(|id| !earlier.contains(id));
            Ok::<_, MemberError>(ids)
        };
        let backdated =
            stream::iter(by_entry).map(ask).buffered(QUESTIONS_AT_ONCE).try_concat().await?;
        page.events.iter_mut().for_each(|it| it.is_shown &= !backdated.contains(&it.pdu.id()));
        // Only the history tells a user whom a state reset has removed from one whose join has lost.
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
}
