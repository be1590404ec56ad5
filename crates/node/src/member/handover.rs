//! How the room takes over from a member that has become a resident.

use std::collections::BTreeSet;
use std::io;

use roomstate_event::EventId;
use roomstate_federation::now;
use roomstate_protocol::feed::view::LARGEST_GAP;
use roomstate_store::Database;
use tokio::time::sleep;

use super::delivery::{Refusal, give_up};
use super::ending::{Ending, Handover};
use super::entries::{Row, blank_at, entry_at, position_of};
use super::forgotten::has_had;
use super::outgoing::{Commitment, Outgoing};
use super::own_copies::Left;
use super::progress::{Moves, OWED, Progress};
use super::timeline::prune;
use super::{Inner, Member, TIMERS, View, ledger, links, outgoing};
use crate::author::old_parents::{require_no_reset, unguarded};
use crate::keys::Verified;
use crate::policy_server::Approval;
use crate::rooms::member_erasures;
use crate::{Delivery, JobError, LiveRoom, Priority, RoomHandle, Source};

/// How many of its last events a member hands over when it becomes a resident.
const HANDED_OVER: u64 = 1024;
/// How many entries are read at once. All rooms wait meanwhile.
const READ_AT_ONCE: u64 = 1024;

/// What the timeline holds. An attempt fails if the feed moves during it, so each reads only what is new.
#[derive(Default)]
struct Survey {
    /// The position up to which the timeline has been read.
    until: u64,
    /// The events that came without their content. The room gives those again that it has whole.
    blanks: BTreeSet<EventId>,
    /// The events that the room lacked at the last look, each with its position if it came unmerged.
    lacked: Vec<(EventId, Option<u64>)>,
    /// The events that the policy server has refused.
    refused: Vec<EventId>,
    /// Whether no feed can move the member's heads, which may have vanished with their holders.
    is_stranded: bool,
    /// Whether the room has taken all of our state events that have left the outbox.
    has_own_copies: bool,
    /// The first event in the outbox that the room refuses.
    refusal: Option<Refusal>,
}

/// Whether a room may take over, by what it has of the member's events.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Readiness {
    /// It has all that the member stands on.
    Continues,
    /// It may be on another branch, and clients are told `limited`.
    BeginsAnew,
    Lacking,
}

impl Member {
    /// Lets the room take over, once it has caught up and holds all that this member has reported.
    pub async fn hand_over_to(&self, room: &RoomHandle) {
        let (mut summaries, mut views, mut survey) = (room.watch(), self.view.subscribe(), None);
        let mut fed_at = now().time;
        while self.is_in_charge() {
            summaries.mark_unchanged();
            views.mark_unchanged();
            let is_serving = room.summary().standing.is_serving();
            if !is_serving || !self.status().read_only {
                fed_at = now().time;
            }
            if is_serving {
                let is_stranded = now().since(fed_at) >= TIMERS.feed.member_stale;
                let so_far = Survey { is_stranded, ..survey.unwrap_or_default() };
                survey = self.try_to_hand_over(room, so_far).await.ok();
            }
            tokio::select! {
                _ = summaries.changed() => {}
                _ = views.changed() => {}
                () = sleep(TIMERS.feed.feed_round) => {}
            }
        }
    }

    async fn try_to_hand_over(
        &self,
        room: &RoomHandle,
        mut survey: Survey,
    ) -> Result<Survey, JobError> {
        // Our users need not wait for the bulk of the work.
        while survey.until + READ_AT_ONCE < self.view.borrow().progress.timeline.next {
            survey = self.read_on(survey).await?.0;
        }
        let _no_more_events = self.authoring.lock().await;
        survey.has_own_copies = self.services.hand_own_events_to(room).await? < Left::StateEvents;
        let (mut survey, view) = self.read_on(survey).await?;
        let seen = (view.progress.head_ids(), view.progress.timeline);
        if survey.until < seen.1.next {
            return Ok(survey);
        }
        let job = move |room: &mut LiveRoom| Ok((take_over(room, view, &mut survey)?, survey));
        let (handover, survey) = room.run(Priority::Live, job).await?;
        let Some(handover) = handover else { return Ok(survey) };
        let hand_over = move |member: &Inner, database: &mut Database, view: &mut View| {
            if (view.progress.head_ids(), view.progress.timeline) == seen {
                for id in survey.lacked.iter().map(|it| &it.0) {
                    links::note(member, database, id)?;
                }
                if let Some(refusal) = &survey.refusal {
                    give_up(member, database, view, refusal, true)?;
                }
                end_timeline(member, database, view, handover)?;
                member.services.context.refusals.take_over(&member.refusals);
            }
            Ok(survey)
        };
        Ok(self.write(hand_over).await?)
    }

