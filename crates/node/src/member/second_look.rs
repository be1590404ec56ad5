//! Judging stored events again, in the background, so that neither the feed nor a reader waits for witnesses.
//!
//! A message may come before the ban, kick or mute that it evades, or while that is shown and not merged. And
//! only the witnesses can judge a redaction that may evade a kick.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;
use std::time::Duration;

use roomstate_certificate::frame::{SealedEvent, is_message};
use roomstate_event::{EventId, Pdu};
use roomstate_federation::now;
use roomstate_store::Database;
use tokio::time::sleep;

use super::entries::{Entry, entry_at, entry_of, store};
use super::progress::{Progress, SECOND_LOOKS};
use super::redactions::{self, Reaches};
use super::suspects::{self, Reason};
use super::{Inner, Member, MemberError, TIMERS, View, timeline};
use crate::rooms::Levels;

/// How many entries are read at once. All rooms wait meanwhile.
const READ_AT_ONCE: u64 = 1024;
/// Any moderator can have the timeline searched, so a pause follows that is this many times as long.
const REST_AFTER_LOOK: u32 = 10;

/// Looks whenever the list or the heads have changed.
pub(super) async fn keep_looking(member: &Member) {
    let mut last = None;
    loop {
        let is_due = |View { second_looks, progress, .. }: &View| {
            let present = Some(((*second_looks)?, progress.head_ids()));
            (progress.ending.is_none() && present != last).then_some(())
        };
        member.until(is_due).await;
        let began = now().time;
        last = Box::pin(member.look_again()).await.ok();
        let least = if last.is_some() { Duration::ZERO } else { TIMERS.feed.member_gap };
        sleep((now().since(began) * REST_AFTER_LOOK).clamp(least, TIMERS.feed.member_patience))
            .await;
    }
}

impl Member {
    /// Returns the list's version and the heads, as they were at the start.
    async fn look_again(&self) -> Result<(u64, Vec<EventId>), MemberError> {
        let (listed, view) = self.read(read_list).await?;
        let (progress, mut asked, mut restrictions) = (&view.progress, HashMap::new(), Vec::new());
        let is_merged =
            |(reason, entry): &(Reason, Entry)| *reason == Reason::Restricts && !entry.is_unmerged;
        let (has_restriction, mut waits) = (listed.iter().any(is_merged), false);
        for (reason, Entry { event, is_unmerged, .. }) in listed {
            match reason {
                Reason::Restricts if is_unmerged => waits = true,
                Reason::Restricts => restrictions.push(event.pdu),
                Reason::Withheld if progress.unmerged_bans.contains_key(event.pdu.sender()) => {
                    waits = true
                }
                Reason::Hidden if !has_restriction => {}
                _ => _ = asked.insert(event.pdu.id(), (reason, event)),
            }
        }
        for event in self.evading(progress, &restrictions).await? {
            asked.entry(event.pdu.id()).or_insert((Reason::Hidden, event));
        }
        let mut asked = Vec::from_iter(asked.into_values());
        asked.sort_by_key(|(_, it)| (it.record.height, it.pdu.id()));
        let events = asked.iter_mut().map(|(_, event)| event).collect();
        let mut reaches = self.have_judged(&progress.head_ids(), events).await?;
        if !reaches.is_empty() {
            let (state, events) =
                (progress.parsed_state_hash()?, asked.iter().map(|it| &it.1).collect());
            self.limit_to_cited_levels((&progress.at(), state), events, &mut reaches).await?;
        }
        let seen = view.second_looks;
        self.write(move |member, database, view| {
            for (reason, judged) in asked {
                apply(member, database, view, (reason, &judged), &reaches)?;
            }
            for restriction in restrictions {
                database.delete(SECOND_LOOKS, &member.tables.key(restriction.id().as_bytes()))?;
            }
            view.second_looks.take_if(|version| !waits && Some(*version) == seen);
            Ok(())
        })
        .await?;
        Ok((seen.unwrap_or_default(), progress.head_ids()))
    }

