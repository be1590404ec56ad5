//! Finding the stored messages that evade a restriction before that is shown, where the timeline alone cannot tell.
//!
//! With a gap between the two, a member has the same events whether or not the restriction descends from the message.
//! So the restriction waits for the witnesses' answer or failure, and no reader does.
//!
//! A message must precede the first event that took its sender's right. So a restriction counts even if a later one,
//! which descends from the message, has replaced it in the state.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use roomstate_certificate::frame::{self, Frame};
use roomstate_certificate::{At, Hash};
use roomstate_event::{EventId, Pdu};
use roomstate_store::Database;

use super::evasions::{self, Evasions, SEARCHED_AT_ONCE, Search};
use super::reach::{POWER_LEVELS, QUESTIONS_AT_ONCE};
use super::suspects::sets_levels;
use super::undone_kicks::kicked_user;
use super::{Inner, Member, MemberError, View};
use crate::rooms::membership_of;

/// How a frame lies to the timeline.
#[derive(Clone, Copy)]
pub(super) enum Place<'a> {
    /// It is an update. The timeline is searched for these `passing` restrictions when it is appended.
    Update { has_holes: bool, passing: &'a [Pdu] },
    /// It is a page of a gap that opened at this position.
    Gap { opened_at: u64 },
}

/// The stored messages to hide together with a frame's restrictions.
#[derive(Default)]
pub(super) struct FirstLook {
    evaders: BTreeSet<EventId>,
    restrictions: Vec<Pdu>,
    present_levels: Option<Pdu>,
    /// Where the timeline ended.
    end: u64,
}

impl Member {
    /// Looks for what evades those restrictions of a frame that the state after the heads `at` has not lifted.
    pub(super) async fn first_look(
        &self,
        (at, state_hash): (&At, Hash),
        frame: &Frame,
        place: Place<'_>,
    ) -> Result<FirstLook, MemberError> {
        let restrictions = restrictions_in(frame);
        if restrictions.is_empty() {
            return Ok(FirstLook::default());
        }
        let events = Vec::from_iter(frame.events.iter().map(|it| it.pdu.clone()));
        let (has_holes, passing, opened_at) = match place {
            Place::Update { has_holes, passing } => (has_holes, passing, 0),
            Place::Gap { opened_at } => (true, &[][..], opened_at),
        };
        let state = (at, state_hash);
        let present_levels = self.levels_beside(state, frame.power_levels, &restrictions).await?;
        let levels = present_levels.clone();
        let search = move |member: &Inner, database: &mut Database, view: &View| {
            let restrictions = evasions::not_yet_merged(member, database, restrictions)?;
            let (first, end) = (view.progress.timeline.first, view.progress.timeline.next);
            let newest = end.saturating_sub(SEARCHED_AT_ONCE).max(first);
            // The frame that has opened a gap lies between that and the messages before it.
            let before_gap = opened_at.saturating_sub(SEARCHED_AT_ONCE + frame::MAX_EVENTS as u64);
            let search = Search::new(restrictions.clone(), &view.progress)
                .under(levels)
                .with_frame(&events, has_holes)
                .read(member, database, before_gap.max(first)..opened_at.min(newest))?
                .read(member, database, newest..end)?;
            Ok((search.finish_part(newest > first), restrictions, end))
        };
        let (found, restrictions, end) = self.read(search).await?;

        let mut open = Vec::from_iter(found.into_iter().zip(restrictions.clone()));
        open.retain(|(it, restriction)| {
            let is_passing = passing.iter().any(|it| it.id() == restriction.id());
            it.messages.len() > if is_passing { it.sure.len() } else { 0 }
        });
        let ask = |(Evasions { messages, sure }, restriction): (Evasions, Pdu)| async move {
            let Some(entry) = self.upholding(state, frame.power_levels, &restriction).await? else {
                return Ok(BTreeSet::new());
            };
            let earlier = match entry == restriction.id() {
                true if !sets_levels(&restriction) => {
                    self.older_than_gap(&Vec::from_iter(&messages - &sure), &[entry]).await
                }
                true => {
                    self.before_first_loss(&Vec::from_iter(&messages - &sure), Some(entry)).await
                }
                false => {
                    self.before_first_loss(&Vec::from_iter(messages.clone()), Some(entry)).await
                }
            };
            // Without an answer all are hidden until the second look, or the whole feed would stop here.
            let earlier = earlier.unwrap_or_default();
            Ok::<_, MemberError>(&messages - &earlier)
        };
        let evaders = stream::iter(open).map(ask).buffered(QUESTIONS_AT_ONCE).try_concat().await?;
        // A page's restrictions precede the heads, so what the feed appends meanwhile has been judged by them.
        let restrictions =
            if matches!(place, Place::Gap { .. }) { Vec::new() } else { restrictions };
        Ok(FirstLook { evaders, restrictions, present_levels, end })
    }

    /// The restriction's ID if a state, which has these power `levels`, has it. Otherwise the entry in its
    /// place, unless that is a join.
    pub(super) async fn upholding(
        &self,
        (at, state_hash): (&At, Hash),
        levels: Option<EventId>,
        restriction: &Pdu,
    ) -> Result<Option<EventId>, MemberError> {
        let Some(user) = kicked_user(restriction) else { return Ok(levels) };
        let key = (restriction.event_type().into(), user.into());
        let entry = self.proven_entries(at, state_hash, &[key]).await?.pop();
        Ok(entry.filter(|it| membership_of(it).as_deref() != Some("join")).map(|it| it.id()))
    }

    /// A state's power `levels`, if some of the `restrictions` are other ones.
    pub(super) async fn levels_beside(
        &self,
        (at, state_hash): (&At, Hash),
        levels: Option<EventId>,
        restrictions: &[Pdu],
    ) -> Result<Option<Pdu>, MemberError> {
        let is_present = |it: &Pdu| Some(it.id()) == levels;
        if restrictions.iter().all(|it| is_present(it) || !sets_levels(it)) {
            return Ok(None);
        }
        let known = self.known_entry(POWER_LEVELS, "");
        if let Some(present) = restrictions.iter().chain(&known).find(|it| is_present(it)) {
            return Ok(Some(present.clone()));
        }
        Ok(self
            .proven_entries(at, state_hash, &[(POWER_LEVELS.into(), String::new())])
            .await?
            .pop())
    }
}

impl FirstLook {
    /// Hides the evaders, once the frame has been appended at the position `start`. What has come between the
    /// look and that is hidden until the witnesses have judged it, if the restrictions forbid it.
    pub fn hide(
        self,
        member: &Inner,
        database: &mut Database,
        view: &mut View,
        start: u64,
    ) -> io::Result<()> {
        let Self { mut evaders, restrictions, present_levels, end } = self;
        if !restrictions.is_empty() {
            let unseen: Range<u64> = end.max(view.progress.timeline.first)..start;
            let search = Search::new(restrictions, &view.progress)
                .under(present_levels)
                .read(member, database, unseen)?;
            evaders.extend(search.finish().into_iter().flat_map(|it| it.messages));
        }
        evasions::hide(member, database, view, evaders)
    }
}

/// The bans and kicks that a frame shows, and its accepted power levels.
fn restrictions_in(frame: &Frame) -> Vec<Pdu> {
    let restrictions = frame.events.iter().filter(|it| {
        it.is_shown && kicked_user(&it.pdu).is_some() || it.record.accepted && sets_levels(&it.pdu)
    });
    restrictions.map(|it| it.pdu.clone()).collect()
}
