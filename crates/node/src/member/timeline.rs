//! The newest events that a member has received, in the order in which they came.

use std::collections::{BTreeSet, HashSet};
use std::io;

use roomstate_certificate::Link;
use roomstate_certificate::frame::SealedEvent;
use roomstate_event::{EventId, server_of};
use roomstate_federation::now_ms;
use roomstate_store::Database;

use super::ending::{Ending, Handover};
use super::entries::{Entry, Row, blank_at, entry_at, position_of, store};
use super::extent::{Cursor, Extent, LARGEST_GAP};
use super::progress::{ANCHORS, POSITIONS, Progress, TIMELINE, ids_of};
use super::redactions::Reaches;
use super::{Inner, Member, MemberError, View, outgoing, redactions, transactions};
use crate::keys::Verified;
use crate::policy_server::is_policy_entry;
use crate::rooms::member_erasures;
use crate::{Delivery, JobError, LiveRoom, Priority, RoomHandle, Source};

/// How many of its last events a member hands over when it becomes a resident.
const HANDED_OVER: usize = 1024;

/// Some events of the timeline.
pub struct TimelinePage {
    pub events: Vec<SealedEvent>,
    pub next: Cursor,
    /// Whether events between the cursor that was given and these are missing.
    pub is_limited: bool,
    /// Whether a gap was open when they were read.
    pub has_gap: bool,
}

impl Member {
    /// Up to `limit` events from a cursor on. Without a cursor, the newest.
    pub async fn timeline(
        &self,
        from: Option<Cursor>,
        limit: u64,
    ) -> Result<TimelinePage, MemberError> {
        self.read(move |member, database, view| {
            let Extent { epoch, first, next, .. } = view.progress.timeline;
            let wanted = match from {
                Some(from) => {
                    Some(from.position).filter(|it| view.progress.owns(from) && *it <= next)
                }
                None => Some(next.saturating_sub(limit).max(first)),
            };
            let start = wanted.unwrap_or(first).max(first);
            let (end, mut events) = (next.min(start.saturating_add(limit)), Vec::new());
            for position in start..end {
                events.extend(entry_at(member, database, position)?.map(as_clients_see_it));
            }
            let is_limited = wanted != Some(start) || events.len() as u64 != end - start;
            let has_gap = view.progress.gaps.iter().any(Option::is_some);
            Ok(TimelinePage { events, next: Cursor { epoch, position: end }, is_limited, has_gap })
        })
        .await
    }

    /// Waits until the timeline has gone beyond a cursor, or the membership has ended.
    pub async fn until_beyond(&self, cursor: Cursor) {
        self.until(|View { progress, .. }| {
            (progress.timeline.next != cursor.position || progress.ending.is_some()).then_some(())
        })
        .await;
    }

    /// Whether a cursor belongs to this timeline.
    pub fn owns(&self, cursor: Cursor) -> bool {
        self.view.borrow().progress.owns(cursor)
    }

    /// Lets the room take over, once it has caught up and holds all that this member has reported.
    pub async fn hand_over_to(&self, room: &RoomHandle) {
        let (mut summaries, mut views) = (room.watch(), self.view.subscribe());
        while self.is_in_charge() {
            summaries.mark_unchanged();
            views.mark_unchanged();
            if room.summary().standing.is_serving() {
                self.try_to_hand_over(room).await;
            }
            tokio::select! {
                _ = summaries.changed() => {}
                _ = views.changed() => {}
            }
        }
    }