    async fn read_on(&self, mut survey: Survey) -> Result<(Survey, View), JobError> {
        let read = move |member: &Inner, database: &mut Database, view: &View| {
            let start = survey.until.max(view.progress.timeline.first);
            survey.until = view.progress.timeline.next.min(start + READ_AT_ONCE);
            for position in start..survey.until {
                survey.blanks.extend(blank_at(member, database, position)?);
                let Some(entry) = entry_at(member, database, position)? else { continue };
                let approval =
                    Row::of(member, database, &entry.event.pdu.id())?.and_then(|it| it.approval());
                survey
                    .refused
                    .extend((approval == Some(Approval::Refused)).then(|| entry.event.pdu.id()));
                survey.lacked.push((entry.event.pdu.id(), entry.is_unmerged.then_some(position)));
            }
            Ok((survey, view.clone()))
        };
        Ok(self.read(read).await?)
    }
}

impl Progress {
    /// No ending but a refutation lets a room take over that may lack a ban which the member has shown.
    fn readiness(
        &self,
        unmerged: &[EventId],
        may_leave_heads: bool,
        has: impl Fn(&EventId) -> bool,
    ) -> Readiness {
        let has_all = |ids: &[EventId]| ids.iter().all(&has);
        let (has_heads, has_bans) = (has_all(&self.head_ids()), has_all(&self.ban_heads));
        // A server that was removed may never get more than the ancestors of its removal.
        let has_removal = self.last_readable.as_ref().is_none_or(|(last, _)| has_all(last));
        match &self.ending {
            None if has_heads && has_all(unmerged) => Readiness::Continues,
            None if may_leave_heads && has_bans => Readiness::BeginsAnew,
            Some(Ending::Removed(_) | Ending::Lost) if has_heads => Readiness::Continues,
            Some(Ending::Removed(_)) if has_removal || has_bans => Readiness::BeginsAnew,
            Some(Ending::Lost) if has_bans => Readiness::BeginsAnew,
            Some(Ending::Refuted) => Readiness::BeginsAnew,
            _ => Readiness::Lacking,
        }
    }
}

/// If the room is ready, gives it the member's last events, so that the room's first own event follows them.
/// The result lists the events that the member may lack: those in its gaps, and those that its heads do not lead to.
fn take_over(
    room: &mut LiveRoom,
    View { progress, outbox, .. }: View,
    Survey { until, blanks, lacked, refused, is_stranded, has_own_copies, refusal }: &mut Survey,
) -> Result<Option<Handover>, JobError> {
    lacked.retain(|(id, _)| room.position(id).is_none());
    // A room that got one of these only after the handover would show it a second time.
    let unmerged = lacked.iter().filter(|it| it.1.is_some_and(|at| at + HANDED_OVER >= *until));
    let unmerged = Vec::from_iter(unmerged.map(|it| it.0));
    let has = |id: &EventId| room.position(id).is_some();
    // The member's heads can be given up, but no state that it has acknowledged. Its messages stay owed.
    let may_leave_heads = *is_stranded && *has_own_copies && outgoing::fits_on(&outbox, has);
    let readiness = progress.readiness(&unmerged, may_leave_heads, has);
    member_erasures::hand_to(room)?;
    if readiness == Readiness::Lacking {
        return Ok(None);
    }
    refused.iter().try_for_each(|id| crate::policy::note_answer(room, id, false))?;
    match admit_outbox(room, &outbox) {
        Err(error) if error.retry_after().is_some() => return Ok(None),
        outcome => *refusal = outcome?,
    }
    let heads = progress.head_ids();
    let acknowledged = outbox[..outgoing::acknowledged(&outbox)].iter().map(|it| it.pdu.id());
    let reported = heads.iter().copied().chain(acknowledged);
    lacked.extend(reported.filter(|id| room.position(id).is_none()).map(|id| (id, None)));
    let limit = if readiness == Readiness::Continues { LARGEST_GAP } else { 0 };
    let between = |from: &[_], held: &[_]| room.events_between(from, held, limit, usize::MAX);
    let mut positions = BTreeSet::from_iter(between(&room.heads(), &heads));
    positions
        .extend(progress.moves.gaps().iter().flat_map(|gap| between(&gap.to.heads, &gap.base)));
    positions.extend(
        progress
            .moves
            .pending()
            .iter()
            .flat_map(|it| &it.events)
            .filter_map(|id| room.position(id)),
    );
    // The events of a branch that the member has left come again once the room merges it.
    let is_limited = positions.len() >= limit || !lacked.is_empty();
    let is_whole = |id: &&EventId| {
        room.position(id).is_some_and(|it| !room.lacks_content_at(it) && !room.is_redacted_at(it))
    };
    let others = positions.into_iter().map(|it| room.id_at(it)).filter(|id| !blanks.contains(id));
    let events = blanks.iter().filter(is_whole).copied().chain(others).collect();
    let newest = room.id_at(room.end().back(1));
    let (repeats, postponed) = Default::default();
    Ok(Some(Handover { events, repeats, postponed, first: 0, is_limited, newest }))
}

