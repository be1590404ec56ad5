//! The redactions that a member obeys. Each erases its target, whenever and from whomever that
//! comes.

use std::collections::HashSet;
use std::io;

use roomstate_certificate::JudgedEvent;
use roomstate_event::{EventId, Pdu};
use roomstate_room::Reach;
use roomstate_store::Database;

use super::entries::{Entry, entry_at, entry_of, store};
use super::progress::REDACTED;
use super::{Cursor, Inner, Member, MemberError};
use crate::rooms::member_erasures::{self, ANY_ORIGIN};

impl Member {
    /// Whether a redaction that it has obeyed covers an event. It blocks.
    pub fn has_redacted(&self, event: &Pdu) -> io::Result<bool> {
        let records = &self.services.context.records;
        records
            .transact(|database| member_erasures::cover(database, event))
            .map_err(io::Error::other)
    }

    /// Waits until the timeline has changed since this was called.
    pub(crate) fn until_timeline_moves(&self) -> impl Future<Output = ()> {
        let seen = self.view.borrow().progress.timeline;
        self.until(move |view| (view.progress.timeline != seen).then_some(()))
    }

    /// Waits for redactions after a cursor whose targets are not in the timeline, and returns those
    /// targets. Without a cursor it begins at the timeline's start.
    pub(crate) async fn until_old_events_are_redacted(
        &self,
        cursor: &mut Option<Cursor>,
    ) -> Result<HashSet<EventId>, MemberError> {
        loop {
            let from = cursor.unwrap_or(Cursor { epoch: 0, position: 0 });
            let (targets, next) = self.redactions_since(from).await?;
            *cursor = Some(next);
            let keep_old = move |member: &Inner, database: &mut Database, _: &_| {
                let mut old = HashSet::new();
                for target in targets {
                    old.extend(entry_of(member, database, &target)?.is_none().then_some(target));
                }
                Ok(old)
            };
            match self.read(keep_old).await? {
                old if old.is_empty() => {}
                old => return Ok(old),
            }
            self.until(|view| (view.progress.timeline.next != next.position).then_some(())).await;
        }
    }
}

/// Gets erased content out of the write-ahead log of the server's records, and removes their damaged
/// copies once the loss is accepted.
pub(super) async fn keep_scrubbing(member: Member) {
    let context = &member.services.context;
    let mut losses = context.losses.watch();
    loop {
        // What is redacted after the end of a membership is not seen here.
        if member.ending().is_some() || member.view.borrow().progress.has_erased {
            let files = context.room_files.clone();
            let _ = crate::blocking::spawn(move || files.remove_accepted_copies(None)).await;
        }
        tokio::select! {
            () = member.erased.notified() => {}
            Ok(()) = losses.changed() => continue,
        }
        tokio::time::sleep(super::TIMERS.disk.scrub_delay).await;
        if !context.records.run(Database::scrub).await.unwrap_or(true) {
            member.erased.notify_one();
        }
    }
}

/// Erases a redaction's target, and notes the redaction in case its target comes later. Returns
/// whether it reaches anybody.
pub(super) fn obey(
    member: &Inner,
    database: &mut Database,
    redaction: &Pdu,
    reach: Reach,
) -> io::Result<bool> {
    let Some((target, origin)) = aim(redaction, reach) else { return Ok(false) };
    member_erasures::note(database, redaction, &target, origin)?;
    super::own_copies::erase_if_covered(member, database, &target)?;
    if let Some((position, mut entry)) = entry_of(member, database, &target)?
        && erase_if_covered(database, &mut entry.event)?
    {
        store(member, database, position, &Entry { is_redacted: true, ..entry })?;
    }
    // A target that has left the timeline may still be on the disk.
    member.erased.notify_one();
    Ok(true)
}

/// Whether obeying a redaction would erase nothing new.
pub(super) fn has_obeyed(
    database: &mut Database,
    redaction: &Pdu,
    reach: Reach,
) -> io::Result<bool> {
    let Some((target, origin)) = aim(redaction, reach) else { return Ok(true) };
    member_erasures::is_noted(database, redaction.room_id(), &target, origin)
}

/// A redaction's target, and the server that this must be from.
fn aim(redaction: &Pdu, reach: Reach) -> Option<(EventId, &str)> {
    let origin = match reach {
        Reach::Nobody => return None,
        Reach::OwnServer => redaction.origin(),
        Reach::Anybody => ANY_ORIGIN,
    };
    Some((redaction.redacts()?, origin))
}

/// Moves the rows of an earlier version, which name a redaction by its position in the timeline.
pub(super) fn move_earlier_rows(member: &Inner, database: &mut Database) -> io::Result<()> {
    let (tag, mut rows) = (member.tables.key([]), Vec::new());
    database.each(REDACTED, |key, position| {
        if let Some((target, origin)) =
            key.strip_prefix(&tag[..]).and_then(<[u8]>::split_first_chunk)
            && let Ok(position) = position.try_into().map(u64::from_be_bytes)
        {
            let origin = String::from_utf8_lossy(origin).into_owned();
            rows.push((position, EventId::from_bytes(*target), origin));
        }
    })?;
    for (position, target, origin) in rows {
        if let Some(Entry { event, .. }) = entry_at(member, database, position)? {
            member_erasures::note(database, &event.pdu, &target, &origin)?;
        }
    }
    member.tables.clear(database, REDACTED)
}

/// Drops an event's content if an obeyed redaction covers it, and says whether one does.
pub(super) fn erase_if_covered(
    database: &mut Database,
    JudgedEvent { pdu, .. }: &mut JudgedEvent,
) -> io::Result<bool> {
    let is_covered = member_erasures::cover(database, pdu)?;
    if is_covered {
        *pdu = pdu.redacted();
    }
    Ok(is_covered)
}
