//! Fetching the content of the timeline's events that came without it.
//!
//! A feeder may have blanked them, or may itself have had no more than a relay's redacted copy. So
//! the witnesses are asked, again and again.

use std::collections::{BTreeMap, HashSet};
use std::io;

use roomstate_event::EventId;
use roomstate_protocol::Backoff;
use roomstate_protocol::feed::updates::EventsRequest;
use roomstate_store::Database;
use tokio::time::{sleep, timeout};

use super::entries::{Row, blank_at};
use super::extent::Extent;
use super::updates::Copies;
use super::{Inner, Member, MemberError, TIMERS, View, moves};

/// How many requests that bring nothing one round makes of each witness, and how many events each names.
const REQUESTS: usize = 8;
const EVENTS_AT_ONCE: usize = 64;

/// The events of the timeline that lack their content.
#[derive(Default)]
struct Blanks {
    /// The epoch and the position up to which the timeline has been searched.
    searched: (u32, u64),
    /// By position, each with how often it has been asked for.
    events: BTreeMap<u64, (EventId, u32)>,
}

pub(super) async fn keep_fetching(member: &Member) {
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
        let events = asking.await.ok().and_then(Result::ok).unwrap_or_default().0.into_iter();
        let copies = Copies::new(events.map(|it| it.0).filter(|it| it.is_whole()).rev().collect());
        // It may have had more than fits into one answer.
        if copies.events.is_empty() {
            witnesses.next();
            continue;
        }
        ids.retain(|id| copies.get(id).is_none());
        let take = move |member: &Inner, database: &mut Database, view: &mut View| {
            moves::take_copies(member, database, view, &copies)
        };
        member.write(take).await?;
    }
    Ok(ids.len() < wanted)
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
        let ids = Vec::from_iter(others.into_iter().take(EVENTS_AT_ONCE).map(|it| it.0));
        (!ids.is_empty()).then_some(ids)
    }
}
