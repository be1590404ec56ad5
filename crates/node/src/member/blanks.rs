//! Fetching the content of the timeline's events that came without it.
//!
//! A feeder may have blanked them, or may itself have had no more than a relay's redacted copy. So
//! another resident is asked at once, and then the witnesses, again and again.

use std::collections::{BTreeMap, HashSet};
use std::io;

use roomstate_certificate::marks::MAX_LISTED;
use roomstate_event::{EventId, Pdu};
use roomstate_protocol::Backoff;
use roomstate_protocol::feed::Fruit;
use roomstate_protocol::feed::updates::{Events, EventsRequest};
use roomstate_store::Database;
use tokio::time::{sleep, timeout};

use super::entries::{Row, blank_at};
use super::extent::Extent;
use super::residents::Miss;
use super::updates::Copies;
use super::{Inner, Member, MemberError, TIMERS, View, moves};

/// How many requests that bring nothing one round makes of each witness, and how many events each names.
const REQUESTS: usize = 8;
const EVENTS_AT_ONCE: usize = 64;
/// So many positions are searched for new blanks at once. All rooms wait meanwhile.
const SEARCHED_AT_ONCE: u64 = 2048;

/// The events of the timeline that lack their content.
#[derive(Default)]
struct Blanks {
    /// The epoch and the position up to which the timeline has been searched.
    searched: (u32, u64),
    /// By position, each with how often it has been asked for.
    events: BTreeMap<u64, (EventId, u32)>,
}

/// Asks a resident other than the feeder for each new blank. All members may have the same, so the witnesses come last.
pub(super) async fn keep_asking_residents(member: &Member) {
    loop {
        let positions = member.until(|it| it.progress.new_blanks.clone()).await;
        let end = positions.end.min(positions.start + SEARCHED_AT_ONCE);
        let search = move |member: &Inner, database: &mut Database, _: &View| {
            (positions.start..end)
                .filter_map(|it| blank_at(member, database, it).transpose())
                .collect()
        };
        let Ok(ids) = member.read(search).await else { return };
        let is_answered = Box::pin(ask_a_resident(member, ids)).await.is_ok();
        if is_answered || member.fruit_of_silence() == Fruit::Discord {
            let pass = move |_: &Inner, _: &mut Database, View { progress, .. }: &mut View| {
                let rest = progress.new_blanks.take().map(|it| end..it.end);
                progress.new_blanks = rest.filter(|it| !it.is_empty());
                Ok(())
            };
            let _ = member.write(pass).await;
        }
        sleep(TIMERS.feed.member_gap).await;
    }
}

async fn ask_a_resident(member: &Member, mut ids: Vec<EventId>) -> Result<(), MemberError> {
    let feeder = member.contacts.lock().feeder.clone();
    let mut residents = member.before_witnesses(member.contacts.lock().residents.clone());
    residents.sort_by_key(|it| Some(it) == feeder.as_ref());
    while !ids.is_empty() {
        let request = EventsRequest::Ids(ids.iter().take(MAX_LISTED).copied().collect());
        let ask = async |resident| match member.events_from(resident, &request).await? {
            events if events.0.is_empty() => Err(Miss::from("it has given none of those events")),
            events => Ok(events),
        };
        let (_, events) =
            member.ask_in_order(residents.clone(), TIMERS.feed.member_gap_hedge, ask).await?;
        ids.retain(|id| events.0.iter().all(|it| it.0.id() != *id));
        take_whole(member, events).await?;
    }
    Ok(())
}

pub(super) async fn keep_asking_witnesses(member: &Member) {
    let (mut blanks, mut backoff) = (Blanks::default(), Backoff::new(&TIMERS.sync.whole_copies));
    loop {
        if blanks.events.is_empty() {
            let has_grown =
                |it: &View| (it.progress.timeline.next != blanks.searched.1).then_some(());
            member.until(has_grown).await;
            backoff.reset();
        }
        let pause = backoff.fail(&mut rand::rng());
        sleep(pause).await;
        let update = move |member: &Inner, database: &mut Database, view: &View| {
            blanks.update(member, database, view.progress.timeline).map(|()| blanks)
        };
        blanks = member.read(update).await.unwrap_or_default();
        let (mut asked, mut requests_left) = (HashSet::new(), REQUESTS);
        while requests_left > 0
            && let Some(ids) = blanks.next(&asked)
        {
            asked.extend(ids.clone());
            let has_helped = Box::pin(ask_witnesses(member, ids)).await.unwrap_or(false);
            requests_left -= usize::from(!has_helped);
        }
        for (id, tries) in blanks.events.values_mut() {
            *tries += u32::from(asked.contains(id));
        }
    }
}

/// Asks one witness after another, until each of some events has come whole. Says whether any has.
async fn ask_witnesses(member: &Member, mut ids: Vec<EventId>) -> Result<bool, MemberError> {
    let (wanted, mut witnesses) =
        (ids.len(), Vec::from_iter(member.witnesses()).into_iter().peekable());
    while let Some(witness) = witnesses.peek().filter(|_| !ids.is_empty()).cloned() {
        let request = EventsRequest::Ids(ids.clone());
        let asking = timeout(TIMERS.feed.member_patience, member.events_from(witness, &request));
        let whole =
            take_whole(member, asking.await.ok().and_then(Result::ok).unwrap_or_default()).await?;
        // It may have had more than fits into one answer.
        if whole.is_empty() {
            witnesses.next();
        }
        ids.retain(|id| !whole.contains(id));
    }
    Ok(ids.len() < wanted)
}

/// Gives readers those of some events again that are whole, and returns them.
async fn take_whole(member: &Member, Events(events): Events) -> Result<Vec<EventId>, MemberError> {
    let copies = Copies::new(events.into_iter().map(|it| it.0).filter(Pdu::is_whole).collect());
    let whole = Vec::from_iter(copies.events.iter().map(Pdu::id));
    if !whole.is_empty() {
        member
            .write(move |member, database, view| {
                moves::take_copies(member, database, view, &copies)
            })
            .await?;
    }
    Ok(whole)
}

impl Blanks {
    fn update(
        &mut self,
        member: &Inner,
        database: &mut Database,
        extent: Extent,
    ) -> io::Result<()> {
        if self.searched.0 != extent.epoch {
            *self = Self::default();
        }
        for position in self.searched.1.max(extent.first)..extent.next {
            self.events.extend(blank_at(member, database, position)?.map(|it| (position, (it, 0))));
        }
        self.searched = (extent.epoch, extent.next);
        for (position, (id, tries)) in std::mem::take(&mut self.events) {
            if Row::of(member, database, &id)?.is_some_and(|row| row.is_blank()) {
                self.events.insert(position, (id, tries));
            }
        }
        Ok(())
    }

    /// The newest of those that have been asked for least.
    fn next(&self, asked: &HashSet<EventId>) -> Option<Vec<EventId>> {
        let mut others =
            Vec::from_iter(self.events.values().rev().filter(|it| !asked.contains(&it.0)));
        others.sort_by_key(|(_, tries)| *tries);
        let ids = Vec::from_iter(others.into_iter().take(EVENTS_AT_ONCE).map(|it| it.0).rev());
        (!ids.is_empty()).then_some(ids)
    }
}
