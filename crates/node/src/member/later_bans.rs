//! Hiding the stored messages that evade a ban, a kick or a mute which came after them.
//!
//! A message is judged when it arrives, and a client may read it much later. The timeline only tells which
//! messages are suspect. Those are judged like a page of old events, since the restriction may have lost.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use roomstate_certificate::frame::{Frame, SealedEvent};
use roomstate_event::{EventId, Pdu};
use roomstate_protocol::feed::wire::MAX_CHUNKS;
use roomstate_store::Database;

use super::entries::{Entry, entry_at, entry_of, position_of};
use super::progress::{Progress, RESTRICTIONS};
use super::{Inner, Member, MemberError};
use crate::rooms::{Levels, membership_of, restricts};

const MEMBER: &str = "m.room.member";
/// The target of power levels.
const EVERYBODY: &str = "";
/// After reading so many of the timeline's events for one page, all that is not cleared is suspect.
const MOST_READ: usize = 2048;

impl Member {
    /// Hides those of some events of the timeline that have turned out to evade a restriction.
    pub async fn hide_evading(&self, mut events: Vec<&mut SealedEvent>) -> Result<(), MemberError> {
        // A redaction that was shown has erased its target.
        events
            .retain(|it| it.is_shown && it.pdu.state_key().is_none() && it.pdu.redacts().is_none());
        if events.is_empty() {
            return Ok(());
        }
        let messages = Vec::from_iter(events.iter().map(|it| it.pdu.clone()));
        let suspects = self.read(move |member, database, _| suspects(member, database, &messages));
        let suspects = suspects.await?;
        events.retain(|it| suspects.contains(&it.pdu.id()));
        if events.is_empty() { Ok(()) } else { Box::pin(self.judge_again(events)).await }
    }

    async fn judge_again(&self, messages: Vec<&mut SealedEvent>) -> Result<(), MemberError> {
        let progress = self.view.borrow().progress.clone();
        let events = messages.iter().map(|it| SealedEvent::clone(it)).collect();
        let mut page =
            Frame { events, power_levels: progress.power_levels, of_former_members: Vec::new() };
        if progress.ending.is_none() {
            // Anybody who once had power can make messages suspect, so a member that says it is stale
            // still gives its timeline.
            let judged = self.judge_by_heads(&progress, &mut page).await;
            judged.or_else(|error| self.status().stale.then_some(()).ok_or(error))?;
        } else {
            // Nobody need ever answer a removed server again, and its timeline must stay readable.
            let last = progress.last_readable.unwrap_or_default().0;
            let _ = self.judge_last_page(&last, &mut page).await;
        }
        messages
            .into_iter()
            .zip(page.events)
            .for_each(|(it, judged)| it.is_shown = judged.is_shown);
        Ok(())
    }

    async fn judge_by_heads(
        &self,
        progress: &Progress,
        page: &mut Frame,
    ) -> Result<(), MemberError> {
        let (at, state_hash) = (&progress.at(), progress.parsed_state_hash()?);
        let senders = BTreeSet::from_iter(page.events.iter().map(|it| it.pdu.sender()));
        let keys = Vec::from_iter(senders.into_iter().map(|it| (MEMBER.into(), it.into())));
        for keys in keys.chunks(MAX_CHUNKS) {
            let entries = self.proven_entries(at, state_hash, keys).await?;
            for entry in entries.iter().filter(|it| membership_of(it).as_deref() != Some("join")) {
                let sent =
                    page.events.iter().filter(|it| entry.state_key() == Some(it.pdu.sender()));
                page.of_former_members.extend(sent.map(|it| (it.pdu.id(), Some(entry.id()))));
            }
        }
        self.hide_backdated(at, state_hash, page).await
    }
}

/// Lists an event of the timeline under its target, if it can forbid a message.
pub(super) fn note(
    member: &Inner,
    database: &mut Database,
    position: u64,
    event: &SealedEvent,
) -> io::Result<()> {
    target_of(event)
        .map_or(Ok(()), |it| database.put(RESTRICTIONS, &key(member, it, position), &[]))
}

