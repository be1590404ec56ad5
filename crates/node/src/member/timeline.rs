//! The newest events that a member has received, in the order in which they came.

use std::collections::{BTreeSet, HashSet};
use std::io;

use roomstate_certificate::Link;
use roomstate_certificate::frame::SealedEvent;
use roomstate_event::{EventId, server_of};
use roomstate_federation::now_ms;
use roomstate_store::Database;

use super::entries::{Entry, Row, entry_at, position_of, store};
use super::extent::{Cursor, Extent};
use super::progress::{ANCHORS, POSITIONS, Progress, SECOND_LOOKS, TIMELINE};
use super::redactions::Reaches;
use super::{Inner, Member, MemberError, View, forgotten, redactions, suspects, transactions};
use crate::policy_server::is_policy_entry;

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
}

/// An event comes a second time only for its content, which a redaction may have erased since.
pub(super) fn as_clients_see_it(Entry { event, is_repeat, .. }: Entry) -> SealedEvent {
    SealedEvent { is_shown: event.is_shown && (!is_repeat || event.pdu.is_whole()), ..event }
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
            None if forgotten::contains(member, database, &event.pdu.id())? => {}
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
                new.push(SealedEvent { is_shown: old.event.is_shown, ..event });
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
    view.progress.unmerged_bans.retain(|_, ban| !ids.contains(ban));
    let is_brought = |id: &EventId| ids.contains(id) || cited.iter().any(|it| it.id == *id);
    if view.beyond_heads().any(|it| is_brought(&it.id())) {
        match arrival {
            Arrival::Frame(_) => view.confirm(member, database, is_brought)?,
            // A page may be of a branch that the heads have left, so the witnesses are asked.
            Arrival::Gap if view.progress.ending.is_none() => view.leaps += 1,
            Arrival::Gap | Arrival::LastPage => {
                view.confirm(member, database, is_brought)?;
                view.progress.own.note_jump();
            }
        }
    }
    let extent = &mut view.progress.timeline;
    let may_repeat = |it: &SealedEvent| Some(it.pdu.origin_server_ts()) <= extent.unknown_until_ms;
    if arrival == Arrival::Gap && new.iter().any(may_repeat) {
        extent.skip();
    }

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
            && !has_had(member, database, &event.pdu.id())?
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
    for event in events {
        let row = Row::of(member, database, &event.pdu.id())?.filter(Row::is_blank);
        let Some(old) = row.and_then(|row| row.decode(member)) else { continue };
        let anchor = view.progress.timeline.next;
        push(member, database, view, [Entry { event, anchor, is_repeat: true, ..old }], reaches)?;
    }
    Ok(())
}

pub(super) fn push(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    entries: impl IntoIterator<Item = Entry>,
    reaches: &Reaches,
) -> io::Result<()> {
    for mut entry in entries {
        suspects::note(member, database, view, &mut entry.event, reaches)?;
        let Progress { timeline: extent, discretion, has_erased, has_policy, .. } =
            &mut view.progress;
        discretion.note(&entry.event);
        let SealedEvent { pdu, record, .. } = &entry.event;
        *has_policy.get_or_insert(false) |= record.accepted && is_policy_entry(pdu);
        transactions::note_returned(member, database, &entry.event)?;
        if let Some(&Some(reach)) = reaches.get(&pdu.id()).filter(|_| member.may_obey(&entry.event))
        {
            *has_erased |= redactions::obey(member, database, &entry.event.pdu, reach)?;
        }
        entry.is_redacted = redactions::erase_if_covered(database, &mut entry.event)?;
        let key = member.tables.key(entry.event.pdu.id().as_bytes());
        database.put(POSITIONS, &key, &extent.next.to_be_bytes())?;
        store(member, database, extent.next, &entry)?;
        extent.next += 1;
    }
    let keep = member.services.context.settings.limits.timeline_events;
    prune(member, database, &mut view.progress.timeline, keep)
}

/// Those of `links` whose events the timeline has not had, or only as unmerged ones.
pub(super) fn unknown_among(
    member: &Inner,
    database: &mut Database,
    links: impl IntoIterator<Item = Link>,
) -> io::Result<BTreeSet<Link>> {
    let mut unknown = BTreeSet::new();
    for link in links {
        let is_known = match Row::of(member, database, &link.id)? {
            Some(row) => !row.is_unmerged(),
            None => forgotten::contains(member, database, &link.id)?,
        };
        unknown.extend((!is_known).then_some(link));
    }
    Ok(unknown)
}

/// Whether an event without a row has left the timeline before it was merged. Only such
/// a one keeps its position.
fn has_left_early(member: &Inner, database: &mut Database, id: &EventId) -> io::Result<bool> {
    Ok(position_of(member, database, id)?.is_some())
}

/// Whether an event without a row is known to have had one.
pub(super) fn has_had(member: &Inner, database: &mut Database, id: &EventId) -> io::Result<bool> {
    Ok(has_left_early(member, database, id)? || forgotten::contains(member, database, id)?)
}

/// Deletes the oldest events, until `keep` are left.
pub(super) fn prune(
    member: &Inner,
    database: &mut Database,
    extent: &mut Extent,
    keep: u64,
) -> io::Result<()> {
    while extent.next - extent.first > keep {
        if let Some(Entry { event, is_unmerged, .. }) = entry_at(member, database, extent.first)? {
            // One event that is dated far ahead must not put all later ones in doubt.
            let sent_ms = event.pdu.origin_server_ts().min(now_ms());
            extent.forgotten_until_ms = extent.forgotten_until_ms.max(sent_ms);
            let id = event.pdu.id();
            if !event.is_shown {
                database.delete(SECOND_LOOKS, &member.tables.key(id.as_bytes()))?;
            }
            // The frame that merges it brings it a second time, and with it the way to its ancestors.
            if !is_unmerged && position_of(member, database, &id)? == Some(extent.first) {
                database.delete(POSITIONS, &member.tables.key(id.as_bytes()))?;
                forgotten::note(member, database, extent, (id, sent_ms))?;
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
            let event = SealedEvent { is_shown: true, ..SealedEvent::new(pdu, record) };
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