    async fn try_to_hand_over(&self, room: &RoomHandle) {
        let _no_more_events = self.authoring.lock().await;
        let Ok((view, unmerged)) = self.read(with_unmerged).await else { return };
        let Ok(blanks) = self.read(all_blanks).await else { return };
        let Ok(mut linked) = self.read(super::links::in_timeline).await else { return };
        let seen = (view.progress.head_ids(), view.progress.timeline);
        let job = move |room: &mut LiveRoom| {
            member_erasures::hand_to(room)?;
            let is_whole = |id: &EventId| {
                room.position(id)
                    .is_some_and(|it| !room.lacks_content_at(it) && !room.is_redacted_at(it))
            };
            let whole = Vec::from_iter(blanks.iter().copied().filter(is_whole));
            let Some((mut lacking, newest)) = take_over(room, view, &unmerged)? else {
                return Ok(None);
            };
            lacking.retain(|id| !blanks.contains(id));
            linked.retain(|id| room.position(id).is_none());
            Ok(Some(([whole, lacking].concat(), newest, linked)))
        };
        let Ok(Some((lacking, newest, linked))) = room.run(Priority::Live, job).await else {
            return;
        };
        let hand_over = move |member: &Inner, database: &mut Database, view: &mut View| {
            if (view.progress.head_ids(), view.progress.timeline) != seen {
                return Ok(());
            }
            linked.iter().try_for_each(|id| super::links::note(member, database, id))?;
            end_timeline(member, database, view, lacking, newest)
        };
        let _ = self.write(hand_over).await;
    }
}

/// An event comes a second time only for its content, which a redaction may have erased since.
pub(super) fn as_clients_see_it(Entry { event, is_repeat, .. }: Entry) -> SealedEvent {
    SealedEvent { is_shown: event.is_shown && (!is_repeat || event.pdu.is_whole()), ..event }
}

/// The view, and those of the last events that came unmerged. A room that got one of them only
/// after the handover would show it a second time.
fn with_unmerged(
    member: &Inner,
    database: &mut Database,
    view: &View,
) -> io::Result<(View, Vec<EventId>)> {
    let (Extent { first, next, .. }, mut ids) = (view.progress.timeline, Vec::new());
    for position in next.saturating_sub(HANDED_OVER as u64).max(first)..next {
        let entry = entry_at(member, database, position)?.filter(|entry| entry.is_unmerged);
        ids.extend(entry.map(|entry| entry.event.pdu.id()));
    }
    Ok((view.clone(), ids))
}

/// The events that came without their content. The room gives those again that it has whole.
fn all_blanks(
    member: &Inner,
    database: &mut Database,
    view: &View,
) -> io::Result<BTreeSet<EventId>> {
    let (Extent { first, next, .. }, mut ids) = (view.progress.timeline, BTreeSet::new());
    for position in first..next {
        ids.extend(blank_at(member, database, position)?.map(|link| link.id));
    }
    Ok(ids)
}

/// If the room holds the member's heads and `unmerged` events, gives it the member's last events, so that the room's
/// first own event follows them. Returns the events that the member may lack, which are those in
/// its gap and those that its heads do not lead to, and the room's newest.
fn take_over(
    room: &mut LiveRoom,
    View { progress, outbox, .. }: View,
    unmerged: &[EventId],
) -> Result<Option<(Vec<EventId>, EventId)>, JobError> {
    // A server that was removed may never get its old heads.
    let has_heads = progress.head_ids().iter().all(|id| room.position(id).is_some());
    let (heads, unmerged) = match progress.ending {
        None => (&progress.head_ids(), unmerged),
        Some(Ending::Removed(_)) if has_heads => (&progress.head_ids(), &[][..]),
        Some(_) => (&Vec::new(), unmerged),
    };
    if !heads.is_empty() && heads.iter().chain(unmerged).any(|id| room.position(id).is_none()) {
        return Ok(None);
    }
    let committed = outgoing::committed(&outbox);
    for (index, event) in outbox.into_iter().map(|event| event.pdu).enumerate() {
        if room.position(&event.id()).is_none()
            && (index < committed || room.present().check(&event).is_ok())
        {
            let _ = Delivery::new(Source::Operator).admit(room, Verified::own(event))?;
        }
    }
    let limit = if heads.is_empty() { 0 } else { LARGEST_GAP };
    let between = |from: &[_], held: &[_]| room.events_between(from, held, limit, usize::MAX);
    let mut positions = BTreeSet::from_iter(between(&room.heads(), heads));
    let gaps = progress.gaps.iter().flatten();
    if let Some(earliest) = gaps.clone().min_by_key(|gap| gap.opened_at) {
        positions.extend(gaps.flat_map(|gap| between(&ids_of(&gap.from.seals), &earliest.held)));
    }
    let lacking = positions.into_iter().map(|position| room.id_at(position)).collect();
    Ok(Some((lacking, room.id_at(room.end().back(1)))))
}