    /// The shown messages that one of the `restrictions` forbids, and is not seen to descend from.
    async fn evading(
        &self,
        progress: &Progress,
        restrictions: &[Pdu],
    ) -> Result<Vec<SealedEvent>, MemberError> {
        let (mut parents, mut forbidden) =
            (HashMap::new(), vec![BTreeSet::new(); restrictions.len()]);
        let forbids = |restriction: &Pdu, message: &Pdu| match restriction.state_key() {
            Some("") => {
                let levels = Levels { levels: Some(restriction), create: &self.create };
                progress.power_levels == Some(restriction.id())
                    && !message.auth_events().contains(&restriction.id())
                    && !levels.lets_send(message.sender(), message.event_type())
            }
            user => user == Some(message.sender()),
        };
        let end = if restrictions.is_empty() { 0 } else { progress.timeline.next };
        for start in (progress.timeline.first..end).step_by(READ_AT_ONCE as usize) {
            let read = move |member: &Inner, database: &mut Database, _: &View| {
                (start..end.min(start + READ_AT_ONCE))
                    .map(|it| entry_at(member, database, it))
                    .collect()
            };
            let entries: Vec<_> = self.read(read).await?;
            for SealedEvent { pdu, is_shown, .. } in
                entries.into_iter().flatten().map(|it| it.event)
            {
                parents.insert(pdu.id(), pdu.prev_events().to_vec());
                for (restriction, ids) in restrictions.iter().zip(&mut forbidden) {
                    ids.extend(
                        (is_shown && is_message(&pdu) && forbids(restriction, &pdu))
                            .then(|| pdu.id()),
                    );
                }
            }
        }
        let tips = Vec::from_iter(restrictions.iter().map(Pdu::id));
        let sift = move || {
            let evading = tips.into_iter().zip(forbidden);
            BTreeSet::from_iter(
                evading.flat_map(|(tip, ids)| without_ancestors(ids, tip, &parents)),
            )
        };
        let ids = crate::blocking::spawn(sift).await.map_err(|_| MemberError::Stopping)?;
        let read = move |member: &Inner, database: &mut Database, _: &View| {
            ids.iter().map(|id| entry_of(member, database, id)).collect()
        };
        let entries: Vec<_> = self.read(read).await?;
        Ok(entries.into_iter().flatten().map(|(_, entry)| entry.event).collect())
    }
}

fn without_ancestors(
    mut ids: BTreeSet<EventId>,
    of: EventId,
    parents: &HashMap<EventId, Vec<EventId>>,
) -> BTreeSet<EventId> {
    let (mut unvisited, mut seen) = (vec![of], HashSet::new());
    while let Some(id) = unvisited.pop().filter(|_| !ids.is_empty()) {
        ids.remove(&id);
        unvisited.extend(parents.get(&id).into_iter().flatten().filter(|it| seen.insert(**it)));
    }
    ids
}

/// The listed events. Those that have left the timeline leave the list.
fn read_list(
    member: &Inner,
    database: &mut Database,
    view: &View,
) -> io::Result<(Vec<(Reason, Entry)>, View)> {
    let mut listed = Vec::new();
    for (id, reason) in suspects::all(member, database)? {
        match entry_of(member, database, &id)? {
            Some((_, entry)) => listed.push((reason, entry)),
            None => database.delete(SECOND_LOOKS, &member.tables.key(id.as_bytes()))?,
        }
    }
    Ok((listed, view.clone()))
}

/// Stores what the witnesses have said about an event.
fn apply(
    member: &Inner,
    database: &mut Database,
    view: &mut View,
    (reason, SealedEvent { pdu, is_shown, .. }): (Reason, &SealedEvent),
    reaches: &Reaches,
) -> io::Result<()> {
    let Some((position, mut entry)) = entry_of(member, database, &pdu.id())? else { return Ok(()) };
    let was_shown = std::mem::replace(&mut entry.event.is_shown, *is_shown);
    match is_shown {
        true => database.delete(SECOND_LOOKS, &member.tables.key(pdu.id().as_bytes()))?,
        false => suspects::store(member, database, &pdu.id(), Reason::Hidden)?,
    }
    // Clients have passed its position.
    if matches!(reason, Reason::Withheld | Reason::MayEvadeKick) && *is_shown && !was_shown {
        let again = Entry { anchor: view.progress.timeline.next, is_repeat: true, ..entry };
        return timeline::push(member, database, view, [again], reaches);
    }
    store(member, database, position, &entry)?;
    if let Some(&Some(reach)) = reaches.get(&pdu.id()).filter(|_| reason == Reason::MayEvadeKick)
        && redactions::obey(member, database, pdu, reach)?
    {
        // Whoever erases from the files of the whole state has passed the redaction.
        (view.progress.has_erased, view.progress.outdates_state_files) = (true, true);
    }
    Ok(())
}
