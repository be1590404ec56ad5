//! Judging stored events again, in the background, so that neither the feed nor a reader waits for witnesses.
//!
//! A message may come before the ban, kick or mute that it evades, or while that is shown and not merged. And
//! only the witnesses can judge a redaction that may evade a kick.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::io;
use std::time::Duration;

use roomstate_certificate::frame::SealedEvent;
use roomstate_event::{EventId, Pdu};
use roomstate_federation::now;
use roomstate_store::Database;
use tokio::time::sleep;

use super::ending::Ending;
use super::entries::{Entry, entry_at, entry_of, position_of, store};
use super::evasions::{self, Search};
use super::progress::{Progress, SECOND_LOOKS};
use super::redactions::{self, Reaches};
use super::suspects::{self, Reason};
use super::undone_kicks::kicked_user;
use super::{Inner, Member, MemberError, TIMERS, View, timeline};

/// How many entries are read at once. All rooms wait meanwhile.
const READ_AT_ONCE: u64 = 1024;
/// Any moderator can have the timeline searched, so a pause follows that is this many times as long.
const REST_AFTER_LOOK: u32 = 10;
/// So many of the newest hidden messages can come late.
const MOST_EVADERS: usize = 1024;

/// Looks whenever the list or the heads have changed.
pub(super) async fn keep_looking(member: &Member) {
    let mut last = None;
    let _ = Box::pin(member.list_stored_restrictions()).await;
    loop {
        let is_due = |View { second_looks, progress, .. }: &View| {
            let present = Some(((*second_looks)?, progress.head_ids()));
            (matches!(progress.ending, None | Some(Ending::Removed(_))) && present != last)
                .then_some(())
        };
        member.until(is_due).await;
        let mut took = Duration::ZERO;
        last = Box::pin(member.look_again(&mut took)).await.ok();
        let least = if last.is_some() { Duration::ZERO } else { TIMERS.feed.member_gap };
        sleep((took * REST_AFTER_LOOK).clamp(least, TIMERS.feed.member_patience)).await;
    }
}

impl Member {
    /// Lists the bans, the kicks and the present power levels that an earlier version has stored.
    async fn list_stored_restrictions(&self) -> Result<(), MemberError> {
        let Progress { has_listed_restrictions, timeline, power_levels, .. } =
            self.view.borrow().progress.clone();
        if has_listed_restrictions {
            return Ok(());
        }
        let mut found = Vec::new();
        for start in (timeline.first..timeline.next).step_by(READ_AT_ONCE as usize) {
            let read = move |member: &Inner, database: &mut Database, _: &View| {
                for position in start..timeline.next.min(start + READ_AT_ONCE) {
                    let event = entry_at(member, database, position)?.map(|it| it.event);
                    let pdu = event.filter(|it| it.record.accepted).map(|it| it.pdu);
                    let restricts =
                        |it: &Pdu| kicked_user(it).is_some() || Some(it.id()) == power_levels;
                    found.extend(pdu.filter(restricts).map(|it| it.id()));
                }
                Ok(found)
            };
            found = self.read(read).await?;
        }
        self.write(move |member, database, view| {
            for id in found {
                suspects::store(member, database, &id, Reason::Restricts)?;
                view.note_suspect();
            }
            view.progress.has_listed_restrictions = true;
            Ok(())
        })
        .await
    }