fn end_timeline(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    lacking: Vec<EventId>,
    newest: EventId,
) -> io::Result<()> {
    let (is_limited, mut unseen) = (lacking.len() >= LARGEST_GAP, Vec::new());
    for id in lacking {
        let is_new = match Row::of(member, database, &id)? {
            Some(row) => row.is_blank(),
            None => !has_left_early(member, database, &id)?,
        };
        unseen.extend(is_new.then_some(id));
    }
    let extent = &mut view.progress.timeline;
    prune(member, database, extent, HANDED_OVER as u64)?;
    let (first, mut events) = (extent.first, Vec::new());
    for position in first..extent.next {
        let entry = entry_at(member, database, position)?;
        events.push(entry.map_or(member.create.id(), |entry| entry.event.pdu.id()));
    }
    events.extend(unseen);
    prune(member, database, extent, 0)?;
    view.progress.ending =
        Some(Ending::Resident(Handover { events, first, is_limited, newest }.into()));
    view.progress.gaps = Default::default();
    Ok(())
}

/// How some events have come.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Arrival<'a> {
    /// In the feed, under this certificate.
    Frame(&'a [u8]),
    /// With this server's removal.
    LastPage,
    /// In a page for a gap.
    Gap,
}

/// Appends those of the proven `events` that are new, and carries out the redactions among them.
/// Returns the `prev_events` of the new ones that the timeline does not have.
pub(super) fn append(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    (events, reaches): (Vec<SealedEvent>, &Reaches),
    arrival: Arrival,
) -> io::Result<BTreeSet<Link>> {
    let (mut new, mut merged, mut repeats) = (Vec::new(), Vec::new(), HashSet::new());
    for event in events {
        match Row::of(member, database, &event.pdu.id())? {
            None => {
                let is_shown =
                    event.is_shown && !has_left_early(member, database, &event.pdu.id())?;
                new.push(SealedEvent { is_shown, ..event });
            }
            Some(row) if row.is_unmerged() => merged.push((row, event)),
            // A resident had blanked it. Clients get it again.
            Some(row) if row.is_blank() && event.pdu.is_whole() => {
                let Some(old) = row.decode(member) else { continue };
                repeats.insert(event.pdu.id());
                new.push(SealedEvent { pdu: event.pdu, ..old.event });
            }
            Some(_) => {}
        }
    }
    let (mut ids, mut cited) = (HashSet::new(), BTreeSet::<Link>::new());
    for event in new.iter().chain(merged.iter().map(|(_, event)| event)) {
        ids.insert(event.pdu.id());
        cited.extend(&event.record.prev);
        note_own_membership(member, event);
    }
    cited.retain(|link| !ids.contains(&link.id));
    view.confirm(member, database, |id| ids.contains(id) || cited.iter().any(|it| it.id == *id))?;

    let anchor = (view.progress.timeline.next + new.len() as u64).saturating_sub(1);
    if let Arrival::Frame(certificate) = arrival
        && !new.is_empty()
    {
        database.put(ANCHORS, &member.tables.key(anchor.to_be_bytes()), certificate)?;
    }
    merged.into_iter().try_for_each(|(row, _)| row.mark_merged(member, database, anchor))?;
    let entry = |event: SealedEvent| {
        let is_repeat = repeats.contains(&event.pdu.id());
        let is_backfilled = arrival == Arrival::Gap && !is_repeat;
        Entry { event, anchor, is_redacted: false, is_unmerged: false, is_repeat, is_backfilled }
    };
    push(member, database, view, new.into_iter().map(entry), reaches)?;
    unknown_among(member, database, cited)
}