/// Undoes [`note`], for an event that leaves the timeline.
pub(super) fn forget(
    member: &Inner,
    database: &mut Database,
    position: u64,
    event: &SealedEvent,
) -> io::Result<()> {
    target_of(event).map_or(Ok(()), |it| database.delete(RESTRICTIONS, &key(member, it, position)))
}

fn target_of(SealedEvent { pdu, record, .. }: &SealedEvent) -> Option<&str> {
    let can_silence = matches!(pdu.event_type(), MEMBER | "m.room.power_levels");
    pdu.state_key().filter(|_| record.accepted && can_silence && restricts(pdu))
}

fn key(member: &Inner, target: &str, position: u64) -> Vec<u8> {
    let length = (target.len() as u16).to_be_bytes();
    member.tables.key([&length, target.as_bytes(), &position.to_be_bytes()].concat())
}

/// The messages that a restriction forbids which was merged after they came, unless the timeline shows
/// that it descends from them.
fn suspects(
    member: &Inner,
    database: &mut Database,
    messages: &[Pdu],
) -> io::Result<BTreeSet<EventId>> {
    let mut by_target = BTreeMap::from([(EVERYBODY, Vec::from_iter(messages))]);
    messages.iter().for_each(|it| by_target.entry(it.sender()).or_default().push(it));
    let (mut suspects, mut reads_left) = (BTreeSet::new(), 0..MOST_READ);
    for (target, messages) in by_target.into_iter().rev() {
        let ([first, last], mut listed) =
            ([0, u64::MAX].map(|it| key(member, target, it)), Vec::new());
        database.each_in(RESTRICTIONS, &first[..]..&last[..], |key, _| {
            listed.extend(key.last_chunk().copied().map(u64::from_be_bytes));
        })?;
        let mut placed = BTreeMap::new();
        for message in messages.into_iter().filter(|_| !listed.is_empty()) {
            placed.extend(position_of(member, database, &message.id())?.map(|it| (it, message)));
        }
        let Some(&oldest) = placed.keys().next() else { continue };
        // Power levels concern every page, so those from long before it are not read.
        listed.retain(|it| target != EVERYBODY || it + MOST_READ as u64 > oldest);
        for position in listed {
            if reads_left.next().is_none() {
                suspects.extend(placed.values().map(|it| it.id()));
                break;
            }
            let entry = entry_at(member, database, position)?
                .filter(|it| it.event.is_shown && !it.is_unmerged);
            let Some(Entry { event: SealedEvent { pdu, .. }, anchor, .. }) = entry else {
                continue;
            };
            let levels = Levels { levels: Some(&pdu), create: &member.create };
            let forbidden = placed.range(..=anchor).map(|it| it.1).filter(|it| {
                target != EVERYBODY || !levels.lets_send(it.sender(), it.event_type())
            });
            let forbidden = forbidden.map(|it| it.id()).collect();
            suspects.extend(not_below(
                member,
                database,
                &pdu,
                (forbidden, oldest),
                &mut reads_left,
            )?);
        }
    }
    Ok(suspects)
}

/// Those of some events to which no path from `event` is found in the timeline since the position `oldest`.
fn not_below(
    member: &Inner,
    database: &mut Database,
    event: &Pdu,
    (mut sought, oldest): (BTreeSet<EventId>, u64),
    reads_left: &mut std::ops::Range<usize>,
) -> io::Result<BTreeSet<EventId>> {
    let (mut unvisited, mut seen) = (event.prev_events().to_vec(), BTreeSet::new());
    while let Some(id) = unvisited.pop().filter(|_| !sought.is_empty()) {
        sought.remove(&id);
        if seen.insert(id)
            && reads_left.next().is_some()
            && let Some((position, entry)) = entry_of(member, database, &id)?
            && position > oldest
        {
            unvisited.extend(entry.event.pdu.prev_events());
        }
    }
    Ok(sought)
}