    /// Returns the list's version and the heads, as they were at the start. Notes how long the search `took`.
    async fn look_again(&self, took: &mut Duration) -> Result<(u64, Vec<EventId>), MemberError> {
        let (listed, view) = self.read(read_list).await?;
        let (progress, mut asked, mut restrictions) = (&view.progress, HashMap::new(), Vec::new());
        let is_merged =
            |(reason, entry): &(Reason, Entry)| *reason == Reason::Restricts && !entry.is_unmerged;
        let (has_restriction, mut waits) = (listed.iter().any(is_merged), false);
        let mut evaders = Vec::new();
        for (reason, Entry { event, is_unmerged, .. }) in listed {
            match reason {
                _ if progress.ending.is_some() && reason != Reason::MayEvadeKick => waits = true,
                Reason::Restricts if is_unmerged => waits = true,
                Reason::Restricts => restrictions.push(event.pdu),
                Reason::Withheld | Reason::Hidden
                    if progress.unmerged_bans.contains_key(event.pdu.sender()) =>
                {
                    waits = true
                }
                Reason::Evaded { .. } => evaders.extend(has_restriction.then_some((reason, event))),
                _ => _ = asked.insert(event.pdu.id(), (reason, event)),
            }
        }
        for event in self.evading(progress, restrictions.clone(), took).await? {
            asked.entry(event.pdu.id()).or_insert((Reason::Hidden, event));
        }
        let mut asked = Vec::from_iter(asked.into_values());
        asked.extend(self.allowed_again(progress, evaders).await?);
        asked.sort_by_key(|(_, it)| (it.record.height, it.pdu.id()));
        let events = asked.iter_mut().map(|(_, event)| event).collect();
        let heads = progress.last_readable.as_ref().map_or(progress.head_ids(), |it| it.0.clone());
        let mut reaches = self.have_judged(&heads, events).await?;
        if !reaches.is_empty() {
            let (at, state) = progress.last_state().ok_or(MemberError::Stopping)?;
            let events = asked.iter().map(|it| &it.1).collect();
            self.limit_to_cited_levels((&at, state), events, &mut reaches).await?;
        }
        let (seen, ban_heads) = (view.second_looks, progress.ban_heads.clone());
        self.write(move |member, database, view| {
            let mut is_outdated = false;
            for (reason, judged) in asked {
                // A restriction that has come during the question has not hidden what was hidden then.
                let is_overtaken = judged.is_shown
                    && reason != Reason::MayEvadeKick
                    && (view.progress.ban_heads != ban_heads
                        || view.progress.unmerged_bans.contains_key(judged.pdu.sender()));
                is_outdated |= is_overtaken;
                if !is_overtaken {
                    apply(member, database, view, (reason, &judged), &reaches)?;
                }
            }
            if is_outdated {
                return Ok(());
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

    /// The shown messages that one of the `restrictions` forbids, and is not seen to descend from. Those that
    /// surely evade one in force are hidden without the witnesses.
    async fn evading(
        &self,
        progress: &Progress,
        restrictions: Vec<Pdu>,
        took: &mut Duration,
    ) -> Result<Vec<SealedEvent>, MemberError> {
        let state = (&progress.at(), progress.parsed_state_hash()?);
        let levels = self.levels_beside(state, progress.power_levels, &restrictions).await?;
        let end = if restrictions.is_empty() { 0 } else { progress.timeline.next };
        let (began, mut search) =
            (now().time, Search::new(restrictions.clone(), progress).under(levels));
        for start in (progress.timeline.first..end).step_by(READ_AT_ONCE as usize) {
            let positions = start..end.min(start + READ_AT_ONCE);
            search =
                self.read(|member, database, _| search.read(member, database, positions)).await?;
        }
        let found =
            crate::blocking::spawn(|| search.finish()).await.map_err(|_| MemberError::Stopping)?;
        *took = now().since(began);
        let (mut ids, mut sure) = (BTreeSet::new(), BTreeSet::new());
        for (it, restriction) in found.into_iter().zip(restrictions) {
            if !it.sure.is_empty()
                && let Ok(entry) = self.upholding(state, progress.power_levels, &restriction).await
                && entry == Some(restriction.id())
            {
                sure.extend(it.sure);
            }
            ids.extend(it.messages);
        }
        let hide = move |member: &Inner, database: &mut Database, view: &mut View| {
            evasions::hide(member, database, view, sure)?;
            ids.iter().map(|id| entry_of(member, database, id)).collect()
        };
        let entries: Vec<_> = self.write(hide).await?;
        Ok(entries.into_iter().flatten().map(|(_, entry)| entry.event).collect())
    }
}

/// The listed events. Those that have left the timeline leave the list.
fn read_list(
    member: &Inner,
    database: &mut Database,
    view: &View,
) -> io::Result<(Vec<(Reason, Entry)>, View)> {
    let (mut all, mut listed, mut evaders) = (Vec::new(), Vec::new(), 0);
    for (id, reason) in suspects::all(member, database)? {
        all.push((Reverse(position_of(member, database, &id)?), id, reason));
    }
    all.sort_unstable_by_key(|it| it.0);
    for (_, id, reason) in all {
        let is_evader = matches!(reason, Reason::Evaded { .. });
        evaders += usize::from(is_evader);
        let is_kept = !is_evader || evaders <= MOST_EVADERS;
        match is_kept.then(|| entry_of(member, database, &id)).transpose()?.flatten() {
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
    let was_ever_shown = matches!(reason, Reason::Hidden | Reason::Evaded { was_shown: true, .. });
    match *is_shown || pdu.redacts().is_some() {
        true => database.delete(SECOND_LOOKS, &member.tables.key(pdu.id().as_bytes()))?,
        false => suspects::store(
            member,
            database,
            &pdu.id(),
            Reason::evaded(member, pdu, was_ever_shown),
        )?,
    }
    // Clients have passed its position. If only some of them lack it, all are told `limited`.
    if *is_shown && !was_shown && was_ever_shown {
        view.progress.timeline.skip();
    } else if *is_shown && !was_shown {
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