/// A frame's events, but for those that may be history from before the join or the timeline's start, which
/// a feeder can prove as well as news. If the heads need them, they come in a gap, where the witnesses are asked.
pub(super) fn without_possible_replays(
    member: &Inner,
    database: &mut Database,
    View { progress, .. }: &View,
    events: Vec<SealedEvent>,
) -> io::Result<Vec<SealedEvent>> {
    let (mut kept, mut ids) = (Vec::new(), HashSet::<EventId>::from_iter(progress.head_ids()));
    for event in events {
        let parents = event.pdu.prev_events();
        let mut is_recent = event.pdu.origin_server_ts() >= progress.joined_ms;
        for parent in parents {
            is_recent = is_recent || position_of(member, database, parent)?.is_some();
        }
        if is_recent && !progress.timeline.may_have_forgotten(&event.pdu)
            || parents.iter().any(|parent| ids.contains(parent))
        {
            ids.insert(event.pdu.id());
            kept.push(event);
        }
    }
    Ok(kept)
}

/// Appends those that are new of some proven events that the heads do not lead to.
pub(super) fn append_unmerged(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    events: Vec<SealedEvent>,
    reaches: &Reaches,
) -> io::Result<()> {
    let (anchor, mut new) = (view.progress.timeline.next, Vec::new());
    for event in events {
        if !view.progress.timeline.may_have_forgotten(&event.pdu)
            && position_of(member, database, &event.pdu.id())?.is_none()
        {
            new.push(Entry {
                event,
                anchor,
                is_redacted: false,
                is_unmerged: true,
                is_repeat: false,
                is_backfilled: false,
            });
        }
    }
    push(member, database, view, new, reaches)
}

/// Appends a second time those of some whole events that the timeline has only without content.
pub(super) fn repeat_with_content(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    events: Vec<SealedEvent>,
    reaches: &Reaches,
) -> io::Result<()> {
    for SealedEvent { pdu, is_shown, .. } in events {
        let row = Row::of(member, database, &pdu.id())?.filter(Row::is_blank);
        let Some(old) = row.and_then(|row| row.decode(member)) else { continue };
        let (event, anchor) =
            (SealedEvent { pdu, is_shown, ..old.event }, view.progress.timeline.next);
        push(member, database, view, [Entry { event, anchor, is_repeat: true, ..old }], reaches)?;
    }
    Ok(())
}

fn push(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    entries: impl IntoIterator<Item = Entry>,
    reaches: &Reaches,
) -> io::Result<()> {
    let Progress { timeline: extent, discretion, has_erased, has_policy, .. } = &mut view.progress;
    for mut entry in entries {
        discretion.note(&entry.event);
        let SealedEvent { pdu, record, .. } = &entry.event;
        *has_policy.get_or_insert(false) |= record.accepted && is_policy_entry(pdu);
        transactions::note_returned(member, database, &entry.event)?;
        if let Some(&reach) = reaches.get(&entry.event.pdu.id()).filter(|_| entry.event.is_shown) {
            *has_erased |= redactions::obey(member, database, &entry.event.pdu, reach)?;
        }
        entry.is_redacted = redactions::erase_if_covered(database, &mut entry.event)?;
        let key = member.tables.key(entry.event.pdu.id().as_bytes());
        database.put(POSITIONS, &key, &extent.next.to_be_bytes())?;
        store(member, database, extent.next, &entry)?;
        extent.next += 1;
    }
    prune(member, database, extent, member.services.context.settings.limits.timeline_events)
}