/// Takes our events as a witness would. Stops at one that is put off or refused at a gap, or that
/// can neither be taken nor stay owed.
fn admit_outbox(room: &mut LiveRoom, outbox: &[Outgoing]) -> Result<Option<Refusal>, JobError> {
    let Commitment { acknowledged, committed } = Commitment::of(outbox);
    let events = Vec::from_iter(outbox.iter().map(|it| &it.pdu));
    let unguarded = unguarded(room, &events, acknowledged);
    for (index, event) in events.into_iter().enumerate() {
        if room.position(&event.id()).is_some() {
            continue;
        }
        let obstacle = match event.prev_events().iter().all(|id| room.holds(id)) {
            false if index < committed => continue,
            false => Some("the room lacks its prev_events".to_owned()),
            true if index < committed => None,
            true => room.present().check(event).err().map(|it| it.to_string()),
        };
        if let Some(reason) = obstacle {
            return Ok(Some(Refusal { event: event.id(), reason, is_invalid: false }));
        }
        match (index >= unguarded).then(|| require_no_reset(room, event)) {
            Some(Err(error)) if error.is_forbidden() => {
                let (event, reason) = (event.id(), error.to_string());
                return Ok(Some(Refusal { event, reason, is_invalid: false }));
            }
            Some(Err(error)) => return Err(error),
            _ => _ = Delivery::new(Source::Operator).admit(room, Verified::own(event.clone()))?,
        }
    }
    Ok(None)
}

/// Puts the timeline's last events before those of the `handover` that it lacks, and ends the membership.
fn end_timeline(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    mut handover: Handover,
) -> io::Result<()> {
    // Clients have passed such an event without getting it, and the room may show it.
    handover.is_limited |= ledger::hides_any(member, database)?;
    let mut unseen = Vec::new();
    for id in handover.events {
        let row = Row::of(member, database, &id)?;
        let is_new = match &row {
            Some(row) => row.is_blank(),
            None => !has_had(member, database, &id)?,
        };
        unseen.extend(is_new.then_some((id, row.is_some())));
    }
    // Those whose parents the room lacks wait outside it.
    for event in view.outbox[..outgoing::committed(&view.outbox)].iter().map(|it| &it.pdu) {
        database.put(
            OWED,
            &member.tables.key(event.id().as_bytes()),
            event.to_json().as_bytes(),
        )?;
    }
    let extent = &mut view.progress.timeline;
    let (first, mut events) =
        (extent.first.max(extent.next.saturating_sub(HANDED_OVER)), Vec::new());
    for position in first..extent.next {
        let entry = entry_at(member, database, position)?;
        if let Some(hidden) = entry.as_ref().filter(|it| !it.event.is_shown)
            && position_of(member, database, &hidden.event.pdu.id())? > Some(position)
        {
            handover.postponed.push(events.len());
        }
        events.push(
            entry.map_or((member.create.id(), false), |it| (it.event.pdu.id(), it.is_repeat)),
        );
    }
    events.extend(unseen);
    let repeats = (0..events.len()).filter(|&index| events[index].1).collect();
    let events = events.into_iter().map(|it| it.0).collect();
    member.tables.erase_timeline(database)?;
    extent.first = extent.next;
    prune(member, database, extent, 0)?;
    view.progress.ending =
        Some(Ending::Resident(Handover { events, repeats, first, ..handover }.into()));
    (view.progress.moves, view.progress.new_blanks) = (Moves::default().into(), None);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::Readiness::{BeginsAnew, Continues, Lacking};
    use super::*;

    #[test]
    fn only_a_refutation_lets_a_room_take_over_that_lacks_the_member_s_bans() {
        let [head, ban, removal] = [0, 1, 2].map(|it| EventId::from_bytes([it; 32]));
        let rooms: [&[_]; 4] = [&[], &[removal], &[ban], &[ban, head]];
        let table = [
            (None, [Lacking, Lacking, Lacking, Continues]),
            (None, [Lacking, Lacking, BeginsAnew, Continues]),
            (Some(Ending::Lost), [Lacking, Lacking, BeginsAnew, Continues]),
            (Some(Ending::Removed(None)), [Lacking, BeginsAnew, BeginsAnew, Continues]),
            (Some(Ending::Refuted), [BeginsAnew; 4]),
        ];
        for (row, (ending, expected)) in table.into_iter().enumerate() {
            let is_stranded = row > 0;
            let (ban_heads, last_readable) = (vec![ban], Some((vec![removal], String::new())));
            let progress = Progress { ending, ban_heads, last_readable, ..Progress::at_head(head) };
            assert_eq!(
                rooms.map(|room| progress.readiness(&[], is_stranded, |id| room.contains(id))),
                expected
            );
        }
    }
}
