//! The newest events that a member has received, in the order in which they came.

use std::collections::HashSet;
use std::io;

use roomstate_certificate::JudgedEvent;
use roomstate_certificate::marks::Judgement;
use roomstate_event::{EventId, Pdu, server_of};
use roomstate_federation::now_ms;
use roomstate_protocol::feed::view::Entry as Marked;
use roomstate_store::Database;

use super::entries::{Entry, Row, entry_at, position_of, store};
use super::extent::{Cursor, Extent};
use super::ledger::{self, Change, Changes};
use super::passers::Return;
use super::progress::{ANCHORS, POSITIONS, Progress, TIMELINE};
use super::updates::Copies;
use super::{Inner, Member, MemberError, View, forgotten, reach, redactions, transactions};
use crate::policy_server::is_policy_entry;

const TIMELINE_STEP: u64 = 1000;

/// Some events of the timeline.
pub struct TimelinePage {
    pub events: Vec<JudgedEvent>,
    /// The position at which they begin.
    start: u64,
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
            let page = page(member, database, view, (from, limit))?;
            member.passers.lock().note_read(page.start..page.next.position);
            Ok(page)
        })
        .await
    }

    /// The events that the timeline's redactions name from a cursor on, and where it ends.
    pub(super) async fn redactions_since(
        &self,
        mut cursor: Cursor,
    ) -> Result<(Vec<EventId>, Cursor), MemberError> {
        let mut targets = Vec::new();
        loop {
            let read = move |member: &Inner, database: &mut Database, view: &View| {
                page(member, database, view, (Some(cursor), TIMELINE_STEP))
            };
            let page = self.read(read).await?;
            targets.extend(page.events.iter().filter_map(|event| event.pdu.redacts()));
            if std::mem::replace(&mut cursor, page.next) == cursor {
                return Ok((targets, cursor));
            }
        }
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

/// What [`Member::timeline`] gives, without counting as a reader.
pub(super) fn page(
    member: &Inner,
    database: &mut Database,
    view: &View,
    (from, limit): (Option<Cursor>, u64),
) -> io::Result<TimelinePage> {
    let Extent { epoch, first, next, .. } = view.progress.timeline;
    let wanted = match from {
        Some(from) => Some(from.position).filter(|it| view.progress.owns(from) && *it <= next),
        None => Some(next.saturating_sub(limit).max(first)),
    };
    let start = wanted.unwrap_or(first).max(first);
    let (end, mut events) = (next.min(start.saturating_add(limit)), Vec::new());
    for position in start..end {
        events.extend(entry_at(member, database, position)?.map(as_clients_see_it));
    }
    let is_limited = wanted != Some(start) || events.len() as u64 != end - start;
    let has_gap = view.progress.has_gap();
    Ok(TimelinePage { events, start, next: Cursor { epoch, position: end }, is_limited, has_gap })
}

/// An event that readers have had comes a second time only for its content, which a redaction may have erased since.
pub(super) fn as_clients_see_it(Entry { event, is_repeat, was_shown, .. }: Entry) -> JudgedEvent {
    let is_useless = is_repeat && was_shown && !event.pdu.is_whole();
    JudgedEvent { is_shown: event.is_shown && !is_useless, ..event }
}

/// How some marks have come.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Arrival<'a> {
    /// In the feed, under this certificate.
    Move(&'a [u8]),
    /// With this server's removal.
    LastPage,
    /// In a page, or for pending events. Newer events may lie in the timeline already.
    Late,
}

/// Stores the ledger's changes, and makes the timeline agree with them.
pub(super) fn follow_marks(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    (changes, copies): (&Changes, &Copies),
    arrival: Arrival,
) -> io::Result<()> {
    let (mut new, mut merged) = (Vec::new(), Vec::new());
    for id in ancestors_first(changes, copies) {
        let change @ Change { before, after } = changes.entries[&id];
        let row = if before.is_stored { Row::of(member, database, &id)? } else { None };
        let has_left = before.is_stored && row.is_none();
        if before != after && !has_left {
            ledger::save(member, database, &id, after)?;
        }
        if after.is_merged() && !before.is_merged() {
            copies.get(&id).inspect(|it| note_own_membership(member, it, after));
        }
        let entry = match row {
            Some(row) => {
                merged.extend((row.is_unmerged() && after.is_merged()).then_some(id));
                revise(member, database, view, (row, change), (id, copies))?
            }
            None if after.is_stored && !has_left => {
                first_entry(&view.progress, (id, after), copies, arrival)
            }
            None => None,
        };
        new.extend(entry.map(|it| (it, after)));
    }

    let extent = &mut view.progress.timeline;
    let may_repeat = |it: &Entry| Some(it.event.pdu.origin_server_ts()) <= extent.unknown_until_ms;
    if arrival == Arrival::Late && new.iter().any(|(it, _)| !it.is_repeat && may_repeat(it)) {
        extent.skip();
    }
    let anchor = (extent.next + new.len() as u64).saturating_sub(1);
    if let Arrival::Move(certificate) = arrival
        && !new.is_empty()
    {
        database.put(ANCHORS, &member.tables.key(anchor.to_be_bytes()), certificate)?;
    }
    for id in merged {
        if let Some(row) = Row::of(member, database, &id)? {
            row.mark_merged(member, database, anchor)?;
        }
    }
    for (entry, marked) in new {
        push(member, database, &mut view.progress, (Entry { anchor, ..entry }, marked), copies)?;
    }
    let keep = member.services.context.settings.limits.timeline_events;
    prune(member, database, &mut view.progress.timeline, keep)
}

/// The events of the changes. Whoever has sent the copies has chosen their order, which is kept where it can be.
fn ancestors_first(changes: &Changes, copies: &Copies) -> Vec<EventId> {
    let (mut ordered, mut seen) = (Vec::new(), HashSet::new());
    let all = copies.events.iter().map(Pdu::id).chain(changes.entries.keys().copied());
    let mut stack = Vec::from_iter(all.rev().map(|id| (id, false)));
    while let Some((id, has_parents_before)) = stack.pop() {
        if has_parents_before {
            ordered.push(id);
        } else if changes.entries.contains_key(&id) && seen.insert(id) {
            stack.push((id, true));
            stack.extend(
                copies.get(&id).into_iter().flat_map(Pdu::prev_events).map(|it| (*it, false)),
            );
        }
    }
    ordered
}

fn first_entry(
    progress: &Progress,
    (id, marked): (EventId, Marked),
    copies: &Copies,
    arrival: Arrival,
) -> Option<Entry> {
    let (copy, mark) = (copies.get(&id)?.clone(), marked.mark?);
    let event = JudgedEvent::new(
        copy,
        *copies.state_hashes.get(&id)?,
        mark.judgement != Judgement::Rejected,
    );
    Some(Entry {
        event: JudgedEvent { is_shown: marked.is_shown(), ..event },
        anchor: 0,
        is_redacted: false,
        is_unmerged: !mark.is_in,
        is_repeat: false,
        is_backfilled: arrival == Arrival::Late
            && mark.is_in
            && !progress.moves.heads().contains(&id),
        was_shown: false,
    })
}

/// Makes a stored event agree with its new entry. Returns it if clients must get it a second time.
fn revise(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    (row, Change { before, after }): (Row, Change),
    (id, copies): (EventId, &Copies),
) -> io::Result<Option<Entry>> {
    let whole = copies.get(&id).filter(|it| row.is_blank() && it.is_whole() && after.is_shown());
    let effect = |it: Marked| (it.is_shown(), it.reach(Judgement::RedactsAny));
    let is_due = whole.is_some() || effect(before) != effect(after);
    let Some(mut entry) = is_due.then(|| row.decode(member)).flatten() else { return Ok(None) };
    let is_shown_now = std::mem::replace(&mut entry.event.is_shown, after.is_shown());
    let again = |entry| Entry { is_repeat: true, is_unmerged: !after.is_merged(), ..entry };
    if let Some(copy) = whole {
        let event = JudgedEvent::new(copy.clone(), entry.event.state_hash, entry.event.is_accepted);
        return Ok(Some(again(Entry {
            event: JudgedEvent { is_shown: true, ..event },
            was_shown: true,
            ..entry
        })));
    }
    match (is_shown_now, after.is_shown()) {
        (false, true) => match member.passers.lock().show(row.position, entry.was_shown) {
            Return::InPlace => {}
            Return::Repeat => return Ok(Some(again(entry))),
            Return::Limited => view.progress.timeline.skip(),
        },
        (true, false) => entry.was_shown |= member.passers.lock().hide(row.position),
        _ => {}
    }
    if is_shown_now != after.is_shown() {
        store(member, database, row.position, &entry)?;
    }
    let reach = reach::of(member, database, copies, (&entry.event, after))?;
    if !redactions::has_obeyed(database, &entry.event.pdu, reach)?
        && redactions::obey(member, database, &entry.event.pdu, reach)?
    {
        // Whoever erases from the files of the whole state has passed the redaction.
        (view.progress.has_erased, view.progress.outdates_state_files) = (true, true);
    }
    Ok(None)
}

/// Appends an event, and carries it out if it is a redaction.
fn push(
    member: &Inner,
    database: &mut Database,
    Progress { timeline: extent, discretion, has_erased, has_policy, new_blanks, .. }: &mut Progress,
    (mut entry, marked): (Entry, Marked),
    copies: &Copies,
) -> io::Result<()> {
    discretion.note(&entry.event);
    *has_policy.get_or_insert(false) |=
        entry.event.is_accepted && is_policy_entry(&entry.event.pdu);
    transactions::note_returned(member, database, &entry.event)?;
    let reach = reach::of(member, database, copies, (&entry.event, marked))?;
    *has_erased |= redactions::obey(member, database, &entry.event.pdu, reach)?;
    entry.is_redacted = redactions::erase_if_covered(database, &mut entry.event)?;
    let key = member.tables.key(entry.event.pdu.id().as_bytes());
    database.put(POSITIONS, &key, &extent.next.to_be_bytes())?;
    store(member, database, extent.next, &entry)?;
    if entry.is_blank() {
        new_blanks.get_or_insert(extent.next..extent.next).end = extent.next + 1;
    }
    extent.next += 1;
    Ok(())
}

/// Deletes the oldest events, until `keep` are left.
pub(super) fn prune(
    member: &Inner,
    database: &mut Database,
    extent: &mut Extent,
    keep: u64,
) -> io::Result<()> {
    while extent.next - extent.first > keep {
        if let Some(Entry { event, .. }) = entry_at(member, database, extent.first)? {
            // One event that is dated far ahead must not put all later ones in doubt.
            let sent_ms = event.pdu.origin_server_ts().min(now_ms());
            extent.forgotten_until_ms = extent.forgotten_until_ms.max(sent_ms);
            let id = event.pdu.id();
            if position_of(member, database, &id)? == Some(extent.first) {
                ledger::save(member, database, &id, Marked::default())?;
                database.delete(POSITIONS, &member.tables.key(id.as_bytes()))?;
                forgotten::note(member, database, extent, (id, sent_ms))?;
            }
        }
        let key = member.tables.key(extent.first.to_be_bytes());
        database.delete(TIMELINE, &key)?;
        database.delete(ANCHORS, &key)?;
        member.passers.lock().forget(extent.first);
        extent.first += 1;
    }
    if keep == 0 {
        member.erased.notify_one();
    }
    Ok(())
}

/// Once a user's membership has changed, its entry must be asked for again.
fn note_own_membership(member: &Inner, pdu: &Pdu, marked: Marked) {
    let own_name = member.services.client.signing_key().server();
    if let Some(user) = pdu.state_key().filter(|user| server_of(user) == Some(own_name))
        && pdu.event_type() == "m.room.member"
        && marked.mark.is_some_and(|it| it.judgement != Judgement::Rejected)
        && member.known_entry("m.room.member", user).is_some_and(|known| known.id() != pdu.id())
    {
        member.known_entries.lock().remove(&("m.room.member".into(), user.into()));
    }
}

#[cfg(test)]
mod tests {
    use roomstate_certificate::Hash;
    use roomstate_event::{RoomVersion, Template};

    use super::*;

    #[test]
    fn an_event_that_came_blank_does_not_come_blank_again() {
        let is_shown = |pdu: Pdu, is_repeat, was_shown| {
            let event = JudgedEvent { is_shown: true, ..JudgedEvent::new(pdu, Hash::EMPTY, true) };
            as_clients_see_it(Entry {
                event,
                anchor: 0,
                is_redacted: false,
                is_unmerged: false,
                is_repeat,
                is_backfilled: false,
                was_shown,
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
        assert!(is_shown(whole.redacted(), false, true) && is_shown(whole.clone(), true, true));
        assert!(!is_shown(whole.redacted(), true, true));
        assert!(is_shown(whole.redacted(), true, false), "no reader has had it");
    }
}