/// Those of `links` whose events the timeline does not have, or has only as unmerged ones.
pub(super) fn unknown_among(
    member: &Inner,
    database: &mut Database,
    links: impl IntoIterator<Item = Link>,
) -> io::Result<BTreeSet<Link>> {
    let mut unknown = BTreeSet::new();
    for link in links {
        let row = Row::of(member, database, &link.id)?;
        unknown.extend(row.is_none_or(|row| row.is_unmerged()).then_some(link));
    }
    Ok(unknown)
}

/// Whether an event without a row has left the timeline before or soon after it was merged. Only such
/// a one keeps its position.
fn has_left_early(member: &Inner, database: &mut Database, id: &EventId) -> io::Result<bool> {
    Ok(position_of(member, database, id)?.is_some())
}

/// Deletes the oldest events, until `keep` are left.
pub(super) fn prune(
    member: &Inner,
    database: &mut Database,
    extent: &mut Extent,
    keep: u64,
) -> io::Result<()> {
    while extent.next - extent.first > keep {
        if let Some(Entry { event, anchor, is_unmerged, .. }) =
            entry_at(member, database, extent.first)?
        {
            // One event that is dated far ahead must not put all later ones in doubt.
            let sent_ms = event.pdu.origin_server_ts().min(now_ms());
            extent.forgotten_until_ms = extent.forgotten_until_ms.max(sent_ms);
            // The frame that merges it, or a gap that is open by then, brings it a second time.
            let may_return =
                is_unmerged || keep > 0 && anchor.saturating_sub(extent.first) > keep / 2;
            if !may_return && position_of(member, database, &event.pdu.id())? == Some(extent.first)
            {
                database.delete(POSITIONS, &member.tables.key(event.pdu.id().as_bytes()))?;
            }
        }
        let key = member.tables.key(extent.first.to_be_bytes());
        database.delete(TIMELINE, &key)?;
        database.delete(ANCHORS, &key)?;
        extent.first += 1;
    }
    if keep == 0 {
        member.erased.notify_one();
    }
    Ok(())
}

/// Once a user's membership has changed, its entry must be asked for again.
fn note_own_membership(member: &Inner, SealedEvent { pdu, record, .. }: &SealedEvent) {
    let own_name = member.services.client.signing_key().server();
    if let Some(user) = pdu.state_key().filter(|user| server_of(user) == Some(own_name))
        && pdu.event_type() == "m.room.member"
        && record.accepted
        && member.known_entry("m.room.member", user).is_some_and(|known| known.id() != pdu.id())
    {
        member.known_entries.lock().remove(&("m.room.member".into(), user.into()));
    }
}

#[cfg(test)]
mod tests {
    use roomstate_certificate::{Hash, Record, Roots};
    use roomstate_event::{Pdu, RoomVersion, Template};

    use super::*;

    #[test]
    fn an_event_that_came_blank_does_not_come_blank_again() {
        let is_shown = |pdu: Pdu, is_repeat| {
            let before = Roots { state: Hash::EMPTY, closure: Hash::EMPTY, entries: 0 };
            let (key, height, depth, power_levels, skip, prev, auth) = Default::default();
            let (id, accepted) = (pdu.id(), true);
            let record =
                Record { id, accepted, before, key, height, depth, power_levels, skip, prev, auth };
            let event = SealedEvent { pdu, record, is_shown: true };
            as_clients_see_it(Entry {
                event,
                anchor: 0,
                is_redacted: false,
                is_unmerged: false,
                is_repeat,
                is_backfilled: false,
            })
            .is_shown
        };
        let message = Template {
            room_id: "!room:a".into(),
            sender: "@me:a".into(),
            event_type: "m.room.message".into(),
            content: r#"{"body":"hello"}"#.into(),
            ..Template::default()
        };
        let whole = message.build(RoomVersion::V11).unwrap();
        assert!(is_shown(whole.redacted(), false) && is_shown(whole.clone(), true));
        assert!(!is_shown(whole.redacted(), true));
    }
}
